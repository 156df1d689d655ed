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
use tokio::process::{Child, Command};
use zoweave_launcher::Role;
use zoweave_runtime::files;
use zoweave_runtime::store::disk;

use super::SNAPSHOT_DIRECTORY;
use super::hub_observer::HubObserver;
use super::schedule::{Schedule, UpgradeDirectory};

/// The clock can be stepped and the schedule replaced, so both are read again this often.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Hubs stop this long after the nodes, whose detaches they record. A hub that stops before its
/// node causes a failover, perhaps to hubs that miss the switch, so this covers the clocks' skew.
const HUB_DELAY: Duration = Duration::from_secs(15);
/// A graceful stop takes at most 11 s and a sync.
const HUB_STOP_TIMEOUT: Duration = Duration::from_secs(15);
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
    let (role, delay, stop_timeout) = match hub_observer {
        Some(_) => (Role::Hub, HUB_DELAY, HUB_STOP_TIMEOUT),
        None => (Role::Node, Duration::ZERO, NODE_STOP_TIMEOUT),
    };
    let is_due = |schedule: Schedule| {
        schedule.switch_time.is_some_and(|time| time <= Timestamp::now() - delay)
    };

    if !is_due(schedule) {
        let binary = upgrade.get_trusted_binary_path()?;
        let switch_time = schedule.switch_time.map(tracing::field::display);
        tracing::info!(switch_time, "running the previous release");
        // It stops once its stdin closes, so it cannot outlive this process.
        let mut child = Command::new(&binary)
            .args([role.as_str(), "run", "--stop-on-stdin-close", "--"])
            .arg(server_directory)
            .stdin(Stdio::piped())
            .spawn()
            .map_err(files::add_context("run", &binary))?;
        let stdin = child.stdin.take();
        let wait_for_switch_time = pin!(async {
            while !is_due(schedule) {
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
        drop(stdin);
        if !is_switching {
            let status = child.wait().await?;
            ensure!(status.success(), "{} ended ({status})", binary.display());
            return Ok(false);
        }
        tracing::info!("stopping the previous release for the upgrade");
        wait_or_kill(child, stop_timeout).await?;
    }

    let snapshot = data_directory.join(SNAPSHOT_DIRECTORY);
    disk::link_store(data_directory, &snapshot)
        .with_context(|| format!("cannot create {}; nothing was changed", snapshot.display()))?;
    upgrade.remove_schedule()?;
    tracing::info!(snapshot = %snapshot.display(), "switching to this release");
    Ok(true)
}

async fn wait_or_kill(mut child: Child, timeout: Duration) -> Result<()> {
    if tokio::time::timeout(timeout, child.wait()).await.is_err() {
        tracing::info!(?timeout, "the previous release is still stopping; killing it");
        child.kill().await?;
    }
    Ok(())
}
