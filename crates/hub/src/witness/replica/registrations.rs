//! Indexes every group's agents by the owner tag of their registration.

use std::ops::Bound;

use zoweave_protocol::wire::lookup::RegistrationPage;
use zoweave_protocol::wire::session::{AgentSetDigest, MAX_BATCH_LENGTH, RegisteredAgent};
use zoweave_protocol::{AgentId, HubId, OwnerTag};
use zoweave_runtime::store::Migration;
use zoweave_runtime::{Store, Table};

use super::{AgentEntry, ENTRIES, EVENTS, GROUPS, GroupNumber, Replica};
use crate::table_ids;

const REGISTRATIONS: Table<(GroupNumber, OwnerTag, AgentId), ()> =
    Table::new(table_ids::GROUP_REGISTRATIONS);
/// Each restart of a node compares its agents with these, which would otherwise take a scan of them all.
const DIGESTS: Table<(GroupNumber, OwnerTag), AgentSetDigest> =
    Table::new(table_ids::REGISTRATION_DIGESTS);
/// Covers only the hub's own group.
const FORMAT_TWO_REGISTRATIONS: Table<(OwnerTag, AgentId), ()> =
    Table::new(table_ids::REGISTRATIONS);

/// The index row, the entry, the inception, and their encoding.
const READS_PER_LISTED_AGENT: usize = 4;

/// It reads the current type of the entries, and so follows their migrations.
pub const REGISTRATION_MIGRATION: Migration = Migration {
    format_version: 3,
    name: "index_registrations_by_group",
    run_batch: |batch| {
        batch.rewrite_rows(&ENTRIES, |store, (group, agent), entry| {
            if let Some(owner_tag) = entry.get_owner_tag() {
                store.delete(&FORMAT_TWO_REGISTRATIONS, &(owner_tag, agent));
                store.put(&REGISTRATIONS, &(group, owner_tag, agent), &());
            }
        })
    },
};

pub const REGISTRATION_DIGEST_MIGRATION: Migration = Migration {
    format_version: 4,
    name: "add_registration_digests",
    run_batch: |batch| {
        batch.rewrite_rows(&REGISTRATIONS, |store, key, ()| toggle_in_digest(store, key))
    },
};

/// Returns the agents above `after` that `owner_tag` has in the group of `home`, and the number of
/// reads. The first page is empty if `known_agents` covers exactly all of them.
pub fn read_registrations(
    store: &Store,
    (home, owner_tag): (HubId, OwnerTag),
    after: Option<AgentId>,
    known_agents: AgentSetDigest,
) -> (RegistrationPage, usize) {
    let Some(group) = store.get(&GROUPS, &home).map(|row| row.number) else {
        return (RegistrationPage::default(), 1);
    };
    if after.is_none()
        && known_agents == store.get(&DIGESTS, &(group, owner_tag)).unwrap_or_default()
    {
        return (RegistrationPage::default(), 2);
    }
    let start = after.map_or(Bound::Included(AgentId::MIN), Bound::Excluded);
    let build_key = |agent| (group, owner_tag, agent);
    let range = (start.map(build_key), Bound::Included(build_key(AgentId::MAX)));
    let rows = store.scan(&REGISTRATIONS, range, MAX_BATCH_LENGTH);
    let ids = rows.iter().map(|&((_, _, agent), ())| agent);
    let describe_agent = |agent| {
        let registration = store.get(&ENTRIES, &(group, agent))?.record.registration?;
        Some(RegisteredAgent { inception: store.get(&EVENTS, &(group, agent, 0))?, registration })
    };
    let next = ids.clone().nth(MAX_BATCH_LENGTH - 1);
    let agents: Vec<_> = ids.filter_map(describe_agent).collect();
    let read_count = 2 + READS_PER_LISTED_AGENT * agents.len();
    (RegistrationPage { agents, next }, read_count)
}

/// Returns whether any group in `store` has a registration of `agent`. It reads all entries.
pub fn has_stored_registration(store: &Store, agent: AgentId) -> bool {
    let entries = store.scan(&ENTRIES, .., usize::MAX);
    entries.iter().any(|((_, id), entry)| *id == agent && entry.record.registration.is_some())
}

impl Replica {
    /// `entry` had `old_tag` before its record changed.
    pub(super) fn index_registration(
        &self,
        store: &mut Store,
        entry: &AgentEntry,
        old_tag: Option<OwnerTag>,
    ) {
        let build_key = |tag| (self.row.number, tag, entry.key_state.agent);
        if entry.get_owner_tag() != old_tag {
            if let Some(key) = old_tag.map(build_key)
                && store.contains(&REGISTRATIONS, &key)
            {
                store.delete(&REGISTRATIONS, &key);
                toggle_in_digest(store, key);
            }
            if let Some(key) = entry.get_owner_tag().map(build_key)
                && !store.contains(&REGISTRATIONS, &key)
            {
                store.put(&REGISTRATIONS, &key, &());
                toggle_in_digest(store, key);
            }
        }
    }
}

fn toggle_in_digest(
    store: &mut Store,
    (group, owner_tag, agent): (GroupNumber, OwnerTag, AgentId),
) {
    let key = (group, owner_tag);
    let digest = store.get(&DIGESTS, &key).unwrap_or_default().toggle_agent(agent);
    match digest == AgentSetDigest::default() {
        true => store.delete(&DIGESTS, &key),
        false => store.put(&DIGESTS, &key, &digest),
    }
}

impl AgentEntry {
    pub(super) fn get_owner_tag(&self) -> Option<OwnerTag> {
        Some(self.record.registration.as_ref()?.owner_tag)
    }
}
