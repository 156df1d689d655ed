//! Selects the active replica of a node.
//!
//! The client probes the other replicas, and switches once one of them is active. So it needs no
//! timeout for the current replica, which cannot distinguish a paused machine from a long poll.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{HeaderMap, Request};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::call_stream::CallStream;
use crate::connector::Connector;
use crate::types::{ErrorCode, ErrorResponse, ReplicaTerm, TERM_HEADER};
use crate::{Error, Result, lock_mutex};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a call waits until a replica is active. It exceeds a takeover's duration.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type Pool = hyper_util::client::legacy::Client<Connector, Full<Bytes>>;

#[derive(Debug)]
pub(crate) struct ReplicaSet {
    pub pool: Pool,
    replicas: Vec<Replica>,
    terms: Mutex<TermTracker>,
    selection: watch::Sender<Selection>,
    probes: Mutex<JoinSet<()>>,
}

#[derive(Debug)]
pub(crate) struct Replica {
    pub url: String,
    pub stream: Mutex<CallStream>,
}

#[derive(Debug, Clone, Default)]
struct Selection {
    index: usize,
    term: Option<ReplicaTerm>,
    /// Whether that replica is believed to be active.
    is_active: bool,
}

/// The highest term of each register that any response has had.
#[derive(Debug, Default)]
struct TermTracker {
    highest_numbers: HashMap<String, u64>,
    latest: Option<ReplicaTerm>,
}

impl ReplicaSet {
    pub fn new(urls: &[String], pool: Pool) -> Arc<Self> {
        let replicas =
            urls.iter().map(|url| Replica { url: url.clone(), stream: Mutex::default() });
        Arc::new(Self {
            pool,
            replicas: replicas.collect(),
            terms: Mutex::default(),
            selection: watch::Sender::default(),
            probes: Mutex::default(),
        })
    }

    pub fn has_several(&self) -> bool {
        self.replicas.len() > 1
    }

    pub fn get_replica(&self, index: usize) -> &Replica {
        &self.replicas[index]
    }

    pub fn get_current_url(&self) -> &str {
        &self.replicas[self.selection.borrow().index].url
    }

