//! The frames and links that lone messages cost between hubs.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::Duration;

use zoweave_protocol::Frame;
use zoweave_protocol::wire::feed::FeedReply;
use zoweave_protocol::wire::relay::RelayFrame;
use zoweave_protocol::wire::view::{ViewBody, ViewFrame};
use zoweave_sim::{Agent, FrameAction, Host, Options, Simulation};

fn start_pair() -> (Simulation, Agent, Agent) {
    let options = Options { hub_count: 6, node_hubs: vec![0, 1], ..Options::default() };
    let mut simulation = Simulation::start(options);
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    deliver_message(&mut simulation, &alice, &bob);
    simulation.run_for(Duration::from_secs(15));
    (simulation, alice, bob)
}

fn deliver_message(simulation: &mut Simulation, sender: &Agent, recipient: &Agent) {
    let message = simulation.send_message(sender, recipient, "hello");
    simulation.assert_delivered(message);
}

fn delay_confirmation(simulation: &mut Simulation, agent: &Agent, delay: Duration) {
    simulation.set_frame_filter(|_, _, frame| match frame {
        Frame::View(ViewFrame { body: ViewBody::FeedReply(_), .. }) => FrameAction::Hold,
        _ => FrameAction::Deliver,
    });
    let message = simulation.send_message(agent, agent, "delayed");
    simulation.run_for(delay);
    simulation.clear_frame_filter();
    simulation.assert_delivered(message);
}

#[test]
fn one_long_delay_of_the_followers_does_not_prolong_the_wait_for_a_paused_one() {
    for paused_hub in [0, 2, 3, 4, 5] {
        let (mut simulation, _, bob) = start_pair();
        (0..10).for_each(|_| deliver_message(&mut simulation, &bob, &bob));
        delay_confirmation(&mut simulation, &bob, Duration::from_millis(200));
        simulation.pause_host(Host::Hub(paused_hub));
        let start = simulation.now();
        deliver_message(&mut simulation, &bob, &bob);
        let elapsed = simulation.now().duration_since(start);
        assert!(elapsed < Duration::from_millis(60), "paused_hub={paused_hub}: {elapsed:?}");
    }
}

#[test]
fn batch_goes_to_more_followers_than_needed_only_after_frequent_overdue_confirmations() {
    let cases = [(0, 0, 3), (0, 1, 5), (1, 0, 3), (6, 0, 4), (6, 1, 4), (6, 2, 5)];
    for (overdue_count, silent_count, expected_count) in cases {
        let (mut simulation, _, bob) = start_pair();
        simulation.add_round_trip(Host::Hub(1), Host::Hub(5), Duration::from_millis(40));
        (0..10).for_each(|_| deliver_message(&mut simulation, &bob, &bob));
        simulation.run_for(Duration::from_secs(15));
        for _ in 0..overdue_count {
            delay_confirmation(&mut simulation, &bob, Duration::from_millis(30));
        }
        simulation.run_for(Duration::from_secs(3));
        let (recorder, receivers) = mpsc::channel();
        let (mut silent_members, mut counted_index) = (BTreeSet::new(), None);
        simulation.set_frame_filter(move |sender, receiver, frame| match frame {
            Frame::View(ViewFrame {
                body: ViewBody::FeedReply(FeedReply::Batches { first_index, batches, .. }),
                ..
            }) if sender == Host::Hub(1) => {
                // A follower from which the first batch was withheld gets it with the second.
                if *counted_index.get_or_insert(*first_index) == *first_index && batches.len() == 1
                {
                    recorder.send(receiver).unwrap();
                }
                if silent_members.len() < silent_count {
                    silent_members.insert(receiver);
                }
                match silent_members.contains(&receiver) {
                    true => FrameAction::Hold,
                    false => FrameAction::Deliver,
                }
            }
            _ => FrameAction::Deliver,
        });
        let start = simulation.now();
        simulation.create_agent(1, "carol");
        let elapsed = simulation.now().duration_since(start);
        assert!(elapsed < Duration::from_millis(100), "silent_count={silent_count}: {elapsed:?}");
        // The filter sees a frame when it arrives.
        simulation.run_for(Duration::from_millis(40));
        assert_eq!(
            BTreeSet::from_iter(receivers.try_iter()).len(),
            expected_count,
            "overdue_count={overdue_count}, silent_count={silent_count}"
        );
    }
}

#[test]
fn prompt_receipt_returns_on_the_link_of_its_message() {
    let (mut simulation, alice, bob) = start_pair();
    // The first message of a second asks for a prompt answer.
    deliver_message(&mut simulation, &alice, &bob);
    let (recorder, frames) = mpsc::channel();
    simulation.set_frame_filter(move |sender, receiver, frame| {
        match (sender, receiver, frame) {
            (Host::Hub(hub), Host::Hub(_), Frame::Relay(RelayFrame::Acknowledge(_))) => {
                recorder.send((hub, "answer")).unwrap()
            }
            (Host::Node(1), _, Frame::Relay(RelayFrame::Transfer(_))) => {
                recorder.send((1, "receipt arrival")).unwrap()
            }
            _ => {}
        }
        FrameAction::Deliver
    });
    let expected = [(0, "answer"), (1, "receipt arrival"), (1, "answer")];
    deliver_message(&mut simulation, &alice, &bob);
    assert_eq!(Vec::from_iter(frames.try_iter()), expected[1..]);
    // Only a transfer on the receipt's own link releases its answer.
    deliver_message(&mut simulation, &alice, &bob);
    assert_eq!(Vec::from_iter(frames.try_iter()), expected);
}
