//! Endorsements under a stolen key of the records, clocks that step back, and delegations.

use zoweave_client::types::{Access, AccessRule};
use zoweave_node::command::ContactsCommand;
use zoweave_node::keyring::{JournalEntry, KeyringStorage};
use zoweave_protocol::wire::SessionFrame;
use zoweave_sim::{Backup, ConsumerMode, StopKind};

use super::endorsements::{WAIT_TIME, resume_consumer};
use super::restored_senders::{HOLDERS, Holder, REPORT_TIME, start_holding};
use super::send_identity::restore_node;
use super::*;

const DAY: Duration = Duration::from_hours(24);

/// The thief has a backup and `send-records.keys`, and dates its page after the owner's emergency rotation.
#[test]
fn postdated_page_does_not_outlast_an_emergency_rotation() {
    let (mut simulation, alice, bob) = start_holding(Holder::Inbox);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.stop_host(ALICE_NODE, StopKind::Graceful);
    let thief_node = simulation.clone_node(0, &backup, false);
    let Some(JournalEntry::SendRecordKey { key, .. }) =
        simulation.keyring(thief_node).load_journal().unwrap().pop()
    else {
        panic!("the node has stored no key")
    };
    let stolen_keys = simulation.keyring(0).load_secrets().unwrap()[0].derive_keys("alice", 0);
    let [own_key, postdated_key] =
        [0, 1].map(|number| key.derive_page_key(alice.id, number, &stolen_keys.decryption_key));
    let (agent, page_count) = (alice.id, Rc::new(Cell::new(0)));
    let shared_count = page_count.clone();
    simulation.set_frame_filter(move |_, _, frame| {
        if let Frame::Session(SessionFrame::Report { reports, .. }) = frame {
            for sealed in reports.iter_mut().flat_map(|report| &mut report.entry.send_records.pages)
            {
                *sealed =
                    postdated_key.seal_page(sealed.number, &own_key.open_page(sealed).unwrap());
                shared_count.update(|count| count + 1);
            }
        }
        FrameAction::Deliver
    });
    simulation.start_host(Host::Node(thief_node));
    simulation.send_message(&alice.on_node(thief_node), &bob, "forged");
    simulation.run_for(4 * WAIT_TIME);
    assert_eq!(page_count.get(), 1);
    simulation.stop_host(Host::Node(thief_node), StopKind::Graceful);
    simulation.clear_frame_filter();

    let mut journal = simulation.keyring(0).load_journal().unwrap();
    journal.push(JournalEntry::RevokedKeys { agent, sequence_number: None });
    let secrets = simulation.keyring(0).take_secrets();
    simulation.keyring(0).replace_contents(secrets, journal);
    restore_node(&mut simulation, &alice, &backup);
    simulation.run_for(REPORT_TIME);
    restore_node(&mut simulation, &alice, &backup);
    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1), [""; 0]);
}

#[test]
fn lost_messages_outlast_two_restores_after_the_clock_has_stepped_back() {
    let (mut simulation, alice, bob) = start_holding(Holder::Mailbox);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.set_clock_offset(ALICE_NODE, 120_000);
    simulation.send_message(&alice, &bob, "waiting");
    simulation.run_for(Duration::from_millis(100));
    simulation.set_clock_offset(ALICE_NODE, 0);
    simulation.run_for(WAIT_TIME);

    for _ in 0..2 {
        restore_node(&mut simulation, &alice, &backup);
        simulation.run_for(4 * WAIT_TIME);
        simulation.send_message(&alice, &alice, "causes a report");
        simulation.run_for(WAIT_TIME);
    }
    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1), ["waiting"]);
}

#[test]
fn page_of_a_restarted_node_is_stored_after_the_clock_has_stepped_back() {
    let (mut simulation, alice, bob) = start_holding(Holder::Mailbox);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.set_clock_offset(ALICE_NODE, 120_000);
    simulation.send_message(&alice, &bob, "first");
    simulation.run_for(Duration::from_millis(100));
    simulation.set_clock_offset(ALICE_NODE, 0);
    for _ in 0..2 {
        simulation.run_for(2 * WAIT_TIME);
        simulation.cut_links(ALICE_NODE, Host::Hub(0));
    }
    simulation.run_for(2 * WAIT_TIME);
    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    simulation.run_for(2 * WAIT_TIME);
    for payload in ["second", "third"] {
        simulation.send_message(&alice, &bob, payload);
        simulation.run_for(WAIT_TIME);
    }

    restore_node(&mut simulation, &alice, &backup);
    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1), ["first", "second", "third"]);
}

