//! A member's durable votes, and its catch-up on them after each start.
//!
//! A restore can erase a vote. So a started member votes only once it has read from `t` others, which
//! include one of every majority of which it was part. The home hub counts like any other member.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::view::{
    RollbackCounter, ViewReply, ViewRequest, VoterState, VoterStatus, Votes,
};
use zoweave_protocol::{HubId, Instant, View};
use zoweave_runtime::{Store, Table};

use super::member::Member;
use super::proposal::MAX_MEMBER_COUNT;
use super::requests::{OpenRequest, Purpose};
use crate::{Context, table_ids};

/// Without `t` current members, all may have been rolled back. The catch-up then lasts this much longer,
/// so that the running nodes can redial and return their rollback counters.
const COLD_START_DELAY: Duration = Duration::from_millis(1500);

pub(super) const VOTES: Table<HubId, Votes> = Table::new(table_ids::VOTES);

pub(super) struct Voter {
    pub votes: Votes,
    /// Until the catch-up ends: the members that were read, and their answers.
    pulls: Option<HashMap<HubId, VoterState>>,
    /// Set while the catch-up has enough answers.
    pub catch_up_end: Option<Instant>,
    /// See [`VoterStatus::catch_up_count`].
    catch_up_count: u64,
}

impl Voter {
    pub fn load(store: &Store, home: HubId) -> Self {
        Self {
            votes: store.get(&VOTES, &home).unwrap_or_default(),
            pulls: None,
            catch_up_end: None,
            catch_up_count: 0,
        }
    }

    pub fn is_current(&self) -> bool {
        self.pulls.is_none()
    }
}

impl Member {
    pub fn promised_number(&self) -> u64 {
        self.voter.votes.promised_number
    }

    /// Returns the highest number that this member admits now. It rises by a round per millisecond, so
    /// a dishonest member that takes it delays the next view by about a second.
    pub fn compute_max_number(&self, context: &Context) -> u64 {
        let clock_number = context.read_bounded_clock().0.saturating_mul(MAX_MEMBER_COUNT);
        View::compute_max_number(self.group.version).saturating_add(clock_number)
    }

    pub fn start_catch_up(&mut self, context: &mut Context) {
        self.voter.pulls = (!mutation::is_removed(Rule::VoterCatchesUp)).then(HashMap::default);
        self.voter.catch_up_end = None;
        self.requests.cancel_requests(Purpose::CatchUp);
        if self.is_in_group() {
            self.broadcast_request(context, Purpose::CatchUp, ViewRequest::CatchUp);
        }
    }

    /// The caller has merged the peer's votes.
    pub fn record_pull(&mut self, context: &mut Context, request: OpenRequest, state: VoterState) {
        let (group, Some(pulls)) = (&self.group, &mut self.voter.pulls) else { return };
        pulls.insert(request.peer, state);
        let now = context.io.now.monotonic;
        if pulls.values().filter(|state| state.is_current).count() >= group.threshold() {
            self.voter.catch_up_end = Some(now);
        } else if pulls.len() == group.cosigners.len() {
            let is_first_start = self.voter.votes.promised_number == 0;
            self.voter.catch_up_end.get_or_insert(if is_first_start {
                now
            } else {
                now + COLD_START_DELAY
            });
        }
        if !state.is_current {
            self.requests.reopen_request(request);
        }
        self.advance_catch_up(context);
    }

    pub fn advance_catch_up(&mut self, context: &mut Context) {
        if self.voter.catch_up_end.take_if(|time| *time <= context.io.now.monotonic).is_some()
            && let Some(pulls) = self.voter.pulls.take()
        {
            self.requests.cancel_requests(Purpose::CatchUp);
            self.wakeup.request_flush();
            let restored_count = pulls.values().filter(|state| state.is_restored).count();
            if self.is_majority(restored_count + usize::from(self.losses.is_restored)) {
                self.record_group_loss(context);
            }
        }
    }

    /// Describes the votes for a member that is catching up.
    pub fn serve_catch_up(&mut self) -> ViewReply {
        self.voter.catch_up_count += 1;
        self.describe_state()
    }

    pub fn describe_voter(&self, context: &Context) -> VoterStatus {
        VoterStatus {
            catch_up_count: self.voter.catch_up_count,
            can_be_primary: self.can_be_primary(context)
                && self.slowness.get_status(context).is_none(),
            trust: self.log.get_trust(),
            min_trusted_number: self.losses.min_trusted_number,
        }
    }

    pub fn grant_promise(&mut self, context: &mut Context, number: u64) -> bool {
        number > self.promised_number() && self.raise_promise(context, number)
    }

    /// Returns false if the member has promised a higher number.
    pub fn raise_promise(&mut self, context: &mut Context, number: u64) -> bool {
        self.merge_votes(context, Votes { promised_number: number, ..Votes::default() });
        self.promised_number() == number
    }

    pub fn record_accepted_view(&mut self, context: &mut Context, view: View) {
        self.merge_votes(context, Votes { accepted: Some(view), ..Votes::default() });
    }

    pub fn record_installed_view(&mut self, context: &mut Context, view: View) {
        self.merge_votes(context, Votes { installed: Some(view), ..Votes::default() });
    }

    pub fn store_counter(&mut self, context: &mut Context, counter: RollbackCounter) -> bool {
        self.merge_votes(context, Votes { rollback_counter: Some(counter), ..Votes::default() });
        get_counter_value(&self.voter.votes) >= counter.value
    }

    /// Also ends whatever this member does under a number that is now below its promise.
    pub fn merge_votes(&mut self, context: &mut Context, other: Votes) {
        let old = self.voter.votes;
        let installed = old.installed.max(other.installed);
        let accepted = old.accepted.max(other.accepted).max(installed);
        let accepted_number = accepted.map_or(0, |view| view.number);
        let promised_number = old.promised_number.max(other.promised_number).max(accepted_number);
        if promised_number > old.promised_number
            && promised_number > self.compute_max_number(context)
        {
            return;
        }
        let rollback_counter = (other.rollback_counter)
            .filter(|new| new.value > get_counter_value(&old) && new.verify(self.group.home))
            .or(old.rollback_counter);
        self.voter.votes = Votes { promised_number, accepted, installed, rollback_counter };
        if self.voter.votes != old {
            context.io.store.put(&VOTES, &self.group.home, &self.voter.votes);
        }
        if promised_number > old.promised_number {
            self.abandon_proposal(context);
            self.end_leadership(context);
            if !mutation::is_removed(Rule::PromiseEndsFeed) || self.get_followed_view().is_none() {
                self.close_feed(context);
            }
            self.reset_heartbeats(context);
            self.detector.record_new_leader(context);
            self.wakeup.request_flush();
        }
        if installed > old.installed && installed.is_some_and(|view| view.primary != self.hub) {
            self.end_primary(context);
        }
    }
}

pub(super) fn get_counter_value(votes: &Votes) -> u64 {
    votes.rollback_counter.map_or(0, |counter| counter.value)
}
