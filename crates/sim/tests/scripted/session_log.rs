//! Views and the session log, for bob on node 1 and hub 1.

use std::sync::mpsc;
use std::time::Duration;

use zoweave_client::types::{AgentInfo, AgentState, BatchResults, MoveAgentsRequest, MoveRequest};
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::mutation::{self, Rule, assert_rule_is_needed};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::feed::{FeedReply, FeedRequest};
use zoweave_protocol::wire::session::{Intent, Verdict};
use zoweave_protocol::wire::view::{ViewBody, ViewReply, ViewRequest};
use zoweave_protocol::{AlertKind, Frame, View};
use zoweave_sim::{
    Agent, Backup, ConsumerMode, FrameAction, Host, LogFact, MessageIndex, Observation, Options,
    Simulation, StopKind,
};

use crate::rollbacks::store_message;

pub const NODE: Host = Host::Node(1);
pub const HOME: Host = Host::Hub(1);
/// Covers a view change, a background copy and the replication of a rollback counter.
pub const SETTLE_TIME: Duration = Duration::from_secs(3);

pub fn start_pair(hub_count: usize) -> (Simulation, Agent, Agent) {
    let options = Options { hub_count, node_hubs: vec![0, 1], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    deliver_message(&mut simulation, &alice, &bob);
    simulation.run_for(SETTLE_TIME);
    (simulation, alice, bob)
}

pub fn deliver_message(simulation: &mut Simulation, sender: &Agent, recipient: &Agent) -> Duration {
    let (start, message) = (simulation.now(), simulation.send_message(sender, recipient, "hello"));
    simulation.assert_delivered(message);
    simulation.now().duration_since(start)
}

pub fn get_view(simulation: &mut Simulation) -> View {
    simulation.get_hub_status(1).views[0].view.unwrap()
}

pub fn find_backup(simulation: &mut Simulation) -> Host {
    Host::Hub(find_backup_index(simulation, 1))
}

/// Returns the index of the backup of the group of `home`.
fn find_backup_index(simulation: &mut Simulation, home: usize) -> usize {
    let backup = simulation.get_hub_status(home).views[0].view.unwrap().backup;
    simulation.federation().get_index(backup).unwrap()
}

/// Changes the view of the group of `home` until its backup is `hub`, or unless `is_backup`, another member.
pub fn select_backup(simulation: &mut Simulation, home: usize, hub: usize, is_backup: bool) {
    for _ in 0..30 {
        simulation.run_for(SETTLE_TIME);
        let backup = find_backup_index(simulation, home);
        if (backup == hub) == is_backup {
            return;
        }
        // A voter that cannot be the primary does not become the backup.
        let others = (0..simulation.hub_count())
            .filter(|&other| other != home && (other == hub) != is_backup);
        let excluded = Vec::from_iter(others.map(Host::Hub));
        simulation.set_frame_filter(move |sender, _, frame| {
            if let Frame::View(frame) = frame
                && let ViewBody::Reply(
                    ViewReply::PreVoted(status) | ViewReply::Voted { status, .. },
                ) = &mut frame.body
            {
                status.can_be_primary &= !excluded.contains(&sender);
            }
            FrameAction::Deliver
        });
        simulation.restart_host(Host::Hub(home), StopKind::Kill);
        simulation.run_for(SETTLE_TIME);
        simulation.clear_frame_filter();
    }
    panic!("hub={hub} home={home} is_backup={is_backup}: the backup did not change");
}

pub fn wait_for_fence(simulation: &mut Simulation, agent: &Agent) -> u32 {
    simulation.wait_for_state(agent, AgentState::Attached).fence
}

fn list_alert_kinds(simulation: &Simulation, host: Host) -> Vec<AlertKind> {
    let alerts = simulation.history().list_alerts().into_iter();
    alerts.filter(|(source, _)| *source == host).map(|(_, alert)| alert.kind).collect()
}

fn count_logins(simulation: &Simulation) -> usize {
    let observations = simulation.history().observations();
    let bob_home = simulation.hub_id(1);
    observations
        .filter(|observation| matches!(observation, Observation::LoginSent { hub: 1, home, .. } if *home == bob_home))
        .count()
}

pub fn drop_view_frames(simulation: &mut Simulation, is_dropped: fn(&ViewBody) -> bool) {
    simulation.filter_frames(
        FrameAction::Drop,
        move |_, _, frame| matches!(frame, Frame::View(frame) if is_dropped(&frame.body)),
    );
}

/// Stalls the links to `receivers` at their next batch with a report.
pub fn hold_reports(simulation: &mut Simulation, receivers: Vec<Host>) {
    simulation.filter_frames(FrameAction::Hold, move |_, receiver, frame| {
        receivers.contains(&receiver)
            && matches!(frame, Frame::View(frame) if has_reports(&frame.body))
    });
}

pub fn has_reports(body: &ViewBody) -> bool {
    matches!(body, ViewBody::FeedReply(FeedReply::Batches { batches, .. })
        if batches.iter().any(|batch| !batch.reports.is_empty()))
}

pub fn is_list_request(body: &ViewBody) -> bool {
    matches!(body, ViewBody::FeedRequest(FeedRequest::ListEntries { .. }))
}

pub fn take_backups(simulation: &mut Simulation, hosts: &[Host]) -> Vec<(Host, Backup)> {
    hosts.iter().map(|&host| (host, simulation.take_backup(host))).collect()
}

/// Restores the node, the primary, the backup and a third hub to before a message. Returns whether bob recovers.
fn restore_node_and_three_hubs(
    (mut simulation, alice, bob): (Simulation, Agent, Agent),
    delay: Duration,
) -> bool {
    let backup = find_backup(&mut simulation);
    let hosts = [NODE, HOME, backup, list_other_hubs(&[HOME, backup])[0]];
    let backups = hosts.map(|host| simulation.take_backup(host));
    deliver_message(&mut simulation, &alice, &bob);
    simulation.run_for(delay);
    hosts.iter().zip(&backups).for_each(|(&host, backup)| simulation.restore_disk(host, backup));
    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    wait_for_fence(&mut simulation, &bob) > 0
}

#[test]
fn power_loss_of_every_host_ends_no_task_and_causes_no_rotation() {
    for hub_count in [2, 3, 6] {
        let (mut simulation, alice, bob) = start_pair(hub_count);
        let (task, request) = simulation.open_task(&alice, &bob, "work");
        simulation.assert_delivered(request);
        simulation.hosts().for_each(|host| simulation.stop_host(host, StopKind::PowerLoss));
        simulation.start_stopped_hosts();

        deliver_message(&mut simulation, &alice, &bob);
        for agent in [&alice, &bob] {
            assert_eq!(simulation.get_agent_info(agent).tip.sequence_number, 0);
            assert!(!simulation.get_task(agent, task, Duration::ZERO).unwrap().state.is_terminal());
        }
        let alerts = simulation.history().list_alerts();
        assert!(alerts.iter().all(|(_, alert)| alert.kind == AlertKind::ColdStart), "{alerts:?}");
    }
}

#[test]
fn failed_backup_causes_no_delay_no_view_change_and_no_login() {
    for is_paused in [false, true] {
        let (mut simulation, _, bob) = start_pair(6);
        let (view, backup) = (get_view(&mut simulation), find_backup(&mut simulation));
        let login_count = count_logins(&simulation);
        match is_paused {
            true => simulation.pause_host(backup),
            false => simulation.stop_host(backup, StopKind::Kill),
        }
        assert!(deliver_message(&mut simulation, &bob, &bob).as_millis() < 100);
        simulation.run_for(SETTLE_TIME);
        assert_eq!((get_view(&mut simulation), count_logins(&simulation)), (view, login_count));

        simulation.stop_host(NODE, StopKind::PowerLoss);
        simulation.restore_host(HOME, &Default::default());
        simulation.start_host(NODE);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 0, "the other members have the entry");
    }
}

