//! Releases an agent whose group was restored.
//!
//! Such a group may have lost rotations, so it trusts no signing key. A node that has the rotation
//! secret vouches for its tip with an owner proof. A restored node may have lost the same rotations.
//! It vouches only after it has repeated as many as its operator allows for.
//!
//! Both may also have lost whole agents, whose names yield the same keys again. So the operator's
//! bound also applies to each agent that is created from the same secret afterwards.

use std::time::Duration;

use zoweave_protocol::wire::session::KeyProof;
use zoweave_protocol::{AgentId, OwnerTag, RotationSecret, SigningKey, parallel};
use zoweave_runtime::store::{Migration, RestoreMark};
use zoweave_runtime::{Store, Table};

use super::Identity;
use super::keys::{Keys, Phase, RecoveryCause};
use super::sessions::LOGIN_RETRY_DELAY;
use crate::links::Links;
use crate::{Context, Event, table_ids};

/// A sixteenth of the longest log, so that a mistyped bound cannot fill it.
pub(crate) const MAX_LOST_ROTATION_COUNT: u32 = 4096;

const RESTORE_MARK: RestoreMark = RestoreMark::new("key-logs");
/// The agents that have not attached since a known restore of this node, and whether each has recovered since.
const RESTORED_LOGS: Table<AgentId, bool> = Table::new(table_ids::RESTORED_LOGS);
/// The row exists from a known restore until an agent attaches at the default hub, or the operator
/// gives a bound. Meanwhile that hub's group may have lost the same agents as the node.
const UNCHECKED_RESTORE: Table<(), ()> = Table::new(table_ids::UNCHECKED_RESTORE);
/// By secret, the highest `lost_rotation_count` that an agent has repeated. The access list has a
/// copy, which survives the next restore.
const ROTATION_BOUNDS: Table<OwnerTag, u32> = Table::new(table_ids::ROTATION_BOUNDS);

pub const RESTORED_LOG_MIGRATION: Migration = Migration {
    format_version: 4,
    name: "add_recovery_flags_to_restored_logs",
    run_batch: |batch| {
        const OLD_RESTORED_LOGS: Table<AgentId, ()> = Table::new(table_ids::RESTORED_LOGS);
        batch.rewrite_rows(&OLD_RESTORED_LOGS, |store, id, ()| mark_restored_log(store, id))
    },
};

/// What an agent lacks after its hub has asked for an owner proof.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OwnerProofState {
    Available,
    MissingSecret,
    MissingRotationBound,
}

pub(super) fn apply_restore_mark(store: &mut Store, keys: &Keys) {
    if RESTORE_MARK.is_set(store) {
        RESTORE_MARK.clear(store);
        // A new federation that starts from its secrets alone also looks restored, and must work.
        if keys.iter().next().is_some() {
            mark_restore_unchecked(store);
        }
        keys.iter_all().for_each(|controller| mark_restored_log(store, controller.id()));
    }
}

fn mark_restored_log(store: &mut Store, id: AgentId) {
    store.put(&RESTORED_LOGS, &id, &false);
}

/// `is_known_stale` says that the cause of the recovery shows a restore.
pub(super) fn record_recovery(store: &mut Store, id: AgentId, is_known_stale: bool) {
    if is_known_stale || store.contains(&RESTORED_LOGS, &id) {
        store.put(&RESTORED_LOGS, &id, &true);
    }
}

pub(super) fn unmark_restored_log(store: &mut Store, id: AgentId) {
    if store.contains(&RESTORED_LOGS, &id) {
        store.delete(&RESTORED_LOGS, &id);
    }
}

pub(crate) fn raise_rotation_bound(store: &mut Store, owner_tag: OwnerTag, bound: u64) {
    let bound = bound.min(MAX_LOST_ROTATION_COUNT.into()) as u32;
    if store.get(&ROTATION_BOUNDS, &owner_tag) < Some(bound) {
        store.put(&ROTATION_BOUNDS, &owner_tag, &bound);
    }
}

pub(super) fn mark_restore_unchecked(store: &mut Store) {
    store.put(&UNCHECKED_RESTORE, &(), &());
}

