//! The length prefixes and checksums of log records and the manifest. Integers are little-endian.

use bytes::{Buf, BufMut};

/// Appends the 32-bit length that must precede `bytes`.
pub fn encode_length(bytes: &[u8], buffer: &mut Vec<u8>) {
    buffer.put_u32_le(bytes.len().try_into().expect("a key or value is below 4 GiB"));
}

pub fn decode_bytes<'a>(buffer: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = buffer.try_get_u32_le().ok()? as usize;
    buffer.split_off(..length)
}

pub fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes
}

/// Returns `None` unless `bytes` ends with the CRC-32 of the rest.
pub fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(body)
}
