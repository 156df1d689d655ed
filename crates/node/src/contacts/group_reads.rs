//! Reads the node's access list from a majority of a group, through its primary.
//!
//! This applies while the log lacks its completion marker. Before store format 4, a primary forwarded each
//! write to all members, and served only while it reached a majority. So any majority has the changes
//! from such a failover, which the home hub alone lacks.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::access::{AccessCursor, AccessFrame};
use zoweave_protocol::{Digest, HubId};
use zoweave_runtime::LinkId;

use crate::Context;
use crate::links::Links;

/// The reads of one list.
#[derive(Default)]
pub(super) struct GroupReads {
    /// By link to a primary.
    reads: BTreeMap<LinkId, GroupRead>,
    is_complete: bool,
}

#[derive(Default)]
struct GroupRead {
    requested_members: BTreeSet<HubId>,
    finished_members: BTreeSet<HubId>,
}

impl GroupReads {
    /// Whether a majority of any group has returned the list.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Requests the page after `next`. Returns false if no page of `member` is expected on `link`.
    pub fn record_page(
        &mut self,
        context: &mut Context,
        (link, member, list): (LinkId, HubId, Digest),
        next: Option<AccessCursor>,
    ) -> bool {
        let Some(read) = self.reads.get_mut(&link) else { return false };
        match next {
            Some(_) if self.is_complete => {}
            Some(_) => request_page(context, (link, member, list), next),
            None => drop(read.finished_members.insert(member)),
        }
        true
    }

    /// `is_merged` tells whether the hub on a link has returned its own copy.
    pub fn flush(
        &mut self,
        context: &mut Context,
        links: &Links,
        list: Digest,
        is_merged: impl Fn(LinkId) -> bool,
    ) {
        if self.is_complete {
            return;
        }
        self.reads.retain(|link, _| links.get_hub(*link).is_some());
        for link in links.list_first_links().filter_map(|(link, _)| link) {
            let Some(primary) = links.get_hub(link) else { continue };
            let group = context.federation.get_group(primary.home);
            let mut others = Vec::from_iter(group.into_iter().flat_map(|group| group.members()));
            let member_count = others.len();
            others.retain(|member| *member != primary.member);
            let read = self.reads.entry(link).or_default();
            for &member in &others {
                if read.requested_members.insert(member) {
                    request_page(context, (link, member, list), None);
                }
            }
            others.retain(|member| read.finished_members.contains(member));
            self.is_complete |= is_merged(link) && 2 * (others.len() + 1) > member_count;
        }
    }
}

fn request_page(
    context: &mut Context,
    (link, member, list): (LinkId, HubId, Digest),
    after: Option<AccessCursor>,
) {
    let request = AccessFrame::ReadMemberPage { member, list, after };
    context.io.send_early(link, EarlyFrame::new(request));
}
