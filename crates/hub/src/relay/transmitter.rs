//! The send windows of the hub's links, and the envelopes that it forwards from memory.
//!
//! A bulk lane to a node holds 4 MiB of stored envelopes and 8 MiB from memory, within 8 MiB in all. Any
//! other lane has 32 MiB, of which stored envelopes take half; so do those from memory on a bulk lane.
//!
//! Credit is scarce if the next hop took `MIN_CONGESTED_LATENCY` with a quarter of its bulk window in use,
//! or if the hub stored the message although the next hop answers. A link is silent after its smoothed
//! round trip plus four deviations, and at least 1 s plus two of its fastest round trips.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::lane::{Lane, PerLane};
use zoweave_protocol::wire::relay::{
    CUT_THROUGH_TIMEOUT, Probe, Transfer, TransferAck, TransferAnswer, WINDOW_BYTES,
};
use zoweave_protocol::{Envelope, EnvelopeKey, Instant};
use zoweave_runtime::flow_control::{SendWindow, Unanswered};
use zoweave_runtime::{Io, LinkId};

use super::backlog::Position;
use super::queue::QueueId;
use crate::Reply;
use crate::links::{LinkRole, Links};

/// Bounds the memory of each lane's envelopes that are in transit and not stored.
const MAX_CUT_THROUGH_BYTES: usize = 2 * WINDOW_BYTES;
/// A busy node that keeps up often takes over 100 ms. Senders' windows already bound the latency near this.
const MIN_CONGESTED_LATENCY: Duration = Duration::from_millis(300);

/// Identifies one transfer or probe on one link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TransferId {
    pub link: LinkId,
    pub tag: u64,
}

/// A transfer or probe that the next hop has not answered.
pub(super) struct InFlight {
    pub queue: QueueId,
    pub origin: Origin,
}

pub(super) enum Origin {
    Backlog(Position),
    CutThrough(Box<Arrival>),
    /// Names the previous hop's probe, until this hub has answered that.
    Probe(Option<TransferId>),
}

/// A transfer from the previous hop that is not stored.
pub(super) struct Arrival {
    pub link: LinkId,
    pub role: LinkRole,
    pub transfer: Transfer,
    pub position: Position,
    pub received_at: Instant,
}

#[derive(Default)]
struct LinkState {
    window: SendWindow<InFlight>,
    cut_through_bytes: PerLane<usize>,
}

#[derive(Default)]
pub(super) struct Transmitter {
    links: HashMap<LinkId, LinkState>,
    cut_through_bytes: PerLane<usize>,
    /// When this hub must answer the previous hop itself.
    deadlines: BinaryHeap<Reverse<(Instant, TransferId)>>,
    /// The links that the next flush writes to.
    active_links: HashSet<LinkId>,
}

impl Transmitter {
    pub fn select_lane(&mut self, link: LinkId, key: EnvelopeKey, size_bytes: usize) -> Lane {
        self.links.entry(link).or_default().window.select_lane(key, size_bytes)
    }

    /// Stored envelopes get half of a window, so a backlog and new envelopes never block each other.
    pub fn has_backlog_capacity(&self, links: &Links, link: LinkId, lane: Lane) -> bool {
        self.links.get(&link).is_none_or(|state| {
            let unanswered_bytes = state.window.unanswered_bytes(lane);
            let backlog_bytes = unanswered_bytes - state.cut_through_bytes[lane];
            unanswered_bytes < WINDOW_BYTES
                && backlog_bytes < get_window_bytes(links, link, lane) / 2
        })
    }

    pub fn has_probe_capacity(&self, link: LinkId) -> bool {
        self.links
            .get(&link)
            .is_none_or(|state| state.window.unanswered_bytes(Lane::Bulk) < WINDOW_BYTES)
    }

    /// One link holds at most half of the previous hop's bulk window, so that a paused receiver
    /// does not stall that hop.
    pub fn can_cut_through(
        &mut self,
        links: &Links,
        link: LinkId,
        key: EnvelopeKey,
        size_bytes: usize,
    ) -> bool {
        let state = self.links.entry(link).or_default();
        let lane = state.window.select_lane(key, size_bytes);
        state.window.unanswered_bytes(lane) < get_window_bytes(links, link, lane)
            && (lane == Lane::Background || state.cut_through_bytes[lane] < WINDOW_BYTES / 2)
            && self.cut_through_bytes[lane] < MAX_CUT_THROUGH_BYTES
    }

