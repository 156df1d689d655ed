//! Profiles with long waits, large federations and refused messages. They have their own seeds, so
//! that a new one changes the workload of no lower seed.

use std::time::Duration;

use rand::RngExt;
use zoweave_client::types::{Access, AccessRule, MessageKey, SendRequest};
use zoweave_node::command::{ContactsCommand, OutboxCommand};
use zoweave_protocol::Settings;
use zoweave_protocol::federation::HubLocation;
use zoweave_protocol::settings::SettingOverrides;

use super::Driver;
use super::faults::Repair;
use super::profile::Action;
use crate::{ConsumerMode, Host, MessageRequest, Observation, Options, Simulation, StopKind};

/// The seeds from this one on take the scenarios in turn.
pub const FIRST_SCENARIO_SEED: u64 = 1_000_000_000_000;
/// The seeds from this one on take [`Scenario::WaitingMail`].
pub const FIRST_WAITING_MAIL_SEED: u64 = 3 * FIRST_SCENARIO_SEED / 2;
/// The seeds from this one on take [`Scenario::Quorum`].
pub const FIRST_QUORUM_SEED: u64 = 2 * FIRST_SCENARIO_SEED;
/// The seeds from this one on take no scenario, and drain hubs.
pub const FIRST_DRAIN_SEED: u64 = 3 * FIRST_SCENARIO_SEED;

/// The seeds from this one on send files. Every other one takes a scenario.
pub const FIRST_FILE_SEED: u64 = 9 * FIRST_SCENARIO_SEED;
/// The seeds from this one on take [`Scenario::Delegations`].
pub const FIRST_DELEGATION_SEED: u64 = 7 * FIRST_SCENARIO_SEED;
/// The seeds from this one on take [`Scenario::Replicas`].
pub const FIRST_REPLICA_SEED: u64 = 8 * FIRST_SCENARIO_SEED;
/// The seeds from this one on take [`Scenario::Evacuation`], every other one with standbys.
pub const FIRST_EVACUATION_SEED: u64 = FIRST_REPLICA_SEED + FIRST_SCENARIO_SEED / 2;

const SHORT_TTL: Duration = Duration::from_secs(60);
const LONG_WAIT: Duration = Duration::from_secs(200);
/// Exceeds the broadcast's shortest retention and its deletion interval.
const RETENTION_WAIT: Duration = Duration::from_mins(12);
/// Exceeds the 10 minutes for which an idempotency key stays used.
const KEY_REUSE_DELAY: Duration = Duration::from_secs(630);
const MAX_ATTEMPTS: u32 = 2;
/// Long waits end at this virtual time, which bounds the cost of a run.
const MAX_WAIT_END: Duration = Duration::from_mins(22);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Scenario {
    ReusedKeys,
    /// Backups that are older than the broadcast's retention.
    OldBackups,
    OfflineSenders,
    /// Lifetimes above `message_ttl`.
    LongLifetimes,
    DisjointGroups,
    CommandsDuringFailover,
    /// Cancellations, rejections, blocked senders and exhausted attempts.
    Refusals,
    /// Senders that are restored while a hub or an inbox holds their mail.
    HeldMail,
    /// Restores of senders whose mail has waited for a second, and of recipients whose entries are full.
    WaitingMail,
    /// Rollbacks of a minority around installs, copies and view changes.
    Quorum,
    /// Nodes with standbys, of which one always keeps its disk.
    Replicas,
    /// Chains that expire and are revoked while any host is restored.
    Delegations,
    /// A home hub is lost, and the nodes have fallback invitations.
    Evacuation {
        has_replicas: bool,
    },
}

macro_rules! list_actions {
    ($($method:ident $percentage:literal),*) => {
        &[$(((stringify!($method), Driver::$method), $percentage),)*]
    };
}

impl Scenario {
    const ALL: [Self; 8] = [
        Self::ReusedKeys,
        Self::OldBackups,
        Self::OfflineSenders,
        Self::LongLifetimes,
        Self::DisjointGroups,
        Self::CommandsDuringFailover,
        Self::Refusals,
        Self::HeldMail,
    ];

