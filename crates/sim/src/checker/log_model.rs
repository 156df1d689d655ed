//! Where the stated limits of the session log apply. Moments are indexes into the history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use zoweave_protocol::{AgentId, Federation, Group, HubId, StateVersion, View};

use crate::LogFact;

#[derive(Default)]
pub(super) struct LogModel {
    /// By the hub's index.
    hub_ids: Vec<HubId>,
    groups: BTreeMap<HubId, GroupLog>,
    hubs: BTreeMap<HubId, HubDisk>,
    /// Each agent's latest confirmation in each group.
    stored_entries: BTreeMap<(AgentId, HubId), Confirmation>,
    /// Each agent's latest `ReportsReceived`.
    report_indexes: BTreeMap<AgentId, usize>,
    /// The version of each agent's last report, until an `EntryStored` covers it.
    unconfirmed_versions: BTreeMap<AgentId, StateVersion>,
    /// When each recovered agent last got no entry, or one with dropped claims.
    incomplete_imports: BTreeMap<AgentId, usize>,
    /// The stream and the sender's fence of each watermark that a recovered agent got.
    imported_watermarks: BTreeSet<([u8; 8], Option<u32>)>,
    /// For each agent, the stated limit that explains its latest verdict `Unconfirmed`.
    explained_losses: BTreeMap<AgentId, Option<EntryLossCause>>,
    claim_digests: BTreeSet<[u8; 16]>,
    /// The tag on each hub's disk, by group.
    stored_tags: BTreeMap<(HubId, HubId), u64>,
    /// The paths between hubs that have a fault. A stopped or paused hub is paired with itself.
    outages: BTreeSet<[HubId; 2]>,
}

#[derive(Clone, Copy)]
struct Confirmation {
    index: usize,
    view: View,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EntryLossCause {
    /// A majority was rolled back and not yet trusted again.
    Restore,
    /// The same, if an unreachable hub that has left the group counts as rolled back.
    UnreachableFormerMember,
}

#[derive(Default)]
struct GroupLog {
    /// Each view's first proposal.
    proposals: BTreeMap<View, usize>,
    /// Each view's first announcement.
    installations: BTreeMap<View, usize>,
    /// The views whose start overlapping restores of a majority undid.
    lost_views: BTreeSet<View>,
    /// Oldest first.
    versions: Vec<Group>,
    rollbacks: Vec<Rollback>,
}

/// Lasts from a member's restore until it has installed a view.
struct Rollback {
    hub: HubId,
    indexes: Range<usize>,
    /// The `history_length` of the backup.
    backup_index: usize,
}

impl GroupLog {
    fn end_rollbacks(&mut self, hub: HubId, index: usize) {
        for rollback in self.rollbacks.iter_mut().filter(|rollback| rollback.hub == hub) {
            rollback.indexes.end = rollback.indexes.end.min(index);
        }
    }

    /// Whether, at one moment after `stored`, the selected rollbacks and the members that `is_absent`
    /// were a majority of the group's version at that confirmation, or of a later one.
    fn has_majority_rollback(
        &self,
        stored: Option<Confirmation>,
        is_selected: impl Fn(&Rollback) -> bool,
        is_absent: impl Fn(HubId) -> bool,
    ) -> bool {
        let (since, version) =
            stored.map_or((0, 0), |stored| (stored.index, stored.view.group_version));
        let rollbacks =
            Vec::from_iter(self.rollbacks.iter().filter(|rollback| is_selected(rollback)));
        let mut moments =
            rollbacks.iter().map(|rollback| rollback.indexes.start.max(since)).chain([since]);
        moments.any(|moment| {
            let is_lost = |hub| {
                is_absent(hub)
                    || rollbacks
                        .iter()
                        .any(|rollback| rollback.hub == hub && rollback.indexes.contains(&moment))
            };
            self.versions
                .iter()
                .any(|group| group.version >= version && has_majority(group, is_lost))
        })
    }
}

pub(super) fn has_majority(group: &Group, is_selected: impl Fn(HubId) -> bool) -> bool {
    2 * group.members().filter(|&hub| is_selected(hub)).count() > group.members().count()
}

#[derive(Default)]
struct HubDisk {
    /// When an outage of the hub, or of one of its paths, last began or ended.
    outage_index: usize,
    /// The highest counter that each cosigner has shown, unless restores of a majority lost it.
    stored_counters: BTreeMap<HubId, u64>,
    /// The `history_length` of the restored backup, until the hub opens it.
    restored_backup_index: Option<usize>,
    /// When restores of a majority, or a dishonest member, last hid a replicated counter.
    counter_loss_index: usize,
    /// The moments that the latest restore undid.
    undone_indexes: Range<usize>,
    hidden_restores: Vec<HiddenRestore>,
    /// A restore that the group's counter shows, with the disk's counter, until the hub reports it.
    undetected_restore: Option<(u64, HiddenRestore)>,
}

/// A restore that the rollback counter cannot show.
struct HiddenRestore {
    start_index: usize,
    backup_index: usize,
}

impl HubDisk {
    /// Hides `undetected_restore` unless a majority of `group` has a higher counter.
    fn update_hidden_restores(&mut self, group: Option<&Group>) {
        let restore = self.undetected_restore.take_if(|(counter, _)| {
            let is_ahead = |peer: &&HubId| self.stored_counters.get(*peer) > Some(counter);
            group.is_none_or(|group| {
                2 * (1 + group.cosigners.iter().filter(is_ahead).count()) <= group.members().count()
            })
        });
        self.hidden_restores.extend(restore.map(|(_, restore)| restore));
    }
}

impl LogModel {
    pub fn new(federation: &Federation) -> Self {
        let hub_ids = federation.hubs().iter().map(|hub| hub.id).collect();
        let mut model = Self { hub_ids, ..Self::default() };
        model.apply_federation(federation);
        model
    }

