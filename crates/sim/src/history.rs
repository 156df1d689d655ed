//! The record of a simulation. It is kept outside the processes, where no restore can erase it.

use std::time::Duration;

use zoweave_client::types::{ApiError, EventData, Outcome, ReceivedMessage, SettleStatus};
use zoweave_protocol::{
    AgentId, Alert, EnvelopeHeader, Federation, HubId, Instant, MessageId, Name, Notice, TaskId,
    Timestamp,
};
use zoweave_runtime::RequestId;

use crate::{Agent, Backup, Host, HubFact, LogFact, MessageRequest, StopKind};

/// Numbers the messages of a simulation in the order in which applications sent them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageIndex(pub usize);

#[derive(Debug, Clone)]
pub enum Observation {
    Started {
        host: Host,
    },
    Stopped {
        host: Host,
        kind: StopKind,
    },
    Paused {
        host: Host,
    },
    Resumed {
        host: Host,
    },
    /// The host's disk was replaced with a backup.
    Restored {
        host: Host,
        backup: Backup,
    },
    /// A new node was created from a backup of `original`.
    Cloned {
        original: usize,
        clone: usize,
        backup: Backup,
        has_secret: bool,
    },
    Alert {
        host: Host,
        alert: Alert,
    },
    /// A hub sent a notice to `receiver`.
    NoticeSent {
        hub: usize,
        receiver: Host,
        notice: Notice,
    },
    ClockSet {
        host: Host,
        offset_ms: i64,
    },
    /// A fault of the path between two hubs began or ended. A reset or a delay ends at once.
    PathChanged {
        hubs: [usize; 2],
        is_faulty: bool,
    },
    /// The maintainers gave a hub the next version of the federation file.
    FederationPublished {
        federation: Federation,
    },
    AgentCreated {
        agent: Agent,
    },
    /// An operator gave `node` a command for the agents with `names`, or for all if it is empty.
    OperatorActed {
        node: usize,
        names: Vec<Name>,
        action: OperatorAction,
    },
    Delegation(DelegationFact),
    /// `hub` showed that it is current in the group of `home`.
    CaughtUp {
        hub: usize,
        home: HubId,
    },
    /// A home hub started a round for this tip, which it therefore stores.
    TipProposed {
        hub: usize,
        agent: AgentId,
        sequence_number: u32,
    },
    Log {
        hub: usize,
        fact: LogFact,
    },
    Hub {
        hub: usize,
        fact: HubFact,
    },
    LoginSent {
        hub: usize,
        home: HubId,
        agent: AgentId,
        sequence_number: u32,
    },
    /// A hub answered the client with a notice.
    QueryAnswered {
        hub: usize,
        notice: Notice,
        /// The highest sequence number in any of the agent's notices before the query.
        signed_before_query: u32,
    },
    /// A hub used a link on which it had not withdrawn a popular agent's notice, although it had
    /// signed a later tip.
    OutdatedNoticeListed {
        hub: usize,
        agent: AgentId,
        sequence_number: u32,
    },
    /// A node sent a hub events up to this one, outside a login.
    EventsSubmitted {
        agent: AgentId,
        sequence_number: u32,
    },
    /// A hub told a running node process that it is attached.
    Attached {
        hub: usize,
        home: HubId,
        node: usize,
        agent: AgentId,
        sequence_number: u32,
        fence: u32,
    },
    /// A dishonest home hub has `t` cosignatures for a round that it started at `start_index`.
    CosignaturesCollected {
        hub: usize,
        sequence_number: u32,
        start_index: usize,
    },
    /// Someone with the rotation secret signed a second branch of the log.
    LogForked {
        agent: AgentId,
    },
    /// A dishonest hub gave `node` a message that no application sent. If `has_stolen_key`, the
    /// signing key of the tip that the envelope names has signed it.
    EnvelopeForged {
        node: usize,
        id: MessageId,
        has_stolen_key: bool,
    },
    /// The application queued a message for its node.
    MessageCreated {
        message: MessageIndex,
        id: MessageId,
        sender: Agent,
        request: Box<MessageRequest>,
    },
    /// `node` sent a hub a copy of the message.
    MessageTransmitted {
        node: usize,
        sender: AgentId,
        id: MessageId,
    },
    /// The sender's hub, or the recipient's node, answered an intact copy of a message with `Accepted`.
    CopyAccepted {
        host: Host,
        header: EnvelopeHeader,
    },
    /// A hub or an inbox has held the message for a second, while its sender was attached without a fault.
    MessageWaited {
        message: MessageIndex,
    },
    /// A node received a copy that no node has sealed.
    CopyCorrupted {
        sender: AgentId,
        id: MessageId,
    },
    /// The node answered the send, with the message's task if it has one.
    MessageSubmitted {
        message: MessageIndex,
        result: Result<Option<TaskId>, ApiError>,
    },
    /// The sending application learned the final outcome.
    MessageFinished {
        message: MessageIndex,
        outcome: Outcome,
    },
    /// A consumer started its handler. `message` is absent if no simulated application sent it.
    HandlerStarted {
        node: usize,
        /// Its index in the node's pool.
        consumer: usize,
        message: Option<MessageIndex>,
        received: Box<ReceivedMessage>,
    },
    /// The node gave its final answer to the consumer's acknowledgement.
    MessageSettled {
        node: usize,
        message: Option<MessageIndex>,
        status: SettleStatus,
    },
    /// The consumer died or stopped polling, so its lease may expire.
    ConsumerStopped {
        node: usize,
    },
    /// The sender and the id of each claim in the store on which a node starts.
    ClaimsLoaded {
        claims: Vec<(AgentId, MessageId)>,
    },
    /// The node's consumers poll again.
    ConsumerResumed {
        node: usize,
        idle_since: Instant,
        wall_time: Timestamp,
    },
    /// The node's consumers reject their messages until their mode changes.
    ConsumerRejects {
        node: usize,
    },
    /// The node's consumers ask for redelivery from now on.
    RedeliveryEnabled {
        node: usize,
    },
    CancellationRequested {
        sender: AgentId,
        id: MessageId,
    },
    SenderBlocked {
        sender: AgentId,
        recipient: AgentId,
    },
    /// The node has several consumers from now on.
    ConsumerAdded {
        node: usize,
    },
    /// The sender and the id of each durable claim of the node whose key events follow.
    ClaimsHeld {
        claims: Vec<(AgentId, MessageId)>,
    },
    /// The application read an event from its node. A crash can lose events, but no alerts.
    NodeEvent {
        node: usize,
        event: EventData,
    },
}

