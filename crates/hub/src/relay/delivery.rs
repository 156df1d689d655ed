//! Moves stored envelopes out of the backlog: to the next hop, or away when they expire.

use std::time::Duration;

use zoweave_protocol::EnvelopeHeader;
use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::wire::relay::{
    EnvelopeAge, Redirect, Refusal, RelayFrame, Transfer, TransferAnswer,
};
use zoweave_protocol::wire::{EarlyFrame, Lane};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::backlog::{self, EnvelopeSummary, Position};
use super::queue::{Destination, QueueId};
use super::routes::is_serving;
use super::{Relay, Routes};
use crate::Context;

/// The most envelopes that a queue transmits in one turn.
const MAX_TURN_ENVELOPE_COUNT: usize = 128;
/// Transmission waits for the deletion of this many answered envelopes, which still count towards quotas.
const MAX_UNDELETED_COUNT: usize = 4096;
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) const TRANSMISSION: Job = Job("relay transmission");
pub(super) const DELETION: Job = Job("relay deletion");
const EXPIRY: Job = Job("relay expiry");

impl Relay {
    pub(super) fn transmit_backlog(&mut self, context: &mut Context, routes: &mut Routes) {
        self.assign_links(context, routes);
        loop {
            let mut windows = self.scheduler.list_awaited_windows();
            // The step's budget may not reach every link, so no link is always first.
            rand::seq::SliceRandom::shuffle(windows.as_mut_slice(), &mut context.io.rng);
            let turn_counts =
                windows.into_iter().map(|window| self.transmit_batch(context, routes, window));
            if turn_counts.sum::<usize>() == 0 {
                return;
            }
        }
    }

    /// Gives the queues that wait for `window` turns until they fill a frame. Returns the turn count.
    fn transmit_batch(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        window @ (link, lane): (LinkId, Lane),
    ) -> usize {
        let (mut turn_count, mut batch_bytes) = (0, 0);
        while batch_bytes < TARGET_BATCH_BYTES
            && self.answered_envelopes.len() < MAX_UNDELETED_COUNT
            && self.transmitter.has_backlog_capacity(context.links, link, lane)
            && context.io.budget.try_charge(TRANSMISSION, Cost::of_rows(8))
            && let Some((queue, start)) = self.scheduler.begin_turn(window)
        {
            turn_count += 1;
            // Otherwise the route has changed, and the event of that change wakes the queue.
            if routes.connect_to_destination(context, queue.destination) == Some(link) {
                batch_bytes += self.transmit_turn(context, routes, window, (queue, start));
            }
        }
        turn_count
    }

    /// Precedes each transmission. A node gets the sender's later key events before the envelope.
    pub(super) fn prepare_delivery(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        link: LinkId,
        header: &EnvelopeHeader,
    ) {
        if is_serving(context, header.recipient_hub) {
            self.delivery_links.entry(header.recipient).or_insert(link);
            routes.broadcast.push_later_events(context, link, header.sender, header.sender_tip);
        }
    }

    pub(super) fn delete_answered(&mut self, context: &mut Context, routes: &Routes) {
        while !self.answered_envelopes.is_empty()
            && context.io.budget.try_charge(DELETION, Cost::of_rows(6))
            && let Some((queue, position, answer)) = self.answered_envelopes.pop_front()
        {
            self.counters.forwarded_count +=
                u64::from(matches!(answer, TransferAnswer::Accepted(_)));
            match answer {
                TransferAnswer::Refused(refusal) => {
                    self.handle_stored_refusal(context, routes, (queue, position), refusal)
                }
                _ => self.delete_envelope(context, queue, position),
            }
        }
    }

    /// This hub has acknowledged the envelope, and its sender may be offline. So it is kept until it expires.
    fn handle_stored_refusal(
        &mut self,
        context: &mut Context,
        routes: &Routes,
        (queue, position): (QueueId, Position),
        refusal: Refusal,
    ) {
        let Some(summary) = backlog::read_summary(&context.io.store, queue, position) else {
            return;
        };
        let key = summary.key;
        if let Some(link) = routes.sessions.get_attached_link(key.sender)
            && !refusal.is_retried_by_hub()
        {
            context.io.send_early(link, EarlyFrame::new(RelayFrame::Bounced { key, refusal }));
        }
        let is_final = match refusal {
            Refusal::InvalidExpiry { .. } => {
                context.read_expiry_time().is_some_and(|time| summary.expires_at <= time)
            }
            _ => refusal == Refusal::TooLarge,
        };
        if is_final {
            self.delete_envelope(context, queue, position);
            return;
        }
        // A hub that has left the envelope's groups can forward it only in its own name.
        let sender_hub = if refusal == Refusal::SenderNotAuthorized {
            context.hub_id
        } else {
            summary.sender_hub
        };
        let new_summary = EnvelopeSummary { sender_hub, ..summary };
        let retry_queue = match queue.destination {
            Destination::Peer(_) => QueueId::for_refused_envelopes(new_summary.stream(), key.kind),
            Destination::Mailbox(_) => queue,
        };
        if retry_queue != queue {
            self.move_envelope(context, position, (queue, &summary), (retry_queue, &new_summary));
        }
        self.scheduler.schedule_from(retry_queue, position);
        self.scheduler.delay_queue(context.io.now.monotonic, retry_queue);
    }

