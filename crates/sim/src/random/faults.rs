//! The faults of honest processes, their disks, clocks and links.

use std::time::Duration;

use rand::RngExt;
use zoweave_client::types::AccessRule;
use zoweave_node::command::ContactsCommand;
use zoweave_node::keyring::KeyringStorage;
use zoweave_protocol::{AgentId, RotationSecret};

use super::Driver;
use super::profile::choose_weighted;
use crate::network::FilterKey;
use crate::{Backup, ConsumerMode, FreeSpace, Host, Observation, PathFault, StopKind};

const MAX_CLONE_COUNT: usize = 2;

/// Ends one fault.
#[derive(Debug)]
pub(super) enum Repair {
    Start(Host),
    Resume(Host),
    Unblock(Vec<(Host, Host)>),
    ResetClock(Host),
    FreeDisk(Host),
    ResetSyncDelay(Host),
    ReturnSecrets(usize, Vec<RotationSecret>),
    ResumeConsumer(usize),
    SetAccessRule(usize, AccessRule),
    RemoveFilter(FilterKey),
    RemoveBandwidthLimit(Host, Host),
    RemovePathFault(Host, Host),
}

impl Driver {
    pub(super) fn stop_hub(&mut self) {
        let hub = self.choose_hub();
        self.stop_host(Host::Hub(hub));
    }

    pub(super) fn stop_node(&mut self) {
        let node = self.choose_node();
        self.stop_host(Host::Node(node));
    }

    pub(super) fn stop_node_and_hub(&mut self) {
        let node = self.choose_node();
        self.stop_host(Host::Node(node));
        self.stop_host(Host::Hub(self.find_home_hub(node)));
    }

    /// Cuts the power of a home hub for the rest of the run, and moves a node's agents away.
    pub(super) fn abandon_hub(&mut self) {
        let agent = self.choose_agent();
        let hub = Host::Hub(self.find_last_hub(|_, id| id == agent.id));
        self.simulation.request_stop(hub, StopKind::PowerLoss);
        self.repairs.push((u32::MAX, Repair::Start(hub)));
        self.request_move(agent.node, Vec::new(), true);
    }

    pub(super) fn prevent_failover(&mut self) {
        // Its filter is never removed, and would keep the nodes from a drained hub's successor.
        if !self.has_drains() {
            self.simulation.prevent_failover();
        }
    }

    pub(super) fn pause_host(&mut self) {
        let host = self.choose_host();
        self.simulation.pause_host(host);
        self.schedule_repair(1, Repair::Resume(host));
    }

    pub(super) fn restore_hub(&mut self) {
        let host = Host::Hub(self.choose_hub());
        let backup = self.choose_backup(host);
        self.restore_host(host, &backup);
    }

    /// Restores about half of the hubs, or all, to one moment.
    pub(super) fn restore_several_hubs(&mut self) {
        let history_length = self.choose_backup(Host::Hub(0)).history_length;
        let probability = self.choose_item(&[0.6, 1.0]);
        for host in (0..self.simulation.hub_count()).map(Host::Hub) {
            if self.rng.random_bool(probability) {
                self.restore_host_to_index(host, history_length);
            }
        }
    }

    pub(super) fn restore_node(&mut self) {
        let host = Host::Node(self.choose_node());
        let backup = self.choose_backup(host);
        self.restore_host(host, &backup);
    }

    pub(super) fn restore_node_and_stop_hub(&mut self) {
        let node = self.choose_node();
        let backup = self.choose_backup(Host::Node(node));
        self.restore_host(Host::Node(node), &backup);
        self.stop_host(Host::Hub(self.find_home_hub(node)));
    }

    /// Restores a node, and its home hub to no later moment, so that only the cosigners can detect it.
    pub(super) fn restore_node_and_hub(&mut self) {
        let node = self.choose_node();
        let backup = self.choose_backup(Host::Node(node));
        self.restore_host(Host::Node(node), &backup);
        let earlier_length = self.rng.random_range(..=backup.history_length);
        let history_length = self.choose_item(&[0, earlier_length, backup.history_length]);
        self.restore_host_to_index(Host::Hub(self.find_home_hub(node)), history_length);
    }

    /// Brings back the data that one of the last restores replaced.
    pub(super) fn undo_restore(&mut self) {
        let mut states = self.discarded_states.iter().rev();
        if let Some((host, backup)) =
            states.nth(choose_weighted(&mut self.rng, &[(0, 3), (1, 1)])).cloned()
        {
            self.restore_host(host, &backup);
        }
    }

    pub(super) fn clone_node(&mut self) {
        if self.clones.len() < MAX_CLONE_COUNT {
            let original = self.choose_agent().node;
            let backup = self.choose_backup(Host::Node(original));
            let clone = self.simulation.clone_node(original, &backup, self.rng.random_ratio(2, 3));
            self.clones.push((clone, original));
            self.simulation.list_disk_states(Host::Node(clone));
            self.schedule_repair(0, Repair::Start(Host::Node(clone)));
        }
    }

