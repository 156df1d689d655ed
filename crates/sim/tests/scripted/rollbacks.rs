//! Restores of several processes are detected, and their crashes are not mistaken for restores. As in
//! `session_log`, bob is on node 1 and hub 1.

use std::time::Duration;

use zoweave_client::types::{AgentState, UpdateTaskRequest};
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{Confirmation, Intent};
use zoweave_protocol::wire::view::{RollbackCounter, ViewBody, ViewReply, ViewRequest};
use zoweave_protocol::{Frame, StateVersion, TaskState};
use zoweave_sim::{
    Agent, Backup, ConsumerMode, FrameAction, Host, LogFact, MessageIndex, MessageRequest,
    Observation, Options, Simulation, StopKind,
};

use crate::session_log::{
    HOME, NODE, SETTLE_TIME, deliver_message, drop_logins, drop_view_frames, find_backup,
    is_list_request, list_other_hubs, lose_session_log, start_pair, take_backups, wait_for_fence,
};

const TWO_HUBS_AND_NODE: [Host; 3] = [Host::Hub(0), HOME, NODE];

/// Returns a message that waits unclaimed in bob's inbox.
pub fn store_message(simulation: &mut Simulation, alice: &Agent, bob: &Agent) -> MessageIndex {
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    simulation.run_for(SETTLE_TIME);
    let message = simulation.send_message(alice, bob, "once");
    simulation.run_for(SETTLE_TIME);
    assert_eq!(simulation.history().count_handler_runs(message), 0);
    message
}

pub fn process_message(simulation: &mut Simulation, message: MessageIndex) {
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(message);
    simulation.run_for(SETTLE_TIME);
}

/// Returns whether bob recovers, and `message` has run only once.
pub fn is_restore_detected(
    mut simulation: Simulation,
    backups: impl IntoIterator<Item = (Host, Backup)>,
    bob: &Agent,
    message: MessageIndex,
) -> bool {
    backups.into_iter().for_each(|(host, backup)| simulation.restore_disk(host, &backup));
    simulation.restart_consumer(bob.node);
    simulation.heal_partitions();
    simulation.start_stopped_hosts();
    simulation.run_for(SETTLE_TIME * 3);
    // A node that was restored with its whole group waits for its operator.
    if simulation.get_agent_info(bob).state != AgentState::Attached {
        let (agents, wait) = (vec![bob.name.clone()], Duration::ZERO);
        let command =
            IdentityCommand::RecoverLostRotations { agents, lost_rotation_count: 1, wait };
        simulation.submit_command(bob.node, command);
    }
    let fence = wait_for_fence(&mut simulation, bob);
    simulation.run_for(SETTLE_TIME);
    fence > 0 && simulation.history().count_handler_runs(message) == 1
}

fn kill_hosts<const N: usize>(simulation: &mut Simulation, hosts: [Host; N]) {
    hosts.into_iter().for_each(|host| simulation.stop_host(host, StopKind::Kill));
}

fn drop_node_reports(simulation: &mut Simulation) {
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == NODE && matches!(frame, Frame::Session(SessionFrame::Report { .. }))
    });
}

/// Returns the primary and the backup of the latest view of bob's group that a running hub knows.
pub fn find_view_hubs(simulation: &mut Simulation) -> [Host; 2] {
    let hubs: Vec<_> = (0..6).filter(|&hub| simulation.is_running(Host::Hub(hub))).collect();
    let home = simulation.hub_id(1);
    let statuses = hubs.into_iter().flat_map(|hub| simulation.get_hub_status(hub).views);
    let views = statuses.filter(|status| status.home == home).filter_map(|status| status.view);
    let view = views.max().unwrap();
    [view.primary, view.backup]
        .map(|hub| Host::Hub(simulation.federation().get_index(hub).unwrap()))
}

#[test]
fn final_version_that_only_restored_hubs_store_is_not_trusted() {
    for hub_count in [2, 3, 6] {
        let (mut simulation, alice, bob) = start_pair(hub_count);
        let message = store_message(&mut simulation, &alice, &bob);
        simulation.stop_host(NODE, StopKind::Graceful);
        simulation.run_for(SETTLE_TIME);
        let hubs = (0..hub_count).map(Host::Hub);
        let mut backups: Vec<_> =
            hubs.map(|hub| (hub, simulation.take_backup(hub).with_restore_mark())).collect();
        // With a mark of its own, the node would recover because of its keys.
        backups.push((NODE, simulation.take_backup(NODE)));
        simulation.start_host(NODE);
        process_message(&mut simulation, message);
        // No node returns a counter.
        simulation.stop_host(Host::Node(alice.node), StopKind::Kill);
        assert!(is_restore_detected(simulation, backups, &bob, message), "hub_count={hub_count}");
    }
}

