//! The state that link tasks share with the machine's thread.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;
use zoweave_protocol::wire::Lane;
use zoweave_protocol::{Digest, Frame, InvitationId, PublicKey};

use super::chunk::SendQueue;
use super::tunnel::Forwarding;
use crate::LinkId;
use crate::machine::{LinkStatus, Liveness};
use crate::scheduling::FairQueue;

/// Bounds the control work of one step, and so the delay of the inputs behind it.
const MAX_CONTROL_BYTES_PER_STEP: usize = 4 << 20;
/// About 600 small envelopes, which a node opens in tens of milliseconds.
const MAX_BULK_BYTES_PER_STEP: usize = 1 << 20;
/// A receipt is smaller than its message, so a step takes more receipts than it can cause.
const MAX_RECEIPT_BYTES_PER_STEP: usize = MAX_BULK_BYTES_PER_STEP;
/// An owner's turn ends after this much, so that its share does not depend on the size of its frames.
const TURN_BYTES: usize = 64 << 10;
/// About 300 key events, whose signatures take at most 30 ms.
const MAX_THROTTLED_BYTES_PER_STEP: usize = 128 << 10;
/// What a link may send at full priority before it is authenticated. It covers a node's `Join`, a
/// hub's first requests and a few emergency rotations.
const MAX_UNTHROTTLED_BYTES: usize = 8 << 10;
/// The buffers of unauthenticated links are measured each time they may have grown by this much.
const BUFFER_CHECK_BYTES: usize = 16 << 20;

/// One link's queues and flags.
#[derive(Default)]
pub struct SharedLink {
    state: Mutex<LinkState>,
    /// Wakes the link's task.
    pub changed: Notify,
}

#[derive(Default)]
pub struct LinkState {
    /// The machine's frames, each with its encoded size. The link's task encodes and frees them.
    pub unencoded_frames: Vec<(Frame, usize)>,
    pub unencoded_bytes: usize,
    pub send_queue: SendQueue,
    /// Whether a frame since `send_queue` was last empty has [`Frame::needs_link_ack`].
    pub needs_ack: bool,
    /// The cost of this link's events that the machine has not finished handling.
    pub unhandled_bytes: usize,
    /// The part of that which has [`Priority::Bulk`].
    pub unhandled_bulk_bytes: usize,
    /// Whether the task waits for the machine before it reads more.
    pub is_read_paused: bool,
    pub is_authenticated: bool,
    pub invitation: Option<InvitationId>,
    pub liveness: Liveness,
    /// Set by the machine, and taken by the task.
    pub is_probe_requested: bool,
    pub is_closing: bool,
    /// Set by the machine, and taken by the task.
    pub forwarding: Option<Forwarding>,
    /// The memory of the link's incomplete frames.
    pub partial_bytes: usize,
    /// The cost of all events from before the link was authenticated.
    unauthenticated_bytes: usize,
    /// Whether the link's latest event went to [`Priority::Throttled`].
    is_throttled: bool,
}

/// Where an event waits. No event overtakes an earlier `Control` event. Each link's events of one priority are FIFO,
/// except that receipts overtake.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Control,
    /// Invitations take turns, with each other and with the links that have none.
    Bulk(Option<InvitationId>),
    /// All unauthenticated links share a small part of each step, so they cannot stall the others.
    Throttled,
}

impl LinkState {
    /// Whether a further event must be throttled too, since it would overtake one.
    pub fn has_throttled_events(&self) -> bool {
        self.is_throttled && self.unhandled_bytes > 0
    }

    /// Counts an event of `cost` bytes as unhandled, and returns its queue.
    pub fn add_event(&mut self, lane: Lane, cost: usize) -> Priority {
        self.is_throttled = self.has_throttled_events();
        self.unhandled_bytes += cost;
        if !self.is_authenticated {
            self.unauthenticated_bytes += cost;
            self.is_throttled |=
                lane != Lane::Control || self.unauthenticated_bytes > MAX_UNTHROTTLED_BYTES;
        }
        match lane {
            _ if self.is_throttled => Priority::Throttled,
            Lane::Control => Priority::Control,
            Lane::Bulk | Lane::Background => {
                self.unhandled_bulk_bytes += cost;
                Priority::Bulk(self.invitation)
            }
        }
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.partial_bytes + self.unhandled_bytes + self.count_unsent_bytes()
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.unencoded_bytes + self.send_queue.byte_count()
    }
}

