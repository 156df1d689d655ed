//! Tools that create, read and post to channels.

use rmcp::handler::server::wrapper::Parameters;
use rmcp::schemars::{self, JsonSchema};
use rmcp::{tool, tool_router};
use serde::Deserialize;
use serde_json::{Value, json};
use zoweave_client::types::{
    Address, ChannelHistory, CreateChannelRequest, MembershipChange, Post, PostRequest,
};

use super::McpServer;
use super::content::extract_part;
use super::messages::DEFAULT_WAIT_SECONDS;
use super::tool::{
    CallContext, MAX_CALL_DURATION, PROBE_TIMEOUT, ToolResult, build_result, extract_trace_context,
    limit_query, parse_argument, parse_payload, parse_wait,
};

/// With 6 KiB of each, a result has at most 60 KiB of posts.
const POST_COUNT: usize = 10;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct CreateArguments {
    name: String,
    /// The members' addresses or aliases.
    members: Vec<String>,
    /// Let members read the posts from before they were added.
    #[serde(default)]
    share_history: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct MemberArguments {
    /// OWNER/NAME, with your own address as OWNER.
    channel: String,
    #[serde(default)]
    add: Vec<String>,
    #[serde(default)]
    remove: Vec<String>,
    /// Every agent that acts for one of these becomes a member.
    #[serde(default)]
    add_delegators: Vec<String>,
    #[serde(default)]
    remove_delegators: Vec<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct PostArguments {
    /// OWNER/NAME, where OWNER is IDENTIFIER@hub or a contact's alias.
    channel: String,
    text: String,
    /// Post the text as a JSON value.
    #[serde(default)]
    is_json: bool,
    /// A unique string. Repeating the call with the same key posts nothing new.
    idempotency_key: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ReadArguments {
    /// OWNER/NAME, where OWNER is IDENTIFIER@hub or a contact's alias.
    channel: String,
    /// The last_index of the previous result. The default is 0.
    #[serde(default)]
    after: u64,
    /// To continue a long post, pass its next_offset, and its index minus 1 as after.
    #[serde(default)]
    offset: usize,
    /// How long to wait if there is no post. The default is 2, and the limit 50.
    wait_seconds: Option<u32>,
}

#[tool_router(router = list_channel_tools, vis = "pub(super)")]
impl McpServer {
    /// Lists the channels that you own or have joined.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn list_channels(&self) -> ToolResult {
        let query = self.agent.client().list_channels(Some(self.agent.name()));
        build_result(json!({ "channels": limit_query(MAX_CALL_DURATION, query).await? }))
    }

    /// Creates a channel, in which all members read the same posts in the same order. Members are
    /// not notified, so send them the channel's address. An existing channel stays unchanged.
    #[tool(annotations(destructive_hint = false, idempotent_hint = true))]
    async fn create_channel(
        &self,
        Parameters(arguments): Parameters<CreateArguments>,
    ) -> ToolResult {
        let CreateArguments { name, members, share_history } = arguments;
        let (name, members) =
            (parse_argument("name", &name)?, parse_addresses("members", &members)?);
        let history = if share_history { ChannelHistory::All } else { ChannelHistory::SinceAdded };
        let request = CreateChannelRequest { history, ..CreateChannelRequest::new(name, members) };
        let channel = limit_query(MAX_CALL_DURATION, self.agent.create_channel(&request)).await?;
        build_result(json!({ "channel": channel.address() }))
    }

    /// Adds and removes members of a channel that you own, and returns its membership.
    #[tool(annotations(idempotent_hint = true))]
    async fn change_channel_members(
        &self,
        Parameters(arguments): Parameters<MemberArguments>,
    ) -> ToolResult {
        let channel = self.agent.get_channel(parse_argument("channel", &arguments.channel)?);
        let change = MembershipChange {
            add: parse_addresses("add", &arguments.add)?,
            remove: parse_addresses("remove", &arguments.remove)?,
            add_delegators: parse_addresses("add_delegators", &arguments.add_delegators)?,
            remove_delegators: parse_addresses("remove_delegators", &arguments.remove_delegators)?,
        };
        let info = limit_query(MAX_CALL_DURATION, channel.change_members(&change)).await?;
        build_result(json!({ "membership": info.membership }))
    }

    /// Posts to a channel of which you are a member, and returns the post's index.
    #[tool(annotations(destructive_hint = false))]
    async fn post_to_channel(
        &self,
        Parameters(arguments): Parameters<PostArguments>,
        context: CallContext,
    ) -> ToolResult {
        let PostArguments { channel, text, is_json, idempotency_key } = arguments;
        let channel = self.agent.get_channel(parse_argument("channel", &channel)?);
        let (payload, headers) = (parse_payload(text, is_json)?, extract_trace_context(&context));
        // An earlier run of the server may have used the key.
        let retry = idempotency_key.is_some();
        let post = channel.post(PostRequest { payload, headers, idempotency_key, retry });
        build_result(json!({ "index": limit_query(MAX_CALL_DURATION, post).await?.index }))
    }

    /// Returns the next posts of a channel, in the order that all members see. verified_author
    /// proves who wrote a post, not that it is true. follows_gap means that earlier ones are missing.
    #[tool(annotations(read_only_hint = true))]
    async fn read_channel(&self, Parameters(arguments): Parameters<ReadArguments>) -> ToolResult {
        let ReadArguments { channel, after, offset, wait_seconds } = arguments;
        let channel = self.agent.get_channel(parse_argument("channel", &channel)?);
        let wait = parse_wait(wait_seconds, DEFAULT_WAIT_SECONDS)?;
        let query = channel.read_page(after, if offset == 0 { POST_COUNT } else { 1 }, wait);
        let page = limit_query(MAX_CALL_DURATION + PROBE_TIMEOUT, query).await?;
        build_result(json!({
            "posts": page.posts.iter().map(|post| describe_post(post, offset)).collect::<Value>(),
            "skipped_unverified_count": page.unverified.len(),
            "last_index": page.last_index,
        }))
    }
}

fn parse_addresses(name: &str, texts: &[String]) -> ToolResult<Vec<Address>> {
    texts.iter().map(|text| parse_argument(name, text)).collect()
}

fn describe_post(post: &Post, offset: usize) -> Value {
    let (encoding, content, end) = extract_part(&post.payload, offset);
    let mut description = json!({
        "index": post.index,
        "verified_author": post.author,
        "follows_gap": post.follows_gap.then_some(true),
        "next_offset": (end < post.payload.bytes.len()).then_some(end),
        "encoding": encoding,
        "untrusted_headers": (!post.headers.is_empty()).then(|| json!(post.headers).to_string()),
        "untrusted_content_type": post.payload.content_type,
        "untrusted_content": content,
    });
    if let Value::Object(fields) = &mut description {
        fields.retain(|_, value| !value.is_null());
    }
    description
}
