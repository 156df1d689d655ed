//! Dishonest hubs during and after an evacuation: a cosigner, the new hub, and the successor of the old one.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::wire::LookupFrame;
use zoweave_protocol::wire::lookup::{AnswerStatus, QueryMode};
use zoweave_protocol::wire::session::{LoginReply, Verdict};
use zoweave_protocol::{FailureReason, HubDescriptor};

use super::evacuations::{
    MOVE_DEADLINE, NOTICE_TTL, assert_attached_at, create_simulation, set_fallback_hubs,
    start_agents, start_with_fallback,
};
use super::failover::find_acting_primary;
use super::moves::remove_first_hub;
use super::*;
use crate::federation_changes::publish_change;

#[test]
fn no_cosigner_stops_an_evacuation_by_withholding_its_signatures() {
    for cosigner in (1..6).map(Host::Hub) {
        let (mut simulation, alice, bob) = start_with_fallback();
        simulation.stop_host(HUB, StopKind::PowerLoss);
        simulation.filter_frames(FrameAction::Drop, move |sender, _, frame| {
            sender == cosigner
                && matches!(frame, Frame::Group(_))
                && format!("{frame:?}").contains("Cosigned")
        });
        simulation.run_for(NOTICE_TTL);

        assert_attached_at(&mut simulation, &alice, "hub3");
        assert_eq!(simulation.get_agent_info(&alice).fence, 0, "{cosigner:?}");
        assert_messages_flow(&mut simulation, &alice, &bob);
    }
}

/// The acting primary stores none of the logins' events, and so hides them from its group.
#[test]
fn false_verdicts_of_an_acting_primary_fork_no_log_and_revive_no_key() {
    let released = Verdict::Released { events: Vec::new() };
    for verdict in [released, Verdict::StaleState, Verdict::InUse, Verdict::Available] {
        let (mut simulation, alice, bob) = start_agents(create_simulation(14));
        simulation.stop_host(HUB, StopKind::PowerLoss);
        simulation.run_for(WAIT);
        let primary = find_acting_primary(&mut simulation).unwrap();
        let (recorder, logins) = std::sync::mpsc::channel();
        simulation.set_frame_filter(move |sender, receiver, frame| match frame {
            Frame::Session(SessionFrame::Login(logins))
                if (sender, receiver) == (NODE, primary) =>
            {
                logins.iter().for_each(|login| _ = recorder.send((login.number, login.agent)));
                FrameAction::Drop
            }
            _ => FrameAction::Deliver,
        });
        let mut reply_count = 0;
        for _ in 0..MOVE_DEADLINE.as_secs() {
            simulation.run_for(SECOND);
            for (number, agent) in logins.try_iter() {
                let reply = LoginReply { number, agent, verdict: verdict.clone() };
                simulation.inject_frame(primary, NODE, SessionFrame::LoginReplies(vec![reply]));
                reply_count += 1;
            }
        }
        assert!(reply_count > 0, "{verdict:?}");
        simulation.clear_frame_filter();
        simulation.stop_host(primary, StopKind::Kill);
        simulation.start_host(HUB);
        simulation.run_for(NOTICE_TTL / 2);

        let info = simulation.get_agent_info(&alice);
        assert_eq!(info.state, AgentState::Attached, "{verdict:?}");
        assert_attached_at(&mut simulation, &alice, "hub3");
        let answer = simulation.query_hub(0, alice.id);
        assert_eq!(answer.status, AnswerStatus::Referred, "{verdict:?}");
        assert_messages_flow(&mut simulation, &alice, &bob);
        let alerts = simulation.history().list_alerts();
        assert!(alerts.iter().all(|(_, alert)| alert.kind != AlertKind::Duplicity), "{verdict:?}");
    }
}

/// Each cosigner of the old group then names the new hub, which is so asked several times.
#[test]
fn new_hub_that_denies_an_agent_only_delays_a_first_contact_by_its_old_address() {
    let (mut simulation, alice, _) = start_with_fallback();
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(MOVE_DEADLINE);
    let carol = simulation.create_agent(2, "carol");
    let (old_home, mut false_statuses) = (simulation.hub_id(0), BTreeMap::new());
    simulation.set_frame_filter(move |sender, receiver, frame| {
        match (sender, receiver, frame) {
            (Host::Node(2), _, Frame::Lookup(LookupFrame::Query(queries))) => false_statuses
                .extend(queries.iter().filter_map(|query| match query.mode {
                    QueryMode::Log { .. } => None,
                    _ if query.home == old_home => Some((query.tag, AnswerStatus::Unreachable)),
                    _ => Some((query.tag, AnswerStatus::Unknown)),
                })),
            (_, Host::Node(2), Frame::Lookup(LookupFrame::Answer(answers))) => {
                for answer in answers {
                    if let Some(status) = false_statuses.remove(&answer.tag) {
                        (answer.events, answer.status) = (Vec::new(), status);
                    }
                }
            }
            _ => {}
        }
        FrameAction::Deliver
    });
    let message = simulation.send_message(&carol, &alice, "hello");
    simulation.run_for(20 * SECOND);
    simulation.resolve_agent(2, &alice);
    assert_eq!(simulation.get_result(message), None);

    simulation.clear_frame_filter();
    simulation.assert_delivered(message);
}

