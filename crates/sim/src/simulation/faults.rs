//! Faults of processes, disks, clocks, links and applications.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use zoweave_node::NodeConfig;
use zoweave_protocol::Frame;
use zoweave_protocol::wire::feed::FeedRequest;
use zoweave_protocol::wire::view::{ViewBody, ViewRequest};
use zoweave_protocol::wire::{SessionFrame, ViewFrame};

use super::Simulation;
use crate::application::{Call, Consumer};
use crate::network::FilterKey;
use crate::process::Control;
use crate::{
    Backup, ConsumerMode, Disk, FrameAction, FreeSpace, Host, LogFact, Observation, PathFault,
    StopKind,
};

impl Simulation {
    /// A paused process counts as running.
    pub fn is_running(&self, host: Host) -> bool {
        match host {
            Host::Hub(hub) => self.hubs[hub].is_running(),
            Host::Node(node) => self.nodes[node].process.is_running(),
            Host::Unauthenticated => true,
        }
    }

    pub fn start_host(&mut self, host: Host) {
        let store = self.take_backup(host).snapshot.open_store();
        let observation = if let Host::Hub(hub) = host {
            let counter = zoweave_hub::read_rollback_counter(&store);
            Observation::Log { hub, fact: crate::LogFact::DiskOpened { counter } }
        } else {
            Observation::ClaimsLoaded { claims: zoweave_node::read_claims(&store) }
        };
        // A replica's claims count once it becomes active.
        if !matches!(host, Host::Node(node) if self.world.replicas.owners.contains_key(&node)) {
            self.world.record_observation(observation);
        }
        self.control_host(host, |process, world| process.start(world));
    }

    pub fn start_stopped_hosts(&mut self) {
        for host in self.hosts() {
            if !self.is_running(host) {
                self.start_host(host);
            }
        }
    }

    /// Stops the process if it runs. Time passes until a graceful stop is complete.
    pub fn stop_host(&mut self, host: Host, kind: StopKind) {
        self.request_stop(host, kind);
        self.wait_until(|simulation| !simulation.is_running(host));
    }

    /// As [`Self::stop_host`], but it does not wait for a graceful stop.
    pub fn request_stop(&mut self, host: Host, kind: StopKind) {
        self.control_host(host, |process, world| process.stop(world, kind));
    }

    pub fn restart_host(&mut self, host: Host, kind: StopKind) {
        self.stop_host(host, kind);
        self.start_host(host);
    }

    /// Freezes the process with its sockets open.
    pub fn pause_host(&mut self, host: Host) {
        self.control_host(host, |process, world| process.pause(world));
    }

    pub fn resume_host(&mut self, host: Host) {
        self.control_host(host, |process, world| process.resume(world));
    }

    /// Resumes a memory snapshot of `node` and its application. `replay` is an identical simulation
    /// that has run only until it paused that node.
    pub fn resume_memory_snapshot(&mut self, node: usize, mut replay: Self) {
        self.nodes[node] = replay.nodes.swap_remove(node);
        // Its connections are dead, which it has yet to notice.
        self.isolate_host(Host::Node(node));
        self.resume_host(Host::Node(node));
    }

    /// Copies the durable rows. Writes that no output waits for become durable within about 1 s.
    pub fn take_backup(&mut self, host: Host) -> Backup {
        self.control_host(host, |process, world| process.hardware().take_backup(world))
    }

    /// Returns a backup of each durable state that the disk has had since the first call.
    pub(crate) fn list_disk_states(&mut self, host: Host) -> Vec<Backup> {
        self.control_host(host, |process, world| {
            let current = process.hardware().take_backup(world);
            process.hardware().disk_states.get_or_insert_with(|| vec![current]).clone()
        })
    }

    /// Kills the process if it runs, and replaces its disk. It stays stopped.
    pub fn restore_disk(&mut self, host: Host, backup: &Backup) {
        self.control_host(host, |process, world| {
            process.stop(world, StopKind::Kill);
            process.hardware().disk.restore(backup.snapshot.clone());
            world.record_observation(Observation::Restored { host, backup: backup.clone() });
            world.record_durable_logs(host, &backup.snapshot, true);
        });
    }

    /// Kills the process if it runs, replaces its disk and starts it.
    pub fn restore_host(&mut self, host: Host, backup: &Backup) {
        self.restore_disk(host, backup);
        self.start_host(host);
    }

