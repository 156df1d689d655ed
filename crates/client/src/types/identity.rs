//! What the node has verified about any agent's keys.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
use zoweave_types::json::Base64Bytes;
use zoweave_types::{EncryptionKey, PublicKey};

use super::{AgentId, HubId, Timestamp, Tip};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IdentityInfo {
    pub id: AgentId,
    pub status: IdentityStatus,
    /// The latest key state that the node verified. It is current only if `status` is `verified`.
    pub key_state: Option<KeyStateInfo>,
    /// Present if `status` is `verified`.
    pub notice: Option<NoticeInfo>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IdentityStatus {
    /// The log verifies, and a valid notice names its tip.
    Verified,
    /// The home hub is recovering, and signs no notice yet.
    Withheld,
    /// The home hub could not confirm the key state within `recovery_timeout`.
    Unverifiable,
    Duplicitous,
    Retired,
    Unknown,
}

zoweave_types::implement_display_from_serde!(IdentityStatus);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeyStateInfo {
    pub tip: Tip,
    /// The name of the home hub that the log names.
    pub hub: String,
    pub signing_key: PublicKey,
    pub encryption_key: EncryptionKey,
}

/// The statement of a home hub and its cosigners that `tip` was an agent's latest at `issued_at`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NoticeInfo {
    pub tip: Tip,
    pub home_hub: HubId,
    pub issued_at: Timestamp,
    /// The notice with its signatures in the wire encoding, as base64, for independent verification.
    #[serde(serialize_with = "serialize_base64", deserialize_with = "deserialize_base64")]
    #[schema(value_type = String)]
    pub encoded: Bytes,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeyLogExport {
    pub id: AgentId,
    /// The events with their signatures and receipts, as a CESR text stream.
    pub cesr: String,
}

/// An identifier for which the node holds evidence of duplicity.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceInfo {
    pub id: AgentId,
    /// Where the log forks.
    pub sequence_number: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EvidenceExport {
    pub id: AgentId,
    /// The file that `zoweave evidence verify` checks: the common prefix and both events.
    pub cesr: String,
}

fn serialize_base64<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    Base64Bytes(bytes.clone()).serialize(serializer)
}

fn deserialize_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    Ok(Base64Bytes::deserialize(deserializer)?.0)
}
