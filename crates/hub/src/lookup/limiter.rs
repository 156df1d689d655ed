//! Bounds the CPU, bandwidth and memory that each link can spend on lookups.
//!
//! A token is about 10 µs of work: one query, or 1 KiB of a reply. All unauthenticated clients share a second
//! budget, and so do the links of each invitation, so more links gain nothing. Shown events have a
//! budget of their own per link, so no one else's traffic can block an emergency rotation.

use serde::Serialize;
use zoweave_protocol::collections::{Cache, HashMap};
use zoweave_protocol::{AgentId, InvitationId, codec};
use zoweave_runtime::LinkId;
use zoweave_runtime::token_bucket::{Rate, TokenBucket};

use crate::Context;
use crate::links::LinkRole;

pub(crate) const UNAUTHENTICATED_RATE: Rate =
    Rate { tokens_per_second: 10_000, burst_tokens: 30_000 };
const SHARED_UNAUTHENTICATED_RATE: Rate = Rate { tokens_per_second: 25_000, burst_tokens: 75_000 };
/// A node with 10,000 agents resolves a new peer for each at once.
const NODE_RATE: Rate = Rate { tokens_per_second: 25_000, burst_tokens: 100_000 };
const INVITATION_RATE: Rate = Rate { tokens_per_second: 50_000, burst_tokens: 300_000 };
const HUB_RATE: Rate = Rate { tokens_per_second: 100_000, burst_tokens: 400_000 };
/// In events. A node with 10,000 agents shows an emergency rotation of each at once.
const SHOW_RATE: Rate = Rate { tokens_per_second: 5_000, burst_tokens: 50_000 };
/// In events. An honest sender shows no invalid event, so a link gets to waste few signature checks.
const INVALID_EVENT_COST: u64 = 1_000;
/// In events that extend one agent's log. Only the agent's controller can spend these.
const EXTENSION_RATE: Rate = Rate { tokens_per_second: 10, burst_tokens: 1_000 };
/// Shown events that the hub broadcasts because their group is unreachable. Each is verified first.
const FALLBACK_RATE: Rate = Rate { tokens_per_second: 1, burst_tokens: 100 };
const BYTES_PER_TOKEN: usize = 1024;
/// Requests that are held or forwarded. A query takes about 300 bytes meanwhile.
const MAX_OPEN_COUNT_PER_LINK: usize = 32_768;
const MAX_OPEN_COUNT: usize = 524_288;
/// Unauthenticated clients may open requests only while fewer than this many are open in total.
const MAX_UNAUTHENTICATED_OPEN_COUNT: usize = 65_536;
const AGENT_BUCKET_CAPACITY: usize = 16_384;

pub(crate) struct Limiter {
    links: HashMap<LinkId, LinkBudget>,
    /// By invitation. All unauthenticated clients share the key `None`.
    shared_buckets: HashMap<Option<InvitationId>, TokenBucket>,
    extensions: Cache<AgentId, TokenBucket>,
    fallbacks: TokenBucket,
    open_count: usize,
}

#[derive(Default)]
struct LinkBudget {
    requests: TokenBucket,
    shown_events: TokenBucket,
    open_count: usize,
}

impl Limiter {
    /// Takes `token_count` tokens, or returns false if the link is over its rate.
    pub fn admit_request(&mut self, context: &Context, link: LinkId, token_count: u64) -> bool {
        let now = context.io.now.monotonic;
        let is_admitted =
            self.list_buckets(context, link).all(|(bucket, rate)| bucket.has_tokens(rate, now));
        if is_admitted {
            self.charge_tokens(context, link, token_count);
        }
        is_admitted
    }

    pub fn charge_reply(&mut self, context: &Context, link: LinkId, reply: &impl Serialize) {
        let token_count = codec::compute_encoded_size(reply) / BYTES_PER_TOKEN;
        self.charge_tokens(context, link, token_count as u64);
    }

