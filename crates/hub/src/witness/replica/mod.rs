//! This hub's copy of one group's replicated state.
//!
//! The state is a join-semilattice: logs only grow, and every other value merges by maximum. Entries
//! and logs stay in the store. When idle, memory holds only the bucket fingerprints, so neither the
//! start time nor the memory of a hub grows with the number of agents that it cosigns for.

mod buckets;
mod cache;
mod counters;
mod merge;
mod migrations;
mod notices;
mod records;
mod registrations;
mod shares;
mod updates;

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zoweave_protocol::acting::{ActingAttachment, ActingVerifier};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::key_log::{KeyEvent, KeyState};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::record_proof::{RecordProof, RecordVerifier};
use zoweave_protocol::wire::group::{GroupCounters, GroupView, SignedCounters};
use zoweave_protocol::{
    AgentId, AgentRecord, Attachment, Group, HubId, SigningKey, Timestamp, Tip, View, parallel,
};
use zoweave_runtime::store::{Account, AccountKind};
use zoweave_runtime::{Store, Table};

use self::buckets::BucketIndex;
use self::cache::EntryCache;
pub(super) use self::merge::IncomingLog;
pub use self::migrations::{
    ENTRY_MIGRATION, GROUP_COUNTER_MIGRATION, GROUP_MIGRATION, SIGNED_COUNTER_MIGRATION,
};
pub(super) use self::notices::NoticeKey;
pub use self::registrations::{
    REGISTRATION_DIGEST_MIGRATION, REGISTRATION_MIGRATION, has_stored_registration,
    read_registrations,
};
pub(super) use self::updates::UpdateBatch;
use crate::Quotas;
use crate::event::LogSource;
use crate::{Context, table_ids};

/// A short local name for a group, which prefixes the keys of its rows.
type GroupNumber = u16;

const GROUPS: Table<HubId, GroupRow> = Table::new(table_ids::GROUPS);
const ENTRIES: Table<(GroupNumber, AgentId), AgentEntry> = Table::new(table_ids::AGENT_ENTRIES);
const EVENTS: Table<(GroupNumber, AgentId, u32), KeyEvent> = Table::new(table_ids::KEY_EVENTS);
/// The agents that a group of this hub holds although their inception names another home hub.
const MOVED_AGENTS: Table<AgentId, ()> = Table::new(table_ids::MOVED_AGENTS);

/// A scan reads a block of every run and sorts the unsorted rows, so a few point reads are cheaper.
const MAX_POINT_READ_COUNT: usize = 4;

/// What a group stores about an agent besides its events.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentEntry {
    pub key_state: KeyState,
    pub record: AgentRecord,
    /// Whether the hub holds evidence. The entry and its log then never change again.
    pub is_duplicitous: bool,
    /// The `cold_start_number` under which the agent last logged in.
    pub(super) login_marker: u64,
    /// Covers `record` and `login_marker`. The home hub stores none, since it can sign again.
    record_proof: Option<Arc<RecordProof>>,
    /// How many leading events this hub has given its KERI receipt. It is not replicated.
    receipt_count: u32,
    /// Present while it is later than the attachment of `record`.
    pub(super) acting_attachment: Option<Arc<ActingAttachment>>,
}

pub(super) struct Replica {
    pub group: Group,
    /// The member refuses the rounds of lower views.
    pub promised_number: u64,
    /// The proposer of that number.
    pub leader: Option<HubId>,
    /// The latest view that is installed, or that a majority has promised to this process.
    pub view: Option<GroupView>,
    pub acting_verifier: ActingVerifier,
    account: Account,
    /// The earliest `issued_at` of the stored notices, if it is known.
    oldest_notice_time: Option<Timestamp>,
    /// Present while the notices from before this time are being deleted.
    obsolete_notice_time: Option<Timestamp>,
    row: GroupRow,
    signed_counters: Vec<SignedCounters>,
    /// Present in the hub's own group.
    home_key: Option<SigningKey>,
    record_verifier: RecordVerifier,
    buckets: BucketIndex,
    cache: EntryCache,
    log_changes: LogChanges,
    recovered_event_count: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct GroupRow {
    number: GroupNumber,
    counters: GroupCounters,
    resident_count: u64,
}

/// The logs that got new events or attachments, or turned out to be duplicitous.
pub(super) type LogChanges = HashMap<AgentId, LogChange>;

#[derive(Clone, Copy)]
pub(super) struct LogChange {
    pub first_sequence_number: u32,
    pub source: LogSource,
}

/// Whether more than one group of this hub may hold `agent`.
pub(super) fn has_moved(store: &Store, agent: AgentId) -> bool {
    store.contains(&MOVED_AGENTS, &agent)
}

fn build_account(home: HubId) -> Account {
    Account::root().child(AccountKind("witness"), &()).child(AccountKind("group"), &home)
}

/// Returns the tip and `limit` events, from `first` on, of a log in a group that no longer exists.
pub fn read_retained_log(
    store: &Store,
    (home, agent): (HubId, AgentId),
    first: u32,
    limit: usize,
) -> Option<(Tip, Vec<KeyEvent>)> {
    let group = store.get(&GROUPS, &home)?.number;
    let tip = store.get(&ENTRIES, &(group, agent))?.key_state.tip;
    let numbers = (first..=tip.sequence_number).take(limit);
    Some((tip, numbers.map_while(|number| store.get(&EVENTS, &(group, agent, number))).collect()))
}

impl Replica {
    pub fn load(context: &mut Context, group: Group) -> Self {
        let store = &mut context.io.store;
        let row = store.get(&GROUPS, &group.home).unwrap_or_else(|| {
            let rows = store.scan(&GROUPS, .., GroupNumber::MAX.into());
            let number = rows.iter().map(|(_, row)| row.number + 1).max().unwrap_or(0);
            let row = GroupRow { number, counters: GroupCounters::default(), resident_count: 0 };
            store.put(&GROUPS, &group.home, &row);
            row
        });
        let mut replica = Self {
            promised_number: 0,
            leader: None,
            view: None,
            oldest_notice_time: None,
            obsolete_notice_time: None,
            acting_verifier: ActingVerifier::new(group.home),
            account: build_account(group.home),
            signed_counters: Vec::new(),
            home_key: (group.home == context.hub_id).then(|| context.config.key.clone()),
            record_verifier: RecordVerifier::new(group.home),
            buckets: BucketIndex::load(store, row.number),
            cache: EntryCache::default(),
            log_changes: LogChanges::default(),
            recovered_event_count: 0,
            group,
            row,
        };
        replica.load_signed_counters(store);
        replica
    }

