//! Moves all agents away from a lost home hub, with a fallback invitation.
//!
//! [`LossDetector`] decides that a hub is lost. An evacuation then joins a fallback hub, records its
//! invitation, and starts ordinary moves, a window at a time. The decision is stored before the first
//! move, so a restart or a takeover continues it. docs/protocol/evacuation.md gives the rules.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, AlertKind, HubId, Instant, Invitation};
use zoweave_runtime::Table;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Services;
use super::discovery::Discovery;
use super::hub_loss::{LossDetector, compute_confirmation_delay};
use crate::identity::keys::RotationRequest;
use crate::keyring::writer::WriteOwner;
use crate::keyring::{Change, JournalEntry};
use crate::{Context, Event, table_ids};

/// The hubs that the agents have begun to leave.
const EVACUATED_HUBS: Table<HubId, ()> = Table::new(table_ids::EVACUATED_HUBS);
/// An agent gets no mail while it moves, so this bounds that delay whatever the number of agents.
const MAX_RUNNING_MOVE_COUNT: usize = 1024;
/// A move that takes longer continues outside the window.
const MOVE_TIMEOUT: Duration = Duration::from_secs(30);
/// After this time the next fallback hub is tried.
const JOIN_TIMEOUT: Duration = Duration::from_secs(20);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const EVACUATING: Job = Job("evacuation");

#[derive(Default)]
pub(super) struct Evacuations {
    detector: LossDetector,
    /// Only the first advances. They take turns, since the agents of one hub may never be able to move.
    queue: VecDeque<Evacuation>,
    /// By lost hub, the obstacle that the last `move_required` alert named.
    reported_obstacles: HashMap<HubId, String>,
    check_time: Instant,
    federation_version: u32,
}

struct Evacuation {
    source: HubId,
    /// Selects among the fallback invitations.
    failed_join_count: usize,
    stage: Stage,
}

enum Stage {
    Waiting,
    Joining { invitation: Invitation, started_at: Instant, joined_at: Option<Instant> },
    Recording { invitation: Invitation },
    Moving(Pass),
}

/// One visit of every agent.
struct Pass {
    target: HubId,
    next_index: usize,
    /// When each move in the window began.
    running: HashMap<AgentId, Instant>,
    moved_count: usize,
    last_error: Option<String>,
}

impl Evacuations {
    /// An operator's move to `hub` overrides an unfinished evacuation of it.
    pub fn cancel_evacuation(&mut self, context: &mut Context, hub: HubId) {
        if let Some(index) = self.queue.iter().position(|evacuation| evacuation.source == hub) {
            self.queue.remove(index);
            context.io.store.delete(&EVACUATED_HUBS, &hub);
        }
    }

    pub fn handle_event(&mut self, services: &mut Services, event: &Event) {
        let Some(evacuation) = self.queue.front_mut() else { return };
        match (&mut evacuation.stage, event) {
            (Stage::Joining { invitation, .. }, Event::GroupDisconnected { home, .. })
                if *home == invitation.hub =>
            {
                services.links.connect_to_group(*home)
            }
            (
                Stage::Recording { .. },
                Event::KeyringWritten { owner: WriteOwner::Background, result: Err(error) },
            ) => {
                let source = evacuation.source;
                evacuation.stage = Stage::Waiting;
                self.report_obstacle(services, source, error.message.clone());
            }
            (Stage::Moving(pass), &Event::AgentAttached { agent })
                if services.get_agent(agent).hub() != evacuation.source =>
            {
                pass.moved_count += usize::from(pass.running.swap_remove(&agent).is_some())
            }
            (
                Stage::Moving(pass),
                Event::MoveFailed { agent, error } | Event::RotationFailed { agent, error },
            ) if pass.running.contains_key(agent) => {
                pass.running.swap_remove(agent);
                pass.last_error = Some(error.message.clone());
            }
            _ => {}
        }
    }

    pub fn flush(&mut self, services: &mut Services, discovery: &mut Discovery) {
        let (now, version) =
            (services.context.io.now.monotonic, services.context.federation.version());
        let is_due = self.check_time <= now || self.federation_version != version;
        if is_due {
            self.federation_version = version;
            self.check_hubs(services);
        }
        let Some(evacuation) = self.queue.front_mut() else { return };
        let source = evacuation.source;
        if let Err(obstacle) = evacuation.advance(services, discovery, &self.detector, is_due) {
            evacuation.stage = Stage::Waiting;
            self.report_obstacle(services, source, obstacle);
        }
    }

