//! Publishing and searching cards.

use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Query};
use crate::api::response::{Json, JsonResult};
use crate::command::DirectoryCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(search_directory)).routes(routes!(publish_card, withdraw_card))
}

/// Searches the directories of all hubs, and returns only cards that verify.
#[utoipa::path(get, path = "/v1/directory", params(SearchRequest),
    responses((status = OK, body = SearchResponse)))]
async fn search_directory(
    caller: Caller,
    Query(request): Query<SearchRequest>,
) -> JsonResult<SearchResponse> {
    caller.forward_command(DirectoryCommand::Search(request)).await
}

/// Publishes or replaces an agent's card. Agents are unlisted until then.
#[utoipa::path(put, path = "/v1/directory/{name}", params(("name" = Name, Path)),
    request_body = CardRequest, responses((status = OK, body = Listing)))]
async fn publish_card(
    caller: Caller,
    Path(agent): Path<Name>,
    Json(card): Json<CardRequest>,
) -> JsonResult<Listing> {
    caller.require_agent(&agent)?;
    caller.forward_command(DirectoryCommand::SetCard { agent, card: Some(card) }).await
}

/// Withdraws an agent's card.
#[utoipa::path(delete, path = "/v1/directory/{name}", params(("name" = Name, Path)),
    responses((status = OK, body = Listing)))]
async fn withdraw_card(caller: Caller, Path(agent): Path<Name>) -> JsonResult<Listing> {
    caller.require_agent(&agent)?;
    caller.forward_command(DirectoryCommand::SetCard { agent, card: None }).await
}
