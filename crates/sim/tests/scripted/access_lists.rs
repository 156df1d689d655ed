//! Blocked senders stay blocked after a restore.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use zoweave_client::types::{
    Access, AccessRule, Address, Page, RotateAgentsRequest, RotateRequest,
};
use zoweave_node::access_journal::MemoryJournal;
use zoweave_node::command::{ContactsCommand, IdentityCommand};
use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::wire::AccessFrame;
use zoweave_protocol::{AgentId, AlertKind, Digest, Frame};
use zoweave_runtime::store::{MemoryDisk, Store, Table};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Options, Simulation, StopKind};

use crate::federation_changes::publish_change;

zoweave_runtime::define_table_ids! { ACCESS_KEY = 63, }

const NODE: Host = Host::Node(1);
const HUB: Host = Host::Hub(1);

/// Takes a backup while Carol is blocked, then blocks Alice and unblocks Carol. Asserts that both
/// changes apply after `inject_fault` and a restore of the data, and returns the node's own alerts.
fn assert_rules_survive(inject_fault: fn(&mut Simulation)) -> Vec<(AlertKind, String)> {
    let mut simulation = Simulation::start(Options::default());
    let [alice, bob, carol] = [(0, "alice"), (1, "bob"), (2, "carol")]
        .map(|(node, name)| simulation.create_agent(node, name));
    let set_rule = |simulation: &mut Simulation, sender: &Agent, access| {
        let rule = AccessRule { agent: None, sender: Some(sender.address.clone()), access };
        simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    };
    set_rule(&mut simulation, &carol, Some(Access::Block));
    let backup = simulation.take_backup(NODE);
    set_rule(&mut simulation, &alice, Some(Access::Block));
    set_rule(&mut simulation, &carol, None);
    simulation.run_for(Duration::from_secs(1));

    inject_fault(&mut simulation);
    simulation.restore_disk(NODE, &backup);
    let [blocked, allowed] =
        [alice, carol].map(|sender| simulation.send_message(&sender, &bob, "hello"));
    simulation.run_for(Duration::from_secs(1));
    simulation.start_stopped_hosts();

    simulation.assert_delivered(allowed);
    assert!(simulation.wait_for_outcome(blocked).failure.is_some());
    assert_eq!(simulation.history().count_handler_runs(blocked), 0);
    (simulation.history().list_alerts().into_iter())
        .filter(|(host, alert)| *host == NODE && alert.agent.is_none())
        .map(|(_, alert)| (alert.kind, alert.detail.clone()))
        .collect()
}

fn erase_journal(simulation: &mut Simulation) {
    simulation.node_config_mut(1).access_journal = Arc::new(MemoryJournal::default());
}

#[test]
fn journal_returns_the_rules_that_the_store_and_the_hub_have_lost() {
    let alerts = assert_rules_survive(|simulation| {
        simulation.stop_host(NODE, StopKind::Graceful);
        simulation.restore_host(HUB, &Backup::default());
    });
    assert_eq!(alerts, []);
}

#[test]
fn hub_returns_the_rules_after_a_restore_of_the_whole_directory_and_an_earlier_one_of_its_own() {
    let alerts = assert_rules_survive(|simulation| {
        simulation.restore_host(HUB, &Backup::default());
        simulation.run_for(Duration::from_secs(5));
        erase_journal(simulation);
    });
    assert!(
        matches!(&alerts[..], [(AlertKind::Restored, detail)] if detail.contains("undone 2 changes")),
        "{alerts:?}"
    );
}

#[test]
fn backup_hub_returns_the_rules_while_the_home_hub_is_away() {
    assert_rules_survive(|simulation| {
        simulation.isolate_host(HUB);
        simulation.run_for(Duration::from_secs(10));
        erase_journal(simulation);
    });
}

