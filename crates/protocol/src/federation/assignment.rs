//! Chooses cosigners. In order of priority, a group gets:
//!
//! 1. as many other operators as possible;
//! 2. hubs that have the capacity for its agents;
//! 3. if its home hub has an area: at most two members per failure domain and per region, unless
//!    that contains the whole area, and then five members in the area and one elsewhere;
//! 4. one cosigner in its own region but in another failure domain, which can be its backup;
//! 5. without an area: an even spread over regions, then over failure domains;
//! 6. the hubs with the lowest load.
//!
//! A replaced hub gets no new seat. Its key may be lost or stolen, and a new group needs all its members.

use std::cmp::Reverse;
use std::ops::Range;

use super::{FederationFile, HubEntry};
use crate::collections::{HashMap, HashSet};

/// Five cosigners tolerate two failures.
pub(super) const DEFAULT_COSIGNER_COUNT: usize = 5;
const MAJORITY_COUNT: usize = 4;
/// One more than a majority, so that one slow member does not make the group wait for a remote one.
const LOCAL_MEMBER_COUNT: usize = MAJORITY_COUNT + 1;
/// The loss of this many members leaves a majority.
const MAX_COLOCATED_MEMBER_COUNT: usize = DEFAULT_COSIGNER_COUNT + 1 - MAJORITY_COUNT;
/// A hub with this many local seats gets another only if a local majority needs it. Otherwise the
/// only hub of an area's third region would cosign for the whole area.
const MAX_LOCAL_SEAT_COUNT: usize = 2 * DEFAULT_COSIGNER_COUNT;
/// A seat moves for load alone only to a hub that has this many fewer other seats.
const MIN_REBALANCED_SEAT_DIFFERENCE: i64 = 2;

/// Hubs are identified by their index in `hubs`.
pub(super) struct Assignment<'a> {
    hubs: &'a mut [HubEntry],
    /// By name. It has the order of `hubs`.
    indexes: HashMap<String, usize>,
    candidates: Vec<Candidate>,
}

/// A hub's attributes. Each text is replaced by a number, since a comparison covers all pairs of hubs.
#[derive(Clone, Copy)]
struct Candidate {
    is_replaced: bool,
    operator: usize,
    area: Option<usize>,
    region: Option<usize>,
    failure_domain: usize,
    /// Whether all hubs of the area have this hub's region.
    is_area_one_region: bool,
    is_area_one_failure_domain: bool,
    /// How many groups the hub cosigns for, by [`SeatKind`].
    seat_counts: [usize; 3],
    agent_count: i64,
    capacity: i64,
    /// The agents of its groups, without the groups that exceed its capacity by themselves.
    held_agent_count: i64,
}

/// A cosigner's relation to the home hub's area. Each kind is balanced separately.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SeatKind {
    WithoutArea,
    Local,
    Remote,
}

/// What a hub would add to a group. The lowest rank is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// The violations of rules 1 to 5, in order of priority.
    penalties: [i64; 10],
    seat_count: i64,
}

impl<'a> Assignment<'a> {
    pub fn new(file: &'a mut FederationFile) -> Self {
        let mut texts = HashSet::default();
        let mut intern_text = |text: String| texts.insert_full(text).0;
        let describe_hub = |hub: &HubEntry| Candidate {
            is_replaced: file.former_names.iter().any(|former| former.id == hub.id),
            operator: intern_text(hub.operator.clone()),
            area: file.get_area(hub).map(&mut intern_text),
            region: file.get_region(hub).map(&mut intern_text),
            failure_domain: intern_text(file.get_failure_domain(hub)),
            is_area_one_region: false,
            is_area_one_failure_domain: false,
            seat_counts: [0; 3],
            agent_count: file.get_size(hub).agents.into(),
            capacity: file.get_size(hub).get_capacity().into(),
            held_agent_count: file.get_size(hub).agents.into(),
        };
        let described_hubs: Vec<_> = file.hubs.iter().map(describe_hub).collect();
        let add_area_facts = |hub: &Candidate| {
            let area_hubs = || described_hubs.iter().filter(|other| other.area == hub.area);
            Candidate {
                is_area_one_region: area_hubs().all(|other| other.region == hub.region),
                is_area_one_failure_domain: area_hubs()
                    .all(|other| other.failure_domain == hub.failure_domain),
                ..*hub
            }
        };
        let candidates = described_hubs.iter().map(add_area_facts).collect();
        let indexes = file.hubs.iter().map(|hub| hub.name.clone()).zip(0..).collect();
        let mut assignment = Self { hubs: &mut file.hubs, indexes, candidates };
        for home in 0..assignment.hubs.len() {
            for cosigner in assignment.find_indexes(&assignment.hubs[home].cosigners) {
                let home = assignment.candidates[home];
                assignment.candidates[cosigner].change_seats(&home, 1);
            }
        }
        assignment
    }

