//! A replica's secrets directory, as its keyring and its access journal in memory.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use zoweave_node::access_journal::{AccessEntry, AccessJournal, MemoryJournal};
use zoweave_node::keyring::{JournalEntry, KeyringStorage, MemoryKeyring};
use zoweave_node::replication::{ReplicaList, SecretStorage};
use zoweave_protocol::{RotationSecret, codec};

type Contents = (Vec<[u8; 32]>, Vec<JournalEntry>, Vec<AccessEntry>);

#[derive(Debug, Default)]
pub(crate) struct ReplicaSecrets {
    pub keyring: Arc<MemoryKeyring>,
    pub access_journal: Arc<MemoryJournal>,
    pub list: Arc<Mutex<ReplicaList>>,
    pub is_founder: AtomicBool,
    pub sent_contents: Mutex<Option<Contents>>,
}

impl ReplicaSecrets {
    /// Whether it has the rotation secrets of `active` and no others, and all its journal entries.
    pub fn covers(&self, active: &Self) -> bool {
        let ((secrets, journal, entries), expected) =
            (self.read_contents(), active.read_contents());
        secrets == expected.0
            && expected.1.iter().all(|entry| journal.contains(entry))
            && expected.2.iter().all(|entry| entries.contains(entry))
    }

    fn read_contents(&self) -> Contents {
        let secrets = self.keyring.load_secrets().expect("the keyring is in memory");
        (
            secrets.iter().map(|secret| *secret.expose_bytes()).collect(),
            self.keyring.load_journal().expect("the keyring is in memory"),
            self.access_journal.exchange_entries(&[]).expect("the journal is in memory"),
        )
    }
}

impl SecretStorage for ReplicaSecrets {
    fn read_changes(&self, is_complete: bool) -> io::Result<Option<Bytes>> {
        let contents = self.read_contents();
        let sent = self.sent_contents.lock().expect("no holder panics").replace(contents.clone());
        Ok((is_complete || sent.as_ref() != Some(&contents))
            .then(|| codec::encode(&contents).into()))
    }

    fn apply_changes(&self, changes: &[u8]) -> io::Result<()> {
        let (secrets, mut journal, mut entries): Contents =
            codec::decode(changes).map_err(io::Error::other)?;
        let (_, own_journal, own_entries) = self.read_contents();
        journal.retain(|entry| !own_journal.contains(entry));
        entries.retain(|entry| !own_entries.contains(entry));
        self.keyring.take_secrets();
        for secret in secrets.into_iter().map(RotationSecret::from_bytes) {
            self.keyring.append_secret(&secret).map_err(io::Error::other)?;
        }
        self.keyring.append_journal(&journal).map_err(io::Error::other)?;
        self.access_journal.exchange_entries(&entries).map(drop)
    }

    fn load_replica_list(&self) -> io::Result<ReplicaList> {
        Ok(self.list.lock().expect("no holder panics").clone())
    }

    fn has_founder_mark(&self) -> bool {
        self.is_founder.load(Ordering::Relaxed)
    }

    fn clear_founder_mark(&self) -> io::Result<()> {
        self.is_founder.store(false, Ordering::Relaxed);
        Ok(())
    }
}
