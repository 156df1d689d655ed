//! Checks that a confirmed access rule survives restores that also erase it from the node's journal.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_client::types::{Access, AccessRule, AccessState, Address, ListQuery, Page};
use zoweave_node::Reply;
use zoweave_node::access_journal::{AccessChange, MemoryJournal};
use zoweave_node::command::ContactsCommand;
use zoweave_protocol::AgentId;
use zoweave_runtime::RequestId;

use super::Driver;
use crate::checker::Exemption;
use crate::{Backup, Host};

/// One in this many seeds changes such rules.
const SEED_INTERVAL: u64 = 4;
const MAX_GROUP_SIZE: usize = 6;

/// Blocks senders that do not exist, so it affects no message.
pub(super) struct RuleChanges {
    /// Apart from the driver's own, so that a seed keeps its sequence of actions.
    rng: ChaCha8Rng,
    changes: Vec<RuleChange>,
    /// The nodes that were told to change the key of their list.
    pub rekeyed_nodes: Vec<usize>,
}

struct RuleChange {
    node: usize,
    rule: AccessRule,
    history_length: usize,
    /// These hubs had left the federation before the change, so none of them stored it.
    removed_hubs: Vec<usize>,
    /// The request for its confirmation, until the run's end.
    request: Option<RequestId>,
}

impl RuleChanges {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(2);
        Self { rng, changes: Vec::new(), rekeyed_nodes: Vec::new() }
    }
}

impl Driver {
    /// Adds a rule before every second action, on average.
    pub(super) fn change_access_rule(&mut self) {
        if self.profile.options.seed % SEED_INTERVAL != 1 || self.rule_changes.rng.random() {
            return;
        }
        let rng = &mut self.rule_changes.rng;
        let node = self.profile.agent_nodes[rng.random_range(..self.profile.agent_nodes.len())];
        let sender = Some(Address::Identifier { id: AgentId(rng.random()), hub: None });
        let rule = AccessRule { agent: None, sender, access: Some(Access::Block) };
        let history_length = self.simulation.history().records().len();
        self.simulation.submit_command(node, ContactsCommand::SetAccessRule(rule.clone()));
        let request = self.simulation.submit_command(node, ContactsCommand::ConfirmAccessState);
        let members = self.list_member_hubs();
        let removed_hubs =
            (0..self.simulation.hub_count()).filter(|hub| !members.contains(hub)).collect();
        let change =
            RuleChange { node, rule, history_length, removed_hubs, request: Some(request) };
        self.rule_changes.changes.push(change);
    }

    /// Makes the restore of `host` one of its whole directory, as far as these rules are concerned.
    /// Returns the backup to restore.
    pub(super) fn erase_journaled_rules(&mut self, host: Host, backup: &Backup) -> Backup {
        let Host::Node(node) = host else { return backup.clone() };
        if self.rule_changes.changes.is_empty() || self.has_replicas() {
            return backup.clone();
        }
        let config = self.simulation.node_config_mut(node);
        let mut entries = config.access_journal.exchange_entries(&[]).expect("it is in memory");
        // Other checks rely on these two.
        entries.retain(|entry| {
            matches!(
                entry.change,
                AccessChange::Rule { agent: Some(_), .. } | AccessChange::RotationBound(_)
            )
        });
        let journal = MemoryJournal::default();
        journal.replace_entries(entries);
        config.access_journal = Arc::new(journal);
        if self.has_restore_marks() { backup.with_restore_mark() } else { backup.clone() }
    }

    /// In the other runs, each restore is a rollback in place.
    fn has_restore_marks(&self) -> bool {
        self.profile.options.seed % (2 * SEED_INTERVAL) == 1
    }

    pub(super) fn check_confirmed_rules(&mut self) -> Result<(), String> {
        while let Some(mut change) = self.rule_changes.changes.pop() {
            let reply =
                change.request.take().map(|request| self.simulation.wait_for_reply(request));
            let is_confirmed = reply.is_none_or(|reply| {
                matches!(reply, Some(Reply::AccessState(AccessState { is_confirmed: true })))
            });
            if !is_confirmed || self.has_rule(&change) {
                continue;
            }
            // Otherwise the node's own store must have the rule, whatever its hubs have lost.
            let is_node_restored =
                self.simulation.build_model().get_host(Host::Node(change.node)).restore_index
                    > change.history_length;
            if is_node_restored && self.may_have_lost_majority(&change) {
                self.count_exemption(Exemption::RuleLostByMajority);
                continue;
            }
            if is_node_restored
                && !self.has_restore_marks()
                && self.rule_changes.rekeyed_nodes.contains(&change.node)
            {
                self.count_exemption(Exemption::RuleLostByUnnoticedRollback);
                continue;
            }
            let detail = format!("node {} lacks the confirmed rule {:?}", change.node, change.rule);
            self.rule_changes.changes.push(change);
            return Err(detail);
        }
        Ok(())
    }

    fn has_rule(&mut self, change: &RuleChange) -> bool {
        let command = ContactsCommand::ListAccessRules(ListQuery::default());
        let rules: Page<AccessRule> = self.simulation.call_node(change.node, command);
        rules.items.contains(&change.rule)
    }

    /// Whether as many hubs as a group's majority were removed or restored after `change`.
    fn may_have_lost_majority(&self, change: &RuleChange) -> bool {
        let (model, members) = (self.simulation.build_model(), self.list_member_hubs());
        let is_lost = |hub: &usize| {
            (!members.contains(hub) && !change.removed_hubs.contains(hub))
                || model.get_host(Host::Hub(*hub)).restore_index > change.history_length
        };
        2 * (0..self.simulation.hub_count()).filter(is_lost).count()
            > members.len().min(MAX_GROUP_SIZE)
    }
}
