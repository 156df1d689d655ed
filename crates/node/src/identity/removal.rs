//! Removes sub-agents that will never attach again.

use zoweave_protocol::AgentId;
use zoweave_protocol::collections::HashSet;

use super::keys::Phase;
use super::{Identity, Timer, owner_proofs};
use crate::links::Links;
use crate::{Context, Event};

impl Identity {
    /// Ends a sub-agent whose retirement no hub has taken. Its chain has expired, or its parent has ended it.
    pub(crate) fn abandon_sub_agent(&mut self, context: &mut Context, id: AgentId) {
        self.sessions.detach(context, id);
        self.keys[id].block(context, Phase::Retired);
    }

    /// Whether no pass over the sessions is under way, which a removal would disturb.
    pub(crate) fn can_remove_agents(&self) -> bool {
        self.sessions.can_remove_agents()
    }

    /// [`Event::AgentRemoved`] lets the other components delete their state.
    pub(crate) fn remove_sub_agents(
        &mut self,
        context: &mut Context,
        links: &mut Links,
        ids: &HashSet<AgentId>,
    ) {
        for &id in ids {
            for timer in
                [Timer::BypassHub, Timer::DepartureVerdict, Timer::Replan, Timer::RetryRotation]
            {
                self.timers.cancel(&timer(id));
            }
            self.cosigners.cancel_submission(id);
            owner_proofs::unmark_restored_log(&mut context.io.store, id);
            context.emit(Event::AgentRemoved { agent: id });
        }
        self.enrollments.remove_agents(ids);
        self.sessions.remove_agents(context, links, ids);
        self.keys.remove_sub_agents(context, ids);
    }
}
