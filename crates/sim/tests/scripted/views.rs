//! When a group changes its view, and how many round trips that takes, for bob on node 1 and hub 1.

use std::time::Duration;

use zoweave_protocol::Frame;
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::view::{ViewBody, ViewFrame, ViewReply, ViewRequest};
use zoweave_sim::{FrameAction, Host, Simulation, StopKind};

use crate::federation_changes::publish_change;
use crate::rollbacks::find_view_hubs;
use crate::session_log::{
    HOME, deliver_message, find_backup, get_view, has_installed_successor, has_proposed_successor,
    list_other_hubs, start_pair,
};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn restored_backup_votes_again_while_two_cosigners_are_down() {
    // With the slower disks, the answer to a heartbeat overtakes each of the primary's votes.
    for sync_latency in [SECOND / 500, SECOND / 2] {
        let (mut simulation, _, bob) = start_pair(6);
        simulation.timing_mut().sync_latency = sync_latency..=sync_latency;
        let backup = find_backup(&mut simulation);
        for &hub in &list_other_hubs(&[HOME, backup])[..2] {
            simulation.stop_host(hub, StopKind::Kill);
        }
        simulation.restore_host(backup, &Default::default());
        deliver_message(&mut simulation, &bob, &bob);
    }
}

/// Lets only `voters` grant a pre-vote, and only `promisers` a promise.
fn limit_votes(simulation: &mut Simulation, voters: &[Host], promisers: &[Host]) {
    let (voters, promisers) = (voters.to_vec(), promisers.to_vec());
    simulation.filter_frames(FrameAction::Hold, move |_, receiver, frame| {
        let Frame::View(frame) = frame else { return false };
        match frame.body {
            ViewBody::Request(ViewRequest::PreVote) => !voters.contains(&receiver),
            ViewBody::Request(ViewRequest::Promise { .. }) => !promisers.contains(&receiver),
            _ => false,
        }
    });
}

#[test]
fn vote_that_a_catch_up_has_missed_starts_no_view() {
    assert_rule_is_needed(Rule::CatchUpRequiresRepeatedVote, || {
        let (mut simulation, ..) = start_pair(6);
        simulation.prevent_failover();
        let (first_view, log_source) = (get_view(&mut simulation), find_backup(&mut simulation));
        let others = list_other_hubs(&[HOME, log_source]);
        let (voters, backup) =
            (&[log_source, others[0], others[1]], simulation.take_backup(others[1]));
        limit_votes(&mut simulation, voters, &voters[2..]);
        simulation.restart_host(HOME, StopKind::Kill);
        simulation.run_for(SECOND / 4);
        // The proposer's link to the restored voter stays open.
        simulation.partition_hosts(&[HOME], &voters[2..]);
        simulation.stop_host(voters[2], StopKind::PowerLoss);
        simulation.restore_host(voters[2], &backup);
        simulation.run_for(SECOND / 8);
        limit_votes(&mut simulation, voters, &voters[..2]);
        simulation.run_for(SECOND / 16);

        // Three of six members have the promise.
        !has_proposed_successor(&simulation, first_view)
    });
}

#[test]
fn distant_group_replaces_its_paused_primary_without_a_repeated_vote() {
    let (mut simulation, _, bob) = start_pair(6);
    let first_view = get_view(&mut simulation);
    let round_trip = SECOND / 5;
    simulation.timing_mut().link_latency = round_trip / 2..=round_trip / 2;
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::View(frame) if frame.body == ViewBody::Request(ViewRequest::RepeatVote))
    });
    let fault_free_latency = deliver_message(&mut simulation, &bob, &bob);
    simulation.pause_host(HOME);

    // The pre-vote, the promise, the log, its install, the login and its round.
    let latency = deliver_message(&mut simulation, &bob, &bob);
    assert!(has_installed_successor(&simulation, first_view));
    assert!(
        latency < fault_free_latency + SECOND + 6 * round_trip,
        "{latency:?}, {fault_free_latency:?}"
    );
}

#[test]
fn slow_disks_cause_no_view_change_and_prevent_none() {
    let (mut simulation, alice, bob) = start_pair(6);
    let (first_view, sync_latency) = (get_view(&mut simulation), SECOND * 3 / 2);
    simulation.timing_mut().sync_latency = SECOND..=sync_latency;
    (0..5).for_each(|_| _ = deliver_message(&mut simulation, &alice, &bob));
    assert!(!has_installed_successor(&simulation, first_view));

    simulation.stop_host(HOME, StopKind::Kill);
    // Three steps have a sync at each end, and each sync can wait for an earlier one.
    simulation.run_for(12 * sync_latency);
    assert!(has_installed_successor(&simulation, first_view));
}

#[test]
fn paused_backup_delays_no_message_after_slow_syncs() {
    let (mut simulation, _, bob) = start_pair(6);
    let sync_latency =
        std::mem::replace(&mut simulation.timing_mut().sync_latency, SECOND..=SECOND);
    deliver_message(&mut simulation, &bob, &bob);
    simulation.timing_mut().sync_latency = sync_latency;
    simulation.run_for(2 * SECOND);
    let backup = find_backup(&mut simulation);
    simulation.pause_host(backup);
    assert!(deliver_message(&mut simulation, &bob, &bob) < SECOND / 10);
}

