//! Fetches peers' logs and notices through the node's hub.
//!
//! A lookup is one bounded attempt and always ends with [`Event::LookupFinished`]. A caller that
//! still needs the peer then calls again, so nothing is retried for a message that has expired.

use std::collections::BTreeSet;
use std::time::Duration;

use zoweave_protocol::collections::{Cache, HashMap};
use zoweave_protocol::key_log::start_verification;
use zoweave_protocol::notice::{ExpectedNotice, NoticeError, check_notice_age};
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, Continuation, LookupFrame, MAX_NOTICE_WAIT, MAX_PAGE_LENGTH,
    MAX_QUERY_COUNT, PageCursor, Query, QueryMode, Submission,
};
use zoweave_protocol::{AgentId, HubId, Instant, KeyEvent, Notice, Tip};
use zoweave_runtime::scheduling::Job;
use zoweave_runtime::token_bucket::{Rate, TokenBucket};
use zoweave_runtime::{LinkId, RequestId, Timers};

use super::commands::Report;
use super::query_windows::QueryWindows;
use super::{Initiator, Peer, Pins, table};
use crate::{Context, Event};

/// Applies if the node's own hub never answers. It restarts with each page.
const LOOKUP_TIMEOUT: Duration = MAX_NOTICE_WAIT.saturating_add(Duration::from_secs(5));
/// How long the home hub has to deliver a page of a log before its cosigners are asked too.
const COSIGNER_QUERY_DELAY: Duration = Duration::from_millis(400);
/// The least time between the starts of two unsuccessful lookups of one notice, for each hub that
/// they may ask.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long a failed lookup is reported instead of repeated.
const FAILURE_LIFETIME: Duration = Duration::from_secs(1);
/// In queries. A search asks every hub, and any peer can name an agent of a removed one.
const SEARCH_RATE: Rate = Rate { tokens_per_second: 100, burst_tokens: 4096 };
const RESULT_CACHE_CAPACITY: usize = 16_384;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Resolution {
    /// A valid notice names the peer's pinned tip.
    Ready(Peer),
    /// Resolve again after [`Event::LookupFinished`] for the agent.
    Pending,
    Failed(ResolveError),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ResolveError {
    #[error("the agent is duplicitous")]
    Duplicitous,
    #[error("the agent is retired")]
    Retired,
    /// This rests on a hub's unverifiable claim, or on the lack of a hub to ask.
    #[error("the hub in the address does not know the agent")]
    Unknown,
}

/// What a lookup is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum LookupKind {
    /// A notice for the latest tip, starting at this hub.
    Notice(HubId),
    /// As `Notice`, from any hub, because the last known home hub has left the federation.
    Search,
    /// A valid notice for this tip, in place of an envelope's outdated one. The hub is part of the key,
    /// since a stranger's chain can name a wrong one for another's delegator.
    Renewal(Tip, HubId),
    /// A log that contains this tip, from any member of the group.
    Log(Tip),
    /// The whole log again, since a pinned event lacks its statement.
    Statements,
    /// The reply to a command.
    Report(RequestId, Report),
}

/// How a lookup ended.
pub(super) enum LookupResult {
    /// The notice is valid and names the pinned tip.
    Noticed(Notice),
    InvalidNotice(NoticeError),
    InvalidAnswer,
    TimedOut,
    /// The hub's last answer had no notice.
    Status(AnswerStatus),
}

type LookupKey = (AgentId, LookupKind);

pub(super) struct Resolver {
    lookups: HashMap<LookupKey, Lookup>,
    timers: Timers<LookupKey>,
    /// The unanswered queries, by tag.
    exchanges: HashMap<u64, Exchange>,
    unsent_tags: Vec<u64>,
    windows: QueryWindows,
    next_tag: u64,
    /// When each lookup last failed.
    failures: Cache<LookupKey, Instant>,
    search_bucket: TokenBucket,
    /// The results of [`LookupKind::Renewal`].
    pub renewed_notices: Cache<AgentId, Notice>,
}

