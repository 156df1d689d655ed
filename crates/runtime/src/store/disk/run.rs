//! A run is an immutable sorted set of rows: a list of partitions, each with a Bloom filter and an
//! index of its data blocks. Only the list stays in memory, at about 0.1% of the blocks' size.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zoweave_protocol::codec;

use super::block::BlockBuilder;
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
        &self.partitions[self.partitions.partition_point(|partition| *partition.last_key < *key)..]
    }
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
    pub segment: Segment,
}

/// Takes rows in ascending key order.
pub struct RunWriter {
    segment: SegmentWriter,
    run: Run,
    first_key: Vec<u8>,
    key_hashes: Vec<KeyHash>,
    index_block: BlockBuilder,
    data_block: BlockBuilder,
    value_buffer: Vec<u8>,
}

impl RunWriter {
    pub fn new(segment: SegmentWriter) -> Self {
        let (run, first_key, key_hashes, index_block, data_block, value_buffer) =
            Default::default();
        Self { segment, run, first_key, key_hashes, index_block, data_block, value_buffer }
    }

    pub fn push_value(&mut self, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        if value.len() > MAX_INLINE_VALUE_BYTES {
            let pointer = self.segment.append(value)?;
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
        let pointer = self.segment.append(&[])?;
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
        let pointer = self.segment.append(&codec::encode(&self.run))?;
        Ok(Some(NewRun { pointer, run: self.run, segment: self.segment.finish()? }))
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
            let pointer = self.segment.append(&self.data_block.encoded)?;
            self.run.block_bytes += pointer.length;
            self.index_block.push_entry(&self.data_block.last_key, &codec::encode(&pointer));
            self.data_block.encoded.clear();
        }
        Ok(())
    }

    fn finish_partition(&mut self) -> Result<(), StoreError> {
        self.finish_data_block()?;
        if !self.key_hashes.is_empty() {
            let BlockBuilder { encoded, last_key } = std::mem::take(&mut self.index_block);
            self.run.partitions.push(Partition {
                first_key: std::mem::take(&mut self.first_key),
                last_key,
                filter: self.segment.append(&build_filter(&self.key_hashes))?,
                index: self.segment.append(&encoded)?,
            });
            self.key_hashes.clear();
        }
        Ok(())
    }
}
