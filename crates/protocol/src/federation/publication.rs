//! Decides from the hubs' reports whether the next version may be published.
//!
//! Hubs verify a version's signatures and structure. The conditions here depend on the state of
//! many hubs, which no single hub knows.

use std::collections::BTreeMap;

use crate::wire::federation::{FederationReport, GroupReport};
use crate::{Federation, Group, HubId, Settings, Timestamp};

/// The report of each reachable hub.
pub type Reports = BTreeMap<HubId, FederationReport>;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeStep {
    #[error(
        "the previous change to the group of {hub} is not settled: {threshold} of its cosigners must \
         be running and have caught up; start them, or pass --skip-group-checks"
    )]
    NotSettled { hub: String, threshold: usize },
    #[error(
        "the change would leave {hub} with fewer than the {threshold} reachable cosigners that a \
         round needs; start the others, or pass --skip-group-checks"
    )]
    LosesQuorum { hub: String, threshold: usize },
    #[error(
        "the group of {hub} does not confirm that it has no agents left; move or retire them, \
         or pass --abandon-agents"
    )]
    HasAgents { hub: String },
    #[error(
        "the version removes {cosigner}, which still cosigns for {hub}; delete the plan, and plan \
         the removal again"
    )]
    RemovesCosigner { hub: String, cosigner: String },
    #[error(
        "the group of {hub} is not settled, and may lack what {cosigner} signed; start {cosigner} \
         and the group's members, or pass --skip-group-checks if they are lost for good"
    )]
    RemovesSource { hub: String, cosigner: String },
    #[error(
        "{hub} still stores mail for other hubs; start those that `zoweave hub status` lists there, \
         or pass --abandon-mail"
    )]
    HasMail { hub: String },
    #[error(
        "the plan is older than notice_ttl, so it invalidates the notices of {hub}, which is not \
         running and cannot renew them; start it, plan the change again, or pass --skip-group-checks"
    )]
    InvalidatesNotices { hub: String },
}

pub fn list_unsafe_steps(
    current: &Federation,
    next: &Federation,
    reports: &Reports,
) -> Vec<UnsafeStep> {
    // A hub that this version adds can start only after it is published.
    let is_available = |hub: &&HubId| reports.contains_key(hub) || current.get_hub(**hub).is_none();
    let has_quorum =
        |group: &Group| group.cosigners.iter().filter(is_available).count() >= group.threshold();
    let is_removed = |hub| current.get_hub(hub).is_some() && next.get_hub(hub).is_none();
    let check_group = |(old, hub): (&Group, String)| {
        let Some(new) = next.get_group(old.home) else {
            if may_have_agents(old, reports) {
                return Some(UnsafeStep::HasAgents { hub });
            }
            let has_mail = reports.get(&old.home).is_some_and(|report| report.has_mail_in_transit);
            return has_mail.then_some(UnsafeStep::HasMail { hub });
        };
        let is_settled = old.previous_cosigners.is_empty()
            || list_group_reports(old, reports).any(|report| report.is_settled);
        if let Some(&cosigner) = old.cosigners.iter().find(|cosigner| is_removed(**cosigner)) {
            let cosigner = current.format_hub_name(cosigner);
            return Some(UnsafeStep::RemovesCosigner { hub, cosigner });
        }
        if let Some(cosigner) = old.former_cosigner().filter(|hub| is_removed(*hub) && !is_settled)
        {
            let cosigner = current.format_hub_name(cosigner);
            return Some(UnsafeStep::RemovesSource { hub, cosigner });
        }
        if new != old && !is_settled {
            return Some(UnsafeStep::NotSettled { hub, threshold: old.threshold() });
        }
        (has_quorum(old) && !has_quorum(new))
            .then_some(UnsafeStep::LosesQuorum { hub, threshold: new.threshold() })
    };
    current
        .groups()
        .zip(current.hubs().iter().map(|hub| hub.name.clone()))
        .filter_map(check_group)
        .collect()
}

/// A changed group's notices count only if they were issued within `notice_ttl` of the date of `next`.
/// Only the home hub can issue new ones.
pub fn find_invalidated_notices(
    current: &Federation,
    next: &Federation,
    reports: &Reports,
    now: Timestamp,
) -> Option<UnsafeStep> {
    let is_late = now > next.file().issued_at + Settings::default().notice_ttl;
    let group = current.groups().find(|old| {
        is_late
            && !reports.contains_key(&old.home)
            && next.get_group(old.home).is_some_and(|new| new.cosigners != old.cosigners)
            && list_group_reports(old, reports).any(|report| report.has_agents)
    })?;
    Some(UnsafeStep::InvalidatesNotices { hub: current.format_hub_name(group.home) })
}

/// A cosigner can have missed an agent, but one of any `r` cosigners knows it. So does the home hub,
/// unless it was away.
fn may_have_agents(group: &Group, reports: &Reports) -> bool {
    let get_answer = |member| Some(find_group_report(group, reports, member)?.has_agents);
    let count_cosigners =
        |answer| group.cosigners.iter().filter(|hub| get_answer(**hub) == Some(answer)).count();
    match get_answer(group.home) {
        Some(true) => true,
        _ if count_cosigners(false) >= group.read_quorum() => false,
        Some(false) => count_cosigners(true) > 0,
        None => true,
    }
}

/// Lists what the members that know the group's last change say about it.
fn list_group_reports(group: &Group, reports: &Reports) -> impl Iterator<Item = GroupReport> {
    group.members().filter_map(|member| find_group_report(group, reports, member))
}

fn find_group_report(group: &Group, reports: &Reports, member: HubId) -> Option<GroupReport> {
    let report = reports.get(&member).filter(|report| report.version >= group.version)?;
    report.groups.iter().copied().find(|report| report.home == group.home)
}
