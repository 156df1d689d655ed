//! Answers a probe with its message's state, so that the sender need not transmit the payload again.

use zoweave_protocol::wire::relay::{Location, Probe, ProbePurpose};

use super::arrival::may_have_moved;
use super::backlog::Backlog;
use super::receipts::queue_outcome;
use super::tables::{FINISHED, InboxKey, State};
use crate::messaging::services::Services;

/// Returns [`Location::Missing`] whenever a new copy would change anything. A probe has no
/// signature, so it changes no row, and an outcome leaves only in a sealed receipt.
pub(super) fn answer_probe(
    backlog: &Backlog,
    services: &mut Services,
    Probe { header, purpose, .. }: &Probe,
) -> Location {
    let key = InboxKey::from(header);
    // Only the sender's own hub has seen that the message exists.
    let sender = services.pins.get_peer(services.context, header.sender);
    if sender.is_none_or(|sender| sender.home != header.sender_hub) {
        return Location::Missing;
    }
    if let Some(message) = backlog.get_unfinished(services.store(), key) {
        let needs_link = message.follows_gap()
            && (*purpose == ProbePurpose::LocateFirst
                || backlog.is_predecessor_missing(services, key, message.link));
        let confirmed_version =
            services.identity.get_agent(key.agent).map(|agent| agent.confirmed_version());
        let is_notice_expired = services.now().wall.duration_since(message.copy.notice_issued_at)
            > services.context.config.settings.max_notice_age();
        return match message.state {
            _ if needs_link || message.dead_letter_reason.is_some() => Location::Missing,
            _ if may_have_moved(header, message.link, message.copy.expires_at) => Location::Missing,
            State::AwaitingCopy | State::Stranded { .. } => Location::Missing,
            State::Claimed { .. }
                if backlog.consumers.get_unseen_version(&message) > confirmed_version =>
            {
                Location::AwaitingHub
            }
            State::Claimed { .. } => Location::Claimed,
            _ if !services.is_attached(key.agent) || !services.pins.is_synchronized() => {
                Location::AwaitingHub
            }
            _ if is_notice_expired && backlog.pending_checks.contains_message(key) => {
                Location::AwaitingNotice
            }
            _ => Location::Queued,
        };
    }
    match services.store().get(&FINISHED, &key) {
        Some(finished) if finished.expires_at >= header.expires_at => {
            queue_outcome(services, key, finished);
            Location::Finished
        }
        _ => Location::Missing,
    }
}