    pub fn apply_restore(&mut self, hub: HubId, index: usize, backup_index: usize) {
        let disk = self.hubs.entry(hub).or_default();
        disk.restored_backup_index = Some(backup_index);
        (disk.undone_indexes, disk.undetected_restore) = (backup_index..index, None);
        for log in self.groups.values_mut() {
            log.end_rollbacks(hub, index);
            log.rollbacks.push(Rollback { hub, indexes: index..usize::MAX, backup_index });
        }
    }

    pub fn apply_restore_alert(&mut self, hub: HubId) {
        self.hubs.entry(hub).or_default().undetected_restore = None;
    }

    pub fn apply_outage(&mut self, hubs: [HubId; 2], is_active: bool, index: usize) {
        _ = if is_active { self.outages.insert(hubs) } else { self.outages.remove(&hubs) };
        hubs.into_iter().for_each(|hub| self.hubs.entry(hub).or_default().outage_index = index);
    }

    pub fn apply_federation(&mut self, federation: &Federation) {
        for group in federation.groups() {
            let versions = &mut self.groups.entry(group.home).or_default().versions;
            if versions.last().is_none_or(|last| last.version != group.version) {
                versions.push(group.clone());
            }
        }
    }

    /// Records the counters and views that overlapping restores of `hubs` lose, if they are a majority.
    pub fn apply_overlapping_restores(&mut self, group: &Group, hubs: &[HubId], index: usize) {
        let is_majority = |count: usize| 2 * count > group.members().count();
        if !is_majority(hubs.len()) {
            return;
        }
        let disk = self.hubs.entry(group.home).or_default();
        disk.counter_loss_index = index;
        disk.stored_counters.retain(|hub, _| !hubs.contains(hub));
        disk.update_hidden_restores(Some(group));
        let log = self.groups.entry(group.home).or_default();
        for (view, index) in &log.installations {
            let has_lost_view = |hub: &&HubId| self.hubs[*hub].undone_indexes.contains(index);
            if is_majority(hubs.iter().filter(has_lost_view).count()) {
                log.lost_views.insert(*view);
            }
        }
    }