#[test]
fn timeout_grows_with_a_starved_hubs_delays_and_shrinks_afterwards() {
    for is_primary in [true, false] {
        let (mut simulation, _, bob) = start_pair(6);
        let first_view = get_view(&mut simulation);
        let hub = if is_primary { HOME } else { find_backup(&mut simulation) };
        deliver_message(&mut simulation, &bob, &bob);
        // The others report equal delays, or the primary would hand over as the only slow member.
        simulation.set_frame_filter(|_, _, frame| {
            if let Frame::View(ViewFrame {
                body: ViewBody::Reply(ViewReply::Measured { delay_ms }),
                ..
            }) = frame
            {
                *delay_ms = 2500;
            }
            FrameAction::Deliver
        });
        // Unlike a pause, the hub itself cannot tell these silences from its load.
        for silence_ms in [250, 350, 600, 1000, 1500, 2500, 2500] {
            simulation.isolate_host(hub);
            let message = simulation.send_message(&bob, &bob, "delayed");
            simulation.run_for(Duration::from_millis(silence_ms));
            simulation.heal_partitions();
            simulation.assert_delivered(message);
        }
        assert!(!has_installed_successor(&simulation, first_view));

        simulation.clear_frame_filter();
        simulation.run_for(Duration::from_mins(5));
        simulation.pause_host(hub);
        assert!(deliver_message(&mut simulation, &bob, &bob) < SECOND / 2);
    }
}

#[test]
fn remaining_majority_takes_over_from_a_paused_primary_and_backup() {
    // The four members propose at the same moment, and each needs the votes of all the others.
    for delay_ms in 0..10 {
        let (mut simulation, _, bob) = start_pair(6);
        simulation.run_for(Duration::from_millis(delay_ms * 100));
        [HOME, find_backup(&mut simulation)].into_iter().for_each(|hub| simulation.pause_host(hub));
        let latency = deliver_message(&mut simulation, &bob, &bob);
        assert!(latency < SECOND * 9 / 2, "{latency:?}");
    }
}

#[test]
fn acting_primary_with_slow_syncs_delivers_without_resigning() {
    for sync_seconds in [4, 5, 6] {
        let (mut simulation, alice, bob) = start_pair(6);
        simulation.stop_host(HOME, StopKind::Kill);
        deliver_message(&mut simulation, &alice, &bob);
        let ([primary, _], sync_latency) = (find_view_hubs(&mut simulation), sync_seconds * SECOND);
        simulation.timing_mut().sync_latency = sync_latency..=sync_latency + SECOND / 10;
        for _ in 0..4 {
            let message = simulation.send_message(&alice, &bob, "slow");
            let is_offered = simulation.run_until(25 * sync_latency, |simulation| {
                simulation.history().count_handler_runs(message) > 0
            });
            assert!(is_offered, "sync_seconds={sync_seconds}");
        }
        assert_eq!(find_view_hubs(&mut simulation)[0], primary, "sync_seconds={sync_seconds}");
    }
}

#[test]
fn failover_completes_with_slow_syncs() {
    let (mut simulation, alice, bob) = start_pair(6);
    simulation.timing_mut().sync_latency = 4 * SECOND..=4 * SECOND + SECOND / 10;
    deliver_message(&mut simulation, &alice, &bob);
    simulation.stop_host(HOME, StopKind::Kill);
    let message = simulation.send_message(&alice, &bob, "slow");
    let start = simulation.now();
    assert!(simulation.run_until(300 * SECOND, |simulation| {
        simulation.history().count_handler_runs(message) > 0
    }));
    println!("latency={:?}", simulation.now().duration_since(start));
}

#[test]
fn home_hub_whose_clock_steps_back_leaves_its_agents_to_the_backup_until_the_correction() {
    let (mut simulation, alice, bob) = start_pair(6);
    simulation.set_clock_offset(HOME, -600_000);
    simulation.run_for(120 * SECOND);
    assert_ne!(find_view_hubs(&mut simulation)[0], HOME);
    simulation.restart_host(Host::Node(bob.node), StopKind::Graceful);
    deliver_message(&mut simulation, &alice, &bob);

    simulation.set_clock_offset(HOME, 0);
    simulation.run_for(30 * SECOND);
    assert_eq!(find_view_hubs(&mut simulation)[0], HOME);
}

#[test]
fn home_hub_takes_over_in_a_group_that_shrank_to_two_during_a_failover() {
    let (mut simulation, _, bob) = start_pair(3);
    simulation.stop_host(HOME, StopKind::Kill);
    deliver_message(&mut simulation, &bob, &bob);
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == HOME && matches!(frame, Frame::View(frame) if frame.body == ViewBody::Request(ViewRequest::PreVote))
    });
    simulation.start_host(HOME);
    simulation.run_for(3 * SECOND);
    let is_hub_0_primary = get_view(&mut simulation).primary == simulation.hub_id(0);
    let removed_hub = if is_hub_0_primary { "hub2" } else { "hub0" };
    let file = simulation.federation().file().clone();
    publish_change(
        &mut simulation,
        1,
        &file,
        FederationChange::RemoveHubs(vec![removed_hub.into()]),
    );
    simulation.run_for(3 * SECOND);
    let view = get_view(&mut simulation);
    assert!(view.group_version == 2 && view.primary != simulation.hub_id(1), "{view:?}");

    simulation.clear_frame_filter();
    simulation.restart_host(HOME, StopKind::Kill);
    simulation.run_for(10 * SECOND);
    assert_eq!(get_view(&mut simulation).primary, simulation.hub_id(1));
}

#[test]
fn backward_step_of_all_clocks_causes_no_view_change_and_prevents_none() {
    let (mut simulation, ..) = start_pair(6);
    let first_view = get_view(&mut simulation);
    simulation.hosts().for_each(|host| simulation.set_clock_offset(host, -600_000));
    simulation.run_for(2 * SECOND);
    assert!(!has_installed_successor(&simulation, first_view));
    simulation.stop_host(HOME, StopKind::Kill);
    simulation.run_for(2 * SECOND);
    assert!(has_installed_successor(&simulation, first_view));
}
