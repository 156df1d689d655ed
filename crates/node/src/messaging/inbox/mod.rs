//! The durable inbox: records each message once, and offers it to one consumer, in order.
//!
//! [`Inbox`] only routes inputs to its parts. Each part owns its state, and works on the [`Backlog`].
//!
//! | Part | Job |
//! |---|---|
//! | [`Admission`] | Decides whether a message enters, or waits at the hub |
//! | [`Recorder`] | Records a copy as a new message, a duplicate or a failure |
//! | [`Backlog`] | Keeps the unfinished messages in order, and replaces each with its outcome |
//! | [`Dispatcher`] | Claims and offers messages, and applies consumers' settlements |
//! | [`SupersededCopies`] | Keeps the bodies that arrive under a revoked key, in case their sender has lost them |
//! | [`Pruner`], [`Sweeps`] | Fail the messages that no consumer may get, and delete old records |
//! | [`ClaimCollections`], [`ReceiptResealing`] | Repeat recorded outcomes for the session log and for senders |

mod admission;
mod arrival;
mod backlog;
mod claim_markers;
mod dead_letters;
mod dispatch;
mod expiry;
mod logged_claims;
mod mailbox_barriers;
pub mod migrations;
mod probes;
mod pruning;
mod queues;
mod receipt_resealing;
mod receipts;
mod resealing_timers;
mod send_comparison;
mod sender_checks;
mod stored_copy;
mod stored_record;
mod superseded_copies;
mod sweeps;
mod tables;
mod task_effects;
mod task_pages;
mod task_results;
pub mod transcript_migrations;
mod unused_queues;

use zoweave_client::types::{ApiError, TaskDetails, TranscriptRead};
use zoweave_protocol::wire::relay::{Location, Probe, Refusal, StreamId, TransferAnswer};
use zoweave_protocol::{AgentId, EnvelopeHeader, Instant, MessageId, Name, Timestamp};
use zoweave_runtime::{LinkId, RequestId, Store};

use self::admission::{Admission, LinkStream};
use self::arrival::Recorder;
use self::backlog::Backlog;
pub use self::backlog::read_claims;
pub(super) use self::claim_markers::list_outcome_markers;
use self::dispatch::Dispatcher;
use self::logged_claims::ClaimCollections;
use self::pruning::Pruner;
pub(super) use self::receipt_resealing::ReceiptResealing;
pub(super) use self::send_comparison::{derive_legacy_send_id, find_answered_expiry, is_claimed};
use self::superseded_copies::SupersededCopies;
use self::sweeps::Sweeps;
pub(super) use self::tables::{TaskStream, has_body};
pub(super) use self::task_pages::PageStatus;
use super::services::Services;
use super::tasks::{Task, TaskKey};
use super::transport::AcceptedMessage;
use super::usage::Usage;
use crate::command::InboxCommand;
use zoweave_protocol::content::{BodyHash, MessageBody, MessageContent};
use zoweave_protocol::delegation::DelegationChain;
use zoweave_runtime::store::AdmissionError;

pub(super) struct Inbox {
    backlog: Backlog,
    admission: Admission,
    dispatcher: Dispatcher,
    superseded_copies: SupersededCopies,
    pruner: Pruner,
    sweeps: Sweeps,
    claim_collections: ClaimCollections,
    pub receipt_resealing: ReceiptResealing,
}

impl Inbox {
    pub fn load(store: &Store, now: Instant) -> Self {
        let (mut backlog, mut sweeps) = (Backlog::load(store, now), Sweeps::default());
        backlog.iter_abandoned_agents().for_each(|agent| sweeps.start_sweep(agent));
        Self {
            superseded_copies: SupersededCopies::load(&mut backlog, store, now),
            backlog,
            admission: Admission::default(),
            dispatcher: Dispatcher::default(),
            pruner: Pruner::load(store),
            sweeps,
            claim_collections: ClaimCollections::default(),
            receipt_resealing: ReceiptResealing::default(),
        }
    }

    /// Checks whether a message of `stream` is worth opening.
    pub fn admit_stream(
        &mut self,
        services: &mut Services,
        stream: LinkStream,
        id: MessageId,
    ) -> Result<(), Refusal> {
        self.admission.admit_stream(&self.backlog, services, stream, id)
    }

    /// Records a message unless the hub should keep it, and returns the answer for the hub.
    pub fn receive_message(
        &mut self,
        services: &mut Services,
        stream: LinkStream,
        accepted: AcceptedMessage,
    ) -> TransferAnswer {
        let Self { backlog, admission, dispatcher, superseded_copies, pruner, .. } = self;
        let capacity = match admission.admit_message(backlog, services, stream, &accepted) {
            Ok(capacity) => capacity,
            Err(refusal) => return TransferAnswer::Refused(refusal),
        };
        let queue = (accepted.header.recipient, accepted.content.queue.clone());
        let reserve_charge = admission.compute_reserve_charge(backlog, services, &accepted);
        let (barriers, pruned_until) = (&mut dispatcher.barriers, pruner.pruned_until());
        Recorder { backlog, barriers, superseded_copies, admission, capacity, pruned_until }
            .record_message(services, accepted);
        if let Some(byte_count) = reserve_charge {
            admission.charge_reserve(services.now().monotonic, byte_count);
        }
        TransferAnswer::Accepted(admission.update_credit(backlog, services, stream, queue))
    }

