//! `zoweave agent rotate`, `move`, `retire` and `recover`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use zoweave_client::Client;
use zoweave_client::types::*;
use zoweave_node::NodeConfig;
use zoweave_node::server::NodeDirectory;
use zoweave_runtime::files;

use super::signing::{Selection, Signer, SigningArguments, check_results, print_results};
use super::spread::measure_spread;
use crate::commands::contact::confirm_access_change;
use crate::commands::federation::fetch_latest_version;
use crate::output::Output;

/// Bounds the wait for the hub's list of the secret's agents, so that a dead hub delays no recovery.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const DISCOVERY_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct RotateArguments {
    #[command(flatten)]
    selection: Selection,
    /// A key has leaked: do not wait for the home hub. Needs --keep-secret or --replace-secret
    #[arg(long, requires = "secret")]
    emergency: bool,
    /// The rotation secret has not leaked
    #[arg(long, group = "secret", requires = "emergency")]
    keep_secret: bool,
    /// The rotation secret may have leaked too, so replace it. Needs --all
    #[arg(long, group = "secret")]
    replace_secret: bool,
    #[command(flatten)]
    signing: SigningArguments,
}

#[derive(Debug, clap::Args)]
pub struct MoveArguments {
    #[command(flatten)]
    selection: Selection,
    /// A file with the output of `zoweave hub invite` at the new hub
    #[arg(long, value_name = "FILE")]
    invitation_file: PathBuf,
    /// Move even if the old hub does not answer. That ends the agents' open tasks
    #[arg(long)]
    without_old_hub: bool,
    #[command(flatten)]
    signing: SigningArguments,
}

#[derive(Debug, clap::Args)]
pub struct RetireArguments {
    #[arg(required = true)]
    names: Vec<Name>,
    /// Confirm that the agents can never send or receive again
    #[arg(long)]
    yes: bool,
    /// Do not wait until requesters have read the output of finished tasks. They then read a gap
    #[arg(long)]
    discard_output: bool,
    #[command(flatten)]
    signing: SigningArguments,
}

#[derive(Debug, clap::Args)]
pub struct RecoverArguments {
    #[command(flatten)]
    selection: Selection,
    /// After a restore of both the node and its group: at most how many key events any one agent
    /// has signed since the backups
    #[arg(long, value_name = "COUNT")]
    lost_rotations: Option<u32>,
    #[command(flatten)]
    signing: SigningArguments,
}

impl RotateArguments {
    /// `directory` provides the federation file, which the report on a revocation needs.
    pub async fn run(
        self,
        client: Client,
        directory: Option<NodeDirectory>,
        output: Output,
    ) -> Result<()> {
        let Self { selection: Selection { names, all }, emergency, replace_secret, .. } = self;
        ensure!(
            all || !replace_secret,
            "--replace-secret needs --all instead of names, since the node's agents share one secret"
        );
        let mut signer = self.signing.load_signer(client.clone())?;
        if let (true, Some(file)) = (replace_secret, &mut signer.secret_file) {
            // An unused secret at the end of the file would lead a restored node to an empty access list.
            client.get_status().await?;
            file.add_secret()?;
        }
        let rotate = async |client: &Client, names: &[Name]| {
            let request = RotateRequest { emergency, replace_secret: Some(replace_secret) };
            client
                .rotate_agents(
                    &RotateAgentsRequest { agents: names.to_vec(), all, request },
                    signer.timeout,
                )
                .await
        };
        let results = signer.run_batches(&names, rotate).await?;
        print_results(output, &results, format_tip)?;
        // After a timeout the node keeps trying with the new secret.
        let is_refused = |result: &Result<_, ApiError>| {
            result.as_ref().is_err_and(|error| error.code != ErrorCode::Timeout)
        };
        if replace_secret && (results.is_empty() || !results.iter().all(is_refused)) {
            let path = signer
                .secret_file
                .map_or("the node's secrets/rotation.secret".into(), |file| file.path);
            eprintln!("The new secret is in {}. Back it up now.", path.display());
        }
        let rotated: Vec<_> = results.iter().flatten().collect();
        if all && (emergency || replace_secret) && !rotated.is_empty() {
            confirm_access_change(&client, "the new key of the access list").await;
        }
        match (directory, rotated.iter().map(|agent| agent.cosigner_count).min()) {
            (Some(directory), Some(_)) if emergency => {
                let config = load_current_config(&directory, &client).await?;
                let spread = measure_spread(&config, &rotated).await;
                output.print(&json!({ "spread": spread }), spread)?;
            }
            (None, Some(count)) if emergency => {
                eprintln!(
                    "At least {count} cosigners store each rotation. With --node, every hub is asked."
                );
            }
            _ => {}
        }
        check_results(&results)
    }
}

