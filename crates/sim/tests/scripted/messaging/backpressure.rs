//! A node that cannot take more leaves the work with its hub or its application.

use zoweave_client::types::{PollRequest, PollResponse};
use zoweave_protocol::wire::relay::{Credit, TransferAnswer};
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

#[test]
fn overloaded_recipient_causes_backpressure_only_for_itself_and_only_while_it_runs() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(2000);
    let carol = simulation.create_agent(1, "carol");
    // The consumer then handles about 1,500 messages a second.
    simulation.timing_mut().handler_duration =
        Duration::from_millis(30)..=Duration::from_millis(40);
    let [for_bob, for_carol] = [bob, carol].map(|agent| SendRequest::new(agent.address, "load"));
    let mut accepted_count = 0;
    for _ in 0..150 {
        accepted_count += send_burst(&mut simulation, &alice, &for_bob, 50);
        simulation.run_for(Duration::from_millis(10));
    }
    let handled_count = list_handled_payloads(&simulation, 1).len();
    assert!(
        handled_count > 2000 && accepted_count < handled_count + 1500,
        "{handled_count} of {accepted_count}"
    );

    assert!(send_burst(&mut simulation, &alice, &for_bob, 200) < 200);
    assert_eq!(send_burst(&mut simulation, &alice, &for_carol, 200), 200);
    simulation.stop_host(BOB_NODE, StopKind::Kill);
    simulation.run_for(Duration::from_millis(1100));
    assert_eq!(send_burst(&mut simulation, &alice, &for_bob, 200), 200);
}

#[test]
fn full_disk_refuses_sends_until_space_is_freed() {
    let (mut simulation, alice, bob) = start_pair();
    let request = SendRequest::new(bob.address, "payload");
    simulation.set_disk_full(ALICE_NODE, true);
    let error = call_send(&mut simulation, &alice, request.clone()).unwrap_err();
    assert_eq!(
        (error.code, error.message.as_str()),
        (ErrorCode::Backpressure, "the node's disk is full")
    );
    simulation.set_disk_full(ALICE_NODE, false);
    assert!(call_send(&mut simulation, &alice, request).is_ok());
}

#[test]
fn full_disk_leaves_messages_in_the_mailbox_until_space_is_freed() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_disk_full(BOB_NODE, true);
    let messages = send_numbered(&mut simulation, &alice, &bob, 5);
    simulation.run_for(Duration::from_secs(20));
    assert!(list_handled_payloads(&simulation, 1).is_empty());

    simulation.set_disk_full(BOB_NODE, false);
    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(2));
}

/// Returns a simulation in which bob's inbox has no credit for some of the numbered messages.
fn start_with_full_inbox() -> (Simulation, Agent, Agent, Vec<MessageIndex>) {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(8);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let is_exhausted = Rc::new(Cell::new(false));
    let filter_flag = is_exhausted.clone();
    simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Relay(RelayFrame::Acknowledge(answers)) = frame
            && answers.iter().any(|ack| ack.answer == TransferAnswer::Accepted(Credit::Exhausted))
        {
            filter_flag.set(true);
        }
        FrameAction::Deliver
    });
    let messages = (0..40).map(|number| {
        simulation.run_for(Duration::from_millis(20));
        simulation.send_message(&alice, &bob, number.to_string())
    });
    let messages = messages.collect();
    assert!(is_exhausted.get());
    (simulation, alice, bob, messages)
}

#[test]
fn full_inbox_resumes_in_order() {
    let (mut simulation, _, _, messages) = start_with_full_inbox();
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
}

#[test]
fn hub_transmits_nothing_to_a_full_inbox() {
    let (mut simulation, ..) = start_with_full_inbox();
    let transfer_count =
        intercept_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, |_, _| {});
    simulation.run_for(Duration::from_secs(21));
    assert_eq!(transfer_count.get(), 0);
}

#[test]
fn full_inbox_delays_neither_another_agent_nor_another_queue() {
    let (mut simulation, alice, bob, _) = start_with_full_inbox();
    let carol = simulation.create_agent(1, "carol");
    for (recipient, queue) in [(carol, None), (bob, Some("replies".parse().unwrap()))] {
        let request =
            SendRequest { queue: queue.clone(), ..SendRequest::new(recipient.address, "urgent") };
        call_send(&mut simulation, &alice, request).unwrap();
        let poll = PollRequest {
            agents: Some(vec![recipient.name.clone()]),
            queue,
            wait_ms: SETTLE_TIME.as_millis() as u64,
            ..PollRequest::new(recipient.name)
        };
        let response: PollResponse = simulation.call_node(1, InboxCommand::Poll(poll));
        assert_eq!(response.messages[0].payload.as_text(), Some("urgent"));
    }
}

#[test]
fn sender_that_fills_an_inbox_does_not_delay_another_sender() {
    let (mut simulation, _, bob, _) = start_with_full_inbox();
    let carol = simulation.create_agent(2, "carol");
    let message = simulation.send_message(&carol, &bob, "urgent");
    simulation.run_for(SETTLE_TIME);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(message);
    assert!(list_handled_payloads(&simulation, 1)[..3].contains(&"urgent"));
}

#[test]
fn overloaded_queue_causes_no_backpressure_for_another_queue() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(2000);
    simulation.timing_mut().handler_duration =
        Duration::from_millis(30)..=Duration::from_millis(40);
    let request = SendRequest::new(bob.address, "load");
    for _ in 0..150 {
        send_burst(&mut simulation, &alice, &request, 50);
        simulation.run_for(Duration::from_millis(10));
    }
    assert!(send_burst(&mut simulation, &alice, &request, 200) < 200);

    let request = SendRequest { queue: Some("urgent".parse().unwrap()), ..request };
    let accepted_count = send_burst(&mut simulation, &alice, &request, 200);
    assert_eq!(accepted_count, 200, "the idle queue is refused");
}
