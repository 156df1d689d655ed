//! The receiving end of a feed: a follower installs a view and then stores its batches, and a proposer
//! reads the log with which its view starts.
//!
//! A feed exists only under the member's promise, so a higher promise ends its acknowledgements. It
//! installs the log no earlier than the last batch that the source had when this process asked.

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::feed::{
    Batch, Comparison, FeedReply, FeedRequest, FeedStart, LogState, Position,
};
use zoweave_protocol::wire::view::ViewBody;
use zoweave_protocol::{HubId, View};
use zoweave_runtime::{Io, LinkId};

use super::failure_detector::get_round_trip;
use super::log::SessionLog;
use super::log_copy::LogCopy;
use super::member::Member;
use super::requests::build_frame;
use crate::{Context, Reply};

pub(super) struct Feed {
    pub source: HubId,
    id: u64,
    link: LinkId,
    phase: Phase,
}

enum Phase {
    /// With this log's state in the request.
    Opening(LogState),
    Open(Box<Stream>),
    /// The source asks for another feed when it can serve one.
    Closed,
}

struct Stream {
    view: Option<View>,
    /// The source's state when it started the feed.
    target: LogState,
    /// Of the latest batch that was received.
    position: Position,
    install: Option<Install>,
    is_acknowledgement_due: bool,
}

enum Install {
    Replay { start: Position, expected_root: [u8; 16] },
    Copy(LogCopy),
}

pub(super) enum FeedStatus {
    Opening,
    Installing,
    Installed,
    Closed,
}

impl Feed {
    pub fn get_status(&self) -> FeedStatus {
        match &self.phase {
            Phase::Opening(_) => FeedStatus::Opening,
            Phase::Open(stream) if stream.install.is_some() => FeedStatus::Installing,
            Phase::Open(_) => FeedStatus::Installed,
            Phase::Closed => FeedStatus::Closed,
        }
    }
}

impl Stream {
    /// Returns `None` if the source contradicts itself.
    fn new(io: &mut Io<Reply>, log: &mut SessionLog, start: FeedStart) -> Option<Self> {
        let FeedStart { view, state: target, comparison } = start;
        let (own, is_proposer) = (log.position(), view.is_none());
        (own <= target.position).then_some(())?;
        let (position, install) = match comparison {
            Comparison::Root(expected_root) => {
                (!log.state().is_dirty || mutation::is_removed(Rule::DirtyLogIsCompared))
                    .then_some(())?;
                (own, Install::Replay { start: own, expected_root })
            }
            Comparison::Buckets(fingerprints) => {
                // A later position under the same tag has lost nothing, whatever its holder claims.
                let is_merged = (is_proposer && own.tag == target.position.tag)
                    || mutation::is_removed(Rule::InstallReplacesEntries);
                let copy = LogCopy::new(log.list_differing_buckets(&fingerprints), is_merged);
                log.mark_dirty(&mut io.store);
                (target.position, Install::Copy(copy))
            }
        };
        Some(Self { view, target, position, install: Some(install), is_acknowledgement_due: false })
    }

    /// Returns `None` if a batch is invalid, or exceeds the quota.
    fn apply_batches(
        &mut self,
        io: &mut Io<Reply>,
        log: &mut SessionLog,
        batches: Vec<Batch>,
    ) -> Option<()> {
        let mut position = self.position;
        for batch in &batches {
            let has_expected_tag = (position.tag..=self.target.position.tag).contains(&batch.tag);
            position = Position { tag: batch.tag, index: position.index.checked_add(1)? };
            let is_expected =
                has_expected_tag && (self.view.is_some() || position <= self.target.position);
            (is_expected && log.admits_batch(batch)).then_some(())?;
        }
        (self.position, self.is_acknowledgement_due) = (position, true);
        match &self.install {
            Some(Install::Copy(copy)) => {
                log.apply_batches(io, &batches, |key| copy.has_copied(key))
            }
            _ => log.append_batches(io, batches),
        }
        self.advance_install(io, log)
    }

    /// Returns `None` if the batches have not led to the source's entries.
    fn advance_install(&mut self, io: &mut Io<Reply>, log: &mut SessionLog) -> Option<()> {
        match self.install {
            Some(Install::Replay { start, expected_root })
                if self.position.index >= self.target.position.index =>
            {
                if self.position != self.target.position
                    || (log.compute_root_fingerprint() != expected_root
                        && !mutation::is_removed(Rule::DirtyLogIsCompared))
                {
                    tracing::warn!("the session log differs from another member's at one position");
                    log.set_state(&mut io.store, LogState { position: start, is_dirty: true });
                    return None;
                }
            }
            Some(Install::Copy(ref copy)) if copy.is_complete() => {
                let is_dirty = self.target.is_dirty || (self.view.is_none() && copy.is_merged);
                log.set_state(&mut io.store, LogState { position: self.position, is_dirty });
            }
            _ => return Some(()),
        }
        if self.view.is_some() {
            log.complete_install(&mut io.store);
        }
        (self.install, self.is_acknowledgement_due) = (None, true);
        Some(())
    }
}

impl Member {
    /// Returns the view whose batches this member stores as a follower.
    pub fn get_followed_view(&self) -> Option<View> {
        let Phase::Open(stream) = &self.feed.as_ref()?.phase else { return None };
        stream.view.filter(|_| stream.install.is_none())
    }

