//! An agent's entry in the session log: how far its node has got, and which messages it may have
//! given to a handler. docs/protocol/session-log.md gives the rules.

use std::sync::LazyLock;

use blake3::hazmat::{ContextKey, HasherExt, hash_derive_key_context};
use serde::{Deserialize, Serialize};

use crate::collections::HashMap;
use crate::send_identity::SendIdentity;
use crate::send_records::PageChanges;
use crate::{AgentId, DecryptionKey, MessageId, Name, StateVersion, Timestamp, codec};

/// The limit for each [`ClaimKind`]. It keeps an entry's claims below 5 MiB, so that it always travels whole.
pub const MAX_CLAIM_COUNT: usize = 32_768;
/// An entry that grows in memory is normalized at this length, which that reduces by at least a quarter.
pub const MAX_UNNORMALIZED_CLAIM_COUNT: usize = 4 * MAX_CLAIM_COUNT;

/// A message that a node has claimed or failed, a marker or a watermark. Claims sort by expiry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoggedClaim {
    pub expires_at: Timestamp,
    pub digest: [u8; 16],
    /// Selects the watermark that replaces the claim if it is dropped. Without one, the horizon does.
    pub position: Option<ClaimPosition>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClaimPosition {
    pub kind: ClaimKind,
    pub stream: [u8; 8],
    /// That of the send. A watermark has the highest of its claims.
    pub timestamp: u64,
    /// That of the send. A watermark has none if those of its claims differ.
    pub sender_fence: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClaimKind {
    /// All earlier messages of the stream were claimed too, so the watermark covers no other.
    InOrder,
    OutOfOrder,
    /// Stands for the dropped claims of its stream, and has the latest of their expiries.
    Watermark,
}

/// A claim that a consumer has acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoggedDelivery {
    pub expires_at: Timestamp,
    pub mac: [u8; 16],
}

impl ClaimPosition {
    /// Returns the position of the `send` that the agent `recipient_name` has received from `sender`.
    pub fn from_send(
        recipient_name: &Name,
        sender: AgentId,
        send: &SendIdentity,
        kind: ClaimKind,
    ) -> Option<Self> {
        let order = send.order?;
        let stream = compute_stream_digest(recipient_name, sender, order.queue_hash);
        Some(Self {
            kind,
            stream,
            timestamp: order.timestamp,
            sender_fence: Some(send.sender_fence),
        })
    }

    /// Returns the position of all markers about the messages that the agent `name` has sent.
    pub fn for_outbox(name: &Name) -> Self {
        let stream = compute_stream_digest(name, AgentId::MIN, 0);
        Self { kind: ClaimKind::OutOfOrder, stream, timestamp: 0, sender_fence: None }
    }

    /// Returns the [`LoggedClaim::digest`] of the stream's watermark.
    pub fn compute_watermark_digest(&self) -> [u8; 16] {
        u128::from(u64::from_le_bytes(self.stream)).to_le_bytes()
    }
}

pub fn compute_stream_digest(recipient_name: &Name, sender: AgentId, queue_hash: u32) -> [u8; 8] {
    static CONTEXT: LazyLock<ContextKey> =
        LazyLock::new(|| hash_derive_key_context("zoweave 4 stream digest"));
    let mut hasher = blake3::Hasher::new_from_context_key(&CONTEXT);
    hasher.update(&sender.0).update(&queue_hash.to_be_bytes());
    let digest = hasher.update(recipient_name.as_bytes()).finalize();
    std::array::from_fn(|index| digest.as_bytes()[index])
}

impl LoggedClaim {
    /// The digest is keyed with the recipient's name, which no hub is sent, and which a node
    /// recovers even after it has lost its disk and replaced its rotation secret.
    pub fn compute_digest(recipient_name: &str, sender: AgentId, id: MessageId) -> [u8; 16] {
        static CONTEXT: LazyLock<ContextKey> =
            LazyLock::new(|| hash_derive_key_context("zoweave 2 claim digest"));
        let mut hasher = blake3::Hasher::new_from_context_key(&CONTEXT);
        let digest = hasher.update(&sender.0).update(&id.0).update(recipient_name.as_bytes());
        let digest = digest.finalize();
        std::array::from_fn(|index| digest.as_bytes()[index])
    }

