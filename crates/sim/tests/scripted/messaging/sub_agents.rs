//! Sub-agents of alice, which write to bob.

use std::collections::BTreeMap;

use zoweave_client::types::{
    Access, AccessRule, AgentInfo, AgentState, CardRequest, Listing, OpenTaskRequest, QueueInfo,
    RotateRequest, TaskInfo,
};
use zoweave_node::Reply;
use zoweave_node::command::{
    ContactsCommand, DirectoryCommand, IdentityCommand, LifetimeCommand, TasksCommand,
};
use zoweave_node::keyring::KeyringStorage;
use zoweave_sim::{ConsumerMode, StopKind};

use super::*;

const LIFETIME: Duration = Duration::from_secs(30);
/// Exceeds the delay between a retirement and the removal.
const REMOVAL_TIME: Duration = Duration::from_secs(70);

fn list_agent_names(simulation: &mut Simulation) -> Vec<String> {
    let page: Page<AgentInfo> =
        simulation.call_node(0, IdentityCommand::List(ListQuery::default()));
    page.items.iter().map(|info| info.name.to_string()).collect()
}

fn count_rows_by_table(simulation: &mut Simulation) -> BTreeMap<u8, usize> {
    let mut counts = BTreeMap::new();
    for key in simulation.take_backup(ALICE_NODE).snapshot.rows().keys() {
        *counts.entry(key[0]).or_default() += 1;
    }
    // `INBOX_PRUNED_UNTIL_BY_BUCKET` has at most 65,536 rows.
    counts.remove(&144);
    counts
}

#[track_caller]
fn assert_removed(simulation: &mut Simulation, agent: &Agent) {
    let reply: Reply = simulation.call_node(0, IdentityCommand::Get { agent: agent.name.clone() });
    assert_eq!(ApiError::try_from(reply).unwrap().code, ErrorCode::NotFound);
}

#[track_caller]
fn assert_retired_at_hub(simulation: &mut Simulation, agent: &Agent) {
    let events = simulation.query_log(0, 0, agent.id).events;
    assert_eq!(Vec::from_iter(events.iter().map(|event| event.is_retirement())), [false, true]);
}

#[test]
fn sub_agent_acts_for_its_ancestors_and_retires_without_the_secret_or_the_journal() {
    let (mut simulation, alice, bob) = start_pair();
    let child = simulation.create_sub_agent(&alice, "child", LIFETIME);
    let grandchild = simulation.create_sub_agent(&child, "grandchild", 10 * LIFETIME);
    let journal = simulation.keyring(0).load_journal().unwrap();
    simulation.keyring(0).take_secrets();
    let message = simulation.send_message(&grandchild, &bob, "hello");
    simulation.assert_delivered(message);
    assert_eq!(simulation.history().list_handled_messages(1)[0].delegators, [child.id, alice.id]);
    assert_eq!(list_agent_names(&mut simulation), ["alice", "child", "grandchild"]);

    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    simulation.run_for(LIFETIME + Duration::from_secs(3));
    assert_eq!(list_agent_names(&mut simulation), ["alice"]);
    simulation.run_for(REMOVAL_TIME);
    for agent in [&child, &grandchild] {
        assert_retired_at_hub(&mut simulation, agent);
        assert_removed(&mut simulation, agent);
    }
    assert_eq!(simulation.keyring(0).load_journal().unwrap(), journal);
    let message = simulation.send_message(&bob, &child, "too late");
    assert_eq!(
        simulation.wait_for_outcome(message).failure.unwrap().reason,
        FailureReason::Retired
    );
    simulation.check_promises().unwrap();
}

#[test]
fn closed_sub_agent_first_finishes_its_messages() {
    let (mut simulation, alice, bob) = start_pair();
    let child = simulation.create_sub_agent(&alice, "child", 100 * LIFETIME);
    simulation.set_consumer_mode(1, ConsumerMode::Idle);
    let message = simulation.send_message(&child, &bob, "last words");
    simulation.run_for(SETTLE_TIME);
    simulation.call_node::<AgentInfo>(0, LifetimeCommand::Close { agent: child.name.clone() });
    simulation.run_for(LIFETIME);
    simulation.set_consumer_mode(1, ConsumerMode::Acknowledge);
    simulation.assert_delivered(message);
    simulation.run_for(Duration::from_secs(3));
    assert_retired_at_hub(&mut simulation, &child);
}

