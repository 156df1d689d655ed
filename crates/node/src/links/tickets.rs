//! Stores the tickets with which the node reaches the other members of its groups.

use zoweave_protocol::ticket::EncryptedTicket;
use zoweave_protocol::wire::TunnelFrame;
use zoweave_protocol::{HubId, Invitation, Ticket};
use zoweave_runtime::{LinkId, Table};

use crate::{Context, table_ids};

/// By home hub.
const TICKETS: Table<HubId, Vec<EncryptedTicket>> = Table::new(table_ids::TICKETS);

/// Returns the tickets of `invitation` for the current cosigners of its hub.
pub(super) fn load_tickets(context: &Context, invitation: &Invitation) -> Vec<Ticket> {
    let tickets = context.io.store.get(&TICKETS, &invitation.hub).into_iter().flatten();
    select_tickets(
        context,
        invitation,
        tickets.filter_map(|ticket| ticket.decrypt(invitation)).collect(),
    )
}

pub(super) fn store_tickets(context: &mut Context, invitation: &Invitation, tickets: Vec<Ticket>) {
    let tickets = select_tickets(context, invitation, tickets).into_iter();
    let tickets = tickets.map(|ticket| ticket.encrypt(invitation)).collect();
    context.io.store.put(&TICKETS, &invitation.hub, &tickets);
}

/// `link` has joined the home hub with `invitation`.
pub(super) fn request_missing_tickets(
    context: &mut Context,
    invitation: &Invitation,
    link: LinkId,
) {
    if load_tickets(context, invitation).len() < list_cosigners(context, invitation).len() {
        context.io.send(link, TunnelFrame::RequestTickets);
    }
}

fn select_tickets(context: &Context, invitation: &Invitation, tickets: Vec<Ticket>) -> Vec<Ticket> {
    let find_ticket = |member: &HubId| tickets.iter().find(|ticket| ticket.member == *member);
    list_cosigners(context, invitation).iter().filter_map(find_ticket).cloned().collect()
}

fn list_cosigners<'a>(context: &'a Context, invitation: &Invitation) -> &'a [HubId] {
    context.federation.get_group(invitation.hub).map_or(&[], |group| &group.cosigners)
}
