//! What every task of a run shares.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use tokio_util::sync::CancellationToken;
use zoweave_protocol::{AgentId, AlertKind, Timestamp};

use crate::cluster::Cluster;
use crate::history::{Alert, Recorder, Time, convert_to_time};
use crate::plan::{Plan, ProcessKey};

type AlertKey = (ProcessKey, AlertKind, Option<AgentId>, Timestamp);

pub struct Context {
    pub plan: Arc<Plan>,
    pub recorder: Arc<Recorder>,
    pub cluster: Cluster,
    /// Cancelled when the drain has ended.
    pub stop: CancellationToken,
    /// The run spans several hosts, and continues after this one loses power.
    pub is_resumable: bool,
    /// The `history_id` of the start record.
    pub history_id: u32,
    recorded_alerts: Mutex<HashSet<AlertKey>>,
}

impl Context {
    pub(super) fn new(
        plan: Arc<Plan>,
        recorder: Arc<Recorder>,
        cluster: Cluster,
        is_resumable: bool,
        history_id: u32,
    ) -> Self {
        let (stop, recorded_alerts) = (CancellationToken::new(), Mutex::default());
        Self { plan, recorder, cluster, stop, is_resumable, history_id, recorded_alerts }
    }

    /// The time at which traffic and events stop.
    pub fn duration(&self) -> Time {
        convert_to_time(self.plan.scenario.duration)
    }

    pub fn is_draining(&self) -> bool {
        self.recorder.now() > self.duration()
    }

    pub fn spawn_until_stopped(&self, task: impl Future<Output = ()> + Send + 'static) {
        // A child token keeps the tasks from contending for one lock each time they are polled.
        tokio::spawn(self.stop.child_token().run_until_cancelled_owned(task));
    }

    /// A write error ends the run later, when the last record is synced.
    pub async fn sync_history_if_resumable(&self) {
        if self.is_resumable {
            let _ = self.recorder.sync().await;
        }
    }

    /// Records an alert once, although processes repeat stored alerts and clones inherit them.
    pub fn record_alert(&self, process: ProcessKey, alert: zoweave_protocol::Alert) {
        let topology = &self.plan.topology;
        let original = match process {
            ProcessKey::Node(node) => {
                ProcessKey::Node(topology.find_node(topology.get_node(node).agents.start))
            }
            hub => hub,
        };
        if self.recorded_alerts.lock().unwrap().insert((
            original,
            alert.kind,
            alert.agent,
            alert.raised_at,
        )) {
            let agent = alert.agent.and_then(|id| self.cluster.keys.find_agent(id));
            self.recorder.append(Alert {
                time: self.recorder.now(),
                process,
                kind: alert.kind,
                agent,
                agent_id: alert.agent.filter(|_| agent.is_none()),
                raised: self.recorder.convert_timestamp(alert.raised_at),
                detail: alert.detail,
            });
        }
    }
}
