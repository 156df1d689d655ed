//! Chooses cosigners. In order of priority, a group gets:
//!
//! 1. as many other operators as possible;
//! 2. one cosigner in its own region but in another failure domain, which can be its backup;
//! 3. an even spread over regions, so that a majority outlives the loss of one;
//! 4. an even spread over failure domains;
//! 5. the hubs with the lowest load.

use super::{FederationFile, HubEntry};
use crate::collections::{HashMap, HashSet};

/// Five cosigners tolerate two failures.
pub(super) const DEFAULT_COSIGNER_COUNT: usize = 5;

pub(super) struct Assignment<'a> {
    hubs: &'a mut [HubEntry],
    /// By name. It has the order of `hubs`.
    candidates: HashMap<String, Candidate>,
}

/// A hub's attributes. Each text is replaced by a number, since a comparison covers all pairs of hubs.
struct Candidate {
    operator: usize,
    region: Option<usize>,
    failure_domain: usize,
    /// How many groups the hub cosigns for.
    group_count: usize,
}

impl<'a> Assignment<'a> {
    pub fn new(file: &'a mut FederationFile) -> Self {
        let mut texts = HashSet::default();
        let mut intern_text = |text: String| texts.insert_full(text).0;
        let describe_hub = |hub: &HubEntry| {
            let candidate = Candidate {
                operator: intern_text(hub.operator.clone()),
                region: file.get_region(hub).map(&mut intern_text),
                failure_domain: intern_text(file.get_failure_domain(hub)),
                group_count: 0,
            };
            (hub.name.clone(), candidate)
        };
        let mut candidates: HashMap<_, _> = file.hubs.iter().map(describe_hub).collect();
        for name in file.hubs.iter().flat_map(|hub| &hub.cosigners) {
            if let Some(candidate) = candidates.get_mut(name) {
                candidate.group_count += 1;
            }
        }
        Self { hubs: &mut file.hubs, candidates }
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
        let (hubs, names) = (&*self.hubs, &self.hubs[home].cosigners);
        let home_hub = &self.candidates[&hubs[home].name];
        let cosigners: Vec<_> = names.iter().filter_map(|name| self.candidates.get(name)).collect();
        let best = (hubs[home + 1..].iter().chain(&hubs[..home]))
            .filter(|hub| !names.contains(&hub.name) && !excluded_names.contains(&hub.name))
            .min_by_key(|hub| self.candidates[&hub.name].compute_rank(home_hub, &cosigners));
        let Some(name) = best.map(|hub| hub.name.clone()) else { return false };
        self.candidates[&name].group_count += 1;
        self.hubs[home].cosigners.push(name);
        true
    }
}

impl Candidate {
    /// The lowest rank is the best.
    fn compute_rank(&self, home: &Self, cosigners: &[&Self]) -> impl Ord + use<> {
        let count_members = |is_alike: &dyn Fn(&Self) -> bool| {
            cosigners.iter().chain([&home]).filter(|member| is_alike(member)).count()
        };
        let is_near = |hub: &&Self| {
            let is_in_region = home.region.is_some() && hub.region == home.region;
            is_in_region && hub.failure_domain != home.failure_domain
        };
        (
            self.operator == home.operator,
            count_members(&|member| member.operator == self.operator),
            !cosigners.iter().chain([&self]).any(is_near),
            count_members(&|member| member.region == self.region),
            count_members(&|member| member.failure_domain == self.failure_domain),
            self.group_count,
        )
    }
}