    pub fn admit_shown_events(
        &mut self,
        context: &Context,
        link: LinkId,
        agent: AgentId,
        event_count: usize,
    ) -> bool {
        let (now, budget) = (context.io.now.monotonic, self.links.entry(link).or_default());
        self.extensions.get(&agent).is_none_or(|bucket| bucket.has_tokens(EXTENSION_RATE, now))
            && budget.shown_events.try_take(SHOW_RATE, now, event_count as u64)
    }

    pub fn charge_extension(&mut self, context: &Context, agent: AgentId, event_count: usize) {
        let mut bucket = self.extensions.get(&agent).copied().unwrap_or_default();
        bucket.take_tokens(EXTENSION_RATE, context.io.now.monotonic, event_count as u64);
        self.extensions.insert(agent, bucket);
    }

    /// A hub is exempt, since it forwards events that it cannot verify.
    pub fn charge_invalid_event(&mut self, context: &Context, link: LinkId) {
        if !matches!(context.links.get_role(link), Some(LinkRole::InboundHub(_)))
            && let Some(budget) = self.links.get_mut(&link)
        {
            budget.shown_events.take_tokens(
                SHOW_RATE,
                context.io.now.monotonic,
                INVALID_EVENT_COST,
            );
        }
    }

    pub fn admit_fallback(&mut self, context: &Context, event_count: usize) -> bool {
        self.fallbacks.try_take(FALLBACK_RATE, context.io.now.monotonic, event_count as u64)
    }

    /// Counts a request that is answered later, or returns false if too many are open.
    pub fn open_request(&mut self, context: &Context, link: LinkId) -> bool {
        let is_unauthenticated = context.links.get_role(link) == Some(LinkRole::Unauthenticated);
        let max_open_count =
            if is_unauthenticated { MAX_UNAUTHENTICATED_OPEN_COUNT } else { MAX_OPEN_COUNT };
        let budget = self.links.entry(link).or_default();
        let is_admitted =
            budget.open_count < MAX_OPEN_COUNT_PER_LINK && self.open_count < max_open_count;
        budget.open_count += usize::from(is_admitted);
        self.open_count += usize::from(is_admitted);
        is_admitted
    }

    pub fn close_request(&mut self, link: LinkId) {
        self.open_count -= 1;
        if let Some(budget) = self.links.get_mut(&link) {
            // A reply that is charged after the link has closed creates a new budget.
            budget.open_count = budget.open_count.saturating_sub(1);
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.links.swap_remove(&link);
    }

    pub fn charge_tokens(&mut self, context: &Context, link: LinkId, token_count: u64) {
        for (bucket, rate) in self.list_buckets(context, link) {
            bucket.take_tokens(rate, context.io.now.monotonic, token_count);
        }
    }

    /// Lists nothing for a closed link.
    fn list_buckets(
        &mut self,
        context: &Context,
        link: LinkId,
    ) -> impl Iterator<Item = (&mut TokenBucket, Rate)> {
        let role = context.links.get_role(link);
        let rate = role.map(|role| match role {
            LinkRole::Unauthenticated => UNAUTHENTICATED_RATE,
            LinkRole::Node => NODE_RATE,
            LinkRole::InboundHub(_) | LinkRole::OutboundHub(_) => HUB_RATE,
        });
        let own = rate.map(|rate| (&mut self.links.entry(link).or_default().requests, rate));
        let shared_rate = match role {
            Some(LinkRole::Unauthenticated) => Some(SHARED_UNAUTHENTICATED_RATE),
            Some(LinkRole::Node) => Some(INVITATION_RATE),
            _ => None,
        };
        let shared_entry = self.shared_buckets.entry(context.links.get_invitation(link));
        own.into_iter().chain(shared_rate.map(|rate| (shared_entry.or_default(), rate)))
    }
}

impl Default for Limiter {
    fn default() -> Self {
        Self {
            links: HashMap::default(),
            shared_buckets: HashMap::default(),
            extensions: Cache::new(AGENT_BUCKET_CAPACITY),
            fallbacks: TokenBucket::default(),
            open_count: 0,
        }
    }
}
