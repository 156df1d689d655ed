//! Payloads: a header that names the message and its sender, followed by new random bytes.

use rand::{Rng, SeedableRng};
use zoweave_protocol::Payload;

use crate::plan::MessageNumber;
use crate::plan::random::PlanRng;

/// Smaller sizes in a scenario are raised to this.
const HEADER_BYTES: usize = 12;

/// A retry gets the same bytes, since they derive from `seed` and `message`.
pub fn build_payload(
    seed: u64,
    message: MessageNumber,
    sender_instance: u32,
    size_bytes: usize,
) -> Payload {
    let mut bytes = vec![0; size_bytes.max(HEADER_BYTES)];
    bytes[..8].copy_from_slice(&message.0.to_le_bytes());
    bytes[8..HEADER_BYTES].copy_from_slice(&sender_instance.to_le_bytes());
    PlanRng::seed_from_u64(seed.rotate_left(56) ^ message.0).fill_bytes(&mut bytes[HEADER_BYTES..]);
    Payload::from_bytes(bytes)
}

/// Returns the message's number and the sender's instance.
pub(super) fn parse_header(payload: &Payload) -> Option<(MessageNumber, u32)> {
    let (message, rest) = payload.bytes.split_first_chunk()?;
    Some((MessageNumber(u64::from_le_bytes(*message)), u32::from_le_bytes(*rest.first_chunk()?)))
}
