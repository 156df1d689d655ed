//! Merges sorted layers of rows, in which a newer layer hides an older one.

use std::cmp::Ordering;

use bytes::Bytes;

use crate::store::Direction;

/// Both inputs must be sorted in `direction`, without duplicate keys.
pub fn merge_layers<T>(
    newer: impl IntoIterator<Item = (Bytes, T)>,
    older: impl IntoIterator<Item = (Bytes, T)>,
    direction: Direction,
) -> impl Iterator<Item = (Bytes, T)> {
    let (mut newer, mut older) = (newer.into_iter().peekable(), older.into_iter().peekable());
    std::iter::from_fn(move || {
        let (Some((newer_key, _)), Some((older_key, _))) = (newer.peek(), older.peek()) else {
            return if newer.peek().is_some() { newer.next() } else { older.next() };
        };
        let ordering = match direction {
            Direction::Ascending => newer_key.cmp(older_key),
            Direction::Descending => older_key.cmp(newer_key),
        };
        match ordering {
            Ordering::Less => newer.next(),
            Ordering::Equal => older.next().and(newer.next()),
            Ordering::Greater => older.next(),
        }
    })
}

/// Iterates from the front or from the back.
pub fn iterate_in_direction<I: DoubleEndedIterator>(
    mut items: I,
    direction: Direction,
) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || match direction {
        Direction::Ascending => items.next(),
        Direction::Descending => items.next_back(),
    })
}
