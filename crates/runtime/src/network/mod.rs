//! TLS links with three lanes and bounded queues. Each link is one task.
//!
//! The first links run on the machine's thread, where a frame needs no thread wake-up. Further
//! links run on a thread pool that only a process with many links ever starts.

mod buffer_limits;
pub mod chunk;
mod client;
mod connection;
mod connector;
mod error;
mod handshake;
mod listener;
mod liveness;
mod queue;
mod tls;
mod tunnel;

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use tokio::sync::watch;
use tokio::task::AbortHandle;
use zoweave_protocol::codec::compute_encoded_size;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::limits::{MAX_FRAME_BYTES, TARGET_BATCH_BYTES};
use zoweave_protocol::{Frame, HubId, InvitationId, PublicKey, SigningKey};

pub(crate) use self::buffer_limits::MAX_INVITATION_BUFFER_BYTES;
pub use self::client::{ClientLink, LinkClosed, ReplyError};
use self::error::ConnectionError;
use self::handshake::Origin;
pub(crate) use self::listener::LinkListener;
pub use self::listener::bind_listener;
pub use self::liveness::{KEEPALIVE_INTERVAL, KeepaliveSchedule, STALL_MARGIN};
use self::queue::{EventQueue, LinkEvent, LinkEventKind, Priority, SharedLink};
use self::tunnel::{ByteLimiter, Forwarding};
use crate::descriptors::DescriptorBudget;
use crate::machine::{Liveness, Transit};
use crate::token_bucket::Rate;
use crate::{Input, LinkId};

/// The frame size limit of an accepted link until the machine marks it as authenticated. It fits
/// one batch of key events, and a federation file of 1,000 hubs with six former groups each. Anyone
/// may show those to a hub.
pub const MAX_UNAUTHENTICATED_FRAME_BYTES: usize = 8 * TARGET_BATCH_BYTES;

/// A link is dropped when a frame is sent while this much is queued. Machines limit what they have
/// in flight to less, so only a peer that does not read reaches it.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const MAX_UNAUTHENTICATED_QUEUED_BYTES: usize = 8 << 20;
/// Counts unfinished handshakes too. It is twice the 8,000 links that reconnect to a restored hub.
const MAX_UNAUTHENTICATED_LINKS: usize = 16_384;
/// Covers a hub's peers and nodes in a federation of 40 hubs.
const MAX_INLINE_LINKS: usize = 160;
/// Covers a hub's links with 1,000 others. They open one by one and carry single frames, for which
/// two thread wake-ups would cost more than the rest of the work.
const MAX_INLINE_HUB_LINKS: usize = 2160;
/// With this many handshakes under way, as when nodes reconnect to a restored hub, they need all cores.
const MIN_BURST_LINKS: usize = 16;

static LINK_POOL: LazyLock<std::io::Result<tokio::runtime::Runtime>> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().thread_name("link-worker").enable_all().build()
});

/// The links of one machine. Dropping it aborts those that are not closing.
pub(crate) struct Network {
    client_key: Option<SigningKey>,
    /// A link stays here until its `LinkClosed` input is taken.
    links: HashMap<LinkId, Link>,
    unauthenticated_links: BTreeSet<LinkId>,
    max_unauthenticated_links: usize,
    /// Counts the closing links too.
    max_links: usize,
    /// An aborted task keeps its descriptor until its thread next runs it.
    evicted_tasks: Vec<AbortHandle>,
    /// The last unauthenticated links that closed. Their tasks may still wait for their peers.
    closing_tasks: VecDeque<AbortHandle>,
    tunnel_limiters: HashMap<HubId, Arc<ByteLimiter>>,
    events: Arc<EventQueue>,
    /// The links and costs of the events that the current step handles, and which are bulk events.
    taken_events: Vec<(Arc<SharedLink>, usize, bool)>,
    /// Every link task holds a receiver.
    task_tracker: watch::Sender<()>,
}

