//! A follower that forges positions, batches or acknowledgements does no lasting damage. As in
//! `session_log`, bob is on node 1 and hub 1.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_protocol::Frame;
use zoweave_protocol::wire::feed::{Comparison, FeedReply, FeedRequest, Position};
use zoweave_protocol::wire::view::{Trust, ViewBody, ViewReply};
use zoweave_sim::{Agent, FrameAction, Host, Simulation, StopKind};

use crate::quorum_log::kill_with_frames;
use crate::rollbacks::store_message;
use crate::session_log::{
    HOME, NODE, SETTLE_TIME, deliver_message, get_view, has_reports, is_processed_at_most_once,
    list_other_hubs, lose_claim_of, start_pair, take_backups, wait_for_fence,
};

/// Lets `forge` change what `hub` sends in bob's group. Its votes arrive first.
fn forge_frames(
    simulation: &mut Simulation,
    hub: usize,
    mut forge: impl FnMut(&mut ViewBody) + 'static,
) {
    let home = simulation.hub_id(1);
    for other in (0..simulation.hub_count()).filter(|other| ![1, hub].contains(other)) {
        simulation.add_round_trip(HOME, Host::Hub(other), SETTLE_TIME / 100);
    }
    simulation.set_frame_filter(move |sender, _, frame| {
        if let Frame::View(frame) = frame
            && (sender, frame.home) == (Host::Hub(hub), home)
        {
            forge(&mut frame.body);
        }
        FrameAction::Deliver
    });
}

/// `hub` claims an empty log at the position that `forge` derives from its own.
fn forge_position(simulation: &mut Simulation, hub: usize, forge: fn(Position) -> Position) {
    forge_frames(simulation, hub, move |body| match body {
        ViewBody::Reply(ViewReply::Voted { log: Some(state), status, .. }) => {
            (state.position, status.trust) = (forge(state.position), Trust::Writer);
        }
        ViewBody::FeedReply(FeedReply::Start(start)) => {
            start.state.position = forge(start.state.position);
            start.comparison = Comparison::Buckets(Vec::new());
        }
        ViewBody::FeedReply(FeedReply::EntryList { entries, .. }) => entries.clear(),
        ViewBody::FeedReply(FeedReply::Entries(entries)) => entries.fill(None),
        _ => {}
    });
}

/// Crashes the home hub and the node. Returns whether bob then attaches without a recovery.
fn keeps_entry(simulation: &mut Simulation, bob: &Agent) -> bool {
    [HOME, NODE].into_iter().for_each(|host| simulation.stop_host(host, StopKind::Kill));
    simulation.start_stopped_hosts();
    wait_for_fence(simulation, bob) == 0
}

#[test]
fn forged_index_removes_no_entry_and_crashes_no_hub() {
    let forgeries: [fn(Position) -> Position; 3] = [
        |position| Position { index: position.index + 1, ..position },
        |position| Position { index: u64::MAX - 2, ..position },
        |position| Position { index: u64::MAX, ..position },
    ];
    for forge in forgeries {
        let (mut simulation, alice, bob) = start_pair(6);
        forge_position(&mut simulation, 5, forge);
        assert!(keeps_entry(&mut simulation, &bob));
        simulation.clear_frame_filter();
        (0..3).for_each(|_| _ = deliver_message(&mut simulation, &alice, &bob));
    }
}

#[test]
fn forged_tag_removes_no_entry_in_a_group_of_six() {
    let (mut simulation, _, bob) = start_pair(6);
    forge_position(&mut simulation, 5, |position| Position { tag: position.tag + 1, ..position });
    assert!(keeps_entry(&mut simulation, &bob));
}

#[test]
fn tag_above_the_proposers_number_is_ignored() {
    let (mut simulation, _, bob) = start_pair(6);
    simulation.stop_host(Host::Hub(4), StopKind::Kill);
    forge_position(&mut simulation, 5, |position| Position { tag: u64::MAX, ..position });
    [HOME, NODE].into_iter().for_each(|host| simulation.stop_host(host, StopKind::Kill));
    [HOME, NODE].into_iter().for_each(|host| simulation.start_host(host));
    assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
}

