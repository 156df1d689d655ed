//! A plain message that had waited for a second outlasts its sender's restore: it reaches a handler, before
//! any later one, and its sender can learn its outcome.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zoweave_client::types::{EventData, MessageKey, Outcome, OutcomesRequest, WaitCondition};
use zoweave_node::command::OutboxCommand;
use zoweave_protocol::{AgentId, FailureReason, MessageId};

use super::{Check, Exemption, Model, ensure};
use crate::history::{OperatorAction, Record};
use crate::{Agent, Host, MessageIndex, Observation, Simulation};

/// From a hub's attach until the node has read the access list, and so the key of its records.
const ADOPTION_TIME: Duration = Duration::from_secs(1);

/// [`super::messages::MessageCheck`] requires no order across a restore.
#[derive(Default)]
pub(super) struct WaitingOrderCheck {
    /// With the number of its sender's restores since.
    waited_messages: BTreeMap<MessageIndex, u32>,
    /// By the sender, the recipient's node, the recipient and its consumer.
    last_handled: BTreeMap<(AgentId, usize, Option<AgentId>, usize), MessageIndex>,
    handled: BTreeSet<MessageIndex>,
}

impl Check<'_> for WaitingOrderCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::MessageWaited { message } => _ = self.waited_messages.insert(message, 0),
            Observation::Restored { host: Host::Node(node), .. } => {
                for (&index, restore_count) in &mut self.waited_messages {
                    *restore_count +=
                        u32::from(model.messages.get_message(index).sender.node == node);
                }
            }
            Observation::HandlerStarted { node, consumer, message: Some(index), .. } => {
                let message = model.messages.get_message(index);
                if message.task.is_some() || !self.handled.insert(index) {
                    return Ok(());
                }
                let key = (message.sender.id, node, message.recipient, consumer);
                let last = self.last_handled.entry(key).or_insert(index);
                // After an emergency rotation or a lost body, a second restore can bring back a backup with the message.
                ensure!(
                    *last <= index
                        || self.waited_messages.get(&index).is_none_or(|restore_count| {
                            model.apply_exemption(
                                Exemption::OrderAcrossOutboxes,
                                *restore_count > 1 || model.is_cloned(message.sender.id),
                            )
                        }),
                    "{index:?} had waited for a second, and was processed after {last:?}"
                );
                *last = index.max(*last);
            }
            _ => {}
        }
        Ok(())
    }
}

impl Simulation {
    /// Checks the mail between `agents`. It holds once no fault is left, and all their messages are final.
    pub fn check_waiting_mail(&mut self, agents: &[Agent]) -> Result<(), String> {
        let get_message = |observation: &Observation| match *observation {
            Observation::MessageWaited { message } => Some(message),
            _ => None,
        };
        for index in Vec::from_iter(self.history().observations().filter_map(get_message)) {
            let model = self.build_model();
            let message = model.messages.get_message(index);
            let (sender, id) = (message.sender.clone(), message.id);
            // Otherwise it came from a clone, which the run has stopped.
            let is_from_original =
                agents.iter().any(|agent| (agent.id, agent.node) == (sender.id, sender.node));
            let is_checked = |id: &AgentId| agents.iter().any(|agent| agent.id == *id);
            let Some(recipient) = message.recipient.filter(|id| is_checked(id) && is_from_original)
            else {
                continue;
            };
            let messages = vec![MessageKey { agent: sender.name.clone(), id, send_id: None }];
            let query = OutcomesRequest { messages, wait_ms: 0, until: WaitCondition::AllFinal };
            let outcomes: Vec<Outcome> =
                self.call_node(sender.node, OutboxCommand::WaitForOutcomes(query));
            ensure!(
                outcomes[0].is_final(),
                "{index:?} had waited for a second, and is still pending"
            );

            let model = self.build_model();
            let (is_handled, is_restored_again) = self.find_handler_run(index, sender.node);
            match outcomes[0].failure.map(|failure| failure.reason) {
                None => {
                    ensure!(is_handled, "{index:?} is delivered, but was never processed");
                }
                Some(FailureReason::SenderRestored) => {
                    ensure!(
                        is_restored_again
                            || (is_handled && self.was_reported_during_recovery(index, &sender))
                            || self.has_lost_reported_failure(sender.node, id)
                            || self.is_loss_explained(&model, index, recipient, is_handled),
                        "{index:?} had waited for a second, and its sender has lost it; is_handled = {is_handled}"
                    );
                }
                Some(_) => {}
            }
            self.exemption_counts.extend(model.exemption_counts.take());
        }
        Ok(())
    }

