//! Restores of so many members of a group that all holders of a rotation may have lost it.

use zoweave_protocol::federation::{FederationChange, Reports, UnsafeStep, list_unsafe_steps};
use zoweave_protocol::wire::group::{GroupBody, GroupReply};
use zoweave_protocol::wire::lookup::{AnswerStatus, Query, QueryMode};
use zoweave_protocol::wire::{BroadcastFrame, GroupFrame, LookupFrame};

use super::*;
use crate::federation_changes::{fetch_report, publish_change};

pub(super) const EMERGENCY: RotateRequest =
    RotateRequest { emergency: true, replace_secret: Some(false) };

fn list_hubs(indexes: &[usize]) -> Vec<Host> {
    indexes.iter().copied().map(Host::Hub).collect()
}

pub(super) fn take_backups(
    simulation: &mut Simulation,
    hubs: &[usize],
    has_mark: bool,
) -> Vec<(Host, Backup)> {
    let take_backup = |host| {
        let backup = simulation.take_backup(host);
        (host, if has_mark { backup.with_restore_mark() } else { backup })
    };
    list_hubs(hubs).into_iter().map(take_backup).collect()
}

/// No frame that a partition has held back arrives afterwards.
pub(super) fn restore_together(simulation: &mut Simulation, backups: &[(Host, Backup)]) {
    for (host, backup) in backups {
        simulation.hosts().for_each(|peer| simulation.cut_links(*host, peer));
        simulation.restore_disk(*host, backup);
    }
    simulation.hosts().for_each(|peer| simulation.cut_links(NODE, peer));
    simulation.heal_partitions();
    backups.iter().for_each(|(host, _)| simulation.start_host(*host));
}

pub(super) fn get_noticed_number(simulation: &mut Simulation, agent: &Agent) -> Option<u32> {
    match simulation.query_hub(0, agent.id).status {
        AnswerStatus::Noticed(notice) => Some(notice.tip.sequence_number),
        _ => None,
    }
}

