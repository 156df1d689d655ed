//! Keeps one sender or hub from taking the space of all others.

use super::Inbox;
use crate::messaging::services::Services;
use crate::messaging::transport::AcceptedMessage;
use crate::messaging::usage::Usage;

/// The counterpart of `inbox_capacity` for large payloads.
const CAPACITY_BYTES: u64 = 256 << 20;
/// An agent's limit in percent of the capacity. Queues with a consumer get a quarter more.
const LIMIT_PERCENT: u64 = 6400;
/// The shares of that limit, and of the free disk space, in quarters.
const SENDER_QUARTERS: u64 = 2;
const SENDER_HUB_QUARTERS: u64 = 3;
const RECIPIENT_QUARTERS: u64 = 4;
/// About what a message's notice and rows take on the disk.
const MESSAGE_OVERHEAD_BYTES: u64 = 1024;

impl Inbox {
    /// The first message of a stream is exempt while its consumer has nothing else to claim. It takes
    /// no lasting space, and may be the predecessor for which the stored messages wait.
    pub(super) fn exceeds_limit(&self, services: &Services, message: &AcceptedMessage) -> bool {
        let (agent, queue) = (message.header.recipient, &message.content.queue);
        let has_consumer = self.consumers.iter_subscribed_queues(agent).any(|other| other == queue);
        let has_used_share = |usage: Usage, quarters| {
            let quarters = quarters + u64::from(has_consumer);
            let disk_bytes = usage.byte_count + usage.message_count * MESSAGE_OVERHEAD_BYTES;
            usage.has_reached(scale_capacity(services, LIMIT_PERCENT / 4 * quarters))
                || disk_bytes > (services.store().available_bytes() / 4).saturating_mul(quarters)
        };
        let shares = [
            (self.accounts.senders.get_usage(message.header.sender), SENDER_QUARTERS),
            (self.accounts.sender_hubs.get_usage(message.sender.home), SENDER_HUB_QUARTERS),
            (self.accounts.recipients.get_usage(agent), RECIPIENT_QUARTERS),
        ];
        let is_awaited = || {
            message.content.predecessor.is_none()
                && has_consumer
                && self.get_first_ready(agent, queue).is_none()
        };
        shares.into_iter().any(|(usage, quarters)| has_used_share(usage, quarters)) && !is_awaited()
    }
}

pub(super) fn scale_capacity(services: &Services, percent: u64) -> Usage {
    Usage {
        message_count: (services.context.config.inbox_capacity * percent).div_ceil(100),
        byte_count: CAPACITY_BYTES * percent / 100,
    }
}
