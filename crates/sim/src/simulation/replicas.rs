//! Nodes with standbys. Each replica is a [`Host::Node`] of its own, and the first one's index also
//! names the whole node: its agents, its application and its commands, which follow the active replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zoweave_client::types::ReplicationStatus;
use zoweave_node::command::ReplicaCommand;
use zoweave_node::replication::{ListedReplica, ReplicaConfig, ReplicaState};
use zoweave_protocol::register::{MemberId, Register, ReplicaKeys};
use zoweave_protocol::{Instant, PublicKey, SigningKey};
use zoweave_runtime::store::CopyCursor;

use super::Simulation;
use crate::checker::ensure;
use crate::replica_secrets::ReplicaSecrets;
use crate::{Backup, Host, StopKind};

/// The client libraries probe the other replicas this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// What the application and the operator know of one node's replicas.
pub(super) struct ReplicaSet {
    /// Each one's index as a node, and its secrets.
    replicas: Vec<(usize, Arc<ReplicaSecrets>)>,
    /// The replica that gets the calls, and its term when it was selected.
    selection: (usize, u64),
    /// When the application will notice that another replica is active.
    pub switch_time: Option<Instant>,
    /// The members whose disks were emptied or rolled back.
    damaged_members: BTreeSet<MemberId>,
}

impl Simulation {
    /// Adds a stopped standby to `node`, which must be stopped if it has none yet. Returns its index.
    pub fn add_standby(&mut self, node: usize) -> usize {
        if !self.replica_sets.contains_key(&node) {
            let keyring = self.nodes[node].keyring.clone();
            let secrets = ReplicaSecrets { keyring, is_founder: true.into(), ..Default::default() };
            let (replicas, switch_time, damaged_members) = Default::default();
            let set = ReplicaSet { replicas, selection: (node, 0), switch_time, damaged_members };
            self.replica_sets.insert(node, set);
            let register_key = SigningKey::from_seed(self.world.rng.random());
            self.configure_replica(node, node, register_key, secrets);
        }
        let config = self.nodes[node].process.config.clone();
        let register_key = self.get_replica_keys(node).register_key.clone();
        let list = self.replica_sets[&node].replicas[0].1.list.clone();
        let standby = self.add_configured_node(config, Arc::default());
        self.configure_replica(
            node,
            standby,
            register_key,
            ReplicaSecrets { list, ..Default::default() },
        );
        standby
    }

    /// Lists the replicas of `node`, or nothing if it has no standby.
    pub fn list_replicas(&self, node: usize) -> Vec<usize> {
        let replicas = self.replica_sets.get(&node).into_iter().flat_map(|set| &set.replicas);
        replicas.map(|(replica, _)| *replica).collect()
    }

    /// Returns the running replica of `node` that is active in the latest term.
    pub fn find_active_replica(&self, node: usize) -> Option<usize> {
        self.find_active_term(node).map(|(replica, _)| replica)
    }

    /// Returns `None` if `replica` is stopped.
    pub fn get_replica_state(&self, replica: usize) -> Option<ReplicaState> {
        self.node_runner(replica)?.machine().get_replica_state()
    }

    #[track_caller]
    pub fn get_replication_status(&mut self, replica: usize) -> ReplicationStatus {
        self.call_node(replica, ReplicaCommand::GetStatus)
    }

    /// Runs until each node's replicas are synchronized, and its application has found the active one.
    #[track_caller]
    pub fn wait_for_replicas(&mut self) {
        let deadline = self.now() + super::WAIT_TIMEOUT;
        while let Err(detail) = self.check_replicas() {
            assert!(self.now() < deadline, "{detail}");
            self.run_for(Duration::from_millis(10));
        }
    }

    /// Checks that all replicas of each node are in the set, and have equal rows and secrets.
    pub fn check_replicas(&mut self) -> Result<(), String> {
        for (&node, set) in &self.replica_sets {
            let active =
                self.find_active_term(node).ok_or(format!("node {node} has no active replica"))?;
            ensure!(
                set.selection == active,
                "the application of node {node} calls another replica"
            );
            let read_rows = |replica| {
                let store = &self.node_runner(replica)?.io().store;
                Some(
                    store
                        .read_rows(CopyCursor::default(), usize::MAX)
                        .expect("no disk is damaged")
                        .0,
                )
            };
            let active_secrets = &set.replicas.iter().find(|(replica, _)| *replica == active.0);
            for (replica, secrets) in &set.replicas {
                let key = self.get_replica_key(*replica);
                let mut registers = self.world.replicas.list_possible_registers(node);
                let is_listed = |register: &Register| register.get_member_id(key).is_some();
                ensure!(
                    registers.next_back().is_some_and(is_listed),
                    "replica {replica} is not in the set"
                );
                ensure!(
                    read_rows(*replica) == read_rows(active.0),
                    "replica {replica} has other rows"
                );
                ensure!(
                    active_secrets.is_some_and(
                        |(_, expected)| secrets.read_contents() == expected.read_contents()
                    ),
                    "replica {replica} has other secrets"
                );
            }
        }
        Ok(())
    }

