//! Asks the hubs for matching cards, and verifies each one against its agent's current key.
//!
//! Hubs are asked in the order of the federation file from the node's own hub on, a bounded number
//! at a time, until enough cards have verified. A hub that lies or is silent affects only its own
//! share of the results.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use zoweave_client::types::{
    Address, ApiError, ErrorCode, SearchRequest, SearchResponse, SearchResult,
};
use zoweave_protocol::card::{Card, format_delegator_word};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::directory::{
    DirectoryFrame, MAX_SEARCH_QUERY_BYTES, MAX_SEARCH_RESULT_COUNT, SearchPage,
};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::{LinkId, RequestId, Timers};

use super::describe_card;
use crate::Context;
use crate::contacts::resolve_address;
use crate::identity::Identity;
use crate::links::Links;
use crate::pins::{ChainError, Pins, Resolution};

/// For a hub's answer, and again for the key lookups of its cards.
const HUB_TIMEOUT: Duration = Duration::from_secs(3);
/// No further hub is asked after this time, so that the reply precedes a client's timeout.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CONCURRENT_HUB_COUNT: usize = 64;
const MAX_SEARCH_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Searches {
    searches: HashMap<RequestId, Search>,
    /// When each search next needs attention.
    timers: Timers<RequestId>,
    next_tag: u64,
}

struct Search {
    link: LinkId,
    query: String,
    delegator: Option<AgentId>,
    limit: u32,
    deadline: Instant,
    unasked_hubs: VecDeque<HubId>,
    open_hubs: Vec<OpenHub>,
    response: SearchResponse,
}

struct OpenHub {
    hub: HubId,
    tag: u64,
    deadline: Instant,
    /// The unverified cards, once the hub has answered.
    cards: Option<Vec<Card>>,
}

impl Searches {
    pub fn start_search(
        &mut self,
        context: &Context,
        links: &Links,
        identity: &Identity,
        request: RequestId,
        SearchRequest { query, hub, delegator, limit }: SearchRequest,
    ) -> Result<(), ApiError> {
        let delegator = delegator.map(|address| resolve_address(context, identity, &address));
        let delegator = delegator.transpose()?.map(|(id, _)| id);
        let prefix = delegator.map(|id| format_delegator_word(id) + " ").unwrap_or_default();
        let max_query_bytes = MAX_SEARCH_QUERY_BYTES - prefix.len();
        if query.len() > max_query_bytes || !(1..=MAX_SEARCH_RESULT_COUNT).contains(&limit) {
            return Err(ApiError::invalid_request(format!(
                "query has {} bytes and limit is {limit}, expected at most \
                 {max_query_bytes} bytes and 1 to {MAX_SEARCH_RESULT_COUNT}",
                query.len()
            )));
        }
        if self.searches.len() >= MAX_SEARCH_COUNT {
            let message = format!("the node is running its limit of {MAX_SEARCH_COUNT} searches");
            return Err(ApiError::new(ErrorCode::Backpressure, message));
        }
        let link = (links.get_lookup_link()).ok_or_else(|| {
            ApiError::new(ErrorCode::Unavailable, "the node has no link to its hub")
        })?;
        let unasked_hubs =
            select_hubs(context, hub.as_deref(), links.get_hub(link).map(|hub| hub.member))?;
        let (now, response) = (context.io.now.monotonic, SearchResponse::default());
        let (query, deadline, open_hubs) = (prefix + &query, now + SEARCH_TIMEOUT, Vec::new());
        let search =
            Search { link, query, delegator, limit, deadline, unasked_hubs, open_hubs, response };
        self.searches.insert(request, search);
        self.timers.set(request, now);
        Ok(())
    }

    pub fn handle_page(&mut self, tag: u64, page: Option<SearchPage>) {
        for (&request, search) in &mut self.searches {
            let is_awaited = |open: &&mut OpenHub| open.tag == tag && open.cards.is_none();
            let Some(open) = search.open_hubs.iter_mut().find(is_awaited) else { continue };
            match page {
                Some(SearchPage { mut cards, is_truncated }) => {
                    cards.truncate(search.limit as usize);
                    cards.retain(|card| {
                        card.content.check_limits().is_ok()
                            && card.content.matches_query(&search.query)
                    });
                    search.response.truncated |= is_truncated;
                    (open.cards, open.deadline) = (Some(cards), open.deadline + HUB_TIMEOUT);
                }
                None => open.deadline = Instant::default(),
            }
            return self.timers.set(request, Instant::default());
        }
    }

    pub fn handle_lookup_finished(&mut self, agent: AgentId) {
        for (&request, search) in &self.searches {
            let mut cards = search.open_hubs.iter().flat_map(|open| &open.cards).flatten();
            if cards.any(|card| card.agent == agent) {
                self.timers.set(request, Instant::default());
            }
        }
    }

