//! One hub or node process: starts, kills, pauses and snapshots it, and records each change.
//!
//! A fault is recorded before it takes effect and its end after, so the recorded interval covers
//! the real one.

use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal};
use serde::de::IgnoredAny;
use tokio::sync::{Mutex, watch};
use tokio::task::block_in_place;
use zoweave_client::Client;
use zoweave_launcher::ServerProcess;
use zoweave_launcher::directories::{remove_directory, replace_directory};
use zoweave_runtime::files::rename_durably;

use super::configuration::get_init_arguments;
use super::{Workspace, files, replicas};
use crate::history::{self, Change, MILLISECOND, Recorder, Time};
use crate::plan::ProcessKey;
use crate::plan::random::PlanRng;

pub(super) const CLOCK_OFFSET_FILE: &str = "clock-offset";
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(5);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A process that exits by itself is started again, as a service manager would, so the run can drain.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// A crash on damaged data is not a refusal to run.
const PANIC_EXIT_CODE: i32 = 101;

pub struct Process {
    pub key: ProcessKey,
    /// The index among its node's replicas, if that has any.
    pub replica: Option<u32>,
    pub directory: PathBuf,
    /// A node's local API, or a hub's admin API.
    pub client: Client,
    pub state: watch::Sender<ProcessState>,
    /// Held during each operation, so that operations never interleave.
    control: Mutex<Control>,
    server: std::sync::Mutex<ServerProcess>,
    workspace: Arc<Workspace>,
    recorder: Arc<Recorder>,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct ProcessState {
    pub pid: Option<Pid>,
    /// The process answers HTTP requests, unless it is paused.
    pub is_ready: bool,
    pub start_count: u64,
    pub pause_count: u32,
    /// How often the data directory was replaced or removed.
    pub rollback_count: u64,
    /// The time of the data that the last rollback installed. Absent if it removed the data.
    pub backup_time: Option<Time>,
    /// The prober still awaits notices that it asked this hub for at its start.
    pub is_being_probed: bool,
    /// When this replica was first seen to be active, while it is.
    pub(super) active_since: Option<Time>,
    /// The CPU time of the earlier processes, in clock ticks.
    pub(super) earlier_cpu_ticks: u64,
    is_being_killed: bool,
    /// The data files were damaged, so the process may refuse to run.
    is_corrupted: bool,
}

#[derive(Default)]
struct Control {
    /// Counts the kills. A delayed start or resume is dropped if another kill came first.
    generation: u64,
    disconnect_count: u32,
    /// How many throttles keep the process stopped now.
    throttle_count: u32,
}

pub(super) fn format_name(key: ProcessKey, replica: Option<u32>) -> String {
    replica.map_or_else(|| key.to_string(), |index| format!("{key}-replica-{index}"))
}

impl Process {
    pub(super) fn new(
        (key, replica): (ProcessKey, Option<u32>),
        directory: PathBuf,
        client: Client,
        workspace: Arc<Workspace>,
        recorder: Arc<Recorder>,
    ) -> Self {
        let (state, control) = (watch::Sender::default(), Mutex::default());
        let server = workspace.create_server(key.role(), &directory).into();
        Self { key, replica, directory, client, state, control, server, workspace, recorder }
    }

    pub fn data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub fn get_state(&self) -> ProcessState {
        *self.state.borrow()
    }

    pub fn format_name(&self) -> String {
        format_name(self.key, self.replica)
    }

    pub fn record_change_at(&self, time: Time, change: Change) {
        match self.replica {
            Some(replica) => self.recorder.append(history::Replica {
                time,
                node: self.key.index(),
                replica,
                change,
            }),
            None => self.recorder.append(history::Process { time, process: self.key, change }),
        }
    }

    /// Setup is not recorded: every process but a clone is ready at the first record.
    pub(super) fn record_change(&self, change: Change) {
        if self.recorder.is_running() {
            self.record_change_at(self.now(), change);
        }
    }

    pub(super) fn now(&self) -> Time {
        self.recorder.now()
    }

    pub async fn wait_until(&self, condition: impl FnMut(&ProcessState) -> bool) -> ProcessState {
        *self.state.subscribe().wait_for(condition).await.expect("self holds the sender")
    }

    /// Starts the process if it is down and, with `generation`, was not killed again since.
    pub async fn start(self: &Arc<Self>, generation: Option<u64>) -> Result<()> {
        let control = self.control.lock().await;
        let is_superseded = generation.is_some_and(|generation| generation != control.generation);
        if is_superseded || self.get_state().pid.is_some() {
            return Ok(());
        }
        self.create_missing_store().await?;
        self.spawn_child()
    }

