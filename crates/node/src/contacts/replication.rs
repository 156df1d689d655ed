//! Keeps a restore from undoing a change of the access rules, or the revocation of a token.
//!
//! Each change is in the store, in the journal and at the node's hubs. Whichever has the latest
//! revision supplies it to the others. docs/protocol/access-lists.md specifies the frames.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use zoweave_client::types::{
    Access, AccessRule, Address, ApiError, ErrorCode, EventType, Submission,
};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::access::{AccessFrame, AccessKey};
use zoweave_protocol::{AgentId, AlertKind, Digest, HubId, Instant, Name};
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{LinkId, RequestId, Store, Table};

use super::access::format_selector;
use super::access_keys::{DerivedKeys, derive_keys};
use super::agent_list::{self, derive_agent_key};
use super::confirmations::Confirmations;
use super::foreign_lists::ForeignLists;
use super::held_commands::HeldCommands;
use super::inherited_key::{clear_inherited_mark, is_key_inherited};
use super::logged_lists::{ListContents, ListRole, LoggedLists};
use super::token_inventory::TokenInventories;
use super::unverified_sends;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::command::{
    ContactsCommand, DirectoryCommand, EventsCommand, FilesCommand, IdentityCommand, InboxCommand,
    OutboxCommand, TasksCommand, TokenCommand,
};
use crate::identity::{Agent, Identity, raise_rotation_bound};
use crate::keyring::writer::WriteOwner;
use crate::links::Links;
use crate::{Command, Context, Event, Reply, table_ids};

/// By subject, the latest change of each.
const ENTRIES: Table<String, AccessEntry> = Table::new(table_ids::ACCESS_ENTRIES);
/// Lets the node reach its list while the rotation secret is off the host.
pub(super) const KEY: Table<(), AccessKey> = Table::new(table_ids::ACCESS_KEY);
/// A directory from before a change of the key has only an earlier key, so those lists are still
/// written. They are not trusted, since their keys may have leaked.
const FORMER_KEYS: Table<(), Vec<AccessKey>> = Table::new(table_ids::FORMER_ACCESS_KEYS);
/// The result of a rotation, until a restored node has read the list that it revokes.
const PENDING_KEYS: Table<(), DerivedKeys> = Table::new(table_ids::PENDING_ACCESS_KEYS);
const MAX_FORMER_KEY_COUNT: usize = 8;
/// Set until a restored node has merged the lists of its agents' groups.
const RESTORE_MARK: RestoreMark = RestoreMark::new("access list");
/// The row has the effect of [`RESTORE_MARK`], for a restore that only a hub has revealed.
const DETECTED_ROLLBACK: Table<(), ()> = Table::new(table_ids::DETECTED_ACCESS_ROLLBACK);
const JOURNAL_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How long after the first read of the list a single hub may return a revocation that only it has.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long after the log's answer a restored node waits for the members of its groups.
const MEMBER_ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Applies instead to any other node, which waits only while the log's list is not complete.
const RESTART_MEMBER_TIMEOUT: Duration = Duration::from_millis(1500);

/// The first read of the current key's list.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum ListRead {
    #[default]
    AwaitingLog,
    AwaitingMembers {
        deadline: Instant,
    },
    Complete,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Phase {
    #[default]
    AwaitingList,
    /// Only a removed hub's cosigners have the list of a node that was forced to move.
    AwaitingFormerCosigners,
    /// The files of the revoked tokens are being deleted.
    AwaitingJournal,
    AwaitingLateAnswers {
        deadline: Instant,
    },
    /// A group that a restored node may have joined since its backup has not returned its list.
    AwaitingForeignGroup,
    Complete,
}

#[derive(Default)]
pub(crate) struct AccessReplication {
    key: Option<AccessKey>,
    former_keys: Vec<AccessKey>,
    /// The result of [`is_key_inherited`].
    is_key_inherited: bool,
    /// The key of an [`agent_list`] that has yet to be read.
    agent_key: Option<AccessKey>,
    /// The lists that the groups are asked for, by role and id.
    lists: BTreeMap<(ListRole, Digest), AccessKey>,
    token_inventories: TokenInventories,
    /// Whether [`PENDING_KEYS`] has a row.
    has_pending_keys: bool,
    /// The stored [`AccessChange::KeyGeneration`] entries.
    announcements: Vec<AccessEntry>,
    /// By subject and revision, the hubs' later rules, until it is known whether the list is revoked.
    pending_rules: BTreeMap<(String, u64), AccessEntry>,
    /// Whether `pending_rules` has blocks that do not apply yet.
    has_new_pending_rules: bool,
    list_read: ListRead,
    /// Whether a log has returned the list of this or an earlier key.
    has_read_log: bool,
    /// The [`AccessChange::RotationBound`] entries for the next flush.
    new_bounds: Vec<AccessEntry>,
    pub held_commands: HeldCommands,
    logged_lists: LoggedLists,
    confirmations: Confirmations,
    foreign_lists: ForeignLists,
    /// The hubs of [`AccessChange::JoinedHub`] entries that are yet to be compared with the invitations.
    listed_hubs: Vec<HubId>,
    /// The lengths of `Keys::foreign_hubs` and of the invitations at the last flush.
    foreign_hub_count: usize,
    invitation_count: usize,
    phase: Phase,
    /// This many of the node's first agents no longer keep [`RESTORE_MARK`] set.
    checked_agent_count: usize,
    /// Present after a failed exchange.
    journal_retry_at: Option<Instant>,
    /// Whether the rotation secret may have changed.
    is_dirty: bool,
    next_exchange: Exchange,
    running_exchange: Option<(JournalTask, Exchange)>,
}

