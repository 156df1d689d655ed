//! Merges the chunks of a task's output into updates, and holds them back for a slow reader.

use std::collections::VecDeque;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use crate::types::*;
use crate::{Error, Result, Task, lock_mutex};

/// Chunks are merged up to this size, and split at it. A write waits while this much is unsent.
const MAX_MERGED_BYTES: usize = 1 << 20;
/// The size of the updates that the peer may have left unread. Each counts as at least the minimum.
const WINDOW_BYTES: usize = 16 << 20;
/// The window while the peer has left much of all its tasks unread.
const SMALL_WINDOW_BYTES: usize = 64 << 10;
const MIN_UPDATE_BYTES: usize = 4096;
/// A chunk that closely follows an update is held for this many times the node's time for one.
const INTERVAL_FACTOR: u32 = 4;
const MAX_INTERVAL: Duration = Duration::from_millis(50);
/// Held chunks leave at multiples of this time, so that the updates of many tasks share each commit.
const TICK: Duration = Duration::from_millis(10);

static FIRST_TICK: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Default)]
pub(crate) struct ChunkWriter {
    state: Mutex<State>,
    /// How many queued calls have the earlier batches sent at once.
    urgent_count: watch::Sender<usize>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Item>,
    unsent_bytes: usize,
    /// A later update would follow a gap, so each fails too.
    error: Option<Error>,
    is_sending: bool,
    /// The start of the last update, and the interval that follows from its duration.
    last_send: Option<(Instant, Duration)>,
    /// The ids and sizes of the updates that may be unread.
    unread: VecDeque<(MessageId, usize)>,
    unread_bytes: usize,
    is_peer_behind: bool,
}

enum Item {
    /// With the time of its first chunk.
    Batch(PayloadFormat, Vec<u8>, Instant),
    /// Starts a call that must follow the batches before it.
    Call { start: Box<dyn FnOnce(Result<()>) + Send>, is_urgent: bool },
}

impl State {
    /// Returns `None` if the first batch is due at once.
    fn compute_send_time(&self) -> Option<Instant> {
        let (Item::Batch(.., created_at), (last_send_time, interval)) =
            (self.queue.front()?, self.last_send?)
        else {
            return None;
        };
        let latest_time = *created_at + interval;
        let excess = latest_time.duration_since(*FIRST_TICK).as_nanos() % TICK.as_nanos();
        (*created_at < last_send_time + interval && self.queue.len() == 1)
            .then(|| latest_time - Duration::from_nanos(excess as u64))
    }
}

impl ChunkWriter {
    /// Returns whether the caller must wait until the chunk is sent.
    pub fn add_chunk(&self, task: &Task, chunk: Payload) -> Result<bool> {
        if matches!(chunk.format, PayloadFormat::Json | PayloadFormat::File)
            || chunk.content_type.is_some()
        {
            return Err(ApiError::invalid_request(
                "chunk must be text or bytes, without a content_type",
            )
            .into());
        }
        let state = &mut *lock_mutex(&self.state);
        state.error.clone().map_or(Ok(()), Err)?;
        if chunk.bytes.is_empty() {
            return Ok(false);
        }
        let text = chunk.as_text().filter(|_| chunk.format == PayloadFormat::Text);
        let mut start = 0;
        while start < chunk.bytes.len() {
            let max_end = chunk.bytes.len().min(start + MAX_MERGED_BYTES);
            let end = text.map_or(max_end, |text| text.floor_char_boundary(max_end));
            let part = &chunk.bytes[start..end];
            match state.queue.back_mut() {
                Some(Item::Batch(format, bytes, _))
                    if *format == chunk.format && bytes.len() + part.len() <= MAX_MERGED_BYTES =>
                {
                    bytes.extend_from_slice(part);
                }
                _ => {
                    state.queue.push_back(Item::Batch(chunk.format, part.to_vec(), Instant::now()))
                }
            }
            start = end;
        }
        state.unsent_bytes += chunk.bytes.len();
        if !std::mem::replace(&mut state.is_sending, true) {
            let (task, closing) = (task.clone(), task.agent().register_writer());
            tokio::spawn(async move { task.writer().send_batches(&task, closing).await });
        }
        Ok(state.unsent_bytes >= MAX_MERGED_BYTES)
    }