struct Lookup {
    started_at: Instant,
    /// Empty while an unsuccessful lookup waits for [`RETRY_INTERVAL`] to pass.
    tags: Vec<u64>,
    /// The home hub whose cosigners are still to be asked for the log.
    fallback_group: Option<HubId>,
    /// How many hubs have yet to answer `Unknown` before the agent counts as unknown.
    undecided_hub_count: usize,
    /// Whether [`Pins::query_other_hubs`] has added its queries.
    has_queried_other_hubs: bool,
    /// The result of an export that is fetching its missing KERI receipts.
    export_result: Option<LookupResult>,
}

impl Lookup {
    /// Returns whether no hub is undecided. A hub answers once for each cosigner whose log has named it.
    fn record_unknown_answer(&mut self) -> bool {
        self.undecided_hub_count = self.undecided_hub_count.saturating_sub(1);
        self.undecided_hub_count == 0
    }
}

/// One hub's log, read page by page.
#[derive(Clone, Copy)]
struct Exchange {
    key: LookupKey,
    home: HubId,
    mode: QueryMode,
    cursor: PageCursor,
}

impl Pins {
    /// Returns the keys to seal for. `hub_hint` is the hub in the agent's address.
    pub fn resolve_peer(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        hub_hint: Option<HubId>,
    ) -> Resolution {
        if self.is_duplicitous(agent) {
            return Resolution::Failed(ResolveError::Duplicitous);
        }
        let Some(pin) = self.table.get_pin(&context.io.store, agent) else {
            let is_pending = hub_hint.is_some_and(|hub| self.fetch_notice(context, agent, hub));
            let failure = Resolution::Failed(ResolveError::Unknown);
            return if is_pending { Resolution::Pending } else { failure };
        };
        if pin.state.is_retired() {
            return Resolution::Failed(ResolveError::Retired);
        }
        let (peer, settings, now) =
            (Peer::from(&pin.state), context.config.settings, context.io.now);
        let notice_time = pin
            .get_notice_time()
            .filter(|&time| check_notice_age(time, &settings, now.wall).is_ok())
            .filter(|_| self.table.check_complete(agent).is_ok());
        // Renewing at half the lifetime keeps the lookup off the path of a peer in regular use.
        if notice_time.is_none_or(|time| now.wall > time + settings.max_notice_age() / 2) {
            // The hint matters if the agent has moved away from an unreachable hub.
            let hub_hint = hub_hint.filter(|hub| context.federation.get_hub(*hub).is_some());
            for hub in std::iter::once(peer.home).chain(hub_hint) {
                self.start_lookup(context, (agent, select_notice_lookup(context, hub)), hub);
            }
        }
        if notice_time.is_some() && self.poll_up_to_date(context, agent) {
            Resolution::Ready(peer)
        } else {
            Resolution::Pending
        }
    }

    pub(crate) fn handle_answers(&mut self, context: &mut Context, answers: Vec<Answer>) {
        let events = answers.iter().flat_map(|answer| &answer.events);
        start_verification(events.filter(|event| {
            let pinned_tip = self.table.get_tip(&context.io.store, event.agent());
            pinned_tip.is_none_or(|tip| tip.sequence_number < event.sequence_number())
        }));
        for answer in answers {
            let now = context.io.now.monotonic;
            if let Some(exchange) = self.resolver.take_exchange(answer.tag) {
                self.resolver.windows.record_answer(now, exchange.home, answer.tag);
                self.handle_answer(context, exchange, answer);
            } else {
                self.resolver.windows.record_probe_answer(now, answer.tag);
            }
        }
    }

    /// Fetches a log that contains `tip` from the group of `home`. Returns false if that has just
    /// failed.
    pub(super) fn fetch_log(
        &mut self,
        context: &Context,
        agent: AgentId,
        home: HubId,
        tip: Tip,
    ) -> bool {
        self.start_lookup_unless_failed(context, (agent, LookupKind::Log(tip)), home)
    }

