//! Agents whose group is served by another member while their home hub is away.

use zoweave_protocol::View;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::group::{GroupBody, GroupFrame, GroupRequest};

use super::moves::move_agent;
use super::*;

/// Returns a federation with `alice` and `bob` on two nodes of hub 0, who have met.
fn start_with_one_group() -> (Simulation, Agent, Agent) {
    let mut simulation = Simulation::start(Options { node_hubs: vec![0, 0], ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.run_for(2 * SECOND);
    (simulation, alice, bob)
}

#[track_caller]
fn assert_delivery_within(
    simulation: &mut Simulation,
    [first, second]: [&Agent; 2],
    limit: Duration,
) {
    let start = simulation.now();
    assert_messages_flow(simulation, first, second);
    let elapsed = simulation.now().duration_since(start);
    assert!(elapsed < limit, "delivery took {elapsed:?} of virtual time");
}

#[track_caller]
fn assert_no_rotation(simulation: &mut Simulation, agents: [&Agent; 2]) {
    assert_eq!(agents.map(|agent| simulation.get_agent_info(agent).tip.sequence_number), [0, 0]);
}

pub(super) fn find_acting_primary(simulation: &mut Simulation) -> Option<Host> {
    let name = simulation.get_node_status(0).acting_primary?;
    simulation.federation().hubs().iter().position(|hub| hub.name == name).map(Host::Hub)
}

fn stop_home_hub(simulation: &mut Simulation) {
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(SECOND);
}

/// Returns `alice` and `bob` of hub 0, whose notices only `holder` has received, and a third node.
fn start_with_lost_notices(holder: Option<Host>) -> (Simulation, Agent, Agent) {
    let mut simulation =
        Simulation::start(Options { node_hubs: vec![0, 0, 1], ..Options::default() });
    simulation.filter_frames(FrameAction::Drop, move |_, receiver, frame| {
        let Frame::Group(GroupFrame { body, .. }) = frame else { return false };
        matches!(body, GroupBody::Request(GroupRequest::StoreNotices { .. }))
            && Some(receiver) != holder
    });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.run_for(2 * SECOND);
    (simulation, alice, bob)
}

#[test]
fn acting_primary_recovers_a_notice_that_only_the_node_holds() {
    let (mut simulation, alice, bob) = start_with_lost_notices(None);
    stop_home_hub(&mut simulation);
    assert_delivery_within(&mut simulation, [&alice, &bob], SECOND);
    assert_eq!(simulation.resolve_agent(2, &alice).status, IdentityStatus::Verified);
    assert_no_rotation(&mut simulation, [&alice, &bob]);
}

#[test]
fn acting_primary_recovers_a_notice_that_only_one_cosigner_holds() {
    for holder in (1..=5).map(Host::Hub) {
        let (mut simulation, alice, bob) = start_with_lost_notices(Some(holder));
        simulation.stop_host(NODE, StopKind::Graceful);
        stop_home_hub(&mut simulation);
        assert_eq!(
            simulation.resolve_agent(2, &alice).status,
            IdentityStatus::Verified,
            "{holder:?}"
        );
        simulation.start_host(NODE);
        assert_delivery_within(&mut simulation, [&alice, &bob], 3 * SECOND);
    }
}

#[test]
fn messages_and_tasks_continue_through_a_failover_and_a_failback() {
    type Action = fn(&mut Simulation);
    let start: Action = |simulation| simulation.start_host(HUB);
    let cases: [(Action, Action, Duration); 5] = [
        (|simulation| simulation.stop_host(HUB, StopKind::Kill), start, SECOND / 3),
        (|simulation| simulation.stop_host(HUB, StopKind::Graceful), start, SECOND / 10),
        (|simulation| simulation.stop_host(HUB, StopKind::PowerLoss), start, 2 * SECOND),
        (
            |simulation| simulation.pause_host(HUB),
            |simulation| simulation.resume_host(HUB),
            2 * SECOND,
        ),
        (stop_home_hub, |simulation| simulation.restore_host(HUB, &Backup::default()), SECOND / 10),
    ];
    for (inject_fault, repair, limit) in cases {
        let (mut simulation, alice, bob) = start_with_one_group();
        let task = open_task(&mut simulation, &bob, &alice);

        inject_fault(&mut simulation);
        assert_delivery_within(&mut simulation, [&alice, &bob], limit);
        assert!(find_acting_primary(&mut simulation).is_some());

        simulation.run_for(5 * SECOND);
        repair(&mut simulation);
        let deadline = simulation.now() + 3 * SECOND;
        while simulation.now() < deadline {
            assert_delivery_within(&mut simulation, [&alice, &bob], SECOND / 3);
        }
        assert_eq!(find_acting_primary(&mut simulation), None);
        assert!(!is_task_ended(&mut simulation, &alice, task));
        assert_no_rotation(&mut simulation, [&alice, &bob]);
    }
}

#[test]
fn slow_takeover_from_a_crashed_hub_causes_no_tunnel() {
    let (mut simulation, alice, bob) = start_with_one_group();
    let (tunnel_sender, tunnels) = std::sync::mpsc::channel();
    simulation.set_frame_filter(move |sender, _, frame| {
        if matches!(frame, Frame::Tunnel(_)) {
            tunnel_sender.send(sender).unwrap();
        }
        if matches!(frame, Frame::View(_)) { FrameAction::Hold } else { FrameAction::Deliver }
    });

    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(SECOND * 3 / 4);

    assert_eq!(Vec::from_iter(tunnels.try_iter()), []);
    simulation.clear_frame_filter();
    assert_delivery_within(&mut simulation, [&alice, &bob], SECOND);
}

#[test]
fn crash_loop_of_the_home_hub_delays_each_message_by_one_failover_at_most() {
    let (mut simulation, alice, bob) = start_with_one_group();
    for uptime_ms in [1, 3, 5, 10, 15, 20, 30, 50, 100, 1000] {
        simulation.stop_host(HUB, StopKind::Kill);
        assert_delivery_within(&mut simulation, [&alice, &bob], 2 * SECOND);
        simulation.start_host(HUB);
        simulation.run_for(Duration::from_millis(uptime_ms));
    }
    assert_no_rotation(&mut simulation, [&alice, &bob]);
}

#[test]
fn restarted_node_finds_a_primary_that_its_stored_view_does_not_name() {
    let (mut simulation, alice, bob) = start_with_one_group();
    simulation.stop_host(NODE, StopKind::Kill);
    stop_home_hub(&mut simulation);
    let name = simulation.get_node_status(bob.node).acting_primary.unwrap();
    let backup = simulation.federation().hubs().iter().position(|hub| hub.name == name).unwrap();
    simulation.stop_host(Host::Hub(backup), StopKind::PowerLoss);
    simulation.run_for(5 * SECOND);

    simulation.start_host(NODE);

    assert_delivery_within(&mut simulation, [&alice, &bob], 2 * SECOND);
    assert!(simulation.get_node_status(0).ready);
    assert_no_rotation(&mut simulation, [&alice, &bob]);
}

#[test]
fn agent_with_work_precedes_the_idle_agents_of_its_node() {
    for agents_per_link in [std::num::NonZeroUsize::MIN, std::num::NonZeroUsize::MAX] {
        let mut simulation =
            Simulation::new(Options { node_hubs: vec![0, 0], ..Options::default() });
        simulation.node_config_mut(0).agents_per_link = agents_per_link;
        simulation.start_stopped_hosts();
        create_agents(&mut simulation, 1000);
        let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
        assert_messages_flow(&mut simulation, &alice, &bob);
        simulation.run_for(2 * SECOND);
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            matches!(frame, Frame::Session(SessionFrame::GrantLogins { .. }))
        });

        // Node 1 transmits the message before it learns that its link has closed.
        simulation.stop_host(HUB, StopKind::Kill);
        let deadline = simulation.now() + SECOND / 3;
        let message = simulation.send_message(&bob, &alice, "work");
        simulation.assert_delivered(message);

        assert!(simulation.now() < deadline);
        assert_eq!(simulation.get_node_status(0).agent_counts[&AgentState::Attached], 1);

        // The next acting primary grants the logins of the idle agents.
        simulation.clear_frame_filter();
        let acting_primary = find_acting_primary(&mut simulation).unwrap();
        simulation.restart_host(acting_primary, StopKind::Kill);
        simulation.run_for(5 * SECOND);
        assert!(simulation.get_node_status(0).is_settled);
    }
}

