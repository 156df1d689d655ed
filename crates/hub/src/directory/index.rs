//! The stored cards, and an inverted index of their words.
//!
//! The cards of former tips leave the index when a search meets them.

use std::collections::BTreeSet;
use std::ops::Bound;

use zoweave_protocol::card::{Card, split_words};
use zoweave_protocol::wire::directory::{DirectoryEntry, SearchPage};
use zoweave_protocol::{AgentId, Timestamp, codec};
use zoweave_runtime::store::{Account, AccountKind, AdmissionError, Migration};
use zoweave_runtime::{Store, Table};

use crate::table_ids;

/// The most index rows that a search reads per word, and so the most cards that it reads.
const MAX_CANDIDATE_COUNT: usize = 1000;
/// A search tries this many of the query's words to find one that selects few cards.
const MAX_INDEXED_TERM_COUNT: usize = 4;

const CARDS: Table<AgentId, Card> = Table::new(table_ids::CARDS);
const CARD_WORDS: Table<(String, AgentId), ()> = Table::new(table_ids::CARD_WORDS);
/// Cards of former tips. They are not searched, but a restored node may need them.
const OUTDATED_CARDS: Table<AgentId, Card> = Table::new(table_ids::OUTDATED_CARDS);
const WITHDRAWALS: Table<AgentId, Timestamp> = Table::new(table_ids::CARD_WITHDRAWALS);

pub const CARD_MIGRATION: Migration = Migration {
    format_version: 2,
    name: "charge_cards",
    run_batch: |batch| {
        batch.rewrite_rows(&CARDS, |store, _, card| {
            let words = list_format_2_words(&card);
            store.charge_account(&build_account(), estimate_size_with(&card, &words))
        })
    },
};

pub const CARD_WORD_MIGRATION: Migration = Migration {
    format_version: 3,
    name: "fold_card_words",
    run_batch: |batch| {
        batch.rewrite_rows(&CARDS, |store, agent, card| {
            let (old_words, words) = (list_format_2_words(&card), card.content.list_words());
            store.release_account(&build_account(), estimate_size_with(&card, &old_words));
            store.charge_account(&build_account(), estimate_size_with(&card, &words));
            replace_words(store, agent, &old_words, &words);
        })
    },
};

fn list_format_2_words(card: &Card) -> BTreeSet<String> {
    card.content.list_words_with(str::to_lowercase)
}

pub(super) fn get_entry(store: &Store, agent: AgentId) -> Option<DirectoryEntry> {
    (get_card(store, agent).map(|card| DirectoryEntry::Published(Box::new(card))))
        .or_else(|| store.get(&WITHDRAWALS, &agent).map(DirectoryEntry::Withdrawn))
}

/// A card that does not grow is always admitted, so a listing follows its agent's rotations.
pub(super) fn set_entry(
    store: &mut Store,
    agent: AgentId,
    entry: &DirectoryEntry,
) -> Result<(), AdmissionError> {
    if get_entry(store, agent).as_ref() == Some(entry) && !store.contains(&OUTDATED_CARDS, &agent) {
        return Ok(());
    }
    let old_card = get_card(store, agent);
    let card = match entry {
        DirectoryEntry::Published(card) => Some(&**card),
        DirectoryEntry::Withdrawn(_) => None,
    };
    let (account, old_size, size) =
        (build_account(), old_card.as_ref().map(estimate_size), card.map(estimate_size));
    if let Some(size) = size.filter(|_| size > old_size) {
        store.check_admission(&account, size)?;
    }
    old_size.inspect(|size| store.release_account(&account, *size));
    size.inspect(|size| store.charge_account(&account, *size));
    store.delete(&OUTDATED_CARDS, &agent);
    match entry {
        DirectoryEntry::Published(_) => store.delete(&WITHDRAWALS, &agent),
        DirectoryEntry::Withdrawn(time) => store.put(&WITHDRAWALS, &agent, time),
    }
    replace_listed_card(store, agent, card);
    Ok(())
}

/// Keeps later searches from spending their candidates on the card.
pub(super) fn unlist_outdated_card(store: &mut Store, agent: AgentId) {
    if let Some(card) = replace_listed_card(store, agent, None) {
        store.put(&OUTDATED_CARDS, &agent, &card);
    }
}

