//! The plaintext of envelopes. The sender's signature covers it, and only the recipient reads it.
//!
//! [`crate::EnvelopeHeader::kind`] says whether it is a [`MessageContent`], an [`Endorsement`] or a [`ReceiptContent`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::delegation::{DelegationChain, MAX_CHAIN_LENGTH, QueueAndChain};
use crate::expiry_chain::ExpiryChain;
use crate::limits::MAX_PAYLOAD_BYTES;
use crate::payload::MAX_CONTENT_TYPE_LENGTH;
use crate::receipt_token::TokenOffer;
use crate::send_identity::SendIdentity;
use crate::settings::{MAX_MESSAGE_TTL, MAX_NOTICE_TTL};
use crate::{
    AgentId, Failure, FailureReason, Headers, MessageId, Name, Payload, SendId, TaskId, TaskState,
    Timestamp,
};

/// A receipt expires this long after the message that it answers, so that it can report the expiry.
pub const RECEIPT_EXPIRY_EXTENSION: Duration = Duration::from_secs(2);

/// One transmission of a message. Copies of a message differ at most in `sender_fence`,
/// `predecessor`, `expiry_chain`, `chain` and `token_offer`, unless one is a withdrawal or follows a restore.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedContent", into = "EncodedContent")]
pub struct MessageContent {
    pub sender_fence: u32,
    /// A lower bound of the recipient's sequence number in any copy that any process has transmitted.
    pub recipient_sequence_number: u32,
    /// The sender's latest earlier unfinished message to the same recipient and queue.
    pub predecessor: Option<MessageId>,
    /// Starts with `predecessor`, unless it is empty.
    pub expiry_chain: ExpiryChain,
    /// The sender has failed the message. This copy has no body, and fails an unclaimed one.
    pub is_withdrawn: bool,
    /// Present only in the first copy.
    pub token_offer: Option<TokenOffer>,
    /// Absent if version 0.1 or 0.2 accepted the send.
    pub send: Option<SendIdentity>,
    /// The recipient's queue. `None` is its unnamed queue.
    pub queue: Option<Name>,
    /// The sender's chain when it sealed this copy.
    pub chain: Option<DelegationChain>,
    pub task: Option<TaskPart>,
    pub body: MessageBody,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "MessageContent")]
struct EncodedContent {
    sender_fence: u32,
    recipient_sequence_number: u32,
    copy_fields: CopyFields,
    queue: QueueAndChain,
    task: Option<TaskPart>,
    body: MessageBody,
}

/// Envelopes of version 0.1 have an optional `predecessor` here, which decodes as one of the first
/// two variants.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "each new message has the largest variant")]
enum CopyFields {
    Empty,
    Predecessor(MessageId),
    WithToken {
        predecessor: Option<MessageId>,
        token_offer: TokenOffer,
    },
    WithIdentity {
        predecessor: Option<MessageId>,
        token_offer: Option<TokenOffer>,
        send: Option<SendIdentity>,
        expiry_chain: ExpiryChain,
        is_withdrawn: bool,
    },
}

/// The BLAKE3 hash of an encoded [`MessageBody`].
pub type BodyHash = [u8; 32];

/// A copy from a sender that has lost the body in a restore.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    pub body_hash: BodyHash,
    /// Its body is empty.
    pub content: MessageContent,
}

/// The part of a message that only applications interpret.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedBody", into = "EncodedBody")]
pub struct MessageBody {
    pub reply_queue: Option<Name>,
    pub headers: Headers,
    pub reply_to: Option<MessageId>,
    /// The expiry of the message `reply_to`, which distinguishes it from a later one with that id.
    pub reply_to_expires_at: Option<Timestamp>,
    pub payload: Payload,
}

#[derive(Serialize, Deserialize)]
struct EncodedBody {
    metadata: Metadata,
    reply_to: Option<MessageId>,
    payload: Payload,
}

/// Stored bodies and envelopes of version 0.1 have an optional `reply_queue` here, which decodes as
/// one of the first two variants.
#[derive(Serialize, Deserialize)]
enum Metadata {
    Empty,
    ReplyQueue(Name),
    WithHeaders { reply_queue: Option<Name>, headers: Headers },
    OfReply { reply_queue: Option<Name>, headers: Headers, reply_to_expires_at: Timestamp },
}

