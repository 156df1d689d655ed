//! Tells the nodes that sent envelopes to a hub when that hub has restarted, so that they resend
//! at once what a restore may have lost.

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::{HubId, ProcessId};
use zoweave_runtime::{Io, LinkId};

use crate::Reply;

#[derive(Default)]
pub(super) struct RestartNotifier {
    processes: HashMap<HubId, ProcessId>,
    /// The node links that have sent to each hub since its last known start.
    sender_links: HashMap<HubId, HashSet<LinkId>>,
}

impl RestartNotifier {
    pub fn record_sender(&mut self, hub: HubId, link: LinkId) {
        self.sender_links.entry(hub).or_default().insert(link);
    }

    /// The first process id seen is no restart: no envelope goes to a hub before its hello.
    pub fn handle_process(&mut self, io: &mut Io<Reply>, hub: HubId, process_id: ProcessId) {
        if self.processes.insert(hub, process_id).is_some_and(|previous| previous != process_id) {
            for link in self.sender_links.swap_remove(&hub).into_iter().flatten() {
                io.send_early(link, RelayFrame::HubRestarted { hub });
            }
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        for links in self.sender_links.values_mut() {
            links.swap_remove(&link);
        }
    }
}
