//! Answers a probe if its message is stored here or the path ends here, and otherwise passes it on.
//!
//! A hop acknowledges a message only once it or a later hop has stored it, and a node probes only for
//! acknowledged messages. So a probe never overtakes its message, however slow a link is.

use zoweave_protocol::EnvelopeKind;
use zoweave_protocol::wire::relay::{
    Location, MAX_PROBE_TIMEOUT, Probe, ProbePurpose, Refusal, TransferAnswer,
};
use zoweave_runtime::LinkId;

use super::admission::check_envelope;
use super::backlog::{self, EnvelopeSummary};
use super::queue::Destination;
use super::routes::select_queue;
use super::transmitter::TransferId;
use super::{Relay, Routes, quota};
use crate::Context;
use crate::links::LinkRole;

impl Relay {
    pub(super) fn receive_probe(
        &mut self,
        context: &mut Context,
        routes: &Routes,
        source: (LinkId, LinkRole),
        probe: Probe,
    ) {
        let answer = match self.route_probe(context, routes, source, probe) {
            Ok(None) => return,
            Ok(Some(location)) => TransferAnswer::Located(location),
            Err(refusal) => TransferAnswer::Refused(refusal),
        };
        self.early_acks.push_answer(source.0, probe.tag, answer);
    }

    pub(super) fn answer_probe(&mut self, source: Option<TransferId>, answer: TransferAnswer) {
        let answer = match answer {
            TransferAnswer::Refused(Refusal::NotPrimary) => {
                TransferAnswer::Located(Location::PeerUnreachable)
            }
            other => other,
        };
        if let Some(TransferId { link, tag }) = source {
            self.early_acks.push_answer(link, tag, answer);
        }
    }

    pub(super) fn report_silent_hop(
        &mut self,
        source: Option<TransferId>,
        destination: Destination,
    ) {
        self.answer_probe(source, TransferAnswer::Located(get_silent_location(destination)));
    }

    /// Returns `None` if the probe was forwarded.
    fn route_probe(
        &mut self,
        context: &mut Context,
        routes: &Routes,
        source @ (source_link, _): (LinkId, LinkRole),
        mut probe: Probe,
    ) -> Result<Option<Location>, Refusal> {
        probe.header.kind = EnvelopeKind::Message;
        let (header, now) = (&probe.header, context.io.now);
        let requested_bytes = match probe.purpose {
            ProbePurpose::RequestCredit { size_bytes } => Some(size_bytes as usize),
            ProbePurpose::LocateFirst | ProbePurpose::LocateLater => None,
        };
        let size_bytes = requested_bytes.unwrap_or(0);
        check_envelope(context, routes.sessions, source, header, size_bytes)?;
        let queue = select_queue(context, header, probe.queue_tag);
        if let Destination::Peer(hub) = queue.destination {
            self.restarts.record_sender(hub, source_link, now.monotonic, MAX_PROBE_TIMEOUT);
            self.restarts.watch_hub(context, hub);
        }
        let link = routes.connect_to_destination(context, queue.destination);
        if link.is_none() && self.is_recipient_unknown(context, routes, queue, header) {
            return Err(Refusal::UnknownRecipient);
        }
        let responsive_link =
            link.filter(|link| self.transmitter.is_responsive(*link, now.monotonic));
        let location = match (queue.destination, link) {
            (Destination::Peer(home), None) => {
                context.suspect_primary(home);
                Location::PeerUnreachable
            }
            (Destination::Mailbox(_), None) if routes.is_recovering(header.recipient_hub) => {
                Location::HubRecovering
            }
            (Destination::Mailbox(_), None) => Location::RecipientAbsent,
            (destination, _) if responsive_link.is_none() => get_silent_location(destination),
            (Destination::Peer(_), _) => Location::PeerBusy,
            (_, Some(link)) if self.scheduler.has_credit(link, queue) => Location::RecipientBusy,
            _ => Location::InboxFull,
        };
        let summary = EnvelopeSummary::new(context, source, header, size_bytes, probe.queue_tag);
        if backlog::has_copy(&context.io.store, &summary) {
            return Ok(Some(location));
        }
        let next_link = responsive_link.filter(|&link| match requested_bytes {
            Some(size_bytes) => {
                self.can_cut_through(context, link, queue, header.key(), size_bytes)
            }
            None => true,
        });
        if let Some(link) = next_link.filter(|link| self.transmitter.has_probe_capacity(*link)) {
            self.transmitter.forward_probe(now.monotonic, source_link, link, queue, probe);
            return Ok(None);
        }
        if requested_bytes.is_some() {
            quota::check_quotas(context, queue.destination, &summary)?;
        }
        // The absent node may have the message. If not, only a copy in the mailbox lets it arrive
        // while the sender is offline.
        Ok(Some(if location == Location::RecipientAbsent { Location::Missing } else { location }))
    }
}

fn get_silent_location(destination: Destination) -> Location {
    match destination {
        Destination::Peer(_) => Location::PeerSilent,
        Destination::Mailbox(_) => Location::RecipientSilent,
    }
}
