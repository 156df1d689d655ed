//! Who is at the other end of each link, and dialing other hubs.
//!
//! Delivery to another hub is best effort. A component that needs a reply sends its request again
//! after [`Event::PeerDisconnected`]; the request then waits for the next dial, so retries are
//! paced by this module's backoff. Any contact from the peer ends that backoff.

mod transit;
mod warm;

use std::ops::{BitAnd, RangeInclusive};
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::{Capabilities, EarlyFrame, Hello, LinkError};
use zoweave_protocol::{Frame, Group, HubId, Instant, InvitationId, ProcessId, PublicKey, codec};
use zoweave_runtime::Io;
use zoweave_runtime::dialer::{Destination, Dialer, Route};
use zoweave_runtime::machine::{LinkId, LinkStatus, Liveness};
use zoweave_runtime::scheduling::Backoff;
use zoweave_runtime::timers::Timers;
use zoweave_runtime::token_bucket::{Rate, TokenBucket};

use self::transit::Tunnels;
use self::warm::{WARM_REDIAL_DELAY, WarmUp};
use crate::{Context, Event, Reply};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(50);
/// A restarted peer dials the hubs that have mail for it, so mail waits this long only after a partition.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(2);
/// Mail for a permanently failed hub waits for days. The delay for such a peer grows by this much
/// per failure, which makes it 3 s after a minute and 9 s after ten.
const OUTAGE_DELAY_STEP: Duration = Duration::from_millis(60);
const MAX_OUTAGE_DELAY: Duration = Duration::from_secs(30);
/// A handshake costs as much CPU as about 100 envelopes, so even a link beyond `warm_link_count`
/// outlives short gaps in traffic.
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);
/// A transit hub whose round trip exceeds the target's by more than this is in another area.
const MAX_DETOUR: Duration = Duration::from_millis(30);
/// In a larger federation, passive links have fewer keepalives. Both ends must agree, so it is no setting.
const MAX_DENSE_HUB_COUNT: usize = 129;
/// The races for passive links in such a federation. If more stall at once, the cause is probably this hub's
/// machine, which the handshakes would keep overloaded. journal/scale-runs.md has such a run.
const SPARSE_RACE_RATE: Rate = Rate { tokens_per_second: 8, burst_tokens: 32 };
const POSTPONED_RACE_DELAYS: RangeInclusive<Duration> =
    Duration::from_millis(500)..=Duration::from_secs(2);
/// Bounds the frames that wait for one dial. Beyond it the dial is reported as failed.
const MAX_PENDING_BYTES: usize = 32 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkRole {
    /// Anyone. It may query and show key logs.
    Unauthenticated,
    /// A node that presented this hub's invitation, or a ticket.
    Node,
    /// A hub of the federation that dialed this one. It sends requests and envelopes.
    InboundHub(HubId),
    /// A hub that this one dialed. It sends replies.
    OutboundHub(HubId),
}

/// A verified invitation or ticket.
#[derive(Clone, Copy)]
pub struct NodeCredential {
    pub home: HubId,
    pub invitation: InvitationId,
    /// The key of the node's limits and quotas. At the home hub it is `invitation`.
    pub account: InvitationId,
}

#[derive(Default)]
pub struct Links {
    roles: HashMap<LinkId, LinkRole>,
    invitations: HashMap<LinkId, NodeCredential>,
    peers: HashMap<HubId, Peer>,
    /// The dialed links that have not opened, or have lost to another.
    attempts: HashMap<LinkId, HubId>,
    tunnels: Tunnels,
    warm_up: WarmUp,
    /// The federation version for which each link last got tickets.
    ticket_versions: HashMap<LinkId, u32>,
    timers: Timers<(HubId, Timer)>,
    sparse_races: TokenBucket,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    /// For a connected peer, the next idle check. Otherwise the end of its backoff, or its next dial.
    State,
    Dialer,
}

