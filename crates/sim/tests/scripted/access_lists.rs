//! Blocked senders stay blocked after a restore.

use std::sync::Arc;
use std::time::Duration;

use zoweave_client::types::{
    Access, AccessRule, AccessState, Address, ListQuery, Page, RotateAgentsRequest, RotateRequest,
};
use zoweave_node::access_journal::{AccessChange, AccessEntry, MemoryJournal};
use zoweave_node::command::{ContactsCommand, IdentityCommand};
use zoweave_protocol::wire::{AccessFrame, SessionFrame};
use zoweave_protocol::{AgentId, AlertKind, Digest, Frame};
use zoweave_runtime::store::{MemoryDisk, Store, Table};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Options, Simulation, StopKind};

use crate::identity::moves::move_agent;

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

/// The `absent_hubs` miss the entries of the secret's replacement, and return as the home hub dies.
fn is_block_retained_after_replacement(absent_hubs: &[Host]) -> bool {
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
    absent_hubs.iter().for_each(|&hub| simulation.stop_host(hub, StopKind::Kill));
    simulation.rotate_agent(&bob, RotateRequest::emergency(true));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(NODE, StopKind::Kill);
    absent_hubs.iter().for_each(|&hub| simulation.start_host(hub));
    simulation.stop_host(HUB, StopKind::Kill);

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
    assert!(is_block_retained_after_replacement(&[]));
}

#[test]
fn replaced_secret_lifts_no_block_at_hubs_that_missed_the_replacement() {
    assert!(is_block_retained_after_replacement(&[Host::Hub(0), Host::Hub(2)]));
}

const BLOCK_ALL: AccessRule = AccessRule { agent: None, sender: None, access: Some(Access::Block) };

/// Returns whether the group has confirmed `rule`.
fn set_rule(simulation: &mut Simulation, rule: AccessRule) -> bool {
    simulation.call_node::<AccessRule>(1, ContactsCommand::SetAccessRule(rule));
    simulation.call_node::<AccessState>(1, ContactsCommand::ConfirmAccessState).is_confirmed
}

/// Returns a backup of a node with one agent and no rule.
fn start_with_backup() -> (Simulation, Backup) {
    let mut simulation = Simulation::start(Options::default());
    simulation.create_agent(1, "bob");
    simulation.run_for(Duration::from_secs(1));
    let backup = simulation.take_backup(NODE);
    (simulation, backup)
}

fn restore_directory(simulation: &mut Simulation, backup: &Backup) {
    erase_journal(simulation);
    simulation.restore_host(NODE, backup);
    simulation.run_for(Duration::from_secs(10));
}

#[test]
fn confirmed_rule_survives_the_immediate_loss_of_the_node_and_any_three_members() {
    for lost_hubs in (0..1_u32 << 6).filter(|hubs| hubs.count_ones() == 3) {
        let (mut simulation, backup) = start_with_backup();
        assert!(set_rule(&mut simulation, BLOCK_ALL));
        simulation.stop_host(NODE, StopKind::Kill);
        (0..6).for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::PowerLoss));
        for hub in (0..6).filter(|hub| lost_hubs >> hub & 1 == 1) {
            simulation.restore_disk(Host::Hub(hub), &Backup::default());
        }
        (0..6).for_each(|hub| simulation.start_host(Host::Hub(hub)));
        // The log alone must have the rule.
        simulation.filter_frames(FrameAction::Drop, |_, _, frame| {
            matches!(frame, Frame::Access(AccessFrame::Page { .. }))
        });

        restore_directory(&mut simulation, &backup);
        assert_eq!(list_rules(&mut simulation, 1), [BLOCK_ALL], "lost_hubs={lost_hubs:06b}");
    }
}

#[test]
fn rule_applies_at_once_and_is_unconfirmed_until_a_majority_is_reachable() {
    for absent_hosts in [&[NODE][..], &[0, 2, 3].map(Host::Hub)] {
        let (mut simulation, _) = start_with_backup();
        absent_hosts.iter().for_each(|&host| simulation.isolate_host(host));
        assert!(!set_rule(&mut simulation, BLOCK_ALL));
        assert_eq!(list_rules(&mut simulation, 1), [BLOCK_ALL]);

        simulation.heal_partitions();
        simulation.run_for(Duration::from_secs(10));
        assert!(
            simulation
                .call_node::<AccessState>(1, ContactsCommand::ConfirmAccessState)
                .is_confirmed
        );
    }
}

#[test]
fn rule_that_no_hub_has_space_for_is_unconfirmed() {
    let (mut simulation, _) = start_with_backup();
    (0..6).for_each(|hub| simulation.set_disk_full(Host::Hub(hub), true));
    assert!(!set_rule(&mut simulation, BLOCK_ALL));
}

