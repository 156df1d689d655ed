//! Who is at the other end of each link, and dialing other hubs on demand.
//!
//! Delivery to another hub is best effort. A component that needs a reply sends its request again
//! after [`Event::PeerDisconnected`]; the request then waits for the next dial, so retries are
//! paced by this module's backoff. Any contact from the peer ends that backoff.

use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::{Hello, LinkError};
use zoweave_protocol::{Frame, HubId, Instant, InvitationId, ProcessId, PublicKey, codec};
use zoweave_runtime::machine::{LinkId, Liveness};
use zoweave_runtime::timers::Timers;

use crate::{Context, Event};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(50);
/// A restarted peer dials the hubs that have mail for it, so mail waits this long only after a partition.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(2);
/// Mail for a permanently failed hub waits for days. The delay for such a peer grows by this much
/// per failure, which makes it 3 s after a minute and 9 s after ten.
const OUTAGE_DELAY_STEP: Duration = Duration::from_millis(60);
const MAX_OUTAGE_DELAY: Duration = Duration::from_secs(30);
/// A rejected link counts as this many failures, which raise the delay to [`MAX_REDIAL_DELAY`].
const REJECTION_FAILURE_COUNT: u32 = 6;
/// A handshake costs as much CPU as about 100 envelopes, so a link outlives short gaps in traffic.
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);
/// Bounds the frames that wait for one dial. Beyond it the dial is reported as failed.
const MAX_PENDING_BYTES: usize = 32 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkRole {
    /// Anyone. It may query and show key logs.
    Stranger,
    /// A node that presented this hub's invitation.
    Node,
    /// A hub of the federation that dialed this one. It sends requests and envelopes.
    InboundHub(HubId),
    /// A hub that this one dialed. It sends replies.
    OutboundHub(HubId),
}

#[derive(Default)]
pub struct Links {
    roles: HashMap<LinkId, LinkRole>,
    invitations: HashMap<LinkId, InvitationId>,
    peers: HashMap<HubId, Peer>,
    /// For a connected peer, the next idle check. Otherwise the end of its backoff.
    timers: Timers<HubId>,
}

#[derive(Default)]
struct Peer {
    state: DialState,
    /// Frames that wait for the link to open.
    pending_frames: Vec<Frame>,
    pending_bytes: usize,
    is_dial_requested: bool,
    is_persistent: bool,
    failure_count: u32,
    last_used_at: Instant,
    /// From the hello on the outbound link.
    connected_process: Option<ProcessId>,
    /// The peer's clock minus this hub's at the last hello, network delay included.
    clock_offset_ms: Option<i64>,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum DialState {
    #[default]
    Idle,
    Dialing(LinkId),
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
    pub clock_offset_ms: Option<i64>,
}

impl Peer {
    fn compute_redial_delay(&self) -> Duration {
        let delay = (MIN_REDIAL_DELAY * (1 << self.failure_count.min(16))).min(MAX_REDIAL_DELAY);
        if self.is_persistent {
            return delay;
        }
        (OUTAGE_DELAY_STEP * self.failure_count).clamp(delay, MAX_OUTAGE_DELAY)
    }
}

impl Links {
    /// Returns `None` once the link is closed.
    pub fn get_role(&self, link: LinkId) -> Option<LinkRole> {
        self.roles.get(&link).copied()
    }

