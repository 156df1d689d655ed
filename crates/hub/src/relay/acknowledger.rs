//! Batches the answers to incoming transfers.

use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::relay::{RelayFrame, TransferAck};
use zoweave_runtime::{Io, LinkId};

use super::transmitter::TransferId;
use crate::Reply;

/// How long a deferred acknowledgement waits for a transfer that it can accompany.
const MAX_DELAY: Duration = Duration::from_millis(250);
/// How much of a node's window the deferred acknowledgements may occupy.
const MAX_DEFERRED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Acknowledger {
    /// Acknowledgements that depend on no write of this hub.
    early: HashMap<LinkId, Vec<TransferAck>>,
    durable: HashMap<LinkId, Vec<TransferAck>>,
    deferred: HashMap<LinkId, DeferredAcks>,
    deferred_until: Option<Instant>,
}

#[derive(Default)]
struct DeferredAcks {
    acks: Vec<TransferAck>,
    envelope_bytes: usize,
}

impl Acknowledger {
    /// Answers `source` once this step's writes are durable.
    pub fn acknowledge_after_sync(&mut self, source: TransferId, is_congested: bool) {
        let ack = TransferAck { tag: source.tag, result: Ok(()), is_congested };
        self.durable.entry(source.link).or_default().push(ack);
    }

    /// Sends `ack` at the end of this step.
    pub fn acknowledge_early(&mut self, link: LinkId, ack: TransferAck) {
        self.early.entry(link).or_default().push(ack);
    }

    /// Answers `source` together with the link's next transfer. A success only frees a node's
    /// window, which is not worth waking the node.
    pub fn defer_acknowledgement(
        &mut self,
        now: Instant,
        source: TransferId,
        envelope_bytes: usize,
    ) {
        let deferred = self.deferred.entry(source.link).or_default();
        deferred.acks.push(TransferAck { tag: source.tag, result: Ok(()), is_congested: false });
        deferred.envelope_bytes += envelope_bytes;
        self.deferred_until.get_or_insert(now + MAX_DELAY);
        if deferred.envelope_bytes >= MAX_DEFERRED_BYTES {
            self.release_deferred(source.link);
        }
    }

    pub fn release_deferred(&mut self, link: LinkId) {
        if let Some(deferred) = self.deferred.swap_remove(&link) {
            self.early.entry(link).or_default().extend(deferred.acks);
        }
    }

    pub fn answer_probe(&mut self, link: LinkId) {
        self.early.entry(link).or_default();
    }

    pub fn flush(&mut self, io: &mut Io<Reply>) {
        let is_due =
            |deadline: &mut Instant| *deadline <= io.now.monotonic || self.deferred.is_empty();
        if self.deferred_until.take_if(is_due).is_some() {
            for (link, deferred) in self.deferred.drain(..) {
                io.send_early(link, RelayFrame::Acknowledge(deferred.acks));
            }
        }
        for (link, acks) in self.early.drain(..) {
            io.send_early(link, RelayFrame::Acknowledge(acks));
        }
        for (link, acks) in self.durable.drain(..) {
            io.send(link, RelayFrame::Acknowledge(acks));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.deferred_until
    }
}
