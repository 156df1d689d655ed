use std::time::Duration;

use zoweave_protocol::AlertKind;
use zoweave_protocol::key_log::{MergeOutcome, RotationKind, RotationSecret};
use zoweave_runtime::store::Snapshot;

use super::cluster::{ALL_HUBS, TestAgent};
use super::network::Network;
use crate::witness::AgentStatus;

/// Returns a copy of `agent` with one more event, which differs from its next ordinary rotation.
fn fork_agent(agent: &TestAgent) -> TestAgent {
    let mut branch = agent.clone();
    branch.append_event(RotationKind::ReplaceSecret(&RotationSecret::from_bytes([2; 32])));
    branch
}

fn assert_frozen(network: &mut Network, hubs: &[usize], agent: &TestAgent) {
    assert_eq!(network.request_notice_tip(agent.id), None);
    assert_eq!(network.get_agent_status(agent.id), AgentStatus::Duplicitous);
    assert_eq!(network.run_step(0, |witness, _| witness.count_proposals()), 0);
    for &hub in hubs {
        let evidence =
            network.run_step(hub, |witness, context| witness.get_evidence(context, agent.id));
        assert_eq!(evidence.map(|evidence| evidence.verify()), Some(Ok(())), "hub {hub}");
        assert_eq!(network.list_alerts(hub, AlertKind::Duplicity), [Some(agent.id)], "hub {hub}");
    }
}

#[test]
fn submitted_fork_freezes_the_agent_and_survives_a_wipe() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    let branch = fork_agent(&agent);
    network.rotate_agent(&mut agent);
    assert!(matches!(network.show_events(0, &branch.log), Some(MergeOutcome::Fork(_))));
    assert_frozen(&mut network, &[0], &agent);
    agent.append_event(RotationKind::Ordinary);
    assert!(matches!(network.show_events(0, &agent.log), Some(MergeOutcome::Fork(_))));

    network.run_for(Duration::from_mins(5));
    network.restore_hubs(&[0], &[Snapshot::default()]);
    assert_frozen(&mut network, &ALL_HUBS, &agent);
}

#[test]
fn round_finds_a_fork_at_a_cosigner() {
    for home_rotation_count in [1, 3] {
        let (mut network, mut agent, _) = Network::start_with_agent();
        network.show_events(1, &fork_agent(&agent).log);
        (0..home_rotation_count).for_each(|_| agent.append_event(RotationKind::Ordinary));
        network.show_events(0, &agent.log);
        assert_frozen(&mut network, &ALL_HUBS, &agent);
    }
}

#[test]
fn catch_up_finds_a_fork_whichever_branch_is_longer() {
    for is_home_branch_longer in [false, true] {
        let (mut network, mut agent, backups) = Network::start_with_agent();
        let short_branch = fork_agent(&agent);
        (0..3).for_each(|_| agent.append_event(RotationKind::Ordinary));
        let mut logs = [&agent.log, &short_branch.log];
        logs.rotate_left(is_home_branch_longer.into());
        network.show_events(0, logs[0]);
        network.run_until_settled();

        network.restore_hubs(&[0], &backups);
        network.show_events(0, logs[1]);
        network.kill_hub(0);
        network.start_hub(0);
        network.run_until_settled();
        assert_eq!(network.get_agent_status(agent.id), AgentStatus::Duplicitous);
        assert_frozen(&mut network, &[0], &agent);
    }
}

#[test]
fn fork_across_two_groups_is_found_by_a_member_of_both() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    let mut moved_branch = agent.clone();
    moved_branch.append_event(RotationKind::Move(network.get_hub_id(1)));
    agent.append_event(RotationKind::Ordinary);
    network.show_events(0, &agent.log);
    network.show_events(1, &moved_branch.log);
    assert_frozen(&mut network, &ALL_HUBS, &agent);
}