#[derive(Default)]
struct Peer {
    state: DialState,
    dialer: Dialer,
    /// Frames that wait for the link to open.
    pending_frames: Vec<Frame>,
    pending_bytes: usize,
    is_dial_requested: bool,
    is_persistent: bool,
    backoff: Backoff,
    /// Logged once per outage and cause.
    dial_error: Option<String>,
    opened_at: Instant,
    last_used_at: Instant,
    /// When the unanswered probe of the outbound link was sent.
    probed_at: Option<Instant>,
    /// When that link last showed that the peer is running.
    responded_at: Instant,
    /// When that link last carried a frame from the peer.
    received_at: Instant,
    /// From the hello on the outbound link.
    connected_process: Option<ProcessId>,
    /// The peer's clock minus this hub's at the last hello, network delay included.
    clock_offset_ms: Option<i64>,
    /// From the last hello. It outlasts the link, so that an outage takes nothing from a group.
    capabilities: Capabilities,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum DialState {
    #[default]
    Idle,
    Dialing,
    Connected(LinkId),
    Backoff,
}

/// What this hub knows about its link to another.
#[derive(Debug, Clone, Copy)]
pub struct PeerStatus {
    pub hub: HubId,
    pub is_connected: bool,
    /// Failed dials and lost links since the peer's last hello.
    pub failure_count: u32,
    /// Present while the link is a tunnel.
    pub transit_hub: Option<HubId>,
    pub clock_offset_ms: Option<i64>,
}

impl Peer {
    fn compute_redial_delays(&self) -> RangeInclusive<Duration> {
        let failure_count = if self.is_persistent { 0 } else { self.backoff.failure_count() };
        MIN_REDIAL_DELAY
            ..=(OUTAGE_DELAY_STEP * failure_count).clamp(MAX_REDIAL_DELAY, MAX_OUTAGE_DELAY)
    }
}

impl Links {
    /// Returns `None` once the link is closed.
    pub fn get_role(&self, link: LinkId) -> Option<LinkRole> {
        self.roles.get(&link).copied()
    }

    /// Returns the invitation to which the node on `link` is charged, while that link is open.
    pub fn get_invitation(&self, link: LinkId) -> Option<InvitationId> {
        self.invitations.get(&link).map(|credential| credential.account)
    }

    /// Returns the home hub of the group that the node on `link` has joined.
    pub(crate) fn get_node_home(&self, link: LinkId) -> Option<HubId> {
        self.invitations.get(&link).map(|credential| credential.home)
    }

    /// Returns the invitation of the node on `link`, if `home` has issued it.
    pub(crate) fn get_invitation_from(&self, home: HubId, link: LinkId) -> Option<InvitationId> {
        let credential = self.invitations.get(&link)?;
        (credential.home == home).then_some(credential.invitation)
    }

    /// Lists each node link and tunnel, with the hub and the invitation that admitted it.
    pub(crate) fn list_credentials(
        &self,
    ) -> impl Iterator<Item = (LinkId, (HubId, Option<InvitationId>))> {
        let nodes =
            self.invitations.iter().map(|(&link, node)| (link, (node.home, Some(node.invitation))));
        nodes.chain(self.tunnels.iter().map(|(&link, &owner)| (link, owner)))
    }

    pub(crate) fn list_links(&self) -> Vec<(LinkId, LinkRole)> {
        self.roles.iter().map(|(&link, &role)| (link, role)).collect()
    }

    /// Returns the link that this hub dialed to `hub`, if it is open.
    pub fn get_outbound_link(&self, hub: HubId) -> Option<LinkId> {
        match self.peers.get(&hub)?.state {
            DialState::Connected(link) => Some(link),
            _ => None,
        }
    }

    /// Returns whether the last link to `hub` has failed, and the next dial is being delayed.
    pub fn is_in_backoff(&self, hub: HubId) -> bool {
        self.peers.get(&hub).is_some_and(|peer| peer.state == DialState::Backoff)
    }

    /// Returns the fastest round trip of the latest link to `hub`.
    pub fn get_round_trip(&self, hub: HubId) -> Option<Duration> {
        self.peers.get(&hub)?.dialer.round_trip()
    }

    /// Returns what `hub` last announced to this process, which is nothing before its first hello.
    pub fn get_hub_capabilities(&self, hub: HubId) -> Capabilities {
        self.peers.get(&hub).map_or(Capabilities::NONE, |peer| peer.capabilities)
    }

    /// Returns whether the last direct dial to `hub` found no process, and no hello has followed.
    pub fn is_refused(&self, hub: HubId) -> bool {
        self.peers
            .get(&hub)
            .is_some_and(|peer| peer.dialer.is_refused() && peer.backoff.failure_count() > 0)
    }

    /// Returns whether the link to `hub` is open and not stalled.
    pub fn is_responsive(&self, hub: HubId) -> bool {
        self.get_outbound_link(hub).is_some() && !self.peers[&hub].dialer.is_stalled()
    }

