//! Sends an owned channel's entries to each member that has joined, within a window of its own.
//!
//! The log is the only queue, so an absent member costs one row.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use zoweave_client::types::ChannelHistory;
use zoweave_protocol::channel::{ChannelFrame, OwnerFrame, Position};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::{AgentId, EnvelopeHeader, HubId, Instant, codec};
use zoweave_runtime::scheduling::Backoff;
use zoweave_runtime::{Store, Table};

use super::log::Log;
use super::membership::{Admission, RuleChanges};
use super::owner::Owner;
use super::{ENVELOPE_OVERHEAD_BYTES, MAX_FRAME_ENTRIES, Runtime, Task};
use crate::table_ids;

/// The most unacknowledged bytes of one member, apart from one frame.
pub const WINDOW_BYTES: usize = 2 << 20;
const PROBE_DELAYS: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(30);
/// These probes take 15 minutes, in which a running member would have sent three requests.
const MAX_PROBE_COUNT: u32 = 33;
/// Bounds the rows that strangers with forged chains can cause.
const MAX_COUNT_WITH_UNVERIFIED: usize = 256;

/// By log number and member, so that a restarted owner can probe its members at once.
const SUBSCRIBERS: Table<(u64, AgentId), Option<HubId>> =
    Table::new(table_ids::CHANNEL_SUBSCRIBERS);

pub struct Subscribers {
    by_agent: HashMap<AgentId, Subscriber>,
    /// Members that have the same entries get the same frame.
    last_frame: Option<EncodedFrame>,
}

struct EncodedFrame {
    /// `after_index`, the index after which the member may read, and the confirmed index.
    indexes: (u64, u64, u64),
    last_index: u64,
    bytes: Bytes,
}

#[derive(Default)]
struct Subscriber {
    hub: Option<HubId>,
    chain: Option<DelegationChain>,
    /// `None` until this process has got a `Sync`.
    sent_index: Option<u64>,
    /// The last index and the size of each unacknowledged frame.
    unacknowledged: VecDeque<(u64, usize)>,
    unacknowledged_bytes: usize,
    awaits_answer: bool,
    /// The probes since the last `Sync`.
    probes: Backoff,
    probe_at: Option<Instant>,
    /// The last probe has not left yet.
    needs_probe: bool,
}

impl Subscribers {
    pub fn load(store: &Store, log_number: u64) -> Self {
        let rows = store.scan_prefix(&SUBSCRIBERS, &log_number, usize::MAX).into_iter();
        let by_agent = rows.map(|((_, agent), hub)| (agent, Subscriber::new(hub))).collect();
        Self { by_agent, last_frame: None }
    }

    /// Whether an agent whose chain is still being checked may have a row.
    pub fn may_add_unverified(&self, agent: AgentId) -> bool {
        self.by_agent.len() < MAX_COUNT_WITH_UNVERIFIED || self.by_agent.contains_key(&agent)
    }

    /// Schedules the members that answer. The others have a timer.
    pub fn schedule_all(&mut self, runtime: &mut Runtime, log: &Log) {
        self.last_frame = None;
        for (&agent, subscriber) in &self.by_agent {
            if subscriber.probes.failure_count() == 0 {
                runtime.scheduler.push_task(Task::Subscriber(log.key.clone(), agent));
            }
        }
    }

    /// Probes the added members, since one may have been refused before.
    pub fn invite_members(&mut self, runtime: &mut Runtime, log: &Log, changes: &RuleChanges) {
        for (agent, hub) in changes.iter_members().filter(|(agent, _)| *agent != log.key.owner) {
            let subscriber = self.insert(runtime.services.store_mut(), log, (agent, hub));
            *subscriber = Subscriber::new(subscriber.hub);
            runtime.scheduler.push_task(Task::Subscriber(log.key.clone(), agent));
        }
    }

    pub fn handle_sync(
        &mut self,
        runtime: &mut Runtime,
        log: &Log,
        header: &EnvelopeHeader,
        (last_index, is_request, chain): (u64, bool, Option<DelegationChain>),
    ) {
        let (now, member) = (runtime.services.now().monotonic, header.sender);
        let store = runtime.services.store_mut();
        let subscriber = self.insert(store, log, (member, Some(header.sender_hub)));
        if is_request || subscriber.sent_index.is_none() {
            let sent_index = Some(last_index);
            let hub = subscriber.hub;
            *subscriber = Subscriber { hub, sent_index, awaits_answer: true, ..Default::default() };
        }
        while let Some((_, byte_count)) =
            subscriber.unacknowledged.pop_front_if(|(index, _)| *index <= last_index)
        {
            subscriber.unacknowledged_bytes -= byte_count;
        }
        subscriber.chain = chain;
        subscriber.probes.reset();
        subscriber.needs_probe = false;
        subscriber.probe_at =
            (!subscriber.unacknowledged.is_empty()).then(|| now + *PROBE_DELAYS.start());
        runtime.scheduler.push_task(Task::Subscriber(log.key.clone(), member));
    }

    pub fn remove(&mut self, runtime: &mut Runtime, log: &Log, member: AgentId) {
        if self.by_agent.swap_remove(&member).is_some() {
            runtime.services.store_mut().delete(&SUBSCRIBERS, &(log.row.number, member));
        }
    }

    pub fn remove_all(&mut self, store: &mut Store, log: &Log) {
        for (member, _) in self.by_agent.drain(..) {
            store.delete(&SUBSCRIBERS, &(log.row.number, member));
        }
    }

