//! The hubs' later rules, until it is known whether their list is revoked.
//!
//! A thief may have written a revoked list. Until that is ruled out, only the list's blocks apply: they
//! withhold messages, and are not stored.

use std::collections::BTreeMap;

use zoweave_client::types::Access;
use zoweave_protocol::{AgentId, Name};
use zoweave_runtime::Store;

use super::entries::{format_subject, read_entry};
use crate::access_journal::{AccessChange, AccessEntry};
use crate::identity::Identity;
use crate::{Context, Event};

#[derive(Default)]
pub(super) struct PendingRules {
    /// By subject and revision. Bounds on lost rotations count as rules.
    rules: BTreeMap<(String, u64), AccessEntry>,
    /// Whether `rules` has blocks that do not apply yet.
    has_new_rules: bool,
}

impl PendingRules {
    pub fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }

    /// Removes all rules from `entries`, and keeps those that are later than the stored ones.
    pub fn extract_rules(&mut self, store: &Store, entries: &mut Vec<AccessEntry>) {
        let is_rule = |entry: &mut AccessEntry| {
            matches!(entry.change, AccessChange::Rule { .. } | AccessChange::RotationBound(_))
        };
        for mut entry in entries.extract_if(.., is_rule) {
            let (stored, is_block) =
                (read_entry(store, &entry.change), get_blocked_selector(&entry).is_some());
            // The migration gives all rules of store format 1 revision 0. Of two such rules, the block wins.
            if entry.revision == 0
                && is_block
                && stored.as_ref().is_some_and(|stored| *stored != entry)
            {
                entry.revision = 1;
            }
            let key = (format_subject(&entry.change), entry.revision);
            if stored.is_none_or(|stored| stored.revision < entry.revision)
                && (is_block || !self.rules.contains_key(&key))
            {
                self.rules.insert(key, entry);
                self.has_new_rules = true;
            }
        }
    }

    pub fn apply_blocks(&mut self, context: &mut Context, identity: &Identity) {
        if !std::mem::take(&mut self.has_new_rules) {
            return;
        }
        for entry in self.rules.values() {
            if let Some((agent, sender)) = get_blocked_selector(entry)
                && read_entry(&context.io.store, &entry.change)
                    .is_none_or(|stored| stored.revision < entry.revision)
            {
                context.access_rules.add_provisional_block((agent.cloned(), sender));
                let agent = agent.and_then(|name| identity.find_agent(name));
                context.emit(Event::AccessRuleChanged { agent, sender });
            }
        }
    }

    /// Returns each subject's latest rule first, so that no earlier one applies.
    pub fn take_rules(&mut self) -> Vec<AccessEntry> {
        std::mem::take(&mut self.rules).into_values().rev().collect()
    }
}

fn get_blocked_selector(entry: &AccessEntry) -> Option<(Option<&Name>, Option<AgentId>)> {
    match &entry.change {
        AccessChange::Rule { agent, sender, access: Some(Access::Block) } => {
            Some((agent.as_ref(), *sender))
        }
        _ => None,
    }
}
