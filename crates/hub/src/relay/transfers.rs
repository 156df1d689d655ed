//! One transfer, from its arrival to the next hop's answer: forwarded from memory, or stored.
//!
//! Copies from different hubs stay apart, except that one from the sender's hub displaces a former
//! primary's older one with an equal header. In a mailbox, a message from a member of its sender's group
//! exchanges positions with another member's older, untransmitted copy, unless the disk is nearly full.
//! `age.copy_ms` is a stored copy's age. A former primary adds `age.mailbox_ms`, that of the first copy.

use std::time::Duration;

use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::wire::Lane;
use zoweave_protocol::wire::relay::{
    Credit, MIN_PROBE_TIMEOUT, Refusal, StreamId, Transfer, TransferAck, TransferAnswer,
};
use zoweave_protocol::{Envelope, EnvelopeKey, HubId};
use zoweave_runtime::{LinkId, Store};

use super::admission::check_envelope;
use super::backlog::{self, EnvelopeSummary, StoredCopy};
use super::queue::{Destination, QueueId};
use super::routes::select_queue;
use super::transmitter::{Arrival, InFlight, Origin};
use super::{Relay, Routes, quota};
use crate::links::LinkRole;
use crate::{Context, Event};

/// What this process has done with an envelope that it is about to store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// `Scarce` if the next hop is connected and answers, but has not taken the earlier envelopes.
    Received(Credit),
    /// Transmitted, and still awaiting the answer.
    InTransit,
    /// Transmitted, and to be transmitted again.
    Returned,
}

impl Relay {
    pub(super) fn receive_transfer(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        (link, role): (LinkId, LinkRole),
        transfer: Transfer,
    ) {
        let (header, size_bytes) =
            (transfer.build_routing_header(), transfer.envelope.size_bytes());
        let now = context.io.now.monotonic;
        self.counters.received_count += 1;
        self.counters.received_bytes += size_bytes as u64;
        if let Err(refusal) =
            check_envelope(context, routes.sessions, (link, role), &header, size_bytes)
        {
            self.counters.refused_count += 1;
            return self.early_acks.push_answer(
                link,
                transfer.tag,
                TransferAnswer::Refused(refusal),
            );
        }
        let queue = select_queue(context, &header, transfer.queue_tag);
        // The receipt must go to the member that serves the sender now.
        if matches!(role, LinkRole::InboundHub(peer) | LinkRole::OutboundHub(peer) if peer != context.get_primary(header.sender_hub))
        {
            context.suspect_primary(header.sender_hub);
        }
        // An acting primary's own nodes must resend after the failback too.
        if role == LinkRole::Node && header.recipient_hub != context.hub_id {
            self.restarts.record_sender(header.recipient_hub, link, now, MIN_PROBE_TIMEOUT);
            // The home hub then opens the links to this one before its failback.
            if context.get_primary(header.recipient_hub) != header.recipient_hub {
                self.restarts.watch_hub(context, header.recipient_hub);
            }
        }
        let arrival =
            Arrival { link, role, transfer, position: self.next_position, received_at: now };
        self.next_position += 1;
        let reply_link = if arrival.is_receipt() {
            // A receipt need not be durable: a resend or a probe of its message yields another.
            self.defer_answer(&arrival, TransferAnswer::ACCEPTED);
            self.replies.find_receipt_link(context, queue.destination)
        } else {
            self.replies.record_message(context, &arrival);
            None
        };
        let next_link =
            reply_link.or_else(|| routes.connect_to_destination(context, queue.destination));
        if next_link.is_none() && self.is_recipient_unknown(context, routes, queue, &header) {
            return self.refuse_arrival(&arrival, Refusal::UnknownRecipient);
        }
        match next_link.filter(|link| self.transmitter.is_responsive(*link, now)) {
            Some(link) if self.can_cut_through(context, link, queue, header.key(), size_bytes) => {
                self.prepare_delivery(context, routes, link, &header);
                let ack_delay_ms = self.replies.choose_ack_delay(&arrival, queue.destination);
                let sender_queues = QueueId::build_sender_range(StreamId::new(&header, 0));
                let is_mailbox_empty = matches!(queue.destination, Destination::Mailbox(_))
                    && self.scheduler.list_queues(sender_queues).next().is_none();
                self.transmitter.forward_arrival(
                    link,
                    queue,
                    arrival,
                    ack_delay_ms,
                    is_mailbox_empty,
                );
            }
            Some(_) => {
                self.store_arrival(context, queue, &arrival, Progress::Received(Credit::Scarce))
            }
            None => {
                self.store_arrival(context, queue, &arrival, Progress::Received(Credit::Available));
                // Hubs that disagree about the latest move must not exchange the envelope at full speed.
                if arrival.transfer.redirect.is_some()
                    && routes.find_new_home(context, header.recipient_hub, queue).is_some()
                {
                    self.scheduler.delay_queue(now, queue);
                }
            }
        }
    }

