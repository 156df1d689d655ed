//! Queries and shown events.

use std::cell::RefCell;
use std::rc::Rc;

use zoweave_client::types::{FailureReason, IdentityStatus, RotateRequest};
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::wire::LookupFrame;
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, MAX_NOTICE_WAIT, MAX_PAGE_LENGTH, MAX_QUERY_COUNT, Query, QueryMode,
    SubmissionOutcome,
};
use zoweave_protocol::{AgentId, Digest, Frame, KeyEvent, Tip};
use zoweave_runtime::LinkId;
use zoweave_sim::{Agent, Backup, FrameAction, Host, Simulation, StopKind};

use super::support::*;

fn build_query(simulation: &Simulation, agent: AgentId, known_tip: Option<Tip>) -> Query {
    Query { tag: 0, agent, home: simulation.hub_id(ALICE_HUB), known_tip, mode: QueryMode::Notice }
}

fn wait_for_answers(simulation: &mut Simulation, link: LinkId) -> Vec<Answer> {
    simulation.wait_for_frame(link, |frame| match frame {
        Frame::Lookup(LookupFrame::Answer(answers)) => Some(answers.clone()),
        _ => None,
    })
}

#[test]
fn answer_starts_where_the_requester_needs_it() {
    let (mut simulation, alice, _) = start_federation();
    for _ in 0..2 {
        simulation.rotate_agent(&alice, RotateRequest::default());
    }
    let log = copy_keys(&mut simulation, &alice, ALICE_HUB).log;
    let build_other_tip = |sequence_number| Some(Tip { sequence_number, digest: Digest::MIN });
    let link = simulation.connect(ALICE_HUB, None);

    for (known_tip, expected_events) in [
        (None, &log[..]),
        (Some(log[0].tip()), &log[1..]),
        (Some(log[2].tip()), &[]),
        (build_other_tip(1), &log[..]),
        (build_other_tip(u32::MAX), &log[2..]),
    ] {
        simulation.send_frame(
            link,
            LookupFrame::Query(vec![build_query(&simulation, alice.id, known_tip)]),
        );
        let answer = wait_for_answers(&mut simulation, link).remove(0);
        assert_eq!(answer.events, expected_events, "known_tip {known_tip:?}");
        assert!(
            matches!(answer.status, AnswerStatus::Noticed(notice) if notice.tip == log[2].tip())
        );
    }
}

#[test]
fn long_log_is_fetched_in_pages() {
    let (mut simulation, alice, bob) = start_federation();
    let mut log = copy_keys(&mut simulation, &alice, ALICE_HUB).log;
    simulation.stop_host(Host::Node(alice.node), StopKind::Graceful);
    for index in 0..2 * MAX_PAGE_LENGTH {
        log.push(build_rotation(&simulation, &alice, &log[index], RotationKind::Ordinary));
    }
    for page in log.chunks(MAX_PAGE_LENGTH) {
        assert_eq!(
            simulation.show_events(OTHER_HUB, page.to_vec()).outcome,
            SubmissionOutcome::Stored
        );
    }
    simulation.run_for(SECOND);

    assert_eq!(simulation.query_hub(ALICE_HUB, alice.id).status, AnswerStatus::Truncated);
    let info = simulation.resolve_agent(bob.node, &alice);
    assert_eq!(info.status, IdentityStatus::Verified);
    assert_eq!(info.key_state.map(|state| state.tip), log.last().map(KeyEvent::tip));
}

