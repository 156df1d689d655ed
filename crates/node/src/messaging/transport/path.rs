//! Names the congestion windows of a link.
//!
//! A stream's only message starts with a window of 1 MiB, and one with scarce credit, an old copy or a
//! probe with 256 KiB. `Scarce` counts as a latency of 1 s, and frees its share only after 100 ms. That
//! applies for a second, and then while the queues that got it make progress. From a quarter of a window
//! on, `ack_delay_ms` is 0.

use zoweave_protocol::HubId;
use zoweave_protocol::wire::Lane;
use zoweave_runtime::LinkId;
use zoweave_runtime::flow_control::{CongestionWindow, LatencyTarget};

/// A burst of 1,000 small messages takes one round trip.
pub(super) const STREAM_WINDOW_BYTES: usize = 2560 << 10;

/// The traffic that shares one congestion window, and one queue of streams.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Path {
    pub link: LinkId,
    pub recipient_hub: HubId,
    pub class: TrafficClass,
}

/// A message waits only behind messages of its own class.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum TrafficClass {
    /// The only pending message of its stream.
    LoneMessage,
    Stream,
    /// For a recipient whose credit was recently scarce.
    SlowRecipient,
    /// A further copy of an old message, which a hub probably stores already.
    OldCopy,
    /// Of a stream that has no message to transmit.
    Probe,
    /// On the background lane, where only the link's window applies.
    LargeMessage,
}

impl Path {
    pub fn lane(self) -> Lane {
        if self.class == TrafficClass::LargeMessage { Lane::Background } else { Lane::Bulk }
    }

    pub(super) fn create_window(self) -> Option<CongestionWindow> {
        use TrafficClass::*;
        let (target, initial_bytes) = match self.class {
            Stream => (LatencyTarget::FOREGROUND, STREAM_WINDOW_BYTES),
            LoneMessage => (LatencyTarget::FOREGROUND, 1 << 20),
            SlowRecipient => (LatencyTarget::FOREGROUND, 256 << 10),
            OldCopy | Probe => (LatencyTarget::BACKGROUND, 256 << 10),
            LargeMessage => return None,
        };
        Some(CongestionWindow::new(target, initial_bytes))
    }
}
