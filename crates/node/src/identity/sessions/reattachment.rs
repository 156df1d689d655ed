//! Detaches the agents of a lost link, and orders their next attaches.
//!
//! A link can have 500,000 agents, so a **sweep** visits them over several steps. None of them counts as
//! attached meanwhile. An agent with waiting work passes the sweep and attaches at once. The others
//! follow in batches, each with a [grant](super::grants). journal/node-sessions.md has the measurements.

use std::collections::VecDeque;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, HubId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::{Priority, Session, Sessions, State};
use crate::Context;
use crate::identity::keys::{Controller, Keys};
use crate::links::{Links, SlotId};

const SWEEPING: Job = Job("sweeps of a link's agents");

#[derive(Default)]
pub(super) struct Sweeps {
    queue: VecDeque<Sweep>,
    /// For each link whose sessions have ended, the last login that they include. An entry lasts until
    /// `queue` is empty.
    ended_links: HashMap<LinkId, u64>,
}

struct Sweep {
    action: SweepAction,
    agents: std::vec::IntoIter<AgentId>,
    /// The sweep skips the agents with a later login.
    last_login_number: u64,
}

#[derive(Clone, Copy)]
enum SweepAction {
    Schedule,
    Move,
    Defer,
    Detach,
}

impl Sweeps {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}

impl Sessions {
    /// Lets an agent with waiting work attach before idle agents.
    pub fn prioritize_attach(&mut self, id: AgentId) {
        if self.sessions.get(&id).is_some_and(|session| {
            session.priority != Priority::Urgent
                || matches!(session.state, State::Detached | State::Deferred)
                || self.has_lost_link(session)
        }) {
            self.prioritized_agents.insert(id);
        }
    }

    /// Whether `session` is attached, or awaits a verdict, on a link whose sweep has not reached it.
    pub fn has_lost_link(&self, session: &Session) -> bool {
        let link = match &session.state {
            State::Attached(attachment) => attachment.link,
            State::LoggingIn(login) => login.link,
            _ => return false,
        };
        self.sweeps.ended_links.get(&link).is_some_and(|number| session.login_number <= *number)
    }

    /// Returns true for the first work since the agent was last attached.
    pub fn record_waiting_work(&mut self, id: AgentId) -> bool {
        let session = &mut self.sessions[&id];
        session.attachment().is_none() && !std::mem::replace(&mut session.has_waiting_work, true)
    }

    /// Lets a deferred agent log in under the grant of its routine rotation.
    pub fn request_login_for_rotation(&mut self, id: AgentId, home: HubId) {
        if matches!(self[id].state, State::Deferred) && self.poll_rotation_grant(id, home) {
            self.end_deferral(id, Priority::Urgent);
        }
    }

    pub fn handle_link_up(&mut self, links: &Links, slot: SlotId) {
        self.begin_sweep(SweepAction::Schedule, links.list_agents(slot).collect());
    }

    /// Has the agents of `slot` continue their epochs on its new link.
    pub fn move_agents(&mut self, links: &Links, slot: SlotId) {
        self.begin_sweep(SweepAction::Move, links.list_agents(slot).collect());
    }

    /// Detaches the agents of `slot`, whose `link` has closed or has lost its sessions.
    pub fn detach_slot(&mut self, links: &Links, slot: SlotId, link: LinkId) {
        self.sweeps.ended_links.insert(link, self.login_count);
        self.begin_sweep(SweepAction::Defer, links.list_agents(slot).collect());
    }

    pub(super) fn detach_all_agents(&mut self, links: &Links) {
        self.sweeps.ended_links.extend(links.list_joined_links().map(|link| (link, u64::MAX)));
        self.begin_sweep(SweepAction::Detach, self.sessions.keys().copied().collect());
    }

