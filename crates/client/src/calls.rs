//! One method per HTTP call. Where a call has a batch form, the method uses it.

use std::time::Duration;

use hyper::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::*;
use crate::{Client, Result};

/// The node and its agents.
impl Client {
    pub async fn get_status(&self) -> Result<NodeStatus> {
        self.get("/v1/status").await
    }

    /// Returns the node's replicas, as the responding one sees them.
    pub async fn get_replicas(&self) -> Result<ReplicationStatus> {
        self.get("/v1/replicas").await
    }

    /// Returns once the standbys have the changes of the active replica's secrets directory.
    pub async fn reload_replicas(&self) -> Result<ReplicationStatus> {
        self.post("/v1/replicas/reload", &(), 0).await
    }

    /// Makes the replica active although it may lack commits. That counts as a restore.
    pub async fn promote_replica(&self) -> Result<ReplicationStatus> {
        self.post("/v1/replicas/promote", &(), 0).await
    }

    /// Creates the agent unless it exists, and waits up to `wait` until it is attached.
    pub async fn create_agent(&self, name: &Name, wait: Duration) -> Result<AgentInfo> {
        self.post_and_wait("/v1/agents", &CreateAgentRequest { name: name.clone() }, wait).await
    }

    pub async fn create_agents(
        &self,
        names: &[Name],
        wait: Duration,
    ) -> Result<BatchResults<AgentInfo>> {
        let items = names.iter().map(|name| CreateAgentRequest { name: name.clone() }).collect();
        self.post_and_wait("/v1/batch/agents", &Batch { items }, wait).await.map(unpack_results)
    }

    pub async fn list_agents(&self) -> Result<Vec<AgentInfo>> {
        self.get_all_pages("/v1/agents", None).await
    }

    pub async fn get_agent(&self, name: &Name) -> Result<AgentInfo> {
        self.get(&format!("/v1/agents/{name}")).await
    }

    /// Rotates the agent's keys, and waits up to `wait` until the new tip is witnessed.
    pub async fn rotate_agent(
        &self,
        name: &Name,
        request: &RotateRequest,
        wait: Duration,
    ) -> Result<AgentInfo> {
        self.post_and_wait(&format!("/v1/agents/{name}/rotations"), request, wait).await
    }

    pub async fn rotate_agents(
        &self,
        request: &RotateAgentsRequest,
        wait: Duration,
    ) -> Result<BatchResults<AgentInfo>> {
        self.post_and_wait("/v1/batch/rotations", request, wait).await.map(unpack_results)
    }

    /// Takes the agent out of `conflict`, and waits up to `wait` until it is attached.
    pub async fn recover_agent(&self, name: &Name, wait: Duration) -> Result<AgentInfo> {
        self.post_and_wait(&format!("/v1/agents/{name}/recoveries"), &serde_json::Map::new(), wait)
            .await
    }

    pub async fn recover_agents(
        &self,
        names: &[Name],
        wait: Duration,
    ) -> Result<BatchResults<AgentInfo>> {
        let request = RecoverAgentsRequest { items: names.to_vec(), lost_rotations: None };
        self.recover_agents_with(&request, wait).await
    }

    /// As [`Self::recover_agents`], with the options of `request`.
    pub async fn recover_agents_with(
        &self,
        request: &RecoverAgentsRequest,
        wait: Duration,
    ) -> Result<BatchResults<AgentInfo>> {
        self.post_and_wait("/v1/batch/recoveries", request, wait).await.map(unpack_results)
    }

    /// Moves agents to another hub, and waits up to `wait` until they are attached there.
    pub async fn move_agents(
        &self,
        request: &MoveAgentsRequest,
        wait: Duration,
    ) -> Result<BatchResults<AgentInfo>> {
        self.post_and_wait("/v1/batch/moves", request, wait).await.map(unpack_results)
    }

    /// Ends the agents' key logs, once the output of their finished tasks is read. This cannot be undone.
    pub async fn retire_agents(
        &self,
        names: &[Name],
        wait: Duration,
    ) -> Result<BatchResults<AgentInfo>> {
        self.post_and_wait("/v1/batch/retirements", &Batch { items: names.to_vec() }, wait)
            .await
            .map(unpack_results)
    }

