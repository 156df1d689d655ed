//! `zoweave agent`: the identities that a node holds.

use std::time::Duration;

use anyhow::{Result, ensure};
use zoweave_client::Client;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{AgentInfo, BatchResults, Name, RotateAgentsRequest, RotateRequest};

use crate::output::{Output, escape_text, format_fields, format_rows};

#[derive(Debug, clap::Subcommand)]
pub enum AgentCommand {
    /// Create agents unless they exist, and print their addresses
    Create {
        #[arg(required = true)]
        names: Vec<Name>,
        /// Create NAME-0 to NAME-(COUNT - 1) for each name
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        count: Option<u32>,
        /// How long to wait for the hub to witness the agents
        #[arg(long, default_value = "30s")]
        timeout: humantime::Duration,
    },
    /// List the node's agents
    List,
    /// Show one agent
    Show { name: Name },
    /// Replace agents' keys, which revokes the earlier ones
    Rotate(RotateArguments),
}

#[derive(Debug, clap::Args)]
pub struct RotateArguments {
    #[arg(required_unless_present = "all")]
    names: Vec<Name>,
    /// Rotate every agent of the node
    #[arg(long, conflicts_with = "names")]
    all: bool,
    /// A key has leaked: do not wait for the home hub. Needs --keep-secret or --replace-secret
    #[arg(long, requires = "secret")]
    emergency: bool,
    /// The rotation secret has not leaked
    #[arg(long, group = "secret", requires = "emergency")]
    keep_secret: bool,
    /// The rotation secret may have leaked too, so replace it. Needs --all
    #[arg(long, group = "secret", requires = "emergency", conflicts_with = "names")]
    replace_secret: bool,
    /// How long to wait for the hub to witness the rotations
    #[arg(long, default_value = "30s")]
    timeout: humantime::Duration,
}

impl AgentCommand {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        match self {
            Self::Create { names, count, timeout } => {
                let results =
                    create_agents(&client, &expand_names(names, count)?, *timeout).await?;
                report_results(output, results, |agent| agent.address.to_string())
            }
            Self::List => {
                let agents = client.list_agents().await?;
                let rows = agents.iter().map(|AgentInfo { name, state, tip, address, .. }| {
                    [
                        name.to_string(),
                        state.to_string(),
                        tip.sequence_number.to_string(),
                        address.to_string(),
                    ]
                });
                output.print(&agents, format_rows(["NAME", "STATE", "ROTATIONS", "ADDRESS"], rows))
            }
            Self::Show { name } => {
                let agent = client.get_agent(&name).await?;
                let text = format_fields(&[
                    ("name", &agent.name),
                    ("address", &agent.address),
                    ("state", &agent.state),
                    ("tip", &agent.tip),
                    ("witnessed", &agent.witnessed),
                    ("fence", &agent.fence),
                ]);
                output.print(&agent, text)
            }
            Self::Rotate(arguments) => {
                let results = rotate_agents(&client, arguments).await?;
                report_results(output, results, |agent| format!("{} {}", agent.name, agent.tip))
            }
        }
    }
}

fn expand_names(names: Vec<Name>, count: Option<u32>) -> Result<Vec<Name>> {
    let Some(count) = count else { return Ok(names) };
    let texts =
        names.iter().flat_map(|name| (0..count).map(move |index| format!("{name}-{index}")));
    texts.map(|text| Ok(text.parse()?)).collect()
}

async fn create_agents(
    client: &Client,
    names: &[Name],
    timeout: Duration,
) -> Result<BatchResults<AgentInfo>> {
    let mut results = Vec::new();
    for chunk in names.chunks(MAX_BATCH_ITEMS) {
        results.extend(client.create_agents(chunk, timeout).await?);
    }
    Ok(results)
}

async fn rotate_agents(
    client: &Client,
    arguments: RotateArguments,
) -> Result<BatchResults<AgentInfo>> {
    let RotateArguments { names, all, emergency, replace_secret, timeout, .. } = arguments;
    let request =
        if emergency { RotateRequest::emergency(replace_secret) } else { RotateRequest::default() };
    Ok(client.rotate_agents(&RotateAgentsRequest { agents: names, all, request }, *timeout).await?)
}

/// Prints one line per agent, and fails unless every agent's tip is witnessed.
fn report_results(
    output: Output,
    results: BatchResults<AgentInfo>,
    format_agent: fn(&AgentInfo) -> String,
) -> Result<()> {
    let (total_count, mut failed_count, mut unwitnessed_count) = (results.len(), 0, 0);
    for result in results {
        match result {
            Ok(agent) => {
                unwitnessed_count += usize::from(!agent.witnessed);
                output.print(&agent, format_agent(&agent))?;
            }
            Err(error) => {
                failed_count += 1;
                eprintln!("error: {}", escape_text(&error.to_string()));
            }
        }
    }
    ensure!(failed_count == 0, "{failed_count} of {total_count} agents failed");
    ensure!(
        unwitnessed_count == 0,
        "the hub has not yet witnessed {unwitnessed_count} of {total_count} agents; the node keeps trying, and `zoweave node status` shows its progress"
    );
    Ok(())
}