    pub(super) fn block_path(&mut self) {
        let (sender, receiver) = self.choose_path();
        let reverse_path = self.rng.random_ratio(2, 3).then_some((receiver, sender));
        self.block_paths([(sender, receiver)].into_iter().chain(reverse_path).collect());
    }

    /// Leaves a tunnel as the only route between two hosts, in half of the cases for the whole run.
    pub(super) fn break_direct_path(&mut self) {
        let (sender, receiver) = self.choose_path();
        let fault = self.choose_item(&[PathFault::Drop, PathFault::Refuse]);
        let reverse_path = self.rng.random_ratio(2, 3).then_some((receiver, sender));
        let min_length = self.choose_item(&[Some(1), None]);
        for (sender, receiver) in [(sender, receiver)].into_iter().chain(reverse_path) {
            self.simulation.set_path_fault(sender, receiver, Some(fault));
            let repair = Repair::RemovePathFault(sender, receiver);
            match min_length {
                Some(min_length) => self.schedule_repair(min_length, repair),
                None => self.repairs.push((u32::MAX, repair)),
            }
        }
    }

    /// A frame of 1 KiB takes from 1 ms to 0.5 s.
    pub(super) fn limit_bandwidth(&mut self) {
        let (sender, receiver) = self.choose_path();
        self.simulation.set_bandwidth(sender, receiver, 1 << self.rng.random_range(11..=20));
        self.schedule_repair(1, Repair::RemoveBandwidthLimit(sender, receiver));
    }

    pub(super) fn isolate_hub(&mut self) {
        let hub = self.choose_hub();
        self.isolate_host(Host::Hub(hub));
    }

    /// The node may notice at once, or only when its links time out.
    pub(super) fn isolate_node(&mut self) {
        let host = Host::Node(self.choose_node());
        self.isolate_host(host);
        if self.rng.random() {
            self.simulation.hosts().for_each(|peer| self.simulation.cut_links(host, peer));
        }
    }

    fn isolate_host(&mut self, host: Host) {
        let paths = self.simulation.hosts().flat_map(|other| [(host, other), (other, host)]);
        self.block_paths(paths.collect());
    }

    pub(super) fn cut_links(&mut self) {
        let (sender, receiver) = self.choose_path();
        self.simulation.cut_links(sender, receiver);
    }

    pub(super) fn delay_frames(&mut self) {
        let (sender, receiver) = self.choose_path();
        let max_delay =
            self.choose_item(&[self.profile.compute_hop_time() * 10, Duration::from_secs(8)]);
        self.simulation.delay_frames(
            sender,
            receiver,
            self.rng.random_range(Duration::ZERO..max_delay),
        );
    }

    /// The sender gives up on a slow link and uses a new one, which then overtakes the old one.
    pub(super) fn abandon_link(&mut self) {
        let (sender, receiver) = self.choose_path();
        let delay = Duration::from_millis(1 << self.rng.random_range(8..15));
        self.simulation.delay_frames(sender, receiver, delay);
        self.simulation.reset_links(sender, receiver);
    }

    /// Most steps keep all clocks within `max_clock_skew` of each other.
    pub(super) fn step_clock(&mut self) {
        let host = self.choose_host();
        let skew_ms = self.profile.options.settings.max_clock_skew.as_millis() as i64;
        let limit_ms = choose_weighted(&mut self.rng, &[(skew_ms / 3, 6), (skew_ms * 8, 1)]);
        self.simulation.set_clock_offset(host, self.rng.random_range(-limit_ms..=limit_ms));
        self.schedule_repair(1, Repair::ResetClock(host));
    }

    /// A wrong time source serves every host, so groups issue notices with its time.
    pub(super) fn step_all_clocks(&mut self) {
        let limit_ms = self.profile.options.settings.notice_ttl.as_millis() as i64 * 2;
        let offset_ms = self.rng.random_range(-limit_ms..=limit_ms);
        for host in self.simulation.hosts() {
            self.simulation.set_clock_offset(host, offset_ms);
            self.schedule_repair(1, Repair::ResetClock(host));
        }
    }

    /// Sets a node's clock wrong by up to 50 days for a few seconds, in which the node may restart.
    pub(super) fn glitch_clock(&mut self) {
        let host = Host::Node(self.choose_node());
        let sign = choose_weighted(&mut self.rng, &[(1, 3), (-1, 1)]);
        self.simulation.set_clock_offset(host, sign << self.rng.random_range(22..=32));
        if self.rng.random_ratio(1, 3) && self.simulation.is_running(host) {
            self.simulation.restart_host(host, StopKind::Kill);
        }
        let actions: [fn(&mut Self); 3] = [Self::send_message, Self::open_task, Self::update_task];
        self.choose_item(&actions)(self);
        self.simulation.run_for(Duration::from_secs(3));
        self.simulation.set_clock_offset(host, 0);
    }

