//! Describes the node and its agents to the local API, with the reason for each wait.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use zoweave_client::types::{
    Address, AgentId, AgentInfo, AgentState, ApiError, ListQuery, Name, NodeStatus, Page,
};
use zoweave_protocol::{Instant, Timestamp};
use zoweave_runtime::RequestId;
use zoweave_runtime::machine::DISK_STALL_THRESHOLD;
use zoweave_runtime::scheduling::{Coalescer, Cost, Job, Spacing};

use super::Services;
use super::discovery::Discovery;
use crate::Context;
use crate::contacts::explain_access_wait;
use crate::identity::Agent;
use crate::replication::DISK_STALL_TIMEOUT;

/// A status visits each agent, in about 0.5 µs. So polling takes at most a tenth of the node's time.
const STATUS_SPACING: Spacing = Spacing {
    min: Duration::ZERO,
    per_item: Duration::from_micros(5),
    max: Duration::from_secs(1),
};
const COUNTING: Job = Job("status");
/// So many agents cost about as much as 16 rows.
const PAGE_LENGTH: usize = 64;

/// The requests that share the next status.
#[derive(Default)]
pub(super) struct StatusRequests {
    requests: Vec<RequestId>,
    scan: Option<AgentScan>,
    scans: Coalescer,
    was_ready: bool,
}

/// A pass over all agents, which can take several steps.
#[derive(Default)]
struct AgentScan {
    stalled_revocation_count: usize,
    /// Those that preceded the pass.
    requests: Vec<RequestId>,
    next_index: usize,
    agent_counts: BTreeMap<AgentState, u64>,
    rotating_agent_count: usize,
    agent_reason: Option<String>,
    has_running_login: bool,
    oldest_notice_time: Option<Timestamp>,
}

impl AgentScan {
    /// Returns false if the step's budget ends first.
    fn advance(&mut self, services: &mut Services) -> bool {
        while let Some(agent) = services.identity.get_agent_at(self.next_index) {
            if self.next_index % PAGE_LENGTH == PAGE_LENGTH - 1
                && !services.context.io.budget.try_charge(COUNTING, Cost::of_rows(16))
            {
                return false;
            }
            self.next_index += 1;
            let state = agent.state();
            *self.agent_counts.entry(state).or_default() += 1;
            self.rotating_agent_count +=
                usize::from(agent.controller.is_rotating() || agent.controller.lacks_secret);
            let notice_time = agent.get_attached().map(|attached| attached.notice.issued_at());
            self.oldest_notice_time = self.oldest_notice_time.into_iter().chain(notice_time).min();
            self.stalled_revocation_count +=
                usize::from(services.identity.keys.is_revocation_stalled(agent.controller));
            if self.agent_reason.is_none() {
                self.agent_reason = agent.explain_wait(services.links);
            }
            self.has_running_login = self.has_running_login
                || (matches!(state, AgentState::Attaching | AgentState::Recovering)
                    && agent.explain_wait(services.links).is_none());
        }
        true
    }
}

impl StatusRequests {
    pub fn push(&mut self, request: RequestId) {
        self.requests.push(request);
    }

