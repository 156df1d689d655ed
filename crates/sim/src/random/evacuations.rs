//! Loses a home hub for the rest of a run. Its agents must work before it returns, and after that.

use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::AlertKind;

use super::Driver;
use super::scenarios::Scenario;
use crate::{Host, Simulation, StopKind};

/// Bounds the cost of a run.
const MAX_WAIT_END: Duration = Duration::from_mins(4);
/// Lets a restarted hub catch up, since three that restart together would wait for the lost one.
const CATCH_UP_TIME: Duration = Duration::from_secs(5);

impl Driver {
    /// Gives every node the invitations of two hubs other than its own.
    pub(super) fn add_fallback_invitations(&mut self) {
        if !matches!(self.profile.scenario, Some(Scenario::Evacuation { .. })) {
            return;
        }
        let hub_count = self.simulation.hub_count();
        for (node, home) in self.profile.options.node_hubs.clone().into_iter().enumerate() {
            let first_offset = self.rng.random_range(1..hub_count - 1);
            let hubs = [first_offset, first_offset + 1].map(|offset| (home + offset) % hub_count);
            let invitations = hubs.map(|hub| self.simulation.create_invitation(hub));
            self.simulation.keyring(node).set_fallback_invitations(invitations.into());
        }
    }

    /// Once a hub is lost, this waits instead, often until its agents are about to move.
    pub(super) fn lose_home_hub(&mut self) {
        let now = self.simulation.now();
        let Some((_, lost_at)) = self.lost_hub else {
            // Its nodes need their tickets, and its cosigners their notices.
            self.simulation.run_for(CATCH_UP_TIME);
            let node = self.choose_agent().node;
            let hub = self.find_home_hub(node);
            self.simulation.request_stop(Host::Hub(hub), StopKind::PowerLoss);
            self.lost_hub = Some((hub, self.simulation.now()));
            return;
        };
        let ttl = self.simulation.settings().notice_ttl;
        let has_begun = |simulation: &Simulation| {
            let alerts = simulation.history().list_alerts();
            alerts.iter().any(|(_, alert)| alert.kind == AlertKind::Evacuation)
        };
        self.simulation.run_for((lost_at + ttl / 3).duration_since(now));
        if now.duration_since(Default::default()) < MAX_WAIT_END {
            self.simulation.run_until(self.rng.random_range(Duration::ZERO..ttl / 3), has_begun);
        }
    }

    pub(super) fn restart_other_hub(&mut self) {
        let hub = self.choose_hub();
        if self.lost_hub.is_none_or(|(lost, _)| lost != hub) {
            self.simulation.restart_host(Host::Hub(hub), StopKind::Kill);
            self.simulation.run_for(CATCH_UP_TIME);
        }
    }

    pub(super) fn move_agents_with_old_hub(&mut self) {
        let agent = self.choose_agent();
        let agents = Vec::from_iter(self.rng.random::<bool>().then_some(agent.name));
        self.request_move(agent.node, agents, false);
    }

    /// Starts `hub` again, in half of the runs from a backup.
    pub(super) fn return_lost_hub(&mut self, hub: usize) {
        let host = Host::Hub(hub);
        if self.rng.random() {
            let backup = self.choose_backup(host);
            self.simulation.restore_disk(host, &backup);
        }
        self.simulation.start_host(host);
        self.simulation.run_for(self.simulation.settings().notice_ttl / 2);
    }
}
