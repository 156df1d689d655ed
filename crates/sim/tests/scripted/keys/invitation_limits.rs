//! An invitation's links share its limits, and other invitations are not affected.

use std::num::{NonZeroU64, NonZeroUsize};

use zoweave_client::types::RotateRequest;
use zoweave_hub::SessionLimits;
use zoweave_hub::limits::Limit;
use zoweave_protocol::Frame;
use zoweave_protocol::bulletin::BulletinContent;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::broadcast::{MAX_LATER_EVENT_SPAN, WatchEntry};
use zoweave_protocol::wire::session::AgentSetDigest;
use zoweave_protocol::wire::session::LoginPurpose;
use zoweave_protocol::wire::{BroadcastFrame, DirectoryFrame, SessionFrame};
use zoweave_sim::{Agent, Host, Options, Simulation, StopKind};

use super::support::*;

fn start_with_limits(limits: SessionLimits) -> (Simulation, Agent) {
    let mut simulation =
        Simulation::new(Options { node_hubs: vec![ALICE_HUB], ..Options::default() });
    simulation.hub_config_mut(ALICE_HUB).session_limits = limits;
    simulation.start_stopped_hosts();
    let alice = simulation.create_agent(0, "alice");
    (simulation, alice)
}

#[test]
fn link_beyond_the_limit_is_refused_until_another_closes() {
    let links = NonZeroUsize::new(2).unwrap();
    let (mut simulation, _) =
        start_with_limits(SessionLimits { links, ..SessionLimits::default() });
    let [invitation, other] = [(); 2].map(|()| simulation.create_invitation(ALICE_HUB));
    let [first_link, _] = [(); 2].map(|()| join_hub(&mut simulation, invitation.clone()).unwrap());

    let refusal = join_hub(&mut simulation, invitation.clone()).unwrap_err();

    assert!(refusal.starts_with("3 links") && refusal.ends_with("limit of 2"), "{refusal}");
    assert_eq!(count_refusals(&mut simulation, ALICE_HUB, Limit::Links), 1);
    join_hub(&mut simulation, other).unwrap();
    simulation.close_link(first_link);
    simulation.run_for(SECOND);
    join_hub(&mut simulation, invitation).unwrap();
}

#[test]
fn watches_listings_and_searches_share_a_budget_that_new_links_do_not_renew() {
    const READ_BURST: u64 = 200;
    let (mut simulation, alice) = start_with_limits(SessionLimits {
        reads_per_second: NonZeroU64::new(READ_BURST / 20).unwrap(),
        read_burst: READ_BURST,
        ..SessionLimits::default()
    });
    let entries = vec![WatchEntry { agent: alice.id, tip: simulation.get_agent_info(&alice).tip }];
    let (owner_tag, known_agents) =
        (get_secret(&simulation, &alice).derive_owner_tag(), AgentSetDigest::default());
    let hub = simulation.hub_id(ALICE_HUB);
    let requests: [Frame; 3] = [
        BroadcastFrame::Watch { entries, tag: None }.into(),
        SessionFrame::ListRegistrations { owner_tag, after: None, known_agents }.into(),
        DirectoryFrame::Search { tag: 0, hub, query: String::new(), limit: 1 }.into(),
    ];

    for request in requests {
        let invitation = simulation.create_invitation(ALICE_HUB);
        let link = join_hub(&mut simulation, invitation.clone()).unwrap();
        (0..2 * READ_BURST).for_each(|_| simulation.send_frame(link, request.clone()));
        simulation.run_for(SECOND);

        assert!(simulation.get_link(link).is_closed, "{request:?}");
        let refusal = join_hub(&mut simulation, invitation.clone()).unwrap_err();
        assert!(refusal.contains("limit of 10 per second"), "{refusal}");
        simulation.run_for(15 * SECOND);
        join_hub(&mut simulation, invitation).unwrap();
    }
    assert_eq!(count_refusals(&mut simulation, ALICE_HUB, Limit::Reads), 6);
}

#[test]
fn false_events_of_another_hub_do_not_use_up_the_reads_of_a_watching_node() {
    let (mut simulation, alice) = start_with_limits(SessionLimits {
        reads_per_second: NonZeroU64::MIN,
        read_burst: 200,
        ..SessionLimits::default()
    });
    let peer_node = simulation.add_node(1);
    simulation.start_stopped_hosts();
    let peers = ["bob", "carol"].map(|name| simulation.create_agent(peer_node, name));
    for peer in &peers {
        exchange_message(&mut simulation, &alice, peer);
        let mut event = query_inception(&mut simulation, peer, 1);
        let versions = (0..MAX_LATER_EVENT_SPAN).flat_map(|_| {
            event = build_rotation(&simulation, peer, &event, RotationKind::Ordinary);
            [1, 2].map(|variant| corrupt_event(&event, variant))
        });
        let content = BulletinContent::Rotations(versions.collect());
        publish_bulletin(&mut simulation, 2, ALICE_HUB, content);
    }
    simulation.run_for(SECOND);

    simulation.restart_host(Host::Node(0), StopKind::Graceful);
    simulation.run_for(SECOND);

    assert_eq!(count_refusals(&mut simulation, ALICE_HUB, Limit::Reads), 0);
    exchange_message(&mut simulation, &alice, &peers[0]);
}

#[test]
fn links_that_never_use_their_grants_share_one_turn() {
    let (mut simulation, alice) = start_with_limits(SessionLimits::default());
    let invitation = simulation.create_invitation(ALICE_HUB);
    for _ in 0..200 {
        let link = join_hub(&mut simulation, invitation.clone()).unwrap();
        simulation.send_frame(
            link,
            SessionFrame::RequestLogins {
                purpose: LoginPurpose::RoutineRotations,
                login_count: u32::MAX,
            },
        );
    }
    // The first rotation in a second needs no grant.
    simulation.rotate_agent(&alice, RotateRequest::default());

    simulation.submit_rotation(&alice, RotateRequest::default());
    simulation.run_for(SECOND);

    assert_eq!(simulation.get_agent_info(&alice).tip.sequence_number, 2);
}
