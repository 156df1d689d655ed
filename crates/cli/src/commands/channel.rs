//! `zoweave channel`: creates channels, posts to them and reads them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use zoweave_client::types::*;
use zoweave_client::{Agent, Channel, Client, retry_call, to_milliseconds};

use super::payload::{PayloadArguments, format_payload};
use crate::output::{Output, format_fields, format_rows};

const FOLLOW_WAIT: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Subcommand)]
pub enum ChannelCommand {
    /// Create a channel that AGENT owns, and print its address
    Create {
        agent: Name,
        name: Name,
        /// The addresses of its members
        members: Vec<Address>,
        /// Admit every agent that acts for this one
        #[arg(long = "delegator", value_name = "ADDRESS")]
        delegators: Vec<Address>,
        /// Admit neither this agent nor its delegates
        #[arg(long = "exclude", value_name = "ADDRESS")]
        excluded: Vec<Address>,
        /// Let members read the posts from before they were added
        #[arg(long)]
        share_history: bool,
        /// How long nodes keep a post
        #[arg(long, default_value = "7d", value_parser = humantime::parse_duration)]
        retention: Duration,
        /// Continue a channel that a restore has suspended or erased, with exactly these members and settings
        #[arg(long)]
        resume: bool,
        #[command(flatten)]
        timeout: TimeoutArguments,
    },
    /// Add members to AGENT's channel
    Add(MemberArguments),
    /// Remove members from AGENT's channel. That excludes their delegates too
    Remove(MemberArguments),
    /// Post, and print the post's index
    Post {
        #[command(flatten)]
        channel: ChannelArguments,
        #[command(flatten)]
        payload: PayloadArguments,
        /// Repeating the command with the same key posts nothing new
        #[arg(long, value_name = "KEY")]
        idempotency_key: Option<String>,
        /// An earlier command with this key may have reached the node
        #[arg(long, requires = "idempotency_key")]
        retry: bool,
        #[command(flatten)]
        timeout: TimeoutArguments,
    },
    /// Print each verified post's index, author and payload
    Read {
        #[command(flatten)]
        channel: ChannelArguments,
        /// Start after this index
        #[arg(long, value_name = "INDEX", default_value_t = 0)]
        after: u64,
        /// Keep waiting for posts
        #[arg(long)]
        follow: bool,
    },
    /// Show a channel's state, and to its owner the members
    Show(ChannelArguments),
    /// List the channels that agents own or have joined
    List { agent: Option<Name> },
    /// Delete AGENT's copy of a channel. For its owner, that deletes the channel
    Leave(ChannelArguments),
}

#[derive(Debug, clap::Args)]
pub struct ChannelArguments {
    agent: Name,
    /// OWNER/NAME, or the name of AGENT's own channel
    channel: String,
}

