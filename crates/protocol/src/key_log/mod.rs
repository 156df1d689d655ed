//! Agents' key logs: Zoweave's profile of KERI 1.0, as `docs/protocol/key-logs.md` specifies it.
//!
//! A node builds events with its [`RotationSecret`]. Everyone else passes received events to
//! [`merge_events`] and stores the result: the events by `(agent, sequence number)` and one
//! [`KeyState`] per agent. [`start_verification`] moves the cost of a batch to all cores first.

mod event;
mod evidence;
mod kel;
mod merge;
mod secret;
mod state;
mod statement;
#[cfg(test)]
mod tests;

pub use event::{KeyEvent, export_cesr, start_verification};
pub use evidence::{Evidence, EvidenceError};
pub use merge::{Merge, MergeOutcome, merge_events};
pub use secret::{AgentKeys, EncryptedName, OwnerTag, RotationKind, RotationSecret};
pub use state::{KeyEventError, KeyState};
pub use statement::{RotationReason, Statement};
