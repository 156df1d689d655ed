//! An application's data, and its JSON form: `{"text": …}`, `{"json": …}`, `{"base64": …}` or
//! `{"file": …}`.
//!
//! The format is only the sender's claim. A payload whose bytes do not match it is shown as
//! `base64`, so that a peer cannot break, or inject fields into, the response that carries it.

use std::borrow::Cow;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

use crate::base64_bytes::Base64Bytes;
use crate::codec::deserialize_shared_bytes;
use crate::file::FileInfo;
use crate::json::{parse_untrusted_json, validate_json};

/// The limit of RFC 6838 for a type and a subtype.
pub const MAX_CONTENT_TYPE_LENGTH: usize = 255;

/// A JSON payload keeps its exact text, so serde cannot deserialize one inside a flattened field or
/// an internally tagged enum.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Payload {
    pub format: PayloadFormat,
    /// A media type for the recipient's application. Nodes do not interpret it.
    pub content_type: Option<String>,
    pub bytes: Bytes,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PayloadFormat {
    #[default]
    Text,
    Json,
    Binary,
    /// The bytes are a [`FileInfo`], and the node has the content.
    File,
}

impl Payload {
    pub fn from_text(text: impl Into<String>) -> Self {
        Self { format: PayloadFormat::Text, content_type: None, bytes: text.into().into() }
    }

    pub fn from_bytes(bytes: impl Into<Bytes>) -> Self {
        Self { format: PayloadFormat::Binary, content_type: None, bytes: bytes.into() }
    }

    pub fn from_json(value: &(impl Serialize + ?Sized)) -> serde_json::Result<Self> {
        let text = serde_json::to_string(value)?;
        validate_json(&text)?;
        Ok(Self { format: PayloadFormat::Json, content_type: None, bytes: text.into() })
    }

    pub fn from_file(file: &FileInfo) -> Self {
        Self {
            format: PayloadFormat::File,
            content_type: None,
            bytes: file.encode_with_content(&[]),
        }
    }

    /// Returns the file that the payload stands for, if it does.
    pub fn to_file(&self) -> Option<FileInfo> {
        let bytes = (self.format == PayloadFormat::File).then_some(&self.bytes)?;
        FileInfo::decode_with_content(bytes).map(|(file, _)| file)
    }

    /// Returns the bytes if they are UTF-8, in any format but that of a file.
    pub fn as_text(&self) -> Option<&str> {
        str::from_utf8(&self.bytes).ok().filter(|_| self.format != PayloadFormat::File)
    }

    pub fn parse_json<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        parse_untrusted_json(str::from_utf8(&self.bytes).map_err(serde_json::Error::custom)?)
    }

    fn to_json_form(&self) -> JsonForm<'_> {
        let (text, json) = match self.format {
            PayloadFormat::Text => (self.as_text(), None),
            PayloadFormat::Json => {
                let text = self.as_text().filter(|text| validate_json(text).is_ok());
                (None, text.and_then(|text| serde_json::from_str::<&RawValue>(text).ok()))
            }
            PayloadFormat::Binary | PayloadFormat::File => (None, None),
        };
        let file = self.to_file();
        JsonForm {
            base64: (text.is_none() && json.is_none() && file.is_none())
                .then(|| Base64Bytes(self.bytes.clone())),
            file,
            text: text.map(Cow::Borrowed),
            json: json.map(Cow::Borrowed),
            content_type: self.content_type.as_deref().map(Cow::Borrowed),
        }
    }
}

impl From<&str> for Payload {
    fn from(text: &str) -> Self {
        Self::from_text(text)
    }
}

impl From<String> for Payload {
    fn from(text: String) -> Self {
        Self::from_text(text)
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Self::from_bytes(bytes)
    }
}

/// Exactly one of `text`, `json`, `base64` and `file`.
#[derive(Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields, expecting = "an object with text, json, base64 or file")]
struct JsonForm<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<Cow<'a, str>>,
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_including_null"
    )]
    #[schema(value_type = Option<Value>)]
    json: Option<Cow<'a, RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    base64: Option<Base64Bytes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    file: Option<FileInfo>,
    #[serde(skip_serializing_if = "Option::is_none")]
    content_type: Option<Cow<'a, str>>,
}

fn deserialize_including_null<'de, 'a, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Cow<'a, RawValue>>, D::Error> {
    Cow::deserialize(deserializer).map(Some)
}

