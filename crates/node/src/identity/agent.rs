//! The state of one of the node's agents.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zoweave_client::types::{AgentState, EventData, RecoveryCause};
use zoweave_protocol::key_log::AgentKeys;
use zoweave_protocol::wire::session::LoginRefusal;
use zoweave_protocol::{
    AgentId, Epoch, HubId, Instant, KeyEvent, KeyState, Name, Notice, Registration, RotationSecret,
    SigningKey, StateVersion, Tip,
};
use zoweave_runtime::token_bucket::{Rate, TokenBucket};
use zoweave_runtime::{LinkId, Store};

use super::login_queue::GrantState;
use super::tables;
use crate::keyring::Change;
use crate::links::SlotId;
use crate::{Context, Event};

/// A hub's verdicts cause at most 64 rotations at once, and then one in ten minutes. False verdicts
/// thus need over a year to fill a log, after which the agent could neither rotate nor move.
const FORCED_ROTATION_RATE: Rate =
    Rate { tokens_per_second: 1, burst_tokens: 64 * FORCED_ROTATION_COST };
const FORCED_ROTATION_COST: u64 = 600;

pub struct Agent {
    pub(super) stored: StoredAgent,
    pub(super) version: StateVersion,
    pub(super) confirmed_version: StateVersion,
    /// Absent while the node has no invitation for [`Agent::login_hub`].
    pub(super) slot: Option<SlotId>,
    pub(super) session: Session,
    /// Whether this process has attached the agent.
    pub(super) was_attached: bool,
    pub(super) has_recovered: bool,
    /// Whether `t` cosigners store the tip of [`Agent::latest_key_state`], and this process was
    /// shown that there is no later event. Only then may it sign the next one.
    pub(super) may_sign: bool,
    /// Whether the agent rotated while attached, and that link still awaits the verdict.
    pub(super) is_reattaching: bool,
    /// How many cosigners are known to store the tip.
    pub(super) cosigner_count: usize,
    /// Where the hub asked the next login's events to start.
    pub(super) first_requested_event: Option<u32>,
    pub(super) last_refusal: Option<LoginRefusal>,
    pub(super) recovery: Option<Box<Recovery>>,
    pub(super) rotation: Option<Box<PendingRotation>>,
    forced_rotations: TokenBucket,
}

/// The durable part of an agent, apart from its log and its state version.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredAgent {
    pub name: Name,
    pub key_state: KeyState,
    pub keys: AgentKeys,
    pub fence: u32,
    pub registration: Registration,
    /// Whether the home hub has acknowledged the tip. Until then each login carries the event.
    pub is_acknowledged: bool,
    pub departure: Option<Departure>,
    pub mode: Mode,
}

/// Whether an agent may try to attach.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Mode {
    Active,
    /// The agent recovers first, although its hub might let it attach.
    MustRecover(RecoveryCause),
    Conflict,
    Duplicitous,
}

/// The tip moves or retires the agent, and the group that it leaves has yet to store it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Departure {
    pub hub: HubId,
    /// Whether `hub` has yet to check the agent's state version.
    pub needs_verdict: bool,
    /// How many leading events `hub` has returned with its receipts.
    pub receipt_count: u32,
}

pub(super) enum Session {
    Detached,
    /// Detached, and the next login waits for the agent's timer.
    Delayed,
    /// Detached by the loss of its link, and the next login waits for work or for its batch.
    Deferred,
    LoggingIn {
        link: LinkId,
        number: u64,
    },
    Attached {
        link: LinkId,
        epoch: Epoch,
        notice: Notice,
        notice_received_at: Instant,
    },
}

/// A recovery before its commit. Nothing of it is stored, so a crash restarts it.
pub(super) struct Recovery {
    pub cause: RecoveryCause,
    /// The verified events that follow the stored log.
    pub later_events: Vec<KeyEvent>,
    /// The state after `later_events`.
    pub key_state: KeyState,
    /// Clear while the hub may have events after `later_events`.
    pub is_log_complete: bool,
    /// When the hub first answered `in_use` for `key_state.tip`.
    pub contested_at: Option<Instant>,
    /// Whether an operator asked for it, so that it does not yield to an attached process.
    pub is_takeover: bool,
    pub needs_secret: bool,
}

