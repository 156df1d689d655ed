//! One hub or node process with its disk and its clocks. It does the job of the server's driver.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::time::Duration;

use rand::RngExt;
use zoweave_hub::Hub;
use zoweave_node::Node;
use zoweave_node::replication::{ReplicaState, StoreDisposal};
use zoweave_protocol::{Instant, Now, PublicKey, Timestamp};
use zoweave_runtime::alerts::AlertLog;
use zoweave_runtime::driver::{
    LAZY_SYNC_DELAY, MAINTENANCE_INTERVAL, STOP_TIMEOUT, SUSPENSION_THRESHOLD,
};
use zoweave_runtime::machine::{Runner, Step, WorkItem};
use zoweave_runtime::store::Snapshot;
use zoweave_runtime::store::disk::DISK_FULL_RETRY_INTERVAL;
use zoweave_runtime::{Input, LinkId, Machine, Output, RequestId};

use crate::network::Packet;
use crate::world::World;
use crate::{Disk, Host, Observation};

/// A machine whose timeout is already due after this many steps in a row is in a busy loop.
const MAX_IMMEDIATE_STEP_COUNT: u32 = 20_000;

/// A copy of a process's durable rows. The default value is an empty disk.
#[derive(Clone, Default)]
pub struct Backup {
    pub snapshot: Snapshot,
    pub taken_at: Instant,
    /// How many records the history had. Unlike the time, this orders simultaneous events.
    pub history_length: usize,
}

impl Backup {
    /// Returns the rows that `hub restore` or `node restore` would write. Restoring a backup without
    /// this mark is a rollback in place.
    pub fn with_restore_mark(&self) -> Self {
        let mut backup = self.clone();
        backup.snapshot.mark_restored();
        backup
    }
}

impl Debug for Backup {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Backup(taken_at={:?})", self.taken_at.duration_since(Instant(0)))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StopKind {
    Graceful,
    /// Peers see their links close. A random prefix of the unsynced writes survives.
    Kill,
    /// Peers are not told. All unsynced writes are lost.
    PowerLoss,
    /// The process was paused for so long that it starts afresh.
    Suspension,
}

pub(crate) struct Process<M: Machine> {
    host: Host,
    /// What the process proves on the links that it dials.
    pub key: Option<PublicKey>,
    pub config: M::Config,
    hardware: Hardware,
    run: Option<Run<M>>,
    next_event_time: Option<Instant>,
    /// Replies that the caller has yet to take. `None` stands for a process that stopped first.
    pub replies: Vec<(RequestId, Option<M::Reply>)>,
}

pub(crate) trait SimulatedMachine: Machine<Command: Debug, Reply: Debug> {
    fn get_replica_state(&self) -> Option<ReplicaState> {
        None
    }
}

impl SimulatedMachine for Hub {}

impl SimulatedMachine for Node {
    fn get_replica_state(&self) -> Option<ReplicaState> {
        self.get_replica_state()
    }
}

/// What outlives a process.
#[derive(Default)]
pub(crate) struct Hardware {
    pub disk: Disk,
    /// If present, each sync adds a backup.
    pub disk_states: Option<Vec<Backup>>,
    pub clock_offset_ms: i64,
    /// Added to each sync.
    pub sync_delay: Duration,
    pub max_step_write_count: usize,
}

struct Run<M: Machine> {
    runner: Runner<M>,
    started_at: Instant,
    paused_at: Option<Instant>,
    stop_deadline: Option<Instant>,
    inputs: Vec<Input<M::Command>>,
    open_requests: Vec<RequestId>,
    next_step: Option<Instant>,
    immediate_step_count: u32,
    /// When the running sync ends, and how many batches it covers.
    sync: Option<(Instant, usize)>,
    lazy_sync_deadline: Option<Instant>,
    /// Only a real store has work between steps.
    maintenance_deadline: Option<Instant>,
    /// The running worker tasks, in the order of their completion.
    work_items: VecDeque<(Instant, WorkItem)>,
    next_alert_number: u64,
    is_active_replica: bool,
}

/// The operations that are the same for hubs and nodes.
pub(crate) trait Control {
    fn hardware(&mut self) -> &mut Hardware;
    fn is_running(&self) -> bool;
    fn start(&mut self, world: &mut World);
    /// A graceful stop completes later. The other kinds take effect at once.
    fn stop(&mut self, world: &mut World, kind: StopKind);
    fn pause(&mut self, world: &mut World);
    fn resume(&mut self, world: &mut World);
    /// Returns `None` if no process listens.
    fn accept_link(&mut self) -> Option<LinkId>;
    fn receive_packet(&mut self, world: &mut World, link: LinkId, packet: Packet);
    /// Does the work that is due at [`Process::next_event_time`].
    fn handle_event(&mut self, world: &mut World);
}

