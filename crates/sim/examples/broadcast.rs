//! Measures the rotation broadcast in virtual time. journal/broadcast.md discusses the results.
//!
//! Usage: `cargo run --profile sim -p zoweave-sim --example broadcast -- HUB_COUNT`

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use zoweave_client::types::RotateRequest;
use zoweave_protocol::bulletin::BulletinContent;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::wire::lookup::{LookupFrame, Query, QueryMode};
use zoweave_protocol::{Frame, codec};
use zoweave_sim::{Agent, FrameAction, Host, Options, Simulation, StopKind};

/// How many hubs have a rotating agent.
const ORIGIN_COUNT: usize = 5;
const SETTLING_TIME: Duration = Duration::from_secs(3);
const IDLE_TIME: Duration = Duration::from_mins(2);
/// Hubs close the links that they have not used for five minutes.
const LINK_CLOSING_TIME: Duration = Duration::from_mins(6);
/// In each direction.
const LINK_LATENCY: RangeInclusive<Duration> =
    Duration::from_millis(70)..=Duration::from_millis(80);

/// What the frame filter has seen since it was last reset.
#[derive(Default)]
struct Traffic {
    frame_count: usize,
    byte_count: usize,
    hello_count: usize,
    /// The rotation bodies that each hub sent.
    body_counts: BTreeMap<usize, usize>,
    reached_hubs: BTreeSet<usize>,
}

struct Experiment {
    simulation: Simulation,
    traffic: Rc<RefCell<Traffic>>,
    agents: Vec<Agent>,
}

fn main() {
    let argument = std::env::args().nth(1).and_then(|text| text.parse().ok());
    let hub_count: usize =
        argument.filter(|count| *count >= 2 * ORIGIN_COUNT).expect("HUB_COUNT is at least 10");
    let mut hubs: Vec<usize> = (0..hub_count).collect();
    hubs.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let (origins, failing_hubs) = (&hubs[..ORIGIN_COUNT], &hubs[ORIGIN_COUNT..][..hub_count / 10]);

    let mut experiment = Experiment::new(hub_count, origins);
    experiment.simulation.start_stopped_hosts();
    experiment.print_traffic("first start", SETTLING_TIME);
    experiment.agents =
        (0..ORIGIN_COUNT).map(|node| experiment.simulation.create_agent(node, "agent")).collect();
    experiment.print_traffic("2 idle minutes", IDLE_TIME);

    experiment.simulation.timing_mut().link_latency = LINK_LATENCY;
    for has_open_links in [false, true] {
        let links = if has_open_links { "busy" } else { "idle" };
        for fault in [None, Some(StopKind::Kill), Some(StopKind::PowerLoss)] {
            experiment.simulation.start_stopped_hosts();
            experiment.simulation.run_for(LINK_CLOSING_TIME);
            if has_open_links {
                experiment.open_links(origins);
            }
            if let Some(kind) = fault {
                for &hub in failing_hubs {
                    experiment.simulation.stop_host(Host::Hub(hub), kind);
                }
            }
            let live_hub_count = hub_count - fault.map_or(0, |_| failing_hubs.len());
            let fault = fault.map_or("all alive".to_owned(), |kind| format!("{kind:?} of a tenth"));
            experiment.print_rotations(&format!("{links}, {fault}"), live_hub_count);
        }
    }
}

impl Experiment {
    fn new(hub_count: usize, origins: &[usize]) -> Self {
        let options = Options { hub_count, node_hubs: origins.to_vec(), ..Options::default() };
        let mut simulation = Simulation::new(options);
        // The tree matters where few links are open.
        (0..hub_count).for_each(|hub| simulation.hub_config_mut(hub).warm_link_count = 0);
        let traffic = Rc::new(RefCell::new(Traffic::default()));
        let shared_traffic = traffic.clone();
        simulation.set_frame_filter(move |sender, receiver, frame| {
            if let (Host::Hub(sender), Host::Hub(receiver)) = (sender, receiver) {
                shared_traffic.borrow_mut().record_frame(sender, receiver, frame);
            }
            FrameAction::Deliver
        });
        Self { simulation, traffic, agents: Vec::new() }
    }

