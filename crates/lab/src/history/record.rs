//! The lines of a history file. Other tools read them, and docs/history-format.md has the conventions.
//!
//! Hubs, nodes and agents are named by their indexes in the scenario's topology.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{AgentId, AlertKind, Timestamp, Tip};

use crate::plan::{MessageNumber, Placement, ProcessKey};

/// Microseconds since the start of the run. Setup has negative times.
pub type Time = i64;

pub const MILLISECOND: Time = 1000;
pub const SECOND: Time = 1000 * MILLISECOND;
/// Later than any time, and low enough that an addition cannot overflow.
pub const NEVER: Time = Time::MAX / 4;

pub const FORMAT_VERSION: u32 = 1;

pub fn convert_to_time(duration: Duration) -> Time {
    duration.as_micros().min(NEVER as u128) as Time
}

macro_rules! define_records {
    ($($name:ident),*) => {
        /// One line: an object whose only key names the record's type.
        #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Record {
            $($name($name),)*
        }

        impl Record {
            /// When the lab made the observation.
            pub fn time(&self) -> Time {
                match self {
                    $(Self::$name(record) => record.time,)*
                }
            }
        }

        $(impl From<$name> for Record {
            fn from(record: $name) -> Self {
                Self::$name(record)
            }
        })*
    };
}

define_records!(
    Start,
    Clock,
    Gap,
    Heartbeat,
    End,
    Marker,
    Process,
    Replica,
    Partition,
    Submission,
    Outcome,
    Handler,
    TaskEnd,
    Rotation,
    Pin,
    Lookup,
    RecoveryProbe,
    Alert,
    Recovery,
    Attached,
    Fork,
    Forgery,
    Rejection,
    StaleRound,
    Move,
    Resources,
    Usage,
    LabError
);

/// The first record of each lab process.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub time: Time,
    pub format_version: u32,
    pub host: u32,
    /// Random, and kept when the lab resumes. It is part of the consumers' ids.
    #[serde(default)]
    pub history_id: u32,
    pub placement: Placement,
    /// The wall clock at time 0.
    pub epoch: Timestamp,
    /// The cosigners of each hub.
    pub cosigners: Vec<Vec<u32>>,
    pub scenario: String,
}

/// The result of comparing this host's clock with host 0's. All times are already corrected.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Clock {
    pub time: Time,
    /// How far this host's wall clock is ahead.
    pub offset: Time,
    /// How far `offset` can be from the truth.
    pub error: Time,
}

/// The lab was restarted. Its records between `since` and `time` may be missing.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub time: Time,
    /// Absent if the whole earlier history was lost.
    pub since: Option<Time>,
}

/// Bounds the time at which a host failed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub time: Time,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct End {
    pub time: Time,
}

/// One repetition of a scenario's event, for the timeline.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Marker {
    pub time: Time,
    pub until: Time,
    pub label: String,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub time: Time,
    pub process: ProcessKey,
    pub change: Change,
}

/// Replaces [`Process`] for a node with replicas.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Replica {
    pub time: Time,
    pub node: u32,
    pub replica: u32,
    pub change: Change,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Killed,
    /// The process ended although the lab had not signalled it.
    Exited {
        status: String,
    },
    Started,
    /// The process answers on its HTTP port.
    Ready,
    /// A hub that was restored or wiped has caught up on all its agents.
    Current {
        recovered_event_count: u64,
    },
    /// A replica was seen to be active in a new term.
    Activated {
        term: u64,
    },
    Paused,
    Resumed,
    Disconnected,
    Reconnected,
    /// The data directory was replaced by the copy made at `backup_time`.
    Restored {
        backup_time: Time,
    },
    /// The data directory was removed.
    Wiped,
    Corrupted,
    /// This new node got its original's data directory as copied at `backup_time`.
    Cloned {
        backup_time: Time,
        with_secret: bool,
    },
    /// The wall clock is now ahead by `offset`.
    Skewed {
        offset: Time,
    },
}

