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

pub use self::backup::{CopySource, copy_store};
use self::directory::DataDirectory;
pub use self::directory::FORMAT_VERSION;
use self::reader::{Reader, SharedLayers};
pub use self::threads::WriterStatus;
use self::tree::Tree;
pub use self::writer::Writer;
use super::{Store, StoreError};
use crate::files;

/// Opens or creates the store in `path`, and locks it until the writer is dropped.
pub fn open_store(path: &Path) -> Result<(Store, Writer), StoreError> {
    files::create_private_directory(path)?;
    let directory = DataDirectory(path.to_owned());
    let lock = directory.acquire_lock()?;
    let format_version = directory.read_format_version()?;
    if format_version.is_none() {
        if !directory.manifest_path().try_exists()? {
            Tree::default().write_manifest(&directory)?;
        }
        directory.complete_creation(FORMAT_VERSION)?;
    }
    let layers = SharedLayers::default();
    let writer =
        Writer::start(directory, lock, format_version.unwrap_or(FORMAT_VERSION), layers.clone())?;
    Ok((Store::new(Reader::new(layers)), writer))
}

/// Keeps any process from opening the store in `path` until the result is dropped.
pub fn lock_store(path: &Path) -> Result<std::fs::File, StoreError> {
    DataDirectory(path.to_owned()).acquire_lock()
}
