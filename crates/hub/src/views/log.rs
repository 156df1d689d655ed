//! One group's session log in the store.
//!
//! An entry is a head row, which is also kept in memory, and one row for the claims of each report.
//! So a report costs two writes and no read.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::session_log::{LoggedClaim, MAX_CLAIM_COUNT, SessionEntry};
use zoweave_protocol::wire::view::{BucketFingerprints, LogDescription, SessionSummary, ViewReply};
use zoweave_protocol::{AgentId, Digest, HubId, Instant, Timestamp, View, codec};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::{Account, AccountKind};
use zoweave_runtime::{Io, Store, Table};

use super::former_logs::FormerLogs;
use crate::relay::Quotas;
use crate::{Context, Reply, table_ids};

pub(super) const LOG_JOB: Job = Job("session log");
/// A page of a copy ends once it has this many entries and claims, or about 256 KiB.
pub(super) const MAX_PAGE_LENGTH: usize = 4096;
/// Claims are dropped a row at a time, so a row has a small part of the limit.
const MAX_ROW_LENGTH: usize = MAX_CLAIM_COUNT / 128;
const ROW_OVERHEAD_BYTES: u64 = size_of::<(ClaimKey, Timestamp)>() as u64;
const EXPIRY_SCAN_INTERVAL: Duration = Duration::from_mins(1);
const SESSION_LOG: AccountKind = AccountKind("session log");

const TAGS: Table<HubId, Tag> = Table::new(table_ids::SESSION_LOG_TAGS);
const MISSING_VIEWS: Table<HubId, Option<View>> = Table::new(table_ids::MISSING_VIEWS);
const HEADS: Table<(HubId, AgentId), Head> = Table::new(table_ids::SESSION_LOG_HEADS);
const CLAIMS: Table<ClaimKey, ClaimRow> = Table::new(table_ids::SESSION_LOG_CLAIMS);

