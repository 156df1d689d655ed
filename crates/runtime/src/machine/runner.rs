//! The step loop, and the rule that an effect becomes visible only after its cause is durable.

use std::collections::BTreeSet;
use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::{Instant, Now};

use super::{Input, Io, LinkId, Machine, Output};
use crate::random::Generator;
use crate::store::{Batch, CommitNumber, Store};

/// Runs a machine step by step, and holds its outputs until the writes before them are durable.
///
/// The caller repeats these actions:
///
/// 1. Call [`Runner::step`] when inputs arrive or [`Runner::next_timeout`] passes.
/// 2. Write `step.batch` to the disk, in order, and perform `step.outputs`. Run the started tasks of
///    `io.workers`, and another step after each.
/// 3. While [`Runner::is_waiting_for_sync`], sync the disk and perform the outputs that
///    [`Runner::mark_durable`] returns. That can change the timeout. Further steps may run during the sync.
pub struct Runner<M: Machine> {
    machine: M,
    io: Io<M::Reply>,
    /// Links whose `LinkClosed` input has not arrived.
    live_links: BTreeSet<LinkId>,
    /// The live links that the machine closed.
    closing_links: BTreeSet<LinkId>,
    is_stop_requested: bool,
}

/// The result of one step.
#[derive(Debug)]
#[must_use]
pub struct Step<R> {
    /// The step's writes, if it made any.
    pub batch: Option<Batch>,
    /// The outputs that may be performed immediately.
    pub outputs: Vec<Output<R>>,
}

impl<M: Machine> Runner<M> {
    /// Starts a machine on a newly opened store, and runs its first step.
    pub fn start(
        config: M::Config,
        store: Store,
        now: Now,
        rng: impl Into<Generator>,
    ) -> (Self, Step<M::Reply>) {
        let mut io = Io::new(now, store, rng);
        let machine = M::start(config, &mut io);
        let (live_links, closing_links) = Default::default();
        let mut runner = Self { machine, io, live_links, closing_links, is_stop_requested: false };
        let step = runner.finish_step();
        (runner, step)
    }

    /// Replaces the machine with a new one on the same store, and discards held outputs.
    /// The caller drops all links and pending commands without telling the new machine.
    pub fn restart(
        &mut self,
        config: M::Config,
        now: Now,
        rng: impl Into<Generator>,
    ) -> Step<M::Reply> {
        self.io.held_outputs.clear();
        self.io.set_replicated_commit(CommitNumber::MAX);
        self.io.sync_awaited_since = None;
        self.io.peer_capabilities.clear();
        self.live_links.clear();
        self.closing_links.clear();
        self.io.now = now;
        self.io.clock.advance(now);
        self.io.budget.begin_step();
        self.io.rng = rng.into();
        self.machine = M::start(config, &mut self.io);
        if self.is_stop_requested {
            self.machine.handle_input(&mut self.io, Input::Stop);
        }
        self.finish_step()
    }

    /// Handles `inputs`, which are empty for a timeout, and flushes the machine.
    pub fn step(
        &mut self,
        now: Now,
        inputs: impl IntoIterator<Item = Input<M::Command>>,
    ) -> Step<M::Reply> {
        self.io.now = now;
        self.io.clock.advance(now);
        self.io.budget.begin_step();
        self.io.step_commit.take_if(|commit| *commit <= self.io.durable_commit);
        let mut canceled_requests = HashSet::default();
        for input in inputs {
            match &input {
                Input::LinkOpened { link, .. }
                | Input::LinkStatus { link, .. }
                | Input::Frame { link, .. }
                    if self.closing_links.contains(link) =>
                {
                    continue;
                }
                Input::LinkOpened { link, .. } => {
                    self.live_links.insert(*link);
                }
                Input::Frame { link, frame } => {
                    if let Some(capabilities) = frame.get_announced_capabilities() {
                        self.io.peer_capabilities.insert(*link, capabilities);
                    }
                }
                Input::LinkClosed { link, .. } => {
                    self.io.peer_capabilities.swap_remove(link);
                    self.live_links.remove(link);
                    self.closing_links.remove(link);
                }
                Input::CommandCancelled { request } => {
                    canceled_requests.insert(*request);
                }
                Input::Stop => self.is_stop_requested = true,
                _ => {}
            }
            self.machine.handle_input(&mut self.io, input);
        }
        // While the disk stalls, each retry of a read would otherwise add its reply to memory.
        if !canceled_requests.is_empty() {
            for (_, outputs) in &mut self.io.held_outputs {
                outputs.retain(|output| !matches!(output, Output::Reply { request, .. } if canceled_requests.contains(request)));
            }
        }
        self.finish_step()
    }

