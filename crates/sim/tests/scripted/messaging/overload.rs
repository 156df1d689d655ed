//! The excess of an overload waits with its application, and other mail does not wait behind it.

use zoweave_client::types::AgentInfo;
use zoweave_node::command::IdentityCommand;
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

const BYTES_PER_SECOND: u64 = 3_000_000;
const BATCH_SIZE: usize = 500;

fn build_request(recipient: &Agent) -> SendRequest {
    SendRequest::new(recipient.address.clone(), "x".repeat(1024))
}

fn count_stored(simulation: &mut Simulation) -> u64 {
    [0, 1].map(|hub| simulation.get_hub_status(hub).relay.stored_count).iter().sum()
}

fn measure_delivery(simulation: &mut Simulation, sender: &Agent, recipient: &Agent) -> Duration {
    let start = simulation.now();
    let message = simulation.send_message(sender, recipient, "urgent");
    simulation.assert_delivered(message);
    simulation.now().duration_since(start)
}

#[test]
fn application_is_slowed_to_the_rate_of_each_bottleneck_and_hubs_do_not_store_the_excess() {
    for (sender, receiver) in flow_control::PATH {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_bandwidth(sender, receiver, BYTES_PER_SECOND);
        let recipients = Vec::from_iter(
            (0..10).map(|index| simulation.create_agent(bob.node, &format!("bob-{index}"))),
        );
        let start = simulation.now();
        let (mut accepted_count, mut recipients) = (0, recipients.iter().cycle());
        while accepted_count < 10_000 {
            let request = build_request(recipients.next().unwrap());
            accepted_count += send_burst(&mut simulation, &alice, &request, BATCH_SIZE);
            simulation.run_for(Duration::from_millis(10));
        }
        let pending_count = simulation.get_queue_sizes(alice.node).outbox_message_count;
        assert!(pending_count < 4000, "{sender:?}: {pending_count}");
        while simulation.get_queue_sizes(alice.node).outbox_message_count > 0 {
            simulation.run_for(Duration::from_millis(50));
        }

        // The initial windows can exceed what so slow a link carries before a hub's timeout.
        let stored_count = count_stored(&mut simulation);
        assert!(stored_count < 3000, "{sender:?}: {stored_count}");
        let byte_count = simulation.get_hub_status(1).relay.received_bytes;
        let rate = byte_count as f64 / simulation.now().duration_since(start).as_secs_f64();
        assert!(rate > 0.9 * BYTES_PER_SECOND as f64, "{sender:?}: {rate}");
    }
}

#[test]
fn calls_do_not_wait_for_a_hub_that_takes_nothing() {
    let (mut simulation, alice, bob) = start_pair();
    measure_delivery(&mut simulation, &alice, &bob);
    simulation.set_frame_filter(|_, _, frame| match frame {
        Frame::Relay(RelayFrame::Transfer(_)) => FrameAction::Hold,
        _ => FrameAction::Deliver,
    });
    let start = simulation.now();
    for _ in 0..12 {
        assert_eq!(
            send_burst(&mut simulation, &alice, &build_request(&bob), BATCH_SIZE),
            BATCH_SIZE
        );
    }
    assert!(simulation.now().duration_since(start) < Duration::from_millis(1500));
}

#[test]
fn node_stops_transmitting_to_all_hubs_while_its_own_answers_nothing() {
    const DELAY: Duration = Duration::from_secs(10);
    let (mut simulation, alice, bob) = start_pair();
    let carol = simulation.create_agent(alice.node, "carol");
    for recipient in [&bob, &carol] {
        measure_delivery(&mut simulation, &alice, recipient);
    }
    let usual_delay = std::mem::replace(&mut simulation.timing_mut().bulk_delay, DELAY..=DELAY);
    // These 800 messages fit in the initial windows of their paths.
    for recipient in [&bob, &carol].into_iter().cycle().take(80) {
        send_burst(&mut simulation, &alice, &build_request(recipient), 10);
        simulation.run_for(Duration::from_millis(100));
    }
    simulation.run_for(DELAY + Duration::from_secs(1));
    let received_count = simulation.get_hub_status(0).relay.received_count;
    assert!((100..200).contains(&received_count), "{received_count}");

    simulation.timing_mut().bulk_delay = usual_delay;
    simulation.run_for(3 * DELAY);
    assert_eq!(simulation.get_queue_sizes(alice.node).outbox_message_count, 0);
}

/// Returns the longest delivery within Alice's node, while it sends to Bob's hub over a slow link.
/// Before that, its own hub answers after `stall_duration`.
fn measure_delivery_beside_slow_link(stall_duration: Duration) -> Duration {
    let (mut simulation, alice, bob) = start_pair();
    let [carol, dave] = ["carol", "dave"].map(|name| simulation.create_agent(alice.node, name));
    measure_delivery(&mut simulation, &carol, &dave);
    measure_delivery(&mut simulation, &alice, &bob);
    let delay = stall_duration..=stall_duration;
    let usual_delay = std::mem::replace(&mut simulation.timing_mut().bulk_delay, delay);
    for _ in 0..19 {
        send_burst(&mut simulation, &alice, &build_request(&bob), 1);
        simulation.run_for(Duration::from_millis(100));
    }
    simulation.timing_mut().bulk_delay = usual_delay;
    simulation.run_for(Duration::from_millis(2500));

    simulation.set_bandwidth(Host::Hub(0), BOB_HUB, 100_000);
    let durations = (0..5).map(|_| {
        send_burst(&mut simulation, &alice, &build_request(&bob), 100);
        measure_delivery(&mut simulation, &carol, &dave)
    });
    durations.max().unwrap()
}

