//! Batches a node's sends, and repeats those that met backpressure or a stopping node.
//!
//! A message goes out at once while a call slot is free, so batches grow only under load. An agent
//! that meets backpressure gets a backlog of its own, which delays no other agent. The backlog is
//! released in a window that halves on each refusal, so an overload causes few wasted calls.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::{Application, Operation, Outgoing, RETRY_DELAY};
use crate::history::Answer;

/// Lets new messages join the node's next commit while earlier calls await theirs.
const MAX_CONCURRENT_CALLS: usize = 4;
const MAX_BATCH_MESSAGE_COUNT: usize = 1024;
/// The most payload bytes in a batch of several messages.
const TARGET_BATCH_BYTES: usize = 2 << 20;

#[derive(Default)]
struct SendQueue {
    ready: VecDeque<Outgoing>,
    /// By sender.
    backlogs: HashMap<u32, Backlog>,
}

struct Backlog {
    messages: VecDeque<Outgoing>,
    /// How many messages the next release takes.
    window: usize,
    was_refused: bool,
}

impl Application {
    /// Queues a message. A message for a node that is down is refused, unless it continues a task.
    pub fn send_message(&self, message: Outgoing) {
        if self.process.get_state().is_ready
            || matches!(message.operation, Operation::UpdateTask { .. })
        {
            self.tracker.lock().unwrap().unanswered_count += 1;
            let _ = self.outgoing.send(message);
        } else {
            self.refuse_message(message);
        }
    }

    /// Records a message that was due while the node was down.
    pub fn refuse_message(&self, message: Outgoing) {
        self.tracker.lock().unwrap().unanswered_count += 1;
        self.record_answers(vec![(message, Answer::Refused)]);
    }

    pub(super) async fn run_send_queue(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<Outgoing>,
    ) {
        let mut queue = SendQueue::default();
        let mut calls = JoinSet::new();
        let mut retry_timer = tokio::time::interval(RETRY_DELAY);
        retry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut arrivals = Vec::new();
        loop {
            tokio::select! {
                () = self.context.stop.cancelled() => break,
                _ = receiver.recv_many(&mut arrivals, MAX_BATCH_MESSAGE_COUNT) => {
                    arrivals.drain(..).for_each(|message| queue.add_message(message));
                }
                Some(Ok(unanswered)) = calls.join_next() => queue.return_messages(unanswered),
                _ = retry_timer.tick(), if !queue.backlogs.is_empty() => {
                    if self.process.get_state().is_ready {
                        queue.release_backlogs();
                    }
                }
            }
            while calls.len() < MAX_CONCURRENT_CALLS && !queue.ready.is_empty() {
                calls.spawn(self.clone().submit_batch(queue.take_batch()));
            }
        }
        let backlogs = queue.backlogs.into_values().flat_map(|backlog| backlog.messages);
        let unanswered = (calls.join_all().await.into_iter().flatten())
            .chain(queue.ready)
            .chain(backlogs)
            .chain(std::iter::from_fn(|| receiver.try_recv().ok()));
        self.record_answers(unanswered.map(|message| (message, Answer::Unknown)).collect());
    }
}

impl SendQueue {
    fn add_message(&mut self, message: Outgoing) {
        match self.backlogs.get_mut(&message.sender) {
            Some(backlog) => backlog.messages.push_back(message),
            None => self.ready.push_back(message),
        }
    }

    fn return_messages(&mut self, messages: Vec<Outgoing>) {
        for message in messages.into_iter().rev() {
            let create_backlog =
                || Backlog { messages: VecDeque::new(), window: 64, was_refused: true };
            let backlog = self.backlogs.entry(message.sender).or_insert_with(create_backlog);
            backlog.was_refused = true;
            backlog.messages.push_front(message);
        }
    }

    fn release_backlogs(&mut self) {
        if self.ready.len() >= MAX_BATCH_MESSAGE_COUNT {
            return;
        }
        self.backlogs.retain(|_, backlog| {
            let window = if std::mem::take(&mut backlog.was_refused) {
                backlog.window / 2
            } else {
                backlog.window * 2
            };
            backlog.window = window.clamp(1, MAX_CONCURRENT_CALLS * MAX_BATCH_MESSAGE_COUNT);
            let released_count = backlog.window.min(backlog.messages.len());
            self.ready.extend(backlog.messages.drain(..released_count));
            !backlog.messages.is_empty()
        });
    }

    fn take_batch(&mut self) -> Vec<Outgoing> {
        let mut total_bytes = 0;
        let fitting = self.ready.iter().take(MAX_BATCH_MESSAGE_COUNT).take_while(|message| {
            total_bytes += message.size_bytes;
            total_bytes <= TARGET_BATCH_BYTES
        });
        let count = fitting.count().max(1);
        self.ready.drain(..count).collect()
    }
}
