//! TCP links as a state machine sees them.
//!
//! A link delivers each lane in order and loses frames only by closing. A partition or a pause
//! stalls it, and an end that hears nothing for long enough times out.

mod liveness;
mod transmitter;
mod tunnels;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use zoweave_protocol::wire::Lane;
use zoweave_protocol::{Digest, Frame, Instant, PublicKey};
use zoweave_runtime::LinkId;
use zoweave_runtime::machine::{LinkStatus, Liveness};
use zoweave_runtime::network::KEEPALIVE_INTERVAL;

use self::transmitter::Transmitter;
pub use self::tunnels::PathFault;
use self::tunnels::{Tunnel, TunnelRequest};
use crate::Host;

/// Background frames are delayed this many times as long as bulk frames, which thus overtake them.
const BACKGROUND_DELAY_FACTOR: u32 = 8;

/// What a frame filter does with a frame that is about to arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FrameAction {
    Deliver,
    /// Stalls the frame, and those that cannot overtake it, until the filter is replaced.
    Hold,
    /// Discards the frame and keeps the link open, as only a dishonest peer can.
    Drop,
}

pub(crate) type FrameFilter = Box<dyn FnMut(Host, Host, &mut Frame) -> FrameAction>;

/// Filters with different keys compose: a frame passes them in this order, until one does not
/// deliver it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FilterKey {
    TicketJoins,
    Script,
    FrameLoss,
    ViewRequests,
    Batches,
    Copies,
    MemberState,
    NodeFrames,
    ReplicaFrames,
    ClaimFlood,
    EnvelopeTampering(Host),
    RecordTampering(Host),
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "frames are the most frequent variant")]
pub(crate) enum Packet {
    Open {
        peer_key: Option<PublicKey>,
        binding: Digest,
    },
    Frame(Frame),
    Status(LinkStatus),
    Close,
    /// Ends a dial that found no process.
    Refusal,
}

/// The two ends of a connection are numbered `2n`, which dialed, and `2n + 1`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EndId(u64);

struct End {
    host: Host,
    state: EndState,
    /// What the peer has yet to send to this end.
    transmitter: Transmitter,
    /// Ordered by arrival time.
    inbound: VecDeque<(Instant, Packet)>,
    tunnel_request: Option<TunnelRequest>,
    /// Whether the end's process has seen the link open.
    is_established: bool,
    is_reset: bool,
    liveness: Liveness,
    round_trip: Duration,
    interval_count: u32,
    silent_interval_count: u32,
    is_timed_out: bool,
    is_stalled: bool,
    is_probing: bool,
    has_status_timer: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    /// The end's transmitter completes its chunk.
    Chunk,
    Status,
    /// The echo of a probe is due.
    Echo,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum EndState {
    Unaccepted,
    Open(LinkId),
    Closed,
}

/// One direction of a connection.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Path {
    pub sender: Host,
    pub receiver: Host,
    pub connection: u64,
    pub transit_hub: Option<Host>,
    /// Clear once the receiver has closed its end, or has stopped.
    pub is_open: bool,
}

pub(crate) struct Arrival {
    pub end: EndId,
    pub host: Host,
    /// `None` for a dial, which the caller answers with [`Network::answer_dial`].
    pub link: Option<LinkId>,
    pub packet: Packet,
}

#[derive(Default)]
pub(crate) struct Network {
    /// The hubs and the replicas.
    server_keys: BTreeMap<Host, PublicKey>,
    ends: BTreeMap<EndId, End>,
    open_ends: BTreeMap<(Host, LinkId), EndId>,
    connection_count: u64,
    /// When to look at an end's inbound queue.
    arrivals: BinaryHeap<Reverse<(Instant, EndId)>>,
    /// These cross no path, so they are due at once.
    local_arrivals: VecDeque<Arrival>,
    timers: BinaryHeap<Reverse<(Instant, EndId, Timer)>>,
    next_keepalive: Instant,
    /// Bytes per second of each link, by sender and receiver.
    bandwidths: BTreeMap<(Host, Host), NonZeroU64>,
    /// What distance adds to each one-way latency, by sender and receiver.
    distance_delays: BTreeMap<(Host, Host), Duration>,
    /// By connection.
    tunnels: BTreeMap<u64, Tunnel>,
    path_faults: BTreeMap<(Host, Host), PathFault>,
    /// Pairs of sender and receiver that no route connects.
    blocked_paths: BTreeSet<(Host, Host)>,
    /// Hosts that are paused or without power.
    silent_hosts: BTreeSet<Host>,
    filters: BTreeMap<FilterKey, FrameFilter>,
}