#[test]
fn recovering_hub_withholds_at_once_and_answers_a_node_as_soon_as_it_can() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.prevent_failover();
    simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
        receiver == Host::Hub(ALICE_HUB) && matches!(frame, Frame::Group(_))
    });
    simulation.restore_host(Host::Hub(ALICE_HUB), &Backup::default());
    let deadline = simulation.now() + SECOND / 20;
    for agent in [alice.id, AgentId::MAX] {
        assert_eq!(
            simulation.query_hub(ALICE_HUB, agent),
            Answer::from_status(0, AnswerStatus::Withheld)
        );
    }
    assert!(simulation.now() < deadline);

    let message = simulation.send_message(&bob, &alice, "hello");
    simulation.run_for(3 * SECOND);
    let answer_count = sum_frames(&mut simulation, |receiver, frame| {
        usize::from(receiver == Host::Node(1) && matches!(frame, Frame::Lookup(_)))
    });
    assert!(
        simulation.run_until(SECOND / 4, |simulation| simulation.get_result(message).is_some())
    );
    simulation.assert_delivered(message);
    assert_eq!(answer_count.get(), 1);
}

#[test]
fn peer_in_use_is_resolved_once_even_across_a_restart() {
    let (mut simulation, alice, bob) = start_federation();
    let query_count = sum_frames(&mut simulation, |receiver, frame| match frame {
        Frame::Lookup(LookupFrame::Query(queries)) if receiver == Host::Hub(ALICE_HUB) => {
            queries.len()
        }
        _ => 0,
    });
    for _ in 0..3 {
        exchange_message(&mut simulation, &bob, &alice);
        exchange_message(&mut simulation, &alice, &bob);
        simulation.restart_host(Host::Node(bob.node), StopKind::Graceful);
    }
    assert_eq!(query_count.get(), 1);
}

#[test]
fn old_notice_from_a_dishonest_home_hub_does_not_resolve() {
    let (mut simulation, alice, bob) = start_federation();
    let old_keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    rotate_for_emergency(&mut simulation, &alice);
    simulation.run_for(SECOND);
    simulation.set_frame_filter(move |sender, _, frame| {
        assert!(!matches!(frame, Frame::Relay(_)), "a message was sealed to a revoked key");
        if let (Host::Hub(ALICE_HUB), Frame::Lookup(LookupFrame::Answer(answers))) = (sender, frame)
        {
            answers[0].events = old_keys.log.clone();
            answers[0].status = AnswerStatus::Noticed(old_keys.notice.clone());
        }
        FrameAction::Deliver
    });

    let message = simulation.send_message(&bob, &alice, "hello");
    simulation.run_for(5 * SECOND);
    simulation.clear_frame_filter();
    simulation.assert_delivered(message);
}

#[test]
fn wrong_hub_refers_to_the_home_hub_or_does_not_know_the_agent() {
    let (mut simulation, alice, bob) = start_federation();
    let address_at =
        |hub| Agent { address: format!("{}@hub{hub}", alice.id).parse().unwrap(), ..alice.clone() };

    let message = simulation.send_message(&bob, &address_at(OTHER_HUB), "hello");
    let failure = simulation.wait_for_outcome(message).failure;
    assert_eq!(failure.map(|failure| failure.reason), Some(FailureReason::UnknownRecipient));
    assert_eq!(simulation.query_hub(2, alice.id).status, AnswerStatus::Referred);
    exchange_message(&mut simulation, &bob, &address_at(2));
}

#[test]
fn hub_does_not_refer_a_requester_that_knows_a_later_tip() {
    let (mut simulation, alice, _) = start_federation();
    let known_tip = Some(Tip { sequence_number: 1, digest: Digest::MIN });
    let query =
        Query { home: simulation.hub_id(2), ..build_query(&simulation, alice.id, known_tip) };
    let link = simulation.connect(2, None);

    simulation.send_frame(link, LookupFrame::Query(vec![query]));

    assert_eq!(wait_for_answers(&mut simulation, link)[0].status, AnswerStatus::Withheld);
}

