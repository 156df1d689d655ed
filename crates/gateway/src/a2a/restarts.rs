//! The exposer's record of connectors' starts. A start is the only evidence that an earlier connector
//! was killed, since silence can also be an outage or a slow client.

use std::collections::VecDeque;

use tokio::sync::watch;
use zoweave_client::types::{AgentId, Name};

use super::wire::ConnectorRun;

const MAX_START_COUNT: usize = 1024;

/// The newest start is first.
#[derive(Clone, Default)]
pub(super) struct ConnectorStarts(watch::Sender<VecDeque<(AgentId, ConnectorRun)>>);

impl ConnectorStarts {
    pub fn record_start(&self, peer: AgentId, run: ConnectorRun) {
        self.0.send_modify(|starts| {
            starts.push_front((peer, run));
            starts.truncate(MAX_START_COUNT);
        });
    }

    /// Returns the id of the latest run of `peer` at the address of `run`, once it is not `known_id`.
    pub async fn wait_for_start(&self, peer: AgentId, run: &ConnectorRun, known_id: &Name) -> Name {
        let mut starts = self.0.subscribe();
        loop {
            let latest_id = (starts.borrow_and_update().iter())
                .find(|(agent, other)| *agent == peer && other.address_digest == run.address_digest)
                .map(|(_, latest)| latest.id.clone());
            if let Some(id) = latest_id.filter(|id| id != known_id) {
                return id;
            }
            starts.changed().await.expect("self holds the sender");
        }
    }
}
