//! The frames and links that lone messages cost between hubs.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::Duration;

use zoweave_protocol::Frame;
use zoweave_protocol::wire::relay::RelayFrame;
use zoweave_protocol::wire::view::{ViewBody, ViewFrame, ViewRequest};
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

#[test]
fn rollback_counter_goes_beyond_a_majority_only_while_one_of_it_is_silent() {
    let (mut simulation, alice, bob) = start_pair();
    let mut list_counter_receivers = |silent_member: Option<Host>| {
        let (recorder, receivers) = mpsc::channel();
        simulation.set_frame_filter(move |sender, receiver, frame| match frame {
            Frame::View(ViewFrame {
                body: ViewBody::Request(ViewRequest::StoreCounter(_)),
                ..
            }) if sender == Host::Hub(1) => {
                recorder.send(receiver).unwrap();
                if Some(receiver) == silent_member {
                    FrameAction::Drop
                } else {
                    FrameAction::Deliver
                }
            }
            _ => FrameAction::Deliver,
        });
        deliver_message(&mut simulation, &alice, &bob);
        simulation.run_for(Duration::from_secs(3));
        BTreeSet::from_iter(receivers.try_iter())
    };
    let majority = list_counter_receivers(None);
    assert_eq!(majority.len(), 3);

    let silent_member = majority.first().copied();
    assert_eq!(list_counter_receivers(silent_member).len(), 5);
    let next_majority = list_counter_receivers(silent_member);
    assert_eq!(next_majority.len(), 3);
    assert!(!next_majority.contains(&silent_member.unwrap()));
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