    pub(super) fn can_cut_through(
        &mut self,
        context: &Context,
        link: LinkId,
        queue: QueueId,
        key: EnvelopeKey,
        size_bytes: usize,
    ) -> bool {
        self.transmitter.can_cut_through(context.links, link, key, size_bytes)
            && self.scheduler.has_credit(link, queue)
            && !self.scheduler.has_untransmitted(queue)
    }

    pub(super) fn handle_acks(
        &mut self,
        context: &mut Context,
        (link, role): (LinkId, LinkRole),
        acks: Vec<TransferAck>,
    ) {
        let now = context.io.now.monotonic;
        let answered = self.transmitter.remove_answered(now, link, acks);
        let messages =
            answered.iter().map(|(entry, _)| entry).filter(|entry| entry.kind.is_message_copy());
        if let (LinkRole::OutboundHub(peer), Some(entry)) =
            (role, messages.clone().find(|entry| !entry.has_ack_delay))
        {
            context.record_peer_lag(peer, entry.sent_at);
        }
        let bulk_messages = messages.filter(|entry| entry.lane == Lane::Bulk);
        let mut later_bytes: usize = bulk_messages.map(|entry| entry.size_bytes).sum();
        for (entry, mut answer) in answered {
            let InFlight { queue, origin } = entry.state;
            later_bytes = later_bytes.saturating_sub(entry.size_bytes);
            if let (Destination::Peer(home), TransferAnswer::Refused(Refusal::NotPrimary)) =
                (queue.destination, answer)
            {
                context.suspect_primary(home);
            }
            let latency = now.duration_since(entry.sent_at);
            match origin {
                Origin::Probe(source) => self.answer_probe(source, answer),
                // The refusal concerns this envelope alone: a smaller one may fit, and one for an
                // attached recipient needs no space. So it leaves the queue that other streams share.
                Origin::Backlog(position)
                    if answer == TransferAnswer::Refused(Refusal::DiskFull) =>
                {
                    self.scheduler.restart_slow_start(queue);
                    self.answered_envelopes.push_back((queue, position, answer))
                }
                _ if !self.scheduler.record_answer(now, link, queue, answer) => {
                    self.return_to_backlog(context, InFlight { queue, origin });
                    // The queue is empty if a quota refused the envelope.
                    self.shrunk_queues.insert(queue);
                }
                Origin::Backlog(position) => {
                    self.answered_envelopes.push_back((queue, position, answer))
                }
                Origin::CutThrough(arrival) => {
                    self.counters.forwarded_count +=
                        u64::from(matches!(answer, TransferAnswer::Accepted(_)));
                    if arrival.is_receipt() {
                        continue;
                    }
                    if !entry.has_ack_delay {
                        context.measurements.timing.relay_latency.record_duration(latency);
                    }
                    // The previous hop keeps its credit, since this hub can store the stream.
                    if let TransferAnswer::Accepted(credit) = &mut answer
                        && (*credit == Credit::Exhausted
                            || self.transmitter.is_congested(
                                context.links,
                                link,
                                latency,
                                later_bytes,
                            ))
                    {
                        *credit = Credit::Scarce;
                    }
                    self.defer_answer(&arrival, answer);
                }
            }
        }
    }

    /// Answers for the next hops that have not answered in time.
    pub(super) fn handle_timed_out_transfers(&mut self, context: &mut Context) {
        while let Some(in_flight) = self.transmitter.pop_timed_out(context.io.now.monotonic) {
            match in_flight.queue.destination {
                Destination::Peer(home) => context.suspect_primary(home),
                Destination::Mailbox(agent) => context.emit(Event::DeliveryTimedOut { agent }),
            }
            match &in_flight.origin {
                Origin::CutThrough(arrival) => {
                    self.store_arrival(context, in_flight.queue, arrival, Progress::InTransit);
                }
                _ => self.return_to_backlog(context, in_flight),
            }
        }
    }