/// A message's effect on a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskPart {
    /// Opens the task [`TaskId::from_request`], with the recipient as its worker.
    Request { deadline: Timestamp, requester_sequence_number: u32, worker_sequence_number: u32 },
    /// An update that versions 0.1 to 0.3 have sent, and stores and mailboxes can still hold.
    Update { task: TaskId, state: Option<TaskState> },
    /// The same with the state `failed`, and the worker's reason.
    Failure { task: TaskId, reason: FailureReason },
    /// Continues a task, and sets its state if `state` is present.
    NumberedUpdate {
        task: TaskId,
        state: Option<TaskState>,
        /// The worker's reason for the state `failed`.
        reason: Option<FailureReason>,
        /// The worker's attempt, from 1. A requester sends 1.
        attempt: u32,
        /// Counts the sender's numbered updates of the task, from 0.
        number: u64,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptContent {
    /// The fence of the receipt's sender, which is the message's recipient.
    pub sender_fence: u32,
    pub disposition: Disposition,
    /// The send whose outcome this is. Receipts of versions 0.1 and 0.2 end before this field.
    pub send_id: Option<SendId>,
    /// The recipient's application had ended the failed message's task. The task's last message,
    /// which this receipt can overtake, decides its state.
    pub follows_task_end: bool,
    /// Present in the first receipt with a stored message's outcome. Receipts of version 0.3 end before it.
    pub times: Option<RecipientTimes>,
}

/// When a message arrived at its recipient's node, on that node's clock, and how long it stayed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u8; 16]", into = "[u8; 16]")]
pub struct RecipientTimes {
    pub arrived_at: Timestamp,
    /// From the arrival to the last offer to a consumer, if this process has made one.
    pub claim_delay_ms: Option<u32>,
    /// From the arrival to the outcome.
    pub settlement_delay_ms: u32,
}

/// The length is fixed, so that it tells a hub nothing.
impl From<RecipientTimes> for [u8; 16] {
    fn from(times: RecipientTimes) -> Self {
        let delays = u64::from(times.claim_delay_ms.unwrap_or(u32::MAX)) << 32
            | u64::from(times.settlement_delay_ms);
        (u128::from(times.arrived_at.0) << 64 | u128::from(delays)).to_be_bytes()
    }
}

impl From<[u8; 16]> for RecipientTimes {
    fn from(bytes: [u8; 16]) -> Self {
        let bits = u128::from_be_bytes(bytes);
        Self {
            arrived_at: Timestamp((bits >> 64) as u64),
            claim_delay_ms: Some((bits >> 32) as u32).filter(|delay| *delay < u32::MAX),
            settlement_delay_ms: bits as u32,
        }
    }
}

/// What the recipient did with a copy of a message. Only `Finished` is the message's outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disposition {
    /// `Ok` if the recipient's application acknowledged the message.
    Finished(Result<(), Failure>),
    /// The copy is a duplicate of a message that waits for a consumer or for its predecessor.
    Queued,
    /// The copy is a duplicate of a message that a consumer has claimed.
    Claimed,
    /// The message is recorded, but the recipient has no record of this predecessor.
    UnknownPredecessor(MessageId),
    /// A copy whose header names this tip of the sender was not accepted.
    Rejected { sender_sequence_number: u32, rejection: Rejection },
}

/// Why the recipient did not accept a copy. The sender may seal the message again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the recipient did not accept the sender's tip or notice")]
    SenderNotVerified,
    #[error("the recipient could not decrypt the envelope or verify its signature")]
    Unreadable,
    #[error("the recipient's inbox is at its limit")]
    InboxLimit,
    #[error("the recipient lacks the body that the sender has lost")]
    BodyMissing,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{name} = {value} exceeds the limit of {maximum}")]
pub struct LimitError {
    name: &'static str,
    value: u64,
    maximum: u64,
}

impl MessageContent {
    /// Repeats the checks of the sending node's API, which a sender need not use. They bound how
    /// much the recipient stores for the message, and for how long.
    pub fn check_limits(&self, expires_at: Timestamp, now: Timestamp) -> Result<(), LimitError> {
        // No valid `max_clock_skew` exceeds `MAX_NOTICE_TTL`.
        let latest_time = now + MAX_MESSAGE_TTL + MAX_NOTICE_TTL;
        let deadline = match self.task {
            Some(TaskPart::Request { deadline, .. }) => deadline,
            _ => now,
        };
        let Payload { content_type, bytes, .. } = &self.body.payload;
        let content_type_length = content_type.as_ref().map_or(0, String::len);
        let chain_length = self.chain.as_ref().map_or(0, |chain| chain.links().len());
        for (name, value, maximum) in [
            ("chain length", chain_length as u64, MAX_CHAIN_LENGTH as u64),
            ("payload length", bytes.len() as u64, MAX_PAYLOAD_BYTES as u64),
            ("content_type length", content_type_length as u64, MAX_CONTENT_TYPE_LENGTH as u64),
            ("expires_at", expires_at.0, latest_time.0),
            ("deadline", deadline.0, latest_time.0),
        ] {
            if value > maximum {
                return Err(LimitError { name, value, maximum });
            }
        }
        Ok(())
    }
}

