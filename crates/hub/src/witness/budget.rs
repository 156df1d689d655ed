//! The witness's jobs within a step's budget. None of them can starve another.

use zoweave_protocol::wire::group::AgentUpdate;
use zoweave_runtime::scheduling::{Cost, Job};

/// The rounds and agent reads of the groups whose agents this hub serves.
pub(super) const PROPOSING: Job = Job("proposing");
pub(super) const COSIGNING: Job = Job("cosigning");
pub(super) const PULLING: Job = Job("pulling");
/// Passes over all agents, which nobody waits for.
pub(super) const SCANNING: Job = Job("scanning agents");

pub(super) fn compute_merge_cost(updates: &[AgentUpdate]) -> Cost {
    let event_count = updates.iter().map(|update| update.events.len()).sum();
    Cost::of_rows(4 * updates.len()) + Cost::of_signatures(event_count)
}
