//! Checks and opens arriving envelopes, and answers the hub once their effects are durable.
//!
//! An envelope is accepted only on the link where its recipient is attached now, and the envelopes of
//! one sender stay in order while its log is looked up.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use zoweave_client::types::EventData;
use zoweave_protocol::collections::{Cache, HashMap};
use zoweave_protocol::content::{
    Disposition, Endorsement, MessageContent, ReceiptContent, Rejection,
};
use zoweave_protocol::receipt_token::ReceiptToken;
use zoweave_protocol::sealing::{OpenError, OpenRequest};
use zoweave_protocol::wire::lane::MIN_BACKGROUND_BYTES;
use zoweave_protocol::wire::relay::{
    Location, Probe, Refusal, StreamId, Transfer, TransferAnswer, WINDOW_BYTES,
};
use zoweave_protocol::{
    AgentId, DecryptionKey, Digest, Envelope, EnvelopeHeader, EnvelopeKey, EnvelopeKind, Instant,
    MessageId, PublicKey, Tip, codec,
};
use zoweave_runtime::LinkId;
use zoweave_runtime::flow_control::AckQueue;
use zoweave_runtime::machine::{WorkerTask, Workers};
use zoweave_runtime::scheduling::{Coalescer, Cost, Job, Spacing, StepBudget};
use zoweave_runtime::token_bucket::{Rate, TokenBucket};

use super::delegate_admission::DelegateAdmission;
use super::opening::OpeningQueue;
use super::{Receipt, Transmitter};
use crate::messaging::inbox::Inbox;
use crate::messaging::outbox::Outbox;
use crate::messaging::services::Services;
use crate::pins::{SenderCheck, VerifiedSender};
use crate::{Context, contacts};

/// The full windows of several links. A link whose transfers exceed it is closed.
const MAX_UNANSWERED_BYTES: usize = 8 * WINDOW_BYTES;
/// A consumer needs several steps for each batch. A saturated node that recorded more per step would
/// record messages faster than it offers them, and then have to read them back from the disk.
pub(super) const MAX_MESSAGES_PER_STEP: usize = 256;
/// The key events and deduplication records that blocked senders may make the node store.
const BLOCKED_ROW_RATE: Rate = Rate { tokens_per_second: 1, burst_tokens: 4096 };
/// A flood of bad envelopes must not flood the log. Each rejection is an event too.
const REJECTION_LOG_SPACING: Spacing = Spacing::fixed(Duration::from_secs(10));
/// Half of a hub's window for stored envelopes, so that other mail still flows.
const MAX_POSTPONED_RECEIPT_BYTES: usize = 2 << 20;
const RECEIPT_RECHECK_INTERVAL: Duration = Duration::from_secs(2);
const POSTPONED_COPY_CAPACITY: usize = 16_384;
const ARRIVALS: Job = Job("arrivals");

/// A copy of a message that passed every key, notice and signature check.
pub struct AcceptedMessage {
    pub header: EnvelopeHeader,
    pub sender: VerifiedSender,
    pub content: MessageContent,
    pub is_mailbox_empty: bool,
    /// The copy is an endorsement of a body that the node lacks, so it can only get an answer.
    pub is_body_missing: bool,
}

/// A link, a sender and a recipient. A file's envelopes need no order, so each adds its id.
type Pair = (LinkId, AgentId, AgentId, Option<MessageId>);

pub(super) struct Arrival {
    pub link: LinkId,
    pub transfer: Transfer,
    /// As of the arrival. Opening takes the sealed content out of `transfer`.
    pub size_bytes: usize,
    received_at: Instant,
    /// Present once a worker has opened the envelope.
    pub content: Option<Result<Bytes, OpenError>>,
}

impl Arrival {
    pub fn take_request(
        &mut self,
        decryption_key: DecryptionKey,
        sender_key: PublicKey,
    ) -> OpenRequest {
        let envelope = &mut self.transfer.envelope;
        let (header, sealed) = (envelope.header, std::mem::take(&mut envelope.sealed));
        OpenRequest {
            envelope: Envelope { header, credentials: Bytes::new(), sealed },
            decryption_key,
            sender_key,
        }
    }

