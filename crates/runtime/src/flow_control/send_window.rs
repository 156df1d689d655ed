//! Numbers a link's transfers and probes, and keeps each until it is answered.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::time::Duration;

use zoweave_protocol::wire::lane::{Lane, LaneSelector, PerLane};
use zoweave_protocol::wire::relay::{
    CUT_THROUGH_TIMEOUT, Probe, RelayFrame, Transfer, TransferAck, TransferAnswer,
};
use zoweave_protocol::{EnvelopeKey, EnvelopeKind, Instant};

use crate::scheduling::RoundTripEstimator;

/// The caller takes a tag with [`Self::reserve_tag`], passes its transfer or probe to the window,
/// and sends [`Self::take_frames`] at the end of the step. `T` is the caller's state for each tag.
pub struct SendWindow<T> {
    next_tag: u64,
    unanswered: BTreeMap<u64, Unanswered<T>>,
    unanswered_bytes: PerLane<usize>,
    lanes: LaneSelector,
    round_trip: RoundTripEstimator,
    /// When the first message or probe after the latest `Acknowledge` frame was sent.
    awaited_since: Option<Instant>,
    transfers: PerLane<Vec<Transfer>>,
    probes: Vec<Probe>,
}

pub struct Unanswered<T> {
    pub state: T,
    pub lane: Lane,
    pub size_bytes: usize,
    pub sent_at: Instant,
    pub kind: EnvelopeKind,
    /// Whether the peer may hold the answer.
    pub has_ack_delay: bool,
}

impl<T> Default for SendWindow<T> {
    fn default() -> Self {
        let (next_tag, unanswered, unanswered_bytes, lanes) = Default::default();
        let (round_trip, awaited_since, transfers, probes) = Default::default();
        Self {
            next_tag,
            unanswered,
            unanswered_bytes,
            lanes,
            round_trip,
            awaited_since,
            transfers,
            probes,
        }
    }
}

impl<T> SendWindow<T> {
    pub fn unanswered_bytes(&self, lane: Lane) -> usize {
        self.unanswered_bytes[lane]
    }

    pub fn select_lane(&self, key: EnvelopeKey, size_bytes: usize) -> Lane {
        self.lanes.select_lane(key, size_bytes)
    }

    pub fn reserve_tag(
        &mut self,
        now: Instant,
        key: EnvelopeKey,
        lane: Lane,
        size_bytes: usize,
        state: T,
    ) -> u64 {
        let tag = self.next_tag;
        self.next_tag += 1;
        self.lanes.record_transfer(tag, key, lane);
        self.unanswered_bytes[lane] += size_bytes;
        self.unanswered.insert(
            tag,
            Unanswered {
                state,
                lane,
                size_bytes,
                sent_at: now,
                kind: key.kind,
                has_ack_delay: false,
            },
        );
        if key.kind.is_message_copy() {
            self.awaited_since.get_or_insert(now);
        }
        tag
    }

    /// The envelope's size replaces the one that was reserved for its tag.
    pub fn push_transfer(&mut self, transfer: Transfer) {
        let entry = self.unanswered.get_mut(&transfer.tag).expect("the tag is reserved");
        self.unanswered_bytes[entry.lane] -= entry.size_bytes;
        entry.size_bytes = transfer.envelope.size_bytes();
        self.unanswered_bytes[entry.lane] += entry.size_bytes;
        entry.has_ack_delay = transfer.ack_delay_ms > 0;
        self.transfers[entry.lane].push(transfer);
    }

    pub fn push_probe(&mut self, probe: Probe) {
        self.probes.push(probe);
    }

    pub fn take_frames(&mut self) -> impl Iterator<Item = RelayFrame> + use<T> {
        let transfers = RelayFrame::batch_transfers(std::mem::take(&mut self.transfers));
        transfers.chain(RelayFrame::batch_probes(std::mem::take(&mut self.probes)))
    }

    pub fn contains_tag(&self, tag: u64) -> bool {
        self.unanswered.contains_key(&tag)
    }

    pub fn get_mut(&mut self, tag: u64) -> Option<&mut Unanswered<T>> {
        self.unanswered.get_mut(&tag)
    }

    /// Removes the entries that one `Acknowledge` frame answers.
    pub fn remove_answered(
        &mut self,
        now: Instant,
        acks: Vec<TransferAck>,
    ) -> Vec<(Unanswered<T>, TransferAnswer)> {
        self.awaited_since = None;
        let mut answered = Vec::new();
        for ack in acks {
            let entries = self.remove_entries(ack.tags(), |_| true);
            answered.extend(entries.into_iter().map(|entry| (entry, ack.answer)));
        }
        // The answer to a receipt is delayed on purpose, so it is no sample.
        if let Some((entry, _)) = answered.iter().find(|(entry, _)| entry.kind.is_message_copy()) {
            self.round_trip.add_sample(now.duration_since(entry.sent_at));
        }
        answered
    }

    /// Removes the selected entries among `tags`, in the order of their transmission.
    pub fn remove_entries(
        &mut self,
        tags: impl RangeBounds<u64>,
        is_selected: impl Fn(&T) -> bool,
    ) -> Vec<Unanswered<T>> {
        let entries = self.unanswered.extract_if(tags, |_, entry| is_selected(&entry.state));
        let release_entry = |(tag, entry): (u64, Unanswered<T>)| {
            self.lanes.record_answer(tag);
            self.unanswered_bytes[entry.lane] -= entry.size_bytes;
            entry
        };
        entries.map(release_entry).collect()
    }

    /// Returns the time after which an answer is overdue. A hub can delay any answer while it waits
    /// for its own next hop, however fast the earlier ones were.
    pub fn compute_ack_timeout(&self) -> Duration {
        let distance = self.round_trip.minimum().unwrap_or_default();
        self.round_trip.compute_timeout().max(CUT_THROUGH_TIMEOUT + 2 * distance)
    }

    /// Whether the peer has answered anything within the timeout, or owes no answer.
    pub fn is_responsive(&self, now: Instant) -> bool {
        self.awaited_since.is_none_or(|since| now < since + self.compute_ack_timeout())
    }
}
