//! The files of a scheduled upgrade, in the subdirectory `upgrade` of a hub's or node's directory.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::ArgMatches;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use zoweave_runtime::files;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// `None` while the upgrade is postponed.
    pub switch_time: Option<Timestamp>,
}

pub struct UpgradeDirectory(PathBuf);

impl UpgradeDirectory {
    pub fn new(server_directory: &Path) -> Self {
        Self(server_directory.join("upgrade"))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// A copy, since a package replaces the original. It stays after the switch, for going back.
    pub fn previous_binary_path(&self) -> PathBuf {
        self.0.join("zoweave")
    }

    /// Returns the previous binary, unless another user could have written it. The service can write
    /// its directory, and must not gain the privileges of whoever runs a command there, such as root.
    pub fn get_trusted_binary_path(&self) -> Result<PathBuf> {
        let (user_id, binary) = (rustix::process::geteuid().as_raw(), self.previous_binary_path());
        // A container's volume can belong to root, and be writable for the service's group.
        let owner_id = match self.0.with_file_name(".").metadata()?.uid() {
            0 => self.0.symlink_metadata()?.uid(),
            server_owner_id => server_owner_id,
        };
        ensure!(
            owner_id == user_id,
            "{} runs this command until the upgrade, and the user with id {owner_id} can replace it; \
             run this command as that user",
            binary.display()
        );
        Ok(binary)
    }

    fn schedule_path(&self) -> PathBuf {
        self.0.join("schedule.json")
    }

    pub fn read_schedule(&self) -> Result<Option<Schedule>> {
        let path = self.schedule_path();
        match files::read_text(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => serde_json::from_str(&text?).map(Some).with_context(|| {
                format!("{} is invalid; run `zoweave upgrade schedule` again", path.display())
            }),
        }
    }

    pub fn write_schedule(&self, schedule: Schedule) -> Result<()> {
        Ok(files::replace_file(&self.schedule_path(), &serde_json::to_vec(&schedule)?)?)
    }

    /// From then on every start runs this release, whatever the clock says.
    pub fn remove_schedule(&self) -> Result<()> {
        let path = self.schedule_path();
        std::fs::remove_file(&path).map_err(files::add_context("remove", &path))?;
        Ok(files::sync_parent_directory(&path)?)
    }

    /// The process that will switch holds this shared lock until it has.
    pub fn lock_as_supervisor(&self) -> Result<File> {
        let directory = File::open(&self.0)?;
        directory.lock_shared()?;
        Ok(directory)
    }

    pub fn has_supervisor(&self) -> Result<bool> {
        match File::open(&self.0)?.try_lock() {
            Err(TryLockError::WouldBlock) => Ok(true),
            result => Ok(result.map(|()| false)?),
        }
    }
}

/// Until the switch, the previous release owns the directory's files and its API. So its binary
/// replaces this process if the command in `matches` names such a directory.
pub fn forward_to_previous_release(matches: &ArgMatches) -> Result<()> {
    let commands = std::iter::successors(matches.subcommand(), |(_, parent)| parent.subcommand());
    let (names, arguments): (Vec<_>, Vec<_>) = commands.unzip();
    if matches!(names[..], ["upgrade", ..] | ["hub" | "node", "run"]) {
        return Ok(());
    }
    let directories = arguments.iter().flat_map(|arguments| {
        ["directory", "node"].map(|id| arguments.try_get_one::<PathBuf>(id).ok().flatten())
    });
    let mut upgrades = directories.flatten().map(|path| UpgradeDirectory::new(path));
    let Some(upgrade) = upgrades.find(|upgrade| upgrade.schedule_path().exists()) else {
        return Ok(());
    };
    let (binary, directory) = (upgrade.get_trusted_binary_path()?, upgrade.0.with_file_name("."));
    // Whoever can write there can rename another directory of root to `upgrade`.
    ensure!(
        !rustix::process::geteuid().is_root() || directory.metadata()?.mode() & 0o022 == 0,
        "{} runs this command until the upgrade, and users other than root can replace it; \
         run `chmod go-w {}` if none of them runs the server",
        binary.display(),
        directory.display()
    );
    let error = Command::new(&binary).args(std::env::args_os().skip(1)).exec();
    Err(files::add_context("run", &binary)(error).into())
}
