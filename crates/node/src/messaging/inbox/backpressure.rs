//! Leaves a slow consumer's backlog in its mailbox at the hub, and keeps one sender or hub from
//! taking the space of all others.
//!
//! At the hub, a backlog costs the node's other agents nothing, and a restore of the node cannot
//! lose it.

use std::time::Duration;

use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::relay::Refusal;
use zoweave_protocol::{AgentId, EnvelopeHeader};

use super::Inbox;
use crate::messaging::services::Services;
use crate::messaging::transport::AcceptedMessage;
use crate::messaging::usage::Usage;

/// The counterpart of `inbox_capacity` for large payloads.
const CAPACITY_BYTES: u64 = 256 << 20;
/// Thresholds in percent of the capacity. From this total on, the node reports congestion.
const CONGESTION_PERCENT: u64 = 25;
const RESUME_PERCENT: u64 = 50;
/// A full inbox still takes the messages of senders below the first size, up to the second.
const LIGHT_SENDER_PERCENT: u64 = 2;
const RESERVE_PERCENT: u64 = 200;
/// Bounds the disk space of an agent that cannot pause, because a consumer has nothing to claim.
const LIMIT_PERCENT: u64 = 6400;
/// The shares of that limit, and of the free disk space, in quarters.
const SENDER_QUARTERS: u64 = 2;
const SENDER_HUB_QUARTERS: u64 = 3;
const RECIPIENT_QUARTERS: u64 = 4;
/// About what a message's notice and rows take on the disk.
const MESSAGE_OVERHEAD_BYTES: u64 = 1024;
/// A consumer whose next message has waited for less keeps up, however full the other inboxes are.
const MIN_CONGESTED_DELAY: Duration = Duration::from_millis(100);

impl Inbox {
    /// Returns whether the node has a backlog, and a consumer of `agent` is behind.
    pub fn is_congested(&self, services: &Services, agent: AgentId) -> bool {
        let is_behind = |queue| {
            let key = self.get_first_ready(agent, queue);
            key.and_then(|key| self.get_unfinished(services.store(), key)).is_some_and(|next| {
                next.copy.accepted_at + MIN_CONGESTED_DELAY <= services.now().wall
            })
        };
        self.total_usage().has_reached(scale_capacity(services, CONGESTION_PERCENT))
            && self.consumers.iter_subscribed_queues(agent).any(is_behind)
    }

    /// Refuses an agent's messages while its inbox is full.
    pub fn check_capacity(
        &mut self,
        services: &Services,
        header: &EnvelopeHeader,
    ) -> Result<(), Refusal> {
        let agent = header.recipient;
        let is_full = self.paused_agents.contains(&agent) || self.is_full(services, agent, 100);
        if is_full && !self.fits_in_reserve(services, header) {
            self.paused_agents.insert(agent);
            return Err(Refusal::InboxFull);
        }
        Ok(())
    }

    /// The first message of a stream is exempt while its consumer has nothing else to claim. It takes
    /// no lasting space, and may be the predecessor for which the stored messages wait.
    pub(super) fn exceeds_limit(&self, services: &Services, message: &AcceptedMessage) -> bool {
        let (agent, queue) = (message.header.recipient, &message.content.queue);
        let has_used_share = |usage: Usage, quarters| {
            let disk_bytes = usage.byte_count + usage.message_count * MESSAGE_OVERHEAD_BYTES;
            usage.has_reached(scale_capacity(services, LIMIT_PERCENT / 4 * quarters))
                || disk_bytes > services.context.io.usable_disk_bytes / 4 * quarters
        };
        let shares = [
            (self.accounts.senders.get_usage(message.header.sender), SENDER_QUARTERS),
            (self.accounts.sender_hubs.get_usage(message.sender.home), SENDER_HUB_QUARTERS),
            (self.accounts.recipients.get_usage(agent), RECIPIENT_QUARTERS),
        ];
        let is_awaited = || {
            message.content.predecessor.is_none()
                && self.consumers.iter_subscribed_queues(agent).any(|other| other == queue)
                && self.get_first_ready(agent, queue).is_none()
        };
        shares.into_iter().any(|(usage, quarters)| has_used_share(usage, quarters)) && !is_awaited()
    }

    pub(super) fn resume_paused_agents(&mut self, services: &mut Services) {
        let mut paused_agents = std::mem::take(&mut self.paused_agents);
        paused_agents.retain(|&agent| {
            let is_full = self.is_full(services, agent, RESUME_PERCENT);
            if !is_full && let Some(attached) = services.identity.get_attached(agent) {
                services
                    .context
                    .io
                    .send(attached.link, RelayFrame::ResumeDelivery { recipient: agent });
            }
            is_full
        });
        self.paused_agents = paused_agents;
    }

    fn fits_in_reserve(&self, services: &Services, header: &EnvelopeHeader) -> bool {
        let usage = self.accounts.senders.get_usage(header.sender);
        !usage.has_reached(scale_capacity(services, LIGHT_SENDER_PERCENT))
            && !self.is_full(services, header.recipient, RESERVE_PERCENT)
    }

    /// An inbox is not full while a consumer's queue has no ready message: what that consumer
    /// needs, such as a lost predecessor, may be anywhere in the mailbox.
    fn is_full(&self, services: &Services, agent: AgentId, capacity_percent: u64) -> bool {
        let usage = self.accounts.recipients.get_usage(agent);
        let has_ready_message = |queue| self.get_first_ready(agent, queue).is_some();
        services.context.io.is_disk_full
            || (usage.message_count > 0
                && usage.has_reached(scale_capacity(services, capacity_percent))
                && self.consumers.iter_subscribed_queues(agent).all(has_ready_message))
    }
}

fn scale_capacity(services: &Services, percent: u64) -> Usage {
    Usage {
        message_count: (services.context.config.inbox_capacity * percent).div_ceil(100),
        byte_count: CAPACITY_BYTES * percent / 100,
    }
}
