//! The rotation secrets that are available during a step, and the journal of recorded changes.
//!
//! Stored secrets are read when a step needs them and erased from memory at its end. An operator
//! can therefore remove or return the secret file while the node runs.

use std::sync::Arc;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::send_records::{PageKey, SendRecordKey};
use zoweave_protocol::{AgentId, Federation, HubId, Invitation, OwnerTag, RotationSecret, Tip};
use zoweave_runtime::{RequestId, Store};

use super::revocations::Revocations;
use super::{Controller, Keys, Phase};
use crate::keyring::writer::{KeyringWriter, WriteOwner};
use crate::keyring::{Change, JournalEntry, KeyringError, KeyringStorage, list_default_hubs};
use crate::{Context, Event, NodeConfig};

pub struct Secrets {
    storage: Arc<dyn KeyringStorage>,
    writer: KeyringWriter,
    /// The agents for whose next event this process has started a journal write.
    recordings: HashMap<AgentId, Recording>,
    /// The stored secrets, or why they are unusable, if this step has read them.
    loaded: Option<Result<Vec<RotationSecret>, String>>,
    /// Secrets that a request brought, kept until its reply.
    supplied: HashMap<RequestId, Vec<RotationSecret>>,
    recorded_changes: HashMap<(AgentId, u32), Change>,
    /// The sequence number and the new hub of each agent's latest recorded move.
    last_moves: HashMap<AgentId, (u32, HubId)>,
    /// The sequence number of each agent's latest recorded revocation of delegations.
    last_revocations: HashMap<AgentId, u32>,
    /// The sequence number of each agent's latest recorded change.
    last_changes: HashMap<AgentId, u32>,
    /// The secrets that the journal names.
    recorded_tags: HashSet<OwnerTag>,
    /// The secrets that precede another in a file of this node.
    superseded_tags: HashSet<OwnerTag>,
    /// Set by a supplied secret or a revocation, until the access key has been derived again.
    pub may_change_access_key: bool,
    pub revocations: Revocations,
    /// The latest known generation of each secret's key for send records.
    send_record_keys: HashMap<OwnerTag, (u64, SendRecordKey)>,
    invitations: Vec<Invitation>,
    /// The configured invitation, until the first move records it.
    unrecorded_invitation: Option<Invitation>,
    default_hubs: Vec<HubId>,
    /// Set if the journal is unreadable. Any event could then fork a log, so no secret is used.
    journal_error: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Recording {
    Running,
    Durable { sequence_number: u32 },
}

impl Secrets {
    pub fn load(config: &NodeConfig) -> Self {
        let journal = config.keyring.load_journal();
        let mut secrets = Self {
            storage: config.keyring.clone(),
            writer: KeyringWriter::default(),
            recordings: HashMap::default(),
            loaded: None,
            supplied: HashMap::default(),
            recorded_changes: HashMap::default(),
            last_moves: HashMap::default(),
            last_revocations: HashMap::default(),
            last_changes: HashMap::default(),
            recorded_tags: HashSet::default(),
            superseded_tags: HashSet::default(),
            may_change_access_key: false,
            revocations: Revocations::default(),
            send_record_keys: HashMap::default(),
            invitations: Vec::new(),
            unrecorded_invitation: None,
            default_hubs: Vec::new(),
            journal_error: journal.as_ref().err().map(KeyringError::to_string),
        };
        let journal = journal.unwrap_or_default();
        journal.iter().for_each(|entry| secrets.revocations.index_entry(entry));
        secrets.index_entries(&journal);
        secrets.default_hubs = list_default_hubs(&journal, &config.invitation);
        secrets.add_configured_invitation(&journal, &config.invitation);
        secrets
    }

    /// An invitation that the operator has configured since the journal's entries is the newest.
    fn add_configured_invitation(&mut self, journal: &[JournalEntry], invitation: &Invitation) {
        let entry = JournalEntry::ConfiguredInvitation(invitation.clone());
        if journal.iter().rfind(|entry| matches!(entry, JournalEntry::ConfiguredInvitation(_)))
            == Some(&entry)
        {
            return;
        }
        if self.invitations.is_empty() {
            self.unrecorded_invitation = Some(invitation.clone());
        } else {
            self.record_entries(WriteOwner::Background, vec![entry]);
        }
        self.invitations.push(invitation.clone());
    }

