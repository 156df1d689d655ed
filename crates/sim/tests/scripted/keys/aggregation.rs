//! While many hubs have rotations, one hub publishes them all, and no one depends on it.

use zoweave_client::types::RotateRequest;
use zoweave_hub::HubConfig;
use zoweave_protocol::bulletin::{Bulletin, BulletinContent};
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::wire::broadcast::Publication;
use zoweave_protocol::{Frame, HubId, KeyEvent, Timestamp};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Options, Simulation, StopKind};

use super::broadcast::get_status;
use super::support::*;

const LARGE_HUB_COUNT: usize = 24;
const QUOTA_BYTES: u64 = 2_000_000;
/// In the second minute of a simulation.
const AGGREGATOR: usize = 19;

/// Each hub has one node with one agent. Bob's node pins Alice.
struct BusyFederation {
    simulation: Simulation,
    agents: Vec<Agent>,
}

impl BusyFederation {
    fn start() -> Self {
        Self::start_with(|config| config.min_aggregating_hub_count = LARGE_HUB_COUNT)
    }

    fn start_with(configure: fn(&mut HubConfig)) -> Self {
        let mut simulation = Simulation::new(Options {
            hub_count: LARGE_HUB_COUNT,
            node_hubs: (0..LARGE_HUB_COUNT).collect(),
            ..Options::default()
        });
        for hub in 0..LARGE_HUB_COUNT {
            simulation.hub_config_mut(hub).rotation_quota_bytes = QUOTA_BYTES;
            configure(simulation.hub_config_mut(hub));
        }
        simulation.start_stopped_hosts();
        let agents =
            Vec::from_iter((0..LARGE_HUB_COUNT).map(|node| simulation.create_agent(node, "agent")));
        exchange_message(&mut simulation, &agents[ALICE_HUB], &agents[BOB_HUB]);
        simulation.run_for(70 * SECOND);
        let mut federation = Self { simulation, agents };
        federation.rotate_other_agents();
        federation
    }

    /// Rotates all agents except Alice, in half a second.
    fn rotate_other_agents(&mut self) {
        for agent in &self.agents[1..] {
            self.simulation.submit_rotation(agent, RotateRequest::emergency(false));
            self.simulation.run_for(SECOND / 100);
        }
        self.simulation.run_for(SECOND / 4);
    }

    /// Returns the milliseconds until Bob's node has the rotation.
    fn measure_revocation(&mut self, sequence_number: u32) -> u128 {
        let (alice, started_at) = (&self.agents[ALICE_HUB], self.simulation.now());
        self.simulation.submit_rotation(alice, RotateRequest::emergency(false));
        self.simulation
            .wait_until(|simulation| has_pin(simulation, BOB_HUB, alice, sequence_number));
        self.simulation.now().duration_since(started_at).as_millis()
    }

    fn build_rotation_of_alice(&mut self) -> KeyEvent {
        let (simulation, alice) = (&mut self.simulation, &self.agents[ALICE_HUB]);
        let inception = query_inception(simulation, alice, ALICE_HUB);
        build_rotation(simulation, alice, &inception, RotationKind::Ordinary)
    }

    /// Rotates Alice, and returns the event that her hub submits. The aggregator's process never gets it.
    fn intercept_submission(&mut self) -> KeyEvent {
        let (recorder, submissions) = std::sync::mpsc::channel();
        self.simulation.set_frame_filter(move |_, _, frame| match frame {
            Frame::Broadcast(BroadcastFrame::Submit(events)) => {
                _ = recorder.send(events[0].clone());
                FrameAction::Drop
            }
            _ => FrameAction::Deliver,
        });
        self.simulation.submit_rotation(&self.agents[ALICE_HUB], RotateRequest::emergency(false));
        self.simulation.run_for(SECOND / 20);
        submissions.try_recv().unwrap()
    }

    /// Acts as the aggregator, and gives the group of `home` a bulletin that it does not forward.
    fn publish_to_group(&mut self, home: usize, event: KeyEvent, issued_at: Timestamp) {
        let content = BulletinContent::Rotations(vec![event]);
        let bulletin = Bulletin::sign(&content, issued_at, self.simulation.hub_key(AGGREGATOR));
        let publication =
            Publication { bulletin, direct_recipients: (0..LARGE_HUB_COUNT).collect() };
        let federation = self.simulation.federation();
        let cosigners = &federation.get_group(self.simulation.hub_id(home)).unwrap().cosigners;
        let hubs = Vec::from_iter(cosigners.iter().filter_map(|&hub| federation.get_index(hub)));
        for hub in hubs.into_iter().chain([home]) {
            let link = connect_as_hub(&mut self.simulation, AGGREGATOR, hub);
            self.simulation.send_frame(link, BroadcastFrame::Publish(vec![publication.clone()]));
        }
    }

