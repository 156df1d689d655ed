//! Reads a command's input file, for which `-` stands for stdin.

use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// An argument for [`read_input`]. A `PathBuf` argument would refuse `-`.
#[derive(Debug, Clone)]
pub struct InputPath(pub PathBuf);

impl From<OsString> for InputPath {
    fn from(path: OsString) -> Self {
        Self(path.into())
    }
}

/// Returns the first `max_bytes` bytes.
pub fn read_input(path: &Path, max_bytes: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let result = open_input(path).and_then(|input| input.take(max_bytes).read_to_end(&mut bytes));
    result.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes)
}

pub fn open_input(path: &Path) -> std::io::Result<Box<dyn Read + Send>> {
    Ok(if path == "-" { Box::new(std::io::stdin()) } else { Box::new(File::open(path)?) })
}
