//! Empties a data directory for a replica that is about to copy another's store.
//!
//! The files move within the directory, since that can be a mount point. `FORMAT` goes first, so a
//! crash leaves a store that does not open, and the next call completes the move.

use std::fs;
use std::path::Path;

use super::directory::FORMAT_FILE;
use super::{create_store, lock_store};
use crate::files;
use crate::store::StoreError;

/// Holds the store that the latest replacement has kept.
pub const REPLACED_DIRECTORY: &str = "replaced";
const STAGING_DIRECTORY: &str = "replacing";

/// Replaces whatever `path` holds with an empty store. With `should_keep`, the previous store takes
/// the place of the one in [`REPLACED_DIRECTORY`].
pub fn replace_store(path: &Path, should_keep: bool) -> Result<(), StoreError> {
    let (staging, replaced) = (path.join(STAGING_DIRECTORY), path.join(REPLACED_DIRECTORY));
    files::create_private_directory(&staging)?;
    let lock = lock_store(path)?;
    let format_path = path.join(FORMAT_FILE);
    if format_path.try_exists()? {
        match should_keep {
            true => fs::rename(&format_path, staging.join(FORMAT_FILE))?,
            false => fs::remove_file(&format_path)?,
        }
        files::sync_parent_directory(&format_path)?;
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            fs::rename(entry.path(), staging.join(entry.file_name()))?;
        }
    }
    files::sync_parent_directory(&staging.join(FORMAT_FILE))?;
    if staging.join(FORMAT_FILE).try_exists()? {
        if replaced.try_exists()? {
            fs::remove_dir_all(&replaced)?;
        }
        files::rename_durably(&staging, &replaced)?;
    } else {
        fs::remove_dir_all(&staging)?;
    }
    drop(lock);
    create_store(path)
}
