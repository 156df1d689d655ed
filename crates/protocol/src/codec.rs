//! The binary encoding of frames, signed values and stored rows: postcard, wire format 1.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{byte_count} bytes follow the encoded value")]
    TrailingBytes { byte_count: usize },
}

pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(compute_encoded_size(value));
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into(value: &(impl Serialize + ?Sized), buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("protocol types are serializable");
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
