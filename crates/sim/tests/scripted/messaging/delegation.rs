//! Alice acts for an organization on node 2 and hub 2, and writes to bob.

mod dishonest_parties;

use std::sync::{Arc, Mutex};

use zoweave_client::types::{
    Access, AccessRule, AgentState, CardRequest, Listing, PollRequest, RotateRequest,
    SearchRequest, SearchResponse,
};
use zoweave_node::command::{ContactsCommand, DirectoryCommand, IdentityCommand};
use zoweave_protocol::delegation::{Delegation, DelegationChain, Revocation};
use zoweave_protocol::settings::SettingOverrides;
use zoweave_protocol::wire::{BroadcastFrame, LookupFrame};
use zoweave_protocol::{
    Domain, KeyEvent, KeyState, RotationReason, RotationSecret, Settings, Signature, SigningKey,
    Statement,
};
use zoweave_sim::{Backup, ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox, poll_payloads};
use super::*;

const DAY: Duration = Duration::from_hours(24);
const ORGANIZATION_NODE: Host = Host::Node(2);
const ORGANIZATION_HUB: Host = Host::Hub(2);

struct Deployment {
    simulation: Simulation,
    organization: Agent,
    alice: Agent,
    bob: Agent,
}

impl Deployment {
    fn start() -> Self {
        Self::start_with(Options::default())
    }

    fn start_with(options: Options) -> Self {
        let options = Options { hub_count: 6, node_hubs: vec![0, 1, 2], ..options };
        let (mut simulation, alice, bob) = start_pair_with(options);
        let organization = simulation.create_agent(2, "organization");
        simulation.delegate_to(&organization, &alice, DAY);
        Self { simulation, organization, alice, bob }
    }

    #[track_caller]
    fn assert_delegators(&mut self, sender: &Agent, expected: &[&Agent]) {
        let message = self.simulation.send_message(sender, &self.bob, "hello");
        self.simulation.assert_delivered(message);
        let handled = self.simulation.history().list_handled_messages(1);
        let expected = Vec::from_iter(expected.iter().map(|agent| agent.id));
        assert_eq!(handled.last().unwrap().delegators, expected);
    }

    #[track_caller]
    fn assert_alice_is_delegate(&mut self) {
        self.assert_delegators(&self.alice.clone(), &[&self.organization.clone()]);
    }

    #[track_caller]
    fn assert_refused(&mut self, sender: &Agent, reason: FailureReason) {
        let message = self.simulation.send_message(sender, &self.bob, "refused");
        assert_failed(&mut self.simulation, message, reason, false);
    }

    #[track_caller]
    fn assert_alice_is_revoked(&mut self) {
        self.assert_refused(&self.alice.clone(), FailureReason::InvalidDelegation);
    }

    fn revoke_alice(&mut self) {
        self.simulation.revoke_delegation(&self.organization, &self.alice);
    }

    fn create_delegate(&mut self, delegator: &Agent, name: &str) -> Agent {
        let agent = self.simulation.create_agent(0, name);
        self.simulation.delegate_to(delegator, &agent, DAY);
        agent
    }

    fn set_rule(&mut self, sender: Option<&Agent>, access: Access) {
        let sender = sender.map(|agent| agent.address.clone());
        let rule = AccessRule { agent: None, sender, access: Some(access) };
        self.simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    }

    fn read_organization_log(&mut self) -> Vec<KeyEvent> {
        self.simulation.query_hub(2, self.organization.id).events
    }

    fn get_organization_secret(&self) -> RotationSecret {
        use zoweave_node::keyring::KeyringStorage;
        self.simulation.keyring(2).load_secrets().unwrap().remove(0)
    }

