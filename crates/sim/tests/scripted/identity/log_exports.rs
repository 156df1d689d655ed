//! Exports and lookups of an agent whose home hub is away or has been removed.

use zoweave_node::Reply;
use zoweave_node::command::{ContactsCommand, PinsCommand};

use super::moves::{move_agent, remove_first_hub};
use super::*;

/// Returns the number of KERI receipts in the log that node 1 exports.
fn count_exported_receipts(simulation: &mut Simulation, agent: &Agent) -> Option<usize> {
    let reply: Reply =
        simulation.call_node(1, PinsCommand::ExportLog { address: agent.address.clone() });
    KeyLogExport::try_from(reply).ok().map(|export| export.cesr.matches("-BAB").count())
}

#[test]
fn export_during_a_failover_is_refused_instead_of_lacking_receipts() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.stop_host(HUB, StopKind::Graceful);
    simulation.run_for(WAIT);
    assert_eq!(simulation.resolve_agent(1, &alice).status, IdentityStatus::Verified);
    assert_eq!(count_exported_receipts(&mut simulation, &alice), None);
}

#[test]
fn export_has_the_receipts_of_a_hub_that_was_away_during_the_move() {
    let (mut simulation, alice, _) = start_with_agents();
    simulation.stop_host(HUB, StopKind::Graceful);
    simulation.run_for(WAIT);
    move_agent(&mut simulation, &alice, 3);
    simulation.start_host(HUB);
    simulation.run_for(WAIT);
    assert_eq!(count_exported_receipts(&mut simulation, &alice), Some(3));
}

#[test]
fn unpinned_alias_resolves_after_the_removal_of_its_hub() {
    let (mut simulation, alice, _) = start_with_agents();
    let (alias, address) = ("alice".parse().unwrap(), alice.address.clone());
    let request = AddContactRequest { alias, address, replace: false };
    simulation.call_node::<Contact>(1, ContactsCommand::Add(request));
    move_agent(&mut simulation, &alice, 3);
    remove_first_hub(&mut simulation);
    let address = "alice".parse().unwrap();
    let info: Box<IdentityInfo> = simulation.call_node(1, PinsCommand::Resolve { address });
    assert_eq!(info.status, IdentityStatus::Verified);
}

#[test]
#[should_panic(expected = "bug 8.6: the export lacks receipts")]
fn export_has_the_receipts_of_a_hub_that_was_removed_while_away() {
    let (mut simulation, mut alice, _) = start_with_agents();
    simulation.stop_host(HUB, StopKind::Graceful);
    simulation.run_for(WAIT);
    alice.address = move_agent(&mut simulation, &alice, 3).address;
    remove_first_hub(&mut simulation);
    assert_eq!(
        count_exported_receipts(&mut simulation, &alice),
        Some(3),
        "bug 8.6: the export lacks receipts"
    );
}
