//! The protocol extensions that a process understands. docs/protocol/links.md says how a release adds one.

use std::ops::BitAnd;

use serde::{Deserialize, Serialize};

/// A set of capabilities, each of which has a number from 0 to 63.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities(u64);

impl Capabilities {
    pub const NONE: Self = Self(0);
    /// What this release announces. Wire version 4 itself needs no capability.
    pub const SUPPORTED: Self = Self::NONE;

    /// Returns the set of these `numbers`, which must be below 64.
    pub const fn from_numbers(numbers: &[u32]) -> Self {
        match numbers {
            [] => Self::NONE,
            [first, rest @ ..] => Self(1u64.strict_shl(*first) | Self::from_numbers(rest).0),
        }
    }

    pub fn contains(self, other: Self) -> bool {
        self & other == other
    }

    /// Also lists the numbers that this release does not know.
    pub fn list_numbers(self) -> Vec<u32> {
        (0..u64::BITS).filter(|number| self.contains(Self::from_numbers(&[*number]))).collect()
    }
}

impl BitAnd for Capabilities {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}
