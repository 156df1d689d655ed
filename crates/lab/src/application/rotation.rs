//! Asks a node for rotations and moves. Requests that arrive while all call slots are busy share
//! the next call, so a hub outage does not cost one connection per waiting agent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::Semaphore;
use zoweave_client::Error;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{
    AgentInfo, BatchResults, MoveAgentsRequest, MoveRequest, RotateAgentsRequest, RotateRequest,
};

use super::Application;
use crate::cluster::{format_agent_name, parse_agent_name};
use crate::history::{Move, Rotation};

const MAX_CONCURRENT_CALLS: usize = 4;
/// How long one call waits for its events to be witnessed.
const ROTATION_WAIT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RotationKind {
    Keys { emergency: bool, replace_secret: bool },
    Move { hub: u32 },
}

/// Each kind has its own queue, so an emergency rotation never waits behind a routine one.
#[derive(Default)]
pub(super) struct RotationQueues(Mutex<BTreeMap<RotationKind, Arc<RotationQueue>>>);

struct RotationQueue {
    agents: Mutex<Vec<u32>>,
    call_slots: Semaphore,
}

impl RotationQueue {
    /// An agent that is queued twice keeps its second entry for a later call.
    fn take_batch(&self, max_count: usize) -> BTreeSet<u32> {
        let mut batch = BTreeSet::new();
        self.agents
            .lock()
            .unwrap()
            .retain(|&agent| batch.len() == max_count || !batch.insert(agent));
        batch
    }
}

impl Application {
    /// Repeats each rotation that the node cannot take, until the scenario's `duration`.
    pub async fn rotate_agents(&self, mut agents: Vec<u32>, kind: RotationKind) {
        let create_queue = || {
            Arc::new(RotationQueue {
                agents: Mutex::default(),
                call_slots: Semaphore::new(MAX_CONCURRENT_CALLS),
            })
        };
        let queue =
            self.rotation_queues.0.lock().unwrap().entry(kind).or_insert_with(create_queue).clone();
        let covers_node = matches!(kind, RotationKind::Keys { replace_secret: true, .. });
        loop {
            queue.agents.lock().unwrap().append(&mut agents);
            let call_slot = queue.call_slots.acquire().await;
            let mut batch =
                queue.take_batch(if covers_node { usize::MAX } else { MAX_BATCH_ITEMS });
            if batch.is_empty() {
                return;
            }
            self.request_rotations(&mut batch, kind).await;
            drop(call_slot);
            if !batch.is_empty() && !self.context.is_draining() {
                agents.extend(batch);
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Makes one call. Returns the agents that rotated, and leaves the others in `agents`.
    pub async fn request_rotations(
        &self,
        agents: &mut BTreeSet<u32>,
        kind: RotationKind,
    ) -> Vec<AgentInfo> {
        let (recorder, node) = (&self.context.recorder, self.node);
        if !self.is_node_ready() {
            return Vec::new();
        }
        if let RotationKind::Move { hub } = kind {
            self.context.stop.run_until_cancelled(self.remove_agents_of_hub(agents, hub)).await;
            if agents.is_empty() {
                return Vec::new();
            }
        }
        let called = recorder.now();
        let call = self.context.stop.run_until_cancelled(self.call_rotation(agents, kind)).await;
        let (mut rotated, mut errors) = (Vec::new(), Vec::new());
        match call.unwrap_or(Err(Error::Timeout { timeout: ROTATION_WAIT })) {
            Ok(results) => {
                for result in results {
                    result.map_or_else(
                        |error| errors.push(Error::Api(error)),
                        |info| rotated.push(info),
                    );
                }
            }
            Err(error) => errors.push(error),
        }
        let time = recorder.now();
        let record_rotation = |agent, info: Option<&AgentInfo>| {
            let emergency = matches!(kind, RotationKind::Keys { emergency: true, .. });
            let (tip, witnessed) =
                (info.map(|info| info.tip.into()), info.is_some_and(|info| info.witnessed));
            recorder.append(Rotation { time, agent, node, called, emergency, tip, witnessed });
            if let RotationKind::Move { hub } = kind {
                recorder.append(Move { time: called, agent, hub });
            }
        };
        for info in &rotated {
            if let Some(agent) = parse_agent_name(&info.name).filter(|agent| agents.remove(agent)) {
                record_rotation(agent, Some(info));
            }
        }
        if errors.iter().any(Error::may_have_been_applied) {
            agents.iter().for_each(|&agent| record_rotation(agent, None));
        }
        if errors.is_empty() {
            // A call for all agents omits those that are frozen.
            agents.clear();
        }
        rotated
    }

    /// A move to the agent's own hub succeeds without an event, so it is not recorded as a rotation.
    async fn remove_agents_of_hub(&self, agents: &mut BTreeSet<u32>, hub: u32) {
        for info in self.client.list_agents().await.unwrap_or_default() {
            if self.context.cluster.keys.find_home_hub(&info) == Some(hub)
                && let Some(agent) = parse_agent_name(&info.name)
            {
                agents.remove(&agent);
            }
        }
    }

    async fn call_rotation(
        &self,
        agents: &BTreeSet<u32>,
        kind: RotationKind,
    ) -> Result<BatchResults<AgentInfo>, Error> {
        let client = &self.client;
        let agents = agents.iter().copied().map(format_agent_name);
        match kind {
            RotationKind::Keys { emergency, replace_secret: all } => {
                let request =
                    RotateRequest { emergency, replace_secret: (emergency || all).then_some(all) };
                let agents = agents.filter(|_| !all).collect();
                client
                    .rotate_agents(&RotateAgentsRequest { agents, all, request }, ROTATION_WAIT)
                    .await
            }
            RotationKind::Move { hub } => {
                let invitation =
                    self.context.cluster.keys.create_invitation(hub, self.node).to_string();
                // An operator passes this option only if the old hub has failed.
                let without_old_hub = !client.get_status().await?.hub_connected;
                let request = MoveRequest { invitation, without_old_hub };
                client
                    .move_agents(
                        &MoveAgentsRequest { agents: agents.collect(), all: false, request },
                        ROTATION_WAIT,
                    )
                    .await
            }
        }
    }
}