#[test]
fn flood_of_unknown_identifiers_is_limited_and_stores_nothing() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.run_for(10 * SECOND);
    let backup = simulation.take_backup(Host::Hub(ALICE_HUB));
    let links: Vec<_> = (0..4).map(|_| simulation.connect(ALICE_HUB, None)).collect();
    let build_unknown_query = |index: usize| {
        build_query(&simulation, AgentId(Digest::hash_bytes(&index.to_be_bytes()).0), None)
    };
    let queries: Vec<_> = (0..MAX_QUERY_COUNT).map(build_unknown_query).collect();
    for &link in links.iter().cycle().take(320) {
        simulation.send_frame(link, LookupFrame::Query(queries.clone()));
    }
    simulation.run_for(SECOND / 100);

    let mut counts = [0, 0];
    for frame in links.into_iter().flat_map(|link| simulation.take_frames(link)) {
        let Frame::Lookup(LookupFrame::Answer(answers)) = frame else { continue };
        for answer in answers {
            let statuses = [AnswerStatus::Unknown, AnswerStatus::RateLimited];
            counts[statuses.iter().position(|status| *status == answer.status).unwrap()] += 1;
        }
    }
    assert_eq!(counts[0] + counts[1], 320 * MAX_QUERY_COUNT);
    assert!(counts[0] > 70_000 && counts[1] > 5_000, "{counts:?}");
    assert!(simulation.take_backup(Host::Hub(ALICE_HUB)).snapshot == backup.snapshot);
    exchange_message(&mut simulation, &bob, &alice);
}

#[test]
fn backlog_of_first_contacts_delays_neither_other_queries_nor_another_invitation() {
    const QUERY_COUNT: usize = 8 * MAX_QUERY_COUNT;
    let (mut simulation, alice, _) = start_federation();
    let [busy_link, other_link] = [(); 2].map(|()| {
        let invitation = simulation.create_invitation(ALICE_HUB);
        join_hub(&mut simulation, invitation).unwrap()
    });
    let query = build_query(&simulation, alice.id, None);
    let first_contact = Query { mode: QueryMode::AwaitNotice, ..query };
    simulation.pause_host(Host::Hub(ALICE_HUB));
    for _ in 0..QUERY_COUNT / MAX_QUERY_COUNT {
        simulation.send_frame(busy_link, LookupFrame::Query(vec![first_contact; MAX_QUERY_COUNT]));
    }
    let later_queries = vec![Query::build_probe(1, query.home), Query { tag: 2, ..query }];
    simulation.send_frame(busy_link, LookupFrame::Query(later_queries));
    simulation.run_for(SECOND / 100);
    simulation.send_frame(other_link, LookupFrame::Query(vec![Query { tag: 3, ..first_contact }]));
    simulation.run_for(SECOND / 100);
    let tags = Rc::new(RefCell::new(Vec::new()));
    let sent_tags = tags.clone();
    simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Lookup(LookupFrame::Answer(answers)) = frame {
            sent_tags.borrow_mut().extend(answers.iter().map(|answer| answer.tag));
        }
        FrameAction::Deliver
    });
    simulation.resume_host(Host::Hub(ALICE_HUB));
    simulation.run_for(SECOND);

    let indexes = [1, 2, 3].map(|tag| tags.borrow().iter().position(|sent| *sent == tag).unwrap());
    assert_eq!(indexes[0], QUERY_COUNT + 2, "the probe is answered last");
    assert!(indexes[1].max(indexes[2]) < QUERY_COUNT / 4, "{indexes:?}");
}

#[test]
fn first_contacts_that_have_waited_too_long_are_refused_together() {
    let (mut simulation, alice, _) = start_federation();
    let invitation = simulation.create_invitation(ALICE_HUB);
    let link = join_hub(&mut simulation, invitation).unwrap();
    let query = Query { mode: QueryMode::AwaitNotice, ..build_query(&simulation, alice.id, None) };
    simulation.timing_mut().step_delay = SECOND / 4..=SECOND / 4;
    for _ in 0..64 {
        simulation.send_frame(link, LookupFrame::Query(vec![query; MAX_QUERY_COUNT]));
    }
    simulation.run_for(MAX_NOTICE_WAIT + 3 * SECOND);

    let mut counts = [0, 0];
    for frame in simulation.take_frames(link) {
        let Frame::Lookup(LookupFrame::Answer(answers)) = frame else { continue };
        for answer in answers {
            counts[usize::from(answer.status == AnswerStatus::RateLimited)] += 1;
        }
    }
    assert_eq!(counts[0] + counts[1], 64 * MAX_QUERY_COUNT);
    assert!(counts.iter().all(|count| *count > 1000), "{counts:?}");
}

