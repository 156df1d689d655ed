//! Splits frames into chunks, so that a frame can pass between two chunks of a frame in a later lane.
//!
//! A chunk is a flags byte, a 16-bit big-endian length, and that many bytes of one lane's current
//! frame. A header with the lane index 3 has no body, and holds signals instead of a length.

use std::collections::VecDeque;

use bytes::buf::Chain;
use bytes::{Buf, BufMut, Bytes};
use zoweave_protocol::Frame;
use zoweave_protocol::codec::SplitEncoding;
use zoweave_protocol::wire::LinkError;
use zoweave_protocol::wire::lane::{Lane, PerLane};

use super::error::ConnectionError;

const HEADER_BYTES: usize = 3;
/// A full chunk fills one TLS record.
pub const MAX_CHUNK_BYTES: usize = (16 << 10) - HEADER_BYTES;
/// The lower two bits hold the index of the lane.
const FINAL_FLAG: u8 = 4;
const SIGNAL_FLAGS: u8 = 3;

/// What the ends of a link exchange to detect its failure. The value is the index of a bit.
#[derive(Debug, Clone, Copy)]
pub enum Signal {
    /// Asks for an immediate `Echo`.
    Keepalive,
    Echo,
    /// Asks for any bytes soon.
    AckRequest,
    Ack,
    /// The sender's `AckRequest` is overdue.
    Stall,
}

/// Unknown bits are ignored, so a later version can add signals.
#[derive(Debug, Clone, Copy, Default)]
pub struct SignalSet(u16);

impl SignalSet {
    pub fn insert(&mut self, signal: Signal) {
        self.0 |= 1 << signal as u16;
    }

    pub fn contains(self, signal: Signal) -> bool {
        self.0 & (1 << signal as u16) != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn encode(self) -> [u8; HEADER_BYTES] {
        let [high, low] = self.0.to_be_bytes();
        [SIGNAL_FLAGS, high, low]
    }
}

/// Encoded frames that wait for the socket.
#[derive(Default)]
pub struct SendQueue {
    /// What remains of each frame, with its number in the order of all pushes.
    lanes: PerLane<VecDeque<(u64, Chain<Bytes, Bytes>)>>,
    frame_count: u64,
    byte_count: usize,
    is_background_turn: bool,
}

impl SendQueue {
    pub fn push_frame(&mut self, frame: &Frame) {
        self.push(frame.lane(), frame.encode_split());
    }

    pub fn push(&mut self, lane: Lane, encoded_frame: SplitEncoding) {
        self.byte_count += encoded_frame.size_bytes();
        self.frame_count += 1;
        let bytes = Bytes::from(encoded_frame.head).chain(encoded_frame.tail);
        self.lanes[lane].push_back((self.frame_count, bytes));
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn has_background_frame(&self) -> bool {
        !self.lanes[Lane::Background].is_empty()
    }

    /// Removes chunks until they reach `target_bytes` or the queue is empty.
    pub fn take_chunks(&mut self, target_bytes: usize) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(target_bytes.min(2 * self.byte_count));
        while buffer.len() < target_bytes
            && let numbers = self.lanes.0.each_ref().map(|frames| Some(frames.front()?.0))
            && let lane = select_lane(numbers, self.is_background_turn)
            && let Some((_, frame)) = self.lanes[lane].front_mut()
        {
            let length = frame.remaining().min(MAX_CHUNK_BYTES);
            let is_final = length == frame.remaining();
            buffer.reserve(HEADER_BYTES + length);
            buffer.push(if is_final { lane as u8 | FINAL_FLAG } else { lane as u8 });
            buffer.extend_from_slice(&(length as u16).to_be_bytes());
            buffer.put(frame.take(length));
            self.lanes[lane].pop_front_if(|_| is_final);
            self.byte_count -= length;
            self.is_background_turn = lane != Lane::Background;
        }
        buffer
    }
}

/// Returns the lane of the next chunk, given the number of each lane's first frame in the order of
/// all pushes. Control frames go first. A background frame alternates with the bulk frames that
/// follow it.
pub fn select_lane(frame_numbers: [Option<u64>; 3], is_background_turn: bool) -> Lane {
    match frame_numbers {
        [Some(_), ..] => Lane::Control,
        [_, Some(bulk), Some(background)] if background < bulk && is_background_turn => {
            Lane::Background
        }
        [_, Some(_), _] => Lane::Bulk,
        _ => Lane::Background,
    }
}

/// Rebuilds frames from a byte stream. It holds no memory between frames.
#[derive(Default)]
pub struct Reassembler {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    /// How much of the current chunk's body has arrived.
    body_length: usize,
    partial_frames: [Vec<u8>; 3],
    /// The received signals, until the caller takes them.
    pub signals: SignalSet,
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
            let [flags, length @ ..] = self.header;
            if flags == SIGNAL_FLAGS {
                self.signals.0 |= u16::from_be_bytes(length);
                self.header_length = 0;
                continue;
            }
            let Some(frame) = self.partial_frames.get_mut(usize::from(flags & !FINAL_FLAG)) else {
                let cause = format!("unknown flags {flags:#04x}");
                return Err(LinkError::from_invalid_value("chunk", cause).into());
            };
            let missing_length = usize::from(u16::from_be_bytes(length)) - self.body_length;
            let (body, remainder) = input.split_at(missing_length.min(input.len()));
            *input = remainder;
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

    pub fn has_background_frame(&self) -> bool {
        !self.partial_frames[Lane::Background as usize].is_empty()
    }

    /// Returns the size of the largest incomplete frame.
    pub fn partial_frame_bytes(&self) -> usize {
        self.partial_frames.iter().map(Vec::len).max().unwrap_or(0)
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

    #[test]
    fn background_frame_shares_the_link_with_later_bulk_frames_only() {
        let frames = [(Lane::Bulk, 3), (Lane::Background, 2), (Lane::Bulk, 1), (Lane::Bulk, 4)];
        let mut queue = SendQueue::default();
        for (index, (lane, chunk_count)) in (0..).zip(frames) {
            queue.push(lane, vec![index; chunk_count * MAX_CHUNK_BYTES].into());
        }
        let frames = reassemble_frames(&queue.take_chunks(usize::MAX), usize::MAX).unwrap();
        assert_eq!(Vec::from_iter(frames.iter().map(|frame| frame[0])), [0, 2, 1, 3]);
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
            stream.extend(SignalSet(u16::MAX).encode());
            queue.push(Lane::Control, control.clone().into());
            stream.extend(queue.take_chunks(usize::MAX));

            prop_assert_eq!(queue.byte_count(), 0);
            prop_assert_eq!(reassemble_frames(&stream, read_size)?, [control, bulk]);
        }

        #[test]
        fn result_for_arbitrary_bytes_is_independent_of_read_size(
            stream in prop::collection::vec(prop_oneof![Just(0u8), 0..8u8], 0..64),
            read_size in 1..8usize,
        ) {
            let expected = reassemble_frames(&stream, usize::MAX).ok();
            prop_assert_eq!(reassemble_frames(&stream, read_size).ok(), expected);
        }
    }
}
