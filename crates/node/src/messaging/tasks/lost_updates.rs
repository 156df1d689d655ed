//! Counts a task's received updates that the node can no longer give to a process that continues it.

use serde::{Deserialize, Serialize};
use zoweave_runtime::{Store, Table};

use super::{TASKS, TaskKey};
use crate::table_ids;

const LOST_UPDATES: Table<TaskKey, LostUpdates> = Table::new(table_ids::LOST_TASK_UPDATES);

#[derive(Default, Serialize, Deserialize)]
pub struct LostUpdates {
    pub expired_count: u64,
    pub evicted_count: u64,
}

pub fn get_lost_updates(store: &Store, key: TaskKey) -> LostUpdates {
    store.get(&LOST_UPDATES, &key).unwrap_or_default()
}

pub fn change_lost_updates(store: &mut Store, key: TaskKey, change: fn(&mut LostUpdates)) {
    if store.contains(&TASKS, &key) {
        let mut counts = get_lost_updates(store, key);
        change(&mut counts);
        store.put(&LOST_UPDATES, &key, &counts);
    }
}

pub(super) fn delete_lost_updates(store: &mut Store, key: TaskKey) {
    if store.contains(&LOST_UPDATES, &key) {
        store.delete(&LOST_UPDATES, &key);
    }
}
