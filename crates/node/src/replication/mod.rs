//! Runs a node as one of several replicas. docs/protocol/replicas.md gives the rules.
//!
//! [`Node`] wraps the machine that runs the agents. Only the active replica has that machine, and
//! each of its commits counts as durable once every standby of the set has synced it. A standby
//! applies those commits to its store, so a takeover starts the machine as after a crash.

mod active;
mod config;
mod election;
mod follower;
mod membership;
mod peers;
mod receiver;
mod replica;
mod secret_mirror;

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode, ReplicaRole, ReplicationStatus};
use zoweave_protocol::Instant;
use zoweave_protocol::wire::replica::CommitPosition;
use zoweave_runtime::machine::{Input, Io, Machine};
use zoweave_runtime::store::CommitNumber;

pub use self::config::{ListedReplica, ReplicaConfig, ReplicaList, ReplicaState, StoreDisposal};
use self::membership::{Membership, POSITION};
use self::replica::Replica;
pub use self::secret_mirror::SecretStorage;
use crate::command::ReplicaCommand;
use crate::machine::ActiveNode;
use crate::{Command, NodeConfig, Reply};

/// How long a replica may be silent, or owe an acknowledgement, before the other acts. A wrong
/// suspicion breaks no promise.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(400);
/// The longest that the active replica sends nothing to a standby.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A replica whose own sync takes longer hands over, and one whose commits do is not ready.
pub(crate) const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Holds agents' keys, outbox and inbox, or a standby's copy of them. [`Machine`] gives the call order.
pub struct Node(Mode);

enum Mode {
    Unreplicated(Box<ActiveNode>),
    Replicated(Box<Replica>),
    /// The store is a replica's unfinished copy, and the configuration has no replicas.
    IncompleteStore,
}

impl Node {
    /// Returns `None` if the node has no replicas.
    pub fn get_replica_state(&self) -> Option<ReplicaState> {
        match &self.0 {
            Mode::Replicated(replica) => Some(replica.get_state()),
            _ => None,
        }
    }
}

impl Machine for Node {
    type Config = NodeConfig;
    type Command = Command;
    type Reply = Reply;

    fn start(config: NodeConfig, io: &mut Io<Reply>) -> Self {
        if let Some(replica_config) = config.replica.clone() {
            return Self(Mode::Replicated(Replica::start(config, replica_config, io).into()));
        }
        match Membership::load(&io.store) {
            Some(Membership::Copying) => return Self(Mode::IncompleteStore),
            // The commits that follow have no position.
            Some(Membership::Member(_)) => Membership::delete(&mut io.store),
            None => {}
        }
        Self(Mode::Unreplicated(ActiveNode::start(config, io).into()))
    }

    fn handle_input(&mut self, io: &mut Io<Reply>, input: Input<Command>) {
        match &mut self.0 {
            Mode::Unreplicated(node) => node.handle_input(io, input),
            Mode::Replicated(replica) => replica.handle_input(io, input),
            Mode::IncompleteStore => {}
        }
    }

    fn flush(&mut self, io: &mut Io<Reply>) {
        match &mut self.0 {
            Mode::Unreplicated(node) => node.flush(io),
            Mode::Replicated(replica) => replica.flush(io),
            Mode::IncompleteStore => {}
        }
    }

    fn next_timeout(&self) -> Option<Instant> {
        match &self.0 {
            Mode::Unreplicated(node) => node.next_timeout(),
            Mode::Replicated(replica) => replica.next_timeout(),
            Mode::IncompleteStore => None,
        }
    }

    fn is_stopped(&self) -> bool {
        match &self.0 {
            Mode::Unreplicated(node) => node.is_stopped(),
            Mode::Replicated(replica) => replica.is_stopped(),
            Mode::IncompleteStore => true,
        }
    }

    fn has_exited(&self) -> bool {
        match &self.0 {
            Mode::Unreplicated(_) => false,
            Mode::Replicated(replica) => replica.get_state().exit.is_some(),
            Mode::IncompleteStore => true,
        }
    }
}

/// Returns a commit that is durable once the standbys have all finished writes to the secrets.
pub(crate) fn request_replicated_commit(io: &mut Io<Reply>) -> CommitNumber {
    // The end of the step writes the real position.
    io.store.put(&POSITION, &(), &CommitPosition::default());
    io.request_sync()
}

pub(crate) fn build_not_active_error() -> ApiError {
    ApiError::new(ErrorCode::NotActive, "this replica of the node is not the active one")
}

/// Returns the reply of a node without replicas.
pub(crate) fn answer_unreplicated(command: ReplicaCommand) -> Reply {
    match command {
        ReplicaCommand::Promote => election::build_already_active_error().into(),
        ReplicaCommand::GetStatus | ReplicaCommand::Reload => ReplicationStatus {
            name: None,
            role: ReplicaRole::Active,
            term: 0,
            wait_reason: None,
            replicas: Vec::new(),
        }
        .into(),
    }
}
