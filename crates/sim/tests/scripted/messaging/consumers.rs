//! Claims, leases and dead letters, with consumers that the tests drive call by call.

use zoweave_client::types::{
    DeliveryKey, PollRequest, PollResponse, QueueInfo, ReceivedMessage, SettleRequest,
    SettleStatus, Settlement,
};
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

pub(super) const LEASE: Duration = Duration::from_secs(5);

/// Returns a simulation in which `count` numbered messages wait in bob's inbox.
pub(super) fn start_with_backlog(count: usize) -> (Simulation, Vec<MessageIndex>) {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let messages = send_numbered(&mut simulation, &alice, &bob, count);
    simulation.run_for(SETTLE_TIME);
    (simulation, messages)
}

pub(super) fn create_consumer(name: &str, max_in_flight: usize) -> PollRequest {
    let lease_ms = LEASE.as_millis() as u64;
    PollRequest { max_in_flight, lease_ms, ..PollRequest::new(name.parse().unwrap()) }
}

pub(super) fn poll_inbox(
    simulation: &mut Simulation,
    consumer: &mut PollRequest,
) -> Vec<ReceivedMessage> {
    let response: PollResponse = simulation.call_node(1, InboxCommand::Poll(consumer.clone()));
    consumer.cursor = Some(response.cursor);
    response.messages
}

pub(super) fn poll_payloads(simulation: &mut Simulation, consumer: &mut PollRequest) -> String {
    let messages = poll_inbox(simulation, consumer);
    messages.iter().map(|message| message.payload.as_text().unwrap()).collect()
}

pub(super) fn settle_message(
    simulation: &mut Simulation,
    consumer: &PollRequest,
    settlement: Settlement,
    message: &ReceivedMessage,
) -> SettleStatus {
    let request =
        SettleRequest { consumer: consumer.consumer.clone(), messages: vec![message.key()] };
    simulation.call_node::<Vec<SettleStatus>>(1, InboxCommand::Settle { settlement, request })[0]
}

pub(super) fn hold_version_reports(simulation: &mut Simulation) {
    simulation.set_frame_filter(|sender, _, frame| match frame {
        Frame::Session(SessionFrame::Report { .. }) if sender == BOB_NODE => FrameAction::Hold,
        _ => FrameAction::Deliver,
    });
}

#[test]
fn claims_follow_the_consumers_demand() {
    let (mut simulation, _) = start_with_backlog(5);
    let mut first = create_consumer("first", 2);
    let mut second =
        PollRequest { max_in_flight_per_agent: Some(1), ..create_consumer("second", 9) };

    assert_eq!(poll_payloads(&mut simulation, &mut first), "01");
    assert_eq!(poll_payloads(&mut simulation, &mut first), "");
    let claimed = poll_inbox(&mut simulation, &mut second);
    assert_eq!(poll_payloads(&mut simulation, &mut second), "");
    settle_message(&mut simulation, &second, Settlement::Acknowledge, &claimed[0]);
    assert_eq!(poll_payloads(&mut simulation, &mut second), "3");
}

#[test]
fn claim_is_offered_again_only_to_its_consumer() {
    let (mut simulation, messages) = start_with_backlog(2);
    let (mut owner, mut other) = (create_consumer("owner", 2), create_consumer("other", 2));
    let lost_response = poll_inbox(&mut simulation, &mut owner.clone());
    assert_eq!(poll_payloads(&mut simulation, &mut owner), "01");

    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.run_for(2 * SETTLE_TIME);
    assert_eq!(poll_payloads(&mut simulation, &mut other), "");
    assert_eq!(poll_payloads(&mut simulation, &mut owner), "01");
    for (consumer, expected) in [
        (&other, SettleStatus::NotClaimed),
        (&owner, SettleStatus::Confirmed),
        (&owner, SettleStatus::Confirmed),
    ] {
        assert_eq!(
            settle_message(&mut simulation, consumer, Settlement::Acknowledge, &lost_response[0]),
            expected
        );
    }
    assert_eq!(simulation.wait_for_outcome(messages[0]).failure, None);
}

