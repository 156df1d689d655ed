//! Keeps a restore from undoing a change of the access rules, or the revocation of a token.
//!
//! Each change is an entry in the store, in the journal and in the quorum logs of the node's groups.
//! Whichever has the latest revision supplies it to the others. docs/protocol/access-lists.md gives the rules.
//!
//! | Part | Job |
//! |---|---|
//! | [`ListKeys`] | Selects the lists, and says which is trusted. |
//! | [`LoggedLists`], [`Confirmations`] | Read and write them through each primary, and at the standby members. |
//! | [`MemberReads`], [`GroupReads`] | Read what only single hubs have. |
//! | [`PendingRules`] | Holds rules that a thief may have written. |
//! | [`JournalExchanges`] | Reads and appends to the journal. |
//! | [`StartUp`] | Decides when the node has read enough. |

use std::collections::BTreeSet;

use zoweave_client::types::{AccessRule, Address, ApiError, ErrorCode};
use zoweave_protocol::wire::access::{AccessFrame, AccessKey};
use zoweave_protocol::{AlertKind, Instant};
use zoweave_runtime::{LinkId, RequestId};

use super::access_keys::DerivedKeys;
use super::confirmations::Confirmations;
use super::entries::{
    describe_loss, get_joined_hub, is_revocation, list_entries, read_entry, store_entry,
};
use super::group_reads::GroupReads;
use super::journal_exchanges::JournalExchanges;
use super::list_keys::ListKeys;
use super::logged_lists::{ListContents, ListRole, LoggedLists};
use super::member_reads::MemberReads;
use super::migrations::token_inventory::TokenInventories;
use super::pending_rules::PendingRules;
use super::start_up::{Sources, StartUp, is_restored, needs_member_reads};
use super::unverified_sends;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::identity::Identity;
use crate::links::Links;
use crate::{Context, Event, Reply};

pub(crate) struct AccessList {
    keys: ListKeys,
    logged_lists: LoggedLists,
    confirmations: Confirmations,
    member_reads: MemberReads,
    group_reads: GroupReads,
    pending_rules: PendingRules,
    /// Announcements of a key from member copies, until a log has returned the list. A member may lack
    /// the revocation of the secret that has proved them.
    held_announcements: Vec<AccessEntry>,
    journal: JournalExchanges,
    start_up: StartUp,
    token_inventories: TokenInventories,
    /// The number of invitations at the last flush.
    invitation_count: usize,
}

impl AccessList {
    pub fn start(context: &mut Context, identity: &Identity) -> Self {
        let mut list = Self {
            keys: ListKeys::load(&context.io.store),
            logged_lists: LoggedLists::default(),
            confirmations: Confirmations::default(),
            member_reads: MemberReads::default(),
            group_reads: GroupReads::default(),
            pending_rules: PendingRules::default(),
            held_announcements: Vec::new(),
            journal: JournalExchanges::default(),
            start_up: StartUp::new(identity),
            token_inventories: TokenInventories::default(),
            invitation_count: 0,
        };
        let stored_entries = list_entries(&context.io.store);
        stored_entries.iter().for_each(|entry| list.index_entry(entry));
        if is_restored(&context.io.store) {
            list.start_up.listed_hubs.extend(stored_entries.iter().filter_map(get_joined_hub));
        }
        let mut entries = list.token_inventories.load_tokens(context);
        entries.extend(list.journal.read_journal(context, stored_entries));
        list.merge_entries(context, identity, entries);
        list
    }

    pub(super) fn has_key(&self) -> bool {
        self.keys.current_key().is_some()
    }

    pub(super) fn start_up(&self) -> &StartUp {
        &self.start_up
    }

    /// Records a rule that a command has set.
    pub fn record_rule(&mut self, context: &mut Context, identity: &Identity, rule: AccessRule) {
        let sender = rule.sender.and_then(|address| match address {
            Address::Identifier { id, .. } => Some(id),
            Address::Name(_) => None,
        });
        let change = AccessChange::Rule { agent: rule.agent, sender, access: rule.access };
        // The clock puts the change after any that a restore has lost and no hub has returned yet.
        let stored = read_entry(&context.io.store, &change);
        let revision =
            stored.map_or(0, |entry| entry.revision.saturating_add(1)).max(context.io.now.wall.0);
        self.add_entries(context, identity, vec![AccessEntry { revision, change }]);
    }