    /// Returns the entries that make `invitation` the newest, and that keep the configured one.
    pub fn build_invitation_entries(&self, invitation: Invitation) -> Vec<JournalEntry> {
        let configured = self.unrecorded_invitation.clone().map(JournalEntry::ConfiguredInvitation);
        configured.into_iter().chain([JournalEntry::Invitation(invitation)]).collect()
    }

    /// The journal's invitations and the configured one, oldest first.
    pub fn invitations(&self) -> &[Invitation] {
        &self.invitations
    }

    /// Reads the fallback invitations with which agents can leave `home`, in the operator's order.
    pub fn list_fallback_invitations(
        &self,
        federation: &Federation,
        home: HubId,
    ) -> Result<Vec<Invitation>, String> {
        let mut invitations =
            self.storage.load_fallback_invitations().map_err(|error| error.to_string())?;
        invitations.retain(|&Invitation { hub, .. }| {
            hub != home && federation.get_hub(hub).is_some() && !federation.is_replaced(hub)
        });
        Ok(invitations)
    }

    /// The hub at which new agents are created.
    pub fn default_hub(&self) -> HubId {
        *self.default_hubs.last().expect("the configured invitation names the first")
    }

    /// Every hub that has been the default, oldest first.
    pub fn default_hubs(&self) -> &[HubId] {
        &self.default_hubs
    }

    /// Makes `entries` durable outside the data directory. [`Event::KeyringWritten`] follows.
    /// A revocation applies to this process at once, even if the write fails.
    pub fn record_entries(&mut self, owner: WriteOwner, entries: Vec<JournalEntry>) {
        entries.iter().for_each(|entry| self.revocations.index_entry(entry));
        self.may_change_access_key |= entries.iter().any(|entry| {
            matches!(
                entry,
                JournalEntry::RevokedAccessKeys { .. } | JournalEntry::RevokedSecrets { .. }
            )
        });
        self.writer.join_batch(owner).entries.extend(entries);
    }

    /// Returns true, once, if this process has synced the entry, and otherwise writes it. An entry
    /// that an earlier process wrote may exist only in the page cache.
    pub fn poll_recording(&mut self, agent: AgentId, sequence_number: u32, change: Change) -> bool {
        if self.recordings.swap_remove(&agent) == Some(Recording::Durable { sequence_number }) {
            return true;
        }
        let entry = JournalEntry::Event { agent, sequence_number, change };
        self.writer.join_batch(WriteOwner::Agent(agent)).entries.push(entry);
        self.recordings.insert(agent, Recording::Running);
        false
    }

    /// Whether the agent's next event depends on the result of a running write.
    pub fn is_recording(&self, agent: AgentId) -> bool {
        self.recordings.get(&agent) == Some(&Recording::Running)
    }

    /// Ends a step: advances the writes, and erases the stored secrets from memory.
    pub fn flush(&mut self, context: &mut Context) {
        self.derive_send_record_keys();
        self.loaded = None;
        let Some((batch, result)) = self.writer.flush(context, &self.storage) else {
            return;
        };
        let result = result.map_err(|error| ApiError::new(ErrorCode::Internal, error.to_string()));
        for entry in &batch.entries {
            if let JournalEntry::Event { agent, sequence_number, .. } = *entry {
                self.recordings.swap_remove(&agent);
                self.recordings.extend(
                    result.is_ok().then_some((agent, Recording::Durable { sequence_number })),
                );
            }
        }
        if result.is_ok() {
            self.index_entries(&batch.entries);
        }
        for owner in batch.owners {
            context.emit(Event::KeyringWritten { owner, result: result.clone() });
        }
    }

    pub fn get_recorded_change(&self, agent: AgentId, sequence_number: u32) -> Option<Change> {
        self.recorded_changes.get(&(agent, sequence_number)).copied()
    }

    /// Returns the new hub of the agent's latest recorded move, if its log lacks that event.
    pub fn find_lost_move(&self, controller: &Controller) -> Option<HubId> {
        let &(sequence_number, hub) = self.last_moves.get(&controller.id())?;
        (sequence_number > controller.latest_key_state().tip.sequence_number).then_some(hub)
    }

