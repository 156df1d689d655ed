//! KERI 1.0 key event logs: CESR codec, validation and duplicity detection. This crate does no I/O.
//!
//! It covers non-delegated logs in JSON with Ed25519 keys, BLAKE3-256 digests and numeric
//! thresholds, and reports any other feature as unsupported.

mod body;
pub mod ed25519;
mod event;
mod log;
pub mod primitive;
mod signed_event;
mod state;
mod stream;

pub use event::{Establishment, Event, EventKind};
pub use log::{Conflict, LogError, LogReport, Verdict, verify_log};
pub use primitive::{Digest, Key, Prefix, Signature};
pub use signed_event::{IndexedSignature, SignedEvent, WitnessPolicy};
pub use state::{KeyState, Signer, ValidationError};
pub use stream::{ParseError, parse_stream};
