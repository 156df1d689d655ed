//! The durable store: a log-structured merge tree that keeps large values apart from their keys.
//!
//! ```text
//! commit ──▶ redo log and memtable ──checkpoint──▶ sorted run ──compaction──▶ larger sorted run
//! ```
//!
//! A commit appends to the log and syncs it. A row that is deleted before the next checkpoint is
//! never written again. Runs are stored in immutable segment files, and the manifest lists them.
//! `journal/storage.md` compares this with SQLite, fjall and an index in memory.

mod backup;
pub mod block;
mod compaction;
mod directory;
mod empty_ranges;
pub(super) mod encoding;
mod export;
mod file_system;
mod filter;
mod log;
mod log_load;
mod memtable;
mod merge;
mod reader;
mod recovery;
mod replacement;
mod run;
mod segment;
mod selection;
mod space;
mod tasks;
mod threads;
mod tree;
mod tree_reader;
mod writer;

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;

pub use self::backup::{CopySource, copy_store, link_store, mark_store_restored, verify_store};
pub use self::directory::{DataDirectory, FORMAT_VERSION};
pub use self::export::{export_store, import_store, verify_export};
use self::file_system::LocalDirectory;
pub use self::file_system::{FileSystem, OpenMode, StoreFile};
pub use self::replacement::{REPLACED_DIRECTORY, replace_store};
pub use self::tasks::{Executor, StoreTask, WriterStatus};
pub use self::threads::DISK_FULL_RETRY_INTERVAL;
use self::threads::StoreThreads;
use self::tree::Tree;
pub use self::writer::Writer;
use super::{Store, StoreError};
use crate::descriptors::DescriptorBudget;
use crate::files;

/// Creates an empty store in `path`, unless there is a store already.
pub fn create_store(path: &Path) -> Result<(), StoreError> {
    files::create_private_directory(path)?;
    let _lock = lock_store(path)?;
    DataDirectory::from_path(path, 0).create_store()
}

/// Opens the store in `path`, and locks it until both parts are dropped. It never creates one: an
/// empty store in place of an unmounted volume would make every agent recover.
pub fn open_store(path: &Path) -> Result<(Store, Writer), StoreError> {
    let files = LocalDirectory { path: path.into(), _lock: Some(lock_store(path)?) };
    let directory = DataDirectory::new(files, DescriptorBudget::count_segments());
    Writer::open_store(directory, StoreThreads::start()?)
}

/// Fails unless `path` holds a store that this program can open.
pub fn read_format_version(path: &Path) -> Result<u32, StoreError> {
    DataDirectory::from_path(path, 0).read_format_version()
}

/// Keeps any process from opening the store in `path` until the result is dropped.
pub fn lock_store(path: &Path) -> Result<StoreLock, StoreError> {
    let directory = File::open(path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => StoreError::NotFound { directory: path.into() },
        _ => files::add_context("open", path)(error).into(),
    })?;
    match directory.try_lock() {
        Ok(()) => Ok(StoreLock(directory)),
        Err(TryLockError::WouldBlock) => Err(StoreError::Locked { directory: path.into() }),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

#[derive(Debug)]
pub struct StoreLock(File);

impl Drop for StoreLock {
    /// Closing the file is not enough: a child process shares it between `fork` and `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl DataDirectory {
    /// As [`create_store`], without a lock.
    pub fn create_store(&self) -> Result<(), StoreError> {
        self.resume_creation()?;
        match self.read_format_version() {
            Err(StoreError::NotFound { .. }) => {
                self.complete_creation(Tree::default(), FORMAT_VERSION)
            }
            result => result.map(drop),
        }
    }
}
