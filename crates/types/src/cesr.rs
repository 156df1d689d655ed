//! The text form of a CESR primitive: a code, followed by the value in base64url.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

/// The padded size of the largest primitive, a signature.
const MAX_PADDED_BYTES: usize = 66;
const MAX_TEXT_BYTES: usize = MAX_PADDED_BYTES / 3 * 4;

/// The text of one primitive, on the stack: an event's serialization has about ten of them.
pub struct Text {
    bytes: [u8; MAX_TEXT_BYTES],
    length: usize,
}

impl Text {
    pub(crate) fn encode_hex(value: &[u8]) -> Self {
        let (mut bytes, length) = ([0; MAX_TEXT_BYTES], 2 * value.len());
        hex::encode_to_slice(value, &mut bytes[..length]).expect("length is that of the digits");
        Self { bytes, length }
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.length]).expect("codes and base64url are ASCII")
    }
}

/// Prepends one zero byte per character of `code`, encodes, and overwrites the start with `code`.
///
/// # Panics
/// If `code` and `value` together are longer than a signature with its code.
pub fn encode(code: &str, value: &[u8]) -> Text {
    let mut padded = [0; MAX_PADDED_BYTES];
    let padded = &mut padded[..code.len() + value.len()];
    padded[code.len()..].copy_from_slice(value);
    let mut bytes = [0; MAX_TEXT_BYTES];
    let length = URL_SAFE_NO_PAD.encode_slice(padded, &mut bytes).expect("the buffer fits");
    bytes[..code.len()].copy_from_slice(code.as_bytes());
    Text { bytes, length }
}

/// Reverses [`encode`]. Returns `None` for another code, another length or nonzero pad bits.
pub fn decode<const N: usize>(code: &str, text: &str) -> Option<[u8; N]> {
    let digits = text.strip_prefix(code)?;
    let (mut padded_text, mut padded) = ([b'A'; MAX_TEXT_BYTES], [0; MAX_PADDED_BYTES]);
    padded_text.get_mut(code.len()..text.len())?.copy_from_slice(digits.as_bytes());
    let length = URL_SAFE_NO_PAD.decode_slice(&padded_text[..text.len()], &mut padded).ok()?;
    let (padding, value) = padded[..length].split_at_checked(code.len())?;
    padding.iter().all(|byte| *byte == 0).then(|| value.try_into().ok())?
}
