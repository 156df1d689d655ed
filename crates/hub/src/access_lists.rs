//! Serves each node's sealed access list from the quorum log of its group.
//!
//! The primary answers a read or a write once a later batch is confirmed. So a deposed primary answers
//! nothing, and a view change loses no answered write. docs/protocol/access-lists.md gives the rules.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use zoweave_protocol::limits::TARGET_BATCH_BYTES;
use zoweave_protocol::wire::access::{
    AccessCursor, AccessFrame, COMPLETION_MARKER, MAX_ACCESS_ENTRY_BYTES, SealedEntry,
};
use zoweave_protocol::wire::feed::MAX_RECORD_BYTES;
use zoweave_protocol::wire::{EarlyFrame, LinkError, split_into_batches};
use zoweave_protocol::{Digest, HubId, InvitationId};
use zoweave_runtime::{LinkId, Store};

use crate::access_pages::{
    MemberCopy, Page, compute_page_index, derive_key_range, derive_page_key, scan_retained_entries,
};
use crate::access_relay::{AccessRelay, PageRequest};
use crate::event::BatchIndex;
use crate::limits::Limit;
use crate::links::LinkRole;
use crate::lookup::Limiter;
use crate::views::{RecordKind, Views, measure_value};
use crate::{Context, Event};

/// An answer to `ReadPage` ends once it has this many entries.
const MIN_PAGE_ENTRY_COUNT: usize = 256;
/// A node's batches are smaller, since an entry takes over 32 bytes.
const MAX_WRITE_ENTRY_COUNT: usize = TARGET_BATCH_BYTES / 32;
/// Per link. A node has one request for each of its lists, and further ones after a change of its key.
const MAX_REQUEST_COUNT: usize = 64;
/// About four times the size of 100,000 rules.
const MAX_INVITATION_BYTES: u64 = 64 << 20;
/// A batch costs about as much as this many reads.
const READS_PER_REQUEST: usize = 16;

#[derive(Default)]
pub(crate) struct AccessLists {
    /// Only the links with unanswered requests.
    links: BTreeMap<LinkId, NodeLink>,
    /// Whether a request may have become executable.
    is_due: bool,
    relay: AccessRelay,
}

struct NodeLink {
    home: HubId,
    invitation: InvitationId,
    /// Oldest first.
    requests: VecDeque<Request>,
}

struct Request {
    number: u64,
    list: Digest,
    /// Absent in a read.
    entries: Option<Vec<SealedEntry>>,
    /// The batch that the answer awaits, and whether it has all of `entries`.
    execution: Option<(BatchIndex, bool)>,
}

