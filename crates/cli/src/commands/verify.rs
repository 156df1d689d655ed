//! `zoweave log verify` and `zoweave evidence verify`. They read one file and use no network.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use serde::Serialize;
use zoweave_keri::{KeyState, LogReport, Verdict, WitnessPolicy};

use crate::input::read_input;
use crate::output::{Output, escape_text, format_table};

/// Over four times the export of the longest log, which has under 1 KiB per event.
const MAX_FILE_BYTES: u64 = 256 << 20;

pub fn verify_log(path: &Path, output: Output) -> Result<ExitCode> {
    let report = zoweave_keri::verify_log(&read_stream(path)?, WitnessPolicy::RequireThreshold);
    let summary = Summary::new(&report);
    output.print(&summary, summary.format_text())?;
    let reason = escape_text(&summary.reason.unwrap_or_default());
    ensure!(report.verdict == Verdict::Valid, "the log is {}: {reason}", summary.verdict);
    Ok(ExitCode::SUCCESS)
}

/// The controller's own signatures prove duplicity, and a hub gives a second branch no receipt.
pub fn verify_evidence(path: &Path, output: Output) -> Result<ExitCode> {
    let report = zoweave_keri::verify_log(&read_stream(path)?, WitnessPolicy::Ignore);
    let summary = Summary::new(&report);
    output.print(&summary, summary.format_text())?;
    let reason = escape_text(summary.reason.as_deref().unwrap_or("it is one log without a fork"));
    ensure!(summary.conflict.is_some(), "the file does not prove duplicity: {reason}");
    Ok(ExitCode::SUCCESS)
}

fn read_stream(path: &Path) -> Result<Vec<u8>> {
    let stream = read_input(path, MAX_FILE_BYTES + 1)?;
    let is_within_limit = stream.len() as u64 <= MAX_FILE_BYTES;
    ensure!(is_within_limit, "{} exceeds the limit of {MAX_FILE_BYTES} bytes", path.display());
    Ok(stream)
}

#[derive(Default, Serialize)]
struct Summary {
    verdict: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prefix: Option<String>,
    /// Only a valid log has a key state that anyone should use.
    #[serde(flatten)]
    key_state: Option<KeyStateSummary>,
    #[serde(flatten)]
    conflict: Option<ConflictSummary>,
}

#[derive(Serialize)]
struct KeyStateSummary {
    sequence_number: u64,
    tip_said: String,
    current_keys: Vec<String>,
    next_key_digests: Vec<String>,
    witnesses: Vec<String>,
    witness_threshold: u64,
    superseded_events: Vec<SupersededEvent>,
}

#[derive(Serialize)]
struct SupersededEvent {
    sequence_number: u64,
    said: String,
}

#[derive(Serialize)]
struct ConflictSummary {
    conflict_sequence_number: u64,
    conflicting_saids: Vec<String>,
}

impl Summary {
    fn new(report: &LogReport) -> Self {
        let state = report.state.as_ref();
        let base = Self { prefix: state.map(|state| state.prefix.to_string()), ..Self::default() };
        match &report.verdict {
            Verdict::Valid => {
                let key_state = state.map(|state| KeyStateSummary::new(state, report));
                Self { verdict: "valid", key_state, ..base }
            }
            Verdict::Invalid(error) => {
                Self { verdict: "invalid", reason: Some(error.to_string()), ..base }
            }
            Verdict::Unsupported(feature) => {
                let reason = format!("the stream uses an unsupported feature: {feature}");
                Self { verdict: "unsupported", reason: Some(reason), ..base }
            }
            Verdict::Duplicitous(conflict) => {
                let number = conflict.sequence_number;
                let reason = format!("two different valid events have sequence number {number}");
                let conflict = ConflictSummary {
                    conflict_sequence_number: number,
                    conflicting_saids: format_items(&conflict.saids),
                };
                Self {
                    verdict: "duplicitous",
                    reason: Some(reason),
                    conflict: Some(conflict),
                    ..base
                }
            }
        }
    }

    fn format_text(&self) -> String {
        let mut rows = vec![("verdict", self.verdict.to_owned())];
        rows.extend(self.prefix.clone().map(|prefix| ("prefix", prefix)));
        if let Some(state) = &self.key_state {
            rows.push(("sequence number", state.sequence_number.to_string()));
            rows.push(("tip", state.tip_said.clone()));
            rows.extend(state.current_keys.iter().map(|key| ("current key", key.clone())));
            rows.extend(state.witnesses.iter().map(|key| ("witness", key.clone())));
            rows.extend(state.superseded_events.iter().map(|event| {
                ("superseded event", format!("{}:{}", event.sequence_number, event.said))
            }));
        }
        if let Some(conflict) = &self.conflict {
            rows.push(("sequence number", conflict.conflict_sequence_number.to_string()));
            rows.extend(conflict.conflicting_saids.iter().map(|said| ("event", said.clone())));
        }
        format_table(rows.into_iter().map(|(label, value)| [label.to_owned(), value]))
    }
}

impl KeyStateSummary {
    fn new(state: &KeyState, report: &LogReport) -> Self {
        let superseded_events =
            (report.superseded_events.iter()).map(|&(sequence_number, said)| SupersededEvent {
                sequence_number,
                said: said.to_string(),
            });
        Self {
            sequence_number: state.sequence_number,
            tip_said: state.said.to_string(),
            current_keys: format_items(&state.establishment.keys),
            next_key_digests: format_items(&state.establishment.next_key_digests),
            witnesses: format_items(&state.witnesses),
            witness_threshold: state.establishment.witness_threshold,
            superseded_events: superseded_events.collect(),
        }
    }
}

fn format_items(items: &[impl ToString]) -> Vec<String> {
    items.iter().map(ToString::to_string).collect()
}
