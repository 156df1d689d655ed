//! The active replica's stream to one other replica.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use zoweave_protocol::Instant;
use zoweave_protocol::mutation::{Rule, is_removed};
use zoweave_protocol::register::MemberId;
use zoweave_protocol::wire::replica::{RecordKind, RecordPart};
use zoweave_protocol::wire::{EarlyFrame, ReplicaFrame};
use zoweave_runtime::store::{CommitNumber, CopyCursor};
use zoweave_runtime::{Io, LinkId};

use super::secret_mirror::SecretUpdate;
use super::{HEARTBEAT_INTERVAL, SUSPICION_TIMEOUT};
use crate::Reply;

/// Each part is acknowledged, so a large commit on a link of 10 Mbit/s causes no suspicion.
const MAX_PART_BYTES: usize = 128 << 10;
/// The copy pauses while this many of its records are unacknowledged. Commits do not count, so
/// they cannot starve it.
const COPY_WINDOW_RECORDS: usize = 16;
/// Delays the other inputs of a step by about a millisecond.
const COPY_COST_PER_STEP: usize = 512 << 10;
/// A replica outside the set that is further behind must copy the store again.
const MAX_BACKLOG_BYTES: u64 = 128 << 20;
/// Keeps a replica that stalls again and again from delaying the agents each time.
const READMISSION_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Follower {
    pub member_id: MemberId,
    /// `None` once the stream has ended.
    pub link: Option<LinkId>,
    pub standing: Standing,
    copy_cursor: Option<CopyCursor>,
    /// The copy has met a damaged row, so it never ends.
    has_copy_failed: bool,
    /// Where the unacknowledged records of the copy end.
    copy_offsets: VecDeque<u64>,
    has_secrets: bool,
    /// Where the `CopyEnd` record ends, once it is sent.
    copy_end_offset: Option<u64>,
    sent_offset: u64,
    acknowledged_offset: u64,
    unacknowledged: VecDeque<SentRecord>,
    /// The later of the last acknowledgement and the oldest unanswered send.
    awaited_since: Instant,
    last_sent_at: Instant,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// No revision of the register from the known one on can list it, so no commit waits for it.
    Outside { admission_time: Instant },
    /// Commits wait for it.
    Awaited {
        /// It has every released commit once it has acknowledged this offset.
        complete_offset: u64,
        /// The highest revision that a request has listed it in, or 0.
        listed_revision: u64,
        /// Whether it is to leave the set.
        is_suspected: bool,
    },
}

struct SentRecord {
    end_offset: u64,
    /// The commit that waits for this record.
    commit: Option<CommitNumber>,
    sent_at: Instant,
}

impl Follower {
    pub fn new(link: LinkId, member_id: MemberId, now: Instant) -> Self {
        Self {
            member_id,
            link: Some(link),
            standing: Standing::Outside { admission_time: now },
            copy_cursor: Some(CopyCursor::default()),
            has_copy_failed: false,
            copy_offsets: VecDeque::new(),
            has_secrets: false,
            copy_end_offset: None,
            sent_offset: 0,
            acknowledged_offset: 0,
            unacknowledged: VecDeque::new(),
            awaited_since: now,
            last_sent_at: now,
        }
    }

    pub fn handle_acknowledgement(&mut self, now: Instant, offset: u64) {
        if (self.acknowledged_offset + 1..=self.sent_offset).contains(&offset) {
            (self.acknowledged_offset, self.awaited_since) = (offset, now);
            self.copy_offsets.retain(|end_offset| *end_offset > offset);
            while self.unacknowledged.pop_front_if(|record| record.end_offset <= offset).is_some() {
            }
        }
    }

    /// Returns the highest commit that this replica does not hold back.
    pub fn get_replicated_commit(&self) -> CommitNumber {
        let is_suspected = matches!(self.standing, Standing::Awaited { is_suspected: true, .. });
        let is_ignored = is_removed(Rule::CommitAwaitsStandbys)
            || (is_suspected && is_removed(Rule::RemovalIsConfirmed));
        let mut records =
            self.unacknowledged.iter().take_while(|_| self.is_awaited() && !is_ignored);
        records.find_map(|record| record.commit).map_or(CommitNumber::MAX, |commit| commit - 1)
    }