impl<M: SimulatedMachine> Process<M> {
    pub fn new(host: Host, key: Option<PublicKey>, config: M::Config) -> Self {
        let hardware = Hardware::default();
        Self { host, key, config, hardware, run: None, next_event_time: None, replies: Vec::new() }
    }

    pub fn runner(&self) -> Option<&Runner<M>> {
        self.run.as_ref().map(|run| &run.runner)
    }

    pub fn next_event_time(&self) -> Option<Instant> {
        self.next_event_time
    }

    pub fn record_load(&mut self, world: &World, delay: Duration) {
        let Some(run) = &mut self.run else { return };
        let now = self.hardware.read_clocks(world, run.started_at).monotonic;
        run.runner.io_mut().delays.record_load(now, delay);
    }

    pub fn submit_command(&mut self, world: &mut World, request: RequestId, command: M::Command) {
        world.print_trace(format_args!("{:?} command {}: {command:?}", self.host, request.0));
        match &mut self.run {
            Some(run) => run.open_requests.push(request),
            None => self.replies.push((request, None)),
        }
        self.push_input(world, Input::Command { request, command });
    }

    pub fn cancel_command(&mut self, world: &mut World, request: RequestId) {
        if self.run.as_mut().is_some_and(|run| run.close_request(request)) {
            self.push_input(world, Input::CommandCancelled { request });
        }
    }

    fn push_input(&mut self, world: &mut World, input: Input<M::Command>) {
        let Some(run) = &mut self.run else { return };
        run.inputs.push(input);
        run.request_step(world);
        self.schedule_next_event(world);
    }

    fn finish_step(&mut self, world: &mut World, step: Step<M::Reply>) {
        let Some(run) = &mut self.run else { return };
        let state = run.runner.machine().get_replica_state();
        if let (Host::Node(replica), Some(ReplicaState { is_active: true, .. })) =
            (self.host, state)
            && !std::mem::replace(&mut run.is_active_replica, true)
        {
            world.record_activation(replica, &run.runner.io().store);
        }
        if let Some(batch) = step.batch {
            self.hardware.max_step_write_count =
                self.hardware.max_step_write_count.max(batch.write_count());
            self.hardware.disk.write_batch(batch);
            match state.is_none() || run.is_active_replica {
                true => run.record_new_alerts(world, self.host),
                // The active replica has raised them.
                false => {
                    run.next_alert_number = AlertLog::load(&run.runner.io().store).next_number()
                }
            }
        }
        assert!(run.runner.io().store.error().is_none(), "{:?} cannot read its store", self.host);
        for item in run.runner.io_mut().workers.take_started_items() {
            let end = world.draw_deadline(|timing| &timing.worker_delay);
            let index = run.work_items.partition_point(|(other_end, _)| *other_end <= end);
            run.work_items.insert(index, (end, item));
        }
        let timeout = run.runner.next_timeout();
        run.next_step = timeout.map(|time| run.started_at + time.duration_since(Instant(0)));
        if run.next_step.is_some_and(|time| time <= world.now) {
            run.immediate_step_count += 1;
            let is_looping = run.immediate_step_count > MAX_IMMEDIATE_STEP_COUNT;
            assert!(!is_looping, "next_timeout of {:?} stays in the past", self.host);
            run.next_step = Some(world.draw_deadline(|timing| &timing.step_delay));
        } else {
            run.immediate_step_count = 0;
        }
        self.perform_outputs(world, step.outputs);
    }

    fn perform_outputs(&mut self, world: &mut World, outputs: Vec<Output<M::Reply>>) {
        for output in outputs {
            match output {
                Output::Dial { link, server_key, transit, .. } => {
                    world.dial_hub((self.host, link), server_key, self.key, transit);
                }
                Output::Forward { link, .. } => {
                    let latency = world.draw_latency();
                    world.network.forward_link(self.host, link, world.now, latency);
                }
                Output::Send { link, frame } => world.send_frame(self.host, link, frame),
                Output::MarkAuthenticated { .. } => {}
                Output::SetLiveness { link, liveness } => {
                    world.network.set_liveness(self.host, link, liveness)
                }
                Output::Probe { link } => world.network.probe_link(self.host, link, world.now),
                Output::Close { link } => {
                    let arrival = world.draw_deadline(|timing| &timing.link_latency);
                    if world.network.close_link(self.host, link, arrival) {
                        self.receive_packet(world, link, Packet::Close);
                    }
                }
                Output::Reply { request, reply } => {
                    if self.run.as_mut().is_some_and(|run| run.close_request(request)) {
                        let (host, number) = (self.host, request.0);
                        world.print_trace(format_args!("{host:?} reply {number}: {reply:?}"));
                        self.replies.push((request, Some(reply)));
                    }
                }
            }
        }
    }