    /// Returns the digest of `fact` about a message that the agent `name` has sent or received.
    pub fn compute_fact_digest(name: &str, fact: &impl Serialize) -> [u8; 16] {
        let digest = blake3::derive_key("zoweave 3 fact digest", &codec::encode(&(name, fact)));
        std::array::from_fn(|index| digest[index])
    }

    /// Returns the element of [`SessionEntry::deliveries`] for this claim. It has a MAC under the
    /// recipient's `key`, so a hub cannot compute it from the claim.
    pub fn authenticate_delivery(self, key: &DecryptionKey) -> LoggedDelivery {
        static CONTEXT: LazyLock<ContextKey> =
            LazyLock::new(|| hash_derive_key_context("zoweave 2 delivery mac"));
        let mut hasher = blake3::Hasher::new_from_context_key(&CONTEXT);
        hasher.update(key.expose_seed()).update(&self.digest);
        let mac = hasher.update(&self.expires_at.0.to_be_bytes()).finalize();
        LoggedDelivery {
            expires_at: self.expires_at,
            mac: std::array::from_fn(|index| mac.as_bytes()[index]),
        }
    }

    /// A claim without a position shares the limit of those that are out of order.
    pub fn kind(&self) -> ClaimKind {
        self.position.map_or(ClaimKind::OutOfOrder, |position| position.kind)
    }

