//! What this process knows about each consumer: its demand, its claims and its lease.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::collections::{Entry, HashMap, HashSet};
use zoweave_protocol::{AgentId, Instant, Name, StateVersion};
use zoweave_runtime::scheduling::RoundTripEstimator;
use zoweave_runtime::store::CommitNumber;
use zoweave_runtime::{RequestId, Timers};

use super::claim_ahead::extend_limit;
use super::lease_clock::LeaseClock;
use super::settle::CONFIRMATION_TIMEOUT;
use crate::messaging::inbox::tables::{InboxKey, InboxMessage, Lease, State, TaskStream};

/// One for each agent of a very large node.
const MAX_CONSUMER_COUNT: usize = 131_072;
/// A consumer that has not polled for this long loses the claims that it has not seen. If it has no
/// others and owns no task, it is removed.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The node must run this long past a lease's end, so that a call which arrived while the node was
/// paused is read before the consumer counts as dead.
const LEASE_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// Bounds the checks of a lease that is about to expire while its clock is stopped.
const MIN_LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Consumers {
    consumers: HashMap<Name, Consumer>,
    /// Each subscribed consumer and its queue, by agent. `None` stands for all agents.
    subscribers: HashMap<Option<AgentId>, VecDeque<(Name, Option<Name>)>>,
    /// The consumers that have claims, by agent.
    claimants: HashMap<AgentId, Vec<Name>>,
    /// The consumer of each open poll.
    polls: HashMap<RequestId, Name>,
    /// The consumers that the next flush serves.
    scheduled: HashSet<Name>,
    timers: Timers<Name>,
    pub(super) lease_clock: LeaseClock,
    /// The consumers that have claims or tasks, and no open call.
    running_leases: HashSet<Name>,
}

#[derive(Default)]
pub(super) struct Consumer {
    pub(super) lease: Lease,
    /// Absent until the consumer's first poll to this process.
    pub(super) subscription: Option<Subscription>,
    pub(super) poll: Option<OpenPoll>,
    pub(super) last_settlement: Option<RequestId>,
    pub(super) open_settlement_count: usize,
    /// The commit of the lease's latest change, for which a poll's response waits.
    pub(super) lease_commit: CommitNumber,
    /// Whether its latest poll overlapped a settlement call. It then gets its next messages without
    /// the answer to such a call.
    pub(super) is_pipelined: bool,
    /// As in its last poll.
    pub(super) uses_transcripts: bool,
    pub(super) accepts_files: bool,
    /// The cursor of the latest poll response.
    pub(super) cursor: Option<String>,
    /// The positions of the claims that the latest response with messages offered for the first time.
    pub(super) first_offers: Vec<u64>,
    /// By the message's position.
    pub(super) claims: BTreeMap<u64, Claim>,
    /// The claims that later responses will hold, by position.
    pub(super) offers: BTreeMap<u64, Offer>,
    /// The offers whose agent is outside the present subscription, by position.
    unsubscribed_offers: HashMap<u64, Offer>,
    /// The agent of each offer that is withheld because of its sender, by position. The consumer may
    /// have seen the message, so the claim remains, or may not, so it occupies no slot.
    pub(super) withheld_offers: HashMap<u64, AgentId>,
    /// The positions of the claims that are input for a running task. They share its request's slot.
    pub(super) input_claims: HashSet<u64>,
    claim_counts: HashMap<AgentId, usize>,
    /// The position of a claim that is a redelivered message's last attempt. The consumer gets no
    /// further message meanwhile, so that no other message's failure can use up that attempt.
    exclusive_claim: Option<u64>,
    /// From an offer to its settlement.
    pub(super) handler_time: Option<RoundTripEstimator>,
    /// An offer that has a free slot waits for its confirmation, or for an earlier message.
    pub(super) has_pending_offer: bool,
    /// Large payloads have let the smaller ones pass, so the next one is not omitted again.
    pub(super) is_large_offer_due: bool,
    /// When the oldest claim that was made ahead returns to its queue, unless a slot is free by then.
    pub(super) release_at: Option<Instant>,
    pub(super) tasks: HashSet<TaskStream>,
    /// The owned tasks that may have unclaimed updates.
    pub(super) notified_tasks: HashSet<TaskStream>,
    /// The agents that may have a message for this consumer, in the order of their turns.
    candidates: VecDeque<AgentId>,
    candidate_set: HashSet<AgentId>,
    pub(super) last_call_at: Instant,
    /// On the [`LeaseClock`]. Absent until the flush after the consumer's last call.
    lease_started_at: Option<Duration>,
    next_lease_check_at: Instant,
}

