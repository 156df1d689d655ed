//! Holds routine rotations and the logins and resumes of idle agents until the serving hub grants them.
//!
//! An agent is detached from the moment it signs until its hub answers. Rotations that arrive faster
//! than the hub witnesses them therefore wait here, unsigned, while their agents keep messaging.
//! Those that share a grant also share a commit and a frame.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::wire::session::LoginPurpose;
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, HubId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Coalescer, Spacing};

use super::{Priority, Sessions};
use crate::Context;
use crate::links::Links;

/// A lone rotation after this pause needs no grant, which saves it a round trip.
const UNGRANTED_ROTATION_SPACING: Spacing = Spacing::fixed(Duration::from_secs(1));

/// The logins that wait for one group.
#[derive(Default)]
pub(super) struct LoginQueue {
    rotating_agents: VecDeque<AgentId>,
    rotation_request: OpenRequest,
    idle_logins: IdleQueue,
    idle_resumes: IdleQueue,
    /// More agents arrive while a request waits. The previous grant shows how many to expect.
    last_batch_length: usize,
    ungranted_rotations: Coalescer,
}

#[derive(Default)]
struct IdleQueue {
    /// The deferred agents. Some may have attached since.
    agents: VecDeque<AgentId>,
    request: OpenRequest,
}

impl LoginQueue {
    pub fn add_idle_agent(&mut self, id: AgentId, is_resumable: bool) {
        let queue = if is_resumable { &mut self.idle_resumes } else { &mut self.idle_logins };
        queue.agents.push_back(id);
    }

    pub fn remove_agents(&mut self, ids: &HashSet<AgentId>) {
        for agents in
            [&mut self.rotating_agents, &mut self.idle_logins.agents, &mut self.idle_resumes.agents]
        {
            agents.retain(|id| !ids.contains(id));
        }
    }

    fn get_idle_queue(&mut self, purpose: LoginPurpose) -> Option<&mut IdleQueue> {
        match purpose {
            LoginPurpose::RoutineRotations => None,
            LoginPurpose::IdleAgents => Some(&mut self.idle_logins),
            LoginPurpose::IdleResumes => Some(&mut self.idle_resumes),
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum GrantState {
    #[default]
    Unrequested,
    Queued,
    Granted,
}

/// The link of the latest request, and how many of its logins are still to be granted.
#[derive(Default)]
struct OpenRequest(Option<(LinkId, u32)>);

impl OpenRequest {
    fn is_open_on(&self, link: LinkId) -> bool {
        self.0.is_some_and(|(request_link, _)| request_link == link)
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        purpose: LoginPurpose,
        login_count: usize,
    ) {
        let login_count = login_count as u32;
        self.0 = Some((link, login_count));
        let frame = SessionFrame::RequestLogins { purpose, login_count };
        context.io.send_early(link, EarlyFrame::new(frame));
    }

    fn record_grant(&mut self, link: LinkId, max_count: u32) {
        self.0 = (self.0)
            .filter(|&(request_link, count)| request_link == link && count > max_count)
            .map(|(_, count)| (link, count - max_count));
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
            let idle_count = queue.idle_logins.agents.len() + queue.idle_resumes.agents.len();
            links.set_extra_links_paused(home, idle_count > 0);
            let Some(link) = links.get_first_link(home) else { continue };
            for purpose in [LoginPurpose::IdleAgents, LoginPurpose::IdleResumes] {
                if let Some(IdleQueue { agents, request }) = queue.get_idle_queue(purpose)
                    && !agents.is_empty()
                    && !request.is_open_on(link)
                {
                    request.send_request(context, link, purpose, agents.len());
                }
            }
            if queue.rotating_agents.is_empty() || queue.rotation_request.is_open_on(link) {
                continue;
            }
            let was_idle = queue.ungranted_rotations.is_due(now);
            queue.ungranted_rotations.record_batch(UNGRANTED_ROTATION_SPACING, now, 1);
            if was_idle && queue.rotating_agents.len() == 1 {
                self.release_rotations(home, 1);
            } else {
                // The group stores agents in this order, so it then reads and rehashes each block once.
                queue.rotating_agents.make_contiguous().sort_unstable();
                let count = queue.rotating_agents.len().max(queue.last_batch_length);
                queue.rotation_request.send_request(
                    context,
                    link,
                    LoginPurpose::RoutineRotations,
                    count,
                );
            }
        }
    }

    pub fn handle_login_grant(
        &mut self,
        context: &Context,
        links: &Links,
        link: LinkId,
        purpose: LoginPurpose,
        max_count: u32,
    ) {
        let Some(home) = links.get_hub(link).map(|hub| hub.home) else { return };
        let Some(queue) = self.login_queues.get_mut(&home) else { return };
        if let Some(IdleQueue { agents, request }) = queue.get_idle_queue(purpose) {
            request.record_grant(link, max_count);
            let granted_agents =
                Vec::from_iter(agents.drain(..agents.len().min(max_count as usize)));
            if agents.is_empty() {
                agents.shrink_to_fit();
            }
            return granted_agents
                .into_iter()
                .for_each(|id| self.end_deferral(id, Priority::Granted));
        }
        queue.rotation_request.record_grant(link, max_count);
        let now = context.io.now.monotonic;
        queue.ungranted_rotations.record_batch(UNGRANTED_ROTATION_SPACING, now, 1);
        self.release_rotations(home, max_count as usize);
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
