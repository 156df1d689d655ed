//! The admin API's read-only routes.

use std::cmp::Reverse;
use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::routing::get;
use axum::{Json, Router};
use serde::Deserialize;
use zoweave_protocol::AgentId;
use zoweave_runtime::alerts::NumberedAlert;

use super::admin::{AdminError, AdminState, run_command};
use crate::Command;
use crate::inspection::{AgentHistory, AgentSummary, Fork, Page};
use crate::relay::Usage;
use crate::status::{HubStatus, PeerInfo};

const LISTED_MAILBOX_COUNT: usize = 25;

type Admin = State<Arc<AdminState>>;
type JsonResult<T> = Result<Json<T>, AdminError>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageQuery {
    after: Option<AgentId>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HistoryQuery {
    before: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AlertQuery {
    before: Option<u64>,
    limit: Option<usize>,
}

pub(super) fn build_router() -> Router<Arc<AdminState>> {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/peers", get(list_peers))
        .route("/v1/mailboxes", get(list_largest_mailboxes))
        .route("/v1/agents", get(list_agents))
        .route("/v1/agents/{id}", get(get_agent))
        .route("/v1/alerts", get(list_alerts))
        .route("/v1/evidence", get(list_forks))
        .route("/v1/evidence/{id}", get(export_evidence))
}

async fn get_status(state: Admin) -> JsonResult<Box<HubStatus>> {
    run_command!(state, Command::GetStatus, Status).map(Json)
}

async fn list_peers(state: Admin) -> JsonResult<Vec<PeerInfo>> {
    run_command!(state, Command::ListPeers, Peers).map(Json)
}

/// Reads one page per step, so that many mailboxes do not delay the relay.
async fn list_largest_mailboxes(state: Admin) -> JsonResult<Vec<(AgentId, Usage)>> {
    let (mut largest, mut after) = (Vec::new(), None);
    loop {
        let page = run_command!(state, Command::ListMailboxes { after }, Mailboxes)?;
        let Some(&(last_agent, _)) = page.last() else { return Ok(Json(largest)) };
        after = Some(last_agent);
        largest.extend(page);
        largest.sort_by_key(|(_, usage)| Reverse(usage.byte_count));
        largest.truncate(LISTED_MAILBOX_COUNT);
    }
}

async fn list_agents(state: Admin, query: Query<PageQuery>) -> JsonResult<Page<AgentSummary>> {
    run_command!(state, Command::ListAgents { after: query.after }, Agents).map(Json)
}

async fn get_agent(
    state: Admin,
    Path(agent): Path<AgentId>,
    query: Query<HistoryQuery>,
) -> JsonResult<Box<AgentHistory>> {
    let history = run_command!(state, Command::GetAgent { agent, before: query.before }, Agent)?;
    history.map(Json).ok_or(AdminError::UnknownAgent(agent))
}

async fn list_alerts(state: Admin, query: Query<AlertQuery>) -> JsonResult<Vec<NumberedAlert>> {
    let (before, limit) = (query.before.unwrap_or(u64::MAX), query.limit.unwrap_or(usize::MAX));
    run_command!(state, Command::ListAlerts { before, limit }, Alerts).map(Json)
}

async fn list_forks(state: Admin, query: Query<PageQuery>) -> JsonResult<Page<Fork>> {
    run_command!(state, Command::ListForks { after: query.after }, Forks).map(Json)
}

async fn export_evidence(state: Admin, Path(agent): Path<AgentId>) -> Result<String, AdminError> {
    let evidence = run_command!(state, Command::GetEvidence(agent), Evidence)?;
    let evidence = evidence.ok_or(AdminError::NoEvidence(agent))?;
    // The machine shares this thread, and the export hashes every event of the log.
    let export = tokio::task::spawn_blocking(move || evidence.to_cesr());
    Ok(export.await.expect("exporting verified evidence does not panic"))
}
