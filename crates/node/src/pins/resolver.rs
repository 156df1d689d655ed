//! Fetches peers' logs and notices through the node's hub.
//!
//! A lookup is one bounded attempt and always ends with [`Event::LookupFinished`]. A caller that
//! still needs the peer then calls again, so nothing is retried for a message that has expired.

use std::time::Duration;

use zoweave_protocol::collections::{Cache, HashMap};
use zoweave_protocol::key_log::start_verification;
use zoweave_protocol::notice::{ExpectedNotice, NoticeError, check_notice_age};
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, Continuation, LookupFrame, MAX_NOTICE_WAIT, MAX_QUERY_COUNT, PageCursor,
    Query, QueryMode, Submission,
};
use zoweave_protocol::{AgentId, HubId, Instant, Notice, Tip};
use zoweave_runtime::{LinkId, RequestId, Timers};

use super::commands::Report;
use super::{Peer, Pins, table};
use crate::{Context, Event};

/// Applies if the node's own hub never answers. It restarts with each page.
const LOOKUP_TIMEOUT: Duration = MAX_NOTICE_WAIT.saturating_add(Duration::from_secs(5));
/// How long the home hub has to deliver a page of a log before its cosigners are asked too.
const COSIGNER_QUERY_DELAY: Duration = Duration::from_millis(400);
/// The least time between the starts of two unsuccessful lookups of one notice.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long a failed lookup is reported instead of repeated.
const FAILURE_LIFETIME: Duration = Duration::from_secs(1);
const FAILURE_CACHE_CAPACITY: usize = 16_384;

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
pub(super) enum Goal {
    /// A notice for the latest tip, starting at this hub.
    Notice(HubId),
    /// A log that contains this tip, from any member of the group.
    Log(Tip),
    /// The reply to a command.
    Report(RequestId, Report),
}

/// How a lookup ended.
pub(super) enum Conclusion {
    /// The notice is valid and names the pinned tip.
    Noticed(Notice),
    InvalidNotice(NoticeError),
    InvalidAnswer,
    TimedOut,
    /// The hub's last answer had no notice.
    Status(AnswerStatus),
}

type LookupKey = (AgentId, Goal);

pub(super) struct Resolver {
    lookups: HashMap<LookupKey, Lookup>,
    timers: Timers<LookupKey>,
    /// The unanswered queries, by tag.
    exchanges: HashMap<u64, Exchange>,
    unsent_tags: Vec<u64>,
    next_tag: u64,
    /// When each lookup last failed.
    failures: Cache<LookupKey, Instant>,
}

struct Lookup {
    started_at: Instant,
    /// Empty while an unsuccessful lookup waits for [`RETRY_INTERVAL`] to pass.
    tags: Vec<u64>,
    /// The home hub whose cosigners are still to be asked for the log.
    fallback_group: Option<HubId>,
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
            let is_pending = hub_hint.is_some_and(|hub| {
                context.federation.get_hub(hub).is_some() && self.fetch_notice(context, agent, hub)
            });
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
            .filter(|&time| check_notice_age(time, &settings, now.wall).is_ok());
        // Renewing at half the lifetime keeps the lookup off the path of a peer in regular use.
        if notice_time.is_none_or(|time| now.wall > time + settings.max_notice_age() / 2) {
            // The hint matters if the agent has moved away from an unreachable hub.
            for hub in std::iter::once(peer.home).chain(hub_hint) {
                self.start_lookup(context, (agent, Goal::Notice(hub)), hub);
            }
        }
        if notice_time.is_some() && self.watch_list.poll_up_to_date(agent) {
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
            if let Some(exchange) = self.resolver.take_exchange(answer.tag) {
                self.handle_answer(context, exchange, answer);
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
        self.start_lookup_unless_failed(context, (agent, Goal::Log(tip)), home)
    }

    pub(super) fn fetch_notice(&mut self, context: &Context, agent: AgentId, home: HubId) -> bool {
        self.start_lookup_unless_failed(context, (agent, Goal::Notice(home)), home)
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
            Goal::Notice(_) => (QueryMode::AwaitNotice, pinned_tip),
            Goal::Log(_) => (QueryMode::Log { member: home }, pinned_tip),
            Goal::Report(_, Report::Identity) => (QueryMode::Notice, pinned_tip),
            // Pushed events have no receipts, which an exported log needs.
            Goal::Report(_, Report::Log) => (QueryMode::Notice, None),
        };
        let fallback_group = matches!(key.1, Goal::Log(_)).then_some(home);
        let started_at = context.io.now.monotonic;
        self.resolver.lookups.insert(key, Lookup { started_at, tags: Vec::new(), fallback_group });
        let cursor = PageCursor::new(known_tip);
        self.resolver.queue_query(context, Exchange { key, home, mode, cursor });
    }

    /// Resumes the callers that await a notice which an envelope has just supplied.
    pub(super) fn announce_notice(&self, context: &mut Context, agent: AgentId, home: HubId) {
        if self.resolver.lookups.contains_key(&(agent, Goal::Notice(home))) {
            context.emit(Event::LookupFinished { agent });
        }
    }

    pub(super) fn handle_lookup_timeouts(&mut self, context: &mut Context) {
        while let Some(key) = self.resolver.timers.pop_due(context.io.now.monotonic) {
            if !self.query_cosigners(context, key) {
                self.finish_lookup(context, key, Conclusion::TimedOut);
            }
        }
    }

