//! Runs a machine on real sockets, clocks and disks.
//!
//! Each iteration takes everything that has arrived, up to fixed limits, and runs one step. Batches
//! therefore grow with the load. Only while cores are scarce does a step wait for further inputs.

mod clock;
mod contention;
mod handle;
mod load;
mod pause_detector;
mod placement;
mod worker_pool;

use std::future::pending;
use std::net::TcpListener;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use zoweave_protocol::{Instant, SigningKey};

use self::clock::Clock;
use self::handle::Requests;
pub use self::handle::{Handle, RequestError};
use self::load::LoadController;
use self::pause_detector::PauseDetector;
use self::placement::Placement;
use self::worker_pool::WorkerPool;
use crate::allocator::release_small_block_pages;
use crate::config::CommonConfig;
use crate::descriptors::DescriptorBudget;
use crate::machine::{Input, Machine, Output, Runner, Step};
use crate::network::{LinkListener, MAX_INVITATION_BUFFER_BYTES, Network};
use crate::random::Generator;
use crate::store::disk::{self, Writer, WriterStatus};
use crate::store::{
    CommitNumber, Migration, Reserve, Store, StoreError, mark_copied_store, migrate_store,
};

/// A process that did not run for this long may be a restored memory snapshot.
pub const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(30);

/// The oldest that the clock offset and the free disk space can be at a step.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Over twice the step budget. The debug log lists the jobs of such steps.
const LONG_STEP_DURATION: Duration = Duration::from_millis(20);
/// How long writes that no output waits for may stay unsynced, so that they share a later sync.
pub const LAZY_SYNC_DELAY: Duration = Duration::from_secs(1);
/// Reusing a released page costs a fault.
const PAGE_RELEASE_INTERVAL: Duration = Duration::from_secs(5);
/// How long the machine may take to stop. It bounds its own waits to less.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the last frames may take to leave after the machine has stopped.
const FINAL_DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct DriverOptions {
    pub data_directory: PathBuf,
    pub migrations: &'static [Migration],
    /// A hub's or replica's key and the socket on which it accepts links. The key also identifies its dials.
    pub server: Option<(SigningKey, TcpListener)>,
    pub descriptor_budget: DescriptorBudget,
    pub clock_offset_file: Option<PathBuf>,
    /// [`SUSPENSION_THRESHOLD`], except in tests.
    pub suspension_threshold: Duration,
}

impl DriverOptions {
    pub fn new(data_directory: PathBuf) -> Self {
        Self {
            data_directory,
            migrations: &[],
            server: None,
            descriptor_budget: DescriptorBudget::for_hub(),
            clock_offset_file: None,
            suspension_threshold: SUSPENSION_THRESHOLD,
        }
    }
}

impl From<&CommonConfig> for DriverOptions {
    fn from(config: &CommonConfig) -> Self {
        let clock_offset_file = config.clock_offset_file.clone();
        Self { clock_offset_file, ..Self::new(config.data_directory.clone()) }
    }
}

pub struct Driver<M: Machine> {
    runner: Runner<M>,
    config: M::Config,
    clock: Clock,
    network: Network,
    listener: Option<LinkListener>,
    pause_detector: Option<PauseDetector>,
    load: LoadController,
    placement: Placement,
    requests: Requests<M::Command, M::Reply>,
    worker_pool: WorkerPool,
    writer: Writer,
    writer_status: watch::Receiver<WriterStatus>,
    data_directory: PathBuf,
    suspension_threshold: Duration,
    /// The inputs of the next step.
    inputs: Vec<Input<M::Command>>,
    /// Whether the writer waits for disk space.
    is_writer_blocked: bool,
    /// The ledger overestimates each write, so the disk is measured again below this many bytes.
    measurement_threshold: u64,
    /// The result of the previous measurement.
    was_disk_full: bool,
    /// The machine's timeout, which only a step changes.
    machine_deadline: Option<Instant>,
    /// Since when each step has left frames to the next.
    backlog_since: Option<Instant>,
    /// When a step runs without any other cause.
    idle_deadline: Instant,
    maintenance_deadline: Instant,
    page_release_deadline: Instant,
    sync_deadline: Option<Instant>,
    last_commit: CommitNumber,
    /// The commit whose latency is being measured, and when its sync started.
    timed_commit: Option<(CommitNumber, std::time::Instant)>,
}

