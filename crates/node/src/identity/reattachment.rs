//! Orders the logins after a restart of the home hub.
//!
//! An agent with waiting work logs in at once. The others follow in batches, each when the hub
//! grants it ([`super::login_queue`]). journal/restore-path.md has the measurements.

use std::time::Duration;

use zoweave_protocol::{AgentId, HubId};

use super::agent::{Agent, Session};
use super::{Identity, Timer};
use crate::Context;
use crate::links::SlotId;

/// When a hub stops, all its links close within this time.
const LINK_LOSS_DELAY: Duration = Duration::from_millis(200);

impl Identity {
    /// Lets an agent with waiting work dial and log in before idle agents.
    pub fn prioritize_attach(&mut self, id: AgentId) {
        let Some(&Agent {
            slot: Some(slot), session: Session::Detached | Session::Deferred, ..
        }) = self.agents.get(&id)
        else {
            return;
        };
        self.release_agent(id);
        match self.links.get_joined_link(slot) {
            Some(_) if self.due_agents.is_empty() => {}
            Some(_) => self.due_agents.push_front(id),
            None => self.links.prioritize_agent(id, slot),
        }
    }

    /// Detaches the agents of a slot whose link has closed, and defers those that were attached.
    pub(super) fn detach_slot(&mut self, context: &mut Context, slot: SlotId) {
        let (hub, mut needs_link) = (self.links.get_slot_hub(slot), false);
        for id in self.links.list_agents(slot).collect::<Vec<_>>() {
            let agent = &mut self.agents[&id];
            if matches!(agent.session, Session::Deferred) {
                continue;
            }
            let is_idle = agent.is_attached() && !agent.has_urgent_rotation();
            agent.is_reattaching = false;
            self.detach_agent(context, id);
            if is_idle {
                self.agents[&id].session = Session::Deferred;
                self.reattachments.entry(hub).or_default().push(id);
            }
            needs_link |= !is_idle;
        }
        if !needs_link {
            self.links.suspend_slot(slot);
        }
        // No other link will join, and so start the reattachment, if this one closed alone.
        if self.links.get_first_link(hub).is_some() {
            self.timers
                .set_if_earlier(Timer::Reattach(hub), context.io.now.monotonic + LINK_LOSS_DELAY);
        }
    }

    /// A hub that has not restarted still has the epochs, and resumes them only for a short time.
    pub(super) fn start_reattachment(&mut self, hub: HubId, is_hub_restarted: bool) {
        if is_hub_restarted {
            self.queue_idle_agents(hub);
        } else if !self.timers.contains(&Timer::Reattach(hub))
            && let Some(agents) = self.reattachments.swap_remove(&hub)
        {
            agents.into_iter().for_each(|id| self.release_agent(id));
        }
    }

    pub(super) fn queue_idle_agents(&mut self, hub: HubId) {
        if let Some(agents) = self.reattachments.swap_remove(&hub) {
            self.login_queues.entry(hub).or_default().idle_agents.extend(agents);
        }
    }

    /// Lets a deferred agent dial and log in.
    pub(super) fn release_agent(&mut self, id: AgentId) {
        if let Agent { session: session @ Session::Deferred, slot, .. } = &mut self.agents[&id] {
            *session = Session::Detached;
            slot.inspect(|slot| self.links.resume_slot(*slot));
            self.due_agents.push_back(id);
        }
    }
}
