//! Keeps the hub informed of the node's pins, and applies the events and evidence that it pushes.
//!
//! After each connect the pins go to the hub in pages, most recent first. The node is synchronized
//! once the hub has answered the first page. A pin of a later page is watched before its first use.
//!
//! Pushed events are unverified, so the node holds none. It only remembers that it could not apply
//! one, and asks again when that pin advances, before it trusts the new tip. Invalid events
//! therefore cannot displace a revocation.

use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::key_log::{MergeOutcome, start_verification};
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::wire::broadcast::{MAX_LATER_EVENT_SPAN, MAX_WATCH_ENTRY_COUNT, WatchEntry};
use zoweave_protocol::{AgentId, Digest, Instant, KeyEvent, Tip};
use zoweave_runtime::{LinkId, Table};

use super::standby_watch::StandbyWatch;
use super::table::{self, RecencyKey};
use super::{Initiator, Pins};
use crate::{Context, Event, table_ids};

/// Beyond this many agents with unapplied events, every pin that advances is asked about again.
const MAX_UNAPPLIED_AGENT_COUNT: usize = 65_536;
/// Divided by the number of pages sent. All of a hub's nodes connect together, and their messages then
/// go first. A list of 10 pages takes 14 s, and one of 1,000 takes 37 s.
const PAGE_DELAY: Duration = Duration::from_secs(5);
const UNUSABLE_EVENT_CAPACITY: usize = 4096;
/// Evidence that the hub has not confirmed is sent again after this time.
const REPORT_RETRY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_REPORT_BATCH_LENGTH: usize = 64;

/// The agents whose evidence the hub has not confirmed yet.
const UNREPORTED_EVIDENCE: Table<AgentId, ()> = Table::new(table_ids::UNREPORTED_EVIDENCE);

pub(super) struct WatchList {
    link: Option<LinkId>,
    is_synchronized: bool,
    /// The first page that the hub has not answered yet.
    open_page: Option<Page>,
    /// The pins beyond the answered pages that were watched ahead of their page.
    early_pins: HashSet<AgentId>,
    next_tag: u64,
    queued_entries: HashMap<AgentId, Tip>,
    /// Pins that are not used until the hub has answered the frame with this tag.
    unconfirmed_pins: HashMap<AgentId, u64>,
    needs_confirmation: bool,
    /// Agents with a pushed event that did not follow the pin.
    unapplied_agents: HashSet<AgentId>,
    /// The fingerprints of pushed events that did not apply, with the pinned tip at that time.
    unusable_events: Cache<Digest, Tip>,
    /// Agents for which a caller awaits [`Event::LookupFinished`].
    awaited_agents: HashSet<AgentId>,
    next_report_at: Option<Instant>,
    standby: StandbyWatch,
}

struct Page {
    index: u32,
    start: Bound<RecencyKey>,
    state: PageState,
}

#[derive(Clone, Copy)]
enum PageState {
    DueAt(Instant),
    Sent {
        tag: u64,
        /// The key of the page's last pin, unless no pin follows.
        last_key: Option<RecencyKey>,
    },
}

impl Pins {
    /// Whether the hub has pushed all that it holds beyond the pin of `agent`. If not, the pin is
    /// watched, and [`Event::LookupFinished`] announces the change.
    pub fn poll_up_to_date(&mut self, context: &Context, agent: AgentId) -> bool {
        if let Some(page) = &self.watch_list.open_page
            && let Some(pin) = self.table.get_pin(&context.io.store, agent)
            && (page.start, Bound::Unbounded).contains(&pin.recency_key())
            && self.watch_list.early_pins.insert(agent)
        {
            self.watch_list.confirm_pin(agent, pin.state.tip);
        }
        let is_up_to_date = self.watch_list.is_up_to_date(agent);
        self.watch_list.awaited_agents.extend((!is_up_to_date).then_some(agent));
        is_up_to_date
    }

    pub(crate) fn handle_broadcast_frame(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame: BroadcastFrame,
    ) {
        match frame {
            BroadcastFrame::LaterEvents(events) => self.apply_pushed_events(context, &events),
            BroadcastFrame::Evidence(evidence) => {
                if self.is_duplicitous(evidence.agent()) {
                    context.io.store.delete(&UNREPORTED_EVIDENCE, &evidence.agent());
                } else if evidence.verify().is_ok() {
                    self.store_evidence(context, &evidence);
                }
            }
            BroadcastFrame::Watched { tag } if self.watch_list.link == Some(link) => {
                self.watch_list.handle_watched(context, tag);
            }
            _ => tracing::debug!(%link, "ignoring an unexpected broadcast frame"),
        }
    }

