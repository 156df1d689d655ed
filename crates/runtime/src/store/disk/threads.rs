//! Runs the log's tasks on one thread, and each other task on a thread of its own, so that a long
//! compaction delays neither checkpoints nor the merges of newer runs.
//!
//! The machine's thread runs a log task itself if it has no other work and [`LogLoad`] allows it.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use super::log_load::LogLoad;
use super::tasks::{Executor, StoreTask};
use crate::allocator::release_large_block_pages;
use crate::event_loop;

pub const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A store whose checkpoints are closer together would fault the released pages in again at once.
const MIN_PAGE_RELEASE_INTERVAL: Duration = Duration::from_secs(3);

/// Dropping it waits for the submitted tasks.
pub struct StoreThreads {
    log_thread: Option<LogThread>,
    threads: Vec<JoinHandle<()>>,
    started_at: Instant,
    last_release_task_at: Instant,
}

#[derive(Clone)]
struct LogThread {
    tasks: Sender<StoreTask>,
    load: SharedLoad,
}

#[derive(Clone)]
struct SharedLoad(Arc<Mutex<LogLoad>>);

impl StoreThreads {
    pub fn start() -> io::Result<Self> {
        let (tasks, receiver) = mpsc::channel();
        let load = SharedLoad(Arc::new(LogLoad::new(Instant::now()).into()));
        let log_thread = Some(LogThread { tasks, load: load.clone() });
        let run_log_tasks = move || {
            for mut task in receiver {
                load.lock().record_task_start(Instant::now());
                retry_until_complete(|| load.measure_task(&mut task));
                load.lock().record_task_end();
            }
        };
        Ok(Self {
            log_thread,
            threads: vec![spawn_thread("store-log", run_log_tasks)?],
            started_at: Instant::now(),
            last_release_task_at: Instant::now(),
        })
    }
}

impl Executor for StoreThreads {
    fn submit_task(&mut self, mut task: StoreTask) -> io::Result<()> {
        match &self.log_thread {
            Some(log_thread) if task.is_log_task() => log_thread.submit_task(task),
            _ => {
                self.threads.retain(|thread| !thread.is_finished());
                let releases_pages = task.is_release()
                    && std::mem::replace(&mut self.last_release_task_at, Instant::now()).elapsed()
                        >= MIN_PAGE_RELEASE_INTERVAL;
                self.threads.push(spawn_thread("store-task", move || {
                    retry_until_complete(move || task.try_complete());
                    if releases_pages {
                        release_large_block_pages();
                    }
                })?);
            }
        }
        Ok(())
    }

    fn read_clock(&self) -> Duration {
        self.started_at.elapsed()
    }
}

impl Drop for StoreThreads {
    fn drop(&mut self) {
        event_loop::run_scheduled_call();
        self.log_thread = None;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

impl LogThread {
    fn submit_task(&self, mut task: StoreTask) {
        let is_inline = task.may_run_inline()
            && event_loop::can_call_inline()
            && self.load.lock().allows_inline_sync(Instant::now());
        if !is_inline {
            return self.queue_task(task);
        }
        let log_thread = self.clone();
        let takeover_delay = self.load.lock().compute_takeover_delay(Instant::now());
        event_loop::schedule_inline_call(takeover_delay, move || {
            // Only the log's thread waits for disk space.
            if !log_thread.load.measure_task(&mut task) {
                log_thread.queue_task(task);
            }
        });
    }

    fn queue_task(&self, task: StoreTask) {
        self.load.lock().record_queued_task(Instant::now());
        self.tasks.send(task).expect("no store task panics");
    }
}

impl SharedLoad {
    /// As [`StoreTask::try_complete`].
    fn measure_task(&self, task: &mut StoreTask) -> bool {
        let (started_at, is_complete) = (Instant::now(), task.try_complete());
        self.lock().record_sync(started_at, Instant::now());
        is_complete
    }

    fn lock(&self) -> MutexGuard<'_, LogLoad> {
        self.0.lock().expect("no store task panics")
    }
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    Builder::new().name(name.to_owned()).spawn(run)
}

fn retry_until_complete(mut try_complete: impl FnMut() -> bool) {
    while !try_complete() {
        std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
    }
}
