//! Nodes that come back with an old or empty disk.

use zoweave_node::keyring::KeyringStorage;
use zoweave_sim::Observation;

use super::*;

#[test]
fn restored_node_is_detected_by_its_version_and_recovers_once() {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    let backup = simulation.take_backup(NODE);
    assert_messages_flow(&mut simulation, &alice, &bob);

    simulation.restore_host(NODE, &backup);

    let info = simulation.wait_for_state(&alice, AgentState::Attached);
    assert_eq!((info.tip.sequence_number, info.fence), (1, 1));
    assert_eq!(list_alert_kinds(&simulation, NODE), [AlertKind::Restored]);
    assert!(is_task_ended(&mut simulation, &alice, task));
    assert!(is_task_ended(&mut simulation, &bob, task));
    assert_messages_flow(&mut simulation, &alice, &bob);
}

fn count_restored_alerts(simulation: &Simulation) -> usize {
    let alerts = simulation.history().list_alerts().into_iter();
    alerts.filter(|(host, alert)| (*host, alert.kind) == (NODE, AlertKind::Restored)).count()
}

#[test]
fn import_after_a_detached_rotation_reports_only_a_restore() {
    for (is_restored, is_killed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut simulation, alice, bob) = start_with_agents();
        let backup = simulation.take_backup(NODE);
        assert_messages_flow(&mut simulation, &alice, &bob);
        simulation.stop_host(NODE, StopKind::Kill);
        simulation.set_frame_filter(|_, _, frame| match frame {
            Frame::Session(SessionFrame::Login { .. }) => FrameAction::Drop,
            _ => FrameAction::Deliver,
        });
        if is_restored {
            simulation.restore_host(NODE, &backup);
        } else {
            simulation.start_host(NODE);
        }
        call_for_agent(&mut simulation, 0, build_rotation(&alice, RotateRequest::emergency(false)))
            .unwrap();
        assert_eq!(simulation.get_agent_info(&alice).fence, 1);
        assert_eq!(count_restored_alerts(&simulation), 0);

        if is_killed {
            simulation.restart_host(NODE, StopKind::Kill);
        }
        simulation.clear_frame_filter();
        simulation.reset_links(NODE, HUB);

        simulation.wait_for_state(&alice, AgentState::Attached);
        let expected_count = usize::from(is_restored);
        assert_eq!(count_restored_alerts(&simulation), expected_count, "is_killed = {is_killed}");
    }
}

#[test]
fn import_after_a_crash_does_not_repeat_the_alert_of_its_recovery() {
    let (mut simulation, alice, bob) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.restore_host(NODE, &backup);
    simulation.wait_until(|simulation| {
        simulation.history().observations().any(|observation| {
            matches!(observation, Observation::LoginSent { sequence_number: 1, .. })
        })
    });

    simulation.restart_host(NODE, StopKind::Kill);

    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 1);
    assert_eq!(count_restored_alerts(&simulation), 1);
}

#[test]
fn restored_node_adopts_a_log_of_several_pages() {
    let (mut simulation, alice, _) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    for _ in 0..70 {
        simulation.rotate_agent(&alice, RotateRequest::default());
    }
    simulation.stop_host(NODE, StopKind::PowerLoss);

    simulation.restore_host(NODE, &backup);

    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 71);
    assert_eq!(list_alert_kinds(&simulation, NODE), [AlertKind::Restored]);
    assert_eq!(list_alert_kinds(&simulation, HUB), [AlertKind::Restored]);
}

#[test]
fn crash_at_any_point_of_a_recovery_never_resumes_a_task() {
    for delay_ms in (0..60).step_by(4) {
        let (mut simulation, alice, bob) = start_with_agents();
        let task = open_task(&mut simulation, &bob, &alice);
        let backup = simulation.take_backup(NODE);
        simulation.rotate_agent(&alice, RotateRequest::default());
        simulation.restore_host(NODE, &backup);
        simulation.run_for(Duration::from_millis(delay_ms));

        simulation.restart_host(NODE, StopKind::Kill);

        assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 2);
        assert!(is_task_ended(&mut simulation, &alice, task), "delay_ms = {delay_ms}");
    }
}

#[test]
fn node_without_its_disk_gets_all_agents_back_from_the_secret() {
    let mut simulation =
        Simulation::start(Options { hub_count: 2, node_hubs: vec![0], ..Options::default() });
    let created: BTreeSet<_> = create_agents(&mut simulation, 300)
        .into_iter()
        .flatten()
        .map(|info| (info.name, info.id))
        .collect();

    simulation.restore_host(NODE, &Backup::default());
    simulation.run_for(2 * SECOND);

    let agents = list_agents(&mut simulation, 0);
    assert_eq!(agents.len(), 300);
    assert!(agents.iter().all(|info| (info.state, info.fence) == (AgentState::Attached, 1)));
    assert_eq!(
        agents.into_iter().map(|info| (info.name, info.id)).collect::<BTreeSet<_>>(),
        created
    );
}

