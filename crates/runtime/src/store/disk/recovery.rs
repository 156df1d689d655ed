//! Finds the writes that the runs lack.
//!
//! If the runs hold generation `n`, one log file holds `n + 1`, because a checkpoint starts
//! only after the next generation's header is durable. The other file holds `n + 2`, or still `n`,
//! because a file is reused only after its checkpoint has committed. Any other state is damage.

use super::directory::DataDirectory;
use super::log::{Generation, LogContents, format_log_name, read_generation};
use super::tree::Tree;
use crate::store::StoreError;

pub struct RecoveredLog {
    /// The generation of `current`.
    pub generation: Generation,
    /// The generation before it, if its checkpoint has not committed.
    pub previous: Option<LogContents>,
    pub current: LogContents,
}

impl RecoveredLog {
    /// While another process writes, it returns an error or a prefix of that process's commits: a
    /// generation is complete before the next header appears, and the headers are checked again.
    pub fn read(directory: &DataDirectory, tree: &Tree) -> Result<Self, StoreError> {
        let checkpointed = tree.generation;
        let read_header = |generation| read_generation(directory, generation);
        let report_mismatch = |found| {
            StoreError::from_corruption(format!(
                "log generation {found} does not follow checkpointed generation {checkpointed}"
            ))
        };
        let read_contents = |generation| {
            let contents = LogContents::read(directory, generation)?;
            let found = read_header(generation)?;
            if found == generation { Ok(contents) } else { Err(report_mismatch(found)) }
        };
        let (generation, previous) = match read_header(checkpointed)? {
            found if found == checkpointed => (checkpointed + 1, None),
            found if found == checkpointed + 2 => (found, Some(read_contents(checkpointed + 1)?)),
            found => return Err(report_mismatch(found)),
        };
        let current = read_contents(generation)?;
        // Another copy of the store has the same generation numbers, but other markers.
        if tree
            .log_marker
            .is_some_and(|marker| marker != previous.as_ref().unwrap_or(&current).marker())
        {
            let name = format_log_name(checkpointed + 1);
            return Err(
                directory.report_damage(&name, "is from another copy of the store than MANIFEST")
            );
        }
        // Lost records at the end of the log are a rollback, but here they would leave a gap.
        if previous.as_ref().is_some_and(|previous| !current.is_successor_of(previous)) {
            let name = format_log_name(generation - 1);
            return Err(directory.report_damage(&name, "lacks its last records"));
        }
        Ok(Self { generation, previous, current })
    }
}
