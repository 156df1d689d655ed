//! Batches a node's sends, and repeats those that met backpressure or a stopping node.
//!
//! A message goes out at once while a call slot is free, so batches grow only under load. A recipient
//! that causes backpressure gets a backlog of its own, which delays no other recipient. The backlog is
//! released in a window that shrinks by what was refused, and with a growing delay while the node
//! accepts nothing, so an overload causes few wasted calls.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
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
/// The longest delay between two releases, in multiples of [`RETRY_DELAY`]. The clients wait as long.
const MAX_DELAY_TICKS: u32 = 10;

#[derive(Default)]
struct SendQueue {
    ready: VecDeque<Outgoing>,
    /// By recipient.
    backlogs: HashMap<u32, Backlog>,
    /// The messages in all started and in all finished calls.
    submitted_count: usize,
    answered_count: usize,
    /// The `submitted_count` that includes the last release.
    released_until: usize,
}

#[derive(Default)]
struct Backlog {
    messages: VecDeque<Outgoing>,
    /// How many messages the last release took, and how many have come back since.
    window: usize,
    returned_count: usize,
    delay_ticks: u32,
    remaining_ticks: u32,
}

impl Application {
    /// Queues a message. A message for a node that is down is refused, unless it continues a task.
    pub fn send_message(&self, message: Outgoing) {
        if self.is_node_ready() || matches!(message.operation, Operation::UpdateTask { .. }) {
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
        let mut calls = JoinSet::<(usize, _)>::new();
        let mut retry_timer = tokio::time::interval(RETRY_DELAY);
        retry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut arrivals = Vec::new();
        loop {
            tokio::select! {
                () = self.context.stop.cancelled() => break,
                // Without a free call slot, an arrival need not wake this task.
                _ = receiver.recv_many(&mut arrivals, MAX_BATCH_MESSAGE_COUNT),
                    if calls.len() < MAX_CONCURRENT_CALLS =>
                {
                    arrivals.drain(..).for_each(|message| queue.add_message(message));
                }
                Some(Ok((message_count, unanswered))) = calls.join_next() => {
                    queue.answered_count += message_count;
                    queue.return_messages(unanswered);
                }
                _ = retry_timer.tick(), if !queue.backlogs.is_empty() => {
                    if self.is_node_ready() {
                        queue.release_backlogs();
                    }
                }
            }
            while calls.len() < MAX_CONCURRENT_CALLS && !queue.ready.is_empty() {
                let (application, batch) = (self.clone(), queue.take_batch());
                calls.spawn(async { (batch.len(), application.submit_batch(batch).await) });
            }
        }
        let backlogs = queue.backlogs.into_values().flat_map(|backlog| backlog.messages);
        let unanswered = (calls.join_all().await.into_iter().flat_map(|(_, messages)| messages))
            .chain(queue.ready)
            .chain(backlogs)
            .chain(std::iter::from_fn(|| receiver.try_recv().ok()));
        self.record_answers(unanswered.map(|message| (message, Answer::Unknown)).collect());
    }
}

impl SendQueue {
    fn add_message(&mut self, message: Outgoing) {
        match self.backlogs.get_mut(&message.recipient) {
            Some(backlog) => backlog.messages.push_back(message),
            None => self.ready.push_back(message),
        }
    }

    fn return_messages(&mut self, messages: Vec<Outgoing>) {
        for message in messages.into_iter().rev() {
            let backlog = self.backlogs.entry(message.recipient).or_default();
            backlog.returned_count += 1;
            backlog.messages.push_front(message);
        }
    }

    fn release_backlogs(&mut self) {
        // The windows adapt to the answers to the previous release.
        if self.answered_count < self.released_until {
            return;
        }
        self.backlogs.retain(|_, backlog| {
            // An emptied backlog keeps its window and delay until the next release.
            let is_needed = !backlog.messages.is_empty();
            self.ready.extend(backlog.release_messages());
            is_needed
        });
        self.released_until = self.submitted_count + self.ready.len();
    }

    fn take_batch(&mut self) -> Vec<Outgoing> {
        let mut total_bytes = 0;
        let fitting = self.ready.iter().take(MAX_BATCH_MESSAGE_COUNT).take_while(|message| {
            total_bytes += message.size_bytes;
            total_bytes <= TARGET_BATCH_BYTES
        });
        let count = fitting.count().max(1);
        self.submitted_count += count;
        self.ready.drain(..count).collect()
    }
}

impl Backlog {
    fn release_messages(&mut self) -> impl Iterator<Item = Outgoing> {
        self.remaining_ticks = self.remaining_ticks.saturating_sub(1);
        if self.remaining_ticks > 0 {
            return self.messages.drain(..0);
        }
        let window = match std::mem::take(&mut self.returned_count) {
            0 => self.window + self.window.div_ceil(2),
            returned_count => self.window.saturating_sub(returned_count),
        };
        let delay_ticks = if window == 0 { 2 * self.delay_ticks } else { 1 };
        self.delay_ticks = delay_ticks.clamp(1, MAX_DELAY_TICKS);
        self.remaining_ticks = self.delay_ticks;
        self.window = window.clamp(1, MAX_CONCURRENT_CALLS * MAX_BATCH_MESSAGE_COUNT);
        self.messages.drain(..self.window.min(self.messages.len()))
    }
}
