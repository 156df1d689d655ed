//! Raises the hub's alert for a node's restore, which the node's recovery rotations state.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AlertKind, Instant, InvitationId, RotationReason};

use crate::witness::{LogSource, Witness};
use crate::{Context, Event};

/// A restore rotates every agent of the node, and raises one alert.
const ALERT_INTERVAL: Duration = Duration::from_mins(1);

#[derive(Default)]
pub(crate) struct NodeRestoreAlerts {
    /// Only the hub's operator can add a key, by issuing an invitation.
    next_alert_times: HashMap<InvitationId, Instant>,
}

impl NodeRestoreAlerts {
    pub fn handle_event(&mut self, context: &mut Context, witness: &Witness, event: &Event) {
        if let Event::LogExtended { agent, home, ref events, source: LogSource::Local } = *event
            && home == context.hub_id
            && let Some(rotation) =
                events.iter().find(|event| event.claims_reason(RotationReason::Restored))
            && let Some((_, Some(invitation))) = witness.find_invitation(context, agent, home)
            && let next_alert_at = self.next_alert_times.entry(invitation).or_default()
            && *next_alert_at <= context.io.now.monotonic
            && rotation.verify_statement().is_some()
        {
            *next_alert_at = context.io.now.monotonic + ALERT_INTERVAL;
            let detail = "a node came back with an older state; its agents rotate and end their \
                          tasks, starting with this one";
            let (kind, invitation) = (AlertKind::Restored, Some(invitation));
            context.alerts.raise_for_invitation(
                context.io,
                kind,
                Some(agent),
                invitation,
                detail.into(),
            );
        }
    }
}
