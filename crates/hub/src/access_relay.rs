//! Relays a node's reads of its access list to the other members of its group, which the node itself
//! may be unable to reach. docs/protocol/access-lists.md specifies the frames.

use std::collections::BTreeMap;

use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::access::{AccessCursor, AccessFrame, SealedEntry};
use zoweave_protocol::{Digest, HubId};
use zoweave_runtime::LinkId;

use crate::{Context, Event};

/// Per link. It exceeds the size of any group.
const MAX_DEFERRED_REQUEST_COUNT: usize = 64;

/// The unanswered requests by node link, and at most one for each member.
#[derive(Default)]
pub(crate) struct AccessRelay {
    requests: BTreeMap<LinkId, BTreeMap<HubId, PageRequest>>,
    /// Those whose member is not in this hub's version of the federation.
    deferred_requests: BTreeMap<LinkId, BTreeMap<HubId, PageRequest>>,
}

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
        if context.charge_reads(link, 1) {
            self.add_request(context, link, member, request);
        }
    }

    fn add_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        member: HubId,
        request: PageRequest,
    ) {
        if context.federation.get_hub(member).is_some() {
            self.requests.entry(link).or_default().insert(member, request);
            return send_request(context, link, member, request);
        }
        let requests = self.deferred_requests.entry(link).or_default();
        if requests.len() < MAX_DEFERRED_REQUEST_COUNT {
            requests.insert(member, request);
        } else {
            context.reject_frame(link, "ReadMemberPage");
        }
    }

    pub fn relay_page(
        &mut self,
        context: &mut Context,
        (link, member, list): (LinkId, HubId, Digest),
        entries: Vec<SealedEntry>,
        next: Option<AccessCursor>,
    ) {
        if let Some(requests) = self.requests.get_mut(&link)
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
            Event::LinkClosed { link } => {
                self.requests.remove(&link);
                self.deferred_requests.remove(&link);
            }
            Event::FederationChanged => {
                for (link, requests) in std::mem::take(&mut self.deferred_requests) {
                    for (member, request) in requests {
                        self.add_request(context, link, member, request);
                    }
                }
            }
            Event::PeerConnected { hub } | Event::PeerDisconnected { hub } => {
                for (&link, requests) in &self.requests {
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
