//! What an agent does when its state is stale, or another process has its keys.
//!
//! A recovery has three steps:
//!
//! 1. The node verifies the hub's later events and keeps them in memory only. After a crash its
//!    store is as stale as before, so the hub detects it again.
//! 2. It logs in with the derived current key to ask whether the mailbox is in use.
//! 3. One commit adopts the events, sets the fence, ends the tasks and stores the rotation to the
//!    fence. No backup can therefore hold the fence without the key, or the key with the old tasks.

use std::time::Duration;

use zoweave_client::types::{AgentState, EventData};
use zoweave_protocol::key_log::{self, MergeOutcome};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::session::CloneKey;
use zoweave_protocol::{AgentId, AlertKind, Instant, KeyEvent, KeyState, Tip};
use zoweave_runtime::token_bucket::Rate;

use super::tables::StoredPhase;
use super::{Controller, Keys, Phase, RecoveryCause, RotationRequest, SigningPermit};
use crate::identity::owner_proofs::record_recovery;
use crate::keyring::Change;
use crate::{Context, Event};

/// How long a new process waits for the attached one to prove, by rotating, that it has the secret.
const CONTEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A hub's verdicts cause at most 64 rotations at once, and then one in ten minutes. False verdicts
/// thus need over a year to fill a log, after which the agent could neither rotate nor move.
const FORCED_ROTATION_RATE: Rate =
    Rate { tokens_per_second: 1, burst_tokens: 64 * FORCED_ROTATION_COST };
const FORCED_ROTATION_COST: u64 = 600;

/// A recovery before its commit. A crash restarts it.
pub struct Recovery {
    pub(super) cause: RecoveryCause,
    /// The only stored part: `MustRecover` if no hub would demand the recovery again, else `Active`.
    pub(super) stored_phase: StoredPhase,
    stage: Stage,
    /// The verified events that follow the stored log.
    pub(super) later_events: Vec<KeyEvent>,
    /// The state after `later_events`.
    pub(super) key_state: KeyState,
    /// Where the group's log ends, once a member has reported that.
    group_tip: Option<Tip>,
    /// When the hub first answered `InUse` for `key_state.tip`.
    contested_at: Option<Instant>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    Inquiring,
    /// An operator asked for the recovery, so it does not yield to an attached process.
    TakingOver,
    NeedsSecret,
}

impl Recovery {
    fn new(cause: RecoveryCause, key_state: &KeyState) -> Self {
        Self {
            cause,
            stored_phase: StoredPhase::Active,
            stage: Stage::Inquiring,
            later_events: Vec::new(),
            key_state: key_state.clone(),
            group_tip: Some(key_state.tip),
            contested_at: None,
        }
    }

    pub(super) fn new_mandatory(cause: RecoveryCause, key_state: &KeyState) -> Box<Self> {
        let stored_phase = StoredPhase::MustRecover(cause);
        Box::new(Self { stored_phase, group_tip: None, ..Self::new(cause, key_state) })
    }

    pub fn has_complete_log(&self) -> bool {
        self.group_tip == Some(self.key_state.tip)
    }
}

impl Controller {
    pub fn recovery(&self) -> Option<&Recovery> {
        if let Phase::Recovering(recovery) = &self.phase { Some(recovery) } else { None }
    }

    /// Whether the agent recovers although its hub, which cannot judge its state, might attach it.
    pub fn must_recover(&self) -> bool {
        self.recovery().is_some_and(|recovery| recovery.stored_phase != StoredPhase::Active)
    }

    /// Whether the agent recovers because this node is known to be an older copy.
    pub fn is_known_stale(&self) -> bool {
        self.recovery().is_some_and(|recovery| {
            matches!(recovery.cause, RecoveryCause::Stale | RecoveryCause::Clone)
        })
    }

    pub fn needs_secret(&self) -> bool {
        self.recovery().is_some_and(|recovery| recovery.stage == Stage::NeedsSecret)
    }

    /// Whether an operator's command overrides any other process that is attached.
    pub fn is_taking_over(&self) -> bool {
        self.recovery().is_some_and(|recovery| recovery.stage == Stage::TakingOver)
            || self.bypass_time().is_some()
    }

    /// Returns the agent's recovery. One that has begun keeps its cause.
    pub fn begin_recovery(&mut self, cause: RecoveryCause) -> &mut Recovery {
        if let Phase::Active = self.phase {
            self.phase = Phase::Recovering(Box::new(Recovery::new(cause, self.key_state())));
        }
        self.recovery_mut().expect("a blocked or retired agent gets no verdict")
    }

    /// Begins a recovery that no verdict can replace.
    pub fn begin_mandatory_recovery(&mut self, cause: RecoveryCause) {
        self.begin_recovery(cause).stored_phase = StoredPhase::MustRecover(cause);
    }

