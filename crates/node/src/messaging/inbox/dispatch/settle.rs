//! Ends claims: by a consumer's acknowledgement, release or rejection, or by its death.
//!
//! A consumer discards a message's key once its call is answered with `confirmed` or `not_claimed`. Both
//! answers therefore wait for the hub to confirm a state version in which the claim has ended.
//! Otherwise an undetected restore could bring the claim back, and the handler would run again.

use std::time::Duration;

use zoweave_client::types::limits::MAX_REDELIVER_DELAY_MS;
use zoweave_client::types::{SettleRequest, SettleStatus, Settlement, TaskRole};
use zoweave_protocol::collections::{Cache, HashMap};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason, Instant, Name, SendId, StateVersion};
use zoweave_runtime::RequestId;
use zoweave_runtime::scheduling::{Backoff, Waiters};

use crate::identity::Agent;
use crate::messaging::inbox::backlog::Backlog;
use crate::messaging::inbox::receipts::queue_outcome;
use crate::messaging::inbox::tables::{
    FINISHED, InboxKey, InboxMessage, SUSPENSION_FLAG, State, TaskStream,
};
use crate::messaging::inbox::task_results::record_lost_update;
use crate::messaging::services::Services;
use crate::messaging::tasks::{get_lost_updates, has_refused_failure, record_attempt};

/// How long a call waits for the hub. It covers a rotation or a quick restart of the hub.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The items of several of the largest calls, at about 200 bytes each.
const OVERDUE_SETTLEMENT_CAPACITY: usize = 65_536;

pub struct Settlements {
    /// The open calls, by the agents of their messages.
    calls: Waiters<AgentId, SettlementCall>,
    /// The applied items of the calls that timed out, until their messages are claimed again. A repetition
    /// waits for the same version, so it succeeds however long a confirmation takes.
    overdue: Cache<InboxKey, OverdueSettlement>,
}

struct OverdueSettlement {
    call: (Name, Settlement, Option<SendId>),
    status: SettleStatus,
    version: StateVersion,
}

struct SettlementCall {
    consumer: Name,
    settlement: Settlement,
    statuses: Vec<SettleStatus>,
    unconfirmed_parts: HashMap<AgentId, CallPart>,
}

/// The messages of one call that belong to one agent.
#[derive(Default)]
struct CallPart {
    items: Vec<CallItem>,
    /// Absent until the agent is attached and the part is applied.
    version: Option<StateVersion>,
}

struct CallItem {
    index: usize,
    key: (InboxKey, Option<SendId>),
    restart_count: Option<u32>,
    /// It is reported once `version` is confirmed.
    status: SettleStatus,
    /// Absent if it is that of the whole part.
    version: Option<StateVersion>,
}

impl Default for Settlements {
    fn default() -> Self {
        Self { calls: Waiters::default(), overdue: Cache::new(OVERDUE_SETTLEMENT_CAPACITY) }
    }
}

impl Settlements {
    pub(super) fn is_open(&self, request: RequestId) -> bool {
        self.calls.get(request).is_some()
    }

    pub(super) fn discard_overdue(&mut self, key: InboxKey) {
        self.overdue.remove(&key);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.calls.next_deadline()
    }

    pub fn answer_timed_out_calls(&mut self, backlog: &mut Backlog, services: &mut Services) {
        while let Some((request, mut call)) = self.calls.pop_due(services.now().monotonic) {
            for (agent, part) in call.unconfirmed_parts {
                let confirmed_version =
                    services.identity.get_agent(agent).map(Agent::confirmed_version);
                for CallItem { index, key: (key, send_id), status, version, .. } in part.items {
                    let Some(version) = version.or(part.version) else { continue };
                    let is_claimed_again = |message: InboxMessage| matches!(message.state, State::Claimed { consumer, .. } if consumer == call.consumer);
                    if Some(version) <= confirmed_version {
                        call.statuses[index] = status;
                    } else if !backlog
                        .get_unfinished(services.store(), key)
                        .is_some_and(is_claimed_again)
                    {
                        let call = (call.consumer.clone(), call.settlement, send_id);
                        self.overdue.insert(key, OverdueSettlement { call, status, version });
                    }
                }
            }
            backlog.consumers.close_settlement(&call.consumer);
            services.context.io.reply(request, call.statuses.into());
        }
    }

