//! Signs and stores rotations.
//!
//! An ordinary event depends only on the secret and the prior tip, so a restored node repeats it
//! byte for byte. An event that makes a [`Change`] does not. It therefore directly follows an
//! ordinary event of the same process, which has repeated whatever event a restore hid, and it is
//! recorded in the keyring's journal before it is signed. From then on this node signs nothing else
//! at that sequence number, whatever backup it starts from.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode, EventData};
use zoweave_protocol::key_log::{KeyEventError, RotationKind};
use zoweave_protocol::{
    AgentId, KeyEvent, KeyState, Name, RotationReason, RotationSecret, Statement, parallel,
};

use super::agent::{Departure, build_registration};
use super::login_queue::GrantState;
use super::{Identity, RecoveryCause, Timer, tables};
use crate::Context;
use crate::keyring::{Change, JournalEntry};

/// How long an urgent rotation waits for a reachable hub to attach the agent. Rotating while
/// detached ends the agent's tasks, which a verdict that is on its way would avoid.
const HUB_BYPASS_DELAY: Duration = Duration::from_millis(500);

/// What an operator or an application asks for.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct RotationRequest {
    pub is_emergency: bool,
    pub change: Option<Change>,
    /// Whether to go through the cosigners if the home hub does not attach the agent.
    pub may_bypass_hub: bool,
}

/// An event that is ready to be signed.
pub(super) struct RotationJob {
    pub name: Name,
    pub secret: RotationSecret,
    /// The secret of the event's keys. It differs from `secret` if the event replaces that.
    next_secret: RotationSecret,
    prior: KeyState,
    change: Option<Change>,
    statement: Statement,
}

impl RotationJob {
    fn sign_event(&self) -> Result<KeyEvent, KeyEventError> {
        let kind = match self.change {
            None => RotationKind::Ordinary,
            Some(Change::ReplaceSecret(_)) => RotationKind::ReplaceSecret(&self.next_secret),
            Some(Change::Move(hub)) => RotationKind::Move(hub),
            Some(Change::Retire) => RotationKind::Retire,
        };
        self.secret.build_rotation(&self.name, &self.prior, kind, self.statement)
    }

    fn to_journal_entry(&self) -> Option<JournalEntry> {
        let (agent, sequence_number) = (self.prior.agent, self.prior.tip.sequence_number + 1);
        Some(JournalEntry::Event { agent, sequence_number, change: self.change? })
    }
}

impl Identity {
    /// Merges `request` into the agent's pending rotation. One event serves all requests so far.
    pub(super) fn request_rotation(
        &mut self,
        context: &Context,
        id: AgentId,
        request: RotationRequest,
    ) {
        let rotation = self.agents[&id].rotation.get_or_insert_default();
        rotation.is_emergency |= request.is_emergency;
        rotation.change = request.change.or(rotation.change);
        if request.may_bypass_hub && rotation.bypass_hub_at.is_none() {
            self.schedule_hub_bypass(context, id);
        }
        if self.agents[&id].has_urgent_rotation() {
            self.prioritize_attach(id);
        }
        if request.is_emergency {
            self.due_agents.push_front(id);
        } else {
            self.due_agents.push_back(id);
        }
    }

    /// Continues what the previous process left unfinished.
    pub(super) fn resume_rotation(&mut self, context: &mut Context, id: AgentId) {
        let agent = &mut self.agents[&id];
        let sequence_number = agent.tip().sequence_number;
        if let change @ Some(_) = self.secrets.get_recorded_change(id, sequence_number + 1) {
            agent.rotation.get_or_insert_default().change = change;
        }
        if !agent.stored.is_acknowledged && agent.key_state().move_count > 0 {
            // The new hub may have an earlier part of the log, without the old hub's receipts.
            agent.first_requested_event = Some(0);
        }
        if !agent.stored.is_acknowledged
            && let Some(event) = tables::read_event(&context.io.store, id, sequence_number)
            && event.claims_reason(RotationReason::Emergency)
        {
            self.cosigners.show_tip(context, agent);
        }
    }

    /// Describes the agent's next event. Returns `None` if a secret that it needs is unavailable.
    pub(super) fn prepare_rotation(&mut self, id: AgentId) -> Option<RotationJob> {
        let agent = &self.agents[&id];
        let prior = agent.latest_key_state().clone();
        let sequence_number = prior.tip.sequence_number + 1;
        let rotation = agent.rotation.as_deref();
        let prepared_change = rotation
            .filter(|rotation| rotation.prepared_sequence_number == Some(prior.tip.sequence_number))
            .and_then(|rotation| rotation.change);
        let change = self.secrets.get_recorded_change(id, sequence_number).or(prepared_change);
        let secret = self.secrets.find_for_agent(agent)?;
        let next_secret = match change {
            Some(Change::ReplaceSecret(tag)) => self.secrets.find_by_tag(tag)?,
            _ => secret.clone(),
        };
        let cause = agent.recovery.as_ref().map(|recovery| recovery.cause);
        let reason = match cause {
            _ if rotation.is_some_and(|rotation| rotation.is_emergency) => {
                RotationReason::Emergency
            }
            Some(RecoveryCause::Stale | RecoveryCause::Clone) => RotationReason::Restored,
            Some(RecoveryCause::Unconfirmed | RecoveryCause::DetachedRotation) => {
                RotationReason::Unconfirmed
            }
            None => RotationReason::Routine,
        };
        let fence = if cause.is_some() { sequence_number } else { agent.fence() };
        let (name, statement) = (agent.name().clone(), Statement { fence, reason });
        Some(RotationJob { name, secret, next_secret, prior, change, statement })
    }

