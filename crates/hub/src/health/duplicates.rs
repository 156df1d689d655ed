//! Finds a hub that runs twice, as after a copy of its directory or a theft of its key.
//!
//! Each process of a hub proposes a round in every health check interval. A cosigner that receives
//! group frames from two processes of one hub, in several intervals, reports each to the other.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::DuplicateHub;
use zoweave_protocol::{HubId, Instant, ProcessId};
use zoweave_runtime::LinkId;

use crate::{Context, Event};

/// The last frames of a dead process can arrive after its successor's first, but in one burst.
const MIN_OVERLAP_COUNT: u32 = 3;
/// A backlogged cosigner can take minutes for that burst, so this many of its intervals count as one.
const BACKLOGGED_INTERVAL_COUNT: u32 = 50;
/// One dishonest cosigner cannot cause an alert.
const MIN_REPORT_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct DuplicateDetector {
    peer_processes: HashMap<LinkId, PeerProcess>,
    /// The other process of this hub that each cosigner has reported, and when it last did.
    reports: HashMap<HubId, (ProcessId, Instant)>,
}

struct PeerProcess {
    hub: HubId,
    process_id: ProcessId,
    /// Whether a group frame has arrived in the current interval.
    is_active: bool,
    /// The intervals in which this process and another one of its hub were both active, in units of
    /// a backlogged interval.
    overlap_count: u32,
}

impl DuplicateDetector {
    pub fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::PeerIdentified { hub, process_id, link } => {
                let process = PeerProcess { hub, process_id, is_active: false, overlap_count: 0 };
                self.peer_processes.insert(link, process);
            }
            Event::LinkClosed { link } => drop(self.peer_processes.swap_remove(&link)),
            _ => {}
        }
    }

    pub fn record_group_frame(&mut self, link: LinkId) {
        if let Some(process) = self.peer_processes.get_mut(&link) {
            process.is_active = true;
        }
    }

    /// Ignores `report` unless a cosigner sent it.
    pub fn handle_report(&mut self, context: &Context, link: LinkId, report: DuplicateHub) {
        if let Some(&PeerProcess { hub, .. }) = self.peer_processes.get(&link)
            && context.federation.get_group(context.hub_id).is_some_and(|group| group.contains(hub))
        {
            self.reports.insert(hub, (report.other_process, context.io.now.monotonic));
        }
    }

    /// Ends an interval: reports the duplicates of other hubs, and expires the reports about this one.
    pub fn end_interval(&mut self, context: &mut Context) {
        let lifetime = context.config.health_check_interval * MIN_OVERLAP_COUNT;
        self.reports
            .retain(|_, (_, received_at)| context.io.now.monotonic < *received_at + lifetime);
        let active: Vec<_> = (self.peer_processes.iter_mut())
            .filter_map(|(&link, process)| {
                let entry = (link, process.hub, process.process_id);
                std::mem::take(&mut process.is_active).then_some(entry)
            })
            .collect();
        let (now, delays) = (context.io.now.monotonic, &context.io.delays);
        let is_backlogged = delays.is_saturated(now)
            || delays.get_load_delay(now) > context.config.health_check_interval / 2;
        let weight = if is_backlogged { 1 } else { BACKLOGGED_INTERVAL_COUNT };
        for &(link, hub, process_id) in &active {
            let other = active.iter().find(|other| other.1 == hub && other.2 != process_id);
            let Some(&(_, _, other_process)) = other else { continue };
            let overlap_count = &mut self.peer_processes[&link].overlap_count;
            *overlap_count = overlap_count.saturating_add(weight);
            if *overlap_count >= MIN_OVERLAP_COUNT * BACKLOGGED_INTERVAL_COUNT {
                context.io.send_early(link, DuplicateHub { other_process });
            }
        }
    }

    /// Returns another running process of this hub, if enough cosigners report one.
    pub fn find_other_process(&self, context: &Context) -> Option<ProcessId> {
        let cosigner_count = context.federation.get_group(context.hub_id)?.cosigners.len();
        let &(other_process, _) = self.reports.values().next()?;
        (self.reports.len() >= MIN_REPORT_COUNT.min(cosigner_count)).then_some(other_process)
    }
}