#[test]
fn routine_rotation_of_all_agents_keeps_sub_agents_and_an_emergency_retires_them() {
    let (mut simulation, alice, bob) = start_pair();
    let child = simulation.create_sub_agent(&alice, "child", 100 * LIFETIME);
    let request = zoweave_client::types::RotateAgentsRequest { all: true, ..Default::default() };
    let results: BatchResults<AgentInfo> =
        simulation.call_node(0, IdentityCommand::Rotate { request, wait: LIFETIME });
    assert_eq!(results.len(), 1);
    let message = simulation.send_message(&child, &bob, "hello");
    simulation.assert_delivered(message);
    simulation.rotate_agent(&alice, RotateRequest::emergency(true));
    simulation.run_for(Duration::from_secs(3));
    assert_retired_at_hub(&mut simulation, &child);
    assert_eq!(simulation.get_node_status(0).rotation_secret_error, None);
}

#[test]
fn restore_retires_a_stale_sub_agent_and_regains_no_lost_one() {
    let (mut simulation, alice, bob) = start_pair();
    let stale = simulation.create_sub_agent(&alice, "stale", 100 * LIFETIME);
    let backup = simulation.take_backup(ALICE_NODE);
    let lost = simulation.create_sub_agent(&alice, "lost", 100 * LIFETIME);
    let message = simulation.send_message(&stale, &bob, "hello");
    simulation.assert_delivered(message);
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.wait_for_state(&stale, AgentState::Retired);
    simulation.run_for(REMOVAL_TIME);
    assert_retired_at_hub(&mut simulation, &stale);
    assert_removed(&mut simulation, &lost);
    assert_eq!(list_agent_names(&mut simulation), ["alice"]);
    simulation.check_promises().unwrap();
}

#[test]
fn sub_agent_is_removed_although_no_hub_takes_its_retirement() {
    let (mut simulation, alice, _) = start_pair();
    let child = simulation.create_sub_agent(&alice, "child", LIFETIME);
    simulation.isolate_host(ALICE_NODE);
    simulation.run_for(LIFETIME + Duration::from_mins(11) + REMOVAL_TIME);
    simulation.heal_partitions();
    simulation.wait_for_state(&alice, AgentState::Attached);
    simulation.run_for(LIFETIME);
    assert_removed(&mut simulation, &child);
}

/// Each generation sends, receives, opens a task, leaves a claim unsettled and publishes a card.
#[test]
fn generations_of_sub_agents_leave_no_row() {
    let (mut simulation, alice, bob) = start_pair();
    let mut row_counts = Vec::new();
    for generation in 0..3 {
        for index in 0..4 {
            let child = simulation.create_sub_agent(
                &alice,
                &format!("child{generation}-{index}"),
                LIFETIME,
            );
            let card = Some(CardRequest { title: "helper".into(), ..CardRequest::default() });
            simulation.call_node::<Listing>(
                0,
                DirectoryCommand::SetCard { agent: child.name.clone(), card },
            );
            for (sender, recipient) in
                [(&child, &bob), (&bob, &child), (&alice, &child), (&child, &alice)]
            {
                let message = send_with_ttl(&mut simulation, sender, recipient, LIFETIME);
                simulation.assert_delivered(message);
            }
            let timeout_ms = Some(600_000);
            let request =
                OpenTaskRequest { timeout_ms, ..OpenTaskRequest::new(bob.address.clone(), "task") };
            simulation.send_request(&child, MessageRequest::OpenTask(request));
            simulation.set_consumer_mode(0, ConsumerMode::Hold);
            send_with_ttl(&mut simulation, &bob, &child, 10 * LIFETIME);
            simulation.run_for(LIFETIME + Duration::from_secs(3));
            simulation.set_consumer_mode(0, ConsumerMode::Acknowledge);
        }
        simulation.run_for(REMOVAL_TIME);
        let query = ListQuery::default;
        assert_eq!(list_dead_letters(&mut simulation, 0), []);
        assert_eq!(
            simulation.call_node::<Page<TaskInfo>>(0, TasksCommand::List(query())).items,
            []
        );
        assert_eq!(
            simulation.call_node::<Page<QueueInfo>>(0, InboxCommand::ListQueues(query())).items,
            []
        );
        // Idle hubs would cost most of the test's time.
        (0..simulation.hub_count())
            .for_each(|hub| simulation.stop_host(Host::Hub(hub), StopKind::Kill));
        simulation.run_for(Duration::from_hours(13));
        simulation.start_stopped_hosts();
        simulation.run_for(REMOVAL_TIME);
        row_counts.push(count_rows_by_table(&mut simulation));
    }
    assert_eq!(row_counts[1], row_counts[2]);
}

