//! Raises the hub's alert for a node's restore, which the node's recovery rotations state.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AlertKind, HubId, Instant, InvitationId, KeyEvent, RotationReason};

use crate::witness::{LogSource, Witness};
use crate::{Context, Event};

/// A restore rotates every agent of the node, and raises one alert.
const ALERT_INTERVAL: Duration = Duration::from_mins(1);

/// After a move, the former hub's receipts also change the rotations that it has witnessed.
fn is_recovery_rotation_at_hub(event: &KeyEvent, home: HubId) -> bool {
    event.home_hub() == home && event.claims_reason(RotationReason::Restored)
}

#[derive(Default)]
pub(crate) struct NodeRestoreAlerts {
    /// The invitations that had an alert within `ALERT_INTERVAL`.
    next_alert_times: HashMap<InvitationId, Instant>,
}

impl NodeRestoreAlerts {
    pub fn handle_event(&mut self, context: &mut Context, witness: &Witness, event: &Event) {
        let now = context.io.now.monotonic;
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
            && self.next_alert_times.get(&invitation).is_none_or(|time| *time <= now)
            && rotation.verify_statement().is_some()
        {
            self.next_alert_times.retain(|_, time| *time > now);
            self.next_alert_times.insert(invitation, now + ALERT_INTERVAL);
            let node = match home == context.hub_id {
                true if source == LogSource::Local => "a node".to_owned(),
                true => "the cosigners report that a node".to_owned(),
                false => format!("a node of {}", context.federation.format_hub_name(home)),
            };
            let detail = format!(
                "{node} came back with an older state; its agents rotate and end their tasks, \
                 starting with this one"
            );
            let (kind, invitation) = (AlertKind::Restored, Some(invitation));
            context.alerts.raise_for_invitation(context.io, kind, Some(agent), invitation, detail);
        }
    }
}