#[test]
fn links_of_one_invitation_share_a_lookup_budget() {
    let (mut simulation, alice, bob) = start_federation();
    let invitation = simulation.create_invitation(ALICE_HUB);
    let links = [(); 4].map(|()| join_hub(&mut simulation, invitation.clone()).unwrap());
    let queries = vec![build_query(&simulation, AgentId::MIN, None); MAX_QUERY_COUNT];
    // Each link stays within its own burst.
    for &link in links.iter().cycle().take(4 * 80_000 / MAX_QUERY_COUNT) {
        simulation.send_frame(link, LookupFrame::Query(queries.clone()));
    }
    simulation.run_for(SECOND / 100);

    let frames = links.map(|link| simulation.take_frames(link)).concat();
    assert!(frames.iter().any(|frame| matches!(frame, Frame::Lookup(LookupFrame::Answer(answers))
        if answers.iter().any(|answer| answer.status == AnswerStatus::RateLimited))));
    exchange_message(&mut simulation, &alice, &bob);
}

#[test]
fn invalid_shown_event_changes_nothing() {
    let (mut simulation, alice, _) = start_federation();
    let log = copy_keys(&mut simulation, &alice, ALICE_HUB).log;
    let first = build_rotation(&simulation, &alice, &log[0], RotationKind::Ordinary);
    let second = build_rotation(&simulation, &alice, &first, RotationKind::Ordinary);
    let unhosted =
        get_secret(&simulation, &alice).build_inception("other", simulation.hub_id(ALICE_HUB));

    for hub in [ALICE_HUB, 2, OTHER_HUB] {
        let mut show_event =
            |event: &KeyEvent| simulation.show_events(hub, vec![event.clone()]).outcome;
        assert!(matches!(show_event(&corrupt_event(&first, 1)), SubmissionOutcome::Invalid { .. }));
        assert_eq!(show_event(&second), SubmissionOutcome::Gap { first_missing: 1 });
        assert_eq!(show_event(&unhosted), SubmissionOutcome::Unknown);
    }
    simulation.run_for(2 * SECOND);
    assert_eq!(copy_keys(&mut simulation, &alice, ALICE_HUB).log, log);
    assert_eq!(simulation.history().list_alerts(), []);
}

#[test]
fn oversized_or_unexpected_lookup_frames_get_an_error() {
    let (mut simulation, alice, _) = start_federation();
    let queries = vec![build_query(&simulation, alice.id, None); MAX_QUERY_COUNT + 1];
    for frame in [LookupFrame::Query(queries), LookupFrame::Answer(Vec::new())] {
        let link = simulation.connect(ALICE_HUB, None);
        simulation.send_frame(link, frame);
        simulation.wait_for_frame(link, |frame| matches!(frame, Frame::Error(_)).then_some(()));
    }
}

#[test]
fn first_contact_transfers_a_log_of_recent_rotations_once() {
    const ROTATION_COUNT: usize = 2 * MAX_PAGE_LENGTH;
    let (mut simulation, alice, bob) = start_federation();
    for _ in 0..ROTATION_COUNT {
        simulation.rotate_agent(&alice, Default::default());
    }
    simulation.run_for(SECOND);
    let event_count = sum_frames(&mut simulation, |receiver, frame| match frame {
        Frame::Lookup(LookupFrame::Answer(answers)) if receiver == Host::Node(1) => {
            answers.iter().map(|answer| answer.events.len()).sum()
        }
        _ => 0,
    });

    exchange_message(&mut simulation, &alice, &bob);

    assert_eq!(event_count.get(), 1 + ROTATION_COUNT);
}