    fn handle_answer(&mut self, context: &mut Context, mut exchange: Exchange, answer: Answer) {
        let key @ (agent, goal) = exchange.key;
        let outcome = self.merge_log(context, agent, &answer.events);
        if let AnswerStatus::Duplicitous(evidence) = &answer.status
            && evidence.agent() == agent
            && evidence.verify().is_ok()
        {
            self.report_evidence(context, evidence.clone());
        }
        if self.is_duplicitous(agent) || is_log_fetched(context, key) {
            return self.finish_lookup(context, key, Conclusion::Status(answer.status));
        }
        let queried_tip = exchange.cursor.known_tip;
        let conclusion = match (exchange.cursor.advance(&answer, &outcome), answer.status) {
            (Continuation::QueryAgain, _) => return self.resolver.queue_query(context, exchange),
            (Continuation::Invalid, _) => Conclusion::InvalidAnswer,
            (Continuation::Complete, AnswerStatus::Noticed(notice)) => {
                if queried_tip.is_some_and(|tip| tip.sequence_number > notice.tip.sequence_number) {
                    self.show_next_event(context, (agent, exchange.home), notice.tip);
                }
                self.record_notice(context, agent, notice)
            }
            (Continuation::Complete, status) => Conclusion::Status(status),
        };
        if !matches!(goal, Goal::Log(_))
            && let Some(Peer { tip, home, .. }) = self.get_peer(context, agent)
        {
            // Each repetition needs a pin that has advanced, so no hub can cause a loop.
            let is_overtaken = matches!(conclusion, Conclusion::InvalidNotice(_))
                || (matches!(goal, Goal::Report(..)) && !self.watch_list.is_up_to_date(agent));
            if home != exchange.home || (is_overtaken && queried_tip != Some(tip)) {
                // Only the new home hub has the receipt of a move.
                let needs_receipts =
                    home != exchange.home && matches!(goal, Goal::Report(_, Report::Log));
                let cursor = PageCursor::new((!needs_receipts).then_some(tip));
                return self.resolver.queue_query(context, Exchange { home, cursor, ..exchange });
            }
        }
        self.conclude_exchange(context, key, conclusion);
    }

    /// Gives a group the pinned event after its `tip`. A restore can erase an event that has reached
    /// only this node, which would otherwise reject the agent's key until its next rotation.
    fn show_next_event(&self, context: &mut Context, (agent, home): (AgentId, HubId), tip: Tip) {
        if let Some(link) = self.watch_list.get_synchronized_link()
            && let Some(event) = table::get_event(&context.io.store, agent, tip.sequence_number + 1)
        {
            let submission = Submission { tag: 0, agent, home, events: vec![event] };
            context.io.send(link, LookupFrame::Show(vec![submission]));
        }
    }

    fn record_notice(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        notice: Notice,
    ) -> Conclusion {
        let Some(pin) = self.table.get_pin(&context.io.store, agent) else {
            return Conclusion::InvalidAnswer;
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
            return Conclusion::InvalidNotice(error);
        }
        self.update_pin(context, state, |pin| pin.record_notice(notice.issued_at()));
        Conclusion::Noticed(notice)
    }

    fn conclude_exchange(&mut self, context: &mut Context, key: LookupKey, conclusion: Conclusion) {
        let pin = self.table.get_pin(&context.io.store, key.0);
        let is_final = match (key.1, &conclusion) {
            (Goal::Log(_), _) => {
                !self.query_cosigners(context, key) && self.resolver.lookups[&key].tags.is_empty()
            }
            (Goal::Report(..), _) => true,
            // A fresh notice ends the lookup at once. A hub that serves an old one is asked slowly.
            (Goal::Notice(_), Conclusion::Noticed(notice)) => {
                let renewal_age = context.config.settings.max_notice_age() / 2;
                context.io.now.wall <= notice.issued_at() + renewal_age
            }
            (Goal::Notice(_), Conclusion::Status(AnswerStatus::Unknown)) => pin.is_none(),
            (Goal::Notice(_), _) => pin.is_some_and(|pin| pin.state.is_retired()),
        };
        if is_final {
            self.finish_lookup(context, key, conclusion);
        } else if let Goal::Notice(_) = key.1 {
            self.resolver.timers.set(key, self.resolver.lookups[&key].started_at + RETRY_INTERVAL);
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

    fn finish_lookup(&mut self, context: &mut Context, key: LookupKey, conclusion: Conclusion) {
        let (agent, goal) = key;
        self.resolver.remove_lookup(key);
        let has_failed = match goal {
            Goal::Notice(_) => matches!(conclusion, Conclusion::Status(AnswerStatus::Unknown)),
            Goal::Log(_) => !is_log_fetched(context, key),
            Goal::Report(request, report) => {
                let reply = self.build_report(context, agent, report, conclusion);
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
    }

    pub fn send_queries(&mut self, context: &mut Context, link: LinkId) {
        for tags in std::mem::take(&mut self.unsent_tags).chunks(MAX_QUERY_COUNT) {
            let build_query = |&tag: &u64| {
                let Exchange { key: (agent, _), home, mode, cursor } = *self.exchanges.get(&tag)?;
                Some(Query { tag, agent, home, known_tip: cursor.known_tip, mode })
            };
            let queries = tags.iter().filter_map(build_query).collect();
            context.io.send_early(link, LookupFrame::Query(queries));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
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
            next_tag: 0,
            failures: Cache::new(FAILURE_CACHE_CAPACITY),
        }
    }
}

/// Whether the lookup is for a log, and the stored log contains its tip.
fn is_log_fetched(context: &Context, (agent, goal): LookupKey) -> bool {
    let Goal::Log(tip) = goal else { return false };
    table::get_event(&context.io.store, agent, tip.sequence_number)
        .is_some_and(|event| event.tip() == tip)
}