#[test]
fn creation_and_routine_rotation_wait_for_the_home_hub() {
    let (mut simulation, alice, bob) = start_with_one_group();
    stop_home_hub(&mut simulation);

    let error =
        call_for_agent(&mut simulation, 0, build_rotation(&alice, RotateRequest::default()));
    assert!(error.unwrap_err().message.contains("only the home hub"));
    assert_eq!(
        create_agents(&mut simulation, 1).remove(0).unwrap().state,
        AgentState::AwaitingNotice
    );
    assert_delivery_within(&mut simulation, [&alice, &bob], SECOND / 10);

    simulation.start_host(HUB);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.get_agent_info(&alice).tip.sequence_number, 1);
    assert_eq!(simulation.get_node_status(0).agent_counts[&AgentState::Attached], 2);
}

#[test]
fn emergency_rotation_leaves_the_agent_awaiting_a_notice_until_the_home_hub_returns() {
    let (mut simulation, alice, bob) = start_with_one_group();
    stop_home_hub(&mut simulation);

    for sequence_number in 1..=2 {
        let command = build_rotation(&alice, RotateRequest::emergency(false));
        let deadline = simulation.now() + SECOND / 3;
        let info = call_for_agent(&mut simulation, 0, command).unwrap();
        assert!(simulation.now() < deadline);
        assert_eq!(
            (info.state, info.tip.sequence_number, info.fence),
            (AgentState::AwaitingNotice, sequence_number, 0)
        );
    }
    let message = simulation.send_message(&bob, &alice, "waits");
    simulation.run_for(WAIT);

    simulation.start_host(HUB);
    assert_delivery_within(&mut simulation, [&alice, &bob], 2 * SECOND);
    simulation.assert_delivered(message);
}