    fn pair(&self) -> Pair {
        let header = &self.transfer.envelope.header;
        let is_file = matches!(header.kind, EnvelopeKind::FileRequest | EnvelopeKind::FileResponse);
        (self.link, header.sender, header.recipient, is_file.then_some(header.message_id))
    }

    fn stream(&self) -> (LinkId, StreamId) {
        (self.link, StreamId::new(&self.transfer.build_routing_header(), self.transfer.queue_tag))
    }
}

enum Signer {
    Verified(VerifiedSender),
    /// The envelope is rejected for `reason`, and is opened only to keep its body.
    Superseded {
        signing_key: PublicKey,
        reason: String,
    },
}

struct CheckedArrival {
    arrival: Arrival,
    signer: Signer,
    decryption_key: DecryptionKey,
}

impl CheckedArrival {
    fn take_request(&mut self) -> OpenRequest {
        let (Signer::Verified(VerifiedSender { signing_key, .. })
        | Signer::Superseded { signing_key, .. }) = self.signer;
        self.arrival.take_request(self.decryption_key.clone(), signing_key)
    }
}

/// A large envelope that a worker opens, followed by the later arrivals of its pair of agents.
struct Opening {
    task: WorkerTask<Result<Bytes, OpenError>>,
    arrivals: VecDeque<Arrival>,
}

/// The envelopes whose sender cannot be verified now.
struct Postponed {
    /// Unanswered, so the hub keeps them too. A refusal would stop the receipts of the sender's whole hub.
    receipts: VecDeque<Arrival>,
    /// Of the receipts that were added since the last check.
    receipt_bytes: usize,
    recheck_at: Option<Instant>,
    /// The digest of the credentials whose rejection was reported, since the same copy arrives repeatedly.
    reported_copies: Cache<EnvelopeKey, Digest>,
}

impl Default for Postponed {
    fn default() -> Self {
        let reported_copies = Cache::new(POSTPONED_COPY_CAPACITY);
        Self { receipts: VecDeque::new(), receipt_bytes: 0, recheck_at: None, reported_copies }
    }
}

#[derive(Default)]
pub struct Receiver {
    pub opening: OpeningQueue,
    /// They precede those of `opening`.
    arrivals: VecDeque<Arrival>,
    /// By sender, the arrivals that wait for a lookup of its log.
    deferred: HashMap<AgentId, VecDeque<Arrival>>,
    postponed: Postponed,
    openings: HashMap<Pair, Opening>,
    /// The last flush stopped at [`MAX_MESSAGES_PER_STEP`].
    has_remaining_work: bool,
    unanswered_bytes: usize,
    pub answers: AckQueue,
    /// The accepted envelopes of the kind `Channel`, with their content.
    pub channel_arrivals: Vec<(EnvelopeHeader, Bytes)>,
    rejection_log: Coalescer,
    delegates: DelegateAdmission,
    blocked_row_budget: TokenBucket,
}

impl Receiver {
    pub fn queue_transfers(
        &mut self,
        context: &mut Context,
        link: LinkId,
        transfers: Vec<Transfer>,
    ) {
        if self.unanswered_bytes > MAX_UNANSWERED_BYTES {
            tracing::warn!(%link, self.unanswered_bytes, "closing a link that exceeds its window");
            return context.io.close(link);
        }
        for transfer in transfers {
            let size_bytes = transfer.envelope.size_bytes();
            self.unanswered_bytes += size_bytes;
            self.opening.incoming.push_back(Arrival {
                link,
                transfer,
                size_bytes,
                received_at: context.io.now.monotonic,
                content: None,
            });
        }
    }

