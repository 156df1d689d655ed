//! Selects among the invitations that the node has from one hub.

use zoweave_protocol::{HubId, Invitation};

use super::{GroupLinks, Links, SlotId};
use crate::Context;

impl Links {
    /// Returns the invitation with which the node joins `home`.
    pub(crate) fn get_invitation(&self, home: HubId) -> Option<&Invitation> {
        Some(&self.groups.get(&home)?.invitation)
    }

    /// Whether the first link for the group of `home` awaits the answer to its `Join`.
    pub(crate) fn is_joining(&self, home: HubId) -> bool {
        let slot = self.groups.get(&home).map(|group| &group.slots[0]);
        slot.is_some_and(|slot| slot.link.is_some() && slot.joined.is_none())
    }

    /// Replaces the links to the hub of `invitation`, so that the next join checks it.
    pub(crate) fn rejoin_group(&mut self, context: &mut Context, invitation: Invitation) {
        let home = invitation.hub;
        if let Some(group_index) = self.groups.get_index_of(&home) {
            // A link that closes after an error logs no warning.
            self.groups[group_index].last_error = Some(String::new());
            self.close_link(context, SlotId { group_index, index: 0 }, "new invitation");
            self.groups[group_index].last_error = None;
            let standby = self.groups[group_index].standbys.swap_remove(&home);
            standby.and_then(|standby| standby.link).inspect(|&link| context.io.close(link));
        }
        self.set_invitation(context, invitation);
        self.connect_to_group(home);
    }
}

impl GroupLinks {
    /// Keeps the present invitation as the first alternative.
    pub(super) fn select_invitation(&mut self, invitation: Invitation) {
        let previous = std::mem::replace(&mut self.invitation, invitation);
        self.other_invitations.push_front(previous);
        self.other_invitations.retain(|other| *other != self.invitation);
        self.ticket_version = None;
    }

    /// The home hub has refused the link, perhaps because it has revoked the present invitation.
    pub(super) fn select_next_invitation(&mut self) {
        if let Some(next) = self.other_invitations.pop_front() {
            self.other_invitations.push_back(std::mem::replace(&mut self.invitation, next));
            self.ticket_version = None;
        }
    }
}