    pub fn start_settlement(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        request: RequestId,
        settlement: Settlement,
        SettleRequest { consumer, messages }: SettleRequest,
    ) {
        let now = services.now().monotonic;
        if let Some(consumer) = backlog.consumers.renew_lease(&consumer, now) {
            consumer.last_settlement = Some(request);
            consumer.is_pipelined |=
                consumer.poll.as_ref().is_some_and(|poll| poll.max_in_flight > 0);
        }
        let mut statuses = vec![SettleStatus::NotClaimed; messages.len()];
        let mut unconfirmed_parts = HashMap::<_, CallPart>::default();
        for (index, key) in messages.into_iter().enumerate() {
            let agent = services.identity.find_agent(&key.agent);
            // The store may have lost the agent, and another restore may bring its claim back.
            if agent.is_none() && !services.identity.has_all_agents() {
                statuses[index] = SettleStatus::Unconfirmed;
            }
            // An agent in a terminal state has no claims, and can attach only through a recovery.
            if let Some(agent) =
                agent.filter(|agent| services.get_terminal_reason(*agent).is_none())
            {
                statuses[index] = SettleStatus::Unconfirmed;
                let restart_count = key.restart_count;
                let key = (InboxKey { agent, sender: key.sender, id: key.id }, key.send_id);
                unconfirmed_parts.entry(agent).or_default().items.push(CallItem {
                    index,
                    key,
                    restart_count,
                    status: statuses[index],
                    version: None,
                });
            }
        }
        if !statuses.contains(&SettleStatus::Unconfirmed) {
            return services.context.io.reply(request, statuses.into());
        }
        let agents: Vec<_> = unconfirmed_parts.keys().copied().collect();
        if let Some(consumer) = backlog.consumers.get_mut(&consumer) {
            consumer.open_settlement_count += 1;
        }
        let call = SettlementCall { consumer, settlement, statuses, unconfirmed_parts };
        self.calls.insert(request, agents.clone(), now + CONFIRMATION_TIMEOUT, call);
        agents.into_iter().for_each(|agent| self.advance_settlements(backlog, services, agent));
    }

    /// Applies the agent's waiting settlements if it is attached, and answers the confirmed ones.
    pub fn advance_settlements(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        agent: AgentId,
    ) {
        if !services.is_attached(agent) {
            return services.identity.prioritize_attach(agent);
        }
        for request in self.calls.list_requests(&agent) {
            self.advance_part(backlog, services, request, agent);
        }
    }

    fn advance_part(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        request: RequestId,
        agent: AgentId,
    ) -> Option<()> {
        let call = self.calls.get_mut(request)?;
        let mut part = call.unconfirmed_parts.swap_remove(&agent)?;
        if part.version.is_none() {
            let (consumer, settlement) = (call.consumer.clone(), call.settlement);
            for item in &mut part.items {
                item.status = self.settle_message(backlog, services, item, &consumer, settlement);
                if let Some(earlier) = self.overdue.get(&item.key.0)
                    && earlier.call == (consumer.clone(), settlement, item.key.1)
                {
                    (item.status, item.version) = (earlier.status, Some(earlier.version));
                }
            }
            let consumer = backlog.consumers.get(&consumer);
            part.version = if part.items.iter().all(|item| item.version.is_some()) {
                part.items.iter().filter_map(|item| item.version).max()
            } else if consumer.is_some_and(|consumer| consumer.is_pipelined) {
                Some(services.identity.request_deferred_confirmation(services.context, agent))
            } else {
                Some(services.identity.request_confirmation(services.context, agent))
            };
        }
        let call = self.calls.get_mut(request)?;
        let skips_confirmation = mutation::is_removed(Rule::ConsumerKeepsIdUntilConfirmed);
        if part.version > Some(services.identity.get_agent(agent)?.confirmed_version())
            && !skips_confirmation
        {
            call.unconfirmed_parts.insert(agent, part);
            return None;
        }
        part.items.into_iter().for_each(|item| call.statuses[item.index] = item.status);
        if call.unconfirmed_parts.is_empty() {
            let call = self.calls.remove(request)?;
            backlog.consumers.close_settlement(&call.consumer);
            let reply = call.statuses.into();
            match skips_confirmation {
                true => services.context.io.reply(request, reply),
                false => services.context.io.reply_early(request, reply),
            }
        }
        Some(())
    }

    fn settle_message(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        &CallItem { key: (key, send_id), restart_count, .. }: &CallItem,
        name: &Name,
        settlement: Settlement,
    ) -> SettleStatus {
        let message = backlog.get_unfinished(services.store(), key);
        let Some(mut message) = message.filter(|message| message.send.matches_id(send_id)) else {
            return repeat_settlement(services, key, send_id, settlement);
        };
        if !matches!(&message.state, State::Claimed { consumer, .. } if consumer == name)
            || restart_count
                .is_some_and(|count| count < message.count_restarts(services.store(), key))
        {
            return SettleStatus::NotClaimed;
        }
        if let Some((consumer, position)) = backlog.consumers.get_mut(name).zip(message.position) {
            consumer.record_settlement(position, services.now().monotonic);
        }
        self.discard_overdue(key);
        let has_failed = message.task_context.is_some_and(|task| {
            !message.is_task_update()
                && services.tasks.get_open_role((key.agent, task.id)).is_some()
                && has_refused_failure(services.store(), (key.agent, task.id))
        });
        let is_input = (message.task_context)
            .is_some_and(|task| task.role == TaskRole::Worker && task.state.is_none());
        let requester_task = message.task_context.filter(|task| task.role == TaskRole::Requester);
        let has_ended = (message.get_opened_task(key))
            .map(|task| services.tasks.get_open_role(task.key()).is_none());
        match settlement {
            Settlement::Suspend | Settlement::Retry { .. } if has_ended == Some(true) => {
                backlog.acknowledge_message(services, key, message)
            }
            Settlement::Suspend if has_ended.is_some() => {
                message.failed_attempt_count |= SUSPENSION_FLAG;
                backlog.postpone_message(services, key, message, None)
            }
            Settlement::Retry { delay_ms } => {
                if let Some(message) = fail_attempt(backlog, services, key, message) {
                    let delay = Duration::from_millis(delay_ms);
                    backlog.postpone_message(services, key, message, Some(delay))
                }
            }
            Settlement::Acknowledge | Settlement::Evict if has_failed => {
                backlog.move_to_dead_letters(services, key, message, FailureReason::Rejected)
            }
            Settlement::Acknowledge => backlog.acknowledge_message(services, key, message),
            Settlement::Evict => {
                record_lost_update(services, key, &message, |counts| counts.evicted_count += 1);
                backlog.acknowledge_message(services, key, message)
            }
            Settlement::Release => {
                backlog.return_to_stream(services, key, &mut message, State::Queued)
            }
            Settlement::Skip if is_input => {
                backlog.fail_message(services, key, message, FailureReason::Skipped)
            }
            Settlement::Reject | Settlement::Skip | Settlement::Suspend => {
                backlog.move_to_dead_letters(services, key, message, FailureReason::Rejected)
            }
        }
        if let Some(task) = requester_task {
            backlog.pass_settled_entries(
                services.store_mut(),
                TaskStream::new((key.agent, task.id), key.sender),
            );
        }
        SettleStatus::Confirmed
    }
}