    /// Sends `signal`, and waits for the exit. Returns the generation for the matching [`Self::start`].
    pub async fn kill(&self, signal: Signal) -> u64 {
        let mut control = self.control.lock().await;
        control.generation += 1;
        if let Some(pid) = self.get_state().pid {
            let cpu_ticks = super::resources::read_cpu_ticks(pid);
            self.state.send_modify(|state| {
                (state.is_ready, state.active_since, state.is_being_killed) = (false, None, true)
            });
            self.record_change(Change::Killed);
            self.send_signal(signal);
            // A paused process handles no SIGTERM.
            self.send_signal(Signal::CONT);
            self.wait_until(|state| state.pid.is_none()).await;
            self.state.send_modify(|state| state.earlier_cpu_ticks += cpu_ticks);
        }
        control.generation
    }

    /// Returns the generation for the matching [`Self::resume`], unless the process is down.
    pub async fn pause(&self) -> Option<u64> {
        let control = self.control.lock().await;
        self.get_state().pid?;
        if self.get_state().pause_count == 0 {
            self.record_change(Change::Paused);
            self.send_signal(Signal::STOP);
        }
        self.state.send_modify(|state| {
            (state.pause_count, state.active_since) = (state.pause_count + 1, None)
        });
        Some(control.generation)
    }

    pub async fn resume(&self, generation: u64) {
        let control = self.control.lock().await;
        if control.generation == generation {
            self.state.send_modify(|state| state.pause_count = state.pause_count.saturating_sub(1));
            if self.get_state().pause_count == 0 {
                self.send_signal(Signal::CONT);
                self.record_change(Change::Resumed);
            }
        }
    }

    /// Stops or continues the process for a throttle. It is no pause, so it excuses nothing in the check.
    pub(super) async fn set_throttled(&self, is_stopped: bool) {
        let mut control = self.control.lock().await;
        if is_stopped {
            control.throttle_count += 1;
            self.send_signal(Signal::STOP);
        } else {
            control.throttle_count -= 1;
            if control.throttle_count == 0 && self.get_state().pause_count == 0 {
                self.send_signal(Signal::CONT);
            }
        }
    }

    /// Records the first beginning and the last end of overlapping disconnections.
    pub async fn record_disconnection(&self, is_active: bool) {
        let mut control = self.control.lock().await;
        control.disconnect_count =
            control.disconnect_count.saturating_add_signed(if is_active { 1 } else { -1 });
        match (is_active, control.disconnect_count) {
            (true, 1) => self.record_change(Change::Disconnected),
            (false, 0) => self.record_change(Change::Reconnected),
            _ => {}
        }
    }

    /// Copies the data directory while every thread is stopped, and returns the copy's time.
    pub(super) async fn take_snapshot(&self, destination: &Path) -> Result<Time> {
        let _control = self.control.lock().await;
        block_in_place(|| self.lock_server().pause())?;
        let result = block_in_place(|| replace_directory(&self.data_directory(), destination));
        let time = self.recorder.now();
        if self.get_state().pause_count == 0 {
            self.send_signal(Signal::CONT);
        }
        result.map(|()| time).with_context(|| format!("cannot back up {}", self.key))
    }

    /// Replaces the data directory of the stopped process with a snapshot, or removes it.
    pub(super) fn replace_data(
        &self,
        snapshot: Option<(&Path, Time)>,
        change: Change,
    ) -> Result<()> {
        self.record_change(change);
        self.state.send_modify(|state| {
            state.rollback_count += 1;
            state.backup_time = snapshot.map(|(_, time)| time);
            state.is_corrupted = false;
        });
        let directory = self.data_directory();
        block_in_place(|| match snapshot {
            Some((source, _)) => replace_directory(source, &directory)
                .and_then(|()| files::sync_directory(&directory)),
            None => remove_directory(&directory),
        })
        .with_context(|| format!("cannot replace the data of {}", self.key))
    }

    pub fn wipe_data(&self) -> Result<()> {
        self.replace_data(None, Change::Wiped)
    }

    pub fn corrupt_data(&self, rng: &mut PlanRng) -> Result<()> {
        if !self.data_directory().exists() {
            return Ok(());
        }
        self.record_change(Change::Corrupted);
        self.state.send_modify(|state| state.is_corrupted = true);
        Ok(files::flip_bits(&self.data_directory(), rng)?)
    }

    pub fn set_clock_offset(&self, milliseconds: i64) -> Result<()> {
        self.record_change(Change::Skewed { offset: milliseconds.saturating_mul(MILLISECOND) });
        Ok(std::fs::write(self.directory.join(CLOCK_OFFSET_FILE), milliseconds.to_string())?)
    }

    pub fn read_log_excerpt(&self) -> String {
        self.lock_server().read_log_excerpt()
    }

    pub(super) fn lock_server(&self) -> std::sync::MutexGuard<'_, ServerProcess> {
        self.server.lock().expect("no thread panics while it holds the lock")
    }

