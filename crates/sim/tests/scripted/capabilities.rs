//! A federation in which only some processes announce a capability of a later release.

use std::time::Duration;

use zoweave_protocol::wire::Capabilities;
use zoweave_sim::{Host, Options, Simulation, StopKind};

const NUMBER: u32 = 5;
const CAPABILITY: Capabilities = Capabilities::from_numbers(&[NUMBER]);
/// Only hub 0 has the second one.
const NEWEST_CAPABILITIES: Capabilities = Capabilities::from_numbers(&[NUMBER, 63]);
const SETTLE_TIME: Duration = Duration::from_secs(10);

fn restart_hub(simulation: &mut Simulation, hub: usize, capabilities: Capabilities) {
    simulation.hub_config_mut(hub).capabilities = capabilities;
    simulation.restart_host(Host::Hub(hub), StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
}

/// Checks that each of `hubs` finds, for each of its groups, what all members are configured with.
#[track_caller]
fn assert_group_capabilities(simulation: &mut Simulation, hubs: impl Iterator<Item = usize>) {
    let federation = simulation.federation().clone();
    for hub in hubs {
        let actual = simulation.get_hub_status(hub).capabilities.groups;
        let groups = federation.groups().filter(|group| group.contains(simulation.hub_id(hub)));
        let groups = Vec::from_iter(groups);
        assert_eq!(actual.len(), groups.len());
        for group in groups {
            let is_common = group.members().all(|member| {
                let index = federation.get_index(member).unwrap();
                simulation.hub_config_mut(index).capabilities.contains(CAPABILITY)
            });
            let expected = Vec::from_iter(is_common.then_some(NUMBER));
            assert_eq!(actual[&federation.format_hub_name(group.home)], expected, "hub {hub}");
        }
    }
}

#[test]
fn group_has_a_capability_while_all_its_members_have_it() {
    let mut simulation = Simulation::start(Options { hub_count: 8, ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let upgrades = (1..8).map(|hub| (hub, CAPABILITY));
    let steps = [(0, NEWEST_CAPABILITIES)].into_iter().chain(upgrades);
    for (hub, capabilities) in steps.chain([(3, Capabilities::NONE), (3, CAPABILITY)]) {
        let message = simulation.send_message(&alice, &bob, format!("before hub {hub} restarts"));
        restart_hub(&mut simulation, hub, capabilities);
        simulation.assert_delivered(message);
        assert_group_capabilities(&mut simulation, 0..8);
    }

    simulation.stop_host(Host::Hub(3), StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
    assert_group_capabilities(&mut simulation, (0..8).filter(|hub| *hub != 3));
    assert_eq!(simulation.get_hub_status(0).capabilities.groups["hub0"], [NUMBER]);
    // A new process cannot know whether the absent member went back to an earlier release.
    restart_hub(&mut simulation, 0, NEWEST_CAPABILITIES);
    assert!(simulation.get_hub_status(0).capabilities.groups["hub0"].is_empty());
    simulation.check_promises().unwrap();
}

#[test]
fn each_end_of_a_link_learns_the_capabilities_of_the_other() {
    let mut simulation = Simulation::new(Options { node_hubs: vec![0, 0], ..Options::default() });
    simulation.hub_config_mut(0).capabilities = NEWEST_CAPABILITIES;
    simulation.hub_config_mut(1).capabilities = CAPABILITY;
    simulation.node_config_mut(0).capabilities = CAPABILITY;
    simulation.start_stopped_hosts();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let message = simulation.send_message(&bob, &alice, "from the earlier release");
    simulation.assert_delivered(message);

    for (node, expected) in [(0, &[NUMBER][..]), (1, &[])] {
        let status = simulation.get_node_status(node);
        assert_eq!(status.capabilities, expected);
        assert_eq!(status.hub_capabilities, [NUMBER, 63]);
    }
    let peers = simulation.get_hub_status(2).peers;
    let announced = Vec::from_iter(peers.into_iter().map(|peer| peer.capabilities));
    assert_eq!(announced, [&[NUMBER, 63][..], &[NUMBER], &[], &[], &[]]);

    assert!(simulation.get_hub_status(0).capabilities.nodes.is_empty());
    simulation.stop_host(Host::Node(1), StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(simulation.get_hub_status(0).capabilities.nodes, [NUMBER]);

    // The node joins the acting primary with a ticket.
    (1..6).for_each(|hub| restart_hub(&mut simulation, hub, CAPABILITY));
    simulation.stop_host(Host::Hub(0), StopKind::Kill);
    simulation.run_for(SETTLE_TIME);
    let status = simulation.get_node_status(0);
    assert_eq!(status.hub_capabilities, [NUMBER]);
    let federation = simulation.federation();
    let primary = federation.find_hub(&status.acting_primary.unwrap()).unwrap().id;
    let primary = simulation.get_hub_status(federation.get_index(primary).unwrap());
    assert_eq!((primary.node_link_count, primary.capabilities.nodes), (1, vec![NUMBER]));
}
