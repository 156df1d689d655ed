//! The bulletins that a hub holds, and an index of their rotations by agent.
//!
//! Every hub stores every rotation of the federation, so a bulletin is one row and the index stays
//! in memory. The index holds prefixes only; a reader compares the events themselves.

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::bulletin::{Bulletin, BulletinContent, BulletinId};
use zoweave_protocol::collections::{Cache, HashMap, HashSet};
use zoweave_protocol::wire::broadcast::MAX_LATER_EVENT_SPAN;
use zoweave_protocol::{AgentId, Digest, Evidence, HubId, KeyEvent, Timestamp, Tip};
use zoweave_runtime::{Store, Table};

use super::quota::{AGGREGATION_QUOTA_DIVISOR, BULLETIN_OVERHEAD_BYTES, Quota};
use super::rotation_index::{IndexKey, RotationIndex};
use crate::limits::Limit;
use crate::{Context, table_ids};

/// The retention is at least this long, so that a very short `notice_ttl` and a hub's wrong clock
/// together cannot hide a rotation from its nodes.
const MIN_RETENTION: Duration = Duration::from_mins(10);
/// How many events of one origin are indexed per agent and sequence number. It bounds what a
/// dishonest hub can make others push, and still admits a statement with a higher fence.
const MAX_VERSION_COUNT: usize = 2;
/// Stands for every origin outside the federation file, so that a removed hub's rotations and
/// evidence still reach a restored hub, under one shared quota.
const OTHER_ORIGIN: HubId = HubId::MIN;
const DECODED_CACHE_CAPACITY: usize = 16;

const BULLETINS: Table<(Timestamp, Digest), Bulletin> = Table::new(table_ids::BULLETINS);
const SUMMARIES: Table<(Timestamp, Digest), Summary> = Table::new(table_ids::BULLETIN_SUMMARIES);

/// Identifies a stored bulletin within this process.
pub(super) type BulletinNumber = u32;

pub(super) struct Archive {
    numbers: BTreeMap<BulletinId, BulletinNumber>,
    entries: HashMap<BulletinNumber, Entry>,
    next_number: BulletinNumber,
    rotation_index: RotationIndex,
    rotation_quota_bytes: u64,
    used_bytes: HashMap<(HubId, Quota), u64>,
    decoded_events: Cache<BulletinNumber, Arc<[KeyEvent]>>,
}

struct Entry {
    id: BulletinId,
    origin: HubId,
    charged_bytes: u64,
    is_forwarded: bool,
    /// Whether [`Archive::take_displaceable_ids`] has returned it.
    is_rechecked: bool,
}

/// What a starting hub reads instead of the bulletin.
#[derive(Serialize, Deserialize)]
struct Summary {
    origin: HubId,
    charged_bytes: u64,
    /// The agent's prefix, the sequence number and the digest's prefix of each indexed event.
    rotations: Vec<(u64, u32, u32)>,
}

impl Archive {
    pub fn load(context: &Context) -> Self {
        let mut archive = Self {
            numbers: BTreeMap::new(),
            entries: HashMap::default(),
            next_number: 0,
            rotation_index: RotationIndex::default(),
            rotation_quota_bytes: context.config.rotation_quota_bytes,
            used_bytes: HashMap::default(),
            decoded_events: Cache::new(DECODED_CACHE_CAPACITY),
        };
        let mut index_entries = Vec::new();
        for ((issued_at, digest), summary) in context.io.store.scan(&SUMMARIES, .., usize::MAX) {
            let Summary { origin, charged_bytes, rotations } = summary;
            let number = archive.add_entry(BulletinId { issued_at, digest }, origin, charged_bytes);
            index_entries.extend(rotations.into_iter().map(|(agent, sequence_number, digest)| {
                ((agent, sequence_number, number), digest)
            }));
        }
        archive.rotation_index = index_entries.into_iter().collect();
        archive
    }

    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    pub fn contains(&self, id: BulletinId) -> bool {
        self.numbers.contains_key(&id)
    }

    /// Lists the stored bulletins issued from `start` up to but excluding `end`, in order.
    pub fn list_ids(
        &self,
        start: Timestamp,
        end: Option<Timestamp>,
    ) -> impl Iterator<Item = BulletinId> {
        let build_id = |issued_at| BulletinId { issued_at, digest: Digest::MIN };
        let end = end.map_or(Bound::Unbounded, |end| Bound::Excluded(build_id(end.max(start))));
        self.numbers.range((Bound::Included(build_id(start)), end)).map(|(id, _)| *id)
    }

