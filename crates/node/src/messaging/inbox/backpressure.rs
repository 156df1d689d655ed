//! Keeps one sender or hub from taking the space of all others.

use super::Inbox;
use super::accounts::build_finished_account;
use super::arrival::build_link;
use super::tables::InboxKey;
use crate::messaging::services::Services;
use crate::messaging::transport::AcceptedMessage;
use crate::messaging::usage::Usage;

/// The counterpart of `inbox_capacity` for large payloads.
const CAPACITY_BYTES: u64 = 256 << 20;
/// An agent's limit in percent of the capacity.
const LIMIT_PERCENT: u64 = 6400;
/// The shares of that limit, in quarters. A queue with a consumer gets one more.
const SENDER_QUARTERS: u64 = 2;
const SENDER_HUB_QUARTERS: u64 = 3;
const RECIPIENT_QUARTERS: u64 = 4;

impl Inbox {
    /// A message that no consumer can reach gets only part of each share, and leaves the rest to others.
    ///
    /// The first message of a stream is exempt while its consumer has nothing else to claim. It is
    /// soon finished, and may be the predecessor for which the stored messages wait.
    pub(super) fn exceeds_limit(&self, services: &Services, message: &AcceptedMessage) -> bool {
        let (agent, queue) = (message.header.recipient, &message.content.queue);
        let (sender, hub) = (message.header.sender, message.sender.home);
        let size_bytes = u64::from(message.content.body.size_bytes());
        if exceeds_finished_share(services, message, size_bytes) {
            return true;
        }
        let has_consumer = self.consumers.iter_subscribed_queues(agent).any(|other| other == queue);
        if has_consumer
            && message.content.predecessor.is_none()
            && self.get_first_ready(agent, queue).is_none()
        {
            return false;
        }
        let shares = [
            (self.accounts.senders.get_usage(&sender), SENDER_QUARTERS),
            (self.accounts.sender_hubs.get_usage(&hub), SENDER_HUB_QUARTERS),
            (self.accounts.recipients.get_usage(&agent), RECIPIENT_QUARTERS),
        ];
        let store = services.store();
        let exceeds_share = |extra_quarters, headroom_bytes| {
            shares.iter().any(|(usage, quarters)| {
                usage.has_reached(scale_capacity(
                    services,
                    LIMIT_PERCENT / 4 * (quarters + extra_quarters),
                ))
            }) || self
                .accounts
                .check_disk_share(store, hub, sender, size_bytes + headroom_bytes)
                .is_err()
        };
        let key = InboxKey { agent, sender, id: message.header.message_id };
        exceeds_share(0, store.available_bytes() / 8)
            && (!has_consumer
                || exceeds_share(1, 0)
                || self.is_predecessor_missing(
                    services,
                    key,
                    build_link(&message.header, &message.content),
                ))
    }
}

/// Returns whether the sender's dead letters and deduplication records cannot grow by `size_bytes`.
pub(super) fn exceeds_finished_share(
    services: &Services,
    message: &AcceptedMessage,
    size_bytes: u64,
) -> bool {
    let account = build_finished_account(message.sender.home, message.header.sender);
    services.store().check_admission(&account, size_bytes).is_err()
}

pub(super) fn scale_capacity(services: &Services, percent: u64) -> Usage {
    Usage {
        message_count: (services.context.config.inbox_capacity * percent).div_ceil(100),
        byte_count: CAPACITY_BYTES * percent / 100,
    }
}
