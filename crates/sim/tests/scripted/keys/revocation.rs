//! Promise P2: what a recipient's node accepts, and how soon it rejects a revoked key.

use zoweave_client::types::{AgentInfo, BatchResults, RotateRequest};
use zoweave_node::command::{IdentityCommand, PinsCommand};
use zoweave_protocol::bulletin::BulletinContent;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::settings::SettingOverrides;
use zoweave_protocol::wire::broadcast::MAX_WATCH_ENTRY_COUNT;
use zoweave_protocol::wire::{BroadcastFrame, RelayFrame, SessionFrame};
use zoweave_protocol::{EnvelopeKind, Frame, Settings};
use zoweave_sim::{ConsumerMode, FrameAction, Host, Options, StopKind};

use super::support::*;

#[test]
fn rotation_is_pushed_to_a_pinning_node_and_revokes_the_key() {
    for request in [RotateRequest::default(), RotateRequest::emergency(false)] {
        let (mut simulation, alice, bob) = start_federation();
        let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
        assert_eq!(send_with_keys(&mut simulation, &old_keys, &bob, 1), Ok(()));

        simulation.submit_rotation(&alice, request);
        assert!(simulation.run_until(SECOND / 10, |simulation| has_pin(simulation, 1, &alice, 1)));
        assert_rejected(send_with_keys(&mut simulation, &old_keys, &bob, 2), "revoked");
        assert_eq!(simulation.history().list_alerts(), []);
    }
}

#[test]
fn own_rotation_revokes_the_key_for_the_agents_of_the_same_node() {
    // The node pins the sender when the envelope arrives.
    for arrives_before_rotation in [true, false] {
        let (mut simulation, alice, _) = start_federation();
        let carol = simulation.create_agent(alice.node, "carol");
        simulation.set_consumer_mode(carol.node, ConsumerMode::Idle);
        simulation.filter_frames(FrameAction::Hold, move |_, receiver, frame| {
            !arrives_before_rotation
                && receiver == Host::Node(0)
                && matches!(frame, Frame::Relay(RelayFrame::Transfer(_)))
        });
        let message = simulation.send_message(&alice, &carol, "hello");
        simulation.run_for(SECOND / 5);

        // No hub receives the event, so none can push it to the node.
        let is_key_event = |frame: &Frame| {
            matches!(frame, Frame::Session(SessionFrame::Login(_)) | Frame::Lookup(_))
        };
        simulation.submit_rotation(&alice, RotateRequest::emergency(false));
        simulation.clear_frame_filter();
        simulation.filter_frames(FrameAction::Drop, move |_, _, frame| is_key_event(frame));
        simulation.run_for(SECOND / 5);
        simulation.set_consumer_mode(carol.node, ConsumerMode::Acknowledge);
        simulation.run_for(SECOND);
        assert!(simulation.history().list_handled_messages(carol.node).is_empty());

        simulation.clear_frame_filter();
        simulation.restart_host(Host::Node(alice.node), StopKind::Graceful);
        simulation.assert_delivered(message);
    }
}

#[test]
fn revoked_key_is_rejected_at_first_contact_after_invalid_events_were_broadcast() {
    for includes_log in [true, false] {
        let (mut simulation, alice, bob) = start_federation();
        let mut old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
        let event = build_rotation(&simulation, &alice, &old_keys.log[0], RotationKind::Ordinary);
        // The dishonest origin is the home hub, whose own bulletin is then over its version limit.
        for variant in 1..=5 {
            let content = BulletinContent::Rotations(vec![corrupt_event(&event, variant)]);
            publish_bulletin(&mut simulation, ALICE_HUB, BOB_HUB, content);
        }
        simulation.run_for(SECOND);
        rotate_for_emergency(&mut simulation, &alice);
        simulation.run_for(SECOND);

        old_keys.log.retain(|_| includes_log);
        assert_rejected(send_with_keys(&mut simulation, &old_keys, &bob, 1), "revoked");
        exchange_message(&mut simulation, &alice, &bob);
        assert_eq!(simulation.history().list_alerts(), []);
    }
}