    pub fn get_bulletin(&self, store: &Store, id: BulletinId) -> Option<Bulletin> {
        self.contains(id).then(|| store.get(&BULLETINS, &(id.issued_at, id.digest)))?
    }

    pub fn get_evidence(&self, store: &Store, agent: AgentId) -> Option<Evidence> {
        match self.get_bulletin(store, BulletinId::for_evidence(agent))?.decode_content() {
            Ok((_, BulletinContent::Evidence(evidence))) => Some(evidence),
            _ => None,
        }
    }

    /// Whether `origin` has used half of its quota. The other half is a margin, since hubs see
    /// bulletins at different times.
    fn is_using_reserve(&self, origin: HubId, quota: Quota) -> bool {
        self.get_used_bytes(origin, quota) > quota.compute_bytes(self.rotation_quota_bytes) / 2
    }

    /// Returns, once each, the rotation bulletins of the other origins that have used half of their quota.
    /// A hub that fetches them now, as after a restore, may get a flood instead.
    pub fn take_displaceable_ids(&mut self, context: &Context) -> Vec<BulletinId> {
        let origins = self.used_bytes.keys().map(|&(origin, _)| origin);
        let flooding_origins = HashSet::from_iter(origins.filter(|&origin| {
            origin != context.hub_id
                && self.is_using_reserve(get_charged_origin(context, origin), Quota::Rotations)
        }));
        if flooding_origins.is_empty() {
            return Vec::new();
        }
        let take_id = |entry: &mut Entry| {
            let is_displaceable = flooding_origins.contains(&entry.origin)
                && Quota::from(entry.id) == Quota::Rotations;
            (is_displaceable && !std::mem::replace(&mut entry.is_rechecked, true))
                .then_some(entry.id)
        };
        self.entries.values_mut().filter_map(take_id).collect()
    }

    /// Whether the quota of `origin` has room for the rotations of other hubs.
    pub fn can_aggregate(&self, origin: HubId) -> bool {
        self.get_used_bytes(origin, Quota::Rotations)
            < self.rotation_quota_bytes / AGGREGATION_QUOTA_DIVISOR
    }

    /// Returns false if the bulletin is known, expired, far in the future or over its origin's limit.
    pub fn insert(
        &mut self,
        context: &mut Context,
        id: BulletinId,
        bulletin: &Bulletin,
        content: &BulletinContent,
    ) -> bool {
        let origin = get_charged_origin(context, bulletin.origin);
        let is_timely = matches!(content, BulletinContent::Evidence(_))
            || get_time_range(context).contains(&id.issued_at);
        if self.contains(id) || !is_timely {
            return false;
        }
        let events = match content {
            BulletinContent::Rotations(events) => events.as_slice(),
            BulletinContent::Evidence(_) => &[],
        };
        let charged_bytes = bulletin.content.len() as u64 + BULLETIN_OVERHEAD_BYTES;
        if !self.check_quota(context, (origin, id.into()), charged_bytes, bulletin.origin) {
            return false;
        }
        let number = self.add_entry(id, origin, charged_bytes);
        let mut rotations = Vec::with_capacity(events.len());
        // Near either end of the time range, a bulletin may never reach the agent's group, which would
        // contest a false event. So it leaves room for the version that the group has seen.
        let (range, margin) = (get_time_range(context), get_retention(context) / 4);
        let reaches_all = (*range.start() + margin..=*range.end() - margin).contains(&id.issued_at);
        let max_version_count = MAX_VERSION_COUNT - usize::from(!reaches_all);
        for event in events {
            if self.count_versions(event, origin) < max_version_count {
                let (agent, tip) = (get_agent_prefix(event.agent()), event.tip());
                let digest = get_digest_prefix(tip.digest);
                self.rotation_index.insert((agent, tip.sequence_number, number), digest);
                rotations.push((agent, tip.sequence_number, digest));
            }
        }
        let key = (id.issued_at, id.digest);
        context.io.store.put(&BULLETINS, &key, bulletin);
        context.io.store.put(&SUMMARIES, &key, &Summary { origin, charged_bytes, rotations });
        true
    }

    /// Returns true at the first call for a bulletin that the archive holds.
    pub fn mark_forwarded(&mut self, id: BulletinId) -> bool {
        let entry = self.numbers.get(&id).map(|number| &mut self.entries[number]);
        entry.is_some_and(|entry| !std::mem::replace(&mut entry.is_forwarded, true))
    }

