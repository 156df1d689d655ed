//! Serves consumers' polls: claims for their demand, and answers with offers or at the deadline.

use std::time::Duration;

use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{ApiError, ErrorCode, PollRequest, PollResponse, ReceivedMessage};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{Instant, Name};
use zoweave_runtime::RequestId;

use super::Dispatcher;
use super::claims::release_stalled_claims;
use super::consumers::{OpenPoll, Subscription};
use super::settle::remove_if_dead;
use crate::messaging::inbox::backlog::{Backlog, is_claim_budget_exhausted};
use crate::messaging::inbox::tables::{Lease, State, UNFINISHED};
use crate::messaging::services::Services;

impl Dispatcher {
    pub fn start_poll(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        request: RequestId,
        poll: PollRequest,
    ) -> Result<(), ApiError> {
        let name = &poll.consumer;
        backlog.consumers.register_consumer(name, services.now().monotonic)?;
        let consumer = backlog.consumers.get(name);
        let has_latest_cursor = poll.cursor.is_some()
            && consumer.is_some_and(|consumer| consumer.cursor == poll.cursor);
        update_subscription(backlog, services, &poll)?;
        answer_poll(backlog, services, name, Vec::new());
        if poll.close {
            close_consumer(backlog, services, name)?;
            let response =
                PollResponse { messages: Vec::new(), cursor: build_cursor(services, request) };
            services.context.io.reply(request, response.into());
            return Ok(());
        }
        if poll.max_in_flight == 0 {
            backlog.release_unseen_claims(services, name, None);
        }

        let deadline = services.now().monotonic + Duration::from_millis(poll.wait_ms);
        let open_poll = OpenPoll { request, max_in_flight: poll.max_in_flight, deadline };
        let consumer = backlog.consumers.open_poll(name, open_poll);
        consumer.uses_transcripts = poll.use_transcripts;
        consumer.accepts_files = poll.accept_files;
        consumer.is_pipelined =
            consumer.last_settlement.is_some_and(|call| self.settlements.is_open(call));
        let is_duration_changed = consumer.lease.duration_ms != poll.lease_ms;
        consumer.lease = Lease {
            duration_ms: poll.lease_ms,
            redeliver: poll.redeliver,
            max_attempts: poll.max_attempts,
            redeliver_delay_ms: poll.redeliver_delay_ms,
            owns_tasks: poll.own_tasks,
        };
        if !has_latest_cursor {
            consumer.repeat_offers();
        }
        if is_duration_changed && consumer.needs_lease() {
            store_lease_duration(backlog, services, name);
        }
        Ok(())
    }

    pub fn serve_consumers(&mut self, backlog: &mut Backlog, services: &mut Services) {
        backlog.consumers.lease_clock.advance(services.context.io);
        let names = backlog.consumers.take_scheduled(services.now().monotonic);
        // No consumer claims ahead what another could take now.
        names.iter().for_each(|name| self.claim_messages(backlog, services, name));
        for name in &names {
            self.claim_ready_messages(backlog, services, name, self.confirmation_timer.smoothed());
            self.serve_consumer(backlog, services, name);
        }
    }

    fn serve_consumer(&mut self, backlog: &mut Backlog, services: &mut Services, name: &Name) {
        let now = services.now().monotonic;
        let Some(consumer) = backlog.consumers.get(name) else { return };
        let mut has_more_work = false;
        if consumer.poll.is_some() {
            has_more_work = is_claim_budget_exhausted(services);
            let (messages, has_changed_claims) =
                self.take_confirmed_offers(backlog, services, name);
            has_more_work |= has_changed_claims;
            let deadline =
                backlog.consumers.get(name).map(|consumer| consumer.compute_deadline(now));
            if !messages.is_empty() || (deadline <= Some(now) && !has_more_work) {
                answer_poll(backlog, services, name, messages);
                backlog.consumers.unschedule(name);
                has_more_work = false;
            }
        } else if consumer.is_idle(now) {
            backlog.release_unseen_claims(services, name, None);
            remove_if_dead(backlog, services, name);
        }
        let mut reassign_at = self.compute_reassignment_time(backlog, name);
        if reassign_at.take_if(|time| *time <= now).is_some() {
            release_stalled_claims(backlog, services, name);
        }
        backlog.consumers.update_lease(name, now);
        if let Some(consumer) = backlog.consumers.get(name) {
            let deadline = if has_more_work { now } else { consumer.compute_deadline(now) };
            let release_at = consumer.release_at.filter(|_| consumer.poll.is_some());
            let time = release_at.into_iter().chain(reassign_at).fold(deadline, Ord::min);
            backlog.consumers.set_timer(name, time);
        }
    }

    /// Unseen claims for which a consumer has no poll or no slot block the rest of its pool. Returns
    /// when they go back to their queue, from where a new claim costs one confirmation.
    fn compute_reassignment_time(&self, backlog: &Backlog, name: &Name) -> Option<Instant> {
        let consumer = (backlog.consumers.get(name))
            .filter(|consumer| consumer.poll.is_none() || consumer.release_at.is_some())?;
        let offer = consumer.offers.values().find(|offer| offer.unseen_version.is_some())?;
        let queue = &consumer.subscription.as_ref()?.queue;
        let queues = backlog.consumers.iter_subscribed_queues(offer.key.agent);
        (queues.filter(|other| *other == queue).count() > 1)
            .then(|| consumer.last_call_at + 2 * self.confirmation_timer.smoothed())
    }
}

