//! Derives a [`Predecessor`] from the status of a supervised hub of release 0.3.
//!
//! A status can describe writes that are still in memory, and the hub is then killed. So each fact
//! must have held for long enough to be in the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Deserialize;
use tokio::time::Instant;
use zoweave_hub::Predecessor;
use zoweave_protocol::{HubId, ProcessId, Timestamp, View};

use crate::admin_client::AdminClient;

/// Hubs stop this long after the nodes, whose detaches they record. A hub that stops before its
/// node causes a failover, perhaps to hubs that miss the switch, so this covers the clocks' skew.
/// It also exceeds the 1 s for which 0.3 buffers a write plus the 10 s after which it reports a stall.
pub(super) const HUB_DELAY: Duration = Duration::from_secs(13);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// After a copy has ended, the store needs this long to say so.
const COPY_WRITE_DELAY: Duration = Duration::from_secs(3);
/// A copy never ends if its source has stopped. That source has then switched, and has the log.
const COPY_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Deserialize)]
struct Status {
    id: HubId,
    version: String,
    process_id: ProcessId,
    time: Timestamp,
    federation_version: u32,
    groups: Vec<GroupStatus>,
    views: Vec<ViewStatus>,
    is_disk_stalled: bool,
}

impl Status {
    fn list_current_groups(&self) -> BTreeSet<HubId> {
        let voting_groups = self.views.iter().filter(|group| group.is_voting);
        (voting_groups.map(|group| group.home))
            .filter(|&home| self.groups.iter().any(|group| group.home == home && group.is_current))
            .collect()
    }

    fn list_backup_views(&self) -> Vec<View> {
        let views = self.views.iter().filter_map(|group| group.view);
        views.filter(|view| view.backup == self.id).collect()
    }
}

#[derive(Deserialize)]
struct GroupStatus {
    home: HubId,
    is_current: bool,
}

#[derive(Deserialize)]
struct ViewStatus {
    home: HubId,
    view: Option<View>,
    is_voting: bool,
    is_copying: bool,
}

pub struct HubObserver {
    client: AdminClient,
    /// See [`Predecessor::first_view_numbers`].
    first_views: BTreeMap<(ProcessId, HubId), Option<View>>,
    has_all_first_views: bool,
    pub predecessor: Option<Predecessor>,
}

impl HubObserver {
    pub fn new(client: AdminClient) -> Self {
        Self { client, first_views: BTreeMap::new(), has_all_first_views: false, predecessor: None }
    }

    pub(super) async fn record_first_views(&mut self) {
        if !self.has_all_first_views
            && let Some(status) = self.read_status().await
        {
            self.has_all_first_views = status.views.iter().all(|group| group.is_voting);
            for group in status.views.iter().filter(|group| group.is_voting) {
                self.first_views.entry((status.process_id, group.home)).or_insert(group.view);
            }
        }
    }

    /// Call this at the switch time. It returns when the hub must stop.
    pub(super) async fn record_final_status(&mut self) {
        let stop_time = Instant::now() + HUB_DELAY;
        // Earlier releases lack the checks for restores that being current stands for.
        let first = self.read_status().await.filter(|status| status.version.starts_with("0.3."));
        tokio::time::sleep_until(stop_time - COPY_WRITE_DELAY).await;
        let last = self.wait_for_copies(stop_time).await;
        self.predecessor =
            first.zip(last).and_then(|(first, last)| self.build_predecessor(&first, &last));
        if self.predecessor.is_none() {
            tracing::warn!("got no status of release 0.3; this hub will catch up before it votes");
        }
    }

    /// Returns the status at `stop_time`, or later while the hub copies a log as a new backup. The
    /// primary may miss the switch, and this hub's copy is then the only one that its group can read.
    async fn wait_for_copies(&self, stop_time: Instant) -> Option<Status> {
        let (mut deadline, mut backup_views, mut is_logged) = (stop_time, None, false);
        loop {
            let (status, now) = (self.read_status().await, Instant::now());
            if let Some(status) = &status {
                let views = status.list_backup_views();
                if backup_views.replace(views.clone()).is_some_and(|earlier| earlier != views)
                    || status.views.iter().any(|group| group.is_copying)
                {
                    deadline = (now + COPY_WRITE_DELAY).min(stop_time + COPY_TIMEOUT);
                }
            }
            if now >= deadline {
                return status;
            }
            if now >= stop_time && !std::mem::replace(&mut is_logged, true) {
                tracing::info!("waiting for the previous release to copy a session log");
            }
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
    }

    fn build_predecessor(&self, first: &Status, last: &Status) -> Option<Predecessor> {
        let Status { process_id, time, federation_version, .. } = *last;
        let first_view_numbers = (self.first_views.iter())
            .filter(|((process, _), _)| *process == process_id)
            .map(|((_, home), view)| (*home, view.map_or(0, |view| view.number)));
        let is_unchanged =
            (first.process_id, first.federation_version) == (process_id, federation_version);
        (is_unchanged && !last.is_disk_stalled).then(|| Predecessor {
            time,
            federation_version,
            current_groups: &first.list_current_groups() & &last.list_current_groups(),
            first_view_numbers: first_view_numbers.collect(),
        })
    }

    async fn read_status(&self) -> Option<Status> {
        tokio::time::timeout(STATUS_TIMEOUT, self.client.get("/v1/status")).await.ok()?.ok()
    }
}
