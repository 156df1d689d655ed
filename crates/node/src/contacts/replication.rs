//! Keeps a restore from undoing a change of the access rules, or the revocation of a token.
//!
//! Each change is in the store, in the journal and at the node's hubs. Whichever has the latest
//! revision supplies it to the others. docs/protocol/access-lists.md specifies the frames.

use std::collections::BTreeMap;
use std::io;

use zoweave_client::types::{AccessRule, Address, ApiError, ErrorCode};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::access::{AccessFrame, AccessKey};
use zoweave_protocol::wire::{EarlyFrame, split_into_batches};
use zoweave_protocol::{AlertKind, HubId};
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::{LinkId, RequestId, Table};

use super::access::format_selector;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::identity::Identity;
use crate::links::Links;
use crate::{Context, Event, Reply, table_ids};

/// By subject, the latest change of each.
const ENTRIES: Table<String, AccessEntry> = Table::new(table_ids::ACCESS_ENTRIES);
/// Lets the node reach its list while the rotation secret is off the host.
const KEY: Table<(), AccessKey> = Table::new(table_ids::ACCESS_KEY);

#[derive(Default)]
pub(crate) struct AccessReplication {
    key: Option<AccessKey>,
    hub_copies: BTreeMap<HubId, HubCopy>,
    /// Whether a link or the rotation secret may have changed.
    is_dirty: bool,
    next_exchange: Exchange,
    running_exchange: Option<(JournalTask, Vec<(RequestId, Reply)>)>,
}

type JournalTask = WorkerTask<io::Result<Vec<AccessEntry>>>;

struct HubCopy {
    link: LinkId,
    /// Until the last frame of the hub's answer, the revision of each subject in it.
    revisions: HashMap<String, u64>,
}

/// Entries for the journal, and the replies that wait until it has been written and read.
#[derive(Default)]
struct Exchange {
    entries: Vec<AccessEntry>,
    replies: Vec<(RequestId, Reply)>,
}

impl AccessReplication {
    pub fn start(context: &mut Context, identity: &Identity) -> Self {
        let mut replication = Self { key: context.io.store.get(&KEY, &()), ..Self::default() };
        let journal = context.config.access_journal.exchange_entries(&[]).unwrap_or_else(|error| {
            tracing::error!(%error, "only the store and the hubs supply access rules and revocations");
            Vec::new()
        });
        let mut revisions = HashMap::default();
        record_revisions(&mut revisions, &journal);
        // Store format 1 has rules without entries.
        let rules = context.access_rules.iter().map(|((agent, sender), &access)| AccessEntry {
            revision: 0,
            change: AccessChange::Rule {
                agent: agent.clone(),
                sender: *sender,
                access: Some(access),
            },
        });
        let entries = journal.into_iter().chain(rules).collect();
        replication.merge_entries(context, identity, entries);
        replication.next_exchange.entries = list_later_entries(context, &revisions);
        replication
    }

    /// Records a rule that a command has set.
    pub fn record_rule(&mut self, context: &mut Context, identity: &Identity, rule: AccessRule) {
        let sender = rule.sender.and_then(|address| match address {
            Address::Identifier { id, .. } => Some(id),
            Address::Name(_) => None,
        });
        let change = AccessChange::Rule { agent: rule.agent, sender, access: rule.access };
        // The clock puts the change after any that a restore has lost and no hub has returned yet.
        let stored = context.io.store.get(&ENTRIES, &format_subject(&change));
        let revision =
            stored.map_or(0, |entry| entry.revision.saturating_add(1)).max(context.io.now.wall.0);
        let entries = self.merge_entries(context, identity, vec![AccessEntry { revision, change }]);
        self.next_exchange.entries.extend(entries);
    }

    /// Sends `reply` once the journal has all changes, and the hubs have been sent the journal's.
    pub fn reply_after_exchange(&mut self, request: RequestId, reply: Reply) {
        self.next_exchange.replies.push((request, reply));
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        link: LinkId,
        frame: AccessFrame,
    ) {
        let AccessFrame::Entries { list, entries, is_last } = frame else { return };
        let key = self.key.as_ref().filter(|key| key.derive_list_id() == list);
        let Some((key, copy)) =
            key.zip(self.hub_copies.values_mut().find(|copy| copy.link == link))
        else {
            return;
        };
        let entries: Vec<AccessEntry> =
            entries.iter().filter_map(|sealed| key.open_entry(sealed)).collect();
        record_revisions(&mut copy.revisions, &entries);
        if is_last {
            let later_entries = list_later_entries(context, &std::mem::take(&mut copy.revisions));
            send_entries(context, key, link, &later_entries);
        }
        let lost_entries = self.merge_entries(context, identity, entries);
        if !lost_entries.is_empty() {
            context.raise_alert(AlertKind::Restored, None, describe_loss(&lost_entries));
            self.next_exchange.entries.extend(lost_entries);
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::LinkUp { .. } | Event::AgentKeysAdded { .. } => self.is_dirty = true,
            Event::LinkDown { link, .. } => {
                self.is_dirty |=
                    self.hub_copies.extract_if(.., |_, copy| copy.link == link).count() > 0;
            }
            _ => {}
        }
    }

