//! Follows a node's events, and queries the node after a gap in them.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{
    ErrorCode, Event, EventData, EventType, EventsRequest, MessageKey, Outcome, OutcomesRequest,
    TaskInfo, TaskRole, WaitCondition,
};
use zoweave_protocol::{FailureReason, TaskState};

use super::{Application, TaskSide};
use crate::cluster::{format_agent_name, parse_agent_name};
use crate::history::{self, Pin, Record, Rejection, TaskEnd};
use crate::plan::ProcessKey;
use crate::run::parse_forgery_id;

impl Application {
    pub(super) async fn follow_events(self: Arc<Self>) {
        use EventType::{Alert, EnvelopeRejected, Outcome, PinAdvanced, Recovery, Rotation, Task};
        let types = vec![Outcome, Task, PinAdvanced, Rotation, EnvelopeRejected, Recovery, Alert];
        let mut request = EventsRequest { types, ..Default::default() };
        loop {
            let Err(_) = self.read_events(&mut request).await;
            self.wait_before_retry().await;
        }
    }

    async fn read_events(&self, request: &mut EventsRequest) -> zoweave_client::Result<Infallible> {
        let mut connection = self.client.connect_to_events(request).await?;
        loop {
            let response = connection.receive_events().await?;
            if request.cursor.replace(response.cursor).is_none() {
                self.handle_gap();
            }
            self.record_events(response.events);
        }
    }

    fn handle_gap(&self) {
        self.gap_count.fetch_add(1, Ordering::SeqCst);
        self.reconciliation.notify_one();
    }

    pub(super) async fn reconcile_on_request(self: Arc<Self>) {
        loop {
            self.reconciliation.notified().await;
            while self.reconcile_state().await.is_err() {
                self.wait_before_retry().await;
            }
        }
    }

    fn record_events(&self, events: Vec<Event>) {
        let (recorder, node) = (&self.context.recorder, self.node);
        let time = recorder.now();
        let mut outcomes = Vec::new();
        for event in events {
            match event.data {
                EventData::Outcome(outcome) => {
                    outcomes.push((outcome, Some(recorder.convert_timestamp(event.time))))
                }
                EventData::Task(task) => self.record_task_state(&task),
                EventData::PinAdvanced { peer, tip, .. }
                | EventData::Rotation { id: peer, tip, .. } => {
                    if let Some(agent) = self.context.cluster.keys.find_agent(peer) {
                        let advanced = recorder.convert_timestamp(event.time);
                        recorder.append(Pin { time, agent, node, tip: tip.into(), advanced });
                    }
                }
                EventData::EnvelopeRejected { id, reason, .. } => {
                    if let Some(message) = parse_forgery_id(id) {
                        recorder.append(Rejection { time, message, node, reason });
                    }
                }
                EventData::Recovery { agent, .. } => {
                    if let Some(agent) = parse_agent_name(&agent) {
                        let raised = recorder.convert_timestamp(event.time);
                        recorder.append(history::Recovery { time, agent, node, raised });
                    }
                }
                EventData::Alert { alert } => {
                    self.context.record_alert(ProcessKey::Node(node), alert)
                }
                EventData::Gap => self.handle_gap(),
                _ => {}
            }
        }
        self.record_outcomes(outcomes);
    }

    /// `outcomes` are final. Those from an event have the node's time.
    pub(super) fn record_outcomes(
        &self,
        outcomes: impl IntoIterator<Item = (Outcome, Option<history::Time>)>,
    ) {
        // The iterator may lock the tracker too.
        let outcomes = Vec::from_iter(outcomes);
        let time = self.context.recorder.now();
        let mut tracker = self.tracker.lock().unwrap();
        let records = outcomes.into_iter().filter_map(|(Outcome { id, failure, .. }, finished)| {
            let message = tracker.set_outcome(id, failure)?;
            Some(Record::from(history::Outcome {
                time,
                message,
                node: self.node,
                failure,
                finished,
            }))
        });
        self.context.recorder.append_all(records.collect());
    }

    pub(super) fn record_task_state(&self, task: &TaskInfo) {
        if task.state.is_terminal() {
            let reason = (task.state != TaskState::Completed)
                .then(|| task.reason.map_or(task.state.to_string(), |reason| reason.to_string()));
            self.record_task_end(
                TaskSide { id: task.id, is_requester: task.role == TaskRole::Requester },
                reason,
            );
        }
    }

    fn record_task_end(&self, side: TaskSide, reason: Option<String>) {
        if let Some(task) = self.tracker.lock().unwrap().open_tasks.remove(&side) {
            let (time, is_requester) = (self.context.recorder.now(), side.is_requester);
            self.context.recorder.append(TaskEnd {
                time,
                task: task.number,
                node: self.node,
                is_requester,
                reason,
            });
        }
    }

    /// Asks for the state of everything that the application awaits.
    async fn reconcile_state(&self) -> zoweave_client::Result<()> {
        let client = &self.client;
        let (pending, open_tasks) = {
            let tracker = self.tracker.lock().unwrap();
            (Vec::from_iter(tracker.pending.clone()), tracker.open_tasks.clone())
        };
        for chunk in pending.chunks(MAX_BATCH_ITEMS) {
            let keys = chunk.iter().map(|&(id, sender)| MessageKey {
                agent: format_agent_name(sender),
                id,
                send_id: None,
            });
            let request = OutcomesRequest {
                messages: keys.collect(),
                wait_ms: 0,
                until: WaitCondition::AnyFinal,
            };
            let outcomes = client.wait_for_outcomes(&request).await?;
            self.record_outcomes(
                outcomes.into_iter().filter(Outcome::is_final).map(|outcome| (outcome, None)),
            );
        }
        for (side, task) in open_tasks.into_iter().filter(|(_, task)| task.is_known_to_node) {
            match client.get_task(&format_agent_name(task.agent), side.id, Duration::ZERO).await {
                // The task is newer than the backup that the node was restored from.
                Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                    self.record_task_end(side, Some(FailureReason::Restored.to_string()));
                }
                result => self.record_task_state(&result?),
            }
        }
        Ok(())
    }
}