pub(super) struct Subscription {
    /// As in the request, which lets an unchanged subscription be recognized cheaply.
    pub(super) agent_names: Option<Vec<Name>>,
    /// `None` stands for all agents.
    pub(super) agents: HashSet<Option<AgentId>>,
    pub(super) queue: Option<Name>,
    pub(super) max_in_flight_per_agent: Option<usize>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct OpenPoll {
    pub(super) request: RequestId,
    pub(super) max_in_flight: usize,
    pub(super) deadline: Instant,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Claim {
    pub(super) key: InboxKey,
    /// See [`InboxMessage::may_be_claimed_ahead`].
    pub(super) may_be_ahead: bool,
    /// When this process made the claim, and later when it offered it.
    pub(super) since: Option<Instant>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Offer {
    pub(super) key: InboxKey,
    /// The version of a claim that this process made and has put in no response. `None` if the
    /// consumer may have seen the message.
    pub(super) unseen_version: Option<StateVersion>,
}

impl Consumers {
    /// Creates the consumer if needed, and renews and returns its lease.
    pub fn register_consumer(&mut self, name: &Name, now: Instant) -> Result<Lease, ApiError> {
        if self.consumers.len() >= MAX_CONSUMER_COUNT && !self.consumers.contains_key(name) {
            let message =
                format!("the node has {MAX_CONSUMER_COUNT} consumers, which is the limit");
            return Err(ApiError::new(ErrorCode::Backpressure, message));
        }
        self.scheduled.insert(name.clone());
        let consumer = self.consumers.entry(name.clone()).or_default();
        consumer.renew_lease(now);
        Ok(consumer.lease)
    }

    pub(super) fn get(&self, name: &Name) -> Option<&Consumer> {
        self.consumers.get(name)
    }

    pub(super) fn get_mut(&mut self, name: &Name) -> Option<&mut Consumer> {
        self.consumers.get_mut(name)
    }

    /// Gives the consumers of the claims in the store a full lease in which to return.
    pub fn start_leases(&mut self, now: Instant) {
        self.consumers.values_mut().for_each(|consumer| consumer.renew_lease(now));
        self.schedule_all();
    }

    /// Renews the lease of an existing consumer, and returns that consumer.
    pub(super) fn renew_lease(&mut self, name: &Name, now: Instant) -> Option<&mut Consumer> {
        let consumer = self.consumers.get_mut(name)?;
        consumer.renew_lease(now);
        self.scheduled.insert(name.clone());
        Some(consumer)
    }

    /// The lease starts at the next flush, unless another call is open.
    pub(super) fn close_settlement(&mut self, name: &Name) {
        if let Some(consumer) = self.consumers.get_mut(name) {
            consumer.open_settlement_count = consumer.open_settlement_count.saturating_sub(1);
            self.scheduled.insert(name.clone());
        }
    }

    /// Starts or stops the consumer's lease, and returns whether it has expired.
    pub(super) fn update_lease(&mut self, name: &Name, now: Instant) -> bool {
        let Some(consumer) = self.consumers.get_mut(name) else { return false };
        if consumer.poll.is_some() || consumer.open_settlement_count > 0 || !consumer.needs_lease()
        {
            self.running_leases.swap_remove(name);
            consumer.next_lease_check_at = now + IDLE_TIMEOUT;
            return false;
        }
        self.running_leases.insert(name.clone());
        let elapsed = self.lease_clock.elapsed();
        let duration = Duration::from_millis(consumer.lease.duration_ms) + LEASE_GRACE_PERIOD;
        let remaining =
            (*consumer.lease_started_at.get_or_insert(elapsed) + duration).saturating_sub(elapsed);
        consumer.next_lease_check_at = now + remaining.max(MIN_LEASE_CHECK_INTERVAL);
        remaining.is_zero()
    }

    pub(super) fn remove(&mut self, name: &Name) {
        self.unsubscribe(name);
        self.consumers.swap_remove(name);
        self.scheduled.swap_remove(name);
        self.timers.cancel(name);
        self.running_leases.swap_remove(name);
    }

    /// Creates the consumer if needed. `candidates` must include each agent with a ready message.
    pub(super) fn subscribe(
        &mut self,
        name: &Name,
        subscription: Subscription,
        candidates: Vec<AgentId>,
    ) {
        self.unsubscribe(name);
        for agent in &subscription.agents {
            let subscriber = (name.clone(), subscription.queue.clone());
            self.subscribers.entry(*agent).or_default().push_back(subscriber);
        }
        let consumer = self.consumers.entry(name.clone()).or_default();
        consumer.subscription = Some(subscription);
        let offers = std::mem::take(&mut consumer.offers).into_iter();
        for (position, offer) in offers.chain(std::mem::take(&mut consumer.unsubscribed_offers)) {
            consumer.add_offer(position, offer);
        }
        consumer.candidate_set = candidates.iter().copied().collect();
        consumer.candidates = candidates.into();
    }

    fn unsubscribe(&mut self, name: &Name) {
        let subscription =
            self.consumers.get_mut(name).and_then(|consumer| consumer.subscription.take());
        for agent in subscription.into_iter().flat_map(|subscription| subscription.agents) {
            if let Entry::Occupied(mut subscribers) = self.subscribers.entry(agent) {
                subscribers.get_mut().retain(|(subscriber, _)| subscriber != name);
                if subscribers.get().is_empty() {
                    subscribers.swap_remove();
                }
            }
        }
    }

    pub(super) fn open_poll(&mut self, name: &Name, poll: OpenPoll) -> &mut Consumer {
        self.polls.insert(poll.request, name.clone());
        self.scheduled.insert(name.clone());
        let consumer = self.consumers.entry(name.clone()).or_default();
        consumer.poll = Some(poll);
        consumer
    }

    pub(super) fn close_poll(&mut self, name: &Name, now: Instant) -> Option<RequestId> {
        let consumer = self.consumers.get_mut(name)?;
        let request = consumer.poll.take()?.request;
        consumer.renew_lease(now);
        self.polls.swap_remove(&request);
        self.scheduled.insert(name.clone());
        Some(request)
    }

    pub(super) fn find_poll_consumer(&self, request: RequestId) -> Option<Name> {
        self.polls.get(&request).cloned()
    }

    pub fn add_claim(&mut self, name: &Name, lease: Lease, key: InboxKey, message: &InboxMessage) {
        let claim = Claim { key, may_be_ahead: message.may_be_claimed_ahead(), since: None };
        let position = message.position.unwrap_or_default();
        let is_exclusive = lease.redeliver
            && message.count_failed_attempts() > 0
            && message.is_last_attempt(lease);
        let consumer = self.consumers.entry(name.clone()).or_default();
        consumer.lease = lease;
        consumer.claims.insert(position, claim);
        if is_exclusive {
            consumer.exclusive_claim.get_or_insert(position);
        }
        *consumer.claim_counts.entry(claim.key.agent).or_insert_with(|| {
            self.claimants.entry(claim.key.agent).or_default().push(name.clone());
            0
        }) += 1;
    }

    pub fn remove_claim(&mut self, name: &Name, position: u64) {
        let Some(consumer) = self.consumers.get_mut(name) else { return };
        let Some(Claim { key, .. }) = consumer.claims.remove(&position) else { return };
        consumer.offers.remove(&position);
        consumer.unsubscribed_offers.swap_remove(&position);
        consumer.withheld_offers.swap_remove(&position);
        consumer.input_claims.swap_remove(&position);
        consumer.exclusive_claim.take_if(|exclusive| *exclusive == position);
        if consumer.compute_agent_demand(key.agent, Duration::ZERO) == 0
            && consumer.covers(key.agent)
        {
            consumer.add_candidate(key.agent);
        }
        if let Entry::Occupied(mut count) = consumer.claim_counts.entry(key.agent) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.swap_remove();
                self.claimants[&key.agent].retain(|claimant| claimant != name);
                if self.claimants[&key.agent].is_empty() {
                    self.claimants.swap_remove(&key.agent);
                }
            }
        }
        self.scheduled.insert(name.clone());
    }

    pub fn list_claims(&self, agent: AgentId) -> Vec<InboxKey> {
        let claimants = self.claimants.get(&agent).into_iter().flatten();
        let claims = claimants.flat_map(|name| self.consumers[name].claims.values());
        claims.map(|claim| claim.key).filter(|key| key.agent == agent).collect()
    }

    /// Returns the consumer's claims that no response has held, for `agent` or for all.
    pub fn list_unseen_claims(&self, name: &Name, agent: Option<AgentId>) -> Vec<InboxKey> {
        let offers = self.get(name).into_iter().flat_map(|consumer| consumer.offers.values());
        let keys = offers.filter(|offer| offer.unseen_version.is_some()).map(|offer| offer.key);
        keys.filter(|key| agent.is_none_or(|agent| agent == key.agent)).collect()
    }

    /// Whether `message` is a claim whose offer is withheld because of its sender.
    pub fn is_withheld(&self, message: &InboxMessage) -> bool {
        let State::Claimed { consumer, .. } = &message.state else { return false };
        (self.get(consumer).zip(message.position))
            .is_some_and(|(consumer, position)| consumer.withheld_offers.contains_key(&position))
    }

    /// Returns when this process claimed `message` for its consumer, or later offered it.
    pub fn get_offer_time(&self, message: &InboxMessage) -> Option<Instant> {
        let State::Claimed { consumer, .. } = &message.state else { return None };
        self.get(consumer)?.claims.get(&message.position?)?.since
    }

    /// Returns the state version for whose confirmation the first offer of `message` waits.
    pub fn get_unseen_version(&self, message: &InboxMessage) -> Option<StateVersion> {
        let State::Claimed { consumer, .. } = &message.state else { return None };
        self.get(consumer)?.offers.get(&message.position?)?.unseen_version
    }

    /// Lets the claim at `position` share the slot of its task's request.
    pub fn add_input_claim(&mut self, name: &Name, position: u64) {
        if let Some(consumer) = self.consumers.get_mut(name) {
            consumer.input_claims.insert(position);
        }
    }

    pub fn list_names(&self) -> Vec<Name> {
        self.consumers.keys().cloned().collect()
    }

    /// `lease` applies to a consumer that has not called this process yet.
    pub fn add_task(&mut self, name: &Name, lease: Lease, stream: TaskStream) {
        let create_consumer = || Consumer { lease, ..Consumer::default() };
        self.consumers.entry(name.clone()).or_insert_with(create_consumer).tasks.insert(stream);
        self.notify_owner(name, stream);
    }

    pub fn remove_task(&mut self, name: &Name, stream: TaskStream) {
        if let Some(consumer) = self.consumers.get_mut(name) {
            consumer.tasks.swap_remove(&stream);
            consumer.notified_tasks.swap_remove(&stream);
        }
    }

    pub fn notify_owner(&mut self, name: &Name, stream: TaskStream) {
        if let Some(consumer) = self.consumers.get_mut(name) {
            consumer.notified_tasks.insert(stream);
            self.scheduled.insert(name.clone());
        }
    }

    fn iter_subscribers(&self, agent: AgentId) -> impl Iterator<Item = &(Name, Option<Name>)> {
        [Some(agent), None].into_iter().filter_map(|key| self.subscribers.get(&key)).flatten()
    }

    pub fn list_subscribers(&self, agent: AgentId) -> Vec<Name> {
        self.iter_subscribers(agent).map(|(name, _)| name.clone()).collect()
    }

    pub fn iter_subscribed_queues(&self, agent: AgentId) -> impl Iterator<Item = &Option<Name>> {
        self.iter_subscribers(agent).map(|(_, queue)| queue)
    }

    /// Makes `agent` a candidate of each consumer of its matching queues.
    /// Their order rotates, so that competing consumers share the load.
    pub fn notify_subscribers(&mut self, agent: AgentId, is_match: impl Fn(&Option<Name>) -> bool) {
        for key in [Some(agent), None] {
            let Some(subscribers) = self.subscribers.get_mut(&key) else { continue };
            subscribers.rotate_left(1);
            for (name, _) in subscribers.iter().filter(|(_, queue)| is_match(queue)) {
                if self
                    .consumers
                    .get_mut(name)
                    .is_some_and(|consumer| consumer.add_candidate(agent))
                {
                    self.scheduled.insert(name.clone());
                }
            }
        }
    }

    pub fn schedule_subscribers(&mut self, agent: AgentId) {
        let subscribers =
            [Some(agent), None].into_iter().filter_map(|key| self.subscribers.get(&key));
        for (name, _) in subscribers.flatten() {
            if self.consumers.get(name).is_some_and(|consumer| {
                !(consumer.offers.is_empty() && consumer.notified_tasks.is_empty())
            }) {
                self.scheduled.insert(name.clone());
            }
        }
    }

    /// Schedules the consumers whose offers may wait for an earlier message of `agent`.
    pub fn schedule_claimants(&mut self, agent: AgentId) {
        let claimants = self.claimants.get(&agent).into_iter().flatten();
        let has_offers = |name: &&Name| !self.consumers[*name].offers.is_empty();
        self.scheduled.extend(claimants.filter(has_offers).cloned());
    }

    pub fn schedule_all(&mut self) {
        self.scheduled.extend(self.consumers.keys().cloned());
    }

    /// Returns the consumers whose state changed or whose timer is due.
    pub(super) fn take_scheduled(&mut self, now: Instant) -> Vec<Name> {
        self.scheduled.extend(std::iter::from_fn(|| self.timers.pop_due(now)));
        self.scheduled.drain(..).collect()
    }

    /// Records that the consumer has claimed all that it can.
    pub(super) fn unschedule(&mut self, name: &Name) {
        self.scheduled.swap_remove(name);
    }

    /// Sets when a consumer that was just served is served again if nothing else happens.
    pub(super) fn set_timer(&mut self, name: &Name, deadline: Instant) {
        self.timers.set(name.clone(), deadline);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let tick_at = (!self.running_leases.is_empty()).then(|| self.lease_clock.next_tick_at());
        let serve_at = (!self.scheduled.is_empty()).then(Instant::default);
        [serve_at, tick_at, self.timers.next()].into_iter().flatten().min()
    }
}

impl Subscription {
    fn covers(&self, agent: AgentId) -> bool {
        self.agents.contains(&None) || self.agents.contains(&Some(agent))
    }
}

impl Consumer {
    pub fn covers(&self, agent: AgentId) -> bool {
        self.subscription.as_ref().is_some_and(|subscription| subscription.covers(agent))
    }

