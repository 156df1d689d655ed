//! Moves stored envelopes out of the backlog: to the next hop, or away when they expire.

use std::time::Duration;

use zoweave_protocol::Envelope;
use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_runtime::LinkId;

use super::Relay;
use super::backlog::{Backlog, Position};
use super::queue::{Destination, QueueId};
use crate::broadcast::Broadcast;
use crate::sessions::Sessions;
use crate::witness::{Witness, WitnessStatus};
use crate::{Context, Event};

/// The most envelopes that a queue transmits in one turn.
const MAX_TURN_ENVELOPE_COUNT: usize = 128;
/// Keeps a step at a few milliseconds, so that draining a backlog does not delay other traffic.
const MAX_STEP_BYTES: usize = 1 << 20;
const MAX_EXPIRED_PER_STEP: usize = 512;
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The components that tell the relay where envelopes go.
pub(crate) struct Routes<'a> {
    pub witness: &'a Witness,
    pub broadcast: &'a mut Broadcast,
    pub sessions: &'a Sessions,
}

impl Routes<'_> {
    /// Returns the link on which `destination` takes envelopes now, and dials a peer that has none.
    pub(super) fn find_link(
        &self,
        context: &mut Context,
        destination: Destination,
    ) -> Option<LinkId> {
        match destination {
            // A hub that has not merged the recent rotations could deliver a revoked key's envelope
            // without the events that revoke it.
            Destination::Mailbox(agent) => {
                self.sessions.get_attached_link(agent).filter(|_| self.broadcast.is_synchronized())
            }
            Destination::Peer(hub) => context.connect_to_hub(hub),
        }
    }

    /// A hub that is still recovering may lack the recipient's log, and queues the envelope.
    pub(super) fn is_unknown(&self, context: &Context, destination: Destination) -> bool {
        let Destination::Mailbox(agent) = destination else { return false };
        self.witness.status() == WitnessStatus::Current
            && self.witness.get_hosted_agent(context, context.hub_id, agent).is_none()
    }
}

impl Relay {
    pub(super) fn transmit_backlog(&mut self, context: &mut Context, routes: &mut Routes) {
        self.resume_at = None;
        let now = context.io.now.monotonic;
        self.scheduler.assign_links(now, |destination| {
            let link = routes.find_link(context, destination);
            if link.is_none() {
                context.emit(match destination {
                    Destination::Mailbox(agent) => Event::MailWaiting { agent },
                    Destination::Peer(hub) => Event::PeerAwaited { hub },
                });
            }
            link
        });
        let mut links = self.scheduler.list_ready_links();
        // The step's budget may not reach every link, so no link is always first.
        rand::seq::SliceRandom::shuffle(links.as_mut_slice(), &mut context.io.rng);
        let mut links = std::collections::VecDeque::from(links);
        let mut step_bytes = 0;
        while let Some(link) = links.pop_front() {
            if step_bytes >= MAX_STEP_BYTES {
                self.resume_at = Some(now);
                return;
            }
            if self.transmitter.has_capacity(context.links, link)
                && self.transmitter.check_responsiveness(link, now)
                && let Some((queue, start)) = self.scheduler.begin_turn(link)
            {
                // Otherwise the agent has detached, and its next attach wakes the queue.
                if routes.find_link(context, queue.destination) == Some(link) {
                    step_bytes += self.transmit_turn(context, routes, link, (queue, start));
                }
                links.push_back(link);
            }
        }
    }

    /// Precedes each transmission. A node gets the sender's later key events before the envelope.
    pub(super) fn prepare_delivery(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        link: LinkId,
        envelope: &Envelope,
    ) {
        let header = &envelope.header;
        if header.recipient_hub == context.hub_id {
            self.delivery_links.insert(header.recipient, link);
            routes.broadcast.push_later_events(context, link, header.sender, header.sender_tip);
        }
    }

    /// Envelopes are kept for `max_clock_skew` beyond their expiry, in case this clock is ahead.
    pub(super) fn delete_expired(&mut self, context: &mut Context) {
        let now = context.io.now;
        if self.scheduler.is_empty() || now.monotonic < self.next_expiry_check {
            return;
        }
        let cutoff = context.io.clock.steady_time() - context.config.settings.max_clock_skew;
        let expired = Backlog::list_expired(&context.io.store, cutoff, MAX_EXPIRED_PER_STEP);
        if expired.len() < MAX_EXPIRED_PER_STEP {
            self.next_expiry_check = now.monotonic + EXPIRY_CHECK_INTERVAL;
        }
        self.counters.expired_count += expired.len() as u64;
        for (queue, position) in expired {
            self.delete_envelope(context, queue, position);
        }
    }

    /// Returns the number of bytes transmitted.
    fn transmit_turn(
        &mut self,
        context: &mut Context,
        routes: &mut Routes,
        link: LinkId,
        (queue, start): (QueueId, Position),
    ) -> usize {
        let limit = if self.scheduler.is_probing(queue) { 1 } else { MAX_TURN_ENVELOPE_COUNT };
        let rows = Backlog::read_queue(&context.io.store, queue, start, limit);
        let (mut has_more, mut end, mut turn_bytes) = (rows.len() == limit, start, 0);
        for (position, summary) in rows {
            if turn_bytes >= TARGET_BATCH_BYTES {
                has_more = true;
                break;
            }
            let Some(envelope) = Backlog::read_envelope(&context.io.store, position) else { break };
            let is_clear = summary.clear_for == Some(context.process_id)
                && !self.scheduler.was_transmitted(queue, position);
            (end, turn_bytes) = (position + 1, turn_bytes + envelope.size_bytes());
            self.prepare_delivery(context, routes, link, &envelope);
            self.transmitter.send_envelope(link, (queue, position), envelope, !is_clear, None);
        }
        self.scheduler.end_turn(link, queue, end, has_more && end > start);
        turn_bytes
    }
}
