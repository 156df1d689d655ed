//! No restore of a node makes a handler run twice, or an outcome wrong.

use zoweave_client::types::{AgentState, MoveAgentsRequest, MoveRequest};
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::session_log::{LoggedClaim, LoggedDelivery};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::Verdict;
use zoweave_sim::{Backup, ConsumerMode, StopKind};

use super::*;

#[test]
fn claim_in_a_backup_is_not_offered_again() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let message = simulation.send_message(&alice, &bob, "once");
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(message);

    simulation.isolate_host(BOB_NODE);
    simulation.restore_host(BOB_NODE, &backup);
    simulation.run_for(SETTLE_TIME);
    simulation.heal_partitions();
    simulation.wait_for_state(&bob, AgentState::Attached);
    simulation.run_for(SETTLE_TIME);

    assert_eq!(simulation.history().count_handler_runs(message), 1);
    assert_eq!(list_dead_letters(&mut simulation, 1)[0].reason, FailureReason::OutcomeUnknown);
}

#[test]
fn fence_stops_a_resend_but_not_the_mail_that_queued_up() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let started = simulation.send_message(&alice, &bob, "started");
    simulation.run_for(SETTLE_TIME);
    simulation.restore_disk(BOB_NODE, &backup);
    simulation.restart_consumer(1);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);
    let queued = send_numbered(&mut simulation, &alice, &bob, 3);
    simulation.run_for(Duration::from_secs(20));

    simulation.start_host(BOB_NODE);
    let deadline = simulation.now() + 2 * SETTLE_TIME;
    assert_failed(&mut simulation, started, FailureReason::OutcomeUnknown, true);
    queued.into_iter().for_each(|message| simulation.assert_delivered(message));
    assert!(simulation.now() < deadline);
    assert_eq!(list_handled_payloads(&simulation, 1), ["started", "0", "1", "2"]);
}

#[test]
fn message_whose_receipt_is_in_transit_at_its_recipients_restore_is_delivered() {
    // After a rotation, the backup lacks the key that authenticates the deliveries.
    for rotation_count in [0, 2] {
        let (mut simulation, alice, bob) = start_pair();
        let backup = simulation.take_backup(BOB_NODE);
        for _ in 0..rotation_count {
            simulation.rotate_agent(&bob, Default::default());
        }
        hold_transfers(&mut simulation, ALICE_NODE);
        let messages = send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(SETTLE_TIME);

        simulation.restore_host(BOB_NODE, &backup);
        simulation.run_for(2 * SETTLE_TIME);
        simulation.clear_frame_filter();

        assert_delivered_in_order(&mut simulation, &messages, SETTLE_TIME);
    }
}

#[test]
fn primary_cannot_present_a_claim_as_a_delivery() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let message = simulation.send_message(&alice, &bob, "unacknowledged");
    simulation.run_for(SETTLE_TIME);
    let forgery_count = Rc::new(Cell::new(0));
    let count = forgery_count.clone();
    simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Session(SessionFrame::LoginReplies(replies)) = frame
            && let Verdict::ImportEntry(Some(entry)) = &mut replies[0].verdict
        {
            let copy_claim = |claim: &LoggedClaim| LoggedDelivery {
                expires_at: claim.expires_at,
                mac: claim.digest,
            };
            entry.deliveries = entry.claims.iter().map(copy_claim).collect();
            count.set(entry.deliveries.len());
        }
        FrameAction::Deliver
    });

    simulation.restore_disk(BOB_NODE, &backup);
    simulation.restart_consumer(1);
    simulation.start_host(BOB_NODE);

    assert_failed(&mut simulation, message, FailureReason::OutcomeUnknown, true);
    assert_eq!(forgery_count.get(), 1);
}

#[test]
fn mail_behind_a_silent_link_survives_the_recipients_restore() {
    for isolated_host in [BOB_NODE, BOB_HUB] {
        let (mut simulation, alice, bob) = start_pair();
        let backup = simulation.take_backup(BOB_NODE);
        let processed = simulation.send_message(&alice, &bob, "processed");
        simulation.assert_delivered(processed);
        simulation.isolate_host(isolated_host);
        let in_transit = simulation.send_message(&alice, &bob, "in transit");
        simulation.run_for(Duration::from_secs(2));
        let queued = send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(Duration::from_secs(30));

        simulation.restore_host(BOB_NODE, &backup);
        simulation.cut_links(Host::Hub(0), BOB_HUB);
        simulation.heal_partitions();

        simulation.assert_delivered(in_transit);
        queued.into_iter().for_each(|message| simulation.assert_delivered(message));
    }
}

