//! The store's blocks, redo log, segments and manifest.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::{BufMut, Bytes};
use zoweave_runtime::store::disk::block::{Block, BlockBuilder};
use zoweave_runtime::store::disk::{create_store, open_store};
use zoweave_runtime::{Table, TableId};

/// The contents of a data directory, by file name.
type Files = BTreeMap<String, Vec<u8>>;

const ROWS: Table<u8, Bytes> = Table::new(TableId::new(254, "rows"));
/// Each row is one commit. The first half is in a segment, and the second in the redo log.
const ROW_COUNT: u8 = 8;
const LOG_MARKER_BYTES: usize = 8;

static EMPTY_STORE: LazyLock<Files> = LazyLock::new(|| create_store_files(0));
static FILLED_STORE: LazyLock<Files> = LazyLock::new(|| create_store_files(ROW_COUNT));

pub fn list_blocks() -> Vec<Vec<u8>> {
    vec![encode_block(&[(b"key-1", b"value"), (b"key-2", b"")])]
}

pub fn check_block(input: &[u8]) -> bool {
    let Some(block) = Block::decode(input.to_vec()) else { return false };
    let entries = list_entries(&block);
    assert_eq!(list_entries(&Block::decode(encode_block(&entries)).unwrap()), entries);
    true
}

/// The record puts row 1 and deletes row 2.
pub fn list_redo_records() -> Vec<Vec<u8>> {
    vec![vec![2, 0, 0, 0, 254, 1, 1, 2, 0, 0, 0, 1, 7, 2, 0, 0, 0, 254, 2, 0]]
}

/// Stores `input` as the body of a record with valid checksums. It is accepted if it yields a row.
pub fn check_redo_record(input: &[u8]) -> bool {
    let mut files = EMPTY_STORE.clone();
    for (_, bytes) in files.iter_mut().filter(|(name, _)| name.starts_with("redo-")) {
        // The file's header ends with its checksum, and the first record's marker follows.
        let is_checksum = |&offset: &usize| {
            bytes[offset..].starts_with(&crc32fast::hash(&bytes[..offset]).to_le_bytes())
        };
        let offset = (1..bytes.len()).find(is_checksum).unwrap() + size_of::<u32>();
        let marker_range = offset..offset + LOG_MARKER_BYTES;
        let mut record = bytes[marker_range.clone()].to_vec();
        record.put_u64_le(input.len() as u64);
        record.put_u32_le(crc32fast::hash(input));
        record.put_u32_le(crc32fast::hash(&record));
        record.put_slice(input);
        bytes.splice(marker_range, record);
    }
    read_rows(&files).is_some_and(|rows| !rows.is_empty())
}

/// Each 4 bytes of `input` change one byte of a file, or truncate it. The store must then report an
/// error or return every row.
pub fn check_damaged_files(input: &[u8]) -> bool {
    const TRUNCATION_FLAG: u8 = 0x80;
    let (changes, mut files) = (input.as_chunks().0, FILLED_STORE.clone());
    for &[selector, offset_high, offset_low, mask] in changes {
        let bytes = files.values_mut().nth(usize::from(selector) % FILLED_STORE.len()).unwrap();
        let offset = usize::from(u16::from_be_bytes([offset_high, offset_low])) % (bytes.len() + 1);
        match bytes.get_mut(offset) {
            Some(byte) if selector & TRUNCATION_FLAG == 0 => *byte ^= mask,
            _ => bytes.truncate(offset),
        }
    }
    let Some(rows) = read_rows(&files) else { return false };
    assert_eq!(rows, Vec::from_iter((0..ROW_COUNT).map(|key| (key, build_value(key)))));
    true
}

fn encode_block(entries: &[(&[u8], &[u8])]) -> Vec<u8> {
    let mut builder = BlockBuilder::default();
    entries.iter().for_each(|(key, value)| builder.push_entry(key, value));
    builder.encoded
}

fn list_entries(block: &Block) -> Vec<(&[u8], &[u8])> {
    (0..).map_while(|index| block.get_entry(index)).collect()
}

/// The first value is too large to be stored inside a block.
fn build_value(key: u8) -> Bytes {
    vec![key; if key == 0 { 1000 } else { 10 }].into()
}

#[tokio::main(flavor = "current_thread")]
async fn create_store_files(row_count: u8) -> Files {
    let directory = tempfile::tempdir().unwrap();
    create_store(directory.path()).unwrap();
    let (mut store, mut writer) = open_store(directory.path()).unwrap();
    let mut status = writer.subscribe();
    for key in 0..row_count {
        if key == ROW_COUNT / 2 {
            writer.start_checkpoint();
        }
        store.put(&ROWS, &key, &build_value(key));
        writer.append(store.take_batch().unwrap());
        writer.sync().await.unwrap();
    }
    while writer.is_checkpoint_running() {
        writer.advance_checkpoints();
        status.changed().await.unwrap();
    }
    drop(writer);
    let read_file = |entry: std::fs::DirEntry| {
        (entry.file_name().into_string().unwrap(), std::fs::read(entry.path()).unwrap())
    };
    directory.path().read_dir().unwrap().map(Result::unwrap).map(read_file).collect()
}

/// Returns `None` if the store reports an error.
fn read_rows(files: &Files) -> Option<Vec<(u8, Bytes)>> {
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        std::fs::write(directory.path().join(name), bytes).unwrap();
    }
    let (store, _writer) = open_store(directory.path()).ok()?;
    let rows = store.scan(&ROWS, .., usize::MAX);
    store.error().is_none().then_some(rows)
}
