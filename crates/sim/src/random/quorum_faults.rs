//! Faults that aim at the quorum log, and that never roll back a majority of a group. So its
//! invariants apply to the whole run.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use zoweave_protocol::Frame;
use zoweave_protocol::wire::ViewFrame;
use zoweave_protocol::wire::feed::{FeedReply, FeedRequest};
use zoweave_protocol::wire::view::ViewBody;

use super::Driver;
use super::faults::Repair;
use crate::network::FilterKey;
use crate::{Backup, FrameAction, Host, StopKind};

impl Driver {
    /// Rolls back a hub, preferably one that has just sent or received the frame that ended the wait.
    pub(super) fn roll_back_member(&mut self) {
        let hub = self.choose_hub();
        let backup = self.choose_backup(Host::Hub(hub));
        self.try_roll_back(hub, |driver| driver.restore_host(Host::Hub(hub), &backup));
    }

    /// Rolls back as many hubs to one moment as the invariants allow, and sometimes a node with them.
    pub(super) fn roll_back_minority(&mut self) {
        let (node, _) = self.choose_view();
        let backup = self.choose_backup(node);
        for hub in self.shuffle_hubs() {
            self.try_roll_back(hub, |driver| {
                driver.restore_host_to_index(Host::Hub(hub), backup.history_length)
            });
        }
        if self.rng.random() {
            self.restore_host(node, &backup);
        }
    }

    /// Gives a follower an empty disk, so that it copies every entry.
    pub(super) fn wipe_member(&mut self) {
        let hub = self.rng.random_range(..self.simulation.hub_count());
        self.try_roll_back(hub, |driver| driver.restore_host(Host::Hub(hub), &Backup::default()));
    }

    /// Restarts a hub at once, which leaves it untrusted and without recent batches.
    pub(super) fn restart_member(&mut self) {
        let hub = Host::Hub(self.choose_hub());
        self.simulation.request_stop(hub, StopKind::Kill);
        self.simulation.start_host(hub);
    }

    /// Keeps the batches from some followers. Then it often deposes the primary before they arrive, and
    /// sometimes rolls back the hubs that have them.
    pub(super) fn withhold_batches(&mut self) {
        let (node, [primary, _]) = self.choose_view();
        let mut holders = self.shuffle_hubs();
        let others = holders.split_off(self.rng.random_range(..holders.len()));
        let history_length = self.simulation.history().records().len();
        self.set_filter(FilterKey::Batches, move |_, receiver, frame| match (receiver, frame) {
            (
                Host::Hub(hub),
                Frame::View(ViewFrame {
                    body: ViewBody::FeedReply(FeedReply::Batches { batches, .. }),
                    ..
                }),
            ) if others.contains(&hub) && batches.iter().any(|batch| !batch.reports.is_empty()) => {
                FrameAction::Hold
            }
            _ => FrameAction::Deliver,
        });
        self.schedule_repair(1, Repair::RemoveFilter(FilterKey::Batches));
        self.send_message();
        self.run_for_hops(12);
        if self.rng.random_ratio(1, 3) {
            return;
        }
        self.simulation.request_stop(primary, StopKind::Kill);
        self.stop_host(primary);
        self.simulation.hosts().for_each(|host| self.simulation.cut_links(primary, host));
        if self.rng.random() {
            self.stop_host(node);
        }
        for hub in holders.into_iter().filter(|_| self.rng.random_ratio(1, 3)).collect::<Vec<_>>() {
            self.try_roll_back(hub, |driver| {
                driver.restore_host_to_index(Host::Hub(hub), history_length)
            });
        }
    }

    /// Limits each page to one entry, and stalls some requests, so that other faults interrupt copies.
    pub(super) fn prolong_copies(&mut self) {
        let min_agent_count = self.rng.random_range(..3usize);
        self.set_filter(FilterKey::Copies, move |_, _, frame| {
            let Frame::View(ViewFrame { body, .. }) = frame else { return FrameAction::Deliver };
            match body {
                ViewBody::FeedRequest(FeedRequest::ReadEntries { keys })
                    if keys.len() <= min_agent_count =>
                {
                    return FrameAction::Hold;
                }
                ViewBody::FeedReply(FeedReply::Entries(entries)) => entries.truncate(1),
                _ => {}
            }
            FrameAction::Deliver
        });
        self.schedule_repair(1, Repair::RemoveFilter(FilterKey::Copies));
    }

    /// Makes a follower copy from a restarted primary, while the other members can still replay what it has
    /// missed. Batches that reach only some members then change its incomplete copy.
    pub(super) fn interrupt_copy(&mut self) {
        let (_, [primary, _]) = self.choose_view();
        let follower = Host::Hub(self.rng.random_range(..self.simulation.hub_count()));
        self.simulation.request_stop(follower, StopKind::Kill);
        self.send_message();
        self.run_for_hops(40);
        self.simulation.request_stop(primary, StopKind::Kill);
        self.simulation.start_host(primary);
        self.simulation.run_for(Duration::from_secs(1));
        self.prolong_copies();
        if !self.simulation.is_running(follower) {
            self.simulation.start_host(follower);
        }
        self.simulation.run_for(Duration::from_secs(1));
        self.withhold_batches();
    }

    /// Moves a hub away from all others for the rest of the run.
    pub(super) fn slow_down_member(&mut self) {
        let hub = Host::Hub(self.rng.random_range(..self.simulation.hub_count()));
        let round_trip = Duration::from_millis(self.rng.random_range(10..300));
        for other in (0..self.simulation.hub_count()).map(Host::Hub).filter(|&other| other != hub) {
            self.simulation.add_round_trip(hub, other, round_trip);
        }
    }

    fn shuffle_hubs(&mut self) -> Vec<usize> {
        let mut hubs = Vec::from_iter(0..self.simulation.hub_count());
        hubs.shuffle(&mut self.rng);
        hubs
    }

    fn try_roll_back(&mut self, hub: usize, restore: impl FnOnce(&mut Self)) {
        if self.simulation.build_model().may_roll_back(hub) {
            restore(self);
        }
    }
}