#[test]
fn newest_secret_alone_gets_an_agent_back_and_creation_does_not_shadow_it() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.rotate_agent(&alice, RotateRequest::emergency(true));
    simulation.stop_host(NODE, StopKind::Kill);
    let newest = simulation.keyring(0).take_secrets().pop().unwrap();
    let node = simulation.add_node(0);
    simulation.keyring(node).take_secrets();
    simulation.keyring(node).append_secret(&newest).unwrap();
    simulation.start_host(Host::Node(node));

    let created = simulation.create_agent(node, "alice");

    assert_eq!(created.id, alice.id);
    assert_eq!(simulation.wait_for_state(&created, AgentState::Attached).fence, 3);
}

fn restore_without_secret() -> (Simulation, Agent, Vec<zoweave_protocol::RotationSecret>) {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    let backup = simulation.take_backup(NODE);
    simulation.rotate_agent(&alice, RotateRequest::default());
    let secrets = simulation.keyring(0).take_secrets();
    simulation.restore_host(NODE, &backup);
    simulation.run_for(12 * SECOND);
    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::NeedsSecret);
    assert!(is_task_ended(&mut simulation, &alice, task));
    (simulation, alice, secrets)
}

#[test]
fn needs_secret_ends_when_the_secret_file_returns() {
    let (mut simulation, alice, secrets) = restore_without_secret();
    simulation.keyring(0).append_secret(&secrets[0]).unwrap();
    simulation.run_for(6 * SECOND);
    let info = simulation.get_agent_info(&alice);
    assert_eq!((info.state, info.fence), (AgentState::Attached, 2));
}

#[test]
fn supplied_secret_serves_one_command_only() {
    let (mut simulation, alice, secrets) = restore_without_secret();
    let mut recover = |secrets| {
        let command =
            IdentityCommand::WithSecrets { secrets, command: build_recovery(&alice).into() };
        call_for_agent(&mut simulation, 0, command)
    };
    let wrong_secret = zoweave_protocol::RotationSecret::from_bytes([9; 32]);
    assert_eq!(recover(vec![wrong_secret]).unwrap_err().code, ErrorCode::NeedsSecret);

    assert_eq!(recover(secrets).unwrap().state, AgentState::Attached);

    let result =
        call_for_agent(&mut simulation, 0, build_rotation(&alice, RotateRequest::default()));
    assert_eq!(result.unwrap_err().code, ErrorCode::NeedsSecret);
}

#[test]
fn secret_file_that_returns_after_the_start_brings_lost_agents_back() {
    let (mut simulation, alice, _) = start_with_agents();
    let secrets = simulation.keyring(0).take_secrets();
    simulation.restore_host(NODE, &Backup::default());
    simulation.run_for(SECOND);

    simulation.keyring(0).append_secret(&secrets[0]).unwrap();

    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).id, alice.id);
}

#[test]
fn delayed_login_of_a_dead_process_causes_no_conflict() {
    for is_successor_connected in [true, false] {
        let (mut simulation, alice, bob) = start_with_agents();
        let stale_backup = simulation.take_backup(NODE);
        assert_messages_flow(&mut simulation, &alice, &bob);
        simulation.stop_host(NODE, StopKind::Graceful);
        let current_backup = simulation.take_backup(NODE);
        simulation.restore_host(NODE, &stale_backup);
        simulation.wait_until(|simulation| {
            simulation.history().records().iter().any(|record| {
                matches!(record.observation, Observation::LoginSent { sequence_number: 1, .. })
            })
        });
        // A frame to the dead process would reset its link before the login arrives.
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            matches!(frame, Frame::Session(SessionFrame::Counters(_)))
        });
        simulation.delay_frames(NODE, HUB, 4 * SECOND);
        simulation.stop_host(NODE, StopKind::PowerLoss);
        simulation.restore_host(NODE, &current_backup);
        assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 0);

        if !is_successor_connected {
            simulation.pause_host(NODE);
            simulation.reset_links(NODE, HUB);
            simulation.run_for(3 * SECOND);
            simulation.resume_host(NODE);
        }
        simulation.run_for(WAIT);

        let info = simulation.get_agent_info(&alice);
        assert_eq!((info.state, info.fence), (AgentState::Attached, 2));
        assert_eq!(list_alert_kinds(&simulation, NODE), [AlertKind::Restored]);
    }
}

#[test]
fn crash_after_a_recovery_causes_no_second_one_at_a_group_restore() {
    let options = Options { hub_count: 4, node_hubs: vec![0, 1], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let alice = simulation.create_agent(0, "alice");
    let backup = simulation.take_backup(NODE).with_restore_mark();
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.run_for(5 * SECOND);
    simulation.restore_host(NODE, &backup);
    // A command's reply would wait for a sync.
    simulation.wait_until(|simulation| {
        simulation.history().observations().any(|observation| {
            matches!(observation, zoweave_sim::Observation::Attached { fence: 1.., .. })
        })
    });
    simulation.run_for(SECOND / 10);
    simulation.stop_host(NODE, StopKind::PowerLoss);
    simulation.run_for(5 * SECOND);

    for hub in (0..4).map(Host::Hub) {
        let backup = simulation.take_backup(hub).with_restore_mark();
        simulation.restore_disk(hub, &backup);
    }
    simulation.start_stopped_hosts();
    simulation.run_for(2 * WAIT);

    simulation.check_promises().unwrap();
    simulation.wait_for_state(&alice, AgentState::Attached);
}
