//! Two hubs that share no group, are not neighbors and keep no warm links, so that only traffic opens their link.

use std::sync::mpsc;
use std::time::Duration;

use zoweave_client::types::RotateRequest;
use zoweave_protocol::Frame;
use zoweave_protocol::wire::{BroadcastFrame, LookupFrame, RelayFrame};
use zoweave_sim::{Agent, FrameAction, Host, MessageIndex, Options, Simulation, StopKind};

use super::support::*;

/// Returns Alice, Bob and Bob's hub after a first message.
fn start_distant_pair() -> (Simulation, Agent, Agent, usize) {
    let options = Options { hub_count: 40, node_hubs: vec![ALICE_HUB], ..Options::default() };
    let mut simulation = Simulation::new(options);
    (0..40).for_each(|hub| simulation.hub_config_mut(hub).warm_link_count = 0);
    simulation.start_stopped_hosts();
    simulation.run_for(SECOND);
    let hub = (1..40).find(|&hub| !has_link_from_alice(&mut simulation, hub)).unwrap();
    let node = simulation.add_node(hub);
    simulation.start_host(Host::Node(node));
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(node, "bob"));
    exchange_message(&mut simulation, &alice, &bob);
    (simulation, alice, bob, hub)
}

fn has_link_from_alice(simulation: &mut Simulation, hub: usize) -> bool {
    let peers = simulation.get_hub_status(ALICE_HUB).peers;
    peers.iter().any(|peer| peer.id == simulation.hub_id(hub) && peer.is_connected)
}

#[test]
fn only_an_urgent_rotation_goes_directly_over_an_open_link() {
    for request in [RotateRequest::emergency(false), RotateRequest::default()] {
        let (mut simulation, alice, _, hub) = start_distant_pair();
        simulation.filter_frames(FrameAction::Hold, move |sender, receiver, _| {
            [Host::Hub(hub), Host::Node(1)].contains(&receiver)
                && matches!(sender, Host::Hub(other) if other != ALICE_HUB && other != hub)
        });
        let is_urgent = request.emergency;
        simulation.submit_rotation(&alice, request);
        simulation.run_for(SECOND);
        assert_eq!(has_pin(&simulation, 1, &alice, 1), is_urgent);
    }
}

#[test]
fn direct_copies_do_not_keep_a_link_open() {
    let (mut simulation, alice, _, hub) = start_distant_pair();
    for _ in 0..3 {
        rotate_for_emergency(&mut simulation, &alice);
        simulation.run_for(120 * SECOND);
    }
    assert!(!has_link_from_alice(&mut simulation, hub));
}

/// Starts `hub`, and expects Alice's hub to reach it sooner than by a redial or a resend timer.
#[track_caller]
fn assert_sent_at_start(simulation: &mut Simulation, hub: usize, message: MessageIndex) {
    let frame_count = sum_frames(simulation, move |receiver, frame| {
        let is_mail = matches!(
            frame,
            Frame::Relay(RelayFrame::Transfer(_)) | Frame::Lookup(LookupFrame::Query(_))
        );
        usize::from(is_mail && receiver == Host::Hub(hub))
    });
    simulation.start_host(Host::Hub(hub));
    assert!(simulation.run_until(SECOND / 20, |_| frame_count.get() > 0));
    simulation.assert_delivered(message);
}

#[test]
fn restarted_hub_dials_a_hub_whose_envelope_waits() {
    // A power loss leaves the passive link open.
    for kind in [StopKind::Kill, StopKind::PowerLoss] {
        let (mut simulation, alice, bob, hub) = start_distant_pair();
        simulation.prevent_failover();
        for outage_seconds in [3, 8, 15] {
            simulation.run_for(5 * SECOND);
            simulation.stop_host(Host::Hub(hub), kind);
            let message = simulation.send_message(&alice, &bob, "hello");
            simulation.run_for(outage_seconds * SECOND);
            assert_sent_at_start(&mut simulation, hub, message);
        }
    }
}

#[test]
fn restarted_hub_dials_a_hub_whose_query_waits_although_a_cosigner_is_paused() {
    for cosigner_index in 0..5 {
        let (mut simulation, alice, bob, hub) = start_distant_pair();
        simulation.prevent_failover();
        let carol = simulation.create_agent(bob.node, "carol");
        let federation = simulation.federation().clone();
        let cosigners = &federation.get_group(simulation.hub_id(hub)).unwrap().cosigners;
        simulation.run_for(5 * SECOND);
        simulation.pause_host(Host::Hub(federation.get_index(cosigners[cosigner_index]).unwrap()));
        simulation.stop_host(Host::Hub(hub), StopKind::Kill);
        let message = simulation.send_message(&alice, &carol, "hello");
        simulation.run_for(8 * SECOND);
        assert_sent_at_start(&mut simulation, hub, message);
    }
}

