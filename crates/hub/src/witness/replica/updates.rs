//! Builds the updates of one frame, within a size limit.

use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::record_proof::{build_record_proofs, sign_records};
use zoweave_protocol::wire::group::AgentUpdate;
use zoweave_protocol::{AgentId, codec};
use zoweave_runtime::Store;

use super::{AgentEntry, Replica};
use crate::witness::evidence;

/// An event with its attachments takes under 512 bytes, so a page fits `TARGET_BATCH_BYTES`.
const EVENTS_PER_PAGE: usize = 512;

pub(in crate::witness) struct UpdateBatch<'a> {
    store: &'a Store,
    replica: &'a Replica,
    updates: Vec<AgentUpdate>,
    size_bytes: usize,
}

impl<'a> UpdateBatch<'a> {
    pub fn new(store: &'a Store, replica: &'a Replica) -> Self {
        Self { store, replica, updates: Vec::new(), size_bytes: 0 }
    }

    /// As [`Self::push_entry`], if the replica holds `agent`.
    pub fn push_agent(&mut self, agent: AgentId, from: u32) {
        if let Some(entry) = self.replica.get_entry(self.store, agent) {
            self.push_update(entry, from);
        }
    }

    /// Adds `entry` with its evidence, or with a page of its events from `from` on. In a full batch
    /// it gets neither, and the receiver asks for what it lacks.
    pub fn push_entry(&mut self, entry: AgentEntry, from: u32) {
        let omits_events = mutation::is_removed(Rule::LoginMarkerReplicatesWithLog);
        self.push_update(entry, if omits_events { u32::MAX } else { from });
    }

    pub fn len(&self) -> usize {
        self.updates.len()
    }

    pub fn count_events(&self) -> usize {
        self.updates.iter().map(|update| update.events.len()).sum()
    }

    pub fn is_full(&self) -> bool {
        self.size_bytes >= TARGET_BATCH_BYTES
    }

    pub fn into_updates(self) -> Vec<AgentUpdate> {
        self.updates
    }

    /// As [`Self::into_updates`], for a reply. The home hub stores no proofs, so it makes them now.
    pub fn into_proved_updates(mut self) -> Vec<AgentUpdate> {
        if let Some(home_key) = &self.replica.home_key {
            let proofs = build_record_proofs(&self.updates, &sign_records(&self.updates, home_key));
            for (update, proof) in self.updates.iter_mut().zip(proofs) {
                update.record_proof = proof;
            }
        }
        self.updates
    }

    fn push_update(&mut self, entry: AgentEntry, from: u32) {
        let limit = if entry.is_duplicitous || self.is_full() { 0 } else { EVENTS_PER_PAGE };
        let events = self.replica.read_log(self.store, &entry, from, limit);
        let AgentEntry {
            key_state,
            record,
            login_marker,
            record_proof,
            is_duplicitous,
            acting_attachment,
            ..
        } = entry;
        let (agent, tip) = (key_state.agent, key_state.tip);
        let mut update = AgentUpdate {
            events,
            record,
            login_marker,
            record_proof,
            acting_attachment,
            ..AgentUpdate::new(agent, tip)
        };
        if is_duplicitous && self.is_full() {
            // No log contains this tip, so the receiver asks again and then gets the evidence.
            update.tip.sequence_number = u32::MAX;
        } else if is_duplicitous {
            update.evidence = evidence::get_evidence(self.store, agent);
        }
        self.size_bytes += codec::compute_encoded_size(&update);
        self.updates.push(update);
    }
}