impl EndId {
    fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }

    fn connection(self) -> u64 {
        self.0 / 2
    }

    fn is_dialer(self) -> bool {
        self.0.is_multiple_of(2)
    }

    fn compute_binding(self) -> Digest {
        Digest::hash_bytes(&self.connection().to_be_bytes())
    }
}

impl Packet {
    /// A close follows the frames of all lanes.
    fn lane(&self) -> Lane {
        match self {
            Self::Open { .. } | Self::Status(_) => Lane::Control,
            Self::Frame(frame) => frame.lane(),
            Self::Close | Self::Refusal => Lane::Background,
        }
    }
}

impl Network {
    pub fn new(hub_keys: Vec<PublicKey>) -> Self {
        Self { server_keys: (0..).map(Host::Hub).zip(hub_keys).collect(), ..Self::default() }
    }

    pub fn add_server(&mut self, host: Host, key: PublicKey) {
        self.server_keys.insert(host, key);
    }

    /// Returns `None` if `link` is closed.
    pub fn get_path(&self, sender: Host, link: LinkId) -> Option<Path> {
        let end = self.open_ends.get(&(sender, link))?;
        let End { host: receiver, state, .. } = self.ends[&end.peer()];
        Some(Path {
            sender,
            receiver,
            connection: end.connection(),
            transit_hub: self.get_transit_hub(*end),
            is_open: state != EndState::Closed,
        })
    }

    pub fn list_links(&self, host: Host, peer: Host) -> Vec<LinkId> {
        let ends = self.open_ends.iter();
        let ends =
            ends.filter(|((own, _), end)| (*own, self.ends[&end.peer()].host) == (host, peer));
        ends.map(|((_, link), _)| *link).collect()
    }

    pub fn dial_hub(
        &mut self,
        (host, link): (Host, LinkId),
        hub_key: PublicKey,
        own_key: Option<PublicKey>,
        (now, latency): (Instant, Duration),
    ) -> EndId {
        let server = self.server_keys.iter().find(|(_, key)| **key == hub_key);
        let hub = *server.expect("a process dials only hubs of the federation, and replicas").0;
        let end = EndId(self.connection_count * 2);
        self.connection_count += 1;
        let distance_delay = self.get_distance_delay(host, hub);
        for (id, host, state) in
            [(end, host, EndState::Open(link)), (end.peer(), hub, EndState::Unaccepted)]
        {
            let inbound = VecDeque::new();
            self.ends.insert(
                id,
                End {
                    host,
                    state,
                    transmitter: Transmitter::default(),
                    inbound,
                    tunnel_request: None,
                    is_established: false,
                    is_reset: false,
                    liveness: Liveness::Active,
                    round_trip: 2 * (latency + distance_delay),
                    interval_count: 0,
                    silent_interval_count: 0,
                    is_timed_out: false,
                    is_stalled: false,
                    is_probing: false,
                    has_status_timer: false,
                },
            );
        }
        self.open_ends.insert((host, link), end);
        let packet = Packet::Open { peer_key: own_key, binding: end.compute_binding() };
        // TCP's handshake precedes that of TLS.
        self.enqueue_packet(end.peer(), packet, now + latency + 2 * distance_delay);
        end
    }

    /// Accepts a dial as `link`, or refuses it.
    pub fn answer_dial(&mut self, id: EndId, link: Option<LinkId>, arrival: Instant) {
        let (Some(link), Some(end)) = (link, self.ends.get_mut(&id)) else {
            self.close_end(id, None);
            return self.enqueue_packet(id.peer(), Packet::Refusal, arrival);
        };
        end.state = EndState::Open(link);
        self.open_ends.insert((end.host, link), id);
        let (peer_key, binding) = (Some(self.server_keys[&end.host]), id.compute_binding());
        self.enqueue_packet(id.peer(), Packet::Open { peer_key, binding }, arrival);
    }

