//! Every request, response, event and error of a node's local API.
//!
//! These types are for JSON only: they omit absent fields, which a positional encoding cannot
//! decode. A [`Timestamp`] counts milliseconds since the Unix epoch. Requests reject unknown
//! fields, so a misspelled option is an error. Responses accept them, so a node can add fields.

mod address;
mod agent;
mod backlog;
mod batch;
mod channel;
mod contact;
mod delegation;
mod directory;
mod error;
mod event;
mod file;
mod identity;
mod inbox;
pub mod limits;
mod message;
mod replica;
mod submission;
mod task;
mod term;
mod transcript;

pub use address::*;
pub use agent::*;
pub use backlog::*;
pub use batch::*;
pub use channel::*;
pub use contact::*;
pub use delegation::*;
pub use directory::*;
pub use error::*;
pub use event::*;
pub use file::*;
pub use identity::*;
pub use inbox::*;
pub use message::*;
pub use replica::*;
pub use submission::*;
pub use task::*;
pub use term::*;
pub use transcript::*;
pub use zoweave_types::{
    AgentId, Alert, AlertKind, Digest, Failure, FailureReason, FileDigest, FileInfo, Headers,
    HubId, MessageId, Name, Payload, PayloadFormat, ProcessId, SendId, TaskId, TaskState,
    Timestamp, Tip,
};

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