#[test]
fn poll_for_another_agent_does_not_reveal_the_consumers_claims() {
    let (mut simulation, _) = start_with_backlog(1);
    let carol = simulation.create_agent(1, "carol");
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("shared", 9)), "0");
    let mut narrowed =
        PollRequest { agents: Some(vec![carol.name]), ..create_consumer("shared", 9) };
    assert_eq!(poll_payloads(&mut simulation, &mut narrowed), "");
}

#[test]
fn claim_and_acknowledgement_wait_for_the_hubs_confirmation() {
    let (mut simulation, _) = start_with_backlog(1);
    let mut consumer = create_consumer("consumer", 1);
    hold_version_reports(&mut simulation);
    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "");
    simulation.clear_frame_filter();
    let message = poll_inbox(&mut simulation, &mut consumer).remove(0);

    hold_version_reports(&mut simulation);
    for _ in 0..2 {
        let status = settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &message);
        assert_eq!(status, SettleStatus::Unconfirmed);
    }
    simulation.clear_frame_filter();
    let status = settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &message);
    assert_eq!(status, SettleStatus::Confirmed);
}

#[test]
fn claim_that_its_consumer_never_saw_goes_to_the_next_consumer_first() {
    let (mut simulation, _) = start_with_backlog(2);
    hold_version_reports(&mut simulation);
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("gone", 1)), "");
    simulation.clear_frame_filter();
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("next", 2)), "01");
}

#[test]
fn released_messages_keep_their_positions() {
    let (mut simulation, _) = start_with_backlog(3);
    let mut consumer = create_consumer("first", 2);
    for message in poll_inbox(&mut simulation, &mut consumer).iter().rev() {
        settle_message(&mut simulation, &consumer, Settlement::Release, message);
    }
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("second", 3)), "012");
}

#[test]
fn dead_consumers_claim_becomes_a_dead_letter_that_can_be_retried() {
    let (mut simulation, messages) = start_with_backlog(2);
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("dead", 1)), "0");
    assert_failed(&mut simulation, messages[0], FailureReason::OutcomeUnknown, true);
    let mut consumer = create_consumer("next", 9);
    assert_eq!(poll_payloads(&mut simulation, &mut consumer), "1");

    let key = list_dead_letters(&mut simulation, 1)[0].message.key();
    let command = InboxCommand::RetryDeadLetters(vec![key.clone(), key.clone()]);
    let results: BatchResults<DeliveryKey> = simulation.call_node(1, command);
    assert_eq!((&results[0], results[1].is_err()), (&Ok(key.clone()), true));

    let retried = poll_inbox(&mut simulation, &mut consumer).remove(0);
    assert_eq!((retried.key(), retried.redelivered), (key, true));
    let status = settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &retried);
    assert_eq!((status, list_dead_letters(&mut simulation, 1)), (SettleStatus::Confirmed, vec![]));
}

#[test]
fn rejected_messages_are_listed_in_pages_and_can_be_deleted() {
    let (mut simulation, messages) = start_with_backlog(3);
    let mut consumer = create_consumer("consumer", 3);
    for message in poll_inbox(&mut simulation, &mut consumer) {
        settle_message(&mut simulation, &consumer, Settlement::Reject, &message);
    }
    assert_failed(&mut simulation, messages[2], FailureReason::Rejected, true);

    let mut read_page = |after| -> Page<DeadLetter> {
        simulation.call_node(
            1,
            InboxCommand::ListDeadLetters(ListQuery { after, limit: 2, ..ListQuery::default() }),
        )
    };
    let first_page = read_page(None);
    let last_page = read_page(first_page.next);
    assert_eq!((first_page.items.len(), last_page.items.len(), last_page.next), (2, 1, None));

    let keys = first_page.items.iter().map(|dead_letter| dead_letter.message.key()).collect();
    simulation.call_node::<BatchResults<DeliveryKey>>(1, InboxCommand::DeleteDeadLetters(keys));
    assert_eq!(list_dead_letters(&mut simulation, 1), last_page.items);
}

