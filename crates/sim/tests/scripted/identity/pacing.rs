//! Bulk logins and rotations, which must not delay the agents that have work.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::rc::Rc;

use zoweave_protocol::wire::group::{GroupBody, GroupFrame, GroupReply};
use zoweave_protocol::wire::session::LoginPurpose;

use zoweave_node::command::DirectoryCommand;
use zoweave_protocol::Frame;
use zoweave_protocol::wire::SessionFrame;
use zoweave_runtime::RequestId;
use zoweave_sim::FrameAction;

use super::*;

const IDLE_AGENT_COUNT: usize = 160;

pub(super) fn count_attached_agents(simulation: &mut Simulation) -> usize {
    let status = simulation.get_node_status(0);
    status.agent_counts.get(&AgentState::Attached).map_or(0, |count| *count as usize)
}

#[test]
fn only_agents_with_work_attach_while_a_restored_hub_catches_up() {
    for agents_per_link in [NonZeroUsize::MIN, NonZeroUsize::MAX] {
        let mut simulation =
            Simulation::new(Options { node_hubs: vec![0, 1], ..Options::default() });
        simulation.node_config_mut(0).agents_per_link = agents_per_link;
        simulation.prevent_failover();
        simulation.start_stopped_hosts();
        let backup = simulation.take_backup(HUB);
        create_agents(&mut simulation, IDLE_AGENT_COUNT);
        let [sender, known, unknown] =
            ["sender", "known", "unknown"].map(|name| simulation.create_agent(0, name));
        let bob = simulation.create_agent(1, "bob");
        assert_messages_flow(&mut simulation, &known, &bob);
        simulation.run_for(SECOND);

        simulation.stop_host(HUB, StopKind::Kill);
        let messages = [(&sender, &bob), (&bob, &known), (&bob, &unknown)]
            .map(|(sender, recipient)| simulation.send_message(sender, recipient, "waiting"));
        simulation.run_for(SECOND);
        simulation.set_frame_filter(|_, receiver, frame| match frame {
            Frame::Group(GroupFrame {
                body: GroupBody::Reply(GroupReply::Fetched { .. }), ..
            }) if receiver == HUB => FrameAction::Drop,
            _ => FrameAction::Deliver,
        });
        simulation.restore_host(HUB, &backup);

        messages.into_iter().for_each(|message| simulation.assert_delivered(message));
        assert_eq!(count_attached_agents(&mut simulation), 3);
        simulation.clear_frame_filter();
        (1..simulation.hub_count()).for_each(|hub| simulation.cut_links(HUB, Host::Hub(hub)));
        simulation.run_for(3 * SECOND);
        assert_eq!(count_attached_agents(&mut simulation), IDLE_AGENT_COUNT + 3);
        assert_no_alerts(&simulation);
    }
}

#[test]
fn idle_agents_log_in_slowly_while_rounds_are_slow() {
    const AGENT_COUNT: usize = 2500;
    let mut simulation = Simulation::start(Options { node_hubs: vec![0], ..Options::default() });
    create_agents(&mut simulation, AGENT_COUNT);
    simulation.run_for(2 * SECOND);
    simulation.restart_host(NODE, StopKind::Kill);
    // A status query takes time, in which further batches would attach before the slowdown.
    let (reply_count, mut login_count) = (Rc::new(Cell::new(0)), 0);
    let shared_count = reply_count.clone();
    simulation.set_frame_filter(move |_, _, frame| {
        match frame {
            Frame::Session(SessionFrame::Login(logins)) => login_count += logins.len(),
            Frame::Session(SessionFrame::LoginReplies(replies)) => {
                shared_count.set(shared_count.get() + replies.len())
            }
            Frame::Session(SessionFrame::GrantLogins { max_count, .. })
                if shared_count.get() > 0 =>
            {
                let open_count = login_count - shared_count.get() + *max_count as usize;
                assert!(open_count <= 512, "{open_count} logins exceed the window of 512");
            }
            _ => {}
        }
        FrameAction::Deliver
    });
    // The first 512 logins need no grant.
    while reply_count.get() <= 512 {
        simulation.run_for(SECOND / 1000);
    }

    let sync_latency = &mut simulation.timing_mut().sync_latency;
    let usual_latency = std::mem::replace(sync_latency, SECOND / 40..=SECOND / 40);
    simulation.run_for(SECOND / 4);
    let granted_count = count_attached_agents(&mut simulation);
    simulation.run_for(2 * SECOND);
    let paced_count = count_attached_agents(&mut simulation) - granted_count;
    assert!((1..600).contains(&paced_count), "{paced_count} logins");
    assert!(
        granted_count + paced_count < AGENT_COUNT * 3 / 4,
        "{granted_count} and {paced_count} logins"
    );

    simulation.clear_frame_filter();
    simulation.timing_mut().sync_latency = usual_latency;
    simulation.run_for(3 * SECOND);
    assert_eq!(count_attached_agents(&mut simulation), AGENT_COUNT);
}

