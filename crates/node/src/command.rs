//! What the local API asks of the node's state machine, and the answers.
//!
//! Each command gets exactly one reply: the variant that its documentation names, or
//! [`Reply::Error`]. The HTTP layer has already checked the token's scope and the limits of
//! [`zoweave_client::types::limits`], the payload size and the lifetime.

use std::time::Duration;

use bytes::Bytes;
use zoweave_client::types::*;
use zoweave_protocol::RotationSecret;
use zoweave_runtime::alerts::NumberedAlert;

pub use crate::messaging::PreparedSend;
use crate::statistics::NodeStatistics;

/// Defines an enum whose variants each wrap a distinct type, with conversions in both directions.
macro_rules! define_union {
    ($(#[$attribute:meta])* $name:ident { $($variant:ident($type:ty),)* }) => {
        $(#[$attribute])*
        #[derive(Debug, Clone)]
        pub enum $name {
            $($variant($type),)*
        }

        $(impl From<$type> for $name {
            fn from(value: $type) -> Self {
                Self::$variant(value)
            }
        }

        impl TryFrom<$name> for $type {
            type Error = $name;

            fn try_from(value: $name) -> Result<Self, $name> {
                match value {
                    $name::$variant(value) => Ok(value),
                    other => Err(other),
                }
            }
        })*
    };
}

define_union! {
    /// A request to one component.
    Command {
        Identity(IdentityCommand),
        Lifetime(LifetimeCommand),
        Pins(PinsCommand),
        Outbox(OutboxCommand),
        Inbox(InboxCommand),
        Tasks(TasksCommand),
        Files(FilesCommand),
        Channels(ChannelsCommand),
        Contacts(ContactsCommand),
        Directory(DirectoryCommand),
        Events(EventsCommand),
        Monitoring(MonitoringCommand),
        Replica(ReplicaCommand),
        WithToken(TokenCommand),
    }
}

define_union! {
    /// The answer to a [`Command`]. Build it with `into()`, from a value or a `Result`.
    Reply {
        Error(ApiError),
        Status(NodeStatus),
        Federation(zoweave_protocol::Federation),
        Agent(AgentInfo),
        Agents(BatchResults<AgentInfo>),
        AgentPage(Page<AgentInfo>),
        Delegation(DelegationInfo),
        KeyLog(KeyLogExport),
        Identity(Box<IdentityInfo>),
        Evidence(EvidenceExport),
        EvidencePage(Page<EvidenceInfo>),
        Submitted(BatchResults<SubmissionResult>),
        Sent(BatchResults<Outcome>),
        Outcomes(Vec<Outcome>),
        Message(MessageInfo),
        MessagePage(Page<MessageInfo>),
        StreamPage(Page<StreamInfo>),
        Polled(PollResponse),
        Settled(Vec<SettleStatus>),
        QueuePage(Page<QueueInfo>),
        DeadLetterPage(Page<DeadLetter>),
        DeadLettersChanged(BatchResults<DeliveryKey>),
        TasksChanged(BatchResults<TaskChange>),
        Task(Box<TaskDetails>),
        TranscriptPages(TranscriptPollResponse),
        EntriesAcknowledged(BatchResults<u64>),
        TaskPage(Page<TaskInfo>),
        File(FileStatus),
        FilePart(Bytes),
        FilePage(Page<FileStatus>),
        Channel(ChannelInfo),
        ChannelPage(Page<ChannelInfo>),
        Posted(PostReceipt),
        Posts(PostPage),
        Contact(Contact),
        ContactPage(Page<Contact>),
        AccessRule(AccessRule),
        AccessState(AccessState),
        AccessRulePage(Page<AccessRule>),
        Listing(Listing),
        Search(SearchResponse),
        Events(EventsResponse),
        Statistics(Box<NodeStatistics>),
        Alerts(Vec<NumberedAlert>),
        Replication(ReplicationStatus),
    }
}

/// A command with the token of its API call. A restore can make a revoked token's file valid again.
#[derive(Debug, Clone)]
pub struct TokenCommand {
    pub token_digest: Digest,
    pub is_default_token: bool,
    pub command: Box<Command>,
}

impl Command {
    pub(crate) fn strip_token(&self) -> &Self {
        match self {
            Self::WithToken(call) => &call.command,
            command => command,
        }
    }
}

impl<T: Into<Reply>> From<Result<T, ApiError>> for Reply {
    fn from(result: Result<T, ApiError>) -> Self {
        result.map_or_else(Self::Error, Into::into)
    }
}

#[derive(Debug, Clone)]
pub enum IdentityCommand {
    /// [`Reply::Status`].
    GetStatus,
    /// [`Reply::Agents`], once all are attached or after `wait`. An existing name is no error.
    Create { names: Vec<Name>, wait: Duration },
    /// [`Reply::AgentPage`], ordered by name.
    List(ListQuery),
    /// [`Reply::Agent`].
    Get { agent: Name },
    /// [`Reply::Agents`], once all new tips are witnessed or after `wait`. An agent whose event is
    /// not yet signed by then has the error `timeout`.
    Rotate { request: RotateAgentsRequest, wait: Duration },
    /// Leaves `conflict`. [`Reply::Agents`], once all are attached or after `wait`.
    Recover { agents: Vec<Name>, wait: Duration },
    /// As `Recover`, and each restored agent first repeats `lost_rotation_count` rotations.
    RecoverLostRotations { agents: Vec<Name>, lost_rotation_count: u32, wait: Duration },
    /// [`Reply::KeyLog`].
    ExportLog { agent: Name },
    /// [`Reply::Agents`], once all are attached at the new hub or after `wait`.
    Move { request: MoveAgentsRequest, wait: Duration },
    /// [`Reply::Agents`], once the group stores each last event or after `wait`.
    Retire { agents: Vec<Name>, wait: Duration },
    /// [`Reply::Delegation`], or the error `unavailable` while the agent's tip is unconfirmed.
    Delegate { agent: Name, request: DelegateRequest },
    /// [`Reply::Agents`] with one item, once the group stores the revoking event or after `wait`.
    RevokeDelegation { agent: Name, delegate: Address, wait: Duration },
    /// [`Reply::Agents`], once all are attached or after `wait`. `parent` delegates to each until `expires_at`.
    CreateSubAgents {
        parent: Name,
        names: Vec<Name>,
        expires_at: Timestamp,
        quota: Option<SubAgentQuota>,
        wait: Duration,
    },
    /// [`Reply::Delegation`].
    GetChain { agent: Name },
    /// [`Reply::Delegation`].
    SetChain { agent: Name, chain: Option<String> },
    /// Runs a command that has a `wait`, and keeps `secrets` in memory until its reply.
    WithSecrets { secrets: Vec<RotationSecret>, command: Box<IdentityCommand> },
}

#[derive(Debug, Clone)]
pub enum LifetimeCommand {
    /// Has a sub-agent retire once its outbox is empty. [`Reply::Agent`], once that is durable.
    Close { agent: Name },
}

#[derive(Debug, Clone)]
pub enum PinsCommand {
    /// Asks the agent's hub. [`Reply::Identity`], or the error `timeout` within 30 s.
    Resolve { address: Address },
    /// Resolves the agent first. [`Reply::KeyLog`].
    ExportLog { address: Address },
    /// [`Reply::EvidencePage`]. Evidence belongs to the whole node, so `agent` has no effect.
    ListEvidence(ListQuery),
    /// [`Reply::Evidence`].
    ExportEvidence { address: Address },
}

#[derive(Debug, Clone)]
pub enum OutboxCommand {
    /// [`Reply::Sent`], once the messages are durable. After an item gets `backpressure`, so does
    /// each later item with the same sender and recipient, so that a retry keeps their order.
    Send(Vec<PreparedSend>),
    /// [`Reply::Outcomes`]. An unknown agent or message gets [`Outcome::sender_restored`].
    WaitForOutcomes(OutcomesRequest),
    /// [`Reply::Message`], or the error `not_found`.
    Get(MessageKey),
    /// [`Reply::Outcomes`] with one outcome. That of a message that never left stays `pending` until
    /// the hub has confirmed that no clone sent it.
    Cancel(MessageKey),
    /// [`Reply::MessagePage`].
    ListMessages(ListQuery),
    /// [`Reply::StreamPage`], oldest first and without further pages.
    ListStreams(ListQuery),
}

/// [`PollRequest`] and [`SettleStatus`] state the contract with consumers.
#[derive(Debug, Clone)]
pub enum InboxCommand {
    /// [`Reply::Polled`], once the hub has confirmed a claim to offer, or after `wait_ms`.
    Poll(PollRequest),
    /// [`Reply::Settled`], once the hub has confirmed every settlement, or after a few seconds.
    Settle { settlement: Settlement, request: SettleRequest },
    /// Releases the claims that only the response with `cursor` held, since its consumer will not get
    /// it. An empty [`Reply::Settled`].
    WithdrawResponse { consumer: Name, cursor: String },
    /// [`Reply::QueuePage`].
    ListQueues(ListQuery),
    /// [`Reply::DeadLetterPage`].
    ListDeadLetters(ListQuery),
    /// [`Reply::DeadLettersChanged`].
    RetryDeadLetters(Vec<DeliveryKey>),
    /// As `RetryDeadLetters`, even if the sender is revoked, duplicitous or blocked.
    RetryDeadLettersUnchecked(Vec<DeliveryKey>),
    /// [`Reply::DeadLettersChanged`].
    DeleteDeadLetters(Vec<DeliveryKey>),
}

#[derive(Debug, Clone)]
pub enum TasksCommand {
    /// [`Reply::Submitted`], once the accepted items are durable.
    Submit(SubmissionBatch<Submission>),
    /// [`Reply::TasksChanged`], once the changes are durable.
    Open(Vec<ForAgent<OpenTaskRequest>>),
    /// [`Reply::TasksChanged`], once the changes are durable. A repeated idempotency key succeeds
    /// even if the task has ended since.
    Update(Vec<TaskUpdate>),
    /// [`Reply::Task`], once the task has ended or after `wait`.
    Get { agent: Name, task: TaskId, request_send_id: Option<SendId>, wait: Duration },
    /// [`Reply::Task`], once the new owner is durable.
    SetOwner { agent: Name, task: TaskId, owner: TaskOwnerRequest },
    /// [`Reply::TranscriptPages`], once a read has a page or after `wait_ms`.
    PollTranscripts(TranscriptPoll),
    /// [`Reply::EntriesAcknowledged`], with each task's acknowledged index once that is durable.
    AcknowledgeEntries(Vec<TranscriptCursor>),
    /// [`Reply::TaskPage`], with one task that any of these agents has finished, and whose output is unread.
    FindUnread(Vec<Name>),
    /// [`Reply::TaskPage`].
    List(ListQuery),
}

/// An agent's copies of one content.
#[derive(Debug, Clone)]
pub struct FileAddress {
    pub agent: Name,
    pub sha256: FileDigest,
}

#[derive(Debug, Clone)]
pub enum FilesCommand {
    /// Reserves the space for a new upload, or finds an earlier one. [`Reply::File`].
    StartUpload { file: FileAddress, size_bytes: u64 },
    /// [`Reply::File`], once this part and all earlier ones are durable.
    WritePart { file: FileAddress, size_bytes: u64, index: u64, bytes: Bytes },
    /// [`Reply::File`], or the error `not_found` unless the file is complete.
    StartDownload(FileAddress),
    /// [`Reply::FilePart`].
    /// Unless `is_whole`, the client gets only some of the part, which counts toward no download.
    ReadPart { file: FileAddress, index: u64, is_whole: bool },
    /// [`Reply::File`].
    Get(FileAddress),
    /// [`Reply::File`], as of before the deletion.
    Delete(FileAddress),
    /// [`Reply::FilePage`].
    List(ListQuery),
}

#[derive(Debug, Clone)]
pub enum ChannelsCommand {
    /// [`Reply::Channel`], once the hub has confirmed the channel, or the error `timeout` after `wait`.
    Create { agent: Name, request: CreateChannelRequest, wait: Duration },
    /// The action's reply, or the error `timeout` after `wait`.
    Call { agent: Name, channel: ChannelAddress, action: ChannelAction, wait: Duration },
    /// [`Reply::ChannelPage`].
    List(ListQuery),
}

#[derive(Debug, Clone)]
pub enum ChannelAction {
    /// [`Reply::Channel`].
    Get,
    /// [`Reply::Channel`], once the owner admits the agent.
    Join,
    /// [`Reply::Channel`]. The owner's call deletes the channel, and waits for the hub's confirmation.
    Leave,
    /// [`Reply::Channel`], once the hub has confirmed the change.
    ChangeMembers(MembershipChange),
    /// [`Reply::Posted`], once the post has its index.
    Post(PostRequest),
    /// [`Reply::Posts`], once there is a post after that index. It is empty after `wait`.
    Read { after: u64, limit: usize },
}

#[derive(Debug, Clone)]
pub enum ContactsCommand {
    /// [`Reply::Contact`].
    Add(AddContactRequest),
    /// [`Reply::Contact`], with the removed contact.
    Remove { alias: Name },
    /// [`Reply::ContactPage`]. Aliases belong to the whole node, so `agent` has no effect.
    List(ListQuery),
    /// [`Reply::AccessRule`].
    SetAccessRule(AccessRule),
    /// [`Reply::AccessRulePage`]. The node first reads what other processes have added to its access
    /// journal.
    ListAccessRules(ListQuery),
    /// [`Reply::AccessState`], once the node's groups have all earlier changes of rules and tokens, or
    /// fail to confirm them. It also reads the access journal first.
    ConfirmAccessState,
}

#[derive(Debug, Clone)]
pub enum DirectoryCommand {
    /// Publishes `card`, or withdraws the agent's card. [`Reply::Listing`].
    SetCard { agent: Name, card: Option<CardRequest> },
    /// [`Reply::Search`].
    Search(SearchRequest),
}

#[derive(Debug, Clone)]
pub enum EventsCommand {
    /// [`Reply::Events`], once a matching event is durable or after `wait_ms`.
    Poll(EventsRequest),
}

#[derive(Debug, Clone)]
pub enum MonitoringCommand {
    /// [`Reply::Statistics`].
    GetStatistics,
    /// [`Reply::Federation`], once the node has a later version than `known_version`.
    WaitForFederation { known_version: u32 },
    /// [`Reply::Alerts`], with the next alerts for the webhook.
    ReadUndeliveredAlerts { last_delivered: Option<u64> },
}

/// Each has the reply [`Reply::Replication`].
#[derive(Debug, Clone, Copy)]
pub enum ReplicaCommand {
    GetStatus,
    /// Answered once the standbys have the secrets directory, and the register has its list of replicas.
    Reload,
    /// Takes the next term without comparing commits. Answered once this replica is active.
    Promote,
}

/// How many sub-agents the stored token with `token_digest` may create in total.
#[derive(Debug, Clone, Copy)]
pub struct SubAgentQuota {
    pub token_digest: Digest,
    pub max_count: u32,
}
