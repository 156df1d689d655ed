//! Logins with the intent `Enroll`, at a drained home hub, together with other faults.

use std::num::NonZeroU64;

use zoweave_hub::Command;
use zoweave_node::command::OutboxCommand;
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::wire::lookup::AnswerStatus;
use zoweave_protocol::wire::session::MAX_BATCH_LENGTH;

use super::clones::{clone_node, get_stable_states};
use super::group_restores::{
    EMERGENCY, assert_only_owner_is_released, get_noticed_number, restore_together,
    rotate_and_stop, start_with_stopped_owner, take_backups,
};
use super::*;
use crate::federation_changes::publish_change;
use crate::keys::support::sum_frames;

fn drain_home_hub(simulation: &mut Simulation) {
    simulation.set_drained(0, true);
    simulation.run_for(2 * SECOND);
    assert_home_hub_is_follower(simulation);
}

#[track_caller]
fn assert_home_hub_is_follower(simulation: &mut Simulation) {
    let (home, views) = (simulation.hub_id(0), simulation.get_hub_status(0).views);
    let view = views.iter().find(|status| status.home == home).unwrap().view.unwrap();
    assert_ne!(view.primary, home);
}

fn start_with_drained_hub() -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_with_agents();
    drain_home_hub(&mut simulation);
    (simulation, alice, bob)
}

#[track_caller]
fn assert_served_during_drain(simulation: &mut Simulation, first: &Agent, second: &Agent) {
    simulation.wait_for_state(first, AgentState::Attached);
    assert_messages_flow(simulation, first, second);
    assert_home_hub_is_follower(simulation);
    simulation.check_promises().unwrap();
}

#[test]
fn owner_revokes_the_key_of_a_clone() {
    for (has_secret, expected) in [(false, AgentState::NeedsSecret), (true, AgentState::Conflict)] {
        let (mut simulation, alice, bob) = start_with_drained_hub();
        let copy = alice.on_node(clone_node(&mut simulation, has_secret));
        simulation.start_host(Host::Node(copy.node));

        let states = get_stable_states(&mut simulation, [&alice, &copy]);
        assert_eq!(states, [AgentState::Attached, expected]);
        assert_eq!(get_noticed_number(&mut simulation, &alice), Some(1));
        assert_served_during_drain(&mut simulation, &alice, &bob);
    }
}

#[test]
fn returning_owner_takes_the_mailbox_from_a_thief() {
    let (mut simulation, alice, bob) = start_with_drained_hub();
    simulation.stop_host(NODE, StopKind::Kill);
    let thief = alice.on_node(clone_node(&mut simulation, false));
    simulation.start_host(Host::Node(thief.node));
    simulation.wait_for_state(&thief, AgentState::Attached);
    simulation.start_host(NODE);

    let states = get_stable_states(&mut simulation, [&alice, &thief]);
    assert_eq!(states, [AgentState::Attached, AgentState::Conflict]);
    assert_served_during_drain(&mut simulation, &alice, &bob);
}

#[test]
fn restored_node_recovers_its_rotations_and_its_new_agents() {
    for is_wiped in [false, true] {
        let (mut simulation, alice, bob) = start_with_drained_hub();
        let backup = if is_wiped { Backup::default() } else { simulation.take_backup(NODE) };
        let carol = simulation.create_agent(0, "carol");
        for agent in [&alice, &carol] {
            simulation.rotate_agent(agent, RotateRequest::default());
            assert_served_during_drain(&mut simulation, agent, &bob);
        }
        simulation.restore_host(NODE, &backup);
        simulation.run_for(WAIT);

        for agent in [&alice, &carol] {
            assert_eq!(simulation.get_agent_info(agent).fence, 2, "is_wiped = {is_wiped}");
            assert_served_during_drain(&mut simulation, agent, &bob);
        }
    }
}

#[test]
fn restored_home_hub_signs_no_revoked_key() {
    for is_wiped in [false, true] {
        let (mut simulation, alice, bob) = start_with_drained_hub();
        let backup = if is_wiped { Backup::default() } else { simulation.take_backup(HUB) };
        let thief = Host::Node(clone_node(&mut simulation, false));
        simulation.rotate_agent(&alice, EMERGENCY);
        simulation.wait_for_state(&alice, AgentState::Attached);
        simulation.stop_host(NODE, StopKind::Kill);
        simulation.restore_host(HUB, &backup);
        simulation.start_host(thief);
        for _ in 0..100 {
            assert_ne!(get_noticed_number(&mut simulation, &alice), Some(0));
            simulation.run_for(SECOND / 20);
        }
        simulation.stop_host(thief, StopKind::Kill);
        simulation.start_host(NODE);

        let carol = simulation.create_agent(0, "carol");
        simulation.rotate_agent(&alice, RotateRequest::default());
        for agent in [&alice, &carol] {
            assert_served_during_drain(&mut simulation, agent, &bob);
        }
    }
}

