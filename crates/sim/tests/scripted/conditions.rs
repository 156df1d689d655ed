//! Slow links, long outages, silent peers, power failures and wrong clocks.

use std::time::Duration;

use zoweave_client::types::{
    ApiError, ErrorCode, EventData, FailureReason, RotateRequest, SendRequest,
};
use zoweave_node::Reply;
use zoweave_node::command::{IdentityCommand, PinsCommand};
use zoweave_protocol::Frame;
use zoweave_protocol::wire::group::GroupBody;
use zoweave_protocol::wire::{GroupFrame, Lane};
use zoweave_sim::{
    Agent, Backup, ConsumerMode, FrameAction, Host, MessageRequest, Observation, Options,
    Simulation, StopKind,
};

const SECOND: Duration = Duration::from_secs(1);

/// Returns a federation with `alice` on node 0 and hub 0, and `bob` on node 1 and hub 1.
fn start_pair() -> (Simulation, Agent, Agent) {
    let mut simulation = Simulation::start(Options { node_hubs: vec![0, 1], ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    measure_delivery(&mut simulation, &alice, &bob, 1);
    (simulation, alice, bob)
}

fn measure_delivery(
    simulation: &mut Simulation,
    sender: &Agent,
    recipient: &Agent,
    message_count: usize,
) -> Duration {
    let start = simulation.now();
    let messages: Vec<_> =
        (0..message_count).map(|_| simulation.send_message(sender, recipient, "payload")).collect();
    messages.into_iter().for_each(|message| simulation.assert_delivered(message));
    simulation.now().duration_since(start)
}

#[test]
fn burst_takes_as_many_round_trips_as_one_message() {
    let (mut simulation, alice, bob) = start_pair();
    let latency = Duration::from_millis(150);
    simulation.timing_mut().link_latency = latency..=latency;
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    for _ in 0..1000 {
        simulation.send_message(&alice, &bob, "x".repeat(1024));
    }

    // The transmissions' confirmation takes four hops.
    simulation.run_for(latency * 4);
    // Each of the three links has had time to carry one window.
    simulation.run_for(latency * 4);
    simulation.isolate_host(Host::Hub(0));
    simulation.set_frame_filter(|_, receiver, frame| {
        if receiver == Host::Node(1) && frame.lane() == Lane::Bulk {
            FrameAction::Hold
        } else {
            FrameAction::Deliver
        }
    });
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
    simulation.run_for(15 * SECOND);

    assert_eq!(simulation.history().list_handled_messages(bob.node).len(), 1001);
}

#[test]
fn queue_drains_at_once_when_its_hub_returns_after_a_long_outage() {
    let mut simulation =
        Simulation::start(Options { hub_count: 14, node_hubs: vec![0, 7], ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    measure_delivery(&mut simulation, &alice, &bob, 1);
    simulation.stop_host(Host::Hub(7), StopKind::Kill);
    let message = simulation.send_message(&alice, &bob, "queued");
    simulation.run_for(Duration::from_mins(10));

    simulation.start_host(Host::Hub(7));

    assert!(simulation.run_until(SECOND, |simulation| simulation.get_result(message).is_some()));
    simulation.assert_delivered(message);
}

#[test]
fn emergency_rotation_overtakes_envelopes_on_every_link() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.timing_mut().bulk_delay = 2 * SECOND..=2 * SECOND;
    for _ in 0..5 {
        for _ in 0..200 {
            simulation.send_message(&alice, &bob, "in transit");
        }
        simulation.run_for(SECOND);
    }

    simulation.submit_rotation(&alice, RotateRequest::emergency(false));
    simulation.run_for(SECOND / 20);

    let mut events = simulation.history().list_events(bob.node).into_iter();
    assert!(events.any(|event| matches!(event, EventData::PinAdvanced { emergency: true, .. })));
    assert_eq!(simulation.history().list_handled_messages(bob.node).len(), 1);
}

#[test]
fn cosigned_event_survives_a_power_loss_at_the_moment_of_its_notice() {
    let (mut simulation, alice, _) = start_pair();
    simulation.timing_mut().sync_latency = SECOND / 20..=SECOND / 10;
    simulation.submit_rotation(&alice, RotateRequest::default());
    simulation.wait_until(|simulation| {
        simulation.history().observations().any(|observation| {
            matches!(observation, Observation::Attached { sequence_number: 1, .. })
        })
    });

    simulation.hosts().for_each(|host| simulation.stop_host(host, StopKind::PowerLoss));
    simulation.restore_disk(Host::Hub(0), &Backup::default());

    let has_event = |cosigner: &usize| {
        simulation.isolate_host(Host::Hub(*cosigner));
        simulation.start_host(Host::Hub(*cosigner));
        simulation.query_log(*cosigner, 0, alice.id).events.len() == 2
    };
    assert!((1..6).filter(has_event).count() >= 3);
}

#[test]
fn clock_step_is_harmless_within_the_skew_limit_and_named_beyond_it() {
    let (mut simulation, alice, bob) = start_pair();
    let skew_ms = simulation.settings().max_clock_skew.as_millis() as i64;
    for host in [Host::Node(0), Host::Hub(0), Host::Hub(1), Host::Node(1)] {
        for offset_ms in [skew_ms - 1000, 1000 - skew_ms, 0] {
            simulation.set_clock_offset(host, offset_ms);
            assert!(simulation.rotate_agent(&alice, RotateRequest::default()).witnessed);
            assert!(measure_delivery(&mut simulation, &alice, &bob, 1) < SECOND);
        }
    }
    assert_eq!(simulation.history().list_alerts(), []);

    simulation.set_clock_offset(Host::Node(1), -2 * skew_ms - 30_000);
    let error: ApiError = simulation.call_node(1, PinsCommand::Resolve { address: alice.address });
    assert!(error.message.contains("issued_at is 10m 29s"), "{error}");
}

#[test]
fn every_call_ends_although_no_hub_replies() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_frame_filter(|_, receiver, frame| match (receiver, frame) {
        (_, Frame::Hello(_)) => FrameAction::Deliver,
        (Host::Node(0), _) => FrameAction::Drop,
        _ => FrameAction::Deliver,
    });
    simulation.restart_host(Host::Node(0), StopKind::Kill);

    let error: ApiError =
        simulation.call_node(0, PinsCommand::Resolve { address: bob.address.clone() });
    assert_eq!(error.code, ErrorCode::Timeout, "{error}");
    let names = vec!["carol".parse().unwrap()];
    let error: ApiError = simulation.call_node(0, IdentityCommand::Create { names, wait: SECOND });
    assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    let rotation = simulation.submit_rotation(&alice, RotateRequest::emergency(false));
    let Some(Reply::Agents(mut results)) = simulation.wait_for_reply(rotation) else {
        panic!("expected Reply::Agents")
    };
    assert_eq!(results.remove(0).unwrap_err().code, ErrorCode::Timeout);
    let request = SendRequest { ttl_ms: Some(5000), ..SendRequest::new(bob.address, "payload") };
    let message = simulation.send_request(&alice, MessageRequest::Send(request));
    assert_eq!(
        simulation.wait_for_outcome(message).failure.unwrap().reason,
        FailureReason::Expired
    );
}

#[test]
fn request_on_an_abandoned_link_does_not_stall_a_cold_start() {
    let mut simulation =
        Simulation::start(Options { hub_count: 2, node_hubs: vec![0], ..Options::default() });
    let home = simulation.hub_id(0);
    // The home hub cannot catch up, and the cosigner's first request arrives after its second.
    simulation.set_frame_filter(move |_, receiver, frame| match frame {
        Frame::Group(frame) if receiver == Host::Hub(0) && frame.home == home => FrameAction::Hold,
        _ => FrameAction::Deliver,
    });
    simulation.run_for(SECOND / 10);
    simulation.delay_frames(Host::Hub(1), Host::Hub(0), SECOND);
    simulation.reset_links(Host::Hub(1), Host::Hub(0));
    simulation.set_frame_filter(|_, receiver, frame| match frame {
        Frame::Group(GroupFrame { body: GroupBody::Reply(_), .. }) if receiver == Host::Hub(0) => {
            FrameAction::Hold
        }
        _ => FrameAction::Deliver,
    });
    simulation.run_for(2 * SECOND);

    simulation.clear_frame_filter();
    simulation.create_agent(0, "alice");

    assert!(simulation.now().duration_since(Default::default()) < 3 * SECOND);
}

#[test]
fn peer_brings_back_a_rotation_that_the_group_and_the_node_have_lost() {
    for is_peer_sender in [true, false] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.run_for(SECOND);
        let backup = simulation.take_backup(Host::Node(0));
        let keyring = std::sync::Arc::new(simulation.keyring(0).clone());
        simulation.rotate_agent(&alice, RotateRequest::emergency(false));
        simulation.run_for(SECOND);
        simulation.restore_disk(Host::Node(0), &backup);
        simulation.node_config_mut(0).keyring = keyring;
        (0..6).for_each(|hub| simulation.restore_disk(Host::Hub(hub), &Backup::default()));
        simulation.pause_host(Host::Node(bob.node));
        simulation.start_stopped_hosts();
        simulation.wait_for_state(&alice, zoweave_client::types::AgentState::Attached);
        simulation.run_for(SECOND);
        assert_eq!(simulation.get_agent_info(&alice).tip.sequence_number, 0);
        simulation.resume_host(Host::Node(bob.node));
        simulation.run_for(SECOND);

        let [sender, recipient] = if is_peer_sender { [&bob, &alice] } else { [&alice, &bob] };
        measure_delivery(&mut simulation, sender, recipient, 1);

        assert_eq!(simulation.get_agent_info(&alice).fence, 2);
    }
}
