//! Agents that are created while their home hub is away.

use super::moves::move_agent;
use super::*;

pub(super) fn create_without_home_hub(simulation: &mut Simulation) -> Agent {
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(5 * SECOND);
    let command = IdentityCommand::Create { names: vec!["carol".parse().unwrap()], wait: SECOND };
    let AgentInfo { name, id, address, .. } = call_for_agent(simulation, 0, command).unwrap();
    Agent { node: 0, name, id, address }
}

#[test]
fn mail_waits_until_a_new_agent_has_reached_its_returning_hub() {
    for has_failover in [true, false] {
        let (mut simulation, _, bob) = start_with_agents();
        if !has_failover {
            simulation.prevent_failover();
        }
        let carol = create_without_home_hub(&mut simulation);
        let message = simulation.send_message(&bob, &carol, "first");
        simulation.pause_host(NODE);
        simulation.start_host(HUB);
        simulation.run_for(if has_failover { WAIT } else { 5 * SECOND });
        simulation.resume_host(NODE);
        simulation.assert_delivered(message);
    }
}

#[test]
fn new_agent_rotates_in_an_emergency_and_leaves_its_dead_hub() {
    let (mut simulation, _, bob) = start_with_agents();
    let carol = create_without_home_hub(&mut simulation);
    assert!(simulation.rotate_agent(&carol, RotateRequest::emergency(false)).cosigner_count > 0);
    move_agent(&mut simulation, &carol, 3);
    simulation.start_host(HUB);
    simulation.run_for(WAIT);
    assert_messages_flow(&mut simulation, &bob, &carol);
}
