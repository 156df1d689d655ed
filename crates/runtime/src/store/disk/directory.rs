//! A data directory's file names, lock, format version and free space.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use super::log::{Generation, LogFile};
use super::segment::SegmentNumber;
use crate::files;
use crate::monitoring::DiskSpace;
use crate::store::StoreError;

/// Raise it with any change to the file layout, a table's key or a stored value's encoding
/// that follows a release, and add a [`Migration`](crate::store::Migration) for the changed rows.
pub const FORMAT_VERSION: u32 = 2;

const SEGMENT_PREFIX: &str = "segment-";

#[derive(Debug, Clone)]
pub struct DataDirectory(pub PathBuf);

impl DataDirectory {
    pub fn manifest_path(&self) -> PathBuf {
        self.0.join("MANIFEST")
    }

    pub fn get_segment_path(&self, number: SegmentNumber) -> PathBuf {
        self.0.join(format!("{SEGMENT_PREFIX}{number}"))
    }

    pub fn get_log_path(&self, generation: Generation) -> PathBuf {
        self.0.join(format!("redo-{}", generation % 2))
    }

    /// The version has its own file so that a newer store is refused before anything is parsed.
    fn format_path(&self) -> PathBuf {
        self.0.join("FORMAT")
    }

    /// Returns a lock that lasts until it is dropped or the process ends.
    pub fn acquire_lock(&self) -> Result<File, StoreError> {
        let directory =
            File::open(&self.0).map_err(|error| self.convert_open_error(&self.0, error))?;
        match directory.try_lock() {
            Ok(()) => Ok(directory),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked { directory: self.0.clone() }),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    pub fn read_format_version(&self) -> Result<u32, StoreError> {
        let path = &self.format_path();
        let bytes = std::fs::read(path).map_err(|error| self.convert_open_error(path, error))?;
        let text = String::from_utf8_lossy(&bytes);
        let found = (text.split(' ').nth(1).and_then(|word| word.parse().ok()))
            .filter(|version| text.trim_end() == format_version_line(*version))
            .ok_or_else(|| StoreError::from_corruption("the FORMAT file fails its checksum"))?;
        if found > FORMAT_VERSION {
            return Err(StoreError::NewerFormat { found, supported: FORMAT_VERSION });
        }
        Ok(found)
    }

    fn convert_open_error(&self, path: &Path, error: std::io::Error) -> StoreError {
        if error.kind() == ErrorKind::NotFound && !self.manifest_path().exists() {
            return StoreError::NotFound { directory: self.0.clone() };
        }
        convert_read_error(path, error)
    }

    /// Deletes the segments that an interrupted checkpoint or compaction left.
    pub fn retain_segments(&self, is_used: impl Fn(SegmentNumber) -> bool) -> std::io::Result<()> {
        for entry in self.0.read_dir()? {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|name| name.strip_prefix(SEGMENT_PREFIX));
            if number.and_then(|number| number.parse().ok()).is_some_and(|number| !is_used(number))
            {
                std::fs::remove_file(self.0.join(name))?;
            }
        }
        Ok(())
    }

    pub fn measure_free_bytes(&self) -> u64 {
        DiskSpace::measure(&self.0).map_or(u64::MAX, |space| space.available_bytes)
    }

    /// Adds the empty log and then the format version to a directory with a new manifest.
    pub fn complete_creation(&self, format_version: u32) -> Result<(), StoreError> {
        for generation in [0, 1] {
            LogFile::create(&self.get_log_path(generation), generation)?;
        }
        self.write_format_version(format_version)
    }

    pub fn write_format_version(&self, version: u32) -> Result<(), StoreError> {
        Ok(files::replace_file(&self.format_path(), &(format_version_line(version) + "\n"))?)
    }
}

pub fn convert_read_error(path: &Path, error: std::io::Error) -> StoreError {
    match error.kind() {
        ErrorKind::NotFound => report_damage(path, "is missing"),
        ErrorKind::UnexpectedEof => report_damage(path, "is truncated"),
        _ => files::add_context("read", path)(error).into(),
    }
}

pub fn report_damage(path: &Path, problem: &str) -> StoreError {
    StoreError::from_corruption(format!("{} {problem}", path.display()))
}

/// The checksum tells a damaged digit from a newer version.
fn format_version_line(version: u32) -> String {
    format!("zoweave-store {version} {:08x}", crc32fast::hash(&version.to_le_bytes()))
}
