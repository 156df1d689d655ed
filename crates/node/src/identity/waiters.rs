//! Requests that are answered once each of their agents has reached a goal, or after their wait.

use std::time::Duration;

use zoweave_client::types::{AgentInfo, AgentState, ApiError, BatchResults, ErrorCode};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::session::LoginRefusal;
use zoweave_protocol::{AgentId, Instant};
use zoweave_runtime::RequestId;

use super::agent::Agent;
use super::{Identity, Timer};
use crate::Context;
use crate::keyring::Change;

/// A rotation waits at least this long for its hub's grant, however short its own wait is. A secret
/// that came with the request is discarded after the reply.
const MIN_GRANT_WAIT: Duration = Duration::from_secs(2);
const GRANT_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, Clone, Copy)]
pub(super) enum Goal {
    /// The agent is attached, or in a state that only an operator can end.
    Created,
    Attached,
    /// The group stores an event after `prior_sequence_number`, and the event of `change`.
    Rotated {
        prior_sequence_number: u32,
        change: Option<Change>,
    },
}

#[derive(Default)]
pub(super) struct Waiters {
    requests: HashMap<RequestId, WaitingRequest>,
    /// The request and the item index of each open item.
    items_by_agent: HashMap<AgentId, Vec<(RequestId, usize)>>,
}

struct WaitingRequest {
    items: Vec<Item>,
    open_count: usize,
    started_at: Instant,
}

enum Item {
    Open(AgentId, Goal),
    Finished(Result<AgentInfo, ApiError>),
}

impl Identity {
    pub(super) fn wait_for_agents(
        &mut self,
        context: &mut Context,
        request: RequestId,
        goals: BatchResults<(AgentId, Goal)>,
        wait: Duration,
    ) {
        let mut waiting = WaitingRequest {
            items: Vec::with_capacity(goals.len()),
            open_count: 0,
            started_at: context.io.now.monotonic,
        };
        for (index, goal) in goals.into_iter().enumerate() {
            let item = match goal {
                Ok((id, goal)) => self
                    .evaluate_goal(context, id, goal)
                    .map_or(Item::Open(id, goal), Item::Finished),
                Err(error) => Item::Finished(Err(error)),
            };
            if let Item::Open(id, _) = item {
                self.waiters.items_by_agent.entry(id).or_default().push((request, index));
                waiting.open_count += 1;
            }
            waiting.items.push(item);
        }
        // Even without a wait, the reply follows the step that plans the first batch.
        let delay = if waiting.open_count == 0 {
            Duration::ZERO
        } else {
            wait.max(Duration::from_millis(1))
        };
        self.waiters.requests.insert(request, waiting);
        self.timers.set(Timer::Request(request), context.io.now.monotonic + delay);
    }

    pub(super) fn check_waiters(&mut self, context: &mut Context, id: AgentId) {
        self.finish_items(context, id, |identity, context, goal| {
            identity.evaluate_goal(context, id, goal)
        });
    }

    pub(super) fn fail_rotation_waiters(
        &mut self,
        context: &mut Context,
        id: AgentId,
        error: &ApiError,
    ) {
        self.finish_items(context, id, |identity, _, goal| {
            (!is_signed(&identity.agents[&id], goal)).then(|| Err(error.clone()))
        });
    }

    pub(super) fn handle_request_timeout(&mut self, context: &mut Context, request: RequestId) {
        let now = context.io.now.monotonic;
        let is_awaiting_grant = |item: &Item| match item {
            Item::Open(id, _) => {
                self.agents[id].is_attached() && self.agents[id].rotation.is_some()
            }
            Item::Finished(_) => false,
        };
        if let Some(waiting) = self.waiters.requests.get(&request)
            && now < waiting.started_at + MIN_GRANT_WAIT
            && waiting.items.iter().any(is_awaiting_grant)
        {
            self.timers.set(Timer::Request(request), now + GRANT_POLL_INTERVAL);
        } else {
            self.finish_request(context, request);
        }
    }

    /// Replies with each agent's present state. The work that the request started continues.
    pub(crate) fn finish_request(&mut self, context: &mut Context, request: RequestId) {
        self.timers.cancel(&Timer::Request(request));
        self.secrets.discard_supplied_secrets(request);
        self.pending_moves.retain(|pending| pending.request != request);
        if let Some(error) = self.cancel_creation(request) {
            return context.io.reply(request, error.into());
        }
        let Some(waiting) = self.waiters.requests.swap_remove(&request) else { return };
        let mut results: BatchResults<AgentInfo> = Vec::with_capacity(waiting.items.len());
        for item in waiting.items {
            results.push(match item {
                Item::Finished(result) => result,
                Item::Open(id, goal) => {
                    self.waiters.remove_items(id, |item| item.0 == request);
                    self.describe_unfinished(context, &self.agents[&id], goal)
                }
            });
        }
        context.io.reply(request, results.into());
    }