#[test]
fn node_with_a_later_epoch_than_its_group_recovers() {
    let (mut simulation, alice, bob) = start_pair(2);
    let mut backups = TWO_HUBS_AND_NODE.map(|host| (host, simulation.take_backup(host)));
    simulation.restart_host(NODE, StopKind::Kill);
    deliver_message(&mut simulation, &alice, &bob);
    let message = store_message(&mut simulation, &alice, &bob);
    backups[2].1 = simulation.take_backup(NODE);
    process_message(&mut simulation, message);
    simulation.stop_host(Host::Node(alice.node), StopKind::Kill);
    assert!(is_restore_detected(simulation, backups, &bob, message));
}

fn is_rollback_of_two_hubs_detected(is_sender_restarted: bool) -> bool {
    let (mut simulation, alice, bob) = start_pair(2);
    let message = store_message(&mut simulation, &alice, &bob);
    let backups = TWO_HUBS_AND_NODE.map(|host| (host, simulation.take_backup(host)));
    process_message(&mut simulation, message);
    if is_sender_restarted {
        simulation.stop_host(Host::Node(alice.node), StopKind::Kill);
    }
    is_restore_detected(simulation, backups, &bob, message)
}

#[test]
fn running_node_reveals_a_rollback_of_both_hubs() {
    assert!(is_rollback_of_two_hubs_detected(false));
}

#[test]
#[should_panic(expected = "bug 4.9: ")]
fn rollback_of_both_hubs_is_detected_without_a_running_node() {
    assert!(is_rollback_of_two_hubs_detected(true), "bug 4.9: the handler ran twice");
}

#[test]
#[should_panic(expected = "bug 4.9: ")]
fn rollback_of_every_host_is_detected() {
    let (mut simulation, alice, bob) = start_pair(2);
    let message = store_message(&mut simulation, &alice, &bob);
    let backups =
        Vec::from_iter(simulation.hosts().map(|host| (host, simulation.take_backup(host))));
    process_message(&mut simulation, message);
    assert!(
        is_restore_detected(simulation, backups, &bob, message),
        "bug 4.9: the handler ran twice"
    );
}

#[test]
fn counter_from_before_a_restore_causes_no_recovery_after_a_later_power_loss() {
    for has_mark in [false, true] {
        let (mut simulation, alice, bob) = start_pair(2);
        let backups = [Host::Hub(0), HOME].map(|hub| (hub, simulation.take_backup(hub)));
        (0..50).for_each(|_| _ = deliver_message(&mut simulation, &alice, &bob));
        simulation.run_for(SETTLE_TIME);
        simulation.hosts().for_each(|host| simulation.stop_host(host, StopKind::Kill));
        for (hub, backup) in backups {
            simulation
                .restore_host(hub, &if has_mark { backup.with_restore_mark() } else { backup });
        }
        simulation.run_for(SETTLE_TIME * 5);
        // The hubs learn of an unmarked restore only from these nodes, after their catch-up.
        if !has_mark {
            simulation.start_stopped_hosts();
        }
        let node = simulation.add_node(1);
        simulation.start_host(Host::Node(node));
        let carol = simulation.create_agent(node, "carol");
        deliver_message(&mut simulation, &carol, &carol);
        simulation.run_for(SETTLE_TIME);

        simulation.hosts().for_each(|host| simulation.stop_host(host, StopKind::PowerLoss));
        simulation.start_stopped_hosts();
        assert_eq!(wait_for_fence(&mut simulation, &carol), 0, "has_mark={has_mark}");
    }
}

