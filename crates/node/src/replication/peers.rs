//! A replica's links with the other replicas, and their latest statuses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::register::RegisterLocation;
use zoweave_protocol::wire::replica::PeerStatus;
use zoweave_protocol::wire::{EarlyFrame, ReplicaFrame};
use zoweave_protocol::{Frame, Instant, PublicKey, Ticket};
use zoweave_runtime::scheduling::Backoff;
use zoweave_runtime::{Input, Io, LinkId};

use crate::{Command, Reply};

const REDIAL_DELAYS: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Peers {
    peers: BTreeMap<PublicKey, Peer>,
}

#[derive(Default)]
pub(super) struct Peer {
    /// Without one, the peer is admitted but not dialed.
    address: Option<String>,
    /// The link that this replica dialed, and whether it is open.
    outbound: Option<(LinkId, bool)>,
    sent_status: Option<PeerStatus>,
    sent_tickets: Vec<Ticket>,
    sent_location: Option<RegisterLocation>,
    dial_time: Instant,
    backoff: Backoff,
    /// Why the last dial failed or its link closed, unless a later one is open.
    pub dial_error: Option<String>,
    pub inbound: Option<LinkId>,
    /// The latest one on `inbound`.
    pub status: Option<PeerStatus>,
}

/// Any frame but a status.
pub(super) struct PeerFrame {
    pub peer: PublicKey,
    pub link: LinkId,
    pub frame: ReplicaFrame,
}

impl Peers {
    /// Replaces the replicas that this one dials and admits.
    pub fn set_addresses(
        &mut self,
        io: &mut Io<Reply>,
        addresses: BTreeMap<PublicKey, Option<String>>,
    ) {
        for (_, peer) in self.peers.extract_if(.., |key, _| !addresses.contains_key(key)) {
            peer.list_links().for_each(|link| io.close(link));
        }
        for (key, address) in addresses {
            self.peers.entry(key).or_default().address = address;
        }
    }

    pub fn get_peer(&self, key: PublicKey) -> Option<&Peer> {
        self.peers.get(&key)
    }

    pub fn list_statuses(&self) -> impl Iterator<Item = (PublicKey, PeerStatus)> {
        self.peers.iter().filter_map(|(key, peer)| Some((*key, peer.status?)))
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.peers.values().flat_map(Peer::list_links).any(|other| other == link)
    }

    /// Takes the inputs of the links that this type dialed, and of all accepted ones.
    pub fn handle_input(&mut self, io: &mut Io<Reply>, input: Input<Command>) -> Option<PeerFrame> {
        match input {
            Input::LinkOpened { link, peer_key, .. } => {
                match peer_key.and_then(|key| self.peers.get_mut(&key)) {
                    Some(peer) => peer.handle_link_opened(io, link),
                    None => io.close(link),
                }
            }
            Input::LinkClosed { link, reason, .. } => self.forget_link(io, link, reason),
            Input::Frame { link, frame: Frame::Replica(frame) } => {
                let has_link = |peer: &Peer| peer.list_links().any(|other| other == link);
                let (&key, peer) = self.peers.iter_mut().find(|(_, peer)| has_link(peer))?;
                match (frame, peer.inbound == Some(link)) {
                    (ReplicaFrame::Status(status), true) => peer.status = Some(status),
                    (
                        frame @ (ReplicaFrame::RecordPart(_)
                        | ReplicaFrame::Tickets(_)
                        | ReplicaFrame::Location(_)),
                        true,
                    )
                    | (
                        frame @ (ReplicaFrame::Join { .. } | ReplicaFrame::Acknowledge { .. }),
                        false,
                    ) => {
                        return Some(PeerFrame { peer: key, link, frame });
                    }
                    _ => self.close_link(io, link, "the peer sent a frame on the wrong link"),
                }
            }
            _ => {}
        }
        None
    }

    pub fn close_link(&mut self, io: &mut Io<Reply>, link: LinkId, reason: &str) {
        tracing::info!(%link, reason, "closing a link between replicas");
        io.close(link);
        self.forget_link(io, link, reason.to_owned());
    }

