//! What the keys of a scenario file mean for the planned operations and targets.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use zoweave_lab::plan::{MessageStream, Placement, Plan, PlannedMessage, ProcessKey, list_phases};
use zoweave_lab::report::{Report, Summary};
use zoweave_lab::scenario::Scenario;

use crate::support::get_scenario_directory;

fn build_plan(seed: u64, addition: &str) -> Plan {
    let text = format!(
        "name = 'plan'\nseed = {seed}\nduration = '100s'\n\
         [topology]\nhubs = 4\noperators = 2\nagents = 400\nagents_per_node = 25\n{addition}"
    );
    Plan::new(Scenario::parse(&text).unwrap(), Placement::SINGLE_HOST).unwrap()
}

pub fn place_on_hosts(scenario: Scenario, host_count: u32) -> Plan {
    Plan::new(scenario, Placement { host_count, ..Placement::SINGLE_HOST }).unwrap()
}

fn plan_messages(seed: u64, traffic_keys: &str) -> Vec<PlannedMessage> {
    let plan = build_plan(seed, &format!("[[traffic]]\nname = 'traffic'\n{traffic_keys}"));
    MessageStream::new(&plan, 0, 0).unwrap().collect()
}

/// Returns the number of files.
fn validate_scenario_files(path: &Path) -> usize {
    if path.is_dir() {
        let entries = path.read_dir().unwrap();
        return entries.map(|entry| validate_scenario_files(&entry.unwrap().path())).sum();
    }
    let result = Scenario::parse(&std::fs::read_to_string(path).unwrap())
        .and_then(|scenario| Report::new(&scenario, &Summary::default()));
    assert!(result.is_ok(), "{}: {result:?}", path.display());
    1
}

#[test]
fn every_file_in_the_repository_is_valid() {
    assert!(validate_scenario_files(&get_scenario_directory()) > 0);
}

#[test]
fn seed_determines_the_messages() {
    let keys = "rate = 1\nsize = { distribution = 'lognormal', median = '1KiB', sigma = 1.2 }";
    assert_eq!(plan_messages(1, keys), plan_messages(1, keys));
    assert_ne!(plan_messages(1, keys), plan_messages(2, keys));
}

#[test]
fn end_rate_is_a_linear_ramp() {
    let messages = plan_messages(1, "start = '20s'\nduration = '40s'\nrate = 0\nend_rate = 1000");
    let count_before = |seconds| messages.partition_point(|message| message.at.as_secs() < seconds);
    assert_eq!((count_before(20), count_before(60)), (0, messages.len()));
    assert!(count_before(40).abs_diff(5000) < 250 && messages.len().abs_diff(20_000) < 500);
}

#[test]
fn hosts_draw_their_own_senders_shares_of_the_traffic() {
    let traffic = "name = 'tasks'\nkind = 'task'\nrate = 500\nsenders = { distribution = 'zipf' }";
    let plan = place_on_hosts(build_plan(1, &format!("[[traffic]]\n{traffic}")).scenario, 5);
    assert!(MessageStream::new(&plan, 0, 4).is_none(), "host 4 has no hub and no node");
    let (mut numbers, mut counts_by_sender) = (BTreeSet::new(), [0; 400]);
    for host in 0..4 {
        for message in MessageStream::new(&plan, 0, host).unwrap() {
            assert_eq!(plan.topology.find_agent_host(message.sender_instance), host);
            assert_eq!(message.number.find_task(&plan.scenario), Some(message.number));
            assert!(numbers.insert(message.number));
            counts_by_sender[message.sender_instance as usize] += 1;
        }
    }
    assert!(numbers.len().abs_diff(50_000) < 1000);
    let total_weight: f64 = (1..=400).map(|rank| 1.0 / f64::from(rank)).sum();
    for (rank, &sender) in (1..).zip(plan.traffic[0].senders.instances()) {
        let expected = 50_000.0 / f64::from(rank) / total_weight;
        let deviation = f64::from(counts_by_sender[sender as usize]) - expected;
        assert!(deviation.abs() < 5.0 * expected.sqrt(), "rank {rank} deviates by {deviation}");
    }
}

#[test]
fn fanout_draws_different_recipients_of_the_selected_hubs() {
    let messages = plan_messages(1, "rate = 1\nfanout = 10\nrecipients = { hubs = [1] }");
    assert!(!messages.is_empty());
    for operation in messages.chunk_by(|left, right| left.at == right.at) {
        let recipients: BTreeSet<u32> = operation.iter().map(|message| message.recipient).collect();
        assert_eq!(recipients.range(100..200).count(), 10);
    }
}

#[test]
fn contacts_bound_each_senders_recipients() {
    let mut recipients: BTreeMap<u32, BTreeSet<u32>> = BTreeMap::new();
    for message in plan_messages(1, "rate = 10\nsenders = { count = 5 }\ncontacts = 3") {
        recipients.entry(message.sender_instance).or_default().insert(message.recipient);
    }
    assert_eq!((recipients.len(), recipients.values().map(BTreeSet::len).max()), (5, Some(3)));
}

