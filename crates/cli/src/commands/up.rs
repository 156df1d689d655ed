//! `zoweave up`: runs a local federation in the foreground.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use crate::local::{LocalFederation, Topology, listen_for_interruption};
use crate::output::{Output, format_rows, quote_shell_word};

const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Args)]
pub struct UpCommand {
    /// Where the hubs and nodes keep their files
    #[arg(default_value = ".zoweave")]
    directory: PathBuf,
    /// How many hubs to create on the first run
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(2..=100))]
    hubs: u16,
    /// How many nodes to create on the first run
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..=100))]
    nodes: u16,
}

impl UpCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let interruption = listen_for_interruption()?;
        let topology = Topology { hub_count: self.hubs.into(), node_count: self.nodes.into() };
        let mut federation =
            LocalFederation::open(&std::env::current_exe()?, &self.directory, topology)?;
        let result = tokio::select! {
            result = run_federation(&mut federation, output) => result,
            () = interruption => Ok(()),
        };
        result.and(federation.stop().await)
    }
}

/// Returns only on an error. A process that exits is reported and the rest keep running, so that
/// a user can try failures out.
async fn run_federation(federation: &mut LocalFederation, output: Output) -> Result<()> {
    federation.start().await?;
    print_usage(federation, output)?;
    loop {
        tokio::time::sleep(EXIT_CHECK_INTERVAL).await;
        if let Err(error) = federation.check_processes() {
            eprintln!("warning: {error:#}");
        }
    }
}

fn print_usage(federation: &LocalFederation, output: Output) -> Result<()> {
    let hubs = (federation.hubs.iter())
        .map(|hub| [hub.process.directory().display().to_string(), hub.admin.url().to_owned()]);
    let nodes = (federation.nodes.iter())
        .map(|node| [node.process.directory().display().to_string(), node.client.url().to_owned()]);
    let to_json = |[directory, url]: [String; 2]| json!({ "directory": directory, "url": url });
    let value = json!({
        "federation_file": federation.federation_path().to_string_lossy(),
        "hubs": hubs.clone().map(to_json).collect::<Vec<_>>(),
        "nodes": nodes.clone().map(to_json).collect::<Vec<_>>(),
    });

    let header = ["DIRECTORY", "API"];
    let table = format_rows(header, hubs.chain(nodes));
    let [first, second] = [0, 1].map(|index| {
        quote_shell_word(&federation.nodes[index].process.directory().to_string_lossy())
    });
    let hub = quote_shell_word(&federation.hubs[0].process.directory().to_string_lossy());
    let url = federation.nodes[0].client.url();
    let text = format!(
        "{table}

In another terminal, try:

  zoweave agent create alice --node {first}
  BOB=$(zoweave agent create bob --node {second})
  zoweave send --node {first} --from alice \"$BOB\" hello
  zoweave receive --node {second} bob
  curl -H \"Authorization: Bearer $(cat {first}/secrets/api.token)\" {url}/v1/agents

For a link to a hub's web console, run:

  zoweave hub console {hub}

The federation is ready. Press Ctrl-C to stop it."
    );
    output.print(&value, text)
}
