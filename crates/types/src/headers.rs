//! Small strings that travel with a payload, such as `traceparent`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The total length of one message's names and values, as common HTTP servers allow it.
pub const MAX_HEADER_BYTES: usize = 8 << 10;

/// Each name is a lowercase HTTP token, and no value has a control character, so a header can be
/// copied into an HTTP request or a log line.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct Headers(BTreeMap<String, String>);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    #[error("headers have at least {0} bytes, which exceeds the limit of {MAX_HEADER_BYTES}")]
    TooLarge(usize),
    #[error("header name {0:?} is not an HTTP token")]
    InvalidName(String),
    #[error("the value of header {0} has a control character")]
    InvalidValue(String),
    #[error("header {0} occurs twice; letter case is ignored")]
    Duplicate(String),
}

/// Checks each header as it is added, so that oversized input allocates little.
#[derive(Default)]
struct HeadersBuilder {
    headers: Headers,
    size_bytes: usize,
}

impl Headers {
    pub fn new(pairs: impl IntoIterator<Item = (String, String)>) -> Result<Self, HeaderError> {
        let mut builder = HeadersBuilder::default();
        pairs.into_iter().try_for_each(|(name, value)| builder.add_header(name, value))?;
        Ok(builder.headers)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|(name, value)| name.len() + value.len()).sum()
    }
}

impl std::ops::Deref for Headers {
    type Target = BTreeMap<String, String>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl HeadersBuilder {
    fn add_header(&mut self, mut name: String, value: String) -> Result<(), HeaderError> {
        self.size_bytes += name.len() + value.len();
        if self.size_bytes > MAX_HEADER_BYTES {
            return Err(HeaderError::TooLarge(self.size_bytes));
        }
        let is_token_byte =
            |byte: u8| byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(&byte);
        if name.is_empty() || !name.bytes().all(is_token_byte) {
            return Err(HeaderError::InvalidName(name));
        }
        name.make_ascii_lowercase();
        if value.chars().any(char::is_control) {
            return Err(HeaderError::InvalidValue(name));
        }
        if self.headers.contains_key(&name) {
            return Err(HeaderError::Duplicate(name));
        }
        self.headers.0.insert(name, value);
        Ok(())
    }
}

impl<'de> serde::de::Visitor<'de> for HeadersBuilder {
    type Value = Headers;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an object whose values are strings")
    }

    fn visit_map<A: serde::de::MapAccess<'de>>(mut self, mut map: A) -> Result<Headers, A::Error> {
        while let Some((name, value)) = map.next_entry()? {
            self.add_header(name, value).map_err(serde::de::Error::custom)?;
        }
        Ok(self.headers)
    }
}

impl<'de> Deserialize<'de> for Headers {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(HeadersBuilder::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_lowercased_up_to_the_size_limit() {
        let value = "v".repeat(MAX_HEADER_BYTES - 2);
        let headers: Headers = serde_json::from_str(&format!(r#"{{"Id":"{value}"}}"#)).unwrap();
        assert_eq!(headers.get("id"), Some(&value));
    }

    #[test]
    fn invalid_headers_get_an_error_that_names_the_cause() {
        for (text, expected) in [
            (r#"{"":"v"}"#, "not an HTTP token"),
            (r#"{"a b":"v"}"#, "not an HTTP token"),
            (r#"{"a":"v\r\nb: w"}"#, "control character"),
            (r#"{"a":"v","A":"w"}"#, "occurs twice"),
            (r#"{"a":1}"#, "expected a string"),
            (&format!(r#"{{"a":"{}"}}"#, "v".repeat(MAX_HEADER_BYTES)), "8193 bytes"),
        ] {
            let error = serde_json::from_str::<Headers>(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
