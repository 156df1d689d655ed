use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_runtime::store::StoreError;
use zoweave_runtime::store::disk::{FORMAT_VERSION, Writer, copy_store, open_store};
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

fn read_stored_rows(directory: &Path) -> Result<Model, StoreError> {
    let (store, _writer) = open_store(directory)?;
    let rows = read_all_rows(&store);
    store.error().cloned().map_or(Ok(rows), Err)
}

fn read_rows_from_files(files: &BTreeMap<PathBuf, Vec<u8>>) -> Result<Model, StoreError> {
    let directory = tempfile::tempdir()?;
    for (name, bytes) in files {
        std::fs::write(directory.path().join(name), bytes)?;
    }
    read_stored_rows(directory.path())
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
            match rng.random_range(0..8) {
                0 => writer.start_checkpoint(),
                1..4 => writer.start_sync(),
                _ => {}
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
    for index in 0..8 {
        write_batch(&mut store, &mut writer, &mut model, &mut rng);
        writer.sync().await.unwrap();
        if index == 3 {
            writer.start_checkpoint();
        }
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
        match read_rows_from_files(&files) {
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

#[tokio::test]
async fn power_loss_during_a_commit_leaves_all_of_it_or_none() {
    const SECTOR_BYTES: usize = 512;
    const MARKER_BYTES: usize = 8;
    let directory = tempfile::tempdir().unwrap();
    let (mut store, mut writer) = open_store(directory.path()).unwrap();
    let mut commit_value = async |byte| {
        store.put(&ROWS, &(0, 0), &vec![byte; 700].into());
        store.put(&ROWS, &(0, 1), &vec![byte; 700].into());
        writer.append(store.take_batch().unwrap());
        writer.sync().await.unwrap();
        (read_all_rows(&store), read_files(directory.path()))
    };
    let ((old_rows, old_files), (new_rows, new_files)) =
        (commit_value(1).await, commit_value(2).await);
    let log_name = Path::new("redo-1");
    let mut unsynced_log = new_files[log_name].clone();
    // The next record's marker is written only after the sync.
    let record_end =
        unsynced_log.windows(700).rposition(|window| window == [2; 700]).unwrap() + 700;
    unsynced_log[record_end..][..MARKER_BYTES].fill(0);

    let sector_count = record_end.div_ceil(SECTOR_BYTES);
    for written_sectors in 0..1u32 << sector_count {
        let mut files = old_files.clone();
        let log = files.get_mut(log_name).unwrap();
        for index in (0..sector_count).filter(|index| written_sectors >> index & 1 == 1) {
            let range = index * SECTOR_BYTES..(index + 1) * SECTOR_BYTES;
            log[range.clone()].copy_from_slice(&unsynced_log[range]);
        }
        let expected = if *log == unsynced_log { &new_rows } else { &old_rows };
        assert!(read_rows_from_files(&files).unwrap() == *expected, "sectors {written_sectors:b}");
    }
}

#[tokio::test]
async fn interrupted_checkpoint_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let (mut model, mut rng) = (Model::new(), ChaCha8Rng::seed_from_u64(3));
    let (mut store, mut writer) = open_store(directory.path()).unwrap();
    let database_path = directory.path().join("store.sqlite");
    let empty_directory = tempfile::tempdir().unwrap();
    open_store(empty_directory.path()).unwrap();
    write_batch(&mut store, &mut writer, &mut model, &mut rng);
    writer.start_checkpoint();
    write_batch(&mut store, &mut writer, &mut model, &mut rng);
    writer.sync().await.unwrap();
    drop((store, writer));
    std::fs::copy(empty_directory.path().join("store.sqlite"), database_path).unwrap();

    for _ in 0..2 {
        assert!(read_stored_rows(directory.path()).unwrap() == model);
    }
}

#[tokio::test]
async fn online_copy_equals_the_store_at_some_commit_during_the_copy() {
    let directory = tempfile::tempdir().unwrap();
    let (mut model, mut rng) = (Model::new(), ChaCha8Rng::seed_from_u64(4));
    let (mut store, mut writer) = open_store(directory.path()).unwrap();
    for _ in 0..10 {
        let (source, target) = (directory.path().to_owned(), tempfile::tempdir().unwrap());
        let copy = std::thread::spawn(move || copy_store(&source, target.path()).map(|()| target));
        let mut models = vec![model.clone()];
        writer.start_checkpoint();
        while !copy.is_finished() {
            write_batch(&mut store, &mut writer, &mut model, &mut rng);
            writer.sync().await.unwrap();
            models.push(model.clone());
        }
        let target = copy.join().unwrap().unwrap();
        assert!(models.contains(&read_stored_rows(target.path()).unwrap()));
    }
}
