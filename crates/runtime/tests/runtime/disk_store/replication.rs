//! Copies of a store that is being written, and the replacement of a store.

use zoweave_runtime::Io;
use zoweave_runtime::store::disk::{REPLACED_DIRECTORY, replace_store};
use zoweave_runtime::store::{CopyCursor, REPLICA_MEMBERSHIP};

use super::*;

#[tokio::test]
async fn copy_equals_a_source_that_changes_meanwhile() {
    let (mut source, mut target) = (Fixture::new(), Fixture::new());
    (0..40).for_each(|seed| source.write_random_batch(seed));
    source.complete_checkpoint().await;
    let mut io = Io::<()>::new(Default::default(), source.store, [0; 32]);
    let (rng, mut cursor) = (&mut ChaCha8Rng::seed_from_u64(0), Some(CopyCursor::default()));
    let mut chunk_count = 0;
    while let Some(start) = cursor {
        for _ in 0..20 {
            let (table, key) = (&TABLES[rng.random_range(0..2)], (255, rng.random_range(0..200)));
            match rng.random() {
                true => io.store.put(table, &key, &vec![7; rng.random_range(0..1000)].into()),
                false => io.store.delete(table, &key),
            }
        }
        target.store.apply_writes(&io.encode_commit()).unwrap();
        source.writer.append(io.store.take_batch().unwrap());
        let rows;
        (rows, cursor) = io.store.read_rows(start, 8 << 10).unwrap();
        target.store.apply_writes(&rows).unwrap();
        target.append_batch();
        chunk_count += 1;
    }
    assert!(chunk_count > 10);
    let (directory, _) = target.close().await;
    let copy = open_store(directory.path()).unwrap().0.take_snapshot().unwrap();
    assert_eq!(copy, io.store.take_snapshot().unwrap());
}

#[test]
fn local_rows_and_malformed_writes_enter_no_other_store() {
    let mut io = Io::<()>::new(Default::default(), Store::in_memory(), [0; 32]);
    let (membership, mut target) = (Table::new(REPLICA_MEMBERSHIP), Store::in_memory());
    io.store.put(&membership, &(), &1u8);
    target.apply_writes(&io.encode_commit()).unwrap();
    assert!(target.is_unused() && io.store.is_unused() && !target.contains(&membership, &()));

    io.store.put(&TABLES[0], &(0, 0), &Bytes::new());
    io.store.put(&TABLES[0], &(0, 1), &Bytes::new());
    let writes = io.encode_commit();
    assert!(target.apply_writes(&writes[..writes.len() - 1]).is_err());
    assert!(target.is_unused() && !io.store.is_unused());
}

#[tokio::test]
async fn replacement_keeps_the_latest_store_that_was_worth_keeping() {
    let mut fixture = Fixture::new();
    fixture.write_random_batch(1);
    let (directory, expected) = fixture.close().await;
    let path = directory.path();
    // A crash has interrupted the first attempt.
    std::fs::create_dir(path.join("replacing")).unwrap();
    std::fs::rename(path.join("FORMAT"), path.join("replacing/FORMAT")).unwrap();
    for should_keep in [true, false] {
        replace_store(path, should_keep).unwrap();
        assert_eq!(read_stored_rows(path), Ok(Model::default()));
        assert_eq!(read_stored_rows(&path.join(REPLACED_DIRECTORY)).as_ref(), Ok(&expected));
    }
    assert_ne!(expected, Model::default());
}