    /// Calls `start` once the earlier chunks are durable, and before any later one is sent. With
    /// `is_urgent`, they are sent however much the peer has left unread.
    pub fn run_in_order<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        is_urgent: bool,
        start: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        let call = move |result: Result<()>| drop(sender.send(result.map(|()| start())));
        let mut state = lock_mutex(&self.state);
        if state.is_sending {
            state.queue.push_back(Item::Call { start: Box::new(call), is_urgent });
            self.urgent_count.send_modify(|count| *count += usize::from(is_urgent));
        } else {
            call(state.error.clone().map_or(Ok(()), Err));
        }
        async { receiver.await.unwrap_or(Err(Error::Closed)) }
    }

    /// `closing` changes when the agent closes, which waits until it is dropped.
    async fn send_batches(&self, task: &Task, mut closing: watch::Receiver<()>) {
        let (mut is_closing, mut urgent_count) = (false, self.urgent_count.subscribe());
        while let Some((send_time, awaited_id)) = self.prepare_batch() {
            let wait_until_due = async {
                if let Some(time) = send_time.filter(|time| *time > Instant::now()) {
                    tokio::time::sleep_until(time).await;
                }
                if let Some(id) = awaited_id {
                    let _ = task.agent().wait_for_outcome(id).await;
                }
            };
            if !is_closing {
                tokio::select! {
                    () = wait_until_due => {}
                    () = async { drop(urgent_count.wait_for(|count| *count > 0).await) } => {}
                    _ = closing.changed() => is_closing = true,
                }
            }
            let Some(Item::Batch(format, bytes, _)) = lock_mutex(&self.state).queue.pop_front()
            else {
                continue;
            };
            let (size_bytes, start_time) = (bytes.len(), Instant::now());
            let payload = Payload { format, content_type: None, bytes: bytes.into() };
            let result =
                task.submit_change(UpdateTaskRequest { payload, ..Default::default() }).await;
            let state = &mut *lock_mutex(&self.state);
            state.unsent_bytes -= size_bytes;
            state.last_send =
                Some((start_time, (INTERVAL_FACTOR * start_time.elapsed()).min(MAX_INTERVAL)));
            match result {
                Ok(change) => {
                    state.is_peer_behind = change.is_peer_behind;
                    state.unread.push_back((change.message.id, size_bytes.max(MIN_UPDATE_BYTES)));
                    state.unread_bytes += size_bytes.max(MIN_UPDATE_BYTES);
                }
                Err(error) => state.error = Some(error),
            }
        }
    }

    /// Starts the calls before the next batch. Returns the time before which that is not sent, and the
    /// update that the peer must read first, which frees half of the window.
    fn prepare_batch(&self) -> Option<(Option<Instant>, Option<MessageId>)> {
        let state = &mut *lock_mutex(&self.state);
        let has_failed = state.error.is_some();
        while let Some(item) =
            state.queue.pop_front_if(|item| has_failed || matches!(item, Item::Call { .. }))
        {
            if let Item::Call { start, is_urgent } = item {
                self.urgent_count.send_modify(|count| *count -= usize::from(is_urgent));
                start(state.error.clone().map_or(Ok(()), Err));
            }
        }
        state.is_sending = !state.queue.is_empty();
        let window_bytes = if state.is_peer_behind { SMALL_WINDOW_BYTES } else { WINDOW_BYTES };
        let (mut awaited_id, is_window_full) =
            (None, state.is_sending && state.unread_bytes > window_bytes);
        while is_window_full
            && state.unread_bytes > window_bytes / 2
            && let Some((id, size_bytes)) = state.unread.pop_front()
        {
            (awaited_id, state.unread_bytes) = (Some(id), state.unread_bytes - size_bytes);
        }
        state.is_sending.then(|| (state.compute_send_time(), awaited_id))
    }
}
