//! The unfinished messages: their rows, and the indexes of those rows in memory.
//!
//! A message's row is the only durable state. Only this module changes a message's state, and
//! [`Backlog::set_state`] keeps the row and the indexes equal. So the indexes' methods that add or
//! remove a message are private to it.

mod accounts;
mod files;
mod gaps;
mod order;
mod outcomes;
mod postponements;
mod releases;
mod streams;
mod task_routes;
mod transcripts;

use std::collections::BTreeSet;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, FailureReason, HubId, Instant, MessageId, Name};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Store, Timers};

pub(super) use self::accounts::{
    Accounts, QueueKey, build_finished_account, build_finished_root, build_read_updates_account,
    build_results_account, build_unverified_account, exceeds_retention_quota,
};
use self::gaps::Gaps;

use self::streams::Streams;
use self::task_routes::TaskRoutes;
pub(super) use self::task_routes::UpdateStatus;
use self::transcripts::HeldUpdates;
use super::claim_markers::UnreportedReleases;
use super::dead_letters::{DeadLetters, withdraw_dead_letter};
use super::dispatch::Consumers;
use super::expiry::MessageExpiry;
use super::resealing_timers::ResealingTimers;
use super::sender_checks::PendingChecks;
use super::stored_record::HubNumber;
use super::tables::{
    ABANDONED_BELOW, AcceptedCopy, BODIES, InboxKey, InboxMessage, Lease, State, StoredBody,
    UNFINISHED, delete_body,
};
use super::task_results::TaskResults;
use super::unused_queues::UnusedQueues;
use crate::messaging::paged_scan::PagedScan;
use crate::messaging::services::Services;

const CLAIM_JOB: Job = Job("claims");

pub(super) struct Backlog {
    pub accounts: Accounts,
    pub gaps: Gaps,
    pub streams: Streams,
    pub consumers: Consumers,
    pub task_routes: TaskRoutes,
    pub held_updates: HeldUpdates,
    pub pending_checks: PendingChecks,
    pub resealing_timers: ResealingTimers,
    pub unused_queues: UnusedQueues,
    pub unreported_releases: UnreportedReleases,
    pub expiry: MessageExpiry,
    /// These two keep the bodies of finished messages.
    pub dead_letters: DeadLetters,
    pub task_results: TaskResults,
    /// When each message in [`State::Delayed`] returns to its queue.
    delays: Timers<InboxKey>,
    /// The unfinished messages that were dead letters.
    retried_messages: BTreeSet<InboxKey>,
    /// The rows of [`ABANDONED_BELOW`].
    abandoned_below: HashMap<AgentId, u64>,
    next_body_number: u64,
    /// The results of [`HubNumber::assign`] so far.
    hub_numbers: HashMap<HubId, HubNumber>,
}

impl Backlog {
    pub fn load(store: &Store, now: Instant) -> Self {
        let last_body = store.find_last_key(&BODIES);
        let abandoned_below = HashMap::from_iter(store.scan(&ABANDONED_BELOW, .., usize::MAX));
        // A new message must count as abandoned for no agent.
        let next_body_number = (abandoned_below.values().copied())
            .fold(last_body.map_or(0, |number| number + 1), Ord::max);
        let mut backlog = Self {
            accounts: Accounts::default(),
            gaps: Gaps::default(),
            streams: Streams::default(),
            consumers: Consumers::default(),
            task_routes: TaskRoutes::default(),
            held_updates: HeldUpdates::default(),
            pending_checks: PendingChecks::default(),
            resealing_timers: ResealingTimers::default(),
            unused_queues: UnusedQueues::default(),
            unreported_releases: UnreportedReleases::default(),
            expiry: MessageExpiry::load(store),
            dead_letters: DeadLetters::load(store),
            task_results: TaskResults::load(store),
            delays: Timers::new(),
            retried_messages: BTreeSet::new(),
            abandoned_below,
            next_body_number,
            hub_numbers: HashMap::default(),
        };
        backlog.load_task_owners(store);
        let mut scan = PagedScan::new(..);
        while let Some(rows) = scan.read_page(store, &UNFINISHED) {
            rows.into_iter().for_each(|(key, message)| backlog.add_loaded_message(key, &message));
        }
        backlog.consumers.start_leases(now);
        backlog
            .accounts
            .iter_senders()
            .for_each(|sender| backlog.resealing_timers.restart_timer(sender, now));
        backlog
    }

    pub fn get_unfinished(&self, store: &Store, key: InboxKey) -> Option<InboxMessage> {
        self.accounts.has_recipient(key.agent).then(|| store.get(&UNFINISHED, &key))?
    }

    /// Stores the body of a new message, charges the accounts, and returns the body's number.
    pub fn add_body(
        &mut self,
        store: &mut Store,
        key: InboxKey,
        copy: &AcceptedCopy,
        body: &StoredBody,
    ) -> u64 {
        self.accounts.charge_message(key, copy);
        self.store_body(store, body)
    }

