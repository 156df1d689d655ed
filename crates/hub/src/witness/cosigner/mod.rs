//! A cosigner's part in a round (promise P1).
//!
//! It signs an entry only if all of this holds at the moment of signing:
//!
//! 1. It has caught up since its start.
//! 2. It durably stores the record and the log up to the tip, and knows no longer or conflicting log.
//! 3. `t - 1` other cosigners confirmed to this process, after its own write, that they store the
//!    tip too. Otherwise a dishonest home hub could collect signatures one at a time, from
//!    cosigners that lose the event again, so that `t` of them never store it at once.
//! 4. The round's `issued_at` is within `max_clock_skew` of its clock.
//! 5. It has promised no view above the round's.
//!
//! It signs the entries that are ready and excludes the others, and signs again when more are
//! ready. So an entry that is contested, or whose log is still in transit, delays no other.

mod renewal;
mod tip_check;

use std::collections::{BTreeMap, VecDeque};

use zoweave_protocol::collections::Cache;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::notice::{EntrySet, RoundHeader};
use zoweave_protocol::wire::group::{
    Authority, GroupBody, GroupReply, GroupRequest, Proposal, RoundEntry,
};
use zoweave_protocol::{AgentId, Group, HubId, Instant};
use zoweave_runtime::scheduling::Cost;

use self::renewal::RenewalCosigner;
use self::tip_check::TipCheck;
use super::budget::COSIGNING;
use super::frames::{InboundFrame, Requester, send_request};
use super::replica::{LogChanges, Replica};
use crate::Context;

/// Twice what an honest home hub keeps open. Beyond it, the oldest round is dropped.
const MAX_ROUND_COUNT: usize = 256;
/// Bounds the other cosigners' requests that wait for a log to arrive.
const MAX_WAITING_REQUEST_COUNT: usize = 512;
/// A full cache takes about 1 MiB. A miss costs one round trip between cosigners.
const CONFIRMED_TIP_CACHE_CAPACITY: usize = 16_384;

pub(super) struct Cosigner {
    is_current: bool,
    last_round_id: u64,
    /// By the request id of their confirmation requests. Deadlines ascend with it.
    rounds: BTreeMap<u64, PendingRound>,
    /// Other cosigners' confirmation requests for tips that are not stored yet, oldest first.
    waiting_requests: VecDeque<TipCheck>,
    /// The sequence number of each agent's latest tip that meets condition 3.
    confirmed_tips: Cache<AgentId, u32>,
    renewal: RenewalCosigner,
    /// Each member's request to certify a view that this hub has not promised yet.
    candidates: BTreeMap<HubId, (Requester, RoundHeader, u64)>,
}

struct PendingRound {
    header: RoundHeader,
    view_number: Option<u64>,
    check: TipCheck,
    /// Present if a log was missing. It can arrive from another source, without the record.
    unmerged_proposal: Option<Proposal>,
    /// The stored entries whose confirmation has been requested, or was not needed.
    requested: EntrySet,
    /// What each other cosigner has confirmed.
    confirmations: BTreeMap<HubId, EntrySet>,
    /// The entries that meet condition 3.
    confirmed: EntrySet,
    has_progress: bool,
}

impl Default for Cosigner {
    fn default() -> Self {
        Self {
            is_current: false,
            last_round_id: 0,
            rounds: BTreeMap::new(),
            waiting_requests: VecDeque::new(),
            confirmed_tips: Cache::new(CONFIRMED_TIP_CACHE_CAPACITY),
            renewal: RenewalCosigner::default(),
            candidates: BTreeMap::new(),
        }
    }
}

impl Cosigner {
    pub fn handle_caught_up(&mut self) {
        self.is_current = true;
    }

