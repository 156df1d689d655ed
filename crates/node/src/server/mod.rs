//! Runs a node as a process: its directory and its HTTP listener.

mod directory;
mod metrics;

use axum::routing::get;
use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::Federation;
use zoweave_runtime::alerts::NumberedAlert;
use zoweave_runtime::descriptors::DescriptorBudget;
use zoweave_runtime::driver::{Driver, DriverOptions};
use zoweave_runtime::federation::spawn_file_updates;
use zoweave_runtime::monitoring::Webhook;
use zoweave_runtime::network::bind_listener;
use zoweave_runtime::{Handle, RequestError, ServerError, http};

pub use self::directory::NodeDirectory;
use crate::command::MonitoringCommand;
use crate::migrations::MIGRATIONS;
use crate::{Command, Node, Reply, api};

/// Runs the node until `stop_signal` completes or its store fails.
pub async fn run_node(
    directory: NodeDirectory,
    stop_signal: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let config = directory.load_node_config()?;
    directory.check_rotation_secret()?;
    crate::access_journal::read_entries(&directory.common.secrets_directory, 0)?;
    let tokens = directory.open_tokens();
    tokens.read_or_create_default_token().map_err(std::io::Error::other)?;
    let federation = config.federation.clone();
    let hub_name = federation.format_hub_name(config.read_default_hub());
    let source = format!("node {} of hub {hub_name}", directory.listen);
    let webhook =
        directory.common.alert_webhook.clone().map(|url| Webhook::new(url, source)).transpose()?;
    let listener = bind_listener(directory.listen)?;
    let options =
        DriverOptions { migrations: MIGRATIONS, ..DriverOptions::from(&directory.common) };

    let mut stop_signal = std::pin::pin!(stop_signal);
    let driver = tokio::select! {
        result = Driver::<Node>::start(config, options) => result?,
        () = &mut stop_signal => return Ok(()),
    };
    tracing::info!(listen = %directory.listen, "node started");
    let _webhook_task = webhook.map(|webhook| {
        let node = driver.create_handle();
        webhook.spawn_delivery(move |last_delivered| read_alerts(node.clone(), last_delivered))
    });
    let (node, path) = (driver.create_handle(), directory.common.federation_file.clone());
    let wait_for_update = move |known_version| wait_for_federation(node.clone(), known_version);
    let _federation_task = spawn_file_updates(path, federation, None, wait_for_update);
    let node = driver.create_handle();
    let metrics_route = get(move || metrics::collect_metrics(node, directory.common));
    let node = driver.create_handle();
    let router = api::build_router(move |command| run_command(node.clone(), command), tokens)
        .route("/metrics", metrics_route);
    let _api_server = http::spawn_server(listener, router, DescriptorBudget::for_node())?;
    driver.run(stop_signal).await?;
    tracing::info!("node stopped");
    Ok(())
}

async fn run_command(node: Handle<Command, Reply>, command: Command) -> Option<Reply> {
    match node.request_with_guard(command, api::take_reservation()).await {
        Ok(reply) => Some(reply),
        Err(error @ (RequestError::Overloaded | RequestError::DiskFull)) => {
            Some(Reply::Error(ApiError::new(ErrorCode::Backpressure, error.to_string())))
        }
        Err(RequestError::Interrupted) => None,
    }
}

async fn read_alerts(
    node: Handle<Command, Reply>,
    last_delivered: Option<u64>,
) -> Option<Vec<NumberedAlert>> {
    let command = MonitoringCommand::ReadUndeliveredAlerts { last_delivered };
    node.request(command.into()).await.ok()?.try_into().ok()
}

async fn wait_for_federation(
    node: Handle<Command, Reply>,
    known_version: u32,
) -> Option<Federation> {
    let command = MonitoringCommand::WaitForFederation { known_version };
    node.request(command.into()).await.ok()?.try_into().ok()
}
