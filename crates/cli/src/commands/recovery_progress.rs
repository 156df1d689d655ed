//! Follows a hub or node from its start until it has recovered. Progress goes to stderr.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use zoweave_client::types::{AgentState, NodeStatus};
use zoweave_hub::server::HubDirectory;
use zoweave_hub::status::HubStatus;
use zoweave_node::server::NodeDirectory;

use crate::admin_client::AdminClient;
use crate::output::escape_text;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Waits until the hub has caught up in every group, for at most `recovery_timeout`.
pub async fn wait_for_hub(directory: &HubDirectory) -> Result<HubStatus> {
    let admin = AdminClient::new(directory)?;
    follow_progress(directory.common.settings.recovery_timeout, async || {
        let status = admin.get_status().await?;
        let groups = || status.groups.iter();
        let progress = format!(
            "{}; {} key logs, {} events recovered, {} buckets to merge",
            status.describe_readiness(),
            groups().map(|group| group.agent_count).sum::<u64>(),
            groups().map(|group| group.recovered_event_count).sum::<u64>(),
            groups().map(|group| group.pending_bucket_count).sum::<usize>(),
        );
        let is_final = status.is_removed || status.is_current_in_all_groups();
        Ok((progress, is_final.then_some(status)))
    })
    .await
}

/// Waits until no agent is attaching or recovering, for at most `recovery_timeout`.
pub async fn wait_for_node(directory: &NodeDirectory) -> Result<NodeStatus> {
    let client = directory.create_client()?;
    follow_progress(directory.common.settings.recovery_timeout, async || {
        let status = client.get_status().await?;
        let progress = format!(
            "{} to {}; {} of {} agents attached{}",
            if status.hub_connected { "connected" } else { "connecting" },
            status.hub,
            status.agent_counts.get(&AgentState::Attached).unwrap_or(&0),
            status.agent_counts.values().sum::<u64>(),
            status.wait_reason.as_ref().map(|reason| format!("; {reason}")).unwrap_or_default(),
        );
        Ok((progress, status.is_settled.then_some(status)))
    })
    .await
}

/// `poll` returns a line of progress, and the result once there is one.
pub async fn follow_progress<T>(
    timeout: Duration,
    poll: impl AsyncFn() -> Result<(String, Option<T>)>,
) -> Result<T> {
    let (started_at, mut last_progress) = (Instant::now(), String::new());
    while started_at.elapsed() < timeout {
        let (progress, result) =
            poll().await.unwrap_or_else(|error| (format!("waiting: {error:#}"), None));
        if progress != last_progress {
            eprintln!("{:>7.1} s  {}", started_at.elapsed().as_secs_f64(), escape_text(&progress));
            last_progress = progress;
        }
        if let Some(result) = result {
            return Ok(result);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    bail!("timed out after {}: {last_progress}", humantime::format_duration(timeout))
}
