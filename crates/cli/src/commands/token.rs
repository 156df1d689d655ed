//! `zoweave node token`: the API's bearer tokens. A running node applies each change at once.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use zoweave_node::server::NodeDirectory;
use zoweave_protocol::Name;
use zoweave_runtime::http::format_local_url;

use super::contact::confirm_access_change;
use super::replica::{replicate_secrets, require_active_replica};
use crate::output::{Output, format_optional, format_rows, quote_shell_word};

#[derive(Debug, clap::Args)]
pub struct TokenArguments {
    #[arg(env = "ZOWEAVE_NODE")]
    directory: PathBuf,
    /// Create a named token. It is printed only this once
    #[arg(long, value_name = "NAME", group = "action")]
    create: Option<Name>,
    /// Limit the new token to one agent. It then cannot create agents, rotate keys or change aliases
    #[arg(long, requires = "create", conflicts_with_all = ["revoke", "list", "reset"])]
    agent: Option<Name>,
    /// Let the agent's token, with its sub-agents' tokens, create this many sub-agents in total [default: 0]
    #[arg(long, value_name = "COUNT", requires = "agent", conflicts_with_all = ["revoke", "list", "reset"])]
    max_sub_agents: Option<u32>,
    /// Revoke a named token
    #[arg(long, value_name = "NAME", group = "action")]
    revoke: Option<Name>,
    /// List the named tokens
    #[arg(long, group = "action")]
    list: bool,
    /// Replace the default token
    #[arg(long, group = "action")]
    reset: bool,
    /// Print a shell command that sets ZOWEAVE_URL and ZOWEAVE_TOKEN
    #[arg(long, conflicts_with_all = ["revoke", "list"])]
    env: bool,
}

impl TokenArguments {
    pub async fn run(self, output: Output) -> Result<()> {
        let directory = NodeDirectory::load(&self.directory)?;
        let tokens = directory.open_tokens();
        if self.list {
            let infos = tokens.list_tokens()?;
            let rows = infos.iter().map(|info| {
                let (agent, max_sub_agents) = match &info.agent {
                    Some(agent) => (agent.to_string(), info.max_sub_agents.to_string()),
                    None => ("*".into(), "*".into()),
                };
                [format_optional(info.name.as_ref()), agent, max_sub_agents]
            });
            return output.print(&infos, format_rows(["NAME", "AGENT", "MAX_SUB_AGENTS"], rows));
        }
        let is_change = self.revoke.is_some() || self.create.is_some() || self.reset;
        let term = if is_change { require_active_replica(&directory).await? } else { None };
        if let Some(name) = self.revoke {
            tokens.revoke_token(name.clone())?;
            let is_confirmed =
                confirm_access_change(&directory.create_client()?, "the revocation").await;
            replicate_secrets(&directory, term).await?;
            let result = json!({ "revoked": name, "is_confirmed": is_confirmed });
            return output.print(&result, format_args!("Revoked {name}."));
        }
        let token = match self.create {
            Some(name) => {
                tokens.create_token(name, self.agent, self.max_sub_agents.unwrap_or(0))?
            }
            None if self.reset => tokens.reset_default_token()?,
            None => tokens.read_default_token()?,
        };
        let url = format_local_url(directory.listen);
        let mut result = json!({ "url": url, "token": token });
        if self.reset {
            result["is_confirmed"] =
                confirm_access_change(&directory.create_client()?, "the revocation").await.into();
        }
        if is_change {
            replicate_secrets(&directory, term).await?;
        }
        let [quoted_url, quoted_token] = [&url, &token].map(|word| quote_shell_word(word));
        let command = format!("export ZOWEAVE_URL={quoted_url} ZOWEAVE_TOKEN={quoted_token}");
        output.print(&result, if self.env { &command } else { &token })
    }
}
