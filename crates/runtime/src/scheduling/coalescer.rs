//! Spaces batches apart, so that a lone item leaves at once and batches grow with the load.

use std::time::Duration;

use zoweave_protocol::Instant;

/// The pause after a batch: `per_item` for each of its items, within `min` and `max`.
#[derive(Debug, Clone, Copy)]
pub struct Spacing {
    pub min: Duration,
    pub per_item: Duration,
    pub max: Duration,
}

impl Spacing {
    pub const fn fixed(interval: Duration) -> Self {
        Self { min: interval, per_item: Duration::ZERO, max: interval }
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Coalescer {
    next_batch_time: Instant,
}

impl Coalescer {
    pub fn is_due(self, now: Instant) -> bool {
        self.next_batch_time <= now
    }

    pub fn next_batch_time(self) -> Instant {
        self.next_batch_time
    }

    pub fn record_batch(&mut self, spacing: Spacing, now: Instant, item_count: usize) {
        let pause = spacing.per_item.saturating_mul(item_count.try_into().unwrap_or(u32::MAX));
        self.next_batch_time = now + pause.clamp(spacing.min, spacing.max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_grows_with_the_batch_within_its_bounds() {
        let [min, per_item, max] = [10, 4, 30].map(Duration::from_micros);
        let mut coalescer = Coalescer::default();
        assert!(coalescer.is_due(Instant(0)));
        for (item_count, expected_time) in [(1, 110), (5, 120), (usize::MAX, 130)] {
            coalescer.record_batch(Spacing { min, per_item, max }, Instant(100), item_count);
            assert!(!coalescer.is_due(Instant(expected_time - 1)));
            assert!(coalescer.is_due(Instant(expected_time)));
        }
    }
}