#[test]
fn exact_hub_sizes_leave_the_rest_to_the_zipf_distribution() {
    let plan = build_plan(1, "hub_size_exponent = 1.0\nhub_agents = { '3' = 70 }");
    assert_eq!([0, 1, 2, 3].map(|hub| plan.topology.find_hub_agents(hub).len()), [180, 90, 60, 70]);
}

#[test]
fn areas_follow_the_hubs_on_one_host_and_the_hosts_on_several() {
    let plan = build_plan(1, "[network]\nareas = ['a', 'b']\nround_trips.a-b = '8ms'");
    let get_added_milliseconds = |plan: &Plan| {
        let links = [(ProcessKey::Hub(0), 3), (ProcessKey::Node(0), 0), (ProcessKey::Node(0), 1)];
        links.map(|(client, hub)| plan.get_added_round_trip(client, hub).as_millis())
    };
    let list_areas = |plan: &Plan| [0, 1, 2, 3].map(|hub| plan.find_area(hub).unwrap()).concat();
    assert_eq!((list_areas(&plan).as_str(), get_added_milliseconds(&plan)), ("abab", [8, 0, 8]));

    let plan = place_on_hosts(plan.scenario, 3);
    assert_eq!((list_areas(&plan).as_str(), get_added_milliseconds(&plan)), ("abaa", [0; 3]));
    assert_eq!([1, 3].map(|hub| plan.get_round_trip(0, hub).as_millis()), [8, 0]);
}

#[test]
fn faults_divide_the_run_into_phases() {
    let plan = build_plan(
        1,
        "[[event]]\nat = '5s'\naction = 'rotate'\n\
         [[event]]\nat = '20s'\naction = 'kill'\nhubs = [0]\nrestart_after = '2s'\n\
         [[event]]\nat = '50s'\naction = 'pause'\nhubs = [1]\nresume_after = '1s'\nevery = '2s'",
    );
    let phases = list_phases(&plan.scenario);
    let seconds = phases.iter().map(|phase| (phase.name.as_str(), phase.end / 1_000_000));
    let expected = [
        ("before", 18),
        ("kill-2-start", 21),
        ("kill-2-end", 27),
        ("kill-2-after", 48),
        ("pause-3-start", 55),
        ("pause-3-during", 100),
    ];
    assert_eq!(Vec::from_iter(seconds), expected);
}

#[test]
fn over_spreads_the_targets_of_each_repetition() {
    let event = "at = '10s'\naction = 'kill'\nhubs = { operator = 1 }\nover = '8s'\nevery = '50s'";
    let steps = build_plan(1, &format!("[[event]]\n{event}")).steps;
    let expected = [(10, 1), (14, 3), (60, 1), (64, 3)]
        .map(|(seconds, hub)| (Duration::from_secs(seconds), vec![ProcessKey::Hub(hub)]));
    assert_eq!(Vec::from_iter(steps.into_iter().map(|step| (step.at, step.processes))), expected);
}

#[test]
fn pair_fraction_cuts_that_share_of_the_hub_pairs() {
    let text = "name = 'pairs'\nduration = '1s'\ntopology = { hubs = 200, agents = 1 }\n\
        [[event]]\nat = '0s'\naction = 'partition'\nhubs = {}\nfrom = {}\npair_fraction = 0.1";
    let plan = Plan::new(Scenario::parse(text).unwrap(), Placement::SINGLE_HOST).unwrap();
    let mut pairs = BTreeSet::new();
    for step in plan.steps {
        let [ProcessKey::Hub(hub)] = step.processes[..] else { panic!("expected 1 hub") };
        pairs.extend(step.other_hubs.iter().map(|&other| (hub.min(other), hub.max(other))));
    }
    assert!(pairs.len().abs_diff(200 * 199 / 2 / 10) < 200, "{} pairs", pairs.len());
    let error = Scenario::parse(&text.replace("0.1", "1.5")).unwrap_err();
    assert_eq!(error.to_string(), "event 1: pair_fraction = 1.5 must be from 0 to 1");
}

#[test]
fn agent_group_as_node_selector_means_the_nodes_that_host_it() {
    let plan = build_plan(
        1,
        "[[event]]\nat = '1s'\naction = 'kill'\nnodes = { group = 'rotated' }\n\
         [[event]]\nat = '2s'\naction = 'rotate'\n\
         agents = { count = 30, whole_nodes = true, group = 'rotated' }",
    );
    let [kill, rotation] = &plan.steps[..] else { panic!("expected 2 steps") };
    let nodes = plan.group_by_node(&rotation.instances).into_keys().map(ProcessKey::Node);
    assert_eq!((rotation.instances.len(), kill.processes.len()), (30, 2));
    assert_eq!(kill.processes, Vec::from_iter(nodes));
}