impl MoveArguments {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        let Self { selection: Selection { names, all }, without_old_hub, .. } = self;
        let request =
            MoveRequest { invitation: files::read_text(&self.invitation_file)?, without_old_hub };
        let signer = self.signing.load_signer(client)?;
        let move_agents = async |client: &Client, names: &[Name]| {
            let request =
                MoveAgentsRequest { agents: names.to_vec(), all, request: request.clone() };
            client.move_agents(&request, signer.timeout).await
        };
        let results = signer.run_batches(&names, move_agents).await?;
        print_results(output, &results, |agent| format!("{} {}", agent.name, agent.address))?;
        check_results(&results)
    }
}

impl RetireArguments {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        ensure!(self.yes, "retiring an agent cannot be undone; confirm with --yes");
        let signer = self.signing.load_signer(client)?;
        let retire = async |client: &Client, names: &[Name]| match self.discard_output {
            true => client.retire_agents_now(names, signer.timeout).await,
            false => client.retire_agents(names, signer.timeout).await,
        };
        let results = signer.run_batches(&self.names, retire).await?;
        print_results(output, &results, |agent| format!("{} {}", agent.name, agent.state))?;
        check_results(&results)
    }
}

impl RecoverArguments {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        let signer = self.signing.load_signer(client)?;
        let (names, omissions) = if self.selection.all {
            list_blocked_agents(&signer).await?
        } else {
            (self.selection.names, Vec::new())
        };
        if names.is_empty() {
            check_results(&omissions)?;
            eprintln!("No agent is in conflict or needs the secret.");
            return Ok(());
        }
        let recover = async |client: &Client, names: &[Name]| {
            let request =
                RecoverAgentsRequest { items: names.to_vec(), lost_rotations: self.lost_rotations };
            client.recover_agents_with(&request, signer.timeout).await
        };
        let results = [signer.run_batches(&names, recover).await?, omissions].concat();
        print_results(output, &results, format_tip)?;
        check_results(&results)
    }
}

/// The directory has only the federation version that the node started from.
async fn load_current_config(directory: &NodeDirectory, client: &Client) -> Result<NodeConfig> {
    let mut config = directory.load_node_config()?;
    let version = config.federation.version();
    if client.get_status().await?.federation_version > version.into() {
        match fetch_latest_version(&config.federation).await {
            Ok(federation) => config.federation = federation,
            Err(error) => {
                eprintln!("Asking only the hubs of federation version {version}: {error}")
            }
        }
    }
    Ok(config)
}

/// Includes the agents that a node with an old or empty disk learns of only through the secret.
/// Also returns the node's error if it may lack further agents.
async fn list_blocked_agents(signer: &Signer) -> Result<(Vec<Name>, BatchResults<AgentInfo>)> {
    let client = signer.create_client()?;
    let omissions = client.recover_agents(&[], signer.timeout).await?;
    let deadline = tokio::time::Instant::now() + DISCOVERY_TIMEOUT;
    while !client.get_status().await?.is_settled && tokio::time::Instant::now() < deadline {
        tokio::time::sleep(DISCOVERY_POLL_INTERVAL).await;
    }
    let is_blocked = |agent: &AgentInfo| match agent.state {
        AgentState::Conflict | AgentState::NeedsSecret | AgentState::Recovering => true,
        // An unfinished rotation, or a restored group, waits for the secret.
        AgentState::Attached | AgentState::Attaching => agent.wait_reason.is_some(),
        _ => false,
    };
    let blocked = client.list_agents().await?.into_iter().filter(is_blocked);
    Ok((blocked.map(|agent| agent.name).collect(), omissions))
}

fn format_tip(agent: &AgentInfo) -> String {
    format!("{} {}", agent.name, agent.tip)
}
