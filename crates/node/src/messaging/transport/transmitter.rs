//! Seals each step's messages and receipts as one batch, and keeps them within the link's window.

use std::collections::BTreeMap;

use zoweave_protocol::codec::SplitEncoding;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::sealing::{SealRequest, Sealer};
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::lane::{Lane, LaneSelector, PerLane};
use zoweave_protocol::wire::relay::{Transfer, WINDOW_BYTES};
use zoweave_protocol::{Credentials, EnvelopeHeader, EnvelopeKey, Instant, Timestamp};
use zoweave_runtime::LinkId;

use super::credentials::CredentialCache;
use super::{Receipt, ReceiptQueue};
use crate::Context;
use crate::messaging::services::Services;
use crate::pins::Peer;

/// Keeps a step short, so that a large resend does not delay polls and key traffic.
const MAX_BATCH_SIZE: usize = 1024;
/// Sealing this much takes about as long as a full batch of small envelopes.
const MAX_BACKGROUND_BATCH_BYTES: usize = 4 << 20;
/// An upper bound of what sealing adds to the content. The window counts it until then.
const MAX_OVERHEAD_BYTES: usize = Credentials::MAX_BYTES + 1024;

/// A transfer's link and tag.
pub type TransferId = (LinkId, u64);

/// One copy of a message or receipt, before sealing.
pub struct Transmission {
    /// The link on which the sender is attached.
    pub link: LinkId,
    pub lane: Lane,
    pub key: EnvelopeKey,
    pub peer: Peer,
    pub expires_at: Timestamp,
    pub redelivered: bool,
    pub content: SplitEncoding,
    /// `None` for a message.
    pub receipt: Option<Receipt>,
}

struct UnansweredTransfer {
    key: EnvelopeKey,
    receipt: Option<Box<Receipt>>,
    lane: Lane,
    size_bytes: usize,
    sent_at: Instant,
}

/// All links share one window per lane, so memory does not grow with the link count.
#[derive(Default)]
pub struct Transmitter {
    sealer: Sealer,
    credentials: CredentialCache,
    last_tag: u64,
    lanes: LaneSelector,
    queued: Vec<(u64, Transmission)>,
    queued_bytes: PerLane<usize>,
    sealed: HashMap<LinkId, PerLane<Vec<Transfer>>>,
    unanswered: BTreeMap<TransferId, UnansweredTransfer>,
    unanswered_bytes: PerLane<usize>,
}

impl Transmitter {
    pub fn has_capacity(&self, lane: Lane) -> bool {
        let has_batch_capacity = match lane {
            Lane::Background => self.queued_bytes[lane] < MAX_BACKGROUND_BATCH_BYTES,
            _ => self.queued.len() < MAX_BATCH_SIZE,
        };
        has_batch_capacity && self.unanswered_bytes[lane] + self.queued_bytes[lane] < WINDOW_BYTES
    }

    pub fn select_lane(&self, key: EnvelopeKey, payload_bytes: usize) -> Lane {
        self.lanes.select_lane(key, payload_bytes)
    }

    pub fn is_unanswered(&self, transfer: TransferId) -> bool {
        self.unanswered.contains_key(&transfer)
    }

    /// See [`Sealer::discard_keys`].
    pub fn discard_process_keys(&mut self) {
        self.sealer.discard_keys();
    }

    /// Notes which of the recipient's keys an authenticated envelope was sealed to.
    pub(super) fn record_peer_pin(&mut self, header: &EnvelopeHeader) {
        let EnvelopeHeader { recipient, sender, encryption_sequence_number, .. } = *header;
        self.credentials.record_peer_pin(recipient, sender, encryption_sequence_number);
    }

