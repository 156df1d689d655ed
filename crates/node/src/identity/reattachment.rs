//! Orders the logins after a restart of the home hub.
//!
//! An agent with waiting work logs in at once. The others follow in batches, each after the hub has
//! answered the one before. The hub's catch-up and the waiting messages thus never queue behind
//! more than one batch of idle agents. journal/restore-path.md has the measurements.

use std::time::Duration;

use zoweave_protocol::{AgentId, HubId};

use super::agent::{Agent, Session};
use super::{Identity, Timer};
use crate::Context;
use crate::links::SlotId;

/// At [`BATCH_INTERVAL`], a hub that keeps up has every agent back after three seconds.
const BATCH_COUNT: usize = 16;
const BATCH_INTERVAL: Duration = Duration::from_millis(200);
const MIN_BATCH_LENGTH: usize = 16;

/// The agents that were attached when their link to one hub closed.
#[derive(Default)]
pub(super) struct Reattachment {
    agents: Vec<AgentId>,
    /// How many of the leading `agents` were in a batch.
    released_count: usize,
}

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
                self.reattachments.entry(hub).or_default().agents.push(id);
            }
            needs_link |= !is_idle;
        }
        if !needs_link {
            self.links.suspend_slot(slot);
        }
        // No other link will join, and so start the reattachment, if this one closed alone.
        if self.links.get_first_link(hub).is_some() {
            self.timers
                .set_if_earlier(Timer::Reattach(hub), context.io.now.monotonic + BATCH_INTERVAL);
        }
    }

    /// A hub that has not restarted still has the epochs, and resumes them only for a short time.
    pub(super) fn start_reattachment(
        &mut self,
        context: &Context,
        hub: HubId,
        is_hub_restarted: bool,
    ) {
        if is_hub_restarted {
            self.release_next_batch(context, hub);
        } else if !self.timers.contains(&Timer::Reattach(hub))
            && let Some(reattachment) = self.reattachments.swap_remove(&hub)
        {
            reattachment.agents.into_iter().for_each(|id| self.release_agent(id));
        }
    }

    pub(super) fn release_next_batch(&mut self, context: &Context, hub: HubId) {
        if self.links.get_first_link(hub).is_none() {
            return;
        }
        let Some(Reattachment { agents, mut released_count }) =
            self.reattachments.swap_remove(&hub)
        else {
            return;
        };
        let batch_length = agents.len().div_ceil(BATCH_COUNT).max(MIN_BATCH_LENGTH);
        let previous_batch = agents[..released_count].iter().rev().take(batch_length);
        if previous_batch.filter(|id| self.is_awaiting_hub(**id)).count() <= batch_length / 2 {
            for &id in agents[released_count..].iter().take(batch_length) {
                self.release_agent(id);
                released_count += 1;
            }
        }
        if released_count < agents.len() {
            self.reattachments.insert(hub, Reattachment { agents, released_count });
            self.timers.set(Timer::Reattach(hub), context.io.now.monotonic + BATCH_INTERVAL);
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

    fn is_awaiting_hub(&self, id: AgentId) -> bool {
        let agent = &self.agents[&id];
        agent.is_logging_in()
            || agent.slot.is_some_and(|slot| self.links.get_joined_link(slot).is_none())
    }
}
