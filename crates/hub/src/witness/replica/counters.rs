//! The group's counters. A member takes another member's numbers only with the home hub's signature.

use zoweave_protocol::HubId;
use zoweave_protocol::wire::group::{GroupCounters, SignedCounters};
use zoweave_runtime::{Store, Table};

use super::{GROUPS, Replica};
use crate::table_ids;

/// Only cosigners store a row, since the home hub can sign again.
pub(super) const SIGNED_COUNTERS: Table<HubId, Vec<SignedCounters>> =
    Table::new(table_ids::SIGNED_COUNTERS);

impl Replica {
    pub fn counters(&self) -> GroupCounters {
        self.row.counters
    }

    /// The counters that this member can prove to others.
    pub fn signed_counters(&self) -> &[SignedCounters] {
        &self.signed_counters
    }

    /// Merges numbers that this hub has chosen, observed or verified.
    pub fn merge_counters(&mut self, store: &mut Store, other: GroupCounters) {
        let own = self.counters();
        let counters = GroupCounters {
            start_number: own.start_number.max(other.start_number),
            cold_start_number: own.cold_start_number.max(other.cold_start_number),
            restore_number: own.restore_number.max(other.restore_number),
            settled_version: own.settled_version.max(other.settled_version.min(self.group.version)),
        };
        if counters != own {
            self.row.counters = counters;
            store.put(&GROUPS, &self.group.home, &self.row);
            self.load_signed_counters(store);
        }
    }

    /// Merges another member's counters, and ignores those with an invalid signature.
    pub fn merge_signed_counters(&mut self, store: &mut Store, received: &[SignedCounters]) {
        for signed in received {
            let highest = select_highest(&[&self.signed_counters[..], &[*signed]].concat());
            if highest == self.signed_counters || !signed.verify(self.group.home) {
                continue;
            }
            self.merge_counters(store, signed.counters);
            if self.home_key.is_none() {
                store.put(&SIGNED_COUNTERS, &self.group.home, &highest);
                self.signed_counters = highest;
            }
        }
    }

    pub(super) fn load_signed_counters(&mut self, store: &Store) {
        self.signed_counters = match &self.home_key {
            Some(home_key) => vec![SignedCounters::sign(self.counters(), home_key)],
            None => store.get(&SIGNED_COUNTERS, &self.group.home).unwrap_or_default(),
        };
    }
}

/// Keeps the highest `start_number`, `cold_start_number` and `restore_number`. They differ in their
/// signature only if a process of the home hub did not know of an earlier one.
fn select_highest(candidates: &[SignedCounters]) -> Vec<SignedCounters> {
    let select_by = |get_number: fn(&GroupCounters) -> u64| {
        candidates.iter().max_by_key(|signed| (get_number(&signed.counters), signed.counters))
    };
    let latest_start = select_by(|counters| counters.start_number);
    let latest_cold_start = select_by(|counters| counters.cold_start_number);
    let latest_restore = select_by(|counters| counters.restore_number)
        .filter(|signed| signed.counters.restore_number > 0);
    let mut highest: Vec<_> =
        [latest_start, latest_cold_start, latest_restore].into_iter().flatten().copied().collect();
    highest.dedup();
    highest
}
