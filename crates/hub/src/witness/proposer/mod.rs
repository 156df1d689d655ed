//! The side of a group that starts rounds: always its home hub, and also a cosigner for as long as it
//! is the primary.
//!
//! The home hub is established once it has the group's counters ([`home`]), and a cosigner once its view
//! is certified ([`acting`]). From then on it serves each agent on which it has caught up. Only the home
//! hub signs notices.

mod acting;
mod alerts;
mod cosignatures;
mod home;
mod notice_feed;
mod notice_recovery;
mod notices;
mod progress;
mod renewal;
mod round;
mod rounds;
mod tip_checks;

use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::notice::EntrySet;
use zoweave_protocol::wire::federation::CosignerState;
use zoweave_protocol::wire::group::{AgentUpdate, GroupReply};
use zoweave_protocol::{AgentId, HubId, Instant, Notice};
use zoweave_runtime::scheduling::Cost;

use self::acting::Acting;
use self::home::Home;
use self::notices::Notices;
use self::progress::RoundProgress;
use self::rounds::{NO_EVENTS, Rounds};
use super::WitnessStatus;
use super::budget::PROPOSING;
use super::catch_up::Quorum;
use super::frames::Requester;
use super::replica::{AgentEntry, LogChanges, Replica};
use crate::event::LogSource;
use crate::{Context, Event};

/// After a catch-up, the agents that were created during the hub's absence have this long to log in
/// before they count as unknown.
const NEW_AGENT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Proposer {
    pub role: Role,
    started_at: Instant,
    new_agent_deadline: Instant,
    has_completed_round: bool,
    /// Whether the proposer has been established and caught up on all agents at some time.
    is_current: bool,
    /// Whether it has caught up since the last change of the group or of its primary.
    is_caught_up: bool,
    /// Set from a failback until the catch-up ends. The acting primary may have witnessed a successor of
    /// any tip that the home hub signed meanwhile.
    pub is_returning: bool,
    /// The agents that it serves before it has caught up on all.
    current_agents: HashSet<AgentId>,
    rounds: Rounds,
    pub notices: Notices,
    pub progress: RoundProgress,
}

pub(super) enum Role {
    Home(Box<Home>),
    Acting(Box<Acting>),
}

impl Proposer {
    pub fn new(context: &mut Context, home: HubId) -> Self {
        Self {
            role: match home == context.hub_id {
                true => Role::Home(Home::new(context).into()),
                false => Role::Acting(Box::default()),
            },
            started_at: context.io.now.monotonic,
            new_agent_deadline: Instant::default(),
            has_completed_round: false,
            is_current: false,
            is_caught_up: false,
            is_returning: false,
            current_agents: HashSet::default(),
            rounds: Rounds::new(context),
            notices: Notices::default(),
            progress: RoundProgress::default(),
        }
    }

    pub fn status(&self) -> WitnessStatus {
        match &self.role {
            _ if self.is_current => WitnessStatus::Current,
            Role::Home(home) if home.alerts.is_overdue() => WitnessStatus::Unverifiable,
            _ => WitnessStatus::Recovering,
        }
    }

    /// Whether `recovery_timeout` has passed since the hub began to withhold notices.
    pub fn is_overdue(&self, context: &Context) -> bool {
        match &self.role {
            Role::Home(home) => home.alerts.is_overdue(),
            Role::Acting(_) => {
                self.started_at + context.config.settings.recovery_timeout
                    <= context.io.now.monotonic
            }
        }
    }

    pub fn is_established(&self) -> bool {
        match &self.role {
            Role::Home(home) => home.counters.is_some(),
            Role::Acting(_) => self.has_completed_round,
        }
    }

    pub fn is_current_for_all(&self) -> bool {
        self.is_current && self.is_caught_up
    }

    /// Whether the hub may attach `agent` and start rounds for it.
    pub fn is_current_for(&self, agent: AgentId) -> bool {
        self.is_current_for_all() || self.current_agents.contains(&agent)
    }

    /// Serves `agent` from now on. The proposer must be established.
    pub fn mark_agent_current(&mut self, context: &mut Context, home: HubId, agent: AgentId) {
        self.current_agents.insert(agent);
        self.rounds.resume_agent(agent);
        context.emit(Event::AgentCurrent { home, agent });
    }

