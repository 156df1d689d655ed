//! Which node links pin which agents, and what the hub pushes to them.
//!
//! Pushes do not wait for the disk, since a node verifies them. They use the control lane, so no
//! envelope or answer that is sent later can arrive first.

use std::collections::BTreeSet;
use std::time::Duration;

use zoweave_protocol::bulletin::BulletinId;
use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::wire::broadcast::WatchEntry;
use zoweave_protocol::{AgentId, Evidence, Instant, InvitationId, KeyEvent, Tip, codec};
use zoweave_runtime::LinkId;

use super::Broadcast;
use super::archive::get_agent_prefix;
use super::evidence::EVIDENCE_BYTES_PER_READ;
use crate::Context;

/// A watch takes about 40 bytes. Beyond any limit a link is sent every rotation instead, which
/// takes no memory and misses nothing.
const MAX_WATCH_COUNT: usize = 1 << 23;
const MAX_WATCH_COUNT_PER_INVITATION: usize = 1 << 22;
const MAX_WATCH_COUNT_PER_LINK: usize = 1 << 20;
/// A `LaterEvents` frame ends at the first agent boundary after this many events.
const TARGET_PUSH_EVENT_COUNT: usize = 512;
/// A push costs its node a wake-up and a sync. Rotations that arrive in bulk are therefore pushed
/// this long, for each but the first, after the previous push. Envelopes do not depend on that push.
const PUSH_SPACING_PER_EVENT: Duration = Duration::from_millis(2);
const MAX_PUSH_SPACING: Duration = Duration::from_millis(300);
const SENT_EVIDENCE_CAPACITY: usize = 4096;
/// A watch entry costs one read, and this many more if the archive has later events. Their number
/// must not count, since any hub can publish false ones.
const READS_PER_OUTDATED_ENTRY: usize = 8;

pub(super) struct Watchers {
    /// Pairs of an agent's prefix and a link.
    watches: BTreeSet<(u64, LinkId)>,
    links: HashMap<LinkId, Watcher>,
    watch_counts: HashMap<InvitationId, usize>,
    links_watching_all: HashSet<LinkId>,
    queued_events: HashMap<LinkId, Vec<KeyEvent>>,
    /// The rotations that have arrived since the last flush, watched or not.
    new_event_count: u32,
    has_new_pushes: bool,
    last_push_at: Instant,
    next_push_at: Option<Instant>,
    /// The latest tag of each link that is not confirmed yet.
    unconfirmed_tags: HashMap<LinkId, u64>,
    sent_evidence: Cache<(LinkId, AgentId), ()>,
}

struct Watcher {
    invitation: InvitationId,
    agent_prefixes: Vec<u64>,
}

impl Broadcast {
    /// Sends what revokes `sender_tip`, if anything. Call it before sending, on the same `link`,
    /// anything that makes the node rely on that tip. Usually it costs two lookups in memory.
    pub fn push_later_events(
        &mut self,
        context: &mut Context,
        link: LinkId,
        sender: AgentId,
        sender_tip: Tip,
    ) {
        self.push_stored_evidence(context, link, sender);
        if self.archive.may_revoke(sender, sender_tip) {
            let events = self.archive.get_later_events(&context.io.store, sender, sender_tip);
            context.io.send_early(link, BroadcastFrame::LaterEvents(events));
        }
    }

    pub(super) fn handle_watch(
        &mut self,
        context: &mut Context,
        link: LinkId,
        entries: &[WatchEntry],
        tag: Option<u64>,
    ) {
        let Some(invitation) = context.links.get_invitation(link) else { return };
        for &WatchEntry { agent, tip } in entries {
            self.watchers.add_watch(link, invitation, agent);
            let evidence_bytes = self.push_stored_evidence(context, link, agent);
            let events = self.archive.get_later_events(&context.io.store, agent, tip);
            let read_count = 1
                + READS_PER_OUTDATED_ENTRY * usize::from(!events.is_empty())
                + evidence_bytes / EVIDENCE_BYTES_PER_READ;
            if !context.charge_reads(link, read_count) {
                return;
            }
            if !events.is_empty() {
                self.watchers.queued_events.entry(link).or_default().extend(events);
                self.watchers.has_new_pushes = true;
            }
        }
        self.watchers.unconfirmed_tags.extend(tag.map(|tag| (link, tag)));
    }

    /// Returns the size of the evidence that it sent.
    fn push_stored_evidence(
        &mut self,
        context: &mut Context,
        link: LinkId,
        agent: AgentId,
    ) -> usize {
        if self.archive.contains(BulletinId::for_evidence(agent))
            && self.watchers.sent_evidence.get(&(link, agent)).is_none()
            && let Some(evidence) = self.archive.get_evidence(&context.io.store, agent)
        {
            self.watchers.send_evidence(context, link, &evidence);
            return codec::compute_encoded_size(&evidence);
        }
        0
    }
}

impl Watchers {
    pub fn len(&self) -> usize {
        self.watches.len()
    }

