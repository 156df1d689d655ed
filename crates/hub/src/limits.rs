//! Tells the operator when a limit refuses something: a counter per limit, and an alert.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{AlertKind, Instant};

use crate::Context;

/// A flood raises one alert per limit in this time, so it evicts no other alerts.
const ALERT_INTERVAL: Duration = Duration::from_mins(10);

/// A limit on what an invitation or another hub can make this hub store or compute.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// An invitation's rate of new agents.
    Agents,
    /// An invitation's rate of rotations.
    Rotations,
    /// An invitation's share of what this hub broadcasts.
    BroadcastShare,
    /// The stored bulletins of one origin.
    BroadcastQuota,
}

#[derive(Default)]
pub(crate) struct Refusals {
    pub counts: BTreeMap<Limit, u64>,
    next_alert_times: BTreeMap<Limit, Instant>,
}

impl Limit {
    pub const ALL: [Self; 4] =
        [Self::Agents, Self::Rotations, Self::BroadcastShare, Self::BroadcastQuota];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Agents => "agents",
            Self::Rotations => "rotations",
            Self::BroadcastShare => "broadcast_share",
            Self::BroadcastQuota => "broadcast_quota",
        }
    }
}

impl Context<'_> {
    /// Counts one refusal. `detail` names the party that is over `limit`.
    pub(crate) fn report_limit(&mut self, limit: Limit, detail: impl Display) {
        let (now, refusals) = (self.io.now.monotonic, &mut self.measurements.refusals);
        *refusals.counts.entry(limit).or_default() += 1;
        let next_alert_at = refusals.next_alert_times.entry(limit).or_default();
        if *next_alert_at <= now {
            let detail = format!("{}: {detail}", limit.as_str());
            if self.alerts.raise(self.io, AlertKind::LimitReached, None, detail) {
                *next_alert_at = now + ALERT_INTERVAL;
            }
        }
    }
}
