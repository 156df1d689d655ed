//! Puts a proxy on each link that `[network]` delays or a fault of the plan touches, and applies
//! those faults. All other links are direct.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use anyhow::Result;
use tokio::sync::watch;

use super::Keys;
use super::addresses::LoopbackAddresses;
use super::proxy::{Condition, LinkConditions, start_proxy};
use crate::plan::{Plan, ProcessKey, Step};
use crate::scenario::Action;

pub struct Network {
    /// By the process that dials, and the hub that it dials.
    proxies: BTreeMap<(ProcessKey, u32), Proxy>,
}

struct Proxy {
    address: SocketAddr,
    conditions: watch::Sender<LinkConditions>,
}

impl Network {
    pub(super) fn start(
        plan: &Plan,
        keys: &Keys,
        host: u32,
        addresses: &mut LoopbackAddresses,
    ) -> Result<Self> {
        let faulty_links = (plan.steps.iter().flat_map(|step| list_directions(plan, keys, step)))
            .flat_map(|(source, destination)| [(source, destination), (destination, source)])
            .filter_map(|(client, server)| match server {
                ProcessKey::Hub(hub) => Some((client, hub)),
                ProcessKey::Node(_) => None,
            });
        let mut proxies = BTreeMap::new();
        for (client, hub) in faulty_links.chain(list_delayed_links(plan, keys, host)) {
            if plan.topology.get_host(client) == host
                && let Entry::Vacant(entry) = proxies.entry((client, hub))
            {
                let listener = addresses.bind_listener()?;
                let address = listener.local_addr()?;
                let server_address = keys.federation.hubs()[hub as usize].address.clone();
                let conditions = start_proxy(listener, server_address)?;
                let delay = plan.get_added_round_trip(client, hub) / 2;
                conditions.send_modify(|link| {
                    (link.to_server.delay, link.to_client.delay) = (delay, delay)
                });
                entry.insert(Proxy { address, conditions });
            }
        }
        Ok(Self { proxies })
    }

    /// Lists the hubs that `client` must reach through a proxy, with the proxy's address.
    pub(super) fn list_proxies(
        &self,
        client: ProcessKey,
    ) -> impl Iterator<Item = (u32, SocketAddr)> {
        let proxies = self.proxies.range((client, 0)..=(client, u32::MAX));
        proxies.map(|(&(_, hub), proxy)| (hub, proxy.address))
    }

    /// Begins or ends a fault of the network. Overlapping faults add up.
    pub fn set_fault(&self, plan: &Plan, keys: &Keys, step: &Step, is_active: bool) {
        let update = |condition: &mut Condition| match *plan.get_action(step) {
            Action::Delay { round_trip, jitter, .. } if is_active => {
                condition.delay += round_trip / 2;
                condition.jitter += jitter / 2;
            }
            Action::Delay { round_trip, jitter, .. } => {
                condition.delay -= round_trip / 2;
                condition.jitter -= jitter / 2;
            }
            Action::LimitBandwidth { bytes_per_second, .. } => {
                let picoseconds = (1e12 / bytes_per_second.0 as f64) as i64;
                condition.picoseconds_per_byte +=
                    if is_active { picoseconds } else { -picoseconds };
            }
            _ => condition.cut_count += if is_active { 1 } else { -1 },
        };
        let find_proxy = |client, server| match server {
            ProcessKey::Hub(hub) => self.proxies.get(&(client, hub)),
            ProcessKey::Node(_) => None,
        };
        for (source, destination) in list_directions(plan, keys, step) {
            if let Some(proxy) = find_proxy(source, destination) {
                proxy.conditions.send_modify(|link| update(&mut link.to_server));
            }
            if let Some(proxy) = find_proxy(destination, source) {
                proxy.conditions.send_modify(|link| update(&mut link.to_client));
            }
        }
    }
}

/// Lists the client and the hub of each link to which `[network]` adds a delay.
fn list_delayed_links(plan: &Plan, keys: &Keys, host: u32) -> Vec<(ProcessKey, u32)> {
    let list_links = |client| {
        let hubs = match client {
            ProcessKey::Hub(_) => (0..plan.topology.hub_count).collect(),
            ProcessKey::Node(node) => list_dialed_hubs(plan, keys, node),
        };
        hubs.into_iter().map(move |hub| (client, hub))
    };
    let links = plan.topology.list_processes(host).flat_map(list_links);
    links.filter(|&(client, hub)| !plan.get_added_round_trip(client, hub).is_zero()).collect()
}

/// Returns the source and destination of the bytes that the step cuts, delays or limits.
fn list_directions(plan: &Plan, keys: &Keys, step: &Step) -> BTreeSet<(ProcessKey, ProcessKey)> {
    let action = plan.get_action(step);
    let list_peer_hubs = |process| match (action, process) {
        (Action::Partition { .. } | Action::Disconnect { from: Some(_), .. }, _) => {
            step.other_hubs.clone()
        }
        (Action::Delay { .. } | Action::LimitBandwidth { .. }, ProcessKey::Hub(_)) => {
            (0..plan.topology.hub_count).collect()
        }
        (Action::Disconnect { .. } | Action::LimitBandwidth { .. }, ProcessKey::Node(node)) => {
            list_dialed_hubs(plan, keys, node)
        }
        _ => Vec::new(),
    };
    let mut directions = BTreeSet::new();
    for &process in &step.processes {
        for peer in
            list_peer_hubs(process).into_iter().map(ProcessKey::Hub).filter(|&peer| peer != process)
        {
            directions.insert((process, peer));
            if !matches!(action, Action::Partition { one_way: true, .. }) {
                directions.insert((peer, process));
            }
        }
    }
    directions
}

/// A node dials only the groups of its home hub and of the hubs that agents move to.
fn list_dialed_hubs(plan: &Plan, keys: &Keys, node: u32) -> Vec<u32> {
    let destinations = plan.scenario.events.iter().filter_map(|event| match event.action {
        Action::Move { to, .. } => Some(to),
        _ => None,
    });
    let home_hubs = destinations.chain([plan.topology.get_node(node).hub]);
    home_hubs.flat_map(|hub| keys.list_cosigners(hub).into_iter().chain([hub])).collect()
}
