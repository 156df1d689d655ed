//! Agents that move to another hub or retire.

use std::cell::Cell;
use std::rc::Rc;

use zoweave_node::command::ContactsCommand;
use zoweave_node::keyring::KeyringStorage;
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::wire::session::Intent;
use zoweave_protocol::wire::{LookupFrame, RelayFrame};
use zoweave_sim::{MessageRequest, Observation};

use super::*;
use crate::federation_changes::publish_change;

pub(super) fn build_move(
    simulation: &mut Simulation,
    agents: &[&Agent],
    hub: usize,
    without_old_hub: bool,
) -> IdentityCommand {
    let request =
        MoveRequest { invitation: simulation.create_invitation(hub).to_string(), without_old_hub };
    let names = agents.iter().map(|agent| agent.name.clone()).collect();
    IdentityCommand::Move {
        request: MoveAgentsRequest { agents: names, all: agents.is_empty(), request },
        wait: WAIT,
    }
}

#[track_caller]
pub(crate) fn move_agent(simulation: &mut Simulation, agent: &Agent, hub: usize) -> AgentInfo {
    let command = build_move(simulation, &[agent], hub, false);
    let info = call_for_agent(simulation, agent.node, command).unwrap();
    assert_eq!(
        (info.state, &info.address),
        (AgentState::Attached, &Address::new(agent.id, format!("hub{hub}")))
    );
    info
}

pub(crate) fn remove_first_hub(simulation: &mut Simulation) {
    let base = simulation.federation().file().clone();
    let removal = FederationChange::RemoveHubs(vec!["hub0".into()]);
    let departure = publish_change(simulation, 3, &base, removal.clone());
    publish_change(simulation, 3, &departure, removal);
    simulation.run_for(SECOND);
}

/// With 14 hubs, the new hub is sometimes a cosigner of the old one and sometimes not.
#[test]
fn agent_moves_on_and_back_with_its_tasks_and_its_old_address() {
    let mut simulation = Simulation::start(Options { hub_count: 14, ..Options::default() });
    let [alice, bob, neighbor] = [(0, "alice"), (1, "bob"), (0, "neighbor")]
        .map(|(node, name)| simulation.create_agent(node, name));
    let task = open_task(&mut simulation, &bob, &alice);

    for hub in [3, 11, 0, 9] {
        let in_transit = simulation.send_message(&bob, &alice, "during the move");
        assert_eq!(move_agent(&mut simulation, &alice, hub).fence, 0);
        simulation.assert_delivered(in_transit);
        assert_messages_flow(&mut simulation, &alice, &bob);
        assert_messages_flow(&mut simulation, &alice, &neighbor);
    }

    let carol = simulation.create_agent(2, "carol");
    let first_contact = simulation.send_message(&carol, &alice, "to the old address");
    simulation.assert_delivered(first_contact);
    assert!(!is_task_ended(&mut simulation, &alice, task));
    assert_no_alerts(&simulation);
}

#[test]
fn log_of_several_pages_moves_with_its_receipts() {
    let mut simulation = Simulation::start(Options { hub_count: 14, ..Options::default() });
    let alice = simulation.create_agent(0, "alice");
    for _ in 0..70 {
        simulation.rotate_agent(&alice, RotateRequest::default());
    }
    for (hub, expected_length) in [(7, 73), (8, 75), (1, 77), (0, 79)] {
        move_agent(&mut simulation, &alice, hub);
        let events = simulation.query_hub(hub, alice.id).events;
        assert_eq!(events.iter().filter(|event| event.verify_receipt()).count(), expected_length);
    }
}

#[test]
fn whole_node_leaves_a_dead_hub_after_a_failover_without_a_recovery() {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    simulation.run_for(2 * SECOND);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.restart_host(NODE, StopKind::Kill);
    let queued = simulation.send_message(&bob, &alice, "while the hub is dead");
    simulation.wait_for_state(&alice, AgentState::Attached);

    let command = build_move(&mut simulation, &[], 3, true);
    let info = call_for_agent(&mut simulation, 0, command).unwrap();

    assert_eq!((info.state, info.fence), (AgentState::Attached, 0));
    assert!(!is_task_ended(&mut simulation, &alice, task));
    simulation.assert_delivered(queued);
    simulation.restart_host(NODE, StopKind::Graceful);
    assert_messages_flow(&mut simulation, &alice, &bob);
}

