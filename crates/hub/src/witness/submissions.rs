//! Merges events from outside the group: from logins, lookups and the broadcast.

use zoweave_protocol::key_log::{KeyEvent, MergeOutcome};
use zoweave_protocol::{AgentId, HubId};

use super::admission::may_primary_add_agents;
use super::replica::IncomingLog;
use super::{Witness, WitnessStatus};
use crate::Context;

/// Events of one agent, in ascending order, from outside the group.
#[derive(Debug, Clone)]
pub struct LogSubmission {
    pub agent: AgentId,
    pub events: Vec<KeyEvent>,
    /// The home hub of the group to which the submitter may add the agent.
    pub creating_group: Option<HubId>,
}

impl Witness {
    /// Verifies and stores events, and returns one outcome per submission: `None` if no group of
    /// this hub holds the agent. New events of the agents that this hub serves go into a round.
    pub fn merge_logs(
        &mut self,
        context: &mut Context,
        submissions: Vec<LogSubmission>,
    ) -> Vec<Option<MergeOutcome>> {
        let mut outcomes = vec![None; submissions.len()];
        // The second pass finds an agent that has moved, or whose events make false claims.
        for is_first_pass in [true, false] {
            for member in &mut self.members {
                let (home, hub) = (member.replica.group.home, context.hub_id);
                let (logs, slots): (Vec<_>, Vec<_>) = (submissions.iter().zip(&mut outcomes))
                    .filter(|(log, outcome)| {
                        outcome.is_none() && (log.guess_home(hub) == home) == is_first_pass
                    })
                    .map(|(LogSubmission { agent, events, creating_group }, outcome)| {
                        let may_create = *creating_group == Some(home)
                            && (home == hub
                                || (member.proposer.is_some()
                                    && may_primary_add_agents(context, &member.replica)));
                        (IncomingLog { agent: *agent, events, may_create }, outcome)
                    })
                    .unzip();
                let merged = member.replica.merge_logs(context, &logs);
                slots.into_iter().zip(merged).for_each(|(slot, outcome)| *slot = outcome);
            }
        }
        self.propagate_log_changes(context);
        outcomes
    }

    /// As [`Self::merge_logs`], for events that the group probably has. A recovering hub merges them
    /// after it has caught up on their agent and before that agent's first notice, so that they need
    /// no second verification and no round.
    pub fn merge_events_after_catch_up(&mut self, context: &mut Context, events: &[KeyEvent]) {
        let is_current = self.status() == WitnessStatus::Current;
        let events = events.iter().filter(|event| {
            is_current
                || self.own_proposer().is_current_for(event.agent())
                || !self.deferred_events.try_insert(event)
        });
        let logs = events.cloned().map(LogSubmission::from).collect();
        self.merge_logs(context, logs);
    }

    /// Skips an event that is its log's tip, unless its statement would raise the fence.
    pub(super) fn merge_deferred_events(
        &mut self,
        context: &mut Context,
        mut events: Vec<KeyEvent>,
    ) {
        events.retain(|event| {
            let entry = self.members[0].replica.borrow_entry(&context.io.store, event.agent());
            let fence = event.unverified_statement().map_or(0, |statement| statement.fence);
            entry.is_none_or(|entry| {
                entry.key_state.tip != event.tip() || entry.key_state.fence < fence
            })
        });
        events.sort_by_key(KeyEvent::sequence_number);
        self.merge_logs(context, events.into_iter().map(LogSubmission::from).collect());
    }
}

impl From<KeyEvent> for LogSubmission {
    fn from(event: KeyEvent) -> Self {
        Self { agent: event.agent(), events: vec![event], creating_group: None }
    }
}

impl LogSubmission {
    /// Returns the home hub of the group in which `hub` should look for the agent first.
    fn guess_home(&self, hub: HubId) -> HubId {
        self.creating_group.or(self.events.first().map(KeyEvent::prior_home_hub)).unwrap_or(hub)
    }
}