/// Restores both hubs while a running node of hub 0 is cut off. Returns whether a crash, `crash_delay` after
/// that node has returned its counters, causes a recovery at the hub `home`.
fn does_late_counter_cause_recovery(
    are_disks_emptied: bool,
    home: usize,
    crash_delay: Duration,
) -> bool {
    let (mut simulation, alice, bob) = start_pair(2);
    let (hubs, survivor) = ([Host::Hub(0), HOME], Host::Node(alice.node));
    let backups = match are_disks_emptied {
        true => hubs.map(|hub| (hub, Backup::default())).into(),
        false => take_backups(&mut simulation, &hubs),
    };
    for _ in 0..30 {
        deliver_message(&mut simulation, &alice, &bob);
        simulation.run_for(SETTLE_TIME);
    }
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.partition_hosts(&[survivor], &hubs);
    kill_hosts(&mut simulation, hubs);
    backups.iter().for_each(|(hub, backup)| simulation.restore_host(*hub, backup));
    simulation.run_for(SETTLE_TIME * 2);
    let node = simulation.add_node(home);
    simulation.start_host(Host::Node(node));
    let carol = simulation.create_agent(node, "carol");
    let has_returned = std::rc::Rc::new(std::cell::Cell::new(false));
    let flag = has_returned.clone();
    simulation.set_frame_filter(move |sender, _, frame| {
        if sender == survivor && matches!(frame, Frame::Session(SessionFrame::Counters(_))) {
            flag.set(true);
        }
        FrameAction::Deliver
    });
    deliver_message(&mut simulation, &carol, &carol);
    simulation.heal_partitions();
    simulation.wait_until(|_| has_returned.get());
    simulation.run_for(crash_delay);

    let crashed_hosts = [Host::Node(node), Host::Hub(0), HOME];
    kill_hosts(&mut simulation, crashed_hosts);
    crashed_hosts.into_iter().for_each(|host| simulation.start_host(host));
    wait_for_fence(&mut simulation, &carol) > 0
}

#[test]
fn late_counter_from_before_the_loss_of_all_disks_causes_no_recovery() {
    for (home, crash_delay) in
        [(0, SETTLE_TIME * 10), (0, Duration::from_millis(50)), (1, SETTLE_TIME * 10)]
    {
        assert!(
            !does_late_counter_cause_recovery(true, home, crash_delay),
            "home={home}, crash_delay={crash_delay:?}"
        );
    }
}

#[test]
#[should_panic(expected = "bug 70.3: ")]
fn late_counter_from_before_a_restore_causes_no_recovery() {
    assert!(
        !does_late_counter_cause_recovery(false, 0, SETTLE_TIME * 10),
        "bug 70.3: a crash caused a recovery"
    );
}

fn is_rollback_of_majority_detected(are_counters_dropped: bool) -> bool {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let survivors = &list_other_hubs(&[Host::Hub(0), HOME, find_backup(&mut simulation)])[..2];
    let hosts = list_other_hubs(survivors).into_iter().chain([NODE]);
    let backups: Vec<_> = hosts.map(|host| (host, simulation.take_backup(host))).collect();
    // Stopped hubs have no frames in flight, and no later state than the backups.
    survivors.iter().for_each(|&hub| simulation.stop_host(hub, StopKind::Kill));
    if are_counters_dropped {
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            matches!(frame, Frame::Session(SessionFrame::Counters(_)))
        });
    }
    process_message(&mut simulation, message);
    is_restore_detected(simulation, backups, &bob, message)
}

#[test]
fn running_node_reveals_a_rollback_of_a_majority() {
    assert!(is_rollback_of_majority_detected(false));
    assert!(!is_rollback_of_majority_detected(true), "the detection must depend on the counters");
}

#[test]
fn rollback_of_a_majority_is_detected_after_a_partition() {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let survivors = &list_other_hubs(&[Host::Hub(0), HOME, find_backup(&mut simulation)])[..2];
    let hosts = list_other_hubs(survivors).into_iter().chain([NODE]);
    let backups: Vec<_> = hosts.map(|host| (host, simulation.take_backup(host))).collect();
    survivors.iter().for_each(|&hub| simulation.isolate_host(hub));
    process_message(&mut simulation, message);
    assert!(is_restore_detected(simulation, backups, &bob, message));
}

#[test]
fn restarted_primary_keeps_the_log_while_its_backup_is_away() {
    let (mut simulation, alice, bob) = start_pair(6);
    let (message, backup) =
        (store_message(&mut simulation, &alice, &bob), find_backup(&mut simulation));
    drop_node_reports(&mut simulation);
    kill_hosts(&mut simulation, [HOME, backup]);
    simulation.start_host(HOME);
    simulation.run_for(SETTLE_TIME);
    // A running primary would write the final version.
    kill_hosts(&mut simulation, [HOME, NODE]);
    [HOME, NODE].into_iter().for_each(|host| simulation.start_host(host));
    simulation.clear_frame_filter();
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
    process_message(&mut simulation, message);
}

