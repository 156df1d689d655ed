//! Crashes must lose nothing that was synced. Damage must give an error, and never wrong rows.

use std::path::Path;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_runtime::store::StoreError;
use zoweave_runtime::store::disk::open_store;

use super::{
    Files, Fixture, Model, TABLES, create_empty_store, read_all_rows, read_files, read_stored_rows,
    write_files,
};

fn read_rows_from_files(files: &Files) -> Result<Model, StoreError> {
    read_stored_rows(write_files(files).path())
}

/// Returns the states of one store, with a write, a checkpoint and a write from each to the next.
/// The fourth run starts a compaction, which also ends before the next state.
async fn record_states() -> Vec<(Files, Model)> {
    let (mut fixture, mut states) = (Fixture::new(), Vec::new());
    for seed in 0..6 {
        fixture.write_row(0, (0, 0), Some(vec![seed]));
        fixture.write_random_batch(seed.into());
        fixture.complete_checkpoint().await;
        let is_compacted = |fixture: &Fixture| !fixture.directory.path().join("segment-0").exists();
        fixture.wait_until(|fixture| seed < 3 || is_compacted(fixture)).await;
        fixture.write_random_batch(u64::from(seed) + 100);
        let (directory, model) = fixture.close().await;
        states.push((read_files(directory.path()), model.clone()));
        fixture = Fixture::open((directory, model));
    }
    states
}

#[tokio::test]
async fn power_loss_during_a_commit_leaves_all_of_it_or_none() {
    const SECTOR_BYTES: usize = 512;
    const MARKER_BYTES: usize = 8;
    let directory = create_empty_store();
    let (mut store, mut writer) = open_store(directory.path()).unwrap();
    let mut commit_value = async |byte| {
        store.put(&TABLES[0], &(0, 0), &vec![byte; 700].into());
        store.put(&TABLES[0], &(0, 1), &vec![byte; 700].into());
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
async fn crash_at_each_stage_of_a_checkpoint_or_compaction_loses_nothing() {
    let manifest = Path::new("MANIFEST");
    for [(old_files, _), (new_files, model)] in record_states().await.array_windows() {
        let with_old_segments: Files =
            old_files.clone().into_iter().chain(new_files.clone()).collect();
        let mut with_old_manifest = with_old_segments.clone();
        with_old_manifest.insert(manifest.into(), old_files[manifest].clone());
        with_old_manifest.insert("MANIFEST.tmp".into(), new_files[manifest].clone());
        let mut with_partial_files = with_old_manifest.clone();
        for (name, bytes) in &mut with_partial_files {
            bytes.truncate(if old_files.contains_key(name) {
                bytes.len()
            } else {
                bytes.len() / 2
            });
        }
        for files in [with_partial_files, with_old_manifest, with_old_segments] {
            let mut fixture = Fixture::open((write_files(&files), model.clone()));
            assert!(read_all_rows(&fixture.store) == *model);
            fixture.write_random_batch(0);
            fixture.complete_checkpoint().await;
            let (directory, model) = fixture.close().await;
            assert!(read_stored_rows(directory.path()).unwrap() == model);
        }
    }
}

#[tokio::test]
async fn damaged_store_gives_an_error_or_the_right_rows() {
    let (intact_files, model) = record_states().await.pop().unwrap();
    let (rng, mut detected_count) = (&mut ChaCha8Rng::seed_from_u64(2), 0);
    for trial in 0..200 {
        let mut files = intact_files.clone();
        let bytes = files.values_mut().nth(rng.random_range(0..intact_files.len())).unwrap();
        let index = rng.random_range(0..bytes.len());
        match trial % 4 {
            0 => bytes.truncate(index),
            1 => bytes[index] ^= 1 << rng.random_range(0..8),
            2 => bytes[index..].fill(0),
            // The first bytes of a file hold its headers.
            _ => bytes[index % 64] ^= 1 << rng.random_range(0..8),
        }
        match read_rows_from_files(&files) {
            Ok(rows) => assert!(rows == model, "trial {trial} read wrong rows"),
            Err(StoreError::Corrupt { .. }) => detected_count += 1,
            Err(error) => panic!("trial {trial} was not reported as corruption: {error}"),
        }
    }
    assert!(detected_count > 50, "only {detected_count} trials damaged live data");
}

/// A plain copy of a running process's directory reads each file at another time.
#[tokio::test]
async fn files_from_different_times_are_refused_or_form_an_earlier_state() {
    let (mut fixture, mut snapshots, mut models) = (Fixture::new(), Vec::new(), Vec::new());
    for seed in 0..12 {
        fixture.write_random_batch(seed);
        fixture.writer.sync().await.unwrap();
        snapshots.push(read_files(fixture.directory.path()));
        models.push(fixture.model.clone());
        if seed % 2 == 1 {
            fixture.complete_checkpoint().await;
        }
    }
    let (rng, mut refused_count) = (&mut ChaCha8Rng::seed_from_u64(3), 0);
    for window in snapshots.windows(3).cycle().take(200) {
        let names = window[2].keys();
        let read_file = |name| Some((Clone::clone(name), window.choose(rng)?.get(name)?.clone()));
        match read_rows_from_files(&names.filter_map(read_file).collect()) {
            Ok(rows) => assert!(models.contains(&rows), "the rows were never the store's state"),
            Err(StoreError::Corrupt { .. }) => refused_count += 1,
            Err(error) => panic!("the copy was not reported as corrupt: {error}"),
        }
    }
    assert!((1..200).contains(&refused_count), "refused_count is {refused_count}");
}