    /// Unless work waits for the agent, its next attach needs a grant.
    pub fn detach_and_defer(&mut self, context: &mut Context, controller: &Controller) {
        let (id, session) = (controller.id(), &mut self.sessions[&controller.id()]);
        let is_idle = (session.attachment().is_some()
            || session.is_changing_link
            || session.is_awaiting_notice() && !session.has_waiting_work
            || session.is_logging_in() && session.priority == Priority::Granted)
            && !controller.has_urgent_rotation();
        session.obstacle = None;
        self.reset_state(context, id);
        if is_idle {
            self.defer_attach(id, controller.witness_group());
        }
        if !is_idle || controller.has_pending_rotation() {
            self.schedule(id);
        }
    }

    /// Defers an idle agent that has no grant for a login: after a start, or if it cannot resume.
    pub fn defer_idle_login(&mut self, context: &Context, controller: &Controller, home: HubId) {
        let (id, session) = (controller.id(), &self[controller.id()]);
        let lacks_grant = match session.priority {
            _ if !matches!(session.state, State::Detached) => false,
            Priority::Urgent => false,
            Priority::Idle => true,
            Priority::Granted => session.is_resumable && !self.can_resume(context, controller),
        };
        if lacks_grant {
            self.sessions[&id].is_resumable = false;
            self.defer_attach(id, home);
        }
    }

    pub(super) fn advance_sweeps(&mut self, context: &mut Context, keys: &Keys) {
        while let Some(sweep) = self.sweeps.queue.front_mut() {
            if sweep.agents.as_slice().is_empty() {
                self.sweeps.queue.pop_front();
                continue;
            }
            if !context.io.budget.try_charge(SWEEPING, Cost::of_rows(1)) {
                return;
            }
            let (id, action) = (sweep.agents.next().expect("the sweep has an agent"), sweep.action);
            let session = &mut self.sessions[&id];
            match action {
                _ if session.login_number > sweep.last_login_number => {}
                SweepAction::Detach => self.reset_state(context, id),
                _ if matches!(session.state, State::Deferred) => {}
                SweepAction::Schedule => self.schedule(id),
                SweepAction::Defer => self.apply_link_loss(context, &keys[id]),
                SweepAction::Move => {
                    session.is_changing_link |= session.attachment().is_some();
                    session.is_resumable |= session.attachment().is_some();
                    if matches!(session.state, State::Attached(_) | State::LoggingIn(_)) {
                        self.detach(context, id);
                    }
                }
            }
        }
        self.sweeps.ended_links.clear();
    }

    pub(super) fn schedule_prioritized_agents(&mut self, context: &mut Context, keys: &Keys) {
        while !self.prioritized_agents.is_empty()
            && context.io.budget.try_charge(Job("urgent attaches"), Cost::of_rows(1))
            && let Some(id) = self.prioritized_agents.pop()
        {
            if self.has_lost_link(&self[id]) {
                self.apply_link_loss(context, &keys[id]);
            }
            self.end_deferral(id, Priority::Urgent);
            self.sessions[&id].priority = Priority::Urgent;
            if !self.scheduled_agents.is_empty() {
                self.schedule_first(id);
            }
        }
    }

    /// Lets a deferred agent log in or resume.
    pub(super) fn end_deferral(&mut self, id: AgentId, priority: Priority) {
        let session = &mut self.sessions[&id];
        let State::Deferred = session.state else { return };
        (session.state, session.priority) = (State::Detached, priority);
        self.schedule(id);
    }

    fn begin_sweep(&mut self, action: SweepAction, agents: Vec<AgentId>) {
        let (agents, last_login_number) = (agents.into_iter(), self.login_count);
        self.sweeps.queue.push_back(Sweep { action, agents, last_login_number });
    }

    fn apply_link_loss(&mut self, context: &mut Context, controller: &Controller) {
        let session = &mut self.sessions[&controller.id()];
        session.is_resumable |= session.attachment().is_some();
        self.detach_and_defer(context, controller);
        self.sessions[&controller.id()].interrupt_epoch();
    }

    fn defer_attach(&mut self, id: AgentId, home: HubId) {
        let session = &mut self.sessions[&id];
        (session.state, session.priority) = (State::Deferred, Priority::Idle);
        self.login_queues.entry(home).or_default().add_idle_agent(id, session.is_resumable);
    }
}
