//! Runs the log's tasks on one thread, and each other task on a thread of its own, so that a long
//! compaction delays neither checkpoints nor the merges of newer runs.
//!
//! While the log is mostly idle, few inputs arrive during a sync, so the machine's thread runs the
//! log's tasks itself.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use super::tasks::{Executor, StoreTask};
use crate::event_loop::{self, TAKEOVER_DELAY};

pub const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The log is mostly idle if its tasks take under one part in this many of the time.
const IDLE_FACTOR: u32 = 10;

/// Dropping it waits for the submitted tasks.
pub struct StoreThreads {
    log_tasks: Option<Sender<StoreTask>>,
    threads: Vec<JoinHandle<()>>,
    started_at: Instant,
    log_load: LogLoad,
}

/// The time from which the log counts as mostly idle.
#[derive(Clone)]
struct LogLoad(Arc<Mutex<Instant>>);

impl LogLoad {
    fn is_mostly_idle(&self) -> bool {
        *self.0.lock().expect("no store task panics") <= Instant::now()
    }

    fn measure_task(&self, task: &mut StoreTask) -> bool {
        let (started_at, is_complete) = (Instant::now(), task.try_complete());
        let (now, window) = (Instant::now(), TAKEOVER_DELAY * IDLE_FACTOR);
        let mut idle_at = self.0.lock().expect("no store task panics");
        let busy_until = (now - window).max(*idle_at) + (now - started_at) * IDLE_FACTOR;
        *idle_at = busy_until.min(now + window * IDLE_FACTOR);
        is_complete
    }
}

impl StoreThreads {
    pub fn start() -> io::Result<Self> {
        let (log_tasks, receiver) = mpsc::channel();
        let log_load = LogLoad(Arc::new(Instant::now().into()));
        let thread_load = log_load.clone();
        Ok(Self {
            log_load,
            log_tasks: Some(log_tasks),
            threads: vec![spawn_thread("store-log", receiver, move |task| {
                thread_load.measure_task(task)
            })?],
            started_at: Instant::now(),
        })
    }
}

impl Executor for StoreThreads {
    fn submit_task(&mut self, task: StoreTask) -> io::Result<()> {
        match &self.log_tasks {
            Some(sender) if task.is_log_task() => submit_log_task(sender, &self.log_load, task),
            _ => {
                self.threads.retain(|thread| !thread.is_finished());
                self.threads.push(spawn_thread("store-task", [task], StoreTask::try_complete)?);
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
        self.log_tasks = None;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn submit_log_task(log_thread: &Sender<StoreTask>, load: &LogLoad, mut task: StoreTask) {
    if !(event_loop::can_call_inline() && load.is_mostly_idle()) {
        return log_thread.send(task).expect("no store task panics");
    }
    let (log_thread, load) = (log_thread.clone(), load.clone());
    event_loop::schedule_inline_call(move || {
        // Only the log's thread waits for disk space.
        if !load.measure_task(&mut task) {
            log_thread.send(task).expect("no store task panics");
        }
    });
}

fn spawn_thread(
    name: &str,
    tasks: impl IntoIterator<Item = StoreTask> + Send + 'static,
    try_complete: impl Fn(&mut StoreTask) -> bool + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    Builder::new().name(name.to_owned()).spawn(move || {
        for mut task in tasks {
            while !try_complete(&mut task) {
                std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
            }
        }
    })
}
