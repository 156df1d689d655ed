//! The redo log. Its generations alternate between two files, which are overwritten in place so
//! that a sync changes no file system metadata.
//!
//! ```text
//! file    generation:u64 previous_length:u64 min_length:u64 marker:[u8; 8] crc:u32, records
//! record  marker:[u8; 8] length:u64 body_crc:u32 crc:u32, then the writes of one group commit
//! ```
//!
//! The marker is random per generation, so neither an old record nor a payload that imitates one
//! is mistaken for a record. After each sync the writer stores the next record's marker, and the
//! file always has space for that record's header. Recovery can therefore tell the cases apart: an
//! invalid record with no marker after it was never acknowledged, while an invalid record with a
//! marker after it, or one that reaches the end of the file, is damage.
//!
//! Damage can also destroy every later marker. The header therefore has a length that the records
//! are known to reach. Updating it with each commit would make every sync write a second page.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Buf;

use super::directory::DataDirectory;
use super::encoding::{append_checksum, strip_checksum};
use super::file_system::{OpenMode, StoreFile};
use super::memtable::Memtable;
use crate::store::{Batch, StoreError, Write};

/// Counts checkpoints. The runs hold all generations up to some number, and the log the rest.
pub type Generation = u64;

pub type Marker = [u8; 8];

const FILE_HEADER_BYTES: usize = 36;
const RECORD_HEADER_BYTES: usize = 24;
/// The size of an idle log file.
const MIN_FILE_BYTES: u64 = 64 << 10;
/// What the two files of an idle log can take, since only a larger one shrinks.
pub const MAX_IDLE_LOG_BYTES: u64 = 2 * 4 * MIN_FILE_BYTES;
/// A file doubles until it grows by this much at a time, which delays one commit by a few ms.
const MAX_GROWTH_BYTES: u64 = 2 << 20;
/// The header is updated after this many records, and at a graceful stop.
const RECORDS_PER_HEADER_UPDATE: u64 = 64;
/// A part of this size gets a write call of its own instead of a copy into the record's buffer.
const MIN_UNCOPIED_PART_BYTES: usize = 64 << 10;

/// A file grows by writes of this size. Linux caches a write in folios up to its size, and each later
/// commit walks all blocks of its folio, which takes 60 µs for 2 MiB.
static ZEROS: [u8; 32 << 10] = [0; _];

#[derive(Clone, Copy)]
struct FileHeader {
    generation: Generation,
    /// Where the records of the previous generation end.
    previous_length: u64,
    /// The records up to this offset were synced.
    min_length: u64,
    marker: Marker,
}

pub struct LogFile {
    file: Box<dyn StoreFile>,
    header: FileHeader,
    record_count: u64,
    /// The offset of the next record.
    position: u64,
    /// The durable length of the file.
    file_length: u64,
    other_file_length: u64,
}

impl LogFile {
    /// Creates the file with an empty `generation`, and returns its marker.
    pub fn create(directory: &DataDirectory, generation: Generation) -> std::io::Result<Marker> {
        let header = FileHeader::new(directory, generation, 0);
        let mut contents = header.encode();
        contents.resize(MIN_FILE_BYTES as usize, 0);
        directory.replace_file(&format_log_name(generation), &contents)?;
        Ok(header.marker)
    }

    /// Returns whether two short generations would free space.
    pub fn can_shrink(&self) -> bool {
        is_oversized(self.file_length.max(self.other_file_length), 0)
    }

    /// Reuses the other file, whose generation must be in a run, and shrinks it to about the size
    /// of this generation.
    pub fn start_next_generation(&self, directory: &DataDirectory) -> Result<Self, StoreError> {
        let (generation, previous_length) = (self.generation() + 1, self.position);
        let file = directory.files.open_file(&format_log_name(generation), OpenMode::Write)?;
        let header = FileHeader::new(directory, generation, previous_length);
        file.write_bytes(0, &header.encode())?;
        let mut file_length = file.read_length()?;
        if is_oversized(file_length, previous_length) {
            file_length = MIN_FILE_BYTES.max(2 * previous_length);
            file.truncate(file_length)?;
        }
        file.sync()?;
        let (position, other_file_length) = (FILE_HEADER_BYTES as u64, self.file_length);
        Ok(Self { file, header, record_count: 0, position, file_length, other_file_length })
    }

