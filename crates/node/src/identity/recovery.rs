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

use zoweave_client::types::EventData;
use zoweave_protocol::key_log::{self, MergeOutcome};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::session::CloneKey;
use zoweave_protocol::{AgentId, AlertKind, Evidence, KeyEvent, Tip};

use super::agent::{Agent, Mode};
use super::login::{LOGIN_RETRY_DELAY, LoginJob};
use super::{Identity, RecoveryCause};
use crate::keyring::Change;
use crate::{Context, Event};

/// How long a newcomer waits for the attached process to prove, by rotating, that it has the secret.
const CONTEST_TIMEOUT: Duration = Duration::from_secs(2);

impl Identity {
    pub(super) fn require_recovery(
        &mut self,
        context: &mut Context,
        id: AgentId,
        cause: RecoveryCause,
    ) {
        let agent = &mut self.agents[&id];
        if agent.stored.departure.is_some() {
            return self.settle_departure(context, id, Some(cause));
        }
        agent.begin_recovery(cause);
        agent.may_sign = false;
    }

    /// Verifies events from a hub whose log ends at `hub_tip`. Returns whether any was new.
    pub(super) fn handle_later_events(
        &mut self,
        context: &mut Context,
        id: AgentId,
        events: &[KeyEvent],
        hub_tip: Tip,
    ) -> bool {
        let agent = &mut self.agents[&id];
        let read_event = |number| agent.read_events(&context.io.store, number..=number, 1).pop();
        let merge = key_log::merge_events(id, Some(agent.latest_key_state()), events, read_event);
        if let MergeOutcome::Fork(evidence) = merge.outcome {
            return self.handle_evidence(context, id, evidence);
        }
        let Some(key_state) = merge.state.filter(|_| !merge.appended.is_empty()) else {
            return false;
        };
        agent.may_sign = false;
        let recovery = agent.begin_recovery(RecoveryCause::Stale);
        recovery.is_log_complete = key_state.tip == hub_tip;
        recovery.key_state = key_state;
        recovery.later_events.extend(merge.appended);
        let has_lost_tie = recovery.contested_at.take().is_some() && !recovery.needs_secret;
        self.detach_agent(context, id);
        if has_lost_tie && !self.agents[&id].is_taking_over() {
            self.enter_conflict(context, id, "the attached process also has the rotation secret");
        } else if self.has_foreign_move(id) {
            self.enter_conflict(context, id, "another process moved the agent to another hub");
        } else if mutation::is_removed(Rule::LogAdoptedInRecoveryCommit) {
            self.adopt_later_events(context, id);
        }
        true
    }

    /// Another process has attached with a later key than the stored one.
    pub(super) fn handle_superseded(&mut self, context: &mut Context, id: AgentId) {
        let agent = &self.agents[&id];
        if agent.was_attached
            && agent.latest_key_state().tip != agent.tip()
            && !agent.is_taking_over()
        {
            self.enter_conflict(context, id, "another process has attached with a later key");
        }
    }

    pub(super) fn handle_in_use(&mut self, context: &mut Context, id: AgentId) {
        let now = context.io.now.monotonic;
        let agent = &mut self.agents[&id];
        let recovery = agent.begin_recovery(RecoveryCause::Clone);
        let contested_at = *recovery.contested_at.get_or_insert_with(|| {
            let detail = "another process is attached with this agent's current key";
            context.raise_alert(AlertKind::Clone, Some(id), detail.to_owned());
            now
        });
        let remaining = (contested_at + CONTEST_TIMEOUT).duration_since(now);
        agent.may_sign = remaining.is_zero() && !recovery.needs_secret;
        if !agent.is_taking_over() {
            self.delay_login(context, id, remaining);
        }
        self.handle_superseded(context, id);
    }

