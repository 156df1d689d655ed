//! Raises the hub's alert for a node's restore, which the node's recovery rotations state.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{
    AgentId, AlertKind, HubId, Instant, InvitationId, KeyEvent, RotationReason,
};

use crate::event::LogSource;
use crate::witness::Witness;
use crate::{Context, Event};

/// A restore rotates every agent of the node, and raises one alert.
const ALERT_INTERVAL: Duration = Duration::from_mins(1);
const REPORTED_NODE: &str = "the cosigners report that a node";

/// After a move, the former hub's receipts also change the rotations that it has witnessed.
fn is_recovery_rotation_at_hub(event: &KeyEvent, home: HubId) -> bool {
    event.home_hub() == home && event.claims_reason(RotationReason::Restored)
}

#[derive(Default)]
pub(crate) struct NodeRestoreAlerts {
    /// The invitations that had an alert within `ALERT_INTERVAL`.
    next_alert_times: HashMap<InvitationId, Instant>,
    /// The result of the comparison with the group's rollback counter, once it is known.
    is_disk_restored: Option<bool>,
    /// Follows the events, since the witness is current before those of its catch-up are handled.
    has_caught_up: bool,
    /// The restores that the cosigners reported until the hub had checked its disk and caught up.
    /// A restored hub drops them, since it cannot tell which of them it has already raised.
    deferred_agents: BTreeMap<InvitationId, AgentId>,
}

impl NodeRestoreAlerts {
    pub fn handle_event(&mut self, context: &mut Context, witness: &Witness, event: &Event) {
        match *event {
            Event::DiskChecked { is_restored } => self.is_disk_restored = Some(is_restored),
            Event::WitnessCurrent => self.has_caught_up = true,
            _ => {}
        }
        let is_deferring = !self.has_caught_up || self.is_disk_restored.is_none();
        // A node sends its rotation to every cosigner, so an acting primary may hear it from another.
        // The home hub hears of one during its absence from its cosigners. A whole log from them
        // instead means that the hub has lost its data.
        if let Event::LogExtended { agent, home, ref events, source } = *event
            && let Some(rotation) =
                events.iter().rfind(|event| is_recovery_rotation_at_hub(event, home))
            && match home == context.hub_id {
                true => {
                    source == LogSource::Local
                        || (!rotation.has_receipt() && events[0].sequence_number() > 0)
                }
                false => {
                    witness.is_primary(home)
                        && (source != LogSource::CatchUp || witness.is_current_in(home))
                }
            }
            && let Some((_, Some(invitation))) = witness.find_invitation(context, agent, home)
            && self.may_raise_alert(context, invitation)
            && rotation.verify_statement().is_some()
        {
            if home != context.hub_id {
                let node = format!("a node of {}", context.federation.format_hub_name(home));
                self.raise_alert(context, &node, agent, invitation);
            } else if source == LogSource::Local {
                self.raise_alert(context, "a node", agent, invitation);
            } else if is_deferring {
                self.deferred_agents.entry(invitation).or_insert(agent);
            } else {
                self.raise_alert(context, REPORTED_NODE, agent, invitation);
            }
        }
        if !is_deferring {
            for (invitation, agent) in std::mem::take(&mut self.deferred_agents) {
                if self.is_disk_restored == Some(false) && self.may_raise_alert(context, invitation)
                {
                    self.raise_alert(context, REPORTED_NODE, agent, invitation);
                }
            }
        }
    }

    fn may_raise_alert(&self, context: &Context, invitation: InvitationId) -> bool {
        self.next_alert_times.get(&invitation).is_none_or(|time| *time <= context.io.now.monotonic)
    }

    fn raise_alert(
        &mut self,
        context: &mut Context,
        node: &str,
        agent: AgentId,
        invitation: InvitationId,
    ) {
        let now = context.io.now.monotonic;
        self.next_alert_times.retain(|_, time| *time > now);
        self.next_alert_times.insert(invitation, now + ALERT_INTERVAL);
        let detail = format!(
            "{node} came back with an older state; its agents rotate and end their tasks, \
             starting with this one"
        );
        let (kind, invitation) = (AlertKind::Restored, Some(invitation));
        context.alerts.raise_for_invitation(context.io, kind, Some(agent), invitation, detail);
    }
}