#[test]
fn full_disk_refuses_a_pushed_event_but_still_revokes_the_key() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    let envelope = seal_envelope(&mut simulation, &old_keys, &bob, 1);
    transfer_envelope(&mut simulation, envelope);
    simulation.run_for(SECOND);

    simulation.set_disk_full(Host::Node(bob.node), true);
    rotate_for_emergency(&mut simulation, &alice);
    simulation.run_for(SECOND);
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
    simulation.run_for(SECOND);
    assert!(!has_pin(&simulation, bob.node, &alice, 1));
    assert!(simulation.history().list_handled_messages(bob.node).is_empty());

    simulation.set_disk_full(Host::Node(bob.node), false);
    simulation.run_for(2 * SECOND);
    assert!(has_pin(&simulation, bob.node, &alice, 1));
    assert!(simulation.history().list_handled_messages(bob.node).is_empty());
    exchange_message(&mut simulation, &alice, &bob);
}

#[test]
fn invalid_events_do_not_block_the_current_key() {
    let (mut simulation, alice, bob) = start_federation();
    let keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    let first = build_rotation(&simulation, &alice, &keys.log[0], RotationKind::Ordinary);
    let second = build_rotation(&simulation, &alice, &first, RotationKind::Ordinary);
    let events = [&keys.log[0], &first, &second].map(|event| corrupt_event(event, 1));
    publish_bulletin(
        &mut simulation,
        OTHER_HUB,
        BOB_HUB,
        BulletinContent::Rotations(events.into()),
    );
    simulation.run_for(SECOND);

    for number in 1..=3 {
        assert_eq!(send_with_keys(&mut simulation, &keys, &bob, number), Ok(()));
    }
    exchange_message(&mut simulation, &bob, &alice);
    assert_eq!(simulation.history().list_alerts(), []);
}

#[test]
fn pin_survives_a_restart_and_needs_no_hub() {
    let (mut simulation, alice, bob) = start_federation();
    let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    rotate_for_emergency(&mut simulation, &alice);
    exchange_message(&mut simulation, &alice, &bob);

    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::LaterEvents(_)))
    });
    simulation.restart_host(Host::Node(bob.node), StopKind::PowerLoss);
    assert_rejected(send_with_keys(&mut simulation, &old_keys, &bob, 1), "revoked");
}

#[test]
fn node_that_was_offline_updates_its_pins_before_it_claims() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    let envelope = seal_envelope(&mut simulation, &old_keys, &bob, 1);
    transfer_envelope(&mut simulation, envelope);
    simulation.run_for(SECOND);
    simulation.stop_host(Host::Node(bob.node), StopKind::Graceful);

    // More rotations than one answer to a watch entry holds.
    for _ in 0..20 {
        simulation.rotate_agent(&alice, RotateRequest::default());
    }
    simulation.run_for(SECOND);
    simulation.filter_frames(FrameAction::Hold, |_, _, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::LaterEvents(_)))
    });
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
    simulation.start_host(Host::Node(bob.node));
    simulation.run_for(SECOND);
    simulation.clear_frame_filter();
    simulation.run_for(SECOND);

    assert!(has_pin(&simulation, bob.node, &alice, 20));
    assert!(simulation.history().list_handled_messages(bob.node).is_empty());
}

