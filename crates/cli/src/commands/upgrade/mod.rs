//! `zoweave upgrade`: has `hub run` or `node run` switch from the previous release at an agreed time.

mod hub_observer;
mod rehearsal;
mod schedule;
mod supervisor;

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use jiff::Timestamp;
use serde_json::json;
use zoweave_hub::server::HubDirectory;
use zoweave_node::server::NodeDirectory;
use zoweave_runtime::files;
use zoweave_runtime::store::{Migration, disk};

pub use self::hub_observer::HubObserver;
use self::rehearsal::{Rehearsal, check_previous_binary, rehearse_switch};
pub use self::schedule::forward_to_previous_release;
use self::schedule::{Schedule, UpgradeDirectory};
pub use self::supervisor::run_previous_release;
use crate::output::Output;

/// Within the data directory: the store as the previous release left it.
const SNAPSHOT_DIRECTORY: &str = "before-upgrade";

#[derive(Debug, clap::Subcommand)]
pub enum UpgradeCommand {
    /// Migrate a copy of the store, and have `run` execute the previous release until a time
    Schedule {
        /// The hub's or node's directory
        directory: PathBuf,
        /// The time that all operators have agreed, with its zone, such as 2030-01-31T09:00Z
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        at: Timestamp,
        /// The binary that runs the directory now. It is copied, so a new time needs none
        #[arg(long, value_name = "FILE")]
        previous_binary: Option<PathBuf>,
    },
    /// Keep running the previous release until a new time is scheduled
    Postpone { directory: PathBuf },
    /// Show the time of the switch, and fail unless it has happened or a running process awaits it
    Status { directory: PathBuf },
}

impl UpgradeCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Schedule { directory, at, previous_binary } => {
                let rehearsal = schedule_upgrade(&directory, at, previous_binary)
                    .await
                    .context("the upgrade was not scheduled")?;
                print_rehearsal(&rehearsal, at, output)
            }
            Self::Postpone { directory } => {
                let upgrade = UpgradeDirectory::new(&directory);
                ensure!(
                    upgrade.read_schedule()?.is_some(),
                    "{} has no scheduled upgrade",
                    directory.display()
                );
                check_owner(upgrade.path())?;
                let schedule = Schedule { switch_time: None };
                upgrade.write_schedule(schedule)?;
                output.print(&schedule, "The upgrade is postponed until you schedule a new time.")
            }
            Self::Status { directory } => print_status(&directory, output),
        }
    }
}

fn parse_time(text: &str) -> Result<Timestamp, String> {
    text.parse().map_err(|error| {
        format!(
            "expected a date, a time and a zone, such as 2030-01-31T09:00Z or \
             2030-01-31T10:00+01:00 ({error})"
        )
    })
}

/// Returns the data directory and its migrations. It also checks the configuration.
fn load_server(directory: &Path) -> Result<(PathBuf, &'static [Migration])> {
    if directory.join(HubDirectory::CONFIG_FILE).try_exists()? {
        let hub = HubDirectory::load(directory)?;
        hub.load_hub_config()?;
        Ok((hub.common.data_directory, zoweave_hub::MIGRATIONS))
    } else {
        Ok((NodeDirectory::load(directory)?.common.data_directory, zoweave_node::MIGRATIONS))
    }
}

/// New files are private, so the service could not read those of another user, such as root.
fn check_owner(directory: &Path) -> Result<()> {
    let owner_id = directory.metadata()?.uid();
    ensure!(
        owner_id == rustix::process::geteuid().as_raw(),
        "{} belongs to the user with id {owner_id}; run this command as that user",
        directory.display()
    );
    Ok(())
}

async fn schedule_upgrade(
    directory: &Path,
    switch_time: Timestamp,
    previous_binary: Option<PathBuf>,
) -> Result<Rehearsal> {
    let check_time = || {
        let now = Timestamp::now();
        ensure!(switch_time > now, "--at {switch_time} is in the past; it is now {now:.0}");
        Ok(())
    };
    check_time()?;
    let (data_directory, migrations) = load_server(directory)?;
    let format_version = disk::read_format_version(&data_directory)?;
    ensure!(format_version < disk::FORMAT_VERSION, "the store already has this release's format");
    check_owner(&data_directory)?;

    let upgrade = UpgradeDirectory::new(directory);
    let source = previous_binary.unwrap_or_else(|| upgrade.previous_binary_path());
    let describe_source = || format!("--previous-binary {} cannot be used", source.display());
    files::create_private_directory(upgrade.path())?;
    // The check runs the copy, since the file system may forbid execution.
    let binary = copy_binary(&source, upgrade.path()).with_context(describe_source)?;
    check_previous_binary(&binary, format_version).with_context(describe_source)?;
    let rehearsal = rehearse_switch(&data_directory, migrations)
        .await
        .context("the migration of a copy of the store failed")?;
    check_time()?;
    files::rename_durably(&binary, &upgrade.previous_binary_path())?;
    upgrade.write_schedule(Schedule { switch_time: Some(switch_time) })?;
    Ok(rehearsal)
}

fn copy_binary(source: &Path, directory: &Path) -> Result<tempfile::TempPath> {
    let permissions = PermissionsExt::from_mode(0o700);
    let mut copy = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    std::io::copy(&mut std::fs::File::open(source)?, &mut copy)?;
    copy.as_file().sync_all()?;
    Ok(copy.into_temp_path())
}

fn print_rehearsal(rehearsal: &Rehearsal, switch_time: Timestamp, output: Output) -> Result<()> {
    let Rehearsal { duration, required_bytes, available_bytes } = *rehearsal;
    let text = format!(
        "A copy of the store migrated in {:.1} s. The switch needs up to {}, and {} is available.\n\
         The switch is at {switch_time}. Restart the process with this binary before then, unless you have.",
        duration.as_secs_f64(),
        ByteSize(required_bytes),
        ByteSize(available_bytes),
    );
    let value = json!({
        "switch_time": switch_time,
        "migration_ms": duration.as_millis(),
        "required_bytes": required_bytes,
        "available_bytes": available_bytes,
    });
    output.print(&value, text)
}

fn print_status(directory: &Path, output: Output) -> Result<()> {
    let (upgrade, (data_directory, _)) =
        (UpgradeDirectory::new(directory), load_server(directory)?);
    let format_version = disk::read_format_version(&data_directory)?;
    if format_version == disk::FORMAT_VERSION {
        let text = "The store has this release's format.";
        return output.print(&json!({ "state": "upgraded" }), text);
    }
    let Some(Schedule { switch_time }) = upgrade.read_schedule()? else {
        bail!(
            "no upgrade is scheduled, so this binary would migrate the store of format \
             {format_version} at its first start"
        );
    };
    ensure!(
        upgrade.has_supervisor()?,
        "no running process will perform the scheduled upgrade; restart the process with this binary"
    );
    let (state, text) = match switch_time {
        Some(time) => {
            let remaining =
                jiff::SignedDuration::from_secs(time.duration_since(Timestamp::now()).as_secs());
            ("waiting", format!("The previous release runs until {time}, in {remaining:#}."))
        }
        None => ("postponed", "The previous release runs until you schedule a time.".to_owned()),
    };
    output.print(&json!({ "state": state, "switch_time": switch_time }), text)
}
