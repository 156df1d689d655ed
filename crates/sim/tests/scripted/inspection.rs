//! What hubs report to their operators during and after a failover.

use std::time::Duration;

use zoweave_client::types::{AgentState, RotateRequest};
use zoweave_hub::inspection::AgentSummary;
use zoweave_hub::{Command, Reply};
use zoweave_protocol::{AlertKind, InvitationId};
use zoweave_sim::{Agent, Host, Options, Simulation, StopKind};

const HOME_HUB: Host = Host::Hub(0);
const NODE: Host = Host::Node(0);
const FAILOVER_TIME: Duration = Duration::from_secs(5);

/// Returns a federation with `alice` at hub 0, and `bob` at `bob_hub`.
fn start_pair(bob_hub: usize) -> (Simulation, Agent, Agent) {
    let node_hubs = vec![0, bob_hub];
    let mut simulation = Simulation::start(Options { node_hubs, ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.run_for(FAILOVER_TIME);
    (simulation, alice, bob)
}

fn stop_home_hub(simulation: &mut Simulation, kind: StopKind) {
    simulation.stop_host(HOME_HUB, kind);
    simulation.run_for(FAILOVER_TIME);
}

fn start_home_hub(simulation: &mut Simulation) {
    simulation.start_host(HOME_HUB);
    simulation.run_for(FAILOVER_TIME);
}

fn get_summary(simulation: &mut Simulation, hub: usize, agent: &Agent) -> AgentSummary {
    match simulation.call_hub(hub, Command::GetAgent { agent: agent.id, before: None }) {
        Reply::Agent(Some(history)) => history.summary,
        reply => panic!("expected the agent's history, got {reply:?}"),
    }
}

fn find_primary(simulation: &mut Simulation, agent: &Agent) -> usize {
    let name = get_summary(simulation, 1, agent).primary_hub;
    simulation.federation().hubs().iter().position(|hub| hub.name == name).unwrap()
}

/// Returns the invitations that the home hub lists, each with its number of agents.
fn list_invitations(simulation: &mut Simulation) -> Vec<(InvitationId, u64)> {
    match simulation.call_hub(0, Command::CountInvitationUsage { after: None }) {
        Reply::InvitationUsage(page) => {
            page.items.into_iter().map(|(id, usage)| (id, usage.agent_count)).collect()
        }
        reply => panic!("expected the invitations' usage, got {reply:?}"),
    }
}

/// Returns the invitation that each `restored` alert of `hub` names.
fn list_restore_alerts(simulation: &mut Simulation, hub: usize) -> Vec<Option<InvitationId>> {
    match simulation.call_hub(hub, Command::ListAlerts { before: u64::MAX, limit: 100 }) {
        Reply::Alerts(alerts) => (alerts.into_iter())
            .filter(|alert| alert.alert.kind == AlertKind::Restored)
            .map(|alert| alert.invitation)
            .collect(),
        reply => panic!("expected the alerts, got {reply:?}"),
    }
}

#[test]
fn rotation_during_a_failover_keeps_the_agents_invitation() {
    let (mut simulation, alice, _) = start_pair(1);
    let expected = list_invitations(&mut simulation);
    stop_home_hub(&mut simulation, StopKind::Kill);
    simulation.rotate_agent(&alice, RotateRequest::emergency(false));

    start_home_hub(&mut simulation);

    simulation.wait_for_state(&alice, AgentState::Attached);
    assert_eq!(list_invitations(&mut simulation), expected);
}

#[test]
fn restore_of_a_node_during_a_failover_alerts_its_home_hub_once() {
    let (mut simulation, alice, bob) = start_pair(1);
    let invitations @ [(invitation, 1)] = &list_invitations(&mut simulation)[..] else { panic!() };
    let backup = simulation.take_backup(NODE);
    let message = simulation.send_message(&bob, &alice, "after the backup");
    simulation.assert_delivered(message);
    stop_home_hub(&mut simulation, StopKind::Kill);
    let acting_primary = find_primary(&mut simulation, &alice);
    simulation.restore_host(NODE, &backup);
    simulation.run_for(FAILOVER_TIME);

    start_home_hub(&mut simulation);

    assert_eq!(list_invitations(&mut simulation), invitations);
    for hub in [acting_primary, 0] {
        assert_eq!(list_restore_alerts(&mut simulation, hub), [Some(*invitation)], "hub {hub}");
    }
    // An emptied hub learns of the rotation again.
    simulation.restore_host(HOME_HUB, &Default::default());
    simulation.run_for(FAILOVER_TIME);
    assert_eq!(list_restore_alerts(&mut simulation, 0), []);
}

#[test]
fn restored_hub_does_not_report_an_earlier_restore_of_a_node_as_new() {
    let (mut simulation, alice, bob) = start_pair(1);
    // Their rotations reach the restored hub in one step.
    let agents = [alice, simulation.create_agent(0, "carol"), simulation.create_agent(0, "dave")];
    let (hub_backup, node_backup) =
        (simulation.take_backup(HOME_HUB), simulation.take_backup(NODE));
    for agent in &agents {
        let message = simulation.send_message(&bob, agent, "after the backup");
        simulation.assert_delivered(message);
    }
    stop_home_hub(&mut simulation, StopKind::Kill);
    simulation.restore_host(NODE, &node_backup);
    simulation.run_for(FAILOVER_TIME);
    start_home_hub(&mut simulation);
    assert_eq!(list_restore_alerts(&mut simulation, 0).len(), 1);

    simulation.restore_host(HOME_HUB, &hub_backup);
    simulation.run_for(FAILOVER_TIME);

    assert_eq!(list_restore_alerts(&mut simulation, 0), []);
}

#[test]
fn acting_primary_shows_the_agents_that_it_serves_as_active() {
    let (mut simulation, alice, _) = start_pair(1);
    stop_home_hub(&mut simulation, StopKind::Kill);
    let acting_primary = find_primary(&mut simulation, &alice);

    for hub in 1..simulation.hub_count() {
        let expected = if hub == acting_primary { "active" } else { "homed_elsewhere" };
        assert_eq!(get_summary(&mut simulation, hub, &alice).status, expected, "hub {hub}");
    }
}

#[test]
fn waiting_mail_keeps_its_age_across_a_failover_and_a_failback() {
    let wait = Duration::from_mins(2);
    for kind in [StopKind::Kill, StopKind::Graceful] {
        for bob_hub in 0..6 {
            let (mut simulation, alice, bob) = start_pair(bob_hub);
            simulation.stop_host(NODE, StopKind::Graceful);
            simulation.send_message(&bob, &alice, "waiting");
            simulation.run_for(wait);

            stop_home_hub(&mut simulation, kind);
            start_home_hub(&mut simulation);

            let mailbox = get_summary(&mut simulation, 0, &alice).mailbox;
            let age = mailbox.compute_age(simulation.wall_time());
            assert!(age > wait, "kind={kind:?}, bob_hub={bob_hub}, age={age:?}");
        }
    }
}