impl ReceiptContent {
    /// Also accepts the receipts of versions 0.1 to 0.3, which can wait at a hub during an upgrade.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(bytes).or_else(|_| {
            let (sender_fence, disposition, send_id, follows_task_end) = codec::decode(bytes)
                .or_else(|_| {
                    codec::decode(bytes)
                        .map(|(fence, disposition)| (fence, disposition, None, false))
                })?;
            Ok(Self { sender_fence, disposition, send_id, follows_task_end, times: None })
        })
    }
}

impl MessageBody {
    pub fn compute_hash(&self) -> BodyHash {
        let encoding = codec::SplitEncoding::new(self, &self.payload.bytes);
        blake3::Hasher::new().update(&encoding.head).update(&encoding.tail).finalize().into()
    }

    /// Returns the size that limits count: the payload and the headers.
    pub fn size_bytes(&self) -> u32 {
        (self.payload.bytes.len() + self.headers.size_bytes()) as u32
    }
}

impl From<MessageContent> for EncodedContent {
    fn from(content: MessageContent) -> Self {
        let MessageContent { sender_fence, recipient_sequence_number, queue, task, body, .. } =
            content;
        let MessageContent { predecessor, token_offer, send, is_withdrawn, .. } = content;
        let expiry_chain = content.expiry_chain;
        let copy_fields = if send.is_some() || is_withdrawn || expiry_chain.get_first().is_some() {
            CopyFields::WithIdentity { predecessor, token_offer, send, expiry_chain, is_withdrawn }
        } else if let Some(token_offer) = token_offer {
            CopyFields::WithToken { predecessor, token_offer }
        } else {
            predecessor.map_or(CopyFields::Empty, CopyFields::Predecessor)
        };
        let queue = QueueAndChain::new(queue, content.chain);
        Self { sender_fence, recipient_sequence_number, copy_fields, queue, task, body }
    }
}

impl From<EncodedContent> for MessageContent {
    fn from(encoded: EncodedContent) -> Self {
        let EncodedContent { sender_fence, recipient_sequence_number, queue, task, body, .. } =
            encoded;
        let (queue, chain) = queue.into_parts();
        let content = Self {
            sender_fence,
            recipient_sequence_number,
            queue,
            chain,
            task,
            body,
            ..Self::default()
        };
        match encoded.copy_fields {
            CopyFields::Empty => content,
            CopyFields::Predecessor(id) => Self { predecessor: Some(id), ..content },
            CopyFields::WithToken { predecessor, token_offer } => {
                Self { predecessor, token_offer: Some(token_offer), ..content }
            }
            CopyFields::WithIdentity {
                predecessor,
                token_offer,
                send,
                expiry_chain,
                is_withdrawn,
            } => Self { predecessor, token_offer, send, expiry_chain, is_withdrawn, ..content },
        }
    }
}

impl From<MessageBody> for EncodedBody {
    fn from(body: MessageBody) -> Self {
        let MessageBody { reply_queue, headers, reply_to, reply_to_expires_at, payload } = body;
        let metadata = if let Some(reply_to_expires_at) = reply_to_expires_at {
            Metadata::OfReply { reply_queue, headers, reply_to_expires_at }
        } else if headers.is_empty() {
            reply_queue.map_or(Metadata::Empty, Metadata::ReplyQueue)
        } else {
            Metadata::WithHeaders { reply_queue, headers }
        };
        Self { metadata, reply_to, payload }
    }
}

impl From<EncodedBody> for MessageBody {
    fn from(EncodedBody { metadata, reply_to, payload }: EncodedBody) -> Self {
        let (reply_queue, headers, reply_to_expires_at) = match metadata {
            Metadata::Empty => Default::default(),
            Metadata::ReplyQueue(name) => (Some(name), Headers::default(), None),
            Metadata::WithHeaders { reply_queue, headers } => (reply_queue, headers, None),
            Metadata::OfReply { reply_queue, headers, reply_to_expires_at } => {
                (reply_queue, headers, Some(reply_to_expires_at))
            }
        };
        Self { reply_queue, headers, reply_to, reply_to_expires_at, payload }
    }
}

impl TaskPart {
    /// Returns the task of the message `message_id` from `sender`.
    pub fn compute_task_id(&self, sender: AgentId, message_id: MessageId) -> TaskId {
        match self {
            Self::Request { .. } => TaskId::from_request(sender, message_id),
            Self::Update { task, .. }
            | Self::Failure { task, .. }
            | Self::NumberedUpdate { task, .. } => *task,
        }
    }

