//! Deletes the expired records of a large table by passes over the table itself.
//!
//! An entry in an expiry index takes half as much space as its record, and each deletion by it reads a
//! random block. A pass reads sequentially. It deletes a record up to two periods late, which only
//! delays the release of its space. journal/bounded-state.md has the measurements.

use std::ops::Bound;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zoweave_protocol::{Instant, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::{Account, Key};
use zoweave_runtime::{Store, Table};

use super::services::Services;
use crate::Context;

const JOB: Job = Job("retention scan");
const PAGE_ROW_COUNT: usize = 256;
/// How often a record with the default lifetime is read.
const PASSES_PER_LIFETIME: u32 = 8;
/// No record is deleted sooner.
const MIN_LIFETIME: Duration = Duration::from_mins(10);
/// Replaces a longer period while the disk is nearly full.
const SCARCE_SPACE_PERIOD: Duration = Duration::from_mins(1);
/// A pass that has fallen further behind does not catch up, and takes longer.
const MAX_PAGE_DELAY: Duration = Duration::from_millis(100);
/// The ledger is read once for this many new records.
const RECORDS_PER_COUNT: u64 = 256;

pub(super) struct RetentionScan<K: 'static, V: 'static> {
    records: &'static Table<K, V>,
    state_table: &'static Table<(), ScanState>,
    /// Counts the records.
    account: Account,
    state: ScanState,
    record_count: u64,
    offered_count: u64,
    next_page_at: Instant,
    /// The start of the next pass, as of the last flush.
    next_pass_at: Option<Instant>,
}

/// Its times are in run time.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ScanState {
    /// The earliest deadline that was seen or added since the latest pass started.
    earliest_deadline: Option<Timestamp>,
    pass_started_at: Timestamp,
    /// While a pass runs, the last key that it has read. It is empty before the first page.
    last_key: Option<Vec<u8>>,
}

impl<K: Key + Copy, V: DeserializeOwned> RetentionScan<K, V> {
    pub fn load(
        store: &Store,
        records: &'static Table<K, V>,
        state_table: &'static Table<(), ScanState>,
        account: Account,
    ) -> Self {
        let (state, record_count) =
            (store.get(state_table, &()).unwrap_or_default(), store.get_usage(&account).item_count);
        Self {
            records,
            state_table,
            account,
            state,
            record_count,
            offered_count: 0,
            next_page_at: Instant(0),
            next_pass_at: None,
        }
    }

    /// Returns true if a pass will delete a new record after `deadline`. It then needs no index entry.
    pub fn try_add_record(&mut self, context: &mut Context, deadline: Timestamp) -> bool {
        if self.offered_count.is_multiple_of(RECORDS_PER_COUNT) {
            self.record_count = context.io.store.get_usage(&self.account).item_count;
        }
        self.offered_count += 1;
        let is_large = self.record_count > context.config.max_indexed_record_count;
        if is_large && self.state.earliest_deadline.is_none_or(|earliest| deadline < earliest) {
            self.state.earliest_deadline = Some(deadline);
            context.io.store.put(self.state_table, &(), &self.state);
            self.schedule_pass(context);
        }
        is_large
    }

    /// Passes the due pages to `prune_record`, which deletes a record or returns its deadline.
    pub fn flush(
        &mut self,
        services: &mut Services,
        mut prune_record: impl FnMut(&mut Services, K, V) -> Option<Timestamp>,
    ) {
        let now = services.now().monotonic;
        self.schedule_pass(services.context);
        if self.state.last_key.is_none() && self.next_pass_at.is_some_and(|time| time <= now) {
            let pass_started_at = services.context.io.clock.run_time();
            self.state =
                ScanState { earliest_deadline: None, pass_started_at, last_key: Some(Vec::new()) };
            (self.record_count, self.next_page_at) =
                (services.store().get_usage(&self.account).item_count, now);
            services.store_mut().put(self.state_table, &(), &self.state);
        }
        while self.next_page_at <= now
            && !services.context.io.budget.has_spent_share(JOB)
            && let Some(last_key) = self.state.last_key.take()
        {
            let start =
                K::decode_key(&mut last_key.as_slice()).map_or(Bound::Unbounded, Bound::Excluded);
            let rows =
                services.store().scan(self.records, (start, Bound::Unbounded), PAGE_ROW_COUNT);
            if let Some((key, _)) = rows.get(PAGE_ROW_COUNT - 1) {
                key.encode_key(self.state.last_key.insert(Vec::new()));
            }
            let row_count = rows.len();
            let deadlines = Vec::from_iter(
                rows.into_iter().filter_map(|(key, record)| prune_record(services, key, record)),
            );
            services
                .context
                .io
                .budget
                .charge(JOB, Cost::of_rows(row_count / 4 + 2 * (row_count - deadlines.len())));
            self.state.earliest_deadline =
                deadlines.into_iter().chain(self.state.earliest_deadline).min();
            services.store_mut().put(self.state_table, &(), &self.state);
            let page_count =
                u32::try_from(self.record_count / PAGE_ROW_COUNT as u64 + 1).unwrap_or(u32::MAX);
            let delay = now.duration_since(self.next_page_at).min(MAX_PAGE_DELAY);
            self.next_page_at = now + compute_period(services.context) / page_count - delay;
            self.schedule_pass(services.context);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.state.last_key.as_ref().map(|_| self.next_page_at).or(self.next_pass_at)
    }

    fn schedule_pass(&mut self, context: &Context) {
        self.next_pass_at = self.state.earliest_deadline.map(|deadline| {
            let time = deadline.max(self.state.pass_started_at + compute_period(context));
            context.io.now.monotonic + time.duration_since(context.io.clock.run_time())
        });
    }
}

fn compute_period(context: &Context) -> Duration {
    let period = context.config.settings.message_ttl.max(MIN_LIFETIME) / PASSES_PER_LIFETIME;
    if context.io.store.is_disk_nearly_full() { period.min(SCARCE_SPACE_PERIOD) } else { period }
}