    /// Returns how many more messages the consumer will have asked for after `lookahead`.
    pub fn compute_demand(&self, lookahead: Duration) -> usize {
        let is_withheld = |position| self.withheld_offers.contains_key(&position);
        let poll = self.poll.filter(|_| self.exclusive_claim.is_none_or(is_withheld));
        let withheld =
            self.withheld_offers.keys().filter(|position| !self.input_claims.contains(*position));
        let claim_count = self.claims.len() - self.input_claims.len() - withheld.count();
        poll.map_or(0, |poll| {
            self.extend_limit(poll.max_in_flight, lookahead).saturating_sub(claim_count)
        })
    }

    pub fn has_demand_for(&self, agent: AgentId) -> bool {
        self.compute_demand(Duration::ZERO).min(self.compute_agent_demand(agent, Duration::ZERO))
            > 0
    }

    pub fn has_demand_in(&self, agent: AgentId, queue: &Option<Name>) -> bool {
        self.subscription.as_ref().is_some_and(|subscription| subscription.queue == *queue)
            && self.has_demand_for(agent)
    }

    pub fn max_in_flight_per_agent(&self) -> Option<usize> {
        self.subscription.as_ref()?.max_in_flight_per_agent
    }

    pub fn count_claims(&self, agent: AgentId) -> usize {
        self.claim_counts.get(&agent).copied().unwrap_or(0)
    }