impl SharedLink {
    /// Moves `unencoded_frames` to the send queue, and holds no lock while it encodes one. Only the
    /// link's task may call it.
    pub fn encode_frames(&self) {
        let frames = std::mem::take(&mut self.lock().unencoded_frames);
        for (frame, size_bytes) in frames {
            let encoded_frame = frame.encode_split();
            let mut state = self.lock();
            state.unencoded_bytes -= size_bytes;
            state.needs_ack |= frame.needs_link_ack();
            state.send_queue.push(frame.lane(), encoded_frame);
        }
    }

    /// Only the link's task may call it.
    pub async fn wait_until(&self, condition: impl Fn(&LinkState) -> bool) {
        while !condition(&self.lock()) {
            self.changed.notified().await;
        }
    }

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
    Status(LinkStatus),
    Closed { reason: String, is_refused: bool },
}

/// The events of all links, by lane. Each link bounds its own share through `unhandled_bytes`.
#[derive(Default)]
pub struct EventQueue {
    lanes: Mutex<Lanes>,
    pushed: Notify,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Owner {
    Invitation(InvitationId),
    Link(LinkId),
}

/// An event with the number of the `Control` events that arrived before it.
type BulkQueue = FairQueue<Owner, (u64, LinkEvent)>;

#[derive(Default)]
struct Lanes {
    control: VecDeque<LinkEvent>,
    taken_control_count: u64,
    /// They finish messages, so they do not wait behind `bulk`, which starts others.
    receipts: BulkQueue,
    bulk: BulkQueue,
    throttled: VecDeque<LinkEvent>,
    /// The most that unauthenticated links have buffered since the last measurement.
    unmeasured_bytes: usize,
}

impl EventQueue {
    pub fn push(&self, priority: Priority, event: LinkEvent) {
        match priority {
            Priority::Control => self.lock().control.push_back(event),
            Priority::Bulk(invitation) => {
                let owner = invitation.map_or(Owner::Link(event.link), Owner::Invitation);
                let lanes = &mut *self.lock();
                let control_count = lanes.taken_control_count + lanes.control.len() as u64;
                let has_only_receipts = matches!(&event.kind,
                    LinkEventKind::Frame(Frame::Relay(frame)) if frame.has_only_receipts());
                let queue = if has_only_receipts { &mut lanes.receipts } else { &mut lanes.bulk };
                queue.push(owner, (control_count, event))
            }
            Priority::Throttled => {
                self.record_buffer_growth(event.cost);
                self.lock().throttled.push_back(event);
            }
        }
        self.pushed.notify_one();
    }

    /// Notes that an unauthenticated link buffers `byte_count` more bytes.
    pub fn record_buffer_growth(&self, byte_count: usize) {
        let mut lanes = self.lock();
        lanes.unmeasured_bytes += byte_count;
        if lanes.unmeasured_bytes >= BUFFER_CHECK_BYTES {
            self.pushed.notify_one();
        }
    }

    /// Returns whether the caller is to measure the buffers of the unauthenticated links.
    pub fn take_buffer_check(&self) -> bool {
        let mut lanes = self.lock();
        let is_due = lanes.unmeasured_bytes >= BUFFER_CHECK_BYTES;
        if is_due {
            lanes.unmeasured_bytes = 0;
        }
        is_due
    }

    /// Frees the throttled events of the links that are not `is_open`.
    pub fn retain_throttled(&self, is_open: impl Fn(LinkId) -> bool) {
        self.lock().throttled.retain(|event| is_open(event.link));
    }

    pub async fn wait_for_event(&self) {
        while self.is_empty() {
            self.pushed.notified().await;
        }
    }

