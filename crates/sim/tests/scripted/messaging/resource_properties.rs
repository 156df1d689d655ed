//! The properties of disks and flow, with capacities, rates and payload sizes drawn from a seed.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_sim::{ConsumerMode, StopKind};

use super::flow_control::{CopyCounts, PATH};
use super::*;

/// Shares bob's hub, and so every link up to the last.
const STUCK_NODE: usize = 2;
const BURST_SIZE: usize = 200;
/// More than a step may write, so that a step which handles the whole backlog fails the test.
const MAX_BACKLOG_COUNT: usize = 6000;
/// A sender's deduplication records stay until they expire, and must fit in its share of the disk.
const DISK_BYTES_PER_RECORD: usize = 1024;
/// In two minutes. The slowest link carries over 100 of the largest messages in that time.
const MIN_DRAINED_COUNT: usize = 10;

struct Run {
    simulation: Simulation,
    rng: ChaCha8Rng,
    min_bytes_per_second: u64,
}

impl Run {
    fn start(seed: u64, simulation_seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut options = Options {
            seed: simulation_seed,
            hub_count: 2,
            node_hubs: vec![0, 1, 1],
            ..Options::default()
        };
        let latency = Duration::from_micros(1 << rng.random_range(7..=17));
        options.timing.link_latency = latency..=latency;
        let mut simulation = Simulation::new(options);
        for host in simulation.hosts() {
            simulation.disk_mut(host).use_real_store(seed, rng.random_range(2 << 20..12 << 20));
        }
        simulation.node_config_mut(STUCK_NODE).inbox_capacity = 1 << rng.random_range(0..14);
        let rates = PATH.map(|(sender, receiver)| {
            let bytes_per_second = 1 << rng.random_range(16..=24);
            simulation.set_bandwidth(sender, receiver, bytes_per_second);
            simulation.set_bandwidth(receiver, sender, bytes_per_second);
            bytes_per_second
        });
        simulation.start_stopped_hosts();
        Self { simulation, rng, min_bytes_per_second: rates.into_iter().min().unwrap() }
    }

    /// Allows twice the transmission time, with 1 KiB per message for its header and receipt.
    fn wait_for_transmission(&mut self, message_count: usize, payload_bytes: usize) {
        let byte_count = (message_count * (payload_bytes + 1024)) as u64;
        self.simulation
            .run_for(Duration::from_secs(5 + 2 * byte_count / self.min_bytes_per_second));
    }

    fn measure_delivery(
        &mut self,
        sender: &Agent,
        recipient: &Agent,
        lengths: &[usize],
    ) -> Duration {
        let (start, simulation) = (self.simulation.now(), &mut self.simulation);
        let messages = Vec::from_iter(
            lengths
                .iter()
                .map(|&length| simulation.send_message(sender, recipient, vec![0; length])),
        );
        messages.into_iter().for_each(|message| simulation.assert_delivered(message));
        simulation.now().duration_since(start)
    }

    /// Sends until backpressure, and returns how many messages were accepted.
    fn build_backlog(&mut self, sender: &Agent, recipient: &Agent, max_count: usize) -> usize {
        let payload_bytes = 1 << self.rng.random_range(0..=16);
        let request = SendRequest::new(recipient.address.clone(), vec![0; payload_bytes]);
        let mut backlog_count = 0;
        while backlog_count < max_count
            && let accepted_count @ 1.. =
                send_burst(&mut self.simulation, sender, &request, BURST_SIZE)
        {
            backlog_count += accepted_count;
            self.wait_for_transmission(accepted_count, payload_bytes);
        }
        backlog_count
    }

    fn count_drained_messages(&self) -> usize {
        self.simulation.history().list_handled_messages(STUCK_NODE).len()
    }
}

fn check_properties(seed: u64) {
    check_properties_with_timing(seed, seed);
}

