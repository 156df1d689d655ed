//! Reads a node's status shortly before each of its planned faults, which the read must not delay.
//!
//! A node that stops before it has reattached to a restarted hub rightly reports `unconfirmed`.

use std::sync::Arc;

use zoweave_client::types::AgentState;

use super::Application;
use crate::check::STATUS_PROBE_LEAD_TIME;
use crate::history::{Change, convert_to_time};

impl Application {
    pub(super) async fn probe_status_before_faults(self: Arc<Self>) {
        let (recorder, process) = (&self.context.recorder, &self.process);
        for step in &self.context.plan.steps {
            let probe_time = convert_to_time(step.at) - STATUS_PROBE_LEAD_TIME;
            if step.processes.contains(&process.key) && probe_time >= recorder.now() {
                recorder.sleep_until(probe_time).await;
                if let Ok(status) = process.client.get_status().await
                    && let Some(&agent_count) = status.agent_counts.get(&AgentState::Attaching)
                {
                    recorder.record_change(process.key, Change::Attaching { agent_count });
                }
            }
        }
    }
}