    /// Gives alice a chain that `key` has signed in the organization's name, at its inception.
    fn forge_chain(&mut self, key: &SigningKey) {
        let state = KeyState::from_verified_event(&self.read_organization_log()[0]);
        let KeyState { agent: delegator, home_hub, tip, .. } = state;
        let (delegate, expires_at) = (self.alice.id, self.simulation.wall_time() + DAY);
        let value = (delegator, home_hub, tip, delegate, expires_at, None::<Signature>);
        let signature = key.sign(Domain::Delegation, &value);
        let key = key.public_key();
        let link = Delegation { delegator, home_hub, tip, delegate, expires_at, key, signature };
        self.simulation.set_chain(&self.alice, Some(DelegationChain::new(link, None).to_string()));
    }
}

#[test]
fn handler_sees_the_whole_chain_and_a_fifth_link_is_refused() {
    let mut deployment = Deployment::start();
    let mut chain = vec![deployment.alice.clone(), deployment.organization.clone()];
    for name in ["second", "third", "fourth"] {
        let agent = deployment.create_delegate(&chain[0], name);
        deployment.assert_delegators(&agent, &Vec::from_iter(&chain));
        chain.insert(0, agent);
    }
    let Deployment { simulation, bob, .. } = &mut deployment;
    let request = simulation.submit_delegation(&chain[0], bob, DAY);
    let error = ApiError::try_from(simulation.wait_for_reply(request).unwrap()).unwrap();
    assert_eq!(error.code, ErrorCode::InvalidRequest, "{error}");
    simulation.check_promises().unwrap();
}

#[test]
fn known_chain_needs_no_lookup_and_no_time() {
    let mut deployment = Deployment::start();
    let plain = deployment.simulation.create_agent(0, "plain");
    deployment.assert_delegators(&plain, &[]);
    deployment.assert_alice_is_delegate();
    let Deployment { simulation, organization, alice, .. } = &mut deployment;
    simulation.rotate_agent(organization, RotateRequest::default());
    simulation.rotate_agent(alice, RotateRequest::default());
    simulation.run_for(Duration::from_secs(5));
    simulation.set_frame_filter(|sender, _, frame| {
        let is_query = matches!(frame, Frame::Lookup(LookupFrame::Query(_)));
        assert!(!(sender == BOB_NODE && is_query), "bob's node sent {frame:?}");
        FrameAction::Deliver
    });
    deployment.assert_alice_is_delegate();
}

#[test]
fn chain_outlives_notices_while_the_organization_is_offline() {
    let notice_ttl = Duration::from_secs(60);
    let overrides = SettingOverrides { notice_ttl: Some(notice_ttl), ..Default::default() };
    let settings = Settings::new(overrides).unwrap();
    let mut deployment = Deployment::start_with(Options { settings, ..Options::default() });
    deployment.simulation.stop_host(ORGANIZATION_NODE, StopKind::Graceful);
    for _ in 0..2 {
        deployment.simulation.run_for(3 * notice_ttl);
        deployment.assert_alice_is_delegate();
    }
}

#[test]
fn revocation_ends_one_delegate_and_its_descendants_until_a_new_delegation() {
    let mut deployment = Deployment::start();
    let (organization, alice) = (deployment.organization.clone(), deployment.alice.clone());
    let (child, sibling) = (
        deployment.create_delegate(&alice, "child"),
        deployment.create_delegate(&organization, "sibling"),
    );
    for _ in 0..2 {
        deployment.assert_alice_is_delegate();
        deployment.revoke_alice();
        deployment.assert_alice_is_revoked();
        deployment.assert_refused(&child, FailureReason::InvalidDelegation);
        deployment.assert_delegators(&sibling, &[&organization]);
        deployment.simulation.delegate_to(&organization, &alice, DAY);
    }
    deployment.simulation.check_promises().unwrap();
}

