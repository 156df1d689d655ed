//! Faults that aim at the primary and the backup of a view, at its majority, and at the changes between views.

use rand::RngExt;
use rand::seq::SliceRandom;
use zoweave_protocol::session_log::{LoggedClaim, MAX_CLAIM_COUNT};
use zoweave_protocol::wire::feed::{FeedReply, FeedRequest};
use zoweave_protocol::wire::session::Intent;
use zoweave_protocol::wire::view::{RollbackCounter, ViewBody, ViewReply, ViewRequest};
use zoweave_protocol::wire::{RelayFrame, SessionFrame, ViewFrame};
use zoweave_protocol::{Frame, HubId};

use super::Driver;
use super::faults::Repair;
use crate::network::FilterKey;
use crate::{FrameAction, Host, LogFact, Observation, StopKind};

impl Driver {
    pub(super) fn stop_view_hubs(&mut self) {
        let (_, hubs) = self.choose_view();
        for hub in self.choose_item(&[&hubs[..1], &hubs[1..], &hubs[..]]) {
            self.stop_host(*hub);
        }
    }

    pub(super) fn stop_all_hosts(&mut self) {
        self.simulation.hosts().for_each(|host| self.stop_host(host));
    }

    /// The other hub suspects it falsely, and it resumes with an obsolete view.
    pub(super) fn pause_view_hub(&mut self) {
        let (_, hubs) = self.choose_view();
        let hub = self.choose_item(&hubs);
        self.simulation.pause_host(hub);
        self.schedule_repair(1, Repair::Resume(hub));
    }

    /// Cuts the primary off from the other hubs, alone or with its backup, and with some nodes.
    pub(super) fn partition_view(&mut self) {
        let (_, hubs) = self.choose_view();
        let mut side = self.choose_item(&[&hubs[..1], &hubs[..]]).to_vec();
        let nodes = (0..self.simulation.node_count()).map(Host::Node);
        side.extend(nodes.filter(|_| self.rng.random()));
        let others = self.simulation.hosts().filter(|host| !side.contains(host));
        let pairs = others.flat_map(|other| side.iter().map(move |&host| (host, other)));
        let paths: Vec<_> =
            pairs.flat_map(|(host, other)| [(host, other), (other, host)]).collect();
        self.block_paths(paths.clone());
        // Otherwise the frames of a short partition arrive when it ends.
        if self.rng.random() {
            paths.into_iter().for_each(|(host, other)| self.simulation.reset_links(host, other));
        }
    }

    /// Restores a node, and restores each hub of its view to the same moment or restarts it.
    pub(super) fn restore_node_and_view(&mut self) {
        let (node, hubs) = self.choose_view();
        let backup = self.choose_backup(node);
        self.restore_host(node, &backup);
        for hub in hubs {
            match self.rng.random_ratio(2, 3) {
                true => self.restore_host_to_index(hub, backup.history_length),
                false => self.stop_host(hub),
            }
        }
    }

    /// Restores one hub of a view while the other restarts.
    pub(super) fn restore_view_hub(&mut self) {
        let (_, mut hubs) = self.choose_view();
        hubs.shuffle(&mut self.rng);
        let backup = self.choose_backup(hubs[0]);
        self.restore_host(hubs[0], &backup);
        self.stop_host(hubs[1]);
    }

    /// Wipes a majority of a node's group, often after that node has lost power or was restored.
    pub(super) fn lose_session_log(&mut self) {
        let node = self.choose_node();
        let Some(home) = self.find_home(node) else { return };
        if self.rng.random_ratio(2, 3) {
            let backup = self.choose_backup(Host::Node(node));
            self.simulation.request_stop(Host::Node(node), StopKind::PowerLoss);
            match self.rng.random() {
                true => self.restore_host(Host::Node(node), &backup),
                false => self.stop_host(Host::Node(node)),
            }
        }
        self.simulation.lose_session_log(home);
    }

    /// Stalls a node's link at its next report, receipt or login, so that a crash loses that frame.
    pub(super) fn hold_node_frames(&mut self) {
        let is_held: fn(&Frame) -> bool = self.choose_item(&[
            |frame: &Frame| matches!(frame, Frame::Session(SessionFrame::Report { .. })),
            |frame: &Frame| matches!(frame, Frame::Relay(RelayFrame::Transfer(_))),
            |frame: &Frame| {
                matches!(frame, Frame::Session(SessionFrame::Login(logins))
                    if matches!(logins[0].intent, Intent::Attach { state, .. } if state.is_recovering))
            },
        ]);
        let node = Host::Node(self.choose_node());
        self.set_filter(FilterKey::NodeFrames, move |sender, _, frame| {
            match sender == node && is_held(frame) {
                true => FrameAction::Hold,
                false => FrameAction::Deliver,
            }
        });
        self.schedule_repair(1, Repair::RemoveFilter(FilterKey::NodeFrames));
    }