    pub fn count_proposals(&self) -> usize {
        self.rounds.count_entries()
    }

    /// Returns a notice for the agent's stored tip that recipients accept now.
    pub fn get_notice(
        &self,
        context: &Context,
        replica: &Replica,
        agent: AgentId,
    ) -> Option<Notice> {
        (!self.is_returning || self.is_current_for(agent)).then_some(())?;
        let notice = self.notices.get_notice(context, agent)?;
        let Role::Acting(acting) = &self.role else { return Some(notice) };
        let entry = replica.borrow_entry(&context.io.store, agent)?;
        acting.may_serve_tip(replica, &entry, notice.tip).then_some(notice)
    }

    /// Whether the agent has a notice that has missed no renewal. It reads no row.
    pub fn has_recent_notice(&self, context: &Context, agent: AgentId) -> bool {
        let min_time = context.io.now.wall - context.config.settings.overdue_notice_age();
        self.notices.get_time(context, agent) > Some(min_time)
    }

    /// Whether lookups for the agent of `entry` can get a notice without another login.
    pub fn can_serve_notice(
        &self,
        context: &Context,
        replica: &Replica,
        entry: &AgentEntry,
    ) -> bool {
        match &self.role {
            Role::Home(_) => replica.is_valid_login_marker(entry.login_marker),
            Role::Acting(acting) => (self.notices.get_tip(context, entry.key_state.agent))
                .is_some_and(|tip| acting.may_serve_tip(replica, entry, tip)),
        }
    }

    /// Whether the group may have lost whole agents. A cold start without a known restore gives them
    /// `recovery_timeout` to log in, and any other return of the hub [`NEW_AGENT_TIMEOUT`].
    pub fn may_lack_agents(&self, replica: &Replica, now: Instant) -> bool {
        replica.counters().restore_number > 0
            || now < self.new_agent_deadline
            || matches!(&self.role, Role::Home(home) if home.has_had_cold_start && !home.alerts.is_overdue())
    }

    pub fn has_proposal(&self, agent: AgentId) -> bool {
        self.rounds.contains_agent(agent)
    }

    pub fn propose_agent(&mut self, agent: AgentId) {
        self.rounds.enqueue_agent(agent, NO_EVENTS);
    }

    pub fn handle_caught_up(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        quorum: Quorum,
    ) {
        (self.is_caught_up, self.is_returning) = (true, false);
        if quorum == Quorum::Complete {
            self.new_agent_deadline = context.io.now.monotonic + NEW_AGENT_TIMEOUT;
        }
        if self.is_current {
            self.current_agents = HashSet::default();
            context.emit(Event::WitnessResumed { home: replica.group.home });
        }
        if quorum != Quorum::Complete {
            self.begin_cold_start(context, replica, quorum == Quorum::GroupRestore);
        }
        self.handle_counters_merged(context, replica);
        self.rounds.resume_all_agents();
    }

    /// Records a group restore once `t` cosigners have reported it, so that no dishonest one can
    /// withhold all notices by itself. A home hub that is catching up again needs those cosigners.
    /// Returns whether the group restore is recorded.
    pub fn handle_restore_report(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        cosigner: HubId,
        requester: Requester,
        restore_threshold: usize,
    ) -> bool {
        let (true, Role::Home(home)) = (self.is_established(), &mut self.role) else {
            return false;
        };
        let is_recorded = home.is_restore_unreplicated;
        let required_count = if is_recorded { 1 } else { restore_threshold };
        let requesters = home.collect_restore_reports(context, cosigner, requester, required_count);
        if !is_recorded && !requesters.is_empty() {
            self.begin_cold_start(context, replica, true);
            self.handle_counters_merged(context, replica);
        }
        for requester in &requesters {
            let counters = replica.signed_counters().to_vec();
            requester.send_reply(context, GroupReply::GroupRestoreRecorded { counters });
        }
        !requesters.is_empty()
    }

    /// The member has merged the group's counters and policy from a read quorum. The call repeats.
    pub fn handle_counters_merged(&mut self, context: &mut Context, replica: &mut Replica) {
        if let Role::Home(home) = &mut self.role {
            home.choose_start_number(context, replica);
        }
    }

    /// Ends the open rounds, whose agents wait for the catch-up that has begun.
    pub fn await_catch_up(&mut self) {
        self.is_caught_up = false;
        self.stop_serving_agents();
    }

