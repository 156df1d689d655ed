//! Splits frames into chunks, so that a control frame can pass between two chunks of a bulk frame.
//!
//! A chunk is a flags byte, a 16-bit big-endian length, and that many bytes of one lane's current
//! frame. An empty chunk that does not end a frame changes nothing, and serves as the keepalive.

use std::collections::VecDeque;

use bytes::Bytes;
use zoweave_protocol::wire::Lane;

use super::error::ConnectionError;

pub const KEEPALIVE_CHUNK: [u8; HEADER_BYTES] = [0; HEADER_BYTES];

const HEADER_BYTES: usize = 3;
/// A full chunk fills one TLS record.
const MAX_CHUNK_BYTES: usize = (16 << 10) - HEADER_BYTES;
const BULK_FLAG: u8 = 1;
const FINAL_FLAG: u8 = 2;

/// Encoded frames that wait for the socket.
#[derive(Default)]
pub struct SendQueue {
    /// Indexed by the value of the bulk flag.
    lanes: [VecDeque<Bytes>; 2],
    byte_count: usize,
}

impl SendQueue {
    pub fn push(&mut self, lane: Lane, encoded_frame: Bytes) {
        self.byte_count += encoded_frame.len();
        self.lanes[usize::from(lane == Lane::Bulk)].push_back(encoded_frame);
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Removes chunks, control first, until they reach `target_bytes` or the queue is empty.
    pub fn take_chunks(&mut self, target_bytes: usize) -> Vec<u8> {
        let mut buffer = Vec::new();
        for (lane_flag, frames) in (0..).zip(&mut self.lanes) {
            while buffer.len() < target_bytes
                && let Some(frame) = frames.front_mut()
            {
                let chunk = frame.split_to(frame.len().min(MAX_CHUNK_BYTES));
                let is_final = frames.pop_front_if(|frame| frame.is_empty()).is_some();
                buffer.reserve(HEADER_BYTES + chunk.len());
                buffer.push(if is_final { lane_flag | FINAL_FLAG } else { lane_flag });
                buffer.extend_from_slice(&(chunk.len() as u16).to_be_bytes());
                buffer.extend_from_slice(&chunk);
                self.byte_count -= chunk.len();
            }
        }
        buffer
    }
}

/// Rebuilds frames from a byte stream. It holds no memory between frames.
#[derive(Default)]
pub struct Reassembler {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    /// How much of the current chunk's body has arrived.
    body_length: usize,
    partial_frames: [Vec<u8>; 2],
    /// Set by each keepalive, and cleared by whoever answers it.
    pub has_keepalive: bool,
}

impl Reassembler {
    /// Consumes `input` up to the end of the next frame, or entirely if no frame ends in it.
    pub fn read_frame(&mut self, input: &mut &[u8]) -> Result<Option<Vec<u8>>, ConnectionError> {
        loop {
            while self.header_length < HEADER_BYTES {
                let Some(byte) = input.split_off_first() else { return Ok(None) };
                self.header[self.header_length] = *byte;
                self.header_length += 1;
            }
            self.has_keepalive |= self.header == KEEPALIVE_CHUNK;
            let [flags, length @ ..] = self.header;
            if flags & !(BULK_FLAG | FINAL_FLAG) != 0 {
                return Err(ConnectionError::UnknownChunkFlags { flags });
            }
            let missing_length = usize::from(u16::from_be_bytes(length)) - self.body_length;
            let (body, remainder) = input.split_at(missing_length.min(input.len()));
            *input = remainder;
            let frame = &mut self.partial_frames[usize::from(flags & BULK_FLAG)];
            frame.extend_from_slice(body);
            if body.len() < missing_length {
                self.body_length += body.len();
                return Ok(None);
            }
            (self.header_length, self.body_length) = (0, 0);
            if flags & FINAL_FLAG != 0 {
                return Ok(Some(std::mem::take(frame)));
            }
        }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.partial_frames.iter().map(Vec::capacity).sum()
    }

    /// Returns the size of the larger incomplete frame.
    pub fn partial_frame_bytes(&self) -> usize {
        self.partial_frames[0].len().max(self.partial_frames[1].len())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn reassemble_frames(stream: &[u8], read_size: usize) -> Result<Vec<Vec<u8>>, ConnectionError> {
        let (mut reassembler, mut frames) = (Reassembler::default(), Vec::new());
        for mut input in stream.chunks(read_size) {
            while let Some(frame) = reassembler.read_frame(&mut input)? {
                frames.push(frame);
            }
        }
        Ok(frames)
    }

    proptest! {
        #[test]
        fn control_frame_overtakes_partly_sent_bulk_frame(
            bulk_length in MAX_CHUNK_BYTES + 1..4 * MAX_CHUNK_BYTES,
            control_length in 0..2 * MAX_CHUNK_BYTES,
            read_size in 1..5000usize,
        ) {
            let bulk: Vec<u8> = (0..bulk_length).map(|index| index as u8).collect();
            let control = vec![7; control_length];
            let mut queue = SendQueue::default();
            queue.push(Lane::Bulk, bulk.clone().into());
            let mut stream = queue.take_chunks(1);
            stream.extend(KEEPALIVE_CHUNK);
            queue.push(Lane::Control, control.clone().into());
            stream.extend(queue.take_chunks(usize::MAX));

            prop_assert_eq!(queue.byte_count(), 0);
            prop_assert_eq!(reassemble_frames(&stream, read_size)?, [control, bulk]);
        }

        #[test]
        fn result_for_arbitrary_bytes_is_independent_of_read_size(
            stream in prop::collection::vec(prop_oneof![Just(0u8), 0..5u8], 0..64),
            read_size in 1..8usize,
        ) {
            let expected = reassemble_frames(&stream, usize::MAX).ok();
            prop_assert_eq!(reassemble_frames(&stream, read_size).ok(), expected);
        }
    }
}
