//! Answers applications that ask what became of a message. Each reply waits for the commit, so an
//! outcome that an application has seen is final.

use std::time::Duration;

use zoweave_client::types::{
    ApiError, ErrorCode, MessageInfo, MessageKey, Outcome, OutcomesRequest, WaitCondition,
};
use zoweave_protocol::Instant;
use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_runtime::{RequestId, Timers};

use super::Outbox;
use super::stream::Diagnosis;
use super::tables::{FINISHED, OutboxKey, PendingMessage};
use crate::Context;
use crate::messaging::services::Services;
use crate::messaging::transport::Transmitter;
use crate::pins::Resolution;

#[derive(Default)]
pub(super) struct OutcomeWaiters {
    waiters: HashMap<RequestId, Waiter>,
    /// For each awaited message, the requests and its index in their outcomes.
    by_message: HashMap<OutboxKey, Vec<(RequestId, usize)>>,
    timers: Timers<RequestId>,
}

struct Waiter {
    outcomes: Vec<Outcome>,
    awaited: Vec<(OutboxKey, usize)>,
    /// How many more messages must finish before the reply.
    remaining_count: usize,
}

impl OutcomeWaiters {
    fn insert(&mut self, request: RequestId, waiter: Waiter, deadline: Instant) {
        for &(key, index) in &waiter.awaited {
            self.by_message.entry(key).or_default().push((request, index));
        }
        self.waiters.insert(request, waiter);
        self.timers.set(request, deadline);
    }

    pub fn remove(&mut self, request: RequestId) -> Option<Vec<Outcome>> {
        let waiter = self.waiters.swap_remove(&request)?;
        self.timers.cancel(&request);
        for (key, _) in waiter.awaited {
            if let Entry::Occupied(mut entry) = self.by_message.entry(key) {
                entry.get_mut().retain(|(other, _)| *other != request);
                if entry.get().is_empty() {
                    entry.swap_remove();
                }
            }
        }
        Some(waiter.outcomes)
    }

    pub fn record_outcome(&mut self, context: &mut Context, key: OutboxKey, outcome: &Outcome) {
        for (request, index) in self.by_message.swap_remove(&key).unwrap_or_default() {
            let Some(waiter) = self.waiters.get_mut(&request) else { continue };
            waiter.outcomes[index] = outcome.clone();
            waiter.remaining_count -= 1;
            if waiter.remaining_count == 0 {
                self.answer_request(context, request);
            }
        }
    }

    pub fn answer_timed_out(&mut self, context: &mut Context) {
        while let Some(request) = self.timers.pop_due(context.io.now.monotonic) {
            self.answer_request(context, request);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }

    fn answer_request(&mut self, context: &mut Context, request: RequestId) {
        if let Some(outcomes) = self.remove(request) {
            context.io.reply(request, outcomes.into());
        }
    }
}

impl Outbox {
    pub(super) fn wait_for_outcomes(
        &mut self,
        services: &mut Services,
        request: RequestId,
        query: OutcomesRequest,
    ) {
        let (mut outcomes, mut awaited) = (Vec::with_capacity(query.messages.len()), Vec::new());
        for (index, MessageKey { agent: name, id }) in query.messages.into_iter().enumerate() {
            let key = services.identity.find_agent(&name).map(|agent| (agent, id));
            if let Some(key) = key.filter(|key| self.get_unexpired(services, *key).is_some()) {
                awaited.push((key, index));
                outcomes.push(Outcome::pending(name, id));
            } else if let Some(finished) = key.and_then(|key| services.store().get(&FINISHED, &key))
            {
                outcomes.push(Outcome::from_result(name, id, finished.result));
            } else {
                outcomes.push(Outcome::sender_restored(name, id));
            }
        }
        let remaining_count = match query.until {
            WaitCondition::AllFinal => awaited.len(),
            WaitCondition::AnyFinal if awaited.len() == outcomes.len() => awaited.len().min(1),
            WaitCondition::AnyFinal => 0,
        };
        if remaining_count == 0 || query.wait_ms == 0 {
            return services.context.io.reply(request, outcomes.into());
        }
        let deadline = services.now().monotonic + Duration::from_millis(query.wait_ms);
        self.waiters.insert(request, Waiter { outcomes, awaited, remaining_count }, deadline);
    }

    pub(super) fn describe_message(
        &mut self,
        services: &mut Services,
        transmitter: &Transmitter,
        MessageKey { agent: name, id }: MessageKey,
    ) -> Result<MessageInfo, ApiError> {
        let key = (services.find_agent(&name)?, id);
        if let Some(message) = self.get_unexpired(services, key) {
            return Ok(MessageInfo {
                outcome: Outcome::pending(name, id),
                recipient: message.recipient,
                expires_at: message.expires_at,
                task: message.compute_task_key(key).map(|(_, task)| task),
                waiting_for: self.describe_wait(services, transmitter, key, &message),
            });
        }
        let Some(message) = services.store().get(&FINISHED, &key) else {
            let message = format!("agent {name} has no record of message {id}");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        };
        Ok(MessageInfo {
            outcome: Outcome::from_result(name, id, message.result),
            recipient: message.recipient,
            expires_at: message.expires_at,
            task: message.task,
            waiting_for: None,
        })
    }

    /// Completes the phrase "waiting for".
    fn describe_wait(
        &self,
        services: &mut Services,
        transmitter: &Transmitter,
        (agent, id): OutboxKey,
        message: &PendingMessage,
    ) -> Option<String> {
        let stream = self.streams.get(&message.build_stream_key(agent))?;
        if !services.is_attached(agent) {
            let state = services.get_agent_state(agent)?;
            let cause = services.identity.get_agent(agent)?.explain_wait(services.links);
            let cause = cause.unwrap_or_else(|| format!("its state is {state}"));
            return Some(format!("the sender to attach to its home hub; {cause}"));
        }
        if !services.pins.is_synchronized() {
            return Some("the node to update its pins from its home hub".into());
        }
        let is_transmitted = stream.has_passed(message);
        if !is_transmitted
            && let Resolution::Pending =
                services.pins.resolve_peer(services.context, message.recipient, stream.hub)
        {
            return Some("the recipient's key log and notice from the recipient's hub".into());
        }
        let is_unanswered =
            stream.first_transfer.is_some_and(|transfer| transmitter.is_unanswered(transfer));
        Some(match stream.diagnosis {
            Some(Diagnosis::Refused(refusal)) => format!("a resend, because {refusal}"),
            Some(Diagnosis::Rejected(rejection)) => format!("a resend, because {rejection}"),
            Some(Diagnosis::ReceiptRejected) => {
                "a new receipt, because the last one failed a key or notice check".into()
            }
            _ if !is_transmitted => "its turn on the link to the home hub".into(),
            Some(Diagnosis::Claimed(claimed)) if claimed == id => {
                "the acknowledgement of the recipient's consumer, which has claimed it".into()
            }
            Some(Diagnosis::Claimed(_) | Diagnosis::QueuedAtRecipient) => {
                "a consumer at the recipient's node, which has queued this sender's messages".into()
            }
            None if is_unanswered => "the home hub to acknowledge it".into(),
            None => "the recipient's node, which has not answered; the hubs have it queued".into(),
        })
    }
}
