//! The invariants of docs/protocol/quorum-log.md, on the logs that the hubs' disks hold.
//!
//! A view grows only after a majority has synced its log. So the first clean log with a tag, on any
//! disk, is the log with which that view starts.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_hub::StoredHead;
use zoweave_protocol::session_log::LoggedClaim;
use zoweave_protocol::wire::feed::{Position, SessionSummary};
use zoweave_protocol::{AgentId, Digest, HubId, Instant, StateVersion, Timestamp, codec};

use super::log_model::{EntryLossCause, has_majority};
use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::world::START_TIME;
use crate::{HubFact, LogChange, LogFact, Observation};

#[derive(Default)]
pub(super) struct QuorumInvariants {
    groups: BTreeMap<HubId, GroupHistory>,
    /// The claims of each report.
    reports: BTreeMap<(AgentId, StateVersion), Vec<LoggedClaim>>,
    claim_expiries: BTreeMap<Item, (AgentId, Timestamp)>,
    /// The history index at which a hub last received each item from a node.
    report_indexes: BTreeMap<Item, usize>,
}

/// What a report adds to an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Version(AgentId, StateVersion),
    Claim([u8; 16]),
}

#[derive(Default)]
struct GroupHistory {
    logs: BTreeMap<HubId, Log>,
    views: BTreeMap<u64, ViewHistory>,
    /// The view that each hub has last sent as its primary.
    proposed_numbers: BTreeMap<usize, u64>,
    fingerprints: BTreeMap<Position, u128>,
    /// The highest version of each agent that each hub has ever stored.
    stored_versions: BTreeMap<(HubId, AgentId), StateVersion>,
}

#[derive(Clone, Default)]
struct Log {
    entries: BTreeMap<AgentId, (StoredHead, BTreeSet<[u8; 16]>)>,
    watermarks: BTreeMap<AgentId, Vec<LoggedClaim>>,
    /// Of the entries' summaries.
    fingerprint: u128,
    /// The tag, while the log is clean.
    tag: Option<u64>,
}

#[derive(Default)]
struct ViewHistory {
    /// With the history index at which a disk first had it.
    initial_log: Option<(Log, usize)>,
    is_started: bool,
    /// Of every clean log with this tag.
    items: BTreeSet<Item>,
    confirmed_versions: Vec<ConfirmedVersion>,
}

/// With the history index of its confirmation.
type ConfirmedVersion = ((AgentId, StateVersion), usize);

impl GroupHistory {
    /// Returns the history index of the first log of any view from `number` on. After a rollback of a
    /// majority, a lower number can follow a higher one.
    fn find_first_index(&self, number: u64) -> usize {
        let logs = self.views.range(number..).filter_map(|(_, view)| view.initial_log.as_ref());
        logs.map(|(_, index)| *index).min().unwrap_or(0)
    }
}

