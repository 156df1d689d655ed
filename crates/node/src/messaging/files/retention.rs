//! Creates and fails files, and deletes those that no message and no application needs.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::{FailureReason, HubId, Instant, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{Store, Timers};

use super::tables::{BodyKey, DELETED_FILES, FILES, FileKey, FileState, PARTS, StoredFile};
use super::{Entry, Files};
use crate::Context;
use crate::messaging::outbox::OutboxKey;

/// How long an upload waits for its next part or its message.
pub(super) const UPLOAD_RETENTION: Duration = Duration::from_hours(1);
/// A library acknowledges a reply before the application can save its file.
const UNREAD_RETENTION: Duration = Duration::from_mins(10);
/// After a send or a complete download. The next send of the same content then needs no upload.
const USED_RETENTION: Duration = Duration::from_secs(10);
/// Dead letters and transcripts delete their bodies without telling this module, which scans for that.
const SCAN_INTERVAL: Duration = Duration::from_secs(5);
const SCAN_PAGE_LENGTH: usize = 1024;
const DELETIONS_PER_CHARGE: u64 = 64;
const JOB: Job = Job("file retention");

#[derive(Default)]
pub(super) struct Retention {
    /// The bodies whose messages got their outcomes in this step.
    pub finished_bodies: Vec<BodyKey>,
    /// The finished messages that are no dead letters. A transcript keeps only a file that is unread.
    pub settled_bodies: HashSet<BodyKey>,
    checks: Timers<FileKey>,
    /// The rows of [`DELETED_FILES`].
    deleted_files: Vec<(u64, u64)>,
    last_scanned_body: Option<BodyKey>,
    /// Present while received messages refer to files.
    scan_at: Option<Instant>,
}

impl Retention {
    pub fn load(store: &Store) -> Self {
        Self { deleted_files: store.scan(&DELETED_FILES, .., usize::MAX), ..Self::default() }
    }

    pub fn schedule_check(&mut self, key: FileKey) {
        self.checks.set(key, Instant::default());
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let has_work = !self.finished_bodies.is_empty() || !self.deleted_files.is_empty();
        [has_work.then(Instant::default), self.checks.next(), self.scan_at]
            .into_iter()
            .flatten()
            .min()
    }

    fn delete_parts(&mut self, context: &mut Context) {
        while let Some((id, part_count)) = self.deleted_files.last_mut()
            && !context.io.budget.has_spent_share(JOB)
            && context.io.budget.try_charge(JOB, Cost::of_rows(DELETIONS_PER_CHARGE as usize))
        {
            let (store, remaining_count) =
                (&mut context.io.store, part_count.saturating_sub(DELETIONS_PER_CHARGE));
            (remaining_count..*part_count).for_each(|index| store.delete(&PARTS, &(*id, index)));
            *part_count = remaining_count;
            if remaining_count > 0 {
                store.put(&DELETED_FILES, id, part_count);
            } else {
                store.delete(&DELETED_FILES, id);
                self.deleted_files.pop();
            }
        }
    }
}

impl Files {
    /// Creates a file that awaits space, in place of a discarded one. Returns false if the file exists.
    pub(super) fn create_file(
        &mut self,
        context: &mut Context,
        key: FileKey,
        hub: Option<HubId>,
    ) -> bool {
        let old_row = self.entries.get(&key).map(|entry| &entry.row);
        if old_row.is_some_and(|row| !row.state.is_discarded()) {
            return false;
        }
        let row = StoredFile {
            id: u64::from_be_bytes(context.io.generate_bytes()),
            hub,
            state: FileState::AwaitingSpace,
            stored_part_count: 0,
            retained_until: Timestamp::default(),
            unread_count: old_row.map_or(0, |row| row.unread_count),
        };
        context.io.store.put(&FILES, &key, &row);
        let bodies = self.entries.remove(&key).map_or_else(BTreeSet::new, |failed| failed.bodies);
        let (read_counts, sent_bytes) = Default::default();
        self.entries.insert(key, Entry { row, bodies, read_counts, sent_bytes });
        self.retention.schedule_check(key);
        true
    }

    pub(super) fn fail_file(&mut self, context: &mut Context, key: FileKey, reason: FailureReason) {
        self.discard_parts(context, key, FileState::Failed(reason));
    }

    /// The file's row stays, with `state`, until its messages have their outcomes.
    pub(super) fn discard_parts(&mut self, context: &mut Context, key: FileKey, state: FileState) {
        let StoredFile { id, stored_part_count, .. } = self.entries[&key].row;
        if stored_part_count > 0 {
            context.io.store.put(&DELETED_FILES, &id, &stored_part_count);
            self.retention.deleted_files.push((id, stored_part_count));
        }
        self.assemblies.swap_remove(&key);
        self.update_row(&mut context.io.store, key, |row| {
            (row.state, row.stored_part_count) = (state, 0);
            row.retained_until = Timestamp::default();
        });
        self.retention.schedule_check(key);
    }

