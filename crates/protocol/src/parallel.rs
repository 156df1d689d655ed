//! Spreads batches of public-key operations over the cores. No result depends on which thread
//! computed it, so state machines stay deterministic.
//!
//! The calling thread always takes part. On a busy machine a worker can wait milliseconds for a
//! core, and a caller that only waited would be slower than one without workers.

use std::hash::Hash;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::collections::{Cache, HashMap};

/// A smaller batch takes under 3 ms at 40 µs per item, and runs on the calling thread. A process
/// that never sees a larger one starts no thread pool.
const MIN_PARALLEL_ITEM_COUNT: usize = 64;
/// Applies instead once the pool exists.
const MIN_LATER_ITEM_COUNT: usize = 16;
/// Waking a worker costs about as much as one item.
const MIN_ITEMS_PER_THREAD: usize = 8;
/// How long callers work alone after a batch that the workers made slower.
const WORKER_SUSPENSION: Duration = Duration::from_secs(1);

static SUSPENDED_AT: Mutex<Option<Instant>> = Mutex::new(None);
static MIN_ITEM_COUNT: AtomicUsize = AtomicUsize::new(MIN_PARALLEL_ITEM_COUNT);
static HAS_USED_WORKERS: AtomicBool = AtomicBool::new(false);

/// Applies a pure `function` that takes tens of microseconds to each item, and keeps their order.
pub fn map<'a, T: Sync, R: Send>(
    items: &'a [T],
    function: impl Fn(&'a T) -> R + Sync + Send,
) -> Vec<R> {
    let worker_count = count_workers(items.len());
    if worker_count == 0 {
        return items.iter().map(function).collect();
    }
    let mut results: Vec<Option<R>> = items.iter().map(|_| None).collect();
    let jobs = Mutex::new(items.iter().zip(&mut results));
    let run_jobs = || {
        let mut job_count = 0_u32;
        for (item, result) in drain_jobs(&jobs) {
            (*result, job_count) = (Some(function(item)), job_count + 1);
        }
        job_count
    };
    let started_at = Instant::now();
    let (own_count, own_time) = rayon::in_place_scope(|scope| {
        (0..worker_count).for_each(|_| scope.spawn(|_| _ = run_jobs()));
        (run_jobs(), started_at.elapsed())
    });
    if started_at.elapsed() * own_count > own_time * items.len() as u32 {
        *lock_suspension() = Some(Instant::now());
    }
    results.into_iter().map(|result| result.expect("every job has run")).collect()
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

/// Has workers apply `function`, which fills a cache, and returns at once. They start with the last
/// item, so a caller that starts with the first meets them only once. A small batch is left to the
/// caller.
pub fn precompute<T: Send + 'static>(items: Vec<T>, function: fn(T)) {
    let worker_count = count_workers(items.len());
    let jobs = Arc::new(Mutex::new(items.into_iter().rev()));
    for jobs in std::iter::repeat_n(jobs, worker_count) {
        rayon::spawn(move || drain_jobs(&jobs).for_each(function));
    }
}

/// Has each worker call `function`, if a batch has used the workers since the previous call.
pub fn run_on_used_workers(function: fn()) {
    if HAS_USED_WORKERS.swap(false, Ordering::Relaxed) {
        rayon::spawn_broadcast(move |_| function());
    }
}

/// Counts the threads besides the caller's that `item_count` items are worth.
fn count_workers(item_count: usize) -> usize {
    if item_count < MIN_ITEM_COUNT.load(Ordering::Relaxed)
        || lock_suspension().is_some_and(|time| time.elapsed() < WORKER_SUSPENSION)
    {
        return 0;
    }
    MIN_ITEM_COUNT.store(MIN_LATER_ITEM_COUNT, Ordering::Relaxed);
    HAS_USED_WORKERS.store(true, Ordering::Relaxed);
    rayon::current_num_threads().min(item_count / MIN_ITEMS_PER_THREAD) - 1
}

fn lock_suspension() -> MutexGuard<'static, Option<Instant>> {
    SUSPENDED_AT.lock().expect("no holder of SUSPENDED_AT panics")
}

fn drain_jobs<I: Iterator>(jobs: &Mutex<I>) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(|| jobs.lock().expect("taking a job does not panic").next())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_keep_the_order_of_the_items() {
        for item_count in [0, MIN_PARALLEL_ITEM_COUNT - 1, MIN_PARALLEL_ITEM_COUNT, 10_000] {
            let items = Vec::from_iter(0..item_count);
            assert_eq!(map(&items, |item| item + 1), Vec::from_iter(1..=item_count));
        }
    }
}