impl Check<'_> for QuorumInvariants {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::Log { hub, ref fact } => self.check_fact(
                model,
                hub,
                fact,
                START_TIME + record.time.duration_since(Instant(0)),
            ),
            Observation::Hub { hub, fact: HubFact::EntrySent { agent, ref entry, .. } } => {
                let is_stored = model.list_groups().any(|group| {
                    let Some(history) = self.groups.get(&group.home) else { return false };
                    has_majority(group, |hub| {
                        history.stored_versions.get(&(hub, agent)) >= Some(&entry.version)
                    })
                });
                ensure!(
                    is_stored,
                    "hub {hub} sent an entry of {agent} before a majority stored {:?}",
                    entry.version
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

impl QuorumInvariants {
    fn check_fact(
        &mut self,
        model: &Model,
        hub: usize,
        fact: &LogFact,
        now: Timestamp,
    ) -> Result<(), String> {
        match *fact {
            LogFact::ReportsReceived(ref reports) => {
                for report in reports {
                    let (agent, entry) = (report.agent, &report.entry);
                    self.reports.insert((agent, entry.version), entry.claims.clone());
                    let expiries = entry
                        .claims
                        .iter()
                        .map(|claim| (Item::Claim(claim.digest), (agent, claim.expires_at)));
                    self.claim_expiries.extend(expiries);
                    let claims = entry.claims.iter().map(|claim| Item::Claim(claim.digest));
                    let items = claims.chain([Item::Version(agent, entry.version)]);
                    self.report_indexes.extend(items.map(|item| (item, model.index)));
                }
            }
            LogFact::ViewProposed { home, view } => {
                self.groups.entry(home).or_default().proposed_numbers.insert(hub, view.number);
            }
            LogFact::ViewInstalled { home, view } => {
                self.groups
                    .entry(home)
                    .or_default()
                    .views
                    .entry(view.number)
                    .or_default()
                    .is_started = true;
            }
            LogFact::VersionsConfirmed { home, ref versions } => {
                let group = self.groups.entry(home).or_default();
                let number = group.proposed_numbers[&hub];
                let versions = &Vec::from_iter(versions.iter().map(|&key| (key, model.index)));
                group.views.entry(number).or_default().confirmed_versions.extend(versions);
                for (&later, view) in self.groups[&home].views.range(number + 1..) {
                    let Some((log, _)) = &view.initial_log else { continue };
                    self.check_coverage(model, home, (later, log), (number, versions))?;
                }
            }
            LogFact::LogStored { ref change, .. } => self.check_change(model, hub, change, now)?,
            _ => {}
        }
        Ok(())
    }

    fn check_change(
        &mut self,
        model: &Model,
        hub: usize,
        change: &LogChange,
        now: Timestamp,
    ) -> Result<(), String> {
        let (hub_id, home, position) = (model.get_hub_id(hub), change.home, change.state.position);
        let group = self.groups.entry(home).or_default();
        let log = group.logs.entry(hub_id).or_default();
        let added_items = log.apply_change(change);
        for entry in &change.entries {
            let version = group.stored_versions.entry((hub_id, entry.agent)).or_default();
            *version = entry.head.unwrap_or_default().summary.version.max(*version);
        }
        let tag = (!change.state.is_dirty).then_some(position.tag);
        let is_new_tag = std::mem::replace(&mut log.tag, tag) != tag;
        let Some(tag) = tag else { return Ok(()) };
        ensure!(
            *group.fingerprints.entry(position).or_insert(log.fingerprint) == log.fingerprint,
            "the log of hub {hub} at {position:?} differs from another at that position"
        );
        let view = group.views.entry(tag).or_default();
        view.items.extend(if is_new_tag { log.list_items().collect() } else { added_items });
        if view.initial_log.is_some() || tag == 0 {
            return Ok(());
        }
        view.initial_log = Some((log.clone(), model.index));
        let group = &self.groups[&home];
        let log = &group.logs[&hub_id];
        for (&number, earlier) in group.views.range(..tag) {
            self.check_coverage(model, home, (tag, log), (number, &earlier.confirmed_versions))?;
        }
        self.check_abandoned_items(model, home, (tag, log), now)
    }

    /// Every confirmed report is in the log of every later view.
    fn check_coverage(
        &self,
        model: &Model,
        home: HubId,
        (number, log): (u64, &Log),
        (earlier_number, confirmed_versions): (u64, &[ConfirmedVersion]),
    ) -> Result<(), String> {
        for (key @ (agent, version), index) in confirmed_versions {
            let is_covered = log.entries.get(agent).is_some_and(|(head, digests)| {
                let mut claims = self.reports.get(key).into_iter().flatten();
                head.summary.version >= *version
                    && claims.all(|claim| {
                        digests.contains(&claim.digest)
                            || claim.expires_at <= head.horizon
                            || log.has_watermark(*agent, claim)
                    })
            });
            let find_since = || self.groups[&home].find_first_index(earlier_number);
            ensure!(
                is_covered || is_beyond_limit(model, home, find_since(), *index),
                "view {number} lacks the confirmed report {version:?} of {agent}"
            );
        }
        Ok(())
    }

    /// A report that a view started without appears in no later view, unless a node has repeated it.
    fn check_abandoned_items(
        &self,
        model: &Model,
        home: HubId,
        (number, log): (u64, &Log),
        now: Timestamp,
    ) -> Result<(), String> {
        let views = &self.groups[&home].views;
        let Some((
            &last_number,
            last @ ViewHistory { initial_log: Some((last_log, start_index)), .. },
        )) = views.range(..number).rfind(|(_, view)| view.is_started)
        else {
            return Ok(());
        };
        // A member can still have an expired claim that the others have dropped.
        let is_dropped = |item: &Item| {
            self.claim_expiries.get(item).is_some_and(|&(agent, expiry)| {
                let horizon = last_log.entries.get(&agent).map(|(head, _)| head.horizon);
                Some(expiry) <= horizon.min(Some(now))
            })
        };
        for item in log.list_items().filter(|item| !last.items.contains(item) && !is_dropped(item))
        {
            let origin = views.range(..last_number).find(|(_, view)| view.items.contains(&item));
            ensure!(
                self.report_indexes.get(&item) > Some(start_index)
                    || origin.is_none_or(|(&origin, _)| {
                        let since = self.groups[&home].find_first_index(origin);
                        is_beyond_limit(model, home, since, *start_index)
                    }),
                "view {number} has {item:?}, which view {last_number} started without"
            );
        }
        Ok(())
    }
}

impl Log {
    /// Returns the items that the change adds.
    fn apply_change(&mut self, change: &LogChange) -> Vec<Item> {
        let mut items = Vec::new();
        for entry in &change.entries {
            let agent = entry.agent;
            let old = self.entries.remove(&agent);
            self.watermarks.insert(agent, entry.watermarks.clone());
            for head in old.iter().map(|(head, _)| head).chain(&entry.head) {
                self.fingerprint ^= hash_summary(agent, head.summary);
            }
            let (Some(head), (_, mut digests)) = (entry.head, old.unwrap_or_default()) else {
                continue;
            };
            entry.removed_digests.iter().for_each(|digest| _ = digests.remove(digest));
            digests.extend(&entry.added_digests);
            items.push(Item::Version(agent, head.summary.version));
            items.extend(entry.added_digests.iter().copied().map(Item::Claim));
            self.entries.insert(agent, (head, digests));
        }
        items
    }

    fn has_watermark(&self, agent: AgentId, claim: &LoggedClaim) -> bool {
        self.watermarks
            .get(&agent)
            .into_iter()
            .flatten()
            .any(|watermark| watermark.covers_claim(claim))
    }

    fn list_items(&self) -> impl Iterator<Item = Item> {
        self.entries.iter().flat_map(|(&agent, (head, digests))| {
            digests
                .iter()
                .copied()
                .map(Item::Claim)
                .chain([Item::Version(agent, head.summary.version)])
        })
    }
}

/// Whether the invariants do not apply to what the group stored at `index`, in views from `since` on.
fn is_beyond_limit(model: &Model, home: HubId, since: usize, index: usize) -> bool {
    model.log.find_majority_rollback(home, since, index).is_some_and(|cause| {
        cause == EntryLossCause::Restore
            || model.apply_exemption(Exemption::EntryAtUnreachableFormerMember, true)
    })
}

fn hash_summary(agent: AgentId, summary: SessionSummary) -> u128 {
    let digest = Digest::hash_bytes(&codec::encode(&(agent, summary)));
    u128::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}
