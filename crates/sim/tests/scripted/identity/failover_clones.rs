//! Two copies of an agent at an acting primary, which has no notice for a new key.

use super::clones::{clone_node, get_stable_states};
use super::moves::build_move;
use super::*;

#[test]
fn copy_that_awaits_a_notice_keeps_the_agent() {
    let (mut simulation, alice, _) = start_with_agents();
    let copy = alice.on_node(clone_node(&mut simulation, true));
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(2 * SECOND);
    simulation.rotate_agent(&alice, RotateRequest::emergency(false));

    simulation.start_host(Host::Node(copy.node));

    let states = get_stable_states(&mut simulation, [&alice, &copy]);
    assert_eq!(states, [AgentState::AwaitingNotice, AgentState::Conflict]);
    for host in [NODE, Host::Node(copy.node)] {
        assert!(list_alert_kinds(&simulation, host).contains(&AlertKind::Clone), "{host:?}");
    }
}

#[test]
fn change_by_another_copy_forks_no_log_while_the_displaced_copy_runs() {
    for (is_move, reaches_primary) in [(false, true), (false, false), (true, true), (true, false)] {
        let (mut simulation, alice, _) = start_with_agents();
        let copy = alice.on_node(clone_node(&mut simulation, true));
        let copy_host = Host::Node(copy.node);
        simulation.stop_host(HUB, StopKind::Kill);
        simulation.run_for(2 * SECOND);
        simulation.filter_frames(FrameAction::Hold, move |sender, _, frame| {
            !reaches_primary
                && sender == copy_host
                && matches!(frame, Frame::Session(SessionFrame::Login(_)))
        });
        simulation.start_host(copy_host);
        let command = if is_move {
            build_move(&mut simulation, &[], 3, true)
        } else {
            build_rotation_of_all(RotateRequest::emergency(true), WAIT)
        };
        if reaches_primary {
            simulation.wait_for_state(&copy, AgentState::Conflict);
            simulation.submit_command(copy.node, build_recovery(&copy));
        }

        simulation.submit_command(copy.node, command);
        simulation.run_for(10 * SECOND);
        simulation.clear_frame_filter();
        simulation.start_host(HUB);

        let states = get_stable_states(&mut simulation, [&alice, &copy]);
        let expected = [AgentState::Conflict, AgentState::Attached];
        assert_eq!(states, expected, "is_move = {is_move}, reaches_primary = {reaches_primary}");
    }
}

#[test]
fn emergency_rotation_after_a_lost_link_displaces_a_copy_that_attached_meanwhile() {
    for (replace_secret, has_claimed) in
        [(true, false), (true, true), (false, false), (false, true)]
    {
        let (mut simulation, alice, bob) = start_with_agents();
        simulation.isolate_host(NODE);
        simulation.run_for(30 * SECOND);
        let copy = alice.on_node(clone_node(&mut simulation, true));
        simulation.start_host(Host::Node(copy.node));
        simulation.wait_for_state(&copy, AgentState::Attached);
        if has_claimed {
            assert_messages_flow(&mut simulation, &copy, &bob);
        }
        // The original reaches only the cosigners' lookup service.
        simulation.filter_frames(FrameAction::Hold, |sender, _, frame| {
            sender == NODE && matches!(frame, Frame::Session(_))
        });
        simulation.heal_partitions();

        let request = RotateRequest::emergency(replace_secret);
        simulation.submit_command(alice.node, build_rotation_of_all(request, WAIT));
        simulation.run_for(15 * SECOND);
        simulation.clear_frame_filter();

        let case = format!("replace_secret = {replace_secret}, has_claimed = {has_claimed}");
        let states = get_stable_states(&mut simulation, [&alice, &copy]);
        assert_eq!(states, [AgentState::Attached, AgentState::Conflict], "{case}");
        assert!(simulation.get_agent_info(&alice).fence > 0, "{case}");
        simulation.check_promises().unwrap();
    }
}
