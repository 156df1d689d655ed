//! Checks whether each member of a group has the capacity for the agents of all its groups.

use std::collections::BTreeMap;

use zoweave_protocol::{Federation, HubEntry, HubId};

use super::report::Report;

/// The agents of each group that the examined hub belongs to, by home hub.
pub type AgentCounts = BTreeMap<HubId, u64>;

/// `members` starts with the home hub. A group counts with its hint, or with its agents if it has more.
pub fn check_capacity(
    report: &mut Report,
    federation: &Federation,
    members: &[HubEntry],
    agent_counts: &AgentCounts,
) {
    let file = federation.file();
    let count_agents = |home: &HubEntry| {
        agent_counts.get(&home.id).copied().unwrap_or(0).max(file.get_size(home).agents.into())
    };
    let home = &members[0];
    for member in members {
        let groups = federation.groups().filter(|group| group.contains(member.id));
        let held_count: u64 =
            groups.filter_map(|group| federation.get_hub(group.home)).map(count_agents).sum();
        let capacity = file.get_size(member).get_capacity();
        if held_count > capacity.into() {
            let message = format!(
                "{} is too small: its groups have {held_count} agents, {} of them on {}, and its \
                 capacity is {capacity}",
                member.name,
                count_agents(home),
                home.name
            );
            let remedy = "ask a maintainer to state the hubs' agents and capacities with `zoweave \
                federation set-size`, and then to run `zoweave federation reassign-cosigners`";
            report.add_warning("capacity", message, remedy);
        }
    }
    if !report.has_check("capacity") {
        let message = format!("{} and its cosigners have the capacity for their groups", home.name);
        report.add_success("capacity", message);
    }
}