    pub fn send_frame(
        &mut self,
        host: Host,
        link: LinkId,
        frame: Frame,
        now: Instant,
        latency: Duration,
        bulk_delay: Duration,
    ) {
        let Some(&end) = self.open_ends.get(&(host, link)) else { return };
        let latency = match frame.lane() {
            Lane::Control => latency,
            Lane::Bulk => latency + bulk_delay,
            Lane::Background => latency + BACKGROUND_DELAY_FACTOR * bulk_delay,
        };
        self.expect_answer(end, now);
        let (id, packet) = (end.peer(), Packet::Frame(frame));
        let is_busy = self.ends[&id].transmitter.is_busy();
        if !is_busy && self.get_bandwidth(id).is_none() {
            return self.schedule_arrival(id, packet, now + latency);
        }
        self.ends.entry(id).and_modify(|end| end.transmitter.push_packet(packet, latency));
        if !is_busy {
            self.transmit_chunk(id, now);
        }
    }

    pub fn set_liveness(&mut self, host: Host, link: LinkId, liveness: Liveness) {
        if let Some(&id) = self.open_ends.get(&(host, link)) {
            self.ends.entry(id).and_modify(|end| end.liveness = liveness);
        }
    }

    /// Returns whether `link` was open.
    pub fn close_link(&mut self, host: Host, link: LinkId, arrival: Instant) -> bool {
        let end = self.open_ends.get(&(host, link)).copied();
        end.inspect(|&end| self.close_end(end, Some(arrival))).is_some()
            || self.stop_forwarding(host, |other| other == link, Some(arrival))
    }

    /// Without an `arrival` time the peers are not told, as after a power loss.
    pub fn close_all_links(&mut self, host: Host, arrival: Option<Instant>) {
        self.stop_forwarding(host, |_| true, arrival);
        self.local_arrivals.retain(|arrival| arrival.host != host);
        for end in self.find_ends(|own, _| own == host) {
            if self.ends.get(&end).is_some_and(|end| matches!(end.state, EndState::Open(_))) {
                self.close_end(end, arrival);
            }
        }
    }

    /// Closes the ends at `host` of its links with `peer`, and discards the frames towards them.
    pub fn reset_links(&mut self, host: Host, peer: Host, now: Instant) {
        for id in self.find_ends(|own, other| (own, other) == (host, peer)) {
            self.reset_end(id, now);
        }
    }

    /// Delays what is in transit from `sender` to `receiver`, and so whatever follows on those links.
    pub fn delay_packets(&mut self, sender: Host, receiver: Host, delay: Duration) {
        for id in self.find_ends(|own, other| (own, other) == (receiver, sender)) {
            for (arrival, _) in self.ends.get_mut(&id).into_iter().flat_map(|end| &mut end.inbound)
            {
                *arrival = *arrival + delay;
                self.arrivals.push(Reverse((*arrival, id)));
            }
        }
    }

    pub fn set_blocked(&mut self, sender: Host, receiver: Host, is_blocked: bool, now: Instant) {
        if is_blocked {
            self.blocked_paths.insert((sender, receiver));
        } else if self.blocked_paths.remove(&(sender, receiver)) {
            self.retry_stalled_packets(now);
        }
    }

    pub fn list_faulty_paths(&self) -> impl Iterator<Item = (Host, Host)> {
        self.blocked_paths.iter().chain(self.path_faults.keys()).copied()
    }

    pub fn unblock_all_paths(&mut self, now: Instant) {
        self.blocked_paths.clear();
        self.path_faults.clear();
        self.retry_stalled_packets(now);
    }

    pub fn set_silent(&mut self, host: Host, is_silent: bool, now: Instant) {
        if is_silent {
            self.silent_hosts.insert(host);
        } else if self.silent_hosts.remove(&host) {
            self.retry_stalled_packets(now);
        }
    }

    pub fn set_bandwidth(&mut self, path: (Host, Host), bytes_per_second: Option<NonZeroU64>) {
        match bytes_per_second {
            Some(bytes_per_second) => self.bandwidths.insert(path, bytes_per_second),
            None => self.bandwidths.remove(&path),
        };
    }

    pub fn add_round_trip(&mut self, first: Host, second: Host, round_trip: Duration) {
        for path in [(first, second), (second, first)] {
            *self.distance_delays.entry(path).or_default() += round_trip / 2;
        }
    }

    pub fn remove_round_trip(&mut self, first: Host, second: Host, round_trip: Duration) {
        for path in [(first, second), (second, first)] {
            *self.distance_delays.entry(path).or_default() -= round_trip / 2;
        }
    }

