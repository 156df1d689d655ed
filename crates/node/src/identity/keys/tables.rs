//! The stored rows of the node's own agents.

use serde::{Deserialize, Serialize};
use zoweave_protocol::key_log::AgentKeys;
use zoweave_protocol::settings::{MAX_MESSAGE_TTL, MAX_NOTICE_TTL};
use zoweave_protocol::{
    AgentId, DecryptionKey, HubId, KeyEvent, KeyState, Name, OwnerTag, Registration, Timestamp,
};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Io, Store, Table};

use super::RecoveryCause;
use super::departure::Departure;
use super::sub_agents::is_sub_agent;
use crate::{Reply, table_ids};

pub(in crate::identity) const AGENTS: Table<AgentId, (StoredAgent, StoredPhase)> =
    Table::new(table_ids::AGENTS);
/// For an agent that has moved: the sequence number of its latest listed registration, and the hub
/// whose group listed it.
pub(super) const LISTING_HUBS: Table<AgentId, (u32, HubId)> = Table::new(table_ids::LISTING_HUBS);
/// The last sequence number and the home hub of a verified log with a move that the journal lacks.
pub(super) const FOREIGN_MOVES: Table<AgentId, (u32, HubId)> = Table::new(table_ids::FOREIGN_MOVES);
pub(crate) const LOGS: Table<(AgentId, u32), KeyEvent> = Table::new(table_ids::OWN_LOGS);
const OLD_DECRYPTION_KEYS: Table<(AgentId, u32), DecryptionKey> =
    Table::new(table_ids::OLD_DECRYPTION_KEYS);
/// In run time, which no wrong wall clock advances.
const KEY_EXPIRIES: Table<(Timestamp, AgentId, u32), ()> = Table::new(table_ids::KEY_EXPIRIES);

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::identity) struct StoredAgent {
    pub name: Name,
    pub key_state: KeyState,
    pub keys: AgentKeys,
    pub fence: u32,
    pub registration: Registration,
    /// Whether the home hub has acknowledged the tip. Until then each login carries the event.
    pub is_acknowledged: bool,
    pub departure: Option<Departure>,
}

/// What a restart keeps of a [`Phase`](super::Phase). The key state shows a retirement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::identity) enum StoredPhase {
    Active,
    MustRecover(RecoveryCause),
    Conflict,
    Duplicitous,
}

/// The keys of one agent that a copy of a node's data directory contains.
#[derive(Debug)]
pub struct StoredKeys {
    pub name: Name,
    pub key_state: KeyState,
    pub keys: AgentKeys,
    pub fence: u32,
    pub owner_tag: OwnerTag,
}

/// Reads the current keys of every agent but the sub-agents from a node's store.
pub fn read_stored_keys(store: &Store) -> Vec<StoredKeys> {
    let convert = |StoredAgent { name, key_state, keys, fence, registration, .. }| StoredKeys {
        name,
        key_state,
        keys,
        fence,
        owner_tag: registration.owner_tag,
    };
    let rows = store.scan(&AGENTS, .., usize::MAX).into_iter();
    rows.filter(|(id, _)| !is_sub_agent(store, *id)).map(|(_, (agent, _))| convert(agent)).collect()
}

/// Whether `store`, which may be a hub's, belongs to a node with agents.
pub fn has_own_logs(store: &Store) -> bool {
    !store.scan(&LOGS, .., 1).is_empty()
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

pub(super) fn delete_agent(store: &mut Store, agent: AgentId, last_sequence_number: u32) {
    store.delete(&AGENTS, &agent);
    (0..=last_sequence_number).for_each(|number| store.delete(&LOGS, &(agent, number)));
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

/// Returns false if the step's budget ends before all expired keys are deleted.
pub fn delete_expired_keys(io: &mut Io<Reply>) -> bool {
    let (mut start, end) =
        ((Timestamp(0), AgentId::MIN, 0), (io.clock.run_time(), AgentId::MIN, 0));
    while let Some((expiry, ())) = io.store.scan(&KEY_EXPIRIES, start..end, 1).pop() {
        if !io.budget.try_charge(Job("deletion of old keys"), Cost::of_rows(3)) {
            return false;
        }
        let (_, agent, sequence_number) = expiry;
        io.store.delete(&OLD_DECRYPTION_KEYS, &(agent, sequence_number));
        io.store.delete(&KEY_EXPIRIES, &expiry);
        start = expiry;
    }
    true
}
