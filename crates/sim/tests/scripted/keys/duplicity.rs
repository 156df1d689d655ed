//! Promise P5 on the paths of lookups, the broadcast and pins.

use zoweave_client::types::{FailureReason, IdentityStatus, RotateRequest};
use zoweave_protocol::bulletin::BulletinContent;
use zoweave_protocol::wire::lookup::{AnswerStatus, SubmissionOutcome};
use zoweave_protocol::wire::{BroadcastFrame, LookupFrame};
use zoweave_protocol::{AlertKind, Frame, KeyEvent};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Simulation, StopKind};

use super::support::*;

/// Alice's log has three events, which Bob pins.
struct Fixture {
    simulation: Simulation,
    alice: Agent,
    bob: Agent,
    keys: SenderKeys,
    /// Conflicts with the event at sequence number 1, so its branch is the shorter one.
    fork: KeyEvent,
}

impl Fixture {
    fn new() -> Self {
        let (mut simulation, alice, bob) = start_federation();
        for _ in 0..2 {
            simulation.rotate_agent(&alice, RotateRequest::default());
        }
        exchange_message(&mut simulation, &alice, &bob);
        simulation.run_for(2 * SECOND);
        let keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
        let fork = build_fork(&simulation, &alice, &keys.log[0]);
        Self { simulation, alice, bob, keys, fork }
    }

    /// Checks that every hub and Bob's node report the fork, also after losing power.
    fn assert_frozen_everywhere(self) {
        let Self { mut simulation, alice, bob, keys, .. } = self;
        simulation.run_for(5 * SECOND);
        simulation.clear_frame_filter();
        for host in (0..HUB_COUNT).map(Host::Hub).chain([Host::Node(bob.node)]) {
            let alerts = simulation.history().list_alerts().into_iter();
            let alerts: Vec<_> = alerts
                .filter(|(source, _)| *source == host)
                .map(|(_, alert)| (alert.kind, alert.agent))
                .collect();
            assert_eq!(alerts, [(AlertKind::Duplicity, Some(alice.id))], "{host:?}");
            simulation.restart_host(host, StopKind::PowerLoss);
            simulation.run_for(SECOND / 4);
        }
        for hub in 0..HUB_COUNT {
            let status = simulation.query_hub(hub, alice.id).status;
            assert!(
                matches!(&status, AnswerStatus::Duplicitous(evidence) if evidence.verify().is_ok())
            );
        }
        assert_rejected(send_with_keys(&mut simulation, &keys, &bob, 99), "duplicitous");
    }
}

#[test]
fn fork_shown_to_the_home_hub_a_cosigner_or_another_hub_is_reported() {
    for hub in [ALICE_HUB, 2, OTHER_HUB] {
        let mut fixture = Fixture::new();
        let result = fixture.simulation.show_events(hub, vec![fixture.fork.clone()]);
        assert!(matches!(result.outcome, SubmissionOutcome::Duplicitous(_)), "{result:?}");
        fixture.assert_frozen_everywhere();
    }
}

#[test]
fn fork_shown_to_a_partitioned_hub_is_reported_after_the_partition() {
    let mut fixture = Fixture::new();
    fixture.simulation.isolate_host(Host::Hub(OTHER_HUB));
    let events = vec![fixture.keys.log[0].clone(), fixture.fork.clone()];
    let result = fixture.simulation.show_events(OTHER_HUB, events);
    assert_eq!(result.outcome, SubmissionOutcome::Unreachable);

    fixture.simulation.restart_host(Host::Hub(OTHER_HUB), StopKind::PowerLoss);
    fixture.simulation.run_for(30 * SECOND);
    fixture.simulation.heal_partitions();
    fixture.assert_frozen_everywhere();
}

#[test]
fn fork_in_a_bulletin_is_reported() {
    let mut fixture = Fixture::new();
    // Bob's node does not get the event, so the group alone must find the fork.
    fixture.simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::LaterEvents(_)))
    });
    let content = BulletinContent::Rotations(vec![fixture.fork.clone()]);
    publish_bulletin(&mut fixture.simulation, OTHER_HUB, BOB_HUB, content);
    fixture.assert_frozen_everywhere();
}

#[test]
fn fork_in_an_answer_is_reported() {
    let mut fixture = Fixture::new();
    let fork = fixture.fork.clone();
    fixture.simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Lookup(LookupFrame::Answer(answers)) = frame {
            answers[0].events = vec![fork.clone()];
        }
        FrameAction::Deliver
    });
    let info = fixture.simulation.resolve_agent(fixture.bob.node, &fixture.alice);
    assert_eq!(info.status, IdentityStatus::Duplicitous);
    fixture.assert_frozen_everywhere();
}

#[test]
fn fork_in_a_push_is_reported() {
    let mut fixture = Fixture::new();
    let fork = fixture.fork.clone();
    fixture.simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Broadcast(BroadcastFrame::LaterEvents(events)) = frame {
            *events = vec![fork.clone()];
        }
        FrameAction::Deliver
    });
    fixture.simulation.submit_rotation(&fixture.alice, RotateRequest::default());
    fixture.assert_frozen_everywhere();
}

#[test]
fn fork_in_an_envelope_is_reported_although_the_node_crashes_first() {
    let mut fixture = Fixture::new();
    fixture.simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Broadcast(BroadcastFrame::Evidence(_)))
    });
    let keys = SenderKeys { log: vec![fixture.fork.clone()], ..fixture.keys.clone() };
    assert_rejected(send_with_keys(&mut fixture.simulation, &keys, &fixture.bob, 1), "duplicitous");
    fixture.simulation.run_for(SECOND);

    fixture.simulation.restart_host(Host::Node(fixture.bob.node), StopKind::PowerLoss);
    fixture.simulation.clear_frame_filter();
    fixture.assert_frozen_everywhere();
}

#[test]
fn evidence_reaches_a_wiped_hub_and_a_node_that_never_met_the_agent() {
    let Fixture { mut simulation, alice, fork, .. } = Fixture::new();
    simulation.show_events(ALICE_HUB, vec![fork]);
    simulation.run_for(SECOND);
    simulation.restore_host(Host::Hub(OTHER_HUB), &Backup::default());
    let node = simulation.add_node(OTHER_HUB);
    simulation.start_host(Host::Node(node));
    let carol = simulation.create_agent(node, "carol");
    simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);

    let message = simulation.send_message(&carol, &alice, "hello");
    let failure = simulation.wait_for_outcome(message).failure;
    assert_eq!(failure.map(|failure| failure.reason), Some(FailureReason::Duplicitous));
}

#[test]
fn nodes_bring_back_evidence_that_every_hub_has_lost() {
    let Fixture { mut simulation, alice, fork, .. } = Fixture::new();
    simulation.show_events(ALICE_HUB, vec![fork]);
    simulation.run_for(SECOND);

    (0..HUB_COUNT).for_each(|hub| simulation.restore_disk(Host::Hub(hub), &Backup::default()));
    simulation.start_stopped_hosts();
    simulation.run_for(5 * SECOND);

    let status = simulation.query_hub(OTHER_HUB, alice.id).status;
    assert!(matches!(status, AnswerStatus::Duplicitous(_)), "{status:?}");
}
