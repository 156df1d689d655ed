//! Lost envelopes, crashes, takeovers and restores.

use std::cell::Cell;
use std::rc::Rc;

use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::{EnvelopeKind, Frame};
use zoweave_sim::{Backup, FrameAction};

use super::*;
use crate::identity::moves::{move_agent, remove_first_hub};

fn resume_channel(room: &mut Room, owner: &Agent, members: &[&Agent]) {
    let request = CreateChannelRequest {
        resume: true,
        history: ChannelHistory::All,
        ..build_request(members)
    };
    assert_eq!(room.create_channel(owner, request).unwrap().state, ChannelState::Active);
}

#[test]
fn every_third_envelope_is_lost() {
    let (mut room, _, alice, bob) = start_room();
    let mut count = 0;
    room.simulation.set_frame_filter(move |_, receiver, frame| {
        if let (Frame::Relay(RelayFrame::Transfer(transfers)), Host::Node(_)) = (frame, receiver) {
            for transfer in transfers {
                count += 1;
                transfer.envelope.sealed.truncate(if count % 3 == 0 { 0 } else { usize::MAX });
            }
        }
        FrameAction::Deliver
    });
    let texts = Vec::from_iter((0..20).map(|number| number.to_string()));
    texts.iter().for_each(|text| _ = room.post_text(&alice, text).unwrap());
    room.simulation.run_for(WAIT);
    assert_eq!(list_texts(&room.read_all(&bob).posts), texts);
}

#[test]
fn absent_member_costs_one_window_delays_nobody_and_catches_up() {
    let (mut room, _, alice, bob) = start_room();
    room.simulation.pause_host(BOB_NODE);
    let (sent_bytes, bob_id) = (Rc::new(Cell::new(0)), bob.id);
    let counter = sent_bytes.clone();
    room.simulation.set_frame_filter(move |sender, _, frame| {
        if let Frame::Relay(
            RelayFrame::Transfer(transfers) | RelayFrame::BackgroundTransfer(transfers),
        ) = frame
        {
            let envelopes =
                transfers.iter().map(|transfer| &transfer.envelope).filter(|envelope| {
                    (sender, envelope.header.recipient, envelope.header.kind)
                        == (OWNER_NODE, bob_id, EnvelopeKind::Channel)
                });
            counter.set(
                counter.get() + envelopes.map(|envelope| envelope.size_bytes()).sum::<usize>(),
            );
        }
        FrameAction::Deliver
    });
    for _ in 0..100 {
        let (start, post) = (room.simulation.now(), PostRequest::new("x".repeat(100_000)));
        room.call::<PostReceipt>(&alice, ChannelAction::Post(post)).unwrap();
        assert!(room.simulation.now().duration_since(start) < Duration::from_millis(200));
    }
    room.simulation.run_for(Duration::from_mins(20));
    assert!((1 << 20..3 << 20).contains(&sent_bytes.get()), "{sent_bytes:?}");
    room.simulation.resume_host(BOB_NODE);
    room.simulation.run_for(WAIT);
    assert_eq!(room.read_all(&bob).posts.len(), 100);
}

#[test]
fn crash_of_any_process_fails_no_post() {
    for host in [OWNER_NODE, BOB_NODE, Host::Hub(0), Host::Hub(1)] {
        for delay_ms in [0, 2, 4, 6, 8, 12] {
            let (mut room, _, alice, bob) = start_room();
            let request = room.submit_action(&alice, build_keyed_post("first", false), WAIT);
            room.simulation.run_for(Duration::from_millis(delay_ms));
            room.simulation.restart_host(host, StopKind::PowerLoss);
            room.wait_for_result::<PostReceipt>(request).unwrap();
            room.post_text(&bob, "second").unwrap();
            room.simulation.run_for(SETTLE_TIME);
            for reader in [&alice, &bob] {
                room.assert_texts(reader, &["first", "second"]);
            }
        }
    }
}

