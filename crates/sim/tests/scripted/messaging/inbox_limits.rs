//! No sender or hub can make a node store so much that others are shut out.

use zoweave_client::types::{Access, AccessRule, Address};
use zoweave_node::command::ContactsCommand;

use zoweave_sim::{ConsumerMode, StopKind};

use super::consumers::{create_consumer, poll_inbox};
use super::*;

/// Sends `count` messages to a queue without a consumer. Returns how many the node then holds in all.
fn flood_inbox(
    simulation: &mut Simulation,
    sender: &Agent,
    recipient: &Agent,
    count: usize,
) -> u64 {
    let queue = Some("unused".parse().unwrap());
    let request = SendRequest { queue, ..SendRequest::new(recipient.address.clone(), "flood") };
    assert_eq!(send_burst(simulation, sender, &request, count), count);
    simulation.run_for(SETTLE_TIME);
    let queues = simulation.get_queue_sizes(recipient.node);
    queues.inbox_message_count
}

#[test]
fn one_sender_and_one_hub_get_only_their_shares_of_all_inboxes() {
    // An agent's limit is then 64 messages.
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(1);
    let other_recipient = simulation.create_agent(1, "dave");
    let (same_hub, other_hub) =
        (simulation.create_agent(0, "eve"), simulation.create_agent(2, "carol"));

    assert_eq!(flood_inbox(&mut simulation, &alice, &bob, 70), 32);
    assert_eq!(flood_inbox(&mut simulation, &alice, &other_recipient, 5), 32);
    assert_eq!(flood_inbox(&mut simulation, &same_hub, &bob, 70), 48);
    assert_eq!(flood_inbox(&mut simulation, &other_hub, &bob, 70), 64);

    // Even a sender at its limit reaches a waiting consumer.
    let messages = send_numbered(&mut simulation, &alice, &bob, 3);
    assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
}

#[test]
fn refused_stream_resumes_when_its_queue_gets_a_consumer() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(1);
    assert_eq!(flood_inbox(&mut simulation, &alice, &bob, 32), 32);
    let consumer = &mut create_consumer("late", 1);
    (consumer.queue, consumer.wait_ms) = (Some("late".parse().unwrap()), 3000);
    let request = SendRequest::new(bob.address.clone(), "refused");
    call_send(&mut simulation, &alice, SendRequest { queue: consumer.queue.clone(), ..request })
        .unwrap();
    simulation.run_for(Duration::from_secs(5));
    assert_eq!(simulation.get_queue_sizes(bob.node).inbox_message_count, 32);

    assert_eq!(poll_inbox(&mut simulation, consumer).len(), 1);
}

#[test]
fn grant_does_not_admit_the_transfers_behind_a_refused_one() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(1);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let request = SendRequest::new(bob.address.clone(), "x".repeat(2048));
    assert_eq!(send_burst(&mut simulation, &alice, &request, 150), 150);
    simulation.run_for(Duration::from_secs(1));
    simulation.set_bandwidth(BOB_HUB, BOB_NODE, 512 << 10);
    // A gap in the inbox would make the sender resend.
    let resent_count =
        intercept_transfers(&mut simulation, BOB_HUB, EnvelopeKind::Message, |_, _| {});

    simulation.start_host(BOB_NODE);
    simulation.run_for(Duration::from_secs(10));
    assert_eq!((resent_count.get(), list_handled_payloads(&simulation, 1).len()), (0, 150));
}

#[test]
fn blocked_sender_beyond_the_budget_is_not_pinned_and_learns_the_outcome_later() {
    let (mut simulation, alice, bob) = start_pair();
    let carol = simulation.create_agent(2, "carol");
    let rule = AccessRule { agent: None, sender: None, access: Some(Access::Block) };
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    let request = SendRequest { ttl_ms: Some(1000), ..SendRequest::new(bob.address.clone(), "") };
    for message_count in [4096, 100] {
        send_burst(&mut simulation, &alice, &request, message_count);
        simulation.run_for(Duration::from_millis(100));
    }

    let message = simulation.send_message(&carol, &bob, "blocked");
    simulation.run_for(Duration::from_millis(200));
    // Only a pinned agent can be addressed with a hub that does not exist.
    let is_pinned = [alice.id, carol.id].map(|id| {
        let request = SendRequest::new(Address::new(id, "former-hub"), "");
        call_send(&mut simulation, &bob, request).is_ok()
    });
    assert_eq!(is_pinned, [true, false]);

    // The receipts of a blocked recipient need no budget.
    let outgoing = simulation.send_message(&bob, &alice, "outgoing");
    simulation.run_for(Duration::from_millis(200));
    assert!(simulation.get_result(outgoing).is_some());
    assert_failed(&mut simulation, message, FailureReason::Blocked, false);
}

#[test]
fn block_fails_the_senders_queued_messages_with_or_without_a_consumer() {
    for mode in [ConsumerMode::Acknowledge, ConsumerMode::Idle] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.set_consumer_mode(1, ConsumerMode::Idle);
        let messages = send_numbered(&mut simulation, &alice, &bob, 1000);
        simulation.run_for(SETTLE_TIME);

        let rule =
            AccessRule { agent: None, sender: Some(alice.address), access: Some(Access::Block) };
        simulation.submit_command(1, ContactsCommand::SetAccessRule(rule));
        simulation.set_consumer_mode(1, mode);

        for message in messages {
            assert_failed(&mut simulation, message, FailureReason::Blocked, false);
        }
        assert!(list_handled_payloads(&simulation, 1).is_empty());
    }
}

#[test]
fn abandoned_backlog_takes_several_steps_and_stays_abandoned_across_a_crash() {
    const MESSAGE_COUNT: usize = 2000;
    let (mut simulation, alice, bob) = start_pair();
    flood_inbox(&mut simulation, &alice, &bob, MESSAGE_COUNT);
    let command = zoweave_node::command::IdentityCommand::Retire {
        agents: vec![bob.name],
        wait: Duration::ZERO,
    };
    simulation.submit_command(1, command);

    let has_deferred_job =
        |simulation: &Simulation| simulation.node_runner(1).unwrap().io().budget.has_deferred_job();
    simulation.wait_until(has_deferred_job);
    simulation.restart_host(BOB_NODE, StopKind::Kill);
    simulation.run_for(4 * SETTLE_TIME);

    let query = ListQuery { limit: 2 * MESSAGE_COUNT, ..ListQuery::default() };
    let page: Page<DeadLetter> = simulation.call_node(1, InboxCommand::ListDeadLetters(query));
    assert_eq!(page.items.len(), MESSAGE_COUNT);
}