/// A requested rotation whose last event is not yet signed.
#[derive(Default)]
pub(super) struct PendingRotation {
    pub is_emergency: bool,
    /// A change takes an ordinary event and then a second one.
    pub change: Option<Change>,
    /// The sequence number of the ordinary event that this process signed for `change`.
    pub prepared_sequence_number: Option<u32>,
    /// From this time on the rotation goes through the cosigners if the agent is not attached.
    pub bypass_hub_at: Option<Instant>,
    pub grant_state: GrantState,
}

/// What an attached agent needs in order to send.
#[derive(Debug, Clone, Copy)]
pub struct Attached<'a> {
    pub link: LinkId,
    pub hub: HubId,
    pub tip: Tip,
    pub fence: u32,
    pub notice: &'a Notice,
    pub signing_key: &'a SigningKey,
}

impl Agent {
    pub(super) fn new(stored: StoredAgent, version: StateVersion) -> Self {
        Self {
            stored,
            version,
            confirmed_version: StateVersion::default(),
            slot: None,
            session: Session::Detached,
            was_attached: false,
            has_recovered: false,
            may_sign: false,
            is_reattaching: false,
            cosigner_count: 0,
            first_requested_event: None,
            last_refusal: None,
            recovery: None,
            rotation: None,
            forced_rotations: TokenBucket::default(),
        }
    }

    pub fn id(&self) -> AgentId {
        self.stored.key_state.agent
    }

    pub fn name(&self) -> &Name {
        &self.stored.name
    }

    pub fn key_state(&self) -> &KeyState {
        &self.stored.key_state
    }

    pub fn tip(&self) -> Tip {
        self.stored.key_state.tip
    }

    pub fn hub(&self) -> HubId {
        self.stored.key_state.home_hub
    }

    /// The sequence number to which the agent rotated in its latest recovery, or 0.
    pub fn fence(&self) -> u32 {
        self.stored.fence
    }

    /// The highest version that the hub has confirmed to this process.
    pub fn confirmed_version(&self) -> StateVersion {
        self.confirmed_version
    }

    pub fn has_recovered_since_start(&self) -> bool {
        self.has_recovered
    }

    pub fn is_attached(&self) -> bool {
        matches!(self.session, Session::Attached { .. })
    }