    pub fn flush(&mut self, context: &mut Context, links: &Links, identity: &mut Identity) {
        if std::mem::take(&mut self.is_dirty) {
            self.update_key(context, identity);
            self.read_hub_copies(context, links);
        }
        if let Some(result) =
            self.running_exchange.as_mut().and_then(|(task, _)| task.take_result())
        {
            let result = result
                .map(|entries| self.merge_entries(context, identity, entries))
                .map_err(|error| {
                    tracing::error!(%error, "the access journal is unusable");
                    ApiError::new(ErrorCode::Internal, error.to_string())
                });
            for (request, reply) in
                self.running_exchange.take().into_iter().flat_map(|(_, replies)| replies)
            {
                context.io.reply(
                    request,
                    result.as_ref().map_or_else(|error| error.clone().into(), |_| reply),
                );
            }
        }
        let is_due =
            !self.next_exchange.entries.is_empty() || !self.next_exchange.replies.is_empty();
        if is_due && self.running_exchange.is_none() {
            let Exchange { entries, replies } = std::mem::take(&mut self.next_exchange);
            let journal = context.config.access_journal.clone();
            let task =
                context.io.workers.start_blocking_call(move || journal.exchange_entries(&entries));
            self.running_exchange = Some((task, replies));
        }
    }

    fn update_key(&mut self, context: &mut Context, identity: &mut Identity) {
        if let Some(key) = identity.keys.secrets.list_secrets().last().map(AccessKey::derive)
            && self.key.as_ref().map(AccessKey::derive_list_id) != Some(key.derive_list_id())
        {
            context.io.store.put(&KEY, &(), &key);
            self.key = Some(key);
            self.hub_copies.clear();
        }
    }

    fn read_hub_copies(&mut self, context: &mut Context, links: &Links) {
        let Some(key) = &self.key else { return };
        for link in links.list_joined_links() {
            if let Some(hub) =
                links.get_hub(link).filter(|hub| !self.hub_copies.contains_key(&hub.member))
            {
                self.hub_copies.insert(hub.member, HubCopy { link, revisions: HashMap::default() });
                context.io.send_early(
                    link,
                    EarlyFrame::new(AccessFrame::Read { list: key.derive_list_id() }),
                );
            }
        }
    }

    /// Applies the entries that are later than the stored ones, sends them to the hubs and returns them.
    fn merge_entries(
        &self,
        context: &mut Context,
        identity: &Identity,
        mut entries: Vec<AccessEntry>,
    ) -> Vec<AccessEntry> {
        entries.retain(|entry| {
            let subject = format_subject(&entry.change);
            let is_later = context
                .io
                .store
                .get(&ENTRIES, &subject)
                .is_none_or(|stored| stored.revision < entry.revision);
            if is_later {
                context.io.store.put(&ENTRIES, &subject, entry);
                apply_change(context, identity, &entry.change);
            }
            is_later
        });
        if let Some(key) = &self.key {
            self.hub_copies
                .values()
                .for_each(|copy| send_entries(context, key, copy.link, &entries));
        }
        entries
    }
}

fn apply_change(context: &mut Context, identity: &Identity, change: &AccessChange) {
    let &AccessChange::Rule { ref agent, sender, access } = change else { return };
    if let Err(error) =
        context.access_rules.set_rule(&mut context.io.store, (agent.clone(), sender), access)
    {
        tracing::warn!(%error, "cannot apply an access rule");
    }
    context.emit(Event::AccessRuleChanged {
        agent: agent.as_ref().and_then(|name| identity.find_agent(name)),
        sender,
    });
}

fn format_subject(change: &AccessChange) -> String {
    match change {
        AccessChange::Rule { agent, sender, .. } => format_selector(&(agent.clone(), *sender)),
        AccessChange::RevokedToken(digest) => digest.to_string(),
    }
}

fn record_revisions(revisions: &mut HashMap<String, u64>, entries: &[AccessEntry]) {
    for entry in entries {
        let revision = revisions.entry(format_subject(&entry.change)).or_default();
        *revision = entry.revision.max(*revision);
    }
}

/// Lists the stored entries that a copy with `revisions` lacks.
fn list_later_entries(context: &Context, revisions: &HashMap<String, u64>) -> Vec<AccessEntry> {
    (context.io.store.scan(&ENTRIES, .., usize::MAX).into_iter())
        .filter(|(subject, entry)| revisions.get(subject) < Some(&entry.revision))
        .map(|(_, entry)| entry)
        .collect()
}

fn send_entries(context: &mut Context, key: &AccessKey, link: LinkId, entries: &[AccessEntry]) {
    let sealed = entries
        .iter()
        .map(|entry| key.seal_entry(&format_subject(&entry.change), entry.revision, entry));
    for entries in split_into_batches(sealed) {
        context.io.send(link, AccessFrame::Write { list: key.derive_list_id(), entries });
    }
}

fn describe_loss(entries: &[AccessEntry]) -> String {
    let rule_count =
        entries.iter().filter(|entry| matches!(entry.change, AccessChange::Rule { .. })).count();
    format!(
        "a restore had undone {rule_count} changes of access rules and {} revocations of tokens; \
         the hub has returned them, and they apply again",
        entries.len() - rule_count
    )
}
