//! How a client command finds its node.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use zoweave_client::Client;
use zoweave_node::server::NodeDirectory;

#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    /// The node's directory. Without it, ZOWEAVE_URL and ZOWEAVE_TOKEN select the node
    #[arg(long, value_name = "DIRECTORY", env = "ZOWEAVE_NODE", global = true)]
    node: Option<PathBuf>,
    /// The node's URL, or its replicas' with commas between them. It needs ZOWEAVE_TOKEN, and overrides --node
    #[arg(long = "url", value_name = "URL", global = true)]
    node_url: Option<String>,
}

/// A group of subcommands that all call a node.
#[derive(Debug, clap::Args)]
pub struct WithNode<C: clap::Subcommand> {
    #[command(subcommand)]
    pub command: C,
    #[command(flatten)]
    pub node: NodeArguments,
}

impl NodeArguments {
    /// Returns `None` if a URL selects the node.
    pub fn load_directory(&self) -> Result<Option<NodeDirectory>> {
        let directory = self.node.as_deref().filter(|_| self.node_url.is_none());
        Ok(directory.map(NodeDirectory::load).transpose()?)
    }

    pub fn create_client(&self) -> Result<Client> {
        if let Some(url) = &self.node_url {
            let token = std::env::var("ZOWEAVE_TOKEN").context("--url needs ZOWEAVE_TOKEN")?;
            return Ok(Client::new(url, &token)?);
        }
        match self.load_directory()? {
            Some(directory) => Ok(directory.create_client()?),
            None if std::env::var_os("ZOWEAVE_URL").is_some() => Ok(Client::from_env()?),
            None => bail!(
                "no node is selected; pass --node DIRECTORY, or set ZOWEAVE_NODE, or ZOWEAVE_URL and ZOWEAVE_TOKEN"
            ),
        }
    }
}