fn cold_start_with_drained_hub() -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_with_drained_hub();
    let hubs = Vec::from_iter((0..simulation.hub_count()).map(Host::Hub));
    hubs.iter().for_each(|&hub| simulation.stop_host(hub, StopKind::PowerLoss));
    simulation.start_stopped_hosts();
    simulation.run_for(2 * WAIT);
    assert_served_during_drain(&mut simulation, &alice, &bob);
    (simulation, alice, bob)
}

#[test]
fn attached_agent_is_not_unverifiable_after_a_cold_start() {
    let (mut simulation, ..) = cold_start_with_drained_hub();
    simulation.run_for(simulation.settings().recovery_timeout + WAIT);
    assert!(!list_alert_kinds(&simulation, HUB).contains(&AlertKind::Unverifiable));
}

#[test]
fn new_sender_reaches_an_agent_after_a_cold_start() {
    for is_timeout_over in [false, true] {
        let (mut simulation, alice, _) = cold_start_with_drained_hub();
        simulation.run_for(simulation.settings().recovery_timeout * is_timeout_over.into());
        let node = simulation.add_node(2);
        simulation.start_stopped_hosts();
        let carol = simulation.create_agent(node, "carol");
        assert_served_during_drain(&mut simulation, &carol, &alice);
    }
}

#[test]
fn notices_are_renewed_after_a_cold_start() {
    let (mut simulation, alice, bob) = cold_start_with_drained_hub();
    simulation.run_for(simulation.settings().notice_ttl + WAIT);
    assert_served_during_drain(&mut simulation, &alice, &bob);
    simulation.rotate_agent(&alice, RotateRequest::default());
    assert_served_during_drain(&mut simulation, &alice, &bob);
}

/// Restores all hubs except the acting primary of the drained hub's group.
fn start_with_spared_primary() -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_with_drained_hub();
    let (home, views) = (simulation.hub_id(0), simulation.get_hub_status(0).views);
    let primary = views.iter().find(|status| status.home == home).unwrap().view.unwrap().primary;
    let hubs = Vec::from_iter(
        (0..simulation.hub_count()).filter(|&hub| simulation.hub_id(hub) != primary),
    );
    let backups = take_backups(&mut simulation, &hubs, true);
    backups.iter().for_each(|(host, backup)| simulation.restore_disk(*host, backup));
    simulation.start_stopped_hosts();
    (simulation, alice, bob)
}

#[test]
fn notices_are_renewed_after_a_cold_start_that_spares_the_acting_primary() {
    let (mut simulation, alice, bob) = start_with_spared_primary();
    simulation.run_for(simulation.settings().notice_ttl + WAIT);
    assert_served_during_drain(&mut simulation, &alice, &bob);
}

#[test]
fn enrollment_that_needs_an_owner_proof_is_repeated_at_once() {
    let (mut simulation, alice, _) = start_with_spared_primary();
    simulation.run_for(30 * SECOND);
    assert_eq!(get_noticed_number(&mut simulation, &alice), Some(0));
}

#[test]
fn group_restore_releases_only_the_owner() {
    for signers in [&[0, 1, 2, 3][..], &[0, 1, 2, 3, 4, 5]] {
        let (mut simulation, alice, leaked) = start_with_stopped_owner(6);
        simulation.set_drained(0, true);
        let backups = take_backups(&mut simulation, signers, true);
        (signers.len()..6).for_each(|hub| simulation.isolate_host(Host::Hub(hub)));
        rotate_and_stop(&mut simulation, &alice, 1);
        restore_together(&mut simulation, &backups);

        assert_only_owner_is_released(&mut simulation, &alice, &leaked);
        assert_home_hub_is_follower(&mut simulation);
        simulation.check_promises().unwrap();
    }
}