    /// Returns whether an envelope that `link` has just answered, after `latency`, met congestion.
    /// The same frame has answered `later_bytes` behind it.
    pub fn is_congested(
        &self,
        links: &Links,
        link: LinkId,
        latency: Duration,
        later_bytes: usize,
    ) -> bool {
        latency >= MIN_CONGESTED_LATENCY
            && self.links.get(&link).is_some_and(|LinkState { window, .. }| {
                window.unanswered_bytes(Lane::Bulk) + later_bytes
                    >= get_window_bytes(links, link, Lane::Bulk) / 4
            })
    }

    pub fn is_responsive(&self, link: LinkId, now: Instant) -> bool {
        self.links.get(&link).is_none_or(|state| state.window.is_responsive(now))
    }

    /// Sends a stored envelope at the end of the step. The tag of `transfer` is replaced.
    pub fn send_stored(
        &mut self,
        now: Instant,
        link: LinkId,
        (queue, position): (QueueId, Position),
        transfer: Transfer,
    ) {
        self.send_transfer(
            now,
            link,
            transfer,
            InFlight { queue, origin: Origin::Backlog(position) },
        );
    }

    /// Sends `arrival` on at the end of the step, and keeps it in memory.
    pub fn forward_arrival(
        &mut self,
        link: LinkId,
        queue: QueueId,
        arrival: Arrival,
        ack_delay_ms: u16,
        is_mailbox_empty: bool,
    ) {
        let (now, size_bytes) = (arrival.received_at, arrival.envelope().size_bytes());
        let is_receipt = arrival.is_receipt();
        let transfer = Transfer { ack_delay_ms, is_mailbox_empty, ..arrival.transfer.clone() };
        let in_flight = InFlight { queue, origin: Origin::CutThrough(Box::new(arrival)) };
        let (tag, lane) = self.send_transfer(now, link, transfer, in_flight);
        self.links[&link].cut_through_bytes[lane] += size_bytes;
        self.cut_through_bytes[lane] += size_bytes;
        if !is_receipt {
            self.deadlines.push(Reverse((now + CUT_THROUGH_TIMEOUT, TransferId { link, tag })));
        }
    }

    pub fn forward_probe(
        &mut self,
        now: Instant,
        source_link: LinkId,
        link: LinkId,
        queue: QueueId,
        probe: Probe,
    ) {
        let window = &mut self.links.entry(link).or_default().window;
        let origin = Origin::Probe(Some(TransferId { link: source_link, tag: probe.tag }));
        let in_flight = InFlight { queue, origin };
        let tag =
            window.reserve_tag(now, probe.header.key(), Lane::Bulk, Probe::SIZE_BYTES, in_flight);
        window.push_probe(Probe { tag, ..probe });
        // A peer may first wait as long for its node.
        let timeout = window.compute_ack_timeout() * queue.destination.count_remaining_hops();
        self.deadlines.push(Reverse((now + timeout, TransferId { link, tag })));
        self.active_links.insert(link);
    }

    fn send_transfer(
        &mut self,
        now: Instant,
        link: LinkId,
        transfer: Transfer,
        in_flight: InFlight,
    ) -> (u64, Lane) {
        let window = &mut self.links.entry(link).or_default().window;
        let (key, size_bytes) = (transfer.envelope.header.key(), transfer.envelope.size_bytes());
        let lane = window.select_lane(key, size_bytes);
        let tag = window.reserve_tag(now, key, lane, size_bytes, in_flight);
        window.push_transfer(Transfer { tag, ..transfer });
        self.active_links.insert(link);
        (tag, lane)
    }

