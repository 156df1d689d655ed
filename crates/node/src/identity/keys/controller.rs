//! One agent's log, private keys and phase.

use std::ops::RangeInclusive;

use zoweave_client::types::{AgentState, EventData};
use zoweave_protocol::delegation::Revocation;
use zoweave_protocol::key_log::AgentKeys;
use zoweave_protocol::{
    AgentId, AlertKind, DecryptionKey, Evidence, HubId, KeyEvent, KeyState, Name, Notice,
    Registration, SigningKey, Tip,
};
use zoweave_runtime::Store;
use zoweave_runtime::token_bucket::TokenBucket;

use super::SigningPermit;
use super::recovery::Recovery;
use super::rotation::PendingRotation;
use super::tables::{self, StoredAgent, StoredPhase};
use crate::{Context, Event};

/// The holder of an identifier's private keys, in KERI's terms.
pub struct Controller {
    pub(super) stored: StoredAgent,
    pub(super) phase: Phase,
    pub(super) permit: Option<SigningPermit>,
    pub(super) rotation: Option<Box<PendingRotation>>,
    pub(super) forced_rotations: TokenBucket,
    /// What this process has revoked since the latest request to do so.
    pub(super) signed_revocations: Vec<Revocation>,
    /// How many cosigners are known to store the tip.
    pub cosigner_count: usize,
    fence_at_start: u32,
    /// Whether the journal requires a rotation that no available secret can sign.
    pub lacks_secret: bool,
    pub resealing: ResealingState,
}

/// How far the outbox has replaced the copies that the agent's last rotation revoked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ResealingState {
    Running,
    Stalled,
    Complete,
}

/// Only an `Active` agent is ever attached.
pub enum Phase {
    Active,
    Recovering(Box<Recovery>),
    /// Another copy controls the agent, until an operator takes it over.
    Conflict,
    Duplicitous,
    Retired,
}

impl Controller {
    pub(super) fn new(stored: StoredAgent, phase: StoredPhase) -> Self {
        let phase = match phase {
            StoredPhase::Conflict => Phase::Conflict,
            StoredPhase::Duplicitous => Phase::Duplicitous,
            _ if stored.key_state.is_retired() => Phase::Retired,
            StoredPhase::MustRecover(cause) => {
                Phase::Recovering(Recovery::new_mandatory(cause, &stored.key_state))
            }
            StoredPhase::Active => Phase::Active,
        };
        let (permit, rotation, forced_rotations, cosigner_count, lacks_secret) = Default::default();
        let fence_at_start = stored.fence;
        Self {
            stored,
            phase,
            permit,
            rotation,
            forced_rotations,
            signed_revocations: Vec::new(),
            cosigner_count,
            fence_at_start,
            lacks_secret,
            resealing: ResealingState::Complete,
        }
    }

    pub fn id(&self) -> AgentId {
        self.stored.key_state.agent
    }

    pub fn name(&self) -> &Name {
        &self.stored.name
    }

    pub fn phase(&self) -> &Phase {
        &self.phase
    }

    pub fn key_state(&self) -> &KeyState {
        &self.stored.key_state
    }

    /// The state after the latest verified event, which a recovery may not have stored yet.
    pub fn latest_key_state(&self) -> &KeyState {
        self.recovery().map_or(self.key_state(), |recovery| &recovery.key_state)
    }

    pub fn tip(&self) -> Tip {
        self.stored.key_state.tip
    }

    /// The sequence number to which the agent rotated in its latest recovery, or 0.
    pub fn fence(&self) -> u32 {
        self.stored.fence
    }

    pub fn signing_key(&self) -> &SigningKey {
        &self.stored.keys.signing_key
    }

    pub fn decryption_key(&self) -> &DecryptionKey {
        &self.stored.keys.decryption_key
    }

    pub fn registration(&self) -> &Registration {
        &self.stored.registration
    }

    /// The home hub of the group that must store the latest tip: during a move, the old one.
    pub fn witness_group(&self) -> HubId {
        self.departure().map_or(self.latest_key_state().home_hub, |departure| departure.hub)
    }

    pub fn is_tip_acknowledged(&self) -> bool {
        self.stored.is_acknowledged
    }

    pub fn has_recovered_since_start(&self) -> bool {
        self.fence() != self.fence_at_start
    }

    /// Whether the agent neither logs in nor signs.
    pub fn is_blocked(&self) -> bool {
        matches!(self.phase, Phase::Conflict | Phase::Duplicitous)
    }

    /// Whether the agent is retired or frozen.
    pub fn is_permanently_inactive(&self) -> bool {
        matches!(self.phase, Phase::Retired | Phase::Duplicitous)
    }

    /// Whether the agent is neither blocked nor retired.
    pub fn can_attach(&self) -> bool {
        matches!(self.phase, Phase::Active | Phase::Recovering(_))
    }

