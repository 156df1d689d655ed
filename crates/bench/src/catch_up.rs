//! The time from a restored hub's start to its first notice, by the size of what it lost.

use std::path::Path;

use anyhow::{Result, ensure};
use zoweave_lab::history::{Change, History, LookupAnswer, MILLISECOND, Record, Time};
use zoweave_lab::plan::ProcessKey;

use crate::lab::record_scenario;
use crate::results::Results;
use crate::roofline::Primitives;

const CATCH_UP: &str = include_str!("../../../scenarios/benchmarks/catch-up.toml");

/// The changed logs and the round trip in milliseconds of each restore in the scenario.
const RESTORES: [(u32, u32); 6] =
    [(0, 0), (0, 300), (300, 0), (300, 300), (100_000, 0), (100_000, 300)];

pub async fn measure_catch_up(
    binary: &Path,
    costs: &Primitives,
    results: &mut Results,
) -> Result<()> {
    let (_, history) = record_scenario(binary, &CATCH_UP.parse()?).await?;
    let starts = list_restarts(&history);
    ensure!(starts.len() == RESTORES.len(), "hub 0 was restarted {} times", starts.len());
    for (index, (log_count, round_trip_ms)) in RESTORES.into_iter().enumerate() {
        let end = starts.get(index + 1).copied().unwrap_or(Time::MAX);
        let duration = find_first_notice(&history, starts[index]..end)
            .map_or(f64::INFINITY, |time| (time - starts[index]) as f64 / MILLISECOND as f64);
        results.add_comparison(
            &format!("Catch-up, {log_count} logs, round trip {round_trip_ms} ms: ms to a notice"),
            duration,
            "roofline",
            costs.estimate_catch_up_ms(log_count, round_trip_ms.into()),
        );
    }
    Ok(())
}

fn list_restarts(history: &History) -> Vec<Time> {
    let times = history.records().filter_map(|record| match record {
        Record::Process(record)
            if record.process == ProcessKey::Hub(0) && record.change == Change::Started =>
        {
            Some(record.time)
        }
        _ => None,
    });
    times.filter(|time| *time > 0).collect()
}

fn find_first_notice(history: &History, period: std::ops::Range<Time>) -> Option<Time> {
    let times = history.records().filter_map(|record| match record {
        Record::Lookup(lookup)
            if lookup.hub == 0 && matches!(lookup.answer, LookupAnswer::Notice(_)) =>
        {
            Some(lookup.time)
        }
        _ => None,
    });
    times.filter(|time| period.contains(time)).min()
}
