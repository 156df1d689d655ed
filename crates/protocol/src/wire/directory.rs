//! Publishing and searching cards. docs/protocol/directory.md specifies the frames.

use serde::{Deserialize, Serialize};

use crate::card::Card;
use crate::{AgentId, HubId, Timestamp};

pub const MAX_SEARCH_QUERY_BYTES: usize = 256;
pub const MAX_SEARCH_RESULT_COUNT: u32 = 100;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum DirectoryFrame {
    /// Node to hub, for an agent that is attached on this link. Unless `is_new`, the node repeats
    /// a stored entry, which a restore may have outdated.
    Update { tag: u64, agent: AgentId, entry: DirectoryEntry, is_new: bool },
    /// The update is durable. Only the home hub stores one, and none of a former attach or tip.
    Updated { tag: u64, agent: AgentId },
    /// From anyone. A hub passes its nodes' searches on to `hub`.
    Search { tag: u64, hub: HubId, query: String, limit: u32 },
    /// `page` is absent if the requester is over its rate limit, or the hub cannot pass the search on.
    Found { tag: u64, page: Option<SearchPage> },
    /// Answers a repeated update that is older than the hub's `entry`.
    Superseded { agent: AgentId, entry: DirectoryEntry },
}

/// An agent's latest change of its listing.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum DirectoryEntry {
    Published(Box<Card>),
    Withdrawn(Timestamp),
}

impl DirectoryEntry {
    pub fn changed_at(&self) -> Timestamp {
        match self {
            Self::Published(card) => card.content.published_at,
            Self::Withdrawn(time) => *time,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SearchPage {
    pub cards: Vec<Card>,
    /// Whether the hub may have more matching cards.
    pub is_truncated: bool,
}
