//! The unit of broadcast: a batch that one hub signs and all hubs store.
//!
//! Most hubs lack the log that would verify a rotation. The origin's signature lets them charge an
//! unverified event to the hub that introduced it rather than to the honest hub that relayed it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::crypto::Verify;
use crate::{AgentId, Digest, Domain, Evidence, HubId, KeyEvent, Signature, SigningKey, Timestamp};

/// The most events in one bulletin. Its signature then costs under 1 µs per event, and a hub that
/// needs one event reads at most 25 KiB.
pub const MAX_BULLETIN_EVENT_COUNT: usize = 64;

/// An unverified bulletin. It is cheap to clone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    pub origin: HubId,
    pub issued_at: Timestamp,
    /// An encoded [`BulletinContent`].
    pub content: Bytes,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulletinContent {
    Rotations(Vec<KeyEvent>),
    Evidence(Evidence),
}

/// Identifies a bulletin, and orders bulletins by age.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BulletinId {
    pub issued_at: Timestamp,
    pub digest: Digest,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BulletinError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the bulletin has {event_count} events, expected 1 to {MAX_BULLETIN_EVENT_COUNT}")]
    InvalidEventCount { event_count: usize },
}

impl Bulletin {
    pub fn sign(content: &BulletinContent, issued_at: Timestamp, hub_key: &SigningKey) -> Self {
        let (origin, content) = (hub_key.public_key().into(), codec::encode(content).into());
        let unsigned = Self { origin, issued_at, content, signature: Signature::MIN };
        Self { signature: hub_key.sign(Domain::Bulletin, &unsigned.compute_digest()), ..unsigned }
    }

    /// Whether `origin` signed the bulletin. `id` comes from [`Self::decode_content`].
    #[must_use]
    pub fn verify_signature(&self, id: BulletinId) -> bool {
        let digest = if id.issued_at == BulletinId::EVIDENCE_TIME {
            self.compute_digest()
        } else {
            id.digest
        };
        self.origin.public_key().verify(Domain::Bulletin, &digest, &self.signature)
    }

    /// Returns the id and the content, both unverified.
    pub fn decode_content(&self) -> Result<(BulletinId, BulletinContent), BulletinError> {
        let content = codec::decode(&self.content)?;
        if let BulletinContent::Rotations(events) = &content
            && !(1..=MAX_BULLETIN_EVENT_COUNT).contains(&events.len())
        {
            return Err(BulletinError::InvalidEventCount { event_count: events.len() });
        }
        Ok((self.compute_id(&content), content))
    }

    /// `content` is this bulletin's decoded content.
    pub fn compute_id(&self, content: &BulletinContent) -> BulletinId {
        match content {
            BulletinContent::Evidence(evidence) => BulletinId::for_evidence(evidence.agent()),
            BulletinContent::Rotations(_) => {
                BulletinId { issued_at: self.issued_at, digest: self.compute_digest() }
            }
        }
    }

    fn compute_digest(&self) -> Digest {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.origin.0).update(&self.issued_at.0.to_be_bytes()).update(&self.content);
        Digest(hasher.finalize().into())
    }
}

impl BulletinId {
    /// The `issued_at` in the id of evidence, which never expires.
    pub const EVIDENCE_TIME: Timestamp = Timestamp(u64::MAX);

    /// All evidence against one agent has one id, since any of it freezes the identity.
    pub fn for_evidence(agent: AgentId) -> Self {
        Self { issued_at: Self::EVIDENCE_TIME, digest: Digest(agent.0) }
    }
}
