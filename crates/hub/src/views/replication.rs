//! The primary writes reports in batches, and confirms a batch once a majority stores it durably.
//!
//! Its own disk syncs in parallel with the followers', and need not be among that majority.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::session_log::{MAX_UNNORMALIZED_CLAIM_COUNT, SessionEntry, SessionReport};
use zoweave_protocol::wire::feed::{Batch, LogRecord, Position};
use zoweave_protocol::wire::split_into_batches;
use zoweave_protocol::wire::view::ViewRequest;
use zoweave_protocol::{AgentId, Digest, HubId, Instant, InvitationId, View};
use zoweave_runtime::Store;
use zoweave_runtime::store::CommitNumber;

use super::member::Member;
use super::records::{RecordKind, RecordUsage, measure_value};
use super::requests::Purpose;
use super::rollback_guard::RollbackGuard;
use super::subscribers::{Source, Subscriber};
use crate::event::BatchIndex;
use crate::{Context, Event};

/// How long a report for which nothing waits may wait to share a batch.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(250);
/// With this many unconfirmed batches, further reports merge in memory.
const MAX_UNCONFIRMED_BATCH_COUNT: usize = 256;
/// After frequent overdue confirmations, one more follower than needed gets each batch at once for this
/// long. On quiet machines it would only add a sixth to the hubs' CPU time; see journal/lone-message-cost.md.
const SPARE_FOLLOWER_DURATION: Duration = Duration::from_secs(10);
/// They are frequent from this count on, which each batch multiplies by `OVERDUE_COUNT_DECAY`.
const FREQUENT_OVERDUE_COUNT: f32 = 4.0;
const OVERDUE_COUNT_DECAY: f32 = 63.0 / 64.0;
/// Between requests to a member that has no feed.
const REMINDER_INTERVAL: Duration = Duration::from_millis(500);

/// Exists from the start of a view, and outlasts the view changes in which the process succeeds itself.
pub(super) struct Primary {
    pub view: View,
    /// The contents of `next_batch`, and when it is due.
    unwritten_reports: HashMap<AgentId, SessionReport>,
    /// Each gets its version when it is written.
    unwritten_records: HashMap<Digest, LogRecord>,
    next_batch: BatchIndex,
    batch_deadline: Option<Instant>,
    /// Oldest first.
    unconfirmed_batches: VecDeque<WrittenBatch>,
    overdue_count: f32,
    /// The earlier batches were overdue together, and count once.
    next_counted_batch: BatchIndex,
    spare_follower_until: Instant,
}

struct WrittenBatch {
    batch: BatchIndex,
    /// A large batch has several indexes in the log, and this is the last.
    log_index: u64,
    written_at: Instant,
}

/// Exists from a proposer's own install until it promises a higher number.
pub(super) struct Leadership {
    pub view: View,
    /// The cosigners and the home hub in the view's version of the group.
    members: Vec<HubId>,
    first_index: u64,
    /// This hub's own copy is durable up to here.
    durable_index: Option<u64>,
    /// Oldest first.
    unsynced_writes: VecDeque<UnsyncedWrite>,
    next_reminder_time: Instant,
}

struct UnsyncedWrite {
    log_index: u64,
    commit: CommitNumber,
}

impl Primary {
    fn record_overdue_confirmation(&mut self, now: Instant) {
        if self.unconfirmed_batches[0].batch >= self.next_counted_batch {
            self.next_counted_batch = self.next_batch;
            self.overdue_count += 1.0;
            if self.overdue_count >= FREQUENT_OVERDUE_COUNT {
                self.spare_follower_until = now + SPARE_FOLLOWER_DURATION;
            }
        }
    }
}

impl Leadership {
    fn count_majority(&self) -> usize {
        match mutation::is_removed(Rule::MajorityConfirmsBatch) {
            true => self.members.len() / 2,
            false => self.members.len() / 2 + 1,
        }
    }

    fn record_write(&mut self, context: &mut Context, log_index: u64) {
        let commit = context.io.request_sync();
        self.unsynced_writes.push_back(UnsyncedWrite { log_index, commit });
    }
}

impl Member {
    pub fn get_serving_view(&self) -> Option<View> {
        Some(self.primary.as_ref()?.view).filter(|view| view.number == self.promised_number())
    }

