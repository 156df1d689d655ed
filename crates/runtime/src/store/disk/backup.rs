//! Copies a store while its process runs.

use std::path::Path;

use super::database::Database;
use super::directory::DataDirectory;
use super::memtable::Memtable;
use super::recovery::RecoveredLog;

use crate::store::StoreError;

/// A read of a log that another process appends to or reuses can look like damage, so it is
/// repeated. Real damage fails every attempt.
const MAX_SNAPSHOT_ATTEMPTS: usize = 10;

/// Writes the store in `source`, as of one commit, to the empty directory `target`, and verifies
/// every checksum. It needs no cooperation from a process that has `source` open.
pub fn copy_store(source: &Path, target: &Path) -> Result<(), StoreError> {
    let (source, target) = (DataDirectory(source.into()), DataDirectory(target.into()));
    if source.read_format_version()?.is_none() {
        return Err(StoreError::NotFound { directory: source.0 });
    }
    let mut snapshot = take_snapshot(&source);
    for _ in 1..MAX_SNAPSHOT_ATTEMPTS {
        snapshot = snapshot.or_else(|_| take_snapshot(&source));
    }
    let (database, RecoveredLog { previous, current, .. }) = snapshot?;
    let mut copy = Database::create(&target.database_path())?;
    copy.import_rows(&database)?;
    drop(database);
    let memtable: Memtable =
        previous.into_iter().chain([current]).flat_map(|log| log.writes).collect();
    copy.commit(0, memtable.iterate_writes())?;
    copy.truncate_wal()?;
    target.complete_creation()
}

fn take_snapshot(directory: &DataDirectory) -> Result<(Database, RecoveredLog), StoreError> {
    let database = Database::open(&directory.database_path())?;
    database.begin_snapshot()?;
    let log = RecoveredLog::read(directory, database.read_generation()?)?;
    Ok((database, log))
}
