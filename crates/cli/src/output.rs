//! What commands print: text for people, or with `--json` one JSON value per line.

use std::fmt::Display;
use std::io::{ErrorKind, Write};

use anyhow::{Context, Result};
use serde::Serialize;

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Output {
    /// Print JSON instead of text
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    /// Prints `value` as JSON, or else `text`.
    pub fn print(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json {
            print_line(escape_json(&serde_json::to_string(value)?))
        } else {
            print_line(text)
        }
    }
}

pub fn format_capabilities(numbers: &[u32]) -> String {
    let texts = Vec::from_iter(numbers.iter().map(u32::to_string));
    if texts.is_empty() { "none".to_owned() } else { texts.join(" ") }
}

pub fn format_link_state(is_connected: bool, transit_hub: Option<&str>) -> String {
    match transit_hub {
        _ if !is_connected => "not connected".to_owned(),
        Some(hub) => format!("tunnel through {hub}"),
        None => "connected".to_owned(),
    }
}

/// The reader of stdout, such as `head`, has exited.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub struct StdoutClosed;

/// Unlike `println!`, it returns an error if stdout is closed.
pub fn print_line(text: impl Display) -> Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Err(StdoutClosed.into()),
        result => result.context("cannot write to stdout"),
    }
}

/// Aligns the columns of `rows`, and escapes control characters in each cell.
pub fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(|cell| escape_text(&cell))).collect();
    let widths: [usize; N] = std::array::from_fn(|index| {
        rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths);
        let line: String = cells
            .map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.chars().count()))
            .collect();
        line.trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

pub fn format_rows<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_table([header.map(String::from)].into_iter().chain(rows))
}

/// Formats one labelled value per line.
pub fn format_fields(fields: &[(&str, &dyn Display)]) -> String {
    format_table(fields.iter().map(|(label, value)| [label.to_string(), value.to_string()]))
}

/// Rounds down to seconds, as in `2m 5s`.
pub fn format_age(age_ms: u64) -> String {
    humantime::format_duration(std::time::Duration::from_secs(age_ms / 1000)).to_string()
}

pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Keeps text from another party from controlling the terminal.
pub fn escape_text(text: &str) -> String {
    if is_printable_ascii(text) {
        return text.to_owned();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if can_control_terminal(character) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// JSON requires escapes only below U+0020. The other controls can occur only in strings.
fn escape_json(json: &str) -> String {
    if is_printable_ascii(json) {
        return json.to_owned();
    }
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        if character.is_ascii_whitespace() {
            // A JSON payload keeps its sender's line breaks between tokens.
            escaped.push(' ');
        } else if can_control_terminal(character) {
            escaped += &format!("\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// It has no early exit, so that the compiler vectorizes it.
fn is_printable_ascii(text: &str) -> bool {
    text.bytes().fold(true, |result, byte| result & matches!(byte, b' '..=b'~'))
}

/// Includes the line separators and the characters that reorder bidirectional text.
fn can_control_terminal(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{061c}' | '\u{200e}' | '\u{200f}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

pub fn quote_shell_word(word: &str) -> String {
    if word.chars().all(|character| character.is_alphanumeric() || "/._-".contains(character)) {
        return word.to_owned();
    }
    format!("'{}'", word.replace('\'', r"'\''"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn controls_and_directional_marks_are_escaped() {
        let escaped = super::escape_text("é\n\u{9b}\u{61c}\u{200f}\u{202e}");
        assert_eq!(escaped, r"é\n\u{9b}\u{61c}\u{200f}\u{202e}");
    }
}
