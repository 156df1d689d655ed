//! Brings the access state of releases 0.1 and 0.2 up to date. Two of these need the hubs or the secret, and
//! so finish after the start.

pub(crate) mod inherited_key;
pub(crate) mod token_inventory;

use zoweave_runtime::store::Migration;

use super::access::ACCESS_RULES;
use super::entries::ENTRIES;
use crate::access_journal::{AccessChange, AccessEntry};

pub(crate) const ADD_RULE_ENTRIES: Migration = Migration {
    format_version: 2,
    name: "add_access_rule_entries",
    run_batch: |batch| {
        batch.rewrite_rows(&ACCESS_RULES, |store, subject, ((agent, sender), access)| {
            let change = AccessChange::Rule { agent, sender, access: Some(access) };
            store.put(&ENTRIES, &subject, &AccessEntry { revision: 0, change });
        })
    },
};
