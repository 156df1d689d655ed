//! Revocations that must outlast their command, a restart and a restore.

use zoweave_node::keyring::KeyringStorage;
use zoweave_protocol::{KeyEvent, KeyState, RotationReason};

use super::clones::{clone_node, get_stable_states};
use super::moves::{build_move, move_agent};
use super::*;

fn read_last_event(simulation: &mut Simulation, agent: &Agent) -> KeyEvent {
    simulation.query_hub(0, agent.id).events.pop().unwrap()
}

fn can_rotate(simulation: &mut Simulation, secret: &RotationSecret, agent: &Agent) -> bool {
    let state = KeyState::from_verified_event(&read_last_event(simulation, agent));
    secret.can_rotate(&agent.name, &state)
}

/// Returns an emergency rotation of all agents, and the secrets that it supplies.
fn build_offline_revocation(
    simulation: &Simulation,
    replace_secret: bool,
) -> (IdentityCommand, Vec<RotationSecret>) {
    let mut secrets = simulation.keyring(0).take_secrets();
    secrets.extend(replace_secret.then(|| RotationSecret::from_bytes([7; 32])));
    let command = build_rotation_of_all(RotateRequest::emergency(replace_secret), 3 * SECOND);
    (supply_secrets(&secrets, command), secrets)
}

#[track_caller]
fn time_out_in_isolation(simulation: &mut Simulation, command: IdentityCommand) {
    simulation.stop_host(NODE, StopKind::Graceful);
    simulation.isolate_host(NODE);
    simulation.start_host(NODE);
    assert_eq!(call_for_agent(simulation, 0, command).unwrap_err().code, ErrorCode::Timeout);
}

/// Runs `command`, and returns a backup from between the two events of its change.
fn back_up_during_change(simulation: &mut Simulation, command: IdentityCommand) -> Backup {
    let request = simulation.submit_command(0, command);
    simulation.set_frame_filter(|_, _, frame| match frame {
        Frame::Session(SessionFrame::Login(logins)) if logins[0].tip.sequence_number > 0 => {
            FrameAction::Hold
        }
        _ => FrameAction::Deliver,
    });
    simulation.run_for(SECOND / 4);
    assert_eq!(list_agents(simulation, 0)[0].tip.sequence_number, 1);
    let backup = simulation.take_backup(NODE);
    simulation.clear_frame_filter();
    simulation.wait_for_reply(request);
    backup
}

#[test]
fn timed_out_revocation_resumes_after_a_restart_or_a_restore_and_only_once() {
    for (replace_secret, is_restored) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let (mut simulation, alice, _) = start_with_agents();
        let backup = simulation.take_backup(NODE);
        time_out_in_isolation(
            &mut simulation,
            build_rotation(&alice, RotateRequest::emergency(replace_secret)),
        );

        if is_restored {
            simulation.restore_host(NODE, &backup);
        }
        for _ in 0..2 {
            simulation.restart_host(NODE, StopKind::Kill);
            simulation.heal_partitions();
            simulation.run_for(WAIT);

            let event = read_last_event(&mut simulation, &alice);
            assert_eq!(event.sequence_number(), 1 + u32::from(replace_secret));
            assert!(event.claims_reason(RotationReason::Emergency));
        }
    }
}

#[test]
fn timed_out_revocation_finishes_without_its_supplied_secret() {
    for replace_secret in [false, true] {
        let (mut simulation, alice, bob) = start_with_agents();
        let (command, secrets) = build_offline_revocation(&simulation, replace_secret);
        time_out_in_isolation(&mut simulation, command);
        assert!(!simulation.get_node_status(0).has_rotation_secret);

        simulation.heal_partitions();
        simulation.run_for(WAIT);

        let event = read_last_event(&mut simulation, &alice);
        assert!(event.claims_reason(RotationReason::Emergency));
        assert!(can_rotate(&mut simulation, secrets.last().unwrap(), &alice));
        assert_messages_flow(&mut simulation, &alice, &bob);
    }
}

#[test]
fn revocation_that_lacks_its_secret_after_a_restart_is_reported_until_a_recovery() {
    for (replace_secret, stores_old_secret) in [(false, false), (true, false), (true, true)] {
        let (mut simulation, alice, _) = start_with_agents();
        let (command, secrets) = build_offline_revocation(&simulation, replace_secret);
        if stores_old_secret {
            simulation.keyring(0).append_secret(&secrets[0]).unwrap();
        }
        time_out_in_isolation(&mut simulation, command);

        simulation.restart_host(NODE, StopKind::Kill);
        simulation.heal_partitions();
        simulation.run_for(2 * WAIT);

        let info = simulation.get_agent_info(&alice);
        assert_eq!((info.state, info.tip.sequence_number), (AgentState::NeedsSecret, 0));
        let command = supply_secrets(&secrets, build_recovery(&alice));
        let info = call_for_agent(&mut simulation, 0, command).unwrap();
        assert_eq!(
            (info.witnessed, info.tip.sequence_number),
            (true, 1 + u32::from(replace_secret))
        );
        assert!(can_rotate(&mut simulation, secrets.last().unwrap(), &alice));
    }
}

