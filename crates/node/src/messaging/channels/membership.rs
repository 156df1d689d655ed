//! Who may post to and read a channel. Only the owner's node has these rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zoweave_client::types::{
    Address, ApiError, ChannelHistory, ChannelMembership, CreateChannelRequest, MembershipChange,
};
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::{AgentId, HubId};
use zoweave_runtime::{Store, Table};

use super::build_address;
use crate::contacts::{is_allowed, resolve_address};
use crate::messaging::services::Services;
use crate::pins::ChainError;
use crate::table_ids;

/// Members, delegators and exclusions together. A rule takes about 100 bytes of memory.
const MAX_RULE_COUNT: usize = 30_000;

/// By log number, agent, and whether the rule is for the agent's delegates.
const RULES: Table<(u64, AgentId, bool), Rule> = Table::new(table_ids::CHANNEL_RULES);

type RuleKey = (AgentId, bool);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Rule {
    hub: Option<HubId>,
    /// The index after which the rule allows reading. `None` excludes the agent and its delegates.
    after_index: Option<u64>,
}

/// The rules to set or to delete, with resolved addresses.
pub struct RuleChanges(Vec<(RuleKey, Option<HubId>, Effect)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Allow,
    Exclude,
    Delete,
}

pub struct Membership {
    log_number: u64,
    rules: BTreeMap<RuleKey, Rule>,
}

pub enum Admission {
    /// The agent may post, and may read the entries after this index.
    Member {
        after_index: u64,
    },
    Refused,
    /// Its delegators are being looked up.
    Pending,
}

impl RuleChanges {
    pub fn from_request(
        services: &Services,
        request: &CreateChannelRequest,
    ) -> Result<Self, ApiError> {
        let lists = [
            (&request.members, false, Effect::Allow),
            (&request.delegators, true, Effect::Allow),
            (&request.excluded, false, Effect::Exclude),
        ];
        Self::resolve_lists(services, &lists)
    }

    pub fn from_change(services: &Services, change: &MembershipChange) -> Result<Self, ApiError> {
        let lists = [
            (&change.add, false, Effect::Allow),
            (&change.add_delegators, true, Effect::Allow),
            (&change.remove, false, Effect::Exclude),
            (&change.remove_delegators, true, Effect::Delete),
        ];
        Self::resolve_lists(services, &lists)
    }

    /// Iterates over the members that the changes add.
    pub fn iter_members(&self) -> impl Iterator<Item = (AgentId, Option<HubId>)> {
        let is_member = |&&((_, is_delegator), _, effect): &&(RuleKey, _, Effect)| {
            !is_delegator && effect == Effect::Allow
        };
        self.0.iter().filter(is_member).map(|&((agent, _), hub, _)| (agent, hub))
    }

    fn resolve_lists(
        services: &Services,
        lists: &[(&Vec<Address>, bool, Effect)],
    ) -> Result<Self, ApiError> {
        let mut changes = Vec::new();
        for &(addresses, is_delegator, effect) in lists {
            for address in addresses {
                let (agent, hub) = resolve_address(services.context, services.identity, address)?;
                changes.push(((agent, is_delegator), hub, effect));
            }
        }
        Ok(Self(changes))
    }
}

impl Membership {
    pub fn load(store: &Store, log_number: u64) -> Self {
        let rows = store.scan_prefix(&RULES, &log_number, usize::MAX).into_iter();
        let rules = rows.map(|((_, agent, is_delegator), rule)| ((agent, is_delegator), rule));
        Self { log_number, rules: rules.collect() }
    }

    pub fn check_capacity(&self, changes: &RuleChanges) -> Result<(), ApiError> {
        let new_rules = changes.0.iter().filter(|(key, ..)| !self.rules.contains_key(key));
        let rule_count = self.rules.len() + new_rules.count();
        if rule_count > MAX_RULE_COUNT {
            return Err(ApiError::invalid_request(format!(
                "the channel would have {rule_count} members, delegators and exclusions, and the limit is {MAX_RULE_COUNT}"
            )));
        }
        Ok(())
    }

    /// A new rule allows reading after `last_index`. An existing one keeps its index.
    pub fn apply_changes(&mut self, store: &mut Store, changes: &RuleChanges, last_index: u64) {
        for &(key, hub, effect) in &changes.0 {
            let earlier_index = self.rules.get(&key).and_then(|rule| rule.after_index);
            let after_index =
                (effect == Effect::Allow).then(|| earlier_index.unwrap_or(last_index));
            self.set_rule(
                store,
                key,
                (effect != Effect::Delete).then_some(Rule { hub, after_index }),
            );
        }
    }

    /// Deletes the rules that `changes` does not name, or else all.
    pub fn retain_rules(&mut self, store: &mut Store, changes: Option<&RuleChanges>) {
        let mut deleted_rules = self.rules.clone();
        for (key, ..) in changes.iter().flat_map(|changes| &changes.0) {
            deleted_rules.remove(key);
        }
        deleted_rules.into_keys().for_each(|key| self.set_rule(store, key, None));
    }

    pub fn check_admission(
        &self,
        services: &mut Services,
        owner: AgentId,
        (agent, chain): (AgentId, Option<&DelegationChain>),
    ) -> Admission {
        let Some(owner_name) = services.get_agent_name(owner) else { return Admission::Refused };
        let delegators = chain.map(DelegationChain::list_delegators).unwrap_or_default();
        let is_excluded = |&id: &AgentId| {
            self.rules.get(&(id, false)).is_some_and(|rule| rule.after_index.is_none())
        };
        if delegators.iter().chain([&agent]).any(is_excluded)
            || !is_allowed(services.context, &owner_name, agent, &delegators)
        {
            return Admission::Refused;
        }
        let get_index = |key| self.rules.get(&key).and_then(|rule: &Rule| rule.after_index);
        let own_index = get_index((agent, false));
        if let Some(after_index) = own_index
            && is_allowed(services.context, &owner_name, agent, &[])
        {
            return Admission::Member { after_index };
        }
        let indexes = delegators.iter().filter_map(|&delegator| get_index((delegator, true)));
        let Some((after_index, chain)) = indexes.chain(own_index).min().zip(chain) else {
            return Admission::Refused;
        };
        match services.pins.check_chain(services.context, agent, chain) {
            Ok(()) => Admission::Member { after_index },
            Err(ChainError::Invalid(_)) => Admission::Refused,
            Err(ChainError::Pending | ChainError::Stalled) => Admission::Pending,
        }
    }

    pub fn describe_rules(
        &self,
        services: &Services,
        history: ChannelHistory,
    ) -> ChannelMembership {
        let (mut members, mut delegators, mut excluded) = (Vec::new(), Vec::new(), Vec::new());
        for (&(agent, is_delegator), rule) in &self.rules {
            let list = match (is_delegator, rule.after_index) {
                (true, _) => &mut delegators,
                (false, Some(_)) => &mut members,
                (false, None) => &mut excluded,
            };
            list.push(build_address(services, agent, rule.hub));
        }
        ChannelMembership { members, delegators, excluded, history }
    }

    fn set_rule(&mut self, store: &mut Store, key: RuleKey, rule: Option<Rule>) {
        let row_key = (self.log_number, key.0, key.1);
        match rule {
            Some(rule) => {
                store.put(&RULES, &row_key, &rule);
                self.rules.insert(key, rule);
            }
            None => {
                store.delete(&RULES, &row_key);
                self.rules.remove(&key);
            }
        }
    }
}