    /// A standby's copy of known evidence does not confirm the node's report of it.
    pub(crate) fn handle_standby_frame(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame: BroadcastFrame,
    ) {
        match frame {
            BroadcastFrame::Watched { .. } => self.watch_list.standby.handle_watched(link),
            BroadcastFrame::Evidence(evidence) if self.is_duplicitous(evidence.agent()) => {}
            frame => self.handle_broadcast_frame(context, link, frame),
        }
    }

    pub(crate) fn flush_standby_watch(&mut self, context: &mut Context, link: Option<LinkId>) {
        self.watch_list.standby.flush(context, link);
    }

    fn apply_pushed_events(&mut self, context: &mut Context, events: &[KeyEvent]) {
        start_verification(events.iter().filter(|event| {
            let pinned_tip = self.table.get_tip(&context.io.store, event.agent());
            pinned_tip.is_some_and(|tip| {
                event.prior_tip() == Some(tip) && !self.watch_list.is_unusable(event, tip)
            })
        }));
        for events in events.chunk_by(|left, right| left.agent() == right.agent()) {
            let agent = events[0].agent();
            let Some(old_tip) = self.table.get_tip(&context.io.store, agent) else {
                self.watch_list.mark_unapplied(agent);
                continue;
            };
            let tip = events
                .iter()
                .fold(old_tip, |tip, event| self.apply_pushed_event(context, event, tip));
            // The hub may have cut its answer short.
            if tip != old_tip && events.len() >= MAX_LATER_EVENT_SPAN as usize {
                self.watch_list.confirm_pin(agent, tip);
            }
        }
    }

    /// Returns the pinned tip afterwards.
    fn apply_pushed_event(&mut self, context: &mut Context, event: &KeyEvent, tip: Tip) -> Tip {
        let agent = event.agent();
        if self.watch_list.is_unusable(event, tip) {
            return tip;
        }
        let home = self.get_peer(context, agent).expect("`tip` is the tip of its pin").home;
        match self.merge_log(context, (agent, home), std::slice::from_ref(event), Initiator::Peer) {
            Ok(MergeOutcome::Extended) => return event.tip(),
            Ok(MergeOutcome::Known | MergeOutcome::Fork(_)) => return tip,
            Ok(MergeOutcome::Invalid(_)) => {}
            Ok(MergeOutcome::Gap { .. }) => {
                self.watch_list.mark_unapplied(agent);
                self.fetch_log(context, agent, home, event.tip());
            }
            Err(_) => {
                self.watch_list.mark_unapplied(agent);
                return tip;
            }
        }
        self.watch_list.unusable_events.insert(event.compute_fingerprint(), tip);
        tip
    }
}

impl WatchList {
    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    pub fn link(&self) -> Option<LinkId> {
        self.link
    }

    pub fn get_synchronized_link(&self) -> Option<LinkId> {
        self.link.filter(|_| self.is_synchronized)
    }

    fn is_up_to_date(&self, agent: AgentId) -> bool {
        self.is_synchronized && !self.unconfirmed_pins.contains_key(&agent)
    }

    /// Starts over on a new lookup link, since the hub keeps a watch list per link.
    pub fn restart(&mut self, context: &mut Context, link: Option<LinkId>) {
        self.link = link;
        self.is_synchronized = false;
        self.open_page = None;
        self.early_pins = HashSet::default();
        self.next_report_at = link.map(|_| context.io.now.monotonic);
        self.send_page(context, 0, Bound::Unbounded);
    }

    pub fn queue_entry(&mut self, agent: AgentId, tip: Tip) {
        self.queued_entries.insert(agent, tip);
        self.standby.queue_entry(agent, tip);
    }

    pub fn handle_pin_advanced(&mut self, agent: AgentId, tip: Tip) {
        if self.unapplied_agents.len() >= MAX_UNAPPLIED_AGENT_COUNT
            || self.unapplied_agents.swap_remove(&agent)
        {
            self.confirm_pin(agent, tip);
        }
    }

    pub fn queue_report(&mut self, context: &mut Context, agent: AgentId) {
        context.io.store.put(&UNREPORTED_EVIDENCE, &agent, &());
        self.next_report_at = self.link.map(|_| context.io.now.monotonic);
    }

