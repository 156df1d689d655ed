//! The home hub's bounded waits. Their end changes what the hub reports, never what it signs.

use std::ops::Bound;

use humantime::format_duration;
use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::{AgentId, AlertKind, Group, Instant};
use zoweave_runtime::scheduling::Cost;

use crate::Context;
use crate::witness::budget::SCANNING;
use crate::witness::replica::Replica;

pub(super) struct Alerts {
    /// When `withheld` turns into `unverifiable`. Absent once it has.
    recovery_deadline: Option<Instant>,
    agent_scan: Option<AgentScan>,
}

/// A pass over all agents that reports those that are still withheld.
struct AgentScan {
    start_at: Instant,
    cursor: Bound<AgentId>,
}

impl Alerts {
    pub fn new(context: &Context) -> Self {
        Self { recovery_deadline: Some(compute_recovery_deadline(context)), agent_scan: None }
    }

    pub fn is_overdue(&self) -> bool {
        self.recovery_deadline.is_none()
    }

    /// Gives the agents `recovery_timeout` from now to log in.
    pub fn schedule_agent_scan(&mut self, context: &Context) {
        let start_at = compute_recovery_deadline(context);
        self.agent_scan = Some(AgentScan { start_at, cursor: Bound::Unbounded });
    }

    pub fn handle_logins_required(&mut self, context: &Context) {
        self.recovery_deadline.get_or_insert(compute_recovery_deadline(context));
        self.schedule_agent_scan(context);
    }

    pub fn flush(&mut self, context: &mut Context, replica: &Replica, is_current: bool) {
        let now = context.io.now.monotonic;
        if self.recovery_deadline.take_if(|deadline| *deadline <= now).is_some() && !is_current {
            let detail = format!(
                "the hub is not current after recovery_timeout {}; unreachable cosigners: {:?}",
                format_duration(context.config.settings.recovery_timeout),
                list_unreachable_cosigners(context, &replica.group),
            );
            context.raise_alert(AlertKind::Unverifiable, None, detail);
        }
        if !context.io.budget.is_exhausted(SCANNING)
            && let Some(scan) = self.agent_scan.take_if(|scan| scan.start_at <= now)
        {
            context.io.budget.charge(SCANNING, Cost::of_rows(MAX_ROUND_ENTRY_COUNT));
            self.agent_scan = scan.scan_next_entries(context, replica);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let scan_time = self.agent_scan.as_ref().map(|scan| scan.start_at);
        self.recovery_deadline.into_iter().chain(scan_time).min()
    }
}

impl AgentScan {
    /// Returns the scan again unless it is complete.
    fn scan_next_entries(mut self, context: &mut Context, replica: &Replica) -> Option<Self> {
        let entries = replica.list_entries(
            &context.io.store,
            self.cursor,
            AgentId::MAX,
            MAX_ROUND_ENTRY_COUNT,
        );
        let is_complete = entries.len() < MAX_ROUND_ENTRY_COUNT;
        let timeout = format_duration(context.config.settings.recovery_timeout);
        for entry in entries {
            self.cursor = Bound::Excluded(entry.key_state.agent);
            let is_in_use =
                entry.record.attachment.is_some() && entry.is_resident_at(context.hub_id);
            if is_in_use && !replica.is_valid_login_marker(entry.login_marker) {
                let detail = format!("no login within recovery_timeout {timeout} of a cold start");
                context.raise_alert(AlertKind::Unverifiable, Some(entry.key_state.agent), detail);
            }
        }
        (!is_complete).then_some(self)
    }
}

fn compute_recovery_deadline(context: &Context) -> Instant {
    context.io.now.monotonic + context.config.settings.recovery_timeout
}

fn list_unreachable_cosigners(context: &Context, group: &Group) -> Vec<String> {
    (group
        .cosigners
        .iter()
        .filter(|cosigner| context.links.get_outbound_link(**cosigner).is_none()))
    .filter_map(|cosigner| Some(context.federation.get_hub(*cosigner)?.name.clone()))
    .collect()
}
