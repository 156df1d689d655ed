//! `zoweave resolve`: an agent's verified key state, through a node or straight from its hub.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use zoweave_client::types::{Address, IdentityInfo, IdentityStatus};
use zoweave_protocol::{AgentId, Federation, HubId, Settings};
use zoweave_runtime::config::load_federation;
use zoweave_runtime::unauthenticated::{ResolvedAgent, ResolvedStatus, resolve_agent};

use super::connection::NodeArguments;
use super::wait_reason::report_delay;
use crate::output::{Output, format_fields, format_optional};

const MAX_CONCURRENT_QUERY_COUNT: usize = 64;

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
    let hub = (federation.resolve_hub_name(hub_name))
        .with_context(|| format!("{} has no hub named {hub_name:?}", federation_path.display()))?;
    let resolved = (find_agent(&federation, *id, hub).await)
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

/// Asks every hub if the agent may have moved from a removed or replaced one.
async fn find_agent(federation: &Federation, agent: AgentId, home: HubId) -> Result<ResolvedAgent> {
    let settings = Settings::default();
    let is_unknown = |resolved: &ResolvedAgent| matches!(resolved.status, ResolvedStatus::Unknown);
    if federation.get_hub(home).is_some() {
        let resolved = resolve_agent(federation, &settings, agent, home).await?;
        if !is_unknown(&resolved) || federation.list_predecessors(home).next().is_none() {
            return Ok(resolved);
        }
    }
    let mut results = (futures_util::stream::iter(federation.hubs()))
        .map(|hub| resolve_agent(federation, &settings, agent, hub.id))
        .buffer_unordered(MAX_CONCURRENT_QUERY_COUNT);
    let mut outcome = None;
    while let Some(result) = results.next().await {
        match result {
            Ok(resolved) if !is_unknown(&resolved) => return Ok(resolved),
            // The agent is unknown only if every hub says so.
            _ if matches!(outcome, Some(Err(_))) => {}
            result => outcome = Some(result),
        }
    }
    Ok(outcome.expect("a federation has hubs")?)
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
