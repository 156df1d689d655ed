//! Upgrades the federation whose history `scripts/create_history_fixture.py` describes.
//!
//! The fixture `stopped` ended with SIGTERM. In `killed`, all processes got SIGKILL while another
//! hub acted for hub-1, which therefore lacks the last two claims of agent-1.

use std::process::Command;
use std::time::Duration;

use futures_util::future::try_join_all;
use serde_json::Value;
use zoweave::local::{LocalHub, WAIT_TIMEOUT, retry_until_ok};
use zoweave_client::types::{
    AgentInfo, AgentState, ErrorCode, FailureReason, MessageState, Outcome, ReceivedMessage,
    SearchRequest, SendRequest, SettleRequest, SettleStatus, Settlement, TaskId, TaskState,
    UpdateTaskRequest,
};
use zoweave_client::{Agent, Client, Consumer, ConsumerOptions, ResumeOptions, Task};
use zoweave_runtime::files::read_text;

use super::archives::open_archives;
use crate::support::*;

const HUB_COUNT: usize = 6;

struct Fixture {
    federation: TestFederation,
    /// The contents of `history.json`.
    history: Value,
}

impl Fixture {
    async fn extract(ending: &str) -> Self {
        let federation = open_archives(3, &[&format!("-{ending}")], HUB_COUNT).await;
        let text = read_text(&federation.path().join("history.json")).unwrap();
        Self { federation, history: serde_json::from_str(&text).unwrap() }
    }

    async fn start_hubs(&mut self) {
        try_join_all(self.federation.hubs.iter_mut().map(LocalHub::start)).await.unwrap();
    }

    /// Restores the data and the secrets from before any claim, task, block or revocation.
    fn restore_node(&self, index: usize) {
        let (directory, node) = (self.federation.path(), format!("node-{index}"));
        let mut copy = Command::new("cp");
        copy.arg("-aT").arg(format!("old-backups/{node}-secrets")).arg(format!("{node}/secrets"));
        assert!(copy.current_dir(directory).status().unwrap().success());
        run_command(directory, &format!("node restore {node} old-backups/{node}"));
    }

    async fn open_agent(&self, index: usize) -> Agent {
        self.federation.open_agent(index, &format!("agent-{index}")).await
    }

    /// Returns the paths that the release answered last on `node-{index}`, with its responses.
    fn list_responses(&self, index: usize) -> impl Iterator<Item = (&String, &Value)> {
        self.history["responses"][format!("node-{index}")].as_object().unwrap().iter()
    }

    /// This covers keys, fences, tasks, questions, results, outcomes, dead letters and rules.
    async fn assert_unchanged_responses(&self) {
        for (index, node) in self.federation.nodes.iter().enumerate() {
            for (path, expected) in self.list_responses(index) {
                let actual = node.client.get(path).await.unwrap();
                assert_contains(&actual, expected, &format!("node-{index} {path}"));
            }
            assert_eq!(list_node_alerts(&node.client).await, [], "node-{index}");
        }
    }

