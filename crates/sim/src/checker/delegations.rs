//! P2 for chains: a handler sees only delegations that were issued and have not ended, and no other
//! chain fails.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_client::types::{EventData, ReceivedMessage};
use zoweave_protocol::{AgentId, AlertKind, FailureReason, Instant, MessageId};
use zoweave_runtime::RequestId;

use super::{Check, Model, ensure};
use crate::history::{DelegationFact, Record};
use crate::{Host, MessageIndex, Observation};

/// A delegator and its delegate.
type Pair = (AgentId, AgentId);

#[derive(Default)]
pub(super) struct DelegationCheck {
    issues: BTreeMap<RequestId, Issue>,
    revocations: BTreeMap<RequestId, Revocation>,
    /// The nodes that were told to rotate in an emergency.
    emergency_nodes: BTreeSet<usize>,
    cloned_agents: BTreeSet<AgentId>,
    /// By node and peer, the `pin_advanced` events since the node's latest restore.
    pins: BTreeMap<(usize, AgentId), Vec<PinAdvance>>,
    /// From the latest [`Observation::ClaimsHeld`].
    claims: Vec<(AgentId, MessageId)>,
    creation_times: BTreeMap<MessageIndex, Instant>,
}

struct Issue {
    pair: Pair,
    earliest_expiry: Instant,
    /// The sequence number of the delegator's tip and the latest expiry, once the node has answered.
    result: Option<(u32, Instant)>,
}

struct Revocation {
    pair: Pair,
    /// The delegator's sequence number and the time of the confirmation.
    result: Option<(u32, Instant)>,
}

struct PinAdvance {
    /// A lower bound of the pin's earlier sequence number.
    prior_number: u32,
    sequence_number: u32,
    is_emergency: bool,
    claims: Vec<(AgentId, MessageId)>,
}

impl Check<'_> for DelegationCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::Delegation(fact) => self.record_fact(fact, record.time),
            Observation::Alert { ref alert, .. } if alert.kind == AlertKind::Clone => {
                self.cloned_agents.extend(alert.agent)
            }
            Observation::ClaimsHeld { ref claims } => self.claims.clone_from(claims),
            Observation::NodeEvent {
                node,
                event: EventData::PinAdvanced { peer, tip, emergency },
            } => {
                let advances = self.pins.entry((node, peer)).or_default();
                advances.push(PinAdvance {
                    prior_number: advances.last().map_or(0, |last| last.sequence_number),
                    sequence_number: tip.sequence_number,
                    is_emergency: emergency,
                    claims: self.claims.clone(),
                });
            }
            Observation::Restored { host: Host::Node(restored), .. } => {
                self.pins.retain(|(node, _), _| *node != restored);
            }
            Observation::MessageCreated { message, .. } => {
                self.creation_times.entry(message).or_insert(record.time);
            }
            Observation::HandlerStarted { node, message, ref received, .. } => {
                let delegates = std::iter::once(&received.sender).chain(&received.delegators);
                let created_at = message.map(|index| self.creation_times[&index]);
                for (&delegator, &delegate) in received.delegators.iter().zip(delegates) {
                    self.check_link(model, (delegator, delegate), (node, received), created_at)?;
                }
            }
            Observation::MessageFinished { message: index, ref outcome }
                if outcome
                    .failure
                    .is_some_and(|failure| failure.reason == FailureReason::InvalidDelegation) =>
            {
                let message = model.messages.get_message(index);
                // A task ends with the reason of a failed message in either direction.
                let peer = message.recipient.filter(|_| message.task.is_some());
                let agents = peer.into_iter().chain([message.sender.id]).collect();
                ensure!(
                    self.may_have_ended(model, agents, record.time),
                    "{index:?} failed as invalid_delegation, but no delegation has ended"
                );
            }
            Observation::NodeEvent { node, event: EventData::Task(ref task) }
                if task.reason == Some(FailureReason::InvalidDelegation) =>
            {
                let agents = model.find_agent(node, &task.agent).into_iter().chain([task.peer]);
                ensure!(
                    self.may_have_ended(model, agents.collect(), record.time),
                    "task {} failed as invalid_delegation, but no delegation has ended",
                    task.id
                );
            }
            _ => {}
        }
        Ok(())
    }
}

