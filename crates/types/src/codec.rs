//! The binary encoding of frames, signed values and stored rows: postcard, wire format 1.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

/// Copying a smaller input costs less than counting references to it.
const MIN_SHARED_BYTES: usize = 512;

thread_local! {
    /// The input of the running [`decode_shared`]. serde has no other way to pass it to a field.
    static SHARED_INPUT: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{byte_count} bytes follow the encoded value")]
    TrailingBytes { byte_count: usize },
}

/// The bytes of `head` followed by those of `tail`, which may share the encoded value's buffer.
#[derive(Debug, Clone, Default)]
pub struct SplitEncoding {
    pub head: Vec<u8>,
    pub tail: Bytes,
}

impl SplitEncoding {
    /// Encodes `value`, whose encoding ends with the bytes of `last_field`, without copying a large one.
    pub fn new(value: &impl Serialize, last_field: &Bytes) -> Self {
        if last_field.len() < MIN_SHARED_BYTES {
            return encode(value).into();
        }
        let mut head = vec![0; compute_encoded_size(value) - last_field.len()];
        postcard::to_io(value, head.as_mut_slice()).expect_err("head is too short for last_field");
        Self { head, tail: last_field.clone() }
    }

    pub fn size_bytes(&self) -> usize {
        self.head.len() + self.tail.len()
    }
}

impl From<Vec<u8>> for SplitEncoding {
    fn from(head: Vec<u8>) -> Self {
        Self { head, tail: Bytes::new() }
    }
}

/// Appends to a vector. Unlike `postcard::to_io`, it pushes a single byte without a copy loop.
struct BoundedBuffer<'a> {
    buffer: &'a mut Vec<u8>,
    max_buffer_length: usize,
}

impl BoundedBuffer<'_> {
    #[inline]
    fn check_length(&self, added_length: usize) -> postcard::Result<()> {
        match self.buffer.len() + added_length <= self.max_buffer_length {
            true => Ok(()),
            false => Err(postcard::Error::SerializeBufferFull),
        }
    }
}

impl postcard::ser_flavors::Flavor for BoundedBuffer<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.buffer.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.buffer.push(*byte),
            _ => self.check_length(bytes.len()).map(|()| self.buffer.extend_from_slice(bytes))?,
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        self.check_length(0)
    }
}

pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(compute_encoded_size(value));
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into(value: &(impl Serialize + ?Sized), buffer: &mut Vec<u8>) {
    assert!(try_encode_into(value, buffer, usize::MAX), "protocol types are serializable");
}

/// As [`encode_into`]. Returns false, possibly after appending only a part, if the encoding exceeds
/// `max_length`.
pub fn try_encode_into(
    value: &(impl Serialize + ?Sized),
    buffer: &mut Vec<u8>,
    max_length: usize,
) -> bool {
    let max_buffer_length = buffer.len().saturating_add(max_length);
    postcard::serialize_with_flavor(value, BoundedBuffer { buffer, max_buffer_length }).is_ok()
}

/// Returns the length of `encode(value)` without allocating.
pub fn compute_encoded_size(value: &(impl Serialize + ?Sized)) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("protocol types are serializable")
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes { byte_count: remainder.len() }),
    }
}

/// Like [`decode`], but a field that uses [`deserialize_shared_bytes`] may be a slice of `bytes`.
pub fn decode_shared<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, DecodeError> {
    if bytes.len() < MIN_SHARED_BYTES {
        return decode(bytes);
    }
    let outer_input = SHARED_INPUT.replace(bytes.clone());
    let result = decode(bytes);
    SHARED_INPUT.set(outer_input);
    result
}

/// Copies a field unless it is most of the input, so that a small field keeps no large buffer alive.
pub fn deserialize_shared_bytes<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Bytes, D::Error> {
    let field = <&[u8]>::deserialize(deserializer)?;
    Ok(SHARED_INPUT.with_borrow(|input| {
        if field.len() > input.len() / 2 && input.as_ptr_range().contains(&field.as_ptr()) {
            input.slice_ref(field)
        } else {
            Bytes::copy_from_slice(field)
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Payload;

    #[test]
    fn split_encoding_has_the_bytes_of_the_whole_one() {
        for length in [0, MIN_SHARED_BYTES - 1, MIN_SHARED_BYTES] {
            let content = (1_u32, Payload::from(vec![7; length]));
            let SplitEncoding { head, tail } = SplitEncoding::new(&content, &content.1.bytes);
            assert_eq!(tail.is_empty(), length < MIN_SHARED_BYTES);
            assert_eq!([&head, &tail[..]].concat(), encode(&content));
        }
    }

    #[test]
    fn only_a_field_that_is_most_of_the_input_shares_its_buffer() {
        let expected = [100, MIN_SHARED_BYTES].map(|length| Payload::from(vec![7; length]));
        let input = Bytes::from(encode(&expected));
        let payloads: [Payload; 2] = decode_shared(&input).unwrap();
        assert_eq!(payloads, expected);
        let is_shared = |payload: Payload| input.as_ptr_range().contains(&payload.bytes.as_ptr());
        assert_eq!(payloads.map(is_shared), [false, true]);
    }
}