#[derive(Debug, clap::Args)]
pub struct MemberArguments {
    #[command(flatten)]
    channel: ChannelArguments,
    #[arg(required = true)]
    addresses: Vec<Address>,
    /// The addresses are delegators, whose delegates are members
    #[arg(long)]
    delegates: bool,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

#[derive(Debug, clap::Args)]
pub struct TimeoutArguments {
    /// How long to wait for the owner or its hub
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl ChannelCommand {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        let info = match self {
            Self::Create {
                agent,
                name,
                members,
                delegators,
                excluded,
                share_history,
                retention,
                resume,
                timeout,
            } => {
                let history =
                    if share_history { ChannelHistory::All } else { ChannelHistory::SinceAdded };
                let retention_ms = Some(to_milliseconds(retention));
                let request = CreateChannelRequest {
                    name,
                    members,
                    delegators,
                    excluded,
                    history,
                    retention_ms,
                    resume,
                };
                let agent = Agent::new(client.clone(), client.get_agent(&agent).await?);
                let info =
                    timeout.limit_call(agent.create_channel(&request)).await?.get_info().await?;
                return output.print(&info, &info.address);
            }
            Self::Add(arguments) => arguments.change_members(&client, true).await?,
            Self::Remove(arguments) => arguments.change_members(&client, false).await?,
            Self::Post { channel, payload, idempotency_key, retry, timeout } => {
                let (payload, file) = payload.read_required_payload().await?;
                ensure!(file.is_none(), "a post has at most 1 MiB, and cannot be a file");
                let (agent, channel) = channel.open_channel(&client).await?;
                agent.set_retry_timeout(timeout.timeout);
                let request = PostRequest { idempotency_key, retry, ..PostRequest::new(payload) };
                let receipt = channel.post(request).await?;
                return output.print(&receipt, receipt.index);
            }
            Self::Read { channel, after, follow } => {
                return print_posts(&channel.open_channel(&client).await?.1, after, follow, output)
                    .await;
            }
            Self::Show(channel) => channel.open_channel(&client).await?.1.get_info().await?,
            Self::Leave(channel) => {
                let info = channel.open_channel(&client).await?.1.leave().await?;
                return output
                    .print(&info, format_args!("{} has left {}.", info.agent, info.address));
            }
            Self::List { agent } => {
                let channels = client.list_channels(agent.as_ref()).await?;
                let rows = channels.iter().map(
                    |ChannelInfo { agent, address, state, last_index, .. }| {
                        [
                            agent.to_string(),
                            address.to_string(),
                            state.to_string(),
                            last_index.to_string(),
                        ]
                    },
                );
                return output.print(
                    &channels,
                    format_rows(["AGENT", "CHANNEL", "STATE", "LAST INDEX"], rows),
                );
            }
        };
        output.print(&info, format_channel(&info))
    }
}

impl ChannelArguments {
    async fn open_channel(self, client: &Client) -> Result<(Agent, Channel)> {
        let agent = Agent::new(client.clone(), client.get_agent(&self.agent).await?);
        let address = match self.channel.parse() {
            Ok(name) => ChannelAddress { owner: agent.address().clone(), name },
            Err(_) => self.channel.parse()?,
        };
        Ok((agent.clone(), agent.get_channel(address)))
    }
}

impl MemberArguments {
    async fn change_members(self, client: &Client, is_addition: bool) -> Result<ChannelInfo> {
        let mut change = MembershipChange::default();
        *match (is_addition, self.delegates) {
            (true, false) => &mut change.add,
            (true, true) => &mut change.add_delegators,
            (false, false) => &mut change.remove,
            (false, true) => &mut change.remove_delegators,
        } = self.addresses;
        let (_, channel) = self.channel.open_channel(client).await?;
        self.timeout.limit_call(channel.change_members(&change)).await
    }
}

impl TimeoutArguments {
    async fn limit_call<T>(
        &self,
        call: impl Future<Output = zoweave_client::Result<T>>,
    ) -> Result<T> {
        let result = tokio::time::timeout(self.timeout, call).await.with_context(|| {
            format!(
                "the hub has not confirmed the change within {:?}; repeat the command",
                self.timeout
            )
        });
        Ok(result??)
    }
}

async fn print_posts(
    channel: &Channel,
    mut after: u64,
    follow: bool,
    output: Output,
) -> Result<()> {
    let limit = PostQuery::default().limit;
    loop {
        let page = match follow {
            true => retry_call(|| channel.read_page(after, limit, FOLLOW_WAIT)).await?,
            false => channel.read_page(after, limit, Duration::ZERO).await?,
        };
        for UnverifiedPost { reason, claim } in &page.unverified {
            eprintln!("Skipped the unverified post {}: {reason}", claim.index);
        }
        for post in &page.posts {
            let gap = if post.follows_gap { " (after a gap)" } else { "" };
            let text = format_payload(&post.payload, false);
            output.print(post, format_args!("{}{gap} {}: {text}", post.index, post.author))?;
        }
        if !follow && page.last_index == after {
            return Ok(());
        }
        after = page.last_index;
    }
}

fn format_channel(info: &ChannelInfo) -> String {
    let retention = humantime::format_duration(Duration::from_millis(info.retention_ms));
    let mut fields: Vec<(&str, &dyn std::fmt::Display)> = vec![
        ("channel", &info.address),
        ("state", &info.state),
        ("last index", &info.last_index),
        ("retention", &retention),
    ];
    if let Some(ChannelMembership { members, delegators, excluded, history }) = &info.membership {
        fields
            .push(("shares history", if *history == ChannelHistory::All { &"yes" } else { &"no" }));
        for (label, addresses) in
            [("member", members), ("delegator", delegators), ("excluded", excluded)]
        {
            fields
                .extend(addresses.iter().map(|address| (label, address as &dyn std::fmt::Display)));
        }
    }
    format_fields(&fields)
}
