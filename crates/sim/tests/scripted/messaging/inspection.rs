//! The sender's node says where a message waits, lists the pending ones, and cancels them.

use zoweave_client::types::{Hop, MessageState, StreamInfo, WaitCause};
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

fn send_text(
    simulation: &mut Simulation,
    sender: &Agent,
    recipient: &Agent,
    text: &str,
) -> Outcome {
    call_send(simulation, sender, SendRequest::new(recipient.address.clone(), text)).unwrap()
}

fn cancel_message(
    simulation: &mut Simulation,
    sender: &Agent,
    message: &Outcome,
) -> Option<Failure> {
    simulation.call_node::<Vec<Outcome>>(sender.node, OutboxCommand::Cancel(message.key()));
    simulation.run_for(SETTLE_TIME);
    get_message_info(simulation, sender, message).outcome.failure
}

#[test]
fn wait_names_the_hop_and_the_cause_within_seconds_of_a_change() {
    type Change = fn(&mut Simulation);
    let (mut simulation, alice, bob) = start_pair();
    simulation.prevent_failover();
    simulation.resolve_agent(alice.node, &bob);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    for host in [BOB_NODE, BOB_HUB, Host::Hub(0)] {
        simulation.stop_host(host, StopKind::Graceful);
    }
    let message = send_text(&mut simulation, &alice, &bob, "where");
    let bob_id = bob.id.to_string();
    let changes: [(Change, _, &str); 8] = [
        (|_| {}, WaitCause::SenderNotAttached, "hub0"),
        (
            |simulation| simulation.start_host(Host::Hub(0)),
            WaitCause::RecipientHubUnreachable,
            "hub1",
        ),
        (|simulation| simulation.start_host(BOB_HUB), WaitCause::RecipientAbsent, &bob_id),
        (|simulation| simulation.pause_host(BOB_HUB), WaitCause::RecipientHubSilent, "hub1"),
        (|simulation| simulation.resume_host(BOB_HUB), WaitCause::RecipientAbsent, &bob_id),
        (|simulation| simulation.start_host(BOB_NODE), WaitCause::Queued, &bob_id),
        (
            |simulation| simulation.set_consumer_mode(1, ConsumerMode::Hold),
            WaitCause::Claimed,
            &bob_id,
        ),
        (|simulation| simulation.pause_host(BOB_NODE), WaitCause::RecipientSilent, &bob_id),
    ];
    for (apply_change, expected_cause, expected_peer) in changes {
        apply_change(&mut simulation);
        let [_, wait] = [(); 2].map(|()| {
            simulation.run_for(Duration::from_secs(3));
            get_message_info(&mut simulation, &alice, &message).wait.unwrap()
        });
        assert_eq!((wait.cause, wait.peer.as_str()), (expected_cause, expected_peer));
    }
}

/// Delivers a message to an idle consumer's inbox, applies `fault`, and starts the consumer.
fn diagnose_queued_message(fault: impl FnOnce(&mut Simulation)) -> (WaitCause, String) {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = send_text(&mut simulation, &alice, &bob, "where");
    simulation.run_for(SETTLE_TIME);
    fault(&mut simulation);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let [_, wait] = [(); 2].map(|()| {
        simulation.run_for(Duration::from_secs(3));
        get_message_info(&mut simulation, &alice, &message).wait.unwrap()
    });
    (wait.cause, wait.peer)
}

#[test]
fn wait_names_the_hub_that_confirms_no_claim() {
    let wait = diagnose_queued_message(|simulation| {
        simulation.set_frame_filter(|_, receiver, frame| match frame {
            Frame::Session(SessionFrame::ConfirmVersions(_)) if receiver == BOB_NODE => {
                FrameAction::Drop
            }
            _ => FrameAction::Deliver,
        })
    });
    assert_eq!(wait, (WaitCause::ClaimUnconfirmed, "hub1".into()));
}

#[test]
fn wait_names_the_absent_hub_whose_notices_have_expired() {
    let waits = [0, 1].map(|hub| {
        diagnose_queued_message(|simulation| {
            simulation.stop_host(Host::Hub(hub), StopKind::PowerLoss);
            simulation.run_for(simulation.settings().notice_ttl + Duration::from_mins(1));
        })
    });
    assert_eq!(waits.clone().map(|(_, peer)| peer), ["hub0", "hub1"], "{waits:?}");
}

