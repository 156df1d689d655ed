//! Decides each due agent's next action from its state, and performs the actions in batches.

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::session::Intent;
use zoweave_protocol::{AgentId, Instant};

use super::agent::Mode;
use super::login::{LOGIN_RETRY_DELAY, LoginJob};
use super::rotation::RotationJob;
use super::{Identity, RecoveryCause};
use crate::Context;

/// The most agents that one step creates, rotates or logs in. A rotation and its login take about
/// 200 µs of CPU, so a batch delays other work by 100 ms on one core and far less on several.
pub(super) const MAX_BATCH_AGENT_COUNT: usize = 512;

#[allow(clippy::large_enum_variant, reason = "an action is moved into its batch at once")]
pub(super) enum Action {
    LogIn(LoginJob),
    Rotate(RotationJob),
}

impl Identity {
    pub(super) fn run_due_agents(&mut self, context: &mut Context) {
        let (mut logins, mut rotations) = (Vec::new(), Vec::new());
        let mut acting_agents = HashSet::default();
        while acting_agents.len() < MAX_BATCH_AGENT_COUNT
            && let Some(id) = self.due_agents.pop_front()
        {
            if acting_agents.contains(&id) {
                continue;
            }
            match self.plan_action(context, id) {
                Some(Action::LogIn(job)) => logins.push(job),
                Some(Action::Rotate(job)) => rotations.push(job),
                None => continue,
            }
            acting_agents.insert(id);
        }
        // The login leaves in the step that signs the event, and so precedes any later probe reply.
        for id in self.rotate_agents(context, rotations) {
            logins.extend(self.prepare_attach(id));
        }
        self.send_logins(context, logins);
        if self.due_agents.is_empty() {
            self.due_agents.shrink_to(MAX_BATCH_AGENT_COUNT);
        }
    }

    fn plan_action(&mut self, context: &mut Context, id: AgentId) -> Option<Action> {
        self.assign_slot(context, id);
        let agent = &self.agents[&id];
        // The old hub may be dead, and its cosigners have the move too.
        if !agent.is_blocked() && !agent.may_sign && self.secrets.find_lost_move(agent).is_some() {
            self.cosigners.show_tip(context, agent);
        }
        match agent.stored.mode {
            Mode::Conflict | Mode::Duplicitous => None,
            _ if agent.stored.departure.is_some() => self.plan_departure(context, id),
            _ if agent.key_state().is_retired() => None,
            _ if agent.recovery.is_some() => self.plan_recovery(context, id),
            _ if agent.rotation.is_some() => self.plan_rotation(context, id),
            _ => self.prepare_attach(id).map(Action::LogIn),
        }
    }

    fn plan_rotation(&mut self, context: &mut Context, id: AgentId) -> Option<Action> {
        let Some(job) = self.prepare_rotation(id) else {
            let error = self.build_secret_error();
            self.cancel_rotation(context, id, &error);
            return None;
        };
        let is_bypassing_hub = self.is_bypassing_hub(id, context.io.now.monotonic);
        let agent = &mut self.agents[&id];
        // This removal includes the wait for `may_sign`, which would mask it.
        if agent.is_attached()
            || (is_bypassing_hub && mutation::is_removed(Rule::DetachedRotationIsRecovery))
        {
            let is_admitted = agent.has_urgent_rotation() || self.admit_rotation(id);
            return is_admitted.then_some(Action::Rotate(job));
        }
        if is_bypassing_hub && agent.may_sign {
            if agent.is_reattaching {
                return Some(Action::Rotate(job));
            }
            agent.begin_recovery(RecoveryCause::DetachedRotation);
            return self.prepare_rotation(id).map(Action::Rotate);
        }
        if is_bypassing_hub {
            self.cosigners.show_tip(context, agent);
        }
        self.prepare_attach(id).map(Action::LogIn)
    }

    fn plan_recovery(&mut self, context: &mut Context, id: AgentId) -> Option<Action> {
        let agent = &self.agents[&id];
        let recovery = agent.recovery.as_ref()?;
        let (tip, is_log_complete) = (recovery.key_state.tip, recovery.is_log_complete);
        let intent = if agent.is_taking_over() { Intent::TakeOver } else { Intent::Inquire };
        if recovery.key_state.is_retired() {
            self.commit_recovery(context, id);
            self.report_blocked(context, id);
            return None;
        }
        let Some(job) = self.prepare_rotation(id) else {
            if is_log_complete || self.secrets.list_secrets().next().is_none() {
                return self.handle_missing_secret(context, id).map(Action::LogIn);
            }
            // The secret may control a later tip. Logs are public, so any key gets the next page.
            let key = self.agents[&id].stored.keys.signing_key.clone();
            return self.prepare_login(id, tip, intent, key).map(Action::LogIn);
        };
        self.leave_needs_secret(context, id);
        if self.agents[&id].may_sign {
            if !self.agents[&id].admit_forced_rotation(context.io.now.monotonic) {
                self.agents[&id].may_sign = false;
                self.delay_login(context, id, LOGIN_RETRY_DELAY);
                return None;
            }
            if mutation::is_removed(Rule::TipReachesFenceBeforeAttach) {
                self.commit_recovery(context, id);
                self.agents[&id].rotation.get_or_insert_default();
                return None;
            }
            return Some(Action::Rotate(job));
        }
        if self.is_bypassing_hub(id, context.io.now.monotonic) {
            self.cosigners.show_tip(context, &self.agents[&id]);
        }
        let key = job.secret.derive_keys(&job.name, tip.sequence_number).signing_key;
        self.prepare_login(id, tip, intent, key).map(Action::LogIn)
    }

    /// Returns whether the agent's pending rotation no longer waits for the home hub.
    fn is_bypassing_hub(&self, id: AgentId, now: Instant) -> bool {
        let agent = &self.agents[&id];
        let bypass_at = agent.rotation.as_ref().and_then(|rotation| rotation.bypass_hub_at);
        bypass_at.is_some_and(|time| time <= now || self.is_hub_unreachable(agent))
    }
}
