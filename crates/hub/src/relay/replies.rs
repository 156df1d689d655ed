//! Lets a prompt receipt return in the packet that answers its message.
//!
//! A hub holds that answer for the transfer's `ack_delay_ms`, and meanwhile sends its receipts for
//! that peer on the link that the peer dialed. On a link of its own, the receipt would need a second
//! packet, and the link's failure detection a third.
//!
//! A message from memory keeps the `ack_delay_ms` of its arrival towards another hub, and has none towards
//! a node. Held answers leave early with the next transfer or answer, or once they cover 256 KiB.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::relay::{MESSAGE_ACK_DELAY_MS, RECEIPT_ACK_DELAY_MS};
use zoweave_protocol::{HubId, Instant};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Coalescer, Spacing};

use super::queue::Destination;
use super::transmitter::Arrival;
use crate::Context;
use crate::links::LinkRole;

/// A held answer is no measurement of the path, so one message in this time asks for a prompt one.
const SAMPLE_SPACING: Spacing = Spacing::fixed(Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Replies {
    /// The link of each peer's latest message, and until when its answer may be held.
    links: HashMap<HubId, (LinkId, Instant)>,
    samples: Coalescer,
}

impl Replies {
    pub fn record_message(&mut self, context: &mut Context, arrival: &Arrival) {
        if let LinkRole::InboundHub(peer) = arrival.role {
            self.links.insert(peer, (arrival.link, arrival.ack_deadline()));
            // For a later receipt, or a reply.
            context.connect_to_hub(peer);
        }
    }

    pub fn find_receipt_link(&self, context: &Context, destination: Destination) -> Option<LinkId> {
        let Destination::Peer(home) = destination else { return None };
        let &(link, deadline) = self.links.get(&context.get_primary(home))?;
        context.links.get_role(link)?;
        (context.io.now.monotonic < deadline).then_some(link)
    }

    /// Returns the `ack_delay_ms` with which `arrival` is forwarded.
    pub fn choose_ack_delay(&mut self, arrival: &Arrival, destination: Destination) -> u16 {
        match destination {
            _ if arrival.is_receipt() => RECEIPT_ACK_DELAY_MS,
            // A node's answer accompanies the report of its claim.
            Destination::Mailbox(_) => 0,
            Destination::Peer(_) if self.samples.is_due(arrival.received_at) => {
                self.samples.record_batch(SAMPLE_SPACING, arrival.received_at, 1);
                0
            }
            Destination::Peer(_) => arrival.transfer.ack_delay_ms.min(MESSAGE_ACK_DELAY_MS),
        }
    }
}
