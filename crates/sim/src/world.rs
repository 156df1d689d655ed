//! What all simulated processes share: the clock, the random numbers, the network and the history.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_protocol::{Frame, Instant, PublicKey, Timestamp};
use zoweave_runtime::machine::Transit;
use zoweave_runtime::machine::Workers;
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::store::Snapshot;
use zoweave_runtime::{LinkId, Store};

use crate::StopKind;
use crate::disk_monitor::DiskMonitor;
use crate::history::{History, Observation};
use crate::invariant_monitor::InvariantMonitor;
use crate::log_monitor::LogFact;
use crate::monitor::FrameMonitor;
use crate::network::Network;
use crate::replica_monitor::ReplicaMonitor;

/// The wall clock at the start of every simulation: 2030-01-01.
pub(crate) const START_TIME: Timestamp = Timestamp(1_893_456_000_000);

/// Longer trace lines are mostly signatures.
const MAX_TRACE_LINE_LENGTH: usize = 1200;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    Hub(usize),
    Node(usize),
    /// The test itself, on the links that it opens with `Simulation::connect`.
    Unauthenticated,
}

/// The ranges from which each delay is drawn. A test may change them at any time.
#[derive(Debug, Clone)]
pub struct Timing {
    /// One way.
    pub link_latency: RangeInclusive<Duration>,
    /// Added for frames on the bulk lane, which lets control frames overtake them.
    pub bulk_delay: RangeInclusive<Duration>,
    /// From an input to the step that handles it. Inputs that arrive meanwhile share the step.
    pub step_delay: RangeInclusive<Duration>,
    pub sync_latency: RangeInclusive<Duration>,
    /// From the start of a worker task to its completion.
    pub worker_delay: RangeInclusive<Duration>,
    /// A lower value sends small payloads through the workers too. It applies from the next start.
    pub max_inline_cost: Cost,
    /// From the start of an application's handler to its acknowledgement.
    pub handler_duration: RangeInclusive<Duration>,
}

impl Default for Timing {
    fn default() -> Self {
        let to_range = |low, high| Duration::from_micros(low)..=Duration::from_micros(high);
        Self {
            link_latency: to_range(500, 1500),
            bulk_delay: to_range(0, 500),
            step_delay: to_range(10, 100),
            sync_latency: to_range(500, 2000),
            worker_delay: to_range(100, 5000),
            max_inline_cost: Workers::MAX_INLINE_COST,
            handler_duration: to_range(0, 1000),
        }
    }
}

pub(crate) struct World {
    /// The time since the start of the simulation.
    pub now: Instant,
    pub rng: ChaCha8Rng,
    pub timing: Timing,
    pub network: Network,
    pub monitor: FrameMonitor,
    invariant_monitors: BTreeMap<usize, InvariantMonitor>,
    disk_monitors: BTreeMap<usize, DiskMonitor>,
    pub replicas: ReplicaMonitor,
    pub history: History,
    pub is_tracing: bool,
}

impl World {
    pub fn new(seed: u64, timing: Timing, hub_keys: Vec<PublicKey>) -> Self {
        Self {
            now: Instant(0),
            rng: ChaCha8Rng::seed_from_u64(seed),
            timing,
            network: Network::new(hub_keys),
            monitor: FrameMonitor::default(),
            invariant_monitors: BTreeMap::new(),
            disk_monitors: BTreeMap::new(),
            replicas: ReplicaMonitor::default(),
            history: History::default(),
            is_tracing: std::env::var_os("ZOWEAVE_SIM_TRACE").is_some(),
        }
    }

    /// The time on a wall clock without an offset.
    pub fn wall_time(&self) -> Timestamp {
        START_TIME + self.now.duration_since(Instant(0))
    }

    /// Returns the end of a delay that starts now and is drawn from the selected range.
    pub fn draw_deadline(&mut self, select: fn(&Timing) -> &RangeInclusive<Duration>) -> Instant {
        self.now + self.rng.random_range(select(&self.timing).clone())
    }

    pub fn draw_latency(&mut self) -> Duration {
        self.rng.random_range(self.timing.link_latency.clone())
    }

