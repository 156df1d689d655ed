//! The verified state of an agent's log at one tip.

use serde::{Deserialize, Serialize};
use zoweave_keri as keri;

use super::{KeyEvent, kel};
use crate::limits::MAX_LOG_LENGTH;
use crate::{AgentId, Digest, EncryptionKey, HubId, PublicKey, Tip};

/// All that is needed to use an agent's keys and to verify its next event.
///
/// It is serializable for local storage. Never take one from a peer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyState {
    pub agent: AgentId,
    pub tip: Tip,
    pub signing_key: PublicKey,
    pub encryption_key: EncryptionKey,
    /// Commits to the next rotation key. `None` once the agent is retired.
    pub next_key_digest: Option<Digest>,
    pub home_hub: HubId,
    /// How many events of the log change the home hub.
    pub move_count: u32,
    /// The highest fence of a verified statement. Statements are optional, so two holders of one
    /// tip may differ here: compare logs by `tip`.
    pub fence: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum KeyEventError {
    #[error(transparent)]
    Keri(#[from] keri::ValidationError),
    #[error("the event belongs to agent {actual}, expected {expected}")]
    WrongAgent { actual: AgentId, expected: AgentId },
    #[error("home_hub {home_hub} and move_count {move_count} do not follow from the log")]
    WrongHomeHub { home_hub: HubId, move_count: u32 },
    #[error("the log has reached its limit of {MAX_LOG_LENGTH} events")]
    LogFull,
    #[error("an event does not name the event before it as its predecessor")]
    BrokenChain,
}

impl KeyState {
    /// Verifies the first event of a log.
    pub fn from_inception(event: &KeyEvent) -> Result<Self, KeyEventError> {
        Self::from_event(None, event)
    }

    /// Verifies the event that follows this tip, and returns the state after it.
    pub fn apply(&self, event: &KeyEvent) -> Result<Self, KeyEventError> {
        Self::from_event(Some(self), event)
    }

    /// Verifies a whole log.
    pub fn from_log(events: &[KeyEvent]) -> Result<Self, KeyEventError> {
        let (inception, rotations) =
            events.split_first().ok_or(keri::ValidationError::MissingInception)?;
        rotations
            .iter()
            .try_fold(Self::from_inception(inception)?, |state, event| state.apply(event))
    }

    /// Returns the state at an event that was verified earlier, such as one from the local store.
    /// It verifies nothing, and so leaves `fence` at 0.
    pub fn from_verified_event(event: &KeyEvent) -> Self {
        let fields = event.fields();
        Self {
            agent: fields.agent,
            tip: fields.tip,
            signing_key: fields.content.signing_key,
            encryption_key: fields.content.encryption_key,
            next_key_digest: fields.content.next_key_digest,
            home_hub: fields.content.home_hub,
            move_count: fields.move_count,
            fence: 0,
        }
    }

    pub fn is_retired(&self) -> bool {
        self.next_key_digest.is_none()
    }

    /// Whether the tip commits to `key` for signing the next event.
    pub fn is_next_rotation_key(&self, key: PublicKey) -> bool {
        self.next_key_digest == Some(kel::compute_commitment(key))
    }

    pub(super) fn from_event(
        prior: Option<&Self>,
        event: &KeyEvent,
    ) -> Result<Self, KeyEventError> {
        let fields = event.fields();
        if fields.tip.sequence_number >= MAX_LOG_LENGTH {
            return Err(KeyEventError::LogFull);
        }
        // The signature covers neither the move count nor a home hub that stays the same.
        let (home_hub, move_count) = (fields.content.home_hub, fields.move_count);
        if (fields.previous_hub, move_count) != kel::derive_move(prior, home_hub) {
            return Err(KeyEventError::WrongHomeHub { home_hub, move_count });
        }
        event.verify_signature()?;
        let keri_prior = prior.map(kel::to_keri_state);
        keri::KeyState::from_event(keri_prior.as_ref(), &fields.to_keri_event(), |_| {
            vec![keri::Signer { index: 0, prior_next_index: Some(0) }]
        })?;
        let fence = prior.map_or(0, |prior| prior.fence);
        let mut state = Self { fence, ..Self::from_verified_event(event) };
        state.raise_fence(event);
        Ok(state)
    }

    /// Verifies the statement of `event`, an event of this log, only if it would raise the fence.
    pub(super) fn raise_fence(&mut self, event: &KeyEvent) {
        let Some(statement) = event.unverified_statement() else { return };
        let fence = statement.fence.min(event.sequence_number());
        if fence > self.fence && event.verify_statement().is_some() {
            self.fence = fence;
        }
    }
}
