//! Lookups of an agent whose home hub is away.

use zoweave_client::types::IdentityStatus;
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::LookupFrame;
use zoweave_protocol::wire::group::GroupView;
use zoweave_protocol::wire::lookup::AnswerStatus;
use zoweave_protocol::{AgentId, Frame};
use zoweave_sim::{FrameAction, Host, Options, Simulation, StopKind};

use super::support::*;
use crate::federation_changes::publish_change;

/// Stops Alice's hub, and returns the only cosigner that then answers for it.
fn fail_over(simulation: &mut Simulation) -> usize {
    simulation.run_for(SECOND);
    simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);
    simulation.run_for(3 * SECOND);
    let answers = |hub: &usize| {
        simulation.query_member(*hub, ALICE_HUB, AgentId::MIN).status != AnswerStatus::Unreachable
    };
    let [primary] = Vec::from_iter((1..=5).filter(answers)).try_into().unwrap();
    primary
}

#[test]
fn first_contact_reaches_the_acting_primary_of_a_killed_or_silent_hub() {
    for kind in [StopKind::Kill, StopKind::PowerLoss] {
        let (mut simulation, alice, _) = start_federation();
        simulation.run_for(SECOND);
        simulation.stop_host(Host::Hub(ALICE_HUB), kind);
        let stopped_at = simulation.now();

        assert_eq!(simulation.resolve_agent(1, &alice).status, IdentityStatus::Verified);
        assert!(simulation.now() < stopped_at + 2 * SECOND, "{kind:?}");
    }
}

#[test]
fn acting_primary_never_calls_an_agent_unknown() {
    let mut options = Options::default();
    options.settings.recovery_timeout = 10 * SECOND;
    let (mut simulation, ..) = start_federation_with(options);
    let primary = fail_over(&mut simulation);
    assert_eq!(
        simulation.query_member(primary, ALICE_HUB, AgentId::MIN).status,
        AnswerStatus::Withheld
    );
    simulation.run_for(simulation.settings().recovery_timeout);
    assert_eq!(
        simulation.query_member(primary, ALICE_HUB, AgentId::MIN).status,
        AnswerStatus::Unverifiable
    );
}

#[test]
fn acting_primary_withholds_a_notice_that_other_cosigners_know_to_be_revoked() {
    assert_rule_is_needed(Rule::StoredNoticeNeedsTipCheck, || {
        let (mut simulation, alice, _) = start_federation();
        let inception = query_inception(&mut simulation, &alice, ALICE_HUB);
        let rotation = build_rotation(&simulation, &alice, &inception, RotationKind::Ordinary);
        let primary = fail_over(&mut simulation);
        simulation
            .filter_frames(FrameAction::Drop, |_, _, frame| matches!(frame, Frame::Broadcast(_)));
        for cosigner in (1..=5).filter(|hub| *hub != primary).take(3) {
            simulation.show_events(cosigner, vec![rotation.clone()]);
        }
        simulation.query_member(primary, ALICE_HUB, alice.id).status == AnswerStatus::Withheld
    });
}

#[test]
fn one_cosigner_cannot_divert_a_groups_lookups() {
    let (mut simulation, alice, _) = start_federation();
    let dishonest_hub = 1 + fail_over(&mut simulation) % 5;
    let false_view = GroupView { number: u64::MAX, primary: simulation.hub_id(dishonest_hub) };
    simulation.set_frame_filter(move |sender, _, frame| {
        if let (true, Frame::Lookup(LookupFrame::View { view, .. })) =
            (sender == Host::Hub(dishonest_hub), frame)
        {
            *view = false_view;
        }
        FrameAction::Deliver
    });
    assert_eq!(simulation.resolve_agent(1, &alice).status, IdentityStatus::Verified);
}

#[test]
fn acting_primary_that_leaves_the_group_forwards_its_mail_again() {
    let node_hubs = (0..=5).collect();
    let mut simulation =
        Simulation::start(Options { hub_count: 8, node_hubs, ..Options::default() });
    let agents = Vec::from_iter((0..=5).map(|node| simulation.create_agent(node, "agent")));
    agents[1..].iter().for_each(|agent| exchange_message(&mut simulation, agent, &agents[0]));
    let primary = fail_over(&mut simulation);
    // As if the hub had never suspected the home hub, and so had asked no member for reports.
    simulation.filter_frames(FrameAction::Drop, move |_, receiver, frame| {
        receiver == Host::Hub(primary) && matches!(frame, Frame::Lookup(LookupFrame::View { .. }))
    });
    let base = simulation.federation().file().clone();
    let change = FederationChange::RemoveHubs(vec![format!("hub{primary}")]);
    publish_change(&mut simulation, primary, &base, change);
    simulation.run_for(SECOND);
    simulation.start_host(Host::Hub(ALICE_HUB));
    simulation.run_for(10 * SECOND);

    let sent_at = simulation.now();
    exchange_message(&mut simulation, &agents[primary], &agents[0]);
    assert!(simulation.now() < sent_at + SECOND);
}