    /// Checks the sender's deferred arrivals again, before any later ones.
    pub fn resume_sender(&mut self, sender: AgentId) {
        if let Some(deferred) = self.deferred.swap_remove(&sender) {
            deferred.into_iter().rev().for_each(|arrival| self.arrivals.push_front(arrival));
        }
    }

    /// Drops a closed link's arrivals. The hub still has them.
    pub fn discard_link(&mut self, link: LinkId) {
        for (_, opening) in self.openings.extract_if(.., |key, _| key.0 == link) {
            self.arrivals.extend(opening.arrivals);
        }
        self.opening.record_closed_link(link);
        let queues = [&mut self.arrivals, &mut self.opening.incoming, &mut self.postponed.receipts];
        for arrivals in self.deferred.values_mut().chain(queues) {
            let discarded = arrivals.iter().filter(|arrival| arrival.link == link);
            self.unanswered_bytes -= discarded.map(|arrival| arrival.size_bytes).sum::<usize>();
            arrivals.retain(|arrival| arrival.link != link);
        }
        self.deferred.retain(|_, arrivals| !arrivals.is_empty());
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.has_remaining_work.then(Instant::default).or(self.postponed.recheck_at)
    }

    pub fn flush(
        &mut self,
        services: &mut Services,
        inbox: &mut Inbox,
        outbox: &mut Outbox,
        transmitter: &mut Transmitter,
    ) {
        self.unanswered_bytes -= self.opening.advance(services, &mut self.arrivals);
        self.has_remaining_work = false;
        self.resume_opened_arrivals();
        if self.postponed.recheck_at.take_if(|time| *time <= services.now().monotonic).is_some() {
            self.arrivals.append(&mut self.postponed.receipts);
            self.postponed.receipt_bytes = 0;
        }
        if self.arrivals.is_empty() || !services.pins.is_synchronized() {
            return;
        }
        let batch = self.take_batch(&mut services.context.io.budget);
        self.has_remaining_work = !self.arrivals.is_empty() || self.opening.has_work();
        let envelopes = batch.iter().map(|arrival| &arrival.transfer.envelope);
        services.pins.prepare_senders(services.context, envelopes);
        let mut checked: Vec<_> = batch
            .into_iter()
            .filter_map(|arrival| self.check_arrival(services, inbox, outbox, transmitter, arrival))
            .collect();
        let unopened = checked.iter_mut().filter(|checked| checked.arrival.content.is_none());
        let mut results = self
            .opening
            .get_opener()
            .open_batch(unopened.map(CheckedArrival::take_request).collect())
            .into_iter();
        for CheckedArrival { mut arrival, signer, .. } in checked {
            let result = arrival
                .content
                .take()
                .or_else(|| results.next())
                .expect("each request has a result");
            let sender = match signer {
                Signer::Verified(sender) => sender,
                Signer::Superseded { reason, .. } => {
                    self.reject_superseded(services, inbox, outbox, arrival, result.ok(), reason);
                    continue;
                }
            };
            let header = &arrival.transfer.envelope.header;
            let result = result.map_err(|error| error.to_string()).and_then(|content| {
                transmitter.record_peer_pin(header);
                if header.kind == EnvelopeKind::Channel {
                    self.channel_arrivals.push((*header, content.clone()));
                }
                dispatch_content(services, inbox, outbox, &arrival, sender, &content)
                    .map_err(|error| format!("invalid content: {error}"))
            });
            let answer = result.unwrap_or_else(|reason| {
                self.reject_envelope(services, outbox, header, Rejection::Unreadable, reason);
                TransferAnswer::ACCEPTED
            });
            self.answer_arrival(&arrival, answer);
        }
        // An answer that withholds credit must precede the frame that grants it again.
        self.send_answers(services.context);
    }

    pub fn answer_probes(
        &mut self,
        services: &mut Services,
        inbox: &Inbox,
        link: LinkId,
        probes: Vec<Probe>,
    ) {
        for probe in probes {
            let location = match is_attached_on(services, probe.header.recipient, link) {
                true => inbox.answer_probe(services, &probe),
                false => Location::RecipientAbsent,
            };
            self.answers.push_answer(link, probe.tag, TransferAnswer::Located(location));
        }
    }

