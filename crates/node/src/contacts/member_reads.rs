//! Reads the node's access list from single hubs, which may have what the logs of its groups lack: the
//! log of a group that it has joined since its backup or has left, or entries from a lost log.
//!
//! A restore can erase the invitation for such a group, so these reads use unauthenticated links.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::access::{AccessCursor, AccessFrame};
use zoweave_protocol::{Digest, HubId, Instant};
use zoweave_runtime::federation::find_last_group;
use zoweave_runtime::{LinkId, Store, Timers};

use super::start_up::is_restored;
use crate::Context;
use crate::identity::Identity;
use crate::links::{self, Links};

const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Applies instead without a known restore, since nothing then waits for a hub that has failed.
const BACKGROUND_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A link that has carried no page for this long is closed.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct MemberReads {
    readers: BTreeMap<HubId, ListReader>,
    /// The timeout of a reader's link, or else the time of its next dial.
    timers: Timers<HubId>,
    /// The remaining cosigners of the removed hubs for which the node has an invitation.
    former_cosigners: Vec<HubId>,
    /// The federation's version and the number of invitations from which `former_cosigners` derives.
    selection_version: Option<(u32, usize)>,
}

#[derive(Default)]
struct ListReader {
    link: Option<LinkId>,
    after: Option<AccessCursor>,
    is_finished: bool,
    has_failed: bool,
}

impl MemberReads {
    fn add_group(&mut self, context: &Context, home: HubId) {
        self.add_readers(context, list_members(context, home));
    }

    /// After a forced move, only a removed hub's cosigners have the list.
    fn add_invited_groups(&mut self, context: &Context, identity: &Identity) {
        let (federation, invitations) = (&context.federation, identity.keys.secrets.invitations());
        let version = (federation.version(), invitations.len());
        if self.selection_version.replace(version) == Some(version) {
            return;
        }
        let hubs = invitations.iter().map(|invitation| invitation.hub);
        self.former_cosigners = (hubs.clone())
            .filter(|&hub| federation.get_group(hub).is_none())
            .filter_map(|hub| find_last_group(&context.io.store, hub))
            .flat_map(|group| Vec::from_iter(group.members()))
            .filter(|&member| federation.get_hub(member).is_some())
            .collect();
        self.add_readers(context, self.former_cosigners.clone().into_iter());
        hubs.for_each(|hub| self.add_group(context, hub));
    }

    /// Whether each hub of the federation that was asked has returned its whole list.
    pub fn has_read_all(&self, context: &Context) -> bool {
        let mut readers = self.readers.iter();
        readers
            .all(|(&hub, reader)| reader.is_finished || context.federation.get_hub(hub).is_none())
    }

    /// Whether each member of the group of `home` has returned its list or has failed.
    pub fn has_tried_group(&self, context: &Context, home: HubId) -> bool {
        list_members(context, home).all(|hub| {
            self.readers.get(&hub).is_some_and(|reader| reader.is_finished || reader.has_failed)
        })
    }

    /// Returns a former cosigner that has neither returned its list nor failed, if the node is restored.
    pub fn find_awaited_cosigner(&self, store: &Store) -> Option<HubId> {
        let hub = self.former_cosigners.iter().copied().find(|hub| {
            self.readers.get(hub).is_some_and(|reader| !reader.is_finished && !reader.has_failed)
        });
        hub.filter(|_| is_restored(store))
    }

    fn add_readers(&mut self, context: &Context, members: impl Iterator<Item = HubId>) {
        for member in members {
            self.readers.entry(member).or_insert_with(|| {
                self.timers.set(member, context.io.now.monotonic);
                ListReader::default()
            });
        }
    }

    /// Whether each member of the group of `home` has returned its list or has failed. Unless all agents
    /// have left `home`, it and a majority must have returned it. That holds for a hub outside the federation.
    pub fn has_read_group(&self, context: &Context, identity: &Identity, home: HubId) -> bool {
        let is_finished =
            |hub: &HubId| self.readers.get(hub).is_some_and(|reader| reader.is_finished);
        let members = Vec::from_iter(list_members(context, home));
        let finished_count = members.iter().copied().filter(is_finished).count();
        self.has_tried_group(context, home)
            && (members.is_empty()
                || (is_finished(&home) && 2 * finished_count > members.len())
                || have_all_agents_left(context, identity, home))
    }

