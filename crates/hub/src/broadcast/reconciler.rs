//! Makes a hub's bulletins a superset of each neighbor's.
//!
//! On each new link the hub compares fingerprints of time ranges that double with age. The neighbor
//! offers the ids of the ranges that differ, and from then on the id of each bulletin that it
//! stores. After a restore from a backup of age `T` that costs the ids of at most `2 * T`. Nothing
//! is remembered across links, so a neighbor's restore cannot leave a stale cursor.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::bulletin::BulletinId;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::broadcast::RangeFingerprint;
use zoweave_protocol::wire::{BroadcastFrame, LinkError, split_into_batches};
use zoweave_protocol::{HubId, Instant, Timestamp};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::token_bucket::{Rate, TokenBucket};
use zoweave_runtime::{LinkId, Store, Table, Timers};

use super::archive::{self, Archive};
use super::offers::{NeighborClass, OfferQueues};
use super::overlay::Overlay;
use crate::{Context, Event, table_ids};

/// After this time, a requested bulletin is also requested from the next neighbor that offered it.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
/// Per `Offer` and `Fetch` frame.
const MAX_ID_COUNT: usize = 1024;
/// A neighbor is asked for its share of what it offered, and for at least this many bulletins.
const MIN_FETCH_LENGTH: usize = 32;
/// Limits a `Fetched` frame to about 1 MiB.
const BATCHES_PER_FETCH: usize = 4;
/// Per neighbor. Further offers are dropped, and recovered by another comparison.
const MAX_OFFERED_COUNT: usize = 65_536;
const MAX_RANGE_COUNT: usize = 64;
/// Per hub. A comparison hashes every stored id.
const COMPARE_RATE: Rate = Rate { tokens_per_second: 5, burst_tokens: 50 };
/// Two, because any one hub may be dishonest.
const REQUIRED_NEIGHBOR_COUNT: usize = 2;
/// How long a hub that could attach agents waits for slow neighbors.
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Set until a restored hub is synchronized.
const RESTORE_MARK: RestoreMark = RestoreMark::new("broadcast");
/// The row has the effect of [`RESTORE_MARK`], for a restore that only the rollback counter has revealed.
const DETECTED_ROLLBACK: Table<(), ()> = Table::new(table_ids::DETECTED_BROADCAST_ROLLBACK);

#[derive(Default)]
pub(super) struct Reconciler {
    /// The version that `neighbors` follows from.
    federation_version: Option<u32>,
    neighbors: HashMap<HubId, Neighbor>,
    /// The keys of `neighbors` that are outside the overlay, until a restored hub is synchronized.
    temporary_neighbors: HashSet<HubId>,
    /// The ids that some neighbor is expected to deliver.
    requested_ids: Timers<BulletinId>,
    /// Whether a neighbor may have work to do.
    is_dirty: bool,
    is_synchronized: bool,
    /// Whether this process has compared its rollback counter with its group's.
    is_disk_checked: bool,
    synchronization_deadline: Option<Instant>,
    /// By then, the notices of all keys whose revocation a restore has erased have expired.
    restore_deadline: Option<Instant>,
    /// The hubs that have this hub as their neighbor.
    subscribers: HashMap<HubId, LinkId>,
    comparison_buckets: HashMap<HubId, TokenBucket>,
    offers: OfferQueues,
}

#[derive(Default)]
struct Neighbor {
    comparison: Comparison,
    offered_ids: VecDeque<BulletinId>,
    /// The unanswered `Fetch`.
    requested_ids: Vec<BulletinId>,
    needs_comparison: bool,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Comparison {
    #[default]
    Unsent,
    Sent,
    Answered {
        is_synchronized: bool,
    },
}

impl Reconciler {
    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    pub fn has_merged_all_neighbors(&self) -> bool {
        (self.neighbors.iter())
            .all(|(hub, neighbor)| neighbor.is_merged() || self.temporary_neighbors.contains(hub))
    }

    /// The wait starts only once the hub has reached its group. Otherwise a restored hub could
    /// spend it in a partition, and then deliver before it has merged anything.
    pub fn start_synchronization_timeout(&mut self, now: Instant) {
        if !self.is_synchronized {
            self.synchronization_deadline.get_or_insert(now + SYNCHRONIZATION_TIMEOUT);
        }
    }

    pub fn record_disk_check(&mut self, store: &mut Store, is_restored: bool) {
        self.is_disk_checked = true;
        if is_restored && !self.is_synchronized {
            store.put(&DETECTED_ROLLBACK, &(), &());
        }
    }