    pub fn flush(&mut self, context: &mut Context) {
        let Some(link) = self.link else { return };
        self.send_queued_entries(context, link);
        if let Some(Page { index, start, state: PageState::DueAt(time) }) = self.open_page
            && time <= context.io.now.monotonic
        {
            self.send_page(context, index, start);
        }
        if self.next_report_at.is_some_and(|time| time <= context.io.now.monotonic) {
            self.send_reports(context, link);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let page_time = match self.open_page {
            Some(Page { state: PageState::DueAt(time), .. }) => Some(time),
            _ => None,
        };
        self.next_report_at.into_iter().chain(page_time).chain(self.standby.next_timeout()).min()
    }

    fn send_queued_entries(&mut self, context: &mut Context, link: LinkId) {
        if !self.queued_entries.is_empty() {
            let tag = std::mem::take(&mut self.needs_confirmation).then(|| self.allocate_tag());
            send_entries(context, link, std::mem::take(&mut self.queued_entries), tag);
        }
    }

    fn is_unusable(&mut self, event: &KeyEvent, tip: Tip) -> bool {
        self.unusable_events.get(&event.compute_fingerprint()) == Some(&tip)
    }

    fn mark_unapplied(&mut self, agent: AgentId) {
        if self.unapplied_agents.len() < MAX_UNAPPLIED_AGENT_COUNT {
            self.unapplied_agents.insert(agent);
        }
    }

    /// Asks for the events after `tip`, and keeps the pin out of use until the answer.
    fn confirm_pin(&mut self, agent: AgentId, tip: Tip) {
        self.queue_entry(agent, tip);
        self.unconfirmed_pins.insert(agent, self.next_tag);
        self.needs_confirmation = true;
    }

    fn allocate_tag(&mut self) -> u64 {
        self.next_tag += 1;
        self.next_tag - 1
    }

    fn send_page(&mut self, context: &mut Context, index: u32, start: Bound<RecencyKey>) {
        let Some(link) = self.link else { return };
        // Queued confirmations go first, since they expect `next_tag`.
        self.send_queued_entries(context, link);
        let rows = table::list_pins(&context.io.store, start, MAX_WATCH_ENTRY_COUNT);
        let last_key = rows.get(MAX_WATCH_ENTRY_COUNT - 1).map(|(key, _)| *key);
        let tag = self.allocate_tag();
        self.open_page = Some(Page { index, start, state: PageState::Sent { tag, last_key } });
        let entries = rows.into_iter().map(|((_, agent), tip)| (agent, tip));
        send_entries(context, link, entries, Some(tag));
    }

    /// The hub answers in order, so `tag` confirms all earlier tags too.
    fn handle_watched(&mut self, context: &mut Context, tag: u64) {
        self.unconfirmed_pins.retain(|_, pin_tag| *pin_tag > tag);
        if let Some(Page { index, state, .. }) = self.open_page
            && let PageState::Sent { tag: page_tag, last_key } = state
            && page_tag <= tag
        {
            if !std::mem::replace(&mut self.is_synchronized, true) {
                context.emit(Event::PinsSynchronized);
            }
            let index = index + 1;
            let state = PageState::DueAt(context.io.now.monotonic + PAGE_DELAY / index);
            self.open_page = last_key.map(|key| Page { index, start: Bound::Excluded(key), state });
        }
        let is_confirmed =
            |agent: &AgentId| self.is_synchronized && !self.unconfirmed_pins.contains_key(agent);
        for agent in self.awaited_agents.extract_if(.., is_confirmed) {
            context.emit(Event::LookupFinished { agent });
        }
    }

    fn send_reports(&mut self, context: &mut Context, link: LinkId) {
        let rows = context.io.store.scan(&UNREPORTED_EVIDENCE, .., MAX_REPORT_BATCH_LENGTH);
        let retry_at = context.io.now.monotonic + REPORT_RETRY_INTERVAL;
        self.next_report_at = (!rows.is_empty()).then_some(retry_at);
        for (agent, ()) in rows {
            if let Some(evidence) = table::get_evidence(&context.io.store, agent) {
                // One branch may be this node's own event, which a takeover can still undo.
                context.io.send(link, BroadcastFrame::Evidence(evidence));
            }
        }
    }
}

impl Default for WatchList {
    fn default() -> Self {
        Self {
            link: None,
            is_synchronized: false,
            open_page: None,
            early_pins: HashSet::default(),
            next_tag: 0,
            queued_entries: HashMap::default(),
            unconfirmed_pins: HashMap::default(),
            needs_confirmation: false,
            unapplied_agents: HashSet::default(),
            unusable_events: Cache::new(UNUSABLE_EVENT_CAPACITY),
            awaited_agents: HashSet::default(),
            next_report_at: None,
            standby: StandbyWatch::default(),
        }
    }
}

/// Sends at least one frame. The last one carries `tag`.
fn send_entries(
    context: &mut Context,
    link: LinkId,
    entries: impl IntoIterator<Item = (AgentId, Tip)>,
    tag: Option<u64>,
) {
    let mut remaining =
        entries.into_iter().map(|(agent, tip)| WatchEntry { agent, tip }).peekable();
    loop {
        let entries = remaining.by_ref().take(MAX_WATCH_ENTRY_COUNT).collect();
        let is_last = remaining.peek().is_none();
        context.io.send(link, BroadcastFrame::Watch { entries, tag: tag.filter(|_| is_last) });
        if is_last {
            return;
        }
    }
}