    pub fn flush(&mut self, services: &mut Services, discovery: &Discovery) {
        let now = services.context.io.now.monotonic;
        if self.next_timeout().is_some_and(|time| time <= now) {
            let requests = std::mem::take(&mut self.requests);
            self.scan = Some(AgentScan { requests, ..AgentScan::default() });
            self.scans.record_batch(STATUS_SPACING, now, services.identity.keys.iter().len());
        }
        if let Some(mut scan) = self.scan.take_if(|scan| scan.advance(services)) {
            let requests = std::mem::take(&mut scan.requests);
            let status = services.describe_node(discovery, scan, self.was_ready);
            self.was_ready |= status.ready;
            for request in requests {
                services.context.io.reply_early(request, status.clone().into());
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        (self.scan.is_none() && !self.requests.is_empty()).then(|| self.scans.next_batch_time())
    }
}

/// Another replica may be active meanwhile, so a load balancer must drop a stalled one sooner.
fn explain_stall(context: &Context) -> Option<String> {
    match context.config.active_term {
        Some(_) => (context.io.measure_sync_wait() >= DISK_STALL_TIMEOUT).then(|| {
            format!("the disk or a standby has completed no sync for {DISK_STALL_TIMEOUT:?}")
        }),
        None => (context.io.is_disk_stalled())
            .then(|| format!("the disk has completed no sync for {DISK_STALL_THRESHOLD:?}")),
    }
}

impl Services<'_, '_> {
    pub(crate) fn get_agent(&self, id: AgentId) -> Agent<'_> {
        self.identity.get_agent(id).expect("no agent is removed while a command names it")
    }

    /// `was_ready` is whether an earlier status of this process was `ready`.
    fn describe_node(
        &mut self,
        discovery: &Discovery,
        scan: AgentScan,
        was_ready: bool,
    ) -> NodeStatus {
        let AgentScan {
            agent_counts,
            rotating_agent_count,
            agent_reason,
            has_running_login,
            oldest_notice_time,
            ..
        } = scan;
        let has_state = |state| agent_counts.contains_key(&state);
        let access_reason = explain_access_wait(self.context);
        let default_hub = self.identity.keys.secrets.default_hub();
        let acting_primary = self.links.get_acting_primary(default_hub);
        let stall_reason = explain_stall(self.context);
        let is_operational = stall_reason.is_none()
            && self.links.get_lookup_link().is_some()
            && access_reason.is_none()
            && discovery.is_complete();
        let is_settled = is_operational
            && ![AgentState::Attaching, AgentState::Recovering, AgentState::AwaitingNotice]
                .into_iter()
                .any(has_state);
        // A load balancer would drop the working agents too, so no single agent decides this.
        let serves_mail = has_state(AgentState::Attached)
            || agent_counts.keys().all(|state| *state == AgentState::Retired);
        // After a takeover no other process could take the calls meanwhile.
        let awaits_logins = has_running_login && self.context.config.active_term.is_none();
        let ready = is_operational && serves_mail && (was_ready || !awaits_logins);
        let wait_reason = match (is_settled, ready) {
            (true, true) => None,
            (true, false) => Some(
                "every agent is in state conflict, needs_secret, duplicitous or retired".to_owned(),
            ),
            (false, _) => (stall_reason.or(access_reason).or(agent_reason))
                .or_else(|| self.explain_hub_wait(discovery)),
        };
        let secrets = &mut self.identity.keys.secrets;
        let has_rotation_secret = !secrets.is_empty();
        let fallbacks = secrets.list_fallback_invitations(self.context.federation, default_hub);
        let max_notice_age = self.context.config.settings.max_notice_age();
        NodeStatus {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            capabilities: self.context.config.capabilities.list_numbers(),
            hub_capabilities: (self.links.get_first_link(default_hub))
                .map(|link| self.context.io.get_peer_capabilities(link).list_numbers())
                .unwrap_or_default(),
            process_id: self.context.process_id,
            hub: self.context.federation.format_hub_name(default_hub),
            hub_connected: self.links.get_first_link(default_hub).is_some(),
            transit_hub: self
                .links
                .get_transit_hub(default_hub)
                .map(|hub| self.context.federation.format_hub_name(hub)),
            acting_primary: acting_primary.map(|hub| self.context.federation.format_hub_name(hub)),
            ready,
            is_settled,
            is_disk_full: self.context.io.store.is_disk_full(),
            has_rotation_secret,
            notices_expire_at: oldest_notice_time.map(|time| time + max_notice_age),
            can_evacuate: has_rotation_secret && fallbacks.is_ok_and(|list| !list.is_empty()),
            rotation_secret_error: (self.identity.keys.diagnose_secrets(None)).or_else(|| {
                self.identity.keys.diagnose_missing_secret(scan.stalled_revocation_count)
            }),
            federation_version: self.context.federation.version().into(),
            agent_counts,
            rotating_agent_count,
            wait_reason,
        }
    }

    pub(super) fn list_agents(&self, query: &ListQuery) -> Result<Page<AgentInfo>, ApiError> {
        let start = query.parse_after::<Name>()?.map_or(Bound::Unbounded, Bound::Excluded);
        let ids = self.identity.keys.ids_by_name().range::<Name, _>((start, Bound::Unbounded));
        let keys = &self.identity.keys;
        let is_listed =
            |id: &AgentId| !(keys.is_sub_agent(*id) && keys[*id].is_permanently_inactive());
        let agents = ids
            .map(|(_, id)| *id)
            .filter(is_listed)
            .map(|id| self.describe_agent(self.get_agent(id)));
        Ok(query.collect_page(agents, |info| info.name.to_string()))
    }

    pub(crate) fn describe_agent(&self, agent: Agent) -> AgentInfo {
        let hub = self.context.federation.get_hub(agent.hub()).map(|hub| hub.name.clone());
        AgentInfo {
            name: agent.name().clone(),
            id: agent.id(),
            address: Address::Identifier { id: agent.id(), hub },
            state: agent.state(),
            tip: agent.tip(),
            witnessed: agent.state() == AgentState::Attached,
            cosigner_count: agent.controller.cosigner_count,
            fence: agent.fence(),
            wait_reason: agent.explain_wait(self.links),
        }
    }

    /// Says what keeps the default hub from serving this node, if the node knows.
    pub(super) fn explain_hub_wait(&self, discovery: &Discovery) -> Option<String> {
        let default_hub = self.identity.keys.secrets.default_hub();
        match self.links.get_last_error(default_hub) {
            Some(error) => Some(format!("the home hub is unreachable: {error}")),
            None if self.links.get_first_link(default_hub).is_none() => {
                Some("the home hub has not accepted the link yet".to_owned())
            }
            None => discovery.explain_wait(self.context),
        }
    }
}