    pub(super) fn fetch_notice(&mut self, context: &Context, agent: AgentId, home: HubId) -> bool {
        self.start_lookup_unless_failed(context, (agent, select_notice_lookup(context, home)), home)
    }

    /// Asks every hub for an unpinned `agent`, which a peer has named with `removed_hub`. Returns false if
    /// all have just answered `Unknown`, and `None` beyond [`SEARCH_RATE`].
    pub(super) fn search_agent(
        &mut self,
        context: &Context,
        agent: AgentId,
        removed_hub: HubId,
    ) -> Option<bool> {
        let (key, now) = ((agent, LookupKind::Search), context.io.now.monotonic);
        let query_count = (context.federation.hubs().len() as u64).min(SEARCH_RATE.burst_tokens);
        let is_admitted = self.resolver.lookups.contains_key(&key)
            || self.resolver.has_failed(context, key)
            || self.resolver.search_bucket.try_take(SEARCH_RATE, now, query_count);
        is_admitted.then(|| self.start_lookup_unless_failed(context, key, removed_hub))
    }

    pub(super) fn fetch_renewal(&mut self, context: &Context, expected: ExpectedNotice) -> bool {
        let ExpectedNotice { agent, tip, home } = expected;
        self.start_lookup_unless_failed(context, (agent, LookupKind::Renewal(tip, home)), home)
    }

    pub(super) fn fetch_statements(
        &mut self,
        context: &Context,
        agent: AgentId,
        home: HubId,
    ) -> bool {
        self.start_lookup_unless_failed(context, (agent, LookupKind::Statements), home)
    }

    fn start_lookup_unless_failed(
        &mut self,
        context: &Context,
        key: LookupKey,
        home: HubId,
    ) -> bool {
        let has_failed = self.resolver.has_failed(context, key);
        if !has_failed {
            self.start_lookup(context, key, home);
        }
        !has_failed
    }

    /// Starts the lookup unless it is running.
    pub(super) fn start_lookup(&mut self, context: &Context, key: LookupKey, home: HubId) {
        if self.resolver.lookups.contains_key(&key) {
            return;
        }
        let pinned_tip = self.table.get_tip(&context.io.store, key.0);
        let (mode, known_tip) = match key.1 {
            LookupKind::Notice(_) => (QueryMode::AwaitNotice, pinned_tip),
            LookupKind::Log(_) => (QueryMode::Log { member: home }, pinned_tip),
            LookupKind::Search
            | LookupKind::Renewal(..)
            | LookupKind::Report(_, Report::Identity) => (QueryMode::Notice, pinned_tip),
            // Pushed events have no receipts, which an exported log needs.
            LookupKind::Report(_, Report::Log) | LookupKind::Statements => {
                (QueryMode::Notice, None)
            }
        };
        let fallback_group = matches!(key.1, LookupKind::Log(_)).then_some(home);
        let started_at = context.io.now.monotonic;
        let hubs = match (key.1, context.federation.get_hub(home)) {
            (LookupKind::Search, _) | (LookupKind::Report(..), None) => {
                context.federation.hubs().iter().map(|hub| hub.id).collect()
            }
            _ => vec![home],
        };
        let lookup = Lookup {
            started_at,
            tags: Vec::new(),
            fallback_group,
            undecided_hub_count: hubs.len(),
            has_queried_other_hubs: false,
            export_result: None,
        };
        self.resolver.lookups.insert(key, lookup);
        let cursor = PageCursor::new(known_tip);
        for home in hubs {
            self.resolver.queue_query(context, Exchange { key, home, mode, cursor });
        }
    }

    /// Resumes the callers that await a notice which an envelope has just supplied.
    pub(super) fn announce_notice(&self, context: &mut Context, agent: AgentId, home: HubId) {
        let is_running = |kind| self.resolver.lookups.contains_key(&(agent, kind));
        if is_running(LookupKind::Notice(home)) || is_running(LookupKind::Search) {
            context.emit(Event::LookupFinished { agent });
        }
    }