pub(super) fn mark_restore_checked(store: &mut Store) {
    if store.contains(&UNCHECKED_RESTORE, &()) {
        store.delete(&UNCHECKED_RESTORE, &());
    }
}

impl Identity {
    /// Has a restored agent sign `lost_rotation_count` ordinary rotations, and one more for a new key.
    pub(crate) fn repeat_lost_rotations(
        &mut self,
        store: &Store,
        id: AgentId,
        lost_rotation_count: u32,
    ) {
        if self.may_have_lost_rotations(store, id) {
            let sequence_number = self.keys[id].latest_key_state().tip.sequence_number;
            // A repeated command counts from where the first one began.
            let (start, target) = self.rotation_targets.entry(id).or_insert((sequence_number, 0));
            *target = (*start + lost_rotation_count + 1).max(*target);
        }
    }

    /// Each repeated rotation is a recovery, so the last one sets the fence above every lost key.
    pub(super) fn continue_lost_rotations(&mut self, context: &mut Context, id: AgentId) {
        let Some(&(start, target)) = self.rotation_targets.get(&id) else { return };
        let controller = &mut self.keys[id];
        if controller.tip().sequence_number >= target {
            self.rotation_targets.swap_remove(&id);
            let (store, owner_tag) = (&mut context.io.store, controller.registration().owner_tag);
            let bound = u64::from(target - start - 1);
            raise_rotation_bound(store, owner_tag, bound);
            mark_restore_checked(store);
            context.emit(Event::RotationBoundApplied { owner_tag, bound });
            unmark_restored_log(&mut context.io.store, id);
            self.sessions.detach(context, id);
        } else if matches!(controller.phase(), Phase::Active) && controller.departure().is_none() {
            mark_restored_log(&mut context.io.store, id);
            controller.begin_recovery(RecoveryCause::DetachedRotation);
            self.take_over_agent(context, id);
        }
    }

    /// Returns the delay before the next login, unless that is the first with a proof.
    pub(super) fn handle_owner_proof_request(
        &mut self,
        context: &mut Context,
        id: AgentId,
    ) -> Option<Duration> {
        let may_be_forgotten = self.may_be_forgotten(&context.io.store, id);
        if may_be_forgotten
            && !context.io.store.contains(&UNCHECKED_RESTORE, &())
            && let Some(bound) = self.get_rotation_bound(&context.io.store, id)
        {
            self.repeat_lost_rotations(&context.io.store, id, bound);
        }
        let state = if self.may_have_lost_rotations(&context.io.store, id) {
            OwnerProofState::MissingRotationBound
        } else if self.keys.find_secret(id).is_none()
            && (self.sessions[id].presigned_owner_proof.is_none()
                || self.keys[id].tip().sequence_number > 0)
        {
            OwnerProofState::MissingSecret
        } else {
            OwnerProofState::Available
        };
        // The group cannot tell what a restored node has lost, so its tasks end now.
        if state == OwnerProofState::MissingRotationBound
            && !may_be_forgotten
            && context.io.store.get(&RESTORED_LOGS, &id) != Some(true)
        {
            self.keys[id].require_recovery(context, RecoveryCause::Stale);
        }
        let previous_state = self.sessions.replace_owner_proof_state(id, state);
        (previous_state == Some(state)).then_some(LOGIN_RETRY_DELAY)
    }

    /// Adds the proof to the next enrollment. An agent that stays attached at an acting primary
    /// during its home hub's cold start has no login there that would request it.
    /// Returns false if the node cannot give the proof, or had already enabled it.
    pub(super) fn enable_owner_proof(&mut self, store: &Store, id: AgentId) -> bool {
        let is_new = self.sessions[id].is_cleared()
            && self.sessions[id].owner_proof_state.is_none()
            && !self.may_have_lost_rotations(store, id)
            && self.keys.find_secret(id).is_some();
        if is_new {
            self.sessions.replace_owner_proof_state(id, OwnerProofState::Available);
        }
        is_new
    }

    /// A cosigner's report can precede the home hub's `NeedOwnerProof`, and so can its permit.
    pub(super) fn record_group_restore(&mut self, store: &Store, id: AgentId) {
        if self.may_have_lost_rotations(store, id) && self.keys[id].departure().is_none() {
            self.sessions.replace_owner_proof_state(id, OwnerProofState::MissingRotationBound);
        }
    }

