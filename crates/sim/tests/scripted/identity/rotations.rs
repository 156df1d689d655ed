//! Routine and emergency rotations, and changes of secret.

use zoweave_node::keyring::KeyringStorage;

use super::*;

fn has_seen_emergency(simulation: &Simulation, node: usize, expected: Tip) -> bool {
    let is_match = |event: &&EventData| matches!(event, EventData::PinAdvanced { tip, emergency: true, .. } if *tip == expected);
    simulation.history().list_events(node).iter().any(is_match)
}

#[test]
fn rotation_of_an_attached_agent_ends_no_task() {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    for (request, expected) in [
        (RotateRequest::default(), 1),
        (RotateRequest::emergency(false), 2),
        (RotateRequest::emergency(true), 4),
    ] {
        let info = simulation.rotate_agent(&alice, request);
        assert_eq!((info.tip.sequence_number, info.fence, info.witnessed), (expected, 0, true));
        assert_messages_flow(&mut simulation, &alice, &bob);
    }
    assert!(!is_task_ended(&mut simulation, &alice, task));
    assert_no_alerts(&simulation);
}

#[test]
fn routine_rotation_waits_for_the_attach() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(SECOND);

    let result =
        call_for_agent(&mut simulation, 0, build_rotation(&alice, RotateRequest::default()));

    assert_eq!(result.unwrap_err().code, ErrorCode::Timeout);
    assert_eq!(simulation.get_agent_info(&alice).tip.sequence_number, 0);
    simulation.start_host(HUB);
    simulation.run_for(2 * SECOND);
    let info = simulation.get_agent_info(&alice);
    assert_eq!((info.tip.sequence_number, info.fence), (1, 0));
}

#[test]
fn emergency_rotation_spreads_without_the_home_hub_and_counts_as_a_recovery() {
    for replace_secret in [false, true] {
        let (mut simulation, alice, bob) = start_with_agents();
        simulation.prevent_failover();
        let task = open_task(&mut simulation, &bob, &alice);
        simulation.stop_host(HUB, StopKind::Kill);
        simulation.run_for(SECOND);

        let info = simulation.rotate_agent(&alice, RotateRequest::emergency(replace_secret));

        assert_eq!((info.fence, info.witnessed), (info.tip.sequence_number, false));
        assert!(info.cosigner_count >= 3);
        simulation.run_for(2 * SECOND);
        assert!(has_seen_emergency(&simulation, bob.node, info.tip));
        assert!(is_task_ended(&mut simulation, &alice, task));
        simulation.start_host(HUB);
        assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).tip, info.tip);
        assert_no_alerts(&simulation);
    }
}

#[test]
fn emergency_rotation_spreads_although_the_home_hub_ignores_it() {
    let (mut simulation, alice, bob) = start_with_agents();
    simulation.resolve_agent(bob.node, &alice);
    simulation.set_frame_filter(|_, receiver, _| {
        if receiver == HUB { FrameAction::Drop } else { FrameAction::Deliver }
    });

    simulation.submit_rotation(&alice, RotateRequest::emergency(false));
    simulation.run_for(2 * SECOND);

    let tip = simulation.get_agent_info(&alice).tip;
    assert!(has_seen_emergency(&simulation, bob.node, tip));
}

#[test]
fn restored_node_asks_the_cosigners_before_an_emergency_rotation() {
    [false, true].into_iter().for_each(assert_restored_node_asks_the_cosigners);
}

fn assert_restored_node_asks_the_cosigners(has_failover: bool) {
    let (mut simulation, alice, _) = start_with_agents();
    if has_failover {
        // Lets the nodes open their standby links.
        simulation.run_for(2 * SECOND);
    } else {
        simulation.prevent_failover();
    }
    let backup = simulation.take_backup(NODE);
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.restore_host(NODE, &backup);

    let info = simulation.rotate_agent(&alice, RotateRequest::emergency(false));

    assert_eq!((info.tip.sequence_number, info.fence), (3, 3));
}

/// The home hub stores event `hidden` and crashes before any cosigner hears of it. The node is
/// restored, replaces its secret through the cosigners, and the hub returns.
#[test]
fn event_hidden_by_a_restore_causes_no_fork() {
    [false, true].into_iter().for_each(assert_hidden_event_causes_no_fork);
}

fn assert_hidden_event_causes_no_fork(has_failover: bool) {
    let routine_replacement = RotateRequest { emergency: false, replace_secret: Some(true) };
    for (request, hidden) in [(RotateRequest::default(), 1), (routine_replacement, 2)] {
        let (mut simulation, alice, _) = start_with_agents();
        if has_failover {
            // Lets the nodes open their standby links.
            simulation.run_for(2 * SECOND);
        } else {
            simulation.prevent_failover();
        }
        let backup = simulation.take_backup(NODE);
        let mut is_hiding = false;
        simulation.set_frame_filter(move |sender, _, frame| {
            is_hiding |= matches!(frame, Frame::Session(SessionFrame::Login(logins)) if logins[0].tip.sequence_number == hidden);
            if is_hiding && sender == HUB { FrameAction::Drop } else { FrameAction::Deliver }
        });
        simulation.submit_rotation(&alice, request);
        simulation.run_for(SECOND);
        simulation.stop_host(HUB, StopKind::Kill);
        simulation.run_for(SECOND);
        simulation.clear_frame_filter();
        simulation.restore_host(NODE, &backup);

        let info = simulation.rotate_agent(&alice, RotateRequest::emergency(true));
        simulation.start_host(HUB);

        assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).tip, info.tip);
        // An acting primary can make the node recover first.
        let expected = 2 * hidden..=2 * hidden + u32::from(has_failover);
        assert!(expected.contains(&info.tip.sequence_number), "{info:?}");
        assert_eq!(list_alert_kinds(&simulation, HUB), []);
    }
}

#[test]
fn interrupted_rotation_leaves_signing_and_the_next_rotation_working() {
    for delay_ms in (0..45).step_by(3) {
        let (mut simulation, alice, bob) = start_with_agents();
        simulation.submit_rotation(&alice, RotateRequest::emergency(true));
        simulation.run_for(Duration::from_millis(delay_ms));

        simulation.restart_host(NODE, StopKind::PowerLoss);

        simulation.wait_for_state(&alice, AgentState::Attached);
        assert!(simulation.rotate_agent(&alice, RotateRequest::default()).witnessed);
        assert_messages_flow(&mut simulation, &alice, &bob);
        assert_no_alerts(&simulation);
    }
}

#[test]
fn supplied_new_secret_is_never_stored_on_the_node() {
    let (mut simulation, alice, _) = start_with_agents();
    let mut secrets = simulation.keyring(0).take_secrets();
    secrets.push(zoweave_protocol::RotationSecret::from_bytes([7; 32]));
    let mut rotate = |secrets: &[_], request| {
        let command = build_rotation(&alice, request).into();
        call_for_agent(
            &mut simulation,
            0,
            IdentityCommand::WithSecrets { secrets: secrets.to_vec(), command },
        )
    };

    assert_eq!(rotate(&secrets, RotateRequest::emergency(true)).unwrap().tip.sequence_number, 2);

    assert_eq!(
        rotate(&secrets[..1], RotateRequest::default()).unwrap_err().code,
        ErrorCode::NeedsSecret
    );
    assert_eq!(rotate(&secrets[1..], RotateRequest::default()).unwrap().tip.sequence_number, 3);
    assert!(simulation.keyring(0).load_secrets().unwrap().is_empty());
}
