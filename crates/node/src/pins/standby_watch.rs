//! Watches the node's pins at a second member of its group, so that its own hub cannot hide a rotation
//! or evidence from it.
//!
//! Nothing waits for this watch list, so an absent or dishonest member delays no message.

use std::ops::Bound;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::wire::broadcast::{MAX_WATCH_ENTRY_COUNT, WatchEntry};
use zoweave_protocol::{AgentId, Instant, Tip};
use zoweave_runtime::LinkId;

use super::table::{self, RecencyKey};
use crate::Context;

/// Between two frames, so that new pins share one. It also lets a connect's other traffic go first.
const FRAME_INTERVAL: Duration = Duration::from_millis(500);
/// Beyond this many frames of queued entries, the stored pins are sent again instead.
const MAX_QUEUED_FRAME_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct StandbyWatch {
    link: Option<LinkId>,
    /// Where the stored pins continue, until all are sent.
    cursor: Option<Bound<RecencyKey>>,
    queued_entries: HashMap<AgentId, Tip>,
    next_frame_at: Instant,
    /// Sent since the last request for an answer, which is only for flow control.
    unanswered_entry_count: usize,
    is_awaiting_answer: bool,
}

impl StandbyWatch {
    pub fn queue_entry(&mut self, agent: AgentId, tip: Tip) {
        if self.queued_entries.len() == MAX_WATCH_ENTRY_COUNT * MAX_QUEUED_FRAME_COUNT {
            self.queued_entries = HashMap::default();
            self.cursor = Some(Bound::Unbounded);
        }
        if self.link.is_some() {
            self.queued_entries.insert(agent, tip);
        }
    }

    pub fn handle_watched(&mut self, link: LinkId) {
        self.is_awaiting_answer &= self.link != Some(link);
    }

    /// Starts over if `link` is new, since a hub keeps a watch list per link.
    pub fn flush(&mut self, context: &mut Context, link: Option<LinkId>) {
        let now = context.io.now.monotonic;
        let next_frame_at = now + FRAME_INTERVAL;
        if self.link != link {
            *self = Self { link, cursor: Some(Bound::Unbounded), next_frame_at, ..Self::default() };
        }
        let is_due = self.next_timeout().is_some_and(|time| time <= now);
        let Some(link) = link.filter(|_| is_due) else { return };
        // New pins take at most half of a frame from the stored ones.
        let max_count = MAX_WATCH_ENTRY_COUNT / if self.cursor.is_some() { 2 } else { 1 };
        let queued_count = self.queued_entries.len().min(max_count);
        let mut pins = Vec::from_iter(self.queued_entries.drain(..queued_count));
        if let Some(start) = self.cursor {
            let limit = MAX_WATCH_ENTRY_COUNT - queued_count;
            let rows = table::list_pins(&context.io.store, start, limit);
            self.cursor = rows.get(limit - 1).map(|(key, _)| Bound::Excluded(*key));
            pins.extend(rows.into_iter().map(|((_, agent), tip)| (agent, tip)));
        }
        if pins.is_empty() {
            return;
        }
        self.next_frame_at = next_frame_at;
        self.unanswered_entry_count += pins.len();
        self.is_awaiting_answer = self.unanswered_entry_count >= MAX_WATCH_ENTRY_COUNT;
        self.unanswered_entry_count %= MAX_WATCH_ENTRY_COUNT;
        let entries = pins.into_iter().map(|(agent, tip)| WatchEntry { agent, tip }).collect();
        let tag = self.is_awaiting_answer.then_some(0);
        context.io.send_early(link, BroadcastFrame::Watch { entries, tag });
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let has_entries = self.cursor.is_some() || !self.queued_entries.is_empty();
        (self.link.is_some() && has_entries && !self.is_awaiting_answer)
            .then_some(self.next_frame_at)
    }
}