#[test]
fn dead_consumers_claim_is_redelivered_on_request() {
    let (mut simulation, _) = start_with_backlog(1);
    let mut dead = PollRequest { redeliver: true, ..create_consumer("dead", 1) };
    assert!(!poll_inbox(&mut simulation, &mut dead)[0].redelivered);
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.run_for(2 * LEASE);
    assert!(poll_inbox(&mut simulation, &mut create_consumer("next", 1))[0].redelivered);
}

#[test]
fn message_that_kills_each_consumer_ends_as_a_dead_letter_without_its_batch() {
    let (mut simulation, messages) = start_with_backlog(3);
    let mut offers = Vec::new();
    for number in 0..4 {
        let consumer = &mut PollRequest {
            redeliver: true,
            max_attempts: 3,
            redeliver_delay_ms: 20_000,
            wait_ms: 60_000,
            ..create_consumer(&format!("consumer-{number}"), 9)
        };
        let start = simulation.now();
        let batch = poll_inbox(&mut simulation, consumer);
        offers.push((
            simulation.now().duration_since(start).as_secs(),
            batch.len(),
            batch[0].attempt,
        ));
        if batch[0].payload.as_text() != Some("0") {
            settle_message(&mut simulation, consumer, Settlement::Acknowledge, &batch[0]);
            assert_eq!(poll_payloads(&mut simulation, consumer), "2");
        }
    }
    let lease = LEASE.as_secs();
    assert_eq!(offers, [(0, 3, 1), (lease, 3, 2), (lease + 20, 1, 3), (0, 1, 3)]);
    assert_failed(&mut simulation, messages[0], FailureReason::TooManyAttempts, true);
    assert_eq!(simulation.wait_for_outcome(messages[1]).failure, None);
    assert_eq!(list_dead_letters(&mut simulation, 1)[0].message.attempt, 3);
}

#[test]
fn empty_settlement_renews_the_lease() {
    let (mut simulation, _) = start_with_backlog(1);
    let consumer = &mut create_consumer("busy", 1);
    let message = poll_inbox(&mut simulation, consumer).remove(0);
    for _ in 0..6 {
        simulation.run_for(LEASE / 2);
        let request = SettleRequest { consumer: consumer.consumer.clone(), messages: Vec::new() };
        let command = InboxCommand::Settle { settlement: Settlement::Acknowledge, request };
        simulation.call_node::<Vec<SettleStatus>>(1, command);
    }
    let status = settle_message(&mut simulation, consumer, Settlement::Acknowledge, &message);
    assert_eq!(status, SettleStatus::Confirmed);
}

#[test]
fn queue_reports_its_backlog_age_and_consumers() {
    let (mut simulation, _) = start_with_backlog(5);
    simulation.run_for(Duration::from_secs(10));
    poll_inbox(&mut simulation, &mut create_consumer("consumer", 2));

    let page: Page<QueueInfo> =
        simulation.call_node(1, InboxCommand::ListQueues(ListQuery::default()));
    let [queue] = &page.items[..] else { panic!("unexpected queues {page:?}") };
    assert_eq!((queue.waiting_count, queue.claimed_count, queue.byte_count), (3, 2, 5));
    assert_eq!((queue.oldest_age_ms / 1000, queue.consumer_count), (10, 1));
}

#[test]
fn lease_does_not_run_while_the_node_is_paused() {
    let (mut simulation, messages) = start_with_backlog(1);
    let mut consumer = create_consumer("consumer", 1);
    let message = poll_inbox(&mut simulation, &mut consumer).remove(0);
    simulation.pause_host(BOB_NODE);
    simulation.run_for(2 * LEASE);
    simulation.resume_host(BOB_NODE);
    simulation.run_for(LEASE / 2);

    settle_message(&mut simulation, &consumer, Settlement::Acknowledge, &message);
    assert_eq!(simulation.wait_for_outcome(messages[0]).failure, None);
}