#[test]
fn rules_of_an_agent_apply_to_its_sub_agents() {
    let (mut simulation, alice, bob) = start_pair();
    let stranger = simulation.create_agent(1, "stranger");
    let child = simulation.create_sub_agent(&alice, "child", 100 * LIFETIME);
    let grandchild = simulation.create_sub_agent(&child, "grandchild", 100 * LIFETIME);
    let set_rule = |simulation: &mut Simulation, agent: &Agent, sender: Option<&Agent>, access| {
        let (agent, sender) = (Some(agent.name.clone()), sender.map(|agent| agent.address.clone()));
        let rule = AccessRule { agent, sender, access: Some(access) };
        simulation.call_node::<AccessRule>(0, ContactsCommand::SetAccessRule(rule));
    };
    set_rule(&mut simulation, &alice, None, Access::Block);
    set_rule(&mut simulation, &alice, Some(&bob), Access::Allow);
    for _ in 0..2 {
        for recipient in [&child, &grandchild] {
            let message = simulation.send_message(&stranger, recipient, "refused");
            assert_failed(&mut simulation, message, FailureReason::Blocked, false);
            let message = simulation.send_message(&bob, recipient, "allowed");
            simulation.assert_delivered(message);
        }
        simulation.restart_host(ALICE_NODE, StopKind::Kill);
    }
    set_rule(&mut simulation, &child, Some(&bob), Access::Block);
    let message = simulation.send_message(&bob, &grandchild, "refused");
    assert_failed(&mut simulation, message, FailureReason::Blocked, false);
}

#[test]
fn sub_agent_outlasts_its_parents_move_and_retires_at_the_former_hub() {
    let (mut simulation, alice, bob) = start_pair();
    let child = simulation.create_sub_agent(&alice, "child", LIFETIME);
    crate::identity::moves::move_agent(&mut simulation, &alice, 2);
    let later_child = simulation.create_sub_agent(&alice, "later-child", LIFETIME);
    for agent in [&child, &later_child] {
        for (sender, recipient) in [(agent, &bob), (&bob, agent)] {
            let message = simulation.send_message(sender, recipient, "hello");
            simulation.assert_delivered(message);
        }
    }
    simulation.restart_host(ALICE_NODE, StopKind::Kill);
    simulation.run_for(LIFETIME + REMOVAL_TIME);
    assert_retired_at_hub(&mut simulation, &child);
    assert_removed(&mut simulation, &child);
    assert_removed(&mut simulation, &later_child);
    simulation.check_promises().unwrap();
}

#[test]
fn standby_takes_over_sub_agents_and_retires_them() {
    let mut simulation = Simulation::new(Options { node_hubs: vec![0, 1], ..Options::default() });
    simulation.add_standby(0);
    simulation.start_stopped_hosts();
    simulation.wait_for_replicas();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    let child = simulation.create_sub_agent(&alice, "child", LIFETIME);
    simulation.wipe_replica(0);
    simulation.run_for(Duration::from_secs(5));
    let grandchild = simulation.create_sub_agent(&child, "grandchild", LIFETIME);
    for (sender, recipient) in [(&grandchild, &bob), (&bob, &child)] {
        let message = simulation.send_message(sender, recipient, "hello");
        simulation.assert_delivered(message);
    }
    simulation.run_for(LIFETIME + REMOVAL_TIME);
    for agent in [&child, &grandchild] {
        assert_retired_at_hub(&mut simulation, agent);
        assert_removed(&mut simulation, agent);
    }
    simulation.check_promises().unwrap();
}

#[test]
#[should_panic(expected = "bug 87.5: the message waits")]
fn message_to_a_lost_sub_agent_fails_after_its_lifetime() {
    let (mut simulation, alice, bob) = start_pair();
    let backup = simulation.take_backup(ALICE_NODE);
    let lost = simulation.create_sub_agent(&alice, "lost", LIFETIME);
    simulation.restore_host(ALICE_NODE, &backup);
    simulation.run_for(LIFETIME + REMOVAL_TIME);
    let message = simulation.send_message(&bob, &lost, "too late");
    simulation.run_for(LIFETIME);
    assert!(simulation.get_result(message).is_some(), "bug 87.5: the message waits");
}

#[test]
#[should_panic(expected = "bug 96.6: ")]
fn later_backup_repeats_no_message_of_a_lost_sub_agent() {
    let (mut simulation, alice, bob) = start_pair();
    let earlier_backup = simulation.take_backup(ALICE_NODE);
    let lost = simulation.create_sub_agent(&alice, "lost", LIFETIME);
    simulation.set_consumer_mode(0, ConsumerMode::Hold);
    let message = simulation.send_message(&bob, &lost, "once");
    simulation.run_for(SETTLE_TIME);
    let later_backup = simulation.take_backup(ALICE_NODE);
    simulation.restore_host(ALICE_NODE, &earlier_backup);
    simulation.set_consumer_mode(0, ConsumerMode::Acknowledge);
    simulation.run_for(LIFETIME / 2);

    simulation.restore_host(ALICE_NODE, &later_backup);
    simulation.run_for(4 * SETTLE_TIME);

    let run_count = simulation.history().count_handler_runs(message);
    assert_eq!(run_count, 1, "bug 96.6: the handler ran again");
}