#[test]
fn message_that_a_backup_holds_as_untransmitted_may_have_been_processed() {
    let (mut simulation, alice, bob) = start_pair();
    let ttl = Duration::from_secs(10);
    simulation.isolate_host(ALICE_NODE);
    let ttl_ms = Some(ttl.as_millis() as u64);
    let request = SendRequest { ttl_ms, ..SendRequest::new(bob.address, "processed") };
    let outcome = call_send(&mut simulation, &alice, request).unwrap();
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.heal_partitions();
    simulation.run_for(2 * ttl);
    assert_eq!(list_handled_payloads(&simulation, 1), ["processed"]);

    simulation.restore_host(ALICE_NODE, &backup);
    let expected = Failure { reason: FailureReason::Expired, may_have_been_processed: true };
    assert_eq!(get_message_info(&mut simulation, &alice, &outcome).outcome.failure, Some(expected));
}

#[test]
fn message_that_expires_before_the_recipients_verdict_may_have_been_processed() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_secs(10));
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    simulation.run_for(SETTLE_TIME);

    simulation.set_clock_offset(BOB_NODE, 20_000);
    simulation.restore_host(BOB_NODE, &backup);
    assert_failed(&mut simulation, message, FailureReason::Expired, true);
}

/// Delivers a message, restores `nodes` to before it, and returns the outcome of a retried send.
fn retry_after_restore(nodes: &[Host]) -> Option<Failure> {
    let (mut simulation, alice, bob) = start_pair();
    let backups: Vec<_> = nodes.iter().map(|node| simulation.take_backup(*node)).collect();
    let idempotency_key = Some("payment".into());
    let request = SendRequest { idempotency_key, ..SendRequest::new(bob.address.clone(), "once") };
    call_send(&mut simulation, &alice, request.clone()).unwrap();
    simulation.run_for(SETTLE_TIME);
    nodes.iter().zip(&backups).for_each(|(node, backup)| simulation.restore_host(*node, backup));
    simulation.run_for(Duration::from_secs(5));
    simulation.restart_host(ALICE_NODE, StopKind::Graceful);

    let outcome =
        call_send(&mut simulation, &alice, SendRequest { retry: true, ..request }).unwrap();
    simulation.run_for(SETTLE_TIME);
    assert_eq!(list_handled_payloads(&simulation, 1), ["once"]);
    let outcome = get_message_info(&mut simulation, &alice, &outcome).outcome;
    assert!(outcome.is_final());
    outcome.failure
}

#[test]
fn retry_after_the_senders_restore_is_processed_once() {
    assert_eq!(retry_after_restore(&[ALICE_NODE]), None);
}

#[test]
fn retry_after_both_restores_is_fenced() {
    let expected = Failure { reason: FailureReason::OutcomeUnknown, may_have_been_processed: true };
    assert_eq!(retry_after_restore(&[ALICE_NODE, BOB_NODE]), Some(expected));
}

#[test]
fn awaited_message_that_a_restore_erased_fails_as_sender_restored() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = simulation.send_message(&alice, &bob, "erased");
    simulation.run_for(SETTLE_TIME);
    simulation.restore_host(ALICE_NODE, &backup);
    assert_failed(&mut simulation, message, FailureReason::SenderRestored, true);
}

#[test]
fn every_message_is_delivered_after_any_process_loses_its_data() {
    let (mut simulation, alice, bob) = start_pair();
    for host in [ALICE_NODE, BOB_NODE, Host::Hub(0), BOB_HUB, ALICE_NODE] {
        simulation.restore_host(host, &Backup::default());
        simulation.run_for(Duration::from_secs(5));
        for message in send_numbered(&mut simulation, &alice, &bob, 10) {
            simulation.assert_delivered(message);
        }
    }
}

#[test]
fn power_loss_at_any_step_of_a_delivery_costs_only_time() {
    for (node, delay_ms) in [ALICE_NODE, BOB_NODE]
        .into_iter()
        .flat_map(|node| (0..20).map(move |step| (node, 2 * step)))
    {
        let options = Options { hub_count: 2, node_hubs: vec![0, 1], ..Options::default() };
        let (mut simulation, alice, bob) = start_pair_with(options);
        let messages = send_numbered(&mut simulation, &alice, &bob, 3);
        simulation.run_for(Duration::from_millis(delay_ms));
        simulation.restart_host(node, StopKind::PowerLoss);

        assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(10));
        assert_eq!(
            simulation.get_agent_info(&alice).fence + simulation.get_agent_info(&bob).fence,
            0
        );
    }
}