    /// Returns the body's number.
    pub fn store_body(&mut self, store: &mut Store, body: &StoredBody) -> u64 {
        store.put(&BODIES, &self.next_body_number, body);
        self.next_body_number += 1;
        self.next_body_number - 1
    }

    /// The caller brackets it with [`Self::remove_from_order`] and [`Self::link_message`].
    pub fn replace_copy(&mut self, key: InboxKey, message: &mut InboxMessage, copy: AcceptedCopy) {
        self.accounts.release_message(key, &message.copy);
        message.is_extended |= copy.expires_at > message.copy.expires_at;
        message.copy = copy;
        self.accounts.charge_message(key, &message.copy);
        // A withheld claim may pass the check now.
        self.consumers.schedule_claimants(key.agent);
    }

    /// Gives the message to `consumer`, which has not seen it yet, and returns its position.
    pub fn add_claim(
        &mut self,
        store: &mut Store,
        key: InboxKey,
        message: &mut InboxMessage,
        consumer: &Name,
        lease: Lease,
    ) -> u64 {
        let position = *message.position.get_or_insert_with(|| self.streams.allocate_position());
        self.set_state(store, key, message, State::Claimed { consumer: consumer.clone(), lease });
        self.streams.add_unseen_claim(key, message);
        position
    }

    /// Undoes [`Self::strand_message`] and any unverified dead letter, since a new copy has arrived.
    pub fn withdraw_report(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        if self.dead_letters.take_report(services.store_mut(), key, message) {
            withdraw_dead_letter(services.store_mut(), key, message);
        }
        if message.is_stranded() {
            self.await_copy(services, key, message);
        }
    }

    pub fn await_copy(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        self.resealing_timers.restart_timer(key.sender, services.now().monotonic);
        self.set_state(services.store_mut(), key, message, State::AwaitingCopy);
    }

