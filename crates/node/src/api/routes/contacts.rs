//! Aliases and access rules. An alias redirects the sends of every agent, so only a token for the
//! whole node may change one.

use axum::http::StatusCode;
use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Query};
use crate::api::response::{HttpError, Json, JsonResult};
use crate::command::ContactsCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(add_contact, list_contacts))
        .routes(routes!(remove_contact))
        .routes(routes!(set_access_rule, list_access_rules))
        .routes(routes!(confirm_access_state))
}

/// Pins an identifier to an alias.
#[utoipa::path(post, path = "/v1/contacts", request_body = AddContactRequest,
    responses((status = OK, body = Contact)))]
async fn add_contact(
    caller: Caller,
    Json(request): Json<AddContactRequest>,
) -> JsonResult<Contact> {
    caller.require_node_scope()?;
    caller.forward_command(ContactsCommand::Add(request)).await
}

/// Lists aliases.
#[utoipa::path(get, path = "/v1/contacts", params(ListQuery),
    responses((status = OK, body = Page<Contact>)))]
async fn list_contacts(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<Contact>> {
    caller.forward_command(ContactsCommand::List(caller.restrict_query(query)?)).await
}

/// Removes an alias, and returns it.
#[utoipa::path(delete, path = "/v1/contacts/{alias}", params(("alias" = Name, Path)),
    responses((status = OK, body = Contact)))]
async fn remove_contact(caller: Caller, Path(alias): Path<Name>) -> JsonResult<Contact> {
    caller.require_node_scope()?;
    caller.forward_command(ContactsCommand::Remove { alias }).await
}

/// Sets or removes an entry of an allow or block list.
#[utoipa::path(post, path = "/v1/access-rules", request_body = AccessRule,
    responses((status = OK, description = "The node's hubs store the rule.", body = AccessRule),
        (status = ACCEPTED, description = "The rule applies, but only the node is known to store it.", body = AccessRule)))]
async fn set_access_rule(
    caller: Caller,
    Json(rule): Json<AccessRule>,
) -> Result<(StatusCode, Json<AccessRule>), HttpError> {
    // An agent's rule outranks the node's, so its token could otherwise undo the operator's blocks.
    if rule.access != Some(Access::Block) {
        caller.require_node_scope()?;
    }
    let rule = AccessRule { agent: caller.restrict_filter(rule.agent)?, ..rule };
    let rule = caller.forward_command(ContactsCommand::SetAccessRule(rule)).await?;
    let state = caller.run_command(ContactsCommand::ConfirmAccessState).await;
    let is_confirmed = state == Ok(AccessState { is_confirmed: true });
    Ok((if is_confirmed { StatusCode::OK } else { StatusCode::ACCEPTED }, rule))
}

/// Waits up to 3 s for the node's hubs to store all changes of access rules and tokens so far.
#[utoipa::path(get, path = "/v1/access-state", responses((status = OK, body = AccessState)))]
async fn confirm_access_state(caller: Caller) -> JsonResult<AccessState> {
    caller.forward_command(ContactsCommand::ConfirmAccessState).await
}

/// Lists the entries of the allow and block lists.
#[utoipa::path(get, path = "/v1/access-rules", params(ListQuery),
    responses((status = OK, body = Page<AccessRule>)))]
async fn list_access_rules(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> JsonResult<Page<AccessRule>> {
    caller.forward_command(ContactsCommand::ListAccessRules(caller.restrict_query(query)?)).await
}
