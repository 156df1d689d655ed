//! The values and encodings that the protocol and the local API share. This crate has no
//! public-key cryptography, so that a client does not build any.

pub mod alert;
mod base64_bytes;
pub mod byte_array;
pub mod cesr;
pub mod codec;
pub mod collections;
pub mod file;
pub mod headers;
pub mod ids;
pub mod json;
pub mod limits;
pub mod name;
pub mod outcome;
pub mod payload;
pub mod time;

pub use alert::{Alert, AlertKind};
pub use byte_array::ParseError;
pub use file::{FileDigest, FileInfo};
pub use headers::Headers;
pub use ids::{
    AgentId, Digest, EncryptionKey, Epoch, HubId, MessageId, ProcessId, PublicKey, SendId,
    StateVersion, TaskId, Tip,
};
pub use name::Name;
pub use outcome::{Failure, FailureReason, TaskState};
pub use payload::{Payload, PayloadFormat};
pub use time::{Instant, Now, Timestamp};