    /// Does nothing until the link to `source` is open.
    pub fn open_feed(&mut self, context: &mut Context, source: HubId) {
        let Some(link) = context.connect_to_hub(source) else { return };
        let (id, state) = (self.requests.allocate_id(), self.log.state());
        self.feed = Some(Feed { source, id, link, phase: Phase::Opening(state) });
        self.send_feed_request(
            context,
            FeedRequest::Open { number: self.promised_number(), state },
        );
    }

    pub fn close_feed(&mut self, context: &mut Context) {
        self.send_feed_request(context, FeedRequest::Close);
        self.feed = None;
    }

    /// `source` may have ignored or refused the feed, and may serve one now.
    pub fn retry_feed(&mut self, context: &mut Context, source: HubId) {
        if (self.feed.as_ref())
            .is_some_and(|feed| feed.source == source && !matches!(feed.phase, Phase::Open(_)))
        {
            self.close_feed(context);
        }
    }

    pub fn handle_feed_reply(
        &mut self,
        context: &mut Context,
        (link, id): (LinkId, u64),
        reply: FeedReply,
    ) {
        let Some(mut feed) = self.feed.take_if(|feed| (feed.link, feed.id) == (link, id)) else {
            return;
        };
        let has_failed = self.apply_feed_reply(context, &mut feed, reply).is_none();
        self.record_proposal_progress(context);
        self.feed = Some(feed);
        if has_failed {
            self.send_feed_request(context, FeedRequest::Close);
            self.feed.iter_mut().for_each(|feed| feed.phase = Phase::Closed);
        }
    }

    /// Follows the leader, and sends this step's requests. One acknowledgement covers all its batches.
    pub fn advance_feed(&mut self, context: &mut Context) {
        if self.feed.is_none()
            && self.voter.is_current()
            && let Some(leader) = self.get_leader().filter(|&leader| leader != self.hub)
        {
            self.open_feed(context, leader);
        }
        while let Some(Feed { phase: Phase::Open(stream), .. }) = &mut self.feed {
            let request = if std::mem::take(&mut stream.is_acknowledgement_due) {
                let is_installed = stream.install.is_none() && stream.view.is_some();
                FeedRequest::Acknowledge { index: stream.position.index, is_installed }
            } else if let Some(Install::Copy(copy)) = &mut stream.install
                && let Some(request) = copy.pop_request(context.io)
            {
                request
            } else {
                break;
            };
            self.send_feed_request(context, request);
        }
    }

    /// Returns `None` if the feed must end.
    fn apply_feed_reply(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        reply: FeedReply,
    ) -> Option<()> {
        match (&mut feed.phase, reply) {
            (&mut Phase::Opening(state), FeedReply::Start(start)) if state == self.log.state() => {
                self.is_expected_start(feed.source, &start).then_some(())?;
                self.end_primary(context);
                let mut stream = Stream::new(context.io, &mut self.log, *start)?;
                stream.advance_install(context.io, &mut self.log)?;
                feed.phase = Phase::Open(Box::new(stream));
            }
            (Phase::Open(stream), FeedReply::Batches { first_index, batches, common_index }) => {
                (first_index.checked_sub(1) == Some(stream.position.index)).then_some(())?;
                // An install ends at a certain batch.
                let mut batches = batches.into_iter();
                while batches.len() > 0 {
                    let count = if stream.install.is_some() { 1 } else { batches.len() };
                    let next_batches = batches.by_ref().take(count).collect();
                    stream.apply_batches(context.io, &mut self.log, next_batches)?;
                }
                self.log.recent.drop_batches_up_to(common_index);
                self.record_report_arrival(context, feed.source);
            }
            (Phase::Open(stream), page) => {
                let Some(Install::Copy(copy)) = &mut stream.install else { return None };
                let round_trip = get_round_trip(context, feed.source);
                copy.handle_page(context.io, &mut self.log, page, round_trip)?;
                stream.advance_install(context.io, &mut self.log)?;
            }
            _ => return None,
        }
        if let Phase::Open(stream) = &feed.phase
            && let Some(view) = stream.view.filter(|_| stream.install.is_none())
        {
            self.record_accepted_view(context, view);
        }
        Some(())
    }

    fn is_expected_start(&self, source: HubId, start: &FeedStart) -> bool {
        let Some(view) = start.view else {
            return self.get_awaited_source() == Some((source, start.state));
        };
        let number = self.promised_number();
        (view.number, start.state.position.tag, view.primary) == (number, number, source)
            && view.group_version == self.group.version
            && !start.state.is_dirty
    }

    fn send_feed_request(&self, context: &mut Context, request: FeedRequest) {
        let Some(feed) = self.feed.as_ref().filter(|feed| !matches!(feed.phase, Phase::Closed))
        else {
            return;
        };
        let requires_commit = matches!(request, FeedRequest::Acknowledge { .. });
        let frame = build_frame(&self.group, feed.id, ViewBody::FeedRequest(request));
        match requires_commit {
            true => context.io.send(feed.link, frame),
            false => context.io.send_early(feed.link, EarlyFrame::new(frame)),
        }
    }
}
