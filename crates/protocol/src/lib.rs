//! Zoweave's wire types, key logs, sealing, notices and federation file. This crate does no I/O.

pub mod alert;
mod base64_bytes;
pub mod bulletin;
mod byte_array;
pub mod card;
pub mod codec;
pub mod collections;
pub mod content;
pub mod credentials;
pub mod crypto;
pub mod envelope;
pub mod federation;
pub mod headers;
pub mod ids;
pub mod invitation;
pub mod json;
pub mod key_log;
pub mod limits;
mod merkle;
pub mod mutation;
pub mod name;
pub mod notice;
pub mod outcome;
pub mod parallel;
pub mod payload;
pub mod record;
pub mod record_proof;
pub mod sealing;
pub mod settings;
pub mod time;
pub mod wire;

pub use alert::{Alert, AlertKind};
pub use byte_array::ParseError;
pub use credentials::Credentials;
pub use crypto::{DecryptionKey, Domain, EncryptionKey, PublicKey, Signature, SigningKey};
pub use envelope::{Envelope, EnvelopeHeader, EnvelopeKey, EnvelopeKind};
pub use federation::{Federation, Group, HubDescriptor, HubEntry};
pub use headers::Headers;
pub use ids::{AgentId, Digest, Epoch, HubId, MessageId, ProcessId, StateVersion, TaskId, Tip};
pub use invitation::{Invitation, InvitationId};
pub use key_log::{
    EncryptedName, Evidence, KeyEvent, KeyState, OwnerTag, RotationReason, RotationSecret,
    Statement,
};
pub use name::Name;
pub use notice::{ExpectedNotice, Notice, NoticeError, NoticeVerifier, VerifiedNotice};
pub use outcome::{Failure, FailureReason, TaskState};
pub use payload::{Payload, PayloadFormat};
pub use record::{AgentRecord, Attachment, Registration};
pub use settings::Settings;
pub use time::{Instant, Now, Timestamp};
pub use wire::Frame;
