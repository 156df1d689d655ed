//! Requests that are answered once each of their agents meets a condition, or after their wait.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_client::types::{AgentInfo, AgentState, ApiError, BatchResults, ErrorCode};
use zoweave_protocol::wire::session::LoginRefusal;
use zoweave_protocol::{AgentId, Instant};
use zoweave_runtime::RequestId;
use zoweave_runtime::scheduling::Waiters;

use super::Services;
use crate::identity::Agent;
use crate::keyring::Change;

/// A rotation waits at least this long for its hub's grant, however short its own wait is.
const MIN_GRANT_WAIT: Duration = Duration::from_secs(2);
/// How long an emergency rotation waits for the notice of a home hub that follows an acting primary.
const MAX_ENROLLMENT_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy)]
pub(super) enum Condition {
    /// The agent is attached, or in a state that an operator can end.
    Created,
    Attached,
    /// The agent is attached, and the journal requires no further event of it.
    Recovered,
    /// The group stores an event after `prior_sequence_number`, and the event of `change`.
    Rotated {
        prior_sequence_number: u32,
        change: Option<Change>,
        is_emergency: bool,
    },
}

#[derive(Default)]
pub(super) struct Requests(Waiters<AgentId, Batch>);

struct Batch {
    /// By item index.
    results: BTreeMap<usize, Result<AgentInfo, ApiError>>,
    /// The items without a result, by agent and item index.
    open_items: BTreeMap<(AgentId, usize), Condition>,
    deadline: Instant,
    grant_deadline: Instant,
    /// Until it passes. It is never after `deadline`.
    enrollment_deadline: Option<Instant>,
}

impl Requests {
    pub fn wait_for_agents(
        &mut self,
        services: &mut Services,
        request: RequestId,
        items: BatchResults<(AgentId, Condition)>,
        wait: Duration,
    ) {
        let now = services.context.io.now.monotonic;
        // Even without a wait, the reply follows the step that plans the first batch.
        let deadline = now + wait.max(Duration::from_millis(1));
        let (results, open_items) = Default::default();
        let first_deadline = deadline.min(now + MAX_ENROLLMENT_WAIT);
        let (grant_deadline, enrollment_deadline) = (now + MIN_GRANT_WAIT, Some(first_deadline));
        let mut batch =
            Batch { results, open_items, deadline, grant_deadline, enrollment_deadline };
        for (index, item) in items.into_iter().enumerate() {
            match item {
                Ok((id, condition)) => {
                    batch.open_items.insert((id, index), condition);
                    batch.evaluate_items(services, id, None);
                }
                Err(error) => drop(batch.results.insert(index, Err(error))),
            }
        }
        self.reply_or_wait(services, request, batch, first_deadline);
    }

    /// `rotation_error` ends the items that need an event which the agent has not signed.
    pub fn check_conditions(
        &mut self,
        services: &mut Services,
        id: AgentId,
        rotation_error: Option<&ApiError>,
    ) {
        self.evaluate_batches(services, id, |_| rotation_error);
    }

    /// Ends the items that move the agent, and leaves its other rotations waiting.
    pub fn fail_moves(&mut self, services: &mut Services, id: AgentId, error: &ApiError) {
        self.evaluate_batches(services, id, |batch| match batch.open_items.values().next() {
            Some(Condition::Rotated { change: Some(Change::Move(_)), .. }) => Some(error),
            _ => None,
        });
    }

