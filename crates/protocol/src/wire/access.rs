//! A node's access rules and revoked tokens, which its hubs store in encrypted form.
//! docs/protocol/access-lists.md specifies the frames.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::crypto::Seed;
use crate::key_log::AgentKeys;
use crate::wire::group::SignedPolicy;
use crate::{Digest, HubId, InvitationId, RotationSecret, codec};

/// Covers a rule with the longest agent name.
pub const MAX_ACCESS_ENTRY_BYTES: usize = 512;

/// States that its writer has copied to this log what the hubs had of the list outside it.
pub const COMPLETION_MARKER: SealedEntry =
    SealedEntry { slot: Digest::MIN, revision: 0, ciphertext: Bytes::from_static(&[1]) };

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum AccessFrame {
    /// Node to its primary, or with a `copy_token` to another member, for that one's own copy. Answered
    /// by one or more `Entries` with the same `number`.
    Read { number: u64, list: Digest, copy_token: Option<Digest> },
    Entries {
        number: u64,
        entries: Vec<SealedEntry>,
        /// Whether the link's invitation has written `entries` to the log or copy that was read.
        is_own: bool,
        is_last: bool,
    },
    /// Addressed like `Read`. Answered by one `Written`.
    Write { number: u64, list: Digest, copy_token: Option<Digest>, entries: Vec<SealedEntry> },
    /// A majority, or the member, stores the write. Unless `is_stored`, some entries did not fit.
    Written { number: u64, is_stored: bool },
    /// From anyone to a member of the group of `home`. `revocation` names one invitation, and is no
    /// complete policy.
    RevokeInvitation { home: HubId, revocation: SignedPolicy },
    /// Answers a client's `RevokeInvitation` once that is durable.
    InvitationRevoked,
    /// From anyone to any hub, which answers with one `Page` of its own copies of the list.
    ReadPage { list: Digest, after: Option<AccessCursor> },
    /// The last page has no `next`.
    Page { entries: Vec<SealedEntry>, next: Option<AccessCursor> },
    /// Node to its primary: a `ReadPage` for `member`, which the node may be unable to reach.
    ReadMemberPage { member: HubId, list: Digest, after: Option<AccessCursor> },
    /// Answers `ReadMemberPage`.
    MemberPage {
        member: HubId,
        list: Digest,
        entries: Vec<SealedEntry>,
        next: Option<AccessCursor>,
    },
    /// Hub to hub, for a `ReadMemberPage`. The answer repeats `reader`.
    ForwardedRead { reader: u64, list: Digest, after: Option<AccessCursor> },
    /// Answers `ForwardedRead`.
    ForwardedPage {
        reader: u64,
        list: Digest,
        entries: Vec<SealedEntry>,
        next: Option<AccessCursor>,
    },
}

/// The end of a page. Only the hub that returned it interprets it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessCursor {
    Log { home: HubId, key: Digest },
    Retained { writer: InvitationId, slot: Digest },
}

/// The hub keeps the highest `revision` of each `slot`. An empty `ciphertext` deletes the writer's
/// entry in `slot`, unless that has a higher revision.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedEntry {
    pub slot: Digest,
    pub revision: u64,
    pub ciphertext: Bytes,
}

/// Names and encrypts one node's list.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AccessKey(Seed);

impl AccessKey {
    pub fn derive(secret: &RotationSecret) -> Self {
        Self(Seed(blake3::derive_key("zoweave/1/access list", secret.expose_bytes())))
    }

    /// No generation's key reveals another's. Generation 0 is the key of [`Self::derive`].
    pub fn derive_generation(secret: &RotationSecret, generation: u64) -> Self {
        if generation == 0 {
            return Self::derive(secret);
        }
        let seed = blake3::derive_key("zoweave/1/access list generations", secret.expose_bytes());
        Self(Seed(Self(Seed(seed)).hash_value("generation", &generation).0))
    }

    /// For a node that has never had its rotation secret since it keeps a list.
    pub fn derive_from_agent_keys(keys: &AgentKeys) -> Self {
        Self(Seed(blake3::derive_key("zoweave/1/access list of an agent", &codec::encode(keys))))
    }

    pub fn derive_list_id(&self) -> Digest {
        self.hash_value("list", &())
    }

    /// Authorizes writes to the copy at `member`. No other hub learns it.
    pub fn derive_copy_token(&self, member: HubId) -> Digest {
        self.hash_value("copy token", &member)
    }

    pub fn derive_slot(&self, subject: &str) -> Digest {
        self.hash_value("slot", &subject)
    }

    pub fn seal_entry(&self, subject: &str, revision: u64, entry: &impl Serialize) -> SealedEntry {
        let (slot, mut bytes) = (self.derive_slot(subject), codec::encode(entry));
        let (key, nonce) = self.derive_cipher(slot, revision);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes)
            .expect("an entry is below the length limit of AES-GCM-SIV");
        SealedEntry { slot, revision, ciphertext: bytes.into() }
    }

    pub fn build_deletion(&self, subject: &str, revision: u64) -> SealedEntry {
        SealedEntry { slot: self.derive_slot(subject), revision, ciphertext: Bytes::new() }
    }

    /// Returns `None` unless this key sealed the entry with its slot and revision.
    pub fn open_entry<T: DeserializeOwned>(&self, sealed: &SealedEntry) -> Option<T> {
        let (key, nonce) = self.derive_cipher(sealed.slot, sealed.revision);
        codec::decode(key.open_in_place(nonce, Aad::empty(), &mut sealed.ciphertext.to_vec()).ok()?)
            .ok()
    }

    /// The nonce is constant: each revision has its own key, and AES-GCM-SIV tolerates reuse.
    fn derive_cipher(&self, slot: Digest, revision: u64) -> (LessSafeKey, Nonce) {
        let seed = Seed(self.hash_value("entry", &(slot, revision)).0);
        let key = UnboundKey::new(&AES_256_GCM_SIV, &seed.0).expect("an AES-256 key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }

    fn hash_value(&self, purpose: &str, value: &impl Serialize) -> Digest {
        Digest(blake3::keyed_hash(&self.0.0, &codec::encode(&(purpose, value))).into())
    }
}
