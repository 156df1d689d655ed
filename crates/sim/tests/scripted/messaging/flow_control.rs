//! Without a fault a payload crosses each link once, and a stuck stream delays no other.

use std::cell::RefCell;
use std::collections::BTreeMap;

use zoweave_hub::Quotas;
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::MessageId;
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

pub(super) const PATH: [(Host, Host); 3] =
    [(ALICE_NODE, Host::Hub(0)), (Host::Hub(0), BOB_HUB), (BOB_HUB, BOB_NODE)];

/// How often each message has reached each host.
#[derive(Clone, Default)]
pub(super) struct CopyCounts(Rc<RefCell<BTreeMap<(Host, MessageId), usize>>>);

impl CopyCounts {
    pub(super) fn start(simulation: &mut Simulation) -> Self {
        let counts = Self::default();
        let Self(filter_counts) = counts.clone();
        simulation.set_frame_filter(move |_, receiver, frame| {
            if let Frame::Relay(
                RelayFrame::Transfer(transfers) | RelayFrame::BackgroundTransfer(transfers),
            ) = frame
            {
                let headers = transfers.iter().map(|transfer| transfer.envelope.header);
                for header in headers.filter(|header| header.kind == EnvelopeKind::Message) {
                    *filter_counts
                        .borrow_mut()
                        .entry((receiver, header.message_id))
                        .or_default() += 1;
                }
            }
            FrameAction::Deliver
        });
        counts
    }

    pub(super) fn count_duplicates(&self) -> usize {
        self.0.borrow().values().map(|count| count - 1).sum()
    }
}

#[test]
fn payload_crosses_a_slow_link_once_at_nearly_its_rate() {
    const BYTES_PER_SECOND: u64 = 100_000;
    const TRANSFER_SECONDS: u64 = 20;
    for (sender, receiver) in PATH {
        let (mut simulation, alice, bob) = start_pair();
        let copies = CopyCounts::start(&mut simulation);
        simulation.set_bandwidth(sender, receiver, BYTES_PER_SECOND);
        let sent_at = simulation.now();
        let messages = [(BYTES_PER_SECOND * TRANSFER_SECONDS) as usize, 1]
            .map(|length| simulation.send_message(&alice, &bob, vec![0; length]));
        messages.into_iter().for_each(|message| simulation.assert_delivered(message));

        let elapsed = simulation.now().duration_since(sent_at);
        assert!(elapsed < Duration::from_secs(TRANSFER_SECONDS + 1), "{sender:?}: {elapsed:?}");
        simulation.run_for(Duration::from_secs(2 * TRANSFER_SECONDS));
        assert_eq!(copies.count_duplicates(), 0, "{sender:?}");
    }
}

#[test]
fn backlog_of_an_absent_recipient_drains_without_a_resend_or_its_sender() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(8);
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let copies = CopyCounts::start(&mut simulation);
    send_numbered(&mut simulation, &alice, &bob, 300);
    simulation.run_for(Duration::from_mins(4));
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);

    simulation.start_host(BOB_NODE);
    simulation.run_for(Duration::from_secs(5));
    assert_eq!((list_handled_payloads(&simulation, 1).len(), copies.count_duplicates()), (300, 0));
}

#[test]
fn slow_consumer_causes_no_resend() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(8);
    let copies = CopyCounts::start(&mut simulation);
    simulation.set_consumer_mode(1, ConsumerMode::Hold);
    let send_after_pause = |number: usize| {
        simulation.run_for(Duration::from_millis(300));
        simulation.send_message(&alice, &bob, number.to_string())
    };
    let messages: Vec<_> = (0..200).map(send_after_pause).collect();
    assert!(simulation.get_hub_status(1).backlog.total.envelope_count > 0);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);

    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(2));
    assert_eq!(copies.count_duplicates(), 0);
}

