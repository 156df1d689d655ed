//! Exactly-once messages and tasks. `docs/protocol/messages.md` states the rules.
//!
//! ```text
//! send ──▶ outbox ──▶ transmitter ──▶ hubs ──▶ receiver ──▶ inbox ──▶ poll
//! outcome ◀─ outbox ◀── receiver ◀── hubs ◀── transmitter ◀── receipts ◀── acknowledge
//! ```
//!
//! Inputs only queue work, and [`Messaging::flush`] does it in the order of this diagram. A message
//! is therefore stored and transmitted in one commit at its sender, and recorded and claimed in one
//! commit at its recipient.

mod channels;
mod expiry;
mod files;
mod inbox;
mod outbox;
mod paged_scan;
mod removal;
mod retention_scan;
mod services;
mod stored_send;
mod tasks;
mod transport;
mod usage;

use std::collections::BTreeMap;

use zoweave_client::types::AgentState;
use zoweave_protocol::wire::relay::{Refusal, TransferAnswer};
use zoweave_protocol::wire::{Hello, RelayFrame};
use zoweave_protocol::{AgentId, FailureReason, HubId, Instant};
use zoweave_runtime::{LinkId, RequestId};

use self::channels::ChannelService;
use self::files::{FileTransfers, Files};
pub use self::files::{count_file_rows, read_files};
use self::inbox::Inbox;
pub(crate) use self::inbox::migrations as inbox_migrations;
pub use self::inbox::read_claims;
pub(crate) use self::inbox::transcript_migrations;
use self::outbox::Outbox;
pub use self::outbox::PreparedSend;
pub(crate) use self::outbox::migrations as outbox_migrations;
use self::services::Services;
pub(crate) use self::tasks::migrations as task_migrations;
use self::tasks::{TaskCommands, Tasks};
use self::transport::{InFlight, ReceiptQueue, Receiver, Transmitter};
use crate::command::{ChannelsCommand, FilesCommand, InboxCommand, OutboxCommand, TasksCommand};
use crate::identity::{Agent, Identity};
use crate::links::Links;
use crate::pins::Pins;
use crate::statistics::{HubBacklog, QueueSizes};
use crate::{Context, Event};

/// The node's outbox, inbox and tasks, and the transport that connects them to the home hub.
pub(crate) struct Messaging {
    tasks: Tasks,
    files: Files,
    channels: ChannelService,
    receipts: ReceiptQueue,
    pipeline: Pipeline,
}

/// The parts that call [`Services`].
struct Pipeline {
    outbox: Outbox,
    inbox: Inbox,
    task_commands: TaskCommands,
    file_transfers: FileTransfers,
    transmitter: Transmitter,
    receiver: Receiver,
}

/// What the node's machine passes to [`Messaging::handle_input`].
pub(crate) enum MessagingInput<'a> {
    Frame(LinkId, RelayFrame),
    Outbox(RequestId, OutboxCommand),
    Inbox(RequestId, InboxCommand),
    Tasks(RequestId, TasksCommand),
    Files(RequestId, FilesCommand),
    Channels(RequestId, ChannelsCommand),
    CommandCancelled(RequestId),
    Event(&'a Event),
    Stop,
}

impl Messaging {
    pub(crate) fn start(context: &mut Context) -> Self {
        Outbox::enable_clock_check(context);
        // A response costs a sync and a round trip, so it must have the pages of all that a step receives.
        context.io.budget.mark_urgent(tasks::READ_JOB);
        channels::mark_jobs_urgent(context);
        let pipeline = Pipeline {
            outbox: Outbox::load(&context.io.store, context.io.now.monotonic),
            inbox: Inbox::load(&context.io.store, context.io.now.monotonic),
            task_commands: TaskCommands::default(),
            file_transfers: FileTransfers::default(),
            transmitter: Transmitter::default(),
            receiver: Receiver::default(),
        };
        Self {
            tasks: Tasks::load(&context.io.store),
            files: Files::load(&context.io.store),
            channels: ChannelService::load(&context.io.store),
            receipts: ReceiptQueue::default(),
            pipeline,
        }
    }

