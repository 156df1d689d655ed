//! Renews consumers' leases from another thread, so that a handler may block its runtime.

use std::sync::LazyLock;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Client;
use crate::transport::apply_timeout;
use crate::types::limits::MIN_LEASE_MS;
use crate::types::{Name, SettleRequest, Settlement};

/// A lease survives the loss of one renewal.
const RENEWALS_PER_LEASE: u32 = 3;
/// An unanswered renewal is repeated at this rate, since its connection may be silently broken.
const ATTEMPTS_PER_LEASE: u32 = 12;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("zoweave-lease").enable_all();
    builder.build().expect("the process can start a thread")
});

/// Dropping the result stops the renewals.
pub(crate) fn start_renewals(client: &Client, consumer: Name, lease: Duration) -> JoinSet<()> {
    let (client, request) =
        (client.with_lease_pool(), SettleRequest { consumer, messages: Vec::new() });
    let lease = lease.max(Duration::from_millis(MIN_LEASE_MS));
    let renew_lease = async move {
        loop {
            sleep(lease / RENEWALS_PER_LEASE).await;
            let (mut attempts, mut next_attempt_at) = (FuturesUnordered::new(), Instant::now());
            loop {
                tokio::select! {
                    () = sleep_until(next_attempt_at) => {
                        let attempt = client.settle_messages(Settlement::Acknowledge, &request);
                        attempts.push(apply_timeout(lease, attempt));
                        next_attempt_at = Instant::now() + lease / ATTEMPTS_PER_LEASE;
                    }
                    // The consumer's own poll reports a lasting error.
                    Some(result) = attempts.next() => if result.is_ok() { break },
                }
            }
        }
    };
    let mut renewals = JoinSet::new();
    renewals.spawn_on(renew_lease, RUNTIME.handle());
    renewals
}
