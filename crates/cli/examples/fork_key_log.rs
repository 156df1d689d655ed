//! Forks the key log of a test agent that has rotated, which freezes its identifier for ever.
//! A node never signs a fork, so tests in other languages need this program.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use zoweave::local::LocalNode;
use zoweave::local::adversary::StolenIdentity;
use zoweave_protocol::Name;

#[derive(Parser)]
struct Arguments {
    /// The directory of the agent's running node
    node_directory: PathBuf,
    agent: Name,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let node = LocalNode::open("zoweave".as_ref(), &arguments.node_directory)?;
    let config = node.directory.load_node_config()?;
    let home = config.federation.get_hub(config.invitation.hub).context("unknown home hub")?;
    let agent = node.client.get_agent(&arguments.agent).await?;
    StolenIdentity::read_from_node(&node, &agent, home.id)?.show_fork(home).await
}
