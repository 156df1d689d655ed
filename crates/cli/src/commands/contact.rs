//! `zoweave contact`: aliases, and the allow and block lists.

use anyhow::Result;
use zoweave_client::Client;
use zoweave_client::types::{Access, AccessRule, AddContactRequest, Address, Contact, Name};

use super::directory::DirectoryCommand;
use crate::output::{Output, format_optional, format_rows};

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
        output.print(&rule, format_rules([&rule]))
    }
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
