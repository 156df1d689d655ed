//! `zoweave node replica`: the standbys that take over when a node's machine is lost.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use zoweave_client::types::{ReplicaRole, ReplicationStatus};
use zoweave_node::server::{NewReplica, NodeDirectory, ReplicaAddress};
use zoweave_protocol::Name;
use zoweave_runtime::store::disk::lock_store;

use super::recovery_progress::follow_progress;
use crate::output::{Output, format_optional, format_rows};

/// Covers a node's graceful restart, and the failover of its hub.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Subcommand)]
pub enum ReplicaCommand {
    /// Create the directory of a standby, to be copied to its machine and run there
    Add(AddArguments),
    /// Show the replicas, as a running one sees them
    List {
        #[arg(env = "ZOWEAVE_NODE")]
        directory: PathBuf,
        /// First wait until every replica can take over
        #[arg(long)]
        wait: bool,
    },
    /// Remove a standby. Its machine keeps its copy of the data and the secrets
    Remove {
        /// Of the active replica
        directory: PathBuf,
        name: Name,
    },
    /// Make a running replica active although it may lack the latest commits. This counts as a restore
    Promote { directory: PathBuf },
}

#[derive(Debug, clap::Args)]
pub struct AddArguments {
    /// Of the node, or of its active replica
    directory: PathBuf,
    /// The directory to create
    new_directory: PathBuf,
    /// The standby's name. The node's own is `main`
    #[arg(long)]
    name: Name,
    /// Where the other replicas dial the standby
    #[arg(long, value_name = "HOST:PORT")]
    address: ReplicaAddress,
    /// Where the standbys dial this node. Only the first standby takes it
    #[arg(long, value_name = "HOST:PORT")]
    own_address: Option<ReplicaAddress>,
    /// Where the standby serves the local API, without TLS [default: as this node]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
}

impl ReplicaCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let status = match self {
            Self::Add(arguments) => return add_replica(arguments, output).await,
            Self::Remove { directory, name } => {
                return remove_replica(&NodeDirectory::load(&directory)?, name, output).await;
            }
            Self::List { directory, wait } => {
                read_status(
                    &NodeDirectory::load(&directory)?,
                    wait.then_some(ReplicationStatus::is_complete),
                )
                .await?
            }
            Self::Promote { directory } => {
                let client = NodeDirectory::load(&directory)?.create_client()?;
                let result = tokio::time::timeout(CHANGE_TIMEOUT, client.promote_replica()).await;
                result.context("the replica's hub has not answered")??
            }
        };
        output.print(&status, format_replicas(&status))
    }
}

/// Fails if the node has replicas and `directory` is not the running active one's. Any other
/// replica's changes of its secrets would be overwritten. Returns the term, if there is one.
pub async fn require_active_replica(directory: &NodeDirectory) -> Result<Option<u64>> {
    if !directory.has_replicas()? || directory.awaits_first_term() {
        return Ok(None);
    }
    let status = (directory.create_client()?.get_replicas().await)
        .context("the node has standbys, so this command needs its running active replica")?;
    let active = status.replicas.iter().find(|replica| replica.role == Some(ReplicaRole::Active));
    let remedy =
        active.map_or("none is active".to_owned(), |replica| format!("that is {}", replica.name));
    ensure!(status.role == ReplicaRole::Active, "run this command at the active replica; {remedy}");
    Ok(Some(status.term))
}

/// Returns once the standbys, if the node has any, have the changes of its secrets directory.
/// `term` is the result of [`require_active_replica`] before those changes.
pub async fn replicate_secrets(directory: &NodeDirectory, term: Option<u64>) -> Result<()> {
    if directory.has_replicas()? && !directory.awaits_first_term() {
        reload_replicas(directory, term).await.context(
            "the change is made here, but the standbys may lack it; check it at the active replica",
        )?;
    }
    Ok(())
}

