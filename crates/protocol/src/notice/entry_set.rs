//! A set of entry indexes of one round.

use serde::{Deserialize, Serialize};

/// A bitmap of 256 indexes. Each word is a varint on the wire, so the empty set takes 4 bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntrySet([u64; 4]);

impl EntrySet {
    /// Returns the indexes below `entry_count`.
    pub fn with_first(entry_count: usize) -> Self {
        (0..=u8::MAX).take(entry_count).collect()
    }

    pub fn insert(&mut self, index: u8) {
        self.0[usize::from(index / 64)] |= 1 << (index % 64);
    }

    pub fn remove(&mut self, index: u8) {
        self.0[usize::from(index / 64)] &= !(1 << (index % 64));
    }

    pub fn contains(self, index: u8) -> bool {
        self.0[usize::from(index / 64)] & (1 << (index % 64)) != 0
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    #[must_use]
    pub fn difference(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    /// Returns the indexes in ascending order.
    pub fn iter(mut self) -> impl Iterator<Item = u8> {
        std::iter::from_fn(move || {
            let word = self.0.iter().position(|bits| *bits != 0)?;
            let index = (word * 64) as u8 + self.0[word].trailing_zeros() as u8;
            self.remove(index);
            Some(index)
        })
    }
}

impl FromIterator<u8> for EntrySet {
    fn from_iter<I: IntoIterator<Item = u8>>(indexes: I) -> Self {
        let mut set = Self::default();
        indexes.into_iter().for_each(|index| set.insert(index));
        set
    }
}

impl std::fmt::Debug for EntrySet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
