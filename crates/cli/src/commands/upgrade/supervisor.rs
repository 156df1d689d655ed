//! Runs the previous release until the time of a scheduled upgrade.
//!
//! At that time it stops that process, links a snapshot of the store, and removes the schedule. The
//! caller then starts as usual, which migrates the store. A start after a crash before the removal
//! repeats these steps, and any later one is an ordinary start.

use std::path::Path;
use std::pin::{Pin, pin};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use zoweave_launcher::Role;
use zoweave_runtime::files;
use zoweave_runtime::store::disk;

use super::SNAPSHOT_DIRECTORY;
use super::hub_observer::{HUB_DELAY, HubObserver};
use super::schedule::{Schedule, UpgradeDirectory};

/// The clock can be stepped and the schedule replaced, so both are read again this often.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A backup whose links close is replaced at once, and its successor could stop with half a log.
/// A suspended one keeps its links, so no view changes until all hubs of similar clocks are suspended.
const HUB_SUSPENSION: Duration = Duration::from_secs(2);
/// The detaches of a large node stall a hub of 0.3. After 1 s its backup would take over for a node
/// that is still connected, and that backup may miss the switch. A kill loses nothing.
const NODE_STOP_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether this release must now run, and false if the server has been stopped.
pub async fn run_previous_release(
    server_directory: &Path,
    data_directory: &Path,
    mut hub_observer: Option<&mut HubObserver>,
    mut stop_signal: Pin<&mut impl Future<Output = ()>>,
) -> Result<bool> {
    let upgrade = UpgradeDirectory::new(server_directory);
    let Some(mut schedule) = upgrade.read_schedule()? else { return Ok(true) };
    let _supervisor_lock = upgrade.lock_as_supervisor()?;
    if disk::read_format_version(data_directory)? == disk::FORMAT_VERSION {
        return upgrade.remove_schedule().map(|()| true);
    }
    let (role, delay) = match hub_observer {
        Some(_) => (Role::Hub, HUB_DELAY),
        None => (Role::Node, Duration::ZERO),
    };
    let is_due = |schedule: Schedule, delay: Duration| {
        schedule.switch_time.is_some_and(|time| time <= Timestamp::now() - delay)
    };

    if !is_due(schedule, delay) {
        let binary = upgrade.get_trusted_binary_path()?;
        let switch_time = schedule.switch_time.map(tracing::field::display);
        tracing::info!(switch_time, "running the previous release");
        // It stops once its stdin closes, so it cannot outlive this process. If it is suspended
        // then, the kernel hangs up its orphaned process group.
        let mut child = Command::new(&binary)
            .args([role.as_str(), "run", "--stop-on-stdin-close", "--"])
            .arg(server_directory)
            .stdin(Stdio::piped())
            .process_group(0)
            .spawn()
            .map_err(files::add_context("run", &binary))?;
        let stdin = child.stdin.take();
        let wait_for_switch_time = pin!(async {
            while !is_due(schedule, Duration::ZERO) {
                if let Some(observer) = &mut hub_observer {
                    observer.record_first_views().await;
                }
                tokio::time::sleep(POLL_INTERVAL).await;
                // The server must not stop for a file that is unreadable for a moment.
                schedule = upgrade.read_schedule().ok().flatten().unwrap_or(schedule);
            }
            if let Some(observer) = &mut hub_observer {
                observer.record_final_status().await;
            }
        });
        let is_switching = tokio::select! {
            () = wait_for_switch_time => true,
            () = &mut stop_signal => false,
            _ = child.wait() => false,
        };
        if !is_switching {
            drop(stdin);
            let status = child.wait().await?;
            ensure!(status.success(), "{} ended ({status})", binary.display());
            return Ok(false);
        }
        match role {
            Role::Hub => suspend_and_kill(child).await?,
            Role::Node => {
                drop(stdin);
                wait_or_kill(child).await?;
            }
        }
    }

    let snapshot = data_directory.join(SNAPSHOT_DIRECTORY);
    disk::link_store(data_directory, &snapshot)
        .with_context(|| format!("cannot create {}; nothing was changed", snapshot.display()))?;
    upgrade.remove_schedule()?;
    tracing::info!(snapshot = %snapshot.display(), "switching to this release");
    Ok(true)
}

/// The final status holds only if the hub takes no further step, so it gets no graceful stop.
async fn suspend_and_kill(mut child: Child) -> Result<()> {
    let pid = child.id().and_then(|id| Pid::from_raw(id.cast_signed()));
    kill_process(pid.context("the previous release has ended")?, Signal::STOP)?;
    tracing::info!("suspended the previous release for the upgrade");
    tokio::time::sleep(HUB_SUSPENSION).await;
    Ok(child.kill().await?)
}

async fn wait_or_kill(mut child: Child) -> Result<()> {
    tracing::info!("stopping the previous release for the upgrade");
    if tokio::time::timeout(NODE_STOP_TIMEOUT, child.wait()).await.is_err() {
        tracing::info!(timeout = ?NODE_STOP_TIMEOUT, "the previous release is still stopping; killing it");
        child.kill().await?;
    }
    Ok(())
}