#[test]
fn routine_rotation_that_a_failover_interrupts_waits_for_the_home_hub() {
    let (mut simulation, alice, _) = start_with_one_group();
    simulation.run_for(2 * SECOND);
    simulation.pause_host(HUB);
    let request = simulation.submit_command(0, build_rotation(&alice, RotateRequest::default()));
    simulation.wait_for_state(&alice, AgentState::AwaitingNotice);
    assert!(!simulation.is_request_finished(request));

    simulation.resume_host(HUB);
    simulation.wait_for_reply(request);
    assert_eq!(simulation.get_agent_info(&alice).state, AgentState::Attached);
}

#[test]
fn move_through_an_acting_primary_is_no_recovery() {
    let (mut simulation, alice, bob) = start_with_one_group();
    let task = open_task(&mut simulation, &bob, &alice);
    stop_home_hub(&mut simulation);

    assert_eq!(move_agent(&mut simulation, &alice, 3).fence, 0);

    assert_messages_flow(&mut simulation, &alice, &bob);
    assert!(!is_task_ended(&mut simulation, &alice, task));
}

#[test]
fn node_does_not_return_to_a_lower_view() {
    assert_rule_is_needed(Rule::NodeKeepsHighestView, || {
        let (mut simulation, ..) = start_with_one_group();
        // The home hub is cut off from its group, and announces its old view on each new link.
        let home = simulation.hub_id(0);
        let old_view_count = std::rc::Rc::new(std::cell::Cell::new(0));
        let count = old_view_count.clone();
        simulation.set_frame_filter(move |sender, receiver, frame| {
            match (sender, receiver, frame) {
                (HUB, Host::Hub(_), _) | (Host::Hub(_), HUB, _) => FrameAction::Drop,
                (HUB, NODE, Frame::Session(SessionFrame::View(View { primary, .. }))) => {
                    count.update(|count| count + usize::from(*primary == home));
                    FrameAction::Deliver
                }
                _ => FrameAction::Deliver,
            }
        });
        simulation.run_for(5 * SECOND);
        old_view_count.get() == 1 && find_acting_primary(&mut simulation).is_some()
    });
}

