//! Lookups and cursors over the runs of one tree, with bounded caches.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use zoweave_protocol::codec;
use zoweave_protocol::collections::Cache;

use super::block::{Block, search_encoded_block};
use super::filter::KeyHash;
use super::merge::{Cursor, take_next};
use super::run::{Partition, Run, Value};
use super::segment::Pointer;
use super::tree::Tree;
use crate::store::{Direction, KeyRange, StoreError};

/// About 3 MiB of data blocks. A miss usually costs a read from the page cache.
const BLOCK_CACHE_CAPACITY: usize = 512;
/// The filters and index blocks of 8 million rows take at most 16 and 24 MiB. In a larger store a lookup
/// also reads some of them.
const PARTITION_CACHE_CAPACITY: usize = 4096;

type BlockCache = RefCell<Cache<Pointer, Arc<Block>>>;

pub struct TreeReader {
    pub tree: Arc<Tree>,
    data_blocks: BlockCache,
    /// The data blocks that one lookup has searched without decoding. A second lookup caches them.
    searched_blocks: RefCell<Cache<Pointer, ()>>,
    /// Random reads would evict these from a shared cache, and then need two reads each.
    index_blocks: BlockCache,
    filters: RefCell<Cache<Pointer, Vec<u8>>>,
}

impl Default for TreeReader {
    fn default() -> Self {
        Self::new(Arc::default())
    }
}

impl TreeReader {
    pub fn new(tree: Arc<Tree>) -> Self {
        Self::with_capacities(tree, BLOCK_CACHE_CAPACITY, PARTITION_CACHE_CAPACITY)
    }

    /// Returns a reader for one pass in key order, which needs only the current blocks of each run.
    pub fn new_sequential(tree: Arc<Tree>) -> Self {
        let capacity = 8 * tree.runs.len();
        Self::with_capacities(tree, capacity, capacity)
    }

    fn with_capacities(tree: Arc<Tree>, block_count: usize, partition_count: usize) -> Self {
        let (data_blocks, searched_blocks) =
            (Cache::new(block_count).into(), Cache::new(block_count).into());
        let (index_blocks, filters) =
            (Cache::new(partition_count).into(), Cache::new(partition_count).into());
        Self { tree, data_blocks, searched_blocks, index_blocks, filters }
    }

    /// Returns the previous tree. The caches keep the blocks of the runs that both trees have.
    pub fn replace_tree(&mut self, tree: Arc<Tree>) -> Arc<Tree> {
        let is_live =
            |block: &Pointer| tree.runs.iter().any(|(run, _)| run.segment == block.segment);
        self.data_blocks.get_mut().retain(is_live);
        self.index_blocks.get_mut().retain(is_live);
        self.filters.get_mut().retain(is_live);
        std::mem::replace(&mut self.tree, tree)
    }

    /// Converts the newest value of `key` in the runs from `first_run_index` on.
    pub fn find_value<T>(
        &self,
        first_run_index: usize,
        key: &[u8],
        convert: impl FnOnce(Value) -> Result<Option<T>, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let hash = KeyHash::new(key);
        for (_, run) in &self.tree.runs[first_run_index..] {
            let Some(partition) = run.get_partitions_from(key).first() else { continue };
            if *partition.first_key > *key || !self.check_filter(partition.filter, hash)? {
                continue;
            }
            let index_block = self.read_index_block(partition)?;
            let pointer = get_block_pointer(&index_block, index_block.find_index(key))?;
            let (encoded, block);
            let value = if self.is_first_lookup(pointer) {
                encoded = self.tree.read(pointer)?;
                search_encoded_block(&encoded, key).ok_or_else(|| report_malformed(pointer))?
            } else {
                block = self.read_block(&self.data_blocks, pointer)?;
                let entry = block.get_entry(block.find_index(key));
                entry.filter(|(found_key, _)| *found_key == key).map(|(_, value)| value)
            };
            if let Some(value) = value {
                return convert(Value::decode(value)?);
            }
        }
        Ok(None)
    }

    pub fn load_value(&self, value: Value) -> Result<Option<Bytes>, StoreError> {
        Ok(match value {
            Value::Deleted => None,
            Value::Inline(bytes) => Some(Bytes::copy_from_slice(bytes)),
            Value::External(pointer) => Some(self.tree.read(pointer)?.into()),
        })
    }