#[test]
fn whole_node_leaves_a_dead_hub_as_a_recovery() {
    let (mut simulation, alice, bob) = start_with_agents();
    // An acting primary would clear the agent, whose move is then no recovery.
    simulation.prevent_failover();
    let task = open_task(&mut simulation, &bob, &alice);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.restart_host(NODE, StopKind::Kill);
    let queued = simulation.send_message(&bob, &alice, "while the hub is dead");

    let command = build_move(&mut simulation, &[], 3, true);
    let info = call_for_agent(&mut simulation, 0, command).unwrap();

    assert_eq!((info.state, info.fence), (AgentState::Attached, 2));
    assert!(is_task_ended(&mut simulation, &alice, task));
    assert!(simulation.run_until(WAIT, |simulation| simulation.get_result(queued).is_some()));
    let reason = simulation.wait_for_outcome(queued).failure.map(|failure| failure.reason);
    assert_eq!(reason, Some(zoweave_protocol::FailureReason::OutcomeUnknown));
    simulation.restart_host(NODE, StopKind::Graceful);
    assert_messages_flow(&mut simulation, &alice, &bob);
    let carol = simulation.create_agent(0, "carol");
    assert_eq!(carol.address, Address::new(carol.id, "hub3"));
}

#[test]
fn backup_from_before_a_move_to_a_hub_with_a_lower_start_number_is_stale() {
    let (mut simulation, alice, bob) = start_with_agents();
    simulation.restart_host(HUB, StopKind::Graceful);
    assert_messages_flow(&mut simulation, &alice, &bob);
    let before_move = simulation.take_backup(NODE);
    move_agent(&mut simulation, &alice, 3);
    let after_move = simulation.take_backup(NODE);
    assert_messages_flow(&mut simulation, &alice, &bob);

    for (backup, expected_fence) in [(after_move, 3), (before_move, 4), (Backup::default(), 5)] {
        simulation.restore_host(NODE, &backup);
        assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, expected_fence);
    }
    assert_eq!(list_alert_kinds(&simulation, NODE), [AlertKind::Restored]);
}

#[test]
fn interrupted_move_can_be_repeated() {
    for delay_ms in (0..90).step_by(6) {
        let (mut simulation, alice, _) = start_with_agents();
        let command = build_move(&mut simulation, &[&alice], 3, false);
        simulation.submit_command(0, command);
        simulation.run_for(Duration::from_millis(delay_ms));

        simulation.restart_host(NODE, StopKind::Kill);

        assert_eq!(move_agent(&mut simulation, &alice, 3).fence, 0, "delay_ms = {delay_ms}");
        assert_no_alerts(&simulation);
    }
}

#[test]
fn agent_stays_if_the_new_hub_is_unreachable() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.stop_host(Host::Hub(3), StopKind::Kill);

    let command = build_move(&mut simulation, &[], 3, false);
    let error: ApiError = simulation.call_node(0, command);

    assert!(error.message.contains("new home hub"), "{error}");
    let info = simulation.rotate_agent(&alice, RotateRequest::emergency(false));
    assert_eq!((info.tip.sequence_number, info.address), (1, alice.address));
    let carol = simulation.create_agent(0, "carol");
    assert_eq!(carol.address, Address::new(carol.id, "hub0"));
}