    /// Dials the peers, and sends each `tickets`, `location` and the result of `build_status` if they have changed.
    pub fn flush(
        &mut self,
        io: &mut Io<Reply>,
        tickets: &[Ticket],
        location: Option<&RegisterLocation>,
        build_status: impl Fn(PublicKey) -> PeerStatus,
    ) {
        for (&key, peer) in &mut self.peers {
            match peer.outbound {
                None if peer.dial_time <= io.now.monotonic => {
                    let dial = |address: &String| (io.dial(address, key, None), false);
                    peer.outbound = peer.address.as_ref().map(dial);
                }
                Some((link, true)) => {
                    if let Some(location) =
                        location.filter(|_| peer.sent_location.as_ref() != location)
                    {
                        // The peer discards the tickets of another group than the one that it uses.
                        (peer.sent_location, peer.sent_tickets) =
                            (Some(location.clone()), Vec::new());
                        io.send_early(
                            link,
                            EarlyFrame::new(ReplicaFrame::Location(location.clone())),
                        );
                    }
                    if peer.sent_tickets != tickets {
                        peer.sent_tickets = tickets.to_vec();
                        io.send_early(
                            link,
                            EarlyFrame::new(ReplicaFrame::Tickets(tickets.to_vec())),
                        );
                    }
                    let status = build_status(key);
                    if peer.sent_status.replace(status) != Some(status) {
                        io.send_early(link, EarlyFrame::new(ReplicaFrame::Status(status)));
                    }
                }
                _ => {}
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let needs_dial = |peer: &&Peer| peer.outbound.is_none() && peer.address.is_some();
        self.peers.values().filter(needs_dial).map(|peer| peer.dial_time).min()
    }

    fn forget_link(&mut self, io: &mut Io<Reply>, link: LinkId, reason: String) {
        for peer in self.peers.values_mut() {
            if peer.inbound.take_if(|inbound| *inbound == link).is_some() {
                peer.status = None;
            } else if peer.outbound.take_if(|(outbound, _)| *outbound == link).is_some() {
                let delay = peer.backoff.record_failure_with_jitter(REDIAL_DELAYS, &mut io.rng);
                (peer.dial_time, peer.sent_status) = (io.now.monotonic + delay, None);
                (peer.dial_error, peer.sent_tickets) = (Some(reason.clone()), Vec::new());
                peer.sent_location = None;
            }
        }
    }
}

impl Peer {
    fn handle_link_opened(&mut self, io: &mut Io<Reply>, link: LinkId) {
        if self.outbound == Some((link, false)) {
            (self.outbound, self.dial_error) = (Some((link, true)), None);
        } else if self.inbound < Some(link) {
            io.mark_authenticated(link, None);
            self.inbound.replace(link).into_iter().for_each(|previous| io.close(previous));
            // The peer runs, so a dial should succeed now.
            (self.status, self.dial_time) = (None, io.now.monotonic);
            self.backoff.reset();
        } else {
            io.close(link);
        }
    }

    fn list_links(&self) -> impl Iterator<Item = LinkId> + use<> {
        self.outbound.map(|(link, _)| link).into_iter().chain(self.inbound)
    }
}

/// The links of the machine that runs the agents. Any other belongs to the replica.
#[derive(Default)]
pub(super) struct AgentLinks(BTreeSet<LinkId>);

impl AgentLinks {
    /// Calls the agents' machine, and adds the links that it dials.
    pub fn record_dials<T>(
        &mut self,
        io: &mut Io<Reply>,
        call: impl FnOnce(&mut Io<Reply>) -> T,
    ) -> T {
        let (LinkId(previous), result) = (io.last_link(), call(io));
        self.0.extend((previous + 1..=io.last_link().0).map(LinkId));
        result
    }

    /// Returns whether `input` is for the agents' machine.
    pub fn route_input(&mut self, input: &Input<Command>) -> bool {
        match input {
            Input::LinkClosed { link, .. } => self.0.remove(link),
            Input::LinkOpened { link, .. }
            | Input::LinkStatus { link, .. }
            | Input::Frame { link, .. } => self.0.contains(link),
            _ => true,
        }
    }
}