impl<M: Machine> Driver<M> {
    /// Opens the store and starts the machine. On a full disk it waits for space.
    pub async fn start(config: M::Config, options: DriverOptions) -> Result<Self, StoreError> {
        let (store, writer) = open_store_when_writable(&options).await?;
        let client_key = options.server.as_ref().map(|(key, _)| key.clone());
        let listener = options.server.map(|(key, socket)| LinkListener::new(socket, &key));
        let clock = Clock::new(options.clock_offset_file);
        let (runner, step) =
            Runner::start(config.clone(), store, clock.read_time(), Generator::Kernel);
        let mut driver = Self {
            runner,
            config,
            clock,
            network: Network::new(client_key, options.descriptor_budget),
            pause_detector: listener.is_some().then(PauseDetector::start),
            load: LoadController::new(listener.is_some()),
            listener: listener.transpose()?,
            placement: Placement::default(),
            requests: Requests::new(),
            worker_pool: WorkerPool::new(),
            writer_status: writer.subscribe(),
            writer,
            data_directory: options.data_directory,
            suspension_threshold: options.suspension_threshold,
            inputs: Vec::new(),
            is_writer_blocked: false,
            measurement_threshold: 0,
            was_disk_full: false,
            machine_deadline: None,
            backlog_since: None,
            idle_deadline: Instant(0),
            maintenance_deadline: Instant(0),
            page_release_deadline: Instant(0),
            sync_deadline: None,
            last_commit: 0,
            timed_commit: None,
        };
        driver.finish_first_step(step)?;
        Ok(driver)
    }

    pub fn create_handle(&self) -> Handle<M::Command, M::Reply> {
        self.requests.create_handle()
    }

    /// Runs until `stop_signal` completes and the machine has stopped, or until the store fails.
    pub async fn run(self, stop_signal: impl Future<Output = ()>) -> Result<(), StoreError>
    where
        M: Machine<Config: Send, Command: Send, Reply: Send> + Send + 'static,
    {
        let (stop_sender, stop_receiver) = oneshot::channel::<()>();
        // Waking a task costs no system call, whereas waking the runtime's main future does.
        let run = self.placement.clone().run_future(self.run_and_stop(stop_receiver.map(drop)));
        let mut task = JoinSet::from_iter([run]);
        let forward_signal = stop_signal.map(|()| drop(stop_sender)).then(|()| pending());
        let result = tokio::select! {
            Some(result) = task.join_next() => result,
            result = forward_signal => result,
        };
        result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }

    async fn run_and_stop(
        mut self,
        stop_signal: impl Future<Output = ()>,
    ) -> Result<(), StoreError> {
        tokio::select! {
            result = self.run_until_stopped() => result?,
            () = stop_signal => {
                self.inputs.push(Input::Stop);
                match tokio::time::timeout(STOP_TIMEOUT, self.run_until_stopped()).await {
                    Ok(result) => result?,
                    Err(_) => tracing::warn!(timeout = ?STOP_TIMEOUT, "the graceful stop timed out"),
                }
            }
        }
        self.listener = None;
        self.writer.sync().await?;
        self.release_durable_outputs()?;
        self.requests.interrupt_all();
        // Lets the HTTP handlers write their last responses.
        tokio::task::yield_now().await;
        let _ = tokio::time::timeout(FINAL_DELIVERY_TIMEOUT, self.network.close_all()).await;
        Ok(())
    }