    fn insert(
        &mut self,
        store: &mut Store,
        log: &Log,
        (agent, hub): (AgentId, Option<HubId>),
    ) -> &mut Subscriber {
        self.by_agent.entry(agent).or_insert_with(|| {
            store.put(&SUBSCRIBERS, &(log.row.number, agent), &hub);
            Subscriber::new(hub)
        })
    }
}

impl Subscriber {
    fn new(hub: Option<HubId>) -> Self {
        Self { hub, probe_at: Some(Instant::default()), ..Self::default() }
    }
}

impl Owner {
    /// Sends `member` one frame, if any is due.
    pub fn serve_subscriber(&mut self, runtime: &mut Runtime, log: &Log, member: AgentId) {
        let (task, now) =
            (Task::Subscriber(log.key.clone(), member), runtime.services.now().monotonic);
        let is_suspended = self.is_suspended(runtime, log) && !log.row.is_deleted;
        let is_serving = !is_suspended && (self.is_serving(log) || log.row.is_deleted);
        let Some(subscriber) = self.subscribers.by_agent.get_mut(&member) else { return };
        let (route, name) = ((log.key.owner, member, subscriber.hub), log.key.name.clone());
        let encode_frame =
            |frame| Bytes::from(codec::encode(&ChannelFrame::ToMember { name, frame }));
        if !runtime.services.is_active(log.key.owner) {
            return runtime.wait_for_attach(log.key.owner, task);
        }
        // A probe counts even if it cannot leave, so that no lookup is repeated without end.
        if subscriber.probe_at.is_some_and(|time| time <= now) {
            if subscriber.probes.failure_count() >= MAX_PROBE_COUNT {
                return self.subscribers.remove(runtime, log, member);
            }
            subscriber.probe_at = Some(now + subscriber.probes.record_failure(PROBE_DELAYS));
            subscriber.needs_probe = true;
        }
        if subscriber.needs_probe {
            // A member that lacks `after_index` sends a request, and any other an acknowledgement.
            let probe = OwnerFrame::Entries {
                after_index: subscriber.sent_index.unwrap_or(u64::MAX),
                last: Position::START,
                has_more: false,
                retention_ms: log.row.retention_ms,
                entries: Vec::new(),
            };
            subscriber.needs_probe = !runtime.send_or_wait(route, encode_frame(probe), Some(&task));
        } else if let Some(sent_index) = subscriber.sent_index
            && is_serving
            && subscriber.probes.failure_count() == 0
        {
            let candidate = (member, subscriber.chain.as_ref());
            let after_index =
                match self.membership.check_admission(runtime.services, log.key.owner, candidate) {
                    Admission::Member { after_index } => after_index,
                    Admission::Pending => {
                        subscriber.probe_at.get_or_insert(now + *PROBE_DELAYS.start());
                        return runtime.wait_for_agent(member, task);
                    }
                    Admission::Refused => {
                        if runtime.send_or_wait(
                            route,
                            encode_frame(OwnerFrame::Refused),
                            Some(&task),
                        ) {
                            self.subscribers.remove(runtime, log, member);
                        }
                        return;
                    }
                };
            if subscriber.unacknowledged_bytes < WINDOW_BYTES
                && (subscriber.awaits_answer || sent_index < log.row.confirmed.index)
            {
                let history = self.settings.map(|settings| settings.history);
                let after_index =
                    if history == Some(ChannelHistory::All) { 0 } else { after_index };
                let indexes = (sent_index, after_index.max(sent_index), log.row.confirmed.index);
                let last_frame = &mut self.subscribers.last_frame;
                last_frame.take_if(|frame| frame.indexes != indexes);
                let frame = last_frame.get_or_insert_with(|| {
                    let store = runtime.services.store();
                    let (frame, last_index) = build_frame(store, log, indexes, log.row.confirmed);
                    EncodedFrame { indexes, last_index, bytes: encode_frame(frame) }
                });
                if !runtime.send_or_wait(route, frame.bytes.clone(), Some(&task)) {
                    subscriber.probe_at.get_or_insert(now + *PROBE_DELAYS.start());
                    return;
                }
                subscriber.awaits_answer = false;
                if frame.last_index > sent_index {
                    let byte_count = frame.bytes.len() + ENVELOPE_OVERHEAD_BYTES;
                    subscriber.sent_index = Some(frame.last_index);
                    subscriber.unacknowledged.push_back((frame.last_index, byte_count));
                    subscriber.unacknowledged_bytes += byte_count;
                    subscriber.probe_at.get_or_insert(now + *PROBE_DELAYS.start());
                }
                if frame.last_index < log.row.confirmed.index {
                    runtime.scheduler.push_task(task.clone());
                }
            }
        }
        if let Some(time) = subscriber.probe_at {
            runtime.scheduler.timers.set_if_earlier(task, time);
        }
    }
}

/// Returns the frame for a member that has `after_index`, and the last index that it covers.
fn build_frame(
    store: &Store,
    log: &Log,
    (after_index, skipped_index, _): (u64, u64, u64),
    confirmed: Position,
) -> (OwnerFrame, u64) {
    let range = (skipped_index, confirmed.index);
    let stored = log.read_entries(store, range, MAX_FRAME_ENTRIES, TARGET_BATCH_BYTES);
    let last = (stored.last())
        .map_or(confirmed, |last| Position { index: last.entry.index, digest: last.digest });
    let entries = stored.into_iter().map(|stored| stored.entry).collect();
    let (has_more, retention_ms) = (last.index < confirmed.index, log.row.retention_ms);
    (OwnerFrame::Entries { after_index, last, has_more, retention_ms, entries }, last.index)
}
