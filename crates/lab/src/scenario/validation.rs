//! Range checks of a scenario's values. Selectors are checked when the plan resolves them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_protocol::limits::{MAX_LOG_LENGTH, MAX_PAYLOAD_BYTES};

use super::{
    Action, Event, HistoryLength, PayloadSize, PlacementSection, Scenario, ScenarioError,
    TopologySection, Traffic, TrafficKind,
};

/// Keeps message numbers below 2^53, which every JSON parser reads exactly.
const MAX_TRAFFIC_COUNT: usize = 1000;
/// Keeps times in microseconds far from overflow.
const MAX_DURATION: Duration = Duration::from_hours(30 * 24);
/// The plan lists every repetition of an event.
const MIN_EVENT_INTERVAL: Duration = Duration::from_millis(1);
/// Signals cannot enforce a shorter period, and a longer one is a `pause` with `every`.
const THROTTLE_PERIODS: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_secs(1);
/// A scenario may exceed the product's limit, to see the refusal, but not exhaust the lab's memory.
const MAX_SIZE_BYTES: u64 = 4 * MAX_PAYLOAD_BYTES as u64;

pub(super) fn validate_scenario(scenario: &Scenario) -> Result<(), ScenarioError> {
    if scenario.duration.max(scenario.drain_timeout()) > MAX_DURATION {
        return Err(ScenarioError::new("duration and drain_timeout", "must be at most 30 days"));
    }
    if scenario.traffic.len() > MAX_TRAFFIC_COUNT {
        return Err(ScenarioError::new("[[traffic]]", format!("over {MAX_TRAFFIC_COUNT} tables")));
    }
    validate_topology(&scenario.topology)
        .map_err(|problem| ScenarioError::new("[topology]", problem))?;
    validate_placement(&scenario.placement, scenario.topology.hubs)
        .map_err(|problem| ScenarioError::new("[placement]", problem))?;
    if !(1..=MAX_BATCH_ITEMS).contains(&scenario.consumers.max_in_flight) {
        let problem = format!("max_in_flight must be between 1 and {MAX_BATCH_ITEMS}");
        return Err(ScenarioError::new("[consumers]", problem));
    }
    let mut names = BTreeSet::new();
    for traffic in &scenario.traffic {
        require_condition(names.insert(&traffic.name), "name must be unique")
            .and_then(|()| validate_traffic(traffic))
            .map_err(|problem| {
                ScenarioError::new(format!("traffic {:?}", traffic.name), problem)
            })?;
    }
    for (index, event) in scenario.events.iter().enumerate() {
        validate_event(event, scenario.topology.hubs)
            .and_then(|()| validate_replica_action(&event.action, &scenario.topology))
            .map_err(|problem| ScenarioError::new(format!("event {}", index + 1), problem))?;
    }
    for expectation in &scenario.expectations {
        if expectation.min.is_none() && expectation.max.is_none() {
            let location = format!("expect {:?}", expectation.metric);
            return Err(ScenarioError::new(location, "min or max is required"));
        }
    }
    Ok(())
}

fn validate_topology(topology: &TopologySection) -> Result<(), String> {
    require_condition(topology.hubs >= 2, "hubs must be at least 2")?;
    require_condition(topology.operators != Some(0), "operators must be at least 1")?;
    require_condition(topology.agents_per_node > 0, "agents_per_node must be at least 1")?;
    require_condition(
        (1..=3).contains(&topology.replicas_per_node),
        "replicas_per_node must be from 1 to 3",
    )?;
    require_non_negative("hub_size_exponent", topology.hub_size_exponent)?;
    for &hub in &topology.link_per_agent_hubs {
        require_hub_index("link_per_agent_hubs", hub, topology.hubs)?;
    }
    let keys = (topology.hub_agents.keys().map(|key| ("hub_agents", key)))
        .chain(topology.hub_capacities.keys().map(|key| ("hub_capacities", key)));
    for (table, key) in keys {
        let hub = key.parse().ok().filter(|hub: &u32| hub.to_string() == *key);
        let hub = hub.ok_or_else(|| format!("{table} key {key:?} is not a hub index"))?;
        require_hub_index(table, hub, topology.hubs)?;
    }
    let exact_count: u64 = topology.hub_agents.values().copied().map(u64::from).sum();
    let has_other_hubs = topology.hub_agents.len() < topology.hubs as usize;
    let agent_count = u64::from(topology.agents);
    if exact_count > agent_count || (!has_other_hubs && exact_count < agent_count) {
        return Err(format!("hub_agents sum to {exact_count}, but agents = {agent_count}"));
    }
    let max_rotation_count = match topology.history_length {
        Some(HistoryLength::Zipf { exponent, max }) => {
            require_non_negative("history_length.exponent", exponent)?;
            max
        }
        Some(HistoryLength::Uniform { max } | HistoryLength::Fixed { value: max }) => max,
        None => 0,
    };
    require_condition(
        max_rotation_count < MAX_LOG_LENGTH,
        &format!("history_length must be below {MAX_LOG_LENGTH}"),
    )
}