impl AccessLists {
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        (views, limiter): (&Views, &mut Limiter),
        link: LinkId,
        frame: AccessFrame,
    ) {
        let role = context.links.get_role(link);
        let (number, list, copy_token, entries) = match frame {
            AccessFrame::Read { number, list, copy_token } => (number, list, copy_token, None),
            AccessFrame::Write { number, list, copy_token, entries } => {
                (number, list, copy_token, Some(entries))
            }
            AccessFrame::ReadMemberPage { member, list, after } if role == Some(LinkRole::Node) => {
                return self.relay.start_read(context, link, member, PageRequest { list, after });
            }
            AccessFrame::ForwardedRead { reader, list, after }
                if matches!(role, Some(LinkRole::InboundHub(_))) =>
            {
                let (entries, next) = read_local_page(&context.io.store, views, list, after);
                let page = AccessFrame::ForwardedPage { reader, list, entries, next };
                return context.io.send_early(link, EarlyFrame::new(page));
            }
            AccessFrame::ForwardedPage { reader, list, entries, next }
                if let Some(LinkRole::OutboundHub(hub)) = role =>
            {
                return self.relay.relay_page(context, (LinkId(reader), hub, list), entries, next);
            }
            AccessFrame::ReadPage { list, after } if limiter.admit_request(context, link, 1) => {
                let (entries, next) = read_local_page(&context.io.store, views, list, after);
                let page = AccessFrame::Page { entries, next };
                limiter.charge_reply(context, link, &page);
                return context.io.send_early(link, EarlyFrame::new(page));
            }
            // The node continues from its cursor on its next link.
            AccessFrame::ReadPage { .. } => return context.io.close(link),
            AccessFrame::RevokeInvitation { home, revocation } => {
                return context.handle_direct_revocation(link, home, revocation);
            }
            _ => return context.reject_frame(link, "Access"),
        };
        let request = Request { number, list, entries, execution: None };
        self.add_request(context, link, request, copy_token);
    }

    pub fn handle_event(&mut self, context: &mut Context, views: &Views, event: &Event) {
        self.relay.handle_event(context, event);
        match *event {
            Event::LinkClosed { link } => _ = self.links.remove(&link),
            Event::ViewChanged { .. } => self.is_due = true,
            // A later view of this hub executes them again.
            Event::PrimaryEnded { home } => {
                let nodes = self.links.values_mut().filter(|node| node.home == home);
                nodes.flat_map(|node| &mut node.requests).for_each(|it| it.execution = None);
                self.is_due = true;
            }
            Event::BatchConfirmed { home, batch } => self.links.retain(|&link, node| {
                if node.home == home {
                    node.send_answers(context, views, link, batch);
                }
                !node.requests.is_empty()
            }),
            _ => {}
        }
    }

    pub fn flush(&mut self, context: &mut Context, views: &mut Views) {
        if !std::mem::take(&mut self.is_due) {
            return;
        }
        for NodeLink { home, invitation, requests } in self.links.values_mut() {
            if views.get_serving_view(*home).is_none() {
                continue;
            }
            for request in requests.iter_mut().filter(|request| request.execution.is_none()) {
                let is_stored = request.entries.as_ref().is_none_or(|entries| {
                    write_entries(context, views, (*home, *invitation), request.list, entries)
                });
                let batch = views.require_batch(context.io.now.monotonic, *home);
                request.execution = batch.map(|batch| (batch, is_stored));
            }
        }
    }

    fn add_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        request: Request,
        copy_token: Option<Digest>,
    ) {
        let home = context.links.get_node_home(link);
        let invitation = home.and_then(|home| context.links.get_invitation_from(home, link));
        let Some((home, invitation)) = home.zip(invitation) else {
            return context.reject_frame(link, "Access");
        };
        let entries = request.entries.as_deref().unwrap_or_default();
        let length = entries.iter().map(|entry| entry.ciphertext.len()).max().unwrap_or(0);
        let request_count = 1 + self.links.get(&link).map_or(0, |node| node.requests.len());
        let check =
            LinkError::check_limit("bytes in an access entry", length, MAX_ACCESS_ENTRY_BYTES)
                .and(LinkError::check_limit("access entries", entries.len(), MAX_WRITE_ENTRY_COUNT))
                .and(LinkError::check_limit("access requests", request_count, MAX_REQUEST_COUNT));
        if let Err(error) = check {
            context.reject_link(link, error);
        } else if context.charge_reads(link, READS_PER_REQUEST + entries.len()) {
            if let Some(token) = copy_token {
                let copy = MemberCopy::new(request.list, home, invitation, token);
                return serve_member_copy(context, link, &copy, request);
            }
            let node = NodeLink { home, invitation, requests: VecDeque::new() };
            self.links.entry(link).or_insert(node).requests.push_back(request);
            self.is_due = true;
        }
    }
}

impl NodeLink {
    fn send_answers(
        &mut self,
        context: &mut Context,
        views: &Views,
        link: LinkId,
        batch: BatchIndex,
    ) {
        let is_confirmed =
            |request: &mut Request| request.execution.is_some_and(|(awaited, _)| awaited <= batch);
        while let Some(Request { number, list, entries, execution }) =
            self.requests.pop_front_if(is_confirmed)
        {
            if entries.is_some() {
                let is_stored = execution.is_some_and(|(_, is_stored)| is_stored);
                let answer = AccessFrame::Written { number, is_stored };
                context.io.send_early(link, EarlyFrame::new(answer));
                continue;
            }
            let entries = self.read_list(&context.io.store, views, list);
            if !send_entries(context, link, number, entries) {
                return self.requests.clear();
            }
        }
    }

    /// Returns the entries of this link's invitation in the log, and all others.
    fn read_list(
        &self,
        store: &Store,
        views: &Views,
        list: Digest,
    ) -> (Vec<SealedEntry>, Vec<SealedEntry>) {
        let (mut own, mut others) = (Vec::new(), Vec::new());
        for (_, record) in views.scan_records(store, self.home, derive_key_range(list)) {
            let entries = if record.owner == self.invitation { &mut own } else { &mut others };
            entries.extend(Page::from_record(list, Some(&record)).into_entries());
        }
        if !own.contains(&COMPLETION_MARKER) {
            others.extend(scan_retained_entries(store, list, None, usize::MAX).map(|row| row.1));
        }
        (own, others)
    }
}

fn serve_member_copy(context: &mut Context, link: LinkId, copy: &MemberCopy, request: Request) {
    let Request { number, entries, .. } = request;
    let Some(entries) = entries else {
        send_entries(context, link, number, copy.read_entries(&context.io.store));
        return;
    };
    let Some(payer) = context.links.get_invitation(link) else { return };
    let results = entries.iter().map(|entry| copy.write_entry(&mut context.io.store, payer, entry));
    let result = results.fold(Ok(()), Result::and);
    if let Err(error) = &result {
        tracing::warn!(invitation = %payer, %error, "cannot store a node's access entry");
    }
    context.io.send(link, AccessFrame::Written { number, is_stored: result.is_ok() });
}

