//! What a restored sender needs to endorse the messages that it has lost, and that others still hold.
//!
//! Its group stores these records in the session log. docs/protocol/endorsements.md gives the rules.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::content::BodyHash;
use crate::crypto::Seed;
use crate::send_identity::SendIdentity;
use crate::{AgentId, DecryptionKey, HubId, MessageId, Name, Timestamp, codec};

/// For one agent's pages, which hold over 100,000 records. With its claims, an entry still fits into a frame.
pub const MAX_ENTRY_PAGE_BYTES: u64 = 12_000_000;
/// What a page counts beyond its ciphertext. It stands for its row.
const PAGE_OVERHEAD_BYTES: u64 = 64;
const MAX_PAGE_COUNT: usize = (MAX_ENTRY_PAGE_BYTES / PAGE_OVERHEAD_BYTES) as usize;

/// Derives from a rotation secret. No data directory or backup has it, so their thief cannot forge a record.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SendRecordKey(pub(crate) Seed);

/// Encrypts the pages that one agent writes under one tip.
pub struct PageKey {
    cipher: LessSafeKey,
    agent: AgentId,
    sender_sequence_number: u32,
}

/// A transmitted message without its body.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendRecord {
    pub id: MessageId,
    pub send: SendIdentity,
    pub recipient_sequence_number: u32,
    pub is_expiry_lowered: bool,
    pub body_hash: BodyHash,
}

/// Records of one stream, in the order sent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage {
    pub recipient: AgentId,
    pub hub_hint: Option<HubId>,
    pub queue: Option<Name>,
    pub records: Vec<SendRecord>,
}

/// An encrypted [`RecordPage`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedPage {
    /// Increases with each page of a node.
    pub number: u64,
    /// Of the sender's tip when it wrote the page. It selects the [`PageKey`].
    pub sender_sequence_number: u32,
    /// The latest expiry of its messages.
    pub expires_at: Timestamp,
    pub ciphertext: Bytes,
}

/// The pages that an entry has or a report adds, and those that a report deletes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageChanges {
    pub pages: Vec<SealedPage>,
    /// A number is used once, so these apply after `pages`, in whichever order reports are merged.
    pub deleted_numbers: Vec<u64>,
}

impl PartialEq for SendRecordKey {
    fn eq(&self, other: &Self) -> bool {
        self.0.0 == other.0.0
    }
}

impl SendRecordKey {
    /// `decryption_key` is that of `agent` at `sender_sequence_number`. So a thief of both keys cannot write a
    /// page for a tip that follows their owner's emergency rotation.
    pub fn derive_page_key(
        &self,
        agent: AgentId,
        sender_sequence_number: u32,
        decryption_key: &DecryptionKey,
    ) -> PageKey {
        let seed = Seed(blake3::keyed_hash(&self.0.0, decryption_key.expose_seed()).into());
        let key = UnboundKey::new(&AES_256_GCM_SIV, &seed.0).expect("an AES-256 key has 32 bytes");
        PageKey { cipher: LessSafeKey::new(key), agent, sender_sequence_number }
    }
}

impl PageKey {
    pub fn seal_page(&self, number: u64, page: &RecordPage) -> SealedPage {
        let expiries = page.records.iter().map(|record| record.send.compute_expiry());
        let mut bytes = codec::encode(page);
        (self.cipher.seal_in_place_append_tag(
            build_nonce(number),
            Aad::from(self.agent.0),
            &mut bytes,
        ))
        .expect("a page is below the length limit of AES-GCM-SIV");
        SealedPage {
            number,
            sender_sequence_number: self.sender_sequence_number,
            expires_at: expiries.max().unwrap_or_default(),
            ciphertext: bytes.into(),
        }
    }

    /// Returns `None` unless this key sealed the page.
    pub fn open_page(&self, page: &SealedPage) -> Option<RecordPage> {
        let (nonce, mut bytes) = (build_nonce(page.number), page.ciphertext.to_vec());
        codec::decode(self.cipher.open_in_place(nonce, Aad::from(self.agent.0), &mut bytes).ok()?)
            .ok()
    }
}

/// AES-GCM-SIV tolerates a `page_number` that a clone or a restored node repeats.
fn build_nonce(page_number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&page_number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl SealedPage {
    /// Returns the size that quotas count.
    pub fn size_bytes(&self) -> u64 {
        PAGE_OVERHEAD_BYTES + self.ciphertext.len() as u64
    }
}

impl PageChanges {
    pub fn merge(&mut self, other: Self) {
        self.pages.extend(other.pages);
        self.deleted_numbers.extend(other.deleted_numbers);
    }

    /// Removes the deleted pages, and the lowest numbers beyond [`MAX_ENTRY_PAGE_BYTES`].
    pub fn apply_limits(&mut self) {
        self.deleted_numbers.sort_unstable();
        self.deleted_numbers.drain(..self.deleted_numbers.len().saturating_sub(MAX_PAGE_COUNT));
        self.pages.retain(|page| self.deleted_numbers.binary_search(&page.number).is_err());
        self.pages.sort_by_key(|page| page.number);
        let mut byte_count = 0;
        let last_excess_index = self.pages.iter().rposition(|page| {
            byte_count += page.size_bytes();
            byte_count > MAX_ENTRY_PAGE_BYTES
        });
        self.pages.drain(..last_excess_index.map_or(0, |index| index + 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RotationSecret;

    #[test]
    fn page_opens_only_with_its_secret_generation_agent_tip_and_number() {
        let derive_key = |byte, generation, agent, sequence_number| {
            let keys = RotationSecret::from_bytes([1; 32]).derive_keys("alice", sequence_number);
            let key = RotationSecret::from_bytes([byte; 32]).derive_send_record_key(generation);
            key.derive_page_key(agent, sequence_number, &keys.decryption_key)
        };
        let page = RecordPage {
            recipient: AgentId::MAX,
            hub_hint: None,
            queue: None,
            records: Vec::new(),
        };
        let key = derive_key(1, 0, AgentId::MIN, 3);
        let sealed = key.seal_page(7, &page);

        assert_eq!(key.open_page(&sealed), Some(page));
        assert_eq!(derive_key(2, 0, AgentId::MIN, 3).open_page(&sealed), None);
        assert_eq!(derive_key(1, 1, AgentId::MIN, 3).open_page(&sealed), None);
        assert_eq!(derive_key(1, 0, AgentId::MAX, 3).open_page(&sealed), None);
        assert_eq!(derive_key(1, 0, AgentId::MIN, 4).open_page(&sealed), None);
        assert_eq!(key.open_page(&SealedPage { number: 8, ..sealed }), None);
    }

    #[test]
    fn limits_keep_the_latest_undeleted_pages() {
        let ciphertext = Bytes::from(vec![0; MAX_ENTRY_PAGE_BYTES as usize / 3]);
        let build_page = |number| SealedPage {
            number,
            sender_sequence_number: 0,
            expires_at: Timestamp(1),
            ciphertext: ciphertext.clone(),
        };
        let mut changes =
            PageChanges { pages: [4, 1, 3, 2].map(build_page).into(), deleted_numbers: vec![3] };
        changes.apply_limits();
        assert_eq!(Vec::from_iter(changes.pages.iter().map(|page| page.number)), [2, 4]);
    }
}
