//! The application that the lab plays on each node, through the node's public HTTP API.
//!
//! It outlives its node. After a restart of the node it repeats unanswered sends with their
//! idempotency keys, and asks for the state of every message and task that it still awaits.

mod consumer;
mod events;
mod payload;
mod rotation;
mod send_queue;
mod submission;
mod tracker;
mod worker;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Notify, mpsc};
use tokio::task::JoinHandle;
use zoweave_client::Client;

pub use self::consumer::Consumer;
pub use self::payload::build_payload;
pub use self::rotation::RotationKind;
use self::rotation::RotationQueues;
pub use self::submission::{Operation, Outgoing};
pub use self::tracker::{InterruptedTask, OpenTask, TaskSide, Tracker};
use crate::cluster::Process;
use crate::plan::ProcessKey;
use crate::run::Context;

/// The pause before a failed call to a running node is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Long enough that hundreds of idle nodes cost almost nothing.
const LONG_POLL_MILLISECONDS: u64 = 120_000;

pub struct Application {
    pub node: u32,
    pub client: Client,
    /// Absent if the node has replicas. It then never counts as down, and each call is repeated until one answers.
    pub process: Option<Arc<Process>>,
    pub tracker: Mutex<Tracker>,
    pub consumers: Vec<Consumer>,
    context: Arc<Context>,
    outgoing: mpsc::UnboundedSender<Outgoing>,
    /// Signals that events may have been missed.
    reconciliation: Notify,
    /// Counts the gaps in the node's events.
    gap_count: AtomicU64,
    rotation_queues: RotationQueues,
}

impl Application {
    /// The returned task ends once the run is stopped and every send has its record.
    pub fn start(
        context: &Arc<Context>,
        node: u32,
        consumers: Vec<Consumer>,
        tracker: Tracker,
    ) -> (Arc<Self>, JoinHandle<()>) {
        let (outgoing, receiver) = mpsc::unbounded_channel();
        let application = Arc::new(Self {
            node,
            client: context.cluster.get_node_client(node).clone(),
            process: context.cluster.find_process(ProcessKey::Node(node)).cloned(),
            tracker: Mutex::new(tracker),
            consumers,
            context: context.clone(),
            outgoing,
            reconciliation: Notify::new(),
            gap_count: AtomicU64::new(0),
            rotation_queues: Default::default(),
        });
        context.spawn_until_stopped(application.clone().follow_events());
        context.spawn_until_stopped(application.clone().reconcile_on_request());
        for index in 0..application.consumers.len() {
            for pool_index in 0..context.plan.scenario.consumers.pool_size.get() {
                context.spawn_until_stopped(application.clone().run_consumer(index, pool_index));
            }
        }
        application.resume_workers();
        let sender = tokio::spawn(application.clone().run_send_queue(receiver));
        (application, sender)
    }

    /// Waits until a call that has just failed is worth repeating.
    async fn wait_before_retry(&self) {
        if self.is_node_ready() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        if let Some(process) = &self.process {
            process.wait_until(|state| state.is_ready).await;
        }
    }

    fn is_node_ready(&self) -> bool {
        self.process.as_ref().is_none_or(|process| process.get_state().is_ready)
    }
}