    /// Stops counting an unclaimed message whose key is revoked, and reports it if its sender may have lost it.
    pub fn strand_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        let is_reported = self.dead_letters.report_if_lost(services, key, message);
        if message.state != (State::Stranded { is_reported }) {
            self.set_state(services.store_mut(), key, message, State::Stranded { is_reported });
        }
    }

    /// Deletes the body of a stranded message if any later copy replaces it. The row stays for that copy.
    pub fn delete_stranded_body(&mut self, store: &mut Store, key: InboxKey, body_number: u64) {
        let Some(mut message) = self.get_unfinished(store, key).filter(|message| {
            message.body_number == body_number
                && message.is_reported()
                && message.position.is_none()
                && message.task_context.is_none()
        }) else {
            return;
        };
        delete_body(store, &message);
        self.remove_from_indexes(store, key, &mut message);
        let copy = AcceptedCopy { size_bytes: 0, ..message.copy.clone() };
        self.replace_copy(key, &mut message, copy);
        message.state = State::Stranded { is_reported: true };
        self.add_to_indexes(key, &message);
        store.put(&UNFINISHED, &key, &message);
    }

    /// Turns the row of a dead letter into one for [`Self::add_retry`], at the end of its queue.
    pub fn prepare_retry(&mut self, message: &mut InboxMessage, reason: FailureReason) {
        (message.position, message.link.predecessor) = (None, None);
        message.ordinal = Some(self.streams.allocate_position());
        message.failed_attempt_count += 1;
        message.dead_letter_reason.get_or_insert(reason);
    }

    pub fn add_retry(&mut self, store: &mut Store, key: InboxKey, mut message: InboxMessage) {
        self.retried_messages.insert(key);
        self.accounts.charge_message(key, &message.copy);
        self.set_state(store, key, &mut message, State::Queued);
    }

    /// Makes the agent's present messages count as dead letters, which a sweep must then move.
    pub fn abandon_messages(&mut self, store: &mut Store, agent: AgentId) {
        store.put(&ABANDONED_BELOW, &agent, &self.next_body_number);
        self.abandoned_below.insert(agent, self.next_body_number);
    }

    pub fn finish_abandonment(&mut self, store: &mut Store, agent: AgentId) {
        if self.abandoned_below.swap_remove(&agent).is_some() {
            store.delete(&ABANDONED_BELOW, &agent);
        }
    }

    pub fn is_abandoned(&self, key: InboxKey, message: &InboxMessage) -> bool {
        self.abandoned_below.get(&key.agent).is_some_and(|end| message.body_number < *end)
    }

    pub fn iter_abandoned_agents(&self) -> impl Iterator<Item = AgentId> {
        self.abandoned_below.keys().copied()
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.consumers.next_timeout(),
            self.expiry.next_timeout(),
            self.dead_letters.next_timeout(),
            self.task_results.next_timeout(),
            self.held_updates.next_timeout(),
            self.delays.next(),
            self.pending_checks.next_timeout(),
            self.resealing_timers.next_timeout(),
            self.unused_queues.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Removes a message from the indexes that depend on its link and its ordinal.
    pub fn remove_from_order(&mut self, store: &Store, key: InboxKey, message: &InboxMessage) {
        self.gaps.remove_message(key, message);
        self.task_routes.remove_update(key, message);
        if !message.is_in_stream() {
            return;
        }
        if !message.blocks_successors() {
            self.streams.remove_reserved(key, message);
            return self.pending_checks.resume_sender(key.sender);
        }
        if message.position.is_some() {
            self.consumers.schedule_claimants(key.agent);
        }
        if let Some(next) = self.streams.remove_unclaimed(store, key, message) {
            self.handle_ready_message(key.agent, &next);
        }
    }

    fn add_to_order(&mut self, key: InboxKey, message: &InboxMessage) {
        self.gaps.add_message(key, message);
        self.index_task_update(key, message);
        if self.streams.add_message(key, message) {
            self.handle_ready_message(key.agent, message);
        }
    }

    fn handle_ready_message(&mut self, agent: AgentId, message: &InboxMessage) {
        self.unused_queues.handle_ready_message(agent, message);
        self.consumers.notify_subscribers(agent, |queue| *queue == message.copy.queue);
    }

    fn add_loaded_message(&mut self, key: InboxKey, message: &InboxMessage) {
        self.accounts.charge_message(key, &message.copy);
        if message.follows_gap() {
            self.gaps.add_candidate(key);
        }
        self.expiry.add_loaded_message(message);
        self.add_to_indexes(key, message);
        self.streams.add_loaded_message(key, message);
        if message.dead_letter_reason.is_some() {
            self.retried_messages.insert(key);
        }
    }

    /// Changes the state of an unfinished message, and stores it.
    fn set_state(
        &mut self,
        store: &mut Store,
        key: InboxKey,
        message: &mut InboxMessage,
        state: State,
    ) {
        self.remove_from_indexes(store, key, message);
        message.state = state;
        self.add_to_indexes(key, message);
        store.put(&UNFINISHED, &key, message);
    }

    fn add_to_indexes(&mut self, key: InboxKey, message: &InboxMessage) {
        self.add_to_order(key, message);
        match &message.state {
            State::Queued
            | State::AwaitingCopy
            | State::AwaitingOwner { .. }
            | State::AwaitingFile => {}
            State::Delayed => self.delays.set(key, Instant::default()),
            State::Stranded { .. } => self.accounts.add_stranded(key, &message.copy),
            State::Suspended { has_timer } => {
                self.accounts.add_claim(key, &message.copy);
                if *has_timer {
                    self.delays.set(key, Instant::default());
                }
            }
            State::InTranscript(progress) => {
                self.accounts.add_claim(key, &message.copy);
                self.held_updates.add_message(key, message, *progress);
            }
            State::Claimed { consumer, lease } => {
                self.accounts.add_claim(key, &message.copy);
                self.consumers.add_claim(consumer, *lease, key, message);
            }
        }
    }

    /// Leaves the message in the state [`State::Queued`].
    fn remove_from_indexes(&mut self, store: &Store, key: InboxKey, message: &mut InboxMessage) {
        let position = message.position.unwrap_or_default();
        self.remove_from_order(store, key, message);
        match std::mem::replace(&mut message.state, State::Queued) {
            State::Queued
            | State::AwaitingCopy
            | State::AwaitingOwner { .. }
            | State::AwaitingFile => {}
            State::Delayed => self.delays.cancel(&key),
            State::Stranded { .. } => self.accounts.remove_stranded(key, &message.copy),
            State::Suspended { .. } => {
                self.accounts.remove_claim(key, &message.copy);
                self.delays.cancel(&key);
            }
            State::InTranscript(progress) => {
                self.accounts.remove_claim(key, &message.copy);
                self.held_updates.remove_message(key, message, progress);
            }
            State::Claimed { consumer, .. } => {
                self.accounts.remove_claim(key, &message.copy);
                self.consumers.remove_claim(&consumer, position);
                if self.streams.remove_unseen_claim(key, message).is_some() {
                    self.consumers.schedule_claimants(key.agent);
                }
            }
        }
    }
}

/// Returns the sender and the id of each claimed message in a node's store.
pub fn read_claims(store: &Store) -> Vec<(AgentId, MessageId)> {
    let messages = store.scan(&UNFINISHED, .., usize::MAX).into_iter();
    let claims = messages.filter(|(_, message)| message.is_claimed());
    claims.map(|(key, _)| (key.sender, key.id)).collect()
}

pub fn is_claim_budget_exhausted(services: &Services) -> bool {
    services.context.io.budget.is_exhausted(CLAIM_JOB)
}

pub fn try_charge_claim(services: &mut Services) -> bool {
    services.context.io.budget.try_charge(CLAIM_JOB, Cost::of_rows(2))
}
