//! A cosigner that reports records and counters which the home hub never wrote.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use zoweave_client::types::AgentState;
use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::group::{AgentUpdate, GroupBody, GroupReply, GroupRequest};
use zoweave_protocol::wire::lookup::AnswerStatus;
use zoweave_protocol::wire::session::Verdict;
use zoweave_protocol::wire::{GroupFrame, SessionFrame};
use zoweave_protocol::{Attachment, Epoch, Frame, InvitationId, OwnerTag, ProcessId, StateVersion};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Simulation, StopKind};

use super::support::*;

const HOME: Host = Host::Hub(ALICE_HUB);
const NODE: Host = Host::Node(0);
const DISHONEST_HUB: Host = Host::Hub(1);
/// Above every number that follows the clock.
const HIGH_NUMBER: u64 = 1 << 50;

/// Stops Alice's node, and has hub 1 send all other members her update, as `forge` has changed it.
fn send_forgery(simulation: &mut Simulation, alice: &Agent, forge: fn(&mut AgentUpdate)) {
    simulation.stop_host(NODE, StopKind::Graceful);
    let mut update = read_update(simulation, alice);
    forge(&mut update);
    let receivers = Rc::new(RefCell::new(BTreeSet::new()));
    let (home, filter_receivers) = (simulation.hub_id(ALICE_HUB), receivers.clone());
    simulation.set_frame_filter(move |sender, receiver, frame| {
        if let Frame::Group(GroupFrame { home: group, body: GroupBody::Reply(reply), .. }) = frame
            && (sender, *group) == (DISHONEST_HUB, home)
        {
            *reply = GroupReply::Corrections(vec![update.clone()]);
            filter_receivers.borrow_mut().insert(receiver);
        }
        FrameAction::Deliver
    });
    for hub in [2, 3, 4, 5, ALICE_HUB] {
        simulation.restart_host(Host::Hub(hub), StopKind::Graceful);
        simulation.run_for(SECOND);
    }
    assert_eq!(receivers.borrow().len(), 5);
}

/// The home hub then loses its disk, so it depends on what the honest cosigners have kept.
fn spread_forgery(simulation: &mut Simulation, alice: &Agent, forge: fn(&mut AgentUpdate)) {
    send_forgery(simulation, alice, forge);
    // The records then decide the next attach.
    simulation.lose_session_log(ALICE_HUB);
    simulation.run_for(SECOND);
}

/// Returns the agent's update as hub 1 stores it, with its proof.
fn read_update(simulation: &mut Simulation, agent: &Agent) -> AgentUpdate {
    let (link, home) = (connect_as_hub(simulation, 2, 1), simulation.hub_id(ALICE_HUB));
    let body = GroupRequest::ReadLogs(vec![(agent.id, 0)]).into();
    simulation.send_frame(link, GroupFrame { home, federation_version: 1, request_id: 0, body });
    simulation.run_for(SECOND);
    let update = simulation.take_frames(link).into_iter().find_map(|frame| match frame {
        Frame::Group(GroupFrame {
            body: GroupBody::Reply(GroupReply::Logs(mut updates)), ..
        }) => updates.pop(),
        _ => None,
    });
    update.expect("hub 1 has the agent's log")
}

fn forge_attachment(update: &mut AgentUpdate, final_version: Option<StateVersion>) {
    let attachment = update.record.attachment.as_mut().unwrap();
    (attachment.epoch.view_number, attachment.final_version) = (HIGH_NUMBER, final_version);
}

#[test]
fn cosigner_cannot_hide_a_restore() {
    assert_rule_is_needed(Rule::MembersVerifyRecords, || {
        let (mut simulation, alice, bob) = start_federation();
        simulation.run_for(SECOND);
        let backup = simulation.take_backup(NODE);
        exchange_message(&mut simulation, &bob, &alice);
        spread_forgery(&mut simulation, &alice, |update| {
            forge_attachment(update, Some(StateVersion::default()));
        });
        simulation.restore_host(NODE, &backup);
        simulation.wait_for_state(&alice, AgentState::Attached).fence == 1
    });
}