    /// Returns the agent's latest recorded revocation of delegations, if it follows `tip`.
    pub fn find_lost_revocation(&self, agent: AgentId, tip: Tip) -> Option<Change> {
        let number =
            self.last_revocations.get(&agent).filter(|&&last| last > tip.sequence_number)?;
        self.get_recorded_change(agent, *number)
    }

    /// Whether the journal implies that the node may have signed event `sequence_number` before.
    pub fn may_have_signed(&self, agent: AgentId, sequence_number: u32) -> bool {
        self.last_changes.get(&agent) >= Some(&sequence_number)
            || self.revocations.find_first_valid_key(agent) >= Some(sequence_number)
            || self.revocations.signed_tips.get(&agent) >= Some(&sequence_number)
    }

    pub fn has_recorded_retirement(&self, agent: AgentId) -> bool {
        (self.last_changes.get(&agent))
            .is_some_and(|&last| self.get_recorded_change(agent, last) == Some(Change::Retire))
    }

    /// Adds `secret` after the stored ones. [`Event::KeyringWritten`] follows.
    pub fn append_secret(&mut self, request: RequestId, secret: RotationSecret) {
        self.writer.join_batch(WriteOwner::Request(request)).secrets.push(secret);
    }

    /// Returns the secrets that `request` supplied, or else the stored ones, from oldest to newest.
    pub fn select_secrets(
        &mut self,
        request: Option<RequestId>,
    ) -> Result<&[RotationSecret], &str> {
        self.load_secrets();
        match (&self.journal_error, request.and_then(|request| self.supplied.get(&request))) {
            (Some(error), _) => Err(error),
            (None, Some(supplied)) => Ok(supplied),
            (None, None) => {
                self.loaded.as_ref().expect("just loaded").as_deref().map_err(String::as_str)
            }
        }
    }

    pub fn supply_secrets(&mut self, request: RequestId, secrets: Vec<RotationSecret>) {
        if !secrets.is_empty() {
            self.supplied.insert(request, secrets);
            self.may_change_access_key = true;
        }
    }

    /// Returns the tags of [`Self::select_secrets`], and records their order.
    pub fn index_secrets(&mut self, request: Option<RequestId>) -> Vec<OwnerTag> {
        let secrets = self.select_secrets(request).unwrap_or_default();
        let tags: Vec<_> = secrets.iter().map(RotationSecret::derive_owner_tag).collect();
        self.superseded_tags.extend(tags.iter().filter(|&tag| Some(tag) != tags.last()));
        tags
    }

    /// Whether the journal, or the order of a secret file, shows that the secret has a successor.
    pub fn is_secret_replaced(&self, tag: OwnerTag) -> bool {
        self.revocations.is_secret_revoked(tag) || self.superseded_tags.contains(&tag)
    }

    pub fn get_supplied_secrets(&self, request: RequestId) -> &[RotationSecret] {
        self.supplied.get(&request).map_or(&[], Vec::as_slice)
    }

    pub(super) fn discard_supplied_secrets(&mut self, request: RequestId) {
        self.supplied.shift_remove(&request);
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
        let message = match self.select_secrets(None) {
            Ok([]) => {
                "the node does not have the rotation secret; put it in secrets/rotation.secret or pass --secret-file"
            }
            Ok(_) => {
                "secrets/rotation.secret cannot rotate this agent, so it is damaged, outdated or another node's; restore it, or pass --secret-file"
            }
            Err(error) => error,
        };
        ApiError::new(ErrorCode::NeedsSecret, message)
    }

    pub fn find_by_tag(&mut self, tag: OwnerTag) -> Option<RotationSecret> {
        self.list_secrets().find(|secret| secret.derive_owner_tag() == tag).cloned()
    }

    fn get_send_record_key(&self, tag: OwnerTag) -> Option<&SendRecordKey> {
        let (generation, key) = self.send_record_keys.get(&tag)?;
        (*generation >= self.revocations.access_generation).then_some(key)
    }

