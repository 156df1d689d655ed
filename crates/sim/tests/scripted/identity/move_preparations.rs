//! Moves to a hub whose group shares few members with the old one.

use super::moves::{build_move, move_agent};
use super::*;

/// Returns `alice` at hub 0, and the hub outside her group whose own group overlaps it least.
fn start_with_distant_hub() -> (Simulation, Agent, usize) {
    let mut simulation = Simulation::start(Options { hub_count: 14, ..Options::default() });
    let alice = simulation.create_agent(0, "alice");
    let get_group = |hub| simulation.federation().get_group(simulation.hub_id(hub)).unwrap();
    let new_hub =
        (1..14).filter(|&hub| !get_group(0).contains(simulation.hub_id(hub))).min_by_key(|&hub| {
            get_group(hub).members().filter(|hub| get_group(0).contains(*hub)).count()
        });
    (simulation, alice, new_hub.unwrap())
}

/// Returns when the move is signed, and before the agent logs in at `new_hub`.
fn sign_move(simulation: &mut Simulation, agent: &Agent, new_hub: usize) {
    let command = build_move(simulation, &[agent], new_hub, false);
    simulation.submit_command(0, command);
    simulation.wait_until(|simulation| {
        simulation.history().observations().any(|observation| {
            matches!(observation, zoweave_sim::Observation::LoginSent { sequence_number: 2, .. })
        })
    });
}

#[test]
fn first_message_waits_for_an_agent_that_has_not_reached_its_new_hub() {
    let (mut simulation, mut alice, new_hub) = start_with_distant_hub();
    let bob = simulation.create_agent(1, "bob");
    sign_move(&mut simulation, &alice, new_hub);
    simulation.set_path_blocked(NODE, Host::Hub(new_hub), true);
    alice.address = Address::new(alice.id, format!("hub{new_hub}"));
    simulation.run_for(SECOND / 5);
    simulation.pause_host(NODE);
    let message = simulation.send_message(&bob, &alice, "during the move");
    simulation.run_for(2 * SECOND);
    simulation.resume_host(NODE);
    simulation.heal_partitions();
    simulation.assert_delivered(message);
}

#[test]
fn agent_rotates_and_moves_back_although_its_new_hub_crashed_during_the_move() {
    let (mut simulation, alice, new_hub) = start_with_distant_hub();
    sign_move(&mut simulation, &alice, new_hub);
    simulation.stop_host(Host::Hub(new_hub), StopKind::Kill);
    simulation.run_for(5 * SECOND);

    let request = RotateRequest { emergency: true, replace_secret: Some(false) };
    assert_eq!(simulation.rotate_agent(&alice, request).tip.sequence_number, 3);
    let command = build_move(&mut simulation, &[&alice], 0, true);
    call_for_agent(&mut simulation, 0, command).unwrap();
    let info = simulation.wait_for_state(&alice, AgentState::Attached);
    assert_eq!(info.address, Address::new(alice.id, "hub0"));
}

#[test]
fn move_is_not_signed_if_the_new_hub_crashes_before_its_group_stores_the_log() {
    let (mut simulation, alice, new_hub) = start_with_distant_hub();
    let other_hubs = Vec::from_iter((0..14).filter(|hub| *hub != new_hub).map(Host::Hub));
    simulation.partition_hosts(&[Host::Hub(new_hub)], &other_hubs);
    let command = build_move(&mut simulation, &[&alice], new_hub, false);
    let request = simulation.submit_command(0, command);
    simulation.run_for(SECOND / 2);
    simulation.stop_host(Host::Hub(new_hub), StopKind::Kill);

    let results: BatchResults<AgentInfo> =
        simulation.wait_for_reply(request).unwrap().try_into().unwrap();
    assert_eq!(results[0].as_ref().unwrap_err().code, ErrorCode::Unavailable);
    let info = simulation.get_agent_info(&alice);
    assert_eq!((info.state, info.tip.sequence_number), (AgentState::Attached, 0));
}

#[test]
fn new_hub_raises_no_alert_for_a_restore_before_the_move() {
    let (mut simulation, alice, bob) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.restore_host(NODE, &backup);
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 1);

    move_agent(&mut simulation, &alice, 3);
    assert_messages_flow(&mut simulation, &alice, &bob);
    assert_eq!(list_alert_kinds(&simulation, Host::Hub(3)), []);

    // The first hub still has an attachment from before this restore.
    simulation.restore_host(NODE, &backup);
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).fence, 4);
    simulation.run_for(61 * SECOND);
    move_agent(&mut simulation, &alice, 0);
    assert_messages_flow(&mut simulation, &alice, &bob);
    let alerts = simulation.history().list_alerts().into_iter();
    let alerting_hubs = alerts
        .filter(|(host, alert)| *host != NODE && alert.kind == AlertKind::Restored)
        .map(|(host, _)| host);
    assert_eq!(Vec::from_iter(alerting_hubs), [HUB, Host::Hub(3)]);
}
