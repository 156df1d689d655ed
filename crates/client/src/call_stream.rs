//! Carries the small calls of the message path on one upgraded connection, which costs the node
//! less than HTTP. A call uses HTTP whenever the stream is not open, as behind most proxies.

use std::collections::HashMap;
use std::io;
use std::sync::Mutex;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use hyper::StatusCode;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::lock_mutex;
use crate::stream_frame::{
    CANCEL_LABEL, MAX_FRAME_BODY_BYTES, MAX_OPEN_CALL_COUNT, PART_LABEL, StreamFrame,
};
use crate::types::ReplicaTerm;

const STREAMED_PATHS: [&str; 7] = [
    "/v1/inbox",
    "/v1/inbox/acknowledge",
    "/v1/transcripts",
    "/v1/transcripts/acknowledge",
    "/v1/events",
    "/v1/batch/messages",
    "/v1/batch/submissions",
];
/// Bounds the attempts behind a proxy that refuses each.
const UPGRADE_INTERVAL: Duration = Duration::from_secs(5);
/// Below the node's idle timeout, so that a call does not meet a stream that is closing.
const IDLE_STREAM_TIMEOUT: Duration = Duration::from_secs(90);

type Response = (StatusCode, Vec<u8>);
/// A cancellation has no response.
type Request = (StreamFrame, Option<oneshot::Sender<Response>>);
/// Each open call, with the parts of its response so far.
type OpenCalls = Mutex<HashMap<u64, (oneshot::Sender<Response>, Vec<u8>)>>;

#[derive(Debug, Default)]
pub(crate) struct CallStream {
    call_count: u64,
    /// With the time of its last use. The connection closes once this and all its calls are dropped.
    requests: Option<(mpsc::UnboundedSender<Request>, Instant)>,
    last_upgrade_at: Option<Instant>,
    /// The term of the response that opened the connection.
    pub term: Option<ReplicaTerm>,
}

/// Dropping it before its response cancels the call.
pub(crate) struct StreamedCall {
    pub term: Option<ReplicaTerm>,
    id: u64,
    requests: mpsc::UnboundedSender<Request>,
    response: oneshot::Receiver<Response>,
}

pub(crate) fn can_stream_call(path: &str, body: &[u8]) -> bool {
    body.len() <= MAX_FRAME_BODY_BYTES && STREAMED_PATHS.contains(&path)
}

impl CallStream {
    /// Returns `None` if the stream is closed or full.
    pub fn start_call(&mut self, path: &str, body: &[u8]) -> Option<StreamedCall> {
        self.requests.take_if(|(requests, used_at)| {
            requests.is_closed() || used_at.elapsed() > IDLE_STREAM_TIMEOUT
        });
        let (requests, used_at) = self
            .requests
            .as_mut()
            .filter(|(requests, _)| requests.strong_count() <= MAX_OPEN_CALL_COUNT)?;
        (*used_at, self.call_count) = (Instant::now(), self.call_count + 1);
        let (id, (sender, response)) = (self.call_count, oneshot::channel());
        let frame = StreamFrame { id, label: path.into(), body: Bytes::copy_from_slice(body) };
        requests.send((frame, Some(sender))).ok()?;
        Some(StreamedCall { term: self.term.clone(), id, requests: requests.clone(), response })
    }

    /// Returns whether the caller should now upgrade a connection.
    pub fn try_begin_upgrade(&mut self) -> bool {
        let is_due = self.requests.is_none()
            && self.last_upgrade_at.is_none_or(|time| time.elapsed() >= UPGRADE_INTERVAL);
        if is_due {
            self.last_upgrade_at = Some(Instant::now());
        }
        is_due
    }

    pub fn attach_connection(&mut self, connection: Upgraded, term: Option<ReplicaTerm>) {
        self.term = term;
        let (sender, requests) = mpsc::unbounded_channel();
        self.requests = Some((sender, Instant::now()));
        tokio::spawn(async {
            let ((reader, writer), calls) =
                (tokio::io::split(TokioIo::new(connection)), OpenCalls::default());
            let result = tokio::select! {
                result = write_requests(writer, requests, &calls) => result,
                result = read_responses(BufReader::new(reader), &calls) => result,
            };
            tracing::debug!(?result, "the call stream has ended");
        });
    }

    /// Starts no further call on the current connection.
    pub fn detach_connection(&mut self) {
        self.requests = None;
    }
}

impl StreamedCall {
    /// Returns `None` if the stream has ended.
    pub async fn receive_response(mut self) -> Option<Response> {
        (&mut self.response).await.ok()
    }
}

impl Drop for StreamedCall {
    fn drop(&mut self) {
        if !self.response.is_terminated() {
            let frame = StreamFrame { id: self.id, label: CANCEL_LABEL.into(), body: Bytes::new() };
            let _ = self.requests.send((frame, None));
        }
    }
}

async fn write_requests(
    mut writer: impl AsyncWrite + Unpin,
    mut requests: mpsc::UnboundedReceiver<Request>,
    calls: &OpenCalls,
) -> io::Result<()> {
    while let Some(first) = requests.recv().await {
        // The next poll and a quick handler's acknowledgement then wake the node only once.
        tokio::task::yield_now().await;
        let mut buffer = Vec::new();
        for (frame, caller) in std::iter::successors(Some(first), |_| requests.try_recv().ok()) {
            match caller {
                Some(caller) => lock_mutex(calls).insert(frame.id, (caller, Vec::new())),
                None => lock_mutex(calls).remove(&frame.id),
            };
            buffer.put(frame.encode());
        }
        writer.write_all(&buffer).await?;
        writer.flush().await?;
    }
    Ok(())
}

async fn read_responses(mut reader: impl AsyncRead + Unpin, calls: &OpenCalls) -> io::Result<()> {
    loop {
        let StreamFrame { id, label, body: part } = StreamFrame::read_from(&mut reader).await?;
        let mut calls = lock_mutex(calls);
        let Some((caller, mut body)) = calls.remove(&id) else { continue };
        body.extend_from_slice(&part);
        if label == PART_LABEL {
            calls.insert(id, (caller, body));
        } else {
            let _ = caller.send((label.parse().map_err(io::Error::other)?, body));
        }
    }
}
