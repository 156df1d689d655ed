//! Splits a CESR stream in the text domain into events and their signatures.

use crate::body::parse_body;
use crate::event::{SIZE_RANGE, VERSION_PREFIX};
use crate::signed_event::BASE64_DIGITS;
use crate::{IndexedSignature, SignedEvent, Signer, primitive};

/// The characters of a signature that follow its code.
const SIGNATURE_DIGIT_COUNT: usize = 86;
/// The characters of a `-C` couple: a non-transferable key and a signature.
const RECEIPT_COUPLE_LENGTH: usize = 44 + 88;
/// The characters of an `-E` couple: a first-seen number and a time.
const FIRST_SEEN_COUPLE_LENGTH: usize = 24 + 36;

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

/// Returns the key events of `stream`, up to the first error. It skips `rct` and `rpy` messages,
/// a byte order mark and whitespace between messages.
pub fn parse_stream(stream: &[u8]) -> impl Iterator<Item = Result<SignedEvent, ParseError>> {
    let mut reader = Reader(stream.strip_prefix("\u{feff}".as_bytes()).unwrap_or(stream));
    std::iter::from_fn(move || {
        reader.skip_whitespace();
        (!reader.0.is_empty()).then(|| reader.read_message().inspect_err(|_| reader.0 = &[]))
    })
    .filter_map(Result::transpose)
}

#[derive(Default)]
struct Attachments {
    controller_signatures: Vec<IndexedSignature>,
    witness_signatures: Vec<IndexedSignature>,
}

/// The unread part of a stream.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_message(&mut self) -> Result<Option<SignedEvent>, ParseError> {
        let body = str::from_utf8(self.read_bytes(self.peek_body_size()?)?)
            .map_err(|error| ParseError::InvalidJson(error.to_string()))?;
        let event = parse_body(body)?;
        let mut attachments = Attachments::default();
        while self.skip_whitespace().starts_with(b"-") {
            let quadlet_count = match self.read_bytes(2)? {
                b"-V" => self.read_number(2)?,
                b"-0" if self.read_bytes(1)? == b"V" => self.read_number(5)?,
                code => {
                    self.read_counted_items(code, &mut attachments)?;
                    continue;
                }
            };
            let mut group = Reader(self.read_bytes(quadlet_count * 4)?);
            while !group.0.is_empty() {
                let code = group.read_bytes(2)?;
                group.read_counted_items(code, &mut attachments)?;
            }
        }
        let Attachments { controller_signatures, witness_signatures } = attachments;
        let body = body.to_owned();
        Ok(event.map(|event| SignedEvent {
            event,
            body,
            controller_signatures,
            witness_signatures,
        }))
    }

    fn peek_body_size(&self) -> Result<usize, ParseError> {
        if !self.0.iter().zip(VERSION_PREFIX.bytes()).all(|(actual, expected)| *actual == expected)
        {
            return Err(ParseError::InvalidVersionString);
        }
        let size = self.0.get(SIZE_RANGE.start..SIZE_RANGE.end + 2).ok_or(ParseError::Truncated)?;
        size.strip_suffix(b"_\"")
            .and_then(|digits| decode_number(digits, b"0123456789abcdef"))
            .ok_or(ParseError::InvalidVersionString)
    }

    /// Reads the count and the items that follow the counter `code`.
    fn read_counted_items(
        &mut self,
        code: &[u8],
        attachments: &mut Attachments,
    ) -> Result<(), ParseError> {
        let count = self.read_number(2)?;
        let signatures = match code {
            b"-A" => &mut attachments.controller_signatures,
            b"-B" => &mut attachments.witness_signatures,
            // As in keripy, a receipt couple does not count towards the witness threshold.
            b"-C" => return self.read_bytes(count * RECEIPT_COUPLE_LENGTH).map(drop),
            b"-E" => return self.read_bytes(count * FIRST_SEEN_COUPLE_LENGTH).map(drop),
            _ => return Err(ParseError::Unsupported(format!("counter {}", code.escape_ascii()))),
        };
        (0..count).try_for_each(|_| self.read_signature().map(|item| signatures.push(item)))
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
        let digits = String::from_utf8_lossy(self.read_bytes(SIGNATURE_DIGIT_COUNT)?);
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