    /// Removes the events of one step, each with whether it has [`Priority::Bulk`]. A backlog of control
    /// events delays only the bulk events that arrived after it, so it cannot starve them.
    pub fn take_batch(&self) -> Vec<(LinkEvent, bool)> {
        let Lanes { control, taken_control_count, receipts, bulk, throttled, .. } =
            &mut *self.lock();
        let mut events = Vec::new();
        take_prefix(control, MAX_CONTROL_BYTES_PER_STEP, &mut events);
        *taken_control_count += events.len() as u64;
        let pop_event = |queue: &mut BulkQueue, owner: &Owner| {
            queue.pop_item_if(owner, |(control_count, _)| *control_count <= *taken_control_count)
        };
        take_turns(receipts, MAX_RECEIPT_BYTES_PER_STEP, &mut events, pop_event);
        // A `Leave` frame or the end of a link must not overtake a receipt.
        take_turns(bulk, MAX_BULK_BYTES_PER_STEP, &mut events, |bulk, owner| {
            pop_event(receipts, owner).or_else(|| pop_event(bulk, owner))
        });
        if control.is_empty() {
            take_prefix(throttled, MAX_THROTTLED_BYTES_PER_STEP, &mut events);
        }
        events
    }

    pub fn is_empty(&self) -> bool {
        let lanes = self.lock();
        lanes.control.is_empty()
            && lanes.receipts.is_empty()
            && lanes.bulk.is_empty()
            && lanes.throttled.is_empty()
            && lanes.unmeasured_bytes < BUFFER_CHECK_BYTES
    }

    fn lock(&self) -> MutexGuard<'_, Lanes> {
        self.lanes.lock().expect("no holder of the event queue panics")
    }
}

fn take_prefix(
    queue: &mut VecDeque<LinkEvent>,
    max_bytes: usize,
    events: &mut Vec<(LinkEvent, bool)>,
) {
    let mut byte_count = 0;
    while let Some(event) = queue.pop_front_if(|_| byte_count < max_bytes) {
        byte_count += event.cost;
        events.push((event, false));
    }
}

