//! Where the stated limits of the session log apply. Moments are indexes into the history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use zoweave_protocol::{AgentId, Group, HubId, Instant, StateVersion, View};

use crate::LogFact;

/// A proposer waits at least this long for a source that has not refused a dial.
const MIN_SOURCE_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// The recovered agents that got no entry, or one with dropped claims.
    incomplete_imports: BTreeSet<AgentId>,
    /// For each agent, whether a stated limit explains its latest verdict `Unconfirmed`.
    explained_losses: BTreeMap<AgentId, bool>,
    claim_digests: BTreeSet<[u8; 16]>,
}

#[derive(Default)]
struct GroupLog {
    /// The last installed view, and those proposed since. Any may be the next one's source.
    source_views: Vec<View>,
    /// Each view's first proposal.
    proposals: BTreeMap<View, usize>,
    /// Each view's first announcement.
    installations: BTreeMap<View, usize>,
    /// The proposals of the views whose acceptance overlapping restores of a majority undid.
    lost_proposals: BTreeSet<usize>,
    /// When a view last started empty while a source had not answered.
    abandoned_index: usize,
    /// By proposer.
    latest_reads: BTreeMap<HubId, LogRead>,
}

/// One proposal's wait for the logs of the last view. Frames do not show when it ended, because the
/// `InstallLog` leaves only once it is durable.
struct LogRead {
    start_index: usize,
    earliest_timeout: Instant,
    /// The descriptions that arrived before `earliest_timeout`.
    description_count: usize,
    /// The hubs that described their log, and were running at `start_index`. Any other may have
    /// refused a dial.
    running_sources: BTreeSet<HubId>,
    /// Whether the previous proposal lacked a source. It may have emptied the proposer's log while
    /// no link could carry its `InstallLog`.
    follows_failed_read: bool,
    has_sent_installation: bool,
}