    /// How many agents have their home in the group, and are neither retired nor duplicitous.
    pub fn resident_count(&self) -> u64 {
        self.row.resident_count
    }

    pub fn get_used_bytes(&self, store: &Store) -> u64 {
        store.get_usage(&self.account).byte_count
    }

    /// Whether a group that this hub cosigns for has used both `group_bytes` and its share of the disk.
    pub fn is_over_quota(&self, context: &Context) -> bool {
        let store = &context.io.store;
        self.group.home != context.hub_id
            && self.get_used_bytes(store) > context.config.quotas.group_bytes.0
            && store.check_admission(&self.account, Quotas::GROUP_ROW_BYTES).is_err()
    }

    /// Whether the member has promised to refuse the rounds of this view.
    pub fn refuses_view(&self, view_number: Option<u64>) -> bool {
        view_number.is_some_and(|number| number < self.promised_number)
            && !mutation::is_removed(Rule::CosignerRefusesLowerViews)
    }

    pub fn primary(&self) -> HubId {
        self.view.map_or(self.group.home, |view| view.primary)
    }

    /// Returns the number of the installed view if `hub` is its primary.
    pub fn get_view_number_of(&self, hub: HubId) -> Option<u64> {
        self.view.filter(|view| view.primary == hub).map(|view| view.number)
    }

    /// Whether `t` cosigners are known to have caught up since the group's last change.
    pub fn is_settled(&self) -> bool {
        self.group.previous_cosigners.is_empty()
            || self.counters().settled_version >= self.group.version
    }

    /// How many current cosigners together hold every witnessed fact.
    pub fn read_quorum(&self) -> usize {
        match self.is_settled() {
            true => self.group.read_quorum(),
            false => self.group.transitional_read_quorum(),
        }
    }

    pub fn recovered_event_count(&self) -> u64 {
        self.recovered_event_count
    }

    /// Whether `login_marker` comes from a login after the latest cold start.
    pub fn is_valid_login_marker(&self, login_marker: u64) -> bool {
        login_marker >= self.counters().cold_start_number
            || mutation::is_removed(Rule::LoginAfterColdStart)
    }

    /// Whether a restore of the group may have erased a rotation since the login with `login_marker`.
    pub fn needs_owner_proof(&self, login_marker: u64) -> bool {
        login_marker < self.counters().restore_number && !self.is_valid_login_marker(login_marker)
    }

    pub fn get_entry(&self, store: &Store, agent: AgentId) -> Option<AgentEntry> {
        self.borrow_entry(store, agent).map(Arc::unwrap_or_clone)
    }

    pub fn borrow_entry(&self, store: &Store, agent: AgentId) -> Option<Arc<AgentEntry>> {
        self.cache.get_or_load_entry(agent, || store.get(&ENTRIES, &(self.row.number, agent)))
    }

    /// Lists the entries from `start` up to and including `last`, in ascending order.
    pub fn list_entries(
        &self,
        store: &Store,
        start: Bound<AgentId>,
        last: AgentId,
        limit: usize,
    ) -> impl ExactSizeIterator<Item = AgentEntry> + use<> {
        let number = self.row.number;
        let start = match start {
            Bound::Unbounded => Bound::Included((number, AgentId::MIN)),
            bound => bound.map(|agent| (number, agent)),
        };
        let rows = store.scan(&ENTRIES, (start, Bound::Included((number, last))), limit);
        rows.into_iter().map(|(_, entry)| entry)
    }

