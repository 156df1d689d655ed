//! Segments: immutable files that hold one run's blocks and the large values that came with it.
//!
//! A segment has no structure of its own. Each pointer carries the checksum of its target, starting
//! at the manifest, so a stale or misplaced page is detected like a damaged one.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::directory::{DataDirectory, convert_read_error, report_damage};
use crate::files;
use crate::store::StoreError;

const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// A commit's sync can queue behind this much background output at the disk.
const MAX_UNSYNCED_BYTES: u64 = 4 << 20;

pub type SegmentNumber = u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pointer {
    pub segment: SegmentNumber,
    offset: u64,
    pub length: u64,
    checksum: u32,
}

impl Pointer {
    pub fn invert_checksum(self) -> Self {
        Self { checksum: !self.checksum, ..self }
    }
}

#[derive(Debug)]
pub struct Segment {
    file: File,
    pub path: PathBuf,
    pub length: u64,
}

impl Segment {
    pub fn open(directory: &DataDirectory, number: SegmentNumber) -> Result<Self, StoreError> {
        let path = directory.get_segment_path(number);
        let file = File::open(&path).map_err(|error| convert_read_error(&path, error))?;
        Ok(Self { length: file.metadata()?.len(), file, path })
    }

    pub fn read(&self, pointer: Pointer) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; pointer.length as usize];
        (self.file.read_exact_at(&mut bytes, pointer.offset))
            .map_err(|error| convert_read_error(&self.path, error))?;
        if crc32fast::hash(&bytes) != pointer.checksum {
            let problem = format!("fails its checksum at offset {}", pointer.offset);
            return Err(report_damage(&self.path, &problem));
        }
        Ok(bytes)
    }

    /// Drops what precedes `pointer` from the page cache.
    pub fn evict_before(&self, pointer: Pointer) -> std::io::Result<()> {
        evict_pages(&self.file, 0..pointer.offset)
    }
}

/// Dropping it before [`SegmentWriter::finish`] deletes the file.
pub struct SegmentWriter {
    file: BufWriter<File>,
    path: PathBuf,
    number: SegmentNumber,
    length: u64,
    synced_length: u64,
    is_finished: bool,
    /// Output beyond this length is dropped from the page cache once it is synced.
    pub max_cached_bytes: u64,
}

impl SegmentWriter {
    pub fn create(directory: &DataDirectory, number: SegmentNumber) -> Result<Self, StoreError> {
        let path = directory.get_segment_path(number);
        let file =
            (File::options().read(true).write(true).create_new(true).mode(0o600).open(&path))
                .map_err(files::add_context("create", &path))?;
        let file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
        Ok(Self {
            file,
            path,
            number,
            length: 0,
            synced_length: 0,
            is_finished: false,
            max_cached_bytes: u64::MAX,
        })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<Pointer, StoreError> {
        let (offset, length) = (self.length, bytes.len() as u64);
        self.file.write_all(bytes)?;
        self.length += length;
        if self.length >= self.synced_length + MAX_UNSYNCED_BYTES {
            self.sync()?;
        }
        Ok(Pointer { segment: self.number, offset, length, checksum: crc32fast::hash(bytes) })
    }

    /// Makes the contents and the name durable.
    pub fn finish(mut self) -> Result<Segment, StoreError> {
        self.sync()?;
        files::sync_parent_directory(&self.path)?;
        let file = self.file.get_ref().try_clone()?;
        self.is_finished = true;
        Ok(Segment { file, path: self.path.clone(), length: self.length })
    }

    fn sync(&mut self) -> std::io::Result<()> {
        self.file.flush()?;
        self.synced_length = self.length;
        self.file.get_ref().sync_data()?;
        evict_pages(self.file.get_ref(), self.max_cached_bytes..self.length)
    }
}

impl Drop for SegmentWriter {
    fn drop(&mut self) {
        if !self.is_finished {
            // The next start deletes the file if this fails.
            let _ = std::fs::remove_file(&self.path);
        }
    }
}

#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
fn evict_pages(file: &File, range: Range<u64>) -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    if let length @ Some(_) = std::num::NonZero::new(range.end.saturating_sub(range.start)) {
        rustix::fs::fadvise(file, range.start, length, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}
