//! The store on a real file system.

mod faults;
mod migration;
mod model;
mod replication;

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use zoweave_runtime::store::StoreError;
use zoweave_runtime::store::disk::{
    CopySource, FORMAT_VERSION, Writer, copy_store, create_store, open_store, verify_store,
};
use zoweave_runtime::{Store, Table, TableId};

type RowKey = (u8, u16);
/// The rows of each of [`TABLES`].
type Model = [BTreeMap<RowKey, Bytes>; 2];
type Files = BTreeMap<PathBuf, Vec<u8>>;

const TABLES: [Table<RowKey, Bytes>; 2] =
    [Table::new(TableId::new(253, "first")), Table::new(TableId::new(254, "second"))];

/// A store, and the rows that it must hold.
struct Fixture {
    store: Store,
    writer: Writer,
    model: Model,
    directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        Self::open((create_empty_store(), Model::default()))
    }

    async fn close(mut self) -> (TempDir, Model) {
        self.writer.sync().await.unwrap();
        (self.directory, self.model)
    }

    fn open((directory, model): (TempDir, Model)) -> Self {
        let (store, writer) = open_store(directory.path()).unwrap();
        Self { store, writer, model, directory }
    }

    fn write_row(&mut self, table_index: usize, key: RowKey, value: Option<Vec<u8>>) {
        if let Some(value) = value.map(Bytes::from) {
            self.store.put(&TABLES[table_index], &key, &value);
            self.model[table_index].insert(key, value);
        } else {
            self.store.delete(&TABLES[table_index], &key);
            self.model[table_index].remove(&key);
        }
    }

    fn append_batch(&mut self) {
        self.writer.append(self.store.take_batch().unwrap());
    }

    fn write_random_batch(&mut self, seed: u64) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let put_probability = rng.random();
        for _ in 0..rng.random_range(1..200) {
            let key = (rng.random_range(253..=255), rng.random_range(0..200));
            let value = vec![rng.random(); rng.random_range(0..4000) >> rng.random_range(0..8)];
            let value = rng.random_bool(put_probability).then_some(value);
            self.write_row(rng.random_range(0..TABLES.len()), key, value);
        }
        self.append_batch();
    }

    async fn complete_checkpoint(&mut self) {
        self.wait_until(|fixture| !fixture.writer.is_checkpoint_running()).await;
        self.writer.start_checkpoint();
        self.wait_until(|fixture| !fixture.writer.is_checkpoint_running()).await;
    }

    async fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let mut status = self.writer.subscribe();
        self.writer.advance_checkpoints();
        while !condition(self) {
            tokio::time::timeout(Duration::from_mins(1), status.changed()).await.unwrap().unwrap();
            assert_eq!(status.borrow().error(), None);
            self.writer.advance_checkpoints();
        }
    }
}

pub fn create_empty_store() -> TempDir {
    let directory = TempDir::new().unwrap();
    create_store(directory.path()).unwrap();
    directory
}

fn read_all_rows(store: &Store) -> Model {
    TABLES.map(|table| store.scan(&table, .., usize::MAX).into_iter().collect())
}

/// Like `cp`, it skips a file that is deleted meanwhile.
fn read_files(directory: &Path) -> Files {
    let entries = directory.read_dir().unwrap().map(Result::unwrap);
    entries
        .filter_map(|entry| Some((entry.file_name().into(), std::fs::read(entry.path()).ok()?)))
        .collect()
}

fn read_stored_rows(directory: &Path) -> Result<Model, StoreError> {
    let (store, _writer) = open_store(directory)?;
    let rows = read_all_rows(&store);
    store.error().cloned().map_or(Ok(rows), Err)
}

fn write_files(files: &Files) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (name, bytes) in files {
        std::fs::write(directory.path().join(name), bytes).unwrap();
    }
    directory
}

fn write_format_version(directory: &Path, version: u32) {
    let line = format!("zoweave-store {version} {:08x}\n", crc32fast::hash(&version.to_le_bytes()));
    std::fs::write(directory.join("FORMAT"), line).unwrap();
}

#[test]
fn open_store_is_locked() {
    let directory = create_empty_store();
    let _open = open_store(directory.path()).unwrap();
    assert!(matches!(open_store(directory.path()), Err(StoreError::Locked { .. })));
}

#[test]
fn newer_format_is_refused_unchanged() {
    let directory = create_empty_store();
    let found = FORMAT_VERSION + 1;
    write_format_version(directory.path(), found);
    let files = read_files(directory.path());

    let expected = StoreError::NewerFormat { found, supported: FORMAT_VERSION };
    assert_eq!(open_store(directory.path()).err(), Some(expected));
    assert!(read_files(directory.path()) == files);
}

