//! What the members of a group can make each other store.

use zoweave_hub::limits::Limit;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::GroupFrame;
use zoweave_protocol::wire::group::{AgentUpdate, GroupBody, GroupReply};
use zoweave_protocol::wire::lookup::{AnswerStatus, SubmissionOutcome};
use zoweave_protocol::{Frame, RotationSecret};
use zoweave_sim::{FrameAction, Host, Options, Simulation, StopKind};

use super::support::*;

#[test]
fn cosigner_cannot_add_logs_or_forks_to_the_group() {
    let (mut simulation, alice, _) = start_federation();
    let home = simulation.hub_id(ALICE_HUB);
    let inception = RotationSecret::from_bytes([9; 32]).build_inception("uninvited", home);
    let alice_inception = query_inception(&mut simulation, &alice, ALICE_HUB);
    let rotation = build_rotation(&simulation, &alice, &alice_inception, RotationKind::Ordinary);
    simulation.stop_host(Host::Node(0), StopKind::Graceful);
    let evidence = build_foreign_evidence(home, 1);
    let fork_update = AgentUpdate::new(evidence.agent(), inception.tip());
    let mut updates = Vec::from([rotation, inception].map(|event| AgentUpdate {
        events: vec![event.clone()],
        ..AgentUpdate::new(event.agent(), event.tip())
    }));
    updates.push(AgentUpdate { evidence: Some(evidence), ..fork_update });

    for (member, is_recovering) in [(2, false), (ALICE_HUB, false), (ALICE_HUB, true)] {
        if is_recovering {
            (3..6).for_each(|hub| simulation.pause_host(Host::Hub(hub)));
            simulation.restart_host(Host::Hub(member), StopKind::Kill);
            simulation.run_for(SECOND);
        }
        let (body, sender) =
            (GroupBody::Reply(GroupReply::Corrections(updates.clone())), Host::Hub(1));
        let frame = GroupFrame { home, federation_version: 1, request_id: 0, body };
        simulation.inject_frame(sender, Host::Hub(member), frame);
        simulation.run_for(SECOND);

        let log_lengths = updates
            .iter()
            .map(|update| simulation.query_log(member, ALICE_HUB, update.agent).events.len());
        assert_eq!(Vec::from_iter(log_lengths), [2, 0, 0], "hub {member}");
    }
    assert_eq!(simulation.history().list_alerts(), []);
}

#[test]
fn cosigner_stops_serving_only_the_group_that_is_over_its_quota() {
    const COSIGNER: usize = 1;
    let (mut simulation, alice, _) = start_federation();
    // An agent and its inception take 1 KiB.
    simulation.hub_config_mut(COSIGNER).quotas.group_bytes.0 = 2 << 10;
    simulation.restart_host(Host::Hub(COSIGNER), StopKind::Graceful);
    simulation.set_disk_full(Host::Hub(COSIGNER), true);
    let other_hub = find_cosigned_hub(&simulation, COSIGNER);
    let other_node = simulation.add_node(other_hub);
    simulation.start_stopped_hosts();
    simulation.run_for(SECOND);

    let [.., excess] = ["second", "third", "fourth"].map(|name| simulation.create_agent(0, name));
    let other = simulation.create_agent(other_node, "other");
    simulation.run_for(SECOND);

    assert!(simulation.query_log(COSIGNER, ALICE_HUB, excess.id).events.is_empty());
    assert_eq!(simulation.query_log(COSIGNER, other_hub, other.id).events.len(), 1);
    assert!(count_refusals(&mut simulation, COSIGNER, Limit::GroupBytes) > 0);

    // It refuses a rotation beyond the agent's reserve, so it must not sign the earlier tip either.
    let mut event = query_inception(&mut simulation, &alice, ALICE_HUB);
    for expected in
        [const { SubmissionOutcome::Stored }; 4].into_iter().chain([SubmissionOutcome::Unknown])
    {
        event = build_rotation(&simulation, &alice, &event, RotationKind::Ordinary);
        assert_eq!(simulation.show_events(COSIGNER, vec![event.clone()]).outcome, expected);
    }
    simulation.set_frame_filter(|sender, receiver, frame| {
        let is_cosignature = matches!(
            frame,
            Frame::Group(GroupFrame { body: GroupBody::Reply(GroupReply::Cosigned { .. }), .. })
        );
        assert!(
            !is_cosignature || (sender, receiver) != (Host::Hub(COSIGNER), Host::Hub(ALICE_HUB))
        );
        FrameAction::Deliver
    });
    simulation.restart_host(Host::Node(0), StopKind::Graceful);
    simulation.run_for(SECOND);

    // A catch-up that the quota cuts short does not count.
    simulation.restart_host(Host::Hub(COSIGNER), StopKind::Graceful);
    simulation.clear_frame_filter();
    for is_disk_full in [true, false] {
        simulation.set_disk_full(Host::Hub(COSIGNER), is_disk_full);
        simulation.run_for(30 * SECOND);
        let status = simulation.get_hub_status(COSIGNER);
        let group = status.groups.iter().find(|group| group.home == simulation.hub_id(ALICE_HUB));
        assert_eq!(group.unwrap().is_current, !is_disk_full);
    }
    assert_eq!(simulation.query_log(COSIGNER, ALICE_HUB, excess.id).events.len(), 1);
}

