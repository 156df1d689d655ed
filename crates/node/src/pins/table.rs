//! The stored pins, peers' logs and evidence, with a bounded cache of the pins in use.

use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::key_log::{Merge, merge_events};
use zoweave_protocol::{
    AgentId, Evidence, HubId, Instant, KeyEvent, KeyState, Settings, Timestamp, Tip,
};
use zoweave_runtime::store::{Account, AccountKind, AdmissionError, Migration, ReservePurpose};
use zoweave_runtime::token_bucket::{Rate, TokenBucket};
use zoweave_runtime::{Io, Store, Table, Timers};

use super::sender::SenderRejection;
use crate::{Reply, table_ids};

/// A cached pin takes about 400 bytes, and a sender's notice 600 more, so a full cache takes up to 32 MiB.
const PIN_CACHE_CAPACITY: usize = 32_768;
/// The encoded size of an event with both attachments.
const EVENT_BYTES: u64 = 512;
/// The bytes of events that may use the disk's reserve: 16,384 events at once, and about one a minute.
const RESERVE_RATE: Rate = Rate { tokens_per_second: 8, burst_tokens: 8 << 20 };
/// Freed disk space causes no input, so the node polls for it.
const ADMISSION_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The most pins per interval, since the hub closes a link that causes too many reads.
const MAX_ADMISSION_CHECK_COUNT: usize = 256;
const MILLISECONDS_PER_DAY: u64 = 86_400_000;

const PINS: Table<AgentId, Pin> = Table::new(table_ids::PINS);
const PINS_BY_RECENCY: Table<RecencyKey, Tip> = Table::new(table_ids::PINS_BY_RECENCY);
const PEER_EVENTS: Table<(AgentId, u32), KeyEvent> = Table::new(table_ids::PEER_EVENTS);
const EVIDENCE: Table<AgentId, Evidence> = Table::new(table_ids::PEER_EVIDENCE);
/// The sequence number of each fork, so that listing evidence does not read it.
const FORKS: Table<AgentId, u32> = Table::new(table_ids::PEER_FORKS);

pub const CHARGE_PINS: Migration = Migration {
    format_version: 2,
    name: "charge_pins",
    run_batch: |batch| {
        const OLD_PINS: Table<AgentId, (KeyState, Option<NoticeHistory>, i64)> =
            Table::new(table_ids::PINS);
        batch.rewrite_rows(&OLD_PINS, |store, agent, (state, notices, recency)| {
            let account_hub = state.home_hub;
            charge_events(store, account_hub, state.tip.sequence_number as usize + 1);
            store.put(
                &PINS,
                &agent,
                &Pin { state, notices, recency, account_hub, known_notice: None },
            );
        })
    },
};

/// The negated day of a pin's last update in run time, so that recent pins come first, and its agent.
pub(super) type RecencyKey = (i64, AgentId);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Pin {
    pub state: KeyState,
    /// The valid notices for the latest tip that had one.
    pub notices: Option<NoticeHistory>,
    /// The first element of the pin's [`RecencyKey`]. A pin in use gets a new notice, and so an
    /// update, at least once per `notice_ttl`.
    recency: i64,
    /// The hub that vouched for the agent first. An agent can name any later home hub at will.
    pub account_hub: HubId,
    /// Recognizes the notice that the peer's envelopes carry. It is cleared when the tip changes.
    #[serde(skip)]
    pub known_notice: Option<KnownNotice>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct NoticeHistory {
    pub sequence_number: u32,
    pub first_issued_at: Timestamp,
    pub last_issued_at: Timestamp,
}

/// A notice whose signatures were verified.
#[derive(Debug, Clone)]
pub(super) struct KnownNotice {
    pub encoded: Box<[u8]>,
    pub issued_at: Timestamp,
    /// The version in force at the verification. A later one may invalidate the notice.
    pub federation_version: u32,
}

/// Whether an update gave a pin a new position in the recency index.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum IndexChange {
    Moved,
    Unchanged,
}

pub(super) struct PinTable {
    /// `None` records that an agent has no pin.
    cache: Cache<AgentId, Option<Pin>>,
    duplicitous_agents: HashSet<AgentId>,
    /// The pins whose verified next event was refused. Their keys are revoked.
    incomplete_pins: HashMap<AgentId, IncompletePin>,
    /// The incomplete pins whose events were not requested since their last refusal.
    admission_checks: Timers<AgentId>,
    /// The earliest time of the next batch of those checks.
    next_check_time: Instant,
    reserve_budget: TokenBucket,
}

struct IncompletePin {
    error: AdmissionError,
    may_use_reserve: bool,
}

impl IncompletePin {
    fn can_use_reserve(&self, store: &Store, byte_count: u64) -> bool {
        self.may_use_reserve && store.can_use_reserve(ReservePurpose::Completion, byte_count)
    }
}