#[test]
fn retired_agent_stays_retired_after_a_restore() {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    let backup = simulation.take_backup(NODE);

    let command = IdentityCommand::Retire { agents: vec![alice.name.clone()], wait: WAIT };
    let info = call_for_agent(&mut simulation, 0, command).unwrap();

    assert_eq!((info.state, info.tip.sequence_number), (AgentState::Retired, 2));
    assert!(is_task_ended(&mut simulation, &alice, task));
    let message = simulation.send_message(&bob, &alice, "too late");
    assert_eq!(
        simulation.wait_for_outcome(message).failure.unwrap().reason,
        FailureReason::Retired
    );
    simulation.restore_host(NODE, &backup);
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Retired).tip, info.tip);
}

#[test]
fn first_copy_that_waited_at_a_former_hub_is_fenced_after_a_restore() {
    let (mut simulation, alice, bob) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    simulation.set_frame_filter(|_, receiver, frame| match frame {
        Frame::Relay(RelayFrame::Transfer(_)) if receiver == HUB => FrameAction::Hold,
        _ => FrameAction::Deliver,
    });
    let message = simulation.send_message(&bob, &alice, "once");
    simulation.run_for(SECOND / 10);
    move_agent(&mut simulation, &alice, 3);
    simulation.assert_delivered(message);
    simulation.restore_host(NODE, &backup);
    simulation.wait_for_state(&alice, AgentState::Attached);

    move_agent(&mut simulation, &alice, 0);
    simulation.clear_frame_filter();
    simulation.run_for(SECOND);

    assert_eq!(simulation.history().count_handler_runs(message), 1);
}

#[test]
fn node_that_loses_its_disk_during_a_move_finds_its_agents_at_the_old_hub() {
    let (mut simulation, alice, bob) = start_with_agents();
    simulation.stop_host(HUB, StopKind::Kill);
    let command = build_move(&mut simulation, &[], 3, false);
    simulation.submit_command(0, command);
    simulation.run_for(SECOND);

    simulation.restore_host(NODE, &Backup::default());
    let carol = simulation.create_agent(0, "carol");
    assert_eq!(carol.address, Address::new(carol.id, "hub3"));
    simulation.start_host(HUB);

    simulation.wait_for_state(&alice, AgentState::Attached);
    assert_messages_flow(&mut simulation, &alice, &bob);
}

#[test]
fn restore_to_the_middle_of_a_move_is_reported_as_a_restore() {
    assert_restore_into_move_is_reported(true);
}

#[test]
fn restore_of_an_idle_agent_to_the_middle_of_a_move_is_reported_as_a_restore() {
    assert_restore_into_move_is_reported(false);
}

fn assert_restore_into_move_is_reported(has_traffic: bool) {
    let (mut simulation, alice, bob) = start_with_agents();
    simulation.set_frame_filter(|_, _, frame| match frame {
        Frame::Session(SessionFrame::Login(logins)) if logins[0].tip.sequence_number == 2 => {
            FrameAction::Hold
        }
        _ => FrameAction::Deliver,
    });
    let command = build_move(&mut simulation, &[&alice], 3, false);
    let request = simulation.submit_command(0, command);
    simulation.run_for(SECOND);
    let backup = simulation.take_backup(NODE);
    simulation.clear_frame_filter();
    simulation.wait_for_reply(request);
    if has_traffic {
        assert_messages_flow(&mut simulation, &alice, &bob);
    }

    simulation.restore_host(NODE, &backup);

    simulation.wait_for_state(&alice, AgentState::Attached);
    assert_eq!(list_alert_kinds(&simulation, NODE), [AlertKind::Restored]);
}

#[test]
fn backup_from_before_a_move_recovers_without_the_old_hub() {
    let (mut simulation, alice, _) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    let command = build_move(&mut simulation, &[], 3, false);
    call_for_agent(&mut simulation, 0, command).unwrap();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.restore_host(NODE, &backup);
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 3);

    remove_first_hub(&mut simulation);
    for (backup, expected_fence) in [(backup, 4), (Backup::default(), 5)] {
        simulation.restore_host(NODE, &backup);
        assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, expected_fence);
    }
}

