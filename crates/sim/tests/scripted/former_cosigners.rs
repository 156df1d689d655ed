//! A fact whose only remaining copy is at a cosigner that has left the group.
//!
//! Hub 3 lags, so hubs 0, 1 and 2 sign. Then hub 2 leaves, and hubs 0 and 1 are restored.

use std::time::Duration;

use zoweave_client::types::{AgentInfo, AgentState};
use zoweave_node::Reply;
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::Frame;
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Options, Simulation, StopKind};

use crate::federation_changes::publish_change;

const NODE: Host = Host::Node(0);
const RESTORED_HUBS: [Host; 2] = [Host::Hub(0), Host::Hub(1)];

/// `create_fact` gets an agent that all hubs hold, and returns the agent of its fact. Asserts that
/// this agent attaches with `expected_fence` after the restores, and only because of hub 2.
#[track_caller]
fn assert_fact_survives(
    is_node_wiped: bool,
    expected_fence: u32,
    create_fact: fn(&mut Simulation, Agent) -> Agent,
) {
    assert_rule_is_needed(Rule::ColdStartReadsFormerCosigner, || {
        let options = Options { hub_count: 4, node_hubs: vec![0], ..Options::default() };
        let mut simulation = Simulation::start(options);
        let known_agent = simulation.create_agent(0, "known");
        simulation.run_for(Duration::from_secs(2));
        let hub_backups = RESTORED_HUBS.map(|hub| (hub, simulation.take_backup(hub)));
        let node_backup =
            if is_node_wiped { Backup::default() } else { simulation.take_backup(NODE) };
        simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| match frame {
            Frame::Group(_) => receiver == Host::Hub(3),
            Frame::Broadcast(_) => true,
            _ => false,
        });
        let agent = create_fact(&mut simulation, known_agent);
        let base = simulation.federation().file().clone();
        publish_change(
            &mut simulation,
            0,
            &base,
            FederationChange::RemoveHubs(vec!["hub2".into()]),
        );
        simulation.run_for(Duration::from_secs(2));

        for host in RESTORED_HUBS.into_iter().chain([NODE]) {
            simulation.stop_host(host, StopKind::Kill);
        }
        simulation
            .filter_frames(FrameAction::Drop, |_, _, frame| matches!(frame, Frame::Broadcast(_)));
        hub_backups.iter().for_each(|(hub, backup)| simulation.restore_host(*hub, backup));
        simulation.restore_host(NODE, &node_backup);
        simulation.run_for(Duration::from_mins(1));

        let reply: Reply = simulation.call_node(0, IdentityCommand::Get { agent: agent.name });
        let state = AgentInfo::try_from(reply).ok().map(|info| (info.state, info.fence));
        state == Some((AgentState::Attached, expected_fence)) && simulation.check_promises().is_ok()
    });
}

#[test]
fn wiped_node_gets_its_agent_back() {
    assert_fact_survives(true, 1, |simulation, _| simulation.create_agent(0, "new"));
}

#[test]
fn node_with_a_backup_from_before_a_creation_gets_its_agent_back() {
    assert_fact_survives(false, 1, |simulation, _| simulation.create_agent(0, "new"));
}

#[test]
fn restored_node_does_not_repeat_the_fence_of_a_recovery() {
    assert_fact_survives(false, 2, |simulation, agent| {
        simulation.restore_host(NODE, &Backup::default());
        assert_eq!(simulation.wait_for_state(&agent, AgentState::Attached).fence, 1);
        agent
    });
}

#[test]
fn group_signs_after_restores_of_its_home_hub_and_a_cosigner_to_different_versions() {
    let options = Options { hub_count: 4, node_hubs: vec![0], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let agent = simulation.create_agent(0, "agent");
    simulation.run_for(Duration::from_secs(2));
    let cosigner_backup = simulation.take_backup(Host::Hub(1));
    let base = simulation.federation().file().clone();
    publish_change(&mut simulation, 0, &base, FederationChange::RemoveHubs(vec!["hub2".into()]));
    simulation.run_for(Duration::from_secs(2));
    let home_backup = simulation.take_backup(Host::Hub(0));
    simulation.restart_host(Host::Hub(0), StopKind::Kill);
    simulation.rotate_agent(&agent, Default::default());
    simulation.run_for(Duration::from_secs(15));

    for host in RESTORED_HUBS.into_iter().chain([NODE]) {
        simulation.stop_host(host, StopKind::Kill);
    }
    // Both hubs detect their restore before they can catch up.
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| matches!(frame, Frame::Group(_)));
    simulation.restore_host(Host::Hub(0), &home_backup);
    simulation.restore_host(Host::Hub(1), &cosigner_backup);
    simulation.run_for(Duration::from_secs(5));
    simulation.clear_frame_filter();
    simulation.start_host(NODE);
    simulation.run_for(Duration::from_mins(1));

    let info: AgentInfo = simulation.call_node(0, IdentityCommand::Get { agent: agent.name });
    assert!(info.state == AgentState::Attached, "bug 41.4: the agent does not attach: {info:?}");
    simulation.check_promises().unwrap();
}

