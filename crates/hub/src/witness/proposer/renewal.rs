//! Renews the notices of all agents every sixth of `notice_ttl`, under one certificate for each 8,192.
//!
//! A renewal is a round in pages, with tips but without records or events. An agent whose entry needs
//! more than that, or whose index a signer excludes, goes into an ordinary round.
//! journal/renewals.md has the alternatives and the costs.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::notice::{
    EntrySet, MAX_ROUND_ENTRY_COUNT, MerkleTree, RenewalTree, RoundCertificate, RoundSignature,
};
use zoweave_protocol::wire::group::{GroupRequest, RenewalPage};
use zoweave_protocol::{AgentId, AgentRecord, Group, HubId, Instant, Timestamp};
use zoweave_runtime::scheduling::Cost;

use super::cosignatures::Cosignatures;
use super::notices::Notices;
use super::progress::MAX_ROUND_DURATION;
use super::rounds::{NO_EVENTS, Rounds};
use crate::witness::budget::SCANNING;
use crate::witness::frames::send_request;
use crate::witness::renewal_pages::RenewalPages;
use crate::witness::replica::{LogChanges, Replica};
use crate::{Context, Event};

/// The longest time until the hub renews after its start, after a failed renewal or after a step of
/// its clock.
const MAX_CHECK_INTERVAL: Duration = Duration::from_mins(1);
/// A rotation during a renewal excludes its index in every page. With this many, 2,500 rotations a second
/// exclude a few indexes, where they would exclude all from one renewal of 500,000 agents.
const MAX_PAGE_COUNT: usize = 32;
/// Keeps a renewal under 3.5 MB/s per cosigner.
const PAGE_INTERVAL: Duration = Duration::from_millis(5);
/// Each agent's node gets its new notice, which costs ten times as much as the signing.
const MAX_INSTALL_INTERVAL: Duration = PAGE_INTERVAL.saturating_mul(10);

#[derive(Default)]
pub(super) struct Renewals {
    check_at: Instant,
    /// The `issued_at` of the last renewal, unless another is needed regardless of that.
    last_issued_at: Option<Timestamp>,
    request_id: u64,
    /// Present from the end of a pass's first renewal until that of its last.
    pass: Option<Pass>,
    renewal: Option<Renewal>,
}

/// The renewals of consecutive ranges of agents, which together cover all.
#[derive(Clone, Copy)]
struct Pass {
    /// The last agent that a page has passed.
    cursor: Bound<AgentId>,
    /// That of the first renewal.
    issued_at: Timestamp,
    /// Whether it omits an agent that has not logged in since a cold start.
    has_withheld_agents: bool,
    is_complete: bool,
}

struct Renewal {
    pages: RenewalPages,
    /// The pages that are not yet in use as notices.
    trees: Vec<MerkleTree>,
    /// The cosigners that have got every page so far, and have not answered.
    awaited_cosigners: BTreeSet<HubId>,
    /// When the next page is due, or when the wait for cosignatures ends.
    due_at: Instant,
    stage: Stage,
    /// The pass, once this renewal has succeeded.
    pass: Pass,
}

enum Stage {
    Sending,
    Cosigning { tree: RenewalTree, cosignatures: Cosignatures },
    Signed { tree: RenewalTree, certificate: Arc<RoundCertificate> },
    Failed,
}

impl Renewals {
    /// The jitter keeps hubs that start together from renewing together.
    pub fn postpone_check(&mut self, context: &mut Context) {
        let check_interval =
            (context.config.settings.notice_refresh_interval() / 4).min(MAX_CHECK_INTERVAL);
        let check_interval = context.io.rng.random_range(check_interval / 4..=check_interval);
        let due_in = self.compute_remaining_time(context).unwrap_or(check_interval);
        self.check_at = context.io.now.monotonic + due_in.min(check_interval);
    }

    pub fn cancel_renewal(&mut self) {
        self.renewal = None;
    }

    /// Cancels any renewal, and has the next check start one.
    pub fn schedule_again(&mut self) {
        (self.renewal, self.pass, self.last_issued_at) = (None, None, None);
    }

    /// The link to `cosigner` has been replaced or lost, and pages with it.
    pub fn remove_cosigner(&mut self, cosigner: HubId) {
        if let Some(renewal) = &mut self.renewal {
            renewal.awaited_cosigners.remove(&cosigner);
        }
    }

    pub fn handle_log_changes(&mut self, changes: &LogChanges) {
        if let Some(renewal) = &mut self.renewal {
            renewal.pages.handle_log_changes(changes);
        }
    }

