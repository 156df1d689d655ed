//! Measures in virtual time what messages wait for among 40 hubs in three areas, with the traffic of
//! `hub-outage.toml`. Hub 2 is killed, restarted and then paused. journal/round-trips.md has results.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clap::Parser;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_client::types::{AgentInfo, BatchResults};
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::federation::HubLocation;
use zoweave_sim::{Agent, Host, Observation, Options, Simulation, StopKind};

const HUB_COUNT: usize = 40;
const NODE_COUNT: usize = 4 * HUB_COUNT;
const AGENTS_PER_NODE: usize = 125;
const CONTACT_COUNT: u32 = 15;
const SEND_INTERVAL: Duration = Duration::from_millis(2);
/// Between areas. Each link has 1 to 3 ms more.
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 80, 230], [80, 0, 300], [230, 300, 0]];
const FAULTY_HUB: Host = Host::Hub(2);

/// A name, a duration in seconds, and the fault that follows the first second.
type Phase = (&'static str, u64, fn(&mut Simulation));
const PHASES: [Phase; 4] = [
    ("before", 25, |_| {}),
    ("kill", 6, |simulation| simulation.stop_host(FAULTY_HUB, StopKind::Kill)),
    ("return", 6, |simulation| simulation.start_host(FAULTY_HUB)),
    ("pause", 6, |simulation| simulation.pause_host(FAULTY_HUB)),
];

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long)]
    warm_link_count: Option<usize>,
    #[arg(long)]
    popular_requester_count: Option<usize>,
}

fn main() {
    let arguments = Arguments::parse();
    let mut rng = ChaCha8Rng::seed_from_u64(arguments.seed);
    let mut simulation = start_federation(&arguments);
    let mut senders = create_agents(&mut simulation);
    // Only warm links outlast this.
    simulation.run_for(Duration::from_mins(6));
    let mut recipients = senders.clone();
    senders.shuffle(&mut rng);
    recipients.shuffle(&mut rng);
    let zipf = WeightedIndex::new((1..=senders.len()).map(|rank| 1.0 / rank as f64)).unwrap();
    let (mut contacts, mut pairs, mut sends) = (BTreeMap::new(), BTreeSet::new(), BTreeMap::new());
    for (phase, seconds, inject_fault) in PHASES {
        let messages_per_second = (1000 / SEND_INTERVAL.as_millis()) as u64;
        for index in 0..seconds * messages_per_second {
            if index == messages_per_second {
                inject_fault(&mut simulation);
            }
            let (sender, mut rank) = (&senders[rng.sample(&zipf)], rng.sample(&zipf));
            if !rng.random_ratio(1, 20) {
                rank = *contacts
                    .entry((sender.id, rng.random_range(0..CONTACT_COUNT)))
                    .or_insert(rank);
            }
            let recipient = &recipients[rank];
            let round_trip = get_round_trip(Host::Node(sender.node), Host::Node(recipient.node));
            let is_first_contact = pairs.insert((sender.node, recipient.id));
            let minimum = round_trip / 2 + round_trip * is_first_contact.into();
            let message = simulation.send_message(sender, recipient, "hello");
            sends.insert(message, (phase, simulation.now(), minimum));
            simulation.run_for(SEND_INTERVAL);
        }
    }
    simulation.run_for(Duration::from_secs(10));
    let mut samples: BTreeMap<_, [Vec<Duration>; 2]> = BTreeMap::new();
    for record in simulation.history().records() {
        if let Observation::HandlerStarted { message: Some(message), .. } = record.observation {
            let (phase, sent_at, minimum) = sends.remove(&message).expect("a handler runs once");
            let (latency, [latencies, overheads]) =
                (record.time.duration_since(sent_at), samples.entry(phase).or_default());
            latencies.push(latency);
            overheads.push(latency.saturating_sub(minimum));
        }
    }
    assert_eq!(sends.len(), 0, "some messages reached no handler");
    println!("| Phase | Handler: mean, p50, p99, max | Overhead: mean, p50, p99, max |");
    for (phase, ..) in PHASES {
        let [latencies, overheads] = samples.remove(phase).unwrap().map(format_statistics);
        println!("| {phase} | {latencies} | {overheads} |");
    }
}

fn get_round_trip(first: Host, second: Host) -> Duration {
    let [first_area, second_area] = [first, second].map(|host| match host {
        Host::Hub(index) | Host::Node(index) => index % HUB_COUNT % 3,
        Host::Unauthenticated => unreachable!("it is no process"),
    });
    Duration::from_millis(ROUND_TRIPS_MS[first_area][second_area])
}

fn start_federation(arguments: &Arguments) -> Simulation {
    let locate_hub =
        |hub| HubLocation { area: Some(format!("area{}", hub % 3)), ..Default::default() };
    let mut simulation = Simulation::new(Options {
        seed: arguments.seed,
        hub_count: HUB_COUNT,
        node_hubs: (0..NODE_COUNT).map(|node| node % HUB_COUNT).collect(),
        hub_locations: (0..HUB_COUNT).map(locate_hub).collect(),
        ..Options::default()
    });
    for hub in 0..HUB_COUNT {
        let config = simulation.hub_config_mut(hub);
        config.warm_link_count = arguments.warm_link_count.unwrap_or(config.warm_link_count);
        config.popular_requester_count =
            arguments.popular_requester_count.unwrap_or(config.popular_requester_count);
        for host in simulation.hosts().filter(|host| *host > Host::Hub(hub)) {
            simulation.add_round_trip(Host::Hub(hub), host, get_round_trip(Host::Hub(hub), host));
        }
    }
    simulation.start_stopped_hosts();
    simulation
}

fn create_agents(simulation: &mut Simulation) -> Vec<Agent> {
    let mut agents = Vec::new();
    for node in 0..NODE_COUNT {
        let names = (0..AGENTS_PER_NODE).map(|index| format!("agent{index}").parse().unwrap());
        let command =
            IdentityCommand::Create { names: names.collect(), wait: Duration::from_mins(1) };
        for result in simulation.call_node::<BatchResults<AgentInfo>>(node, command) {
            let AgentInfo { name, id, address, .. } = result.expect("the agent is created");
            agents.push(Agent { node, name, id, address });
        }
    }
    agents
}

fn format_statistics(mut samples: Vec<Duration>) -> String {
    samples.sort_unstable();
    let mean = samples.iter().sum::<Duration>() / samples.len() as u32;
    let [p50, p99, max] = [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
    [mean, p50, p99, max].map(|time| time.as_millis().to_string()).join(", ")
}