struct Link {
    shared: Arc<SharedLink>,
    task: AbortHandle,
    /// Set once this side ended the link. Frames in both directions are then discarded.
    is_closed: bool,
    invitation: Option<InvitationId>,
}

impl Network {
    pub fn new(client_key: Option<SigningKey>, budget: DescriptorBudget) -> Self {
        // The rest is for the evicted links.
        let max_links = budget.link_count - budget.link_count.div_ceil(16);
        Self {
            client_key,
            links: HashMap::default(),
            unauthenticated_links: BTreeSet::new(),
            max_unauthenticated_links: MAX_UNAUTHENTICATED_LINKS.min(max_links),
            max_links,
            evicted_tasks: Vec::new(),
            closing_tasks: VecDeque::new(),
            tunnel_limiters: HashMap::default(),
            events: Arc::default(),
            taken_events: Vec::new(),
            task_tracker: watch::Sender::new(()),
        }
    }

    pub fn dial(
        &mut self,
        link: LinkId,
        address: String,
        server_key: PublicKey,
        transit: Option<Box<Transit>>,
    ) {
        let client_key = self.client_key.clone();
        self.spawn_link(link, Origin::Dialed { address, server_key, client_key, transit });
        self.limit_node_links(link);
        self.enforce_link_limit(link);
    }

    pub fn forward(&mut self, link: LinkId, address: String, account: HubId, rate: Rate) {
        let Some(Link { shared, .. }) = self.links.get(&link) else { return };
        let limiter =
            self.tunnel_limiters.entry(account).or_insert_with(|| ByteLimiter::new(rate).into());
        shared.lock().forwarding = Some(Forwarding {
            address,
            limiter: limiter.clone(),
            _registration: self.task_tracker.subscribe(),
        });
        shared.changed.notify_one();
        self.enforce_link_limit(link);
    }

    /// Starts the handshake of an accepted connection. At the limit it evicts the oldest
    /// unauthenticated link, so that idle connections cannot lock out new ones.
    pub fn accept(&mut self, link: LinkId, origin: Origin) {
        self.spawn_link(link, origin);
        self.unauthenticated_links.insert(link);
        let limit = self.max_unauthenticated_links;
        if self.unauthenticated_links.len() > limit
            && let Some(&oldest) = self.unauthenticated_links.first()
        {
            self.evict_link(oldest, &ConnectionError::TooManyUnauthenticatedLinks { limit });
        } else {
            self.enforce_link_limit(link);
        }
    }

    /// Returns how many connections can be accepted now without running out of descriptors.
    pub fn compute_accept_capacity(&mut self) -> usize {
        self.evicted_tasks.retain(|task| !task.is_finished());
        self.max_ending_task_count().saturating_sub(self.evicted_tasks.len())
    }

    pub fn mark_authenticated(&mut self, link: LinkId, invitation: Option<InvitationId>) {
        self.unauthenticated_links.remove(&link);
        if let Some(entry) = self.links.get_mut(&link) {
            entry.shared.lock().is_authenticated = true;
            entry.shared.lock().invitation = invitation;
            entry.invitation = invitation;
            self.limit_node_links(link);
        }
    }

    pub fn set_liveness(&mut self, link: LinkId, liveness: Liveness) {
        if let Some(Link { shared, .. }) = self.links.get(&link) {
            shared.lock().liveness = liveness;
            shared.changed.notify_one();
        }
    }

    pub fn probe_link(&mut self, link: LinkId) {
        if let Some(Link { shared, .. }) = self.links.get(&link) {
            shared.lock().is_probe_requested = true;
            shared.changed.notify_one();
        }
    }

    pub fn send(&mut self, link: LinkId, frame: Frame) {
        let Some(Link { shared, is_closed: false, .. }) = self.links.get(&link) else { return };
        if let Err(error) = enqueue_frame(shared, &self.events, frame) {
            self.abort(link, &error);
        }
    }