    /// Adds a stopped node with the configuration of `original` and the data of `backup`.
    pub fn clone_node(&mut self, original: usize, backup: &Backup, has_secret: bool) -> usize {
        let keyring = Arc::new(self.keyring(original).clone());
        if !has_secret {
            keyring.take_secrets();
        }
        let config = self.nodes[original].process.config.clone();
        let clone =
            self.add_configured_node(NodeConfig { keyring: keyring.clone(), ..config }, keyring);
        self.nodes[clone].process.hardware().disk.restore(backup.snapshot.clone());
        let backup = backup.clone();
        self.world.record_observation(Observation::Cloned { original, clone, backup, has_secret });
        clone
    }

    /// Returns the most rows that one step of `host` has written since the previous call.
    pub fn take_max_step_write_count(&mut self, host: Host) -> usize {
        self.control_host(host, |process, _| {
            std::mem::take(&mut process.hardware().max_step_write_count)
        })
    }

    pub fn set_clock_offset(&mut self, host: Host, offset_ms: i64) {
        self.world.record_observation(Observation::ClockSet { host, offset_ms });
        self.control_host(host, |process, _| process.hardware().clock_offset_ms = offset_ms);
    }

    /// Lets `hub` measure that its own work has delayed its inputs by `delay`.
    pub fn record_load(&mut self, hub: usize, delay: Duration) {
        self.hubs[hub].record_load(&self.world, delay);
    }

    /// Adds `delay` to each sync of `host`.
    pub fn set_sync_delay(&mut self, host: Host, delay: Duration) {
        self.control_host(host, |process, _| process.hardware().sync_delay = delay);
    }

    pub fn set_disk_full(&mut self, host: Host, is_full: bool) {
        self.disk_mut(host).free_space =
            if is_full { FreeSpace::OnlyReserve } else { FreeSpace::All };
    }

    pub fn disk_mut(&mut self, host: Host) -> &mut Disk {
        match host {
            Host::Hub(hub) => &mut self.hubs[hub].hardware().disk,
            Host::Node(node) => &mut self.nodes[node].process.hardware().disk,
            _ => panic!("{host:?} has no disk"),
        }
    }

    /// Stalls or releases what `sender` sends to `receiver`, on any route. A stalled link times out
    /// after 20 s.
    pub fn set_path_blocked(&mut self, sender: Host, receiver: Host, is_blocked: bool) {
        self.world.network.set_blocked(sender, receiver, is_blocked, self.world.now);
        self.record_path_change(sender, receiver);
    }

    /// Breaks or repairs only the direct path from `sender` to `receiver`.
    pub fn set_path_fault(&mut self, sender: Host, receiver: Host, fault: Option<PathFault>) {
        self.world.network.set_path_fault((sender, receiver), fault, self.world.now);
        self.record_path_change(sender, receiver);
    }

    /// Lists the open links that `host` has dialed to `hub`, each as its transit hub or `None`.
    pub fn list_routes(&self, host: Host, hub: usize) -> Vec<Option<Host>> {
        self.world.network.list_routes(host, Host::Hub(hub))
    }

    /// Blocks both directions between each host of `left` and each host of `right`.
    pub fn partition_hosts(&mut self, left: &[Host], right: &[Host]) {
        for &first in left {
            for &second in right {
                self.set_path_blocked(first, second, true);
                self.set_path_blocked(second, first, true);
            }
        }
    }

    /// Partitions `host` from every other hub and node.
    pub fn isolate_host(&mut self, host: Host) {
        self.partition_hosts(&[host], &self.hosts().collect::<Vec<_>>());
    }

    pub fn heal_partitions(&mut self) {
        let paths = Vec::from_iter(self.world.network.list_faulty_paths());
        self.world.network.unblock_all_paths(self.world.now);
        paths.into_iter().for_each(|(sender, receiver)| self.record_path_change(sender, receiver));
    }

    /// Closes the links between two hosts, and loses the frames in transit.
    pub fn cut_links(&mut self, first: Host, second: Host) {
        self.reset_links(first, second);
        self.reset_links(second, first);
    }

    /// Closes only the ends at `host`. `peer` still receives what is in transit to it.
    pub fn reset_links(&mut self, host: Host, peer: Host) {
        self.world.network.reset_links(host, peer, self.world.now);
        self.record_path_change(host, peer);
    }