#[test]
fn entry_survives_restarts_of_the_primary_while_the_backup_is_away() {
    let (mut simulation, _, bob) = start_pair(6);
    let backup = find_backup(&mut simulation);
    simulation.stop_host(backup, StopKind::Kill);
    simulation.restart_host(HOME, StopKind::Kill);
    assert!(deliver_message(&mut simulation, &bob, &bob) < SETTLE_TIME);

    simulation.stop_host(NODE, StopKind::PowerLoss);
    simulation.restart_host(HOME, StopKind::PowerLoss);
    simulation.start_host(NODE);
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
}

#[test]
fn running_node_reports_a_plain_send_again_if_its_primary_lost_the_report() {
    let (mut simulation, alice, bob) = start_pair(6);
    let backup = simulation.take_backup(NODE);
    simulation.set_frame_filter(|sender, _, frame| match frame {
        Frame::Session(SessionFrame::Report { .. }) if sender == NODE => FrameAction::Drop,
        _ => FrameAction::Deliver,
    });
    let message = simulation.send_message(&bob, &alice, "hello");
    simulation.run_for(SETTLE_TIME);
    simulation.clear_frame_filter();
    simulation.restart_host(HOME, StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(simulation.history().count_handler_runs(message), 1);

    simulation.restore_host(NODE, &backup);
    assert!(wait_for_fence(&mut simulation, &bob) > 0);
}

#[test]
fn restarted_node_attaches_without_a_recovery_while_the_primary_is_absent() {
    let (mut simulation, _, bob) = start_pair(6);
    let backup = find_backup(&mut simulation);
    [backup, HOME, NODE].into_iter().for_each(|host| simulation.stop_host(host, StopKind::Kill));
    [backup, NODE].into_iter().for_each(|host| simulation.start_host(host));
    assert!(deliver_message(&mut simulation, &bob, &bob) < SETTLE_TIME * 2);

    simulation.start_host(HOME);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
}

#[test]
fn hub_reports_its_restore_but_not_its_restart() {
    let (mut simulation, alice, bob) = start_pair(6);
    let backup = simulation.take_backup(HOME);
    deliver_message(&mut simulation, &alice, &bob);
    simulation.restart_host(HOME, StopKind::PowerLoss);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(list_alert_kinds(&simulation, HOME), []);

    simulation.restore_host(HOME, &backup);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(list_alert_kinds(&simulation, HOME), [AlertKind::HubRestored]);
}

#[test]
fn restore_of_the_node_and_three_hubs_is_detected() {
    assert!(restore_node_and_three_hubs(start_pair(6), SETTLE_TIME));
}

#[test]
fn restore_of_the_node_and_three_hubs_is_detected_right_after_a_report() {
    let (mut simulation, alice, bob) = start_pair(6);
    deliver_message(&mut simulation, &alice, &bob);
    assert!(restore_node_and_three_hubs((simulation, alice, bob), Duration::ZERO));
}

#[test]
fn claim_survives_a_rollback_that_no_counter_shows() {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let hubs = [HOME, find_backup(&mut simulation)];
    let (backups, node_backup) =
        (take_backups(&mut simulation, &hubs), simulation.take_backup(NODE));
    drop_counters_of(&mut simulation, hubs.into());
    lose_claim_of(&mut simulation, &bob, message);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
    backups.iter().for_each(|(hub, backup)| simulation.restore_disk(*hub, backup));
    assert!(is_processed_at_most_once(&mut simulation, message, &node_backup));
}

fn drop_counters_of(simulation: &mut Simulation, hubs: Vec<Host>) {
    simulation.filter_frames(FrameAction::Drop, move |sender, _, frame| {
        hubs.contains(&sender)
            && matches!(frame, Frame::View(frame)
                if matches!(frame.body, ViewBody::Request(ViewRequest::StoreCounter(_))))
    });
}

/// Has a handler start on a message whose receipt never leaves, and kills the node and its consumer.
pub fn lose_claim(simulation: &mut Simulation, alice: &Agent, bob: &Agent) -> MessageIndex {
    simulation.set_consumer_mode(bob.node, ConsumerMode::Hold);
    let message = simulation.send_message(alice, bob, "once");
    lose_claim_of(simulation, bob, message);
    message
}

pub fn lose_claim_of(simulation: &mut Simulation, bob: &Agent, message: MessageIndex) {
    simulation.set_consumer_mode(bob.node, ConsumerMode::Hold);
    simulation.run_until(Duration::from_millis(500), |simulation| {
        simulation.history().count_handler_runs(message) == 1
    });
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.restart_consumer(bob.node);
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
}

/// Ends all faults, starts the node from `backup`, and returns whether `message` has run at most once.
pub fn is_processed_at_most_once(
    simulation: &mut Simulation,
    message: MessageIndex,
    backup: &Backup,
) -> bool {
    simulation.restore_disk(NODE, backup);
    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    simulation.wait_for_outcome(message);
    simulation.history().count_handler_runs(message) <= 1
}

/// Only the attachments remain.
pub fn lose_session_log(simulation: &mut Simulation) {
    simulation.lose_session_log(1);
    simulation.run_for(SETTLE_TIME * 2);
}

fn move_agent(simulation: &mut Simulation, agent: &Agent, hub: usize) {
    let request = MoveRequest {
        invitation: simulation.create_invitation(hub).to_string(),
        without_old_hub: false,
    };
    let request = MoveAgentsRequest { agents: vec![agent.name.clone()], all: false, request };
    simulation.submit_command(agent.node, IdentityCommand::Move { request, wait: Duration::ZERO });
    simulation.run_for(SETTLE_TIME);
}

pub fn drop_logins(simulation: &mut Simulation, is_dropped: fn(&Intent) -> bool) {
    simulation.set_frame_filter(move |_, receiver, frame| match frame {
        Frame::Session(SessionFrame::Login(logins))
            if receiver == HOME && is_dropped(&logins[0].intent) =>
        {
            FrameAction::Drop
        }
        _ => FrameAction::Deliver,
    });
}

#[test]
fn claim_that_only_a_minority_stores_runs_no_handler() {
    let is_safe = |holder_count: usize| {
        let (mut simulation, alice, bob) = start_pair(6);
        let message = store_message(&mut simulation, &alice, &bob);
        let hubs = [vec![HOME], list_other_hubs(&[HOME])].concat();
        let (backup, backups) =
            (simulation.take_backup(NODE), take_backups(&mut simulation, &hubs[..holder_count]));
        hold_reports(&mut simulation, hubs[holder_count..].into());
        lose_claim_of(&mut simulation, &bob, message);
        backups.iter().for_each(|(hub, backup)| simulation.restore_disk(*hub, backup));
        hubs.iter().for_each(|&hub| simulation.cut_links(HOME, hub));
        is_processed_at_most_once(&mut simulation, message, &backup)
    };
    assert!(is_safe(1));
    assert_rule_is_needed(Rule::MajorityConfirmsBatch, || is_safe(3));
}

#[test]
fn claim_survives_a_rollback_of_the_backup_while_the_primary_is_down() {
    let (mut simulation, alice, bob) = start_pair(6);
    let backup_hub = find_backup(&mut simulation);
    let message = store_message(&mut simulation, &alice, &bob);
    let [node_backup, hub_backup] = [NODE, backup_hub].map(|host| simulation.take_backup(host));
    drop_counters_of(&mut simulation, vec![backup_hub]);
    lose_claim_of(&mut simulation, &bob, message);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
    simulation.stop_host(HOME, StopKind::Kill);
    simulation.restore_host(backup_hub, &hub_backup);
    simulation.clear_frame_filter();
    simulation.restore_host(NODE, &node_backup);
    simulation.run_for(SETTLE_TIME * 5);
    assert!(is_processed_at_most_once(&mut simulation, message, &node_backup));
}

#[test]
fn member_that_is_still_copying_hides_no_claim() {
    let (mut simulation, alice, bob) = start_pair(6);
    let (backup_hub, backup) = (find_backup(&mut simulation), simulation.take_backup(NODE));
    let message = lose_claim(&mut simulation, &alice, &bob);
    simulation.stop_host(Host::Node(alice.node), StopKind::Graceful);
    drop_view_frames(&mut simulation, is_list_request);
    simulation.start_host(NODE);
    deliver_message(&mut simulation, &bob, &bob);
    simulation.restore_host(backup_hub, &Backup::default());
    simulation.run_for(SETTLE_TIME);
    deliver_message(&mut simulation, &bob, &bob);
    let (Host::Hub(hub), home) = (backup_hub, simulation.hub_id(1)) else { unreachable!() };
    assert!(
        simulation
            .get_hub_status(hub)
            .views
            .iter()
            .any(|view| view.home == home && view.is_copying)
    );

    simulation.restore_disk(HOME, &Backup::default());
    assert!(is_processed_at_most_once(&mut simulation, message, &backup));
}

#[test]
fn crash_after_the_first_attach_causes_no_recovery() {
    assert_rule_is_needed(Rule::EntryPrecedesAttachRound, || {
        let (mut simulation, ..) = start_pair(6);
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            matches!(frame, Frame::Session(SessionFrame::Report { .. }))
        });
        let carol = simulation.create_agent(1, "carol");
        [HOME, NODE].into_iter().for_each(|host| simulation.stop_host(host, StopKind::Kill));
        simulation.start_stopped_hosts();
        wait_for_fence(&mut simulation, &carol) == 0
    });
}