type JournalTask = WorkerTask<io::Result<Vec<AccessEntry>>>;

/// Entries for the journal, and the replies that wait until it has been written and read.
#[derive(Default)]
struct Exchange {
    entries: Vec<AccessEntry>,
    /// A request without a reply then awaits the groups' confirmation.
    replies: Vec<(RequestId, Option<Reply>)>,
}

impl AccessReplication {
    pub fn start(context: &mut Context, identity: &Identity) -> Self {
        let mut replication = Self {
            key: context.io.store.get(&KEY, &()),
            former_keys: context.io.store.get(&FORMER_KEYS, &()).unwrap_or_default(),
            has_pending_keys: context.io.store.contains(&PENDING_KEYS, &()),
            is_key_inherited: is_key_inherited(&context.io.store),
            foreign_hub_count: identity.keys.foreign_hubs.len(),
            held_commands: HeldCommands::new(context.io.now.monotonic),
            ..Self::default()
        };
        let rows = context.io.store.scan(&ENTRIES, .., usize::MAX);
        replication
            .announcements
            .extend(rows.iter().map(|row| row.1.clone()).filter(is_announcement));
        rows.iter().for_each(|row| replication.token_inventories.index_entry(&row.1));
        let inventory = replication.token_inventories.load_tokens(context);
        replication.is_dirty = replication.key.is_some();
        if is_restored(&context.io.store) {
            replication.listed_hubs.extend(rows.iter().filter_map(|row| get_joined_hub(&row.1)));
        }
        let journal = context.config.access_journal.exchange_entries(&[]).unwrap_or_else(|error| {
            tracing::error!(%error, "only the store and the hubs supply access rules and revocations");
            replication.journal_retry_at = Some(context.io.now.monotonic + JOURNAL_RETRY_DELAY);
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
        let entries = journal.into_iter().chain(rules).chain(inventory).collect();
        replication.merge_entries(context, identity, entries);
        replication.next_exchange.entries = list_later_entries(context, &revisions);
        replication.next_exchange.entries.retain(is_journaled);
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
        self.next_exchange.replies.push((request, Some(reply)));
    }

    pub fn confirm_after_exchange(&mut self, request: RequestId) {
        self.next_exchange.replies.push((request, None));
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        link: LinkId,
        frame: AccessFrame,
    ) {
        if let AccessFrame::Page { entries, next } = frame {
            if let Some(key) = &self.key
                && self.foreign_lists.record_page(context, link, key.derive_list_id(), next)
            {
                let entries = entries.iter().filter_map(|sealed| key.open_entry(sealed)).collect();
                self.merge_current_list(context, identity, entries);
            }
        } else if let Some(list) = self.logged_lists.handle_frame(context, link, frame) {
            self.merge_logged_list(context, identity, list);
        }
    }

    fn merge_logged_list(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        list: ListContents,
    ) {
        let ListContents { role, mut entries, is_complete } = list;
        let is_restored = is_restored(&context.io.store);
        match role {
            ListRole::Current => {
                self.has_read_log = true;
                if self.list_read == ListRead::AwaitingLog {
                    let now = context.io.now.monotonic;
                    self.list_read = match (is_restored, is_complete) {
                        (true, _) => {
                            ListRead::AwaitingMembers { deadline: now + MEMBER_ANSWER_TIMEOUT }
                        }
                        (_, false) => {
                            ListRead::AwaitingMembers { deadline: now + RESTART_MEMBER_TIMEOUT }
                        }
                        (_, true) => ListRead::Complete,
                    };
                }
                self.merge_current_list(context, identity, entries);
            }
            // The node may have left this list before it read it.
            ListRole::Former if is_restored => {
                entries.retain(|entry| {
                    matches!(
                        entry.change,
                        AccessChange::RevokedToken(_) | AccessChange::RevokedSecret(_)
                    )
                });
                self.merge_hub_entries(context, identity, entries);
            }
            ListRole::Former => {}
            ListRole::OfAgent => {
                let (key, store) = (self.agent_key.take(), &mut context.io.store);
                let entries = key.and_then(|key| agent_list::finish_read(store, &key, entries));
                self.merge_current_list(context, identity, entries.unwrap_or_default());
                self.select_lists();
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
        let is_rule = |entry: &mut AccessEntry| {
            matches!(entry.change, AccessChange::Rule { .. } | AccessChange::RotationBound(_))
        };
        for mut entry in entries.extract_if(.., is_rule) {
            let subject = format_subject(&entry.change);
            let stored = context.io.store.get(&ENTRIES, &subject);
            // All rules of store format 1 have revision 0. Of two such rules, the block wins.
            if entry.revision == 0
                && get_blocked_selector(&entry).is_some()
                && stored.as_ref().is_some_and(|stored| *stored != entry)
            {
                entry.revision = 1;
            }
            if stored.is_none_or(|stored| stored.revision < entry.revision) {
                let pending = self.pending_rules.entry((subject, entry.revision));
                let pending = pending.or_insert_with(|| entry.clone());
                if get_blocked_selector(&entry).is_some() {
                    *pending = entry;
                }
                self.has_new_pending_rules = true;
            }
        }
        self.merge_hub_entries(context, identity, entries);
    }

    /// A thief may have written a revoked list, and a single hub may have missed the revocation. Until
    /// that is ruled out, only the list's blocks apply: they withhold messages, and are not stored.
    fn apply_pending_rules(&mut self, context: &mut Context, identity: &Identity) {
        if self.pending_rules.is_empty() && !context.access_rules.has_provisional_blocks() {
            return;
        }
        if self.list_read == ListRead::Complete
            && context.access_rules.awaited_hub.is_none()
            && self.is_list_trusted(&context.io.store, identity)
        {
            // A former list's blocks apply until this point, since the current list may repeat them.
            context.access_rules.discard_provisional_blocks();
            let rules = self.take_pending_rules();
            return self.merge_hub_entries(context, identity, rules);
        }
        let is_idle = self.phase == Phase::AwaitingList && self.list_read != ListRead::Complete;
        if is_idle || !std::mem::take(&mut self.has_new_pending_rules) {
            return;
        }
        for ((subject, revision), entry) in &self.pending_rules {
            let stored = context.io.store.get(&ENTRIES, subject);
            if let Some((agent, sender)) = get_blocked_selector(entry)
                && stored.is_none_or(|stored| stored.revision < *revision)
            {
                context.access_rules.add_provisional_block((agent.cloned(), sender));
                let agent = agent.and_then(|name| identity.find_agent(name));
                context.emit(Event::AccessRuleChanged { agent, sender });
            }
        }
    }

    /// Returns each subject's latest rule first, so that no earlier one applies.
    fn take_pending_rules(&mut self) -> Vec<AccessEntry> {
        std::mem::take(&mut self.pending_rules).into_values().rev().collect()
    }

    /// A later rule in the list of an inherited key is a thief's, unless the node has lost data.
    fn is_list_trusted(&self, store: &Store, identity: &Identity) -> bool {
        !self.is_list_revoked(store)
            && (!self.is_key_inherited
                || is_restored(store)
                || (identity.keys.iter())
                    .any(|agent| agent.recovery().is_some() || agent.has_recovered_since_start()))
    }

    /// Starts the generation that release 0.2 omitted. The key changes once a secret is available.
    fn revoke_inherited_key(&self, context: &Context, identity: &mut Identity) {
        let revocations = &identity.keys.secrets.revocations;
        if self.is_key_inherited
            && revocations.access_generation == 0
            && self.has_read_list()
            && !self.has_pending_keys
            && !self.is_list_revoked(&context.io.store)
            // A revoked copy attaches no agent.
            && identity.list_agents().any(|agent| agent.is_attached())
        {
            let entry = revocations.build_access_revocation(context.io.now.wall);
            identity.keys.secrets.record_entries(WriteOwner::Background, vec![entry]);
        }
    }

    fn is_list_revoked(&self, store: &Store) -> bool {
        let revocation =
            self.key.as_ref().map(|key| AccessChange::RevokedList(key.derive_list_id()));
        revocation.is_some_and(|change| has_entry(store, &change))
    }

    pub fn handle_link_closed(&mut self, context: &Context, link: LinkId) {
        self.foreign_lists.handle_link_closed(context, link);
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
                && (context.io.store.get(&ENTRIES, &format_subject(&entry.change)))
                    .is_none_or(|stored| stored.revision != entry.revision)
            {
                unverified_sends::revoke_sends(context, digest);
            }
        }
        let mut lost_entries = self.merge_entries(context, identity, entries);
        self.listed_hubs.extend(lost_entries.iter().filter_map(get_joined_hub));
        lost_entries.retain(is_journaled);
        if let Some(description) = describe_loss(&lost_entries) {
            context.raise_alert(AlertKind::Restored, None, description);
        }
        self.next_exchange.entries.extend(lost_entries);
        let revocations = self.token_inventories.take_revocations();
        if !revocations.is_empty() {
            self.merge_hub_entries(context, identity, revocations);
        }
    }

    /// Whether `call` waits for the hubs' revocations. The default token's messages and tasks do not,
    /// since they must work without a hub.
    pub fn must_hold_command(&self, context: &Context, call: &TokenCommand) -> bool {
        let is_messaging =
            matches!(*call.command, Command::Outbox(_) | Command::Tasks(_) | Command::Events(_));
        self.is_holding_commands(context)
            && needs_verified_token(&call.command)
            && !(call.is_default_token && is_messaging)
    }

    pub fn release_commands(&mut self, context: &Context) -> Vec<(RequestId, TokenCommand)> {
        match self.is_holding_commands(context) {
            true => Vec::new(),
            false => self.held_commands.take_commands(),
        }
    }

    fn is_holding_commands(&self, context: &Context) -> bool {
        self.phase == Phase::AwaitingList
            && !self.held_commands.is_expired(context.io.now.monotonic)
    }

    /// Returns the token's digest if a hub may still report it as revoked.
    pub fn admit_command(
        &self,
        context: &Context,
        call: &TokenCommand,
    ) -> Result<Option<Digest>, ApiError> {
        check_token(context, call.token_digest)?;
        if !call.is_default_token
            && sends_or_consumes(&call.command)
            && let Some(reason) = explain_access_wait(context)
        {
            return Err(ApiError::new(ErrorCode::Unavailable, reason));
        }
        if self.is_call_restricted(context, call) && !supports_restriction(&call.command) {
            return Err(build_unverified_token_error());
        }
        if let Command::Contacts(command) = &*call.command
            && !self.has_read_log
            && is_restored(&context.io.store)
        {
            // Such a node has no agent, and a rule is no step towards regaining one.
            if self.key.is_none()
                && self.phase != Phase::AwaitingList
                && needs_verified_token(&call.command)
            {
                let message = "the emptied node cannot read its revoked tokens without its rotation secret; \
                               run `zoweave agent recover --all` with --secret-file";
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            // No message arrives before that read, so the refusal delays none.
            if matches!(command, ContactsCommand::SetAccessRule(rule) if rule.access != Some(Access::Block))
            {
                let message = "the restored node has not read its revoked tokens from its hubs, \
                               so it accepts only rules with access=block";
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
        }
        Ok((self.phase != Phase::Complete).then_some(call.token_digest))
    }

    /// Whether `call` needs a verified token, and has a named one that the hubs may have revoked.
    pub fn is_call_restricted(&self, context: &Context, call: &TokenCommand) -> bool {
        // A rollback in place sets no mark.
        !call.is_default_token
            && needs_verified_token(&call.command)
            && (self.phase == Phase::AwaitingList || is_restored(&context.io.store))
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.is_dirty |= matches!(event, Event::LinkUp { .. } | Event::AgentKeysAdded { .. });
        if let Event::RotationBoundApplied { owner_tag, bound } = *event {
            let change = AccessChange::RotationBound(owner_tag);
            self.new_bounds.push(AccessEntry { revision: bound, change });
        }
    }

    pub fn flush(&mut self, context: &mut Context, links: &mut Links, identity: &mut Identity) {
        self.revoke_inherited_key(context, identity);
        self.is_dirty |= std::mem::take(&mut identity.keys.secrets.may_change_access_key);
        if self.is_dirty || self.agent_key.is_some() || self.are_pending_keys_due() {
            self.agent_key = agent_list::load_unread_key(&context.io.store);
            if std::mem::take(&mut self.is_dirty) || self.are_pending_keys_due() {
                self.update_key(context, identity);
            }
            self.select_lists();
        }
        self.logged_lists.start_reads(context, links, &self.lists);
        if !self.new_bounds.is_empty() {
            let bounds = std::mem::take(&mut self.new_bounds);
            let entries = self.merge_entries(context, identity, bounds);
            self.next_exchange.entries.extend(entries);
        }
        self.record_joined_hubs(context, identity);
        self.read_foreign_lists(context, links, identity);
        self.finish_list_read(context, links, identity);
        self.apply_pending_rules(context, identity);
        context.access_rules.is_awaiting_list = self.has_pending_keys
            || self.agent_key.is_some()
            || (context.access_rules.is_awaiting_list
                && (self.list_read != ListRead::Complete
                    || self.find_awaited_cosigner(&context.io.store).is_some()));
        self.finish_exchange(context, identity);
        self.advance_phase(context, links, identity);
        if self.logged_lists.has_incomplete_list()
            && self.list_read == ListRead::Complete
            && self.pending_rules.is_empty()
            && self.foreign_lists.has_read_all(context)
        {
            self.logged_lists.mark_complete();
        }
        self.logged_lists.send_writes(context);
        let mut confirmations = std::mem::take(&mut self.confirmations);
        confirmations.flush(context, links, &self.logged_lists, |context| {
            !self.has_pending_keys && !self.is_list_revoked(&context.io.store)
        });
        self.confirmations = confirmations;
        let is_due = match self.journal_retry_at {
            Some(time) => time <= context.io.now.monotonic,
            None => !self.next_exchange.entries.is_empty(),
        };
        if (is_due || !self.next_exchange.replies.is_empty()) && self.running_exchange.is_none() {
            self.journal_retry_at = None;
            let exchange = std::mem::take(&mut self.next_exchange);
            let (journal, entries) =
                (context.config.access_journal.clone(), exchange.entries.clone());
            let task =
                context.io.workers.start_blocking_call(move || journal.exchange_entries(&entries));
            self.running_exchange = Some((task, exchange));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let deadline = match (self.list_read, self.phase) {
            (ListRead::AwaitingMembers { deadline }, _)
            | (_, Phase::AwaitingLateAnswers { deadline }) => Some(deadline),
            _ => None,
        };
        (self.logged_lists.next_timeout().into_iter())
            .chain(self.confirmations.next_timeout())
            .chain(self.journal_retry_at)
            .chain(deadline)
            .chain(self.are_pending_keys_due().then(Instant::default))
            .chain(self.held_commands.next_timeout())
            .chain(self.foreign_lists.next_timeout())
            .min()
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

    fn read_foreign_lists(
        &mut self,
        context: &mut Context,
        links: &Links,
        identity: &mut Identity,
    ) {
        let lacks_invitation = |hub: &HubId| !links.has_invitation(*hub);
        let hubs = &mut identity.keys.foreign_hubs;
        hubs.extend(self.listed_hubs.drain(..).filter(lacks_invitation));
        // Such a hub also reveals a rollback in place.
        if std::mem::replace(&mut self.foreign_hub_count, hubs.len()) != hubs.len()
            && hubs.iter().any(lacks_invitation)
        {
            context.io.store.put(&DETECTED_ROLLBACK, &(), &());
            self.checked_agent_count = 0;
            if self.phase == Phase::Complete {
                self.phase = Phase::AwaitingForeignGroup;
            }
        }
        let is_restored = is_restored(&context.io.store);
        let is_needed = is_restored || self.logged_lists.has_incomplete_list();
        let Some(key) = self.key.as_ref().filter(|_| is_needed) else {
            context.access_rules.awaited_hub = None;
            return self.foreign_lists.cancel_reads(context);
        };
        self.foreign_lists.add_invited_groups(context, identity);
        let hubs = &identity.keys.foreign_hubs;
        hubs.iter().for_each(|&hub| self.foreign_lists.add_group(context, hub));
        self.foreign_lists.flush(context, key.derive_list_id());
        context.access_rules.awaited_hub = (hubs.iter().copied().filter(lacks_invitation))
            .find(|&hub| !self.foreign_lists.has_read_group(context, identity, hub))
            .or_else(|| self.foreign_lists.find_awaited_cosigner())
            .filter(|_| is_restored);
    }

    fn finish_list_read(&mut self, context: &Context, links: &Links, identity: &Identity) {
        let ListRead::AwaitingMembers { deadline } = self.list_read else { return };
        let mut homes = links.list_first_links().filter_map(|(link, _)| links.get_hub(link?));
        // In a failover the home hub is known to be silent, which must not delay a restart.
        let is_in_failover =
            links.get_acting_primary(identity.keys.secrets.default_hub()).is_some();
        if deadline <= context.io.now.monotonic
            || (is_in_failover && !is_restored(&context.io.store))
            || (context.access_rules.awaited_hub.is_none()
                && homes.all(|hub| self.foreign_lists.has_tried_group(context, hub.home)))
        {
            self.list_read = ListRead::Complete;
        }
    }

    fn find_awaited_cosigner(&self, store: &Store) -> Option<HubId> {
        self.foreign_lists.find_awaited_cosigner().filter(|_| is_restored(store))
    }

    fn finish_exchange(&mut self, context: &mut Context, identity: &Identity) -> Option<()> {
        let result = self.running_exchange.as_mut()?.0.take_result()?;
        let (_, Exchange { entries, replies }) = self.running_exchange.take()?;
        let result = result.map(|entries| self.merge_entries(context, identity, entries));
        if let Err(error) = &result {
            tracing::error!(%error, "the access journal is unusable");
            self.next_exchange.entries.extend(entries);
            self.journal_retry_at = Some(context.io.now.monotonic + JOURNAL_RETRY_DELAY);
        }
        for (request, reply) in replies {
            let build_error =
                |error: &io::Error| ApiError::new(ErrorCode::Internal, error.to_string()).into();
            match result.as_ref().map_or_else(|error| Some(build_error(error)), |_| reply) {
                Some(reply) => context.io.reply(request, reply),
                None => {
                    let now = context.io.now.monotonic;
                    self.confirmations.add_request(request, &self.logged_lists, now)
                }
            }
        }
        Some(())
    }

    fn advance_phase(&mut self, context: &mut Context, links: &Links, identity: &Identity) {
        let now = context.io.now.monotonic;
        let is_merged = |link| self.key.is_none() || self.logged_lists.has_read_current_list(link);
        if self.phase == Phase::AwaitingList
            && (self.list_read == ListRead::Complete
                || (self.key.is_none() && links.list_first_links().any(|(link, _)| link.is_some())))
        {
            self.phase = Phase::AwaitingFormerCosigners;
        }
        // Until then, the node stores no rule of any hub.
        if self.phase == Phase::AwaitingFormerCosigners
            && self.find_awaited_cosigner(&context.io.store).is_none()
        {
            self.phase = Phase::AwaitingJournal;
        }
        let is_appending = !self.next_exchange.entries.is_empty()
            || self
                .running_exchange
                .as_ref()
                .is_some_and(|(_, exchange)| !exchange.entries.is_empty());
        let is_overdue = match self.phase {
            Phase::AwaitingJournal if !is_appending || self.journal_retry_at.is_some() => {
                self.phase = Phase::AwaitingLateAnswers { deadline: now + LATE_ANSWER_TIMEOUT };
                context.emit(Event::AccessListMerged);
                false
            }
            Phase::AwaitingLateAnswers { deadline } => deadline <= now,
            Phase::AwaitingForeignGroup => true,
            _ => return,
        };
        if is_restored(&context.io.store) {
            let has_list = |home| links.get_first_link(home).is_some_and(is_merged);
            let foreign_hubs = &identity.keys.foreign_hubs;
            let has_foreign_lists = (foreign_hubs.iter()).all(|&hub| {
                has_list(hub) || self.foreign_lists.has_read_group(context, identity, hub)
            });
            // Only a login shows whether an agent has moved to a group with later changes.
            let is_checked = |agent: &Agent| {
                let home = agent.controller.witness_group();
                is_overdue
                    || !agent.controller.can_attach()
                    || foreign_hubs.contains(&home)
                    || (agent.is_attached() && has_list(home))
            };
            let unchecked = identity.keys.iter().skip(self.checked_agent_count);
            let unchecked = unchecked.filter_map(|controller| identity.get_agent(controller.id()));
            self.checked_agent_count += unchecked.take_while(is_checked).count();
            if self.checked_agent_count == identity.keys.iter().len()
                && has_foreign_lists
                && self.foreign_lists.find_awaited_cosigner().is_none()
                // A node without a key has read no list.
                && self.list_read == ListRead::Complete
                && !self.has_pending_keys
                && self.agent_key.is_none()
// Without the mark, the next process would not ask the listed hubs for agents.
&& ((is_overdue && foreign_hubs.is_empty()) || !identity.keys.is_discovering)
            {
                RESTORE_MARK.clear(&mut context.io.store);
                context.io.store.delete(&DETECTED_ROLLBACK, &());
            } else if is_overdue {
                self.phase = Phase::AwaitingForeignGroup;
                return;
            }
        }
        if is_overdue {
            self.phase = match unverified_sends::delete_records(context) {
                true => Phase::Complete,
                false => Phase::AwaitingLateAnswers { deadline: now },
            };
        }
    }

    fn has_read_list(&self) -> bool {
        self.list_read == ListRead::Complete
            && !matches!(self.phase, Phase::AwaitingList | Phase::AwaitingFormerCosigners)
    }

    fn are_pending_keys_due(&self) -> bool {
        self.has_pending_keys && self.has_read_list()
    }

    fn update_key(&mut self, context: &mut Context, identity: &mut Identity) {
        let store = &mut context.io.store;
        // Without a stored secret the key cannot change, so the list would stay untrusted.
        if self.is_key_inherited
            && identity.keys.secrets.select_secrets(None).is_ok_and(<[_]>::is_empty)
        {
            self.is_key_inherited = false;
            clear_inherited_mark(store);
        }
        let mut derived = derive_keys(store, &mut identity.keys, &self.announcements)
            .filter(|derived| !self.is_from_outdated_file(store, derived))
            .or_else(|| self.load_pending_keys(store));
        if derived.is_none() && self.key.is_none() {
            derived = derive_agent_key(store).map(|current_key| DerivedKeys {
                current_key,
                replaced_key: None,
                former_keys: Vec::new(),
                entries: Vec::new(),
            });
        }
        let Some(derived) = derived else { return };
        if self.defer_key_change(context, identity, &derived) {
            self.has_pending_keys = true;
            return context.io.store.put(&PENDING_KEYS, &(), &derived);
        }
        if std::mem::take(&mut self.has_pending_keys) {
            context.io.store.delete(&PENDING_KEYS, &());
        }
        let mut entries = derived.entries;
        // A list's revocation comes first, since `set_key` stores the pending rules of any other list.
        let is_revocation =
            |entry: &mut AccessEntry| matches!(entry.change, AccessChange::RevokedList(_));
        let revocations = entries.extract_if(.., is_revocation).collect();
        let mut new_entries = self.merge_entries(context, identity, revocations);
        self.set_key(context, identity, derived.current_key, derived.former_keys);
        new_entries.extend(self.merge_entries(context, identity, entries));
        self.next_exchange.entries.extend(new_entries);
    }

    /// Whether `derived` would replace a valid list, whose secret its file lacks, by a revoked one.
    fn is_from_outdated_file(&self, store: &Store, derived: &DerivedKeys) -> bool {
        let Some(list) = self.key.as_ref().map(AccessKey::derive_list_id) else { return false };
        let has_list =
            |keys: &[AccessKey], list| keys.iter().any(|key| key.derive_list_id() == list);
        has_list(&self.former_keys, derived.current_key.derive_list_id())
            && !has_list(&derived.former_keys, list)
            && !self.has_pending_keys
            && !self.is_list_revoked(store)
            && !derived.entries.iter().any(|entry| entry.change == AccessChange::RevokedList(list))
    }

    /// Discards the keys if the list that they replace has a successor, which only the secret derives.
    /// The keyring's journal repeats the change when a command supplies that.
    fn load_pending_keys(&mut self, store: &mut Store) -> Option<DerivedKeys> {
        let keys = store.get(&PENDING_KEYS, &())?;
        let replaced_list = keys.replaced_key.as_ref().map(AccessKey::derive_list_id);
        if replaced_list.is_some_and(|list| has_entry(store, &AccessChange::RevokedList(list))) {
            store.delete(&PENDING_KEYS, &());
            self.has_pending_keys = false;
            return None;
        }
        Some(keys)
    }

    /// Returns whether the node must first read a list that the change revokes, and selects that list.
    fn defer_key_change(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        derived: &DerivedKeys,
    ) -> bool {
        let list = self.key.as_ref().map(AccessKey::derive_list_id);
        let Some(replaced_key) = &derived.replaced_key else { return false };
        if list == Some(derived.current_key.derive_list_id()) {
            return false;
        }
        let store = &context.io.store;
        if list.is_some() && !self.has_read_list() && (self.has_pending_keys || is_restored(store))
        {
            return true;
        }
        let replaced_list = replaced_key.derive_list_id();
        let is_unread = list != Some(replaced_list)
            && !has_entry(store, &AccessChange::RevokedList(replaced_list));
        if is_unread {
            self.set_key(context, identity, replaced_key.clone(), Vec::new());
        }
        is_unread
    }

    /// Makes `key` the current key, and revokes the lists of the previous one and of `former_keys`.
    fn set_key(
        &mut self,
        context: &mut Context,
        identity: &Identity,
        key: AccessKey,
        mut former_keys: Vec<AccessKey>,
    ) {
        let list = key.derive_list_id();
        if self.key.as_ref().map(AccessKey::derive_list_id) == Some(list) {
            // Release 0.2 stored no former keys.
            former_keys.splice(..0, std::mem::take(&mut self.former_keys));
        } else {
            // No later read returns these rules, and nothing has shown that a thief wrote them.
            let rules = self.take_pending_rules();
            let is_revoked = !self.is_list_trusted(&context.io.store, identity);
            self.is_key_inherited = false;
            if !is_revoked {
                self.merge_hub_entries(context, identity, rules);
            }
            context.access_rules.is_awaiting_list |= is_revoked || is_restored(&context.io.store);
            context.io.store.put(&KEY, &(), &key);
            let previous_key = self.key.replace(key);
            // Without agents, the previous key may derive from another node's secret.
            if identity.keys.iter().len() > 0 {
                former_keys.splice(..0, previous_key);
                former_keys.append(&mut self.former_keys);
            }
            self.list_read = ListRead::AwaitingLog;
            self.foreign_lists.cancel_reads(context);
        }
        let mut lists: HashSet<Digest> = [list].into_iter().collect();
        former_keys.retain(|key| lists.insert(key.derive_list_id()));
        former_keys.truncate(MAX_FORMER_KEY_COUNT);
        let stored_keys = context.io.store.get(&FORMER_KEYS, &()).unwrap_or_default();
        if !stored_keys
            .iter()
            .map(AccessKey::derive_list_id)
            .eq(former_keys.iter().map(AccessKey::derive_list_id))
        {
            context.io.store.put(&FORMER_KEYS, &(), &former_keys);
        }
        self.former_keys = former_keys;
        let revocations = (lists.into_iter().skip(1))
            .map(|list| AccessEntry { revision: 0, change: AccessChange::RevokedList(list) });
        let entries = self.merge_entries(context, identity, revocations.collect());
        self.next_exchange.entries.extend(entries);
    }

    fn select_lists(&mut self) {
        let former_keys = self.former_keys.iter().map(|key| (ListRole::Former, key));
        self.lists = (self.key.iter().map(|key| (ListRole::Current, key)).chain(former_keys))
            .chain(self.agent_key.iter().map(|key| (ListRole::OfAgent, key)))
            .map(|(role, key)| ((role, key.derive_list_id()), key.clone()))
            .collect();
    }

    /// Applies the entries that are later than the stored ones, sends them to the hubs and returns them.
    fn merge_entries(
        &mut self,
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
                apply_change(context, identity, entry);
                self.token_inventories.index_entry(entry);
            }
            is_later
        });
        for entry in entries.iter().filter(|entry| is_announcement(entry)) {
            self.announcements.push(entry.clone());
            self.is_dirty = true;
        }
        self.is_dirty |=
            entries.iter().any(|entry| matches!(entry.change, AccessChange::RevokedSecret(_)));
        self.logged_lists.add_entries(&entries);
        entries
    }
}

pub(super) fn has_entry(store: &Store, change: &AccessChange) -> bool {
    store.contains(&ENTRIES, &format_subject(change))
}

/// The store knows a revocation before the token's file is deleted, and after a restore of `secrets/` alone.
pub(crate) fn check_token(context: &Context, digest: Digest) -> Result<(), ApiError> {
    match context.io.store.contains(&ENTRIES, &format_subject(&AccessChange::RevokedToken(digest)))
    {
        true => Err(ApiError::new(ErrorCode::Unauthorized, "the bearer token is revoked")),
        false => Ok(()),
    }
}

pub(crate) fn build_unverified_token_error() -> ApiError {
    let message =
        "since the node's start, its hubs have not confirmed that the bearer token is not revoked";
    ApiError::new(ErrorCode::Unavailable, message)
}

/// Says why named tokens can neither send nor consume, if that is so.
pub(crate) fn explain_access_wait(context: &Context) -> Option<String> {
    let hub = context.federation.format_hub_name(context.access_rules.awaited_hub?);
    Some(format!(
        "the group of hub {hub} may have revocations that this node's data lacks, so named tokens wait \
         until that hub answers or leaves the federation"
    ))
}

fn sends_or_consumes(command: &Command) -> bool {
    matches!(
        command,
        Command::Outbox(OutboxCommand::Send(_))
            | Command::Inbox(InboxCommand::Poll(_))
            | Command::Tasks(_)
            | Command::Files(_)
    )
}

fn get_blocked_selector(entry: &AccessEntry) -> Option<(Option<&Name>, Option<AgentId>)> {
    match &entry.change {
        AccessChange::Rule { agent, sender, access: Some(Access::Block) } => {
            Some((agent.as_ref(), *sender))
        }
        _ => None,
    }
}

fn get_joined_hub(entry: &AccessEntry) -> Option<HubId> {
    let AccessChange::JoinedHub(hub) = entry.change else { return None };
    Some(hub)
}

/// The keyring has the invitations of the joined hubs. An inventory must not outlast a downgrade.
fn is_journaled(entry: &AccessEntry) -> bool {
    !matches!(
        entry.change,
        AccessChange::JoinedHub(_)
            | AccessChange::TokenInventory { .. }
            | AccessChange::InventoryItem { .. }
    )
}

fn is_announcement(entry: &AccessEntry) -> bool {
    matches!(entry.change, AccessChange::KeyGeneration { .. })
}

pub(crate) fn is_restored(store: &Store) -> bool {
    RESTORE_MARK.is_set(store) || store.contains(&DETECTED_ROLLBACK, &())
}

/// Whether `command` reads stored messages, tasks or events, or changes what a later revocation of its token cannot undo.
fn needs_verified_token(command: &Command) -> bool {
    use IdentityCommand::{Create, Get, GetStatus, List};
    match command {
        Command::Identity(command) => {
            !matches!(command, GetStatus | Create { .. } | List(_) | Get { .. })
        }
        Command::Inbox(command) => !matches!(
            command,
            InboxCommand::Poll(_) | InboxCommand::Settle { .. } | InboxCommand::ListQueues(_)
        ),
        Command::Contacts(command) => {
            !matches!(command, ContactsCommand::List(_) | ContactsCommand::ListAccessRules(_))
        }
        Command::Directory(command) => matches!(command, DirectoryCommand::SetCard { .. }),
        Command::Outbox(command) => {
            !matches!(command, OutboxCommand::Send(_) | OutboxCommand::WaitForOutcomes(_))
        }
        Command::Tasks(TasksCommand::Submit(batch)) => {
            batch.items.iter().any(|item| matches!(item, Submission::TaskUpdate { .. }))
        }
        Command::Tasks(command) => {
            !matches!(command, TasksCommand::Open(_) | TasksCommand::AcknowledgeEntries(_))
        }
        Command::Files(command) => {
            matches!(command, FilesCommand::Delete(_) | FilesCommand::List(_))
        }
        Command::Events(_) | Command::WithToken(_) => true,
        Command::Pins(_) | Command::Monitoring(_) | Command::Replica(_) => false,
    }
}

/// Whether the handler of `command` observes `AccessRules::is_call_restricted`. The libraries' sends
/// and their outcomes depend on these commands.
fn supports_restriction(command: &Command) -> bool {
    match command {
        Command::Tasks(TasksCommand::Submit(_) | TasksCommand::PollTranscripts(_)) => true,
        Command::Events(EventsCommand::Poll(poll)) => {
            poll.types.contains(&EventType::Outcome) && !poll.types.contains(&EventType::Alert)
        }
        _ => false,
    }
}

fn apply_change(context: &mut Context, identity: &Identity, entry: &AccessEntry) {
    if let AccessChange::RotationBound(owner_tag) = entry.change {
        return raise_rotation_bound(&mut context.io.store, owner_tag, entry.revision);
    }
    let AccessChange::Rule { ref agent, sender, access } = entry.change else { return };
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

pub(super) fn format_subject(change: &AccessChange) -> String {
    match change {
        AccessChange::Rule { agent, sender, .. } => format_selector(&(agent.clone(), *sender)),
        AccessChange::RevokedToken(digest) => digest.to_string(),
        AccessChange::JoinedHub(hub) => format!("hub {hub}"),
        AccessChange::RevokedList(list) => format!("list {list}"),
        AccessChange::RevokedSecret(proof) => format!("secret {proof}"),
        AccessChange::RotationBound(owner_tag) => format!("bound {owner_tag}"),
        AccessChange::TokenInventory { created_at, .. } => format!("inventory {created_at}"),
        AccessChange::InventoryItem { created_at, fingerprint } => {
            format!("inventory {created_at} {fingerprint}")
        }
        AccessChange::KeyGeneration { generation, proof } => {
            format!("generation {generation} {proof}")
        }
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

pub(super) fn list_entries(store: &Store) -> Vec<AccessEntry> {
    store.scan(&ENTRIES, .., usize::MAX).into_iter().map(|(_, entry)| entry).collect()
}

fn describe_loss(entries: &[AccessEntry]) -> Option<String> {
    let changes = entries.iter().map(|entry| &entry.change);
    let rule_count =
        changes.clone().filter(|change| matches!(change, AccessChange::Rule { .. })).count();
    let token_count =
        changes.filter(|change| matches!(change, AccessChange::RevokedToken(_))).count();
    (rule_count + token_count > 0).then(||     format!(
        "a restore had undone {rule_count} changes of access rules and {token_count} revocations of tokens; \
         the hub has returned them, and they apply again"
    ))
}
