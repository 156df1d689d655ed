//! A replica's secrets directory, as its keyring and its access journal in memory.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use zoweave_node::access_journal::{AccessEntry, AccessJournal, MemoryJournal};
use zoweave_node::keyring::{JournalEntry, KeyringStorage, MemoryKeyring};
use zoweave_node::replication::{ReplicaList, SecretStorage};
use zoweave_protocol::register::RegisterLocation;
use zoweave_protocol::{Invitation, RotationSecret, codec};

type Contents = (Vec<[u8; 32]>, Vec<JournalEntry>, Vec<AccessEntry>, Vec<Invitation>);

#[derive(Debug, Default)]
pub(crate) struct ReplicaSecrets {
    pub keyring: Arc<MemoryKeyring>,
    pub access_journal: Arc<MemoryJournal>,
    pub list: Arc<Mutex<ReplicaList>>,
    pub location: Mutex<Option<RegisterLocation>>,
    pub is_founder: AtomicBool,
    pub sent_contents: Mutex<Option<Contents>>,
}

impl ReplicaSecrets {
    pub fn read_contents(&self) -> Contents {
        let secrets = self.keyring.load_secrets().expect("the keyring is in memory");
        (
            secrets.iter().map(|secret| *secret.expose_bytes()).collect(),
            self.keyring.load_journal().expect("the keyring is in memory"),
            self.access_journal.exchange_entries(&[]).expect("the journal is in memory"),
            self.keyring.load_fallback_invitations().expect("the keyring is in memory"),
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
        let (secrets, journal, entries, fallback_invitations): Contents =
            codec::decode(changes).map_err(io::Error::other)?;
        let secrets = secrets.into_iter().map(RotationSecret::from_bytes).collect();
        self.keyring.replace_contents(secrets, journal);
        self.keyring.set_fallback_invitations(fallback_invitations);
        self.access_journal.replace_entries(entries);
        Ok(())
    }

    fn load_replica_list(&self) -> io::Result<ReplicaList> {
        Ok(self.list.lock().expect("no holder panics").clone())
    }

    fn load_register_location(&self) -> io::Result<Option<RegisterLocation>> {
        Ok(self.location.lock().expect("no holder panics").clone())
    }

    fn store_register_location(&self, location: &RegisterLocation) -> io::Result<()> {
        *self.location.lock().expect("no holder panics") = Some(location.clone());
        Ok(())
    }

    fn has_founder_mark(&self) -> bool {
        self.is_founder.load(Ordering::Relaxed)
    }

    fn clear_founder_mark(&self) -> io::Result<()> {
        self.is_founder.store(false, Ordering::Relaxed);
        Ok(())
    }
}
