//! Aliases and access rules. An alias redirects the sends of every agent, so only a token for the
//! whole node may change one.

use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Path, Query};
use crate::api::response::{Json, JsonResult};
use crate::command::ContactsCommand;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(add_contact, list_contacts))
        .routes(routes!(remove_contact))
        .routes(routes!(set_access_rule, list_access_rules))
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
    responses((status = OK, body = AccessRule)))]
async fn set_access_rule(caller: Caller, Json(rule): Json<AccessRule>) -> JsonResult<AccessRule> {
    // An agent's rule outranks the node's, so its token could otherwise undo the operator's blocks.
    if rule.access != Some(Access::Block) {
        caller.require_node_scope()?;
    }
    let rule = AccessRule { agent: caller.restrict_filter(rule.agent)?, ..rule };
    caller.forward_command(ContactsCommand::SetAccessRule(rule)).await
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