    async fn assert_access(&self, index: usize) {
        let (name, client) = (format!("node-{index}"), &self.federation.nodes[index].client);
        wait_until(async || Ok(client.list_access_rules(None).await?.len() == 1)).await;
        let get_status = async |token_name: &str| {
            let token = self.history["tokens"][&name][token_name].as_str().unwrap();
            Client::new(client.url(), token).unwrap().get_status().await
        };
        retry_until_ok(async || Ok(get_status("valid").await?)).await.unwrap();
        let error = get_status("revoked").await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::Unauthorized), "{name}");
    }

    /// Returns the outcomes of agent-0's messages, once all are final.
    async fn wait_for_outcomes(&self) -> Vec<Outcome> {
        let (client, mut outcomes) = (&self.federation.nodes[0].client, Vec::new());
        for (path, _) in self.list_responses(0).filter(|(path, _)| path.ends_with("/outcome")) {
            let outcome: Outcome = client.get(&format!("{path}?wait_ms=30000")).await.unwrap();
            assert!(outcome.is_final(), "{outcome:?}");
            outcomes.push(outcome);
        }
        outcomes
    }

    /// Finishes everything that the release left open between agent-0 and `agent-{index}`.
    async fn finish_open_work(&self, index: usize) {
        let (sender, recipient) = (self.open_agent(0).await, self.open_agent(index).await);
        let (name, client) = (format!("node-{index}"), recipient.client());
        assert_only_unread_mail_remains(&sender, &recipient).await;

        // The consumer that holds a claim has outlived the upgrade.
        let claim = &self.history["claims"][&name];
        let message: ReceivedMessage = parse_json(&claim["messages"][0]);
        let request = SettleRequest {
            consumer: parse_json(&claim["consumer"]),
            messages: vec![message.key()],
        };
        let acknowledge = async || client.settle_messages(Settlement::Acknowledge, &request).await;
        wait_until(async || Ok(acknowledge().await? == [SettleStatus::Confirmed])).await;

        run_command(
            self.federation.path(),
            &format!("message dead-letters retry --all --node {name}"),
        );
        assert_eq!(receive_texts(&recipient, "rejected", 1).await, ["rejected"]);

        let get_task_id = |task: &str| parse_json::<TaskId>(&self.history["task_ids"][&name][task]);
        let receive_updates = async |task: &str, count| {
            receive_texts(&sender, &format!("{task}-agent-{index}"), count).await
        };
        assert_eq!(receive_updates("unread-result", 1).await, ["unread-result 1"]);
        assert_eq!(receive_updates("question", 1).await, ["question 1"]);
        update_task(&sender, get_task_id("question"), None, "answer").await;
        assert_eq!(receive_texts(&recipient, "question", 1).await, ["answer"]);
        assert_eq!(receive_texts(&recipient, "submitted", 1).await, ["submitted"]);
        for (task, expected) in [
            ("submitted", &["result"][..]),
            ("question", &["result"]),
            ("working", &["working 1", "working 2", "result"]),
        ] {
            let id = get_task_id(task);
            update_task(&recipient, id, Some(TaskState::Completed), "result").await;
            assert_eq!(receive_updates(task, expected.len()).await, expected, "{name} {task}");
            let info = sender.client().get_task(sender.name(), id, Duration::ZERO).await.unwrap();
            assert_eq!(info.state, TaskState::Completed, "{name} {task}");
        }
    }

    async fn assert_lossless_upgrade(&mut self) {
        self.federation.start().await.unwrap();
        self.assert_unchanged_responses().await;
        for index in 1..HUB_COUNT {
            self.assert_access(index).await;
            self.finish_open_work(index).await;
        }
        let outcomes = self.wait_for_outcomes().await;
        assert_eq!(count_outcomes(&outcomes, None), 30);
        assert_eq!(count_outcomes(&outcomes, Some(FailureReason::Rejected)), 5);

        // agent-5 has withdrawn its card.
        let request = SearchRequest { query: "translator".into(), ..Default::default() };
        let cards = self.federation.nodes[0].client.search_directory(&request).await.unwrap();
        assert_eq!((cards.items.len(), cards.unavailable_hubs), (4, vec![]));
        for index in 0..HUB_COUNT {
            self.assert_no_rotation(index).await;
        }
    }

    async fn assert_no_rotation(&self, index: usize) {
        let client = &self.federation.nodes[index].client;
        for agent in client.list_agents().await.unwrap() {
            assert_eq!((agent.tip.sequence_number, agent.fence), (0, 0), "{agent:?}");
        }
        assert_eq!(list_node_alerts(client).await, [], "node-{index}");
    }

    /// Only the session logs of the release tell the restored nodes what they have claimed.
    async fn assert_safe_restore_of_recipients(&mut self) {
        for index in 1..HUB_COUNT {
            self.restore_node(index);
        }
        self.federation.start().await.unwrap();
        let sender = self.open_agent(0).await;
        for index in 1..HUB_COUNT {
            let recipient = self.open_agent(index).await;
            let info = recipient.client().get_agent(recipient.name()).await.unwrap();
            assert!(info.fence > 0, "the restore was not detected: {info:?}");
            assert_only_unread_mail_remains(&sender, &recipient).await;
            assert_remaining_mail(&sender, &recipient, "claimed", &[]).await;
            self.assert_access(index).await;
        }
        let outcomes = self.wait_for_outcomes().await;
        assert_eq!(count_outcomes(&outcomes, None), 25);
        assert_eq!(count_outcomes(&outcomes, Some(FailureReason::OutcomeUnknown)), 5);
        self.assert_no_rotation(0).await;
    }
}

fn parse_json<T: serde::de::DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap()
}

