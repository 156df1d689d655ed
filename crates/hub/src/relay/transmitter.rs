//! Batches outgoing transfers, and tracks what each link has not answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::lane::{Lane, LaneSelector, PerLane};
use zoweave_protocol::wire::relay::{CUT_THROUGH_TIMEOUT, RelayFrame, Transfer, WINDOW_BYTES};
use zoweave_protocol::{Envelope, Instant};
use zoweave_runtime::{Io, LinkId};

use super::backlog::Position;
use super::queue::QueueId;
use crate::Reply;
use crate::links::{LinkRole, Links};

/// How long a link may answer nothing before it gets no further envelope. It is above the next
/// hop's own cut-through timeout plus a round trip.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// An envelope that was answered sooner met no congestion, however busy its link is.
const MIN_CONGESTED_LATENCY: Duration = Duration::from_millis(100);
/// A node is near its hub, and what is in flight to it cannot be overtaken by other senders' mail.
const NODE_LIMITS: LinkLimits = LinkLimits {
    congestion_bytes: 2 << 20,
    backlog_bytes: 4 << 20,
    cut_through_bytes: WINDOW_BYTES / 4,
};
const HUB_LIMITS: LinkLimits = LinkLimits {
    congestion_bytes: WINDOW_BYTES / 4,
    backlog_bytes: WINDOW_BYTES,
    cut_through_bytes: WINDOW_BYTES / 2,
};
/// Bounds the memory of each lane's envelopes that are in transit and not stored.
const MAX_CUT_THROUGH_BYTES: usize = 64 << 20;

/// Thresholds for the unanswered bytes of one link's bulk lane.
struct LinkLimits {
    /// From here on, senders are asked to slow down, so that the hub need not store envelopes.
    congestion_bytes: usize,
    /// From here on, counting both lanes, stored envelopes wait.
    backlog_bytes: usize,
    /// From here on, new envelopes are stored. It is half of the previous hop's limit, so that a
    /// paused receiver does not stall that hop.
    cut_through_bytes: usize,
}

/// Identifies one transfer on one link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TransferId {
    pub link: LinkId,
    pub tag: u64,
}

/// A transfer that the next hop has not answered.
pub(super) struct InFlight {
    pub queue: QueueId,
    pub position: Position,
    lane: Lane,
    size_bytes: usize,
    /// Present while the envelope is not in the backlog.
    pub cut_through: Option<Box<CutThrough>>,
}

/// An envelope that was forwarded without being stored. The previous hop still owns it.
pub(super) struct CutThrough {
    pub source: TransferId,
    pub envelope: Envelope,
    pub received_at: Instant,
}

#[derive(Default)]
struct Window {
    in_flight: BTreeMap<u64, InFlight>,
    in_flight_bytes: PerLane<usize>,
    lanes: LaneSelector,
    /// The time of the first transmission after the link's latest `Acknowledge` frame.
    silent_since: Option<Instant>,
    is_probed: bool,
}

#[derive(Default)]
pub(super) struct Transmitter {
    next_tag: u64,
    windows: HashMap<LinkId, Window>,
    cut_through_bytes: PerLane<usize>,
    cut_through_deadlines: VecDeque<(Instant, TransferId)>,
    transfers: HashMap<LinkId, PerLane<Vec<Transfer>>>,
    probed_links: Vec<LinkId>,
}

impl Transmitter {
    fn get_in_flight_bytes(&self, link: LinkId) -> PerLane<usize> {
        self.windows.get(&link).map(|window| window.in_flight_bytes).unwrap_or_default()
    }

    pub fn has_capacity(&self, links: &Links, link: LinkId) -> bool {
        self.get_in_flight_bytes(link).0.iter().sum::<usize>()
            < get_limits(links, link).backlog_bytes
    }

    /// While the link `has_backlog`, new envelopes must not keep the stored ones from their turns.
    pub fn can_cut_through(
        &self,
        links: &Links,
        link: LinkId,
        envelope: &Envelope,
        has_backlog: bool,
    ) -> bool {
        let unused_window = Window::default();
        let window = self.windows.get(&link).unwrap_or(&unused_window);
        let lane = window.lanes.select_lane(envelope.header.key(), envelope.size_bytes());
        let max_bytes = match lane {
            Lane::Background if has_backlog => 0,
            Lane::Background => WINDOW_BYTES,
            _ if has_backlog => get_limits(links, link).cut_through_bytes / 2,
            _ => get_limits(links, link).cut_through_bytes,
        };
        window.in_flight_bytes[lane] < max_bytes
            && self.cut_through_bytes[lane] < MAX_CUT_THROUGH_BYTES
    }

    /// Returns whether an envelope that `link` has just answered, after `latency`, met congestion.
    pub fn is_congested(&self, links: &Links, link: LinkId, latency: Duration) -> bool {
        latency >= MIN_CONGESTED_LATENCY
            && self.get_in_flight_bytes(link)[Lane::Bulk]
                >= get_limits(links, link).congestion_bytes
    }

