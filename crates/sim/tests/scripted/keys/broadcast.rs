//! Rotations reach every hub, whichever hubs are dead, restored, cut off or dishonest.

use zoweave_client::types::RotateRequest;
use zoweave_hub::broadcast::BroadcastStatus;
use zoweave_protocol::bulletin::{Bulletin, BulletinContent};
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::{Evidence, Frame, Settings, SigningKey};
use zoweave_sim::{FrameAction, Host, Simulation, StopKind};

use super::support::*;

pub(super) fn get_status(simulation: &mut Simulation, hub: usize) -> BroadcastStatus {
    simulation.get_hub_status(hub).broadcast
}

#[track_caller]
fn assert_bulletin_count(simulation: &mut Simulation, expected: usize) {
    for hub in 0..simulation.hub_count() {
        if simulation.is_running(Host::Hub(hub)) {
            assert_eq!(get_status(simulation, hub).stored_bulletin_count, expected, "hub {hub}");
        }
    }
}

#[test]
fn each_hub_receives_a_rotation_once() {
    let (mut simulation, alice, bob) = start_federation();
    exchange_message(&mut simulation, &alice, &bob);
    rotate_for_emergency(&mut simulation, &alice);
    simulation.run_for(90 * SECOND);

    assert_bulletin_count(&mut simulation, 1);
    for hub in 1..HUB_COUNT {
        assert_eq!(get_status(&mut simulation, hub).received_event_count, 1, "hub {hub}");
    }
}

#[test]
fn rotation_passes_a_dead_a_paused_or_a_dishonest_parent() {
    // In the tree of Alice's hub, this hub is the parent of Bob's.
    const PARENT: Host = Host::Hub(4);
    let faults: [fn(&mut Simulation); 3] = [
        |simulation| simulation.stop_host(PARENT, StopKind::Kill),
        |simulation| simulation.pause_host(PARENT),
        |simulation| {
            simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
                use BroadcastFrame::{Fetched, Publish};
                sender == PARENT && matches!(frame, Frame::Broadcast(Publish(_) | Fetched { .. }))
            });
        },
    ];
    for inject_fault in faults {
        let (mut simulation, alice, bob) = start_federation();
        exchange_message(&mut simulation, &alice, &bob);
        // The link between the two hubs closes, so the rotation depends on the tree.
        simulation.run_for(360 * SECOND);
        inject_fault(&mut simulation);
        simulation.run_for(SECOND);

        simulation.submit_rotation(&alice, RotateRequest::emergency(false));
        assert!(simulation.run_until(SECOND / 10, |simulation| has_pin(simulation, 1, &alice, 1)));
    }
}

#[test]
fn tree_bypasses_a_stalled_parent_without_offers() {
    let (mut simulation, alice, bob) = start_federation();
    exchange_message(&mut simulation, &alice, &bob);
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::Offer(_)))
    });
    // In the tree of Alice's hub, this hub is the parent of Bob's. Routine rotations use only the tree.
    simulation.pause_host(Host::Hub(4));
    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.run_for(2 * SECOND);
    assert_eq!(get_status(&mut simulation, BOB_HUB).stored_bulletin_count, 0);

    simulation.rotate_agent(&alice, RotateRequest::default());
    simulation.run_for(SECOND / 10);
    assert_eq!(get_status(&mut simulation, BOB_HUB).stored_bulletin_count, 1);
}

#[test]
fn one_cosigner_publishes_for_a_dead_or_dishonest_home_hub() {
    for is_dead in [true, false] {
        let (mut simulation, alice, bob) = start_federation();
        exchange_message(&mut simulation, &alice, &bob);
        if is_dead {
            simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);
        }
        simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
            sender == Host::Hub(ALICE_HUB) && matches!(frame, Frame::Broadcast(_))
        });

        simulation.submit_rotation(&alice, RotateRequest::emergency(false));
        assert!(simulation.run_until(SECOND, |simulation| has_pin(simulation, 1, &alice, 1)));
        simulation.run_for(5 * SECOND);
        assert_eq!(get_status(&mut simulation, OTHER_HUB).stored_bulletin_count, 1);
    }
}

