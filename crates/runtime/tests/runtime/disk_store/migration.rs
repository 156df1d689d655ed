//! Migrations that are interrupted after each of their batches.

use std::cell::Cell;
use std::panic::AssertUnwindSafe;

use futures_util::FutureExt;
use zoweave_runtime::store::{Migration, MigrationBatch, Progress, migrate_store};

use super::*;

const ROW_COUNT: u16 = 5;
/// Two rows fill a batch.
const VALUE_BYTES: usize = 600_000;

/// Neither is idempotent, and the second depends on the first.
const MIGRATIONS: [Migration; 2] = [
    Migration { format_version: 2, name: "append_suffix", run_batch: append_suffix },
    Migration { format_version: 2, name: "move_rows", run_batch: move_rows },
];

thread_local! {
    static ROWS_BEFORE_CRASH: Cell<usize> = const { Cell::new(usize::MAX) };
}

fn append_suffix(batch: MigrationBatch) -> Progress {
    batch.rewrite_rows(&TABLES[0], |store, key, value| {
        store.put(&TABLES[0], &key, &[&value[..], b"suffix"].concat().into());
        crash_if_due();
    })
}

fn move_rows(batch: MigrationBatch) -> Progress {
    batch.rewrite_rows(&TABLES[0], |store, key, value| {
        store.delete(&TABLES[0], &key);
        crash_if_due();
        store.put(&TABLES[1], &key, &value.slice(VALUE_BYTES - 1..));
    })
}

fn crash_if_due() {
    let row_count = ROWS_BEFORE_CRASH.get().checked_sub(1);
    ROWS_BEFORE_CRASH.set(row_count.unwrap_or_else(|| std::panic::resume_unwind(Box::new(()))));
}

/// Returns the files of a store of format 1, and the rows that its migration must yield.
async fn create_old_store() -> (Files, Model) {
    let (mut fixture, mut expected) = (Fixture::new(), Model::default());
    for index in 0..ROW_COUNT {
        fixture.write_row(0, (0, index), Some(vec![index as u8; VALUE_BYTES]));
        expected[1].insert((0, index), [&[index as u8][..], b"suffix"].concat().into());
    }
    fixture.append_batch();
    let (directory, _) = fixture.close().await;
    write_format_version(directory.path(), 1);
    (read_files(directory.path()), expected)
}

/// Returns `None` if the migration crashed.
async fn migrate(directory: &Path, rows_before_crash: usize) -> Option<Result<(), StoreError>> {
    ROWS_BEFORE_CRASH.set(rows_before_crash);
    let (mut store, mut writer) = open_store(directory).unwrap();
    AssertUnwindSafe(migrate_store(&mut store, &mut writer, &MIGRATIONS)).catch_unwind().await.ok()
}

async fn assert_migrates_to(directory: &Path, expected: &Model) {
    assert_eq!(migrate(directory, usize::MAX).await, Some(Ok(())));
    assert_eq!(open_store(directory).unwrap().1.format_version(), FORMAT_VERSION);
    assert!(read_stored_rows(directory).unwrap() == *expected);
}

fn create_backup(directory: &Path) -> TempDir {
    let backup = TempDir::new().unwrap();
    copy_store(directory, backup.path(), CopySource::DataDirectory).unwrap();
    backup
}

#[tokio::test]
async fn store_and_its_backup_resume_after_a_crash_at_any_row() {
    let (files, expected) = create_old_store().await;
    for rows_before_crash in 0..MIGRATIONS.len() * usize::from(ROW_COUNT) {
        let directory = write_files(&files);
        assert_eq!(migrate(directory.path(), rows_before_crash).await, None);

        assert_migrates_to(create_backup(directory.path()).path(), &expected).await;
        assert_migrates_to(directory.path(), &expected).await;
    }
}

#[tokio::test]
async fn copy_of_an_old_store_keeps_its_format_version() {
    let (files, expected) = create_old_store().await;
    assert_migrates_to(create_backup(write_files(&files).path()).path(), &expected).await;
}

#[tokio::test]
async fn completed_migration_does_not_repeat_under_the_old_format_file() {
    let (files, expected) = create_old_store().await;
    let directory = write_files(&files);
    assert_eq!(migrate(directory.path(), ROW_COUNT.into()).await, None);
    write_format_version(directory.path(), 1);
    assert_migrates_to(directory.path(), &expected).await;
}

#[tokio::test]
async fn store_of_the_current_format_is_not_rewritten() {
    let mut fixture = Fixture::new();
    fixture.write_row(0, (0, 0), Some(b"current".into()));
    fixture.append_batch();
    let (directory, model) = fixture.close().await;
    assert_migrates_to(directory.path(), &model).await;
}