#[test]
fn stream_at_the_inbox_limit_takes_no_bandwidth_from_another_queue() {
    let (mut simulation, alice, bob) = start_pair_with_inbox_capacity(1);
    PATH.into_iter()
        .for_each(|(sender, receiver)| simulation.set_bandwidth(sender, receiver, 1 << 20));
    let queue = Some("unconsumed".parse().unwrap());
    let request = SendRequest { queue, ..SendRequest::new(bob.address.clone(), vec![0; 8192]) };
    assert_eq!(send_burst(&mut simulation, &alice, &request, 1000), 1000);
    simulation.run_for(Duration::from_secs(20));

    let copies = CopyCounts::start(&mut simulation);
    simulation.run_for(Duration::from_secs(20));
    assert_eq!(copies.0.borrow().len(), 0);
    let messages = send_numbered(&mut simulation, &alice, &bob, 20);
    assert_delivered_in_order(&mut simulation, &messages, 2 * SETTLE_TIME);
}

#[test]
fn stream_at_a_mailbox_quota_sends_no_payload_until_the_mailbox_has_room() {
    let mut simulation = Simulation::new(Options::default());
    simulation.hub_config_mut(1).quotas = Quotas { mailbox_messages: 10, ..Quotas::default() };
    simulation.start_stopped_hosts();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let messages = send_numbered(&mut simulation, &alice, &bob, 200);
    simulation.run_for(Duration::from_secs(1));

    let copies = CopyCounts::start(&mut simulation);
    simulation.run_for(Duration::from_mins(1));
    assert_eq!(copies.0.borrow().len(), 0);
    simulation.start_host(BOB_NODE);
    assert_delivered_in_order(&mut simulation, &messages, Duration::from_secs(7));
}

#[test]
fn one_acceptance_does_not_release_a_refused_backlog() {
    const TTL: Duration = Duration::from_secs(30);
    const BACKLOG_COUNT: usize = 200;
    let mut simulation = Simulation::new(Options::default());
    simulation.hub_config_mut(1).quotas = Quotas { mailbox_messages: 10, ..Quotas::default() };
    simulation.start_stopped_hosts();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.stop_host(BOB_NODE, StopKind::Graceful);
    let expiring_request = SendRequest {
        ttl_ms: Some(TTL.as_millis() as u64),
        ..SendRequest::new(bob.address.clone(), "expiring")
    };
    assert_eq!(send_burst(&mut simulation, &alice, &expiring_request, 1), 1);
    simulation.run_for(Duration::from_secs(1));

    // The sender's hub stores the backlog before the recipient's hub refuses it.
    simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
        receiver == BOB_HUB && matches!(frame, Frame::Relay(_))
    });
    send_numbered(&mut simulation, &alice, &bob, BACKLOG_COUNT);
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    simulation.clear_frame_filter();
    simulation.run_for(Duration::from_secs(10));

    // The expiry frees capacity for one envelope, whose acceptance releases two more.
    let copies = CopyCounts::start(&mut simulation);
    simulation.run_for(TTL + simulation.settings().max_clock_skew);
    assert_eq!(copies.0.borrow().len(), 3, "count of distinct transmitted messages");

    simulation.start_host(BOB_NODE);
    simulation.run_for(Duration::from_secs(10));
    assert_eq!(simulation.get_hub_status(1).backlog.total.envelope_count, 0);
    assert_eq!(list_handled_payloads(&simulation, 1).len(), BACKLOG_COUNT);
}