#[test]
fn cosigner_publishes_a_rotation_that_it_stored_before_a_crash() {
    let (mut simulation, alice, bob) = start_federation();
    exchange_message(&mut simulation, &alice, &bob);
    let inception = query_inception(&mut simulation, &alice, ALICE_HUB);
    let event = build_rotation(&simulation, &alice, &inception, RotationKind::Ordinary);

    simulation.show_events(3, vec![event]);
    simulation.restart_host(Host::Hub(3), StopKind::PowerLoss);
    assert!(simulation.run_until(SECOND, |simulation| has_pin(simulation, 1, &alice, 1)));
}

#[test]
fn restored_hub_delivers_nothing_until_it_has_merged_the_rotations() {
    let (mut simulation, alice, bob) = start_federation();
    let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    let envelope = seal_envelope(&mut simulation, &old_keys, &bob, 1);
    let backup = simulation.take_backup(Host::Hub(BOB_HUB));
    rotate_for_emergency(&mut simulation, &alice);
    simulation.run_for(SECOND);

    // The partition outlasts the hub's bounded wait, which must not have started.
    let other_hubs: Vec<_> = (0..HUB_COUNT).map(Host::Hub).collect();
    simulation.partition_hosts(&[Host::Hub(BOB_HUB)], &other_hubs);
    simulation.restore_host(Host::Hub(BOB_HUB), &backup);
    transfer_envelope(&mut simulation, envelope);
    simulation.run_for(10 * SECOND);
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::Fetched { .. }))
    });
    simulation.heal_partitions();
    simulation.run_for(SECOND);
    assert!(!get_status(&mut simulation, BOB_HUB).is_synchronized);

    simulation.clear_frame_filter();
    assert_rejected(wait_for_verdict(&mut simulation, &bob, 1), "revoked");
}

#[test]
fn hub_stops_waiting_for_neighbors_that_never_answer() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::Compared { .. }))
    });
    simulation.restart_host(Host::Hub(BOB_HUB), StopKind::Kill);
    let deadline = simulation.now() + 7 * SECOND;

    exchange_message(&mut simulation, &alice, &bob);
    assert!(simulation.now() < deadline);
}

#[test]
fn restored_hub_fetches_only_what_it_lacks() {
    let (mut simulation, alice, _) = start_federation();
    let mut backups = Vec::new();
    for _ in 0..10 {
        rotate_for_emergency(&mut simulation, &alice);
        simulation.run_for(SECOND);
        backups.push(simulation.take_backup(Host::Hub(OTHER_HUB)));
    }

    simulation.restore_host(Host::Hub(OTHER_HUB), &backups[6]);
    simulation.run_for(SECOND);
    assert_bulletin_count(&mut simulation, 10);
    assert_eq!(get_status(&mut simulation, OTHER_HUB).received_event_count, 3);
}

#[test]
fn bulletin_of_a_former_hub_reaches_every_hub() {
    let (mut simulation, alice, bob) = start_federation();
    let inception = query_inception(&mut simulation, &alice, ALICE_HUB);
    let content = BulletinContent::Rotations(vec![corrupt_event(&inception, 1)]);
    let bulletin =
        Bulletin::sign(&content, simulation.wall_time(), &SigningKey::from_seed([3; 32]));
    let link = connect_as_hub(&mut simulation, OTHER_HUB, BOB_HUB);
    simulation.send_frame(link, BroadcastFrame::Publish(vec![bulletin.into()]));
    simulation.run_for(SECOND);

    assert_bulletin_count(&mut simulation, 1);
    exchange_message(&mut simulation, &alice, &bob);
}

#[test]
fn cosigner_publishes_a_rotation_whose_bulletin_is_misdated() {
    [false, true].into_iter().for_each(assert_misdated_rotation_is_published);
}

