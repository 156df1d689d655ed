//! Reads the access list that the node's lost store may have written under an agent's keys.
//!
//! A node that has never had its rotation secret derives its access key from the current keys of its
//! agent with the lowest id. That agent cannot rotate meanwhile, so its recovery replaces those keys.

use zoweave_protocol::AgentId;
use zoweave_protocol::key_log::AgentKeys;
use zoweave_protocol::wire::access::AccessKey;
use zoweave_runtime::{Store, Table};

use super::entries::has_entry;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::{read_stored_keys, table_ids};

/// The lowest id of a recovered agent, and the key of its list until that has been read.
const AGENT_LIST: Table<(), (AgentId, Option<AccessKey>)> =
    Table::new(table_ids::AGENT_ACCESS_LIST);

/// Returns the access key of a node without a rotation secret.
pub(super) fn derive_agent_key(store: &Store) -> Option<AccessKey> {
    let agents = read_stored_keys(store).into_iter();
    // A retired agent never recovers.
    let agent = agents
        .min_by_key(|agent| (agent.key_state.next_key_digest.is_none(), agent.key_state.agent))?;
    Some(AccessKey::derive_from_agent_keys(&agent.keys))
}

/// Schedules a read of the list of `keys`, which the recovery of `agent` replaces.
pub(crate) fn record_recovered_keys(store: &mut Store, agent: AgentId, keys: &AgentKeys) {
    if store.get(&AGENT_LIST, &()).is_none_or(|(lowest_id, _)| agent < lowest_id) {
        store.put(&AGENT_LIST, &(), &(agent, Some(AccessKey::derive_from_agent_keys(keys))));
    }
}

/// Returns the key of the list that has yet to be read.
pub(super) fn load_unread_key(store: &Store) -> Option<AccessKey> {
    store.get(&AGENT_LIST, &())?.1
}

/// Returns the `entries` of the list of `key`, unless that is revoked.
pub(super) fn finish_read(
    store: &mut Store,
    key: &AccessKey,
    entries: Vec<AccessEntry>,
) -> Option<Vec<AccessEntry>> {
    let (agent, _) = store.get(&AGENT_LIST, &())?;
    store.put(&AGENT_LIST, &(), &(agent, None));
    let revocation = AccessChange::RevokedList(key.derive_list_id());
    let is_revoked =
        has_entry(store, &revocation) || entries.iter().any(|entry| entry.change == revocation);
    (!is_revoked).then_some(entries)
}