    /// Sends `reply` once the journal has all changes, and the store has the journal's.
    pub fn reply_after_exchange(&mut self, request: RequestId, reply: Reply) {
        self.journal.add_waiter((request, Some(reply)));
    }

    pub fn confirm_after_exchange(&mut self, request: RequestId) {
        self.journal.add_waiter((request, None));
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        link: LinkId,
        frame: AccessFrame,
    ) {
        let current_list = || self.keys.current_key().map(AccessKey::derive_list_id);
        let entries = match frame {
            AccessFrame::Page { entries, next } => current_list()
                .is_some_and(|list| self.member_reads.record_page(context, link, list, next))
                .then_some(entries),
            AccessFrame::MemberPage { member, list, entries, next } => (Some(list)
                == current_list()
                && self.group_reads.record_page(context, (link, member, list), next))
            .then_some(entries),
            _ => {
                if let Some(list) = self.logged_lists.handle_frame(context, link, frame) {
                    self.merge_logged_list(context, identity, list);
                }
                return;
            }
        };
        if let Some((entries, key)) = entries.zip(self.keys.current_key()) {
            let entries = entries.iter().filter_map(|sealed| key.open_entry(sealed)).collect();
            self.merge_current_list(context, identity, entries);
        }
    }

    pub fn handle_link_closed(&mut self, context: &Context, link: LinkId) {
        self.member_reads.handle_link_closed(context, link);
    }

    pub fn handle_event(&mut self, context: &mut Context, identity: &Identity, event: &Event) {
        match *event {
            Event::LinkUp { .. } | Event::AgentKeysAdded { .. } => self.keys.mark_dirty(),
            Event::AgentAttached { .. } => self.keys.has_attached = true,
            Event::RotationBoundApplied { owner_tag, bound } => {
                let change = AccessChange::RotationBound(owner_tag);
                self.add_entries(context, identity, vec![AccessEntry { revision: bound, change }]);
            }
            _ => {}
        }
    }

