//! The durable store: a reader on the machine's thread, and one writer thread.

mod block;
mod database;
mod directory;
mod merge;
mod reader;
mod writer;

use std::path::Path;

use self::database::Database;
use self::directory::DataDirectory;
pub use self::directory::{FORMAT_VERSION, is_disk_almost_full};
use self::reader::Reader;
pub use self::writer::{Writer, WriterStatus};
use super::{Store, StoreError};
use crate::files;

/// Opens or creates the store in `path`, and locks it until the writer is closed.
pub fn open_store(path: &Path) -> Result<(Store, Writer), StoreError> {
    files::create_private_directory(path)?;
    let directory = DataDirectory(path.to_owned());
    let lock = directory.acquire_lock()?;
    let database = if directory.read_format_version()?.is_some() {
        Database::open(&directory.database_path())?
    } else {
        let database = Database::create(&directory.database_path())?;
        directory.write_format_version(FORMAT_VERSION)?;
        database
    };
    let writer = Writer::start(database, lock)?;
    let reader = Reader::new(Database::open(&directory.database_path())?, writer.subscribe());
    Ok((Store::new(reader), writer))
}