    /// One process logged in while another was attached. With the current key, this is the latter.
    pub(super) fn handle_clone(&mut self, context: &mut Context, id: AgentId, key: CloneKey) {
        let detail = match key {
            CloneKey::Current => "another process logged in with this agent's current key",
            CloneKey::Revoked => {
                "a process logged in with a revoked key while another was attached"
            }
        };
        context.raise_alert(AlertKind::Clone, Some(id), detail.to_owned());
        if key == CloneKey::Current
            && self.agents[&id].admit_forced_rotation(context.io.now.monotonic)
        {
            self.agents[&id].rotation.get_or_insert_default().is_emergency = true;
            self.due_agents.push_front(id);
        }
    }

    /// Freezes the agent if `evidence` shows that its log is forked. Returns whether it does.
    pub(super) fn handle_evidence(
        &mut self,
        context: &mut Context,
        id: AgentId,
        evidence: Evidence,
    ) -> bool {
        let is_valid = evidence.agent() == id && evidence.verify().is_ok();
        if is_valid {
            context.emit(Event::OwnDuplicityFound { evidence });
            self.block_agent(context, id, Mode::Duplicitous);
        }
        is_valid
    }

    /// No available secret can sign the recovery's rotation. Returns the login to repeat.
    pub(super) fn handle_missing_secret(
        &mut self,
        context: &mut Context,
        id: AgentId,
    ) -> Option<LoginJob> {
        let agent = &mut self.agents[&id];
        let recovery = agent.recovery.as_mut()?;
        let is_own_replacement = |event: &KeyEvent| {
            let change = self.secrets.get_recorded_change(id, event.sequence_number());
            matches!(change, Some(Change::ReplaceSecret(_)))
        };
        let is_unexplained = !recovery.later_events.is_empty()
            && !recovery.later_events.iter().any(is_own_replacement);
        let (name, latest) = (&agent.stored.name, &recovery.key_state);
        let has_lost_control = is_unexplained
            && self.secrets.list_secrets().any(|secret| {
                secret.can_rotate(name, &agent.stored.key_state) && !secret.can_rotate(name, latest)
            });
        if has_lost_control {
            self.enter_conflict(context, id, "another process replaced the rotation secret");
            return None;
        }
        recovery.is_takeover = false;
        if !std::mem::replace(&mut recovery.needs_secret, true) {
            let cause = recovery.cause;
            report_recovery(context, agent, cause);
            self.report_blocked(context, id);
            self.delay_login(context, id, LOGIN_RETRY_DELAY);
        }
        // The hub cannot judge such an agent's state, and might attach it.
        if matches!(self.agents[&id].stored.mode, Mode::MustRecover(_)) {
            self.delay_login(context, id, LOGIN_RETRY_DELAY);
        }
        self.prepare_attach(id)
    }

    pub(super) fn leave_needs_secret(&mut self, context: &mut Context, id: AgentId) {
        let agent = &mut self.agents[&id];
        if let Some(recovery) = agent.recovery.as_mut().filter(|recovery| recovery.needs_secret) {
            recovery.needs_secret = false;
            recovery.contested_at = None;
            agent.publish_state(context);
            self.detach_agent(context, id);
        }
    }

    /// Lets an agent in `conflict` or `needs_secret` recover, whoever has the mailbox.
    pub(super) fn take_over_agent(&mut self, context: &mut Context, id: AgentId) {
        let agent = &mut self.agents[&id];
        if agent.stored.mode == Mode::Conflict {
            agent.stored.mode = Mode::MustRecover(RecoveryCause::Clone);
            agent.save(&mut context.io.store);
            agent.begin_recovery(RecoveryCause::Clone).is_log_complete = false;
            agent.publish_state(context);
        }
        if let Some(recovery) = &mut agent.recovery {
            recovery.is_takeover = true;
            self.leave_needs_secret(context, id);
            self.detach_agent(context, id);
        }
    }

