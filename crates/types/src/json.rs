//! Encodes JSON, and parses JSON text that a peer wrote.

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor,
};

pub use crate::base64_bytes::{Base64Bytes, encode_json};

/// With the levels of the enclosing response, this stays below the 128 that serde_json accepts.
pub const MAX_JSON_DEPTH: usize = 100;
/// `serde_json::Value` parses the string under this key as JSON, with a new recursion limit. Nested
/// uses of it reach any depth, and overflow the stack.
const RAW_VALUE_KEY: &str = "$serde_json::private::RawValue";

/// As `serde_json::from_str`, but safe for a `T` that contains a `serde_json::Value`.
pub fn parse_untrusted_json<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    validate_json(text)?;
    serde_json::from_str(text)
}

/// Parses `text`, unless [`parse_untrusted_json`] would refuse it or an integer would be rounded.
pub fn parse_exact_json(text: &str) -> serde_json::Result<serde_json::Value> {
    let value = parse_untrusted_json(text)?;
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_separator = |character: char| {
        is_in_string ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        is_in_string || !matches!(character, '0'..='9' | '-' | '+' | '.' | 'e' | 'E')
    };
    let is_rounded = |number: &str| {
        !(number.is_empty() || number.contains(['.', 'e', 'E']))
            && number.parse::<i64>().is_err()
            && number.parse::<u64>().is_err()
    };
    match text.split(is_separator).find(|number| is_rounded(number)) {
        Some(number) => Err(Error::custom(format_args!(
            "the integer {number} exceeds 64 bits; write it as a string"
        ))),
        None => Ok(value),
    }
}

/// Accepts only JSON that common parsers accept: bounded depth, finite numbers, paired surrogates.
pub(crate) fn validate_json(text: &str) -> serde_json::Result<()> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    DepthLimit(MAX_JSON_DEPTH).deserialize(&mut deserializer)?;
    deserializer.end()
}

/// Visits a JSON value without building it, and fails below this many levels of nesting.
#[derive(Clone, Copy)]
struct DepthLimit(usize);

impl DepthLimit {
    fn enter_level<E: Error>(self) -> Result<Self, E> {
        let remaining_levels = self.0.checked_sub(1);
        remaining_levels
            .map(Self)
            .ok_or_else(|| E::custom(format_args!("nesting exceeds {MAX_JSON_DEPTH} levels")))
    }
}

impl<'de> DeserializeSeed<'de> for DepthLimit {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($value:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $value)?) -> Result<(), E> {
            Ok(())
        })*
    };
}

impl<'de> Visitor<'de> for DepthLimit {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a JSON value")
    }

    accept_scalars!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        if text == RAW_VALUE_KEY {
            return Err(E::custom(format_args!("the string {text:?} is reserved")));
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let limit = self.enter_level()?;
        while elements.next_element_seed(limit)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        let limit = self.enter_level()?;
        while entries.next_entry_seed(limit, limit)?.is_some() {}
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn only_integers_beyond_64_bits_are_inexact() {
        let large = "100000000000000000001";
        let exact = format!(
            r#"[18446744073709551615,-9223372036854775808,true,1e20,{large}.5,"\" {large}","\\"]"#
        );
        assert!(parse_exact_json(&exact).is_ok());
        for number in [large, "18446744073709551616", "-9223372036854775809"] {
            assert!(parse_exact_json(&format!("[{exact},{number}]")).is_err(), "{number}");
        }
    }

    #[test]
    fn nesting_within_a_raw_value_is_rejected() {
        let text = json!({ RAW_VALUE_KEY: "[[]]" }).to_string();
        assert_eq!(serde_json::from_str::<Value>(&text).unwrap(), json!([[]]));
        for text in [text.replace('$', "\\u0024"), text] {
            assert!(parse_untrusted_json::<Value>(&text).is_err(), "{text}");
        }
    }
}
