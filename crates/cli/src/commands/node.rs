//! `zoweave node`: operates a node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use zoweave_client::types::{AgentInfo, AgentState, NodeStatus, ReplicaRole, ReplicationStatus};
use zoweave_node::server::{NodeDirectory, run_node};
use zoweave_runtime::{config, files, http};

use super::backup::{BackupArguments, RestoreArguments, Subject, spawn_backups};
use super::doctor::evacuation::compute_time_left;
use super::recovery_progress::wait_for_node;
use super::replica::{format_replicas, read_status};
use super::server::RunArguments;
use super::upgrade::run_previous_release;
use crate::output::{Output, format_optional, format_table};

#[derive(Debug, clap::Subcommand)]
pub enum NodeCommand {
    /// Create a node's directory, rotation secret and API token
    Init(InitArguments),
    /// Run the node until SIGINT or SIGTERM
    Run(RunArguments),
    /// Copy the node's data consistently, whether or not it is running
    Backup(BackupArguments),
    /// Check a backup and put it in place of the stopped node's data, which is kept
    Restore(RestoreArguments),
    /// Show the state of the running node
    Status {
        #[arg(env = "ZOWEAVE_NODE")]
        directory: PathBuf,
        /// First show the progress until no agent is attaching or recovering
        #[arg(long)]
        wait: bool,
    },
    /// Copy the rotation secret to a file, to back it up or to keep it off the host
    ExportSecret(super::secret_file::ExportArguments),
    /// Add, list and remove standbys on other machines
    #[command(subcommand)]
    Replica(super::replica::ReplicaCommand),
    /// Manage the invitations with which the node leaves a lost home hub by itself
    #[command(subcommand)]
    Fallback(super::fallback::FallbackCommand),
    /// Print the default API token, or create and revoke others
    Token(super::token::TokenArguments),
}

#[derive(Debug, clap::Args)]
pub struct InitArguments {
    /// The directory to create
    directory: PathBuf,
    /// The signed federation file
    #[arg(long, value_name = "FILE")]
    federation: PathBuf,
    /// A file with the output of `zoweave hub invite`
    #[arg(long, value_name = "FILE")]
    invitation_file: PathBuf,
    /// Where to serve the local API, without TLS
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
}

impl NodeCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Init(arguments) => create_node(arguments, output),
            Self::Backup(arguments) => {
                let subject = Subject::Node(NodeDirectory::load(&arguments.directory)?);
                arguments.create_backup(&subject, output).await
            }
            Self::Restore(arguments) => restore_node(arguments, output).await,
            Self::Run(arguments) => run_server(arguments).await,
            Self::ExportSecret(arguments) => arguments.run(output).await,
            Self::Replica(command) => command.run(output).await,
            Self::Fallback(command) => command.run(output).await,
            Self::Token(arguments) => arguments.run(output).await,
            Self::Status { directory, wait } => {
                print_status(&NodeDirectory::load(&directory)?, wait, output).await
            }
        }
    }
}

async fn run_server(arguments: RunArguments) -> Result<()> {
    let directory = NodeDirectory::load(&arguments.directory)?;
    let mut stop_signal = pin!(arguments.set_up_process(&directory.common)?);
    let (path, data_path) = (&arguments.directory, &directory.common.data_directory);
    if run_previous_release(path, data_path, None, stop_signal.as_mut()).await? {
        let _backups = spawn_backups(Subject::Node(directory.clone()), path)?;
        run_node(directory, stop_signal).await?;
    }
    Ok(())
}

fn create_node(arguments: InitArguments, output: Output) -> Result<()> {
    let InitArguments { directory: path, federation, invitation_file, listen } = arguments;
    let invitation = (files::read_text(&invitation_file)?.parse())
        .with_context(|| invitation_file.display().to_string())?;
    NodeDirectory::create(&path, &config::load_federation(&federation)?, &invitation, listen)?;

    let secret_path = NodeDirectory::load(&path)?.rotation_secret_path();
    let url = http::format_local_url(listen);
    let text = format!(
        "Created a node whose API will be at {url}.\n\
         1. Back up {} separately. All agent keys derive from it, and data backups omit it.\n\
         2. Run: zoweave node run {}",
        secret_path.display(),
        path.display(),
    );
    output
        .print(&json!({ "url": url, "rotation_secret_file": secret_path.to_string_lossy() }), text)
}

