//! Puts the changes of the active replica's secrets directory into its stream of records.
//!
//! A write's changes are queued before the machine can see that it has finished. They therefore
//! precede the commit of the step that acts on the write, and hold that step's outputs.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use zoweave_protocol::register::RegisterLocation;
use zoweave_protocol::{Digest, Invitation, OwnerTag, RotationSecret};

use super::ReplicaList;
use crate::NodeConfig;
use crate::access_journal::{AccessEntry, AccessJournal};
use crate::keyring::{JournalEntry, KeyringError, KeyringStorage};

/// All that a replica keeps outside its store.
pub trait SecretStorage: std::fmt::Debug + Send + Sync {
    /// Encodes what has changed since the previous call, or with `is_complete` everything that
    /// replicas share. Returns `None` if nothing has.
    fn read_changes(&self, is_complete: bool) -> io::Result<Option<Bytes>>;

    /// Durably applies another replica's changes.
    fn apply_changes(&self, changes: &[u8]) -> io::Result<()>;

    fn load_replica_list(&self) -> io::Result<ReplicaList>;

    /// Each replica has its own. Without one, the register is at the node's default hub.
    fn load_register_location(&self) -> io::Result<Option<RegisterLocation>>;

    fn store_register_location(&self, location: &RegisterLocation) -> io::Result<()>;

    /// Whether this is the node to which the first standby was added, and it has yet to take a term.
    fn has_founder_mark(&self) -> bool;

    fn clear_founder_mark(&self) -> io::Result<()>;
}

pub(super) struct SecretUpdate {
    pub changes: Bytes,
    /// Whether it applies to a directory with any contents.
    pub is_complete: bool,
}

pub(super) struct SecretMirror {
    storage: Arc<dyn SecretStorage>,
    /// Keeps `updates` in the order of the reads.
    read_lock: Mutex<()>,
    /// Keeps the machine from deriving a key from a new secret that `updates` does not have yet.
    secret_lock: Mutex<()>,
    updates: Mutex<Vec<SecretUpdate>>,
}

/// A keyring or an access journal whose writes reach the standbys.
#[derive(Debug)]
struct Mirrored<T: ?Sized> {
    inner: Arc<T>,
    mirror: Arc<SecretMirror>,
}

impl SecretMirror {
    /// Also makes `config` write through the new mirror.
    pub fn install(storage: Arc<dyn SecretStorage>, config: &mut NodeConfig) -> Arc<Self> {
        let (read_lock, secret_lock, updates) = Default::default();
        let mirror = Arc::new(Self { storage, read_lock, secret_lock, updates });
        config.keyring =
            Arc::new(Mirrored { inner: config.keyring.clone(), mirror: mirror.clone() });
        config.access_journal =
            Arc::new(Mirrored { inner: config.access_journal.clone(), mirror: mirror.clone() });
        mirror
    }

    pub fn queue_changes(&self, is_complete: bool) -> io::Result<()> {
        let _guard = self.read_lock.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(changes) = self.storage.read_changes(is_complete)? {
            self.lock_updates().push(SecretUpdate { changes, is_complete });
        }
        Ok(())
    }

    pub fn take_updates(&self) -> Vec<SecretUpdate> {
        std::mem::take(&mut self.lock_updates())
    }

    fn lock_updates(&self) -> MutexGuard<'_, Vec<SecretUpdate>> {
        self.updates.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl std::fmt::Debug for SecretMirror {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.storage.fmt(formatter)
    }
}

impl Mirrored<dyn KeyringStorage> {
    fn finish_write(&self) -> Result<(), KeyringError> {
        self.mirror.queue_changes(false).map_err(KeyringError::Replication)
    }
}

impl KeyringStorage for Mirrored<dyn KeyringStorage> {
    fn load_secrets(&self) -> Result<Vec<RotationSecret>, KeyringError> {
        let _guard = self.mirror.secret_lock.lock().unwrap_or_else(PoisonError::into_inner);
        self.inner.load_secrets()
    }

    fn append_secret(&self, secret: &RotationSecret) -> Result<(), KeyringError> {
        let _guard = self.mirror.secret_lock.lock().unwrap_or_else(PoisonError::into_inner);
        self.inner.append_secret(secret).and_then(|()| self.finish_write())
    }

    fn load_exported_tags(&self) -> Result<Vec<OwnerTag>, KeyringError> {
        self.inner.load_exported_tags()
    }

    fn store_exported_tags(&self, tags: &[OwnerTag]) -> Result<(), KeyringError> {
        self.inner.store_exported_tags(tags).and_then(|()| self.finish_write())
    }

    fn load_fallback_invitations(&self) -> Result<Vec<Invitation>, KeyringError> {
        self.inner.load_fallback_invitations()
    }

    fn load_journal(&self) -> Result<Vec<JournalEntry>, KeyringError> {
        self.inner.load_journal()
    }

    fn append_journal(&self, entries: &[JournalEntry]) -> Result<(), KeyringError> {
        self.inner.append_journal(entries).and_then(|()| self.finish_write())
    }
}

impl AccessJournal for Mirrored<dyn AccessJournal> {
    fn exchange_entries(&self, entries: &[AccessEntry]) -> io::Result<Vec<AccessEntry>> {
        let result = self.inner.exchange_entries(entries)?;
        // An error would lose `result`, which the journal returns only once. The store has these
        // entries too, and the next periodic read repeats the attempt.
        if let Err(error) = self.mirror.queue_changes(false) {
            tracing::warn!(%error, "cannot send the access journal to the standbys");
        }
        Ok(result)
    }

    fn list_legacy_tokens(&self) -> io::Result<Vec<Digest>> {
        self.inner.list_legacy_tokens()
    }
}
