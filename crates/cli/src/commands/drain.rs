//! `zoweave hub drain` and `zoweave hub undrain`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use zoweave_hub::server::HubDirectory;
use zoweave_hub::status::HubStatus;

use super::recovery_progress::follow_progress;
use crate::admin_client::AdminClient;
use crate::output::Output;

/// A handover takes well under a second, unless the disks are slow.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);

/// Also waits for the handovers of a running hub.
pub async fn set_drained(path: &Path, is_drained: bool, output: Output) -> Result<()> {
    let directory = HubDirectory::load(path)?;
    if is_drained {
        let config = directory.load_hub_config()?;
        let group = config.federation.get_group(config.key.public_key().into());
        ensure!(
            group.is_none_or(|group| group.cosigners.len() > 1),
            "the hub's group has fewer than three members, so no other can serve its agents"
        );
    }
    let admin = AdminClient::new(&directory)?;
    let is_running = admin.set_drained(is_drained).await?;
    if !is_running {
        directory.record_drained(is_drained)?;
    }
    let text = match (is_drained, is_running) {
        (true, true) => {
            wait_for_handovers(&admin).await?;
            "The hub is drained: it serves no node, and still cosigns. Undo this with `zoweave hub undrain`."
        }
        (true, false) => "The hub is not running, and will start drained.",
        (false, true) => {
            "The hub is no longer drained, and takes its agents back once it is healthy."
        }
        (false, false) => "The hub is not running, and will take its agents back when it starts.",
    };
    output.print(&serde_json::json!({ "is_drained": is_drained, "is_running": is_running }), text)
}

async fn wait_for_handovers(admin: &AdminClient) -> Result<()> {
    let result = follow_progress(HANDOVER_TIMEOUT, async || {
        let status = admin.get_status().await?;
        Ok((describe_progress(&status), status.has_handed_over().then_some(())))
    });
    result.await.context(
        "no other member has taken over; the hub stays drained, and serves until one does. \
         `zoweave doctor` shows which members are missing",
    )
}

fn describe_progress(status: &HubStatus) -> String {
    let finding = status.findings.iter().find(|finding| finding.check == "drain");
    finding.map(|finding| finding.message.clone()).unwrap_or_default()
}