    /// Forgets the previous link to `hub`.
    pub fn reset_neighbor(&mut self, hub: HubId) {
        if let Some(neighbor) = self.neighbors.get_mut(&hub) {
            std::mem::take(neighbor)
                .requested_ids
                .iter()
                .for_each(|id| self.requested_ids.cancel(id));
            self.is_dirty = true;
        }
    }

    /// Compares again with one neighbor, for bulletins that this hub could not admit when offered.
    pub fn request_comparison(&mut self, context: &mut Context) {
        if !self.neighbors.is_empty() {
            let index = context.io.rng.random_range(0..self.neighbors.len());
            self.neighbors[index].needs_comparison = true;
            self.is_dirty = true;
        }
    }

    pub fn queue_offer(&mut self, id: BulletinId, was_fetched: bool, now: Instant) {
        self.offers.push(id, was_fetched, now);
    }

    pub fn answer_compare(
        &mut self,
        context: &mut Context,
        archive: &Archive,
        hub: HubId,
        link: LinkId,
        ranges: &[RangeFingerprint],
    ) {
        let subscribed_link = self.subscribers.entry(hub).or_insert(link);
        *subscribed_link = link.max(*subscribed_link);
        let bucket = self.comparison_buckets.entry(hub).or_default();
        if !bucket.try_take(COMPARE_RATE, context.io.now.monotonic, 1) {
            return context.reject_link(link, COMPARE_RATE.build_error("comparisons"));
        }
        if let Err(error) = LinkError::check_limit("ranges", ranges.len(), MAX_RANGE_COUNT) {
            return context.reject_link(link, error);
        }
        if !ranges.is_sorted_by_key(|range| range.start) {
            let error = LinkError::from_invalid_value("ranges", "they are not in ascending order");
            return context.reject_link(link, error);
        }
        let mut ids = Vec::new();
        for (index, range) in ranges.iter().enumerate() {
            let end = ranges.get(index + 1).map(|next| next.start);
            if RangeFingerprint::new(range.start, archive.list_ids(range.start, end)) != *range {
                ids.extend(archive.list_ids(range.start, end));
            }
        }
        send_offers(context, link, &ids);
        context
            .io
            .send_early(link, BroadcastFrame::Compared { is_synchronized: self.is_synchronized });
    }

    pub fn remove_subscriber(&mut self, hub: HubId, link: LinkId) {
        if self.subscribers.get(&hub) == Some(&link) {
            self.subscribers.swap_remove(&hub);
        }
    }

    pub fn handle_offer(&mut self, archive: &Archive, hub: HubId, ids: Vec<BulletinId>) {
        let Some(neighbor) = self.neighbors.get_mut(&hub) else { return };
        for id in ids.into_iter().filter(|id| !archive.contains(*id)) {
            self.is_dirty = true;
            if neighbor.offered_ids.len() < MAX_OFFERED_COUNT {
                neighbor.offered_ids.push_back(id);
            } else {
                neighbor.needs_comparison = true;
            }
        }
    }

    pub fn handle_compared(&mut self, hub: HubId, is_synchronized: bool) {
        if let Some(neighbor) = self.neighbors.get_mut(&hub) {
            neighbor.comparison = Comparison::Answered { is_synchronized };
            self.is_dirty = true;
        }
    }

    pub fn handle_fetched(&mut self, hub: HubId, answered_count: usize) {
        let Some(neighbor) = self.neighbors.get_mut(&hub) else { return };
        let ids = std::mem::take(&mut neighbor.requested_ids);
        ids.iter().for_each(|id| self.requested_ids.cancel(id));
        for id in ids.into_iter().skip(answered_count.max(1)).rev() {
            neighbor.offered_ids.push_front(id);
        }
        // The others choose first next time, so one that offers and never delivers blocks nothing.
        let index = self.neighbors.get_index_of(&hub).expect("the neighbor was just found");
        self.neighbors.move_index(index, self.neighbors.len() - 1);
        self.is_dirty = true;
    }