/// A later release may add fields to objects.
fn assert_contains(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            // Each attach yields a new notice, and each read checks the sender again.
            let is_stable =
                |name: &str| !["notice", "cosigner_count", "accepted_at"].contains(&name);
            for (name, field) in fields.iter().filter(|(name, _)| is_stable(name)) {
                assert_contains(&actual[name], field, &format!("{path}.{name}"));
            }
        }
        (Value::Array(items), Value::Array(expected)) if items.len() == expected.len() => {
            for (index, (item, expected)) in items.iter().zip(expected).enumerate() {
                assert_contains(item, expected, &format!("{path}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// A `reason` of `None` counts the delivered messages.
fn count_outcomes(outcomes: &[Outcome], reason: Option<FailureReason>) -> usize {
    let has_reason = |outcome: &&Outcome| match reason {
        None => outcome.state == MessageState::Delivered,
        Some(_) => outcome.failure.map(|failure| failure.reason) == reason,
    };
    outcomes.iter().filter(has_reason).count()
}

async fn receive_texts(agent: &Agent, queue: &str, count: usize) -> Vec<String> {
    let options = ConsumerOptions {
        agents: Some(vec![agent.name().clone()]),
        queue: Some(queue.parse().unwrap()),
        own_tasks: false,
        ..Default::default()
    };
    let (mut consumer, mut texts) = (Consumer::start(agent.client().clone(), options), Vec::new());
    for _ in 0..count {
        let delivery = tokio::time::timeout(WAIT_TIMEOUT, consumer.receive_delivery()).await;
        let Ok(delivery) = delivery else {
            panic!("{} received only {texts:?} of {count} from queue {queue}", agent.name());
        };
        texts.push(delivery.unwrap().acknowledge().payload.as_text().unwrap().to_owned());
    }
    consumer.close().await.unwrap();
    texts
}

/// Sends a further message, whose position shows that `queue` holds nothing but `expected`.
async fn assert_remaining_mail(sender: &Agent, recipient: &Agent, queue: &str, expected: &[&str]) {
    let mut request = SendRequest::new(recipient.address().clone(), "new");
    request.queue = Some(queue.parse().unwrap());
    run_with_timeout(sender.submit(request)).await.unwrap();
    let texts = receive_texts(recipient, queue, expected.len() + 1).await;
    assert_eq!(texts, [expected, &["new"]].concat(), "{}", recipient.name());
}

async fn assert_only_unread_mail_remains(sender: &Agent, recipient: &Agent) {
    assert_remaining_mail(sender, recipient, "processed", &[]).await;
    assert_remaining_mail(sender, recipient, "unread", &["unread 1", "unread 2"]).await;
}

async fn update_task(agent: &Agent, id: TaskId, state: Option<TaskState>, text: &str) {
    let request = UpdateTaskRequest { state, payload: text.into(), ..Default::default() };
    agent.client().update_task(agent.name(), id, &request).await.unwrap();
}

#[tokio::test]
async fn stopped_processes_keep_everything_and_do_not_rotate() {
    Fixture::extract("stopped").await.assert_lossless_upgrade().await;
}

#[tokio::test]
async fn processes_that_were_killed_during_a_failover_keep_everything_and_do_not_rotate() {
    Fixture::extract("killed").await.assert_lossless_upgrade().await;
}

/// All other members have restarted, so each group waits for the late one.
#[tokio::test]
async fn hub_that_is_upgraded_late_costs_only_time() {
    for (ending, late_index) in [("stopped", 2), ("killed", 1), ("killed", 2)] {
        let mut fixture = Fixture::extract(ending).await;
        for index in 0..HUB_COUNT {
            if index != late_index {
                fixture.federation.hubs[index].process.start().unwrap();
            }
            fixture.federation.nodes[index].process.start().unwrap();
        }
        // Longer than the time after which a hub counts as absent.
        tokio::time::sleep(Duration::from_secs(5)).await;
        fixture.assert_lossless_upgrade().await;
    }
}

#[tokio::test]
async fn nodes_attach_without_a_recovery_while_an_upgraded_hub_is_absent() {
    for (ending, absent_index) in [("stopped", 2), ("killed", 1), ("killed", 2)] {
        let mut fixture = Fixture::extract(ending).await;
        fixture.start_hubs().await;
        fixture.federation.hubs[absent_index].process.kill().await.unwrap();
        for node in &mut fixture.federation.nodes {
            node.process.start().unwrap();
        }
        // The absent hub's own agent may need it for a notice.
        for index in (0..HUB_COUNT).filter(|&index| index != absent_index) {
            let client = &fixture.federation.nodes[index].client;
            let is_attached = |agent: &AgentInfo| agent.state == AgentState::Attached;
            wait_until(async || Ok(client.list_agents().await?.iter().all(is_attached))).await;
            fixture.assert_no_rotation(index).await;
        }
        fixture.assert_lossless_upgrade().await;
    }
}

#[tokio::test]
async fn nodes_that_are_restored_at_the_upgrade_run_no_handler_again() {
    for ending in ["stopped", "killed"] {
        Fixture::extract(ending).await.assert_safe_restore_of_recipients().await;
    }
}

#[tokio::test]
async fn nodes_that_are_restored_after_the_upgrade_run_no_handler_again() {
    for ending in ["stopped", "killed"] {
        let mut fixture = Fixture::extract(ending).await;
        fixture.federation.start().await.unwrap();
        for node in &mut fixture.federation.nodes[1..] {
            node.process.kill().await.unwrap();
        }
        fixture.assert_safe_restore_of_recipients().await;
    }
}

/// Its backup has every message as pending, so the recipients' finished records must answer.
#[tokio::test]
async fn sender_that_is_restored_at_the_upgrade_causes_no_second_run() {
    let mut fixture = Fixture::extract("killed").await;
    fixture.restore_node(0);
    fixture.federation.start().await.unwrap();
    let sender = fixture.open_agent(0).await;
    for index in 1..HUB_COUNT {
        let recipient = fixture.open_agent(index).await;
        assert_only_unread_mail_remains(&sender, &recipient).await;
        fixture.assert_no_rotation(index).await;
    }
    // Only the claimed messages stay pending.
    let query = Default::default();
    wait_until(async || Ok(sender.client().list_messages(&query).await?.items.len() == 5)).await;
}

/// Returns the texts up to the first question or the result, with `gap` for lost updates.
async fn read_task_texts(task: &Task) -> Vec<String> {
    let mut texts = Vec::new();
    loop {
        match run_with_timeout(task.receive_update()).await {
            Ok(Some(update)) => {
                texts.push(update.payload.as_text().unwrap().to_owned());
                if update.task_state() != Some(TaskState::Working) {
                    return texts;
                }
            }
            Err(error) if error.code() == Some(ErrorCode::NotFound) => texts.push("gap".into()),
            result => panic!("the read after {texts:?} yielded {result:?}"),
        }
    }
}

#[tokio::test]
async fn unread_updates_questions_and_results_become_entries_of_transcripts() {
    let mut fixture = Fixture::extract("stopped").await;
    fixture.federation.start().await.unwrap();
    let (requester, worker) = (fixture.open_agent(0).await, fixture.open_agent(1).await);
    let get_task_id =
        |task: &str| parse_json::<TaskId>(&fixture.history["task_ids"]["node-1"][task]);
    update_task(&worker, get_task_id("working"), Some(TaskState::Completed), "result").await;

    for (name, expected) in [
        ("working", &["working 1", "working 2", "result"][..]),
        ("unread-result", &["unread-result 1"]),
        ("read-result", &["read-result 1"]),
        ("question", &["question 1"]),
    ] {
        let task = requester.resume_task(get_task_id(name)).await.unwrap();
        assert_eq!(read_task_texts(&task).await, expected, "{name}");
        // Release 0.3 did not record whether it had deleted earlier updates.
        let options = ResumeOptions { index: Some(0), ..Default::default() };
        let task = requester.resume_task_with(task.id(), options).await.unwrap();
        // A handle past its deadline prefetches in the background, which must not block a read.
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(read_task_texts(&task).await, [&["gap"], expected].concat(), "{name}");
    }

    let task = requester.resume_task(get_task_id("question")).await.unwrap();
    let question = run_with_timeout(task.receive_update()).await.unwrap().unwrap();
    task.send_update(None, "answer".into()).await.unwrap();
    let task = worker.resume_task(task.id()).await.unwrap();
    let answer = run_with_timeout(task.receive_update()).await.unwrap().unwrap();
    assert_eq!(answer.reply_to, Some(question.id));
    fixture.federation.stop().await.unwrap();
}
