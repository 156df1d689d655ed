//! The durable inbox: records each message once, and offers it to one consumer, in order.
//!
//! A message's row is the only durable state. The queues and claims in memory are indexes of those
//! rows, and [`Inbox::set_state`] keeps the two equal.

mod accounts;
mod arrival;
mod backpressure;
mod claim_ahead;
mod claim_markers;
mod claims;
mod consumers;
mod credit;
mod dead_letters;
mod downtime_expiry;
mod lease_clock;
mod logged_claims;
mod mailbox_barriers;
pub mod migrations;
mod offers;
mod order;
mod poll;
mod probes;
mod pruning;
mod queues;
mod receipt_resealing;
mod send_comparison;
mod sender_checks;
mod settle;
mod streams;
mod tables;
mod task_effects;
mod task_results;
mod task_routes;
mod unused_queues;
mod validity;

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::{Disposition, TaskPart};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{
    AgentId, Failure, Instant, MessageId, Name, SendId, StateVersion, TaskId, Timestamp,
};
use zoweave_runtime::{RequestId, Store, Timers};

use self::accounts::{Accounts, build_finished_account};
use self::claim_ahead::ConfirmationTimer;
use self::claim_markers::UnreportedReleases;
pub(super) use self::claim_markers::list_outcome_markers;
pub use self::claims::read_claims;
use self::consumers::{Claim, Consumers};
use self::credit::WithheldCredit;
use self::downtime_expiry::DowntimeExpiry;
use self::logged_claims::ClaimCollections;
use self::mailbox_barriers::MailboxBarriers;
use self::order::Gaps;
pub(super) use self::receipt_resealing::ReceiptResealing;
pub(super) use self::send_comparison::{derive_legacy_send_id, find_answered_expiry, is_claimed};
use self::sender_checks::PendingChecks;
use self::settle::{OverdueSettlements, Settlements};
use self::streams::Streams;
pub(super) use self::tables::TaskStream;
use self::tables::{
    BODIES, DEAD_LETTER_EXPIRY, DeadLetterKey, EXPIRY, FINISHED, FinishedMessage, InboxKey,
    InboxMessage, PRUNED_UNTIL, ResultKey, State, TASK_RESULT_EXPIRY, UNCHECKED_RETRIES,
    UNFINISHED,
};
use self::task_routes::TaskRoutes;
use self::unused_queues::UnusedQueues;
use self::validity::Sweeps;
use super::expiry::ExpiryIndex;
use super::paged_scan::PagedScan;
use super::services::Services;
use super::transport::Receipt;
use super::usage::Usage;
use crate::command::InboxCommand;

pub(super) struct Inbox {
    accounts: Accounts,
    gaps: Gaps,
    streams: Streams,
    /// The first message of each stream that can be claimed, by agent, queue and turn.
    ready: BTreeMap<(AgentId, Option<Name>, u64), ReadyMessage>,
    /// When each message in [`State::Delayed`] returns to its queue.
    delays: Timers<InboxKey>,
    pending_checks: PendingChecks,
    mailbox_barriers: MailboxBarriers,
    task_routes: TaskRoutes,
    unused_queues: UnusedQueues,
    sweeps: Sweeps,
    withheld_credit: WithheldCredit,
    /// For each agent that had claims at its latest attach, the version that reports them again.
    reported_claim_versions: HashMap<AgentId, StateVersion>,
    pub claim_collections: ClaimCollections,
    pub receipt_resealing: ReceiptResealing,
    confirmation_timer: ConfirmationTimer,
    /// The unfinished messages that were dead letters.
    retried_messages: BTreeSet<InboxKey>,
    pub unreported_releases: UnreportedReleases,
    consumers: Consumers,
    settlements: Settlements,
    overdue_settlements: OverdueSettlements,
    next_body_number: u64,
    /// The counter for positions, ordinals and turns.
    next_position: u64,
    pruned_until: Timestamp,
    expiry: ExpiryIndex<InboxKey>,
    downtime_expiry: DowntimeExpiry,
    dead_letter_expiry: ExpiryIndex<DeadLetterKey>,
    result_expiry: ExpiryIndex<ResultKey>,
}