/// Whether a chain of `agent` can have ended in `records`.
pub(crate) fn may_have_ended_chain(model: &Model, records: &[Record], agent: AgentId) -> bool {
    let mut check = DelegationCheck::default();
    for record in records {
        if let Observation::Delegation(fact) = record.observation {
            check.record_fact(fact, record.time);
        }
    }
    records.last().is_some_and(|last| check.may_have_ended(model, [agent].into(), last.time))
}

impl DelegationCheck {
    fn record_fact(&mut self, fact: DelegationFact, now: Instant) {
        match fact {
            DelegationFact::IssueRequested { request, delegator, delegate, ttl } => {
                let (pair, earliest_expiry) = ((delegator, delegate), now + ttl);
                self.issues.insert(request, Issue { pair, earliest_expiry, result: None });
            }
            DelegationFact::Issued { request, sequence_number, remaining_time } => {
                if let Some(issue) = self.issues.get_mut(&request) {
                    issue.result = Some((sequence_number, now + remaining_time));
                }
            }
            DelegationFact::IssueRefused { request } => _ = self.issues.remove(&request),
            DelegationFact::RevocationRequested { request, delegator, delegate } => {
                let revocation = Revocation { pair: (delegator, delegate), result: None };
                self.revocations.insert(request, revocation);
            }
            DelegationFact::Revoked { request, sequence_number } => {
                if let Some(revocation) = self.revocations.get_mut(&request) {
                    revocation.result = Some((sequence_number, now));
                }
            }
            DelegationFact::EmergencyRequested { node } => _ = self.emergency_nodes.insert(node),
        }
    }

    fn check_link(
        &self,
        model: &Model,
        pair @ (delegator, delegate): Pair,
        (node, received): (usize, &ReceivedMessage),
        created_at: Option<Instant>,
    ) -> Result<(), String> {
        // The claim is the last check that a node must make.
        let advances = (self.pins.get(&(node, delegator)).into_iter().flatten())
            .filter(|advance| !advance.claims.contains(&(received.sender, received.id)));
        let is_revoked = |issue_request: RequestId| {
            let later = self.revocations.range(issue_request..).map(|(_, revocation)| revocation);
            let results = later.filter(|revocation| revocation.pair == pair);
            results.filter_map(|revocation| revocation.result).any(|(number, time)| {
                advances.clone().any(|advance| advance.sequence_number >= number)
                    || created_at > Some(time + model.settings.notice_ttl)
            })
        };
        let has_ended = |(number, expiry): (u32, Instant)| {
            created_at > Some(expiry)
                || advances.clone().any(|pin| pin.is_emergency && pin.prior_number >= number)
        };
        ensure!(
            self.issues.iter().any(|(&request, issue)| {
                issue.pair == pair && !is_revoked(request) && !issue.result.is_some_and(has_ended)
            }),
            "node {node} showed {delegator} as a delegator of {delegate} in message {}, without a current delegation",
            received.id
        );
        Ok(())
    }

    /// Whether any delegation in any chain of `agents` can have ended.
    fn may_have_ended(&self, model: &Model, mut agents: BTreeSet<AgentId>, now: Instant) -> bool {
        let list_issues = |agents: BTreeSet<AgentId>| {
            self.issues.values().filter(move |issue| agents.contains(&issue.pair.1))
        };
        for _ in 1..zoweave_protocol::delegation::MAX_CHAIN_LENGTH {
            agents.extend(list_issues(agents.clone()).map(|issue| issue.pair.0));
        }
        list_issues(agents).any(
            |&Issue { pair: pair @ (delegator, _), earliest_expiry, .. }| {
                earliest_expiry <= now + std::time::Duration::from_millis(1)
                    || self.revocations.values().any(|revocation| revocation.pair == pair)
                    || model
                        .list_nodes(delegator)
                        .iter()
                        .any(|node| self.emergency_nodes.contains(node))
                    || self.cloned_agents.contains(&delegator)
                    || model.is_retiring(delegator)
                    || model.explain_fork(delegator)
            },
        )
    }
}