    /// Submits `events` as [`OTHER_HUB`], and returns whether `hub` accepts them.
    fn submit_events(&mut self, hub: usize, events: Vec<KeyEvent>) -> bool {
        let link = connect_as_hub(&mut self.simulation, OTHER_HUB, hub);
        self.simulation.send_frame(link, BroadcastFrame::Submit(events));
        self.simulation.run_for(SECOND / 100);
        !self.simulation.take_frames(link).iter().any(|frame| {
            matches!(frame, Frame::Broadcast(BroadcastFrame::Declined) | Frame::Error(_))
        })
    }
}

#[test]
fn rotations_of_many_hubs_share_bulletins() {
    let mut federation = BusyFederation::start();
    let before = get_status(&mut federation.simulation, OTHER_HUB);
    (0..4).for_each(|_| federation.rotate_other_agents());
    federation.simulation.run_for(90 * SECOND);

    let after = get_status(&mut federation.simulation, OTHER_HUB);
    assert_eq!(after.new_event_count - before.new_event_count, 4 * 23);
    assert_eq!(after.received_event_count - before.received_event_count, 4 * 23);
    let bulletin_count = after.stored_bulletin_count - before.stored_bulletin_count;
    assert!(bulletin_count <= 12, "bulletin_count {bulletin_count}");
}

#[test]
fn lone_rotation_after_a_busy_period_goes_to_no_aggregator() {
    let mut federation = BusyFederation::start();
    federation.simulation.run_for(4 * SECOND);
    let submission_count = sum_frames(&mut federation.simulation, |_, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::Submit(_))).into()
    });

    assert!(federation.measure_revocation(1) < 20);
    assert_eq!(submission_count.get(), 0);
}

#[test]
fn rotation_passes_a_dead_a_paused_or_a_dishonest_aggregator() {
    let faults: [(fn(&mut Simulation), _); 4] = [
        (|simulation| simulation.stop_host(Host::Hub(AGGREGATOR), StopKind::Kill), 0..20),
        (|simulation| simulation.pause_host(Host::Hub(AGGREGATOR)), 1000..1050),
        (drop_submissions, 1000..1050),
        (
            |simulation| {
                drop_submissions(simulation);
                let (sender, receiver) = (Host::Hub(AGGREGATOR), Host::Hub(ALICE_HUB));
                simulation.inject_frame(sender, receiver, BroadcastFrame::Declined);
                simulation.run_for(SECOND / 100);
            },
            0..20,
        ),
    ];
    for (inject_fault, expected_ms) in faults {
        let mut federation = BusyFederation::start();
        inject_fault(&mut federation.simulation);

        let duration_ms = federation.measure_revocation(1);
        assert!(expected_ms.contains(&duration_ms), "{duration_ms} ms, expected {expected_ms:?}");
        assert!(federation.measure_revocation(2) < 150);
    }
}

fn drop_submissions(simulation: &mut Simulation) {
    simulation.filter_frames(FrameAction::Drop, |_, receiver, frame| {
        receiver == Host::Hub(AGGREGATOR)
            && matches!(frame, Frame::Broadcast(BroadcastFrame::Submit(_)))
    });
}

#[test]
fn rotation_is_published_again_if_its_aggregator_exhausts_its_quota() {
    let mut federation = BusyFederation::start();
    let home = federation.simulation.hub_id(ALICE_HUB);
    let own_copy_count = sum_frames(&mut federation.simulation, move |_, frame| {
        let Frame::Broadcast(BroadcastFrame::Publish(publications)) = frame else { return 0 };
        publications.iter().filter(|publication| publication.bulletin.origin == home).count()
    });
    let inception = query_inception(&mut federation.simulation, &federation.agents[1], 1);
    let (simulation, alice) = (&mut federation.simulation, &federation.agents[ALICE_HUB]);
    rotate_for_emergency(simulation, alice);
    simulation.run_for(2 * SECOND);
    for variant in 1..=100 {
        let content = BulletinContent::Rotations(vec![corrupt_event(&inception, variant); 64]);
        publish_bulletin(simulation, AGGREGATOR, OTHER_HUB, content);
    }
    simulation.run_for(10 * SECOND);
    assert_eq!(own_copy_count.get(), 0);

    simulation.run_for(50 * SECOND);
    assert_eq!(own_copy_count.get(), LARGE_HUB_COUNT - 1);
}