#[test]
fn attach_waits_for_the_followers_copy_of_an_earlier_logins_entry() {
    let (mut simulation, ..) = start_pair(2);
    hold_reports(&mut simulation, vec![Host::Hub(0)]);
    let (names, wait) = (vec!["carol".parse().unwrap()], Duration::ZERO);
    let mut results: BatchResults<AgentInfo> =
        simulation.call_node(1, IdentityCommand::Create { names, wait });
    let AgentInfo { name, id, address, .. } = results.remove(0).unwrap();
    let carol = Agent { node: 1, name, id, address };
    for _ in 0..3 {
        simulation.run_for(Duration::from_millis(300));
        assert_eq!(simulation.get_agent_info(&carol).state, AgentState::Attaching);
        simulation.restart_host(NODE, StopKind::Kill);
    }
    simulation.hosts().for_each(|host| simulation.stop_host(host, StopKind::Kill));
    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    assert_eq!(wait_for_fence(&mut simulation, &carol), 0);
}

#[test]
fn running_node_reports_its_entry_again_if_its_running_primary_replaces_the_log() {
    let (mut simulation, _, bob) = start_pair(2);
    let hubs = [Host::Hub(0), HOME];
    let backups = hubs.map(|hub| simulation.take_backup(hub));
    // This view's number exceeds those that the restored hubs derive from their corrected clocks.
    hubs.into_iter().for_each(|hub| simulation.set_clock_offset(hub, 60_000));
    simulation.restart_host(HOME, StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
    let later_backup = simulation.take_backup(hubs[0]);
    for (hub, backup) in hubs.into_iter().zip(&backups) {
        simulation.set_clock_offset(hub, 0);
        simulation.restore_host(hub, backup);
    }
    simulation.run_for(SETTLE_TIME * 5);
    deliver_message(&mut simulation, &bob, &bob);

    simulation.restore_host(hubs[0], &later_backup);
    simulation.run_for(SETTLE_TIME);
    deliver_message(&mut simulation, &bob, &bob);
}

#[test]
fn running_node_does_not_recover_if_restores_erase_its_entry_and_its_attachment() {
    let (mut simulation, alice, bob) = start_pair(2);
    let backup = simulation.take_backup(Host::Hub(0));
    simulation.restart_host(NODE, StopKind::Kill);
    deliver_message(&mut simulation, &alice, &bob);

    simulation.restore_host(Host::Hub(0), &backup);
    simulation.restore_host(HOME, &Backup::default());
    simulation.run_for(SETTLE_TIME);
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
}

#[test]
fn login_that_predates_an_attach_at_another_primary_hides_no_restore() {
    let (mut simulation, _, bob) = start_pair(6);
    let backup = simulation.take_backup(NODE);
    // The login waits at the home hub, which has no view and never receives the close of its link.
    simulation.filter_frames(FrameAction::Hold, |sender, receiver, frame| {
        [sender, receiver].contains(&HOME) && matches!(frame, Frame::View(_))
    });
    simulation.restart_host(HOME, StopKind::Kill);
    let login_count = count_logins(&simulation);
    let message = simulation.send_message(&bob, &bob, "once");
    simulation.wait_until(|simulation| count_logins(simulation) > login_count);
    simulation.run_for(Duration::from_millis(2));
    simulation.partition_hosts(&[NODE], &[HOME]);
    simulation.assert_delivered(message);

    let views = simulation.get_hub_status(0).views;
    let view =
        views.iter().find(|status| status.home == simulation.hub_id(1)).unwrap().view.unwrap();
    simulation.stop_host(NODE, StopKind::PowerLoss);
    for hub in [view.primary, view.backup] {
        let hub = Host::Hub(simulation.federation().get_index(hub).unwrap());
        simulation.restore_host(hub, &Backup::default());
    }
    simulation.clear_frame_filter();
    simulation.run_for(SETTLE_TIME);
    simulation.heal_partitions();
    simulation.cut_links(NODE, HOME);
    simulation.run_for(SETTLE_TIME);
    simulation.restore_host(NODE, &backup);
    assert!(wait_for_fence(&mut simulation, &bob) > 0);
}

#[test]
fn mail_fence_that_the_entry_lacks_survives_a_restore_after_the_attach() {
    let (mut simulation, alice, bob) = start_pair(2);
    let backup = simulation.take_backup(NODE);
    deliver_message(&mut simulation, &alice, &bob);
    simulation.set_frame_filter(|_, _, frame| {
        // Stands for an earlier import without an entry, after which a clone reported its own.
        if let Frame::Session(SessionFrame::LoginReplies(replies)) = frame
            && let Verdict::ImportEntry(Some(entry)) = &mut replies[0].verdict
        {
            entry.mail_fence = 1;
        }
        match frame {
            Frame::Session(SessionFrame::Report { .. }) => FrameAction::Drop,
            _ => FrameAction::Deliver,
        }
    });
    simulation.restore_host(NODE, &backup);
    assert_eq!(wait_for_fence(&mut simulation, &bob), 1);

    simulation.restore_disk(NODE, &backup);
    simulation.run_for(SETTLE_TIME);
    simulation.clear_frame_filter();
    simulation.start_host(NODE);
    assert_eq!(wait_for_fence(&mut simulation, &bob), 2);
    simulation.check_promises().unwrap();
}

#[test]
fn absent_members_obsolete_entry_causes_no_second_recovery() {
    for is_disk_empty in [true, false] {
        let (mut simulation, alice, bob) = start_pair(3);
        let backup = if is_disk_empty { Backup::default() } else { simulation.take_backup(NODE) };
        deliver_message(&mut simulation, &alice, &bob);
        simulation.run_for(SETTLE_TIME);
        simulation.stop_host(NODE, StopKind::Graceful);
        simulation.run_for(SETTLE_TIME);
        // Hub 2 keeps the former entry, since it never completes its copy of the empty log.
        simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
            sender == Host::Hub(2)
                && matches!(frame, Frame::View(frame) if is_list_request(&frame.body))
        });
        lose_session_log(&mut simulation);
        simulation.restore_host(NODE, &backup);
        simulation.run_for(SETTLE_TIME);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 1);

        simulation.restart_host(Host::Hub(0), StopKind::Kill);
        simulation.restart_host(HOME, StopKind::Kill);
        simulation.run_for(SETTLE_TIME / 10);
        simulation.clear_frame_filter();
        simulation.run_for(SETTLE_TIME * 2);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 1, "is_disk_empty={is_disk_empty}");
    }
}

