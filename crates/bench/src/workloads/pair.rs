//! The agent `alice` on `node-0` and `bob` on `node-1`, with a hub each. Messages are numbered, so
//! the recipient checks that each arrives once, in order and intact.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::task::JoinSet;
use zoweave::local::WAIT_TIMEOUT;
use zoweave_client::types::{
    AgentInfo, BatchResults, ErrorCode, ForAgent, MessageKey, MessageState, OutcomesRequest,
    Payload, PollRequest, SendRequest, SettleRequest, SettleStatus, Settlement, WaitCondition,
};
use zoweave_client::{Client, generate_name, to_milliseconds};

use crate::federation::Fixture;

const MAX_BATCH_SIZE: usize = 1000;
const TARGET_BATCH_BYTES: usize = 2 << 20;
const BACKPRESSURE_DELAY: Duration = Duration::from_millis(20);

pub struct Pair {
    pub fixture: Fixture,
    pub alice: AgentInfo,
    pub bob: AgentInfo,
    binary: PathBuf,
}

impl Pair {
    pub async fn start(binary: &Path) -> Result<Self> {
        let fixture = Fixture::start(binary, 2).await?;
        let nodes = &fixture.local.nodes;
        let alice = nodes[0].client.create_agent(&"alice".parse()?, WAIT_TIMEOUT).await?;
        let bob = nodes[1].client.create_agent(&"bob".parse()?, WAIT_TIMEOUT).await?;
        Ok(Self { fixture, alice, bob, binary: std::path::absolute(binary)? })
    }

    pub fn sender(&self) -> &Client {
        &self.fixture.local.nodes[0].client
    }

    pub fn recipient(&self) -> &Client {
        &self.fixture.local.nodes[1].client
    }

    /// Resolves `name` in the directory that holds the hubs and nodes.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.fixture.local.federation_path().with_file_name(name)
    }

    /// Runs `zoweave` in that directory, and returns its standard output.
    pub async fn run_command(&self, arguments: &str) -> Result<String> {
        let mut command = tokio::process::Command::new(&self.binary);
        let output =
            command.args(arguments.split(' ')).current_dir(self.get_path("")).output().await?;
        let error_text = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`zoweave {arguments}` failed: {error_text}");
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Sends and receives concurrently, until the sender has learned that the last was delivered.
    pub async fn deliver_messages(&self, numbers: Range<usize>, size_bytes: usize) -> Result<()> {
        let (last_message, ()) = tokio::try_join!(
            self.send_messages(numbers.clone(), size_bytes),
            self.receive_messages(numbers, size_bytes, Settlement::Acknowledge),
        )?;
        self.wait_for_delivery(last_message).await
    }

    /// Sends as fast as the node takes the messages, and returns the last one.
    pub async fn send_messages(
        &self,
        mut numbers: Range<usize>,
        size_bytes: usize,
    ) -> Result<MessageKey> {
        let mut last_message = None;
        while !numbers.is_empty() {
            let build_item = |number| ForAgent {
                agent: self.alice.name.clone(),
                request: SendRequest::new(
                    self.bob.address.clone(),
                    build_payload(number, size_bytes),
                ),
            };
            let batch = numbers.clone().take(compute_batch_size(size_bytes));
            let results =
                self.sender().send_messages(&Vec::from_iter(batch.map(build_item))).await?;
            let outcomes = collect_accepted(results).await?;
            numbers.start += outcomes.len();
            last_message = outcomes.last().map(|outcome| outcome.key()).or(last_message);
        }
        last_message.context("numbers is empty")
    }

    /// Receives on another thread, so that a concurrent sender does not compete with it.
    pub async fn receive_messages(
        &self,
        numbers: Range<usize>,
        size_bytes: usize,
        settlement: Settlement,
    ) -> Result<()> {
        let client = self.recipient().clone();
        tokio::spawn(Self::run_consumer(client, numbers, size_bytes, settlement)).await?
    }

    async fn run_consumer(
        client: Client,
        mut numbers: Range<usize>,
        size_bytes: usize,
        settlement: Settlement,
    ) -> Result<()> {
        let mut poll = PollRequest {
            max_in_flight: 4 * compute_batch_size(size_bytes),
            wait_ms: to_milliseconds(WAIT_TIMEOUT),
            ..PollRequest::new(generate_name())
        };
        let mut settlements = JoinSet::new();
        while !numbers.is_empty() {
            let response = client.poll_inbox(&poll).await?;
            ensure!(!response.messages.is_empty(), "messages {numbers:?} did not arrive");
            poll.cursor = Some(response.cursor);
            for message in &response.messages {
                let number = numbers.next().context("more messages arrived than were sent")?;
                ensure!(
                    message.payload == build_payload(number, size_bytes),
                    "message {number} differs"
                );
            }
            let messages = response.messages.iter().map(|message| message.key()).collect();
            let request = SettleRequest { consumer: poll.consumer.clone(), messages };
            let client = client.clone();
            settlements.spawn(async move { client.settle_messages(settlement, &request).await });
        }
        for statuses in settlements.join_all().await {
            ensure!(!statuses?.contains(&SettleStatus::NotClaimed), "a claim was lost");
        }
        Ok(())
    }

    pub async fn wait_for_delivery(&self, message: MessageKey) -> Result<()> {
        let (wait_ms, until) = (to_milliseconds(WAIT_TIMEOUT), WaitCondition::AllFinal);
        let request = OutcomesRequest { messages: vec![message], wait_ms, until };
        let outcomes = self.sender().wait_for_outcomes(&request).await?;
        ensure!(outcomes[0].state == MessageState::Delivered, "the outcome is {outcomes:?}");
        Ok(())
    }
}

pub fn build_payload(number: usize, size_bytes: usize) -> Payload {
    let mut bytes = number.to_le_bytes().repeat(size_bytes.div_ceil(size_of::<usize>()));
    bytes.truncate(size_bytes);
    bytes.into()
}

fn compute_batch_size(size_bytes: usize) -> usize {
    (TARGET_BATCH_BYTES / size_bytes).clamp(1, MAX_BATCH_SIZE)
}

/// Returns the items that met no backpressure. If any did, it first waits for [`BACKPRESSURE_DELAY`].
pub async fn collect_accepted<T>(mut results: BatchResults<T>) -> Result<Vec<T>> {
    let item_count = results.len();
    results.retain(|result| !matches!(result, Err(error) if error.code == ErrorCode::Backpressure));
    if results.len() < item_count {
        tokio::time::sleep(BACKPRESSURE_DELAY).await;
    }
    Ok(results.into_iter().collect::<Result<_, _>>()?)
}
