//! Aliases for peers' identifiers, and the allow and block lists.

mod access;
mod access_keys;
mod access_list;
mod admission;
mod agent_list;
mod confirmations;
mod entries;
mod group_reads;
mod journal_exchanges;
mod list_keys;
mod logged_lists;
mod member_reads;
pub(crate) mod migrations;
mod pending_rules;
mod start_up;
mod unverified_sends;

use std::ops::Bound;

use zoweave_client::types::{
    AccessRule, AddContactRequest, Address, ApiError, Contact, ErrorCode, ListQuery, Page,
};
use zoweave_protocol::{AgentId, HubId, Name};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{RequestId, Store, Table};

pub(crate) use self::access::AccessRules;
pub(crate) use self::access_list::AccessList;
pub(crate) use self::admission::{
    HeldCommands, admit_command, build_unverified_token_error, explain_access_wait,
    is_call_restricted,
};
pub(crate) use self::agent_list::record_recovered_keys;
pub(crate) use self::entries::check_token;
pub(crate) use self::start_up::is_restored;
pub(crate) use self::unverified_sends::record_unverified_send;
use crate::command::ContactsCommand;
use crate::identity::Identity;
use crate::{Context, Event, Reply, pins, table_ids};

/// An identifier, and the hub to ask first.
type Destination = (AgentId, Option<HubId>);

const ALIASES: Table<Name, Destination> = Table::new(table_ids::ALIASES);
/// The aliases that no restore has returned, and whether the node has had all its agents since
/// each was added.
const RECENT_ALIASES: Table<Name, bool> = Table::new(table_ids::RECENT_ALIASES);
const RESTORE_MARK: RestoreMark = RestoreMark::new("aliases");

/// Returns the identifier that `address` names, and its routing hint.
pub fn resolve_address(
    context: &Context,
    identity: &Identity,
    address: &Address,
) -> Result<Destination, ApiError> {
    let get_own_hub = |id| identity.get_agent(id).map(|agent| agent.hub());
    match address {
        Address::Identifier { id, hub: None } => Ok((*id, get_own_hub(*id))),
        Address::Identifier { id, hub: Some(name) } => {
            match context.federation.resolve_hub_name(name) {
                Some(hub) => Ok((*id, Some(hub))),
                // An address outlives the hub that its agent moved away from. The log names the new one.
                None if get_own_hub(*id).is_some() || pins::is_pinned(&context.io.store, *id) => {
                    Ok((*id, get_own_hub(*id)))
                }
                None => Err(ApiError::invalid_request(format!(
                    "the federation has no hub named {name:?}; if the agent moved, use its new address"
                ))),
            }
        }
        Address::Name(name) => {
            let destination = context.io.store.get(&ALIASES, name);
            destination.or_else(|| identity.find_agent(name).map(|id| (id, get_own_hub(id)))).ok_or_else(|| {
                if !identity.has_all_agents() && let Err(error) = identity.require_agent(name) {
                    return error;
                }
                let message = format!("{name:?} is neither an alias nor an agent of this node; use IDENTIFIER@hub or add a contact");
                ApiError::new(ErrorCode::NotFound, message)
            })
        }
    }
}

/// Must run at each start. A rollback in place sets no mark, so the row of an alias that was checked
/// against all agents is deleted in any case.
pub(crate) fn prune_recent_aliases(store: &mut Store) {
    let is_restored = RESTORE_MARK.is_set(store);
    for (alias, is_checked) in store.scan(&RECENT_ALIASES, .., usize::MAX) {
        if is_restored || is_checked {
            store.delete(&RECENT_ALIASES, &alias);
        }
    }
    RESTORE_MARK.clear(store);
}

/// Records that the hubs have listed all agents of the node.
pub(crate) fn mark_aliases_checked(store: &mut Store) {
    for (alias, is_checked) in store.scan(&RECENT_ALIASES, .., usize::MAX) {
        if !is_checked {
            store.put(&RECENT_ALIASES, &alias, &true);
        }
    }
}

