//! Mailboxes and forwarding.
//!
//! A message is acknowledged only once it is durable here or at the next hop. While the next hop
//! keeps up, the relay forwards the envelope from memory and passes the next hop's answer back
//! (cut-through), with no write. If the next hop is absent, slow or refuses for now, the envelope
//! goes to the [`backlog`] and is acknowledged after that commit.

mod admission;
mod backlog;
mod barriers;
mod delivery;
pub(crate) mod migrations;
mod probes;
mod queue;
mod quota;
mod removed_hubs;
mod replies;
mod restarts;
mod routes;
mod scheduler;
mod transfers;
mod transmitter;
mod turns;

use std::collections::VecDeque;

use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::relay::{CUT_THROUGH_TIMEOUT, RelayFrame, TransferAnswer};
use zoweave_protocol::{AgentId, EnvelopeKind, HubId, Instant};
use zoweave_runtime::flow_control::{AckQueue, Unanswered};
use zoweave_runtime::{LinkId, Timers};

use self::backlog::{EnvelopeSummary, Position};
use self::barriers::Barriers;
use self::queue::{Destination, QueueId};
pub use self::quota::{BacklogUsage, Usage};
use self::removed_hubs::RemovedHubs;
use self::replies::Replies;
use self::restarts::RestartNotifier;
pub(crate) use self::routes::Routes;
use self::routes::list_served_groups;
use self::scheduler::Scheduler;
use self::transmitter::{InFlight, Origin, Transmitter};
use crate::links::LinkRole;
use crate::{Context, Event};

/// Covers the windows of several links, in at most 12 MiB.
const SUMMARY_CACHE_CAPACITY: usize = 32_768;

/// Totals since the process started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RelayCounters {
    pub received_count: u64,
    pub received_bytes: u64,
    /// Envelopes that the next hop acknowledged.
    pub forwarded_count: u64,
    /// Envelopes that were written to the backlog.
    pub stored_count: u64,
    pub refused_count: u64,
    pub expired_count: u64,
}

pub(crate) struct Relay {
    scheduler: Scheduler,
    transmitter: Transmitter,
    /// The answers that depend on no write of this hub.
    early_acks: AckQueue,
    durable_acks: AckQueue,
    replies: Replies,
    barriers: Barriers,
    removed_hubs: RemovedHubs,
    restarts: RestartNotifier,
    next_position: Position,
    /// The link on which each mailbox delivers. Only [`Event::AgentAttached`] replaces it, because a
    /// delivery on the new link can precede that event.
    delivery_links: HashMap<AgentId, LinkId>,
    /// Stored envelopes that the next hop has answered. One frame can answer thousands.
    answered_envelopes: VecDeque<(QueueId, Position, TransferAnswer)>,
    /// Saves the deletion of a transmitted envelope a read. Whatever moves or deletes a row removes its entry.
    transmitted_summaries: Cache<(QueueId, Position), EnvelopeSummary>,
    /// Queues that lost an envelope in this step, and may now be empty.
    shrunk_queues: HashSet<QueueId>,
    /// By group, the stored receipts whose answer it was probably only deferring when its link closed.
    probably_forwarded: HashMap<HubId, Vec<(QueueId, Position)>>,
    /// By group, when a primary that has not accepted a dial is suspected.
    dial_deadlines: Timers<HubId>,
    unlogged_expiry_count: usize,
    next_expiry_check: Instant,
    pub counters: RelayCounters,
}

