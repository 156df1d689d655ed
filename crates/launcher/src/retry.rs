//! Waits for a process to reach a state.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::Instant;

/// Far above any expected wait, so that a busy machine does not reach it.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Repeats `attempt` until it succeeds. After [`WAIT_TIMEOUT`] it returns the last error.
pub async fn retry_until_ok<T>(mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result.with_context(|| format!("timed out after {WAIT_TIMEOUT:?}")),
        }
    }
}
