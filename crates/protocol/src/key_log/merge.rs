//! Merges received events into a stored log. Every path by which events arrive uses this function,
//! so each of them detects a fork.

use super::{Evidence, KeyEvent, KeyEventError, KeyState};
use crate::AgentId;

/// What to store after [`merge_events`]. Store it whatever the `outcome` is: the events before an
/// invalid one are valid, and revoke earlier keys.
#[derive(Debug, Clone)]
pub struct Merge {
    /// The new state, or `None` if it is unchanged. A statement alone can change its `fence`.
    pub state: Option<KeyState>,
    /// Verified events that extend the log, in order.
    pub appended: Vec<KeyEvent>,
    /// Events that were stored already and now have a better statement or receipt.
    pub updated: Vec<KeyEvent>,
    pub outcome: MergeOutcome,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum MergeOutcome {
    /// All events were valid, and at least one was new.
    Extended,
    /// The log contained every event.
    Known,
    /// An event's predecessor is not in the log. Ask for the events from `first_missing` on.
    ///
    /// If the event names a predecessor other than the stored one, it may belong to a branch that
    /// forks anywhere before, and `first_missing` is 0.
    Gap { first_missing: u32 },
    /// An event does not verify. It and the events after it were ignored.
    Invalid(KeyEventError),
    /// An event verifies and differs from the stored one. The evidence is verified.
    Fork(Evidence),
}

impl Merge {
    /// The events to write, each under its sequence number.
    pub fn changed_events(&self) -> impl Iterator<Item = &KeyEvent> {
        self.updated.iter().chain(&self.appended)
    }
}

/// Merges `incoming`, in ascending order, into the log of `agent`.
///
/// `state` is the stored state, or `None` for an unknown agent. `read_event` returns the stored
/// event with a sequence number; it is called only if `incoming` overlaps the stored log. A new
/// event costs one Ed25519 verification, and a known one costs none.
pub fn merge_events(
    agent: AgentId,
    state: Option<&KeyState>,
    incoming: &[KeyEvent],
    read_event: impl FnMut(u32) -> Option<KeyEvent>,
) -> Merge {
    let mut log =
        Log { state: state.cloned(), appended: Vec::new(), updated: Vec::new(), read_event };
    let outcome = match incoming.iter().try_for_each(|event| log.merge_event(agent, event)) {
        // A complete log has no gap, and asking for it again would never end.
        Err(MergeOutcome::Gap { .. }) if incoming[0].sequence_number() == 0 => {
            MergeOutcome::Invalid(KeyEventError::BrokenChain)
        }
        Err(outcome) => outcome,
        Ok(()) if log.appended.is_empty() => MergeOutcome::Known,
        Ok(()) => MergeOutcome::Extended,
    };
    let new_state = log.state.filter(|new_state| Some(new_state) != state);
    Merge { state: new_state, appended: log.appended, updated: log.updated, outcome }
}

/// The stored log, with the changes of the merge so far.
struct Log<F> {
    state: Option<KeyState>,
    appended: Vec<KeyEvent>,
    /// In ascending order.
    updated: Vec<KeyEvent>,
    read_event: F,
}

impl<F: FnMut(u32) -> Option<KeyEvent>> Log<F> {
    fn merge_event(&mut self, agent: AgentId, event: &KeyEvent) -> Result<(), MergeOutcome> {
        if event.agent() != agent {
            let error = KeyEventError::WrongAgent { actual: event.agent(), expected: agent };
            return Err(MergeOutcome::Invalid(error));
        }
        let sequence_number = event.sequence_number();
        let length = self.state.as_ref().map_or(0, |state| state.tip.sequence_number + 1);
        if sequence_number > length {
            return Err(MergeOutcome::Gap { first_missing: length });
        }
        if sequence_number == length {
            self.state = Some(verify_successor(self.state.as_ref(), event)?);
            self.appended.push(event.clone());
            return Ok(());
        }
        let stored = self.get_event(sequence_number)?;
        if stored.fields() == event.fields() {
            if let Some(merged) = stored.merge_attachments(event) {
                self.replace_event(merged);
            }
            return Ok(());
        }
        let prior =
            sequence_number.checked_sub(1).map(|prior| self.get_event(prior)).transpose()?;
        verify_successor(prior.as_ref().map(KeyState::from_verified_event).as_ref(), event)?;
        let prefix: Result<Vec<_>, _> =
            (0..sequence_number).map(|index| self.get_event(index)).collect();
        Err(MergeOutcome::Fork(Evidence::new(&prefix?, [&stored, event])))
    }

    fn get_event(&mut self, sequence_number: u32) -> Result<KeyEvent, MergeOutcome> {
        let changed = [&self.appended, &self.updated].into_iter().find_map(|events| {
            let index = events.binary_search_by_key(&sequence_number, KeyEvent::sequence_number);
            Some(events[index.ok()?].clone())
        });
        changed
            .or_else(|| (self.read_event)(sequence_number))
            .ok_or(MergeOutcome::Gap { first_missing: sequence_number })
    }

    fn replace_event(&mut self, event: KeyEvent) {
        if let Some(state) = &mut self.state {
            state.raise_fence(&event);
        }
        let sequence_number = event.sequence_number();
        let is_appended =
            self.appended.first().is_some_and(|first| first.sequence_number() <= sequence_number);
        let events = if is_appended { &mut self.appended } else { &mut self.updated };
        match events.binary_search_by_key(&sequence_number, KeyEvent::sequence_number) {
            Ok(index) => events[index] = event,
            Err(index) => events.insert(index, event),
        }
    }
}

fn verify_successor(prior: Option<&KeyState>, event: &KeyEvent) -> Result<KeyState, MergeOutcome> {
    if prior.zip(event.prior_tip()).is_some_and(|(prior, prior_tip)| prior.tip != prior_tip) {
        return Err(MergeOutcome::Gap { first_missing: 0 });
    }
    KeyState::from_event(prior, event).map_err(MergeOutcome::Invalid)
}
