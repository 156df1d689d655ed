//! The consumer's side of exactly-once delivery.
//!
//! The node offers a claimed message again after a lost response or a restart. The consumer
//! remembers each message's key, and hands the message to the application only the first time. It
//! forgets a key once the hub has confirmed the settlement and the poll that was open at that
//! moment has returned, since no later poll can offer the message.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;

use crate::calls::to_milliseconds;
use crate::lease::start_renewals;
use crate::retry::{Backoff, POLL_WAIT_MS, retry_call};
use crate::types::limits::MAX_BATCH_ITEMS;
use crate::types::*;
use crate::{Client, Error, Result, RetryLater, lock_mutex};

/// How long [`Consumer::close`] waits for an unreachable node.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// A settlement frees its slot when the node receives it, so it does not wait for the answers to
/// earlier ones. Only beyond both of these limits do settlements wait, and form one batch.
const MAX_OPEN_SETTLE_CALLS: usize = 4;
const MAX_POSTED_SETTLEMENTS: usize = 64;

#[derive(Debug, Clone)]
pub struct ConsumerOptions {
    /// `None` reads for every agent that the token covers.
    pub agents: Option<Vec<Name>>,
    /// `None` reads the unnamed queue.
    pub queue: Option<Name>,
    /// The most unsettled messages. If this process dies, they fail as `outcome_unknown`.
    pub max_in_flight: usize,
    pub max_in_flight_per_agent: Option<usize>,
    /// How long after this process dies the node gives up its claims.
    pub lease: Duration,
    /// For idempotent handlers: if this process dies, another consumer gets its unsettled messages.
    pub redeliver: bool,
    /// A message fails after this many retries, or with `redeliver` deaths of its consumers.
    pub max_attempts: u32,
    /// The delay before a message's third attempt, doubled for each later one.
    pub redeliver_delay: Duration,
    /// Whether a task's later messages go only to the consumer that claimed its request.
    pub own_tasks: bool,
}

impl Default for ConsumerOptions {
    fn default() -> Self {
        Self {
            agents: None,
            queue: None,
            max_in_flight: 1,
            max_in_flight_per_agent: None,
            lease: Duration::from_secs(15),
            redeliver: false,
            max_attempts: DEFAULT_MAX_ATTEMPTS,
            redeliver_delay: Duration::from_millis(DEFAULT_REDELIVER_DELAY_MS),
            own_tasks: true,
        }
    }
}

/// Yields each message once, across lost connections and restarts of the node.
pub struct Consumer {
    shared: Arc<Shared>,
    messages: mpsc::UnboundedReceiver<Result<ReceivedMessage>>,
    /// Weak, so that `messages` closes after a permanent failure.
    message_sender: mpsc::WeakUnboundedSender<Result<ReceivedMessage>>,
    settlements: mpsc::UnboundedSender<(Settlement, Claim)>,
    /// Each claim that was handed to the application holds a receiver until it is confirmed.
    unsettled: watch::Sender<()>,
    polling: JoinSet<()>,
    _settling: JoinSet<()>,
    renewals: JoinSet<()>,
}

/// A claimed message. Dropping it without a settlement rejects it.
pub struct Delivery {
    pub message: ReceivedMessage,
    pub(crate) guard: SettlementGuard,
}

pub(crate) struct SettlementGuard {
    settlement: Settlement,
    claim: Claim,
    settlements: mpsc::UnboundedSender<(Settlement, Claim)>,
}

#[derive(Clone)]
struct Claim {
    key: DeliveryKey,
    _unsettled: watch::Receiver<()>,
}

struct Shared {
    client: Client,
    request: PollRequest,
    keys: Mutex<KeyMemory>,
    poll_interruption: Notify,
}

#[derive(Default)]
struct KeyMemory {
    seen: HashSet<DeliveryKey>,
    /// The seen keys whose settlement was answered while the current poll was open.
    settled: HashSet<DeliveryKey>,
    /// The seen keys that were offered again since their settlement was first posted.
    reoffered: HashSet<DeliveryKey>,
}