#[test]
fn crash_while_the_counter_is_overdue_causes_no_recovery() {
    let (mut simulation, alice, bob) = start_pair(2);
    drop_view_frames(&mut simulation, |body| {
        matches!(body, ViewBody::Request(ViewRequest::StoreCounter(_)))
    });
    for _ in 0..3 {
        simulation.send_message(&bob, &alice, "unconfirmed");
        simulation.run_for(SETTLE_TIME);
    }
    kill_hosts(&mut simulation, TWO_HUBS_AND_NODE);
    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
}

#[test]
fn restarted_node_attaches_while_the_primary_and_the_backup_are_down() {
    for is_disk_lost in [false, true] {
        let options = Options { hub_count: 6, node_hubs: vec![1, 1], ..Options::default() };
        let mut simulation = Simulation::start(options);
        let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
        let (message, backup) =
            (store_message(&mut simulation, &alice, &bob), find_backup(&mut simulation));
        kill_hosts(&mut simulation, [HOME, backup, NODE]);
        simulation.start_host(NODE);
        assert!(deliver_message(&mut simulation, &alice, &alice) < SETTLE_TIME * 2);
        simulation.run_for(SETTLE_TIME);
        assert_eq!(simulation.get_agent_info(&bob).state, AgentState::Attached);

        if is_disk_lost {
            simulation.restore_disk(HOME, &Backup::default());
        }
        simulation.start_stopped_hosts();
        process_message(&mut simulation, message);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 0, "is_disk_lost={is_disk_lost}");
    }
}

#[test]
fn entry_survives_two_views_that_start_without_the_previous_primary_and_backup() {
    let (mut simulation, alice, bob) = start_pair(6);
    let (message, backup) =
        (store_message(&mut simulation, &alice, &bob), find_backup(&mut simulation));
    drop_node_reports(&mut simulation);
    kill_hosts(&mut simulation, [HOME, backup]);
    simulation.start_host(backup);
    simulation.run_for(SETTLE_TIME * 5);
    let view_hubs = find_view_hubs(&mut simulation);
    assert!(!view_hubs.contains(&HOME));
    kill_hosts(&mut simulation, view_hubs);
    simulation.start_host(HOME);
    simulation.run_for(SETTLE_TIME * 5);
    assert_eq!(find_view_hubs(&mut simulation)[0], HOME);

    kill_hosts(&mut simulation, [HOME, NODE]);
    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
    process_message(&mut simulation, message);
}

#[test]
fn message_leaves_only_once_a_restore_of_its_sender_is_detectable() {
    let (mut simulation, alice, bob) = start_pair(6);
    drop_node_reports(&mut simulation);
    let message = simulation.send_message(&bob, &alice, "side effect");
    for _ in 0..2 {
        simulation.run_for(SETTLE_TIME);
        assert_eq!(simulation.history().count_handler_runs(message), 0);
        simulation.restart_host(NODE, StopKind::Kill);
    }
    simulation.clear_frame_filter();
    simulation.assert_delivered(message);
}

#[test]
fn task_update_is_answered_only_once_its_loss_is_detectable() {
    let (mut simulation, alice, bob) = start_pair(3);
    let (task, request) = simulation.open_task(&alice, &bob, "work");
    simulation.assert_delivered(request);
    drop_node_reports(&mut simulation);
    let request = UpdateTaskRequest { state: Some(TaskState::Completed), ..Default::default() };
    let update = simulation.send_request(&bob, MessageRequest::UpdateTask(task, request));
    // This includes the application's repetitions of the call.
    simulation.run_for(Duration::from_mins(1));
    assert!(simulation.history().observations().all(|observation| {
        !matches!(observation, Observation::MessageSubmitted { message, .. } if *message == update)
    }));

    simulation.clear_frame_filter();
    simulation.restart_host(NODE, StopKind::Kill);
    let task = simulation.get_task(&alice, task, SETTLE_TIME).unwrap();
    assert_eq!(task.state, TaskState::Completed);
}