/// Bob accepts only the delegates of the returned organization, of which alice becomes one after the backup.
fn start_delegate(holder: Holder) -> (Simulation, Agent, Agent, Agent, Backup) {
    let options = Options { hub_count: 6, node_hubs: vec![0, 1, 2], ..Options::default() };
    let (mut simulation, alice, bob) = start_pair_with(options);
    let organization = simulation.create_agent(2, "organization");
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.delegate_to(&organization, &alice, DAY);
    let delegator = Some(organization.address.clone());
    for (sender, access) in [(None, Access::Block), (delegator, Access::AllowDelegates)] {
        let rule = AccessRule { agent: None, sender, access: Some(access) };
        simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    }
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    if let Holder::Mailbox = holder {
        simulation.stop_host(BOB_NODE, StopKind::Graceful);
    }
    (simulation, alice, bob, organization, backup)
}

#[test]
fn lost_message_keeps_the_chain_that_its_sender_has_lost() {
    for holder in HOLDERS {
        let (mut simulation, alice, bob, organization, backup) = start_delegate(holder);
        simulation.send_message(&alice, &bob, "waiting");
        simulation.run_for(2 * WAIT_TIME);

        restore_node(&mut simulation, &alice, &backup);
        resume_consumer(&mut simulation);

        let handled = simulation.history().list_handled_messages(1);
        let delegators = Vec::from_iter(handled.iter().map(|message| message.delegators.clone()));
        assert_eq!(delegators, [[organization.id]], "{holder:?}");
    }
}

#[test]
fn delegate_endorses_a_backlog_for_a_restarted_recipient() {
    let (mut simulation, alice, bob, _, _) = start_delegate(Holder::Inbox);
    let backup = simulation.take_backup(ALICE_NODE);
    let messages = send_numbered(&mut simulation, &alice, &bob, 5000);
    simulation.run_for(8 * WAIT_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    simulation.restart_host(BOB_NODE, StopKind::Graceful);

    restore_node(&mut simulation, &alice, &backup);
    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1).len(), messages.len());
}

/// The application repeats its calls in order, and the node recovers between two of them.
#[test]
fn calls_that_are_repeated_during_a_recovery_keep_their_order() {
    for (holder, early_count) in HOLDERS.into_iter().flat_map(|holder| [(holder, 1), (holder, 3)]) {
        let (mut simulation, alice, bob) = start_holding(holder);
        let backup = simulation.take_backup(ALICE_NODE);
        let messages = send_numbered(&mut simulation, &alice, &bob, 4);
        simulation.run_for(WAIT_TIME);
        simulation.filter_frames(FrameAction::Hold, |sender, _, frame| {
            sender == ALICE_NODE && matches!(frame, Frame::Session(_))
        });
        simulation.restore_host(ALICE_NODE, &backup);

        messages[..early_count].iter().for_each(|message| simulation.repeat_request(*message));
        simulation.send_message(&alice, &bob, "later");
        simulation.run_for(SETTLE_TIME);
        simulation.clear_frame_filter();
        simulation.run_for(REPORT_TIME);
        messages[early_count..].iter().for_each(|message| simulation.repeat_request(*message));
        resume_consumer(&mut simulation);

        let payloads = list_handled_payloads(&simulation, 1);
        assert_eq!(payloads, ["0", "1", "2", "3", "later"], "{holder:?}, {early_count}");
        messages.iter().for_each(|message| simulation.assert_delivered(*message));
        assert_eq!(list_dead_letters(&mut simulation, 1), []);
        simulation.check_promises().unwrap();
    }
}

#[test]
#[should_panic(expected = "bug 93.5: the new message waits")]
fn body_that_is_gone_delays_no_new_message_while_all_hubs_run() {
    let (mut simulation, alice, bob) = start_holding(Holder::Mailbox);
    let backup = simulation.take_backup(ALICE_NODE);
    simulation.send_message(&alice, &bob, "gone");
    simulation.run_for(WAIT_TIME);
    simulation.stop_host(ALICE_NODE, StopKind::Kill);
    simulation.restore_host(BOB_HUB, &Backup::default());
    simulation.run_for(REPORT_TIME);
    restore_node(&mut simulation, &alice, &backup);

    simulation.send_message(&alice, &bob, "new");
    resume_consumer(&mut simulation);

    assert_eq!(list_handled_payloads(&simulation, 1), ["new"], "bug 93.5: the new message waits");
}
