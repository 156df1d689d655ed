//! The sending end of feeds: a primary's to its followers, and any member's to a proposer.
//!
//! Both last only while the member's promise stays the same. So a proposer reads a log that does not change.
//!
//! An acknowledgement is overdue after the follower's usual time and four deviations.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::feed::{Comparison, FeedReply, FeedRequest, FeedStart, LogState};
use zoweave_protocol::wire::view::ViewBody;
use zoweave_protocol::{Group, HubId, Instant, View};
use zoweave_runtime::scheduling::RoundTripEstimator;
use zoweave_runtime::{Io, LinkId};

use super::log::SessionLog;
use super::member::Member;
use super::requests::build_frame;
use super::slowness::MIN_SLOW_DELAY;
use crate::{Context, Reply};

/// Bounds the unacknowledged batches of one feed. At a round trip of 300 ms it carries 80,000 reports a second.
const WINDOW_BYTES: usize = 4 << 20;
/// Scheduling alone delays an acknowledgement by this much, so it is not overdue before.
const MIN_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(5);
/// How long the followers that no confirmation needs wait for a batch.
const MAX_BATCH_DELAY: Duration = Duration::from_secs(1);
/// The same while a follower's latency varies. Each batch is one sample, and one a second is too few to
/// tell repeated pauses from a single one within seconds.
const SAMPLING_BATCH_DELAY: Duration = Duration::from_millis(250);

pub(super) struct Subscriber {
    pub peer: HubId,
    link: LinkId,
    id: u64,
    /// The receiver's state, until the feed starts.
    unstarted_state: Option<LogState>,
    /// The index of the feed's start, up to which the receiver needs every batch to install the log.
    target_index: u64,
    sent_index: u64,
    /// Set once the receiver has installed the view.
    pub stored_index: Option<u64>,
    /// Oldest first.
    unacknowledged_frames: VecDeque<SentFrame>,
    pub unacknowledged_bytes: usize,
    /// From a frame to its acknowledgement.
    pub latency: RoundTripEstimator,
    /// The same, with each sample limited to the timeout, so that one pause does not delay the detection
    /// of the next.
    usual_latency: RoundTripEstimator,
    /// When the receiver gets the batches that were withheld from it.
    pub send_deadline: Option<Instant>,
}

struct SentFrame {
    last_index: u64,
    byte_count: usize,
    sent_at: Instant,
}

/// What a feed is sent from.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub group: &'a Group,
    pub log: &'a SessionLog,
    /// See [`FeedReply::Batches`].
    pub common_index: u64,
}

impl Subscriber {
    pub fn has_unsent_batches(&self, log: &SessionLog) -> bool {
        self.unstarted_state.is_none() && self.sent_index < log.position().index
    }

    /// Whether the receiver can install the log only with batches that were not sent yet.
    pub fn is_replaying(&self) -> bool {
        self.sent_index < self.target_index
    }

    /// Returns how long an acknowledgement is expected to take. An overdue one raises that at once.
    pub fn estimate_latency(&self, now: Instant) -> Duration {
        self.measure_wait(now).max(self.latency.smoothed())
    }

    /// Returns the time after which an acknowledgement is overdue.
    pub fn compute_timeout(&self) -> Duration {
        self.usual_latency.compute_timeout().max(MIN_ACKNOWLEDGEMENT_TIMEOUT)
    }

    /// Returns how long a batch that no confirmation needs from this follower is withheld.
    pub fn select_batch_delay(&self) -> Duration {
        match self.latency.compute_timeout() > self.latency.smoothed() + MIN_SLOW_DELAY {
            true => SAMPLING_BATCH_DELAY,
            false => MAX_BATCH_DELAY,
        }
    }

    /// Returns the age of the oldest unacknowledged frame.
    pub fn measure_wait(&self, now: Instant) -> Duration {
        let oldest = self.unacknowledged_frames.front();
        oldest.map_or(Duration::ZERO, |frame| now.duration_since(frame.sent_at))
    }

