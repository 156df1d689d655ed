//! Channels, in which all members read the same posts in the same order.

use serde::{Deserialize, Serialize};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{IntoParams, ToSchema};

use super::{
    Address, AddressError, AgentId, Digest, Headers, MessageId, Name, Payload, Timestamp,
    is_default,
};

/// The retention of a channel whose request names none: 7 days.
pub const DEFAULT_RETENTION_MS: u64 = 7 * 86_400_000;
pub const MIN_RETENTION_MS: u64 = 60_000;
pub const MAX_RETENTION_MS: u64 = 3650 * 86_400_000;

/// `OWNER/NAME`, where `OWNER` is any [`Address`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ChannelAddress {
    pub owner: Address,
    pub name: Name,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChannelAddressError {
    #[error("invalid channel address {0:?}: expected OWNER/NAME")]
    MissingOwner(String),
    #[error("invalid channel owner: {0}")]
    Owner(#[from] AddressError),
    #[error("invalid channel name: {0}")]
    Name(#[from] zoweave_types::name::NameError),
}

/// Which retained posts a member may read.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChannelHistory {
    /// Those after it, or its delegator, was added.
    #[default]
    SinceAdded,
    All,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateChannelRequest {
    pub name: Name,
    #[serde(default)]
    pub members: Vec<Address>,
    /// Every agent that acts for one of these is a member.
    #[serde(default)]
    pub delegators: Vec<Address>,
    /// Neither these agents nor their delegates are members.
    #[serde(default)]
    pub excluded: Vec<Address>,
    #[serde(default)]
    pub history: ChannelHistory,
    /// How long nodes keep a post. The default is 7 days.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_ms: Option<u64>,
    /// Continues a channel that a restore has suspended or erased. This request replaces its members and settings.
    #[serde(default, skip_serializing_if = "is_default")]
    pub resume: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MembershipChange {
    pub add: Vec<Address>,
    /// These agents and their delegates are excluded, even if a delegator would admit them.
    pub remove: Vec<Address>,
    pub add_delegators: Vec<Address>,
    pub remove_delegators: Vec<Address>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChannelState {
    /// The copy has not caught up with the owner since this node's start.
    Joining,
    Active,
    /// The owner has no such channel, or does not count the agent as a member.
    NotMember,
    /// The owner was restored, and has not resumed the channel.
    Suspended,
    /// The owner has shown two different orders. Final, until the agent leaves.
    Forked,
}

zoweave_types::implement_display_from_serde!(ChannelState);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChannelInfo {
    /// The agent of this node.
    pub agent: Name,
    pub address: ChannelAddress,
    pub state: ChannelState,
    /// Of this node's copy. A read `after` it returns only later posts.
    pub last_index: u64,
    pub retention_ms: u64,
    /// Only the owner has it, and not in lists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub membership: Option<ChannelMembership>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChannelMembership {
    pub members: Vec<Address>,
    pub delegators: Vec<Address>,
    pub excluded: Vec<Address>,
    pub history: ChannelHistory,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PostRequest {
    /// At most 1 MiB, and no file.
    pub payload: Payload,
    #[serde(default, skip_serializing_if = "Headers::is_empty")]
    pub headers: Headers,
    /// Determines the post's id. While the owner retains the post, the same key returns its index.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<String>,
    /// Must be true if an earlier call with this `idempotency_key` may have reached the node.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retry: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PostReceipt {
    pub index: u64,
    pub id: MessageId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PostQuery {
    /// The `index` of the last post that was read, or a page's `last_index`. By default, 0.
    pub after: u64,
    /// The most posts in the page. By default, 1,000.
    pub limit: usize,
    /// How long to wait for a post.
    pub wait_ms: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PostPage {
    pub posts: Vec<Post>,
    /// The posts of this range whose author is only a claim.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unverified: Vec<UnverifiedPost>,
    /// The `after` of the next read.
    pub last_index: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Post {
    /// Equal for all members. Indexes ascend, but are not consecutive.
    pub index: u64,
    pub id: MessageId,
    pub author: AgentId,
    /// On the author's clock.
    pub created_at: Timestamp,
    pub payload: Payload,
    #[serde(default, skip_serializing_if = "Headers::is_empty")]
    pub headers: Headers,
    /// Members with equal digests have read the same order, from their last gap up to this post.
    pub digest: Digest,
    /// Posts may be missing before this one: they are expired, not allowed, unverified or lost in the owner's restore.
    #[serde(default, skip_serializing_if = "is_default")]
    pub follows_gap: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnverifiedPost {
    pub reason: UnverifiedReason,
    pub claim: Post,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UnverifiedReason {
    InvalidSignature,
    /// The author has since rotated in an emergency, or is duplicitous.
    RevokedKey,
    /// The author's key log could not be checked. A later read may verify the post.
    AuthorUnavailable,
    /// An earlier post has the same author and id.
    Duplicate,
}

zoweave_types::implement_display_from_serde!(UnverifiedReason);

impl CreateChannelRequest {
    pub fn new(name: Name, members: Vec<Address>) -> Self {
        Self {
            name,
            members,
            delegators: Vec::new(),
            excluded: Vec::new(),
            history: ChannelHistory::default(),
            retention_ms: None,
            resume: false,
        }
    }
}

impl PostRequest {
    pub fn new(payload: impl Into<Payload>) -> Self {
        let (payload, headers) = (payload.into(), Headers::default());
        Self { payload, headers, idempotency_key: None, retry: false }
    }
}

impl Default for PostQuery {
    fn default() -> Self {
        Self { after: 0, limit: 1000, wait_ms: 0 }
    }
}

impl std::str::FromStr for ChannelAddress {
    type Err = ChannelAddressError;

    fn from_str(text: &str) -> Result<Self, ChannelAddressError> {
        let parts = text.trim().split_once('/');
        let (owner, name) = parts.ok_or_else(|| ChannelAddressError::MissingOwner(text.into()))?;
        Ok(Self { owner: owner.parse()?, name: name.parse()? })
    }
}

impl std::fmt::Display for ChannelAddress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.owner, self.name)
    }
}

impl TryFrom<String> for ChannelAddress {
    type Error = ChannelAddressError;

    fn try_from(text: String) -> Result<Self, ChannelAddressError> {
        text.parse()
    }
}

impl From<ChannelAddress> for String {
    fn from(address: ChannelAddress) -> Self {
        address.to_string()
    }
}

impl utoipa::PartialSchema for ChannelAddress {
    fn schema() -> RefOr<Schema> {
        let description = "`OWNER/NAME`, where `OWNER` is an address.";
        ObjectBuilder::new().schema_type(Type::String).description(Some(description)).into()
    }
}

impl ToSchema for ChannelAddress {}