    /// Arranges for an unanswered or refused transfer to be transmitted again. A probe ends here.
    pub(super) fn return_to_backlog(
        &mut self,
        context: &mut Context,
        InFlight { queue, origin }: InFlight,
    ) {
        match origin {
            Origin::Backlog(position) => self.scheduler.schedule_from(queue, position),
            Origin::CutThrough(arrival) => {
                self.store_arrival(context, queue, &arrival, Progress::Returned)
            }
            Origin::Probe(source) => self.report_silent_hop(source, queue.destination),
        }
    }

    fn store_arrival(
        &mut self,
        context: &mut Context,
        queue: QueueId,
        arrival: &Arrival,
        progress: Progress,
    ) {
        if let Err(refusal) = self.store_envelope(context, queue, arrival, progress) {
            return self.refuse_arrival(arrival, refusal);
        }
        let credit = match progress {
            Progress::Received(credit) => credit,
            Progress::InTransit => Credit::Scarce,
            Progress::Returned => Credit::Available,
        };
        if !arrival.is_receipt() {
            self.durable_acks.push_answer(
                arrival.link,
                arrival.transfer.tag,
                TransferAnswer::Accepted(credit),
            );
        }
    }

    /// Stores the envelope of `arrival` as its only copy.
    fn store_envelope(
        &mut self,
        context: &mut Context,
        queue: QueueId,
        arrival: &Arrival,
        progress: Progress,
    ) -> Result<(), Refusal> {
        let (store, mut position) = (&context.io.store, arrival.position);
        let is_untransmitted = matches!(progress, Progress::Received(_));
        let Transfer { ref envelope, queue_tag, age, .. } = arrival.transfer;
        let mut summary = EnvelopeSummary::new(
            context,
            (arrival.link, arrival.role),
            &arrival.transfer.build_routing_header(),
            envelope.size_bytes(),
            queue_tag,
        );
        let age = age.filter(|_| arrival.role != LinkRole::Node).unwrap_or_default();
        let now = context.io.now;
        let subtract_age = |age_ms| now.wall - Duration::from_millis(age_ms).min(MAX_MESSAGE_TTL);
        summary.stored_at = Some(subtract_age(age.mailbox_ms.unwrap_or_default()));
        summary.copy_stored_at =
            Some(subtract_age(age.copy_ms) - now.monotonic.duration_since(arrival.received_at));
        // Copies with equal headers can differ, as a withdrawal does from its message, and a failover
        // reorders them.
        let is_newer = |copy: &StoredCopy| copy.summary.copy_stored_at > summary.copy_stored_at;
        let was_in_mailbox = age.mailbox_ms.is_some();
        // After a failover, a message arrives from its sender's hub and from the former primary. The
        // first of these prevails unless it is older. The second can neither replace nor suppress it.
        let is_direct = summary.source_hub == summary.sender_hub;
        if was_in_mailbox
            && !is_direct
            && let Some(copy) = find_equal_copy(store, &summary, envelope, summary.sender_hub)
            && is_newer(&copy)
        {
            self.merge_age(context, &copy, &summary);
            return Ok(());
        }
        let copy = backlog::find_copy(store, &summary).or_else(|| {
            let group = (context.federation.get_group(summary.recipient_hub))
                .filter(|_| is_direct && matches!(queue.destination, Destination::Mailbox(_)))?;
            quota::filter_sources(store, summary.sender_hub, group.members())
                .filter(|member| *member != summary.source_hub)
                .find_map(|member| find_equal_copy(store, &summary, envelope, member))
                .filter(|copy| copy.position < position && !is_newer(copy))
        });
        if let Some(copy) = &copy {
            if copy.position > position || (was_in_mailbox && is_newer(copy)) {
                self.merge_age(context, copy, &summary);
                return Ok(());
            }
            self.transmitted_summaries.remove(&(copy.queue, copy.position));
            summary.stored_at = summary.stored_at.min(copy.summary.stored_at);
            // A copy that was transmitted may be acknowledged at any moment, so its position
            // cannot be reused.
            if is_untransmitted
                && copy.queue == queue
                && !self.scheduler.was_transmitted(queue, copy.position)
            {
                position = copy.position;
            }
        }
        self.scheduler.check_queue_limit(queue)?;
        backlog::insert_envelope(context, (queue, position), &summary, envelope, copy.as_ref())?;
        backlog::write_next_position(&mut context.io.store, self.next_position);
        if is_untransmitted && !was_in_mailbox && !arrival.is_receipt() {
            self.move_before_older_copies(
                context,
                &StoredCopy { queue, position, summary },
                envelope,
            );
        }
        self.shrunk_queues.extend(copy.map(|copy| copy.queue).filter(|other| *other != queue));
        self.scheduler.add_queue(queue, Some(position), &summary);
        if !is_untransmitted {
            self.scheduler.mark_transmitted(queue, position);
        }
        // Whatever lets an absent recipient's queue continue also wakes it.
        let is_waiting = progress == Progress::Received(Credit::Available)
            && matches!(queue.destination, Destination::Mailbox(_))
            && self.scheduler.is_scheduled_below(queue, position);
        if progress != Progress::InTransit && !is_waiting {
            self.scheduler.schedule_from(queue, position);
        }
        self.counters.stored_count += 1;
        Ok(())
    }