#[test]
fn backup_from_between_a_recovery_and_its_import_sets_the_mail_fence() {
    assert_rule_is_needed(Rule::AttachRequiresMailFence, || {
        let (mut simulation, alice, bob) = start_pair(6);
        let backup = simulation.take_backup(NODE);
        let message = lose_claim(&mut simulation, &alice, &bob);
        simulation.stop_host(Host::Node(alice.node), StopKind::Graceful);
        simulation.run_for(SETTLE_TIME);
        lose_session_log(&mut simulation);
        drop_logins(
            &mut simulation,
            |intent| matches!(intent, Intent::Attach { state, .. } if state.is_recovering),
        );
        simulation.restore_host(NODE, &backup);
        simulation.run_for(SETTLE_TIME);
        let recovered_backup = simulation.take_backup(NODE);
        // A report after the attach would expose the next restore by its version.
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            matches!(frame, Frame::Session(SessionFrame::Report { .. }))
        });
        simulation.restart_host(NODE, StopKind::Kill);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 1);
        // The filter must drop that report before the faults end.
        simulation.run_for(SETTLE_TIME);
        is_processed_at_most_once(&mut simulation, message, &recovered_backup)
    });
}

#[test]
fn agent_that_moves_back_does_not_import_its_former_entry() {
    assert_rule_is_needed(Rule::EntryFromBeforeMoveIsIgnored, || {
        let (mut simulation, alice, bob) = start_pair(6);
        move_agent(&mut simulation, &bob, 3);
        let backup = simulation.take_backup(NODE);
        let message = lose_claim(&mut simulation, &alice, &bob);
        simulation.stop_host(Host::Node(alice.node), StopKind::Graceful);
        simulation.start_host(NODE);
        drop_logins(&mut simulation, |intent| {
            matches!(intent, Intent::Attach { entry: Some(_), .. })
        });
        move_agent(&mut simulation, &bob, 1);
        is_processed_at_most_once(&mut simulation, message, &backup)
    });
}