    pub fn set_filter(&mut self, key: FilterKey, filter: Option<FrameFilter>, now: Instant) {
        match filter {
            Some(filter) => self.filters.insert(key, filter),
            None => self.filters.remove(&key),
        };
        self.retry_stalled_packets(now);
    }

    /// When the packets that are in transit will all have arrived.
    pub fn last_arrival_time(&self) -> Instant {
        self.arrivals.iter().map(|Reverse((time, _))| *time).max().unwrap_or_default()
    }

    pub fn next_event_time(&self) -> Instant {
        let times = [
            self.local_arrivals.front().map(|_| Instant(0)),
            self.arrivals.peek().map(|Reverse((time, _))| *time),
            self.timers.peek().map(|Reverse((time, ..))| *time),
        ];
        times.into_iter().flatten().fold(self.next_keepalive, Instant::min)
    }

    /// Handles the event at [`Self::next_event_time`], and returns the packet that it delivers.
    pub fn handle_event(&mut self, now: Instant) -> Option<Arrival> {
        if let Some(arrival) = self.local_arrivals.pop_front() {
            return Some(arrival);
        }
        if self.next_keepalive <= now {
            self.next_keepalive = now + KEEPALIVE_INTERVAL;
            self.check_keepalives(now);
            return None;
        }
        if let Some(&Reverse((time, id, timer))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            match timer {
                Timer::Status => return self.report_status(id),
                Timer::Echo => return self.report_echo(id),
                Timer::Chunk => self.transmit_chunk(id, now),
            }
            return None;
        }
        let Reverse((_, id)) = self.arrivals.pop()?;
        let packet = self.take_due_packet(id, now)?;
        let End { host, state, ref inbound, tunnel_request, .. } = self.ends[&id];
        if inbound.front().is_some_and(|(arrival, _)| *arrival <= now) {
            self.arrivals.push(Reverse((now, id)));
        }
        match packet {
            Packet::Close | Packet::Refusal => self.close_end(id, None),
            // The process sees nothing of the handshake with a transit hub.
            _ if tunnel_request.is_some() => return None,
            _ => self.get_end_mut(id).is_established = true,
        }
        if id.is_dialer() && matches!(packet, Packet::Open { .. }) {
            // The echo of the first keepalive measures the round trip.
            self.timers.push(Reverse((now + self.ends[&id].round_trip, id, Timer::Status)));
        }
        let packet = if tunnel_request.is_some() { Packet::Close } else { packet };
        match (state, &packet) {
            (EndState::Open(link), _) => Some(Arrival { end: id, host, link: Some(link), packet }),
            (EndState::Unaccepted, Packet::Open { .. }) => {
                Some(Arrival { end: id, host, link: None, packet })
            }
            // A closed socket answers data with a reset.
            (_, Packet::Frame(_)) => {
                self.enqueue_packet(id.peer(), Packet::Close, now);
                None
            }
            _ => None,
        }
    }

    fn take_due_packet(&mut self, id: EndId, now: Instant) -> Option<Packet> {
        let sender = self.ends.get(&id.peer())?.host;
        if self.is_dial_refused(id) {
            self.get_end_mut(id.peer()).is_reset = true;
            self.answer_dial(id, None, now);
            return None;
        }
        if self.silent_hosts.contains(&self.ends[&id].host) {
            self.expect_answer(id.peer(), now);
            return None;
        }
        if std::mem::take(&mut self.get_end_mut(id).is_timed_out) {
            return Some(Packet::Close);
        }
        if self.is_blocked(id) && !self.ends[&id].is_reset {
            self.expect_answer(id.peer(), now);
            return None;
        }
        let end = self.ends.get_mut(&id)?;
        let (mut index, mut held_lane) = (0, None);
        while let Some((_, packet)) = end.inbound.get_mut(index).filter(|(time, _)| *time <= now) {
            let lane = packet.lane();
            let action = match packet {
                _ if held_lane.is_some_and(|held_lane| held_lane <= lane) => FrameAction::Hold,
                Packet::Frame(frame) => (self.filters.values_mut())
                    .map(|filter| filter(sender, end.host, frame))
                    .find(|action| *action != FrameAction::Deliver)
                    .unwrap_or(FrameAction::Deliver),
                _ => FrameAction::Deliver,
            };
            match action {
                FrameAction::Deliver => {
                    end.silent_interval_count = 0;
                    return end.inbound.remove(index).map(|(_, packet)| packet);
                }
                FrameAction::Drop => drop(end.inbound.remove(index)),
                FrameAction::Hold if lane == Lane::Control => return None,
                FrameAction::Hold => (index, held_lane) = (index + 1, Some(lane)),
            }
        }
        None
    }