    /// Reports the link as closed at once. Its task still delivers the queued frames.
    pub fn close(&mut self, link: LinkId) {
        if let Some(Link { shared, .. }) = self.mark_closed(link, &ConnectionError::ClosedLocally) {
            shared.lock().is_closing = true;
            shared.changed.notify_one();
        }
    }

    /// Closes every link, and waits until their queued frames are delivered or time out.
    pub async fn close_all(&mut self) {
        for link in Vec::from_iter(self.links.keys().copied()) {
            self.close(link);
        }
        self.task_tracker.closed().await;
    }

    /// Ends every link without reporting it.
    pub fn abort_all(&mut self) {
        for (_, link) in self.links.drain(..).filter(|(_, link)| !link.is_closed) {
            link.task.abort();
        }
        self.unauthenticated_links.clear();
    }

    pub fn has_event(&self) -> bool {
        !self.events.is_empty()
    }

    pub async fn wait_for_event(&self) {
        self.events.wait_for_event().await;
    }

    /// Appends the link inputs of one step. Call [`Network::finish_step`] after handling them.
    pub fn take_inputs<C>(&mut self, inputs: &mut Vec<Input<C>>) {
        if self.events.take_buffer_check() {
            self.limit_unauthenticated_buffers();
        }
        for (LinkEvent { link, kind, cost }, is_bulk) in self.events.take_batch() {
            let Some(Link { shared, is_closed, .. }) = self.links.get(&link) else { continue };
            self.taken_events.push((shared.clone(), cost, is_bulk));
            inputs.push(match kind {
                LinkEventKind::Closed { reason, is_refused } => {
                    tracing::debug!(%link, reason, "link closed");
                    self.remove_link(link);
                    Input::LinkClosed { link, reason, is_refused }
                }
                _ if *is_closed => continue,
                LinkEventKind::Opened { peer_key, binding } => {
                    Input::LinkOpened { link, peer_key, binding }
                }
                LinkEventKind::Status(status) => Input::LinkStatus { link, status },
                LinkEventKind::Frame(frame) => Input::Frame { link, frame },
            });
        }
    }

    /// Lets the links whose inputs were handled read more.
    pub fn finish_step(&mut self) {
        for (shared, cost, is_bulk) in self.taken_events.drain(..) {
            let mut state = shared.lock();
            state.unhandled_bytes -= cost;
            state.unhandled_bulk_bytes -= if is_bulk { cost } else { 0 };
            if std::mem::take(&mut state.is_read_paused) {
                shared.changed.notify_one();
            }
        }
    }

    fn spawn_link(&mut self, link: LinkId, origin: Origin) {
        let shared = Arc::new(SharedLink::default());
        shared.lock().is_authenticated = matches!(origin, Origin::Dialed { .. });
        let (task_shared, events) = (shared.clone(), self.events.clone());
        let registration = self.task_tracker.subscribe();
        let future = async move {
            connection::run_link(link, origin, task_shared, events).await;
            drop(registration);
        };
        let is_gradual =
            self.client_key.is_some() && self.unauthenticated_links.len() < MIN_BURST_LINKS;
        let max_inline_links = if is_gradual { MAX_INLINE_HUB_LINKS } else { MAX_INLINE_LINKS };
        let task = if self.links.len() >= max_inline_links
            && let Ok(pool) = &*LINK_POOL
        {
            pool.spawn(future)
        } else {
            tokio::spawn(future)
        };
        self.links.insert(
            link,
            Link { shared, task: task.abort_handle(), is_closed: false, invitation: None },
        );
    }