impl PinTable {
    pub fn load(store: &Store) -> Self {
        let forks = store.scan(&FORKS, .., usize::MAX);
        let duplicitous_agents = forks.into_iter().map(|(agent, _)| agent).collect();
        Self {
            cache: Cache::new(PIN_CACHE_CAPACITY),
            duplicitous_agents,
            incomplete_pins: HashMap::default(),
            admission_checks: Timers::new(),
            next_check_time: Instant(0),
            reserve_budget: TokenBucket::default(),
        }
    }

    pub fn get_pin(&mut self, store: &Store, agent: AgentId) -> Option<&Pin> {
        if self.cache.get(&agent).is_none() {
            self.cache.insert(agent, store.get(&PINS, &agent));
        }
        self.cache.get(&agent)?.as_ref()
    }

    pub fn get_tip(&mut self, store: &Store, agent: AgentId) -> Option<Tip> {
        self.get_pin(store, agent).map(|pin| pin.state.tip)
    }

    pub fn compute_merge(&mut self, store: &Store, agent: AgentId, events: &[KeyEvent]) -> Merge {
        let state = self.get_pin(store, agent).map(|pin| &pin.state);
        merge_events(agent, state, events, |number| get_event(store, agent, number))
    }

    /// Checks that the pin's account, or else that of `hub`, can take `event_count` verified events.
    /// A refusal makes the pin unusable until it advances.
    pub fn admit_events(
        &mut self,
        Io { store, now, .. }: &Io<Reply>,
        (agent, hub): (AgentId, HubId),
        event_count: usize,
    ) -> Result<(), AdmissionError> {
        let account_hub = self.get_pin(store, agent).map(|pin| pin.account_hub);
        let account = build_account(account_hub.unwrap_or(hub));
        let byte_count = event_count as u64 * EVENT_BYTES;
        let result = store.check_admission(&account, byte_count);
        if let (Some(_), Err(error)) = (account_hub, result) {
            let pin = self
                .incomplete_pins
                .entry(agent)
                .or_insert(IncompletePin { error, may_use_reserve: false });
            if pin.can_use_reserve(store, byte_count)
                && self.reserve_budget.try_take(RESERVE_RATE, now.monotonic, byte_count)
            {
                return Ok(());
            }
            self.admission_checks.set_if_earlier(agent, now.monotonic + ADMISSION_CHECK_INTERVAL);
        }
        result
    }

    /// Returns incomplete pins whose next event now fits, each once per refusal.
    pub fn take_admissible_pins(&mut self, io: &Io<Reply>) -> Vec<(AgentId, Tip)> {
        let (store, now, mut pins) = (&io.store, io.now.monotonic, Vec::new());
        if self.next_timeout().is_none_or(|time| now < time) {
            return pins;
        }
        self.next_check_time = now + ADMISSION_CHECK_INTERVAL;
        for _ in 0..MAX_ADMISSION_CHECK_COUNT {
            let Some(agent) = self.admission_checks.pop_due(now) else { break };
            let Some(incomplete_pin) = self.incomplete_pins.get(&agent) else { continue };
            let uses_reserve = incomplete_pin.can_use_reserve(store, EVENT_BYTES)
                && self.reserve_budget.has_tokens(RESERVE_RATE, now);
            let Some(pin) = self.get_pin(store, agent) else { continue };
            if uses_reserve
                || store.check_admission(&build_account(pin.account_hub), EVENT_BYTES).is_ok()
            {
                pins.push((agent, pin.state.tip));
            } else {
                self.admission_checks.set(agent, self.next_check_time);
            }
        }
        pins
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.admission_checks.next().map(|time| time.max(self.next_check_time))
    }

    pub fn permit_reserve(&mut self, agent: AgentId) {
        self.incomplete_pins.entry(agent).and_modify(|pin| pin.may_use_reserve = true);
    }

    pub fn check_complete(&self, agent: AgentId) -> Result<(), SenderRejection> {
        self.incomplete_pins.get(&agent).map_or(Ok(()), |pin| Err(pin.error.into()))
    }

    pub fn update_pin(
        &mut self,
        io: &mut Io<Reply>,
        state: KeyState,
        modify: impl FnOnce(&mut Pin),
    ) -> IndexChange {
        let (agent, tip, recency) = (state.agent, state.tip, compute_recency(io.clock.run_time()));
        let old_pin = self.get_pin(&io.store, agent);
        let old_entry = old_pin.map(|pin| (pin.recency, pin.state.tip));
        let notices = old_pin.and_then(|pin| pin.notices);
        let account_hub = old_pin.map_or(state.home_hub, |pin| pin.account_hub);
        if old_entry.is_some_and(|(_, old_tip)| old_tip != tip) {
            self.incomplete_pins.swap_remove(&agent);
        }
        let mut pin = Pin { state, notices, recency, account_hub, known_notice: None };
        modify(&mut pin);
        io.store.put(&PINS, &agent, &pin);
        self.cache.insert(agent, Some(pin));
        if old_entry != Some((recency, tip)) {
            io.store.put(&PINS_BY_RECENCY, &(recency, agent), &tip);
        }
        match old_entry {
            Some((old_recency, _)) if old_recency == recency => return IndexChange::Unchanged,
            Some((old_recency, _)) => io.store.delete(&PINS_BY_RECENCY, &(old_recency, agent)),
            None => {}
        }
        IndexChange::Moved
    }