    fn evaluate_batches<'a>(
        &mut self,
        services: &mut Services,
        id: AgentId,
        get_error: impl Fn(&Batch) -> Option<&'a ApiError>,
    ) {
        for request in self.0.list_requests(&id) {
            let batch = self.0.get_mut(request).expect("the request was just listed");
            batch.evaluate_items(services, id, get_error(batch));
            if batch.is_finished(services, id)
                && let Some(batch) = self.0.remove(request)
            {
                batch.reply(services, request);
            }
        }
    }

    pub fn is_awaited(&self, id: AgentId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn cancel(&mut self, request: RequestId) {
        self.0.remove(request);
    }

    pub fn flush(&mut self, services: &mut Services) {
        let now = services.context.io.now.monotonic;
        while let Some((request, mut batch)) = self.0.pop_due(now) {
            if batch.enrollment_deadline.take().is_some() {
                for id in Vec::from_iter(batch.open_items.keys().map(|&(id, _)| id)) {
                    batch.evaluate_items(services, id, None);
                }
            }
            let deadline = if now < batch.deadline { batch.deadline } else { batch.grant_deadline };
            self.reply_or_wait(services, request, batch, deadline);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.0.next_deadline()
    }

    fn reply_or_wait(
        &mut self,
        services: &mut Services,
        request: RequestId,
        batch: Batch,
        deadline: Instant,
    ) {
        if batch.is_finished(services, AgentId::MIN) {
            return batch.reply(services, request);
        }
        let agents = batch.open_items.keys().map(|&(id, _)| id).collect();
        self.0.insert(request, agents, deadline, batch);
    }
}

impl Batch {
    fn evaluate_items(
        &mut self,
        services: &Services,
        id: AgentId,
        rotation_error: Option<&ApiError>,
    ) {
        let agent = services.get_agent(id);
        let awaits_enrollment = self.enrollment_deadline.is_some()
            && services.identity.expects_enrollment(services.links, id);
        let finished =
            self.open_items.extract_if((id, 0)..(id, usize::MAX), |&(_, index), condition| {
                let failure =
                    rotation_error.filter(|_| !condition.is_signed(agent)).cloned().map(Err);
                let result =
                    failure.or_else(|| condition.evaluate(services, agent, awaits_enrollment));
                result.map(|result| self.results.insert(index, result)).is_some()
            });
        finished.for_each(drop);
    }

    /// Grants follow the order of the identifiers, so the search for a waiting agent starts at
    /// `changed_agent`.
    fn is_finished(&self, services: &Services, changed_agent: AgentId) -> bool {
        let (now, start) = (services.context.io.now.monotonic, (changed_agent, 0));
        let mut items = self.open_items.range(start..).chain(self.open_items.range(..start));
        let awaits_grant = |(&(id, _), _)| {
            let agent = services.get_agent(id);
            agent.is_attached() && agent.controller.has_pending_rotation()
        };
        self.open_items.is_empty()
            || (self.deadline <= now && (self.grant_deadline <= now || !items.any(awaits_grant)))
    }

    /// Replies with each agent's present state. The work that the request started continues.
    fn reply(mut self, services: &mut Services, request: RequestId) {
        for ((id, index), condition) in self.open_items {
            self.results.insert(index, condition.describe_unmet(services, services.get_agent(id)));
        }
        services.reply(request, Vec::from_iter(self.results.into_values()));
    }
}

impl Condition {
    /// Returns `None` while `agent` can still meet the condition.
    fn evaluate(
        self,
        services: &Services,
        agent: Agent,
        awaits_enrollment: bool,
    ) -> Option<Result<AgentInfo, ApiError>> {
        let controller = agent.controller;
        let is_blocked = controller.is_blocked() || controller.needs_secret();
        let has_departed = controller.departure().is_none();
        let is_final =
            agent.is_attached() || (agent.state() == AgentState::Retired && has_departed);
        let is_met = match self {
            Self::Created if controller.is_permanently_inactive() => {
                return Some(Err(build_state_error(agent)));
            }
            Self::Created => is_final || is_blocked,
            Self::Attached => is_final,
            Self::Recovered => {
                is_final && !controller.lacks_secret && !controller.has_required_rotation()
            }
            Self::Rotated { is_emergency, .. } => {
                let is_stored_without_hub = controller.has_confirmed_permit()
                    && has_departed
                    && ((is_emergency && agent.session.is_awaiting_notice() && !awaits_enrollment)
                        || agent.session.is_hub_unreachable(services.links));
                self.is_signed(agent)
                    && (is_final || is_stored_without_hub)
                    && (is_emergency || !agent.is_resealing())
            }
        };
        match agent.session.last_refusal() {
            _ if is_met => Some(Ok(services.describe_agent(agent))),
            _ if is_blocked => Some(Err(build_state_error(agent))),
            Some(refusal @ LoginRefusal::CreationRateLimit) => {
                Some(Err(ApiError::new(ErrorCode::Backpressure, refusal.to_string())))
            }
            _ => None,
        }
    }

    fn describe_unmet(self, services: &Services, agent: Agent) -> Result<AgentInfo, ApiError> {
        if matches!(self, Self::Recovered) && agent.controller.lacks_secret {
            let message = format!(
                "no available rotation secret can finish the rotation of agent {:?}",
                agent.name()
            );
            return Err(ApiError::new(ErrorCode::NeedsSecret, message));
        }
        if self.is_signed(agent) {
            // `cosigner_count` has reached the threshold, so `AgentInfo` would look like a confirmation.
            if matches!(self, Self::Rotated { is_emergency: true, .. })
                && agent.controller.has_permit()
                && !agent.controller.has_confirmed_permit()
            {
                let message = format!(
                    "the rotation of agent {:?} is unconfirmed, and the node keeps trying: {} cosigners \
                     store it, but it needs more while the home hub may lack the group's last change",
                    agent.name(),
                    agent.controller.cosigner_count,
                );
                return Err(ApiError::new(ErrorCode::Timeout, message));
            }
            // A delegator's node may go offline after the reply, so only a stored revocation is a success.
            if !matches!(self, Self::Rotated { change: Some(Change::Revoke(_)), .. }) {
                return Ok(services.describe_agent(agent));
            }
        }
        let reason = agent.explain_wait(services.links);
        let limit = match self {
            Self::Rotated { is_emergency: true, .. }
            | Self::Rotated { change: Some(Change::ReplaceSecret(_)), .. } => "",
            _ if self.is_signed(agent) => "",
            _ => " until it restarts",
        };
        let message = format!(
            "the event of agent {:?} is still pending, and the node keeps trying{limit}: {}",
            agent.name(),
            reason.as_deref().unwrap_or("its group has not answered"),
        );
        Err(ApiError::new(ErrorCode::Timeout, message))
    }

    /// Returns whether the node has signed every event that the condition needs.
    pub(super) fn is_signed(self, agent: Agent) -> bool {
        let Self::Rotated { prior_sequence_number, change, .. } = self else { return true };
        agent.tip().sequence_number > prior_sequence_number
            && change.is_none_or(|change| agent.controller.has_made_change(change))
    }
}

/// Says that the agent's state does not allow a request, and what the operator can do.
pub(super) fn build_state_error(agent: Agent) -> ApiError {
    let (name, state) = (agent.name(), agent.state());
    let (code, advice) = match state {
        AgentState::NeedsSecret => {
            (ErrorCode::NeedsSecret, "; run `zoweave agent recover` with its rotation secret")
        }
        AgentState::Conflict => {
            (ErrorCode::InvalidState, "; stop the other copy and run `zoweave agent recover`")
        }
        AgentState::Retired | AgentState::Duplicitous => {
            (ErrorCode::InvalidState, "; create an agent with another name")
        }
        _ => (ErrorCode::InvalidState, ""),
    };
    ApiError::new(code, format!("agent {name:?} is in state {state}{advice}"))
}