fn get_card(store: &Store, agent: AgentId) -> Option<Card> {
    store.get(&CARDS, &agent).or_else(|| store.get(&OUTDATED_CARDS, &agent))
}

/// Returns the previous card.
fn replace_listed_card(store: &mut Store, agent: AgentId, card: Option<&Card>) -> Option<Card> {
    let old_card = store.get(&CARDS, &agent);
    let [old_words, words] = [old_card.as_ref(), card]
        .map(|card| card.map(|card| card.content.list_words()).unwrap_or_default());
    replace_words(store, agent, &old_words, &words);
    match card {
        Some(card) => store.put(&CARDS, &agent, card),
        None => store.delete(&CARDS, &agent),
    }
    old_card
}

fn replace_words(
    store: &mut Store,
    agent: AgentId,
    old_words: &BTreeSet<String>,
    words: &BTreeSet<String>,
) {
    for word in old_words.difference(words) {
        store.delete(&CARD_WORDS, &(word.clone(), agent));
    }
    for word in words.difference(old_words) {
        store.put(&CARD_WORDS, &(word.clone(), agent), &());
    }
}

fn build_account() -> Account {
    Account::root().child(AccountKind("directory"), &())
}

fn estimate_size(card: &Card) -> u64 {
    estimate_size_with(card, &card.content.list_words())
}

/// Counts the content and the index rows of `words`.
fn estimate_size_with(card: &Card, words: &BTreeSet<String>) -> u64 {
    let index_bytes: usize = words.iter().map(|word| word.len() + size_of::<AgentId>()).sum();
    (codec::compute_encoded_size(&card.content) + index_bytes) as u64
}

/// Returns up to `limit` matching cards that pass `is_current`, and the number of cards read.
pub(super) fn search_cards(
    store: &Store,
    query: &str,
    limit: u32,
    mut is_current: impl FnMut(&Card) -> bool,
) -> (SearchPage, u64) {
    let candidates = (split_words(query).take(MAX_INDEXED_TERM_COUNT))
        .map(|term| list_candidates(store, term))
        .min_by_key(|(agents, is_truncated)| (*is_truncated, agents.len()));
    let Some((agents, is_truncated)) = candidates else {
        return list_cards(store, limit, is_current);
    };
    let (candidate_count, mut unread_agents) = (agents.len(), agents.into_iter());
    let cards = (unread_agents.by_ref().filter_map(|agent| store.get(&CARDS, &agent)))
        .filter(|card| card.content.matches_query(query) && is_current(card))
        .take(limit as usize)
        .collect();
    let page = SearchPage { cards, is_truncated: is_truncated || unread_agents.len() > 0 };
    (page, (candidate_count - unread_agents.len()) as u64)
}

/// The search without words.
fn list_cards(
    store: &Store,
    limit: u32,
    mut is_current: impl FnMut(&Card) -> bool,
) -> (SearchPage, u64) {
    let (mut cards, mut start, mut read_count) = (Vec::new(), Bound::Unbounded, 0);
    let is_truncated = loop {
        let Some((agent, card)) = store.scan(&CARDS, (start, Bound::Unbounded), 1).pop() else {
            break false;
        };
        if cards.len() == limit as usize || read_count == MAX_CANDIDATE_COUNT {
            break true;
        }
        (start, read_count) = (Bound::Excluded(agent), read_count + 1);
        cards.extend(Some(card).filter(&mut is_current));
    };
    (SearchPage { cards, is_truncated }, read_count as u64)
}

/// Returns agents with a word that starts with `term`, and whether there may be more.
fn list_candidates(store: &Store, term: String) -> (BTreeSet<AgentId>, bool) {
    let end = (format!("{term}{}", char::MAX), AgentId::MIN);
    let rows = store.scan(&CARD_WORDS, (term, AgentId::MIN)..end, MAX_CANDIDATE_COUNT);
    (rows.iter().map(|((_, agent), ())| *agent).collect(), rows.len() == MAX_CANDIDATE_COUNT)
}
