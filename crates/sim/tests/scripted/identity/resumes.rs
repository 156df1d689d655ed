//! An epoch belongs to a node process, and outlasts its link and its primary.

use std::cell::RefCell;
use std::rc::Rc;

use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::group::{AgentUpdate, Authority, GroupBody, GroupFrame, GroupRequest};
use zoweave_protocol::wire::session::{NodeState, ProcessKey, Resume, Verdict};
use zoweave_protocol::{StateVersion, View};
use zoweave_runtime::LinkId;

use super::pacing::{count_attached_agents, is_idle_grant};
use super::*;
use crate::keys::support::{join_hub, sum_frames};

/// A sweep of so many takes two steps.
const LARGE_AGENT_COUNT: usize = 4500;

fn count_logins_and_proposed_entries(_: Host, frame: &Frame) -> usize {
    match frame {
        Frame::Session(SessionFrame::Login(logins)) => logins.len(),
        Frame::Group(GroupFrame {
            body: GroupBody::Request(GroupRequest::Propose(proposal)),
            ..
        }) => proposal.updates.len(),
        _ => 0,
    }
}

#[test]
fn failover_failback_and_node_crash_need_no_round() {
    let (mut simulation, alice, bob) = start_with_agents();
    create_agents(&mut simulation, LARGE_AGENT_COUNT);
    assert_messages_flow(&mut simulation, &alice, &bob);
    simulation.run_for(2 * SECOND);
    let count = sum_frames(&mut simulation, count_logins_and_proposed_entries);

    let faults: [fn(&mut Simulation); 3] = [
        |simulation| simulation.cut_links(NODE, HUB),
        |simulation| simulation.stop_host(HUB, StopKind::Kill),
        |simulation| simulation.start_host(HUB),
    ];
    for inject_fault in faults {
        inject_fault(&mut simulation);
        assert_messages_flow(&mut simulation, &alice, &bob);
        simulation.run_for(4 * SECOND);
        assert_eq!(count_attached_agents(&mut simulation), LARGE_AGENT_COUNT + 1);
    }
    assert_eq!(simulation.get_hub_status(0).attached_agent_count, LARGE_AGENT_COUNT + 1);

    simulation.stop_host(NODE, StopKind::Kill);
    simulation.run_for(SECOND);
    assert_eq!(simulation.get_hub_status(0).attached_agent_count, 0);
    assert_eq!(count.get(), 0);
    assert_no_alerts(&simulation);
}

#[test]
fn resume_after_a_clones_attach_reveals_the_clone() {
    assert_rule_is_needed(Rule::ResumeNeedsLatestEpoch, || {
        let (mut simulation, alice, _) = start_with_agents();
        let backup = simulation.take_backup(NODE);
        simulation.pause_host(NODE);
        simulation.cut_links(NODE, HUB);
        let clone = simulation.clone_node(0, &backup, false);
        simulation.start_host(Host::Node(clone));
        simulation.wait_for_state(&alice.on_node(clone), AgentState::Attached);
        simulation.resume_host(NODE);
        simulation.run_for(SECOND);
        list_alert_kinds(&simulation, HUB).contains(&AlertKind::Clone)
    });
}

#[test]
fn new_primary_without_a_majority_resumes_no_epoch() {
    assert_rule_is_needed(Rule::ResumeAwaitsConfirmation, || {
        let (mut simulation, alice, _) = start_with_agents();
        simulation.prevent_failover();
        simulation.pause_host(NODE);
        simulation.restart_host(HUB, StopKind::Kill);
        simulation.run_for(3 * SECOND);
        let cosigners = Vec::from_iter((1..simulation.hub_count()).map(Host::Hub));
        simulation.partition_hosts(&[HUB], &cosigners);
        simulation.resume_host(NODE);
        simulation.run_for(SECOND);
        simulation.get_agent_info(&alice).state == AgentState::Attaching
    });
}

#[test]
fn other_process_cannot_repeat_a_resume() {
    let (mut simulation, alice, bob) = start_with_agents();
    let captured = Rc::new(RefCell::new(None));
    let filter_captured = captured.clone();
    simulation.set_frame_filter(move |_, _, frame| {
        if matches!(frame, Frame::Session(SessionFrame::Resume(_))) {
            filter_captured.replace(Some(frame.clone()));
        }
        FrameAction::Deliver
    });
    simulation.cut_links(NODE, HUB);
    simulation.run_for(SECOND);

    let invitation = simulation.node_config_mut(0).invitation.clone();
    let link = join_hub(&mut simulation, invitation).unwrap();
    simulation.send_frame(link, captured.take().unwrap());

    assert_eq!(wait_for_verdict(&mut simulation, link), Verdict::NeedLogin);
    assert_messages_flow(&mut simulation, &alice, &bob);
}

