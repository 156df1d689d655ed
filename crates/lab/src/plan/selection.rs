//! Resolves selectors and named groups to hubs and instances.
//!
//! Events are resolved in time order. A reference to a group that a repeating event defines means
//! the latest draw. Traffic, and any reference before the first draw, means the first draw.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;

use super::random::{PlanRng, Ranking, derive_rng};
use super::{ProcessKey, Topology};
use crate::scenario::{Action, HubFilter, HubSelector, Scenario, ScenarioError, Selector, Traffic};

/// One selector in the scenario file.
#[derive(Clone)]
pub(super) struct SelectorUse<'a> {
    /// Names the selector in errors, and seeds its draws.
    location: String,
    selector: &'a Selector,
    selects_nodes: bool,
}

pub(super) struct Resolver<'a> {
    seed: u64,
    pub topology: Topology,
    definitions: BTreeMap<&'a str, SelectorUse<'a>>,
    first_draws: BTreeMap<&'a str, Vec<u32>>,
    /// Also holds the clone groups.
    latest_draws: BTreeMap<&'a str, Vec<u32>>,
    backups: BTreeSet<(&'a str, ProcessKey)>,
}

impl<'a> SelectorUse<'a> {
    pub fn for_event(event_index: usize, key: &str, selector: &'a Selector) -> Self {
        let location = format!("event {}, {key}", event_index + 1);
        Self { location, selector, selects_nodes: key == "nodes" }
    }

    /// Returns the senders and the recipients.
    pub fn for_traffic(traffic: &'a Traffic) -> [Self; 2] {
        [("senders", &traffic.senders), ("recipients", &traffic.recipients)].map(
            |(key, selector)| {
                let location = format!("traffic {:?}, {key}", traffic.name);
                Self { location, selector, selects_nodes: false }
            },
        )
    }

    fn create_error(&self, problem: String) -> ScenarioError {
        ScenarioError::new(&self.location, problem)
    }
}

impl<'a> Resolver<'a> {
    pub fn new(scenario: &'a Scenario, topology: Topology) -> Self {
        let mut uses: Vec<_> = scenario.traffic.iter().flat_map(SelectorUse::for_traffic).collect();
        let mut latest_draws = BTreeMap::new();
        for (index, event) in scenario.events.iter().enumerate() {
            let mut selectors =
                vec![("agents", event.action.agents()), ("nodes", event.action.nodes())];
            match &event.action {
                Action::Impersonate { recipients, .. } => {
                    selectors.push(("recipients", Some(recipients)))
                }
                Action::Clone { clone_group: Some(name), .. } => {
                    latest_draws.insert(name.as_str(), Vec::new());
                }
                _ => {}
            }
            uses.extend(
                selectors.into_iter().filter_map(|(key, selector)| {
                    Some(SelectorUse::for_event(index, key, selector?))
                }),
            );
        }
        let mut definitions = BTreeMap::new();
        for selector_use in uses {
            if let Some(name) = selector_use.selector.group.as_deref()
                && selector_use.selector.has_criteria()
                && !latest_draws.contains_key(name)
            {
                definitions.entry(name).or_insert(selector_use);
            }
        }
        Self {
            seed: scenario.seed,
            topology,
            definitions,
            first_draws: BTreeMap::new(),
            latest_draws,
            backups: BTreeSet::new(),
        }
    }

    pub fn add_backup(&mut self, label: &'a str, process: ProcessKey) {
        self.backups.insert((label, process));
    }

    /// Returns true if `label` is absent.
    pub fn has_backup(&self, label: Option<&'a str>, process: ProcessKey) -> bool {
        label.is_none_or(|label| self.backups.contains(&(label, process)))
    }

    pub fn add_clone(&mut self, original: u32, clone_group: Option<&'a str>) -> u32 {
        let node = self.topology.add_clone(original);
        if let Some(name) = clone_group {
            let instances = self.topology.get_node(node).instances.clone();
            self.latest_draws.entry(name).or_default().extend(instances);
        }
        node
    }

