//! Delegations, by which an agent acts for another.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Address, AgentId, Timestamp};

/// The lifetime of a delegation whose request names none: 30 days.
pub const DEFAULT_DELEGATION_TTL_MS: u64 = 30 * 86_400_000;
/// The longest lifetime of a delegation: 3,650 days.
pub const MAX_DELEGATION_TTL_MS: u64 = 3650 * 86_400_000;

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
