//! Runs a hub as a process: its directory, its listeners and its admin API.

mod admin;
mod alerts;
mod console;
mod directory;
mod invitations;
mod metrics;
mod queries;

use zoweave_protocol::Federation;
use zoweave_runtime::alerts::NumberedAlert;
use zoweave_runtime::descriptors::DescriptorBudget;
use zoweave_runtime::driver::{Driver, DriverOptions};
use zoweave_runtime::federation::spawn_file_updates;
use zoweave_runtime::monitoring::Webhook;
use zoweave_runtime::network::bind_listener;
use zoweave_runtime::{Handle, ServerError, http};

pub use self::alerts::AlertGroup;
pub use self::directory::{HubDirectory, NewHub};
pub use self::invitations::InvitationRecord;
pub use self::queries::InvitationInfo;
use crate::migrations::MIGRATIONS;
use crate::{Command, Hub, HubConfig, Predecessor, Reply};

/// Runs the hub until `stop_signal` completes or its store fails.
pub async fn run_hub(
    directory: HubDirectory,
    predecessor: Option<Predecessor>,
    stop_signal: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let config = HubConfig { predecessor, ..directory.load_hub_config()? };
    directory.read_admin_token()?;
    let (hub_id, federation) = (config.key.public_key().into(), config.federation.clone());
    let source = format!("hub {}", federation.format_hub_name(hub_id));
    let webhook =
        directory.common.alert_webhook.clone().map(|url| Webhook::new(url, source)).transpose()?;
    let admin_listener = bind_listener(directory.admin_listen)?;
    let server = Some((config.key.clone(), bind_listener(directory.listen)?));
    let options =
        DriverOptions { server, migrations: MIGRATIONS, ..DriverOptions::from(&directory.common) };

    let mut stop_signal = std::pin::pin!(stop_signal);
    let driver = tokio::select! {
        result = Driver::<Hub>::start(config, options) => result?,
        () = &mut stop_signal => return Ok(()),
    };
    tracing::info!(listen = %directory.listen, admin_listen = %directory.admin_listen, "hub started");
    let _webhook_task = webhook.map(|webhook| {
        let hub = driver.create_handle();
        webhook.spawn_delivery(move |last_delivered| read_alerts(hub.clone(), last_delivered))
    });
    let (hub, path) = (driver.create_handle(), directory.common.federation_file.clone());
    let wait_for_update = move |known_version| wait_for_federation(hub.clone(), known_version);
    let _federation_task = spawn_file_updates(path, federation, Some(hub_id), wait_for_update);
    let router = admin::build_router(driver.create_handle(), directory);
    let _admin_server = http::spawn_server(admin_listener, router, DescriptorBudget::for_hub())?;
    driver.run(stop_signal).await?;
    tracing::info!("hub stopped");
    Ok(())
}

async fn read_alerts(
    hub: Handle<Command, Reply>,
    last_delivered: Option<u64>,
) -> Option<Vec<NumberedAlert>> {
    match hub.request(Command::ReadUndeliveredAlerts { last_delivered }).await {
        Ok(Reply::Alerts(alerts)) => Some(alerts),
        _ => None,
    }
}

async fn wait_for_federation(
    hub: Handle<Command, Reply>,
    known_version: u32,
) -> Option<Federation> {
    match hub.request(Command::WaitForFederation { known_version }).await {
        Ok(Reply::Federation(federation)) => Some(federation),
        _ => None,
    }
}