    /// Whether another member keeps every commit if `replica` loses its disk now.
    pub fn may_lose_replica_disk(&self, replica: usize) -> bool {
        let (node, key) = (self.world.replicas.get_owner(replica), self.get_replica_key(replica));
        let damaged_members = &self.replica_sets[&node].damaged_members;
        self.world.replicas.list_possible_registers(node).all(|register| {
            let mut others = register.members.iter().filter(|member| member.key != key);
            others.any(|member| !damaged_members.contains(&member.id))
        })
    }

    /// Kills `replica`, and replaces its store with `backup`. It stays stopped.
    pub fn roll_back_replica(&mut self, replica: usize, backup: &Backup) {
        let (node, key) = (self.world.replicas.get_owner(replica), self.get_replica_key(replica));
        let registers = self.world.replicas.list_possible_registers(node);
        let member_ids =
            Vec::from_iter(registers.filter_map(|register| register.get_member_id(key)));
        self.replica_sets
            .get_mut(&node)
            .expect("the node has replicas")
            .damaged_members
            .extend(member_ids);
        self.restore_disk(Host::Node(replica), backup);
    }

    /// Kills `replica`, and leaves it only its keys and the list of replicas. It stays stopped.
    pub fn wipe_replica(&mut self, replica: usize) {
        self.request_stop(Host::Node(replica), StopKind::PowerLoss);
        self.roll_back_replica(replica, &Backup::default());
        let node = self.world.replicas.get_owner(replica);
        let list = self.replica_sets[&node].replicas[0].1.list.clone();
        self.install_secrets(node, replica, ReplicaSecrets { list, ..Default::default() });
    }

    /// Returns the process that gets the calls for `node`.
    pub(super) fn get_selected_replica(&self, node: usize) -> usize {
        self.replica_sets.get(&node).map_or(node, |set| set.selection.0)
    }

    /// Moves the application of `node` to a later term, some time after that has begun.
    pub(super) fn follow_active_replica(&mut self, node: usize) {
        let (active, now) = (self.find_active_term(node).unwrap_or_default(), self.world.now);
        let Some(set) = self.replica_sets.get_mut(&node) else { return };
        if active.1 <= set.selection.1 {
            set.switch_time = None;
        } else if set.switch_time.take_if(|time| *time <= now).is_some() {
            self.cancel_calls(node, |_| true);
            self.replica_sets.entry(node).and_modify(|set| set.selection = active);
        } else if set.switch_time.is_none() {
            set.switch_time =
                Some(now + self.world.rng.random_range(Duration::ZERO..=PROBE_INTERVAL));
        }
    }

    fn find_active_term(&self, node: usize) -> Option<(usize, u64)> {
        let get_term = |&(replica, _): &(usize, _)| {
            Some((replica, self.get_replica_state(replica).filter(|state| state.is_active)?.term))
        };
        self.replica_sets
            .get(&node)?
            .replicas
            .iter()
            .filter_map(get_term)
            .max_by_key(|(_, term)| *term)
    }

    fn get_replica_keys(&self, replica: usize) -> &ReplicaKeys {
        &self.nodes[replica].process.config.replica.as_ref().expect("it is a replica").keys
    }

    fn get_replica_key(&self, replica: usize) -> PublicKey {
        self.get_replica_keys(replica).replica_key.public_key()
    }

    fn configure_replica(
        &mut self,
        node: usize,
        replica: usize,
        register_key: SigningKey,
        secrets: ReplicaSecrets,
    ) {
        let replica_key = SigningKey::from_seed(self.world.rng.random());
        let (key, name) = (replica_key.public_key(), format!("replica{replica}"));
        let listed = ListedReplica {
            address: format!("{name}.invalid:7401"),
            name: name.parse().expect("the name is valid"),
            key,
        };
        secrets.list.lock().expect("no holder panics").replicas.push(listed);
        self.world.network.add_server(Host::Node(replica), key);
        self.world.replicas.owners.insert(replica, node);
        let (keys, (list, state)) = (ReplicaKeys { register_key, replica_key }, Default::default());
        let process = &mut self.nodes[replica].process;
        process.key = Some(key);
        process.config.replica =
            Some(ReplicaConfig { keys, list, secrets: Arc::new(ReplicaSecrets::default()), state });
        self.install_secrets(node, replica, secrets);
    }

    fn install_secrets(&mut self, node: usize, replica: usize, secrets: ReplicaSecrets) {
        let (host, secrets) = (&mut self.nodes[replica], Arc::new(secrets));
        host.keyring = secrets.keyring.clone();
        host.process.config.keyring = secrets.keyring.clone();
        host.process.config.access_journal = secrets.access_journal.clone();
        host.process.config.replica.as_mut().expect("it is a replica").secrets = secrets.clone();
        let replicas =
            &mut self.replica_sets.get_mut(&node).expect("the node has replicas").replicas;
        match replicas.iter_mut().find(|(other, _)| *other == replica) {
            Some((_, installed)) => *installed = secrets,
            None => replicas.push((replica, secrets)),
        }
    }
}