#[test]
fn supplied_replacement_covers_the_agents_that_the_backup_lacks() {
    let (mut simulation, _, _) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    let late = simulation.create_agent(0, "late");
    let (command, secrets) = build_offline_revocation(&simulation, true);
    simulation.restore_host(NODE, &backup);
    simulation.run_for(SECOND);

    let results: BatchResults<AgentInfo> = simulation.call_node(0, command);

    assert_eq!(results.into_iter().flatten().filter(|info| info.witnessed).count(), 2);
    assert!(can_rotate(&mut simulation, &secrets[1], &late));
}

#[test]
fn revocation_of_all_takes_an_agent_that_is_discovered_later_from_a_running_copy() {
    for replace_secret in [false, true] {
        let (mut simulation, alice, _) = start_with_agents();
        let old_secret = simulation.keyring(0).load_secrets().unwrap().remove(0);
        simulation.stop_host(NODE, StopKind::Graceful);
        let copy = alice.on_node(clone_node(&mut simulation, true));
        simulation.start_host(Host::Node(copy.node));
        simulation.isolate_host(NODE);
        simulation.restore_host(NODE, &Backup::default());
        let command = build_rotation_of_all(RotateRequest::emergency(replace_secret), WAIT);
        let results: BatchResults<AgentInfo> = simulation.call_node(0, command);

        simulation.restart_host(NODE, StopKind::Kill);
        simulation.heal_partitions();
        simulation.run_for(WAIT);

        let states = get_stable_states(&mut simulation, [&alice, &copy]);
        assert_eq!(states, [AgentState::Attached, AgentState::Conflict]);
        assert!(matches!(results[..], [Err(ApiError { code: ErrorCode::Timeout, .. })]));
        assert_eq!(can_rotate(&mut simulation, &old_secret, &alice), !replace_secret);
        let carol = simulation.create_agent(0, "carol");
        simulation.restart_host(NODE, StopKind::Kill);
        simulation.run_for(WAIT);
        assert_eq!(simulation.get_agent_info(&carol).tip.sequence_number, 0);
    }
}

#[test]
fn copy_with_a_finished_revocation_in_its_journal_does_not_take_over() {
    for replace_secret in [false, true] {
        let (mut simulation, alice, _) = start_with_agents();
        let backup = simulation.take_backup(NODE);
        simulation.rotate_agent(&alice, RotateRequest::emergency(replace_secret));
        let copy = alice.on_node(simulation.clone_node(0, &backup, true));

        simulation.start_host(Host::Node(copy.node));

        let states = get_stable_states(&mut simulation, [&alice, &copy]);
        assert_eq!(states, [AgentState::Attached, AgentState::Conflict]);
    }
}

#[test]
fn backup_from_during_a_replacement_does_not_revert_a_later_one() {
    let (mut simulation, alice, _) = start_with_agents();
    let backup = back_up_during_change(
        &mut simulation,
        build_rotation(&alice, RotateRequest::emergency(true)),
    );
    simulation.rotate_agent(&alice, RotateRequest::emergency(true));

    simulation.restore_host(NODE, &backup);
    simulation.run_for(WAIT);

    let newest_secret = simulation.keyring(0).load_secrets().unwrap().remove(2);
    assert!(can_rotate(&mut simulation, &newest_secret, &alice));
    assert_eq!(simulation.get_agent_info(&alice).tip.sequence_number, 5);
}

#[test]
fn backup_from_during_a_move_does_not_revert_a_later_one() {
    let (mut simulation, alice, _) = start_with_agents();
    let command = build_move(&mut simulation, &[&alice], 2, false);
    let backup = back_up_during_change(&mut simulation, command);
    let expected_address = move_agent(&mut simulation, &alice, 3).address;

    simulation.restore_host(NODE, &backup);
    simulation.run_for(WAIT);

    let info = simulation.get_agent_info(&alice);
    assert_eq!((info.state, info.address), (AgentState::Attached, expected_address));
}

#[test]
fn journal_revokes_a_key_again_that_the_group_and_the_data_have_lost() {
    let (mut simulation, alice, _) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    let expected_tip = simulation.rotate_agent(&alice, RotateRequest::emergency(false)).tip;

    simulation.restore_disk(NODE, &backup);
    (0..6).for_each(|hub| simulation.restore_disk(Host::Hub(hub), &Backup::default()));
    simulation.start_stopped_hosts();
    simulation.run_for(WAIT);

    assert_eq!(read_last_event(&mut simulation, &alice).tip(), expected_tip);
}
