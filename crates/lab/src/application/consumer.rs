//! Receives messages, and records each run of the handler.
//!
//! The consumer does the least that the inbox contract asks. It forgets a message as early as the
//! contract allows, so a node that offers it again causes a second handler record.
//!
//! Its memory is the history, so it survives a power loss. It then keeps its id, and repeats the
//! acknowledgements of all messages that it has processed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use foldhash::HashSet;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{
    DeliveryKey, ErrorCode, PollRequest, PollResponse, ReceivedMessage, SettleRequest,
    SettleStatus, Settlement,
};
use zoweave_protocol::{Name, TaskState};

use super::{Application, LONG_POLL_MILLISECONDS, payload};
use crate::cluster::{format_agent_name, parse_agent_name};
use crate::history::{Handler, Record, Time};
use crate::plan::Plan;
use crate::scenario::Action;

/// How long after a `kill_consumer` the node gives up the old consumer's claims.
const LEASE_MILLISECONDS: u64 = 5000;
/// How long a poll that omits missing agents waits, before they are tried again.
const PARTIAL_POLL_MILLISECONDS: u64 = 500;

/// Serves the agents of one node that the same `slow_consumer` and `kill_consumer` steps target.
#[derive(Default)]
pub struct Consumer {
    /// Absent if it serves all the node's agents.
    agents: Option<Vec<u32>>,
    /// The indexes of the steps that target its agents.
    pub step_indexes: Vec<usize>,
    /// The `processing_time` of each active `slow_consumer` step, by step index. The longest applies.
    pub processing_times: watch::Sender<BTreeMap<usize, Duration>>,
    pub kill_signal: Notify,
}

impl Consumer {
    /// Returns the consumers of each of the host's nodes.
    pub fn plan_consumers(
        plan: &Plan,
        nodes: impl Iterator<Item = u32>,
    ) -> BTreeMap<u32, Vec<Self>> {
        let mut steps_by_instance: BTreeMap<u32, Vec<usize>> = BTreeMap::new();
        for (step_index, step) in plan.steps.iter().enumerate() {
            if matches!(
                plan.get_action(step),
                Action::SlowConsumer { .. } | Action::KillConsumer { .. }
            ) {
                for &instance in &step.instances {
                    steps_by_instance.entry(instance).or_default().push(step_index);
                }
            }
        }
        let plan_node = |node: u32| {
            let layout = plan.topology.get_node(node);
            let mut classes: BTreeMap<Vec<usize>, Vec<u32>> = BTreeMap::new();
            for (instance, agent) in layout.instances.clone().zip(layout.agents.clone()) {
                classes
                    .entry(steps_by_instance.get(&instance).cloned().unwrap_or_default())
                    .or_default()
                    .push(agent);
            }
            let is_divided = classes.len() > 1;
            let create_consumer = |(step_indexes, agents)| Self {
                agents: is_divided.then_some(agents),
                step_indexes,
                ..Self::default()
            };
            (node, classes.into_iter().map(create_consumer).collect())
        };
        nodes.map(plan_node).collect()
    }
}

impl Application {
    pub(super) async fn run_consumer(self: Arc<Self>, index: usize, pool_index: u32) {
        let consumer = &self.consumers[index];
        // A clone inherits claims, but not the memory of the consumers that hold them.
        let mut name =
            format!("consumer-{:08x}-{}-{index}-{pool_index}", self.context.history_id, self.node);
        let mut processed = self.tracker.lock().unwrap().list_processed_messages(pool_index);
        if let Some(agents) = &consumer.agents {
            let is_served = |agent| agents.binary_search(&agent).is_ok();
            processed.retain(|key| parse_agent_name(&key.agent).is_some_and(is_served));
        }
        loop {
            let id = name.parse().expect("the name is valid");
            tokio::select! {
                () = self.consume_messages(consumer, pool_index, id, std::mem::take(&mut processed)) => {}
                () = consumer.kill_signal.notified() => {}
            }
            name = format!("consumer-{:016x}", rand::random::<u64>());
        }
    }

