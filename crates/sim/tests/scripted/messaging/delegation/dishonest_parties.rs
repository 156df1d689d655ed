//! Delegates and strangers that present chains which no honest node would import.

use zoweave_runtime::store::{MemoryDisk, Table};

use super::*;

zoweave_runtime::define_table_ids! { DELEGATION_CHAINS = 56, }

impl Deployment {
    fn get_links(&mut self, agent: &Agent) -> Vec<Delegation> {
        let command = IdentityCommand::GetChain { agent: agent.name.clone() };
        let info: zoweave_client::types::DelegationInfo =
            self.simulation.call_node(agent.node, command);
        info.chain.unwrap().parse::<DelegationChain>().unwrap().links().to_vec()
    }

    /// Writes `links` to the store of the agent's node, which bypasses the checks of an import.
    fn store_chain(&mut self, agent: &Agent, links: &[Delegation]) {
        let add_link = |chain: Option<DelegationChain>, link: &Delegation| {
            Some(DelegationChain::new(link.clone(), chain.as_ref()))
        };
        let chain = links.iter().rev().fold(None, add_link).unwrap();
        let (simulation, host) = (&mut self.simulation, Host::Node(agent.node));
        simulation.stop_host(host, StopKind::Graceful);
        let mut backup = simulation.take_backup(host);
        let mut disk = MemoryDisk::new();
        disk.restore(backup.snapshot);
        let mut store = disk.open_store();
        store.put(&Table::new(DELEGATION_CHAINS), &agent.id, &chain);
        disk.write(store.take_batch().unwrap());
        disk.sync();
        backup.snapshot = disk.take_snapshot();
        simulation.restore_host(host, &backup);
        simulation.wait_for_state(agent, AgentState::Attached);
    }
}

#[test]
fn delegate_cannot_outlast_a_revoked_link_with_its_replacement() {
    let mut deployment = Deployment::start();
    let (organization, alice) = (deployment.organization.clone(), deployment.alice.clone());
    let child = deployment.create_delegate(&alice, "child");
    deployment.assert_delegators(&child, &[&alice, &organization]);
    deployment.revoke_alice();
    deployment.simulation.delegate_to(&organization, &alice, DAY);
    let links = [deployment.get_links(&child).remove(0), deployment.get_links(&alice).remove(0)];
    deployment.store_chain(&child, &links);
    deployment.assert_refused(&child, FailureReason::InvalidDelegation);
}

#[test]
fn delegate_does_not_gain_a_later_delegator_of_its_own_delegator() {
    let mut deployment = Deployment::start();
    let (organization, alice) = (deployment.organization.clone(), deployment.alice.clone());
    deployment.assert_alice_is_delegate();
    let customer = deployment.simulation.create_agent(2, "customer");
    deployment.simulation.delegate_to(&customer, &organization, DAY);
    let links = [deployment.get_links(&alice), deployment.get_links(&organization)].concat();
    deployment.store_chain(&alice, &links);
    deployment.assert_alice_is_revoked();
}

#[test]
fn delegate_cannot_truncate_its_chain_to_evade_a_block() {
    let mut deployment = Deployment::start();
    let (organization, alice) = (deployment.organization.clone(), deployment.alice.clone());
    let child = deployment.create_delegate(&alice, "child");
    deployment.set_rule(None, Access::Block);
    deployment.set_rule(Some(&alice), Access::AllowDelegates);
    deployment.assert_delegators(&child, &[&alice, &organization]);
    deployment.set_rule(Some(&organization), Access::Block);
    deployment.assert_refused(&child, FailureReason::Blocked);
    let links = deployment.get_links(&child);
    deployment.store_chain(&child, &links[..1]);
    deployment.assert_refused(&child, FailureReason::InvalidDelegation);
}

#[test]
fn forged_link_with_a_wrong_hub_delays_no_honest_delegate() {
    let mut deployment = Deployment::start();
    let stranger = deployment.simulation.create_agent(0, "stranger");
    let state = KeyState::from_verified_event(&deployment.read_organization_log()[0]);
    let Deployment { simulation, alice, bob, .. } = &mut deployment;
    let state = KeyState { home_hub: simulation.hub_id(3), ..state };
    let (secret, expires_at) = (RotationSecret::from_bytes([7; 32]), simulation.wall_time() + DAY);
    let link = Delegation::sign(&secret, "forged", &state, stranger.id, expires_at, None);
    simulation.set_chain(&stranger, Some(DelegationChain::new(link, None).to_string()));
    simulation.send_message(&stranger, bob, "forged");
    simulation.run_for(SETTLE_TIME);
    let messages = send_numbered(simulation, alice, bob, 1);
    assert_delivered_in_order(simulation, &messages, SETTLE_TIME);
}

#[test]
#[should_panic(expected = "bug 87.4: a former signing key has ended the delegation")]
fn thief_of_a_former_signing_key_cannot_end_a_delegation() {
    let mut deployment = Deployment::start();
    for _ in 0..2 {
        deployment.simulation.rotate_agent(&deployment.organization, RotateRequest::default());
    }
    let key = deployment.get_organization_secret().derive_keys("organization", 1).signing_key;
    let statement = Statement { fence: 0, reason: RotationReason::Emergency };
    let event = deployment.read_organization_log()[1].with_statement(statement, &key);
    let Deployment { simulation, alice, bob, .. } = &mut deployment;
    simulation.show_events(2, vec![event]);
    simulation.run_for(SETTLE_TIME);
    let message = simulation.send_message(alice, bob, "hello");
    let failure = simulation.wait_for_outcome(message).failure;
    assert_eq!(failure, None, "bug 87.4: a former signing key has ended the delegation");
}
