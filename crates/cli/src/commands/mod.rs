//! The command list. Each command has its own module.

mod a2a;
mod agent;
mod backlog;
mod backup;
mod channel;
mod completions;
mod connection;
mod contact;
mod delegation;
mod demo;
mod directory;
mod doctor;
mod drain;
mod fallback;
mod federation;
mod file_progress;
mod gateway;
mod hub;
mod hub_alerts;
mod invitation;
mod key_files;
mod mcp;
mod message;
mod node;
mod payload;
mod receive;
mod recovery_progress;
mod replica;
mod resolve;
mod secret_file;
mod send;
mod server;
mod task;
mod token;
mod up;
mod upgrade;
mod verify;
mod wait_reason;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches};

use self::connection::WithNode;
use crate::output::Output;
use crate::paths::require_local_paths;

#[derive(Debug, clap::Parser)]
#[command(name = "zoweave", version, about)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Show messaging, revocation, restores and fork detection on a temporary federation
    Demo(demo::DemoCommand),
    /// Run a local federation until Ctrl-C, keeping its data between runs
    Up(up::UpCommand),
    /// Create, rotate, move and recover agents
    Agent(WithNode<agent::AgentCommand>),
    /// Send a message and print its id
    Send(send::SendCommand),
    /// Print and acknowledge an agent's messages
    Receive(receive::ReceiveCommand),
    /// Inspect sent messages and dead letters
    Message(WithNode<message::MessageCommand>),
    /// Open, update and list tasks
    Task(WithNode<task::TaskCommand>),
    /// Show an agent's verified key state
    Resolve(resolve::ResolveCommand),
    /// Find agents, and manage aliases and the allow and block lists
    Contact(WithNode<contact::ContactCommand>),
    /// Create channels, in which all members read the same posts in the same order
    Channel(WithNode<channel::ChannelCommand>),
    /// Let agents act for an organization or another agent
    Delegation(WithNode<delegation::DelegationCommand>),
    /// Connect unmodified A2A clients and agents through the federation
    #[command(subcommand)]
    A2a(a2a::A2aCommand),
    /// Serve MCP tools on stdin and stdout, so that a language model can act as an agent
    Mcp(mcp::McpCommand),
    /// Operate a node, which holds agents' keys and messages
    #[command(subcommand)]
    Node(node::NodeCommand),
    /// Operate a hub, which relays envelopes and witnesses key logs
    #[command(subcommand)]
    Hub(hub::HubCommand),
    /// Find problems of a hub or node, and say what to do
    Doctor(doctor::DoctorCommand),
    /// Verify the backups of hubs and nodes
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Switch a hub or node from the previous release at an agreed time
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Export and verify key logs
    #[command(subcommand)]
    Log(key_files::LogCommand),
    /// List, export and verify evidence of duplicity
    #[command(subcommand)]
    Evidence(key_files::EvidenceCommand),
    /// Maintain the federation file
    #[command(subcommand)]
    Federation(federation::FederationCommand),
    /// Print a shell's completion script
    Completions(completions::CompletionsCommand),
}

impl Cli {
    /// Parses the process's arguments. Exits with code 2 if they are invalid.
    /// Does not return if the previous release must run the command.
    pub fn parse_arguments() -> Result<Self> {
        let matches = require_local_paths(Self::command()).get_matches();
        upgrade::forward_to_previous_release(&matches)?;
        Ok(Self::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()))
    }

    pub fn run(self) -> Result<ExitCode> {
        zoweave_runtime::process::disable_core_dumps()?;
        let runtime = zoweave_runtime::process::build_runtime()?;
        let result =
            zoweave_runtime::event_loop::run_event_loop(&runtime, self.command.run(self.output));
        // A blocked read of stdin or a DNS lookup must not delay the exit.
        runtime.shutdown_background();
        result?
    }
}

impl Command {
    async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Demo(command) => command.run(output).await?,
            Self::Up(command) => command.run(output).await?,
            Self::Agent(WithNode { command, node }) => command.run(node, output).await?,
            Self::Message(WithNode { command, node }) => {
                command.run(node.create_client()?, output).await?
            }
            Self::Task(WithNode { command, node }) => {
                command.run(node.create_client()?, output).await?
            }
            Self::Channel(WithNode { command, node }) => {
                command.run(node.create_client()?, output).await?
            }
            Self::Delegation(WithNode { command, node }) => {
                command.run(node.create_client()?, output).await?
            }
            Self::Contact(WithNode { command, node }) => {
                command.run(node.create_client()?, output).await?
            }
            Self::A2a(command) => command.run(output).await?,
            Self::Mcp(command) => command.run().await?,
            Self::Resolve(command) => return command.run(output).await,
            Self::Send(command) => command.run(output).await?,
            Self::Receive(command) => command.run(output).await?,
            Self::Node(command) => command.run(output).await?,
            Self::Hub(command) => command.run(output).await?,
            Self::Doctor(command) => return command.run(output).await,
            Self::Backup(command) => command.run(output).await?,
            Self::Upgrade(command) => command.run(output).await?,
            Self::Log(command) => return command.run(output).await,
            Self::Evidence(command) => return command.run(output).await,
            Self::Federation(command) => command.run(output).await?,
            Self::Completions(command) => command.run()?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
