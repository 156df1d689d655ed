//! Identifiers, and the ordered values that detect a restore.

use serde::{Deserialize, Serialize};

use crate::byte_array::TextFormat::{Cesr, Hex};
use crate::byte_array::define_byte_array;

define_byte_array! {
    /// An agent's KERI identifier: the digest of its inception event.
    AgentId, 32, Cesr("E"), "agent identifier"
}
define_byte_array! {
    /// A hub's Ed25519 public key, which is also its KERI witness prefix.
    HubId, 32, Cesr("B"), "hub key"
}
define_byte_array! {
    /// A BLAKE3-256 digest.
    Digest, 32, Cesr("E"), "digest"
}
define_byte_array! {
    /// Identifies a message among those of one sender. It survives sealing again.
    MessageId, 16, Hex, "message id"
}
define_byte_array! {
    /// Distinguishes the messages that share an id because their idempotency key was used again.
    SendId, 8, Hex, "send id"
}
define_byte_array! {
    /// Identifies a task between one requester and one worker.
    TaskId, 16, Hex, "task id"
}
define_byte_array! {
    /// New at each start: random for a hub, and the hash of a random public key for a node.
    ProcessId, 16, Hex, "process id"
}
define_byte_array! {
    /// An Ed25519 public key.
    PublicKey, 32, Cesr("D"), "public key"
}
define_byte_array! {
    /// An X25519 public key.
    EncryptionKey, 32, Cesr("C"), "encryption key"
}

impl HubId {
    pub fn public_key(self) -> PublicKey {
        PublicKey(self.0)
    }
}

impl From<PublicKey> for HubId {
    fn from(key: PublicKey) -> Self {
        Self(key.0)
    }
}

impl MessageId {
    /// Returns the id of the message that an agent sends with `idempotency_key`. It depends on no
    /// stored state, so a retry has the same id even after the sender's restore.
    pub fn from_idempotency_key(idempotency_key: &str) -> Self {
        let digest = blake3::derive_key("zoweave 1 message id", idempotency_key.as_bytes());
        Self(std::array::from_fn(|index| digest[index]))
    }
}

impl TaskId {
    /// Returns the id of the task that `requester` opens with the message `request`. No other
    /// agent can open a task with the same id.
    pub fn from_request(requester: AgentId, request: MessageId) -> Self {
        let mut id = Self::MIN;
        let mut hasher = blake3::Hasher::new_derive_key("zoweave/1/task-id");
        hasher.update(&requester.0).update(&request.0).finalize_xof().fill(&mut id.0);
        id
    }
}

impl Digest {
    pub fn hash_bytes(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// The last event of a key log. Two tips are equal only if their digests are equal too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Tip {
    pub sequence_number: u32,
    pub digest: Digest,
}

impl std::fmt::Display for Tip {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.sequence_number, self.digest)
    }
}

/// One attachment of a node process to an agent's mailbox. Epochs increase and never repeat.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch {
    /// How many events of the agent's log change its home hub.
    pub move_count: u32,
    /// The view in which the primary attached the agent.
    pub view_number: u64,
    pub counter: u64,
}

/// Advances with each commit of a node that is about to have an outside effect for an agent.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct StateVersion {
    pub epoch: Epoch,
    pub counter: u64,
}
