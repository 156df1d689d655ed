//! The home hub's state in its own group: its start number, cold starts and notices.
//!
//! After merging the group's counters, the hub raises the start number and replicates it with an
//! empty round. So the next process, even if restored, reads that number from its cosigners and
//! takes a higher one, and no epoch is issued twice. From then on the hub serves each agent on which
//! it has caught up. It is current once it has caught up on all.

mod alerts;
mod progress;
mod round;
mod rounds;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::notice::EntrySet;
use zoweave_protocol::wire::federation::CosignerState;
use zoweave_protocol::wire::group::{GroupBody, GroupCounters, GroupReply};
use zoweave_protocol::{AgentId, HubId, Instant, Notice};

use self::alerts::Alerts;
use self::progress::RoundProgress;
use self::rounds::{NO_EVENTS, Rounds};
use super::budget::Budget;
use super::catch_up::Quorum;
use super::frames::InboundFrame;
use super::member::Role;
use super::replica::{LogChanges, Replica};
use super::{LogSource, WitnessStatus};
use crate::{Context, Event};

pub(super) struct Home {
    started_at: Instant,
    /// The numbers that this process chose. Absent until it has merged the group's.
    counters: Option<GroupCounters>,
    /// Whether a round has replicated the start number.
    has_start_number: bool,
    /// Whether the hub has its start number, and has caught up on all agents.
    is_current: bool,
    /// The agents that the hub serves before it is current.
    current_agents: HashSet<AgentId>,
    /// Whether the hub has caught up under the group's latest version. No round starts otherwise.
    is_caught_up: bool,
    rounds: Rounds,
    /// When an empty round tests the cosigners, unless another round starts first.
    test_round_at: Instant,
    /// Only in memory, so that a restore cannot bring back a notice for an old tip.
    notices: HashMap<AgentId, Notice>,
    alerts: Alerts,
    pub progress: RoundProgress,
}

impl Home {
    pub fn new(context: &Context) -> Self {
        Self {
            started_at: context.io.now.monotonic,
            counters: None,
            has_start_number: false,
            is_current: false,
            current_agents: HashSet::default(),
            is_caught_up: false,
            rounds: Rounds::default(),
            test_round_at: Instant::default(),
            notices: HashMap::default(),
            alerts: Alerts::new(context),
            progress: RoundProgress::default(),
        }
    }

    pub fn status(&self) -> WitnessStatus {
        match self.is_current {
            true => WitnessStatus::Current,
            false if self.is_overdue() => WitnessStatus::Unverifiable,
            false => WitnessStatus::Recovering,
        }
    }

    /// Whether `recovery_timeout` has passed since the hub began to withhold notices.
    pub fn is_overdue(&self) -> bool {
        self.alerts.is_overdue()
    }

    /// Whether the hub is current, and is not catching up after a change of its cosigners.
    pub fn is_current_for_all(&self) -> bool {
        self.is_current && self.is_caught_up
    }

    /// Whether the hub may attach `agent` and sign for it.
    pub fn is_current_for(&self, agent: AgentId) -> bool {
        self.is_current_for_all() || self.current_agents.contains(&agent)
    }

    pub fn start_number(&self) -> Option<u64> {
        self.counters.filter(|_| self.has_start_number).map(|counters| counters.start_number)
    }

    /// Serves `agent` from now on. The hub must have its start number.
    pub fn mark_agent_current(&mut self, context: &mut Context, agent: AgentId) {
        self.current_agents.insert(agent);
        self.rounds.resume_agent(agent);
        context.emit(Event::AgentCurrent { home: context.hub_id, agent });
    }

    pub fn count_proposals(&self) -> usize {
        self.rounds.count_entries()
    }

    pub fn get_notice(&self, context: &Context, agent: AgentId) -> Option<&Notice> {
        let notice = self.notices.get(&agent)?;
        notice.check_age(&context.config.settings, context.io.now.wall).is_ok().then_some(notice)
    }

    pub fn has_proposal(&self, agent: AgentId) -> bool {
        self.rounds.contains_agent(agent)
    }

    pub fn propose_agent(&mut self, agent: AgentId) {
        self.rounds.enqueue_agent(agent, NO_EVENTS);
    }