    pub fn record_settlement(&mut self, position: u64, now: Instant) {
        if let Some(since) = self.claims.get(&position).and_then(|claim| claim.since) {
            self.handler_time.get_or_insert_default().add_sample(now.duration_since(since));
        }
    }

    fn compute_agent_demand(&self, agent: AgentId, lookahead: Duration) -> usize {
        let Some(limit) = self.max_in_flight_per_agent() else { return usize::MAX };
        let withheld_count = self.withheld_offers.values().filter(|other| **other == agent).count();
        self.extend_limit(limit, lookahead)
            .saturating_sub(self.count_claims(agent) - withheld_count)
    }

    fn extend_limit(&self, limit: usize, lookahead: Duration) -> usize {
        match self.handler_time {
            Some(time) if !lookahead.is_zero() => extend_limit(limit, lookahead, time.smoothed()),
            _ => limit,
        }
    }

    /// Returns whether `agent` was not yet a candidate.
    pub fn add_candidate(&mut self, agent: AgentId) -> bool {
        let is_new = self.candidate_set.insert(agent);
        if is_new {
            self.candidates.push_back(agent);
        }
        is_new
    }

    /// Returns the agent whose turn it is, and its share of the demand.
    pub fn pop_candidate(&mut self, lookahead: Duration) -> Option<(AgentId, usize)> {
        let demand = Some(self.compute_demand(lookahead)).filter(|demand| *demand > 0)?;
        let agent = self.candidates.pop_front()?;
        self.candidate_set.swap_remove(&agent);
        let share = demand.div_ceil(self.candidates.len() + 1);
        Some((agent, share.min(self.compute_agent_demand(agent, lookahead))))
    }