/// The links between `hubs` and `from` are cut until `until`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Partition {
    pub time: Time,
    pub until: Option<Time>,
    pub hubs: Vec<u32>,
    pub from: Vec<u32>,
}

/// The answer to a send. The records of one call are in item order.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    pub time: Time,
    pub message: MessageNumber,
    pub node: u32,
    pub sender: u32,
    pub recipient: u32,
    pub scheduled: Time,
    /// The start of the first call that the node may have applied.
    pub called: Time,
    /// Numbers the node's answered calls. Two concurrent calls can have equal `called` and `time`.
    #[serde(default)]
    pub call: u64,
    /// The CRC-32 of the payload.
    pub checksum: u32,
    pub answer: Answer,
    /// How many earlier calls the node refused with `backpressure`.
    #[serde(default)]
    pub backpressure_refusals: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Accepted,
    /// The node was down.
    Refused,
    /// A running node answered with this error code.
    Error(String),
    /// The run ended during the call, or before the node that stopped during it had returned.
    Unknown,
}

/// The sender's application learned a final state.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub time: Time,
    pub message: MessageNumber,
    pub node: u32,
    /// Absent for `delivered`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<zoweave_protocol::Failure>,
    /// When the node published the outcome. Absent if the application learned it by a query.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finished: Option<Time>,
}

/// A recipient's application started to process a message.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Handler {
    pub time: Time,
    pub message: MessageNumber,
    pub node: u32,
    /// The consumer's index in its pool.
    #[serde(default)]
    pub consumer: u32,
    /// The agent that the payload names.
    pub sender: u32,
    /// The node that the payload names.
    pub sender_node: u32,
    /// The identifier that the node verified is that of `sender`.
    pub sender_matches: bool,
    pub recipient: u32,
    pub checksum: u32,
    pub sender_tip: ShortTip,
    pub notice_tip: ShortTip,
    /// On the home hub's clock.
    pub notice_issued: Time,
    /// On the node's clock.
    pub accepted: Time,
}

/// A sequence number and the first four bytes of the event's digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortTip(pub u32, pub u32);

/// One side's application learned that a task has ended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TaskEnd {
    pub time: Time,
    pub task: MessageNumber,
    pub node: u32,
    pub is_requester: bool,
    /// Absent if the task completed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// A rotation that the lab asked for.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Rotation {
    pub time: Time,
    pub agent: u32,
    pub node: u32,
    pub called: Time,
    pub emergency: bool,
    /// The new tip. Absent if the node did not confirm the rotation.
    pub tip: Option<ShortTip>,
    /// The node holds a notice for `tip`.
    pub witnessed: bool,
}

/// A node reported a rotation of a peer or of its own agent.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Pin {
    pub time: Time,
    pub agent: u32,
    pub node: u32,
    pub tip: ShortTip,
    /// On the node's clock.
    pub advanced: Time,
}

/// A hub's answer to an unauthenticated client's key query.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    pub time: Time,
    pub agent: u32,
    pub hub: u32,
    pub asked: Time,
    pub answer: LookupAnswer,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LookupAnswer {
    /// The lab verified the log and the notice's signatures.
    Notice(ShortTip),
    /// The lab verified the evidence.
    Duplicitous,
    Withheld,
    Unverifiable,
    Unknown,
    /// The agent has moved to another hub, or is retired.
    Other,
    /// The log, notice or evidence did not verify, for this reason.
    Invalid(String),
}

/// The lab asks for this agent's notice from the hub's start until it gets one.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RecoveryProbe {
    pub time: Time,
    pub agent: u32,
    pub hub: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    pub time: Time,
    pub process: ProcessKey,
    pub kind: AlertKind,
    pub agent: Option<u32>,
    /// Replaces `agent` if the recording host had not derived this identifier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agent_id: Option<AgentId>,
    /// On the process's clock.
    pub raised: Time,
    pub detail: String,
}