    pub fn flush(&mut self, context: &mut Context, archive: &Archive, overlay: &Overlay) {
        let now = context.io.now.monotonic;
        self.update_neighbors(context, overlay);
        while self.requested_ids.pop_due(now).is_some() {
            self.is_dirty = true;
        }
        if std::mem::take(&mut self.is_dirty) {
            let neighbor_count = self.neighbors.len();
            for (&hub, neighbor) in &mut self.neighbors {
                if let Some(link) = context.links.get_outbound_link(hub) {
                    neighbor.send_fetch(
                        context,
                        archive,
                        link,
                        &mut self.requested_ids,
                        neighbor_count,
                    );
                    neighbor.send_compare(context, archive, link);
                }
            }
        }
        while let Some((neighbor_class, ids)) = self.offers.pop_due(now) {
            for (&hub, &link) in &self.subscribers {
                let is_distant = overlay.ring.is_distant_neighbor(hub, context.hub_id);
                if is_distant == (neighbor_class == NeighborClass::Distant) {
                    send_offers(context, link, &ids);
                }
            }
        }
        if !self.is_synchronized && self.has_merged_enough(overlay, now) {
            if self.may_lack_lost_revocations(context) {
                let is_overdue =
                    self.synchronization_deadline.is_some_and(|deadline| deadline <= now);
                if is_overdue {
                    self.synchronization_deadline = Some(now + SYNCHRONIZATION_TIMEOUT);
                }
                let unreachable = self.neighbors.keys().filter(|&&hub| overlay.is_unreachable(hub));
                // A hub that starts before its neighbors usually learns next that its disk is intact.
                let lacks_neighbors = 3 * unreachable.count() > self.neighbors.len()
                    && is_known_restored(&context.io.store);
                if is_overdue || (lacks_neighbors && self.temporary_neighbors.is_empty()) {
                    self.add_temporary_neighbors(context, archive);
                }
                return;
            }
            for hub in std::mem::take(&mut self.temporary_neighbors) {
                self.remove_neighbor(context, hub);
            }
            if RESTORE_MARK.is_set(&context.io.store) {
                RESTORE_MARK.clear(&mut context.io.store);
            }
            if context.io.store.contains(&DETECTED_ROLLBACK, &()) {
                context.io.store.delete(&DETECTED_ROLLBACK, &());
            }
            self.is_synchronized = true;
            self.synchronization_deadline = None;
            context.emit(Event::BroadcastSynchronized);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        [self.offers.next_timeout(), self.requested_ids.next(), self.synchronization_deadline]
            .into_iter()
            .flatten()
            .min()
    }

    fn update_neighbors(&mut self, context: &mut Context, overlay: &Overlay) {
        let version = context.federation.version();
        if self.federation_version.replace(version) == Some(version) {
            return;
        }
        let hubs = overlay.ring.list_neighbors(context.federation, context.hub_id);
        for hub in Vec::from_iter(self.neighbors.keys().copied().filter(|hub| !hubs.contains(hub)))
        {
            self.remove_neighbor(context, hub);
        }
        self.temporary_neighbors.clear();
        for hub in hubs {
            context.keep_hub_connected(hub);
            // Bulletins of a new hub were dropped so far.
            self.neighbors.entry(hub).or_default().needs_comparison = true;
        }
        self.is_dirty = true;
    }

    fn remove_neighbor(&mut self, context: &mut Context, hub: HubId) {
        self.reset_neighbor(hub);
        self.neighbors.shift_remove(&hub);
        if let Some(link) = context.links.get_outbound_link(hub) {
            context.io.send_early(link, BroadcastFrame::CancelOffers);
        }
    }

    /// Dials all other hubs and compares with them, since the neighbors alone form no majority of a
    /// large federation.
    fn add_temporary_neighbors(&mut self, context: &mut Context, archive: &Archive) {
        let hubs = context.federation.hubs().iter().map(|hub| hub.id);
        for hub in Vec::from_iter(hubs.filter(|hub| *hub != context.hub_id)) {
            if !self.neighbors.contains_key(&hub) {
                self.temporary_neighbors.insert(hub);
            }
            let neighbor = self.neighbors.entry(hub).or_default();
            if let Some(link) = context.connect_to_hub(hub) {
                neighbor.send_compare(context, archive, link);
            }
        }
    }

    /// The few hubs that a restored hub reaches in a partition may have missed what it has lost.
    fn may_lack_lost_revocations(&mut self, context: &Context) -> bool {
        let now = context.io.now.monotonic;
        let deadline =
            *self.restore_deadline.get_or_insert(now + context.config.settings.notice_ttl);
        let merged_count = self.neighbors.values().filter(|neighbor| neighbor.is_merged()).count();
        3 * merged_count < 2 * self.neighbors.len()
            && 2 * (merged_count + 1) <= context.federation.hubs().len()
            && now < deadline
            && (!self.is_disk_checked || is_known_restored(&context.io.store))
    }

    fn has_merged_enough(&self, overlay: &Overlay, now: Instant) -> bool {
        let is_reliable = |neighbor: &&Neighbor| {
            neighbor.is_merged()
                && neighbor.comparison == (Comparison::Answered { is_synchronized: true })
        };
        if self.neighbors.values().filter(is_reliable).count() >= REQUIRED_NEIGHBOR_COUNT {
            return true;
        }
        // Many hubs started together, or the federation is small.
        self.synchronization_deadline.is_some_and(|deadline| {
            deadline <= now
                || (self.neighbors.iter())
                    .all(|(&hub, neighbor)| neighbor.is_merged() || overlay.is_unreachable(hub))
        })
    }
}

impl Neighbor {
    fn is_idle(&self) -> bool {
        matches!(self.comparison, Comparison::Answered { .. })
            && self.offered_ids.is_empty()
            && self.requested_ids.is_empty()
    }

