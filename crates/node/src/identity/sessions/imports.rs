//! What a recovered agent knows of the claims that its store lacks.
//!
//! The hub attaches a recovered agent only once it has imported its entry from the session log. The
//! recovery's rotation has ended the last epoch by then, so the entry is final.

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::session_log::{ClaimKind, ClaimPosition, LoggedClaim, SessionEntry};
use zoweave_protocol::settings::{MAX_MESSAGE_TTL, MAX_NOTICE_TTL};
use zoweave_protocol::wire::session::NodeState;
use zoweave_protocol::{AgentId, AlertKind, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::Migration;
use zoweave_runtime::{Io, Store, Table};

use super::Sessions;
use super::send_records::store_imported_pages;
use crate::identity::keys::{AGENTS, Controller};
use crate::{Context, Reply, table_ids};

const IMPORTS: Table<AgentId, Import> = Table::new(table_ids::IMPORTS);
/// The claims and the watermarks, by their digests.
const IMPORTED_CLAIMS: Table<(AgentId, [u8; 16]), ImportedClaim> =
    Table::new(table_ids::IMPORTED_CLAIMS);
/// The rows of formats 2 and 3 end before `watermark_horizon` and `position`.
const OLD_IMPORTS: Table<AgentId, OldImport> = Table::new(table_ids::IMPORTS);
const OLD_IMPORTED_CLAIMS: Table<(AgentId, [u8; 16]), (Timestamp, bool)> =
    Table::new(table_ids::IMPORTED_CLAIMS);
const IMPORT_JOB: Job = Job("imported claims");

/// No recovery of format 1 knew which messages had been claimed.
pub const MAIL_FENCES: Migration = Migration {
    format_version: 2,
    name: "mail_fences",
    run_batch: |batch| {
        batch.rewrite_rows(&AGENTS, |store, id, (agent, _)| {
            if let fence @ 1.. = agent.fence {
                store.put(&OLD_IMPORTS, &id, &(fence, fence, None, Timestamp(0), None, false));
            }
        })
    },
};

pub const ADD_WATERMARK_HORIZONS: Migration = Migration {
    format_version: 4,
    name: "watermark_horizons",
    run_batch: |batch| {
        const EXTENDED_IMPORTS: Table<AgentId, (OldImport, Timestamp)> =
            Table::new(table_ids::IMPORTS);
        batch.rewrite_rows(&OLD_IMPORTS, |store, id, old| {
            store.put(&EXTENDED_IMPORTS, &id, &(old, Timestamp(0)));
        })
    },
};

pub const ADD_IMPORTED_POSITIONS: Migration = Migration {
    format_version: 4,
    name: "imported_positions",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_IMPORTED_CLAIMS, |store, key, (expires_at, is_delivered)| {
            store.put(
                &IMPORTED_CLAIMS,
                &key,
                &ImportedClaim { expires_at, is_delivered, position: None },
            );
        })
    },
};