    /// Returns at most `limit` events from sequence number `from` on.
    pub fn read_log(
        &self,
        store: &Store,
        entry: &AgentEntry,
        from: u32,
        limit: usize,
    ) -> Vec<KeyEvent> {
        let (agent, sequence_numbers) =
            (entry.key_state.agent, (from..entry.log_length()).take(limit));
        if sequence_numbers.len() <= MAX_POINT_READ_COUNT {
            return sequence_numbers
                .map_while(|number| self.get_event(store, agent, number))
                .collect();
        }
        let range = (self.row.number, agent, from)..=(self.row.number, agent, u32::MAX);
        store.scan(&EVENTS, range, limit).into_iter().map(|(_, event)| event).collect()
    }

    pub fn contains_tip(&self, store: &Store, entry: &AgentEntry, tip: Tip) -> bool {
        let KeyState { agent, tip: own_tip, .. } = entry.key_state;
        own_tip == tip
            || (tip.sequence_number < own_tip.sequence_number
                && self
                    .get_event(store, agent, tip.sequence_number)
                    .is_some_and(|event| event.tip() == tip))
    }

    /// Gives this hub's KERI receipt to each event of `entries` that names it as the witness.
    /// Ed25519 is deterministic, so a restored hub makes the same receipts again.
    pub fn add_receipts(&mut self, context: &mut Context, entries: Vec<AgentEntry>) {
        let store = &mut context.io.store;
        let mut events = Vec::new();
        for mut entry in entries {
            let (agent, length) = (entry.key_state.agent, entry.log_length());
            if entry.receipt_count < length {
                let new_events = (entry.receipt_count..length)
                    .filter_map(|sequence_number| self.get_event(store, agent, sequence_number));
                events.extend(new_events.filter(|event| event.home_hub() == self.group.home));
                entry.receipt_count = length;
                self.write_entry(store, &entry);
            }
        }
        let key = &context.config.key;
        for event in parallel::map(&events, |event| event.with_receipt(key)) {
            self.put_event(store, &event);
        }
    }

    pub fn has_log_changes(&self) -> bool {
        !self.log_changes.is_empty()
    }

    pub fn take_log_changes(&mut self) -> LogChanges {
        std::mem::take(&mut self.log_changes)
    }

    pub fn get_event(
        &self,
        store: &Store,
        agent: AgentId,
        sequence_number: u32,
    ) -> Option<KeyEvent> {
        store.get(&EVENTS, &(self.row.number, agent, sequence_number))
    }

    fn put_event(&self, store: &mut Store, event: &KeyEvent) {
        store.put(&EVENTS, &(self.row.number, event.agent(), event.sequence_number()), event);
    }

    fn write_entry(&mut self, store: &mut Store, entry: &AgentEntry) {
        store.put(&ENTRIES, &(self.row.number, entry.key_state.agent), entry);
        self.cache.put_entry(entry.clone());
    }

    /// Stores `entry` if it differs from `stored`, the agent's entry in the store.
    fn put_entry(&mut self, store: &mut Store, stored: Option<&AgentEntry>, entry: &AgentEntry) {
        if stored == Some(entry) {
            return;
        }
        self.write_entry(store, entry);
        self.invalidate_bucket(store, entry, stored.is_none());
        let stored_row_count = stored.map_or(0, |stored| 1 + stored.log_length());
        let new_row_count = 1 + entry.log_length() - stored_row_count;
        if new_row_count > 0 {
            store.charge_account(&self.account, Quotas::GROUP_ROW_BYTES * u64::from(new_row_count));
        }
        self.charge_share(store, stored, entry);
        let was_resident = stored.is_some_and(|stored| stored.is_resident_at(self.group.home));
        if was_resident != entry.is_resident_at(self.group.home) {
            self.row.resident_count =
                self.row.resident_count.saturating_add_signed(if was_resident { -1 } else { 1 });
            store.put(&GROUPS, &self.group.home, &self.row);
        }
    }
}

impl AgentEntry {
    /// The agent's latest epoch.
    pub fn attachment(&self) -> Option<Attachment> {
        self.acting_attachment.as_ref().map(|acting| acting.attachment).or(self.record.attachment)
    }

    /// Returns the attachment if the home hub or `own_id` has checked its process's login. Any other
    /// acting primary could have named a process of its own.
    pub fn get_verified_attachment(&self, own_id: HubId) -> Option<Attachment> {
        match &self.acting_attachment {
            Some(acting) => acting.is_written_by(own_id).then_some(acting.attachment),
            None => {
                self.record.attachment.filter(|last| View::is_home_number(last.epoch.view_number))
            }
        }
    }

    /// Whether this hub has given each event its KERI receipt.
    pub(super) fn has_receipts(&self) -> bool {
        self.receipt_count == self.log_length()
    }

    pub(super) fn log_length(&self) -> u32 {
        self.key_state.tip.sequence_number + 1
    }

    /// Whether `home` can issue notices for the agent.
    pub fn is_resident_at(&self, home: HubId) -> bool {
        self.key_state.home_hub == home && !self.key_state.is_retired() && !self.is_duplicitous
    }

    /// Whether a member that holds this entry may sign `tip`.
    pub(super) fn is_latest_tip(&self, tip: Tip) -> bool {
        self.key_state.tip == tip && !self.is_duplicitous
    }
}
