//! The allow and block lists. The inbox consults them for each message, so all rules are in memory.

use std::collections::BTreeMap;
use std::ops::Bound;

use zoweave_client::types::{Access, AccessRule, Address, ApiError, ErrorCode, ListQuery, Page};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Digest, HubId, Name};
use zoweave_runtime::{Store, Table};

use crate::table_ids;

/// About 10 MiB of memory.
const MAX_RULE_COUNT: usize = 100_000;
const WILDCARD: &str = "*";

/// A recipient and a sender. `None` matches any.
pub(super) type Selector = (Option<Name>, Option<AgentId>);

pub(super) const ACCESS_RULES: Table<String, (Selector, Access)> =
    Table::new(table_ids::ACCESS_RULES);

pub(crate) struct AccessRules {
    rules: BTreeMap<Selector, Access>,
    /// For each provisional block in `rules`, the stored rule with its selector.
    shadowed_rules: BTreeMap<Selector, Option<Access>>,
    /// By sub-agent, its parent, whose rules it inherits. A token could otherwise evade its agent's rules.
    pub parents: HashMap<Name, Name>,
    /// Whether any rule of this process has been [`Access::AllowDelegates`].
    may_allow_delegates: bool,
    /// Withholds all messages while the node reads the list of a new key, which may have lost blocks.
    pub(super) is_awaiting_list: bool,
    /// The digest of the running command's token, while a hub may still report it as revoked.
    pub unverified_token: Option<Digest>,
    /// Whether the running command must neither update a task nor read an event.
    pub is_call_restricted: bool,
    /// A hub that may have later revocations, and whose invitation a restore has erased.
    pub awaited_hub: Option<HubId>,
}

impl AccessRules {
    pub(crate) fn load(store: &Store) -> Self {
        let rows = store.scan(&ACCESS_RULES, .., usize::MAX);
        Self {
            may_allow_delegates: rows
                .iter()
                .any(|(_, (_, access))| *access == Access::AllowDelegates),
            rules: rows.into_iter().map(|(_, rule)| rule).collect(),
            shadowed_rules: BTreeMap::new(),
            parents: HashMap::default(),
            is_awaiting_list: false,
            unverified_token: None,
            is_call_restricted: false,
            awaited_hub: None,
        }
    }

    /// Blocks `selector` in memory only, until [`Self::discard_provisional_blocks`].
    pub(super) fn add_provisional_block(&mut self, selector: Selector) {
        let stored = self.rules.insert(selector.clone(), Access::Block);
        self.shadowed_rules.entry(selector).or_insert(stored);
    }

    pub(super) fn has_provisional_blocks(&self) -> bool {
        !self.shadowed_rules.is_empty()
    }

    pub(super) fn discard_provisional_blocks(&mut self) {
        for (selector, stored) in std::mem::take(&mut self.shadowed_rules) {
            match stored {
                Some(access) => self.rules.insert(selector, access),
                None => self.rules.remove(&selector),
            };
        }
    }

    pub(crate) fn may_allow_delegates(&self) -> bool {
        self.may_allow_delegates
    }

    /// Ignores provisional blocks, since a thief may have written them.
    pub(super) fn is_allowed(
        &self,
        recipient: &Name,
        sender: AgentId,
        delegators: &[AgentId],
    ) -> bool {
        if self.rules.is_empty() && self.shadowed_rules.is_empty() {
            return true;
        }
        let get_stored = |selector: &Selector| match self.shadowed_rules.get(selector) {
            Some(stored) => *stored,
            None => self.rules.get(selector).copied(),
        };
        !is_blocked(self.iter_lineage(recipient), sender, delegators, get_stored)
    }

    /// Whether a hub's list may block `sender`, whose messages must then neither be offered nor fail.
    pub(crate) fn is_withheld(
        &self,
        recipient: &Name,
        sender: AgentId,
        delegators: &[AgentId],
    ) -> bool {
        let get_rule = |selector: &Selector| self.rules.get(selector).copied();
        self.is_awaiting_list
            || (self.has_provisional_blocks()
                && is_blocked(self.iter_lineage(recipient), sender, delegators, get_rule))
    }

    /// Yields `agent`, and then its ancestors.
    fn iter_lineage<'a>(&'a self, agent: &'a Name) -> impl Iterator<Item = &'a Name> + Clone {
        std::iter::successors(Some(agent), |&agent| self.parents.get(agent))
    }

    /// Sets the rule for `selector`, or removes it if `access` is `None`.
    pub(super) fn set_rule(
        &mut self,
        store: &mut Store,
        selector: Selector,
        access: Option<Access>,
    ) -> Result<AccessRule, ApiError> {
        let key = format_selector(&selector);
        if let Some(access) = access {
            if self.rules.len() >= MAX_RULE_COUNT && !self.rules.contains_key(&selector) {
                let message = format!("the node already has {MAX_RULE_COUNT} access rules");
                return Err(ApiError::new(ErrorCode::TooLarge, message));
            }
            store.put(&ACCESS_RULES, &key, &(selector.clone(), access));
            self.rules.insert(selector.clone(), access);
            self.may_allow_delegates |= access == Access::AllowDelegates;
        } else {
            store.delete(&ACCESS_RULES, &key);
            self.rules.remove(&selector);
        }
        self.shadowed_rules.remove(&selector);
        Ok(describe_rule(selector, access))
    }

