//! Asks every hub of the federation whether it has received a set of rotations.

use std::time::Duration;

use futures_util::StreamExt;
use serde::Serialize;
use zoweave_client::types::AgentInfo;
use zoweave_node::NodeConfig;
use zoweave_protocol::HubEntry;
use zoweave_protocol::wire::lookup::{AnswerStatus, Query, QueryMode};
use zoweave_runtime::unauthenticated::UnauthenticatedClient;

/// A broadcast reaches a connected hub within a few round trips.
const HUB_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Stays well below the usual limit of 1,024 open files.
const MAX_CONCURRENT_HUB_COUNT: usize = 256;
/// A hub answers this many queries from an unauthenticated client at once. Beyond it, an even sample is checked.
const MAX_CHECKED_COUNT: usize = 10_000;
const MAX_PRINTED_HUB_COUNT: usize = 10;

/// What the hubs say they have. A node that is connected to a complete hub rejects the old keys.
#[derive(Debug, Default, Serialize)]
pub struct Spread {
    pub checked_rotation_count: usize,
    pub complete_hubs: Vec<String>,
    pub incomplete_hubs: Vec<String>,
    pub unreachable_hubs: Vec<String>,
}

pub async fn measure_spread(config: &NodeConfig, agents: &[&AgentInfo]) -> Spread {
    let sample: Vec<_> =
        agents.iter().copied().step_by(agents.len().div_ceil(MAX_CHECKED_COUNT).max(1)).collect();
    let mut spread = Spread { checked_rotation_count: sample.len(), ..Spread::default() };
    let mut answers = futures_util::stream::iter(config.federation.hubs())
        .map(async |hub| {
            let address = hub.select_address(&config.peer_addresses);
            let mut missing_count = None;
            tokio::time::timeout(HUB_TIMEOUT, poll_hub(hub, address, &sample, &mut missing_count))
                .await
                .ok();
            (hub.name.clone(), missing_count)
        })
        .buffered(MAX_CONCURRENT_HUB_COUNT);
    while let Some((name, missing_count)) = answers.next().await {
        match missing_count {
            Some(0) => spread.complete_hubs.push(name),
            Some(_) => spread.incomplete_hubs.push(name),
            None => spread.unreachable_hubs.push(name),
        }
    }
    spread
}

/// Updates `missing_count` after each answer, until it is 0 or the link fails.
async fn poll_hub(
    hub: &HubEntry,
    address: &str,
    agents: &[&AgentInfo],
    missing_count: &mut Option<usize>,
) {
    let Ok(mut client) = UnauthenticatedClient::connect(address, hub.id).await else { return };
    let build_query = |agent: &&AgentInfo| Query {
        tag: 0,
        agent: agent.id,
        home: hub.id,
        known_tip: Some(agent.tip),
        mode: QueryMode::Broadcast,
    };
    let mut queries: Vec<_> = agents.iter().map(build_query).collect();
    while let Ok(answers) = client.send_queries(&queries).await {
        let mut statuses = answers.into_iter().map(|answer| answer.status);
        queries.retain(|_| statuses.next() != Some(AnswerStatus::Received));
        *missing_count = Some(queries.len());
        if queries.is_empty() {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl std::fmt::Display for Spread {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { checked_rotation_count, complete_hubs, incomplete_hubs, unreachable_hubs } =
            self;
        let hub_count = complete_hubs.len() + incomplete_hubs.len() + unreachable_hubs.len();
        write!(
            formatter,
            "The revocation has reached {} of {hub_count} hubs (rotations checked: {checked_rotation_count}).",
            complete_hubs.len()
        )?;
        for (label, names) in [("Incomplete", incomplete_hubs), ("Unreachable", unreachable_hubs)] {
            if !names.is_empty() {
                let printed = &names[..names.len().min(MAX_PRINTED_HUB_COUNT)];
                let ellipsis = if printed.len() < names.len() { ", ..." } else { "" };
                write!(formatter, "\n{label} ({}): {}{ellipsis}", names.len(), printed.join(", "))?;
            }
        }
        Ok(())
    }
}
