//! A flood of valid rotations or forks keeps only the flooder's own out of the broadcast.

use zoweave_client::types::{AgentState, RotateRequest};
use zoweave_hub::{Command, Reply};
use zoweave_protocol::bulletin::{Bulletin, BulletinContent};
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_protocol::{AgentId, AlertKind, Evidence, Settings};
use zoweave_sim::{Agent, Host, Simulation, StopKind};

use super::support::*;

/// Half of it holds about 35 bulletins of one rotation.
const QUOTA_BYTES: u64 = 60_000;
/// More than half of the quotas of all six hubs of a group hold.
const FLOOD_ROTATION_COUNT: usize = 240;
const COSIGNER_HUB: usize = 1;

/// Returns a federation with a small quota, in which Bob's node has pinned Alice.
fn start_with_small_quota() -> (Simulation, Agent, Agent) {
    let (mut simulation, alice, bob) = start_federation();
    set_rotation_quota(&mut simulation, QUOTA_BYTES);
    exchange_message(&mut simulation, &alice, &bob);
    (simulation, alice, bob)
}

/// Creates an agent on a new node, and so under a new invitation.
fn invite_agent(simulation: &mut Simulation, hub: usize) -> Agent {
    let node = simulation.add_node(hub);
    simulation.start_host(Host::Node(node));
    simulation.create_agent(node, "invited")
}

fn add_node_with_invitation_of(simulation: &mut Simulation, agent: &Agent) -> usize {
    let node = simulation.add_node(ALICE_HUB);
    simulation.node_config_mut(node).invitation =
        simulation.node_config_mut(agent.node).invitation.clone();
    simulation.start_host(Host::Node(node));
    node
}

fn flood_rotations(
    simulation: &mut Simulation,
    agent: &Agent,
    request: &RotateRequest,
    count: usize,
) {
    for _ in 0..count {
        simulation.rotate_agent(agent, request.clone());
        simulation.run_for(SECOND / 8);
    }
    simulation.run_for(2 * SECOND);
}

fn exhaust_shares(simulation: &mut Simulation, agent: &Agent) {
    for request in [RotateRequest::default(), RotateRequest::emergency(false)] {
        flood_rotations(simulation, agent, &request, FLOOD_ROTATION_COUNT);
    }
}

fn expire_rotations(simulation: &mut Simulation) {
    let retention_ms = (2 * Settings::default().notice_ttl).as_millis() as i64;
    simulation.hosts().for_each(|host| simulation.set_clock_offset(host, retention_ms));
    // A step of the clock counts after a minute, and deletion runs once a minute.
    simulation.run_for(121 * SECOND);
}

/// Rotates `agent`, and returns whether Bob's node learns of it within 2 s.
fn is_rotation_pushed(simulation: &mut Simulation, agent: &Agent, request: RotateRequest) -> bool {
    let sequence_number = simulation.get_agent_info(agent).tip.sequence_number + 1;
    simulation.submit_rotation(agent, request);
    simulation.run_for(2 * SECOND);
    has_pin(simulation, 1, agent, sequence_number)
}

/// Whether evidence against `agent` has reached a hub that has no node and is not in its group.
fn has_evidence(simulation: &mut Simulation, agent: AgentId) -> bool {
    matches!(simulation.call_hub(OTHER_HUB, Command::GetEvidence(agent)), Reply::Evidence(Some(_)))
}

/// Acts as a node of Alice's hub with a new invitation.
fn report_evidence(simulation: &mut Simulation, reports: impl IntoIterator<Item = Evidence>) {
    let invitation = simulation.create_invitation(ALICE_HUB);
    let link = join_hub(simulation, invitation).unwrap();
    for evidence in reports {
        simulation.send_frame(link, BroadcastFrame::Evidence(evidence));
    }
    simulation.run_for(SECOND);
}