    pub(super) fn handle_lookup_timeouts(&mut self, context: &mut Context) {
        while let Some(key) =
            self.resolver.timers.pop_due_within_budget(context.io, Job("lookup timeouts"), 2)
        {
            if !self.query_cosigners(context, key) {
                self.finish_lookup(context, key, LookupResult::TimedOut);
            }
        }
    }

    fn handle_answer(&mut self, context: &mut Context, mut exchange: Exchange, answer: Answer) {
        let key @ (agent, kind) = exchange.key;
        let initiator = match kind {
            LookupKind::Log(_) | LookupKind::Renewal(..) | LookupKind::Statements => {
                Initiator::Peer
            }
            _ => Initiator::Node,
        };
        let Ok(outcome) =
            self.merge_log(context, (agent, exchange.home), &answer.events, initiator)
        else {
            return self.finish_lookup(context, key, LookupResult::InvalidAnswer);
        };
        if let AnswerStatus::Duplicitous(evidence) = &answer.status
            && evidence.agent() == agent
            && evidence.verify().is_ok()
        {
            self.report_evidence(context, evidence.clone());
        }
        if self.is_duplicitous(agent) || is_log_fetched(context, key) {
            return self.finish_lookup(context, key, LookupResult::Status(answer.status));
        }
        let queried_tip = exchange.cursor.known_tip;
        let mut result = match (exchange.cursor.advance(&answer, &outcome), answer.status) {
            (Continuation::QueryAgain, _) => return self.resolver.queue_query(context, exchange),
            (Continuation::Invalid, _) => LookupResult::InvalidAnswer,
            (Continuation::Complete, AnswerStatus::Noticed(notice)) => {
                if queried_tip.is_some_and(|tip| tip.sequence_number > notice.tip.sequence_number) {
                    self.show_later_events(context, (agent, exchange.home), notice.tip);
                }
                self.record_notice(context, agent, notice)
            }
            (Continuation::Complete, status) => LookupResult::Status(status),
        };
        if let lookup @ Lookup { export_result: Some(_), .. } = &mut self.resolver.lookups[&key] {
            if let Some(result) = lookup.export_result.take_if(|_| lookup.tags.is_empty()) {
                self.finish_lookup(context, key, result);
            }
            return;
        }
        let needs_notice = matches!(kind, LookupKind::Notice(_) | LookupKind::Report(..));
        if needs_notice && matches!(exchange.mode, QueryMode::Log { .. }) {
            // A cosigner's log matters only if it names another home hub.
            (exchange.mode, result) =
                (QueryMode::Notice, LookupResult::Status(AnswerStatus::Unreachable));
        }
        if needs_notice && let Some(Peer { tip, home, .. }) = self.get_peer(context, agent) {
            // Each repetition needs a pin that has advanced, so no hub can cause a loop.
            let is_overtaken = matches!(result, LookupResult::InvalidNotice(_))
                || (matches!(kind, LookupKind::Report(..))
                    && !self.poll_up_to_date(context, agent));
            if home != exchange.home || (is_overtaken && queried_tip != Some(tip)) {
                // Only the new home hub has the receipt of a move.
                let needs_receipts =
                    home != exchange.home && matches!(kind, LookupKind::Report(_, Report::Log));
                let cursor = PageCursor::new((!needs_receipts).then_some(tip));
                return self.resolver.queue_query(context, Exchange { home, cursor, ..exchange });
            }
        }
        if !(needs_notice && self.query_other_hubs(context, exchange, &result)) {
            self.finish_exchange(context, key, result);
        }
    }

