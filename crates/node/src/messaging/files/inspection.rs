//! Reads a store's files without a node, for checkers.

use zoweave_protocol::FileDigest;
use zoweave_runtime::Store;

use super::tables::{DELETED_FILES, FILES, FileState, PARTS, REFERENCES, StoredPart};

/// Returns the content of each complete file with the digest `sha256`.
pub fn read_files(store: &Store, sha256: FileDigest) -> Vec<Vec<u8>> {
    let rows = store.scan(&FILES, .., usize::MAX).into_iter();
    rows.filter(|(key, row)| key.sha256 == sha256 && row.state == FileState::Complete)
        .map(|(_, row)| {
            let parts = store.scan_prefix(&PARTS, &row.id, usize::MAX).into_iter();
            parts.map(|(_, StoredPart(bytes))| bytes).collect::<Vec<_>>().concat()
        })
        .collect()
}

/// Counts the rows of all tables of files.
pub fn count_file_rows(store: &Store) -> usize {
    store.scan(&FILES, .., usize::MAX).len()
        + store.scan(&PARTS, .., usize::MAX).len()
        + store.scan(&REFERENCES, .., usize::MAX).len()
        + store.scan(&DELETED_FILES, .., usize::MAX).len()
}
