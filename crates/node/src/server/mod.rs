//! Runs a node as a process: its directory, its HTTP listener, and one machine after another.
//!
//! A node starts a new machine when it gains its first standby or loses its last, and a replica
//! when it stops being active or needs an empty store.

mod directory;
mod metrics;
mod replica_files;
mod secret_files;

use std::net::TcpListener;
use std::pin::pin;
use std::sync::Arc;

use axum::routing::get;
use futures_util::FutureExt;
use futures_util::future::FusedFuture;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::Federation;
use zoweave_runtime::alerts::NumberedAlert;
use zoweave_runtime::descriptors::DescriptorBudget;
use zoweave_runtime::driver::{Driver, DriverOptions};
use zoweave_runtime::federation::spawn_file_updates;
use zoweave_runtime::monitoring::Webhook;
use zoweave_runtime::network::bind_listener;
use zoweave_runtime::store::StoreError;
use zoweave_runtime::store::disk::{REPLACED_DIRECTORY, replace_store};
use zoweave_runtime::{Handle, RequestError, ServerError, http};

pub use self::directory::NodeDirectory;
pub use self::replica_files::{NewReplica, ReplicaAddress};
use crate::api::RequestTerm;
use crate::command::{MonitoringCommand, ReplicaCommand};
use crate::migrations::MIGRATIONS;
use crate::replication::{ReplicaState, StoreDisposal};
use crate::{Command, Node, Reply, api};

/// What outlives each machine.
struct Server {
    directory: NodeDirectory,
    /// Of the latest machine.
    handle: watch::Sender<Option<Handle<Command, Reply>>>,
    /// `None` while the node has no replicas.
    replica_state: watch::Sender<Option<ReplicaState>>,
    restart_request: Notify,
}

/// Runs the node until `stop_signal` completes or its store fails.
pub async fn run_node(
    directory: NodeDirectory,
    stop_signal: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let config = directory.load_node_config()?;
    directory.check_rotation_secret()?;
    crate::access_journal::read_entries(&directory.common.secrets_directory, 0)?;
    directory.open_tokens().read_or_create_default_token().map_err(std::io::Error::other)?;
    let hub_name = config.federation.format_hub_name(config.read_default_hub());
    let source = format!("node {} of hub {hub_name}", directory.listen);
    let webhook =
        directory.common.alert_webhook.clone().map(|url| Webhook::new(url, source)).transpose()?;
    let mut unstarted_services =
        Some((bind_listener(directory.listen)?, webhook, config.federation));
    let (handle, replica_state, restart_request) = Default::default();
    let server = Arc::new(Server { directory, handle, replica_state, restart_request });

    let (mut stop_signal, mut _tasks) = (pin!(stop_signal.fuse()), Vec::new());
    while !stop_signal.is_terminated() {
        let driver = tokio::select! {
            result = server.start_machine() => result?,
            () = &mut stop_signal => return Ok(()),
        };
        server.handle.send_replace(Some(driver.create_handle()));
        if let Some((listener, webhook, federation)) = unstarted_services.take() {
            tracing::info!(listen = %server.directory.listen, "node started");
            _tasks = server.spawn_services(listener, webhook, federation)?;
        }
        let mut is_requested = false;
        let stop_or_restart = async {
            tokio::select! {
                () = &mut stop_signal => {}
                () = server.restart_request.notified() => {}
            }
            is_requested = true;
        };
        driver.run(stop_or_restart).await?;
        if !is_requested {
            server.dispose_of_store()?;
        }
    }
    tracing::info!("node stopped");
    Ok(())
}