#[test]
fn running_node_repairs_the_log_after_a_restore_of_every_hub() {
    assert_rule_is_needed(Rule::OutdatedEntryIsReportedAgain, || {
        let (mut simulation, alice, bob) = start_pair(2);
        let hosts = [Host::Hub(0), HOME, NODE];
        let backups = hosts.map(|host| simulation.take_backup(host));
        simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
            (sender == NODE && matches!(frame, Frame::Relay(_)))
                || matches!(frame, Frame::Session(SessionFrame::Counters(_)))
        });
        let message = simulation.send_message(&alice, &bob, "once");
        simulation.run_for(SETTLE_TIME);
        (0..2).for_each(|index| simulation.restore_host(hosts[index], &backups[index]));
        simulation.run_for(SETTLE_TIME);
        is_processed_at_most_once(&mut simulation, message, &backups[2])
    });
}

/// The members of bob's group, except for `excluded`.
pub fn list_other_hubs(excluded: &[Host]) -> Vec<Host> {
    (0..6).map(Host::Hub).filter(|hub| !excluded.contains(hub)).collect()
}

/// The primary of `earlier` must be its group's home hub.
pub fn has_installed_successor(simulation: &Simulation, earlier: View) -> bool {
    simulation.history().observations().any(|observation| {
        matches!(observation, Observation::Log { fact: LogFact::ViewInstalled { home, view }, .. }
            if *home == earlier.primary && view.number > earlier.number)
    })
}