impl KeyMemory {
    /// Returns whether any of them was offered again.
    fn forget_settled_keys(&mut self) -> bool {
        let mut was_reoffered = false;
        for key in self.settled.drain() {
            self.seen.remove(&key);
            was_reoffered |= self.reoffered.remove(&key);
        }
        was_reoffered
    }
}

impl Consumer {
    /// Starts polling under a new consumer id.
    pub fn start(client: Client, options: ConsumerOptions) -> Self {
        Self::start_with(client, options, false)
    }

    pub(crate) fn start_with(
        client: Client,
        options: ConsumerOptions,
        use_transcripts: bool,
    ) -> Self {
        let ConsumerOptions {
            agents,
            queue,
            max_in_flight,
            max_in_flight_per_agent,
            lease,
            redeliver,
            max_attempts,
            redeliver_delay,
            own_tasks,
        } = options;
        let request = PollRequest {
            consumer: crate::generate_name(),
            agents,
            queue,
            cursor: None,
            max_in_flight,
            max_in_flight_per_agent,
            wait_ms: POLL_WAIT_MS,
            lease_ms: to_milliseconds(lease),
            redeliver,
            max_attempts,
            redeliver_delay_ms: to_milliseconds(redeliver_delay),
            own_tasks,
            use_transcripts,
            accept_files: true,
            close: false,
        };
        let renewals = start_renewals(&client, request.consumer.clone(), lease);
        let shared = Arc::new(Shared {
            client,
            request,
            keys: Mutex::default(),
            poll_interruption: Notify::new(),
        });
        // `max_in_flight` bounds both channels.
        let (message_sender, messages) = mpsc::unbounded_channel();
        let (settlements, settlement_receiver) = mpsc::unbounded_channel();
        Self {
            message_sender: message_sender.downgrade(),
            polling: JoinSet::from_iter([shared
                .clone()
                .poll_messages(max_in_flight, message_sender)]),
            _settling: JoinSet::from_iter([shared.clone().batch_settlements(settlement_receiver)]),
            renewals,
            shared,
            messages,
            settlements,
            unsettled: watch::Sender::new(()),
        }
    }

    pub fn id(&self) -> &Name {
        &self.shared.request.consumer
    }

    /// Cancel safe. Fails only permanently, such as after the token's revocation.
    pub async fn receive_delivery(&mut self) -> Result<Delivery> {
        let message = self
            .messages
            .recv()
            .await
            .ok_or(Error::Closed)?
            .inspect_err(|_| self.renewals.abort_all())?;
        Ok(self.create_delivery(message))
    }

    /// Waits until each delivery's settlement is confirmed, and releases the other claims.
    pub async fn close(mut self) -> Result<()> {
        let result = tokio::time::timeout(CLOSE_TIMEOUT, self.release_claims()).await;
        result.map_err(|_| Error::Timeout { timeout: CLOSE_TIMEOUT })?
    }

    /// Changes the limit. With 0 the consumer claims only the messages of the tasks that it owns.
    pub async fn set_max_in_flight(&mut self, max_in_flight: usize) {
        let Some(messages) = self.message_sender.upgrade() else { return };
        self.polling.shutdown().await;
        self.polling.spawn(self.shared.clone().poll_messages(max_in_flight, messages));
    }

    async fn release_claims(&mut self) -> Result<()> {
        self.polling.shutdown().await;
        self.unsettled.closed().await;
        let request = PollRequest { close: true, ..self.shared.request.clone() };
        retry_call(|| self.shared.client.poll_inbox(&request)).await.map(drop)
    }

    fn create_delivery(&self, message: ReceivedMessage) -> Delivery {
        let claim = Claim { key: message.key(), _unsettled: self.unsettled.subscribe() };
        let guard = SettlementGuard {
            settlement: Settlement::Reject,
            claim,
            settlements: self.settlements.clone(),
        };
        Delivery { message, guard }
    }
}

impl Delivery {
    /// Reports the message as processed. The consumer repeats the report until it is confirmed.
    pub fn acknowledge(self) -> ReceivedMessage {
        self.guard.settle(Settlement::Acknowledge);
        self.message
    }