    pub fn delete_expired(&mut self, context: &mut Context) {
        let ranges = list_expired_ranges(context).into_iter();
        for id in
            ranges.flat_map(|range| self.list_ids(range.start, Some(range.end))).collect::<Vec<_>>()
        {
            let number = self.numbers.remove(&id).expect("the id was just listed");
            let entry = self.entries.swap_remove(&number).expect("each number has an entry");
            self.used_bytes[&(entry.origin, Quota::Rotations)] -= entry.charged_bytes;
            let key = (id.issued_at, id.digest);
            let summary = context.io.store.get(&SUMMARIES, &key);
            for (agent, sequence_number, _) in summary.into_iter().flat_map(|row| row.rotations) {
                self.rotation_index.remove((agent, sequence_number, number));
            }
            context.io.store.delete(&BULLETINS, &key);
            context.io.store.delete(&SUMMARIES, &key);
        }
    }

    /// Whether a stored event claims to be `tip`. It reads only memory.
    pub fn has_event(&self, agent: AgentId, tip: Tip) -> bool {
        self.list_digests(agent, tip.sequence_number)
            .any(|(_, digest)| digest == get_digest_prefix(tip.digest))
    }

    /// Whether a stored event has the agent and the sequence number of `event`.
    pub fn has_any_version(&self, event: &KeyEvent) -> bool {
        self.list_versions(event).next().is_some()
    }

    /// Whether an event claims to follow `tip` or to conflict with it. It reads only memory.
    pub fn may_revoke(&self, agent: AgentId, tip: Tip) -> bool {
        let first = self.list_later_keys(agent, tip).next();
        first.is_some_and(|(_, sequence_number, _)| sequence_number - tip.sequence_number <= 1)
    }

    /// Returns the unverified events that conflict with `tip` or come after it, in ascending order,
    /// for at most [`MAX_LATER_EVENT_SPAN`] sequence numbers.
    pub fn get_later_events(&mut self, store: &Store, agent: AgentId, tip: Tip) -> Vec<KeyEvent> {
        let (mut span, mut previous) = (0, None);
        let is_within_span = |&(_, sequence_number, _): &IndexKey| {
            span += u32::from(previous.replace(sequence_number) != Some(sequence_number));
            span <= MAX_LATER_EVENT_SPAN
        };
        let keys: Vec<_> = self.list_later_keys(agent, tip).take_while(is_within_span).collect();
        let mut events: Vec<_> =
            keys.into_iter().filter_map(|key| self.read_event(store, agent, key)).collect();
        events.dedup();
        events
    }

    /// Whether the events with the agent and sequence number of `event` have several digests, or
    /// one origin has published several. A cosigner's copy of the home hub's event is no contest.
    pub fn is_contested(&self, event: &KeyEvent) -> bool {
        let own_digest = get_digest_prefix(event.tip().digest);
        self.list_versions(event).nth(1).is_some()
            && self.list_digests(event.agent(), event.sequence_number()).any(|(key, digest)| {
                digest != own_digest || self.count_versions(event, self.entries[&key.2].origin) > 1
            })
    }

    /// Whether every hub can be expected to serve `event` for as long as a notice for the key before
    /// it can be valid. A dishonest origin must not be able to make that appear so, by misdating
    /// its bulletin, by exhausting its quota, or by giving other hubs other versions first.
    pub fn is_covered(&mut self, context: &Context, event: &KeyEvent) -> bool {
        self.list_versions(event).collect::<Vec<_>>().into_iter().any(|key| {
            self.is_covered_by(context, event, self.entries[&key.2].id)
                && self.read_event(&context.io.store, event.agent(), key).as_ref() == Some(event)
        })
    }

    /// As [`Self::is_covered`], for the stored bulletin `id`, which is known to contain `event`.
    pub fn is_covered_by(&self, context: &Context, event: &KeyEvent, id: BulletinId) -> bool {
        let (now, max_offset) = (context.io.now.wall, get_retention(context) / 2);
        let origin = self.entries[&self.numbers[&id]].origin;
        // After its removal from the federation, an origin shares its limits with any key.
        let is_reliable = origin == context.hub_id
            || (origin == get_charged_origin(context, origin)
                && !self.is_using_reserve(origin, Quota::Rotations)
                && self.count_versions(event, origin) < MAX_VERSION_COUNT);
        is_reliable && (now - max_offset..=now + max_offset).contains(&id.issued_at)
    }