/// Claims up to the consumer's demand in a poll that ends before the hub confirms the claims.
fn claim_without_offer(simulation: &mut Simulation, consumer: &mut PollRequest) {
    // After 400 ms another hub would confirm them.
    consumer.wait_ms = 200;
    simulation.pause_host(BOB_HUB);
    assert_eq!(poll_payloads(simulation, consumer), "");
    simulation.resume_host(BOB_HUB);
}

#[test]
fn released_message_is_not_overtaken_by_an_unseen_claim() {
    let (mut simulation, _) = start_with_backlog(2);
    let consumer = &mut create_consumer("first", 1);
    let first = poll_inbox(&mut simulation, consumer).remove(0);
    consumer.max_in_flight = 2;
    claim_without_offer(&mut simulation, consumer);

    settle_message(&mut simulation, consumer, Settlement::Release, &first);

    consumer.max_in_flight = 1;
    assert_eq!(poll_payloads(&mut simulation, consumer), "0");
}

#[test]
fn released_message_is_not_overtaken_by_a_claim_from_before_a_restart() {
    let (mut simulation, _) = start_with_backlog(2);
    let consumer = &mut create_consumer("first", 1);
    let first = poll_inbox(&mut simulation, consumer).remove(0);
    consumer.max_in_flight = 2;
    claim_without_offer(&mut simulation, consumer);
    simulation.restart_host(BOB_NODE, StopKind::Kill);

    settle_message(&mut simulation, consumer, Settlement::Release, &first);

    consumer.max_in_flight = 1;
    assert_eq!(poll_payloads(&mut simulation, consumer), "0");
    settle_message(&mut simulation, consumer, Settlement::Acknowledge, &first);
    assert_eq!(poll_payloads(&mut simulation, consumer), "1");
}

#[test]
fn unseen_claim_is_not_offered_under_a_key_that_was_revoked_since() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.send_message(&alice, &bob, "text");
    simulation.run_for(SETTLE_TIME);
    let consumer = &mut create_consumer("first", 1);
    claim_without_offer(&mut simulation, consumer);

    hold_transfers(&mut simulation, BOB_NODE);
    simulation.rotate_agent(&alice, zoweave_client::types::RotateRequest::emergency(false));
    simulation.run_for(Duration::from_millis(100));

    assert_eq!(poll_payloads(&mut simulation, consumer), "");
    simulation.clear_frame_filter();
    assert_eq!(poll_inbox(&mut simulation, consumer)[0].sender_tip.sequence_number, 1);
}

/// Handles `count` messages one at a time, without waiting for the answers to its settlements.
fn handle_one_at_a_time(simulation: &mut Simulation, consumer: &mut PollRequest, count: usize) {
    for number in 0..count {
        let [message] = &poll_inbox(simulation, consumer)[..] else { panic!("max_in_flight is 1") };
        assert_eq!(message.payload, number.to_string().into());
        simulation.run_for(Duration::from_millis(1));
        let request =
            SettleRequest { consumer: consumer.consumer.clone(), messages: vec![message.key()] };
        simulation.submit_command(
            1,
            InboxCommand::Settle { settlement: Settlement::Acknowledge, request },
        );
    }
}

#[test]
fn claims_ahead_hide_the_confirmation_and_return_when_a_handler_stalls() {
    let (mut simulation, _) = start_with_backlog(600);
    simulation.timing_mut().link_latency = Duration::from_millis(20)..=Duration::from_millis(20);
    let consumer = &mut PollRequest { wait_ms: 10_000, ..create_consumer("serial", 1) };
    let start = simulation.now();
    handle_one_at_a_time(&mut simulation, consumer, 500);
    // Each confirmation takes 80 ms.
    let elapsed = simulation.now().duration_since(start);
    assert!(elapsed < Duration::from_secs(2), "500 messages took {elapsed:?}");

    assert_eq!(poll_payloads(&mut simulation, consumer), "500");
    assert_eq!(poll_payloads(&mut simulation, consumer), "");
    simulation.submit_command(1, InboxCommand::Poll(consumer.clone()));
    assert_eq!(poll_payloads(&mut simulation, &mut create_consumer("other", 1)), "501");
}