/// Answers the read `number`. Returns false if it has closed `link` instead.
fn send_entries(
    context: &mut Context,
    link: LinkId,
    number: u64,
    (own, others): (Vec<SealedEntry>, Vec<SealedEntry>),
) -> bool {
    if !context.charge_reads(link, own.len() + others.len()) {
        return false;
    }
    let own = split_into_batches(own).map(|entries| (entries, true, false));
    let others = split_into_batches(others).map(|entries| (entries, false, false));
    for (entries, is_own, is_last) in own.chain(others).chain([(Vec::new(), false, true)]) {
        let answer = AccessFrame::Entries { number, entries, is_own, is_last };
        context.io.send_early(link, EarlyFrame::new(answer));
    }
    true
}

/// Returns whether all entries were within the limits. A page that does not grow always is.
fn write_entries(
    context: &mut Context,
    views: &mut Views,
    (home, invitation): (HubId, InvitationId),
    list: Digest,
    entries: &[SealedEntry],
) -> bool {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|entry| entry.slot);
    let mut usage = views.measure_records(home, RecordKind::AccessPage, invitation);
    let group_quota = context.config.quotas.group_bytes.0 / 2;
    let mut is_stored = true;
    for entries in entries
        .chunk_by(|first, second| compute_page_index(first.slot) == compute_page_index(second.slot))
    {
        let key = derive_page_key(list, invitation, compute_page_index(entries[0].slot));
        let record = views.read_record(&context.io.store, home, key);
        let mut page = Page::from_record(list, record.as_ref());
        entries.iter().for_each(|entry| page.merge_entry(entry));
        let (old_value, value) =
            (record.map(|it| it.value).unwrap_or_default(), page.encode_value());
        let growth = measure_value(&value).saturating_sub(measure_value(&old_value));
        // An invitation takes no more than it leaves, so that none fills the group's quota.
        let owner_quota = group_quota.saturating_sub(usage.total_bytes).min(MAX_INVITATION_BYTES);
        if growth > 0
            && (value.len() > MAX_RECORD_BYTES
                || usage.owner_bytes + growth > owner_quota
                || context.io.store.check_levels([], growth).is_err())
        {
            is_stored = false;
        } else if value != old_value {
            usage.add_bytes(growth);
            views.write_record(context.io.now.monotonic, home, key, invitation, value);
        }
    }
    if !is_stored {
        let detail =
            format!("no space for the access list of invitation {invitation} of hub {home}");
        context.report_limit(Limit::GroupBytes, detail);
    }
    is_stored
}

/// Continues through this hub's copies of the list: those in its logs, and then the retained entries.
fn read_local_page(
    store: &Store,
    views: &Views,
    list: Digest,
    after: Option<AccessCursor>,
) -> (Vec<SealedEntry>, Option<AccessCursor>) {
    let (mut entries, range) = (Vec::new(), derive_key_range(list));
    let (first_home, first_start, retained_after) = match after {
        None => (Some(HubId::MIN), Bound::Included(*range.start()), None),
        Some(AccessCursor::Log { home, key }) if range.contains(&key) => {
            (Some(home), Bound::Excluded(key), None)
        }
        Some(AccessCursor::Log { .. }) => (None, Bound::Unbounded, None),
        Some(AccessCursor::Retained { writer, slot }) => {
            (None, Bound::Unbounded, Some((writer.0, slot)))
        }
    };
    let mut homes = Vec::from_iter(views.list_homes());
    homes.retain(|home| first_home.is_some_and(|first| first <= *home));
    homes.sort();
    for home in homes {
        let start =
            if Some(home) == first_home { first_start } else { Bound::Included(*range.start()) };
        for (key, record) in views.scan_records(store, home, (start, Bound::Included(*range.end())))
        {
            entries.extend(Page::from_record(list, Some(&record)).into_entries());
            if entries.len() >= MIN_PAGE_ENTRY_COUNT {
                return (entries, Some(AccessCursor::Log { home, key }));
            }
        }
    }
    let rows =
        Vec::from_iter(scan_retained_entries(store, list, retained_after, MIN_PAGE_ENTRY_COUNT));
    let last_row = rows.get(MIN_PAGE_ENTRY_COUNT - 1);
    let next = last_row
        .map(|&((writer, slot), _)| AccessCursor::Retained { writer: InvitationId(writer), slot });
    entries.extend(rows.into_iter().map(|(_, entry)| entry));
    (entries, next)
}