    /// As [`Self::retire_agents`], without waiting for the tasks' requesters.
    pub async fn retire_agents_now(
        &self,
        names: &[Name],
        wait: Duration,
    ) -> Result<BatchResults<AgentInfo>> {
        let wait_ms = to_milliseconds(wait);
        let path = format!("/v1/batch/retirements?discard_output=true&wait_ms={wait_ms}");
        self.post(&path, &Batch { items: names.to_vec() }, wait_ms).await.map(unpack_results)
    }
}

/// Key state and evidence.
impl Client {
    pub async fn resolve_identity(&self, address: &Address) -> Result<IdentityInfo> {
        self.get(&format!("/v1/identities/{address}")).await
    }

    pub async fn export_log(&self, address: &Address) -> Result<KeyLogExport> {
        self.get(&format!("/v1/identities/{address}/log")).await
    }

    /// Exports the node's own copy of an agent's log, with no need for a hub.
    pub async fn export_agent_log(&self, name: &Name) -> Result<KeyLogExport> {
        self.get(&format!("/v1/agents/{name}/log")).await
    }

    pub async fn list_evidence(&self) -> Result<Vec<EvidenceInfo>> {
        self.get_all_pages("/v1/evidence", None).await
    }

    pub async fn export_evidence(&self, address: &Address) -> Result<EvidenceExport> {
        self.get(&format!("/v1/evidence/{address}")).await
    }
}

/// Messages.
impl Client {
    /// Queues a message durably, and waits up to `wait` until its outcome is final.
    pub async fn send_message(
        &self,
        agent: &Name,
        request: &SendRequest,
        wait: Duration,
    ) -> Result<Outcome> {
        self.post_and_wait(&format!("/v1/agents/{agent}/messages"), request, wait).await
    }

    /// Queues messages durably, in order.
    pub async fn send_messages(
        &self,
        items: &[ForAgent<SendRequest>],
    ) -> Result<BatchResults<Outcome>> {
        self.post_batch("/v1/batch/messages", items).await
    }

    /// Queues messages, task requests and task updates durably, in order.
    pub async fn submit_batch(
        &self,
        batch: &SubmissionBatch<&Submission>,
    ) -> Result<Vec<SubmissionResult>> {
        let Batch { items } = self.post("/v1/batch/submissions", batch, 0).await?;
        Ok(items)
    }

    pub async fn wait_for_outcomes(&self, request: &OutcomesRequest) -> Result<Vec<Outcome>> {
        let Batch { items } = self.post("/v1/batch/outcomes", request, request.wait_ms).await?;
        Ok(items)
    }

    pub async fn get_message(&self, agent: &Name, id: MessageId) -> Result<MessageInfo> {
        self.get_message_by_key(&MessageKey { agent: agent.clone(), id, send_id: None }).await
    }

    pub async fn get_message_by_key(&self, key: &MessageKey) -> Result<MessageInfo> {
        self.get(&format_message_path(key)).await
    }

    /// Cancels a pending message, and returns its final outcome, which can also be `delivered`.
    pub async fn cancel_message(&self, agent: &Name, id: MessageId) -> Result<Outcome> {
        self.cancel_message_by_key(&MessageKey { agent: agent.clone(), id, send_id: None }).await
    }

    pub async fn cancel_message_by_key(&self, key: &MessageKey) -> Result<Outcome> {
        self.delete(&format_message_path(key)).await
    }

    /// Returns one page of the pending messages.
    pub async fn list_messages(&self, query: &ListQuery) -> Result<Page<MessageInfo>> {
        self.get_page("/v1/outbox/messages", query).await
    }

    /// Returns the streams whose pending messages have waited longest, up to the query's `limit`.
    pub async fn list_streams(&self, query: &ListQuery) -> Result<Vec<StreamInfo>> {
        Ok(self.get_page("/v1/outbox/streams", query).await?.items)
    }

    pub async fn poll_inbox(&self, request: &PollRequest) -> Result<PollResponse> {
        self.post("/v1/inbox", request, request.wait_ms).await
    }

    /// Acknowledges, releases or rejects claimed messages.
    pub async fn settle_messages(
        &self,
        settlement: Settlement,
        request: &SettleRequest,
    ) -> Result<Vec<SettleStatus>> {
        let Batch { items } = self.post(&settlement.format_path(), request, 0).await?;
        Ok(items)
    }

    /// Returns one page of the queues that have unfinished messages, oldest first.
    pub async fn list_queues(&self, query: &ListQuery) -> Result<Page<QueueInfo>> {
        self.get_page("/v1/inbox/queues", query).await
    }