#[test]
fn node_that_lost_its_disk_does_not_let_a_consumer_forget_a_claim() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let message = simulation.send_message(&alice, &bob, "once");
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(BOB_NODE);
    simulation.isolate_host(BOB_NODE);
    simulation.restore_host(BOB_NODE, &Backup::default());
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME);

    simulation.restore_host(BOB_NODE, &backup);
    simulation.heal_partitions();

    simulation.assert_delivered(message);
}

/// Afterwards bob's node knows which messages it had claimed, but not their outcomes.
fn wipe_recipient_and_its_deliveries(simulation: &mut Simulation) {
    simulation.restart_host(BOB_HUB, StopKind::Graceful);
    simulation.restore_host(BOB_NODE, &Backup::default());
    simulation.run_for(Duration::from_secs(5));
}

#[test]
fn message_that_a_clone_of_its_sender_transmitted_is_fenced() {
    let (mut simulation, alice, bob) = start_with_isolated_sender();
    let message = simulation.send_message(&alice, &bob, "once");
    run_clone_of_sender(&mut simulation);
    wipe_recipient_and_its_deliveries(&mut simulation);

    simulation.heal_partitions();

    assert_failed(&mut simulation, message, FailureReason::OutcomeUnknown, true);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
}

#[test]
fn backup_that_released_a_claim_is_stale_once_an_earlier_backup_has_offered_it() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_path_blocked(BOB_NODE, BOB_HUB, true);
    let message = simulation.send_message(&alice, &bob, "once");
    simulation.run_for(SETTLE_TIME);
    let with_claim = simulation.take_backup(BOB_NODE);
    simulation.cut_links(BOB_NODE, BOB_HUB);
    simulation.run_for(SETTLE_TIME);
    let without_claim = simulation.take_backup(BOB_NODE);
    simulation.restore_host(BOB_NODE, &with_claim);
    simulation.heal_partitions();
    simulation.wait_until(|simulation| simulation.history().count_handler_runs(message) == 1);

    simulation.restore_host(BOB_NODE, &without_claim);
    simulation.restart_consumer(1);

    assert_failed(&mut simulation, message, FailureReason::OutcomeUnknown, true);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
}

#[test]
fn message_that_expires_in_conflict_may_have_been_processed() {
    let (mut simulation, alice, bob) = start_with_isolated_sender();
    let request = SendRequest { ttl_ms: Some(10_000), ..SendRequest::new(bob.address, "copied") };
    let message = simulation.send_request(&alice, MessageRequest::Send(request));
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(ALICE_NODE);
    let clone = simulation.clone_node(0, &backup, true);
    simulation.start_host(Host::Node(clone));
    simulation.rotate_agent(&alice.on_node(clone), Default::default());

    simulation.heal_partitions();

    assert_failed(&mut simulation, message, FailureReason::Expired, true);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
}

#[test]
fn senders_restart_loses_no_message_to_a_recipient_that_recovered_earlier() {
    let (mut simulation, alice, bob) = start_pair();
    raise_fence(&mut simulation, &alice, &bob);
    simulation.stop_host(Host::Hub(0), StopKind::Graceful);
    simulation.run_for(SETTLE_TIME);
    let message = simulation.send_message(&alice, &bob, "untransmitted");
    simulation.run_for(SETTLE_TIME);

    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    simulation.start_host(ALICE_NODE);
    simulation.start_host(Host::Hub(0));

    simulation.assert_delivered(message);
}

#[test]
fn task_request_that_a_clone_transmitted_may_have_been_processed() {
    let (mut simulation, alice, bob) = start_with_isolated_sender();
    let (_, message) = simulation.open_task(&alice, &bob, "copied");
    run_clone_of_sender(&mut simulation);

    simulation.heal_partitions();

    assert_failed(&mut simulation, message, FailureReason::Restored, true);
}

#[test]
fn message_that_a_clone_transmitted_before_the_senders_first_attach_is_fenced() {
    let (mut simulation, alice, bob) = start_with_isolated_sender();
    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    let message = simulation.send_message(&alice, &bob, "once");
    run_clone_of_sender(&mut simulation);
    wipe_recipient_and_its_deliveries(&mut simulation);

    simulation.heal_partitions();

    assert_failed(&mut simulation, message, FailureReason::OutcomeUnknown, true);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
}

