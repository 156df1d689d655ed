//! The stored rows of the node's own agents.

use zoweave_protocol::key_log::AgentKeys;
use zoweave_protocol::settings::{MAX_MESSAGE_TTL, MAX_NOTICE_TTL};
use zoweave_protocol::{AgentId, DecryptionKey, KeyEvent, KeyState, Name, StateVersion, Timestamp};
use zoweave_runtime::{Store, Table};

use super::agent::StoredAgent;
use crate::table_ids;

/// Bounds the rows that one step reads or deletes.
const PAGE_LENGTH: usize = 4096;

pub(super) const AGENTS: Table<AgentId, StoredAgent> = Table::new(table_ids::AGENTS);
pub(super) const VERSIONS: Table<AgentId, StateVersion> = Table::new(table_ids::STATE_VERSIONS);
const LOGS: Table<(AgentId, u32), KeyEvent> = Table::new(table_ids::OWN_LOGS);
const OLD_DECRYPTION_KEYS: Table<(AgentId, u32), DecryptionKey> =
    Table::new(table_ids::OLD_DECRYPTION_KEYS);
const KEY_EXPIRIES: Table<(Timestamp, AgentId, u32), ()> = Table::new(table_ids::KEY_EXPIRIES);
/// The store has all agents that were created at this many of the former default hubs.
pub(super) const SEARCHED_HUB_COUNT: Table<(), usize> = Table::new(table_ids::SEARCHED_HUB_COUNT);

/// The keys of one agent that a copy of a node's data directory contains.
#[derive(Debug)]
pub struct StoredKeys {
    pub name: Name,
    pub key_state: KeyState,
    pub keys: AgentKeys,
    pub fence: u32,
}

/// Reads the current keys of every agent from a node's store.
pub fn read_stored_keys(store: &Store) -> Vec<StoredKeys> {
    let convert = |StoredAgent { name, key_state, keys, fence, .. }| StoredKeys {
        name,
        key_state,
        keys,
        fence,
    };
    store.scan(&AGENTS, .., usize::MAX).into_iter().map(|(_, agent)| convert(agent)).collect()
}

/// Reads at most `limit` events of an agent of this node, from the sequence number `first` on.
pub fn read_log(store: &Store, agent: AgentId, first: u32, limit: usize) -> Vec<KeyEvent> {
    (first..=u32::MAX).take(limit).map_while(|number| read_event(store, agent, number)).collect()
}

pub(super) fn read_event(store: &Store, agent: AgentId, sequence_number: u32) -> Option<KeyEvent> {
    store.get(&LOGS, &(agent, sequence_number))
}

pub(super) fn write_event(store: &mut Store, event: &KeyEvent) {
    store.put(&LOGS, &(event.agent(), event.sequence_number()), event);
}

pub(super) fn read_old_key(
    store: &Store,
    agent: AgentId,
    sequence_number: u32,
) -> Option<DecryptionKey> {
    store.get(&OLD_DECRYPTION_KEYS, &(agent, sequence_number))
}

/// Keeps a replaced key until its last notice, and an envelope sealed under that, have expired.
pub(super) fn write_old_key(
    store: &mut Store,
    (agent, sequence_number): (AgentId, u32),
    key: &DecryptionKey,
    now: Timestamp,
) {
    store.put(&OLD_DECRYPTION_KEYS, &(agent, sequence_number), key);
    let expires_at = now + MAX_NOTICE_TTL + MAX_MESSAGE_TTL;
    store.put(&KEY_EXPIRIES, &(expires_at, agent, sequence_number), &());
}

/// Deletes a page of expired keys, and returns whether more may be due.
pub(super) fn delete_expired_keys(store: &mut Store, now: Timestamp) -> bool {
    let rows = store.scan(&KEY_EXPIRIES, ..(now, AgentId::MIN, 0), PAGE_LENGTH);
    for (expiry @ (_, agent, sequence_number), ()) in &rows {
        store.delete(&OLD_DECRYPTION_KEYS, &(*agent, *sequence_number));
        store.delete(&KEY_EXPIRIES, expiry);
    }
    rows.len() == PAGE_LENGTH
}
