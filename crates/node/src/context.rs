//! The state and services that all components of a node share.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::sync::Arc;

use zoweave_client::types::EventData;
use zoweave_protocol::register::ActiveTerm;
use zoweave_protocol::wire::Capabilities;
use zoweave_protocol::wire::session::ProcessKey;
use zoweave_protocol::{
    AgentId, AlertKind, ExpectedNotice, Federation, HubId, Invitation, Notice, NoticeError,
    NoticeVerifier, ProcessId, Settings,
};
use zoweave_runtime::alerts::AlertLog;
use zoweave_runtime::federation::load_latest_federation;
use zoweave_runtime::machine::Io;

use crate::access_journal::{AccessJournal, MemoryJournal};
use crate::contacts::AccessRules;
use crate::event_log::EventLog;
use crate::identity::keys::Secrets;
use crate::keyring::{KeyringStorage, list_default_hubs};
use crate::replication::ReplicaConfig;
use crate::statistics::NodeCounters;
use crate::{Event, Reply};

/// Above the most claims that one consumer may hold, so that a fast consumer never waits for the hub.
const DEFAULT_INBOX_CAPACITY: u64 = 32_768;
/// Their entries take about 3 MiB.
const DEFAULT_MAX_INDEXED_RECORD_COUNT: u64 = 65_536;

pub(crate) const DEFAULT_FILE_QUOTA_BYTES: u64 = 256 << 30;

/// What a node's state machine is started with. None of it comes from the data directory.
#[derive(Debug, Clone)]
pub struct NodeConfig {
    /// The version on disk at start. [`Context::federation`] is the version in force.
    pub federation: Federation,
    pub settings: Settings,
    /// Addresses to dial instead of the federation file's, by hub name.
    pub peer_addresses: BTreeMap<String, String>,
    /// From the hub at which the node creates its agents.
    pub invitation: Invitation,
    pub keyring: Arc<dyn KeyringStorage>,
    pub access_journal: Arc<dyn AccessJournal>,
    pub agents_per_link: NonZeroUsize,
    /// How many unfinished messages an agent's inbox takes before it leaves the rest at the hub.
    pub inbox_capacity: u64,
    /// The total size of the stored files that one agent has uploaded, or that one peer has sent.
    pub file_quota_bytes: u64,
    /// Beyond this many finished messages in the inbox or the outbox, new ones get no expiry index entry.
    pub max_indexed_record_count: u64,
    /// What the process announces. Only simulations of other releases change it.
    pub capabilities: Capabilities,
    /// Set if the process is the active one of several replicas.
    pub active_term: Option<ActiveTerm>,
    /// Present if the node has standbys, or is one.
    pub replica: Option<ReplicaConfig>,
}

impl NodeConfig {
    /// Returns a configuration with default settings and one link for all agents.
    pub fn new(
        federation: Federation,
        invitation: Invitation,
        keyring: Arc<dyn KeyringStorage>,
    ) -> Self {
        Self {
            federation,
            settings: Settings::default(),
            peer_addresses: BTreeMap::new(),
            invitation,
            keyring,
            access_journal: Arc::new(MemoryJournal::default()),
            agents_per_link: NonZeroUsize::MAX,
            inbox_capacity: DEFAULT_INBOX_CAPACITY,
            file_quota_bytes: DEFAULT_FILE_QUOTA_BYTES,
            max_indexed_record_count: DEFAULT_MAX_INDEXED_RECORD_COUNT,
            capabilities: Capabilities::SUPPORTED,
            active_term: None,
            replica: None,
        }
    }

    /// Returns the newest invitation of [`Self::read_default_hub`].
    pub(crate) fn read_current_invitation(&self) -> Invitation {
        let secrets = Secrets::load(self);
        let mut invitations = secrets.invitations().iter();
        let newest = invitations.rfind(|invitation| invitation.hub == secrets.default_hub());
        newest.unwrap_or(&self.invitation).clone()
    }

    /// Returns the inviting hub, or the hub to which all agents have moved since.
    pub fn read_default_hub(&self) -> HubId {
        let journal = self.keyring.load_journal().unwrap_or_default();
        list_default_hubs(&journal, &self.invitation).pop().expect("the invitation names one")
    }
}

/// A component's view of the node during one call.
pub struct Context<'a> {
    pub io: &'a mut Io<Reply>,
    pub config: &'a NodeConfig,
    pub process_id: ProcessId,
    pub(crate) process_key: &'a ProcessKey,
    pub federation: &'a mut Federation,
    pub(crate) access_rules: &'a mut AccessRules,
    pub(crate) alerts: &'a mut AlertLog,
    pub(crate) counters: &'a mut NodeCounters,
    pub(crate) event_log: &'a mut EventLog,
    pub(crate) notice_verifier: &'a mut NoticeVerifier,
    pub(crate) events: &'a mut VecDeque<Event>,
}

/// Owns what a [`Context`] borrows.
pub(crate) struct SharedState {
    pub(crate) config: NodeConfig,
    process_id: ProcessId,
    process_key: ProcessKey,
    federation: Federation,
    access_rules: AccessRules,
    alerts: AlertLog,
    counters: NodeCounters,
    pub(crate) event_log: EventLog,
    notice_verifier: NoticeVerifier,
    events: VecDeque<Event>,
}

impl SharedState {
    pub(crate) fn new(config: NodeConfig, io: &mut Io<Reply>) -> Self {
        let process_key = ProcessKey::from_seed(io.generate_bytes());
        let process_id = process_key.compute_process_id();
        Self {
            process_id,
            process_key,
            event_log: EventLog::new(process_id),
            federation: load_latest_federation(&mut io.store, &config.federation),
            access_rules: AccessRules::load(&io.store),
            alerts: AlertLog::load(&io.store),
            counters: NodeCounters::default(),
            notice_verifier: NoticeVerifier::default(),
            events: VecDeque::new(),
            config,
        }
    }

    pub(crate) fn create_context<'a>(&'a mut self, io: &'a mut Io<Reply>) -> Context<'a> {
        let Self {
            config,
            process_id,
            process_key,
            federation,
            access_rules,
            alerts,
            counters,
            event_log,
            notice_verifier,
            events,
        } = self;
        Context {
            io,
            config,
            process_id: *process_id,
            process_key,
            federation,
            access_rules,
            alerts,
            counters,
            event_log,
            notice_verifier,
            events,
        }
    }
}

impl Context<'_> {
    /// Queues `event` for every component, within this step.
    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    /// Shows an event to applications, once this step is durable.
    pub fn publish(&mut self, data: EventData) {
        self.counters.count_event(&data);
        self.event_log.publish(self.io.now, data);
    }

    /// Checks a peer's notice at the current time.
    pub fn verify_notice(
        &mut self,
        notice: &Notice,
        expected: ExpectedNotice,
    ) -> Result<(), NoticeError> {
        let (settings, now) = (&self.config.settings, self.io.now.wall);
        self.notice_verifier.verify(notice, expected, self.federation, settings, now).map(drop)
    }

    /// Logs and stores an alert, and shows it to applications.
    pub fn raise_alert(&mut self, kind: AlertKind, agent: Option<AgentId>, detail: String) {
        self.alerts.raise(self.io, kind, agent, detail);
    }
}