    /// Passes the active replica's index to `call`, and repeats it only if it had no effect.
    pub async fn call_active_replica<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        is_read_only: bool,
        call: impl Fn(usize) -> F,
    ) -> Result<T> {
        let has_replicas = self.has_several();
        let mut deadline = None;
        loop {
            let index =
                if has_replicas { self.find_active_replica(&mut deadline).await? } else { 0 };
            let error = match self.abort_on_switch(index, call(index)).await {
                Err(error) if has_replicas => error,
                result => return result,
            };
            let had_no_effect = match &error {
                Error::Transport { .. } => is_read_only,
                Error::Connect { .. } => true,
                // A replica answers so if its term ends during the call.
                error if is_read_only && error.code() == Some(ErrorCode::Unavailable) => {
                    self.probe_replica(index).await.is_none()
                }
                error => error.code() == Some(ErrorCode::NotActive),
            };
            if !had_no_effect || Instant::now() >= start_deadline(&mut deadline) {
                return Err(error);
            }
            self.selection.send_modify(|selection| selection.is_active &= selection.index != index);
        }
    }

    /// Fails `call` once another replica than `index` is selected.
    pub async fn abort_on_switch<T>(
        &self,
        index: usize,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut selection = self.selection.subscribe();
        let switch =
            async { selection.wait_for(|selection| selection.index != index).await.is_ok() };
        tokio::select! {
            biased;
            _ = switch, if self.has_several() => {
                let url = self.replicas[index].url.clone();
                Err(Error::Transport { url, cause: "another replica is active".into() })
            }
            result = call => result,
        }
    }

    /// Returns the response's term.
    pub fn record_term(&self, headers: &HeaderMap) -> Option<ReplicaTerm> {
        let term: ReplicaTerm = headers.get(TERM_HEADER)?.to_str().ok()?.parse().ok()?;
        let mut terms = lock_mutex(&self.terms);
        let highest_number = terms.highest_numbers.entry(term.register_id.clone()).or_default();
        if term.number >= *highest_number {
            *highest_number = term.number;
            terms.latest = Some(term.clone());
        }
        Some(term)
    }

    pub fn is_superseded(&self, term: Option<&ReplicaTerm>) -> bool {
        term.is_some_and(|term| {
            lock_mutex(&self.terms).highest_numbers.get(&term.register_id) > Some(&term.number)
        })
    }

    /// Fails if a response of the replica `index` with this `term` must be discarded.
    pub fn check_term(&self, index: usize, term: Option<&ReplicaTerm>) -> Result<()> {
        if !self.is_superseded(term) {
            return Ok(());
        }
        let url = self.replicas[index].url.clone();
        Err(Error::Transport { url, cause: "its response has a superseded term".into() })
    }

    /// Starts a request that has the highest term.
    pub fn build_request(&self, index: usize, path: &str) -> hyper::http::request::Builder {
        let builder = Request::builder().uri(format!("{}{path}", self.replicas[index].url));
        match &lock_mutex(&self.terms).latest {
            Some(term) => builder.header(TERM_HEADER, term.to_string()),
            None => builder,
        }
    }

    async fn find_active_replica(
        self: &Arc<Self>,
        deadline: &mut Option<Instant>,
    ) -> Result<usize> {
        self.start_probes();
        let mut receiver = self.selection.subscribe();
        if let Selection { index, is_active: true, .. } = *receiver.borrow() {
            return Ok(index);
        }
        let selection = receiver.wait_for(|selection| selection.is_active);
        match timeout_at(start_deadline(deadline), selection).await {
            Ok(Ok(selection)) => Ok(selection.index),
            _ => Err(Error::Connect {
                url: Vec::from_iter(self.replicas.iter().map(|replica| &*replica.url)).join(","),
                cause: format!("no replica was active within {TAKEOVER_TIMEOUT:?}"),
            }),
        }
    }

    /// The probes end with the set, or with their runtime.
    fn start_probes(self: &Arc<Self>) {
        let mut probes = lock_mutex(&self.probes);
        if probes.is_empty() || probes.try_join_next().is_some() {
            *probes = JoinSet::from_iter(
                (0..self.replicas.len()).map(|index| watch_replica(Arc::downgrade(self), index)),
            );
        }
    }

    /// Keeps a current replica that is also active, as when two URLs lead to one process.
    async fn consider_replica(&self, index: usize) {
        let previous = self.selection.borrow().clone();
        if previous.is_active && previous.index == index {
            return;
        }
        let Some(candidate) = self.probe_replica(index).await else { return };
        let previous = self.selection.borrow().clone();
        let is_in_use = previous.is_active && !self.is_superseded(previous.term.as_ref());
        if is_in_use && self.probe_replica(previous.index).await.is_some() {
            return;
        }
        self.selection.send_modify(|selection| {
            if selection.index == previous.index {
                *selection = candidate;
            }
        });
        if previous.index != index {
            lock_mutex(&self.replicas[previous.index].stream).detach_connection();
        }
    }

    /// Returns the replica's selection if it is active, even if it is not ready.
    async fn probe_replica(&self, index: usize) -> Option<Selection> {
        let probe = async {
            let request = self.build_request(index, "/readyz").body(Full::default()).ok()?;
            let (head, body) = self.pool.request(request).await.ok()?.into_parts();
            let term = self.record_term(&head.headers);
            let refusal = serde_json::from_slice(&body.collect().await.ok()?.to_bytes());
            let is_unready =
                |response: ErrorResponse| response.error.code == ErrorCode::Unavailable;
            let is_active = head.status.is_success() || refusal.is_ok_and(is_unready);
            (is_active && !self.is_superseded(term.as_ref())).then_some(Selection {
                index,
                term,
                is_active,
            })
        };
        timeout(PROBE_TIMEOUT, probe).await.ok()?
    }
}

fn start_deadline(deadline: &mut Option<Instant>) -> Instant {
    *deadline.get_or_insert_with(|| Instant::now() + TAKEOVER_TIMEOUT)
}

async fn watch_replica(set: Weak<ReplicaSet>, index: usize) {
    while let Some(set) = set.upgrade() {
        set.consider_replica(index).await;
        drop(set);
        sleep(PROBE_INTERVAL).await;
    }
}
