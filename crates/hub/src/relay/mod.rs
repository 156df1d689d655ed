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
mod transmitter;

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::relay::{Refusal, RelayFrame, Transfer};
use zoweave_protocol::{AgentId, Envelope, Instant};
use zoweave_runtime::LinkId;

use self::acknowledger::Acknowledger;
use self::admission::{LinkOrder, check_envelope};
use self::backlog::{Backlog, EnvelopeSummary, Position};
pub(crate) use self::delivery::Routes;
use self::queue::{Destination, QueueId};
pub use self::quota::{BacklogUsage, Quotas, Usage};
pub(crate) use self::quota::{list_mailbox_usage, read_mailbox_usage};
use self::restarts::RestartNotifier;
use self::scheduler::Scheduler;
use self::transmitter::{CutThrough, InFlight, TransferId, Transmitter};
use crate::links::LinkRole;
use crate::{Context, Event};

/// A node that refused an envelope says when to resume. These delays cover a signal that crossed
/// with the refusal.
const INBOX_FULL_RETRY_DELAY: Duration = Duration::from_secs(2);
const NOT_ATTACHED_RETRY_DELAY: Duration = Duration::from_millis(100);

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

/// What this process has done with an envelope that it is about to store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Received {
        redelivered: bool,
    },
    /// Transmitted, and still awaiting the answer.
    InTransit,
    /// Transmitted, and to be transmitted again.
    Returned,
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
            (RelayFrame::Transfer(transfers), LinkRole::Node | LinkRole::InboundHub(_)) => {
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
                        self.handle_ack(context, routes, in_flight, ack.result);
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
            Event::HubRestarted { hub, process_id } => {
                self.restarts.handle_process(context.io, hub, process_id);
                self.scheduler.wake_destination(Destination::Peer(hub));
            }
            // Looking for the link of a waiting queue requests the next dial.
            Event::PeerDisconnected { hub } => {
                self.scheduler.wake_destination(Destination::Peer(hub))
            }
            // Only after its catch-up does the hub know whom to tell of each waiting mailbox.
            Event::BroadcastSynchronized | Event::WitnessCurrent => self.scheduler.wake_all(),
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
        while let Some((queue, position, cut_through)) =
            self.transmitter.pop_timed_out(context.io.now.monotonic)
        {
            let CutThrough { source, envelope, .. } = cut_through;
            self.store_and_acknowledge(
                context,
                source,
                (queue, position),
                &envelope,
                Progress::InTransit,
            );
        }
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

    fn receive_transfer(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        (link, role): (LinkId, LinkRole),
        transfer: Transfer,
    ) {
        let Transfer { tag, redelivered, envelope } = transfer;
        let source = TransferId { link, tag };
        self.counters.received_count += 1;
        self.counters.received_bytes += envelope.size_bytes() as u64;
        if let Err(refusal) = check_envelope(context, routes.sessions, (link, role), &envelope) {
            return self.refuse_transfer(source, refusal);
        }
        let (queue, position) =
            (QueueId::new(&envelope.header, context.hub_id), self.next_position);
        self.next_position += 1;
        if let Destination::Peer(hub) = queue.destination {
            self.restarts.record_sender(hub, link);
        }
        match routes.find_link(context, queue.destination) {
            Some(next_link)
                if self.transmitter.can_cut_through(context.links, next_link)
                    && self
                        .transmitter
                        .check_responsiveness(next_link, context.io.now.monotonic)
                    && !self.scheduler.has_untransmitted(queue) =>
            {
                self.prepare_delivery(context, routes, next_link, &envelope);
                let cut_through = CutThrough {
                    source,
                    envelope: envelope.clone(),
                    received_at: context.io.now.monotonic,
                };
                self.transmitter.send_envelope(
                    next_link,
                    (queue, position),
                    envelope,
                    redelivered,
                    Some(cut_through),
                );
            }
            None if routes.is_unknown(context, queue.destination) => {
                self.refuse_transfer(source, Refusal::UnknownRecipient)
            }
            _ => self.store_and_acknowledge(
                context,
                source,
                (queue, position),
                &envelope,
                Progress::Received { redelivered },
            ),
        }
    }

    fn handle_ack(
        &mut self,
        context: &mut Context,
        routes: &Routes,
        in_flight: InFlight,
        result: Result<(), Refusal>,
    ) {
        let retry_delay = match result {
            Err(Refusal::InboxFull | Refusal::DiskFull) => Some(INBOX_FULL_RETRY_DELAY),
            Err(Refusal::RecipientNotAttached) => Some(NOT_ATTACHED_RETRY_DELAY),
            _ => None,
        };
        if let Some(delay) = retry_delay {
            self.scheduler.pause_queue(in_flight.queue, context.io.now.monotonic + delay);
            return self.return_to_backlog(context, in_flight);
        }
        self.scheduler.end_probe(in_flight.queue);
        self.counters.forwarded_count += u64::from(result.is_ok());
        if let Some(cut_through) = in_flight.cut_through {
            let latency = context.io.now.monotonic.duration_since(cut_through.received_at);
            context.measurements.timing.relay_latency.record_duration(latency);
            let CutThrough { source, envelope, .. } = *cut_through;
            if result.is_ok() && context.links.get_role(source.link) == Some(LinkRole::Node) {
                let now = context.io.now.monotonic;
                return self.acknowledger.defer_acknowledgement(now, source, envelope.size_bytes());
            }
            return self.acknowledger.acknowledge_early(source, result);
        }
        if let Some(EnvelopeSummary { key, .. }) =
            self.delete_envelope(context, in_flight.queue, in_flight.position)
            && let Err(refusal) = result
            && let Some(sender_link) = routes.sessions.get_attached_link(key.sender)
        {
            context.io.send_early(sender_link, RelayFrame::Bounced { key, refusal });
        }
    }

    /// Arranges for an unanswered or refused transfer to be transmitted again.
    fn return_to_backlog(
        &mut self,
        context: &mut Context,
        InFlight { queue, position, cut_through, .. }: InFlight,
    ) {
        match cut_through.as_deref() {
            Some(CutThrough { source, envelope, .. }) => {
                self.store_and_acknowledge(
                    context,
                    *source,
                    (queue, position),
                    envelope,
                    Progress::Returned,
                );
            }
            None if self.scheduler.contains_queue(queue) => {
                self.scheduler.schedule_from(queue, position)
            }
            None => {}
        }
    }

    /// Stores `envelope` as the only copy in its queue.
    fn store_and_acknowledge(
        &mut self,
        context: &mut Context,
        source: TransferId,
        (queue, mut position): (QueueId, Position),
        envelope: &Envelope,
        progress: Progress,
    ) {
        if context.io.is_disk_full {
            return self.refuse_transfer(source, Refusal::DiskFull);
        }
        let store = &mut context.io.store;
        let is_clear = progress == Progress::Received { redelivered: false };
        let invitation = context.links.get_invitation(source.link);
        let mut summary =
            EnvelopeSummary::new(envelope, invitation, is_clear.then_some(context.process_id));
        let copy = self
            .scheduler
            .contains_queue(queue)
            .then(|| Backlog::find_copy(store, queue, &summary))
            .flatten();
        match copy {
            Some((later_position, _)) if later_position > position => {
                return self.acknowledger.acknowledge_after_sync(source);
            }
            // A copy that was transmitted may be acknowledged at any moment, so its position
            // cannot be reused.
            Some((earlier_position, earlier))
                if matches!(progress, Progress::Received { .. })
                    && !self.scheduler.was_transmitted(queue, earlier_position) =>
            {
                (position, summary.clear_for) = (earlier_position, earlier.clear_for);
            }
            Some(_) => summary.clear_for = None,
            None => {}
        }
        if let Err(refusal) = self.backlog.insert(
            store,
            (queue, position),
            &summary,
            envelope,
            copy,
            context.io.usable_disk_bytes,
        ) {
            return self.refuse_transfer(source, refusal);
        }
        if !matches!(progress, Progress::Received { .. }) {
            self.scheduler.mark_transmitted(queue, position);
        }
        if progress != Progress::InTransit {
            self.scheduler.schedule_from(queue, position);
        }
        self.counters.stored_count += 1;
        self.acknowledger.acknowledge_after_sync(source);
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

    fn refuse_transfer(&mut self, source: TransferId, refusal: Refusal) {
        self.counters.refused_count += 1;
        self.acknowledger.acknowledge_early(source, Err(refusal));
    }
}
