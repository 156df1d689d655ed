//! `zoweave a2a`: runs either half of the A2A gateway.

use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde_json::json;
use zoweave_client::Client;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{Address, AgentId};
use zoweave_gateway::a2a::{
    AllowedPeers, Connector, DEFAULT_MAX_BODY_BYTES, Exposer, PublicUrl, Upstream,
};
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_runtime::descriptors::DescriptorBudget;
use zoweave_runtime::{http, process};

use super::gateway::GatewayArguments;
use crate::output::Output;

#[derive(Debug, clap::Subcommand)]
pub enum A2aCommand {
    /// Let peers call a local A2A agent. Prints its address
    Expose(ExposeArguments),
    /// Serve a remote A2A agent to local A2A clients. Prints the URL for them
    Connect(ConnectArguments),
}

#[derive(Debug, clap::Args)]
pub struct ExposeArguments {
    #[command(flatten)]
    gateway: GatewayArguments,
    /// The A2A agent's base URL, such as http://127.0.0.1:9999
    url: String,
    /// A peer that may call the agent. Can be repeated
    #[arg(long, value_name = "ADDRESS", required_unless_present = "allow_all")]
    allow: Vec<Address>,
    /// Let every agent of the federation call it
    #[arg(long, conflicts_with = "allow")]
    allow_all: bool,
    /// The most calls in progress, including open streams
    #[arg(long, default_value_t = 256)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_BATCH_ITEMS as i64))]
    concurrency: u16,
    /// The largest request, response or event. The gateway holds each in memory
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(DEFAULT_MAX_BODY_BYTES as u64))]
    max_body_size: ByteSize,
}

#[derive(Debug, clap::Args)]
pub struct ConnectArguments {
    #[command(flatten)]
    gateway: GatewayArguments,
    /// The address of the agent that runs `zoweave a2a expose`
    peer: Address,
    /// Whoever reaches this address can call the peer as the agent
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// The URL of a reverse proxy in front of --listen, for the agent card
    #[arg(long, value_name = "URL")]
    public_url: Option<PublicUrl>,
    /// The longest call, including its wait for an offline peer
    #[arg(long, default_value = "24h")]
    timeout: humantime::Duration,
    /// The largest request, response or event. The gateway holds each in memory
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(DEFAULT_MAX_BODY_BYTES as u64))]
    max_body_size: ByteSize,
}

impl A2aCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Expose(arguments) => arguments.run(output).await,
            Self::Connect(arguments) => arguments.run(output).await,
        }
    }
}

impl ExposeArguments {
    async fn run(self, output: Output) -> Result<()> {
        let upstream = Upstream::new(&self.url)?;
        let agent = self.gateway.set_up_process().await?;
        let lookups = self.allow.iter().map(|address| resolve_identifier(agent.client(), address));
        let peers = futures_util::future::try_join_all(lookups).await?;
        let allowed_peers =
            if self.allow_all { AllowedPeers::All } else { AllowedPeers::Only(peers) };
        upstream.wait_until_ready().await;
        let stop_signal = process::listen_for_stop_signal()?;
        output.print(&json!({ "address": agent.address() }), agent.address())?;
        let (concurrency, max_body_bytes) =
            (self.concurrency.into(), self.max_body_size.0 as usize);
        Ok(Exposer { agent, upstream, allowed_peers, concurrency, max_body_bytes }
            .run_until(stop_signal)
            .await?)
    }
}

impl ConnectArguments {
    async fn run(self, output: Output) -> Result<()> {
        let Self { gateway, peer, listen, public_url, timeout, max_body_size } = self;
        ensure!(
            timeout.as_millis() > 0 && *timeout <= MAX_MESSAGE_TTL,
            "--timeout {timeout} must be from 1ms to {}",
            humantime::format_duration(MAX_MESSAGE_TTL)
        );
        let agent = gateway.set_up_process().await?;
        let peer_id = resolve_identifier(agent.client(), &peer).await?;
        let listener =
            TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        listener.set_nonblocking(true)?;
        let listen_address = listener.local_addr()?;
        let url = http::format_local_url(listen_address);
        let connector = Connector {
            agent,
            peer,
            peer_id,
            timeout: *timeout,
            listen_address,
            public_url,
            max_body_bytes: max_body_size.0 as usize,
        }
        .start();
        let handler = connector.clone();
        let server = http::spawn_handler(listener, DescriptorBudget::for_node(), move |request| {
            handler.handle_request(request)
        })?;
        let stop_signal = process::listen_for_stop_signal()?;
        output.print(&json!({ "url": url }), &url)?;
        stop_signal.await;
        drop(server);
        Ok(connector.close().await?)
    }
}

async fn resolve_identifier(client: &Client, address: &Address) -> Result<AgentId> {
    match address {
        Address::Identifier { id, .. } => Ok(*id),
        Address::Name(_) => Ok(client.resolve_identity(address).await?.id),
    }
}