    pub fn from_seed(seed: u64) -> Option<Self> {
        if let Some(number) = seed.checked_sub(FIRST_FILE_SEED) {
            return Self::from_seed(FIRST_SCENARIO_SEED + number / 2).filter(|_| number % 2 == 1);
        } else if seed >= FIRST_EVACUATION_SEED {
            return Some(Self::Evacuation { has_replicas: seed % 2 == 1 });
        } else if seed >= FIRST_REPLICA_SEED {
            return Some(Self::Replicas);
        } else if seed >= FIRST_DELEGATION_SEED {
            return Some(Self::Delegations);
        } else if seed >= FIRST_DRAIN_SEED {
            return None;
        } else if seed >= FIRST_QUORUM_SEED {
            return Some(Self::Quorum);
        } else if seed >= FIRST_WAITING_MAIL_SEED {
            return Some(Self::WaitingMail);
        }
        Some(Self::ALL[(seed.checked_sub(FIRST_SCENARIO_SEED)? % Self::ALL.len() as u64) as usize])
    }

    pub fn has_replicas(self) -> bool {
        matches!(self, Self::Replicas | Self::Evacuation { has_replicas: true })
    }

    /// Returns each action, with the percentage of runs that enable it.
    pub fn list_actions(self) -> &'static [(Action, u32)] {
        match self {
            Self::ReusedKeys => list_actions!(
                send_short_lived_message 100, reuse_expired_key 100, cancel_message 30, stop_node 60,
                restore_node 50, stop_hub 30, stall_consumer 40, rotate_routinely 30, cut_links 30
            ),
            Self::OldBackups => list_actions!(
                send_message 100, wait_beyond_retention 100, rotate_in_emergency 80, rotate_routinely 50,
                restore_hub 80, restore_node 70, stop_node 40, forge_envelope 60, fork_log 15,
                open_task 30
            ),
            Self::OfflineSenders => list_actions!(
                send_message 100, send_and_stay_offline 100, wait_for_minutes 70, open_task 50,
                update_task 50, stall_consumer 60, rotate_routinely 50, stop_node 60, stop_hub 40,
                restore_node 40, restore_hub 30, move_agent 20
            ),
            Self::LongLifetimes => list_actions!(
                send_message 100, wait_for_minutes 100, repeat_long_lived_message 80, open_task 60,
                update_task 60, restore_node 70, stop_node 60, stall_consumer 50, lose_session_log 25
            ),
            Self::DisjointGroups => list_actions!(
                send_message 100, open_task 40, update_task 40, rotate_in_emergency 60, move_agent 50,
                stop_view_hubs 60, partition_view 30, restore_hub 50, restore_node 50,
                forge_envelope 30, fork_log 15, break_direct_path 30
            ),
            Self::CommandsDuringFailover => list_actions!(
                send_message 100, force_failover 100, rotate_in_emergency 60, rotate_routinely 50,
                replace_secret 30, move_agent 50, retire_agent 15, recover_agent 40, block_sender 30,
                change_federation 30, stop_node 50, restore_node 40, open_task 40, update_task 40
            ),
            Self::Refusals => list_actions!(
                send_message 100, cancel_message 70, reject_messages 60, block_sender 60,
                exhaust_attempts 50, open_task 40, update_task 40, stop_node 60, restore_node 50,
                stop_hub 30, stall_consumer 40, rotate_routinely 30, cut_links 30
            ),
            Self::HeldMail => list_actions!(
                restore_sender_of_held_mail 100, wait_for_resealing 100, send_message 60, cancel_message 30,
                open_task 40, update_task 40, rotate_routinely 50, rotate_in_emergency 15, stop_node 60,
                undo_restore 30, restore_node 30, move_agent 20, force_failover 30, exhaust_attempts 20
            ),
            Self::WaitingMail => list_actions!(
                restore_sender_of_waiting_mail 100, restore_busy_recipient 15, send_message 70, cancel_message 30,
                repeat_key 30, open_task 30, rotate_routinely 40, rotate_in_emergency 10, replace_secret_routinely 15,
                stop_node 60, undo_restore 20, restore_node 30, restore_hub 25, move_agent 20, force_failover 30,
                cut_links 30, delay_frames 30, wait_for_resealing 30, clone_node 5
            ),
            Self::Replicas => list_actions!(
                send_message 100, wait_for_takeover 100, open_task 60, update_task 60, stop_replica 80,
                stop_all_replicas 30, pause_replica 50, partition_replica 50, cut_replica_links 30,
                stall_replica_disk 25, wipe_replica 60, roll_back_replica 60, hold_replica_frames 50,
                rotate_routinely 30, replace_secret_routinely 25, hold_handlers 25, stop_view_hubs 30,
                partition_view 20, roll_back_member 20, delay_frames 30
            ),
            Self::Delegations => list_actions!(
                issue_delegation 100, send_as_delegate 100, spawn_sub_agent 50,
                revoke_delegation 90, rotate_routinely 60,
                rotate_in_emergency 40, replace_secret 15, move_agent 20, retire_agent 10, open_task 30,
                update_task 30, stall_consumer 50, stop_node 50, stop_hub 40, restore_node 60,
                restore_hub 50, force_failover 30, cut_links 30, delay_frames 25, wait_for_minutes 15
            ),
            Self::Evacuation { has_replicas: false } => list_actions!(
                lose_home_hub 100, send_message 100, open_task 50, update_task 50, stop_node 70,
                restore_node 50, rotate_routinely 40, rotate_in_emergency 40, replace_secret 20,
                remove_secret 20, move_agents_with_old_hub 20, restart_other_hub 40, cut_links 40,
                isolate_node 30, delay_frames 30, stall_consumer 30
            ),
            Self::Evacuation { has_replicas: true } => list_actions!(
                lose_home_hub 100, send_message 100, wait_for_takeover 80, open_task 50, update_task 50,
                stop_replica 80, stop_all_replicas 30, pause_replica 50, partition_replica 40,
                cut_replica_links 30, wipe_replica 50, roll_back_replica 40, hold_replica_frames 50,
                move_agents_with_old_hub 50, restart_other_hub 30, delay_frames 30
            ),
            Self::Quorum => list_actions!(
                send_message 100, withhold_batches 80, roll_back_member 70, roll_back_minority 50,
                wipe_member 40, restart_member 70, prolong_copies 40, interrupt_copy 30, hold_view_requests 50,
                stop_view_hubs 50, partition_view 40, pause_view_hub 25, isolate_hub 25, stop_all_hosts 20,
                slow_down_member 15, change_federation 40, restore_node 40, stop_node 40, delay_frames 25
            ),
        }
    }

    pub fn adjust_options(self, options: &mut Options) {
        let mut overrides = SettingOverrides::default();
        match self {
            Self::OldBackups | Self::OfflineSenders | Self::Delegations => {
                overrides.notice_ttl = Some(SHORT_TTL)
            }
            Self::LongLifetimes => overrides.message_ttl = Some(SHORT_TTL),
            Self::DisjointGroups => assign_disjoint_groups(options),
            Self::CommandsDuringFailover => options.hub_count = options.hub_count.max(4),
            Self::Quorum => assign_areas(options),
            Self::Evacuation { .. } => {
                options.hub_count = options.hub_count.max(6);
                overrides.notice_ttl = Some(2 * SHORT_TTL);
            }
            Self::ReusedKeys
            | Self::Refusals
            | Self::HeldMail
            | Self::WaitingMail
            | Self::Replicas => {}
        }
        options.settings = Settings::new(overrides).expect("the overrides are within their limits");
    }
}

