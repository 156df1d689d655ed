//! Decides that a home hub is lost, and not merely restarting or being restored.
//!
//! The best evidence is the age of the hub's latest notice, which its group attests and which
//! outlasts a restart of the node. docs/protocol/evacuation.md gives the rules.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, HubId, Instant, Timestamp};
use zoweave_runtime::Table;

use super::Services;
use crate::identity::keys::Phase;
use crate::keyring::Change;
use crate::{Context, table_ids};

/// By home hub, the time of a recent notice. It tells expired notices from withheld ones after a start.
const NOTICE_TIMES: Table<HubId, Timestamp> = Table::new(table_ids::HUB_NOTICE_TIMES);
const MIN_CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// Lets a restored node learn that its agents have already left a removed or replaced hub.
const MAX_FEDERATION_DELAY: Duration = Duration::from_secs(10);

/// All agents' notices are renewed together, so a few represent them.
const NOTICE_SAMPLE_SIZE: usize = 64;

#[derive(Default)]
pub(super) struct LossDetector {
    /// The hubs on which the node depends, and that are away or about to leave the federation.
    suspects: HashMap<HubId, Suspect>,
}

#[derive(Default)]
struct Suspect {
    /// The present evidence of a loss, and since when it has held.
    cause: Option<(Cause, Instant)>,
    /// Since when no member of the group has served the node.
    unserved_since: Option<Instant>,
    is_lost: bool,
    /// Whether no primary will give the verdict that an ordinary move needs.
    is_unserved: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Cause {
    Removed,
    Replaced,
    /// An acting primary has only notices that are past half their lifetime.
    OldNotices,
    /// The hub is unreachable, and no notice says since when.
    Unreachable,
}

/// How long old notices must last. Logins fetch any newer ones well within that time.
pub(super) fn compute_confirmation_delay(context: &Context) -> Duration {
    (context.config.settings.notice_ttl / 60).max(MIN_CONFIRMATION_DELAY)
}

impl LossDetector {
    pub fn inspect_hubs(&mut self, services: &mut Services) {
        services.store_notice_times();
        let (context, links) = (&*services.context, &*services.links);
        let now = context.io.now.monotonic;
        let outage_limit = context.config.settings.notice_ttl / 3;
        for hub in links.list_groups() {
            let is_removed = context.federation.get_hub(hub).is_none();
            let is_present = links.get_home_link(hub).is_some()
                && !is_removed
                && !context.federation.is_replaced(hub);
            if is_present || !services.depends_on_hub(hub) {
                self.suspects.swap_remove(&hub);
                continue;
            }
            let suspect = self.suspects.entry(hub).or_default();
            let cause = services.find_cause(hub);
            suspect.cause = cause.map(|cause| {
                suspect.cause.filter(|(earlier, _)| *earlier == cause).unwrap_or((cause, now))
            });
            suspect.unserved_since =
                links.get_first_link(hub).is_none().then(|| suspect.unserved_since.unwrap_or(now));
            suspect.is_unserved = is_removed
                || suspect.unserved_since.is_some_and(|since| since + outage_limit <= now);
            suspect.is_lost = suspect.cause.is_some_and(|(cause, since)| {
                let delay = compute_confirmation_delay(context);
                let delay = match cause {
                    Cause::Removed | Cause::Replaced => delay.min(MAX_FEDERATION_DELAY),
                    Cause::OldNotices => delay,
                    Cause::Unreachable => outage_limit,
                };
                since + delay <= now
            });
        }
    }

    /// Whether some evidence needs to last only a short time.
    pub fn is_decision_near(&self) -> bool {
        let mut causes = self.suspects.values().filter_map(|suspect| suspect.cause);
        causes.any(|(cause, _)| cause != Cause::Unreachable)
    }

    pub fn list_lost_hubs(&self) -> impl Iterator<Item = HubId> {
        self.suspects.iter().filter(|(_, suspect)| suspect.is_lost).map(|(hub, _)| *hub)
    }

    pub fn is_unserved(&self, hub: HubId) -> bool {
        self.suspects.get(&hub).is_some_and(|suspect| suspect.is_unserved)
    }

    /// Returns how long the loss of `hub` must last after the node has reached another hub.
    pub fn get_delay_after_join(&self, context: &Context, hub: HubId) -> Duration {
        match self.get_cause(hub) {
            Some(Cause::Unreachable) => compute_confirmation_delay(context),
            _ => Duration::ZERO,
        }
    }