#[test]
fn message_that_expires_at_a_partitioned_sender_may_have_been_processed() {
    for is_link_closed in [true, false] {
        let (mut simulation, alice, bob) = start_pair();
        simulation.isolate_host(ALICE_NODE);
        simulation.reset_links(Host::Hub(0), ALICE_NODE);
        if is_link_closed {
            simulation.reset_links(ALICE_NODE, Host::Hub(0));
        }
        let message = send_with_ttl(&mut simulation, &alice, &bob, Duration::from_secs(2));

        run_clone_of_sender(&mut simulation);

        assert_eq!(simulation.history().count_handler_runs(message), 1);
        assert_failed(&mut simulation, message, FailureReason::Expired, true);
    }
}

#[test]
fn task_request_that_fails_in_needs_secret_may_have_been_processed() {
    let (mut simulation, alice, bob) = start_with_isolated_sender();
    simulation.keyring(0).take_secrets();
    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    let (_, message) = simulation.open_task(&alice, &bob, "copied");
    run_clone_of_sender(&mut simulation);

    simulation.heal_partitions();

    assert_eq!(simulation.history().count_handler_runs(message), 1);
    assert_failed(&mut simulation, message, FailureReason::Restored, true);
}

/// The sender's node has lost its link to her hub unnoticed, and makes its lookups at another hub.
#[test]
fn message_that_a_delayed_lookup_answer_fails_may_have_been_processed() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.create_agent(alice.node, "stays-at-hub-0");
    let invitation = simulation.create_invitation(2).to_string();
    let request = MoveRequest { invitation, without_old_hub: false };
    let request = MoveAgentsRequest { agents: vec![alice.name.clone()], all: false, request };
    simulation.submit_command(alice.node, IdentityCommand::Move { request, wait: SETTLE_TIME });
    simulation.run_for(SETTLE_TIME);
    simulation.isolate_host(ALICE_NODE);
    simulation.reset_links(Host::Hub(2), ALICE_NODE);
    let message = simulation.send_message(&alice, &bob, "copied");
    run_clone_of_sender(&mut simulation);
    assert_eq!(simulation.history().count_handler_runs(message), 1);
    let retire = IdentityCommand::Retire { agents: vec![bob.name.clone()], wait: SETTLE_TIME };
    simulation.submit_command(bob.node, retire);
    simulation.run_for(SETTLE_TIME);

    simulation.heal_partitions();
    simulation.partition_hosts(&[ALICE_NODE], &[Host::Hub(2)]);
    simulation.run_for(SETTLE_TIME);
    simulation.heal_partitions();

    assert_failed(&mut simulation, message, FailureReason::Retired, true);
}

fn start_with_isolated_sender() -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_pair();
    simulation.isolate_host(ALICE_NODE);
    simulation.cut_links(ALICE_NODE, Host::Hub(0));
    simulation.run_for(SETTLE_TIME);
    (simulation, alice, bob)
}

fn run_clone_of_sender(simulation: &mut Simulation) {
    simulation.run_for(SETTLE_TIME);
    let backup = simulation.take_backup(ALICE_NODE);
    let clone = Host::Node(simulation.clone_node(0, &backup, false));
    simulation.start_host(clone);
    simulation.run_for(SETTLE_TIME);
    simulation.stop_host(clone, StopKind::Graceful);
}

#[test]
fn message_that_failed_is_not_processed_after_another_restore() {
    let (mut simulation, alice, bob) = start_pair();
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = simulation.send_message(&alice, &bob, "late");
    simulation.run_for(SETTLE_TIME);
    let without_claim = simulation.take_backup(BOB_NODE);
    simulation.filter_frames(FrameAction::Drop, |sender, _, _| sender == BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(SETTLE_TIME / 5);
    let with_unreported_claim = simulation.take_backup(BOB_NODE);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    simulation.restore_disk(BOB_NODE, &without_claim);
    simulation.run_for(SETTLE_TIME);
    simulation.clear_frame_filter();
    simulation.start_host(BOB_NODE);
    let reply = simulation.send_message(&bob, &alice, "makes both backups stale");
    simulation.assert_delivered(reply);
    simulation.run_for(SETTLE_TIME);
    simulation.restore_host(BOB_NODE, &with_unreported_claim);
    assert_failed(&mut simulation, message, FailureReason::OutcomeUnknown, true);

    simulation.restore_host(BOB_NODE, &without_claim);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.run_for(Duration::from_secs(10));

    assert_eq!(simulation.history().count_handler_runs(message), 0);
}