#[test]
fn group_signs_if_its_restored_home_hub_catches_up_before_two_restored_cosigners() {
    let options = Options { hub_count: 6, node_hubs: vec![0], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let agent = simulation.create_agent(0, "agent");
    simulation.run_for(Duration::from_secs(2));
    // The first change leaves four cosigners, and the second replaces one of them by hub 5.
    let remove_hub = |name: &str| FederationChange::RemoveHubs(vec![name.into()]);
    let base = simulation.federation().file().clone();
    let file = publish_change(&mut simulation, 0, &base, remove_hub("hub5"));
    simulation.run_for(Duration::from_secs(2));
    let hubs = [0, 1, 2].map(Host::Hub);
    let backups = hubs.map(|hub| (hub, simulation.take_backup(hub).with_restore_mark()));
    publish_change(&mut simulation, 0, &file, remove_hub("hub4"));
    simulation.run_for(Duration::from_secs(2));

    simulation.stop_host(NODE, StopKind::Kill);
    backups.iter().for_each(|(hub, backup)| simulation.restore_disk(*hub, backup));
    simulation.filter_frames(FrameAction::Drop, move |sender, _, frame| {
        sender == hubs[2] && matches!(frame, Frame::Group(_))
    });
    hubs.into_iter().for_each(|hub| simulation.start_host(hub));
    simulation.run_for(Duration::from_secs(10));
    simulation.clear_frame_filter();
    simulation.start_host(NODE);
    simulation.run_for(Duration::from_mins(1));

    let info: AgentInfo = simulation.call_node(0, IdentityCommand::Get { agent: agent.name });
    assert!(info.state == AgentState::Attached, "the agent does not attach: {info:?}");
    simulation.check_promises().unwrap();
}

/// Restores two cosigners, while a hub from outside the group replaces a third.
/// `restore_age` is the time from the restore of the new cosigner to the change that adds it.
fn is_group_restore_reported(restore_age: Option<Duration>) -> bool {
    let mut simulation = Simulation::start(Options { hub_count: 7, ..Options::default() });
    simulation.run_for(Duration::from_secs(2));
    let federation = simulation.federation().clone();
    let group = federation.get_group(simulation.hub_id(0)).unwrap();
    let (members, outsiders): (Vec<_>, Vec<_>) =
        (1..7).partition(|&hub| group.contains(simulation.hub_id(hub)));
    let restore_disk = |simulation: &mut Simulation, hub| {
        let backup = simulation.take_backup(Host::Hub(hub)).with_restore_mark();
        simulation.restore_disk(Host::Hub(hub), &backup);
    };
    if restore_age.is_some() {
        restore_disk(&mut simulation, outsiders[0]);
        simulation.start_stopped_hosts();
    }
    simulation.run_for(restore_age.unwrap_or_default());

    members[..2].iter().for_each(|&hub| restore_disk(&mut simulation, hub));
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| matches!(frame, Frame::Group(_)));
    let (hub, cosigner) = ("hub0".to_owned(), format!("hub{}", members[2]));
    let change = FederationChange::ReplaceCosigner { hub, cosigner, replacement: None };
    let file = federation.file().plan_change(change, simulation.wall_time()).unwrap().remove(0);
    crate::federation_changes::publish_file(&mut simulation, 0, file);
    simulation.start_stopped_hosts();
    simulation.run_for(Duration::from_secs(5));
    simulation.clear_frame_filter();
    simulation.run_for(Duration::from_secs(30));
    let alerts = simulation.history().list_alerts();
    alerts.iter().any(|(_, alert)| alert.detail.contains("were restored together"))
}

#[test]
fn cosigner_that_was_restored_long_before_it_joined_does_not_count_as_restored() {
    assert!(!is_group_restore_reported(None));
    assert!(!is_group_restore_reported(Some(Duration::from_mins(10))));
}

#[test]
fn cosigner_counts_as_restored_if_the_version_that_adds_it_may_precede_its_restore() {
    assert!(is_group_restore_reported(Some(Duration::from_secs(5))));
}

#[test]
#[should_panic(expected = "bug 96.4: ")]
fn cosigner_that_caught_up_a_minute_before_it_joined_does_not_count_as_restored() {
    assert!(
        !is_group_restore_reported(Some(Duration::from_mins(1))),
        "bug 96.4: the hub reports a group restore"
    );
}
