//! Reads the session logs in a hub's store without loading them. The simulator checks them after each sync.

use zoweave_protocol::session_log::LoggedClaim;
use zoweave_protocol::wire::feed::{LogState, SessionSummary};
use zoweave_protocol::{AgentId, HubId, Timestamp};
use zoweave_runtime::Store;

use super::log::{CLAIMS, HEADERS, HEADS};

/// An entry without its claims.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StoredHead {
    pub summary: SessionSummary,
    pub horizon: Timestamp,
    pub claim_count: u32,
}

/// Returns the home hub and the state of each log.
pub fn read_log_states(store: &Store) -> Vec<(HubId, LogState)> {
    let headers = store.scan(&HEADERS, .., usize::MAX).into_iter();
    headers.map(|(home, header)| (home, header.state)).collect()
}

pub fn read_log_heads(store: &Store, home: HubId) -> Vec<(AgentId, StoredHead)> {
    let heads = store.scan_prefix(&HEADS, &home, usize::MAX).into_iter();
    heads.map(|((_, agent), head)| (agent, head.describe())).collect()
}

pub fn read_log_claims(store: &Store, home: HubId, agent: AgentId) -> Vec<LoggedClaim> {
    let range = (home, agent, Timestamp(0), 0)..=(home, agent, Timestamp(u64::MAX), u64::MAX);
    store.scan(&CLAIMS, range, usize::MAX).into_iter().flat_map(|(_, row)| row.claims).collect()
}
