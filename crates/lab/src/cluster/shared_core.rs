//! Makes one core stand for a machine that is short of cores.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use super::Cluster;
use crate::plan::ProcessKey;

/// How long a restarted process can run on the wrong cores.
const AFFINITY_INTERVAL: Duration = Duration::from_millis(250);

/// As they were before any fault.
static ALLOWED_CORES: LazyLock<CpuSet> =
    LazyLock::new(|| sched_getaffinity(None).expect("a thread can read its own affinity"));

impl Cluster {
    /// Gives the last core to `members` and `busy_thread_count` spinning threads, until `is_over` returns
    /// true. The other processes leave it, since Linux would often run them on the core that woke them.
    pub async fn share_core(
        &self,
        members: &[ProcessKey],
        busy_thread_count: u8,
        is_over: impl Fn() -> bool,
    ) {
        let (mut shared_core, mut other_cores) = (CpuSet::new(), *ALLOWED_CORES);
        let core = (0..CpuSet::MAX_CPU).rfind(|&core| other_cores.is_set(core)).unwrap_or(0);
        shared_core.set(core);
        other_cores.unset(core);
        set_affinity(std::process::id(), &other_cores);
        // The threads end with this future. They take no lock, since they would hold it while preempted.
        let guard = Arc::new(());
        for guard in std::iter::repeat_n(Arc::downgrade(&guard), busy_thread_count.into()) {
            std::thread::spawn(move || {
                sched_setaffinity(None, &shared_core).expect("the lab may use that core");
                while guard.strong_count() > 0 {
                    std::hint::spin_loop();
                }
            });
        }
        let assign_cores = |member_cores, other_cores| {
            for process in self.processes.values() {
                let cores = if members.contains(&process.key) { member_cores } else { other_cores };
                process.lock_server().pid().inspect(|&pid| set_affinity(pid, cores));
            }
        };
        while !is_over() {
            assign_cores(&shared_core, &other_cores);
            tokio::time::sleep(AFFINITY_INTERVAL).await;
        }
        assign_cores(&ALLOWED_CORES, &ALLOWED_CORES);
        set_affinity(std::process::id(), &ALLOWED_CORES);
    }
}

/// Does nothing for a thread that exits meanwhile, or if `cores` is empty.
fn set_affinity(pid: impl std::fmt::Display, cores: &CpuSet) {
    for entry in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let thread = entry.file_name().to_str().and_then(|name| name.parse().ok());
        if let Some(thread) = thread.and_then(Pid::from_raw) {
            let _ = sched_setaffinity(Some(thread), cores);
        }
    }
}