#[test]
fn pin_beyond_the_first_page_is_watched_before_its_first_use() {
    let (mut simulation, _, bob) = start_federation();
    let names = (0..MAX_WATCH_ENTRY_COUNT + 2).map(|index| format!("peer{index}").parse().unwrap());
    let command = IdentityCommand::Create { names: names.collect(), wait: 20 * SECOND };
    let mut peers = Vec::from_iter(
        simulation.call_node::<BatchResults<AgentInfo>>(0, command).into_iter().flatten(),
    );
    for peer in &peers {
        simulation.submit_command(bob.node, PinsCommand::Resolve { address: peer.address.clone() });
    }
    peers.sort_by_key(|peer| peer.id);
    let [revoked, current] =
        [(); 2].map(|()| simulation.create_agent(0, &peers.pop().unwrap().name));
    simulation.set_consumer_mode(bob.node, ConsumerMode::Idle);
    for sender in [&revoked, &current] {
        let keys = copy_keys(&mut simulation, sender, ALICE_HUB);
        let envelope = seal_envelope(&mut simulation, &keys, &bob, 1);
        transfer_envelope(&mut simulation, envelope);
    }
    simulation.run_for(2 * SECOND);
    simulation.stop_host(Host::Node(bob.node), StopKind::Graceful);
    rotate_for_emergency(&mut simulation, &revoked);
    simulation.run_for(SECOND);

    let (count_sender, entry_counts) = std::sync::mpsc::channel();
    simulation.set_frame_filter(move |sender, receiver, frame| {
        if let (Host::Node(1), Frame::Broadcast(BroadcastFrame::Watch { entries, .. })) =
            (sender, frame)
        {
            if receiver != Host::Hub(BOB_HUB) {
                return FrameAction::Drop;
            }
            count_sender.send(entries.len()).unwrap();
        }
        FrameAction::Deliver
    });
    simulation.set_consumer_mode(bob.node, ConsumerMode::Acknowledge);
    simulation.start_host(Host::Node(bob.node));
    simulation.run_for(SECOND);

    let handled = simulation.history().list_handled_messages(bob.node);
    assert_eq!(Vec::from_iter(handled.iter().map(|message| message.sender)), [current.id]);
    // The first page and the two pins. The second page follows after its delay.
    assert_eq!(entry_counts.try_iter().sum::<usize>(), MAX_WATCH_ENTRY_COUNT + 2);
    simulation.run_for(5 * SECOND);
    assert_eq!(Vec::from_iter(entry_counts.try_iter()), [2]);
}

#[test]
fn notice_must_name_the_envelope_tip_and_be_fresh() {
    let notice_ttl = Some(60 * SECOND);
    let settings = Settings::new(SettingOverrides { notice_ttl, ..Default::default() }).unwrap();
    let (mut simulation, alice, bob) =
        start_federation_with(Options { settings, ..Options::default() });
    let old_notice = copy_keys(&mut simulation, &alice, ALICE_HUB).notice;
    simulation.rotate_agent(&alice, RotateRequest::default());
    let keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    assert_eq!(send_with_keys(&mut simulation, &keys, &bob, 1), Ok(()));

    let mismatched_keys = SenderKeys { notice: old_notice.clone(), ..keys.clone() };
    assert_rejected(send_with_keys(&mut simulation, &mismatched_keys, &bob, 2), "names tip");
    let mut edited_keys = mismatched_keys;
    edited_keys.notice.tip = keys.notice.tip;
    assert_rejected(send_with_keys(&mut simulation, &edited_keys, &bob, 3), "proof");

    // The node recognizes the notice by now, and must still check its age.
    simulation.run_for(settings.max_notice_age() - SECOND);
    assert_eq!(send_with_keys(&mut simulation, &keys, &bob, 4), Ok(()));
    simulation.run_for(SECOND);
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        receiver == Host::Hub(ALICE_HUB) && matches!(frame, Frame::Lookup(_))
    });
    assert_rejected(send_with_keys(&mut simulation, &keys, &bob, 5), "notice age");

    // The group's current notice replaces the expired one, but only for the same tip.
    simulation.clear_frame_filter();
    simulation.run_for(2 * SECOND);
    assert_eq!(send_with_keys(&mut simulation, &keys, &bob, 6), Ok(()));
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::LaterEvents(_)))
    });
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.run_for(settings.notice_ttl);
    assert_rejected(send_with_keys(&mut simulation, &keys, &bob, 7), "notice age");
}

