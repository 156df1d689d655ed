//! Leaves a slow consumer's backlog in its mailbox at the hub.
//!
//! There it costs the node's other agents nothing, and a restore of the node cannot lose it.

use std::time::Duration;

use zoweave_protocol::AgentId;
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::relay::Refusal;

use super::Inbox;
use crate::messaging::services::Services;
use crate::messaging::usage::Usage;

/// The counterpart of `inbox_capacity` for large payloads.
const CAPACITY_BYTES: u64 = 256 << 20;
/// Bounds the disk space of an agent that cannot pause, because a consumer has nothing to claim.
const MAX_USAGE: Usage = Usage { message_count: 2 << 20, byte_count: 8 << 30 };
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
        self.total_usage.has_reached(scale_capacity(services, 25))
            && self.consumers.iter_subscribed_queues(agent).any(is_behind)
    }

    /// Refuses an agent's messages while its inbox is full.
    pub fn check_capacity(&mut self, services: &Services, agent: AgentId) -> Result<(), Refusal> {
        if self.paused_agents.contains(&agent) || self.is_full(services, agent, 100) {
            self.paused_agents.insert(agent);
            return Err(Refusal::InboxFull);
        }
        Ok(())
    }

    pub(super) fn is_at_limit(&self, agent: AgentId) -> bool {
        self.usage.get(&agent).is_some_and(|usage| usage.has_reached(MAX_USAGE))
    }

    pub(super) fn resume_paused_agents(&mut self, services: &mut Services) {
        let mut paused_agents = std::mem::take(&mut self.paused_agents);
        paused_agents.retain(|&agent| {
            let is_full = self.is_full(services, agent, 50);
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

    /// An inbox is not full while a consumer's queue has no ready message: what that consumer
    /// needs, such as a lost predecessor, may be anywhere in the mailbox.
    fn is_full(&self, services: &Services, agent: AgentId, capacity_percent: u64) -> bool {
        let threshold = scale_capacity(services, capacity_percent);
        let has_ready_message = |queue| self.get_first_ready(agent, queue).is_some();
        services.context.io.is_disk_full
            || (self.usage.get(&agent).is_some_and(|usage| usage.has_reached(threshold))
                && self.consumers.iter_subscribed_queues(agent).all(has_ready_message))
    }
}

fn scale_capacity(services: &Services, percent: u64) -> Usage {
    Usage {
        message_count: services.context.config.inbox_capacity * percent / 100,
        byte_count: CAPACITY_BYTES * percent / 100,
    }
}
