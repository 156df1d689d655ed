//! While many hubs have rotations, one hub publishes them all, and no one depends on it.

use zoweave_client::types::RotateRequest;
use zoweave_protocol::bulletin::BulletinContent;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::{Frame, KeyEvent};
use zoweave_sim::{Agent, FrameAction, Host, Options, Simulation, StopKind};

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
        let mut simulation = Simulation::new(Options {
            hub_count: LARGE_HUB_COUNT,
            node_hubs: (0..LARGE_HUB_COUNT).collect(),
            ..Options::default()
        });
        for hub in 0..LARGE_HUB_COUNT {
            simulation.hub_config_mut(hub).rotation_quota_bytes = QUOTA_BYTES;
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
