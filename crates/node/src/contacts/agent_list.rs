//! Reads the access list that the node's lost store may have written under an agent's keys.
//!
//! A node that has never had its rotation secret derives its access key from the current keys of its
//! agent with the lowest id. That agent cannot rotate meanwhile, so its recovery replaces those keys.

use std::collections::BTreeMap;

use zoweave_protocol::AgentId;
use zoweave_protocol::key_log::AgentKeys;
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::access::{AccessFrame, AccessKey};
use zoweave_runtime::{LinkId, Store, Table};

use super::group_reads::GroupReads;
use super::replication::has_entry;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::links::Links;
use crate::{Context, read_stored_keys, table_ids};

/// The lowest id of a recovered agent, and the key of its list until that has been read.
const AGENT_LIST: Table<(), (AgentId, Option<AccessKey>)> =
    Table::new(table_ids::AGENT_ACCESS_LIST);

#[derive(Default)]
pub(super) struct AgentList {
    key: Option<AccessKey>,
    group_reads: GroupReads,
    /// By link to a primary, whether it has returned its own copy.
    primary_reads: BTreeMap<LinkId, bool>,
    entries: Vec<AccessEntry>,
}

/// Returns the access key of a node without a rotation secret.
pub(super) fn derive_agent_key(store: &Store) -> Option<AccessKey> {
    let agents = read_stored_keys(store).into_iter();
    // A retired agent never recovers.
    let agent = agents
        .min_by_key(|agent| (agent.key_state.next_key_digest.is_none(), agent.key_state.agent))?;
    Some(AccessKey::derive_from_agent_keys(&agent.keys))
}

/// Schedules a read of the list of `keys`, which the recovery of `agent` replaces.
pub(crate) fn record_recovered_keys(store: &mut Store, agent: AgentId, keys: &AgentKeys) {
    if store.get(&AGENT_LIST, &()).is_none_or(|(lowest_id, _)| agent < lowest_id) {
        store.put(&AGENT_LIST, &(), &(agent, Some(AccessKey::derive_from_agent_keys(keys))));
    }
}

impl AgentList {
    pub fn is_pending(&self) -> bool {
        self.key.is_some()
    }

    pub fn load_key(&mut self, store: &Store) {
        let key = store.get(&AGENT_LIST, &()).and_then(|(_, key)| key);
        if key.as_ref().map(AccessKey::derive_list_id)
            != self.key.as_ref().map(AccessKey::derive_list_id)
        {
            *self = Self { key, ..Self::default() };
        }
    }

    /// A primary relays one read per member, so the read of another list has replaced this one.
    pub fn restart_read(&mut self) {
        self.group_reads = GroupReads::default();
    }

    pub fn handle_frame(&mut self, context: &mut Context, link: LinkId, frame: &AccessFrame) {
        let Some(key) = &self.key else { return };
        let entries = match *frame {
            AccessFrame::Entries { list, ref entries, is_last } if list == key.derive_list_id() => {
                *self.primary_reads.entry(link).or_default() |= is_last;
                entries
            }
            AccessFrame::MemberPage { member, list, ref entries, next }
                if list == key.derive_list_id() =>
            {
                self.group_reads.record_page(context, (link, member, list), next);
                entries
            }
            _ => return,
        };
        self.entries
            .extend(entries.iter().filter_map(|sealed| key.open_entry::<AccessEntry>(sealed)));
    }

    /// Returns the list's entries once a majority of the group has returned it, unless it is revoked.
    pub fn flush(&mut self, context: &mut Context, links: &Links) -> Option<Vec<AccessEntry>> {
        let list = self.key.as_ref()?.derive_list_id();
        for (link, _) in links.list_member_links().filter(|(_, is_primary)| *is_primary) {
            self.primary_reads.entry(link).or_insert_with(|| {
                context.io.send_early(link, EarlyFrame::new(AccessFrame::Read { list }));
                false
            });
        }
        let is_merged = |link| self.primary_reads.get(&link) == Some(&true);
        self.group_reads.flush(context, links, list, is_merged);
        if !self.group_reads.is_complete() {
            return None;
        }
        let (store, entries) = (&mut context.io.store, std::mem::take(self).entries);
        let (agent, _) = store.get(&AGENT_LIST, &())?;
        store.put(&AGENT_LIST, &(), &(agent, None));
        let revocation = AccessChange::RevokedList(list);
        let is_revoked =
            has_entry(store, &revocation) || entries.iter().any(|entry| entry.change == revocation);
        (!is_revoked).then_some(entries)
    }
}