    pub(super) fn list_rules(&self, query: &ListQuery) -> Result<Page<AccessRule>, ApiError> {
        let start = match query.after.as_deref().map(parse_selector) {
            None => Bound::Included((query.agent.clone(), None)),
            Some(selector) => Bound::Excluded(selector.ok_or_else(ApiError::invalid_after)?),
        };
        let rules = self.rules.range((start, Bound::Unbounded));
        let rules =
            rules.take_while(|((agent, _), _)| query.agent.is_none() || *agent == query.agent);
        let Page { items, next } =
            query.collect_page(rules, |(selector, _)| format_selector(selector));
        let items = items
            .into_iter()
            .map(|(selector, access)| describe_rule(selector.clone(), Some(*access)));
        Ok(Page { items: items.collect(), next })
    }
}

/// A rule that names the sender or a delegator precedes the defaults, and among those a block wins.
fn is_blocked<'a>(
    recipients: impl Iterator<Item = &'a Name> + Clone,
    sender: AgentId,
    delegators: &[AgentId],
    get_rule: impl Fn(&Selector) -> Option<Access>,
) -> bool {
    let find_rule = |party| {
        let mut agents = recipients.clone().cloned().map(Some).chain([None]);
        agents.find_map(|agent| get_rule(&(agent, party)))
    };
    let mut access = find_rule(Some(sender));
    for &delegator in delegators {
        match find_rule(Some(delegator)) {
            Some(Access::Block) => return true,
            Some(Access::AllowDelegates) => access = access.or(Some(Access::Allow)),
            Some(Access::Allow) | None => {}
        }
    }
    access.or_else(|| find_rule(None)) == Some(Access::Block)
}

fn describe_rule((agent, sender): Selector, access: Option<Access>) -> AccessRule {
    AccessRule { agent, sender: sender.map(|id| Address::Identifier { id, hub: None }), access }
}

pub(super) fn format_selector((agent, sender): &Selector) -> String {
    let sender = sender.map(|id| id.to_string());
    format!("{}/{}", agent.as_deref().unwrap_or(WILDCARD), sender.as_deref().unwrap_or(WILDCARD))
}

fn parse_selector(text: &str) -> Option<Selector> {
    let (agent, sender) = text.split_once('/')?;
    let selector = (agent.parse().ok(), sender.parse().ok());
    (format_selector(&selector) == text).then_some(selector)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: AgentId = AgentId([1; 32]);

    /// Returns the selectors that match a message from `SENDER` to `recipient`, weakest first.
    fn list_selectors(recipient: &Name) -> [Selector; 4] {
        let recipient = Some(recipient.clone());
        [(None, None), (recipient.clone(), None), (None, Some(SENDER)), (recipient, Some(SENDER))]
    }

    #[test]
    fn more_specific_rule_wins_and_survives_a_restart() {
        let (mut store, recipient) = (Store::in_memory(), "bob".parse().unwrap());
        assert!(AccessRules::load(&store).is_allowed(&recipient, SENDER, &[]));
        for (selector, access) in list_selectors(&recipient)
            .into_iter()
            .zip([Access::Block, Access::Allow].into_iter().cycle())
        {
            AccessRules::load(&store).set_rule(&mut store, selector, Some(access)).unwrap();
            let rules = AccessRules::load(&store);
            assert_eq!(rules.is_allowed(&recipient, SENDER, &[]), access == Access::Allow);
            assert!(!rules.is_allowed(&"carol".parse().unwrap(), AgentId([2; 32]), &[]));
        }
    }

    #[test]
    fn block_of_the_sender_or_of_any_delegator_wins() {
        use Access::{Allow, AllowDelegates, Block};
        let parties = [Some(SENDER), Some(AgentId([2; 32])), Some(AgentId([3; 32])), None];
        // The rules for the sender, its delegator, the root and any sender.
        for (rules, expected) in [
            ([None, None, Some(AllowDelegates), Some(Block)], false),
            ([None, Some(Allow), Some(Allow), Some(Block)], true),
            ([None, None, Some(Block), None], true),
            ([Some(Allow), Some(AllowDelegates), Some(Block), None], true),
            ([None, Some(Block), Some(AllowDelegates), None], true),
            ([Some(Block), None, Some(AllowDelegates), None], true),
            ([Some(AllowDelegates), None, None, Some(Block)], false),
        ] {
            let get_rule =
                |(_, party): &Selector| rules[parties.iter().position(|other| other == party)?];
            let delegators = [1, 2].map(|index| parties[index].unwrap());
            let actual =
                is_blocked([&"bob".parse().unwrap()].into_iter(), SENDER, &delegators, get_rule);
            assert_eq!(actual, expected, "{rules:?}");
        }
    }

    #[test]
    fn pages_cover_each_selected_rule_once() {
        let (mut store, recipient) = (Store::in_memory(), "bob".parse().unwrap());
        let mut rules = AccessRules::load(&store);
        for selector in
            list_selectors(&recipient).into_iter().chain(list_selectors(&"carol".parse().unwrap()))
        {
            rules.set_rule(&mut store, selector, Some(Access::Block)).unwrap();
        }
        for (agent, expected_count) in [(None, 6), (Some(recipient), 2)] {
            let read_page = |after| {
                rules
                    .list_rules(&ListQuery {
                        agent: agent.clone(),
                        after,
                        limit: 1,
                        ..ListQuery::default()
                    })
                    .unwrap()
            };
            let pages = std::iter::successors(Some(read_page(None)), |page| {
                page.next.clone().map(Some).map(read_page)
            });
            assert_eq!(pages.flat_map(|page| page.items).count(), expected_count);
        }
    }
}