    /// Offers every claim again. A poll's token may cover only the agents that it subscribes to.
    pub fn repeat_offers(&mut self) {
        for (position, Claim { key, .. }) in self.claims.clone() {
            self.add_offer(position, Offer { key, unseen_version: None });
        }
    }

    fn add_offer(&mut self, position: u64, offer: Offer) {
        if self.covers(offer.key.agent) {
            self.offers.entry(position).or_insert(offer);
        } else {
            self.unsubscribed_offers.insert(position, offer);
        }
    }

    fn renew_lease(&mut self, now: Instant) {
        (self.last_call_at, self.lease_started_at) = (now, None);
    }

    pub fn needs_lease(&self) -> bool {
        !(self.claims.is_empty() && self.tasks.is_empty())
    }

    /// Whether the open poll only lists the claims, in order to release them.
    pub fn is_closing(&self) -> bool {
        !self.lease.owns_tasks && self.poll.is_some_and(|poll| poll.max_in_flight == 0)
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        self.poll.is_none() && now >= self.last_call_at + IDLE_TIMEOUT
    }

    pub fn compute_deadline(&self, now: Instant) -> Instant {
        match self.poll {
            Some(poll) if !self.has_pending_offer => poll.deadline,
            Some(poll) => poll.deadline + CONFIRMATION_TIMEOUT,
            None if self.is_idle(now) => self.next_lease_check_at,
            None => self.last_call_at + IDLE_TIMEOUT,
        }
    }
}
