//! Both ends of a link that carries envelopes. Hubs and nodes use them for every hop.

mod ack_queue;
mod congestion_window;
mod send_window;

pub use self::ack_queue::AckQueue;
pub use self::congestion_window::{CongestionWindow, LatencyTarget};
pub use self::send_window::{SendWindow, Unanswered};