    pub(super) fn fill_disk(&mut self) {
        let host = self.choose_host();
        // A node that cannot commit answers no call, so its outcomes would have no time bound.
        let is_exhausted = matches!(host, Host::Hub(_)) && self.rng.random();
        self.simulation.disk_mut(host).free_space =
            if is_exhausted { FreeSpace::None } else { FreeSpace::OnlyReserve };
        self.schedule_repair(1, Repair::FreeDisk(host));
    }

    pub(super) fn remove_secret(&mut self) {
        let node = self.choose_node();
        let secrets = self.simulation.keyring(node).take_secrets();
        self.schedule_repair(1, Repair::ReturnSecrets(node, secrets));
    }

    pub(super) fn restart_consumer(&mut self) {
        let node = self.choose_node();
        self.simulation.restart_consumer(node);
    }

    pub(super) fn stall_consumer(&mut self) {
        let node = self.choose_node();
        let mode = self.choose_item(&[ConsumerMode::Hold, ConsumerMode::Idle]);
        self.simulation.set_consumer_mode(node, mode);
        self.schedule_repair(1, Repair::ResumeConsumer(node));
    }

    pub(super) fn disconnect_application(&mut self) {
        let node = self.choose_node();
        self.simulation.disconnect_application(node);
    }

    /// Ends the fault after at least `min_length` further actions.
    pub(super) fn schedule_repair(&mut self, min_length: u32, repair: Repair) {
        let max_length = if self.rng.random() { min_length } else { self.profile.max_fault_length };
        self.simulation.world.print_trace(format_args!("## until {repair:?}"));
        self.repairs.push((self.rng.random_range(min_length..=max_length), repair));
    }

    pub(super) fn apply_due_repairs(&mut self) {
        for (remaining_count, repair) in std::mem::take(&mut self.repairs) {
            match remaining_count.checked_sub(1) {
                Some(remaining_count) => self.repairs.push((remaining_count, repair)),
                None => self.apply_repair(repair),
            }
        }
    }

    pub(super) fn apply_repair(&mut self, repair: Repair) {
        let simulation = &mut self.simulation;
        simulation.world.print_trace(format_args!("## {repair:?}"));
        match repair {
            // A graceful stop that has not ended yet is cut short.
            Repair::Start(host) => simulation.restart_host(host, StopKind::Kill),
            Repair::Resume(host) => simulation.resume_host(host),
            Repair::Unblock(paths) => {
                for (sender, receiver) in paths {
                    simulation.set_path_blocked(sender, receiver, false);
                }
            }
            Repair::ResetClock(host) => simulation.set_clock_offset(host, 0),
            Repair::ResetSyncDelay(host) => simulation.set_sync_delay(host, Duration::ZERO),
            Repair::FreeDisk(host) => simulation.set_disk_full(host, false),
            Repair::ReturnSecrets(node, secrets) => {
                for secret in &secrets {
                    simulation
                        .keyring(node)
                        .append_secret(secret)
                        .expect("the keyring is in memory");
                }
            }
            Repair::ResumeConsumer(node) => {
                simulation.set_consumer_mode(node, ConsumerMode::Acknowledge);
            }
            Repair::SetAccessRule(node, rule) => {
                simulation.submit_command(node, ContactsCommand::SetAccessRule(rule));
            }
            Repair::RemoveBandwidthLimit(sender, receiver) => {
                simulation.set_bandwidth(sender, receiver, 0);
            }
            Repair::RemovePathFault(sender, receiver) => {
                simulation.set_path_fault(sender, receiver, None)
            }
            Repair::RemoveFilter(key) => {
                simulation.world.network.set_filter(key, None, simulation.world.now);
            }
        }
    }

    /// Returns the hub that last attached an agent of `node`.
    pub(super) fn find_home_hub(&self, node: usize) -> usize {
        self.find_last_hub(|attached_node, _| attached_node == node)
    }

    /// Returns the hub of the last attach whose node and agent satisfy `is_match`.
    pub(super) fn find_last_hub(&self, is_match: impl Fn(usize, AgentId) -> bool) -> usize {
        let mut observations = self.simulation.history().observations().rev();
        let hub = observations.find_map(|observation| match *observation {
            Observation::Attached { hub, node, agent, .. } if is_match(node, agent) => Some(hub),
            _ => None,
        });
        hub.unwrap_or(0)
    }

