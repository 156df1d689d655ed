//! Relays a node's reads of its access list to the other members of its group, which the node itself
//! may be unable to reach. docs/protocol/access-lists.md specifies the frames.

use std::collections::BTreeMap;

use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::access::{AccessCursor, AccessFrame, SealedEntry};
use zoweave_protocol::{Digest, HubId};
use zoweave_runtime::LinkId;

use crate::{Context, Event};

/// The unanswered requests by node link, and at most one for each member.
#[derive(Default)]
pub(crate) struct AccessRelay(BTreeMap<LinkId, BTreeMap<HubId, PageRequest>>);

#[derive(Clone, Copy)]
pub(crate) struct PageRequest {
    pub list: Digest,
    pub after: Option<AccessCursor>,
}

impl AccessRelay {
    /// `member` may belong to the group only in a version of the federation that this hub lacks.
    pub fn start_read(
        &mut self,
        context: &mut Context,
        link: LinkId,
        member: HubId,
        request: PageRequest,
    ) {
        if context.federation.get_hub(member).is_some() && context.charge_reads(link, 1) {
            self.0.entry(link).or_default().insert(member, request);
            send_request(context, link, member, request);
        }
    }

    pub fn relay_page(
        &mut self,
        context: &mut Context,
        (link, member, list): (LinkId, HubId, Digest),
        entries: Vec<SealedEntry>,
        next: Option<AccessCursor>,
    ) {
        if let Some(requests) = self.0.get_mut(&link)
            && requests.get(&member).is_some_and(|request| request.list == list)
        {
            requests.remove(&member);
            if context.charge_reads(link, entries.len()) {
                let page = AccessFrame::MemberPage { member, list, entries, next };
                context.io.send_early(link, EarlyFrame::new(page));
            }
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: &Event) {
        match *event {
            Event::LinkClosed { link } => drop(self.0.remove(&link)),
            Event::PeerConnected { hub } | Event::PeerDisconnected { hub } => {
                for (&link, requests) in &self.0 {
                    requests
                        .get(&hub)
                        .inspect(|&&request| send_request(context, link, hub, request));
                }
            }
            _ => {}
        }
    }
}

/// Without an open link to `member`, this only requests a dial.
fn send_request(context: &mut Context, link: LinkId, member: HubId, request: PageRequest) {
    if let Some(member_link) = context.connect_to_hub(member) {
        let PageRequest { list, after } = request;
        let frame = AccessFrame::ForwardedRead { reader: link.0, list, after };
        context.io.send_early(member_link, EarlyFrame::new(frame));
    }
}