fn validate_placement(placement: &PlacementSection, hub_count: u32) -> Result<(), String> {
    let mut listed_hubs = BTreeSet::new();
    for table in &placement.dedicated {
        require_condition(!table.regions.is_empty(), "regions must have an entry for each host")?;
        for (key, hubs) in [("hubs", &table.hubs), ("nodes_of_hubs", &table.nodes_of_hubs)] {
            for &hub in hubs {
                require_hub_index(key, hub, hub_count)?;
                let problem = format!("{key} names hub {hub} twice");
                require_condition(listed_hubs.insert((key, hub)), &problem)?;
            }
        }
    }
    Ok(())
}

fn validate_traffic(traffic: &Traffic) -> Result<(), String> {
    require_non_negative("rate", traffic.rate)?;
    require_non_negative("end_rate", traffic.end_rate.unwrap_or_default())?;
    let is_task = traffic.kind == TrafficKind::Task;
    require_condition(
        is_task || traffic.cancel_after.is_none(),
        "cancel_after needs kind = \"task\"",
    )?;
    require_condition(!(is_task && traffic.repeat_keys), "repeat_keys needs kind = \"message\"")?;
    require_condition(traffic.fanout > 0, "fanout must be at least 1")?;
    require_condition(traffic.contacts != Some(0), "contacts must be at least 1")?;
    require_fraction("new_contact_fraction", traffic.new_contact_fraction)?;
    let max_size = match traffic.size {
        PayloadSize::Fixed { value } => value,
        PayloadSize::Lognormal { median, sigma, max } => {
            require_non_negative("size.sigma", sigma)?;
            max.unwrap_or(median)
        }
    };
    require_condition(
        max_size.0 <= MAX_SIZE_BYTES,
        &format!("size must be at most {MAX_SIZE_BYTES} bytes"),
    )
}

fn validate_event(event: &Event, hub_count: u32) -> Result<(), String> {
    require_condition(
        event.every.is_none_or(|every| every >= MIN_EVENT_INTERVAL),
        "every must be at least 1ms",
    )?;
    let action = &event.action;
    require_condition(
        action.hubs().is_some() || action.nodes().is_some() || action.agents().is_some(),
        "hubs or nodes is required",
    )?;
    match *action {
        Action::Impersonate { rate, .. } => require_non_negative("rate", rate),
        Action::LimitBandwidth { bytes_per_second, .. } => {
            require_condition(bytes_per_second.0 > 0, "bytes_per_second must be at least 1")
        }
        Action::ThrottleCpu { share, period, .. } => {
            require_condition(
                share > 0.0 && share < 1.0,
                &format!("share = {share} must be above 0 and below 1"),
            )?;
            require_condition(
                THROTTLE_PERIODS.contains(&period),
                &format!("period = {period:?} must be within {THROTTLE_PERIODS:?}"),
            )
        }
        Action::Partition { pair_fraction: Some(fraction), .. } => {
            require_fraction("pair_fraction", fraction)
        }
        Action::Move { to, .. } => require_hub_index("to", to, hub_count),
        _ => Ok(()),
    }
}

fn validate_replica_action(action: &Action, topology: &TopologySection) -> Result<(), String> {
    let needs_single_process = matches!(
        action,
        Action::Clone { .. }
            | Action::Disconnect { .. }
            | Action::Fork { .. }
            | Action::Impersonate { .. }
            | Action::LimitBandwidth { nodes: Some(_), .. }
            | Action::Move { .. }
    );
    let problem = format!("{} needs replicas_per_node = 1", action.name());
    require_condition(!needs_single_process || topology.replicas_per_node == 1, &problem)
}

fn require_condition(condition: bool, problem: &str) -> Result<(), String> {
    if condition { Ok(()) } else { Err(problem.to_owned()) }
}

fn require_non_negative(key: &str, value: f64) -> Result<(), String> {
    require_condition(
        value.is_finite() && value >= 0.0,
        &format!("{key} = {value} must be finite and at least 0"),
    )
}

fn require_fraction(key: &str, value: f64) -> Result<(), String> {
    require_condition((0.0..=1.0).contains(&value), &format!("{key} = {value} must be from 0 to 1"))
}

fn require_hub_index(key: &str, hub: u32, hub_count: u32) -> Result<(), String> {
    require_condition(hub < hub_count, &format!("{key} names hub {hub}, but hubs = {hub_count}"))
}