    fn is_merged(&self) -> bool {
        self.is_idle() && !self.needs_comparison
    }

    fn send_compare(&mut self, context: &mut Context, archive: &Archive, link: LinkId) {
        if self.comparison == Comparison::Unsent || (self.needs_comparison && self.is_idle()) {
            (self.comparison, self.needs_comparison) = (Comparison::Sent, false);
            context.io.send_early(link, BroadcastFrame::Compare(build_ranges(context, archive)));
        }
    }

    /// Requests offered bulletins that no other neighbor is about to deliver. It leaves a share to
    /// each of `neighbor_count` neighbors, so that a restored hub fetches from all of them at once.
    fn send_fetch(
        &mut self,
        context: &mut Context,
        archive: &Archive,
        link: LinkId,
        all_requested_ids: &mut Timers<BulletinId>,
        neighbor_count: usize,
    ) {
        if !self.requested_ids.is_empty() {
            return;
        }
        let mut deferred_ids = Vec::new();
        let share = self.offered_ids.len().div_ceil(neighbor_count);
        while self.requested_ids.len() < share.clamp(MIN_FETCH_LENGTH, MAX_ID_COUNT)
            && let Some(id) = self.offered_ids.pop_front()
        {
            if archive.contains(id) {
                continue;
            }
            if all_requested_ids.contains(&id) {
                deferred_ids.push(id);
            } else {
                all_requested_ids.set(id, context.io.now.monotonic + FETCH_TIMEOUT);
                self.requested_ids.push(id);
            }
        }
        self.offered_ids.extend(deferred_ids);
        if self.requested_ids.is_empty() {
            self.offered_ids.shrink_to_fit();
        } else {
            context.io.send_early(link, BroadcastFrame::Fetch(self.requested_ids.clone()));
        }
    }
}

pub(super) fn answer_fetch(
    context: &mut Context,
    archive: &Archive,
    link: LinkId,
    ids: &[BulletinId],
) {
    let mut answered_count = 0;
    let found = ids.iter().take(MAX_ID_COUNT).filter_map(|&id| {
        answered_count += 1;
        archive.get_bulletin(&context.io.store, id)
    });
    let bulletins = split_into_batches(found).take(BATCHES_PER_FETCH).flatten().collect();
    context.io.send_early(link, BroadcastFrame::Fetched { answered_count, bulletins });
}

fn is_known_restored(store: &Store) -> bool {
    RESTORE_MARK.is_set(store) || store.contains(&DETECTED_ROLLBACK, &())
}

fn send_offers(context: &mut Context, link: LinkId, ids: &[BulletinId]) {
    for chunk in ids.chunks(MAX_ID_COUNT) {
        context.io.send_early(link, BroadcastFrame::Offer(chunk.to_vec()));
    }
}

/// The ranges start at the retention limit, at ages of 1, 2, 4, … seconds, and at the evidence.
fn build_ranges(context: &Context, archive: &Archive) -> Vec<RangeFingerprint> {
    let oldest_time = *archive::get_time_range(context).start();
    let mut starts: Vec<Timestamp> =
        std::iter::successors(Some(Duration::from_secs(1)), |age| Some(*age * 2))
            .map(|age| context.io.now.wall - age)
            .take_while(|start| *start > oldest_time)
            .chain([oldest_time, BulletinId::EVIDENCE_TIME])
            .collect();
    starts.sort_unstable();
    let build_range = |(index, &start): (usize, &Timestamp)| {
        RangeFingerprint::new(start, archive.list_ids(start, starts.get(index + 1).copied()))
    };
    starts.iter().enumerate().map(build_range).collect()
}