    /// Returns when the link to `hub` last carried a frame from it.
    pub fn get_receive_time(&self, hub: HubId) -> Instant {
        self.peers.get(&hub).map_or(Instant(0), |peer| peer.received_at)
    }

    pub(crate) fn record_frame(&mut self, link: LinkId, now: Instant) {
        if let Some(LinkRole::OutboundHub(hub)) = self.get_role(link) {
            self.peers[&hub].received_at = now;
        }
    }

    /// Returns when the link to `hub` last answered a probe or a keepalive.
    pub fn get_response_time(&self, hub: HubId) -> Instant {
        self.peers.get(&hub).map_or(Instant(0), |peer| peer.responded_at)
    }

    /// Counts the tunnels that this hub forwards for others.
    pub fn count_tunnels(&self) -> usize {
        self.tunnels.len()
    }

    /// Ranks `hub` among alternatives: 0 if it has a working direct link, and otherwise more for each failure.
    pub fn estimate_dial_cost(&self, hub: HubId) -> u32 {
        self.peers.get(&hub).map_or(1, |peer| match peer.state {
            DialState::Connected(_) => {
                u32::from(peer.dialer.is_stalled() || peer.dialer.route() != Some(Route::Direct))
            }
            _ => peer.backoff.failure_count().saturating_add(1),
        })
    }

    /// Lists the hubs that this process has dialed or heard from.
    pub fn list_peers(&self) -> impl Iterator<Item = PeerStatus> {
        self.peers.iter().map(|(&hub, peer)| PeerStatus {
            hub,
            is_connected: matches!(peer.state, DialState::Connected(_)),
            failure_count: peer.backoff.failure_count(),
            transit_hub: peer.dialer.route().and_then(Route::transit_hub),
            clock_offset_ms: peer.clock_offset_ms,
        })
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }
}

impl Context<'_> {
    /// Sends `frame` once this step's writes are durable, and dials `hub` first if needed.
    pub fn send_to_hub(&mut self, hub: HubId, frame: impl Into<Frame>) {
        if let Some(link) = self.connect_to_hub(hub) {
            return self.io.send(link, frame);
        }
        let Some(peer) = self.links.peers.get_mut(&hub) else { return };
        let frame = frame.into();
        peer.pending_bytes += codec::compute_encoded_size(&frame);
        if peer.pending_bytes <= MAX_PENDING_BYTES {
            peer.pending_frames.push(frame);
        }
    }

    /// As [`Self::send_to_hub`], but on an open link the frame does not wait for the disk.
    pub fn send_early_to_hub(&mut self, hub: HubId, frame: impl Into<EarlyFrame>) {
        match self.connect_to_hub(hub) {
            Some(link) => self.io.send_early(link, frame),
            None => self.send_to_hub(hub, frame.into()),
        }
    }

    /// Returns the open link to `hub`. Without one it requests a dial, which ends with
    /// [`Event::PeerConnected`] or [`Event::PeerDisconnected`].
    pub fn connect_to_hub(&mut self, hub: HubId) -> Option<LinkId> {
        if hub == self.hub_id || self.federation.get_hub(hub).is_none() {
            return None;
        }
        let peer = self.links.peers.entry(hub).or_default();
        peer.last_used_at = self.io.now.monotonic;
        match peer.state {
            DialState::Connected(link) => return Some(link),
            DialState::Dialing => {}
            DialState::Backoff => peer.is_dial_requested = true,
            DialState::Idle => self.dial_hub(hub),
        }
        None
    }

    /// Asks for any byte on the open link to `hub`, and returns since when that request is unanswered.
    pub fn probe_hub(&mut self, hub: HubId) -> Option<Instant> {
        let link = self.links.get_outbound_link(hub)?;
        Some(*self.links.peers[&hub].probed_at.get_or_insert_with(|| {
            self.io.probe_link(link);
            self.io.now.monotonic
        }))
    }

    /// Returns the capabilities that this hub and all other members of `group` have.
    pub fn compute_group_capabilities(&self, group: &Group) -> Capabilities {
        (group.members().filter(|member| *member != self.hub_id))
            .map(|member| self.links.get_hub_capabilities(member))
            .fold(self.config.capabilities, BitAnd::bitand)
    }

    /// Returns the capabilities that this hub and all its connected nodes have.
    pub fn compute_node_capabilities(&self) -> Capabilities {
        (self.links.invitations.keys().map(|link| self.io.get_peer_capabilities(*link)))
            .try_fold(self.config.capabilities, |common, node| {
                Some(common & node).filter(|common| *common != Capabilities::NONE)
            })
            .unwrap_or_default()
    }

