//! The rotation secrets that are available during a step, and the journal of recorded changes.
//!
//! Stored secrets are read when a step needs them and erased from memory at its end. An operator
//! can therefore remove or return the secret file while the node runs.

use std::sync::Arc;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, HubId, Invitation, OwnerTag, RotationSecret};
use zoweave_runtime::RequestId;

use super::Controller;
use crate::NodeConfig;
use crate::keyring::{Change, JournalEntry, KeyringError, KeyringStorage};

pub struct Secrets {
    storage: Arc<dyn KeyringStorage>,
    /// The stored secrets, or why they are unusable, if this step has read them.
    loaded: Option<Result<Vec<RotationSecret>, String>>,
    /// Secrets that a request brought, kept until its reply.
    supplied: HashMap<RequestId, Vec<RotationSecret>>,
    recorded_changes: HashMap<(AgentId, u32), Change>,
    /// The sequence number and the new hub of each agent's latest recorded move.
    last_moves: HashMap<AgentId, (u32, HubId)>,
    invitations: Vec<Invitation>,
    default_hubs: Vec<HubId>,
    /// Set if the journal is unreadable. Any event could then fork a log, so no secret is used.
    journal_error: Option<String>,
}

impl Secrets {
    pub fn load(config: &NodeConfig) -> Self {
        let journal = config.keyring.load_journal().inspect_err(|error| {
            tracing::error!(%error, "rotation is disabled until the node restarts with a readable journal");
        });
        let mut secrets = Self {
            storage: config.keyring.clone(),
            loaded: None,
            supplied: HashMap::default(),
            recorded_changes: HashMap::default(),
            last_moves: HashMap::default(),
            invitations: Vec::new(),
            default_hubs: vec![config.invitation.hub],
            journal_error: journal.as_ref().err().map(KeyringError::to_string),
        };
        secrets.index_entries(&journal.unwrap_or_default());
        secrets
    }

    /// The journal's invitations, oldest first.
    pub fn invitations(&self) -> &[Invitation] {
        &self.invitations
    }

    /// The hub at which new agents are created.
    pub fn default_hub(&self) -> HubId {
        *self.default_hubs.last().expect("the configured invitation names the first")
    }

    /// Every hub that has been the default, oldest first.
    pub fn default_hubs(&self) -> &[HubId] {
        &self.default_hubs
    }

    /// Makes `entries` durable outside the data directory.
    pub fn record_entries(&mut self, entries: &[JournalEntry]) -> Result<(), ApiError> {
        if !entries.is_empty() {
            self.storage.append_journal(entries)?;
            self.index_entries(entries);
        }
        Ok(())
    }

    pub fn get_recorded_change(&self, agent: AgentId, sequence_number: u32) -> Option<Change> {
        self.recorded_changes.get(&(agent, sequence_number)).copied()
    }

    /// Returns the new hub of the agent's latest recorded move, if its log lacks that event.
    pub fn find_lost_move(&self, controller: &Controller) -> Option<HubId> {
        let &(sequence_number, hub) = self.last_moves.get(&controller.id())?;
        (sequence_number > controller.latest_key_state().tip.sequence_number).then_some(hub)
    }

    /// Adds `secret` after the stored ones. There must be at least one.
    pub fn append_secret(&mut self, secret: &RotationSecret) -> Result<(), ApiError> {
        if self.list_secrets().count() <= self.supplied.values().flatten().count() {
            return Err(self.build_missing_error());
        }
        self.unload();
        Ok(self.storage.append_secret(secret)?)
    }

    pub fn supply_secrets(&mut self, request: RequestId, secrets: Vec<RotationSecret>) {
        if !secrets.is_empty() {
            self.supplied.insert(request, secrets);
        }
    }

    pub fn get_supplied_secrets(&self, request: RequestId) -> &[RotationSecret] {
        self.supplied.get(&request).map_or(&[], Vec::as_slice)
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

    pub fn is_empty(&mut self) -> bool {
        self.list_secrets().next().is_none()
    }

    /// Explains why a secret is unavailable.
    pub fn build_missing_error(&mut self) -> ApiError {
        self.load_secrets();
        let load_error = self.loaded.as_ref().and_then(|result| result.as_ref().err());
        let message = self.journal_error.as_ref().or(load_error).map_or(
            "the node does not have the rotation secret; put it in secrets/rotation.secret or pass --secret-file",
            String::as_str,
        );
        ApiError::new(ErrorCode::NeedsSecret, message)
    }

    pub fn find_by_tag(&mut self, tag: OwnerTag) -> Option<RotationSecret> {
        self.list_secrets().find(|secret| secret.derive_owner_tag() == tag).cloned()
    }

    fn load_secrets(&mut self) {
        let load = || self.storage.load_secrets().map_err(|error| error.to_string());
        self.loaded.get_or_insert_with(load);
    }

    fn index_entries(&mut self, entries: &[JournalEntry]) {
        for entry in entries {
            match *entry {
                JournalEntry::Event { agent, sequence_number, change } => {
                    self.recorded_changes.insert((agent, sequence_number), change);
                    if let Change::Move(hub) = change {
                        let last_move =
                            self.last_moves.entry(agent).or_insert((sequence_number, hub));
                        *last_move = (sequence_number, hub).max(*last_move);
                    }
                }
                JournalEntry::Invitation(ref invitation) => {
                    self.invitations.push(invitation.clone())
                }
                JournalEntry::DefaultHub(hub) => self.default_hubs.push(hub),
            }
        }
    }
}

impl From<KeyringError> for ApiError {
    fn from(error: KeyringError) -> Self {
        Self::new(ErrorCode::Internal, error.to_string())
    }
}
