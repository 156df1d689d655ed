//! The state of one of the node's agents.

use serde::{Deserialize, Serialize};
use zoweave_client::types::AgentState;
use zoweave_protocol::key_log::AgentKeys;
use zoweave_protocol::wire::session::LoginRefusal;
use zoweave_protocol::{
    AgentId, Epoch, HubId, Instant, KeyEvent, KeyState, Name, Notice, Registration, SigningKey,
    StateVersion, Tip,
};
use zoweave_runtime::LinkId;

use crate::keyring::Change;
use crate::links::SlotId;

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
    /// Where the hub asked the next login's events to start.
    pub(super) first_requested_event: Option<u32>,
    pub(super) last_refusal: Option<LoginRefusal>,
    pub(super) recovery: Option<Box<Recovery>>,
    pub(super) rotation: Option<Box<PendingRotation>>,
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
    /// The hub listed the agent and the store lacked it. It recovers before it attaches.
    Discovered,
    Conflict,
    Duplicitous,
}

/// The tip moves or retires the agent, and the group that it leaves has yet to store it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Departure {
    pub hub: HubId,
    /// Whether `hub` has yet to check the agent's state version.
    pub needs_verdict: bool,
}

pub(super) enum Session {
    Detached,
    /// Detached, and the next login waits for the agent's timer.
    Delayed,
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
    /// When the hub first answered `in_use` for `key_state.tip`.
    pub contested_at: Option<Instant>,
    /// Whether an operator asked for it, so that it does not yield to an attached process.
    pub is_takeover: bool,
    pub needs_secret: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RecoveryCause {
    /// The hub had seen a later key, fence or state version.
    Stale,
    /// The hub could not rule out a restore.
    Unconfirmed,
    /// Another process had the mailbox.
    Clone,
    /// The agent rotated or moved while it was detached.
    DetachedRotation,
}

/// A requested rotation whose last event is not yet signed.
pub(super) struct PendingRotation {
    pub is_emergency: bool,
    /// A change takes an ordinary event and then a second one.
    pub change: Option<Change>,
    /// The sequence number of the ordinary event that this process signed for `change`.
    pub prepared_sequence_number: Option<u32>,
    /// From this time on the rotation goes through the cosigners if the agent is not attached.
    pub bypass_hub_at: Option<Instant>,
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
            first_requested_event: None,
            last_refusal: None,
            recovery: None,
            rotation: None,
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

    pub fn version(&self) -> StateVersion {
        self.version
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
}