    fn get_end_mut(&mut self, id: EndId) -> &mut End {
        self.ends.get_mut(&id).expect("the caller has seen the end")
    }

    fn reset_end(&mut self, id: EndId, arrival: Instant) {
        let end = self.get_end_mut(id);
        end.inbound.clear();
        end.transmitter = Transmitter::default();
        // The host notices this even behind a partition.
        end.is_reset = true;
        self.enqueue_packet(id, Packet::Close, arrival);
    }

    fn retry_stalled_packets(&mut self, now: Instant) {
        self.report_recoveries(now);
        let stalled_ends = self.ends.iter().filter(|(_, end)| !end.inbound.is_empty());
        self.arrivals.extend(stalled_ends.map(|(id, _)| Reverse((now, *id))));
    }

    fn enqueue_packet(&mut self, id: EndId, packet: Packet, arrival: Instant) {
        match self.ends.get_mut(&id) {
            Some(end) if end.transmitter.is_busy() => {
                end.transmitter.push_packet(packet, Duration::ZERO);
            }
            _ => self.schedule_arrival(id, packet, arrival),
        }
    }

    /// Ends the current chunk towards the end `id`, and starts the next.
    fn transmit_chunk(&mut self, id: EndId, now: Instant) {
        let bytes_per_second = self.get_bandwidth(id).unwrap_or(NonZeroU64::MAX);
        let Some(End { transmitter, .. }) = self.ends.get_mut(&id) else { return };
        let sent = transmitter.finish_chunk();
        if let Some(duration) = transmitter.start_chunk(bytes_per_second) {
            self.timers.push(Reverse((now + duration, id, Timer::Chunk)));
        }
        if let Some((packet, latency)) = sent {
            self.schedule_arrival(id, packet, now + latency);
        }
    }

    /// Returns the limit towards the end `id`, in bytes per second.
    fn get_bandwidth(&self, id: EndId) -> Option<NonZeroU64> {
        self.bandwidths.get(&(self.ends.get(&id.peer())?.host, self.ends[&id].host)).copied()
    }

    fn get_distance_delay(&self, sender: Host, receiver: Host) -> Duration {
        self.distance_delays.get(&(sender, receiver)).copied().unwrap_or_default()
    }

    fn schedule_arrival(&mut self, id: EndId, packet: Packet, arrival: Instant) {
        let Some(receiver) = self.ends.get(&id).map(|end| end.host) else { return };
        let arrival = arrival + self.get_distance_delay(self.ends[&id.peer()].host, receiver);
        let inbound = &mut self.get_end_mut(id).inbound;
        let predecessor =
            (inbound.iter().rev()).find(|(_, earlier)| earlier.lane() <= packet.lane());
        let arrival = predecessor.map_or(arrival, |(earlier, _)| arrival.max(*earlier));
        inbound.insert(inbound.partition_point(|(time, _)| *time <= arrival), (arrival, packet));
        self.arrivals.push(Reverse((arrival, id)));
    }

    fn close_end(&mut self, id: EndId, peer_arrival: Option<Instant>) {
        let Some(end) = self.ends.get_mut(&id) else { return };
        if let EndState::Open(link) = std::mem::replace(&mut end.state, EndState::Closed) {
            self.open_ends.remove(&(end.host, link));
        }
        if self.ends[&id.peer()].state == EndState::Closed {
            self.ends.remove(&id);
            self.ends.remove(&id.peer());
            self.remove_tunnel(id);
        } else if let Some(arrival) = peer_arrival {
            self.enqueue_packet(id.peer(), Packet::Close, arrival);
        }
    }

    /// `is_selected` gets the host of an end and that of its peer.
    fn find_ends(&self, is_selected: impl Fn(Host, Host) -> bool) -> Vec<EndId> {
        let ends = self.ends.iter();
        let ends = ends.filter(|(id, end)| is_selected(end.host, self.ends[&id.peer()].host));
        ends.map(|(id, _)| *id).collect()
    }
}