    /// Returns one page, since dead letters include their payloads.
    pub async fn list_dead_letters(&self, query: &ListQuery) -> Result<Page<DeadLetter>> {
        self.get_page("/v1/inbox/dead-letters", &ListQuery { accept_files: true, ..query.clone() })
            .await
    }

    /// Returns dead letters to their queues. The outcomes that their senders saw do not change.
    pub async fn retry_dead_letters(
        &self,
        keys: &[DeliveryKey],
    ) -> Result<BatchResults<DeliveryKey>> {
        self.post_batch("/v1/inbox/dead-letters/retry", keys).await
    }

    /// As [`Self::retry_dead_letters`], even if a sender is blocked or duplicitous, or has revoked its key.
    pub async fn retry_dead_letters_unchecked(
        &self,
        keys: &[DeliveryKey],
    ) -> Result<BatchResults<DeliveryKey>> {
        self.post_batch("/v1/inbox/dead-letters/retry?skip_sender_check=true", keys).await
    }

    pub async fn delete_dead_letters(
        &self,
        keys: &[DeliveryKey],
    ) -> Result<BatchResults<DeliveryKey>> {
        self.post_batch("/v1/inbox/dead-letters/delete", keys).await
    }
}

/// Tasks.
impl Client {
    pub async fn open_task(&self, agent: &Name, request: &OpenTaskRequest) -> Result<TaskChange> {
        self.post(&format!("/v1/agents/{agent}/tasks"), request, 0).await
    }

    pub async fn open_tasks(
        &self,
        items: &[ForAgent<OpenTaskRequest>],
    ) -> Result<BatchResults<TaskChange>> {
        self.post_batch("/v1/batch/tasks", items).await
    }

    /// Sends an update, a result or a cancellation, according to `request.state`.
    pub async fn update_task(
        &self,
        agent: &Name,
        id: TaskId,
        request: &UpdateTaskRequest,
    ) -> Result<TaskChange> {
        self.post(&format!("/v1/agents/{agent}/tasks/{id}/updates"), request, 0).await
    }

    pub async fn update_tasks(&self, items: &[TaskUpdate]) -> Result<BatchResults<TaskChange>> {
        self.post_batch("/v1/batch/task-updates", items).await
    }

    /// Returns the task once it has ended, or after `wait`.
    pub async fn get_task(&self, agent: &Name, id: TaskId, wait: Duration) -> Result<TaskInfo> {
        Ok(self.get_task_details(agent, id, wait).await?.info)
    }

    /// Like [`Self::get_task`], with the task's result or open question.
    pub async fn get_task_details(
        &self,
        agent: &Name,
        id: TaskId,
        wait: Duration,
    ) -> Result<TaskDetails> {
        let wait_ms = to_milliseconds(wait);
        let path = format!("/v1/agents/{agent}/tasks/{id}?wait_ms={wait_ms}&accept_files=true");
        self.send_request(Method::GET, &path, Vec::new(), wait_ms).await
    }

    /// Routes the task's unclaimed messages to `consumer`.
    pub async fn set_task_owner(
        &self,
        agent: &Name,
        id: TaskId,
        consumer: &Name,
    ) -> Result<TaskDetails> {
        let request = TaskOwnerRequest { consumer: Some(consumer.clone()), request_send_id: None };
        self.post(&format!("/v1/agents/{agent}/tasks/{id}/owner?accept_files=true"), &request, 0)
            .await
    }

    /// Gives the task's messages to the readers of its transcript.
    pub async fn take_over_task(
        &self,
        agent: &Name,
        id: TaskId,
        request_send_id: Option<SendId>,
    ) -> Result<TaskDetails> {
        let path = format!("/v1/agents/{agent}/tasks/{id}/owner?accept_files=true");
        self.post(&path, &TaskOwnerRequest { consumer: None, request_send_id }, 0).await
    }

    pub async fn poll_transcripts(&self, poll: &TranscriptPoll) -> Result<Vec<ReadResult>> {
        let TranscriptPollResponse { results } =
            self.post("/v1/transcripts", poll, poll.wait_ms).await?;
        Ok(results)
    }

    /// Acknowledges the entries below each cursor's `index`. Returns each task's acknowledged index.
    pub async fn acknowledge_entries(
        &self,
        items: Vec<TranscriptCursor>,
    ) -> Result<BatchResults<u64>> {
        let Batch::<ItemResult<u64>> { items } =
            self.post("/v1/transcripts/acknowledge", &Batch { items }, 0).await?;
        Ok(items.into_iter().map(Into::into).collect())
    }

