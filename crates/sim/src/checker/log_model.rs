//! Where the stated limits of the session log apply. Moments are indexes into the history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use zoweave_protocol::{AgentId, Federation, Group, HubId, StateVersion, View};

use crate::LogFact;

#[derive(Default)]
pub(super) struct LogModel {
    groups: BTreeMap<HubId, GroupLog>,
    hubs: BTreeMap<HubId, HubDisk>,
    /// For each agent and group, when the last view was proposed in which both hubs had the entry.
    stored_entries: BTreeMap<(AgentId, HubId), usize>,
    /// Each agent's latest `EntryStored`.
    confirmation_indexes: BTreeMap<AgentId, usize>,
    /// Each agent's latest `ReportsReceived`.
    report_indexes: BTreeMap<AgentId, usize>,
    /// The version of each agent's last report, until an `EntryStored` covers it.
    unconfirmed_versions: BTreeMap<AgentId, StateVersion>,
    /// When each recovered agent last got no entry, or one with dropped claims.
    incomplete_imports: BTreeMap<AgentId, usize>,
    /// For each agent, the stated limit that explains its latest verdict `Unconfirmed`.
    explained_losses: BTreeMap<AgentId, Option<EntryLossCause>>,
    claim_digests: BTreeSet<[u8; 16]>,
    /// The paths between hubs that have a fault. A stopped or paused hub is paired with itself.
    outages: BTreeSet<[HubId; 2]>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EntryLossCause {
    Restore,
    /// A hub that has left the group was unreachable, and the group does not wait for it.
    UnreachableFormerMember,
}

#[derive(Default)]
struct GroupLog {
    /// Each view's first proposal.
    proposals: BTreeMap<View, usize>,
    /// Each view's first announcement.
    installations: BTreeMap<View, usize>,
    /// The proposals of the views whose acceptance overlapping restores of a majority undid.
    lost_proposals: BTreeSet<usize>,
    /// When each hub last left the group.
    departure_indexes: BTreeMap<HubId, usize>,
}

#[derive(Default)]
struct HubDisk {
    start_index: usize,
    /// When an outage of the hub, or of one of its paths, last began or ended.
    outage_index: usize,
    /// The highest counter that each cosigner has shown, unless restores of a majority lost it.
    stored_counters: BTreeMap<HubId, u64>,
    /// The `history_length` of the restored backup, until the hub opens it.
    restored_backup_index: Option<usize>,
    /// The latest restore, or its detection.
    invalid_index: usize,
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
    pub fn apply_restore(&mut self, hub: HubId, index: usize, backup_index: usize) {
        let disk = self.hubs.entry(hub).or_default();
        (disk.restored_backup_index, disk.invalid_index) = (Some(backup_index), index);
        (disk.undone_indexes, disk.undetected_restore) = (backup_index..index, None);
    }

    /// A hub can find its lost counter only at a later start, and then discards its logs.
    pub fn apply_restore_alert(&mut self, hub: HubId, index: usize) {
        let disk = self.hubs.entry(hub).or_default();
        (disk.invalid_index, disk.undetected_restore) = (index, None);
    }

    pub fn apply_outage(&mut self, hubs: [HubId; 2], is_active: bool, index: usize) {
        _ = if is_active { self.outages.insert(hubs) } else { self.outages.remove(&hubs) };
        hubs.into_iter().for_each(|hub| self.hubs.entry(hub).or_default().outage_index = index);
    }

    pub fn apply_federation(&mut self, old: &Federation, new: &Federation, index: usize) {
        for group in old.groups() {
            let has_left =
                |&hub: &HubId| new.get_group(group.home).is_none_or(|new| !new.contains(hub));
            let departures = group.members().filter(has_left).map(|hub| (hub, index));
            self.groups.entry(group.home).or_default().departure_indexes.extend(departures);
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
                log.lost_proposals.extend(log.proposals.get(view));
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
                disk.start_index = index;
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
            LogFact::ForgedCounterReceived { home } => {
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
                }
            }
            LogFact::ViewProposed { home, view } => {
                self.groups.entry(home).or_default().proposals.entry(view).or_insert(index);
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
                self.confirmation_indexes.insert(agent, index);
                if self.unconfirmed_versions.get(&agent) <= Some(&version) {
                    self.unconfirmed_versions.remove(&agent);
                }
                if let Some(home) = find_home(agent)
                    && let Some((_, &proposal_index)) =
                        self.groups[&home].proposals.iter().rfind(|(view, _)| view.primary == hub)
                {
                    self.stored_entries.insert((agent, home), proposal_index);
                }
            }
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

    /// Returns why a hub with the agent's entry may not have supplied it. Crashes and absences of
    /// members never lose an entry.
    fn find_loss_cause(&self, agent: AgentId, home: HubId) -> Option<EntryLossCause> {
        let since = self.stored_entries.get(&(agent, home)).copied().unwrap_or(0);
        let causes = self.list_view_hubs(home, since).flatten().filter_map(|hub| {
            if self.hubs[&hub].invalid_index > since {
                return Some(EntryLossCause::Restore);
            }
            let has_outage = self.hubs[&hub].outage_index > since
                || self.outages.iter().any(|hubs| hubs.contains(&hub));
            (has_outage && self.groups[&home].departure_indexes.get(&hub) > Some(&since))
                .then_some(EntryLossCause::UnreachableFormerMember)
        });
        causes.min()
    }

    /// Whether both hubs of a view have returned to disks that may lack the agent's last report while
    /// the primary's group has lost its counter, or a majority has lost the view that stored it.
    pub fn has_hidden_rollback(&self, agent: AgentId, home: HubId) -> bool {
        let since = self.stored_entries.get(&(agent, home)).copied().unwrap_or(0);
        let may_lose_report = |restore: &HiddenRestore| {
            restore.start_index > since
                && (self.unconfirmed_versions.contains_key(&agent)
                    || self
                        .confirmation_indexes
                        .get(&agent)
                        .is_none_or(|&index| restore.backup_index <= index))
        };
        self.list_view_hubs(home, since).any(|hubs @ [primary, _]| {
            self.hubs[&primary].counter_loss_index > since
                && hubs.iter().all(|hub| self.hubs[hub].hidden_restores.iter().any(may_lose_report))
        }) || self.has_lost_view(agent, home)
    }

    /// Whether overlapping restores of a majority have lost the view that stored the agent's entry.
    pub fn has_lost_view(&self, agent: AgentId, home: HubId) -> bool {
        let since = self.stored_entries.get(&(agent, home));
        since.is_some_and(|since| self.groups[&home].lost_proposals.contains(since))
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

    pub fn has_incomplete_import_since(&self, agent: AgentId, index: usize) -> bool {
        self.incomplete_imports.get(&agent) > Some(&index)
    }

    /// Returns the primary and the backup of each view that was proposed at or after `since`.
    fn list_view_hubs(&self, home: HubId, since: usize) -> impl Iterator<Item = [HubId; 2]> {
        let proposals = self.groups.get(&home).into_iter().flat_map(|group| &group.proposals);
        (proposals.filter(move |(_, index)| **index >= since))
            .map(|(view, _)| [view.primary, view.backup])
    }
}
