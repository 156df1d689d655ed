//! `backup` and `restore`, for hubs and nodes alike.
//!
//! A backup is a data directory plus a manifest. Both commands build their result in a temporary
//! directory and then rename it, so an interruption never leaves a partial store under the final name.

use std::io::IsTerminal;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::TempDir;
use zoweave_protocol::{HubId, OwnerTag, Timestamp};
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

/// Whose data a store holds.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    Hub(HubId),
    /// The tags of the node's rotation secrets. There are none if it keeps them off the host.
    Node(Vec<OwnerTag>),
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    owner: Owner,
    created_at: Timestamp,
}

impl BackupArguments {
    pub fn create_backup(&self, owner: Owner, data_directory: &Path, output: Output) -> Result<()> {
        let backup = self.backup.display();
        ensure!(!self.backup.try_exists()?, "{backup} already exists; name a new directory");
        let manifest = Manifest { owner, created_at: SystemTime::now().into() };
        let staging = create_staging_directory(&self.backup)?;
        disk::copy_store(data_directory, staging.path(), disk::CopySource::DataDirectory)
            .with_context(|| format!("cannot create {backup}"))?;
        files::replace_file(&staging.path().join(MANIFEST_FILE), &serde_json::to_vec(&manifest)?)?;
        files::rename_durably(staging.path(), &self.backup)?;

        let sizes = self.backup.read_dir()?.map(|entry| Ok(entry?.metadata()?.len()));
        let size = ByteSize(sizes.sum::<Result<u64>>()?);
        let value = json!({ "backup": backup.to_string(), "created_at": manifest.created_at, "size_bytes": size.0 });
        output.print(&value, format!("Wrote {backup} ({size}). It omits the secrets directory."))
    }
}

impl RestoreArguments {
    pub fn restore_backup(
        &self,
        owner: Owner,
        data_directory: &Path,
        output: Output,
    ) -> Result<()> {
        let has_previous_data = data_directory.try_exists()?;
        files::create_private_directory(data_directory)?;
        // If the data directory is a symbolic link to another disk, the data stays on that disk.
        let data_directory = data_directory.canonicalize()?;
        let _lock =
            disk::lock_store(&data_directory).context("stop the process before restoring it")?;

        let staging = create_staging_directory(&data_directory)?;
        if let Some(backup) = &self.backup {
            (check_owner(backup, owner).and_then(|()| {
                Ok(disk::copy_store(backup, staging.path(), disk::CopySource::Backup)?)
            }))
            .with_context(|| format!("cannot restore {}; nothing was changed", backup.display()))?;
        }
        let suffix = format!("replaced-{}", Timestamp::from(SystemTime::now())).replace(':', "");
        let previous = has_previous_data.then(|| data_directory.with_added_extension(suffix));
        if let Some(previous) = &previous {
            files::rename_durably(&data_directory, previous)?;
        }
        files::rename_durably(staging.path(), &data_directory)?;

        let previous = previous.map(|path| path.display().to_string());
        let note = previous.as_ref().map(|path| format!("The previous data is in {path}.\n"));
        let text =
            format!("{}The data is in place. Start the process now.", note.unwrap_or_default());
        output.print(&json!({ "previous_data_directory": previous }), text)
    }

    pub fn should_wait(&self) -> bool {
        self.wait || (!self.no_wait && std::io::stdout().is_terminal())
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

/// A volume snapshot has no manifest, so its owner cannot be checked.
fn check_owner(backup: &Path, expected: Owner) -> Result<()> {
    let path = backup.join(MANIFEST_FILE);
    if path.try_exists()? {
        let Manifest { owner, .. } =
            serde_json::from_str(&files::read_text(&path)?).context(MANIFEST_FILE)?;
        match (&owner, &expected) {
            (Owner::Hub(id), Owner::Hub(expected_id)) if id == expected_id => {}
            (Owner::Node(tags), Owner::Node(expected_tags)) => ensure!(
                tags.is_empty()
                    || expected_tags.is_empty()
                    || tags.iter().any(|tag| expected_tags.contains(tag)),
                "it is a backup of a node with another rotation secret, and would clone that node"
            ),
            _ => bail!("it is a backup of {owner}, not of {expected}"),
        }
    }
    Ok(())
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
