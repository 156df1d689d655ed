//! Cards, with which agents make themselves findable.

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use utoipa::{IntoParams, ToSchema};
use zoweave_types::json::parse_exact_json;

use super::{Address, AgentId, Name, Timestamp, Tip};

/// A card to publish. Anyone can read it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CardRequest {
    /// At most 128 bytes. Titles are not unique.
    pub title: String,
    /// At most 2 KiB.
    #[serde(default)]
    pub description: String,
    /// At most 32, of at most 64 bytes each.
    #[serde(default)]
    pub tags: Vec<String>,
    /// A JSON value of at most 32 KiB and 100 levels, with integers of at most 64 bits. It is not searched.
    #[serde(default, deserialize_with = "deserialize_details")]
    pub details: Option<serde_json::Value>,
}

fn deserialize_details<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<serde_json::Value>, D::Error> {
    let text = Option::<Box<RawValue>>::deserialize(deserializer)?;
    text.map(|text| parse_exact_json(text.get())).transpose().map_err(serde::de::Error::custom)
}

/// What an agent says about itself. Its author is verified; its claims are not.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CardInfo {
    pub title: String,
    pub description: String,
    pub tags: Vec<String>,
    pub details: Option<serde_json::Value>,
    pub published_at: Timestamp,
}

/// An agent's entry in its hub's directory.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Listing {
    pub agent: Name,
    /// Null if the agent is unlisted.
    pub card: Option<CardInfo>,
    /// Whether the hub has stored the change. If not, the node sends it at the agent's next attach.
    pub confirmed: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SearchRequest {
    /// Each word must start a word of a card's title, description or tags, in any letter case. An
    /// empty query matches every card.
    pub query: String,
    /// Searches only the hub with this name.
    pub hub: Option<String>,
    /// Returns only agents that act for this one. `query` is then limited to 229 bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delegator: Option<Address>,
    /// From 1 to 100. The default is 20.
    pub limit: u32,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchResponse {
    /// Ordered by title.
    pub items: Vec<SearchResult>,
    /// Whether more cards may match.
    pub truncated: bool,
    /// The hubs that did not answer, or whose cards could not be verified in time.
    pub unavailable_hubs: Vec<String>,
}

/// A card that is signed with the key of `tip`, which a valid notice names as the agent's latest.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchResult {
    pub id: AgentId,
    pub address: Address,
    pub tip: Tip,
    /// The verified agents for which it acts, from its direct delegator to the root.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub delegators: Vec<AgentId>,
    pub card: CardInfo,
}

impl Default for SearchRequest {
    fn default() -> Self {
        Self { query: String::new(), hub: None, delegator: None, limit: 20 }
    }
}
