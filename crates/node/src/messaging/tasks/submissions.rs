//! Applies a batch of messages, task requests and task updates in its order.

use zoweave_client::types::{
    ApiError, BatchResults, ErrorCode, ForAgent, Submission, SubmissionBatch, SubmissionResult,
    TaskUpdate,
};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Name};

use super::commands::{find_task, open_task, update_task};
use crate::contacts;
use crate::messaging::outbox::Outbox;
use crate::messaging::services::Services;

pub(super) fn apply_submissions(
    services: &mut Services,
    outbox: &mut Outbox,
    SubmissionBatch { agent, blocked_streams, items }: SubmissionBatch<Submission>,
) -> BatchResults<SubmissionResult> {
    // A stream that the client named has no refusal of its own.
    let mut refusals: HashMap<String, Option<ApiError>> =
        blocked_streams.into_iter().map(|stream| (stream, None)).collect();
    let apply_in_order = |item| {
        let (recipient, queue) = find_stream(services, &agent, &item)?;
        let format_stream = || format!("{recipient}/{}", queue.as_ref().map_or("", Name::as_str));
        let refusal = if refusals.is_empty() { None } else { refusals.get(&format_stream()) };
        let error = match refusal {
            Some(Some(error)) => error.clone(),
            Some(None) => {
                let message = format!("earlier items for recipient {recipient} are still blocked");
                ApiError::new(ErrorCode::Backpressure, message)
            }
            None => match apply_submission(services, outbox, agent.clone(), item) {
                Err(error) if error.code.is_transient() => error,
                result => return result,
            },
        };
        if error.code == ErrorCode::Unavailable {
            services.identity.prioritize_attach(services.find_agent(&agent)?);
        }
        refusals.insert(format_stream(), Some(error.clone()));
        Ok(SubmissionResult::Blocked { stream: format_stream(), error })
    };
    items.into_iter().map(apply_in_order).collect()
}

/// Returns the recipient and the queue of `item`.
fn find_stream(
    services: &mut Services,
    agent: &Name,
    item: &Submission,
) -> Result<(AgentId, Option<Name>), ApiError> {
    let (address, queue) = match item {
        Submission::Message(request) => (&request.to, &request.queue),
        Submission::Task(request) => (&request.to, &request.queue),
        Submission::TaskUpdate { task, .. } => {
            let (_, task) = find_task(services, agent, *task)?;
            return Ok((task.peer, task.peer_queue));
        }
    };
    let (recipient, _) = contacts::resolve_address(services.context, services.identity, address)?;
    Ok((recipient, queue.clone()))
}

fn apply_submission(
    services: &mut Services,
    outbox: &mut Outbox,
    agent: Name,
    item: Submission,
) -> Result<SubmissionResult, ApiError> {
    match item {
        Submission::Message(request) => outbox
            .send_message(services, ForAgent { agent, request }.into())
            .map(SubmissionResult::Message),
        Submission::Task(request) => {
            open_task(services, outbox, ForAgent { agent, request }).map(SubmissionResult::Task)
        }
        Submission::TaskUpdate { .. } if services.context.access_rules.is_call_restricted => {
            Err(contacts::build_unverified_token_error())
        }
        Submission::TaskUpdate { task, request } => {
            let update = TaskUpdate { agent, task, request };
            update_task(services, outbox, update).map(SubmissionResult::Task)
        }
    }
}