#[test]
fn rotation_key_does_not_sign_envelopes() {
    let (mut simulation, alice, bob) = start_federation();
    let leaked_secret = get_secret(&simulation, &alice);
    simulation.rotate_agent(&alice, RotateRequest::emergency(true));
    let signing_key = leaked_secret.derive_rotation_key(&alice.name, 2);
    let keys = SenderKeys { signing_key, ..copy_keys(&mut simulation, &alice, ALICE_HUB) };
    assert_eq!(keys.notice.tip.sequence_number, 2);

    assert_rejected(send_with_keys(&mut simulation, &keys, &bob, 1), "signature");
}

#[test]
fn sender_is_checked_through_its_cosigners_while_its_hub_is_away() {
    for is_paused in [false, true] {
        let (mut simulation, alice, bob) = start_federation();
        // After this outage the hub is no group's backup, so its pause delays only the lookup.
        simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);
        simulation.run_for(SECOND);
        simulation.start_host(Host::Hub(ALICE_HUB));
        simulation.rotate_agent(&alice, RotateRequest::default());
        let keys = SenderKeys { log: Vec::new(), ..copy_keys(&mut simulation, &alice, ALICE_HUB) };
        if is_paused {
            simulation.pause_host(Host::Hub(ALICE_HUB));
        } else {
            simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);
        }

        let deadline = simulation.now() + SECOND;
        assert_eq!(send_with_keys(&mut simulation, &keys, &bob, 1), Ok(()));
        assert!(simulation.now() < deadline);
    }
}

#[test]
fn rotation_that_overtakes_a_receipt_delays_nothing_and_raises_no_alert() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
        matches!(frame, Frame::Relay(RelayFrame::Transfer(transfers))
            if receiver == Host::Node(1) && transfers[0].envelope.header.kind == EnvelopeKind::Receipt)
    });
    let message = simulation.send_message(&bob, &alice, "hello");
    simulation.run_for(SECOND / 5);
    rotate_for_emergency(&mut simulation, &alice);
    simulation.wait_until(|simulation| has_pin(simulation, bob.node, &alice, 1));
    assert!(simulation.get_result(message).is_none());

    simulation.clear_frame_filter();
    assert!(simulation.run_until(SECOND, |simulation| simulation.get_result(message).is_some()));
    simulation.assert_delivered(message);
    assert_eq!(simulation.history().list_alerts(), []);
}

#[test]
fn notice_for_an_earlier_tip_that_was_issued_later_raises_a_rollback_alert() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.rotate_agent(&alice, RotateRequest::default());
    exchange_message(&mut simulation, &alice, &bob);

    // A federation with the same keys, in which Alice never rotated, signs her old tip.
    let (mut rolled_back, ..) = start_federation();
    rolled_back.stop_host(Host::Node(alice.node), StopKind::Graceful);
    let skew = Settings::default().max_clock_skew;
    for (number, age, expected_alerts) in
        [(1, 2 * skew - 10 * SECOND, &[][..]), (2, 2 * skew + 10 * SECOND, &["rollback"])]
    {
        for federation in [&mut simulation, &mut rolled_back] {
            federation
                .hosts()
                .for_each(|host| federation.set_clock_offset(host, age.as_millis() as i64));
        }
        rolled_back.restart_host(Host::Hub(ALICE_HUB), StopKind::Kill);
        rolled_back.run_for(SECOND);
        let keys = copy_keys(&mut rolled_back, &alice, ALICE_HUB);

        assert_rejected(send_with_keys(&mut simulation, &keys, &bob, number), "revoked");
        let alerts = simulation.history().list_alerts();
        let kinds: Vec<_> = alerts.iter().map(|(_, alert)| alert.kind.as_str()).collect();
        assert_eq!(kinds, expected_alerts);
    }
}
