//! The state and services that all components of a node share.

use std::collections::{BTreeMap, VecDeque};

use zoweave_protocol::{AgentId, AlertKind, Federation, ProcessId, Settings};
use zoweave_runtime::alerts::AlertLog;
use zoweave_runtime::machine::Io;

use crate::{Event, Reply};

/// What a node's state machine is started with. None of it comes from the data directory.
#[derive(Debug, Clone)]
pub struct NodeConfig {
    /// The version on disk at start. [`Context::federation`] is the version in force.
    pub federation: Federation,
    pub settings: Settings,
    /// Addresses to dial instead of the federation file's, by hub name.
    pub peer_addresses: BTreeMap<String, String>,
}

/// A component's view of the node during one call.
pub struct Context<'a> {
    pub io: &'a mut Io<Reply>,
    pub config: &'a NodeConfig,
    pub process_id: ProcessId,
    pub federation: &'a mut Federation,
    pub(crate) alerts: &'a mut AlertLog,
    pub(crate) events: &'a mut VecDeque<Event>,
}

/// Owns what a [`Context`] borrows.
pub(crate) struct SharedState {
    config: NodeConfig,
    process_id: ProcessId,
    federation: Federation,
    alerts: AlertLog,
    events: VecDeque<Event>,
}

impl SharedState {
    pub(crate) fn new(config: NodeConfig, io: &mut Io<Reply>) -> Self {
        Self {
            process_id: ProcessId(io.generate_bytes()),
            federation: config.federation.clone(),
            alerts: AlertLog::load(&io.store),
            events: VecDeque::new(),
            config,
        }
    }

    pub(crate) fn create_context<'a>(&'a mut self, io: &'a mut Io<Reply>) -> Context<'a> {
        let Self { config, process_id, federation, alerts, events } = self;
        Context { io, config, process_id: *process_id, federation, alerts, events }
    }
}

impl Context<'_> {
    /// Queues `event` for every component, within this step.
    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub fn raise_alert(&mut self, kind: AlertKind, agent: Option<AgentId>, detail: String) {
        self.alerts.raise(self.io, kind, agent, detail);
    }
}
