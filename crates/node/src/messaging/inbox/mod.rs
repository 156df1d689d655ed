//! The durable inbox: records each message once, and offers it to one consumer, in order.
//!
//! A message's row is the only durable state. The queues and claims in memory are indexes of those
//! rows, and [`Inbox::set_state`] keeps the two equal. Only the first unclaimed message of each
//! sender is ready, so memory does not grow with a backlog.

mod accounts;
mod arrival;
mod backpressure;
mod claims;
mod consumers;
mod credit;
mod dead_letters;
mod order;
mod poll;
mod probes;
mod settle;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::{Disposition, TaskPart};
use zoweave_protocol::{
    AgentId, Failure, FailureReason, Instant, MessageId, Name, StateVersion, Timestamp,
};
use zoweave_runtime::{RequestId, Store};

use self::accounts::Accounts;
pub use self::claims::read_claims;
use self::consumers::Consumers;
use self::credit::WithheldCredit;
use self::settle::Settlements;
use self::tables::{
    BODIES, DEAD_LETTER_EXPIRY, EXPIRY, FINISHED, FinishedMessage, InboxKey, InboxMessage,
    PRUNED_UNTIL, State, UNFINISHED,
};
use super::expiry::ExpiryIndex;
use super::paged_scan::PagedScan;
use super::services::Services;
use super::transport::Receipt;
use super::usage::Usage;
use crate::command::InboxCommand;

/// A claim outlives its message's expiry. Its row is checked again at this interval.
const EXPIRED_CLAIM_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Inbox {
    accounts: Accounts,
    /// The sender and id of each ready message, by agent, queue and position.
    ready: BTreeMap<(AgentId, Option<Name>, u64), (AgentId, MessageId)>,
    /// Each unknown predecessor's key, with a message that waits for it.
    unknown_predecessors: BTreeSet<(InboxKey, MessageId)>,
    withheld_credit: WithheldCredit,
    /// The agents with claims from the store, and the version that must be confirmed before those
    /// are offered. A release does not advance the version, so the presented one can also belong to
    /// a backup without the claims.
    loaded_claim_versions: HashMap<AgentId, Option<StateVersion>>,
    consumers: Consumers,
    settlements: Settlements,
    next_body_number: u64,
    next_position: u64,
    pruned_until: Timestamp,
    expiry: ExpiryIndex<InboxKey>,
    dead_letter_expiry: ExpiryIndex<InboxKey>,
}

impl Inbox {
    pub fn load(store: &Store, now: Instant) -> Self {
        let min_key = InboxKey::first_of(AgentId::MIN);
        let last_body = store.scan_reverse(&BODIES, .., 1).pop();
        let mut inbox = Self {
            accounts: Accounts::default(),
            ready: BTreeMap::new(),
            unknown_predecessors: BTreeSet::new(),
            withheld_credit: WithheldCredit::default(),
            loaded_claim_versions: HashMap::default(),
            consumers: Consumers::default(),
            settlements: Settlements::default(),
            next_body_number: last_body.map_or(0, |(number, _)| number + 1),
            next_position: 0,
            pruned_until: store.get(&PRUNED_UNTIL, &()).unwrap_or_default(),
            expiry: ExpiryIndex::load(store, &EXPIRY, min_key),
            dead_letter_expiry: ExpiryIndex::load(store, &DEAD_LETTER_EXPIRY, min_key),
        };
        let mut scan = PagedScan::new(..);
        while let Some(rows) = scan.read_page(store, &UNFINISHED) {
            for (key, message) in rows {
                inbox.next_position = inbox.next_position.max(message.position.unwrap_or(0) + 1);
                inbox.accounts.charge_message(key, &message.copy);
                inbox.add_to_indexes(key, &message);
                if message.is_claimed() {
                    inbox.loaded_claim_versions.insert(key.agent, None);
                }
            }
        }
        inbox.consumers.start_leases(now);
        inbox
    }

