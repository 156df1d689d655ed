//! Many emergency rotations at once cost each hub one copy, and each node few pushes.

use zoweave_client::types::RotateRequest;
use zoweave_protocol::Frame;
use zoweave_protocol::bulletin::{Bulletin, BulletinContent};
use zoweave_protocol::wire::BroadcastFrame;
use zoweave_sim::{Agent, FrameAction, Host, Simulation};

use super::broadcast::get_status;
use super::support::*;

const AGENT_COUNT: usize = 128;

/// Returns agents of node 0 that node 1 pins.
fn start_with_pinned_agents() -> (Simulation, Vec<Agent>) {
    let (mut simulation, ..) = start_federation();
    let mut agents = Vec::new();
    for index in 0..AGENT_COUNT {
        agents.push(simulation.create_agent(0, &format!("agent{index}")));
        simulation.resolve_agent(1, &agents[index]);
    }
    (simulation, agents)
}

fn submit_rotations(simulation: &mut Simulation, agents: &[Agent]) {
    for agent in agents {
        simulation.submit_rotation(agent, RotateRequest::emergency(false));
    }
}

#[test]
fn burst_is_published_once_by_a_slow_home_hub_or_by_a_cosigner() {
    for action in [FrameAction::Hold, FrameAction::Drop] {
        let (mut simulation, agents) = start_with_pinned_agents();
        simulation.filter_frames(action, |sender, _, frame| {
            sender == Host::Hub(ALICE_HUB) && matches!(frame, Frame::Broadcast(_))
        });

        submit_rotations(&mut simulation, &agents);
        simulation.run_for(SECOND);
        if matches!(action, FrameAction::Hold) {
            simulation.clear_frame_filter();
        }
        simulation.run_for(SECOND);

        assert!(agents.iter().all(|agent| has_pin(&simulation, 1, agent, 1)));
        simulation.run_for(5 * SECOND);
        assert_eq!(get_status(&mut simulation, OTHER_HUB).new_event_count, AGENT_COUNT as u64);
    }
}

#[test]
fn consecutive_bulletins_share_pushes() {
    const BULLETIN_COUNT: usize = 4;
    let (mut simulation, agents) = start_with_pinned_agents();
    let (push_sender, pushes) = std::sync::mpsc::channel();
    simulation.set_frame_filter(move |sender, _, frame| {
        if matches!(frame, Frame::Broadcast(BroadcastFrame::LaterEvents(_))) {
            push_sender.send(sender).unwrap();
        }
        FrameAction::Deliver
    });

    for batch in agents.chunks(AGENT_COUNT / BULLETIN_COUNT) {
        submit_rotations(&mut simulation, batch);
        simulation.run_for(SECOND / 70);
    }
    simulation.run_for(SECOND / 10);

    assert!(agents.iter().all(|agent| has_pin(&simulation, 1, agent, 1)));
    assert_eq!(get_status(&mut simulation, BOB_HUB).stored_bulletin_count, BULLETIN_COUNT);
    let (primary_pushes, standby_pushes): (Vec<_>, Vec<_>) =
        pushes.try_iter().partition(|sender| *sender == Host::Hub(BOB_HUB));
    assert_eq!([primary_pushes.len(), standby_pushes.len()], [2, 2]);
}

#[test]
fn steady_stream_of_one_hub_shares_bulletins() {
    let (mut simulation, agents) = start_with_pinned_agents();
    for agent in &agents {
        simulation.submit_rotation(agent, RotateRequest::emergency(false));
        simulation.run_for(SECOND / 50);
    }
    simulation.run_for(SECOND / 8);

    assert!(agents.iter().all(|agent| has_pin(&simulation, 1, agent, 1)));
    let bulletin_count = get_status(&mut simulation, OTHER_HUB).stored_bulletin_count;
    assert!(bulletin_count <= 38, "bulletin_count {bulletin_count}");
}

#[test]
fn lagging_hub_keeps_its_link_and_fetches_the_bulletins_that_it_dropped() {
    const FRAME_COUNT: u32 = 30;
    const FRAME_LENGTH: u32 = 100;
    let (mut simulation, ..) = start_federation();
    let (origin, lagging_hub) = (OTHER_HUB, OTHER_HUB + 1);
    let evidence = build_foreign_evidence(simulation.hub_id(origin), 0);
    let content = BulletinContent::Rotations(vec![evidence.branches()[0].clone(); 64]);
    let links = [lagging_hub, BOB_HUB].map(|hub| connect_as_hub(&mut simulation, origin, hub));
    simulation.run_for(SECOND);
    let issued_at = simulation.wall_time();
    simulation.pause_host(Host::Hub(lagging_hub));
    for frame_index in 0..FRAME_COUNT {
        let publications = Vec::from_iter((0..FRAME_LENGTH).map(|index| {
            let age = SECOND / 1000 * (frame_index * FRAME_LENGTH + index);
            Bulletin::sign(&content, issued_at - age, simulation.hub_key(origin)).into()
        }));
        for link in links {
            simulation.send_frame(link, BroadcastFrame::Publish(publications.clone()));
        }
        simulation.run_for(SECOND / 50);
    }
    simulation.resume_host(Host::Hub(lagging_hub));
    simulation.run_for(10 * SECOND);

    assert!(!simulation.get_link(links[0]).is_closed);
    let bulletin_count = get_status(&mut simulation, lagging_hub).stored_bulletin_count;
    assert_eq!(bulletin_count as u32, FRAME_COUNT * FRAME_LENGTH);
}