#[test]
fn members_return_a_rule_that_their_group_has_lost_with_its_log() {
    let (mut simulation, backup) = start_with_backup();
    assert!(set_rule(&mut simulation, BLOCK_ALL));
    simulation.run_for(Duration::from_secs(1));
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.lose_session_log(1);
    simulation.run_for(Duration::from_secs(20));

    restore_directory(&mut simulation, &backup);
    assert_eq!(list_rules(&mut simulation, 1), [BLOCK_ALL]);
}

#[test]
fn restart_reads_only_the_log() {
    let (mut simulation, _) = start_with_backup();
    assert!(set_rule(&mut simulation, BLOCK_ALL));
    simulation.set_frame_filter(|sender, _, frame| {
        let is_other_request =
            matches!(frame, Frame::Access(frame) if !matches!(frame, AccessFrame::Read { .. }));
        assert!(sender != NODE || !is_other_request, "{frame:?}");
        FrameAction::Deliver
    });
    simulation.restart_host(NODE, StopKind::Kill);
    simulation.run_for(Duration::from_secs(5));
    assert!(
        simulation.call_node::<AccessState>(1, ContactsCommand::ConfirmAccessState).is_confirmed
    );
}

#[test]
fn list_of_many_pages_returns_from_the_log_and_from_the_members() {
    const RULE_COUNT: usize = 5000;
    for is_log_lost in [false, true] {
        let (mut simulation, backup) = start_with_backup();
        for index in 0..RULE_COUNT {
            let id = AgentId(Digest::hash_bytes(&index.to_be_bytes()).0);
            let rule =
                AccessRule { sender: Some(Address::Identifier { id, hub: None }), ..BLOCK_ALL };
            simulation.submit_command(1, ContactsCommand::SetAccessRule(rule));
        }
        assert!(set_rule(&mut simulation, BLOCK_ALL));
        simulation.run_for(Duration::from_secs(1));
        simulation.stop_host(NODE, StopKind::Kill);
        if is_log_lost {
            simulation.lose_session_log(1);
            simulation.run_for(Duration::from_secs(20));
        }

        restore_directory(&mut simulation, &backup);
        let query = ListQuery { limit: 2 * RULE_COUNT, ..ListQuery::default() };
        let rules: Page<AccessRule> =
            simulation.call_node(1, ContactsCommand::ListAccessRules(query));
        assert_eq!(rules.items.len(), RULE_COUNT + 1);
    }
}

#[test]
fn rule_survives_replacements_whose_lists_were_never_written() {
    let mut simulation = Simulation::start(Options::default());
    let bob = simulation.create_agent(1, "bob");
    let backup = simulation.take_backup(NODE).with_restore_mark();
    simulation.rotate_agent(&bob, RotateRequest::emergency(true));
    assert!(set_rule(&mut simulation, BLOCK_ALL));
    simulation.filter_frames(FrameAction::Drop, |_, _, frame| matches!(frame, Frame::Access(_)));
    for _ in 0..2 {
        simulation.rotate_agent(&bob, RotateRequest::emergency(true));
    }
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.clear_frame_filter();

    restore_directory(&mut simulation, &backup);
    assert_eq!(list_rules(&mut simulation, 1), [BLOCK_ALL]);
}

#[test]
fn rule_survives_its_deletion_by_a_dishonest_primary() {
    for has_restore_mark in [false, true] {
        let mut simulation = Simulation::start(Options::default());
        let [alice, bob] =
            [(0, "alice"), (1, "bob")].map(|(node, name)| simulation.create_agent(node, name));
        simulation.run_for(Duration::from_secs(1));
        let backup = simulation.take_backup(NODE);
        // The primary adds the deletion of each earlier entry to a write.
        let mut deletions = Vec::new();
        simulation.set_frame_filter(move |_, receiver, frame| {
            if let (HUB, Frame::Access(AccessFrame::Write { entries, .. })) = (receiver, frame) {
                let mut written = entries.clone();
                entries.append(&mut deletions);
                written.iter_mut().for_each(|entry| entry.ciphertext.clear());
                deletions = written;
            }
            FrameAction::Deliver
        });
        assert!(set_rule(&mut simulation, BLOCK_ALL));
        let sender = Some(Address::Identifier { id: AgentId::MAX, hub: None });
        assert!(set_rule(&mut simulation, AccessRule { sender, ..BLOCK_ALL }));
        simulation.run_for(Duration::from_secs(1));
        simulation.stop_host(NODE, StopKind::Kill);

        let message = simulation.send_message(&alice, &bob, "hello");
        // The primary's answer arrives long before the other members'.
        let members = [0, 2, 3, 4, 5].map(Host::Hub);
        simulation.filter_frames(FrameAction::Hold, move |sender, receiver, frame| {
            receiver == NODE && members.contains(&sender) && matches!(frame, Frame::Access(_))
        });
        erase_journal(&mut simulation);
        let backup = if has_restore_mark { backup.with_restore_mark() } else { backup };
        simulation.restore_host(NODE, &backup);
        simulation.run_for(Duration::from_secs(1));
        simulation.clear_frame_filter();
        let failure = simulation.wait_for_outcome(message).failure;
        assert!(failure.is_some(), "has_restore_mark={has_restore_mark}");
        assert!(list_rules(&mut simulation, 1).contains(&BLOCK_ALL));
    }
}