    /// The state that the API reports unless the agent is attached.
    pub fn detached_state(&self) -> AgentState {
        match self.phase {
            Phase::Active => AgentState::Attaching,
            Phase::Recovering(_) if self.needs_secret() => AgentState::NeedsSecret,
            Phase::Recovering(_) => AgentState::Recovering,
            Phase::Conflict => AgentState::Conflict,
            Phase::Duplicitous => AgentState::Duplicitous,
            Phase::Retired => AgentState::Retired,
        }
    }

    pub fn get_decryption_key(&self, store: &Store, sequence_number: u32) -> Option<DecryptionKey> {
        if sequence_number == self.tip().sequence_number {
            return Some(self.stored.keys.decryption_key.clone());
        }
        tables::read_old_key(store, self.id(), sequence_number)
    }

    /// Returns the first `limit` events of `range`, including those that a recovery has verified.
    pub fn read_events(
        &self,
        store: &Store,
        range: RangeInclusive<u32>,
        limit: usize,
    ) -> Vec<KeyEvent> {
        let limit = range.clone().take(limit).count();
        let stored = tables::read_log(store, self.id(), *range.start(), limit);
        let later = self.recovery().into_iter().flat_map(|recovery| &recovery.later_events);
        let later = later.filter(|event| range.contains(&event.sequence_number())).cloned();
        stored.into_iter().chain(later).take(limit).collect()
    }

    pub fn can_attach_with(&self, notice: &Notice) -> bool {
        let KeyState { agent, tip, home_hub, .. } = *self.key_state();
        (notice.agent, notice.tip, notice.home()) == (agent, tip, home_hub)
            && self.latest_key_state().tip == tip
            && self.departure().is_none()
            && !self.must_recover()
    }

    /// `notice` has valid signatures, and passed [`Self::can_attach_with`].
    pub fn handle_attach(&mut self, context: &mut Context, notice: &Notice) {
        // Only an agent in `needs_secret` asks to attach during a recovery. The hub has cleared it.
        if let Phase::Recovering(_) = std::mem::replace(&mut self.phase, Phase::Active) {
            self.publish_state(context, AgentState::Attached);
        }
        if !std::mem::replace(&mut self.stored.is_acknowledged, true) {
            self.save(&mut context.io.store);
        }
        self.cosigner_count = self.cosigner_count.max(notice.certificate.cosignatures.len());
        self.grant_permit(SigningPermit::new(notice.home(), notice.tip));
    }

    /// Freezes the agent if `evidence` shows that its log is forked. Returns whether it does.
    pub fn handle_evidence(&mut self, context: &mut Context, evidence: Evidence) -> bool {
        let is_valid = evidence.agent() == self.id() && evidence.verify().is_ok();
        if is_valid {
            context.emit(Event::OwnDuplicityFound { evidence });
            self.block(context, Phase::Duplicitous);
        }
        is_valid
    }

    pub fn enter_conflict(&mut self, context: &mut Context, reason: &str) {
        let detail = format!("{reason}; this copy stays in conflict until an operator recovers it");
        context.raise_alert(AlertKind::Clone, Some(self.id()), detail);
        self.block(context, Phase::Conflict);
    }

    /// Stores a `phase` in which the agent cannot attach. The caller ends its session.
    pub fn block(&mut self, context: &mut Context, phase: Phase) {
        if !matches!(self.phase, Phase::Duplicitous) {
            (self.phase, self.permit) = (phase, None);
            self.save(&mut context.io.store);
            self.report_blocked(context);
        }
    }

    /// Ends the tasks and the pending rotation of an agent that cannot attach.
    pub(super) fn report_blocked(&mut self, context: &mut Context) {
        self.rotation = None;
        self.publish_state(context, self.detached_state());
        context.emit(Event::AgentBlocked { agent: self.id() });
    }

    /// Stores a verified `event` and switches to its keys. The caller saves the agent.
    pub(super) fn append_event(
        &mut self,
        context: &mut Context,
        event: &KeyEvent,
        keys: AgentKeys,
    ) {
        let (store, now) = (&mut context.io.store, context.io.clock.run_time());
        let old_key = std::mem::replace(&mut self.stored.keys, keys).decryption_key;
        // A retired agent opens no envelope.
        if !event.is_retirement() {
            tables::write_old_key(store, (self.id(), self.tip().sequence_number), &old_key, now);
        }
        tables::write_event(store, event);
        self.stored.key_state =
            KeyState { fence: self.fence(), ..KeyState::from_verified_event(event) };
        context.emit(Event::AgentKeysAdded { agent: self.id() });
    }

    pub(super) fn save(&self, store: &mut Store) {
        let phase = match &self.phase {
            Phase::Active | Phase::Retired => StoredPhase::Active,
            Phase::Recovering(recovery) => recovery.stored_phase,
            Phase::Conflict => StoredPhase::Conflict,
            Phase::Duplicitous => StoredPhase::Duplicitous,
        };
        store.put(&tables::AGENTS, &self.id(), &(self.stored.clone(), phase));
    }

    pub(super) fn publish_state(&self, context: &mut Context, state: AgentState) {
        context.publish(EventData::AgentState { agent: self.name().clone(), id: self.id(), state });
    }
}
