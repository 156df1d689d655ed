//! Holds the answer to a task's update until the session log has a state version that includes it. A
//! restore that loses an answered update therefore causes a recovery, which ends the task.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Instant, StateVersion};
use zoweave_runtime::RequestId;

use crate::Reply;
use crate::identity::{Agent, Identity};
use crate::messaging::services::Services;

/// Long enough for a failover.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(8);

type Versions = HashMap<AgentId, StateVersion>;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The versions that the answer to the current call awaits.
    required_versions: Versions,
    /// In the order of their deadlines.
    held_replies: Vec<HeldReply>,
    /// The versions for which a call has timed out.
    overdue_versions: Versions,
}

struct HeldReply {
    request: RequestId,
    reply: Reply,
    versions: Versions,
    deadline: Instant,
}

impl Confirmations {
    /// Whether the current call's reply must wait for a confirmation.
    pub fn is_required(&self) -> bool {
        !self.required_versions.is_empty()
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.held_replies.first().map(|held| held.deadline)
    }
}

/// Refuses an update whose confirmation cannot be expected, so that it delays no other item of its call.
pub(super) fn check_confirmable(services: &Services, agent: AgentId) -> Result<(), ApiError> {
    let overdue_version = services.tasks.confirmations.overdue_versions.get(&agent);
    let problem = if !services.is_attached(agent) {
        "is not attached to its home hub"
    } else if overdue_version
        .is_some_and(|&version| !is_confirmed(services.identity, agent, version))
    {
        "waits for its hub to confirm an earlier update"
    } else {
        return Ok(());
    };
    Err(ApiError::new(ErrorCode::Unavailable, format!("agent {agent} {problem}")))
}

/// Makes the next [`hold_reply`] wait for the present state of the attached `agent`.
pub fn require_confirmation(services: &mut Services, agent: AgentId) {
    let version = services.identity.request_confirmation(services.context, agent);
    services.tasks.confirmations.required_versions.insert(agent, version);
}

pub(super) fn discard_required_versions(services: &mut Services) {
    services.tasks.confirmations.required_versions.clear();
}

pub(super) fn hold_reply(services: &mut Services, request: RequestId, reply: Reply) {
    let versions = std::mem::take(&mut services.tasks.confirmations.required_versions);
    if versions.is_empty() {
        return services.context.io.reply(request, reply);
    }
    let deadline = services.now().monotonic + CONFIRMATION_TIMEOUT;
    services.tasks.confirmations.held_replies.push(HeldReply {
        request,
        reply,
        versions,
        deadline,
    });
}

pub(super) fn release_replies(services: &mut Services) {
    let (now, confirmations) = (services.now().monotonic, &mut services.tasks.confirmations);
    let is_due = |held: &mut HeldReply| {
        held.versions.retain(|&agent, version| !is_confirmed(services.identity, agent, *version));
        held.versions.is_empty() || held.deadline <= now
    };
    for HeldReply { request, mut reply, versions, .. } in
        confirmations.held_replies.extract_if(.., is_due)
    {
        if !versions.is_empty() {
            let message = "the node has applied the call, but its hub has not confirmed the task's \
                           update; repeat the call with the same idempotency_key";
            reply = Reply::Error(ApiError::new(ErrorCode::Timeout, message));
            confirmations.overdue_versions.extend(versions);
        }
        services.context.io.reply(request, reply);
    }
}

fn is_confirmed(identity: &Identity, agent: AgentId, version: StateVersion) -> bool {
    identity.get_agent(agent).map(Agent::confirmed_version) >= Some(version)
}
