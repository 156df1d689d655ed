//! Chooses cosigners: from as many other operators as possible, and then with an even load.

use super::HubEntry;

/// Five cosigners tolerate two failures.
const DEFAULT_COSIGNER_COUNT: usize = 5;

/// Gives each hub that has no cosigners `min(5, hub count - 1)` of them.
pub(super) fn assign_cosigners(hubs: &mut [HubEntry]) {
    let hub_count = hubs.len();
    let cosigner_count = DEFAULT_COSIGNER_COUNT.min(hub_count.saturating_sub(1));
    let mut group_counts: Vec<usize> = hubs
        .iter()
        .map(|hub| hubs.iter().filter(|home| home.cosigners.contains(&hub.name)).count())
        .collect();
    for home in 0..hub_count {
        if !hubs[home].cosigners.is_empty() {
            continue;
        }
        let mut chosen: Vec<usize> = Vec::new();
        while chosen.len() < cosigner_count {
            let rank_candidate = |&candidate: &usize| {
                let operator = &hubs[candidate].operator;
                let same_operator_count =
                    chosen.iter().filter(|&&index| hubs[index].operator == *operator).count();
                (hubs[home].operator == *operator, same_operator_count, group_counts[candidate])
            };
            let best = (1..hub_count)
                .map(|offset| (home + offset) % hub_count)
                .filter(|candidate| !chosen.contains(candidate))
                .min_by_key(rank_candidate)
                .expect("cosigner_count is below hub_count");
            group_counts[best] += 1;
            chosen.push(best);
        }
        hubs[home].cosigners = chosen.iter().map(|&index| hubs[index].name.clone()).collect();
    }
}