/// Hub 6 takes the name of hub 0, and replays that hub's last answer, whose notice is still valid.
#[test]
fn successor_of_a_hub_cannot_serve_a_revoked_key_under_its_name() {
    let (mut simulation, alice, _) = start_agents(create_simulation(7));
    let mut file = simulation.federation().file().clone();
    let successor = HubDescriptor { name: "hub0".into(), ..file.hubs[6].clone().into() };
    let removal = FederationChange::RemoveHubs(vec!["hub6".into()]);
    set_fallback_hubs(&mut simulation, &[]);
    for change in [removal.clone(), removal, FederationChange::ReplaceHub(successor)] {
        file = publish_change(&mut simulation, 3, &file, change);
        simulation.run_for(WAIT);
    }
    simulation.restart_host(Host::Hub(6), StopKind::Graceful);
    simulation.run_for(WAIT);
    let old_answer = simulation.query_hub(0, alice.id);
    assert!(matches!(old_answer.status, AnswerStatus::Noticed(_)));
    set_fallback_hubs(&mut simulation, &[3]);
    simulation.run_for(10 * SECOND);
    let revocation = simulation.rotate_agent(&alice, RotateRequest::emergency(false));
    let carol = simulation.create_agent(2, "carol");

    let (replay_count, sealed_numbers) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(u32::MAX)));
    let (shared_count, shared_numbers) = (replay_count.clone(), sealed_numbers.clone());
    simulation.set_frame_filter(move |sender, _, frame| {
        match (sender, frame) {
            (Host::Hub(6), Frame::Lookup(LookupFrame::Answer(answers))) => {
                for answer in answers {
                    (answer.events, answer.status) =
                        (old_answer.events.clone(), old_answer.status.clone());
                    shared_count.update(|count| count + 1);
                }
            }
            (
                Host::Node(2),
                Frame::Relay(zoweave_protocol::wire::RelayFrame::Transfer(transfers)),
            ) => {
                for transfer in transfers {
                    let number = transfer.envelope.header.encryption_sequence_number;
                    shared_numbers.update(|lowest| lowest.min(number));
                }
            }
            _ => {}
        }
        FrameAction::Deliver
    });
    let message = simulation.send_message(&carol, &alice, "secret");

    simulation.assert_delivered(message);
    assert!(replay_count.get() > 0);
    assert_eq!(sealed_numbers.get(), revocation.tip.sequence_number);
}

#[test]
fn delegation_outlasts_the_removal_of_the_hub_that_its_delegator_has_left() {
    let (mut simulation, alice, bob) = start_with_fallback();
    simulation.delegate_to(&alice, &bob, 100 * NOTICE_TTL);
    simulation.stop_host(HUB, StopKind::PowerLoss);
    simulation.run_for(MOVE_DEADLINE);
    assert_attached_at(&mut simulation, &alice, "hub3");
    remove_first_hub(&mut simulation);
    let carol = simulation.create_agent(2, "carol");

    let message = simulation.send_message(&bob, &carol, "first contact");

    simulation.assert_delivered(message);
    assert_eq!(simulation.history().list_handled_messages(2)[0].delegators, [alice.id]);
}

#[test]
fn delegation_is_invalid_while_its_delegator_is_at_a_removed_hub() {
    let (mut simulation, alice, bob) = start_with_fallback();
    simulation.delegate_to(&alice, &bob, 100 * NOTICE_TTL);
    [NODE, HUB].into_iter().for_each(|host| simulation.stop_host(host, StopKind::PowerLoss));
    remove_first_hub(&mut simulation);
    let carol = simulation.create_agent(2, "carol");

    let message = simulation.send_message(&bob, &carol, "first contact");
    simulation.run_for(WAIT);

    let failure = simulation.get_result(message).unwrap().as_ref().unwrap().failure;
    assert_eq!(failure.unwrap().reason, FailureReason::InvalidDelegation);
}