pub fn format_replicas(status: &ReplicationStatus) -> String {
    let Some(name) = &status.name else { return "The node has no standbys.".to_owned() };
    let rows = status.replicas.iter().map(|replica| {
        [
            replica.name.to_string(),
            replica.address.clone(),
            replica.role.map_or("unreachable".to_owned(), |role| role.to_string()),
            replica.is_synchronized.to_string(),
            format_optional(replica.link_error.as_ref()),
        ]
    });
    let table = format_rows(["NAME", "ADDRESS", "ROLE", "SYNCHRONIZED", "LINK ERROR"], rows);
    let reason = status.wait_reason.as_ref().map(|reason| format!(" It waits because {reason}."));
    format!("This is {name}, in term {}.{}\n{table}", status.term, reason.unwrap_or_default())
}

async fn add_replica(arguments: AddArguments, output: Output) -> Result<()> {
    let AddArguments { directory, new_directory, name, address, own_address, listen } = arguments;
    let directory = NodeDirectory::load(&directory)?;
    let term = require_active_replica(&directory).await?;
    let is_running = lock_store(&directory.common.data_directory).is_err();
    let listen = listen.unwrap_or(directory.listen);
    let replica = NewReplica { directory: &new_directory, name: name.clone(), address, listen };
    directory.add_replica(replica, own_address)?;
    // A stopped node reads the list at its start.
    if is_running {
        reload_replicas(&directory, term).await.with_context(|| {
            format!("{name} is added, but the node has not confirmed that; see `zoweave node replica list`")
        })?;
    }
    let path = new_directory.display();
    let text = format!(
        "Added the standby {name}.\n\
         1. Move {path} to its machine. Its key gives access to all of the node's secrets and mail.\n\
         2. Run there: zoweave node run {path}\n\
         3. Give your applications the URLs of all replicas."
    );
    output.print(&json!({ "name": name, "directory": new_directory.to_string_lossy() }), text)
}

async fn remove_replica(directory: &NodeDirectory, name: Name, output: Output) -> Result<()> {
    ensure!(directory.has_replicas()?, "the node has no standbys");
    let term = require_active_replica(directory).await?;
    let replica_count = directory.remove_replica(&name)?;
    reload_replicas(directory, term)
        .await
        .context("the removal is not confirmed; repeat the command")?;
    if replica_count == 1 {
        directory.end_replication()?;
        reload_replicas(directory, None).await?;
    }
    let text =
        format!("Removed {name}. Delete its directory, which has the node's secrets and mail.");
    output.print(&json!({ "removed": name }), text)
}

/// With `is_final`, it first shows the progress until that holds.
pub async fn read_status(
    directory: &NodeDirectory,
    is_final: Option<fn(&ReplicationStatus) -> bool>,
) -> Result<ReplicationStatus> {
    let Some(is_final) = is_final else {
        return Ok(directory.create_client()?.get_replicas().await?);
    };
    follow_progress(directory.common.settings.recovery_timeout, async || {
        // A replica that joins may get another token.
        let status = directory.create_client()?.get_replicas().await?;
        let count = status.replicas.iter().filter(|replica| replica.is_synchronized).count();
        let reason = status.wait_reason.as_ref().map(|reason| format!("; {reason}"));
        let (total, reason) = (status.replicas.len(), reason.unwrap_or_default());
        let progress = format!("{count} of {total} replicas are synchronized{reason}");
        Ok((progress, is_final(&status).then_some(status)))
    })
    .await
}

/// The node is unavailable while it restarts with or without replicas.
///
/// It fails in another term than `term`, since the replica may have got another's secrets in between.
pub async fn reload_replicas(directory: &NodeDirectory, term: Option<u64>) -> Result<()> {
    let (client, mut last_error) = (directory.create_client()?, None);
    let repeat_call = async {
        loop {
            match client.reload_replicas().await {
                Err(error) if error.code().is_some_and(|code| code.is_transient()) => {
                    last_error = Some(error)
                }
                result => return result,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    };
    match tokio::time::timeout(CHANGE_TIMEOUT, repeat_call).await {
        Ok(result) => {
            let current_term = result?.term;
            ensure!(
                term.is_none_or(|term| term == current_term),
                "a replica has taken over meanwhile, and term {current_term} may lack the change"
            );
            Ok(())
        }
        Err(_) => {
            Err(last_error
                .map_or_else(|| anyhow!("no answer within {CHANGE_TIMEOUT:?}"), Into::into))
        }
    }
}
