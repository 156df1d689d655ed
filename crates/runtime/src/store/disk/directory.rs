//! A data directory's files, its format version, and its accounts of descriptors and new bytes.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tokio::sync::Semaphore;

use super::file_system::{FileSystem, LocalDirectory, OpenMode};
use super::log::LogFile;
use super::tree::Tree;
use crate::files;
use crate::monitoring::DiskSpace;
use crate::store::StoreError;

/// Raise it with any change to the file layout, a table's key or a stored value's encoding
/// that follows a release, and add a [`Migration`](crate::store::Migration) for the changed rows.
pub const FORMAT_VERSION: u32 = 4;

pub const MANIFEST_FILE: &str = "MANIFEST";
/// The version has its own file so that a newer store is refused before anything is parsed.
pub const FORMAT_FILE: &str = "FORMAT";

#[derive(Debug)]
pub struct DataDirectory {
    pub(super) files: Box<dyn FileSystem>,
    /// One for each segment that may stay open. Any other is opened for each read.
    pub(super) descriptor_permits: Arc<Semaphore>,
    pub(super) next_segment_number: AtomicU64,
    /// The size of the new segments that no manifest lists yet.
    pub(super) unlisted_bytes: AtomicU64,
    /// Beyond this many unlisted bytes, output is dropped from the page cache once it is synced.
    pub(super) max_cached_bytes: u64,
}

impl DataDirectory {
    pub fn new(files: impl FileSystem + 'static, max_open_segment_count: usize) -> Self {
        let permit_count = max_open_segment_count.min(Semaphore::MAX_PERMITS);
        Self {
            files: Box::new(files),
            descriptor_permits: Arc::new(Semaphore::new(permit_count)),
            next_segment_number: AtomicU64::new(0),
            unlisted_bytes: AtomicU64::new(0),
            max_cached_bytes: u64::MAX,
        }
    }

    pub(super) fn from_path(path: &Path, max_open_segment_count: usize) -> Self {
        Self::new(LocalDirectory { path: path.into(), _lock: None }, max_open_segment_count)
    }

    /// A file system that reports no size counts as unlimited.
    pub(super) fn measure_space(&self) -> DiskSpace {
        let unlimited = DiskSpace { available_bytes: u64::MAX, total_bytes: u64::MAX };
        self.files.measure_space().unwrap_or(unlimited)
    }

    pub(super) fn read_file(&self, name: &str) -> Result<Vec<u8>, StoreError> {
        (self.files.open_file(name, OpenMode::Read))
            .and_then(|file| file.read_range(0, file.read_length()?))
            .map_err(|error| self.convert_read_error(name, error))
    }

    /// A crash leaves either the old or the new contents.
    pub(super) fn replace_file(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.prepare_replacement(name, contents)?()
    }

    /// Writes a temporary file, and returns the function that durably renames it to `name`.
    pub(super) fn prepare_replacement<'a>(
        &'a self,
        name: &'a str,
        contents: &[u8],
    ) -> io::Result<impl FnOnce() -> io::Result<()> + use<'a>> {
        let temporary_name = format!("{name}.tmp");
        let file = self.files.open_file(&temporary_name, OpenMode::Create)?;
        file.write_bytes(0, contents)?;
        file.sync()?;
        Ok(move || {
            self.files.rename_file(&temporary_name, name)?;
            self.files.sync_names()
        })
    }

    pub(super) fn read_format_version(&self) -> Result<u32, StoreError> {
        if self.is_missing(FORMAT_FILE) && self.is_missing(MANIFEST_FILE) {
            return Err(StoreError::NotFound { directory: self.files.path().into() });
        }
        let bytes = self.read_file(FORMAT_FILE)?;
        let text = String::from_utf8_lossy(&bytes);
        let found = (text.split(' ').nth(1).and_then(|word| word.parse().ok()))
            .filter(|version| text.trim_end() == format_version_line(*version))
            .ok_or_else(|| self.report_damage(FORMAT_FILE, "fails its checksum"))?;
        if found > FORMAT_VERSION {
            return Err(StoreError::NewerFormat { found, supported: FORMAT_VERSION });
        }
        Ok(found)
    }

    pub(super) fn write_format_version(&self, version: u32) -> Result<(), StoreError> {
        Ok(self.prepare_format_version(version)?()?)
    }

    fn prepare_format_version(&self, version: u32) -> io::Result<impl FnOnce() -> io::Result<()>> {
        self.prepare_replacement(FORMAT_FILE, (format_version_line(version) + "\n").as_bytes())
    }

    /// Performs the last step of [`Self::complete_creation`], if a crash came just before it.
    pub(super) fn resume_creation(&self) -> io::Result<()> {
        let temporary_name = format!("{FORMAT_FILE}.tmp");
        if self.is_missing(FORMAT_FILE)
            && !self.is_missing(MANIFEST_FILE)
            && !self.is_missing(&temporary_name)
        {
            self.files.rename_file(&temporary_name, FORMAT_FILE)?;
            self.files.sync_names()?;
        }
        Ok(())
    }

    fn is_missing(&self, name: &str) -> bool {
        let result = self.files.open_file(name, OpenMode::Read);
        result.is_err_and(|error| error.kind() == ErrorKind::NotFound)
    }

    /// Writes an empty log, the manifest of `tree`, and then the format version.
    pub(super) fn complete_creation(
        &self,
        mut tree: Tree,
        format_version: u32,
    ) -> Result<(), StoreError> {
        LogFile::create(self, 0)?;
        let marker = LogFile::create(self, 1)?;
        // A copy keeps the format of its source.
        tree.log_marker = (format_version >= 3).then_some(marker);
        let rename_format_file = self.prepare_format_version(format_version)?;
        tree.write_manifest(self)?;
        Ok(rename_format_file()?)
    }

    pub(super) fn convert_read_error(&self, name: &str, error: io::Error) -> StoreError {
        match error.kind() {
            ErrorKind::NotFound => self.report_damage(name, "is missing"),
            ErrorKind::UnexpectedEof => self.report_damage(name, "is truncated"),
            _ => files::add_context("read", &self.files.path().join(name))(error).into(),
        }
    }

    pub(super) fn report_damage(&self, name: &str, problem: &str) -> StoreError {
        StoreError::from_corruption(format!("{} {problem}", self.files.path().join(name).display()))
    }
}

/// The checksum tells a damaged digit from a newer version.
fn format_version_line(version: u32) -> String {
    format!("zoweave-store {version} {:08x}", crc32fast::hash(&version.to_le_bytes()))
}