    /// Returns the message to its queue. No handler may have seen it.
    pub fn release(self) {
        self.guard.settle(Settlement::Release);
    }

    /// Offers the message again after a delay, to any consumer.
    pub fn retry(self, retry: RetryLater) {
        self.guard.settle(retry.to_settlement());
    }

    /// Moves the message to the dead letters. Its sender learns `failed: rejected`.
    pub fn reject(self) {
        self.guard.settle(Settlement::Reject);
    }
}

impl SettlementGuard {
    pub(crate) fn settle(mut self, settlement: Settlement) {
        self.settlement = settlement;
    }
}

impl Drop for SettlementGuard {
    fn drop(&mut self) {
        let _ = self.settlements.send((self.settlement, self.claim.clone()));
    }
}

impl Shared {
    async fn poll_messages(
        self: Arc<Self>,
        max_in_flight: usize,
        messages: mpsc::UnboundedSender<Result<ReceivedMessage>>,
    ) {
        let mut request = PollRequest { max_in_flight, ..self.request.clone() };
        let error = loop {
            if lock_mutex(&self.keys).forget_settled_keys() {
                // A stale offer, or a new claim of the same message. The node knows which.
                request.cursor = None;
            }
            let response = tokio::select! {
                response = retry_call(|| self.client.poll_inbox(&request)) => response,
                () = self.poll_interruption.notified() => continue,
            };
            let response = match response {
                Ok(response) => response,
                Err(error) => break error,
            };
            request.cursor = Some(response.cursor);
            let KeyMemory { seen, reoffered, .. } = &mut *lock_mutex(&self.keys);
            for message in response.messages {
                if seen.insert(message.key()) {
                    let _ = messages.send(Ok(message));
                } else {
                    reoffered.insert(message.key());
                }
            }
        };
        let _ = messages.send(Err(error));
    }

    async fn batch_settlements(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<(Settlement, Claim)>,
    ) {
        let mut calls = JoinSet::new();
        let (mut batch, mut posted_count) = (Vec::new(), 0);
        while receiver.recv_many(&mut batch, MAX_BATCH_ITEMS).await > 0 {
            posted_count += batch.len();
            while let Some(&(settlement, _)) = batch.first() {
                let claims = batch.extract_if(.., |(other, _)| *other == settlement);
                calls.spawn(
                    self.clone()
                        .settle_claims(settlement, claims.map(|(_, claim)| claim).collect()),
                );
            }
            while calls.len() >= MAX_OPEN_SETTLE_CALLS && posted_count >= MAX_POSTED_SETTLEMENTS {
                posted_count -= calls.join_next().await.and_then(Result::ok).unwrap_or(0);
            }
        }
    }

    /// Returns the number of `claims`, once all are answered.
    async fn settle_claims(
        self: Arc<Self>,
        settlement: Settlement,
        mut claims: Vec<Claim>,
    ) -> usize {
        let claim_count = claims.len();
        for claim in &claims {
            lock_mutex(&self.keys).reoffered.remove(&claim.key);
        }
        let mut backoff = Backoff::default();
        loop {
            let messages = claims.iter().map(|claim| claim.key.clone()).collect();
            let request = SettleRequest { consumer: self.request.consumer.clone(), messages };
            // After any error the claims stay unsettled, so that `close` never releases them.
            let statuses = self.client.settle_messages(settlement, &request).await;
            let mut remaining = statuses.as_deref().unwrap_or_default().iter();
            let answered = claims.extract_if(.., |_| {
                remaining.next().is_some_and(|status| *status != SettleStatus::Unconfirmed)
            });
            for Claim { key, .. } in answered {
                let mut keys = lock_mutex(&self.keys);
                // The skipped offer may be a later claim than the one that this call ended.
                if keys.reoffered.contains(&key) {
                    self.poll_interruption.notify_one();
                }
                keys.settled.insert(key);
            }
            if claims.is_empty() {
                return claim_count;
            }
            backoff.sleep(statuses.err().as_ref()).await;
        }
    }
}
