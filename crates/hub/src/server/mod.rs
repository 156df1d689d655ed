//! Runs a hub as a process: its directory, its listeners and its admin API.

mod admin;
mod directory;
mod invitations;

use zoweave_runtime::ServerError;
use zoweave_runtime::driver::{Driver, DriverOptions};
use zoweave_runtime::http;
use zoweave_runtime::network::bind_listener;

pub use self::directory::{HubDirectory, NewHub};
pub use self::invitations::InvitationRecord;
use crate::Hub;

/// Runs the hub until `stop_signal` completes or its store fails.
pub async fn run_hub(
    directory: HubDirectory,
    stop_signal: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let config = directory.load_hub_config()?;
    directory.read_admin_token()?;
    let admin_listener = bind_listener(directory.admin_listen)?;
    let server = Some((config.key.clone(), bind_listener(directory.listen)?));
    let options = DriverOptions { server, ..DriverOptions::from(&directory.common) };

    let mut stop_signal = std::pin::pin!(stop_signal);
    let driver = tokio::select! {
        result = Driver::<Hub>::start(config, options) => result?,
        () = &mut stop_signal => return Ok(()),
    };
    tracing::info!(listen = %directory.listen, admin_listen = %directory.admin_listen, "hub started");
    let router = admin::build_router(driver.create_handle(), directory);
    let _admin_server = http::spawn_server(admin_listener, router)?;
    driver.run(stop_signal).await?;
    tracing::info!("hub stopped");
    Ok(())
}