#[test]
fn stored_message_fails_once_its_chain_has_ended() {
    let endings: [fn(&mut Deployment); 4] = [
        Deployment::revoke_alice,
        |Deployment { simulation, organization, .. }| {
            simulation.rotate_agent(organization, RotateRequest::emergency(false));
        },
        |Deployment { simulation, organization, .. }| {
            let (agents, wait) = (vec![organization.name.clone()], Duration::from_secs(30));
            simulation
                .call_node::<zoweave_node::Reply>(2, IdentityCommand::Retire { agents, wait });
        },
        |deployment| deployment.simulation.run_for(Duration::from_secs(60)),
    ];
    for end_chain in endings {
        let mut deployment = Deployment::start();
        let Deployment { simulation, organization, alice, bob } = &mut deployment;
        simulation.delegate_to(organization, alice, Duration::from_secs(60));
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        simulation.run_for(Duration::from_secs(15));
        let message = simulation.send_message(alice, bob, "stored");
        simulation.run_for(SETTLE_TIME);
        assert_eq!(simulation.get_queue_sizes(1).inbox_message_count, 1);
        end_chain(&mut deployment);
        let simulation = &mut deployment.simulation;
        simulation.run_for(SETTLE_TIME);
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        assert_failed(simulation, message, FailureReason::InvalidDelegation, false);
    }
}

#[test]
fn renewed_chain_replaces_that_of_a_stored_message() {
    let Deployment { mut simulation, organization, alice, bob } = Deployment::start();
    simulation.delegate_to(&organization, &alice, Duration::from_secs(60));
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.run_for(Duration::from_secs(15));
    let message = simulation.send_message(&alice, &bob, "stored");
    simulation.run_for(SETTLE_TIME);
    simulation.delegate_to(&organization, &alice, DAY);
    simulation.run_for(Duration::from_secs(60));
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(message);
}

#[test]
fn revocation_reaches_a_recipient_without_the_delay_of_a_routine_rotation() {
    let mut deployment = Deployment::start();
    deployment.assert_alice_is_delegate();
    deployment.revoke_alice();
    deployment.simulation.run_for(Duration::from_millis(30));
    deployment.assert_alice_is_revoked();
}

#[test]
fn revocation_needs_no_home_hub() {
    let mut deployment = Deployment::start();
    deployment.assert_alice_is_delegate();
    deployment.simulation.stop_host(ORGANIZATION_HUB, StopKind::Kill);
    let start = deployment.simulation.now();
    deployment.revoke_alice();
    deployment.simulation.run_for(Duration::from_secs(2));
    deployment.assert_alice_is_revoked();
    assert!(deployment.simulation.now().duration_since(start) < Duration::from_secs(10));
}

#[test]
#[should_panic(expected = "bug 95.2: the task has ended")]
fn revocation_during_a_hub_crash_ends_no_task_of_the_delegator() {
    let mut deployment = Deployment::start();
    let Deployment { simulation, organization, bob, .. } = &mut deployment;
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let (task, _) = simulation.open_task(organization, bob, "work");
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(ORGANIZATION_HUB, StopKind::Kill);
    deployment.revoke_alice();
    let Deployment { simulation, organization, .. } = &mut deployment;
    simulation.start_host(ORGANIZATION_HUB);
    simulation.run_for(SETTLE_TIME);
    let task = simulation.get_task(organization, task, Duration::ZERO).unwrap();
    assert!(task.reason.is_none(), "bug 95.2: the task has ended: {task:?}");
}

#[test]
fn revocation_survives_restores_of_the_delegator_its_hub_and_the_recipient() {
    let mut deployment = Deployment::start();
    deployment.assert_alice_is_delegate();
    let hosts = [ORGANIZATION_NODE, ORGANIZATION_HUB, BOB_NODE, BOB_HUB];
    let backups = hosts.map(|host| deployment.simulation.take_backup(host));
    deployment.revoke_alice();
    deployment.simulation.run_for(SETTLE_TIME);
    for (host, backup) in hosts.into_iter().zip(&backups) {
        deployment.simulation.restore_host(host, backup);
    }
    deployment.simulation.wait_for_state(&deployment.bob, AgentState::Attached);
    deployment.assert_alice_is_revoked();
    deployment.simulation.check_promises().unwrap();
}