    fn finish_items(
        &mut self,
        context: &mut Context,
        id: AgentId,
        evaluate: impl Fn(&Self, &Context, Goal) -> Option<Result<AgentInfo, ApiError>>,
    ) {
        for (request, index) in self.waiters.items_by_agent.get(&id).cloned().unwrap_or_default() {
            let Item::Open(_, goal) = self.waiters.requests[&request].items[index] else {
                continue;
            };
            let Some(result) = evaluate(self, context, goal) else { continue };
            self.waiters.remove_items(id, |item| *item == (request, index));
            let waiting = &mut self.waiters.requests[&request];
            waiting.items[index] = Item::Finished(result);
            waiting.open_count -= 1;
            if waiting.open_count == 0 {
                self.finish_request(context, request);
            }
        }
    }

    /// Returns `None` while the agent has not reached `goal`.
    fn evaluate_goal(
        &self,
        context: &Context,
        id: AgentId,
        goal: Goal,
    ) -> Option<Result<AgentInfo, ApiError>> {
        let agent = &self.agents[&id];
        let state = agent.state();
        let is_blocked = matches!(
            state,
            AgentState::NeedsSecret | AgentState::Conflict | AgentState::Duplicitous
        );
        let is_settled = agent.is_attached()
            || (state == AgentState::Retired && agent.stored.departure.is_none());
        let is_reached = match goal {
            Goal::Created => is_settled || is_blocked,
            Goal::Attached => is_settled,
            Goal::Rotated { .. } => {
                let is_stored_without_hub = agent.may_sign
                    && agent.stored.departure.is_none()
                    && self.is_hub_unreachable(agent);
                is_signed(agent, goal) && (is_settled || is_stored_without_hub)
            }
        };
        match agent.last_refusal {
            _ if is_reached => Some(Ok(self.describe_agent(context, agent))),
            _ if is_blocked => Some(Err(build_state_error(agent))),
            Some(refusal @ LoginRefusal::CreationRateLimit) => {
                Some(Err(ApiError::new(ErrorCode::Backpressure, refusal.to_string())))
            }
            _ => None,
        }
    }

    fn describe_unfinished(
        &self,
        context: &Context,
        agent: &Agent,
        goal: Goal,
    ) -> Result<AgentInfo, ApiError> {
        if is_signed(agent, goal) {
            return Ok(self.describe_agent(context, agent));
        }
        let reason =
            self.explain_wait(agent).unwrap_or_else(|| "its group has not answered".to_owned());
        let message = format!(
            "the event of agent {:?} is still pending, and the node keeps trying: {reason}",
            agent.name()
        );
        Err(ApiError::new(ErrorCode::Timeout, message))
    }
}

impl Waiters {
    fn remove_items(&mut self, id: AgentId, is_removed: impl Fn(&(RequestId, usize)) -> bool) {
        if let Some(items) = self.items_by_agent.get_mut(&id) {
            items.retain(|item| !is_removed(item));
            if items.is_empty() {
                self.items_by_agent.swap_remove(&id);
            }
        }
        if self.items_by_agent.is_empty() {
            self.items_by_agent.shrink_to_fit();
        }
    }
}

/// Returns whether the node has signed every event that `goal` needs.
fn is_signed(agent: &Agent, goal: Goal) -> bool {
    let Goal::Rotated { prior_sequence_number, change } = goal else { return true };
    agent.tip().sequence_number > prior_sequence_number
        && change.is_none_or(|change| agent.has_made_change(change))
}

/// Says that the agent's state does not allow a request, and what the operator can do.
pub(super) fn build_state_error(agent: &Agent) -> ApiError {
    let (name, state) = (agent.name(), agent.state());
    let (code, advice) = match state {
        AgentState::NeedsSecret => {
            (ErrorCode::NeedsSecret, "; run `zoweave agent recover` with its rotation secret")
        }
        AgentState::Conflict => {
            (ErrorCode::InvalidState, "; stop the other copy and run `zoweave agent recover`")
        }
        _ => (ErrorCode::InvalidState, ""),
    };
    ApiError::new(code, format!("agent {name:?} is in state {state}{advice}"))
}
