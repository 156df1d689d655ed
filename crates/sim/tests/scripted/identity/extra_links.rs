//! Nodes with a limit on `agents_per_link`.

use std::num::NonZeroUsize;

use zoweave_protocol::wire::RelayFrame;

use super::*;

const AGENT_COUNT: usize = 40;

/// Returns `alice`, who has the last of the links of node 0, and `bob` of hub 1.
fn start_with_extra_links() -> (Simulation, Agent, Agent) {
    let mut simulation = Simulation::new(Options { node_hubs: vec![0, 1], ..Options::default() });
    simulation.node_config_mut(0).agents_per_link = NonZeroUsize::MIN;
    simulation.start_stopped_hosts();
    create_agents(&mut simulation, AGENT_COUNT - 1);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.list_routes(NODE, 0).len(), AGENT_COUNT);
    (simulation, alice, bob)
}

fn assert_all_attached(simulation: &mut Simulation) {
    let expected = [(AgentState::Attached, AGENT_COUNT as _)].into();
    assert_eq!(simulation.get_node_status(0).agent_counts, expected);
}

/// Starts hub 0, which answers only the first `Join` of node 0.
fn start_hub_without_extra_links(simulation: &mut Simulation) {
    let mut join_indexes = 0..;
    simulation.set_frame_filter(move |sender, receiver, frame| {
        let is_join = (sender, receiver) == (HUB, NODE) && *frame == SessionFrame::Joined.into();
        let is_held = is_join && join_indexes.next() != Some(0);
        if is_held { FrameAction::Hold } else { FrameAction::Deliver }
    });
    simulation.start_host(HUB);
    simulation.run_for(10 * SECOND);
}

#[test]
fn agents_share_one_link_at_an_acting_primary_and_until_their_own_have_joined() {
    let (mut simulation, alice, bob) = start_with_extra_links();

    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(3 * SECOND);
    assert_all_attached(&mut simulation);
    assert!((1..simulation.hub_count()).all(|hub| simulation.list_routes(NODE, hub).len() <= 1));

    start_hub_without_extra_links(&mut simulation);
    assert_eq!(simulation.get_node_status(0).acting_primary, None);
    assert_all_attached(&mut simulation);
    assert_messages_flow(&mut simulation, &alice, &bob);

    simulation.clear_frame_filter();
    let deadline = simulation.now() + 3 * SECOND;
    while simulation.now() < deadline {
        assert_all_attached(&mut simulation);
        simulation.run_for(SECOND / 1000);
    }
    assert_eq!(simulation.list_routes(NODE, 0).len(), AGENT_COUNT);
    assert_messages_flow(&mut simulation, &alice, &bob);
}

#[test]
fn receipt_is_repeated_if_the_login_on_an_extra_link_overtakes_it() {
    let (mut simulation, alice, bob) = start_with_extra_links();
    simulation.stop_host(HUB, StopKind::Kill);
    start_hub_without_extra_links(&mut simulation);
    let is_receipt = |sender, frame: &Frame| {
        sender == NODE && matches!(frame, Frame::Relay(RelayFrame::Transfer(_)))
    };
    simulation.filter_frames(FrameAction::Hold, move |sender, _, frame| {
        is_receipt(sender, frame) || *frame == SessionFrame::Joined.into()
    });
    let message = simulation.send_message(&bob, &alice, "during the move");
    simulation.run_for(SECOND / 10);
    simulation.filter_frames(FrameAction::Hold, move |sender, _, frame| is_receipt(sender, frame));
    simulation.run_for(SECOND / 10);

    simulation.clear_frame_filter();

    let deadline = simulation.now() + SECOND / 3;
    simulation.assert_delivered(message);
    assert!(simulation.now() < deadline);
}