impl Relay {
    pub fn start(context: &mut Context) -> Self {
        context.io.budget.mark_urgent(delivery::TRANSMISSION);
        // An envelope that is deleted before the next checkpoint is never written again.
        context.io.budget.mark_urgent(delivery::DELETION);
        let store = &context.io.store;
        let mut scheduler = Scheduler::default();
        for (queue, first) in backlog::list_queues(store) {
            scheduler.add_queue(queue, None, &first);
            scheduler.schedule_from(queue, 0);
        }
        Self {
            scheduler,
            transmitter: Transmitter::default(),
            early_acks: AckQueue::default(),
            durable_acks: AckQueue::default(),
            replies: Replies::default(),
            barriers: Barriers::default(),
            removed_hubs: RemovedHubs::default(),
            restarts: RestartNotifier::default(),
            next_position: backlog::read_next_position(store),
            delivery_links: HashMap::default(),
            answered_envelopes: VecDeque::new(),
            transmitted_summaries: Cache::new(SUMMARY_CACHE_CAPACITY),
            shrunk_queues: HashSet::default(),
            probably_forwarded: HashMap::default(),
            dial_deadlines: Timers::new(),
            unlogged_expiry_count: 0,
            next_expiry_check: context.io.now.monotonic,
            counters: RelayCounters::default(),
        }
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        link: LinkId,
        frame: RelayFrame,
    ) {
        let Some(role) = context.links.get_role(link) else { return };
        match (frame, role) {
            (
                RelayFrame::Transfer(transfers) | RelayFrame::BackgroundTransfer(transfers),
                LinkRole::Node | LinkRole::InboundHub(_) | LinkRole::OutboundHub(_),
            ) => {
                for transfer in transfers {
                    self.receive_transfer(context, routes, (link, role), transfer);
                }
            }
            (
                RelayFrame::Acknowledge(acks),
                LinkRole::Node | LinkRole::InboundHub(_) | LinkRole::OutboundHub(_),
            ) => {
                self.handle_acks(context, (link, role), acks);
            }
            (RelayFrame::Probe(probes), LinkRole::Node | LinkRole::InboundHub(_)) => {
                for probe in probes {
                    self.receive_probe(context, routes, (link, role), probe);
                }
            }
            (RelayFrame::MailboxBarrier(stream), LinkRole::Node) => {
                self.add_barrier(context.io.now.monotonic, routes, link, stream);
            }
            (RelayFrame::GrantCredit(stream), LinkRole::Node) => {
                let mailbox = Destination::Mailbox(stream.recipient);
                let queue = QueueId::new(mailbox, stream, EnvelopeKind::Message);
                self.scheduler.grant_credit(link, queue);
            }
            (RelayFrame::WatchHub { hub, known_process }, LinkRole::InboundHub(watcher)) => {
                self.restarts.add_watcher(context, hub, watcher, known_process);
            }
            (
                RelayFrame::Watchers(hubs),
                LinkRole::InboundHub(peer) | LinkRole::OutboundHub(peer),
            ) => {
                restarts::dial_watchers(context, peer, &hubs);
            }
            _ => context.reject_frame(link, "Relay"),
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: &Event) {
        match *event {
            Event::AgentAttached { agent, link } => {
                let destination = Destination::Mailbox(agent);
                // The former link can stay open for long, for example if its process is paused.
                if let Some(delivery_link) = self.delivery_links.get_mut(&agent)
                    && *delivery_link != link
                {
                    let former_link = std::mem::replace(delivery_link, link);
                    for entry in self
                        .transmitter
                        .remove_transfers(former_link, |queue| queue.destination == destination)
                    {
                        self.return_to_backlog(context, entry.state);
                    }
                }
                self.scheduler.wake_queues(destination.queue_range());
            }
            Event::PeerIdentified { hub, process_id, link } => {
                let has_restarted = self.restarts.handle_hello(context, hub, process_id, link);
                for home in list_served_groups(context, hub) {
                    if has_restarted {
                        self.report_lost_mailboxes(context, home);
                    }
                    self.probably_forwarded.swap_remove(&home);
                }
            }
            Event::LogExtended { agent, ref events, .. }
                if events.iter().any(|event| event.previous_hub().is_some()) =>
            {
                self.scheduler.wake_queues(Destination::Mailbox(agent).queue_range())
            }
            Event::PrimaryChanged { home } => self.handle_primary_change(context, home),
            Event::PeerConnected { hub } => self.wake_peer_queues(context, hub),
            Event::PeerDisconnected { hub } => {
                self.restarts.handle_disconnect(context, hub);
                // Looking for the link of a waiting queue requests the next dial.
                self.wake_peer_queues(context, hub);
            }
            Event::PeerAwaited { hub } if context.links.is_in_backoff(hub) => {
                self.restarts.watch_hub(context, hub);
            }
            // Only after its catch-up does the hub know whom to tell of each waiting mailbox.
            Event::BroadcastSynchronized | Event::WitnessCurrent | Event::WitnessResumed { .. } => {
                self.scheduler.wake_queues(..)
            }
            // The hub may have left a group whose mailboxes it holds.
            Event::FederationChanged => self.scheduler.wake_queues(..),
            Event::LinkClosed { link } => self.handle_closed_link(context, link),
            _ => {}
        }
    }

    pub fn flush(&mut self, context: &mut Context, routes: &mut Routes) {
        self.handle_timed_out_transfers(context);
        self.delete_answered(context, routes);
        self.delete_expired(context);
        self.scan_removed_hubs(context);
        self.transmit_backlog(context, routes);
        self.answer_barriers(context);
        for queue in self.shrunk_queues.drain(..) {
            match self.scheduler.read_queue(&context.io.store, queue, 0, 1).first() {
                Some((_, first)) => self.scheduler.record_first_envelope(queue, first),
                None => self.scheduler.remove_queue(queue),
            }
        }
        self.transmitter.list_active_links().for_each(|link| self.early_acks.release_answers(link));
        self.transmitter.flush(context.io);
        let now = context.io.now.monotonic;
        while let Some((link, frame)) = self.early_acks.pop_due(now) {
            context.io.send_early(link, EarlyFrame::new(frame));
        }
        while let Some((link, frame)) = self.durable_acks.pop_due(now) {
            context.io.send(link, frame);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let deadlines = [
            (!self.scheduler.is_empty()).then_some(self.next_expiry_check),
            self.barriers.next_deadline(),
            self.removed_hubs.next_batch_time,
            self.dial_deadlines.next(),
            self.scheduler.next_deadline(),
            self.transmitter.next_deadline(),
            self.early_acks.next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn handle_closed_link(&mut self, context: &mut Context, link: LinkId) {
        self.restarts.remove_link(link);
        self.scheduler.remove_link(link);
        for entry in self.transmitter.remove_link(link) {
            self.return_unanswered(context, entry);
        }
    }

    fn return_unanswered(&mut self, context: &mut Context, entry: Unanswered<InFlight>) {
        let InFlight { queue, origin } = &entry.state;
        if let (Destination::Peer(home), Origin::CutThrough(arrival)) = (queue.destination, origin)
            && arrival.is_receipt()
            && entry.sent_at + CUT_THROUGH_TIMEOUT < context.io.now.monotonic
        {
            self.probably_forwarded.entry(home).or_default().push((*queue, arrival.position));
        }
        self.return_to_backlog(context, entry.state);
    }

    fn wake_peer_queues(&mut self, context: &Context, peer: HubId) {
        for home in list_served_groups(context, peer) {
            self.scheduler.wake_queues(Destination::Peer(home).queue_range());
        }
    }

    /// Does nothing if the envelope has already expired or been replaced.
    fn delete_envelope(&mut self, context: &mut Context, queue: QueueId, position: Position) {
        self.shrunk_queues.insert(queue);
        let store = &mut context.io.store;
        let summary = self.transmitted_summaries.remove(&(queue, position));
        if let Some(summary) = summary.or_else(|| backlog::read_summary(store, queue, position)) {
            backlog::remove_envelope(store, (queue, position), &summary);
            self.scheduler.record_deletion(queue);
        }
    }
}
