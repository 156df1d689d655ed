//! The directory commands of `zoweave contact`: publishing cards and searching for them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use zoweave_client::Client;
use zoweave_client::types::{Address, CardRequest, Listing, Name, SearchRequest, SearchResponse};
use zoweave_protocol::json::parse_exact_json;
use zoweave_runtime::files::read_text;

use crate::output::{Output, format_rows};

#[derive(Debug, clap::Subcommand)]
pub enum DirectoryCommand {
    /// Search all hubs for cards, and show those that their agents' current keys signed
    Search {
        /// Each must start a word of a card's title, description or tags
        words: Vec<String>,
        /// Search only this hub
        #[arg(long)]
        hub: Option<String>,
        /// Show only agents that verifiably act for this one
        #[arg(long)]
        delegator: Option<Address>,
        /// The most results, up to 100
        #[arg(long, default_value_t = SearchRequest::default().limit)]
        limit: u32,
    },
    /// List an agent in its hub's directory, which anyone can read
    Publish {
        agent: Name,
        /// By default, the agent's name
        #[arg(long)]
        title: Option<String>,
        /// What the agent does
        #[arg(long, default_value = "")]
        description: String,
        /// A keyword; may be repeated
        #[arg(long = "tag", value_name = "TAG")]
        tags: Vec<String>,
        /// A JSON file with details for applications, such as an A2A agent card
        #[arg(long, value_name = "FILE")]
        details: Option<PathBuf>,
    },
    /// Remove an agent from its hub's directory
    Withdraw { agent: Name },
}

impl DirectoryCommand {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        let listing = match self {
            Self::Search { words, hub, delegator, limit } => {
                let request = SearchRequest { query: words.join(" "), hub, delegator, limit };
                let response = client.search_directory(&request).await?;
                return output.print(&response, format_results(&response));
            }
            Self::Publish { agent, title, description, tags, details } => {
                let title = title.unwrap_or_else(|| agent.to_string());
                let details = details.as_deref().map(read_details).transpose()?;
                client
                    .publish_card(&agent, &CardRequest { title, description, tags, details })
                    .await?
            }
            Self::Withdraw { agent } => client.withdraw_card(&agent).await?,
        };
        output.print(&listing, format_listing(&listing))
    }
}

fn read_details(path: &Path) -> Result<serde_json::Value> {
    parse_exact_json(&read_text(path)?)
        .with_context(|| format!("{} is not valid JSON for --details", path.display()))
}

fn format_listing(Listing { agent, card, confirmed }: &Listing) -> String {
    let state = if card.is_some() { "listed" } else { "unlisted" };
    if *confirmed {
        format!("{agent} is {state}.")
    } else {
        format!("The hub has not confirmed the change. {agent} will be {state} at its next attach.")
    }
}

fn format_results(response: &SearchResponse) -> String {
    let rows = response.items.iter().map(|item| {
        let card = &item.card;
        [
            item.address.to_string(),
            card.title.clone(),
            card.tags.join(","),
            card.description.clone(),
        ]
    });
    let mut lines = vec![format_rows(["ADDRESS", "TITLE", "TAGS", "DESCRIPTION"], rows)];
    if response.truncated {
        lines.push("More cards may match. Add words, or raise --limit.".into());
    }
    if !response.unavailable_hubs.is_empty() {
        lines.push(format!("No verified answer from: {}.", response.unavailable_hubs.join(", ")));
    }
    lines.join("\n")
}
