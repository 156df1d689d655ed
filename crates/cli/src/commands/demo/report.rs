//! Prints the demo's results, each with the time since the previous one.

use std::fmt::Display;
use std::time::Instant;

use anyhow::Result;
use serde_json::json;

use crate::output::Output;

pub struct Report {
    output: Output,
    last_line_at: Instant,
}

impl Report {
    pub fn new(output: Output) -> Self {
        Self { output, last_line_at: Instant::now() }
    }

    pub fn print_heading(&mut self, heading: &str) -> Result<()> {
        self.last_line_at = Instant::now();
        self.output.print(&json!({ "heading": heading }), format!("\n{heading}"))
    }

    pub fn print_result(&mut self, result: impl Display) -> Result<()> {
        let elapsed = std::mem::replace(&mut self.last_line_at, Instant::now()).elapsed();
        let elapsed_ms = elapsed.as_secs_f64() * 1000.0;
        let value = json!({ "result": result.to_string(), "elapsed_ms": elapsed_ms });
        self.output.print(&value, format!("{elapsed_ms:>8.1} ms  {result}"))
    }
}
