//! Answers a probe with its message's state, so that the sender need not transmit the payload again.

use zoweave_protocol::wire::relay::{Location, Probe, ProbePurpose};

use super::tables::{FINISHED, InboxKey, State};
use super::{Inbox, queue_outcome};
use crate::messaging::services::Services;

impl Inbox {
    /// Returns [`Location::Missing`] whenever a new copy would change anything. A probe has no
    /// signature, so it changes no row, and an outcome leaves only in a sealed receipt.
    pub fn answer_probe(
        &self,
        services: &mut Services,
        Probe { header, purpose, .. }: &Probe,
    ) -> Location {
        let key =
            InboxKey { agent: header.recipient, sender: header.sender, id: header.message_id };
        // Only the sender's own hub has seen that the message exists.
        let sender = services.pins.get_peer(services.context, header.sender);
        if sender.is_none_or(|sender| sender.home != header.sender_hub) {
            return Location::Missing;
        }
        if let Some(message) = self.get_unfinished(services.store(), key) {
            return match message.state {
                _ if message.dead_letter_reason.is_some() => Location::Missing,
                _ if message.copy.expires_at < header.expires_at => Location::Missing,
                _ if message.is_claimed() => Location::Claimed,
                _ if message.copy.sender_tip != header.sender_tip => Location::Missing,
                State::AwaitingPredecessor(_) if *purpose == ProbePurpose::LocateFirst => {
                    Location::Missing
                }
                State::AwaitingUnknownPredecessor(_) | State::AwaitingCopy => Location::Missing,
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
}
