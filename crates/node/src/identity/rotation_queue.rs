//! Holds routine rotations until the home hub grants them.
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
use crate::Context;

/// A lone rotation after a pause of this length needs no grant, which saves it a round trip.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

/// The rotations that wait for one hub.
#[derive(Default)]
pub(super) struct RotationQueue {
    agents: VecDeque<AgentId>,
    /// The link of the latest request, and how many of its rotations are still to be granted.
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

impl Identity {
    /// Returns whether the agent may sign its routine rotation now. If not, it becomes due again later.
    pub(super) fn admit_rotation(&mut self, id: AgentId) -> bool {
        let hub = self.agents[&id].hub();
        let Some(rotation) = &mut self.agents[&id].rotation else { return false };
        if rotation.grant_state == GrantState::Unrequested {
            rotation.grant_state = GrantState::Queued;
            self.rotation_queues.entry(hub).or_default().agents.push_back(id);
        }
        rotation.grant_state == GrantState::Granted
    }

    pub(super) fn request_rotation_grants(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        for index in 0..self.rotation_queues.len() {
            let (&hub, queue) =
                self.rotation_queues.get_index_mut(index).expect("index is in range");
            let Some(link) = self.links.get_first_link(hub).filter(|&link| {
                !queue.agents.is_empty()
                    && queue.open_request.is_none_or(|(request_link, _)| request_link != link)
            }) else {
                continue;
            };
            let was_idle = std::mem::replace(&mut queue.idle_at, now + MIN_IDLE_DURATION) <= now;
            if was_idle && queue.agents.len() == 1 {
                self.release_rotations(hub, 1);
            } else {
                let rotation_count = queue.agents.len().max(queue.last_batch_length) as u32;
                queue.open_request = Some((link, rotation_count));
                context.io.send_early(link, SessionFrame::RequestRotations { rotation_count });
            }
        }
    }

    pub(super) fn handle_rotation_grant(
        &mut self,
        context: &Context,
        link: LinkId,
        max_count: u32,
    ) {
        let Some(hub) = self.links.get_hub(link) else { return };
        let Some(queue) = self.rotation_queues.get_mut(&hub) else { return };
        queue.open_request = (queue.open_request)
            .filter(|&(request_link, count)| request_link == link && count > max_count)
            .map(|(_, count)| (link, count - max_count));
        queue.idle_at = context.io.now.monotonic + MIN_IDLE_DURATION;
        self.release_rotations(hub, max_count as usize);
    }

    fn release_rotations(&mut self, hub: HubId, max_count: usize) {
        let queue = &mut self.rotation_queues[&hub];
        queue.last_batch_length = queue.agents.len().min(max_count);
        for id in queue.agents.drain(..queue.last_batch_length) {
            if let Some(rotation) = &mut self.agents[&id].rotation {
                rotation.grant_state = GrantState::Granted;
                self.due_agents.push_back(id);
            }
        }
        if queue.agents.is_empty() {
            queue.agents.shrink_to_fit();
        }
    }
}
