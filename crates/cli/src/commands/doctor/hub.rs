//! The checks of a hub.

use std::path::Path;

use anyhow::Result;
use zoweave_hub::HubConfig;
use zoweave_hub::server::HubDirectory;

use super::capacity::AgentCounts;
use super::report::Report;
use super::{backup, host, network, run_probe};
use crate::admin_client::AdminClient;
use crate::commands::backup::Subject;

pub async fn check_hub(report: &mut Report, path: &Path) {
    let (directory, config, admin) = match load_hub(path) {
        Ok(loaded) => loaded,
        Err(error) => return report.add_error("configuration", error, host::CONFIGURATION_REMEDY),
    };
    host::check_configuration(report, "admin_listen", directory.admin_listen);
    host::check_file_modes(report, &directory.common);
    host::check_disk(report, &directory.common.data_directory);
    backup::check_backups(report, &Subject::Hub(directory.clone())).await;
    let agent_counts = check_process(report, &admin).await;
    let hub = config.key.public_key().into();
    network::check_group(report, &directory.common, config.federation, hub, &agent_counts).await;
}

fn load_hub(path: &Path) -> Result<(HubDirectory, HubConfig, AdminClient)> {
    let directory = HubDirectory::load(path)?;
    let (config, admin) = (directory.load_hub_config()?, AdminClient::new(&directory)?);
    Ok((directory, config, admin))
}

async fn check_process(report: &mut Report, admin: &AdminClient) -> AgentCounts {
    let status = match run_probe(admin.get_status()).await {
        Ok(status) => status,
        Err(error) => {
            report.add_error(
                "process",
                error,
                "read the hub's log, and start the hub if it has exited",
            );
            return AgentCounts::new();
        }
    };
    status.findings.into_iter().for_each(|finding| report.add_hub_finding(finding));
    for (kind, time) in status.alerts.last_raised_at {
        let message = format!("the hub raised the alert {} at {time}", kind.as_str());
        let remedy = format!("read it with `zoweave hub alerts`; {}", kind.describe_action());
        report.add_warning("alerts", message, &remedy);
    }
    status.groups.iter().map(|group| (group.home, group.agent_count)).collect()
}
