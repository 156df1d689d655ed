//! Detects that this hub's disk was restored, also if it was rolled back in place.
//!
//! A write that matters gets a higher counter within a second, which a majority of the hub's own group then
//! stores. An older copy of the disk therefore has a lower counter than the group. An idle hub writes nothing.
//! No confirmation waits for a counter: the session log relies on it only to notice a restored majority.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::view::{RollbackCounter, ViewRequest};
use zoweave_protocol::{AlertKind, Instant};
use zoweave_runtime::scheduling::{Coalescer, Spacing};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use super::Views;
use super::requests::Purpose;
use super::voter::get_counter_value;
use crate::{Context, Event, table_ids};

const COUNTER_INTERVAL: Duration = Duration::from_secs(1);

const LOGS_MARK: RestoreMark = RestoreMark::new("session-logs");
const STORED_COUNTER: Table<(), StoredCounter> = Table::new(table_ids::ROLLBACK_COUNTER);

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct StoredCounter {
    value: u64,
    /// Only store format 2 set it, while the replication was overdue.
    is_marked: bool,
    directory_created_at: Option<Duration>,
}

pub(super) struct RollbackGuard {
    stored: StoredCounter,
    /// Whether the group's counter has been compared with `stored`.
    is_checked: bool,
    /// Whether neither had a counter then. Such a group has no log, and waits for no returned counter.
    is_new_group: bool,
    /// Whether a write has followed the latest counter.
    is_counter_requested: bool,
    /// The latest counter until a majority stores it, and how many other members do.
    replication: Option<(RollbackCounter, usize)>,
    coalescer: Coalescer,
}

/// Returns the counter in a hub's store.
pub fn read_rollback_counter(store: &Store) -> u64 {
    RollbackGuard::load(store).stored.value
}

impl RollbackGuard {
    pub fn load(store: &Store) -> Self {
        Self {
            stored: store.get(&STORED_COUNTER, &()).unwrap_or_default(),
            is_checked: false,
            is_new_group: false,
            is_counter_requested: false,
            replication: None,
            coalescer: Coalescer::default(),
        }
    }

    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    pub fn request_counter(&mut self) {
        self.is_counter_requested = true;
    }

    pub fn record_replica(&mut self) {
        self.replication.iter_mut().for_each(|(_, replica_count)| *replica_count += 1);
    }

    pub fn abandon_replication(&mut self) {
        self.is_counter_requested |= self.replication.take().is_some();
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        (self.is_checked && self.is_counter_requested && self.replication.is_none())
            .then(|| self.coalescer.next_batch_time())
    }
}

impl Views {
    /// Passes what shows a restore without any peer to the logs.
    pub(super) fn check_restore_marks(&mut self, context: &mut Context) {
        let (store, stored) = (&mut context.io.store, &mut self.guard.stored);
        let directory_created_at = context.config.directory_created_at;
        let is_copy = stored.value > 0 && stored.directory_created_at != directory_created_at;
        let is_marked = stored.is_marked || is_copy || LOGS_MARK.is_set(store);
        *stored = StoredCounter { is_marked: false, directory_created_at, ..*stored };
        if is_marked {
            LOGS_MARK.clear(store);
            store.put(&STORED_COUNTER, &(), stored);
        }
        for member in self.members.values_mut() {
            member.log.record_disk_check(store, context.hub_id, is_marked);
        }
    }

    pub(super) fn flush_guard(&mut self, context: &mut Context) {
        if !self.guard.is_checked && self.members[0].voter.is_current() {
            self.check_counter(context);
        }
        let (now, guard, own) = (context.io.now.monotonic, &mut self.guard, &mut self.members[0]);
        // At the next start, a counter from before the loss of all disks would look like a rollback.
        if guard.is_new_group && own.losses.returned_counter_value > guard.stored.value {
            guard.stored.value = own.losses.returned_counter_value;
            context.io.store.put(&STORED_COUNTER, &(), &guard.stored);
            guard.request_counter();
        }
        let own_count = usize::from(own.is_in_group());
        if let Some((counter, _)) = guard
            .replication
            .take_if(|(_, replica_count)| own.is_majority(own_count + *replica_count))
        {
            own.confirm_counter(context, counter);
            own.broadcast_request(context, Purpose::Counter, ViewRequest::ConfirmCounter(counter));
        }
        if guard.next_timeout().is_some_and(|time| time <= now) {
            guard.stored.value += 1;
            context.io.store.put(&STORED_COUNTER, &(), &guard.stored);
            let counter = RollbackCounter::new(&context.config.key, guard.stored.value);
            own.broadcast_request(context, Purpose::Counter, ViewRequest::StoreCounter(counter));
            (guard.replication, guard.is_counter_requested) = (Some((counter, 0)), false);
            guard.coalescer.record_batch(Spacing::fixed(COUNTER_INTERVAL), now, 1);
        }
    }

    /// The logs are marked in the commit that raises the counter, so no crash loses the finding.
    fn check_counter(&mut self, context: &mut Context) {
        let (value, own) = (self.guard.stored.value, &mut self.members[0]);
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
        for member in self.members.values_mut() {
            member.log.record_disk_check(&mut context.io.store, context.hub_id, is_restored);
            member.wakeup.request_flush();
        }
        (self.guard.stored.value, self.guard.is_checked) = (value.max(group_value), true);
        self.guard.is_new_group = self.guard.stored.value == 0;
        self.guard.request_counter();
    }
}
