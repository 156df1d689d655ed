//! Writes a store's rows to a stream, and builds a store from one. Neither needs a local copy.
//!
//! The stream has the store's format version, and then batches of rows in key order. An empty batch
//! ends it. Each batch, key and value follows its length. All numbers have four bytes.

use std::io::{self, Read, Write};
use std::path::Path;

use super::backup::{CopySource, create_target, open_source, read_rows, take_snapshot};
use super::directory::FORMAT_VERSION;
use super::encoding::{decode_bytes, encode_length};
use super::recovery::RecoveredLog;
use super::run::RunWriter;
use super::tree::Tree;
use crate::store::StoreError;

/// Far above a batch that ends with the largest row.
const MAX_BATCH_BYTES: u32 = 256 << 20;

/// Writes the store in `source`, as of one commit, and verifies every row. Like
/// [`copy_store`](super::copy_store), it needs no cooperation from a process that has the store open.
pub fn export_store(source: &Path, output: &mut impl Write) -> Result<(), StoreError> {
    let source = open_source(source);
    // Read before the rows: a migration tolerates an outdated version, but not a premature one.
    let format_version = source.read_format_version()?;
    let (tree, RecoveredLog { previous, current, .. }) = take_snapshot(&source)?;
    let logs = [current].into_iter().chain(previous);
    let memtables = logs.map(|contents| contents.replay()).collect::<Result<Vec<_>, _>>()?;
    output.write_all(&format_version.to_le_bytes())?;
    read_rows(tree, &memtables, CopySource::DataDirectory, |batch| match batch.len() {
        0 => Ok(()),
        length => output.write_all(&encode_length(length)).and_then(|()| output.write_all(&batch)),
    })?;
    Ok(output.write_all(&encode_length(0))?)
}

/// Creates a store in the empty directory `target` from the output of [`export_store`].
pub fn import_store(input: &mut impl Read, target: &Path) -> Result<(), StoreError> {
    let target = create_target(target);
    let mut writer = RunWriter::new(&target);
    let format_version = read_export(input, |key, value| writer.push_value(key, value))?;
    let mut tree = Tree::default();
    tree.replace_runs(0..0, writer.finish()?);
    target.complete_creation(tree, format_version)
}

/// Reads everything that [`import_store`] would, and writes nothing. Returns the format version.
pub fn verify_export(input: &mut impl Read) -> Result<u32, StoreError> {
    read_export(input, |_, _| Ok(()))
}

/// Reads `input` to its end, so that a decrypting reader authenticates all of it.
fn read_export(
    input: &mut impl Read,
    mut handle_row: impl FnMut(&[u8], &[u8]) -> Result<(), StoreError>,
) -> Result<u32, StoreError> {
    let report_damage = |problem| StoreError::from_corruption(format!("the backup {problem}"));
    let format_version = read_number(input)?;
    if format_version > FORMAT_VERSION {
        return Err(StoreError::NewerFormat { found: format_version, supported: FORMAT_VERSION });
    }
    let (mut batch, mut last_key) = (Vec::new(), Vec::new());
    while let length @ 1.. = read_number(input)? {
        if length > MAX_BATCH_BYTES {
            return Err(report_damage("has an oversized batch"));
        }
        batch.resize(length as usize, 0);
        input.read_exact(&mut batch)?;
        let fields = &mut batch.as_slice();
        while !fields.is_empty() {
            let row = decode_bytes(fields).zip(decode_bytes(fields));
            let (key, value) = (row.filter(|(key, _)| **key > *last_key))
                .ok_or_else(|| report_damage("has a malformed or unsorted row"))?;
            handle_row(key, value)?;
            key.clone_into(&mut last_key);
        }
    }
    match input.read(&mut [0])? {
        0 => Ok(format_version),
        _ => Err(report_damage("continues after its last row")),
    }
}

fn read_number(input: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes))
}
