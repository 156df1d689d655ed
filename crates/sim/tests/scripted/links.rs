//! How the simulated links behave when a hub fails.

use std::time::Duration;

use zoweave_protocol::{Frame, ProcessId};
use zoweave_runtime::LinkId;
use zoweave_sim::{FrameAction, Host, Options, Simulation, StopKind};

const HUB: Host = Host::Hub(0);

fn start_two_hubs() -> Simulation {
    Simulation::start(Options { hub_count: 2, node_hubs: Vec::new(), ..Options::default() })
}

fn wait_for_hello(simulation: &mut Simulation, link: LinkId) -> ProcessId {
    simulation.wait_for_frame(link, |frame| match frame {
        Frame::Hello(hello) => Some(hello.process_id),
        _ => None,
    })
}

fn measure_time_to_close(inject_fault: impl FnOnce(&mut Simulation)) -> Duration {
    let mut simulation = start_two_hubs();
    let link = simulation.connect(0, None);
    wait_for_hello(&mut simulation, link);
    let start = simulation.now();
    inject_fault(&mut simulation);
    simulation.wait_until(|simulation| simulation.get_link(link).is_closed);
    simulation.now().duration_since(start)
}

#[test]
fn kill_closes_links_at_once() {
    let elapsed = measure_time_to_close(|simulation| simulation.stop_host(HUB, StopKind::Kill));
    assert!(elapsed < Duration::from_millis(10));
}

#[test]
fn silent_peer_is_noticed_by_the_keepalive_timeout() {
    let faults: [fn(&mut Simulation); 3] = [
        |simulation| simulation.stop_host(HUB, StopKind::PowerLoss),
        |simulation| simulation.pause_host(HUB),
        |simulation| simulation.set_path_blocked(HUB, Host::Unauthenticated, true),
    ];
    for inject_fault in faults {
        let elapsed = measure_time_to_close(inject_fault);
        assert!((20..=25).contains(&elapsed.as_secs()), "{elapsed:?}");
    }
}

#[test]
fn held_frame_arrives_after_its_sender_has_restarted() {
    let mut simulation = start_two_hubs();
    simulation.set_frame_filter(|_, _, _| FrameAction::Hold);
    let old_link = simulation.connect(0, None);
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(simulation.take_frames(old_link), []);

    simulation.restart_host(HUB, StopKind::Kill);
    simulation.clear_frame_filter();
    let new_link = simulation.connect(0, None);
    assert_ne!(
        wait_for_hello(&mut simulation, old_link),
        wait_for_hello(&mut simulation, new_link)
    );
}

#[test]
fn bandwidth_limit_delays_a_large_message_but_not_a_small_one_of_another_sender() {
    const BYTES_PER_SECOND: usize = 1 << 20;
    let mut simulation = Simulation::start(Options::default());
    let [alice, carol] = ["alice", "carol"].map(|name| simulation.create_agent(0, name));
    let bob = simulation.create_agent(1, "bob");
    simulation.set_bandwidth(Host::Node(0), HUB, BYTES_PER_SECOND as u64);
    let start = simulation.now();
    let large = simulation.send_message(&alice, &bob, "x".repeat(BYTES_PER_SECOND / 2).as_str());
    simulation.run_for(Duration::from_millis(100));
    let small = simulation.send_message(&carol, &bob, "small");

    for (message, expected_ms) in [(small, 100..300), (large, 500..700)] {
        simulation.assert_delivered(message);
        let elapsed = simulation.now().duration_since(start);
        assert!(expected_ms.contains(&elapsed.as_millis()), "{elapsed:?}");
    }
}

#[test]
fn hubs_that_start_one_by_one_dial_only_a_few_others() {
    const HUB_COUNT: usize = 140;
    let options = Options { hub_count: HUB_COUNT, node_hubs: Vec::new(), ..Options::default() };
    let mut simulation = Simulation::new(options);
    simulation.timing_mut().sync_latency = Duration::from_millis(1)..=Duration::from_millis(50);
    for hub in 0..HUB_COUNT {
        simulation.start_host(Host::Hub(hub));
        simulation.run_for(Duration::from_millis(100));
    }
    simulation.run_for(Duration::from_secs(10));

    for hub in 0..HUB_COUNT {
        let status = simulation.get_hub_status(hub);
        assert!(status.broadcast.is_synchronized);
        assert!(status.peers.len() < 40, "hub {hub} has {} peers", status.peers.len());
    }
}
