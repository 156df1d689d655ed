//! Stores each batch of reports at the primary and at the backup, whose disks sync in parallel.
//! The batch is confirmed once a majority also stores the primary's rollback counter.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::session_log::{MAX_CLAIM_COUNT, SessionEntry, SessionReport};
use zoweave_protocol::wire::split_into_batches;
use zoweave_protocol::wire::view::{BucketFingerprints, ViewReply, ViewRequest};
use zoweave_protocol::{AgentId, HubId, Instant, View};
use zoweave_runtime::store::CommitNumber;

use super::log_copy::{CopyMode, LogCopy};
use super::member::{Decision, Member};
use super::requests::Purpose;
use super::rollback_guard::RollbackGuard;
use crate::{Context, Event};

/// How long a report for which nothing waits may wait to share a batch, and so two syncs.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(250);
/// With this many unanswered frames, further reports merge in memory.
const MAX_UNANSWERED_FRAME_COUNT: usize = 256;

/// Increases for as long as a process stays a group's primary.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchIndex(u64);

/// It outlasts the view changes in which the process succeeds itself.
pub(super) struct Primary {
    pub view: View,
    /// The reports of `next_batch`, and when it is due.
    unstored_reports: HashMap<AgentId, SessionReport>,
    next_batch: BatchIndex,
    batch_deadline: Option<Instant>,
    /// Oldest first. The first has the index `answered_frame_count` in this view.
    unanswered_frames: VecDeque<ReportFrame>,
    answered_frame_count: u64,
    /// The rollback counter that covers every batch so far.
    counter_value: u64,
    /// The batches that the backup stores, and that await their counters. Oldest first.
    answered_batches: VecDeque<StoredBatch>,
    confirmed_batch: Option<BatchIndex>,
    /// A commit whose sync was requested at that time, to detect a stalled disk.
    pub timed_sync: Option<(CommitNumber, Instant)>,
}

struct ReportFrame {
    reports: Vec<SessionReport>,
    /// Set in the last frame of a batch.
    completes: Option<StoredBatch>,
}

#[derive(Clone, Copy)]
struct StoredBatch {
    batch: BatchIndex,
    /// The commit that stores it at the primary.
    commit: CommitNumber,
    counter_value: u64,
}

/// Exists from the member's step 3 until it promises a higher number.
pub(super) struct Backup {
    view: View,
    stored_frame_count: u64,
}

impl Member {
    pub fn get_serving_view(&self) -> Option<View> {
        Some(self.primary.as_ref()?.view).filter(|view| view.number == self.promised_number())
    }

    pub fn get_unstored_entry(&self, agent: AgentId) -> Option<&SessionEntry> {
        Some(&self.primary.as_ref()?.unstored_reports.get(&agent)?.entry)
    }

    pub fn begin_primary(&mut self, context: &mut Context, view: View) {
        let primary = self.primary.get_or_insert_with(|| Primary {
            view,
            unstored_reports: HashMap::default(),
            next_batch: BatchIndex::default(),
            batch_deadline: None,
            unanswered_frames: VecDeque::new(),
            answered_frame_count: 0,
            counter_value: 0,
            answered_batches: VecDeque::new(),
            confirmed_batch: None,
            timed_sync: None,
        });
        (primary.view, primary.answered_frame_count) = (view, 0);
        // A backup that copies in the background does not have these reports yet.
        self.requests.cancel_requests(Purpose::Reports);
        for frame in std::mem::take(&mut primary.unanswered_frames) {
            self.send_reports(context, frame);
        }
    }