/// As [`has_installed_successor`], for a view whose proposer has begun to send its log.
pub fn has_proposed_successor(simulation: &Simulation, earlier: View) -> bool {
    simulation.history().observations().any(|observation| {
        matches!(observation, Observation::Log { fact: LogFact::ViewProposed { home, view }, .. }
            if *home == earlier.primary && view.number > earlier.number)
    })
}

#[test]
fn restored_voters_do_not_follow_a_deposed_primary() {
    assert_rule_is_needed(Rule::VoterCatchesUp, || {
        let (mut simulation, _, bob) = start_pair(6);
        deliver_message(&mut simulation, &bob, &bob);
        let (first_view, others) = (get_view(&mut simulation), list_other_hubs(&[HOME]));
        let backups = take_backups(&mut simulation, &others[2..]);
        // Only an untrusted member takes over without a node.
        simulation.partition_hosts(&[HOME, NODE], &others);
        simulation.restart_host(others[0], StopKind::Kill);
        simulation.wait_until(|simulation| has_installed_successor(simulation, first_view));

        others[..2].iter().for_each(|&hub| simulation.stop_host(hub, StopKind::Kill));
        backups.iter().for_each(|(hub, backup)| simulation.restore_disk(*hub, backup));
        others.iter().for_each(|&hub| simulation.cut_links(HOME, hub));
        others[..2].iter().for_each(|&hub| simulation.cut_links(NODE, hub));
        simulation.heal_partitions();
        others[2..].iter().for_each(|&hub| simulation.start_host(hub));
        let message = simulation.send_message(&bob, &bob, "late");
        simulation.run_for(SETTLE_TIME * 5);
        simulation.history().count_handler_runs(message) == 0
    });
}