#[test]
fn process_that_resumes_from_a_memory_snapshot_recovers() {
    let (mut simulation, alice, bob) = start_pair(3);
    let mut confirmed_version =
        simulation.history().observations().rev().find_map(|observation| match *observation {
            Observation::Log { fact: LogFact::EntryStored { agent, version }, .. }
                if agent == bob.id =>
            {
                Some(version)
            }
            _ => None,
        });
    // The first report stands for the one that followed the snapshot, and the others meet a dead link.
    simulation.set_frame_filter(move |sender, _, frame| match frame {
        Frame::Session(SessionFrame::Report { reports, confirmation }) if sender == NODE => {
            let Some(version) = confirmed_version.take() else { return FrameAction::Drop };
            reports[0].entry.version = StateVersion { counter: version.counter + 1, ..version };
            *confirmation = Confirmation::Never;
            FrameAction::Deliver
        }
        _ => FrameAction::Deliver,
    });
    for _ in 0..3 {
        simulation.send_message(&bob, &alice, "after the snapshot");
        simulation.run_for(SETTLE_TIME / 10);
    }
    simulation.clear_frame_filter();
    simulation.cut_links(NODE, HOME);
    simulation.run_for(SETTLE_TIME);
    assert!(wait_for_fence(&mut simulation, &bob) > 0);
}

#[test]
#[should_panic(expected = "bug 4.13: ")]
fn memory_snapshot_with_a_confirmed_claim_runs_no_handler_twice() {
    let pause_before_offer = || {
        let (mut simulation, alice, bob) = start_pair(3);
        simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
            receiver == NODE && matches!(frame, Frame::Session(SessionFrame::ConfirmVersions(_)))
        });
        let message = simulation.send_message(&alice, &bob, "once");
        simulation.run_for(Duration::from_millis(500));
        simulation.clear_frame_filter();
        // The confirmation arrives now, and the node's next step is later.
        while simulation.run_next_event(simulation.now()) {}
        simulation.pause_host(NODE);
        assert_eq!(simulation.history().count_handler_runs(message), 0);
        (simulation, message)
    };
    let (mut simulation, message) = pause_before_offer();
    simulation.resume_host(NODE);
    simulation.assert_delivered(message);

    simulation.resume_memory_snapshot(1, pause_before_offer().0);
    simulation.run_for(SETTLE_TIME);
    let run_count = simulation.history().count_handler_runs(message);
    assert_eq!(run_count, 1, "bug 4.13: the resumed process offers the message again");
}

#[test]
fn mail_fence_of_a_recovery_without_an_entry_is_logged_before_the_attach() {
    let (mut simulation, alice, bob) = start_pair(2);
    let backup = simulation.take_backup(NODE);
    deliver_message(&mut simulation, &alice, &bob);
    // The attachment keeps no final version, and the node imports its entry without attaching.
    kill_hosts(&mut simulation, [HOME, NODE]);
    drop_logins(
        &mut simulation,
        |intent| matches!(intent, Intent::Attach { state, .. } if state.fence > 0 && !state.is_recovering),
    );
    simulation.restore_disk(NODE, &backup);
    simulation.start_stopped_hosts();
    simulation.run_for(SETTLE_TIME);
    let imported_backup = simulation.take_backup(NODE);
    lose_session_log(&mut simulation);
    drop_node_reports(&mut simulation);
    simulation.restart_host(NODE, StopKind::Kill);
    assert_eq!(wait_for_fence(&mut simulation, &bob), 1);

    simulation.restore_disk(NODE, &imported_backup);
    simulation.run_for(SETTLE_TIME);
    simulation.clear_frame_filter();
    simulation.start_host(NODE);
    wait_for_fence(&mut simulation, &bob);
    simulation.check_promises().unwrap();
}

#[test]
fn crash_while_the_only_follower_copies_causes_no_recovery() {
    let (mut simulation, _, bob) = start_pair(2);
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        receiver == HOME && matches!(frame, Frame::View(frame) if is_list_request(&frame.body))
    });
    simulation.restore_host(Host::Hub(0), &Backup::default());
    simulation.run_for(SETTLE_TIME);
    kill_hosts(&mut simulation, TWO_HUBS_AND_NODE);
    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
}

