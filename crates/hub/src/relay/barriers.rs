//! Tells a node when it has received what one sender had in an agent's mailbox.

use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::relay::{MAILBOX_BARRIER_TIMEOUT, RelayFrame, StreamId};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{LinkId, Timers};

use super::backlog::{self, Position};
use super::queue::QueueId;
use super::{Relay, Routes};
use crate::Context;

/// Beyond it, a node waits for its timeout.
const MAX_BARRIER_COUNT: usize = 262_144;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const BARRIER_CHECKS: Job = Job("mailbox barriers");

#[derive(Default)]
pub(super) struct Barriers {
    pending: HashMap<(LinkId, StreamId), Barrier>,
    checks: Timers<(LinkId, StreamId)>,
}

struct Barrier {
    /// The highest value that the oldest awaited position has had.
    start: Position,
    /// The first position that it does not wait for.
    end: Position,
    /// It is renewed whenever `start` advances.
    deadline: Instant,
}

impl Barriers {
    pub fn next_deadline(&self) -> Option<Instant> {
        self.checks.next()
    }
}

impl Relay {
    pub(super) fn add_barrier(
        &mut self,
        now: Instant,
        routes: &Routes,
        link: LinkId,
        stream: StreamId,
    ) {
        let Barriers { pending, checks } = &mut self.barriers;
        if routes.sessions.get_attached_link(stream.recipient) == Some(link)
            && pending.len() < MAX_BARRIER_COUNT
        {
            let deadline = now + MAILBOX_BARRIER_TIMEOUT;
            pending.insert((link, stream), Barrier { start: 0, end: self.next_position, deadline });
            checks.set((link, stream), now);
        }
    }

    pub(super) fn answer_barriers(&mut self, context: &mut Context) {
        let (Barriers { pending, checks }, io) = (&mut self.barriers, &mut *context.io);
        let now = io.now.monotonic;
        while checks.next().is_some_and(|time| time <= now)
            && io.budget.try_charge(BARRIER_CHECKS, Cost::of_rows(2))
            && let Some(key @ (link, stream)) = checks.pop_due(now)
        {
            let Barrier { start, end, deadline } = &mut pending[&key];
            let oldest_position =
                backlog::list_first_positions(&io.store, QueueId::build_sender_range(stream))
                    .filter(|&(queue, position)| {
                        position < *end && self.scheduler.has_credit(link, queue)
                    })
                    .map(|(_, position)| position)
                    .min();
            if let Some(position) = oldest_position.filter(|position| *position > *start) {
                (*start, *deadline) = (position, now + MAILBOX_BARRIER_TIMEOUT);
            }
            if oldest_position.is_some() && now < *deadline {
                checks.set(key, now + CHECK_INTERVAL);
            } else {
                pending.swap_remove(&key);
                io.send(link, RelayFrame::MailboxBarrier(stream));
            }
        }
    }
}