/// Gives the owners of `queue` turns, until `max_bytes` are taken or `pop_event` has nothing for any of them.
fn take_turns(
    queue: &mut BulkQueue,
    max_bytes: usize,
    events: &mut Vec<(LinkEvent, bool)>,
    mut pop_event: impl FnMut(&mut BulkQueue, &Owner) -> Option<(u64, LinkEvent)>,
) {
    let (mut byte_count, mut empty_turn_count) = (0, 0);
    while byte_count < max_bytes
        && empty_turn_count < queue.key_count()
        && let Some(owner) = queue.rotate_turns()
    {
        let turn_end = byte_count + TURN_BYTES;
        empty_turn_count += 1;
        while byte_count < turn_end
            && let Some((_, event)) = pop_event(queue, &owner)
        {
            (byte_count, empty_turn_count) = (byte_count + event.cost, 0);
            events.push((event, true));
        }
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::wire::{RelayFrame, SessionFrame};

    use super::*;

    #[test]
    fn steps_take_control_events_first_and_a_bounded_amount() {
        let queue = EventQueue::default();
        use Priority::{Bulk, Control, Throttled};
        for (number, priority) in
            (0..).zip([Bulk(None), Bulk(None), Control, Control, Throttled, Throttled])
        {
            let kind = LinkEventKind::Closed { reason: String::new(), is_refused: false };
            queue.push(
                priority,
                LinkEvent { link: LinkId(number), kind, cost: MAX_CONTROL_BYTES_PER_STEP },
            );
        }
        let take_numbers =
            || Vec::from_iter(queue.take_batch().iter().map(|(event, _)| event.link.0));
        assert_eq!(
            [take_numbers(), take_numbers(), take_numbers()],
            [vec![2, 0], vec![3, 1, 4], vec![5]]
        );
    }

    fn push_frame(queue: &EventQueue, priority: Priority, frame: impl Into<Frame>, cost: usize) {
        let kind = LinkEventKind::Frame(frame.into());
        queue.push(priority, LinkEvent { link: LinkId(0), kind, cost });
    }

    /// Returns the costs of the next step's events, by which the tests identify them.
    fn take_costs(queue: &EventQueue) -> Vec<usize> {
        queue.take_batch().iter().map(|(event, _)| event.cost).collect()
    }

    #[test]
    fn endless_control_backlog_delays_only_later_bulk_events() {
        const CONTROL_COST: usize = MAX_CONTROL_BYTES_PER_STEP;
        let (queue, frame) = (EventQueue::default(), SessionFrame::Leave);
        let owners = [InvitationId::MIN, InvitationId::MAX].map(|id| Priority::Bulk(Some(id)));
        for cost in 1..=3 {
            push_frame(&queue, Priority::Control, frame.clone(), CONTROL_COST);
            push_frame(&queue, owners[cost / 2], frame.clone(), cost);
        }
        for cost in 1..=3 {
            push_frame(&queue, Priority::Control, frame.clone(), CONTROL_COST);
            assert_eq!(take_costs(&queue), [CONTROL_COST, cost]);
        }
    }

    #[test]
    fn receipts_overtake_other_bulk_events_and_are_never_overtaken() {
        const COST: usize = MAX_BULK_BYTES_PER_STEP;
        let (queue, priority) = (EventQueue::default(), Priority::Bulk(None));
        let receipts = RelayFrame::Transfer(Vec::new());
        assert!(receipts.has_only_receipts());
        push_frame(&queue, priority, RelayFrame::Probe(Vec::new()), 1);
        for cost in COST..COST + 3 {
            push_frame(&queue, priority, receipts.clone(), cost);
        }
        push_frame(&queue, priority, SessionFrame::Leave, 2);
        assert_eq!(take_costs(&queue), [COST, COST + 1]);
        assert_eq!(take_costs(&queue), [COST + 2, 1, 2]);
        assert!(queue.is_empty());
    }

    #[test]
    fn owners_of_small_and_large_frames_get_equal_shares() {
        let queue = EventQueue::default();
        for (id, cost) in [(InvitationId::MIN, TURN_BYTES), (InvitationId::MAX, 1024)] {
            for _ in 0..MAX_BULK_BYTES_PER_STEP / cost {
                push_frame(&queue, Priority::Bulk(Some(id)), SessionFrame::Leave, cost);
            }
        }
        let small_bytes: usize = take_costs(&queue).into_iter().filter(|cost| *cost == 1024).sum();
        assert_eq!(small_bytes, MAX_BULK_BYTES_PER_STEP / 2);
    }

    #[test]
    fn invitation_with_many_links_takes_one_turn() {
        let (queue, flooder) = (EventQueue::default(), Some(InvitationId::MIN));
        let links = (0..50).map(|link| (link, flooder));
        for (link, invitation) in links.chain([(50, Some(InvitationId::MAX)), (51, None)]) {
            let kind = LinkEventKind::Closed { reason: String::new(), is_refused: false };
            let event = LinkEvent { link: LinkId(link), kind, cost: MAX_BULK_BYTES_PER_STEP / 4 };
            queue.push(Priority::Bulk(invitation), event);
        }
        let links = Vec::from_iter(queue.take_batch().iter().map(|(event, _)| event.link.0));
        assert_eq!(links, [0, 50, 51, 1]);
    }

    #[test]
    fn unauthenticated_link_is_throttled_and_keeps_its_order() {
        let mut state = LinkState::default();
        assert_eq!(state.add_event(Lane::Control, MAX_UNTHROTTLED_BYTES), Priority::Control);
        state.unhandled_bytes = 0;
        assert_eq!(state.add_event(Lane::Control, 1), Priority::Throttled);
        state.is_authenticated = true;
        assert_eq!(state.add_event(Lane::Control, 1), Priority::Throttled);
        state.unhandled_bytes = 0;
        assert_eq!(state.add_event(Lane::Control, 1), Priority::Control);
    }
}