    pub fn send_answers(&mut self, context: &mut Context) {
        while let Some((link, frame)) = self.answers.pop_due(context.io.now.monotonic) {
            context.io.send(link, frame);
        }
    }

    fn take_batch(&mut self, budget: &mut StepBudget) -> Vec<Arrival> {
        let mut message_count = 0;
        let fits_in_step = |arrival: &&Arrival| {
            message_count += usize::from(arrival.transfer.envelope.header.kind.is_message_copy());
            message_count <= MAX_MESSAGES_PER_STEP
                && budget.try_charge(
                    ARRIVALS,
                    Cost::of_rows(1)
                        + Cost::of_bytes(arrival.size_bytes).min(Workers::MAX_INLINE_COST),
                )
        };
        let count = self.arrivals.iter().take_while(fits_in_step).count();
        self.arrivals.drain(..count).collect()
    }

    /// Returns the arrival if it is ready to be opened, and otherwise answers or defers it.
    fn check_arrival(
        &mut self,
        services: &mut Services,
        inbox: &mut Inbox,
        outbox: &mut Outbox,
        transmitter: &mut Transmitter,
        arrival: Arrival,
    ) -> Option<CheckedArrival> {
        let envelope = &arrival.transfer.envelope;
        let header = &envelope.header;
        if let Err(refusal) = check_recipient(services, inbox, &arrival) {
            self.answer_arrival(&arrival, TransferAnswer::Refused(refusal));
            return None;
        }
        if (arrival.content.is_none() || arrival.size_bytes < MIN_BACKGROUND_BYTES)
            && let Some(opening) = self.openings.get_mut(&arrival.pair())
        {
            opening.arrivals.push_back(arrival);
            return None;
        }
        let is_deferred = self.deferred.contains_key(&header.sender);
        let check = match (!is_deferred).then(|| self.admit_sender(services, &arrival)).flatten() {
            None => SenderCheck::Pending,
            Some(true) => services.pins.check_sender(services.context, envelope),
            Some(false) => {
                self.answer_arrival(&arrival, TransferAnswer::ACCEPTED);
                return None;
            }
        };
        let (rejection, reason) = match check {
            SenderCheck::Pending => {
                self.deferred.entry(header.sender).or_default().push_back(arrival);
                return None;
            }
            SenderCheck::Postpone(error) => {
                self.postpone_arrival(services, outbox, arrival, error.to_string());
                return None;
            }
            SenderCheck::Reject(error) => {
                if header.kind == EnvelopeKind::Message
                    && let Some(signing_key) =
                        services.pins.find_superseded_key(services.context, header)
                    && let Some(decryption_key) = get_decryption_key(services, header)
                {
                    let signer = Signer::Superseded { signing_key, reason: error.to_string() };
                    return self.open_if_large(
                        services,
                        CheckedArrival { arrival, signer, decryption_key },
                    );
                }
                (Rejection::SenderNotVerified, error.to_string())
            }
            SenderCheck::Accept(_)
                if let Some((token, times)) = ReceiptToken::from_envelope(envelope) =>
            {
                if outbox.redeem_token(services, header, token, times) {
                    transmitter.record_peer_pin(header);
                    self.answer_arrival(&arrival, TransferAnswer::ACCEPTED);
                    return None;
                }
                let tip = header.sender_tip;
                (
                    Rejection::Unreadable,
                    format!("the receipt token is invalid for sender_tip {tip}"),
                )
            }
            SenderCheck::Accept(sender) => {
                if let Some(decryption_key) = get_decryption_key(services, header) {
                    let signer = Signer::Verified(sender);
                    return self.open_if_large(
                        services,
                        CheckedArrival { arrival, signer, decryption_key },
                    );
                }
                let number = header.encryption_sequence_number;
                (Rejection::Unreadable, format!("no key for encryption_sequence_number {number}"))
            }
        };
        self.reject_envelope(services, outbox, header, rejection, reason);
        self.answer_arrival(&arrival, TransferAnswer::ACCEPTED);
        None
    }