    /// Keeps the body of a rejected copy. After an error the hub must keep the copy instead.
    pub fn keep_superseded_copy(
        &mut self,
        services: &mut Services,
        header: &EnvelopeHeader,
        content: MessageContent,
    ) -> Result<(), AdmissionError> {
        self.superseded_copies.add_copy(&mut self.backlog, services, header, content)
    }

    /// Returns the body with `hash` of the recorded message, or of a copy under a superseded key, and its chain.
    pub fn find_endorsed_body(
        &self,
        store: &Store,
        header: &EnvelopeHeader,
        hash: BodyHash,
    ) -> Option<(MessageBody, Option<DelegationChain>)> {
        self.superseded_copies.find_body(&self.backlog, store, header.into(), hash)
    }

    pub fn answer_probe(&self, services: &mut Services, probe: &Probe) -> Location {
        probes::answer_probe(&self.backlog, services, probe)
    }

    pub fn handle_command(
        &mut self,
        services: &mut Services,
        request: RequestId,
        command: InboxCommand,
    ) {
        let Self { backlog, dispatcher, .. } = self;
        let reply = match command {
            InboxCommand::Poll(poll) => {
                match dispatcher.start_poll(backlog, services, request, poll) {
                    Ok(()) => return,
                    Err(error) => error.into(),
                }
            }
            InboxCommand::Settle { settlement, request: keys } => {
                let settlements = &mut dispatcher.settlements;
                return settlements.start_settlement(backlog, services, request, settlement, keys);
            }
            InboxCommand::WithdrawResponse { consumer, cursor } => {
                dispatch::withdraw_response(backlog, services, &consumer, &cursor);
                crate::Reply::Settled(Vec::new())
            }
            InboxCommand::ListQueues(query) => {
                queues::list_queues(backlog, services, &query).into()
            }
            InboxCommand::ListDeadLetters(query) => {
                dead_letters::list_dead_letters(services, &query).into()
            }
            InboxCommand::RetryDeadLetters(keys) => {
                dead_letters::retry_dead_letters(backlog, services, keys, false).into()
            }
            InboxCommand::RetryDeadLettersUnchecked(keys) => {
                dead_letters::retry_dead_letters(backlog, services, keys, true).into()
            }
            InboxCommand::DeleteDeadLetters(keys) => {
                let copies = &mut self.superseded_copies;
                dead_letters::delete_dead_letters(backlog, copies, services, keys).into()
            }
        };
        services.context.io.reply(request, reply);
    }

    pub fn cancel_command(&mut self, services: &mut Services, request: RequestId) {
        dispatch::cancel_poll(&mut self.backlog, services, request);
    }