    /// Keeps some links free for handshakes, since a peer hub is recognized only after its own. It
    /// evicts the newest link of the invitation that has the most: `new_link`, if that is a tie.
    fn limit_node_links(&mut self, new_link: LinkId) {
        let limit = self.max_links.saturating_sub((self.max_links / 256).max(2));
        if self.links.len() - self.unauthenticated_links.len() <= limit {
            return;
        }
        let (mut open_count, mut invitations) = (0, HashMap::<_, (usize, LinkId)>::default());
        for (&link, entry) in self.links.iter().filter(|(_, entry)| !entry.is_closed) {
            open_count += usize::from(!self.unauthenticated_links.contains(&link));
            if let Some(invitation) = entry.invitation {
                let (link_count, newest) = invitations.entry(invitation).or_insert((0, link));
                *link_count += 1;
                *newest = std::cmp::max_by_key(*newest, link, |&link| (link == new_link, link));
            }
        }
        let largest =
            invitations.into_values().max_by_key(|&(count, link)| (count, link == new_link));
        if let Some((_, link)) = largest.filter(|_| open_count > limit) {
            let error = ConnectionError::TooManyLinks { limit };
            tracing::warn!(%link, %error, "dropping a node's link");
            self.evict_link(link, &error);
        }
    }

    /// At the limit it evicts the oldest unauthenticated link, or else `new_link`.
    fn enforce_link_limit(&mut self, new_link: LinkId) {
        self.evicted_tasks.retain(|task| !task.is_finished());
        if self.task_tracker.receiver_count() > self.max_links + self.evicted_tasks.len() {
            let link = self.unauthenticated_links.first().copied().unwrap_or(new_link);
            self.evict_link(link, &ConnectionError::TooManyLinks { limit: self.max_links });
        }
    }

    fn remove_link(&mut self, link: LinkId) {
        let task = self.links.swap_remove(&link).map(|entry| entry.task);
        if self.unauthenticated_links.remove(&link) {
            self.closing_tasks.extend(task);
            if self.closing_tasks.len() > self.max_ending_task_count()
                && let Some(oldest) = self.closing_tasks.pop_front()
            {
                self.evict_task(oldest);
            }
        }
    }

    fn evict_link(&mut self, link: LinkId, error: &ConnectionError) {
        self.unauthenticated_links.remove(&link);
        self.mark_closed(link, error);
        self.evict_task(self.links[&link].task.clone());
    }

    fn evict_task(&mut self, task: AbortHandle) {
        task.abort();
        self.evicted_tasks.push(task);
    }

    /// Bounds `evicted_tasks` and `closing_tasks`, and so the accepts of one step: at most 1,024,
    /// which take a few milliseconds.
    fn max_ending_task_count(&self) -> usize {
        self.max_unauthenticated_links.div_ceil(16)
    }

    fn abort(&mut self, link: LinkId, error: &ConnectionError) {
        tracing::warn!(%link, %error, "dropping a link");
        if let Some(entry) = self.mark_closed(link, error) {
            entry.task.abort();
        }
    }

    fn mark_closed(&mut self, link: LinkId, error: &ConnectionError) -> Option<&Link> {
        let entry = self.links.get_mut(&link).filter(|entry| !entry.is_closed)?;
        entry.is_closed = true;
        let kind = LinkEventKind::Closed { reason: error.to_string(), is_refused: false };
        self.events.push(Priority::Control, LinkEvent { link, kind, cost: 0 });
        Some(entry)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.abort_all();
    }
}

fn enqueue_frame(
    shared: &SharedLink,
    events: &EventQueue,
    frame: Frame,
) -> Result<(), ConnectionError> {
    let size_bytes = compute_encoded_size(&frame);
    if size_bytes > MAX_FRAME_BYTES {
        return Err(ConnectionError::from_frame_size(size_bytes, MAX_FRAME_BYTES));
    }
    let mut state = shared.lock();
    let limit =
        if state.is_authenticated { MAX_QUEUED_BYTES } else { MAX_UNAUTHENTICATED_QUEUED_BYTES };
    if state.count_unsent_bytes() > limit {
        return Err(ConnectionError::SendQueueFull { limit });
    }
    if !state.is_authenticated {
        events.record_buffer_growth(size_bytes);
    }
    let is_first = state.unencoded_frames.is_empty();
    state.unencoded_frames.push((frame, size_bytes));
    state.unencoded_bytes += size_bytes;
    drop(state);
    if is_first {
        shared.changed.notify_one();
    }
    Ok(())
}
