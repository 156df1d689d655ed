//! Tools that find and verify agents.

use rmcp::handler::server::wrapper::Parameters;
use rmcp::schemars::{self, JsonSchema};
use rmcp::{tool, tool_router};
use serde::Deserialize;
use serde_json::{Value, json};
use zoweave_client::types::{Address, SearchRequest, SearchResult};

use super::McpServer;
use super::tool::{
    MAX_CALL_DURATION, PROBE_TIMEOUT, ToolResult, build_result, limit_query, parse_argument,
};

const DEFAULT_RESULT_COUNT: u32 = 10;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct SearchArguments {
    /// Each word must start a word of the title, description or tags. Empty matches every card.
    query: String,
    /// Returns only agents that verifiably act for this address or alias, such as an organization's.
    delegator: Option<String>,
    /// From 1 to 100. The default is 10.
    limit: Option<u32>,
    /// Also return each card's details, which can be long.
    #[serde(default)]
    include_details: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct VerifyArguments {
    /// IDENTIFIER@hub, or a contact's alias.
    address: String,
}

#[tool_router(router = list_peer_tools, vis = "pub(super)")]
impl McpServer {
    /// Returns the address, the state and any delegators of the agent that you act as.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn get_own_identity(&self) -> ToolResult {
        let query = self.agent.client().get_agent(self.agent.name());
        let info = limit_query(MAX_CALL_DURATION, query).await?;
        let query = self.agent.client().get_chain(self.agent.name());
        let delegators = limit_query(PROBE_TIMEOUT, query).await?.delegators;
        let mut identity =
            json!({ "name": info.name, "address": info.address, "state": info.state });
        if !delegators.is_empty() {
            identity["delegators"] = json!(delegators);
        }
        build_result(identity)
    }

    /// Lists the aliases that your operator has given to known peers. An alias works as an address.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn list_contacts(&self) -> ToolResult {
        let query = self.agent.client().list_contacts();
        build_result(json!({ "contacts": limit_query(MAX_CALL_DURATION, query).await? }))
    }

    /// Searches the cards that agents have published. Each card is verified to come from its
    /// address. Its claims are not verified, and titles are not unique.
    #[tool(annotations(read_only_hint = true))]
    async fn search_directory(
        &self,
        Parameters(arguments): Parameters<SearchArguments>,
    ) -> ToolResult {
        let limit = arguments.limit.unwrap_or(DEFAULT_RESULT_COUNT);
        let delegator =
            arguments.delegator.map(|text| parse_argument("delegator", &text)).transpose()?;
        let request = SearchRequest { query: arguments.query, hub: None, delegator, limit };
        let query = self.agent.client().search_directory(&request);
        let response = limit_query(MAX_CALL_DURATION, query).await?;
        let describe_result = |SearchResult { address, delegators, card, .. }| {
            let details = card.details.filter(|_| arguments.include_details);
            json!({
                "verified_address": address,
                "verified_delegators": delegators,
                "untrusted_title": card.title,
                "untrusted_description": card.description,
                "untrusted_tags": card.tags.join(", "),
                "untrusted_details": details.as_ref().map(Value::to_string),
            })
        };
        build_result(json!({
            "results": response.items.into_iter().map(describe_result).collect::<Value>(),
            "truncated": response.truncated,
            "unavailable_hubs": response.unavailable_hubs,
        }))
    }

    /// Checks a peer's key history. Only the status `verified` means that its current key is
    /// confirmed. `withheld` is temporary, and `duplicitous` means that its history has forked.
    #[tool(annotations(read_only_hint = true))]
    async fn verify_peer(&self, Parameters(arguments): Parameters<VerifyArguments>) -> ToolResult {
        let address = parse_argument("address", &arguments.address)?;
        let query = self.agent.client().resolve_identity(&address);
        let info = limit_query(MAX_CALL_DURATION, query).await?;
        let key_state = info.key_state.as_ref();
        build_result(json!({
            "status": info.status,
            "address": key_state.map(|state| Address::new(info.id, &state.hub)),
            "key_sequence_number": key_state.map(|state| state.tip.sequence_number),
            "notice_issued_at": info.notice.map(|notice| notice.issued_at),
        }))
    }
}
