//! Merges sorted layers of rows, in which a newer layer hides an older one.

use std::cmp::Ordering;
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use super::run::Value;
use crate::store::{Direction, StoreError};

/// Visits the rows of a range without copying them. It starts before the first row.
pub trait Cursor {
    /// Moves to the next row, and returns whether there is one.
    fn advance(&mut self) -> Result<bool, StoreError>;
    fn key(&self) -> &[u8];
    fn value(&self) -> Result<Value<'_>, StoreError>;
}

/// Yields the newest value of each key, including deletions.
pub struct MergedCursor<'a> {
    layers: BinaryHeap<Layer<'a>>,
    /// Empty before the first row. No key is empty.
    last_key: Vec<u8>,
}

struct Layer<'a> {
    cursor: Box<dyn Cursor + 'a>,
    /// 0 for the newest layer.
    depth: usize,
    direction: Direction,
}

impl<'a> MergedCursor<'a> {
    /// `cursors` are ordered newest first, and all move in `direction`.
    pub fn new(
        cursors: impl Iterator<Item = Box<dyn Cursor + 'a>>,
        direction: Direction,
    ) -> Result<Self, StoreError> {
        let mut layers = BinaryHeap::new();
        for (depth, mut cursor) in cursors.enumerate() {
            if cursor.advance()? {
                layers.push(Layer { cursor, depth, direction });
            }
        }
        Ok(Self { layers, last_key: Vec::new() })
    }

    pub fn read_row(&mut self) -> Result<Option<(&[u8], Value<'_>)>, StoreError> {
        while let Some(mut layer) = self.layers.peek_mut()
            && layer.cursor.key() == self.last_key
        {
            // A cursor that failed has no key to compare either.
            let has_row = layer.cursor.advance();
            if has_row != Ok(true) {
                PeekMut::pop(layer);
            }
            has_row?;
        }
        let Some(Layer { cursor, .. }) = self.layers.peek() else { return Ok(None) };
        cursor.key().clone_into(&mut self.last_key);
        Ok(Some((&self.last_key, cursor.value()?)))
    }
}

/// The greatest layer has the next key, and is the newest of those that have it.
impl Ord for Layer<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let ordering = match self.direction {
            Direction::Ascending => other.cursor.key().cmp(self.cursor.key()),
            Direction::Descending => self.cursor.key().cmp(other.cursor.key()),
        };
        ordering.then(other.depth.cmp(&self.depth))
    }
}

impl PartialOrd for Layer<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Layer<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Layer<'_> {}

/// Takes an item from the front or from the back.
pub fn take_next<I: DoubleEndedIterator>(items: &mut I, direction: Direction) -> Option<I::Item> {
    match direction {
        Direction::Ascending => items.next(),
        Direction::Descending => items.next_back(),
    }
}
