//! The actions of the federation's maintainers.
//!
//! They publish a version under the same conditions as `zoweave federation publish`, but to one hub
//! only, so that faults meet hubs and nodes with different versions.

use rand::RngExt;
use zoweave_node::keyring::{JournalEntry, KeyringStorage};
use zoweave_protocol::federation::{FederationChange, FederationFile, Reports, list_unsafe_steps};
use zoweave_protocol::wire::FederationFrame;
use zoweave_protocol::{Federation, Frame, HubEntry};

use super::Driver;
use crate::{Host, Observation, Simulation, StopKind};

/// This many rounds of reports outlast the catch-up of a group without faults.
const SETTLEMENT_POLL_COUNT: usize = 4;

impl Simulation {
    /// Gives the checker the next version of the federation file.
    pub fn record_publication(&mut self, federation: Federation) {
        self.world.record_observation(Observation::FederationPublished { federation });
    }
}

impl Driver {
    /// Publishes the versions of a random change, until the hubs' reports make one unsafe.
    pub(super) fn change_federation(&mut self) {
        let current = self.get_latest_federation().clone();
        let change = self.draw_change(&current);
        self.publish_change(change);
    }

    /// Removes a hub without agents that does not lag, and so may hold facts that a lagging one lacks.
    pub(super) fn remove_signer(&mut self) {
        let hub = self.rng.random_range(..self.simulation.hub_count() - 1);
        if self.rng.random_ratio(1, 2) && !self.is_hub_in_use(hub) {
            let name = self.simulation.federation().hubs()[hub].name.clone();
            self.publish_change(FederationChange::RemoveHubs(vec![name]));
        }
    }

    fn publish_change(&mut self, change: FederationChange) {
        let files =
            self.get_latest_federation().file().plan_change(change, self.simulation.wall_time());
        for (index, file) in files.into_iter().flatten().enumerate() {
            let attempt_count = if index == 0 { 1 } else { SETTLEMENT_POLL_COUNT };
            if !(0..attempt_count).any(|_| self.try_publish_version(file.clone())) {
                return;
            }
        }
    }

    fn try_publish_version(&mut self, mut file: FederationFile) -> bool {
        let current = self.get_latest_federation().clone();
        file.sign(&Simulation::maintainer_key());
        let next = current.verify_successor(file).expect("a planned version is valid");
        let reports = self.collect_reports(&current);
        let is_safe = list_unsafe_steps(&current, &next, &reports).is_empty();
        if is_safe {
            let hub = self.choose_item(&self.list_member_hubs());
            self.federations.push(next.clone());
            self.simulation.record_publication(next);
            self.send_versions(hub);
        }
        is_safe
    }

    /// Gives every remaining hub the latest version, and stops the removed hubs for good.
    pub(super) fn complete_federation_changes(&mut self) {
        let members = self.list_member_hubs();
        for hub in 0..self.simulation.hub_count() {
            if members.contains(&hub) {
                self.send_versions(hub);
            } else {
                self.simulation.stop_host(Host::Hub(hub), StopKind::PowerLoss);
            }
        }
    }

    /// Lists the hubs of the latest version.
    pub(super) fn list_member_hubs(&self) -> Vec<usize> {
        let hubs = self.get_latest_federation().hubs().iter();
        hubs.filter_map(|hub| self.simulation.federation().get_index(hub.id)).collect()
    }

    fn get_latest_federation(&self) -> &Federation {
        self.federations.last().unwrap_or(self.simulation.federation())
    }

    fn draw_change(&mut self, current: &Federation) -> FederationChange {
        let hub = self.rng.random_range(..self.simulation.hub_count());
        let entry = self.simulation.federation().hubs()[hub].clone();
        let HubEntry { name, id, address, .. } = entry.clone();
        let home = &current.hubs()[self.choose_biased_index(current.hubs().len())];
        if current.get_hub(id).is_none() {
            FederationChange::AddHubs(vec![entry.into()])
        } else if current.hubs().len() > home.cosigners.len() + 1 && self.rng.random() {
            let (hub, cosigner) = (home.name.clone(), self.choose_item(&home.cosigners));
            FederationChange::ReplaceCosigner { hub, cosigner, replacement: None }
        } else if self.is_hub_in_use(hub) {
            let address = format!("version{}.{address}", current.version());
            FederationChange::SetAddress { hub: name, address }
        } else {
            FederationChange::RemoveHubs(vec![name])
        }
    }

    /// Whether a node creates its agents at `hub`, or an agent is there or may be on its way.
    fn is_hub_in_use(&self, hub: usize) -> bool {
        let is_default_hub_of = |node: usize| {
            let journal = self.simulation.keyring(node).load_journal().unwrap_or_default();
            self.profile.options.node_hubs[node] == hub
                && !journal.iter().any(|entry| matches!(entry, JournalEntry::DefaultHub(_)))
        };
        self.move_targets.contains(&hub)
            || self.agents.iter().any(|agent| {
                is_default_hub_of(agent.node) || self.find_last_hub(|_, id| id == agent.id) == hub
            })
    }

    fn collect_reports(&mut self, current: &Federation) -> Reports {
        let hubs = self.list_member_hubs();
        let links: Vec<_> = hubs.iter().map(|&hub| self.simulation.connect(hub, None)).collect();
        for &link in &links {
            self.simulation.send_frame(link, FederationFrame::RequestReport);
        }
        self.simulation.run_for(self.profile.compute_hop_time() * 4);
        let mut reports = Reports::new();
        for (hub, link) in current.hubs().iter().zip(links) {
            for frame in self.simulation.take_frames(link) {
                if let Frame::Federation(FederationFrame::Report(report)) = frame {
                    reports.insert(hub.id, report);
                }
            }
            self.simulation.close_link(link);
        }
        reports
    }

    fn send_versions(&mut self, hub: usize) {
        let link = self.simulation.connect(hub, None);
        for federation in &self.federations {
            let file = federation.file().clone().into();
            self.simulation.send_frame(link, FederationFrame::File(file));
        }
    }
}