    /// Makes each group mean its first draw again.
    pub fn reset_groups(&mut self) {
        self.latest_draws.extend(self.first_draws.clone());
    }

    pub fn select_ranking(
        &mut self,
        selector_use: &SelectorUse<'a>,
        repetition: u32,
    ) -> Result<Ranking, ScenarioError> {
        let instances = self.select_instances(selector_use, repetition, None)?;
        let mut rng = derive_rng(self.seed, &format!("{} ranking", selector_use.location));
        Ranking::new(instances, selector_use.selector.get_zipf_exponent(), &mut rng)
            .map_err(|problem| selector_use.create_error(problem))
    }

    pub fn select_nodes(
        &mut self,
        selector_use: &SelectorUse<'a>,
        repetition: u32,
        backup: Option<&'a str>,
    ) -> Result<Vec<u32>, ScenarioError> {
        let instances = self.select_instances(selector_use, repetition, backup)?;
        let mut nodes: Vec<u32> =
            instances.iter().map(|&instance| self.topology.find_node(instance)).collect();
        nodes.dedup();
        Ok(nodes)
    }

    /// Returns instances in ascending order. A sample is drawn among the nodes that have `backup`.
    pub fn select_instances(
        &mut self,
        selector_use: &SelectorUse<'a>,
        repetition: u32,
        backup: Option<&'a str>,
    ) -> Result<Vec<u32>, ScenarioError> {
        let all_agents = 0..self.topology.agent_count;
        let Some(name) = selector_use.selector.group.as_deref() else {
            return self.draw_instances(selector_use, repetition, backup, all_agents.collect());
        };
        let definition = self.definitions.get(name).cloned();
        if definition.as_ref().is_some_and(|found| found.location == selector_use.location) {
            let instances = match self.first_draws.get(name) {
                Some(instances) if repetition == 0 => instances.clone(),
                _ => self.draw_instances(selector_use, repetition, backup, all_agents.collect())?,
            };
            self.first_draws.entry(name).or_insert_with(|| instances.clone());
            self.latest_draws.insert(name, instances.clone());
            return Ok(instances);
        }
        let members = match (self.latest_draws.get(name), &definition) {
            (Some(members), _) => members.clone(),
            (None, Some(definition)) => self.select_instances(definition, 0, None)?,
            (None, None) => {
                return Err(
                    selector_use.create_error(format!("no selector defines group {name:?}"))
                );
            }
        };
        if definition.is_some_and(|found| found.selector == selector_use.selector) {
            return Ok(members);
        }
        self.draw_instances(selector_use, repetition, backup, members)
    }

    fn draw_instances(
        &self,
        selector_use: &SelectorUse<'a>,
        repetition: u32,
        backup: Option<&'a str>,
        candidates: Vec<u32>,
    ) -> Result<Vec<u32>, ScenarioError> {
        let SelectorUse { location, selector, selects_nodes } = selector_use;
        let rng = &mut derive_rng(self.seed, &format!("{location} {repetition}"));
        let find_node = |instance| self.topology.find_node(instance);
        let mut nodes: Vec<&[u32]> =
            candidates.chunk_by(|&left, &right| find_node(left) == find_node(right)).collect();
        if let Some(hubs) = &selector.hubs {
            let hubs = self.select_hubs(location, hubs, rng, |_| true)?;
            nodes.retain(|instances| hubs.contains(&self.topology.find_hub(instances[0])));
        }
        let hosts = self.select_hosts(location, selector.region.as_deref(), selector.host)?;
        nodes.retain(|instances| {
            hosts
                .contains(&self.topology.get_layout_host(ProcessKey::Node(find_node(instances[0]))))
        });
        if !selector.is_sample() {
            return Ok(nodes.concat());
        }
        nodes
            .retain(|instances| self.has_backup(backup, ProcessKey::Node(find_node(instances[0]))));
        nodes.shuffle(rng);
        let get_sample_size = |available_count: usize| {
            compute_sample_size(selector.count, selector.fraction, available_count)
                .map_err(|problem| selector_use.create_error(problem))
        };
        if *selects_nodes {
            nodes.truncate(get_sample_size(nodes.len())?);
        } else if selector.whole_nodes {
            nodes.sort_by_key(|instances| std::cmp::Reverse(instances.len()));
        }
        let mut instances = nodes.concat();
        if !selects_nodes {
            if !selector.whole_nodes {
                instances.shuffle(rng);
            }
            instances.truncate(get_sample_size(instances.len())?);
        }
        instances.sort_unstable();
        Ok(instances)
    }