    fn schedule_next_event(&mut self, world: &mut World) {
        let Some(run) = self.run.as_mut().filter(|run| run.paused_at.is_none()) else {
            self.next_event_time = None;
            return;
        };
        let batch_count = self.hardware.disk.unsynced_batch_count();
        if run.sync.is_none() && batch_count > 0 {
            let deadline = *run.lazy_sync_deadline.get_or_insert(world.now + LAZY_SYNC_DELAY);
            if run.runner.is_waiting_for_sync() || deadline <= world.now {
                let end = world.draw_deadline(|timing| &timing.sync_latency);
                run.sync = Some((end + self.hardware.sync_delay, batch_count));
                run.lazy_sync_deadline = None;
                self.hardware.disk.start_sync();
            }
        }
        let sync_end = run.sync.map(|(time, _)| time);
        let work_end = run.work_items.front().map(|(time, _)| *time);
        let times = [
            run.next_step,
            sync_end,
            work_end,
            run.lazy_sync_deadline,
            run.maintenance_deadline,
            run.stop_deadline,
        ];
        self.next_event_time = times.into_iter().flatten().min();
    }

    fn end_run(&mut self, world: &mut World, kind: StopKind) {
        let Some(run) = self.run.take() else { return };
        self.next_event_time = None;
        self.replies.extend(run.open_requests.iter().map(|&request| (request, None)));
        self.hardware.disk.close_store(kind, &mut world.rng);
        self.hardware.record_disk_state(world, self.host);
        let has_power = kind != StopKind::PowerLoss;
        let arrival = has_power.then(|| world.draw_deadline(|timing| &timing.link_latency));
        world.network.close_all_links(self.host, arrival);
        world.network.set_silent(self.host, !has_power, world.now);
        world.record_observation(Observation::Stopped { host: self.host, kind });
    }
}

impl<M: SimulatedMachine> Control for Process<M> {
    fn hardware(&mut self) -> &mut Hardware {
        &mut self.hardware
    }

    fn is_running(&self) -> bool {
        self.run.is_some()
    }

    fn start(&mut self, world: &mut World) {
        assert!(self.run.is_none(), "{:?} is already running", self.host);
        world.record_observation(Observation::Started { host: self.host });
        world.network.set_silent(self.host, false, world.now);
        let store = self.hardware.disk.open_store(world.now);
        let next_alert_number = AlertLog::load(&store).next_number();
        let now = self.hardware.read_clocks(world, world.now);
        let (mut runner, step) =
            Runner::start(self.config.clone(), store, now, world.rng.random::<[u8; 32]>());
        runner.io_mut().workers.max_inline_cost = world.timing.max_inline_cost;
        self.run = Some(Run {
            runner,
            started_at: world.now,
            paused_at: None,
            stop_deadline: None,
            inputs: Vec::new(),
            open_requests: Vec::new(),
            next_step: None,
            immediate_step_count: 0,
            sync: None,
            lazy_sync_deadline: None,
            maintenance_deadline: self.hardware.disk.has_real_store().then_some(world.now),
            work_items: VecDeque::new(),
            next_alert_number,
            is_active_replica: false,
        });
        self.finish_step(world, step);
        self.schedule_next_event(world);
    }

    fn stop(&mut self, world: &mut World, kind: StopKind) {
        match &mut self.run {
            Some(run) if kind == StopKind::Graceful => {
                if run.stop_deadline.is_none() {
                    run.stop_deadline = Some(world.now + STOP_TIMEOUT);
                    self.push_input(world, Input::Stop);
                }
            }
            _ => self.end_run(world, kind),
        }
    }

    fn pause(&mut self, world: &mut World) {
        let Some(run) = self.run.as_mut().filter(|run| run.paused_at.is_none()) else { return };
        run.paused_at = Some(world.now);
        world.network.set_silent(self.host, true, world.now);
        world.record_observation(Observation::Paused { host: self.host });
        self.schedule_next_event(world);
    }

    fn resume(&mut self, world: &mut World) {
        let Some(run) = &mut self.run else { return };
        let Some(paused_at) = run.paused_at.take() else { return };
        let now = self.hardware.read_clocks(world, run.started_at).monotonic;
        run.runner.io_mut().delays.record_pause(now, world.now.duration_since(paused_at));
        world.network.set_silent(self.host, false, world.now);
        world.record_observation(Observation::Resumed { host: self.host });
        if world.now.duration_since(paused_at) > SUSPENSION_THRESHOLD {
            self.end_run(world, StopKind::Suspension);
            self.start(world);
        }
        self.schedule_next_event(world);
    }