    /// Returns whether `origin` can store `added_bytes` more. If not, the alert names `signer`.
    fn check_quota(
        &mut self,
        context: &mut Context,
        (origin, quota): (HubId, Quota),
        added_bytes: u64,
        signer: HubId,
    ) -> bool {
        // Bulletins that were about to expire, and so reached no other hub, must not fill the quota.
        if self.is_using_reserve(origin, quota) {
            self.delete_expired(context);
        }
        let limit_bytes = quota.compute_bytes(self.rotation_quota_bytes);
        let is_within_quota = self.get_used_bytes(origin, quota) + added_bytes <= limit_bytes;
        if !is_within_quota {
            let hub = context.federation.format_hub_name(signer);
            let detail =
                format!("dropping {quota:?} bulletins of hub {hub} beyond {limit_bytes} bytes");
            context.report_limit(Limit::BroadcastQuota, detail);
        }
        is_within_quota
    }

    fn add_entry(&mut self, id: BulletinId, origin: HubId, charged_bytes: u64) -> BulletinNumber {
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        self.numbers.insert(id, number);
        let entry = Entry { id, origin, charged_bytes, is_forwarded: false, is_rechecked: false };
        self.entries.insert(number, entry);
        *self.used_bytes.entry((origin, id.into())).or_default() += charged_bytes;
        number
    }

    fn get_used_bytes(&self, origin: HubId, quota: Quota) -> u64 {
        self.used_bytes.get(&(origin, quota)).copied().unwrap_or(0)
    }

    fn list_later_keys(&self, agent: AgentId, tip: Tip) -> impl Iterator<Item = IndexKey> {
        let own_digest = get_digest_prefix(tip.digest);
        (self.rotation_index.list_from(get_agent_prefix(agent), tip.sequence_number))
            .filter(move |&(key, digest)| (key.1, digest) != (tip.sequence_number, own_digest))
            .map(|(key, _)| key)
    }

    fn list_versions(&self, event: &KeyEvent) -> impl Iterator<Item = IndexKey> {
        self.list_digests(event.agent(), event.sequence_number()).map(|(key, _)| key)
    }

    fn list_digests(
        &self,
        agent: AgentId,
        sequence_number: u32,
    ) -> impl Iterator<Item = (IndexKey, u32)> {
        (self.rotation_index.list_from(get_agent_prefix(agent), sequence_number))
            .take_while(move |(key, _)| key.1 == sequence_number)
    }

    fn count_versions(&self, event: &KeyEvent, origin: HubId) -> usize {
        self.list_versions(event).filter(|key| self.entries[&key.2].origin == origin).count()
    }

    fn read_event(&mut self, store: &Store, agent: AgentId, key: IndexKey) -> Option<KeyEvent> {
        let (_, sequence_number, number) = key;
        if self.decoded_events.get(&number).is_none()
            && let Ok((_, BulletinContent::Rotations(events))) =
                self.get_bulletin(store, self.entries[&number].id)?.decode_content()
        {
            self.decoded_events.insert(number, events.into());
        }
        (self.decoded_events.get(&number)?.iter())
            .find(|event| event.agent() == agent && event.sequence_number() == sequence_number)
            .cloned()
    }
}

/// Returns the `issued_at` values of the rotation bulletins that a hub holds now. They are within the
/// retention of its own clock or of its peers', so that one wrong clock hides no revocation.
pub(super) fn get_time_range(context: &Context) -> RangeInclusive<Timestamp> {
    let (now, retention) = (context.io.now.wall, get_retention(context));
    let peer_time = context.estimate_peer_time().unwrap_or(now);
    context.io.clock.steady_time().min(peer_time) - retention..=now.max(peer_time) + retention
}

/// Lists the times outside [`get_time_range`], except that of evidence. There are none until a peer
/// has reported its clock.
pub(super) fn list_expired_ranges(context: &Context) -> Vec<Range<Timestamp>> {
    if context.estimate_peer_time().is_none() {
        return Vec::new();
    }
    let (oldest_time, latest_time) = get_time_range(context).into_inner();
    vec![
        Timestamp(0)..oldest_time,
        latest_time + Duration::from_millis(1)..BulletinId::EVIDENCE_TIME,
    ]
}

fn get_charged_origin(context: &Context, signer: HubId) -> HubId {
    context.federation.get_hub(signer).map_or(OTHER_ORIGIN, |hub| hub.id)
}

/// An identifier is a digest, so no one can give an agent of their own a chosen prefix.
pub(super) fn get_agent_prefix(agent: AgentId) -> u64 {
    u64::from_be_bytes(*agent.0.first_chunk().expect("an identifier has 32 bytes"))
}

fn get_digest_prefix(digest: Digest) -> u32 {
    u32::from_be_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

fn get_retention(context: &Context) -> Duration {
    (2 * context.config.settings.notice_ttl).max(MIN_RETENTION)
}
