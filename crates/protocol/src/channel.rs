//! The entries of a channel's log, and the frames that copy it. docs/protocol/channels.md specifies them.

use serde::{Deserialize, Serialize};

use crate::delegation::DelegationChain;
use crate::payload::MAX_CONTENT_TYPE_LENGTH;
use crate::wire::relay::QueueTag;
use crate::{
    AgentId, Digest, Domain, Headers, HubId, MessageId, Name, Payload, PayloadFormat, PublicKey,
    Signature, SigningKey, Timestamp, Tip, Verify, codec,
};

/// Gives channel envelopes a mailbox queue of their own.
pub const CHANNEL_QUEUE_TAG: QueueTag = QueueTag::MAX - 1;
/// The owner sends each post to every member.
pub const MAX_POST_BYTES: usize = 1 << 20;
/// The most entries from a post's head to the post. It bounds what a node remembers against replays.
pub const MAX_HEAD_DISTANCE: u64 = 4096;
/// An epoch has 16 bits, so every index is exact as a JSON number.
const COUNTER_BITS: u32 = 36;

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChannelId {
    pub owner: AgentId,
    pub name: Name,
}

/// An entry, and with its digest all entries before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    pub digest: Digest,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostBody {
    pub headers: Headers,
    pub payload: Payload,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostHeader {
    pub author: AgentId,
    /// The author's home hub at `tip`. It is only a routing hint.
    pub home_hub: HubId,
    /// The tip whose signing key signed the post.
    pub tip: Tip,
    pub id: MessageId,
    pub created_at: Timestamp,
    /// The last entry of the author's copy of the log.
    pub head: Position,
}

/// A post whose signature is unverified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedPost {
    pub header: PostHeader,
    pub signature: Signature,
    pub body: PostBody,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelEntry {
    pub index: u64,
    pub previous: Position,
    pub appended_at: Timestamp,
    pub owner_sequence_number: u32,
    /// Lets a restored owner recognize its own entries.
    pub signature: Signature,
    /// `None` starts or resumes the channel.
    pub post: Option<SignedPost>,
}

/// The plaintext of an envelope of the kind `Channel`. The envelope's header names the owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelFrame {
    ToOwner { name: Name, frame: MemberFrame },
    ToMember { name: Name, frame: OwnerFrame },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberFrame {
    /// Acknowledges `last_index`. After a request, the owner continues there and always answers.
    Sync { last_index: u64, is_request: bool, chain: Option<DelegationChain> },
    /// With `may_repeat`, an earlier epoch may have the post.
    Submit { post: Box<SignedPost>, may_repeat: bool, chain: Option<DelegationChain> },
    /// The answer to [`OwnerFrame::Suspended`].
    Upload(Vec<ChannelEntry>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerFrame {
    /// What a member that has `after_index` gets next. It then has the log up to `last`.
    Entries {
        after_index: u64,
        last: Position,
        has_more: bool,
        retention_ms: u64,
        entries: Vec<ChannelEntry>,
    },
    Answer {
        id: MessageId,
        answer: PostAnswer,
    },
    /// The channel does not exist, or the recipient is no member.
    Refused,
    /// The owner was restored, and has the log up to `last_index`.
    Suspended {
        last_index: u64,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PostAnswer {
    /// The log has a post with this author and id.
    Exists {
        index: u64,
        body_digest: Digest,
    },
    NotMember,
    /// The owner's restore may have erased an earlier copy that some members have read.
    OutcomeUnknown,
    DiskFull,
}

impl Position {
    /// Precedes every entry.
    pub const START: Self = Self { index: 0, digest: Digest::MIN };

    pub fn epoch(self) -> u64 {
        compute_epoch(self.index)
    }

    /// Returns the index of the next entry, if that is in `epoch`.
    pub fn compute_next_index(self, epoch: u32) -> u64 {
        self.index.max(u64::from(epoch) << COUNTER_BITS) + 1
    }
}

pub fn compute_epoch(index: u64) -> u64 {
    index >> COUNTER_BITS
}

impl PostBody {
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_bytes(&codec::encode(self))
    }

    pub fn is_within_limits(&self) -> bool {
        let Payload { format, content_type, bytes } = &self.payload;
        *format != PayloadFormat::File
            && bytes.len() <= MAX_POST_BYTES
            && content_type.as_ref().is_none_or(|text| text.len() <= MAX_CONTENT_TYPE_LENGTH)
    }
}

impl SignedPost {
    pub fn sign(channel: &ChannelId, header: PostHeader, body: PostBody, key: &SigningKey) -> Self {
        let signature = key.sign(Domain::ChannelPost, &(channel, &header, body.compute_digest()));
        Self { header, signature, body }
    }

    #[must_use]
    pub fn verify_signature(&self, channel: &ChannelId, key: PublicKey) -> bool {
        let value = (channel, &self.header, self.body.compute_digest());
        key.verify(Domain::ChannelPost, &value, &self.signature)
    }

    /// Whether the post may be the entry `index`, as far as that shows without the log.
    pub fn is_valid_at(&self, index: u64) -> bool {
        let head = self.header.head;
        head.epoch() == compute_epoch(index)
            && (1..=MAX_HEAD_DISTANCE).contains(&index.saturating_sub(head.index))
            && self.body.is_within_limits()
    }
}

impl ChannelEntry {
    /// Returns the entry after `previous`, and its digest. `key` is the owner's at `owner_tip`.
    pub fn sign(
        channel: &ChannelId,
        (previous, epoch): (Position, u32),
        appended_at: Timestamp,
        post: Option<SignedPost>,
        (owner_tip, key): (Tip, &SigningKey),
    ) -> (Self, Digest) {
        let mut entry = Self {
            index: previous.compute_next_index(epoch),
            previous,
            appended_at,
            owner_sequence_number: owner_tip.sequence_number,
            signature: Signature::MIN,
            post,
        };
        let digest = entry.compute_digest(channel);
        entry.signature = key.sign(Domain::ChannelEntry, &digest);
        (entry, digest)
    }

    pub fn compute_digest(&self, channel: &ChannelId) -> Digest {
        let Self { index, previous, appended_at, post, .. } = self;
        Digest::hash_bytes(&codec::encode(&(channel, index, previous, appended_at, post)))
    }

    #[must_use]
    pub fn verify_signature(&self, digest: Digest, key: PublicKey) -> bool {
        key.verify(Domain::ChannelEntry, &digest, &self.signature)
    }

    /// Whether the index follows from `previous`, and the post may have it.
    pub fn is_well_formed(&self) -> bool {
        let Ok(epoch) = u16::try_from(compute_epoch(self.index)) else { return false };
        self.previous.index < self.index
            && self.index == self.previous.compute_next_index(epoch.into())
            && self.post.as_ref().is_none_or(|post| {
                self.previous.index + 1 == self.index && post.is_valid_at(self.index)
            })
    }
}
