//! `zoweave demo`: exercises the promises on a temporary federation of real processes.
//!
//! Each line is printed only after the result that it reports was observed and checked.

mod application;
mod report;
mod scenario;

use std::path::Path;

use anyhow::{Context, Result};

use self::report::Report;
use self::scenario::Scenario;
use crate::local::{LocalFederation, Topology, listen_for_interruption};
use crate::output::Output;

const TOPOLOGY: Topology = Topology { hub_count: 6, node_count: 3 };

#[derive(Debug, clap::Args)]
pub struct DemoCommand {}

impl DemoCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let interruption = listen_for_interruption()?;
        let directory = tempfile::Builder::new().prefix("zoweave-demo-").tempdir()?;
        let mut local =
            LocalFederation::open(&std::env::current_exe()?, directory.path(), TOPOLOGY)?;
        let result = tokio::select! {
            result = run_steps(&mut local, directory.path(), Report::new(output)) => Some(result),
            () = interruption => None,
        };
        let stop_result = local.stop().await;
        (result.context("interrupted")?.and(stop_result)).with_context(|| {
            format!("the demo failed (its logs are in {})", directory.keep().display())
        })
    }
}

async fn run_steps(local: &mut LocalFederation, directory: &Path, report: Report) -> Result<()> {
    let mut scenario = Scenario::start(local, directory, report).await?;
    let first_message = scenario.deliver_message().await?;
    scenario.deliver_message_without_hub().await?;
    scenario.restore_hub_after_rotation(&first_message).await?;
    scenario.restore_node_during_task().await?;
    scenario.destroy_node_with_standby().await?;
    scenario.fork_log().await?;
    scenario.finish()
}
