//! Short labels that applications choose: agent names, aliases, consumer ids and queue names.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};

use crate::byte_array::deserialize_text;

/// Long enough for a prefix and a UUID, and short enough to store with each message.
pub const MAX_NAME_LENGTH: usize = 64;

/// A label that is safe in a URL path, a log line and a terminal. Letter case is ignored.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, utoipa::ToSchema)]
#[schema(value_type = String, pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$")]
pub struct Name(Arc<str>);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid name {text:?}: expected 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '.', '_' or '-', starting with a letter or digit"
)]
pub struct NameError {
    text: String,
}

impl Name {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl std::str::FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        let is_valid = text.len() <= MAX_NAME_LENGTH
            && text.starts_with(|character: char| character.is_ascii_alphanumeric())
            && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
        if !is_valid {
            return Err(NameError { text: text.chars().take(2 * MAX_NAME_LENGTH).collect() });
        }
        Ok(Self(match text.bytes().any(|byte| byte.is_ascii_uppercase()) {
            true => text.to_ascii_lowercase().into(),
            false => text.into(),
        }))
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_text(deserializer)
    }
}

impl TryFrom<String> for Name {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        text.parse()
    }
}

impl std::ops::Deref for Name {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl std::borrow::Borrow<str> for Name {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(&self.0)
    }
}

impl std::fmt::Debug for Name {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_letter_case() {
        assert_eq!("Alice".parse::<Name>().unwrap().as_str(), "alice");
    }

    #[test]
    fn rejects_text_that_is_unsafe_in_a_path_or_too_long() {
        assert!("a".repeat(MAX_NAME_LENGTH).parse::<Name>().is_ok());
        for text in ["", "..", "-a", "a/b", "a b", "a\x1b", "é", &"a".repeat(MAX_NAME_LENGTH + 1)]
        {
            assert!(text.parse::<Name>().is_err(), "{text:?}");
        }
    }
}