    /// Returns what the node on `link` presented, while that link is open.
    pub fn get_invitation(&self, link: LinkId) -> Option<InvitationId> {
        self.invitations.get(&link).copied()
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

    /// Ranks `hub` among alternatives: 0 if it is connected, and otherwise more for each failure.
    pub fn estimate_dial_cost(&self, hub: HubId) -> u32 {
        self.peers.get(&hub).map_or(1, |peer| match peer.state {
            DialState::Connected(_) => 0,
            _ => peer.failure_count.saturating_add(1),
        })
    }

    /// Lists the hubs that this process has dialed or heard from.
    pub fn list_peers(&self) -> impl Iterator<Item = PeerStatus> {
        self.peers.iter().map(|(&hub, peer)| PeerStatus {
            hub,
            is_connected: matches!(peer.state, DialState::Connected(_)),
            failure_count: peer.failure_count,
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
    pub fn send_early_to_hub(&mut self, hub: HubId, frame: impl Into<Frame>) {
        match self.connect_to_hub(hub) {
            Some(link) => self.io.send_early(link, frame),
            None => self.send_to_hub(hub, frame),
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
            DialState::Dialing(_) => {}
            DialState::Backoff => peer.is_dial_requested = true,
            DialState::Idle => self.dial_hub(hub),
        }
        None
    }

    /// Keeps a link to `hub` open from now on, and dials again whenever it closes.
    pub fn keep_hub_connected(&mut self, hub: HubId) {
        if let Some(link) = self.connect_to_hub(hub) {
            self.io.set_liveness(link, Liveness::Active);
        }
        if let Some(peer) = self.links.peers.get_mut(&hub) {
            peer.is_persistent = true;
        }
    }

    /// Records that the stranger on `link` has presented a valid invitation.
    pub fn admit_node(&mut self, link: LinkId, invitation: InvitationId) {
        if let Some(role @ LinkRole::Stranger) = self.links.roles.get_mut(&link) {
            *role = LinkRole::Node;
            self.links.invitations.insert(link, invitation);
            self.io.mark_authenticated(link, Some(invitation));
        }
    }

    /// Closes `link`. No component sees a further frame from it.
    pub fn close_link(&mut self, link: LinkId) {
        self.io.close(link);
        self.handle_link_closed(link);
    }

    pub(crate) fn handle_link_opened(&mut self, link: LinkId, peer_key: Option<PublicKey>) {
        let hello = Hello {
            process_id: self.process_id,
            federation_version: self.federation.version(),
            sent_at: self.io.now.wall,
        };
        self.io.send_early(link, hello);
        let peer_hub =
            peer_key.map(HubId::from).filter(|&hub| self.federation.get_hub(hub).is_some());
        let inbound_role = peer_hub.map_or(LinkRole::Stranger, LinkRole::InboundHub);
        let role = *self.links.roles.entry(link).or_insert(inbound_role);
        if role != LinkRole::Stranger {
            self.io.mark_authenticated(link, None);
        }
        // A busy hub has links to most others, and their keepalives would cost more than its traffic.
        let is_passive = match role {
            LinkRole::InboundHub(_) => true,
            LinkRole::OutboundHub(hub) => !self.links.peers[&hub].is_persistent,
            LinkRole::Stranger | LinkRole::Node => false,
        };
        if is_passive {
            self.io.set_liveness(link, Liveness::Passive);
        }
        let LinkRole::OutboundHub(hub) = role else { return };
        let peer = &mut self.links.peers[&hub];
        if peer.pending_bytes > MAX_PENDING_BYTES {
            return self.close_link(link);
        }
        peer.state = DialState::Connected(link);
        peer.pending_bytes = 0;
        for frame in std::mem::take(&mut peer.pending_frames) {
            self.io.send(link, frame);
        }
        self.links.timers.set(hub, self.io.now.monotonic + IDLE_TIMEOUT);
        self.emit(Event::PeerConnected { hub });
    }

    pub(crate) fn handle_hello(&mut self, link: LinkId, hello: Hello) {
        let Some(LinkRole::InboundHub(hub) | LinkRole::OutboundHub(hub)) =
            self.links.get_role(link)
        else {
            return;
        };
        let peer = self.links.peers.entry(hub).or_default();
        peer.failure_count = 0;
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
            self.links.timers.set(hub, self.io.now.monotonic);
        }
        self.emit(Event::PeerIdentified { hub, process_id: hello.process_id, link });
    }

    /// A peer that rejects a link, for example from a hub that it no longer lists, will reject the
    /// next one too. Its hello must not keep the redial delay at the minimum.
    pub(crate) fn handle_link_error(&mut self, link: LinkId, mut error: LinkError) {
        error.truncate_message();
        if let Some(LinkRole::OutboundHub(hub)) = self.links.get_role(link) {
            tracing::warn!(%hub, error = ?error.message, "a peer rejected this hub's link");
            self.links.peers[&hub].failure_count = REJECTION_FAILURE_COUNT;
        }
    }

    pub(crate) fn handle_link_closed(&mut self, link: LinkId) {
        let Some(role) = self.links.roles.swap_remove(&link) else { return };
        self.links.invitations.swap_remove(&link);
        self.emit(Event::LinkClosed { link });
        let LinkRole::OutboundHub(hub) = role else { return };
        let peer = &mut self.links.peers[&hub];
        let delay = peer.compute_redial_delay();
        peer.state = DialState::Backoff;
        peer.failure_count = peer.failure_count.saturating_add(1);
        peer.connected_process = None;
        peer.pending_frames = Vec::new();
        peer.pending_bytes = 0;
        self.links
            .timers
            .set(hub, self.io.now.monotonic + self.io.rng.random_range(delay / 2..=delay));
        self.emit(Event::PeerDisconnected { hub });
    }

    pub(crate) fn handle_link_timeouts(&mut self) {
        let now = self.io.now.monotonic;
        while let Some(hub) = self.links.timers.pop_due(now) {
            let peer = &mut self.links.peers[&hub];
            let idle_at = peer.last_used_at + IDLE_TIMEOUT;
            match peer.state {
                DialState::Backoff if peer.is_dial_requested || peer.is_persistent => {
                    self.dial_hub(hub)
                }
                DialState::Backoff => peer.state = DialState::Idle,
                DialState::Connected(_) if peer.is_persistent => {}
                DialState::Connected(link) if idle_at <= now => self.close_link(link),
                DialState::Connected(_) => self.links.timers.set(hub, idle_at),
                DialState::Idle | DialState::Dialing(_) => {}
            }
        }
    }

    fn dial_hub(&mut self, hub: HubId) {
        let peer = &mut self.links.peers[&hub];
        let Some(entry) = self.federation.get_hub(hub) else {
            *peer = Peer::default();
            return;
        };
        let address = entry.select_address(&self.config.peer_addresses);
        let link = self.io.dial(address, hub.public_key());
        peer.state = DialState::Dialing(link);
        peer.is_dial_requested = false;
        self.links.roles.insert(link, LinkRole::OutboundHub(hub));
    }
}
