//! The stored cards, and an inverted index of their words.

use std::collections::BTreeSet;

use zoweave_protocol::card::{Card, split_words};
use zoweave_protocol::wire::directory::SearchPage;
use zoweave_protocol::{AgentId, codec};
use zoweave_runtime::store::{Account, AccountKind, AdmissionError, Migration};
use zoweave_runtime::{Store, Table};

use crate::table_ids;

/// The most index rows that a search reads per word, and so the most cards that it reads.
const MAX_CANDIDATE_COUNT: usize = 1000;
/// A search tries this many of the query's words to find one that selects few cards.
const MAX_INDEXED_TERM_COUNT: usize = 4;

const CARDS: Table<AgentId, Card> = Table::new(table_ids::CARDS);
const CARD_WORDS: Table<(String, AgentId), ()> = Table::new(table_ids::CARD_WORDS);

pub const CARD_MIGRATION: Migration = Migration {
    format_version: 2,
    name: "charge_cards",
    run_batch: |batch| {
        batch.rewrite_rows(&CARDS, |store, _, card| {
            store.charge_account(&build_account(), estimate_size(&card))
        })
    },
};

/// A card that does not grow is always admitted, so a listing follows its agent's rotations.
pub(super) fn set_card(
    store: &mut Store,
    agent: AgentId,
    card: Option<&Card>,
) -> Result<(), AdmissionError> {
    let old_card = store.get(&CARDS, &agent);
    if old_card.as_ref() == card {
        return Ok(());
    }
    let (account, old_size, size) =
        (build_account(), old_card.as_ref().map(estimate_size), card.map(estimate_size));
    if let Some(size) = size.filter(|_| size > old_size) {
        store.check_admission(&account, size)?;
    }
    old_size.inspect(|size| store.release_account(&account, *size));
    size.inspect(|size| store.charge_account(&account, *size));
    let [old_words, words] = [old_card.as_ref(), card]
        .map(|card| card.map(|card| card.content.list_words()).unwrap_or_default());
    for word in old_words.difference(&words) {
        store.delete(&CARD_WORDS, &(word.clone(), agent));
    }
    for word in words.difference(&old_words) {
        store.put(&CARD_WORDS, &(word.clone(), agent), &());
    }
    match card {
        Some(card) => store.put(&CARDS, &agent, card),
        None => store.delete(&CARDS, &agent),
    }
    Ok(())
}

fn build_account() -> Account {
    Account::root().child(AccountKind("directory"), &())
}

/// Counts the content and its index rows.
fn estimate_size(card: &Card) -> u64 {
    let index_bytes: usize =
        card.content.list_words().iter().map(|word| word.len() + size_of::<AgentId>()).sum();
    (codec::compute_encoded_size(&card.content) + index_bytes) as u64
}

/// Returns up to `limit` matching cards that pass `is_current`, and the number of cards read.
pub(super) fn search_cards(
    store: &Store,
    query: &str,
    limit: u32,
    is_current: impl Fn(&Card) -> bool,
) -> (SearchPage, u64) {
    let candidates = (split_words(query).take(MAX_INDEXED_TERM_COUNT))
        .map(|term| list_candidates(store, term))
        .min_by_key(|(agents, is_truncated)| (*is_truncated, agents.len()));
    let (agents, is_truncated) = candidates.unwrap_or_else(|| {
        let rows = store.scan(&CARDS, .., limit as usize + 1);
        (rows.iter().map(|(agent, _)| *agent).collect(), rows.len() > limit as usize)
    });
    let (candidate_count, mut unread_agents) = (agents.len(), agents.into_iter());
    let cards = (unread_agents.by_ref().filter_map(|agent| store.get(&CARDS, &agent)))
        .filter(|card| card.content.matches_query(query) && is_current(card))
        .take(limit as usize)
        .collect();
    let page = SearchPage { cards, is_truncated: is_truncated || unread_agents.len() > 0 };
    (page, (candidate_count - unread_agents.len()) as u64)
}

/// Returns agents with a word that starts with `term`, and whether there may be more.
fn list_candidates(store: &Store, term: String) -> (BTreeSet<AgentId>, bool) {
    let end = (format!("{term}{}", char::MAX), AgentId::MIN);
    let rows = store.scan(&CARD_WORDS, (term, AgentId::MIN)..end, MAX_CANDIDATE_COUNT);
    (rows.iter().map(|((_, agent), ())| *agent).collect(), rows.len() == MAX_CANDIDATE_COUNT)
}