    pub fn delete_pin(&mut self, store: &mut Store, agent: AgentId) {
        let Some(pin) = store.get(&PINS, &agent) else { return };
        for sequence_number in 0..=pin.state.tip.sequence_number {
            store.delete(&PEER_EVENTS, &(agent, sequence_number));
            store.release_account(&build_account(pin.account_hub), EVENT_BYTES);
        }
        store.delete(&PINS_BY_RECENCY, &pin.recency_key());
        store.delete(&PINS, &agent);
        self.cache.remove(&agent);
    }

    /// The pins stay in the store. By their next use, their [`KnownNotice`] has been replaced.
    pub fn evict_unused_pins(&mut self, now: Instant, settings: &Settings) {
        self.cache.evict_unused(now, settings.notice_refresh_interval());
    }

    pub fn is_duplicitous(&self, agent: AgentId) -> bool {
        self.duplicitous_agents.contains(&agent)
    }

    pub fn list_duplicitous_agents(&self) -> impl Iterator<Item = AgentId> {
        self.duplicitous_agents.iter().copied()
    }

    /// Returns false, and stores nothing, if there is evidence against the agent already.
    pub fn insert_evidence(&mut self, store: &mut Store, evidence: &Evidence) -> bool {
        let is_new = self.duplicitous_agents.insert(evidence.agent());
        if is_new {
            store.put(&EVIDENCE, &evidence.agent(), evidence);
            store.put(&FORKS, &evidence.agent(), &evidence.sequence_number());
        }
        is_new
    }
}

impl Pin {
    pub fn recency_key(&self) -> RecencyKey {
        (self.recency, self.state.agent)
    }

    /// Records a valid notice for the pinned tip. Times beyond `max_time` came from a wrong clock.
    pub fn record_notice(&mut self, issued_at: Timestamp, max_time: Timestamp) {
        let sequence_number = self.state.tip.sequence_number;
        let history = (self.notices)
            .filter(|old| old.sequence_number == sequence_number && old.last_issued_at <= max_time);
        self.notices = Some(NoticeHistory {
            sequence_number,
            first_issued_at: history.map_or(issued_at, |old| old.first_issued_at.min(issued_at)),
            last_issued_at: history.map_or(issued_at, |old| old.last_issued_at.max(issued_at)),
        });
    }

    /// Returns when the latest valid notice for the pinned tip was issued.
    pub fn get_notice_time(&self) -> Option<Timestamp> {
        let history = self.notices?;
        (history.sequence_number == self.state.tip.sequence_number)
            .then_some(history.last_issued_at)
    }
}

/// Lists pins from the most recently updated on.
pub(super) fn list_pins(
    store: &Store,
    start: Bound<RecencyKey>,
    limit: usize,
) -> Vec<(RecencyKey, Tip)> {
    store.scan(&PINS_BY_RECENCY, (start, Bound::Unbounded), limit)
}

pub(super) fn get_event(store: &Store, agent: AgentId, sequence_number: u32) -> Option<KeyEvent> {
    store.get(&PEER_EVENTS, &(agent, sequence_number))
}

pub(super) fn put_events<'a>(store: &mut Store, events: impl Iterator<Item = &'a KeyEvent>) {
    for event in events {
        store.put(&PEER_EVENTS, &(event.agent(), event.sequence_number()), event);
    }
}

pub(super) fn read_log(store: &Store, agent: AgentId) -> Vec<KeyEvent> {
    let rows = store.scan_prefix(&PEER_EVENTS, &agent, usize::MAX);
    rows.into_iter().map(|(_, event)| event).collect()
}

pub(super) fn get_evidence(store: &Store, agent: AgentId) -> Option<Evidence> {
    store.get(&EVIDENCE, &agent)
}

/// Lists duplicitous agents with the sequence numbers of their forks.
pub(super) fn list_forks(
    store: &Store,
    start: Bound<AgentId>,
    limit: usize,
) -> Vec<(AgentId, u32)> {
    store.scan(&FORKS, (start, Bound::Unbounded), limit)
}

pub(super) fn charge_events(store: &mut Store, hub: HubId, event_count: usize) {
    let account = build_account(hub);
    (0..event_count).for_each(|_| store.charge_account(&account, EVENT_BYTES));
}

fn build_account(hub: HubId) -> Account {
    Account::root().child(AccountKind("pins"), &()).child(AccountKind("peer hub"), &hub)
}

fn compute_recency(time: Timestamp) -> i64 {
    -(time.0 / MILLISECONDS_PER_DAY).cast_signed()
}
