//! Chooses cosigners: from as many other operators as possible, and then with an even load.

use super::HubEntry;
use crate::collections::HashMap;

/// Five cosigners tolerate two failures.
pub(super) const DEFAULT_COSIGNER_COUNT: usize = 5;

pub(super) struct Assignment<'a> {
    hubs: &'a mut [HubEntry],
    /// How many groups each hub cosigns for, by name. It has the order of `hubs`.
    group_counts: HashMap<String, usize>,
}

impl<'a> Assignment<'a> {
    pub fn new(hubs: &'a mut [HubEntry]) -> Self {
        let mut group_counts: HashMap<_, _> =
            hubs.iter().map(|hub| (hub.name.clone(), 0)).collect();
        for name in hubs.iter().flat_map(|hub| &hub.cosigners) {
            if let Some(count) = group_counts.get_mut(name) {
                *count += 1;
            }
        }
        Self { hubs, group_counts }
    }

    /// Gives the hub at index `home` `min(5, hub count - 1)` cosigners.
    pub fn fill_group(&mut self, home: usize) {
        while self.grow_group(home) {}
    }

    /// Adds one cosigner to a group that is below the default size, and returns whether it did.
    pub fn grow_group(&mut self, home: usize) -> bool {
        self.hubs[home].cosigners.len() < DEFAULT_COSIGNER_COUNT && self.add_cosigner(home, &[])
    }

    /// Adds the best cosigner that is not in `excluded_names`, and returns whether there was one.
    pub fn add_cosigner(&mut self, home: usize, excluded_names: &[String]) -> bool {
        let (hubs, cosigners) = (&*self.hubs, &self.hubs[home].cosigners);
        let operators: Vec<&String> = (cosigners.iter())
            .filter_map(|name| Some(&hubs[self.group_counts.get_index_of(name)?].operator))
            .collect();
        let rank_candidate = |hub: &&HubEntry| {
            let same_operator_count =
                operators.iter().filter(|name| ***name == hub.operator).count();
            (hub.operator == hubs[home].operator, same_operator_count, self.group_counts[&hub.name])
        };
        let best = (hubs[home + 1..].iter().chain(&hubs[..home]))
            .filter(|hub| !cosigners.contains(&hub.name) && !excluded_names.contains(&hub.name))
            .min_by_key(rank_candidate);
        let Some(name) = best.map(|hub| hub.name.clone()) else { return false };
        self.group_counts[&name] += 1;
        self.hubs[home].cosigners.push(name);
        true
    }
}
