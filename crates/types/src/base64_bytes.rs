//! A binary payload as a JSON string, with as few passes over its bytes as serde_json allows.

use std::cell::{Cell, RefCell};
use std::io::{self, Write};
use std::sync::LazyLock;

use base64::Engine;
use base64::engine::Simd;
use base64::engine::general_purpose::PAD;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::value::RawValue;

static ENGINE: LazyLock<Simd> = LazyLock::new(|| Simd::standard(PAD));

/// The output for this much input is still in the cache after it was zeroed. A multiple of 3.
const CHUNK_BYTES: usize = 3 << 13;
/// Capacity for the fields after a payload, which would otherwise double a large buffer.
const SPARE_CAPACITY_BYTES: usize = 4096;

thread_local! {
    /// Whether [`encode_json`] runs. serde has no other way to tell a field about its serializer.
    static HAS_BASE64_FORMATTER: Cell<bool> = const { Cell::new(false) };
}

pub struct Base64Bytes(pub Bytes);

/// As `serde_json::to_vec`, but encodes each binary payload directly into the result.
pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    let buffer = RefCell::new(Vec::with_capacity(128));
    let mut serializer = serde_json::Serializer::with_formatter(Output(&buffer), Output(&buffer));
    HAS_BASE64_FORMATTER.set(true);
    let result = value.serialize(&mut serializer);
    HAS_BASE64_FORMATTER.set(false);
    result.expect("API types are serializable");
    buffer.into_inner()
}

/// Both the writer and the formatter, since a formatter cannot reserve space in a generic writer.
struct Output<'a>(&'a RefCell<Vec<u8>>);

impl Write for Output<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl serde_json::ser::Formatter for Output<'_> {
    fn write_byte_array<W: ?Sized + Write>(&mut self, _: &mut W, bytes: &[u8]) -> io::Result<()> {
        let mut buffer = self.0.borrow_mut();
        buffer.reserve(count_digits(bytes) + SPARE_CAPACITY_BYTES);
        buffer.push(b'"');
        for chunk in bytes.chunks(CHUNK_BYTES) {
            let start = buffer.len();
            buffer.resize(start + count_digits(chunk), 0);
            ENGINE.encode_slice(chunk, &mut buffer[start..]).map_err(io::Error::other)?;
        }
        buffer.push(b'"');
        Ok(())
    }
}

fn count_digits(bytes: &[u8]) -> usize {
    bytes.len().div_ceil(3) * 4
}

impl Serialize for Base64Bytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if HAS_BASE64_FORMATTER.get() {
            return serializer.serialize_bytes(&self.0);
        }
        // Base64 needs no escapes, and serde_json validates raw JSON faster than it escapes a string.
        let mut json = String::with_capacity(count_digits(&self.0) + 2);
        json.push('"');
        ENGINE.encode_string(&self.0, &mut json);
        json.push('"');
        RawValue::from_string(json).map_err(ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Base64Bytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Decoding rejects whatever the checks for UTF-8 and control characters would.
        deserializer.deserialize_bytes(DigitsVisitor)
    }
}

struct DigitsVisitor;

impl de::Visitor<'_> for DigitsVisitor {
    type Value = Base64Bytes;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a base64 string")
    }

    fn visit_str<E: de::Error>(self, digits: &str) -> Result<Base64Bytes, E> {
        self.visit_bytes(digits.as_bytes())
    }

    fn visit_bytes<E: de::Error>(self, digits: &[u8]) -> Result<Base64Bytes, E> {
        let bytes = ENGINE
            .decode(digits)
            .map_err(|error| E::custom(format_args!("payload.base64: {error}")));
        Ok(Base64Bytes(bytes?.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_encoding_equals_that_of_serde_json() {
        for length in [0, 1, CHUNK_BYTES, 2 * CHUNK_BYTES + 1] {
            let value = (Base64Bytes((0..length).map(|index| index as u8).collect()), "a\"b");
            assert_eq!(encode_json(&value), serde_json::to_vec(&value).unwrap());
        }
    }
}
