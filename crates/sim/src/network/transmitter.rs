//! The send queue of one direction of a link whose bandwidth is limited.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

use zoweave_protocol::codec;
use zoweave_protocol::wire::lane::{Lane, PerLane};
use zoweave_runtime::network::chunk::{MAX_CHUNK_BYTES, select_lane};

use super::Packet;

/// Sends one chunk at a time, in the order of a real link.
#[derive(Default)]
pub(super) struct Transmitter {
    lanes: PerLane<VecDeque<UnsentPacket>>,
    packet_count: u64,
    /// The lane of the chunk that is being sent.
    current_lane: Option<Lane>,
}

struct UnsentPacket {
    number: u64,
    remaining_bytes: usize,
    /// From the end of the transmission to the arrival.
    latency: Duration,
    packet: Packet,
}

impl Transmitter {
    pub fn is_busy(&self) -> bool {
        self.current_lane.is_some()
    }

    pub fn push_packet(&mut self, packet: Packet, latency: Duration) {
        let remaining_bytes = match &packet {
            Packet::Frame(frame) => codec::compute_encoded_size(frame),
            _ => 0,
        };
        self.packet_count += 1;
        let unsent = UnsentPacket { number: self.packet_count, remaining_bytes, latency, packet };
        self.lanes[unsent.packet.lane()].push_back(unsent);
    }

    /// Returns the packet that the current chunk completes, and its latency.
    pub fn finish_chunk(&mut self) -> Option<(Packet, Duration)> {
        let packets = &mut self.lanes[self.current_lane?];
        let sent = packets.pop_front_if(|packet| packet.remaining_bytes == 0)?;
        Some((sent.packet, sent.latency))
    }

    /// Returns how long the next chunk takes, or `None` if the queue is empty.
    pub fn start_chunk(&mut self, bytes_per_second: NonZeroU64) -> Option<Duration> {
        let numbers = self.lanes.0.each_ref().map(|packets| Some(packets.front()?.number));
        let lane = select_lane(numbers, self.current_lane.take() != Some(Lane::Background));
        let packet = self.lanes[lane].front_mut()?;
        let byte_count = packet.remaining_bytes.min(MAX_CHUNK_BYTES);
        packet.remaining_bytes -= byte_count;
        self.current_lane = Some(lane);
        Some(Duration::from_micros(byte_count as u64 * 1_000_000 / bytes_per_second))
    }
}