    /// Adds as many claims to the next report as an entry can hold, so that the hubs drop earlier ones.
    pub(super) fn exceed_claim_quota(&mut self) {
        let mut is_pending = true;
        self.set_filter(FilterKey::ClaimFlood, move |_, _, frame| {
            if let Frame::Session(SessionFrame::Report { reports, .. }) = frame
                && let Some(report) = reports.first_mut()
                && let [claim] = report.entry.claims[..]
                && std::mem::take(&mut is_pending)
            {
                let digests = (1..MAX_CLAIM_COUNT as u128).map(u128::to_be_bytes);
                report.entry.claims.extend(digests.map(|digest| LoggedClaim { digest, ..claim }));
            }
            FrameAction::Deliver
        });
        self.schedule_repair(1, Repair::RemoveFilter(FilterKey::ClaimFlood));
    }

    /// Prolongs the states that a large log or a distant member causes: a copy, an overdue counter,
    /// or a vote that only some members have received.
    pub(super) fn hold_view_requests(&mut self) {
        let is_held: fn(&ViewBody) -> bool = self.choose_item(&[
            |body: &ViewBody| {
                matches!(body, ViewBody::FeedRequest(FeedRequest::ListEntries { .. }))
            },
            |body: &ViewBody| {
                matches!(body, ViewBody::FeedRequest(FeedRequest::ReadEntries { .. }))
            },
            |body: &ViewBody| {
                matches!(body, ViewBody::FeedRequest(FeedRequest::Acknowledge { .. }))
            },
            |body: &ViewBody| matches!(body, ViewBody::Request(ViewRequest::StoreCounter(_))),
            |body: &ViewBody| matches!(body, ViewBody::FeedReply(FeedReply::Batches { .. })),
            |body: &ViewBody| {
                matches!(
                    body,
                    ViewBody::Request(
                        ViewRequest::Promise { .. } | ViewRequest::ReadPosition { .. }
                    )
                )
            },
            |body: &ViewBody| {
                matches!(
                    body,
                    ViewBody::FeedReply(FeedReply::Start(_))
                        | ViewBody::Request(ViewRequest::Announce(_))
                )
            },
        ]);
        let probability = self.choose_item(&[0.4, 1.0]);
        let receivers: Vec<_> =
            self.simulation.hosts().filter(|_| self.rng.random_bool(probability)).collect();
        self.set_filter(FilterKey::ViewRequests, move |_, receiver, frame| match frame {
            Frame::View(ViewFrame { body, .. })
                if is_held(body) && receivers.contains(&receiver) =>
            {
                FrameAction::Hold
            }
            _ => FrameAction::Deliver,
        });
        self.schedule_repair(1, Repair::RemoveFilter(FilterKey::ViewRequests));
    }

    /// A member claims that every home hub was restored, and that it leads whenever it is asked.
    pub(super) fn falsify_member_state(&mut self) {
        let hub = self.choose_hub();
        let counter = RollbackCounter::new(&crate::Simulation::maintainer_key(), u64::MAX);
        self.set_filter(FilterKey::MemberState, move |sender, _, frame| {
            if let Frame::View(ViewFrame { body: ViewBody::Reply(ViewReply::State(state)), .. }) =
                frame
                && sender == Host::Hub(hub)
            {
                (state.votes.rollback_counter, state.is_leading) = (Some(counter), true);
            }
            FrameAction::Deliver
        });
        self.schedule_repair(1, Repair::RemoveFilter(FilterKey::MemberState));
    }

    /// Returns the home hub of the group in which `node` attached last.
    fn find_home(&self, node: usize) -> Option<usize> {
        let mut observations = self.simulation.history().observations().rev();
        let home = observations.find_map(|observation| match *observation {
            Observation::Attached { node: attached, home, .. } if attached == node => Some(home),
            _ => None,
        });
        self.simulation.federation().get_index(home?)
    }

    /// Returns a node, and the primary and the backup of the group in which it attached last.
    pub(super) fn choose_view(&mut self) -> (Host, [Host; 2]) {
        let node = self.choose_node();
        let (history, federation) = (self.simulation.history(), self.simulation.federation());
        let group = self.find_home(node).map(|home| self.simulation.hub_id(home));
        let to_host = |hub: HubId| Host::Hub(federation.get_index(hub).unwrap_or(0));
        let hubs = history.observations().rev().find_map(|observation| match *observation {
            Observation::Log { fact: LogFact::ViewProposed { home, view, .. }, .. } => {
                (Some(home) == group).then(|| [view.primary, view.backup].map(to_host))
            }
            _ => None,
        });
        (Host::Node(node), hubs.unwrap_or([0, 1].map(Host::Hub)))
    }
}
