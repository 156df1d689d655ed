//! Clears a stored notice before an acting primary serves it (promise P1).
//!
//! A rotation can be witnessed without the primary. Any `r` current cosigners include one that stores
//! it, provided that they are asked after the query has arrived.

use std::collections::BTreeMap;

use rand::RngExt;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::notice::{EntrySet, MAX_ROUND_ENTRY_COUNT};
use zoweave_protocol::wire::group::{GroupRequest, RoundEntry};
use zoweave_protocol::{AgentId, HubId, Instant, Tip};
use zoweave_runtime::Timers;

use crate::witness::frames::{REQUEST_TIMEOUT, send_request};
use crate::witness::replica::Replica;
use crate::{Context, Event};

#[derive(Default)]
pub(in crate::witness) struct TipChecks {
    /// Each agent's tip, and the caller's number for its latest request.
    queued_tips: HashMap<AgentId, (Tip, u64)>,
    /// By request id. That is random, since an answer to an earlier view's request can still arrive.
    requests: BTreeMap<u64, Request>,
    deadlines: Timers<u64>,
}

struct Request {
    entries: Vec<RoundEntry>,
    check_numbers: Vec<u64>,
    /// The entries that each cosigner has reported as superseded.
    answers: BTreeMap<HubId, EntrySet>,
    uncleared: EntrySet,
}

impl TipChecks {
    /// [`Event::TipChecked`] follows with `check_number` or a later one, unless `tip` is superseded.
    pub fn queue_tip(&mut self, agent: AgentId, tip: Tip, check_number: u64) {
        self.queued_tips.insert(agent, (tip, check_number));
    }

    pub(super) fn flush(&mut self, context: &mut Context, replica: &Replica, is_current: bool) {
        let now = context.io.now.monotonic;
        while let Some(request_id) = self.deadlines.pop_due(now) {
            self.requests.remove(&request_id);
        }
        for tips in Vec::from_iter(self.queued_tips.drain(..)).chunks(MAX_ROUND_ENTRY_COUNT) {
            let (entries, check_numbers): (Vec<_>, _) = (tips.iter().zip(0..=u8::MAX))
                .map(|(&(agent, (tip, number)), index)| (RoundEntry { index, agent, tip }, number))
                .unzip();
            let request_id = context.io.rng.random();
            for &cosigner in &replica.group.cosigners {
                send_request(
                    context,
                    &replica.group,
                    cosigner,
                    request_id,
                    GroupRequest::CheckTips(entries.clone()),
                );
            }
            let uncleared = EntrySet::with_first(entries.len());
            self.requests.insert(
                request_id,
                Request { entries, check_numbers, answers: BTreeMap::new(), uncleared },
            );
            self.deadlines.set(request_id, now + REQUEST_TIMEOUT);
            // The hub compares its own log when it serves the notice.
            if is_current {
                self.handle_answer(
                    context,
                    replica,
                    context.hub_id,
                    request_id,
                    EntrySet::default(),
                );
            }
        }
    }

    pub(super) fn resend_requests(&self, context: &mut Context, replica: &Replica, peer: HubId) {
        for (&request_id, request) in &self.requests {
            send_request(
                context,
                &replica.group,
                peer,
                request_id,
                GroupRequest::CheckTips(request.entries.clone()),
            );
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        cosigner: HubId,
        request_id: u64,
        superseded: EntrySet,
    ) {
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        request.answers.insert(cosigner, superseded);
        for index in request.uncleared.iter() {
            let clearances =
                request.answers.values().filter(|superseded| !superseded.contains(index));
            if clearances.count() >= replica.read_quorum() {
                request.uncleared.remove(index);
                let RoundEntry { agent, tip, .. } = request.entries[usize::from(index)];
                let check_number = request.check_numbers[usize::from(index)];
                context.emit(Event::TipChecked { agent, tip, check_number });
            }
        }
        if request.uncleared.is_empty() {
            self.requests.remove(&request_id);
            self.deadlines.cancel(&request_id);
        }
    }

    pub(super) fn next_timeout(&self) -> Option<Instant> {
        self.deadlines.next()
    }
}
