//! Verifies a whole stream for one identifier, and finds duplicity in it.
//!
//! The first verified event at a sequence number is kept, whichever branch is longer. A different
//! event at that number is duplicity only if it verifies too, unless it is a rotation that
//! supersedes interaction events.

use std::collections::HashSet;

use rayon::prelude::*;

use crate::signed_event::SignatureCheck;
use crate::{Digest, EventKind, KeyState, ParseError, SignedEvent, ValidationError};
use crate::{WitnessPolicy, parse_stream};

/// The result of [`verify_log`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogReport {
    pub verdict: Verdict,
    /// The state at the last accepted event of the first branch, whatever the verdict.
    pub state: Option<KeyState>,
    /// The sequence numbers and SAIDs of interaction events that a rotation replaced.
    pub superseded_events: Vec<(u64, Digest)>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    Invalid(LogError),
    Duplicitous(Conflict),
    /// The stream uses this feature, so the log may or may not be valid.
    Unsupported(String),
}

/// Two different events that both verify at one sequence number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Conflict {
    pub sequence_number: u64,
    /// In the order of the stream.
    pub saids: [Digest; 2],
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    #[error("the stream contains no key event")]
    Empty,
    #[error("cannot parse the event at index {index}: {cause}")]
    Parse { index: usize, cause: ParseError },
    #[error("the event at index {index} (sequence number {sequence_number}) is invalid: {cause}")]
    Validation { index: usize, sequence_number: u64, cause: ValidationError },
}

/// Verifies the events of a CESR `stream` in order, up to the first error or conflict.
///
/// A signature's key depends on the events before it. So a first pass assumes that every signature
/// is valid, and all cores then verify them. If one is invalid, a second pass verifies each in turn.
pub fn verify_log(stream: &[u8], witness_policy: WitnessPolicy) -> LogReport {
    let events: Vec<_> = parse_stream(stream).collect();
    let mut deferred_checks = Vec::new();
    let report = validate_events(&events, witness_policy, |check| {
        deferred_checks.push(check);
        true
    });
    if deferred_checks.par_iter().all(SignatureCheck::verify) {
        return report;
    }
    validate_events(&events, witness_policy, |check| check.verify())
}

fn validate_events<'a>(
    events: &'a [Result<SignedEvent, ParseError>],
    witness_policy: WitnessPolicy,
    mut is_valid: impl FnMut(SignatureCheck<'a>) -> bool,
) -> LogReport {
    let mut log = Log::default();
    let failure = events.iter().enumerate().find_map(|(index, parsed)| match parsed {
        Err(ParseError::Unsupported(feature)) => Some(Verdict::Unsupported(feature.clone())),
        Err(cause) => Some(Verdict::Invalid(LogError::Parse { index, cause: cause.clone() })),
        Ok(signed_event) => match log.add_event(signed_event, witness_policy, &mut is_valid) {
            Ok(conflict) => conflict.map(Verdict::Duplicitous),
            Err(cause) => {
                let sequence_number = signed_event.event().sequence_number;
                Some(Verdict::Invalid(LogError::Validation { index, sequence_number, cause }))
            }
        },
    });
    let state = log.states.pop();
    let default = if state.is_some() { Verdict::Valid } else { Verdict::Invalid(LogError::Empty) };
    LogReport { verdict: failure.unwrap_or(default), state, superseded_events: log.superseded }
}

#[derive(Default)]
struct Log {
    /// The state after each accepted event, indexed by sequence number.
    states: Vec<KeyState>,
    /// Every event that was accepted, including superseded ones.
    known_saids: HashSet<Digest>,
    superseded: Vec<(u64, Digest)>,
}

impl Log {
    fn add_event<'a>(
        &mut self,
        signed_event: &'a SignedEvent,
        witness_policy: WitnessPolicy,
        is_valid: impl FnMut(SignatureCheck<'a>) -> bool,
    ) -> Result<Option<Conflict>, ValidationError> {
        let event = signed_event.event();
        if self.known_saids.contains(&event.said) {
            return event.verify_said(signed_event.body()).map(|()| None);
        }
        if self.states.first().is_some_and(|inception| inception.prefix != event.prefix) {
            return Err(ValidationError::WrongPrefix { prefix: event.prefix });
        }
        let sequence_number = event.sequence_number;
        let index = sequence_number.min(self.states.len() as u64) as usize;
        let state =
            signed_event.validate_with(self.states[..index].last(), witness_policy, is_valid)?;
        if let (Some(first_seen), Some(tip)) = (self.states.get(index), self.states.last()) {
            let supersedes = matches!(event.kind, EventKind::Rotation { .. })
                && sequence_number > tip.establishment_sequence_number;
            if !supersedes {
                return Ok(Some(Conflict {
                    sequence_number,
                    saids: [first_seen.said, event.said],
                }));
            }
        }
        let superseded = self.states.drain(index..);
        self.superseded.extend(superseded.map(|state| (state.sequence_number, state.said)));
        self.known_saids.insert(event.said);
        self.states.push(state);
        Ok(None)
    }
}
