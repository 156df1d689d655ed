//! An agent's entry in the session log: how far its node has got, and which messages it may have
//! given to a handler. docs/protocol/session-log.md gives the rules.

use std::sync::LazyLock;

use blake3::hazmat::{ContextKey, HasherExt, hash_derive_key_context};
use serde::{Deserialize, Serialize};

use crate::{AgentId, DecryptionKey, MessageId, Name, StateVersion, Timestamp, codec};

/// Keeps an entry below 1 MiB, so that it always travels and is stored whole.
pub const MAX_CLAIM_COUNT: usize = 32_768;

/// A message that a node has claimed or failed, or a task that it has opened. Claims sort by expiry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoggedClaim {
    pub expires_at: Timestamp,
    pub digest: [u8; 16],
}

impl LoggedClaim {
    /// The digest is keyed with the recipient's name, which no hub is sent, and which a node
    /// recovers even after it has lost its disk and replaced its rotation secret.
    pub fn compute_digest(recipient_name: &Name, sender: AgentId, id: MessageId) -> [u8; 16] {
        static CONTEXT: LazyLock<ContextKey> =
            LazyLock::new(|| hash_derive_key_context("zoweave 2 claim digest"));
        let mut hasher = blake3::Hasher::new_from_context_key(&CONTEXT);
        let digest = hasher.update(&sender.0).update(&id.0).update(recipient_name.as_bytes());
        let digest = digest.finalize();
        std::array::from_fn(|index| digest.as_bytes()[index])
    }

    /// Returns the digest of `fact` about a message that the agent `name` has sent or received.
    pub fn compute_fact_digest(name: &Name, fact: &impl Serialize) -> [u8; 16] {
        let digest = blake3::derive_key("zoweave 3 fact digest", &codec::encode(&(name, fact)));
        std::array::from_fn(|index| digest[index])
    }

    /// Returns the element of [`SessionEntry::deliveries`] for this claim. Its digest is a MAC under the
    /// recipient's `key`, so a hub cannot compute it from the claim.
    pub fn authenticate_delivery(self, key: &DecryptionKey) -> Self {
        static CONTEXT: LazyLock<ContextKey> =
            LazyLock::new(|| hash_derive_key_context("zoweave 2 delivery mac"));
        let mut hasher = blake3::Hasher::new_from_context_key(&CONTEXT);
        hasher.update(key.expose_seed()).update(&self.digest);
        let mac = hasher.update(&self.expires_at.0.to_be_bytes()).finalize();
        Self { digest: std::array::from_fn(|index| mac.as_bytes()[index]), ..self }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionEntry {
    pub version: StateVersion,
    pub claims: Vec<LoggedClaim>,
    /// The latest expiry of any claim that was dropped from `claims`.
    pub horizon: Timestamp,
    /// `claims` is incomplete for the messages whose recipient sequence number is below this.
    pub mail_fence: u32,
    /// [`LoggedClaim::authenticate_delivery`] of the recent claims that a consumer has acknowledged.
    /// Only the primary keeps them, in memory.
    pub deliveries: Vec<LoggedClaim>,
}

impl SessionEntry {
    pub fn merge(&mut self, other: Self) {
        self.version = self.version.max(other.version);
        self.claims.extend(other.claims);
        self.deliveries.extend(other.deliveries);
        self.horizon = self.horizon.max(other.horizon);
        self.mail_fence = self.mail_fence.max(other.mail_fence);
    }

    /// Whether `claim` is listed, or is at or before the horizon. The claims must be normalized.
    pub fn covers_claim(&self, claim: &LoggedClaim) -> bool {
        claim.expires_at <= self.horizon || self.claims.binary_search(claim).is_ok()
    }

    /// Sorts the claims, removes duplicates, and drops the earliest beyond [`MAX_CLAIM_COUNT`].
    pub fn normalize_claims(&mut self) {
        self.claims.sort_unstable();
        self.claims.dedup();
        let excess_count = self.claims.len().saturating_sub(MAX_CLAIM_COUNT);
        if let Some(latest_dropped) = self.claims.drain(..excess_count).next_back() {
            self.horizon = self.horizon.max(latest_dropped.expires_at);
        }
    }
}

/// A durable state version of a node, with the claims that it adds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionReport {
    pub agent: AgentId,
    pub entry: SessionEntry,
    /// Whether `entry` has all of the agent's claims. Only such a report can create an entry.
    pub is_complete: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn horizon_covers_the_claims_that_exceed_the_limit() {
        let build_claim = |time| LoggedClaim { expires_at: Timestamp(time), digest: [0; 16] };
        let claims: Vec<_> = (1..=MAX_CLAIM_COUNT as u64 + 3).rev().map(build_claim).collect();
        let mut entry = SessionEntry { claims, ..SessionEntry::default() };
        entry.merge(entry.clone());
        entry.normalize_claims();
        assert_eq!((entry.claims.len(), entry.horizon), (MAX_CLAIM_COUNT, Timestamp(3)));
        assert_eq!(entry.claims[0], build_claim(4));
    }
}