    pub fn dial_hub(
        &mut self,
        dialer: (Host, LinkId),
        hub: PublicKey,
        key: Option<PublicKey>,
        transit: Option<Box<Transit>>,
    ) {
        let timing = (self.now, self.draw_latency());
        match transit {
            Some(transit) => self.network.dial_tunnel(dialer, hub, key, *transit, timing),
            None => _ = self.network.dial_hub(dialer, hub, key, timing),
        }
    }

    pub fn send_frame(&mut self, host: Host, link: LinkId, frame: Frame) {
        let Some(path) = self.network.get_path(host, link) else { return };
        self.print_trace(format_args!("{host:?} -> {:?} link {link}: {frame:?}", path.receiver));
        self.replicas.inspect_frame(path, &frame);
        let mut observations = Vec::new();
        self.monitor
            .inspect_frame((self.now, path), &frame, |observation| observations.push(observation));
        if let Host::Hub(hub) = host {
            let facts =
                self.invariant_monitors.entry(hub).or_default().inspect_sent_frame(link, &frame);
            observations.extend(facts.into_iter().map(|fact| Observation::Hub { hub, fact }));
        }
        observations.into_iter().for_each(|observation| self.record_observation(observation));
        let latency = self.draw_latency() * (1 + u32::from(path.transit_hub.is_some()));
        let bulk_delay = self.rng.random_range(self.timing.bulk_delay.clone());
        self.network.send_frame(host, link, frame, self.now, latency, bulk_delay);
    }

    pub fn record_received_frame(&mut self, hub: usize, link: LinkId, frame: &Frame) {
        let find_sender = || Some(self.network.get_path(Host::Hub(hub), link)?.receiver);
        if let Some(fact) = self.monitor.log.inspect_received_frame(hub, frame, find_sender) {
            self.record_observation(Observation::Log { hub, fact });
        }
        if let Some(fact) =
            self.invariant_monitors.entry(hub).or_default().inspect_received_frame(link, frame)
        {
            self.record_observation(Observation::Hub { hub, fact });
        }
    }

    pub fn record_durable_logs(&mut self, host: Host, snapshot: &Snapshot, is_restored: bool) {
        let Host::Hub(hub) = host else { return };
        let monitor = self.disk_monitors.entry(hub).or_default();
        for change in monitor.inspect_store(&snapshot.open_store(), is_restored) {
            let fact = LogFact::LogStored { change, is_restored };
            self.record_observation(Observation::Log { hub, fact });
        }
    }

    pub fn record_received_copies(&mut self, node: usize, link: LinkId, frame: &Frame) {
        let Some(path) = self.network.get_path(Host::Node(node), link) else { return };
        for observation in self.monitor.mail.inspect_received_frame(node, path.connection, frame) {
            self.record_observation(observation);
        }
    }

    pub fn record_observation(&mut self, observation: Observation) {
        if let Observation::Started { host: Host::Hub(hub) } = observation {
            self.invariant_monitors.remove(&hub);
        }
        self.print_trace(format_args!("** {observation:?}"));
        if let Some(observation) = self.replicas.merge_replicas(observation) {
            self.history.append_record(self.now, observation);
        }
    }

    /// Records that `replica` has started its node's agents on `store`.
    pub fn record_activation(&mut self, replica: usize, store: &Store) {
        self.print_trace(format_args!("** replica {replica} is active"));
        let host = Host::Node(self.replicas.get_owner(replica));
        for observation in [
            Observation::Stopped { host, kind: StopKind::Kill },
            Observation::ClaimsLoaded { claims: zoweave_node::read_claims(store) },
            Observation::Started { host },
        ] {
            self.history.append_record(self.now, observation);
        }
    }

    pub fn print_trace(&self, message: fmt::Arguments<'_>) {
        if self.is_tracing {
            let seconds = self.now.duration_since(Instant(0)).as_secs_f64();
            println!("{seconds:12.6} {:.MAX_TRACE_LINE_LENGTH$}", message.to_string());
        }
    }
}
