//! A hub's configuration, with its quotas and its limits per invitation.

use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU64, NonZeroUsize};
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::Capabilities;
use zoweave_protocol::{Federation, InvitationId, Settings, SigningKey};
use zoweave_runtime::descriptors::DescriptorBudget;
use zoweave_runtime::token_bucket::Rate;

use crate::Predecessor;

/// Per origin and retention period. An honest origin uses at most half, which is over a million
/// rotations.
pub(crate) const ROTATION_QUOTA_BYTES: u64 = 1 << 30;
/// The default of `HubConfig::health_check_interval`. A check costs the group six signatures and no
/// write.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// What a hub's state machine is started with. None of it comes from the data directory.
#[derive(Debug, Clone)]
pub struct HubConfig {
    pub key: SigningKey,
    /// The version on disk at start. [`Context::federation`] is the version in force.
    pub federation: Federation,
    /// The versions that `federation` replaced on disk, in descending order.
    pub archived_federations: Vec<Federation>,
    pub settings: Settings,
    /// Addresses to dial instead of the federation file's, by hub name.
    pub peer_addresses: BTreeMap<String, String>,
    pub session_limits: SessionLimits,
    pub revoked_invitations: BTreeSet<InvitationId>,
    /// Whether the operator has drained the hub.
    pub is_drained: bool,
    pub quotas: Quotas,
    /// What this hub forwards for any one hub and its nodes. 0 refuses all tunnels.
    pub tunnel_bytes_per_second: u64,
    pub max_tunnel_count: usize,
    /// How many links to other hubs stay open while they are idle.
    pub warm_link_count: usize,
    /// How many hubs must ask for an agent to make it popular. With fewer, a listed agent would reveal
    /// one hub's contact, so only simulations lower it.
    pub popular_requester_count: usize,
    /// Rotations go to an aggregator while this many groups have some within a second. Only
    /// simulations lower it.
    pub busy_group_count: usize,
    /// A smaller federation has no aggregator, whom a dishonest hub could misuse. Only simulations
    /// lower it.
    pub min_aggregating_hub_count: usize,
    /// The stored rotations per origin. Cosigners rely on all hubs having the same value, so it is
    /// not a setting; only simulations lower it.
    pub rotation_quota_bytes: u64,
    /// How often an idle hub tests its cosigners with an empty round, and assesses its health. Only
    /// simulations, which run for days, raise it.
    pub health_check_interval: Duration,
    /// The data directory's creation time since the Unix epoch, if its file system records one.
    pub directory_created_at: Option<Duration>,
    /// What the process announces. Only simulations of other releases change it.
    pub capabilities: Capabilities,
    /// Set if this process has just stopped the previous release on the same store.
    pub predecessor: Option<Predecessor>,
}

impl HubConfig {
    /// A quarter of a gigabit link.
    pub const DEFAULT_TUNNEL_BYTES_PER_SECOND: u64 = 32 << 20;
    /// The five cosigners of a group can then carry 8,000 of its nodes.
    pub const MAX_TUNNEL_COUNT: usize = 4096;
    /// Bounds what idle links cost in a federation of any size; see journal/round-trips.md.
    pub const DEFAULT_WARM_LINK_COUNT: usize = 128;

    /// Returns a configuration with default settings and limits.
    pub fn new(key: SigningKey, federation: Federation) -> Self {
        Self {
            key,
            federation,
            archived_federations: Vec::new(),
            settings: Settings::default(),
            peer_addresses: BTreeMap::new(),
            session_limits: SessionLimits::default(),
            revoked_invitations: BTreeSet::new(),
            is_drained: false,
            quotas: Quotas::default(),
            tunnel_bytes_per_second: Self::DEFAULT_TUNNEL_BYTES_PER_SECOND,
            max_tunnel_count: Self::MAX_TUNNEL_COUNT,
            warm_link_count: Self::DEFAULT_WARM_LINK_COUNT,
            popular_requester_count: 3,
            busy_group_count: 16,
            min_aggregating_hub_count: 130,
            rotation_quota_bytes: ROTATION_QUOTA_BYTES,
            health_check_interval: HEALTH_CHECK_INTERVAL,
            directory_created_at: None,
            capabilities: Capabilities::SUPPORTED,
            predecessor: None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Quotas {
    pub sender_messages: u64,
    pub sender_bytes: ByteSize,
    /// Applies separately to the envelopes from a peer hub and to those for it.
    pub peer_messages: u64,
    pub peer_bytes: ByteSize,
    pub mailbox_messages: u64,
    pub mailbox_bytes: ByteSize,
    /// The key logs of each group that the hub cosigns for, unless more than that is free.
    pub group_bytes: ByteSize,
}

impl Quotas {
    /// What an agent or a key event counts towards `group_bytes`.
    pub(crate) const GROUP_ROW_BYTES: u64 = 512;
}

impl Default for Quotas {
    /// One sender can queue a million 1 KiB messages for an offline recipient.
    fn default() -> Self {
        Self {
            sender_messages: 1_500_000,
            sender_bytes: ByteSize::gib(4),
            peer_messages: 3_000_000,
            peer_bytes: ByteSize::gib(8),
            mailbox_messages: 4_500_000,
            mailbox_bytes: ByteSize::gib(12),
            group_bytes: ByteSize::gib(1),
        }
    }
}

/// Limits per invitation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SessionLimits {
    /// New agents, including those that move in.
    pub agents_per_second: NonZeroU64,
    pub agent_burst: u64,
    pub rotations_per_second: NonZeroU64,
    pub rotation_burst: u64,
    /// Reads for watch lists, agent listings and searches, at about 1 µs each.
    pub reads_per_second: NonZeroU64,
    pub read_burst: u64,
    /// Open links.
    pub links: NonZeroUsize,
}

/// The bursts create a hub's 100,000 agents, and rotate them, more than twice without a delay.
/// Half of the read burst covers the watch lists of 8 million pins, and the rate is a tenth of a
/// core. 8,000 links can be replaced three times before the first of them time out.
impl Default for SessionLimits {
    fn default() -> Self {
        Self {
            agents_per_second: const { NonZeroU64::new(10).unwrap() },
            agent_burst: 250_000,
            rotations_per_second: const { NonZeroU64::new(100).unwrap() },
            rotation_burst: 1_000_000,
            reads_per_second: const { NonZeroU64::new(100_000).unwrap() },
            read_burst: 20_000_000,
            links: const { NonZeroUsize::new(32_768).unwrap() },
        }
    }
}

impl SessionLimits {
    /// Leaves an eighth of the hub's links to its peers and to the other invitations.
    #[must_use]
    pub fn limit_to_descriptors(self, budget: DescriptorBudget) -> Self {
        let max_links = NonZeroUsize::new(budget.link_count / 8 * 7);
        Self { links: max_links.map_or(self.links, |max_links| max_links.min(self.links)), ..self }
    }

    pub(crate) fn read_rate(self) -> Rate {
        Rate { tokens_per_second: self.reads_per_second.get(), burst_tokens: self.read_burst }
    }

    pub(crate) fn creation_rate(self) -> Rate {
        Rate { tokens_per_second: self.agents_per_second.get(), burst_tokens: self.agent_burst }
    }

    pub(crate) fn rotation_rate(self) -> Rate {
        Rate {
            tokens_per_second: self.rotations_per_second.get(),
            burst_tokens: self.rotation_burst,
        }
    }
}
