//! Runs the log's tasks on one thread, and each other task on a thread of its own, so that a long
//! compaction delays neither checkpoints nor the merges of newer runs.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use super::tasks::{Executor, StoreTask};

pub const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Dropping it waits for the submitted tasks.
pub struct StoreThreads {
    log_tasks: Option<Sender<StoreTask>>,
    threads: Vec<JoinHandle<()>>,
    started_at: Instant,
}

impl StoreThreads {
    pub fn start() -> io::Result<Self> {
        let (log_tasks, receiver) = mpsc::channel();
        Ok(Self {
            log_tasks: Some(log_tasks),
            threads: vec![spawn_thread("store-log", receiver)?],
            started_at: Instant::now(),
        })
    }
}

impl Executor for StoreThreads {
    fn submit_task(&mut self, task: StoreTask) -> io::Result<()> {
        match &self.log_tasks {
            Some(sender) if task.is_log_task() => sender.send(task).expect("no store task panics"),
            _ => {
                self.threads.retain(|thread| !thread.is_finished());
                self.threads.push(spawn_thread("store-task", [task])?);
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
        self.log_tasks = None;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn spawn_thread(
    name: &str,
    tasks: impl IntoIterator<Item = StoreTask> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    Builder::new().name(name.to_owned()).spawn(move || {
        for mut task in tasks {
            while !task.try_complete() {
                std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
            }
        }
    })
}
