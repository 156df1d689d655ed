use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_runtime::store::StoreError;
use zoweave_runtime::store::disk::{FORMAT_VERSION, Writer, open_store};
use zoweave_runtime::{Store, Table};

type RowKey = (u8, u16);
type Model = BTreeMap<RowKey, Bytes>;

const ROWS: Table<RowKey, Bytes> = Table::new(7, "rows");

fn generate_key(rng: &mut ChaCha8Rng) -> RowKey {
    (rng.random_range(253..=255), rng.random_range(0..300))
}

/// Applies one batch of random writes to the store and to the model.
fn write_batch(store: &mut Store, writer: &mut Writer, model: &mut Model, rng: &mut ChaCha8Rng) {
    let delete_probability = rng.random();
    for _ in 0..rng.random_range(1..200) {
        let key = generate_key(rng);
        if rng.random_bool(delete_probability) {
            store.delete(&ROWS, &key);
            model.remove(&key);
        } else {
            let length = rng.random_range(0..8000) >> rng.random_range(0..8);
            let value = Bytes::from(vec![rng.random(); length]);
            store.put(&ROWS, &key, &value);
            model.insert(key, value);
        }
    }
    writer.append(store.take_batch().unwrap());
}

fn read_all_rows(store: &Store) -> Model {
    store.scan(&ROWS, .., usize::MAX).into_iter().collect()
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = directory.read_dir().unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name().into(), std::fs::read(entry.path()).unwrap())).collect()
}

#[tokio::test]
async fn reads_match_a_model_across_syncs_and_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let (mut model, mut rng) = (Model::new(), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..3 {
        let (mut store, mut writer) = open_store(directory.path()).unwrap();
        assert!(read_all_rows(&store) == model);
        for _ in 0..100 {
            write_batch(&mut store, &mut writer, &mut model, &mut rng);
            if rng.random() {
                writer.start_sync();
            }
            let key = generate_key(&mut rng);
            let clone_row = |(key, value): (&RowKey, &Bytes)| (*key, value.clone());
            assert_eq!(store.get(&ROWS, &key).as_ref(), model.get(&key));
            let expected = model.range(key..).take(40).map(clone_row);
            assert!(expected.eq(store.scan(&ROWS, key.., 40)));
            let expected = model.range(..=key).rev().take(40).map(clone_row);
            assert!(expected.eq(store.scan_reverse(&ROWS, ..=key, 40)));
            let expected = model.iter().filter(|row| row.0.0 == key.0).map(clone_row);
            assert!(expected.eq(store.scan_prefix(&ROWS, &key.0, usize::MAX)));
        }
        writer.sync().await.unwrap();
        assert_eq!(store.error(), None);
    }
}

#[tokio::test]
async fn damaged_store_gives_an_error_or_the_right_rows() {
    let directory = tempfile::tempdir().unwrap();
    let (mut model, mut rng) = (Model::new(), ChaCha8Rng::seed_from_u64(2));
    let (mut store, mut writer) = open_store(directory.path()).unwrap();
    for _ in 0..4 {
        write_batch(&mut store, &mut writer, &mut model, &mut rng);
        writer.sync().await.unwrap();
    }
    drop((store, writer));
    let intact_files = read_files(directory.path());

    let mut detected_count = 0;
    for trial in 0..200 {
        let mut files = intact_files.clone();
        let bytes = files.values_mut().nth(rng.random_range(0..intact_files.len())).unwrap();
        let index = rng.random_range(0..bytes.len());
        // The first bytes of a page hold its cell count and pointers.
        let page_header_index = index - index % 4096 + index % 16;
        match trial % 3 {
            0 => bytes.truncate(index),
            1 => bytes[index] ^= 1 << rng.random_range(0..8),
            _ => bytes[page_header_index] ^= 1 << rng.random_range(0..8),
        }
        let copy = tempfile::tempdir().unwrap();
        for (name, bytes) in files {
            std::fs::write(copy.path().join(name), bytes).unwrap();
        }
        let result = open_store(copy.path()).and_then(|(store, _writer)| {
            let rows = read_all_rows(&store);
            store.error().cloned().map_or(Ok(rows), Err)
        });
        match result {
            Ok(rows) => assert!(rows == model, "trial {trial} read wrong rows"),
            Err(StoreError::Corrupt { .. }) => detected_count += 1,
            Err(error) => panic!("trial {trial} was not reported as corruption: {error}"),
        }
    }
    assert!(detected_count > 50, "only {detected_count} trials damaged live data");
}

#[test]
fn open_store_is_locked() {
    let directory = tempfile::tempdir().unwrap();
    let _open = open_store(directory.path()).unwrap();
    assert!(matches!(open_store(directory.path()), Err(StoreError::Locked { .. })));
}

#[test]
fn newer_format_is_refused_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    open_store(directory.path()).unwrap();
    let found = FORMAT_VERSION + 1;
    let line = format!("zoweave-store {found} {:08x}\n", crc32fast::hash(&found.to_le_bytes()));
    std::fs::write(directory.path().join("FORMAT"), line).unwrap();
    let files = read_files(directory.path());

    let expected = StoreError::NewerFormat { found, supported: FORMAT_VERSION };
    assert_eq!(open_store(directory.path()).err(), Some(expected));
    assert!(read_files(directory.path()) == files);
}