    pub fn get_unwritten_entry(&self, agent: AgentId) -> Option<&SessionEntry> {
        Some(&self.primary.as_ref()?.unwritten_reports.get(&agent)?.entry)
    }

    /// Makes this hub's log the start of `view`. The followers install it through their feeds.
    pub fn begin_leadership(&mut self, context: &mut Context, view: View) {
        self.log.install_as_primary(context.io, view.number);
        self.record_accepted_view(context, view);
        let first_index = self.log.position().index;
        let leadership = self.leadership.insert(Leadership {
            view,
            members: self.group.members().collect(),
            first_index,
            durable_index: None,
            unsynced_writes: VecDeque::new(),
            next_reminder_time: context.io.now.monotonic,
        });
        leadership.record_write(context, first_index);
    }

    pub fn end_leadership(&mut self, context: &mut Context) {
        self.leadership = None;
        self.close_subscribers(context);
        self.requests.cancel_requests(Purpose::Announcement);
    }

    /// Returns whether a majority has installed this hub's view.
    pub fn poll_view_start(&mut self, context: &mut Context) -> bool {
        let first_index = self.leadership.as_ref().map(|leadership| leadership.first_index);
        first_index.is_some() && self.poll_confirmed_index(context) >= first_index
    }

    pub fn begin_primary(&mut self, view: View) {
        let primary = self.primary.get_or_insert_with(|| Primary {
            view,
            unwritten_reports: HashMap::default(),
            unwritten_records: HashMap::default(),
            next_batch: BatchIndex::default(),
            batch_deadline: None,
            unconfirmed_batches: VecDeque::new(),
            overdue_count: 0.0,
            next_counted_batch: BatchIndex::default(),
            spare_follower_until: Instant(0),
        });
        primary.view = view;
    }

    pub fn end_primary(&mut self, context: &mut Context) {
        if self.primary.take().is_some() {
            tracing::info!(home = %self.group.home, "hub is no longer primary");
            self.requests.cancel_requests(Purpose::Resignation);
            context.emit(Event::PrimaryEnded { home: self.group.home });
        }
    }

    pub fn append_report(
        &mut self,
        now: Instant,
        report: SessionReport,
        is_urgent: bool,
    ) -> Option<BatchIndex> {
        let batch = self.schedule_batch(if is_urgent { now } else { now + MAX_REPORT_DELAY })?;
        match self.primary.as_mut()?.unwritten_reports.entry(report.agent) {
            Entry::Vacant(entry) => _ = entry.insert(report),
            Entry::Occupied(entry) => {
                let merged = entry.into_mut();
                merged.is_complete |= report.is_complete;
                let changes_pages = report.entry.send_records != Default::default();
                merged.entry.merge(report.entry);
                if changes_pages {
                    merged.entry.send_records.apply_limits();
                }
                if merged.entry.claims.len() > MAX_UNNORMALIZED_CLAIM_COUNT {
                    merged.entry.normalize_claims();
                }
            }
        }
        Some(batch)
    }

    pub fn read_record(&self, store: &Store, key: Digest) -> Option<LogRecord> {
        let unwritten =
            self.primary.as_ref().and_then(|primary| primary.unwritten_records.get(&key));
        unwritten.cloned().or_else(|| self.log.read_record(store, key))
    }

    /// Counts an unwritten record in addition to the one that it replaces.
    pub fn measure_records(&self, kind: RecordKind, owner: InvitationId) -> RecordUsage {
        let mut usage = self.log.records.get_usage(kind, owner);
        let unwritten = self.primary.iter().flat_map(|primary| &primary.unwritten_records);
        for (_, record) in unwritten.filter(|(key, _)| RecordKind::from_key(**key) == kind) {
            let byte_count = measure_value(&record.value);
            usage.total_bytes += byte_count;
            usage.owner_bytes += if record.owner == owner { byte_count } else { 0 };
        }
        usage
    }

    pub fn write_record(&mut self, now: Instant, key: Digest, owner: InvitationId, value: Vec<u8>) {
        let Some(primary) = &mut self.primary else { return };
        let record = LogRecord { version: Position::default(), owner, value };
        primary.unwritten_records.insert(key, record);
        self.schedule_batch(now);
    }