/// Takes 3 to 8 hubs, for 40 seeds each. Every third seed puts the last two into another area.
fn assign_areas(options: &mut Options) {
    let hub_count = [3, 4, 4, 5, 6, 7, 8][((options.seed - FIRST_QUORUM_SEED) / 40 % 7) as usize];
    options.hub_count = hub_count;
    options.node_hubs.iter_mut().for_each(|hub| *hub %= hub_count);
    if options.seed % 3 == 1 {
        let areas = (0..hub_count).map(|hub| if hub + 2 < hub_count { "near" } else { "far" });
        let locations =
            areas.map(|area| HubLocation { area: Some(area.to_owned()), ..HubLocation::default() });
        options.hub_locations = locations.collect();
    }
}

/// Adds hubs until node 1 can have a group that shares no member with that of node 0.
fn assign_disjoint_groups(options: &mut Options) {
    for hub_count in 12.. {
        options.hub_count = hub_count;
        let simulation = Simulation::new(options.clone());
        let get_group = |hub| {
            simulation.federation().get_group(simulation.hub_id(hub)).expect("each hub has a group")
        };
        let first = get_group(options.node_hubs[0]);
        let is_disjoint = |hub: &usize| !get_group(*hub).members().any(|id| first.contains(id));
        if let Some(hub) = (0..hub_count).find(is_disjoint) {
            options.node_hubs[1] = hub;
            return;
        }
    }
}