    /// Continues after the last valid record of `contents`.
    pub fn resume(directory: &DataDirectory, contents: &LogContents) -> Result<Self, StoreError> {
        let name = format_log_name(contents.header.generation);
        let file = directory.files.open_file(&name, OpenMode::Write)?;
        // A killed process can leave a complete record that is only in the page cache. After a
        // failed sync Linux marks those pages as clean, so a sync needs them written again.
        let last_record = (contents.record_bodies.last())
            .map_or(0..FILE_HEADER_BYTES, |body| body.start - RECORD_HEADER_BYTES..body.end);
        file.write_bytes(last_record.start as u64, &contents.bytes[last_record.clone()])?;
        file.sync()?;
        let (header, position) = (contents.header, contents.end_position);
        file.write_bytes(position, &header.marker)?;
        let other_file =
            directory.files.open_file(&format_log_name(header.generation + 1), OpenMode::Read)?;
        let (file_length, other_file_length) = (file.read_length()?, other_file.read_length()?);
        Ok(Self { file, header, record_count: 0, position, file_length, other_file_length })
    }

    pub fn generation(&self) -> Generation {
        self.header.generation
    }

    pub fn marker(&self) -> Marker {
        self.header.marker
    }

    /// Makes `batches` durable, atomically. It can be repeated after [`StoreError::DiskFull`].
    pub fn append(&mut self, batches: &[Batch]) -> Result<(), StoreError> {
        let parts = encode_record(self.header.marker, batches);
        let record_length: usize = parts.iter().map(|part| part.len()).sum();
        self.reserve_space(self.position + (record_length + RECORD_HEADER_BYTES) as u64)?;
        let mut position = self.position;
        for part in parts {
            self.file.write_bytes(position, &part)?;
            position += part.len() as u64;
        }
        if (self.record_count + 1).is_multiple_of(RECORDS_PER_HEADER_UPDATE) {
            self.update_header()?;
        }
        self.file.sync()?;
        self.file.write_bytes(position, &self.header.marker)?;
        (self.position, self.record_count) = (position, self.record_count + 1);
        Ok(())
    }

    pub fn update_header(&self) -> Result<(), StoreError> {
        let header = FileHeader { min_length: self.position, ..self.header };
        Ok(self.file.write_bytes(0, &header.encode())?)
    }

    /// Writes real zeros, since the first write to space from `fallocate` still changes metadata.
    /// It skips the space of the current record, which would double the cost of a large one.
    fn reserve_space(&mut self, required_length: u64) -> std::io::Result<()> {
        if required_length > self.file_length {
            // The ledger does not count the zeros, so they must fit in its reserve on any disk.
            let growth_bytes = (self.file_length / 4).clamp(MIN_FILE_BYTES, MAX_GROWTH_BYTES);
            let new_length = required_length + growth_bytes;
            for offset in (required_length..new_length).step_by(ZEROS.len()) {
                let length = ZEROS.len().min((new_length - offset) as usize);
                self.file.write_bytes(offset, &ZEROS[..length])?;
            }
            self.file.sync()?;
            self.file_length = new_length;
        }
        Ok(())
    }
}

/// The valid records of one generation.
pub struct LogContents {
    header: FileHeader,
    pub end_position: u64,
    bytes: Vec<u8>,
    record_bodies: Vec<Range<usize>>,
}

impl LogContents {
    pub fn read(directory: &DataDirectory, generation: Generation) -> Result<Self, StoreError> {
        let name = &format_log_name(generation);
        let bytes = directory.read_file(name)?;
        let report_damage = |problem: String| directory.report_damage(name, &problem);
        let header = (FileHeader::decode(&bytes).filter(|header| header.generation == generation))
            .ok_or_else(|| report_damage(format!("does not hold generation {generation}")))?;
        let (mut position, mut record_bodies) = (FILE_HEADER_BYTES, Vec::new());
        while let Some(body) = decode_record(&bytes[position..], header.marker)
            .map_err(|problem| report_damage(format!("{problem} at offset {position}")))?
        {
            position += RECORD_HEADER_BYTES + body.len();
            record_bodies.push(position - body.len()..position);
        }
        if (position as u64) < header.min_length {
            return Err(report_damage(format!("lacks its records from offset {position}")));
        }
        Ok(Self { header, end_position: position as u64, bytes, record_bodies })
    }

    pub fn marker(&self) -> Marker {
        self.header.marker
    }

