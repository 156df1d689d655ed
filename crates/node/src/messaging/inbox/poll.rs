//! Serves consumers' polls: claims for their demand, and answers with offers or at the deadline.

use std::time::Duration;

use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{ApiError, ErrorCode, PollRequest, PollResponse, ReceivedMessage};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{Instant, Name};
use zoweave_runtime::RequestId;

use super::Inbox;
use super::claims::is_claim_budget_exhausted;
use super::consumers::{MAX_CONSUMER_COUNT, OpenPoll, Subscription};
use super::tables::{InboxMessage, Lease, State, UNFINISHED};
use crate::messaging::services::Services;

impl Inbox {
    pub(super) fn start_poll(
        &mut self,
        services: &mut Services,
        request: RequestId,
        poll: PollRequest,
    ) -> Result<(), ApiError> {
        let name = &poll.consumer;
        self.consumers.register_consumer(name, services.now().monotonic)?;
        let consumer = self.consumers.get(name);
        let has_latest_cursor = poll.cursor.is_some()
            && consumer.is_some_and(|consumer| consumer.cursor == poll.cursor);
        if let Some(cursor) = poll.cursor.as_ref().filter(|_| !has_latest_cursor)
            && !cursor.starts_with(&services.context.process_id.to_string())
            && self.reconnected_consumers.len() < MAX_CONSUMER_COUNT
        {
            self.reconnected_consumers.entry(name.clone()).or_insert(services.now().monotonic);
        }
        self.update_subscription(services, &poll)?;
        self.answer_poll(services, name, Vec::new());
        if poll.close {
            self.close_consumer(services, name)?;
            let response =
                PollResponse { messages: Vec::new(), cursor: build_cursor(services, request) };
            services.context.io.reply(request, response.into());
            return Ok(());
        }
        if poll.max_in_flight == 0 {
            self.release_unseen_claims(services, name, None);
        }

        let deadline = services.now().monotonic + Duration::from_millis(poll.wait_ms);
        let open_poll = OpenPoll { request, max_in_flight: poll.max_in_flight, deadline };
        let consumer = self.consumers.open_poll(name, open_poll);
        consumer.is_pipelined =
            consumer.last_settlement.is_some_and(|call| self.settlements.get(call).is_some());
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
            self.store_lease_duration(services, name);
        }
        Ok(())
    }

    /// Copies the lease's duration to the consumer's rows, from which the next start reads it.
    fn store_lease_duration(&mut self, services: &mut Services, name: &Name) {
        let Some(consumer) = self.consumers.get_mut(name) else { return };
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
            self.task_routes.set_lease_duration(store, *stream, duration_ms);
        }
        consumer.lease_commit = services.context.io.request_sync();
    }

    /// Releases the claims and tasks of the subscribed agents, including those that cannot be offered now.
    fn close_consumer(&mut self, services: &mut Services, name: &Name) -> Result<(), ApiError> {
        let Some(consumer) = self.consumers.get(name) else { return Ok(()) };
        if consumer.open_settlement_count > 0 {
            let message = format!("consumer {name} cannot close during a settlement call");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        let keys = consumer.claims.values().map(|claim| claim.key);
        let keys: Vec<_> = keys.filter(|key| consumer.covers(key.agent)).collect();
        let mut streams = consumer.tasks.clone();
        streams.retain(|stream| consumer.covers(stream.agent));
        for key in keys {
            if let Some(mut message) =
                self.get_unfinished(services.store(), key).filter(InboxMessage::is_claimed)
            {
                self.return_to_stream(services, key, &mut message, State::Queued);
            }
        }
        // The updates of a released request stay reserved for its next owner.
        streams.retain(|stream| self.task_routes.is_owned(*stream));
        streams.into_iter().for_each(|stream| self.release_task(services, stream));
        Ok(())
    }

    pub fn cancel_command(&mut self, services: &mut Services, request: RequestId) {
        if let Some(name) = self.consumers.find_poll_consumer(request) {
            self.consumers.close_poll(&name, services.now().monotonic);
            self.release_unseen_claims(services, &name, None);
        }
    }

    pub(super) fn serve_consumers(&mut self, services: &mut Services) {
        self.consumers.lease_clock.advance(services.context.io);
        let names = self.consumers.take_scheduled(services.now().monotonic);
        // No consumer claims ahead what another could take now.
        names.iter().for_each(|name| self.claim_messages(services, name));
        for name in &names {
            self.claim_ready_messages(services, name, self.confirmation_timer.smoothed());
            self.serve_consumer(services, name);
        }
    }

    fn update_subscription(
        &mut self,
        services: &mut Services,
        poll: &PollRequest,
    ) -> Result<(), ApiError> {
        let PollRequest { consumer: name, agents: agent_names, queue, .. } = poll;
        let max_in_flight_per_agent =
            poll.max_in_flight_per_agent.map(|limit| limit.min(MAX_BATCH_ITEMS));
        if let Some(current) =
            self.consumers.get(name).and_then(|consumer| consumer.subscription.as_ref())
            && (&current.agent_names, &current.queue) == (agent_names, queue)
            && current.max_in_flight_per_agent == max_in_flight_per_agent
        {
            return Ok(());
        }
        let (agents, candidates) = match agent_names {
            None => {
                (HashSet::from_iter([None]), self.accounts.recipients.keys().copied().collect())
            }
            Some(names) => {
                let agents = names.iter().map(|name| services.find_agent(name));
                let agents: HashSet<_> = agents.collect::<Result<_, _>>()?;
                let candidates = agents
                    .iter()
                    .copied()
                    .filter(|agent| self.accounts.recipients.has_messages(agent));
                (agents.iter().copied().map(Some).collect(), candidates.collect())
            }
        };
        self.release_unseen_claims(services, name, None);
        self.unused_queues.record_subscription(services.store_mut(), &agents, queue);
        let (agent_names, queue) = (agent_names.clone(), queue.clone());
        let subscription = Subscription { agent_names, agents, queue, max_in_flight_per_agent };
        self.consumers.subscribe(name, subscription, candidates);
        Ok(())
    }

    fn serve_consumer(&mut self, services: &mut Services, name: &Name) {
        let now = services.now().monotonic;
        let Some(consumer) = self.consumers.get(name) else { return };
        let mut has_more_work = false;
        if consumer.poll.is_some() {
            has_more_work = is_claim_budget_exhausted(services);
            let (messages, has_changed_claims) = self.take_confirmed_offers(services, name);
            has_more_work |= has_changed_claims;
            let deadline = self.consumers.get(name).map(|consumer| consumer.compute_deadline(now));
            if !messages.is_empty() || (deadline <= Some(now) && !has_more_work) {
                self.answer_poll(services, name, messages);
                self.consumers.unschedule(name);
                has_more_work = false;
            }
        } else if consumer.is_idle(now) {
            self.release_unseen_claims(services, name, None);
            self.remove_if_dead(services, name);
        }
        let mut reassign_at = self.compute_reassignment_time(name);
        if reassign_at.take_if(|time| *time <= now).is_some() {
            self.release_stalled_claims(services, name);
        }
        self.consumers.update_lease(name, now);
        if let Some(consumer) = self.consumers.get(name) {
            let deadline = if has_more_work { now } else { consumer.compute_deadline(now) };
            let release_at = consumer.release_at.filter(|_| consumer.poll.is_some());
            let time = release_at.into_iter().chain(reassign_at).fold(deadline, Ord::min);
            self.consumers.set_timer(name, time);
        }
    }

    /// Unseen claims for which a consumer has no poll or no slot block the rest of its pool. Returns
    /// when they go back to their queue, from where a new claim costs one confirmation.
    fn compute_reassignment_time(&self, name: &Name) -> Option<Instant> {
        let consumer = (self.consumers.get(name))
            .filter(|consumer| consumer.poll.is_none() || consumer.release_at.is_some())?;
        let offer = consumer.offers.values().find(|offer| offer.unseen_version.is_some())?;
        let queue = &consumer.subscription.as_ref()?.queue;
        let queues = self.consumers.iter_subscribed_queues(offer.key.agent);
        (queues.filter(|other| *other == queue).count() > 1)
            .then(|| consumer.last_call_at + 2 * self.confirmation_timer.smoothed())
    }

    /// The reply waits for no sync, since the hub confirms only versions that are durable.
    fn answer_poll(
        &mut self,
        services: &mut Services,
        name: &Name,
        messages: Vec<ReceivedMessage>,
    ) {
        let Some(request) = self.consumers.close_poll(name, services.now().monotonic) else {
            return;
        };
        let (cursor, mut is_lease_durable) = (build_cursor(services, request), true);
        if let Some(consumer) = self.consumers.get_mut(name) {
            is_lease_durable = services.context.io.is_durable(consumer.lease_commit);
            consumer.cursor = Some(cursor.clone());
        }
        let reply = PollResponse { messages, cursor }.into();
        if !is_lease_durable || mutation::is_removed(Rule::HubConfirmsClaim) {
            return services.context.io.reply(request, reply);
        }
        services.context.io.reply_early(request, reply);
    }
}

fn build_cursor(services: &Services, request: RequestId) -> String {
    format!("{}-{}", services.context.process_id, request.0)
}