    /// Keeps a link to `hub` open from now on, and dials again whenever it closes.
    pub fn keep_hub_connected(&mut self, hub: HubId) {
        if let Some(link) = self.warm_up_link(hub) {
            self.io.set_liveness(link, Liveness::Active);
        }
        if let Some(peer) = self.links.peers.get_mut(&hub) {
            peer.is_persistent = true;
        }
    }

    /// Records that the client on `link` has presented a valid invitation.
    pub fn admit_node(&mut self, link: LinkId, credential: NodeCredential) {
        if let Some(role @ LinkRole::Unauthenticated) = self.links.roles.get_mut(&link) {
            *role = LinkRole::Node;
            self.links.invitations.insert(link, credential);
            self.io.mark_authenticated(link, Some(credential.account));
        }
    }

    /// Closes the links and the tunnels of an invitation that `home` has revoked, and counts them.
    pub(crate) fn close_invitation_links(&mut self, home: HubId, id: InvitationId) -> usize {
        let revoked = self.links.list_credentials().filter(|(_, owner)| *owner == (home, Some(id)));
        let links = Vec::from_iter(revoked.map(|(link, _)| link));
        links.iter().for_each(|&link| self.close_link(link));
        links.len()
    }

    /// Closes `link`. No component sees a further frame from it.
    pub fn close_link(&mut self, link: LinkId) {
        self.io.close(link);
        self.remove_link(link);
    }

    pub(crate) fn handle_link_opened(&mut self, link: LinkId, peer_key: Option<PublicKey>) {
        if let Some(&hub) = self.links.attempts.get(&link) {
            if self.links.peers[&hub].dialer.get_attempt_route(link).is_none() {
                return;
            }
            self.replace_outbound_link(hub, link);
        }
        let hello = Hello {
            process_id: self.process_id,
            federation_version: self.federation.version(),
            sent_at: self.io.now.wall,
            capabilities: self.config.capabilities,
        };
        self.io.send_early(link, hello);
        let peer_hub =
            peer_key.map(HubId::from).filter(|&hub| self.federation.get_hub(hub).is_some());
        let inbound_role = peer_hub.map_or(LinkRole::Unauthenticated, LinkRole::InboundHub);
        let role = *self.links.roles.entry(link).or_insert(inbound_role);
        if role != LinkRole::Unauthenticated {
            self.io.mark_authenticated(link, None);
        }
        // A busy hub has links to most others, and their keepalives would cost more than its traffic.
        let is_passive = match role {
            LinkRole::InboundHub(_) => true,
            LinkRole::OutboundHub(hub) => !self.links.peers[&hub].is_persistent,
            LinkRole::Unauthenticated | LinkRole::Node => false,
        };
        if is_passive {
            // A transit hub closes a tunnel that is idle for longer than a passive link.
            let is_tunnel = matches!(role, LinkRole::OutboundHub(hub)
                if self.links.peers[&hub].dialer.route() != Some(Route::Direct));
            let is_sparse = self.federation.hubs().len() > MAX_DENSE_HUB_COUNT && !is_tunnel;
            self.io
                .set_liveness(link, if is_sparse { Liveness::Sparse } else { Liveness::Passive });
        }
        let LinkRole::OutboundHub(hub) = role else { return };
        let peer = &mut self.links.peers[&hub];
        if peer.pending_bytes > MAX_PENDING_BYTES {
            return self.close_link(link);
        }
        (peer.state, peer.opened_at) = (DialState::Connected(link), self.io.now.monotonic);
        (peer.pending_bytes, peer.dial_error, peer.probed_at) = (0, None, None);
        for frame in std::mem::take(&mut peer.pending_frames) {
            self.io.send(link, frame);
        }
        self.links.timers.set((hub, Timer::State), self.io.now.monotonic + IDLE_TIMEOUT);
        self.emit(Event::PeerConnected { hub });
    }