#[test]
fn answers_to_receipts_accompany_later_frames() {
    const MESSAGE_COUNT: usize = 10;
    // Each hop carries the message, its answer and the receipt. Each later message is accompanied by
    // the answer to the previous receipt. One message per second measures the path, so its receipt
    // has a link of its own between the hubs, and one frame answers all such receipts after 10 s.
    for (send_interval, hub_answer_count) in
        [(Duration::from_millis(1100), 1), (Duration::from_millis(100), MESSAGE_COUNT - 2)]
    {
        let (mut simulation, alice, bob) = start_pair();
        let frame_count = Rc::new(Cell::new(0));
        let count = frame_count.clone();
        simulation.set_frame_filter(move |_, _, frame| {
            count.set(count.get() + usize::from(matches!(frame, Frame::Relay(_))));
            FrameAction::Deliver
        });
        for _ in 0..MESSAGE_COUNT {
            simulation.send_message(&alice, &bob, "lone");
            simulation.run_for(send_interval);
        }
        simulation.run_for(SETTLE_TIME);
        assert_eq!(list_handled_payloads(&simulation, 1).len(), MESSAGE_COUNT);
        let answer_count = (MESSAGE_COUNT - 1) * 2 + hub_answer_count;
        // An answer that reaches the sender's hub just after its receipt can share the next one's frame.
        let max_count = MESSAGE_COUNT * 3 * PATH.len() + answer_count;
        let expected_counts = max_count - MESSAGE_COUNT / 2..=max_count;
        assert!(expected_counts.contains(&frame_count.get()), "frame_count={frame_count:?}");
    }
}

#[test]
fn message_of_a_task_leaves_only_after_its_version_is_confirmed() {
    let (mut simulation, alice, bob) = start_pair();
    let carol = simulation.create_agent(bob.node, "carol");
    simulation.filter_frames(FrameAction::Hold, |_, receiver, frame| {
        receiver == ALICE_NODE
            && matches!(frame, Frame::Session(SessionFrame::ConfirmVersions { .. }))
    });
    simulation.open_task(&alice, &bob, "request");
    let follower = simulation.send_message(&alice, &bob, "follower");
    let other = simulation.send_message(&alice, &carol, "other");
    simulation.run_for(SETTLE_TIME);
    assert!(list_handled_payloads(&simulation, 1).is_empty());

    simulation.clear_frame_filter();
    simulation.assert_delivered(follower);
    simulation.assert_delivered(other);
    let mut payloads = list_handled_payloads(&simulation, 1);
    payloads.retain(|payload| *payload != "other");
    assert_eq!(payloads, ["request", "follower"]);
}

#[test]
fn no_step_grows_with_a_backlog_that_is_resent_drained_failed_or_expired() {
    const MESSAGE_COUNT: usize = 6000;
    const TTL: Duration = Duration::from_mins(1);
    type Change = fn(&mut Simulation, &Agent);
    let changes: [Change; 3] = [
        |simulation, _| {
            simulation.restart_host(Host::Hub(0), StopKind::Kill);
            simulation.run_for(Duration::from_secs(5));
            simulation.start_host(BOB_NODE);
        },
        |simulation, alice| {
            _ = simulation.submit_command(
                alice.node,
                IdentityCommand::Retire { agents: vec![alice.name.clone()], wait: TTL },
            )
        },
        |_, _| {},
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let (mut simulation, alice, bob) = start_pair();
        // A real process takes its input at a limited rate too.
        for (sender, receiver) in PATH {
            simulation.set_bandwidth(sender, receiver, 16 << 20);
            simulation.set_bandwidth(receiver, sender, 16 << 20);
        }
        simulation.stop_host(BOB_NODE, StopKind::Graceful);
        let request = SendRequest {
            ttl_ms: Some(TTL.as_millis() as u64),
            ..SendRequest::new(bob.address, "")
        };
        assert_eq!(send_burst(&mut simulation, &alice, &request, MESSAGE_COUNT), MESSAGE_COUNT);
        simulation.take_max_step_write_count(ALICE_NODE);
        simulation.run_for(Duration::from_secs(5));

        apply_change(&mut simulation, &alice);
        simulation.run_for(2 * TTL + simulation.settings().max_clock_skew);
        assert_eq!(simulation.get_queue_sizes(alice.node).outbox_message_count, 0);
        assert_eq!(simulation.get_hub_status(1).backlog.total.envelope_count, 0);
        for host in [ALICE_NODE, Host::Hub(0), BOB_HUB] {
            let write_count = simulation.take_max_step_write_count(host);
            assert!(write_count < MESSAGE_COUNT, "change {index}, {host:?}: {write_count} rows");
        }
    }
}