    pub(crate) fn handle_input(
        &mut self,
        context: &mut Context,
        links: &Links,
        identity: &mut Identity,
        pins: &mut Pins,
        input: MessagingInput,
    ) {
        let Self { tasks, files, channels, receipts, pipeline } = self;
        let services = &mut Services { context, links, identity, pins, tasks, files, receipts };
        match input {
            MessagingInput::Frame(link, frame) => pipeline.handle_frame(services, link, frame),
            MessagingInput::Outbox(request, command) => {
                pipeline.outbox.handle_command(services, &pipeline.transmitter, request, command);
            }
            MessagingInput::Inbox(request, command) => {
                pipeline.inbox.handle_command(services, request, command);
            }
            MessagingInput::Tasks(request, command) => {
                let Pipeline { task_commands, outbox, inbox, .. } = pipeline;
                task_commands.handle_command(services, outbox, inbox, request, command);
            }
            MessagingInput::Files(request, command) => {
                pipeline.file_transfers.handle_command(services, request, command);
            }
            MessagingInput::Channels(request, command) => {
                channels.handle_command(services, &mut pipeline.transmitter, request, command);
            }
            MessagingInput::CommandCancelled(request) => {
                channels.cancel_command(request);
                pipeline.file_transfers.cancel_command(request);
                pipeline.outbox.cancel_command(request);
                pipeline.inbox.cancel_command(services, request);
                pipeline.task_commands.cancel_command(services, request);
            }
            MessagingInput::Event(event) => {
                channels.handle_event(event);
                pipeline.handle_event(services, event);
            }
            MessagingInput::Stop => {
                pipeline.receiver.answers.release_all_answers();
                pipeline.outbox.handle_stop(services);
            }
        }
    }

    pub(crate) fn flush(
        &mut self,
        context: &mut Context,
        links: &Links,
        identity: &mut Identity,
        pins: &mut Pins,
    ) {
        let Self { tasks, files, channels, receipts, pipeline } = self;
        let Pipeline { outbox, inbox, task_commands, file_transfers, transmitter, receiver } =
            pipeline;
        let services = &mut Services { context, links, identity, pins, tasks, files, receipts };
        services.tasks.flush(services.context);
        receiver.flush(services, inbox, outbox, transmitter);
        for key in file_transfers.flush(services, transmitter, inbox::has_body) {
            outbox.fail_damaged_message(services, key);
        }
        channels.flush(services, transmitter, std::mem::take(&mut receiver.channel_arrivals));
        task_commands.flush(services, outbox, inbox);
        inbox.flush(services);
        task_commands.serve_readers(services, inbox);
        transport::transmit_receipts(services, transmitter);
        while inbox.receipt_resealing.queue_next_page(services) {
            transport::transmit_receipts(services, transmitter);
        }
        transmitter.release_due_shares(services.now().monotonic);
        outbox.flush(services, transmitter);
        outbox.track_resealing(services, transmitter, &inbox.receipt_resealing);
        for (key, error) in transmitter.seal_queued(services) {
            if key.kind.is_message_copy() {
                outbox.handle_read_error(services, (key.sender, key.message_id), &error);
            } else {
                for key in services.files.handle_read_error(services.context, key, &error) {
                    outbox.fail_damaged_message(services, key);
                }
            }
        }
        task_commands.handle_ended_tasks(services, inbox);
        for agent in services.tasks.take_changed_agents() {
            if services.is_attached(agent) {
                services.identity.advance_version(services.context, agent);
            }
        }
    }

    pub(crate) fn handle_hello(&mut self, context: &mut Context, hello: Hello) {
        self.pipeline.outbox.record_hub_time(context, hello.sent_at);
    }

    pub(crate) fn measure_queues(&self) -> QueueSizes {
        let Pipeline { outbox, inbox, .. } = &self.pipeline;
        QueueSizes {
            outbox_message_count: outbox.usage().message_count,
            outbox_bytes: outbox.usage().byte_count,
            inbox_message_count: inbox.total_usage().message_count,
            inbox_bytes: inbox.total_usage().byte_count,
            inbox_oldest_accepted_at: inbox.find_oldest_accepted_at(),
        }
    }

