//! Spreads batches of public-key operations over the cores. Results keep the input's order, so
//! state machines stay deterministic.

use rayon::prelude::*;

/// A smaller batch takes under 3 ms at 40 µs per item, and runs on the calling thread. A process
/// that never sees a larger one starts no thread pool.
const MIN_PARALLEL_ITEM_COUNT: usize = 64;

/// Applies a pure `function` that takes tens of microseconds to each item.
pub fn map<'a, T: Sync, R: Send>(
    items: &'a [T],
    function: impl Fn(&'a T) -> R + Sync + Send,
) -> Vec<R> {
    if items.len() < MIN_PARALLEL_ITEM_COUNT {
        items.iter().map(function).collect()
    } else {
        items.par_iter().with_min_len(8).map(function).collect()
    }
}
