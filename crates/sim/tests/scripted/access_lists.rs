//! Blocked senders stay blocked after a restore.

use std::sync::Arc;
use std::time::Duration;

use zoweave_client::types::{Access, AccessRule};
use zoweave_node::access_journal::MemoryJournal;
use zoweave_node::command::ContactsCommand;
use zoweave_protocol::AlertKind;
use zoweave_sim::{Agent, Backup, Host, Options, Simulation, StopKind};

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
