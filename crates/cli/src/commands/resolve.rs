//! `zoweave resolve`: an agent's verified key state, through a node or straight from its hub.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use zoweave_client::types::{Address, IdentityInfo, IdentityStatus};
use zoweave_protocol::Settings;
use zoweave_runtime::config::load_federation;
use zoweave_runtime::unauthenticated::{ResolvedStatus, resolve_agent};

use super::connection::NodeArguments;
use super::wait_reason::report_delay;
use crate::output::{Output, format_fields, format_optional};

#[derive(Debug, clap::Args)]
pub struct ResolveCommand {
    /// IDENTIFIER@hub, or with a node also an alias or an agent's name
    address: Address,
    /// Ask the hub directly, without a node, and verify its answer against this federation file
    #[arg(long, value_name = "FILE")]
    federation: Option<PathBuf>,
    /// Exit with 1 unless the status is `verified`
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    node: NodeArguments,
}

impl ResolveCommand {
    pub async fn run(self, output: Output) -> Result<ExitCode> {
        let info = match &self.federation {
            Some(path) => resolve_without_node(path, &self.address).await?,
            None => {
                let client = self.node.create_client()?;
                report_delay(&client, "the agent's hub", client.resolve_identity(&self.address))
                    .await?
            }
        };
        output.print(&info, format_identity(&info))?;
        Ok(ExitCode::from(u8::from(self.check && info.status != IdentityStatus::Verified)))
    }
}

async fn resolve_without_node(federation_path: &Path, address: &Address) -> Result<IdentityInfo> {
    let Address::Identifier { id, hub: Some(hub_name) } = address else {
        bail!("with --federation the address must be IDENTIFIER@hub, not {address}");
    };
    let federation = load_federation(federation_path)?;
    let hub = (federation.find_hub(hub_name))
        .with_context(|| format!("{} has no hub named {hub_name:?}", federation_path.display()))?;
    let resolved = (resolve_agent(&federation, &Settings::default(), *id, hub.id).await)
        .with_context(|| format!("cannot resolve {address}"))?;
    let (status, notice) = match &resolved.status {
        ResolvedStatus::Verified(notice) => (IdentityStatus::Verified, Some(notice)),
        ResolvedStatus::Withheld => (IdentityStatus::Withheld, None),
        ResolvedStatus::Unverifiable => (IdentityStatus::Unverifiable, None),
        ResolvedStatus::Duplicitous(_) => (IdentityStatus::Duplicitous, None),
        ResolvedStatus::Retired => (IdentityStatus::Retired, None),
        ResolvedStatus::Unknown => (IdentityStatus::Unknown, None),
    };
    Ok(zoweave_node::describe_identity(
        *id,
        status,
        resolved.key_state.as_ref(),
        notice,
        &federation,
    ))
}

fn format_identity(info: &IdentityInfo) -> String {
    let explanation = match info.status {
        IdentityStatus::Verified => "the log verifies, and a valid notice names its tip",
        IdentityStatus::Withheld => "the home hub cannot vouch for a key yet; try again",
        IdentityStatus::Unverifiable => {
            "the home hub could not confirm a key within recovery_timeout"
        }
        IdentityStatus::Duplicitous => "the agent has two conflicting logs; trust neither",
        IdentityStatus::Retired => "the agent has ended its log",
        IdentityStatus::Unknown => "the hub has no log for this identifier",
    };
    let state = info.key_state.as_ref();
    format_fields(&[
        ("identifier", &info.id),
        ("status", &format_args!("{} ({explanation})", info.status)),
        ("hub", &format_optional(state.map(|state| &state.hub))),
        ("tip", &format_optional(state.map(|state| state.tip))),
        ("signing key", &format_optional(state.map(|state| state.signing_key))),
        ("encryption key", &format_optional(state.map(|state| state.encryption_key))),
        ("notice issued", &format_optional(info.notice.as_ref().map(|notice| notice.issued_at))),
    ])
}
