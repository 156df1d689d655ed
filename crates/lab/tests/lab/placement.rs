//! Dedicated hosts, regions and `--hubs`, on the scenarios that need them.

use std::collections::BTreeSet;

use zoweave_lab::cluster::Keys;
use zoweave_lab::hosts::Hosts;
use zoweave_lab::plan::{Placement, Plan, ProcessKey};
use zoweave_lab::scenario::{Action, Scenario};

use crate::scenario_files::place_on_hosts;
use crate::support::get_scenario_directory;

const SCENARIO: &str = r#"
name = "placement"
duration = "10s"
topology = { hubs = 7, agents = 100, agents_per_node = 10, hub_agents = { 0 = 40 } }
network = { areas = ["a", "b"], round_trips.a-b = "8ms" }
event = [{ at = "1s", action = "kill", hubs = { region = "A2" }, nodes = { region = "a2" } }]

[placement]
regions_per_area = 2
dedicated = [{ regions = ["a2"], hubs = [0] }, { regions = ["a1", "a2"], nodes_of_hubs = [0] }]
"#;

fn read_scenario(name: &str) -> Scenario {
    Scenario::parse(&std::fs::read_to_string(get_scenario_directory().join(name)).unwrap()).unwrap()
}

#[test]
fn dedicated_hosts_come_first_and_the_others_share_the_rest() {
    let plan = place_on_hosts(Scenario::parse(SCENARIO).unwrap(), 7);
    let hosts = plan.topology.layout.hosts.iter();
    let hosts =
        hosts.map(|host| (host.region.as_deref().unwrap(), &host.hubs[..], host.node_count));
    let expected: [(_, &[u32], _); 7] = [
        ("a2", &[0], 0),
        ("a1", &[], 2),
        ("a2", &[], 2),
        ("a1", &[1, 5], 2),
        ("b1", &[2, 6], 2),
        ("a2", &[3], 1),
        ("b2", &[4], 1),
    ];
    assert_eq!(Vec::from_iter(hosts), expected);
}

#[test]
fn region_selects_its_hubs_and_nodes_on_one_host_and_on_several() {
    let expected =
        [[0, 3].map(ProcessKey::Hub).as_slice(), &[1, 3, 6].map(ProcessKey::Node)].concat();
    for host_count in [1, 7] {
        let plan = place_on_hosts(Scenario::parse(SCENARIO).unwrap(), host_count);
        assert_eq!(plan.steps[0].processes, expected);
    }
}

#[test]
fn invalid_placements_name_their_cause() {
    for (old, new, host_count, expected) in [
        ("", "", 3, "needs 3 dedicated hosts and a shared one, but the run has 3 hosts"),
        (r#"["a2"]"#, r#"["a3"]"#, 7, r#"define no region "a3""#),
        (r#"["a2"]"#, "[]", 7, "regions must have an entry for each host"),
        (" hubs = [0]", " hubs = [0, 0]", 7, "hubs names hub 0 twice"),
        (" hubs = [0]", " hubs = [7]", 7, "hubs names hub 7, but hubs = 7"),
        (r#"region = "A2""#, "host = 7", 7, "region and host match none of the 7 hosts"),
    ] {
        let placement = Placement { host_count, ..Placement::SINGLE_HOST };
        let plan = Scenario::parse(&SCENARIO.replace(old, new))
            .and_then(|scenario| Plan::new(scenario, placement));
        let error = plan.unwrap_err().to_string();
        assert!(error.ends_with(expected), "{error}");
    }
}

#[test]
fn scaling_keeps_the_load_of_each_hub() {
    let full = read_scenario("fleet/design-target.toml");
    let scaled = full.scale_to_hub_count(40).unwrap();
    let share = f64::from(scaled.topology.agents) / f64::from(full.topology.agents);
    let rates = Vec::from_iter(scaled.traffic.iter().map(|traffic| traffic.rate.round()));
    assert_eq!(rates, [21_000.0 * share, 79_000.0 * share, 20.0, 20.0].map(f64::round));

    let plan = place_on_hosts(scaled, 14);
    assert_eq!(
        [0, 1, 39].map(|hub| plan.topology.find_hub_agents(hub).len()),
        [100_000, 4905, 4905]
    );
    let rotated = plan.list_target_agents(|action| matches!(action, Action::Rotate { .. }));
    assert_eq!(rotated.len() as f64, (31_250.0 * share).round());
    let restored = plan.list_target_processes(|action| matches!(action, Action::Restore { .. }));
    assert_eq!(restored.len(), 3);
    assert!(full.scale_to_hub_count(1).is_err());
}

#[test]
fn platforms_group_is_the_large_hubs_and_outlives_the_lost_region() {
    let plan = place_on_hosts(read_scenario("fleet/platform.toml"), 40);
    let hosts = Hosts::new((0..40).map(|host| format!("host-{host}")).collect(), 0, 7500).unwrap();
    let addresses = (0..100).map(|hub| hosts.get_hub_addresses(&plan.topology, hub).unwrap().1);
    let keys = Keys::new(1, &plan, addresses.collect(), Some(&hosts)).unwrap();
    assert_eq!(BTreeSet::from_iter(keys.list_cosigners(0)), BTreeSet::from_iter(1..=5));

    let killed = plan.list_target_processes(|action| matches!(action, Action::Kill { .. }));
    for home in 0..100 {
        let members = keys.list_cosigners(home).into_iter().chain([home]);
        let lost_count = members.filter(|&hub| killed.contains(&ProcessKey::Hub(hub))).count();
        assert!(lost_count <= 2 && (home > 0 || lost_count == 2), "group of hub {home}");
    }
}