/// A node reported that it has ended the agent's tasks. Unless an emergency rotation of a detached
/// agent caused that, there is an alert too.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    pub time: Time,
    pub agent: u32,
    pub node: u32,
    /// On the node's clock.
    pub raised: Time,
}

/// A restored or cloned node listed the agent as attached, at the end of the run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Attached {
    pub time: Time,
    pub agent: u32,
    pub node: u32,
}

/// The lab shows a hub an event that conflicts with one that the agent's group has witnessed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fork {
    pub time: Time,
    pub agent: u32,
    pub hub: u32,
    pub sequence_number: u32,
    /// False before the first attempt, and true once the hub has answered.
    pub is_received: bool,
}

/// The lab sent an envelope with a stolen key.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Forgery {
    pub time: Time,
    pub message: MessageNumber,
    pub sender: u32,
    pub recipient: u32,
    pub tip: ShortTip,
}

/// A node rejected a forged envelope.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Rejection {
    pub time: Time,
    pub message: MessageNumber,
    pub node: u32,
    pub reason: String,
}

/// The lab, with the home hub's key, asked the cosigners to sign a backup's tip.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct StaleRound {
    pub time: Time,
    pub agent: u32,
    pub asked: Time,
    pub tip: ShortTip,
    /// Enough cosigners signed for a valid notice.
    pub signed: bool,
}

/// The lab asked for a move of the agent to `hub`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub time: Time,
    pub agent: u32,
    pub hub: u32,
}

/// The sums over one host's processes of one kind.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    pub time: Time,
    /// `hub`, `node` or `lab`.
    pub kind: String,
    /// Since the previous sample.
    pub cpu_seconds: f64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub file_descriptor_count: u64,
}

/// What one host's machine, or all its processes of one kind, did during one phase.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub time: Time,
    pub since: Time,
    /// `machine`, `hub`, `node` or `lab`.
    pub kind: String,
    pub counts: Counts,
}

pub type Counts = BTreeMap<Counter, u64>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Counter {
    ComputingTicks,
    KernelTicks,
    DiskWaitTicks,
    StolenTicks,
    IdleTicks,
    Flushes,
    Packets,
    CpuMicroseconds,
    Syncs,
    /// The syncs whose duration was measured.
    Commits,
    CommitMicroseconds,
    Frames,
    Wakeups,
}

impl Counter {
    /// Together, these cover all the time of a machine's cores.
    pub const TICKS: [Self; 5] = [
        Self::ComputingTicks,
        Self::KernelTicks,
        Self::DiskWaitTicks,
        Self::StolenTicks,
        Self::IdleTicks,
    ];
}

/// The lab could not carry out a part of the scenario.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LabError {
    pub time: Time,
    pub message: String,
}

impl Record {
    /// Returns the agent whose checks need the record. For a message, that is its sender.
    pub fn subject_agent(&self) -> Option<u32> {
        match *self {
            Self::Submission(Submission { sender: agent, .. })
            | Self::Handler(Handler { sender: agent, .. })
            | Self::Rotation(Rotation { agent, .. })
            | Self::Pin(Pin { agent, .. })
            | Self::Lookup(Lookup { agent, .. })
            | Self::RecoveryProbe(RecoveryProbe { agent, .. })
            | Self::Recovery(Recovery { agent, .. })
            | Self::Attached(Attached { agent, .. })
            | Self::Fork(Fork { agent, .. })
            | Self::StaleRound(StaleRound { agent, .. })
            | Self::Move(Move { agent, .. }) => Some(agent),
            Self::Alert(Alert { agent, .. }) => agent,
            _ => None,
        }
    }
}

impl ShortTip {
    pub fn sequence_number(self) -> u32 {
        self.0
    }
}

impl From<Tip> for ShortTip {
    fn from(tip: Tip) -> Self {
        let prefix = std::array::from_fn(|index| tip.digest.0[index]);
        Self(tip.sequence_number, u32::from_be_bytes(prefix))
    }
}