#[test]
fn restored_delegator_repeats_a_revocation_that_no_hub_has() {
    let mut deployment = Deployment::start();
    let Deployment { simulation, organization, alice, .. } = &mut deployment;
    let hosts = Vec::from_iter((0..6).map(Host::Hub).chain([ORGANIZATION_NODE]));
    let backups: Vec<Backup> = hosts.iter().map(|&host| simulation.take_backup(host)).collect();
    let revoking_tip = simulation.revoke_delegation(organization, alice).tip;
    hosts.iter().for_each(|&host| simulation.stop_host(host, StopKind::Kill));
    hosts.iter().zip(&backups).for_each(|(&host, backup)| simulation.restore_disk(host, backup));
    simulation.start_stopped_hosts();
    simulation.run_for(Duration::from_secs(10));
    let (agents, wait) = (vec![organization.name.clone()], Duration::from_secs(30));
    let command = IdentityCommand::RecoverLostRotations { agents, lost_rotation_count: 0, wait };
    simulation.call_node::<zoweave_node::Reply>(2, command);
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(deployment.read_organization_log()[2].tip(), revoking_tip);
    deployment.assert_alice_is_revoked();
}

#[test]
fn no_stored_key_of_the_delegator_signs_a_delegation() {
    let mut deployment = Deployment::start();
    deployment.simulation.rotate_agent(&deployment.organization, RotateRequest::default());
    let secret = deployment.get_organization_secret();
    for sequence_number in [0, 1] {
        deployment.forge_chain(&secret.derive_keys("organization", sequence_number).signing_key);
        deployment.assert_alice_is_revoked();
    }
    deployment.forge_chain(&secret.derive_rotation_key("organization", 1));
    deployment.assert_alice_is_delegate();
    deployment.simulation.rotate_agent(&deployment.organization, RotateRequest::emergency(true));
    deployment.simulation.run_for(SETTLE_TIME);
    deployment.forge_chain(&secret.derive_rotation_key("organization", 1));
    deployment.assert_alice_is_revoked();
}

#[test]
fn thief_of_later_signing_keys_cannot_undo_an_emergency_rotation() {
    let mut deployment = Deployment::start();
    deployment.simulation.rotate_agent(&deployment.organization, RotateRequest::emergency(false));
    deployment.simulation.run_for(SETTLE_TIME);
    let (secret, log) = (deployment.get_organization_secret(), deployment.read_organization_log());
    assert_eq!(log.last().unwrap().revocation(), Some(Revocation::ALL));
    let events = log[1..].iter().map(|event| {
        let (fence, reason) = (event.sequence_number(), RotationReason::Restored);
        let key = secret.derive_keys("organization", fence).signing_key;
        event.with_statement(Statement { fence, reason }, &key)
    });
    deployment.simulation.show_events(2, events.collect());
    deployment.assert_alice_is_revoked();
}

#[test]
fn rotation_without_its_statement_withholds_the_chain_until_that_arrives() {
    let mut deployment = Deployment::start();
    deployment.assert_alice_is_delegate();
    let Deployment { simulation, organization, alice, bob } = &mut deployment;
    simulation.set_frame_filter(|_, receiver, frame| {
        let events: Vec<&mut KeyEvent> = match frame {
            Frame::Broadcast(BroadcastFrame::LaterEvents(events)) => events.iter_mut().collect(),
            Frame::Lookup(LookupFrame::Answer(answers)) => {
                answers.iter_mut().flat_map(|answer| &mut answer.events).collect()
            }
            _ => Vec::new(),
        };
        for event in events.into_iter().filter(|_| receiver == BOB_NODE) {
            let statement = Statement { fence: 0, reason: RotationReason::Routine };
            *event = event.with_statement(statement, &SigningKey::from_seed([9; 32]));
        }
        FrameAction::Deliver
    });
    simulation.rotate_agent(organization, RotateRequest::default());
    simulation.run_for(SETTLE_TIME);
    let message = simulation.send_message(alice, bob, "withheld");
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(simulation.history().count_handler_runs(message), 0);
    simulation.clear_frame_filter();
    simulation.assert_delivered(message);
}

