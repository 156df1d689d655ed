//! Completes a move or a retirement at the group that the agent leaves.
//!
//! The agent logs in at its new hub only after two things:
//!
//! - `t` cosigners of the old group store the event, so that group signs no further notice.
//! - The old home hub has compared the agent's state version with its record. The new hub has no
//!   record yet and would admit a stale copy. Without that verdict the agent recovers.

use std::time::Duration;

use zoweave_protocol::AgentId;

use super::agent::Mode;
use super::planner::Action;
use super::{Identity, RecoveryCause, Timer};
use crate::Context;

/// Outlasts a restart of the old home hub. After it the move goes on as a recovery.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(30);

impl Identity {
    pub(super) fn plan_departure(&mut self, context: &mut Context, id: AgentId) -> Option<Action> {
        let agent = &mut self.agents[&id];
        let departure = agent.stored.departure?;
        let is_stored = agent.may_sign || context.federation.get_group(departure.hub).is_none();
        if !is_stored {
            self.cosigners.show_tip(context, agent);
        }
        if departure.needs_verdict {
            self.timers
                .set_if_earlier(Timer::Departure(id), context.io.now.monotonic + VERDICT_TIMEOUT);
            return self.prepare_attach(id).map(Action::LogIn);
        }
        if is_stored {
            agent.stored.departure = None;
            agent.save(&mut context.io.store);
            // Later events would be at the new group, which the old one cannot speak for.
            agent.may_sign = false;
            agent.first_requested_event = Some(0);
            self.detach_agent(context, id);
            self.check_waiters(context, id);
        }
        None
    }

    /// Stores the old hub's verdict, or its absence. `cause` is set unless the hub released the agent.
    pub(super) fn settle_departure(
        &mut self,
        context: &mut Context,
        id: AgentId,
        cause: Option<RecoveryCause>,
    ) {
        self.timers.cancel(&Timer::Departure(id));
        let agent = &mut self.agents[&id];
        let Some(departure) =
            agent.stored.departure.as_mut().filter(|departure| departure.needs_verdict)
        else {
            return;
        };
        departure.needs_verdict = false;
        if let Some(cause) = cause
            && agent.stored.mode == Mode::Active
            && !agent.key_state().is_retired()
        {
            agent.stored.mode = Mode::MustRecover(cause);
            agent.begin_recovery(cause);
        }
        agent.save(&mut context.io.store);
        self.due_agents.push_back(id);
    }
}
