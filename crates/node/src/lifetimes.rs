//! Retires each sub-agent at the end of its lifetime, and then removes it from the node.

use std::time::Duration;

use zoweave_client::types::{AgentInfo, ApiError};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, Instant, Name, RotationReason};
use zoweave_runtime::Timers;
use zoweave_runtime::scheduling::{Cost, Job};

use crate::agents::{AgentCommands, Services};
use crate::identity::Identity;
use crate::identity::keys::{Lifetime, RotationRequest};
use crate::keyring::Change;
use crate::messaging::Messaging;
use crate::{Context, Event};

/// A closing sub-agent's last receipts must reach their senders before its key is revoked.
const RECEIPT_DELAY: Duration = Duration::from_secs(2);
/// An expiry is a wall time, and the clock can step.
const MAX_CHECK_INTERVAL: Duration = Duration::from_mins(1);
/// How long the outcomes of a retired sub-agent's messages stay readable.
const REMOVAL_DELAY: Duration = Duration::from_mins(1);
/// A sub-agent whose group has not stored the retirement by then is removed without it.
const RETIREMENT_TIMEOUT: Duration = Duration::from_mins(10);
/// A removal visits the identity's queues, so one serves many sub-agents.
const REMOVAL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REMOVAL_BATCH_LENGTH: usize = 256;
const CHECKS: Job = Job("lifetimes of sub-agents");

#[derive(Default)]
pub(crate) struct Lifetimes {
    children: HashMap<AgentId, HashSet<AgentId>>,
    checks: Timers<AgentId>,
    /// When each sub-agent entered its present stage. One in its lifetime has no entry.
    stages: HashMap<AgentId, (Stage, Instant)>,
    removable_agents: HashSet<AgentId>,
    next_removal_time: Instant,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    Retiring,
    Retired,
}

impl Lifetimes {
    pub fn start(context: &mut Context, identity: &Identity) -> Self {
        let mut lifetimes = Self::default();
        for (&id, lifetime) in identity.keys.lifetimes() {
            lifetimes.add_child(context, identity, lifetime.parent, id);
            lifetimes.checks.set(id, context.io.now.monotonic + RECEIPT_DELAY);
        }
        lifetimes
    }

    /// Has the sub-agent `name` retire once its outbox is empty.
    pub fn close_sub_agent(
        &mut self,
        services: &mut Services,
        name: &Name,
    ) -> Result<AgentInfo, ApiError> {
        let Services { context, identity, .. } = services;
        let id = identity.require_agent(name)?.id();
        let Some(&lifetime) = identity.keys.lifetimes().get(&id) else {
            return Err(ApiError::invalid_request(format!("agent {name:?} is no sub-agent")));
        };
        if !lifetime.is_closing {
            let lifetime = Lifetime { is_closing: true, ..lifetime };
            identity.keys.change_lifetime(&mut context.io.store, id, lifetime);
            self.checks.set(id, context.io.now.monotonic + RECEIPT_DELAY);
        }
        Ok(services.describe_agent(services.get_agent(id)))
    }

    pub fn handle_event(&mut self, context: &mut Context, identity: &mut Identity, event: &Event) {
        let Event::AgentKeysAdded { agent } = *event else { return };
        let (Some(controller), now) = (identity.keys.get(agent), context.io.now) else { return };
        if let Some(lifetime) = identity.keys.lifetimes().get(&agent) {
            self.add_child(context, identity, lifetime.parent, agent);
            self.checks.set(agent, now.monotonic);
        }
        let Some(children) = self.children.get(&agent) else { return };
        let tip = identity.read_log(&context.io.store, agent, controller.tip().sequence_number, 1);
        // The event has ended the children's chains, and a thief may have their keys too.
        if tip.iter().any(|tip| tip.is_retirement() || tip.claims_reason(RotationReason::Emergency))
        {
            for &id in children {
                let lifetime =
                    Lifetime { expires_at: Default::default(), ..identity.keys.lifetimes()[&id] };
                identity.keys.change_lifetime(&mut context.io.store, id, lifetime);
                self.checks.set(id, now.monotonic);
            }
        }
    }