impl Server {
    async fn start_machine(&self) -> Result<Driver<Node>, ServerError> {
        let Self { directory, .. } = self;
        let mut config = directory.load_node_config()?;
        let build_options = || DriverOptions {
            migrations: MIGRATIONS,
            descriptor_budget: DescriptorBudget::for_node(),
            ..DriverOptions::from(&directory.common)
        };
        let Some((replica, listen)) = directory.load_replica_config(&self.replica_state)? else {
            self.replica_state.send_replace(None);
            return Ok(Driver::start(config, build_options()).await?);
        };
        let (key, is_founder) = (replica.keys.replica_key.clone(), directory.awaits_first_term());
        config.replica = Some(replica);
        let start_replica = async || {
            let server = Some((key.clone(), bind_listener(listen)?));
            Driver::start(config.clone(), DriverOptions { server, ..build_options() }).await
        };
        match start_replica().await {
            // With an empty store a replica can only join, so an unmounted volume does no harm.
            Err(error @ (StoreError::NotFound { .. } | StoreError::Corrupt { .. }))
                if !is_founder =>
            {
                tracing::warn!(%error, "this replica starts with an empty store");
                replace_store(&directory.common.data_directory, true)?;
                Ok(start_replica().await?)
            }
            result => Ok(result?),
        }
    }

    /// Follows an exit of the machine.
    fn dispose_of_store(&self) -> Result<(), ServerError> {
        let path = &self.directory.common.data_directory;
        match self.get_replica_state().and_then(|state| state.exit) {
            Some(StoreDisposal::Reuse) => Ok(()),
            Some(StoreDisposal::Delete) => Ok(replace_store(path, false)?),
            Some(StoreDisposal::SetAside) => {
                let target = path.join(REPLACED_DIRECTORY);
                tracing::info!(target = %target.display(), "setting the outdated store aside");
                Ok(replace_store(path, true)?)
            }
            None => Err(std::io::Error::other(format!(
                "{} holds a replica's unfinished copy of the store; see docs/runbooks/replicas.md",
                path.display()
            ))
            .into()),
        }
    }

    fn spawn_services(
        self: &Arc<Self>,
        listener: TcpListener,
        webhook: Option<Webhook>,
        federation: Federation,
    ) -> std::io::Result<Vec<JoinSet<()>>> {
        let (server, mut tasks) = (self.clone(), Vec::new());
        let read = move |last_delivered| read_alerts(server.get_handle(), last_delivered);
        tasks.extend(webhook.map(|webhook| webhook.spawn_delivery(read)));
        let (server, path) = (self.clone(), self.directory.common.federation_file.clone());
        let wait_for_update = move |version| wait_for_federation(server.get_handle(), version);
        tasks.push(spawn_file_updates(path, federation, None, wait_for_update));

        let server = self.clone();
        let collect_metrics =
            move || metrics::collect_metrics(server.get_handle(), server.directory.common.clone());
        let (server, tokens) = (self.clone(), self.directory.open_tokens());
        let router = api::build_router(move |command| server.clone().run_command(command), tokens);
        let router = TowerToHyperService::new(router.route("/metrics", get(collect_metrics)));
        let server = self.clone();
        tasks.push(http::spawn_handler(listener, DescriptorBudget::for_node(), move |request| {
            let term = server.get_replica_state().map(RequestTerm::new);
            let refusal = (term.as_ref())
                .and_then(|term| term.refuse_request(request.uri().path(), request.headers()));
            let call = refusal.map_or_else(|| Ok(router.call(request)), Err);
            async move {
                let mut response = match call {
                    Ok(call) => call.await.unwrap_or_else(|error| match error {}),
                    Err(refusal) => refusal,
                };
                term.iter().for_each(|term| term.add_header(&mut response));
                response
            }
        })?);
        Ok(tasks)
    }

    fn get_handle(&self) -> Handle<Command, Reply> {
        self.handle.borrow().clone().expect("the services start after the first machine")
    }

    fn get_replica_state(&self) -> Option<ReplicaState> {
        *self.replica_state.borrow()
    }

    async fn run_command(self: Arc<Self>, command: Command) -> Option<Reply> {
        if matches!(command.strip_token(), Command::Replica(ReplicaCommand::Reload))
            && self.directory.has_replicas().ok() == Some(self.get_replica_state().is_none())
        {
            self.restart_request.notify_waiters();
            return None;
        }
        match self.get_handle().request_with_guard(command, api::take_reservation()).await {
            Ok(reply) => Some(reply),
            Err(error @ (RequestError::Overloaded | RequestError::DiskFull)) => {
                Some(Reply::Error(ApiError::new(ErrorCode::Backpressure, error.to_string())))
            }
            Err(RequestError::Interrupted) => None,
        }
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