    /// Returns the pending messages with the file, which the outbox must fail.
    pub(super) fn fail_damaged_file(
        &mut self,
        context: &mut Context,
        key: FileKey,
    ) -> Vec<OutboxKey> {
        self.fail_file(context, key, FailureReason::PayloadDamaged);
        let bodies = self.entries[&key].bodies.iter().map(|(_, body)| body);
        let sent_bodies = bodies.filter(|body| matches!(body, BodyKey::Outbox { .. }));
        sent_bodies.map(|body| (key.agent, self.references[body].message_id)).collect()
    }

    /// No message may refer to the file.
    pub(super) fn delete_file(&mut self, context: &mut Context, key: FileKey) {
        self.fail_file(context, key, FailureReason::Canceled);
        self.retention.checks.cancel(&key);
        self.entries.remove(&key);
        context.io.store.delete(&FILES, &key);
    }

    /// Keeps the file for `duration` from now, or for as long as a message refers to it.
    pub(super) fn retain_file(&mut self, context: &mut Context, key: FileKey, duration: Duration) {
        let retained_until = context.io.clock.run_time() + duration;
        let row = &mut self.entries.get_mut(&key).expect("the file exists").row;
        // An upload or a download would otherwise write the row for each part.
        if retained_until.abs_diff(row.retained_until) > duration / 10 {
            row.retained_until = retained_until;
            context.io.store.put(&FILES, &key, row);
            self.retention.schedule_check(key);
        }
    }

    pub(super) fn retain_after_send(&mut self, context: &mut Context, key: FileKey) {
        let is_unread = key.origin != key.agent && self.entries[&key].row.unread_count > 0;
        self.retain_file(context, key, if is_unread { UNREAD_RETENTION } else { USED_RETENTION });
    }

    pub(super) fn retain_if_unread(&mut self, context: &mut Context, key: FileKey) {
        let row = &self.entries[&key].row;
        if row.unread_count > 0 && row.state == FileState::Complete {
            self.retain_file(context, key, UNREAD_RETENTION);
        }
    }

    /// A download is complete once each part was read whole, in any order. `index` is absent for
    /// a read of less.
    pub(super) fn retain_after_read(
        &mut self,
        context: &mut Context,
        key: FileKey,
        index: Option<u64>,
    ) {
        // An upload that no message has used keeps its retention.
        if key.origin == key.agent {
            return;
        }
        let counts = &mut self.entries.get_mut(&key).expect("the file exists").read_counts;
        if let Some(index) = index {
            *counts.entry(index).or_default() += 1;
        }
        let is_download_complete = counts.len() as u64 == key.count_parts();
        if is_download_complete {
            counts.retain(|_, count| {
                *count -= 1;
                *count > 0
            });
            self.count_read(&mut context.io.store, key);
        }
        let is_read = is_download_complete && self.entries[&key].row.unread_count == 0;
        self.retain_file(context, key, if is_read { USED_RETENTION } else { UNREAD_RETENTION });
    }

    /// Records that one received message needs no further download.
    pub(super) fn count_read(&mut self, store: &mut Store, key: FileKey) {
        let row = &mut self.entries.get_mut(&key).expect("the file exists").row;
        row.unread_count = row.unread_count.saturating_sub(1);
        store.put(&FILES, &key, row);
    }

    pub(super) fn delete_unused_files(
        &mut self,
        context: &mut Context,
        has_inbox_body: fn(&Store, u64) -> bool,
    ) {
        let now = context.io.now.monotonic;
        let mut bodies = std::mem::take(&mut self.retention.finished_bodies);
        if self.retention.scan_at.take_if(|time| *time <= now).is_some() {
            bodies.extend(self.scan_inbox_bodies());
        }
        for body in bodies {
            if let BodyKey::Inbox { body_number } = body
                && let Some(reference) = self.references.get(&body)
                && (!has_inbox_body(&context.io.store, body_number)
                    || (self.retention.settled_bodies.contains(&body)
                        && self.entries[&reference.file].row.unread_count == 0))
            {
                self.remove_reference(context, body);
            }
        }
        if let Some((BodyKey::Inbox { .. }, _)) = self.references.last_key_value() {
            self.retention.scan_at.get_or_insert(now + SCAN_INTERVAL);
        }
        while self.retention.checks.next().is_some_and(|time| time <= now)
            && context.io.budget.try_charge(JOB, Cost::of_rows(2))
            && let Some(key) = self.retention.checks.pop_due(now)
        {
            let Some(entry) = self.entries.get(&key).filter(|entry| entry.bodies.is_empty()) else {
                continue;
            };
            match entry.row.retained_until.duration_since(context.io.clock.run_time()) {
                Duration::ZERO => self.delete_file(context, key),
                remaining_time => self.retention.checks.set(key, now + remaining_time),
            }
        }
        self.retention.delete_parts(context);
    }

    fn scan_inbox_bodies(&mut self) -> Vec<BodyKey> {
        let first = Bound::Included(BodyKey::Inbox { body_number: 0 });
        let start = self.retention.last_scanned_body.map_or(first, Bound::Excluded);
        let references = self.references.range((start, Bound::Unbounded)).take(SCAN_PAGE_LENGTH);
        let bodies: Vec<_> = references.map(|(body, _)| *body).collect();
        self.retention.last_scanned_body = bodies.get(SCAN_PAGE_LENGTH - 1).copied();
        bodies
    }
}