/// Removes an idle consumer that has neither claims nor tasks, or whose lease has expired.
pub(super) fn remove_if_dead(backlog: &mut Backlog, services: &mut Services, name: &Name) {
    let is_expired = backlog.consumers.update_lease(name, services.now().monotonic);
    let Some(consumer) = backlog.consumers.get(name) else { return };
    if consumer.needs_lease() && !is_expired {
        return;
    }
    for key in consumer.claims.values().map(|claim| claim.key).collect::<Vec<_>>() {
        end_expired_claim(backlog, services, key);
    }
    for stream in
        backlog.consumers.get(name).map(|consumer| consumer.tasks.clone()).unwrap_or_default()
    {
        backlog.release_task(services, stream);
    }
    backlog.consumers.remove(name);
}

fn end_expired_claim(backlog: &mut Backlog, services: &mut Services, key: InboxKey) {
    let Some(message) = backlog.get_unfinished(services.store(), key) else { return };
    let State::Claimed { lease, .. } = message.state else { return };
    if !lease.redeliver {
        return backlog.move_to_dead_letters(services, key, message, FailureReason::OutcomeUnknown);
    }
    // Most consumers die for other reasons than the message, so the first redelivery is immediate.
    let [min_delay, max_delay] =
        [lease.redeliver_delay_ms, MAX_REDELIVER_DELAY_MS].map(Duration::from_millis);
    let backoff = message.count_failed_attempts().checked_sub(1).map(Backoff::from_failure_count);
    let delay = backoff.map(|backoff| backoff.compute_delay(min_delay..=max_delay));
    if let Some(mut message) = fail_attempt(backlog, services, key, message) {
        let deadline = services.now().monotonic + delay.unwrap_or_default();
        backlog.delay_message(services, key, &mut message, deadline);
    }
}

/// Returns the claimed `message` if it gets a further attempt, and otherwise makes it a dead letter.
fn fail_attempt(
    backlog: &mut Backlog,
    services: &mut Services,
    key: InboxKey,
    mut message: InboxMessage,
) -> Option<InboxMessage> {
    let State::Claimed { lease, consumer } = message.state.clone() else { return None };
    let task = message.get_opened_task(key).map(TaskStream::key);
    // The next attempt would run without that input.
    let has_evicted_input =
        task.is_some_and(|task| get_lost_updates(services.store(), task).evicted_count > 0);
    if has_evicted_input || message.is_last_attempt(lease) {
        let reason = match has_evicted_input {
            true => FailureReason::OutcomeUnknown,
            false => FailureReason::TooManyAttempts,
        };
        backlog.move_to_dead_letters(services, key, message, reason);
        return None;
    }
    message.failed_attempt_count += 1;
    if let Some(task) = task {
        record_attempt(services.store_mut(), task, message.count_failed_attempts(), &consumer);
    }
    Some(message)
}

/// A call is repeated after a crash of the node, which may have lost the receipt too.
fn repeat_settlement(
    services: &mut Services,
    key: InboxKey,
    send_id: Option<SendId>,
    settlement: Settlement,
) -> SettleStatus {
    let finished = services.store().get(&FINISHED, &key);
    let Some(finished) = finished.filter(|finished| finished.send.matches_id(send_id)) else {
        return SettleStatus::NotClaimed;
    };
    queue_outcome(services, key, finished);
    match (settlement, finished.result.map_err(|failure| failure.reason)) {
        (Settlement::Acknowledge | Settlement::Evict, Ok(()))
        | (Settlement::Skip, Err(FailureReason::Skipped))
        | (Settlement::Reject | Settlement::Skip, Err(FailureReason::Rejected)) => {
            SettleStatus::Confirmed
        }
        _ => SettleStatus::NotClaimed,
    }
}
