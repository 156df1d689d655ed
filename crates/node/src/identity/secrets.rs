//! The rotation secrets that are available during a step, and the journal of recorded changes.
//!
//! Stored secrets are read when a step needs them and erased from memory at its end. An operator
//! can therefore remove or return the secret file while the node runs.

use std::sync::Arc;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, HubId, OwnerTag, RotationSecret};
use zoweave_runtime::RequestId;

use super::agent::Agent;
use crate::keyring::{Change, JournalEntry, KeyringError, KeyringStorage};

pub(super) struct Secrets {
    storage: Arc<dyn KeyringStorage>,
    /// The stored secrets, or why they are unusable, if this step has read them.
    loaded: Option<Result<Vec<RotationSecret>, String>>,
    /// Secrets that a request brought, kept until its reply.
    supplied: HashMap<RequestId, Vec<RotationSecret>>,
    recorded_changes: HashMap<(AgentId, u32), Change>,
    /// The sequence number and the new hub of each agent's latest recorded move.
    last_moves: HashMap<AgentId, (u32, HubId)>,
    /// Set if the journal is unreadable. Any event could then fork a log, so no secret is used.
    journal_error: Option<String>,
}

impl Secrets {
    pub fn new(storage: Arc<dyn KeyringStorage>) -> Self {
        let (supplied, recorded_changes, last_moves) = Default::default();
        Self { storage, loaded: None, supplied, recorded_changes, last_moves, journal_error: None }
    }

    pub fn load_journal(&mut self) -> Vec<JournalEntry> {
        let entries = self.storage.load_journal().unwrap_or_else(|error| {
            tracing::error!(%error, "rotation is disabled until the node restarts with a readable journal");
            self.journal_error = Some(error.to_string());
            Vec::new()
        });
        self.index_changes(&entries);
        entries
    }

    /// Makes `entries` durable outside the data directory.
    pub fn record_entries(&mut self, entries: &[JournalEntry]) -> Result<(), KeyringError> {
        if !entries.is_empty() {
            self.storage.append_journal(entries)?;
            self.index_changes(entries);
        }
        Ok(())
    }

    pub fn get_recorded_change(&self, agent: AgentId, sequence_number: u32) -> Option<Change> {
        self.recorded_changes.get(&(agent, sequence_number)).copied()
    }

    /// Returns the new hub of the agent's latest recorded move, if its log lacks that event.
    pub fn find_lost_move(&self, agent: &Agent) -> Option<HubId> {
        let &(sequence_number, hub) = self.last_moves.get(&agent.id())?;
        (sequence_number > agent.latest_key_state().tip.sequence_number).then_some(hub)
    }

    pub fn store_secret(&mut self, secret: &RotationSecret) -> Result<(), KeyringError> {
        self.unload();
        self.storage.append_secret(secret)
    }

    pub fn supply_secrets(&mut self, request: RequestId, secrets: Vec<RotationSecret>) {
        if !secrets.is_empty() {
            self.supplied.insert(request, secrets);
        }
    }

    pub fn get_supplied_secrets(&self, request: RequestId) -> &[RotationSecret] {
        self.supplied.get(&request).map_or(&[], Vec::as_slice)
    }

    pub fn has_stored_secret(&mut self) -> bool {
        self.list_secrets().count() > self.supplied.values().flatten().count()
    }

    pub fn discard_supplied_secrets(&mut self, request: RequestId) {
        self.supplied.shift_remove(&request);
    }

    pub fn unload(&mut self) {
        self.loaded = None;
    }

    /// Lists the stored secrets and then the supplied ones, each from oldest to newest.
    pub fn list_secrets(&mut self) -> impl Iterator<Item = &RotationSecret> {
        let is_usable = self.journal_error.is_none();
        self.load_secrets();
        let stored = self.loaded.iter().flatten();
        stored.chain(self.supplied.values()).flatten().filter(move |_| is_usable)
    }

    /// Returns why the keyring cannot be read.
    pub fn get_error(&mut self) -> Option<&str> {
        self.load_secrets();
        self.journal_error.as_ref().or(self.loaded.as_ref()?.as_ref().err()).map(String::as_str)
    }

    pub fn find_by_tag(&mut self, tag: OwnerTag) -> Option<RotationSecret> {
        self.list_secrets().find(|secret| secret.derive_owner_tag() == tag).cloned()
    }

    /// Returns the secret that can sign the event after the latest one that `agent` knows.
    pub fn find_for_agent(&mut self, agent: &Agent) -> Option<RotationSecret> {
        let Some(recovery) = &agent.recovery else {
            return self.find_by_tag(agent.stored.registration.owner_tag);
        };
        self.list_secrets()
            .find(|secret| secret.can_rotate(agent.name(), &recovery.key_state))
            .cloned()
    }

    fn load_secrets(&mut self) {
        let load = || self.storage.load_secrets().map_err(|error| error.to_string());
        self.loaded.get_or_insert_with(load);
    }

    fn index_changes(&mut self, entries: &[JournalEntry]) {
        for entry in entries {
            if let JournalEntry::Event { agent, sequence_number, change } = *entry {
                self.recorded_changes.insert((agent, sequence_number), change);
                if let Change::Move(hub) = change {
                    let last_move = self.last_moves.entry(agent).or_insert((sequence_number, hub));
                    *last_move = (sequence_number, hub).max(*last_move);
                }
            }
        }
    }
}