#[test]
fn sender_resends_at_once_what_a_restore_lost_from_a_mailbox() {
    for (kind, age) in [(StopKind::Kill, SECOND / 2), (StopKind::PowerLoss, 40 * SECOND)] {
        let (mut simulation, alice, bob, hub) = start_distant_pair();
        simulation.stop_host(Host::Node(bob.node), StopKind::Graceful);
        let backup = simulation.take_backup(Host::Hub(hub));
        let message = simulation.send_message(&alice, &bob, "hello");
        simulation.run_for(age);
        simulation.stop_host(Host::Hub(hub), kind);
        simulation.restore_disk(Host::Hub(hub), &backup);
        simulation.start_host(Host::Node(bob.node));
        assert_sent_at_start(&mut simulation, hub, message);
    }
}

/// Leaves a message in Bob's mailbox, and returns when Alice's next probe is over 20 s away.
fn queue_old_message(simulation: &mut Simulation, alice: &Agent, bob: &Agent) -> MessageIndex {
    // Bob's node would repeat an unacknowledged receipt, which reveals its primary.
    simulation.run_for(15 * SECOND);
    simulation.stop_host(Host::Node(bob.node), StopKind::Graceful);
    let message = simulation.send_message(alice, bob, "hello");
    simulation.run_for(70 * SECOND);
    message
}

#[test]
fn sender_registers_with_other_cosigners_when_its_two_stop() {
    let (mut simulation, alice, bob, hub) = start_distant_pair();
    let backup = simulation.take_backup(Host::Hub(hub));
    let (sender, registered_cosigners) = mpsc::channel();
    simulation.set_frame_filter(move |_, receiver, frame| {
        if let Frame::Relay(RelayFrame::WatchHub { .. }) = frame {
            sender.send(receiver).unwrap();
        }
        FrameAction::Deliver
    });
    let message = queue_old_message(&mut simulation, &alice, &bob);
    let cosigners = Vec::from_iter(registered_cosigners.try_iter());
    assert_eq!(cosigners.len(), 2);
    for cosigner in cosigners {
        simulation.stop_host(cosigner, StopKind::Kill);
        simulation.run_for(SECOND);
    }
    simulation.stop_host(Host::Hub(hub), StopKind::PowerLoss);
    simulation.restore_disk(Host::Hub(hub), &backup);
    simulation.start_host(Host::Node(bob.node));
    assert_sent_at_start(&mut simulation, hub, message);
}

#[test]
fn old_message_reaches_an_acting_primary_before_the_next_probe() {
    let (mut simulation, alice, bob, hub) = start_distant_pair();
    let message = queue_old_message(&mut simulation, &alice, &bob);
    simulation.stop_host(Host::Hub(hub), StopKind::Kill);
    simulation.start_host(Host::Node(bob.node));
    assert!(
        simulation.run_until(5 * SECOND, |simulation| simulation.get_result(message).is_some())
    );
    simulation.assert_delivered(message);
}

#[test]
fn restart_without_unfinished_mail_causes_no_watch_and_no_broadcast() {
    let (mut simulation, _, _, hub) = start_distant_pair();
    simulation.run_for(10 * SECOND);
    let frame_count = sum_frames(&mut simulation, |_, frame| {
        matches!(
            frame,
            Frame::Relay(RelayFrame::WatchHub { .. })
                | Frame::Broadcast(BroadcastFrame::Publish(_))
        )
        .into()
    });
    simulation.restart_host(Host::Hub(hub), StopKind::Kill);
    simulation.run_for(2 * SECOND);
    assert_eq!(frame_count.get(), 0);
    assert!(!has_link_from_alice(&mut simulation, hub));
}

#[test]
fn only_four_neighbors_offer_a_rotation_at_once() {
    let (mut simulation, alice, _, hub) = start_distant_pair();
    simulation.run_for(2 * SECOND);
    let offer_count = sum_frames(&mut simulation, move |receiver, frame| {
        let is_offer = matches!(frame, Frame::Broadcast(BroadcastFrame::Offer(_)));
        usize::from(is_offer && receiver == Host::Hub(hub))
    });
    simulation.submit_rotation(&alice, RotateRequest::emergency(false));
    simulation.run_for(4 * SECOND);
    assert_eq!(offer_count.get(), 4);
    simulation.run_for(2 * SECOND);
    assert!(offer_count.get() >= 8);
}

#[test]
fn first_message_between_two_hubs_waits_for_one_dial_only() {
    const LATENCY: Duration = Duration::from_millis(100);
    let (mut simulation, alice, bob, _) = start_distant_pair();
    let carol = simulation.create_agent(bob.node, "carol");
    simulation.run_for(360 * SECOND);
    simulation.timing_mut().link_latency = LATENCY..=LATENCY;
    let sent_at = simulation.now();
    exchange_message(&mut simulation, &alice, &carol);
    // A simulated dial takes 2 hops. The lookup and the message each take 3 hops and 3 back,
    // the transmission's confirmation takes 4, and the claim's replication to the backup 2.
    let hop_count = simulation.now().duration_since(sent_at).as_millis() / LATENCY.as_millis();
    assert_eq!(hop_count, 20);
}