#[test]
fn rules_name_a_delegator() {
    let mut deployment = Deployment::start();
    let (organization, alice) = (deployment.organization.clone(), deployment.alice.clone());
    let child = deployment.create_delegate(&alice, "child");
    let stranger = deployment.simulation.create_agent(0, "stranger");
    deployment.set_rule(None, Access::Block);
    deployment.set_rule(Some(&organization), Access::Allow);
    deployment.assert_refused(&alice, FailureReason::Blocked);
    deployment.set_rule(Some(&organization), Access::AllowDelegates);
    deployment.assert_delegators(&child, &[&alice, &organization]);
    deployment.assert_refused(&stranger, FailureReason::Blocked);
    deployment.set_rule(Some(&alice), Access::Block);
    deployment.assert_refused(&child, FailureReason::Blocked);
}

#[test]
fn flood_of_blocked_senders_does_not_keep_out_an_allowed_delegate() {
    let mut deployment = Deployment::start();
    let (organization, alice) = (deployment.organization.clone(), deployment.alice.clone());
    let child = deployment.create_delegate(&alice, "child");
    let stranger = deployment.simulation.create_agent(0, "stranger");
    deployment.set_rule(None, Access::Block);
    deployment.set_rule(Some(&organization), Access::AllowDelegates);
    let Deployment { simulation, bob, .. } = &mut deployment;
    send_burst(simulation, &stranger, &SendRequest::new(bob.address.clone(), "flood"), 4300);
    simulation.run_for(Duration::from_secs(5));
    let messages = send_numbered(simulation, &child, bob, 20);
    assert_delivered_in_order(simulation, &messages, Duration::from_secs(1));
}

#[test]
fn search_returns_only_the_verified_delegates_of_a_delegator() {
    let mut deployment = Deployment::start();
    let organization = deployment.organization.clone();
    let sibling = deployment.create_delegate(&organization, "sibling");
    let stranger = deployment.simulation.create_agent(0, "stranger");
    for agent in [&deployment.alice, &sibling, &stranger] {
        let card = Some(CardRequest { title: "billing".into(), ..CardRequest::default() });
        let command = DirectoryCommand::SetCard { agent: agent.name.clone(), card };
        deployment.simulation.call_node::<Listing>(0, command);
    }
    deployment.revoke_alice();
    for (delegator, expected_count) in [(Some(organization.address.clone()), 1), (None, 3)] {
        let request = SearchRequest { query: "bill".into(), delegator, ..SearchRequest::default() };
        let response: SearchResponse =
            deployment.simulation.call_node(1, DirectoryCommand::Search(request));
        assert_eq!(response.items.len(), expected_count);
        for item in response.items {
            let expected = Vec::from_iter((item.id == sibling.id).then_some(organization.id));
            assert_eq!(item.delegators, expected);
        }
    }
}

#[test]
fn revocation_fails_a_task_at_the_next_update_of_the_delegate() {
    let Deployment { mut simulation, organization, alice, bob } = Deployment::start();
    let (task, request) = simulation.open_task(&alice, &bob, "work");
    simulation.assert_delivered(request);
    simulation.revoke_delegation(&organization, &alice);
    simulation.run_for(SETTLE_TIME);
    let update =
        || MessageRequest::UpdateTask(task, zoweave_client::types::UpdateTaskRequest::default());
    let updates = [&alice, &alice, &bob].map(|agent| {
        let message = simulation.send_request(agent, update());
        simulation.run_for(Duration::from_millis(1));
        message
    });
    assert_failed(&mut simulation, updates[0], FailureReason::InvalidDelegation, false);
    simulation.run_for(SETTLE_TIME);
    for agent in [&alice, &bob] {
        assert!(simulation.get_task(agent, task, SETTLE_TIME).unwrap().state.is_terminal());
    }
    simulation.check_promises().unwrap();
}

