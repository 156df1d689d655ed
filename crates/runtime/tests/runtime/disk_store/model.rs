//! Random operation sequences, compared with ordered maps. Compactions run in the background.

use std::path::Path;

use proptest::prelude::*;
use tempfile::TempDir;
use zoweave_runtime::store::StoreError;
use zoweave_runtime::store::disk::{CopySource, copy_store, export_store, import_store};

use super::{Fixture, RowKey, TABLES, read_all_rows, read_stored_rows};

#[derive(Debug, Clone)]
enum Operation {
    WriteRandomBatch {
        seed: u64,
    },
    /// Long ranges make several partitions, and deleting them makes a queue's empty front.
    WriteRange {
        start: RowKey,
        length: u16,
        value: Option<u8>,
    },
    Read {
        key: RowKey,
        limit: usize,
    },
    StartSync,
    StartCheckpoint,
    CompleteCheckpoint,
    Restart,
    BackUpAndRestore,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let key = (253..=255u8, 0..200u16);
    let range = (key.clone(), prop_oneof![4 => 1..100u16, 1 => 2000..2500u16], any::<Option<u8>>());
    prop_oneof![
        8 => any::<u64>().prop_map(|seed| Operation::WriteRandomBatch { seed }),
        6 => range.prop_map(|(start, length, value)| Operation::WriteRange { start, length, value }),
        12 => (key, 1..40usize).prop_map(|(key, limit)| Operation::Read { key, limit }),
        2 => Just(Operation::StartSync),
        3 => Just(Operation::StartCheckpoint),
        5 => Just(Operation::CompleteCheckpoint),
        1 => Just(Operation::Restart),
        1 => Just(Operation::BackUpAndRestore),
    ]
}

proptest! {
    // `PROPTEST_CASES` overrides it. Each case syncs the disk about a hundred times.
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn reads_match_the_model(operations in prop::collection::vec(generate_operation(), 1..200)) {
        run_operations(operations);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_operations(operations: Vec<Operation>) {
    let mut fixture = Fixture::new();
    for operation in operations {
        match operation {
            Operation::WriteRandomBatch { seed } => fixture.write_random_batch(seed),
            Operation::WriteRange { start: (group, start), length, value } => {
                for index in start..start + length {
                    fixture.write_row(0, (group, index), value.map(|byte| vec![byte; byte.into()]));
                }
                fixture.append_batch();
            }
            Operation::Read { key, limit } => check_reads(&fixture, key, limit),
            Operation::StartSync => fixture.writer.start_sync(),
            Operation::StartCheckpoint => fixture.writer.start_checkpoint(),
            Operation::CompleteCheckpoint => fixture.complete_checkpoint().await,
            Operation::Restart => fixture = Fixture::open(fixture.close().await),
            Operation::BackUpAndRestore => {
                let ((source, model), target) = (fixture.close().await, TempDir::new().unwrap());
                copy_store(source.path(), target.path(), CopySource::Backup).unwrap();
                let imported = TempDir::new().unwrap();
                copy_through_stream(source.path(), imported.path()).unwrap();
                assert!(read_stored_rows(imported.path()).unwrap() == model);
                fixture = Fixture::open((target, model));
            }
        }
    }
    assert!(read_all_rows(&fixture.store) == fixture.model);
    assert_eq!(fixture.store.error(), None);
    fixture.close().await;
}

fn copy_through_stream(source: &Path, target: &Path) -> Result<(), StoreError> {
    let mut bytes = Vec::new();
    export_store(source, &mut bytes)?;
    import_store(&mut bytes.as_slice(), target)
}

fn check_reads(Fixture { store, model, .. }: &Fixture, key: RowKey, limit: usize) {
    for (table, rows) in TABLES.iter().zip(model) {
        let clone_row = |(key, value): (&RowKey, &bytes::Bytes)| (*key, value.clone());
        assert_eq!(store.get(table, &key).as_ref(), rows.get(&key));
        assert_eq!(store.find_last_key(table).as_ref(), rows.keys().next_back());
        let expected = rows.range(key..).take(limit).map(clone_row);
        assert!(expected.eq(store.scan(table, key.., limit)));
        let expected = rows.range(..=key).rev().take(limit).map(clone_row);
        assert!(expected.eq(store.scan_reverse(table, ..=key, limit)));
        let expected = rows.range((key.0, 0)..=(key.0, u16::MAX)).take(limit).map(clone_row);
        assert!(expected.eq(store.scan_prefix(table, &key.0, limit)));
    }
}

#[tokio::test]
async fn online_copy_equals_the_store_at_some_commit_during_the_copy() {
    let (mut fixture, mut seeds) = (Fixture::new(), 0..);
    for round in 0..20 {
        let (source, target) = (fixture.directory.path().to_owned(), TempDir::new().unwrap());
        let copy = std::thread::spawn(move || {
            let result = match round % 2 {
                0 => copy_store(&source, target.path(), CopySource::DataDirectory),
                _ => copy_through_stream(&source, target.path()),
            };
            result.map(|()| target)
        });
        let mut models = vec![fixture.model.clone()];
        fixture.writer.start_checkpoint();
        for seed in seeds.by_ref().take_while(|_| !copy.is_finished()) {
            fixture.write_random_batch(seed);
            fixture.writer.sync().await.unwrap();
            models.push(fixture.model.clone());
        }
        let target = copy.join().unwrap().unwrap();
        assert!(models.contains(&read_stored_rows(target.path()).unwrap()));
    }
}
