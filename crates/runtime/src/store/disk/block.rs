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
    keys: Vec<u8>,
    /// Each entry's range in `keys`, and its value's range in `encoded`.
    entries: Vec<(Range<usize>, Range<usize>)>,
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
            entries.push((key.clone(), value_start..value_start + value_length));
        }
        Some(Self { encoded, keys, entries })
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the key and the value.
    pub fn get_entry(&self, index: usize) -> Option<(&[u8], &[u8])> {
        let (key, value) = self.entries.get(index)?.clone();
        Some((&self.keys[key], &self.encoded[value]))
    }

    /// Returns the index of the first entry at or after `key`.
    pub fn find_index(&self, key: &[u8]) -> usize {
        self.entries.partition_point(|(other, _)| &self.keys[other.clone()] < key)
    }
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
