//! Collects samples, and prints them as a Markdown table.

use std::fmt;

use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Results(Vec<Row>);

#[derive(Default, Serialize)]
struct Row {
    name: String,
    samples: Vec<f64>,
    reference_name: String,
    reference_samples: Vec<f64>,
}

impl Results {
    pub fn add_sample(&mut self, name: &str, value: f64) {
        eprintln!("  {name}: {}", format_number(value));
        self.find_or_add_row(name).samples.push(value);
    }

    pub fn add_comparison(&mut self, name: &str, value: f64, reference_name: &str, reference: f64) {
        self.add_sample(name, value);
        eprintln!("    {reference_name}: {}", format_number(reference));
        let row = self.find_or_add_row(name);
        row.reference_name = reference_name.to_owned();
        row.reference_samples.push(reference);
    }

    fn find_or_add_row(&mut self, name: &str) -> &mut Row {
        let index = self.0.iter().position(|row| row.name == name).unwrap_or(self.0.len());
        if index == self.0.len() {
            self.0.push(Row { name: name.to_owned(), ..Row::default() });
        }
        &mut self.0[index]
    }
}

impl fmt::Display for Results {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "| Figure | Zoweave | Reference | Zoweave / reference |\n|---|---|---|---|"
        )?;
        for row in &self.0 {
            write!(formatter, "| {} | {} | ", row.name, format_samples(&row.samples))?;
            if row.reference_samples.is_empty() {
                writeln!(formatter, "| |")?;
                continue;
            }
            let ratio =
                compute_quantile(&row.samples, 0.5) / compute_quantile(&row.reference_samples, 0.5);
            writeln!(
                formatter,
                "{}: {} | {} |",
                row.reference_name,
                format_samples(&row.reference_samples),
                format_number(ratio)
            )?;
        }
        Ok(())
    }
}

/// Returns the nearest-rank quantile, or infinity if there is no sample.
pub fn compute_quantile(samples: &[f64], quantile: f64) -> f64 {
    let mut sorted = samples.to_vec();
    sorted.sort_by(f64::total_cmp);
    let rank = (sorted.len() as f64 * quantile).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::INFINITY)
}

fn format_samples(samples: &[f64]) -> String {
    let [minimum, median, maximum] =
        [0.0, 0.5, 1.0].map(|quantile| format_number(compute_quantile(samples, quantile)));
    if minimum == maximum { median } else { format!("{median} ({minimum} to {maximum})") }
}

fn format_number(value: f64) -> String {
    let precision = usize::from(value < 100.0) + usize::from(value < 10.0);
    format!("{value:.precision$}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_shows_median_range_and_ratio_and_keeps_failed_runs() {
        let mut results = Results::default();
        for value in [30.0, f64::INFINITY, 10.0] {
            results.add_comparison("latency", value, "peer", 120.0);
        }
        assert!(
            results.to_string().ends_with("| latency | 30.0 (10.0 to inf) | peer: 120 | 0.25 |\n")
        );
    }
}
