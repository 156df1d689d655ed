//! The history: everything that the lab did and observed, as JSON lines.
//!
//! It lives outside every data directory, so a restore cannot erase the record of a handler run.

mod identifiers;
mod record;
mod recorder;
mod writer;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;

pub use self::record::*;
pub use self::recorder::{Recorder, read_wall_clock};
pub use self::writer::HistoryWriter;
use crate::plan::Plan;
use crate::scenario::Scenario;

/// How many lines are held as text while they are parsed in parallel.
const PARSE_BATCH_LINE_COUNT: usize = 65_536;

/// The records of one or more hosts. Those of one host are in the order written.
#[derive(Debug, Default)]
pub struct History {
    pub lines: Vec<Line>,
}

#[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
pub struct Line {
    pub host: u32,
    /// The line's number in its host's file.
    pub number: u32,
    pub record: Record,
}

impl History {
    /// Adds one host's file.
    pub fn read_file(&mut self, path: &Path) -> Result<()> {
        let mut read_all = || {
            let mut reader = BufReader::new(File::open(path)?);
            let mut host = None;
            let mut line_count = 0;
            loop {
                let texts = read_complete_lines(&mut reader)?;
                if texts.is_empty() {
                    return host.map(drop).context("the file has no record");
                }
                let records: Vec<_> = texts.par_iter().map(|text| parse_record(text)).collect();
                for record in records {
                    line_count += 1;
                    let record = record.with_context(|| format!("line {line_count}"))?;
                    let Some(record) = record else { continue };
                    if let Record::Start(start) = &record {
                        let version = start.format_version;
                        anyhow::ensure!(
                            version == FORMAT_VERSION,
                            "format_version is {version}, expected {FORMAT_VERSION}"
                        );
                        host = Some(start.host);
                    }
                    let host = host.context("the first record is not a start record")?;
                    self.lines.push(Line { host, number: line_count, record });
                }
            }
        };
        read_all().with_context(|| format!("cannot read history {}", path.display()))
    }

    pub fn get_start(&self) -> Result<&Start> {
        match self.records().next() {
            Some(Record::Start(start)) if start.host < start.placement.host_count => Ok(start),
            _ => anyhow::bail!("the history does not begin with a valid start record"),
        }
    }

    /// Computes the plan of the recorded run again.
    pub fn build_plan(&self) -> Result<Plan> {
        let start = self.get_start()?;
        let scenario =
            Scenario::parse(&start.scenario).context("the history's scenario is invalid")?;
        Ok(Plan::new(scenario, start.placement)?)
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.lines.iter().map(|line| &line.record)
    }
}

impl std::fmt::Display for Line {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let text = serde_json::to_string(&self.record).map_err(|_| std::fmt::Error)?;
        write!(formatter, "host {} line {}: {text}", self.host, self.number)
    }
}

/// A power loss can truncate the last line. It is omitted if it is not a whole record.
fn read_complete_lines(reader: &mut impl BufRead) -> Result<Vec<Vec<u8>>> {
    let mut texts = Vec::new();
    while texts.len() < PARSE_BATCH_LINE_COUNT {
        let mut text = Vec::new();
        reader.read_until(b'\n', &mut text)?;
        if !text.ends_with(b"\n") && !matches!(parse_record(&text), Ok(Some(_))) {
            break;
        }
        texts.push(text);
    }
    Ok(texts)
}

/// Returns `None` for a blank line.
fn parse_record(text: &[u8]) -> serde_json::Result<Option<Record>> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).trim_ascii();
    (!text.is_empty()).then(|| serde_json::from_slice(text)).transpose()
}