#[derive(Default)]
struct HubDisk {
    start_index: usize,
    /// The highest counter that each cosigner has shown, unless restores of a majority lost it.
    stored_counters: BTreeMap<HubId, u64>,
    /// The `history_length` of the restored backup, until the hub opens it.
    restored_backup_index: Option<usize>,
    /// The latest restore, or start on a marked disk.
    invalid_index: usize,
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

impl GroupLog {
    fn lacks_source(&self, proposer: HubId) -> bool {
        let description_count = (self.latest_reads.get(&proposer))
            .filter(|read| !read.follows_failed_read)
            .map_or(0, |read| read.description_count.min(read.running_sources.len()));
        self.source_views.iter().any(|view| {
            [view.primary, view.backup].iter().filter(|source| **source != proposer).count()
                > description_count
        })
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

    /// Records the counters and views that overlapping restores of `hubs` lose, if they are a majority.
    pub fn apply_overlapping_restores(&mut self, group: &Group, hubs: &[HubId]) {
        let is_majority = |count: usize| 2 * count > group.members().count();
        if !is_majority(hubs.len()) {
            return;
        }
        let disk = self.hubs.entry(group.home).or_default();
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
        (index, time): (usize, Instant),
        find_home: impl Fn(AgentId) -> Option<HubId>,
    ) {
        match *fact {
            LogFact::DiskOpened { counter, is_marked } => {
                let disk = self.hubs.entry(hub).or_default();
                disk.start_index = index;
                if let Some(backup_index) = disk.restored_backup_index.take()
                    && !is_marked
                {
                    disk.undetected_restore =
                        Some((counter, HiddenRestore { start_index: index, backup_index }));
                    disk.update_hidden_restores(own_group);
                }
                if is_marked {
                    disk.invalid_index = index;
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
                    let counters = disk.stored_counters.clone();
                    disk.stored_counters.remove(&peer);
                    disk.update_hidden_restores(own_group);
                    disk.stored_counters = counters;
                }
            }
            LogFact::PromiseRequested { home } => {
                let group = self.groups.entry(home).or_default();
                let follows_failed_read = group.latest_reads.get(&hub).is_some_and(|read| {
                    !read.has_sent_installation
                        && read.start_index > self.hubs[&hub].start_index
                        && group.lacks_source(hub)
                });
                let read = LogRead {
                    start_index: index,
                    earliest_timeout: time + MIN_SOURCE_TIMEOUT,
                    description_count: 0,
                    running_sources: BTreeSet::new(),
                    follows_failed_read,
                    has_sent_installation: false,
                };
                group.latest_reads.insert(hub, read);
            }
            LogFact::DescriptionReceived { home } => {
                if let Some(read) = self.groups.entry(home).or_default().latest_reads.get_mut(&hub)
                {
                    read.description_count += usize::from(time < read.earliest_timeout);
                }
            }
            LogFact::ViewProposed { home, view, is_empty } => {
                let group = self.groups.entry(home).or_default();
                if is_empty && group.lacks_source(hub) {
                    group.abandoned_index = index;
                }
                group.latest_reads.entry(hub).and_modify(|read| read.has_sent_installation = true);
                group.source_views.push(view);
                group.proposals.entry(view).or_insert(index);
            }
            LogFact::LogOpened { home, tag } | LogFact::LogDescribed { home, tag } => {
                let group = self.groups.entry(home).or_default();
                for read in group.latest_reads.values_mut() {
                    if let LogFact::LogDescribed { .. } = fact
                        && read.start_index > self.hubs[&hub].start_index
                    {
                        read.running_sources.insert(hub);
                    }
                }
                // A crash kept a step 3 that no frame has shown.
                if tag != 0
                    && group.proposals.keys().all(|view| view.number != tag)
                    && group.lacks_source(hub)
                {
                    group.abandoned_index = index;
                }
            }
            LogFact::EntryMissing { agent } => {
                let is_explained = self.groups.keys().any(|&home| {
                    self.stored_entries.contains_key(&(agent, home))
                        && self.may_have_lost_entry(agent, home)
                }) || find_home(agent)
                    .is_some_and(|home| self.may_have_lost_entry(agent, home));
                self.explained_losses.insert(agent, is_explained);
            }
            LogFact::ViewInstalled { home, view } => {
                let group = self.groups.entry(home).or_default();
                group.installations.entry(view).or_insert(index);
                group.source_views.retain(|source| *source >= view);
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
            LogFact::IncompleteEntrySent { agent } => _ = self.incomplete_imports.insert(agent),
            LogFact::ReportsReceived(ref reports) => {
                for report in reports {
                    self.report_indexes.insert(report.agent, index);
                    self.unconfirmed_versions.insert(report.agent, report.entry.version);
                    self.claim_digests.extend(report.entry.claims.iter().map(|claim| claim.digest));
                }
            }
        }
    }

    /// Whether a hub with the agent's entry was restored, crashed while marked, or was away while
    /// the group needed its log. Crashes alone never lose an entry.
    fn may_have_lost_entry(&self, agent: AgentId, home: HubId) -> bool {
        let since = self.stored_entries.get(&(agent, home)).copied().unwrap_or(0);
        self.groups.get(&home).is_some_and(|group| group.abandoned_index > since)
            || self.list_disks(home, since).flatten().any(|disk| disk.invalid_index > since)
    }

    /// Whether both hubs of a view have returned to disks whose restore no counter shows, and
    /// which may lack the agent's last report, or a majority has lost the view that stored it.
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
        (self.list_disks(home, since))
            .any(|disks| disks.iter().all(|disk| disk.hidden_restores.iter().any(may_lose_report)))
            || self.has_lost_view(agent, home)
    }

    /// Whether overlapping restores of a majority have lost the view that stored the agent's entry.
    pub fn has_lost_view(&self, agent: AgentId, home: HubId) -> bool {
        let since = self.stored_entries.get(&(agent, home));
        since.is_some_and(|since| self.groups[&home].lost_proposals.contains(since))
    }

    pub fn get_report_index(&self, agent: AgentId) -> usize {
        self.report_indexes.get(&agent).copied().unwrap_or(0)
    }

    pub fn is_lost_entry_explained(&self, agent: AgentId) -> bool {
        self.explained_losses.get(&agent) == Some(&true)
    }

    pub fn was_claim_reported(&self, digest: [u8; 16]) -> bool {
        self.claim_digests.contains(&digest)
    }

    pub fn has_incomplete_import(&self, agent: AgentId) -> bool {
        self.incomplete_imports.contains(&agent)
    }

    /// Returns the two disks of each view that was proposed at or after `since`.
    fn list_disks(&self, home: HubId, since: usize) -> impl Iterator<Item = [&HubDisk; 2]> {
        let proposals = self.groups.get(&home).into_iter().flat_map(|group| &group.proposals);
        (proposals.filter(move |(_, index)| **index >= since))
            .map(|(view, _)| [view.primary, view.backup].map(|hub| &self.hubs[&hub]))
    }
}