    /// The updates in the frame are merged already.
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        inbound: InboundFrame,
    ) {
        let requester = inbound.requester();
        let is_from_cosigner = inbound.peer != replica.group.home;
        match inbound.frame.body {
            GroupBody::Request(GroupRequest::Propose(proposal)) => {
                self.add_round(context, replica, inbound.peer, requester, &proposal);
            }
            GroupBody::Request(GroupRequest::Confirm(entries)) if is_from_cosigner => {
                let check = TipCheck::new(context, replica, requester, entries);
                check.send_confirmation(context);
                if check.has_missing_tips() {
                    self.waiting_requests.push_back(check);
                }
                if self.waiting_requests.len() > MAX_WAITING_REQUEST_COUNT {
                    self.waiting_requests.pop_front();
                }
            }
            GroupBody::Reply(GroupReply::Confirmed(stored)) if is_from_cosigner => {
                if let Some(round) = self.rounds.get_mut(&inbound.frame.request_id) {
                    let confirmation = round.confirmations.entry(inbound.peer).or_default();
                    *confirmation = confirmation.union(stored);
                    round.has_progress = true;
                }
            }
            GroupBody::Request(GroupRequest::CheckTips(entries)) if self.is_current => {
                let superseded = TipCheck::new(context, replica, requester, entries)
                    .find_superseded(context, replica);
                requester.send_reply(context, GroupReply::TipsChecked { superseded });
            }
            GroupBody::Request(GroupRequest::Renew(page)) => {
                self.renewal.add_page(context, replica, requester, page, self.is_current);
            }
            GroupBody::Request(GroupRequest::ConfirmRenewal { root }) => {
                self.renewal.add_request(inbound.peer, requester, root);
            }
            GroupBody::Reply(GroupReply::RenewalConfirmed(stored)) if is_from_cosigner => {
                self.renewal.add_confirmation(inbound.peer, inbound.frame.request_id, stored);
            }
            _ => {}
        }
    }

    pub fn handle_connect(&mut self, context: &mut Context, replica: &Replica, peer: HubId) {
        if peer != replica.group.home {
            for (&round_id, round) in &self.rounds {
                let unconfirmed = round.requested.difference(round.confirmed);
                round.request_confirmation(context, &replica.group, round_id, peer, unconfirmed);
            }
        }
    }

    pub fn handle_group_change(&mut self) {
        *self = Self { is_current: self.is_current, ..Self::default() };
    }

    pub fn handle_log_changes(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        changes: &LogChanges,
    ) {
        self.renewal.handle_log_changes(changes);
        for round in self.rounds.values_mut() {
            round.has_progress |= round.check.handle_log_changes(context, replica, changes);
        }
        self.waiting_requests.retain_mut(|check| {
            if check.handle_log_changes(context, replica, changes) {
                check.send_confirmation(context);
            }
            check.has_missing_tips()
        });
    }

    /// Makes all signatures. It runs after [`Self::handle_log_changes`] has reported every change.
    pub fn flush(&mut self, context: &mut Context, replica: &mut Replica) {
        self.renewal.flush(context, replica, self.is_current);
        self.certify_view(context, replica);
        let now = context.io.now.monotonic;
        while self.waiting_requests.pop_front_if(|check| check.deadline <= now).is_some() {}
        self.rounds.retain(|&round_id, round| {
            if self.is_current && std::mem::take(&mut round.has_progress) {
                let has_more =
                    round.update_confirmed(context, replica, round_id, &mut self.confirmed_tips);
                if has_more || round.check.entries.is_empty() {
                    context.io.budget.charge(
                        COSIGNING,
                        Cost::of_signatures(1) + Cost::of_rows(round.check.entries.len()),
                    );
                    return round.sign_confirmed(context, replica) && !round.is_finished();
                }
                return !round.is_finished();
            }
            round.check.deadline > now
        });
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let oldest_round = self.rounds.values().next().map(|round| &round.check);
        oldest_round
            .into_iter()
            .chain(self.waiting_requests.front())
            .map(|check| check.deadline)
            .min()
    }

    /// Signs the promised view, if its proposer has asked for that.
    fn certify_view(&mut self, context: &mut Context, replica: &Replica) {
        let is_promised = |hub: &HubId, &mut (.., number): &mut (_, _, u64)| {
            (replica.leader, replica.promised_number) == (Some(*hub), number)
        };
        for (_, (requester, header, _)) in self.candidates.extract_if(.., is_promised) {
            let signature = header.sign_as_cosigner(&context.config.key, EntrySet::default());
            requester.send_reply(context, GroupReply::Cosigned { signature, counters: Vec::new() });
        }
    }

    fn add_round(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        proposer: HubId,
        requester: Requester,
        proposal: &Proposal,
    ) {
        let (header, tree) = proposal.build_header(&replica.group, proposer);
        if let Authority::Candidate { view_number } = proposal.authority {
            self.candidates.insert(proposer, (requester, header, view_number));
            return;
        }
        let entries = (tree.entries().iter().zip(0..=u8::MAX))
            .map(|(&(agent, tip), index)| RoundEntry { index, agent, tip })
            .collect();
        let check = TipCheck::new(context, replica, requester, entries);
        let round = PendingRound {
            header,
            view_number: proposal.authority.view_number(),
            unmerged_proposal: check.has_missing_tips().then(|| proposal.clone()),
            check,
            requested: EntrySet::default(),
            confirmations: BTreeMap::new(),
            confirmed: EntrySet::default(),
            has_progress: true,
        };
        self.last_round_id += 1;
        self.rounds.insert(self.last_round_id, round);
        if self.rounds.len() > MAX_ROUND_COUNT {
            self.rounds.pop_first();
        }
    }
}

