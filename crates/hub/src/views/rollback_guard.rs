//! Detects that this hub's disk was restored, and then invalidates its session logs.
//!
//! A primary writes a higher counter with each batch of reports, and confirms the batch only once a
//! majority of its own group stores that counter. A copy of its disk that lacks a confirmed report
//! therefore has a lower counter than the group. Other writes get a counter within a second, and an idle
//! hub writes nothing.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::view::{RollbackCounter, ViewRequest};
use zoweave_protocol::{AlertKind, HubId, Instant};
use zoweave_runtime::scheduling::{Coalescer, Spacing};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use super::Views;
use super::failure_detector::{BUSY_FACTOR, SUSPICION_TIMEOUTS, get_round_trip};
use super::requests::Purpose;
use super::voter::get_counter_value;
use crate::{Context, Event, table_ids};

const COUNTER_INTERVAL: Duration = Duration::from_secs(1);
/// How long a counter that a confirmation awaits may take at the fastest members, beyond a round trip.
const REQUIRED_COUNTER_TIMEOUT: Duration = Duration::from_millis(50);
/// A counter that no majority stores within this time is stalled. While the links to a majority work,
/// its disks may only be slow, and it has [`BUSY_FACTOR`] times as long.
const STALL_TIMEOUT: Duration = *SUSPICION_TIMEOUTS.end();
/// With this many unreplicated counters, further batches share the next one.
const MAX_REPLICATION_COUNT: usize = 32;

const LOGS_MARK: RestoreMark = RestoreMark::new("session-logs");
const STORED_COUNTER: Table<(), StoredCounter> = Table::new(table_ids::ROLLBACK_COUNTER);

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct StoredCounter {
    value: u64,
    /// Only store format 2 set it, while the replication was overdue.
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
    /// When the next counter is needed, if a write has followed the latest one.
    next_counter_time: Option<Instant>,
    /// Oldest first.
    replications: VecDeque<Replication>,
    /// The highest counter of this process that a majority stores.
    replicated_value: u64,
    /// The members that stored that counter first. With this hub they are a majority.
    fastest_members: Vec<HubId>,
    coalescer: Coalescer,
    stall_timeout: Duration,
    /// Whether the oldest replication has exceeded `stall_timeout`.
    is_stalled: bool,
}

struct Replication {
    counter: RollbackCounter,
    /// The members to which the counter was sent.
    recipients: Vec<HubId>,
    /// Those that store it.
    replicas: Vec<HubId>,
    /// When the other members get the counter too.
    fallback_time: Option<Instant>,
    started_at: Instant,
}

/// Returns the counter in a hub's store.
pub fn read_rollback_counter(store: &Store) -> u64 {
    RollbackGuard::load(store).stored.value
}

impl RollbackGuard {
    pub fn load(store: &Store) -> Self {
        Self {
            stored: store.get(&STORED_COUNTER, &()).unwrap_or_default(),
            phase: Phase::Unchecked,
            next_counter_time: None,
            replications: VecDeque::new(),
            replicated_value: 0,
            fastest_members: Vec::new(),
            coalescer: Coalescer::default(),
            stall_timeout: STALL_TIMEOUT,
            is_stalled: false,
        }
    }

    /// Whether the logs' tags can be trusted.
    pub fn is_checked(&self) -> bool {
        self.phase >= Phase::Checked
    }

    pub fn may_store_reports(&self) -> bool {
        self.phase == Phase::Replicated
    }

    pub fn is_replicated(&self, value: u64) -> bool {
        value <= self.replicated_value || mutation::is_removed(Rule::CounterPrecedesConfirmation)
    }

    pub fn request_counter(&mut self) {
        self.next_counter_time.get_or_insert(self.coalescer.next_batch_time());
    }

    /// Requests a counter at once, and returns its value. It covers every write so far.
    pub fn require_counter(&mut self) -> u64 {
        self.next_counter_time = Some(Instant(0));
        self.stored.value + 1
    }

    pub fn record_replica(&mut self, member: HubId, value: u64) {
        for open in &mut self.replications {
            if open.counter.value <= value && !open.replicas.contains(&member) {
                open.replicas.push(member);
            }
        }
    }

    /// Sends the open counters to all members. The next link to `member` may reach a restored process,
    /// so its earlier answers no longer count.
    pub fn suspect_member(&mut self, member: HubId) {
        self.fastest_members.retain(|&hub| hub != member);
        for open in self.replications.iter_mut().filter(|open| open.recipients.contains(&member)) {
            open.fallback_time = Some(Instant(0));
            if open.replicas.contains(&member) {
                open.replicas.retain(|&hub| hub != member);
                open.recipients.retain(|&hub| hub != member);
            }
        }
    }