#[test]
fn running_owner_proves_itself_after_a_group_restore() {
    let (mut simulation, alice, bob) = start_with_drained_hub();
    let hubs = Vec::from_iter(0..simulation.hub_count());
    let backups = take_backups(&mut simulation, &hubs, true);
    restore_together(&mut simulation, &backups);
    simulation.run_for(4 * WAIT);
    assert_eq!(get_noticed_number(&mut simulation, &alice), Some(0));
    assert_served_during_drain(&mut simulation, &alice, &bob);
}

#[test]
fn agent_that_a_group_restore_forgot_is_added_again() {
    for rotation_count in [0, 2] {
        let (mut simulation, _, bob) = start_with_drained_hub();
        let hubs = Vec::from_iter(0..simulation.hub_count());
        let backups = take_backups(&mut simulation, &hubs, true);
        let carol = simulation.create_agent(0, "carol");
        for _ in 0..rotation_count {
            simulation.rotate_agent(&carol, RotateRequest::default());
            simulation.wait_for_state(&carol, AgentState::Attached);
        }
        simulation.stop_host(NODE, StopKind::Graceful);
        restore_together(&mut simulation, &backups);
        simulation.run_for(2 * WAIT);
        simulation.start_host(NODE);
        simulation.run_for(4 * WAIT);

        let state = simulation.get_agent_info(&carol).state;
        assert_eq!(state, AgentState::Attached, "rotation_count = {rotation_count}");
        assert_served_during_drain(&mut simulation, &carol, &bob);
    }
}

#[test]
fn agent_that_was_created_without_its_hub_enrolls_at_its_return() {
    for rotation_count in [0, 2] {
        let (mut simulation, _, bob) = start_with_drained_hub();
        let backup = simulation.take_backup(NODE);
        let carol = super::failover_creations::create_without_home_hub(&mut simulation);
        for _ in 0..rotation_count {
            simulation.rotate_agent(&carol, EMERGENCY);
        }
        simulation.start_host(HUB);
        simulation.run_for(2 * WAIT);
        assert_messages_flow(&mut simulation, &carol, &bob);
        assert_home_hub_is_follower(&mut simulation);

        // Only the registration lets the node find an agent that its backup lacks.
        simulation.restore_host(NODE, &backup);
        simulation.run_for(WAIT);
        assert_eq!(list_agents(&mut simulation, 0).len(), 2, "rotation_count = {rotation_count}");
    }
}

#[test]
fn revoked_invitation_enrolls_nothing() {
    let (mut simulation, alice, bob) = start_with_drained_hub();
    let id = simulation.node_config_mut(0).invitation.id;
    simulation.call_hub(0, Command::RevokeInvitation(id));
    simulation.run_for(2 * SECOND);
    assert_ne!(simulation.get_agent_info(&alice).state, AgentState::Attached);

    let results = create_agents(&mut simulation, 1);
    simulation.run_for(2 * WAIT);
    let created = list_agents(&mut simulation, 0).into_iter().find(|info| info.id != alice.id);
    let status = simulation.query_hub(0, created.expect("the node has the agent").id).status;
    assert_eq!(status, AnswerStatus::Unknown, "{results:?}");

    simulation.node_config_mut(0).invitation = simulation.create_invitation(0);
    simulation.restart_host(NODE, StopKind::Graceful);
    assert_served_during_drain(&mut simulation, &alice, &bob);
}

#[test]
fn rate_limits_delay_creations_and_routine_rotations_but_no_emergency() {
    let mut simulation = Simulation::new(Options { node_hubs: vec![0], ..Options::default() });
    for hub in 0..simulation.hub_count() {
        let limits = &mut simulation.hub_config_mut(hub).session_limits;
        (limits.agents_per_second, limits.agent_burst) = (NonZeroU64::MIN, 3);
        (limits.rotations_per_second, limits.rotation_burst) = (NonZeroU64::MIN, 3);
    }
    simulation.start_stopped_hosts();
    simulation.run_for(5 * SECOND);
    drain_home_hub(&mut simulation);
    let count_noticed = |simulation: &mut Simulation, sequence_number| {
        let agents = list_agents(simulation, 0);
        let is_noticed = |info: &&AgentInfo| {
            matches!(simulation.query_hub(0, info.id).status,
                AnswerStatus::Noticed(notice) if notice.tip.sequence_number >= sequence_number)
        };
        agents.iter().filter(is_noticed).count()
    };
    let names = (0..10).map(|index| format!("agent{index}").parse().unwrap()).collect();
    simulation.submit_command(0, IdentityCommand::Create { names, wait: WAIT });
    simulation.run_for(SECOND / 2);
    assert_eq!(count_noticed(&mut simulation, 0), 3);
    simulation.run_for(6 * WAIT);
    assert_eq!(count_noticed(&mut simulation, 0), 10);

    simulation.submit_command(0, build_rotation_of_all(RotateRequest::default(), WAIT));
    simulation.run_for(SECOND / 2);
    // The primary has a limit of its own.
    assert!((3..=6).contains(&count_noticed(&mut simulation, 1)));
    simulation.run_for(6 * WAIT);
    assert_eq!(count_noticed(&mut simulation, 1), 10);
    simulation.submit_command(0, build_rotation_of_all(EMERGENCY, WAIT));
    simulation.run_for(SECOND);
    assert_eq!(count_noticed(&mut simulation, 2), 10);
    assert_home_hub_is_follower(&mut simulation);
    simulation.check_promises().unwrap();
}

