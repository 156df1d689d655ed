//! Allocates keys and small values from shared chunks. A message causes about twenty writes, and
//! each would otherwise need up to five allocations, which other threads then free.

use bytes::{Bytes, BytesMut};
use serde::Serialize;
use zoweave_protocol::codec;

const CHUNK_BYTES: usize = 16 << 10;
/// A larger value has an allocation of its own, which is freed as soon as the row is replaced.
pub(super) const MAX_ARENA_VALUE_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Arena {
    chunk: BytesMut,
    buffer: Vec<u8>,
}

impl Arena {
    /// Returns what `encode` appends to an empty buffer.
    pub fn allocate_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Bytes {
        self.buffer.clear();
        encode(&mut self.buffer);
        if self.chunk.capacity() < self.buffer.len() {
            self.chunk = BytesMut::with_capacity(CHUNK_BYTES);
        }
        self.chunk.extend_from_slice(&self.buffer);
        self.chunk.split().freeze()
    }

    pub fn encode_value(&mut self, value: &impl Serialize) -> Bytes {
        match codec::compute_encoded_size(value) {
            0 => Bytes::new(),
            1..=MAX_ARENA_VALUE_BYTES => {
                self.allocate_with(|buffer| codec::encode_into(value, buffer))
            }
            _ => codec::encode(value).into(),
        }
    }
}
