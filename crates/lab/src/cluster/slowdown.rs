//! Slows a process's disk or CPU from outside, without its cooperation.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::timer::sleep_until;
use super::{Process, Workspace};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/sync_delay.so"));
const LIBRARY_FILE: &str = "sync_delay.so";
const DELAY_FILE: &str = "sync-delay";

impl Workspace {
    pub(super) fn write_sync_library(&self) -> std::io::Result<()> {
        zoweave_runtime::files::replace_file(&self.directory.join(LIBRARY_FILE), LIBRARY)
    }
}

impl Process {
    /// Makes the process start with the library that [`Self::change_sync_delay`] needs.
    pub(super) fn preload_sync_library(&self, workspace: &Workspace) -> Result<()> {
        let mut server = self.lock_server();
        server.set_variable("LD_PRELOAD", workspace.directory.join(LIBRARY_FILE));
        server.set_variable("ZOWEAVE_LAB_SYNC_DELAY_FILE", self.directory.join(DELAY_FILE));
        // A resumed lab would never end the faults that its predecessor began.
        Ok(std::fs::write(self.directory.join(DELAY_FILE), "0")?)
    }

    /// Adds `microseconds`, which can be negative, to the delay of each sync. It outlasts a restart.
    pub fn change_sync_delay(&self, microseconds: i64) -> Result<()> {
        let server = self.lock_server();
        let path = self.directory.join(DELAY_FILE);
        let delay = std::fs::read_to_string(&path)?.parse::<i64>()? + microseconds;
        std::fs::write(path, delay.to_string())?;
        if let Some(pid) = server.pid().filter(|_| self.get_state().is_ready) {
            let mappings = std::fs::read_to_string(format!("/proc/{pid}/maps"))?;
            ensure!(
                mappings.contains(LIBRARY_FILE),
                "{} did not load {LIBRARY_FILE}: slow_disk needs a dynamically linked zoweave, and \
                 a directory without spaces or colons",
                self.key
            );
        }
        Ok(())
    }

    /// Lets the process run for only `share` of each `period`, until `is_over` returns true.
    pub async fn throttle_cpu(&self, share: f64, period: Duration, is_over: impl Fn() -> bool) {
        while !is_over() {
            let start = Instant::now();
            self.set_throttled(true).await;
            sleep_until(start + period.mul_f64(1.0 - share)).await;
            self.set_throttled(false).await;
            sleep_until(Instant::now() + period.mul_f64(share)).await;
        }
    }
}