    /// `own_group` is the latest group of `hub`, and `find_home` returns an agent's latest group.
    pub fn apply_fact(
        &mut self,
        (hub, own_group): (HubId, Option<&Group>),
        fact: &LogFact,
        index: usize,
        find_home: impl Fn(AgentId) -> Option<HubId>,
    ) {
        match *fact {
            LogFact::DiskOpened { counter } => {
                let disk = self.hubs.entry(hub).or_default();
                if let Some(backup_index) = disk.restored_backup_index.take() {
                    disk.undetected_restore =
                        Some((counter, HiddenRestore { start_index: index, backup_index }));
                    disk.update_hidden_restores(own_group);
                }
            }
            LogFact::CounterStored { home, counter } => {
                let stored =
                    self.hubs.entry(home).or_default().stored_counters.entry(hub).or_default();
                *stored = counter.max(*stored);
            }
            LogFact::ForgedCounterReceived { home, forger } => {
                let disk = self.hubs.entry(home).or_default();
                if hub == home
                    && disk.undetected_restore.is_some()
                    && let Some((&peer, _)) =
                        disk.stored_counters.iter().max_by_key(|(_, counter)| **counter)
                {
                    disk.counter_loss_index = index;
                    let counters = disk.stored_counters.clone();
                    disk.stored_counters.remove(&peer);
                    disk.update_hidden_restores(own_group);
                    disk.stored_counters = counters;
                    // A member that hides its state counts as rolled back.
                    let rollback = Rollback {
                        hub: self.hub_ids[forger],
                        indexes: index..index + 1,
                        backup_index: usize::MAX,
                    };
                    self.groups.entry(home).or_default().rollbacks.push(rollback);
                }
            }
            LogFact::ViewProposed { home, view } => {
                let log = self.groups.entry(home).or_default();
                log.proposals.entry(view).or_insert(index);
                if self.stored_tags.get(&(hub, home)) == Some(&view.number) {
                    log.end_rollbacks(hub, index);
                }
            }
            LogFact::InstallAcknowledged { home } => {
                self.groups.entry(home).or_default().end_rollbacks(hub, index);
            }
            LogFact::LogStored { ref change, is_restored } => {
                let (log, tag) =
                    (self.groups.entry(change.home).or_default(), change.state.position.tag);
                let is_new_tag = self.stored_tags.insert((hub, change.home), tag) != Some(tag);
                // A proposer can also read the log of a view that it led before its restore.
                let restore_index = self.hubs.get(&hub).map_or(0, |disk| disk.undone_indexes.end);
                let is_own_view = |(view, proposal_index): (&View, &usize)| {
                    (view.number, view.primary) == (tag, hub) && *proposal_index > restore_index
                };
                if is_new_tag
                    && !is_restored
                    && !change.state.is_dirty
                    && log.proposals.iter().any(is_own_view)
                {
                    log.end_rollbacks(hub, index);
                }
            }
            LogFact::EntryMissing { agent } => {
                let homes = (self.groups.keys().copied())
                    .filter(|&home| self.stored_entries.contains_key(&(agent, home)));
                let causes = homes
                    .chain(find_home(agent))
                    .filter_map(|home| self.find_loss_cause(agent, home));
                self.explained_losses.insert(agent, causes.min());
            }
            LogFact::ViewInstalled { home, view } => {
                let group = self.groups.entry(home).or_default();
                group.installations.entry(view).or_insert(index);
            }
            LogFact::EntryStored { agent, version } => {
                if self.unconfirmed_versions.get(&agent) <= Some(&version) {
                    self.unconfirmed_versions.remove(&agent);
                }
                if let Some(home) = find_home(agent)
                    && let Some((&view, _)) = (self.groups[&home].proposals.iter())
                        .filter(|(view, _)| view.primary == hub)
                        .max_by_key(|(_, index)| **index)
                {
                    self.stored_entries.insert((agent, home), Confirmation { index, view });
                }
            }
            LogFact::VersionsConfirmed { .. } => {}
            LogFact::WatermarksSent { ref positions } => self
                .imported_watermarks
                .extend(positions.iter().map(|position| (position.stream, position.sender_fence))),
            LogFact::IncompleteEntrySent { agent } => {
                _ = self.incomplete_imports.insert(agent, index)
            }
            LogFact::ReportsReceived(ref reports) => {
                for report in reports {
                    self.report_indexes.insert(report.agent, index);
                    self.unconfirmed_versions.insert(report.agent, report.entry.version);
                    self.claim_digests.extend(report.entry.claims.iter().map(|claim| claim.digest));
                }
            }
        }
    }

    /// Returns why the group may have lost the agent's entry. Crashes and absences of members, and the
    /// rollback of any minority, never lose one.
    fn find_loss_cause(&self, agent: AgentId, home: HubId) -> Option<EntryLossCause> {
        let (log, stored) =
            (self.groups.get(&home)?, self.stored_entries.get(&(agent, home)).copied());
        let since = stored.map_or(0, |stored| stored.index);
        // A primary that keeps running and answering carries its log over any restore of the others.
        let proposal_index = stored.map_or(0, |stored| log.proposals[&stored.view]);
        let mut views = log.proposals.iter().filter(|(_, index)| **index >= proposal_index);
        if stored.is_some() && !views.any(|(view, _)| self.has_outage(view.primary, since)) {
            return None;
        }
        let is_unreachable_former_member = |hub| self.is_unreachable_former_member(log, hub, since);
        if log.has_majority_rollback(stored, |_| true, |_| false) {
            return Some(EntryLossCause::Restore);
        }
        log.has_majority_rollback(stored, |_| true, is_unreachable_former_member)
            .then_some(EntryLossCause::UnreachableFormerMember)
    }