    /// Returns the index of the batch, unless this hub is not the primary.
    pub fn schedule_batch(&mut self, deadline: Instant) -> Option<BatchIndex> {
        let primary = self.primary.as_mut()?;
        if primary.batch_deadline.is_none_or(|scheduled| deadline < scheduled) {
            primary.batch_deadline = Some(deadline);
            self.wakeup.request_flush();
        }
        Some(primary.next_batch)
    }

    pub fn has_scheduled_batch(&self) -> bool {
        self.primary.as_ref().is_some_and(|primary| primary.batch_deadline.is_some())
    }

    pub fn get_last_unconfirmed_batch(&self) -> Option<BatchIndex> {
        Some(self.primary.as_ref()?.unconfirmed_batches.back()?.batch)
    }

    /// Lists the other members that do not store this primary's batches.
    pub fn list_missing_followers(&self) -> Vec<HubId> {
        let is_following = |hub: &HubId| {
            self.subscribers.iter().any(|feed| feed.peer == *hub && feed.stored_index.is_some())
        };
        self.group.members().filter(|hub| *hub != self.hub && !is_following(hub)).collect()
    }

    pub fn replicate_reports(&mut self, context: &mut Context, guard: &mut RollbackGuard) {
        if self.get_serving_view().is_some() {
            self.confirm_batches(context);
            self.write_batch(context, guard);
            self.send_batches(context);
        }
        self.remind_members(context);
    }

    fn confirm_batches(&mut self, context: &mut Context) {
        let confirmed_index = self.poll_confirmed_index(context);
        let Some(primary) = &mut self.primary else { return };
        let is_confirmed = |batch: &mut WrittenBatch| Some(batch.log_index) <= confirmed_index;
        let batches = std::iter::from_fn(|| primary.unconfirmed_batches.pop_front_if(is_confirmed));
        if let Some(WrittenBatch { batch, .. }) = batches.last() {
            context.emit(Event::BatchConfirmed { home: self.group.home, batch });
        }
    }

    /// Returns the highest index that a majority stores. If this hub's own sync would raise it, a flush
    /// follows that sync.
    fn poll_confirmed_index(&mut self, context: &mut Context) -> Option<u64> {
        let mut indexes: Vec<_> = self.list_stored_indexes(self.leadership.as_ref()?).collect();
        indexes.sort_unstable_by(|first, second| second.cmp(first));
        let leadership = self.leadership.as_mut()?;
        let is_durable = |write: &mut UnsyncedWrite| context.io.is_durable(write.commit);
        while let Some(write) = leadership.unsynced_writes.pop_front_if(is_durable) {
            leadership.durable_index = Some(write.log_index);
        }
        let find_index = |follower_count: usize| match follower_count {
            0 => Some(u64::MAX),
            _ => indexes.get(follower_count - 1).copied(),
        };
        let majority = leadership.count_majority();
        let with_own_copy = find_index(majority - 1);
        let confirmed_index = find_index(majority).max(with_own_copy.min(leadership.durable_index));
        if confirmed_index < with_own_copy
            && let Some(write) = (leadership.unsynced_writes.iter())
                .find(|write| Some(write.log_index) > confirmed_index)
        {
            self.wakeup.request_flush_after(context, write.commit);
        }
        confirmed_index
    }

    fn list_stored_indexes(&self, leadership: &Leadership) -> impl Iterator<Item = u64> {
        let followers =
            self.subscribers.iter().filter(|feed| leadership.members.contains(&feed.peer));
        followers.filter_map(|feed| feed.stored_index)
    }

