//! The server's store on a simulated volume, with its tasks in a seeded order.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_protocol::Instant;
use zoweave_runtime::Store;
use zoweave_runtime::store::disk::{DataDirectory, Executor, StoreTask, Writer};
use zoweave_runtime::store::{Batch, CommitNumber, Snapshot, StoreError};

use super::volume::Volume;
use crate::StopKind;

/// So few that most segments are opened for each read.
const MAX_OPEN_SEGMENT_COUNT: usize = 2;
/// About the number of file operations in a commit and a checkpoint.
const MAX_CHANGES_BEFORE_CRASH: u64 = 16;

pub struct RealStore {
    rng: ChaCha8Rng,
    capacity_bytes: u64,
    pub volume: Volume,
    /// The probability of a checkpoint after each batch, beside those that are due.
    checkpoint_probability: f64,
    session: Option<Session>,
    /// How often a task had to wait for disk space.
    pub blocked_task_count: u64,
}

struct Session {
    writer: Writer,
    clock: Arc<Mutex<Instant>>,
    submitted_tasks: Receiver<StoreTask>,
    waiting_tasks: Vec<StoreTask>,
}

struct SeededExecutor {
    clock: Arc<Mutex<Instant>>,
    tasks: Sender<StoreTask>,
}

impl RealStore {
    pub fn new(seed: u64, capacity_bytes: u64, rows: &Snapshot) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let volume = Volume::new(rng.random(), capacity_bytes);
        DataDirectory::new(volume.clone(), 0).create_store().expect("an empty store fits");
        let checkpoint_probability = [0.0, 0.02, 0.3][rng.random_range(0..3)];
        let (session, blocked_task_count) = (None, 0);
        let mut store = Self {
            rng,
            capacity_bytes,
            volume,
            checkpoint_probability,
            session,
            blocked_task_count,
        };
        let rows = rows.rows().clone().into_iter();
        let batch = Batch::from_rows(1, rows);
        store.open_store(Instant(0));
        store.writer().append(batch);
        store.close_store(StopKind::Graceful);
        store
    }

    pub fn restore(&mut self, rows: &Snapshot) {
        *self = Self::new(self.rng.random(), self.capacity_bytes, rows);
    }

    pub fn open_store(&mut self, now: Instant) -> Store {
        let (store, session) = Session::open(&self.volume, now);
        self.session = Some(session);
        store
    }

    pub fn writer(&mut self) -> &mut Writer {
        &mut self.session.as_mut().expect("the store is open").writer
    }

    pub fn write_batch(&mut self, batch: Batch) {
        self.writer().append(batch);
        if self.rng.random_bool(self.checkpoint_probability) {
            self.writer().start_checkpoint();
        }
    }

    /// Completes the started syncs unless the disk is full, and returns the last durable commit.
    pub fn finish_syncs(&mut self) -> CommitNumber {
        self.run_tasks(|task, _| task.is_log_task());
        let status = self.writer().subscribe().borrow().clone();
        assert!(
            matches!(status.error(), None | Some(StoreError::DiskFull)),
            "{:?}",
            status.error()
        );
        status.durable_commit
    }

    /// Completes about half of the other tasks.
    pub fn advance_tasks(&mut self, now: Instant) {
        let session = self.session.as_mut().expect("the store is open");
        *session.clock.lock().expect("no holder panics") = now;
        self.run_tasks(|task, rng| !task.is_log_task() && rng.random());
        self.writer().advance_checkpoints();
    }

    /// Returns the rows that the next process will find.
    pub fn close_store(&mut self, kind: StopKind) -> Snapshot {
        if matches!(kind, StopKind::Kill | StopKind::PowerLoss) {
            self.volume.schedule_failure(self.rng.random_range(0..MAX_CHANGES_BEFORE_CRASH));
        }
        self.writer().start_sync();
        self.run_tasks(|_, _| true);
        self.volume = self.volume.remount(kind == StopKind::PowerLoss);
        self.session = None;
        let (store, _session) = Session::open(&self.volume.remount(false), Instant(0));
        store.take_snapshot().expect("every row is readable after a crash")
    }

    fn run_tasks(&mut self, is_selected: fn(&StoreTask, &mut ChaCha8Rng) -> bool) {
        let session = self.session.as_mut().expect("the store is open");
        session.waiting_tasks.extend(session.submitted_tasks.try_iter());
        session.waiting_tasks.shuffle(&mut self.rng);
        session.waiting_tasks.retain_mut(|task| {
            let is_complete = is_selected(task, &mut self.rng).then(|| task.try_complete());
            self.blocked_task_count += u64::from(is_complete == Some(false));
            is_complete != Some(true)
        });
    }
}

impl Session {
    fn open(volume: &Volume, now: Instant) -> (Store, Self) {
        let ((tasks, submitted_tasks), clock) = (mpsc::channel(), Arc::new(Mutex::new(now)));
        let directory = DataDirectory::new(volume.clone(), MAX_OPEN_SEGMENT_COUNT);
        let result = Writer::open_store(directory, SeededExecutor { clock: clock.clone(), tasks });
        let (store, writer) = result.expect("the store opens after a crash");
        (store, Self { writer, clock, submitted_tasks, waiting_tasks: Vec::new() })
    }
}

impl Executor for SeededExecutor {
    fn submit_task(&mut self, task: StoreTask) -> std::io::Result<()> {
        self.tasks.send(task).map_err(|_| std::io::ErrorKind::BrokenPipe.into())
    }

    fn read_clock(&self) -> Duration {
        self.clock.lock().expect("no holder panics").duration_since(Instant(0))
    }
}
