//! The links that wait for a login grant, served round-robin by invitation and then by link.

use std::collections::VecDeque;

use zoweave_protocol::InvitationId;
use zoweave_protocol::collections::HashMap;
use zoweave_runtime::LinkId;

#[derive(Default)]
pub(super) struct GrantRequests {
    /// The keys of `link_queues`, in the order of their turns.
    turns: VecDeque<InvitationId>,
    /// The links that wait, oldest first. No queue is empty.
    link_queues: HashMap<InvitationId, VecDeque<LinkId>>,
    /// The logins that each waiting link has yet to be granted.
    requested_counts: HashMap<LinkId, usize>,
}

impl GrantRequests {
    pub fn count_links(&self) -> usize {
        self.requested_counts.len()
    }

    /// A further request on `link` replaces the earlier one, and keeps its position.
    pub fn add_request(&mut self, invitation: InvitationId, link: LinkId, login_count: usize) {
        if self.requested_counts.insert(link, login_count).is_none() {
            let links = self.link_queues.entry(invitation).or_default();
            self.turns.extend(links.is_empty().then_some(invitation));
            links.push_back(link);
        }
    }

    pub fn remove_link(&mut self, invitation: InvitationId, link: LinkId) {
        if self.requested_counts.swap_remove(&link).is_none() {
            return;
        }
        self.link_queues[&invitation].retain(|queued| *queued != link);
        if self.link_queues[&invitation].is_empty() {
            self.link_queues.swap_remove(&invitation);
            self.turns.retain(|queued| *queued != invitation);
        }
    }

    /// Returns the link whose turn it is, and up to `max_count` of its requested logins.
    pub fn pop_request(&mut self, max_count: usize) -> Option<(LinkId, usize)> {
        let invitation = self.turns.pop_front()?;
        let link = self.link_queues[&invitation].pop_front()?;
        if self.link_queues[&invitation].is_empty() {
            self.link_queues.swap_remove(&invitation);
        } else {
            self.turns.push_back(invitation);
        }
        let requested_count = self.requested_counts.swap_remove(&link)?;
        if requested_count > max_count {
            self.add_request(invitation, link, requested_count - max_count);
        }
        Some((link, requested_count.min(max_count)))
    }
}
