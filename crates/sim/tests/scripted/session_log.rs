//! Views and the session log, for bob on node 1 and hub 1.

use std::sync::mpsc;
use std::time::Duration;

use zoweave_client::types::{AgentState, MoveAgentsRequest, MoveRequest};
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::SessionFrame;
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
    let backup = get_view(simulation).backup;
    Host::Hub(simulation.federation().get_index(backup).unwrap())
}

/// Makes the group of `home` choose another backup than `hub`, whose failure then delays no confirmation.
pub fn exclude_as_backup(simulation: &mut Simulation, home: usize, hub: usize) {
    simulation.restart_host(Host::Hub(hub), StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
    assert_ne!(
        simulation.get_hub_status(home).views[0].view.unwrap().backup,
        simulation.hub_id(hub)
    );
}

/// Restarts the backup of the group of `home` until that is `hub`.
pub fn select_as_backup(simulation: &mut Simulation, home: usize, hub: usize) {
    for _ in 0..30 {
        simulation.run_for(SETTLE_TIME);
        let backup = simulation.get_hub_status(home).views[0].view.unwrap().backup;
        match simulation.federation().get_index(backup).unwrap() {
            index if index == hub => return,
            index => simulation.restart_host(Host::Hub(index), StopKind::Kill),
        }
    }
    panic!("hub={hub} did not become the backup of home={home}");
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
    observations
        .filter(|observation| matches!(observation, Observation::LoginSent { hub: 1, .. }))
        .count()
}

pub fn drop_requests(simulation: &mut Simulation, is_dropped: fn(&ViewRequest) -> bool) {
    simulation.set_frame_filter(move |_, _, frame| match frame {
        Frame::View(frame) if matches!(&frame.body, ViewBody::Request(request) if is_dropped(request)) => {
            FrameAction::Drop
        }
        _ => FrameAction::Deliver,
    });
}

/// Restores the node, the primary and the backup to before a message. Returns whether bob recovers.
fn restore_all_holders(
    (mut simulation, alice, bob): (Simulation, Agent, Agent),
    delay: Duration,
) -> bool {
    let hosts = [NODE, HOME, find_backup(&mut simulation)];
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
fn failed_backup_is_replaced_without_a_login() {
    for (is_paused, max_delay_ms) in [(false, 500), (true, 1500)] {
        let (mut simulation, _, bob) = start_pair(6);
        let (backup, login_count) = (find_backup(&mut simulation), count_logins(&simulation));
        match is_paused {
            true => simulation.pause_host(backup),
            false => simulation.stop_host(backup, StopKind::Kill),
        }
        assert!(deliver_message(&mut simulation, &bob, &bob).as_millis() < max_delay_ms);
        assert_ne!(find_backup(&mut simulation), backup);
        assert_eq!(count_logins(&simulation), login_count);

        simulation.run_for(SETTLE_TIME);
        simulation.stop_host(NODE, StopKind::PowerLoss);
        simulation.restore_host(HOME, &Default::default());
        simulation.start_host(NODE);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 0, "the new backup has copied the entry");
    }
}

#[test]
fn running_node_reports_its_entry_again_if_the_backup_is_away() {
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
fn restarted_node_waits_for_the_absent_primary_instead_of_recovering() {
    let (mut simulation, _, bob) = start_pair(6);
    let backup = find_backup(&mut simulation);
    [backup, HOME, NODE].into_iter().for_each(|host| simulation.stop_host(host, StopKind::Kill));
    [backup, NODE].into_iter().for_each(|host| simulation.start_host(host));
    simulation.run_for(Duration::from_mins(5));
    assert_eq!(simulation.get_agent_info(&bob).state, AgentState::Attaching);

    simulation.start_host(HOME);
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
fn restore_of_the_node_and_both_hubs_is_detected() {
    assert_rule_is_needed(Rule::CounterDetectsRestore, || {
        restore_all_holders(start_pair(6), SETTLE_TIME)
    });
    assert_rule_is_needed(Rule::SourceHasLastViewTag, || {
        restore_all_holders(start_pair(6), SETTLE_TIME)
    });
}

#[test]
fn restore_of_the_node_and_both_hubs_is_detected_right_after_a_report() {
    let (mut simulation, alice, bob) = start_pair(6);
    deliver_message(&mut simulation, &alice, &bob);
    assert!(restore_all_holders((simulation, alice, bob), Duration::ZERO));
}

#[test]
fn claim_whose_counter_no_majority_stores_runs_no_handler() {
    assert_rule_is_needed(Rule::CounterPrecedesConfirmation, || {
        let (mut simulation, alice, bob) = start_pair(6);
        let message = store_message(&mut simulation, &alice, &bob);
        let hubs = [HOME, find_backup(&mut simulation)];
        let backups = hubs.map(|hub| (hub, simulation.take_backup(hub)));
        let node_backup = simulation.take_backup(NODE);
        drop_counters_of(&mut simulation, hubs.into());
        lose_claim_of(&mut simulation, &bob, message);
        backups.iter().for_each(|(hub, backup)| simulation.restore_disk(*hub, backup));
        is_processed_at_most_once(&mut simulation, message, &node_backup)
    });
}

fn drop_counters_of(simulation: &mut Simulation, hubs: Vec<Host>) {
    simulation.filter_frames(FrameAction::Drop, move |sender, _, frame| {
        hubs.contains(&sender)
            && matches!(frame, Frame::View(frame)
                if matches!(frame.body, ViewBody::Request(ViewRequest::StoreCounter(_))))
    });
}

/// Has a handler start on a message whose receipt never leaves, and kills the node and its consumer.
fn lose_claim(simulation: &mut Simulation, alice: &Agent, bob: &Agent) -> MessageIndex {
    simulation.set_consumer_mode(bob.node, ConsumerMode::Hold);
    let message = simulation.send_message(alice, bob, "once");
    lose_claim_of(simulation, bob, message);
    message
}

fn lose_claim_of(simulation: &mut Simulation, bob: &Agent, message: MessageIndex) {
    simulation.set_consumer_mode(bob.node, ConsumerMode::Hold);
    simulation.run_until(Duration::from_millis(500), |simulation| {
        simulation.history().count_handler_runs(message) == 1
    });
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.restart_consumer(bob.node);
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
}

/// Ends all faults, starts the node from `backup`, and returns whether `message` has run at most once.
fn is_processed_at_most_once(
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
    let backup = find_backup(simulation);
    simulation.restart_host(backup, StopKind::Kill);
    simulation.restore_host(HOME, &Backup::default());
    simulation.run_for(SETTLE_TIME);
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
fn claim_that_only_the_primary_stores_runs_no_handler() {
    assert_rule_is_needed(Rule::BackupStoresBeforeConfirmation, || {
        let (mut simulation, alice, bob) = start_pair(6);
        let backup = simulation.take_backup(NODE);
        drop_requests(&mut simulation, |request| {
            matches!(request, ViewRequest::StoreReports { .. })
        });
        let message = lose_claim(&mut simulation, &alice, &bob);
        simulation.restore_disk(HOME, &Backup::default());
        is_processed_at_most_once(&mut simulation, message, &backup)
    });
}

#[test]
fn restarted_backups_log_does_not_suffice() {
    assert_rule_is_needed(Rule::RestartNeedsBothLogs, || {
        let (mut simulation, alice, bob) = start_pair(6);
        let backup_hub = find_backup(&mut simulation);
        let message = store_message(&mut simulation, &alice, &bob);
        let [node_backup, hub_backup] = [NODE, backup_hub].map(|host| simulation.take_backup(host));
        drop_counters_of(&mut simulation, vec![backup_hub]);
        lose_claim_of(&mut simulation, &bob, message);
        simulation.stop_host(HOME, StopKind::Kill);
        simulation.restore_host(backup_hub, &hub_backup);
        simulation.clear_frame_filter();
        simulation.restore_host(NODE, &node_backup);
        simulation.run_for(SETTLE_TIME * 5);
        is_processed_at_most_once(&mut simulation, message, &node_backup)
    });
}

#[test]
fn backup_that_is_still_copying_is_no_source() {
    assert_rule_is_needed(Rule::CopyingLogIsIncomplete, || {
        let (mut simulation, alice, bob) = start_pair(6);
        let (backup_hub, backup) = (find_backup(&mut simulation), simulation.take_backup(NODE));
        let message = lose_claim(&mut simulation, &alice, &bob);
        simulation.stop_host(Host::Node(alice.node), StopKind::Graceful);
        drop_requests(&mut simulation, |request| {
            matches!(request, ViewRequest::ListEntries { .. })
        });
        simulation.start_host(NODE);
        deliver_message(&mut simulation, &bob, &bob);
        simulation.stop_host(backup_hub, StopKind::Kill);
        deliver_message(&mut simulation, &bob, &bob);
        simulation.restore_disk(HOME, &Backup::default());
        is_processed_at_most_once(&mut simulation, message, &backup)
    });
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
fn attach_waits_for_the_backups_copy_of_an_earlier_logins_entry() {
    let (mut simulation, _, bob) = start_pair(2);
    simulation.stop_host(NODE, StopKind::Graceful);
    simulation.run_for(SETTLE_TIME);
    lose_session_log(&mut simulation);
    drop_requests(&mut simulation, |request| matches!(request, ViewRequest::StoreReports { .. }));
    for _ in 0..2 {
        simulation.restart_host(NODE, StopKind::Kill);
        simulation.run_for(Duration::from_millis(300));
    }
    simulation.hosts().for_each(|host| simulation.stop_host(host, StopKind::Kill));
    simulation.clear_frame_filter();
    simulation.start_stopped_hosts();
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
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
fn former_backups_obsolete_entry_causes_no_second_recovery() {
    for is_disk_empty in [true, false] {
        let (mut simulation, alice, bob) = start_pair(3);
        let backup = if is_disk_empty { Backup::default() } else { simulation.take_backup(NODE) };
        deliver_message(&mut simulation, &alice, &bob);
        simulation.run_for(SETTLE_TIME);
        simulation.stop_host(NODE, StopKind::Graceful);
        simulation.run_for(SETTLE_TIME);
        let former_backup = replace_backup(&mut simulation);
        simulation.filter_frames(FrameAction::Drop, move |_, receiver, frame| {
            receiver == former_backup
                && matches!(frame, Frame::View(frame) if matches!(frame.body,
                    ViewBody::Request(ViewRequest::PreVote | ViewRequest::Promise { .. })))
        });
        lose_session_log(&mut simulation);
        simulation.restore_host(NODE, &backup);
        simulation.run_for(SETTLE_TIME);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 1);

        drop_requests(&mut simulation, |request| {
            matches!(request, ViewRequest::ListEntries { .. })
        });
        replace_backup(&mut simulation);
        simulation.restart_host(HOME, StopKind::Kill);
        simulation.run_for(SETTLE_TIME / 10);
        simulation.clear_frame_filter();
        simulation.run_for(SETTLE_TIME * 2);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 1, "is_disk_empty={is_disk_empty}");
    }
}

/// Stops the backup until another member has replaced it, and returns it.
fn replace_backup(simulation: &mut Simulation) -> Host {
    let backup = find_backup(simulation);
    simulation.stop_host(backup, StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
    simulation.start_host(backup);
    simulation.run_for(SETTLE_TIME);
    assert_ne!(find_backup(simulation), backup);
    backup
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

#[test]
fn restored_voters_do_not_elect_a_former_backup() {
    assert_rule_is_needed(Rule::VoterCatchesUp, || {
        let (mut simulation, alice, bob) = start_pair(6);
        let former_backup = find_backup(&mut simulation);
        let hubs = list_other_hubs(&[HOME, former_backup]);
        let backups: Vec<_> = hubs.iter().map(|&hub| simulation.take_backup(hub)).collect();
        simulation.isolate_host(former_backup);
        deliver_message(&mut simulation, &alice, &bob);
        simulation.run_for(SETTLE_TIME);
        let (current_backup, last_view) = (find_backup(&mut simulation), get_view(&mut simulation));

        simulation.stop_host(HOME, StopKind::Kill);
        for (&hub, backup) in hubs.iter().zip(&backups) {
            match hub == current_backup {
                true => simulation.stop_host(hub, StopKind::Kill),
                false => simulation.restore_host(hub, backup),
            }
        }
        simulation.hosts().for_each(|host| simulation.cut_links(former_backup, host));
        simulation.heal_partitions();
        simulation.restart_host(NODE, StopKind::Kill);
        simulation.run_for(SETTLE_TIME * 5);
        !has_installed_successor(&simulation, last_view)
    });
}

#[test]
fn vote_of_a_restored_member_installs_no_view() {
    assert_rule_is_needed(Rule::VotersAnswerAgain, || {
        let (mut simulation, ..) = start_pair(6);
        let (first_view, voters) = (get_view(&mut simulation), list_other_hubs(&[HOME]));
        let limit_voters = |simulation: &mut Simulation, voters: &[Host]| {
            let voters = voters.to_vec();
            simulation.filter_frames(FrameAction::Hold, move |_, receiver, frame| {
                !voters.contains(&receiver)
                    && matches!(frame, Frame::View(frame)
                        if matches!(frame.body, ViewBody::Request(ViewRequest::Accept(_))))
            });
        };
        let backup = simulation.take_backup(voters[4]);
        limit_voters(&mut simulation, &voters[4..]);
        simulation.restart_host(HOME, StopKind::Kill);
        simulation.run_for(Duration::from_millis(400));
        simulation.restore_disk(voters[4], &backup);
        limit_voters(&mut simulation, &voters[..2]);
        simulation.run_for(Duration::from_millis(400));

        // Three of six members have the view.
        !has_installed_successor(&simulation, first_view)
    });
}

#[test]
fn deposed_primary_confirms_no_claim() {
    assert_rule_is_needed(Rule::BackupRefusesLowerView, || {
        let (mut simulation, _, bob) = start_pair(6);
        deliver_message(&mut simulation, &bob, &bob);
        // The home hub and the node learn nothing of the takeover.
        let isolate_home = |simulation: &mut Simulation, report_action| {
            simulation.set_frame_filter(move |sender, receiver, frame| match frame {
                Frame::View(frame) if [sender, receiver].contains(&HOME) => match frame.body {
                    ViewBody::Request(
                        ViewRequest::StoreReports { .. } | ViewRequest::StoreCounter(_),
                    )
                    | ViewBody::Reply(ViewReply::ReportsStored { .. } | ViewReply::Granted) => {
                        report_action
                    }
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
        simulation.wait_until(|simulation| has_installed_successor(simulation, first_view));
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
