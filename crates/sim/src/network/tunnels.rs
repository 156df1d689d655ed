//! Connections through a transit hub, and the paths that only such a connection avoids.
//!
//! The client first connects to the transit hub, whose machine decides on the request. A grant
//! replaces that connection with one to the target, whose packets need both hops.

use std::time::Duration;

use zoweave_protocol::wire::TunnelFrame;
use zoweave_protocol::{Instant, PublicKey};
use zoweave_runtime::LinkId;
use zoweave_runtime::machine::Transit;

use super::{EndId, EndState, Network, Packet};
use crate::Host;

/// How the direct path from one host to another fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PathFault {
    /// Nothing arrives.
    Drop,
    /// Nothing arrives either, and a dial is refused at once.
    Refuse,
}

/// The connection that a client opens once the transit hub forwards.
#[derive(Clone, Copy)]
pub(super) struct TunnelRequest {
    target: PublicKey,
    own_key: Option<PublicKey>,
}

pub(super) struct Tunnel {
    transit_hub: Host,
    /// `None` once the transit hub no longer forwards.
    link: Option<LinkId>,
}

impl Network {
    pub fn dial_tunnel(
        &mut self,
        (host, link): (Host, LinkId),
        target: PublicKey,
        own_key: Option<PublicKey>,
        transit: Transit,
        (now, latency): (Instant, Duration),
    ) {
        let id = self.dial_hub((host, link), transit.key, own_key, (now, latency));
        self.get_end_mut(id).tunnel_request = Some(TunnelRequest { target, own_key });
        let request = TunnelFrame::Open { target: target.into(), ticket: transit.ticket };
        self.enqueue_packet(id.peer(), Packet::Frame(request.into()), now + latency);
    }

    /// `latency` is that of the second hop.
    pub fn forward_link(
        &mut self,
        transit_hub: Host,
        link: LinkId,
        now: Instant,
        latency: Duration,
    ) {
        let Some(&id) = self.open_ends.get(&(transit_hub, link)) else { return };
        let client = &self.ends[&id.peer()];
        let (EndState::Open(client_link), Some(request)) = (client.state, client.tunnel_request)
        else {
            return self.enqueue_packet(
                id.peer(),
                Packet::Frame(TunnelFrame::Opened.into()),
                now + latency,
            );
        };
        let (host, latency) = (client.host, client.round_trip / 2 + latency);
        self.close_end(id, None);
        self.close_end(id.peer(), None);
        let id =
            self.dial_hub((host, client_link), request.target, request.own_key, (now, latency));
        self.tunnels.insert(id.connection(), Tunnel { transit_hub, link: Some(link) });
    }

    /// Lists the transit hub of each open link that `host` has dialed to `peer`.
    pub fn list_routes(&self, host: Host, peer: Host) -> Vec<Option<Host>> {
        let ends =
            self.list_links(host, peer).into_iter().map(|link| self.open_ends[&(host, link)]);
        let ends = ends.filter(|id| id.is_dialer() && self.ends[id].is_established);
        ends.map(|id| self.get_transit_hub(id)).collect()
    }

    pub fn set_path_fault(&mut self, path: (Host, Host), fault: Option<PathFault>, now: Instant) {
        match fault {
            Some(fault) => self.path_faults.insert(path, fault),
            None => self.path_faults.remove(&path),
        };
        self.retry_stalled_packets(now);
    }

    pub(super) fn get_transit_hub(&self, id: EndId) -> Option<Host> {
        Some(self.tunnels.get(&id.connection())?.transit_hub)
    }

    /// Returns whether packets towards the end `id` stall.
    pub(super) fn is_blocked(&self, id: EndId) -> bool {
        let (sender, receiver) = (self.ends[&id.peer()].host, self.ends[&id].host);
        let is_hop_blocked =
            |hop| self.blocked_paths.contains(&hop) || self.path_faults.contains_key(&hop);
        let Some(&Tunnel { transit_hub, link }) = self.tunnels.get(&id.connection()) else {
            return is_hop_blocked((sender, receiver));
        };
        link.is_none()
            || self.silent_hosts.contains(&transit_hub)
            || self.blocked_paths.contains(&(sender, receiver))
            || [(sender, transit_hub), (transit_hub, receiver)].into_iter().any(is_hop_blocked)
    }

    /// Returns whether the last hop refuses the dial that waits at the end `id`.
    pub(super) fn is_dial_refused(&self, id: EndId) -> bool {
        let dialer = self.get_transit_hub(id).unwrap_or(self.ends[&id.peer()].host);
        self.ends[&id].state == EndState::Unaccepted
            && self.path_faults.get(&(dialer, self.ends[&id].host)) == Some(&PathFault::Refuse)
    }

    /// Ends the selected tunnels of `transit_hub`, and returns whether there was one. Without an
    /// `arrival` time their ends are not told.
    pub(super) fn stop_forwarding(
        &mut self,
        transit_hub: Host,
        is_selected: impl Fn(LinkId) -> bool,
        arrival: Option<Instant>,
    ) -> bool {
        let tunnels =
            self.tunnels.iter_mut().filter(|(_, tunnel)| tunnel.transit_hub == transit_hub);
        let connections: Vec<u64> = tunnels
            .filter_map(|(&connection, tunnel)| {
                tunnel.link.take_if(|link| is_selected(*link)).map(|_| connection)
            })
            .collect();
        for id in connections
            .iter()
            .flat_map(|connection| [0, 1].map(|side| EndId(2 * connection + side)))
        {
            arrival.inspect(|&arrival| self.reset_end(id, arrival));
        }
        !connections.is_empty()
    }

    /// Tells the transit hub that both ends of the connection of `id` have closed.
    pub(super) fn remove_tunnel(&mut self, id: EndId) {
        if let Some(Tunnel { transit_hub, link: Some(link) }) =
            self.tunnels.remove(&id.connection())
        {
            let (host, link, packet) = (transit_hub, Some(link), Packet::Close);
            self.local_arrivals.push_back(super::Arrival { end: id, host, link, packet });
        }
    }
}
