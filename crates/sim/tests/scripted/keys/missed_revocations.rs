//! A hub that may lack revocations is not trusted to push them.

use zoweave_client::types::{
    AgentInfo, BatchResults, MoveAgentsRequest, MoveRequest, RotateRequest,
};
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::Frame;
use zoweave_protocol::bulletin::BulletinContent;
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_sim::{FrameAction, Host, Simulation, StopKind};

use super::broadcast::get_status;
use super::support::*;
use crate::federation_changes::publish_change;

/// Restores Bob's hub to before a rotation, in a partition with three cosigners that have missed it.
fn restore_in_minority(has_restore_mark: bool) -> Simulation {
    restore_after_dropping_frames(has_restore_mark, |frame| matches!(frame, Frame::Broadcast(_)))
}

/// `is_dropped` selects the frames of Bob's hub that the three cosigners miss before the restore.
fn restore_after_dropping_frames(
    has_restore_mark: bool,
    is_dropped: fn(&Frame) -> bool,
) -> Simulation {
    let (mut simulation, alice, _) = start_federation();
    let group = simulation.federation().get_group(simulation.hub_id(BOB_HUB)).unwrap().clone();
    let (mut minority, majority): (Vec<_>, Vec<_>) = (0..HUB_COUNT)
        .filter(|hub| *hub != BOB_HUB)
        .map(Host::Hub)
        .partition(|host| matches!(host, Host::Hub(hub) if group.cosigners[..3].contains(&simulation.hub_id(*hub))));
    let backup = simulation.take_backup(Host::Hub(BOB_HUB));
    // One of them may cosign for Alice too, and would publish the rotation itself.
    let cosigners = minority.clone();
    simulation.filter_frames(FrameAction::Drop, move |sender, receiver, frame| {
        cosigners.contains(&receiver) && (sender != Host::Hub(BOB_HUB) || is_dropped(frame))
    });
    simulation.submit_rotation(&alice, RotateRequest::emergency(false));
    simulation.run_for(10 * SECOND);
    assert_ne!(get_status(&mut simulation, BOB_HUB).stored_bulletin_count, 0);
    simulation.stop_host(Host::Node(alice.node), StopKind::Kill);

    minority.push(Host::Hub(BOB_HUB));
    simulation.partition_hosts(&minority, &majority);
    let backup = if has_restore_mark { backup.with_restore_mark() } else { backup };
    simulation.restore_host(Host::Hub(BOB_HUB), &backup);
    simulation.clear_frame_filter();
    simulation.run_for(20 * SECOND);
    assert_eq!(get_status(&mut simulation, BOB_HUB).stored_bulletin_count, 0);
    simulation
}

#[test]
fn restored_hub_in_a_minority_delivers_nothing_even_after_a_restart() {
    let mut simulation = restore_in_minority(true);
    assert!(!get_status(&mut simulation, BOB_HUB).is_synchronized);
    simulation.restart_host(Host::Hub(BOB_HUB), StopKind::Kill);
    simulation.run_for(20 * SECOND);
    assert!(!get_status(&mut simulation, BOB_HUB).is_synchronized);

    simulation.heal_partitions();
    simulation.run_for(60 * SECOND);
    let status = get_status(&mut simulation, BOB_HUB);
    assert!(status.is_synchronized && status.stored_bulletin_count > 0);
}