#[test]
fn flooding_invitation_displaces_only_its_own_rotations_and_is_named_in_an_alert() {
    let (mut simulation, alice, bob) = start_with_small_quota();
    let [flooder, carol] = [ALICE_HUB, COSIGNER_HUB].map(|hub| invite_agent(&mut simulation, hub));
    exchange_message(&mut simulation, &carol, &bob);

    exhaust_shares(&mut simulation, &flooder);

    for agent in [&alice, &carol] {
        assert!(is_rotation_pushed(&mut simulation, agent, RotateRequest::default()));
        assert!(is_rotation_pushed(&mut simulation, agent, RotateRequest::emergency(false)));
    }
    let invitation = simulation.node_config_mut(flooder.node).invitation.id.to_string();
    let mut alerts = simulation.history().list_alerts();
    alerts.retain(|(_, alert)| alert.kind == AlertKind::LimitReached);
    assert_eq!(alerts.len(), 6, "one alert per member of the group: {alerts:?}");
    assert!(alerts.iter().all(|(_, alert)| alert.detail.contains(&invitation)), "{alerts:?}");
}

#[test]
fn cosigners_distinguish_invitations_without_the_home_hub() {
    let (mut simulation, alice, _) = start_with_small_quota();
    let flooder = invite_agent(&mut simulation, ALICE_HUB);
    let mut event = query_inception(&mut simulation, &flooder, ALICE_HUB);
    simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);

    for _ in 0..FLOOD_ROTATION_COUNT {
        event = build_rotation(&simulation, &flooder, &event, RotationKind::Ordinary);
        for cosigner in 1..=5 {
            simulation.show_events(cosigner, vec![event.clone()]);
        }
    }
    simulation.run_for(2 * SECOND);

    for _ in 0..2 {
        assert!(is_rotation_pushed(&mut simulation, &alice, RotateRequest::emergency(false)));
    }
}

#[test]
fn hub_with_many_flooding_invitations_displaces_no_other_group() {
    let (mut simulation, _, bob) = start_with_small_quota();
    let dave_hub = find_cosigned_hub(&simulation, COSIGNER_HUB);
    let [carol, dave] = [COSIGNER_HUB, dave_hub].map(|hub| invite_agent(&mut simulation, hub));
    for agent in [&carol, &dave] {
        exchange_message(&mut simulation, agent, &bob);
    }

    for _ in 0..8 {
        let flooder = invite_agent(&mut simulation, ALICE_HUB);
        flood_rotations(
            &mut simulation,
            &flooder,
            &RotateRequest::default(),
            FLOOD_ROTATION_COUNT / 8,
        );
    }
    let mut event = query_inception(&mut simulation, &dave, dave_hub);
    simulation.stop_host(Host::Hub(dave_hub), StopKind::Kill);

    // No cosigner publishes this early for a connected home hub.
    simulation.submit_rotation(&carol, RotateRequest::default());
    assert!(simulation.run_until(SECOND / 3, |simulation| has_pin(simulation, 1, &carol, 1)));
    for sequence_number in 1..=2 {
        event = build_rotation(&simulation, &dave, &event, RotationKind::Ordinary);
        simulation.show_events(COSIGNER_HUB, vec![event.clone()]);
        assert!(simulation.run_until(SECOND, |simulation| has_pin(
            simulation,
            1,
            &dave,
            sequence_number
        )));
    }
}

#[test]
fn used_share_spares_emergencies_survives_a_crash_and_expires() {
    let (mut simulation, alice, _) = start_with_small_quota();
    flood_rotations(&mut simulation, &alice, &RotateRequest::default(), FLOOD_ROTATION_COUNT);
    for hub in 0..=5 {
        simulation.restart_host(Host::Hub(hub), StopKind::PowerLoss);
        simulation.run_for(5 * SECOND);
    }

    assert!(!is_rotation_pushed(&mut simulation, &alice, RotateRequest::default()));
    assert!(is_rotation_pushed(&mut simulation, &alice, RotateRequest::emergency(false)));

    expire_rotations(&mut simulation);
    assert!(is_rotation_pushed(&mut simulation, &alice, RotateRequest::default()));
}

#[test]
fn thief_of_a_signing_key_cannot_charge_the_agent_to_a_used_share() {
    let (mut simulation, alice, _) = start_with_small_quota();
    let flooder = invite_agent(&mut simulation, ALICE_HUB);
    exhaust_shares(&mut simulation, &flooder);
    let inception = query_inception(&mut simulation, &alice, ALICE_HUB);
    simulation.stop_host(Host::Node(0), StopKind::Graceful);
    let backup = simulation.take_backup(Host::Node(0));
    let thief = simulation.clone_node(0, &backup, false);
    simulation.node_config_mut(thief).invitation =
        simulation.node_config_mut(flooder.node).invitation.clone();
    simulation.start_host(Host::Node(thief));
    simulation.wait_for_state(&alice.on_node(thief), AgentState::Attached);
    simulation.stop_host(Host::Node(thief), StopKind::Graceful);

    let event = build_rotation(&simulation, &alice, &inception, RotationKind::Ordinary);
    simulation.show_events(ALICE_HUB, vec![event]);

    assert!(simulation.run_until(SECOND, |simulation| has_pin(simulation, 1, &alice, 1)));
}

