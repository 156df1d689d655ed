//! A restored node whose store lacks agents.

use zoweave_node::keyring::KeyringStorage;

use super::moves::build_move;
use super::*;

fn get_error_code(simulation: &mut Simulation, name: &str) -> ErrorCode {
    simulation.call_node::<ApiError>(0, IdentityCommand::Get { agent: name.parse().unwrap() }).code
}

#[test]
fn cosigners_list_all_agents_for_a_revocation_without_the_home_hub() {
    let (mut simulation, _, _) = start_with_agents();
    create_agents(&mut simulation, 260);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.restore_host(NODE, &Backup::default());

    let command = build_rotation_of_all(RotateRequest::emergency(false), WAIT);
    let results: BatchResults<AgentInfo> = simulation.call_node(0, command);

    assert_eq!(results.len(), 261);
    assert!(results.into_iter().all(|result| result.unwrap().tip.sequence_number == 1));
}

#[test]
fn move_of_all_from_a_dead_hub_includes_later_agents() {
    for stop_kind in [StopKind::Kill, StopKind::PowerLoss] {
        let (mut simulation, _, _) = start_with_agents();
        let backup = simulation.take_backup(NODE);
        let late = simulation.create_agent(0, "late");
        simulation.stop_host(HUB, stop_kind);
        simulation.restore_host(NODE, &backup);

        let command = build_move(&mut simulation, &[], 3, false);
        simulation.call_node::<BatchResults<AgentInfo>>(0, command);

        assert_eq!(simulation.create_agent(0, "late").address, Address::new(late.id, "hub3"));
    }
}

#[test]
fn unknown_name_is_unavailable_until_the_hubs_have_listed_the_agents() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.isolate_host(NODE);
    simulation.restore_host(NODE, &Backup::default());
    assert_eq!(get_error_code(&mut simulation, "alice"), ErrorCode::Unavailable);

    simulation.heal_partitions();

    simulation.wait_for_state(&alice, AgentState::Attached);
    assert_eq!(get_error_code(&mut simulation, "carol"), ErrorCode::NotFound);
}

#[test]
fn node_without_its_secret_reports_the_agents_that_it_lacks() {
    let (mut simulation, _, _) = start_with_agents();
    let backup = simulation.take_backup(NODE);
    let late = simulation.create_agent(0, "late");
    let secrets = simulation.keyring(0).take_secrets();
    simulation.restart_host(NODE, StopKind::Graceful);
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_node_status(0).rotation_secret_error, None);
    assert_eq!(get_error_code(&mut simulation, "carol"), ErrorCode::NotFound);

    simulation.restore_host(NODE, &backup);
    simulation.run_for(SECOND);

    assert!(simulation.get_node_status(0).rotation_secret_error.is_some());
    assert_eq!(get_error_code(&mut simulation, "late"), ErrorCode::Unavailable);
    simulation.keyring(0).append_secret(&secrets[0]).unwrap();
    simulation.wait_for_state(&late, AgentState::Attached);
    assert_eq!(simulation.get_node_status(0).rotation_secret_error, None);
}

#[test]
fn secret_of_another_node_adds_no_agent() {
    let mut simulation = Simulation::start(Options { node_hubs: vec![0, 0], ..Options::default() });
    let (alice, _) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.keyring(0).take_secrets();
    let secrets = simulation.keyring(1).take_secrets();
    let request = RotateRequest::default();

    for command in [build_rotation(&alice, request.clone()), build_rotation_of_all(request, WAIT)] {
        let result = call_for_agent(&mut simulation, 0, supply_secrets(&secrets, command));
        assert_eq!(result.unwrap_err().code, ErrorCode::NeedsSecret);
        simulation.run_for(SECOND);
    }

    assert_eq!(list_agents(&mut simulation, 0).len(), 1);
    assert_eq!(simulation.get_node_status(0).rotation_secret_error, None);
}
