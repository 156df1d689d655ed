//! One counterexample for each rule of the quorum log. As in `session_log`, bob is on node 1 and hub 1.

use std::time::Duration;

use zoweave_client::types::RotateRequest;
use zoweave_protocol::Frame;
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::feed::FeedRequest;
use zoweave_protocol::wire::view::ViewBody;
use zoweave_sim::{Agent, FrameAction, Host, MessageIndex, Simulation, StopKind};

use crate::federation_changes::publish_change;
use crate::rollbacks::{find_view_hubs, is_restore_detected, process_message, store_message};
use crate::session_log::{
    HOME, NODE, SETTLE_TIME, deliver_message, find_backup, has_reports, hold_reports,
    is_list_request, is_processed_at_most_once, list_other_hubs, lose_claim_of, start_pair,
    take_backups, wait_for_fence,
};

pub fn keeps_promises(simulation: &Simulation) -> bool {
    simulation.check_promises().inspect_err(|violation| println!("{violation}")).is_ok()
}

/// Kills `hub`, and loses the frames that a filter holds on its links.
pub fn kill_with_frames(simulation: &mut Simulation, hub: Host) {
    simulation.stop_host(hub, StopKind::Kill);
    simulation.hosts().for_each(|host| simulation.cut_links(hub, host));
}

/// Three of the four holders of a claim are rolled back, and catch up on the votes. Then the fourth stops.
fn survives_rollback_of_three_holders() -> bool {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let followers = list_other_hubs(&[HOME]);
    let (backups, node_backup) =
        (take_backups(&mut simulation, &followers[2..]), simulation.take_backup(NODE));
    simulation.set_frame_filter(move |_, receiver, frame| match frame {
        Frame::View(frame) => match &frame.body {
            body if followers[..2].contains(&receiver) && has_reports(body) => FrameAction::Hold,
            ViewBody::FeedRequest(FeedRequest::Open { .. }) if receiver == HOME => {
                FrameAction::Drop
            }
            _ => FrameAction::Deliver,
        },
        _ => FrameAction::Deliver,
    });
    lose_claim_of(&mut simulation, &bob, message);
    for (hub, backup) in &backups {
        simulation.restore_host(*hub, backup);
        simulation.run_for(SETTLE_TIME / 3);
    }
    kill_with_frames(&mut simulation, HOME);
    simulation.restore_host(NODE, &node_backup);
    simulation.run_for(SETTLE_TIME * 3);
    is_processed_at_most_once(&mut simulation, message, &node_backup) && keeps_promises(&simulation)
}

#[test]
fn position_of_a_restarted_member_does_not_count() {
    assert_rule_is_needed(Rule::StartClearsTrust, survives_rollback_of_three_holders);
}

#[test]
fn positions_of_two_trusted_members_do_not_suffice() {
    assert_rule_is_needed(Rule::ReadQuorumIsComplete, survives_rollback_of_three_holders);
}

/// Lets only the home hub and `holder` store bob's next report, and starts a view without them.
/// No later report gets through, and `holder` completes no copy.
fn abandon_report(simulation: &mut Simulation, bob: &Agent, holder: Host) {
    let limit_frames = |simulation: &mut Simulation, are_reports_dropped: bool| {
        simulation.set_frame_filter(move |sender, receiver, frame| match frame {
            Frame::View(frame)
                if receiver != holder && has_reports(&frame.body) && !are_reports_dropped =>
            {
                FrameAction::Hold
            }
            Frame::View(frame)
                if sender == holder && is_list_request(&frame.body) && !are_reports_dropped =>
            {
                FrameAction::Drop
            }
            Frame::Session(SessionFrame::Report { .. }) if are_reports_dropped => FrameAction::Drop,
            _ => FrameAction::Deliver,
        });
    };
    limit_frames(simulation, false);
    simulation.start_stopped_hosts();
    simulation.run_for(SETTLE_TIME);
    simulation.send_message(bob, bob, "abandoned");
    // A longer stall of the feeds would cause a failover, after which the node repeats its report.
    simulation.run_for(Duration::from_millis(100));
    [HOME, holder].into_iter().for_each(|hub| kill_with_frames(simulation, hub));
    limit_frames(simulation, true);
    simulation.run_for(SETTLE_TIME);
    assert_ne!(find_view_hubs(simulation)[0], HOME);
}

#[test]
fn returning_primary_drops_the_report_that_a_view_started_without() {
    assert_rule_is_needed(Rule::InstallReplacesEntries, || {
        let (mut simulation, _, bob) = start_pair(6);
        abandon_report(&mut simulation, &bob, HOME);
        simulation.start_host(HOME);
        simulation.run_for(SETTLE_TIME);
        assert_eq!(find_view_hubs(&mut simulation)[0], HOME);
        keeps_promises(&simulation)
    });
}