    pub fn abandon_replications(&mut self) {
        self.fastest_members.clear();
        if !std::mem::take(&mut self.replications).is_empty() {
            self.require_counter();
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let fallback_times = self.replications.iter().filter_map(|open| open.fallback_time);
        let stall_time = self.get_stall_time().filter(|_| !self.is_stalled);
        fallback_times.chain(stall_time).chain(self.get_write_time()).min()
    }

    fn get_stall_time(&self) -> Option<Instant> {
        self.replications.front().map(|open| open.started_at + self.stall_timeout)
    }

    fn get_write_time(&self) -> Option<Instant> {
        let may_write = self.is_checked() && self.replications.len() < MAX_REPLICATION_COUNT;
        self.next_counter_time.filter(|_| may_write)
    }
}

impl Views {
    pub(super) fn flush_guard(&mut self, context: &mut Context) {
        let previous_phase = self.guard.phase;
        if !self.guard.is_checked() && self.members[0].voter.is_current() {
            self.check_counter(context);
        }
        let (guard, own) = (&mut self.guard, &mut self.members[0]);
        let own_count = usize::from(own.is_in_group());
        if let Some(index) = (guard.replications.iter())
            .rposition(|open| own.is_majority(own_count + open.replicas.len()))
            && let Some(done) = guard.replications.drain(..=index).next_back()
        {
            (guard.fastest_members, guard.replicated_value) = (done.replicas, done.counter.value);
            own.store_counter(context, done.counter);
            guard.phase = Phase::Replicated;
        }
        let now = context.io.now.monotonic;
        let responsive =
            own.group.cosigners.iter().filter(|hub| context.links.is_responsive(**hub));
        let reaches_majority = own.is_majority(own_count + responsive.count());
        guard.stall_timeout = STALL_TIMEOUT * if reaches_majority { BUSY_FACTOR } else { 1 };
        guard.is_stalled = guard.get_stall_time().is_some_and(|time| time <= now);
        for member in self.members.values_mut() {
            // In the hub's own group, a view change would need the same majority.
            let is_stalled = guard.is_stalled && member.group.home != member.hub;
            let was_stalled = std::mem::replace(&mut member.roles.is_counter_stalled, is_stalled);
            if guard.phase != previous_phase || is_stalled != was_stalled {
                member.wakeup.request_flush();
            }
        }
    }

    /// Follows the members' flushes, so that a batch and its counter share a commit.
    pub(super) fn send_counters(&mut self, context: &mut Context) {
        let (now, guard, own) = (context.io.now.monotonic, &mut self.guard, &mut self.members[0]);
        if guard.get_write_time().is_some_and(|time| time <= now) {
            let is_required = guard.next_counter_time.take() == Some(Instant(0));
            guard.stored.value += 1;
            context.io.store.put(&STORED_COUNTER, &(), &guard.stored);
            let counter = RollbackCounter::new(&context.config.key, guard.stored.value);
            let mut recipients = guard.fastest_members.clone();
            recipients.retain(|&hub| context.links.is_responsive(hub));
            own.requests.cancel_counters_up_to(guard.replicated_value);
            let request = ViewRequest::StoreCounter(counter);
            own.send_request(context, Purpose::Counter, recipients.clone(), request);
            let has_majority = own.is_majority(usize::from(own.is_in_group()) + recipients.len());
            let round_trip = recipients.iter().map(|&hub| get_round_trip(context, hub)).max();
            let delay = match is_required {
                true => round_trip.unwrap_or_default() + REQUIRED_COUNTER_TIMEOUT,
                false => COUNTER_INTERVAL / 2,
            };
            let fallback_time = Some(if has_majority { now + delay } else { now });
            let replicas = Vec::new();
            guard.replications.push_back(Replication {
                counter,
                recipients,
                replicas,
                fallback_time,
                started_at: now,
            });
            guard.coalescer.record_batch(Spacing::fixed(COUNTER_INTERVAL), now, 1);
        }
        for open in &mut guard.replications {
            if open.fallback_time.take_if(|time| *time <= now).is_some() {
                let others = own.group.members().filter(|hub| !open.recipients.contains(hub));
                let request = ViewRequest::StoreCounter(open.counter);
                own.send_request(context, Purpose::Counter, Vec::from_iter(others), request);
                open.recipients = own.group.members().collect();
            }
        }
    }

    /// The logs become invalid in the commit that raises the counter, so no crash loses the finding.
    fn check_counter(&mut self, context: &mut Context) {
        let StoredCounter { value, is_marked, .. } = self.guard.stored;
        let directory_created_at = context.config.directory_created_at;
        let is_copy = self.guard.stored.directory_created_at != directory_created_at;
        let own = &mut self.members[0];
        let mut group_value = get_counter_value(&own.voter.votes);
        if own.losses.returned_counter_value > group_value.max(value) {
            group_value = own.losses.returned_counter_value;
            own.record_group_loss(context);
        }
        let is_restored = value < group_value && !mutation::is_removed(Rule::CounterDetectsRestore);
        context.emit(Event::DiskChecked { is_restored });
        if is_restored {
            let detail = format!(
                "this hub runs on a restored or empty disk: its rollback counter is {value}, and \
                 its group stores {group_value}"
            );
            context.raise_alert(AlertKind::HubRestored, None, detail);
        }
        if is_restored || is_marked || is_copy || LOGS_MARK.is_set(&context.io.store) {
            LOGS_MARK.clear(&mut context.io.store);
            for member in self.members.values_mut() {
                member.log.invalidate(&mut context.io.store);
            }
        }
        self.guard.stored =
            StoredCounter { value: value.max(group_value), is_marked: false, directory_created_at };
        self.guard.phase = Phase::Checked;
        self.guard.request_counter();
    }
}
