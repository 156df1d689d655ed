//! Decides where a group's envelopes go, and moves the stored ones when another member serves it.
//!
//! Headers name the home hub, so a [`Destination::Peer`] is a group, whichever member is its primary.
//!
//! A dial that has taken 1 s while envelopes wait counts as a failed link.

use zoweave_protocol::wire::Lane;
use zoweave_protocol::wire::relay::{CUT_THROUGH_TIMEOUT, QueueTag, StreamId};
use zoweave_protocol::{AgentId, EnvelopeHeader, HubId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Relay;
use super::backlog::{self, EnvelopeSummary, Position};
use super::queue::{Destination, QueueId};
use crate::broadcast::Broadcast;
use crate::sessions::Sessions;
use crate::witness::Witness;
use crate::{Context, Event};

const ROUTING: Job = Job("relay routing");

/// The components that tell the relay where envelopes go.
pub(crate) struct Routes<'a> {
    pub witness: &'a Witness,
    pub broadcast: &'a mut Broadcast,
    pub sessions: &'a Sessions,
}

/// Whether this hub holds the mailboxes of `home`. The home hub does until it knows another primary.
pub(super) fn is_serving(context: &Context, home: HubId) -> bool {
    context.get_primary(home) == context.hub_id
}

pub(super) fn list_served_groups(context: &Context, primary: HubId) -> Vec<HubId> {
    let homes = context.federation.hubs().iter().map(|hub| hub.id);
    homes.filter(|home| context.get_primary(*home) == primary).collect()
}

pub(super) fn select_queue(
    context: &Context,
    header: &EnvelopeHeader,
    queue_tag: QueueTag,
) -> QueueId {
    let destination = select_destination(context, header.recipient_hub, header.recipient);
    QueueId::new(destination, StreamId::new(header, queue_tag), header.kind)
}

fn select_destination(context: &Context, home: HubId, recipient: AgentId) -> Destination {
    if is_serving(context, home) {
        Destination::Mailbox(recipient)
    } else {
        Destination::Peer(home)
    }
}

impl Routes<'_> {
    /// Returns the link on which `destination` takes envelopes now, and dials a peer that has none.
    pub(super) fn connect_to_destination(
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
            Destination::Peer(home) if is_serving(context, home) => None,
            Destination::Peer(home) => context.connect_to_hub(context.get_primary(home)),
        }
    }

    /// Returns the home hub of the agent whose mailbox holds `queue`, if that agent has left `home`.
    pub(super) fn find_new_home(
        &self,
        context: &Context,
        home: HubId,
        queue: QueueId,
    ) -> Option<HubId> {
        let Destination::Mailbox(agent) = queue.destination else { return None };
        let new_home = self.witness.get_hosted_agent(context, home, agent)?.key_state.home_hub;
        let has_moved = new_home != home
            && self.witness.is_current_for_group(home)
            && context.federation.get_hub(new_home).is_some();
        has_moved.then_some(new_home)
    }

    pub(super) fn is_recovering(&self, home: HubId) -> bool {
        !self.witness.is_current_for_group(home) || !self.broadcast.is_synchronized()
    }
}

impl Relay {
    /// A hub that is still recovering may lack the recipient's log, and queues the envelope.
    pub(super) fn is_recipient_unknown(
        &mut self,
        context: &Context,
        routes: &Routes,
        queue: QueueId,
        header: &EnvelopeHeader,
    ) -> bool {
        let (home, witness) = (header.recipient_hub, routes.witness);
        if !is_serving(context, home) || !witness.is_current_for_group(home) {
            return false;
        }
        !self.scheduler.check_recipient(queue, || {
            witness.get_hosted_agent(context, home, header.recipient).is_some()
        })
    }

    pub(super) fn handle_primary_change(&mut self, context: &mut Context, home: HubId) {
        // The former primary's link can stay open for long, for example if its process is paused.
        for link in self.transmitter.list_hub_links(context.links) {
            for entry in self
                .transmitter
                .remove_transfers(link, |queue| queue.destination == Destination::Peer(home))
            {
                self.return_unanswered(context, entry);
            }
        }
        self.report_lost_mailboxes(context, home);
        match context.is_member_of(home) {
            true => self.scheduler.wake_queues(..),
            false => self.scheduler.wake_queues(Destination::Peer(home).queue_range()),
        }
    }