#[test]
fn interrupted_copy_is_not_continued_by_a_replay() {
    assert_rule_is_needed(Rule::DirtyLogIsCompared, || {
        let (mut simulation, _, bob) = start_pair(6);
        let backup = find_backup(&mut simulation);
        let follower = *list_other_hubs(&[HOME, backup]).last().unwrap();
        // The restarted primary no longer has the batch that the follower misses, but the backup does.
        simulation.stop_host(follower, StopKind::Kill);
        simulation.create_agent(1, "carol");
        simulation.run_for(SETTLE_TIME);
        simulation.restart_host(HOME, StopKind::Kill);
        simulation.run_for(SETTLE_TIME);
        abandon_report(&mut simulation, &bob, follower);
        simulation.start_host(follower);
        simulation.run_for(SETTLE_TIME);
        keeps_promises(&simulation)
    });
}

#[test]
fn claim_that_only_a_replaced_cosigner_still_has_survives() {
    assert_rule_is_needed(Rule::FormerGroupIsRead, || {
        let (mut simulation, alice, bob) = start_pair(7);
        let message = store_message(&mut simulation, &alice, &bob);
        let federation = simulation.federation().clone();
        let cosigners = &federation.get_group(simulation.hub_id(1)).unwrap().cosigners;
        let indexes =
            Vec::from_iter(cosigners.iter().map(|&hub| federation.get_index(hub).unwrap()));
        let hubs = Vec::from_iter(indexes.iter().copied().map(Host::Hub));
        let backups = take_backups(&mut simulation, &[HOME, hubs[3], hubs[4]]);
        let node_backup = simulation.take_backup(NODE);
        hold_reports(&mut simulation, hubs[..2].into());
        lose_claim_of(&mut simulation, &bob, message);
        backups.iter().for_each(|(hub, backup)| simulation.restore_disk(*hub, backup));
        kill_with_frames(&mut simulation, HOME);
        simulation.clear_frame_filter();

        let (hub, cosigner) = ("hub1".to_owned(), format!("hub{}", indexes[2]));
        let change = FederationChange::ReplaceCosigner { hub, cosigner, replacement: None };
        publish_change(&mut simulation, indexes[0], federation.file(), change);
        simulation.run_for(SETTLE_TIME);
        is_processed_at_most_once(&mut simulation, message, &node_backup)
            && keeps_promises(&simulation)
    });
}

/// Processes `message` without `lagging_hubs`, and rolls back the node and `holders` in place.
fn is_rollback_of_all_holders_detected(
    (mut simulation, bob, message): (Simulation, &Agent, MessageIndex),
    holders: &[Host],
    lagging_hubs: &[Host],
    prepare: impl Fn(&mut Simulation),
) -> bool {
    let backups = take_backups(&mut simulation, &[holders, &[NODE]].concat());
    prepare(&mut simulation);
    hold_reports(&mut simulation, lagging_hubs.into());
    process_message(&mut simulation, message);
    holders.iter().for_each(|&hub| simulation.stop_host(hub, StopKind::Kill));
    holders.iter().for_each(|&hub| kill_with_frames(&mut simulation, hub));
    simulation.clear_frame_filter();
    is_restore_detected(simulation, backups, bob, message)
}

#[test]
fn majority_that_knows_of_its_rollback_discards_its_log() {
    for rule in [Rule::RestoredMajorityDiscardsLog, Rule::CounterDetectsRestore] {
        assert_rule_is_needed(rule, || {
            let (mut simulation, alice, bob) = start_pair(6);
            let carol = simulation.create_agent(0, "carol");
            let message = store_message(&mut simulation, &alice, &bob);
            let lagging_hubs = [Host::Hub(0), Host::Hub(5)];
            // A key event raises every hub's counter.
            let rotate_key = |simulation: &mut Simulation| {
                simulation.rotate_agent(&carol, RotateRequest::default());
                simulation.run_for(SETTLE_TIME);
            };
            let holders = list_other_hubs(&lagging_hubs);
            is_rollback_of_all_holders_detected(
                (simulation, &bob, message),
                &holders,
                &lagging_hubs,
                rotate_key,
            )
        });
    }
}

#[test]
fn rollback_of_an_acting_primary_and_three_idle_followers_is_detected() {
    let (mut simulation, alice, bob) = start_pair(6);
    simulation.stop_host(HOME, StopKind::Kill);
    let message = store_message(&mut simulation, &alice, &bob);
    let [primary, _] = find_view_hubs(&mut simulation);
    let lagging_hub = *list_other_hubs(&[HOME, primary]).last().unwrap();
    let holders = list_other_hubs(&[HOME, lagging_hub]);
    assert!(is_rollback_of_all_holders_detected(
        (simulation, &bob, message),
        &holders,
        &[lagging_hub],
        |_| {}
    ));
}

