//! Reads the transcripts of all of a client's tasks through one poll.
//!
//! Each read states its own index, so after any failure the open reads are simply sent again.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use crate::retry::{Backoff, POLL_WAIT_MS, retry_call};
use crate::transport::apply_timeout;
use crate::types::limits::MAX_BATCH_ITEMS;
use crate::types::*;
use crate::{Client, Error, Result};

/// How long [`TranscriptReader::flush`] waits for an unreachable node.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);
/// After an acknowledgement for this many tasks the next one waits, as each costs a confirmation.
const BUSY_TASK_COUNT: usize = 4;
const BUSY_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) type PageReceiver = oneshot::Receiver<Result<TranscriptPage>>;

pub(crate) struct TranscriptReader {
    reads: mpsc::UnboundedSender<OpenRead>,
    acknowledgements: watch::Sender<Acknowledgements>,
    _background: JoinSet<()>,
}

struct OpenRead {
    cursor: TranscriptCursor,
    filter: EntryFilter,
    page: oneshot::Sender<Result<TranscriptPage>>,
}

/// The cursors whose indexes the node has not stored yet, by agent, task, request and attempt.
type Acknowledgements = HashMap<(Name, TaskId, Option<SendId>, Option<u32>), TranscriptCursor>;

impl TranscriptReader {
    pub fn start(client: Client) -> Self {
        let ((reads, new_reads), acknowledgements) =
            (mpsc::unbounded_channel(), watch::Sender::default());
        let mut background = JoinSet::new();
        background.spawn(post_acknowledgements(client.clone(), acknowledgements.clone()));
        background.spawn(Poller { client, new_reads, reads: HashMap::new(), next_id: 0 }.run());
        Self { reads, acknowledgements, _background: background }
    }

    pub fn read_page(&self, cursor: TranscriptCursor, filter: EntryFilter) -> PageReceiver {
        let (page, receiver) = oneshot::channel();
        let _ = self.reads.send(OpenRead { cursor, filter, page });
        receiver
    }

    /// Acknowledges the entries below `index` in the background.
    pub fn acknowledge_entries(&self, cursor: &TranscriptCursor, index: u64) {
        self.acknowledgements.send_modify(|cursors| {
            let key = (cursor.agent.clone(), cursor.task, cursor.request_send_id, cursor.attempt);
            let cursor = cursors.entry(key).or_insert_with(|| cursor.clone());
            cursor.index = cursor.index.max(Some(index));
        });
    }

    /// Waits until the acknowledgements of `agent` are durable.
    pub async fn flush(&self, agent: &Name) -> Result<()> {
        let mut cursors = self.acknowledgements.subscribe();
        let is_flushed = |cursors: &Acknowledgements| cursors.keys().all(|key| key.0 != *agent);
        let wait =
            async { cursors.wait_for(is_flushed).await.map(drop).map_err(|_| Error::Closed) };
        apply_timeout(FLUSH_TIMEOUT, wait).await
    }
}

struct Poller {
    client: Client,
    new_reads: mpsc::UnboundedReceiver<OpenRead>,
    reads: HashMap<u64, OpenRead>,
    next_id: u64,
}

impl Poller {
    async fn run(mut self) {
        let mut backoff = Backoff::default();
        while let Some((error, had_open_reads)) = self.poll_until_failure(&mut backoff).await {
            if error.is_transient() {
                backoff.sleep(Some(&error)).await;
            } else if !(had_open_reads && error.code() == Some(ErrorCode::NotFound)) {
                self.reads.drain().for_each(|(_, read)| drop(read.page.send(Err(error.clone()))));
            }
        }
    }

    /// The node may have answered reads in a lost response, so each call continues under a new name.
    /// Returns the error, and the `has_open_reads` of its poll.
    async fn poll_until_failure(&mut self, backoff: &mut Backoff) -> Option<(Error, bool)> {
        let (reader, mut polls) = (crate::generate_name(), FuturesUnordered::new());
        self.reads.retain(|_, read| !read.page.is_closed());
        let (mut unsent_ids, mut new_reads) =
            (Vec::from_iter(self.reads.keys().copied()), Vec::new());
        loop {
            while !unsent_ids.is_empty() || (polls.is_empty() && !self.reads.is_empty()) {
                let has_open_reads = self.reads.len() > unsent_ids.len();
                let ids = unsent_ids.drain(..unsent_ids.len().min(MAX_BATCH_ITEMS));
                let reads = ids.map(|id| {
                    let OpenRead { cursor, filter, .. } = &self.reads[&id];
                    TranscriptRead { id, cursor: cursor.clone(), filter: *filter }
                });
                let (reader, client) = (Some(reader.clone()), self.client.clone());
                let poll = TranscriptPoll {
                    reader,
                    has_open_reads,
                    reads: reads.collect(),
                    wait_ms: POLL_WAIT_MS,
                };
                polls.push(async move { (client.poll_transcripts(&poll).await, has_open_reads) });
            }
            tokio::select! {
                count = self.new_reads.recv_many(&mut new_reads, MAX_BATCH_ITEMS) => if count == 0 {
                    return None;
                },
                Some((results, has_open_reads)) = polls.next() => match results {
                    Ok(results) => {
                        *backoff = Backoff::default();
                        self.deliver_pages(results);
                        // The handles that the response has woken add their next reads first.
                        tokio::task::yield_now().await;
                        new_reads.extend(std::iter::from_fn(|| self.new_reads.try_recv().ok()));
                    }
                    Err(error) => return Some((error, has_open_reads)),
                },
            }
            for read in new_reads.drain(..) {
                self.reads.insert(self.next_id, read);
                unsent_ids.push(self.next_id);
                self.next_id += 1;
            }
        }
    }

    fn deliver_pages(&mut self, results: Vec<ReadResult>) {
        for ReadResult { id, page } in results {
            if let Some(read) = self.reads.remove(&id) {
                let _ = read.page.send(Result::<_, ApiError>::from(page).map_err(Error::Api));
            }
        }
    }
}

async fn post_acknowledgements(client: Client, cursors: watch::Sender<Acknowledgements>) {
    let mut changes = cursors.subscribe();
    loop {
        let batch: Vec<_> = match changes.wait_for(|cursors| !cursors.is_empty()).await {
            Ok(cursors) => cursors
                .iter()
                .take(MAX_BATCH_ITEMS)
                .map(|(key, cursor)| (key.clone(), cursor.clone()))
                .collect(),
            Err(_) => return,
        };
        let call =
            || client.acknowledge_entries(batch.iter().map(|(_, cursor)| cursor.clone()).collect());
        if let Err(error) = retry_call(call).await {
            tracing::warn!(task_count = batch.len(), %error, "cannot acknowledge the updates of tasks");
        }
        cursors.send_modify(|cursors| {
            for (key, cursor) in &batch {
                if cursors.get(key) == Some(cursor) {
                    cursors.remove(key);
                }
            }
        });
        if batch.len() >= BUSY_TASK_COUNT {
            tokio::time::sleep(BUSY_INTERVAL).await;
        }
    }
}
