//! Tightens the quorum of a recovering member by what the group knows of its members' restores.
//!
//! While the home hub is away, only `t` cosigners store a fact. A restored cosigner therefore needs `r`
//! intact ones, whatever the home hub holds. If `t` are restored there are no such `r`, which is a
//! group restore. The cosigners then sign nothing until the home hub has raised `restore_number`.
//!
//! The federation file may be restored too. If `m` is even, `r` cosigners are a threshold of a version
//! that has removed a hub. So a restore of the home hub and `r` cosigners is a group restore as well.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::wire::group::{DiskState, GroupRequest};
use zoweave_protocol::{Group, HubId, Instant};

use super::Quorum;
use crate::Context;
use crate::witness::frames::send_request;
use crate::witness::replica::Replica;

/// Bounds the wait for rollback counters and bulletins. Those need hubs outside the group, whose
/// absence must not stop a group with intact disks.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(3);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::witness) struct RestoreCheck {
    /// Of this member, and of each peer from which it has completed a pull.
    disk_states: BTreeMap<HubId, DiskState>,
    /// Whether the hub has merged the bulletins of all its neighbors.
    pub has_all_bulletins: bool,
    /// Whether the home hub has answered this process's report. At the home hub, whether this process
    /// has raised `restore_number`.
    pub is_group_restore_recorded: bool,
    /// Whether a peer has replaced the version of the group with which this process started.
    pub has_fetched_version: bool,
    evidence_deadline: Option<Instant>,
    next_report_time: Option<Instant>,
}

impl RestoreCheck {
    pub fn get_disk_state(&self, hub: HubId) -> DiskState {
        self.disk_states.get(&hub).copied().unwrap_or(DiskState::Unchecked)
    }

    /// A pull from an intact replica still counts after that peer's restore.
    pub fn record_disk_state(&mut self, hub: HubId, state: DiskState, now: Instant) {
        let known = self.disk_states.entry(hub).or_insert_with(|| {
            self.evidence_deadline = Some(now + EVIDENCE_TIMEOUT);
            state
        });
        *known = state.max(*known);
    }

    pub fn discard_peers(&mut self, member: HubId) {
        self.disk_states.retain(|hub, _| *hub == member);
    }

    pub fn handle_timeouts(&mut self, now: Instant) {
        self.evidence_deadline.take_if(|time| *time <= now);
        self.next_report_time.take_if(|time| *time <= now);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.evidence_deadline.into_iter().chain(self.next_report_time).min()
    }

    /// Returns what `quorum` amounts to for a recovering member, or `None` if that must wait.
    pub fn check_quorum(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        quorum: Quorum,
    ) -> Option<Quorum> {
        match quorum {
            Quorum::ColdStart => self.check_cold_start(replica),
            _ if context.hub_id == replica.group.home => Some(quorum),
            _ => self.check_cosigner(context, &replica.group).then_some(quorum),
        }
    }

    fn check_cold_start(&self, replica: &Replica) -> Option<Quorum> {
        let has_all_evidence = self.has_all_bulletins
            && self.disk_states.values().all(|state| *state != DiskState::Unchecked);
        let is_first_start = replica.counters().start_number == 0;
        (has_all_evidence || is_first_start || self.evidence_deadline.is_none()).then(|| {
            if self.is_group_restored(&replica.group, self.get_restore_threshold(&replica.group)) {
                Quorum::GroupRestore
            } else {
                Quorum::ColdStart
            }
        })
    }

    fn is_intact(&self, state: DiskState) -> bool {
        match state {
            DiskState::Unchecked => self.evidence_deadline.is_none(),
            _ => state == DiskState::Intact,
        }
    }

    /// Whether a current home hub may report an intact disk. A restored one and a restored cosigner
    /// must not confirm each other's federation version.
    pub fn is_home_version_confirmed(&self, group: &Group) -> bool {
        let states = || group.cosigners.iter().filter_map(|hub| self.disk_states.get(hub));
        self.is_intact(self.get_disk_state(group.home))
            || group.read_quorum() >= group.threshold()
            || states().filter(|state| **state != DiskState::Restored).count() >= group.threshold()
            || self.is_group_restore_recorded
            || (self.has_fetched_version && states().count() == group.cosigners.len())
    }

    fn check_cosigner(&mut self, context: &mut Context, group: &Group) -> bool {
        let is_intact = |state| self.is_intact(state);
        let own_state = self.get_disk_state(context.hub_id);
        let peers = Vec::from_iter(group.cosigners.iter().filter(|hub| **hub != context.hub_id));
        let peer_states = || peers.iter().filter_map(|hub| self.disk_states.get(hub));
        let intact_count = peer_states().filter(|state| is_intact(**state)).count();
        // The federation file may be restored too. If `m` is even, `r` cosigners can all have missed
        // its successor, but `t` cannot. An intact home hub has the version of every notice.
        let home_count =
            usize::from(self.disk_states.get(&group.home).copied().is_some_and(is_intact));
        let has_sources = intact_count >= group.read_quorum().min(peers.len())
            && (group.read_quorum() >= group.threshold()
                || intact_count + home_count >= group.threshold());
        if is_intact(own_state) || has_sources || self.is_group_restore_recorded {
            return true;
        }
        // Only the home hub knows whether it has fetched its version, and so how many reports it needs.
        let report_threshold = match self.get_disk_state(group.home) {
            DiskState::Restored => group.read_quorum(),
            _ => group.threshold(),
        };
        if own_state == DiskState::Restored
            && self.is_group_restored(group, report_threshold)
            && self.next_report_time.is_none()
        {
            self.next_report_time = Some(context.io.now.monotonic + REPORT_INTERVAL);
            send_request(context, group, group.home, 0, GroupRequest::ReportGroupRestore);
        }
        false
    }

    /// Returns how many restored cosigners are a group restore.
    pub fn get_restore_threshold(&self, group: &Group) -> usize {
        match self.get_disk_state(group.home) {
            DiskState::Restored if !self.has_fetched_version => group.read_quorum(),
            _ => group.threshold(),
        }
    }

    /// The restore of a single hub is none, even if that hub is the only cosigner.
    fn is_group_restored(&self, group: &Group, threshold: usize) -> bool {
        let is_restored = |hub: &HubId| self.get_disk_state(*hub) == DiskState::Restored;
        group.cosigners.iter().copied().filter(is_restored).count() >= threshold
            && group.members().filter(is_restored).count() > 1
    }
}
