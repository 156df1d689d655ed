//! Well-formed frames and envelopes whose values no honest peer sends.

use std::sync::Arc;

use zoweave_client::types::{
    BatchResults, CardRequest, ForAgent, Listing, MessageInfo, Outcome, RotateRequest, SendRequest,
};
use zoweave_node::command::{DirectoryCommand, OutboxCommand};
use zoweave_protocol::bulletin::{Bulletin, BulletinContent};
use zoweave_protocol::content::{MessageContent, TaskPart};
use zoweave_protocol::limits::MAX_ENVELOPE_BYTES;
use zoweave_protocol::payload::MAX_CONTENT_TYPE_LENGTH;
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::wire::LinkError;
use zoweave_protocol::wire::broadcast::Publication;
use zoweave_protocol::wire::group::{AgentUpdate, GroupReply};
use zoweave_protocol::wire::lookup::AnswerStatus;
use zoweave_protocol::wire::relay::Transfer;
use zoweave_protocol::wire::session::Verdict;
use zoweave_protocol::wire::*;
use zoweave_protocol::{Digest, MessageId, codec};
use zoweave_sim::{FrameAction, Host, Simulation, StopKind};

use super::support::*;

/// Returns how many bytes an unauthenticated client receives for `count` copies of `request`.
fn measure_reply_bytes(simulation: &mut Simulation, request: Frame, count: usize) -> usize {
    let link = simulation.connect(ALICE_HUB, None);
    (0..count).for_each(|_| simulation.send_frame(link, request.clone()));
    simulation.run_for(SECOND);
    simulation.take_frames(link).iter().map(codec::compute_encoded_size).sum()
}

#[test]
fn recipient_enforces_the_limits_of_the_sending_api() {
    let (mut simulation, alice, bob) = start_federation();
    let keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    let latest_deadline = simulation.wall_time() + MAX_MESSAGE_TTL;
    let cases = [
        (MAX_CONTENT_TYPE_LENGTH, latest_deadline, None),
        (MAX_CONTENT_TYPE_LENGTH + 1, latest_deadline, Some("content_type")),
        (0, latest_deadline + MAX_MESSAGE_TTL, Some("deadline")),
    ];
    for (number, (content_type_length, deadline, expected_text)) in (1..).zip(cases) {
        let task =
            TaskPart::Request { deadline, requester_sequence_number: 0, worker_sequence_number: 0 };
        let mut content = MessageContent { task: Some(task), ..MessageContent::default() };
        content.body.payload.content_type = Some("x".repeat(content_type_length));
        let envelope = seal_content(&mut simulation, &keys, &bob, number, &content);
        transfer_envelope(&mut simulation, envelope);
        let verdict = wait_for_verdict(&mut simulation, &bob, number);
        match expected_text {
            Some(text) => assert_rejected(verdict, text),
            None => assert_eq!(verdict, Ok(())),
        }
    }
}

#[test]
fn replayed_receipt_does_not_finish_a_later_message_with_the_same_key() {
    let (mut simulation, alice, bob) = start_federation();
    let request = SendRequest {
        idempotency_key: Some("hourly-report".into()),
        ttl_ms: Some(60_000),
        ..SendRequest::new(bob.address.clone(), "run")
    };
    let send = OutboxCommand::Send(vec![ForAgent { agent: alice.name.clone(), request }.into()]);
    let (frame_sender, receipts) = std::sync::mpsc::channel();
    simulation.set_frame_filter(move |_, receiver, frame| {
        if receiver == Host::Node(0) && matches!(frame, Frame::Relay(RelayFrame::Transfer(_))) {
            frame_sender.send(frame.clone()).unwrap();
        }
        FrameAction::Deliver
    });
    simulation.call_node::<BatchResults<Outcome>>(alice.node, send.clone());
    simulation.run_for(900 * SECOND);
    simulation.stop_host(Host::Node(bob.node), StopKind::Graceful);

    let outcome = simulation.call_node::<BatchResults<Outcome>>(0, send).remove(0).unwrap();
    assert!(!outcome.is_final());
    simulation.inject_frame(Host::Hub(ALICE_HUB), Host::Node(0), receipts.try_recv().unwrap());
    simulation.run_for(SECOND);

    let info: MessageInfo = simulation.call_node(0, OutboxCommand::Get(outcome.key()));
    assert!(!info.outcome.is_final(), "{info:?}");
}

