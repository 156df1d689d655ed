//! Appends the node's changes to its access journal and reads other processes', on a worker thread.

use std::io;
use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;
use zoweave_runtime::RequestId;
use zoweave_runtime::machine::WorkerTask;

use super::entries::format_subject;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::{Context, Reply};

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// A request without a reply awaits the groups' confirmation after the exchange.
pub(super) type Waiter = (RequestId, Option<Reply>);

#[derive(Default)]
pub(super) struct JournalExchanges {
    /// Present after a failed exchange.
    retry_at: Option<Instant>,
    next_exchange: Exchange,
    running_exchange: Option<(WorkerTask<io::Result<Vec<AccessEntry>>>, Exchange)>,
}

/// Entries for the journal, and the requests that wait until it has been written and read.
#[derive(Default)]
struct Exchange {
    entries: Vec<AccessEntry>,
    waiters: Vec<Waiter>,
}

impl JournalExchanges {
    /// Returns the whole journal, and queues the `stored_entries` that it lacks.
    pub fn read_journal(
        &mut self,
        context: &Context,
        stored_entries: Vec<AccessEntry>,
    ) -> Vec<AccessEntry> {
        let journal = context.config.access_journal.exchange_entries(&[]).unwrap_or_else(|error| {
            tracing::error!(%error, "only the store and the hubs supply access rules and revocations");
            self.retry_at = Some(context.io.now.monotonic + RETRY_DELAY);
            Vec::new()
        });
        let mut revisions = HashMap::<String, u64>::default();
        for entry in &journal {
            let revision = revisions.entry(format_subject(&entry.change)).or_default();
            *revision = entry.revision.max(*revision);
        }
        self.add_entries(
            stored_entries.into_iter().filter(|entry| {
                revisions.get(&format_subject(&entry.change)) < Some(&entry.revision)
            }),
        );
        journal
    }

    pub fn add_entries(&mut self, entries: impl IntoIterator<Item = AccessEntry>) {
        self.next_exchange.entries.extend(entries.into_iter().filter(is_journaled));
    }

    pub fn add_waiter(&mut self, waiter: Waiter) {
        self.next_exchange.waiters.push(waiter);
    }

    /// Whether entries await an append that is not known to fail.
    pub fn is_appending(&self) -> bool {
        let running = self.running_exchange.iter().map(|(_, exchange)| exchange);
        self.retry_at.is_none()
            && running.chain([&self.next_exchange]).any(|exchange| !exchange.entries.is_empty())
    }

    /// Returns what a finished exchange has read, and its waiters.
    pub fn poll_result(
        &mut self,
        now: Instant,
    ) -> Option<(io::Result<Vec<AccessEntry>>, Vec<Waiter>)> {
        let result = self.running_exchange.as_mut()?.0.take_result()?;
        let (_, Exchange { entries, waiters }) = self.running_exchange.take()?;
        if let Err(error) = &result {
            tracing::error!(%error, "the access journal is unusable");
            self.next_exchange.entries.extend(entries);
            self.retry_at = Some(now + RETRY_DELAY);
        }
        Some((result, waiters))
    }

    pub fn flush(&mut self, context: &mut Context) {
        let is_due = match self.retry_at {
            Some(time) => time <= context.io.now.monotonic,
            None => !self.next_exchange.entries.is_empty(),
        };
        if (is_due || !self.next_exchange.waiters.is_empty()) && self.running_exchange.is_none() {
            self.retry_at = None;
            let exchange = std::mem::take(&mut self.next_exchange);
            let (journal, entries) =
                (context.config.access_journal.clone(), exchange.entries.clone());
            let task =
                context.io.workers.start_blocking_call(move || journal.exchange_entries(&entries));
            self.running_exchange = Some((task, exchange));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.retry_at
    }
}

/// The keyring has the invitations of the joined hubs. An inventory must not outlast a downgrade.
fn is_journaled(entry: &AccessEntry) -> bool {
    !matches!(
        entry.change,
        AccessChange::JoinedHub(_)
            | AccessChange::TokenInventory { .. }
            | AccessChange::InventoryItem { .. }
    )
}