pub(super) fn is_idle_grant(frame: &Frame) -> bool {
    matches!(
        frame,
        Frame::Session(SessionFrame::GrantLogins {
            purpose: LoginPurpose::IdleAgents | LoginPurpose::IdleResumes,
            ..
        })
    )
}

#[test]
fn commands_end_the_deferral_of_a_login_and_repeated_receipts_do_not() {
    for is_receipt_inbound in [false, true] {
        let (mut simulation, alice, bob) = start_with_agents();
        let carol = simulation.create_agent(0, "carol");
        assert_messages_flow(&mut simulation, &bob, &carol);
        // Only the last receipt on a link is unacknowledged.
        let (sender, recipient) = if is_receipt_inbound { (&alice, &bob) } else { (&bob, &alice) };
        let message = simulation.send_message(sender, recipient, "last");
        simulation.assert_delivered(message);
        simulation.run_for(SECOND / 2);
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            assert!(!matches!(frame, Frame::Session(SessionFrame::MailWaiting(_))), "{frame:?}");
            is_idle_grant(frame)
        });
        simulation.restart_host(HUB, StopKind::Graceful);
        simulation.run_for(2 * SECOND);
        assert_eq!(count_attached_agents(&mut simulation), 0);

        simulation.rotate_agent(&alice, RotateRequest::default());
        let command = DirectoryCommand::SetCard { agent: carol.name, card: None };

        assert!(simulation.call_node::<Listing>(0, command).confirmed);
        assert_eq!(count_attached_agents(&mut simulation), 2);
    }
}

#[test]
fn mail_is_announced_to_a_node_that_joins_the_new_primary_again() {
    let mut simulation = Simulation::start(Options { node_hubs: vec![0, 0], ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.run_for(2 * SECOND);
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| is_idle_grant(frame));
    simulation.pause_host(NODE);
    (1..simulation.hub_count()).for_each(|hub| simulation.cut_links(NODE, Host::Hub(hub)));
    simulation.stop_host(HUB, StopKind::Kill);
    let message = simulation.send_message(&bob, &alice, "waiting");
    simulation.run_for(SECOND);

    simulation.resume_host(NODE);

    simulation.assert_delivered(message);
}

#[test]
fn routine_rotations_wait_for_a_slow_hub_while_their_agents_stay_attached() {
    let (mut simulation, alice, _) = start_with_agents();
    let compromised = simulation.create_agent(0, "compromised");
    let created = create_agents(&mut simulation, IDLE_AGENT_COUNT);
    let cosigners: Vec<_> = (1..simulation.hub_count()).map(Host::Hub).collect();
    cosigners.iter().for_each(|&cosigner| simulation.pause_host(cosigner));
    simulation.submit_rotation(&alice, RotateRequest::default());
    simulation.run_for(4 * SECOND);

    let agents = created.into_iter().map(|agent| agent.unwrap().name).collect();
    let request = RotateAgentsRequest { agents, ..Default::default() };
    let rotation = simulation.submit_command(0, IdentityCommand::Rotate { request, wait: WAIT });
    simulation.run_for(SECOND);
    assert_eq!(count_attached_agents(&mut simulation), IDLE_AGENT_COUNT + 1);

    let emergency = RotateRequest { emergency: true, replace_secret: Some(false) };
    simulation.submit_rotation(&compromised, emergency);
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_agent_info(&compromised).tip.sequence_number, 1);

    cosigners.iter().for_each(|&cosigner| simulation.resume_host(cosigner));
    simulation.wait_for_reply(rotation);
    let status = simulation.get_node_status(0);
    assert_eq!(status.rotating_agent_count, 0);
    assert!(list_agents(&mut simulation, 0).iter().all(|agent| agent.tip.sequence_number == 1));
}

