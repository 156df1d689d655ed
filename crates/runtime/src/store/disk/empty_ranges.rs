//! Remembers key ranges that a scan found to hold only deleted rows.
//!
//! Machines use tables as queues: scan from the front, delete, repeat. Each such scan would pass
//! all deletions since the last checkpoint again, which takes quadratic time.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::store::KeyRange;

/// Beyond this many ranges all are forgotten, which only costs time.
const MAX_RANGE_COUNT: usize = 4096;

/// Maps each range's start to its exclusive end. The ranges are disjoint.
#[derive(Default)]
pub struct EmptyRanges(BTreeMap<Vec<u8>, Vec<u8>>);

impl EmptyRanges {
    /// Returns the end of the empty range that contains `key`.
    pub fn find_end(&mut self, key: &[u8]) -> Option<&mut Vec<u8>> {
        let mut earlier = self.0.range_mut::<[u8], _>((Bound::Unbounded, Bound::Included(key)));
        earlier.next_back().map(|(_, end)| end).filter(|end| key < end.as_slice())
    }

    pub fn insert(&mut self, range: KeyRange) {
        if self.0.len() >= MAX_RANGE_COUNT {
            self.0.clear();
        }
        self.truncate_at(&range.start);
        self.0.extract_if(range.start.clone()..range.end.clone(), |_, _| true).for_each(drop);
        self.0.insert(range.start, range.end);
    }

    /// Ends the range that contains `key` there. Each new row requires it.
    pub fn truncate_at(&mut self, key: &[u8]) {
        if let Some(end) = self.find_end(key) {
            key.clone_into(end);
        }
    }
}
