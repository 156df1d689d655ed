//! Resource use of processes, by id.

use anyhow::{Context, Result};
use rustix::process::Pid;
use zoweave_lab::cluster::{read_cpu_ticks, read_proportional_set_size};

pub fn read_cpu_seconds(process_ids: &[u32]) -> f64 {
    let tick_count: u64 =
        process_ids.iter().filter_map(|&id| Pid::from_raw(id as i32)).map(read_cpu_ticks).sum();
    tick_count as f64 / rustix::param::clock_ticks_per_second() as f64
}

pub fn read_memory_kib(process_id: u32) -> Result<f64> {
    let byte_count = Pid::from_raw(process_id as i32).and_then(read_proportional_set_size);
    Ok(byte_count.with_context(|| format!("process {process_id} has exited"))? as f64 / 1024.0)
}

/// Returns the highest resident set size since the process started.
pub fn read_peak_memory_kib(process_id: u32) -> Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status"))?;
    let value = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    Ok(value.with_context(|| format!("process {process_id} has exited"))?.parse()?)
}