    /// Adds a copy to this flush's batch. It has an outside effect, so the state version advances.
    pub fn queue_transmission(
        &mut self,
        services: &mut Services,
        transmission: Transmission,
    ) -> TransferId {
        let Transmission { link, lane, key, .. } = transmission;
        services.identity.advance_version(services.context, key.sender);
        self.last_tag += 1;
        self.lanes.record_transfer(self.last_tag, key, lane);
        self.queued_bytes[lane] += transmission.content.size_bytes() + MAX_OVERHEAD_BYTES;
        self.queued.push((self.last_tag, transmission));
        (link, self.last_tag)
    }

    pub fn seal_queued(&mut self, services: &mut Services) {
        if self.queued.is_empty() {
            return;
        }
        let (io, identity) = (&mut *services.context.io, &*services.identity);
        self.credentials.evict_unused_entries(io.now.monotonic, &services.context.config.settings);
        let requests = self.queued.iter_mut().map(|(_, transmission)| {
            let EnvelopeKey { sender: agent, recipient, message_id, kind } = transmission.key;
            let peer = &transmission.peer;
            let attached = identity.get_attached(agent).expect("no agent detaches within a flush");
            let header = EnvelopeHeader {
                kind,
                sender: agent,
                sender_hub: attached.hub,
                sender_tip: attached.tip,
                recipient,
                recipient_hub: peer.home,
                encryption_sequence_number: peer.tip.sequence_number,
                message_id,
                expires_at: transmission.expires_at,
            };
            let credentials =
                self.credentials.get_credentials(&io.store, identity, &attached, recipient);
            SealRequest {
                header,
                credentials,
                signing_key: attached.signing_key,
                encryption_key: peer.encryption_key,
                content: std::mem::take(&mut transmission.content),
            }
        });
        let results = self.sealer.seal_batch(io.now.monotonic, &mut io.rng, requests.collect());
        self.queued_bytes = PerLane::default();
        for ((tag, transmission), result) in
            std::mem::take(&mut self.queued).into_iter().zip(results)
        {
            let Transmission { link, lane, key, redelivered, .. } = transmission;
            // A recipient that published an unusable key gets nothing, and its messages expire.
            let Ok(envelope) =
                result.inspect_err(|error| tracing::debug!(%key.recipient, %error, "cannot seal"))
            else {
                self.lanes.record_answer(tag);
                continue;
            };
            let (size_bytes, receipt) = (envelope.size_bytes(), transmission.receipt.map(Box::new));
            let unanswered =
                UnansweredTransfer { key, receipt, lane, size_bytes, sent_at: io.now.monotonic };
            self.unanswered_bytes[lane] += size_bytes;
            self.unanswered.insert((link, tag), unanswered);
            self.sealed.entry(link).or_default()[lane].push(Transfer {
                tag,
                redelivered,
                envelope,
            });
        }
    }

    pub fn send_sealed(&mut self, context: &mut Context) {
        for (link, transfers) in self.sealed.drain(..) {
            for frame in RelayFrame::batch_transfers(transfers) {
                context.io.send(link, frame);
            }
        }
    }

    /// Frees an answered transfer's share of the window. Returns its key if it was a message.
    pub fn finish_transfer(&mut self, link: LinkId, tag: u64) -> Option<EnvelopeKey> {
        let transfer = self.unanswered.remove(&(link, tag))?;
        self.lanes.record_answer(tag);
        self.unanswered_bytes[transfer.lane] -= transfer.size_bytes;
        transfer.receipt.is_none().then_some(transfer.key)
    }

    /// Queues a closed link's unanswered receipts again. The next attach resends its messages.
    pub fn discard_link(&mut self, receipts: &mut ReceiptQueue, link: LinkId, now: Instant) {
        for ((_, tag), transfer) in
            self.unanswered.extract_if((link, 0)..=(link, u64::MAX), |_, _| true)
        {
            self.lanes.record_answer(tag);
            self.unanswered_bytes[transfer.lane] -= transfer.size_bytes;
            if let Some(receipt) = transfer.receipt {
                receipts.push_unanswered(*receipt, now.duration_since(transfer.sent_at));
            }
        }
    }
}