    pub fn handle_answer(
        &mut self,
        context: &Context,
        group: &Group,
        cosigner: HubId,
        request_id: u64,
        signature: Option<RoundSignature>,
    ) {
        let Some(renewal) = self.renewal.as_mut().filter(|_| request_id == self.request_id) else {
            return;
        };
        renewal.awaited_cosigners.remove(&cosigner);
        if let (Stage::Cosigning { cosignatures, .. }, Some(signature)) =
            (&mut renewal.stage, signature)
        {
            let latest = renewal.pages.find_latest();
            cosignatures.add_signature(group, latest, cosigner, signature);
            if cosignatures.find_approved(group, latest).is_some() {
                renewal.due_at = renewal.due_at.min(context.io.now.monotonic + MAX_ROUND_DURATION);
            }
        }
    }

    /// The hub must be current for all agents.
    pub fn flush(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        rounds: &mut Rounds,
        notices: &mut Notices,
    ) {
        if self.check_at <= context.io.now.monotonic {
            // Recipients verify each certificate once, so many small ones are worth replacing early.
            if self.renewal.is_none()
                && (self.pass.is_some()
                    || self.compute_remaining_time(context).is_none()
                    || notices.is_fragmented())
            {
                self.start_renewal(context, &replica.group);
            }
            self.postpone_check(context);
        }
        let Some(renewal) = &mut self.renewal else { return };
        renewal.send_due_page(context, replica, rounds, self.request_id);
        renewal.sign_if_approved(context, &replica.group);
        renewal.install_due_page(context, replica, rounds, notices);
        if matches!(renewal.stage, Stage::Failed) {
            self.renewal = None;
        } else if renewal.is_complete() {
            let pass = renewal.pass;
            (self.renewal, self.pass) = (None, Some(pass).filter(|pass| !pass.is_complete));
            if !pass.is_complete {
                return self.start_renewal(context, &replica.group);
            }
            // An acting primary needs a withheld agent's stored notice when that agent logs in.
            if !pass.has_withheld_agents {
                notices.renewed_at = pass.issued_at;
            }
            notices.added_count = 0;
            self.last_issued_at = Some(pass.issued_at);
        }
    }

    fn start_renewal(&mut self, context: &Context, group: &Group) {
        self.request_id += 1;
        self.renewal = Some(Renewal::new(context, group, self.pass));
    }

    pub fn next_timeout(&self) -> Instant {
        self.renewal.as_ref().map_or(self.check_at, |renewal| renewal.due_at)
    }

    /// Returns `None` if a renewal is due. One from the future shows that a clock has been corrected.
    fn compute_remaining_time(&self, context: &Context) -> Option<Duration> {
        let (now, settings) = (context.io.now.wall, &context.config.settings);
        let issued_at =
            self.last_issued_at.filter(|time| *time <= now + settings.max_clock_skew)?;
        Some((issued_at + settings.notice_refresh_interval()).duration_since(now))
            .filter(|time| !time.is_zero())
    }
}

impl Renewal {
    fn new(context: &Context, group: &Group, pass: Option<Pass>) -> Self {
        let issued_at = context.io.now.wall;
        // After a step of the clock, the earlier renewals are useless.
        let pass = pass.filter(|pass| {
            pass.issued_at <= issued_at
                && issued_at < pass.issued_at + context.config.settings.notice_ttl / 2
        });
        let (cursor, has_withheld_agents, is_complete) = (Bound::Unbounded, false, false);
        let cosigners = group.cosigners.iter().copied();
        Self {
            pages: RenewalPages::new(issued_at),
            trees: Vec::new(),
            awaited_cosigners: cosigners
                .filter(|hub| context.links.get_outbound_link(*hub).is_some())
                .collect(),
            due_at: context.io.now.monotonic,
            stage: Stage::Sending,
            pass: pass.unwrap_or(Pass { cursor, issued_at, has_withheld_agents, is_complete }),
        }
    }

    /// A hub without agents has no pages, and needs no signature.
    fn is_complete(&self) -> bool {
        self.trees.is_empty() && !matches!(self.stage, Stage::Sending)
    }

