//! The state that link tasks share with the machine's thread.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;
use zoweave_protocol::wire::Lane;
use zoweave_protocol::{Digest, Frame, PublicKey};

use super::chunk::SendQueue;
use crate::LinkId;
use crate::machine::Liveness;

/// Bounds the control work of one step, and so the delay of the inputs behind it.
const MAX_CONTROL_BYTES_PER_STEP: usize = 4 << 20;
/// About 600 small envelopes, which a node opens in tens of milliseconds.
const MAX_BULK_BYTES_PER_STEP: usize = 1 << 20;

/// One link's queues and flags.
#[derive(Default)]
pub struct SharedLink {
    state: Mutex<LinkState>,
    /// Wakes the link's task.
    pub changed: Notify,
}

#[derive(Default)]
pub struct LinkState {
    pub send_queue: SendQueue,
    /// The cost of this link's events that the machine has not finished handling.
    pub unhandled_bytes: usize,
    /// Whether the task waits for the machine before it reads more.
    pub is_read_paused: bool,
    pub is_authenticated: bool,
    pub liveness: Liveness,
    pub is_closing: bool,
}

impl SharedLink {
    pub fn lock(&self) -> MutexGuard<'_, LinkState> {
        self.state.lock().expect("no holder of the link state panics")
    }
}

pub struct LinkEvent {
    pub link: LinkId,
    pub kind: LinkEventKind,
    /// What the event added to `unhandled_bytes`.
    pub cost: usize,
}

#[allow(clippy::large_enum_variant, reason = "frames are the most frequent variant")]
pub enum LinkEventKind {
    Opened { peer_key: Option<PublicKey>, binding: Digest },
    Frame(Frame),
    Closed { reason: String },
}

/// The events of all links, by lane. Each link bounds its own share through `unhandled_bytes`.
#[derive(Default)]
pub struct EventQueue {
    lanes: Mutex<Lanes>,
    pushed: Notify,
}

#[derive(Default)]
struct Lanes {
    control: VecDeque<LinkEvent>,
    bulk: VecDeque<LinkEvent>,
}

impl EventQueue {
    pub fn push(&self, lane: Lane, event: LinkEvent) {
        match lane {
            Lane::Control => self.lock().control.push_back(event),
            Lane::Bulk => self.lock().bulk.push_back(event),
        }
        self.pushed.notify_one();
    }

    pub async fn wait_for_event(&self) {
        while self.is_empty() {
            self.pushed.notified().await;
        }
    }

    /// Removes the events of one step. A bulk event never overtakes a control event.
    pub fn take_batch(&self) -> Vec<LinkEvent> {
        let (mut lanes, mut events) = (self.lock(), Vec::new());
        move_events(&mut lanes.control, &mut events, MAX_CONTROL_BYTES_PER_STEP);
        if lanes.control.is_empty() {
            move_events(&mut lanes.bulk, &mut events, MAX_BULK_BYTES_PER_STEP);
        }
        events
    }

    fn is_empty(&self) -> bool {
        let lanes = self.lock();
        lanes.control.is_empty() && lanes.bulk.is_empty()
    }

    fn lock(&self) -> MutexGuard<'_, Lanes> {
        self.lanes.lock().expect("no holder of the event queue panics")
    }
}

fn move_events(source: &mut VecDeque<LinkEvent>, target: &mut Vec<LinkEvent>, max_bytes: usize) {
    let mut byte_count = 0;
    while byte_count < max_bytes
        && let Some(event) = source.pop_front()
    {
        byte_count += event.cost;
        target.push(event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_take_control_events_first_and_a_bounded_amount() {
        let queue = EventQueue::default();
        for (number, lane) in (0..).zip([Lane::Bulk, Lane::Bulk, Lane::Control, Lane::Control]) {
            let kind = LinkEventKind::Closed { reason: String::new() };
            queue.push(
                lane,
                LinkEvent { link: LinkId(number), kind, cost: MAX_CONTROL_BYTES_PER_STEP },
            );
        }
        let take_numbers = || Vec::from_iter(queue.take_batch().iter().map(|event| event.link.0));
        assert_eq!(
            [take_numbers(), take_numbers(), take_numbers()],
            [vec![2], vec![3, 0], vec![1]]
        );
    }
}