#[test]
fn attach_verdict_without_valid_cosignatures_does_not_count_as_witnessed() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.set_frame_filter(|_, _, frame| {
        if let Frame::Session(SessionFrame::LoginReplies(replies)) = frame
            && let Verdict::Attached { notice, .. } = &mut replies[0].verdict
        {
            let certificate = Arc::make_mut(&mut notice.certificate);
            certificate.cosignatures[0].signature = certificate.home_signature;
        }
        FrameAction::Deliver
    });
    assert!(!simulation.rotate_agent(&alice, RotateRequest::default()).witnessed);

    simulation.clear_frame_filter();
    exchange_message(&mut simulation, &alice, &bob);
}

#[test]
fn false_stale_verdicts_cannot_fill_the_key_log() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.set_frame_filter(|_, _, frame| {
        if let Frame::Session(SessionFrame::LoginReplies(replies)) = frame
            && let verdict @ Verdict::Attached { .. } = &mut replies[0].verdict
        {
            *verdict = Verdict::StaleState;
        }
        FrameAction::Deliver
    });
    simulation.restart_host(Host::Node(0), StopKind::Graceful);
    simulation.run_for(20 * SECOND);
    let event_count = simulation.get_agent_info(&alice).tip.sequence_number;
    assert!((1..=65).contains(&event_count), "event_count={event_count}");

    simulation.clear_frame_filter();
    assert!(simulation.rotate_agent(&alice, RotateRequest::emergency(false)).witnessed);
    exchange_message(&mut simulation, &alice, &bob);
}

#[test]
fn unsigned_padding_is_not_forwarded_with_a_bulletin() {
    const PADDING_BYTES: usize = 1 << 20;
    let (mut simulation, alice, _) = start_federation();
    let inception = query_inception(&mut simulation, &alice, ALICE_HUB);
    let content = BulletinContent::Rotations(vec![corrupt_event(&inception, 1)]);
    let bulletin = Bulletin::sign(&content, simulation.wall_time(), simulation.hub_key(2));
    let direct_recipients = [8 * PADDING_BYTES].into_iter().collect();
    // In the tree of hub 2, hub 7 is a child of hub 6.
    let byte_count = sum_frames(&mut simulation, |receiver, frame| match frame {
        Frame::Broadcast(BroadcastFrame::Publish(_)) if receiver == Host::Hub(7) => {
            codec::compute_encoded_size(frame)
        }
        _ => 0,
    });
    let link = connect_as_hub(&mut simulation, 2, 6);
    let publication = Publication { bulletin, direct_recipients };
    simulation.send_frame(link, BroadcastFrame::Publish(vec![publication]));
    simulation.run_for(SECOND);
    assert!((1..PADDING_BYTES).contains(&byte_count.get()), "{byte_count:?}");
}

#[test]
fn oversized_answer_of_another_hub_is_not_relayed() {
    let (mut simulation, alice, bob) = start_federation();
    simulation.set_frame_filter(|sender, _, frame| {
        assert!(codec::compute_encoded_size(frame) < MAX_ENVELOPE_BYTES);
        if let Frame::Lookup(LookupFrame::Answer(answers)) = frame
            && let AnswerStatus::Noticed(notice) = &mut answers[0].status
            && sender == Host::Hub(ALICE_HUB)
        {
            notice.proof = vec![Digest::MIN; MAX_ENVELOPE_BYTES / 32].into();
        }
        FrameAction::Deliver
    });
    let message = simulation.send_message(&bob, &alice, "hello");
    simulation.run_for(SECOND);
    assert!(simulation.get_result(message).is_none());
    simulation.clear_frame_filter();
    simulation.assert_delivered(message);
}

