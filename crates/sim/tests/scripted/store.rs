//! The real store alone, on simulated volumes. `ZOWEAVE_STORE_SEEDS` sets the number of seeds.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_protocol::Instant;
use zoweave_runtime::store::Account;
use zoweave_runtime::{Store, Table, TableId};
use zoweave_sim::{Disk, FreeSpace, StopKind};

const ROWS: Table<u128, String> = Table::new(TableId::new(200, "rows"));
const CAPACITY_BYTES: u64 = 4 << 20;
const STOP_KINDS: [StopKind; 3] = [StopKind::Graceful, StopKind::Kill, StopKind::PowerLoss];

struct Fixture {
    disk: Disk,
    store: Store,
    rng: ChaCha8Rng,
    now: Instant,
}

impl Fixture {
    fn run_seeds(default_count: u64, run_seed: fn(&mut Self)) {
        let count = std::env::var("ZOWEAVE_STORE_SEEDS").map(|text| text.parse().unwrap());
        for seed in 0..count.unwrap_or(default_count) {
            println!("seed {seed}");
            let (mut disk, now) = (Disk::default(), Instant(0));
            disk.use_real_store(seed, CAPACITY_BYTES);
            let store = disk.open_store(now);
            run_seed(&mut Self { disk, store, rng: ChaCha8Rng::seed_from_u64(!seed), now });
        }
    }

    fn finish_step(&mut self, duration: Duration, must_sync: bool) {
        assert_eq!(self.store.error(), None);
        self.store.take_batch().into_iter().for_each(|batch| self.disk.write_batch(batch));
        if must_sync {
            self.disk.start_sync();
            self.disk.finish_sync(self.disk.unsynced_batch_count());
        }
        self.now = self.now + duration;
        self.disk.advance_tasks(self.now);
        self.store.set_available_bytes(self.disk.measure_available_bytes());
    }

    fn restart(&mut self) {
        self.disk.close_store(*STOP_KINDS.choose(&mut self.rng).unwrap(), &mut self.rng);
        self.store = self.disk.open_store(self.now);
    }

    fn finish_synced_step(&mut self) {
        self.finish_step(Duration::from_millis(10), true);
        if self.rng.random_ratio(1, 50) {
            self.restart();
        }
    }

    /// Adds rows until an idle minute lets no more be admitted. Returns their keys and sizes.
    fn fill_disk(&mut self, max_row_bytes: usize) -> Vec<(u128, usize)> {
        let (mut rows, mut idle_seconds) = (Vec::new(), 0);
        while idle_seconds < 60 {
            let (key, size) =
                (self.rng.random(), self.rng.random_range(max_row_bytes / 2..max_row_bytes));
            if self.store.check_admission(&Account::root(), size as u64).is_ok() {
                self.store.put(&ROWS, &key, &"x".repeat(size));
                rows.push((key, size));
                idle_seconds = 0;
            } else {
                self.finish_step(Duration::from_secs(1), true);
                idle_seconds += 1;
            }
            if self.rng.random_ratio(1, 200) {
                self.finish_synced_step();
            }
        }
        rows
    }
}

/// [`Disk::close_store`] compares the recovered rows with those of each commit since the last sync.
#[test]
fn crashes_torn_writes_failed_syncs_and_full_disks_lose_no_synced_commit() {
    Fixture::run_seeds(20, |fixture| {
        let mut expected = BTreeMap::new();
        for step in 0..200 {
            let Fixture { disk, store, rng, .. } = fixture;
            for _ in 0..rng.random_range(0..8) {
                let key = rng.random_range(0..40);
                assert!(store.get(&ROWS, &key) == expected.remove(&key));
                if rng.random_ratio(1, 3) {
                    store.delete(&ROWS, &key);
                } else {
                    let value = step.to_string().repeat(1 << rng.random_range(0..17));
                    store.put(&ROWS, &key, &value);
                    expected.insert(key, value);
                }
            }
            disk.free_space = if rng.random_ratio(1, 5) { FreeSpace::None } else { FreeSpace::All };
            let (must_sync, must_restart) = (rng.random(), rng.random_ratio(1, 6));
            fixture.finish_step(Duration::from_secs(1), must_sync);
            if must_restart {
                fixture.restart();
                expected = fixture.store.scan(&ROWS, .., usize::MAX).into_iter().collect();
            }
        }
    });
}

#[test]
fn store_that_filled_its_disk_deletes_any_rows_and_regains_their_space() {
    Fixture::run_seeds(6, |fixture| {
        let sum_sizes = |rows: &[(u128, usize)]| rows.iter().map(|row| row.1 as u64).sum::<u64>();
        let max_row_bytes = 256 << fixture.rng.random_range(0..10);
        let mut rows = fixture.fill_disk(max_row_bytes);
        let full_bytes = sum_sizes(&rows);
        assert!(full_bytes > CAPACITY_BYTES / 5, "only {full_bytes} bytes were admitted");
        for deleted_percent in [30, 100] {
            rows.shuffle(&mut fixture.rng);
            for (key, _) in rows.drain(..rows.len() * deleted_percent / 100) {
                fixture.store.delete(&ROWS, &key);
                if fixture.rng.random_ratio(1, 200) {
                    fixture.finish_synced_step();
                }
            }
            rows.extend(fixture.fill_disk(max_row_bytes));
            let refilled_bytes = sum_sizes(&rows);
            assert!(refilled_bytes > full_bytes * 4 / 5, "{refilled_bytes} of {full_bytes} bytes");
        }
        assert_eq!(fixture.disk.blocked_task_count(), 0);
    });
}
