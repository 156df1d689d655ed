//! Reads from transfers and their answers which hub or node has taken a copy of a message.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::relay::{Transfer, TransferAnswer};
use zoweave_protocol::{Digest, EnvelopeHeader, EnvelopeKind, Frame};

use crate::network::Path;
use crate::{Host, Observation};

#[derive(Default)]
pub(crate) struct MailMonitor {
    /// The hash of the sealed content of each copy that a node has sent.
    sealed_copies: BTreeSet<Digest>,
    /// By receiver, connection and tag.
    unanswered: BTreeMap<(Host, u64, u64), EnvelopeHeader>,
}

impl MailMonitor {
    pub fn inspect_sent_frame(
        &mut self,
        path: Path,
        frame: &Frame,
        mut record: impl FnMut(Observation),
    ) {
        if let Host::Node(_) = path.sender {
            for Transfer { tag, envelope, .. } in iter_copies(frame) {
                self.sealed_copies.insert(Digest::hash_bytes(&envelope.sealed));
                self.unanswered.insert((path.receiver, path.connection, *tag), envelope.header);
            }
        }
        let Frame::Relay(RelayFrame::Acknowledge(acknowledgements)) = frame else { return };
        for acknowledgement in acknowledgements {
            for tag in acknowledgement.tags() {
                if let Some(header) = self.unanswered.remove(&(path.sender, path.connection, tag))
                    && let TransferAnswer::Accepted(_) = acknowledgement.answer
                {
                    record(Observation::CopyAccepted { host: path.sender, header });
                }
            }
        }
    }

    /// `frame` has passed the filters, and arrives at `node`.
    pub fn inspect_received_frame(
        &mut self,
        node: usize,
        connection: u64,
        frame: &Frame,
    ) -> Vec<Observation> {
        let mut observations = Vec::new();
        for Transfer { tag, envelope, .. } in iter_copies(frame) {
            let (key, header) = ((Host::Node(node), connection, *tag), envelope.header);
            if self.sealed_copies.contains(&Digest::hash_bytes(&envelope.sealed)) {
                // Replays share one tag, and the first answer belongs to the first of them.
                self.unanswered.entry(key).or_insert(header);
            } else {
                observations.push(Observation::CopyCorrupted {
                    sender: header.sender,
                    id: header.message_id,
                });
            }
        }
        observations
    }
}

fn iter_copies(frame: &Frame) -> impl Iterator<Item = &Transfer> {
    let transfers = match frame {
        Frame::Relay(
            RelayFrame::Transfer(transfers) | RelayFrame::BackgroundTransfer(transfers),
        ) => transfers.as_slice(),
        _ => &[],
    };
    transfers.iter().filter(|transfer| transfer.envelope.header.kind == EnvelopeKind::Message)
}