    pub fn flush(&mut self, context: &mut Context, links: &Links, identity: &mut Identity) {
        if let Some(keys) = self.keys.poll_keys(context, identity, self.start_up.has_read_list()) {
            self.change_keys(context, identity, keys);
        }
        self.record_joined_hubs(context, identity);
        self.start_up.detect_rollback(&mut context.io.store, links, identity);
        self.finish_exchange(context, identity);
        self.read_lists(context, links, identity);
        self.write_lists(context, links);
        self.journal.flush(context);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.keys.is_due(self.start_up.has_read_list()).then(Instant::default),
            self.logged_lists.next_timeout(),
            self.confirmations.next_timeout(),
            self.member_reads.next_timeout(),
            self.journal.next_timeout(),
            self.start_up.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn change_keys(&mut self, context: &mut Context, identity: &Identity, keys: DerivedKeys) {
        let DerivedKeys { current_key, former_keys, mut entries, .. } = keys;
        // A list's revocation comes first, since the pending rules of any other list are stored.
        self.add_entries(
            context,
            identity,
            entries.extract_if(.., |entry| is_revocation(entry)).collect(),
        );
        let store = &mut context.io.store;
        let was_trusted = self.keys.is_list_trusted(store, identity);
        let (is_changed, revocations) = self.keys.set_keys(
            store,
            identity,
            (current_key, former_keys),
            self.start_up.has_read_own_groups(),
        );
        if is_changed {
            context.access_rules.is_awaiting_list |= !was_trusted || is_restored(store);
            self.start_up.restart_read();
            self.member_reads.cancel_reads(context);
            self.group_reads = GroupReads::default();
            // No later read returns these rules, and nothing has shown that a thief wrote them.
            let rules = self.pending_rules.take_rules();
            if was_trusted {
                self.merge_hub_entries(context, identity, rules);
            }
        }
        self.add_entries(context, identity, [revocations, entries].concat());
    }

    /// Lets the groups that a backup knows name the groups that the node has joined since.
    fn record_joined_hubs(&mut self, context: &mut Context, identity: &Identity) {
        let invitations = identity.keys.secrets.invitations();
        if std::mem::replace(&mut self.invitation_count, invitations.len()) == invitations.len() {
            return;
        }
        let hubs = BTreeSet::from_iter(invitations.iter().map(|invitation| invitation.hub));
        if hubs.len() > 1 {
            let build_entry =
                |hub| AccessEntry { revision: 0, change: AccessChange::JoinedHub(hub) };
            self.merge_entries(context, identity, hubs.into_iter().map(build_entry).collect());
        }
    }

    fn finish_exchange(&mut self, context: &mut Context, identity: &Identity) {
        let now = context.io.now.monotonic;
        let Some((result, waiters)) = self.journal.poll_result(now) else { return };
        let result = result.map(|entries| self.merge_entries(context, identity, entries));
        for (request, reply) in waiters {
            match (&result, reply) {
                (Ok(_), Some(reply)) => context.io.reply(request, reply),
                (Ok(_), None) => self.confirmations.add_request(request, &self.logged_lists, now),
                (Err(error), _) => {
                    let error = ApiError::new(ErrorCode::Internal, error.to_string());
                    context.io.reply(request, error.into())
                }
            }
        }
    }

    fn read_lists(&mut self, context: &mut Context, links: &Links, identity: &Identity) {
        self.logged_lists.start_reads(context, links, self.keys.lists());
        if let Some(key) = self.keys.current_key().filter(|_| self.start_up.is_awaiting_majority())
        {
            let is_merged = |link| self.logged_lists.has_read_current_list(link);
            self.group_reads.flush(context, links, key.derive_list_id(), is_merged);
            if self.group_reads.is_complete() {
                self.start_up.record_majority_read();
            }
        }
        let needs_members = needs_member_reads(&context.io.store, &self.logged_lists);
        context.access_rules.awaited_hub = match self.keys.current_key().filter(|_| needs_members) {
            Some(key) => self.member_reads.flush(context, links, identity, key.derive_list_id()),
            None => {
                self.member_reads.cancel_reads(context);
                None
            }
        };
        let (start_up, sources) = self.borrow_start_up(links, identity);
        start_up.finish_read(context, sources);
        self.apply_pending_rules(context, links, identity);
        context.access_rules.is_awaiting_list = self.keys.has_unread_list()
            || (context.access_rules.is_awaiting_list
                && (!self.start_up.has_read_own_groups()
                    || self.member_reads.find_awaited_cosigner(&context.io.store).is_some()));
        let is_appending = self.journal.is_appending();
        let (start_up, sources) = self.borrow_start_up(links, identity);
        start_up.advance_phase(context, sources, is_appending);
    }

    fn borrow_start_up<'a>(
        &'a mut self,
        links: &'a Links,
        identity: &'a Identity,
    ) -> (&'a mut StartUp, Sources<'a>) {
        let Self { keys, logged_lists, member_reads, start_up, .. } = self;
        (start_up, Sources { links, identity, keys, logged_lists, member_reads })
    }

    fn apply_pending_rules(&mut self, context: &mut Context, links: &Links, identity: &Identity) {
        if self.pending_rules.is_empty()
            && !context.access_rules.has_provisional_blocks()
            && !self.keys.has_unrevoked_lists()
        {
            return;
        }
        if self.start_up.has_read_own_groups()
            && context.access_rules.awaited_hub.is_none()
            && self.keys.is_list_trusted(&context.io.store, identity)
        {
            // A former list's blocks apply until this point, since the current list may repeat them.
            context.access_rules.discard_provisional_blocks();
            // Only the group to which an agent has moved may have a former list's revocation.
            let (start_up, sources) = self.borrow_start_up(links, identity);
            let has_all_revocations = sources.logged_lists.has_read_all_lists()
                && (!is_restored(&context.io.store)
                    || (start_up.is_overdue(context) && !sources.keys.has_unapplied_rules())
                    || start_up.check_agent_groups(sources));
            let lists = has_all_revocations.then(|| self.keys.take_unrevoked_lists());
            let (entries, revocations) = lists.flatten().unwrap_or_default();
            self.merge_current_list(context, identity, entries);
            let rules = self.pending_rules.take_rules();
            self.merge_hub_entries(context, identity, rules);
            self.add_entries(context, identity, revocations);
        } else if self.start_up.has_read_own_groups() || !self.start_up.is_awaiting_first_read() {
            self.pending_rules.apply_blocks(context, identity);
        }
    }

