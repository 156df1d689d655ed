//! The report as tables for people.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use bytesize::ByteSize;

use super::periods::build_period_table;
use super::{Impersonation, Percentiles, Report};

const PROMISE_SUBJECTS: [&str; 5] =
    ["notices", "accepted messages", "restored agents", "messages", "forks"];

/// A header row, followed by the data rows.
pub(super) type Table = Vec<Vec<String>>;

macro_rules! build_row {
    ($($cell:expr),* $(,)?) => { vec![$($cell.to_string()),*] };
}
pub(super) use build_row;

impl Report {
    /// Returns the tables that have a data row.
    pub(super) fn build_tables(&self) -> Vec<Table> {
        let tables = [
            self.build_promise_table(),
            self.build_message_table(),
            self.build_task_table(),
            self.build_duration_table(),
            self.build_alert_table(),
            self.build_exemption_table(),
            self.build_forgery_table(),
            self.build_resource_table(),
            self.build_host_table(),
            build_period_table(&self.periods),
        ];
        let tables = tables.into_iter().chain(self.build_phase_tables());
        tables.chain([self.build_expectation_table()]).filter(|table| table.len() > 1).collect()
    }

    fn build_promise_table(&self) -> Table {
        let mut promises = vec![build_row!["promise", "violations", "checked"]];
        for ((promise, violations), subject) in self.violations.iter().zip(PROMISE_SUBJECTS) {
            promises.push(build_row![
                format!("{promise} ({subject})"),
                violations,
                self.checked[promise]
            ]);
        }
        promises
    }

    fn build_message_table(&self) -> Table {
        let mut messages = vec![build_row![
            "traffic",
            "scheduled",
            "refused",
            "backpressure",
            "delivered",
            "per second",
            "failed"
        ]];
        for (name, traffic) in &self.traffic {
            let name = name.escape_debug();
            messages.push(build_row![
                name,
                traffic.scheduled,
                traffic.refused,
                traffic.backpressure_refusals,
                traffic.delivered,
                format!("{:.1}", traffic.delivered_per_second),
                format_counts(&traffic.failed),
            ]);
        }
        messages
    }

    fn build_task_table(&self) -> Table {
        let mut tasks = vec![build_row!["tasks", "completed", "failed"]];
        for (name, traffic) in &self.traffic {
            let name = name.escape_debug();
            if traffic.tasks.completed > 0 || !traffic.tasks.failed.is_empty() {
                tasks.push(build_row![
                    name,
                    traffic.tasks.completed,
                    format_counts(&traffic.tasks.failed)
                ]);
            }
        }
        tasks
    }

    fn build_duration_table(&self) -> Table {
        let mut durations = vec![build_row!["milliseconds", "count", "p50", "p99", "max"]];
        let mut add_duration = |name: &str, Percentiles { count, p50, p99, max }| {
            if count > 0 {
                let [p50, p99, max] = [p50, p99, max].map(format_milliseconds);
                durations.push(build_row![name, count, p50, p99, max]);
            }
        };
        for (name, traffic) in &self.traffic {
            let name = name.escape_debug();
            add_duration(&format!("{name}: submit delay"), traffic.submit_delay_ms);
            add_duration(&format!("{name}: handler latency"), traffic.waits.handler_latency_ms);
            add_duration(&format!("{name}: latency"), traffic.waits.latency_ms);
            if traffic.waits.online_latency_ms != traffic.waits.latency_ms {
                add_duration(&format!("{name}: online latency"), traffic.waits.online_latency_ms);
            }
            if traffic.backpressure_refusals > 0 {
                add_duration(&format!("{name}: accepted latency"), traffic.accepted_latency_ms);
            }
        }
        add_duration("recovery", self.recovery_ms);
        add_duration("notice recovery", self.notice_recovery_ms);
        add_duration("mailbox recovery", self.mailbox_recovery_ms);
        add_duration("rotation", self.rotation_ms);
        add_duration("revocation", self.revocation_ms);
        durations
    }