fn submit_rotation_of_all(simulation: &mut Simulation) -> RequestId {
    let request = RotateAgentsRequest { all: true, ..Default::default() };
    simulation.submit_command(0, IdentityCommand::Rotate { request, wait: WAIT })
}

#[test]
fn bulk_rotation_detaches_few_agents_and_lets_another_node_pass() {
    const AGENT_COUNT: usize = 1500;
    let mut simulation = Simulation::start(Options { node_hubs: vec![0, 0], ..Options::default() });
    create_agents(&mut simulation, AGENT_COUNT);
    let neighbor = simulation.create_agent(1, "neighbor");
    simulation.rotate_agent(&neighbor, RotateRequest::default());

    let bulk_rotation = submit_rotation_of_all(&mut simulation);
    simulation.run_for(SECOND / 200);
    simulation.rotate_agent(&neighbor, RotateRequest::default());

    assert!(!simulation.is_request_finished(bulk_rotation));
    while !simulation.is_request_finished(bulk_rotation) {
        assert!(count_attached_agents(&mut simulation) > AGENT_COUNT / 3);
        simulation.run_for(SECOND / 1000);
    }
    assert_eq!(count_attached_agents(&mut simulation), AGENT_COUNT);
}

#[test]
fn rotations_whose_grant_was_lost_are_requested_again_on_the_next_link() {
    let mut simulation = Simulation::start(Options::default());
    create_agents(&mut simulation, 10);
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
        matches!(frame, Frame::Session(SessionFrame::GrantLogins { .. }))
    });
    let rotation = submit_rotation_of_all(&mut simulation);
    simulation.run_for(SECOND);
    assert!(!simulation.is_request_finished(rotation));

    simulation.clear_frame_filter();
    simulation.restart_host(HUB, StopKind::Kill);

    simulation.wait_for_reply(rotation);
    assert!(list_agents(&mut simulation, 0).iter().all(|agent| agent.tip.sequence_number == 1));
}

#[test]
fn node_that_never_uses_its_grants_blocks_no_other() {
    let mut simulation = Simulation::start(Options { node_hubs: vec![0, 0], ..Options::default() });
    create_agents(&mut simulation, 10);
    let request = SessionFrame::RequestLogins {
        purpose: LoginPurpose::RoutineRotations,
        login_count: u32::MAX,
    };
    simulation.inject_frame(Host::Node(1), HUB, request);
    simulation.run_for(SECOND);

    let rotation = submit_rotation_of_all(&mut simulation);

    assert!(simulation.run_until(SECOND, |simulation| simulation.is_request_finished(rotation)));
}

#[test]
fn rotations_without_a_wait_are_signed_before_the_reply() {
    let mut simulation = Simulation::start(Options::default());
    create_agents(&mut simulation, 3);
    let request = RotateAgentsRequest { all: true, ..Default::default() };

    let results: BatchResults<AgentInfo> =
        simulation.call_node(0, IdentityCommand::Rotate { request, wait: Duration::ZERO });

    let sequence_numbers = results.into_iter().map(|info| info.unwrap().tip.sequence_number);
    assert_eq!(Vec::from_iter(sequence_numbers), [1; 3]);
}

#[test]
fn status_polls_are_spaced_in_proportion_to_the_agent_count() {
    const POLL_COUNT: u32 = 100;
    let mut simulation = Simulation::start(Options::default());
    create_agents(&mut simulation, 4 * IDLE_AGENT_COUNT);
    let started_at = simulation.now();
    for _ in 0..=POLL_COUNT {
        assert_eq!(count_attached_agents(&mut simulation), 4 * IDLE_AGENT_COUNT);
    }
    let spacing = simulation.now().duration_since(started_at) / POLL_COUNT;
    assert_eq!(spacing.as_micros() as usize / (4 * IDLE_AGENT_COUNT), 5);
}
