//! What a node keeps outside its data directory, where a restore does not roll it back: its
//! rotation secrets, and a journal of its revocations and of the inputs of events that the secrets
//! alone cannot repeat.

mod file;
pub(crate) mod writer;

use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use zoweave_protocol::delegation::Revocation;
use zoweave_protocol::send_records::SendRecordKey;
use zoweave_protocol::{AgentId, HubId, Invitation, OwnerTag, RotationSecret};

pub(crate) use self::file::{
    EXPORTED_TAGS_FILE_NAME, FALLBACK_FILE_NAME, RECORD_KEY_FILE_NAME, REVOCATION_FILE_NAME,
};
pub use self::file::{
    FileKeyring, JOURNAL_FILE_NAME, SECRET_FILE_NAME, format_secrets, parse_secrets,
};

/// The node's state machine reads this only at start, for an operator's command and during a
/// recovery. A write is durable when it returns, and after the start it runs on a worker thread.
pub trait KeyringStorage: std::fmt::Debug + Send + Sync {
    /// Returns the secrets from oldest to newest, or none if they are kept elsewhere or encrypted.
    fn load_secrets(&self) -> Result<Vec<RotationSecret>, KeyringError>;

    fn append_secret(&self, secret: &RotationSecret) -> Result<(), KeyringError>;

    /// Returns the tags of the secrets that were taken off the host, if the storage records them.
    fn load_exported_tags(&self) -> Result<Vec<OwnerTag>, KeyringError> {
        Ok(Vec::new())
    }

    /// Replaces the result of [`Self::load_exported_tags`].
    fn store_exported_tags(&self, _tags: &[OwnerTag]) -> Result<(), KeyringError> {
        Ok(())
    }

    /// Returns the invitations with which the node leaves a lost home hub, in the operator's order.
    fn load_fallback_invitations(&self) -> Result<Vec<Invitation>, KeyringError> {
        Ok(Vec::new())
    }

    /// The revocations keep their order, and so do the other entries.
    fn load_journal(&self) -> Result<Vec<JournalEntry>, KeyringError>;

    fn append_journal(&self, entries: &[JournalEntry]) -> Result<(), KeyringError>;
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JournalEntry {
    /// Whenever this node signs the agent's event `sequence_number`, the event makes this change.
    Event { agent: AgentId, sequence_number: u32, change: Change },
    /// Takes precedence over any earlier invitation for the same hub.
    Invitation(Invitation),
    /// As `Invitation`, from the node's configuration. The first one names the first default hub.
    ConfiguredInvitation(Invitation),
    /// New agents are created at this hub, instead of the configured invitation's.
    DefaultHub(HubId),
    /// The agent's keys up to `sequence_number` are revoked. Without one, the node does not know
    /// where the log ends, and every key is revoked until the agent's next such entry.
    RevokedKeys { agent: AgentId, sequence_number: Option<u32> },
    /// While this is true, every key is revoked of each agent without a later `RevokedKeys`.
    RevokedUndiscoveredKeys(bool),
    /// These secrets are revoked for good. Agents leave them for the latest entry's `successor`.
    RevokedSecrets { owner_tags: Vec<OwnerTag>, successor: OwnerTag, is_emergency: bool },
    /// The access keys of earlier generations are revoked, since a copy of the data may have leaked.
    RevokedAccessKeys { next_generation: u64 },
    /// The node has signed the agent's event `sequence_number`, so no new change may take its position.
    SignedRotation { agent: AgentId, sequence_number: u32 },
    /// Lets the node write send records while the secret with `owner_tag` is off the host.
    SendRecordKey { owner_tag: OwnerTag, generation: u64, key: SendRecordKey },
}

impl JournalEntry {
    /// Lists the secrets that the entry names.
    pub(crate) fn list_owner_tags(&self) -> Vec<OwnerTag> {
        match self {
            Self::Event { change: Change::ReplaceSecret(tag), .. } => vec![*tag],
            Self::RevokedSecrets { owner_tags, successor, .. } => {
                [owner_tags, &[*successor][..]].concat()
            }
            _ => Vec::new(),
        }
    }

