//! A binary payload as a JSON string, with as few passes over its bytes as serde_json allows.

use std::sync::LazyLock;

use base64::Engine;
use base64::engine::Simd;
use base64::engine::general_purpose::PAD;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::value::RawValue;

static ENGINE: LazyLock<Simd> = LazyLock::new(|| Simd::standard(PAD));

pub struct Base64Bytes(pub Bytes);

/// Base64 needs no escapes, and serde_json validates raw JSON faster than it escapes a string.
impl Serialize for Base64Bytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut json = String::with_capacity(self.0.len().div_ceil(3) * 4 + 2);
        json.push('"');
        ENGINE.encode_string(&self.0, &mut json);
        json.push('"');
        RawValue::from_string(json).map_err(ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Base64Bytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(DigitsVisitor)
    }
}

struct DigitsVisitor;

impl de::Visitor<'_> for DigitsVisitor {
    type Value = Base64Bytes;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a base64 string")
    }

    fn visit_str<E: de::Error>(self, digits: &str) -> Result<Base64Bytes, E> {
        let bytes = ENGINE
            .decode(digits)
            .map_err(|error| E::custom(format_args!("payload.base64: {error}")));
        Ok(Base64Bytes(bytes?.into()))
    }
}
