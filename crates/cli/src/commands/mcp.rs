//! `zoweave mcp`: runs the MCP server on stdin and stdout.

use anyhow::Result;
use zoweave_client::Agent;
use zoweave_client::types::Name;
use zoweave_runtime::process;

use super::connection::NodeArguments;

#[derive(Debug, clap::Args)]
pub struct McpCommand {
    /// The agent that the model acts as
    agent: Name,
    #[command(flatten)]
    node: NodeArguments,
}

impl McpCommand {
    pub async fn run(self) -> Result<()> {
        process::initialize_logging()?;
        let client = self.node.create_client()?;
        let agent = Agent::new(client.clone(), client.get_agent(&self.agent).await?);
        Ok(zoweave_gateway::mcp::serve_stdio(agent, process::listen_for_stop_signal()?).await?)
    }
}