    /// Looks for an agent that has moved, where the hub in its address cannot refer to the new one.
    /// Returns whether it has added queries, which it does once per lookup.
    fn query_other_hubs(
        &mut self,
        context: &Context,
        exchange: Exchange,
        result: &LookupResult,
    ) -> bool {
        let (Exchange { key, home, .. }, federation) = (exchange, &*context.federation);
        let lookup = &mut self.resolver.lookups[&key];
        let queries: Vec<_> = match (result, federation.get_group(home)) {
            _ if lookup.has_queried_other_hubs || !lookup.tags.is_empty() => return false,
            // The group of a lost hub has no primary once its nodes have left.
            (LookupResult::Status(AnswerStatus::Unreachable), Some(group)) => {
                group.cosigners.iter().map(|&member| (home, QueryMode::Log { member })).collect()
            }
            (LookupResult::Status(AnswerStatus::Unknown), _)
                if lookup.undecided_hub_count == 1
                    && federation.list_predecessors(home).next().is_some() =>
            {
                lookup.undecided_hub_count = federation.hubs().len() - 1;
                let hubs = federation.hubs().iter().filter(|hub| hub.id != home);
                hubs.map(|hub| (hub.id, QueryMode::Notice)).collect()
            }
            _ => return false,
        };
        lookup.has_queried_other_hubs = true;
        let cursor = PageCursor::new(self.table.get_tip(&context.io.store, key.0));
        for (home, mode) in queries {
            self.resolver.queue_query(context, Exchange { key, home, mode, cursor });
        }
        true
    }

    /// Gives a group the pinned events after its `tip`. A restore can erase an event that has reached
    /// only this node, which would otherwise reject the agent's key until its next rotation.
    pub(crate) fn show_later_events(
        &self,
        context: &mut Context,
        (agent, home): (AgentId, HubId),
        tip: Tip,
    ) {
        let events: Vec<_> = ((tip.sequence_number..=u32::MAX).skip(1).take(MAX_PAGE_LENGTH))
            .map_while(|number| table::get_event(&context.io.store, agent, number))
            .collect();
        if let Some(link) = self.watch_list.link().filter(|_| !events.is_empty()) {
            let submission = Submission { tag: 0, agent, home, events };
            context.io.send(link, LookupFrame::SubmitEvents(vec![submission]));
        }
    }

    fn record_notice(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        notice: Notice,
    ) -> LookupResult {
        let Some(pin) = self.table.get_pin(&context.io.store, agent) else {
            return LookupResult::InvalidAnswer;
        };
        let state = pin.state.clone();
        let claimed = ExpectedNotice { agent, tip: notice.tip, home: notice.home() };
        if notice.tip.sequence_number < state.tip.sequence_number
            && context.verify_notice(&notice, claimed).is_ok()
        {
            self.reject_other_tip(context, &notice, state.tip);
        }
        let expected = ExpectedNotice { agent, tip: state.tip, home: state.home_hub };
        if let Err(error) = context.verify_notice(&notice, expected) {
            return LookupResult::InvalidNotice(error);
        }
        self.store_notice(context, state, &notice);
        LookupResult::Noticed(notice)
    }

    fn finish_exchange(&mut self, context: &mut Context, key: LookupKey, result: LookupResult) {
        let pin = self.table.get_pin(&context.io.store, key.0);
        let (is_pinned, is_retired) =
            (pin.is_some(), pin.is_some_and(|pin| pin.state.is_retired()));
        let lookup = &mut self.resolver.lookups[&key];
        let is_final = match (key.1, &result) {
            (LookupKind::Log(_), _) => {
                !self.query_cosigners(context, key) && self.resolver.lookups[&key].tags.is_empty()
            }
            (LookupKind::Report(_, report), _) => {
                return self.finish_report(context, key, report, result);
            }
            (LookupKind::Renewal(..) | LookupKind::Statements, _) => true,
            // A fresh notice ends the lookup at once. A hub that serves an old one is asked slowly.
            (_, LookupResult::Noticed(notice)) => {
                let renewal_age = context.config.settings.max_notice_age() / 2;
                key.1 == LookupKind::Search
                    || context.io.now.wall <= notice.issued_at() + renewal_age
            }
            (_, LookupResult::Status(AnswerStatus::Unknown)) => {
                lookup.record_unknown_answer() && !is_pinned
            }
            _ => is_retired,
        };
        let lookup = &self.resolver.lookups[&key];
        if is_final {
            self.finish_lookup(context, key, result);
        } else if lookup.tags.is_empty() {
            let hub_count = match key.1 {
                LookupKind::Search => context.federation.hubs().len(),
                _ => lookup.undecided_hub_count.max(1),
            };
            self.resolver.timers.set(key, lookup.started_at + RETRY_INTERVAL * hub_count as u32);
        }
    }