    /// Sends batches until `window_bytes` are unacknowledged. Returns false, and closes the feed, if the
    /// receiver is too far behind.
    fn send_batches(&mut self, io: &mut Io<Reply>, source: Source, window_bytes: usize) -> bool {
        while self.has_unsent_batches(source.log) && self.unacknowledged_bytes < window_bytes {
            let Some((batches, byte_count)) = source.log.recent.read_batches(self.sent_index)
            else {
                self.send_reply(io, source.group, FeedReply::Closed);
                return false;
            };
            let (first_index, common_index) = (self.sent_index + 1, source.common_index);
            self.sent_index += batches.len() as u64;
            self.record_frame(io, byte_count);
            self.send_reply(
                io,
                source.group,
                FeedReply::Batches { first_index, batches, common_index },
            );
        }
        if !self.has_unsent_batches(source.log) {
            self.send_deadline = None;
        }
        true
    }

    /// As [`Self::send_batches`], within the feed's window.
    pub fn send_window(&mut self, io: &mut Io<Reply>, source: Source) -> bool {
        self.send_batches(io, source, WINDOW_BYTES)
    }

    fn start(&mut self, io: &mut Io<Reply>, source: Source, view: Option<View>) {
        let Some(receiver) = self.unstarted_state.take() else { return };
        let (log, state) = (source.log, source.log.state());
        let is_clean = !(receiver.is_dirty || state.is_dirty);
        let comparison;
        (self.sent_index, comparison) = if log.recent.continues_from(receiver.position)
            && (is_clean || mutation::is_removed(Rule::DirtyLogIsCompared))
        {
            (receiver.position.index, Comparison::Root(log.compute_root_fingerprint()))
        } else {
            (state.position.index, Comparison::Buckets(log.list_fingerprints()))
        };
        self.target_index = state.position.index;
        let start = FeedStart { view, state, comparison };
        self.send_reply(io, source.group, FeedReply::Start(Box::new(start)));
    }

    fn record_frame(&mut self, io: &Io<Reply>, byte_count: usize) {
        let (last_index, sent_at) = (self.sent_index, io.now.monotonic);
        self.unacknowledged_frames.push_back(SentFrame { last_index, byte_count, sent_at });
        self.unacknowledged_bytes += byte_count;
    }

    /// Returns when the oldest frame that this acknowledges was sent.
    fn record_acknowledgement(
        &mut self,
        now: Instant,
        index: u64,
        is_installed: bool,
    ) -> Option<Instant> {
        if is_installed && (self.target_index..=self.sent_index).contains(&index) {
            self.stored_index = self.stored_index.max(Some(index));
        }
        let sent_at =
            self.unacknowledged_frames.front().filter(|frame| frame.last_index <= index)?.sent_at;
        while let Some(frame) =
            self.unacknowledged_frames.pop_front_if(|frame| frame.last_index <= index)
        {
            self.unacknowledged_bytes -= frame.byte_count;
        }
        self.latency.add_sample(now.duration_since(sent_at));
        self.usual_latency.add_sample(now.duration_since(sent_at).min(self.compute_timeout()));
        Some(sent_at)
    }

    fn send_reply(&self, io: &mut Io<Reply>, group: &Group, reply: FeedReply) {
        send_reply(io, group, (self.link, self.id), reply);
    }
}

