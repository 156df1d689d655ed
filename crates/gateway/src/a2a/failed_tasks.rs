//! The connector's decision that an A2A task has failed. A task that its agent had already finished
//! keeps its result, so the connector asks the agent unless it knows that the task was unfinished.

use std::sync::Arc;
use std::time::Duration;

use zoweave_client::Result;
use zoweave_client::types::{Digest, Failure};

use super::connector::ConnectorState;
use super::failure::{Certainty, FailedTask};
use super::marker::find_restore;
use super::rpc::{Call, TaskSnapshot};
use super::wire::{Queue, Request, Response};

/// How long a call waits for the agent's state of a task that is presumed to have failed.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// A call, and the connector's own requests with that call's credentials.
#[derive(Clone)]
pub(super) struct Caller {
    pub state: Arc<ConnectorState>,
    /// The request without its body.
    pub head: Request,
    pub credentials: Digest,
    pub call: Call,
}

impl Caller {
    pub fn get_failed_task(&self, task_id: &String) -> Option<FailedTask> {
        self.state.tasks.get_failed_task(task_id, self.credentials)
    }

    /// Records a restore that failed the task while this process was not watching it.
    pub async fn load_marker(&self, task_id: &String) -> Result<()> {
        let connector = &self.state.connector;
        if !self.state.tasks.is_tracked(task_id)
            && let Some(failure) =
                find_restore(&connector.agent, connector.compute_marker_ids(task_id)).await?
        {
            self.record_marker_failure(task_id, failure);
        }
        Ok(())
    }

    pub fn record_marker_failure(&self, task_id: &str, failure: Failure) {
        self.state.tasks.record_failure(FailedTask {
            id: task_id.to_owned(),
            context_id: None,
            failure,
            credentials: None,
            certainty: Certainty::Possible,
        });
    }

    pub async fn record_snapshot(&self, task: &TaskSnapshot) {
        let ConnectorState { connector, tasks, .. } = &*self.state;
        // A marker has no credentials, so the first caller that may read the task cancels it.
        if !task.is_terminal()
            && let Some(failed) = self.get_failed_task(&task.id)
            && (failed.credentials, failed.certainty) == (None, Certainty::Possible)
        {
            self.start_cancellation(task.id.clone());
        }
        if tasks.record_snapshot(task, self.credentials).await
            && (tasks.remove_own_task(&task.id) || self.call.task_id.is_some())
        {
            connector.close_marker(&task.id);
        }
    }

    /// Returns the response to the call if its task has failed.
    pub async fn answer_for_failed_task(&self, task_id: &String) -> Result<Option<Response>> {
        let task = self.get_failed_task(task_id);
        let Some(task) = task.filter(|task| task.answer_call(&self.call).is_some()) else {
            return Ok(None);
        };
        let is_owner = task.credentials == Some(self.credentials);
        if !is_owner || task.certainty == Certainty::Possible {
            // Only the agent knows whether other credentials, such as a renewed token, cover it.
            let refusal = self.look_up_task(task_id, self.state.connector.timeout).await?;
            if refusal.is_some() && !is_owner {
                return Ok(refusal);
            }
        } else if task.certainty != Certainty::Final {
            let _ = self.look_up_task(task_id, CONFIRMATION_TIMEOUT).await;
        }
        let answer = self.get_failed_task(task_id).and_then(|task| task.answer_call(&self.call));
        Ok(answer.map(Response::from_json))
    }

    pub fn fail_task(&self, task: FailedTask) {
        let task_id = task.id.clone();
        if self.state.tasks.record_failure(task) {
            self.start_cancellation(task_id);
        }
    }

    /// The exposer cancels the agent's task too, but a restore may have ended either process.
    fn start_cancellation(&self, task_id: String) {
        let caller = self.clone();
        tokio::spawn(async move {
            let ConnectorState { connector, tasks, .. } = &*caller.state;
            let request = caller.build_request(caller.call.format_cancellation(&task_id));
            let _ = connector.call_agent(Queue::Cancellations, request, connector.timeout).await;
            let get_certainty = || caller.get_failed_task(&task_id).map(|task| task.certainty);
            // An agent that ignores the cancellation may finish the task before a client asks.
            if get_certainty().is_some_and(|certainty| certainty != Certainty::Final) {
                let _ = caller.look_up_task(&task_id, connector.timeout).await;
            }
            if get_certainty() > Some(Certainty::Unauthenticated) && tasks.remove_own_task(&task_id)
            {
                connector.close_marker(&task_id);
            }
        });
    }

    /// Records the agent's state of the task. Returns the agent's response if it shows no task.
    async fn look_up_task(&self, task_id: &str, timeout: Duration) -> Result<Option<Response>> {
        let request = self.build_request(self.call.format_lookup(task_id));
        let response =
            self.state.connector.call_agent(Queue::Cancellations, request, timeout).await?;
        let task = TaskSnapshot::from_response(&response.body).filter(|task| task.id == task_id);
        let Some(task) = task else { return Ok(Some(response)) };
        self.record_snapshot(&task).await;
        Ok(None)
    }

    pub fn build_request(&self, body: String) -> Request {
        Request { body: Some(body), ..self.head.clone() }
    }
}
