//! An agent's application, which uses only its node's HTTP API.
//!
//! It does not deduplicate, so a message that the node offers twice is processed twice.

use anyhow::{Context, Result, ensure};
use zoweave_client::Client;
use zoweave_client::EventStream;
use zoweave_client::types::{
    AgentInfo, EventData, EventsRequest, FailureReason, MessageState, Name, Outcome,
    OutcomesRequest, PollRequest, ReceivedMessage, RotateRequest, SendRequest, SettleRequest,
    SettleStatus, Settlement, TaskId, TaskState, WaitCondition,
};

use crate::local::{LocalNode, WAIT_TIMEOUT, retry_until_ok};

const WAIT_MS: u64 = WAIT_TIMEOUT.as_millis() as u64;

pub struct Application {
    pub client: Client,
    pub agent: AgentInfo,
    /// The text of each message that the node offered, in order.
    pub processed_texts: Vec<String>,
    cursor: Option<String>,
}

impl Application {
    pub async fn create_agent(node: &LocalNode, name: &str) -> Result<Self> {
        let agent = node.client.create_agent(&name.parse()?, WAIT_TIMEOUT).await?;
        Ok(Self { client: node.client.clone(), agent, processed_texts: Vec::new(), cursor: None })
    }

    /// The agent's name, which is also the application's consumer id.
    pub fn name(&self) -> &Name {
        &self.agent.name
    }

    pub async fn rotate_keys(&mut self, request: RotateRequest) -> Result<()> {
        self.agent = self.client.rotate_agent(self.name(), &request, WAIT_TIMEOUT).await?;
        ensure!(self.agent.witnessed, "the rotation was not witnessed: {:?}", self.agent);
        Ok(())
    }

    pub async fn send_text(&self, recipient: &Self, text: &str) -> Result<Outcome> {
        let request = SendRequest::new(recipient.agent.address.clone(), text);
        Ok(self.client.send_message(self.name(), &request, Default::default()).await?)
    }

    pub async fn wait_until_delivered(&self, messages: &[Outcome]) -> Result<()> {
        let messages = messages.iter().map(Outcome::key).collect();
        let request =
            OutcomesRequest { messages, wait_ms: WAIT_MS, until: WaitCondition::AllFinal };
        for outcome in self.client.wait_for_outcomes(&request).await? {
            ensure!(outcome.state == MessageState::Delivered, "not delivered: {outcome:?}");
        }
        Ok(())
    }

    /// Claims the next message and records that its handler ran.
    pub async fn receive_text(&mut self, expected_text: &str) -> Result<ReceivedMessage> {
        let request = PollRequest {
            cursor: self.cursor.take(),
            wait_ms: WAIT_MS,
            ..PollRequest::new(self.name().clone())
        };
        let mut response = self.client.poll_inbox(&request).await?;
        self.cursor = Some(response.cursor);
        let message =
            response.messages.pop().with_context(|| format!("{expected_text:?} did not arrive"))?;
        let text = message.payload.as_text().unwrap_or_default();
        ensure!(text == expected_text, "{} received {text:?}, not {expected_text:?}", self.name());
        self.processed_texts.push(text.to_owned());
        Ok(message)
    }

    pub async fn acknowledge_message(&self, message: &ReceivedMessage) -> Result<()> {
        let request =
            SettleRequest { consumer: self.name().clone(), messages: vec![message.key()] };
        retry_until_ok(async || {
            let statuses = self.client.settle_messages(Settlement::Acknowledge, &request).await?;
            ensure!(statuses == [SettleStatus::Confirmed], "the acknowledgement is {statuses:?}");
            Ok(())
        })
        .await
    }

    pub async fn process_text(&mut self, expected_text: &str) -> Result<ReceivedMessage> {
        let message = self.receive_text(expected_text).await?;
        self.acknowledge_message(&message).await?;
        Ok(message)
    }

    pub async fn wait_for_task_failure(&self, task: TaskId) -> Result<FailureReason> {
        let task = self.client.get_task(self.name(), task, WAIT_TIMEOUT).await?;
        (task.reason.filter(|_| task.state == TaskState::Failed))
            .with_context(|| format!("the task did not fail with a reason: {task:?}"))
    }

    pub async fn follow_events(&self) -> Result<EventStream> {
        Ok(self.client.follow_events(EventsRequest::default()).await?)
    }
}

/// Returns the first value that `select` extracts from an event.
pub async fn wait_for_event<T>(
    events: &mut EventStream,
    description: &str,
    select: impl Fn(EventData) -> Option<T>,
) -> Result<T> {
    let search = async {
        loop {
            if let Some(value) = select(events.receive_event().await?.data) {
                return Ok(value);
            }
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, search)
        .await
        .with_context(|| format!("no event reported {description}"))?
}