#[test]
fn vote_of_a_restored_member_starts_no_view() {
    assert_rule_is_needed(Rule::VotersAnswerAgain, || {
        let (mut simulation, ..) = start_pair(6);
        let (first_view, proposer) = (get_view(&mut simulation), find_backup(&mut simulation));
        let voters = list_other_hubs(&[HOME, proposer]);
        let limit_voters = |simulation: &mut Simulation, voters: &[Host]| {
            let voters = voters.to_vec();
            simulation.set_frame_filter(move |sender, receiver, frame| {
                let Frame::View(frame) = frame else { return FrameAction::Deliver };
                match frame.body {
                    ViewBody::Request(ViewRequest::PreVote) if sender != proposer => {
                        FrameAction::Drop
                    }
                    ViewBody::Request(ViewRequest::Promise { .. })
                        if !voters.contains(&receiver) =>
                    {
                        FrameAction::Hold
                    }
                    _ => FrameAction::Deliver,
                }
            });
        };
        let backup = simulation.take_backup(voters[3]);
        limit_voters(&mut simulation, &voters[3..]);
        simulation.stop_host(HOME, StopKind::Kill);
        simulation.run_for(Duration::from_millis(400));
        simulation.restore_disk(voters[3], &backup);
        limit_voters(&mut simulation, &voters[..2]);
        simulation.run_for(Duration::from_millis(400));

        // Three of six members have the promise.
        !has_proposed_successor(&simulation, first_view)
    });
}

