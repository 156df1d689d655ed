//! Slows the application down to the rate at which the node transmits to a backlogged hub.
//!
//! A call's messages are stored and scheduled as usual, but its reply waits until the node has
//! transmitted as many. So the backlog stops growing, and unlike a refusal this wastes no work.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::{Io, RequestId};

use crate::Reply;
use crate::messaging::usage::Usage;

/// A backlog below this size delays no reply.
const MIN_PACED_BACKLOG: Usage = Usage { message_count: 1024, byte_count: 64 << 20 };
/// Far below the libraries' timeouts.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(5);
/// Replies do not wait for a hub that takes nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// This many lookups of a hub's agents are a queue, and fewer may only be stuck.
const MIN_QUEUED_LOOKUP_COUNT: usize = 64;
/// Bounds the work of a step. Further calls get their replies at once, and eventually refusals.
const MAX_DELAYED_CALL_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct Pacing {
    backlogs: HashMap<HubId, Backlog>,
    delayed_calls: HashMap<RequestId, DelayedCall>,
    /// The recipients whose lookups streams wait for. No set is empty.
    lookups: HashMap<HubId, HashSet<AgentId>>,
    next_deadline: Option<Instant>,
}

/// It lasts from a hub's first new message until no stream waits to transmit to that hub, and few for lookups.
struct Backlog {
    /// The new messages of that time, less the first transmissions.
    usage: Usage,
    stalls_at: Instant,
    /// What the current call has added beyond [`MIN_PACED_BACKLOG`].
    call_count: u64,
    /// In this step.
    transmitted_count: u64,
    /// How many transmissions each call still waits for. The calls share them equally, so a small
    /// call does not wait behind large ones.
    awaited_counts: Vec<(RequestId, f64)>,
}

struct DelayedCall {
    reply: Reply,
    deadline: Instant,
    awaited_hub_count: usize,
}

impl Pacing {
    pub fn get_backlog(&self, hub: HubId) -> Usage {
        self.backlogs.get(&hub).map(|backlog| backlog.usage).unwrap_or_default()
    }

    /// The message can delay its call's reply only if `is_paced`.
    pub fn add_message(&mut self, now: Instant, hub: HubId, size_bytes: u32, is_paced: bool) {
        let backlog = self.backlogs.entry(hub).or_insert_with(|| Backlog {
            usage: Usage::default(),
            stalls_at: now + STALL_TIMEOUT,
            call_count: 0,
            transmitted_count: 0,
            awaited_counts: Vec::new(),
        });
        backlog.call_count += u64::from(is_paced && backlog.usage.has_reached(MIN_PACED_BACKLOG));
        backlog.usage.add_message(size_bytes);
    }

    pub fn add_lookup(&mut self, recipient: AgentId, hub: Option<HubId>) {
        if let Some(hub) = hub {
            self.lookups.entry(hub).or_default().insert(recipient);
        }
    }

    pub fn remove_lookup(&mut self, recipient: AgentId) {
        self.lookups
            .retain(|_, recipients| !(recipients.swap_remove(&recipient) && recipients.is_empty()));
    }

    pub fn record_first_transmission(&mut self, now: Instant, hub: HubId, size_bytes: u32) {
        let Some(backlog) = self.backlogs.get_mut(&hub) else { return };
        let Usage { message_count, byte_count } = &mut backlog.usage;
        *message_count = message_count.saturating_sub(1);
        *byte_count = byte_count.saturating_sub(size_bytes.into());
        backlog.transmitted_count += 1;
        backlog.stalls_at = now + STALL_TIMEOUT;
    }

    /// Replies to the call that has added the messages since the previous one, now or later.
    pub fn finish_call(&mut self, io: &mut Io<Reply>, request: RequestId, reply: Reply) {
        let (has_room, mut awaited_hub_count) =
            (self.delayed_calls.len() < MAX_DELAYED_CALL_COUNT, 0);
        for backlog in self.backlogs.values_mut() {
            if let call_count @ 1.. = std::mem::take(&mut backlog.call_count)
                && has_room
            {
                backlog.awaited_counts.push((request, call_count as f64));
                awaited_hub_count += 1;
            }
        }
        if awaited_hub_count == 0 {
            return io.reply(request, reply);
        }
        let deadline = io.now.monotonic + MAX_REPLY_DELAY;
        self.delayed_calls.insert(request, DelayedCall { reply, deadline, awaited_hub_count });
    }

    /// Follows the step's transmissions. `is_awaited` says whether a stream still waits to transmit to a hub.
    pub fn flush(
        &mut self,
        io: &mut Io<Reply>,
        is_stopping: bool,
        is_awaited: impl Fn(HubId) -> bool,
    ) {
        let (now, Self { backlogs, delayed_calls, lookups, .. }) = (io.now.monotonic, &mut *self);
        backlogs.retain(|&hub, backlog| {
            let is_backlogged = is_awaited(hub)
                || lookups
                    .get(&hub)
                    .is_some_and(|recipients| recipients.len() >= MIN_QUEUED_LOOKUP_COUNT);
            let is_progressing = is_backlogged && !is_stopping && now < backlog.stalls_at;
            let share = backlog.transmitted_count as f64 / backlog.awaited_counts.len() as f64;
            (backlog.call_count, backlog.transmitted_count) = (0, 0);
            backlog.awaited_counts.retain_mut(|(request, awaited_count)| {
                let Some(call) = delayed_calls.get_mut(request) else { return false };
                *awaited_count -= share;
                let is_waiting = is_progressing && *awaited_count > 0.0;
                call.awaited_hub_count -= usize::from(!is_waiting);
                is_waiting
            });
            is_backlogged
        });
        let is_due =
            |_: &_, call: &mut DelayedCall| call.awaited_hub_count == 0 || call.deadline <= now;
        for (request, call) in delayed_calls.extract_if(.., is_due) {
            io.reply(request, call.reply);
        }
        let awaited_backlogs =
            backlogs.values().filter(|backlog| !backlog.awaited_counts.is_empty());
        self.next_deadline = (awaited_backlogs.map(|backlog| backlog.stalls_at))
            .chain(delayed_calls.values().map(|call| call.deadline))
            .min();
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.next_deadline
    }
}
