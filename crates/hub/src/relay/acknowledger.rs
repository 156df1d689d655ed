//! Batches the answers to incoming transfers.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::relay::{RelayFrame, TransferAck};
use zoweave_protocol::{Envelope, EnvelopeKind, Instant};
use zoweave_runtime::{Io, LinkId, Timers};

use super::transmitter::TransferId;
use crate::Reply;

/// How long a message's acknowledgement waits for a transfer that it can accompany.
const MAX_MESSAGE_DELAY: Duration = Duration::from_millis(250);
/// No transfer follows a receipt, and no application asks about its state.
const MAX_RECEIPT_DELAY: Duration = Duration::from_secs(10);
/// How much of a node's window the deferred acknowledgements may occupy.
const MAX_DEFERRED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Acknowledger {
    /// Acknowledgements that depend on no write of this hub.
    early: HashMap<LinkId, Vec<TransferAck>>,
    durable: HashMap<LinkId, Vec<TransferAck>>,
    deferred: HashMap<LinkId, DeferredAcks>,
    deadlines: Timers<LinkId>,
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
    pub fn defer_acknowledgement(&mut self, now: Instant, source: TransferId, envelope: &Envelope) {
        let deferred = self.deferred.entry(source.link).or_default();
        deferred.acks.push(TransferAck { tag: source.tag, result: Ok(()), is_congested: false });
        deferred.envelope_bytes += envelope.size_bytes();
        let max_delay = match envelope.header.kind {
            EnvelopeKind::Message => MAX_MESSAGE_DELAY,
            EnvelopeKind::Receipt => MAX_RECEIPT_DELAY,
        };
        self.deadlines.set_if_earlier(source.link, now + max_delay);
        if deferred.envelope_bytes >= MAX_DEFERRED_BYTES {
            self.release_deferred(source.link);
        }
    }

    pub fn release_deferred(&mut self, link: LinkId) {
        if let Some(deferred) = self.deferred.swap_remove(&link) {
            self.deadlines.cancel(&link);
            self.early.entry(link).or_default().extend(deferred.acks);
        }
    }

    pub fn answer_probe(&mut self, link: LinkId) {
        self.early.entry(link).or_default();
    }

    pub fn flush(&mut self, io: &mut Io<Reply>) {
        while let Some(link) = self.deadlines.pop_due(io.now.monotonic) {
            self.release_deferred(link);
        }
        for (link, acks) in self.early.drain(..) {
            io.send_early(link, RelayFrame::Acknowledge(acks));
        }
        for (link, acks) in self.durable.drain(..) {
            io.send(link, RelayFrame::Acknowledge(acks));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.deadlines.next()
    }
}
