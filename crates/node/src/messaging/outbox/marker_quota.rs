//! Bounds the optional markers in an agent's session log entry, where they displace claims.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{AgentId, Timestamp};
use zoweave_runtime::{Store, Table};

use crate::messaging::services::Services;
use crate::table_ids;

/// For each agent and [`MarkerKind`].
const MAX_MARKER_COUNT: u32 = 1024;
const EXPIRY_GRANULARITY_MS: u64 = 3_600_000;

/// The number of reported markers, by their kind and their rounded expiry.
const MARKER_COUNTS: Table<AgentId, BTreeMap<MarkerKind, BTreeMap<Timestamp, u32>>> =
    Table::new(table_ids::MARKER_COUNTS);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MarkerKind {
    Release,
    OpenedTask,
    VerifiedExpiry,
}

/// Counts one marker until `expires_at`. Returns false if the quota of `kind` is exhausted.
pub fn try_charge_marker(
    services: &mut Services,
    agent: AgentId,
    kind: MarkerKind,
    expires_at: Timestamp,
) -> bool {
    let mut row = services.store().get(&MARKER_COUNTS, &agent).unwrap_or_default();
    let counts = row.entry(kind).or_default();
    counts.retain(|expiry, _| *expiry > services.steady_time());
    let has_quota = counts.values().sum::<u32>() < MAX_MARKER_COUNT;
    if has_quota {
        *counts.entry(round_up_expiry(expires_at)).or_default() += 1;
        services.store_mut().put(&MARKER_COUNTS, &agent, &row);
    }
    has_quota
}

pub fn delete_counts(store: &mut Store, agent: AgentId) {
    store.delete(&MARKER_COUNTS, &agent);
}

pub fn round_up_expiry(expires_at: Timestamp) -> Timestamp {
    Timestamp(expires_at.0.next_multiple_of(EXPIRY_GRANULARITY_MS))
}
