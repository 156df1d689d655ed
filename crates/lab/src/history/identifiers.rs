//! Finds the agents of the alerts that a host could record only by identifier.
//!
//! A host derives only the identifiers of its own agents and of their peers, but its hubs raise
//! alerts about any agent of their groups. The search would disturb a run, so the check does it.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use zoweave_protocol::AgentId;

use super::{Alert, History, Record};
use crate::cluster::{derive_agent_ids, derive_shared_key_seed};
use crate::plan::{Plan, ProcessKey};

impl History {
    /// Sets `agent` in each alert whose `agent_id` belongs to an agent of `plan`.
    pub fn resolve_alert_agents(&mut self, plan: &Plan) -> Result<()> {
        let start = self.get_start()?.clone();
        let key_seed = derive_shared_key_seed(plan.scenario.seed, start.epoch);
        let mut unresolved: HashMap<AgentId, Vec<&mut Alert>> = HashMap::new();
        let mut processes = BTreeSet::new();
        for line in &mut self.lines {
            if let Record::Alert(alert) = &mut line.record
                && let Some(id) = alert.agent_id
            {
                processes.insert(alert.process);
                unresolved.entry(id).or_default().push(alert);
            }
        }
        let has_alerting_member = |home: u32| {
            let cosigners = start.cosigners.get(home as usize).into_iter().flatten();
            cosigners.chain([&home]).any(|&hub| processes.contains(&ProcessKey::Hub(hub)))
        };
        let originals = (0..).zip(&plan.topology.nodes).filter(|(_, node)| node.clone_of.is_none());
        let (likely_nodes, other_nodes): (Vec<_>, Vec<_>) =
            originals.partition(|(_, node)| has_alerting_member(node.hub));
        for (node, _) in likely_nodes.into_iter().chain(other_nodes) {
            if unresolved.is_empty() {
                break;
            }
            for (agent, id) in derive_agent_ids(key_seed, &plan.topology, node) {
                for alert in unresolved.remove(&id).unwrap_or_default() {
                    alert.agent = Some(agent);
                }
            }
        }
        Ok(())
    }
}