fn assert_misdated_rotation_is_published(has_failover: bool) {
    let offset = 2 * Settings::default().notice_ttl - 30 * SECOND;
    for is_backdated in [true, false] {
        let (mut simulation, alice, _) = start_federation();
        if has_failover {
            // Lets the nodes open their standby links.
            simulation.run_for(2 * SECOND);
        } else {
            simulation.prevent_failover();
        }
        let inception = query_inception(&mut simulation, &alice, ALICE_HUB);
        let event = build_rotation(&simulation, &alice, &inception, RotationKind::Ordinary);
        simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);
        let now = simulation.wall_time();
        let issued_at = if is_backdated { now - offset } else { now + offset };
        let content = BulletinContent::Rotations(vec![event]);
        let bulletin = Bulletin::sign(&content, issued_at, simulation.hub_key(ALICE_HUB));
        let link = connect_as_hub(&mut simulation, ALICE_HUB, 1);
        simulation.send_frame(link, BroadcastFrame::Publish(vec![bulletin.into()]));
        simulation.run_for(3 * SECOND);

        // An acting primary shows the event to its owner, which then recovers.
        assert_bulletin_count(&mut simulation, if has_failover { 3 } else { 2 });
    }
}

#[test]
fn rotations_expire_after_twice_the_notice_ttl_and_evidence_does_not() {
    let (mut simulation, alice, bob) = start_federation();
    let inception = query_inception(&mut simulation, &alice, ALICE_HUB);
    for agent in [&alice, &bob] {
        rotate_for_emergency(&mut simulation, agent);
    }
    simulation.show_events(ALICE_HUB, vec![build_fork(&simulation, &alice, &inception)]);
    simulation.run_for(5 * SECOND);

    let retention = 2 * Settings::default().notice_ttl;
    for (age, expected_count) in [(retention - 130 * SECOND, 3), (retention, 1)] {
        simulation
            .hosts()
            .for_each(|host| simulation.set_clock_offset(host, age.as_millis() as i64));
        // A step of the clock counts after a minute, and deletion runs once a minute.
        simulation.run_for(121 * SECOND);
        assert_bulletin_count(&mut simulation, expected_count);
    }
}

#[test]
fn invalid_or_unauthorized_bulletins_close_the_link_and_change_nothing() {
    let (mut simulation, alice, _) = start_federation();
    let log = copy_keys(&mut simulation, &alice, ALICE_HUB).log;
    let event = build_rotation(&simulation, &alice, &log[0], RotationKind::Ordinary);
    let (time, key) = (simulation.wall_time(), simulation.hub_key(OTHER_HUB).clone());
    let sign_content = |content| Bulletin::sign(&content, time, &key);
    let valid = sign_content(BulletinContent::Rotations(vec![event.clone()]));
    let false_evidence = Evidence::new(&log, [&event, &corrupt_event(&event, 1)]);

    for (is_hub, bulletin) in [
        (false, valid.clone()),
        (true, Bulletin { origin: simulation.hub_id(ALICE_HUB), ..valid.clone() }),
        (true, Bulletin { content: vec![9].into(), ..valid }),
        (true, sign_content(BulletinContent::Rotations(vec![event; 65]))),
        (true, sign_content(BulletinContent::Evidence(false_evidence))),
    ] {
        let link = simulation.connect(BOB_HUB, is_hub.then(|| key.public_key()));
        simulation.send_frame(link, BroadcastFrame::Publish(vec![bulletin.into()]));
        simulation.wait_for_frame(link, |frame| matches!(frame, Frame::Error(_)).then_some(()));
    }
    assert_bulletin_count(&mut simulation, 0);
    assert_eq!(simulation.history().list_alerts(), []);
}

#[test]
fn flood_of_evidence_is_limited_to_its_origin() {
    let (mut simulation, ..) = start_federation();
    set_rotation_quota(&mut simulation, 40_000);
    let home = simulation.hub_id(OTHER_HUB);
    let publish_fork = |simulation: &mut Simulation, origin, seed| {
        let evidence = build_foreign_evidence(home, seed);
        publish_bulletin(simulation, origin, BOB_HUB, BulletinContent::Evidence(evidence));
        simulation.run_for(SECOND / 10);
        get_status(simulation, BOB_HUB).stored_bulletin_count
    };

    let counts = Vec::from_iter((0..20).map(|seed| publish_fork(&mut simulation, OTHER_HUB, seed)));

    assert!(counts[0] < counts[14] && counts[14] == counts[19], "{counts:?}");
    assert!(publish_fork(&mut simulation, ALICE_HUB, 20) > counts[19]);
}