    fn accept_link(&mut self) -> Option<LinkId> {
        self.run.as_mut().map(|run| run.runner.io_mut().allocate_link_id())
    }

    fn receive_packet(&mut self, world: &mut World, link: LinkId, packet: Packet) {
        let input = match packet {
            Packet::Open { peer_key, binding } => Input::LinkOpened { link, peer_key, binding },
            Packet::Frame(frame) => Input::Frame { link, frame },
            Packet::Status(status) => Input::LinkStatus { link, status },
            Packet::Close | Packet::Refusal => {
                let is_refused = matches!(packet, Packet::Refusal);
                world.print_trace(format_args!("{:?} link {link} closed", self.host));
                Input::LinkClosed {
                    link,
                    reason: "the simulated link closed".to_owned(),
                    is_refused,
                }
            }
        };
        self.push_input(world, input);
    }

    fn handle_event(&mut self, world: &mut World) {
        let Some(run) = &mut self.run else { return };
        if let Some((_, batch_count)) = run.sync.take_if(|(time, _)| *time <= world.now) {
            if let Some(commit) = self.hardware.disk.finish_sync(batch_count) {
                self.hardware.record_disk_state(world, self.host);
                let outputs = run.runner.mark_durable(commit);
                if run.runner.get_immediate_step_time().is_some() {
                    run.request_step(world);
                }
                self.perform_outputs(world, outputs);
            } else {
                run.sync = Some((world.now + DISK_FULL_RETRY_INTERVAL, batch_count));
            }
        } else if run.maintenance_deadline.is_some_and(|time| time <= world.now) {
            run.maintenance_deadline = Some(world.now + MAINTENANCE_INTERVAL);
            run.request_step(world);
        } else if let Some((_, item)) = run.work_items.pop_front_if(|(end, _)| *end <= world.now) {
            item();
            run.request_step(world);
        } else if run.next_step.is_some_and(|time| time <= world.now) {
            self.hardware.disk.advance_tasks(world.now);
            let available_bytes = self.hardware.disk.measure_available_bytes();
            run.runner.io_mut().store.set_available_bytes(available_bytes);
            run.runner.io_mut().store.set_reserve(self.hardware.disk.get_reserve());
            let now = self.hardware.read_clocks(world, run.started_at);
            let step = run.runner.step(now, run.inputs.drain(..));
            self.finish_step(world, step);
        }
        if let Some(Run { stop_deadline: Some(deadline), runner, .. }) = &self.run
            && (runner.is_stopped() || *deadline <= world.now)
        {
            self.end_run(world, StopKind::Graceful);
        }
        if let Some(state) = self.runner().and_then(|runner| runner.machine().get_replica_state())
            && let Some(disposal) = state.exit
        {
            self.end_run(world, StopKind::Graceful);
            if disposal != StoreDisposal::Reuse {
                self.hardware.disk.restore(Snapshot::default());
            }
            self.start(world);
        }
        self.schedule_next_event(world);
    }
}

impl Hardware {
    pub fn take_backup(&self, world: &World) -> Backup {
        let history_length = world.history.records().len();
        Backup { snapshot: self.disk.take_snapshot(), taken_at: world.now, history_length }
    }

    fn record_disk_state(&mut self, world: &mut World, host: Host) {
        world.record_durable_logs(host, &self.disk.take_snapshot(), false);
        let backup = self.take_backup(world);
        if let Some(disk_states) = &mut self.disk_states {
            disk_states.push(backup);
        }
    }

    fn read_clocks(&self, world: &World, started_at: Instant) -> Now {
        Now {
            monotonic: Instant(0) + world.now.duration_since(started_at),
            wall: Timestamp(world.wall_time().0.saturating_add_signed(self.clock_offset_ms)),
        }
    }
}

impl<M: Machine> Run<M> {
    fn request_step(&mut self, world: &mut World) {
        let deadline = world.draw_deadline(|timing| &timing.step_delay);
        self.next_step = Some(self.next_step.unwrap_or(deadline).min(deadline));
    }

    /// Returns whether a caller was still waiting for `request`.
    fn close_request(&mut self, request: RequestId) -> bool {
        self.open_requests.extract_if(.., |open| *open == request).count() > 0
    }

    fn record_new_alerts(&mut self, world: &mut World, host: Host) {
        let store = &self.runner.io().store;
        let alerts = AlertLog::load(store);
        if alerts.next_number() > self.next_alert_number {
            for (_, alert) in alerts.list_from(store, self.next_alert_number, usize::MAX) {
                world.record_observation(Observation::Alert { host, alert });
            }
            self.next_alert_number = alerts.next_number();
        }
    }
}
