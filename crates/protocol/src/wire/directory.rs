//! Publishing and searching cards. docs/protocol/directory.md specifies the frames.

use serde::{Deserialize, Serialize};

use crate::card::Card;
use crate::{AgentId, HubId};

pub const MAX_SEARCH_QUERY_BYTES: usize = 256;
pub const MAX_SEARCH_RESULT_COUNT: u32 = 100;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum DirectoryFrame {
    /// Node to hub: list `card` for an agent that is attached on this link, or unlist the agent.
    Update { tag: u64, agent: AgentId, card: Option<Box<Card>> },
    /// The update is durable. A hub ignores an update for a former attach or a former tip.
    Updated { tag: u64 },
    /// From anyone. A hub passes its nodes' searches on to `hub`.
    Search { tag: u64, hub: HubId, query: String, limit: u32 },
    /// `page` is absent if the requester is over its rate limit, or the hub cannot pass the search on.
    Found { tag: u64, page: Option<SearchPage> },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SearchPage {
    pub cards: Vec<Card>,
    /// Whether the hub may have more matching cards.
    pub is_truncated: bool,
}