#[test]
fn invitation_that_reports_a_flood_of_forks_displaces_no_other_report() {
    let (mut simulation, ..) = start_federation();
    // The pool for agents outside the hub's groups then holds six forks.
    set_rotation_quota(&mut simulation, 16 * QUOTA_BYTES);
    let home = simulation.hub_id(OTHER_HUB);
    for seeds in [0..60, 60..61] {
        report_evidence(&mut simulation, seeds.map(|seed| build_foreign_evidence(home, seed)));
    }

    let agents = [0, 59, 60].map(|seed| build_foreign_evidence(home, seed).agent());
    assert_eq!(agents.map(|agent| has_evidence(&mut simulation, agent)), [true, false, true]);
}

fn fork_agent(simulation: &mut Simulation, agent: &Agent) {
    let inception = query_inception(simulation, agent, ALICE_HUB);
    rotate_for_emergency(simulation, agent);
    simulation.show_events(ALICE_HUB, vec![build_fork(simulation, agent, &inception)]);
    simulation.run_for(SECOND);
}

/// A member publishes evidence, or refuses to, when it first stores it.
fn wait_for_evidence_in_group(simulation: &mut Simulation, agent: &Agent) {
    for hub in 0..=5 {
        let is_stored = (0..600).any(|_| {
            simulation.run_for(SECOND);
            matches!(
                simulation.call_hub(hub, Command::GetEvidence(agent.id)),
                Reply::Evidence(Some(_))
            )
        });
        assert!(is_stored, "hub {hub} lacks the evidence");
    }
}

/// Uses up the shares for evidence of `node` and its invitation, at each member of the group.
fn flood_forks(simulation: &mut Simulation, node: usize) -> Vec<Agent> {
    let agents =
        Vec::from_iter((0..19).map(|index| simulation.create_agent(node, &format!("fork{index}"))));
    agents.iter().for_each(|agent| fork_agent(simulation, agent));
    // A member also has the evidence that another has published, so one agent's proves nothing.
    agents.iter().for_each(|agent| wait_for_evidence_in_group(simulation, agent));
    agents
}

#[test]
fn invitation_that_forks_its_agents_displaces_no_other_evidence() {
    let (mut simulation, alice, _) = start_with_small_quota();
    let excess = invite_agent(&mut simulation, ALICE_HUB);
    let agents = flood_forks(&mut simulation, excess.node);

    fork_agent(&mut simulation, &excess);
    fork_agent(&mut simulation, &alice);

    assert!(has_evidence(&mut simulation, alice.id));
    wait_for_evidence_in_group(&mut simulation, &excess);
    simulation.run_for(SECOND);
    assert!(!has_evidence(&mut simulation, excess.id));
    let published_count =
        agents.iter().filter(|agent| has_evidence(&mut simulation, agent.id)).count();
    // Fewer than 10 from the shares, and one from the reserve of each of the 6 members.
    assert!(published_count < 10 + 6, "published_count={published_count} of 19 forks");
}

#[test]
fn evidence_is_broadcast_after_a_flood_from_its_invitation() {
    let (mut simulation, alice, _) = start_with_small_quota();
    let node = add_node_with_invitation_of(&mut simulation, &alice);
    flood_forks(&mut simulation, node);

    fork_agent(&mut simulation, &alice);

    assert!(has_evidence(&mut simulation, alice.id));
}