#[test]
fn move_completes_once_an_unreachable_cosigner_is_replaced() {
    let mut simulation = Simulation::start(Options { hub_count: 8, ..Options::default() });
    let alice = simulation.create_agent(0, "alice");
    let command = build_move(&mut simulation, &[], 1, true);
    simulation.set_frame_filter(|_, receiver, frame| match (receiver, frame) {
        (Host::Hub(3..=5), Frame::Lookup(LookupFrame::SubmitEvents(_))) => FrameAction::Drop,
        _ => FrameAction::Deliver,
    });
    assert_eq!(call_for_agent(&mut simulation, 0, command).unwrap().cosigner_count, 2);

    let base = simulation.federation().file().clone();
    publish_change(&mut simulation, 1, &base, FederationChange::RemoveHubs(vec!["hub5".into()]));

    simulation.wait_for_state(&alice, AgentState::Attached);
}

#[test]
fn move_without_the_old_hubs_verdict_does_not_attach_without_the_secret() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.set_frame_filter(|_, receiver, frame| match frame {
        Frame::Session(SessionFrame::Login(logins))
            if receiver == HUB && logins[0].tip.sequence_number == 2 =>
        {
            FrameAction::Drop
        }
        _ => FrameAction::Deliver,
    });
    let command = build_move(&mut simulation, &[&alice], 3, false);
    call_for_agent(&mut simulation, 0, command).unwrap();
    simulation.run_for(5 * WAIT);
    assert_eq!(simulation.get_agent_info(&alice).fence, 0, "only the operator ends the wait");
    let command = build_move(&mut simulation, &[&alice], 3, true);
    call_for_agent(&mut simulation, 0, command).unwrap();
    let secrets = simulation.keyring(0).take_secrets();

    simulation.run_for(2 * WAIT);

    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::NeedsSecret);
    simulation.keyring(0).append_secret(&secrets[0]).unwrap();
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 3);
}

#[test]
fn key_that_was_revoked_before_the_first_attach_at_the_new_hub_gets_no_notice() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.set_frame_filter(|sender, receiver, frame| match (sender, receiver, frame) {
        (NODE, Host::Hub(3), Frame::Session(SessionFrame::Login(logins)))
            if logins[0].intent != Intent::PrepareMove =>
        {
            FrameAction::Drop
        }
        _ => FrameAction::Deliver,
    });
    let command = build_move(&mut simulation, &[&alice], 3, false);
    call_for_agent(&mut simulation, 0, command).unwrap();
    let backup = simulation.take_backup(NODE);
    assert!(simulation.rotate_agent(&alice, RotateRequest::emergency(false)).cosigner_count >= 3);

    let clone = simulation.clone_node(0, &backup, false);
    simulation.start_host(Host::Node(clone));
    simulation.run_for(SECOND);

    assert_eq!(simulation.get_agent_info(&alice.on_node(clone)).state, AgentState::NeedsSecret);
}

#[test]
fn recorded_move_that_no_hub_has_seen_is_asked_for_once() {
    let (mut simulation, alice, _) = start_with_agents();
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    simulation.set_frame_filter(move |_, _, frame| {
        let sequence_number = match frame {
            Frame::Session(SessionFrame::Login(logins)) => logins[0].tip.sequence_number,
            Frame::Lookup(LookupFrame::SubmitEvents(submissions)) => {
                counter.update(|count| count + 1);
                submissions[0].events[0].sequence_number()
            }
            _ => 0,
        };
        if sequence_number == 2 { FrameAction::Drop } else { FrameAction::Deliver }
    });
    let command = build_move(&mut simulation, &[&alice], 3, false);
    simulation.submit_command(0, command);
    simulation.wait_until(|simulation| {
        let mut observations = simulation.history().observations();
        observations.any(|observation| {
            matches!(observation, Observation::Attached { sequence_number: 1, .. })
        })
    });
    let backup = simulation.take_backup(NODE);
    simulation.run_for(SECOND / 10);

    simulation.stop_host(HUB, StopKind::Kill);
    simulation.restore_host(NODE, &backup);
    simulation.run_for(SECOND);

    assert!((10..30).contains(&request_count.get()), "{request_count:?}");
}