#[test]
fn each_claimed_message_of_a_stream_is_shown_as_claimed() {
    for claimed_count in 1..=5 {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        let messages = [(); 5].map(|()| send_text(&mut simulation, &alice, &bob, "text"));
        simulation.run_for(SETTLE_TIME);
        let consumer = &mut consumers::create_consumer("slow", claimed_count);
        assert_eq!(consumers::poll_inbox(&mut simulation, consumer).len(), claimed_count);
        simulation.run_for(Duration::from_secs(3));

        let causes = messages
            .map(|message| get_message_info(&mut simulation, &alice, &message).wait.unwrap().cause);

        let get_cause =
            |index| if index < claimed_count { WaitCause::Claimed } else { WaitCause::Queued };
        assert_eq!(causes, std::array::from_fn(get_cause));
    }
}

#[test]
fn streams_are_listed_oldest_first_and_messages_by_page() {
    let (mut simulation, alice, bob) = start_pair();
    let carol = simulation.create_agent(1, "carol");
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    for recipient in [&carol, &bob, &carol] {
        send_text(&mut simulation, &alice, recipient, "text");
        simulation.run_for(Duration::from_secs(10));
    }

    let streams: Page<StreamInfo> =
        simulation.call_node(0, OutboxCommand::ListStreams(ListQuery::default()));
    let summarize_stream = |stream: StreamInfo| {
        let MessageInfo { recipient, age_ms, wait, .. } = stream.oldest_message;
        (recipient, stream.message_count, age_ms.unwrap() / 1000, wait.unwrap().hop)
    };
    let expected = [(carol.id, 2, 30, Hop::RecipientHub), (bob.id, 1, 20, Hop::RecipientHub)];
    assert_eq!(Vec::from_iter(streams.items.into_iter().map(summarize_stream)), expected);
    let stored_at = simulation.get_hub_status(1).backlog.oldest_in_mailbox_stored_at.unwrap();
    assert!((29..=30).contains(&simulation.wall_time().duration_since(stored_at).as_secs()));

    let mut query = ListQuery { limit: 2, ..ListQuery::default() };
    for expected_count in [2, 1] {
        let page: Page<MessageInfo> =
            simulation.call_node(0, OutboxCommand::ListMessages(query.clone()));
        assert_eq!(page.items.len(), expected_count);
        query.after = page.next;
    }
}

#[test]
fn canceled_message_is_withdrawn_from_a_mailbox_or_an_inbox() {
    for is_recipient_absent in [true, false] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        if is_recipient_absent {
            simulation.stop_host(BOB_NODE, StopKind::Graceful);
        }
        let messages =
            ["0", "canceled", "1"].map(|text| send_text(&mut simulation, &alice, &bob, text));
        simulation.run_for(SETTLE_TIME);
        let expected = Failure { reason: FailureReason::Canceled, may_have_been_processed: true };
        assert_eq!(cancel_message(&mut simulation, &alice, &messages[1]), Some(expected));
        simulation.stop_host(ALICE_NODE, StopKind::Graceful);

        simulation.restart_host(BOB_NODE, StopKind::Graceful);
        simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
        simulation.run_for(SETTLE_TIME);
        assert_eq!(list_handled_payloads(&simulation, 1), ["0", "1"]);
    }
}

#[test]
fn canceled_message_that_never_left_is_unprocessed_and_a_delivered_one_stays_delivered() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == ALICE_NODE && matches!(frame, Frame::Lookup(_))
    });
    let [canceled, kept] =
        ["canceled", "kept"].map(|text| send_text(&mut simulation, &alice, &bob, text));
    let expected = Failure { reason: FailureReason::Canceled, may_have_been_processed: false };
    assert_eq!(cancel_message(&mut simulation, &alice, &canceled), Some(expected));

    simulation.clear_frame_filter();
    simulation.cut_links(ALICE_NODE, Host::Hub(0));
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(cancel_message(&mut simulation, &alice, &kept), None);
    assert_eq!(
        get_message_info(&mut simulation, &alice, &kept).outcome.state,
        MessageState::Delivered
    );
    assert_eq!(list_handled_payloads(&simulation, 1), ["kept"]);
}