    pub fn end_primary(&mut self, context: &mut Context) {
        if self.primary.take().is_some() {
            tracing::info!(home = %self.group.home, "hub is no longer primary");
            self.requests.cancel_requests(Purpose::Reports);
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
        self.schedule_batch(if is_urgent { now } else { now + MAX_REPORT_DELAY });
        let primary = self.primary.as_mut()?;
        match primary.unstored_reports.entry(report.agent) {
            Entry::Vacant(entry) => _ = entry.insert(report),
            Entry::Occupied(entry) => {
                let merged = entry.into_mut();
                merged.is_complete |= report.is_complete;
                merged.entry.merge(report.entry);
                if merged.entry.claims.len() > 2 * MAX_CLAIM_COUNT {
                    merged.entry.normalize_claims();
                }
            }
        }
        Some(primary.next_batch)
    }

    /// A backup that has restarted refuses the next batch, which may be empty.
    pub fn verify_backup(&mut self, now: Instant, reconnected_peer: HubId) {
        if self.primary.as_ref().is_some_and(|primary| primary.view.backup == reconnected_peer) {
            self.schedule_batch(now);
        }
    }

    pub fn replicate_reports(&mut self, context: &mut Context, guard: &mut RollbackGuard) {
        let may_store = self.get_serving_view().is_some() && guard.may_store_reports();
        let Some(primary) = self.primary.as_mut().filter(|_| may_store) else { return };
        if primary.unanswered_frames.len() + primary.answered_batches.len()
            >= MAX_UNANSWERED_FRAME_COUNT
            || primary
                .batch_deadline
                .take_if(|time| self.wakeup.poll_deadline(context, *time))
                .is_none()
        {
            return;
        }
        let batch = primary.next_batch;
        primary.next_batch.0 += 1;
        let reports: Vec<_> = std::mem::take(&mut primary.unstored_reports).into_values().collect();
        if !reports.is_empty() {
            primary.counter_value = guard.require_counter();
        }
        let counter_value = primary.counter_value;
        self.write_reports(context, guard, reports.clone());
        let commit = context.io.request_sync();
        let mut frames: Vec<_> = split_into_batches(reports).collect();
        let last_reports = frames.pop().unwrap_or_default();
        for reports in frames {
            self.send_reports(context, ReportFrame { reports, completes: None });
        }
        let completes = Some(StoredBatch { batch, commit, counter_value });
        self.send_reports(context, ReportFrame { reports: last_reports, completes });
        if mutation::is_removed(Rule::BackupStoresBeforeConfirmation) {
            context.emit(Event::ReportsStored { home: self.group.home, batch, commit });
        }
    }

    pub fn handle_reports_reply(&mut self, reply: ViewReply) {
        let Some(primary) = &mut self.primary else { return };
        let ViewReply::ReportsStored { frame_count } = reply else {
            return self.roles.failed_backup = Some(primary.view.backup);
        };
        while primary.answered_frame_count < frame_count
            && let Some(frame) = primary.unanswered_frames.pop_front()
        {
            primary.answered_frame_count += 1;
            primary.answered_batches.extend(frame.completes);
        }
    }

    pub fn confirm_batches(&mut self, context: &mut Context, guard: &RollbackGuard) {
        let Some(primary) = &mut self.primary else { return };
        while let Some(StoredBatch { batch, commit, .. }) =
            primary.answered_batches.pop_front_if(|batch| guard.is_replicated(batch.counter_value))
        {
            primary.confirmed_batch = Some(batch);
            context.emit(Event::ReportsStored { home: self.group.home, batch, commit });
            self.wakeup.request_flush();
        }
    }

    pub fn is_batch_confirmed(&self, batch: BatchIndex) -> bool {
        self.primary.as_ref().is_some_and(|primary| primary.confirmed_batch >= Some(batch))
    }

    /// Step 3 at the backup.
    pub fn install_backup_log(
        &mut self,
        context: &mut Context,
        view: View,
        installed: Option<View>,
        fingerprints: &BucketFingerprints,
        missing_view: Option<View>,
    ) -> Decision {
        if !self.raise_promise(context, view.number) {
            return Decision::Refuse;
        }
        if self.backup.as_ref().is_some_and(|backup| backup.view == view) {
            return true.into();
        }
        self.end_primary(context);
        if self.copy.is_none() {
            self.log.raise_missing_view(&mut context.io.store, missing_view);
            self.start_copy(context, view.primary, fingerprints, CopyMode::Replace);
        }
        // A log that a later view change may need as a source must stay complete.
        let is_copying = !self.copy.as_ref().is_some_and(LogCopy::is_complete);
        if is_copying && installed.is_none_or(|view| view.number <= self.log.view_number()) {
            return Decision::Defer;
        }
        self.log.install_as_backup(&mut context.io.store, view.number, is_copying, missing_view);
        self.backup = Some(Backup { view, stored_frame_count: 0 });
        true.into()
    }

    pub fn complete_background_copy(&mut self, context: &mut Context) {
        if let Some(backup) = &self.backup {
            let (number, missing_view) = (backup.view.number, self.log.missing_view());
            self.log.install_as_backup(&mut context.io.store, number, false, missing_view);
            self.cancel_copy();
        }
    }

    pub fn store_backup_reports(
        &mut self,
        context: &mut Context,
        guard: &mut RollbackGuard,
        (primary, number): (HubId, u64),
        index: u64,
        reports: Vec<SessionReport>,
        missing_view: Option<View>,
    ) -> Decision {
        let Some(backup) = self.backup.as_mut().filter(|Backup { view, stored_frame_count }| {
            (view.primary, view.number) == (primary, number)
                && index <= *stored_frame_count
                && !self.log.is_over_quota()
        }) else {
            return Decision::Refuse;
        };
        let is_new = index == backup.stored_frame_count;
        backup.stored_frame_count += u64::from(is_new);
        let frame_count = backup.stored_frame_count;
        if is_new {
            self.write_reports(context, guard, reports);
            self.log.set_missing_view(&mut context.io.store, missing_view);
        }
        Decision::Reply(ViewReply::ReportsStored { frame_count })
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

    fn send_reports(&mut self, context: &mut Context, frame: ReportFrame) {
        let Some(primary) = &mut self.primary else { return };
        let View { number, backup, .. } = primary.view;
        let index = primary.answered_frame_count + primary.unanswered_frames.len() as u64;
        let (reports, missing_view) = (frame.reports.clone(), self.log.missing_view());
        let request = ViewRequest::StoreReports { number, index, reports, missing_view };
        if let Some(StoredBatch { commit, .. }) = frame.completes {
            primary.timed_sync.get_or_insert((commit, context.io.now.monotonic));
        }
        primary.unanswered_frames.push_back(frame);
        self.send_request(context, Purpose::Reports, [backup], request);
    }

    fn write_reports(
        &mut self,
        context: &mut Context,
        guard: &mut RollbackGuard,
        reports: Vec<SessionReport>,
    ) {
        if !reports.is_empty() {
            guard.request_counter();
        }
        for SessionReport { agent, entry, is_complete } in reports {
            let has_gap = self.copy.as_mut().is_some_and(|copy| copy.record_report(agent))
                || (!is_complete && self.log.get_summary(agent).is_none());
            self.log.extend_entry(context.io, agent, entry, has_gap);
        }
    }
}