    pub fn flush(
        &mut self,
        services: &mut Services,
        agents: &AgentCommands,
        messaging: &Messaging,
    ) {
        while let Some(id) = self.checks.pop_due_within_budget(services.context.io, CHECKS, 1) {
            match self.advance_agent(services, messaging, id) {
                Some(delay) => self.checks.set(id, services.context.io.now.monotonic + delay),
                None => _ = self.removable_agents.insert(id),
            }
        }
        let Services { context, links, identity } = services;
        if self.removable_agents.is_empty() || context.io.now.monotonic < self.next_removal_time {
            return;
        }
        self.next_removal_time = context.io.now.monotonic + REMOVAL_INTERVAL;
        if !identity.can_remove_agents() {
            return;
        }
        let ids: HashSet<_> = (std::iter::from_fn(|| self.removable_agents.pop()))
            .take(MAX_REMOVAL_BATCH_LENGTH)
            .collect();
        let (awaited, ids): (HashSet<_>, HashSet<_>) =
            ids.into_iter().partition(|&id| agents.is_awaited(id));
        awaited
            .into_iter()
            .for_each(|id| self.checks.set(id, context.io.now.monotonic + REMOVAL_DELAY));
        for id in &ids {
            let parent = identity.keys.lifetimes()[id].parent;
            self.children[&parent].swap_remove(id);
            if self.children[&parent].is_empty() {
                self.children.swap_remove(&parent);
            }
            context.access_rules.parents.swap_remove(identity.keys[*id].name());
            self.stages.swap_remove(id);
            self.checks.cancel(id);
        }
        context.io.budget.charge(CHECKS, Cost::of_rows(16 * ids.len()));
        identity.remove_sub_agents(context, links, &ids);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let removal_time = (!self.removable_agents.is_empty()).then_some(self.next_removal_time);
        self.checks.next().into_iter().chain(removal_time).min()
    }

    fn add_child(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        parent: AgentId,
        id: AgentId,
    ) {
        self.children.entry(parent).or_default().insert(id);
        if let Some(parent) = identity.keys.get(parent) {
            let name = identity.keys[id].name().clone();
            context.access_rules.parents.insert(name, parent.name().clone());
        }
    }

    /// Returns the delay until the next check, or `None` once the sub-agent can be removed.
    fn advance_agent(
        &mut self,
        Services { context, identity, .. }: &mut Services,
        messaging: &Messaging,
        id: AgentId,
    ) -> Option<Duration> {
        let (lifetime, controller) = (identity.keys.lifetimes()[&id], &identity.keys[id]);
        let (now, stage) = (context.io.now.monotonic, self.stages.get(&id).copied());
        match stage {
            Some((Stage::Retired, since)) => {
                let is_removable =
                    since + REMOVAL_DELAY <= now && !messaging.has_unfinished_messages(id);
                return (!is_removable).then_some(REMOVAL_DELAY);
            }
            _ if controller.is_permanently_inactive() && controller.departure().is_none() => {}
            Some((Stage::Retiring, since)) if since + RETIREMENT_TIMEOUT <= now => {
                identity.abandon_sub_agent(context, id);
            }
            Some((Stage::Retiring, _)) => return Some(RECEIPT_DELAY),
            None => {
                let remaining = lifetime.expires_at.duration_since(context.io.clock.steady_time());
                if controller.can_attach() && !remaining.is_zero() {
                    if !lifetime.is_closing {
                        return Some(remaining.min(MAX_CHECK_INTERVAL));
                    } else if messaging.has_outgoing_messages(id) {
                        return Some(remaining.min(RECEIPT_DELAY));
                    }
                }
                if controller.can_attach() {
                    let change = Some(Change::Retire);
                    identity.request_rotation(
                        id,
                        RotationRequest { change, ..Default::default() },
                        now,
                    );
                }
                self.stages.insert(id, (Stage::Retiring, now));
                return Some(RECEIPT_DELAY);
            }
        }
        self.stages.insert(id, (Stage::Retired, now));
        Some(REMOVAL_DELAY)
    }
}
