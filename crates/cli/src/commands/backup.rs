//! `backup` and `restore`, for hubs and nodes alike, and `backup verify`.
//!
//! A backup is a data directory plus a manifest. Both commands build their result in a temporary
//! directory and then rename it, so an interruption never leaves a partial store under the final name.

use std::collections::BTreeSet;
use std::io::IsTerminal;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::TempDir;
use zoweave_node::StoredKeys;
use zoweave_node::replication::is_member_store;
use zoweave_protocol::{AgentId, Digest, HubId, OwnerTag, Timestamp, codec};
use zoweave_runtime::files;
use zoweave_runtime::store::disk;

use crate::output::Output;

const MANIFEST_FILE: &str = "backup.json";

#[derive(Debug, clap::Args)]
pub struct BackupArguments {
    /// The directory that `init` created
    pub directory: PathBuf,
    /// The directory to create
    backup: PathBuf,
}

#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// The directory that `init` created
    pub directory: PathBuf,
    /// A directory that `backup` created, or a snapshot of a data directory
    #[arg(required_unless_present = "empty")]
    backup: Option<PathBuf>,
    /// Start again with no data, and recover what the federation holds
    #[arg(long, conflicts_with = "backup")]
    empty: bool,
    /// Then show the progress until the process is started and has recovered [default on a terminal]
    #[arg(long)]
    wait: bool,
    /// Return once the data is in place
    #[arg(long, conflicts_with = "wait")]
    no_wait: bool,
}

#[derive(Debug, clap::Subcommand)]
pub enum BackupCommand {
    /// Check every row of a backup, and change nothing
    Verify {
        /// A directory that `hub backup` or `node backup` created, or a snapshot of a data directory
        backup: PathBuf,
    },
}

/// Whose data a store holds.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    Hub(HubId),
    /// The tags of the node's rotation secrets. There may be none if it keeps them off the host.
    Node(Vec<OwnerTag>),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    owner: Owner,
    created_at: Timestamp,
    /// Absent before release 0.3.
    checksum: Option<Digest>,
}

impl Manifest {
    fn compute_checksum(&self) -> Digest {
        Digest::hash_bytes(&codec::encode(&(&self.owner, self.created_at)))
    }
}

impl BackupCommand {
    pub fn run(self, output: Output) -> Result<()> {
        let Self::Verify { backup } = self;
        let describe_failure = || format!("{} cannot be restored", backup.display());
        let manifest = read_manifest(&backup).with_context(describe_failure)?;
        let format_version = disk::verify_store(&backup).with_context(describe_failure)?;

        let mut text = format!("{} is intact, in store format {format_version}.", backup.display());
        if let Some(Manifest { owner, created_at, .. }) = &manifest {
            text += &format!(" It is a backup of {owner} from {created_at}.");
        }
        let (owner, created_at) =
            manifest.map(|manifest| (manifest.owner, manifest.created_at)).unzip();
        let value =
            json!({ "format_version": format_version, "owner": owner, "created_at": created_at });
        output.print(&value, text)
    }
}

impl BackupArguments {
    /// With `is_replica`, it fails unless the store is a whole copy of its node's.
    pub fn create_backup(
        &self,
        owner: Owner,
        data_directory: &Path,
        is_replica: bool,
        output: Output,
    ) -> Result<()> {
        let backup = self.backup.display();
        ensure!(!self.backup.try_exists()?, "{backup} already exists; name a new directory");
        let mut manifest = Manifest { owner, created_at: SystemTime::now().into(), checksum: None };
        manifest.checksum = Some(manifest.compute_checksum());
        let staging = create_staging_directory(&self.backup)?;
        disk::copy_store(data_directory, staging.path(), disk::CopySource::DataDirectory)
            .with_context(|| format!("cannot create {backup}"))?;
        ensure!(
            !is_replica || is_member_store(&disk::open_store(staging.path())?.0),
            "this replica has no whole copy of the store yet; back up a synchronized one"
        );
        files::replace_file(&staging.path().join(MANIFEST_FILE), &serde_json::to_vec(&manifest)?)?;
        files::rename_durably(staging.path(), &self.backup)?;

        let sizes = self.backup.read_dir()?.map(|entry| Ok(entry?.metadata()?.len()));
        let size = ByteSize(sizes.sum::<Result<u64>>()?);
        let value = json!({ "backup": backup.to_string(), "created_at": manifest.created_at, "size_bytes": size.0 });
        output.print(&value, format!("Wrote {backup} ({size}). It omits the secrets directory."))
    }
}

impl RestoreArguments {
    /// `own_agents` identify a node whose `owner` may lack the tags of its former secrets.
    pub fn restore_backup(
        &self,
        owner: Owner,
        own_agents: &[AgentId],
        data_directory: &Path,
        output: Output,
    ) -> Result<()> {
        files::create_private_directory(data_directory)?;
        // If the data directory is a symbolic link to another disk, the data stays on that disk.
        let data_directory = data_directory.canonicalize()?;
        let lock =
            disk::lock_store(&data_directory).context("stop the process before restoring it")?;

        let mut entries = data_directory.read_dir()?;
        let has_files =
            entries.any(|entry| !entry.is_ok_and(|entry| entry.file_name() == "lost+found"));
        let suffix = format!("replaced-{}", Timestamp::from(SystemTime::now())).replace(':', "");
        let previous = has_files.then(|| data_directory.with_added_extension(suffix));
        if self.empty && !has_files {
            // The directory may be the mount point of a new volume, which cannot be renamed.
            drop(lock);
            disk::create_store(&data_directory)?;
            disk::mark_store_restored(&data_directory)?;
        } else {
            let staging = self.stage_store(owner, own_agents, &data_directory)?;
            if let Some(previous) = &previous {
                files::rename_durably(&data_directory, previous)?;
            }
            files::rename_durably(staging.path(), &data_directory)?;
        }

        let previous = previous.map(|path| path.display().to_string());
        let note = previous.as_ref().map(|path| format!("The previous data is in {path}.\n"));
        let text =
            format!("{}The data is in place. Start the process now.", note.unwrap_or_default());
        output.print(&json!({ "previous_data_directory": previous }), text)
    }