    fn write_lists(&mut self, context: &mut Context, links: &Links) {
        if self.logged_lists.has_incomplete_list()
            && self.start_up.has_read_own_groups()
            && self.pending_rules.is_empty()
            && self.member_reads.has_read_all(context)
        {
            self.logged_lists.mark_complete();
        }
        self.logged_lists.send_writes(context);
        self.confirmations.flush(context, links, &self.keys, &self.logged_lists);
    }

    fn merge_logged_list(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        mut list: ListContents,
    ) {
        if list.is_complete.is_none() && self.start_up.is_awaiting_log() {
            let is_announcement = |entry: &mut AccessEntry| {
                matches!(entry.change, AccessChange::KeyGeneration { .. })
            };
            self.held_announcements.extend(list.entries.extract_if(.., is_announcement));
        }
        match list.role {
            ListRole::Current => {
                if let Some(is_complete) = list.is_complete {
                    self.start_up.record_log_read(context, is_complete);
                    list.entries.append(&mut self.held_announcements);
                }
                self.merge_current_list(context, identity, list.entries);
            }
            ListRole::Former => {
                let entries = self.keys.filter_former_list(&context.io.store, list);
                self.merge_hub_entries(context, identity, entries);
            }
            ListRole::OfAgent => {
                let entries = self.keys.finish_agent_list(&mut context.io.store, list.entries);
                self.merge_current_list(context, identity, entries);
            }
        }
    }

    /// Applies all entries but the rules and bounds, which wait for [`Self::apply_pending_rules`].
    fn merge_current_list(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        mut entries: Vec<AccessEntry>,
    ) {
        self.pending_rules.extract_rules(&context.io.store, &mut entries);
        self.merge_hub_entries(context, identity, entries);
    }

    fn merge_hub_entries(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        entries: Vec<AccessEntry>,
    ) {
        for entry in &entries {
            // The stored revocation may be a repetition, which followed the sends.
            if let AccessChange::RevokedToken(digest) = entry.change
                && read_entry(&context.io.store, &entry.change).as_ref() != Some(entry)
            {
                unverified_sends::revoke_sends(context, digest);
            }
        }
        let lost_entries = self.merge_entries(context, identity, entries);
        self.start_up.listed_hubs.extend(lost_entries.iter().filter_map(get_joined_hub));
        if let Some(description) = describe_loss(&lost_entries) {
            context.raise_alert(AlertKind::Restored, None, description);
        }
        self.journal.add_entries(lost_entries);
        let revocations = self.token_inventories.take_revocations();
        if !revocations.is_empty() {
            self.merge_hub_entries(context, identity, revocations);
        }
    }

    /// As [`Self::merge_entries`], for changes that the journal lacks too.
    fn add_entries(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        entries: Vec<AccessEntry>,
    ) {
        let entries = self.merge_entries(context, identity, entries);
        self.journal.add_entries(entries);
    }

    /// Applies the entries that are later than the stored ones, queues them for the hubs and returns them.
    fn merge_entries(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        mut entries: Vec<AccessEntry>,
    ) -> Vec<AccessEntry> {
        entries.retain(|entry| store_entry(context, identity, entry));
        entries.iter().for_each(|entry| self.index_entry(entry));
        self.logged_lists.add_entries(&entries);
        entries
    }

    fn index_entry(&mut self, entry: &AccessEntry) {
        self.keys.index_entry(entry);
        self.token_inventories.index_entry(entry);
    }
}
