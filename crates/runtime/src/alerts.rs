//! The durable, bounded list of a process's alerts.

use std::time::Duration;

use zoweave_protocol::collections::Cache;
use zoweave_protocol::{AgentId, Alert, AlertKind, Instant};

use crate::machine::Io;
use crate::store::{Store, Table};

/// Holds one alert for each agent of the largest supported hub. Older alerts are deleted.
const MAX_ALERT_COUNT: u64 = 131_072;
/// An alert that repeats for one agent within this time is recorded once.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
const RECENT_ALERT_CAPACITY: usize = 4096;

const ALERTS: Table<u64, Alert> = Table::new(1, "alerts");
const NEXT_ALERT_NUMBER: Table<(), u64> = Table::new(2, "next_alert_number");

pub struct AlertLog {
    next_number: u64,
    recent: Cache<(AlertKind, Option<AgentId>), Instant>,
}

impl AlertLog {
    pub fn load(store: &Store) -> Self {
        let next_number = store.get(&NEXT_ALERT_NUMBER, &()).unwrap_or(0);
        Self { next_number, recent: Cache::new(RECENT_ALERT_CAPACITY) }
    }

    /// Logs and stores an alert, and returns it unless it repeats a recent one.
    pub fn raise<R>(
        &mut self,
        io: &mut Io<R>,
        kind: AlertKind,
        agent: Option<AgentId>,
        detail: String,
    ) -> Option<Alert> {
        let now = io.now.monotonic;
        if self
            .recent
            .get(&(kind, agent))
            .is_some_and(|&raised_at| now < raised_at + REPEAT_INTERVAL)
        {
            return None;
        }
        self.recent.insert((kind, agent), now);
        tracing::warn!(
            kind = kind.as_str(),
            agent = agent.map(tracing::field::display),
            ?detail,
            "alert"
        );
        let alert = Alert { kind, agent, detail, raised_at: io.now.wall };
        io.store.put(&ALERTS, &self.next_number, &alert);
        if let Some(oldest_number) = self.next_number.checked_sub(MAX_ALERT_COUNT) {
            io.store.delete(&ALERTS, &oldest_number);
        }
        self.next_number += 1;
        io.store.put(&NEXT_ALERT_NUMBER, &(), &self.next_number);
        Some(alert)
    }

    /// The number that the next alert will have.
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// Returns up to `limit` stored alerts with their numbers, starting at `first_number`.
    pub fn list_from(&self, store: &Store, first_number: u64, limit: usize) -> Vec<(u64, Alert)> {
        store.scan(&ALERTS, first_number.., limit)
    }

    /// Returns the stored alerts, oldest first.
    pub fn list(&self, store: &Store) -> Vec<Alert> {
        store
            .scan(&ALERTS, ..self.next_number, usize::MAX)
            .into_iter()
            .map(|(_, alert)| alert)
            .collect()
    }
}