#[test]
fn error_text_of_the_home_hub_is_truncated() {
    let (mut simulation, alice, _) = start_federation();
    simulation.prevent_failover();
    let error = LinkError::from_invalid_value("text", "é".repeat(1 << 20));
    simulation.inject_frame(Host::Hub(ALICE_HUB), Host::Node(0), error);
    simulation.run_for(SECOND);
    simulation.stop_host(Host::Hub(ALICE_HUB), StopKind::Kill);
    simulation.run_for(SECOND);
    let reason = simulation.get_agent_info(&alice).wait_reason.unwrap();
    assert!(reason.contains('é') && reason.len() < 2048, "length={}", reason.len());
}

#[test]
fn federation_requests_count_towards_the_rate_limit() {
    let (mut simulation, ..) = start_federation();
    let request = FederationFrame::Request { version: 1 };
    let byte_count = measure_reply_bytes(&mut simulation, request.into(), 40_000);
    assert!((1 << 20..32 << 20).contains(&byte_count), "byte_count={byte_count}");
}

#[test]
fn search_results_count_towards_the_rate_limit_by_size() {
    let (mut simulation, alice, _) = start_federation();
    let details = Some("x".repeat(30_000).into());
    let card = Some(CardRequest { title: "large".into(), details, ..CardRequest::default() });
    simulation.call_node::<Listing>(0, DirectoryCommand::SetCard { agent: alice.name, card });
    let hub = simulation.hub_id(ALICE_HUB);
    let request = DirectoryFrame::Search { tag: 0, hub, query: String::new(), limit: 100 };
    let byte_count = measure_reply_bytes(&mut simulation, request.into(), 3000);
    assert!((1 << 20..48 << 20).contains(&byte_count), "byte_count={byte_count}");
}

#[test]
fn later_copies_cannot_exceed_the_inbox_share_of_their_sender() {
    /// With an `inbox_capacity` of 1.
    const SHARE_COUNT: u8 = 32;
    let (mut simulation, alice, bob) = start_federation();
    simulation.node_config_mut(bob.node).inbox_capacity = 1;
    simulation.restart_host(Host::Node(bob.node), StopKind::Graceful);
    exchange_message(&mut simulation, &alice, &bob);
    let keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    let link = connect_as_hub(&mut simulation, ALICE_HUB, BOB_HUB);
    let mut send_copies = |copies: &[(u8, &MessageContent)]| {
        let transfers = (0..).zip(copies).map(|(tag, &(number, content))| {
            let envelope = seal_content(&mut simulation, &keys, &bob, number, content);
            Transfer::new(tag, envelope)
        });
        let frame = RelayFrame::Transfer(transfers.collect());
        simulation.send_frame(link, frame);
        simulation.run_for(SECOND);
        let queues = simulation.get_queue_sizes(bob.node);
        (queues.inbox_message_count, queues.inbox_bytes)
    };
    let awaited = MessageContent::default();
    let unread = MessageContent { queue: Some("unread".parse().unwrap()), ..awaited.clone() };
    let blocked = MessageContent { predecessor: Some(MessageId::MAX), ..awaited.clone() };
    let mut enlarged = unread.clone();
    enlarged.body.payload = vec![0; 4096].into();
    let expected = send_copies(&Vec::from_iter((0..SHARE_COUNT).map(|number| (number, &unread))));
    assert_eq!(expected.0, u64::from(SHARE_COUNT));

    let usages = [
        send_copies(&[(0, &enlarged)]),
        send_copies(&[(100, &awaited), (100, &unread)]),
        send_copies(&[(101, &awaited), (101, &blocked)]),
    ];

    assert_eq!(usages, [expected; 3]);
}

#[test]
fn oversized_group_reply_closes_its_link() {
    let (mut simulation, alice, _) = start_federation();
    let updates = vec![AgentUpdate::new(alice.id, simulation.get_agent_info(&alice).tip); 10_000];
    let (home, body) = (simulation.hub_id(ALICE_HUB), GroupReply::Corrections(updates).into());
    let error_count = sum_frames(&mut simulation, |_, frame| {
        usize::from(
            matches!(frame, Frame::Error(error) if error.to_string().contains("10000 updates")),
        )
    });
    let frame = GroupFrame { home, federation_version: 1, request_id: 0, body };
    simulation.inject_frame(Host::Hub(1), Host::Hub(ALICE_HUB), frame);
    simulation.run_for(SECOND);
    assert_eq!(error_count.get(), 1);
}
