//! Moves envelopes between the home hub's links and the outbox and inbox.
//!
//! Nothing here is durable. The outbox sends a message again until it has a receipt, the inbox
//! answers each duplicate with a new receipt, and the hub keeps an envelope until it is answered.

mod batch_worker;
mod credentials;
mod delegate_admission;
mod first_hop;
mod opening;
mod path;
mod receipt_tokens;
mod receipts;
mod receiver;
mod sealing;
mod transmitter;

pub(super) use self::path::{Path, TrafficClass};
pub(super) use self::receipts::{Receipt, ReceiptQueue, transmit_receipts};
pub(super) use self::receiver::{AcceptedMessage, Receiver};
pub(super) use self::sealing::Plaintext;
pub(super) use self::transmitter::{InFlight, SentProbe, Transmission, Transmitter};
