//! `zoweave mcp`: runs the MCP server on stdin and stdout.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result};
use zoweave_gateway::mcp::{DEFAULT_CALLS_PER_MINUTE, FileDirectory, serve_stdio};
use zoweave_runtime::process::listen_for_stop_signal;

use super::gateway::GatewayArguments;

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
}

impl McpCommand {
    pub async fn run(self) -> Result<()> {
        let open_directory = |path: &PathBuf| {
            FileDirectory::open(path)
                .with_context(|| format!("cannot open --file-directory {}", path.display()))
        };
        let directory = self.file_directory.as_ref().map(open_directory).transpose()?;
        let agent = self.gateway.set_up_process().await?;
        Ok(serve_stdio(agent, self.calls_per_minute, directory, listen_for_stop_signal()?).await?)
    }
}
