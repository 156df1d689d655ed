//! Two hubs that share no group and are not neighbors, so that only traffic opens their link.

use zoweave_client::types::RotateRequest;
use zoweave_hub::{Command, Reply};
use zoweave_protocol::Frame;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_sim::{Agent, FrameAction, Host, Options, Simulation, StopKind};

use super::support::*;

/// Returns Alice, Bob and Bob's hub after a first message.
fn start_distant_pair() -> (Simulation, Agent, Agent, usize) {
    let options = Options { hub_count: 40, node_hubs: vec![ALICE_HUB], ..Options::default() };
    let mut simulation = Simulation::start(options);
    simulation.run_for(SECOND);
    let hub = (1..40).find(|&hub| !has_link_from_alice(&mut simulation, hub)).unwrap();
    let node = simulation.add_node(hub);
    simulation.start_host(Host::Node(node));
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(node, "bob"));
    exchange_message(&mut simulation, &alice, &bob);
    (simulation, alice, bob, hub)
}

fn has_link_from_alice(simulation: &mut Simulation, hub: usize) -> bool {
    matches!(simulation.call_hub(ALICE_HUB, Command::GetStatus), Reply::Status(status)
        if status.peers.iter().any(|peer| peer.id == simulation.hub_id(hub) && peer.is_connected))
}

#[test]
fn only_an_urgent_rotation_goes_directly_over_an_open_link() {
    for request in [RotateRequest::emergency(false), RotateRequest::default()] {
        let (mut simulation, alice, _, hub) = start_distant_pair();
        filter_frames(&mut simulation, FrameAction::Hold, move |sender, receiver, _| {
            receiver == Host::Hub(hub) && matches!(sender, Host::Hub(other) if other != ALICE_HUB)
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

#[test]
fn start_announcement_closes_a_passive_link_that_a_power_loss_left_open() {
    let (mut simulation, alice, bob, hub) = start_distant_pair();
    simulation.run_for(SECOND);
    simulation.stop_host(Host::Hub(hub), StopKind::PowerLoss);
    simulation.run_for(40 * SECOND);
    assert!(has_link_from_alice(&mut simulation, hub));

    simulation.start_host(Host::Hub(hub));
    simulation.run_for(SECOND);
    assert!(!has_link_from_alice(&mut simulation, hub));
    exchange_message(&mut simulation, &alice, &bob);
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
    simulation.run_for(SECOND / 2);
    assert_eq!(offer_count.get(), 4);
    simulation.run_for(SECOND);
    assert!(offer_count.get() >= 8);
}
