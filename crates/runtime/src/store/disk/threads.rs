//! Runs the log's tasks on one thread, and each other task on a thread of its own, so that a long
//! compaction delays neither checkpoints nor the merges of newer runs.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use super::tasks::{Executor, StoreTask};
use crate::allocator::release_free_pages;

pub const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A store whose checkpoints are closer together would fault the released pages in again at once.
const MIN_PAGE_RELEASE_INTERVAL: Duration = Duration::from_secs(3);

/// Dropping it waits for the submitted tasks.
pub struct StoreThreads {
    log_tasks: Option<Sender<StoreTask>>,
    threads: Vec<JoinHandle<()>>,
    started_at: Instant,
    last_release_task_at: Instant,
}

impl StoreThreads {
    pub fn start() -> io::Result<Self> {
        let (log_tasks, receiver) = mpsc::channel();
        Ok(Self {
            log_tasks: Some(log_tasks),
            threads: vec![spawn_thread("store-log", || complete_tasks(receiver))?],
            started_at: Instant::now(),
            last_release_task_at: Instant::now(),
        })
    }
}

impl Executor for StoreThreads {
    fn submit_task(&mut self, task: StoreTask) -> io::Result<()> {
        match &self.log_tasks {
            Some(sender) if task.is_log_task() => sender.send(task).expect("no store task panics"),
            _ => {
                self.threads.retain(|thread| !thread.is_finished());
                let releases_pages = task.is_release()
                    && std::mem::replace(&mut self.last_release_task_at, Instant::now()).elapsed()
                        >= MIN_PAGE_RELEASE_INTERVAL;
                self.threads.push(spawn_thread("store-task", move || {
                    complete_tasks([task]);
                    if releases_pages {
                        release_free_pages();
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
        self.log_tasks = None;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    Builder::new().name(name.to_owned()).spawn(run)
}

fn complete_tasks(tasks: impl IntoIterator<Item = StoreTask>) {
    for mut task in tasks {
        while !task.try_complete() {
            std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
        }
    }
}