    /// Makes the senders resend, because another process serves `home`.
    pub(super) fn report_lost_mailboxes(&mut self, context: &mut Context, home: HubId) {
        self.restarts.notify_senders(context, home);
        // That group's nodes resend their unfinished messages too, and so ask for the receipts that
        // they lack. Repeating all would add to the work of its recovery.
        for (queue, position) in self.probably_forwarded.swap_remove(&home).unwrap_or_default() {
            self.delete_envelope(context, queue, position);
        }
    }

    pub(super) fn assign_links(&mut self, context: &mut Context, routes: &Routes) {
        self.scheduler.wake_due_retries(context.io.now.monotonic);
        while self.scheduler.has_woken_queue()
            && context.io.budget.try_charge(ROUTING, Cost::of_rows(1))
        {
            let Some((queue, home)) = self.scheduler.pop_woken() else { continue };
            let new_home = routes.find_new_home(context, home, queue);
            if new_home.is_some()
                || is_serving(context, home) != matches!(queue.destination, Destination::Mailbox(_))
            {
                self.reroute_first_envelope(context, queue, new_home);
                continue;
            }
            match (routes.connect_to_destination(context, queue.destination), queue.destination) {
                (Some(link), _) => {
                    self.scheduler.request_turn(context.io.now.wall, (link, Lane::Bulk), queue)
                }
                // A node knows which of its agents await receipts, and most stored ones are repetitions.
                (None, Destination::Mailbox(_)) if queue.has_receipts() => {}
                (None, Destination::Mailbox(agent)) => {
                    context.emit(Event::MailWaiting { home, agent })
                }
                (None, Destination::Peer(_)) if context.federation.get_hub(home).is_none() => {
                    self.removed_hubs.request_scan(context.io.now.monotonic)
                }
                (None, Destination::Peer(_)) => {
                    let hub = context.get_primary(home);
                    context.emit(Event::PeerAwaited { hub });
                    if context.links.is_in_backoff(hub) {
                        context.suspect_primary(home);
                    } else {
                        self.dial_deadlines
                            .set_if_earlier(home, context.io.now.monotonic + CUT_THROUGH_TIMEOUT);
                    }
                }
            }
        }
        while let Some(home) = self.dial_deadlines.pop_due(context.io.now.monotonic) {
            if context.links.get_outbound_link(context.get_primary(home)).is_none() {
                context.suspect_primary(home);
            }
        }
    }

    fn reroute_first_envelope(
        &mut self,
        context: &mut Context,
        queue: QueueId,
        new_home: Option<HubId>,
    ) {
        let Some((position, old_summary)) =
            self.scheduler.read_queue(&context.io.store, queue, 0, 1).pop()
        else {
            return;
        };
        self.scheduler.record_first_envelope(queue, &old_summary);
        self.scheduler.wake_queues(queue..=queue);
        self.reroute_envelope(context, (queue, position), old_summary, new_home);
    }

    /// `new_home` is present if the recipient has moved. This hub then takes the place of the sender's.
    pub(super) fn reroute_envelope(
        &mut self,
        context: &mut Context,
        (queue, position): (QueueId, Position),
        old_summary: EnvelopeSummary,
        new_home: Option<HubId>,
    ) {
        let summary = new_home.map_or(old_summary, |recipient_hub| EnvelopeSummary {
            sender_hub: context.hub_id,
            recipient_hub,
            ..old_summary
        });
        let destination = select_destination(context, summary.recipient_hub, summary.key.recipient);
        let new_queue = QueueId::new(destination, summary.stream(), summary.key.kind);
        self.move_envelope(context, position, (queue, &old_summary), (new_queue, &summary));
    }

    pub(super) fn move_envelope(
        &mut self,
        context: &mut Context,
        position: Position,
        source: (QueueId, &EnvelopeSummary),
        target @ (new_queue, summary): (QueueId, &EnvelopeSummary),
    ) {
        backlog::move_envelope(&mut context.io.store, position, source, target);
        self.transmitted_summaries.remove(&(source.0, position));
        self.shrunk_queues.insert(source.0);
        self.scheduler.add_queue(new_queue, Some(position), summary);
        self.scheduler.schedule_from(new_queue, position);
        context.io.budget.charge(ROUTING, backlog::ENVELOPE_COST);
    }
}
