//! Measures in virtual time how emergency rotations from many hubs spread among three areas, and
//! what they cost a hub. journal/aggregation.md has results.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_client::types::{AgentInfo, BatchResults, RotateRequest};
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::bulletin::{Bulletin, BulletinContent};
use zoweave_protocol::federation::HubLocation;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::{AgentId, Frame, Instant, codec};
use zoweave_sim::{Agent, FrameAction, Host, Options, PathFault, Simulation, StopKind};

/// Between areas. Each link has 1 to 3 ms more.
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 80, 230], [80, 0, 300], [230, 300, 0]];
const SECOND: Duration = Duration::from_secs(1);
const OUTAGE_SECONDS: u32 = 5;
/// A revocation lasts until it has reached this many random hubs, which stand for its agent's peers.
const PEER_COUNT: usize = 15;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 200)]
    hub_count: usize,
    /// How many hubs have rotating agents.
    #[arg(long, default_value_t = 200)]
    origin_count: usize,
    /// Rotations per second.
    #[arg(long, default_value_t = 208)]
    rate: u32,
    /// The duration of each phase.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// How 5% of the hubs stop before they are restored.
    #[arg(long, value_enum, default_value_t = Outage::Kill)]
    outage: Outage,
    /// Omits the hubs' areas from the federation file.
    #[arg(long)]
    no_hints: bool,
    /// Opens a link between all pairs of hubs, as messages do.
    #[arg(long)]
    full_mesh: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Outage {
    Kill,
    PowerLoss,
}

/// What the frame filter has seen since it was last reset.
#[derive(Default)]
struct Traffic {
    frame_counts: BTreeMap<&'static str, usize>,
    byte_count: usize,
    bulletin_digests: BTreeSet<[u8; 32]>,
}

struct Experiment {
    arguments: Arguments,
    simulation: Simulation,
    rng: ChaCha8Rng,
    traffic: Rc<RefCell<Traffic>>,
    /// Each agent whose rotation the last event has delivered, with each end of that link.
    arrivals: Rc<RefCell<Vec<(AgentId, usize)>>>,
    unrotated_agents: Vec<Agent>,
    /// The hubs that never stop.
    stable_hubs: Vec<usize>,
    open_revocations: BTreeMap<AgentId, Revocation>,
    latencies: BTreeMap<&'static str, Vec<Duration>>,
}

struct Revocation {
    phase: &'static str,
    started_at: Instant,
    unreached_hubs: BTreeSet<usize>,
}

fn main() {
    let mut experiment = Experiment::new(Arguments::parse());
    let hub_count = experiment.arguments.hub_count;
    let failing_hubs = experiment.stable_hubs.split_off(hub_count - hub_count / 20);
    let failing_hosts = Vec::from_iter(failing_hubs.into_iter().map(Host::Hub));
    let backups =
        Vec::from_iter(failing_hosts.iter().map(|&host| experiment.simulation.take_backup(host)));
    let seconds = experiment.arguments.seconds;

    println!("| Phase | Bulletins/s | Received per hub and second: KB | Frames |");
    experiment.run_phase("1 onset", 3);
    experiment.run_phase("2 steady", seconds);
    let kind = match experiment.arguments.outage {
        Outage::Kill => StopKind::Kill,
        Outage::PowerLoss => StopKind::PowerLoss,
    };
    failing_hosts.iter().for_each(|&host| experiment.simulation.stop_host(host, kind));
    experiment.run_phase("3 outage", OUTAGE_SECONDS);
    for (&host, backup) in failing_hosts.iter().zip(&backups) {
        experiment.simulation.restore_disk(host, backup);
        experiment.simulation.start_host(host);
    }
    experiment.run_phase("4 restored", seconds);
    experiment.run_for(10 * SECOND);

    assert_eq!(experiment.open_revocations.len(), 0, "some rotations did not reach their peers");
    println!("| Phase | Revocation, ms: p50, p90, p99, max | Over 1 s |");
    for (phase, mut samples) in experiment.latencies {
        samples.sort_unstable();
        let times = [50, 90, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
        let late_count = samples.iter().filter(|latency| **latency > SECOND).count();
        let times = times.map(|time| time.as_millis().to_string()).join(", ");
        println!("| {phase} | {times} | {late_count} of {} |", samples.len());
    }
}

impl Experiment {
    fn new(arguments: Arguments) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(arguments.seed);
        let mut simulation = start_federation(&arguments, &mut rng);
        let rotation_count = arguments.rate * (3 + OUTAGE_SECONDS + 2 * arguments.seconds);
        let agents_per_node = (rotation_count as usize).div_ceil(arguments.origin_count);
        let mut unrotated_agents = create_agents(&mut simulation, agents_per_node);
        unrotated_agents.shuffle(&mut rng);
        simulation.run_for(20 * SECOND);
        let mut stable_hubs = Vec::from_iter(0..arguments.hub_count);
        stable_hubs.shuffle(&mut rng);

        let (traffic, arrivals) = <(Rc<RefCell<Traffic>>, Rc<RefCell<Vec<_>>>)>::default();
        let (shared_traffic, shared_arrivals) = (traffic.clone(), arrivals.clone());
        simulation.set_frame_filter(move |sender, receiver, frame| {
            if let (Host::Hub(sender), Host::Hub(receiver), Frame::Broadcast(frame)) =
                (sender, receiver, frame)
            {
                for agent in shared_traffic.borrow_mut().record_frame(frame) {
                    shared_arrivals.borrow_mut().extend([(agent, sender), (agent, receiver)]);
                }
            }
            FrameAction::Deliver
        });
        Self {
            arguments,
            simulation,
            rng,
            traffic,
            arrivals,
            unrotated_agents,
            stable_hubs,
            open_revocations: BTreeMap::new(),
            latencies: BTreeMap::new(),
        }
    }

    fn run_phase(&mut self, phase: &'static str, seconds: u32) {
        self.traffic.take();
        for _ in 0..seconds * self.arguments.rate {
            let agent = self.unrotated_agents.pop().expect("each rotation has its own agent");
            let unreached_hubs =
                self.stable_hubs.sample(&mut self.rng, PEER_COUNT).copied().collect();
            let revocation =
                Revocation { phase, started_at: self.simulation.now(), unreached_hubs };
            self.open_revocations.insert(agent.id, revocation);
            self.simulation.submit_rotation(&agent, RotateRequest::emergency(false));
            self.run_for(SECOND / self.arguments.rate);
        }
        let traffic = self.traffic.take();
        let hub_seconds = f64::from(seconds) * self.arguments.hub_count as f64;
        let frame_rates = (traffic.frame_counts.iter())
            .map(|(kind, count)| format!("{kind} {:.1}", *count as f64 / hub_seconds));
        println!(
            "| {phase} | {:.1} | {:.0} | {} |",
            traffic.bulletin_digests.len() as f64 / f64::from(seconds),
            traffic.byte_count as f64 / hub_seconds / 1000.0,
            Vec::from_iter(frame_rates).join(", "),
        );
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.simulation.now() + duration;
        while self.simulation.run_next_event(deadline) {
            for (agent, hub) in self.arrivals.take() {
                let Some(revocation) = self.open_revocations.get_mut(&agent) else { continue };
                revocation.unreached_hubs.remove(&hub);
                if revocation.unreached_hubs.is_empty() {
                    let latency = self.simulation.now().duration_since(revocation.started_at);
                    self.latencies.entry(revocation.phase).or_default().push(latency);
                    self.open_revocations.remove(&agent);
                }
            }
        }
    }
}