    pub fn flush(&mut self, services: &mut Services) {
        let Self { backlog, dispatcher, .. } = self;
        self.pruner.prune_expired(backlog, services);
        self.superseded_copies.prune_expired(backlog, services);
        backlog.dead_letters.prune_expired(services);
        backlog.task_results.prune_expired(services);
        self.sweeps.continue_sweeps(backlog, services);
        resealing_timers::continue_resealing_scan(backlog, services, &self.admission);
        backlog.resume_file_messages(services);
        backlog.resume_pending_checks(services.now().monotonic);
        backlog.requeue_delayed_messages(services);
        unused_queues::fail_requests_of_unused_queues(backlog, services);
        backlog.propagate_ordinals(services);
        backlog.settle_transcripts(services);
        dispatcher.settlements.answer_timed_out_calls(backlog, services);
        dispatcher.serve_consumers(backlog, services);
        self.claim_collections.flush(services, self.pruner.pruned_until());
        self.admission.grant_credit(backlog, services);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.backlog.next_timeout(),
            self.dispatcher.settlements.next_timeout(),
            self.admission.next_timeout(),
            self.superseded_copies.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub fn total_usage(&self) -> Usage {
        self.backlog.accounts.total_usage()
    }

    /// Returns when the node accepted the oldest message that waits for a consumer.
    pub fn find_oldest_accepted_at(&self) -> Option<Timestamp> {
        self.backlog.streams.find_oldest_accepted_at()
    }

    pub fn handle_attach(&mut self, services: &mut Services, agent: AgentId) {
        self.backlog.unreported_releases.handle_attach(services, agent);
        self.backlog.resealing_timers.handle_attach(agent, services.now().monotonic);
        self.receipt_resealing.handle_attach(agent);
        self.backlog.held_updates.schedule_agent(agent);
        self.dispatcher.handle_attach(&mut self.backlog, services, agent);
    }

    pub fn handle_detach(&mut self, services: &mut Services, agent: AgentId) {
        self.dispatcher.handle_detach(&mut self.backlog, services, agent);
    }

    pub fn handle_confirmation(&mut self, services: &mut Services, agent: AgentId) {
        self.dispatcher.handle_confirmation(&mut self.backlog, services, agent);
    }

    pub fn handle_recovery(&mut self, services: &mut Services, agent: AgentId) {
        self.backlog.unreported_releases.discard_markers(agent);
        self.backlog.gaps.add_agent_candidates(agent);
        self.backlog.fail_claimed_messages(services, agent);
    }

    pub fn fail_claimed_messages(&mut self, services: &mut Services, agent: AgentId) {
        self.backlog.fail_claimed_messages(services, agent);
    }

    /// Makes dead letters of the unclaimed messages of an agent that will not attach again.
    pub fn abandon_messages(&mut self, services: &mut Services, agent: AgentId) {
        if self.backlog.accounts.has_recipient(agent) {
            self.backlog.abandon_messages(services.store_mut(), agent);
            self.sweeps.start_sweep(agent);
        }
    }

    pub fn has_messages_for(&self, agent: AgentId) -> bool {
        self.backlog.accounts.has_recipient(agent)
    }

    /// Also deletes the agent's dead letters, which no call could name any more.
    pub fn remove_agent(&mut self, services: &mut Services, agent: AgentId) {
        let Self { backlog, superseded_copies, dispatcher, .. } = self;
        dead_letters::delete_all_dead_letters(backlog, superseded_copies, services, agent);
        backlog.unreported_releases.discard_markers(agent);
        dispatcher.remove_agent(agent);
        self.receipt_resealing.remove_agent(agent);
        unused_queues::delete_used_queues(services.store_mut(), agent);
    }

    /// Collects the agent's whole entry for the session log.
    pub fn collect_claims(&mut self, agent: AgentId) {
        self.claim_collections.start_collection(agent);
    }

    /// `None` stands for all agents or all senders.
    pub fn handle_access_change(
        &mut self,
        services: &mut Services,
        agent: Option<AgentId>,
        sender: Option<AgentId>,
    ) {
        self.sweeps.handle_access_change(&mut self.backlog, services, agent, sender);
    }

    /// `sender` has rotated or is duplicitous, so its stored messages need new copies.
    pub fn handle_revoked_key(&mut self, sender: AgentId, now: Instant) {
        if self.backlog.accounts.has_sender(sender) || self.superseded_copies.has_sender(sender) {
            self.backlog.resealing_timers.restart_timer(sender, now);
        }
    }

    pub fn handle_finished_lookup(&mut self, sender: AgentId) {
        self.backlog.pending_checks.resume_sender(sender);
    }

    pub fn handle_mailbox_barrier(&mut self, services: &Services, link: LinkId, stream: StreamId) {
        if self.dispatcher.barriers.record_answer(services, link, stream) {
            self.backlog.pending_checks.resume_sender(stream.sender);
        }
    }

    pub fn reset_credit(&mut self, link: LinkId) {
        self.admission.reset_credit(link);
    }

    pub fn schedule_all_consumers(&mut self) {
        self.backlog.consumers.schedule_all();
    }

    pub fn describe_task(
        &self,
        services: &Services,
        key: TaskKey,
        task: &Task,
    ) -> Result<Box<TaskDetails>, ApiError> {
        task_results::describe_task(&self.backlog, services, key, task)
    }

    /// Reduces `free_bytes` by the size of the page.
    pub fn read_page(
        &mut self,
        services: &mut Services,
        key: TaskKey,
        task: &Task,
        read: &TranscriptRead,
        free_bytes: &mut usize,
    ) -> Result<PageStatus, ApiError> {
        task_pages::read_page(&mut self.backlog, services, key, task, read, free_bytes)
    }

    /// Gives the acknowledged entries of a transcript their outcomes.
    pub fn schedule_settlement(&mut self, stream: TaskStream) {
        self.backlog.held_updates.schedule_task(stream);
    }

    /// Without a `consumer`, the readers of the task's transcript get its messages.
    pub fn transfer_task(
        &mut self,
        services: &mut Services,
        stream: TaskStream,
        consumer: Option<Name>,
    ) -> Result<(), ApiError> {
        match consumer {
            Some(consumer) => self.backlog.transfer_task(services, stream, consumer),
            None => self.backlog.transfer_task_to_readers(services, stream),
        }
    }

    pub fn release_task(&mut self, services: &mut Services, stream: TaskStream) {
        self.backlog.release_task(services, stream);
    }

    pub fn release_ended_task(&mut self, services: &mut Services, stream: TaskStream) {
        self.backlog.release_ended_task(services, stream);
    }
}