type OldImport = (u32, u32, Option<Timestamp>, Timestamp, Option<Timestamp>, bool);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct ImportedClaim {
    expires_at: Timestamp,
    is_delivered: bool,
    position: Option<ClaimPosition>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Import {
    /// The fence of the latest recovery whose lost claims are accounted for.
    fence: u32,
    /// The fence of the latest recovery that found no entry.
    pub mail_fence: u32,
    /// The run time by which every message below `mail_fence` has expired.
    mail_fence_deadline: Option<Timestamp>,
    horizon: Timestamp,
    /// While claims are stored, the run time by which all have expired.
    claims_deadline: Option<Timestamp>,
    /// Whether a recovery has raised an alert since the last attach.
    has_raised_alert: bool,
    /// The latest expiry of any watermark.
    watermark_horizon: Timestamp,
}

impl Import {
    /// Returns the latest expiry of any dropped claim that may stand for the message of `claim` and `send`.
    fn compute_horizon(
        &self,
        store: &Store,
        id: AgentId,
        claim: LoggedClaim,
        send: Option<SendIdentity>,
    ) -> Timestamp {
        let Some(position) = claim.position.filter(|_| self.watermark_horizon > self.horizon)
        else {
            return self.horizon.max(self.watermark_horizon);
        };
        let is_covered = |watermark: ClaimPosition| {
            // A restored sender can accept an idempotency key again, which yields another timestamp.
            let may_repeat_other_send = send.is_some_and(|send| {
                send.may_repeat_lost_send
                    || (send.digest.is_some() && watermark.sender_fence != Some(send.sender_fence))
            });
            position.timestamp <= watermark.timestamp || may_repeat_other_send
        };
        (store.get(&IMPORTED_CLAIMS, &(id, position.compute_watermark_digest())))
            .filter(|watermark| watermark.position.is_some_and(is_covered))
            .map_or(self.horizon, |watermark| watermark.expires_at.max(self.horizon))
    }
}

pub(super) fn load_imports(io: &mut Io<Reply>) -> HashMap<AgentId, Import> {
    let mut imports: HashMap<_, _> = io.store.scan(&IMPORTS, .., usize::MAX).into_iter().collect();
    for (id, import) in &mut imports {
        if import.mail_fence > 0 && import.mail_fence_deadline.is_none() {
            import.mail_fence_deadline = Some(compute_lifetime_end(io));
            io.store.put(&IMPORTS, id, import);
        }
    }
    imports
}

impl Sessions {
    /// Whether an earlier state of the agent may have claimed a message, or answered it as not
    /// processed. `number` is the message's recipient sequence number.
    pub fn may_have_lost_claim(
        &self,
        io: &Io<Reply>,
        id: AgentId,
        number: u32,
        send: Option<SendIdentity>,
        build_claim: impl FnOnce() -> LoggedClaim,
    ) -> bool {
        let Some(import) = self.imports.get(&id) else { return false };
        let claim = build_claim();
        let is_below_mail_fence = number < import.mail_fence
            && Some(io.clock.run_time()) < import.mail_fence_deadline
            && !mutation::is_removed(Rule::MailFenceRejectsMessages);
        // A retry expires later than the message that it repeats.
        let earliest_expiry = match send {
            Some(send) if send.may_repeat_lost_send => send.accepted_at,
            // Versions 0.1 and 0.2 marked a retry only with this number.
            None if number == 0 => io.clock.steady_time(),
            _ => claim.expires_at,
        };
        let is_of_earlier_message = |expires_at| {
            expires_at < claim.expires_at
                && send.is_some_and(|send| {
                    !send.may_repeat_lost_send && expires_at <= send.accepted_at
                })
        };
        is_below_mail_fence
            || (number < import.fence
                && earliest_expiry.min(claim.expires_at)
                    <= import.compute_horizon(&io.store, id, claim, send))
            || (import.claims_deadline.is_some()
                && (io.store.get(&IMPORTED_CLAIMS, &(id, claim.digest)))
                    .is_some_and(|imported| !is_of_earlier_message(imported.expires_at)))
    }

    /// Whether an earlier state of the agent is known to have delivered the message of `claim`.
    pub fn has_lost_delivery(&self, store: &Store, id: AgentId, claim: LoggedClaim) -> bool {
        self.imports.contains_key(&id)
            && (store.get(&IMPORTED_CLAIMS, &(id, claim.digest))).is_some_and(|imported| {
                imported.is_delivered && imported.expires_at == claim.expires_at
            })
    }

    /// Whether `claim` is imported with its expiry, and its own position does not show it as out of order.
    pub fn has_ordered_import(&self, store: &Store, id: AgentId, claim: LoggedClaim) -> bool {
        self.imports.contains_key(&id)
            && store.get(&IMPORTED_CLAIMS, &(id, claim.digest)).is_some_and(|imported| {
                imported.expires_at == claim.expires_at
                    && imported.position.is_none_or(|position| position.kind == ClaimKind::InOrder)
            })
    }

    pub fn get_imported_expiry(
        &self,
        store: &Store,
        id: AgentId,
        digest: [u8; 16],
    ) -> Option<Timestamp> {
        self.imports.get(&id)?;
        store.get(&IMPORTED_CLAIMS, &(id, digest)).map(|imported| imported.expires_at)
    }

    /// Deletes the import of `claim`, unless it has another expiry.
    pub fn delete_imported_claim(&self, store: &mut Store, id: AgentId, claim: LoggedClaim) {
        if self.get_imported_expiry(store, id, claim.digest) == Some(claim.expires_at) {
            store.delete(&IMPORTED_CLAIMS, &(id, claim.digest));
        }
    }

    /// Whether the imports may lack a claim or marker that a state with `fence` reported, with the expiry and
    /// the position of `claim`.
    pub fn may_lack_import(
        &self,
        store: &Store,
        id: AgentId,
        fence: u32,
        send: Option<SendIdentity>,
        claim: LoggedClaim,
    ) -> bool {
        self.imports.get(&id).is_some_and(|import| {
            fence < import.mail_fence
                || (fence < import.fence
                    && claim.expires_at <= import.compute_horizon(store, id, claim, send))
        })
    }

    /// Prevents a second alert from [`Self::import_entry`], also after a crash.
    pub fn record_recovery_alert(&mut self, store: &mut Store, id: AgentId) {
        let import = self.imports.entry(id).or_default();
        import.has_raised_alert = true;
        store.put(&IMPORTS, &id, import);
    }

    /// Without an entry, any message from before the recovery may have been claimed. After a
    /// detached rotation, a later or missing `entry` is the first sign of a restore.
    pub fn import_entry(
        &mut self,
        context: &mut Context,
        controller: &Controller,
        entry: Option<SessionEntry>,
    ) {
        let (id, fence) = (controller.id(), controller.fence());
        let is_new_process = !self[id].was_attached();
        let has_moved = self[id].version.epoch.move_count < controller.key_state().move_count;
        let alert = match &entry {
            Some(entry) => (entry.version > self[id].version).then_some((
                AlertKind::Restored,
                "the session log has a later state of this agent",
            )),
            None => (is_new_process && !has_moved).then_some((
                AlertKind::Unconfirmed,
                "the node restarted, and the session log has no entry for this agent",
            )),
        };
        if let Some((kind, reason)) = alert.filter(|_| !self.has_raised_alert(id)) {
            context.raise_alert(
                kind,
                Some(id),
                format!("{reason}; the agent's open tasks are ended"),
            );
            self.record_recovery_alert(&mut context.io.store, id);
        }
        let mut entry = entry.unwrap_or(SessionEntry { mail_fence: fence, ..Default::default() });
        let io = &mut *context.io;
        entry.merge(self.take_imported_entry(io, id));
        entry.normalize_claims();
        entry.deliveries.sort_unstable();
        store_imported_pages(&mut io.store, id, &entry.send_records.pages);
        // Only the key that this recovery has replaced counts, since an earlier one may be stolen.
        let delivery_key = (self.describe_state(controller).is_recovering)
            .then(|| controller.get_decryption_key(&io.store, fence - 1))
            .flatten();
        for claim in &entry.claims {
            let is_delivered = delivery_key.as_ref().is_some_and(|key| {
                entry.deliveries.binary_search(&claim.authenticate_delivery(key)).is_ok()
            });
            let LoggedClaim { expires_at, digest, position } = *claim;
            io.store.put(
                &IMPORTED_CLAIMS,
                &(id, digest),
                &ImportedClaim { expires_at, is_delivered, position },
            );
        }
        io.budget.charge(IMPORT_JOB, Cost::of_rows(entry.claims.len()));
        let import = self.imports.entry(id).or_default();
        if entry.mail_fence > import.mail_fence {
            import.mail_fence_deadline = Some(compute_lifetime_end(io));
        }
        (import.fence, import.mail_fence, import.horizon) =
            (fence, entry.mail_fence, entry.horizon);
        let last_watermark =
            entry.claims.iter().rfind(|claim| claim.kind() == ClaimKind::Watermark);
        import.watermark_horizon = last_watermark.map_or(Timestamp(0), |claim| claim.expires_at);
        import.claims_deadline = entry.claims.last().map(|_| compute_lifetime_end(io));
        io.store.put(&IMPORTS, &id, import);
        self.write_version(&mut io.store, id, entry.version);
        self.sessions[&id].loaded_version = entry.version;
        self.collected_entries.swap_remove(&id);
    }

    /// An attach shows that the store lacks no claim, even if the agent has recovered.
    pub(super) fn complete_import(&mut self, store: &mut Store, controller: &Controller) {
        if self.describe_state(controller).is_recovering || self.has_raised_alert(controller.id()) {
            let import = self.imports.entry(controller.id()).or_default();
            (import.fence, import.has_raised_alert) = (controller.fence(), false);
            store.put(&IMPORTS, &controller.id(), import);
        }
    }

    pub fn describe_state(&self, controller: &Controller) -> NodeState {
        let (id, fence) = (controller.id(), controller.fence());
        let import = self.imports.get(&id).copied().unwrap_or_default();
        let (mail_fence, is_recovering) = (import.mail_fence, import.fence < fence);
        NodeState {
            fence,
            mail_fence,
            version: self[id].version,
            is_recovering,
            attached_epoch: self[id].attached_epoch,
            has_attached: controller.is_tip_acknowledged() || controller.tip().sequence_number > 0,
        }
    }

    /// Returns the agent's entry without the claims that its inbox records.
    pub(super) fn read_imported_entry(&self, store: &Store, id: AgentId) -> SessionEntry {
        let Import { mail_fence, horizon, claims_deadline, .. } =
            self.imports.get(&id).copied().unwrap_or_default();
        let limit = if claims_deadline.is_some() { usize::MAX } else { 0 };
        let claims = (store.scan_prefix(&IMPORTED_CLAIMS, &id, limit).into_iter()).map(
            |((_, digest), ImportedClaim { expires_at, position, .. })| LoggedClaim {
                expires_at,
                digest,
                position,
            },
        );
        let (version, claims) = (self[id].version, claims.collect());
        SessionEntry { version, claims, horizon, mail_fence, ..SessionEntry::default() }
    }

    /// Returns false if the step's budget ends first.
    pub fn delete_expired_imports(&mut self, io: &mut Io<Reply>) -> bool {
        let run_time = io.clock.run_time();
        let is_due = |import: &Import| import.claims_deadline.is_some_and(|time| time <= run_time);
        let due_imports = self.imports.iter().filter(|(_, import)| is_due(import));
        due_imports.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().all(|id| {
            let has_budget = io.budget.try_charge(IMPORT_JOB, Cost::of_rows(1));
            if has_budget {
                let claims = self.take_imported_entry(io, id).claims;
                let import = &mut self.imports[&id];
                import.horizon =
                    claims.iter().map(|claim| claim.expires_at).fold(import.horizon, Ord::max);
                import.claims_deadline = None;
                io.store.put(&IMPORTS, &id, import);
            }
            has_budget
        })
    }

    pub(super) fn delete_import(&mut self, io: &mut Io<Reply>, id: AgentId) {
        if self.imports.contains_key(&id) {
            self.take_imported_entry(io, id);
            self.imports.swap_remove(&id);
            io.store.delete(&IMPORTS, &id);
        }
    }

    /// Whether the agent was restored, and has recovered without an entry, since its last attach.
    pub(super) fn has_new_mail_fence(&self, controller: &Controller) -> bool {
        (self.imports.get(&controller.id())).is_some_and(|import| {
            import.has_raised_alert && import.mail_fence == controller.fence()
        })
    }

    fn has_raised_alert(&self, id: AgentId) -> bool {
        self.imports.get(&id).is_some_and(|import| import.has_raised_alert)
    }

    fn take_imported_entry(&self, io: &mut Io<Reply>, id: AgentId) -> SessionEntry {
        let entry = self.read_imported_entry(&io.store, id);
        entry
            .claims
            .iter()
            .for_each(|claim| io.store.delete(&IMPORTED_CLAIMS, &(id, claim.digest)));
        io.budget.charge(IMPORT_JOB, Cost::of_rows(2 * entry.claims.len()));
        entry
    }
}

/// Returns the run time by which every message has expired whose sender had an earlier key pinned.
fn compute_lifetime_end(io: &Io<Reply>) -> Timestamp {
    io.clock.run_time() + MAX_NOTICE_TTL + MAX_MESSAGE_TTL
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn import_of_format_3_keeps_its_horizon_and_claims() {
        let (store, id) = (&mut Store::in_memory(), AgentId::MIN);
        store.put(&OLD_IMPORTS, &id, &(3, 2, None, Timestamp(7), Some(Timestamp(8)), true));
        store.put(&OLD_IMPORTED_CLAIMS, &(id, [1; 16]), &(Timestamp(9), true));

        ADD_WATERMARK_HORIZONS.run_to_completion(store);
        ADD_IMPORTED_POSITIONS.run_to_completion(store);

        let import = store.get(&IMPORTS, &id).unwrap();
        assert_eq!((import.fence, import.mail_fence, import.has_raised_alert), (3, 2, true));
        assert_eq!(
            (import.horizon, import.claims_deadline, import.watermark_horizon),
            (Timestamp(7), Some(Timestamp(8)), Timestamp(0))
        );
        let claim = store.get(&IMPORTED_CLAIMS, &(id, [1; 16])).unwrap();
        assert_eq!(
            (claim.expires_at, claim.is_delivered, claim.position),
            (Timestamp(9), true, None)
        );
    }
}