#[test]
fn forged_acknowledgements_count_as_one_rollback() {
    let (mut simulation, alice, bob) = start_pair(6);
    let message = store_message(&mut simulation, &alice, &bob);
    let followers = list_other_hubs(&[HOME]);
    // The dishonest follower acknowledges the batch, and then has never stored it.
    let backups = take_backups(&mut simulation, &[HOME, followers[3], followers[4]]);
    let node_backup = simulation.take_backup(NODE);
    simulation.set_frame_filter(move |sender, receiver, frame| {
        let Frame::View(frame) = frame else { return FrameAction::Deliver };
        match &mut frame.body {
            ViewBody::FeedRequest(FeedRequest::Acknowledge { index, .. })
                if sender == followers[1] =>
            {
                *index = u64::MAX
            }
            body if followers[..2].contains(&receiver) && has_reports(body) => {
                return FrameAction::Hold;
            }
            _ => {}
        }
        FrameAction::Deliver
    });
    lose_claim_of(&mut simulation, &bob, message);
    backups.iter().for_each(|(hub, backup)| simulation.restore_disk(*hub, backup));
    kill_with_frames(&mut simulation, HOME);
    assert!(is_processed_at_most_once(&mut simulation, message, &node_backup));
}

fn corrupt_body(rng: &mut ChaCha8Rng, body: &mut ViewBody) {
    let mut corrupt_number = |number: &mut u64| {
        let numbers =
            [*number, *number, 0, number.wrapping_add(1), number.wrapping_sub(1), u64::MAX];
        *number = *numbers.choose(rng).unwrap();
    };
    match body {
        ViewBody::Reply(ViewReply::Voted { log: Some(state), .. })
        | ViewBody::FeedRequest(FeedRequest::Open { state, .. }) => {
            [&mut state.position.tag, &mut state.position.index]
                .into_iter()
                .for_each(corrupt_number);
            state.is_dirty = rng.random_ratio(1, 4);
        }
        ViewBody::FeedRequest(FeedRequest::Acknowledge { index, .. }) => corrupt_number(index),
        ViewBody::FeedReply(FeedReply::Start(start)) => {
            corrupt_number(&mut start.state.position.index)
        }
        ViewBody::FeedReply(FeedReply::Batches { first_index, batches, common_index }) => {
            [first_index, common_index, &mut batches[0].tag].into_iter().for_each(corrupt_number);
            batches[0].reports.truncate(rng.random_range(..2usize));
        }
        ViewBody::FeedReply(FeedReply::EntryList { bucket_count, .. }) => {
            *bucket_count = rng.random_range(0..3)
        }
        _ => {}
    }
}

#[test]
fn every_member_is_trusted_again_after_corrupt_frames_during_view_changes() {
    for seed in 0..40 {
        let hub_count = [3, 4, 6][seed % 3];
        let (mut simulation, alice, bob) = start_pair(hub_count);
        let [mut rng, mut forger_rng] =
            [seed, !seed].map(|seed| ChaCha8Rng::seed_from_u64(seed as u64));
        let hub = *[0, 2].choose(&mut rng).unwrap();
        forge_frames(&mut simulation, hub, move |body| corrupt_body(&mut forger_rng, body));
        for _ in 0..12 {
            simulation.send_message(&bob, &alice, "hello");
            let hub = Host::Hub(*[1, rng.random_range(..hub_count)].choose(&mut rng).unwrap());
            simulation.stop_host(hub, StopKind::Kill);
            simulation.run_for(SETTLE_TIME / rng.random_range(1..100));
            simulation.start_host(hub);
            simulation.run_for(SETTLE_TIME / rng.random_range(1..10));
        }
        simulation.clear_frame_filter();
        simulation.restart_host(Host::Hub(hub), StopKind::Kill);
        simulation.run_for(SETTLE_TIME * 10);

        let view = get_view(&mut simulation);
        deliver_message(&mut simulation, &alice, &bob);
        simulation.run_for(SETTLE_TIME * 10);
        for hub in 0..hub_count {
            let views = simulation.get_hub_status(hub).views;
            assert!(
                views.iter().all(|view| view.is_trusted && !view.is_copying),
                "seed={seed} hub={hub}"
            );
        }
        assert_eq!(
            (get_view(&mut simulation), view.primary),
            (view, simulation.hub_id(1)),
            "seed={seed}"
        );
    }
}
