//! The latencies that a hub measures while it runs.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{HubId, Instant};
use zoweave_runtime::monitoring::LatencyHistogram;

use crate::Context;

/// Totals since the process started.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct HubTiming {
    /// From an envelope's arrival to the next hop's answer, unless the envelope was stored.
    pub relay_latency: LatencyHistogram,
    /// From a proposal to the last cosignature that it needs.
    pub round_latency: LatencyHistogram,
    /// Proposals whose time a cosigner rejected.
    pub clock_rejection_count: u64,
}

/// What the components record for the hub's status.
#[derive(Default)]
pub(crate) struct Measurements {
    pub timing: HubTiming,
    pub peer_lags: HashMap<HubId, Duration>,
}

impl Context<'_> {
    /// Notes that `peer` has just answered a request that was made at `requested_at`.
    pub(crate) fn record_peer_lag(&mut self, peer: HubId, requested_at: Instant) {
        let lag = self.io.now.monotonic.duration_since(requested_at);
        self.measurements.peer_lags.insert(peer, lag);
    }
}
