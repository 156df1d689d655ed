//! Finds the groups that this hub had before it was removed from the federation and added again.
//!
//! A hub that is added again can get any cosigners, so no quorum of its new group need include a
//! signer of an earlier fact. The last cosigners of each earlier membership retain their replicas, and
//! the hub merges those before it signs. Only the earlier federation versions name them.

use std::time::Duration;

use zoweave_protocol::federation::FederationFile;
use zoweave_protocol::wire::{EarlyFrame, FederationFrame};
use zoweave_protocol::{Federation, Group, HubId, Instant};
use zoweave_runtime::Table;
use zoweave_runtime::federation::read_version;

use super::quorum::MergedMembers;
use crate::{Context, table_ids};

/// A federation version that lists this hub. The store has merged every membership that ended before it.
const MERGED_VERSION: Table<(), u32> = Table::new(table_ids::MERGED_MEMBERSHIP_VERSION);

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the wait for a version that no hub may have, and for the cosigners beyond a read quorum.
const OPTIONAL_REPLY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct FormerGroups {
    /// The last group of each earlier membership that the search has found.
    groups: Vec<Group>,
    merged_version: u32,
    /// The search descends from here to `merged_version`.
    next_version: u32,
    /// Whether a membership that includes `next_version` has ended there.
    has_membership_ended: bool,
    request_count: usize,
    deadline: Instant,
    pub next_poll_time: Instant,
}

impl FormerGroups {
    /// Returns `None` if there is no earlier membership to merge.
    pub fn start_search(context: &Context) -> Option<Self> {
        context.federation.get_hub(context.hub_id)?;
        let now = context.io.now.monotonic;
        // A higher version belongs to a history that the configured file has replaced.
        let merged_version = (context.io.store.get(&MERGED_VERSION, &()))
            .filter(|version| *version <= context.federation.version());
        let mut search = Self {
            groups: Vec::new(),
            merged_version: merged_version.unwrap_or(1),
            next_version: context.federation.version(),
            has_membership_ended: false,
            request_count: 0,
            deadline: now + OPTIONAL_REPLY_TIMEOUT,
            next_poll_time: now + POLL_INTERVAL,
        };
        search.visit_version(context.hub_id, context.federation.file());
        search.is_searching().then_some(search)
    }

    pub fn list_cosigners(&self) -> impl Iterator<Item = HubId> {
        self.groups.iter().flat_map(|group| &group.cosigners).copied()
    }

    /// Returns whether `merged` covers every earlier membership, and if so records that in the store.
    pub fn poll_completion(
        &mut self,
        context: &mut Context,
        current_group: &Group,
        merged: &MergedMembers,
    ) -> bool {
        let now = context.io.now.monotonic;
        let connected_count = (current_group.cosigners.iter())
            .filter(|hub| context.links.get_outbound_link(**hub).is_some())
            .count();
        if connected_count < current_group.threshold() {
            self.deadline = now + OPTIONAL_REPLY_TIMEOUT;
        }
        self.advance_search(context);
        if self.next_poll_time <= now {
            self.next_poll_time = now + POLL_INTERVAL;
            self.request_next_version(context);
        }
        if self.is_searching() {
            return false;
        }
        let has_merged = |get_quorum: fn(&Group) -> usize| {
            self.groups.iter().all(|group| {
                let cosigners = || group.cosigners.iter();
                let mut listed =
                    cosigners().filter(|hub| context.federation.get_hub(**hub).is_some());
                cosigners().filter(|hub| merged.contains_key(hub)).count() >= get_quorum(group)
                    || listed.all(|hub| merged.contains_key(hub))
            })
        };
        if !has_merged(|group| group.transitional_read_quorum().max(group.threshold())) {
            self.deadline = now + OPTIONAL_REPLY_TIMEOUT;
        }
        // Former cosigners do not catch up after a restore, so a read quorum may lack a fact.
        let is_complete = has_merged(|group| group.cosigners.len()) || self.deadline <= now;
        if is_complete {
            context.io.store.put(&MERGED_VERSION, &(), &context.federation.version());
        }
        is_complete
    }

    fn is_searching(&self) -> bool {
        self.next_version >= self.merged_version
    }

    fn advance_search(&mut self, context: &Context) {
        let now = context.io.now.monotonic;
        let has_timed_out = self.deadline <= now;
        while self.is_searching() {
            match read_version(&context.io.store, self.next_version) {
                Some(file) => self.visit_version(context.hub_id, &file),
                // Hubs do not exchange version 1.
                None if has_timed_out || self.next_version == 1 => self.next_version -= 1,
                None => return,
            }
            self.deadline = now + OPTIONAL_REPLY_TIMEOUT;
        }
    }

    fn visit_version(&mut self, hub: HubId, file: &FederationFile) {
        let Some(entry) = file.hubs.iter().find(|entry| entry.id == hub) else {
            (self.next_version, self.has_membership_ended) = (self.next_version - 1, true);
            return;
        };
        if self.has_membership_ended
            && let Ok(federation) = Federation::new(file.clone())
        {
            tracing::info!(file.version, "hub was added again, and reads its former cosigners");
            self.groups.extend(federation.get_group(hub).cloned());
        }
        let oldest_group = entry.former_groups.first();
        let first_version = oldest_group.map_or(entry.group_version, |group| group.version);
        self.next_version = first_version.min(self.next_version).saturating_sub(1);
        self.has_membership_ended = oldest_group.is_none();
    }

    /// Asks the hubs in turn, since the new cosigners may have joined after that version.
    fn request_next_version(&mut self, context: &mut Context) {
        let hubs = context.federation.hubs();
        let hub = hubs[self.request_count % hubs.len()].id;
        self.request_count += 1;
        if self.is_searching()
            && let Some(link) = context.connect_to_hub(hub)
        {
            let request = FederationFrame::Request { version: self.next_version };
            context.io.send_early(link, EarlyFrame::new(request));
        }
    }
}
