//! Orders the logins after the loss of a link.
//!
//! An agent with waiting work logs in at once. After a restart of the hub the others follow in
//! batches, each with a [grant](super::grants). journal/restore-path.md has the measurements.

use zoweave_protocol::{AgentId, HubId};

use super::{Sessions, State};
use crate::Context;
use crate::identity::keys::{Controller, Keys};
use crate::links::{Links, SlotId};

impl Sessions {
    /// Lets an agent with waiting work log in before idle agents.
    pub fn prioritize_attach(&mut self, id: AgentId) {
        let state = self.sessions.get(&id).map(|session| &session.state);
        if let Some(State::Detached | State::Deferred) = state {
            self.prioritized_agents.insert(id);
        }
    }

    /// Lets a deferred agent log in under the grant of its routine rotation.
    pub fn request_login_for_rotation(&mut self, id: AgentId, home: HubId) {
        if matches!(self[id].state, State::Deferred) && self.poll_rotation_grant(id, home) {
            self.end_deferral(id);
        }
    }

    pub fn handle_link_up(&mut self, links: &Links, slot: SlotId, is_hub_restarted: bool) {
        // The same hub process still has the epochs, and resumes them only for a short time.
        if !is_hub_restarted {
            self.release_idle_agents(links.get_slot_hub(slot).home, usize::MAX);
        }
        let is_due = |id: &AgentId| !matches!(self.sessions[id].state, State::Deferred);
        self.scheduled_agents.extend(links.list_agents(slot).filter(is_due));
    }

    /// Has the agents of `slot` continue their epochs on its new link.
    pub fn move_agents(&mut self, context: &mut Context, links: &Links, slot: SlotId) {
        for id in links.list_agents(slot) {
            let session = &mut self.sessions[&id];
            session.is_changing_link |= session.attachment().is_some();
            if matches!(session.state, State::Attached(_) | State::LoggingIn(_)) {
                self.detach(context, id);
            }
        }
    }

    /// Detaches the agents of a slot whose link has closed.
    pub fn detach_slot(&mut self, context: &mut Context, links: &Links, keys: &Keys, slot: SlotId) {
        for id in links.list_agents(slot) {
            if !matches!(self[id].state, State::Deferred) {
                self.detach_and_defer(context, &keys[id]);
                self.sessions[&id].interrupt_epoch();
            }
        }
    }

    /// A failed or deposed primary ends all its epochs at once, so the next login needs work or a grant.
    pub fn detach_and_defer(&mut self, context: &mut Context, controller: &Controller) {
        let id = controller.id();
        let is_idle = (self[id].attachment().is_some() || self[id].is_changing_link)
            && !controller.has_urgent_rotation();
        self.sessions[&id].obstacle = None;
        self.detach(context, id);
        if is_idle {
            self.sessions[&id].state = State::Deferred;
            let queue = self.login_queues.entry(controller.witness_group()).or_default();
            queue.idle_agents.push_back(id);
        }
    }

    pub(super) fn schedule_prioritized_agents(&mut self) {
        for id in std::mem::take(&mut self.prioritized_agents) {
            self.end_deferral(id);
            if !self.scheduled_agents.is_empty() {
                self.schedule_first(id);
            }
        }
    }

    /// Lets the agent log in. Returns whether it was deferred.
    pub(super) fn end_deferral(&mut self, id: AgentId) -> bool {
        let state @ State::Deferred = &mut self.sessions[&id].state else { return false };
        *state = State::Detached;
        self.schedule(id);
        true
    }
}
