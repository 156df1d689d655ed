//! The announcements of mail for the agents of a restarted node, whose idle logins get no grant here.

use std::cell::Cell;
use std::rc::Rc;

use super::clones::clone_node;
use super::group_restores::EMERGENCY;
use super::pacing::is_idle_grant;
use super::*;

/// More than a new process logs in without a grant.
const AGENT_COUNT: usize = 600;

/// Returns a sender on node 1, and agents of node 0 whose logins after a start need a grant.
fn start_with_idle_agents() -> (Simulation, Agent, Vec<Agent>) {
    let (mut simulation, _, bob) = start_with_agents();
    create_agents(&mut simulation, AGENT_COUNT);
    let mut agents = Vec::from_iter(
        (0..40).map(|index| simulation.create_agent(0, &format!("recipient{index}"))),
    );
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| is_idle_grant(frame));
    simulation.restart_host(NODE, StopKind::Kill);
    simulation.run_for(SECOND);
    agents.retain(|agent| simulation.get_agent_info(agent).state == AgentState::Attaching);
    assert!(!agents.is_empty());
    (simulation, bob, agents)
}

#[test]
fn mail_is_announced_again_if_its_process_or_link_ends_before_the_attach() {
    let faults: [fn(&mut Simulation); 2] = [
        |simulation| simulation.restart_host(NODE, StopKind::Kill),
        |simulation| simulation.cut_links(NODE, HUB),
    ];
    for inject_fault in faults {
        let (mut simulation, bob, agents) = start_with_idle_agents();
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            is_idle_grant(frame) || matches!(frame, Frame::Session(SessionFrame::MailWaiting(_)))
        });
        simulation.send_message(&bob, &agents[0], "waiting");
        simulation.run_for(SECOND);

        simulation.filter_frames(FrameAction::Drop, |_, _, frame| is_idle_grant(frame));
        inject_fault(&mut simulation);
        simulation.run_for(SECOND);

        assert_eq!(simulation.history().list_handled_messages(0).len(), 1);
    }
}

/// Attaches a copy of `alice` while her node is cut off. Returns the copy, and a later agent of that node.
fn attach_thief() -> (Simulation, Agent, Agent, Agent) {
    let (mut simulation, alice, bob) = start_with_agents();
    let thief = alice.on_node(clone_node(&mut simulation, false));
    let carol = simulation.create_agent(0, "carol");
    disconnect_owner(&mut simulation);
    simulation.start_host(Host::Node(thief.node));
    simulation.wait_for_state(&thief, AgentState::Attached);
    (simulation, thief, bob, carol)
}

fn disconnect_owner(simulation: &mut Simulation) {
    simulation.pause_host(NODE);
    simulation.cut_links(NODE, HUB);
}

/// Sends a message, and returns whether the hub names its recipient to the node of `thief`.
fn is_mail_revealed(
    simulation: &mut Simulation,
    (sender, recipient): (&Agent, &Agent),
    thief: &Agent,
) -> bool {
    let is_revealed = Rc::new(Cell::new(false));
    let (result, thief_host, id) = (is_revealed.clone(), Host::Node(thief.node), recipient.id);
    simulation.set_frame_filter(move |_, receiver, frame| {
        if let Frame::Session(SessionFrame::MailWaiting(agents)) = frame {
            result.update(|result| result || (receiver == thief_host && agents.contains(&id)));
        }
        FrameAction::Deliver
    });
    simulation.send_message(sender, recipient, "waiting");
    simulation.run_for(2 * SECOND);
    is_revealed.get()
}

#[test]
fn thief_gets_no_announcement_after_the_owner_has_revoked_its_key() {
    let (mut simulation, thief, bob, carol) = attach_thief();
    let alice = thief.on_node(0);
    simulation.resume_host(NODE);
    simulation.run_for(5 * SECOND);
    simulation.rotate_agent(&alice, EMERGENCY);
    assert_messages_flow(&mut simulation, &alice, &bob);
    assert_ne!(simulation.get_agent_info(&thief).state, AgentState::Attached);

    disconnect_owner(&mut simulation);

    assert!(!is_mail_revealed(&mut simulation, (&bob, &carol), &thief));
}

#[test]
fn thief_of_one_agent_gets_no_announcement_for_another() {
    let (mut simulation, thief, bob, carol) = attach_thief();
    assert!(!is_mail_revealed(&mut simulation, (&bob, &carol), &thief));
}
