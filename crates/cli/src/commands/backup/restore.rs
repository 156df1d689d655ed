//! `hub restore` and `node restore`. The store is built in a temporary directory and then renamed, so an
//! interruption never leaves a partial one in place.

use std::collections::BTreeSet;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tempfile::TempDir;
use zoweave_node::StoredKeys;
use zoweave_protocol::{OwnerTag, Timestamp};
use zoweave_runtime::files;
use zoweave_runtime::store::disk;

use super::manifest::{Manifest, Owner};
use super::{
    BackupSecret, Bucket, Location, Subject, archive, build_location_parser,
    create_staging_directory, select_backup,
};
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// The directory that `init` created
    pub directory: PathBuf,
    /// A directory that `backup` created, a snapshot of a data directory, s3://BUCKET/KEY, or
    /// s3://BUCKET/PREFIX for the latest backup there
    #[arg(required_unless_present = "empty", value_parser = build_location_parser())]
    backup: Option<Location>,
    /// For a bucket: the private key that `backup keygen` wrote
    #[arg(long, value_name = "FILE")]
    identity_file: Option<PathBuf>,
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

impl RestoreArguments {
    pub async fn restore_backup(&self, subject: &Subject, output: Output) -> Result<()> {
        let data_directory = subject.data_directory();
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
            let staging = self.stage_store(subject, &data_directory).await?;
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

    async fn stage_store(&self, subject: &Subject, data_directory: &Path) -> Result<TempDir> {
        let (staging, expected) =
            (create_staging_directory(data_directory)?, subject.read_owner()?);
        let describe_failure =
            |backup: String| format!("cannot restore {backup}; nothing was changed");
        match &self.backup {
            Some(Location::Directory(path)) => {
                let copy_backup = || {
                    let tags = check_manifest(Manifest::read(path)?, &expected)?;
                    disk::copy_store(path, staging.path(), disk::CopySource::Backup)?;
                    check_store(subject, tags, data_directory, staging.path())
                };
                copy_backup().with_context(|| describe_failure(path.display().to_string()))?
            }
            Some(Location::Bucket(url)) => {
                let bucket = Bucket::open(subject.config(), Some(url))?;
                let (url, target) =
                    (select_backup(&bucket, subject).await?, staging.path().to_owned());
                eprintln!("Restoring {url}");
                let download = archive::download_store(
                    (&bucket, &url),
                    self.identity_file.as_ref(),
                    BackupSecret::read(subject.config())?,
                    move |manifest, mut rows| {
                        let tags = check_manifest(Some(manifest), &expected)?;
                        disk::import_store(&mut rows, &target)?;
                        Ok(tags)
                    },
                );
                (download
                    .await
                    .and_then(|tags| check_store(subject, tags, data_directory, staging.path())))
                .with_context(|| describe_failure(url.to_string()))?
            }
            None => disk::create_store(staging.path())?,
        }
        disk::mark_store_restored(staging.path())?;
        Ok(staging)
    }
}

/// Fails if `manifest` names another kind of owner or another hub. Returns a node's tags.
fn check_manifest(manifest: Option<Manifest>, expected: &Owner) -> Result<Vec<OwnerTag>> {
    Ok(match (manifest.map(|manifest| manifest.owner), expected) {
        (None, _) => Vec::new(),
        (Some(Owner::Hub(id)), Owner::Hub(expected_id)) if id == *expected_id => Vec::new(),
        (Some(Owner::Node(tags)), Owner::Node(_)) => tags,
        (Some(owner), _) => bail!("it is a backup of {owner}, not of {expected}"),
    })
}

/// Fails unless the store in `staging`, whose manifest has `tags`, belongs to `subject`.
fn check_store(
    subject: &Subject,
    tags: Vec<OwnerTag>,
    data_directory: &Path,
    staging: &Path,
) -> Result<()> {
    let expected = subject.read_owner()?;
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
        || subject.list_rekeyed_agents().iter().any(|id| ids.contains(id))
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