#[test]
fn cosigner_cannot_force_a_recovery() {
    assert_rule_is_needed(Rule::MembersVerifyRecords, || {
        let (mut simulation, alice, _) = start_federation();
        send_forgery(&mut simulation, &alice, |update| {
            forge_attachment(update, None);
            update.record.attachment.as_mut().unwrap().fence = 1;
        });
        simulation.restore_host(HOME, &Backup::default());
        simulation.run_for(SECOND);
        simulation.start_host(NODE);
        simulation.wait_for_state(&alice, AgentState::Attached).fence == 0
    });
}

#[test]
fn cosigner_cannot_hide_an_agent_from_a_node_without_its_disk() {
    let (mut simulation, alice, _) = start_federation();
    spread_forgery(&mut simulation, &alice, |update| {
        update.record.registration.as_mut().unwrap().owner_tag = OwnerTag::MAX;
    });
    simulation.restore_host(NODE, &Backup::default());
    assert_eq!(simulation.wait_for_state(&alice, AgentState::Attached).id, alice.id);
}

#[test]
fn cosigner_cannot_make_the_home_hub_withhold_notices() {
    let (mut simulation, alice, _) = start_federation();
    simulation.stop_host(NODE, StopKind::Graceful);
    simulation.set_frame_filter(|sender, _, frame| {
        if let Frame::Group(GroupFrame { body: GroupBody::Reply(reply), .. }) = frame
            && let (DISHONEST_HUB, GroupReply::Summary(summary)) = (sender, reply)
        {
            for signed in &mut summary.counters {
                signed.counters.cold_start_number = HIGH_NUMBER;
            }
        }
        FrameAction::Deliver
    });
    simulation.restore_host(HOME, &Backup::default());
    simulation.run_for(SECOND);
    let status = simulation.query_hub(ALICE_HUB, alice.id).status;
    assert!(matches!(status, AnswerStatus::Noticed(_)), "{status:?}");
}

/// The forgery has no proof and extreme values, and reaches a current home hub during a round.
#[test]
fn record_from_one_cosigner_cannot_disable_an_agent_or_its_restore_detection() {
    let last_epoch = Epoch { move_count: 0, view_number: u64::MAX, counter: u64::MAX };
    for sequence_number in [0, u32::MAX] {
        let (mut simulation, alice, bob) = start_federation();
        let attachment = Attachment {
            epoch: last_epoch,
            process_id: ProcessId::MIN,
            sequence_number,
            fence: sequence_number,
            final_version: Some(StateVersion::default()),
            invitation: InvitationId::MIN,
        };
        let update = AgentUpdate::new(alice.id, simulation.get_agent_info(&alice).tip);
        let updates = vec![AgentUpdate { record: attachment.into(), ..update }];
        let injection_count = Rc::new(Cell::new(0));
        let count = injection_count.clone();
        let home = simulation.hub_id(ALICE_HUB);
        simulation.set_frame_filter(move |sender, receiver, frame| {
            if let Frame::Group(frame) = frame
                && let GroupBody::Reply(reply) = &mut frame.body
                && (sender, receiver, frame.home) == (DISHONEST_HUB, HOME, home)
            {
                *reply = GroupReply::Corrections(updates.clone());
                count.update(|count| count + 1);
            }
            if let Frame::Session(SessionFrame::LoginReplies(replies)) = frame {
                assert!(!matches!(replies[0].verdict,
                    Verdict::Attached { epoch, .. } if epoch == last_epoch));
            }
            FrameAction::Deliver
        });
        simulation.create_agent(0, "starts-a-round");
        simulation.run_for(SECOND);
        assert!(injection_count.get() > 0);

        simulation.restart_host(NODE, StopKind::Graceful);
        simulation.run_for(SECOND);

        assert_eq!(simulation.get_agent_info(&alice).tip.sequence_number, 0);
        exchange_message(&mut simulation, &alice, &bob);
    }
}
