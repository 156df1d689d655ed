//! A restored home hub serves single agents while its pulls are incomplete.

use std::time::Duration;

use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::mutation::Rule;
use zoweave_protocol::wire::group::{GroupBody, GroupReply};
use zoweave_protocol::{AgentId, Tip};
use zoweave_runtime::store::Snapshot;

use super::assert_rule_is_needed;
use super::cluster::TestAgent;
use super::network::Network;
use crate::witness::{AgentStatus, WitnessStatus};

fn is_pull_reply(receiver: usize, body: &GroupBody) -> bool {
    receiver == 0 && matches!(body, GroupBody::Reply(GroupReply::Fetched { .. }))
}

fn request_prioritized_tip(network: &mut Network, agent: AgentId) -> Option<Tip> {
    network.run_step(0, |witness, context| witness.poll_agent_current(context.hub_id, agent));
    network.request_notice_tip(agent)
}

/// The home hub loses a rotation of each of two agents.
fn restore_with_stalled_pulls() -> (Network, Vec<TestAgent>, Vec<Snapshot>) {
    let mut network = Network::start_federation(6);
    let mut agents = network.create_agents(2);
    let backups = network.back_up_all();
    network.rotate_agents(&mut agents);
    network.hold_frames(|_, receiver, body| is_pull_reply(receiver, body));
    network.restore_hubs(&[0], &backups);
    (network, agents, backups)
}

#[test]
fn recovering_home_hub_signs_only_for_prioritized_agents() {
    let (mut network, agents, _) = restore_with_stalled_pulls();
    assert_eq!(request_prioritized_tip(&mut network, agents[0].id), Some(agents[0].tip()));
    assert_eq!(network.request_notice_tip(agents[1].id), None);
    assert_eq!(request_prioritized_tip(&mut network, AgentId::MAX), None);
    assert_eq!(network.get_agent_status(AgentId::MAX), AgentStatus::Withheld);
    assert_eq!(network.get_home_status(), WitnessStatus::Recovering);

    network.release_frames();
    network.run_until_settled();
    assert_eq!(network.get_notice_tip(0, agents[1].id), Some(agents[1].tip()));
    assert_eq!(network.get_agent_status(AgentId::MAX), AgentStatus::Withheld);
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.get_agent_status(AgentId::MAX), AgentStatus::Unknown);
}

#[test]
fn agent_is_withheld_until_a_read_quorum_has_answered() {
    assert_rule_is_needed(Rule::AgentReadNeedsQuorum, || {
        let (mut network, mut agent, backups) = Network::start_with_agent();
        network.rotate_with_minimal_quorum(&mut agent);
        network.hold_frames(|sender, receiver, body| {
            is_pull_reply(receiver, body)
                || (sender <= 3 && matches!(body, GroupBody::Reply(GroupReply::Logs(_))))
        });
        network.restore_hubs(&[0], &backups);
        request_prioritized_tip(&mut network, agent.id);
        network.get_agent_status(agent.id) == AgentStatus::Withheld
    });
}

#[test]
fn recovering_cosigners_do_not_count_towards_an_agent_read() {
    let (mut network, mut agent, backups) = Network::start_with_agent();
    network.rotate_with_minimal_quorum(&mut agent);
    network.hold_frames(|sender, _, body| {
        sender == 3
            && !matches!(
                body,
                GroupBody::Reply(GroupReply::Summary(_) | GroupReply::Cosigned { .. })
            )
    });
    network.restore_hubs(&[0, 1, 2], &backups);
    request_prioritized_tip(&mut network, agent.id);
    assert!(network.run_step(0, |witness, _| witness.own_proposer().is_established()));
    assert_eq!(network.get_agent_status(agent.id), AgentStatus::Withheld);
}

#[test]
fn agent_read_covers_a_long_log_and_the_events_of_the_broadcast() {
    let (mut network, mut agent, _) = Network::start_with_agent();
    (0..520).for_each(|_| agent.append_event(RotationKind::Ordinary));
    network.show_events(0, &agent.log);
    network.run_until_settled();
    agent.append_event(RotationKind::Ordinary);
    network.hold_frames(|_, receiver, body| is_pull_reply(receiver, body));
    network.restore_hubs(&[0], &[Snapshot::default()]);
    network.run_step(0, |witness, context| {
        witness.merge_events_after_catch_up(context, std::slice::from_ref(agent.last_event()))
    });
    request_prioritized_tip(&mut network, agent.id);
    assert_eq!(network.list_signed_sequence_numbers(agent.id).first(), Some(&521));
}

#[test]
fn agent_reads_continue_after_a_full_reply() {
    let mut network = Network::start_federation(6);
    let mut agents = network.create_agents(256);
    (0..2).for_each(|_| network.rotate_agents(&mut agents));
    network.hold_frames(|_, receiver, body| is_pull_reply(receiver, body));
    network.restore_hubs(&[0], &[Snapshot::default()]);
    let count_current_agents = |network: &mut Network| {
        network.run_step(0, |witness, context| {
            agents
                .iter()
                .filter(|agent| witness.poll_agent_current(context.hub_id, agent.id))
                .count()
        })
    };
    assert_eq!(count_current_agents(&mut network), 0);
    network.run_until_settled();
    assert_eq!(count_current_agents(&mut network), agents.len());
}

#[test]
fn cold_start_after_an_agent_read_withholds_the_notice_again() {
    let (mut network, agents, backups) = restore_with_stalled_pulls();
    let agent = &agents[0];
    assert_eq!(request_prioritized_tip(&mut network, agent.id), Some(agent.tip()));

    network.discard_held_frames();
    network.restore_hubs(&[1, 2, 3, 4, 5], &backups);
    assert_eq!(network.request_notice_tip(agent.id), None);
    assert_eq!(network.get_home_status(), WitnessStatus::Current);
    network.log_in_agent(0, agent.id);
    assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
}

#[test]
fn agent_reads_continue_after_a_full_reply_that_another_cosigner_has_sent_too() {
    let mut network = Network::start_federation(6);
    // The first agent is never read, so the pulls stay incomplete.
    let mut agents = network.create_agents(9).split_off(1);
    for agent in &mut agents {
        (0..150).for_each(|_| agent.append_event(RotationKind::Ordinary));
        network.show_events(0, &agent.log);
    }
    network.run_until_settled();
    network.hold_frames(|_, receiver, body| is_pull_reply(receiver, body));
    network.restore_hubs(&[0], &[Snapshot::default()]);
    for agent in &agents {
        network
            .run_step(0, |witness, context| witness.poll_agent_current(context.hub_id, agent.id));
    }
    for agent in &agents {
        assert_eq!(network.request_notice_tip(agent.id), Some(agent.tip()));
    }
}
