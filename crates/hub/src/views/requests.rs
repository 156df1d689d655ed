//! A member's unanswered requests. Each is sent again whenever its link reopens.

use std::collections::VecDeque;

use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::view::{ViewBody, ViewFrame, ViewRequest};
use zoweave_protocol::{Group, HubId, Instant};
use zoweave_runtime::LinkId;

use crate::Context;

pub(super) struct InboundRequest {
    pub peer: HubId,
    pub link: LinkId,
    pub group_version: u32,
    pub request_id: u64,
    pub received_at: Instant,
    pub request: ViewRequest,
}

/// Selects the handler of a request's reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Announcement,
    CatchUp,
    Counter,
    Heartbeat,
    Load,
    Loss,
    Ping,
    Proposal,
    Resignation,
    Survey,
}

pub(super) struct OpenRequest {
    pub purpose: Purpose,
    pub peer: HubId,
    pub created_at: Instant,
    pub sent_at: Instant,
    id: u64,
    pub request: ViewRequest,
}

#[derive(Default)]
pub(super) struct Requests {
    /// Oldest first.
    open: VecDeque<OpenRequest>,
    request_count: u64,
}

impl Requests {
    pub fn send_request(
        &mut self,
        context: &mut Context,
        group: &Group,
        purpose: Purpose,
        peers: impl IntoIterator<Item = HubId>,
        request: &ViewRequest,
    ) {
        let (hub, now) = (context.hub_id, context.io.now.monotonic);
        for peer in peers.into_iter().filter(|&peer| peer != hub) {
            let (id, request) = (self.allocate_id(), request.clone());
            let mut open =
                OpenRequest { purpose, peer, created_at: now, sent_at: now, id, request };
            open.transmit(context, group);
            self.open.push_back(open);
        }
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.request_count += 1;
        self.request_count
    }

    pub fn resend_requests(&mut self, context: &mut Context, group: &Group, peer: HubId) {
        let requests = self.open.iter_mut().filter(|open| open.peer == peer);
        requests.for_each(|open| open.transmit(context, group));
    }

    pub fn take_request(&mut self, peer: HubId, id: u64) -> Option<OpenRequest> {
        self.open.remove(self.open.iter().position(|open| (open.peer, open.id) == (peer, id))?)
    }

    /// Waits for a further reply to `request`.
    pub fn reopen_request(&mut self, request: OpenRequest) {
        self.open.push_back(request);
    }

    /// Replies to the canceled requests are ignored.
    pub fn cancel_requests(&mut self, purpose: Purpose) {
        self.open.retain(|open| open.purpose != purpose);
    }

    /// Lists the oldest first.
    pub fn list_requests(&self, purpose: Purpose) -> impl Iterator<Item = &OpenRequest> {
        self.open.iter().filter(move |open| open.purpose == purpose)
    }

    pub fn list_peers<const N: usize>(&self, purposes: [Purpose; N]) -> Vec<HubId> {
        let requests = self.open.iter().filter(|open| purposes.contains(&open.purpose));
        requests.map(|open| open.peer).collect()
    }

    pub fn get_oldest_time(&self, purpose: Purpose) -> Option<Instant> {
        self.list_requests(purpose).next().map(|open| open.created_at)
    }
}

impl OpenRequest {
    fn transmit(&mut self, context: &mut Context, group: &Group) {
        let Some(link) = context.connect_to_hub(self.peer) else { return };
        self.sent_at = context.io.now.monotonic;
        let frame = build_frame(group, self.id, ViewBody::Request(self.request.clone()));
        match self.purpose {
            // The sender's own counter or promise must be durable first.
            Purpose::Counter | Purpose::Proposal if self.request != ViewRequest::PreVote => {
                context.io.send(link, frame)
            }
            _ => context.io.send_early(link, EarlyFrame::new(frame)),
        }
    }
}

pub(super) fn build_frame(group: &Group, request_id: u64, body: ViewBody) -> ViewFrame {
    ViewFrame { home: group.home, group_version: group.version, request_id, body }
}