    /// Gives each of `homes` `min(5, hub count - 1)` cosigners. The largest groups choose first.
    pub fn fill_groups(&mut self, homes: Range<usize>) {
        let mut homes = Vec::from_iter(homes);
        homes.sort_by_key(|&home| Reverse(self.candidates[home].agent_count));
        for home in homes {
            while self.grow_group(home) {}
        }
    }

    /// Adds one cosigner to a group that is below the default size, and returns whether it did.
    pub fn grow_group(&mut self, home: usize) -> bool {
        self.hubs[home].cosigners.len() < DEFAULT_COSIGNER_COUNT && self.add_cosigner(home, &[])
    }

    /// Adds the best cosigner that is not in `excluded_names`, and returns whether there was one.
    pub fn add_cosigner(&mut self, home: usize, excluded_names: &[String]) -> bool {
        let cosigners = self.find_indexes(&self.hubs[home].cosigners);
        let excluded_hubs = self.find_indexes(excluded_names);
        let Some((_, best)) = self.find_best_hub(home, &cosigners, &excluded_hubs) else {
            return false;
        };
        self.append_cosigner(home, best);
        true
    }

    /// Makes the one replacement that improves the group most, and returns whether there was one.
    /// No rule loses to a rule of lower priority, so repeated calls end.
    pub fn improve_group(&mut self, home: usize) -> bool {
        let cosigners = self.find_indexes(&self.hubs[home].cosigners);
        let rate_replacement = |&removed: &usize| {
            let kept: Vec<_> = cosigners.iter().copied().filter(|hub| *hub != removed).collect();
            let (new, added) = self.find_best_hub(home, &kept, &[removed])?;
            let mut incumbent = self.candidates[removed];
            incumbent.change_seats(&self.candidates[home], -1);
            let old = incumbent.compute_rank(&self.list_members(home, &kept));
            let difference = Rank {
                penalties: std::array::from_fn(|rule| new.penalties[rule] - old.penalties[rule]),
                seat_count: new.seat_count - old.seat_count,
            };
            Some((difference, removed, added))
        };
        let threshold = Rank { penalties: [0; 10], seat_count: -MIN_REBALANCED_SEAT_DIFFERENCE };
        let best = cosigners.iter().filter_map(rate_replacement).min();
        let Some((_, removed, added)) = best.filter(|(difference, ..)| *difference <= threshold)
        else {
            return false;
        };
        let removed_name = self.hubs[removed].name.clone();
        self.hubs[home].cosigners.retain(|name| *name != removed_name);
        let group = self.candidates[home];
        self.candidates[removed].change_seats(&group, -1);
        self.append_cosigner(home, added);
        true
    }

    /// Among hubs of equal rank, the first after `home` wins.
    fn find_best_hub(
        &self,
        home: usize,
        cosigners: &[usize],
        excluded_hubs: &[usize],
    ) -> Option<(Rank, usize)> {
        let members = self.list_members(home, cosigners);
        ((home + 1..self.hubs.len()).chain(0..home))
            .filter(|hub| !cosigners.contains(hub) && !excluded_hubs.contains(hub))
            .filter(|&hub| !self.candidates[hub].is_replaced)
            .map(|hub| (self.candidates[hub].compute_rank(&members), hub))
            .min_by_key(|(rank, _)| *rank)
    }

