//! Decides each scheduled agent's next action from its state, and performs the actions in batches.

use std::time::Duration;

use zoweave_client::types::ApiError;
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::session::Intent;
use zoweave_protocol::{AgentId, Instant};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::keys::{Phase, RecoveryCause, RotationDraft, RotationRequest, SigningPermit};
use super::sessions::{LOGIN_RETRY_DELAY, LoginDraft};
use super::{Identity, Timer};
use crate::Context;
use crate::links::Links;

pub(super) const PLANNING: Job = Job("logins and rotations");
/// Outlasts a restart of the old home hub.
const DEPARTURE_VERDICT_TIMEOUT: Duration = Duration::from_secs(30);

#[allow(clippy::large_enum_variant, reason = "an action is moved into its batch at once")]
enum Action {
    LogIn(LoginDraft),
    Resume(LinkId),
    Rotate(RotationDraft, SigningPermit),
}

impl Identity {
    pub(super) fn run_scheduled_agents(&mut self, context: &mut Context, links: &mut Links) {
        let (mut logins, mut resumes, mut rotations) = (Vec::new(), Vec::new(), Vec::new());
        let mut acting_agents = HashSet::default();
        while self.sessions.has_scheduled_agents()
            && context.io.budget.try_charge(PLANNING, Cost::of_rows(1))
            && let Some(id) = self.sessions.pop_scheduled_agent()
        {
            if acting_agents.contains(&id) {
                continue;
            }
            match self.plan_action(context, links, id) {
                Some(Action::LogIn(draft)) => logins.push(draft),
                Some(Action::Rotate(draft, permit)) => rotations.push((draft, permit)),
                Some(Action::Resume(link)) => {
                    resumes.push((id, link));
                    acting_agents.insert(id);
                    continue;
                }
                None => continue,
            }
            // A rotation takes five signatures, but a batch is signed on all cores.
            context.io.budget.charge(PLANNING, Cost::of_signatures(1));
            acting_agents.insert(id);
        }
        // The login leaves in the step that signs the event, and so precedes any later probe reply.
        for (id, result) in self.keys.sign_rotations(context, rotations) {
            if let Err(error) = result {
                self.cancel_rotation(context, id, error);
                continue;
            }
            self.sessions.handle_rotation(context, &self.keys[id]);
            if self.keys[id].has_unacknowledged_emergency(&context.io.store) {
                self.cosigners.submit_tip(context, &self.keys[id]);
            }
            logins.extend(self.sessions.draft_attach(links, &self.keys[id]));
        }
        logins.extend(self.draft_enrollments(context, links, &logins, &resumes));
        for login in &mut logins {
            login.owner_key = self.derive_owner_key(&context.io.store, login.id);
            login.owner_proof = self.find_presigned_owner_proof(&context.io.store, links, login.id);
        }
        self.sessions.send_resumes(context, &self.keys, &resumes);
        self.sessions.send_logins(context, &self.keys, logins);
    }

    pub(crate) fn cancel_rotation(&mut self, context: &mut Context, id: AgentId, error: ApiError) {
        tracing::error!(agent = %id, %error, "cannot sign a rotation");
        self.keys[id].cancel_rotation(context, error);
        self.timers.set(Timer::RetryRotation(id), context.io.now.monotonic + LOGIN_RETRY_DELAY);
        if self.keys[id].recovery().is_some() {
            self.sessions.delay_login(context, id, LOGIN_RETRY_DELAY);
        } else {
            self.sessions.schedule(id);
        }
    }

    /// Lets a departure continue as a recovery, which ends tasks, if the old hub gives no verdict.
    pub(crate) fn limit_departure_wait(&mut self, id: AgentId, now: Instant) {
        self.timers.set_if_earlier(Timer::DepartureVerdict(id), now + DEPARTURE_VERDICT_TIMEOUT);
    }

    fn plan_action(
        &mut self,
        context: &mut Context,
        links: &mut Links,
        id: AgentId,
    ) -> Option<Action> {
        let home = self.keys.select_login_group(context, links, id);
        self.sessions.assign_slot(context, links, id, home);
        self.apply_journal(context, id);
        self.decide_permit_of_removed_group(context, id);
        self.continue_lost_rotations(context, id);
        let must_defer_change = self.keys[id].pending_change().is_some()
            && self.is_log_incomplete(&context.io.store, id);
        if must_defer_change {
            self.keys[id].discard_change_preparation();
        }
        let controller = &self.keys[id];
        if !controller.has_pending_rotation() {
            self.sessions.discard_rotation_grant(id);
        }
        if let Some(time) = controller.bypass_time().filter(|time| *time > context.io.now.monotonic)
        {
            self.timers.set(Timer::BypassHub(id), time);
        }
        // The old hub may be dead, and its cosigners have the move too.
        if !controller.is_blocked()
            && !controller.has_permit()
            && self.keys.secrets.find_lost_move(controller).is_some()
        {
            self.cosigners.submit_tip(context, controller);
        }
        match controller.phase() {
            _ if self.keys.secrets.is_recording(id) => None,
            Phase::Conflict | Phase::Duplicitous => None,
            _ if controller.departure().is_some() => self.plan_departure(context, links, id),
            Phase::Retired => None,
            Phase::Recovering(_) => self.plan_recovery(context, links, id),
            Phase::Active if must_defer_change => self.plan_attach(context, links, id),
            Phase::Active if controller.has_pending_rotation() => {
                self.plan_rotation(context, links, id)
            }
            Phase::Active => {
                self.sessions.defer_idle_login(context, controller, home);
                self.plan_attach(context, links, id)
            }
        }
    }

