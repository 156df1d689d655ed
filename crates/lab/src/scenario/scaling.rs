//! Changes a scenario's hub count, and keeps the load of each hub.

use toml::{Table, Value};

use super::{Scenario, ScenarioError};

impl Scenario {
    /// The hubs in `hub_agents` keep their sizes, and the others their mean size. Rates and counts
    /// that cover the whole federation follow its size, and those that name hubs or a group stay.
    pub fn scale_to_hub_count(&self, hub_count: u32) -> Result<Self, ScenarioError> {
        let topology = &self.topology;
        let exact_hub_count = topology.hub_agents.len() as u32;
        if hub_count.min(topology.hubs) <= exact_hub_count {
            let problem = format!("needs more hubs than the {exact_hub_count} of hub_agents");
            return Err(ScenarioError::new("--hubs", problem));
        }
        let exact_agent_count = f64::from(topology.hub_agents.values().sum::<u32>());
        let mean_size = (f64::from(topology.agents) - exact_agent_count)
            / f64::from(topology.hubs - exact_hub_count);
        let agent_count = exact_agent_count + mean_size * f64::from(hub_count - exact_hub_count);
        let agent_factor = agent_count / f64::from(topology.agents);
        let hub_factor = f64::from(hub_count) / f64::from(topology.hubs);

        let mut file: Table = toml::from_str(&self.text)?;
        for section in list_tables(&mut file, "topology") {
            scale_count(section, "hubs", hub_factor);
            scale_count(section, "operators", hub_factor);
            scale_count(section, "agents", agent_factor);
        }
        for traffic in list_tables(&mut file, "traffic") {
            let mut selectors = ["senders", "recipients"].into_iter();
            if selectors.all(|key| list_tables(traffic, key).all(|selector| is_global(selector))) {
                scale_rate(traffic, "rate", agent_factor);
                scale_rate(traffic, "end_rate", agent_factor);
            }
        }
        for event in list_tables(&mut file, "event") {
            for (key, factor) in
                [("hubs", hub_factor), ("agents", agent_factor), ("nodes", agent_factor)]
            {
                for selector in list_tables(event, key).filter(|selector| is_global(selector)) {
                    scale_count(selector, "count", factor);
                }
            }
        }
        Self::parse(&file.to_string())
    }
}

/// Lists the table that `key` has, or the tables of its array.
fn list_tables<'a>(
    parent: &'a mut Table,
    key: &str,
) -> impl Iterator<Item = &'a mut Table> + use<'a> {
    let values = match parent.get_mut(key) {
        Some(Value::Array(values)) => values.as_mut_slice(),
        value => value.map(std::slice::from_mut).unwrap_or_default(),
    };
    values.iter_mut().filter_map(Value::as_table_mut)
}

fn is_global(selector: &Table) -> bool {
    let restrictions = ["hubs", "group", "operator", "region", "host"];
    !restrictions.into_iter().any(|key| selector.contains_key(key))
}

/// A positive count stays positive.
fn scale_count(table: &mut Table, key: &str, factor: f64) {
    if let Some(Value::Integer(count)) = table.get_mut(key) {
        *count = ((*count as f64 * factor).round() as i64).max((*count).min(1));
    }
}

fn scale_rate(table: &mut Table, key: &str, factor: f64) {
    if let Some(value) = table.get_mut(key)
        && let Some(rate) = value.as_float().or(value.as_integer().map(|rate| rate as f64))
    {
        *value = Value::Float(rate * factor);
    }
}
