//! Holds routine rotations and the logins of idle agents until the home hub grants them.
//!
//! An agent is detached from the moment it signs until its hub answers. Rotations that arrive faster
//! than the hub witnesses them therefore wait here, unsigned, while their agents keep messaging.
//! Those that share a grant also share a commit and a frame.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::LinkId;

use super::Identity;
use super::agent::Session;
use crate::Context;

/// A lone rotation after a pause of this length needs no grant, which saves it a round trip.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
/// In logins. At the hub's interval between grants, 8,000 agents with a link each then take 2.5 s.
/// Larger batches delay messages, and a node that crashes before its agents are back is `unconfirmed`.
const IDLE_BATCH_COST: usize = 64;
/// A handshake takes as much CPU as this many logins.
const HANDSHAKE_COST: usize = 3;

/// The logins that wait for one hub.
#[derive(Default)]
pub(super) struct LoginQueue {
    rotating_agents: VecDeque<AgentId>,
    /// The agents without work that have lost their link. Some may have logged in since.
    pub idle_agents: VecDeque<AgentId>,
    /// The link of the latest request, and how many of its logins are still to be granted.
    open_request: Option<(LinkId, u32)>,
    /// More agents arrive while a request waits. The previous grant shows how many to expect.
    last_batch_length: usize,
    idle_at: Instant,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum GrantState {
    #[default]
    Unrequested,
    Queued,
    Granted,
}

impl LoginQueue {
    fn compute_idle_cost(&self) -> usize {
        if self.idle_agents.is_empty() { 0 } else { IDLE_BATCH_COST }
    }
}

impl Identity {
    /// Returns whether the agent may sign its routine rotation now. If not, it becomes due again later.
    pub(super) fn admit_rotation(&mut self, id: AgentId) -> bool {
        let hub = self.agents[&id].hub();
        let Some(rotation) = &mut self.agents[&id].rotation else { return false };
        if rotation.grant_state == GrantState::Unrequested {
            rotation.grant_state = GrantState::Queued;
            self.login_queues.entry(hub).or_default().rotating_agents.push_back(id);
        }
        rotation.grant_state == GrantState::Granted
    }

    pub(super) fn request_login_grants(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        for index in 0..self.login_queues.len() {
            let (&hub, queue) = self.login_queues.get_index_mut(index).expect("index is in range");
            let Some(link) = self.links.get_first_link(hub).filter(|&link| {
                !(queue.rotating_agents.is_empty() && queue.idle_agents.is_empty())
                    && queue.open_request.is_none_or(|(request_link, _)| request_link != link)
            }) else {
                continue;
            };
            let was_idle = std::mem::replace(&mut queue.idle_at, now + MIN_IDLE_DURATION) <= now;
            if was_idle && queue.rotating_agents.len() == 1 && queue.idle_agents.is_empty() {
                self.release_rotations(hub, 1);
            } else {
                // The group stores agents in this order, so it then reads and rehashes each block once.
                queue.rotating_agents.make_contiguous().sort_unstable();
                let rotation_count = queue.rotating_agents.len().max(queue.last_batch_length);
                let login_count = (rotation_count + queue.compute_idle_cost()) as u32;
                queue.open_request = Some((link, login_count));
                context.io.send_early(link, SessionFrame::RequestLogins { login_count });
            }
        }
    }

    pub(super) fn handle_login_grant(&mut self, context: &Context, link: LinkId, max_count: u32) {
        let Some(hub) = self.links.get_hub(link) else { return };
        let Some(queue) = self.login_queues.get_mut(&hub) else { return };
        queue.open_request = (queue.open_request)
            .filter(|&(request_link, count)| request_link == link && count > max_count)
            .map(|(_, count)| (link, count - max_count));
        queue.idle_at = context.io.now.monotonic + MIN_IDLE_DURATION;
        let rotation_count = (max_count as usize).saturating_sub(queue.compute_idle_cost());
        self.release_idle_agents(context, hub);
        self.release_rotations(hub, rotation_count);
    }

    fn release_idle_agents(&mut self, context: &Context, hub: HubId) {
        let agents_per_link = context.config.agents_per_link.get().min(IDLE_BATCH_COST);
        let mut remaining_count =
            IDLE_BATCH_COST * agents_per_link / (agents_per_link + HANDSHAKE_COST);
        while remaining_count > 0 {
            let agents = &mut self.login_queues[&hub].idle_agents;
            let Some(id) = agents.pop_front() else { return agents.shrink_to_fit() };
            remaining_count -= usize::from(matches!(self.agents[&id].session, Session::Deferred));
            self.release_agent(id);
        }
    }

    fn release_rotations(&mut self, hub: HubId, max_count: usize) {
        let queue = &mut self.login_queues[&hub];
        queue.last_batch_length = queue.rotating_agents.len().min(max_count);
        for id in queue.rotating_agents.drain(..queue.last_batch_length) {
            if let Some(rotation) = &mut self.agents[&id].rotation {
                rotation.grant_state = GrantState::Granted;
                self.due_agents.push_back(id);
            }
        }
        if queue.rotating_agents.is_empty() {
            queue.rotating_agents.shrink_to_fit();
        }
    }
}