    pub(crate) fn handle_hello(&mut self, link: LinkId, hello: Hello) {
        let Some(role @ (LinkRole::InboundHub(hub) | LinkRole::OutboundHub(hub))) =
            self.links.get_role(link)
        else {
            return;
        };
        let peer = self.links.peers.entry(hub).or_default();
        peer.backoff.reset();
        peer.capabilities = hello.capabilities;
        peer.clock_offset_ms = hello.sent_at.0.checked_signed_diff(self.io.now.wall.0);
        if peer.state == DialState::Connected(link) {
            peer.connected_process = Some(hello.process_id);
        }
        // After a power failure the former process's link stays open until it times out.
        if let DialState::Connected(outbound) = peer.state
            && peer.connected_process.is_some_and(|id| id != hello.process_id)
        {
            self.close_link(outbound);
        }
        if self.links.peers[&hub].state == DialState::Backoff {
            self.links.timers.set((hub, Timer::State), self.io.now.monotonic);
        }
        self.update_dialer(hub, |dialer, io, _| dialer.reset_backoff(io));
        let is_inbound = role == LinkRole::InboundHub(hub);
        // Mail usually follows a dial, and its receipt or reply needs the other direction.
        if is_inbound {
            self.connect_to_hub(hub);
        }
        self.record_warm_up_hello(hub, is_inbound);
        self.emit(Event::PeerIdentified { hub, process_id: hello.process_id, link });
    }

    /// A peer that rejects a link, for example from a hub that it no longer lists, will reject the
    /// next one too. Its hello must not keep the redial delay at the minimum.
    pub(crate) fn handle_link_error(&mut self, link: LinkId, error: LinkError) {
        if let Some(LinkRole::OutboundHub(hub)) = self.links.get_role(link) {
            tracing::warn!(%hub, error = ?error.format_truncated(), "a peer rejected this hub's link");
            let backoff = &mut self.links.peers[&hub].backoff;
            while backoff.record_failure(MIN_REDIAL_DELAY..=MAX_REDIAL_DELAY) < MAX_REDIAL_DELAY {}
        }
    }

    pub(crate) fn handle_link_status(&mut self, link: LinkId, status: LinkStatus) {
        if let Some(LinkRole::OutboundHub(hub)) = self.links.get_role(link) {
            self.update_dialer(hub, |dialer, io, _| dialer.handle_status(io, status));
            if matches!(status, LinkStatus::Stalled | LinkStatus::StalledInTransfer) {
                self.emit(Event::PeerStalled { hub });
            } else {
                let peer = &mut self.links.peers[&hub];
                (peer.probed_at, peer.responded_at) = (None, self.io.now.monotonic);
            }
        }
    }

    pub(crate) fn handle_link_closed(&mut self, link: LinkId, reason: String, is_refused: bool) {
        self.links.tunnels.swap_remove(&link);
        self.remove_link(link);
        if let Some(hub) = self.links.attempts.swap_remove(&link)
            && self.links.peers[&hub].dialer.handle_attempt_failure(link, is_refused)
            && self.links.peers[&hub].state == DialState::Dialing
        {
            let dial_error = &mut self.links.peers[&hub].dial_error;
            if dial_error.as_ref() != Some(&reason) {
                tracing::info!(
                    hub = self.federation.format_hub_name(hub),
                    reason,
                    "cannot dial a hub"
                );
                *dial_error = Some(reason);
            }
            self.start_backoff(hub);
        }
    }

    pub(crate) fn handle_link_timeouts(&mut self) {
        let now = self.io.now.monotonic;
        while let Some(key @ (hub, timer)) = self.links.timers.pop_due(now) {
            let is_fully_meshed = self.is_fully_meshed();
            let peer = &self.links.peers[&hub];
            let idle_at = peer.last_used_at + IDLE_TIMEOUT;
            match peer.state {
                _ if timer == Timer::Dialer => self.try_other_routes(hub),
                DialState::Backoff if peer.is_dial_requested || peer.is_persistent => {
                    self.dial_hub(hub)
                }
                // Only a working link has been lost so far.
                DialState::Backoff if is_fully_meshed && peer.backoff.failure_count() <= 1 => {
                    self.dial_hub(hub)
                }
                DialState::Backoff => {
                    self.links.peers[&hub].state = DialState::Idle;
                    self.links.timers.set(key, now + WARM_REDIAL_DELAY);
                }
                DialState::Idle if is_fully_meshed => self.dial_hub(hub),
                DialState::Connected(_) if peer.is_persistent => {}
                DialState::Connected(_) if now < idle_at => self.links.timers.set(key, idle_at),
                DialState::Connected(link) if self.has_excess_links() => self.close_link(link),
                DialState::Connected(_) => self.links.timers.set(key, now + IDLE_TIMEOUT),
                DialState::Idle | DialState::Dialing => {}
            }
        }
    }

