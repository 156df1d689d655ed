//! Stores the tickets with which the node reaches the other members of its groups.

use zoweave_protocol::register::{ActiveTerm, ReplicaProof};
use zoweave_protocol::ticket::EncryptedTicket;
use zoweave_protocol::wire::{EarlyFrame, RegisterFrame, SessionFrame, TunnelFrame};
use zoweave_protocol::{Digest, HubId, Invitation, Ticket};
use zoweave_runtime::{LinkId, Store, Table};

use super::GroupLinks;
use crate::{Context, table_ids};

/// By home hub.
const TICKETS: Table<HubId, Vec<EncryptedTicket>> = Table::new(table_ids::TICKETS);

/// Returns the tickets of `invitation` for the current cosigners of its hub.
pub(super) fn load_tickets(context: &Context, invitation: &Invitation) -> Vec<Ticket> {
    select_tickets(context, invitation, read_tickets(&context.io.store, invitation))
}

pub(crate) fn read_tickets(store: &Store, invitation: &Invitation) -> Vec<Ticket> {
    let tickets = store.get(&TICKETS, &invitation.hub).into_iter().flatten();
    tickets.filter_map(|ticket| ticket.decrypt(invitation)).collect()
}

pub(super) fn store_tickets(context: &mut Context, invitation: &Invitation, tickets: Vec<Ticket>) {
    let tickets = select_tickets(context, invitation, tickets).into_iter();
    let tickets = tickets.map(|ticket| ticket.encrypt(invitation)).collect();
    context.io.store.put(&TICKETS, &invitation.hub, &tickets);
}

impl GroupLinks {
    /// Loads the tickets for a new federation version, and asks the home hub for missing ones.
    pub(super) fn update_tickets(&mut self, context: &mut Context) {
        let version = context.federation.version();
        if self.ticket_version.replace(version) == Some(version) {
            return;
        }
        self.tickets = load_tickets(context, &self.invitation);
        if let Some(joined) = self.slots.first().and_then(|slot| slot.joined)
            && self.primary == self.invitation.hub
            && self.tickets.len() < context.federation.list_successors(self.invitation.hub).len()
        {
            context.io.send(joined.link, TunnelFrame::RequestTickets);
        }
    }

    pub(super) fn find_ticket(&self, member: HubId) -> Option<&Ticket> {
        self.tickets.iter().find(|ticket| ticket.member == member)
    }

    /// Only the home hub gets the invitation.
    pub(super) fn send_join(
        &self,
        context: &mut Context,
        (link, binding): (LinkId, Digest),
        member: HubId,
    ) {
        let process = context.process_key.sign_binding(binding);
        let capabilities = context.config.capabilities;
        let frame = if member == self.invitation.hub {
            SessionFrame::Join { invitation: self.invitation.clone(), process, capabilities }
        } else if let Some(ticket) = self.find_ticket(member).cloned() {
            SessionFrame::JoinWithTicket { ticket, process, capabilities }
        } else {
            return;
        };
        context.io.send_early(link, EarlyFrame::new(frame));
        if let Some(ActiveTerm { keys, term }) = &context.config.active_term {
            let proof = ReplicaProof::new(keys, context.process_id, Some(*term));
            context.io.send_early(link, RegisterFrame::Identify(proof.into()));
        }
    }
}

fn select_tickets(context: &Context, invitation: &Invitation, tickets: Vec<Ticket>) -> Vec<Ticket> {
    let find_ticket = |member: &HubId| tickets.iter().find(|ticket| ticket.member == *member);
    context
        .federation
        .list_successors(invitation.hub)
        .iter()
        .filter_map(find_ticket)
        .cloned()
        .collect()
}
