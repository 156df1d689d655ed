//! Replaces an access key that an emergency rotation of release 0.2 left in place.
//!
//! That release's hubs returned only the entries of the reader's invitation, so a leaked key was harmless.

use zoweave_protocol::{Digest, RotationReason};
use zoweave_runtime::store::Migration;
use zoweave_runtime::{Store, Table};

use crate::contacts::is_restored;
use crate::contacts::list_keys::KEY;
use crate::identity::Identity;
use crate::identity::keys::LOGS;
use crate::keyring::writer::WriteOwner;
use crate::{Context, table_ids};

/// The id of the list of such a key.
const INHERITED_LIST: Table<(), Digest> = Table::new(table_ids::INHERITED_ACCESS_LIST);

pub(crate) const MARK_INHERITED_LIST: Migration = Migration {
    format_version: 3,
    name: "mark_inherited_access_list",
    run_batch: |batch| {
        batch.rewrite_rows(&LOGS, |store, _, event| {
            if event.claims_reason(RotationReason::Emergency)
                && let Some(key) = store.get(&KEY, &())
            {
                store.put(&INHERITED_LIST, &(), &key.derive_list_id());
            }
        })
    },
};

#[derive(Default)]
pub(in crate::contacts) struct InheritedKey {
    /// Whether the stored key may precede an emergency rotation of release 0.2.
    is_marked: bool,
}

impl InheritedKey {
    pub fn load(store: &Store) -> Self {
        let rows = store.get(&KEY, &()).zip(store.get(&INHERITED_LIST, &()));
        Self { is_marked: rows.is_some_and(|(key, list)| key.derive_list_id() == list) }
    }

    pub fn is_marked(&self) -> bool {
        self.is_marked
    }

    /// A later rule in the list of a marked key is a thief's, unless the node has lost data.
    pub fn is_trusted(&self, store: &Store, identity: &Identity) -> bool {
        !self.is_marked
            || is_restored(store)
            || (identity.keys.iter())
                .any(|agent| agent.recovery().is_some() || agent.has_recovered_since_start())
    }

    /// Starts the generation that release 0.2 omitted. The key changes once a secret is available.
    pub fn start_generation(&self, context: &Context, identity: &mut Identity) {
        let revocations = &identity.keys.secrets.revocations;
        // A revoked copy attaches no agent.
        if revocations.access_generation == 0
            && identity.list_agents().any(|agent| agent.is_attached())
        {
            let entry = revocations.build_access_revocation(context.io.now.wall);
            identity.keys.secrets.record_entries(WriteOwner::Background, vec![entry]);
        }
    }

    /// Without a stored secret the key cannot change, so the list would stay untrusted.
    pub fn clear_without_secret(&mut self, store: &mut Store, identity: &mut Identity) {
        if self.is_marked && identity.keys.secrets.select_secrets(None).is_ok_and(<[_]>::is_empty) {
            self.is_marked = false;
            store.delete(&INHERITED_LIST, &());
        }
    }
}