    fn write_batch(&mut self, context: &mut Context, guard: &mut RollbackGuard) {
        let (Some(primary), Some(leadership)) = (&mut self.primary, &mut self.leadership) else {
            return;
        };
        if primary.unconfirmed_batches.len() >= MAX_UNCONFIRMED_BATCH_COUNT
            || (primary.batch_deadline.take_if(|time| self.wakeup.poll_deadline(context, *time)))
                .is_none()
        {
            return;
        }
        let mut reports: Vec<_> =
            std::mem::take(&mut primary.unwritten_reports).into_values().collect();
        for SessionReport { entry, .. } in &mut reports {
            entry.normalize_claims();
            entry.send_records.apply_limits();
        }
        let tag = leadership.view.number;
        if reports.is_empty() && primary.unwritten_records.is_empty() {
            self.log.append_batch(context.io, Batch { tag, ..Batch::default() });
        } else {
            guard.request_counter();
        }
        for reports in split_into_batches(reports) {
            self.log.append_batch(context.io, Batch { tag, reports, records: Vec::new() });
        }
        for mut records in split_into_batches(primary.unwritten_records.drain(..)) {
            let version = Position { tag, index: self.log.position().index + 1 };
            records.iter_mut().for_each(|(_, record)| record.version = version);
            self.log.append_batch(context.io, Batch { tag, reports: Vec::new(), records });
        }
        let (log_index, written_at) = (self.log.position().index, context.io.now.monotonic);
        leadership.record_write(context, log_index);
        primary.unconfirmed_batches.push_back(WrittenBatch {
            batch: primary.next_batch,
            log_index,
            written_at,
        });
        primary.next_batch.0 += 1;
        primary.overdue_count *= OVERDUE_COUNT_DECAY;
        self.select_prompt_followers(written_at);
    }

    /// Makes the latest batch due for the fastest followers that a confirmation needs.
    fn select_prompt_followers(&mut self, now: Instant) {
        let (Some(primary), Some(leadership)) = (&self.primary, &self.leadership) else { return };
        self.subscribers.sort_by_key(|feed| {
            let is_overdue = feed.measure_wait(now) > feed.compute_timeout();
            let latency =
                if is_overdue { feed.estimate_latency(now) } else { feed.latency.smoothed() };
            (feed.stored_index.is_none(), latency)
        });
        let prompt_count =
            leadership.count_majority() - 1 + usize::from(now < primary.spare_follower_until);
        self.subscribers
            .iter_mut()
            .take(prompt_count)
            .for_each(|feed| feed.send_deadline = Some(now));
    }

    /// The other followers get batches together, and at once while a confirmation is overdue.
    fn send_batches(&mut self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let stored_indexes = || self.list_stored_indexes(leadership);
        let has_all_followers = stored_indexes().count() + 1 == leadership.members.len();
        let common_index = stored_indexes().min().filter(|_| has_all_followers).unwrap_or(0);
        self.log.recent.drop_batches_up_to(common_index);

        let (now, Some(primary)) = (context.io.now.monotonic, &mut self.primary) else { return };
        let needed_followers = self.subscribers.iter().take(leadership.count_majority() - 1);
        let timeout = needed_followers.map(Subscriber::compute_timeout).max().unwrap_or_default();
        let overdue_time =
            primary.unconfirmed_batches.front().map(|batch| batch.written_at + timeout);
        if overdue_time.is_some_and(|time| time <= now) {
            primary.record_overdue_confirmation(now);
        }
        let source = Source { group: &self.group, log: &self.log, common_index };
        self.subscribers.retain_mut(|feed| {
            if !feed.has_unsent_batches(source.log) {
                return true;
            }
            let delay = feed.select_batch_delay();
            let deadline = *feed.send_deadline.get_or_insert(now + delay);
            let deadline = deadline.min(overdue_time.unwrap_or(deadline));
            !self.wakeup.poll_deadline(context, deadline) || feed.send_window(context.io, source)
        });
    }

    /// A member without a feed may have missed the view, or have promised a higher number to a proposer
    /// that gave up. Its refusal then makes this hub propose again.
    fn remind_members(&mut self, context: &mut Context) {
        let is_started = self.get_serving_view().is_some();
        let Some(leadership) = &mut self.leadership else { return };
        let has_feed = |hub: HubId| self.subscribers.iter().any(|feed| feed.peer == hub);
        let is_reminded =
            |hub| self.requests.list_requests(Purpose::Announcement).any(|open| open.peer == hub);
        let members: Vec<_> = (self.group.members())
            .filter(|&hub| hub != self.hub && !has_feed(hub) && !is_reminded(hub))
            .collect();
        if members.is_empty() || !self.wakeup.poll_deadline(context, leadership.next_reminder_time)
        {
            return;
        }
        leadership.next_reminder_time = context.io.now.monotonic + REMINDER_INTERVAL;
        let request = match is_started {
            true => ViewRequest::Announce(leadership.view),
            false => ViewRequest::ReadPosition { number: leadership.view.number },
        };
        self.send_request(context, Purpose::Announcement, members, request);
    }
}