impl Driver {
    fn wait_for_minutes(&mut self) {
        let duration = self.rng.random_range(SHORT_TTL..=LONG_WAIT);
        if self.simulation.now().duration_since(Default::default()) < MAX_WAIT_END / 4 {
            self.simulation.run_for(duration);
        }
    }

    fn wait_beyond_retention(&mut self) {
        let wait_end = self.simulation.now().duration_since(Default::default()) + RETENTION_WAIT;
        let has_rotation = self.simulation.history().observations().any(|observation| {
            matches!(observation, Observation::Attached { sequence_number: 1.., .. })
        });
        if has_rotation && wait_end < MAX_WAIT_END {
            self.simulation.run_for(RETENTION_WAIT);
        }
    }

    fn send_short_lived_message(&mut self) {
        let agents = self.choose_pair();
        let request = SendRequest {
            ttl_ms: Some(1 << self.rng.random_range(6..15)),
            ..SendRequest::new(agents[1].address.clone(), self.format_payload())
        };
        self.send_request(agents, MessageRequest::Send(request));
    }

    /// Sends a new payload under the key of a message that became final [`KEY_REUSE_DELAY`] ago.
    fn reuse_expired_key(&mut self) {
        let wait_end = self.simulation.now().duration_since(Default::default()) + KEY_REUSE_DELAY;
        if self.expired_messages.is_empty() && wait_end < MAX_WAIT_END {
            let mut messages = self.messages.clone();
            let is_expiring = |message| {
                self.simulation.get_result(message).is_some()
                    && matches!(self.simulation.get_request(message), MessageRequest::Send(request) if request.ttl_ms.is_some())
            };
            let get_id = |message| self.simulation.get_message_id(message);
            messages.retain(|&(message, _)| {
                is_expiring(message)
                    && !self
                        .messages
                        .iter()
                        .any(|&(other, _)| other > message && get_id(other) == get_id(message))
            });
            if messages.len() >= 3 {
                self.expired_messages = messages;
                self.simulation.run_for(KEY_REUSE_DELAY);
            }
        }
        let Some((message, agents)) = self.expired_messages.pop() else {
            return self.send_short_lived_message();
        };
        if let MessageRequest::Send(earlier) = self.simulation.get_request(message) {
            let request = SendRequest {
                idempotency_key: earlier.idempotency_key.clone(),
                ttl_ms: self.rng.random::<bool>().then_some(20_000),
                ..SendRequest::new(agents[1].address.clone(), self.format_payload())
            };
            self.send_request(agents, MessageRequest::Send(request));
        }
    }

    /// Repeats a delivered message that outlives the run.
    fn repeat_long_lived_message(&mut self) {
        let mut candidates = Vec::from_iter(self.messages.iter().map(|(message, _)| *message));
        candidates.retain(|message| {
            matches!(self.simulation.get_result(*message), Some(Ok(outcome)) if outcome.failure.is_none())
                && matches!(self.simulation.get_request(*message), MessageRequest::Send(request)
                    if request.ttl_ms.map(Duration::from_millis) > Some(2 * MAX_WAIT_END))
        });
        if !candidates.is_empty() {
            let message = self.choose_item(&candidates);
            self.simulation.repeat_request(message);
        }
    }

    /// Stops a sender until another fault restarts it, or else until the faults end.
    fn send_and_stay_offline(&mut self) {
        self.send_message();
        let (_, [sender, _]) = self.messages.last().expect("a message was just sent");
        let host = Host::Node(sender.node);
        self.run_for_hops(15);
        let kind = self.choose_item(&[StopKind::Graceful, StopKind::Kill]);
        self.simulation.request_stop(host, kind);
        self.repairs.push((u32::MAX, Repair::Start(host)));
    }

