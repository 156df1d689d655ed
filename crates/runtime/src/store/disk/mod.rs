//! The durable store: a redo log in front of SQLite.
//!
//! A commit appends to the log and syncs it. Recent rows are read from a memtable, which a
//! background checkpoint moves into the database, so a row that is deleted within seconds never
//! reaches SQLite. `journal/storage.md` compares this with committing to SQLite directly.

mod backup;
mod block;
mod database;
mod directory;
mod empty_ranges;
mod encoding;
mod log;
mod memtable;
mod merge;
mod reader;
mod recovery;
mod threads;
mod writer;

use std::path::Path;

pub use self::backup::copy_store;
use self::database::Database;
use self::directory::DataDirectory;
pub use self::directory::FORMAT_VERSION;
use self::memtable::SharedMemtables;
use self::reader::Reader;
pub use self::threads::WriterStatus;
pub use self::writer::Writer;
use super::{Store, StoreError};
use crate::files;

/// Opens or creates the store in `path`, and locks it until the writer is dropped.
pub fn open_store(path: &Path) -> Result<(Store, Writer), StoreError> {
    files::create_private_directory(path)?;
    let directory = DataDirectory(path.to_owned());
    let lock = directory.acquire_lock()?;
    let database = if directory.read_format_version()?.is_some() {
        Database::open(&directory.database_path())?
    } else {
        let database = Database::create(&directory.database_path())?;
        directory.complete_creation()?;
        database
    };
    let memtables = SharedMemtables::default();
    let writer = Writer::start(directory, lock, memtables.clone())?;
    Ok((Store::new(Reader::new(database, memtables)), writer))
}

/// Keeps any process from opening the store in `path` until the result is dropped.
pub fn lock_store(path: &Path) -> Result<std::fs::File, StoreError> {
    DataDirectory(path.to_owned()).acquire_lock()
}
