//! Publishes the node's agents' cards, and searches the hubs' directories.
//!
//! The node owns each card. It signs and sends it again at every attach, so the listing follows
//! rotations, moves and restores of the hub. It repeats a withdrawal for the same reason.

mod search;

use std::time::Duration;

use zoweave_client::types::{ApiError, CardInfo, CardRequest, ErrorCode, Listing};
use zoweave_protocol::card::{Card, CardContent};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::json::parse_untrusted_json;
use zoweave_protocol::wire::DirectoryFrame;
use zoweave_protocol::{AgentId, Instant, Name};
use zoweave_runtime::scheduling::Waiters;
use zoweave_runtime::{RequestId, Table};

use self::search::Searches;
use crate::command::DirectoryCommand;
use crate::identity::Identity;
use crate::links::Links;
use crate::pins::Pins;
use crate::{Context, Event, table_ids};

/// How long a command waits for the hub to store the change.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// `None` records a withdrawal. An agent that never published has no row.
const OWN_CARDS: Table<AgentId, Option<CardContent>> = Table::new(table_ids::OWN_CARDS);

#[derive(Default)]
pub(crate) struct Directory {
    searches: Searches,
    /// The commands that wait for the hub, by the tag of their update.
    unconfirmed: Waiters<u64, Listing>,
    /// The tag of each update that waits for its agent's attach.
    unsent_tags: HashMap<AgentId, u64>,
    next_tag: u64,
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
                self.searches.start_search(context, links, request, search)
            }
        };
        if let Err(error) = result {
            context.io.reply(request, error.into());
        }
    }

    pub fn handle_frame(&mut self, context: &mut Context, frame: DirectoryFrame) {
        match frame {
            DirectoryFrame::Updated { tag } => {
                for request in self.unconfirmed.list_requests(&tag) {
                    let listing =
                        self.unconfirmed.remove(request).expect("the request was just listed");
                    context.io.reply(request, Listing { confirmed: true, ..listing }.into());
                }
            }
            DirectoryFrame::Found { tag, page } => self.searches.handle_page(tag, page),
            DirectoryFrame::Update { .. } | DirectoryFrame::Search { .. } => {}
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, identity: &Identity, event: &Event) {
        match *event {
            Event::AgentAttached { agent } => {
                if let Some(content) = context.io.store.get(&OWN_CARDS, &agent) {
                    self.send_update(context, identity, agent, content);
                }
            }
            Event::LookupFinished { agent } => self.searches.handle_lookup_finished(agent),
            _ => {}
        }
    }

    pub fn flush(&mut self, context: &mut Context, pins: &mut Pins) {
        while let Some((request, listing)) = self.unconfirmed.pop_due(context.io.now.monotonic) {
            context.io.reply(request, listing.into());
        }
        self.searches.flush(context, pins);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.unconfirmed.next_deadline().into_iter().chain(self.searches.next_timeout()).min()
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
        let content = card.map(|CardRequest { title, description, tags, details }| CardContent {
            title,
            description,
            tags,
            details: details.map(|details| details.to_string()),
            published_at: context.io.now.wall,
        });
        if let Some(Err(error)) = content.as_ref().map(CardContent::check_limits) {
            return Err(ApiError::new(ErrorCode::InvalidRequest, error.to_string()));
        }
        context.io.store.put(&OWN_CARDS, &agent, &content);
        let listing =
            Listing { agent: name, card: content.clone().map(describe_card), confirmed: false };
        identity.prioritize_attach(agent);
        let tag = self.send_update(context, identity, agent, content);
        let deadline = context.io.now.monotonic + CONFIRMATION_TIMEOUT;
        self.unconfirmed.insert(request, vec![tag], deadline, listing);
        Ok(())
    }

    /// Returns the update's tag. An agent that is not attached sends nothing until it is.
    fn send_update(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        agent: AgentId,
        content: Option<CardContent>,
    ) -> u64 {
        self.next_tag += 1;
        let tag = self.unsent_tags.swap_remove(&agent).unwrap_or(self.next_tag);
        if let Some(attached) = identity.get_attached(agent) {
            let card = content.map(|content| {
                Box::new(Card::sign(agent, attached.tip, content, attached.signing_key))
            });
            context.io.send(attached.link, DirectoryFrame::Update { tag, agent, card });
        } else {
            self.unsent_tags.insert(agent, tag);
        }
        tag
    }
}

fn describe_card(content: CardContent) -> CardInfo {
    let CardContent { title, description, tags, details, published_at } = content;
    let details = details.and_then(|text| parse_untrusted_json(&text).ok());
    CardInfo { title, description, tags, details, published_at }
}