#[test]
fn fork_of_two_copies_is_reported() {
    let (mut simulation, alice, _) = start_with_drained_hub();
    let copy = alice.on_node(clone_node(&mut simulation, true));
    // The event that replaces the secret reaches no hub, and the copy signs another instead.
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == NODE
            && matches!(frame, Frame::Session(SessionFrame::Login(logins))
                if logins[0].tip.sequence_number == 2)
    });
    let request = RotateRequest { emergency: false, replace_secret: Some(true) };
    simulation.submit_rotation(&alice, request);
    simulation.run_for(SECOND);
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.clear_frame_filter();
    simulation.start_host(Host::Node(copy.node));
    simulation.wait_for_state(&copy, AgentState::Attached);
    simulation.start_host(NODE);

    assert_eq!(get_stable_states(&mut simulation, [&alice, &copy]), [AgentState::Duplicitous; 2]);
    assert_eq!(get_noticed_number(&mut simulation, &alice), None);
    assert!(list_alert_kinds(&simulation, HUB).contains(&AlertKind::Duplicity));
    simulation.check_promises().unwrap();
}

#[test]
fn enrollment_supplies_the_events_that_the_group_has_lost() {
    let (mut simulation, _, bob) = start_with_drained_hub();
    let hubs = Vec::from_iter(0..simulation.hub_count());
    let backups = take_backups(&mut simulation, &hubs, false);
    let carol = simulation.create_agent(0, "carol");
    simulation.rotate_agent(&carol, RotateRequest::default());
    simulation.wait_for_state(&carol, AgentState::Attached);
    // No hub stores the next event, so the node's logins have only that one.
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Session(SessionFrame::Login(logins))
            if logins[0].tip.sequence_number == 2)
    });
    simulation.submit_rotation(&carol, RotateRequest::default());
    simulation.run_for(SECOND);
    restore_together(&mut simulation, &backups);
    simulation.clear_frame_filter();

    assert_served_during_drain(&mut simulation, &carol, &bob);
}

#[test]
fn drained_home_hub_serves_a_group_that_has_shrunk_to_two() {
    let options = Options { hub_count: 3, node_hubs: vec![0, 0], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.run_for(SECOND);
    drain_home_hub(&mut simulation);
    let views = simulation.get_hub_status(0).views;
    let view = views.iter().find(|status| status.home == simulation.hub_id(0)).unwrap().view;
    let removed_hub = if view.unwrap().primary == simulation.hub_id(1) { "hub2" } else { "hub1" };
    let file = simulation.federation().file().clone();
    let change = FederationChange::RemoveHubs(vec![removed_hub.into()]);
    publish_change(&mut simulation, 0, &file, change);
    simulation.run_for(WAIT);

    simulation.restart_host(NODE, StopKind::Kill);
    simulation.run_for(WAIT);
    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::Attached);
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.check_promises().unwrap();
}

#[test]
fn running_node_enrolls_an_agent_that_the_group_has_lost() {
    let (mut simulation, _, bob) = start_with_drained_hub();
    let hubs = Vec::from_iter(0..simulation.hub_count());
    let backups = take_backups(&mut simulation, &hubs, true);
    let carol = simulation.create_agent(0, "carol");
    simulation.run_for(SECOND);
    restore_together(&mut simulation, &backups);
    simulation.run_for(2 * WAIT);

    assert_eq!(simulation.get_agent_info(&carol).state, AgentState::Attached);
    assert_served_during_drain(&mut simulation, &carol, &bob);
}

