//! No false alert: each alert follows a fault of the kind that it reports.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::{AgentId, Alert, AlertKind, HubId, Timestamp};

use super::log_model::EntryLossCause;
use super::model::{Attach, is_group_restore_alert};
use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::{Host, Observation};

/// A node can decide while a notice that was issued this recently is in transit.
const NOTICE_TRANSIT_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct AlertCheck {
    /// By node and home hub, the time of the latest notice that was sent for one of the node's agents.
    notice_times: BTreeMap<(usize, HubId), Timestamp>,
    /// With the same keys, the time of the first notice after the latest gap of half of `notice_ttl`.
    gap_end_times: BTreeMap<(usize, HubId), Timestamp>,
}

impl AlertCheck {
    /// Whether the hub that `alert` names was removed or replaced, or has long given `node` no notice.
    fn has_lost_hub(&self, model: &Model, node: usize, alert: &Alert) -> bool {
        let name = alert.detail.split(' ').nth(1).unwrap_or_default();
        let Some((hub, is_leaving)) = model.find_hub(name) else { return false };
        let notice_time = self.notice_times.get(&(node, hub)).copied().unwrap_or_default();
        // The node waits for half of `notice_ttl`, and can have missed the renewal after a sixth.
        let min_age = model.settings.notice_ttl / 3;
        let clock_error = model.clocks.compute_error(model.list_hosts(), 0);
        let gap_end_time = self.gap_end_times.get(&(node, hub));
        is_leaving
            || gap_end_time.is_some_and(|time| alert.raised_at <= *time + NOTICE_TRANSIT_TIME)
            || notice_time + min_age <= alert.raised_at
            || model.apply_exemption(
                Exemption::ClockError,
                notice_time + min_age <= alert.raised_at + clock_error,
            )
    }
}

impl Check<'_> for AlertCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        if let Observation::NoticeSent { receiver: Host::Node(node), ref notice, .. } =
            record.observation
            && model.list_nodes(notice.agent).contains(&node)
        {
            let time = self.notice_times.entry((node, notice.home())).or_insert(notice.issued_at());
            if *time + model.settings.notice_ttl / 2 <= notice.issued_at() {
                self.gap_end_times.insert((node, notice.home()), notice.issued_at());
            }
            *time = notice.issued_at().max(*time);
        }
        let Observation::Alert { host, ref alert } = record.observation else { return Ok(()) };
        let uptime = record.time.duration_since(model.get_host(host).started_at);
        let has_cause = match (alert.kind, alert.agent) {
            (AlertKind::Unverifiable, _) => uptime >= model.settings.recovery_timeout,
            _ if is_group_restore_alert(alert) => {
                matches!(host, Host::Hub(hub) if model.may_report_group_restore(hub))
            }
            (AlertKind::ColdStart | AlertKind::Takeover, _) => model.get_host(host).start_count > 1,
            (AlertKind::HubRestored, _) => model.get_host(host).restore_index > 0,
            (
                AlertKind::NoSpareCosigner
                | AlertKind::RoundsFailing
                | AlertKind::Failover
                | AlertKind::LimitReached,
                _,
            ) => {
                model.apply_exemption(Exemption::UncheckedHealthAlert, matches!(host, Host::Hub(_)))
            }
            (AlertKind::Evacuation | AlertKind::MoveRequired, _) => {
                matches!(host, Host::Node(node) if self.has_lost_hub(model, node, alert))
            }
            (kind, Some(agent)) => {
                has_cause(model, host, kind, agent)
                    || model.apply_exemption(
                        Exemption::AlertAfterUnnoticedRestore,
                        kind != AlertKind::Duplicity && model.is_unprotected_since(agent, 0),
                    )
            }
            // The node has lost access rules or aliases.
            (AlertKind::Restored, None) => {
                model.get_host(host).restore_index > 0
                    || matches!(host, Host::Node(node) if model.get_original(node) != node)
            }
            (_, None) => false,
        };
        ensure!(
            has_cause,
            "{host:?} raised {:?} for {:?}: {}",
            alert.kind,
            alert.agent,
            alert.detail
        );
        Ok(())
    }
}

fn has_cause(model: &Model, host: Host, kind: AlertKind, agent: AgentId) -> bool {
    let Attach { index: attach_index, fence_index, sequence_number, .. } = match host {
        Host::Node(node) => model.get_attach(node, agent),
        _ => Attach::default(),
    };
    let is_restarted = |host| model.get_host(host).start_index > attach_index;
    match kind {
        AlertKind::Duplicity => model.explain_fork(agent),
        AlertKind::Clone => model.is_cloned(agent) || model.explain_fork(agent),
        AlertKind::Rollback => {
            let error = model.clocks.compute_error(model.list_home_hubs(agent).map(Host::Hub), 0);
            model.apply_exemption(Exemption::ClockError, error > 2 * model.settings.max_clock_skew)
        }
        // A lost rotation that was still in transit can expose a restore after an attach, even after
        // that of a recovery.
        AlertKind::Restored => {
            model.has_diverged_since(agent, fence_index)
                || model.apply_exemption(
                    Exemption::LateRestoreAlert,
                    model.has_lost_event_beyond(agent, sequence_number)
                        || model.has_unreported_restore(agent),
                )
        }
        AlertKind::Unconfirmed => {
            let has_lost_view = (model.list_home_hubs(agent))
                .any(|home| model.log.has_lost_view(agent, model.get_hub_id(home)));
            // Neither side knows of an attach whose reply and attachment are both lost.
            let may_have_lost_attach = (has_lost_view || model.has_group_loss(agent))
                && model.log.get_report_index(agent) < attach_index;
            let is_loss_explained = match model.log.get_loss_cause(agent) {
                Some(EntryLossCause::Restore) => true,
                Some(EntryLossCause::UnreachableFormerMember) => {
                    model.apply_exemption(Exemption::EntryAtUnreachableFormerMember, true)
                }
                None => model.apply_exemption(
                    Exemption::UnconfirmedAfterGroupLoss,
                    model.has_group_loss(agent),
                ),
            };
            is_loss_explained
                && (is_restarted(host)
                    || model.apply_exemption(Exemption::ClonedAgent, model.is_cloned(agent))
                    || model.apply_exemption(Exemption::LostAttach, may_have_lost_attach))
        }
        _ => false,
    }
}
