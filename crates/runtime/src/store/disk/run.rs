//! A run is an immutable sorted set of rows: a list of partitions, each with a Bloom filter and an
//! index of its data blocks. Only the list stays in memory, at about 0.1% of the blocks' size.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use zoweave_protocol::codec;

use super::block::BlockBuilder;
use super::directory::DataDirectory;
use super::filter::{KeyHash, build_filter};
use super::segment::{Pointer, Segment, SegmentNumber, SegmentWriter};
use crate::store::StoreError;

/// A data block ends once it has this size.
const BLOCK_BYTES: usize = 4 << 10;
/// A partition ends once its filter or its index has about the size of a block.
const PARTITION_KEY_COUNT: usize = 2048;
/// A larger value is stored outside the blocks, so that compaction moves only a pointer to it.
const MAX_INLINE_VALUE_BYTES: usize = 768;

const INLINE_TAG: u8 = 0;
const EXTERNAL_TAG: u8 = 1;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Run {
    pub partitions: Vec<Partition>,
    pub block_bytes: u64,
    /// The size of the run's external values in each segment. No other run points into these.
    pub external_bytes: BTreeMap<SegmentNumber, u64>,
    /// The size of the rows in older runs that this run deletes.
    pub deleted_block_bytes: u64,
    pub deleted_external_bytes: u64,
    /// Those of the partitions' last keys, so that a search follows few pointers.
    #[serde(skip)]
    key_prefixes: OnceLock<Vec<u128>>,
}

/// It never spans two tables, so a run that lacks a table costs a read of that table no I/O.
#[derive(Debug, Serialize, Deserialize)]
pub struct Partition {
    pub first_key: Vec<u8>,
    pub last_key: Vec<u8>,
    pub filter: Pointer,
    /// A block that maps the last key of each data block to its pointer.
    pub index: Pointer,
}

#[derive(Clone, Copy)]
pub enum Value<'a> {
    Deleted,
    Inline(&'a [u8]),
    External(Pointer),
}

impl Run {
    /// Returns the partitions that have a key at or after `key`.
    pub fn get_partitions_from(&self, key: &[u8]) -> &[Partition] {
        let prefixes = self.key_prefixes.get_or_init(|| {
            self.partitions
                .iter()
                .map(|partition| compute_key_prefix(&partition.last_key))
                .collect()
        });
        let prefix = compute_key_prefix(key);
        let start = prefixes.partition_point(|other| *other < prefix);
        let tie_count = prefixes[start..].partition_point(|other| *other == prefix);
        let partitions = &self.partitions[start..];
        &partitions
            [partitions[..tie_count].partition_point(|partition| *partition.last_key < *key)..]
    }
}

/// Returns the first 16 bytes, padded with zeros. A key with a lower prefix is the lower key.
pub fn compute_key_prefix(key: &[u8]) -> u128 {
    u128::from_be_bytes(
        key.first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|index| key.get(index).copied().unwrap_or(0))),
    )
}

impl<'a> Value<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, StoreError> {
        Ok(match bytes {
            [] => Self::Deleted,
            [INLINE_TAG, value @ ..] => Self::Inline(value),
            [_, pointer @ ..] => Self::External(codec::decode(pointer)?),
        })
    }
}

/// A durable run that no manifest lists yet.
pub struct NewRun {
    pub pointer: Pointer,
    pub run: Run,
    pub segments: Vec<Segment>,
}

/// Takes rows in ascending key order. Blocks and values go to different segments, so that a merge
/// frees as much as the blocks that it replaces.
pub struct RunWriter {
    directory: Arc<DataDirectory>,
    block_segment: Option<SegmentWriter>,
    value_segment: Option<SegmentWriter>,
    value_segment_bytes: u64,
    finished_segments: Vec<Segment>,
    run: Run,
    first_key: Vec<u8>,
    key_hashes: Vec<KeyHash>,
    index_block: BlockBuilder,
    data_block: BlockBuilder,
    value_buffer: Vec<u8>,
}

impl RunWriter {
    pub fn new(directory: &Arc<DataDirectory>) -> Self {
        Self {
            directory: directory.clone(),
            block_segment: None,
            value_segment: None,
            value_segment_bytes: directory.measure_space().compute_value_segment_bytes(),
            finished_segments: Vec::new(),
            run: Run::default(),
            first_key: Vec::new(),
            key_hashes: Vec::new(),
            index_block: BlockBuilder::default(),
            data_block: BlockBuilder::default(),
            value_buffer: Vec::new(),
        }
    }

