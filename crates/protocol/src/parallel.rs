//! Spreads batches of public-key operations over the cores. Results keep the input's order, so
//! state machines stay deterministic.

use std::hash::Hash;

use rayon::prelude::*;

use crate::collections::{Cache, HashMap};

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

/// Like [`map`], but applies `function` once per distinct key that `cache` lacks. It caches the
/// results that are `Some`.
pub fn map_cached<T: Sync, K: Hash + Eq, V: Clone + Send>(
    cache: &mut Cache<K, V>,
    items: &[T],
    get_key: impl Fn(&T) -> K,
    function: impl Fn(&T) -> Option<V> + Sync,
) -> Vec<Option<V>> {
    let mut missing_indexes = HashMap::<K, Vec<usize>>::default();
    let mut results = Vec::with_capacity(items.len());
    for (index, item) in items.iter().enumerate() {
        let key = get_key(item);
        results.push(cache.get(&key).cloned());
        if results[index].is_none() {
            missing_indexes.entry(key).or_default().push(index);
        }
    }
    let missing_items: Vec<&T> =
        missing_indexes.values().map(|indexes| &items[indexes[0]]).collect();
    let values = map(&missing_items, |item| function(item));
    for ((key, indexes), value) in missing_indexes.into_iter().zip(values) {
        let Some(value) = value else { continue };
        indexes.into_iter().for_each(|index| results[index] = Some(value.clone()));
        cache.insert(key, value);
    }
    results
}
