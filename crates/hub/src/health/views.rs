//! The checks of who serves the hub's agents, and whose agents it serves.

use zoweave_protocol::{AlertKind, Federation};

use super::{CheckResult, Condition, Finding, format_hub_names};
use crate::views::{Resource, SlownessStatus, ViewStatus};

const NO_PRIMARY: Condition = Condition::error(
    "No primary",
    "get a majority of the group running on the current release, with the hubs that are awaited",
);
const FAILED_OVER: Condition =
    Condition::warning("Failed over", "none: this hub takes its agents back once it has caught up");
const ACTING_PRIMARY: Condition =
    Condition::warning("Acting primary", AlertKind::Failover.describe_action())
        .with_alerts(&[AlertKind::Failover]);
const DRAINED: Condition = Condition::warning("Drained", "undo it with `zoweave hub undrain`");
const DRAINING: Condition = Condition::warning(
    "Draining",
    "if this lasts, get other members of these groups running and not drained",
);
const SLOW: Condition = Condition::warning(
    "Slow",
    "check this host's disk, network and CPU limits; the hub takes its agents back once it has been healthy for a while",
);
const LAGGING_FOLLOWERS: Condition = Condition::warning(
    "Slow or missing followers",
    "contact the operators of these hubs; mail is delayed only if a majority needs one",
);

/// `own` is the status of the hub's own group, which a removed hub lacks.
pub(super) fn check_own_view(
    own: Option<&ViewStatus>,
    is_drained: bool,
    federation: &Federation,
) -> CheckResult {
    let Some(own) = own else { return (None, "the hub has no group".to_owned()) };
    let Some(view) =
        own.view.filter(|view| own.is_serving || (view.primary != own.home && own.is_voting))
    else {
        let mut message = "this hub serves no agent until its group accepts a view".to_owned();
        if !own.awaited_members.is_empty() {
            message +=
                &format!("; waiting for {}", format_hub_names(federation, &own.awaited_members));
        }
        return (Some(NO_PRIMARY), message);
    };
    let [primary, backup] = [view.primary, view.backup].map(|hub| federation.format_hub_name(hub));
    // Other checks report why a hub leaves its group to another member.
    let has_failed_over = !own.is_serving && !is_drained && own.slowness.is_none();
    (has_failed_over.then_some(FAILED_OVER), format!("primary {primary}, backup {backup}"))
}

pub(super) fn check_drain(
    statuses: &[ViewStatus],
    is_drained: bool,
    federation: &Federation,
) -> CheckResult {
    let groups = statuses.iter().filter(|status| status.serves_nodes());
    let names = format_hub_names(federation, groups.map(|status| &status.home));
    match (is_drained, names.is_empty()) {
        (false, _) => (None, "the hub is not drained".to_owned()),
        (true, true) => (Some(DRAINED), "the hub is drained, and serves no node".to_owned()),
        (true, false) => {
            (Some(DRAINING), format!("the hub is drained, but still serves the agents of {names}"))
        }
    }
}

pub(super) fn check_speed(statuses: &[ViewStatus], federation: &Federation) -> CheckResult {
    let describe_slowness = |status: &ViewStatus| {
        let SlownessStatus { resource, delay_ms, reference_delay_ms } = status.slowness?;
        let cause = match resource {
            Resource::Disk => "its disk is slow",
            Resource::Link => "its links are slow",
            Resource::Processor => "its process is paused, throttled or short of cores",
        };
        let home = federation.format_hub_name(status.home);
        let effect = match status.view.filter(|_| !status.is_serving) {
            Some(view) => format!("{} replaces it", federation.format_hub_name(view.primary)),
            None => "no faster member has replaced it".to_owned(),
        };
        Some(format!(
            "{cause} ({delay_ms} ms or more, against {reference_delay_ms} ms at the others), and {effect} as the primary of {home}"
        ))
    };
    let messages = Vec::from_iter(statuses.iter().filter_map(describe_slowness));
    match messages.is_empty() {
        true => (None, "the hub has not been found slower than its groups".to_owned()),
        false => (Some(SLOW), messages.join("; ")),
    }
}

pub(super) fn check_followers(statuses: &[ViewStatus], federation: &Federation) -> CheckResult {
    let slow_names =
        format_hub_names(federation, statuses.iter().flat_map(|status| &status.slow_followers));
    let missing_names =
        format_hub_names(federation, statuses.iter().flat_map(|status| &status.missing_followers));
    let lists = [("slow", slow_names), ("missing", missing_names)].into_iter();
    let lists = lists.filter(|(_, names)| !names.is_empty());
    let messages = Vec::from_iter(lists.map(|(label, names)| format!("{label}: {names}")));
    match messages.is_empty() {
        true => (None, "no follower of this hub is slow or missing".to_owned()),
        false => (Some(LAGGING_FOLLOWERS), messages.join("; ")),
    }
}

pub(super) fn check_guest_groups(others: &[ViewStatus], federation: &Federation) -> Finding {
    let hubs =
        Vec::from_iter(others.iter().filter(|status| status.is_serving).map(|status| status.home));
    let result = match hubs.is_empty() {
        true => (None, "this hub serves no other hub's agents".to_owned()),
        false => (
            Some(ACTING_PRIMARY),
            format!("this hub serves the agents of {}", format_hub_names(federation, &hubs)),
        ),
    };
    Finding { hubs, ..Finding::new("failover", result) }
}
