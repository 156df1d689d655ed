//! The latest batches of a log, in memory, until every member stores them.
//!
//! A member that is only behind gets these instead of a comparison, also across a view change. So
//! the cost of a failover depends on the last moments' reports, and not on the size of the log.

use std::collections::VecDeque;

use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::wire::feed::{Batch, Position};

use super::log::measure_claims;
use super::records::measure_value;

/// About 100,000 reports, which are half a minute at 1,000 messages a second. It is reached only while a
/// member is away.
const MAX_BYTES: usize = 16 << 20;

pub(super) struct RecentBatches {
    /// The position before the first batch.
    base: Position,
    batches: VecDeque<Batch>,
    byte_count: usize,
}

impl RecentBatches {
    pub fn new(base: Position) -> Self {
        Self { base, batches: VecDeque::new(), byte_count: 0 }
    }

    /// Whether the log has passed through `position`, and every later batch is still here.
    pub fn continues_from(&self, position: Position) -> bool {
        let offset =
            position.index.checked_sub(self.base.index).and_then(|count| count.checked_sub(1));
        let batch = offset.and_then(|offset| self.batches.get(offset as usize));
        position == self.base || batch.is_some_and(|batch| batch.tag == position.tag)
    }

    /// Returns about a frame of the batches after `index` and its size, unless the first was dropped.
    pub fn read_batches(&self, index: u64) -> Option<(Vec<Batch>, usize)> {
        let offset = index.checked_sub(self.base.index)? as usize;
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        for batch in self.batches.range(offset..) {
            batches.push(batch.clone());
            byte_count += measure_batch(batch);
            if byte_count >= TARGET_BATCH_BYTES {
                break;
            }
        }
        Some((batches, byte_count))
    }

    pub fn push_batch(&mut self, batch: Batch) {
        self.byte_count += measure_batch(&batch);
        self.batches.push_back(batch);
        while self.byte_count > MAX_BYTES {
            self.drop_batches_up_to(self.base.index + 1);
        }
    }

    pub fn drop_batches_up_to(&mut self, index: u64) {
        while let Some(batch) = self.batches.pop_front_if(|_| self.base.index < index) {
            self.byte_count -= measure_batch(&batch);
            self.base = Position { tag: batch.tag, index: self.base.index + 1 };
        }
    }
}

/// Returns the size in memory, which exceeds the encoded one.
fn measure_batch(batch: &Batch) -> usize {
    let claim_bytes = batch.reports.iter().map(|report| {
        measure_claims(&report.entry.claims)
            + size_of_val(report.entry.deliveries.as_slice()) as u64
            + size_of_val(report.entry.send_records.deleted_numbers.as_slice()) as u64
            + report.entry.send_records.pages.iter().map(|page| page.size_bytes()).sum::<u64>()
    });
    let record_bytes = batch.records.iter().map(|(_, record)| measure_value(&record.value));
    size_of_val(batch)
        + size_of_val(&batch.reports[..])
        + claim_bytes.chain(record_bytes).sum::<u64>() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_retained_positions_of_the_same_history_continue() {
        let mut recent = RecentBatches::new(Position { tag: 1, index: 10 });
        for tag in [1, 1, 5, 5] {
            recent.push_batch(Batch { tag, ..Batch::default() });
        }
        recent.drop_batches_up_to(11);
        let cases = [
            ("dropped", 1, 10, false),
            ("before the first batch", 1, 11, true),
            ("last of the former view", 1, 12, true),
            ("abandoned by the view change", 1, 13, false),
            ("start of the view", 5, 13, true),
            ("latest", 5, 14, true),
            ("ahead", 5, 15, false),
        ];
        for (name, tag, index, expected) in cases {
            assert_eq!(recent.continues_from(Position { tag, index }), expected, "{name}");
        }
        assert!(recent.read_batches(10).is_none());
        assert_eq!(recent.read_batches(12).unwrap().0.len(), 2);
    }
}
