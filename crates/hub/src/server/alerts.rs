//! The admin API's routes for alerts. They read one page per step, so they do not delay the relay.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use axum::Json;
use axum::extract::Query;
use serde::{Deserialize, Serialize};
use tokio::sync::MutexGuard;
use zoweave_protocol::{AlertKind, InvitationId};
use zoweave_runtime::alerts::NumberedAlert;

use super::admin::{AdminError, AdminState, run_command};
use super::queries::{Admin, JsonResult};
use crate::Command;

const ALERTS_PER_PAGE: usize = 256;

/// The alerts of one kind and invitation.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AlertGroup {
    pub alert_count: u64,
    pub first_number: u64,
    pub latest: NumberedAlert,
    pub invitation_label: Option<String>,
}

/// Built at the first request and extended by later ones, so a hub that nobody watches has none.
#[derive(Clone, Default)]
pub(super) struct AlertSummary {
    groups: BTreeMap<(AlertKind, Option<InvitationId>), AlertGroup>,
    next_number: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AlertQuery {
    before: Option<u64>,
    limit: Option<usize>,
    kind: Option<AlertKind>,
    invitation: Option<InvitationId>,
}

impl AlertQuery {
    fn matches_alert(&self, alert: &NumberedAlert) -> bool {
        self.kind.is_none_or(|kind| kind == alert.alert.kind)
            && (self.invitation.is_none() || self.invitation == alert.invitation)
    }
}

/// Returns the latest matching alerts, oldest first.
pub(super) async fn list_alerts(
    state: Admin,
    query: Query<AlertQuery>,
) -> JsonResult<Vec<NumberedAlert>> {
    let summary = update_summary(&state).await?;
    let groups = summary.groups.values().filter(|group| query.matches_alert(&group.latest));
    let (start, end) = groups.fold((u64::MAX, 0), |(start, end), group| {
        (start.min(group.first_number), end.max(group.latest.number + 1))
    });
    drop(summary);
    let mut alerts = Vec::new();
    visit_alerts(&state, start..end.min(query.before.unwrap_or(end)), |alert| {
        if query.limit == Some(alerts.len()) {
            return ControlFlow::Break(());
        }
        alerts.extend(query.matches_alert(&alert).then_some(alert));
        ControlFlow::Continue(())
    })
    .await?;
    alerts.reverse();
    Ok(Json(alerts))
}

/// Returns the group with the latest alert first.
pub(super) async fn list_alert_groups(state: Admin) -> JsonResult<Vec<AlertGroup>> {
    let mut groups = Vec::from_iter(update_summary(&state).await?.groups.values().cloned());
    groups.sort_by_key(|group| Reverse(group.latest.number));
    if groups.iter().any(|group| group.latest.invitation.is_some()) {
        let records = state.read_invitations().await?;
        for group in &mut groups {
            let record = records.iter().find(|record| Some(record.id) == group.latest.invitation);
            group.invitation_label = record.map(|record| record.label.clone());
        }
    }
    Ok(Json(groups))
}

async fn update_summary(state: &AdminState) -> Result<MutexGuard<'_, AlertSummary>, AdminError> {
    let mut summary = state.alert_summary.lock().await;
    // A request can be canceled between two pages.
    let mut updated = summary.clone();
    visit_alerts(state, summary.next_number..u64::MAX, |alert| {
        updated.add_alert(alert);
        ControlFlow::Continue(())
    })
    .await?;
    *summary = updated;
    Ok(summary)
}

impl AlertSummary {
    fn add_alert(&mut self, alert: NumberedAlert) {
        let (key, first_number) = ((alert.alert.kind, alert.invitation), alert.number);
        self.next_number = self.next_number.max(alert.number + 1);
        let group = self.groups.entry(key).or_insert_with(|| AlertGroup {
            alert_count: 0,
            first_number,
            latest: alert.clone(),
            invitation_label: None,
        });
        group.alert_count += 1;
        group.first_number = group.first_number.min(alert.number);
        if alert.number > group.latest.number {
            group.latest = alert;
        }
    }
}

/// Passes the stored alerts with these `numbers` to `visit`, newest first.
async fn visit_alerts(
    state: &AdminState,
    mut numbers: Range<u64>,
    mut visit: impl FnMut(NumberedAlert) -> ControlFlow<()>,
) -> Result<(), AdminError> {
    while !numbers.is_empty() {
        let command = Command::ListAlerts { before: numbers.end, limit: ALERTS_PER_PAGE };
        let page = run_command!(state, command, Alerts)?;
        numbers.end = page.first().map_or(0, |alert| alert.number);
        let mut alerts = page.into_iter().rev().take_while(|alert| alert.number >= numbers.start);
        if alerts.try_for_each(&mut visit).is_break() {
            break;
        }
    }
    Ok(())
}
