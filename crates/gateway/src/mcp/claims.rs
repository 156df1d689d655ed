//! Claims messages for one tool call, and settles each when the model has decided.
//!
//! A standing consumer claims ahead of its reader. Here each call has a consumer of its own, which
//! takes one response and never polls for more, so all other messages stay with the node.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use zoweave_client::types::{
    DeliveryKey, Name, PollRequest, ReceivedMessage, SettleRequest, SettleStatus, Settlement,
};
use zoweave_client::{Agent, Client, Error, Result, generate_name, retry_call, to_milliseconds};

use crate::CLOSE_TIMEOUT;

const LEASE: Duration = Duration::from_secs(15);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Claimer {
    agent: Agent,
    stop: CancellationToken,
    /// Each consumer holds a receiver until its settlements are confirmed.
    consumers: watch::Sender<()>,
    /// Has a receiver while a message may be returning to the unnamed queue. A claim waits for
    /// that, since it would overtake the message.
    releases: watch::Sender<()>,
}

/// A claimed message. Dropping it returns the message to its queue.
pub(super) struct Claim {
    pub message: ReceivedMessage,
    decision: Option<oneshot::Sender<(Settlement, Option<watch::Receiver<()>>)>>,
    releases: watch::Sender<()>,
}

struct CallConsumer {
    client: Client,
    request: PollRequest,
    stop: CancellationToken,
    releases: watch::Sender<()>,
    _registration: watch::Receiver<()>,
}

impl Claimer {
    pub fn new(agent: Agent, stop: CancellationToken) -> Self {
        let (consumers, releases) = Default::default();
        Self { agent, stop, consumers, releases }
    }

    /// Waits until `deadline` for up to `limit` messages. Cancel safe.
    pub async fn claim_messages(
        &self,
        queue: Option<Name>,
        limit: usize,
        deadline: Instant,
    ) -> Result<Vec<Claim>> {
        let releases = if queue.is_none() { self.releases.clone() } else { Default::default() };
        let claim = async {
            releases.closed().await;
            let request = PollRequest {
                agents: Some(vec![self.agent.name().clone()]),
                queue,
                max_in_flight: limit,
                lease_ms: to_milliseconds(LEASE),
                // An owner would keep its tasks' messages from the next call.
                own_tasks: false,
                ..PollRequest::new(generate_name())
            };
            let ((sender, receiver), release_guard) = (oneshot::channel(), releases.subscribe());
            let consumer = CallConsumer {
                client: self.agent.client().clone(),
                request,
                stop: self.stop.clone(),
                releases,
                _registration: self.consumers.subscribe(),
            };
            tokio::spawn(consumer.run(sender, release_guard));
            receiver.await.unwrap_or(Err(Error::Closed))
        };
        tokio::time::timeout_at(deadline, claim).await.unwrap_or(Ok(Vec::new()))
    }