#[test]
fn restarted_node_attaches_the_agents_with_mail_without_a_grant() {
    const AGENT_COUNT: usize = 1000;
    let (mut simulation, _, bob) = start_with_agents();
    create_agents(&mut simulation, AGENT_COUNT);
    let agents = Vec::from_iter(
        (0..40).map(|index| simulation.create_agent(0, &format!("recipient{index}"))),
    );
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| is_idle_grant(frame));

    // The second restart leaves agents whose attachment names the first process.
    for recipients in agents.chunks(20) {
        simulation.stop_host(NODE, StopKind::Kill);
        let (early, late) = recipients.split_at(10);
        let messages =
            Vec::from_iter(early.iter().map(|agent| simulation.send_message(&bob, agent, "early")));
        simulation.run_for(SECOND);
        simulation.start_host(NODE);
        messages.into_iter().for_each(|message| simulation.assert_delivered(message));
        late.iter().for_each(|agent| assert_messages_flow(&mut simulation, &bob, agent));
    }
    assert!(count_attached_agents(&mut simulation) < AGENT_COUNT * 3 / 5);
    assert!(!simulation.get_node_status(0).ready);
}

#[test]
fn graceful_stop_of_a_node_waits_until_a_majority_stores_its_reports() {
    let (mut simulation, alice, bob) = start_with_agents();
    assert_messages_flow(&mut simulation, &alice, &bob);
    let cosigners = Vec::from_iter((1..simulation.hub_count()).map(Host::Hub));
    cosigners.iter().for_each(|&cosigner| simulation.pause_host(cosigner));
    simulation.send_message(&alice, &bob, "reported");
    simulation.run_for(SECOND / 20);
    simulation.request_stop(NODE, StopKind::Graceful);
    simulation.run_for(SECOND / 10);
    assert!(simulation.is_running(NODE));

    cosigners.iter().for_each(|&cosigner| simulation.resume_host(cosigner));

    assert!(simulation.run_until(SECOND / 2, |simulation| !simulation.is_running(NODE)));
}

#[test]
fn attachment_that_an_acting_primary_forged_cannot_be_resumed() {
    for claims_home_view in [false, true] {
        for awaits_renewal in [false, true] {
            let verdict = resume_forged_attachment(claims_home_view, awaits_renewal);
            assert_eq!(verdict, Verdict::NeedLogin, "{claims_home_view}, {awaits_renewal}");
        }
    }
}

/// A renewal takes the attachment into the home hub's own record.
fn resume_forged_attachment(claims_home_view: bool, awaits_renewal: bool) -> Verdict {
    let (mut simulation, alice, _) = start_with_agents();
    let tip = simulation.get_agent_info(&alice).tip;
    let (home, keys) = (simulation.hub_id(0), (0..6).map(|hub| simulation.hub_key(hub).clone()));
    let keys = Vec::from_iter(keys);
    simulation.set_drained(0, true);
    simulation.run_for(2 * SECOND);
    let forged_epoch = Rc::new(RefCell::new(None));
    let filter_epoch = forged_epoch.clone();
    simulation.set_frame_filter(move |sender, _, frame| {
        if let (Host::Hub(hub), Frame::Group(frame)) = (sender, frame)
            && let GroupBody::Request(GroupRequest::Propose(proposal)) = &mut frame.body
            && let Authority::Acting(certificate) = &proposal.authority
            && let [update] = &*proposal.updates
            && let Some(mut attachment) = update.record.attachment
        {
            attachment.epoch.counter += 1;
            if claims_home_view {
                attachment.epoch.view_number -= attachment.epoch.view_number % View::NUMBER_STEP;
            }
            // `join_hub` proves this process.
            attachment.process_id = ProcessKey::from_seed([0; 32]).compute_process_id();
            filter_epoch.replace(Some((hub, attachment.epoch)));
            proposal.updates = [AgentUpdate { record: attachment.into(), ..update.clone() }].into();
            proposal.record_signatures =
                certificate.view.sign_attachments(home, &proposal.updates, &keys[hub]);
        }
        FrameAction::Deliver
    });
    simulation.restart_host(NODE, StopKind::Graceful);
    simulation.run_for(SECOND);
    simulation.stop_host(NODE, StopKind::Kill);
    let (forger, epoch) =
        forged_epoch.take().expect("the acting primary has proposed an attachment");
    // Its own store has the genuine attachment.
    simulation.stop_host(Host::Hub(forger), StopKind::Kill);
    simulation.set_drained(0, false);
    simulation.run_for(if awaits_renewal { Duration::from_hours(2) } else { 5 * SECOND });

    let invitation = simulation.create_invitation(0);
    let link = join_hub(&mut simulation, invitation).unwrap();
    let version = StateVersion { epoch, counter: 0 };
    let state = NodeState { version, attached_epoch: Some(epoch), ..NodeState::default() };
    let resume = Resume { number: 1, agent: alice.id, tip, state };
    simulation.send_frame(link, SessionFrame::Resume(vec![resume]));

    wait_for_verdict(&mut simulation, link)
}

fn wait_for_verdict(simulation: &mut Simulation, link: LinkId) -> Verdict {
    simulation.wait_for_frame(link, |frame| match frame {
        Frame::Session(SessionFrame::LoginReplies(replies)) => Some(replies[0].verdict.clone()),
        _ => None,
    })
}