    /// The hub has found the agent's state stale or unconfirmed.
    pub fn require_recovery(&mut self, context: &mut Context, cause: RecoveryCause) {
        if self.departure().is_some() {
            return self.record_departure_verdict(context, Some(cause));
        }
        self.begin_recovery(cause);
        self.permit = None;
    }

    /// Another process is attached with the key of `tip`. Returns the delay before the next login.
    pub fn contest_mailbox(&mut self, context: &mut Context, tip: Tip) -> Option<Duration> {
        let (id, now) = (self.id(), context.io.now.monotonic);
        let recovery = self.begin_recovery(RecoveryCause::Clone);
        let contested_at = *recovery.contested_at.get_or_insert_with(|| {
            let detail = "another process is attached with this agent's current key";
            context.raise_alert(AlertKind::Clone, Some(id), detail.to_owned());
            now
        });
        let remaining = (contested_at + CONTEST_TIMEOUT).duration_since(now);
        let has_won = remaining.is_zero() && !self.needs_secret();
        self.permit = has_won.then(|| SigningPermit::new(self.witness_group(), tip));
        (!self.is_taking_over()).then_some(remaining)
    }

    /// One process logged in while another was attached. With the current key, this is the latter.
    pub fn handle_clone(&mut self, context: &mut Context, key: CloneKey) {
        let now = context.io.now.monotonic;
        let detail = match key {
            CloneKey::Current => "another process logged in with this agent's current key",
            CloneKey::Revoked => {
                "a process logged in with a revoked key while another was attached"
            }
        };
        context.raise_alert(AlertKind::Clone, Some(self.id()), detail.to_owned());
        if key == CloneKey::Current && self.admit_forced_rotation(now) {
            self.request_rotation(
                RotationRequest { is_emergency: true, ..Default::default() },
                now,
            );
        }
    }

    /// Charges a rotation that only a hub's verdict justifies, and returns whether it is allowed.
    pub fn admit_forced_rotation(&mut self, now: Instant) -> bool {
        self.is_taking_over()
            || self.forced_rotations.try_take(FORCED_ROTATION_RATE, now, FORCED_ROTATION_COST)
    }

    /// Returns whether the agent was in another state.
    pub fn enter_needs_secret(&mut self, context: &mut Context) -> bool {
        let recovery = self.recovery_mut().filter(|recovery| recovery.stage != Stage::NeedsSecret);
        let Some(recovery) = recovery else { return false };
        recovery.stage = Stage::NeedsSecret;
        let cause = recovery.cause;
        self.report_recovery(context, cause);
        self.report_blocked(context);
        true
    }

    /// Returns whether the agent was in that state.
    pub fn leave_needs_secret(&mut self, context: &mut Context) -> bool {
        let recovery = self.recovery_mut().filter(|recovery| recovery.stage == Stage::NeedsSecret);
        let Some(recovery) = recovery else { return false };
        (recovery.stage, recovery.contested_at) = (Stage::Inquiring, None);
        self.publish_state(context, AgentState::Recovering);
        true
    }

    /// Returns whether the agent was in conflict or recovering.
    pub fn take_over(&mut self, context: &mut Context) -> bool {
        if let Phase::Conflict = self.phase {
            let recovery = Recovery::new_mandatory(RecoveryCause::Clone, self.key_state());
            self.phase = Phase::Recovering(recovery);
            self.save(&mut context.io.store);
            self.publish_state(context, AgentState::Recovering);
        }
        self.leave_needs_secret(context);
        self.recovery_mut().map(|recovery| recovery.stage = Stage::TakingOver).is_some()
    }

    fn recovery_mut(&mut self) -> Option<&mut Recovery> {
        if let Phase::Recovering(recovery) = &mut self.phase { Some(recovery) } else { None }
    }

    /// Returns whether `cause` raises an alert.
    fn report_recovery(&self, context: &mut Context, cause: RecoveryCause) -> bool {
        let (agent, id, fence) = (self.name().clone(), self.id(), self.fence());
        context.publish(EventData::Recovery { agent, id, fence, cause });
        let (kind, reason) = match cause {
            RecoveryCause::Stale => {
                (AlertKind::Restored, "the hub has seen a later state of this agent")
            }
            RecoveryCause::Clone => {
                (AlertKind::Restored, "another process has used this agent's mailbox")
            }
            RecoveryCause::Unconfirmed => (
                AlertKind::Unconfirmed,
                "the node restarted, and the session log has lost this agent's entry",
            ),
            RecoveryCause::DetachedRotation => return false,
        };
        context.raise_alert(kind, Some(id), format!("{reason}; the agent's open tasks are ended"));
        true
    }
}

