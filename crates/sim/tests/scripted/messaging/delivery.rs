//! Outcomes, idempotency keys and expiry.

use zoweave_client::types::{Access, AccessRule, Address, ErrorCode, MessageState};
use zoweave_node::command::ContactsCommand;
use zoweave_protocol::limits::MAX_PAYLOAD_BYTES;
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

const TTL: Duration = Duration::from_secs(10);

#[test]
fn first_contact_needs_no_lookup_at_the_recipient() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_frame_filter(|sender, _, frame| {
        assert!(!(sender == BOB_NODE && matches!(frame, Frame::Lookup(_))), "{frame:?}");
        FrameAction::Deliver
    });

    let message = simulation.send_message(&alice, &bob, "hello");
    simulation.assert_delivered(message);

    let tip = simulation.get_agent_info(&alice).tip;
    let received = simulation.history().list_handled_messages(1)[0];
    assert_eq!((received.sender, received.sender_tip, received.notice.tip), (alice.id, tip, tip));
    assert_eq!(received.sender_address(), alice.address);
}

#[test]
fn agent_reaches_itself_and_an_agent_on_its_own_node() {
    let (mut simulation, alice, _) = start_pair();
    let carol = simulation.create_agent(0, "carol");
    for recipient in [&alice, &carol] {
        let message = simulation.send_message(&alice, recipient, "local");
        simulation.assert_delivered(message);
    }
}

#[test]
fn largest_payloads_pass_through_the_window() {
    let (mut simulation, alice, bob) = start_pair();
    let messages =
        [1, 2, 3].map(|byte| simulation.send_message(&alice, &bob, vec![byte; MAX_PAYLOAD_BYTES]));
    for (index, message) in messages.into_iter().enumerate() {
        simulation.assert_delivered(message);
        let payload = &simulation.history().list_handled_messages(1)[index].payload;
        assert!(payload.bytes == vec![index as u8 + 1; MAX_PAYLOAD_BYTES]);
    }
}

#[test]
fn idempotency_key_returns_the_first_outcome_and_refuses_another_payload_or_queue() {
    let (mut simulation, alice, bob) = start_pair();
    let build_request = |payload| SendRequest {
        idempotency_key: Some("order-7".into()),
        ..SendRequest::new(bob.address.clone(), payload)
    };
    let first = call_send(&mut simulation, &alice, build_request("a")).unwrap();
    assert_eq!(call_send(&mut simulation, &alice, build_request("a")).unwrap().id, first.id);
    simulation.run_for(SETTLE_TIME);

    let repeated = call_send(&mut simulation, &alice, build_request("a")).unwrap();
    assert_eq!((repeated.id, repeated.state), (first.id, MessageState::Delivered));
    let other_queue = SendRequest { queue: Some("other".parse().unwrap()), ..build_request("a") };
    for request in [build_request("b"), other_queue] {
        let conflict = call_send(&mut simulation, &alice, request).unwrap_err();
        assert_eq!(conflict.code, ErrorCode::IdempotencyConflict);
    }
    assert_eq!(list_handled_payloads(&simulation, 1), ["a"]);
}

#[test]
fn message_to_an_absent_recipient_fails_within_the_bound() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let sent_at = simulation.now();

    let message = send_with_ttl(&mut simulation, &alice, &bob, TTL);
    assert_failed(&mut simulation, message, FailureReason::Expired, true);
    let elapsed = simulation.now().duration_since(sent_at);
    assert!((TTL..TTL + Duration::from_secs(2)).contains(&elapsed), "{elapsed:?}");

    simulation.start_host(BOB_NODE);
    simulation.run_for(TTL);
    assert_eq!(simulation.history().count_handler_runs(message), 0);
}

#[test]
fn expired_message_was_not_processed_if_the_recipient_says_so() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = send_with_ttl(&mut simulation, &alice, &bob, TTL);
    assert_failed(&mut simulation, message, FailureReason::Expired, false);

    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);
    assert_eq!(simulation.history().count_handler_runs(message), 0);
}

#[test]
fn clock_step_does_not_reopen_a_pruned_message() {
    let (mut simulation, alice, bob) = start_pair();
    let mut first_envelope = None;
    intercept_transfers(
        &mut simulation,
        BOB_NODE,
        EnvelopeKind::Message,
        move |index, transfer| match index {
            0 => first_envelope = Some(transfer.envelope.clone()),
            1 => transfer.envelope = first_envelope.take().unwrap(),
            _ => {}
        },
    );
    let message = send_with_ttl(&mut simulation, &alice, &bob, TTL);
    simulation.assert_delivered(message);
    simulation.run_for(2 * TTL);

    simulation.set_clock_offset(BOB_NODE, -60_000);
    let replaced_by_replay = simulation.send_message(&alice, &bob, "later");
    simulation.assert_delivered(replaced_by_replay);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
}

#[test]
fn unknown_recipient_fails_without_a_transmission() {
    let (mut simulation, alice, _) = start_pair();
    let request = SendRequest::new(Address::new(AgentId([7; 32]), "hub1"), "anyone");
    let message = simulation.send_request(&alice, MessageRequest::Send(request));
    assert_failed(&mut simulation, message, FailureReason::UnknownRecipient, false);
}

#[test]
fn block_list_fails_a_message_on_arrival() {
    let (mut simulation, alice, bob) = start_pair();
    let carol = simulation.create_agent(2, "carol");
    let rule = AccessRule {
        agent: None,
        sender: Some(alice.address.clone()),
        access: Some(Access::Block),
    };
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));

    let blocked = simulation.send_message(&alice, &bob, "blocked");
    let allowed = simulation.send_message(&carol, &bob, "allowed");
    assert_failed(&mut simulation, blocked, FailureReason::Blocked, false);
    simulation.assert_delivered(allowed);
    assert_eq!(list_handled_payloads(&simulation, 1), ["allowed"]);
}

#[test]
fn rotation_replaces_the_process_keys_that_seal_envelopes() {
    let (mut simulation, alice, bob) = start_pair();
    let encapsulations = Rc::new(std::cell::RefCell::new(Vec::new()));
    let recorded = encapsulations.clone();
    intercept_transfers(&mut simulation, BOB_NODE, EnvelopeKind::Message, move |_, transfer| {
        recorded.borrow_mut().push(transfer.envelope.sealed.slice(..32));
    });
    for is_rotation_due in [false, false, true] {
        if is_rotation_due {
            simulation.rotate_agent(&alice, Default::default());
        }
        let message = simulation.send_message(&alice, &bob, "text");
        assert_eq!(simulation.wait_for_outcome(message).failure, None);
    }
    let [first, second, third] = <[_; 3]>::try_from(encapsulations.take()).unwrap();
    assert!(first == second && second != third);
}