    /// Restores a sender to between two of its messages, which their recipient does not take.
    fn restore_sender_of_held_mail(&mut self) {
        let agents = self.choose_pair();
        let (sender_node, node) = (Host::Node(agents[0].node), agents[1].node);
        if self.rng.random() {
            self.simulation.set_consumer_mode(node, ConsumerMode::Idle);
            self.schedule_repair(1, Repair::ResumeConsumer(node));
        } else {
            self.stop_host(Host::Node(node));
        }
        let [backup, _] = [(); 2].map(|()| {
            let request = SendRequest::new(agents[1].address.clone(), self.format_payload());
            self.send_request(agents.clone(), MessageRequest::Send(request));
            self.run_for_hops(40);
            self.simulation.take_backup(sender_node)
        });
        self.restore_host(sender_node, &backup);
    }

    /// Waits about as long as a recipient does for new copies.
    fn wait_for_resealing(&mut self) {
        let duration = Duration::from_millis(self.rng.random_range(5000..25_000));
        if self.simulation.now().duration_since(Default::default()) < MAX_WAIT_END / 4 {
            self.simulation.run_for(duration);
        }
    }

    /// Kills the hub that serves a node, and waits until its backup can have taken over.
    fn force_failover(&mut self) {
        if !self.repairs.iter().any(|(_, repair)| matches!(repair, Repair::Start(Host::Hub(_)))) {
            let node = self.choose_node();
            let hub = Host::Hub(self.find_home_hub(node));
            self.simulation.request_stop(hub, StopKind::Kill);
            self.repairs.push((self.rng.random_range(3..20), Repair::Start(hub)));
            self.simulation.run_for(self.rng.random_range(Duration::ZERO..Duration::from_secs(4)));
        }
    }

    fn cancel_message(&mut self) {
        self.send_message();
        self.run_for_hops(10);
        let index = self.messages.len() - 1 - self.choose_biased_index(self.messages.len());
        let (message, [sender, _]) = self.messages[index].clone();
        let id = self.simulation.get_message_id(message);
        let key = MessageKey { agent: sender.name, id, send_id: None };
        let observation = Observation::CancellationRequested { sender: sender.id, id: key.id };
        self.simulation.world.record_observation(observation);
        self.simulation.submit_command(sender.node, OutboxCommand::Cancel(key));
    }

    fn reject_messages(&mut self) {
        let node = self.choose_node();
        self.simulation.set_consumer_mode(node, ConsumerMode::Reject);
        self.schedule_repair(1, Repair::ResumeConsumer(node));
    }

    fn block_sender(&mut self) {
        let [sender, recipient] = self.choose_pair();
        let observation = Observation::SenderBlocked { sender: sender.id, recipient: recipient.id };
        self.simulation.world.record_observation(observation);
        let removal =
            AccessRule { agent: Some(recipient.name), sender: Some(sender.address), access: None };
        let rule = AccessRule { access: Some(Access::Block), ..removal.clone() };
        self.simulation.submit_command(recipient.node, ContactsCommand::SetAccessRule(rule));
        self.rule_removals.push((recipient.node, removal.clone()));
        self.schedule_repair(1, Repair::SetAccessRule(recipient.node, removal));
    }

    /// Kills up to [`MAX_ATTEMPTS`] consumers in turn that ask for redelivery.
    fn exhaust_attempts(&mut self) {
        self.send_message();
        let node = self.messages.last().expect("a message was just sent").1[1].node;
        self.simulation.enable_redelivery(node, MAX_ATTEMPTS);
        self.simulation.set_consumer_mode(node, ConsumerMode::Hold);
        for _ in 0..self.rng.random_range(1..=MAX_ATTEMPTS) {
            self.simulation.run_for(Duration::from_secs(8));
            self.simulation.restart_consumer(node);
        }
        self.simulation.set_consumer_mode(node, ConsumerMode::Acknowledge);
    }

    pub(super) fn run_for_hops(&mut self, max_hop_count: u32) {
        let hop_count = self.rng.random_range(0..=max_hop_count);
        self.simulation.run_for(self.profile.compute_hop_time() * hop_count);
    }
}