    /// Returns false, and sends one empty transfer as a probe, if the link is unresponsive.
    ///
    /// An envelope that is written to a dead link gets the `redelivered` flag, and a restored
    /// recipient must then fail it. One that waits in the backlog keeps its flag clear.
    pub fn check_responsiveness(&mut self, link: LinkId, now: Instant) -> bool {
        let Some(window) = self.windows.get_mut(&link) else { return true };
        let is_silent = window.silent_since.is_some_and(|since| since + SILENCE_TIMEOUT <= now);
        if is_silent && !std::mem::replace(&mut window.is_probed, true) {
            self.probed_links.push(link);
        }
        !is_silent
    }

    pub fn record_answer(&mut self, link: LinkId) {
        if let Some(window) = self.windows.get_mut(&link) {
            (window.silent_since, window.is_probed) = (None, false);
        }
    }

    /// Sends `envelope` at the end of the step.
    pub fn send_envelope(
        &mut self,
        link: LinkId,
        (queue, position): (QueueId, Position),
        envelope: Envelope,
        redelivered: bool,
        cut_through: Option<CutThrough>,
    ) {
        let (tag, size_bytes) = (self.next_tag, envelope.size_bytes());
        self.next_tag += 1;
        let (window, key) = (self.windows.entry(link).or_default(), envelope.header.key());
        let lane = window.lanes.select_lane(key, size_bytes);
        window.lanes.record_transfer(tag, key, lane);
        if let Some(CutThrough { received_at, .. }) = cut_through {
            self.cut_through_bytes[lane] += size_bytes;
            self.cut_through_deadlines
                .push_back((received_at + CUT_THROUGH_TIMEOUT, TransferId { link, tag }));
        }
        window.in_flight_bytes[lane] += size_bytes;
        window.in_flight.insert(
            tag,
            InFlight { queue, position, lane, size_bytes, cut_through: cut_through.map(Box::new) },
        );
        self.transfers.entry(link).or_default()[lane].push(Transfer { tag, redelivered, envelope });
    }

    pub fn remove_transfer(&mut self, id: TransferId) -> Option<InFlight> {
        let window = self.windows.get_mut(&id.link)?;
        let in_flight = window.in_flight.remove(&id.tag)?;
        window.lanes.record_answer(id.tag);
        window.in_flight_bytes[in_flight.lane] -= in_flight.size_bytes;
        if in_flight.cut_through.is_some() {
            self.cut_through_bytes[in_flight.lane] -= in_flight.size_bytes;
        }
        Some(in_flight)
    }

    /// Removes the link's unanswered transfers from the selected queues, in transmission order.
    /// Later copies may overtake them, which is safe towards a node: one process gets both.
    pub fn remove_transfers(
        &mut self,
        link: LinkId,
        is_selected: impl Fn(QueueId) -> bool,
    ) -> Vec<InFlight> {
        let transfers = self.windows.get(&link).into_iter().flat_map(|window| &window.in_flight);
        let tags: Vec<u64> = transfers
            .filter(|(_, transfer)| is_selected(transfer.queue))
            .map(|(tag, _)| *tag)
            .collect();
        tags.into_iter().filter_map(|tag| self.remove_transfer(TransferId { link, tag })).collect()
    }

    pub fn remove_link(&mut self, link: LinkId) -> Vec<InFlight> {
        let transfers = self.remove_transfers(link, |_| true);
        self.windows.swap_remove(&link);
        transfers
    }

    /// Takes the next envelope that has waited too long in memory. Its transfer stays in flight.
    pub fn pop_timed_out(&mut self, now: Instant) -> Option<(QueueId, Position, CutThrough)> {
        while let Some(&(deadline, TransferId { link, tag })) = self.cut_through_deadlines.front() {
            let in_flight =
                self.windows.get_mut(&link).and_then(|window| window.in_flight.get_mut(&tag));
            if in_flight.is_some() && now < deadline {
                break;
            }
            self.cut_through_deadlines.pop_front();
            if let Some(in_flight) = in_flight
                && let Some(cut_through) = in_flight.cut_through.take()
            {
                self.cut_through_bytes[in_flight.lane] -= in_flight.size_bytes;
                return Some((in_flight.queue, in_flight.position, *cut_through));
            }
        }
        None
    }

    /// Returns the links that the next flush writes to.
    pub fn list_active_links(&self) -> impl Iterator<Item = LinkId> {
        self.transfers.keys().copied()
    }

    pub fn flush(&mut self, io: &mut Io<Reply>) {
        for link in self.probed_links.drain(..) {
            io.send_early(link, RelayFrame::Transfer(Vec::new()));
        }
        for (link, transfers) in self.transfers.drain(..) {
            if let Some(window) = self.windows.get_mut(&link) {
                window.silent_since.get_or_insert(io.now.monotonic);
            }
            for frame in RelayFrame::batch_transfers(transfers) {
                io.send_early(link, frame);
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.cut_through_deadlines.front().map(|(deadline, _)| *deadline)
    }
}

fn get_limits(links: &Links, link: LinkId) -> LinkLimits {
    if links.get_role(link) == Some(LinkRole::Node) { NODE_LIMITS } else { HUB_LIMITS }
}