    /// Returns a cursor for each run, newest first.
    pub fn open_cursors<'a>(
        &'a self,
        range: &'a KeyRange,
        direction: Direction,
    ) -> impl Iterator<Item = Box<dyn Cursor + 'a>> {
        let open_cursor = move |run| RunCursor::new(self, run, range, direction);
        self.tree.runs.iter().map(move |(_, run)| Box::new(open_cursor(run)) as _)
    }

    fn check_filter(&self, pointer: Pointer, hash: KeyHash) -> Result<bool, StoreError> {
        let mut filters = self.filters.borrow_mut();
        if let Some(filter) = filters.get(&pointer) {
            return Ok(hash.may_be_in(filter));
        }
        let filter = self.tree.read(pointer)?;
        let is_match = hash.may_be_in(&filter);
        filters.insert(pointer, filter);
        Ok(is_match)
    }

    fn is_first_lookup(&self, pointer: Pointer) -> bool {
        let mut searched_blocks = self.searched_blocks.borrow_mut();
        let is_first = self.data_blocks.borrow_mut().get(&pointer).is_none()
            && searched_blocks.remove(&pointer).is_none();
        if is_first {
            searched_blocks.insert(pointer, ());
        }
        is_first
    }

    fn read_index_block(&self, partition: &Partition) -> Result<Arc<Block>, StoreError> {
        self.read_block(&self.index_blocks, partition.index)
    }

    fn read_block(&self, cache: &BlockCache, pointer: Pointer) -> Result<Arc<Block>, StoreError> {
        let mut blocks = cache.borrow_mut();
        if let Some(block) = blocks.get(&pointer) {
            return Ok(block.clone());
        }
        let block = Block::decode(self.tree.read(pointer)?);
        let block = Arc::new(block.ok_or_else(|| report_malformed(pointer))?);
        blocks.insert(pointer, block.clone());
        Ok(block)
    }
}

fn get_block_pointer(index_block: &Block, index: usize) -> Result<Pointer, StoreError> {
    let (_, pointer) = index_block.get_entry(index).unwrap_or_default();
    Ok(codec::decode(pointer)?)
}

fn report_malformed(pointer: Pointer) -> StoreError {
    StoreError::from_corruption(format!("segment {} is malformed", pointer.segment))
}

struct RunCursor<'a> {
    reader: &'a TreeReader,
    range: &'a KeyRange,
    direction: Direction,
    partitions: std::slice::Iter<'a, Partition>,
    /// The current blocks, each with the indexes that are still to be visited.
    index_block: Option<(Arc<Block>, Range<usize>)>,
    data_block: Option<(Arc<Block>, Range<usize>)>,
    entry_index: usize,
}

impl<'a> RunCursor<'a> {
    fn new(
        reader: &'a TreeReader,
        run: &'a Run,
        range: &'a KeyRange,
        direction: Direction,
    ) -> Self {
        let partitions = run.get_partitions_from(&range.start);
        let count = partitions.partition_point(|partition| partition.first_key < range.end);
        let (partitions, index_block, data_block) = (partitions[..count].iter(), None, None);
        Self { reader, range, direction, partitions, index_block, data_block, entry_index: 0 }
    }

    fn get_entry(&self) -> (&[u8], &[u8]) {
        (self.data_block.as_ref().and_then(|(block, _)| block.get_entry(self.entry_index)))
            .expect("advance has returned true")
    }

    fn find_indexes(&self, block: &Block) -> Range<usize> {
        block.find_index(&self.range.start)..block.find_index(&self.range.end)
    }
}

impl Cursor for RunCursor<'_> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        loop {
            if let Some((_, indexes)) = &mut self.data_block
                && let Some(index) = take_next(indexes, self.direction)
            {
                self.entry_index = index;
                return Ok(true);
            } else if let Some((index_block, indexes)) = &mut self.index_block
                && let Some(index) = take_next(indexes, self.direction)
            {
                let pointer = get_block_pointer(index_block, index)?;
                let block = self.reader.read_block(&self.reader.data_blocks, pointer)?;
                let indexes = self.find_indexes(&block);
                self.data_block = Some((block, indexes));
            } else if let Some(partition) = take_next(&mut self.partitions, self.direction) {
                let block = self.reader.read_index_block(partition)?;
                // The first block whose last key is past the range can also have keys within it.
                let Range { start, end } = self.find_indexes(&block);
                let indexes = start..block.entry_count().min(end + 1);
                self.index_block = Some((block, indexes));
            } else {
                return Ok(false);
            }
        }
    }

    fn key(&self) -> &[u8] {
        self.get_entry().0
    }

    fn value(&self) -> Result<Value<'_>, StoreError> {
        Value::decode(self.get_entry().1)
    }
}
