//! What one dishonest hub can make another hub allocate, and what it can still hide from its nodes.

use zoweave_protocol::Frame;
use zoweave_protocol::bulletin::{BulletinContent, BulletinId};
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_sim::{FrameAction, Host, Simulation, StopKind};

use super::support::*;

#[test]
fn replies_to_the_requests_of_one_step_are_bounded_over_all_links_of_a_hub() {
    let (mut simulation, ..) = start_federation();
    let evidence = build_evidence_with_prefix(simulation.hub_id(OTHER_HUB), 0, 64);
    // Each reply has about 1 MiB.
    let ids = vec![BulletinId::for_evidence(evidence.agent()); 100];
    publish_bulletin(&mut simulation, OTHER_HUB, ALICE_HUB, BulletinContent::Evidence(evidence));
    let links = [OTHER_HUB, OTHER_HUB, OTHER_HUB + 1]
        .map(|hub| connect_as_hub(&mut simulation, hub, ALICE_HUB));
    simulation.run_for(SECOND);
    let reply_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = reply_count.clone();
    simulation.filter_frames(FrameAction::Drop, move |_, _, frame| {
        let is_reply = matches!(frame, Frame::Broadcast(BroadcastFrame::Fetched { .. }));
        count.update(|count| count + usize::from(is_reply));
        is_reply
    });

    simulation.pause_host(Host::Hub(ALICE_HUB));
    for (link, request_count) in links.into_iter().zip([220, 220, 1]) {
        (0..request_count)
            .for_each(|_| simulation.send_frame(link, BroadcastFrame::Fetch(ids.clone())));
        simulation.run_for(SECOND / 10);
    }
    simulation.resume_host(Host::Hub(ALICE_HUB));
    simulation.run_for(SECOND);

    assert!((200..300).contains(&reply_count.get()), "{} replies", reply_count.get());
    assert!(!simulation.get_link(links[2]).is_closed);
}

fn hide_pushes_of_bobs_hub(simulation: &mut Simulation) {
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == Host::Hub(BOB_HUB)
            && matches!(frame, Frame::Broadcast(BroadcastFrame::LaterEvents(_)))
    });
}

#[test]
fn node_rejects_a_revoked_key_although_its_hub_hides_the_rotation() {
    for is_offline in [false, true] {
        let (mut simulation, alice, bob) = start_federation();
        simulation.run_for(5 * SECOND);
        let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
        assert_eq!(send_with_keys(&mut simulation, &old_keys, &bob, 1), Ok(()));
        hide_pushes_of_bobs_hub(&mut simulation);
        if is_offline {
            simulation.stop_host(Host::Node(bob.node), StopKind::Graceful);
        }

        rotate_for_emergency(&mut simulation, &alice);
        simulation.start_stopped_hosts();
        simulation.run_for(2 * SECOND);

        assert_rejected(send_with_keys(&mut simulation, &old_keys, &bob, 2), "revoked");
    }
}

#[test]
#[should_panic(expected = "bug 7.14: the node accepts a revoked key")]
fn node_rejects_a_revoked_key_at_first_contact_although_its_hub_hides_the_rotation() {
    let (mut simulation, alice, bob) = start_federation();
    let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    hide_pushes_of_bobs_hub(&mut simulation);
    // A near standby's push can precede the offer.
    for hub in (0..simulation.federation().hubs().len()).filter(|&hub| hub != BOB_HUB) {
        simulation.add_round_trip(Host::Node(bob.node), Host::Hub(hub), SECOND / 10);
    }

    rotate_for_emergency(&mut simulation, &alice);
    simulation.run_for(5 * SECOND);

    let verdict = send_with_keys(&mut simulation, &old_keys, &bob, 1);
    assert!(verdict.is_err(), "bug 7.14: the node accepts a revoked key");
}
