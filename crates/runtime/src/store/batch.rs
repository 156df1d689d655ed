//! The writes of one step. Each is encoded once, as the redo log stores it.
//!
//! ```text
//! write  key_length:u32 key has_value:u8 [value_length:u32 value]
//! ```

use bytes::{Buf, BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zoweave_protocol::codec::{self, DecodeError};

use super::CommitNumber;
use super::disk::encoding::{decode_bytes, encode_length};

/// A larger value has an allocation of its own, which the batch and the memtable share.
pub(super) const MAX_SMALL_VALUE_BYTES: usize = 512;
/// Fits the writes of one message, so that most steps allocate once.
const INITIAL_CAPACITY: usize = 1000;
/// A batch of this size shows that the next step will probably write too.
const MIN_BUSY_BATCH_BYTES: usize = 16 << 10;
const MAX_RESERVED_BYTES: usize = 1 << 20;

/// Writes that commit atomically and in order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Batch {
    pub commit: CommitNumber,
    write_count: usize,
    /// The encoding, without `large_values`.
    bytes: Vec<u8>,
    /// Each with the offset in `bytes` at which it belongs.
    large_values: Vec<(usize, Bytes)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Write<'a> {
    /// The table number followed by the encoded key.
    pub key: &'a [u8],
    /// `None` deletes the row.
    pub value: Option<EncodedValue<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) enum EncodedValue<'a> {
    Borrowed(&'a [u8]),
    /// Can be kept without a copy.
    Shared(&'a Bytes),
}

impl Batch {
    /// Returns a batch that writes the encoded `rows`.
    pub fn from_rows(commit: CommitNumber, rows: impl IntoIterator<Item = (Bytes, Bytes)>) -> Self {
        let mut batch = Self { commit, ..Self::default() };
        for (key, value) in rows {
            batch.append_key(|buffer| buffer.put_slice(&key), true);
            batch.append_large_value(value);
        }
        batch
    }

    /// Returns the batch, and leaves an empty one. A busy store's then grows without being copied.
    pub(super) fn take(&mut self) -> Self {
        let capacity = match self.bytes.len() {
            ..MIN_BUSY_BATCH_BYTES => 0,
            length => MAX_RESERVED_BYTES.min(2 * length),
        };
        std::mem::replace(self, Self { bytes: Vec::with_capacity(capacity), ..Self::default() })
    }

    pub fn write_count(&self) -> usize {
        self.write_count
    }

    /// Returns its size in the redo log.
    pub(super) fn compute_size(&self) -> usize {
        self.iterate_parts().map(<[u8]>::len).sum()
    }

    /// Iterates over slices whose concatenation is the encoding.
    pub(super) fn iterate_parts(&self) -> impl Iterator<Item = &[u8]> + Clone {
        let starts = std::iter::once(0).chain(self.large_values.iter().map(|(offset, _)| *offset));
        let values = self.large_values.iter().map(|(offset, value)| (*offset, &value[..]));
        (starts.zip(values.chain([(self.bytes.len(), &[][..])])))
            .flat_map(|(start, (end, value))| [&self.bytes[start..end], value])
    }

    pub(super) fn encode(&self) -> Bytes {
        Vec::from_iter(self.iterate_parts()).concat().into()
    }

    /// Adds a write that another batch has encoded.
    pub(super) fn append_encoded_write<'a>(&'a mut self, write: Write<'a>) -> Write<'a> {
        self.append_key(|buffer| buffer.put_slice(write.key), write.value.is_some());
        let Some(value) = write.value else { return write };
        if value.as_slice().len() <= MAX_SMALL_VALUE_BYTES {
            self.append_field(|buffer| buffer.put_slice(value.as_slice()));
            return write;
        }
        self.append_large_value(value.to_bytes());
        let value = self.large_values.last().map(|(_, value)| EncodedValue::Shared(value));
        Write { value, ..write }
    }

    pub(super) fn append_write(
        &mut self,
        encode_key: impl FnOnce(&mut Vec<u8>),
        value: Option<&impl Serialize>,
    ) -> Write<'_> {
        let key_range = self.append_key(encode_key, value.is_some());
        let Some(value) = value else { return Write { key: &self.bytes[key_range], value: None } };
        let (length_offset, mut is_small) = (self.bytes.len(), false);
        let value_range = self.append_field(|buffer| {
            is_small = codec::try_encode_into(value, buffer, MAX_SMALL_VALUE_BYTES);
        });
        let value = if is_small {
            EncodedValue::Borrowed(&self.bytes[value_range])
        } else {
            self.bytes.truncate(length_offset);
            self.append_large_value(codec::encode(value).into());
            EncodedValue::Shared(&self.large_values[self.large_values.len() - 1].1)
        };
        Write { key: &self.bytes[key_range], value: Some(value) }
    }

    fn append_key(
        &mut self,
        encode_key: impl FnOnce(&mut Vec<u8>),
        has_value: bool,
    ) -> std::ops::Range<usize> {
        if self.bytes.is_empty() {
            self.bytes.reserve(INITIAL_CAPACITY);
        }
        self.write_count += 1;
        let range = self.append_field(encode_key);
        self.bytes.push(has_value.into());
        range
    }

    /// Precedes what `encode` appends with its length.
    fn append_field(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> std::ops::Range<usize> {
        self.bytes.put_u32_le(0);
        let start = self.bytes.len();
        encode(&mut self.bytes);
        let length = encode_length(self.bytes.len() - start);
        self.bytes[start - length.len()..start].copy_from_slice(&length);
        start..self.bytes.len()
    }

    fn append_large_value(&mut self, value: Bytes) {
        self.bytes.put_slice(&encode_length(value.len()));
        self.large_values.push((self.bytes.len(), value));
    }
}

impl<'a> Write<'a> {
    /// Decodes one write from the front of `bytes`, and advances past it.
    pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
        let key = decode_bytes(bytes).filter(|key| !key.is_empty())?;
        let value = if bytes.try_get_u8().ok()? == 0 { None } else { Some(decode_bytes(bytes)?) };
        Some(Self { key, value: value.map(EncodedValue::Borrowed) })
    }

    /// Returns its size in the redo log.
    pub fn compute_size(self) -> usize {
        let value_size = self.value.map_or(0, |value| size_of::<u32>() + value.as_slice().len());
        size_of::<u32>() + self.key.len() + size_of::<u8>() + value_size
    }
}

