//! Keeps the node's messages, receipts and probes within each link's window, and its messages and
//! probes within each path's.

use std::collections::{BTreeMap, VecDeque};

use zoweave_protocol::collections::{Entry, HashMap, HashSet};
use zoweave_protocol::wire::lane::{Lane, PerLane};
use zoweave_protocol::wire::relay::{
    Credit, MAX_QUEUEING_DELAY, MESSAGE_ACK_DELAY_MS, Probe, ProbePurpose, QueueTag,
    RECEIPT_ACK_DELAY_MS, Transfer, TransferAck, TransferAnswer, WINDOW_BYTES,
};
use zoweave_protocol::{
    AgentId, Envelope, EnvelopeHeader, EnvelopeKey, EnvelopeKind, Instant, MessageId, Name, Now,
    StateVersion, Timestamp,
};
use zoweave_runtime::LinkId;
use zoweave_runtime::flow_control::{CongestionWindow, SendWindow, Unanswered};
use zoweave_runtime::store::StoreError;

use super::first_hop::FirstHop;
use super::path::STREAM_WINDOW_BYTES;
use super::sealing::{Plaintext, SealingError, SealingQueue, build_header};
use super::{Path, Receipt, ReceiptQueue};
use crate::Context;
use crate::identity::Agent;
use crate::messaging::services::Services;
use crate::pins::Peer;

/// Bounds each lane's memory however many links the node has, and leaves room beside stalled ones.
const MAX_TOTAL_WINDOW_BYTES: usize = 4 * WINDOW_BYTES;
/// What sealing adds to the content at most, apart from a long key log. The window counts it until then.
const MAX_OVERHEAD_BYTES: usize = 7 << 10;
/// What a message or a probe takes of a congestion window beyond its payload. It stands for the hops' work.
const PATH_OVERHEAD_BYTES: usize = 1024;

/// Names a send window.
type Window = (LinkId, Lane);

/// One copy of a message or receipt, before sealing.
pub struct Transmission {
    /// The link on which the sender is attached.
    pub link: LinkId,
    pub lane: Lane,
    pub key: EnvelopeKey,
    pub queue: Option<Name>,
    pub queue_tag: QueueTag,
    pub peer: Peer,
    pub expires_at: Timestamp,
    /// The envelope leaves once the hub has confirmed this state version of its sender.
    pub awaited_version: Option<StateVersion>,
    /// `None` for a message.
    pub receipt: Option<Receipt>,
    /// `None` for a receipt, a withdrawal or a file's envelope, which no congestion delays.
    pub path: Option<Path>,
}

/// A transmission with its tag and its envelope.
type Sealed = (u64, Transmission, Envelope);

pub struct SentProbe {
    pub key: EnvelopeKey,
    pub queue: Option<Name>,
    pub purpose: ProbePurpose,
}

/// What the hub has not answered.
pub enum InFlight {
    Message(EnvelopeKey, Option<Name>),
    Receipt(Box<Receipt>),
    Probe(Box<SentProbe>),
    /// A file's request or part, or a channel's frame. Its protocol notices a loss by itself.
    File,
}

struct WindowEntry {
    in_flight: InFlight,
    /// With the bytes that the entry takes of that path's window.
    path: Option<(Path, usize)>,
}

#[derive(Default)]
pub struct Transmitter {
    pub sealing: SealingQueue,
    windows: HashMap<LinkId, SendWindow<WindowEntry>>,
    paths: HashMap<Path, CongestionWindow>,
    first_hops: HashMap<LinkId, FirstHop>,
    /// The shares of the paths' windows that answers with scarce credit free later. A hub that stores a
    /// message answers at once, so even the smallest window would not limit the rate.
    delayed_releases: VecDeque<(Instant, Path, usize)>,
    total_bytes: PerLane<usize>,
    /// How many copies of each message are in the windows.
    unanswered_messages: HashMap<(AgentId, MessageId), u32>,
    /// By sender and recipient, the messages that await a confirmation, and those behind them.
    unconfirmed: BTreeMap<(AgentId, AgentId), VecDeque<Sealed>>,
    /// The links whose windows have frames to send.
    active_links: HashSet<LinkId>,
}

impl Transmitter {
    pub fn has_capacity(&self, (link, lane): Window) -> bool {
        self.total_bytes[lane] < MAX_TOTAL_WINDOW_BYTES
            && self
                .windows
                .get(&link)
                .is_none_or(|window| window.unanswered_bytes(lane) < WINDOW_BYTES)
    }