async fn restore_node(arguments: RestoreArguments, output: Output) -> Result<()> {
    let directory = NodeDirectory::load(&arguments.directory)?;
    arguments.restore_backup(&Subject::Node(directory.clone()), output).await?;
    if directory.has_replicas()? {
        eprintln!(
            "It will join the active replica, and drop this data. To run the agents on it instead, \
             stop all other replicas, and use `zoweave node replica promote`."
        );
    } else if arguments.should_wait() {
        print_status(&directory, true, output).await?;
        let agents = directory.create_client()?.list_agents().await?;
        let is_recovered =
            |agent: &&AgentInfo| agent.fence > 0 && agent.fence == agent.tip.sequence_number;
        let recovered_count = agents.iter().filter(is_recovered).count();
        eprintln!("{recovered_count} of {} agents have a new key from a recovery.", agents.len());
    }
    Ok(())
}

async fn print_status(directory: &NodeDirectory, should_wait: bool, output: Output) -> Result<()> {
    let mut replicas_text = String::new();
    if directory.has_replicas()? {
        let serves_or_follows = |status: &ReplicationStatus| {
            let replicas = || status.replicas.iter();
            replicas().any(|own| Some(&own.name) == status.name.as_ref() && own.can_take_over())
                && replicas().any(|replica| replica.role == Some(ReplicaRole::Active))
        };
        let replicas = read_status(directory, should_wait.then_some(serves_or_follows)).await?;
        if replicas.role != ReplicaRole::Active {
            return output.print(&replicas, format_replicas(&replicas));
        }
        replicas_text = format!("\n\n{}", format_replicas(&replicas));
    }
    let status = if should_wait {
        wait_for_node(directory).await?
    } else {
        directory.create_client()?.get_status().await?
    };
    output.print(&status, format_status(&status) + &replicas_text)?;
    let blocked_states = [AgentState::Conflict, AgentState::NeedsSecret];
    let blocked_count: u64 =
        blocked_states.iter().filter_map(|state| status.agent_counts.get(state)).sum();
    ensure!(
        !should_wait || blocked_count == 0,
        "{blocked_count} agents cannot attach without `zoweave agent recover`"
    );
    Ok(())
}

fn format_status(status: &NodeStatus) -> String {
    let link_state =
        crate::output::format_link_state(status.hub_connected, status.transit_hub.as_deref());
    let failover = status.acting_primary.as_ref().map(|primary| format!(", served by {primary}"));
    let summary = [
        ("hub", format!("{}{} ({link_state})", status.hub, failover.unwrap_or_default())),
        ("version", status.version.clone()),
        ("capabilities", crate::output::format_capabilities(&status.capabilities)),
        ("capabilities of the hub", crate::output::format_capabilities(&status.hub_capabilities)),
        ("ready", status.ready.to_string()),
        ("disk is full", status.is_disk_full.to_string()),
        ("has rotation secret", status.has_rotation_secret.to_string()),
        ("can leave a lost hub", status.can_evacuate.to_string()),
        (
            "notices expire in",
            format_optional(compute_time_left(status).map(humantime::format_duration)),
        ),
        ("federation version", status.federation_version.to_string()),
    ];
    let summary = summary.map(|(label, value)| [label.to_owned(), value]);
    let counts = status.agent_counts.iter();
    let counts = counts.map(|(state, count)| [format!("{state} agents"), count.to_string()]);
    let reason = status.wait_reason.clone().map(|reason| ["waits because".to_owned(), reason]);
    let error =
        status.rotation_secret_error.clone().map(|error| ["secret error".to_owned(), error]);
    format_table(summary.into_iter().chain(counts).chain(reason).chain(error))
}
