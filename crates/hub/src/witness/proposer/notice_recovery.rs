//! Recovers the notices that an acting primary did not get from the home hub.
//!
//! Once someone needs a missing one, it reads the other cosigners' stored notices, and a node can add
//! its own to a login. Unlike the home hub, neither may make an agent unreachable, so their
//! notices are verified.

use std::collections::BTreeMap;

use zoweave_protocol::notice::{MerkleTree, NoticeBatch, NoticeVerifier};
use zoweave_protocol::wire::group::{GroupRequest, NoticeCursor};
use zoweave_protocol::{AgentId, Group, HubId, Instant, Notice};
use zoweave_runtime::Timers;
use zoweave_runtime::scheduling::Cost;

use super::notices::Notices;
use crate::witness::budget::PROPOSING;
use crate::witness::frames::{REQUEST_TIMEOUT, send_request};
use crate::witness::replica::Replica;
use crate::{Context, Event};

#[derive(Default)]
pub(in crate::witness) struct NoticeRecovery {
    /// Usually no notice is missing, and the reads would delay the first logins.
    pub is_needed: bool,
    reads: BTreeMap<HubId, Read>,
    /// When to send each unfinished read's next request, or to repeat it.
    request_timers: Timers<HubId>,
    verifier: NoticeVerifier,
}

#[derive(Default, Clone, Copy)]
struct Read {
    /// Also the ID of the next request.
    page_count: u64,
    after: Option<NoticeCursor>,
}

impl NoticeRecovery {
    /// Starts to read from each cosigner that has no read yet.
    pub(super) fn start_reads(&mut self, context: &Context, group: &Group) {
        for &peer in group.cosigners.iter().filter(|peer| **peer != context.hub_id) {
            self.reads.entry(peer).or_insert_with(|| {
                self.request_timers.set(peer, context.io.now.monotonic);
                Read::default()
            });
        }
    }

    pub fn is_finished(&self) -> bool {
        !self.reads.is_empty() && self.request_timers.next().is_none()
    }

    pub(super) fn discard_read(&mut self, peer: HubId) {
        self.reads.remove(&peer);
        self.request_timers.cancel(&peer);
    }

    pub(super) fn send_requests(&mut self, context: &mut Context, group: &Group) {
        let now = context.io.now.monotonic;
        while let Some(peer) = self.request_timers.pop_due(now) {
            let Read { page_count, after } = self.reads[&peer];
            let request = GroupRequest::ReadNotices { after };
            if group.contains(peer) && send_request(context, group, peer, page_count, request) {
                self.request_timers.set(peer, now + REQUEST_TIMEOUT);
            }
        }
    }

    /// Continues the read from `peer` at `next`. Returns false if it does not await `request_id`.
    pub(super) fn advance_read(
        &mut self,
        now: Instant,
        peer: HubId,
        request_id: u64,
        next: Option<NoticeCursor>,
    ) -> bool {
        let read = self.reads.get_mut(&peer).filter(|read| read.page_count == request_id);
        let Some(read) = read.filter(|_| self.request_timers.contains(&peer)) else { return false };
        *read = Read { page_count: request_id + 1, after: next };
        self.request_timers.cancel(&peer);
        if next.is_some() {
            self.request_timers.set(peer, now);
        }
        true
    }

    /// Adds the notices of `batch` that are better than the held ones, up to the first invalid one.
    pub(super) fn merge_batch(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        notices: &mut Notices,
        batch: &NoticeBatch,
    ) {
        let NoticeBatch { entries, root_proof, certificate } = batch;
        let (home, mut tree) = (replica.group.home, None);
        let mut agents: Vec<AgentId> = Vec::new();
        for (index, agent) in batch.list_agents() {
            let tip = entries[usize::from(index)].1;
            if notices.is_better_notice(context, agent, tip, &certificate.header)
                && replica.borrow_entry(&context.io.store, agent).is_some()
            {
                let tree = tree.get_or_insert_with(|| MerkleTree::new(entries.clone()));
                let notice = tree.build_page_notice(index, root_proof, certificate.clone());
                if !self.merge_notice(context, home, notices, notice) {
                    break;
                }
                agents.push(agent);
            }
        }
        context.io.budget.charge(PROPOSING, Cost::of_rows(4 + entries.len() / 8 + agents.len()));
        if !agents.is_empty() {
            context.emit(Event::NoticesRenewed { home, agents });
        }
    }

    /// Adds `notice` and returns true if the group of `home` signed it, and it beats the held one.
    pub fn merge_notice(
        &mut self,
        context: &Context,
        home: HubId,
        notices: &mut Notices,
        notice: Notice,
    ) -> bool {
        notice.home() == home
            && notices.is_better_notice(
                context,
                notice.agent,
                notice.tip,
                &notice.certificate.header,
            )
            && (self.verifier.verify_signatures(&notice, context.federation))
                .map(|certificate| notices.add_recovered_notice(Notice { certificate, ..notice }))
                .is_ok()
    }

    pub(super) fn next_timeout(&self) -> Option<Instant> {
        self.request_timers.next()
    }
}