#[test]
fn hub_that_has_compared_with_all_others_gets_offers_only_from_its_neighbors() {
    let mut simulation = restore_in_minority(true);
    simulation.heal_partitions();
    simulation.run_for(30 * SECOND);
    let offer_count = sum_frames(&mut simulation, |receiver, frame| {
        let is_offer = matches!(frame, Frame::Broadcast(BroadcastFrame::Offer(_)));
        (is_offer && receiver == Host::Hub(BOB_HUB)).into()
    });
    let evidence = build_foreign_evidence(simulation.hub_id(OTHER_HUB), 0);
    publish_bulletin(
        &mut simulation,
        OTHER_HUB,
        OTHER_HUB + 1,
        BulletinContent::Evidence(evidence),
    );
    simulation.run_for(10 * SECOND);

    let group = simulation.federation().get_group(simulation.hub_id(BOB_HUB)).unwrap();
    let neighbors = (1..HUB_COUNT).filter(|distance| {
        let hub = simulation.hub_id((BOB_HUB + distance) % HUB_COUNT);
        [1, 2, 3, 4, 8].contains(distance) || group.cosigners.contains(&hub)
    });
    assert_eq!(offer_count.get(), neighbors.count());
}

#[test]
fn restored_hub_in_a_majority_synchronizes_without_most_of_its_neighbors() {
    let (mut simulation, ..) = start_federation();
    let group = simulation.federation().get_group(simulation.hub_id(BOB_HUB)).unwrap().clone();
    let backup = simulation.take_backup(Host::Hub(BOB_HUB)).with_restore_mark();
    let mut stopped_hubs =
        Vec::from([1, 2, 3, 4, 8].map(|distance| (BOB_HUB + distance) % HUB_COUNT));
    stopped_hubs.retain(|&hub| !group.cosigners.contains(&simulation.hub_id(hub)));
    stopped_hubs.truncate(3);
    stopped_hubs.extend(
        (0..HUB_COUNT).filter(|&hub| group.cosigners[3..].contains(&simulation.hub_id(hub))),
    );
    for hub in stopped_hubs {
        simulation.stop_host(Host::Hub(hub), StopKind::Kill);
    }
    simulation.restore_host(Host::Hub(BOB_HUB), &backup);
    simulation.run_for(20 * SECOND);
    assert!(get_status(&mut simulation, BOB_HUB).is_synchronized);
}

#[test]
fn hub_that_is_rolled_back_in_place_in_a_minority_delivers_nothing() {
    let mut simulation = restore_in_minority(false);
    let status = get_status(&mut simulation, BOB_HUB);
    assert!(!status.is_synchronized, "the hub delivers without a rotation that it held");

    simulation.heal_partitions();
    simulation.run_for(60 * SECOND);
    let status = get_status(&mut simulation, BOB_HUB);
    assert!(status.is_synchronized && status.stored_bulletin_count > 0);
}

#[test]
#[should_panic(expected = "bug 1.12: the hub delivers without a rotation that it held")]
fn hub_whose_minority_has_missed_its_rollback_counter_delivers_nothing() {
    let mut simulation = restore_after_dropping_frames(false, |_| true);
    let status = get_status(&mut simulation, BOB_HUB);
    assert!(!status.is_synchronized, "bug 1.12: the hub delivers without a rotation that it held");
}

#[test]
fn agent_at_a_removed_hub_does_not_keep_the_watch_list_there() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.create_agent(bob.node, "remaining");
    exchange_message(&mut simulation, &alice, &bob);
    let invitation = simulation.create_invitation(OTHER_HUB).to_string();
    let request = MoveRequest { invitation, without_old_hub: false };
    let request = MoveAgentsRequest { agents: vec![bob.name.clone()], all: false, request };
    let command = IdentityCommand::Move { request, wait: 20 * SECOND };
    simulation.call_node::<BatchResults<AgentInfo>>(bob.node, command).remove(0).unwrap();
    let base = simulation.federation().file().clone();
    let removal = FederationChange::RemoveHubs(vec![format!("hub{BOB_HUB}")]);
    let departure = publish_change(&mut simulation, OTHER_HUB, &base, removal.clone());
    simulation.run_for(10 * SECOND);
    publish_change(&mut simulation, OTHER_HUB, &departure, removal);
    simulation.run_for(10 * SECOND);

    rotate_for_emergency(&mut simulation, &alice);
    assert!(simulation.run_until(SECOND, |simulation| has_pin(simulation, bob.node, &alice, 1)));
}
