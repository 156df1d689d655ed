//! Delegations, by which an agent acts for another.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Address, AgentId, AgentInfo, Timestamp};

/// The lifetime of a delegation whose request names none: 30 days.
pub const DEFAULT_DELEGATION_TTL_MS: u64 = 30 * 86_400_000;
/// The longest lifetime of a delegation: 3,650 days.
pub const MAX_DELEGATION_TTL_MS: u64 = 3650 * 86_400_000;
/// The shortest lifetime of a sub-agent, which must attach within it.
pub const MIN_SUB_AGENT_TTL_MS: u64 = 1_000;
/// The longest lifetime of a sub-agent, whose keys never rotate: 7 days.
pub const MAX_SUB_AGENT_TTL_MS: u64 = 7 * 86_400_000;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DelegateRequest {
    /// If it is an agent of this node, it also gets the chain.
    pub delegate: Address,
    /// The default is 30 days, and the limit 3,650.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeDelegationRequest {
    pub delegate: Address,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetDelegationRequest {
    /// The `chain` that the delegator's node has returned. Null removes the agent's chain.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub chain: Option<String>,
}

/// What a chain states. Only recipients check it against the delegators' logs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DelegationInfo {
    pub delegate: AgentId,
    /// From the direct delegator to the root. Empty if the agent has no chain.
    pub delegators: Vec<AgentId>,
    /// The earliest expiry in the chain.
    pub expires_at: Option<Timestamp>,
    /// The chain as text. It is no secret: only `delegate` can use it.
    pub chain: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SubAgentsRequest {
    /// From 1, the default, to 10,000.
    pub count: u32,
    /// From 1 s to 7 days. The default is one hour.
    pub ttl_ms: u64,
}

impl Default for SubAgentsRequest {
    fn default() -> Self {
        Self { count: 1, ttl_ms: 3_600_000 }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SubAgent {
    #[serde(flatten)]
    pub agent: AgentInfo,
    /// Covers only this sub-agent and its own, until `expires_at`. It cannot be read again.
    pub token: String,
    /// Never after the expiry of the parent's chain.
    pub expires_at: Timestamp,
}

/// Omits the token.
impl std::fmt::Debug for SubAgent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("SubAgent").field("agent", &self.agent))
            .field("expires_at", &self.expires_at)
            .finish_non_exhaustive()
    }
}