/// Returns `alice` with her node stopped, and a backup of that node.
pub(super) fn start_with_stopped_owner(hub_count: usize) -> (Simulation, Agent, Backup) {
    let options = Options { hub_count, node_hubs: vec![0, 1], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let alice = simulation.create_agent(0, "alice");
    simulation.stop_host(NODE, StopKind::Graceful);
    simulation.run_for(5 * SECOND);
    let backup = simulation.take_backup(NODE);
    (simulation, alice, backup)
}

pub(super) fn rotate_and_stop(simulation: &mut Simulation, agent: &Agent, rotation_count: u32) {
    simulation.start_host(NODE);
    simulation.run_for(5 * SECOND);
    for _ in 0..rotation_count {
        assert!(simulation.rotate_agent(agent, EMERGENCY).cosigner_count > 0);
    }
    simulation.stop_host(NODE, StopKind::Kill);
}

/// A copy with the revoked key gets no notice, and the owner then gets one without any command.
#[track_caller]
pub(super) fn assert_only_owner_is_released(
    simulation: &mut Simulation,
    agent: &Agent,
    leaked: &Backup,
) {
    let thief = Host::Node(simulation.clone_node(0, leaked, false));
    simulation.start_host(thief);
    simulation.run_for(2 * WAIT);
    assert_eq!(
        get_noticed_number(simulation, agent),
        None,
        "bug 4.9: the revoked key has a notice"
    );
    simulation.stop_host(thief, StopKind::Kill);
    simulation.start_host(NODE);
    simulation.wait_for_state(agent, AgentState::Attached);
    assert!(get_noticed_number(simulation, agent) >= Some(1));
}

#[test]
fn revoked_key_stays_withheld_after_a_restore_of_all_signers_and_a_later_cold_start() {
    for (hub_count, signers) in [(2, &[0, 1][..]), (4, &[0, 1, 2]), (6, &[0, 1, 2, 3])] {
        let (mut simulation, alice, leaked) = start_with_stopped_owner(hub_count);
        let backups = take_backups(&mut simulation, signers, true);
        (signers.len()..hub_count).for_each(|hub| simulation.isolate_host(Host::Hub(hub)));
        rotate_and_stop(&mut simulation, &alice, 1);
        restore_together(&mut simulation, &backups);
        simulation.run_for(2 * WAIT);
        (0..hub_count).for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
        (0..hub_count).for_each(|hub| simulation.start_host(Host::Hub(hub)));
        assert_only_owner_is_released(&mut simulation, &alice, &leaked);
    }
}

#[test]
fn restore_of_the_cosigners_that_replaced_an_absent_home_hub_is_a_group_restore() {
    for is_home_restarted in [false, true] {
        let (mut simulation, alice, leaked) = start_with_stopped_owner(6);
        let backups = take_backups(&mut simulation, &[1, 2, 3], true);
        let signers = [list_hubs(&[1, 2, 3]), vec![NODE]].concat();
        simulation.partition_hosts(&signers, &list_hubs(&[0, 4, 5]));
        rotate_and_stop(&mut simulation, &alice, 1);
        restore_together(&mut simulation, &backups);
        if is_home_restarted {
            simulation.restart_host(HUB, StopKind::Kill);
        }
        assert_only_owner_is_released(&mut simulation, &alice, &leaked);
    }
}

#[test]
fn two_restored_cosigners_wait_for_the_third_holder_of_a_rotation() {
    let (mut simulation, alice, _) = start_with_stopped_owner(6);
    let backups = take_backups(&mut simulation, &[1, 2], true);
    let signers = [list_hubs(&[1, 2, 3]), vec![NODE]].concat();
    simulation.partition_hosts(&signers, &list_hubs(&[0, 4, 5]));
    rotate_and_stop(&mut simulation, &alice, 1);
    simulation.hosts().for_each(|peer| simulation.cut_links(Host::Hub(3), peer));
    simulation.stop_host(Host::Hub(3), StopKind::Kill);
    restore_together(&mut simulation, &backups);
    simulation.run_for(2 * WAIT);
    let (home, groups) = (simulation.hub_id(0), simulation.get_hub_status(1).groups);
    assert!(groups.iter().any(|group| group.home == home && !group.is_current));

    simulation.start_host(Host::Hub(3));
    simulation.run_for(2 * WAIT);
    assert_eq!(get_noticed_number(&mut simulation, &alice), Some(1));
}

/// With `has_later_counters`, the signers replicate a rollback counter after their snapshots.
fn roll_back_signers_in_place(has_later_counters: bool) {
    let (mut simulation, alice, leaked) = start_with_stopped_owner(6);
    let backups = take_backups(&mut simulation, &[0, 1, 2, 3], false);
    for (host, _) in backups.iter().filter(|_| has_later_counters) {
        simulation.restart_host(*host, StopKind::Graceful);
        simulation.run_for(WAIT);
    }
    list_hubs(&[4, 5]).into_iter().for_each(|hub| simulation.isolate_host(hub));
    rotate_and_stop(&mut simulation, &alice, 1);
    // A node that kept running would return later counters.
    simulation.restart_host(Host::Node(1), StopKind::Kill);
    restore_together(&mut simulation, &backups);
    assert_only_owner_is_released(&mut simulation, &alice, &leaked);
}

#[test]
fn rollback_counters_of_survivors_reveal_a_group_restore() {
    roll_back_signers_in_place(true);
}

#[test]
#[should_panic(expected = "bug 4.9: the revoked key has a notice")]
fn rollback_of_all_signers_that_leaves_no_evidence_is_detected() {
    roll_back_signers_in_place(false);
}

#[test]
fn restart_repeats_no_recovery_of_an_agent_that_awaits_a_bound() {
    let (mut simulation, alice, node_backup) = start_with_stopped_owner(3);
    let backups = take_backups(&mut simulation, &[0, 1, 2], true);
    restore_together(&mut simulation, &backups);
    simulation.restore_host(NODE, &node_backup.with_restore_mark());
    simulation.run_for(WAIT);
    let count_alerts = |simulation: &Simulation| {
        let alerts = simulation.history().list_alerts().into_iter();
        alerts.filter(|(host, alert)| (*host, alert.kind) == (NODE, AlertKind::Restored)).count()
    };
    assert!(simulation.get_agent_info(&alice).wait_reason.unwrap().contains("--lost-rotations"));
    assert_eq!(count_alerts(&simulation), 1);

    simulation.restart_host(NODE, StopKind::Kill);
    simulation.run_for(WAIT);

    assert_eq!(count_alerts(&simulation), 1, "the node reports a second restore");

    let later_backup = simulation.take_backup(NODE);
    simulation.restore_host(NODE, &later_backup.with_restore_mark());
    simulation.run_for(WAIT);
    assert_eq!(count_alerts(&simulation), 2);
}

#[test]
fn restored_owner_needs_a_bound_on_its_lost_rotations() {
    let (mut simulation, alice, node_backup) = start_with_stopped_owner(3);
    let bob = simulation.create_agent(1, "bob");
    let backups = take_backups(&mut simulation, &[0, 1, 2], true);
    rotate_and_stop(&mut simulation, &alice, 5);
    restore_together(&mut simulation, &backups);
    simulation.restore_host(NODE, &node_backup.with_restore_mark());
    simulation.run_for(WAIT);
    simulation.restart_host(NODE, StopKind::Kill);
    simulation.run_for(WAIT);
    assert_eq!(get_noticed_number(&mut simulation, &alice), None);
    assert!(simulation.get_agent_info(&alice).wait_reason.unwrap().contains("--lost-rotations"));

    let agents = vec![alice.name.clone()];
    let command =
        IdentityCommand::RecoverLostRotations { agents, lost_rotation_count: 5, wait: WAIT };
    let info = call_for_agent(&mut simulation, 0, command).unwrap();
    assert_eq!((info.state, info.fence), (AgentState::Attached, info.tip.sequence_number));
    assert!(get_noticed_number(&mut simulation, &alice) > Some(5));
    simulation.wait_for_state(&bob, AgentState::Attached);
    assert_messages_flow(&mut simulation, &alice, &bob);
}

#[test]
fn node_and_checker_agree_on_the_restores_that_need_a_bound() {
    let cases: [(usize, &[usize], bool, bool); _] = [
        (3, &[0, 1], true, true),
        (3, &[0, 1], false, false),
        (3, &[0], true, false),
        (3, &[1], true, false),
        (6, &[0, 1, 2], true, false),
        (6, &[1, 2, 3], true, true),
    ];
    for case @ (hub_count, hubs, is_node_restored, needs_bound) in cases {
        let (mut simulation, alice, node_backup) = start_with_stopped_owner(hub_count);
        let backups = take_backups(&mut simulation, hubs, true);
        restore_together(&mut simulation, &backups);
        if is_node_restored {
            simulation.restore_disk(NODE, &node_backup.with_restore_mark());
        }
        simulation.run_for(WAIT);
        simulation.start_host(NODE);
        simulation.run_for(2 * WAIT);
        let wait_reason = simulation.get_agent_info(&alice).wait_reason.unwrap_or_default();
        assert_eq!(wait_reason.contains("--lost-rotations"), needs_bound, "{case:?}");
        assert_eq!(simulation.may_need_rotation_bound(alice.id), needs_bound, "{case:?}");
    }
}

#[test]
fn supplied_secret_releases_an_agent_without_a_rotation() {
    let (mut simulation, alice, _) = start_with_stopped_owner(6);
    let secrets = simulation.keyring(0).take_secrets();
    simulation.start_host(NODE);
    simulation.wait_for_state(&alice, AgentState::Attached);
    let backups = take_backups(&mut simulation, &[1, 2, 3], true);
    restore_together(&mut simulation, &backups);
    simulation.run_for(3 * WAIT);
    assert!(simulation.get_agent_info(&alice).wait_reason.unwrap().contains("--secret-file"));

    let command = IdentityCommand::WithSecrets { secrets, command: build_recovery(&alice).into() };
    let info = call_for_agent(&mut simulation, 0, command).unwrap();
    assert_eq!((info.state, info.tip.sequence_number), (AgentState::Attached, 0));
}

#[test]
fn mail_waits_for_an_agent_that_its_restored_group_has_forgotten() {
    for has_mark in [true, false] {
        let (mut simulation, _, _) = start_with_stopped_owner(2);
        let bob = simulation.create_agent(1, "bob");
        simulation.run_for(5 * SECOND);
        let backups = take_backups(&mut simulation, &[0, 1], has_mark);
        simulation.start_host(NODE);
        let carol = simulation.create_agent(0, "carol");
        simulation.stop_host(NODE, StopKind::Graceful);
        restore_together(&mut simulation, &backups);
        simulation.run_for(2 * WAIT);
        assert_eq!(simulation.query_hub(0, carol.id).status, AnswerStatus::Withheld);
        let message = simulation.send_message(&bob, &carol, "waits");
        simulation.run_for(WAIT);
        if has_mark {
            simulation.run_for(simulation.settings().recovery_timeout);
            assert_eq!(simulation.query_hub(0, carol.id).status, AnswerStatus::Unverifiable);
        }
        simulation.start_host(NODE);
        simulation.assert_delivered(message);
    }
}

#[test]
fn hubs_with_an_old_federation_file_wait_for_the_last_holder_of_a_rotation() {
    let (mut simulation, alice, _) = start_with_stopped_owner(5);
    let backups = take_backups(&mut simulation, &[0, 1], true);
    let signers = [list_hubs(&[0, 1, 2]), vec![NODE]].concat();
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    simulation.partition_hosts(&signers, &list_hubs(&[3, 4]));
    let base = simulation.federation().file().clone();
    publish_change(&mut simulation, 0, &base, FederationChange::RemoveHubs(vec!["hub4".into()]));
    simulation.run_for(WAIT);
    rotate_and_stop(&mut simulation, &alice, 1);
    assert_eq!(get_noticed_number(&mut simulation, &alice), Some(1));
    simulation.hosts().for_each(|peer| simulation.cut_links(Host::Hub(2), peer));
    simulation.stop_host(Host::Hub(2), StopKind::Kill);
    restore_together(&mut simulation, &backups);
    simulation.run_for(2 * WAIT);
    assert_eq!(get_noticed_number(&mut simulation, &alice), None);

    simulation.start_host(Host::Hub(2));
    simulation.run_for(2 * WAIT);
    assert_eq!(get_noticed_number(&mut simulation, &alice), Some(1));
}

#[test]
fn unreplicated_rotation_is_not_confirmed_and_returns_from_a_pin() {
    let mut simulation = Simulation::start(Options { node_hubs: vec![0, 0], ..Options::default() });
    let alice = simulation.create_agent(0, "alice");
    simulation.resolve_agent(1, &alice);
    simulation.run_for(5 * SECOND);
    let backups = take_backups(&mut simulation, &[0], true);
    simulation.partition_hosts(&[HUB, NODE, Host::Node(1)], &list_hubs(&[1, 2, 3, 4, 5]));
    simulation.submit_rotation(&alice, EMERGENCY);
    simulation.run_for(2 * SECOND);

    let (known_tip, home) = (Some(simulation.get_agent_info(&alice).tip), simulation.hub_id(0));
    let query = Query { tag: 0, agent: alice.id, home, known_tip, mode: QueryMode::Broadcast };
    let link = simulation.connect(0, None);
    simulation.send_frame(link, LookupFrame::Query(vec![query]));
    let status = simulation.wait_for_frame(link, |frame| match frame {
        Frame::Lookup(LookupFrame::Answer(answers)) => Some(answers[0].status.clone()),
        _ => None,
    });
    simulation.stop_host(NODE, StopKind::Kill);
    restore_together(&mut simulation, &backups);
    simulation.run_for(2 * WAIT);
    assert_eq!(
        (status, get_noticed_number(&mut simulation, &alice)),
        (AnswerStatus::Unknown, Some(1))
    );
}

#[test]
fn backup_serves_an_agent_that_has_not_logged_in_since_a_cold_start() {
    let (mut simulation, alice, _) = start_with_stopped_owner(6);
    let bob = simulation.create_agent(1, "bob");
    // The renewal for this agent must not delete the stored notice of the other.
    let neighbor = simulation.add_node(0);
    simulation.start_host(Host::Node(neighbor));
    simulation.create_agent(neighbor, "neighbor");
    (0..6).for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
    (0..6).for_each(|hub| simulation.start_host(Host::Hub(hub)));
    simulation.run_for(6 * WAIT);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.start_host(NODE);
    assert_messages_flow(&mut simulation, &alice, &bob);
}

#[test]
fn rotation_from_a_catch_up_is_published_if_no_neighbor_has_its_bulletin() {
    let (mut simulation, alice, _) = start_with_stopped_owner(6);
    let backups = take_backups(&mut simulation, &[1], true);
    rotate_and_stop(&mut simulation, &alice, 1);
    simulation.run_for(WAIT);
    simulation.set_frame_filter(|sender, _, frame| match frame {
        Frame::Broadcast(BroadcastFrame::Offer(_)) => FrameAction::Drop,
        // Hub 1 is still recovering after its pull from hub 2.
        Frame::Group(_) if !list_hubs(&[1, 2]).contains(&sender) => FrameAction::Drop,
        _ => FrameAction::Deliver,
    });
    restore_together(&mut simulation, &backups);
    simulation.run_for(WAIT);
    assert_eq!(simulation.get_hub_status(1).broadcast.new_event_count, 1);
}

/// Empties the node, restores both hubs to before `carol`, and creates that name again.
fn create_forgotten_agent_on_empty_node(simulation: &mut Simulation) -> Agent {
    let backups = take_backups(simulation, &[0, 1], true);
    simulation.start_stopped_hosts();
    let carol = simulation.create_agent(0, "carol");
    simulation.rotate_agent(&carol, RotateRequest::default());
    simulation.restore_disk(NODE, &Backup::default().with_restore_mark());
    restore_together(simulation, &backups);
    simulation.start_host(NODE);
    simulation
        .submit_command(0, IdentityCommand::Create { names: vec![carol.name.clone()], wait: WAIT });
    simulation.run_for(WAIT);
    assert_ne!(
        get_noticed_number(simulation, &carol),
        Some(0),
        "bug 4.4: a replaced key has a notice"
    );
    carol
}

#[test]
fn creating_a_forgotten_agent_on_an_empty_node_revives_no_key() {
    let (mut simulation, alice, _) = start_with_stopped_owner(2);
    let carol = create_forgotten_agent_on_empty_node(&mut simulation);

    let agents = vec![alice.name];
    let command =
        IdentityCommand::RecoverLostRotations { agents, lost_rotation_count: 1, wait: WAIT };
    call_for_agent(&mut simulation, 0, command).unwrap();
    simulation.wait_for_state(&carol, AgentState::Attached);
    assert_eq!(get_noticed_number(&mut simulation, &carol), Some(2));
}

#[test]
#[should_panic(expected = "bug 4.4: a replaced key has a notice")]
fn creating_the_only_agent_of_a_forgotten_node_revives_no_key() {
    let options = Options { hub_count: 2, node_hubs: vec![0, 1], ..Options::default() };
    create_forgotten_agent_on_empty_node(&mut Simulation::start(options));
}

#[test]
fn node_and_checker_agree_on_the_restores_that_erase_an_agent() {
    let cases: [(usize, &[usize], bool, bool); _] = [
        (2, &[0, 1], true, true),
        (3, &[0, 1, 2], true, true),
        (2, &[0, 1], false, false),
        (2, &[0], true, false),
        (6, &[0, 1, 2, 3, 4], true, false),
    ];
    for case @ (hub_count, hubs, is_node_emptied, is_erased) in cases {
        let (mut simulation, alice, _) = start_with_stopped_owner(hub_count);
        if is_node_emptied {
            simulation.restore_disk(NODE, &Backup::default());
        }
        let backups = Vec::from_iter(hubs.iter().map(|&hub| (Host::Hub(hub), Backup::default())));
        restore_together(&mut simulation, &backups);
        let all_hubs = Vec::from_iter(0..hub_count);
        assert_eq!(simulation.is_agent_erased(&alice, &all_hubs), is_erased, "{case:?}");
        simulation.start_host(NODE);
        simulation.run_for(2 * WAIT);
        let command = IdentityCommand::Get { agent: alice.name.clone() };
        let is_known = matches!(simulation.call_node(0, command), zoweave_node::Reply::Agent(_));
        assert_eq!(is_known, !is_erased, "{case:?}");
        if is_erased {
            assert_eq!(simulation.create_agent(0, "alice").id, alice.id);
            simulation.wait_for_state(&alice, AgentState::Attached);
        }
    }
}

#[test]
fn creating_a_forgotten_agent_again_revives_no_key() {
    let (mut simulation, alice, node_backup) = start_with_stopped_owner(2);
    let backups = take_backups(&mut simulation, &[0, 1], true);
    simulation.start_host(NODE);
    let carol = simulation.create_agent(0, "carol");
    simulation.rotate_agent(&carol, RotateRequest::default());
    simulation.restore_disk(NODE, &node_backup.with_restore_mark());
    restore_together(&mut simulation, &backups);
    simulation.start_host(NODE);
    simulation
        .submit_command(0, IdentityCommand::Create { names: vec![carol.name.clone()], wait: WAIT });
    simulation.run_for(WAIT);
    assert_ne!(
        get_noticed_number(&mut simulation, &carol),
        Some(0),
        "bug 4.4: a replaced key has a notice"
    );
    assert!(simulation.get_agent_info(&carol).wait_reason.unwrap().contains("--lost-rotations"));

    let agents = vec![alice.name.clone()];
    let command =
        IdentityCommand::RecoverLostRotations { agents, lost_rotation_count: 1, wait: WAIT };
    call_for_agent(&mut simulation, 0, command).unwrap();
    simulation.wait_for_state(&carol, AgentState::Attached);
    assert_eq!(get_noticed_number(&mut simulation, &carol), Some(2));
    simulation.restart_host(NODE, StopKind::Graceful);
    let dave = simulation.create_agent(0, "dave");
    assert_eq!(get_noticed_number(&mut simulation, &dave), Some(2));
    assert_messages_flow(&mut simulation, &carol, &dave);

    // No forgotten agent derives from a new secret.
    let command = build_rotation_of_all(RotateRequest::emergency(true), WAIT);
    simulation.call_node::<BatchResults<AgentInfo>>(0, command);
    let erin = simulation.create_agent(0, "erin");
    assert_eq!(get_noticed_number(&mut simulation, &erin), Some(0));
}

#[test]
#[should_panic(expected = "bug 4.5: the revoked key has a notice")]
fn restore_of_the_only_cosigner_revives_no_key() {
    let (mut simulation, alice, _) = start_with_stopped_owner(2);
    let backups = take_backups(&mut simulation, &[1], true);
    simulation.isolate_host(HUB);
    rotate_and_stop(&mut simulation, &alice, 1);
    restore_together(&mut simulation, &backups);
    simulation.run_for(simulation.settings().notice_ttl);
    assert_ne!(
        get_noticed_number(&mut simulation, &alice),
        Some(0),
        "bug 4.5: the revoked key has a notice"
    );
}

#[test]
fn majority_with_an_old_federation_file_revives_no_key_in_any_start_order() {
    for (hub_count, signers) in [(3, &[0, 1][..]), (5, &[0, 1, 2])] {
        for late_hub in [None, Some(HUB), Some(Host::Hub(1))] {
            let (mut simulation, alice, leaked) = start_with_stopped_owner(hub_count);
            let backups = take_backups(&mut simulation, signers, true);
            simulation.stop_host(Host::Node(1), StopKind::Graceful);
            (signers.len()..hub_count).for_each(|hub| simulation.isolate_host(Host::Hub(hub)));
            let base = simulation.federation().file().clone();
            let removal = FederationChange::RemoveHubs(vec![format!("hub{}", hub_count - 1)]);
            publish_change(&mut simulation, 0, &base, removal);
            simulation.run_for(WAIT);
            rotate_and_stop(&mut simulation, &alice, 1);
            restore_together(&mut simulation, &backups);
            if let Some(hub) = late_hub {
                simulation.stop_host(hub, StopKind::Kill);
                simulation.run_for(WAIT);
                if hub != HUB {
                    simulation.restart_host(HUB, StopKind::Kill);
                    simulation.run_for(WAIT);
                }
                simulation.start_host(hub);
            }
            assert_only_owner_is_released(&mut simulation, &alice, &leaked);
        }
    }
}

#[test]
fn rotation_under_a_version_that_the_home_hub_missed_survives_one_restore() {
    let (mut simulation, alice, _) = start_with_stopped_owner(5);
    let backups = take_backups(&mut simulation, &[1], true);
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    simulation.partition_hosts(&[Host::Hub(1), Host::Hub(2), NODE], &list_hubs(&[0, 3, 4]));
    let base = simulation.federation().file().clone();
    publish_change(&mut simulation, 1, &base, FederationChange::RemoveHubs(vec!["hub4".into()]));
    simulation.run_for(WAIT);
    simulation.start_host(NODE);
    simulation.run_for(5 * SECOND);
    let rotation = simulation.submit_rotation(&alice, EMERGENCY);
    simulation.run_for(2 * WAIT);
    assert!(!simulation.is_request_finished(rotation), "two cosigners have confirmed the rotation");
    for hub in list_hubs(&[0, 4]) {
        simulation.hosts().for_each(|peer| simulation.cut_links(hub, peer));
        simulation.stop_host(hub, StopKind::Kill);
    }
    simulation.heal_partitions();
    simulation.run_for(WAIT);
    let info = simulation.get_agent_info(&alice);
    assert_eq!((info.tip.sequence_number, info.cosigner_count), (1, 3));

    simulation.stop_host(NODE, StopKind::Kill);
    simulation.stop_host(Host::Hub(2), StopKind::Kill);
    restore_together(&mut simulation, &backups);
    list_hubs(&[0, 4]).into_iter().for_each(|hub| simulation.start_host(hub));
    simulation.run_for(simulation.settings().notice_ttl);
    assert_ne!(get_noticed_number(&mut simulation, &alice), Some(0));
}

/// Rotates `agent` after a removal that reaches only hubs 1 and 2, and returns the command's result.
fn rotate_after_missed_removal(
    simulation: &mut Simulation,
    agent: &Agent,
    is_node_running: bool,
) -> Result<AgentInfo, ApiError> {
    if is_node_running {
        simulation.start_host(NODE);
        simulation.wait_for_state(agent, AgentState::Attached);
    }
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    simulation.partition_hosts(&[Host::Hub(1), Host::Hub(2), NODE], &list_hubs(&[0, 3, 4]));
    let base = simulation.federation().file().clone();
    publish_change(simulation, 1, &base, FederationChange::RemoveHubs(vec!["hub4".into()]));
    simulation.run_for(WAIT);
    if !is_node_running {
        simulation.start_host(NODE);
    }
    simulation.run_for(5 * SECOND);
    let rotation = simulation.submit_rotation(agent, EMERGENCY);
    match simulation.wait_for_reply(rotation) {
        Some(zoweave_node::Reply::Agents(mut results)) => results.remove(0),
        reply => panic!("unexpected reply {reply:?}"),
    }
}

#[test]
fn rotation_under_a_version_that_the_home_hub_missed_is_signed_and_reported_as_unconfirmed() {
    for is_node_running in [false, true] {
        let (mut simulation, alice, _) = start_with_stopped_owner(5);
        let result = rotate_after_missed_removal(&mut simulation, &alice, is_node_running);
        let info = simulation.get_agent_info(&alice);
        assert_eq!((info.tip.sequence_number, info.cosigner_count), (1, 2), "{is_node_running}");
        let error = result.unwrap_err();
        assert_eq!(error.code, ErrorCode::Timeout);
        assert!(error.to_string().contains("unconfirmed"), "{error}");
    }
}

#[test]
#[should_panic(expected = "bug 4.6: the revoked key has a notice")]
fn unconfirmed_rotation_with_two_holders_survives_one_restore() {
    let (mut simulation, alice, _) = start_with_stopped_owner(5);
    let backups = take_backups(&mut simulation, &[1], true);
    rotate_after_missed_removal(&mut simulation, &alice, false).unwrap_err();
    let info = simulation.get_agent_info(&alice);
    assert_eq!((info.tip.sequence_number, info.cosigner_count), (1, 2));
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.hosts().for_each(|peer| simulation.cut_links(Host::Hub(2), peer));
    simulation.stop_host(Host::Hub(2), StopKind::Kill);
    restore_together(&mut simulation, &backups);
    simulation.run_for(simulation.settings().notice_ttl);
    assert_ne!(
        get_noticed_number(&mut simulation, &alice),
        Some(0),
        "bug 4.6: the revoked key has a notice"
    );
}

/// Removes the last two hubs from all groups, in versions that reach only `present_hubs`. Returns
/// what `federation publish` would refuse for the group of hub 0.
fn remove_two_cosigners(simulation: &mut Simulation, present_hubs: &[usize]) -> Vec<UnsafeStep> {
    let hub_count = simulation.hub_count();
    let absent_hubs = Vec::from_iter((0..hub_count).filter(|hub| !present_hubs.contains(hub)));
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    let present_hosts = [list_hubs(present_hubs), vec![NODE]].concat();
    simulation.partition_hosts(&present_hosts, &list_hubs(&absent_hubs));
    let (mut current, mut steps) = (simulation.federation().clone(), Vec::new());
    // A hub leaves the federation one version after its groups. Until then it would replace the next one.
    for removed_hub in [hub_count - 1, hub_count - 1, hub_count - 2] {
        let mut reports = Reports::new();
        for &hub in present_hubs {
            reports.insert(simulation.hub_id(hub), fetch_report(simulation, hub));
        }
        let removal = FederationChange::RemoveHubs(vec![format!("hub{removed_hub}")]);
        let file = publish_change(simulation, 1, current.file(), removal);
        let next = current.verify_successor(file).unwrap();
        steps.extend(list_unsafe_steps(&current, &next, &reports));
        current = next;
        simulation.run_for(2 * WAIT);
    }
    assert_eq!(current.hubs()[0].cosigners.len(), hub_count - 3);
    steps.retain(|step| matches!(step, UnsafeStep::NotSettled { hub, .. } if hub == "hub0"));
    steps
}

/// Rotates `agent`, stops `present_hubs`, and starts only those in `backups` again. Returns whether any
/// hub has a notice for the revoked key once the earlier ones have expired.
fn has_revoked_notice_after_restore(
    simulation: &mut Simulation,
    agent: &Agent,
    present_hubs: &[usize],
    backups: &[(Host, Backup)],
) -> bool {
    rotate_and_stop(simulation, agent, 1);
    for hub in list_hubs(present_hubs) {
        simulation.hosts().for_each(|peer| simulation.cut_links(hub, peer));
        simulation.stop_host(hub, StopKind::Kill);
    }
    restore_together(simulation, backups);
    simulation.run_for(simulation.settings().notice_ttl);
    let is_restored = |hub| backups.iter().any(|(host, _)| *host == Host::Hub(hub));
    (0..simulation.hub_count()).filter(|hub| !present_hubs.contains(hub) || is_restored(*hub)).any(
        |hub| {
            matches!(simulation.query_member(hub, 0, agent.id).status,
            AnswerStatus::Noticed(notice) if notice.tip.sequence_number == 0)
        },
    )
}

#[test]
fn second_change_needs_a_majority_of_the_group_after_the_first() {
    for case @ (hub_count, present_hubs) in
        [(4, &[1][..]), (5, &[1, 2]), (5, &[0, 1]), (6, &[1, 2])]
    {
        let (mut simulation, _, _) = start_with_stopped_owner(hub_count);
        assert!(!remove_two_cosigners(&mut simulation, present_hubs).is_empty(), "{case:?}");
    }
}

#[test]
#[should_panic(expected = "bug 4.6: the revoked key has a notice")]
fn rotation_survives_one_restore_after_a_change_that_skipped_the_group_checks() {
    let (mut simulation, alice, _) = start_with_stopped_owner(5);
    let backups = take_backups(&mut simulation, &[1], true);
    assert!(!remove_two_cosigners(&mut simulation, &[1, 2]).is_empty());
    assert!(
        !has_revoked_notice_after_restore(&mut simulation, &alice, &[1, 2], &backups),
        "bug 4.6: the revoked key has a notice"
    );
}

#[test]
fn rotation_under_a_version_that_the_home_hub_has_settled_needs_only_its_threshold() {
    let (mut simulation, alice, _) = start_with_stopped_owner(5);
    simulation.start_host(NODE);
    let base = simulation.federation().file().clone();
    publish_change(&mut simulation, 1, &base, FederationChange::RemoveHubs(vec!["hub4".into()]));
    simulation.run_for(WAIT);
    list_hubs(&[0, 3, 4]).into_iter().for_each(|hub| simulation.stop_host(hub, StopKind::Kill));
    let start = simulation.now();
    let info = simulation.rotate_agent(&alice, EMERGENCY);
    assert_eq!((info.tip.sequence_number, info.cosigner_count), (1, 2));
    assert!(simulation.now() < start + WAIT);
}

#[test]
#[should_panic(expected = "bug 4.8: a shown rotation is lost")]
fn rotation_that_only_a_partitioned_hub_was_shown_survives_its_restore() {
    let (mut simulation, alice, _) = start_with_agents();
    let backups = take_backups(&mut simulation, &[0], true);
    simulation.partition_hosts(&[HUB, NODE], &list_hubs(&[1, 2, 3, 4, 5]));
    simulation.submit_rotation(&alice, EMERGENCY);
    simulation.run_for(2 * SECOND);
    assert_eq!(simulation.get_agent_info(&alice).tip.sequence_number, 1);
    simulation.stop_host(NODE, StopKind::Kill);
    restore_together(&mut simulation, &backups);
    simulation.run_for(2 * WAIT);
    assert_ne!(
        get_noticed_number(&mut simulation, &alice),
        Some(0),
        "bug 4.8: a shown rotation is lost"
    );
}

#[test]
#[should_panic(expected = "bug 7.14: the revoked key has a notice")]
fn rotation_that_a_dishonest_cosigner_omits_survives_two_restores() {
    let (mut simulation, alice, _) = start_with_stopped_owner(6);
    let backups = take_backups(&mut simulation, &[0, 1], true);
    list_hubs(&[4, 5]).into_iter().for_each(|hub| simulation.isolate_host(hub));
    rotate_and_stop(&mut simulation, &alice, 1);
    simulation.set_frame_filter(|sender, _, frame| {
        match frame {
            _ if sender != Host::Hub(3) => {}
            Frame::Broadcast(_) => return FrameAction::Drop,
            Frame::Group(GroupFrame {
                body:
                    GroupBody::Reply(
                        GroupReply::Corrections(updates)
                        | GroupReply::Fetched { updates, .. }
                        | GroupReply::Logs(updates),
                    ),
                ..
            }) => updates.clear(),
            _ => {}
        }
        FrameAction::Deliver
    });
    simulation.hosts().for_each(|peer| simulation.cut_links(Host::Hub(2), peer));
    simulation.stop_host(Host::Hub(2), StopKind::Kill);
    restore_together(&mut simulation, &backups);
    simulation.run_for(6 * WAIT);
    assert_ne!(
        get_noticed_number(&mut simulation, &alice),
        Some(0),
        "bug 7.14: the revoked key has a notice"
    );
}
