//! The checks of who serves the hub's agents, and whose agents it serves.

use zoweave_protocol::{AlertKind, Federation};

use super::{CheckResult, Condition, Finding, format_hub_names};
use crate::views::ViewStatus;

const NO_PRIMARY: Condition = Condition::error(
    "No primary",
    "get a majority of the group running on the current release, with the hubs that are awaited",
);
const FAILED_OVER: Condition =
    Condition::warning("Failed over", "none: this hub takes its agents back once it has caught up");
const ACTING_PRIMARY: Condition =
    Condition::warning("Acting primary", AlertKind::Failover.describe_action())
        .with_alerts(&[AlertKind::Failover]);

/// `own` is the status of the hub's own group, which a removed hub lacks.
pub(super) fn check_own_view(own: Option<&ViewStatus>, federation: &Federation) -> CheckResult {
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
    ((!own.is_serving).then_some(FAILED_OVER), format!("primary {primary}, backup {backup}"))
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
