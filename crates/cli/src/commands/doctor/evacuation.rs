//! Checks how long a node's agents outlast their home hub, and whether they can leave it.

use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use zoweave_client::types::NodeStatus;
use zoweave_node::NodeConfig;
use zoweave_protocol::{Invitation, Timestamp};
use zoweave_runtime::config::CommonConfig;

use super::network::resolve_address;
use super::report::Report;
use crate::commands::fallback::check_invitation;

const REMEDY: &str = "see docs/runbooks/survive-a-lost-hub.md";

/// Returns the time until the first notice expires.
pub fn compute_time_left(status: &NodeStatus) -> Option<Duration> {
    let time_left = status.notices_expire_at?.duration_since(Timestamp::from(SystemTime::now()));
    Some(Duration::from_secs(time_left.as_secs()))
}

pub fn check_notices(report: &mut Report, config: &NodeConfig, status: &NodeStatus) {
    let Some(time_left) = compute_time_left(status) else { return };
    let message = match time_left {
        Duration::ZERO => {
            "notices have expired, so those agents neither send nor receive".to_owned()
        }
        _ => format!("the first notice expires in {}", humantime::format_duration(time_left)),
    };
    let settings = config.settings;
    if time_left + settings.overdue_notice_age() >= settings.max_notice_age() {
        report.add_success("notices", message);
    } else if status.can_evacuate && !time_left.is_zero() {
        let remedy = "none: unless the home hub returns, the node moves its agents before then";
        report.add_warning("notices", message, remedy);
    } else {
        report.add_error(
            "notices",
            message,
            &format!("restore the home hub or move the agents; {REMEDY}"),
        );
    }
}

/// Only a replaced home hub is a finding. The node leaves it at once if it can.
pub fn check_home_hub(report: &mut Report, config: &NodeConfig) {
    let home = config.read_default_hub();
    if config.federation.is_replaced(home) {
        let name = config.federation.format_hub_name(home);
        let message = format!("the home hub {name} was replaced, so the agents must move");
        report.add_warning("home_hub", message, REMEDY);
    }
}

/// A node without fallback invitations has no finding.
pub async fn check_fallback_hubs(report: &mut Report, common: &CommonConfig, config: &NodeConfig) {
    let invitations = match config.keyring.load_fallback_invitations() {
        Ok(invitations) => invitations,
        Err(error) => return report.add_error("fallback", error, REMEDY),
    };
    let (federation, home) = (&config.federation, config.read_default_hub());
    let check_hub = async |invitation: &Invitation| match federation.get_hub(invitation.hub) {
        None => Err("is not in the federation".to_owned()),
        Some(_) if federation.is_replaced(invitation.hub) => Err("was replaced".to_owned()),
        Some(hub) => (check_invitation(&resolve_address(common, hub), invitation).await)
            .map_err(|error| format!("has not accepted the invitation: {error:#}")),
    };
    let others = Vec::from_iter(invitations.iter().filter(|invitation| invitation.hub != home));
    for (invitation, result) in
        others.iter().zip(join_all(others.iter().copied().map(check_hub)).await)
    {
        let name = federation.format_hub_name(invitation.hub);
        match result {
            Ok(()) => report.add_success("fallback", format!("{name} accepts the invitation")),
            Err(problem) => report.add_warning("fallback", format!("{name} {problem}"), REMEDY),
        }
    }
    if invitations.is_empty() {
        return;
    }
    if others.is_empty() {
        report.add_warning("fallback", "the only fallback hub is now the home hub", REMEDY);
    } else if config.keyring.load_secrets().is_ok_and(|secrets| secrets.is_empty()) {
        let message = "the node cannot move its agents by itself without its rotation secret";
        report.add_warning("fallback", message, REMEDY);
    }
}