/// `seed` selects the capacities, rates and sizes, and `simulation_seed` the timing and the keys.
fn check_properties_with_timing(seed: u64, simulation_seed: u64) {
    println!("seed {seed}, simulation_seed {simulation_seed}");
    let mut run = Run::start(seed, simulation_seed);
    let [alice, bob, flooder, stuck] =
        [(0, "alice"), (1, "bob"), (0, "flooder"), (STUCK_NODE, "stuck")]
            .map(|(node, name)| run.simulation.create_agent(node, name));
    let lengths = [(); 8].map(|()| 1 << run.rng.random_range(0..=14));
    run.measure_delivery(&alice, &bob, &[0]);
    let copies = CopyCounts::start(&mut run.simulation);
    let baseline_time = run.measure_delivery(&alice, &bob, &lengths);
    run.wait_for_transmission(lengths.len(), 0);
    assert_eq!(copies.count_duplicates(), 0, "a payload crossed a link twice without a fault");

    let disk_bytes = run.simulation.disk_mut(Host::Node(STUCK_NODE)).measure_available_bytes();
    let max_count = MAX_BACKLOG_COUNT.min(disk_bytes as usize / DISK_BYTES_PER_RECORD);
    match run.rng.random() {
        true => run.simulation.stop_host(Host::Node(STUCK_NODE), StopKind::Graceful),
        false => run.simulation.set_consumer_mode(STUCK_NODE, ConsumerMode::Idle),
    }
    let backlog_count = run.build_backlog(&flooder, &stuck, max_count);
    assert!(backlog_count > 0);
    let time = run.measure_delivery(&alice, &bob, &lengths);
    assert!(time < 2 * baseline_time, "a stuck stream raised {baseline_time:?} to {time:?}");

    run.simulation.start_stopped_hosts();
    run.simulation.set_consumer_mode(STUCK_NODE, ConsumerMode::Acknowledge);
    while let drained_count = run.count_drained_messages()
        && drained_count < backlog_count
    {
        run.simulation.run_for(Duration::from_mins(2));
        assert!(
            run.count_drained_messages() >= backlog_count.min(drained_count + MIN_DRAINED_COUNT),
            "seed {seed}: {drained_count} of {backlog_count} drained"
        );
    }
    run.measure_delivery(&flooder, &stuck, &lengths);
    for host in run.simulation.hosts() {
        assert_eq!(
            run.simulation.disk_mut(host).blocked_task_count(),
            0,
            "{host:?} ran out of space"
        );
        let write_count = run.simulation.take_max_step_write_count(host);
        assert!(
            write_count < MAX_BACKLOG_COUNT,
            "seed {seed}: a step of {host:?} wrote {write_count} rows"
        );
    }
}

#[test]
fn resource_properties_hold() {
    (0..4).for_each(check_properties);
}

#[test]
fn preallocation_of_the_redo_log_does_not_fill_a_small_disk() {
    check_properties(139);
}

#[test]
fn backlog_drains_into_a_small_inbox_over_a_slow_link() {
    check_properties(113);
}

#[test]
fn refused_stream_does_not_saturate_a_slow_link() {
    [36, 58, 121].into_iter().for_each(check_properties);
}

/// The delay depends on the size of the grant that is in transit, so one timing can pass by chance.
#[test]
fn stuck_stream_of_tiny_messages_delays_no_other() {
    (127..139).for_each(|simulation_seed| check_properties_with_timing(127, simulation_seed));
}

#[test]
#[ignore = "takes several minutes"]
fn resource_properties_hold_for_many_seeds() {
    let is_failing = |seed: &u64| std::panic::catch_unwind(|| check_properties(*seed)).is_err();
    let failing_seeds = zoweave_protocol::parallel::map(&Vec::from_iter(4..200), |seed| {
        is_failing(seed).then_some(*seed)
    });
    assert_eq!(Vec::from_iter(failing_seeds.into_iter().flatten()), [0_u64; 0]);
}
