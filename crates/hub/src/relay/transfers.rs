//! One transfer, from its arrival to the next hop's answer: forwarded from memory, or stored.

use std::time::Duration;

use zoweave_protocol::wire::relay::{Refusal, RelayFrame, Transfer, TransferAck};
use zoweave_protocol::{Envelope, EnvelopeKind};
use zoweave_runtime::LinkId;

use super::admission::check_envelope;
use super::backlog::{Backlog, EnvelopeSummary, Position};
use super::queue::{Destination, QueueId};
use super::transmitter::{CutThrough, InFlight, TransferId};
use super::{Relay, Routes};
use crate::Context;
use crate::links::LinkRole;

/// A node that refused an envelope says when to resume. These delays cover a signal that crossed
/// with the refusal.
const INBOX_FULL_RETRY_DELAY: Duration = Duration::from_secs(2);
const NOT_ATTACHED_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What this process has done with an envelope that it is about to store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Received {
        redelivered: bool,
        /// The next hop is connected and answers, but has not taken the earlier envelopes.
        is_congested: bool,
    },
    /// Transmitted, and still awaiting the answer.
    InTransit,
    /// Transmitted, and to be transmitted again.
    Returned,
}

impl Progress {
    fn is_congested(self) -> bool {
        matches!(self, Self::Received { is_congested: true, .. } | Self::InTransit)
    }
}

impl Relay {
    pub(super) fn receive_transfer(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        (link, role): (LinkId, LinkRole),
        transfer: Transfer,
    ) {
        let Transfer { tag, redelivered, envelope } = transfer;
        let source = TransferId { link, tag };
        let now = context.io.now.monotonic;
        self.counters.received_count += 1;
        self.counters.received_bytes += envelope.size_bytes() as u64;
        if let Err(refusal) = check_envelope(context, routes.sessions, (link, role), &envelope) {
            return self.refuse_transfer(source, refusal);
        }
        let (queue, position) =
            (QueueId::new(&envelope.header, context.hub_id), self.next_position);
        self.next_position += 1;
        if let Destination::Peer(hub) = queue.destination {
            self.restarts.record_sender(hub, link, now);
            // A node resends only what is unfinished. The peer may hold it, or may be silently down.
            if redelivered && envelope.header.kind == EnvelopeKind::Message {
                self.restarts.watch_hub(context, hub);
            }
        }
        let next_link = routes.find_link(context, queue.destination);
        let is_responsive =
            next_link.is_some_and(|link| self.transmitter.check_responsiveness(link, now));
        match next_link {
            Some(next_link)
                if is_responsive && self.can_cut_through(context, queue, next_link, &envelope) =>
            {
                self.prepare_delivery(context, routes, next_link, &envelope);
                let cut_through =
                    CutThrough { source, envelope: envelope.clone(), received_at: now };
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
                Progress::Received { redelivered, is_congested: is_responsive },
            ),
        }
    }

    fn can_cut_through(
        &self,
        context: &Context,
        queue: QueueId,
        link: LinkId,
        envelope: &Envelope,
    ) -> bool {
        let has_backlog = self.scheduler.has_ready_queue(link);
        self.transmitter.can_cut_through(context.links, link, envelope, has_backlog)
            && !self.scheduler.has_untransmitted(queue)
    }

    pub(super) fn handle_ack(
        &mut self,
        context: &mut Context,
        routes: &Routes,
        link: LinkId,
        in_flight: InFlight,
        TransferAck { result, is_congested, .. }: TransferAck,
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
            let is_congested =
                is_congested || self.transmitter.is_congested(context.links, link, latency);
            let is_from_node = context.links.get_role(source.link) == Some(LinkRole::Node);
            if result.is_ok() && !is_congested && is_from_node {
                let now = context.io.now.monotonic;
                return self.acknowledger.defer_acknowledgement(now, source, &envelope);
            }
            let ack = TransferAck { tag: source.tag, result, is_congested };
            return self.acknowledger.acknowledge_early(source.link, ack);
        }
        if let Some(EnvelopeSummary { key, .. }) =
            self.delete_envelope(context, in_flight.queue, in_flight.position)
            && let Err(refusal) = result
            && let Some(sender_link) = routes.sessions.get_attached_link(key.sender)
        {
            context.io.send_early(sender_link, RelayFrame::Bounced { key, refusal });
        }
    }

    /// Stores the envelopes that were forwarded from memory and have not been answered in time.
    pub(super) fn store_timed_out_transfers(&mut self, context: &mut Context) {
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
    }

    /// Arranges for an unanswered or refused transfer to be transmitted again.
    pub(super) fn return_to_backlog(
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
        let is_clear = matches!(progress, Progress::Received { redelivered: false, .. });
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
                return self.acknowledger.acknowledge_after_sync(source, progress.is_congested());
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
        self.acknowledger.acknowledge_after_sync(source, progress.is_congested());
    }

    fn refuse_transfer(&mut self, source: TransferId, refusal: Refusal) {
        self.counters.refused_count += 1;
        let ack = TransferAck { tag: source.tag, result: Err(refusal), is_congested: false };
        self.acknowledger.acknowledge_early(source.link, ack);
    }
}