    /// Rejects a copy under a superseded key. `content` is present if its signature verifies.
    fn reject_superseded(
        &mut self,
        services: &mut Services,
        inbox: &mut Inbox,
        outbox: &mut Outbox,
        arrival: Arrival,
        content: Option<Bytes>,
        reason: String,
    ) {
        let header = &arrival.transfer.envelope.header;
        if let Some(Ok(content)) = content.map(|content| decode_message(services, header, &content))
            && let Err(error) = inbox.keep_superseded_copy(services, header, content)
        {
            let reason = format!("{reason}, and the body cannot be kept: {error}");
            return self.postpone_arrival(services, outbox, arrival, reason);
        }
        self.reject_envelope(services, outbox, header, Rejection::SenderNotVerified, reason);
        self.answer_arrival(&arrival, TransferAnswer::ACCEPTED);
    }

    /// Leaves the envelope at the hub, since its sender may be offline, and also asks for a new copy.
    fn postpone_arrival(
        &mut self,
        services: &mut Services,
        outbox: &mut Outbox,
        arrival: Arrival,
        reason: String,
    ) {
        let Envelope { header, credentials, .. } = &arrival.transfer.envelope;
        let digest = Digest::hash_bytes(credentials);
        if self.postponed.reported_copies.get(&header.key()) != Some(&digest) {
            self.postponed.reported_copies.insert(header.key(), digest);
            self.reject_envelope(services, outbox, header, Rejection::SenderNotVerified, reason);
        }
        if header.kind != EnvelopeKind::Receipt
            || self.postponed.receipt_bytes + arrival.size_bytes > MAX_POSTPONED_RECEIPT_BYTES
        {
            return self
                .answer_arrival(&arrival, TransferAnswer::Refused(Refusal::SenderUnverified));
        }
        self.postponed.receipt_bytes += arrival.size_bytes;
        self.postponed.receipts.push_back(arrival);
        self.postponed
            .recheck_at
            .get_or_insert(services.now().monotonic + RECEIPT_RECHECK_INTERVAL);
    }

    /// Returns the arrival unless a worker now opens it.
    fn open_if_large(
        &mut self,
        services: &mut Services,
        mut checked: CheckedArrival,
    ) -> Option<CheckedArrival> {
        let (workers, size_bytes) = (&mut services.context.io.workers, checked.arrival.size_bytes);
        let cost = Cost::of_bytes(size_bytes);
        if checked.arrival.content.is_some()
            || size_bytes < MIN_BACKGROUND_BYTES
            || cost <= workers.max_inline_cost
        {
            return Some(checked);
        }
        let request = checked.take_request();
        let mut opener = self.opening.get_opener().fork(&request);
        let task =
            workers.start_computation(cost, move || opener.open_batch(vec![request]).remove(0));
        self.openings
            .insert(checked.arrival.pair(), Opening { task, arrivals: [checked.arrival].into() });
        None
    }

    /// An opened arrival passes all checks again, since its sender's key may have been revoked meanwhile.
    fn resume_opened_arrivals(&mut self) {
        self.openings.retain(|_, Opening { task, arrivals }| {
            arrivals[0].content = task.take_result();
            let is_running = arrivals[0].content.is_none();
            if !is_running {
                arrivals.drain(..).rev().for_each(|arrival| self.arrivals.push_front(arrival));
            }
            is_running
        });
    }