    /// Records that all batches up to `commit` are synced, and returns the outputs this releases.
    #[must_use]
    pub fn mark_durable(&mut self, commit: CommitNumber) -> Vec<Output<M::Reply>> {
        self.io.synced_commit = self.io.synced_commit.max(commit);
        self.io.advance_durable_commit();
        self.io.release_held_outputs().collect()
    }

    /// Returns whether an output is held. Otherwise unsynced batches can wait for a later sync.
    pub fn is_waiting_for_sync(&self) -> bool {
        self.awaited_commit().is_some()
    }

    /// Returns whether a sync would release an output, and not only satisfy [`Io::request_sync`].
    pub fn has_held_output(&self) -> bool {
        self.io.held_outputs.iter().any(|(_, outputs)| !outputs.is_empty())
    }

    /// Returns whether a sync would release an output or change [`Runner::next_timeout`].
    pub fn awaits_sync_result(&self) -> bool {
        self.has_held_output() || self.io.step_commit.is_some()
    }

    /// Returns the commit whose sync releases every held output.
    pub fn awaited_commit(&self) -> Option<CommitNumber> {
        self.io.held_outputs.back().map(|(commit, _)| *commit)
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.get_immediate_step_time().or_else(|| self.machine.next_timeout())
    }

    /// Returns a time if the next step is due, because of deferred work or a sync that it awaited.
    pub fn get_immediate_step_time(&self) -> Option<Instant> {
        let is_due = self.io.budget.has_deferred_job()
            || self.io.step_commit.is_some_and(|commit| self.io.is_durable(commit));
        // A later time than the last step's, so that virtual time advances too.
        is_due.then(|| self.io.now.monotonic + Duration::from_micros(1))
    }

    /// Returns whether the machine has exited, or has stopped and all its outputs are released.
    pub fn is_stopped(&self) -> bool {
        self.machine.has_exited()
            || (self.is_stop_requested && self.machine.is_stopped() && !self.has_held_output())
    }

    pub fn machine(&self) -> &M {
        &self.machine
    }

    pub fn io(&self) -> &Io<M::Reply> {
        &self.io
    }

    pub fn io_mut(&mut self) -> &mut Io<M::Reply> {
        &mut self.io
    }

    fn finish_step(&mut self) -> Step<M::Reply> {
        self.machine.flush(&mut self.io);
        let mut outputs = std::mem::take(&mut self.io.early_outputs);
        let mut durable_outputs = std::mem::take(&mut self.io.durable_outputs);
        if self.io.store.error().is_some() {
            // The machine took a failed read for a missing row, so none of its decisions is valid.
            self.io.workers.take_started_items();
            return Step { batch: None, outputs: Vec::new() };
        }
        for output in outputs.iter().chain(&durable_outputs) {
            match output {
                Output::Dial { link, .. } => {
                    self.live_links.insert(*link);
                }
                Output::Close { link } if self.live_links.contains(link) => {
                    self.closing_links.insert(*link);
                }
                _ => {}
            }
        }
        // What a replica's acknowledgement has released precedes this step's outputs.
        outputs.extend(self.io.release_held_outputs());
        self.io.clock.save_run_time(&mut self.io.store);
        let batch = self.io.store.take_batch();
        let last_commit = self.io.store.last_commit();
        if self.io.is_durable(last_commit) {
            outputs.append(&mut durable_outputs);
        } else if !durable_outputs.is_empty() {
            self.io.hold_outputs(last_commit, durable_outputs);
        }
        if self.machine.has_exited() {
            self.io.held_outputs.clear();
        }
        let since = self.io.sync_awaited_since.unwrap_or(self.io.now.monotonic);
        self.io.sync_awaited_since = self.is_waiting_for_sync().then_some(since);
        Step { batch, outputs }
    }
}
