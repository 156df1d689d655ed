//! Duplicity evidence. A hub keeps one piece per agent for ever, also for agents of other groups.

use std::ops::Bound;

use zoweave_protocol::key_log::Evidence;
use zoweave_protocol::{AgentId, AlertKind};
use zoweave_runtime::{Store, Table};

use crate::{Context, Event, table_ids};

const EVIDENCE: Table<AgentId, Evidence> = Table::new(table_ids::EVIDENCE);

/// Stores verified evidence, and returns whether it is the first for its agent.
pub(super) fn store_evidence(context: &mut Context, evidence: Evidence) -> bool {
    let agent = evidence.agent();
    if has_evidence(&context.io.store, agent) {
        return false;
    }
    context.io.store.put(&EVIDENCE, &agent, &evidence);
    let [first, second] = evidence.branches().each_ref().map(|event| event.tip());
    let detail = format!("the key log has two valid conflicting events, {first} and {second}");
    context.raise_alert(AlertKind::Duplicity, Some(agent), detail);
    context.emit(Event::DuplicityFound { evidence });
    true
}

pub(super) fn has_evidence(store: &Store, agent: AgentId) -> bool {
    store.contains(&EVIDENCE, &agent)
}

pub(super) fn get_evidence(store: &Store, agent: AgentId) -> Option<Evidence> {
    store.get(&EVIDENCE, &agent)
}

pub(super) fn list_evidence(store: &Store, after: Option<AgentId>, limit: usize) -> Vec<Evidence> {
    let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
    store.scan(&EVIDENCE, range, limit).into_iter().map(|(_, evidence)| evidence).collect()
}
