//! The length prefixes and checksums of log records and the manifest. Integers are little-endian.

use bytes::{Buf, BufMut};

/// Returns the prefix of a field of `length` bytes.
pub fn encode_length(length: usize) -> [u8; 4] {
    u32::try_from(length).expect("a key or value is below 4 GiB").to_le_bytes()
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
