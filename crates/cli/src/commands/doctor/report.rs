//! The findings of all checks.

use std::fmt::{self, Display};

use serde::Serialize;
use zoweave_hub::health;
pub use zoweave_hub::health::Severity;

use crate::output::escape_text;

#[derive(Debug, Default, Serialize)]
pub struct Report {
    findings: Vec<Finding>,
}

#[derive(Debug, Serialize)]
struct Finding {
    check: String,
    severity: Severity,
    message: String,
    remedy: Option<String>,
}

impl Report {
    pub fn add_success(&mut self, check: &str, message: impl Display) {
        self.add_finding(check, Severity::Ok, message, None);
    }

    pub fn add_warning(&mut self, check: &str, message: impl Display, remedy: &str) {
        self.add_finding(check, Severity::Warning, message, Some(remedy));
    }

    pub fn add_error(&mut self, check: &str, message: impl Display, remedy: &str) {
        self.add_finding(check, Severity::Error, message, Some(remedy));
    }

    pub fn add_hub_finding(&mut self, finding: health::Finding) {
        let health::Finding { check, severity, message, remedy, .. } = finding;
        self.findings.push(Finding { check, severity, message, remedy });
    }

    pub fn append_findings(&mut self, other: Self) {
        self.findings.extend(other.findings);
    }

    pub fn has_check(&self, check: &str) -> bool {
        self.findings.iter().any(|finding| finding.check == check)
    }

    pub fn count_findings(&self, severity: Severity) -> usize {
        self.findings.iter().filter(|finding| finding.severity == severity).count()
    }

    fn add_finding(
        &mut self,
        check: &str,
        severity: Severity,
        message: impl Display,
        remedy: Option<&str>,
    ) {
        let (message, remedy) = (format!("{message:#}"), remedy.map(str::to_owned));
        self.findings.push(Finding { check: check.to_owned(), severity, message, remedy });
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Finding { check, severity, message, remedy } in &self.findings {
            let label = match severity {
                Severity::Ok => console::style("ok").green(),
                Severity::Warning => console::style("warning").yellow(),
                Severity::Error => console::style("error").red(),
            };
            writeln!(formatter, "{label:9}{check:15}{}", escape_text(message))?;
            if let Some(remedy) = remedy {
                writeln!(formatter, "{:24}fix: {}", "", escape_text(remedy))?;
            }
        }
        let [error_count, warning_count] =
            [Severity::Error, Severity::Warning].map(|severity| self.count_findings(severity));
        write!(formatter, "\nerrors: {error_count}, warnings: {warning_count}")
    }
}
