//! `zoweave mcp`: runs the MCP server on stdin and stdout.

use anyhow::Result;
use zoweave_runtime::process::listen_for_stop_signal;

use super::gateway::GatewayArguments;

#[derive(Debug, clap::Args)]
pub struct McpCommand {
    #[command(flatten)]
    gateway: GatewayArguments,
}

impl McpCommand {
    pub async fn run(self) -> Result<()> {
        let agent = self.gateway.set_up_process().await?;
        Ok(zoweave_gateway::mcp::serve_stdio(agent, listen_for_stop_signal()?).await?)
    }
}
