//! Splits a CESR stream in the text domain into events and their signatures.

use std::collections::HashMap;

use crate::body::{Body, parse_body};
use crate::event::{SIZE_RANGE, VERSION_PREFIX};
use crate::signed_event::BASE64_DIGITS;
use crate::{Digest, IndexedSignature, Key, Signature, SignedEvent, Signer, primitive};

/// The characters of a signature that follow its code.
const SIGNATURE_DIGIT_COUNT: usize = 86;
/// The characters of a key or a digest.
const DIGEST_LENGTH: usize = 44;
const NUMBER_LENGTH: usize = 24;
const TIME_LENGTH: usize = 36;
/// Every serialization has its version string within this many bytes of its start.
const MAX_VERSION_OFFSET: usize = 12;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    #[error("the stream ends inside a message")]
    Truncated,
    #[error("expected a KERI 1.0 JSON message, which starts with {VERSION_PREFIX} and its size")]
    InvalidVersionString,
    #[error("the body is not valid JSON: {0}")]
    InvalidJson(String),
    #[error("the body is not compact JSON")]
    NotCompact,
    #[error("the fields are {actual:?}, expected {expected:?}")]
    WrongFields { actual: String, expected: &'static str },
    #[error("field {field} has an invalid value")]
    InvalidField { field: &'static str },
    #[error("an attachment is not valid CESR text")]
    InvalidAttachment,
    #[error("unsupported feature: {0}")]
    Unsupported(String),
}

/// Returns the key events of `stream` up to the first error, each with the witness signatures of the
/// `rct` messages for it. It skips other messages, a byte order mark and whitespace between messages.
pub fn parse_stream(stream: &[u8]) -> impl Iterator<Item = Result<SignedEvent, ParseError>> {
    let mut reader = Reader(stream.strip_prefix("\u{feff}".as_bytes()).unwrap_or(stream));
    let (mut events, mut receipts) = (Vec::new(), HashMap::new());
    while !reader.skip_whitespace().is_empty() && events.last().is_none_or(Result::is_ok) {
        events.extend(reader.read_message(&mut receipts).transpose());
    }
    for signed in events.iter_mut().flatten() {
        if let Some(receipt) = receipts.remove(&signed.event.said) {
            signed.witness_signatures.extend(receipt.witness_signatures);
            signed.receipt_couples = receipt.receipt_couples;
        }
    }
    events.into_iter()
}

#[derive(Default)]
struct Attachments {
    controller_signatures: Vec<IndexedSignature>,
    witness_signatures: Vec<IndexedSignature>,
    receipt_couples: Vec<(Key, Signature)>,
}

/// The unread part of a stream.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Adds the attachments of an `rct` message to `receipts`, under the SAID of their event.
    fn read_message(
        &mut self,
        receipts: &mut HashMap<Digest, Attachments>,
    ) -> Result<Option<SignedEvent>, ParseError> {
        let body = str::from_utf8(self.read_bytes(self.peek_body_size()?)?)
            .map_err(|error| ParseError::InvalidJson(error.to_string()))?;
        let mut attachments = Attachments::default();
        let event = match parse_body(body)? {
            Body::Event(event) => Some(event),
            Body::Receipt(said) => {
                return self.read_attachments(receipts.entry(said).or_default()).map(|()| None);
            }
            Body::Other => None,
        };
        self.read_attachments(&mut attachments)?;
        Ok(event.map(|event| SignedEvent {
            event,
            body: body.to_owned(),
            controller_signatures: attachments.controller_signatures,
            witness_signatures: attachments.witness_signatures,
            // As in keripy, a couple on the event itself does not count towards the witness threshold.
            receipt_couples: Vec::new(),
        }))
    }

    fn peek_body_size(&self) -> Result<usize, ParseError> {
        if !self.0.iter().zip(VERSION_PREFIX.bytes()).all(|(actual, expected)| *actual == expected)
        {
            return Err(self.describe_other_format());
        }
        let size = self.0.get(SIZE_RANGE.start..SIZE_RANGE.end + 2).ok_or(ParseError::Truncated)?;
        size.strip_suffix(b"_\"")
            .and_then(|digits| decode_number(digits, b"0123456789abcdef"))
            .ok_or(ParseError::InvalidVersionString)
    }

    fn describe_other_format(&self) -> ParseError {
        let is_version = |text: &&[u8]| {
            (text.starts_with(b"KERI") || text.starts_with(b"ACDC")) && *text != b"KERI10JSON"
        };
        match self.0.windows("KERI10JSON".len()).take(MAX_VERSION_OFFSET).find(is_version) {
            _ if self.0.starts_with(b"-") => ParseError::Unsupported("CESR 2".to_owned()),
            Some(version) => ParseError::Unsupported(format!("version {}", version.escape_ascii())),
            None => ParseError::InvalidVersionString,
        }
    }

    fn read_attachments(&mut self, attachments: &mut Attachments) -> Result<(), ParseError> {
        while self.skip_whitespace().starts_with(b"-") {
            let quadlet_count = match self.read_bytes(2)? {
                b"-V" => self.read_number(2)?,
                b"-0" if self.read_bytes(1)? == b"V" => self.read_number(5)?,
                code => {
                    self.read_counted_items(code, attachments)?;
                    continue;
                }
            };
            let mut group = Reader(self.read_bytes(quadlet_count * 4)?);
            while !group.0.is_empty() {
                let code = group.read_bytes(2)?;
                group.read_counted_items(code, attachments)?;
            }
        }
        match self.0.first() {
            // The six bits of a counter's `-`, followed by any two.
            Some(0xf8..=0xfb) => Err(ParseError::Unsupported("binary CESR".to_owned())),
            _ => Ok(()),
        }
    }

    /// Reads the count and the items that follow the counter `code`.
    fn read_counted_items(
        &mut self,
        code: &[u8],
        attachments: &mut Attachments,
    ) -> Result<(), ParseError> {
        (0..self.read_number(2)?).try_for_each(|_| self.read_item(code, attachments))
    }

    fn read_item(&mut self, code: &[u8], attachments: &mut Attachments) -> Result<(), ParseError> {
        match code {
            // CESR 2 uses the same codes for groups of further counters.
            _ if self.0.starts_with(b"-") => {
                return Err(ParseError::Unsupported("CESR 2".to_owned()));
            }
            b"-A" => attachments.controller_signatures.push(self.read_signature()?),
            b"-B" => attachments.witness_signatures.push(self.read_signature()?),
            b"-C" => attachments.receipt_couples.push(self.read_receipt_couple()?),
            b"-E" => drop(self.read_bytes(NUMBER_LENGTH + TIME_LENGTH)?),
            // A transferable signer's prefix, perhaps its event, and its signatures. It is no witness.
            b"-D" | b"-F" | b"-H" => {
                self.read_prefix()?;
                self.read_bytes(if code == b"-H" { 0 } else { NUMBER_LENGTH + DIGEST_LENGTH })?;
                let signature_count = match code {
                    b"-D" => 1,
                    _ if self.read_bytes(2)? == b"-A" => self.read_number(2)?,
                    _ => return Err(ParseError::InvalidAttachment),
                };
                (0..signature_count).try_for_each(|_| self.read_signature().map(drop))?;
            }
            _ => return Err(ParseError::Unsupported(format!("counter {}", code.escape_ascii()))),
        }
        Ok(())
    }

    fn read_receipt_couple(&mut self) -> Result<(Key, Signature), ParseError> {
        let key = Key::from_text(self.read_prefix()?);
        let signature = primitive::decode("0B", self.read_text(2 + SIGNATURE_DIGIT_COUNT)?);
        key.zip(signature).ok_or(ParseError::InvalidAttachment)
    }

    /// A code that starts with a digit denotes a longer key or digest.
    fn read_prefix(&mut self) -> Result<&'a str, ParseError> {
        let text = self.read_text(DIGEST_LENGTH)?;
        if text.starts_with(|code: char| code.is_ascii_digit()) {
            return Err(ParseError::Unsupported(format!("prefix {text:?}")));
        }
        Ok(text)
    }

    fn read_text(&mut self, length: usize) -> Result<&'a str, ParseError> {
        str::from_utf8(self.read_bytes(length)?).map_err(|_| ParseError::InvalidAttachment)
    }

    fn read_signature(&mut self) -> Result<IndexedSignature, ParseError> {
        let code_length = if self.0.first().is_some_and(u8::is_ascii_digit) { 2 } else { 1 };
        let code = self.read_bytes(code_length)?;
        let index = self.read_number(code_length)?;
        let prior_next_index = match code {
            b"A" => Some(index),
            b"B" => None,
            b"2A" => Some(self.read_number(2)?),
            b"2B" => self.read_number(2).map(|_| None)?,
            _ => {
                let feature = format!("signature code {}", code.escape_ascii());
                return Err(ParseError::Unsupported(feature));
            }
        };
        let digits = self.read_text(SIGNATURE_DIGIT_COUNT)?;
        let signature =
            primitive::decode("0B", &format!("0B{digits}")).ok_or(ParseError::InvalidAttachment)?;
        Ok(IndexedSignature { signer: Signer { index, prior_next_index }, signature })
    }

    fn read_number(&mut self, digit_count: usize) -> Result<usize, ParseError> {
        decode_number(self.read_bytes(digit_count)?, BASE64_DIGITS)
            .ok_or(ParseError::InvalidAttachment)
    }

    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], ParseError> {
        self.0.split_off(..length).ok_or(ParseError::Truncated)
    }

    fn skip_whitespace(&mut self) -> &'a [u8] {
        self.0 = self.0.trim_ascii_start();
        self.0
    }
}

fn decode_number(digits: &[u8], alphabet: &[u8]) -> Option<usize> {
    digits.iter().try_fold(0, |number, digit| {
        Some(number * alphabet.len() + alphabet.iter().position(|symbol| symbol == digit)?)
    })
}