    /// Stores the current key of each newest secret that is in memory, before an operator can remove that.
    fn derive_send_record_keys(&mut self) {
        let generation = self.revocations.access_generation;
        let lists = self.loaded.iter().flatten().chain(self.supplied.values());
        for secret in Vec::from_iter(lists.filter_map(|secrets| secrets.last().cloned())) {
            let owner_tag = secret.derive_owner_tag();
            if self.get_send_record_key(owner_tag).is_none() && self.journal_error.is_none() {
                let key = secret.derive_send_record_key(generation);
                self.send_record_keys.insert(owner_tag, (generation, key.clone()));
                let entry = JournalEntry::SendRecordKey { owner_tag, generation, key };
                self.record_entries(WriteOwner::Background, vec![entry]);
            }
        }
    }

    fn load_secrets(&mut self) {
        let load = || self.storage.load_secrets().map_err(|error| error.to_string());
        self.loaded.get_or_insert_with(load);
    }

    fn index_entries(&mut self, entries: &[JournalEntry]) {
        for entry in entries {
            self.recorded_tags.extend(entry.list_owner_tags());
            match *entry {
                JournalEntry::Event { agent, sequence_number, change } => {
                    self.recorded_changes.insert((agent, sequence_number), change);
                    let last_change = self.last_changes.entry(agent).or_default();
                    *last_change = sequence_number.max(*last_change);
                    if let Change::Revoke(_) = change {
                        let last_revocation = self.last_revocations.entry(agent).or_default();
                        *last_revocation = sequence_number.max(*last_revocation);
                    }
                    if let Change::Move(hub) = change {
                        let last_move =
                            self.last_moves.entry(agent).or_insert((sequence_number, hub));
                        *last_move = (sequence_number, hub).max(*last_move);
                    }
                }
                JournalEntry::Invitation(ref invitation)
                | JournalEntry::ConfiguredInvitation(ref invitation) => {
                    self.unrecorded_invitation = None;
                    self.invitations.push(invitation.clone())
                }
                JournalEntry::DefaultHub(hub) => self.default_hubs.push(hub),
                JournalEntry::SendRecordKey { owner_tag, generation, ref key } => {
                    if self
                        .send_record_keys
                        .get(&owner_tag)
                        .is_none_or(|(known, _)| *known < generation)
                    {
                        self.send_record_keys.insert(owner_tag, (generation, key.clone()));
                    }
                }
                JournalEntry::RevokedSecrets { .. }
                | JournalEntry::RevokedKeys { .. }
                | JournalEntry::RevokedAccessKeys { .. }
                | JournalEntry::SignedRotation { .. }
                | JournalEntry::RevokedUndiscoveredKeys(_) => {}
            }
        }
    }
}

impl Keys {
    /// Returns `None` if the agent has no key with `sequence_number`, or if its secret has not been available
    /// since the generation of its [`SendRecordKey`] began.
    pub fn find_page_key(
        &mut self,
        store: &Store,
        id: AgentId,
        sequence_number: u32,
    ) -> Option<PageKey> {
        let decryption_key = self.get(id)?.get_decryption_key(store, sequence_number)?;
        let tag = self[id].registration().owner_tag;
        if self.secrets.get_send_record_key(tag).is_none() {
            self.secrets.load_secrets();
            self.secrets.derive_send_record_keys();
        }
        Some(self.secrets.get_send_record_key(tag)?.derive_page_key(
            id,
            sequence_number,
            &decryption_key,
        ))
    }

    /// Lists the tags of the secrets that the agents and the journal name, with repetitions.
    pub fn list_owner_tags(&self) -> impl Iterator<Item = OwnerTag> {
        let registered = self.iter().map(|controller| controller.registration().owner_tag);
        registered.chain(self.secrets.recorded_tags.iter().copied())
    }

    /// Records the agents' tags if the secret left the host without a record, as it did before release 0.3.
    pub(super) fn record_exported_tags(&self) {
        let agents = self.iter().filter(|controller| !controller.is_permanently_inactive());
        let tags: HashSet<_> =
            agents.map(|controller| controller.registration().owner_tag).collect();
        let storage = &self.secrets.storage;
        if !tags.is_empty()
            && storage.load_secrets().is_ok_and(|secrets| secrets.is_empty())
            && storage.load_exported_tags().is_ok_and(|tags| tags.is_empty())
            && let Err(error) = storage.store_exported_tags(&Vec::from_iter(tags))
        {
            tracing::warn!(%error, "cannot record the owner tags of the absent rotation secret");
        }
    }