    pub async fn list_tasks(&self, agent: Option<&Name>) -> Result<Vec<TaskInfo>> {
        self.get_all_pages("/v1/tasks", agent).await
    }
}

/// Contacts and events.
impl Client {
    pub async fn add_contact(&self, request: &AddContactRequest) -> Result<Contact> {
        self.post("/v1/contacts", request, 0).await
    }

    pub async fn remove_contact(&self, alias: &Name) -> Result<Contact> {
        self.delete(&format!("/v1/contacts/{alias}")).await
    }

    pub async fn list_contacts(&self) -> Result<Vec<Contact>> {
        self.get_all_pages("/v1/contacts", None).await
    }

    /// Lists `agent` in its hub's directory, or replaces its card.
    pub async fn publish_card(&self, agent: &Name, card: &CardRequest) -> Result<Listing> {
        let body = serde_json::to_vec(card).expect("a card is serializable");
        self.send_request(Method::PUT, &format!("/v1/directory/{agent}"), body, 0).await
    }

    pub async fn withdraw_card(&self, agent: &Name) -> Result<Listing> {
        self.delete(&format!("/v1/directory/{agent}")).await
    }

    /// Searches the federation's directories. The node verifies each result.
    pub async fn search_directory(&self, request: &SearchRequest) -> Result<SearchResponse> {
        let query =
            serde_urlencoded::to_string(request).expect("SearchRequest has only scalar fields");
        self.get(&format!("/v1/directory?{query}")).await
    }

    /// The rule applies at once. [`Self::confirm_access_state`] tells whether the hubs have it.
    pub async fn set_access_rule(&self, rule: &AccessRule) -> Result<AccessRule> {
        self.post("/v1/access-rules", rule, 0).await
    }

    /// Waits up to 3 s for the node's hubs to store all changes of rules and tokens so far.
    pub async fn confirm_access_state(&self) -> Result<AccessState> {
        self.get("/v1/access-state").await
    }

    pub async fn list_access_rules(&self, agent: Option<&Name>) -> Result<Vec<AccessRule>> {
        self.get_all_pages("/v1/access-rules", agent).await
    }

    /// Reads the events of `/v1/events` by long polling.
    pub async fn poll_events(&self, request: &EventsRequest) -> Result<EventsResponse> {
        self.post("/v1/events", request, request.wait_ms).await
    }
}

impl Client {
    pub(crate) async fn post_and_wait<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        wait: Duration,
    ) -> Result<T> {
        let wait_ms = to_milliseconds(wait);
        self.post(&format!("{path}?wait_ms={wait_ms}"), body, wait_ms).await
    }

    async fn post_batch<T: DeserializeOwned>(
        &self,
        path: &str,
        items: &[impl Serialize],
    ) -> Result<BatchResults<T>> {
        #[derive(Serialize)]
        struct BorrowedBatch<'a, T> {
            items: &'a [T],
        }
        self.post(path, &BorrowedBatch { items }, 0).await.map(unpack_results)
    }

    pub(crate) async fn get_page<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &ListQuery,
    ) -> Result<Page<T>> {
        let query = serde_urlencoded::to_string(query).expect("ListQuery has only scalar fields");
        self.get(&format!("{path}?{query}")).await
    }

    pub(crate) async fn get_all_pages<T: DeserializeOwned>(
        &self,
        path: &str,
        agent: Option<&Name>,
    ) -> Result<Vec<T>> {
        let mut query = ListQuery { agent: agent.cloned(), ..ListQuery::default() };
        let mut items = Vec::new();
        loop {
            let page = self.get_page(path, &query).await?;
            items.extend::<Vec<T>>(page.items);
            if page.next.is_none() {
                return Ok(items);
            }
            query.after = page.next;
        }
    }
}

fn unpack_results<T>(batch: Batch<ItemResult<T>>) -> BatchResults<T> {
    batch.items.into_iter().map(Into::into).collect()
}

/// Converts a duration for a request field whose name ends in `_ms`.
pub fn to_milliseconds(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

fn format_message_path(MessageKey { agent, id, send_id }: &MessageKey) -> String {
    let query = send_id.map(|send_id| format!("?send_id={send_id}")).unwrap_or_default();
    format!("/v1/agents/{agent}/messages/{id}{query}")
}
