//! Mailboxes and forwarding.
//!
//! An envelope is acknowledged only once it is durable here or at the next hop. While the next hop
//! keeps up, the relay forwards the envelope from memory and passes the next hop's answer back
//! (cut-through), with no write. If the next hop is absent, slow or refuses for now, the envelope
//! goes to the [`backlog`] and is acknowledged after that commit.

mod acknowledger;
mod admission;
mod backlog;
mod delivery;
mod queue;
mod quota;
mod restarts;
mod scheduler;
mod transfers;
mod transmitter;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::relay::RelayFrame;
use zoweave_protocol::{AgentId, Instant};
use zoweave_runtime::LinkId;

use self::acknowledger::Acknowledger;
use self::admission::LinkOrder;
use self::backlog::{Backlog, EnvelopeSummary, Position};
pub(crate) use self::delivery::Routes;
use self::queue::{Destination, QueueId};
pub use self::quota::{BacklogUsage, Quotas, Usage};
pub(crate) use self::quota::{list_mailbox_usage, read_mailbox_usage};
use self::restarts::RestartNotifier;
use self::scheduler::Scheduler;
use self::transmitter::{TransferId, Transmitter};
use crate::links::LinkRole;
use crate::{Context, Event};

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
    backlog: Backlog,
    scheduler: Scheduler,
    transmitter: Transmitter,
    acknowledger: Acknowledger,
    link_order: LinkOrder,
    restarts: RestartNotifier,
    next_position: Position,
    /// The link of each mailbox's latest delivery.
    delivery_links: HashMap<AgentId, LinkId>,
    /// Queues that lost an envelope in this step, and may now be empty.
    shrunk_queues: HashSet<QueueId>,
    /// Set if the last step ended with backlog work left.
    resume_at: Option<Instant>,
    next_expiry_check: Instant,
    pub counters: RelayCounters,
}

impl Relay {
    pub fn start(context: &mut Context) -> Self {
        let store = &context.io.store;
        let mut scheduler = Scheduler::default();
        Backlog::list_queues(store).for_each(|queue| scheduler.schedule_from(queue, 0));
        Self {
            backlog: Backlog::new(context.hub_id, context.config.quotas),
            scheduler,
            transmitter: Transmitter::default(),
            acknowledger: Acknowledger::default(),
            link_order: LinkOrder::default(),
            restarts: RestartNotifier::default(),
            next_position: Backlog::read_next_position(store),
            delivery_links: HashMap::default(),
            shrunk_queues: HashSet::default(),
            resume_at: None,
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
                LinkRole::Node | LinkRole::InboundHub(_),
            ) => {
                let is_superseded = matches!(role, LinkRole::InboundHub(peer) if self.link_order.record_read(peer, link))
                    && !mutation::is_removed(Rule::ClearCopyNeverFollowsAnother);
                if transfers.is_empty() {
                    self.acknowledger.answer_probe(link);
                }
                for mut transfer in transfers {
                    transfer.redelivered |= is_superseded;
                    self.receive_transfer(context, routes, (link, role), transfer);
                }
            }
            (RelayFrame::Acknowledge(acks), LinkRole::Node | LinkRole::OutboundHub(_)) => {
                self.transmitter.record_answer(link);
                let mut received_at = None;
                for ack in acks {
                    if let Some(in_flight) =
                        self.transmitter.remove_transfer(TransferId { link, tag: ack.tag })
                    {
                        received_at = received_at
                            .or(in_flight.cut_through.as_ref().map(|entry| entry.received_at));
                        self.handle_ack(context, routes, link, in_flight, ack);
                    }
                }
                if let (LinkRole::OutboundHub(peer), Some(received_at)) = (role, received_at) {
                    context.record_peer_lag(peer, received_at);
                }
            }
            (RelayFrame::ResumeDelivery { recipient }, LinkRole::Node) => {
                if routes.sessions.get_attached_link(recipient) == Some(link) {
                    self.scheduler.wake_destination(Destination::Mailbox(recipient));
                }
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
            _ => context.reject_link(
                link,
                format!("this relay frame is not allowed on a link with role {role:?}"),
            ),
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: &Event) {
        match *event {
            Event::AgentAttached { agent, link } => {
                let destination = Destination::Mailbox(agent);
                // The former link can stay open for long, for example if its process is paused.
                if let Some(former_link) =
                    self.delivery_links.get(&agent).copied().filter(|former| *former != link)
                {
                    for in_flight in self
                        .transmitter
                        .remove_transfers(former_link, |queue| queue.destination == destination)
                    {
                        self.return_to_backlog(context, in_flight);
                    }
                }
                self.scheduler.wake_destination(destination);
            }
            Event::PeerIdentified { hub, process_id, link } => {
                self.restarts.handle_hello(context, hub, process_id, link);
            }
            Event::PeerConnected { hub } => self.scheduler.wake_destination(Destination::Peer(hub)),
            Event::PeerDisconnected { hub } => {
                self.restarts.handle_disconnect(context, hub);
                // Looking for the link of a waiting queue requests the next dial.
                self.scheduler.wake_destination(Destination::Peer(hub));
            }
            Event::PeerAwaited { hub } if context.links.is_in_backoff(hub) => {
                self.restarts.watch_hub(context, hub);
            }
            // Only after its catch-up does the hub know whom to tell of each waiting mailbox.
            Event::BroadcastSynchronized | Event::WitnessCurrent | Event::WitnessResumed { .. } => {
                self.scheduler.wake_all()
            }
            Event::LinkClosed { link } => {
                self.restarts.remove_link(link);
                self.scheduler.remove_link(link);
                for in_flight in self.transmitter.remove_link(link) {
                    self.return_to_backlog(context, in_flight);
                }
            }
            _ => {}
        }
    }

    pub fn flush(&mut self, context: &mut Context, routes: &mut Routes) {
        self.store_timed_out_transfers(context);
        self.delete_expired(context);
        self.transmit_backlog(context, routes);
        for queue in self.shrunk_queues.drain(..) {
            if Backlog::read_queue(&context.io.store, queue, 0, 1).is_empty() {
                self.scheduler.remove_queue(queue);
            }
        }
        self.backlog.flush(&mut context.io.store);
        self.transmitter
            .list_active_links()
            .for_each(|link| self.acknowledger.release_deferred(link));
        self.transmitter.flush(context.io);
        self.acknowledger.flush(context.io);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let expiry_check = (!self.scheduler.is_empty()).then_some(self.next_expiry_check);
        [
            self.resume_at,
            expiry_check,
            self.scheduler.next_timeout(),
            self.transmitter.next_timeout(),
            self.acknowledger.next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    fn delete_envelope(
        &mut self,
        context: &mut Context,
        queue: QueueId,
        position: Position,
    ) -> Option<EnvelopeSummary> {
        self.shrunk_queues.insert(queue);
        self.backlog.remove(&mut context.io.store, queue, position)
    }
}
