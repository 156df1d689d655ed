//! The node's access lists in the quorum logs of its groups, and their member copies.
//!
//! On each link to a primary, the node reads each list, and then writes what that lacks, one request at
//! a time. A link that closes takes its state with it, so no request is ever repeated.
//!
//! A primary can omit or delete the log's entries. So the node does the same on each standby link, with
//! a copy that only this member stores. Such a copy confirms nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::access::{AccessFrame, AccessKey, COMPLETION_MARKER, SealedEntry};
use zoweave_protocol::wire::{EarlyFrame, split_into_batches};
use zoweave_protocol::{Digest, Instant};
use zoweave_runtime::LinkId;

use super::entries::{format_subject, is_revocation, list_entries};
use crate::Context;
use crate::access_journal::{AccessChange, AccessEntry};
use crate::links::Links;

/// A former list keeps at most this many of the latest rules, so that all lists fit a hub's quota.
const MAX_FORMER_RULE_COUNT: usize = 2048;
/// From a refused write to the next read of its list.
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ListRole {
    Current,
    /// A directory from before a change of the key has only an earlier key, so that list is still
    /// written. It is not trusted, since its key may have leaked.
    Former,
    /// See [`agent_list`](super::agent_list). It is only read.
    OfAgent,
}

/// The result of a read.
pub(super) struct ListContents {
    pub id: Digest,
    pub role: ListRole,
    /// Omits most of those that the store has.
    pub entries: Vec<AccessEntry>,
    /// The link's invitation has written this many of the first `entries` to the log.
    pub own_entry_count: usize,
    /// Whether the log has [`COMPLETION_MARKER`]. Absent for a member copy.
    pub is_complete: Option<bool>,
}

#[derive(Default)]
pub(super) struct LoggedLists {
    /// By link, role and list id. So each link's current list comes first.
    copies: BTreeMap<(LinkId, ListRole, Digest), ListCopy>,
    request_count: u64,
    /// How many times the stored entries have changed.
    change_count: u64,
}

struct ListCopy {
    key: AccessKey,
    /// Present for a member copy.
    copy_token: Option<Digest>,
    state: CopyState,
    /// By slot, so that a write changes few pages. Those with `true` end the trust in another list, and so
    /// follow the rules from that list.
    unsent_entries: BTreeMap<(bool, Digest), SealedEntry>,
    /// The latest `change_count` at which the log had all entries.
    confirmed_count: Option<u64>,
    is_complete: bool,
}

enum CopyState {
    Reading {
        number: u64,
        own_entries: Vec<SealedEntry>,
        other_entries: Vec<SealedEntry>,
    },
    Idle,
    /// `change_count` is present if the write has all entries that were unsent.
    Writing {
        number: u64,
        change_count: Option<u64>,
    },
    Refused {
        retry_at: Instant,
    },
}

impl LoggedLists {
    /// Starts the missing reads of `lists`, and drops the copies of all other lists.
    pub fn start_reads(
        &mut self,
        context: &mut Context,
        links: &Links,
        lists: &BTreeMap<(ListRole, Digest), AccessKey>,
    ) {
        let now = context.io.now.monotonic;
        let is_standby = |link| links.list_standby_members().any(|(_, it)| it == Some(link));
        self.copies.retain(|&(link, role, list), copy| {
            (if copy.is_logged() { links.get_hub(link).is_some() } else { is_standby(link) })
                && lists.contains_key(&(role, list))
                && copy.get_retry_time().is_none_or(|time| now < time)
        });
        let first_links = links.list_first_links().filter_map(|(link, _)| Some((link?, None)));
        let standby_links =
            links.list_standby_members().filter_map(|(member, link)| Some((link?, Some(member))));
        for (link, member) in first_links.chain(standby_links) {
            for (&(role, list), key) in lists {
                if member.is_some() && role == ListRole::OfAgent {
                    continue;
                }
                self.copies.entry((link, role, list)).or_insert_with(|| {
                    self.request_count += 1;
                    let number = self.request_count;
                    let copy_token = member.map(|member| key.derive_copy_token(member));
                    let request = AccessFrame::Read { number, list, copy_token };
                    context.io.send_early(link, EarlyFrame::new(request));
                    ListCopy::new(key.clone(), copy_token, number)
                });
            }
        }
    }

