//! `zoweave delegation`: lets agents act for another.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use zoweave_client::types::{Address, AgentId, DelegateRequest, DelegationInfo, Name};
use zoweave_client::{Client, to_milliseconds};
use zoweave_runtime::files::read_text;

use super::agent::signing::{SigningArguments, check_results};
use crate::output::{Output, format_fields, format_optional};

#[derive(Debug, clap::Subcommand)]
pub enum DelegationCommand {
    /// Sign that DELEGATE acts for AGENT, and print its chain. A delegate on this node gets it at once
    Issue {
        agent: Name,
        delegate: Address,
        /// How long the delegation is valid
        #[arg(long, default_value = "30d", value_parser = humantime::parse_duration)]
        ttl: Duration,
        #[command(flatten)]
        signing: SigningArguments,
    },
    /// Revoke AGENT's delegations to DELEGATE, and so those that DELEGATE has passed on
    Revoke {
        agent: Name,
        delegate: Address,
        #[command(flatten)]
        signing: SigningArguments,
    },
    /// Have an agent present a chain that another node has issued
    Import {
        agent: Name,
        /// A file with the output of `delegation issue`, such as /dev/stdin
        file: PathBuf,
    },
    /// Show an agent's chain. Only recipients check whether it is revoked
    Show { agent: Name },
    /// Remove an agent's chain, so that it acts only for itself
    Remove { agent: Name },
}

impl DelegationCommand {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        let info = match self {
            Self::Issue { agent, delegate, ttl, signing } => {
                let signer = signing.load_signer(client)?;
                let request = DelegateRequest { delegate, ttl_ms: Some(to_milliseconds(ttl)) };
                let client = signer.create_client()?;
                let info = client.issue_delegation(&agent, &request, signer.timeout).await?;
                return output.print(&info, format_optional(info.chain.as_ref()));
            }
            Self::Revoke { agent, delegate, signing } => {
                let signer = signing.load_signer(client)?;
                let client = signer.create_client()?;
                let info = client.revoke_delegation(&agent, &delegate, signer.timeout).await?;
                let number = info.tip.sequence_number;
                output
                    .print(&info, format_args!("Event {number} of {agent} revokes {delegate}."))?;
                return check_results(&vec![Ok(info)]);
            }
            Self::Import { agent, file } => {
                client.set_chain(&agent, Some(read_text(&file)?)).await?
            }
            Self::Show { agent } => client.get_chain(&agent).await?,
            Self::Remove { agent } => client.set_chain(&agent, None).await?,
        };
        output.print(&info, format_chain(&info))
    }
}

pub fn format_delegators(delegators: &[AgentId]) -> Option<String> {
    let identifiers = Vec::from_iter(delegators.iter().map(AgentId::to_string));
    (!identifiers.is_empty()).then(|| identifiers.join(","))
}

fn format_chain(info: &DelegationInfo) -> String {
    format_fields(&[
        ("agent", &info.delegate),
        ("acts for", &format_optional(format_delegators(&info.delegators))),
        ("expires at", &format_optional(info.expires_at)),
    ])
}
