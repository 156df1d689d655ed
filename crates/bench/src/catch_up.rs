//! The time from a restored hub's start to its first notice and until it is current, by
//! the size of what it lost.

use std::ops::Range;
use std::path::Path;

use anyhow::{Result, ensure};
use zoweave_lab::history::{Change, History, LookupAnswer, MILLISECOND, Process, Record, Time};
use zoweave_lab::plan::ProcessKey;

use crate::lab::record_scenario;
use crate::results::Results;
use crate::roofline::Primitives;

const CATCH_UP: &str = include_str!("../../../scenarios/benchmarks/catch-up.toml");

/// The changed logs and the round trip in milliseconds of each restore in the scenario.
const RESTORES: [(u32, u32); 6] =
    [(0, 0), (0, 300), (300, 0), (300, 300), (100_000, 0), (100_000, 300)];

pub async fn measure_catch_up(binary: &Path, results: &mut Results) -> Result<()> {
    let costs = &Primitives::measure(binary, results).await?;
    let (_, history) = record_scenario(binary, &CATCH_UP.parse()?).await?;
    let starts = list_restarts(&history);
    ensure!(starts.len() == RESTORES.len(), "hub 0 was restarted {} times", starts.len());
    for (index, (log_count, round_trip_ms)) in RESTORES.into_iter().enumerate() {
        let end = starts.get(index + 1).copied().unwrap_or(Time::MAX);
        let duration =
            convert_delay(starts[index], find_first_notice(&history, starts[index]..end));
        let name = format!("Catch-up, {log_count} logs, round trip {round_trip_ms} ms");
        for (goal, duration, event_count) in [
            ("to a notice", duration, log_count.min(1)),
            ("until current", find_catch_up(&history, starts[index]..end).0, log_count),
        ] {
            let roofline = costs.estimate_catch_up_ms(event_count, round_trip_ms.into());
            results.add_comparison(&format!("{name}: ms {goal}"), duration, "roofline", roofline);
        }
    }
    Ok(())
}

/// Returns how many milliseconds hub 0 took to become current after its start at `period.start`, and
/// how many events it recovered.
pub fn find_catch_up(history: &History, period: Range<Time>) -> (f64, u64) {
    let result = history.records().find_map(|record| match *record {
        Record::Process(Process {
            time,
            process: ProcessKey::Hub(0),
            change: Change::Current { recovered_event_count },
        }) if period.contains(&time) => {
            Some((convert_delay(period.start, Some(time)), recovered_event_count))
        }
        _ => None,
    });
    result.unwrap_or((f64::INFINITY, 0))
}

pub fn list_restarts(history: &History) -> Vec<Time> {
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

fn convert_delay(start: Time, end: Option<Time>) -> f64 {
    end.map_or(f64::INFINITY, |end| (end - start) as f64 / MILLISECOND as f64)
}

fn find_first_notice(history: &History, period: Range<Time>) -> Option<Time> {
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