    /// Returns the send id of the request of the task to which the message with `send` belongs.
    pub fn get_request_send_id(&self, send: Option<SendIdentity>) -> Option<SendId> {
        if self.is_update() { send?.request_send_id } else { Some(send?.id) }
    }

    /// Returns the state that the message sets, if any.
    pub fn state(&self) -> Option<TaskState> {
        match self {
            Self::Request { .. } => Some(TaskState::Submitted),
            Self::Update { state, .. } | Self::NumberedUpdate { state, .. } => *state,
            Self::Failure { .. } => Some(TaskState::Failed),
        }
    }

    /// Returns the worker's reason if the message fails its task. A worker cannot give a node's.
    pub fn failure_reason(&self) -> Option<FailureReason> {
        let reason = match *self {
            Self::Failure { reason, .. } | Self::NumberedUpdate { reason: Some(reason), .. }
                if reason.is_set_by_worker() =>
            {
                reason
            }
            _ => FailureReason::HandlerError,
        };
        (self.state() == Some(TaskState::Failed)).then_some(reason)
    }

    /// Returns the sender's attempt, unless the message is a request or from before version 0.4.
    pub fn attempt(&self) -> Option<u32> {
        match *self {
            Self::NumberedUpdate { attempt, .. } => Some(attempt),
            _ => None,
        }
    }

    pub fn is_update(&self) -> bool {
        !matches!(self, Self::Request { .. })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// [`codec::SplitEncoding`] relies on it.
    #[test]
    fn message_encoding_ends_with_the_payload() {
        let mut content = MessageContent::default();
        content.body.payload = vec![7; 100].into();
        assert!(codec::encode(&content).ends_with(&content.body.payload.bytes));
    }

    #[test]
    fn message_encoding_is_stable() {
        let content = MessageContent {
            sender_fence: 1,
            recipient_sequence_number: 300,
            predecessor: Some(MessageId([0xaa; 16])),
            token_offer: None,
            send: None,
            expiry_chain: ExpiryChain::default(),
            is_withdrawn: false,
            queue: Some("q".parse().unwrap()),
            chain: None,
            task: Some(TaskPart::Request {
                deadline: Timestamp(5),
                requester_sequence_number: 6,
                worker_sequence_number: 7,
            }),
            body: MessageBody { payload: "hi".into(), ..MessageBody::default() },
        };
        let expected = format!("01ac020110{}010171010005060700000000026869", "aa".repeat(16));

        assert_eq!(hex::encode(codec::encode(&content)), expected);
        assert_eq!(codec::decode(&codec::encode(&content)), Ok(content));
    }

    #[test]
    fn body_without_headers_has_the_encoding_of_version_0_1() {
        for reply_queue in [None, "replies".parse().ok()] {
            let (reply_to, payload) = (Some(MessageId([1; 16])), Payload::from("hi"));
            let stored = codec::encode(&(&reply_queue, reply_to, &payload));
            let body = MessageBody { reply_queue, reply_to, payload, ..MessageBody::default() };
            assert_eq!(codec::decode(&stored), Ok(body));
        }
    }

    #[test]
    fn receipt_encoding_is_stable() {
        let failure =
            Failure { reason: FailureReason::OutcomeUnknown, may_have_been_processed: true };
        let rejection = Rejection::Unreadable;
        for (disposition, expected) in [
            (Disposition::Finished(Ok(())), "020000"),
            (Disposition::Finished(Err(failure)), "0200010101"),
            (Disposition::Claimed, "0202"),
            (Disposition::Rejected { sender_sequence_number: 9, rejection }, "02040901"),
        ] {
            let receipt = ReceiptContent {
                sender_fence: 2,
                disposition,
                send_id: None,
                follows_task_end: false,
                times: None,
            };
            assert_eq!(hex::encode(codec::encode(&receipt)), format!("{expected}000000"));
            for earlier in [expected, &format!("{expected}0000")] {
                assert_eq!(ReceiptContent::decode(&hex::decode(earlier).unwrap()), Ok(receipt));
            }
        }
    }

    #[test]
    fn task_id_depends_on_the_requester() {
        let request = MessageId([1; 16]);
        assert_ne!(
            TaskId::from_request(AgentId::MIN, request),
            TaskId::from_request(AgentId::MAX, request)
        );
    }

    proptest! {
        #[test]
        fn decodable_bytes_round_trip(bytes in prop::collection::vec(0u8..3, 8..16)) {
            if let Ok(content) = codec::decode::<MessageContent>(&bytes) {
                prop_assert_eq!(codec::decode(&codec::encode(&content)), Ok(content));
            }
        }
    }
}
