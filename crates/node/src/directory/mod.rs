//! Publishes the node's agents' cards, and searches the hubs' directories.
//!
//! The node owns each card. It signs and sends it again at every attach, so the listing follows
//! rotations, moves and restores of the hub. It repeats a withdrawal for the same reason.
//! It also repeats an update that the hub does not answer, as when the hub's disk is full.
//! After the node's own restore, the hub answers with any later change, and the node adopts that.

mod search;

use std::time::Duration;

use zoweave_client::types::{ApiError, CardInfo, CardRequest, ErrorCode, Listing};
use zoweave_protocol::card::{Card, CardContent};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::json::parse_untrusted_json;
use zoweave_protocol::key_log::RotationReason;
use zoweave_protocol::wire::directory::{DirectoryEntry, DirectoryFrame};
use zoweave_protocol::{AgentId, Instant, Name, Timestamp};
use zoweave_runtime::scheduling::Waiters;
use zoweave_runtime::{LinkId, RequestId, Store, Table, Timers};

use self::search::Searches;
use crate::command::DirectoryCommand;
use crate::identity::Identity;
use crate::links::Links;
use crate::pins::Pins;
use crate::{Context, Event, table_ids};

/// How long a command waits for the hub to store the change.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Between the retries of different agents, since the hub closes a link that causes too many reads.
const RETRY_SPACING: Duration = Duration::from_millis(20);

/// `None` records a withdrawal. An agent that never published has no row.
const OWN_CARDS: Table<AgentId, Option<CardContent>> = Table::new(table_ids::OWN_CARDS);
/// Absent for a withdrawal before store format 3.
const WITHDRAWAL_TIMES: Table<AgentId, Timestamp> = Table::new(table_ids::CARD_WITHDRAWALS);

#[derive(Default)]
pub(crate) struct Directory {
    searches: Searches,
    /// The commands that wait for the hub, by their agent.
    unconfirmed: Waiters<AgentId, Listing>,
    /// The tag of each change of this process that the hub has not confirmed.
    new_tags: HashMap<AgentId, u64>,
    next_tag: u64,
    /// The agents whose latest update has no answer.
    retries: Timers<AgentId>,
    last_retry_time: Instant,
}

