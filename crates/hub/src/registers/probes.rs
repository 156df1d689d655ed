//! Finds out which replicas are running: before a takeover, and when two processes present one key.
//!
//! A probe that wrongly goes unanswered causes only a needless takeover, so its timeout is short.

use std::time::Duration;

use zoweave_protocol::register::{ProbeAnswer, Register, RegisterRefusal};
use zoweave_protocol::wire::RegisterFrame;
use zoweave_protocol::{AlertKind, Instant};
use zoweave_runtime::LinkId;

use super::requests::Request;
use super::{Registers, ReplicaLink};
use crate::Context;
use crate::views::Views;

/// Added to twice the duration of a link's last answered probe. The requester has already waited for its
/// suspicion timeout.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ProbeState {
    sent: Option<(u64, Instant)>,
    answered: Option<(u64, ProbeAnswer)>,
    round_trip: Duration,
    /// The probe that the older links with this link's key got when it joined.
    clone_check_number: Option<u64>,
}

impl ProbeState {
    fn get_answer(&self, min_number: u64) -> Option<ProbeAnswer> {
        self.answered.filter(|(number, _)| *number >= min_number).map(|(_, answer)| answer)
    }
}

impl Registers {
    /// Returns `None` while the change of `request` awaits an answer. A process without a link gives none.
    pub(super) fn poll_probes(
        &mut self,
        context: &mut Context,
        link: LinkId,
        request: &mut Request,
        stored: &Register,
    ) -> Option<Result<(), RegisterRefusal>> {
        let Some(change) = &request.change else { return Some(Ok(())) };
        let clients = self.list_clients(self.links[&link].key);
        let probed = clients.filter(|(_, other)| change.requires_probe_of(stored, other.process));
        let probed_links = Vec::from_iter(probed.map(|(link, _)| link));
        let number = *request.probe_number.get_or_insert_with(|| {
            let round_trips = probed_links.iter().map(|link| self.links[link].probes.round_trip);
            let timeout = MIN_PROBE_TIMEOUT + 2 * round_trips.max().unwrap_or_default();
            self.probe_deadlines
                .set(link, context.io.now.monotonic + timeout.min(MAX_PROBE_TIMEOUT));
            self.send_probes(context, &probed_links)
        });
        let mut is_answered = true;
        for ReplicaLink { process, probes, .. } in probed_links.iter().map(|link| &self.links[link])
        {
            match probes.get_answer(number) {
                Some(answer) if change.is_prevented_by(stored, *process, answer) => {
                    return Some(Err(RegisterRefusal::ReplicaRunning(process.key)));
                }
                answer => is_answered &= answer.is_some(),
            }
        }
        (is_answered || !self.probe_deadlines.contains(&link)).then_some(Ok(()))
    }

    /// Probes the new `link` and the other processes with its key. If two answer, they ran at the same time.
    pub(super) fn start_clone_check(&mut self, context: &mut Context, link: LinkId) {
        let mut links = self.list_duplicates(link);
        links.push(link);
        self.links[&link].probes.clone_check_number = Some(self.send_probes(context, &links));
    }

    pub(super) fn handle_probe_reply(
        &mut self,
        context: &mut Context,
        views: &Views,
        link: LinkId,
        number: u64,
        answer: ProbeAnswer,
    ) {
        let ReplicaLink { key, ref mut probes, .. } = self.links[&link];
        let Some((sent_number, sent_at)) = probes.sent else { return };
        if number > sent_number || probes.get_answer(number).is_some() {
            return;
        }
        probes.answered = Some((number, answer));
        if number == sent_number {
            probes.round_trip = context.io.now.monotonic.duration_since(sent_at);
        }
        self.due_registers.insert(key);
        if views.get_serving_view(key.0).is_some() {
            for other in self.list_duplicates(link) {
                self.finish_clone_check(context, link.min(other), link.max(other));
            }
        }
    }

    fn finish_clone_check(&mut self, context: &mut Context, older: LinkId, newer: LinkId) {
        let Some(number) = self.links[&newer].probes.clone_check_number else { return };
        let is_running = |link| {
            matches!(self.links[&link].probes.get_answer(number), Some(ProbeAnswer::Running { .. }))
        };
        if !(is_running(older) && is_running(newer)) {
            return;
        }
        self.links[&newer].probes.clone_check_number = None;
        let ReplicaLink { key: (_, id), process, invitation, .. } = self.links[&newer];
        let (first, second) = (self.links[&older].process.process_id, process.process_id);
        let key = process.key;
        let detail =
            format!("processes {first} and {second} run as replica {key} of register {id}");
        context.alerts.raise_for_invitation(
            context.io,
            AlertKind::Clone,
            None,
            Some(invitation),
            detail,
        );
        for link in [older, newer] {
            context.io.send_early(link, RegisterFrame::CloneDetected);
        }
    }

    /// Lists the links of other processes with the replica key of `link`.
    fn list_duplicates(&self, link: LinkId) -> Vec<LinkId> {
        let ReplicaLink { key, process, .. } = self.links[&link];
        let duplicates = (self.list_clients(key))
            .filter(|(_, other)| other.process.key == process.key && other.process != process);
        duplicates.map(|(link, _)| link).collect()
    }

    fn send_probes(&mut self, context: &mut Context, links: &[LinkId]) -> u64 {
        self.probe_count += 1;
        for link in links {
            self.links[link].probes.sent = Some((self.probe_count, context.io.now.monotonic));
            context.io.send_early(*link, RegisterFrame::Probe { number: self.probe_count });
        }
        self.probe_count
    }
}