#[test]
fn rule_from_a_failover_returns_from_a_member_that_the_node_never_joined() {
    let mut simulation = Simulation::start(Options::default());
    let [alice, bob] =
        [(0, "alice"), (1, "bob")].map(|(node, name)| simulation.create_agent(node, name));
    let backup = simulation.take_backup(NODE);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.run_for(Duration::from_secs(10));
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == NODE && matches!(frame, Frame::Access(AccessFrame::Write { .. }))
    });
    // More than a page, so that the block can be on any.
    let senders = (0..600_u16).map(|index| AgentId(Digest::hash_bytes(&index.to_be_bytes()).0));
    for id in senders.chain([alice.id]) {
        let sender = Some(Address::Identifier { id, hub: None });
        let rule = AccessRule { agent: None, sender, access: Some(Access::Block) };
        simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    }
    simulation.run_for(Duration::from_secs(1));
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.start_host(HUB);
    simulation.run_for(Duration::from_secs(10));

    simulation.filter_frames(FrameAction::Drop, |sender, receiver, frame| {
        receiver == NODE && sender != HUB && matches!(frame, Frame::Access(_))
    });
    erase_journal(&mut simulation);
    let message = simulation.send_message(&alice, &bob, "hello");
    simulation.restore_host(NODE, &backup);
    assert!(simulation.wait_for_outcome(message).failure.is_some());
    let command = ContactsCommand::ListAccessRules(Default::default());
    assert_eq!(simulation.call_node::<Page<AccessRule>>(1, command).items.len(), 601);
}

#[test]
fn rule_that_no_hub_had_space_for_is_written_again() {
    let mut simulation = Simulation::start(Options::default());
    let [alice, bob] =
        [(0, "alice"), (1, "bob")].map(|(node, name)| simulation.create_agent(node, name));
    let backup = simulation.take_backup(NODE);
    let hubs = (0..simulation.hub_count()).map(Host::Hub);
    hubs.clone().for_each(|hub| simulation.set_disk_full(hub, true));
    let rule = AccessRule { agent: None, sender: None, access: Some(Access::Block) };
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    simulation.run_for(Duration::from_secs(1));
    hubs.for_each(|hub| simulation.set_disk_full(hub, false));
    simulation.run_for(Duration::from_secs(15));

    erase_journal(&mut simulation);
    simulation.restore_host(NODE, &backup);
    let message = simulation.send_message(&alice, &bob, "hello");
    assert!(simulation.wait_for_outcome(message).failure.is_some());
}

#[test]
fn list_of_a_replaced_secret_gets_later_rules() {
    let mut simulation = Simulation::start(Options::default());
    let bob = simulation.create_agent(1, "bob");
    let backup = simulation.take_backup(NODE);
    simulation.rotate_agent(&bob, RotateRequest::emergency(true));
    let rule = AccessRule { agent: None, sender: None, access: Some(Access::Block) };
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule.clone()));
    simulation.run_for(Duration::from_secs(1));
    simulation.stop_host(NODE, StopKind::Kill);

    erase_journal(&mut simulation);
    let restored = simulation.clone_node(1, &backup, false);
    simulation.start_host(Host::Node(restored));
    simulation.run_for(Duration::from_secs(2));
    let command = ContactsCommand::ListAccessRules(Default::default());
    assert_eq!(simulation.call_node::<Page<AccessRule>>(restored, command).items, [rule]);
}

/// Stops the node, and returns a backup of its store after `edit_store`.
fn take_edited_backup(simulation: &mut Simulation, edit_store: fn(&mut Store)) -> Backup {
    simulation.stop_host(NODE, StopKind::Graceful);
    let mut backup = simulation.take_backup(NODE);
    let mut disk = MemoryDisk::new();
    disk.restore(backup.snapshot);
    let mut store = disk.open_store();
    edit_store(&mut store);
    disk.write(store.take_batch().unwrap());
    disk.sync();
    backup.snapshot = disk.take_snapshot();
    backup
}

/// Store format 1 lacks this table.
fn delete_access_key(store: &mut Store) {
    store.delete(&Table::<(), ()>::new(ACCESS_KEY), &());
}

fn list_rules(simulation: &mut Simulation, node: usize) -> Vec<AccessRule> {
    let command = ContactsCommand::ListAccessRules(Default::default());
    simulation.call_node::<Page<AccessRule>>(node, command).items
}