/// An operator's command that concerns delegations, or its answer.
#[derive(Debug, Clone, Copy)]
pub enum DelegationFact {
    IssueRequested {
        request: RequestId,
        delegator: AgentId,
        delegate: AgentId,
        ttl: Duration,
    },
    Issued {
        request: RequestId,
        sequence_number: u32,
        remaining_time: Duration,
    },
    IssueRefused {
        request: RequestId,
    },
    RevocationRequested {
        request: RequestId,
        delegator: AgentId,
        delegate: AgentId,
    },
    /// The group has witnessed the delegator's log up to `sequence_number`.
    Revoked {
        request: RequestId,
        sequence_number: u32,
    },
    EmergencyRequested {
        node: usize,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OperatorAction {
    Retirement,
    /// A recovery, an emergency rotation, a revocation, or a move without the old hub.
    PossibleRecovery,
}

#[derive(Debug, Clone)]
pub struct Record {
    pub time: Instant,
    pub observation: Observation,
}

#[derive(Debug, Default)]
pub struct History {
    records: Vec<Record>,
}

impl History {
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    pub fn observations(&self) -> impl DoubleEndedIterator<Item = &Observation> {
        self.records.iter().map(|record| &record.observation)
    }

    /// Returns every alert that was raised, including those that a crash or a restore erased.
    pub fn list_alerts(&self) -> Vec<(Host, &Alert)> {
        let alerts = self.observations().filter_map(|observation| match observation {
            Observation::Alert { host, alert } => Some((*host, alert)),
            _ => None,
        });
        alerts.collect()
    }

    pub fn list_events(&self, node: usize) -> Vec<&EventData> {
        let events = self.observations().filter_map(|observation| match observation {
            Observation::NodeEvent { node: source, event } if *source == node => Some(event),
            _ => None,
        });
        events.collect()
    }

    /// Returns the messages for which the consumers of `node` started a handler, in that order.
    pub fn list_handled_messages(&self, node: usize) -> Vec<&ReceivedMessage> {
        let messages = self.observations().filter_map(|observation| match observation {
            Observation::HandlerStarted { node: source, received, .. } if *source == node => {
                Some(&**received)
            }
            _ => None,
        });
        messages.collect()
    }

    /// Returns how many handlers were started for `message`, on all nodes together.
    pub fn count_handler_runs(&self, message: MessageIndex) -> usize {
        let expected = Some(message);
        let runs = self.observations().filter(|observation| {
            matches!(observation, Observation::HandlerStarted { message, .. } if *message == expected)
        });
        runs.count()
    }

    pub(crate) fn append_record(&mut self, time: Instant, observation: Observation) {
        self.records.push(Record { time, observation });
    }
}
