//! Detects that this hub's disk was restored, and then invalidates its session logs.
//!
//! Within a second of storing a report, the hub writes a higher counter, and then replicates it to
//! a majority of its own group. A copy of the disk that lacks the report therefore has a lower
//! counter than the group. While the replication is overdue that does not hold, so the hub marks its
//! disk. An idle hub writes nothing. A file-by-file copy is also recognized without the counter, by
//! the creation time of its directory.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::view::{RollbackCounter, ViewRequest};
use zoweave_protocol::{AlertKind, HubId, Instant};
use zoweave_runtime::scheduling::{Coalescer, Spacing};
use zoweave_runtime::{Store, Table};

use super::Views;
use super::requests::Purpose;
use super::voter::get_counter_value;
use crate::{Context, Event, table_ids};

const COUNTER_INTERVAL: Duration = Duration::from_secs(1);
/// The interval, and 2 s for the replication.
const MAX_UNCOVERED_AGE: Duration = Duration::from_secs(3);

const STORED_COUNTER: Table<(), StoredCounter> = Table::new(table_ids::ROLLBACK_COUNTER);

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct StoredCounter {
    value: u64,
    is_marked: bool,
    directory_created_at: Option<Duration>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    /// The group's counter is not known yet.
    Unchecked,
    Checked,
    /// This process has replicated a counter, so every copy of the stopped disk is behind.
    Replicated,
}

pub(super) struct RollbackGuard {
    stored: StoredCounter,
    phase: Phase,
    /// The time of the first write after the latest counter.
    uncovered_since: Option<Instant>,
    replication: Option<Replication>,
    /// The members that stored the last counter first. With this hub they are a majority.
    fastest_members: Vec<HubId>,
    coalescer: Coalescer,
    is_stopping: bool,
}

struct Replication {
    counter: RollbackCounter,
    /// The time of the first write that only this counter covers.
    covers_since: Instant,
    /// The other members that store the counter.
    replicas: Vec<HubId>,
    /// When the members outside `fastest_members` get the counter too.
    fallback_time: Option<Instant>,
}

/// Returns the counter in a hub's store, and whether the store is marked.
pub fn read_rollback_counter(store: &Store) -> (u64, bool) {
    let StoredCounter { value, is_marked, .. } = RollbackGuard::load(store).stored;
    (value, is_marked)
}

impl RollbackGuard {
    pub fn load(store: &Store) -> Self {
        Self {
            stored: store.get(&STORED_COUNTER, &()).unwrap_or_default(),
            phase: Phase::Unchecked,
            uncovered_since: None,
            replication: None,
            fastest_members: Vec::new(),
            coalescer: Coalescer::default(),
            is_stopping: false,
        }
    }

    /// Whether the logs' tags can be trusted.
    pub fn is_checked(&self) -> bool {
        self.phase >= Phase::Checked
    }

    pub fn may_store_reports(&self) -> bool {
        self.phase == Phase::Replicated
    }

    pub fn request_counter(&mut self, now: Instant) {
        self.uncovered_since.get_or_insert(now);
    }

    /// Must be called in each step that stores a report.
    pub fn record_report(&mut self, context: &mut Context) {
        self.request_counter(context.io.now.monotonic);
        self.update_mark(context);
    }

    pub fn record_replica(&mut self, member: HubId) {
        self.replication.iter_mut().for_each(|replication| replication.replicas.push(member));
    }

    pub fn abandon_replication(&mut self) {
        self.fastest_members.clear();
        if let Some(replication) = self.replication.take() {
            self.uncovered_since = Some(replication.covers_since);
        }
    }