#[test]
fn rebuilt_node_reads_the_list_of_an_agents_keys() {
    let mut simulation = Simulation::start(Options::default());
    let agents = ["bob", "carol", "dave"].map(|name| simulation.create_agent(1, name));
    for agent in &agents {
        simulation.rotate_agent(agent, RotateRequest::default());
    }
    let backup = take_edited_backup(&mut simulation, delete_access_key);
    let node = simulation.clone_node(1, &backup, false);
    simulation.start_host(Host::Node(node));
    let rule = AccessRule { agent: None, sender: None, access: Some(Access::Block) };
    simulation.call_node::<AccessRule>(node, ContactsCommand::SetAccessRule(rule.clone()));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(Host::Node(node), StopKind::Graceful);

    erase_journal(&mut simulation);
    simulation.restore_host(NODE, &Backup::default());
    simulation.run_for(Duration::from_secs(30));
    assert_eq!(list_rules(&mut simulation, 1), [rule]);
}

#[test]
fn key_from_before_an_emergency_rotation_of_format_2_lifts_no_block() {
    assert!(is_block_retained_after_upgrade(true));
}

#[test]
#[should_panic(expected = "bug 29.5: the revoked copy lifted the block")]
fn node_that_is_rebuilt_during_the_upgrade_ignores_a_revoked_copy() {
    assert!(is_block_retained_after_upgrade(false), "bug 29.5: the revoked copy lifted the block");
}

/// With `has_migrated_start`, the node runs with its migrated store before it is emptied.
fn is_block_retained_after_upgrade(has_migrated_start: bool) -> bool {
    let mut simulation = Simulation::start(Options::default());
    let [_, bob] =
        [(0, "alice"), (1, "bob")].map(|(node, name)| simulation.create_agent(node, name));
    let rule = AccessRule { agent: None, sender: None, access: Some(Access::Block) };
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule.clone()));
    let leaked_backup = simulation.take_backup(NODE);
    // Without `all`, the access key stays, as it always did in release 0.2.
    simulation.rotate_agent(&bob, RotateRequest::emergency(false));
    let backup = take_edited_backup(&mut simulation, |store| {
        let mut migrations = zoweave_node::MIGRATIONS.iter();
        let migration = migrations.find(|migration| migration.name == "mark_inherited_access_list");
        migration.unwrap().run_to_completion(store);
    });
    let copy = simulation.clone_node(1, &leaked_backup, false);
    simulation.node_config_mut(copy).access_journal = Arc::new(MemoryJournal::default());
    simulation.start_host(Host::Node(copy));
    let removal = AccessRule { access: None, ..rule.clone() };
    simulation.call_node::<AccessRule>(copy, ContactsCommand::SetAccessRule(removal));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(Host::Node(copy), StopKind::Kill);

    // The second start has no row of the migration, so it needs the new generation.
    has_migrated_start.then_some(backup).into_iter().chain([Backup::default()]).all(|backup| {
        simulation.restore_host(NODE, &backup);
        simulation.run_for(Duration::from_secs(30));
        list_rules(&mut simulation, 1) == std::slice::from_ref(&rule)
    })
}

#[test]
fn node_without_a_secret_or_a_stored_key_replicates_its_rules() {
    let mut simulation = Simulation::start(Options::default());
    simulation.create_agent(1, "bob");
    let backup = take_edited_backup(&mut simulation, delete_access_key);
    let node = simulation.clone_node(1, &backup, false);
    simulation.start_host(Host::Node(node));
    let rule = AccessRule { agent: None, sender: None, access: Some(Access::Block) };
    simulation.call_node::<AccessRule>(node, ContactsCommand::SetAccessRule(rule.clone()));
    simulation.run_for(Duration::from_secs(2));

    simulation.node_config_mut(node).access_journal = Arc::new(MemoryJournal::default());
    simulation.restore_host(Host::Node(node), &backup);
    simulation.run_for(Duration::from_secs(2));
    let command = ContactsCommand::ListAccessRules(Default::default());
    assert_eq!(simulation.call_node::<Page<AccessRule>>(node, command).items, [rule]);
}