#[test]
fn power_loss_of_a_former_hub_that_is_the_backup_delays_mail_by_one_suspicion_timeout() {
    let (mut simulation, alice, bob) = start_with_agents();
    crate::session_log::select_backup(&mut simulation, 2, 0, true);
    move_agent(&mut simulation, &alice, 2);
    simulation.stop_host(HUB, StopKind::PowerLoss);

    let sent_at = simulation.now();
    let first_contact = simulation.send_message(&alice, &bob, "needs a lookup");
    simulation.assert_delivered(first_contact);
    let elapsed = simulation.now().duration_since(sent_at);
    assert!(elapsed < 2 * SECOND, "the delivery took {elapsed:?}");
}

#[test]
fn power_loss_of_the_former_hub_delays_no_lookup() {
    let (mut simulation, alice, bob) = start_with_agents();
    crate::session_log::select_backup(&mut simulation, 2, 0, false);
    move_agent(&mut simulation, &alice, 2);
    simulation.stop_host(HUB, StopKind::PowerLoss);

    let sent_at = simulation.now();
    let first_contact = simulation.send_message(&alice, &bob, "needs a lookup");
    simulation.run_for(SECOND / 2);

    // The offer can take longer, because the stopped hub may be the backup of bob's group.
    let is_in_inbox = simulation.get_queue_sizes(bob.node).inbox_message_count == 1;
    assert!(is_in_inbox || simulation.history().count_handler_runs(first_contact) == 1);
    simulation.assert_delivered(first_contact);
    let elapsed = simulation.now().duration_since(sent_at);
    assert!(elapsed < 2 * SECOND, "the delivery took {elapsed:?}");
}

#[test]
fn abandoned_agent_moves_without_forking_the_log_that_its_former_cosigners_kept() {
    for is_restored in [false, true] {
        let (mut simulation, alice, bob) = start_with_agents();
        let backup = simulation.take_backup(NODE);
        for _ in 0..3 {
            simulation.rotate_agent(&alice, RotateRequest::default());
        }
        assert_messages_flow(&mut simulation, &alice, &bob);
        simulation.stop_host(HUB, StopKind::PowerLoss);
        remove_first_hub(&mut simulation);
        if is_restored {
            simulation.restore_host(NODE, &backup);
        }
        // The node fetches the federation file from another hub meanwhile.
        simulation.run_for(6 * WAIT);
        assert_eq!(simulation.get_node_status(0).federation_version, 3);

        let command = build_move(&mut simulation, &[], 3, true);
        let info = call_for_agent(&mut simulation, 0, command).unwrap();

        assert_eq!((info.state, info.tip.sequence_number), (AgentState::Attached, 5));
        assert_messages_flow(&mut simulation, &Agent { address: info.address, ..alice }, &bob);
    }
}

#[test]
fn unused_alias_leads_to_an_agent_whose_former_hub_was_removed() {
    let (mut simulation, alice, bob) = start_with_agents();
    let unknown_address = Address::new(AgentId::MIN, "hub0");
    for (alias, address) in [("moved", alice.address.clone()), ("unknown", unknown_address)] {
        let request = AddContactRequest { alias: alias.parse().unwrap(), address, replace: false };
        simulation.call_node::<Contact>(bob.node, ContactsCommand::Add(request));
    }
    move_agent(&mut simulation, &alice, 3);
    remove_first_hub(&mut simulation);
    simulation.stop_host(HUB, StopKind::PowerLoss);

    let [to_moved, to_unknown] = ["moved", "unknown"].map(|alias| {
        let request = SendRequest::new(alias.parse().unwrap(), alias);
        simulation.send_request(&bob, MessageRequest::Send(request))
    });

    simulation.assert_delivered(to_moved);
    let failure = simulation.wait_for_outcome(to_unknown).failure;
    assert_eq!(failure.map(|failure| failure.reason), Some(FailureReason::UnknownRecipient));
}