    fn append_cosigner(&mut self, home: usize, cosigner: usize) {
        let group = self.candidates[home];
        self.candidates[cosigner].change_seats(&group, 1);
        let name = self.hubs[cosigner].name.clone();
        self.hubs[home].cosigners.push(name);
    }

    fn list_members(&self, home: usize, cosigners: &[usize]) -> Vec<Candidate> {
        [&home].into_iter().chain(cosigners).map(|hub| self.candidates[*hub]).collect()
    }

    fn find_indexes(&self, names: &[String]) -> Vec<usize> {
        names.iter().filter_map(|name| self.indexes.get(name).copied()).collect()
    }
}

impl Candidate {
    /// `difference` is 1 if this hub joins the group of `home`, and -1 if it leaves.
    fn change_seats(&mut self, home: &Self, difference: i8) {
        let seat_count = &mut self.seat_counts[self.get_seat_kind(home) as usize];
        *seat_count = seat_count.saturating_add_signed(difference.into());
        if home.agent_count <= self.capacity {
            self.held_agent_count += i64::from(difference) * home.agent_count;
        }
    }

    /// Returns by how many agents the group of `home` alone exceeds this hub's capacity, or else how many
    /// it would add to the hub's excess. The first ignores the load, so that the later rules still
    /// choose among hubs that are all too small.
    fn compute_capacity_penalties(&self, home: &Self) -> [i64; 2] {
        let excess_count = self.held_agent_count + home.agent_count - self.capacity;
        match home.agent_count - self.capacity {
            missing_count @ 1.. => [missing_count, 0],
            _ => [0, excess_count.clamp(0, home.agent_count)],
        }
    }

    fn get_seat_kind(&self, home: &Self) -> SeatKind {
        match home.area {
            None => SeatKind::WithoutArea,
            area if area == self.area => SeatKind::Local,
            _ => SeatKind::Remote,
        }
    }

    /// `members` starts with the home hub, and does not include `self`.
    fn compute_rank(&self, members: &[Self]) -> Rank {
        let home = &members[0];
        let is_near = |hub: &Self| {
            let is_in_region = home.region.is_some() && hub.region == home.region;
            is_in_region && hub.failure_domain != home.failure_domain
        };
        let [mut operator_count, mut region_count, mut domain_count, mut local_count] = [0; 4];
        for member in members {
            operator_count += usize::from(member.operator == self.operator);
            region_count += usize::from(member.region == self.region);
            domain_count += usize::from(member.failure_domain == self.failure_domain);
            local_count += usize::from(member.area == home.area);
        }
        let lacks_near_cosigner = usize::from(!is_near(self) && !members.iter().any(is_near));
        let is_home_operator = usize::from(self.operator == home.operator);
        let kind = self.get_seat_kind(home);
        let seat_count = self.seat_counts[kind as usize];
        let location_penalties = if kind == SeatKind::WithoutArea {
            [lacks_near_cosigner, region_count, domain_count, 0, 0, 0]
        } else {
            let is_local = kind == SeatKind::Local;
            // The loss of a region or failure domain that contains the whole area is the area's loss.
            let is_domain_full = domain_count >= MAX_COLOCATED_MEMBER_COUNT
                && !(home.is_area_one_failure_domain && self.failure_domain == home.failure_domain);
            let is_region_full = self.region.is_some()
                && region_count >= MAX_COLOCATED_MEMBER_COUNT
                && !(home.is_area_one_region && self.region == home.region);
            [
                usize::from(is_domain_full),
                usize::from(is_region_full),
                usize::from(!is_local && local_count < MAJORITY_COUNT),
                usize::from(is_local && seat_count >= MAX_LOCAL_SEAT_COUNT),
                usize::from(is_local != (local_count < LOCAL_MEMBER_COUNT)),
                lacks_near_cosigner,
            ]
        };
        let mut penalties = [0; 10];
        penalties[..2].copy_from_slice(&[is_home_operator as i64, operator_count as i64]);
        penalties[2..4].copy_from_slice(&self.compute_capacity_penalties(home));
        penalties[4..].copy_from_slice(&location_penalties.map(|penalty| penalty as i64));
        Rank { penalties, seat_count: seat_count as i64 }
    }
}