#[test]
fn slow_link_to_one_hub_delays_no_mail_to_another() {
    let duration = measure_delivery_beside_slow_link(Duration::ZERO);
    assert!(duration < SETTLE_TIME, "delivery took {duration:?}");
}

#[test]
#[should_panic(expected = "bug 94.1: delivery took")]
fn slow_link_to_one_hub_delays_no_mail_to_another_after_a_stall_of_the_first_hop() {
    let duration = measure_delivery_beside_slow_link(Duration::from_secs(2));
    assert!(duration < SETTLE_TIME, "bug 94.1: delivery took {duration:?}");
}

#[test]
fn backlog_of_a_restarted_or_rotated_sender_does_not_delay_other_mail() {
    for is_rotation in [false, true] {
        let (mut simulation, alice, bob) = start_pair();
        let (neighbor_node, other_node) = (simulation.add_node(0), simulation.add_node(1));
        simulation.start_stopped_hosts();
        let carol = simulation.create_agent(neighbor_node, "carol");
        let dave = simulation.create_agent(other_node, "dave");
        measure_delivery(&mut simulation, &carol, &dave);
        simulation.stop_host(BOB_NODE, StopKind::Graceful);
        for _ in 0..16 {
            send_burst(&mut simulation, &alice, &build_request(&bob), BATCH_SIZE);
        }
        simulation.run_for(Duration::from_secs(15));
        assert_eq!(simulation.get_hub_status(1).backlog.total.envelope_count, 8000);

        simulation.set_bandwidth(Host::Hub(0), BOB_HUB, BYTES_PER_SECOND);
        if is_rotation {
            simulation.submit_rotation(&alice, Default::default());
        } else {
            simulation.restart_host(ALICE_NODE, StopKind::Graceful);
        }
        simulation.run_for(Duration::from_secs(1));
        for _ in 0..5 {
            let latency = measure_delivery(&mut simulation, &carol, &dave);
            assert!(latency < Duration::from_millis(250), "is_rotation={is_rotation}: {latency:?}");
        }
        simulation.run_for(Duration::from_secs(6));
        assert_eq!(simulation.get_hub_status(0).relay.stored_count, 0);
        simulation.start_host(BOB_NODE);
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(list_handled_payloads(&simulation, bob.node).len(), 8000);
    }
}

#[test]
#[should_panic(expected = "bug 73.5: the message waits for another node")]
fn paused_node_with_many_recipients_does_not_delay_another_node_of_its_hub() {
    let (mut simulation, alice, bob) = start_pair();
    let other_node = simulation.add_node(1);
    simulation.start_stopped_hosts();
    let dave = simulation.create_agent(other_node, "dave");
    let names = (0..800).map(|index| format!("bob-{index}").parse().unwrap()).collect();
    let recipients: BatchResults<AgentInfo> =
        simulation.call_node(bob.node, IdentityCommand::Create { names, wait: 20 * SETTLE_TIME });
    let items = Vec::from_iter(recipients.into_iter().map(|info| {
        let request = SendRequest::new(info.unwrap().address, "x".repeat(1024));
        ForAgent { agent: alice.name.clone(), request }.into()
    }));
    simulation.submit_command(alice.node, OutboxCommand::Send(items.clone()));
    measure_delivery(&mut simulation, &alice, &dave);
    simulation.run_for(Duration::from_secs(15));

    simulation.pause_host(BOB_NODE);
    simulation.submit_command(alice.node, OutboxCommand::Send(items));
    simulation.run_for(Duration::from_millis(50));

    let latency = measure_delivery(&mut simulation, &alice, &dave);
    assert!(latency < SETTLE_TIME, "bug 73.5: the message waits for another node: {latency:?}");
}

#[test]
fn mail_for_a_full_inbox_reaches_a_distant_hub_before_its_sender_stops() {
    const MESSAGE_COUNT: u64 = 6000;
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(100);
    simulation.add_round_trip(Host::Hub(0), BOB_HUB, Duration::from_millis(150));
    measure_delivery(&mut simulation, &alice, &bob);
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    for _ in 0..MESSAGE_COUNT as usize / BATCH_SIZE {
        let accepted_count = send_burst(&mut simulation, &alice, &build_request(&bob), BATCH_SIZE);
        assert_eq!(accepted_count, BATCH_SIZE);
    }
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.run_for(Duration::from_secs(2));

    let count = simulation.get_hub_status(1).backlog.total.envelope_count
        + simulation.get_queue_sizes(bob.node).inbox_message_count;
    assert!(count >= MESSAGE_COUNT, "only {count} messages have left their sender");
}