impl<'a> EncodedValue<'a> {
    pub fn as_slice(self) -> &'a [u8] {
        match self {
            Self::Borrowed(bytes) => bytes,
            Self::Shared(bytes) => bytes,
        }
    }

    pub fn to_bytes(self) -> Bytes {
        match self {
            Self::Borrowed(bytes) => Bytes::copy_from_slice(bytes),
            Self::Shared(bytes) => bytes.clone(),
        }
    }

    pub fn decode<V: DeserializeOwned>(self) -> Result<V, DecodeError> {
        match self {
            Self::Borrowed(bytes) => codec::decode(bytes),
            Self::Shared(bytes) => codec::decode_shared(bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_decode_to_the_writes_on_both_sides_of_the_small_value_limit() {
        // The encoding of a value of this size adds 2 bytes.
        let limit = MAX_SMALL_VALUE_BYTES - 2;
        let lengths = [Some(limit + 1), Some(5000), None, Some(0), Some(limit), Some(limit + 1)];
        let values = lengths.map(|length| length.map(|length| Bytes::from(vec![7; length])));
        let (mut batch, mut expected_size) = (Batch::default(), 0);
        for (key, value) in (0..).zip(&values) {
            let write = batch.append_write(|buffer| buffer.push(key), value.as_ref());
            expected_size += write.compute_size();
        }
        assert_eq!((batch.large_values.len(), batch.compute_size()), (3, expected_size));

        let bytes = Vec::from_iter(batch.iterate_parts()).concat();
        let mut remainder = bytes.as_slice();
        for (key, expected) in (0..).zip(values) {
            let write = Write::decode(&mut remainder).unwrap();
            assert_eq!(write.key, [key]);
            assert_eq!(write.value.map(|value| value.decode().unwrap()), expected);
        }
        assert!(remainder.is_empty());
    }
}