    pub fn has_path_capacity(&self, now: Now, path: Path) -> bool {
        self.paths.get(&path).is_none_or(|window| window.has_capacity(now))
            && (path.lane() == Lane::Background
                || self.first_hops.get(&path.link).is_none_or(|hop| hop.has_capacity(now)))
            && self.has_capacity((path.link, path.lane()))
    }

    pub fn select_lane(&mut self, link: LinkId, key: EnvelopeKey, payload_bytes: u32) -> Lane {
        self.windows.entry(link).or_default().select_lane(key, payload_bytes as usize)
    }

    pub fn is_unanswered(&self, message: EnvelopeKey) -> bool {
        self.unanswered_messages.contains_key(&(message.sender, message.message_id))
    }

    pub fn is_responsive(&self, link: LinkId, now: Instant) -> bool {
        self.windows.get(&link).is_none_or(|window| window.is_responsive(now))
    }

    /// Notes which of the recipient's keys an authenticated envelope was sealed to.
    pub(super) fn record_peer_pin(&mut self, header: &EnvelopeHeader) {
        let EnvelopeHeader { recipient, sender, encryption_sequence_number, .. } = *header;
        self.sealing.credentials.record_peer_pin(recipient, sender, encryption_sequence_number);
    }

    /// Adds a copy to this flush's batch. If it has a new outside effect, the state version advances.
    pub fn queue_transmission(
        &mut self,
        services: &mut Services,
        transmission: Transmission,
        plaintext: Plaintext,
    ) {
        let Transmission { link, lane, key, receipt, .. } = transmission;
        // The request for a confirmation has advanced it already.
        if transmission.awaited_version.is_none()
            && receipt.is_none_or(|receipt| !receipt.is_resealed)
        {
            services.identity.advance_version(services.context, key.sender);
        }
        let in_flight = receipt
            .map_or(InFlight::Message(key, transmission.queue.clone()), |receipt| {
                InFlight::Receipt(Box::new(receipt))
            });
        let (now, size_bytes) = (services.now().monotonic, plaintext.size_bytes());
        let path = transmission.path.and_then(|path| self.charge_path(now, path, size_bytes));
        let entry = WindowEntry { in_flight, path };
        let tag = self.reserve_tag(now, (link, lane), key, size_bytes + MAX_OVERHEAD_BYTES, entry);
        if let Some((_, size_bytes)) = path {
            let (hop, window) = (self.first_hops.entry(link).or_default(), &self.windows[&link]);
            hop.add_message(services.now(), tag, size_bytes, |tag| window.contains_tag(tag));
        }
        self.sealing.push(tag, transmission, plaintext);
    }

    /// Adds a file's request or part, or a channel's frame, to this flush's batch. It advances no state version, since a
    /// restore may repeat it.
    pub fn queue_file_transmission(
        &mut self,
        now: Instant,
        transmission: Transmission,
        plaintext: Plaintext,
    ) {
        let Transmission { link, lane, key, .. } = transmission;
        let size_bytes = plaintext.size_bytes() + MAX_OVERHEAD_BYTES;
        let entry = WindowEntry { in_flight: InFlight::File, path: None };
        let tag = self.reserve_tag(now, (link, lane), key, size_bytes, entry);
        self.sealing.push(tag, transmission, plaintext);
    }

    /// The probe's sender must be attached.
    pub fn queue_probe(
        &mut self,
        services: &Services,
        (probe, path): (SentProbe, Path),
        peer: &Peer,
        expires_at: Timestamp,
        queue_tag: QueueTag,
    ) {
        let SentProbe { key, purpose, .. } = probe;
        let attached = services.identity.get_attached(key.sender).expect("the sender is attached");
        let (header, link) = (build_header(key, &attached, peer, expires_at), attached.link);
        let (now, in_flight) = (services.now().monotonic, InFlight::Probe(Box::new(probe)));
        let entry = WindowEntry { in_flight, path: self.charge_path(now, path, 0) };
        let tag = self.reserve_tag(now, (link, Lane::Bulk), key, Probe::SIZE_BYTES, entry);
        self.windows[&link].push_probe(Probe { tag, queue_tag, purpose, header });
    }

    fn charge_path(
        &mut self,
        now: Instant,
        path: Path,
        size_bytes: usize,
    ) -> Option<(Path, usize)> {
        if !self.paths.contains_key(&path) {
            let window = path.create_window()?;
            if self.paths.len() == self.paths.capacity() {
                self.paths.retain(|_, window| !window.is_idle(now));
            }
            self.paths.insert(path, window);
        }
        let size_bytes = size_bytes + PATH_OVERHEAD_BYTES;
        self.paths[&path].add_transfer(size_bytes);
        Some((path, size_bytes))
    }

