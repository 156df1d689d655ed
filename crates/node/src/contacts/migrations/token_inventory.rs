//! Finds the named tokens that release 0.1 revoked, which only deleted their files.
//!
//! Each migration from store format 1 lists the node's tokens. A token that the first such inventory
//! lacks has come back with a restored directory.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::Digest;
use zoweave_runtime::Table;
use zoweave_runtime::store::Migration;

use crate::access_journal::{AccessChange, AccessEntry};
use crate::identity::keys::LOGS;
use crate::{Context, table_ids};

/// Has a row from the migration until the node has created its inventory.
const PENDING_INVENTORY: Table<(), ()> = Table::new(table_ids::PENDING_TOKEN_INVENTORY);

pub(crate) const REQUEST_TOKEN_INVENTORY: Migration = Migration {
    format_version: 2,
    name: "request_token_inventory",
    run_batch: |batch| {
        batch.rewrite_rows(&LOGS, |store, _, _| store.put(&PENDING_INVENTORY, &(), &()))
    },
};

#[derive(Default)]
pub(in crate::contacts) struct TokenInventories {
    /// By the inventory's creation time.
    inventories: BTreeMap<u64, Inventory>,
    /// The digests of this directory's tokens from before release 0.3.
    legacy_tokens: Vec<Digest>,
}

#[derive(Default)]
struct Inventory {
    token_count: Option<u64>,
    fingerprints: BTreeSet<Digest>,
}

impl TokenInventories {
    pub fn index_entry(&mut self, entry: &AccessEntry) {
        match entry.change {
            AccessChange::TokenInventory { created_at, token_count } => {
                self.inventories.entry(created_at).or_default().token_count = Some(token_count);
            }
            AccessChange::InventoryItem { created_at, fingerprint } => {
                self.inventories.entry(created_at).or_default().fingerprints.insert(fingerprint);
            }
            _ => {}
        }
    }

    /// Returns the entries of a new inventory after a migration. The stored entries must be indexed.
    pub fn load_tokens(&mut self, context: &mut Context) -> Vec<AccessEntry> {
        let is_pending = context.io.store.contains(&PENDING_INVENTORY, &());
        if is_pending || !self.inventories.is_empty() {
            match context.config.access_journal.list_legacy_tokens() {
                Ok(digests) => self.legacy_tokens = digests,
                Err(error) => {
                    tracing::error!(%error, "cannot check for tokens that release 0.1 revoked");
                    return Vec::new();
                }
            }
        }
        if !is_pending {
            return Vec::new();
        }
        context.io.store.delete(&PENDING_INVENTORY, &());
        build_inventory(context.io.now.wall.0, &self.legacy_tokens)
    }

    /// Returns each token once that only a later inventory has. The first must be complete.
    pub fn take_revocations(&mut self) -> Vec<AccessEntry> {
        let first = (self.inventories.values().next())
            .filter(|first| first.token_count == Some(first.fingerprints.len() as u64));
        let Some(first) = first else { return Vec::new() };
        let is_revoked = |digest: &mut Digest| {
            let fingerprint = compute_fingerprint(digest);
            !first.fingerprints.contains(&fingerprint)
                && self.inventories.values().any(|later| later.fingerprints.contains(&fingerprint))
        };
        (self.legacy_tokens.extract_if(.., is_revoked))
            .map(|digest| AccessEntry { revision: 0, change: AccessChange::RevokedToken(digest) })
            .collect()
    }
}

fn build_inventory(created_at: u64, digests: &[Digest]) -> Vec<AccessEntry> {
    let fingerprints = BTreeSet::from_iter(digests.iter().map(compute_fingerprint));
    let token_count = fingerprints.len() as u64;
    (fingerprints.into_iter())
        .map(|fingerprint| AccessChange::InventoryItem { created_at, fingerprint })
        .chain([AccessChange::TokenInventory { created_at, token_count }])
        .map(|change| AccessEntry { revision: 0, change })
        .collect()
}

/// With `digest` itself, the holder of a former access key could revoke the token.
fn compute_fingerprint(digest: &Digest) -> Digest {
    Digest::hash_bytes(&digest.0)
}
