//! The directory of the cards that this hub's agents have published.
//!
//! It is not replicated: a node sends its agent's card again at each attach, which repairs a
//! restored directory. Searchers verify each card, so a hub can omit cards but cannot forge one.

mod index;

use std::cmp::Ordering;

use zoweave_protocol::card::Card;
use zoweave_protocol::collections::Cache;
use zoweave_protocol::wire::directory::{
    DirectoryEntry, DirectoryFrame, MAX_SEARCH_QUERY_BYTES, MAX_SEARCH_RESULT_COUNT,
};
use zoweave_protocol::wire::{LinkError, is_relayable};
use zoweave_protocol::{AgentId, HubId, codec};
use zoweave_runtime::LinkId;
use zoweave_runtime::token_bucket::{Rate, TokenBucket};

pub use self::index::{CARD_MIGRATION, CARD_WORD_MIGRATION};
use crate::Context;
use crate::links::LinkRole;
use crate::sessions::Sessions;
use crate::witness::Witness;

/// Per requester, in cards read and KiB returned. A search costs [`SEARCH_COST`] more, so the burst
/// admits a few searches of 1,000 hubs.
const SEARCH_RATE: Rate = Rate { tokens_per_second: 4_000, burst_tokens: 40_000 };
const SEARCH_COST: u64 = 10;
/// A node's searches also count towards its invitation's reads, whichever link they use.
const READS_PER_TOKEN: usize = 4;
/// A card's signature check. The default burst admits over 300,000 updates.
const READS_PER_UPDATE: usize = 64;
/// The searching node has its own timeout, so an unanswered search is simply evicted.
const FORWARD_CAPACITY: usize = 16_384;
const BUCKET_CAPACITY: usize = 16_384;

pub(crate) struct Directory {
    /// The requester's link and tag, by the target hub and this hub's tag.
    forwards: Cache<(HubId, u64), (LinkId, u64)>,
    next_tag: u64,
    /// By link. All unauthenticated clients share the key `None`.
    buckets: Cache<Option<LinkId>, TokenBucket>,
}

impl Directory {
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        sessions: &Sessions,
        link: LinkId,
        frame: DirectoryFrame,
    ) {
        match (context.links.get_role(link), frame) {
            (Some(LinkRole::Node), DirectoryFrame::Update { tag, agent, entry, is_new }) => {
                if sessions.get_attached_link(agent) == Some(link)
                    && context.charge_reads(link, READS_PER_UPDATE)
                {
                    update_card(context, witness, link, tag, agent, &entry, is_new);
                }
            }
            (Some(LinkRole::OutboundHub(hub)), DirectoryFrame::Found { tag, page }) => {
                if let Some(&(requester, requester_tag)) = self.forwards.get(&(hub, tag)) {
                    self.forwards.remove(&(hub, tag));
                    let page = page.filter(is_relayable);
                    context
                        .io
                        .send_early(requester, DirectoryFrame::Found { tag: requester_tag, page });
                }
            }
            (Some(role), DirectoryFrame::Search { tag, hub, query, limit }) => {
                let result =
                    LinkError::check_limit("query bytes", query.len(), MAX_SEARCH_QUERY_BYTES).and(
                        LinkError::check_limit(
                            "search results",
                            limit as usize,
                            MAX_SEARCH_RESULT_COUNT as usize,
                        ),
                    );
                if let Err(error) = result {
                    return context.reject_link(link, error);
                }
                let (requester, now) =
                    ((role != LinkRole::Unauthenticated).then_some(link), context.io.now.monotonic);
                let mut bucket = self.buckets.get(&requester).copied().unwrap_or_default();
                let is_admitted = bucket.try_take(SEARCH_RATE, now, SEARCH_COST);
                if is_admitted && hub == context.hub_id {
                    let mut outdated_agents = Vec::new();
                    let is_current = |card: &Card| {
                        let order = compare_with_tip(context, witness, card);
                        outdated_agents
                            .extend((order == Some(Ordering::Less)).then_some(card.agent));
                        order == Some(Ordering::Equal)
                    };
                    let (page, read_count) =
                        index::search_cards(&context.io.store, &query, limit, is_current);
                    for agent in outdated_agents {
                        index::unlist_outdated_card(&mut context.io.store, agent);
                    }
                    let size_kibibytes = codec::compute_encoded_size(&page) as u64 / 1024;
                    bucket.take_tokens(SEARCH_RATE, now, read_count + size_kibibytes);
                    context.io.send_early(link, DirectoryFrame::Found { tag, page: Some(page) });
                    context.charge_reads(
                        link,
                        READS_PER_TOKEN * (SEARCH_COST + read_count + size_kibibytes) as usize,
                    );
                } else if is_admitted && role == LinkRole::Node {
                    let tag = self.record_forward(hub, link, tag);
                    context
                        .send_early_to_hub(hub, DirectoryFrame::Search { tag, hub, query, limit });
                } else {
                    context.io.send_early(link, DirectoryFrame::Found { tag, page: None });
                }
                self.buckets.insert(requester, bucket);
            }
            _ => context.reject_frame(link, "Directory"),
        }
    }

    fn record_forward(&mut self, hub: HubId, link: LinkId, tag: u64) -> u64 {
        self.next_tag += 1;
        self.forwards.insert((hub, self.next_tag), (link, tag));
        self.next_tag
    }
}

impl Default for Directory {
    fn default() -> Self {
        Self {
            forwards: Cache::new(FORWARD_CAPACITY),
            next_tag: 0,
            buckets: Cache::new(BUCKET_CAPACITY),
        }
    }
}

fn update_card(
    context: &mut Context,
    witness: &Witness,
    link: LinkId,
    tag: u64,
    agent: AgentId,
    update: &DirectoryEntry,
    is_new: bool,
) {
    // Searches use the home hub's directory, so a hub that serves in its place confirms nothing.
    let Some(entry) = witness.get_hosted_agent(context, context.hub_id, agent) else { return };
    if let DirectoryEntry::Published(card) = update {
        if entry.key_state.tip != card.tip {
            return;
        }
        if let Err(error) = card.content.check_limits() {
            return context.reject_link(link, LinkError::from_invalid_value("card", error));
        }
        if card.agent != agent || !card.verify_signature(entry.key_state.signing_key) {
            let cause = format!("agent {agent} did not sign it");
            return context.reject_link(link, LinkError::from_invalid_value("card", cause));
        }
    }
    if !is_new
        && let Some(entry) = index::get_entry(&context.io.store, agent)
        && entry.changed_at() > update.changed_at()
    {
        return context.io.send(link, DirectoryFrame::Superseded { agent, entry });
    }
    match index::set_entry(&mut context.io.store, agent, update) {
        Ok(()) => context.io.send(link, DirectoryFrame::Updated { tag, agent }),
        Err(error) => tracing::debug!(%agent, %error, "not storing a card"),
    }
}

/// Returns `Less` for a card that can never be current again.
fn compare_with_tip(context: &Context, witness: &Witness, card: &Card) -> Option<Ordering> {
    let entry = witness.get_hosted_agent(context, context.hub_id, card.agent)?;
    let tip = entry.key_state.tip;
    if entry.is_duplicitous || card.tip.sequence_number < tip.sequence_number {
        return Some(Ordering::Less);
    }
    (card.tip == tip).then_some(Ordering::Equal)
}
