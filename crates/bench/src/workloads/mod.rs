//! Workloads other than steady 1 KiB messages: large inputs, backlogs, overload and the commands.

pub mod backlog;
pub mod commands;
mod pair;
pub mod payloads;
pub mod traffic;

use std::time::Instant;

use anyhow::Result;

/// Returns how long `operation` takes, in milliseconds.
async fn measure_ms<T>(operation: impl Future<Output = Result<T>>) -> Result<f64> {
    let started_at = Instant::now();
    operation.await?;
    Ok(started_at.elapsed().as_secs_f64() * 1000.0)
}