    /// Fails only if the process has exited, which its supervisor reports.
    fn send_signal(&self, signal: Signal) {
        let _ = self.lock_server().send_signal(signal);
    }

    /// A process that is new or was wiped refuses to start without a store, unless it joins as a standby.
    async fn create_missing_store(&self) -> Result<()> {
        let is_joining =
            self.replica.is_some_and(|index| index > 0 || self.get_state().rollback_count > 0);
        if is_joining || self.data_directory().exists() {
            return Ok(());
        }
        if self.get_state().rollback_count > 0 {
            return self.run_command(&["restore", "--empty"], &self.directory).await;
        }
        // Only `init` creates a store without the mark of a restore. It also creates other secrets
        // than the lab's, so it gets a directory of its own.
        let scratch = tempfile::tempdir_in(&self.directory)?;
        self.run_command(get_init_arguments(self.key), scratch.path()).await?;
        Ok(rename_durably(&scratch.path().join("data"), &self.data_directory())?)
    }

    /// Runs `zoweave hub` or `zoweave node` in the process's directory.
    async fn run_command(&self, arguments: &[&str], target: &Path) -> Result<()> {
        let mut command = self.workspace.create_command();
        command.current_dir(&self.directory).arg(self.key.kind()).args(arguments).arg(target);
        let Output { status, stderr, .. } = command.output().await?;
        let message = String::from_utf8_lossy(&stderr);
        ensure!(status.success(), "cannot create the store of {}: {message}", self.key);
        Ok(())
    }

    fn spawn_child(self: &Arc<Self>) -> Result<()> {
        self.record_change(Change::Started);
        let mut server = self.lock_server();
        self.workspace
            .start_server(&mut server)
            .with_context(|| format!("cannot start {}", self.key))?;
        self.state.send_modify(|state| {
            state.pid = server.pid();
            state.start_count += 1;
        });
        tokio::spawn(self.clone().supervise_child());
        Ok(())
    }

    async fn supervise_child(self: Arc<Self>) {
        let wait_for_exit = || poll_fn(|context| self.lock_server().poll_exit(context));
        let status = tokio::select! {
            status = wait_for_exit() => status,
            () = self.wait_for_readiness() => wait_for_exit().await,
        };
        let ProcessState { is_being_killed, is_corrupted, .. } = self.get_state();
        if !is_being_killed {
            let exit_code = status.as_ref().ok().and_then(|status| status.code());
            let is_refusal = is_corrupted && exit_code.is_some_and(|code| code != PANIC_EXIT_CODE);
            let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
            let exit = Change::Exited { status: format!("{status}: {}", self.read_log_excerpt()) };
            self.record_change(if is_refusal { Change::Killed } else { exit });
        }
        self.state.send_modify(|state| {
            (state.pid, state.is_ready, state.pause_count, state.is_being_killed) =
                (None, false, 0, false);
            state.active_since = None;
        });
        if !is_being_killed && self.recorder.is_running() {
            self.restart_after_exit()
                .await
                .unwrap_or_else(|error| self.recorder.record_error(&error));
        }
    }

    /// After a corruption it follows docs/runbooks/repair.md, and starts without the damaged data.
    async fn restart_after_exit(self: &Arc<Self>) -> Result<()> {
        let control = self.control.lock().await;
        let generation = control.generation;
        if self.get_state().is_corrupted && self.get_state().pid.is_none() {
            self.wipe_data()?;
            self.create_missing_store().await?;
            return self.spawn_child();
        }
        drop(control);
        tokio::time::sleep(RESTART_DELAY).await;
        self.start(Some(generation)).await
    }

    async fn wait_for_readiness(&self) {
        let path = if self.replica.is_some() { replicas::STATUS_PATH } else { "/v1/status" };
        while self.client.get::<IgnoredAny>(path).await.is_err() {
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
        self.state.send_modify(|state| {
            if !state.is_being_killed {
                state.is_ready = true;
                self.record_change(Change::Ready);
            }
        });
        if self.replica.is_some() {
            self.watch_role().await;
        } else if matches!(self.key, ProcessKey::Hub(_)) && self.get_state().rollback_count > 0 {
            self.wait_for_catch_up().await;
        }
    }

    async fn wait_for_catch_up(&self) {
        let status = loop {
            match self.client.get::<serde_json::Value>("/v1/status").await {
                Ok(status) if status["state"] == "current" => break status,
                _ => tokio::time::sleep(CATCH_UP_POLL_INTERVAL).await,
            }
        };
        let recovered_event_count =
            status["groups"][0]["recovered_event_count"].as_u64().unwrap_or(0);
        self.record_change(Change::Current { recovered_event_count });
    }
}
