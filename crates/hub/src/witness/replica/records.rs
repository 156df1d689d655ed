//! Merges agents' records and login markers. Only the home hub writes them, and it signs them. An
//! acting primary's attachment is a separate value, until the home hub writes it into the record.

use std::sync::Arc;

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::record_proof::{RecordProof, RecordProofs, build_record_proofs};
use zoweave_protocol::wire::group::{AgentUpdate, GroupCounters};
use zoweave_protocol::{
    AgentId, AgentRecord, Attachment, Federation, InvitationId, ProcessId, Signature, View,
};
use zoweave_runtime::Store;

use super::{AgentEntry, Replica};
use crate::Context;

impl Replica {
    pub fn verify_record_proofs(&mut self, updates: &[AgentUpdate]) -> RecordProofs {
        match mutation::is_removed(Rule::MembersVerifyRecords) {
            true => updates.iter().map(|update| update.record_proof.clone()).collect(),
            false => self.record_verifier.verify_proofs(updates),
        }
    }

    /// Writes to an entry of the hub's own group, and takes over any acting primary's attachment.
    pub fn merge_record(
        &mut self,
        store: &mut Store,
        stored: AgentEntry,
        record: &AgentRecord,
        login_marker: u64,
    ) {
        let mut entry = stored.clone();
        self.apply_own_record(store, &mut entry, record, login_marker);
        if let Some(acting) = entry.acting_attachment.take() {
            let mut attachment = acting.attachment;
            // In the record it would pass for this hub's own, which any primary resumes.
            if View::is_home_number(attachment.epoch.view_number)
                && attachment.final_version.is_none()
                && Some(attachment.rank()) > entry.record.attachment.map(Attachment::rank)
            {
                attachment.process_id = ProcessId::MAX;
            }
            entry.record.merge(&attachment.into());
        }
        self.put_entry(store, Some(&stored), &entry);
    }

    /// Merges the records of a proposal whose logs are stored.
    pub fn merge_proposed_records(
        &mut self,
        context: &mut Context,
        updates: &[AgentUpdate],
        home_signatures: &[Signature],
    ) {
        let store = &mut context.io.store;
        let mut proofs = build_record_proofs(updates, home_signatures).into_iter();
        for update in updates {
            let proof = proofs.next().flatten();
            if let Some(stored) = self.get_entry(store, update.agent)
                && self.contains_tip(store, &stored, update.tip)
            {
                let mut entry = stored.clone();
                self.apply_update(store, context.federation, &mut entry, update, proof);
                self.put_entry(store, Some(&stored), &entry);
            }
        }
    }

    /// If `agent` has moved from this hub to the home hub of `other`, takes over its attachment
    /// there. A node that is restored to the middle of the move is then known to be stale.
    pub(super) fn copy_later_attachment(
        &mut self,
        store: &mut Store,
        other: &Self,
        agent: AgentId,
    ) {
        if self.home_key.is_some()
            && let Some(entry) = self.get_entry(store, agent)
            && entry.key_state.home_hub == other.group.home
            && let Some(attachment) =
                other.get_entry(store, agent).and_then(|entry| entry.attachment())
            // These bounds keep the other hub's record from having an effect after a move back.
            && attachment.epoch.move_count == entry.key_state.move_count
            && attachment.sequence_number <= entry.key_state.tip.sequence_number
        {
            // The other hub must not choose whose share of this group's broadcast the agent uses.
            let invitation =
                entry.record.attachment.map_or(InvitationId::MIN, |own| own.invitation);
            self.merge_record(store, entry, &Attachment { invitation, ..attachment }.into(), 0);
        }
    }

    /// Merges the record and the acting attachment of `update` into `entry`, for the caller to store.
    /// `proof` is present if the record is authentic.
    pub(super) fn apply_update(
        &mut self,
        store: &mut Store,
        federation: &Federation,
        entry: &mut AgentEntry,
        update: &AgentUpdate,
        proof: Option<Arc<RecordProof>>,
    ) {
        if let Some(proof) = proof {
            self.apply_received_record(store, entry, update, proof);
            let rank = entry.record.attachment.map(Attachment::rank);
            entry.acting_attachment.take_if(|acting| Some(acting.attachment.rank()) <= rank);
        }
        let Some(attachment) = update.acting_attachment.as_ref().map(|acting| acting.attachment)
        else {
            return;
        };
        // Within these bounds, the next view can replace whatever a dishonest primary wrote.
        let is_within_log = attachment.epoch.move_count <= entry.key_state.move_count
            && attachment.sequence_number < entry.log_length()
            && attachment.fence <= entry.log_length();
        if is_within_log
            && !entry.is_duplicitous
            && Some(attachment.rank()) > entry.attachment().map(Attachment::rank)
            && self.acting_verifier.verify_attachment(update, federation)
        {
            entry.acting_attachment.clone_from(&update.acting_attachment);
        }
    }

    /// Merges the authentic record of `update` into `entry`, for the caller to store.
    ///
    /// A cosigner could not prove a combination of two records, so it keeps the later one as a whole.
    /// That loses nothing witnessed: a registration and a marker are written only with a new epoch.
    fn apply_received_record(
        &mut self,
        store: &mut Store,
        entry: &mut AgentEntry,
        update: &AgentUpdate,
        proof: Arc<RecordProof>,
    ) {
        if self.home_key.is_some() {
            self.apply_own_record(store, entry, &update.record, update.login_marker);
        } else if !entry.is_duplicitous
            && (entry.record_proof.is_none()
                || (update.record.rank(), update.login_marker)
                    > (entry.record.rank(), entry.login_marker))
        {
            let old_tag = entry.get_owner_tag();
            entry.record.clone_from(&update.record);
            self.index_registration(store, entry, old_tag);
            entry.login_marker = update.login_marker;
            entry.record_proof = Some(proof);
        }
    }

    /// Updates an entry of the hub's own group, for the caller to store.
    fn apply_own_record(
        &mut self,
        store: &mut Store,
        entry: &mut AgentEntry,
        record: &AgentRecord,
        login_marker: u64,
    ) {
        if entry.is_duplicitous {
            return;
        }
        let old_tag = entry.get_owner_tag();
        entry.record.merge(record);
        self.index_registration(store, entry, old_tag);
        if login_marker > entry.login_marker {
            entry.login_marker = login_marker;
            // A marker proves that a cold start with its number took place.
            let counters = GroupCounters { cold_start_number: login_marker, ..self.counters() };
            self.merge_counters(store, counters);
        }
    }
}