    pub fn next_timeout(&self) -> Instant {
        self.check_time
    }

    /// Begins and ends evacuations.
    fn check_hubs(&mut self, services: &mut Services) {
        self.detector.inspect_hubs(services);
        let store = &mut services.context.io.store;
        let stored_hubs = store.scan(&EVACUATED_HUBS, .., usize::MAX);
        let mut sources = Vec::from_iter(stored_hubs.into_iter().map(|(hub, ())| hub));
        sources.retain(|&hub| {
            let is_unfinished =
                services.identity.keys.is_discovering || services.depends_on_hub(hub);
            if !is_unfinished {
                tracing::info!(%hub, "the evacuation is complete");
                services.context.io.store.delete(&EVACUATED_HUBS, &hub);
            }
            is_unfinished
        });
        sources.extend(self.detector.list_lost_hubs());
        self.reported_obstacles.retain(|hub, _| sources.contains(hub));
        self.queue.retain(|evacuation| sources.contains(&evacuation.source));
        for source in sources {
            if self.queue.iter().all(|evacuation| evacuation.source != source) {
                self.queue.push_back(Evacuation {
                    source,
                    failed_join_count: 0,
                    stage: Stage::Waiting,
                });
            }
        }
        if self.queue.front().is_some_and(|first| matches!(first.stage, Stage::Waiting)) {
            self.queue.rotate_left(1);
        }
        let mut interval = compute_confirmation_delay(services.context) / 4;
        if !self.queue.is_empty() || self.detector.is_decision_near() {
            interval = interval.min(CHECK_INTERVAL);
        }
        self.check_time = services.context.io.now.monotonic + interval;
    }

    fn report_obstacle(&mut self, services: &mut Services, source: HubId, obstacle: String) {
        // Without any link the node's own network may be the cause.
        let is_offline = services.links.get_lookup_link().is_none()
            && services.context.federation.get_hub(source).is_some();
        if is_offline
            || self.reported_obstacles.get(&source) == Some(&obstacle)
            || !services.has_movable_agent(source)
        {
            return;
        }
        let cause = self.detector.describe_loss(services.context, source);
        let detail = format!("{cause}, and the node cannot move its agents: {obstacle}");
        services.context.raise_alert(AlertKind::MoveRequired, None, detail);
        self.reported_obstacles.insert(source, obstacle);
    }
}

impl Evacuation {
    /// An error is what keeps the agents from moving. `is_check_due` permits the next attempt.
    fn advance(
        &mut self,
        services: &mut Services,
        discovery: &mut Discovery,
        detector: &LossDetector,
        is_check_due: bool,
    ) -> Result<(), String> {
        let (source, now) = (self.source, services.context.io.now.monotonic);
        if is_check_due && matches!(self.stage, Stage::Waiting) {
            let invitation = self.select_invitation(services)?;
            if services.links.get_invitation(invitation.hub) != Some(&invitation) {
                services.links.set_invitation(services.context, invitation.clone());
            }
            services.links.connect_to_group(invitation.hub);
            self.stage = Stage::Joining { invitation, started_at: now, joined_at: None };
        }
        if let Stage::Joining { invitation, started_at, joined_at } = &mut self.stage {
            let target = invitation.hub;
            if services.links.get_home_link(target).is_none() {
                if now
                    < *started_at + JOIN_TIMEOUT.min(compute_confirmation_delay(services.context))
                {
                    return Ok(());
                }
                self.failed_join_count += 1;
                let name = services.context.federation.format_hub_name(target);
                let reason = services.links.get_last_error(target).unwrap_or("it is away");
                return Err(format!("it cannot join the fallback hub {name}: {reason}"));
            }
            if !services.context.io.store.contains(&EVACUATED_HUBS, &source) {
                // A node that was offline reaches its home hub at about the same time.
                let delay = detector.get_delay_after_join(services.context, source);
                if now < *joined_at.get_or_insert(now) + delay {
                    return Ok(());
                }
                services.context.io.store.put(&EVACUATED_HUBS, &source, &());
                let cause = detector.describe_loss(services.context, source);
                let name = services.context.federation.format_hub_name(target);
                let detail = format!("{cause}, so the node moves its agents to hub {name}");
                services.context.raise_alert(AlertKind::Evacuation, None, detail);
            }
            let entries = list_missing_entries(services, source, invitation);
            if !entries.is_empty() {
                services.identity.keys.secrets.record_entries(WriteOwner::Background, entries);
            }
            self.stage = Stage::Recording { invitation: invitation.clone() };
        }
        if let Stage::Recording { invitation } = &self.stage
            && list_missing_entries(services, source, invitation).is_empty()
        {
            discovery.discover_agents(services, None);
            let (target, running) = (invitation.hub, HashMap::default());
            let pass = Pass { target, next_index: 0, running, moved_count: 0, last_error: None };
            self.stage = Stage::Moving(pass);
        }
        if let Stage::Moving(pass) = &mut self.stage {
            if is_check_due {
                pass.running.retain(|_, started_at| now < *started_at + MOVE_TIMEOUT);
            }
            if pass.start_moves(services, source, detector.is_unserved(source)) {
                let error = pass.last_error.take().filter(|_| pass.moved_count == 0);
                self.stage = Stage::Waiting;
                return error.map_or(Ok(()), Err);
            }
        }
        Ok(())
    }