impl JsonForm<'_> {
    fn into_payload(self) -> Result<Payload, String> {
        let (format, bytes) = match (self.text, self.json, self.base64, self.file) {
            (Some(text), None, None, None) => (PayloadFormat::Text, text.into_owned().into()),
            (None, Some(json), None, None) => {
                validate_json(json.get()).map_err(|error| format!("payload.json: {error}"))?;
                (PayloadFormat::Json, Box::<str>::from(json.into_owned()).into_string().into())
            }
            (None, None, Some(Base64Bytes(bytes)), None) => (PayloadFormat::Binary, bytes),
            (None, None, None, Some(file)) => {
                file.validate().map_err(|error| format!("payload.file: {error}"))?;
                (PayloadFormat::File, file.encode_with_content(&[]))
            }
            _ => return Err("payload must have exactly one of text, json, base64 and file".into()),
        };
        if self.content_type.as_ref().is_some_and(|text| text.len() > MAX_CONTENT_TYPE_LENGTH) {
            return Err(format!("payload.content_type exceeds {MAX_CONTENT_TYPE_LENGTH} bytes"));
        }
        Ok(Payload { format, content_type: self.content_type.map(Cow::into_owned), bytes })
    }
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.to_json_form().serialize(serializer)
        } else {
            (self.format, &self.content_type, &self.bytes).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            JsonForm::deserialize(deserializer)?.into_payload().map_err(Error::custom)
        } else {
            #[derive(Deserialize)]
            struct SharedBytes(#[serde(deserialize_with = "deserialize_shared_bytes")] Bytes);
            let (format, content_type, SharedBytes(bytes)) =
                Deserialize::deserialize(deserializer)?;
            Ok(Self { format, content_type, bytes })
        }
    }
}

impl utoipa::PartialSchema for Payload {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        JsonForm::schema()
    }
}

impl utoipa::ToSchema for Payload {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use crate::json::MAX_JSON_DEPTH;

    fn build_nested_array(depth: usize) -> String {
        "[".repeat(depth) + &"]".repeat(depth)
    }

    #[test]
    fn json_form_survives_the_binary_encoding() {
        for expected in [
            r#"{"text":"a\nb"}"#,
            r#"{"json":null}"#,
            r#"{"json":{"large":123456789012345678901234567890}}"#,
            r#"{"base64":"AP8=","content_type":"image/png"}"#,
            &format!(r#"{{"json":{}}}"#, build_nested_array(MAX_JSON_DEPTH)),
            &format!(r#"{{"file":{{"name":"a","size_bytes":1,"sha256":"{}"}}}}"#, "0f".repeat(32)),
        ] {
            let payload: Payload = serde_json::from_str(expected).unwrap();
            let decoded: Payload = codec::decode(&codec::encode(&payload)).unwrap();
            assert_eq!(serde_json::to_string(&decoded).unwrap(), expected);
        }
    }

    #[test]
    fn rejects_ambiguous_or_malformed_json_form() {
        for text in [
            "{}",
            r#"{"text":"a","json":1}"#,
            r#"{"base64":"*"}"#,
            r#"{"txt":"a"}"#,
            &format!(r#"{{"json":{}}}"#, build_nested_array(MAX_JSON_DEPTH + 1)),
        ] {
            assert!(serde_json::from_str::<Payload>(text).is_err(), "{text}");
        }
    }

    #[test]
    fn shows_mislabelled_bytes_as_base64() {
        for (format, bytes) in [
            (PayloadFormat::Text, b"\xff".to_vec()),
            (PayloadFormat::File, codec::encode(&("../a", 1u64, crate::FileDigest::MIN))),
            (PayloadFormat::Json, br#"1,"sender":"forged""#.to_vec()),
            (PayloadFormat::Json, br#""\ud800""#.to_vec()),
            (PayloadFormat::Json, "9".repeat(5000).into_bytes()),
            (PayloadFormat::Json, build_nested_array(100_000).into_bytes()),
        ] {
            let payload = Payload { format, content_type: None, bytes: bytes.clone().into() };
            let text = serde_json::to_string(&payload).unwrap();
            assert_eq!(serde_json::from_str::<Payload>(&text).unwrap(), Payload::from_bytes(bytes));
        }
    }
}