    fn reserve_tag(
        &mut self,
        now: Instant,
        (link, lane): Window,
        key: EnvelopeKey,
        size_bytes: usize,
        entry: WindowEntry,
    ) -> u64 {
        if let InFlight::Message(..) = entry.in_flight {
            *self.unanswered_messages.entry((key.sender, key.message_id)).or_default() += 1;
        }
        self.total_bytes[lane] += size_bytes;
        self.active_links.insert(link);
        self.windows.entry(link).or_default().reserve_tag(now, key, lane, size_bytes, entry)
    }

    /// With `is_share_retained`, the caller frees the share of the path's window later.
    fn release_entry(&mut self, entry: &Unanswered<WindowEntry>, is_share_retained: bool) {
        if let Some((path, size_bytes)) = entry.state.path {
            if !is_share_retained {
                self.paths[&path].remove_transfer(size_bytes);
            }
            if let InFlight::Message(..) = entry.state.in_flight {
                self.first_hops[&path.link].remove_message(size_bytes);
            }
        }
        self.total_bytes[entry.lane] -= entry.size_bytes;
        if let InFlight::Message(key, _) = entry.state.in_flight
            && let Entry::Occupied(mut count) =
                self.unanswered_messages.entry((key.sender, key.message_id))
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.swap_remove();
            }
        }
    }

    /// Returns the messages whose stored payload could not be read.
    pub fn seal_queued(&mut self, services: &mut Services) -> Vec<(EnvelopeKey, StoreError)> {
        let mut damaged_messages = Vec::new();
        for (tag, transmission, result) in self.sealing.seal_queued(services) {
            let key = transmission.key;
            match result {
                Ok(envelope) => {
                    let (pair, sealed) =
                        ((key.sender, key.recipient), (tag, transmission, envelope));
                    let confirmed_version =
                        services.identity.get_agent(key.sender).map(Agent::confirmed_version);
                    let must_wait = sealed.1.awaited_version > confirmed_version
                        || self.unconfirmed.contains_key(&pair);
                    if must_wait && key.kind.is_message_copy() {
                        self.unconfirmed.entry(pair).or_default().push_back(sealed);
                    } else {
                        self.push_transfer(sealed);
                    }
                    continue;
                }
                Err(SealingError::DamagedPayload(error)) => {
                    tracing::error!(%key.message_id, %error, "cannot read a message's payload");
                    damaged_messages.push((key, error));
                }
                Err(SealingError::Discarded) => {}
                // That recipient gets nothing, and its messages expire.
                Err(SealingError::UnusableKey(error)) => {
                    tracing::debug!(%key.recipient, %error, "cannot seal")
                }
            }
            self.abandon_transmission(transmission.link, tag);
        }
        damaged_messages
    }

    pub fn release_confirmed(&mut self, agent: AgentId, confirmed_version: Option<StateVersion>) {
        let is_confirmed =
            |(_, transmission, _): &mut Sealed| transmission.awaited_version <= confirmed_version;
        self.take_unconfirmed(agent, is_confirmed)
            .into_iter()
            .for_each(|sealed| self.push_transfer(sealed));
    }

    /// The agent's next attach resends these messages.
    pub fn discard_unconfirmed(&mut self, agent: AgentId) {
        self.sealing.discard_messages(agent);
        for (tag, transmission, _) in self.take_unconfirmed(agent, |_| true) {
            self.abandon_transmission(transmission.link, tag);
        }
    }

    /// Removes the selected prefix of each of the agent's queues.
    fn take_unconfirmed(
        &mut self,
        agent: AgentId,
        is_selected: impl Fn(&mut Sealed) -> bool,
    ) -> Vec<Sealed> {
        let mut taken = Vec::new();
        let take_prefix = |_: &_, queue: &mut VecDeque<_>| {
            taken.extend(std::iter::from_fn(|| queue.pop_front_if(&is_selected)));
            queue.is_empty()
        };
        self.unconfirmed
            .extract_if((agent, AgentId::MIN)..=(agent, AgentId::MAX), take_prefix)
            .for_each(drop);
        taken
    }

    fn push_transfer(&mut self, (tag, transmission, envelope): Sealed) {
        let Transmission { link, lane, key, queue_tag, path, .. } = transmission;
        let Some(window) = self.windows.get_mut(&link) else { return };
        let needs_prompt_answer =
            (path.and_then(|path| self.paths.get(&path))).is_some_and(|window| {
                window.needs_prompt_answer() || self.first_hops[&link].needs_prompt_answer()
            });
        let ack_delay_ms = match key.kind {
            _ if needs_prompt_answer => 0,
            EnvelopeKind::Message
            | EnvelopeKind::Endorsement
            | EnvelopeKind::FileRequest
            | EnvelopeKind::FileResponse
            | EnvelopeKind::Channel => MESSAGE_ACK_DELAY_MS,
            EnvelopeKind::Receipt => RECEIPT_ACK_DELAY_MS,
        };
        self.total_bytes[lane] -= window.unanswered_bytes(lane);
        window.push_transfer(Transfer { queue_tag, ack_delay_ms, ..Transfer::new(tag, envelope) });
        self.total_bytes[lane] += window.unanswered_bytes(lane);
        self.active_links.insert(link);
    }

    fn abandon_transmission(&mut self, link: LinkId, tag: u64) {
        let entries =
            self.windows.get_mut(&link).map(|window| window.remove_entries(tag..=tag, |_| true));
        entries.iter().flatten().for_each(|entry| self.release_entry(entry, false));
    }

    pub fn iter_active_links(&self) -> impl Iterator<Item = LinkId> {
        self.active_links.iter().copied()
    }

    pub fn send_sealed(&mut self, context: &mut Context) {
        for link in self.active_links.drain(..) {
            self.windows[&link].take_frames().for_each(|frame| context.io.send(link, frame));
        }
    }

    /// Frees the answered transfers' and probes' shares of the windows. Scarce credit shrinks a path's
    /// window only if `obeys_credit`.
    pub fn remove_answered(
        &mut self,
        now: Now,
        link: LinkId,
        acks: Vec<TransferAck>,
        obeys_credit: bool,
    ) -> Vec<(InFlight, TransferAnswer)> {
        let answered = self
            .windows
            .get_mut(&link)
            .map(|window| window.remove_answered(now.monotonic, acks))
            .unwrap_or_default();
        for (entry, answer) in &answered {
            let is_scarce = *answer == TransferAnswer::Accepted(Credit::Scarce);
            let is_congested = obeys_credit && is_scarce;
            self.release_entry(entry, is_congested);
            if let Some((path, size_bytes)) = entry.state.path {
                if is_congested {
                    let time = now.monotonic + MAX_QUEUEING_DELAY;
                    self.delayed_releases.push_back((time, path, size_bytes));
                }
                if is_scarce && !obeys_credit {
                    self.paths[&path].withdraw_reports(STREAM_WINDOW_BYTES);
                }
                let latency = now.monotonic.duration_since(entry.sent_at);
                self.paths[&path].record_answer(now, latency, is_congested);
                if let InFlight::Message(..) = entry.state.in_flight {
                    self.first_hops[&link].record_answer(now, latency);
                }
            }
        }
        answered.into_iter().map(|(entry, answer)| (entry.state.in_flight, answer)).collect()
    }

    pub fn release_due_shares(&mut self, now: Instant) {
        while let Some((_, path, size_bytes)) =
            self.delayed_releases.pop_front_if(|(time, ..)| *time <= now)
        {
            self.paths[&path].remove_transfer(size_bytes);
        }
    }

    pub fn next_release_time(&self) -> Option<Instant> {
        self.delayed_releases.front().map(|(time, ..)| *time)
    }

    /// Queues a closed link's unanswered receipts again. The next attach resends its messages.
    pub fn discard_link(&mut self, receipts: &mut ReceiptQueue, link: LinkId, now: Instant) {
        self.sealing.discard_link(link);
        self.active_links.swap_remove(&link);
        for entry in
            self.windows.swap_remove(&link).unwrap_or_default().remove_entries(.., |_| true)
        {
            self.release_entry(&entry, false);
            if let InFlight::Receipt(receipt) = entry.state.in_flight {
                receipts.push_unanswered(*receipt, now.duration_since(entry.sent_at));
            }
        }
        self.paths.retain(|path, _| path.link != link);
        self.first_hops.swap_remove(&link);
        self.delayed_releases.retain(|(_, path, _)| path.link != link);
        assert!(
            !self.windows.is_empty() || self.total_bytes.0 == [0; 3],
            "total_bytes is {:?} without a window",
            self.total_bytes
        );
    }
}