    /// Prefers the hub that earlier passes used, then the successor of a replaced hub, then the
    /// operator's order.
    fn select_invitation(&self, services: &mut Services) -> Result<Invitation, String> {
        if services.has_movable_agent(self.source) {
            let keys = &mut services.identity.keys;
            if keys.secrets.is_empty() {
                return Err(keys.secrets.build_missing_error().message);
            } else if !services.identity.has_group_members(services.context, self.source) {
                return Err("no member of its group is left to vouch for their logs".to_owned());
            }
        }
        let (federation, secrets) =
            (&*services.context.federation, &services.identity.keys.secrets);
        let mut invitations = secrets.list_fallback_invitations(federation, self.source)?;
        invitations.sort_by_key(|invitation| {
            let is_successor =
                federation.list_predecessors(invitation.hub).any(|hub| hub == self.source);
            (invitation.hub != secrets.default_hub(), !is_successor)
        });
        match invitations.len() {
            0 => Err("it has no fallback invitation of another hub in the federation".to_owned()),
            count => Ok(invitations.swap_remove(self.failed_join_count % count)),
        }
    }
}

impl Pass {
    /// Fills the window. Returns true once the pass has ended.
    fn start_moves(
        &mut self,
        services: &mut Services,
        source: HubId,
        may_bypass_hub: bool,
    ) -> bool {
        // Half a window at a time shares the journal's syncs and the groups' rounds.
        if self.running.len() > MAX_RUNNING_MOVE_COUNT / 2 {
            return false;
        }
        while let Some(controller) = services.identity.keys.get_at(self.next_index) {
            if self.running.len() >= MAX_RUNNING_MOVE_COUNT
                || !services.context.io.budget.try_charge(EVACUATING, Cost::of_rows(1))
            {
                return false;
            }
            self.next_index += 1;
            let (id, name) = (controller.id(), controller.name().clone());
            if !services.is_movable(id, source) {
                continue;
            }
            let departure_target =
                controller.departure().map(|_| Change::Move(controller.key_state().home_hub));
            let rotation = match controller.pending_change().or(departure_target) {
                // A new secret would wait for the home hub, and the move for that.
                Some(Change::ReplaceSecret(_)) => {
                    RotationRequest { may_bypass_hub: true, ..RotationRequest::default() }
                }
                Some(_) if !may_bypass_hub => continue,
                change => {
                    let change = change.or(Some(Change::Move(self.target)));
                    RotationRequest { is_emergency: false, change, may_bypass_hub }
                }
            };
            match services.start_rotation(&name, rotation) {
                Ok(_) => _ = self.running.insert(id, services.context.io.now.monotonic),
                Err(error) => self.last_error = Some(error.message),
            }
        }
        self.running.is_empty()
    }
}

/// Lists what the journal needs before an agent moves from `source` with `invitation`.
fn list_missing_entries(
    services: &Services,
    source: HubId,
    invitation: &Invitation,
) -> Vec<JournalEntry> {
    let secrets = &services.identity.keys.secrets;
    let mut entries = Vec::new();
    if !secrets.invitations().contains(invitation) || secrets.default_hub() == source {
        entries = secrets.build_invitation_entries(invitation.clone());
    }
    entries.extend(
        (secrets.default_hub() == source).then_some(JournalEntry::DefaultHub(invitation.hub)),
    );
    entries
}