    /// Telling a sender that it is blocked takes a pin of its log and a record of its message. Beyond
    /// a budget for those, its envelope is discarded before any check, as if it had been lost.
    /// Returns `None` while the sender's delegators are being looked up.
    fn admit_sender(&mut self, services: &mut Services, arrival: &Arrival) -> Option<bool> {
        let header = &arrival.transfer.envelope.header;
        let Some(name) = (services.identity.get_agent(header.recipient).map(|agent| agent.name()))
            .filter(|name| !contacts::is_allowed(services.context, name, header.sender, &[]))
            .cloned()
        else {
            return Some(true);
        };
        let opener = self.opening.get_opener();
        let is_delegate = self.delegates.is_allowed_delegate(services, opener, &name, arrival)?;
        Some(is_delegate || self.charge_blocked_rows(services, header))
    }

    fn charge_blocked_rows(&mut self, services: &mut Services, header: &EnvelopeHeader) -> bool {
        let get_length = |tip: Tip| u64::from(tip.sequence_number) + 1;
        let pin = services.pins.get_peer(services.context, header.sender);
        let pinned_length = pin.map_or(0, |peer| get_length(peer.tip));
        let new_event_count = get_length(header.sender_tip).saturating_sub(pinned_length);
        let row_count = new_event_count + u64::from(header.kind.is_message_copy());
        let now = services.now().monotonic;
        row_count == 0
            || (row_count <= BLOCKED_ROW_RATE.burst_tokens
                && self.blocked_row_budget.try_take(BLOCKED_ROW_RATE, now, row_count))
    }

    fn answer_arrival(&mut self, arrival: &Arrival, answer: TransferAnswer) {
        let Arrival { link, ref transfer, size_bytes, received_at, .. } = *arrival;
        self.unanswered_bytes -= size_bytes;
        self.answers.defer_answer(
            link,
            transfer.tag,
            answer,
            size_bytes,
            received_at + transfer.ack_delay(),
        );
    }

    fn reject_envelope(
        &mut self,
        services: &mut Services,
        outbox: &mut Outbox,
        header: &EnvelopeHeader,
        rejection: Rejection,
        reason: String,
    ) {
        let (now, EnvelopeHeader { kind, sender, recipient, message_id, .. }) =
            (services.now().monotonic, header);
        if self.rejection_log.is_due(now) {
            self.rejection_log.record_batch(REJECTION_LOG_SPACING, now, 1);
            let total_count = services.context.counters.rejected_envelope_count + 1;
            tracing::info!(?kind, %sender, %recipient, %message_id, reason, total_count, "rejected an envelope; its sender must seal it again");
        }
        request_new_copy(services, outbox, header, rejection, reason);
    }
}

fn is_attached_on(services: &Services, agent: AgentId, link: LinkId) -> bool {
    services.identity.get_attached(agent).is_some_and(|attached| attached.link == link)
}

fn check_recipient(
    services: &mut Services,
    inbox: &mut Inbox,
    arrival: &Arrival,
) -> Result<(), Refusal> {
    let header = &arrival.transfer.envelope.header;
    match header.kind {
        _ if !is_attached_on(services, header.recipient, arrival.link) => {
            services.identity.prioritize_attach(header.recipient);
            Err(Refusal::RecipientNotAttached)
        }
        EnvelopeKind::Message | EnvelopeKind::Endorsement => {
            inbox.admit_stream(services, arrival.stream(), header.message_id)
        }
        EnvelopeKind::Receipt
        | EnvelopeKind::FileRequest
        | EnvelopeKind::FileResponse
        | EnvelopeKind::Channel => Ok(()),
    }
}

pub(super) fn get_decryption_key(
    services: &Services,
    header: &EnvelopeHeader,
) -> Option<DecryptionKey> {
    services.identity.get_decryption_key(
        services.store(),
        header.recipient,
        header.encryption_sequence_number,
    )
}

fn decode_message(
    services: &Services,
    header: &EnvelopeHeader,
    content: &Bytes,
) -> Result<MessageContent, Box<dyn std::error::Error>> {
    let content: MessageContent = codec::decode_shared(content)?;
    content.check_limits(header.expires_at, services.now().wall)?;
    Ok(content)
}

