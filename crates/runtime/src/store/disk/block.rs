//! Blocks of sorted entries, in which each key omits the prefix that it shares with the one before.
//!
//! ```text
//! entry  prefix_length:varint suffix_length:varint value_length:varint suffix value
//! ```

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
            let (prefix_length, suffix_length, value_length): (usize, usize, usize);
            ((prefix_length, suffix_length, value_length), remainder) =
                postcard::take_from_bytes(remainder).ok()?;
            keys.extend_from_within(key.start..key.start + prefix_length.min(key.len()));
            keys.extend_from_slice(remainder.split_off(..suffix_length)?);
            key = key.end..keys.len();
            let value_start = encoded.len() - remainder.len();
            remainder = remainder.get(value_length..)?;
            let value = narrow_range(&(value_start..value_start + value_length))?;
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
        let prefix_length =
            previous_key.iter().zip(key).take_while(|(old, new)| old == new).count();
        let suffix = &key[prefix_length..];
        codec::encode_into(&(prefix_length, suffix.len(), value.len()), &mut self.encoded);
        self.encoded.extend_from_slice(suffix);
        self.encoded.extend_from_slice(value);
        key.clone_into(&mut self.last_key);
    }
}
