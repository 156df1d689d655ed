//! Repeating a call while the node is unreachable or busy.

use std::time::Duration;

use crate::{Error, Result};

/// How long a background poll waits before it is repeated.
pub(crate) const POLL_WAIT_MS: u64 = 20_000;

const MIN_DELAY: Duration = Duration::from_millis(10);
/// The node is local, so attempts are cheap and a restarted node is noticed quickly.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// Bounds the effect of a wrong `Retry-After` header or clock.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Backoff(Duration);

impl Backoff {
    pub(crate) async fn sleep(&mut self, cause: Option<&Error>) {
        self.0 = (self.0 * 2).clamp(MIN_DELAY, MAX_DELAY);
        let retry_after = cause.and_then(Error::retry_after).unwrap_or_default();
        tokio::time::sleep(retry_after.clamp(self.0, MAX_RETRY_AFTER)).await;
    }
}

/// Repeats an idempotent call until it succeeds or fails permanently.
pub async fn retry_call<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    let mut backoff = Backoff::default();
    loop {
        match call().await {
            Err(error) if error.is_transient() => {
                if backoff.0.is_zero() {
                    tracing::warn!(%error, "retrying until the node answers");
                }
                backoff.sleep(Some(&error)).await;
            }
            result => return result,
        }
    }
}
