//! Translates the profile's values to and from those of a KERI key event log (KEL).
//!
//! An event travels as the few values that the profile leaves open, and each verifier rebuilds the
//! KERI JSON from them. An event outside the profile therefore has no encoding at all.

use serde::{Deserialize, Serialize};
use zoweave_keri as keri;

use super::KeyState;
use crate::delegation::Revocation;
use crate::{AgentId, Digest, EncryptionKey, HubId, PublicKey, Tip};

/// The values that the controller chooses for one event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedContent", into = "EncodedContent")]
pub(super) struct Content {
    pub rotation_key: PublicKey,
    pub signing_key: PublicKey,
    pub encryption_key: EncryptionKey,
    /// `None` retires the agent.
    pub next_key_digest: Option<Digest>,
    /// Absent in a retirement.
    pub revocation: Option<Revocation>,
    pub home_hub: HubId,
}

#[derive(Serialize, Deserialize)]
struct EncodedContent {
    rotation_key: PublicKey,
    signing_key: PublicKey,
    encryption_key: EncryptionKey,
    commitment: Commitment,
    home_hub: HubId,
}

/// Events from before version 0.4 have an optional digest here, which decodes as one of the first
/// two variants.
#[derive(Serialize, Deserialize)]
enum Commitment {
    Empty,
    NextKey(Digest),
    WithRevocation { next_key_digest: Digest, revocation: Revocation },
}

/// An event's content and its position in a log. All but `content` follow from the prior event.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fields {
    pub agent: AgentId,
    pub tip: Tip,
    /// `None` in an inception.
    pub prior_digest: Option<Digest>,
    /// The hub that a move leaves.
    pub previous_hub: Option<HubId>,
    pub move_count: u32,
    pub content: Content,
}

impl Fields {
    /// Positions `content` after `prior`, or at the start of a new log, and computes its digest.
    pub fn new(prior: Option<&KeyState>, content: Content) -> Self {
        let (previous_hub, move_count) = derive_move(prior, content.home_hub);
        let sequence_number = prior.map_or(0, |prior| prior.tip.sequence_number + 1);
        let mut fields = Self {
            agent: prior.map_or(AgentId::MIN, |prior| prior.agent),
            tip: Tip { sequence_number, digest: Digest::MIN },
            prior_digest: prior.map(|prior| prior.tip.digest),
            previous_hub,
            move_count,
            content,
        };
        let mut event = fields.to_keri_event();
        event.assign_said();
        fields.tip.digest = Digest(event.said.0);
        if prior.is_none() {
            fields.agent = AgentId(event.said.0);
        }
        fields
    }

    pub fn to_keri_event(&self) -> keri::Event {
        let content = &self.content;
        let keys = vec![to_keri_key(content.rotation_key), to_keri_key(content.signing_key)];
        let establishment = build_establishment(keys, content.next_key_digest);
        let witness = to_witness(content.home_hub);
        let kind = match self.prior_digest {
            None => keri::EventKind::Inception {
                establishment,
                witnesses: vec![witness],
                traits: vec!["EO".to_owned()],
            },
            Some(prior_digest) => keri::EventKind::Rotation {
                prior_said: keri::Digest(prior_digest.0),
                establishment,
                removed_witnesses: Vec::from_iter(self.previous_hub.map(to_witness)),
                added_witnesses: Vec::from_iter(self.previous_hub.map(|_| witness)),
            },
        };
        let record = keri::primitive::encode("C", &content.encryption_key.0);
        let record_digest = keri::Digest::hash_bytes(record.as_str().as_bytes());
        let seals = match content.revocation.map(|tag| keri::Digest::hash_bytes(&tag.0)) {
            None => format!(r#"[{{"d":"{record_digest}"}}]"#),
            Some(digest) => format!(r#"[{{"d":"{record_digest}"}},{{"d":"{digest}"}}]"#),
        };
        keri::Event {
            said: keri::Digest(self.tip.digest.0),
            prefix: to_prefix(self.agent),
            sequence_number: self.tip.sequence_number.into(),
            kind,
            seals,
        }
    }
}

impl From<Content> for EncodedContent {
    fn from(content: Content) -> Self {
        let Content { rotation_key, signing_key, encryption_key, home_hub, .. } = content;
        let commitment = match (content.next_key_digest, content.revocation) {
            (None, _) => Commitment::Empty,
            (Some(digest), None) => Commitment::NextKey(digest),
            (Some(next_key_digest), Some(revocation)) => {
                Commitment::WithRevocation { next_key_digest, revocation }
            }
        };
        Self { rotation_key, signing_key, encryption_key, commitment, home_hub }
    }
}

impl From<EncodedContent> for Content {
    fn from(encoded: EncodedContent) -> Self {
        let EncodedContent { rotation_key, signing_key, encryption_key, home_hub, .. } = encoded;
        let (next_key_digest, revocation) = match encoded.commitment {
            Commitment::Empty => (None, None),
            Commitment::NextKey(digest) => (Some(digest), None),
            Commitment::WithRevocation { next_key_digest, revocation } => {
                (Some(next_key_digest), Some(revocation))
            }
        };
        Self { rotation_key, signing_key, encryption_key, next_key_digest, revocation, home_hub }
    }
}

/// Returns `previous_hub` and `move_count` of an event that follows `prior` and names `home_hub`.
pub(super) fn derive_move(prior: Option<&KeyState>, home_hub: HubId) -> (Option<HubId>, u32) {
    match prior {
        None => (None, 0),
        Some(prior) if prior.home_hub == home_hub => (None, prior.move_count),
        Some(prior) => (Some(prior.home_hub), prior.move_count + 1),
    }
}

/// Returns what KERI needs to validate the next rotation, in which the current keys have no part.
pub(super) fn to_keri_state(state: &KeyState) -> keri::KeyState {
    keri::KeyState {
        prefix: to_prefix(state.agent),
        sequence_number: state.tip.sequence_number.into(),
        said: keri::Digest(state.tip.digest.0),
        establishment_sequence_number: state.tip.sequence_number.into(),
        establishment: build_establishment(Vec::new(), state.next_key_digest),
        witnesses: vec![to_witness(state.home_hub)],
        is_establishment_only: true,
    }
}

/// Returns the digest by which an event commits to the next `rotation_key`.
pub(super) fn compute_commitment(rotation_key: PublicKey) -> Digest {
    Digest(to_keri_key(rotation_key).compute_commitment().0)
}

fn build_establishment(
    keys: Vec<keri::Key>,
    next_key_digest: Option<Digest>,
) -> keri::Establishment {
    keri::Establishment {
        signing_threshold: 1,
        keys,
        next_threshold: next_key_digest.is_some().into(),
        next_key_digests: Vec::from_iter(next_key_digest.map(|digest| keri::Digest(digest.0))),
        witness_threshold: 1,
    }
}

fn to_prefix(agent: AgentId) -> keri::Prefix {
    keri::Prefix::SelfAddressing(keri::Digest(agent.0))
}

fn to_keri_key(key: PublicKey) -> keri::Key {
    keri::Key { bytes: key.0, is_transferable: true }
}

fn to_witness(hub: HubId) -> keri::Key {
    keri::Key { bytes: hub.0, is_transferable: false }
}