    /// It is cancel safe: it holds no input across an await.
    async fn run_until_stopped(&mut self) -> Result<(), StoreError> {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            self.run_due_maintenance();
            self.restart_if_suspended()?;
            if self.release_durable_outputs()? && self.has_work() {
                // Released outputs leave before the next step, which may be long.
                tokio::task::yield_now().await;
                self.restart_if_suspended()?;
            }
            self.run_step()?;
            if self.runner.is_stopped() {
                return Ok(());
            }
            self.wait_for_step_interval().await?;
            if self.has_work() {
                // Link and HTTP tasks may share this thread.
                tokio::task::yield_now().await;
                continue;
            }
            let deadline = self.clock.convert_deadline(self.compute_deadline());
            if timer.deadline() != deadline {
                // After a reset to a later deadline, tokio would still wake up at the earlier one.
                timer.set(tokio::time::sleep_until(deadline));
            }
            tokio::select! {
                () = self.wait_for_input() => {}
                () = &mut timer => {}
            }
        }
    }

    /// Lets inputs accumulate while cores are scarce, unless the last step has left work to the next.
    async fn wait_for_step_interval(&mut self) -> Result<(), StoreError> {
        let io = self.runner.io();
        let end = io.now.monotonic + self.load.step_interval();
        if self.backlog_since.is_some() || io.budget.has_deferred_job() {
            return Ok(());
        }
        while self.clock.read_monotonic_time() < end {
            let awaits_writer = self.runner.has_held_output();
            tokio::select! {
                () = tokio::time::sleep_until(self.clock.convert_deadline(end)) => {}
                _ = self.writer_status.changed(), if awaits_writer => {}
            }
            self.restart_if_suspended()?;
            self.release_durable_outputs()?;
        }
        Ok(())
    }

    fn has_work(&self) -> bool {
        let has_input = self.network.has_event()
            || self.requests.has_request()
            || self.worker_pool.has_completion();
        (has_input && self.writer.has_capacity())
            || self.listener.as_ref().is_some_and(LinkListener::has_connection)
            || self.compute_deadline() <= self.clock.read_monotonic_time()
    }

    async fn wait_for_input(&mut self) {
        let has_capacity = self.writer.has_capacity();
        let connection = self.listener.as_mut().map(LinkListener::wait_for_connection);
        // Any other result of the writer can wait for the next step.
        let awaits_writer = self.runner.awaits_sync_result()
            || self.writer.is_checkpoint_running()
            || self.is_writer_blocked
            || !has_capacity;
        self.timed_commit.take_if(|_| !awaits_writer);
        tokio::select! {
            _ = self.writer_status.changed(), if awaits_writer => {}
            () = self.network.wait_for_event(), if has_capacity => {}
            () = self.worker_pool.wait_for_completion() => {}
            () = self.requests.wait_for_request(), if has_capacity || self.is_writer_blocked => {}
            Some(()) = OptionFuture::from(connection) => {}
        }
    }

    fn compute_deadline(&self) -> Instant {
        let machine_deadline = self.machine_deadline.filter(|_| self.writer.has_capacity());
        let deadlines = [machine_deadline, self.sync_deadline];
        deadlines.into_iter().flatten().fold(self.idle_deadline, Instant::min)
    }

    fn run_step(&mut self) -> Result<(), StoreError> {
        self.record_pauses();
        self.accept_connections();
        let has_capacity = self.writer.has_capacity();
        if has_capacity {
            self.network.take_inputs(&mut self.inputs);
            self.backlog_since = (self.network.has_event())
                .then(|| self.backlog_since.unwrap_or_else(|| self.clock.read_monotonic_time()));
        }
        if has_capacity || self.is_writer_blocked {
            let refusal = self.is_writer_blocked.then_some(RequestError::DiskFull);
            self.requests.take_inputs(&mut self.inputs, refusal);
        }
        let now = self.clock.read_time();
        self.writer.advance_checkpoints();
        let has_completion = has_capacity && self.worker_pool.take_completions();
        if self.inputs.is_empty() && !has_completion && now.monotonic < self.compute_deadline() {
            self.network.finish_step();
            return Ok(());
        }
        if self.runner.io().store.available_bytes() < self.measurement_threshold {
            self.update_available_bytes();
        }
        self.runner.io_mut().accepts_commands = has_capacity && !self.is_writer_blocked;
        self.runner.io_mut().delays.core_delay = self.load.compute_core_delay();
        let started_at = std::time::Instant::now();
        let input_count = self.inputs.len();
        let step = self.runner.step(now, self.inputs.drain(..));
        let (io, duration) = (self.runner.io_mut(), started_at.elapsed());
        io.statistics.step_duration.record_duration(duration);
        if duration >= LONG_STEP_DURATION {
            let jobs = io.budget.job_costs();
            tracing::debug!(duration_ms = duration.as_millis(), input_count, ?jobs, "long step");
        }
        io.delays.record_step(now.monotonic, duration);
        let backlog_age = now.monotonic.duration_since(self.backlog_since.unwrap_or(now.monotonic));
        io.delays.record_load(now.monotonic + duration, duration + backlog_age);
        self.finish_step(step)
    }

    fn run_due_maintenance(&mut self) {
        self.load.measure_load();
        self.placement.set_dedicated(self.load.needs_dedicated_thread());
        let now = self.clock.read_monotonic_time();
        if now >= self.maintenance_deadline {
            self.maintenance_deadline = now + MAINTENANCE_INTERVAL;
            self.clock.reload_offset();
            self.update_available_bytes();
            self.network.limit_invitation_buffers(MAX_INVITATION_BUFFER_BYTES);
        }
        if now >= self.page_release_deadline {
            self.page_release_deadline = now + PAGE_RELEASE_INTERVAL;
            release_small_block_pages();
        }
    }

    fn record_pauses(&mut self) {
        for pause in self.pause_detector.iter().flat_map(PauseDetector::take_pauses) {
            self.runner.io_mut().delays.record_pause(self.clock.read_monotonic_time(), pause);
            self.listener.iter_mut().for_each(|listener| listener.record_pause(pause));
        }
    }

    fn accept_connections(&mut self) {
        let Some(listener) = &mut self.listener else { return };
        let max_accept_count = self.network.compute_accept_capacity();
        for origin in std::iter::from_fn(|| listener.try_accept()).take(max_accept_count) {
            self.network.accept(self.runner.io_mut().allocate_link_id(), origin);
        }
    }

    fn finish_first_step(&mut self, step: Step<M::Reply>) -> Result<(), StoreError> {
        // Loading a large store is no suspension.
        self.clock.measure_gap();
        self.finish_step(step)
    }

    fn finish_step(&mut self, step: Step<M::Reply>) -> Result<(), StoreError> {
        if let Some(error) = self.runner.io().store.error() {
            return Err(error.clone());
        }
        let now = self.runner.io().now.monotonic;
        if let Some(batch) = step.batch {
            self.last_commit = batch.commit;
            self.load.record_rows(batch.write_count());
            self.writer.append(batch);
            self.sync_deadline.get_or_insert(now + LAZY_SYNC_DELAY);
        }
        let needs_sync =
            self.runner.awaited_commit().is_some_and(|commit| self.writer.is_buffered(commit))
                || self.sync_deadline.is_some_and(|deadline| deadline <= now);
        self.sync_deadline.take_if(|_| needs_sync);
        self.machine_deadline = self.runner.next_timeout();
        // A sleep cannot be told from a suspension, so it is the error in the measurement of one.
        self.idle_deadline = match self.was_disk_full {
            true => self.maintenance_deadline,
            false => now + self.suspension_threshold / 10,
        };
        if needs_sync {
            match self.has_work() {
                true => self.writer.start_sync(),
                false => self.writer.start_idle_sync(),
            }
            self.timed_commit.get_or_insert_with(|| (self.last_commit, std::time::Instant::now()));
        }
        self.worker_pool.submit_items(self.runner.io_mut().workers.take_started_items());
        self.perform_outputs(step.outputs);
        self.network.finish_step();
        Ok(())
    }

    /// Returns whether it released any.
    fn release_durable_outputs(&mut self) -> Result<bool, StoreError> {
        let status = self.writer_status.borrow_and_update().clone();
        let was_blocked = std::mem::replace(&mut self.is_writer_blocked, status.error().is_some());
        match status.error().cloned() {
            Some(StoreError::DiskFull) if !was_blocked => {
                self.update_available_bytes();
                let requests = self.requests.interrupt_all().into_iter();
                self.inputs.extend(requests.map(|request| Input::CommandCancelled { request }));
            }
            Some(StoreError::DiskFull) | None => {}
            Some(error) => return Err(error),
        }
        if let Some((_, started_at)) =
            self.timed_commit.take_if(|(commit, _)| *commit <= status.durable_commit)
        {
            self.runner.io_mut().statistics.commit_latency.record_duration(started_at.elapsed());
        }
        let outputs = self.runner.mark_durable(status.durable_commit);
        if let Some(deadline) = self.runner.get_immediate_step_time() {
            self.machine_deadline = Some(deadline);
        }
        let has_outputs = !outputs.is_empty();
        self.perform_outputs(outputs);
        Ok(has_outputs)
    }

    fn perform_outputs(&mut self, outputs: Vec<Output<M::Reply>>) {
        for output in outputs {
            match output {
                Output::Dial { link, address, server_key, transit } => {
                    self.network.dial(link, address, server_key, transit)
                }
                Output::Forward { link, address, account, rate } => {
                    self.network.forward(link, address, account, rate)
                }
                Output::Send { link, frame } => self.network.send(link, frame),
                Output::MarkAuthenticated { link, invitation } => {
                    self.network.mark_authenticated(link, invitation)
                }
                Output::SetLiveness { link, liveness } => self.network.set_liveness(link, liveness),
                Output::Probe { link } => self.network.probe_link(link),
                Output::Close { link } => self.network.close(link),
                Output::Reply { request, reply } => self.requests.send_reply(request, reply),
            }
        }
    }

    fn update_available_bytes(&mut self) {
        let measured_bytes = self.writer.measure_available_bytes();
        let (available_bytes, reserve) = match self.is_writer_blocked {
            true => (0, Reserve::EXHAUSTED),
            false => (measured_bytes, self.writer.reserve()),
        };
        self.runner.io_mut().store.set_reserve(reserve);
        self.runner.io_mut().store.set_available_bytes(available_bytes);
        self.measurement_threshold = available_bytes - available_bytes / 16;
        let is_full = available_bytes == 0;
        let directory = self.data_directory.display();
        match (std::mem::replace(&mut self.was_disk_full, is_full), is_full) {
            (false, true) => {
                tracing::error!(%directory, "the disk is full; writes resume when space is freed")
            }
            (true, false) => tracing::info!(%directory, "the disk has space again"),
            _ => {}
        }
    }

    fn restart_if_suspended(&mut self) -> Result<(), StoreError> {
        let gap = self.clock.measure_gap();
        if gap <= self.suspension_threshold {
            return Ok(());
        }
        tracing::warn!(duration = ?gap, "the process was suspended; restarting from the store");
        self.network.abort_all();
        self.requests.interrupt_all();
        self.inputs.retain(|input| matches!(input, Input::Stop));
        let step =
            self.runner.restart(self.config.clone(), self.clock.read_time(), Generator::Kernel);
        self.finish_first_step(step)
    }
}

async fn open_store_when_writable(options: &DriverOptions) -> Result<(Store, Writer), StoreError> {
    let mut result = open_migrated_store(options).await;
    if let Err(error @ StoreError::DiskFull) = &result {
        let directory = options.data_directory.display();
        tracing::error!(%directory, "{error}; waiting for free space");
    }
    while let Err(StoreError::DiskFull) = result {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        result = open_migrated_store(options).await;
    }
    result
}

async fn open_migrated_store(options: &DriverOptions) -> Result<(Store, Writer), StoreError> {
    let (mut store, mut writer) = disk::open_store(&options.data_directory)?;
    migrate_store(&mut store, &mut writer, options.migrations).await?;
    // Its writes commit with the first step of the machine.
    mark_copied_store(&mut store, &options.data_directory);
    tracing::debug!(format_version = writer.format_version(), "opened the store");
    Ok((store, writer))
}
