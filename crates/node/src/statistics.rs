//! What a node counts for its operator.

use std::collections::BTreeMap;

use zoweave_client::types::{EventData, Outcome};
use zoweave_protocol::{FailureReason, Timestamp};
use zoweave_runtime::alerts::AlertStatistics;
use zoweave_runtime::monitoring::DriverStatistics;
use zoweave_runtime::monitoring::LatencyHistogram;

#[derive(Debug, Clone)]
pub struct NodeStatistics {
    pub time: Timestamp,
    pub counters: NodeCounters,
    pub queues: QueueSizes,
    /// The pending messages, by the name of their recipient's hub if that is known.
    pub outbox_by_hub: BTreeMap<String, HubBacklog>,
    pub alerts: AlertStatistics,
    pub driver: DriverStatistics,
}

/// Totals since the process started.
#[derive(Debug, Clone, Default)]
pub struct NodeCounters {
    pub delivered_count: u64,
    /// From the send to `delivered`, without the messages of tasks.
    pub delivery_latency: LatencyHistogram,
    pub failed_counts: BTreeMap<FailureReason, u64>,
    pub received_count: u64,
    pub dead_letter_count: u64,
    pub rejected_envelope_count: u64,
    pub rotation_count: u64,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct HubBacklog {
    pub message_count: u64,
    pub byte_count: u64,
    pub oldest_created_at: Option<Timestamp>,
}

/// The unfinished messages of all agents.
#[derive(Debug, Clone, Copy)]
pub struct QueueSizes {
    pub outbox_message_count: u64,
    pub outbox_bytes: u64,
    pub inbox_message_count: u64,
    pub inbox_bytes: u64,
    /// Of the oldest message that waits for a consumer.
    pub inbox_oldest_accepted_at: Option<Timestamp>,
}

impl NodeCounters {
    pub(crate) fn count_event(&mut self, event: &EventData) {
        match event {
            EventData::Outcome(Outcome { failure: Some(failure), .. }) => {
                *self.failed_counts.entry(failure.reason).or_default() += 1;
            }
            EventData::Outcome(_) => self.delivered_count += 1,
            EventData::EnvelopeRejected { .. } => self.rejected_envelope_count += 1,
            EventData::Rotation { .. } => self.rotation_count += 1,
            _ => {}
        }
    }
}