/// With `is_group_outdated`, only the home hub stores the entries of the secret's replacement.
fn is_block_retained_after_replacement(is_group_outdated: bool) -> bool {
    let mut simulation = Simulation::start(Options::default());
    let bob = simulation.create_agent(1, "bob");
    let rule = AccessRule { agent: None, sender: None, access: Some(Access::Block) };
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule.clone()));
    let backup = simulation.take_backup(NODE);
    let [copy, restored] = [(); 2].map(|()| {
        let node = simulation.clone_node(1, &backup, true);
        simulation.node_config_mut(node).access_journal = Arc::new(MemoryJournal::default());
        node
    });
    simulation.filter_frames(FrameAction::Drop, move |_, receiver, frame| {
        is_group_outdated
            && receiver != HUB
            && receiver != NODE
            && matches!(
                frame,
                Frame::Access(AccessFrame::Write { .. } | AccessFrame::ForwardedWrite { .. })
            )
    });
    simulation.rotate_agent(&bob, RotateRequest::emergency(true));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.stop_host(HUB, StopKind::Kill);
    simulation.clear_frame_filter();

    simulation.start_host(Host::Node(copy));
    let request = RotateAgentsRequest {
        agents: Vec::new(),
        all: true,
        request: RotateRequest::emergency(false),
    };
    simulation.submit_command(copy, IdentityCommand::Rotate { request, wait: Duration::ZERO });
    simulation.run_for(Duration::from_secs(30));
    let removal = AccessRule { access: None, ..rule.clone() };
    simulation.call_node::<AccessRule>(copy, ContactsCommand::SetAccessRule(removal));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(Host::Node(copy), StopKind::Kill);

    for host in [Host::Node(restored), HUB] {
        simulation.start_host(host);
        simulation.run_for(Duration::from_secs(30));
    }
    list_rules(&mut simulation, restored) == [rule]
}

#[test]
fn replaced_secret_lifts_no_block_in_a_failover() {
    assert!(is_block_retained_after_replacement(false));
}

#[test]
#[should_panic(expected = "bug 29.9: the replaced secret lifted the block")]
fn replaced_secret_lifts_no_block_at_hubs_that_missed_the_replacement() {
    assert!(
        is_block_retained_after_replacement(true),
        "bug 29.9: the replaced secret lifted the block"
    );
}

#[test]
fn read_of_an_unknown_member_continues_once_the_federation_has_it() {
    let mut simulation = Simulation::start(Options { hub_count: 8, ..Options::default() });
    simulation.create_agent(1, "bob");
    let mut file = simulation.federation().file().clone();
    let (member, list) = (simulation.hub_id(7), Digest::hash_bytes(b"list"));
    let entry = file.hubs.iter().find(|entry| entry.id == member).unwrap().clone();
    while file.hubs.iter().any(|entry| entry.id == member) {
        let change = FederationChange::RemoveHubs(vec![entry.name.clone()]);
        file = publish_change(&mut simulation, 1, &file, change);
        simulation.run_for(Duration::from_secs(30));
    }
    let is_answered = Rc::new(Cell::new(false));
    let has_page = is_answered.clone();
    simulation.set_frame_filter(move |_, receiver, frame| {
        if receiver == NODE && matches!(frame, Frame::Access(AccessFrame::MemberPage { list: id, .. }) if *id == list) {
            has_page.set(true);
        }
        FrameAction::Deliver
    });

    // A node sends this if it has the next version before its primary.
    simulation.inject_frame(NODE, HUB, AccessFrame::ReadMemberPage { member, list, after: None });
    simulation.run_for(Duration::from_secs(1));
    assert!(!is_answered.get());
    publish_change(&mut simulation, 1, &file, FederationChange::AddHubs(vec![entry.into()]));
    simulation.run_for(Duration::from_secs(30));
    assert!(is_answered.get());
}