#[test]
fn node_discards_a_view_that_its_primary_does_not_know() {
    let (mut simulation, alice, bob) = start_with_one_group();
    let primary = simulation.hub_id(1);
    simulation.set_frame_filter(move |sender, _, frame| {
        if let (HUB, Frame::Session(SessionFrame::View(view))) = (sender, frame) {
            *view = View { number: u64::MAX, primary, ..*view };
        }
        FrameAction::Deliver
    });
    simulation.restart_host(HUB, StopKind::Kill);
    simulation.run_for(3 * SECOND);
    simulation.clear_frame_filter();
    assert_eq!(find_acting_primary(&mut simulation), Some(Host::Hub(1)));

    assert_delivery_within(&mut simulation, [&alice, &bob], 10 * SECOND);

    assert_eq!(find_acting_primary(&mut simulation), None);
    assert_no_rotation(&mut simulation, [&alice, &bob]);
}

#[test]
fn held_lookups_do_not_delay_a_first_contact_with_another_agent_of_their_hub() {
    let (mut simulation, alice, bob) = start_with_agents();
    let agents = Vec::from_iter(create_agents(&mut simulation, 700).into_iter().map(|info| {
        let AgentInfo { id, name, address, .. } = info.unwrap();
        Agent { node: alice.node, name, id, address }
    }));
    simulation.run_for(5 * SECOND);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(5 * SECOND);
    let request = RotateAgentsRequest {
        agents: agents.iter().map(|agent| agent.name.clone()).collect(),
        all: false,
        request: RotateRequest::emergency(false),
    };
    simulation
        .call_node::<BatchResults<AgentInfo>>(0, IdentityCommand::Rotate { request, wait: WAIT });
    agents.iter().for_each(|agent| _ = simulation.send_message(&bob, agent, "held"));
    simulation.run_for(SECOND / 10);

    let start = simulation.now();
    let message = simulation.send_message(&bob, &alice, "hello");
    simulation.assert_delivered(message);
    let elapsed = simulation.now().duration_since(start);
    assert!(elapsed < SECOND / 2, "delivery took {elapsed:?}");
}

#[test]
fn timeouts_of_held_lookups_delay_no_other_first_contact() {
    for delay_seconds in 8..=11 {
        let (mut simulation, alice, bob) = start_with_agents();
        let agents = ["carol", "dave"].map(|name| simulation.create_agent(alice.node, name));
        simulation.run_for(5 * SECOND);
        simulation.stop_host(HUB, StopKind::Kill);
        simulation.run_for(5 * SECOND);
        let request = RotateAgentsRequest {
            agents: agents.iter().map(|agent| agent.name.clone()).collect(),
            all: false,
            request: RotateRequest::emergency(false),
        };
        let command = IdentityCommand::Rotate { request, wait: WAIT };
        simulation.call_node::<BatchResults<AgentInfo>>(0, command);
        for agent in &agents {
            simulation.send_message(&bob, agent, "held");
            simulation.run_for(2 * SECOND);
        }
        simulation.run_for(delay_seconds * SECOND);

        let start = simulation.now();
        let message = simulation.send_message(&bob, &alice, "hello");
        simulation.assert_delivered(message);
        let elapsed = simulation.now().duration_since(start);
        assert!(elapsed < SECOND / 2, "delivery took {elapsed:?} after {delay_seconds} s");
    }
}