    fn build_exemption_table(&self) -> Table {
        let mut exemptions = vec![build_row!["exemption", "failures"]];
        exemptions.extend(self.exemptions.iter().map(|(name, count)| build_row![name, count]));
        exemptions
    }

    fn build_alert_table(&self) -> Table {
        let mut alerts = vec![build_row!["alert", "agents"]];
        let raised_alerts = self.alerts.iter().filter(|(_, count)| **count > 0);
        alerts.extend(raised_alerts.map(|(name, count)| build_row![name, count]));
        alerts
    }

    fn build_forgery_table(&self) -> Table {
        let mut forgeries =
            vec![build_row!["impersonation", "sent", "rejected", "accepted", "after revocation"]];
        let Impersonation { sent, rejected, accepted, accepted_after_revocation } =
            self.impersonation;
        if sent > 0 {
            forgeries.push(build_row![
                "envelopes",
                sent,
                rejected,
                accepted,
                accepted_after_revocation
            ]);
        }
        forgeries
    }

    fn build_resource_table(&self) -> Table {
        let mut resources = vec![build_row!["processes", "CPU seconds", "peak memory", "disk"]];
        for (kind, totals) in &self.resources {
            let cpu_seconds = format!("{:.1}", totals.cpu_seconds);
            let (memory, disk) = (ByteSize(totals.peak_memory_bytes), ByteSize(totals.disk_bytes));
            resources.push(build_row![kind, cpu_seconds, memory, disk]);
        }
        resources
    }

    fn build_expectation_table(&self) -> Table {
        let mut expectations = vec![build_row!["expectation", "min", "max", "value", "result"]];
        for result in &self.expectations {
            let [min, max] = [result.min, result.max]
                .map(|bound| bound.map_or("-".to_owned(), |bound| bound.to_string()));
            let verdict = if result.holds { "holds" } else { "FAILS" };
            expectations.push(build_row![
                result.metric.escape_debug(),
                min,
                max,
                result.value,
                verdict
            ]);
        }
        expectations
    }

    pub(super) fn format_verdict(&self) -> String {
        format!(
            "{} (seed {}): {} with {} violations, {} false alerts and {} unexpected exits",
            self.name.escape_debug(),
            self.seed,
            if self.passed { "passed" } else { "FAILED" },
            self.violations.values().sum::<u64>(),
            self.false_alerts,
            self.unexpected_exits,
        )
    }

    pub(super) fn format_findings(&self) -> String {
        let mut text = String::new();
        for finding in &self.findings {
            text +=
                &format!("{}: {} (count {})\n", finding.category, finding.problem, finding.count);
            for lines in &finding.examples {
                text += &format!("  - {}\n", lines.join("\n    "));
            }
            text += "\n";
        }
        text
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        formatter.write_str(&self.format_findings())?;
        for table in self.build_tables() {
            let measure_column =
                |column: usize| table.iter().map(|row| row[column].chars().count()).max();
            let widths: Vec<usize> = (0..table[0].len()).filter_map(measure_column).collect();
            for row in &table {
                write!(formatter, "{:width$}", row[0], width = widths[0])?;
                for (cell, width) in row.iter().zip(&widths).skip(1) {
                    write!(formatter, "  {cell:>width$}")?;
                }
                writeln!(formatter)?;
            }
            writeln!(formatter)?;
        }
        write!(formatter, "{}\n\n{}", self.limit_method, self.format_verdict())
    }
}

pub(super) fn format_milliseconds(value: Option<f64>) -> String {
    value.map_or("infinite".to_owned(), |value| value.to_string())
}

fn format_counts(counts: &BTreeMap<String, u64>) -> String {
    let entries: Vec<_> =
        counts.iter().map(|(reason, count)| format!("{count} {reason}")).collect();
    if entries.is_empty() { "0".to_owned() } else { entries.join(", ") }
}
