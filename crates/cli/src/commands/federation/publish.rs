//! Exchanges federation versions with the running hubs.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use tokio::time::Instant;
use zoweave_protocol::federation::{
    FederationFile, Reports, UnsafeStep, find_invalidated_notices, list_unsafe_steps,
};
use zoweave_protocol::{Federation, HubEntry, Timestamp};
use zoweave_runtime::federation::{FederationClient, FederationClientError};

use super::plan::Plan;
use crate::commands::doctor::network::measure_clock_offset;
use crate::commands::doctor::run_probe;

const MAX_CONCURRENT_CONNECTION_COUNT: usize = 128;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct PublishOptions {
    /// How long to wait until each version is safe to publish
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Remove hubs even if they still have agents, which then get no further notices
    #[arg(long)]
    abandon_agents: bool,
    /// Remove hubs even if they still store mail for other hubs, which is lost unless its senders are online
    #[arg(long)]
    abandon_mail: bool,
    /// Change groups even if they are not settled or would lose their quorum. Unsafe: a restore can
    /// then bring back a revoked key
    #[arg(long)]
    skip_group_checks: bool,
}

/// Publishes each planned version in turn, and saves the progress, so that a second run continues.
pub async fn publish_plan(mut plan: Plan, options: PublishOptions) -> Result<Plan> {
    ensure!(
        !plan.planned_versions.is_empty(),
        "nothing to publish: {} does not exist",
        plan.plan_path().display()
    );
    let mut versions = vec![Federation::new(plan.base.clone())?];
    for (index, file) in plan.planned_versions.iter().enumerate() {
        let next = versions[index].verify_successor(file.clone());
        versions.push(next.context("run `zoweave federation sign` first")?);
    }
    for [current, next] in versions.array_windows() {
        // A hub whose address changes may be at either address.
        let is_new_address =
            |hub: &&HubEntry| current.get_hub(hub.id).is_none_or(|old| old.address != hub.address);
        let hubs: Vec<_> =
            current.hubs().iter().chain(next.hubs().iter().filter(is_new_address)).collect();
        let version = next.version();
        (wait_until_safe(&hubs, &versions, current, next, options).await)
            .with_context(|| format!("version {version} was not published"))?;

        let mut reports = collect_reports(&hubs, Some(next.file())).await?;
        check_history(&hubs, &versions, &reports)?;
        reports.retain(|_, report| report.version >= version);
        ensure!(
            !reports.is_empty(),
            "no hub applied version {version}: none has version {}",
            current.version()
        );
        plan.set_base(next.file().clone())?;
        plan.save()?;

        eprintln!("Published version {version} to {} hubs.", reports.len());
        let other_hubs = next.hubs().iter().filter(|hub| !reports.contains_key(&hub.id));
        for HubEntry { name, id, .. } in other_hubs {
            match current.get_hub(*id) {
                Some(_) => {
                    eprintln!("  {name} has not confirmed it, and will get it from its peers.")
                }
                None => eprintln!("  Start {name} now, with a copy of {}.", plan.path.display()),
            }
        }
    }
    Ok(plan)
}

/// Advances the base to the latest version that a reachable hub can prove.
pub async fn fetch_latest(path: &Path) -> Result<Plan> {
    let mut plan = Plan::read_files(path)?;
    let (latest, reported_version) = fetch_successors(&Federation::new(plan.base.clone())?).await?;
    plan.set_base(latest.file().clone())?;
    plan.save()?;
    ensure!(
        latest.version() >= reported_version,
        "most reachable hubs have version {reported_version} or later, but none supplied a successor of version {}",
        latest.version()
    );
    Ok(plan)
}

/// Returns the latest successor of `base` that a reachable hub can prove.
pub async fn fetch_latest_version(base: &Federation) -> Result<Federation> {
    Ok(fetch_successors(base).await?.0)
}

/// Also returns the highest version that a majority of the reachable hubs has reached.
async fn fetch_successors(base: &Federation) -> Result<(Federation, u32)> {
    let reports = collect_reports(&base.hubs().iter().collect::<Vec<_>>(), None).await?;
    let mut latest = base.clone();
    for hub in base.hubs() {
        if reports.get(&hub.id).is_some_and(|report| report.version > latest.version()) {
            let fetch =
                async { FederationClient::connect(hub).await?.fetch_latest(latest.clone()).await };
            match fetch.await {
                Ok(federation) => latest = federation,
                Err(error) => eprintln!("Cannot fetch a later version from {}: {error}", hub.name),
            }
        }
    }
    let mut versions = Vec::from_iter(reports.values().map(|report| report.version));
    versions.sort_unstable();
    Ok((latest, versions[(versions.len() - 1) / 2]))
}