    /// Whether this watermark stands for `claim`.
    pub fn covers_claim(&self, claim: &Self) -> bool {
        self.kind() == ClaimKind::Watermark
            && claim.expires_at <= self.expires_at
            && self.position.zip(claim.position).is_some_and(|(watermark, position)| {
                watermark.stream == position.stream && position.timestamp <= watermark.timestamp
            })
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionEntry {
    pub version: StateVersion,
    pub claims: Vec<LoggedClaim>,
    /// The latest expiry of any claim that was dropped from `claims`, and that no watermark replaces.
    pub horizon: Timestamp,
    /// `claims` is incomplete for the messages whose recipient sequence number is below this.
    pub mail_fence: u32,
    /// [`LoggedClaim::authenticate_delivery`] of the recent claims that a consumer has acknowledged.
    /// Only the primary keeps them, in memory.
    pub deliveries: Vec<LoggedDelivery>,
    pub send_records: PageChanges,
}

impl SessionEntry {
    pub fn merge(&mut self, other: Self) {
        self.version = self.version.max(other.version);
        self.claims.extend(other.claims);
        self.deliveries.extend(other.deliveries);
        self.send_records.merge(other.send_records);
        self.horizon = self.horizon.max(other.horizon);
        self.mail_fence = self.mail_fence.max(other.mail_fence);
    }

    /// Whether `claim` is listed, or is at or before the horizon. The claims must be normalized.
    pub fn covers_claim(&self, claim: &LoggedClaim) -> bool {
        claim.expires_at <= self.horizon || self.claims.binary_search(claim).is_ok()
    }

    /// Sorts the claims, removes duplicates, and drops the earliest of each kind beyond [`MAX_CLAIM_COUNT`].
    ///
    /// Below the limit for watermarks, the result depends only on the set of all claims that the entry has
    /// had, and not on when this was called. So all members of a group drop the same ones.
    pub fn normalize_claims(&mut self) {
        self.limit_claims(MAX_CLAIM_COUNT, MAX_CLAIM_COUNT);
    }

    /// As [`Self::normalize_claims`], with `max_other_count` for each kind but [`ClaimKind::InOrder`].
    pub fn limit_claims(&mut self, max_in_order_count: usize, max_other_count: usize) {
        // This sort takes linear time for the runs that an earlier call has sorted.
        self.claims.sort();
        self.claims.dedup();
        let mut dropped = self.remove_earliest(ClaimKind::Watermark, 0);
        dropped.append(&mut self.remove_earliest(ClaimKind::InOrder, max_in_order_count));
        dropped.append(&mut self.remove_earliest(ClaimKind::OutOfOrder, max_other_count));
        if dropped.is_empty() {
            return;
        }
        let mut watermarks = HashMap::default();
        for LoggedClaim { expires_at, position, .. } in dropped {
            let Some(position) = position else {
                self.horizon = self.horizon.max(expires_at);
                continue;
            };
            let (latest_expiry, watermark) = watermarks
                .entry(position.stream)
                .or_insert((expires_at, ClaimPosition { kind: ClaimKind::Watermark, ..position }));
            *latest_expiry = expires_at.max(*latest_expiry);
            watermark.timestamp = watermark.timestamp.max(position.timestamp);
            watermark.sender_fence.take_if(|fence| Some(*fence) != position.sender_fence);
        }
        self.claims.extend(watermarks.into_values().map(|(expires_at, position)| LoggedClaim {
            expires_at,
            digest: position.compute_watermark_digest(),
            position: Some(position),
        }));
        self.claims.sort();
        if let Some(latest) = self.remove_earliest(ClaimKind::Watermark, max_other_count).pop() {
            self.horizon = self.horizon.max(latest.expires_at);
        }
    }

    /// Removes and returns the first claims of `kind`, so that at most `max_count` remain.
    fn remove_earliest(&mut self, kind: ClaimKind, max_count: usize) -> Vec<LoggedClaim> {
        let count = self.claims.iter().filter(|claim| claim.kind() == kind).count();
        let excess = self.claims.extract_if(.., |claim| claim.kind() == kind);
        excess.take(count.saturating_sub(max_count)).collect()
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
    use proptest::prelude::*;

    use super::*;

    fn generate_claim() -> impl Strategy<Value = LoggedClaim> {
        let kinds = prop::sample::select(vec![ClaimKind::InOrder, ClaimKind::OutOfOrder]);
        let position =
            (kinds, 0..4_u8, 0..9_u64, 0..2_u32).prop_map(|(kind, stream, timestamp, fence)| {
                ClaimPosition { kind, stream: [stream; 8], timestamp, sender_fence: Some(fence) }
            });
        (1..9_u64, 0..2_u8, prop::option::weighted(0.9, position)).prop_map(
            |(time, byte, position)| LoggedClaim {
                expires_at: Timestamp(time),
                digest: [byte; 16],
                position,
            },
        )
    }

    proptest! {
        #[test]
        fn members_drop_the_same_claims_whenever_they_apply_the_limits(
            reports in prop::collection::vec((generate_claim(), any::<bool>()), 0..60),
        ) {
            let (mut early, mut late) = (SessionEntry::default(), SessionEntry::default());
            for &(claim, applies_limits) in &reports {
                early.claims.push(claim);
                late.claims.insert(0, claim);
                if applies_limits {
                    early.limit_claims(3, 4);
                }
            }
            early.limit_claims(3, 4);
            late.limit_claims(3, 4);
            prop_assert_eq!(early, late);
        }

        #[test]
        fn each_dropped_claim_is_covered(claims in prop::collection::vec(generate_claim(), 0..60), limit in 0..5_usize) {
            let mut entry = SessionEntry { claims: claims.clone(), ..SessionEntry::default() };
            entry.limit_claims(limit, limit);
            prop_assert!(entry.claims.len() <= 3 * limit);
            for claim in &claims {
                prop_assert!(entry.covers_claim(claim) || entry.claims.iter().any(|other| other.covers_claim(claim)));
            }
        }
    }

    #[test]
    fn horizon_covers_the_claims_that_exceed_the_limit() {
        let build_claim =
            |time| LoggedClaim { expires_at: Timestamp(time), digest: [0; 16], position: None };
        let claims: Vec<_> = (1..=MAX_CLAIM_COUNT as u64 + 3).rev().map(build_claim).collect();
        let mut entry = SessionEntry { claims, ..SessionEntry::default() };
        entry.merge(entry.clone());
        entry.normalize_claims();
        assert_eq!((entry.claims.len(), entry.horizon), (MAX_CLAIM_COUNT, Timestamp(3)));
        assert_eq!(entry.claims[0], build_claim(4));
    }
}
