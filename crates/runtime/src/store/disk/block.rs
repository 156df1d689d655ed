//! Blocks of sorted entries, in which each key omits the prefix that it shares with the one before.
//!
//! ```text
//! entry  prefix_length:varint suffix_length:varint value_length:varint suffix value
//! ```

use std::cmp::Ordering;
use std::ops::Range;

use zoweave_protocol::codec;

pub struct Block {
    encoded: Vec<u8>,
    /// The complete keys, concatenated.
    keys: Box<[u8]>,
    entries: Vec<Entry>,
}

/// Ranges in `keys` and in `encoded`.
struct Entry {
    key: Range<u32>,
    value: Range<u32>,
}

impl Block {
    pub fn decode(encoded: Vec<u8>) -> Option<Self> {
        let (mut keys, mut entries) = (Vec::with_capacity(encoded.len()), Vec::new());
        let (mut remainder, mut key) = (encoded.as_slice(), 0..0);
        while !remainder.is_empty() {
            let (prefix_length, suffix, value) = take_entry(&mut remainder)?;
            keys.extend_from_within(key.start..key.start + prefix_length.min(key.len()));
            keys.extend_from_slice(suffix);
            key = key.end..keys.len();
            let value_end = encoded.len() - remainder.len();
            let value = narrow_range(&(value_end - value.len()..value_end))?;
            entries.push(Entry { key: narrow_range(&key)?, value });
        }
        // A copy frees the whole scratch buffer, whereas shrinking it would fragment the heap.
        Some(Self { encoded, keys: keys.as_slice().into(), entries })
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the key and the value.
    pub fn get_entry(&self, index: usize) -> Option<(&[u8], &[u8])> {
        let Entry { key, value } = self.entries.get(index)?;
        Some((get_slice(&self.keys, key), get_slice(&self.encoded, value)))
    }

    /// Returns the index of the first entry at or after `key`.
    pub fn find_index(&self, key: &[u8]) -> usize {
        self.entries.partition_point(|entry| get_slice(&self.keys, &entry.key) < key)
    }
}

/// Returns the value of `key`, in a fraction of the time of [`Block::decode`]. The outer `None` means
/// that the block is malformed.
pub fn search_encoded_block<'a>(mut encoded: &'a [u8], key: &[u8]) -> Option<Option<&'a [u8]>> {
    // The prefix that `key` shares with the previous entry, whose key is lower.
    let mut matched_length = 0;
    while !encoded.is_empty() {
        let (prefix_length, suffix, value) = take_entry(&mut encoded)?;
        if prefix_length <= matched_length {
            let key_suffix = &key[prefix_length..];
            let shared_length = count_shared_bytes(suffix, key_suffix);
            match suffix.get(shared_length).cmp(&key_suffix.get(shared_length)) {
                Ordering::Less => matched_length = prefix_length + shared_length,
                Ordering::Equal => return Some(Some(value)),
                Ordering::Greater => break,
            }
        }
    }
    Some(None)
}

/// Returns the prefix length, the suffix and the value of the first entry, and advances past it.
fn take_entry<'a>(encoded: &mut &'a [u8]) -> Option<(usize, &'a [u8], &'a [u8])> {
    let (prefix_length, suffix_length, value_length): (usize, usize, usize);
    ((prefix_length, suffix_length, value_length), *encoded) =
        postcard::take_from_bytes(encoded).ok()?;
    Some((prefix_length, encoded.split_off(..suffix_length)?, encoded.split_off(..value_length)?))
}

fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

fn narrow_range(range: &Range<usize>) -> Option<Range<u32>> {
    Some(range.start.try_into().ok()?..range.end.try_into().ok()?)
}

fn get_slice<'a>(bytes: &'a [u8], range: &Range<u32>) -> &'a [u8] {
    &bytes[range.start as usize..range.end as usize]
}

#[derive(Default)]
pub struct BlockBuilder {
    /// Clearing it starts the next block.
    pub encoded: Vec<u8>,
    pub last_key: Vec<u8>,
}

impl BlockBuilder {
    pub fn push_entry(&mut self, key: &[u8], value: &[u8]) {
        let previous_key = if self.encoded.is_empty() { &[] } else { self.last_key.as_slice() };
        let prefix_length = count_shared_bytes(previous_key, key);
        let suffix = &key[prefix_length..];
        codec::encode_into(&(prefix_length, suffix.len(), value.len()), &mut self.encoded);
        self.encoded.extend_from_slice(suffix);
        self.encoded.extend_from_slice(value);
        key.clone_into(&mut self.last_key);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn search_without_decoding_finds_exactly_the_stored_keys(
            rows in btree_map(vec(0..3_u8, 0..5), vec(any::<u8>(), 0..3), 0..60),
            other_keys in vec(vec(0..4_u8, 0..6), 40),
        ) {
            let mut builder = BlockBuilder::default();
            rows.iter().for_each(|(key, value)| builder.push_entry(key, value));
            for key in rows.keys().chain(&other_keys) {
                let expected = rows.get(key).map(Vec::as_slice);
                prop_assert_eq!(search_encoded_block(&builder.encoded, key), Some(expected));
            }
        }
    }
}
