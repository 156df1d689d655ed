//! The links that wait for a login grant, served round-robin by invitation and then by link.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{HubId, InvitationId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::FairQueue;

use crate::witness::Witness;

#[derive(Default)]
pub(super) struct GrantRequests {
    links: FairQueue<InvitationId, LinkId>,
    /// The logins that each waiting link has yet to be granted.
    requested_counts: HashMap<LinkId, usize>,
}

impl GrantRequests {
    pub fn count_links(&self) -> usize {
        self.requested_counts.len()
    }

    /// Whether a link waits, and the group of `home` can witness its logins now.
    pub fn is_grantable(&self, witness: &Witness, home: HubId) -> bool {
        !self.links.is_empty()
            && witness.is_primary(home)
            && witness.is_current_for_group(home)
            && !witness.is_stalled()
    }

    /// A further request on `link` replaces the earlier one, and keeps its position.
    pub fn add_request(&mut self, invitation: InvitationId, link: LinkId, login_count: usize) {
        if self.requested_counts.insert(link, login_count).is_none() {
            self.links.push(invitation, link);
        }
    }

    pub fn remove_link(&mut self, invitation: InvitationId, link: LinkId) {
        if self.requested_counts.swap_remove(&link).is_some() {
            self.links.retain_items(&invitation, |queued| *queued != link);
        }
    }

    /// Returns the link whose turn it is, and up to `max_count` of its requested logins.
    pub fn pop_request(&mut self, max_count: usize) -> Option<(LinkId, usize)> {
        let (invitation, link) = self.links.pop()?;
        let requested_count = self.requested_counts.swap_remove(&link)?;
        if requested_count > max_count {
            self.add_request(invitation, link, requested_count - max_count);
        }
        Some((link, requested_count.min(max_count)))
    }
}
