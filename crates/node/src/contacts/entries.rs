//! The stored entries of the node's access list.

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::{Digest, HubId};
use zoweave_runtime::{Store, Table};

use super::access::format_selector;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::identity::{Identity, raise_rotation_bound};
use crate::{Context, Event, table_ids};

/// By subject, the latest change of each.
pub(super) const ENTRIES: Table<String, AccessEntry> = Table::new(table_ids::ACCESS_ENTRIES);

/// Returns the stored entry with the subject of `change`.
pub(super) fn read_entry(store: &Store, change: &AccessChange) -> Option<AccessEntry> {
    store.get(&ENTRIES, &format_subject(change))
}

pub(super) fn has_entry(store: &Store, change: &AccessChange) -> bool {
    store.contains(&ENTRIES, &format_subject(change))
}

pub(super) fn list_entries(store: &Store) -> Vec<AccessEntry> {
    store.scan(&ENTRIES, .., usize::MAX).into_iter().map(|(_, entry)| entry).collect()
}

/// Stores and applies `entry`, and returns true, if it is later than the stored one.
pub(super) fn store_entry(context: &mut Context, identity: &Identity, entry: &AccessEntry) -> bool {
    let subject = format_subject(&entry.change);
    let stored = context.io.store.get(&ENTRIES, &subject);
    let is_later = stored.is_none_or(|stored| stored.revision < entry.revision);
    if is_later {
        context.io.store.put(&ENTRIES, &subject, entry);
        apply_change(context, identity, entry);
    }
    is_later
}

/// The store knows a revocation before the token's file is deleted, and after a restore of `secrets/` alone.
pub(crate) fn check_token(context: &Context, digest: Digest) -> Result<(), ApiError> {
    match has_entry(&context.io.store, &AccessChange::RevokedToken(digest)) {
        true => Err(ApiError::new(ErrorCode::Unauthorized, "the bearer token is revoked")),
        false => Ok(()),
    }
}

pub(super) fn build_revocation(list: Digest) -> AccessEntry {
    AccessEntry { revision: 0, change: AccessChange::RevokedList(list) }
}

pub(super) fn is_revocation(entry: &AccessEntry) -> bool {
    matches!(entry.change, AccessChange::RevokedList(_))
}

pub(super) fn get_joined_hub(entry: &AccessEntry) -> Option<HubId> {
    let AccessChange::JoinedHub(hub) = entry.change else { return None };
    Some(hub)
}

pub(super) fn format_subject(change: &AccessChange) -> String {
    match change {
        AccessChange::Rule { agent, sender, .. } => format_selector(&(agent.clone(), *sender)),
        AccessChange::RevokedToken(digest) => digest.to_string(),
        AccessChange::JoinedHub(hub) => format!("hub {hub}"),
        AccessChange::RevokedList(list) => format!("list {list}"),
        AccessChange::RevokedSecret(proof) => format!("secret {proof}"),
        AccessChange::RotationBound(owner_tag) => format!("bound {owner_tag}"),
        AccessChange::TokenInventory { created_at, .. } => format!("inventory {created_at}"),
        AccessChange::InventoryItem { created_at, fingerprint } => {
            format!("inventory {created_at} {fingerprint}")
        }
        AccessChange::KeyGeneration { generation, proof } => {
            format!("generation {generation} {proof}")
        }
    }
}

pub(super) fn describe_loss(entries: &[AccessEntry]) -> Option<String> {
    let changes = entries.iter().map(|entry| &entry.change);
    let rule_count =
        changes.clone().filter(|change| matches!(change, AccessChange::Rule { .. })).count();
    let token_count =
        changes.filter(|change| matches!(change, AccessChange::RevokedToken(_))).count();
    (rule_count + token_count > 0).then(||     format!(
        "a restore had undone {rule_count} changes of access rules and {token_count} revocations of tokens; \
         the hub has returned them, and they apply again"
    ))
}

fn apply_change(context: &mut Context, identity: &Identity, entry: &AccessEntry) {
    if let AccessChange::RotationBound(owner_tag) = entry.change {
        return raise_rotation_bound(&mut context.io.store, owner_tag, entry.revision);
    }
    let AccessChange::Rule { ref agent, sender, access } = entry.change else { return };
    if let Err(error) =
        context.access_rules.set_rule(&mut context.io.store, (agent.clone(), sender), access)
    {
        tracing::warn!(%error, "cannot apply an access rule");
    }
    context.emit(Event::AccessRuleChanged {
        agent: agent.as_ref().and_then(|name| identity.find_agent(name)),
        sender,
    });
}
