//! Reads the session logs on the hubs' disks after each sync, so that no check relies on an acknowledgement.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_hub::{StoredHead, read_log_claims, read_log_heads, read_log_states};
use zoweave_protocol::session_log::{ClaimKind, LoggedClaim};
use zoweave_protocol::wire::feed::LogState;
use zoweave_protocol::{AgentId, HubId};
use zoweave_runtime::Store;

/// How the durable log of one group differs from its previous state at the same hub.
#[derive(Debug, Clone)]
pub struct LogChange {
    pub home: HubId,
    pub state: LogState,
    pub entries: Vec<EntryChange>,
}

#[derive(Debug, Clone)]
pub struct EntryChange {
    pub agent: AgentId,
    /// Absent if the entry was deleted.
    pub head: Option<StoredHead>,
    pub added_digests: Vec<[u8; 16]>,
    pub removed_digests: Vec<[u8; 16]>,
    /// All that the entry has now.
    pub watermarks: Vec<LoggedClaim>,
}

/// Follows one hub's disk, across restarts and restores.
#[derive(Default)]
pub(crate) struct DiskMonitor {
    logs: BTreeMap<HubId, KnownLog>,
}

#[derive(Default)]
struct KnownLog {
    state: LogState,
    entries: BTreeMap<AgentId, (StoredHead, BTreeSet<[u8; 16]>)>,
}

impl DiskMonitor {
    /// Unless the disk `is_restored`, a clean log at an unchanged position is not read again.
    pub fn inspect_store(&mut self, store: &Store, is_restored: bool) -> Vec<LogChange> {
        let mut states =
            BTreeMap::from_iter(self.logs.keys().map(|&home| (home, LogState::default())));
        states.extend(read_log_states(store));
        let changes = states.into_iter().filter_map(|(home, state)| {
            let log = self.logs.entry(home).or_default();
            let has_changed = std::mem::replace(&mut log.state, state) != state;
            (has_changed || state.is_dirty || is_restored).then_some(())?;
            let entries = log.compare_entries(store, home, is_restored);
            (has_changed || !entries.is_empty()).then_some(LogChange { home, state, entries })
        });
        changes.collect()
    }
}

impl KnownLog {
    fn compare_entries(
        &mut self,
        store: &Store,
        home: HubId,
        is_restored: bool,
    ) -> Vec<EntryChange> {
        let mut heads = BTreeMap::from_iter(self.entries.keys().map(|&agent| (agent, None)));
        heads.extend(
            read_log_heads(store, home).into_iter().map(|(agent, head)| (agent, Some(head))),
        );
        heads.retain(|agent, head| {
            is_restored || *head != self.entries.get(agent).map(|entry| entry.0)
        });
        let changes = heads.into_iter().map(|(agent, head)| {
            let (_, old) = self.entries.remove(&agent).unwrap_or_default();
            let (watermarks, claims): (Vec<_>, Vec<_>) = (read_log_claims(store, home, agent)
                .into_iter())
            .partition(|claim| claim.kind() == ClaimKind::Watermark);
            let new = BTreeSet::from_iter(claims.iter().map(|claim| claim.digest));
            let added_digests = new.difference(&old).copied().collect();
            let removed_digests = old.difference(&new).copied().collect();
            self.entries.extend(head.map(|head| (agent, (head, new))));
            EntryChange { agent, head, added_digests, removed_digests, watermarks }
        });
        changes.collect()
    }
}