    /// Returns a list once its read has ended.
    pub fn handle_frame(
        &mut self,
        context: &Context,
        link: LinkId,
        frame: AccessFrame,
    ) -> Option<ListContents> {
        let (AccessFrame::Entries { number, .. } | AccessFrame::Written { number, .. }) = frame
        else {
            return None;
        };
        let (&(_, role, _), copy) = (self.copies.iter_mut())
            .find(|(id, copy)| id.0 == link && copy.get_request_number() == Some(number))?;
        match (frame, &mut copy.state) {
            (
                AccessFrame::Entries { entries, is_own, is_last, .. },
                CopyState::Reading { own_entries, other_entries, .. },
            ) => {
                if is_own { &mut *own_entries } else { &mut *other_entries }.extend(entries);
                if is_last {
                    let (own, others) =
                        (std::mem::take(own_entries), std::mem::take(other_entries));
                    return Some(copy.finish_read(context, role, own, others));
                }
            }
            (
                AccessFrame::Written { is_stored: true, .. },
                CopyState::Writing { change_count, .. },
            ) => {
                copy.confirmed_count = copy.confirmed_count.max(*change_count);
                copy.state = CopyState::Idle;
            }
            _ => {
                copy.state = CopyState::Refused { retry_at: context.io.now.monotonic + RETRY_DELAY }
            }
        }
        None
    }

    /// Takes the entries that the store has just got.
    pub fn add_entries(&mut self, entries: &[AccessEntry]) {
        self.change_count += u64::from(!entries.is_empty());
        for (&(_, role, _), copy) in &mut self.copies {
            if role != ListRole::OfAgent && copy.get_retry_time().is_none() && copy.is_read() {
                entries.iter().for_each(|entry| copy.queue_entry(entry));
            }
        }
    }

    /// The store has all entries of the current list that any hub has outside a log.
    pub fn mark_complete(&mut self) {
        for (&(_, role, _), copy) in &mut self.copies {
            // The marker follows all of those entries.
            if role == ListRole::Current
                && copy.is_logged()
                && !copy.is_complete
                && copy.is_synchronized()
            {
                copy.is_complete = true;
                copy.unsent_entries.insert((true, COMPLETION_MARKER.slot), COMPLETION_MARKER);
            }
        }
    }

    pub fn send_writes(&mut self, context: &mut Context) {
        // A former list leads to the current one, and loses rules to it. After a refusal, its deletions
        // may make space.
        let mut blocked_link = None;
        for (&(link, role, list), copy) in &mut self.copies {
            if copy.is_synchronized() {
                copy.confirmed_count = Some(self.change_count);
            } else if matches!(copy.state, CopyState::Idle) && blocked_link != Some(link) {
                let unsent = &mut copy.unsent_entries;
                let entries = std::iter::from_fn(|| unsent.pop_first().map(|(_, entry)| entry));
                let entries = split_into_batches(entries).next().unwrap_or_default();
                self.request_count += 1;
                let number = self.request_count;
                let change_count = unsent.is_empty().then_some(self.change_count);
                copy.state = CopyState::Writing { number, change_count };
                let copy_token = copy.copy_token;
                context.io.send(link, AccessFrame::Write { number, list, copy_token, entries });
            }
            if role == ListRole::Current
                && copy.confirmed_count.is_none()
                && copy.get_retry_time().is_none()
            {
                blocked_link = Some(link);
            }
        }
    }

    pub fn change_count(&self) -> u64 {
        self.change_count
    }

    /// Whether the group on `link` has all lists as of `change_count`.
    pub fn is_confirmed(&self, link: LinkId, change_count: u64) -> bool {
        let mut copies = self.copies.iter().filter(|(id, _)| id.0 == link);
        self.has_read_current_list(link)
            && copies.all(|(_, copy)| copy.confirmed_count >= Some(change_count))
    }

    pub fn has_read_current_list(&self, link: LinkId) -> bool {
        self.list_current_copies().any(|(copy_link, copy)| copy_link == link && copy.is_read())
    }

    /// Whether each member that needs a standby link has returned the current list, or has failed.
    pub fn has_read_member_copies(&self, links: &Links) -> bool {
        links.list_standby_members().all(|(_, link)| {
            (self.copies.iter())
                .any(|(id, copy)| (Some(id.0), id.1) == (link, ListRole::Current) && copy.is_read())
        })
    }

    /// Whether one group has returned every list.
    pub fn has_read_all_lists(&self) -> bool {
        self.list_current_copies()
            .any(|(link, _)| self.copies.iter().all(|(id, copy)| id.0 != link || copy.is_read()))
    }

    /// Whether a log has returned the current list without [`COMPLETION_MARKER`], and still needs it.
    pub fn has_incomplete_list(&self) -> bool {
        self.list_current_copies().any(|(_, copy)| copy.is_read() && !copy.is_complete)
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.copies.values().filter_map(ListCopy::get_retry_time).min()
    }