struct ReadyMessage {
    sender: AgentId,
    id: MessageId,
    accepted_at: Timestamp,
}

impl Inbox {
    pub fn load(store: &Store, now: Instant) -> Self {
        let min_key = InboxKey::first_of(AgentId::MIN);
        let last_body = store.find_last_key(&BODIES);
        let sweeps = Sweeps::load(store);
        let next_body_number =
            last_body.map_or(0, |number| number + 1).max(sweeps.min_new_body_number());
        let mut inbox = Self {
            accounts: Accounts::default(),
            ready: BTreeMap::new(),
            delays: Timers::new(),
            pending_checks: PendingChecks::default(),
            mailbox_barriers: MailboxBarriers::default(),
            gaps: Gaps::default(),
            streams: Streams::default(),
            task_routes: TaskRoutes::default(),
            unused_queues: UnusedQueues::default(),
            sweeps,
            withheld_credit: WithheldCredit::default(),
            reported_claim_versions: HashMap::default(),
            claim_collections: ClaimCollections::default(),
            receipt_resealing: ReceiptResealing::default(),
            confirmation_timer: ConfirmationTimer::default(),
            retried_messages: BTreeSet::new(),
            unreported_releases: UnreportedReleases::default(),
            consumers: Consumers::default(),
            settlements: Settlements::default(),
            overdue_settlements: OverdueSettlements::default(),
            next_body_number,
            next_position: 0,
            pruned_until: store.get(&PRUNED_UNTIL, &()).unwrap_or_default(),
            expiry: ExpiryIndex::load(store, &EXPIRY, min_key).with_urgency(),
            downtime_expiry: DowntimeExpiry::default(),
            dead_letter_expiry: ExpiryIndex::load(
                store,
                &DEAD_LETTER_EXPIRY,
                (min_key, SendId::MIN),
            ),
            result_expiry: ExpiryIndex::load(store, &TASK_RESULT_EXPIRY, (min_key, TaskId::MIN)),
        };
        inbox.load_task_owners(store);
        let mut scan = PagedScan::new(..);
        while let Some(rows) = scan.read_page(store, &UNFINISHED) {
            for (key, message) in rows {
                let last_position = message.position.max(message.ordinal).unwrap_or(0);
                inbox.next_position = inbox.next_position.max(last_position + 1);
                inbox.accounts.charge_message(key, &message.copy);
                if message.follows_gap() {
                    inbox.gaps.add_candidate(key);
                }
                inbox.downtime_expiry.add_message(&message);
                inbox.add_to_indexes(key, &message);
                inbox.streams.add_loaded_claim(key, &message);
                if message.dead_letter_reason.is_some() {
                    inbox.retried_messages.insert(key);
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
            InboxCommand::WithdrawResponse { consumer, cursor } => {
                self.withdraw_response(services, &consumer, &cursor);
                crate::Reply::Settled(Vec::new())
            }
            InboxCommand::ListQueues(query) => self.list_queues(services, &query).into(),
            InboxCommand::ListDeadLetters(query) => {
                dead_letters::list_dead_letters(services, &query).into()
            }
            InboxCommand::RetryDeadLetters(keys) => {
                self.retry_dead_letters(services, keys, false).into()
            }
            InboxCommand::RetryDeadLettersUnchecked(keys) => {
                self.retry_dead_letters(services, keys, true).into()
            }
            InboxCommand::DeleteDeadLetters(keys) => {
                self.delete_dead_letters(services, keys).into()
            }
        };
        services.context.io.reply(request, reply);
    }

    pub fn handle_attach(&mut self, services: &mut Services, agent: AgentId) {
        self.mailbox_barriers.reset_barriers(agent, services.now().monotonic);
        self.unreported_releases.handle_attach(services, agent);
        self.receipt_resealing.handle_attach(agent);
        // A report of an earlier epoch may have been lost, although a later version is confirmed.
        for key in self.consumers.list_claims(agent) {
            if let Some(message) = self.get_unfinished(services.store(), key) {
                let version = match mutation::is_removed(Rule::StoredClaimIsReportedAgain) {
                    true => services.identity.request_confirmation(services.context, agent),
                    false => self.report_claim(services, key, &message),
                };
                self.reported_claim_versions.insert(agent, version);
            }
        }
        if self.accounts.recipients.has_messages(&agent) {
            self.consumers.notify_subscribers(agent, |_| true);
        }
        self.handle_confirmation(services, agent);
    }

    /// Undoes the claims that no consumer has seen, so that they pass the checks again later.
    pub fn handle_detach(&mut self, services: &mut Services, agent: AgentId) {
        self.confirmation_timer.discard_sample(agent);
        for consumer in self.consumers.list_subscribers(agent) {
            self.release_unseen_claims(services, &consumer, Some(agent));
        }
    }

    pub fn handle_confirmation(&mut self, services: &mut Services, agent: AgentId) {
        if let Some(version) =
            services.identity.get_agent(agent).map(|agent| agent.confirmed_version())
        {
            self.confirmation_timer.record_confirmation(agent, version, services.now().monotonic);
            services.receipts.handle_confirmation(agent, version);
        }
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
        self.reindex_loaded_messages(services);
        self.prune_expired(services);
        self.prune_dead_letters(services);
        self.prune_task_results(services);
        self.continue_sweeps(services);
        self.resume_pending_checks(services.now().monotonic);
        self.requeue_delayed_messages(services);
        self.fail_requests_of_unused_queues(services);
        self.propagate_ordinals(services);
        self.answer_timed_out_settlements(services);
        self.serve_consumers(services);
        self.claim_collections.flush(services, self.pruned_until);
        self.grant_credit(services);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.consumers.next_timeout(),
            self.settlements.next_deadline(),
            self.next_refusal_check(),
            self.expiry.next_timeout(),
            self.downtime_expiry.next_timeout(),
            self.dead_letter_expiry.next_timeout(),
            self.result_expiry.next_timeout(),
            self.delays.next(),
            self.pending_checks.next_timeout(),
            self.unused_queues.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn get_first_ready(&self, agent: AgentId, queue: &Option<Name>) -> Option<InboxKey> {
        let &ReadyMessage { sender, id, .. } = self.iter_ready(agent, queue).next()?;
        Some(InboxKey { agent, sender, id })
    }

    fn iter_ready(
        &self,
        agent: AgentId,
        queue: &Option<Name>,
    ) -> impl Iterator<Item = &ReadyMessage> {
        let range = (agent, queue.clone(), 0)..=(agent, queue.clone(), u64::MAX);
        self.ready.range(range).map(|(_, message)| message)
    }

    fn allocate_position(&mut self) -> u64 {
        self.next_position += 1;
        self.next_position - 1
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
        let queue = &message.copy.queue;
        let position = message.position.unwrap_or_default();
        self.add_to_order(key, message);
        match &message.state {
            State::Queued | State::AwaitingCopy | State::AwaitingOwner { .. } => {}
            State::Delayed => self.delays.set(key, Instant::default()),
            State::Claimed { consumer, lease } => {
                self.accounts.claims.add_message((key.agent, queue.clone()), 0);
                let is_exclusive = lease.redeliver
                    && message.failed_attempt_count > 0
                    && message.is_last_attempt(*lease);
                self.consumers.add_claim(
                    consumer,
                    *lease,
                    Claim { key, may_be_ahead: message.may_be_claimed_ahead(), since: None },
                    position,
                    is_exclusive,
                );
            }
        }
    }

    /// Leaves the message in the state [`State::Queued`].
    fn remove_from_indexes(&mut self, store: &Store, key: InboxKey, message: &mut InboxMessage) {
        let position = message.position.unwrap_or_default();
        self.remove_from_order(store, key, message);
        match std::mem::replace(&mut message.state, State::Queued) {
            State::Queued | State::AwaitingCopy | State::AwaitingOwner { .. } => {}
            State::Delayed => self.delays.cancel(&key),
            State::Claimed { consumer, .. } => {
                self.accounts.claims.remove_message((key.agent, message.copy.queue.clone()), 0);
                self.consumers.remove_claim(&consumer, position);
                if self.streams.remove_unseen_claim(key, message).is_some() {
                    self.consumers.schedule_claimants(key.agent);
                }
            }
        }
    }

    /// Finishes a message that does not become a dead letter.
    fn finish_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        result: Result<(), Failure>,
    ) {
        self.record_outcome(services, key, &mut message, result);
        self.release_body(services, key, message);
    }

    /// Replaces an unfinished message's row with its deduplication record, and queues its receipt.
    fn record_outcome(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        result: Result<(), Failure>,
    ) {
        let was_claimed_in_order =
            message.is_claimed() && !message.is_task_update() && !message.follows_gap();
        self.remove_from_indexes(services.store(), key, message);
        self.accounts.release_message(key, &message.copy);
        services.store_mut().delete(&UNFINISHED, &key);
        if message.dead_letter_reason.is_some() {
            self.retried_messages.remove(&key);
            services.store_mut().delete(&UNCHECKED_RETRIES, &message.body_number);
        } else {
            let finished = FinishedMessage {
                result,
                send: message.send,
                release_count: message.release_count,
                expires_at: message.copy.expires_at,
                retained_until: services
                    .context
                    .io
                    .clock
                    .compute_retention_deadline(message.copy.expires_at),
                recipient_sequence_number: message.recipient_sequence_number,
                is_extended: message.is_extended,
                was_claimed_in_order,
                link: message.link,
                sender_hub: message.copy.sender_hub,
                follows_task_end: false,
            };
            store_outcome(services, key, message.copy.task, finished);
        }
        self.gaps.notify_successors(key);
        self.handle_finished_task_message(services, key, message);
    }

    fn get_unfinished(&self, store: &Store, key: InboxKey) -> Option<InboxMessage> {
        self.accounts.recipients.has_messages(&key.agent).then(|| store.get(&UNFINISHED, &key))?
    }
}

/// Writes the deduplication record and queues the receipt. A failure can end the message's task.
fn store_outcome(
    services: &mut Services,
    key: InboxKey,
    task: Option<TaskPart>,
    mut finished: FinishedMessage,
) {
    let task = task_effects::filter_current_task(services, key, task, finished.send);
    finished.follows_task_end = finished.result.is_err()
        && task.is_some_and(|part| task_effects::is_ended_by_application(services, key, part));
    services
        .store_mut()
        .charge_account(&build_finished_account(finished.sender_hub, key.sender), 0);
    services.store_mut().put(&FINISHED, &key, &finished);
    queue_outcome(services, key, finished);
    if let (Some(part), Err(failure)) = (task, finished.result) {
        let task_key = key.to_task_stream(part).key();
        services.tasks.handle_receive_failure(
            services.context,
            task_key,
            key.sender,
            failure.reason,
        );
    }
}

fn queue_outcome(services: &mut Services, key: InboxKey, finished: FinishedMessage) {
    services.receipts.push(build_outcome_receipt(key, finished));
}

fn build_outcome_receipt(key: InboxKey, finished: FinishedMessage) -> Receipt {
    let receipt = build_receipt(key, finished.expires_at, Disposition::Finished(finished.result));
    let recipient_sequence_number = finished.recipient_sequence_number;
    // Otherwise a backup could process a failed message, even after its successors.
    let needs_logged_claim = (finished.result.is_err()
        && !mutation::is_removed(Rule::UnprocessedOutcomeIsLogged))
        || (finished.is_extended && !mutation::is_removed(Rule::ExtendedRecordIsLogged));
    let send = finished.send.latest;
    Receipt {
        send,
        recipient_sequence_number,
        needs_logged_claim,
        is_in_order: finished.was_claimed_in_order
            && !finished.is_extended
            && finished.link.predecessor.is_none(),
        follows_task_end: finished.follows_task_end,
        ..receipt
    }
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
        send: None,
        recipient_sequence_number: 0,
        needs_logged_claim: false,
        is_in_order: false,
        is_resealed: false,
        follows_task_end: false,
        disposition,
    }
}