    /// Returns whether a handler got the message, and whether `sender_node` was restored afterwards.
    fn find_handler_run(&self, index: MessageIndex, sender_node: usize) -> (bool, bool) {
        let mut observations = self.history().observations();
        let is_handled = observations.any(|observation| {
            matches!(observation, Observation::HandlerStarted { message, .. } if *message == Some(index))
        });
        let is_restored_again = observations.any(|observation| {
            matches!(observation, Observation::Restored { host, .. } if *host == Host::Node(sender_node))
        });
        (is_handled, is_restored_again)
    }

    /// Whether the application got `sender_restored` before `sender` could have adopted its records.
    fn was_reported_during_recovery(&self, index: MessageIndex, sender: &Agent) -> bool {
        let (mut attached_at, mut is_adopted) = (None, true);
        for record in self.history().records() {
            is_adopted |= attached_at.is_some_and(|time| time + ADOPTION_TIME <= record.time);
            match record.observation {
                Observation::Restored { host, .. } if host == Host::Node(sender.node) => {
                    (attached_at, is_adopted) = (None, false)
                }
                Observation::Stopped { host, .. } if host == Host::Node(sender.node) => {
                    attached_at = None
                }
                Observation::Attached { agent, .. } if agent == sender.id => {
                    attached_at = Some(record.time)
                }
                Observation::MessageFinished { message, ref outcome } if message == index => {
                    let reason = outcome.failure.map(|failure| failure.reason);
                    return reason == Some(FailureReason::SenderRestored) && !is_adopted;
                }
                _ => {}
            }
        }
        false
    }

    /// Whether `sender_node` reported another reason for message `id`, and was restored afterwards.
    fn has_lost_reported_failure(&self, sender_node: usize, id: MessageId) -> bool {
        let mut observations = self.history().observations();
        observations.any(|observation| {
            matches!(observation, Observation::NodeEvent { node, event: EventData::Outcome(outcome) }
                if (*node, outcome.id) == (sender_node, id)
                    && outcome.failure.is_some_and(|failure| failure.reason != FailureReason::SenderRestored))
        }) && observations.any(|observation| {
            matches!(observation, Observation::Restored { host, .. } if *host == Host::Node(sender_node))
        })
    }

    fn is_loss_explained(
        &self,
        model: &Model,
        index: MessageIndex,
        recipient: AgentId,
        is_handled: bool,
    ) -> bool {
        let message = model.messages.get_message(index);
        let (sender, creation_index) = (message.sender.id, message.creation_index);
        let has_emergency_rotation = self.history().observations().skip(creation_index).any(|observation| {
            matches!(observation, Observation::OperatorActed { node, names, action: OperatorAction::PossibleRecovery }
                if *node == message.sender.node && (names.is_empty() || names.contains(&message.sender.name)))
        });
        let may_have_expired = message.created_at + message.get_ttl(&model.settings)
            <= self.now() + model.compute_clock_error(message);
        may_have_expired
            || model.apply_exemption(Exemption::RevokedSendRecord, has_emergency_rotation || model.is_cloned(sender))
            || model.apply_exemption(Exemption::IncompleteEntry, model.log.has_incomplete_import_since(sender, creation_index))
            || model.apply_exemption(Exemption::UnnoticedRestoreOfMessage, model.is_unprotected_since(sender, creation_index))
            // The recipient's restore has erased the only body.
            || (!is_handled && model.has_diverged_since(recipient, creation_index))
            || (!is_handled && self.is_accounted_for(model, index, recipient))
    }
}
