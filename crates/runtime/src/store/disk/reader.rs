//! Reads the database through an overlay of the writes that it does not hold yet.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tokio::sync::watch;

use super::WriterStatus;
use super::block::Value;
use super::database::Database;
use super::merge::{iterate_in_direction, merge_layers};
use crate::store::{Backend, CommitNumber, Direction, KeyRange, Row, StoreError, Write};

/// The writer changes only keys that are in the overlay, so reads need no transaction.
pub struct Reader {
    database: Database,
    overlay: BTreeMap<Bytes, (CommitNumber, Option<Bytes>)>,
    eviction_queue: VecDeque<(CommitNumber, Bytes)>,
    writer_status: watch::Receiver<WriterStatus>,
}

impl Reader {
    pub fn new(database: Database, writer_status: watch::Receiver<WriterStatus>) -> Self {
        Self { database, overlay: BTreeMap::new(), eviction_queue: VecDeque::new(), writer_status }
    }
}

impl Backend for Reader {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        match self.overlay.get(key) {
            Some((_, value)) => Ok(value.clone()),
            None => self.database.get(key),
        }
    }

    fn scan(
        &self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Row>, StoreError> {
        let newer =
            iterate_in_direction(self.overlay.range::<[u8], _>(range.as_bounds()), direction)
                .map(|(key, (_, value))| (key.clone(), value.clone().map(Value::Inline)));
        let mut error = None;
        let older = self.database.iterate_entries(&range, direction, &mut error);
        let rows = merge_layers(newer, older.map(|(key, value)| (key, Some(value))), direction)
            .filter_map(|(key, value)| {
                Some(self.database.load_value(value?).map(|value| (key, value)))
            })
            .take(limit)
            .collect();
        error.map_or(rows, Err)
    }

    fn apply(&mut self, commit: CommitNumber, write: Write) {
        self.eviction_queue.push_back((commit, write.key.clone()));
        self.overlay.insert(write.key, (commit, write.value));
    }

    fn finish_step(&mut self) {
        let durable_commit = self.writer_status.borrow().durable_commit;
        while let Some((_, key)) =
            self.eviction_queue.pop_front_if(|entry| entry.0 <= durable_commit)
        {
            if self.overlay.get(&key).is_some_and(|(commit, _)| *commit <= durable_commit) {
                self.overlay.remove(&key);
            }
        }
    }
}