impl Keys {
    /// Verifies events from a hub whose log ends at `group_tip`. Returns whether any was new, in
    /// which case the caller ends the agent's session.
    pub fn merge_later_events(
        &mut self,
        context: &mut Context,
        id: AgentId,
        events: &[KeyEvent],
        group_tip: Tip,
    ) -> bool {
        let controller = &mut self[id];
        let store = &context.io.store;
        let read_event = |number| controller.read_events(store, number..=number, 1).pop();
        let merge =
            key_log::merge_events(id, Some(controller.latest_key_state()), events, read_event);
        if let MergeOutcome::Fork(evidence) = merge.outcome {
            return controller.handle_evidence(context, evidence);
        }
        let Some(key_state) = merge.state.filter(|_| !merge.appended.is_empty()) else {
            return false;
        };
        // The planner derives it again for the new tip.
        controller.set_required_rotation(None, context.io.now.monotonic);
        let recovery = controller.begin_recovery(RecoveryCause::Stale);
        (recovery.key_state, recovery.group_tip) = (key_state, Some(group_tip));
        recovery.later_events.extend(merge.appended);
        let has_lost_contest = recovery.contested_at.take().is_some() && !controller.needs_secret();
        let has_unrecorded_move = self.has_unrecorded_move(id);
        if has_unrecorded_move {
            self.record_foreign_move(context, id);
        }
        let controller = &mut self[id];
        if has_lost_contest && !controller.is_taking_over() {
            controller.enter_conflict(context, "the attached process also has the rotation secret");
        } else if has_unrecorded_move && !controller.must_recover() && !controller.is_taking_over()
        {
            // A node that lost its disk has no journal, and an operator's takeover accepts any move.
            controller.enter_conflict(context, "another process moved the agent to another hub");
        } else if mutation::is_removed(Rule::LogAdoptedInRecoveryCommit) {
            self.adopt_later_events(context, id);
        }
        true
    }

    /// Whether a later event that the journal lacks took control away from an available secret.
    pub fn has_foreign_secret_change(&mut self, id: AgentId) -> bool {
        let Some(controller) = self.controllers.get(&id) else { return false };
        let Some(recovery) = controller.recovery() else { return false };
        let is_recorded = recovery.later_events.iter().any(|event| {
            let change = self.secrets.get_recorded_change(id, event.sequence_number());
            matches!(change, Some(Change::ReplaceSecret(_)))
        });
        !is_recorded
            && self.secrets.list_secrets().any(|secret| {
                secret.can_rotate(controller.name(), controller.key_state())
                    && !secret.can_rotate(controller.name(), &recovery.key_state)
            })
    }

    /// Makes this step the recovery commit. The caller stores the rotation to the fence in it too.
    pub fn commit_recovery(&mut self, context: &mut Context, id: AgentId) {
        let Some(&Recovery { cause, contested_at, .. }) = self[id].recovery() else { return };
        record_recovery(&mut context.io.store, id, self[id].is_known_stale());
        self.adopt_later_events(context, id);
        let controller = &mut self[id];
        controller.phase = Phase::Active;
        controller.stored.fence = controller.tip().sequence_number + 1;
        controller.save(&mut context.io.store);
        let has_raised_alert = controller.report_recovery(context, cause);
        let has_clone = cause == RecoveryCause::Clone || contested_at.is_some();
        context.emit(Event::AgentRecovered { agent: id, has_raised_alert, has_clone });
    }

    /// Ends a recovery whose later events retire the agent.
    pub fn adopt_retirement(&mut self, context: &mut Context, id: AgentId) {
        self.commit_recovery(context, id);
        self[id].block(context, Phase::Retired);
    }

    fn has_unrecorded_move(&self, id: AgentId) -> bool {
        let is_foreign_move = |event: &KeyEvent| {
            let change = self.secrets.get_recorded_change(id, event.sequence_number());
            event.previous_hub().is_some() && change != Some(Change::Move(event.home_hub()))
        };
        self[id]
            .recovery()
            .is_some_and(|recovery| recovery.later_events.iter().any(is_foreign_move))
    }

    /// Stores the later events with their keys, since mail may be sealed to any of them.
    fn adopt_later_events(&mut self, context: &mut Context, id: AgentId) {
        let controller = self.controllers.get_mut(&id).or_else(|| self.sub_agents.get_mut(&id));
        let controller = controller.expect("the node has the agent");
        let Some(recovery) = controller.recovery_mut() else { return };
        for event in std::mem::take(&mut recovery.later_events) {
            let keys = (self.secrets.list_secrets())
                .map(|secret| secret.derive_keys(controller.name(), event.sequence_number()))
                .find(|keys| keys.signing_key.public_key() == event.signing_key());
            // Without the event's secret, envelopes for its key fail to open and are sealed again.
            let keys = keys.unwrap_or_else(|| controller.stored.keys.clone());
            controller.append_event(context, &event, keys);
        }
        controller.save(&mut context.io.store);
    }
}