    fn list_current_copies(&self) -> impl Iterator<Item = (LinkId, &ListCopy)> {
        let copies =
            self.copies.iter().filter(|(id, copy)| id.1 == ListRole::Current && copy.is_logged());
        copies.map(|(id, copy)| (id.0, copy))
    }
}

impl ListCopy {
    fn new(key: AccessKey, copy_token: Option<Digest>, number: u64) -> Self {
        Self {
            key,
            copy_token,
            state: CopyState::Reading {
                number,
                own_entries: Vec::new(),
                other_entries: Vec::new(),
            },
            unsent_entries: BTreeMap::new(),
            confirmed_count: None,
            is_complete: false,
        }
    }

    fn is_logged(&self) -> bool {
        self.copy_token.is_none()
    }

    fn is_read(&self) -> bool {
        !matches!(self.state, CopyState::Reading { .. })
    }

    fn is_synchronized(&self) -> bool {
        matches!(self.state, CopyState::Idle) && self.unsent_entries.is_empty()
    }

    fn get_request_number(&self) -> Option<u64> {
        match self.state {
            CopyState::Reading { number, .. } | CopyState::Writing { number, .. } => Some(number),
            CopyState::Idle | CopyState::Refused { .. } => None,
        }
    }

    fn get_retry_time(&self) -> Option<Instant> {
        let CopyState::Refused { retry_at } = self.state else { return None };
        Some(retry_at)
    }

    fn queue_entry(&mut self, entry: &AccessEntry) {
        let sealed = self.key.seal_entry(&format_subject(&entry.change), entry.revision, entry);
        self.unsent_entries.insert((is_revocation(entry), sealed.slot), sealed);
    }

    /// Only `own_entries` count as written, since another invitation can delete its entries again.
    fn finish_read(
        &mut self,
        context: &Context,
        role: ListRole,
        own_entries: Vec<SealedEntry>,
        other_entries: Vec<SealedEntry>,
    ) -> ListContents {
        (self.state, self.is_complete) =
            (CopyState::Idle, own_entries.contains(&COMPLETION_MARKER));
        let logged_revisions: HashMap<Digest, u64> =
            own_entries.iter().map(|sealed| (sealed.slot, sealed.revision)).collect();
        let (entries, omitted_rules) = select_entries(context, role);
        let mut stored_revisions = HashMap::default();
        for entry in entries {
            let slot = self.key.derive_slot(&format_subject(&entry.change));
            stored_revisions.insert(slot, entry.revision);
            if logged_revisions.get(&slot) < Some(&entry.revision) {
                self.queue_entry(&entry);
            }
        }
        for rule in omitted_rules {
            let deletion = self.key.build_deletion(&format_subject(&rule.change), rule.revision);
            if logged_revisions.contains_key(&deletion.slot) {
                self.unsent_entries.insert((false, deletion.slot), deletion);
            }
        }
        // Two rules with the revision 0 can differ.
        let is_unknown = |sealed: &SealedEntry| {
            sealed.revision == 0 || stored_revisions.get(&sealed.slot) != Some(&sealed.revision)
        };
        let open_entries = |entries: Vec<SealedEntry>| {
            entries.into_iter().filter(is_unknown).filter_map(|sealed| self.key.open_entry(&sealed))
        };
        let mut entries = Vec::from_iter(open_entries(own_entries));
        let own_entry_count = if self.is_logged() { entries.len() } else { 0 };
        entries.extend(open_entries(other_entries));
        let is_complete = self.is_logged().then_some(self.is_complete);
        ListContents { id: self.key.derive_list_id(), role, entries, own_entry_count, is_complete }
    }
}

/// Returns the stored entries that a list with `role` must have, and the rules that it must not.
fn select_entries(context: &Context, role: ListRole) -> (Vec<AccessEntry>, Vec<AccessEntry>) {
    let mut entries = match role {
        ListRole::Current => return (list_entries(&context.io.store), Vec::new()),
        ListRole::Former => list_entries(&context.io.store),
        ListRole::OfAgent => return (Vec::new(), Vec::new()),
    };
    let is_rule = |entry: &mut AccessEntry| matches!(entry.change, AccessChange::Rule { .. });
    let mut rules = Vec::from_iter(entries.extract_if(.., is_rule));
    rules.sort_by_key(|rule| rule.revision);
    entries.extend(rules.drain(rules.len().saturating_sub(MAX_FORMER_RULE_COUNT)..));
    (entries, rules)
}