#[tokio::test]
async fn deleted_values_return_their_disk_space_although_each_segment_keeps_one() {
    const VALUE_BYTES: usize = 100_000;
    let mut fixture = Fixture::new();
    for value in [Some(vec![7; VALUE_BYTES]), None] {
        for group in 0..3 {
            for index in u16::from(value.is_none())..50 {
                fixture.write_row(0, (group, index), value.clone());
            }
            fixture.append_batch();
            fixture.complete_checkpoint().await;
        }
    }
    let is_compact = |fixture: &Fixture| {
        let mut files = read_files(fixture.directory.path());
        files.retain(|name, _| name.to_string_lossy().starts_with("segment-"));
        files.values().map(Vec::len).sum::<usize>() < 4 * VALUE_BYTES
    };
    fixture.wait_until(is_compact).await;
    assert!(read_all_rows(&fixture.store) == fixture.model);
}

#[tokio::test]
async fn verification_finds_a_damaged_value_that_a_start_does_not_read() {
    let mut fixture = Fixture::new();
    fixture.write_row(0, (0, 0), Some(vec![7; 10_000]));
    fixture.append_batch();
    fixture.complete_checkpoint().await;
    let mut files = read_files(fixture.close().await.0.path());
    assert_eq!(verify_store(write_files(&files).path()), Ok(FORMAT_VERSION));

    files.get_mut(Path::new("segment-0")).unwrap()[5_000] ^= 1;

    let directory = write_files(&files);
    assert!(matches!(verify_store(directory.path()), Err(StoreError::Corrupt { .. })));
    assert!(read_files(directory.path()) == files);
}

#[tokio::test]
async fn damaged_payload_fails_only_its_own_deferred_read() {
    let mut fixture = Fixture::new();
    for index in 0..2 {
        fixture.write_row(0, (0, index), Some(vec![7; 10_000]));
    }
    fixture.append_batch();
    fixture.complete_checkpoint().await;
    let (directory, model) = fixture.close().await;
    let mut files = read_files(directory.path());
    files.get_mut(Path::new("segment-0")).unwrap()[5_000] ^= 1;
    let mut fixture = Fixture::open((write_files(&files), model));

    // The fourth run starts a compaction, which would move both values.
    for seed in 0..3 {
        fixture.write_random_batch(seed);
        fixture.complete_checkpoint().await;
    }
    fixture.wait_until(|fixture| !fixture.directory.path().join("segment-1").exists()).await;
    let [damaged, intact] =
        [0, 1].map(|index| fixture.store.get_deferred(&TABLES[0], &(0, index)).unwrap());
    assert!(matches!(damaged.load(), Err(StoreError::Corrupt { .. })));
    assert!(intact.load().unwrap() == [7; 10_000][..]);

    fixture.write_row(0, (0, 0), None);
    fixture.append_batch();
    fixture.complete_checkpoint().await;
    assert!(read_all_rows(&fixture.store) == fixture.model);
    assert_eq!(verify_store(fixture.directory.path()), Ok(FORMAT_VERSION));
}

#[tokio::test]
async fn files_with_rows_are_private_even_in_a_public_directory() {
    let mut fixture = Fixture::new();
    fixture.write_row(0, (0, 0), Some(b"private key".into()));
    fixture.append_batch();
    let ((source, _), target) = (fixture.close().await, TempDir::new().unwrap());
    copy_store(source.path(), target.path(), CopySource::Backup).unwrap();
    for entry in target.path().read_dir().unwrap().map(Result::unwrap) {
        if !["FORMAT", "MANIFEST"].iter().any(|name| entry.file_name() == *name) {
            assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{entry:?}");
        }
    }
}

#[tokio::test]
async fn redo_log_of_another_copy_is_refused() {
    let mut fixture = Fixture::new();
    fixture.write_row(0, (0, 0), Some(b"row".into()));
    fixture.append_batch();
    let (source, _) = fixture.close().await;
    let [mut mixed_files, other_files] = [(); 2].map(|()| {
        let copy = TempDir::new().unwrap();
        copy_store(source.path(), copy.path(), CopySource::Backup).unwrap();
        read_files(copy.path())
    });
    assert!(read_stored_rows(write_files(&mixed_files).path()).is_ok());

    mixed_files.extend(
        other_files.into_iter().filter(|(name, _)| name.to_string_lossy().starts_with("redo-")),
    );
    let directory = write_files(&mixed_files);
    assert!(matches!(read_stored_rows(directory.path()), Err(StoreError::Corrupt { .. })));
    assert!(matches!(verify_store(directory.path()), Err(StoreError::Corrupt { .. })));
}
