//! The response to one scrape of `/metrics`.

use std::sync::atomic::Ordering::Relaxed;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use zoweave_protocol::Timestamp;

use super::{DiskSpace, DriverStatistics, LatencyHistogram, RECEIVED_FRAME_COUNT, SYNC_COUNT};
use crate::alerts::AlertStatistics;
use crate::config::CommonConfig;

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Label = [(&'static str, String); 1];

/// Names get the prefix `zoweave_`, and counters the suffix `_total`. Label values must come from a
/// fixed set, or name the hubs for which mail waits, so that an idle process has few series.
pub struct Metrics(Registry);

impl Metrics {
    /// Starts with the metrics that hubs and nodes share.
    pub fn new(config: &CommonConfig, driver: &DriverStatistics, alerts: &AlertStatistics) -> Self {
        let mut metrics = Self::measure_process(config);
        metrics.add_histogram("commit", "Time to make a commit durable", driver.commit_latency);
        metrics.add_histogram("step", "Time of one state machine step", driver.step_duration);
        metrics.add_counter("syncs", "Syncs of store files", SYNC_COUNT.load(Relaxed));
        let frame_count = RECEIVED_FRAME_COUNT.load(Relaxed);
        metrics.add_counter("received_frames", "Frames received on all links", frame_count);
        let raised = alerts.raised_counts.iter().map(|(kind, count)| (kind.as_str(), *count));
        metrics.add_counters("alerts", "Alerts raised", "kind", raised);
        metrics.add_gauges(
            "last_alert_timestamp_seconds",
            "When this process last raised an alert",
            "kind",
            alerts.last_raised_at.iter().map(|(kind, time)| (kind.as_str(), time.0 / 1000)),
        );
        let pending_count = config.alert_webhook.as_ref().map_or(0, |_| alerts.undelivered_count);
        metrics.add_gauge("webhook_pending_alerts", "Alerts awaiting the webhook", pending_count);
        metrics
    }

    /// Returns what is known while the state machine refuses commands for lack of disk space.
    pub fn for_full_disk(config: &CommonConfig) -> Self {
        let mut metrics = Self::measure_process(config);
        metrics.add_gauge("ready", "1 if /readyz succeeds", false);
        metrics
    }

    /// Returns what does not come from the state machine.
    pub fn measure_process(config: &CommonConfig) -> Self {
        let mut metrics = Self(Registry::with_prefix("zoweave"));
        let version = [(env!("CARGO_PKG_VERSION"), 1)];
        metrics.add_gauges("build_info", "The running version", "version", version);
        let dropped_count = crate::logging::count_dropped_lines();
        metrics.add_counter(
            "dropped_log_lines",
            "Log lines that stderr did not accept",
            dropped_count,
        );
        if let Ok(disk) = DiskSpace::measure(&config.data_directory) {
            metrics.add_gauge("disk_available_bytes", "Free data disk space", disk.available_bytes);
            metrics.add_gauge("disk_size_bytes", "Size of the data disk", disk.total_bytes);
        }
        if let Some(backup) = &config.backup
            && let Some(time) = backup.get_last_time()
        {
            let age = Timestamp::from(std::time::SystemTime::now()).duration_since(time);
            metrics.add_gauge("backup_age_seconds", "Age of the latest backup", age.as_secs());
            let interval = backup.interval.as_secs();
            metrics.add_gauge("backup_interval_seconds", "Time between backups", interval);
        }
        if let Some(byte_count) = read_resident_bytes() {
            metrics.add_gauge("resident_memory_bytes", "Resident memory", byte_count);
        }
        metrics
    }

    pub fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    pub fn add_gauge(&mut self, name: &str, help: &str, value: impl TryInto<i64>) {
        self.0.register(name, help, ConstGauge::new(value.try_into().unwrap_or(i64::MAX)));
    }

    /// Adds one counter for each value of `label`.
    pub fn add_counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        series: impl IntoIterator<Item = (impl ToString, u64)>,
    ) {
        let family = Family::<Label, Counter>::default();
        for (label_value, value) in series {
            family.get_or_create(&[(label, label_value.to_string())]).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    /// Adds one gauge for each value of `label`.
    pub fn add_gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        series: impl IntoIterator<Item = (impl ToString, u64)>,
    ) {
        let family = Family::<Label, Gauge>::default();
        for (label_value, value) in series {
            family.get_or_create(&[(label, label_value.to_string())]).set(value.cast_signed());
        }
        self.0.register(name, help, family);
    }

    /// Adds the gauges `{name}_age_seconds`. An absent time has the age 0.
    pub fn add_ages(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        now: Timestamp,
        times: impl IntoIterator<Item = (impl ToString, Option<Timestamp>)>,
    ) {
        let ages = (times.into_iter()).map(|(label_value, time)| {
            (label_value, now.duration_since(time.unwrap_or(now)).as_secs())
        });
        self.add_gauges(&format!("{name}_age_seconds"), help, label, ages);
    }

    /// Adds the histogram `{name}_duration_seconds`.
    pub fn add_histogram(&mut self, name: &str, help: &str, histogram: LatencyHistogram) {
        self.0.register(format!("{name}_duration_seconds"), help, histogram);
    }
}

impl IntoResponse for Metrics {
    fn into_response(self) -> Response {
        let mut body = String::new();
        text::encode(&mut body, &self.0).expect("writing to a string cannot fail");
        ([(CONTENT_TYPE, OPENMETRICS_TYPE)], body).into_response()
    }
}

impl EncodeMetric for LatencyHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let buckets = self.list_buckets();
        let count = buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum_seconds(), count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// Returns `None` on systems other than Linux.
fn read_resident_bytes() -> Option<usize> {
    let statistics = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: usize = statistics.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size())
}
