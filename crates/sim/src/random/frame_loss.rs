//! Hubs that drop frames of one kind, as they do when their queues are full.
//!
//! A simulated hub has few agents, so its catch-up takes two round trips and no member lags for
//! long. These faults prolong the states that a large hub spends seconds in. They overlap, and each
//! lasts until its action is drawn again.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_protocol::Frame;
use zoweave_protocol::wire::group::{GroupBody, GroupRequest};
use zoweave_protocol::wire::{BroadcastFrame, GroupFrame};

use super::Driver;
use super::faults::Repair;
use crate::network::FilterKey;
use crate::{FrameAction, Host};

#[derive(Debug, Clone, Default)]
pub(super) struct FrameLoss {
    pub drops_bulletins: bool,
    /// Completes no pull, so after a restore it serves its agents one by one.
    stalled_hub: Option<Host>,
    /// Stays current, but gets no proposal and completes no pull.
    lagging_hub: Option<Host>,
    /// For each `Confirm` to `lagging_hub`.
    confirm_loss_probability: f64,
    /// These answer no agent read, and no request for missing events. `lagging_hub` still answers,
    /// because only an outdated reply can mislead a reader.
    unreadable_hubs: Vec<Host>,
}

impl FrameLoss {
    fn is_dropped(
        &self,
        rng: &mut ChaCha8Rng,
        sender: Host,
        receiver: Host,
        frame: &Frame,
    ) -> bool {
        match frame {
            Frame::Broadcast(
                BroadcastFrame::Publish(_) | BroadcastFrame::Offer(_) | BroadcastFrame::Submit(_),
            ) => self.drops_bulletins,
            Frame::Group(GroupFrame { body: GroupBody::Request(request), .. }) => match request {
                GroupRequest::Fetch(_) => {
                    [self.stalled_hub, self.lagging_hub].contains(&Some(sender))
                }
                GroupRequest::Propose(_) | GroupRequest::StoreNotices { .. } => {
                    self.lagging_hub == Some(receiver)
                }
                GroupRequest::Confirm(_) | GroupRequest::ConfirmRenewal { .. } => {
                    self.lagging_hub == Some(receiver)
                        && rng.random_bool(self.confirm_loss_probability)
                }
                GroupRequest::ReadLogs(_)
                | GroupRequest::CheckTips(_)
                | GroupRequest::ReadNotices { .. } => {
                    self.unreadable_hubs.contains(&receiver) && self.lagging_hub != Some(receiver)
                }
                GroupRequest::Compare { .. }
                | GroupRequest::Renew(_)
                | GroupRequest::ReportGroupRestore => false,
            },
            _ => false,
        }
    }
}

impl Driver {
    /// Stops the broadcast for the rest of the run. It spreads most events before a round does, and
    /// P1 must hold without it.
    pub(super) fn suppress_bulletins(&mut self) {
        self.frame_loss.drops_bulletins = true;
        self.apply_frame_loss();
    }

    pub(super) fn stall_pulls(&mut self) {
        let hub = Host::Hub(self.choose_biased_index(self.simulation.hub_count()));
        self.frame_loss.stalled_hub = self.rng.random_ratio(5, 6).then_some(hub);
        self.apply_frame_loss();
    }

    /// Prefers the last hub, because the other faults prefer the first.
    pub(super) fn overload_cosigner(&mut self) {
        let hub_count = self.simulation.hub_count();
        let hub = Host::Hub(hub_count - 1 - self.choose_biased_index(hub_count));
        self.frame_loss.lagging_hub = self.rng.random_ratio(5, 6).then_some(hub);
        self.frame_loss.confirm_loss_probability = self.choose_item(&[0.0, 0.5, 1.0]);
        self.apply_frame_loss();
    }

    pub(super) fn drop_log_reads(&mut self) {
        let probability = self.choose_item(&[0.0, 0.3, 0.6, 0.9]);
        let hubs = (0..self.simulation.hub_count()).filter(|_| self.rng.random_bool(probability));
        self.frame_loss.unreadable_hubs = hubs.map(Host::Hub).collect();
        self.apply_frame_loss();
    }

    fn apply_frame_loss(&mut self) {
        let frame_loss = self.frame_loss.clone();
        self.simulation.world.print_trace(format_args!("## {frame_loss:?}"));
        let mut rng = ChaCha8Rng::from_rng(&mut self.rng);
        self.set_filter(FilterKey::FrameLoss, move |sender, receiver, frame| {
            match frame_loss.is_dropped(&mut rng, sender, receiver, frame) {
                true => FrameAction::Drop,
                false => FrameAction::Deliver,
            }
        });
        self.repairs.push((u32::MAX, Repair::RemoveFilter(FilterKey::FrameLoss)));
    }

    pub(super) fn set_filter(
        &mut self,
        key: FilterKey,
        filter: impl FnMut(Host, Host, &mut Frame) -> FrameAction + 'static,
    ) {
        let world = &mut self.simulation.world;
        world.network.set_filter(key, Some(Box::new(filter)), world.now);
    }
}
