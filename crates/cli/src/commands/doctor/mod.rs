//! `zoweave doctor`: finds problems of a hub or node, running or not, and says what to do.

mod backup;
mod capacity;
pub mod evacuation;
mod host;
mod hub;
mod mail;
pub(super) mod network;
mod node;
mod placement;
mod replicas;
mod report;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use zoweave_hub::server::HubDirectory;
use zoweave_node::server::NodeDirectory;

use self::report::{Report, Severity};
use crate::output::Output;

/// Covers the handshakes and one request across continents.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct DoctorCommand {
    /// The directory of a hub or a node
    #[arg(default_value = ".", env = "ZOWEAVE_NODE")]
    directory: PathBuf,
}

impl DoctorCommand {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let (path, mut report) = (self.directory, Report::default());
        if path.join(HubDirectory::CONFIG_FILE).try_exists()? {
            hub::check_hub(&mut report, &path).await;
        } else if path.join(NodeDirectory::CONFIG_FILE).try_exists()? {
            node::check_node(&mut report, &path).await;
        } else {
            bail!(
                "{} has no hub.toml or node.toml; name the directory that `init` created",
                path.display()
            );
        }
        output.print(&report, &report)?;
        Ok(ExitCode::from(u8::from(report.count_findings(Severity::Error) > 0)))
    }
}

/// A paused or overloaded process accepts a connection and then never answers.
pub(super) async fn run_probe<T>(probe: impl Future<Output = Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(PROBE_TIMEOUT, probe).await;
    result.map_err(|_| anyhow!("no answer within {PROBE_TIMEOUT:?}"))?
}