    pub fn remove_answered(
        &mut self,
        now: Instant,
        link: LinkId,
        acks: Vec<TransferAck>,
    ) -> Vec<(Unanswered<InFlight>, TransferAnswer)> {
        let Some(state) = self.links.get_mut(&link) else { return Vec::new() };
        let answered = state.window.remove_answered(now, acks);
        for (entry, _) in &answered {
            release_memory([&mut state.cut_through_bytes, &mut self.cut_through_bytes], entry);
        }
        answered
    }

    /// Removes the link's unanswered transfers from the selected queues, in transmission order.
    /// Later copies may overtake them, which is safe towards a node: one process gets both.
    pub fn remove_transfers(
        &mut self,
        link: LinkId,
        is_selected: impl Fn(QueueId) -> bool,
    ) -> Vec<Unanswered<InFlight>> {
        let Some(state) = self.links.get_mut(&link) else { return Vec::new() };
        let removed = state.window.remove_entries(.., |in_flight| is_selected(in_flight.queue));
        for entry in &removed {
            release_memory([&mut state.cut_through_bytes, &mut self.cut_through_bytes], entry);
        }
        removed
    }

    pub fn remove_link(&mut self, link: LinkId) -> Vec<Unanswered<InFlight>> {
        let transfers = self.remove_transfers(link, |_| true);
        if let Some(state) = self.links.swap_remove(&link) {
            assert_eq!(
                state.cut_through_bytes.0, [0; 3],
                "cut_through_bytes of closed link {link}"
            );
        }
        transfers
    }

    /// Takes the next message or probe whose previous hop has waited too long. It stays in the
    /// window, and the caller must store a message at its position.
    pub fn pop_timed_out(&mut self, now: Instant) -> Option<InFlight> {
        while let Some(&Reverse((deadline, TransferId { link, tag }))) = self.deadlines.peek() {
            if let Some(state) = self.links.get_mut(&link)
                && let Some(entry) = state.window.get_mut(tag)
            {
                if now < deadline {
                    break;
                }
                self.deadlines.pop();
                release_memory([&mut state.cut_through_bytes, &mut self.cut_through_bytes], entry);
                let remainder = match &entry.state.origin {
                    Origin::CutThrough(arrival) => Origin::Backlog(arrival.position),
                    _ => Origin::Probe(None),
                };
                let origin = std::mem::replace(&mut entry.state.origin, remainder);
                return Some(InFlight { queue: entry.state.queue, origin });
            }
            self.deadlines.pop();
        }
        None
    }

    pub fn list_hub_links(&self, links: &Links) -> Vec<LinkId> {
        self.links
            .keys()
            .copied()
            .filter(|link| links.get_role(*link) != Some(LinkRole::Node))
            .collect()
    }

    pub fn list_active_links(&self) -> impl Iterator<Item = LinkId> {
        self.active_links.iter().copied()
    }

    pub fn flush(&mut self, io: &mut Io<Reply>) {
        for link in self.active_links.drain(..) {
            let frames = self.links.get_mut(&link).map(|state| state.window.take_frames());
            frames
                .into_iter()
                .flatten()
                .for_each(|frame| io.send_early(link, EarlyFrame::new(frame)));
        }
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.deadlines.peek().map(|Reverse((deadline, _))| *deadline)
    }
}

impl Arrival {
    pub fn envelope(&self) -> &Envelope {
        &self.transfer.envelope
    }

    pub fn ack_deadline(&self) -> Instant {
        self.received_at + self.transfer.ack_delay()
    }

    pub fn is_receipt(&self) -> bool {
        self.transfer.is_receipt()
    }
}

fn release_memory(counters: [&mut PerLane<usize>; 2], entry: &Unanswered<InFlight>) {
    if matches!(entry.state.origin, Origin::CutThrough(_)) {
        counters.into_iter().for_each(|counter| counter[entry.lane] -= entry.size_bytes);
    }
}

/// A node is near its hub, and what is in flight to it cannot be overtaken by other senders' mail.
fn get_window_bytes(links: &Links, link: LinkId, lane: Lane) -> usize {
    let is_node = links.get_role(link) == Some(LinkRole::Node);
    if is_node && lane == Lane::Bulk { WINDOW_BYTES / 4 } else { WINDOW_BYTES }
}