/// Returns the content with the endorsed body, and whether the node lacks that.
fn decode_endorsement(
    services: &Services,
    inbox: &Inbox,
    header: &EnvelopeHeader,
    content: &Bytes,
) -> Result<(MessageContent, bool), Box<dyn std::error::Error>> {
    let Endorsement { body_hash, content } = codec::decode(content)?;
    if content.task.is_some() || content.is_withdrawn || content.send.is_none() {
        return Err("an endorsement must name a send, and have no task and no is_withdrawn".into());
    }
    let stored = inbox.find_endorsed_body(services.store(), header, body_hash);
    let (is_body_missing, (body, stored_chain)) = (stored.is_none(), stored.unwrap_or_default());
    // The sender's restore can erase its chain too. A chain is verified wherever it comes from.
    let content = MessageContent { body, chain: content.chain.or(stored_chain), ..content };
    content.check_limits(header.expires_at, services.now().wall)?;
    Ok((content, is_body_missing))
}

fn dispatch_content(
    services: &mut Services,
    inbox: &mut Inbox,
    outbox: &mut Outbox,
    arrival: &Arrival,
    sender: VerifiedSender,
    content: &Bytes,
) -> Result<TransferAnswer, Box<dyn std::error::Error>> {
    let header = arrival.transfer.envelope.header;
    match header.kind {
        EnvelopeKind::Message | EnvelopeKind::Endorsement => {
            let (content, is_body_missing) = match header.kind {
                EnvelopeKind::Message => (decode_message(services, &header, content)?, false),
                _ => decode_endorsement(services, inbox, &header, content)?,
            };
            services.tasks.handle_peer_fence(services.context, header.sender, content.sender_fence);
            services.receipts.tokens.record_offer(&header, &content);
            services.files.handle_copy(services.context, &header, &content.body.payload);
            let is_mailbox_empty = arrival.transfer.is_mailbox_empty;
            let accepted =
                AcceptedMessage { header, sender, content, is_mailbox_empty, is_body_missing };
            Ok(inbox.receive_message(services, arrival.stream(), accepted))
        }
        EnvelopeKind::Receipt => {
            let content = ReceiptContent::decode(content)?;
            services.tasks.handle_peer_fence(services.context, header.sender, content.sender_fence);
            outbox.handle_receipt(services, &header, content);
            Ok(TransferAnswer::ACCEPTED)
        }
        EnvelopeKind::FileRequest | EnvelopeKind::FileResponse => {
            services.files.add_arrival(header, content)?;
            Ok(TransferAnswer::ACCEPTED)
        }
        EnvelopeKind::Channel => Ok(TransferAnswer::ACCEPTED),
    }
}

/// A rejection is not a message's outcome. It makes the message's sender seal the message again.
fn request_new_copy(
    services: &mut Services,
    outbox: &mut Outbox,
    header: &EnvelopeHeader,
    rejection: Rejection,
    reason: String,
) {
    let EnvelopeHeader { sender, recipient, message_id, .. } = *header;
    match header.kind {
        EnvelopeKind::Message | EnvelopeKind::Endorsement => services.receipts.push(Receipt {
            agent: recipient,
            peer: sender,
            message_id,
            message_expires_at: header.expires_at,
            send: None,
            recipient_sequence_number: 0,
            needs_logged_claim: false,
            is_in_order: false,
            is_resealed: false,
            follows_task_end: false,
            times: None,
            disposition: Disposition::Rejected {
                sender_sequence_number: header.sender_tip.sequence_number,
                rejection,
            },
        }),
        EnvelopeKind::Receipt => outbox.handle_rejected_receipt(services, header),
        // The file's recipient repeats its request.
        EnvelopeKind::FileRequest | EnvelopeKind::FileResponse => {}
        // Channels repair their losses, and publish no event that earlier programs would see.
        EnvelopeKind::Channel => return,
    }
    if let Some(agent) = services.get_agent_name(recipient) {
        let event = EventData::EnvelopeRejected { agent, sender, id: message_id, reason };
        services.context.publish(event);
    }
}
