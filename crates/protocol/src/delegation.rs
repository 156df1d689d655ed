//! Signed statements that one agent acts for another. docs/protocol/delegation.md specifies them.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::byte_array::TextFormat::Hex;
use crate::byte_array::define_byte_array;
use crate::crypto::Verify;
use crate::{
    AgentId, Digest, Domain, HubId, KeyState, Name, PublicKey, RotationSecret, Signature,
    Timestamp, Tip, codec,
};

/// Fits an organization, a department, an agent and two levels of sub-agents.
pub const MAX_CHAIN_LENGTH: usize = 4;
const TEXT_PREFIX: &str = "zwd1_";

define_byte_array! {
    /// What a key event revokes of the delegations that its agent has issued at earlier tips.
    Revocation, 16, Hex, "revocation"
}

/// One unverified link of a [`DelegationChain`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delegation {
    pub delegator: AgentId,
    /// The delegator's home hub at `tip`. It is only a routing hint.
    pub home_hub: HubId,
    /// The delegator's tip at the time of issue.
    pub tip: Tip,
    pub delegate: AgentId,
    pub expires_at: Timestamp,
    /// The rotation key to which the event at `tip` commits. No store or backup holds it.
    pub key: PublicKey,
    pub signature: Signature,
}

/// The delegations from an agent up to the root delegator. It is cheap to clone, and unverified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegationChain(Arc<Vec<Delegation>>);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DelegationError {
    #[error("the text is not a delegation chain: expected {TEXT_PREFIX} and base64url characters")]
    Malformed,
    #[error("the chain has {length} delegations, expected 1 to {MAX_CHAIN_LENGTH}")]
    InvalidLength { length: usize },
    #[error("a delegation is for {actual}, expected {expected}")]
    WrongDelegate { actual: AgentId, expected: AgentId },
    #[error("agent {agent} occurs twice in the chain")]
    Cycle { agent: AgentId },
    #[error("the delegation by {delegator} expired at {expires_at}")]
    Expired { delegator: AgentId, expires_at: Timestamp },
    #[error("{delegator} did not sign its delegation as a link of this chain")]
    InvalidSignature { delegator: AgentId },
    #[error("{delegator} has revoked its delegation")]
    Revoked { delegator: AgentId },
    #[error("delegator {delegator} is retired or duplicitous, or its hub has left the federation")]
    InactiveDelegator { delegator: AgentId },
}

impl Revocation {
    /// Revokes the delegations to all delegates.
    pub const ALL: Self = Self::MAX;

    pub fn for_delegate(delegator: AgentId, delegate: AgentId) -> Self {
        let input = codec::encode(&("zoweave/4/revocation", delegator, delegate));
        Self(*Digest::hash_bytes(&input).0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl Delegation {
    /// `secret` controls the log of the agent `name`, which ends at `state`. The delegation is valid
    /// only in front of `parent_chain`, so its delegate can neither replace nor omit a link of that.
    pub fn sign(
        secret: &RotationSecret,
        name: &str,
        state: &KeyState,
        delegate: AgentId,
        expires_at: Timestamp,
        parent_chain: Option<&DelegationChain>,
    ) -> Self {
        let KeyState { agent: delegator, home_hub, tip, .. } = *state;
        let key = secret.derive_rotation_key(name, tip.sequence_number + 1);
        let parent_signature = parent_chain.and_then(|chain| chain.get_signature(0));
        let value = (delegator, home_hub, tip, delegate, expires_at, parent_signature);
        let signature = key.sign(Domain::Delegation, &value);
        Self { delegator, home_hub, tip, delegate, expires_at, key: key.public_key(), signature }
    }

    /// `parent_signature` is that of the chain's next link. A valid signature does not show that `key`
    /// is the delegator's: see [`Self::matches_state`].
    pub fn verify_signature(
        &self,
        parent_signature: Option<Signature>,
    ) -> Result<(), DelegationError> {
        let Self { delegator, home_hub, tip, delegate, expires_at, key, signature } = *self;
        let value = (delegator, home_hub, tip, delegate, expires_at, parent_signature);
        let is_valid = key.verify(Domain::Delegation, &value, &signature);
        is_valid.then_some(()).ok_or(DelegationError::InvalidSignature { delegator })
    }

    /// Whether `state`, from the delegator's verified log, is at `tip` and commits to `key`.
    pub fn matches_state(&self, state: &KeyState) -> bool {
        (state.agent, state.tip) == (self.delegator, self.tip)
            && state.is_next_rotation_key(self.key)
    }

    pub fn check_expiry(&self, now: Timestamp) -> Result<(), DelegationError> {
        let Self { delegator, expires_at, .. } = *self;
        (now < expires_at).then_some(()).ok_or(DelegationError::Expired { delegator, expires_at })
    }
}

impl DelegationChain {
    /// Puts `delegation` in front of its delegator's own chain.
    pub fn new(delegation: Delegation, parent_chain: Option<&Self>) -> Self {
        let parents = parent_chain.into_iter().flat_map(Self::links).cloned();
        Self(Arc::new(std::iter::once(delegation).chain(parents).collect()))
    }

    /// The first names the agent that presents the chain, and the last is the root delegator's.
    pub fn links(&self) -> &[Delegation] {
        &self.0
    }

    /// Returns `None` if `index` is beyond the root delegator's link.
    pub fn get_signature(&self, index: usize) -> Option<Signature> {
        self.0.get(index).map(|link| link.signature)
    }

    pub fn list_delegators(&self) -> Vec<AgentId> {
        self.0.iter().map(|link| link.delegator).collect()
    }

    /// Returns the earliest expiry of a link.
    pub fn compute_expiry(&self) -> Timestamp {
        self.0.iter().map(|link| link.expires_at).min().unwrap_or_default()
    }

    /// Checks that the links lead from `agent` to the root, without a signature check.
    pub fn check_structure(&self, agent: AgentId) -> Result<(), DelegationError> {
        if !(1..=MAX_CHAIN_LENGTH).contains(&self.0.len()) {
            return Err(DelegationError::InvalidLength { length: self.0.len() });
        }
        let mut expected = agent;
        for (index, link) in self.0.iter().enumerate() {
            if link.delegate != expected {
                return Err(DelegationError::WrongDelegate { actual: link.delegate, expected });
            }
            if self.0[..=index].iter().any(|earlier| earlier.delegate == link.delegator) {
                return Err(DelegationError::Cycle { agent: link.delegator });
            }
            expected = link.delegator;
        }
        Ok(())
    }
}

impl std::fmt::Display for DelegationChain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{TEXT_PREFIX}{}", URL_SAFE_NO_PAD.encode(codec::encode(self)))
    }
}

/// Ignores surrounding white space and a byte order mark.
impl std::str::FromStr for DelegationChain {
    type Err = DelegationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text.trim_start_matches('\u{feff}').trim().strip_prefix(TEXT_PREFIX))
            .and_then(|digits| codec::decode(&URL_SAFE_NO_PAD.decode(digits).ok()?).ok())
            .ok_or(DelegationError::Malformed)
    }
}

