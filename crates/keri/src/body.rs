//! Parses the JSON body of a message, as strictly as keripy does.

use serde_json::{Map, Value};

use crate::{Digest, Establishment, Event, EventKind, Key, ParseError, Prefix};

#[allow(clippy::large_enum_variant, reason = "most messages are events")]
pub(crate) enum Body {
    Event(Event),
    /// Its attachments sign the event with this SAID.
    Receipt(Digest),
    /// A message that has no effect on key state.
    Other,
}

pub(crate) fn parse_body(body: &str) -> Result<Body, ParseError> {
    let fields: Map<String, Value> =
        serde_json::from_str(body).map_err(|error| ParseError::InvalidJson(error.to_string()))?;
    let compact_body = serde_json::to_string(&fields).expect("parsed JSON is serializable");
    if !remove_number_characters(body).eq(remove_number_characters(&compact_body)) {
        return Err(ParseError::NotCompact);
    }
    let fields = Fields(fields);
    let kind = match fields.parse_value("t", Value::as_str)? {
        "icp" => {
            fields.check_order("v t d i s kt k nt n bt b c a")?;
            EventKind::Inception {
                establishment: fields.parse_establishment()?,
                witnesses: fields.parse_list("b", Key::from_text)?,
                traits: fields.parse_list("c", |name| Some(name.to_owned()))?,
            }
        }
        "rot" => {
            fields.check_order("v t d i s p kt k nt n bt br ba a")?;
            EventKind::Rotation {
                prior_said: fields.parse_primitive("p", Digest::from_text)?,
                establishment: fields.parse_establishment()?,
                removed_witnesses: fields.parse_list("br", Key::from_text)?,
                added_witnesses: fields.parse_list("ba", Key::from_text)?,
            }
        }
        "ixn" => {
            fields.check_order("v t d i s p a")?;
            EventKind::Interaction { prior_said: fields.parse_primitive("p", Digest::from_text)? }
        }
        "rct" => return fields.parse_primitive("d", Digest::from_text).map(Body::Receipt),
        "rpy" | "qry" | "exn" => return Ok(Body::Other),
        "dip" | "drt" => return Err(ParseError::Unsupported("delegation".to_owned())),
        other => return Err(ParseError::Unsupported(format!("message type {other:?}"))),
    };
    let seals = fields.parse_value("a", |value| value.is_array().then(|| value.to_string()))?;
    Ok(Body::Event(Event {
        said: fields.parse_primitive("d", Digest::from_text)?,
        prefix: fields.parse_primitive("i", Prefix::from_text)?,
        sequence_number: fields.parse_number("s")?,
        kind,
        seals,
    }))
}

/// JSON libraries spell floating-point and very large numbers differently, so the comparison with
/// the compact form ignores the characters of numbers. Whitespace, needless escapes and repeated
/// keys all involve other characters.
fn remove_number_characters(json: &str) -> impl Iterator<Item = u8> {
    json.bytes().filter(|byte| !matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-'))
}

struct Fields(Map<String, Value>);

impl Fields {
    fn check_order(&self, expected: &'static str) -> Result<(), ParseError> {
        if !self.0.keys().eq(expected.split(' ')) {
            let actual = self.0.keys().cloned().collect::<Vec<_>>().join(" ");
            return Err(ParseError::WrongFields { actual, expected });
        }
        Ok(())
    }

    fn parse_establishment(&self) -> Result<Establishment, ParseError> {
        if ["kt", "nt"].iter().any(|field| self.0.get(*field).is_some_and(Value::is_array)) {
            return Err(ParseError::Unsupported("weighted threshold".to_owned()));
        }
        Ok(Establishment {
            signing_threshold: self.parse_number("kt")?,
            keys: self.parse_list("k", Key::from_text)?,
            next_threshold: self.parse_number("nt")?,
            next_key_digests: self.parse_list("n", Digest::from_text)?,
            witness_threshold: self.parse_number("bt")?,
        })
    }

    /// Accepts a JSON integer too, which keripy writes on request.
    fn parse_number(&self, field: &'static str) -> Result<u64, ParseError> {
        self.parse_value(field, |value| {
            value.as_u64().or_else(|| u64::from_str_radix(value.as_str()?, 16).ok())
        })
    }

    fn parse_primitive<T>(
        &self,
        field: &'static str,
        decode: fn(&str) -> Option<T>,
    ) -> Result<T, ParseError> {
        decode_primitive(field, self.parse_value(field, Some)?, decode)
    }

    fn parse_list<T>(
        &self,
        field: &'static str,
        decode: fn(&str) -> Option<T>,
    ) -> Result<Vec<T>, ParseError> {
        let values = self.parse_value(field, Value::as_array)?;
        values.iter().map(|value| decode_primitive(field, value, decode)).collect()
    }

    fn parse_value<'a, T>(
        &'a self,
        field: &'static str,
        convert: impl FnOnce(&'a Value) -> Option<T>,
    ) -> Result<T, ParseError> {
        self.0.get(field).and_then(convert).ok_or(ParseError::InvalidField { field })
    }
}

fn decode_primitive<T>(
    field: &'static str,
    value: &Value,
    decode: fn(&str) -> Option<T>,
) -> Result<T, ParseError> {
    let text = value.as_str().ok_or(ParseError::InvalidField { field })?;
    decode(text).ok_or_else(|| match text.chars().next() {
        Some(code) if code.is_ascii_alphanumeric() && !matches!(code, 'B' | 'D' | 'E') => {
            ParseError::Unsupported(format!("primitive {text:?} in field {field}"))
        }
        _ => ParseError::InvalidField { field },
    })
}