    pub fn describe_loss(&self, context: &Context, hub: HubId) -> String {
        let ttl = context.config.settings.notice_ttl;
        let format_duration = humantime::format_duration;
        let cause = match self.get_cause(hub) {
            Some(Cause::Removed) => "has left the federation".to_owned(),
            Some(Cause::Replaced) => "was replaced".to_owned(),
            Some(Cause::OldNotices) => {
                format!("has signed no notice for {}", format_duration(ttl / 2))
            }
            Some(Cause::Unreachable) => {
                format!("has been unreachable for {}", format_duration(ttl / 3))
            }
            None => "is being evacuated".to_owned(),
        };
        format!("hub {} {cause}", context.federation.format_hub_name(hub))
    }

    fn get_cause(&self, hub: HubId) -> Option<Cause> {
        Some(self.suspects.get(&hub)?.cause?.0)
    }
}

impl Services<'_, '_> {
    /// Whether the node creates its agents at `hub`, or has one there that can move.
    pub(super) fn depends_on_hub(&self, hub: HubId) -> bool {
        self.identity.keys.secrets.default_hub() == hub || self.has_movable_agent(hub)
    }

    pub(super) fn has_movable_agent(&self, hub: HubId) -> bool {
        self.links.list_group_agents(hub).any(|id| self.is_movable(id, hub))
    }

    /// An agent whose creation is unfinished has no log in its group, so nothing can vouch for a move.
    pub(super) fn is_movable(&self, id: AgentId, hub: HubId) -> bool {
        let keys = &self.identity.keys;
        let controller = &keys[id];
        let is_uncreated = controller.latest_key_state().tip.sequence_number == 0
            && !controller.is_tip_acknowledged()
            && !self.get_agent(id).session.is_cleared()
            && controller.recovery().is_none();
        controller.witness_group() == hub
            && !controller.is_permanently_inactive()
            && !matches!(controller.phase(), Phase::Conflict)
            && !is_uncreated
            && !keys.is_sub_agent(id)
            && controller.pending_change() != Some(Change::Retire)
            && !keys.secrets.has_recorded_retirement(id)
    }

    fn store_notice_times(&mut self) {
        for hub in self.links.list_groups() {
            let mut agents = self.links.list_group_agents(hub).take(NOTICE_SAMPLE_SIZE);
            let time =
                agents.find_map(|id| Some(self.identity.get_attached(id)?.notice.issued_at()));
            let store = &mut self.context.io.store;
            if let Some(time) = time.filter(|_| store.get(&NOTICE_TIMES, &hub) < time) {
                store.put(&NOTICE_TIMES, &hub, &time);
            }
        }
    }

    fn find_cause(&self, hub: HubId) -> Option<Cause> {
        let context = &*self.context;
        if context.federation.get_hub(hub).is_none() {
            return Some(Cause::Removed);
        } else if context.federation.is_replaced(hub) {
            return Some(Cause::Replaced);
        }
        // One fast clock, the node's or its hub's, ages no notice.
        let now =
            context.io.clock.get_reference_time().into_iter().fold(context.io.now.wall, Ord::min);
        let (max_age, mut has_old_notice) = (context.config.settings.notice_ttl / 2, false);
        let is_unreachable = self.links.get_home_standby_link(hub).is_none();
        let stored_time = context.io.store.get(&NOTICE_TIMES, &hub);
        let may_have_expired = is_unreachable
            && stored_time
                .is_some_and(|time| time + context.config.settings.max_notice_age() <= now);
        for agent in self.links.list_group_agents(hub).map(|id| self.get_agent(id)) {
            match agent.get_attached() {
                Some(attached) if now < attached.notice.issued_at() + max_age => return None,
                Some(_) => has_old_notice = true,
                // The tip has had a notice, and the acting primary has none that is still valid.
                None => {
                    has_old_notice |= may_have_expired
                        && agent.session.is_awaiting_notice()
                        && agent.controller.is_tip_acknowledged()
                }
            }
        }
        if has_old_notice {
            // An acting primary can lack the notices that the node had before its start.
            return stored_time
                .is_none_or(|time| time + max_age <= now)
                .then_some(Cause::OldNotices);
        }
        is_unreachable.then_some(Cause::Unreachable)
    }
}