    pub fn flush(&mut self, context: &mut Context, pins: &mut Pins) {
        while let Some(request) = self.timers.pop_due(context.io.now.monotonic) {
            let mut search = self.searches.swap_remove(&request).expect("each timer has a search");
            for open in std::mem::take(&mut search.open_hubs) {
                search.verify_cards(context, pins, open);
            }
            search.ask_hubs(context, &mut self.next_tag);
            match search.open_hubs.iter().map(|open| open.deadline).min() {
                Some(deadline) if !search.is_full() => {
                    self.timers.set(request, deadline);
                    self.searches.insert(request, search);
                }
                _ => context.io.reply(request, search.into_response().into()),
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }
}

impl Search {
    fn is_full(&self) -> bool {
        self.response.items.len() >= self.limit as usize
    }

    fn ask_hubs(&mut self, context: &mut Context, next_tag: &mut u64) {
        let now = context.io.now.monotonic;
        while !self.is_full()
            && now < self.deadline
            && self.open_hubs.len() < MAX_CONCURRENT_HUB_COUNT
            && let Some(hub) = self.unasked_hubs.pop_front()
        {
            *next_tag += 1;
            let (tag, query, limit) = (*next_tag, self.query.clone(), self.limit);
            context.io.send_early(self.link, DirectoryFrame::Search { tag, hub, query, limit });
            self.open_hubs.push(OpenHub { hub, tag, deadline: now + HUB_TIMEOUT, cards: None });
        }
    }

    /// Moves the verified cards of `open` to the response, and keeps it while it has unverified ones.
    fn verify_cards(&mut self, context: &mut Context, pins: &mut Pins, mut open: OpenHub) {
        let Some(hub_name) = context.federation.get_hub(open.hub).map(|hub| hub.name.clone())
        else {
            return;
        };
        if let Some(cards) = &mut open.cards {
            cards.retain(|card| {
                self.is_full()
                    || self.verify_card(context, pins, (open.hub, &hub_name), card).is_pending()
            });
            if cards.is_empty() {
                return;
            }
        }
        if open.deadline <= context.io.now.monotonic {
            self.response.unavailable_hubs.push(hub_name);
        } else {
            self.open_hubs.push(open);
        }
    }

    /// Adds `card` to the response if it verifies and has the requested delegator.
    fn verify_card(
        &mut self,
        context: &mut Context,
        pins: &mut Pins,
        (hub, hub_name): (HubId, &str),
        card: &Card,
    ) -> Poll<()> {
        let resolution = pins.resolve_peer(context, card.agent, Some(hub));
        let chain = card.content.chain.as_ref();
        let chain_result = chain.map(|chain| pins.check_chain(context, card.agent, chain));
        let peer = match resolution {
            Resolution::Failed(_) => return Poll::Ready(()),
            Resolution::Ready(peer) if chain_result != Some(Err(ChainError::Pending)) => peer,
            _ => return Poll::Pending,
        };
        let chain = chain.filter(|_| chain_result == Some(Ok(())));
        let delegators = chain.map(|chain| chain.list_delegators()).unwrap_or_default();
        if (peer.tip, peer.home) == (card.tip, hub)
            && self.delegator.is_none_or(|delegator| delegators.contains(&delegator))
            && self.response.items.iter().all(|item| item.id != card.agent)
            && card.verify_signature(peer.signing_key)
        {
            self.response.items.push(SearchResult {
                id: card.agent,
                address: Address::new(card.agent, hub_name),
                tip: card.tip,
                delegators,
                card: describe_card(card.content.clone()),
            });
        }
        Poll::Ready(())
    }

    fn into_response(mut self) -> SearchResponse {
        self.response.truncated |= !self.open_hubs.is_empty() || !self.unasked_hubs.is_empty();
        self.response.items.sort_by_cached_key(|item| (item.card.title.to_lowercase(), item.id));
        self.response.unavailable_hubs.sort();
        self.response
    }
}

fn select_hubs(
    context: &Context,
    hub_name: Option<&str>,
    own_hub: Option<HubId>,
) -> Result<VecDeque<HubId>, ApiError> {
    let federation = &context.federation;
    if let Some(name) = hub_name {
        let error =
            || ApiError::invalid_request(format!("the federation has no hub named {name:?}"));
        return Ok([federation.find_hub(name).ok_or_else(error)?.id].into());
    }
    let mut hubs: VecDeque<HubId> = federation.hubs().iter().map(|hub| hub.id).collect();
    hubs.rotate_left(own_hub.and_then(|hub| federation.get_index(hub)).unwrap_or(0));
    Ok(hubs)
}