#[test]
fn hub_that_contests_old_events_does_not_use_up_their_invitations_share() {
    let (mut simulation, alice, _) = start_with_small_quota();
    let mut logs = Vec::new();
    for index in 0..4 {
        let agent = simulation.create_agent(0, &format!("agent{index}"));
        flood_rotations(&mut simulation, &agent, &RotateRequest::default(), 15);
        logs.push(copy_keys(&mut simulation, &agent, ALICE_HUB).log.split_off(1));
    }
    expire_rotations(&mut simulation);

    let link = connect_as_hub(&mut simulation, OTHER_HUB, ALICE_HUB);
    let issued_at = simulation.wall_time() + 2 * Settings::default().notice_ttl;
    for (log, variant) in logs.iter().flat_map(|log| [(log, 1), (log, 2)]) {
        let versions = log.iter().map(|event| corrupt_event(event, variant));
        let content = BulletinContent::Rotations(versions.collect());
        let bulletin = Bulletin::sign(&content, issued_at, simulation.hub_key(OTHER_HUB));
        simulation.send_frame(link, BroadcastFrame::Publish(vec![bulletin.into()]));
    }
    simulation.run_for(5 * SECOND);

    assert!(is_rotation_pushed(&mut simulation, &alice, RotateRequest::default()));
}

#[test]
fn fork_that_is_larger_than_its_pool_displaces_no_other_report() {
    let (mut simulation, ..) = start_federation();
    set_rotation_quota(&mut simulation, 16 * QUOTA_BYTES);
    let home = simulation.hub_id(BOB_HUB);
    let evidence = build_foreign_evidence(home, 1);

    report_evidence(&mut simulation, [build_evidence_with_prefix(home, 0, 64)]);
    report_evidence(&mut simulation, [evidence.clone()]);

    assert!(has_evidence(&mut simulation, evidence.agent()));
}

#[test]
fn report_beyond_the_share_is_broadcast_by_the_group_of_the_forked_agent() {
    let (mut simulation, ..) = start_with_small_quota();
    let is_outside_group = |hub: &usize| {
        let group = simulation.federation().get_group(simulation.hub_id(*hub)).unwrap();
        !group.contains(simulation.hub_id(ALICE_HUB))
    };
    let carol_hub = (0..HUB_COUNT).find(is_outside_group).unwrap();
    let carol = invite_agent(&mut simulation, carol_hub);
    let inception = query_inception(&mut simulation, &carol, carol_hub);
    let branches = [RotationKind::Ordinary, RotationKind::Retire]
        .map(|kind| build_rotation(&simulation, &carol, &inception, kind));
    let home = simulation.hub_id(OTHER_HUB);
    let flood = (0..10).map(|seed| build_foreign_evidence(home, seed));

    let evidence = Evidence::new(&[inception], branches.each_ref());
    report_evidence(&mut simulation, flood.chain([evidence]));

    assert!(has_evidence(&mut simulation, carol.id));
}

#[test]
fn emergency_rotation_is_broadcast_after_a_flood_from_its_invitation() {
    let (mut simulation, alice, _) = start_with_small_quota();
    assert!(is_rotation_pushed(&mut simulation, &alice, RotateRequest::emergency(false)));
    let flooder = simulation.create_agent(alice.node, "flooder");

    exhaust_shares(&mut simulation, &flooder);

    for _ in 0..2 {
        assert!(is_rotation_pushed(&mut simulation, &alice, RotateRequest::emergency(false)));
    }
}

fn flood_with_many_agents(simulation: &mut Simulation, node: usize) {
    for index in 0..20 {
        let flooder = simulation.create_agent(node, &format!("flooder{index}"));
        flood_rotations(simulation, &flooder, &RotateRequest::emergency(false), 3);
    }
}

#[test]
fn emergency_rotation_is_broadcast_after_a_flood_from_many_agents_of_another_node() {
    let (mut simulation, alice, _) = start_with_small_quota();
    let node = add_node_with_invitation_of(&mut simulation, &alice);
    flood_with_many_agents(&mut simulation, node);

    assert!(is_rotation_pushed(&mut simulation, &alice, RotateRequest::emergency(false)));
}

#[test]
#[should_panic(expected = "bug 7.14: the peer misses an emergency rotation")]
fn emergency_rotation_is_broadcast_after_a_flood_from_many_agents_of_its_node() {
    let (mut simulation, alice, _) = start_with_small_quota();
    flood_with_many_agents(&mut simulation, alice.node);

    assert!(
        is_rotation_pushed(&mut simulation, &alice, RotateRequest::emergency(false)),
        "bug 7.14: the peer misses an emergency rotation"
    );
}
