//! Zoweave's wire types, key logs, sealing, notices and federation file. This crate does no I/O.

pub mod acting;
pub mod bulletin;
pub mod card;
pub mod channel;
pub mod content;
pub mod credentials;
pub mod crypto;
pub mod delegation;
pub mod envelope;
pub mod expiry_chain;
pub mod federation;
pub mod file_transfer;
pub mod invitation;
pub mod key_log;
mod merkle;
pub mod mutation;
pub mod notice;
pub mod parallel;
pub mod receipt_token;
pub mod record;
pub mod record_proof;
pub mod register;
pub mod sealing;
pub mod send_identity;
pub mod send_records;
pub mod session_log;
pub mod settings;
pub mod ticket;
pub mod wire;

pub use credentials::Credentials;
pub use crypto::{DecryptionKey, Domain, Signature, SigningKey, Verify};
pub use envelope::{Envelope, EnvelopeHeader, EnvelopeKey, EnvelopeKind};
pub use federation::{Federation, Group, HubDescriptor, HubEntry};
pub use invitation::{Invitation, InvitationId};
pub use key_log::{
    EncryptedName, Evidence, KeyEvent, KeyState, OwnerTag, RotationReason, RotationSecret,
    Statement,
};
pub use notice::{ExpectedNotice, Notice, NoticeError, NoticeVerifier, VerifiedNotice};
pub use record::{AgentRecord, Attachment, Registration};
pub use settings::Settings;
pub use ticket::Ticket;
pub use wire::Frame;
pub use wire::view::View;
pub use zoweave_types::*;