async fn wait_until_safe(
    hubs: &[&HubEntry],
    versions: &[Federation],
    current: &Federation,
    next: &Federation,
    options: PublishOptions,
) -> Result<()> {
    let started_at = Instant::now();
    let mut announced_step = None;
    loop {
        let reports = collect_reports(hubs, None).await?;
        check_history(hubs, versions, &reports)?;
        // A version that one hub has spreads by itself.
        if reports.values().any(|report| report.version >= next.version()) {
            return Ok(());
        }
        let is_waived = |step: &UnsafeStep| match step {
            UnsafeStep::HasAgents { .. } => options.abandon_agents,
            UnsafeStep::HasMail { .. } => options.abandon_mail,
            UnsafeStep::NotSettled { .. }
            | UnsafeStep::InvalidatesNotices { .. }
            | UnsafeStep::RemovesSource { .. }
            | UnsafeStep::LosesQuorum { .. } => options.skip_group_checks,
            UnsafeStep::RemovesCosigner { .. } => false,
        };
        // A hub leaves its groups before its removal, which must not be refused only afterwards.
        let mut steps = list_unsafe_steps(current, &versions[versions.len() - 1], &reports);
        steps.retain(|step| matches!(step, UnsafeStep::HasAgents { .. }));
        steps.extend(list_unsafe_steps(current, next, &reports));
        if reports.len() < current.hubs().len() {
            let now = measure_hub_time(hubs, &reports).await;
            steps.extend(find_invalidated_notices(current, next, &reports, now));
        }
        match steps.into_iter().find(|step| !is_waived(step)) {
            None => return Ok(()),
            Some(UnsafeStep::NotSettled { hub, .. } | UnsafeStep::RemovesSource { hub, .. })
                if started_at.elapsed() < options.timeout =>
            {
                if announced_step.replace(hub.clone()).as_ref() != Some(&hub) {
                    eprintln!("Waiting for the cosigners of {hub} to catch up.");
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Some(UnsafeStep::HasMail { hub }) if started_at.elapsed() < options.timeout => {
                if announced_step.replace(hub.clone()).as_ref() != Some(&hub) {
                    eprintln!("Waiting for {hub} to forward its stored mail.");
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Some(step) => return Err(step.into()),
        }
    }
}

/// Returns the median clock of the hubs in `reports`. Their clocks date the notices, not this host's.
async fn measure_hub_time(hubs: &[&HubEntry], reports: &Reports) -> Timestamp {
    let hubs = hubs.iter().filter(|hub| reports.contains_key(&hub.id));
    let probes =
        hubs.take(MAX_CONCURRENT_CONNECTION_COUNT).map(|hub| run_probe(measure_clock_offset(hub)));
    let mut offsets_ms =
        Vec::from_iter(futures_util::future::join_all(probes).await.into_iter().flatten());
    offsets_ms.sort_unstable();
    let median_ms = offsets_ms.get(offsets_ms.len() / 2).copied().unwrap_or(0);
    Timestamp(Timestamp::from(SystemTime::now()).0.saturating_add_signed(median_ms))
}

/// Refuses to go on if a hub has a version that conflicts with the plan. Two different files with
/// one version number would split the federation.
fn check_history(hubs: &[&HubEntry], versions: &[Federation], reports: &Reports) -> Result<()> {
    let digests: Vec<_> = versions.iter().map(|version| version.file().compute_digest()).collect();
    for (hub, report) in hubs.iter().filter_map(|hub| Some((hub, reports.get(&hub.id)?))) {
        ensure!(
            report.version < versions[0].version() || digests.contains(&report.digest),
            "hub {} has a version {} that is not in this plan; delete the plan, run \
             `zoweave federation fetch`, and plan the change again",
            hub.name,
            report.version
        );
    }
    Ok(())
}

/// Asks each hub for its report, after offering it `file`. It fails only if no hub answers.
async fn collect_reports(hubs: &[&HubEntry], file: Option<&FederationFile>) -> Result<Reports> {
    let fetch_report = async |hub: &HubEntry| -> Result<_, FederationClientError> {
        let mut client = FederationClient::connect(hub).await?;
        file.inspect(|file| client.send_file(file));
        Ok((hub.id, client.fetch_report().await?))
    };
    let requests = stream::iter(hubs).map(|hub| fetch_report(hub));
    let results: Vec<_> = requests.buffered(MAX_CONCURRENT_CONNECTION_COUNT).collect().await;
    let reports: Reports = results.iter().flatten().cloned().collect();
    if let (true, Some(Err(error))) = (reports.is_empty(), results.first()) {
        bail!("no hub is reachable; {} at {}: {error}", hubs[0].name, hubs[0].address);
    }
    Ok(reports)
}