impl Traffic {
    /// Returns the agents whose rotations `frame` carries.
    fn record_frame(&mut self, frame: &BroadcastFrame) -> Vec<AgentId> {
        let (kind, bulletins): (_, Vec<&Bulletin>) = match frame {
            BroadcastFrame::Publish(publications) => {
                ("Publish", publications.iter().map(|publication| &publication.bulletin).collect())
            }
            BroadcastFrame::Fetched { bulletins, .. } => ("Fetched", bulletins.iter().collect()),
            BroadcastFrame::Offer(_) => ("Offer", Vec::new()),
            _ => ("other", Vec::new()),
        };
        *self.frame_counts.entry(kind).or_default() += 1;
        self.byte_count += codec::compute_encoded_size(frame);
        let mut agents = Vec::new();
        for bulletin in bulletins {
            if let Ok((id, BulletinContent::Rotations(events))) = bulletin.decode_content() {
                self.bulletin_digests.insert(id.digest.0);
                agents.extend(events.iter().map(|event| event.agent()));
            }
        }
        agents
    }
}

/// Node `n` belongs to hub `n`. Hubs take the areas in turn, and 1% of their pairs cannot connect.
fn start_federation(arguments: &Arguments, rng: &mut ChaCha8Rng) -> Simulation {
    let get_area = |host| match host {
        Host::Hub(index) | Host::Node(index) => index % 3,
        Host::Unauthenticated => unreachable!("it is no process"),
    };
    let locate_hub = |hub| HubLocation {
        area: Some(format!("area{}", get_area(Host::Hub(hub)))).filter(|_| !arguments.no_hints),
        ..Default::default()
    };
    let mut simulation = Simulation::new(Options {
        seed: arguments.seed,
        hub_count: arguments.hub_count,
        node_hubs: (0..arguments.origin_count).collect(),
        hub_locations: (0..arguments.hub_count).map(locate_hub).collect(),
        ..Options::default()
    });
    for index in 0..arguments.hub_count {
        let (hub, config) = (Host::Hub(index), simulation.hub_config_mut(index));
        if arguments.full_mesh {
            config.warm_link_count = arguments.hub_count;
        }
        for host in simulation.hosts().filter(|host| *host > hub) {
            let round_trip = Duration::from_millis(ROUND_TRIPS_MS[get_area(hub)][get_area(host)]);
            simulation.add_round_trip(hub, host, round_trip);
            if matches!(host, Host::Hub(_)) && rng.random_ratio(1, 100) {
                simulation.set_path_fault(hub, host, Some(PathFault::Drop));
                simulation.set_path_fault(host, hub, Some(PathFault::Drop));
            }
        }
    }
    simulation.start_stopped_hosts();
    simulation
}

fn create_agents(simulation: &mut Simulation, agents_per_node: usize) -> Vec<Agent> {
    let mut agents = Vec::new();
    for node in 0..simulation.node_count() {
        let names = (0..agents_per_node).map(|index| format!("agent{index}").parse().unwrap());
        let command =
            IdentityCommand::Create { names: names.collect(), wait: Duration::from_mins(1) };
        for result in simulation.call_node::<BatchResults<AgentInfo>>(node, command) {
            let AgentInfo { name, id, address, .. } = result.expect("the agent is created");
            agents.push(Agent { node, name, id, address });
        }
    }
    agents
}
