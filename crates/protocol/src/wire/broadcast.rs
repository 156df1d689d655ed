//! Spreads rotations, evidence and hub starts to all hubs, and from each hub to its nodes.
//! docs/protocol/broadcast.md specifies the frames.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bulletin::{Bulletin, BulletinId};
use crate::{AgentId, Evidence, KeyEvent, Timestamp, Tip};

/// The most entries in one [`BroadcastFrame::Watch`]: about 70 KiB.
pub const MAX_WATCH_ENTRY_COUNT: usize = 1024;

/// A hub answers a watch entry with the events for at most this many sequence numbers. A node
/// whose pin advances that far watches the agent again.
pub const MAX_LATER_EVENT_SPAN: u32 = 16;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum BroadcastFrame {
    /// Hub to hub: store these, and pass each on in the spanning tree of its origin.
    Publish(Vec<Publication>),
    /// Hub to hub: offer the bulletins of each range that differs, and from now on each new one.
    Compare(Vec<RangeFingerprint>),
    /// The sender holds these bulletins.
    Offer(Vec<BulletinId>),
    /// Follows the offers that answer a `Compare`.
    Compared {
        /// Whether the sender has merged its own peers' bulletins since its start.
        is_synchronized: bool,
    },
    /// Hub to hub: send these offered bulletins.
    Fetch(Vec<BulletinId>),
    /// Answers the first `answered_count` ids of a `Fetch` with those that the sender still holds.
    Fetched {
        answered_count: u32,
        bulletins: Vec<Bulletin>,
    },
    /// Node to hub: send these agents' later events and evidence, now and while this link is open.
    Watch {
        entries: Vec<WatchEntry>,
        /// If present, the hub sends `Watched` after the events, once it is synchronized.
        tag: Option<u64>,
    },
    Watched {
        tag: u64,
    },
    /// Hub to node: unverified events. They may include several for one sequence number.
    LaterEvents(Vec<KeyEvent>),
    /// Between a node and its hub, in either direction.
    Evidence(Evidence),
    /// Hub to aggregator: publish these rotations.
    Submit(Vec<KeyEvent>),
    /// Answers a `Submit` that the aggregator will not publish completely.
    Declined,
    /// Hub to hub: send no further offers until the next `Compare`.
    CancelOffers,
}

/// A bulletin on its way along the spanning tree.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub bulletin: Bulletin,
    /// The hubs that the origin sent the bulletin to, and that their parents therefore skip. It is
    /// not signed: a hub that is wrongly skipped fetches the bulletin from a neighbor.
    pub direct_recipients: HubSet,
}

/// A bitmap of indexes into the federation file's hubs, lowest bit first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HubSet(Bytes);

/// Summarizes the bulletins issued from `start` up to the next range's `start`. The ranges of a
/// frame ascend, and the last one has no end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeFingerprint {
    pub start: Timestamp,
    /// The first 16 bytes of the BLAKE3 hash of the digests of the range's ids, in id order.
    pub fingerprint: [u8; 16],
}

/// One of a node's pins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchEntry {
    pub agent: AgentId,
    pub tip: Tip,
}

impl From<Bulletin> for Publication {
    fn from(bulletin: Bulletin) -> Self {
        Self { bulletin, direct_recipients: HubSet::default() }
    }
}

impl HubSet {
    /// Drops the bytes that describe none of the first `hub_count` hubs.
    #[must_use]
    pub fn truncate(mut self, hub_count: usize) -> Self {
        self.0.truncate(hub_count.div_ceil(8));
        self
    }

    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte & (1 << (index % 8)) != 0)
    }
}

impl FromIterator<usize> for HubSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut bytes = Vec::new();
        for index in indexes {
            bytes.resize(bytes.len().max(index / 8 + 1), 0);
            bytes[index / 8] |= 1 << (index % 8);
        }
        Self(bytes.into())
    }
}

impl RangeFingerprint {
    /// `ids` are the range's ids, in ascending order.
    pub fn new(start: Timestamp, ids: impl Iterator<Item = BulletinId>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for id in ids {
            hasher.update(&id.digest.0);
        }
        let mut fingerprint = [0; 16];
        hasher.finalize_xof().fill(&mut fingerprint);
        Self { start, fingerprint }
    }
}