    /// Signs and stores the events, and returns the agents that rotated.
    pub(super) fn rotate_agents(
        &mut self,
        context: &mut Context,
        mut jobs: Vec<RotationJob>,
    ) -> Vec<AgentId> {
        let entries: Vec<_> = jobs.iter().filter_map(RotationJob::to_journal_entry).collect();
        if let Err(error) = self.secrets.record_entries(&entries) {
            for job in jobs.extract_if(.., |job| job.change.is_some()) {
                self.fail_rotation(context, job.prior.agent, ErrorCode::Internal, &error);
            }
        }
        let events = parallel::map(&jobs, RotationJob::sign_event);
        let mut rotated_agents = Vec::with_capacity(jobs.len());
        for (job, event) in jobs.iter().zip(events) {
            match event {
                Ok(event) => {
                    self.commit_rotation(context, job, &event);
                    rotated_agents.push(job.prior.agent);
                }
                Err(error) => {
                    self.fail_rotation(context, job.prior.agent, ErrorCode::InvalidState, &error)
                }
            }
        }
        rotated_agents
    }

    pub(super) fn cancel_rotation(&mut self, context: &mut Context, id: AgentId, error: &ApiError) {
        self.agents[&id].rotation = None;
        self.fail_rotation_waiters(context, id, error);
        self.due_agents.push_back(id);
    }

    fn fail_rotation(
        &mut self,
        context: &mut Context,
        id: AgentId,
        code: ErrorCode,
        error: &dyn std::error::Error,
    ) {
        tracing::error!(agent = %id, %error, "cannot sign a rotation");
        self.cancel_rotation(context, id, &ApiError::new(code, error.to_string()));
        if self.agents[&id].recovery.is_some() {
            self.agents[&id].may_sign = false;
            self.delay_login(context, id, super::login::LOGIN_RETRY_DELAY);
        }
    }

    fn commit_rotation(&mut self, context: &mut Context, job: &RotationJob, event: &KeyEvent) {
        let id = event.agent();
        let was_attached = self.agents[&id].is_attached();
        let is_recovery = self.agents[&id].recovery.is_some();
        if is_recovery {
            self.commit_recovery(context, id);
        }
        self.detach_agent(context, id);

        let agent = &mut self.agents[&id];
        agent.append_event(
            context,
            event,
            job.next_secret.derive_keys(&job.name, event.sequence_number()),
        );
        // The later sequence number also outranks whatever the holder of a revoked key registered.
        agent.stored.registration = build_registration(&job.next_secret, &job.name, event);
        agent.stored.is_acknowledged = false;
        agent.stored.departure = matches!(job.change, Some(Change::Move(_) | Change::Retire))
            .then_some(Departure {
                hub: job.prior.home_hub,
                needs_verdict: !is_recovery,
                receipt_count: 0,
            });
        agent.save(&mut context.io.store);
        agent.is_reattaching |= was_attached;
        agent.may_sign = false;
        agent.cosigner_count = 0;

        let emergency = job.statement.reason == RotationReason::Emergency;
        if emergency {
            self.cosigners.show_tip(context, agent);
        }
        context.publish(EventData::Rotation {
            agent: job.name.clone(),
            id,
            tip: event.tip(),
            emergency,
        });
        self.continue_rotation(context, job);
        if event.is_retirement() {
            self.report_blocked(context, id);
        }
    }

    /// Keeps the pending rotation only if its change is still to be made.
    fn continue_rotation(&mut self, context: &Context, job: &RotationJob) {
        let agent = &mut self.agents[&job.prior.agent];
        let Some(mut rotation) = agent.rotation.take() else { return };
        if rotation.change.is_none_or(|change| agent.has_made_change(change)) {
            return;
        }
        rotation.grant_state = GrantState::Granted;
        rotation.prepared_sequence_number =
            job.change.is_none().then_some(agent.tip().sequence_number);
        if agent.rotation.insert(rotation).bypass_hub_at.is_some() {
            self.schedule_hub_bypass(context, job.prior.agent);
        }
    }

    fn schedule_hub_bypass(&mut self, context: &Context, id: AgentId) {
        let time = context.io.now.monotonic + HUB_BYPASS_DELAY;
        self.agents[&id].rotation.get_or_insert_default().bypass_hub_at = Some(time);
        self.timers.set(Timer::BypassHub(id), time);
    }
}
