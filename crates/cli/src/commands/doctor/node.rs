//! The checks of a node.

use std::path::Path;

use anyhow::Result;
use futures_util::future::OptionFuture;
use zoweave_client::Client;
use zoweave_client::types::{AgentState, NodeStatus, ReplicaRole};
use zoweave_node::NodeConfig;
use zoweave_node::server::NodeDirectory;
use zoweave_protocol::AlertKind;

use super::capacity::AgentCounts;
use super::report::Report;
use super::{backup, evacuation, host, mail, network, replicas, run_probe};
use crate::commands::backup::Subject;

pub async fn check_node(report: &mut Report, path: &Path) {
    let (directory, config, client) = match load_node(path) {
        Ok(loaded) => loaded,
        Err(error) => return report.add_error("configuration", error, host::CONFIGURATION_REMEDY),
    };
    host::check_configuration(report, "listen", directory.listen);
    host::check_file_modes(report, &directory.common);
    host::check_disk(report, &directory.common.data_directory);
    backup::check_backups(report, &Subject::Node(directory.clone())).await;
    let read_status = async {
        if directory.has_replicas()? {
            let status = client.get_replicas().await?;
            replicas::check_replicas(report, &status);
            if status.role != ReplicaRole::Active {
                return Ok(None);
            }
        }
        Ok(Some(client.get_status().await?))
    };
    let status = run_probe(read_status).await;
    let is_running = matches!(status, Ok(Some(_)));
    match status {
        Ok(Some(status)) => {
            evacuation::check_notices(report, &config, &status);
            check_status(report, status)
        }
        Ok(None) => {}
        Err(error) => report.add_error(
            "process",
            error,
            "read the node's log, and start the node if it has exited",
        ),
    }
    let home = config.read_default_hub();
    let check_mail =
        is_running.then(|| mail::check_mail(&client, &directory.common, &config.federation));
    let no_counts = AgentCounts::new();
    let check_group = network::check_group(
        report,
        &directory.common,
        config.federation.clone(),
        home,
        &no_counts,
    );
    match tokio::join!(OptionFuture::from(check_mail), check_group).0 {
        Some(Ok(mail_report)) => report.append_findings(mail_report),
        Some(Err(error)) => report.add_error("outbox", error, "read the node's log"),
        None => {}
    }
    evacuation::check_home_hub(report, &config);
    evacuation::check_fallback_hubs(report, &directory.common, &config).await;
}

fn load_node(path: &Path) -> Result<(NodeDirectory, NodeConfig, Client)> {
    let directory = NodeDirectory::load(path)?;
    directory.check_rotation_secret()?;
    let (config, client) = (directory.load_node_config()?, directory.create_client()?);
    Ok((directory, config, client))
}

fn check_status(report: &mut Report, status: NodeStatus) {
    if let Some(primary) = status.acting_primary.as_ref().filter(|_| status.hub_connected) {
        report.add_warning(
            "process",
            format!("{primary} serves the node while {} is away; messages flow, but creations and rotations wait", status.hub),
            AlertKind::Failover.describe_action(),
        );
    } else if status.hub_connected {
        report.add_success("process", format!("the node is connected to {}", status.hub));
    } else {
        let cause = status.wait_reason.map(|reason| format!(": {reason}")).unwrap_or_default();
        report.add_error(
            "process",
            format!("the node is not connected to {}{cause}", status.hub),
            "contact the hub's operator; the node keeps dialing",
        );
    }
    if let Some(error) = status.rotation_secret_error {
        report.add_error("secret", error, "see docs/runbooks/protect-the-rotation-secret.md");
    }
    for (state, count) in status.agent_counts {
        let message = format!("agents in the state {state}: {count}");
        match state {
            AgentState::Attached | AgentState::Retired => report.add_success("agents", message),
            AgentState::Attaching | AgentState::AwaitingNotice | AgentState::Recovering => report
                .add_warning(
                    "agents",
                    message,
                    "`zoweave agent show NAME` says what each waits for",
                ),
            AgentState::Duplicitous => report.add_warning(
                "agents",
                message,
                "see docs/runbooks/replace-a-frozen-identity.md",
            ),
            AgentState::NeedsSecret => report.add_error(
                "agents",
                message,
                "run `zoweave agent recover --all --secret-file FILE`",
            ),
            AgentState::Conflict => report.add_error(
                "agents",
                message,
                "stop the other process that has these agents, then run `zoweave agent recover`",
            ),
        }
    }
}