    /// Keeps a poll of `queue` open until `deadline`, and claims nothing. The node counts it as a
    /// consumer while this process is paused, and no longer once the process has exited.
    pub async fn subscribe_to_queue(&self, queue: Name, deadline: Instant) {
        let request = PollRequest {
            agents: Some(vec![self.agent.name().clone()]),
            queue: Some(queue),
            max_in_flight: 0,
            ..PollRequest::new(generate_name())
        };
        while let Some(wait) = deadline.checked_duration_since(Instant::now()) {
            let request = PollRequest { wait_ms: to_milliseconds(wait), ..request.clone() };
            let _ = self.agent.client().poll_inbox(&request).await;
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Waits until each claim is settled.
    pub async fn close(&self) -> Result<()> {
        let result = tokio::time::timeout(CLOSE_TIMEOUT, self.consumers.closed()).await;
        result.map_err(|_| Error::Timeout { timeout: CLOSE_TIMEOUT })
    }
}

impl Claim {
    pub fn settle(mut self, settlement: Settlement) {
        if let Some(decision) = self.decision.take() {
            let _ = decision.send((settlement, None));
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some(decision) = self.decision.take() {
            let _ = decision.send((Settlement::Release, Some(self.releases.subscribe())));
        }
    }
}

impl CallConsumer {
    async fn run(
        self,
        mut result: oneshot::Sender<Result<Vec<Claim>>>,
        release_guard: watch::Receiver<()>,
    ) {
        let messages = tokio::select! {
            biased;
            () = self.stop.cancelled() => Err(Error::Closed),
            () = result.closed() => Err(Error::Closed),
            messages = self.wait_for_messages() => messages,
        };
        let mut decisions = Vec::new();
        let create_claim = |message: ReceivedMessage| {
            let (sender, receiver) = oneshot::channel();
            decisions.push((message.key(), receiver));
            Claim { message, decision: Some(sender), releases: self.releases.clone() }
        };
        drop(
            result.send(messages.map(|messages| messages.into_iter().map(create_claim).collect())),
        );

        let keys: Vec<_> = decisions.iter().map(|(key, _)| key.clone()).collect();
        let release_others = async {
            let messages = self.poll_inbox(0, Duration::ZERO).await.unwrap_or_default();
            self.release_other_claims(&messages, &keys).await;
            drop(release_guard);
        }
        .shared();
        let consumer = &self;
        let settlements = decisions.into_iter().map(|(key, decision)| async move {
            if let Ok((settlement, _release_guard)) = decision.await {
                consumer.settle_claim(key, settlement).await;
            }
        });
        tokio::select! {
            _ = join(release_others.clone(), join_all(settlements)) => {}
            result = release_others.then(|()| self.receive_repeated_offers(&keys)) => match result {},
            result = self.renew_lease() => match result {},
        }
    }

    async fn wait_for_messages(&self) -> Result<Vec<ReceivedMessage>> {
        loop {
            let messages = self.poll_inbox(self.request.max_in_flight, RENEWAL_INTERVAL).await?;
            if !messages.is_empty() {
                return Ok(messages);
            }
        }
    }

    /// Releases what the node claimed ahead, or put in a response that was not read.
    async fn release_other_claims(&self, messages: &[ReceivedMessage], kept_keys: &[DeliveryKey]) {
        let keys = messages.iter().map(ReceivedMessage::key).filter(|key| !kept_keys.contains(key));
        join_all(keys.map(|key| self.settle_claim(key, Settlement::Release))).await;
    }

    /// A restarted node withholds a sender's later messages until it has offered each claim again.
    async fn receive_repeated_offers(&self, kept_keys: &[DeliveryKey]) -> Infallible {
        let mut request = PollRequest { max_in_flight: 0, wait_ms: 0, ..self.request.clone() };
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            while let Ok(response) = self.client.poll_inbox(&request).await {
                request.cursor = Some(response.cursor);
                if response.messages.is_empty() {
                    break;
                }
                self.release_other_claims(&response.messages, kept_keys).await;
            }
        }
    }

    /// The poll has no cursor, so it also returns the claims of a response that was lost.
    async fn poll_inbox(&self, limit: usize, wait: Duration) -> Result<Vec<ReceivedMessage>> {
        let wait_ms = to_milliseconds(wait);
        let request = PollRequest { max_in_flight: limit, wait_ms, ..self.request.clone() };
        Ok(retry_call(|| self.client.poll_inbox(&request)).await?.messages)
    }

    async fn settle_claim(&self, key: DeliveryKey, settlement: Settlement) {
        let request = self.build_settle_request(vec![key]);
        while !(self.client.settle_messages(settlement, &request).await)
            .is_ok_and(|statuses| !statuses.contains(&SettleStatus::Unconfirmed))
        {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn renew_lease(&self) -> Infallible {
        let request = self.build_settle_request(Vec::new());
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            let renewal = self.client.settle_messages(Settlement::Release, &request);
            let _ = tokio::time::timeout(RENEWAL_INTERVAL, renewal).await;
        }
    }

    fn build_settle_request(&self, messages: Vec<DeliveryKey>) -> SettleRequest {
        SettleRequest { consumer: self.request.consumer.clone(), messages }
    }
}