    /// Plays one consumer process. Dropping the future drops its connections and its memory.
    async fn consume_messages(
        self: &Arc<Self>,
        consumer: &Consumer,
        pool_index: u32,
        name: Name,
        processed: Vec<DeliveryKey>,
    ) {
        let mut request = PollRequest {
            agents: consumer
                .agents
                .as_ref()
                .map(|agents| agents.iter().copied().map(format_agent_name).collect()),
            max_in_flight: self.context.plan.scenario.consumers.max_in_flight,
            wait_ms: LONG_POLL_MILLISECONDS,
            lease_ms: LEASE_MILLISECONDS,
            ..PollRequest::new(name.clone())
        };
        let mut processing_times = consumer.processing_times.subscribe();
        let mut handlers: JoinSet<Vec<DeliveryKey>> = JoinSet::new();
        for keys in processed.chunks(MAX_BATCH_ITEMS) {
            let acknowledgement = SettleRequest { consumer: name.clone(), messages: keys.to_vec() };
            handlers.spawn(self.clone().finish_handlers(acknowledgement, None));
        }
        let mut started: HashSet<DeliveryKey> = processed.into_iter().collect();
        loop {
            // No poll is open here, so a message whose acknowledgement was answered may be forgotten.
            while let Some(Ok(keys)) = handlers.try_join_next() {
                keys.iter().for_each(|key| _ = started.remove(key));
            }
            let processing_time = processing_times.borrow_and_update().values().max().copied();
            request.max_in_flight_per_agent = processing_time.map(|_| 1);
            let result = tokio::select! {
                result = self.poll_known_agents(&request) => result,
                _ = processing_times.changed() => continue,
            };
            let Ok(mut response) = result else {
                self.wait_before_retry().await;
                continue;
            };
            request.cursor = Some(response.cursor);
            response.messages.retain(|message| started.insert(build_key(message)));
            if !response.messages.is_empty() {
                self.start_handlers(&response.messages, pool_index);
                let messages = response.messages.iter().map(build_key).collect();
                let acknowledgement = SettleRequest { consumer: name.clone(), messages };
                handlers.spawn(self.clone().finish_handlers(acknowledgement, processing_time));
            }
        }
    }

    /// A node that lost its disk gets its agents back later, and may never get back a frozen one.
    async fn poll_known_agents(
        &self,
        request: &PollRequest,
    ) -> zoweave_client::Result<PollResponse> {
        let client = &self.client;
        match (client.poll_inbox(request).await, &request.agents) {
            (Err(error), Some(agents)) if error.code() == Some(ErrorCode::NotFound) => {
                let names = client.list_agents().await?.into_iter().map(|info| info.name);
                let known: Vec<_> = names.filter(|name| agents.contains(name)).collect();
                if known.is_empty() {
                    return Err(error);
                }
                let (agents, wait_ms) = (Some(known), PARTIAL_POLL_MILLISECONDS);
                client.poll_inbox(&PollRequest { agents, wait_ms, ..request.clone() }).await
            }
            (result, _) => result,
        }
    }

    fn start_handlers(self: &Arc<Self>, messages: &[ReceivedMessage], pool_index: u32) {
        let recorder = &self.context.recorder;
        let time = recorder.now();
        let mut records: Vec<Record> = Vec::with_capacity(messages.len());
        for message in messages {
            let Some(handler) = self.describe_handler(message, time, pool_index) else {
                recorder.record_error(&anyhow!(
                    "node-{} offered message {} with a damaged payload",
                    self.node,
                    message.id
                ));
                continue;
            };
            if let Some(task) =
                message.task.as_ref().filter(|task| task.state == Some(TaskState::Submitted))
            {
                self.start_worker(task.id, &handler);
            }
            records.push(handler.into());
        }
        recorder.append_all(records);
    }

    fn describe_handler(
        &self,
        message: &ReceivedMessage,
        time: Time,
        consumer: u32,
    ) -> Option<Handler> {
        let (recorder, topology) = (&self.context.recorder, &self.context.plan.topology);
        let (number, sender_instance) = payload::parse_header(&message.payload)?;
        let sender_node = topology.find_node(sender_instance);
        topology.nodes.get(sender_node as usize)?;
        let sender = topology.find_agent(sender_instance);
        Some(Handler {
            time,
            message: number,
            node: self.node,
            consumer,
            sender,
            sender_node,
            sender_matches: self.context.cluster.keys.get_agent_id(sender) == message.sender,
            recipient: parse_agent_name(&message.agent)?,
            checksum: crc32fast::hash(&message.payload.bytes),
            sender_tip: message.sender_tip.into(),
            notice_tip: message.notice.tip.into(),
            notice_issued: recorder.convert_timestamp(message.notice.issued_at),
            accepted: recorder.convert_timestamp(message.accepted_at),
        })
    }

    /// Returns the messages' keys once the node has answered their acknowledgement.
    async fn finish_handlers(
        self: Arc<Self>,
        mut request: SettleRequest,
        processing_time: Option<Duration>,
    ) -> Vec<DeliveryKey> {
        if let Some(processing_time) = processing_time {
            tokio::time::sleep(processing_time).await;
        }
        self.context.sync_history_if_resumable().await;
        let keys = request.messages.clone();
        loop {
            if let Ok(statuses) =
                self.client.settle_messages(Settlement::Acknowledge, &request).await
            {
                let mut statuses = statuses.into_iter();
                request.messages.retain(|_| statuses.next() == Some(SettleStatus::Unconfirmed));
            }
            if request.messages.is_empty() {
                return keys;
            }
            self.wait_before_retry().await;
        }
    }
}

/// The history of a resumed run has no send ids, and a run never uses a message id twice.
fn build_key(message: &ReceivedMessage) -> DeliveryKey {
    DeliveryKey { send_id: None, restart_count: None, ..message.key() }
}