    pub fn is_successor_of(&self, previous: &Self) -> bool {
        self.header.previous_length == previous.end_position
    }

    pub fn replay(&self) -> Result<Memtable, StoreError> {
        let mut memtable = Memtable::default();
        for range in &self.record_bodies {
            decode_writes(&self.bytes[range.clone()], &mut memtable)
                .ok_or_else(|| StoreError::from_corruption("the log has a malformed record"))?;
        }
        Ok(memtable)
    }
}

fn is_oversized(file_length: u64, record_bytes: u64) -> bool {
    file_length > 4 * record_bytes.max(MIN_FILE_BYTES)
}

pub fn format_log_name(generation: Generation) -> String {
    format!("redo-{}", generation % 2)
}

/// Returns the generation that the file of `expected` holds.
pub fn read_generation(
    directory: &DataDirectory,
    expected: Generation,
) -> Result<Generation, StoreError> {
    let name = &format_log_name(expected);
    let bytes = (directory.files.open_file(name, OpenMode::Read))
        .and_then(|file| file.read_range(0, FILE_HEADER_BYTES as u64))
        .map_err(|error| directory.convert_read_error(name, error))?;
    let header = FileHeader::decode(&bytes);
    Ok(header.ok_or_else(|| directory.report_damage(name, "has an invalid header"))?.generation)
}

impl FileHeader {
    fn new(directory: &DataDirectory, generation: Generation, previous_length: u64) -> Self {
        Self {
            generation,
            previous_length,
            min_length: 0,
            marker: directory.files.generate_marker(),
        }
    }

    fn encode(self) -> Vec<u8> {
        let numbers =
            [self.generation, self.previous_length, self.min_length].map(u64::to_le_bytes);
        append_checksum([numbers.as_flattened(), &self.marker].concat())
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut fields = strip_checksum(bytes.get(..FILE_HEADER_BYTES)?)?;
        let [generation, previous_length, min_length] =
            std::array::from_fn(|_| fields.get_u64_le());
        Some(Self { generation, previous_length, min_length, marker: fields.try_into().ok()? })
    }
}

/// Returns the parts whose concatenation is the record.
fn encode_record(marker: Marker, batches: &[Batch]) -> Vec<Cow<'_, [u8]>> {
    let body_parts = batches.iter().flat_map(Batch::iterate_parts);
    let (mut body_length, mut hasher) = (0, crc32fast::Hasher::new());
    for part in body_parts.clone() {
        body_length += part.len() as u64;
        hasher.update(part);
    }
    let mut buffer =
        Vec::with_capacity(RECORD_HEADER_BYTES + MIN_UNCOPIED_PART_BYTES.min(body_length as usize));
    for field in [&marker[..], &body_length.to_le_bytes(), &hasher.finalize().to_le_bytes()] {
        buffer.extend_from_slice(field);
    }
    let (mut parts, mut buffer) = (Vec::new(), append_checksum(buffer));
    for part in body_parts {
        if part.len() < MIN_UNCOPIED_PART_BYTES {
            buffer.extend_from_slice(part);
        } else {
            parts.extend([std::mem::take(&mut buffer).into(), part.into()]);
        }
    }
    parts.push(buffer.into());
    parts
}

/// Returns the body of the record that starts `bytes`, or `None` at the end of the log.
fn decode_record(bytes: &[u8], marker: Marker) -> Result<Option<&[u8]>, &'static str> {
    const TRUNCATED: &str = "is truncated";
    let (header, remainder) = bytes.split_at_checked(RECORD_HEADER_BYTES).ok_or(TRUNCATED)?;
    if let Some(mut fields) = strip_checksum(header).and_then(|header| header.strip_prefix(&marker))
    {
        let (length, checksum) = (fields.get_u64_le() as usize, fields.get_u32_le());
        let (body, _) = remainder.split_at_checked(length).ok_or(TRUNCATED)?;
        if crc32fast::hash(body) == checksum {
            return Ok(Some(body));
        }
    }
    match memchr::memmem::find(remainder, &marker) {
        Some(_) => Err("has a damaged record"),
        None => Ok(None),
    }
}

fn decode_writes(mut body: &[u8], memtable: &mut Memtable) -> Option<()> {
    while body.has_remaining() {
        memtable.insert(Write::decode(&mut body)?);
    }
    Some(())
}