    /// A report that has asked every hub ends with the first notice, or else with the last answer.
    fn finish_report(
        &mut self,
        context: &mut Context,
        key: LookupKey,
        report: Report,
        mut result: LookupResult,
    ) {
        let lookup = &mut self.resolver.lookups[&key];
        if matches!(result, LookupResult::Status(AnswerStatus::Unknown))
            && !lookup.record_unknown_answer()
        {
            result = LookupResult::Status(AnswerStatus::Unreachable);
        }
        if !lookup.tags.is_empty() && !matches!(result, LookupResult::Noticed(_)) {
            return;
        }
        let events = (report == Report::Log).then(|| table::read_log(&context.io.store, key.0));
        let hubs = list_hubs_with_missing_receipts(context, &events.unwrap_or_default());
        if hubs.is_empty() {
            return self.finish_lookup(context, key, result);
        }
        lookup.export_result = Some(result);
        for home in hubs {
            let (mode, cursor) = (QueryMode::Log { member: home }, PageCursor::new(None));
            self.resolver.queue_query(context, Exchange { key, home, mode, cursor });
        }
    }

    /// Returns whether the lookup had cosigners left to ask.
    fn query_cosigners(&mut self, context: &Context, key: LookupKey) -> bool {
        let home = self.resolver.lookups[&key].fallback_group.take();
        let Some(group) = home.and_then(|home| context.federation.get_group(home)) else {
            return false;
        };
        let cursor = PageCursor::new(self.table.get_tip(&context.io.store, key.0));
        for &member in &group.cosigners {
            let mode = QueryMode::Log { member };
            self.resolver.queue_query(context, Exchange { key, home: group.home, mode, cursor });
        }
        true
    }

    fn finish_lookup(&mut self, context: &mut Context, key: LookupKey, result: LookupResult) {
        let (agent, kind) = key;
        self.resolver.remove_lookup(key);
        let has_failed = match kind {
            LookupKind::Notice(_) | LookupKind::Search => {
                matches!(result, LookupResult::Status(AnswerStatus::Unknown))
            }
            // A caller that asks again has found the result unusable.
            LookupKind::Renewal(..) => {
                if let LookupResult::Noticed(notice) = result {
                    self.resolver.renewed_notices.insert(agent, notice);
                }
                true
            }
            LookupKind::Statements => true,
            LookupKind::Log(_) => !is_log_fetched(context, key),
            LookupKind::Report(request, report) => {
                let reply = self.build_report(context, agent, report, result);
                return context.io.reply(request, reply);
            }
        };
        if has_failed {
            self.resolver.failures.insert(key, context.io.now.monotonic);
        }
        context.emit(Event::LookupFinished { agent });
    }
}

impl Resolver {
    /// Repeats every open query on the next link.
    pub fn requeue_queries(&mut self) {
        self.unsent_tags = self.exchanges.keys().copied().collect();
        self.windows.remove_all_queries();
    }

