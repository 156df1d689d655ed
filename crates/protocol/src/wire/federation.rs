//! Distribution of the federation file. docs/protocol/federation.md has the rules.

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

/// What maintainers need to know from a hub before they publish the next version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FederationReport {
    pub version: u32,
    /// See [`FederationFile::compute_digest`].
    pub digest: Digest,
    /// The groups in which the hub is current.
    pub groups: Vec<GroupReport>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    pub home: HubId,
    /// Whether `t` cosigners have caught up since the group's last change.
    pub is_settled: bool,
    /// Whether some agent that is neither retired nor duplicitous has its home in the group.
    pub has_agents: bool,
}