/// Copies the lease's duration to the consumer's rows, from which the next start reads it.
fn store_lease_duration(backlog: &mut Backlog, services: &mut Services, name: &Name) {
    let Some(consumer) = backlog.consumers.get_mut(name) else { return };
    let (store, duration_ms) = (services.store_mut(), consumer.lease.duration_ms);
    for claim in consumer.claims.values() {
        if let Some(mut message) = store.get(&UNFINISHED, &claim.key)
            && let State::Claimed { lease, .. } = &mut message.state
        {
            lease.duration_ms = duration_ms;
            store.put(&UNFINISHED, &claim.key, &message);
        }
    }
    for stream in &consumer.tasks {
        backlog.task_routes.set_lease_duration(store, *stream, duration_ms);
    }
    consumer.lease_commit = services.context.io.request_sync();
}

/// Releases the claims and tasks of the subscribed agents, including those that cannot be offered now.
fn close_consumer(
    backlog: &mut Backlog,
    services: &mut Services,
    name: &Name,
) -> Result<(), ApiError> {
    let Some(consumer) = backlog.consumers.get(name) else { return Ok(()) };
    if consumer.open_settlement_count > 0 {
        let message = format!("consumer {name} cannot close during a settlement call");
        return Err(ApiError::new(ErrorCode::Unavailable, message));
    }
    let keys = consumer.claims.values().map(|claim| claim.key);
    let keys: Vec<_> = keys.filter(|key| consumer.covers(key.agent)).collect();
    let mut streams = consumer.tasks.clone();
    streams.retain(|stream| consumer.covers(stream.agent));
    for key in keys {
        backlog.release_claim(services, key);
    }
    // The updates of a released request stay reserved for its next owner.
    streams.retain(|stream| backlog.task_routes.is_owned(*stream));
    streams.into_iter().for_each(|stream| backlog.release_task(services, stream));
    Ok(())
}

pub fn cancel_poll(backlog: &mut Backlog, services: &mut Services, request: RequestId) {
    if let Some(name) = backlog.consumers.find_poll_consumer(request) {
        backlog.consumers.close_poll(&name, services.now().monotonic);
        backlog.release_unseen_claims(services, &name, None);
    }
}

fn update_subscription(
    backlog: &mut Backlog,
    services: &mut Services,
    poll: &PollRequest,
) -> Result<(), ApiError> {
    let PollRequest { consumer: name, agents: agent_names, queue, .. } = poll;
    let max_in_flight_per_agent =
        poll.max_in_flight_per_agent.map(|limit| limit.min(MAX_BATCH_ITEMS));
    if let Some(current) =
        backlog.consumers.get(name).and_then(|consumer| consumer.subscription.as_ref())
        && (&current.agent_names, &current.queue) == (agent_names, queue)
        && current.max_in_flight_per_agent == max_in_flight_per_agent
    {
        return Ok(());
    }
    let (agents, candidates) = match agent_names {
        None => (HashSet::from_iter([None]), backlog.accounts.iter_recipients().collect()),
        Some(names) => {
            let agents = names.iter().map(|name| services.find_agent(name));
            let agents: HashSet<_> = agents.collect::<Result<_, _>>()?;
            let candidates =
                agents.iter().copied().filter(|agent| backlog.accounts.has_recipient(*agent));
            (agents.iter().copied().map(Some).collect(), candidates.collect())
        }
    };
    backlog.release_unseen_claims(services, name, None);
    backlog.unused_queues.record_subscription(services.store_mut(), &agents, queue);
    let (agent_names, queue) = (agent_names.clone(), queue.clone());
    let subscription = Subscription { agent_names, agents, queue, max_in_flight_per_agent };
    backlog.consumers.subscribe(name, subscription, candidates);
    Ok(())
}

/// The reply waits for no sync, since the hub confirms only versions that are durable.
fn answer_poll(
    backlog: &mut Backlog,
    services: &mut Services,
    name: &Name,
    messages: Vec<ReceivedMessage>,
) {
    let Some(request) = backlog.consumers.close_poll(name, services.now().monotonic) else {
        return;
    };
    let (cursor, mut is_lease_durable) = (build_cursor(services, request), true);
    if let Some(consumer) = backlog.consumers.get_mut(name) {
        is_lease_durable = services.context.io.is_durable(consumer.lease_commit);
        consumer.cursor = Some(cursor.clone());
    }
    let reply = PollResponse { messages, cursor }.into();
    if !is_lease_durable || mutation::is_removed(Rule::HubConfirmsClaim) {
        return services.context.io.reply(request, reply);
    }
    services.context.io.reply_early(request, reply);
}

fn build_cursor(services: &Services, request: RequestId) -> String {
    format!("{}-{}", services.context.process_id, request.0)
}
