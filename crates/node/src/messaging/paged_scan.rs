//! Scans of tables that can be larger than memory.

use std::ops::Bound;

use serde::de::DeserializeOwned;
use zoweave_runtime::store::Key;
use zoweave_runtime::{Store, Table};

/// Bounds the memory of a scan over a backlog of any length.
const PAGE_ROW_COUNT: usize = 4096;

/// Reads a range page by page, so that the caller can write to the store between pages.
pub(super) struct PagedScan<K> {
    start: Bound<K>,
    end: Bound<K>,
}

impl<K: Key + Copy> PagedScan<K> {
    pub fn new(range: impl std::ops::RangeBounds<K>) -> Self {
        Self { start: range.start_bound().cloned(), end: range.end_bound().cloned() }
    }

    pub fn read_page<V: DeserializeOwned>(
        &mut self,
        store: &Store,
        table: &Table<K, V>,
    ) -> Option<Vec<(K, V)>> {
        let rows = store.scan(table, (self.start, self.end), PAGE_ROW_COUNT);
        self.start = Bound::Excluded(rows.last()?.0);
        Some(rows)
    }
}
