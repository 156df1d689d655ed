//! A key encoding whose byte order equals the order of the values.
//!
//! No encoding is a prefix of another of the same type, so tuples are plain concatenations.

use zoweave_protocol::{
    AgentId, Digest, EnvelopeKey, EnvelopeKind, Epoch, HubId, MessageId, Name, OwnerTag, ProcessId,
    PublicKey, SendId, StateVersion, TaskId, Timestamp,
};

pub trait Key: Sized {
    /// Appends the encoding to `buffer`.
    fn encode_key(&self, buffer: &mut Vec<u8>);

    /// Decodes one key from the front of `bytes`, and advances past it.
    fn decode_key(bytes: &mut &[u8]) -> Option<Self>;
}

/// Marks the leading elements of the tuple key `K`.
pub trait KeyPrefix<K>: Key {}

impl<const N: usize> Key for [u8; N] {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        let (array, remainder) = bytes.split_first_chunk()?;
        *bytes = remainder;
        Some(*array)
    }
}

/// Each UTF-8 byte plus one, then a zero. UTF-8 never contains 0xff, so the sum cannot overflow.
impl Key for String {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        buffer.extend(self.bytes().map(|byte| byte + 1));
        buffer.push(0);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        let length = bytes.iter().position(|byte| *byte == 0)?;
        let text = bytes[..length].iter().map(|byte| byte - 1).collect();
        *bytes = &bytes[length + 1..];
        Self::from_utf8(text).ok()
    }
}

/// The ASCII bytes, then a zero.
impl Key for Name {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self.as_bytes());
        buffer.push(0);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        let text = std::ffi::CStr::from_bytes_until_nul(bytes).ok()?.to_str().ok()?;
        *bytes = &bytes[text.len() + 1..];
        text.parse().ok()
    }
}

/// Big-endian, with the sign bit flipped so that negative values come first.
macro_rules! implement_integer_keys {
    ($($name:ty),*) => {$(
        impl Key for $name {
            fn encode_key(&self, buffer: &mut Vec<u8>) {
                (self ^ Self::MIN).to_be_bytes().encode_key(buffer);
            }

            fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
                Some(Self::from_be_bytes(Key::decode_key(bytes)?) ^ Self::MIN)
            }
        }
    )*};
}

implement_integer_keys!(u8, u16, u32, u64, u128, i32, i64);

macro_rules! implement_enum_key {
    ($name:ty { $($value:expr => $tag:literal),* }) => {
        impl Key for $name {
            fn encode_key(&self, buffer: &mut Vec<u8>) {
                buffer.push(*self as u8);
            }

            fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
                match u8::decode_key(bytes)? {
                    $($tag => Some($value),)*
                    _ => None,
                }
            }
        }
    };
}

implement_enum_key!(bool { false => 0, true => 1 });
implement_enum_key!(EnvelopeKind { Self::Message => 0, Self::Receipt => 1, Self::FileRequest => 2, Self::FileResponse => 3, Self::Endorsement => 4, Self::Channel => 5 });

macro_rules! implement_struct_keys {
    ($($name:ident { $($field:tt),* })*) => {$(
        impl Key for $name {
            fn encode_key(&self, buffer: &mut Vec<u8>) {
                $(self.$field.encode_key(buffer);)*
            }

            fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: Key::decode_key(bytes)?),* })
            }
        }
    )*};
}

implement_struct_keys! {
    AgentId { 0 }
    Digest { 0 }
    OwnerTag { 0 }
    HubId { 0 }
    MessageId { 0 }
    ProcessId { 0 }
    PublicKey { 0 }
    SendId { 0 }
    TaskId { 0 }
    Timestamp { 0 }
    EnvelopeKey { sender, recipient, message_id, kind }
    Epoch { move_count, view_number, counter }
    StateVersion { epoch, counter }
}

/// The key of a table with a single row.
impl Key for () {
    fn encode_key(&self, _buffer: &mut Vec<u8>) {}

    fn decode_key(_bytes: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}

macro_rules! implement_tuple_keys {
    ($(($($name:ident $index:tt),*))*) => {$(
        impl<$($name: Key),*> Key for ($($name,)*) {
            fn encode_key(&self, buffer: &mut Vec<u8>) {
                $(self.$index.encode_key(buffer);)*
            }

            fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
                Some(($($name::decode_key(bytes)?,)*))
            }
        }
    )*};
}

implement_tuple_keys! {
    (A 0, B 1)
    (A 0, B 1, C 2)
    (A 0, B 1, C 2, D 3)
    (A 0, B 1, C 2, D 3, E 4)
}

impl<A: Key, B> KeyPrefix<(A, B)> for A {}
impl<A: Key, B, C> KeyPrefix<(A, B, C)> for A {}
impl<A: Key, B, C, D> KeyPrefix<(A, B, C, D)> for A {}
impl<A: Key, B, C, D, E> KeyPrefix<(A, B, C, D, E)> for A {}
impl<A: Key, B: Key, C> KeyPrefix<(A, B, C)> for (A, B) {}
impl<A: Key, B: Key, C, D> KeyPrefix<(A, B, C, D)> for (A, B) {}
impl<A: Key, B: Key, C, D, E> KeyPrefix<(A, B, C, D, E)> for (A, B) {}
impl<A: Key, B: Key, C: Key, D> KeyPrefix<(A, B, C, D)> for (A, B, C) {}
impl<A: Key, B: Key, C: Key, D, E> KeyPrefix<(A, B, C, D, E)> for (A, B, C) {}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_key() -> impl Strategy<Value = (String, i64, bool, u32)> {
        ("[\\x00a\u{10ffff}]{0,3}", -2i64..2, any::<bool>(), any::<u32>())
    }

    fn encode(key: &impl Key) -> Vec<u8> {
        let mut buffer = Vec::new();
        key.encode_key(&mut buffer);
        buffer
    }

    proptest! {
        #[test]
        fn encoding_preserves_order_and_round_trips(left in generate_key(), right in generate_key()) {
            prop_assert_eq!(encode(&left).cmp(&encode(&right)), left.cmp(&right));
            prop_assert_eq!(Key::decode_key(&mut encode(&left).as_slice()), Some(left));
        }
    }
}
