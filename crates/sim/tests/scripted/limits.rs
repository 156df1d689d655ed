//! Limits from the users' side: a flood costs others no time, and blocks no emergency rotation.

use std::time::Duration;

use zoweave_client::types::RotateRequest;
use zoweave_sim::{Agent, Host, MessageIndex, Options, Simulation, StopKind};

const SECOND: Duration = Duration::from_secs(1);
const SENDER_QUOTA: u64 = 50;

/// Returns a flooder that is over its quota, its offline recipient on node 1, and its messages.
fn start_with_exhausted_quota() -> (Simulation, [Agent; 2], Vec<MessageIndex>) {
    let mut simulation = Simulation::new(Options::default());
    for hub in 0..simulation.hub_count() {
        simulation.hub_config_mut(hub).quotas.sender_messages = SENDER_QUOTA;
    }
    simulation.start_stopped_hosts();
    let (flooder, bob) = (simulation.create_agent(0, "flooder"), simulation.create_agent(1, "bob"));
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    let flood =
        (0..8 * SENDER_QUOTA).map(|_| simulation.send_message(&flooder, &bob, "flood")).collect();
    simulation.run_for(2 * SECOND);
    let status = simulation.get_hub_status(1);
    assert_eq!(status.backlog.total.envelope_count, SENDER_QUOTA);
    (simulation, [flooder, bob], flood)
}

#[test]
fn sender_over_its_quota_delays_no_neighbor_and_loses_no_message() {
    let (mut simulation, [_, bob], flood) = start_with_exhausted_quota();
    let neighbor = simulation.create_agent(0, "neighbor");
    let message = simulation.send_message(&neighbor, &bob, "not part of the flood");
    simulation.run_for(SECOND);

    simulation.start_host(Host::Node(1));
    simulation.run_for(SECOND / 2);

    assert!(simulation.get_result(message).is_some());
    flood.into_iter().chain([message]).for_each(|message| simulation.assert_delivered(message));
}

#[test]
fn emergency_rotation_passes_an_exhausted_quota_and_full_disks() {
    let (mut simulation, [flooder, _], _) = start_with_exhausted_quota();
    simulation.resolve_agent(2, &flooder);
    for host in (0..simulation.hub_count()).map(Host::Hub).chain([0, 2].map(Host::Node)) {
        simulation.set_disk_full(host, true);
    }

    let info = simulation.rotate_agent(&flooder, RotateRequest::emergency(true));

    assert!(info.witnessed);
    assert_eq!(simulation.resolve_agent(2, &flooder).key_state.unwrap().tip, info.tip);
}
