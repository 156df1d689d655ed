//! The durable, bounded list of a process's alerts.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::Cache;
use zoweave_protocol::{AgentId, Alert, AlertKind, Digest, Instant, InvitationId, Timestamp};

use crate::machine::Io;
use crate::store::{Store, Table, table_ids};

/// Holds one alert for each agent of the largest supported hub. Older alerts are deleted.
const MAX_ALERT_COUNT: u64 = 131_072;
/// An alert that repeats within this time is recorded once. Without an agent, its detail must repeat too.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
const RECENT_ALERT_CAPACITY: usize = 4096;
/// Keeps a webhook request near 150 KiB.
const MAX_DELIVERY_ALERT_COUNT: usize = 400;

const ALERTS: Table<u64, Alert> = Table::new(table_ids::ALERTS);
const ALERT_INVITATIONS: Table<u64, InvitationId> = Table::new(table_ids::ALERT_INVITATIONS);
const NEXT_ALERT_NUMBER: Table<(), u64> = Table::new(table_ids::NEXT_ALERT_NUMBER);
/// The number of the first alert that the webhook has not delivered.
const FIRST_UNDELIVERED_ALERT: Table<(), u64> = Table::new(table_ids::FIRST_UNDELIVERED_ALERT);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NumberedAlert {
    /// The position in the log. A restore can repeat it.
    pub number: u64,
    #[serde(flatten)]
    pub alert: Alert,
    /// At a hub, the invitation of the node that caused the alert.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub invitation: Option<InvitationId>,
    /// What the operator should do.
    pub action: String,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AlertStatistics {
    /// Since the process started.
    pub raised_counts: BTreeMap<AlertKind, u64>,
    pub last_raised_at: BTreeMap<AlertKind, Timestamp>,
    /// The stored alerts that no webhook has accepted.
    pub undelivered_count: u64,
}

pub struct AlertLog {
    next_number: u64,
    /// For each kind, how many alerts this process has raised, and when it raised the last.
    raised: BTreeMap<AlertKind, (u64, Timestamp)>,
    recent: Cache<(AlertKind, Option<AgentId>, Option<Digest>), Instant>,
}

impl AlertLog {
    pub fn load(store: &Store) -> Self {
        let next_number = store.get(&NEXT_ALERT_NUMBER, &()).unwrap_or(0);
        Self { next_number, raised: BTreeMap::new(), recent: Cache::new(RECENT_ALERT_CAPACITY) }
    }

    /// Logs and stores an alert. Returns false instead if it repeats a recent one.
    pub fn raise<R>(
        &mut self,
        io: &mut Io<R>,
        kind: AlertKind,
        agent: Option<AgentId>,
        detail: String,
    ) -> bool {
        self.raise_for_invitation(io, kind, agent, None, detail)
    }

    /// As [`Self::raise`], and names the `invitation` of the node that caused the alert.
    pub fn raise_for_invitation<R>(
        &mut self,
        io: &mut Io<R>,
        kind: AlertKind,
        agent: Option<AgentId>,
        invitation: Option<InvitationId>,
        detail: String,
    ) -> bool {
        let now = io.now.monotonic;
        let key = (kind, agent, agent.is_none().then(|| Digest::hash_bytes(detail.as_bytes())));
        if self.recent.get(&key).is_some_and(|&raised_at| now < raised_at + REPEAT_INTERVAL) {
            return false;
        }
        self.recent.insert(key, now);
        tracing::warn!(
            kind = kind.as_str(),
            agent = agent.map(tracing::field::display),
            invitation = invitation.map(tracing::field::display),
            ?detail,
            "alert"
        );
        self.raised.insert(kind, (self.count_raised(kind) + 1, io.now.wall));
        let alert = Alert { kind, agent, detail, raised_at: io.now.wall };
        io.store.put(&ALERTS, &self.next_number, &alert);
        if let Some(invitation) = invitation {
            io.store.put(&ALERT_INVITATIONS, &self.next_number, &invitation);
        }
        if let Some(oldest_number) = self.next_number.checked_sub(MAX_ALERT_COUNT) {
            io.store.delete(&ALERTS, &oldest_number);
            io.store.delete(&ALERT_INVITATIONS, &oldest_number);
        }
        self.next_number += 1;
        io.store.put(&NEXT_ALERT_NUMBER, &(), &self.next_number);
        true
    }

    /// The number that the next alert will have.
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// Returns up to `limit` stored alerts with their numbers, starting at `first_number`.
    pub fn list_from(&self, store: &Store, first_number: u64, limit: usize) -> Vec<(u64, Alert)> {
        store.scan(&ALERTS, first_number.., limit)
    }

    /// Returns the latest `limit` alerts with a number below `before`, oldest first.
    pub fn list_before(&self, store: &Store, before: u64, limit: usize) -> Vec<NumberedAlert> {
        let rows = store.scan_reverse(&ALERTS, ..before, limit).into_iter().rev();
        rows.map(|row| describe_alert(store, row)).collect()
    }

    /// Records that the webhook has delivered the alerts up to `last_delivered`, and returns the
    /// next ones.
    pub fn read_undelivered(
        &self,
        store: &mut Store,
        last_delivered: Option<u64>,
    ) -> Vec<NumberedAlert> {
        if let Some(number) =
            last_delivered.filter(|number| *number >= read_first_undelivered(store))
        {
            store.put(&FIRST_UNDELIVERED_ALERT, &(), &(number + 1));
        }
        let rows = self.list_from(store, read_first_undelivered(store), MAX_DELIVERY_ALERT_COUNT);
        rows.into_iter().map(|row| describe_alert(store, row)).collect()
    }

    pub fn collect_statistics(&self, store: &Store) -> AlertStatistics {
        let undelivered_count = self.next_number.saturating_sub(read_first_undelivered(store));
        AlertStatistics {
            raised_counts: AlertKind::ALL.map(|kind| (kind, self.count_raised(kind))).into(),
            last_raised_at: self.raised.iter().map(|(&kind, &(_, time))| (kind, time)).collect(),
            undelivered_count: undelivered_count.min(MAX_ALERT_COUNT),
        }
    }

    fn count_raised(&self, kind: AlertKind) -> u64 {
        self.raised.get(&kind).map_or(0, |(count, _)| *count)
    }
}

fn describe_alert(store: &Store, (number, alert): (u64, Alert)) -> NumberedAlert {
    let invitation = store.get(&ALERT_INVITATIONS, &number);
    NumberedAlert { number, invitation, action: alert.kind.describe_action().to_owned(), alert }
}

fn read_first_undelivered(store: &Store) -> u64 {
    store.get(&FIRST_UNDELIVERED_ALERT, &()).unwrap_or(0)
}