    pub fn cancel_reads(&mut self, context: &mut Context) {
        let readers = std::mem::take(self).readers.into_values();
        readers.filter_map(|reader| reader.link).for_each(|link| context.io.close(link));
    }

    /// Requests the page after `next`. Returns false if `link` belongs to no reader.
    pub fn record_page(
        &mut self,
        context: &mut Context,
        link: LinkId,
        list: Digest,
        next: Option<AccessCursor>,
    ) -> bool {
        let Some((hub, reader)) = self.find_reader(link) else { return false };
        (reader.after, reader.is_finished) = (next, next.is_none());
        if reader.is_finished {
            reader.link = None;
            self.timers.cancel(&hub);
            context.io.close(link);
        } else {
            self.request_page(context, hub, list);
        }
        true
    }

    pub fn handle_link_closed(&mut self, context: &Context, link: LinkId) {
        if let Some((hub, reader)) = self.find_reader(link) {
            (reader.link, reader.has_failed) = (None, true);
            let is_restored = is_restored(&context.io.store);
            let delay = if is_restored { RETRY_DELAY } else { BACKGROUND_RETRY_DELAY };
            self.timers.set(hub, context.io.now.monotonic + delay);
        }
    }

    /// Reads `list`. Returns a hub for which a restored node must wait.
    pub fn flush(
        &mut self,
        context: &mut Context,
        links: &Links,
        identity: &Identity,
        list: Digest,
    ) -> Option<HubId> {
        self.add_invited_groups(context, identity);
        let foreign_hubs = &identity.keys.foreign_hubs;
        foreign_hubs.iter().for_each(|&hub| self.add_group(context, hub));
        let now = context.io.now.monotonic;
        while let Some(hub) = self.timers.pop_due(now) {
            if let Some(link) = self.readers[&hub].link {
                context.io.close(link);
                self.handle_link_closed(context, link);
            } else {
                self.request_page(context, hub, list);
            }
        }
        (foreign_hubs.iter().copied())
            .find(|&hub| !links.has_invitation(hub) && !self.has_read_group(context, identity, hub))
            .filter(|_| is_restored(&context.io.store))
            .or_else(|| self.find_awaited_cosigner(&context.io.store))
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }

    fn find_reader(&mut self, link: LinkId) -> Option<(HubId, &mut ListReader)> {
        let mut readers = self.readers.iter_mut();
        readers.find(|(_, reader)| reader.link == Some(link)).map(|(hub, reader)| (*hub, reader))
    }

    fn request_page(&mut self, context: &mut Context, hub: HubId, list: Digest) {
        let reader = self.readers.entry(hub).or_default();
        reader.link = reader.link.or_else(|| links::dial_hub(context, hub));
        if let Some(link) = reader.link {
            let request = AccessFrame::ReadPage { list, after: reader.after };
            context.io.send_early(link, EarlyFrame::new(request));
        }
        self.timers.set(hub, context.io.now.monotonic + PAGE_TIMEOUT);
    }
}

/// Whether the node knows each agent's whole log, and none ends at `hub`. The node has then written
/// the list of `hub` to the hubs that its agents moved to.
fn have_all_agents_left(context: &Context, identity: &Identity, hub: HubId) -> bool {
    identity.keys.has_all_agents
        && identity.list_agents().all(|agent| {
            let controller = agent.controller;
            let has_complete_log = agent.is_attached()
                || controller.is_blocked()
                || (controller.needs_secret()
                    && controller.recovery().is_some_and(|recovery| recovery.has_complete_log()));
            let foreign_hub = identity.keys.find_foreign_hub(context, agent.id());
            controller.is_permanently_inactive()
                || (has_complete_log && foreign_hub.unwrap_or(controller.witness_group()) != hub)
        })
}

fn list_members(context: &Context, home: HubId) -> impl Iterator<Item = HubId> {
    context.federation.get_group(home).into_iter().flat_map(|group| group.members())
}