    fn remove_link(&mut self, link: LinkId) {
        let Some(role) = self.links.roles.swap_remove(&link) else { return };
        self.links.invitations.swap_remove(&link);
        self.links.ticket_versions.swap_remove(&link);
        self.emit(Event::LinkClosed { link });
        if let LinkRole::OutboundHub(hub) = role {
            self.update_dialer(hub, |dialer, _, _| dialer.handle_link_loss());
            self.start_backoff(hub);
        }
    }

    fn start_backoff(&mut self, hub: HubId) {
        let peer = &mut self.links.peers[&hub];
        let delay =
            peer.backoff.record_failure_with_jitter(peer.compute_redial_delays(), &mut self.io.rng);
        // So a link that has lasted is dialed again at once, which shows whether the peer is down.
        let start =
            if peer.state == DialState::Dialing { self.io.now.monotonic } else { peer.opened_at };
        peer.state = DialState::Backoff;
        peer.connected_process = None;
        peer.pending_frames = Vec::new();
        peer.pending_bytes = 0;
        self.links.timers.set((hub, Timer::State), start + delay);
        self.emit(Event::PeerDisconnected { hub });
        self.end_warm_up_of(hub);
    }

    fn replace_outbound_link(&mut self, hub: HubId, link: LinkId) {
        if let Some(previous_link) = self.links.get_outbound_link(hub) {
            self.close_link(previous_link);
        }
        self.update_dialer(hub, |dialer, io, destination| {
            dialer.handle_link_opened(io, destination, link)
        });
        self.links.attempts.swap_remove(&link);
        self.links.roles.insert(link, LinkRole::OutboundHub(hub));
    }

    fn dial_hub(&mut self, hub: HubId) {
        let peer = &mut self.links.peers[&hub];
        if self.federation.get_hub(hub).is_none() {
            *peer = Peer { dialer: std::mem::take(&mut peer.dialer), ..Peer::default() };
            return;
        }
        (peer.state, peer.is_dial_requested) = (DialState::Dialing, false);
        let link = self.update_dialer(hub, Dialer::dial);
        self.links.attempts.extend(link.map(|link| (link, hub)));
    }

    fn try_other_routes(&mut self, hub: HubId) {
        let now = self.io.now.monotonic;
        if self.links.peers[&hub].dialer.is_sparse
            && !self.links.sparse_races.try_take(SPARSE_RACE_RATE, now, 1)
        {
            let deadline = now + self.io.rng.random_range(POSTPONED_RACE_DELAYS);
            return self.update_dialer(hub, |dialer, _, _| dialer.postpone_attempt(deadline));
        }
        let others = self.federation.hubs().iter().filter(|other| other.id != self.hub_id);
        let max_round_trip = self.links.get_round_trip(hub).map(|direct| direct + MAX_DETOUR);
        let rank_transit_hub = |other| {
            let round_trips = self.links.get_round_trip(other).zip(max_round_trip);
            let is_distant = round_trips.is_some_and(|(round_trip, limit)| round_trip > limit);
            // A passive link can have been broken for minutes.
            let is_unverified =
                self.links.peers.get(&other).is_some_and(|peer| peer.dialer.is_sparse);
            let penalty = u32::from(is_distant) + u32::from(is_unverified);
            (other, self.links.estimate_dial_cost(other).saturating_add(penalty))
        };
        let transit_hubs: Vec<_> = others.map(|other| rank_transit_hub(other.id)).collect();
        let links = self.update_dialer(hub, |dialer, io, destination| {
            dialer.handle_timeout(io, destination, transit_hubs)
        });
        self.links.attempts.extend(links.into_iter().map(|link| (link, hub)));
    }

    fn update_dialer<T>(
        &mut self,
        hub: HubId,
        update: impl FnOnce(&mut Dialer, &mut Io<Reply>, &Destination) -> T,
    ) -> T {
        let (federation, peer_addresses) = (&*self.federation, &self.config.peer_addresses);
        let Peer { dialer, is_persistent, .. } = &mut self.links.peers[&hub];
        dialer.is_sparse = federation.hubs().len() > MAX_DENSE_HUB_COUNT && !*is_persistent;
        let result =
            update(dialer, self.io, &Destination { hub, federation, peer_addresses, tickets: &[] });
        match dialer.next_timeout() {
            Some(deadline) => self.links.timers.set((hub, Timer::Dialer), deadline),
            None => self.links.timers.cancel(&(hub, Timer::Dialer)),
        }
        result
    }
}