#[test]
fn standby_continues_the_epoch_after_the_loss_of_the_active_disk() {
    let mut simulation = Simulation::new(build_options());
    simulation.add_standby(0);
    simulation.start_stopped_hosts();
    simulation.wait_for_replicas();
    let (mut room, owner, alice, bob) = start_room_with(simulation, |_| {});
    let index = room.post_text(&alice, "first").unwrap();
    room.remove_member(&owner, &bob);
    let active = room.simulation.find_active_replica(0).unwrap();
    room.simulation.wipe_replica(active);
    assert_eq!(room.post_text(&alice, "second"), Ok(index + 1));
    assert_eq!(room.post_text(&bob, "refused"), Err(ErrorCode::NotMember));
    room.assert_texts(&alice, &["first", "second"]);
}

#[test]
fn restored_member_fetches_what_it_lacks_and_repeats_no_post() {
    for is_emptied in [false, true] {
        let (mut room, _, alice, bob) = start_room();
        let backup =
            if is_emptied { Backup::default() } else { room.simulation.take_backup(ALICE_NODE) };
        let index = room.post_text(&alice, "first").unwrap();
        room.post_text(&bob, "second").unwrap();
        room.simulation.restore_host(ALICE_NODE, &backup);
        room.simulation.run_for(SETTLE_TIME);
        let receipt: PostReceipt = room.call(&alice, build_keyed_post("first", true)).unwrap();
        assert_eq!(receipt.index, index);
        for reader in [&alice, &bob] {
            room.assert_texts(reader, &["first", "second"]);
        }
    }
}

#[test]
fn restored_owner_regains_the_log_and_does_not_readmit_a_removed_member() {
    for is_emptied in [false, true] {
        let (mut room, owner, alice, bob) = start_room();
        let backup =
            if is_emptied { Backup::default() } else { room.simulation.take_backup(OWNER_NODE) };
        room.post_text(&bob, "first").unwrap();
        room.remove_member(&owner, &bob);
        let index = room.post_text(&alice, "second").unwrap();
        room.simulation.restore_host(OWNER_NODE, &backup);
        room.simulation.run_for(SETTLE_TIME);
        assert!(room.post_text(&bob, "refused").is_err());
        if !is_emptied {
            assert_eq!(room.get_state(&owner), ChannelState::Suspended);
            assert_eq!(
                room.create_channel(&owner, build_request(&[&bob])),
                Err(ErrorCode::InvalidState)
            );
        }
        resume_channel(&mut room, &owner, &[&alice]);
        assert!(room.post_text(&alice, "third").unwrap() > index);
        for reader in [&owner, &alice] {
            room.assert_texts(reader, &["first", "second", "third"]);
        }
        room.assert_texts(&bob, &["first"]);
    }
}

#[test]
fn restored_owner_adds_no_member_before_the_posts_that_it_has_lost() {
    for delay in [Duration::ZERO, SETTLE_TIME] {
        let (mut room, owner, alice, bob) = start_room();
        room.remove_member(&owner, &bob);
        let backup = room.simulation.take_backup(OWNER_NODE);
        room.post_text(&alice, "earlier").unwrap();
        room.simulation.stop_host(ALICE_NODE, StopKind::Kill);
        room.simulation.restore_host(OWNER_NODE, &backup);
        room.simulation.run_for(delay);
        let change = MembershipChange { add: vec![bob.address.clone()], ..Default::default() };
        let result = room.call::<ChannelInfo>(&owner, ChannelAction::ChangeMembers(change));

        room.simulation.start_host(ALICE_NODE);
        room.simulation.run_for(SETTLE_TIME);
        let request = CreateChannelRequest { resume: true, ..build_request(&[&alice, &bob]) };
        room.create_channel(&owner, request).unwrap();
        room.post_text(&alice, "later").unwrap();
        room.assert_texts(&owner, &["earlier", "later"]);
        room.assert_texts(&bob, &["later"]);
        assert_eq!(result, Err(ErrorCode::InvalidState));
    }
}