    /// The next process replicates a counter before it stores a report.
    pub fn begin_stop(&mut self, store: &mut Store) {
        self.is_stopping = true;
        if self.is_checked() {
            self.write_mark(store, false);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.next_counter_time().or_else(|| self.replication.as_ref()?.fallback_time)
    }

    fn next_counter_time(&self) -> Option<Instant> {
        let is_needed =
            self.is_checked() && self.uncovered_since.is_some() && self.replication.is_none();
        is_needed.then_some(self.coalescer.next_batch_time())
    }

    fn update_mark(&mut self, context: &mut Context) {
        let oldest_write =
            self.replication.as_ref().map(|open| open.covers_since).or(self.uncovered_since);
        let is_overdue = oldest_write
            .is_some_and(|time| time + MAX_UNCOVERED_AGE <= context.io.now.monotonic)
            && !mutation::is_removed(Rule::OverdueCounterMarksDisk);
        self.write_mark(&mut context.io.store, is_overdue && !self.is_stopping);
    }

    fn write_mark(&mut self, store: &mut Store, is_marked: bool) {
        if std::mem::replace(&mut self.stored.is_marked, is_marked) != is_marked {
            store.put(&STORED_COUNTER, &(), &self.stored);
        }
    }
}

impl Views {
    pub(super) fn flush_guard(&mut self, context: &mut Context) {
        let (now, previous_phase) = (context.io.now.monotonic, self.guard.phase);
        if !self.guard.is_checked() && self.members[0].voter.is_current() {
            self.check_counter(context);
        }
        let (guard, own) = (&mut self.guard, &mut self.members[0]);
        let own_count = usize::from(own.is_in_group());
        if let Some(done) =
            guard.replication.take_if(|open| own.is_majority(own_count + open.replicas.len()))
        {
            guard.fastest_members = done.replicas;
            own.store_counter(context, done.counter);
            guard.phase = Phase::Replicated;
            if guard.stored.is_marked {
                guard.update_mark(context);
            }
        }
        if guard.next_counter_time().is_some_and(|time| time <= now)
            && let Some(covers_since) = guard.uncovered_since.take()
        {
            guard.stored.value += 1;
            context.io.store.put(&STORED_COUNTER, &(), &guard.stored);
            let counter = RollbackCounter::new(&context.config.key, guard.stored.value);
            let members = &mut guard.fastest_members;
            members.retain(|&hub| context.links.get_outbound_link(hub).is_some());
            own.requests.cancel_requests(Purpose::Counter);
            own.send_request(
                context,
                Purpose::Counter,
                members.clone(),
                ViewRequest::StoreCounter(counter),
            );
            let has_majority = own.is_majority(own_count + members.len());
            let fallback_time = Some(if has_majority { now + COUNTER_INTERVAL / 2 } else { now });
            guard.replication =
                Some(Replication { counter, covers_since, replicas: Vec::new(), fallback_time });
            guard.coalescer.record_batch(Spacing::fixed(COUNTER_INTERVAL), now, 1);
        }
        if let Some(open) = &mut guard.replication
            && open.fallback_time.take_if(|time| *time <= now).is_some()
        {
            let others = own.group.members().filter(|hub| !guard.fastest_members.contains(hub));
            let request = ViewRequest::StoreCounter(open.counter);
            own.send_request(context, Purpose::Counter, Vec::from_iter(others), request);
        }
        if guard.phase != previous_phase {
            self.members.values_mut().for_each(|member| member.wakeup.request_flush());
        }
    }

    /// The logs become invalid in the commit that raises the counter, so no crash loses the finding.
    fn check_counter(&mut self, context: &mut Context) {
        let StoredCounter { value, is_marked, .. } = self.guard.stored;
        let directory_created_at = context.config.directory_created_at;
        let is_copy = self.guard.stored.directory_created_at != directory_created_at;
        let group_value = get_counter_value(&self.members[0].voter.votes);
        let is_restored = value < group_value && !mutation::is_removed(Rule::CounterDetectsRestore);
        context.emit(Event::DiskChecked { is_restored });
        if is_restored {
            let detail = format!(
                "this hub runs on a restored or empty disk: its rollback counter is {value}, and \
                 its group stores {group_value}"
            );
            context.raise_alert(AlertKind::HubRestored, None, detail);
        }
        if is_restored || is_marked || is_copy {
            for member in self.members.values_mut() {
                member.log.set_tag(&mut context.io.store, 0, false);
            }
        }
        self.guard.stored =
            StoredCounter { value: value.max(group_value), is_marked: false, directory_created_at };
        self.guard.phase = Phase::Checked;
        self.guard.uncovered_since = Some(context.io.now.monotonic);
    }
}