#[test]
fn false_event_at_the_aggregator_does_not_delay_the_true_one() {
    for wait in [SECOND / 1000, SECOND / 2] {
        let mut federation = BusyFederation::start();
        let event = federation.build_rotation_of_alice();
        federation
            .simulation
            .submit_rotation(&federation.agents[1], RotateRequest::emergency(false));
        federation.simulation.run_for(SECOND / 50);
        assert!(federation.submit_events(AGGREGATOR, vec![corrupt_event(&event, 1)]));
        federation.simulation.run_for(wait);

        assert!(!federation.submit_events(AGGREGATOR, vec![corrupt_event(&event, 2)]));
        assert!(federation.measure_revocation(1) < 30);
    }
}

#[test]
fn hub_declines_submissions_outside_its_turn_and_beyond_its_limits() {
    let mut federation = BusyFederation::start();
    let event = federation.build_rotation_of_alice();
    assert!(!federation.submit_events(BOB_HUB, vec![event.clone()]));
    assert!(!federation.submit_events(AGGREGATOR, vec![event.clone(); 17]));

    let verdicts = [(); 20].map(|()| federation.submit_events(AGGREGATOR, vec![event.clone(); 16]));
    assert!(verdicts[..8].iter().all(|is_accepted| *is_accepted), "{verdicts:?}");
    assert!(verdicts.contains(&false));

    let inception = query_inception(&mut federation.simulation, &federation.agents[1], 1);
    for variant in 1..=20 {
        let content = BulletinContent::Rotations(vec![corrupt_event(&inception, variant); 64]);
        publish_bulletin(&mut federation.simulation, AGGREGATOR, OTHER_HUB, content);
    }
    federation.simulation.run_for(10 * SECOND);
    assert!(!federation.submit_events(AGGREGATOR, vec![event]));
}

#[test]
fn false_versions_that_expire_before_they_spread_do_not_displace_the_true_one() {
    let mut federation = BusyFederation::start();
    let (alice, bob) = (federation.agents[ALICE_HUB].clone(), federation.agents[BOB_HUB].clone());
    let old_keys = copy_keys(&mut federation.simulation, &alice, ALICE_HUB);
    federation.simulation.stop_host(Host::Node(bob.node), StopKind::Kill);
    let event = federation.intercept_submission();

    // The hubs' pending offers leave first.
    federation.simulation.run_for(SECOND * 3 / 5);
    let now = federation.simulation.wall_time();
    let issued_at = now - 2 * federation.simulation.settings().notice_ttl + SECOND / 200;
    for variant in [1, 2] {
        federation.publish_to_group(BOB_HUB, corrupt_event(&event, variant), issued_at);
    }
    federation.simulation.run_for(SECOND / 20);
    federation.publish_to_group(ALICE_HUB, event, now);
    federation.simulation.run_for(130 * SECOND);

    federation.simulation.start_stopped_hosts();
    federation.simulation.run_for(2 * SECOND);
    assert_rejected(send_with_keys(&mut federation.simulation, &old_keys, &bob, 1), "revoked");
}

#[test]
fn offers_spread_a_bulletin_that_the_aggregator_gives_only_to_the_agents_group() {
    let mut federation = BusyFederation::start();
    let event = federation.intercept_submission();
    federation.simulation.run_for(SECOND * 9 / 10);
    let count_events = |simulation: &mut Simulation| {
        Vec::from_iter((0..LARGE_HUB_COUNT).map(|hub| get_status(simulation, hub).new_event_count))
    };
    assert_eq!(count_events(&mut federation.simulation), [23; LARGE_HUB_COUNT]);

    federation.publish_to_group(ALICE_HUB, event, federation.simulation.wall_time());
    federation.simulation.run_for(SECOND);
    assert_eq!(count_events(&mut federation.simulation), [24; LARGE_HUB_COUNT]);
}

#[test]
fn restored_hub_gets_a_rotation_whose_aggregator_exhausts_its_quota_later() {
    let mut federation = BusyFederation::start();
    let inception = query_inception(&mut federation.simulation, &federation.agents[1], 1);
    let (simulation, alice) = (&mut federation.simulation, &federation.agents[ALICE_HUB]);
    simulation.stop_host(Host::Node(BOB_HUB), StopKind::Kill);
    rotate_for_emergency(simulation, alice);
    simulation.run_for(120 * SECOND);
    simulation.restart_host(Host::Hub(ALICE_HUB), StopKind::Kill);
    simulation.run_for(5 * SECOND);
    // The node's second hub would reveal the rotation.
    for hub in (0..LARGE_HUB_COUNT).filter(|&hub| hub != BOB_HUB) {
        simulation.partition_hosts(&[Host::Node(BOB_HUB)], &[Host::Hub(hub)]);
    }

    // The flood is faster than the restored hub's neighbors.
    simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
        receiver == Host::Hub(BOB_HUB)
            && matches!(frame, Frame::Broadcast(BroadcastFrame::Fetched { .. }))
    });
    simulation.restore_host(Host::Hub(BOB_HUB), &Backup::default());
    simulation.run_for(SECOND / 10);
    for (length, variants) in [(64, 1..=100), (1, 101..=200)] {
        for variant in variants {
            let events = vec![corrupt_event(&inception, variant); length];
            publish_bulletin(simulation, AGGREGATOR, BOB_HUB, BulletinContent::Rotations(events));
        }
        simulation.run_for(SECOND / 10);
    }
    simulation.clear_frame_filter();
    simulation.run_for(70 * SECOND);

    simulation.start_stopped_hosts();
    simulation.run_for(2 * SECOND);
    assert!(has_pin(simulation, BOB_HUB, alice, 1));
}

