//! The checks of a running hub. To add one, define its conditions, write a method that returns a
//! [`CheckResult`], and list it in [`Assessor::assess_health`] and in docs/monitoring.md.

use std::time::Duration;

use humantime::format_duration;
use zoweave_protocol::AlertKind;
use zoweave_runtime::machine::DISK_STALL_THRESHOLD;

use super::{
    CheckResult, Condition, DuplicateDetector, Finding, assess_quorum, format_hub_names, views,
};
use crate::Context;
use crate::broadcast::Broadcast;
use crate::relay::{Relay, Usage};
use crate::views::Views;
use crate::witness::{Witness, WitnessStatus};

/// Keeps a message short in a federation of 1,000 hubs.
const MAX_NAMED_PEER_COUNT: usize = 10;
/// Longer than a redial or a failover takes.
const MAX_ENVELOPE_WAIT: Duration = Duration::from_secs(5);

const CATCH_UP_REMEDY: &str =
    "follow `zoweave hub status --wait`; a group needs its other members to catch up";

const REMOVED: Condition =
    Condition::error("Removed", "move its agents with `zoweave agent move`, and stop the hub");
const RECOVERING: Condition = Condition::error("Recovering", CATCH_UP_REMEDY);
const UNVERIFIABLE: Condition = Condition::error(
    "Unverifiable",
    "contact the cosigners' operators, since too few answered within recovery_timeout",
);
const CATCHING_UP: Condition = Condition::warning("Catching up", CATCH_UP_REMEDY);
const DISK_FULL: Condition = Condition::error(
    "Disk full",
    "free space or enlarge the disk; never delete files in data_directory",
);
const DISK_STALLED: Condition =
    Condition::error("Disk stalled", "check the disk of data_directory and the kernel log");
const MAIL_DELAYED: Condition = Condition::warning(
    "Mail delayed",
    "check this host's network, then contact the operators of these hubs",
);
const RUNS_TWICE: Condition = Condition::error("Runs twice", AlertKind::HubClone.describe_action())
    .with_alerts(&[AlertKind::HubClone]);

pub(crate) struct Assessor<'a> {
    pub context: &'a Context<'a>,
    pub witness: &'a Witness,
    pub broadcast: &'a Broadcast,
    pub duplicates: &'a DuplicateDetector,
    pub relay: &'a Relay,
    pub views: &'a Views,
}

impl Assessor<'_> {
    /// Returns one finding per check.
    pub fn assess_health(&self) -> Vec<Finding> {
        let rounds = self.witness.report_rounds(self.context);
        let (statuses, federation) =
            (self.views.list_statuses(self.context), &*self.context.federation);
        let (own, others): (Vec<_>, Vec<_>) =
            statuses.iter().cloned().partition(|status| status.home == self.context.hub_id);
        let is_drained = self.views.is_drained();
        vec![
            Finding::new("process", self.check_process()),
            assess_quorum(&rounds, federation),
            Finding::new("view", views::check_own_view(own.first(), is_drained, federation)),
            views::check_guest_groups(&others, federation),
            Finding::new("hub_key", self.check_hub_key()),
            Finding::new("storage", self.check_storage()),
            Finding::new("peers", self.check_peers()),
            Finding::new("drain", views::check_drain(&statuses, is_drained, federation)),
            Finding::new("speed", views::check_speed(&statuses, federation)),
            Finding::new("followers", views::check_followers(&statuses, federation)),
        ]
    }

    fn check_process(&self) -> CheckResult {
        if self.context.federation.get_hub(self.context.hub_id).is_none() {
            return (Some(REMOVED), "removed from the federation".to_owned());
        }
        let groups = self.witness.list_groups(self.context);
        let current_count = groups.iter().filter(|group| group.is_current).count();
        let (condition, state) = match self.witness.status() {
            WitnessStatus::Recovering => (Some(RECOVERING), "recovering"),
            WitnessStatus::Unverifiable => (Some(UNVERIFIABLE), "unverifiable"),
            WitnessStatus::Current if !self.broadcast.get_status().is_synchronized => {
                (Some(RECOVERING), "fetching recent rotations")
            }
            WitnessStatus::Current => {
                ((current_count < groups.len()).then_some(CATCHING_UP), "current")
            }
        };
        let mut message =
            format!("{state}, caught up in {current_count} of {} groups", groups.len());
        let awaited_hubs = groups
            .iter()
            .filter(|group| !group.is_current)
            .flat_map(|group| &group.awaited_members);
        let names = format_hub_names(self.context.federation, awaited_hubs);
        if !names.is_empty() {
            message += &format!("; waiting for {names}");
        }
        (condition, message)
    }

    fn check_hub_key(&self) -> CheckResult {
        match self.duplicates.find_other_process(self.context) {
            Some(other_process) => {
                let own_process = self.context.process_id;
                let message = format!(
                    "cosigners report that process {other_process} uses this hub's key beside \
                     this process, {own_process}"
                );
                (Some(RUNS_TWICE), message)
            }
            None => (None, "cosigners report no other process with this hub's key".to_owned()),
        }
    }

    fn check_storage(&self) -> CheckResult {
        if self.context.io.is_disk_stalled() {
            return (
                Some(DISK_STALLED),
                format!("the disk has completed no sync for {DISK_STALL_THRESHOLD:?}"),
            );
        }
        match self.context.io.store.is_disk_full() {
            true => (Some(DISK_FULL), "the disk is full, so envelopes are refused".to_owned()),
            false => (None, "the hub stores envelopes".to_owned()),
        }
    }

    fn check_peers(&self) -> CheckResult {
        let context = self.context;
        let mut backlogs = self.relay.list_peer_usage(&context.io.store);
        backlogs.sort_by_key(|(_, usage)| usage.oldest_stored_at);
        let describe_delay = |(hub, usage): (_, Usage)| {
            let age = Duration::from_secs(usage.compute_age(context.io.now.wall).as_secs());
            let (name, count) = (context.federation.format_hub_name(hub), usage.envelope_count);
            (age >= MAX_ENVELOPE_WAIT)
                .then(|| format!("{count} for {name}, the oldest for {}", format_duration(age)))
        };
        let delays = Vec::from_iter(
            backlogs.into_iter().filter_map(describe_delay).take(MAX_NAMED_PEER_COUNT),
        );
        if delays.is_empty() {
            return (None, format!("no envelope has waited {MAX_ENVELOPE_WAIT:?} for another hub"));
        }
        (Some(MAIL_DELAYED), format!("envelopes wait for other hubs: {}", delays.join("; ")))
    }
}