    pub fn get_attached(&self) -> Option<Attached<'_>> {
        let Session::Attached { link, ref notice, .. } = self.session else { return None };
        let (hub, tip, fence) = (self.hub(), self.tip(), self.fence());
        Some(Attached { link, hub, tip, fence, notice, signing_key: &self.stored.keys.signing_key })
    }

    pub fn state(&self) -> AgentState {
        match (self.stored.mode, &self.recovery) {
            (Mode::Duplicitous, _) => AgentState::Duplicitous,
            (Mode::Conflict, _) => AgentState::Conflict,
            _ if self.stored.key_state.is_retired() => AgentState::Retired,
            (_, Some(recovery)) if recovery.needs_secret => AgentState::NeedsSecret,
            (_, Some(_)) => AgentState::Recovering,
            _ if self.is_attached() => AgentState::Attached,
            _ => AgentState::Attaching,
        }
    }

    /// The state after the latest event that this process knows, whether or not it has adopted it.
    pub(super) fn latest_key_state(&self) -> &KeyState {
        self.recovery.as_ref().map_or(&self.stored.key_state, |recovery| &recovery.key_state)
    }

    /// The hub that the agent's logins go to.
    pub(super) fn login_hub(&self) -> HubId {
        self.stored.departure.map_or(self.latest_key_state().home_hub, |departure| departure.hub)
    }

    /// Returns the agent's recovery. One that has begun keeps its cause.
    pub(super) fn begin_recovery(&mut self, cause: RecoveryCause) -> &mut Recovery {
        self.recovery.get_or_insert_with(|| {
            Box::new(Recovery {
                cause,
                later_events: Vec::new(),
                key_state: self.stored.key_state.clone(),
                is_log_complete: true,
                contested_at: None,
                is_takeover: false,
                needs_secret: false,
            })
        })
    }

    /// Whether the agent neither logs in nor signs.
    pub(super) fn is_blocked(&self) -> bool {
        matches!(self.stored.mode, Mode::Conflict | Mode::Duplicitous)
    }

    /// Whether an operator's command overrides any other process that has the mailbox.
    pub(super) fn is_taking_over(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.is_takeover)
            || self.rotation.as_ref().is_some_and(|rotation| rotation.bypass_hub_at.is_some())
    }

    /// Returns whether the agent may sign a rotation that rests on its hub's word alone.
    pub(super) fn admit_forced_rotation(&mut self, now: Instant) -> bool {
        self.is_taking_over()
            || self.forced_rotations.try_take(FORCED_ROTATION_RATE, now, FORCED_ROTATION_COST)
    }

    pub(super) fn has_urgent_rotation(&self) -> bool {
        (self.rotation.as_ref())
            .is_some_and(|rotation| rotation.is_emergency || rotation.bypass_hub_at.is_some())
    }

    pub(super) fn is_rotating(&self) -> bool {
        let is_tip_stored =
            self.stored.is_acknowledged || self.may_sign || self.key_state().is_retired();
        !self.is_blocked()
            && (self.rotation.is_some() || self.stored.departure.is_some() || !is_tip_stored)
    }

    pub(super) fn has_made_change(&self, change: Change) -> bool {
        match change {
            Change::ReplaceSecret(tag) => self.stored.registration.owner_tag == tag,
            Change::Move(hub) => self.latest_key_state().home_hub == hub,
            Change::Retire => self.latest_key_state().is_retired(),
        }
    }

    /// Returns the current epoch, if the agent is attached on `source`.
    pub(super) fn get_epoch(&self, source: LinkId) -> Option<Epoch> {
        let Session::Attached { link, epoch, .. } = self.session else { return None };
        (link == source).then_some(epoch)
    }

    pub(super) fn is_awaiting_verdict(&self, source: LinkId, reply_number: u64) -> bool {
        matches!(self.session, Session::LoggingIn { link, number } if (link, number) == (source, reply_number))
    }

    pub(super) fn can_attach_with(&self, notice: &Notice) -> bool {
        (notice.agent, notice.tip, notice.home()) == (self.id(), self.tip(), self.hub())
            && self.latest_key_state().tip == self.tip()
    }

    pub(super) fn confirm_version(&mut self, context: &mut Context, version: StateVersion) {
        if self.confirmed_version < version && version <= self.version {
            self.confirmed_version = version;
            context.emit(Event::VersionConfirmed { agent: self.id() });
        }
    }

    /// Returns the first `limit` events of `range`, including those that a recovery has verified.
    pub(super) fn read_events(
        &self,
        store: &Store,
        range: RangeInclusive<u32>,
        limit: usize,
    ) -> Vec<KeyEvent> {
        let limit = range.clone().take(limit).count();
        let stored = tables::read_log(store, self.id(), *range.start(), limit);
        let later = self.recovery.iter().flat_map(|recovery| &recovery.later_events);
        let later = later.filter(|event| range.contains(&event.sequence_number())).cloned();
        stored.into_iter().chain(later).take(limit).collect()
    }

    /// Stores a verified `event` and switches to its keys. The caller saves the agent.
    pub(super) fn append_event(
        &mut self,
        context: &mut Context,
        event: &KeyEvent,
        keys: AgentKeys,
    ) {
        let store = &mut context.io.store;
        let old_key = std::mem::replace(&mut self.stored.keys, keys).decryption_key;
        tables::write_old_key(
            store,
            (self.id(), self.tip().sequence_number),
            &old_key,
            context.io.now.wall,
        );
        tables::write_event(store, event);
        self.stored.key_state =
            KeyState { fence: self.fence(), ..KeyState::from_verified_event(event) };
        context.emit(Event::AgentKeysAdded { agent: self.id() });
    }

    pub(super) fn save(&self, store: &mut Store) {
        store.put(&tables::AGENTS, &self.id(), &self.stored);
    }

    pub(super) fn publish_state(&self, context: &mut Context) {
        let (agent, id, state) = (self.name().clone(), self.id(), self.state());
        context.publish(EventData::AgentState { agent, id, state });
    }
}

/// Registers the agent under `secret`, as of `event`.
pub(super) fn build_registration(
    secret: &RotationSecret,
    name: &Name,
    event: &KeyEvent,
) -> Registration {
    Registration {
        sequence_number: event.sequence_number(),
        owner_tag: secret.derive_owner_tag(),
        encrypted_name: secret.encrypt_name(event.agent(), name),
    }
}
