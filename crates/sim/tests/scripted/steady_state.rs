//! Under constant load among the same agents, no process's memory or store keeps growing.

use std::time::Duration;

use zoweave_protocol::Settings;
use zoweave_protocol::settings::SettingOverrides;
use zoweave_sim::{Host, Options, Simulation, StopKind};

const SEND_INTERVAL: Duration = Duration::from_secs(2);
/// Exceeds the longest retention, which is that of outcomes.
const WARM_UP_TIME: Duration = Duration::from_mins(12);

fn measure_store(simulation: &mut Simulation, host: Host) -> u64 {
    let backup = simulation.take_backup(host);
    backup.snapshot.rows().iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
}

/// Returns the bytes on the heap and in the store of each process after `duration`. The store's are the
/// most in the last minute, since a cosigner's notices come and go with each renewal.
fn measure_usage(duration: Duration) -> Vec<(Host, [u64; 2])> {
    // Each message then has a new notice.
    let ttl = Some(6 * SEND_INTERVAL);
    let overrides = SettingOverrides { notice_ttl: ttl, message_ttl: ttl, ..Default::default() };
    let settings = Settings::new(overrides).unwrap();
    let options = Options { hub_count: 2, node_hubs: vec![0, 1], settings, ..Options::default() };
    let mut simulation = Simulation::start(options);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let end_time = simulation.now() + duration;
    let mut peak_stored_bytes = vec![0; simulation.hosts().count()];
    while simulation.now() < end_time {
        let message = simulation.send_message(&alice, &bob, "hello");
        simulation.assert_delivered(message);
        simulation.run_for(SEND_INTERVAL);
        if simulation.now() + Duration::from_mins(1) > end_time {
            for (host, peak) in simulation.hosts().zip(&mut peak_stored_bytes) {
                *peak = measure_store(&mut simulation, host).max(*peak);
            }
        }
    }
    let hosts = simulation.hosts().zip(peak_stored_bytes);
    let measure_host = |(host, stored_bytes)| {
        let stop = allocation_counter::measure(|| simulation.stop_host(host, StopKind::PowerLoss));
        (host, [u64::try_from(-stop.bytes_current).unwrap(), stored_bytes])
    };
    hosts.map(measure_host).collect()
}

#[test]
fn memory_and_store_do_not_grow_after_the_warm_up() {
    let [early, late] = [WARM_UP_TIME, 2 * WARM_UP_TIME].map(measure_usage);
    for ((host, early), (_, late)) in early.into_iter().zip(late) {
        let has_grown = early.into_iter().zip(late).any(|(early, late)| late > early + early / 10);
        assert!(!has_grown, "{host:?}: early={early:?}, late={late:?}");
    }
}

#[test]
fn frequent_view_changes_do_not_keep_expired_claims() {
    let overrides =
        SettingOverrides { message_ttl: Some(Duration::from_mins(1)), ..Default::default() };
    let settings = Settings::new(overrides).unwrap();
    let options = Options { hub_count: 3, node_hubs: vec![0, 1], settings, ..Options::default() };
    let mut simulation = Simulation::start(options);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    // Each hub is away once in three minutes, so bob's log keeps moving.
    let [_, early, _, late] = [(); 4].map(|()| {
        for hub in (0..3).map(Host::Hub).cycle().take(WARM_UP_TIME.as_secs() as usize / 60) {
            simulation.stop_host(hub, StopKind::PowerLoss);
            let messages = [(); 20].map(|()| simulation.send_message(&alice, &bob, "hello"));
            messages.into_iter().for_each(|message| simulation.assert_delivered(message));
            simulation.start_host(hub);
            simulation.run_for(Duration::from_mins(1));
        }
        (0..3).map(|hub| measure_store(&mut simulation, Host::Hub(hub))).sum::<u64>()
    });
    assert!(late <= early + early / 10, "early={early}, late={late}");
}

#[test]
#[should_panic(expected = "bug 7.15: the store grows")]
fn store_of_a_node_does_not_grow_with_its_peers_rotations() {
    let mut simulation =
        Simulation::start(Options { hub_count: 2, node_hubs: vec![0, 1], ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let [_, early, _, late] = [1, 2, 3, 4].map(|month: i64| {
        for _ in 0..20 {
            simulation.rotate_agent(&alice, Default::default());
        }
        let message = simulation.send_message(&alice, &bob, "hello");
        simulation.assert_delivered(message);
        simulation
            .hosts()
            .for_each(|host| simulation.set_clock_offset(host, month * 30 * 86_400_000));
        simulation.run_for(WARM_UP_TIME);
        measure_store(&mut simulation, Host::Node(1))
    });
    assert!(late <= early + early / 10, "bug 7.15: the store grows from {early} to {late} bytes");
}
