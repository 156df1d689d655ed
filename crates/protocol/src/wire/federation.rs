//! Distribution of the federation file. docs/protocol/federation.md has the rules.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::federation::FederationFile;
use crate::{Digest, HubId};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum FederationFrame {
    /// From a hub that has applied a later version than its hello named, or from a node whose hub is behind.
    Announce {
        version: u32,
    },
    /// To a hub, or to a node that has announced. Answered by `File`, or by `Missing`.
    Request {
        version: u32,
    },
    /// From anyone. The receiver applies it if it is the valid successor of its own version.
    File(Box<FederationFile>),
    Missing {
        version: u32,
    },
    /// From anyone to a hub. Answered by `Report`.
    RequestReport,
    Report(FederationReport),
}

/// A hub's public state, for maintainers before they publish the next version, and for `doctor`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FederationReport {
    pub version: u32,
    /// See [`FederationFile::compute_digest`].
    pub digest: Digest,
    /// The groups in which the hub is current.
    pub groups: Vec<GroupReport>,
    pub rounds: RoundReport,
    /// Whether the hub stores envelopes for other hubs or their groups.
    pub has_mail_in_transit: bool,
    /// The round trip within which a majority of the hub's own group answers it, if that is measured.
    pub majority_round_trip_ms: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    pub home: HubId,
    /// Whether `t` cosigners have caught up since the group's last change.
    pub is_settled: bool,
    /// Whether some agent that is neither retired nor duplicitous has its home in the group.
    pub has_agents: bool,
}

/// How the cosigners of a hub have answered its latest rounds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundReport {
    pub cosigners: Vec<(HubId, CosignerState)>,
    /// How many cosignatures a round needs.
    pub threshold: u8,
    /// Whether agents have waited for a round for seconds, and no round has completed.
    pub is_stalled: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CosignerState {
    Signing,
    Unreachable,
    /// The link is open, and proposals get no answer.
    Unresponsive,
    /// `is_ahead` is set if the cosigner's clock is ahead of the home hub's.
    ClockMismatch {
        is_ahead: bool,
        offset_ms: u64,
    },
}

impl RoundReport {
    pub fn count_signing_cosigners(&self) -> usize {
        self.cosigners.iter().filter(|(_, state)| *state == CosignerState::Signing).count()
    }

    /// Returns how many more cosigners may fail. It is negative if rounds do not complete.
    pub fn count_spare_cosigners(&self) -> i64 {
        let spare_count = self.count_signing_cosigners() as i64 - i64::from(self.threshold);
        if self.is_stalled { spare_count.min(-1) } else { spare_count }
    }
}

/// Completes a sentence whose subject is the cosigner.
impl fmt::Display for CosignerState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Signing => formatter.write_str("signs"),
            Self::Unreachable => formatter.write_str("is unreachable"),
            Self::Unresponsive => formatter
                .write_str("is connected but does not sign (recovering, paused or overloaded)"),
            Self::ClockMismatch { is_ahead, offset_ms } => {
                let direction = if *is_ahead { "behind" } else { "ahead of" };
                let seconds = *offset_ms as f64 / 1e3;
                write!(
                    formatter,
                    "rejects the hub's clock, which is {seconds:.0} s {direction} its own"
                )
            }
        }
    }
}