    pub(crate) fn measure_backlogs(&self, context: &Context) -> BTreeMap<HubId, HubBacklog> {
        self.pipeline.outbox.measure_backlogs(&context.io.store)
    }

    /// Sends what [`Messaging::flush`] sealed. The machine calls it after the identity component
    /// has sent this step's version reports, so a hub never has an envelope without its version.
    pub(crate) fn send_transfers(&mut self, context: &mut Context) {
        let Pipeline { transmitter, receiver, .. } = &mut self.pipeline;
        transmitter.iter_active_links().for_each(|link| receiver.answers.release_answers(link));
        receiver.send_answers(context);
        transmitter.send_sealed(context);
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let Pipeline { outbox, inbox, task_commands, file_transfers, transmitter, receiver } =
            &self.pipeline;
        let timeouts = [
            receiver.next_timeout(),
            receiver.answers.next_deadline(),
            receiver.opening.next_eviction_time(),
            transmitter.sealing.next_erasure_time(),
            transmitter.next_release_time(),
            outbox.next_timeout(),
            inbox.next_timeout(),
            self.tasks.next_timeout(),
            task_commands.next_timeout(),
            self.files.next_timeout(),
            self.channels.next_timeout(),
            file_transfers.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }
}

impl Pipeline {
    fn handle_frame(&mut self, services: &mut Services, link: LinkId, frame: RelayFrame) {
        match frame {
            RelayFrame::Transfer(transfers) | RelayFrame::BackgroundTransfer(transfers) => {
                self.receiver.queue_transfers(services.context, link, transfers);
            }
            RelayFrame::Acknowledge(acknowledgements) => {
                let now = services.now();
                let obeys_credit = self.outbox.obeys_scarce_credit(now.monotonic);
                for (entry, answer) in
                    self.transmitter.remove_answered(now, link, acknowledgements, obeys_credit)
                {
                    match entry {
                        InFlight::Message(key, queue) => {
                            self.outbox.handle_answer(services, key, queue, answer)
                        }
                        InFlight::Probe(probe) => {
                            self.outbox.handle_probe_answer(services, *probe, answer)
                        }
                        // The agent's login on another link has overtaken the receipt.
                        InFlight::Receipt(receipt)
                            if answer == TransferAnswer::Refused(Refusal::SenderNotAuthorized) =>
                        {
                            services.receipts.push(*receipt)
                        }
                        InFlight::Receipt(_) | InFlight::File => {}
                    }
                }
            }
            RelayFrame::Probe(probes) => {
                self.receiver.answer_probes(services, &self.inbox, link, probes)
            }
            RelayFrame::MailboxBarrier(stream) => {
                self.inbox.handle_mailbox_barrier(services, link, stream)
            }
            RelayFrame::HubRestarted { hub } => self.outbox.handle_hub_restart(hub),
            RelayFrame::Bounced { key, refusal } if key.kind.is_message_copy() => {
                self.outbox.handle_refusal(services, key, refusal);
            }
            // A bounced receipt is sent again when the message's sender resends.
            RelayFrame::Bounced { .. } => {}
            RelayFrame::GrantCredit(_) | RelayFrame::WatchHub { .. } | RelayFrame::Watchers(_) => {}
        }
    }