#[test]
fn flooding_invitation_leaves_the_rest_of_the_groups_quota_to_the_others() {
    let (mut simulation, flooder, _) = start_federation();
    let node = simulation.add_node(ALICE_HUB);
    simulation.start_stopped_hosts();
    let carol = simulation.create_agent(node, "carol");
    let neighbor = simulation.create_agent(flooder.node, "neighbor");
    let mut event = query_inception(&mut simulation, &flooder, ALICE_HUB);
    let neighbor_inception = query_inception(&mut simulation, &neighbor, ALICE_HUB);
    simulation.stop_host(Host::Node(flooder.node), StopKind::Graceful);
    for hub in 0..=5 {
        // It holds 64 agents and events.
        simulation.hub_config_mut(hub).quotas.group_bytes.0 = 32 << 10;
        simulation.restart_host(Host::Hub(hub), StopKind::Graceful);
        simulation.run_for(SECOND);
    }
    simulation.run_for(30 * SECOND);
    (0..=5).for_each(|hub| simulation.set_disk_full(Host::Hub(hub), true));

    for _ in 0..70 {
        event = build_rotation(&simulation, &flooder, &event, RotationKind::Ordinary);
        (0..=5).for_each(|hub| drop(simulation.show_events(hub, vec![event.clone()])));
    }

    for sequence_number in 1..=6 {
        rotate_for_emergency(&mut simulation, &carol);
        simulation.run_for(SECOND);
        let notice = copy_keys(&mut simulation, &carol, ALICE_HUB).notice;
        assert_eq!(notice.tip.sequence_number, sequence_number);
    }
    let event = build_rotation(&simulation, &neighbor, &neighbor_inception, RotationKind::Ordinary);
    assert_eq!(simulation.show_events(1, vec![event]).outcome, SubmissionOutcome::Stored);
    assert!(count_refusals(&mut simulation, ALICE_HUB, Limit::GroupBytes) > 0);
}

#[test]
#[should_panic(expected = "bug 7.14: the group gets no notice")]
fn group_gets_notices_after_a_flood_that_only_its_home_hub_has_space_for() {
    let (mut simulation, flooder, _) = start_federation();
    let node = simulation.add_node(ALICE_HUB);
    simulation.start_stopped_hosts();
    let carol = simulation.create_agent(node, "carol");
    let mut event = query_inception(&mut simulation, &flooder, ALICE_HUB);
    simulation.stop_host(Host::Node(flooder.node), StopKind::Graceful);
    for hub in 3..=5 {
        simulation.hub_config_mut(hub).quotas.group_bytes.0 = 32 << 10;
        simulation.restart_host(Host::Hub(hub), StopKind::Graceful);
        simulation.run_for(5 * SECOND);
        simulation.set_disk_full(Host::Hub(hub), true);
    }
    for _ in 0..70 {
        event = build_rotation(&simulation, &flooder, &event, RotationKind::Ordinary);
        simulation.show_events(ALICE_HUB, vec![event.clone()]);
    }

    simulation.submit_rotation(&carol, Default::default());
    simulation.run_for(5 * SECOND);

    let status = simulation.query_hub(ALICE_HUB, carol.id).status;
    let is_noticed =
        matches!(status, AnswerStatus::Noticed(notice) if notice.tip.sequence_number == 1);
    assert!(is_noticed, "bug 7.14: the group gets no notice");
}

#[test]
#[should_panic(expected = "bug 87.6: the agent is not attached after 200 sub-agents")]
fn retired_sub_agents_release_their_invitations_share() {
    for sub_agent_count in [1, 200] {
        let options = Options { hub_count: 2, node_hubs: vec![0], ..Options::default() };
        let mut simulation = Simulation::new(options);
        simulation.hub_config_mut(0).quotas.group_bytes.0 = 32 << 10;
        simulation.disk_mut(Host::Hub(0)).use_real_store(0, 2 << 20);
        simulation.start_stopped_hosts();
        let alice = simulation.create_agent(0, "alice");
        for index in 0..sub_agent_count {
            simulation.submit_sub_agent(&alice, &format!("child{index}"), 20 * SECOND);
        }
        simulation.run_for(900 * SECOND);

        let agent = simulation.create_agent(0, "later");

        assert!(
            simulation.get_agent_info(&agent).witnessed,
            "bug 87.6: the agent is not attached after {sub_agent_count} sub-agents"
        );
    }
}
