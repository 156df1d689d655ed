//! A rotation of an agent whose messages wait in an offline recipient's mailbox.

use zoweave_sim::{LogFact, Observation};

use super::*;

const MESSAGE_COUNT: usize = 100;

#[test]
fn mail_at_the_hub_survives_a_stop_after_the_reply_to_a_rotation() {
    for (request, stop_kind) in [
        (RotateRequest::default(), StopKind::PowerLoss),
        (RotateRequest::emergency(false), StopKind::Graceful),
    ] {
        let (mut simulation, alice, bob) = start_with_agents();
        simulation.stop_host(Host::Node(1), StopKind::Graceful);
        let send = |index| {
            simulation.send_message(
                &alice,
                &bob,
                format!("{index}{}", "x".repeat(200_000)).as_str(),
            )
        };
        let messages = Vec::from_iter((0..MESSAGE_COUNT).map(send));
        simulation.run_for(5 * SECOND);
        simulation.set_bandwidth(NODE, HUB, 5_000_000);

        simulation.rotate_agent(&alice, request);
        simulation.stop_host(NODE, stop_kind);
        simulation.start_host(Host::Node(1));
        simulation.run_for(WAIT);

        let run_counts =
            messages.into_iter().map(|message| simulation.history().count_handler_runs(message));
        assert_eq!(run_counts.sum::<usize>(), MESSAGE_COUNT, "{stop_kind:?}");
    }
}

#[test]
fn rotation_reports_messages_that_it_cannot_resend() {
    let (mut simulation, alice, bob) = start_with_agents();
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    simulation.send_message(&alice, &bob, "waits");
    simulation.run_for(SECOND);
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| matches!(frame, Frame::Relay(_)));
    let start = simulation.now();

    let info = simulation.rotate_agent(&alice, RotateRequest::default());

    assert!(simulation.now() < start + WAIT);
    assert!(info.witnessed && info.wait_reason.unwrap().contains("new key"));
}

/// Returns how many of `message_count` acknowledged messages their offline sender learns of, after
/// their recipient has rotated and stopped.
fn count_receipts_after_rotation(
    (mut simulation, alice, bob): (Simulation, Agent, Agent),
    message_count: usize,
    request: RotateRequest,
) -> usize {
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    let messages =
        Vec::from_iter((0..message_count).map(|_| simulation.send_message(&alice, &bob, "")));
    simulation.run_for(5 * SECOND);
    simulation.stop_host(NODE, StopKind::Graceful);
    simulation.start_host(Host::Node(1));
    simulation.wait_until(|simulation| {
        simulation.history().count_handler_runs(messages[message_count - 1]) == 1
    });
    simulation.run_for(5 * SECOND);

    simulation.rotate_agent(&bob, request);
    simulation.stop_host(Host::Node(1), StopKind::Graceful);
    simulation.start_host(NODE);
    simulation.run_for(WAIT);

    let results = messages.into_iter().filter_map(|message| simulation.get_result(message));
    results.flatten().filter(|outcome| outcome.failure.is_none()).count()
}

#[test]
fn receipts_at_the_hub_survive_a_rotation_and_a_stop() {
    for request in [RotateRequest::default(), RotateRequest::emergency(false)] {
        assert_eq!(count_receipts_after_rotation(start_with_agents(), 500, request), 500);
    }
}

#[test]
#[should_panic(expected = "bug 13.9: a rotation discards receipts")]
fn receipts_beyond_the_resealing_limit_survive_a_rotation_and_a_stop() {
    let receipt_count =
        count_receipts_after_rotation(start_with_agents(), 4100, RotateRequest::default());
    assert!(receipt_count >= 4096, "only {receipt_count} receipts were sealed again");
    assert_eq!(receipt_count, 4100, "bug 13.9: a rotation discards receipts");
}

#[test]
fn records_of_other_senders_displace_no_receipt_of_an_offline_sender() {
    let (mut simulation, alice, bob) = start_with_agents();
    // Its records precede alice's in bob's inbox.
    let busy_sender = (0..)
        .map(|index| simulation.create_agent(1, &format!("sender{index}")))
        .find(|sender| sender.id < alice.id)
        .unwrap();
    let messages = [(); 4200].map(|()| simulation.send_message(&busy_sender, &bob, ""));
    simulation.assert_delivered(messages[messages.len() - 1]);

    let setup = (simulation, alice, bob);
    assert_eq!(count_receipts_after_rotation(setup, 200, RotateRequest::default()), 200);
}

#[test]
fn resealed_receipts_advance_no_state_version() {
    let (mut simulation, alice, bob) = start_with_agents();
    let message = simulation.send_message(&alice, &bob, "");
    simulation.assert_delivered(message);
    simulation.run_for(5 * SECOND);
    let start_index = simulation.history().records().len();

    simulation.rotate_agent(&bob, RotateRequest::default());
    simulation.run_for(5 * SECOND);

    assert!(!simulation.history().observations().skip(start_index).any(|observation| {
        matches!(observation, Observation::Log { fact: LogFact::ReportsReceived(_), .. })
    }));
}

#[test]
fn rotation_waits_for_receipts_over_a_slow_link() {
    check_wait_for_receipts(300_000);
}

#[test]
#[should_panic(expected = "bug 13.9: the wait ended")]
fn rotation_waits_for_receipts_over_a_very_slow_link() {
    check_wait_for_receipts(80_000);
}

fn check_wait_for_receipts(bytes_per_second: u64) {
    let (mut simulation, alice, _) = start_with_agents();
    for index in 0..6 {
        let recipient = simulation.create_agent(1, &format!("recipient{index}"));
        let messages = [(); 4000].map(|()| simulation.send_message(&alice, &recipient, ""));
        simulation.assert_delivered(messages[messages.len() - 1]);
    }
    simulation.set_bandwidth(Host::Node(1), Host::Hub(1), bytes_per_second);
    let start = simulation.now();

    let command = build_rotation_of_all(RotateRequest::default(), 6 * WAIT);
    let results: BatchResults<AgentInfo> = simulation.call_node(1, command);

    for result in results {
        assert_eq!(result.unwrap().wait_reason, None, "bug 13.9: the wait ended");
    }
    let duration = simulation.now().duration_since(start);
    assert!(duration > 8 * SECOND, "the wait ended after only {duration:?}");
}
