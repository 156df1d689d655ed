//! Orders the logins after the loss of a link.
//!
//! An agent with waiting work logs in at once. After a restart of the hub the others follow in
//! batches, each with a [grant](super::grants). journal/restore-path.md has the measurements.

use std::time::Duration;

use zoweave_protocol::{AgentId, HubId};

use super::{Sessions, State, Timer};
use crate::Context;
use crate::identity::keys::{Controller, Keys};
use crate::links::{Links, SlotId};

/// When a hub stops, all its links close within this time.
const LINK_LOSS_DELAY: Duration = Duration::from_millis(200);

impl Sessions {
    /// Lets an agent with waiting work dial and log in before idle agents.
    pub fn prioritize_attach(&mut self, id: AgentId) {
        let state = self.sessions.get(&id).map(|session| &session.state);
        if let Some(State::Detached | State::Deferred) = state {
            self.prioritized_agents.insert(id);
        }
    }

    pub fn handle_link_up(&mut self, links: &mut Links, slot: SlotId, is_hub_restarted: bool) {
        self.scheduled_agents.extend(links.take_prioritized_agents(slot));
        self.scheduled_agents.extend(links.list_agents(slot));
        let home = links.get_slot_hub(slot).home;
        if is_hub_restarted {
            self.queue_deferred_agents(home);
        } else if !self.timers.contains(&Timer::Reattach(home))
            && let Some(queue) = self.login_queues.get_mut(&home)
        {
            // The hub still has the epochs, and resumes them only for a short time.
            for id in std::mem::take(&mut queue.deferred_agents) {
                self.end_deferral(id);
            }
        }
    }

    /// Detaches the agents of a slot whose link has closed, and defers those that were attached.
    pub fn detach_slot(
        &mut self,
        context: &mut Context,
        links: &mut Links,
        keys: &Keys,
        slot: SlotId,
    ) {
        let (home, mut needs_link) = (links.get_slot_hub(slot).home, false);
        for id in links.list_agents(slot) {
            let session = &mut self.sessions[&id];
            if matches!(session.state, State::Deferred) {
                continue;
            }
            session.interrupt_rotation();
            session.obstacle = None;
            needs_link |= !self.detach_and_defer(context, &keys[id]);
        }
        if !needs_link {
            links.suspend_slot(slot);
        }
        // No other link will join, and so end the deferral, if this one closed alone.
        if links.get_first_link(home).is_some() {
            let deadline = context.io.now.monotonic + LINK_LOSS_DELAY;
            self.timers.set_if_earlier(Timer::Reattach(home), deadline);
        }
    }

    /// A deposed primary ends all its epochs at once, so the next logins need work or a grant.
    pub fn handle_ended_epoch(&mut self, context: &mut Context, controller: &Controller) {
        self.detach_and_defer(context, controller);
        self.queue_deferred_agents(controller.witness_group());
    }

    /// Returns whether the agent's next login can wait.
    fn detach_and_defer(&mut self, context: &mut Context, controller: &Controller) -> bool {
        let id = controller.id();
        let is_idle = self[id].attachment().is_some() && !controller.has_urgent_rotation();
        self.detach(context, id);
        if is_idle {
            self.sessions[&id].state = State::Deferred;
            self.login_queues
                .entry(controller.witness_group())
                .or_default()
                .deferred_agents
                .push(id);
        }
        is_idle
    }

    pub(super) fn schedule_prioritized_agents(&mut self, links: &mut Links) {
        for id in std::mem::take(&mut self.prioritized_agents) {
            self.end_deferral(id);
            let Some(slot) = self[id].slot else { continue };
            if links.get_joined_link(slot).is_none() {
                links.prioritize_agent(id, slot);
            } else if !self.scheduled_agents.is_empty() {
                self.schedule_first(id);
            }
        }
    }

    pub(super) fn queue_deferred_agents(&mut self, home: HubId) {
        if let Some(queue) = self.login_queues.get_mut(&home) {
            queue.idle_agents.extend(std::mem::take(&mut queue.deferred_agents));
        }
    }

    /// Lets the agent dial and log in. Returns whether it was deferred.
    pub(super) fn end_deferral(&mut self, id: AgentId) -> bool {
        let state @ State::Deferred = &mut self.sessions[&id].state else { return false };
        *state = State::Detached;
        self.schedule(id);
        true
    }
}