/// The group, the agent, the row's latest expiry, and its number among the entry's rows.
type ClaimKey = (HubId, AgentId, Timestamp, u64);

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Tag {
    view_number: u64,
    is_copying: bool,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Head {
    summary: SessionSummary,
    horizon: Timestamp,
    claim_count: u32,
    next_row_number: u64,
    /// At most the expiry in the key of the first claim row.
    earliest_expiry: Timestamp,
    /// A backup stored a report before it had copied the entry.
    has_gap: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct ClaimRow {
    claims: Vec<LoggedClaim>,
    /// A run time of the [`zoweave_runtime::ExpiryClock`].
    retention_deadline: Timestamp,
}

pub(super) struct SessionLog {
    home: HubId,
    account: Account,
    /// The configured `group_bytes`.
    quota_bytes: u64,
    tag: Tag,
    /// Whether this process set the tag.
    is_live: bool,
    /// See [`LogDescription::missing_view`].
    missing_view: Option<View>,
    former_logs: FormerLogs,
    heads: BTreeMap<AgentId, Head>,
    fingerprints: [u128; 256],
    next_scan_time: Instant,
    scan_cursor: AgentId,
}

/// Lists the home hub and the view number of each session log in a hub's store.
pub fn read_log_tags(store: &Store) -> Vec<(HubId, u64)> {
    store
        .scan(&TAGS, .., usize::MAX)
        .into_iter()
        .map(|(home, tag)| (home, tag.view_number))
        .collect()
}

pub(super) fn summarize_entry(entry: &SessionEntry) -> SessionSummary {
    SessionSummary { version: entry.version, mail_fence: entry.mail_fence }
}

impl SessionLog {
    pub fn load(store: &Store, home: HubId, quota_bytes: u64) -> Self {
        let mut log = Self {
            home,
            account: Account::root().child(SESSION_LOG, &home),
            quota_bytes,
            tag: store.get(&TAGS, &home).unwrap_or_default(),
            is_live: false,
            missing_view: store.get(&MISSING_VIEWS, &home).flatten(),
            former_logs: FormerLogs::load(store, home, quota_bytes),
            heads: BTreeMap::new(),
            fingerprints: [0; 256],
            next_scan_time: Instant(0),
            scan_cursor: AgentId::MIN,
        };
        for ((_, agent), head) in store.scan_prefix(&HEADS, &home, usize::MAX) {
            log.index_head(agent, Some(head));
        }
        log
    }

    pub fn view_number(&self) -> u64 {
        self.tag.view_number
    }

    pub fn is_copying(&self) -> bool {
        self.tag.is_copying
    }

    /// Entries stay in memory, and another member can invent any number of agents.
    pub fn is_over_quota(&self) -> bool {
        !self.admits_entry_count(self.heads.len())
    }

    pub fn admits_entry_count(&self, entry_count: usize) -> bool {
        entry_count as u64 * Quotas::GROUP_ROW_BYTES <= self.quota_bytes
    }

    /// Returns how many claims an entry that has `stored_count` may have after it gets `claims`.
    fn compute_max_claim_count(
        &self,
        store: &Store,
        stored_count: u32,
        claims: &[LoggedClaim],
    ) -> usize {
        if claims.is_empty() || store.check_admission(&self.account, measure_claims(claims)).is_ok()
        {
            return MAX_CLAIM_COUNT;
        }
        let usage = store.get_usage(&self.account);
        let is_within_quota =
            usage.byte_count + usage.item_count * ROW_OVERHEAD_BYTES < self.quota_bytes;
        (stored_count as usize).max(if is_within_quota { 2 * MAX_ROW_LENGTH } else { 0 })
    }

    pub fn describe(&self) -> LogDescription {
        let (Tag { view_number: tag, is_copying }, is_live) = (self.tag, self.is_live);
        let (fingerprints, missing_view) = (self.list_fingerprints(), self.missing_view);
        LogDescription { tag, is_copying, is_live, fingerprints, missing_view }
    }

    pub fn missing_view(&self) -> Option<View> {
        self.missing_view
    }

    pub fn set_missing_view(&mut self, store: &mut Store, view: Option<View>) {
        if std::mem::replace(&mut self.missing_view, view) != view {
            store.put(&MISSING_VIEWS, &self.home, &view);
            self.former_logs.update_missing_view(store, self.tag.view_number, view);
        }
    }

    /// Precedes a copy from a log that lacks `view`. If that is interrupted, this log lacks it too.
    pub fn raise_missing_view(&mut self, store: &mut Store, view: Option<View>) {
        if view > self.missing_view {
            self.missing_view = view;
            store.put(&MISSING_VIEWS, &self.home, &view);
        }
    }

    pub fn install_as_primary(&mut self, store: &mut Store, number: u64, missing: Option<View>) {
        self.set_tag(store, Tag { view_number: number, is_copying: false }, missing);
        self.former_logs.record_primary_log(store, number, missing);
    }

    pub fn install_as_backup(
        &mut self,
        store: &mut Store,
        view_number: u64,
        is_copying: bool,
        missing: Option<View>,
    ) {
        self.set_tag(store, Tag { view_number, is_copying }, missing);
        if !is_copying {
            self.former_logs.record_backup_log(view_number, missing);
        }
    }

    /// The log is then no view's source. Its entries stay, to shorten the next copy.
    pub fn invalidate(&mut self, store: &mut Store) {
        self.set_tag(store, Tag::default(), None);
        self.former_logs.forget_logs_before(store, u64::MAX);
    }

    fn set_tag(&mut self, store: &mut Store, tag: Tag, missing_view: Option<View>) {
        (self.tag, self.is_live) = (tag, true);
        store.put(&TAGS, &self.home, &tag);
        self.set_missing_view(store, missing_view);
    }

    pub fn list_fingerprints(&self) -> BucketFingerprints {
        let buckets = (0..=u8::MAX).zip(self.fingerprints).filter(|(_, value)| *value != 0);
        buckets.map(|(bucket, value)| (bucket, value.to_le_bytes())).collect()
    }

    /// Returns the differing buckets: those in which `other` has entries, and those without.
    pub fn compare_fingerprints(&self, other: &BucketFingerprints) -> (Vec<u8>, Vec<u8>) {
        let mut values = [0; 256];
        for &(bucket, value) in other {
            values[usize::from(bucket)] = u128::from_le_bytes(value);
        }
        (0..=u8::MAX)
            .filter(|&bucket| values[usize::from(bucket)] != self.fingerprints[usize::from(bucket)])
            .partition(|&bucket| values[usize::from(bucket)] != 0)
    }

    /// Returns `None` unless the log has the agent's whole entry.
    pub fn get_summary(&self, agent: AgentId) -> Option<SessionSummary> {
        self.heads.get(&agent).filter(|head| !head.has_gap).map(|head| head.summary)
    }

    pub fn list_agents(&self, bucket: u8) -> impl Iterator<Item = AgentId> {
        self.list_heads(bucket).map(|(&agent, _)| agent)
    }

    pub fn list_entries(&self, buckets: &[u8]) -> ViewReply {
        let (mut bucket_count, mut entries) = (0, Vec::new());
        for &bucket in buckets.iter().take(self.fingerprints.len()) {
            let heads =
                self.list_heads(bucket).filter(|(_, head)| !head.has_gap || self.is_copying());
            entries.extend(heads.map(|(&agent, head)| (agent, head.summary)));
            bucket_count += 1;
            if entries.len() >= MAX_PAGE_LENGTH {
                break;
            }
        }
        ViewReply::EntryList { bucket_count, entries }
    }

    pub fn read_entries(&self, io: &mut Io<Reply>, agents: &[AgentId]) -> ViewReply {
        let mut page_length = 0;
        let entries = agents.iter().map_while(|&agent| {
            let entry = (page_length < MAX_PAGE_LENGTH).then(|| self.read_entry(io, agent))?;
            page_length += 1 + entry.as_ref().map_or(0, |entry| entry.claims.len());
            Some(entry)
        });
        ViewReply::Entries(entries.collect())
    }

    /// Answers with each agent's entry in the log of view `number`, or with a later one.
    pub fn read_former_entries(
        &self,
        io: &mut Io<Reply>,
        number: u64,
        after: Option<AgentId>,
    ) -> ViewReply {
        let Some(missing_view) = self.former_logs.get_missing_view(number) else {
            return ViewReply::LogLost;
        };
        let mut start = after.map_or(Bound::Included(AgentId::MIN), Bound::Excluded);
        let (mut entries, mut page_length) = (Vec::new(), 0);
        while page_length < MAX_PAGE_LENGTH {
            let mut heads = self.heads.range((start, Bound::Unbounded));
            let next_agent = heads.find(|(_, head)| !head.has_gap).map(|(&agent, _)| agent);
            let end = next_agent.map_or(Bound::Included(AgentId::MAX), Bound::Excluded);
            let Some((agent, entry)) =
                (self.former_logs.find_entry(&io.store, number, (start, end)))
                    .or_else(|| next_agent.zip(self.read_entry(io, next_agent?)))
            else {
                break;
            };
            (start, page_length) = (Bound::Excluded(agent), page_length + 1 + entry.claims.len());
            entries.push((agent, entry));
        }
        ViewReply::FormerEntries { entries, missing_view }
    }

    /// No earlier log is read once the `installed` view's lacks none. Returns false if the step's budget
    /// ends first.
    pub fn delete_former_logs(&mut self, io: &mut Io<Reply>, installed: Option<View>) -> bool {
        let Tag { view_number, is_copying } = self.tag;
        if is_copying
            || self.missing_view.is_some()
            || installed.is_none_or(|view| view.number != view_number)
        {
            return true;
        }
        self.former_logs.forget_logs_before(&mut io.store, view_number);
        self.former_logs.delete_entries(io)
    }

    pub fn read_entry(&self, io: &mut Io<Reply>, agent: AgentId) -> Option<SessionEntry> {
        let head = self.heads.get(&agent)?;
        let rows = self.scan_claims(io, agent, head, usize::MAX);
        let claims = rows.into_iter().flat_map(|(_, row)| row.claims).collect();
        let SessionSummary { version, mail_fence } = head.summary;
        Some(SessionEntry {
            version,
            claims,
            horizon: head.horizon,
            mail_fence,
            deliveries: Vec::new(),
        })
    }

    /// Merges `entry` into the agent's. Over a limit, the earliest claims give way to the horizon.
    pub fn extend_entry(
        &mut self,
        io: &mut Io<Reply>,
        agent: AgentId,
        mut entry: SessionEntry,
        has_gap: bool,
    ) {
        entry.normalize_claims();
        let mut head = self.heads.get(&agent).copied().unwrap_or_default();
        head.summary.version = head.summary.version.max(entry.version);
        head.summary.mail_fence = head.summary.mail_fence.max(entry.mail_fence);
        head.horizon = head.horizon.max(entry.horizon);
        head.has_gap |= has_gap;
        let max_count = self.compute_max_claim_count(&io.store, head.claim_count, &entry.claims);
        for claims in entry.claims.chunks(MAX_ROW_LENGTH) {
            let expiry = claims[claims.len() - 1].expires_at;
            let retention_deadline = io.clock.compute_retention_deadline(expiry);
            let row = ClaimRow { claims: claims.to_vec(), retention_deadline };
            io.store.put(&CLAIMS, &(self.home, agent, expiry, head.next_row_number), &row);
            io.store.charge_account(&self.account, measure_claims(claims));
            if head.claim_count == 0 || expiry < head.earliest_expiry {
                head.earliest_expiry = expiry;
            }
            head.claim_count += claims.len() as u32;
            head.next_row_number += 1;
        }
        // The extra row's worth makes one scan serve many reports.
        if head.claim_count as usize > max_count {
            let is_over_limit = |count| count + MAX_ROW_LENGTH > max_count;
            self.drop_claims(io, agent, &mut head, |count, _, _| is_over_limit(count));
        }
        self.write_head(io, agent, Some(head));
    }

    /// Stores another hub's `entry`. If it only adds to this log's, the stored rows stay. New rows would
    /// restart their claims' retention, so under frequent view changes no claim would ever be dropped.
    pub fn replace_entry(&mut self, io: &mut Io<Reply>, agent: AgentId, mut entry: SessionEntry) {
        entry.normalize_claims();
        let mut own = self.read_entry(io, agent).unwrap_or_default();
        own.normalize_claims();
        let is_extension = own.version <= entry.version
            && own.mail_fence <= entry.mail_fence
            && own.horizon <= entry.horizon.max(io.clock.steady_time())
            && own.claims.iter().all(|claim| entry.covers_claim(claim));
        if is_extension {
            entry.claims.retain(|claim| !own.covers_claim(claim));
            if self.heads.get(&agent).is_some_and(|head| head.has_gap) {
                self.clear_gap(io, agent);
            }
        } else {
            self.delete_entry(io, agent);
        }
        self.extend_entry(io, agent, entry, false);
    }

    pub fn clear_gap(&mut self, io: &mut Io<Reply>, agent: AgentId) {
        let head = self.heads.get(&agent).map(|&head| Head { has_gap: false, ..head });
        self.write_head(io, agent, head);
    }

    /// Removes an entry that the source of a copy lacks.
    pub fn remove_entry(&mut self, io: &mut Io<Reply>, agent: AgentId) {
        if let Some(entry) = self.get_summary(agent).and_then(|_| self.read_entry(io, agent)) {
            self.former_logs.keep_entry(&mut io.store, agent, self.tag.view_number, entry);
        }
        self.delete_entry(io, agent);
    }

    fn delete_entry(&mut self, io: &mut Io<Reply>, agent: AgentId) {
        if let Some(mut head) = self.heads.get(&agent).copied() {
            self.drop_claims(io, agent, &mut head, |_, _, _| true);
            self.write_head(io, agent, None);
        }
    }

    /// Returns when to call again.
    pub fn drop_expired_claims(&mut self, context: &mut Context) -> Option<Instant> {
        let io = &mut *context.io;
        let run_time = io.clock.run_time();
        let expired_until = io.clock.steady_time() - context.config.settings.max_clock_skew;
        while self.next_scan_time <= io.now.monotonic {
            let Some((&agent, &(mut head))) = (self.heads.range(self.scan_cursor..))
                .skip_while(|(agent, _)| **agent == self.scan_cursor)
                .find(|(_, head)| head.claim_count > 0 && head.earliest_expiry <= expired_until)
            else {
                self.next_scan_time = io.now.monotonic + EXPIRY_SCAN_INTERVAL;
                self.scan_cursor = AgentId::MIN;
                break;
            };
            if !io.budget.try_charge(LOG_JOB, Cost::of_rows(1)) {
                break;
            }
            self.drop_claims(io, agent, &mut head, |_, expiry, row| {
                expiry <= expired_until && row.retention_deadline <= run_time
            });
            self.write_head(io, agent, Some(head));
            self.scan_cursor = agent;
        }
        (!self.heads.is_empty()).then_some(self.next_scan_time)
    }

    /// Drops the earliest rows while `should_drop` holds for the claim count and the row.
    fn drop_claims(
        &self,
        io: &mut Io<Reply>,
        agent: AgentId,
        head: &mut Head,
        should_drop: impl Fn(usize, Timestamp, &ClaimRow) -> bool,
    ) {
        loop {
            let rows = self.scan_claims(io, agent, head, MAX_ROW_LENGTH);
            if rows.is_empty() {
                return;
            }
            for (key @ (_, _, expiry, _), row) in rows {
                head.earliest_expiry = expiry;
                if !should_drop(head.claim_count as usize, expiry, &row) {
                    return;
                }
                io.store.delete(&CLAIMS, &key);
                io.store.release_account(&self.account, measure_claims(&row.claims));
                head.claim_count -= row.claims.len() as u32;
                if !mutation::is_removed(Rule::HorizonCoversDroppedClaims) {
                    head.horizon = head.horizon.max(expiry);
                }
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

    fn list_heads(&self, bucket: u8) -> impl Iterator<Item = (&AgentId, &Head)> {
        let mut first = AgentId::MIN;
        first.0[0] = bucket;
        self.heads.range(first..).take_while(move |(agent, _)| agent.0[0] == bucket)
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
        let previous = match head {
            Some(head) => self.heads.insert(agent, head),
            None => self.heads.remove(&agent),
        };
        for Head { summary, has_gap, .. } in previous.into_iter().chain(head) {
            let digest = Digest::hash_bytes(&codec::encode(&(agent, summary, has_gap)));
            self.fingerprints[usize::from(agent.0[0])] ^=
                u128::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
        }
    }
}

pub(super) fn measure_claims(claims: &[LoggedClaim]) -> u64 {
    size_of_val(claims) as u64
}