    /// Gives `copy` the age of the `discarded` copy of its envelope, if that has waited longer.
    fn merge_age(&mut self, context: &mut Context, copy: &StoredCopy, discarded: &EnvelopeSummary) {
        if discarded.stored_at < copy.summary.stored_at {
            let summary = EnvelopeSummary { stored_at: discarded.stored_at, ..copy.summary };
            context.io.store.put(&backlog::QUEUES, &(copy.queue, copy.position), &summary);
            self.shrunk_queues.insert(copy.queue);
        }
    }

    /// `copy` may withdraw a message that another member of the sender's group has queued. It cannot
    /// replace that hub's copy, so it takes its position in the mailbox, and both are delivered.
    fn move_before_older_copies(
        &self,
        context: &mut Context,
        copy: &StoredCopy,
        envelope: &Envelope,
    ) {
        let (store, &StoredCopy { queue, position, ref summary }) = (&context.io.store, copy);
        let Some(group) = context.federation.get_group(summary.sender_hub) else { return };
        if !matches!(queue.destination, Destination::Mailbox(_))
            || !group.contains(summary.source_hub)
            || store.is_disk_nearly_full()
        {
            return;
        }
        let older_copy = quota::filter_sources(store, summary.sender_hub, group.members())
            .filter(|member| *member != summary.source_hub)
            .filter_map(|member| find_equal_copy(store, summary, envelope, member))
            .filter(|other| {
                other.queue == queue
                    && other.position < position
                    && other.summary.copy_stored_at <= summary.copy_stored_at
                    && !self.scheduler.was_transmitted(queue, other.position)
            })
            .min_by_key(|other| other.position);
        if let Some(older_copy) = older_copy {
            backlog::swap_copies(&mut context.io.store, [copy, &older_copy]);
        }
    }

    fn refuse_arrival(&mut self, arrival: &Arrival, refusal: Refusal) {
        self.counters.refused_count += 1;
        if !arrival.is_receipt() {
            self.defer_answer(arrival, TransferAnswer::Refused(refusal));
        }
    }

    fn defer_answer(&mut self, arrival: &Arrival, answer: TransferAnswer) {
        let (size_bytes, deadline) = (arrival.envelope().size_bytes(), arrival.ack_deadline());
        self.early_acks.defer_answer(
            arrival.link,
            arrival.transfer.tag,
            answer,
            size_bytes,
            deadline,
        );
    }
}

/// Finds the copy from `source_hub` that has the same route, keys and expiry as `envelope`.
fn find_equal_copy(
    store: &Store,
    summary: &EnvelopeSummary,
    envelope: &Envelope,
    source_hub: HubId,
) -> Option<StoredCopy> {
    let copy = backlog::find_copy(store, &EnvelopeSummary { source_hub, ..*summary })?;
    let header = backlog::read_envelope(store, copy.position, &copy.summary).ok()??.header;
    (copy.summary.sender_hub == summary.sender_hub && header == envelope.header).then_some(copy)
}
