//! Holds routine rotations and the logins of idle agents until the serving hub grants them.
//!
//! An agent is detached from the moment it signs until its hub answers. Rotations that arrive faster
//! than the hub witnesses them therefore wait here, unsigned, while their agents keep messaging.
//! Those that share a grant also share a commit and a frame.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, HubId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Coalescer, Spacing};

use super::Sessions;
use crate::Context;
use crate::links::Links;

/// A lone rotation after this pause needs no grant, which saves it a round trip.
const UNGRANTED_ROTATION_SPACING: Spacing = Spacing::fixed(Duration::from_secs(1));
/// The idle agents that share a grant. Larger batches delay the logins of agents with work.
const MAX_IDLE_BATCH_LENGTH: usize = 64;

/// The logins that wait for one group.
#[derive(Default)]
pub(super) struct LoginQueue {
    rotating_agents: VecDeque<AgentId>,
    /// The deferred agents. Some may have logged in since.
    pub idle_agents: VecDeque<AgentId>,
    /// The link of the latest request, and how many of its logins are still to be granted.
    open_request: Option<(LinkId, u32)>,
    /// More agents arrive while a request waits. The previous grant shows how many to expect.
    last_batch_length: usize,
    ungranted_rotations: Coalescer,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum GrantState {
    #[default]
    Unrequested,
    Queued,
    Granted,
}

impl LoginQueue {
    fn compute_idle_batch_length(&self) -> usize {
        self.idle_agents.len().min(MAX_IDLE_BATCH_LENGTH)
    }
}

impl Sessions {
    /// Returns whether the agent may sign its routine rotation now. If not, the grant schedules it.
    pub fn poll_rotation_grant(&mut self, id: AgentId, home: HubId) -> bool {
        let grant = &mut self.sessions[&id].rotation_grant;
        if *grant == GrantState::Unrequested {
            *grant = GrantState::Queued;
            self.login_queues.entry(home).or_default().rotating_agents.push_back(id);
        }
        *grant == GrantState::Granted
    }

    pub fn discard_rotation_grant(&mut self, id: AgentId) {
        self.sessions[&id].rotation_grant = GrantState::Unrequested;
    }

    pub fn request_login_grants(&mut self, context: &mut Context, links: &mut Links) {
        let now = context.io.now.monotonic;
        for index in 0..self.login_queues.len() {
            let (&home, queue) = self.login_queues.get_index_mut(index).expect("index is in range");
            links.set_extra_links_paused(home, !queue.idle_agents.is_empty());
            let Some(link) = links.get_first_link(home).filter(|&link| {
                !(queue.rotating_agents.is_empty() && queue.idle_agents.is_empty())
                    && queue.open_request.is_none_or(|(request_link, _)| request_link != link)
            }) else {
                continue;
            };
            let was_idle = queue.ungranted_rotations.is_due(now);
            queue.ungranted_rotations.record_batch(UNGRANTED_ROTATION_SPACING, now, 1);
            if was_idle && queue.rotating_agents.len() == 1 && queue.idle_agents.is_empty() {
                self.release_rotations(home, 1);
            } else {
                // The group stores agents in this order, so it then reads and rehashes each block once.
                queue.rotating_agents.make_contiguous().sort_unstable();
                let rotation_count = queue.rotating_agents.len().max(queue.last_batch_length);
                let login_count = (rotation_count + queue.compute_idle_batch_length()) as u32;
                queue.open_request = Some((link, login_count));
                context
                    .io
                    .send_early(link, EarlyFrame::new(SessionFrame::RequestLogins { login_count }));
            }
        }
    }

    pub fn handle_login_grant(
        &mut self,
        context: &Context,
        links: &Links,
        link: LinkId,
        max_count: u32,
    ) {
        let Some(home) = links.get_hub(link).map(|hub| hub.home) else { return };
        let Some(queue) = self.login_queues.get_mut(&home) else { return };
        queue.open_request = (queue.open_request)
            .filter(|&(request_link, count)| request_link == link && count > max_count)
            .map(|(_, count)| (link, count - max_count));
        let now = context.io.now.monotonic;
        queue.ungranted_rotations.record_batch(UNGRANTED_ROTATION_SPACING, now, 1);
        let idle_count = queue.compute_idle_batch_length();
        self.release_idle_agents(home, idle_count);
        self.release_rotations(home, (max_count as usize).saturating_sub(idle_count));
    }

    pub(super) fn release_idle_agents(&mut self, home: HubId, mut remaining_count: usize) {
        while remaining_count > 0 {
            let agents = &mut self.login_queues.entry(home).or_default().idle_agents;
            let Some(id) = agents.pop_front() else { return agents.shrink_to_fit() };
            remaining_count -= usize::from(self.end_deferral(id));
        }
    }

    fn release_rotations(&mut self, home: HubId, max_count: usize) {
        let queue = &mut self.login_queues[&home];
        queue.last_batch_length = queue.rotating_agents.len().min(max_count);
        for id in queue.rotating_agents.drain(..queue.last_batch_length) {
            if let grant @ GrantState::Queued = &mut self.sessions[&id].rotation_grant {
                *grant = GrantState::Granted;
                self.scheduled_agents.push_back(id);
            }
        }
        if queue.rotating_agents.is_empty() {
            queue.rotating_agents.shrink_to_fit();
        }
    }
}