    /// Returns the hosts that match both `region` and `host`.
    fn select_hosts(
        &self,
        location: &str,
        region: Option<&str>,
        host: Option<u32>,
    ) -> Result<BTreeSet<u32>, ScenarioError> {
        let all_hosts = &self.topology.layout.hosts;
        let hosts = BTreeSet::from_iter((0..).zip(all_hosts).filter_map(|(index, layout)| {
            let is_match = host.is_none_or(|host| host == index)
                && region.is_none_or(|region| layout.is_in_region(region));
            is_match.then_some(index)
        }));
        if hosts.is_empty() {
            let problem = format!("region and host match none of the {} hosts", all_hosts.len());
            return Err(ScenarioError::new(location, problem));
        }
        Ok(hosts)
    }

    /// Returns hubs in ascending order. A sample is drawn among those for which `is_eligible` holds.
    pub fn select_hubs(
        &self,
        location: &str,
        selector: &HubSelector,
        rng: &mut PlanRng,
        is_eligible: impl Fn(u32) -> bool,
    ) -> Result<Vec<u32>, ScenarioError> {
        let Topology { hub_count, operator_count, .. } = self.topology;
        let create_error = |problem: String| ScenarioError::new(location, problem);
        let mut hubs = match *selector {
            HubSelector::Indexes(ref indexes) => indexes.clone(),
            HubSelector::Filter(HubFilter { operator: Some(operator), .. })
                if operator >= operator_count =>
            {
                let problem = format!("operator = {operator}, but operators = {operator_count}");
                return Err(create_error(problem));
            }
            HubSelector::Filter(HubFilter { count, operator, ref region, host }) => {
                let hosts = self.select_hosts(location, region.as_deref(), host)?;
                let mut hubs: Vec<u32> = (0..hub_count)
                    .filter(|hub| operator.is_none_or(|operator| hub % operator_count == operator))
                    .filter(|&hub| {
                        hosts.contains(&self.topology.get_layout_host(ProcessKey::Hub(hub)))
                    })
                    .filter(|&hub| count.is_none() || is_eligible(hub))
                    .collect();
                hubs.shuffle(rng);
                hubs.truncate(compute_sample_size(count, None, hubs.len()).map_err(create_error)?);
                hubs
            }
        };
        hubs.sort_unstable();
        hubs.dedup();
        match hubs.last() {
            Some(&hub) if hub >= hub_count => {
                Err(create_error(format!("names hub {hub}, but hubs = {hub_count}")))
            }
            _ => Ok(hubs),
        }
    }
}

/// A `count` above `available_count` selects all. A positive `fraction` selects at least one.
fn compute_sample_size(
    count: Option<u32>,
    fraction: Option<f64>,
    available_count: usize,
) -> Result<usize, String> {
    match (count, fraction) {
        (None, None) => Ok(available_count),
        (Some(_), Some(_)) => Err("count and fraction exclude each other".to_owned()),
        _ if available_count == 0 => {
            Err("nothing to sample: check hubs, group and the backup's label".to_owned())
        }
        (Some(count), None) => Ok(count as usize),
        (None, Some(fraction)) if (0.0..=1.0).contains(&fraction) => {
            let rounded = (available_count as f64 * fraction).round() as usize;
            Ok(rounded.max(usize::from(fraction > 0.0)))
        }
        (None, Some(fraction)) => Err(format!("fraction = {fraction} must be from 0 to 1")),
    }
}
