//! Forwards the stored access lists to this hub's cosigners after a change of its group. A running node
//! writes its list to a new cosigner itself, but a stopped one cannot.

use std::collections::BTreeMap;

use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::access::AccessFrame;
use zoweave_protocol::{Digest, HubId};
use zoweave_runtime::{LinkId, Table};

use crate::access_lists::{EntryKey, build_backfill_writes};
use crate::{Context, Event, table_ids};

/// The `reader` of the `ForwardedRead` that ends a page. Its answer follows the commit of that page.
pub(crate) const BACKFILL_READER: u64 = u64::MAX;

/// The latest version of this hub's group whose cosigners have all stored the lists.
const BACKFILLED_VERSION: Table<(), u32> = Table::new(table_ids::ACCESS_BACKFILL_VERSION);

#[derive(Default)]
pub(crate) struct AccessBackfill {
    group_version: u32,
    /// The cosigners that have not acknowledged the last page.
    transfers: BTreeMap<HubId, Transfer>,
}

#[derive(Default)]
struct Transfer {
    /// The last row that the cosigner has acknowledged.
    cursor: Option<EntryKey>,
    /// The link of the unacknowledged page, and the cursor after it unless it is the last page.
    pending_page: Option<(LinkId, Option<EntryKey>)>,
}

impl AccessBackfill {
    pub fn handle_event(&mut self, context: &mut Context, event: &Event) {
        if matches!(event, Event::FederationChanged | Event::PeerConnected { .. }) {
            self.update_group(context);
            self.send_pages(context);
        }
    }

    pub fn handle_acknowledgement(&mut self, context: &mut Context, link: LinkId) {
        let had_transfers = !self.transfers.is_empty();
        self.transfers.retain(|_, transfer| {
            let page = transfer.pending_page.take_if(|(page_link, _)| *page_link == link);
            let Some((_, cursor)) = page else { return true };
            transfer.cursor = cursor;
            cursor.is_some()
        });
        if had_transfers && self.transfers.is_empty() {
            context.io.store.put(&BACKFILLED_VERSION, &(), &self.group_version);
        }
        self.send_pages(context);
    }

    fn update_group(&mut self, context: &Context) {
        let group = context.federation.get_group(context.hub_id);
        let Some(group) = group.filter(|group| group.version != self.group_version) else { return };
        self.group_version = group.version;
        if context.io.store.get(&BACKFILLED_VERSION, &()).unwrap_or(1) != group.version {
            self.transfers =
                group.cosigners.iter().map(|&hub| (hub, Transfer::default())).collect();
        }
    }

    /// Also repeats each page whose link has closed. The witness keeps the cosigners connected.
    fn send_pages(&mut self, context: &mut Context) {
        for (&cosigner, transfer) in &mut self.transfers {
            if let Some(link) = context.links.get_outbound_link(cosigner)
                && transfer.pending_page.is_none_or(|(page_link, _)| page_link != link)
            {
                let (writes, cursor) = build_backfill_writes(&context.io.store, transfer.cursor);
                let (reader, list) = (BACKFILL_READER, Digest::MIN);
                let read = AccessFrame::ForwardedRead { reader, list, after: None };
                for frame in writes.into_iter().chain([read]) {
                    context.io.send_early(link, EarlyFrame::new(frame));
                }
                transfer.pending_page = Some((link, cursor));
            }
        }
    }
}