    /// Delays the frames in transit from `sender` to `receiver`, and those behind them on their links.
    pub fn delay_frames(&mut self, sender: Host, receiver: Host, delay: Duration) {
        self.world.network.delay_packets(sender, receiver, delay);
        self.record_path_change(sender, receiver);
    }

    fn record_path_change(&mut self, sender: Host, receiver: Host) {
        if let (Host::Hub(first), Host::Hub(second)) = (sender, receiver) {
            let is_faulty =
                self.world.network.list_faulty_paths().any(|path| path == (sender, receiver));
            self.world
                .record_observation(Observation::PathChanged { hubs: [first, second], is_faulty });
        }
    }

    /// Limits each link from `sender` to `receiver`, in that direction. 0 removes the limit.
    pub fn set_bandwidth(&mut self, sender: Host, receiver: Host, bytes_per_second: u64) {
        self.world.network.set_bandwidth((sender, receiver), NonZeroU64::new(bytes_per_second));
    }

    /// Lengthens the round trip between two hosts. A dial takes two such round trips.
    pub fn add_round_trip(&mut self, first: Host, second: Host, round_trip: Duration) {
        self.world.network.add_round_trip(first, second, round_trip);
    }

    /// Undoes [`Self::add_round_trip`].
    pub fn remove_round_trip(&mut self, first: Host, second: Host, round_trip: Duration) {
        self.world.network.remove_round_trip(first, second, round_trip);
    }

    /// Empties the disks of `home` and of enough cosigners for a majority. Each copies the key logs before
    /// the next is restored, but none installs a view. So only the group's session log is lost.
    pub fn lose_session_log(&mut self, home: usize) {
        let group =
            self.federation().get_group(self.hub_id(home)).expect("the hub is listed").clone();
        let filter = move |_, _, frame: &mut Frame| match frame {
            Frame::View(ViewFrame {
                home,
                body: ViewBody::FeedRequest(FeedRequest::Open { .. }),
                ..
            }) if *home == group.home => FrameAction::Drop,
            _ => FrameAction::Deliver,
        };
        self.world.network.set_filter(
            FilterKey::ViewRequests,
            Some(Box::new(filter)),
            self.world.now,
        );
        let mut hubs = Vec::from_iter(
            group.cosigners.iter().filter_map(|&hub| self.federation().get_index(hub)),
        );
        hubs.sort_unstable();
        for hub in hubs.split_off(hubs.len() / 2) {
            self.restore_host(Host::Hub(hub), &Backup::default());
            self.run_for(Duration::from_secs(3));
        }
        self.restore_host(Host::Hub(home), &Backup::default());
        self.world.network.set_filter(FilterKey::ViewRequests, None, self.world.now);
    }

    /// From now on, nodes join only their home hubs, and no other member gets a pre-vote unless it has
    /// proposed the group's latest view. That member may need one more view before it can hand over.
    pub fn prevent_failover(&mut self) {
        let hub_ids = Vec::from_iter((0..self.hub_count()).map(|hub| self.hub_id(hub)));
        let primaries =
            BTreeMap::from_iter(self.history().observations().filter_map(|observation| {
                match *observation {
                    Observation::Log { fact: LogFact::ViewProposed { home, view }, .. } => {
                        Some((home, view.primary))
                    }
                    _ => None,
                }
            }));
        let may_propose = move |hub, home| hub == home || primaries.get(&home) == Some(&hub);
        let filter = move |sender, _, frame: &mut Frame| match frame {
            Frame::View(ViewFrame {
                home, body: ViewBody::Request(ViewRequest::PreVote), ..
            }) if matches!(sender, Host::Hub(hub) if !may_propose(hub_ids[hub], *home)) => {
                FrameAction::Drop
            }
            Frame::Session(SessionFrame::JoinWithTicket { .. }) => FrameAction::Drop,
            _ => FrameAction::Deliver,
        };
        self.world.network.set_filter(
            FilterKey::TicketJoins,
            Some(Box::new(filter)),
            self.world.now,
        );
        for node in 0..self.node_count() {
            let home = self.node_config_mut(node).invitation.hub;
            for hub in 0..self.hub_count() {
                if self.hub_id(hub) != home {
                    self.cut_links(Host::Node(node), Host::Hub(hub));
                }
            }
        }
    }