#[test]
fn flood_is_limited_to_its_origin_and_does_not_block_an_emergency_rotation() {
    const QUOTA_BYTES: u64 = 20_000;
    for flooding_hub in [OTHER_HUB, ALICE_HUB] {
        let (mut simulation, alice, bob) = start_federation();
        set_rotation_quota(&mut simulation, QUOTA_BYTES);
        let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
        let bob_inception = query_inception(&mut simulation, &bob, BOB_HUB);
        for variant in 1..=40 {
            let content = BulletinContent::Rotations(vec![corrupt_event(&bob_inception, variant)]);
            publish_bulletin(&mut simulation, flooding_hub, BOB_HUB, content);
        }
        simulation.run_for(SECOND);
        let stored_count = get_status(&mut simulation, BOB_HUB).stored_bulletin_count;
        assert!((20..30).contains(&stored_count), "stored_count {stored_count}");

        rotate_for_emergency(&mut simulation, &alice);
        simulation.run_for(SECOND);
        assert_rejected(send_with_keys(&mut simulation, &old_keys, &bob, 1), "revoked");
    }
}

#[test]
fn wrong_clock_neither_deletes_nor_refuses_a_bulletin() {
    for offset_days in [3, -3] {
        let (mut simulation, alice, _) = start_federation();
        rotate_for_emergency(&mut simulation, &alice);
        simulation.run_for(2 * SECOND);
        simulation.set_clock_offset(Host::Hub(OTHER_HUB), offset_days * 86_400_000);
        simulation.restart_host(Host::Hub(OTHER_HUB), StopKind::Kill);
        simulation.run_for(SECOND);
        rotate_for_emergency(&mut simulation, &alice);
        simulation.run_for(70 * SECOND);

        assert_eq!(simulation.get_hub_status(OTHER_HUB).broadcast.stored_bulletin_count, 2);
    }
}

#[test]
fn one_hubs_flood_of_bulletins_does_not_delay_another_hubs() {
    let (mut simulation, alice, _) = start_federation();
    let inception = query_inception(&mut simulation, &alice, ALICE_HUB);
    let rotation = build_rotation(&simulation, &alice, &inception, RotationKind::Ordinary);
    let links = [10, 11].map(|hub| connect_as_hub(&mut simulation, hub, OTHER_HUB));
    // The hub then offers each bulletin's id on this link, in the order in which it stores them.
    simulation.send_frame(links[1], BroadcastFrame::Compare(Vec::new()));
    simulation.run_for(SECOND);
    let content = BulletinContent::Rotations(vec![rotation]);
    let sign_bulletin = |hub, age_ms| {
        Bulletin::sign(
            &content,
            simulation.wall_time() - SECOND / 1000 * age_ms,
            simulation.hub_key(hub),
        )
    };
    let (flood, honest) =
        ((0..500).map(|index| sign_bulletin(10, index).into()).collect(), sign_bulletin(11, 0));
    let honest_id = honest.compute_id(&content);
    simulation.pause_host(Host::Hub(OTHER_HUB));
    for (link, publications) in links.into_iter().zip([flood, vec![honest.into()]]) {
        simulation.send_frame(link, BroadcastFrame::Publish(publications));
        simulation.run_for(SECOND / 10);
    }
    simulation.resume_host(Host::Hub(OTHER_HUB));

    let position = simulation.wait_for_frame(links[1], |frame| match frame {
        Frame::Broadcast(BroadcastFrame::Offer(ids)) => ids.iter().position(|id| *id == honest_id),
        _ => None,
    });
    assert_eq!(position, 1);
}