    /// Makes this step the recovery commit. The caller stores the rotation to the fence in it too.
    pub(super) fn commit_recovery(&mut self, context: &mut Context, id: AgentId) {
        self.adopt_later_events(context, id);
        self.detach_agent(context, id);
        let agent = &mut self.agents[&id];
        let Some(recovery) = agent.recovery.take() else { return };
        agent.stored.fence = agent.tip().sequence_number + 1;
        agent.stored.mode = Mode::Active;
        agent.has_recovered = true;
        agent.save(&mut context.io.store);
        report_recovery(context, agent, recovery.cause);
        context.emit(Event::AgentRecovered { agent: id });
    }

    /// Ends the tasks and the pending rotation of an agent that cannot attach.
    pub(super) fn report_blocked(&mut self, context: &mut Context, id: AgentId) {
        let agent = &mut self.agents[&id];
        agent.rotation = None;
        agent.publish_state(context);
        context.emit(Event::AgentBlocked { agent: id });
        self.check_waiters(context, id);
    }

    /// Stores a mode in which the agent neither logs in nor signs.
    pub(super) fn block_agent(&mut self, context: &mut Context, id: AgentId, mode: Mode) {
        let agent = &mut self.agents[&id];
        if [mode, Mode::Duplicitous].contains(&agent.stored.mode) {
            return;
        }
        agent.stored.mode = mode;
        agent.recovery = None;
        agent.may_sign = false;
        agent.save(&mut context.io.store);
        self.detach_agent(context, id);
        self.report_blocked(context, id);
    }

    fn enter_conflict(&mut self, context: &mut Context, id: AgentId, reason: &str) {
        let detail = format!("{reason}; this copy stays in conflict until an operator recovers it");
        context.raise_alert(AlertKind::Clone, Some(id), detail);
        self.block_agent(context, id, Mode::Conflict);
    }

    /// A node that lost its disk has no journal, and an operator's takeover accepts any move.
    fn has_foreign_move(&self, id: AgentId) -> bool {
        let agent = &self.agents[&id];
        let is_foreign_move = |event: &KeyEvent| {
            let change = self.secrets.get_recorded_change(id, event.sequence_number());
            event.previous_hub().is_some() && change != Some(Change::Move(event.home_hub()))
        };
        agent.stored.mode == Mode::Active
            && !agent.is_taking_over()
            && agent
                .recovery
                .iter()
                .flat_map(|recovery| &recovery.later_events)
                .any(is_foreign_move)
    }

    /// Stores the later events with their keys, since mail may be sealed to any of them.
    fn adopt_later_events(&mut self, context: &mut Context, id: AgentId) {
        let agent = &mut self.agents[&id];
        let Some(recovery) = &mut agent.recovery else { return };
        for event in std::mem::take(&mut recovery.later_events) {
            let keys = self
                .secrets
                .list_secrets()
                .map(|secret| secret.derive_keys(agent.name(), event.sequence_number()))
                .find(|keys| keys.signing_key.public_key() == event.signing_key());
            // Without the event's secret, envelopes for its key fail to open and are sealed again.
            let keys = keys.unwrap_or_else(|| agent.stored.keys.clone());
            agent.append_event(context, &event, keys);
        }
        agent.save(&mut context.io.store);
    }
}

fn report_recovery(context: &mut Context, agent: &Agent, cause: RecoveryCause) {
    let (name, id, fence) = (agent.name().clone(), agent.id(), agent.fence());
    context.publish(EventData::Recovery { agent: name, id, fence, cause });
    let (kind, reason) = match cause {
        RecoveryCause::Stale => {
            (AlertKind::Restored, "the hub has seen a later state of this agent")
        }
        RecoveryCause::Clone => {
            (AlertKind::Restored, "another process has used this agent's mailbox")
        }
        RecoveryCause::Unconfirmed => {
            (AlertKind::Unconfirmed, "the node and its hub stopped together")
        }
        RecoveryCause::DetachedRotation => return,
    };
    context.raise_alert(kind, Some(id), format!("{reason}; the agent's open tasks are ended"));
}