#[test]
fn task_request_does_not_overtake_a_claim_that_waits_for_a_slot() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    send_numbered(&mut simulation, &alice, &bob, 2);
    simulation.open_task(&alice, &bob, "2");
    simulation.run_for(SETTLE_TIME);
    let consumer = &mut create_consumer("serial", 3);
    assert_eq!(poll_payloads(&mut simulation, consumer), "012");

    (consumer.cursor, consumer.max_in_flight) = (None, 1);
    assert_eq!(poll_payloads(&mut simulation, consumer), "0");
}

#[test]
fn settlement_waits_for_a_later_batch_only_if_its_consumer_polls_meanwhile() {
    let (mut simulation, messages) = start_with_backlog(2);
    let mut consumer = PollRequest { wait_ms: 1000, ..create_consumer("worker", 3) };
    let received = poll_inbox(&mut simulation, &mut consumer);
    for (index, is_polling) in [false, true].into_iter().enumerate() {
        if is_polling {
            simulation.submit_command(1, InboxCommand::Poll(consumer.clone()));
        }
        let request = SettleRequest {
            consumer: consumer.consumer.clone(),
            messages: vec![received[index].key()],
        };
        let settlement = Settlement::Acknowledge;
        let call = simulation.submit_command(1, InboxCommand::Settle { settlement, request });

        simulation.run_for(Duration::from_millis(100));

        assert!(simulation.get_result(messages[index]).is_some());
        assert_eq!(simulation.is_request_finished(call), !is_polling);
        simulation.run_for(SETTLE_TIME);
        assert!(simulation.is_request_finished(call));
    }
}

#[test]
fn pool_gets_a_stream_in_order_although_a_member_with_claims_ahead_stalls() {
    let (mut simulation, _) = start_with_backlog(600);
    simulation.timing_mut().link_latency = Duration::from_millis(20)..=Duration::from_millis(20);
    let [stalled, other] = &mut ["stalled", "other"]
        .map(|name| PollRequest { wait_ms: 10_000, ..create_consumer(name, 1) });
    handle_one_at_a_time(&mut simulation, stalled, 100);
    assert_eq!(poll_payloads(&mut simulation, stalled), "100");
    simulation.submit_command(1, InboxCommand::Poll(stalled.clone()));
    let start = simulation.now();

    assert_eq!(poll_payloads(&mut simulation, other), "101");

    // Each confirmation takes 80 ms.
    let elapsed = simulation.now().duration_since(start);
    assert!(elapsed < Duration::from_millis(400), "the reassignment took {elapsed:?}");
}

#[test]
fn small_message_passes_another_senders_large_one_in_a_response_of_its_own() {
    use zoweave_client::types::limits::TARGET_RESPONSE_BYTES;
    let (mut simulation, alice, bob) = start_pair();
    let carol = simulation.create_agent(2, "carol");
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    for (sender, size_bytes) in [(&alice, TARGET_RESPONSE_BYTES), (&alice, 1), (&carol, 2)] {
        simulation.send_message(sender, &bob, vec![0; size_bytes]);
        simulation.run_for(SETTLE_TIME);
    }
    let consumer = &mut create_consumer("reader", 10);
    for expected_bytes in [2, TARGET_RESPONSE_BYTES, 1] {
        let messages = poll_inbox(&mut simulation, consumer);
        assert_eq!(
            Vec::from_iter(messages.iter().map(|message| message.payload.bytes.len())),
            [expected_bytes]
        );
    }
}
