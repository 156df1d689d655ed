//! `zoweave agent`: the identities that a node holds.

mod rotation;
pub mod signing;
mod spread;

use std::time::Duration;

use anyhow::Result;
use zoweave_client::types::{
    AgentInfo, AgentState, ApiError, ErrorCode, Name, SubAgent, SubAgentsRequest,
};
use zoweave_client::{Client, to_milliseconds};

use self::rotation::{MoveArguments, RecoverArguments, RetireArguments, RotateArguments};
use self::signing::{SigningArguments, check_results, print_results};
use super::connection::NodeArguments;
use crate::output::{Output, format_fields, format_rows};

#[derive(Debug, clap::Subcommand)]
pub enum AgentCommand {
    /// Create agents unless they exist, and print their addresses
    Create {
        #[arg(required = true)]
        names: Vec<Name>,
        /// Create NAME-0 to NAME-(COUNT - 1) for each name
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        count: Option<u32>,
        #[command(flatten)]
        signing: SigningArguments,
    },
    /// Create short-lived agents that act for PARENT, and print the name, address and token of each
    Spawn {
        parent: Name,
        #[arg(long, default_value_t = 1)]
        count: u32,
        /// They retire after this time; at most 7d
        #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
        ttl: Duration,
        #[command(flatten)]
        signing: SigningArguments,
    },
    /// List the node's agents
    List,
    /// Show one agent
    Show { name: Name },
    /// Replace agents' keys, which revokes the earlier ones
    Rotate(RotateArguments),
    /// Move agents to another hub. They keep their identifiers
    Move(MoveArguments),
    /// End agents' key logs for good
    Retire(RetireArguments),
    /// Take agents out of `conflict` or `needs_secret`. Any other copy of them loses its mailbox
    Recover(RecoverArguments),
}

impl AgentCommand {
    pub async fn run(self, node: NodeArguments, output: Output) -> Result<()> {
        let client = node.create_client()?;
        match self {
            Self::Create { names, count, signing } => {
                let signer = signing.load_signer(client)?;
                let create = async |client: &Client, names: &[Name]| {
                    client.create_agents(names, signer.timeout).await
                };
                let results = signer.run_batches(&expand_names(names, count)?, create).await?;
                let results = results.into_iter().map(|result| require_usable(result?)).collect();
                print_results(output, &results, |agent| agent.address.to_string())?;
                check_results(&results)
            }
            Self::Spawn { parent, count, ttl, signing } => {
                let signer = signing.load_signer(client)?;
                let request = SubAgentsRequest { count, ttl_ms: to_milliseconds(ttl) };
                let client = signer.create_client()?;
                let sub_agents =
                    client.create_sub_agents(&parent, &request, signer.timeout).await?;
                for sub_agent @ SubAgent { agent, token, .. } in &sub_agents {
                    output.print(
                        sub_agent,
                        format_args!("{} {} {token}", agent.name, agent.address),
                    )?;
                }
                check_results(&sub_agents.into_iter().map(|item| Ok(item.agent)).collect())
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
                    ("waits because", &agent.wait_reason.as_deref().unwrap_or("-")),
                ]);
                output.print(&agent, text)
            }
            Self::Rotate(arguments) => arguments.run(client, node.load_directory()?, output).await,
            Self::Move(arguments) => arguments.run(client, output).await,
            Self::Retire(arguments) => arguments.run(client, output).await,
            Self::Recover(arguments) => arguments.run(client, output).await,
        }
    }
}

/// Fails if the agent can neither send nor receive, and waiting would not change that.
pub fn require_usable(agent: AgentInfo) -> Result<AgentInfo, ApiError> {
    let AgentInfo { name, state, .. } = &agent;
    let advice = match state {
        AgentState::Attaching
        | AgentState::AwaitingNotice
        | AgentState::Attached
        | AgentState::Recovering => return Ok(agent),
        AgentState::Conflict | AgentState::NeedsSecret => "see docs/runbooks/recover-agents.md",
        AgentState::Retired | AgentState::Duplicitous => "create an agent with another name",
    };
    let message = format!("agent {name:?} is in state {state}; {advice}");
    Err(ApiError::new(ErrorCode::InvalidState, message))
}

fn expand_names(names: Vec<Name>, count: Option<u32>) -> Result<Vec<Name>> {
    let Some(count) = count else { return Ok(names) };
    let texts =
        names.iter().flat_map(|name| (0..count).map(move |index| format!("{name}-{index}")));
    texts.map(|text| Ok(text.parse()?)).collect()
}
