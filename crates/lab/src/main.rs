//! The `zoweave-lab` command.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use tokio::runtime::Runtime;
use zoweave_lab::check::{ExternalFaults, check_history};
use zoweave_lab::cluster::{Workspace, find_binary};
use zoweave_lab::history::History;
use zoweave_lab::hosts::Hosts;
use zoweave_lab::plan::{HostLayout, NodePlacement, Placement, Plan};
use zoweave_lab::report::{Report, Summary, render_html};
use zoweave_lab::run::{build_runtime, run_locally, run_on_host};
use zoweave_lab::scenario::Scenario;
use zoweave_protocol::Timestamp;
use zoweave_runtime::allocator::Allocator;
use zoweave_runtime::files::read_text;
use zoweave_runtime::process::{listen_for_stop_signal, raise_descriptor_limit};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const MULTI_HOST_HEADING: &str = "Several hosts";

/// Runs a Zoweave federation under load and faults, and checks its promises.
///
/// Exits with 0 if the run passed, 1 if it did not, and 2 if it could not run.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Start the processes, drive the load, record the history, check it and print a report
    Run(RunArguments),
    /// Check recorded histories: one, or those of all hosts of one run
    Check(CheckArguments),
    /// Print the report for the summaries that `check --hosts` wrote on each host
    Merge(MergeArguments),
    /// Print the area, region and processes of each host
    Layout(LayoutArguments),
}

#[derive(clap::Args)]
struct PlanArguments {
    scenario: PathBuf,
    /// Use the [network] table of this file, such as another scenario
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Scale the scenario to this many hubs, at the same load per hub
    #[arg(long, value_name = "COUNT")]
    hubs: Option<u32>,
    /// Where each hub's nodes run, unless the scenario has dedicated hosts for them
    #[arg(long, value_enum, default_value_t, help_heading = MULTI_HOST_HEADING)]
    node_placement: NodePlacement,
}

#[derive(clap::Args)]
struct LayoutArguments {
    #[command(flatten)]
    plan: PlanArguments,
    /// How many hosts the run has
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(2..=65_536))]
    host_count: u32,
}

#[derive(clap::Args)]
struct RunArguments {
    #[command(flatten)]
    plan: PlanArguments,
    /// Keep the history in this file
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Keep the processes' data and logs here [default: a temporary directory]
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The zoweave program [default: the one beside this program, or in PATH]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    host_arguments: HostArguments,
    /// This host's position in --hosts
    #[arg(long, requires_all = ["hosts", "start", "history", "directory"], help_heading = MULTI_HOST_HEADING)]
    #[arg(conflicts_with_all = ["report", "html"])]
    host_index: Option<u32>,
    /// Time 0 in seconds since the Unix epoch; if it has passed, the run is resumed
    #[arg(long, group = "start", requires = "host_index", value_name = "SECONDS", help_heading = MULTI_HOST_HEADING)]
    start_time: Option<u32>,
    /// Instead of --start-time: time 0 is this long after host 0's lab starts, such as 90s
    #[arg(long, group = "start", requires = "host_index", value_name = "DURATION", help_heading = MULTI_HOST_HEADING)]
    start_after: Option<humantime::Duration>,
    /// The region of each of --hosts, as hints for the choice of cosigners; a shorter list repeats
    #[arg(long, requires = "host_index", value_delimiter = ',', value_name = "REGION,...", help_heading = MULTI_HOST_HEADING)]
    regions: Vec<String>,
}

#[derive(clap::Args)]
struct CheckArguments {
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// A TOML file of faults that were injected from outside the lab
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    host_arguments: HostArguments,
    /// Check only this host's agents, together with the other --hosts, and write the result here
    #[arg(long, value_name = "FILE", requires = "hosts", help_heading = MULTI_HOST_HEADING)]
    #[arg(conflicts_with_all = ["report", "html"])]
    summary: Option<PathBuf>,
}