    pub fn handle_command(
        &mut self,
        services: &mut Services,
        request: RequestId,
        command: InboxCommand,
    ) {
        let reply = match command {
            InboxCommand::Poll(poll) => match self.start_poll(services, request, poll) {
                Ok(()) => return,
                Err(error) => error.into(),
            },
            InboxCommand::Settle { settlement, request: keys } => {
                return self.start_settlement(services, request, settlement, keys);
            }
            InboxCommand::ListDeadLetters(query) => {
                dead_letters::list_dead_letters(services, &query).into()
            }
            InboxCommand::RetryDeadLetters(keys) => self.retry_dead_letters(services, keys).into(),
            InboxCommand::DeleteDeadLetters(keys) => {
                dead_letters::delete_dead_letters(services, keys).into()
            }
        };
        services.context.io.reply(request, reply);
    }

    pub fn handle_attach(&mut self, services: &mut Services, agent: AgentId) {
        if let Some(version @ None) = self.loaded_claim_versions.get_mut(&agent) {
            *version = Some(services.identity.request_confirmation(services.context, agent));
        }
        if self.accounts.recipients.has_messages(agent) {
            self.consumers.notify_subscribers(agent, |_| true);
        }
        self.handle_confirmation(services, agent);
    }

    /// Undoes the claims that no consumer has seen, so that they pass the checks again later.
    pub fn handle_detach(&mut self, services: &mut Services, agent: AgentId) {
        for consumer in self.consumers.list_subscribers(agent) {
            self.release_unseen_claims(services, &consumer, Some(agent));
        }
    }

    pub fn handle_confirmation(&mut self, services: &mut Services, agent: AgentId) {
        self.consumers.schedule_subscribers(agent);
        self.advance_settlements(services, agent);
    }

    pub fn total_usage(&self) -> Usage {
        self.accounts.total
    }

    pub fn schedule_all_consumers(&mut self) {
        self.consumers.schedule_all();
    }

    pub fn flush(&mut self, services: &mut Services) {
        self.prune_expired(services);
        self.prune_dead_letters(services);
        self.settlements.answer_timed_out(services.context);
        self.serve_consumers(services);
        self.grant_credit(services);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.consumers.next_timeout(),
            self.settlements.next_timeout(),
            self.next_space_check(),
            self.expiry.next_timeout(),
            self.dead_letter_expiry.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn get_first_ready(&self, agent: AgentId, queue: &Option<Name>) -> Option<InboxKey> {
        let range = (agent, queue.clone(), 0)..=(agent, queue.clone(), u64::MAX);
        self.ready.range(range).next().map(|(_, &(sender, id))| InboxKey { agent, sender, id })
    }

    /// Changes the state of an unfinished message, and stores it.
    fn set_state(
        &mut self,
        store: &mut Store,
        key: InboxKey,
        message: &mut InboxMessage,
        state: State,
    ) {
        self.remove_from_indexes(key, message);
        if state == State::Ready && message.position.is_none() {
            message.position = Some(self.next_position);
            self.next_position += 1;
        }
        message.state = state;
        self.add_to_indexes(key, message);
        store.put(&UNFINISHED, &key, message);
    }

    fn add_to_indexes(&mut self, key: InboxKey, message: &InboxMessage) {
        let queue = &message.copy.queue;
        let position = message.position.unwrap_or_default();
        match &message.state {
            State::AwaitingPredecessor(_) | State::AwaitingCopy => {}
            State::AwaitingUnknownPredecessor(predecessor) => {
                self.unknown_predecessors.insert((key.with_id(*predecessor), key.id));
            }
            State::Ready => {
                self.ready.insert((key.agent, queue.clone(), position), (key.sender, key.id));
                self.consumers.notify_subscribers(key.agent, |subscribed| subscribed == queue);
            }
            State::Claimed { consumer, lease } => {
                self.consumers.add_claim(consumer, *lease, key, position)
            }
        }
    }

    /// Leaves the message in the state [`State::AwaitingCopy`], which has no index.
    fn remove_from_indexes(&mut self, key: InboxKey, message: &mut InboxMessage) {
        let position = message.position.unwrap_or_default();
        match std::mem::replace(&mut message.state, State::AwaitingCopy) {
            State::AwaitingPredecessor(_) | State::AwaitingCopy => {}
            State::AwaitingUnknownPredecessor(predecessor) => {
                self.unknown_predecessors.remove(&(key.with_id(predecessor), key.id));
            }
            State::Ready => {
                self.ready.remove(&(key.agent, message.copy.queue.clone(), position));
            }
            State::Claimed { consumer, .. } => self.consumers.remove_claim(&consumer, position),
        }
    }

    /// Finishes a message and deletes its body.
    fn finish_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        result: Result<(), Failure>,
    ) {
        self.record_outcome(services, key, &mut message, result);
        services.store_mut().delete(&BODIES, &message.body_number);
    }

