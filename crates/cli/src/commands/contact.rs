//! `zoweave contact`: aliases, and the allow and block lists.

use std::time::Duration;

use anyhow::Result;
use zoweave_client::Client;
use zoweave_client::types::{
    Access, AccessRule, AccessState, AddContactRequest, Address, Contact, Name,
};

use super::directory::DirectoryCommand;
use crate::output::{Output, format_optional, format_rows};

/// A node holds the call for up to 3 s after its start, and then waits as long for its hubs.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(Debug, clap::Subcommand)]
pub enum ContactCommand {
    /// Pin an identifier to an alias, which commands and the API then accept as an address
    Add {
        alias: Name,
        /// IDENTIFIER@hub
        address: Address,
        /// Move an existing alias, such as to the successor of a frozen identity
        #[arg(long)]
        replace: bool,
    },
    /// Remove an alias
    Remove { alias: Name },
    /// List aliases
    List,
    /// Accept a sender's messages, even if a broader rule blocks them
    Allow {
        #[command(flatten)]
        rule: RuleArguments,
        /// Also accept each agent that acts for the sender
        #[arg(long, conflicts_with = "all")]
        delegates: bool,
    },
    /// Refuse the messages of a sender and of its delegates. `block --all` makes the allowed senders the only ones
    Block(RuleArguments),
    /// Remove an allow or block rule
    RemoveRule(RuleArguments),
    /// List the allow and block rules
    ListRules,
    #[command(flatten)]
    Directory(DirectoryCommand),
}

#[derive(Debug, clap::Args)]
pub struct RuleArguments {
    /// An identifier or an alias
    #[arg(required_unless_present = "all")]
    sender: Option<Address>,
    /// The rule is for every sender
    #[arg(long, conflicts_with = "sender")]
    all: bool,
    /// The rule is only for messages to this agent
    #[arg(long)]
    agent: Option<Name>,
}

impl ContactCommand {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        match self {
            Self::Add { alias, address, replace } => {
                let contact =
                    client.add_contact(&AddContactRequest { alias, address, replace }).await?;
                output.print(&contact, format_contacts([&contact]))
            }
            Self::Remove { alias } => {
                let contact = client.remove_contact(&alias).await?;
                output.print(
                    &contact,
                    format_args!("Removed {alias}, which named {}.", contact.address),
                )
            }
            Self::List => {
                let contacts = client.list_contacts().await?;
                output.print(&contacts, format_contacts(&contacts))
            }
            Self::Allow { rule, delegates } => {
                let access = if delegates { Access::AllowDelegates } else { Access::Allow };
                rule.set_rule(&client, output, Some(access)).await
            }
            Self::Block(rule) => rule.set_rule(&client, output, Some(Access::Block)).await,
            Self::RemoveRule(rule) => rule.set_rule(&client, output, None).await,
            Self::Directory(command) => command.run(client, output).await,
            Self::ListRules => {
                let rules = client.list_access_rules(None).await?;
                output.print(&rules, format_rules(&rules))
            }
        }
    }
}

impl RuleArguments {
    async fn set_rule(self, client: &Client, output: Output, access: Option<Access>) -> Result<()> {
        let rule = client
            .set_access_rule(&AccessRule { agent: self.agent, sender: self.sender, access })
            .await?;
        let is_confirmed = confirm_access_change(client, "the rule").await;
        output.print(&RuleChange { rule: &rule, is_confirmed }, format_rules([&rule]))
    }
}

#[derive(serde::Serialize)]
struct RuleChange<'a> {
    #[serde(flatten)]
    rule: &'a AccessRule,
    is_confirmed: bool,
}

/// Returns whether the node's hubs store all changes of its rules and tokens, and otherwise warns
/// about `change`.
pub(super) async fn confirm_access_change(client: &Client, change: &str) -> bool {
    let cause =
        match tokio::time::timeout(CONFIRMATION_TIMEOUT, client.confirm_access_state()).await {
            Ok(Ok(AccessState { is_confirmed: true })) => return true,
            Ok(Ok(_)) => "the node's hubs have not confirmed it".to_owned(),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "the node did not answer".to_owned(),
        };
    eprintln!(
        "warning: {change} applies, but is only local so far ({cause}). Until the node has sent it \
         to its hubs, a restore of its whole directory undoes it."
    );
    false
}

fn format_contacts<'a>(contacts: impl IntoIterator<Item = &'a Contact>) -> String {
    let rows = contacts
        .into_iter()
        .map(|contact| [contact.alias.to_string(), contact.address.to_string()]);
    format_rows(["ALIAS", "ADDRESS"], rows)
}

fn format_rules<'a>(rules: impl IntoIterator<Item = &'a AccessRule>) -> String {
    let rows = rules.into_iter().map(|rule| {
        let sender = rule.sender.as_ref().map_or("*".into(), Address::to_string);
        [format_optional(rule.access), rule.agent.as_deref().unwrap_or("*").into(), sender]
    });
    format_rows(["RULE", "TO", "FROM"], rows)
}