#[test]
fn deposed_primary_confirms_no_claim() {
    assert_rule_is_needed(Rule::PromiseEndsFeed, || {
        let (mut simulation, _, bob) = start_pair(6);
        deliver_message(&mut simulation, &bob, &bob);
        // The home hub and the node learn nothing of the takeover.
        let isolate_home = |simulation: &mut Simulation, report_action| {
            simulation.set_frame_filter(move |sender, receiver, frame| match frame {
                Frame::View(frame) if [sender, receiver].contains(&HOME) => match frame.body {
                    ViewBody::FeedReply(FeedReply::Batches { .. })
                    | ViewBody::FeedRequest(FeedRequest::Acknowledge { .. }) => report_action,
                    _ => FrameAction::Drop,
                },
                _ if (receiver == NODE && sender != HOME)
                    || (receiver == HOME && sender != NODE) =>
                {
                    FrameAction::Drop
                }
                _ => FrameAction::Deliver,
            });
        };
        let first_view = get_view(&mut simulation);
        isolate_home(&mut simulation, FrameAction::Hold);
        simulation.run_for(SETTLE_TIME * 4);
        // Members that keep their former feeds install no view.
        assert!(
            has_installed_successor(&simulation, first_view)
                || mutation::is_removed(Rule::PromiseEndsFeed)
        );
        isolate_home(&mut simulation, FrameAction::Deliver);
        let message = simulation.send_message(&bob, &bob, "late");
        simulation.run_for(SETTLE_TIME);
        simulation.history().count_handler_runs(message) == 0
    });
}

#[test]
fn epoch_does_not_repeat_after_a_restore_of_every_host() {
    let is_safe = |clock_offset_ms| {
        let (mut simulation, _, bob) = start_pair(2);
        simulation.set_clock_offset(HOME, clock_offset_ms);
        simulation.restart_host(HOME, StopKind::Kill);
        simulation.run_for(SETTLE_TIME);
        simulation.set_clock_offset(HOME, 0);
        let hosts = [Host::Hub(0), HOME, NODE];
        let backups = hosts.map(|host| simulation.take_backup(host));
        let (sender, epochs) = mpsc::channel();
        simulation.set_frame_filter(move |_, receiver, frame| {
            if let (NODE, Frame::Session(SessionFrame::LoginReplies(replies))) = (receiver, frame)
                && let Verdict::Attached { epoch, .. } = replies[0].verdict
            {
                sender.send(epoch).unwrap();
            }
            FrameAction::Deliver
        });
        let [first_epoch, second_epoch] = [(); 2].map(|()| {
            (0..3).for_each(|index| simulation.restore_disk(hosts[index], &backups[index]));
            simulation.start_stopped_hosts();
            simulation.wait_for_state(&bob, AgentState::Attached);
            epochs.try_iter().last().unwrap()
        });
        first_epoch != second_epoch
    };
    assert_rule_is_needed(Rule::EpochsNeverRepeat, || is_safe(0));
    assert!(is_safe(20_000), "the epoch repeats while the promise is ahead of the clock");
}

#[test]
fn idle_agent_that_recovered_elsewhere_moves_back_without_a_recovery() {
    let (mut simulation, alice, bob) = start_pair(6);
    let backup = simulation.take_backup(NODE);
    deliver_message(&mut simulation, &alice, &bob);
    move_agent(&mut simulation, &bob, 3);
    simulation.restore_disk(NODE, &backup);
    let other_backup = simulation.get_hub_status(3).views[0].view.unwrap().backup;
    for hub in [3, simulation.federation().get_index(other_backup).unwrap()] {
        simulation.restore_disk(Host::Hub(hub), &Backup::default());
    }
    simulation.start_stopped_hosts();
    let fence = wait_for_fence(&mut simulation, &bob);

    move_agent(&mut simulation, &bob, 1);
    assert_eq!(wait_for_fence(&mut simulation, &bob), fence);
}