    /// Fails if the secrets that `request` supplied are all unknown to a node that knows any.
    pub fn check_supplied_secrets(&mut self, request: RequestId) -> Result<(), ApiError> {
        let supplied = self.secrets.get_supplied_secrets(request);
        let tags: Vec<_> = supplied.iter().map(RotationSecret::derive_owner_tag).collect();
        if tags.is_empty() {
            return Ok(());
        }
        let exported_tags = self.secrets.storage.load_exported_tags().unwrap_or_default();
        let is_own = (self.iter().all(Controller::is_permanently_inactive)
            && exported_tags.is_empty()
            && self.secrets.recorded_tags.is_empty())
            || self.list_owner_tags().chain(exported_tags).any(|tag| tags.contains(&tag))
            || (self.secrets.select_secrets(None).unwrap_or_default().iter())
                .any(|secret| tags.contains(&secret.derive_owner_tag()));
        let message = "the supplied rotation secret cannot rotate any agent of this node, so it is damaged, outdated or another node's";
        if is_own { Ok(()) } else { Err(ApiError::new(ErrorCode::NeedsSecret, message)) }
    }

    /// Returns the stored or supplied file that ends with the node's current secret, or else nothing.
    pub fn list_own_secrets(&mut self) -> Vec<RotationSecret> {
        let mut requests = Vec::from_iter(self.secrets.supplied.keys().copied());
        requests.retain(|&request| self.check_supplied_secrets(request).is_ok());
        let mut own_secrets = Vec::new();
        for source in [None].into_iter().chain(requests.into_iter().map(Some)) {
            let secrets = self.secrets.select_secrets(source).unwrap_or_default().to_vec();
            let tags: Vec<_> = secrets.iter().map(RotationSecret::derive_owner_tag).collect();
            let is_revoked = |tag: &OwnerTag| self.secrets.revocations.is_secret_revoked(*tag);
            let covers_agents =
                self.list_active_owner_tags().all(|tag| tags.contains(&tag) || is_revoked(&tag));
            if covers_agents
                && !tags.last().is_some_and(is_revoked)
                && secrets.len() > own_secrets.len()
            {
                own_secrets = secrets;
            }
        }
        own_secrets
    }

    /// Says why the secrets that `request` supplied, or else the stored ones, are damaged, outdated
    /// or another node's. A node without any has no such problem.
    pub fn diagnose_secrets(&mut self, request: Option<RequestId>) -> Option<String> {
        let tags: Vec<_> = match self.secrets.select_secrets(request) {
            Ok([]) => return None,
            Ok(secrets) => secrets.iter().map(RotationSecret::derive_owner_tag).collect(),
            Err(error) => return Some(error.to_owned()),
        };
        if self.list_active_owner_tags().all(|tag| tags.contains(&tag)) {
            return None;
        }
        let mut unmatched = self.iter().filter(|controller| {
            matches!(controller.phase(), Phase::Active)
                && !tags.contains(&controller.registration().owner_tag)
        });
        let (name, other_count) = (unmatched.next()?.name(), unmatched.count());
        Some(format!(
            "the rotation secret cannot rotate agent {name:?} and {other_count} others, so it is damaged, outdated or another node's"
        ))
    }

    /// Returns the secret from which `request` may derive new agents.
    pub fn select_newest_secret(&mut self, request: RequestId) -> Result<RotationSecret, ApiError> {
        let newest = self.secrets.select_secrets(Some(request)).ok().and_then(<[_]>::last).cloned();
        let newest = newest.ok_or_else(|| self.secrets.build_missing_error())?;
        self.check_supplied_secrets(request)?;
        if self.secrets.revocations.is_secret_revoked(newest.derive_owner_tag()) {
            let message = "the rotation secret is outdated, since it was replaced; use the file with its successor";
            return Err(ApiError::new(ErrorCode::NeedsSecret, message));
        }
        Ok(newest)
    }
}
