//! Typed tables, and the encoding of their keys and ranges.

use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use super::{Key, KeyPrefix, KeyRange, TableId};

/// Fits the table number and a typical key, so that encoding allocates once.
const KEY_CAPACITY: usize = 96;

/// A typed range of the key space. Its number and both encodings are part of the storage format.
pub struct Table<K, V> {
    pub(super) id: TableId,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K: Key, V> Table<K, V> {
    pub const fn new(id: TableId) -> Self {
        Self { id, types: PhantomData }
    }

    pub(super) fn encode_key(&self, key: &impl Key) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(KEY_CAPACITY);
        self.append_key(key, &mut buffer);
        buffer
    }

    pub(super) fn append_key(&self, key: &impl Key, buffer: &mut Vec<u8>) {
        buffer.push(self.id.number);
        key.encode_key(buffer);
    }

    pub(super) fn encode_range(&self, range: impl RangeBounds<K>) -> KeyRange {
        let encode_successor = |key| [self.encode_key(key).as_slice(), &[0]].concat();
        let start = match range.start_bound() {
            Bound::Included(key) => self.encode_key(key),
            Bound::Excluded(key) => encode_successor(key),
            Bound::Unbounded => vec![self.id.number],
        };
        let end = match range.end_bound() {
            Bound::Included(key) => encode_successor(key),
            Bound::Excluded(key) => self.encode_key(key),
            Bound::Unbounded => vec![self.id.number + 1],
        };
        KeyRange { start, end }
    }

    pub(super) fn encode_prefix_range(&self, prefix: &impl KeyPrefix<K>) -> KeyRange {
        let start = self.encode_key(prefix);
        let index = start.iter().rposition(|byte| *byte != u8::MAX).expect("number is below 255");
        let mut end = start[..=index].to_vec();
        end[index] += 1;
        KeyRange { start, end }
    }
}