impl Member {
    pub fn handle_feed_request(
        &mut self,
        context: &mut Context,
        (peer, link, id): (HubId, LinkId, u64),
        group_version: u32,
        request: FeedRequest,
    ) {
        if let FeedRequest::Open { number, state } = request {
            // The sender repeats its request once both hubs have the same federation version.
            if group_version == self.group.version && self.group.contains(peer) {
                self.add_subscriber(context, (peer, link, id), number, state);
            }
            return;
        }
        let is_addressed = |feed: &Subscriber| {
            (feed.link, feed.id) == (link, id)
                && (feed.unstarted_state.is_none() || request == FeedRequest::Close)
        };
        let Some(index) = self.subscribers.iter().position(is_addressed) else { return };
        self.record_proposal_progress(context);
        let source = Source { group: &self.group, log: &self.log, common_index: 0 };
        let (subscriber, now) = (&mut self.subscribers[index], context.io.now.monotonic);
        let page = match request {
            FeedRequest::Acknowledge { index, is_installed } => {
                if let Some(sent_at) = subscriber.record_acknowledgement(now, index, is_installed) {
                    self.detector.record_delay(context, peer, sent_at);
                }
                return;
            }
            FeedRequest::ListEntries { buckets } => Some(self.log.list_entries(&buckets)),
            FeedRequest::ReadEntries { keys } => Some(self.log.read_entries(context.io, &keys)),
            FeedRequest::Open { .. } | FeedRequest::Close => None,
        };
        // A page must follow every batch that it reflects.
        match page.filter(|_| subscriber.send_batches(context.io, source, usize::MAX)) {
            Some(page) => subscriber.send_reply(context.io, &self.group, page),
            None => _ = self.subscribers.swap_remove(index),
        }
    }

    /// Starts the feeds that can start, and sends what their receivers need to install the log.
    pub fn advance_subscribers(&mut self, context: &mut Context) {
        let view = self.leadership.as_ref().map(|leadership| leadership.view);
        let may_start = match view {
            Some(view) => view.group_version == self.group.version,
            None => self.get_leader() != Some(self.hub),
        };
        let source = Source { group: &self.group, log: &self.log, common_index: 0 };
        self.subscribers.retain_mut(|subscriber| {
            if may_start {
                subscriber.start(context.io, source, view);
            }
            !subscriber.is_replaying() || subscriber.send_window(context.io, source)
        });
    }

    pub fn remove_subscriber(&mut self, link: LinkId) {
        if self.subscribers.extract_if(.., |subscriber| subscriber.link == link).count() > 0 {
            self.wakeup.request_flush();
        }
    }

    pub fn close_subscribers(&mut self, context: &mut Context) {
        for subscriber in self.subscribers.drain(..) {
            subscriber.send_reply(context.io, &self.group, FeedReply::Closed);
        }
    }

    fn add_subscriber(
        &mut self,
        context: &mut Context,
        (peer, link, id): (HubId, LinkId, u64),
        number: u64,
        state: LogState,
    ) {
        let may_serve = match self.get_leader() {
            Some(leader) if leader == self.hub => self.is_proposing() || self.leadership.is_some(),
            leader => leader == Some(peer),
        };
        // A late request on a peer's former link must not replace its repetition on the new one.
        let is_late = self.subscribers.iter().any(|known| known.peer == peer && known.link > link);
        if number != self.promised_number() || !may_serve || is_late {
            return send_reply(context.io, &self.group, (link, id), FeedReply::Closed);
        }
        for replaced in self.subscribers.extract_if(.., |known| known.peer == peer) {
            replaced.send_reply(context.io, &self.group, FeedReply::Closed);
        }
        let mut latency = RoundTripEstimator::default();
        context.links.get_round_trip(peer).into_iter().for_each(|time| latency.add_sample(time));
        self.subscribers.push(Subscriber {
            peer,
            link,
            id,
            unstarted_state: Some(state),
            target_index: 0,
            sent_index: 0,
            stored_index: None,
            unacknowledged_frames: VecDeque::new(),
            unacknowledged_bytes: 0,
            latency,
            usual_latency: latency,
            send_deadline: None,
        });
    }
}

/// No reply waits for the source's disk, so they stay in order.
fn send_reply(io: &mut Io<Reply>, group: &Group, (link, id): (LinkId, u64), reply: FeedReply) {
    io.send_early(link, EarlyFrame::new(build_frame(group, id, ViewBody::FeedReply(reply))));
}
