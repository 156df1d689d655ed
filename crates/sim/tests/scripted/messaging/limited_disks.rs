//! A process whose own work fills its disk still drains it, and then returns to service.

use zoweave_client::types::Settlement;
use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox, settle_message};
use super::*;

const CAPACITY_BYTES: u64 = 2 << 20;

/// Sends bursts to three of bob's neighbors until `host` stores no more, while `stall` keeps the
/// messages there. After `resume` all of them must arrive, and the space must come back.
fn fill_and_drain(host: Host, stall: fn(&mut Simulation), resume: fn(&mut Simulation)) {
    for (seed, payload_bytes) in (0..24).zip([4_000, 60_000].into_iter().cycle()) {
        let options = Options { seed, hub_count: 2, node_hubs: vec![0, 1], ..Options::default() };
        let mut simulation = Simulation::new(options);
        simulation.disk_mut(host).use_real_store(seed, CAPACITY_BYTES);
        simulation.start_stopped_hosts();
        let pairs = ["first", "second", "third"]
            .map(|name| [0, 1].map(|node| simulation.create_agent(node, name)));
        let initial_bytes = simulation.disk_mut(host).measure_available_bytes();

        stall(&mut simulation);
        let (mut accepted_count, mut min_available_bytes) = (0, u64::MAX);
        for [sender, recipient] in pairs.iter().cycle().take(6) {
            let request = SendRequest::new(recipient.address.clone(), "x".repeat(payload_bytes));
            let burst_size = CAPACITY_BYTES as usize / 3 / payload_bytes;
            accepted_count += send_burst(&mut simulation, sender, &request, burst_size);
            for _ in 0..20 {
                simulation.run_for(Duration::from_secs(1));
                let available_bytes = simulation.disk_mut(host).measure_available_bytes();
                min_available_bytes = min_available_bytes.min(available_bytes);
            }
        }
        assert!(min_available_bytes < initial_bytes / 3, "{min_available_bytes} bytes were left");
        simulation.restart_host(host, StopKind::Kill);
        resume(&mut simulation);

        simulation.run_for(Duration::from_mins(3));
        assert_eq!(list_handled_payloads(&simulation, 1).len(), accepted_count);
        assert_eq!(simulation.disk_mut(host).blocked_task_count(), 0);
        let final_bytes = simulation.disk_mut(host).measure_available_bytes();
        assert!(
            final_bytes > initial_bytes / 2,
            "{final_bytes} of {initial_bytes} bytes came back"
        );
        let message =
            simulation.send_message(&pairs[0][0], &pairs[0][1], "x".repeat(payload_bytes));
        simulation.assert_delivered(message);
    }
}

#[test]
fn outbox_drains_after_an_outage_of_the_hub() {
    let stall =
        |simulation: &mut Simulation| simulation.stop_host(Host::Hub(0), StopKind::Graceful);
    fill_and_drain(ALICE_NODE, stall, Simulation::start_stopped_hosts);
}

#[test]
fn mailboxes_drain_after_an_outage_of_the_recipients() {
    let stall = |simulation: &mut Simulation| simulation.stop_host(BOB_NODE, StopKind::Graceful);
    fill_and_drain(BOB_HUB, stall, Simulation::start_stopped_hosts);
}

#[test]
fn inbox_drains_after_an_outage_of_the_consumer() {
    fill_and_drain(
        BOB_NODE,
        |simulation| simulation.set_consumer_mode(1, ConsumerMode::Idle),
        |simulation| simulation.set_consumer_mode(1, ConsumerMode::Acknowledge),
    );
}

fn start_pair_with_limited_inbox_disk() -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    simulation.disk_mut(BOB_NODE).use_real_store(0, CAPACITY_BYTES);
    simulation.start_host(BOB_NODE);
    (simulation, alice, bob)
}

#[test]
fn dead_letters_stop_their_sender_before_they_fill_the_disk() {
    const PAYLOAD_BYTES: usize = 8 << 10;
    let (mut simulation, alice, bob) = start_pair_with_limited_inbox_disk();
    let carol = simulation.create_agent(2, "carol");
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let initial_bytes = simulation.disk_mut(BOB_NODE).measure_available_bytes();
    let consumer = &mut create_consumer("rejecting", 1);
    consumer.wait_ms = 10_000;
    loop {
        simulation.send_message(&alice, &bob, vec![0; PAYLOAD_BYTES]);
        let Some(message) = poll_inbox(&mut simulation, consumer).pop() else { break };
        settle_message(&mut simulation, consumer, Settlement::Reject, &message);
    }
    let dead_letter_bytes =
        list_dead_letters(&mut simulation, 1).len() as u64 * PAYLOAD_BYTES as u64;
    assert!(
        (initial_bytes / 8..=initial_bytes / 2).contains(&dead_letter_bytes),
        "{dead_letter_bytes} of {initial_bytes} bytes"
    );

    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    let message = simulation.send_message(&carol, &bob, vec![0; PAYLOAD_BYTES]);
    simulation.assert_delivered(message);
}

#[test]
fn stream_resumes_after_the_expiry_of_a_message_that_never_fitted() {
    let (mut simulation, alice, bob) = start_pair_with_limited_inbox_disk();
    let oversized = SendRequest::new(bob.address.clone(), vec![0; CAPACITY_BYTES as usize]);
    call_send(&mut simulation, &alice, SendRequest { ttl_ms: Some(100_000), ..oversized }).unwrap();
    simulation.run_for(Duration::from_mins(4));
    let message = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_hours(1));
    simulation.run_for(Duration::from_mins(11));
    assert_eq!(list_handled_payloads(&simulation, 1), ["expiring"]);
    simulation.assert_delivered(message);
}