impl PendingRound {
    /// Requests confirmation of newly stored entries, counts the replies, and returns whether more
    /// entries are confirmed than before.
    fn update_confirmed(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        round_id: u64,
        confirmed_tips: &mut Cache<AgentId, u32>,
    ) -> bool {
        let required_count = count_required_confirmations(replica);
        let previously_confirmed = self.confirmed;
        for index in self.check.latest.difference(self.confirmed).iter() {
            let RoundEntry { agent, tip, .. } = self.check.entries[usize::from(index)];
            let count = self.confirmations.values().filter(|stored| stored.contains(index)).count();
            if count >= required_count {
                confirmed_tips.insert(agent, tip.sequence_number);
                self.confirmed.insert(index);
            } else if !self.requested.contains(index)
                && confirmed_tips.get(&agent) == Some(&tip.sequence_number)
            {
                self.confirmed.insert(index);
            }
        }
        let unrequested = self.check.latest.difference(self.requested).difference(self.confirmed);
        self.requested = self.check.latest;
        for &cosigner in &replica.group.cosigners {
            self.request_confirmation(context, &replica.group, round_id, cosigner, unrequested);
        }
        self.confirmed != previously_confirmed
    }

    fn request_confirmation(
        &self,
        context: &mut Context,
        group: &Group,
        round_id: u64,
        peer: HubId,
        indexes: EntrySet,
    ) {
        if !indexes.is_empty() && peer != context.hub_id {
            let entries = indexes.iter().map(|index| self.check.entries[usize::from(index)]);
            send_request(context, group, peer, round_id, GroupRequest::Confirm(entries.collect()));
        }
    }

    /// Signs the confirmed entries whose tips are still the latest. Returns false if the clock
    /// or a promise forbids signing this round.
    fn sign_confirmed(&mut self, context: &mut Context, replica: &mut Replica) -> bool {
        let (now, requester) = (context.io.now.wall, self.check.requester);
        if replica.refuses_view(self.view_number) {
            requester.send_reply(
                context,
                GroupReply::Refused { promised_number: replica.promised_number },
            );
            return false;
        }
        if now.abs_diff(self.header.issued_at) > context.config.settings.max_clock_skew {
            requester.send_reply(context, GroupReply::ClockMismatch { cosigner_time: now });
            return false;
        }
        if let Some(proposal) = &self.unmerged_proposal {
            replica.merge_proposed_records(context, &proposal.updates, &proposal.record_signatures);
        }
        self.check.check_entries(context, replica, self.confirmed);
        let all = EntrySet::with_first(self.check.entries.len());
        let excluded = all.difference(self.confirmed).union(all.difference(self.check.latest));
        let signature = self.header.sign_as_cosigner(&context.config.key, excluded);
        let counters = replica.signed_counters().to_vec();
        requester.send_reply(context, GroupReply::Cosigned { signature, counters });
        true
    }

    fn is_finished(&self) -> bool {
        !self.check.has_missing_tips() && self.check.latest.difference(self.confirmed).is_empty()
    }
}

fn count_required_confirmations(replica: &Replica) -> usize {
    match mutation::is_removed(Rule::CosignerConfirmsReplication) {
        true => 0,
        false => replica.group.threshold() - 1,
    }
}