/// The node has regained the agent `name`, whose creation shows that such an alias had been removed.
pub(crate) fn remove_restored_alias(context: &mut Context, name: Name) {
    if !context.io.store.contains(&RECENT_ALIASES, &name)
        && let Ok(Contact { alias, id, .. }) = remove_contact(context, name)
    {
        tracing::warn!(%alias, %id, "removed a restored alias, since a later agent has its name");
    }
}

/// Returns whether the allow and block lists admit messages from `sender` to `recipient`, if the
/// sender acts for `delegators`.
pub fn is_allowed(
    context: &Context,
    recipient: &Name,
    sender: AgentId,
    delegators: &[AgentId],
) -> bool {
    context.access_rules.is_allowed(recipient, sender, delegators)
}

pub(crate) fn handle_command(
    context: &mut Context,
    identity: &Identity,
    list: &mut AccessList,
    request: RequestId,
    command: ContactsCommand,
) {
    let reply: Reply = match command {
        ContactsCommand::Add(request) => add_contact(context, identity, request).into(),
        ContactsCommand::Remove { alias } => remove_contact(context, alias).into(),
        ContactsCommand::List(query) => list_contacts(context, &query).into(),
        ContactsCommand::SetAccessRule(rule) => {
            let result = set_access_rule(context, identity, rule);
            result.iter().for_each(|rule| list.record_rule(context, identity, rule.clone()));
            return list.reply_after_exchange(request, result.into());
        }
        ContactsCommand::ConfirmAccessState => return list.confirm_after_exchange(request),
        ContactsCommand::ListAccessRules(query) => {
            return list
                .reply_after_exchange(request, context.access_rules.list_rules(&query).into());
        }
    };
    context.io.reply(request, reply);
}

fn add_contact(
    context: &mut Context,
    identity: &Identity,
    request: AddContactRequest,
) -> Result<Contact, ApiError> {
    let AddContactRequest { alias, address, replace } = request;
    let destination = resolve_address(context, identity, &address)?;
    if let Ok((current_id, _)) = resolve_address(context, identity, &Address::Name(alias.clone()))
        && current_id != destination.0
        && !replace
    {
        let message = format!("{alias:?} already names {current_id}; set replace to change it");
        return Err(ApiError::new(ErrorCode::AlreadyExists, message));
    }
    context.io.store.put(&ALIASES, &alias, &destination);
    context.io.store.put(&RECENT_ALIASES, &alias, &identity.has_all_agents());
    Ok(describe_contact(context, alias, destination))
}

fn remove_contact(context: &mut Context, alias: Name) -> Result<Contact, ApiError> {
    let Some(destination) = context.io.store.get(&ALIASES, &alias) else {
        return Err(ApiError::new(
            ErrorCode::NotFound,
            format!("this node has no alias {alias:?}"),
        ));
    };
    context.io.store.delete(&ALIASES, &alias);
    context.io.store.delete(&RECENT_ALIASES, &alias);
    Ok(describe_contact(context, alias, destination))
}

fn list_contacts(context: &Context, query: &ListQuery) -> Result<Page<Contact>, ApiError> {
    let start = query.parse_after()?.map_or(Bound::Unbounded, Bound::Excluded);
    let rows = context.io.store.scan(&ALIASES, (start, Bound::<Name>::Unbounded), query.limit);
    let contacts =
        rows.into_iter().map(|(alias, destination)| describe_contact(context, alias, destination));
    Ok(query.collect_page(contacts, |contact| contact.alias.to_string()))
}

fn describe_contact(context: &Context, alias: Name, (id, hub): Destination) -> Contact {
    let hub = hub.and_then(|hub| context.federation.get_hub(hub)).map(|hub| hub.name.clone());
    Contact { alias, id, address: Address::Identifier { id, hub } }
}

fn set_access_rule(
    context: &mut Context,
    identity: &Identity,
    rule: AccessRule,
) -> Result<AccessRule, ApiError> {
    let agent = rule.agent.as_ref().map(|name| identity.require_agent(name)).transpose()?;
    let sender =
        rule.sender.map(|address| resolve_address(context, identity, &address)).transpose()?;
    let (agent, sender) = (agent.map(|agent| agent.id()), sender.map(|(id, _)| id));
    context.emit(Event::AccessRuleChanged { agent, sender });
    context.access_rules.set_rule(&mut context.io.store, (rule.agent, sender), rule.access)
}
