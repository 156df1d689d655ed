//! A rotation of an agent whose messages wait in an offline recipient's mailbox.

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