    /// Shows `filter` each frame's sender and receiver, and the frame, which it may change.
    /// It can see a held frame several times.
    pub fn set_frame_filter(
        &mut self,
        filter: impl FnMut(Host, Host, &mut Frame) -> FrameAction + 'static,
    ) {
        self.world.network.set_filter(FilterKey::Script, Some(Box::new(filter)), self.world.now);
    }

    /// Sets a frame filter that applies `action` to the frames that `is_selected` accepts, given
    /// their sender and receiver, and delivers all others.
    pub fn filter_frames(
        &mut self,
        action: FrameAction,
        is_selected: impl Fn(Host, Host, &Frame) -> bool + 'static,
    ) {
        self.set_frame_filter(move |sender, receiver, frame| {
            if is_selected(sender, receiver, frame) { action } else { FrameAction::Deliver }
        });
    }

    /// Sends `frame` on each open link from `sender` to `receiver`, without the sender's machine.
    pub fn inject_frame(&mut self, sender: Host, receiver: Host, frame: impl Into<Frame>) {
        let frame = frame.into();
        for link in self.world.network.list_links(sender, receiver) {
            self.world.send_frame(sender, link, frame.clone());
        }
    }

    /// Releases the held frames.
    pub fn clear_frame_filter(&mut self) {
        self.world.network.set_filter(FilterKey::Script, None, self.world.now);
    }

    pub fn set_consumer_mode(&mut self, node: usize, mode: ConsumerMode) {
        let application = &mut self.nodes[node].application;
        if mode == ConsumerMode::Reject {
            self.world.record_observation(Observation::ConsumerRejects { node });
        }
        if mode == ConsumerMode::Idle {
            application.idle_since.get_or_insert(self.world.now);
            self.world.record_observation(Observation::ConsumerStopped { node });
        } else if let Some(idle_since) = application.idle_since.take() {
            let wall_time = self.wall_time();
            self.world.record_observation(Observation::ConsumerResumed {
                node,
                idle_since,
                wall_time,
            });
        }
        self.nodes[node].application.consumers.iter_mut().for_each(|consumer| consumer.mode = mode);
        self.cancel_calls(node, |call| {
            mode == ConsumerMode::Idle && matches!(call, Call::PollInbox(_))
        });
        self.run_application(node);
    }

    /// Has the node's consumers ask for redelivery, from their next poll on.
    pub fn enable_redelivery(&mut self, node: usize, max_attempts: u32) {
        self.world.record_observation(Observation::RedeliveryEnabled { node });
        for consumer in &mut self.nodes[node].application.consumers {
            consumer.max_attempts = Some(max_attempts);
        }
        self.disconnect_application(node);
    }

    /// Kills the node's first consumer in its handlers, and starts another. Its lease is 5 s.
    pub fn restart_consumer(&mut self, node: usize) {
        self.world.record_observation(Observation::ConsumerStopped { node });
        self.cancel_calls(node, |call| {
            matches!(call, Call::PollInbox(0) | Call::Acknowledge(0, _))
        });
        self.nodes[node].application.consumers[0].restart();
        self.run_application(node);
    }

    /// Adds a consumer to the node's pool. With `drains_others`, as in a rolling deployment, the
    /// earlier ones take only the messages of their tasks from now on.
    pub fn add_consumer(&mut self, node: usize, max_in_flight: usize, drains_others: bool) {
        self.world.record_observation(Observation::ConsumerAdded { node });
        let consumers = &mut self.nodes[node].application.consumers;
        if drains_others {
            consumers.iter_mut().for_each(|consumer| consumer.max_in_flight = 0);
        }
        consumers.push(Consumer::new(node, consumers.len(), max_in_flight, consumers[0].mode));
        self.run_application(node);
    }

    /// Breaks the application's connections to its node. It repeats the calls that were open.
    pub fn disconnect_application(&mut self, node: usize) {
        self.cancel_calls(node, |_| true);
        self.run_application(node);
    }

    pub(super) fn cancel_calls(&mut self, node: usize, is_selected: impl Fn(&Call) -> bool) {
        let replica = self.get_selected_replica(node);
        let calls =
            self.nodes[node].application.open_calls.extract_if(.., |_, call| is_selected(call));
        for (request, call) in calls.collect::<Vec<_>>() {
            self.nodes[replica].process.cancel_command(&mut self.world, request);
            let application = &mut self.nodes[node].application;
            application.handle_reply(&mut self.world, &mut self.messages, call, None);
        }
    }
}