#[test]
fn rollback_of_the_home_hub_and_three_idle_followers_is_detected() {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let lagging_hubs = [Host::Hub(0), Host::Hub(5)];
    let holders = list_other_hubs(&lagging_hubs);
    assert!(is_rollback_of_all_holders_detected(
        (simulation, &bob, message),
        &holders,
        &lagging_hubs,
        |_| {}
    ));
}

#[test]
#[should_panic(expected = "bug 70.1: ")]
fn rollback_of_the_home_hub_and_restore_of_three_followers_is_detected() {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let backup_hub = find_backup(&mut simulation);
    let stopped_hubs = &list_other_hubs(&[HOME, backup_hub, Host::Hub(0)])[..2];
    let followers = list_other_hubs(&[&[HOME], stopped_hubs].concat());
    let mut backups = take_backups(&mut simulation, &followers);
    backups.iter_mut().for_each(|(_, backup)| *backup = backup.with_restore_mark());
    backups.extend(take_backups(&mut simulation, &[HOME, NODE]));
    stopped_hubs.iter().for_each(|&hub| simulation.stop_host(hub, StopKind::Kill));
    process_message(&mut simulation, message);
    simulation.hosts().for_each(|host| simulation.stop_host(host, StopKind::Kill));
    assert!(
        is_restore_detected(simulation, backups, &bob, message),
        "bug 70.1: the handler ran twice"
    );
}

#[test]
fn restore_of_four_cosigners_loses_no_entry_while_the_primary_runs() {
    for is_primary_cut_off in [false, true] {
        let (mut simulation, _, bob) = start_pair(6);
        let backup_hub = find_backup(&mut simulation);
        let backups = take_backups(&mut simulation, &list_other_hubs(&[HOME, backup_hub]));
        simulation.stop_host(NODE, StopKind::Kill);
        if is_primary_cut_off {
            simulation.partition_hosts(&[HOME], &list_other_hubs(&[HOME]));
        }
        for (hub, backup) in &backups {
            simulation.restore_disk(*hub, &backup.with_restore_mark());
        }
        simulation.start_stopped_hosts();
        simulation.run_for(SETTLE_TIME * 20);
        simulation.heal_partitions();
        assert_eq!(wait_for_fence(&mut simulation, &bob), 0, "{is_primary_cut_off}");
    }
}

#[test]
fn counter_that_only_a_restored_minority_stored_empties_no_log() {
    let (mut simulation, alice, bob) = start_pair(4);
    let holders = [Host::Hub(0), HOME];
    let backups = take_backups(&mut simulation, &holders);
    [2, 3].into_iter().for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
    simulation.send_message(&bob, &alice, "raises the counter");
    simulation.run_for(SETTLE_TIME);
    backups.iter().for_each(|(hub, backup)| simulation.restore_disk(*hub, backup));
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.start_stopped_hosts();
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0, "the group emptied its log");
}

#[test]
fn recovered_node_imports_no_unconfirmed_report() {
    assert_rule_is_needed(Rule::VerdictAwaitsConfirmation, || {
        let (mut simulation, alice, bob) = start_pair(6);
        let backup = simulation.take_backup(NODE);
        deliver_message(&mut simulation, &alice, &bob);
        simulation.run_for(SETTLE_TIME);
        hold_reports(&mut simulation, list_other_hubs(&[HOME]));
        simulation.send_message(&bob, &alice, "unconfirmed");
        simulation.run_for(Duration::from_millis(100));
        simulation.restore_host(NODE, &backup);
        simulation.run_for(SETTLE_TIME);
        simulation.clear_frame_filter();
        deliver_message(&mut simulation, &alice, &bob);
        keeps_promises(&simulation)
    });
}

/// No member is trusted after its start, so a view needs the pre-vote of each one.
#[test]
fn group_starts_a_view_after_a_cold_start_although_a_round_trip_exceeds_a_second() {
    let (mut simulation, alice, bob) = start_pair(4);
    let hubs = [0, 1, 2, 3].map(Host::Hub);
    for (first, second) in [(hubs[0], hubs[2]), (hubs[1], hubs[3])] {
        simulation.add_round_trip(first, second, Duration::from_millis(1400));
    }
    hubs.iter().for_each(|&hub| simulation.stop_host(hub, StopKind::Kill));

    simulation.start_stopped_hosts();

    let message = simulation.send_message(&alice, &bob, "after the cold start");
    simulation.assert_delivered(message);
    simulation.check_promises().unwrap();
}
