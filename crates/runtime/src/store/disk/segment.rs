//! Segments: immutable files that hold a run's blocks, or large values.
//!
//! A segment has no structure of its own. Each pointer carries the checksum of its target, starting
//! at the manifest, so a stale or misplaced page is detected like a damaged one.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;

use super::directory::DataDirectory;
use super::file_system::{OpenMode, StoreFile};
use crate::store::StoreError;

const NAME_PREFIX: &str = "segment-";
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

/// Dropping it deletes the file, unless the manifest may list it.
#[derive(Debug)]
pub struct Segment {
    directory: Arc<DataDirectory>,
    pub number: SegmentNumber,
    pub length: u64,
    open_file: OnceLock<(Box<dyn StoreFile>, OwnedSemaphorePermit)>,
    is_listed: AtomicBool,
    /// Its part of the directory's `unlisted_bytes`.
    unlisted_bytes: AtomicU64,
}

impl Segment {
    fn new(directory: &Arc<DataDirectory>, number: SegmentNumber, length: u64) -> Self {
        let (open_file, is_listed, unlisted_bytes) = Default::default();
        Self { directory: directory.clone(), number, length, open_file, is_listed, unlisted_bytes }
    }

    /// Opens a segment that the manifest lists with `length`.
    pub fn open(
        directory: &Arc<DataDirectory>,
        number: SegmentNumber,
        length: u64,
    ) -> Result<Self, StoreError> {
        let segment = Self::new(directory, number, length);
        segment.set_listed(true);
        directory.next_segment_number.fetch_max(number + 1, Ordering::Relaxed);
        if segment.access_file(|file| file.read_length())? != length {
            let problem = format!("is not {length} bytes long");
            return Err(directory.report_damage(&segment.format_name(), &problem));
        }
        Ok(segment)
    }

    pub fn parse_name(name: &str) -> Option<SegmentNumber> {
        name.strip_prefix(NAME_PREFIX)?.parse().ok()
    }

    pub fn read(&self, pointer: Pointer) -> Result<Vec<u8>, StoreError> {
        let bytes = self.access_file(|file| file.read_range(pointer.offset, pointer.length))?;
        if crc32fast::hash(&bytes) != pointer.checksum {
            let problem = format!("fails its checksum at offset {}", pointer.offset);
            return Err(self.directory.report_damage(&self.format_name(), &problem));
        }
        Ok(bytes)
    }

    /// Drops what precedes `pointer` from the page cache.
    pub fn evict_before(&self, pointer: Pointer) -> Result<(), StoreError> {
        self.access_file(|file| file.evict_pages(pointer.offset))
    }

    pub fn set_listed(&self, is_listed: bool) {
        self.is_listed.store(is_listed, Ordering::Relaxed);
        let byte_count = self.unlisted_bytes.swap(0, Ordering::Relaxed);
        self.directory.unlisted_bytes.fetch_sub(byte_count, Ordering::Relaxed);
    }

    fn format_name(&self) -> String {
        format!("{NAME_PREFIX}{}", self.number)
    }

    /// Keeps the file open afterwards if the store has a descriptor to spare.
    fn access_file<T>(
        &self,
        access: impl FnOnce(&dyn StoreFile) -> io::Result<T>,
    ) -> Result<T, StoreError> {
        let DataDirectory { files, descriptor_permits, .. } = &*self.directory;
        let result = match self.open_file.get() {
            Some((file, _)) => access(file.as_ref()),
            None => files.open_file(&self.format_name(), OpenMode::Read).and_then(|file| {
                let result = access(file.as_ref());
                if let Ok(permit) = descriptor_permits.clone().try_acquire_owned() {
                    self.open_file.get_or_init(|| (file, permit));
                }
                result
            }),
        };
        result.map_err(|error| self.directory.convert_read_error(&self.format_name(), error))
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        if !*self.is_listed.get_mut() {
            self.set_listed(false);
            // The next start deletes the file if this fails.
            let _ = self.directory.files.remove_file(&self.format_name());
        }
    }
}

pub struct SegmentWriter {
    file: Box<dyn StoreFile>,
    /// Its length excludes `buffer`.
    segment: Segment,
    buffer: Vec<u8>,
    synced_length: u64,
}

impl SegmentWriter {
    pub fn create(directory: &Arc<DataDirectory>) -> Result<Self, StoreError> {
        let number = directory.next_segment_number.fetch_add(1, Ordering::Relaxed);
        let segment = Segment::new(directory, number, 0);
        let file = directory.files.open_file(&segment.format_name(), OpenMode::Create)?;
        Ok(Self { file, segment, buffer: Vec::new(), synced_length: 0 })
    }

    pub fn length(&self) -> u64 {
        self.segment.length + self.buffer.len() as u64
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<Pointer, StoreError> {
        let (offset, length) = (self.length(), bytes.len() as u64);
        if self.buffer.len() + bytes.len() > WRITE_BUFFER_BYTES {
            self.flush_with(bytes)?;
        } else {
            self.buffer.extend_from_slice(bytes);
        }
        if self.segment.length >= self.synced_length + MAX_UNSYNCED_BYTES {
            self.sync()?;
        }
        let checksum = crc32fast::hash(bytes);
        Ok(Pointer { segment: self.segment.number, offset, length, checksum })
    }

    /// Makes the contents durable, but not the name.
    pub fn finish(mut self) -> Result<Segment, StoreError> {
        self.flush_with(&[])?;
        self.sync()?;
        Ok(self.segment)
    }

    /// Writes the buffer, and then `more_bytes`.
    fn flush_with(&mut self, more_bytes: &[u8]) -> io::Result<()> {
        let segment = &mut self.segment;
        for bytes in [&self.buffer, more_bytes] {
            self.file.write_bytes(segment.length, bytes)?;
            segment.length += bytes.len() as u64;
            *segment.unlisted_bytes.get_mut() = segment.length;
            segment.directory.unlisted_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        }
        self.buffer.clear();
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.synced_length = self.segment.length;
        let directory = &self.segment.directory;
        if directory.unlisted_bytes.load(Ordering::Relaxed) > directory.max_cached_bytes {
            self.file.evict_pages(self.synced_length)?;
        }
        Ok(())
    }
}
