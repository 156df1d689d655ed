//! No silent loss: a message that its restored sender has lost, and that a hub or its recipient held,
//! reaches a handler or becomes a dead letter. No other message becomes an unverified one.

use zoweave_client::types::{DeadLetter, EventData, ListQuery, Page, QueueInfo};
use zoweave_node::command::InboxCommand;
use zoweave_protocol::{AgentId, EnvelopeHeader, FailureReason};

use super::delegations::may_have_ended_chain;
use super::message_model::Message;
use super::{Check, Exemption, Model, ensure};
use crate::application::files::normalize_payload;
use crate::history::{OperatorAction, Record};
use crate::{Agent, Host, MessageIndex, Observation, Simulation};

pub(super) struct DeadLetterCheck;

impl Check<'_> for DeadLetterCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        if let Observation::NodeEvent {
            event: EventData::DeadLetter { sender, id, unverified: true, .. },
            ..
        } = record.observation
        {
            ensure!(
                model.may_have_recovered(sender),
                "message {id} became an unverified dead letter, but {sender} had no cause to recover"
            );
        }
        Ok(())
    }
}

impl Simulation {
    /// Checks the mail between `agents`. It holds once no fault is left, and all their messages are final.
    pub fn check_held_mail(&mut self, agents: &[Agent]) -> Result<(), String> {
        let mut dead_letters = Vec::new();
        for agent in agents {
            let query = ListQuery { agent: Some(agent.name.clone()), ..ListQuery::default() };
            let queues: Page<QueueInfo> =
                self.call_node(agent.node, InboxCommand::ListQueues(query.clone()));
            ensure!(
                queues.items.iter().all(|queue| queue.waiting_count == 0),
                "mail is counted and never offered: {:?}",
                queues.items
            );
            let page: Page<DeadLetter> =
                self.call_node(agent.node, InboxCommand::ListDeadLetters(query));
            dead_letters.extend(page.items);
        }
        let model = self.build_model();
        let is_checked = |id| agents.iter().any(|agent| agent.id == id);
        for observation in self.history().observations() {
            let Observation::MessageFinished { message: index, outcome } = observation else {
                continue;
            };
            let message = model.messages.get_message(*index);
            let Some(recipient) =
                message.recipient.filter(|id| is_checked(*id) && is_checked(message.sender.id))
            else {
                continue;
            };
            let dead_letter = dead_letters.iter().find(|DeadLetter { message: kept, .. }| {
                (kept.sender, kept.id, &normalize_payload(&kept.payload))
                    == (message.sender.id, message.id, message.request.payload())
            });
            match outcome.failure.map(|failure| failure.reason) {
                None => {
                    ensure!(
                        dead_letter.is_none_or(|letter| !letter.unverified)
                            || model.has_diverged_since(recipient, message.creation_index),
                        "{index:?} was delivered, and is an unverified dead letter"
                    );
                }
                Some(FailureReason::SenderRestored) => {
                    ensure!(
                        dead_letter.is_some() || self.is_accounted_for(&model, *index, recipient),
                        "{index:?} was held by a hub or its recipient, and has neither an outcome nor a dead letter"
                    );
                }
                Some(_) => {}
            }
        }
        self.exemption_counts.extend(model.exemption_counts.take());
        Ok(())
    }

    /// Whether a message that its sender has lost needs no dead letter.
    pub(super) fn is_accounted_for(
        &self,
        model: &Model,
        index: MessageIndex,
        recipient: AgentId,
    ) -> bool {
        let message @ &Message { sender, id, creation_index, .. } =
            model.messages.get_message(index);
        let (mut node_copy, mut hub_copy, mut has_hub_fault) = (None, None, false);
        let mut taken_copies = Vec::new();
        let (mut has_waited, mut is_endorsable) = (false, false);
        let (mut has_endorsement, mut may_have_revoked_endorsement) = (false, false);
        let node = Host::Node(model.list_nodes(recipient)[0]);
        let is_copy =
            |header: &EnvelopeHeader| (header.sender, header.message_id) == (sender.id, id);
        for (history_index, observation) in self.history().observations().enumerate() {
            is_endorsable |= has_waited
                && matches!(*observation, Observation::Restored { host, .. } if host == Host::Node(sender.node));
            match *observation {
                Observation::SenderBlocked { sender: blocked, recipient: owner }
                    if (blocked, owner) == (sender.id, recipient) =>
                {
                    return true;
                }
                _ if history_index < creation_index => {}
                Observation::HandlerStarted { message: Some(handled), .. } if handled == index => {
                    return true;
                }
                Observation::CancellationRequested { sender: owner, id: canceled }
                    if (owner, canceled) == (sender.id, id) =>
                {
                    return true;
                }
                // Another copy of the sender's node has accepted the key again.
                Observation::MessageCreated {
                    message: other,
                    id: reused,
                    sender: ref owner,
                    ..
                } if other != index && (owner.id, reused) == (sender.id, id) => return true,
                Observation::CopyAccepted { host: Host::Hub(_), header } if is_copy(&header) => {
                    hub_copy = Some(header)
                }
                // The hub deletes its copy, whichever copy of the recipient's node has taken it.
                Observation::CopyAccepted { host, header } if is_copy(&header) => {
                    node_copy = (host == node).then_some(header).or(node_copy);
                    has_endorsement |= is_endorsable && host == node;
                    taken_copies.push(header);
                }
                Observation::MessageWaited { message } => has_waited |= message == index,
                Observation::OperatorActed {
                    node: acting_node,
                    ref names,
                    action: OperatorAction::PossibleRecovery,
                } if acting_node == sender.node
                    && (names.is_empty() || names.contains(&sender.name)) =>
                {
                    may_have_revoked_endorsement |= has_endorsement && node_copy.is_some()
                }
                Observation::Restored { host, .. } if host == node => node_copy = None,
                Observation::Restored { host: Host::Hub(_), .. }
                | Observation::FederationPublished { .. } => has_hub_fault = true,
                Observation::CopyCorrupted { sender: owner, id: corrupted } => {
                    has_hub_fault |= (owner, corrupted) == (sender.id, id)
                }
                _ => {}
            }
        }
        // A hub's answer can follow the node's, and a later copy replaces an earlier one.
        let is_at_hub = |copy: &EnvelopeHeader| {
            taken_copies.iter().all(|taken| {
                (taken.sender_tip.sequence_number, taken.encryption_sequence_number)
                    < (copy.sender_tip.sequence_number, copy.encryption_sequence_number)
            })
        };
        let Some(header) = node_copy.or(hub_copy.filter(is_at_hub)) else {
            return true;
        };
        // The recipient fails the messages of an ended task or chain, and any that has expired.
        message.task.is_some()
            || may_have_ended_chain(model, self.history().records(), sender.id)
            || header.expires_at <= self.wall_time() + model.compute_clock_error(message)
            || model
                .apply_exemption(Exemption::LostMailOfForkedSender, model.may_be_forked(sender.id))
            || model.apply_exemption(Exemption::RevokedEndorsement, may_have_revoked_endorsement)
            || model.apply_exemption(
                Exemption::LostMailAtFaultyHub,
                node_copy.is_none() && has_hub_fault,
            )
    }
}