    fn send_due_page(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        rounds: &mut Rounds,
        request_id: u64,
    ) {
        let now = context.io.now.monotonic;
        let Stage::Sending = self.stage else { return };
        if self.awaited_cosigners.len() < replica.group.threshold() {
            self.stage = Stage::Failed;
            return;
        }
        if self.due_at > now
            || !context.io.budget.try_charge(SCANNING, Cost::of_rows(MAX_ROUND_ENTRY_COUNT))
        {
            return;
        }
        let entries = replica.list_entries(
            &context.io.store,
            self.pass.cursor,
            AgentId::MAX,
            MAX_ROUND_ENTRY_COUNT,
        );
        let index = self.pages.page_count();
        self.pass.is_complete = entries.len() < MAX_ROUND_ENTRY_COUNT;
        let is_last = self.pass.is_complete || index + 1 == MAX_PAGE_COUNT;
        let mut tips = Vec::with_capacity(entries.len());
        for entry in entries {
            let agent = entry.key_state.agent;
            self.pass.cursor = Bound::Excluded(agent);
            let is_resident = entry.is_resident_at(context.hub_id);
            let is_withheld = is_resident && !replica.is_valid_login_marker(entry.login_marker);
            self.pass.has_withheld_agents |= is_withheld;
            if !is_resident || is_withheld || rounds.contains_agent(agent) {
                continue;
            }
            if entry.has_receipts() && entry.acting_attachment.is_none() {
                tips.push((agent, entry.key_state.tip));
            } else {
                replica.merge_record(&mut context.io.store, entry, &AgentRecord::default(), 0);
                rounds.enqueue_agent(agent, NO_EVENTS);
            }
        }
        let tree = MerkleTree::new(tips.into());
        if !tree.entries().is_empty() || (is_last && index > 0) {
            let (issued_at, entries) = (self.pages.issued_at, tree.entries().clone());
            let request = GroupRequest::Renew(RenewalPage {
                issued_at,
                index: index as u16,
                entries,
                is_last,
            });
            for &cosigner in &self.awaited_cosigners {
                send_request(context, &replica.group, cosigner, request_id, request.clone());
            }
            self.pages.add_page(&tree, EntrySet::with_first(tree.entries().len()));
            self.trees.push(tree);
        }
        self.due_at = now + PAGE_INTERVAL;
        if is_last {
            let (header, tree) = self.pages.build_header(&replica.group);
            self.stage = Stage::Cosigning { tree, cosignatures: Cosignatures::new(header) };
            // The pages yield to all other traffic, and cosigners refuse them after this time.
            self.due_at = now + context.config.settings.max_clock_skew;
        }
    }

    /// Waits for further cosigners only while those that have answered exclude an index.
    fn sign_if_approved(&mut self, context: &Context, group: &Group) {
        let Stage::Cosigning { tree, cosignatures } = &self.stage else { return };
        let (now, latest) = (context.io.now.monotonic, self.pages.find_latest());
        let approved = cosignatures.find_approved(group, latest);
        if approved == Some(latest) || self.awaited_cosigners.is_empty() || self.due_at <= now {
            self.due_at = now;
            self.stage = approved.map_or(Stage::Failed, |approved| Stage::Signed {
                tree: tree.clone(),
                certificate: cosignatures
                    .sign_as_home(&context.config.key, self.pages.used.difference(approved)),
            });
        }
    }

    fn install_due_page(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        rounds: &mut Rounds,
        notices: &mut Notices,
    ) {
        let now = context.io.now.monotonic;
        let Stage::Signed { tree, certificate } = &self.stage else { return };
        let Some(page) = self.trees.pop_if(|_| self.due_at <= now) else { return };
        let install_time = context.config.settings.notice_refresh_interval() / 4;
        let page_count = replica.resident_count() / MAX_ROUND_ENTRY_COUNT as u64 + 1;
        self.due_at = now + (install_time / page_count as u32).min(MAX_INSTALL_INTERVAL);
        let batch = tree.build_batch(self.trees.len(), &page, certificate.clone());
        let latest = self.pages.find_latest();
        let is_latest = |&(index, agent): &(u8, AgentId)| {
            let (_, tip) = batch.entries[usize::from(index)];
            latest.contains(index)
                || replica
                    .borrow_entry(&context.io.store, agent)
                    .is_some_and(|entry| entry.is_latest_tip(tip))
        };
        let (indexes, agents): (Vec<u8>, _) = batch.list_agents().filter(is_latest).unzip();
        let indexes = EntrySet::from_iter(indexes);
        for index in EntrySet::with_first(batch.entries.len()).difference(indexes).iter() {
            rounds.enqueue_agent(batch.entries[usize::from(index)].0, NO_EVENTS);
        }
        notices.add_batch(batch, Some(page), indexes);
        context.emit(Event::NoticesRenewed { home: context.hub_id, agents });
    }
}
