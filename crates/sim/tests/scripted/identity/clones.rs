//! Two processes with the keys of one agent.

use zoweave_protocol::wire::session::Verdict;

use super::*;

pub(super) fn clone_node(simulation: &mut Simulation, has_secret: bool) -> usize {
    let backup = simulation.take_backup(NODE);
    simulation.clone_node(0, &backup, has_secret)
}

/// Checks that the states and tips of two copies do not change for a minute, and returns the states.
#[track_caller]
pub(super) fn get_stable_states(
    simulation: &mut Simulation,
    copies: [&Agent; 2],
) -> [AgentState; 2] {
    simulation.run_for(8 * SECOND);
    let before = copies.map(|agent| simulation.get_agent_info(agent));
    simulation.run_for(60 * SECOND);
    assert_eq!(copies.map(|agent| simulation.get_agent_info(agent)), before);
    before.map(|info| info.state)
}

#[test]
fn attached_owner_revokes_the_key_of_a_clone() {
    let (mut simulation, alice, bob) = start_with_agents();
    let task = open_task(&mut simulation, &bob, &alice);
    let clone = clone_node(&mut simulation, false);

    simulation.start_host(Host::Node(clone));

    let states = get_stable_states(&mut simulation, [&alice, &alice.on_node(clone)]);
    assert_eq!(states, [AgentState::Attached, AgentState::NeedsSecret]);
    let info = simulation.get_agent_info(&alice);
    assert_eq!((info.tip.sequence_number, info.fence), (1, 0));
    assert!(!is_task_ended(&mut simulation, &alice, task));
    for host in [HUB, NODE, Host::Node(clone)] {
        assert!(list_alert_kinds(&simulation, host).contains(&AlertKind::Clone), "{host:?}");
    }
}

#[test]
fn returning_owner_takes_the_mailbox_from_a_thief_after_two_seconds() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.stop_host(NODE, StopKind::Kill);
    let thief = alice.on_node(clone_node(&mut simulation, false));
    simulation.start_host(Host::Node(thief.node));
    simulation.wait_for_state(&thief, AgentState::Attached);

    let start = simulation.now();
    simulation.start_host(NODE);

    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 1);
    assert_eq!(simulation.now().duration_since(start).as_secs(), 2);
    assert_eq!(
        get_stable_states(&mut simulation, [&alice, &thief]),
        [AgentState::Attached, AgentState::Conflict]
    );
}

#[test]
fn attached_copy_wins_a_tie_until_an_operator_recovers_the_other() {
    for rotation_count in [0, 1] {
        let (mut simulation, alice, _) = start_with_agents();
        let clone = alice.on_node(clone_node(&mut simulation, true));
        for _ in 0..rotation_count {
            simulation.rotate_agent(&alice, RotateRequest::default());
        }
        simulation.start_host(Host::Node(clone.node));
        simulation.wait_for_state(&clone, AgentState::Conflict);
        simulation.restart_host(Host::Node(clone.node), StopKind::Kill);
        assert_eq!(
            get_stable_states(&mut simulation, [&alice, &clone]),
            [AgentState::Attached, AgentState::Conflict]
        );

        call_for_agent(&mut simulation, clone.node, build_recovery(&clone)).unwrap();

        assert_eq!(
            get_stable_states(&mut simulation, [&alice, &clone]),
            [AgentState::Conflict, AgentState::Attached]
        );
    }
}

#[test]
fn one_of_two_copies_that_recover_at_once_wins() {
    let (mut simulation, alice, _) = start_with_agents();
    let copies = [(); 2].map(|()| alice.on_node(clone_node(&mut simulation, true)));
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.stop_host(NODE, StopKind::Kill);

    copies.iter().for_each(|copy| simulation.start_host(Host::Node(copy.node)));

    let mut states = get_stable_states(&mut simulation, copies.each_ref());
    states.sort();
    assert_eq!(states, [AgentState::Attached, AgentState::Conflict]);
}

#[test]
fn new_secret_defeats_an_attached_clone_that_has_the_old_one() {
    let (mut simulation, alice, _) = start_with_agents();
    create_agents(&mut simulation, 20);
    simulation.stop_host(NODE, StopKind::Graceful);
    let thief = alice.on_node(clone_node(&mut simulation, true));
    simulation.start_host(Host::Node(thief.node));
    simulation.run_for(SECOND);
    simulation.start_host(NODE);
    simulation.wait_for_state(&alice, AgentState::Conflict);

    simulation.rotate_agent(&alice, RotateRequest::emergency(true));

    simulation.run_for(10 * SECOND);
    assert!(call_for_agent(&mut simulation, thief.node, build_recovery(&thief)).is_err());
    simulation.run_for(10 * SECOND);
    for (node, expected) in [(0, AgentState::Attached), (thief.node, AgentState::Conflict)] {
        let status = simulation.get_node_status(node);
        assert_eq!(status.agent_counts, [(expected, 21)].into());
    }
    assert_eq!(list_alert_kinds(&simulation, HUB), [AlertKind::Clone]);
}

