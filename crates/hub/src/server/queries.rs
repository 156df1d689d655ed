//! The admin API's read-only routes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use zoweave_protocol::AgentId;

use super::admin::{AdminError, AdminState, run_command};
use super::{InvitationRecord, alerts};
use crate::Command;
use crate::inspection::{AgentHistory, AgentSummary, Fork, InvitationUsage, Page};
use crate::relay::Usage;
use crate::status::{HubStatus, PeerInfo};

const LISTED_MAILBOX_COUNT: usize = 25;

pub(super) type Admin = State<Arc<AdminState>>;
pub(super) type JsonResult<T> = Result<Json<T>, AdminError>;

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

#[derive(Debug, Serialize, Deserialize)]
pub struct InvitationInfo {
    #[serde(flatten)]
    pub record: InvitationRecord,
    /// Absent if the hub is not running.
    #[serde(flatten)]
    pub usage: Option<InvitationUsage>,
}

pub(super) fn build_router() -> Router<Arc<AdminState>> {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/peers", get(list_peers))
        .route("/v1/mailboxes", get(list_largest_mailboxes))
        .route("/v1/agents", get(list_agents))
        .route("/v1/agents/{id}", get(get_agent))
        .route("/v1/alerts", get(alerts::list_alerts))
        .route("/v1/alert-groups", get(alerts::list_alert_groups))
        .route("/v1/invitations", get(list_invitations))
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

/// Whoever has the hub's key can issue an invitation that no record lists. Those in use come last.
async fn list_invitations(state: Admin) -> JsonResult<Vec<InvitationInfo>> {
    let (mut totals, mut after) = (BTreeMap::<_, InvitationUsage>::new(), None);
    loop {
        let page = run_command!(state, Command::CountInvitationUsage { after }, InvitationUsage)?;
        for (id, usage) in page.items {
            let total = totals.entry(id).or_default();
            total.link_count += usage.link_count;
            total.agent_count += usage.agent_count;
            total.is_revoked |= usage.is_revoked;
        }
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    let revoked_ids =
        Vec::from_iter(totals.iter().filter(|(_, usage)| usage.is_revoked).map(|(id, _)| *id));
    let directory = state.directory.clone();
    let task = tokio::task::spawn_blocking(move || directory.merge_revocations(&revoked_ids));
    let records = task.await.expect("merging records does not panic");
    let listed: Vec<_> = (records.map_err(AdminError::File)?.into_iter())
        .map(|record| (totals.remove(&record.id).unwrap_or_default(), record))
        .collect();
    let unlisted = totals.into_iter().map(|(id, usage)| (usage, InvitationRecord::unlisted(id)));
    let invitations = listed.into_iter().chain(unlisted);
    Ok(Json(
        invitations.map(|(usage, record)| InvitationInfo { record, usage: Some(usage) }).collect(),
    ))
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
