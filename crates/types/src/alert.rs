//! Conditions that an operator or an application must hear about.

use serde::{Deserialize, Serialize};

use crate::{AgentId, Timestamp};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Alert {
    pub kind: AlertKind,
    /// Absent if the alert concerns the whole process.
    pub agent: Option<AgentId>,
    pub detail: String,
    pub raised_at: Timestamp,
}

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    /// An identifier has two conflicting logs.
    Duplicity,
    /// Two processes hold the keys of one agent.
    Clone,
    /// A valid notice names an earlier tip than a notice that was issued well before it.
    Rollback,
    /// A node came back with an older state than its hub had seen.
    Restored,
    /// The session log lost an agent's entry and its node restarted, so a restore of the node cannot be ruled out.
    Unconfirmed,
    /// A hub could not confirm key state within `recovery_timeout`.
    Unverifiable,
    /// One more cosigner failure would stop the hub's rounds.
    NoSpareCosigner,
    /// An invitation or another hub is over one of a hub's limits.
    LimitReached,
    /// A hub's rounds do not complete.
    RoundsFailing,
    /// Two processes use one hub's key.
    HubClone,
    /// A hub started together with its group, so a restore of the whole group cannot be ruled out.
    ColdStart,
    /// A hub started on an older or empty disk.
    HubRestored,
    /// A hub has served another hub's agents for a long time.
    Failover,
    /// Another replica of a node has become the active one.
    Takeover,
    /// A node moves its agents away from a lost or replaced home hub.
    Evacuation,
    /// A node's home hub is lost or replaced, and the node cannot move its agents.
    MoveRequired,
}

impl AlertKind {
    pub const ALL: [Self; 16] = [
        Self::Duplicity,
        Self::Clone,
        Self::Rollback,
        Self::Restored,
        Self::Unconfirmed,
        Self::Unverifiable,
        Self::NoSpareCosigner,
        Self::LimitReached,
        Self::RoundsFailing,
        Self::HubClone,
        Self::ColdStart,
        Self::HubRestored,
        Self::Failover,
        Self::Takeover,
        Self::Evacuation,
        Self::MoveRequired,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Duplicity => "duplicity",
            Self::Clone => "clone",
            Self::Rollback => "rollback",
            Self::Restored => "restored",
            Self::Unconfirmed => "unconfirmed",
            Self::Unverifiable => "unverifiable",
            Self::NoSpareCosigner => "no_spare_cosigner",
            Self::LimitReached => "limit_reached",
            Self::RoundsFailing => "rounds_failing",
            Self::HubClone => "hub_clone",
            Self::ColdStart => "cold_start",
            Self::HubRestored => "hub_restored",
            Self::Failover => "failover",
            Self::Takeover => "takeover",
            Self::Evacuation => "evacuation",
            Self::MoveRequired => "move_required",
        }
    }

    /// Says what an operator should do.
    pub const fn describe_action(self) -> &'static str {
        match self {
            Self::Duplicity => {
                "if the identifier is yours, replace it; see docs/runbooks/replace-a-frozen-identity.md"
            }
            Self::Clone => {
                "stop the second process or revoke its invitation, then recover the agents; see \
                 docs/runbooks/recover-agents.md"
            }
            Self::Rollback => "report it to that hub's operator and to the maintainers",
            Self::Restored => {
                "check that the node's restore was planned; if its secrets/ and its hub were restored \
                 too, revoke and block again what you did since the backups; see docs/runbooks/restore.md"
            }
            Self::HubRestored => {
                "check that the hub's restore was planned; see docs/runbooks/restore.md"
            }
            Self::Unconfirmed => "none: the agents rotate by themselves",
            Self::Unverifiable | Self::NoSpareCosigner | Self::RoundsFailing => {
                "run `zoweave doctor`, which names the cosigners and the cause"
            }
            Self::LimitReached => {
                "stop the flood or raise the limit; see docs/runbooks/stop-a-flood.md"
            }
            Self::Failover => {
                "ask the absent hub's operator to restore it; its agents stop once their notices expire"
            }
            Self::Takeover => {
                "start or replace the former active replica; see docs/runbooks/replicas.md"
            }
            Self::Evacuation => {
                "back up secrets/ and add another fallback hub; see docs/runbooks/survive-a-lost-hub.md"
            }
            Self::MoveRequired => {
                "move the agents before their notices expire; see docs/runbooks/survive-a-lost-hub.md"
            }
            Self::ColdStart => {
                "none unless the hubs were restored; then see docs/runbooks/restore.md"
            }
            Self::HubClone => {
                "stop the other process; if it is not yours, see docs/runbooks/replace-a-hub-key.md"
            }
        }
    }
}