/// Returns the agent and its attached clone, just before the hub learns of their fork.
fn fork_own_log() -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, _) = start_with_agents();
    let clone = alice.on_node(clone_node(&mut simulation, true));
    // The event that replaces the secret reaches no hub, and the clone signs another instead.
    simulation.set_frame_filter(|sender, _, frame| match frame {
        Frame::Session(SessionFrame::Login(logins))
            if sender == NODE && logins[0].tip.sequence_number == 2 =>
        {
            FrameAction::Drop
        }
        _ => FrameAction::Deliver,
    });
    simulation
        .submit_rotation(&alice, RotateRequest { emergency: false, replace_secret: Some(true) });
    simulation.run_for(SECOND);
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.clear_frame_filter();
    simulation.start_host(Host::Node(clone.node));
    simulation.wait_for_state(&clone, AgentState::Attached);

    simulation.start_host(NODE);
    (simulation, alice, clone)
}

#[test]
fn graceful_stop_awaits_no_detach_round_of_a_frozen_agent() {
    let (mut simulation, _, clone) = fork_own_log();
    simulation.wait_for_state(&clone, AgentState::Duplicitous);

    let start = simulation.now();
    simulation.stop_host(Host::Node(clone.node), StopKind::Graceful);

    assert!(simulation.now().duration_since(start) < SECOND);
}

#[test]
fn fork_of_an_own_log_freezes_the_agent_across_restarts() {
    let (mut simulation, alice, clone) = fork_own_log();

    assert_eq!(get_stable_states(&mut simulation, [&alice, &clone]), [AgentState::Duplicitous; 2]);
    assert_eq!(list_alert_kinds(&simulation, NODE), [AlertKind::Duplicity]);
    simulation.restart_host(NODE, StopKind::Kill);
    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::Duplicitous);
}

#[test]
fn login_with_a_revoked_key_alerts_the_hub_and_both_nodes() {
    let (mut simulation, alice, _) = start_with_agents();
    let copy = Host::Node(clone_node(&mut simulation, false));
    simulation.rotate_agent(&alice, RotateRequest::default());

    simulation.start_host(copy);
    simulation.run_for(SECOND);

    for host in [HUB, NODE, copy] {
        assert!(list_alert_kinds(&simulation, host).contains(&AlertKind::Clone), "{host:?}");
    }
}

#[test]
fn displaced_copy_does_not_recover_while_the_other_imports_its_entry() {
    let (mut simulation, alice, bob) = start_with_agents();
    let clone = alice.on_node(clone_node(&mut simulation, true));
    let clone_host = Host::Node(clone.node);
    simulation.start_host(clone_host);
    simulation.wait_for_state(&clone, AgentState::Conflict);
    open_task(&mut simulation, &bob, &alice);
    let mut is_importing = false;
    simulation.set_frame_filter(move |sender, _, frame| {
        is_importing |= matches!(frame, Frame::Session(SessionFrame::LoginReplies(replies))
            if matches!(replies[0].verdict, Verdict::ImportEntry(_)));
        if is_importing && sender == clone_host { FrameAction::Hold } else { FrameAction::Deliver }
    });

    simulation.submit_command(clone.node, build_recovery(&clone));
    simulation.run_for(3 * SECOND / 2);
    simulation.clear_frame_filter();

    let states = get_stable_states(&mut simulation, [&alice, &clone]);
    assert_eq!(states, [AgentState::Conflict, AgentState::Attached]);
}

#[test]
fn attachment_that_a_restore_brings_back_causes_no_conflict() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.run_for(3 * SECOND);
    let backups = [HUB, NODE].map(|host| (host, simulation.take_backup(host)));
    simulation
        .filter_frames(FrameAction::Drop, |sender, receiver, _| sender == HUB && receiver != NODE);
    simulation.submit_rotation(&alice, RotateRequest::default());
    simulation.run_for(SECOND / 5);
    let hubs = (0..simulation.hub_count()).map(Host::Hub);
    let unacknowledged_states = Vec::from_iter(hubs.map(|hub| (hub, simulation.take_backup(hub))));
    backups.iter().for_each(|(host, backup)| simulation.restore_disk(*host, backup));
    simulation.run_for(SECOND / 5);
    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).tip.sequence_number, 0);

    unacknowledged_states.iter().for_each(|(hub, backup)| simulation.restore_host(*hub, backup));
    simulation.run_for(10 * SECOND);

    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::Attached);
}
