//! Learns when an agent's messages end, through one event stream.
//!
//! An event can precede its waiter or fall into a gap. So each subject that is still open shortly
//! after its registration, or after a gap, is queried once. From then on the stream suffices.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use zoweave_types::collections::Cache;

use crate::retry::retry_call;
use crate::types::limits::MAX_BATCH_ITEMS;
use crate::types::*;
use crate::{Client, Error, EventStream, Result, lock_mutex};

/// Most subjects end within this time, and then need no query.
const QUERY_DELAY: Duration = Duration::from_millis(100);
/// The event stream closes after this long without a waiter, so that an idle agent has no connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Recent endings, for waiters that come late. A miss costs only the time until the query.
const RECENT_ENDING_CAPACITY: usize = 16_384;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Subject {
    /// Whichever message has the id.
    Message(MessageId),
    /// One of the messages with an idempotency key.
    Send(MessageId, SendId),
}

impl Subject {
    pub(crate) fn from_message(id: MessageId, send_id: Option<SendId>) -> Self {
        send_id.map_or(Self::Message(id), |send_id| Self::Send(id, send_id))
    }
}

pub(crate) struct Tracker {
    shared: Arc<Shared>,
    _background: JoinSet<()>,
}

struct Shared {
    client: Client,
    agent: Name,
    state: Mutex<State>,
    has_unqueried: Notify,
}

struct State {
    waiters: HashMap<Subject, watch::Sender<Option<Result<()>>>>,
    unqueried: HashSet<Subject>,
    recent_endings: Cache<Subject, Option<Failure>>,
}

impl Tracker {
    pub(crate) fn start(client: Client, agent: Name) -> Self {
        let state = State {
            waiters: HashMap::new(),
            unqueried: HashSet::new(),
            recent_endings: Cache::new(RECENT_ENDING_CAPACITY),
        };
        let shared = Arc::new(Shared {
            client,
            agent,
            state: Mutex::new(state),
            has_unqueried: Notify::new(),
        });
        Self { _background: JoinSet::from_iter([shared.clone().track_subjects()]), shared }
    }

    /// Returns once the message is delivered.
    pub(crate) async fn wait_for_end(&self, subject: Subject) -> Result<()> {
        let mut receiver = {
            let mut state = lock_mutex(&self.shared.state);
            if let Some(failure) = state.recent_endings.get(&subject) {
                return convert_failure(*failure);
            }
            if !state.waiters.contains_key(&subject) {
                state.unqueried.insert(subject);
                self.shared.has_unqueried.notify_one();
            }
            state.waiters.entry(subject).or_default().subscribe()
        };
        let result = receiver.wait_for(Option::is_some).await;
        result.ok().and_then(|result| result.clone()).unwrap_or(Err(Error::Closed))
    }

    pub(crate) fn forget_ending(&self, subject: Subject) {
        lock_mutex(&self.shared.state).recent_endings.remove(&subject);
    }
}

impl Shared {
    /// An error is no subject's ending. The next waiter starts the tracker again.
    async fn track_subjects(self: Arc<Self>) {
        loop {
            if let Err(error) = self.follow_subjects().await {
                for (_, waiter) in lock_mutex(&self.state).waiters.drain() {
                    waiter.send_replace(Some(Err(error.clone())));
                }
            }
            while lock_mutex(&self.state).waiters.is_empty() {
                self.has_unqueried.notified().await;
            }
        }
    }

    /// Returns once the tracker is idle.
    async fn follow_subjects(&self) -> Result<()> {
        let types = vec![EventType::Outcome];
        let request =
            EventsRequest { types, agent: Some(self.agent.clone()), ..Default::default() };
        let stream = self.client.follow_events(request).await?;
        tokio::select! {
            Err(error) = self.read_events(stream) => Err(error),
            result = self.run_queries() => result,
        }
    }

    async fn read_events(&self, mut stream: EventStream) -> Result<std::convert::Infallible> {
        loop {
            match stream.receive_event().await?.data {
                EventData::Outcome(outcome) => {
                    self.record_outcome(Subject::Message(outcome.id), &outcome);
                    if let Some(send_id) = outcome.send_id {
                        self.record_outcome(Subject::Send(outcome.id, send_id), &outcome);
                    }
                }
                EventData::Gap => {
                    let mut state = lock_mutex(&self.state);
                    state.unqueried = state.waiters.keys().copied().collect();
                    self.has_unqueried.notify_one();
                }
                _ => {}
            }
        }
    }

    async fn run_queries(&self) -> Result<()> {
        loop {
            let subjects = std::mem::take(&mut lock_mutex(&self.state).unqueried);
            let mut messages = Vec::new();
            let build_key = |id, send_id| MessageKey { agent: self.agent.clone(), id, send_id };
            for subject in subjects {
                match subject {
                    Subject::Message(id) => messages.push(build_key(id, None)),
                    Subject::Send(id, send_id) => messages.push(build_key(id, Some(send_id))),
                }
            }
            for chunk in messages.chunks(MAX_BATCH_ITEMS) {
                let request = OutcomesRequest {
                    messages: chunk.to_vec(),
                    wait_ms: 0,
                    until: WaitCondition::AllFinal,
                };
                let outcomes = retry_call(|| self.client.wait_for_outcomes(&request)).await?;
                for (key, outcome) in chunk.iter().zip(outcomes) {
                    self.record_outcome(Subject::from_message(key.id, key.send_id), &outcome);
                }
            }
            while tokio::time::timeout(IDLE_TIMEOUT, self.has_unqueried.notified()).await.is_err() {
                if lock_mutex(&self.state).waiters.is_empty() {
                    return Ok(());
                }
            }
            tokio::time::sleep(QUERY_DELAY).await;
        }
    }

    fn record_outcome(&self, subject: Subject, outcome: &Outcome) {
        if outcome.is_final() {
            self.record_end(subject, outcome.failure);
        }
    }

    fn record_end(&self, subject: Subject, failure: Option<Failure>) {
        let mut state = lock_mutex(&self.state);
        state.unqueried.remove(&subject);
        state.recent_endings.insert(subject, failure);
        if let Some(waiter) = state.waiters.remove(&subject) {
            waiter.send_replace(Some(convert_failure(failure)));
        }
    }
}

fn convert_failure(failure: Option<Failure>) -> Result<()> {
    failure.map_or(Ok(()), |failure| Err(Error::Failed(failure)))
}