#[derive(clap::Args)]
struct MergeArguments {
    #[arg(required = true)]
    summaries: Vec<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
struct OutputArguments {
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write a self-contained page with the timeline
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

#[derive(clap::Args)]
struct HostArguments {
    /// The name or IPv4 address of every host, in the same order everywhere
    #[arg(long, value_delimiter = ',', value_name = "HOST,...", help_heading = MULTI_HOST_HEADING)]
    hosts: Vec<String>,
    /// The lab's port; each host's hubs use the ports after it
    #[arg(long, default_value_t = 7500, help_heading = MULTI_HOST_HEADING)]
    base_port: u16,
}

fn main() -> ExitCode {
    raise_descriptor_limit();
    let result = match Command::parse() {
        Command::Run(arguments) => run_scenario(arguments),
        Command::Check(arguments) => check_histories(arguments),
        Command::Merge(arguments) => merge_summaries(&arguments),
        Command::Layout(arguments) => print_layout(&arguments).map(|()| true),
    };
    match result {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run_scenario(arguments: RunArguments) -> Result<bool> {
    let HostArguments { hosts, base_port } = arguments.host_arguments;
    ensure!(hosts.is_empty() == arguments.host_index.is_none(), "--hosts needs --host-index");
    let plan = Arc::new(load_plan(&arguments.plan, hosts.len().max(1) as u32)?);
    ensure!(
        arguments.regions.is_empty() || plan.scenario.placement.regions_per_area.is_none(),
        "--regions and the scenario's regions_per_area exclude each other"
    );
    let create_hosts = |index| Hosts::new(hosts, index, base_port)?.with_regions(arguments.regions);
    let hosts = arguments.host_index.map(create_hosts).transpose()?;
    let binary = arguments.binary.map_or_else(find_binary, Ok)?;
    let workspace = Arc::new(Workspace::new(&binary, arguments.directory.as_deref())?);
    let history_path =
        arguments.history.unwrap_or_else(|| workspace.directory.join("history.jsonl"));

    let run = async {
        if let Some(hosts) = hosts {
            let epoch = match arguments.start_time {
                Some(start_time) => Timestamp(u64::from(start_time) * 1000),
                None => {
                    let delay = arguments.start_after.expect("--host-index requires one of them");
                    hosts.agree_on_epoch(*delay).await?
                }
            };
            eprintln!("the start time is {}", epoch.0 / 1000);
            return run_on_host(plan.clone(), &workspace, &history_path, &hosts, epoch)
                .await
                .map(|()| None);
        }
        run_locally(plan.clone(), &workspace, &history_path).await?;
        read_histories(std::slice::from_ref(&history_path)).map(Some)
    };
    let runtime = build_runtime(&plan, arguments.host_index.unwrap_or(0))?;
    let result = runtime.block_on(async {
        tokio::select! {
            result = run => result,
            () = listen_for_stop_signal()? => Err(anyhow::anyhow!("interrupted")),
        }
    });
    // Dropping it would wait for the traffic threads of an interrupted run.
    std::mem::forget(runtime);
    workspace.clean_up();
    let Some(history) = result? else {
        eprintln!("wrote {}; run `zoweave-lab check` for the verdict", history_path.display());
        return Ok(true);
    };
    write_report(
        &check_history(&history, &plan, &ExternalFaults::default(), None)?,
        &arguments.output,
    )
}

fn print_layout(arguments: &LayoutArguments) -> Result<()> {
    let plan = load_plan(&arguments.plan, arguments.host_count)?;
    println!("host\tarea\tregion\tnodes\tagents\thubs");
    for (index, host) in plan.topology.list_real_hosts().iter().enumerate() {
        let HostLayout { area_index, region, hubs, node_count, agent_count } = host;
        let [area, region] = [plan.scenario.areas.get_name(*area_index), region.as_deref()]
            .map(|name| name.unwrap_or("-").escape_debug());
        println!("{index}\t{area}\t{region}\t{node_count}\t{agent_count}\t{hubs:?}");
    }
    Ok(())
}

fn load_plan(arguments: &PlanArguments, host_count: u32) -> Result<Plan> {
    let path = &arguments.scenario;
    let mut text = read_text(path)?;
    if let Some(network_path) = &arguments.network {
        text = replace_network(&text, &read_text(network_path)?).with_context(|| {
            format!("cannot add the [network] of {} to {}", network_path.display(), path.display())
        })?;
    }
    let plan = Scenario::parse(&text).and_then(|mut scenario| {
        if let Some(hub_count) = arguments.hubs {
            scenario = scenario.scale_to_hub_count(hub_count)?;
        }
        // A misspelled metric should fail now, not after the run.
        Report::new(&scenario, &Summary::default())?;
        for table in scenario.list_unreachable_tables() {
            eprintln!(
                "warning: {table} will not run, because it starts after the scenario's duration"
            );
        }
        Plan::new(scenario, Placement { host_count, nodes: arguments.node_placement })
    });
    plan.with_context(|| format!("invalid scenario {}", path.display()))
}

/// Returns a scenario's text with the `[network]` table of `source`.
fn replace_network(scenario: &str, source: &str) -> Result<String> {
    let mut scenario: toml::Table = scenario.parse()?;
    let network = source.parse::<toml::Table>()?.remove("network");
    scenario.insert("network".to_owned(), network.context("the file has no such table")?);
    Ok(scenario.to_string())
}

fn check_histories(arguments: CheckArguments) -> Result<bool> {
    let mut history = read_histories(&arguments.histories)?;
    let plan = history.build_plan()?;
    history.resolve_alert_agents(&plan)?;
    let faults = match &arguments.faults {
        Some(path) => toml::from_str(&read_text(path)?)
            .with_context(|| format!("invalid faults file {}", path.display()))?,
        None => ExternalFaults::default(),
    };
    let HostArguments { hosts, base_port } = arguments.host_arguments;
    let Some(summary_path) = arguments.summary else {
        ensure!(hosts.is_empty(), "--hosts needs --summary");
        return write_report(&check_history(&history, &plan, &faults, None)?, &arguments.output);
    };
    let host_count = plan.topology.placement.host_count;
    ensure!(arguments.histories.len() == 1, "--summary takes only this host's history");
    ensure!(hosts.len() == host_count as usize, "--hosts must list the run's {host_count} hosts");
    let hosts = Hosts::new(hosts, history.get_start()?.host, base_port)?;
    Runtime::new()?.block_on(hosts.exchange_records(&mut history, &plan.topology, &faults))?;
    let summary = check_history(&history, &plan, &faults, Some(hosts.index))?;
    write_file(&summary_path, &serde_json::to_string(&summary)?)?;
    for finding in &summary.findings {
        println!("{}: {} (count {})", finding.category, finding.problem, finding.count);
    }
    Ok(summary.findings.is_empty())
}

fn merge_summaries(arguments: &MergeArguments) -> Result<bool> {
    let mut summaries = arguments.summaries.iter().map(|path| {
        serde_json::from_str::<Summary>(&read_text(path)?)
            .with_context(|| format!("invalid summary {}", path.display()))
    });
    let mut merged = summaries.next().context("no summary was given")??;
    summaries.try_for_each(|summary| merged.merge_shard(summary?))?;
    let is_missing = |host: &u32| !merged.hosts.contains(host) && !merged.lost_hosts.contains(host);
    if let Some(host) = (0..merged.host_count).find(is_missing) {
        bail!("the summary of host {host} is missing");
    }
    write_report(&merged, &arguments.output)
}

fn read_histories(paths: &[PathBuf]) -> Result<History> {
    let mut history = History::default();
    paths.iter().try_for_each(|path| history.read_file(path))?;
    Ok(history)
}

/// Returns whether the run passed.
fn write_report(summary: &Summary, output: &OutputArguments) -> Result<bool> {
    let scenario = Scenario::parse(&summary.scenario)?;
    let report = Report::new(&scenario, summary)?;
    println!("{report}");
    if let Some(path) = &output.report {
        write_file(path, &(serde_json::to_string_pretty(&report)? + "\n"))?;
    }
    if let Some(path) = &output.html {
        write_file(path, &render_html(&scenario, summary, &report))?;
    }
    Ok(report.passed)
}

fn write_file(path: &Path, text: &str) -> Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