    pub(super) fn choose_hub(&mut self) -> usize {
        match self.choose_trigger_host(|host| matches!(host, Host::Hub(_))) {
            Some(Host::Hub(hub)) => hub,
            // The cosigners matter as much as the first home hub.
            _ if self.rng.random_ratio(1, 3) => {
                self.rng.random_range(..self.simulation.hub_count())
            }
            _ => self.choose_biased_index(self.simulation.hub_count()),
        }
    }

    pub(super) fn choose_node(&mut self) -> usize {
        match self.choose_trigger_host(|host| matches!(host, Host::Node(_))) {
            Some(Host::Node(node)) => node,
            _ => self.choose_biased_index(self.simulation.node_count()),
        }
    }

    fn choose_host(&mut self) -> Host {
        if self.rng.random() {
            Host::Hub(self.choose_hub())
        } else {
            Host::Node(self.choose_node())
        }
    }

    fn choose_trigger_host(&mut self, is_eligible: fn(&Host) -> bool) -> Option<Host> {
        let path = self.trigger.filter(|_| self.rng.random_ratio(3, 4))?;
        let hosts = if self.rng.random() {
            [path.sender, path.receiver]
        } else {
            [path.receiver, path.sender]
        };
        hosts.into_iter().find(is_eligible)
    }

    fn choose_path(&mut self) -> (Host, Host) {
        if let Some(path) = self.trigger.filter(|_| self.rng.random_ratio(3, 4)) {
            return (path.sender, path.receiver);
        }
        let host = self.choose_host();
        let hub = match host {
            Host::Node(node) => self.find_home_hub(node),
            _ => self.rng.random_range(..self.simulation.hub_count()),
        };
        if self.rng.random() { (host, Host::Hub(hub)) } else { (Host::Hub(hub), host) }
    }

    /// Any earlier durable state can return, including one that a restore has discarded. The
    /// states at recent actions are preferred: they undo whole operations, and restores too.
    pub(super) fn choose_backup(&mut self, host: Host) -> Backup {
        let states = match self.checkpoints.get(&host) {
            Some(checkpoints) if self.rng.random_bool(self.profile.checkpoint_bias) => {
                checkpoints.clone()
            }
            _ => self.simulation.list_disk_states(host),
        };
        let recent_count = choose_weighted(&mut self.rng, &self.profile.backup_ages);
        match &states[states.len().saturating_sub(recent_count)..] {
            [] => Backup::default(),
            recent_states => self.choose_item(recent_states),
        }
    }

    pub(super) fn record_checkpoints(&mut self) {
        for host in self.simulation.hosts() {
            let backup = self.simulation.take_backup(host);
            self.checkpoints.entry(host).or_default().push(backup);
        }
    }

    pub(super) fn stop_host(&mut self, host: Host) {
        let kind = self.choose_item(&[
            StopKind::Graceful,
            StopKind::Kill,
            StopKind::Kill,
            StopKind::PowerLoss,
        ]);
        if kind != StopKind::Graceful {
            self.maybe_lose_sent_frames(host);
        }
        self.simulation.request_stop(host, kind);
        self.schedule_start(host, (kind == StopKind::Graceful).into());
    }

    /// Restores the state that the disk had when the history had `history_length` records.
    pub(super) fn restore_host_to_index(&mut self, host: Host, history_length: usize) {
        let mut states = self.simulation.list_disk_states(host).into_iter();
        let backup = states.rfind(|state| state.history_length <= history_length);
        self.restore_host(host, &backup.unwrap_or_default());
    }

    pub(super) fn restore_host(&mut self, host: Host, backup: &Backup) {
        self.maybe_lose_sent_frames(host);
        self.simulation.request_stop(host, StopKind::Kill);
        self.discarded_states.push((host, self.simulation.take_backup(host)));
        let backup = self.erase_journaled_rules(host, backup);
        self.simulation.restore_disk(host, &backup);
        self.schedule_start(host, 0);
    }

    /// What a process sent just before its crash may not have left its buffers.
    pub(super) fn maybe_lose_sent_frames(&mut self, host: Host) {
        let probability = self.choose_item(&[0.0, 0.5, 1.0]);
        for peer in self.simulation.hosts().filter(|_| self.rng.random_bool(probability)) {
            self.simulation.reset_links(peer, host);
        }
    }

    pub(super) fn schedule_start(&mut self, host: Host, min_length: u32) {
        self.repairs
            .retain(|(_, repair)| !matches!(repair, Repair::Start(other) if *other == host));
        self.schedule_repair(min_length, Repair::Start(host));
    }

    pub(super) fn block_paths(&mut self, paths: Vec<(Host, Host)>) {
        for &(sender, receiver) in &paths {
            self.simulation.set_path_blocked(sender, receiver, true);
        }
        self.schedule_repair(1, Repair::Unblock(paths));
    }
}