    /// Replaces an unfinished message's row with its deduplication record, and tells its sender.
    fn record_outcome(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        result: Result<(), Failure>,
    ) {
        let awaited_predecessor = message.state.awaited_predecessor();
        self.remove_from_indexes(key, message);
        self.accounts.release_message(key, &message.copy);
        services.store_mut().delete(&UNFINISHED, &key);
        if message.dead_letter_reason.is_none() {
            let finished = FinishedMessage {
                result,
                expires_at: message.copy.expires_at,
                recipient_sequence_number: message.recipient_sequence_number,
                awaited_predecessor,
            };
            store_outcome(services, key, message.copy.task, finished);
        }
        let successors = std::mem::take(&mut message.successors);
        self.unblock_successors(services, key, successors, awaited_predecessor);
    }

    fn prune_expired(&mut self, services: &mut Services) {
        let (now, previous) = (services.now(), self.pruned_until);
        for key in self.expiry.pop_due(services.store_mut(), now) {
            if let Some(next_check_at) = self.prune_message(services, key) {
                self.expiry.insert(services.store_mut(), next_check_at, key);
            }
        }
        if self.pruned_until > previous {
            services.store_mut().put(&PRUNED_UNTIL, &(), &self.pruned_until);
        }
    }

    /// Deletes the rows of an expired message, or returns when to try again.
    fn prune_message(&mut self, services: &mut Services, key: InboxKey) -> Option<Timestamp> {
        let now = services.now().wall;
        let message = self.get_unfinished(services.store(), key);
        if let Some(message) = message.filter(|message| message.dead_letter_reason.is_none()) {
            if message.copy.expires_at > now {
                return Some(message.copy.expires_at);
            }
            if message.is_claimed() {
                return Some(now + EXPIRED_CLAIM_CHECK_INTERVAL);
            }
            let failure = message.build_failure(FailureReason::Expired);
            self.finish_message(services, key, message, Err(failure));
        }
        let FinishedMessage { expires_at, .. } = services.store().get(&FINISHED, &key)?;
        if expires_at > now {
            return Some(expires_at);
        }
        services.store_mut().delete(&FINISHED, &key);
        self.pruned_until = self.pruned_until.max(expires_at);
        None
    }

    fn get_unfinished(&self, store: &Store, key: InboxKey) -> Option<InboxMessage> {
        self.accounts.recipients.has_messages(key.agent).then(|| store.get(&UNFINISHED, &key))?
    }
}

/// Writes the deduplication record and tells the sender. A failure also ends the message's task.
fn store_outcome(
    services: &mut Services,
    key: InboxKey,
    task: Option<TaskPart>,
    finished: FinishedMessage,
) {
    services.store_mut().put(&FINISHED, &key, &finished);
    queue_outcome(services, key, finished);
    if let (Some(part), Err(failure)) = (task, finished.result) {
        let task_key = (key.agent, part.compute_task_id(key.sender, key.id));
        services.tasks.handle_failed_message(
            services.context,
            task_key,
            key.sender,
            failure.reason,
        );
    }
}

fn queue_outcome(services: &mut Services, key: InboxKey, finished: FinishedMessage) {
    let receipt = build_receipt(key, finished.expires_at, Disposition::Finished(finished.result));
    let recipient_sequence_number = finished.recipient_sequence_number;
    services.receipts.push(Receipt { recipient_sequence_number, ..receipt });
}

fn queue_receipt(
    services: &mut Services,
    key: InboxKey,
    expires_at: Timestamp,
    disposition: Disposition,
) {
    services.receipts.push(build_receipt(key, expires_at, disposition));
}

fn build_receipt(
    key: InboxKey,
    message_expires_at: Timestamp,
    disposition: Disposition,
) -> Receipt {
    let InboxKey { agent, sender: peer, id: message_id } = key;
    Receipt {
        agent,
        peer,
        message_id,
        message_expires_at,
        recipient_sequence_number: 0,
        disposition,
    }
}
