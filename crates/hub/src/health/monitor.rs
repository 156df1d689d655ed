//! Turns changes of the hub's health into log lines and alerts.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AlertKind, HubId, Instant};

use super::{Finding, Severity};
use crate::{Context, Event};

/// The first disconnection can be the close of an idle link. The second is a failed dial.
const UNREACHABLE_DISCONNECT_COUNT: u32 = 2;

pub(crate) struct HealthMonitor {
    next_check_at: Instant,
    previous_findings: Vec<Finding>,
    /// When the alert of each present condition and hub is due, or `None` once it is raised.
    alert_times: BTreeMap<(AlertKind, HubId), Option<Instant>>,
    /// The disconnections from each hub since its link last opened.
    disconnect_counts: HashMap<HubId, u32>,
}

impl HealthMonitor {
    pub fn start(context: &Context) -> Self {
        Self {
            next_check_at: context.io.now.monotonic + context.config.health_check_interval,
            previous_findings: Vec::new(),
            alert_times: BTreeMap::new(),
            disconnect_counts: HashMap::default(),
        }
    }

    /// When [`Self::record_findings`] is due.
    pub fn next_timeout(&self) -> Instant {
        self.next_check_at
    }

    /// Whether a dial of `hub` has failed since its link was last open.
    pub fn is_unreachable(&self, hub: HubId) -> bool {
        self.disconnect_counts.get(&hub).is_some_and(|count| *count >= UNREACHABLE_DISCONNECT_COUNT)
    }

    pub fn handle_event(&mut self, context: &Context, event: &Event) {
        let (Event::PeerConnected { hub } | Event::PeerDisconnected { hub }) = *event else {
            return;
        };
        let was_unreachable = self.is_unreachable(hub);
        let count = self.disconnect_counts.entry(hub).or_default();
        *count = match event {
            Event::PeerConnected { .. } => 0,
            _ => count.saturating_add(1),
        };
        let Some(entry) = context.federation.get_hub(hub) else { return };
        let (peer, address) = (&entry.name, entry.select_address(&context.config.peer_addresses));
        match (was_unreachable, self.is_unreachable(hub)) {
            (false, true) => tracing::warn!(%peer, ?address, "a peer is unreachable"),
            (true, false) => tracing::info!(%peer, "a peer is reachable again"),
            _ => {}
        }
    }

    pub fn record_findings(&mut self, context: &mut Context, findings: Vec<Finding>) {
        let now = context.io.now.monotonic;
        self.next_check_at = now + context.config.health_check_interval;
        let previous_times = std::mem::take(&mut self.alert_times);
        for (index, finding) in findings.iter().enumerate() {
            log_change(self.previous_findings.get(index), finding);
            let hubs = if finding.hubs.is_empty() { &[context.hub_id] } else { &finding.hubs[..] };
            let keys =
                finding.alerts.iter().flat_map(|&kind| hubs.iter().map(move |&hub| (kind, hub)));
            for key @ (kind, _) in keys {
                let delay = get_alert_delay(context, kind);
                let mut due_at = previous_times.get(&key).copied().unwrap_or(Some(now + delay));
                if due_at.take_if(|due_at| *due_at <= now).is_some() {
                    context.raise_alert(kind, None, finding.message.clone());
                }
                self.alert_times.insert(key, due_at);
            }
        }
        self.previous_findings = findings;
    }
}

/// Returns how long a condition lasts before the hub raises `kind`.
fn get_alert_delay(context: &Context, kind: AlertKind) -> Duration {
    match kind {
        // Cosigners report a duplicate only once it has lasted.
        AlertKind::HubClone => Duration::ZERO,
        // 15 minutes by default, which leaves hours until the absent hub's notices expire.
        AlertKind::Failover => context.config.settings.notice_ttl / 24,
        // More than another hub's restart.
        _ => Duration::from_mins(1),
    }
}

fn log_change(previous: Option<&Finding>, finding: &Finding) {
    let Finding { check, severity, title, message: detail, .. } = finding;
    match (previous, severity) {
        (None, Severity::Ok) => {}
        (Some(previous), _) if previous.title == *title => {}
        (_, Severity::Ok) => tracing::info!(%check, ?detail, "a health check passes again"),
        _ => tracing::warn!(%check, ?detail, "a health check fails"),
    }
}