    fn handle_event(&mut self, services: &mut Services, event: &Event) {
        match *event {
            Event::LinkDown { link, .. } => {
                self.receiver.discard_link(link);
                self.inbox.reset_credit(link);
                self.transmitter.discard_link(services.receipts, link, services.now().monotonic);
            }
            Event::LinkUp { is_hub_restarted, .. } => {
                services.receipts.handle_link_up(is_hub_restarted)
            }
            Event::AttachmentReplaced { agent } => self.outbox.record_possible_clone(agent),
            Event::AgentAttached { agent } => {
                services.receipts.resume_agent(agent);
                self.transmitter.discard_unconfirmed(agent);
                self.outbox.report_failures_again(services, agent);
                self.outbox.resend_from_agent(agent);
                self.outbox.begin_adoption(services, agent);
                self.inbox.handle_attach(services, agent);
                self.file_transfers.handle_attach(services.files, agent);
            }
            Event::AgentKeysAdded { agent } => {
                self.transmitter.sealing.discard_keys();
                self.inbox.receipt_resealing.handle_new_keys(services, agent);
                if !self.inbox.receipt_resealing.is_unfinished(agent) {
                    self.outbox.skip_empty_resealing(services, agent);
                }
            }
            Event::AgentDetached { agent } => {
                // A crash of this node before the next attach can end the agent's tasks.
                let has_open_tasks = services.tasks.list_open_tasks(agent).next().is_some();
                if has_open_tasks || self.outbox.awaits_receipts(agent) {
                    services.identity.prioritize_attach(agent);
                }
                services.receipts.handle_detach(agent);
                self.inbox.handle_detach(services, agent);
                self.transmitter.discard_unconfirmed(agent);
            }
            Event::VersionConfirmed { agent } => {
                self.inbox.handle_confirmation(services, agent);
                self.outbox.handle_confirmation(services, agent);
                let version = services.identity.get_agent(agent).map(Agent::confirmed_version);
                self.transmitter.release_confirmed(agent, version);
            }
            Event::AgentRecovered { agent, has_clone, .. } => {
                if has_clone {
                    self.outbox.record_clone_recovery(services, agent);
                }
                self.outbox.record_recovery(services, agent);
                self.end_tasks(services, agent, FailureReason::Restored);
                self.inbox.handle_recovery(services, agent);
            }
            Event::ClaimsRequired { agent } => self.inbox.collect_claims(agent),
            Event::AgentBlocked { agent } => self.handle_blocked_agent(services, agent),
            Event::AgentRemoved { agent } => self.remove_agent(services, agent),
            Event::AccessRuleChanged { agent, sender } => {
                self.inbox.handle_access_change(services, agent, sender)
            }
            Event::ChainChanged { agent } => self.outbox.resend_from_agent(agent),
            Event::NoticeRenewed { agent } => self.outbox.renew_notices(services, agent),
            Event::LookupFinished { agent } => {
                self.receiver.resume_sender(agent);
                self.inbox.handle_finished_lookup(agent);
                self.outbox.schedule_recipient(agent);
            }
            Event::PinAdvanced { agent, fence } => {
                services.tasks.handle_peer_fence(services.context, agent, fence);
                self.inbox.handle_revoked_key(agent, services.now().monotonic);
                self.outbox.resend_to_recipient(agent);
            }
            Event::PeerDuplicitous { agent } => {
                services.tasks.handle_duplicitous_peer(services.context, agent);
                self.inbox.handle_revoked_key(agent, services.now().monotonic);
                self.outbox.resend_to_recipient(agent);
            }
            Event::SendRevoked { agent, id, position } => {
                self.outbox.fail_revoked_send(services, (agent, id), position)
            }
            Event::PinsSynchronized => {
                services.receipts.resume_all();
                services.files.recheck_messages(None);
                self.outbox.schedule_all();
                self.inbox.schedule_all_consumers();
            }
            _ => {}
        }
    }

    fn handle_blocked_agent(&mut self, services: &mut Services, agent: AgentId) {
        let reason = services.get_terminal_reason(agent);
        if reason == Some(FailureReason::Conflict) {
            self.outbox.record_possible_clone(agent);
        }
        self.end_tasks(services, agent, reason.unwrap_or(FailureReason::Restored));
        let Some(reason) = reason else { return };
        services.receipts.resume_agent(agent);
        self.inbox.fail_claimed_messages(services, agent);
        // An operator can end a conflict, and the remaining mail then continues.
        if services.get_agent_state(agent) != Some(AgentState::Conflict) {
            self.inbox.abandon_messages(services, agent);
            self.outbox.fail_all_messages(services, agent, reason);
        }
    }

    fn end_tasks(&mut self, services: &mut Services, agent: AgentId, reason: FailureReason) {
        if services.tasks.fail_agent_tasks(services.context, agent, reason) > 0 {
            self.outbox.fail_messages_of_failed_tasks(services, agent);
        }
    }
}