/// The encoding of a message's queue and chain. Without a chain, it equals that of the optional
/// queue alone, which is all that envelopes and rows from before version 0.4 have.
#[derive(Serialize, Deserialize)]
pub enum QueueAndChain {
    Empty,
    Queue(Name),
    WithChain { queue: Option<Name>, chain: DelegationChain },
}

impl QueueAndChain {
    pub fn new(queue: Option<Name>, chain: Option<DelegationChain>) -> Self {
        match chain {
            Some(chain) => Self::WithChain { queue, chain },
            None => queue.map_or(Self::Empty, Self::Queue),
        }
    }

    pub fn into_parts(self) -> (Option<Name>, Option<DelegationChain>) {
        match self {
            Self::Empty => (None, None),
            Self::Queue(queue) => (Some(queue), None),
            Self::WithChain { queue, chain } => (queue, Some(chain)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: [u8; 32] = [1; 32];

    fn build_state(index: usize) -> KeyState {
        let secret = RotationSecret::from_bytes(SECRET);
        KeyState::from_verified_event(&secret.build_inception(&index.to_string(), HubId::MIN))
    }

    /// Each agent of `indexes` delegates to the one before it.
    fn build_chain(indexes: &[usize]) -> DelegationChain {
        let links = indexes.windows(2).map(|pair| {
            let (secret, delegate) = (RotationSecret::from_bytes(SECRET), build_state(pair[0]));
            let (name, state) = (pair[1].to_string(), build_state(pair[1]));
            Delegation::sign(&secret, &name, &state, delegate.agent, Timestamp(10), None)
        });
        DelegationChain(Arc::new(links.collect()))
    }

    #[test]
    fn structure_is_checked_at_its_boundaries() {
        let agent = build_state(0).agent;
        assert_eq!(build_chain(&[0, 1, 2, 3, 4]).check_structure(agent), Ok(()));
        for (indexes, expected) in [
            (&[0][..], DelegationError::InvalidLength { length: 0 }),
            (&[0, 1, 2, 3, 4, 5], DelegationError::InvalidLength { length: 5 }),
            (&[0, 0], DelegationError::Cycle { agent }),
            (&[0, 1, 2, 0], DelegationError::Cycle { agent }),
            (
                &[1, 2],
                DelegationError::WrongDelegate { actual: build_state(1).agent, expected: agent },
            ),
        ] {
            assert_eq!(build_chain(indexes).check_structure(agent), Err(expected));
        }
    }

    #[test]
    fn signature_covers_each_field() {
        let link = build_chain(&[0, 1]).links()[0].clone();
        assert_eq!(link.verify_signature(None), Ok(()));
        assert!(link.verify_signature(Some(link.signature)).is_err());
        assert!(link.matches_state(&build_state(1)));
        for changed in [
            Delegation { delegator: AgentId::MAX, ..link.clone() },
            Delegation { home_hub: HubId::MAX, ..link.clone() },
            Delegation { tip: Tip { sequence_number: 1, ..link.tip }, ..link.clone() },
            Delegation { delegate: AgentId::MAX, ..link.clone() },
            Delegation { expires_at: Timestamp(11), ..link.clone() },
        ] {
            assert!(changed.verify_signature(None).is_err(), "{changed:?}");
        }
    }

    #[test]
    fn signing_key_does_not_delegate() {
        let (link, state) = (build_chain(&[0, 1]).links()[0].clone(), build_state(1));
        assert!(!Delegation { key: state.signing_key, ..link }.matches_state(&state));
    }

    #[test]
    fn text_round_trips_with_byte_order_mark_and_crlf() {
        let chain = build_chain(&[0, 1, 2]);
        let text = chain.to_string();
        assert_eq!(format!("\u{feff}{text}\r\n").parse(), Ok(chain));
        let truncated = text[..text.len() - 4].parse::<DelegationChain>();
        assert_eq!(truncated, Err(DelegationError::Malformed));
    }
}
