//! Renews consumers' leases from another thread, so that a handler may block its runtime.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::Client;
use crate::types::limits::MIN_LEASE_MS;
use crate::types::{Name, SettleRequest, Settlement};

/// A lease survives the loss of one renewal.
const RENEWALS_PER_LEASE: u32 = 3;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("zoweave-lease").enable_all();
    builder.build().expect("the process can start a thread")
});

/// Dropping the result stops the renewals.
pub(crate) fn start_renewals(client: &Client, consumer: Name, lease: Duration) -> JoinSet<()> {
    let (client, request) =
        (client.with_lease_pool(), SettleRequest { consumer, messages: Vec::new() });
    let interval = lease.max(Duration::from_millis(MIN_LEASE_MS)) / RENEWALS_PER_LEASE;
    let renew_lease = async move {
        loop {
            tokio::time::sleep(interval).await;
            // The consumer's own poll reports a lasting error.
            let _ = client.settle_messages(Settlement::Acknowledge, &request).await;
        }
    };
    let mut renewals = JoinSet::new();
    renewals.spawn_on(renew_lease, RUNTIME.handle());
    renewals
}
