//! What `a2a expose`, `a2a connect` and `mcp` have in common.

use anyhow::Result;
use zoweave_client::Agent;
use zoweave_client::types::Name;
use zoweave_runtime::logging::{LogFormat, initialize_logging};
use zoweave_runtime::process;

use super::connection::NodeArguments;

#[derive(Debug, clap::Args)]
pub struct GatewayArguments {
    /// The agent of this node that the gateway acts as
    agent: Name,
    #[command(flatten)]
    node: NodeArguments,
    /// What to log on stderr: a level, or a list such as warn,zoweave_gateway=debug
    #[arg(long, value_name = "FILTER", env = "ZOWEAVE_LOG", default_value = "warn")]
    log: String,
}

impl GatewayArguments {
    /// Sets up logging and limits, and returns the gateway's agent.
    pub async fn set_up_process(&self) -> Result<Agent> {
        // The MCP library logs whole requests and results, which contain payloads.
        let directives = self.log.split(',').filter(|directive| !directive.contains("rmcp"));
        let filter = directives.chain(["rmcp=off"]).collect::<Vec<_>>().join(",");
        initialize_logging(&filter, LogFormat::Text)?;
        process::raise_descriptor_limit();
        let client = self.node.create_client()?;
        let info = client.get_agent(&self.agent).await?;
        Ok(Agent::new(client, info))
    }
}