    /// A higher `cold_start_number` than this process chose comes from a cold start that it knew
    /// nothing of. That one may be the earlier of the two, so logins under it do not count either.
    fn check_cold_start_number(&mut self, context: &mut Context, replica: &mut Replica) {
        let Some(counters) = &mut self.counters else { return };
        if replica.counters().cold_start_number > counters.cold_start_number {
            counters.cold_start_number = raise_cold_start_number(context, replica);
            self.require_logins(context);
        }
    }

    fn require_logins(&mut self, context: &mut Context) {
        self.notices.clear();
        self.alerts.handle_logins_required(context);
        context.emit(Event::LoginsRequired);
    }

    /// Ends the open rounds. Their agents wait until the hub has caught up on them again.
    fn stop_serving_agents(&mut self) {
        self.current_agents.clear();
        self.rounds.expire_rounds(Instant(u64::MAX));
    }

    /// Signs the entries that `t` cosigners have signed and whose tips are still the hub's own.
    fn sign_entries(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        round_id: u64,
        approved: EntrySet,
    ) {
        let round = self.rounds.get_round(round_id);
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
            let has_left = !entry.is_resident_at(context.hub_id);
            if !has_left && replica.is_valid_login_marker(update.login_marker) {
                notified.insert(index);
            }
            if has_left || notified.contains(index) {
                receipted_entries.push(entry);
            }
        }
        replica.add_receipts(context, receipted_entries);
        let mut notices = round.sign_notices(context, notified).into_iter().peekable();
        for index in witnessed.iter() {
            let update = round.get_update(index);
            let (agent, tip, attachment) = (update.agent, update.tip, update.record.attachment);
            let notice = notices.next_if(|notice| notice.index == index);
            self.notices.extend(notice.clone().map(|notice| (agent, notice)));
            context.emit(Event::AgentWitnessed {
                home: replica.group.home,
                agent,
                tip,
                attachment,
                notice,
            });
        }
        self.rounds.close_entries(round_id, approved);
    }

    fn start_due_rounds(&mut self, context: &mut Context, replica: &Replica, budget: &mut Budget) {
        let is_current_for_all = self.is_current_for_all();
        let is_current = |agent| is_current_for_all || self.current_agents.contains(&agent);
        while let Some(round) = self.rounds.start_next_round(context, replica, is_current) {
            budget.charge_rows(round.entry_count());
            if mutation::is_removed(Rule::HomeHubSignsLast) {
                let all_entries = EntrySet::with_first(round.entry_count());
                for notice in round.sign_notices(context, all_entries) {
                    self.notices.entry(notice.agent).or_insert(notice);
                }
            }
            if budget.is_exhausted() {
                break;
            }
        }
    }

    fn next_test_round_time(&self) -> Option<Instant> {
        (self.has_start_number && self.is_caught_up && self.rounds.is_idle())
            .then_some(self.test_round_at)
    }

    fn become_current(&mut self, context: &mut Context, replica: &Replica) {
        self.is_current = true;
        self.current_agents = HashSet::default();
        self.alerts.schedule_agent_scan(context);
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

impl Role for Home {
    fn handle_caught_up(&mut self, context: &mut Context, replica: &mut Replica, quorum: Quorum) {
        self.is_caught_up = true;
        if self.is_current {
            context.emit(Event::WitnessResumed { home: replica.group.home });
        }
        if quorum == Quorum::ColdStart {
            // The cosigners that were current when this process chose its numbers have restarted.
            if self.counters.take().is_some() {
                self.has_start_number = false;
                self.stop_serving_agents();
                self.require_logins(context);
            }
            raise_cold_start_number(context, replica);
            tracing::info!("cold start: each agent's notice is withheld until it logs in");
        }
        self.handle_counters_merged(context, replica);
        self.rounds.resume_all_agents();
    }

    fn handle_counters_merged(&mut self, context: &mut Context, replica: &mut Replica) {
        if self.counters.is_some() {
            return;
        }
        let start_number = match mutation::is_removed(Rule::EpochsNeverRepeat) {
            true => replica.initial_counters().start_number + 1,
            false => compute_next_number(context, replica.counters().start_number),
        };
        let counters = GroupCounters { start_number, ..replica.counters() };
        replica.merge_counters(&mut context.io.store, counters);
        self.counters = Some(counters);
    }

    fn handle_frame(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        inbound: InboundFrame,
    ) {
        let (peer, round_id) = (inbound.peer, inbound.frame.request_id);
        match inbound.frame.body {
            GroupBody::Reply(GroupReply::Cosigned { signature, counters }) => {
                replica.merge_signed_counters(&mut context.io.store, &counters);
                if let Some(started_at) = self.rounds.get_start_time(round_id) {
                    context.record_peer_lag(peer, started_at);
                }
                self.progress.record_answer(peer, CosignerState::Signing);
                self.rounds.add_cosignature(&replica.group, round_id, peer, signature);
            }
            GroupBody::Reply(GroupReply::ClockMismatch { cosigner_time }) => {
                context.measurements.timing.clock_rejection_count += 1;
                self.progress.record_clock_mismatch(context, peer, cosigner_time);
                self.rounds.handle_clock_mismatch(
                    context,
                    &replica.group,
                    round_id,
                    peer,
                    cosigner_time,
                );
            }
            _ => {}
        }
    }

    fn handle_connect(&mut self, context: &mut Context, replica: &Replica, peer: HubId) {
        self.rounds.resend_proposals(context, &replica.group, peer);
        self.progress.discard_answer(peer);
        self.test_round_at = context.io.now.monotonic;
    }

    fn handle_group_change(&mut self, context: &Context) {
        self.is_caught_up = false;
        self.stop_serving_agents();
        // A version that is published long after its date invalidates the latest notices.
        self.notices.retain(|&agent, notice| {
            let is_valid = notice.check_group(context.federation, &context.config.settings).is_ok();
            if !is_valid {
                self.rounds.enqueue_agent(agent, NO_EVENTS);
            }
            is_valid
        });
    }

    fn handle_log_changes(&mut self, _: &mut Context, _: &Replica, changes: &LogChanges) {
        for (&agent, change) in changes {
            self.notices.swap_remove(&agent);
            if change.source == LogSource::Local || self.rounds.contains_agent(agent) {
                self.rounds.enqueue_agent(agent, change.first_sequence_number);
            }
            if !mutation::is_removed(Rule::HomeHubRechecksTip) {
                self.rounds.withdraw_agent(agent);
            }
        }
    }

    fn flush(&mut self, context: &mut Context, replica: &mut Replica, budget: &mut Budget) {
        self.check_cold_start_number(context, replica);
        while let Some((round_id, approved)) = self.rounds.pop_approved(&replica.group) {
            budget.charge_rows(4 * approved.iter().count());
            self.sign_entries(context, replica, round_id, approved);
            self.has_start_number = true;
            if budget.is_exhausted() {
                break;
            }
        }
        let now = context.io.now.monotonic;
        self.rounds.expire_rounds(now);
        let last_round_id = self.rounds.last_round_id();
        if self.has_start_number && self.is_caught_up && !self.is_current {
            self.become_current(context, replica);
        } else if self.next_test_round_time().is_some_and(|time| time <= now) {
            self.rounds.start_empty_round(context, replica);
        } else if self.has_start_number {
            self.start_due_rounds(context, replica, budget);
        } else if self.counters.is_some() {
            self.rounds.start_empty_round(context, replica);
        }
        if self.rounds.last_round_id() != last_round_id {
            self.progress.record_proposal(now);
            self.test_round_at = now + context.config.health_check_interval;
        }
        self.alerts.flush(context, replica, budget, self.is_current);
        self.progress.detect_stall(now, self.count_proposals() > 0);
    }

    fn next_timeout(&self) -> Option<Instant> {
        let next_round = self.rounds.next_start_time().filter(|_| self.has_start_number);
        [
            next_round,
            self.next_test_round_time(),
            self.rounds.next_deadline(),
            self.alerts.next_timeout(),
            self.progress.next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

fn raise_cold_start_number(context: &mut Context, replica: &mut Replica) -> u64 {
    let old_number = replica.counters().cold_start_number;
    let cold_start_number = match mutation::is_removed(Rule::ColdStartNumberNeverRepeats) {
        true => old_number + 1,
        false => compute_next_number(context, old_number),
    };
    let counters = GroupCounters { cold_start_number, ..replica.counters() };
    replica.merge_counters(&mut context.io.store, counters);
    cold_start_number
}

/// The clock keeps a number from repeating even if the whole group has lost `old_number`'s successors.
fn compute_next_number(context: &Context, old_number: u64) -> u64 {
    old_number.saturating_add(1).max(context.io.now.wall.0)
}