/// P4 rests on the sender's own expiry here, since the recipient cannot report the claim as unprocessed.
#[test]
fn withheld_claim_with_an_ended_chain_fails_at_its_expiry() {
    let Deployment { mut simulation, organization, alice, bob } = Deployment::start();
    let ttl = Duration::from_secs(20);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let message = send_with_ttl(&mut simulation, &alice, &bob, ttl);
    simulation.run_for(SETTLE_TIME);
    simulation.revoke_delegation(&organization, &alice);
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.run_for(ttl + Duration::from_secs(2));
    let failure = simulation.get_result(message).unwrap().as_ref().unwrap().failure.unwrap();
    assert_eq!((failure.reason, failure.may_have_been_processed), (FailureReason::Expired, true));
    simulation.check_promises().unwrap();
}

#[test]
fn expired_claim_with_an_ended_chain_blocks_no_later_message() {
    let Deployment { mut simulation, organization, alice, bob } = Deployment::start();
    let ttl = Duration::from_secs(20);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    send_with_ttl(&mut simulation, &alice, &bob, ttl);
    simulation.run_for(SETTLE_TIME);
    simulation.revoke_delegation(&organization, &alice);
    simulation.run_for(SETTLE_TIME);
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.run_for(2 * ttl);
    simulation.set_chain(&alice, None);

    let message = simulation.send_message(&alice, &bob, "later");
    simulation.run_for(ttl);

    assert_eq!(simulation.history().count_handler_runs(message), 1);
    simulation.check_promises().unwrap();
}

#[test]
fn copy_that_arrives_after_its_expiry_follows_no_later_message() {
    let Deployment { mut simulation, organization, alice, bob } = Deployment::start();
    let ttl = Duration::from_secs(20);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    send_with_ttl(&mut simulation, &alice, &bob, ttl);
    simulation.run_for(SETTLE_TIME);
    let mut consumer = PollRequest { lease_ms: 60_000, ..create_consumer("consumer", 3) };
    // This response counts as lost, since no later poll has its cursor.
    let first_id = poll_inbox(&mut simulation, &mut consumer.clone())[0].id;
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    let delayed_copies = Arc::new(Mutex::new(Vec::new()));
    let copies = delayed_copies.clone();
    simulation.set_frame_filter(move |_, receiver, frame| {
        if let (BOB_NODE, Frame::Relay(RelayFrame::Transfer(transfers))) = (receiver, frame) {
            let removed =
                transfers.extract_if(.., |item| item.envelope.header.message_id == first_id);
            copies.lock().unwrap().extend(removed);
        }
        FrameAction::Deliver
    });
    simulation.revoke_delegation(&organization, &alice);
    simulation.set_chain(&alice, None);
    simulation.send_message(&alice, &bob, "later");
    simulation.run_for(ttl);
    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "later");

    assert!(!delayed_copies.lock().unwrap().is_empty(), "the sender has sealed no new copy");
    simulation.set_frame_filter(move |_, receiver, frame| {
        if let (BOB_NODE, Frame::Relay(RelayFrame::Transfer(transfers))) = (receiver, frame) {
            transfers.append(&mut delayed_copies.lock().unwrap());
        }
        FrameAction::Deliver
    });
    simulation.send_message(&alice, &bob, "last");
    simulation.run_for(SETTLE_TIME);

    let messages = poll_inbox(&mut simulation, &mut consumer);
    let payloads = messages.iter().map(|message| message.payload.as_text().unwrap());
    assert_eq!(Vec::from_iter(payloads), ["last"]);
}