    /// Makes the rotation pending that the journal requires, or reports that it needs a secret.
    fn apply_journal(&mut self, context: &mut Context, id: AgentId) {
        if self.timers.contains(&Timer::RetryRotation(id)) {
            return;
        }
        let (request, now) = (self.keys.find_required_rotation(id), context.io.now.monotonic);
        self.keys[id].set_required_rotation(request, now);
        let lacks_secret = request.is_some()
            && matches!(self.keys[id].phase(), Phase::Active)
            && self.keys[id].get_requested_rotation().is_none()
            && self.keys.draft_rotation(id).is_none();
        let controller = &mut self.keys[id];
        controller.lacks_secret = lacks_secret;
        if !lacks_secret {
            return;
        }
        // Until the hub has cleared the agent, a later event may have replaced the revoked key.
        if controller.has_urgent_rotation() && self.sessions[id].is_cleared() {
            controller.begin_mandatory_recovery(RecoveryCause::DetachedRotation);
            controller.discard_permit();
            self.sessions.detach(context, id);
        } else {
            controller.set_required_rotation(None, now);
            self.timers.set(Timer::Replan(id), now + LOGIN_RETRY_DELAY);
        }
    }

    /// A removed group cannot prove that the agent's log is complete, so all other knowledge counts.
    fn decide_permit_of_removed_group(&mut self, context: &Context, id: AgentId) {
        let (controller, group) = (&self.keys[id], self.keys[id].witness_group());
        let is_removed = |hub| context.federation.get_hub(hub).is_none();
        if !is_removed(group) || !controller.can_attach() || controller.departure().is_some() {
            return;
        }
        let permit = SigningPermit::new(group, controller.latest_key_state().tip);
        let is_forced_move = controller.has_pending_move()
            && controller.get_requested_rotation().is_some_and(|request| request.may_bypass_hub);
        if self.keys.may_have_moved(context, id) {
            return;
        }
        if self.keys.secrets.has_recorded_retirement(id)
            && self.keys.secrets.find_lost_move(controller).is_none_or(is_removed)
        {
            // The journal determines every event up to the retirement. Without the secret, only the
            // former cosigners can supply them.
            self.keys[id].begin_recovery(RecoveryCause::Stale);
            self.keys[id].grant_permit(permit);
            self.cosigners.submit_tip(context, &self.keys[id]);
        } else if is_forced_move && self.cosigners.load_group(context, group).is_none() {
            // No member is left to ask, so the operator's command is the only basis.
            self.keys[id].grant_permit(permit);
        }
    }

    fn plan_attach(&self, context: &Context, links: &Links, id: AgentId) -> Option<Action> {
        let link = self.sessions.find_login_link(links, id)?.link;
        if self.sessions.can_resume(context, &self.keys[id]) {
            return Some(Action::Resume(link));
        }
        self.sessions.draft_attach(links, &self.keys[id]).map(Action::LogIn)
    }

    fn plan_rotation(
        &mut self,
        context: &mut Context,
        links: &Links,
        id: AgentId,
    ) -> Option<Action> {
        let Some(mut draft) = self.keys.draft_rotation(id) else {
            let error = self.keys.secrets.build_missing_error();
            self.cancel_rotation(context, id, error);
            return None;
        };
        let is_bypassing_hub = self.is_bypassing_hub(links, id, context.io.now.monotonic);
        let controller = &mut self.keys[id];
        let home = controller.witness_group();
        let awaits_home_hub = controller.needs_home_hub()
            && !self.enrollments.poll_home_hub(links, home, id, context.io.now.monotonic);
        if self.sessions[id].is_cleared() {
            if awaits_home_hub
                || !controller.has_urgent_rotation() && !self.sessions.poll_rotation_grant(id, home)
            {
                return self.plan_attach(context, links, id);
            }
        } else if !is_bypassing_hub {
            if !awaits_home_hub {
                self.sessions.request_login_for_rotation(id, home);
            }
            return self.plan_attach(context, links, id);
        } else if mutation::is_removed(Rule::DetachedRotationIsRecovery) {
            // The wait for a permit would mask this removal.
            controller
                .grant_permit(SigningPermit::new(controller.witness_group(), controller.tip()));
        } else if !controller.has_permit() {
            self.cosigners.submit_tip(context, controller);
            return self.plan_attach(context, links, id);
        } else if !self.sessions[id].is_detached_by_rotation() {
            controller.begin_recovery(RecoveryCause::DetachedRotation);
            draft = self.keys.draft_rotation(id)?;
        }
        let permit = self.keys.take_permit_or_record(&draft)?;
        Some(Action::Rotate(draft, permit))
    }