    /// Envelopes are kept for `max_clock_skew` beyond their expiry, in case this clock is ahead.
    pub(super) fn delete_expired(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        while !self.scheduler.is_empty()
            && self.next_expiry_check <= now
            && context.io.budget.try_charge(EXPIRY, Cost::of_rows(1))
        {
            let expired = context.read_expiry_time().map_or_else(Vec::new, |time| {
                let cutoff = time - context.config.settings.max_clock_skew;
                backlog::list_expired(&context.io.store, cutoff, MAX_TURN_ENVELOPE_COUNT)
            });
            context.io.budget.charge(EXPIRY, Cost::of_rows(8 * expired.len()));
            self.counters.expired_count += expired.len() as u64;
            self.unlogged_expiry_count += expired.len();
            if expired.len() < MAX_TURN_ENVELOPE_COUNT {
                self.next_expiry_check = now + EXPIRY_CHECK_INTERVAL;
                if let envelope_count @ 1.. = std::mem::take(&mut self.unlogged_expiry_count) {
                    tracing::info!(envelope_count, "deleted stored envelopes after their expiry");
                }
            }
            for (queue, position) in expired {
                self.delete_envelope(context, queue, position);
            }
        }
    }

    /// Returns the number of bytes transmitted.
    fn transmit_turn(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        (link, turn_lane): (LinkId, Lane),
        (queue, start): (QueueId, Position),
    ) -> usize {
        let slow_start_limit = self.scheduler.get_slow_start_limit(queue).unwrap_or(usize::MAX);
        let limit = slow_start_limit.min(MAX_TURN_ENVELOPE_COUNT);
        let rows = self.scheduler.read_queue(&context.io.store, queue, start, limit);
        if start == 0 && rows.len() < limit {
            self.scheduler.record_envelope_count(queue, rows.len());
        }
        let (mut has_more, mut end, mut turn_bytes) = (rows.len() == limit, start, 0);
        let (mut lane, mut envelope_count) = (turn_lane, 0);
        for (position, summary) in rows {
            let size_bytes = summary.size_bytes as usize;
            lane = self.transmitter.select_lane(link, summary.key, size_bytes);
            if turn_bytes >= TARGET_BATCH_BYTES || lane != turn_lane {
                has_more = true;
                break;
            }
            let Ok(envelope) = backlog::read_envelope(&context.io.store, position, &summary) else {
                self.scheduler.delay_queue(context.io.now.monotonic, queue);
                has_more = true;
                break;
            };
            let Some(envelope) = envelope else {
                self.delete_envelope(context, queue, position);
                continue;
            };
            (end, turn_bytes) = (position + 1, turn_bytes + size_bytes);
            envelope_count += 1;
            self.transmitted_summaries.insert((queue, position), summary);
            context.io.budget.charge(TRANSMISSION, Cost::of_rows(2) + Cost::of_bytes(size_bytes));
            let EnvelopeSummary { sender_hub, recipient_hub, queue_tag, .. } = summary;
            let is_redirected = (sender_hub, recipient_hub)
                != (envelope.header.sender_hub, envelope.header.recipient_hub);
            let redirect = is_redirected.then_some(Redirect { sender_hub, recipient_hub });
            let was_in_mailbox = matches!(queue.destination, Destination::Peer(_))
                && (recipient_hub == context.hub_id || summary.guest_group == Some(recipient_hub));
            let compute_age_ms = |time| context.io.now.wall.duration_since(time).as_millis() as u64;
            let age = matches!(queue.destination, Destination::Peer(_)).then(|| EnvelopeAge {
                copy_ms: summary.copy_stored_at.map_or(u64::MAX, compute_age_ms),
                mailbox_ms: was_in_mailbox.then(|| summary.stored_at.map_or(0, compute_age_ms)),
            });
            let transfer = Transfer { queue_tag, redirect, age, ..Transfer::new(0, envelope) };
            self.prepare_delivery(context, routes, link, &transfer.build_routing_header());
            self.transmitter.send_stored(
                context.io.now.monotonic,
                link,
                (queue, position),
                transfer,
            );
        }
        if end > start {
            self.scheduler.mark_transmitted(queue, end - 1);
            self.scheduler.consume_slow_start_credit(queue, envelope_count);
        }
        self.scheduler.end_turn(queue, has_more.then_some(end));
        // The next answer wakes a queue that has reached `slow_start_limit`.
        if has_more && envelope_count < slow_start_limit {
            self.scheduler.request_turn(context.io.now.wall, (link, lane), queue);
        }
        turn_bytes
    }
}
