//! Faults of a node's replicas. Some member always keeps its disk, so nothing may fail.

use std::time::Duration;

use rand::RngExt;
use zoweave_client::types::{RotateRequest, TaskState};
use zoweave_protocol::Frame;
use zoweave_protocol::wire::{RegisterFrame, ReplicaFrame};

use super::Driver;
use super::faults::Repair;
use super::scenarios::Scenario;
use crate::checker::ensure;
use crate::network::FilterKey;
use crate::{ConsumerMode, FrameAction, Host, MessageRequest, Simulation};

/// Exceeds the timeouts of a suspicion and of a probe together.
const TAKEOVER_TIME: Duration = Duration::from_millis(1500);

/// Gives node 0 one or two standbys, and sometimes node 1 one.
pub(super) fn add_standbys(simulation: &mut Simulation, seed: u64) {
    for (node, is_added) in [(0, true), (0, seed.is_multiple_of(3)), (1, seed.is_multiple_of(5))] {
        if is_added {
            simulation.add_standby(node);
        }
    }
}

impl Driver {
    pub(super) fn has_replicas(&self) -> bool {
        self.profile.scenario.is_some_and(Scenario::has_replicas)
    }

    pub(super) fn stop_replica(&mut self) {
        let replica = self.choose_replica();
        self.stop_host(Host::Node(replica));
    }

    pub(super) fn stop_all_replicas(&mut self) {
        for replica in self.choose_replica_set() {
            self.stop_host(Host::Node(replica));
        }
    }

    pub(super) fn pause_replica(&mut self) {
        let host = Host::Node(self.choose_replica());
        self.simulation.pause_host(host);
        self.schedule_repair(1, Repair::Resume(host));
    }

    /// Cuts a replica off from the other replicas, from the hubs, or from both.
    pub(super) fn partition_replica(&mut self) {
        let host = Host::Node(self.choose_replica());
        let (blocks_hubs, blocks_nodes) =
            self.choose_item(&[(true, true), (true, false), (false, true)]);
        let is_blocked =
            |other: &Host| if matches!(other, Host::Hub(_)) { blocks_hubs } else { blocks_nodes };
        let others = self.simulation.hosts().filter(is_blocked);
        let mut paths = Vec::from_iter(others.flat_map(|other| [(host, other), (other, host)]));
        if self.rng.random_ratio(1, 4) {
            let is_outbound: bool = self.rng.random();
            paths.retain(|(sender, _)| (*sender == host) == is_outbound);
        }
        self.block_paths(paths);
    }

    pub(super) fn cut_replica_links(&mut self) {
        let (first, replicas) = (Host::Node(self.choose_replica()), self.choose_replica_set());
        let second = Host::Node(self.choose_item(&replicas));
        match self.rng.random() {
            true => self.simulation.cut_links(first, second),
            false => self.simulation.reset_links(first, second),
        }
    }

    pub(super) fn stall_replica_disk(&mut self) {
        let host = Host::Node(self.choose_replica());
        self.simulation
            .set_sync_delay(host, Duration::from_millis(1 << self.rng.random_range(6..13)));
        self.schedule_repair(1, Repair::ResetSyncDelay(host));
    }

    pub(super) fn wipe_replica(&mut self) {
        let replica = self.choose_replica();
        if self.simulation.may_lose_replica_disk(replica) {
            self.maybe_lose_sent_frames(Host::Node(replica));
            self.simulation.wipe_replica(replica);
            self.schedule_start(Host::Node(replica), 0);
        }
    }

    /// Often the other replicas stop too, so that their commits must be compared.
    pub(super) fn roll_back_replica(&mut self) {
        let replica = self.choose_replica();
        if self.simulation.may_lose_replica_disk(replica) {
            let backup = self.choose_backup(Host::Node(replica));
            self.simulation.roll_back_replica(replica, &backup);
            if self.rng.random() {
                self.stop_all_replicas();
            }
            self.schedule_start(Host::Node(replica), 0);
        }
    }

    /// Holds the changes of the register, its replies, the probes' answers or the acknowledgements.
    pub(super) fn hold_replica_frames(&mut self) {
        let (host, kind) = (Host::Node(self.choose_replica()), self.rng.random_range(0..4));
        self.set_filter(FilterKey::ReplicaFrames, move |sender, receiver, frame| {
            let is_held = match (kind, frame) {
                (0, Frame::Register(RegisterFrame::Request { change: Some(_), .. }))
                | (1, Frame::Register(RegisterFrame::ProbeReply { .. })) => sender == host,
                (2, Frame::Register(RegisterFrame::Reply { .. } | RegisterFrame::Changed(_)))
                | (3, Frame::Replica(ReplicaFrame::Acknowledge { .. })) => receiver == host,
                _ => false,
            };
            if is_held { FrameAction::Hold } else { FrameAction::Deliver }
        });
        self.schedule_repair(1, Repair::RemoveFilter(FilterKey::ReplicaFrames));
    }

    pub(super) fn wait_for_takeover(&mut self) {
        self.simulation.run_for(self.rng.random_range(Duration::ZERO..TAKEOVER_TIME));
    }

    pub(super) fn replace_secret_routinely(&mut self) {
        let agent = self.choose_agent();
        let request = RotateRequest { replace_secret: Some(true), ..RotateRequest::default() };
        self.simulation.submit_rotation(&agent, request);
    }

    pub(super) fn hold_handlers(&mut self) {
        let node = self.choose_agent().node;
        self.simulation.set_consumer_mode(node, ConsumerMode::Hold);
        self.schedule_repair(1, Repair::ResumeConsumer(node));
    }

    /// Checks that every plain message was delivered, no task has failed, and no agent has recovered.
    pub(super) fn check_nothing_failed(&mut self) -> Result<(), String> {
        for &(message, _) in &self.messages {
            let result = self.simulation.get_result(message);
            ensure!(
                !matches!(self.simulation.get_request(message), MessageRequest::Send(_))
                    || matches!(result, Some(Ok(outcome)) if outcome.failure.is_none()),
                "{message:?} ended as {result:?}"
            );
        }
        for (task, [requester, _]) in self.tasks.clone() {
            let info = self.simulation.get_task(&requester, task, Duration::ZERO);
            ensure!(
                info.as_ref().is_some_and(|info| info.state != TaskState::Failed),
                "task {task} is {info:?}"
            );
        }
        for agent in self.agents.clone() {
            let info = self.simulation.get_agent_info(&agent);
            ensure!(info.fence == 0, "{} has recovered", agent.name);
        }
        Ok(())
    }

    fn choose_replica_set(&mut self) -> Vec<usize> {
        let replicas = self.simulation.list_replicas(usize::from(self.rng.random_ratio(1, 4)));
        if replicas.is_empty() { self.simulation.list_replicas(0) } else { replicas }
    }

    /// Prefers an active one.
    fn choose_replica(&mut self) -> usize {
        let replicas = self.choose_replica_set();
        let active = self.simulation.find_active_replica(replicas[0]);
        active
            .filter(|_| self.rng.random_ratio(1, 3))
            .unwrap_or_else(|| self.choose_item(&replicas))
    }
}
