//! The fields of a key event, its JSON serialization and its self-addressing identifier (SAID).

use std::fmt::{self, Display, Write};
use std::ops::Range;

use crate::{Digest, Key, Prefix, ValidationError};

/// Every event starts with these bytes, followed by its size in six hexadecimal digits.
pub(crate) const VERSION_PREFIX: &str = r#"{"v":"KERI10JSON"#;

// The fields `v`, `t`, `d` and `i` come first and have fixed lengths, so their offsets are fixed.
pub(crate) const SIZE_RANGE: Range<usize> = 16..22;
const SAID_RANGE: Range<usize> = 40..84;
const PREFIX_RANGE: Range<usize> = 91..135;

/// An `icp`, `rot` or `ixn` event, without its signatures.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Event {
    /// Field `d`.
    pub said: Digest,
    /// Field `i`.
    pub prefix: Prefix,
    /// Field `s`.
    pub sequence_number: u64,
    pub kind: EventKind,
    /// Field `a` as compact JSON. The validator does not interpret it.
    pub seals: String,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum EventKind {
    Inception {
        establishment: Establishment,
        witnesses: Vec<Key>,
        traits: Vec<String>,
    },
    Rotation {
        prior_said: Digest,
        establishment: Establishment,
        removed_witnesses: Vec<Key>,
        added_witnesses: Vec<Key>,
    },
    Interaction {
        prior_said: Digest,
    },
}

/// The fields `kt`, `k`, `nt`, `n` and `bt`, which `icp` and `rot` share.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Establishment {
    pub signing_threshold: u64,
    pub keys: Vec<Key>,
    pub next_threshold: u64,
    pub next_key_digests: Vec<Digest>,
    pub witness_threshold: u64,
}

impl Event {
    /// Returns the compact JSON that controllers and witnesses sign.
    pub fn serialize(&self) -> String {
        let mut body = String::with_capacity(640);
        self.write_fields(&mut body).expect("writing to a String succeeds");
        body.replace_range(SIZE_RANGE, &format!("{:06x}", body.len()));
        body
    }

    /// Sets `said`, and the prefix of a self-addressing inception, from the other fields.
    pub fn assign_said(&mut self) {
        self.said = self.compute_said(&self.serialize());
        if self.is_self_addressing_inception() {
            self.prefix = Prefix::SelfAddressing(self.said);
        }
    }

    /// Checks that `said` is the SAID of `body`, which is this event's serialization.
    pub fn verify_said(&self, body: &str) -> Result<(), ValidationError> {
        let computed = self.compute_said(body);
        if computed != self.said {
            return Err(ValidationError::WrongSaid { said: self.said, computed });
        }
        Ok(())
    }

    /// Field `p`, which an inception lacks.
    pub fn prior_said(&self) -> Option<Digest> {
        match self.kind {
            EventKind::Inception { .. } => None,
            EventKind::Rotation { prior_said, .. } | EventKind::Interaction { prior_said } => {
                Some(prior_said)
            }
        }
    }

    fn is_self_addressing_inception(&self) -> bool {
        self.prior_said().is_none() && matches!(self.prefix, Prefix::SelfAddressing(_))
    }

    fn compute_said(&self, body: &str) -> Digest {
        let mut bytes = body.as_bytes().to_vec();
        let prefix_range = self.is_self_addressing_inception().then_some(PREFIX_RANGE);
        for range in [SAID_RANGE].into_iter().chain(prefix_range) {
            bytes.get_mut(range).unwrap_or_default().fill(b'#');
        }
        Digest::hash_bytes(&bytes)
    }

    fn write_fields(&self, body: &mut String) -> fmt::Result {
        let Self { said, prefix, sequence_number, kind, seals } = self;
        let event_type = match kind {
            EventKind::Inception { .. } => "icp",
            EventKind::Rotation { .. } => "rot",
            EventKind::Interaction { .. } => "ixn",
        };
        write!(body, r#"{VERSION_PREFIX}000000_","t":"{event_type}","d":"{said}","#)?;
        write!(body, r#""i":"{prefix}","s":"{sequence_number:x}","#)?;
        match kind {
            EventKind::Inception { establishment, witnesses, traits } => {
                establishment.write_fields(body)?;
                let traits = serde_json::Value::from(traits.as_slice());
                write!(body, r#""b":{},"c":{traits},"#, JsonList(witnesses))?;
            }
            EventKind::Rotation {
                prior_said,
                establishment,
                removed_witnesses,
                added_witnesses,
            } => {
                write!(body, r#""p":"{prior_said}","#)?;
                establishment.write_fields(body)?;
                write!(body, r#""br":{},"#, JsonList(removed_witnesses))?;
                write!(body, r#""ba":{},"#, JsonList(added_witnesses))?;
            }
            EventKind::Interaction { prior_said } => write!(body, r#""p":"{prior_said}","#)?,
        }
        write!(body, r#""a":{seals}}}"#)
    }
}

impl Establishment {
    fn write_fields(&self, body: &mut String) -> fmt::Result {
        write!(body, r#""kt":"{:x}","k":{},"#, self.signing_threshold, JsonList(&self.keys))?;
        let next_key_digests = JsonList(&self.next_key_digests);
        write!(body, r#""nt":"{:x}","n":{next_key_digests},"#, self.next_threshold)?;
        write!(body, r#""bt":"{:x}","#, self.witness_threshold)
    }
}

/// Displays primitives, which need no escaping, as a JSON array of strings.
struct JsonList<'a, T>(&'a [T]);

impl<T: Display> Display for JsonList<'_, T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("[")?;
        for (index, item) in self.0.iter().enumerate() {
            write!(formatter, r#"{}"{item}""#, if index == 0 { "" } else { "," })?;
        }
        formatter.write_str("]")
    }
}