    /// Has each origin forward a query to every hub, as first contacts do.
    fn open_links(&mut self, origins: &[usize]) {
        let (simulation, agent) = (&mut self.simulation, self.agents[0].id);
        for (node, &origin) in origins.iter().enumerate() {
            for hub in 0..simulation.hub_count() {
                let (home, mode) = (simulation.hub_id(hub), QueryMode::Notice);
                let query = Query { tag: hub as u64, agent, home, known_tip: None, mode };
                simulation.inject_frame(
                    Host::Node(node),
                    Host::Hub(origin),
                    LookupFrame::Query(vec![query]),
                );
            }
        }
        simulation.run_for(SETTLING_TIME);
    }

    fn print_traffic(&mut self, label: &str, duration: Duration) {
        self.traffic.take();
        self.simulation.run_for(duration);
        let (traffic, hub_count) = (self.traffic.take(), self.simulation.hub_count());
        println!(
            "{label}: per hub {} dialed links, {} broadcast frames, {} bytes",
            traffic.hello_count / 2 / hub_count,
            traffic.frame_count / hub_count,
            traffic.byte_count / hub_count,
        );
    }

    /// Rotates each agent in turn, and times the first arrival at each other hub.
    fn print_rotations(&mut self, label: &str, live_hub_count: usize) {
        self.simulation.run_for(SETTLING_TIME);
        self.traffic.take();
        let (mut latencies, mut body_count, mut max_sent_count) = (Vec::new(), 0, 0);
        for agent in &self.agents {
            let started_at = self.simulation.now();
            self.simulation.submit_rotation(agent, RotateRequest::emergency(false));
            let earlier_count = latencies.len();
            while self.simulation.run_next_event(started_at + SETTLING_TIME) {
                let reached_count = earlier_count + self.traffic.borrow().reached_hubs.len();
                latencies.resize(reached_count, self.simulation.now().duration_since(started_at));
            }
            let mut traffic = self.traffic.borrow_mut();
            assert!(std::mem::take(&mut traffic.reached_hubs).len() >= live_hub_count - 1);
            for sent_count in std::mem::take(&mut traffic.body_counts).into_values() {
                body_count += sent_count;
                max_sent_count = sent_count.max(max_sent_count);
            }
        }
        latencies.sort();
        let (traffic, delivery_count) = (self.traffic.take(), latencies.len());
        println!(
            "{label}: p50 {:.0?}, p99 {:.0?}; per hub and rotation {:.2} bodies, {:.1} frames, {} bytes; \
             busiest sender {max_sent_count} bodies; {} new links",
            latencies[delivery_count / 2],
            latencies[delivery_count * 99 / 100],
            body_count as f64 / delivery_count as f64,
            traffic.frame_count as f64 / delivery_count as f64,
            traffic.byte_count / delivery_count,
            traffic.hello_count / 2,
        );
    }
}

impl Traffic {
    fn record_frame(&mut self, sender: usize, receiver: usize, frame: &Frame) {
        self.hello_count += usize::from(matches!(frame, Frame::Hello(_)));
        let Frame::Broadcast(frame) = frame else { return };
        self.frame_count += 1;
        self.byte_count += codec::compute_encoded_size(frame);
        let bulletins = match frame {
            BroadcastFrame::Publish(publications) => {
                publications.iter().map(|publication| &publication.bulletin).collect()
            }
            BroadcastFrame::Fetched { bulletins, .. } => bulletins.iter().collect(),
            _ => Vec::new(),
        };
        for bulletin in bulletins {
            if let Ok((_, BulletinContent::Rotations(events))) = bulletin.decode_content() {
                *self.body_counts.entry(sender).or_default() += events.len();
                self.reached_hubs.insert(receiver);
            }
        }
    }
}
