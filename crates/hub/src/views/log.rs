//! One group's session log in the store: its position, each agent's entry, and its [`records`](super::records).
//!
//! An entry is a head row, which is also kept in memory, and one row for the claims of each report.
//! So a report costs two writes and no read.

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::send_records::PageChanges;
use zoweave_protocol::session_log::{ClaimKind, LoggedClaim, MAX_CLAIM_COUNT, SessionEntry};
use zoweave_protocol::wire::feed::{
    Batch, BucketFingerprints, EntryKey, EntrySummary, FeedReply, LogEntry, LogRecord, LogState,
    MAX_RECORD_BYTES, Position, SessionSummary,
};
use zoweave_protocol::wire::view::Trust;
use zoweave_protocol::{AgentId, Digest, HubId, Instant, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::{Account, AccountKind};
use zoweave_runtime::{Io, Store, Table};

use super::heads::{Head, HeadIndex, ScanCursor, hash_summary};
use super::recent_batches::RecentBatches;
use super::records::{RECORDS, RecordIndex};
use crate::Quotas;
use crate::access_pages::{is_page_key, retain_entries};
use crate::{Context, Reply, table_ids};

pub(super) const LOG_JOB: Job = Job("session log");
/// A page of a copy ends once it has this many entries and claims, or about 128 KiB.
pub(super) const MAX_PAGE_LENGTH: usize = 2048;
/// Expired claims are dropped a row at a time, so a row has a small part of the limit.
const MAX_ROW_LENGTH: usize = MAX_CLAIM_COUNT / 128;
/// A full entry is rewritten after this many further claims. Until then each read applies the limits.
const COMPACTION_INTERVAL: u64 = MAX_CLAIM_COUNT as u64 / 2;
/// What the account is charged for a claim, and again for its position.
const CLAIM_BYTES: u64 = 24;
const ROW_OVERHEAD_BYTES: u64 = size_of::<(ClaimKey, Timestamp)>() as u64;
/// Only a forged position is higher. A view then starts at index 0, so that its indexes cannot overflow.
const MAX_INITIAL_INDEX: u64 = 1 << 62;
const EXPIRY_SCAN_INTERVAL: Duration = Duration::from_mins(1);

pub(super) const HEADERS: Table<HubId, Header> = Table::new(table_ids::SESSION_LOG_HEADERS);
pub(super) const HEADS: Table<(HubId, AgentId), Head> = Table::new(table_ids::SESSION_LOG_HEADS);
pub(super) const CLAIMS: Table<ClaimKey, ClaimRow> = Table::new(table_ids::SESSION_LOG_CLAIMS);

/// The group, the agent, the row's latest expiry, and its number among the entry's rows.
pub(super) type ClaimKey = (HubId, AgentId, Timestamp, u64);

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Header {
    pub state: LogState,
    /// See [`Trust::Restored`].
    pub is_restored: bool,
    /// Set if no majority stores `state`. It then counts only at this hub, and only on an intact disk.
    pub sole_holder: Option<HubId>,
    /// The view for which an earlier release had installed the complete log, or 0. It exceeds the
    /// position's tag if that release stopped before it accepted the view.
    pub migrated_tag: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ClaimRow {
    pub claims: Vec<LoggedClaim>,
    /// A run time of the [`zoweave_runtime::ExpiryClock`].
    pub retention_deadline: Timestamp,
}

pub(super) struct SessionLog {
    home: HubId,
    account: Account,
    /// The configured `group_bytes`.
    quota_bytes: u64,
    header: Header,
    /// Whether this process has installed a view.
    is_trusted: bool,
    /// Whether this process has taken the log over from the running backup of an earlier release.
    /// That has every confirmed report, like the `sole_holder`.
    is_live_backup: bool,
    /// The latest view that this process has installed as its primary.
    written_tag: Option<u64>,
    /// The batches that led to the position. There are none while the log is dirty.
    pub recent: RecentBatches,
    heads: HeadIndex,
    pub records: RecordIndex,
    /// By bucket, the XOR of the digests of all summaries.
    fingerprints: [u128; 256],
    scan_start: Instant,
    next_scan_time: Instant,
    scan_cursor: ScanCursor,
}

pub(super) fn summarize_entry(entry: &SessionEntry) -> SessionSummary {
    SessionSummary { version: entry.version, mail_fence: entry.mail_fence }
}

pub(super) fn build_account(home: HubId) -> Account {
    Account::root().child(AccountKind("session log"), &home)
}

pub(super) fn measure_claims(claims: &[LoggedClaim]) -> u64 {
    let measure_claim =
        |claim: &LoggedClaim| CLAIM_BYTES * (1 + u64::from(claim.position.is_some()));
    claims.iter().map(measure_claim).sum()
}

/// The position, and whether it can be trusted.
impl SessionLog {
    pub fn load(store: &Store, home: HubId, quota_bytes: u64) -> Self {
        let header: Header = store.get(&HEADERS, &home).unwrap_or_default();
        let mut log = Self {
            home,
            account: build_account(home),
            quota_bytes,
            header,
            is_trusted: mutation::is_removed(Rule::StartClearsTrust),
            is_live_backup: false,
            written_tag: None,
            recent: RecentBatches::new(header.state.position),
            heads: HeadIndex::new(),
            records: RecordIndex::default(),
            fingerprints: [0; 256],
            scan_start: Instant(0),
            next_scan_time: Instant(0),
            scan_cursor: ScanCursor::default(),
        };
        for ((_, agent), head) in store.scan_prefix(&HEADS, &home, usize::MAX) {
            log.index_head(agent, Some(head));
        }
        for ((_, key), record) in store.scan_prefix(&RECORDS, &home, usize::MAX) {
            log.index_record(key, Some(&record));
        }
        log
    }

    pub fn state(&self) -> LogState {
        self.header.state
    }

    pub fn position(&self) -> Position {
        self.header.state.position
    }

    pub fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    pub fn get_trust(&self) -> Trust {
        match (self.is_trusted, self.header.is_restored) {
            (true, _) if self.written_tag == Some(self.position().tag) => Trust::Writer,
            (true, _) => Trust::Trusted,
            (false, true) => Trust::Restored,
            (false, false) if self.has_sole_holder() => Trust::Inherited,
            (false, false) => Trust::Untrusted,
        }
    }

    pub fn has_sole_holder(&self) -> bool {
        self.header.sole_holder.is_some()
    }

    pub fn migrated_tag(&self) -> u64 {
        self.header.migrated_tag
    }

    /// Call this if the process that this one has supervised installed the log of `migrated_tag`.
    pub fn adopt_live_log(&mut self, store: &mut Store) {
        self.is_live_backup = true;
        let position = Position { tag: self.header.migrated_tag, index: 0 };
        self.set_state(store, LogState { position, is_dirty: true });
    }

    /// Takes the result of a check of the disk of `hub`, which is this one.
    pub fn record_disk_check(&mut self, store: &mut Store, hub: HubId, is_restored: bool) {
        let is_holder = self.header.sole_holder == Some(hub) || self.is_live_backup;
        if self.has_sole_holder() && (!is_holder || is_restored) {
            self.header.sole_holder = None;
            self.set_state(store, LogState { position: Position::default(), is_dirty: true });
        }
        if is_restored && !self.is_trusted {
            self.header.is_restored = true;
            store.put(&HEADERS, &self.home, &self.header);
        }
    }

    /// Changes the state other than by a batch.
    pub fn set_state(&mut self, store: &mut Store, state: LogState) {
        (self.header.state, self.recent) = (state, RecentBatches::new(state.position));
        store.put(&HEADERS, &self.home, &self.header);
    }

    pub fn mark_dirty(&mut self, store: &mut Store) {
        self.set_state(store, LogState { is_dirty: true, ..self.state() });
    }

    /// The log must be clean.
    pub fn append_batch(&mut self, io: &mut Io<Reply>, batch: Batch) {
        self.append_batches(io, vec![batch]);
    }

    pub fn append_batches(&mut self, io: &mut Io<Reply>, batches: Vec<Batch>) {
        self.apply_batches(io, &batches, |_| true);
        for batch in batches {
            let index = self.position().index + 1;
            self.header.state.position = Position { tag: batch.tag, index };
            self.recent.push_batch(batch);
        }
        io.store.put(&HEADERS, &self.home, &self.header);
    }

    /// Changes the entries that `is_selected` accepts, and not the position. An agent's reports are
    /// merged first, so that they share their rows.
    pub fn apply_batches(
        &mut self,
        io: &mut Io<Reply>,
        batches: &[Batch],
        is_selected: impl Fn(EntryKey) -> bool,
    ) {
        let mut reports = Vec::from_iter(batches.iter().flat_map(|batch| &batch.reports));
        reports.retain(|report| is_selected(EntryKey::Session(report.agent)));
        if batches.len() > 1 {
            reports.sort_unstable_by_key(|report| report.agent);
        }
        for reports in reports.chunk_by(|first, second| first.agent == second.agent) {
            let mut entry = Cow::Borrowed(&reports[0].entry);
            reports[1..].iter().for_each(|report| entry.to_mut().merge(report.entry.clone()));
            self.extend_entry(io, reports[0].agent, &entry);
        }
        let records = batches.iter().flat_map(|batch| &batch.records);
        for (key, record) in records.filter(|(key, _)| is_selected(EntryKey::Record(*key))) {
            self.write_record(io, *key, Some(record));
        }
    }

    /// Makes the present entries the start of the view `tag`, whose primary this hub is.
    pub fn install_as_primary(&mut self, io: &mut Io<Reply>, tag: u64) {
        let LogState { position: Position { index, .. }, is_dirty } = self.state();
        let position =
            Position { tag, index: if index < MAX_INITIAL_INDEX { index + 1 } else { 0 } };
        match position.index == 0 || (is_dirty && !mutation::is_removed(Rule::DirtyLogIsCompared)) {
            true => self.set_state(&mut io.store, LogState { position, is_dirty: false }),
            false => self.append_batch(io, Batch { tag, ..Batch::default() }),
        }
        self.written_tag = Some(tag);
        self.complete_install(&mut io.store);
    }

    /// The entries equal those that a running primary had at the position.
    pub fn complete_install(&mut self, store: &mut Store) {
        let state = LogState { is_dirty: false, ..self.state() };
        (self.header, self.is_trusted) = (Header { state, ..Header::default() }, true);
        store.put(&HEADERS, &self.home, &self.header);
    }

    /// Deletes every entry. Returns false if the step's budget ends first.
    pub fn clear(&mut self, io: &mut Io<Reply>) -> bool {
        loop {
            let head = self.heads.find_head(ScanCursor::default(), |_| true);
            let agents = head.into_iter().map(|(agent, ..)| EntryKey::Session(agent));
            let records = self.records.list_versions(..).map(|(key, _)| EntryKey::Record(key));
            let Some(key) = agents.chain(records).next() else { return true };
            if !io.budget.try_charge(LOG_JOB, Cost::of_rows(1)) {
                return false;
            }
            self.delete_entry(io, key);
        }
    }
}

/// The comparison with another member's log.
impl SessionLog {
    pub fn compute_root_fingerprint(&self) -> [u8; 16] {
        self.fingerprints.iter().fold(0, |root, value| root ^ value).to_le_bytes()
    }

    pub fn list_fingerprints(&self) -> BucketFingerprints {
        let buckets = (0..=u8::MAX).zip(self.fingerprints).filter(|(_, value)| *value != 0);
        buckets.map(|(bucket, value)| (bucket, value.to_le_bytes())).collect()
    }

    pub fn list_differing_buckets(&self, other: &BucketFingerprints) -> Vec<u8> {
        let mut values = [0; 256];
        for &(bucket, value) in other {
            values[usize::from(bucket)] = u128::from_le_bytes(value);
        }
        (0..=u8::MAX)
            .filter(|&bucket| values[usize::from(bucket)] != self.fingerprints[usize::from(bucket)])
            .collect()
    }

    pub fn list_summaries(&self, bucket: u8) -> impl Iterator<Item = (EntryKey, EntrySummary)> {
        let mut first = AgentId::MIN;
        first.0[0] = bucket;
        let is_in_bucket = move |(key, _): &(EntryKey, _)| key.bucket() == bucket;
        let sessions = (self.heads.list_summaries(bucket))
            .map(|(agent, summary)| (EntryKey::Session(agent), EntrySummary::Session(summary)));
        let records = (self.records.list_versions(Digest(first.0)..))
            .map(|(key, version)| (EntryKey::Record(key), EntrySummary::Record(version)));
        sessions.chain(records.take_while(is_in_bucket))
    }

    pub fn find_summary(&self, key: EntryKey) -> Option<EntrySummary> {
        match key {
            EntryKey::Session(agent) => self.get_summary(agent).map(EntrySummary::Session),
            EntryKey::Record(key) => self.records.get_version(key).map(EntrySummary::Record),
        }
    }

    pub fn list_entries(&self, buckets: &[u8]) -> FeedReply {
        let (mut bucket_count, mut entries) = (0, Vec::new());
        for &bucket in buckets.iter().take(self.fingerprints.len()) {
            entries.extend(self.list_summaries(bucket));
            bucket_count += 1;
            if entries.len() >= MAX_PAGE_LENGTH {
                break;
            }
        }
        FeedReply::EntryList { bucket_count, entries }
    }

    pub fn read_entries(&self, io: &mut Io<Reply>, keys: &[EntryKey]) -> FeedReply {
        let mut page_length = 0;
        let entries = keys.iter().map_while(|&key| {
            let entry = (page_length < MAX_PAGE_LENGTH).then(|| match key {
                EntryKey::Session(agent) => self.read_entry(io, agent).map(LogEntry::Session),
                EntryKey::Record(key) => self.read_record(&io.store, key).map(LogEntry::Record),
            })?;
            page_length += 1 + match &entry {
                Some(LogEntry::Session(entry)) => {
                    let page_bytes: u64 =
                        entry.send_records.pages.iter().map(|page| page.size_bytes()).sum();
                    entry.claims.len() + page_bytes as usize / size_of::<LoggedClaim>()
                }
                Some(LogEntry::Record(record)) => record.value.len() / size_of::<LoggedClaim>(),
                None => 0,
            };
            Some(entry)
        });
        FeedReply::Entries(entries.collect())
    }

    /// Stores another hub's `entry`, or with `is_merged` what it adds to this log's. Returns `None` if it is
    /// invalid, or exceeds the quota.
    pub fn copy_entry(
        &mut self,
        io: &mut Io<Reply>,
        key: EntryKey,
        entry: Option<LogEntry>,
        is_merged: bool,
    ) -> Option<()> {
        match (key, entry) {
            (_, None) if is_merged => {}
            (_, None) => self.delete_entry(io, key),
            (EntryKey::Session(agent), Some(LogEntry::Session(entry)))
                if self.admits_agent(agent) =>
            {
                self.copy_session_entry(io, agent, entry, is_merged)
            }
            (EntryKey::Record(key), Some(LogEntry::Record(record)))
                if self.admits_record(&record) =>
            {
                if !is_merged || self.records.get_version(key) < Some(record.version) {
                    self.replace_record(io, key, Some(&record));
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// Whether another member may write `batch`.
    pub fn admits_batch(&self, batch: &Batch) -> bool {
        batch.reports.iter().all(|report| self.admits_agent(report.agent))
            && batch.records.iter().all(|(_, record)| self.admits_record(record))
    }
}

/// The records.
impl SessionLog {
    pub fn read_record(&self, store: &Store, key: Digest) -> Option<LogRecord> {
        self.records.read_record(store, self.home, key)
    }

    fn admits_record(&self, record: &LogRecord) -> bool {
        record.value.len() <= MAX_RECORD_BYTES && self.records.sum_bytes() <= self.quota_bytes
    }

    /// Changes a record other than by a batch, so the group may have lost the previous value.
    fn replace_record(&mut self, io: &mut Io<Reply>, key: Digest, record: Option<&LogRecord>) {
        if is_page_key(key)
            && let Some(previous) = self.read_record(&io.store, key)
        {
            retain_entries(&mut io.store, self.home, &previous, record);
        }
        self.write_record(io, key, record);
    }

    fn write_record(&mut self, io: &mut Io<Reply>, key: Digest, record: Option<&LogRecord>) {
        let record = record.filter(|record| !record.value.is_empty());
        match record {
            Some(record) => io.store.put(&RECORDS, &(self.home, key), record),
            None => io.store.delete(&RECORDS, &(self.home, key)),
        }
        io.budget.charge(LOG_JOB, Cost::of_rows(1));
        self.index_record(key, record);
    }

    fn index_record(&mut self, key: Digest, record: Option<&LogRecord>) {
        let previous = self.records.replace_head(key, record);
        for version in previous.into_iter().chain(record.map(|record| record.version)) {
            self.toggle_fingerprint(key.0[0], &(key, version));
        }
    }
}

/// The entries.
impl SessionLog {
    /// Entries stay in memory, and another member can invent any number of agents.
    pub fn admits_entry_count(&self, entry_count: usize) -> bool {
        entry_count as u64 * Quotas::GROUP_ROW_BYTES <= self.quota_bytes
    }

    /// Whether another member may write to the entry of `agent`.
    fn admits_agent(&self, agent: AgentId) -> bool {
        self.admits_entry_count(self.heads.head_count()) || self.heads.get_head(agent).is_some()
    }

    pub fn get_summary(&self, agent: AgentId) -> Option<SessionSummary> {
        self.heads.get_head(agent).map(|head| head.summary)
    }

    pub fn read_entry(&self, io: &mut Io<Reply>, agent: AgentId) -> Option<SessionEntry> {
        let head = self.heads.get_head(agent)?;
        let rows = self.scan_claims(io, agent, &head, usize::MAX);
        let claims = rows.into_iter().flat_map(|(_, row)| row.claims).collect();
        let SessionSummary { version, mail_fence } = head.summary;
        Some(SessionEntry {
            version,
            claims,
            horizon: head.horizon,
            mail_fence,
            deliveries: Vec::new(),
            send_records: PageChanges {
                pages: head.pages.read_pages(io, (self.home, agent)),
                deleted_numbers: Vec::new(),
            },
        })
    }

    /// Merges `entry` into the agent's. Over a limit, the earliest claims give way to watermarks.
    pub fn extend_entry(&mut self, io: &mut Io<Reply>, agent: AgentId, entry: &SessionEntry) {
        let mut head = self.heads.get_head(agent).unwrap_or_default();
        head.summary.version = head.summary.version.max(entry.version);
        head.summary.mail_fence = head.summary.mail_fence.max(entry.mail_fence);
        head.horizon = head.horizon.max(entry.horizon);
        head.pages.apply_changes(io, (self.home, agent), &entry.send_records);
        let space_limit = self.compute_space_limit(&io.store, head.claim_count, &entry.claims);
        self.write_claims(io, agent, &mut head, &entry.claims);
        let claim_count = head.claim_count as usize;
        let space_limit = space_limit.filter(|limit| claim_count > *limit);
        if space_limit.is_some()
            || (claim_count > MAX_CLAIM_COUNT && head.next_row_number >= 2 * COMPACTION_INTERVAL)
        {
            self.compact_claims(io, agent, &mut head, space_limit);
        }
        self.write_head(io, agent, Some(head));
    }

    fn write_claims(
        &self,
        io: &mut Io<Reply>,
        agent: AgentId,
        head: &mut Head,
        claims: &[LoggedClaim],
    ) {
        for claims in claims.chunks(MAX_ROW_LENGTH) {
            let expiry =
                claims.iter().fold(Timestamp(0), |latest, claim| latest.max(claim.expires_at));
            let retention_deadline = io.clock.compute_retention_deadline(expiry);
            let row = ClaimRow { claims: claims.to_vec(), retention_deadline };
            io.store.put(&CLAIMS, &(self.home, agent, expiry, head.next_row_number), &row);
            io.store.charge_account(&self.account, measure_claims(claims));
            if head.claim_count == 0 || expiry < head.earliest_expiry {
                head.earliest_expiry = expiry;
            }
            head.claim_count += claims.len() as u32;
            head.next_row_number += claims.len() as u64;
        }
    }

    /// Replaces the entry's rows with those of its normalized claims, and at most `space_limit` of them.
    fn compact_claims(
        &self,
        io: &mut Io<Reply>,
        agent: AgentId,
        head: &mut Head,
        space_limit: Option<usize>,
    ) {
        let claims = self.remove_claims(io, agent, head, |_, _| true);
        let mut entry = SessionEntry { claims, ..SessionEntry::default() };
        // The margin makes one compaction serve many reports.
        let max_count = space_limit.map_or(MAX_CLAIM_COUNT, |limit| MAX_CLAIM_COUNT.min(limit / 4));
        entry.limit_claims(max_count, MAX_CLAIM_COUNT);
        if space_limit.is_some() && entry.claims.len() > 3 * max_count {
            entry.limit_claims(max_count, max_count);
        }
        if mutation::is_removed(Rule::WatermarkCoversDroppedClaims) {
            entry.claims.retain(|claim| claim.kind() != ClaimKind::Watermark);
        }
        if !mutation::is_removed(Rule::HorizonCoversDroppedClaims) {
            head.horizon = head.horizon.max(entry.horizon);
        }
        // Later rows must not replace these, even if they have the same expiry.
        head.next_row_number = u64::MAX / 2;
        self.write_claims(io, agent, head, &entry.claims);
        io.budget.charge(LOG_JOB, Cost::of_bytes(size_of_val(entry.claims.as_slice())));
        head.next_row_number = COMPACTION_INTERVAL;
    }

    /// Stores another hub's `entry`, alone or merged with this log's. If it only adds to this log's, the
    /// stored rows stay. New rows would restart their claims' retention, so under frequent copies no claim
    /// would ever be dropped.
    fn copy_session_entry(
        &mut self,
        io: &mut Io<Reply>,
        agent: AgentId,
        mut entry: SessionEntry,
        is_merged: bool,
    ) {
        entry.normalize_claims();
        let mut own = self.read_entry(io, agent).unwrap_or_default();
        own.normalize_claims();
        // An unexpired claim that only the horizon covers may be a marker from an abandoned report.
        let is_retained = |claim: &LoggedClaim| {
            claim.expires_at <= entry.horizon.min(io.clock.steady_time())
                || entry.claims.binary_search(claim).is_ok()
        };
        let is_extension = own.version <= entry.version
            && own.mail_fence <= entry.mail_fence
            && own.horizon <= entry.horizon.max(io.clock.steady_time())
            && own.claims.iter().all(is_retained);
        if !is_merged {
            let numbers: HashSet<_> =
                entry.send_records.pages.iter().map(|page| page.number).collect();
            let own_numbers = own.send_records.pages.iter().map(|page| page.number);
            entry
                .send_records
                .deleted_numbers
                .extend(own_numbers.filter(|number| !numbers.contains(number)));
        }
        if is_extension || is_merged {
            entry.claims.retain(|claim| !own.covers_claim(claim));
        } else {
            self.delete_entry(io, EntryKey::Session(agent));
        }
        self.extend_entry(io, agent, &entry);
    }

    fn delete_entry(&mut self, io: &mut Io<Reply>, key: EntryKey) {
        let agent = match key {
            EntryKey::Session(agent) => agent,
            EntryKey::Record(key) => return self.replace_record(io, key, None),
        };
        if let Some(mut head) = self.heads.get_head(agent) {
            self.remove_claims(io, agent, &mut head, |_, _| true);
            head.pages.delete_expired_pages(io, (self.home, agent), Timestamp(u64::MAX));
            self.write_head(io, agent, None);
        }
    }

    /// Returns when to call again.
    pub fn drop_expired_claims(&mut self, context: &mut Context) -> Option<Instant> {
        let io = &mut *context.io;
        let run_time = io.clock.run_time();
        let expired_until = io.clock.steady_time() - context.config.settings.max_clock_skew;
        while self.next_scan_time <= io.now.monotonic {
            let is_due = |head: &Head| {
                (head.claim_count > 0 && head.earliest_expiry <= expired_until)
                    || head.pages.has_expired_page(expired_until)
            };
            let Some((agent, mut head, cursor)) = self.heads.find_head(self.scan_cursor, is_due)
            else {
                self.scan_start = (self.scan_start + EXPIRY_SCAN_INTERVAL).max(io.now.monotonic);
                (self.next_scan_time, self.scan_cursor) = (self.scan_start, ScanCursor::default());
                continue;
            };
            // Dropping a busy interval's claims at once would delay mail, and flood the memtable.
            let turn = self.scan_start + EXPIRY_SCAN_INTERVAL * u32::from(agent.0[0]) / 256;
            if turn > io.now.monotonic {
                self.next_scan_time = turn;
                break;
            }
            if !io.budget.try_charge(LOG_JOB, Cost::of_rows(1)) {
                break;
            }
            let claims = self.remove_claims(io, agent, &mut head, |expiry, row| {
                expiry <= expired_until && row.retention_deadline <= run_time
            });
            head.horizon = claims.iter().map(|claim| claim.expires_at).fold(head.horizon, Ord::max);
            head.pages.delete_expired_pages(io, (self.home, agent), expired_until);
            self.write_head(io, agent, Some(head));
            self.scan_cursor = cursor;
        }
        (self.heads.head_count() > 0).then_some(self.next_scan_time)
    }

    /// Returns how many claims an entry that has `stored_count` may keep, if the log has no space for `claims`.
    fn compute_space_limit(
        &self,
        store: &Store,
        stored_count: u32,
        claims: &[LoggedClaim],
    ) -> Option<usize> {
        if claims.is_empty() || store.check_admission(&self.account, measure_claims(claims)).is_ok()
        {
            return None;
        }
        let usage = store.get_usage(&self.account);
        let is_within_quota =
            usage.byte_count + usage.item_count * ROW_OVERHEAD_BYTES < self.quota_bytes;
        Some((stored_count as usize).max(if is_within_quota { 2 * MAX_ROW_LENGTH } else { 0 }))
    }

    /// Deletes the earliest rows while `should_remove` holds for their expiry and row, and returns their claims.
    fn remove_claims(
        &self,
        io: &mut Io<Reply>,
        agent: AgentId,
        head: &mut Head,
        should_remove: impl Fn(Timestamp, &ClaimRow) -> bool,
    ) -> Vec<LoggedClaim> {
        let mut claims = Vec::new();
        loop {
            let rows = self.scan_claims(io, agent, head, MAX_ROW_LENGTH);
            if rows.is_empty() {
                return claims;
            }
            for (key @ (_, _, expiry, _), mut row) in rows {
                head.earliest_expiry = expiry;
                if !should_remove(expiry, &row) {
                    return claims;
                }
                io.store.delete(&CLAIMS, &key);
                io.store.release_account(&self.account, measure_claims(&row.claims));
                head.claim_count -= row.claims.len() as u32;
                claims.append(&mut row.claims);
            }
        }
    }

    fn scan_claims(
        &self,
        io: &mut Io<Reply>,
        agent: AgentId,
        head: &Head,
        limit: usize,
    ) -> Vec<(ClaimKey, ClaimRow)> {
        let first = (self.home, agent, head.earliest_expiry, 0);
        let last = (self.home, agent, Timestamp(u64::MAX), u64::MAX);
        let rows = io.store.scan(&CLAIMS, first..=last, limit.min(head.claim_count as usize));
        io.budget.charge(LOG_JOB, Cost::of_rows(rows.len()));
        rows
    }

    fn write_head(&mut self, io: &mut Io<Reply>, agent: AgentId, head: Option<Head>) {
        match &head {
            Some(head) => io.store.put(&HEADS, &(self.home, agent), head),
            None => io.store.delete(&HEADS, &(self.home, agent)),
        }
        io.budget.charge(LOG_JOB, Cost::of_rows(2));
        self.index_head(agent, head);
    }

    fn index_head(&mut self, agent: AgentId, head: Option<Head>) {
        self.fingerprints[usize::from(agent.0[0])] ^= match head {
            Some(head) => self.heads.insert_head(agent, head),
            None => self.heads.remove_head(agent),
        };
    }

    fn toggle_fingerprint(&mut self, bucket: u8, summary: &impl Serialize) {
        self.fingerprints[usize::from(bucket)] ^=
            u128::from_le_bytes(hash_summary(summary, &mut Vec::new()));
    }
}