    pub fn queue_events(&mut self, events: &[KeyEvent]) {
        self.new_event_count += events.len() as u32;
        for event in events {
            for link in self.list_links(event.agent()) {
                self.queued_events.entry(link).or_default().push(event.clone());
                self.has_new_pushes = true;
            }
        }
    }

    pub fn push_evidence(&mut self, context: &mut Context, evidence: &Evidence) {
        for link in self.list_links(evidence.agent()) {
            self.send_evidence(context, link, evidence);
        }
    }

    /// Returns reported `evidence` to its node once this step's writes are durable.
    pub fn confirm_evidence(&mut self, context: &mut Context, link: LinkId, evidence: Evidence) {
        self.sent_evidence.insert((link, evidence.agent()), ());
        context.io.send(link, BroadcastFrame::Evidence(evidence));
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.links_watching_all.swap_remove(&link);
        self.unconfirmed_tags.swap_remove(&link);
        let Some(watcher) = self.links.swap_remove(&link) else { return };
        self.watch_counts[&watcher.invitation] -= watcher.agent_prefixes.len();
        for prefix in watcher.agent_prefixes {
            self.watches.remove(&(prefix, link));
        }
    }

    /// Confirmations follow the events, and wait until the hub `is_synchronized`.
    pub fn flush(&mut self, context: &mut Context, is_synchronized: bool) {
        let now = context.io.now.monotonic;
        let spacing =
            PUSH_SPACING_PER_EVENT * std::mem::take(&mut self.new_event_count).saturating_sub(1);
        if std::mem::take(&mut self.has_new_pushes) {
            let due_at = self.last_push_at + spacing.min(MAX_PUSH_SPACING);
            self.next_push_at = Some(self.next_push_at.map_or(due_at, |time| time.min(due_at)));
        }
        if self.next_push_at.take_if(|time| *time <= now).is_some() {
            self.last_push_at = now;
            for (link, events) in self.queued_events.drain(..) {
                send_events(context, link, events);
            }
        }
        if is_synchronized {
            for (link, tag) in self.unconfirmed_tags.drain(..) {
                send_events(
                    context,
                    link,
                    self.queued_events.swap_remove(&link).unwrap_or_default(),
                );
                context.io.send_early(link, BroadcastFrame::Watched { tag });
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.next_push_at
    }

    fn add_watch(&mut self, link: LinkId, invitation: InvitationId, agent: AgentId) {
        let watcher = Watcher { invitation, agent_prefixes: Vec::new() };
        let prefixes = &mut self.links.entry(link).or_insert(watcher).agent_prefixes;
        let watch_count = self.watch_counts.entry(invitation).or_default();
        if self.watches.len() >= MAX_WATCH_COUNT
            || *watch_count >= MAX_WATCH_COUNT_PER_INVITATION
            || prefixes.len() >= MAX_WATCH_COUNT_PER_LINK
        {
            self.links_watching_all.insert(link);
        } else if self.watches.insert((get_agent_prefix(agent), link)) {
            prefixes.push(get_agent_prefix(agent));
            *watch_count += 1;
        }
    }

    fn list_links(&self, agent: AgentId) -> Vec<LinkId> {
        let prefix = get_agent_prefix(agent);
        (self.watches.range((prefix, LinkId(0))..=(prefix, LinkId(u64::MAX))))
            .map(|(_, link)| link)
            .filter(|link| !self.links_watching_all.contains(*link))
            .chain(&self.links_watching_all)
            .copied()
            .collect()
    }

    fn send_evidence(&mut self, context: &mut Context, link: LinkId, evidence: &Evidence) {
        if self.sent_evidence.get(&(link, evidence.agent())).is_none() {
            self.sent_evidence.insert((link, evidence.agent()), ());
            context.io.send_early(link, BroadcastFrame::Evidence(evidence.clone()));
        }
    }
}

fn send_events(context: &mut Context, link: LinkId, mut events: Vec<KeyEvent>) {
    events.sort_by_key(|event| (event.agent(), event.sequence_number()));
    let mut agents = events.chunk_by(|left, right| left.agent() == right.agent()).peekable();
    let mut batch = Vec::new();
    while let Some(agent_events) = agents.next() {
        batch.extend_from_slice(agent_events);
        if batch.len() >= TARGET_PUSH_EVENT_COUNT || agents.peek().is_none() {
            context.io.send_early(link, BroadcastFrame::LaterEvents(std::mem::take(&mut batch)));
        }
    }
}

impl Default for Watchers {
    fn default() -> Self {
        Self {
            watches: BTreeSet::new(),
            links: HashMap::default(),
            watch_counts: HashMap::default(),
            links_watching_all: HashSet::default(),
            queued_events: HashMap::default(),
            new_event_count: 0,
            has_new_pushes: false,
            last_push_at: Instant::default(),
            next_push_at: None,
            unconfirmed_tags: HashMap::default(),
            sent_evidence: Cache::new(SENT_EVIDENCE_CAPACITY),
        }
    }
}
