//! The durable store: a log-structured merge tree that keeps large values apart from their keys.
//!
//! ```text
//! commit ──▶ redo log and memtable ──checkpoint──▶ sorted run ──compaction──▶ larger sorted run
//! ```
//!
//! A commit appends to the log and syncs it. A row that is deleted before the next checkpoint is
//! never written again. Runs are stored in immutable segment files, and the manifest lists them.
//! `journal/storage.md` compares this with SQLite and with an index in memory.

mod backup;
pub mod block;
mod compaction;
mod directory;
mod empty_ranges;
mod encoding;
mod filter;
mod log;
mod memtable;
mod merge;
mod reader;
mod recovery;
mod run;
mod segment;
mod threads;
mod tree;
mod tree_reader;
mod writer;

use std::path::Path;

pub use self::backup::{CopySource, copy_store, verify_store};
use self::directory::DataDirectory;
pub use self::directory::FORMAT_VERSION;
use self::reader::{Reader, SharedLayers};
pub use self::threads::WriterStatus;
use self::tree::Tree;
pub use self::writer::Writer;
use super::{Store, StoreError};
use crate::files;

/// Creates an empty store in `path`, unless there is a store already.
pub fn create_store(path: &Path) -> Result<(), StoreError> {
    files::create_private_directory(path)?;
    let directory = DataDirectory(path.to_owned());
    let _lock = directory.acquire_lock()?;
    match directory.read_format_version() {
        Err(StoreError::NotFound { .. }) => {
            Tree::default().write_manifest(&directory)?;
            directory.complete_creation(FORMAT_VERSION)
        }
        result => result.map(drop),
    }
}

/// Opens the store in `path`, and locks it until the writer is dropped. It never creates one: an
/// empty store in place of an unmounted volume would make every agent recover.
pub fn open_store(path: &Path) -> Result<(Store, Writer), StoreError> {
    let directory = DataDirectory(path.to_owned());
    let lock = directory.acquire_lock()?;
    let layers = SharedLayers::default();
    let writer = Writer::start(directory, lock, layers.clone())?;
    Ok((Store::new(Reader::new(layers)), writer))
}

/// Fails unless `path` holds a store that this program can open.
pub fn read_format_version(path: &Path) -> Result<u32, StoreError> {
    DataDirectory(path.to_owned()).read_format_version()
}

/// Keeps any process from opening the store in `path` until the result is dropped.
pub fn lock_store(path: &Path) -> Result<std::fs::File, StoreError> {
    DataDirectory(path.to_owned()).acquire_lock()
}