impl Directory {
    pub fn handle_command(
        &mut self,
        context: &mut Context,
        links: &Links,
        identity: &mut Identity,
        request: RequestId,
        command: DirectoryCommand,
    ) {
        let result = match command {
            DirectoryCommand::SetCard { agent, card } => {
                self.set_card(context, identity, request, agent, card)
            }
            DirectoryCommand::Search(search) => {
                self.searches.start_search(context, links, identity, request, search)
            }
        };
        if let Err(error) = result {
            context.io.reply(request, error.into());
        }
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        link: LinkId,
        frame: DirectoryFrame,
    ) {
        match frame {
            DirectoryFrame::Updated { tag, agent } => {
                if self.new_tags.get(&agent).copied().unwrap_or(0) != tag {
                    return;
                }
                self.retries.cancel(&agent);
                self.new_tags.swap_remove(&agent);
                for request in self.unconfirmed.list_requests(&agent) {
                    let listing =
                        self.unconfirmed.remove(request).expect("the request was just listed");
                    context.io.reply(request, Listing { confirmed: true, ..listing }.into());
                }
            }
            DirectoryFrame::Superseded { agent, entry } => {
                if identity.get_attached(agent).is_some_and(|attached| attached.link == link) {
                    self.adopt_entry(context, identity, agent, entry);
                }
            }
            DirectoryFrame::Found { tag, page } => self.searches.handle_page(tag, page),
            DirectoryFrame::Update { .. } | DirectoryFrame::Search { .. } => {}
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, identity: &Identity, event: &Event) {
        match *event {
            Event::AgentAttached { agent } | Event::ChainChanged { agent } => {
                self.send_update(context, identity, agent);
            }
            Event::AgentRemoved { agent } => {
                self.retries.cancel(&agent);
                self.new_tags.swap_remove(&agent);
                context.io.store.delete(&OWN_CARDS, &agent);
                context.io.store.delete(&WITHDRAWAL_TIMES, &agent);
            }
            Event::LookupFinished { agent } => self.searches.handle_lookup_finished(agent),
            _ => {}
        }
    }

    pub fn flush(&mut self, context: &mut Context, identity: &Identity, pins: &mut Pins) {
        let now = context.io.now.monotonic;
        while let Some((request, listing)) = self.unconfirmed.pop_due(now) {
            context.io.reply(request, listing.into());
        }
        if self.last_retry_time + RETRY_SPACING <= now
            && let Some(agent) = self.retries.pop_due(now)
        {
            self.last_retry_time = now;
            self.send_update(context, identity, agent);
        }
        self.searches.flush(context, pins);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let retry_time =
            self.retries.next().map(|time| time.max(self.last_retry_time + RETRY_SPACING));
        [self.unconfirmed.next_deadline(), self.searches.next_timeout(), retry_time]
            .into_iter()
            .flatten()
            .min()
    }

    fn set_card(
        &mut self,
        context: &mut Context,
        identity: &mut Identity,
        request: RequestId,
        name: Name,
        card: Option<CardRequest>,
    ) -> Result<(), ApiError> {
        let agent = identity.require_agent(&name)?.id();
        // The times order an agent's changes, even if the clock steps back.
        let next_time = get_change_time(&context.io.store, agent)
            .map(|time| Timestamp(time.0.saturating_add(1)));
        let changed_at = context.io.now.wall.max(next_time.unwrap_or_default());
        let content = card.map(|CardRequest { title, description, tags, details }| CardContent {
            title,
            description,
            tags,
            details: details.map(|details| details.to_string()),
            chain: None,
            published_at: changed_at,
        });
        if let Some(Err(error)) = content.as_ref().map(CardContent::check_limits) {
            return Err(ApiError::new(ErrorCode::InvalidRequest, error.to_string()));
        }
        store_change(&mut context.io.store, agent, &content, changed_at);
        let listing = Listing { agent: name, card: content.map(describe_card), confirmed: false };
        identity.prioritize_attach(agent);
        self.next_tag += 1;
        let tag = self.next_tag;
        self.new_tags.insert(agent, tag);
        self.send_update(context, identity, agent);
        let deadline = context.io.now.monotonic + CONFIRMATION_TIMEOUT;
        self.unconfirmed.insert(request, vec![agent], deadline, listing);
        Ok(())
    }

    /// An agent that is not attached sends nothing until it is.
    fn send_update(&mut self, context: &mut Context, identity: &Identity, agent: AgentId) {
        let Some(attached) = identity.get_attached(agent) else { return };
        let entry = match context.io.store.get(&OWN_CARDS, &agent) {
            None => return,
            Some(Some(content)) => {
                let content =
                    CardContent { chain: identity.keys.get_chain(agent).cloned(), ..content };
                let card = Card::sign(agent, attached.tip, content, attached.signing_key);
                DirectoryEntry::Published(Box::new(card))
            }
            Some(None) => {
                let time = get_change_time(&context.io.store, agent);
                DirectoryEntry::Withdrawn(time.unwrap_or(context.io.now.wall))
            }
        };
        let new_tag = self.new_tags.get(&agent).copied();
        let (tag, is_new) = (new_tag.unwrap_or(0), new_tag.is_some());
        context.io.send(attached.link, DirectoryFrame::Update { tag, agent, entry, is_new });
        self.retries.set(agent, context.io.now.monotonic + RETRY_INTERVAL);
    }

    /// Takes over a change that a restore has erased. The stored card replaces one that a thief or
    /// the hub may have written.
    fn adopt_entry(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        agent: AgentId,
        entry: DirectoryEntry,
    ) {
        let (store, changed_at) = (&mut context.io.store, entry.changed_at());
        if self.new_tags.contains_key(&agent)
            || get_change_time(store, agent).is_none_or(|time| changed_at <= time)
        {
            return;
        }
        match entry {
            DirectoryEntry::Withdrawn(_) => store_change(store, agent, &None, changed_at),
            DirectoryEntry::Published(card) if is_own_card(store, identity, agent, &card) => {
                store_change(store, agent, &Some(card.content), changed_at);
            }
            DirectoryEntry::Published(_) => {
                self.next_tag += 1;
                self.new_tags.insert(agent, self.next_tag);
            }
        }
        self.send_update(context, identity, agent);
    }
}

fn get_change_time(store: &Store, agent: AgentId) -> Option<Timestamp> {
    let published_at = store.get(&OWN_CARDS, &agent)?.map(|content| content.published_at);
    published_at.or_else(|| store.get(&WITHDRAWAL_TIMES, &agent))
}

fn store_change(store: &mut Store, agent: AgentId, content: &Option<CardContent>, time: Timestamp) {
    store.put(&OWN_CARDS, &agent, content);
    match content {
        Some(_) => store.delete(&WITHDRAWAL_TIMES, &agent),
        None => store.put(&WITHDRAWAL_TIMES, &agent, &time),
    }
}

/// Whether a key of `agent` signed `card`, and no emergency rotation has revoked that key.
fn is_own_card(store: &Store, identity: &Identity, agent: AgentId, card: &Card) -> bool {
    let events = identity.read_log(store, agent, card.tip.sequence_number, usize::MAX);
    let Some((signer, later_events)) = events.split_first() else { return false };
    (card.agent, card.tip) == (agent, signer.tip())
        && card.content.check_limits().is_ok()
        && card.verify_signature(signer.signing_key())
        && later_events.iter().all(|event| {
            event
                .verify_statement()
                .is_some_and(|statement| statement.reason != RotationReason::Emergency)
        })
}

fn describe_card(content: CardContent) -> CardInfo {
    let CardContent { title, description, tags, details, published_at, .. } = content;
    let details = details.and_then(|text| parse_untrusted_json(&text).ok());
    CardInfo { title, description, tags, details, published_at }
}
