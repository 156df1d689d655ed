//! The `impersonate` action: an attacker with a node's backup, helped by a dishonest home hub.
//!
//! At each backup that an impersonation will use, the attacker resolves the agents as an unauthenticated client and
//! takes the signing keys of those tips. It derives them from the node's secret, which yields the
//! same keys as the backup holds without the lab reading the product's storage format.

mod envelope;
mod round;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::Exp1;
use tokio::sync::mpsc;
use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::{KeyEvent, Notice, SigningKey};

use self::envelope::ForgeryRequest;
pub use self::envelope::parse_forgery_id;
use super::Context;
use super::lookup::HubLookup;
use crate::cluster::{format_agent_name, read_secrets};
use crate::history::{SECOND, Time, convert_to_time};
use crate::plan::random::{PlanRng, derive_rng};
use crate::plan::{MessageNumber, ProcessKey, Step};
use crate::scenario::Action;

/// The time between two requests for notices on the stolen tips.
const ROUND_INTERVAL: Duration = Duration::from_secs(5);
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RECIPIENT_DRAW_COUNT: usize = 16;

pub(super) struct Attacker {
    context: Arc<Context>,
    /// By backup label and agent.
    identities: Mutex<HashMap<(String, u32), Arc<StolenIdentity>>>,
    /// The queue of the task that sends forgeries to each hub.
    destinations: Mutex<HashMap<u32, mpsc::UnboundedSender<ForgeryRequest>>>,
}

struct StolenIdentity {
    agent: u32,
    signing_key: SigningKey,
    notice: Notice,
    log: Vec<KeyEvent>,
}

impl Attacker {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, identities: Mutex::default(), destinations: Mutex::default() }
    }

    /// Takes the identities of the backed-up agents that some step impersonates with `label`.
    pub async fn steal_identities(&self, label: &str, processes: &[ProcessKey]) {
        let Context { plan, cluster, recorder, .. } = &*self.context;
        let now = Duration::from_micros(recorder.now().max(0) as u64);
        let uses_label = |action: &Action| {
            matches!(action, Action::Impersonate { .. }) && action.required_backup() == Some(label)
        };
        let mut agents_by_hub: BTreeMap<u32, BTreeSet<u32>> = BTreeMap::new();
        for agent in plan.list_target_agents(uses_label) {
            let node = ProcessKey::Node(plan.topology.find_node(agent));
            if processes.contains(&node) && cluster.find_process(node).is_some() {
                agents_by_hub.entry(plan.find_home_hub(agent, now)).or_default().insert(agent);
            }
        }
        join_all(
            agents_by_hub.into_iter().map(|(hub, agents)| self.steal_from_hub(label, hub, agents)),
        )
        .await;
    }

    async fn steal_from_hub(&self, label: &str, hub: u32, mut agents: BTreeSet<u32>) {
        let mut lookup = HubLookup::new(&self.context, hub);
        let mut secrets_by_node = HashMap::new();
        for attempt in 1.. {
            for result in lookup.query_agents(&Vec::from_iter(agents.iter().copied())).await {
                let (agent, Some((notice, log))) = (result.agent, result.verified) else {
                    continue;
                };
                agents.remove(&agent);
                let node =
                    self.context.cluster.get_node(self.context.plan.topology.find_node(agent));
                let secrets = secrets_by_node
                    .entry(node.key)
                    .or_insert_with(|| read_secrets(&node.get_backup_directory(label)));
                let name = format_agent_name(agent);
                let signing_key = (secrets.iter())
                    .map(|secret| {
                        secret.derive_keys(name.as_str(), notice.tip.sequence_number).signing_key
                    })
                    .find(|key| {
                        log.last().is_some_and(|event| event.signing_key() == key.public_key())
                    });
                if let Some(signing_key) = signing_key {
                    let identity = Arc::new(StolenIdentity { agent, signing_key, notice, log });
                    self.identities.lock().unwrap().insert((label.to_owned(), agent), identity);
                }
            }
            if agents.is_empty() {
                return;
            }
            tokio::time::sleep(LOOKUP_RETRY_DELAY * attempt).await;
        }
    }

    /// Runs until it is dropped. `rate` is that of the whole event.
    pub async fn impersonate_agents(&self, step_index: usize, label: &str, rate: f64) {
        let plan = &self.context.plan;
        let step = &plan.steps[step_index];
        let share = step.instances.len() as f64 / step.total_target_count as f64;
        let create_rng =
            |purpose| derive_rng(plan.scenario.seed, &format!("step {step_index} {purpose}"));
        tokio::join!(
            self.send_forgeries(step_index, label, rate * share, create_rng("forgeries")),
            self.request_stale_notices(step, label, share, create_rng("rounds")),
        );
    }

    fn find_identity(&self, label: &str, instance: u32) -> Option<Arc<StolenIdentity>> {
        let agent = self.context.plan.topology.find_agent(instance);
        self.identities.lock().unwrap().get(&(label.to_owned(), agent)).cloned()
    }

    /// Every host draws the same arrivals, and sends those of the identities that it has.
    async fn send_forgeries(&self, step_index: usize, label: &str, rate: f64, mut rng: PlanRng) {
        let Context { plan, recorder, .. } = &*self.context;
        let step = &plan.steps[step_index];
        let Some(recipients) = step.recipients.as_ref().filter(|_| rate > 0.0) else { return };
        let mut time = convert_to_time(step.at);
        for sequence in 0.. {
            time += (rng.sample::<f64, _>(Exp1) / rate * SECOND as f64) as Time;
            recorder.sleep_until(time).await;
            let Some(&sender) = step.instances.choose(&mut rng) else { return };
            // The lab reaches recipients only through hub-to-hub links, so it prefers other hubs.
            let mut recipient = sender;
            for _ in 0..MAX_RECIPIENT_DRAW_COUNT {
                if plan.topology.find_hub(recipient) == plan.topology.find_hub(sender) {
                    recipient = plan.topology.find_agent(recipients.draw_instance(&mut rng));
                }
            }
            if let Some(sender) = self.find_identity(label, sender) {
                let message = MessageNumber::for_forgery(step_index, sequence);
                let hub = plan.find_home_hub(recipient, step.at);
                self.queue_forgery(hub, ForgeryRequest { message, sender, recipient });
            }
        }
    }

    fn queue_forgery(&self, hub: u32, request: ForgeryRequest) {
        let mut destinations = self.destinations.lock().unwrap();
        let queue = destinations.entry(hub).or_insert_with(|| {
            let (queue, requests) = mpsc::unbounded_channel();
            self.context.spawn_until_stopped(envelope::send_to_hub(
                self.context.clone(),
                hub,
                requests,
            ));
            queue
        });
        let _ = queue.send(request);
    }

    async fn request_stale_notices(&self, step: &Step, label: &str, share: f64, mut rng: PlanRng) {
        let mut delay = Duration::from_secs(1);
        loop {
            tokio::time::sleep(std::mem::replace(&mut delay, ROUND_INTERVAL)).await;
            if rng.random::<f64>() < share {
                let sample = step.instances.sample(&mut rng, MAX_ROUND_ENTRY_COUNT);
                let mut identities: Vec<_> =
                    sample.filter_map(|&instance| self.find_identity(label, instance)).collect();
                identities.sort_by_key(|identity| identity.notice.home());
                let groups =
                    identities.chunk_by(|left, right| left.notice.home() == right.notice.home());
                let rounds: Vec<_> = groups
                    .map(|identities| round::propose_stale_tips(&self.context, identities))
                    .collect();
                join_all(rounds).await;
            }
        }
    }
}
