//! Sending group frames, and queueing received ones until a step has the budget for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_protocol::wire::group::{GroupBody, GroupFrame, GroupReply, GroupRequest};
use zoweave_protocol::wire::{EarlyFrame, Frame};
use zoweave_protocol::{Group, HubId, codec, key_log};
use zoweave_runtime::LinkId;

use crate::Context;
use crate::links::LinkRole;

/// How long a request waits for its reply. A closed link is handled at once, so this covers only a
/// peer that is paused or has dropped the request. It is long so that overload causes few retries.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Bounds one peer's queued frames for one group. It exceeds what a peer has outstanding: a full
/// window of rounds takes about 11 MiB.
const MAX_QUEUED_BYTES: usize = 24 << 20;

/// This many replies keep eight workers busy for about 25 ms.
const VERIFICATION_WINDOW: usize = 16;

/// A frame from another hub of the federation.
pub(super) struct InboundFrame {
    pub link: LinkId,
    pub peer: HubId,
    pub frame: GroupFrame,
    size_bytes: usize,
}

/// Where the replies to one request go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Requester {
    pub link: LinkId,
    home: HubId,
    federation_version: u32,
    request_id: u64,
}

#[derive(Default)]
pub(super) struct FrameQueue {
    /// These are cheap and complete rounds, so they go first.
    cosignatures: VecDeque<InboundFrame>,
    frames: VecDeque<InboundFrame>,
    /// The pages of pulls and of stored notices, and their requests, which all other frames overtake.
    pull_frames: VecDeque<InboundFrame>,
    /// How many leading `pull_frames` have had their verification started.
    verifying_count: usize,
    queued_bytes: BTreeMap<HubId, usize>,
}

/// Sends `request` to `peer` if the link to it is open, and returns whether it is.
pub(super) fn send_request(
    context: &mut Context,
    group: &Group,
    peer: HubId,
    request_id: u64,
    request: GroupRequest,
) -> bool {
    let Some(link) = context.links.get_outbound_link(peer) else { return false };
    let (home, federation_version) = (group.home, group.version);
    let frame =
        Frame::from(GroupFrame { home, federation_version, request_id, body: request.into() });
    match frame.requires_commit() {
        true => context.io.send(link, frame),
        false => context.io.send_early(link, EarlyFrame::new(frame)),
    }
    true
}

impl InboundFrame {
    /// Returns `None` unless a hub sent the frame in the right direction. Replies count only on
    /// links that this process dialed, so none can predate its start.
    pub fn authenticate(context: &Context, link: LinkId, frame: GroupFrame) -> Option<Self> {
        match (context.links.get_role(link)?, &frame.body) {
            (LinkRole::InboundHub(peer), GroupBody::Request(_))
            | (LinkRole::OutboundHub(peer), GroupBody::Reply(_)) => {
                Some(Self { link, peer, size_bytes: codec::compute_encoded_size(&frame), frame })
            }
            _ => None,
        }
    }

    pub fn requester(&self) -> Requester {
        let GroupFrame { home, federation_version, request_id, .. } = self.frame;
        Requester { link: self.link, home, federation_version, request_id }
    }
}

impl Requester {
    /// Sends `reply` once everything that it describes is durable.
    pub fn send_reply(self, context: &mut Context, reply: GroupReply) {
        let Self { link, home, federation_version, request_id, .. } = self;
        context
            .io
            .send(link, GroupFrame { home, federation_version, request_id, body: reply.into() });
    }
}

impl FrameQueue {
    /// Drops the frame if its sender is over the limit. Its request then times out and is repeated.
    pub fn push(&mut self, inbound: InboundFrame) {
        let queued_bytes = self.queued_bytes.entry(inbound.peer).or_default();
        if *queued_bytes >= MAX_QUEUED_BYTES {
            return tracing::debug!(peer = %inbound.peer, queued_bytes, "dropping a group frame");
        }
        *queued_bytes += inbound.size_bytes;
        match inbound.frame.body {
            GroupBody::Request(GroupRequest::Fetch(_) | GroupRequest::ReadNotices { .. })
            | GroupBody::Reply(GroupReply::Fetched { .. } | GroupReply::StoredNotices { .. }) => {
                self.pull_frames.push_back(inbound)
            }
            GroupBody::Reply(GroupReply::Cosigned { .. }) => self.cosignatures.push_back(inbound),
            _ => self.frames.push_back(inbound),
        }
    }

    pub fn pop(&mut self) -> Option<InboundFrame> {
        let inbound = self.cosignatures.pop_front().or_else(|| self.frames.pop_front());
        inbound.inspect(|inbound| self.release_bytes(inbound))
    }

    /// Workers verify the following replies while the caller merges this one.
    pub fn pop_pull_frame(&mut self) -> Option<InboundFrame> {
        for inbound in self.pull_frames.iter().take(VERIFICATION_WINDOW).skip(self.verifying_count)
        {
            if let GroupBody::Reply(GroupReply::Fetched { updates, .. }) = &inbound.frame.body {
                key_log::start_verification(updates.iter().flat_map(|update| &update.events));
            }
        }
        let inbound = self.pull_frames.pop_front()?;
        self.verifying_count = self.pull_frames.len().min(VERIFICATION_WINDOW - 1);
        self.release_bytes(&inbound);
        Some(inbound)
    }

    pub fn has_frames(&self) -> bool {
        !self.cosignatures.is_empty() || !self.frames.is_empty()
    }

    pub fn has_pull_frames(&self) -> bool {
        !self.pull_frames.is_empty()
    }

    fn release_bytes(&mut self, inbound: &InboundFrame) {
        self.queued_bytes.entry(inbound.peer).and_modify(|bytes| *bytes -= inbound.size_bytes);
    }
}
