//! Forwards the tunnels of other hubs and of nodes, and issues the tickets that nodes need for them.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::{LinkError, TunnelFrame};
use zoweave_protocol::{Digest, HubId, InvitationId, Ticket};
use zoweave_runtime::LinkId;
use zoweave_runtime::token_bucket::Rate;

use super::{LinkRole, NodeCredential};
use crate::Context;
use crate::limits::Limit;

/// Another hub chooses the ids in its tickets. It must neither multiply its limits that way, nor use
/// up those of an invitation that it did not issue.
const ACCOUNTS_PER_GUEST_GROUP: u8 = 16;

/// By link, the hub that is charged for a tunnel, and the invitation if its node opened it.
pub(super) type Tunnels = HashMap<LinkId, (HubId, Option<InvitationId>)>;

impl Context<'_> {
    pub(crate) fn handle_tunnel_frame(&mut self, link: LinkId, frame: TunnelFrame) {
        let result =
            match (frame, self.links.get_role(link), self.links.invitations.get(&link).copied()) {
                (TunnelFrame::Open { target, .. }, Some(LinkRole::InboundHub(hub)), _) => {
                    self.open_tunnel(link, target, (hub, None))
                }
                (
                    TunnelFrame::Open { target, ticket: Some(ticket) },
                    Some(LinkRole::Unauthenticated),
                    _,
                ) => self.check_ticket(&ticket).and_then(|_| {
                    self.open_tunnel(link, target, (ticket.home, Some(ticket.invitation)))
                }),
                (TunnelFrame::RequestTickets, _, Some(NodeCredential { home, invitation, .. }))
                    if home == self.hub_id =>
                {
                    return self.issue_tickets(link, invitation);
                }
                _ => return self.reject_frame(link, "Tunnel"),
            };
        if let Err(error) = result {
            self.reject_link(link, error);
        }
    }

    /// Closes the tunnels of the hubs that have left the federation, and what their tickets opened.
    pub(crate) fn close_links_of_removed_hubs(&mut self) {
        let credentials = self.links.list_credentials();
        let removed = credentials
            .filter(|(_, (hub, _))| self.federation.get_hub(*hub).is_none() && *hub != self.hub_id);
        for (link, _) in Vec::from_iter(removed) {
            self.close_link(link);
        }
    }

    /// Checks that `ticket` admits a node to this hub now.
    pub(crate) fn check_ticket(&self, ticket: &Ticket) -> Result<NodeCredential, LinkError> {
        let Ticket { home, invitation, member, .. } = *ticket;
        if member != self.hub_id || !self.is_member_of(home) || !ticket.has_valid_signature() {
            return Err(LinkError::InvalidTicket { home, invitation });
        }
        if self.is_invitation_revoked(home, invitation) {
            return Err(LinkError::RevokedInvitation(invitation));
        }
        let index = invitation.0[0] % ACCOUNTS_PER_GUEST_GROUP;
        let digest = Digest::hash_bytes(&[&home.0[..], &[index]].concat());
        let account = InvitationId(std::array::from_fn(|index| digest.0[index]));
        Ok(NodeCredential { home, invitation, account })
    }

    fn open_tunnel(
        &mut self,
        link: LinkId,
        target: HubId,
        owner @ (hub, invitation): (HubId, Option<InvitationId>),
    ) -> Result<(), LinkError> {
        let bytes_per_second = self.config.tunnel_bytes_per_second;

        // A node has links only to the members of its group.
        let is_permitted = bytes_per_second > 0
            && target != self.hub_id
            && (invitation.is_none()
                || self.federation.get_group(hub).is_some_and(|group| group.contains(target)));
        let Some(entry) = self.federation.get_hub(target).filter(|_| is_permitted) else {
            return Err(LinkError::ForbiddenTarget(target));
        };
        let address = entry.select_address(&self.config.peer_addresses).to_owned();
        check_capacity(&self.links.tunnels, self.config.max_tunnel_count, owner)
            .inspect_err(|error| self.report_limit(Limit::Links, error))?;
        // For all other components the link ends here.
        self.remove_link(link);
        self.links.tunnels.insert(link, owner);
        let rate = Rate { tokens_per_second: bytes_per_second, burst_tokens: bytes_per_second };
        self.io.mark_authenticated(link, None);
        self.io.forward(link, address, hub, rate);
        Ok(())
    }

    /// Answers once per link and federation version, which costs less than the link's handshake.
    fn issue_tickets(&mut self, link: LinkId, invitation: InvitationId) {
        let version = self.federation.version();
        if self.links.ticket_versions.insert(link, version) == Some(version) {
            return;
        }
        let cosigners =
            self.federation.get_group(self.hub_id).into_iter().flat_map(|group| &group.cosigners);
        let tickets: Vec<_> =
            cosigners.map(|&member| Ticket::new(&self.config.key, invitation, member)).collect();
        self.io.send(link, TunnelFrame::Tickets(tickets));
    }
}

/// A hub with its nodes gets at most half of what the others leave, and one invitation a fifth. So
/// no few of them can exclude the rest.
fn check_capacity(
    tunnels: &Tunnels,
    max_count: usize,
    owner: (HubId, Option<InvitationId>),
) -> Result<(), LinkError> {
    let (free_count, unit) = (max_count - tunnels.len(), format!("tunnels of hub {}", owner.0));
    let hub_tunnels = tunnels.values().filter(|(hub, _)| *hub == owner.0);
    LinkError::check_limit(&unit, hub_tunnels.clone().count() + 1, free_count)?;
    let own_count = hub_tunnels.filter(|other| **other == owner).count();
    LinkError::check_limit(&unit, own_count + 1, free_count.div_ceil(4))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_invitation_or_hub_takes_all_tunnels() {
        let mut tunnels = Tunnels::default();
        let mut fill_share = |hub, get_invitation: fn(u64) -> u64| {
            let first_number = tunnels.len() as u64;
            (first_number..)
                .take_while(|&number| {
                    let owner = (hub, Some(InvitationId(get_invitation(number).to_be_bytes())));
                    check_capacity(&tunnels, 4096, owner).is_ok()
                        && tunnels.insert(LinkId(number), owner).is_none()
                })
                .count()
        };
        assert_eq!(fill_share(HubId::MIN, |_| 0), 820);
        assert_eq!(fill_share(HubId::MIN, |number| number), 2048 - 820);
        assert_eq!(fill_share(HubId::MAX, |number| number), 1024);
    }
}