    fn is_revocation(&self) -> bool {
        matches!(
            self,
            Self::RevokedKeys { .. }
                | Self::RevokedUndiscoveredKeys(_)
                | Self::RevokedSecrets { .. }
                | Self::RevokedAccessKeys { .. }
                | Self::SignedRotation { .. }
        )
    }
}

/// Lists every hub that has been the default, oldest first.
pub(crate) fn list_default_hubs(journal: &[JournalEntry], configured: &Invitation) -> Vec<HubId> {
    let (mut first_hub, mut later_hubs) = (None, Vec::new());
    for entry in journal {
        match entry {
            JournalEntry::ConfiguredInvitation(invitation) => {
                first_hub = first_hub.or(Some(invitation.hub))
            }
            JournalEntry::DefaultHub(hub) => later_hubs.push(*hub),
            _ => {}
        }
    }
    [vec![first_hub.unwrap_or(configured.hub)], later_hubs].concat()
}

/// What an event changes besides the keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The owner tag identifies the new secret without revealing it.
    ReplaceSecret(OwnerTag),
    Move(HubId),
    Retire,
    Revoke(Revocation),
}

#[derive(Debug, thiserror::Error)]
pub enum KeyringError {
    #[error("cannot access {}: {error}", path.display())]
    Io { path: std::path::PathBuf, error: std::io::Error },
    #[error("cannot send the change to the standbys: {0}")]
    Replication(std::io::Error),
    #[error("line {line_number} of the rotation secret is not 64 hexadecimal digits")]
    MalformedSecret { line_number: usize },
    #[error("{} has changed since it was read", path.display())]
    ChangedSecretFile { path: std::path::PathBuf },
    #[error("{} is empty", path.display())]
    EmptySecretFile { path: std::path::PathBuf },
    #[error("line {line_number} of {} is not a journal entry", path.display())]
    MalformedJournal { path: std::path::PathBuf, line_number: usize },
    #[error("line {line_number} of {} is not an invitation", path.display())]
    MalformedInvitation { path: std::path::PathBuf, line_number: usize },
}

/// A keyring without files, for tests and simulation.
#[derive(Debug, Default)]
pub struct MemoryKeyring(Mutex<MemoryContents>);

#[derive(Debug, Clone, Default)]
struct MemoryContents {
    secrets: Vec<RotationSecret>,
    journal: Vec<JournalEntry>,
    fallback_invitations: Vec<Invitation>,
}

impl MemoryKeyring {
    pub fn new(secrets: impl IntoIterator<Item = RotationSecret>) -> Self {
        let secrets = secrets.into_iter().collect();
        Self(Mutex::new(MemoryContents { secrets, ..MemoryContents::default() }))
    }

    /// Removes and returns the secrets, as an operator does who takes them off the host.
    pub fn take_secrets(&self) -> Vec<RotationSecret> {
        std::mem::take(&mut self.lock_contents().secrets)
    }

    pub fn set_fallback_invitations(&self, invitations: Vec<Invitation>) {
        self.lock_contents().fallback_invitations = invitations;
    }

    /// Replaces the secrets and the journal, as a standby does with the active replica's files.
    pub fn replace_contents(&self, secrets: Vec<RotationSecret>, journal: Vec<JournalEntry>) {
        let mut contents = self.lock_contents();
        (contents.secrets, contents.journal) = (secrets, journal);
    }

    fn lock_contents(&self) -> MutexGuard<'_, MemoryContents> {
        self.0.lock().expect("no code panics while it holds the lock")
    }
}

/// Makes an independent copy, as for a clone of the node.
impl Clone for MemoryKeyring {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock_contents().clone()))
    }
}

impl KeyringStorage for MemoryKeyring {
    fn load_secrets(&self) -> Result<Vec<RotationSecret>, KeyringError> {
        Ok(self.lock_contents().secrets.clone())
    }

    fn append_secret(&self, secret: &RotationSecret) -> Result<(), KeyringError> {
        self.lock_contents().secrets.push(secret.clone());
        Ok(())
    }

    fn load_fallback_invitations(&self) -> Result<Vec<Invitation>, KeyringError> {
        Ok(self.lock_contents().fallback_invitations.clone())
    }

    fn load_journal(&self) -> Result<Vec<JournalEntry>, KeyringError> {
        Ok(self.lock_contents().journal.clone())
    }

    fn append_journal(&self, entries: &[JournalEntry]) -> Result<(), KeyringError> {
        self.lock_contents().journal.extend_from_slice(entries);
        Ok(())
    }
}
