//! What a replica is started with, and what it shows to its server.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use zoweave_protocol::register::{RegisterId, ReplicaKeys};
use zoweave_protocol::{Name, PublicKey};

use super::SecretStorage;

#[derive(Debug, Clone)]
pub struct ReplicaConfig {
    pub keys: ReplicaKeys,
    /// As of the process's start. `secrets` has the current one.
    pub list: ReplicaList,
    pub secrets: Arc<dyn SecretStorage>,
    /// Updated at the end of each step.
    pub state: watch::Sender<Option<ReplicaState>>,
}

/// The replicas that the operator has added. The active replica copies it into the register.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaList {
    pub replicas: Vec<ListedReplica>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedReplica {
    pub name: Name,
    pub key: PublicKey,
    /// Where the other replicas dial it.
    pub address: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReplicaState {
    pub register_id: RegisterId,
    /// An active replica's own term, and otherwise the latest known one.
    pub term: u64,
    pub is_active: bool,
    /// Present once the machine has exited. The caller then disposes of the store, and starts another.
    pub exit: Option<StoreDisposal>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoreDisposal {
    Reuse,
    /// The next machine needs an empty store, and the operator may need this one.
    SetAside,
    /// The next machine needs an empty store, and this one is an unfinished copy.
    Delete,
}

impl ReplicaList {
    pub fn get_replica(&self, key: PublicKey) -> Option<&ListedReplica> {
        self.replicas.iter().find(|replica| replica.key == key)
    }

    pub(super) fn list_keys(&self) -> Vec<PublicKey> {
        self.replicas.iter().map(|replica| replica.key).collect()
    }
}