#[test]
fn acting_primary_whose_own_group_has_no_majority_keeps_serving() {
    let mut case_count = 0;
    for home in 0..12 {
        let options = Options { hub_count: 12, node_hubs: vec![home], ..Options::default() };
        let mut simulation = Simulation::start(options);
        let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(0, "bob"));
        simulation.run_for(SETTLE_TIME);
        let backup = simulation.get_hub_status(home).views[0].view.unwrap().backup;
        simulation.stop_host(Host::Hub(home), StopKind::Kill);
        deliver_message(&mut simulation, &alice, &bob);

        let (federation, home_id) = (simulation.federation().clone(), simulation.hub_id(home));
        let [served, own] = [home_id, backup].map(|hub| federation.get_group(hub).unwrap());
        let mut stopped = Vec::from_iter(own.cosigners.iter().filter(|hub| **hub != home_id));
        stopped.sort_by_key(|hub| served.contains(**hub));
        stopped.truncate(3 - usize::from(own.contains(home_id)));
        if stopped.iter().filter(|hub| served.contains(***hub)).count() > 1 {
            continue;
        }
        for &hub in stopped {
            simulation.stop_host(Host::Hub(federation.get_index(hub).unwrap()), StopKind::Kill);
        }
        let delay = deliver_message(&mut simulation, &alice, &bob);
        assert!(delay < SETTLE_TIME, "home={home} delay={delay:?}");
        case_count += 1;
    }
    assert!(case_count > 0);
}

/// Restores hub 0, kills it after it has installed bob's log, and empties bob's hub just after its next
/// start. Returns whether bob, whose node only crashed, recovers.
fn does_second_start_discard_log(is_counter_compared: bool) -> bool {
    let (mut simulation, alice, bob) = start_pair(2);
    let (cosigner, cosigner_id) = (Host::Hub(0), simulation.hub_id(0));
    let backup = simulation.take_backup(cosigner);
    deliver_message(&mut simulation, &alice, &bob);
    simulation.run_for(SETTLE_TIME);
    simulation.filter_frames(FrameAction::Drop, move |_, _, frame| {
        !is_counter_compared && matches!(frame, Frame::View(frame) if frame.home == cosigner_id)
    });
    simulation.restore_host(cosigner, &backup);
    simulation.run_for(SETTLE_TIME * 3);
    kill_hosts(&mut simulation, [cosigner, NODE]);
    drop_view_frames(&mut simulation, |body| matches!(body, ViewBody::FeedReply(_)));
    simulation.start_host(cosigner);
    simulation.run_for(SETTLE_TIME);

    simulation.restore_host(HOME, &Backup::default());
    simulation.clear_frame_filter();
    simulation.start_host(NODE);
    wait_for_fence(&mut simulation, &bob) > 0
}

#[test]
fn log_that_a_restored_hub_has_installed_outlasts_its_crash() {
    assert!(!does_second_start_discard_log(true));
}

#[test]
#[should_panic(expected = "bug 96.2: ")]
fn log_that_a_restored_hub_has_installed_outlasts_a_crash_before_its_counter_check() {
    assert!(!does_second_start_discard_log(false), "bug 96.2: a crash caused a recovery");
}

/// Empties bob's hub while its reply to an attach is in transit. Returns whether bob recovers.
fn does_lost_attach_cause_recovery(is_counter_forged: bool) -> bool {
    let (mut simulation, alice, bob) = start_pair(2);
    let node = simulation.add_node(1);
    simulation.start_host(Host::Node(node));
    let carol = simulation.create_agent(node, "carol");
    deliver_message(&mut simulation, &alice, &carol);
    simulation.run_for(SETTLE_TIME);
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == HOME && matches!(frame, Frame::Session(SessionFrame::LoginReplies(_)))
    });
    simulation.restart_host(NODE, StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
    let forged_counter = RollbackCounter::new(&Simulation::maintainer_key(), u64::MAX);
    // Carol's node returns its counter before the hub has read the group's.
    drop_view_frames(&mut simulation, |body| matches!(body, ViewBody::Reply(ViewReply::State(_))));
    simulation.restore_host(HOME, &Backup::default());
    simulation.run_for(SETTLE_TIME / 3);
    simulation.set_frame_filter(move |sender, _, frame| {
        if let Frame::View(frame) = frame
            && let ViewBody::Reply(ViewReply::State(state)) = &mut frame.body
            && sender == Host::Hub(0)
            && is_counter_forged
        {
            state.votes.rollback_counter = Some(forged_counter);
        }
        FrameAction::Deliver
    });
    simulation.restart_host(Host::Hub(0), StopKind::Kill);
    simulation.run_for(SETTLE_TIME * 5);
    wait_for_fence(&mut simulation, &bob) > 0
}

#[test]
fn attach_whose_reply_is_lost_with_the_home_hubs_disk_causes_no_recovery() {
    assert!(!does_lost_attach_cause_recovery(false));
}

#[test]
#[should_panic(expected = "bug 96.3: ")]
fn forged_counter_of_the_only_cosigner_causes_no_recovery() {
    assert!(!does_lost_attach_cause_recovery(true), "bug 96.3: an intact node has recovered");
}