    pub fn should_wait(&self) -> bool {
        self.wait || (!self.no_wait && std::io::stdout().is_terminal())
    }

    fn stage_store(
        &self,
        owner: Owner,
        own_agents: &[AgentId],
        data_directory: &Path,
    ) -> Result<TempDir> {
        let staging = create_staging_directory(data_directory)?;
        match &self.backup {
            Some(backup) => {
                copy_own_backup(backup, owner, own_agents, data_directory, staging.path())
                    .with_context(|| {
                        format!("cannot restore {}; nothing was changed", backup.display())
                    })?
            }
            None => disk::create_store(staging.path())?,
        }
        disk::mark_store_restored(staging.path())?;
        Ok(staging)
    }
}

impl std::fmt::Display for Owner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Hub(id) => write!(formatter, "the hub with key {id}"),
            Self::Node(_) => formatter.write_str("a node"),
        }
    }
}

/// A volume snapshot has no manifest.
fn read_manifest(backup: &Path) -> Result<Option<Manifest>> {
    let path = backup.join(MANIFEST_FILE);
    let parse_file = || {
        let manifest: Manifest = serde_json::from_str(&files::read_text(&path)?)?;
        let is_intact =
            manifest.checksum.is_none_or(|checksum| checksum == manifest.compute_checksum());
        ensure!(
            is_intact,
            "it fails its checksum; if you know whose backup this is, delete this file"
        );
        Ok(manifest)
    };
    path.try_exists()?.then(parse_file).transpose().context(MANIFEST_FILE)
}

/// Copies `backup` to `staging`, and fails unless it belongs to `expected`.
fn copy_own_backup(
    backup: &Path,
    expected: Owner,
    own_agents: &[AgentId],
    data_directory: &Path,
    staging: &Path,
) -> Result<()> {
    let tags = match (read_manifest(backup)?.map(|manifest| manifest.owner), &expected) {
        (None, _) => Vec::new(),
        (Some(Owner::Hub(id)), Owner::Hub(expected_id)) if id == *expected_id => Vec::new(),
        (Some(Owner::Node(tags)), Owner::Node(_)) => tags,
        (Some(owner), _) => bail!("it is a backup of {owner}, not of {expected}"),
    };
    disk::copy_store(backup, staging, disk::CopySource::Backup)?;
    let (store, _writer) = disk::open_store(staging)?;
    if let Some(id) = zoweave_hub::read_store_owner(&store) {
        let is_expected = matches!(expected, Owner::Hub(expected_id) if expected_id == id);
        ensure!(is_expected, "it is a backup of {}, not of {expected}", Owner::Hub(id));
    }
    let Owner::Node(expected_tags) = &expected else {
        ensure!(!zoweave_node::has_own_logs(&store), "it is a backup of a node, not of {expected}");
        return Ok(());
    };
    let agents = zoweave_node::read_stored_keys(&store);
    let tags: BTreeSet<_> = agents.iter().map(|agent| agent.owner_tag).chain(tags).collect();
    // Releases before 0.3 recorded no tag of a replaced secret, but its agents keep their identifiers.
    let ids: BTreeSet<_> = agents.iter().map(|agent| agent.key_state.agent).collect();
    if tags.is_empty()
        || expected_tags.iter().any(|tag| tags.contains(tag))
        || own_agents.iter().any(|id| ids.contains(id))
    {
        return Ok(());
    }
    // The secret may be absent or damaged, and so may the current data.
    let current_agents = read_current_agents(data_directory).unwrap_or_default();
    let is_match = |agent: &StoredKeys| {
        tags.contains(&agent.owner_tag) || ids.contains(&agent.key_state.agent)
    };
    ensure!(
        (expected_tags.is_empty() && current_agents.is_empty())
            || current_agents.iter().any(is_match),
        "it is a backup of a node with another rotation secret, and would clone that node; on a new host, first put back the node's secrets directory"
    );
    Ok(())
}

/// Reads a copy, since opening a store can change its files.
fn read_current_agents(data_directory: &Path) -> Result<Vec<StoredKeys>> {
    let copy = create_staging_directory(data_directory)?;
    disk::copy_store(data_directory, copy.path(), disk::CopySource::DataDirectory)?;
    Ok(zoweave_node::read_stored_keys(&disk::open_store(copy.path())?.0))
}

/// Creates a private directory beside `target`, on the same file system.
fn create_staging_directory(target: &Path) -> Result<TempDir> {
    let target = std::path::absolute(target)?;
    let parent = target.parent().with_context(|| format!("{} has no parent", target.display()))?;
    files::create_private_directory(parent)?;
    let permissions = PermissionsExt::from_mode(0o700);
    Ok(tempfile::Builder::new()
        .prefix(".incomplete-")
        .permissions(permissions)
        .tempdir_in(parent)?)
}
