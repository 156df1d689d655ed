//! Derives a [`Predecessor`] from the status of a supervised hub of release 0.3.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Deserialize;
use zoweave_hub::Predecessor;
use zoweave_protocol::{HubId, ProcessId, Timestamp, View};

use crate::admin_client::AdminClient;

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
struct Status {
    id: HubId,
    version: String,
    process_id: ProcessId,
    time: Timestamp,
    federation_version: u32,
    groups: Vec<GroupStatus>,
    views: Vec<ViewStatus>,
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
    /// By process and group, the installed view once that process had caught up on the votes. An
    /// earlier process may have installed that view's log, but not a later view's.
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

    pub(super) async fn record_final_status(&mut self) {
        // Earlier releases lack the checks for restores that being current stands for.
        let status = self.read_status().await.filter(|status| status.version.starts_with("0.3."));
        self.predecessor = status.map(|status| self.build_predecessor(&status));
        if self.predecessor.is_none() {
            tracing::warn!("got no status of release 0.3; this hub will catch up before it votes");
        }
    }

    fn build_predecessor(&self, status: &Status) -> Predecessor {
        let voting_groups = || status.views.iter().filter(|group| group.is_voting);
        let current_groups: BTreeSet<_> = (voting_groups().map(|group| group.home))
            .filter(|&home| {
                status.groups.iter().any(|group| group.home == home && group.is_current)
            })
            .collect();
        let backup_views = voting_groups().filter_map(|group| {
            let first_view = self.first_views.get(&(status.process_id, group.home))?;
            let view = group.view.filter(|_| group.view > *first_view && !group.is_copying)?;
            (view.backup == status.id).then_some((group.home, view.number))
        });
        let Status { time, federation_version, .. } = *status;
        Predecessor {
            time,
            federation_version,
            current_groups,
            backup_views: backup_views.collect(),
        }
    }

    async fn read_status(&self) -> Option<Status> {
        tokio::time::timeout(STATUS_TIMEOUT, self.client.get("/v1/status")).await.ok()?.ok()
    }
}
