//! `zoweave log` and `zoweave evidence`: files that anyone can verify offline.

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;
use zoweave_client::types::Address;

use super::connection::NodeArguments;
use super::verify;
use super::wait_reason::report_delay;
use crate::input::InputPath;
use crate::output::{Output, format_rows};

#[derive(Debug, clap::Subcommand)]
pub enum LogCommand {
    /// Print an agent's key log as a CESR stream
    Export(ExportArguments),
    /// Verify a KERI key event log offline; exit with 0 only if it is valid
    Verify {
        /// A CESR stream, or - for stdin
        file: InputPath,
    },
}

#[derive(Debug, clap::Subcommand)]
pub enum EvidenceCommand {
    /// List the identifiers against which the node holds evidence
    List(NodeArguments),
    /// Print the evidence against an identifier as a CESR stream
    Export(ExportArguments),
    /// Verify evidence offline; exit with 0 only if it proves duplicity
    Verify {
        /// A CESR stream, or - for stdin
        file: InputPath,
    },
}

#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    /// IDENTIFIER@hub, an alias, or the name of an agent on the node
    address: Address,
    #[command(flatten)]
    node: NodeArguments,
}

impl LogCommand {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::Export(ExportArguments { address, node }) => {
                let client = node.create_client()?;
                let log =
                    report_delay(&client, "the agent's hub", client.export_log(&address)).await?;
                print_cesr(output, &log, &log.cesr)?;
            }
            Self::Verify { file } => return verify::verify_log(&file.0, output),
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl EvidenceCommand {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        match self {
            Self::List(node) => {
                let items = node.create_client()?.list_evidence().await?;
                let rows = items
                    .iter()
                    .map(|item| [item.id.to_string(), item.sequence_number.to_string()]);
                output.print(&items, format_rows(["IDENTIFIER", "FORKS AT"], rows))?;
            }
            Self::Export(ExportArguments { address, node }) => {
                let evidence = node.create_client()?.export_evidence(&address).await?;
                print_cesr(output, &evidence, &evidence.cesr)?;
            }
            Self::Verify { file } => return verify::verify_evidence(&file.0, output),
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// A CESR stream has no final newline.
fn print_cesr(output: Output, value: &impl Serialize, cesr: &str) -> Result<()> {
    if output.json {
        return output.print(value, "");
    }
    let mut stdout = std::io::stdout();
    stdout.write_all(cesr.as_bytes())?;
    Ok(stdout.flush()?)
}
