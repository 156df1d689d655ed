//! Rewrites the rows of an older store format before a machine reads them.
//!
//! 1. Each migration that the store needs gets a progress row. An older program ignores those.
//! 2. The `FORMAT` file is replaced. From then on an older program refuses the store.
//! 3. The migrations run in order. Each batch commits together with its progress row.
//!
//! A crash at any point therefore resumes with the first row that was not rewritten, and so does a
//! backup that was taken meanwhile.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::disk::{FORMAT_VERSION, Writer};
use super::{Direction, Key, Store, StoreError, Table, table_ids};

/// A batch ends once it has read rows of this total size.
const BATCH_BYTES: usize = 1 << 20;

/// By the migration's name.
const PROGRESS: Table<String, Progress> = Table::new(table_ids::MIGRATION_PROGRESS);

/// One pass over one table. It is never removed, because a restore can bring any format back.
#[derive(Clone, Copy)]
pub struct Migration {
    /// It runs on the stores of all earlier format versions.
    pub format_version: u32,
    /// Unique within a process, and part of the storage format.
    pub name: &'static str,
    /// Calls [`MigrationBatch::rewrite_rows`], each time with the same table.
    pub run_batch: fn(MigrationBatch) -> Progress,
}

pub struct MigrationBatch<'a> {
    store: &'a mut Store,
    start_key: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Progress {
    /// The encoded key at which the pass continues, or `None` once it is complete.
    next_key: Option<Vec<u8>>,
}

impl MigrationBatch<'_> {
    /// Passes the next rows of `table` to `rewrite_row`. Over all batches, its writes take effect
    /// exactly once for each row, in key order.
    ///
    /// `table` has the old key and value types. `rewrite_row` may use any other table, and may
    /// replace or delete its own row. A row whose key changes must move to a new table.
    pub fn rewrite_rows<K: Key, V: DeserializeOwned>(
        self,
        table: &Table<K, V>,
        mut rewrite_row: impl FnMut(&mut Store, K, V),
    ) -> Progress {
        let Self { store, start_key } = self;
        let (mut range, mut read_bytes) = (table.encode_range(..), 0);
        range.start = range.start.max(start_key);
        while read_bytes < BATCH_BYTES {
            // One row at a time, because each can hold a payload of the maximum size.
            let rows = store.check_read(store.backend.scan(range.clone(), Direction::Ascending, 1));
            let Some(row) = rows.and_then(|mut rows| rows.pop()) else {
                return Progress { next_key: None };
            };
            read_bytes += row.0.len() + row.1.len();
            range.start = [&row.0[..], &[0]].concat();
            let Some((key, value)) = store.decode_row(table, row) else { break };
            rewrite_row(store, key, value);
        }
        Progress { next_key: Some(range.start) }
    }
}

impl Migration {
    /// Runs the whole pass without committing it, for tests.
    pub fn run_to_completion(&self, store: &mut Store) {
        self.schedule(store);
        while self.run_next_batch(store) && store.error().is_none() {}
    }

    /// Keeps an existing row, since a file-by-file copy can pair it with the old `FORMAT` file.
    fn schedule(&self, store: &mut Store) {
        if !store.contains(&PROGRESS, &self.name.into()) {
            store.put(&PROGRESS, &self.name.into(), &Progress { next_key: Some(Vec::new()) });
        }
    }

    /// Returns whether a batch was pending.
    fn run_next_batch(&self, store: &mut Store) -> bool {
        let name = self.name.into();
        let Some(Progress { next_key: Some(start_key) }) = store.get(&PROGRESS, &name) else {
            return false;
        };
        let progress = (self.run_batch)(MigrationBatch { store, start_key });
        store.put(&PROGRESS, &name, &progress);
        true
    }
}

/// Brings a newly opened store to [`FORMAT_VERSION`], or completes an interrupted attempt.
pub async fn migrate_store(
    store: &mut Store,
    writer: &mut Writer,
    migrations: &[Migration],
) -> Result<(), StoreError> {
    let stored_version = writer.format_version();
    if stored_version < FORMAT_VERSION {
        tracing::info!(from = stored_version, to = FORMAT_VERSION, "migrating the store's format");
        for (index, migration) in migrations.iter().enumerate() {
            let is_unique = migrations[..index].iter().all(|other| other.name != migration.name);
            assert!(is_unique, "two migrations have the name {}", migration.name);
            assert!(migration.format_version <= FORMAT_VERSION, "raise FORMAT_VERSION");
            if migration.format_version > stored_version {
                migration.schedule(store);
            }
        }
        commit_writes(store, writer).await?;
        writer.raise_format_version()?;
    }
    for migration in migrations {
        while migration.run_next_batch(store) {
            commit_writes(store, writer).await?;
        }
    }
    commit_writes(store, writer).await
}

async fn commit_writes(store: &mut Store, writer: &mut Writer) -> Result<(), StoreError> {
    store.error().cloned().map_or(Ok(()), Err)?;
    let Some(batch) = store.take_batch() else { return Ok(()) };
    writer.append(batch);
    writer.sync().await
}