    /// Whether it may have taken over, although no commit waits for it.
    pub fn needs_commit(&self, now: Instant) -> bool {
        self.is_awaited()
            && !self.is_responsive(now)
            && self.unacknowledged.iter().all(|record| record.commit.is_none())
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self.standing, Standing::Awaited { .. })
    }

    /// Whether the next revision of the register should list it.
    pub fn is_listable(&self) -> bool {
        matches!(self.standing, Standing::Awaited { complete_offset, is_suspected: false, .. }
            if complete_offset <= self.acknowledged_offset)
    }

    pub fn needs_secrets(&self) -> bool {
        self.link.is_some() && !self.has_secrets
    }

    pub fn exceeds_backlog_limit(&self) -> bool {
        !self.is_awaited() && self.sent_offset - self.acknowledged_offset > MAX_BACKLOG_BYTES
    }

    pub fn extend_timeout(&mut self, now: Instant, pause: Duration) {
        self.awaited_since = now.min(self.awaited_since + pause);
    }

    /// While this process has yet to sync the oldest unacknowledged commit itself, a removal would release
    /// nothing, and would leave one copy.
    pub fn discount_own_sync(&mut self, io: &Io<Reply>) {
        let oldest_commit = self.unacknowledged.iter().find_map(|record| record.commit);
        if oldest_commit.is_some_and(|commit| !io.is_synced(commit)) {
            self.awaited_since = io.now.monotonic;
        }
    }

    /// Advances `standing`. `unlisted_revision` is the confirmed revision, unless that lists this replica.
    pub fn update_standing(&mut self, now: Instant, unlisted_revision: Option<u64>) {
        let is_responsive = self.is_responsive(now);
        match &mut self.standing {
            Standing::Outside { admission_time } => {
                let has_copy =
                    self.copy_end_offset.is_some_and(|end| end <= self.acknowledged_offset);
                let is_current = (self.unacknowledged.front())
                    .is_none_or(|record| now < record.sent_at + SUSPICION_TIMEOUT);
                if has_copy && is_current && is_responsive && *admission_time <= now {
                    self.standing = Standing::Awaited {
                        complete_offset: self.sent_offset,
                        listed_revision: 0,
                        is_suspected: false,
                    };
                }
            }
            Standing::Awaited { listed_revision, is_suspected, .. } => {
                *is_suspected |= !is_responsive;
                // No request that lists it can be applied to a revision at or above its own.
                if *is_suspected && unlisted_revision >= Some(*listed_revision) {
                    self.standing = Standing::Outside { admission_time: now + READMISSION_DELAY };
                }
            }
        }
    }

    pub fn send_secrets(
        &mut self,
        io: &mut Io<Reply>,
        update: &SecretUpdate,
        commit: CommitNumber,
    ) {
        self.has_secrets |= update.is_complete;
        if self.has_secrets {
            self.send_record(io, RecordKind::Secrets, update.changes.clone(), Some(commit));
        }
    }

    pub fn send_commit(&mut self, io: &mut Io<Reply>, writes: Bytes, commit: CommitNumber) {
        self.send_record(io, RecordKind::Writes, writes, Some(commit));
    }

    /// Sends the next rows of the copy, or a heartbeat. It must follow the step's commit.
    pub fn flush(&mut self, io: &mut Io<Reply>) {
        if self.can_copy_rows()
            && let Some(cursor) = self.copy_cursor.take()
        {
            match io.store.read_rows(cursor, COPY_COST_PER_STEP) {
                Ok((rows, next_cursor)) => {
                    self.copy_cursor = next_cursor;
                    self.send_record(io, RecordKind::Writes, rows, None);
                    self.copy_offsets.push_back(self.sent_offset);
                }
                Err(error) => {
                    tracing::error!(%error, "cannot copy the store to a standby");
                    self.has_copy_failed = true;
                }
            }
        }
        let has_all_rows = self.copy_cursor.is_none() && !self.has_copy_failed;
        if has_all_rows && self.has_secrets && self.copy_end_offset.is_none() {
            self.send_record(io, RecordKind::CopyEnd, Bytes::new(), None);
            self.copy_end_offset = Some(self.sent_offset);
        }
        if self.link.is_some() && self.last_sent_at + HEARTBEAT_INTERVAL <= io.now.monotonic {
            self.send_record(io, RecordKind::Heartbeat, Bytes::new(), None);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.link?;
        if self.can_copy_rows() {
            return Some(Instant(0));
        }
        let is_trusted = matches!(self.standing, Standing::Awaited { is_suspected: false, .. });
        let suspicion_time = self.get_suspicion_time().filter(|_| is_trusted);
        suspicion_time.into_iter().chain([self.last_sent_at + HEARTBEAT_INTERVAL]).min()
    }

    fn is_responsive(&self, now: Instant) -> bool {
        self.link.is_some() && self.get_suspicion_time().is_none_or(|time| now < time)
    }

    fn can_copy_rows(&self) -> bool {
        self.link.is_some()
            && self.copy_cursor.is_some()
            && self.copy_offsets.len() < COPY_WINDOW_RECORDS
    }

    fn get_suspicion_time(&self) -> Option<Instant> {
        (!self.unacknowledged.is_empty()).then(|| self.awaited_since + SUSPICION_TIMEOUT)
    }

    /// Without a link the record still holds `commit` back.
    fn send_record(
        &mut self,
        io: &mut Io<Reply>,
        kind: RecordKind,
        mut bytes: Bytes,
        commit: Option<CommitNumber>,
    ) {
        loop {
            let part_bytes = bytes.split_to(bytes.len().min(MAX_PART_BYTES));
            let part = RecordPart { kind: bytes.is_empty().then_some(kind), bytes: part_bytes };
            self.sent_offset += part.compute_stream_size();
            if let Some(link) = self.link {
                io.send_early(link, EarlyFrame::new(ReplicaFrame::RecordPart(part)));
            }
            if bytes.is_empty() {
                break;
            }
        }
        let now = io.now.monotonic;
        if self.unacknowledged.is_empty() {
            self.awaited_since = now;
        }
        let record = SentRecord { end_offset: self.sent_offset, commit, sent_at: now };
        self.unacknowledged.push_back(record);
        self.last_sent_at = now;
    }
}