    /// Whether a majority has returned to disks that may lack the agent's last report, with a primary whose
    /// group has lost its counter, or a majority has lost the view that stored that report.
    pub fn has_hidden_rollback(&self, agent: AgentId, home: HubId) -> bool {
        let Some(log) = self.groups.get(&home) else { return false };
        let stored = self.stored_entries.get(&(agent, home)).copied();
        let since = stored.map_or(0, |stored| log.proposals[&stored.view]);
        let may_lack_report = |backup_index| {
            self.unconfirmed_versions.contains_key(&agent)
                || stored.is_none_or(|stored| backup_index <= stored.index)
        };
        let has_hidden_restore = |disk: &HubDisk| {
            let mut restores = disk.hidden_restores.iter();
            disk.counter_loss_index > since
                && restores.any(|restore| {
                    restore.start_index > since && may_lack_report(restore.backup_index)
                })
        };
        let mut views = log.proposals.iter().filter(|(_, index)| **index >= since);
        (views.any(|(view, _)| has_hidden_restore(&self.hubs[&view.primary]))
            && log.has_majority_rollback(
                stored,
                |rollback| may_lack_report(rollback.backup_index),
                |_| false,
            ))
            || self.has_lost_view(agent, home)
    }

    /// Whether overlapping restores of a majority have lost the view that stored the agent's entry.
    pub fn has_lost_view(&self, agent: AgentId, home: HubId) -> bool {
        let stored = self.stored_entries.get(&(agent, home));
        stored.is_some_and(|stored| self.groups[&home].lost_views.contains(&stored.view))
    }

    /// Returns whether a majority of the group was rolled back and not yet trusted again at a moment after
    /// `since`. A former member counts if it was unreachable after `index`.
    pub fn find_majority_rollback(
        &self,
        home: HubId,
        since: usize,
        index: usize,
    ) -> Option<EntryLossCause> {
        let log = &self.groups[&home];
        let is_recent = |rollback: &Rollback| rollback.indexes.end > since;
        if log.has_majority_rollback(None, is_recent, |_| false) {
            return Some(EntryLossCause::Restore);
        }
        log.has_majority_rollback(None, is_recent, |hub| {
            self.is_unreachable_former_member(log, hub, index)
        })
        .then_some(EntryLossCause::UnreachableFormerMember)
    }

    fn is_unreachable_former_member(&self, log: &GroupLog, hub: HubId, since: usize) -> bool {
        log.versions.last().is_some_and(|group| !group.contains(hub)) && self.has_outage(hub, since)
    }

    fn has_outage(&self, hub: HubId, since: usize) -> bool {
        self.hubs.get(&hub).is_some_and(|disk| disk.outage_index > since)
            || self.outages.iter().any(|hubs| hubs.contains(&hub))
    }

    /// Whether the members that are rolled back and not yet trusted again stay a minority with `hub`.
    pub fn may_roll_back(&self, hub: HubId) -> bool {
        self.groups.values().all(|log| {
            let is_open = |rollback: &Rollback| rollback.indexes.end == usize::MAX;
            !log.has_majority_rollback(None, is_open, |member| member == hub)
        })
    }

    pub fn get_report_index(&self, agent: AgentId) -> usize {
        self.report_indexes.get(&agent).copied().unwrap_or(0)
    }

    pub fn get_loss_cause(&self, agent: AgentId) -> Option<EntryLossCause> {
        *self.explained_losses.get(&agent)?
    }

    pub fn was_claim_reported(&self, digest: [u8; 16]) -> bool {
        self.claim_digests.contains(&digest)
    }

    /// Whether an imported watermark of `stream` stands for a claim of a send with a fence below `fence`.
    pub fn has_watermark_below_fence(&self, stream: [u8; 8], fence: u32) -> bool {
        self.imported_watermarks.range((stream, None)..(stream, Some(fence))).next().is_some()
    }

    pub fn has_incomplete_import_since(&self, agent: AgentId, index: usize) -> bool {
        self.incomplete_imports.get(&agent) > Some(&index)
    }
}
