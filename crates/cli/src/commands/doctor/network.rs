//! Checks that dial the members of a group: reachability, clocks and the quorum.

use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use futures_util::future::join_all;
use zoweave_hub::health::assess_quorum;
use zoweave_protocol::wire::federation::FederationReport;
use zoweave_protocol::{Federation, Frame, Group, HubEntry, HubId, Timestamp};
use zoweave_runtime::config::CommonConfig;
use zoweave_runtime::federation::FederationClient;
use zoweave_runtime::network::ClientLink;

use super::capacity::{AgentCounts, check_capacity};
use super::placement::check_placement;
use super::report::Report;
use super::run_probe;

/// Dials `home` and its cosigners, as the latest federation version lists them.
pub async fn check_group(
    report: &mut Report,
    config: &CommonConfig,
    federation: Federation,
    home: HubId,
    agent_counts: &AgentCounts,
) {
    let federation = fetch_latest_federation(config, federation, home).await;
    for name in config.list_unknown_peers(&federation) {
        let message = format!("peer_addresses names {name:?}, which the federation does not list");
        report.add_warning("configuration", message, "correct the name, or delete the entry");
    }
    let Some(group) = federation.get_group(home) else {
        let message =
            format!("federation version {} no longer lists the hub", federation.version());
        return report.add_error("quorum", message, "move its agents with `zoweave agent move`");
    };
    let members = list_members(config, &federation, home);
    let results = join_all(members.iter().map(|hub| run_probe(measure_clock_offset(hub)))).await;
    let mut clock_offsets = Vec::new();
    for (hub, result) in members.iter().zip(results) {
        match result {
            Ok(offset_ms) => clock_offsets.push((hub, offset_ms)),
            Err(error) => report_unreachable(report, hub, home, error),
        }
    }
    if clock_offsets.len() == members.len() {
        report.add_success(
            "reachability",
            format!("{} and all its cosigners answer", members[0].name),
        );
    }
    let reachable = Vec::from_iter(clock_offsets.iter().map(|(hub, _)| *hub));
    let home_report = match reachable.iter().find(|hub| hub.id == home) {
        Some(hub) => fetch_hub_report(hub).await.ok(),
        None => None,
    };
    if !report.has_check("quorum") {
        check_quorum(report, &federation, group, &reachable, home_report.as_ref());
    }
    let round_trip_ms = home_report.and_then(|report| report.majority_round_trip_ms);
    check_placement(report, federation.file(), &members, round_trip_ms);
    check_capacity(report, &federation, &members, agent_counts);
    check_clocks(report, &clock_offsets, config.settings.max_clock_skew);
}

/// The file of a stopped process may have outdated addresses.
pub async fn fetch_latest_federation(
    config: &CommonConfig,
    federation: Federation,
    home: HubId,
) -> Federation {
    let fetch_from = async |hub: HubEntry| {
        Ok(FederationClient::connect(&hub).await?.fetch_latest(federation.clone()).await?)
    };
    let members = list_members(config, &federation, home).into_iter();
    let versions = join_all(members.map(|hub| run_probe(fetch_from(hub)))).await;
    versions.into_iter().flatten().max_by_key(Federation::version).unwrap_or(federation)
}

/// Lists `home` first. Each entry has the address that this host dials.
pub fn list_members(config: &CommonConfig, federation: &Federation, home: HubId) -> Vec<HubEntry> {
    let members = federation.get_group(home).into_iter().flat_map(Group::members);
    (members.filter_map(|member| federation.get_hub(member)))
        .map(|hub| resolve_address(config, hub))
        .collect()
}

pub fn resolve_address(config: &CommonConfig, hub: &HubEntry) -> HubEntry {
    HubEntry { address: hub.select_address(&config.peer_addresses).to_owned(), ..hub.clone() }
}

pub async fn fetch_hub_report(hub: &HubEntry) -> Result<FederationReport> {
    run_probe(async { Ok(FederationClient::connect(hub).await?.fetch_report().await?) }).await
}

/// Returns the least amount in milliseconds by which the clock of `hub` is ahead of this host's,
/// so that network delay is never taken for an offset.
pub async fn measure_clock_offset(hub: &HubEntry) -> Result<i64> {
    let started_at = Timestamp::from(SystemTime::now());
    let mut link = ClientLink::connect(&hub.address, hub.id.public_key(), None).await?;
    let Frame::Hello(hello) = link.receive().await? else {
        bail!("the first frame is not a hello")
    };
    let nearest = hello.sent_at.min(SystemTime::now().into()).max(started_at);
    Ok(hello.sent_at.0.checked_signed_diff(nearest.0).unwrap_or(i64::MAX))
}

fn report_unreachable(report: &mut Report, hub: &HubEntry, home: HubId, error: anyhow::Error) {
    let message = format!("{} does not answer at {}: {error:#}", hub.name, hub.address);
    if hub.id == home {
        let remedy =
            "check that the hub runs, and that DNS and the firewall lead this address to it";
        report.add_error("reachability", message, remedy);
    } else {
        let remedy =
            format!("check this host's network, then contact the operator {}", hub.operator);
        report.add_warning("reachability", message, &remedy);
    }
}

/// Only the home hub knows whether its rounds complete: a cosigner can accept a link and not sign.
fn check_quorum(
    report: &mut Report,
    federation: &Federation,
    group: &Group,
    reachable: &[&HubEntry],
    home_report: Option<&FederationReport>,
) {
    if let Some(home_report) = home_report {
        return report.add_hub_finding(assess_quorum(&home_report.rounds, federation));
    }
    let message = format!(
        "the home hub reports no rounds; {} of its {} cosigners answer, and a round needs {}",
        reachable.iter().filter(|hub| hub.id != group.home).count(),
        group.cosigners.len(),
        group.threshold(),
    );
    report.add_error("quorum", message, "get the home hub and enough of its cosigners running");
}

/// Blames this host if at least half of the hubs disagree with it.
fn check_clocks(report: &mut Report, offsets: &[(&HubEntry, i64)], max_clock_skew: Duration) {
    let tolerance = max_clock_skew / 10;
    let to_duration = |offset_ms: i64| Duration::from_millis(offset_ms.unsigned_abs());
    let describe_offset = |&(hub, offset_ms): &(&HubEntry, i64)| {
        let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
        let offset = to_duration(offset_ms);
        format!(
            "{} is {offset:.0?} {direction} this host; max_clock_skew is {max_clock_skew:?}",
            hub.name
        )
    };
    let mut outliers: Vec<_> =
        offsets.iter().filter(|(_, offset_ms)| to_duration(*offset_ms) > tolerance).collect();
    outliers.sort_by_key(|(_, offset_ms)| *offset_ms);
    match outliers.get(outliers.len() / 2) {
        None if offsets.is_empty() => {}
        None => report.add_success("clock", format!("all clocks agree within {tolerance:?}")),
        Some(median) if 2 * outliers.len() >= offsets.len() => {
            let remedy =
                "synchronize this host's clock, for example with `timedatectl set-ntp true`";
            if to_duration(median.1) > max_clock_skew {
                report.add_error("clock", describe_offset(median), remedy);
            } else {
                report.add_warning("clock", describe_offset(median), remedy);
            }
        }
        Some(_) => {
            for outlier in outliers {
                let remedy = format!("ask the operator {} to synchronize it", outlier.0.operator);
                report.add_warning("clock", describe_offset(outlier), &remedy);
            }
        }
    }
}