    pub fn send_queries(&mut self, context: &mut Context, link: LinkId) {
        for tags in self.take_sendable_tags(context.io.now.monotonic).chunks(MAX_QUERY_COUNT) {
            let build_query = |&tag: &u64| {
                let Exchange { key: (agent, _), home, mode, cursor } = *self.exchanges.get(&tag)?;
                Some(Query { tag, agent, home, known_tip: cursor.known_tip, mode })
            };
            let queries = tags.iter().filter_map(build_query).collect();
            context.io.send_early(link, EarlyFrame::new(LookupFrame::Query(queries)));
        }
        for (home, tag) in
            self.windows.take_due_probes(context.io.now.monotonic, &mut self.next_tag)
        {
            let probe = Query::build_probe(tag, home);
            context.io.send_early(link, EarlyFrame::new(LookupFrame::Query(vec![probe])));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }

    /// Returns when a full window sends a probe.
    pub fn next_send_time(&self) -> Option<Instant> {
        self.windows.next_timeout()
    }

    /// Queries that start a message wait for their window. Those that complete one do not.
    fn take_sendable_tags(&mut self, now: Instant) -> Vec<u64> {
        let mut tags = std::mem::take(&mut self.unsent_tags);
        tags.retain(|tag| match self.exchanges.get(tag) {
            Some(exchange) if exchange.key.1 == LookupKind::Notice(exchange.home) => {
                self.windows.add_query(exchange.home, *tag);
                false
            }
            exchange => exchange.is_some(),
        });
        for tag in self.windows.take_admitted_tags(now, |tag| self.exchanges.contains_key(&tag)) {
            // Otherwise a long backlog would send only queries that are about to time out.
            self.timers.set(self.exchanges[&tag].key, now + LOOKUP_TIMEOUT);
            tags.push(tag);
        }
        tags.sort_unstable();
        tags
    }

    fn has_failed(&mut self, context: &Context, key: LookupKey) -> bool {
        let failed_at = self.failures.get(&key);
        failed_at.is_some_and(|&time| context.io.now.monotonic < time + FAILURE_LIFETIME)
    }

    fn queue_query(&mut self, context: &Context, exchange: Exchange) {
        let lookup = &mut self.lookups[&exchange.key];
        let timeout = lookup.fallback_group.map_or(LOOKUP_TIMEOUT, |_| COSIGNER_QUERY_DELAY);
        self.timers.set(exchange.key, context.io.now.monotonic + timeout);
        lookup.tags.push(self.next_tag);
        self.exchanges.insert(self.next_tag, exchange);
        self.unsent_tags.push(self.next_tag);
        self.next_tag += 1;
        // Lookups that time out while the node has no link leave their tags behind.
        if self.unsent_tags.len() > 2 * self.exchanges.len() {
            self.unsent_tags.retain(|tag| self.exchanges.contains_key(tag));
        }
    }

    fn take_exchange(&mut self, tag: u64) -> Option<Exchange> {
        let exchange = self.exchanges.swap_remove(&tag)?;
        self.lookups[&exchange.key].tags.retain(|&open_tag| open_tag != tag);
        Some(exchange)
    }

    fn remove_lookup(&mut self, key: LookupKey) {
        self.timers.cancel(&key);
        for tag in self.lookups.swap_remove(&key).into_iter().flat_map(|lookup| lookup.tags) {
            self.exchanges.swap_remove(&tag);
        }
    }
}

impl Default for Resolver {
    fn default() -> Self {
        Self {
            lookups: HashMap::default(),
            timers: Timers::new(),
            exchanges: HashMap::default(),
            unsent_tags: Vec::new(),
            windows: QueryWindows::default(),
            next_tag: 0,
            failures: Cache::new(RESULT_CACHE_CAPACITY),
            search_bucket: TokenBucket::default(),
            renewed_notices: Cache::new(RESULT_CACHE_CAPACITY),
        }
    }
}

/// Lists the hubs of the federation whose KERI receipt one of `events` lacks.
pub(super) fn list_hubs_with_missing_receipts(
    context: &Context,
    events: &[KeyEvent],
) -> BTreeSet<HubId> {
    let hubs = events.iter().filter(|event| !event.has_receipt()).map(KeyEvent::home_hub);
    hubs.filter(|hub| context.federation.get_hub(*hub).is_some()).collect()
}

fn select_notice_lookup(context: &Context, home: HubId) -> LookupKind {
    context.federation.get_hub(home).map_or(LookupKind::Search, |_| LookupKind::Notice(home))
}

/// Whether the lookup is for a log, and the stored log contains its tip.
fn is_log_fetched(context: &Context, (agent, kind): LookupKey) -> bool {
    let LookupKind::Log(tip) = kind else { return false };
    table::get_event(&context.io.store, agent, tip.sequence_number)
        .is_some_and(|event| event.tip() == tip)
}
