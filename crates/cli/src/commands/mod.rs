//! The command list. Each command has its own module.

mod demo;
mod federation;
mod hub;
mod node;
mod server;
mod up;
mod verify;

use std::process::ExitCode;

use anyhow::Result;

use crate::output::Output;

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
    /// Operate a node, which holds agents' keys and messages
    #[command(subcommand)]
    Node(node::NodeCommand),
    /// Operate a hub, which relays envelopes and witnesses key logs
    #[command(subcommand)]
    Hub(hub::HubCommand),
    /// Export and verify key logs
    #[command(subcommand)]
    Log(verify::LogCommand),
    /// List, export and verify evidence of duplicity
    #[command(subcommand)]
    Evidence(verify::EvidenceCommand),
    /// Maintain the federation file
    #[command(subcommand)]
    Federation(federation::FederationCommand),
}

impl Cli {
    pub fn run(self) -> Result<ExitCode> {
        let runtime = zoweave_runtime::process::build_runtime()?;
        let result = runtime.block_on(self.command.run(self.output));
        // A blocked read of stdin or a DNS lookup must not delay the exit.
        runtime.shutdown_background();
        result
    }
}

impl Command {
    async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Demo(command) => command.run(output).await?,
            Self::Up(command) => command.run(output).await?,
            Self::Node(command) => command.run(output).await?,
            Self::Hub(command) => command.run(output).await?,
            Self::Log(verify::LogCommand::Verify { file }) => {
                return verify::verify_log(&file, output);
            }
            Self::Evidence(verify::EvidenceCommand::Verify { file }) => {
                return verify::verify_evidence(&file, output);
            }
            Self::Federation(command) => command.run(output)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
