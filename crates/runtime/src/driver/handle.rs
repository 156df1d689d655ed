//! How HTTP handlers send commands to a running machine.

use std::time::Duration;

use tokio::sync::mpsc::error::SendTimeoutError;
use tokio::sync::{mpsc, oneshot};
use zoweave_protocol::collections::HashMap;

use crate::{Input, RequestId};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Commands that wait for a step. It is also the most that one step handles.
const QUEUE_CAPACITY: usize = 1024;
/// How long a command waits for capacity in the queue before its caller is told to back off.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// Commands that await a reply, most of them long polls.
const MAX_PENDING_REQUESTS: usize = 131_072;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The command was not executed.
    #[error("too many requests are in progress; retry later")]
    Overloaded,
    /// The command was not executed.
    #[error("the disk is full; free space on it and retry")]
    DiskFull,
    /// The command may or may not take effect.
    #[error("the process stopped, restarted or ran out of disk space before it replied")]
    Interrupted,
}

type ReplySender<R> = oneshot::Sender<Result<R, RequestError>>;
type QueuedCommand<C, R> = (RequestId, C, ReplySender<R>, Option<Box<dyn Send>>);

/// Sends commands of type `C` to a driver and receives replies of type `R`.
pub struct Handle<C, R> {
    commands: mpsc::Sender<QueuedCommand<C, R>>,
    /// Bounded by the number of queued and pending commands.
    cancellations: mpsc::UnboundedSender<RequestId>,
    next_request: Arc<AtomicU64>,
}

impl<C, R> Clone for Handle<C, R> {
    fn clone(&self) -> Self {
        Self {
            commands: self.commands.clone(),
            cancellations: self.cancellations.clone(),
            next_request: self.next_request.clone(),
        }
    }
}

impl<C, R> Handle<C, R> {
    /// Sends `command` and waits for its reply. Dropping the future cancels the command.
    pub async fn request(&self, command: C) -> Result<R, RequestError> {
        self.request_with_guard(command, None).await
    }

    /// As [`Self::request`]. `guard` is dropped when the command leaves the queue, which a canceled
    /// command does no earlier than any other.
    pub async fn request_with_guard(
        &self,
        command: C,
        guard: Option<Box<dyn Send>>,
    ) -> Result<R, RequestError> {
        let request = RequestId(self.next_request.fetch_add(1, Ordering::Relaxed));
        let (sender, receiver) = oneshot::channel();
        let result =
            self.commands.send_timeout((request, command, sender, guard), QUEUE_TIMEOUT).await;
        result.map_err(|error| match error {
            SendTimeoutError::Timeout(_) => RequestError::Overloaded,
            SendTimeoutError::Closed(_) => RequestError::Interrupted,
        })?;
        let mut guard = CancelOnDrop { request, receiver, cancellations: &self.cancellations };
        (&mut guard.receiver).await.unwrap_or(Err(RequestError::Interrupted))
    }
}

struct CancelOnDrop<'a, T> {
    request: RequestId,
    receiver: oneshot::Receiver<T>,
    cancellations: &'a mpsc::UnboundedSender<RequestId>,
}

impl<T> Drop for CancelOnDrop<'_, T> {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            // Closed first: if the cancellation overtakes the command, the command is skipped.
            self.receiver.close();
            let _ = self.cancellations.send(self.request);
        }
    }
}

/// The driver's end of all handles.
pub(super) struct Requests<C, R> {
    /// Also keeps the channels open.
    handle: Handle<C, R>,
    commands: mpsc::Receiver<QueuedCommand<C, R>>,
    cancellations: mpsc::UnboundedReceiver<RequestId>,
    received_commands: Vec<QueuedCommand<C, R>>,
    received_cancellations: Vec<RequestId>,
    pending: HashMap<RequestId, ReplySender<R>>,
}

impl<C, R> Requests<C, R> {
    pub fn new() -> Self {
        let (command_sender, commands) = mpsc::channel(QUEUE_CAPACITY);
        let (cancellation_sender, cancellations) = mpsc::unbounded_channel();
        Self {
            handle: Handle {
                commands: command_sender,
                cancellations: cancellation_sender,
                next_request: Arc::default(),
            },
            commands,
            cancellations,
            received_commands: Vec::new(),
            received_cancellations: Vec::new(),
            pending: HashMap::default(),
        }
    }

    pub fn create_handle(&self) -> Handle<C, R> {
        self.handle.clone()
    }

    pub fn has_request(&self) -> bool {
        !(self.received_commands.is_empty() && self.commands.is_empty())
    }

    pub async fn wait_for_request(&mut self) {
        if self.received_commands.is_empty() && self.received_cancellations.is_empty() {
            tokio::select! {
                _ = self.commands.recv_many(&mut self.received_commands, 1) => {}
                _ = self.cancellations.recv_many(&mut self.received_cancellations, 1) => {}
            }
        }
    }

    /// Appends the commands and cancellations of one step, or answers the commands with `refusal`.
    pub fn take_inputs(&mut self, inputs: &mut Vec<Input<C>>, refusal: Option<RequestError>) {
        let cancellations = std::iter::from_fn(|| self.cancellations.try_recv().ok());
        for request in self.received_cancellations.drain(..).chain(cancellations) {
            if self.pending.swap_remove(&request).is_some() {
                inputs.push(Input::CommandCancelled { request });
            }
        }
        let commands = std::iter::from_fn(|| self.commands.try_recv().ok()).take(QUEUE_CAPACITY);
        for (request, command, sender, _guard) in self.received_commands.drain(..).chain(commands) {
            let is_overloaded = self.pending.len() >= MAX_PENDING_REQUESTS;
            if let Some(error) = refusal.or(is_overloaded.then_some(RequestError::Overloaded)) {
                let _ = sender.send(Err(error));
            } else if !sender.is_closed() {
                self.pending.insert(request, sender);
                inputs.push(Input::Command { request, command });
            }
        }
    }

    pub fn send_reply(&mut self, request: RequestId, reply: R) {
        if let Some(sender) = self.pending.swap_remove(&request) {
            let _ = sender.send(Ok(reply));
        }
    }

    /// Fails every pending request with [`RequestError::Interrupted`], and returns their ids.
    pub fn interrupt_all(&mut self) -> Vec<RequestId> {
        self.pending.drain(..).map(|(request, _)| request).collect()
    }
}
