//! `zoweave mcp`: runs the MCP server on stdin and stdout.

use std::num::NonZeroUsize;

use anyhow::Result;
use zoweave_gateway::mcp::{DEFAULT_CALLS_PER_MINUTE, serve_stdio};
use zoweave_runtime::process::listen_for_stop_signal;

use super::gateway::GatewayArguments;

#[derive(Debug, clap::Args)]
pub struct McpCommand {
    #[command(flatten)]
    gateway: GatewayArguments,
    /// Refuse tool calls beyond this number in any minute
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_CALLS_PER_MINUTE)]
    calls_per_minute: NonZeroUsize,
}

impl McpCommand {
    pub async fn run(self) -> Result<()> {
        let agent = self.gateway.set_up_process().await?;
        Ok(serve_stdio(agent, self.calls_per_minute, listen_for_stop_signal()?).await?)
    }
}
