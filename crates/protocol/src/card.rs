//! What an agent says about itself in its hub's directory. docs/protocol/directory.md specifies it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::crypto::Verify;
use crate::delegation::{DelegationChain, MAX_CHAIN_LENGTH};
use crate::{AgentId, Domain, PublicKey, Signature, SigningKey, Timestamp, Tip};

const MAX_TITLE_BYTES: usize = 128;
/// With the other limits, it bounds the index rows of one card.
const MAX_DESCRIPTION_BYTES: usize = 2048;
const MAX_TAG_COUNT: usize = 32;
const MAX_TAG_BYTES: usize = 64;
/// Fits an A2A agent card with dozens of skills.
const MAX_DETAILS_BYTES: usize = 32 << 10;

/// An unverified card. Its signature shows who wrote it, not that its content is true.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub agent: AgentId,
    /// The tip whose signing key signed the card. A rotation invalidates the card.
    pub tip: Tip,
    pub content: CardContent,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedCardContent", into = "EncodedCardContent")]
pub struct CardContent {
    pub title: String,
    pub description: String,
    pub tags: Vec<String>,
    /// JSON text for applications. It is not searched.
    pub details: Option<String>,
    /// The agent's chain when it signed the card.
    pub chain: Option<DelegationChain>,
    pub published_at: Timestamp,
}

#[derive(Serialize, Deserialize)]
struct EncodedCardContent {
    title: String,
    description: String,
    tags: Vec<String>,
    details: CardDetails,
    published_at: Timestamp,
}

/// Cards from before version 0.4 have an optional text here, which decodes as one of the first two
/// variants.
#[derive(Serialize, Deserialize)]
enum CardDetails {
    Empty,
    Details(String),
    WithChain { details: Option<String>, chain: DelegationChain },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the card's {quantity} is {value}, expected {minimum} to {maximum}")]
pub struct CardError {
    quantity: &'static str,
    value: usize,
    minimum: usize,
    maximum: usize,
}

impl Card {
    pub fn sign(agent: AgentId, tip: Tip, content: CardContent, signing_key: &SigningKey) -> Self {
        let signature = signing_key.sign(Domain::Card, &(agent, tip, &content));
        Self { agent, tip, content, signature }
    }

    /// `signing_key` is the key at `self.tip` in the agent's verified log.
    #[must_use]
    pub fn verify_signature(&self, signing_key: PublicKey) -> bool {
        signing_key.verify(Domain::Card, &(self.agent, self.tip, &self.content), &self.signature)
    }
}

impl CardContent {
    pub fn check_limits(&self) -> Result<(), CardError> {
        let details_length = self.details.as_ref().map_or(0, String::len);
        let tags = self.tags.iter().map(|tag| ("tag length in bytes", tag.len(), 1, MAX_TAG_BYTES));
        let chain_length = self.chain.as_ref().map_or(0, |chain| chain.links().len());
        let fields = [
            ("chain length", chain_length, 0, MAX_CHAIN_LENGTH),
            ("title length in bytes", self.title.len(), 1, MAX_TITLE_BYTES),
            ("description length in bytes", self.description.len(), 0, MAX_DESCRIPTION_BYTES),
            ("tag count", self.tags.len(), 0, MAX_TAG_COUNT),
            ("details length in bytes", details_length, 0, MAX_DETAILS_BYTES),
        ];
        for (quantity, value, minimum, maximum) in fields.into_iter().chain(tags) {
            if !(minimum..=maximum).contains(&value) {
                return Err(CardError { quantity, value, minimum, maximum });
            }
        }
        Ok(())
    }

    /// Returns the words of the title, the description and the tags, and one for each claimed delegator.
    pub fn list_words(&self) -> BTreeSet<String> {
        self.list_words_with(fold_case)
    }

    pub fn list_words_with(&self, normalize_word: fn(&str) -> String) -> BTreeSet<String> {
        let texts = [&self.title, &self.description].into_iter().chain(&self.tags);
        let links = self.chain.iter().flat_map(DelegationChain::links);
        (texts.flat_map(|text| split_runs(text)).map(normalize_word))
            .chain(links.map(|link| format_delegator_word(link.delegator)))
            .collect()
    }

    /// Whether each word of `query` starts some word of the card.
    pub fn matches_query(&self, query: &str) -> bool {
        let words = self.list_words();
        split_words(query).all(|term| words.iter().any(|word| word.starts_with(&term)))
    }
}

impl From<CardContent> for EncodedCardContent {
    fn from(content: CardContent) -> Self {
        let CardContent { title, description, tags, details, chain, published_at } = content;
        let details = match chain {
            Some(chain) => CardDetails::WithChain { details, chain },
            None => details.map_or(CardDetails::Empty, CardDetails::Details),
        };
        Self { title, description, tags, details, published_at }
    }
}

impl From<EncodedCardContent> for CardContent {
    fn from(encoded: EncodedCardContent) -> Self {
        let EncodedCardContent { title, description, tags, details, published_at } = encoded;
        let (details, chain) = match details {
            CardDetails::Empty => (None, None),
            CardDetails::Details(details) => (Some(details), None),
            CardDetails::WithChain { details, chain } => (details, Some(chain)),
        };
        Self { title, description, tags, details, chain, published_at }
    }
}

/// Returns the word under which hubs index the cards that claim `delegator`. Its first letter,
/// U+01C2, keeps ordinary queries from matching it as a prefix.
pub fn format_delegator_word(delegator: AgentId) -> String {
    format!("\u{1c2}{}", hex::encode(&delegator.0[..12]))
}

/// Splits `text` into its runs of letters and digits, with their letter case folded.
pub fn split_words(text: &str) -> impl Iterator<Item = String> {
    split_runs(text).map(fold_case)
}

fn split_runs(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// Maps each character by itself, so a prefix stays a prefix. The conversion to upper case unites
/// `ς` with `σ` and `ß` with `ss`. The filter removes the combining dot that `İ` gains.
fn fold_case(word: &str) -> String {
    (word.chars().flat_map(char::to_lowercase).flat_map(char::to_uppercase))
        .flat_map(char::to_lowercase)
        .filter(|character| character.is_alphanumeric())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_content() -> CardContent {
        CardContent {
            title: "Übersetzer".into(),
            description: "Translates contracts, fast.".into(),
            tags: vec!["legal-tech".into()],
            details: Some("\"hidden\"".into()),
            chain: None,
            published_at: Timestamp(1),
        }
    }

    #[test]
    fn query_matches_word_prefixes_in_any_letter_case() {
        for (query, expected) in [
            ("", true),
            ("ÜBER", true),
            ("fast, translat", true),
            ("legal-tech", true),
            ("tracts", false),
            ("fast cheap", false),
            ("hidden", false),
        ] {
            assert_eq!(build_content().matches_query(query), expected, "query {query:?}");
        }
    }

    #[test]
    fn letter_case_is_folded_beyond_ascii() {
        for (title, query) in [("ΛΟΓΙΣΤΗΣ", "ΛΟΓΙΣ"), ("Straße", "STRASSE"), ("İzmir", "izm")]
        {
            let content = CardContent { title: title.into(), ..build_content() };
            assert!(content.matches_query(query), "query {query:?}");
        }
    }

    #[test]
    fn limits_apply_at_their_boundaries() {
        for (length, expected) in [(0, false), (1, true), (128, true), (129, false)] {
            let content = CardContent { title: "a".repeat(length), ..build_content() };
            assert_eq!(content.check_limits().is_ok(), expected, "title length {length}");
        }
    }
}