    fn plan_recovery(
        &mut self,
        context: &mut Context,
        links: &Links,
        id: AgentId,
    ) -> Option<Action> {
        let (controller, now) = (&self.keys[id], context.io.now.monotonic);
        let tip = controller.latest_key_state().tip;
        let intent = if controller.is_taking_over() { Intent::TakeOver } else { Intent::Inquire };
        if controller.latest_key_state().is_retired() {
            self.sessions.detach(context, id);
            self.keys.adopt_retirement(context, id);
            return None;
        }
        let Some(draft) = self.keys.draft_rotation(id) else {
            if self.keys[id].recovery()?.has_complete_log() || self.keys.secrets.is_empty() {
                return self.plan_without_secret(context, links, id);
            }
            // The secret may control a later tip. Logs are public, so any key gets the next page.
            let key = self.keys[id].signing_key().clone();
            return self.sessions.draft_login(links, id, tip, intent, key).map(Action::LogIn);
        };
        if self.keys[id].leave_needs_secret(context) {
            self.sessions.detach(context, id);
        }
        if self.keys[id].has_permit() {
            let permit = self.keys.take_permit_or_record(&draft)?;
            if !self.keys[id].admit_forced_rotation(now) {
                self.sessions.delay_login(context, id, LOGIN_RETRY_DELAY);
                return None;
            }
            if mutation::is_removed(Rule::TipReachesFenceBeforeAttach) {
                self.sessions.detach(context, id);
                self.keys.commit_recovery(context, id);
                self.keys[id].request_rotation(RotationRequest::default(), now);
                return None;
            }
            return Some(Action::Rotate(draft, permit));
        }
        if self.is_bypassing_hub(links, id, now) {
            self.cosigners.submit_tip(context, &self.keys[id]);
        }
        let key = draft.derive_prior_signing_key();
        self.sessions.draft_login(links, id, tip, intent, key).map(Action::LogIn)
    }

    /// No available secret can sign the recovery's rotation. The hub may still clear the agent.
    fn plan_without_secret(
        &mut self,
        context: &mut Context,
        links: &Links,
        id: AgentId,
    ) -> Option<Action> {
        if self.keys.has_foreign_secret_change(id) {
            self.sessions.detach(context, id);
            self.keys[id].enter_conflict(context, "another process replaced the rotation secret");
            return None;
        }
        if self.keys[id].enter_needs_secret(context) || self.keys[id].must_recover() {
            self.sessions.delay_login(context, id, LOGIN_RETRY_DELAY);
        }
        self.plan_attach(context, links, id)
    }

    /// Completes a move or a retirement at the old group. The agent logs in at its new hub only after:
    ///
    /// - `t` cosigners of the old group store the event, so that group signs no further notice.
    /// - The old home hub has compared the agent's state version with its record. The new hub has no
    ///   record yet and would admit a stale copy. Without that verdict the agent recovers.
    fn plan_departure(
        &mut self,
        context: &mut Context,
        links: &Links,
        id: AgentId,
    ) -> Option<Action> {
        let controller = &mut self.keys[id];
        let departure = controller.departure()?;
        let is_removed = context.federation.get_group(departure.hub).is_none();
        let is_stored = controller.has_confirmed_permit() || is_removed;
        if !is_stored {
            self.cosigners.submit_tip(context, controller);
        }
        if departure.needs_verdict {
            if is_removed || controller.bypass_time().is_some() || !controller.can_attach() {
                self.limit_departure_wait(id, context.io.now.monotonic);
            }
            return self.plan_attach(context, links, id);
        }
        self.timers.cancel(&Timer::DepartureVerdict(id));
        if is_stored {
            controller.finish_departure(context);
            self.sessions.detach(context, id);
            self.sessions.set_first_login_event(id, 0);
        }
        None
    }

    /// Returns whether the agent's pending rotation no longer waits for the home hub.
    fn is_bypassing_hub(&self, links: &Links, id: AgentId, now: Instant) -> bool {
        (self.keys[id].bypass_time())
            .is_some_and(|time| time <= now || self.sessions[id].is_hub_unreachable(links))
    }
}