    pub fn push_value(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        if value.len() > MAX_INLINE_VALUE_BYTES {
            let pointer = self.append_value(value)?;
            return self.push_pointer(key, pointer);
        }
        self.value_buffer.push(INLINE_TAG);
        self.value_buffer.extend_from_slice(value);
        self.push_buffered_value(key)
    }

    pub fn push_pointer(&mut self, key: &[u8], pointer: Pointer) -> Result<(), StoreError> {
        *self.run.external_bytes.entry(pointer.segment).or_default() += pointer.length;
        codec::encode_into(&(EXTERNAL_TAG, pointer), &mut self.value_buffer);
        self.push_buffered_value(key)
    }

    /// Stands in for a value that failed its checksum, so that only its readers get the error.
    pub fn push_damaged_value(&mut self, key: &[u8]) -> Result<(), StoreError> {
        let pointer = self.append_value(&[])?;
        self.push_pointer(key, pointer.invert_checksum())
    }

    /// Hides an older run's value of `value_length` bytes.
    pub fn push_deletion(&mut self, key: &[u8], value_length: u64) -> Result<(), StoreError> {
        self.run.deleted_block_bytes += key.len() as u64;
        if value_length > MAX_INLINE_VALUE_BYTES as u64 {
            self.run.deleted_external_bytes += value_length;
        } else {
            self.run.deleted_block_bytes += value_length;
        }
        self.push_buffered_value(key)
    }

    /// Returns `None` if there were no rows.
    pub fn finish(mut self) -> Result<Option<NewRun>, StoreError> {
        self.finish_partition()?;
        if self.run.partitions.is_empty() {
            return Ok(None);
        }
        let pointer = self.append_block(&codec::encode(&self.run))?;
        for writer in [self.block_segment, self.value_segment].into_iter().flatten() {
            self.finished_segments.push(writer.finish()?);
        }
        self.directory.files.sync_names()?;
        Ok(Some(NewRun { pointer, run: self.run, segments: self.finished_segments }))
    }

    fn append_block(&mut self, bytes: &[u8]) -> Result<Pointer, StoreError> {
        self.run.block_bytes += bytes.len() as u64;
        get_or_create(&mut self.block_segment, &self.directory)?.append(bytes)
    }

    fn append_value(&mut self, bytes: &[u8]) -> Result<Pointer, StoreError> {
        let length = bytes.len() as u64;
        let is_full =
            |writer: &mut SegmentWriter| writer.length() + length > self.value_segment_bytes;
        if let Some(writer) = self.value_segment.take_if(is_full) {
            self.finished_segments.push(writer.finish()?);
        }
        get_or_create(&mut self.value_segment, &self.directory)?.append(bytes)
    }

    fn push_buffered_value(&mut self, key: &[u8]) -> Result<(), StoreError> {
        if key.first() != self.first_key.first()
            || self.key_hashes.len() >= PARTITION_KEY_COUNT
            || self.index_block.encoded.len() >= BLOCK_BYTES
        {
            self.finish_partition()?;
            self.first_key = key.to_vec();
        }
        self.key_hashes.push(KeyHash::new(key));
        self.data_block.push_entry(key, &self.value_buffer);
        self.value_buffer.clear();
        if self.data_block.encoded.len() >= BLOCK_BYTES {
            self.finish_data_block()?;
        }
        Ok(())
    }

    fn finish_data_block(&mut self) -> Result<(), StoreError> {
        if !self.data_block.encoded.is_empty() {
            let encoded = std::mem::take(&mut self.data_block.encoded);
            let pointer = self.append_block(&encoded)?;
            self.index_block.push_entry(&self.data_block.last_key, &codec::encode(&pointer));
            self.data_block.encoded = encoded;
            self.data_block.encoded.clear();
        }
        Ok(())
    }

    fn finish_partition(&mut self) -> Result<(), StoreError> {
        self.finish_data_block()?;
        if !self.key_hashes.is_empty() {
            let BlockBuilder { encoded, last_key } = std::mem::take(&mut self.index_block);
            let filter = self.append_block(&build_filter(&self.key_hashes))?;
            let index = self.append_block(&encoded)?;
            let first_key = std::mem::take(&mut self.first_key);
            self.run.partitions.push(Partition { first_key, last_key, filter, index });
            self.key_hashes.clear();
        }
        Ok(())
    }
}

fn get_or_create<'a>(
    slot: &'a mut Option<SegmentWriter>,
    directory: &Arc<DataDirectory>,
) -> Result<&'a mut SegmentWriter, StoreError> {
    match slot {
        Some(writer) => Ok(writer),
        None => Ok(slot.insert(SegmentWriter::create(directory)?)),
    }
}
