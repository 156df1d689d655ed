//! `zoweave mcp`: runs the MCP server on stdin and stdout.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use zoweave_client::types::{ErrorCode, SubAgentsRequest};
use zoweave_client::{Agent, to_milliseconds};
use zoweave_gateway::mcp::{DEFAULT_CALLS_PER_MINUTE, FileDirectory, serve_stdio};
use zoweave_runtime::process::listen_for_stop_signal;

use super::gateway::GatewayArguments;

const CREATION_WAIT: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub struct McpCommand {
    #[command(flatten)]
    gateway: GatewayArguments,
    /// Refuse tool calls beyond this number in any minute
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_CALLS_PER_MINUTE)]
    calls_per_minute: NonZeroUsize,
    /// Add the tools send_file and save_file, which read and write only below this directory
    #[arg(long, value_name = "DIRECTORY")]
    file_directory: Option<PathBuf>,
    /// Act as a new sub-agent of the agent, which retires after this time or when the server stops.
    /// An agent's token needs `node token --max-sub-agents` for that
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    sub_agent_ttl: Option<Duration>,
}

impl McpCommand {
    pub async fn run(self) -> Result<()> {
        let open_directory = |path: &PathBuf| {
            FileDirectory::open(path)
                .with_context(|| format!("cannot open --file-directory {}", path.display()))
        };
        let directory = self.file_directory.as_ref().map(open_directory).transpose()?;
        let agent = self.gateway.set_up_process().await?;
        let serve = async |agent| {
            Ok(serve_stdio(agent, self.calls_per_minute, directory, listen_for_stop_signal()?)
                .await?)
        };
        let Some(ttl) = self.sub_agent_ttl else { return serve(agent).await };
        let (client, request) =
            (agent.client(), SubAgentsRequest { count: 1, ttl_ms: to_milliseconds(ttl) });
        let mut sub_agents =
            client.create_sub_agents(agent.name(), &request, CREATION_WAIT).await?;
        let info = sub_agents.pop().context("the node has created no sub-agent")?.agent;
        serve(Agent::new(client.clone(), info.clone())).await?;
        match client.close_sub_agent(&info.name).await {
            Err(error) if error.code() != Some(ErrorCode::NotFound) => Err(error.into()),
            _ => Ok(()),
        }
    }
}
