//! Fixed-size values that are raw bytes on the wire and text in JSON, TOML and logs.

use std::fmt::Display;
use std::marker::PhantomData;
use std::str::FromStr;

use serde::de::{Deserializer, Error, Visitor};

use crate::cesr;

/// The text is not a value of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid {type_name}: expected {expected}")]
pub struct ParseError {
    type_name: &'static str,
    expected: String,
}

/// The text form of a fixed-size value.
#[derive(Clone, Copy)]
pub enum TextFormat {
    Hex,
    /// A CESR primitive with this code.
    Cesr(&'static str),
}

impl TextFormat {
    pub fn encode(self, bytes: &[u8]) -> cesr::Text {
        match self {
            Self::Hex => cesr::Text::encode_hex(bytes),
            Self::Cesr(code) => cesr::encode(code, bytes),
        }
    }

    pub fn decode<const N: usize>(
        self,
        type_name: &'static str,
        text: &str,
    ) -> Result<[u8; N], ParseError> {
        let bytes = match self {
            Self::Hex => {
                let mut bytes = [0; N];
                hex::decode_to_slice(text, &mut bytes).ok().map(|()| bytes)
            }
            Self::Cesr(code) => cesr::decode(code, text),
        };
        bytes.ok_or_else(|| ParseError {
            type_name,
            expected: match self {
                Self::Hex => format!("{} hexadecimal digits", N * 2),
                Self::Cesr(code) => {
                    format!("{} base64url characters that start with {code}", N.div_ceil(3) * 4)
                }
            },
        })
    }
}

/// The words have the same order as the bytes.
#[inline]
pub fn iterate_words<const N: usize>(bytes: &[u8; N]) -> impl Iterator<Item = u64> {
    const { assert!(N.is_multiple_of(size_of::<u64>())) };
    bytes.as_chunks().0.iter().map(|word| u64::from_be_bytes(*word))
}

/// Parses a string without copying it first.
pub fn deserialize_text<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserializer.deserialize_str(TextVisitor(PhantomData))
}

struct TextVisitor<T>(PhantomData<T>);

impl<T: FromStr<Err: Display>> Visitor<'_> for TextVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

pub struct ArrayVisitor<const N: usize>;

impl<const N: usize> Visitor<'_> for ArrayVisitor<N> {
    type Value = [u8; N];

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{N} bytes")
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Self::Value, E> {
        bytes.try_into().map_err(|_| E::invalid_length(bytes.len(), &self))
    }
}

/// Defines a newtype over `[u8; $length]` with `Display`, `FromStr` and serde support.
#[macro_export]
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:literal, $format:expr, $description:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, utoipa::ToSchema)]
        #[schema(value_type = String)]
        pub struct $name(pub [u8; $length]);

        impl $name {
            /// The lowest value, for range scans.
            pub const MIN: Self = Self([0; $length]);
            /// The highest value, for range scans.
            pub const MAX: Self = Self([u8::MAX; $length]);
        }

        // The derived implementations would call `memcmp` and hash a length.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                $crate::byte_array::iterate_words(&self.0)
                    .cmp($crate::byte_array::iterate_words(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::hash::Hash for $name {
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                $crate::byte_array::iterate_words(&self.0).for_each(|word| hasher.write_u64(word));
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad($format.encode(&self.0).as_str())
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $format.decode($description, text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.serialize_str($format.encode(&self.0).as_str())
                } else {
                    serializer.serialize_bytes(&self.0)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    $crate::byte_array::deserialize_text(deserializer)
                } else {
                    deserializer.deserialize_bytes($crate::byte_array::ArrayVisitor).map(Self)
                }
            }
        }
    };
}
pub use define_byte_array;
