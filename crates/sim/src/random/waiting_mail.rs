//! Restores of senders whose mail waits, and of recipients whose entries have dropped claims.

use std::time::Duration;

use rand::RngExt;
use zoweave_client::types::{AgentState, SendRequest};

use super::Driver;
use super::faults::Repair;
use crate::{Agent, ConsumerMode, Host, MessageRequest, Observation};

/// How long a message must have waited for a restore of its sender to keep it.
const PROMISED_WAIT: Duration = Duration::from_secs(1);
/// For the end of the earlier faults' effects.
const SETTLE_TIME: Duration = Duration::from_secs(6);

impl Driver {
    /// Ends all faults, lets some messages wait for a second, and restores their sender to before them.
    pub(super) fn restore_sender_of_waiting_mail(&mut self) {
        for (_, repair) in std::mem::take(&mut self.repairs) {
            self.apply_repair(repair);
        }
        self.simulation.run_for(SETTLE_TIME);
        let agents @ [sender, recipient] = &self.choose_pair();
        let sender_node = Host::Node(sender.node);
        self.hold_mail(sender, recipient);
        let (start_index, first_message_index) =
            (self.simulation.history().records().len(), self.messages.len());
        let mut backups = vec![self.choose_backup(sender_node), Default::default()];
        for _ in 0..self.rng.random_range(1..=4) {
            backups.push(self.simulation.take_backup(sender_node));
            self.send_messages(agents, 1);
            self.run_for_hops(20);
        }
        self.simulation.run_for(40 * self.profile.compute_hop_time());
        let end_index = self.simulation.history().records().len();
        self.simulation.run_for(PROMISED_WAIT + 4 * self.profile.compute_hop_time());

        let has_attached_again = self.simulation.history().observations().skip(start_index).any(|observation| {
            matches!(observation, Observation::Attached { agent, .. } if *agent == sender.id)
        });
        if !has_attached_again
            && self.find_agent_info(sender).is_some_and(|info| info.state == AgentState::Attached)
        {
            for &(message, _) in &self.messages[first_message_index..] {
                let key = (sender.id, self.simulation.get_message_id(message));
                let was_accepted = self.simulation.history().observations().take(end_index).any(|observation| {
                    matches!(observation, Observation::CopyAccepted { header, .. } if (header.sender, header.message_id) == key)
                });
                if was_accepted && self.simulation.get_result(message).is_none() {
                    self.simulation
                        .world
                        .record_observation(Observation::MessageWaited { message });
                }
            }
        }
        let backup = self.choose_item(&backups);
        self.restore_host(sender_node, &backup);
        if self.rng.random() {
            self.send_messages(agents, 1);
        }
    }

    /// Restores a recipient after its entry has dropped claims, while mail waits that expires before them.
    pub(super) fn restore_busy_recipient(&mut self) {
        let agents @ [sender, recipient] = &self.choose_pair();
        let node = Host::Node(recipient.node);
        let backups = [self.simulation.take_backup(node), self.choose_backup(node)];
        self.send_messages(agents, 2);
        self.run_for_hops(30);
        self.exceed_claim_quota();
        self.send_messages(agents, 1);
        self.run_for_hops(40);
        self.hold_mail(sender, recipient);
        for sender in [sender.clone(), self.choose_agent()] {
            let request = SendRequest {
                ttl_ms: Some(600_000),
                ..SendRequest::new(recipient.address.clone(), self.format_payload())
            };
            self.send_request([sender, recipient.clone()], MessageRequest::Send(request));
        }
        self.run_for_hops(30);
        let backup = self.choose_item(&backups);
        self.restore_host(node, &backup);
    }

    /// Makes the mail for `recipient` wait in its inbox or in its mailbox.
    fn hold_mail(&mut self, sender: &Agent, recipient: &Agent) {
        if sender.node == recipient.node || self.rng.random() {
            self.simulation.set_consumer_mode(recipient.node, ConsumerMode::Idle);
            self.schedule_repair(1, Repair::ResumeConsumer(recipient.node));
        } else {
            self.stop_host(Host::Node(recipient.node));
        }
    }
}