    /// Proposes the entries of all open rounds again, under the current view.
    pub fn repeat_rounds(&mut self) {
        self.rounds.expire_rounds(Instant(u64::MAX));
    }

    pub fn discard_notices(&mut self) {
        self.notices.clear();
        if let Role::Home(home) = &mut self.role {
            home.renewals.schedule_again();
        }
    }

    /// A version that is published long after its date invalidates the latest notices.
    pub fn replace_invalid_notices(&mut self, context: &Context) {
        for agent in self.notices.remove_notices_of_former_groups(context) {
            self.rounds.enqueue_agent(agent, NO_EVENTS);
        }
    }

    /// The updates and counters in `reply` are merged already.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        peer: HubId,
        request_id: u64,
        reply: &GroupReply,
    ) {
        let group = &replica.group;
        match (reply, &mut self.role) {
            (&GroupReply::Cosigned { signature, .. }, _) => {
                if let Some(started_at) = self.rounds.get_start_time(request_id) {
                    context.record_peer_lag(peer, started_at);
                }
                self.progress.record_answer(peer, CosignerState::Signing);
                self.rounds.add_cosignature(group, request_id, peer, signature);
            }
            (&GroupReply::ClockMismatch { cosigner_time }, _) => {
                context.measurements.timing.clock_rejection_count += 1;
                self.progress.record_clock_mismatch(context, peer, cosigner_time);
                self.rounds.handle_clock_mismatch(context, group, request_id, peer, cosigner_time);
            }
            (&GroupReply::Refused { promised_number }, _) => {
                context.emit(Event::RoundRefused { home: group.home, promised_number });
            }
            (&GroupReply::RenewalCosigned { signature, .. }, Role::Home(home)) => {
                home.renewals.handle_answer(context, group, peer, request_id, signature);
            }
            (GroupReply::TipsChecked { .. }, Role::Home(_)) => {
                self.progress.record_probe_answer(peer)
            }
            (&GroupReply::TipsChecked { superseded }, Role::Acting(acting)) => {
                acting.tip_checks.handle_answer(context, replica, peer, request_id, superseded);
            }
            (GroupReply::StoredNotices { batches, next }, Role::Acting(acting)) => {
                let recovery = &mut acting.notice_recovery;
                if recovery.advance_read(context.io.now.monotonic, peer, request_id, *next) {
                    for batch in batches {
                        recovery.merge_batch(context, replica, &mut self.notices, batch);
                    }
                }
            }
            _ => {}
        }
    }

    /// The link to `peer` has opened, and nothing sent earlier is known to have arrived.
    pub fn handle_connect(&mut self, context: &mut Context, replica: &Replica, peer: HubId) {
        self.rounds.resend_proposals(context, &replica.group, peer);
        self.progress.discard_answer(peer);
        match &mut self.role {
            Role::Home(home) => home.handle_connect(context, peer),
            Role::Acting(acting) => {
                acting.tip_checks.resend_requests(context, replica, peer);
                acting.notice_recovery.discard_read(peer);
            }
        }
    }

    pub fn handle_disconnect(&mut self, peer: HubId) {
        if let Role::Home(home) = &mut self.role {
            home.renewals.remove_cosigner(peer);
        }
    }

    pub fn handle_log_changes(&mut self, changes: &LogChanges) {
        if let Role::Home(home) = &mut self.role {
            home.renewals.handle_log_changes(changes);
            changes.keys().for_each(|agent| self.notices.remove_notice(*agent));
        }
        for (&agent, change) in changes {
            if change.source == LogSource::Local || self.rounds.contains_agent(agent) {
                self.rounds.enqueue_agent(agent, change.first_sequence_number);
            }
            if !mutation::is_removed(Rule::HomeHubRechecksTip) {
                self.rounds.withdraw_agent(agent);
            }
        }
    }

    /// Makes all signatures. It runs after [`Self::handle_log_changes`] has reported every change.
    /// `may_cosign` says that this hub is a current cosigner of the group.
    pub fn flush(&mut self, context: &mut Context, replica: &mut Replica, may_cosign: bool) {
        let now = context.io.now.monotonic;
        match &mut self.role {
            Role::Home(home) => {
                home.update_policy(context);
                if home.outrank_foreign_cold_start(context, replica) {
                    self.require_logins(context);
                }
            }
            Role::Acting(acting) => {
                acting.load_notices(context, replica, &mut self.notices);
                // A notice is merged only for a stored agent, so the catch-up goes first.
                if acting.notice_recovery.is_needed
                    && acting.has_loaded_notices
                    && self.is_caught_up
                {
                    acting.notice_recovery.start_reads(context, &replica.group);
                }
                acting.notice_recovery.send_requests(context, &replica.group);
                acting.tip_checks.flush(context, replica, may_cosign);
            }
        }
        while self.has_all_notices()
            && !context.io.budget.is_exhausted(PROPOSING)
            && let Some((round_id, approved)) = self.rounds.pop_approved(&replica.group)
        {
            context.io.budget.charge(PROPOSING, Cost::of_rows(8 * approved.iter().count()));
            self.complete_entries(context, replica, round_id, approved);
        }
        self.rounds.expire_rounds(now);
        if self.is_established() && self.is_caught_up && !self.is_current {
            self.become_current(context, replica);
        }
        self.start_due_rounds(context, replica, may_cosign);
        let is_current_for_all = self.is_current_for_all();
        if let Role::Home(home) = &mut self.role {
            if is_current_for_all {
                home.renewals.flush(context, replica, &mut self.rounds, &mut self.notices);
            }
            home.feed.flush(context, &replica.group, &mut self.notices);
            home.alerts.flush(context, replica, self.is_current);
        }
        self.progress.detect_stall(now, self.count_proposals() > 0);
        if matches!(self.role, Role::Home(_)) {
            self.progress.probe_cosigners(context, &replica.group);
        }
    }

    pub fn next_timeout(&self, replica: &Replica) -> Option<Instant> {
        let role_timeout = match &self.role {
            Role::Home(home) => home.next_timeout(self.is_current_for_all()),
            Role::Acting(acting) => {
                [acting.tip_checks.next_timeout(), acting.notice_recovery.next_timeout()]
                    .into_iter()
                    .flatten()
                    .min()
            }
        };
        let timeouts = [
            self.rounds.next_start_time().filter(|_| self.may_propose_agents(replica)),
            self.next_test_round_time(),
            self.rounds.next_deadline(),
            self.progress.next_timeout(),
            role_timeout,
        ];
        timeouts.into_iter().flatten().min()
    }

    fn has_all_notices(&self) -> bool {
        !matches!(&self.role, Role::Acting(acting) if !acting.has_loaded_notices)
    }

    fn may_propose_agents(&self, replica: &Replica) -> bool {
        match &self.role {
            Role::Home(_) => self.is_established(),
            Role::Acting(acting) => acting.get_certificate(replica).is_some(),
        }
    }

    fn next_test_round_time(&self) -> Option<Instant> {
        let Role::Home(home) = &self.role else { return None };
        (self.has_completed_round && self.is_caught_up && self.rounds.is_idle())
            .then_some(home.test_round_at)
    }

    fn begin_cold_start(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        is_group_restored: bool,
    ) {
        if let Role::Home(home) = &mut self.role
            && home.begin_cold_start(context, replica, is_group_restored)
        {
            self.has_completed_round = false;
            self.stop_serving_agents();
            self.require_logins(context);
        }
    }

    fn require_logins(&mut self, context: &mut Context) {
        self.discard_notices();
        if let Role::Home(home) = &mut self.role {
            home.alerts.handle_logins_required(context);
        }
        context.emit(Event::LoginsRequired);
    }

    fn stop_serving_agents(&mut self) {
        self.current_agents.clear();
        self.repeat_rounds();
        if let Role::Home(home) = &mut self.role {
            home.renewals.cancel_renewal();
        }
    }

    /// Acknowledges the entries that `t` cosigners have signed and whose tips are still the hub's
    /// own. The home hub signs their notices.
    fn complete_entries(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        round_id: u64,
        approved: EntrySet,
    ) {
        let (round, home) = (self.rounds.get_round(round_id), replica.group.home);
        let latency = context.io.now.monotonic.duration_since(round.started_at);
        if !approved.is_empty() {
            context.measurements.timing.round_latency.record_duration(latency);
        }
        self.progress.record_completion(latency);
        let (mut witnessed, mut notified) = (EntrySet::default(), EntrySet::default());
        let mut receipted_entries = Vec::new();
        for index in approved.iter() {
            let update = round.get_update(index);
            let Some(entry) = replica.get_entry(&context.io.store, update.agent) else { continue };
            if !entry.is_latest_tip(update.tip) && !mutation::is_removed(Rule::HomeHubRechecksTip) {
                continue;
            }
            witnessed.insert(index);
            let has_left = !entry.is_resident_at(home);
            if !has_left && replica.is_valid_login_marker(update.login_marker) {
                notified.insert(index);
            }
            if has_left || notified.contains(index) {
                receipted_entries.push(entry);
            }
        }
        match &mut self.role {
            Role::Home(home) => {
                home.record_completion(round);
                replica.add_receipts(context, receipted_entries);
                round.sign_notices(context, notified, &mut self.notices);
            }
            Role::Acting(acting) => acting.record_completion(replica, round),
        }
        for index in witnessed.iter() {
            let update = round.get_update(index);
            let (agent, tip, attachment) = (update.agent, update.tip, update.attachment());
            let notice = match self.role {
                Role::Home(_) => {
                    notified.contains(index).then(|| self.notices.build_notice(agent)).flatten()
                }
                Role::Acting(_) => self.get_notice(context, replica, agent),
            };
            context.emit(Event::AgentWitnessed { home, agent, tip, attachment, notice });
        }
        self.rounds.close_entries(round_id, approved);
        self.has_completed_round = true;
    }

    fn start_due_rounds(&mut self, context: &mut Context, replica: &mut Replica, may_cosign: bool) {
        let is_current_for_all = self.is_current_for_all();
        while self.may_propose_agents(replica)
            && !context.io.budget.is_exhausted(PROPOSING)
            && let Some(updates) = self.rounds.take_due_updates(context, replica, |agent| {
                is_current_for_all || self.current_agents.contains(&agent)
            })
        {
            context.io.budget.charge(PROPOSING, Cost::of_rows(2 * updates.len()));
            self.start_round(context, replica, updates, may_cosign);
        }
        let needs_empty_round = match &self.role {
            Role::Home(home) => {
                home.counters.is_some()
                    && (!self.has_completed_round
                        || home.get_unreplicated_policy(context).is_some())
            }
            Role::Acting(acting) => acting.get_certificate(replica).is_none(),
        };
        let is_test_due =
            self.next_test_round_time().is_some_and(|time| time <= context.io.now.monotonic);
        if (needs_empty_round || is_test_due) && !self.rounds.has_open_round() {
            self.start_round(context, replica, Vec::new(), may_cosign);
        }
    }

    fn start_round(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        updates: Vec<AgentUpdate>,
        may_cosign: bool,
    ) {
        let proposal = match &mut self.role {
            Role::Home(home) => home.build_proposal(context, replica, updates),
            Role::Acting(acting) => acting.build_proposal(context, replica, updates),
        };
        // Another cosigner's reply shows that this hub's own write is durable, so a round needs one.
        let may_cosign = may_cosign
            && replica.group.threshold() > 1
            && !replica.refuses_view(proposal.authority.view_number());
        let round = self.rounds.start_round(context, &replica.group, proposal, may_cosign);
        self.progress.record_proposal(context.io.now.monotonic);
        if mutation::is_removed(Rule::HomeHubSignsLast) && matches!(self.role, Role::Home(_)) {
            let has_notice =
                |index| self.notices.build_notice(round.get_update(index).agent).is_some();
            let indexes = round.open.iter().filter(|index| !has_notice(*index)).collect();
            round.sign_notices(context, indexes, &mut self.notices);
        }
    }

    fn become_current(&mut self, context: &mut Context, replica: &Replica) {
        self.is_current = true;
        self.current_agents = HashSet::default();
        let Role::Home(home) = &mut self.role else {
            return context.emit(Event::WitnessResumed { home: replica.group.home });
        };
        home.alerts.schedule_agent_scan(context);
        home.renewals.postpone_check(context);
        context.emit(Event::WitnessCurrent);
        tracing::info!(
            elapsed_ms =
                context.io.now.monotonic.duration_since(self.started_at).as_millis() as u64,
            agent_count = replica.resident_count(),
            recovered_event_count = replica.recovered_event_count(),
            "hub is current"
        );
    }
}