    /// Returns the key for an owner proof, if the hub has asked for one and the node can give it.
    pub(super) fn derive_owner_key(&mut self, store: &Store, id: AgentId) -> Option<SigningKey> {
        self.sessions[id].owner_proof_state.filter(|_| !self.may_have_lost_rotations(store, id))?;
        self.derive_next_key(id)
    }

    fn derive_next_key(&mut self, id: AgentId) -> Option<SigningKey> {
        let secret = self.keys.find_secret(id)?;
        let controller = &self.keys[id];
        Some(secret.derive_rotation_key(controller.name(), controller.tip().sequence_number + 1))
    }

    /// Shows that this process has the rotation secret. Unlike an owner proof, it vouches for no tip.
    pub(super) fn sign_successor_proof(
        &mut self,
        context: &Context,
        id: AgentId,
    ) -> Option<KeyProof> {
        let tip = self.keys.get(id)?.tip();
        let binding = KeyProof::derive_successor_binding(context.process_id);
        Some(KeyProof::new(&self.derive_next_key(id)?, binding, id, tip))
    }

    /// Lets new agents attach after the request that has supplied their `secret` has ended. Unlike the
    /// key that signs it, such a proof cannot extend a log.
    pub(crate) fn presign_owner_proofs(
        &mut self,
        context: &Context,
        secret: &RotationSecret,
        ids: &[AgentId],
    ) {
        let binding = KeyProof::derive_process_binding(context.process_id);
        let agents = Vec::from_iter(
            (ids.iter().filter_map(|&id| self.keys.get(id)))
                .map(|controller| (controller.id(), controller.name(), controller.tip())),
        );
        let proofs = parallel::map(&agents, |&(id, name, tip)| {
            let key = secret.derive_rotation_key(name, tip.sequence_number + 1);
            (id, KeyProof::new(&key, binding, id, tip))
        });
        for (id, proof) in proofs {
            self.sessions.set_presigned_owner_proof(id, proof);
        }
    }

    /// Only the home hub gets the proof, since it is valid on any link that names this process.
    pub(super) fn find_presigned_owner_proof(
        &self,
        store: &Store,
        links: &Links,
        id: AgentId,
    ) -> Option<KeyProof> {
        let (session, state) = (&self.sessions[id], self.keys[id].latest_key_state());
        let proof = session.owner_proof_state.and(session.presigned_owner_proof.as_deref())?;
        links.get_home_link(state.home_hub)?;
        (state.tip.sequence_number == 0 && !self.may_have_lost_rotations(store, id))
            .then_some(*proof)
    }

    /// Whether both the node and its group may have lost events. Only an ordinary one cannot fork then.
    pub(super) fn is_log_incomplete(&self, store: &Store, id: AgentId) -> bool {
        (self.sessions[id].owner_proof_state.is_some() || self.rotation_targets.contains_key(&id))
            && self.may_have_lost_rotations(store, id)
    }

    fn may_have_lost_rotations(&self, store: &Store, id: AgentId) -> bool {
        store.contains(&RESTORED_LOGS, &id)
            || self.keys[id].is_known_stale()
            || self.may_be_forgotten(store, id)
    }

    /// Whether a new agent may repeat one that both the node and its group have lost.
    fn may_be_forgotten(&self, store: &Store, id: AgentId) -> bool {
        self.keys[id].tip().sequence_number == 0
            && !self.keys.is_sub_agent(id)
            && !self.sessions.describe_state(&self.keys[id]).has_attached
            && (store.contains(&UNCHECKED_RESTORE, &())
                || self.get_rotation_bound(store, id).is_some())
    }

    fn get_rotation_bound(&self, store: &Store, id: AgentId) -> Option<u32> {
        store.get(&ROTATION_BOUNDS, &self.keys[id].registration().owner_tag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_log_of_format_3_has_not_recovered() {
        let mut store = Store::in_memory();
        store.put(&Table::<AgentId, ()>::new(table_ids::RESTORED_LOGS), &AgentId::MIN, &());
        RESTORED_LOG_MIGRATION.run_to_completion(&mut store);
        assert_eq!(store.get(&RESTORED_LOGS, &AgentId::MIN), Some(false));
    }
}
