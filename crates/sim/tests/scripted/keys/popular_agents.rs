//! First contacts that the sender's own hub resolves, from what the recipient's hub has listed.

use std::sync::mpsc;
use std::time::Duration;

use zoweave_protocol::mutation::{Rule, assert_rule_is_needed};
use zoweave_protocol::wire::lookup::{POPULAR_LIFETIME, PopularAgent};
use zoweave_protocol::wire::{LookupFrame, RelayFrame};
use zoweave_protocol::{Credentials, Frame};
use zoweave_sim::{Agent, FrameAction, Host, Options, Simulation, StopKind};

use super::support::*;

/// Returns Alice, and Bob, whose node has not met her. Other nodes on `requester_hubs` have.
fn start_with_requesters(requester_hubs: &[usize]) -> (Simulation, Agent, Agent) {
    let node_hubs = [&[ALICE_HUB, BOB_HUB], requester_hubs].concat();
    let mut simulation =
        Simulation::start(Options { hub_count: HUB_COUNT, node_hubs, ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    for node in 2..simulation.node_count() {
        let requester = simulation.create_agent(node, "requester");
        exchange_message(&mut simulation, &requester, &alice);
    }
    (simulation, alice, bob)
}

fn start_with_popular_alice() -> (Simulation, Agent, Agent) {
    start_with_requesters(&[7, 8, BOB_HUB])
}

/// Delivers Bob's first message to Alice. Returns whether his hub forwarded a query, and the
/// sequence number of the key for which his first copy was sealed.
fn make_first_contact(
    simulation: &mut Simulation,
    (alice, bob): (&Agent, &Agent),
    is_dropped: fn(&Frame) -> bool,
) -> (bool, u32) {
    let ((query_recorder, queries), (key_recorder, keys)) = (mpsc::channel(), mpsc::channel());
    simulation.set_frame_filter(move |sender, _, frame| {
        match (sender, &*frame) {
            (Host::Hub(BOB_HUB), Frame::Lookup(LookupFrame::Query(_))) => {
                _ = query_recorder.send(())
            }
            (Host::Node(1), Frame::Relay(RelayFrame::Transfer(transfers))) => {
                _ = key_recorder.send(transfers[0].envelope.header.encryption_sequence_number)
            }
            _ => {}
        }
        if is_dropped(frame) { FrameAction::Drop } else { FrameAction::Deliver }
    });
    exchange_message(simulation, bob, alice);
    (queries.try_recv().is_ok(), keys.try_recv().unwrap())
}

fn rotate_while_dropping(
    simulation: &mut Simulation,
    alice: &Agent,
    is_dropped: fn(&Frame) -> bool,
) {
    simulation.filter_frames(FrameAction::Drop, move |_, _, frame| is_dropped(frame));
    rotate_for_emergency(simulation, alice);
    simulation.run_for(SECOND / 100);
}

fn is_bulletin_frame(frame: &Frame) -> bool {
    use zoweave_protocol::wire::BroadcastFrame::{Offer, Publish};
    matches!(frame, Frame::Broadcast(Publish(_) | Offer(_)))
}

fn is_withdrawal(frame: &Frame) -> bool {
    matches!(frame, Frame::Lookup(LookupFrame::WithdrawAgents(_)))
}

#[test]
fn agent_is_listed_only_once_three_hubs_have_asked_for_it() {
    for (hubs, is_forwarded) in [([7, 8, BOB_HUB], false), ([7, 7, BOB_HUB], true)] {
        let (mut simulation, alice, bob) = start_with_requesters(&hubs);
        let actual = make_first_contact(&mut simulation, (&alice, &bob), |_| false);
        assert_eq!(actual, (is_forwarded, 0), "{hubs:?}");
    }
}

#[test]
fn hub_that_has_not_asked_for_a_popular_agent_gets_it_with_another_answer() {
    let (mut simulation, alice, bob) = start_with_requesters(&[7, 8, 9]);
    let carol = simulation.create_agent(alice.node, "carol");
    exchange_message(&mut simulation, &bob, &carol);
    assert_eq!(make_first_contact(&mut simulation, (&alice, &bob), |_| false), (false, 0));
}

#[test]
fn rotation_that_the_broadcast_misses_withdraws_a_popular_agent() {
    assert_rule_is_needed(Rule::PopularAgentIsWithdrawn, || {
        let (mut simulation, alice, bob) = start_with_popular_alice();
        rotate_while_dropping(&mut simulation, &alice, is_bulletin_frame);
        make_first_contact(&mut simulation, (&alice, &bob), is_bulletin_frame) == (true, 1)
    });
}

#[test]
fn broadcast_revokes_a_key_that_its_hub_does_not_withdraw() {
    let (mut simulation, alice, bob) = start_with_popular_alice();
    rotate_while_dropping(&mut simulation, &alice, is_withdrawal);
    assert_eq!(make_first_contact(&mut simulation, (&alice, &bob), is_withdrawal), (true, 1));
}

#[test]
fn entry_ends_with_its_link_and_its_lifetime() {
    // Without a fault the entry stays, since the link carries frames.
    let faults: [fn(&mut Simulation); 5] = [
        |_| {},
        |simulation| simulation.cut_links(Host::Hub(BOB_HUB), Host::Hub(ALICE_HUB)),
        |simulation| simulation.restart_host(Host::Hub(ALICE_HUB), StopKind::PowerLoss),
        |simulation| simulation.pause_host(Host::Hub(ALICE_HUB)),
        |simulation| simulation.run_for(POPULAR_LIFETIME),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let (mut simulation, alice, bob) = start_with_popular_alice();
        inject_fault(&mut simulation);
        simulation.run_for(5 * SECOND);
        let actual = make_first_contact(&mut simulation, (&alice, &bob), |_| false);
        assert_eq!(actual, (index > 0, 0), "fault {index}");
    }
}

#[test]
fn hub_cannot_list_an_agent_of_another() {
    let (mut simulation, alice, bob) = start_with_requesters(&[]);
    let SenderKeys { log: events, notice, .. } = copy_keys(&mut simulation, &alice, ALICE_HUB);
    rotate_while_dropping(&mut simulation, &alice, is_bulletin_frame);
    let entry = PopularAgent { credentials: Credentials { notice, events }, lifetime_ms: u32::MAX };
    let frame = LookupFrame::PopularAgents(vec![entry]);
    simulation.inject_frame(Host::Hub(OTHER_HUB), Host::Hub(BOB_HUB), frame);
    simulation.run_for(SECOND / 100);
    let actual = make_first_contact(&mut simulation, (&alice, &bob), is_bulletin_frame);
    assert_eq!(actual, (true, 1));
}

#[test]
fn resolve_command_reaches_the_home_hub_of_a_popular_agent() {
    let (mut simulation, alice, bob) = start_with_popular_alice();
    let query_count = sum_frames(&mut simulation, |receiver, frame| {
        let is_query = matches!(frame, Frame::Lookup(LookupFrame::Query(_)));
        usize::from(is_query && receiver == Host::Hub(ALICE_HUB))
    });
    simulation.resolve_agent(bob.node, &alice);
    assert_eq!(query_count.get(), 1);
}

/// Cuts Alice's group and node off, and revokes her key. After `delay`, Bob sends his first message
/// to her. Returns the sequence number of the key for which its first copy was sealed.
fn send_after_unseen_revocation(delay: Duration) -> u32 {
    // Among this many hubs, the link from Bob's hub to Alice's is idle.
    let node_hubs = vec![ALICE_HUB, 22, 38, 39, 22];
    let mut simulation =
        Simulation::start(Options { hub_count: 40, node_hubs, ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    for node in 2..simulation.node_count() {
        let requester = simulation.create_agent(node, "requester");
        exchange_message(&mut simulation, &requester, &alice);
    }
    simulation.run_for(SECOND);
    let federation = simulation.federation();
    let members = federation.get_group(simulation.hub_id(ALICE_HUB)).unwrap().members();
    let hubs = members.map(|member| Host::Hub(federation.get_index(member).unwrap()));
    let isolated_hosts = Vec::from_iter(hubs.chain([Host::Node(alice.node)]));
    let others = Vec::from_iter(simulation.hosts().filter(|host| !isolated_hosts.contains(host)));
    simulation.partition_hosts(&isolated_hosts, &others);
    rotate_for_emergency(&mut simulation, &alice);
    simulation.run_for(delay);

    let (key_recorder, keys) = mpsc::channel();
    simulation.set_frame_filter(move |sender, _, frame| {
        if let (Host::Node(1), Frame::Relay(RelayFrame::Transfer(transfers))) = (sender, &*frame) {
            _ = key_recorder.send(transfers[0].envelope.header.encryption_sequence_number);
        }
        FrameAction::Deliver
    });
    let message = simulation.send_message(&bob, &alice, "secret");
    simulation.run_for(5 * SECOND);
    simulation.heal_partitions();
    simulation.assert_delivered(message);
    simulation.check_promises().unwrap();
    keys.try_recv().unwrap()
}

#[test]
fn first_message_is_not_sealed_for_a_key_that_was_revoked_behind_a_silent_link() {
    for delay in [5, 30] {
        assert_eq!(send_after_unseen_revocation(delay * SECOND), 1, "delay={delay} s");
    }
}

#[test]
#[should_panic(expected = "bug 57.2: ")]
fn first_message_is_not_sealed_for_a_key_that_was_revoked_right_after_a_partition() {
    let sequence_number = send_after_unseen_revocation(SECOND);
    assert_eq!(sequence_number, 1, "bug 57.2: the first copy is sealed for the revoked key");
}