#[test]
fn rotations_of_invented_hubs_make_no_hub_aggregate() {
    let (mut simulation, alice, _) = start_federation();
    for hub in 0..HUB_COUNT {
        simulation.hub_config_mut(hub).min_aggregating_hub_count = HUB_COUNT;
        simulation.restart_host(Host::Hub(hub), StopKind::Graceful);
        simulation.run_for(3 * SECOND);
    }
    let submission_count = sum_frames(&mut simulation, |_, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::Submit(_))).into()
    });
    let build_event = |seed| build_foreign_evidence(HubId([seed; 32]), seed).branches()[0].clone();
    simulation.run_for(70 * SECOND);
    for first_seed in [0, 16] {
        let events = Vec::from_iter((first_seed..first_seed + 16).map(build_event));
        publish_bulletin(&mut simulation, OTHER_HUB, ALICE_HUB, BulletinContent::Rotations(events));
        simulation.run_for(SECOND / 2);
    }

    rotate_for_emergency(&mut simulation, &alice);
    assert_eq!(submission_count.get(), 0);
}

#[test]
fn no_hub_of_a_small_federation_accepts_submissions() {
    let (mut simulation, ..) = start_federation();
    let event = build_foreign_evidence(simulation.hub_id(OTHER_HUB), 0).branches()[0].clone();
    for hub in 0..HUB_COUNT {
        let link = connect_as_hub(&mut simulation, (hub + 1) % HUB_COUNT, hub);
        simulation.send_frame(link, BroadcastFrame::Submit(vec![event.clone()]));
    }
    simulation.run_for(SECOND);
    assert_eq!(get_status(&mut simulation, BOB_HUB).stored_bulletin_count, 0);
}

#[test]
fn dishonest_hub_delays_no_revocation_and_stores_nothing_in_a_busy_federation_of_24() {
    let mut federation = BusyFederation::start_with(|_| {});
    let event = federation.build_rotation_of_alice();
    assert!(!federation.submit_events(AGGREGATOR, vec![corrupt_event(&event, 1)]));

    drop_submissions(&mut federation.simulation);
    let duration_ms = federation.measure_revocation(1);
    assert!(duration_ms < 30, "{duration_ms} ms");
}

#[test]
#[should_panic(expected = "bug 93.3: the revocation took")]
fn dishonest_aggregator_delays_no_revocation_beyond_a_second() {
    let mut federation = BusyFederation::start();
    drop_submissions(&mut federation.simulation);
    let duration_ms = federation.measure_revocation(1);
    assert!(duration_ms < 1000, "bug 93.3: the revocation took {duration_ms} ms");
}

#[test]
#[should_panic(expected = "bug 93.3: false events are stored beyond their sender's quota")]
fn hub_that_has_used_its_quota_has_nothing_stored_by_an_aggregator() {
    let mut federation = BusyFederation::start();
    let event = federation.build_rotation_of_alice();
    let inception = query_inception(&mut federation.simulation, &federation.agents[1], 1);
    for (length, variants) in [(64, 1..=100), (1, 101..=200)] {
        for variant in variants {
            let content =
                BulletinContent::Rotations(vec![corrupt_event(&inception, variant); length]);
            publish_bulletin(&mut federation.simulation, OTHER_HUB, AGGREGATOR, content);
        }
        federation.simulation.run_for(5 * SECOND);
    }
    let expected = get_status(&mut federation.simulation, BOB_HUB).stored_bulletin_count;

    federation.submit_events(AGGREGATOR, vec![corrupt_event(&event, 1)]);
    federation.simulation.run_for(SECOND);

    let actual = get_status(&mut federation.simulation, BOB_HUB).stored_bulletin_count;
    assert_eq!(actual, expected, "bug 93.3: false events are stored beyond their sender's quota");
}
