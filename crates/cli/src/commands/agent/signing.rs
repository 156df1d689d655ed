//! What the commands that sign key events share: the secret, the progress bar and the report.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use zoweave_client::Client;
use zoweave_client::types::limits::{MAX_BATCH_ITEMS, MAX_WAIT_MS};
use zoweave_client::types::{AgentInfo, AgentState, BatchResults, Name};

use crate::commands::secret_file::{SecretArguments, SecretFile};
use crate::commands::wait_reason::{describe_wait, report_wait_reasons};
use crate::output::{Output, escape_text};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// A failure usually has one cause for all agents.
const MAX_PRINTED_ERROR_COUNT: usize = 10;

#[derive(Debug, clap::Args)]
pub struct Selection {
    #[arg(required_unless_present = "all")]
    pub names: Vec<Name>,
    /// Every agent of the node
    #[arg(long, conflicts_with = "names")]
    pub all: bool,
}

#[derive(Debug, clap::Args)]
pub struct SigningArguments {
    #[command(flatten)]
    secret: SecretArguments,
    /// How long to wait for the hubs; at most 5m
    #[arg(long, default_value = "2m", value_parser = parse_timeout)]
    timeout: Duration,
}

pub struct Signer {
    client: Client,
    pub secret_file: Option<SecretFile>,
    pub timeout: Duration,
}

impl SigningArguments {
    pub fn load_signer(self, client: Client) -> Result<Signer> {
        Ok(Signer { client, secret_file: self.secret.load_file()?, timeout: self.timeout })
    }
}

impl Signer {
    pub fn create_client(&self) -> Result<Client> {
        self.secret_file
            .as_ref()
            .map_or_else(|| Ok(self.client.clone()), |file| file.supply_to(&self.client))
    }

    /// Passes `names` to `call` in batches, and shows the progress. No names stands for all agents.
    pub async fn run_batches(
        &self,
        names: &[Name],
        call: impl AsyncFn(&Client, &[Name]) -> zoweave_client::Result<BatchResults<AgentInfo>>,
    ) -> Result<BatchResults<AgentInfo>> {
        let client = self.create_client()?;
        let agent_count = match names.len() {
            0 => client.get_status().await?.agent_counts.values().sum(),
            name_count => name_count as u64,
        };
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} agents, {elapsed}")?;
        let bar = ProgressBar::new(agent_count).with_style(style);
        let mut results = Vec::new();
        for batch in names.chunks(MAX_BATCH_ITEMS).chain(names.is_empty().then_some(names)) {
            let started_count =
                if batch.is_empty() { agent_count } else { (results.len() + batch.len()) as u64 };
            let show_progress = async {
                loop {
                    tokio::time::sleep(PROGRESS_INTERVAL).await;
                    if let Ok(status) = client.get_status().await {
                        bar.set_position(
                            started_count.saturating_sub(status.rotating_agent_count as u64),
                        );
                    }
                }
            };
            let mut last_position = bar.position();
            let get_reason = async || {
                let position = bar.position();
                if std::mem::replace(&mut last_position, position) != position {
                    return None;
                }
                let subject = "the home hub and its cosigners; `zoweave doctor` checks them";
                Some(describe_wait(&client, subject).await)
            };
            let operation = report_wait_reasons(call(&client, batch), get_reason);
            tokio::select! {
                batch_results = operation => results.extend(batch_results?),
                () = show_progress => {}
            }
        }
        Ok(results)
    }
}

fn parse_timeout(text: &str) -> Result<Duration> {
    let timeout = humantime::parse_duration(text)?;
    let maximum = Duration::from_millis(MAX_WAIT_MS);
    ensure!(timeout <= maximum, "the maximum is {}", humantime::format_duration(maximum));
    Ok(timeout)
}

/// Prints one line per agent that did not fail.
pub fn print_results(
    output: Output,
    results: &BatchResults<AgentInfo>,
    format_agent: fn(&AgentInfo) -> String,
) -> Result<()> {
    results.iter().flatten().try_for_each(|agent| output.print(agent, format_agent(agent)))
}

/// Fails unless every agent's group has acknowledged its tip.
pub fn check_results(results: &BatchResults<AgentInfo>) -> Result<()> {
    let errors = results.iter().filter_map(|result| result.as_ref().err());
    let (total_count, failed_count) = (results.len(), errors.clone().count());
    let messages: BTreeSet<_> = errors.map(ToString::to_string).collect();
    let messages = messages.iter().take(MAX_PRINTED_ERROR_COUNT).map(|text| escape_text(text));
    let messages = messages.collect::<Vec<_>>().join("\n  ");
    match (failed_count, total_count) {
        (0, _) => {}
        (_, 1) => bail!("{messages}"),
        _ => bail!("{failed_count} of {total_count} agents failed:\n  {messages}"),
    }
    let witnessed = results.iter().flatten().filter(|agent| agent.witnessed);
    for reason in BTreeSet::from_iter(witnessed.filter_map(|agent| agent.wait_reason.as_deref())) {
        eprintln!("Note: {}.", escape_text(reason));
    }
    let is_settled = |agent: &AgentInfo| {
        agent.witnessed || (agent.state == AgentState::Retired && agent.wait_reason.is_none())
    };
    let waiting: Vec<_> = results.iter().flatten().filter(|agent| !is_settled(agent)).collect();
    let reason = waiting.iter().find_map(|agent| agent.wait_reason.as_deref());
    ensure!(
        waiting.is_empty(),
        "the hub has not yet witnessed {} of {total_count} agents{}; the node keeps trying, and `zoweave node status` shows its progress",
        waiting.len(),
        reason.map(|reason| format!(" ({})", escape_text(reason))).unwrap_or_default(),
    );
    Ok(())
}
