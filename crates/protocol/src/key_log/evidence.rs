//! Proof that an agent's controller signed two different events at one sequence number.
//!
//! Only the chain of signed events links a rotation key to the identifier, so evidence contains the
//! whole common prefix. It omits every value that follows from the prior event: an event takes at
//! most 248 bytes, and evidence for the longest log (15.5 MiB) fits into one frame.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::kel::{Content, Fields};
use super::{KeyEvent, KeyEventError, KeyState, export_cesr, start_verification};
use crate::limits::MAX_LOG_LENGTH;
use crate::{AgentId, Signature};

/// How many signatures are verified at once. Forged evidence wastes at most this many.
const VERIFICATION_BATCH_LENGTH: usize = 256;

/// Two conflicting events and their common prefix. It is cheap to clone.
///
/// Call [`verify`](Self::verify) on evidence from a peer before anything else.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    prefix: Arc<[(Content, Signature)]>,
    /// Ordered by digest and without attachments, so that all who meet one fork build equal values.
    branches: [KeyEvent; 2],
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("event {sequence_number} of the evidence is invalid: {source}")]
    InvalidEvent { sequence_number: u32, source: KeyEventError },
    #[error("the common prefix has {event_count} events, expected 1 to {}", MAX_LOG_LENGTH - 1)]
    InvalidPrefixLength { event_count: usize },
    #[error("the two events of the evidence are the same")]
    NoConflict,
}

impl Evidence {
    /// Assembles evidence without verifying it.
    pub fn new(prefix: &[KeyEvent], mut branches: [&KeyEvent; 2]) -> Self {
        branches.sort_by_key(|event| event.tip().digest);
        Self {
            prefix: prefix
                .iter()
                .map(|event| (event.fields().content, event.signature()))
                .collect(),
            branches: branches
                .map(|event| KeyEvent::new(event.fields().clone(), event.signature())),
        }
    }

    pub fn agent(&self) -> AgentId {
        self.branches[0].agent()
    }

    /// The sequence number of the two conflicting events.
    pub fn sequence_number(&self) -> u32 {
        self.branches[0].sequence_number()
    }

    /// The two conflicting events.
    pub fn branches(&self) -> &[KeyEvent; 2] {
        &self.branches
    }

    /// Checks the evidence by itself, with one Ed25519 verification per event.
    pub fn verify(&self) -> Result<(), EvidenceError> {
        if !(1..MAX_LOG_LENGTH as usize).contains(&self.prefix.len()) {
            return Err(EvidenceError::InvalidPrefixLength { event_count: self.prefix.len() });
        }
        if self.branches[0].tip() == self.branches[1].tip() {
            return Err(EvidenceError::NoConflict);
        }
        let apply_event = |prior: Option<&KeyState>, event: &KeyEvent| {
            let sequence_number = event.sequence_number();
            KeyState::from_event(prior, event)
                .map_err(|source| EvidenceError::InvalidEvent { sequence_number, source })
        };
        let mut state = None;
        let mut prefix = self.rebuild_prefix().peekable();
        while prefix.peek().is_some() {
            let batch: Vec<KeyEvent> = prefix.by_ref().take(VERIFICATION_BATCH_LENGTH).collect();
            start_verification(&batch);
            for event in &batch {
                state = Some(apply_event(state.as_ref(), event)?);
            }
        }
        self.branches.iter().try_for_each(|event| apply_event(state.as_ref(), event).map(drop))
    }

    /// Returns the events before the fork, without attachments.
    pub fn rebuild_prefix(&self) -> impl Iterator<Item = KeyEvent> {
        self.prefix.iter().scan(None, |state: &mut Option<KeyState>, (content, signature)| {
            let event = KeyEvent::new(Fields::new(state.as_ref(), *content), *signature);
            *state = Some(KeyState::from_verified_event(&event));
            Some(event)
        })
    }

    /// Returns the prefix and both events as a CESR stream, which `zoweave evidence verify` reads.
    pub fn to_cesr(&self) -> String {
        export_cesr(self.rebuild_prefix().collect::<Vec<_>>().iter().chain(&self.branches))
    }
}

impl std::fmt::Debug for Evidence {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Evidence").field("branches", &self.branches).finish_non_exhaustive()
    }
}