#[test]
fn node_that_reaches_only_its_primary_regains_a_rule_that_only_other_members_have() {
    let (mut simulation, backup) = start_with_backup();
    assert!(set_rule(&mut simulation, BLOCK_ALL));
    simulation.run_for(Duration::from_secs(1));
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.partition_hosts(&[NODE], &[0, 2, 3, 4, 5].map(Host::Hub));
    // These are the answers of an upgraded home hub that was absent when 0.3 stored the rule.
    simulation.set_frame_filter(|_, receiver, frame| {
        if let Frame::Access(
            AccessFrame::Entries { entries, .. } | AccessFrame::Page { entries, .. },
        ) = frame
            && receiver == NODE
        {
            entries.clear();
        }
        FrameAction::Deliver
    });

    restore_directory(&mut simulation, &backup.with_restore_mark());
    assert_eq!(list_rules(&mut simulation, 1), [BLOCK_ALL]);
}

/// The restored node's logins are lost for `login_delay`.
fn is_block_retained_after_move(is_revocation_confirmed: bool, login_delay: Duration) -> bool {
    let mut simulation = Simulation::start(Options { hub_count: 16, ..Options::default() });
    let list_members = |home: usize| {
        let federation = simulation.federation();
        let members = federation.get_group(simulation.hub_id(home)).unwrap().members();
        Vec::from_iter(members.map(|hub| Host::Hub(federation.get_index(hub).unwrap())))
    };
    let old_members = list_members(1);
    let is_disjoint =
        |home: &usize| list_members(*home).iter().all(|hub| !old_members.contains(hub));
    let new_home = (0..16).find(is_disjoint).unwrap();
    let new_members = list_members(new_home);
    let bob = simulation.create_agent(1, "bob");
    assert!(set_rule(&mut simulation, BLOCK_ALL));
    let backup = simulation.take_backup(NODE).with_restore_mark();
    let thief = simulation.clone_node(1, &backup, true);

    // The old group does not learn that its list is revoked.
    simulation.filter_frames(FrameAction::Drop, move |sender, receiver, frame| {
        sender == NODE
            && (old_members.contains(&receiver) || !is_revocation_confirmed)
            && matches!(frame, Frame::Access(_))
    });
    move_agent(&mut simulation, &bob, new_home);
    simulation.rotate_agent(&bob, RotateRequest::emergency(true));
    simulation.run_for(Duration::from_secs(2));
    simulation.stop_host(NODE, StopKind::Kill);
    simulation.clear_frame_filter();

    let change = AccessChange::Rule { agent: None, sender: None, access: None };
    let journal = MemoryJournal::default();
    journal.replace_entries(vec![AccessEntry { revision: simulation.wall_time().0, change }]);
    simulation.node_config_mut(thief).access_journal = Arc::new(journal);
    simulation.partition_hosts(&[Host::Node(thief)], &new_members);
    simulation.start_host(Host::Node(thief));
    simulation.run_for(Duration::from_secs(5));
    simulation.stop_host(Host::Node(thief), StopKind::Kill);

    let keyring = simulation.keyring(1);
    keyring.replace_contents(keyring.take_secrets(), Vec::new());
    // The node reads the lists before a login reveals the move.
    simulation.filter_frames(FrameAction::Drop, |sender, _, frame| {
        sender == NODE && matches!(frame, Frame::Session(SessionFrame::Login(_)))
    });
    erase_journal(&mut simulation);
    simulation.restore_host(NODE, &backup);
    simulation.run_for(login_delay);
    simulation.clear_frame_filter();
    simulation.cut_links(NODE, HUB);
    simulation.run_for(Duration::from_secs(40));
    list_rules(&mut simulation, 1) == [BLOCK_ALL]
}

#[test]
fn thief_of_the_invitation_lifts_no_block_at_the_group_that_the_node_has_left() {
    for delay in [1, 120].map(Duration::from_secs) {
        assert!(is_block_retained_after_move(true, delay), "login_delay={delay:?}");
    }
}

#[test]
#[should_panic(expected = "bug 93.4: the thief lifted the block")]
fn thief_of_the_invitation_lifts_no_block_if_no_group_has_the_revocation() {
    let is_retained = is_block_retained_after_move(false, Duration::from_secs(1));
    assert!(is_retained, "bug 93.4: the thief lifted the block");
}