#[test]
fn restarted_owner_adds_a_member_once_it_has_attached() {
    let (mut room, owner, alice, bob) = start_room();
    room.remove_member(&owner, &bob);
    room.simulation.restart_host(OWNER_NODE, StopKind::Kill);
    room.add_member(&owner, &bob);
    room.post_text(&alice, "later").unwrap();
    room.assert_texts(&bob, &["later"]);
}

#[test]
fn post_that_only_an_absent_member_holds_is_neither_repeated_nor_replaced() {
    let (mut room, owner, alice, bob) = start_room();
    let backup = room.simulation.take_backup(OWNER_NODE);
    room.simulation.stop_host(BOB_NODE, StopKind::Kill);
    let alice_backup = room.simulation.take_backup(ALICE_NODE);
    let index = room.post_text(&alice, "lost").unwrap();
    let carol = room.simulation.create_agent(1, "carol");
    room.simulation.stop_host(OWNER_NODE, StopKind::Kill);
    room.simulation.stop_host(ALICE_NODE, StopKind::Kill);
    // The copy for bob expires at its hub.
    room.simulation.run_for(Duration::from_mins(10));
    room.simulation.restore_host(OWNER_NODE, &backup);
    room.simulation.start_host(BOB_NODE);
    resume_channel(&mut room, &owner, &[&alice, &bob, &carol]);
    assert!(room.post_text(&bob, "new").unwrap() > index);

    room.simulation.start_host(ALICE_NODE);
    room.simulation.run_for(SETTLE_TIME);
    room.assert_texts(&alice, &["lost", "new"]);
    let posts = room.read_all(&bob).posts;
    assert_eq!((list_texts(&posts), posts[0].follows_gap), (vec!["new"], true));
    room.simulation.restore_host(ALICE_NODE, &alice_backup);
    let result = room.call::<PostReceipt>(&alice, build_keyed_post("lost", true));
    assert_eq!(result, Err(ErrorCode::OutcomeUnknown));
}

#[test]
fn unconfirmed_entry_is_published_neither_before_nor_after_a_recovery() {
    let (mut room, owner, alice, bob) = start_room();
    let earlier_backup = room.simulation.take_backup(OWNER_NODE);
    room.simulation.set_frame_filter(|sender, _, frame| match frame {
        Frame::Session(zoweave_protocol::wire::SessionFrame::Report { reports, .. })
            if sender == OWNER_NODE =>
        {
            reports.clear();
            FrameAction::Deliver
        }
        _ => FrameAction::Deliver,
    });
    let request = room.submit_action(&alice, build_keyed_post("unconfirmed", false), SETTLE_TIME);
    assert_eq!(room.wait_for_result::<PostReceipt>(request), Err(ErrorCode::Timeout));
    for reader in [&owner, &bob] {
        room.assert_texts(reader, &[]);
    }

    let later_backup = room.simulation.take_backup(OWNER_NODE);
    room.simulation.stop_host(OWNER_NODE, StopKind::Kill);
    room.simulation.clear_frame_filter();
    room.simulation.restore_host(OWNER_NODE, &earlier_backup);
    assert_eq!(room.post_text(&alice, "confirmed"), Ok(2));
    room.simulation.restore_host(OWNER_NODE, &later_backup);
    resume_channel(&mut room, &owner, &[&alice, &bob]);
    room.post_text(&alice, "resumed").unwrap();
    for reader in [&owner, &bob] {
        room.assert_texts(reader, &["confirmed", "resumed"]);
    }
}

#[test]
fn new_member_verifies_a_post_whose_author_has_left_a_removed_hub() {
    let options = Options { node_hubs: vec![1, 0, 2, 4], ..build_options() };
    let (mut room, owner, alice, _) = start_room_with(Simulation::start(options), |request| {
        request.history = ChannelHistory::All
    });
    room.post_text(&alice, "earlier").unwrap();
    move_agent(&mut room.simulation, &alice, 3);
    remove_first_hub(&mut room.simulation);
    let carol = room.simulation.create_agent(3, "carol");
    room.add_member(&owner, &carol);

    room.call::<ChannelInfo>(&carol, ChannelAction::Join).unwrap();

    room.assert_texts(&carol, &["earlier"]);
}