#[test]
fn restored_owner_repeats_its_lost_rotations() {
    let (mut simulation, alice, node_backup) = start_with_stopped_owner(3);
    simulation.set_drained(0, true);
    let backups = take_backups(&mut simulation, &[0, 1, 2], true);
    rotate_and_stop(&mut simulation, &alice, 2);
    restore_together(&mut simulation, &backups);
    simulation.restore_host(NODE, &node_backup.with_restore_mark());
    simulation.run_for(2 * WAIT);
    simulation.submit_rotation(&alice, RotateRequest::default());
    simulation.run_for(WAIT);
    assert_eq!(get_noticed_number(&mut simulation, &alice), None);
    assert!(simulation.get_agent_info(&alice).wait_reason.unwrap().contains("--lost-rotations"));

    let agents = vec![alice.name.clone()];
    let command =
        IdentityCommand::RecoverLostRotations { agents, lost_rotation_count: 2, wait: WAIT };
    let state = call_for_agent(&mut simulation, 0, command).map(|info| info.state);
    assert_eq!(state, Ok(AgentState::Attached));
    assert!(get_noticed_number(&mut simulation, &alice) > Some(2));
    assert_home_hub_is_follower(&mut simulation);
}

#[test]
fn returning_home_hub_first_signs_the_notices_that_mail_waits_for() {
    for is_outbound in [false, true] {
        let (mut simulation, alice, bob) = start_with_drained_hub();
        simulation.stop_host(HUB, StopKind::Kill);
        simulation.submit_rotation(&alice, EMERGENCY);
        simulation.wait_for_state(&alice, AgentState::AwaitingNotice);
        let (sender, recipient) = if is_outbound { (&alice, &bob) } else { (&bob, &alice) };
        simulation.send_message(sender, recipient, "waiting");
        simulation.run_for(7 * SECOND);

        simulation.start_host(HUB);
        simulation.run_for(2 * SECOND);

        let state = simulation.get_agent_info(&alice).state;
        assert_eq!(state, AgentState::Attached, "is_outbound = {is_outbound}");
        assert_served_during_drain(&mut simulation, &alice, &bob);
    }
}

#[test]
fn idle_enrollments_start_slowly_and_cover_all_agents() {
    const AGENT_COUNT: usize = 600;
    let (mut simulation, _, _) = start_with_drained_hub();
    create_agents(&mut simulation, AGENT_COUNT);
    simulation.run_for(30 * SECOND);
    simulation.stop_host(HUB, StopKind::Kill);
    let count = sum_frames(&mut simulation, |receiver, frame| match frame {
        Frame::Session(SessionFrame::Login(logins)) if receiver == HUB => logins.len(),
        _ => 0,
    });

    simulation.start_host(HUB);
    simulation.run_for(7 * SECOND);
    assert!((1..AGENT_COUNT / 4).contains(&count.get()), "{} enrollments", count.get());
    simulation.run_for(10 * SECOND);
    assert!(count.get() >= AGENT_COUNT, "{} enrollments", count.get());
}

#[test]
fn enrollments_that_mail_waits_for_are_signed_over_several_steps() {
    const AGENT_COUNT: usize = 1500;
    let (mut simulation, _, bob) = start_with_drained_hub();
    let items =
        Vec::from_iter(create_agents(&mut simulation, AGENT_COUNT).into_iter().map(|info| {
            let request = SendRequest::new(bob.address.clone(), "waiting");
            ForAgent { agent: info.unwrap().name, request }.into()
        }));
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.submit_command(0, build_rotation_of_all(EMERGENCY, WAIT));
    simulation.run_for(3 * SECOND);
    simulation.submit_command(0, OutboxCommand::Send(items));
    simulation.run_for(SECOND);
    let count = sum_frames(&mut simulation, |receiver, frame| match frame {
        Frame::Session(SessionFrame::Login(logins)) if receiver == HUB => logins.len(),
        _ => 0,
    });

    simulation.start_host(HUB);
    let (deadline, mut counts) = (simulation.now() + 2 * SECOND, Vec::new());
    while simulation.run_next_event(deadline) {
        counts.extend(Some(count.take()).filter(|count| *count > 0));
    }

    assert!(counts.iter().sum::<usize>() >= AGENT_COUNT, "{counts:?}");
    // A step that signs them all fills its frames.
    assert!(counts.iter().all(|count| *count < MAX_BATCH_LENGTH), "{counts:?}");
}
