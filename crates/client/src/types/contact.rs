//! Aliases, and the lists that decide whose messages an agent accepts.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Address, AgentId, Name};

/// An alias that all agents of the node share. It pins an identifier, so no hub can redirect it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contact {
    pub alias: Name,
    pub id: AgentId,
    pub address: Address,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddContactRequest {
    pub alias: Name,
    pub address: Address,
    /// Allows the alias to move to another identifier, such as the successor of a frozen identity.
    #[serde(default)]
    pub replace: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    Allow,
    /// Blocks the sender, and each agent whose chain names it as a delegator.
    Block,
    /// Allows the sender, and each agent that acts for it.
    AllowDelegates,
}

zoweave_types::implement_display_from_serde!(Access);

/// Whether the changes of a node's access rules and tokens would survive the loss of its directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccessState {
    /// Whether a majority of the hubs in each of the node's groups stores all changes so far. The node
    /// applies them in either case, and sends them once it reaches those hubs.
    pub is_confirmed: bool,
}

/// An entry of an allow or block list. The first rule that exists decides: for this agent and
/// sender, for this sender, for this agent, for neither. With no rule, a message is allowed.
///
/// The rules that name a sender's delegators rank with those that name the sender, and a block wins.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessRule {
    /// The recipient. Null means every agent of the node.
    pub agent: Option<Name>,
    /// Null means every sender.
    pub sender: Option<Address>,
    /// In a request, null removes the rule.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub access: Option<Access>,
}
