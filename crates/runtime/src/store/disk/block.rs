//! A block holds every row of one key range, under one checksum.
//!
//! The blocks' ranges partition the key space. A valid block whose range contains a key therefore
//! proves that key's value or its absence, even if the index that led to the block is damaged.

use bytes::{Buf, BufMut, Bytes};

use super::encoding::{append_checksum, decode_bytes, encode_bytes, strip_checksum};

/// Leaves room for the range and SQLite's cell header in a 4 KiB page.
const MAX_BLOCK_BYTES: usize = 3700;
/// A smaller block is merged with its successor.
pub const MIN_BLOCK_BYTES: usize = MAX_BLOCK_BYTES / 8;
/// Larger values are stored apart, so that a write to a neighbouring key does not copy them.
pub const MAX_INLINE_VALUE_BYTES: usize = 1700;

const INLINE_TAG: u8 = 0;
const EXTERNAL_TAG: u8 = 1;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    pub start: Bytes,
    /// The first key after the range, which is the next block's `start`.
    pub end: Bytes,
    /// Sorted by key.
    pub entries: Vec<Entry>,
}

pub type Entry = (Bytes, Value);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Value {
    Inline(Bytes),
    External { id: i64, checksum: u32 },
}

impl Block {
    /// Every key is below it, since table number 255 is reserved.
    pub const END_OF_KEYS: &[u8] = &[u8::MAX];

    /// Returns the only block of an empty store.
    pub fn new_initial() -> Self {
        Self { start: Bytes::new(), end: Self::END_OF_KEYS.into(), entries: Vec::new() }
    }

    pub fn compute_size(&self) -> usize {
        self.entries.iter().map(compute_entry_size).sum()
    }

    /// Splits the range into blocks of about equal size. It returns at least one.
    pub fn split(self) -> Vec<Self> {
        let total_size = self.compute_size();
        let target_size = total_size.div_ceil(total_size.div_ceil(MAX_BLOCK_BYTES).max(1));
        let mut blocks = Vec::new();
        let (mut start, mut entries, mut size) = (self.start, Vec::new(), 0);
        for entry in self.entries {
            let entry_size = compute_entry_size(&entry);
            if size >= target_size || (size > 0 && size + entry_size > MAX_BLOCK_BYTES) {
                blocks.push(Self { start, end: entry.0.clone(), entries });
                (start, entries, size) = (entry.0.clone(), Vec::new(), 0);
            }
            size += entry_size;
            entries.push(entry);
        }
        blocks.push(Self { start, end: self.end, entries });
        blocks
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(MAX_BLOCK_BYTES.next_power_of_two());
        encode_bytes(&self.start, &mut buffer);
        encode_bytes(&self.end, &mut buffer);
        for (key, value) in &self.entries {
            encode_bytes(key, &mut buffer);
            match value {
                Value::Inline(bytes) => {
                    buffer.put_u8(INLINE_TAG);
                    encode_bytes(bytes, &mut buffer);
                }
                Value::External { id, checksum } => {
                    buffer.put_u8(EXTERNAL_TAG);
                    buffer.put_i64_le(*id);
                    buffer.put_u32_le(*checksum);
                }
            }
        }
        append_checksum(buffer)
    }

    /// Decodes the entries whose keys pass `filter`. It returns `None` unless the block is intact.
    pub fn decode(bytes: &[u8], filter: impl Fn(&[u8]) -> bool) -> Option<Self> {
        let shared = Bytes::copy_from_slice(strip_checksum(bytes)?);
        let body = &mut shared.as_ref();
        let (start, end) = (decode_bytes(body)?, decode_bytes(body)?);
        let mut entries = Vec::new();
        while body.has_remaining() {
            let key = decode_bytes(body)?;
            let value = match body.try_get_u8().ok()? {
                INLINE_TAG => {
                    let value = decode_bytes(body)?;
                    filter(key).then(|| Value::Inline(shared.slice_ref(value)))
                }
                EXTERNAL_TAG => {
                    let (id, checksum) = (body.try_get_i64_le().ok()?, body.try_get_u32_le().ok()?);
                    filter(key).then_some(Value::External { id, checksum })
                }
                _ => return None,
            };
            entries.extend(value.map(|value| (shared.slice_ref(key), value)));
        }
        Some(Self { start: shared.slice_ref(start), end: shared.slice_ref(end), entries })
    }
}

fn compute_entry_size((key, value): &Entry) -> usize {
    let value_size = match value {
        Value::Inline(bytes) => size_of::<u32>() + bytes.len(),
        Value::External { .. } => size_of::<i64>() + size_of::<u32>(),
    };
    size_of::<u32>() + key.len() + size_of::<u8>() + value_size
}
