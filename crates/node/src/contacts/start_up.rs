//! Decides when a process has read enough of its access list, and when a restored node has all of it.

use std::time::Duration;

use zoweave_protocol::{HubId, Instant};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use super::list_keys::ListKeys;
use super::logged_lists::LoggedLists;
use super::member_reads::MemberReads;
use super::unverified_sends;
use crate::identity::{Agent, Identity};
use crate::links::Links;
use crate::{Context, Event, table_ids};

/// Set until a restored node has merged the lists of its agents' groups.
const RESTORE_MARK: RestoreMark = RestoreMark::new("access list");
/// The row has the effect of [`RESTORE_MARK`], for a restore that only a hub has revealed.
const DETECTED_ROLLBACK: Table<(), ()> = Table::new(table_ids::DETECTED_ACCESS_ROLLBACK);
/// How long after the first read of the list a single hub may return a revocation that only it has.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long after the log's answer a restored node waits for the members of its groups.
const MEMBER_ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Applies instead to any other node.
const RESTART_MEMBER_TIMEOUT: Duration = Duration::from_millis(1500);

/// The first read of the current key's list.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum ListRead {
    #[default]
    AwaitingLog,
    /// The log lacks its completion marker. `deadline` is that of the next state.
    AwaitingMajority {
        deadline: Instant,
    },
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
pub(super) struct StartUp {
    phase: Phase,
    list_read: ListRead,
    /// Whether a log has returned the list of this or an earlier key.
    has_read_log: bool,
    /// The hubs of `JoinedHub` entries that are yet to be compared with the invitations.
    pub listed_hubs: Vec<HubId>,
    /// The length of `Keys::foreign_hubs` at the last flush.
    foreign_hub_count: usize,
    /// This many of the node's first agents no longer keep [`RESTORE_MARK`] set.
    checked_agent_count: usize,
}

/// What [`StartUp`] waits for.
#[derive(Clone, Copy)]
pub(super) struct Sources<'a> {
    pub links: &'a Links,
    pub identity: &'a Identity,
    pub keys: &'a ListKeys,
    pub logged_lists: &'a LoggedLists,
    pub member_reads: &'a MemberReads,
}

impl Sources<'_> {
    fn has_list(&self, home: HubId) -> bool {
        self.links.get_first_link(home).is_some_and(|link| {
            self.keys.current_key().is_none() || self.logged_lists.has_read_current_list(link)
        })
    }
}

pub(crate) fn is_restored(store: &Store) -> bool {
    RESTORE_MARK.is_set(store) || store.contains(&DETECTED_ROLLBACK, &())
}

pub(super) fn needs_member_reads(store: &Store, logged_lists: &LoggedLists) -> bool {
    is_restored(store) || logged_lists.has_incomplete_list()
}

impl StartUp {
    pub fn new(identity: &Identity) -> Self {
        Self { foreign_hub_count: identity.keys.foreign_hubs.len(), ..Self::default() }
    }

    pub fn has_read_log(&self) -> bool {
        self.has_read_log
    }

    pub fn is_awaiting_first_read(&self) -> bool {
        self.phase == Phase::AwaitingList
    }

    /// Whether the node has read the current key's list from its own groups.
    pub fn has_read_own_groups(&self) -> bool {
        self.list_read == ListRead::Complete
    }

    /// Includes the cosigners of a removed hub.
    pub fn has_read_list(&self) -> bool {
        self.list_read == ListRead::Complete
            && !matches!(self.phase, Phase::AwaitingList | Phase::AwaitingFormerCosigners)
    }

    /// Whether no hub is expected to return a further revocation.
    pub fn is_complete(&self) -> bool {
        self.phase == Phase::Complete
    }

    pub fn restart_read(&mut self) {
        self.list_read = ListRead::AwaitingLog;
    }

    /// A log has returned the current list, with its completion marker if `is_complete`.
    pub fn record_log_read(&mut self, context: &Context, is_complete: bool) {
        self.has_read_log = true;
        if self.list_read == ListRead::AwaitingLog {
            let now = context.io.now.monotonic;
            let deadline = match is_restored(&context.io.store) {
                true => now + MEMBER_ANSWER_TIMEOUT,
                false => now + RESTART_MEMBER_TIMEOUT,
            };
            self.list_read = match is_complete {
                true => ListRead::AwaitingMembers { deadline },
                false => ListRead::AwaitingMajority { deadline },
            };
        }
    }

    pub fn is_awaiting_log(&self) -> bool {
        self.list_read == ListRead::AwaitingLog
    }

    pub fn is_awaiting_majority(&self) -> bool {
        matches!(self.list_read, ListRead::AwaitingMajority { .. })
    }

    pub fn record_majority_read(&mut self) {
        if let ListRead::AwaitingMajority { deadline } = self.list_read {
            self.list_read = ListRead::AwaitingMembers { deadline };
        }
    }

    /// A hub that the node has joined and has no invitation for reveals a rollback in place.
    pub fn detect_rollback(&mut self, store: &mut Store, links: &Links, identity: &mut Identity) {
        let lacks_invitation = |hub: &HubId| !links.has_invitation(*hub);
        let hubs = &mut identity.keys.foreign_hubs;
        hubs.extend(self.listed_hubs.drain(..).filter(lacks_invitation));
        if std::mem::replace(&mut self.foreign_hub_count, hubs.len()) != hubs.len()
            && hubs.iter().any(lacks_invitation)
        {
            store.put(&DETECTED_ROLLBACK, &(), &());
            self.checked_agent_count = 0;
            if self.phase == Phase::Complete {
                self.phase = Phase::AwaitingForeignGroup;
            }
        }
    }

    pub fn finish_read(
        &mut self,
        context: &Context,
        Sources { links, identity, logged_lists, member_reads, .. }: Sources,
    ) {
        let ListRead::AwaitingMembers { deadline } = self.list_read else { return };
        let mut homes = links.list_first_links().filter_map(|(link, _)| links.get_hub(link?));
        // In a failover the home hub is known to be silent, which must not delay a restart.
        let is_in_failover =
            links.get_acting_primary(identity.keys.secrets.default_hub()).is_some();
        if deadline <= context.io.now.monotonic
            || (is_in_failover && !is_restored(&context.io.store))
            || (context.access_rules.awaited_hub.is_none()
                && logged_lists.has_read_member_copies(links)
                && (!needs_member_reads(&context.io.store, logged_lists)
                    || homes.all(|hub| member_reads.has_tried_group(context, hub.home))))
        {
            self.list_read = ListRead::Complete;
        }
    }

    pub fn advance_phase(&mut self, context: &mut Context, sources: Sources, is_appending: bool) {
        let now = context.io.now.monotonic;
        if self.phase == Phase::AwaitingList
            && (self.has_read_own_groups()
                || (sources.keys.current_key().is_none()
                    && sources.links.list_first_links().any(|(link, _)| link.is_some())))
        {
            self.phase = Phase::AwaitingFormerCosigners;
        }
        // Until then, the node stores no rule of any hub.
        if self.phase == Phase::AwaitingFormerCosigners
            && sources.member_reads.find_awaited_cosigner(&context.io.store).is_none()
        {
            self.phase = Phase::AwaitingJournal;
        }
        let is_overdue = match self.phase {
            Phase::AwaitingJournal if !is_appending => {
                self.phase = Phase::AwaitingLateAnswers { deadline: now + LATE_ANSWER_TIMEOUT };
                context.emit(Event::AccessListMerged);
                false
            }
            Phase::AwaitingLateAnswers { deadline } => deadline <= now,
            Phase::AwaitingForeignGroup => true,
            _ => return,
        };
        if is_restored(&context.io.store) {
            if self.has_read_all_groups(context, sources, is_overdue) {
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

    pub fn next_timeout(&self) -> Option<Instant> {
        match (self.list_read, self.phase) {
            (ListRead::AwaitingMembers { deadline }, _)
            | (_, Phase::AwaitingLateAnswers { deadline }) => Some(deadline),
            _ => None,
        }
    }

    /// Whether [`LATE_ANSWER_TIMEOUT`] has passed.
    pub fn is_overdue(&self, context: &Context) -> bool {
        match self.phase {
            Phase::AwaitingLateAnswers { deadline } => deadline <= context.io.now.monotonic,
            phase => matches!(phase, Phase::AwaitingForeignGroup | Phase::Complete),
        }
    }

    /// Whether the node knows each agent's group. After a restore, only a login shows whether an agent
    /// has moved to a group with later changes.
    pub fn check_agent_groups(&mut self, sources: Sources) -> bool {
        let (identity, foreign_hubs) = (sources.identity, &sources.identity.keys.foreign_hubs);
        let is_checked = |agent: &Agent| {
            let home = agent.controller.witness_group();
            !agent.controller.can_attach()
                || foreign_hubs.contains(&home)
                || (agent.is_attached() && sources.has_list(home))
        };
        let unchecked = identity.keys.iter().skip(self.checked_agent_count);
        let unchecked = unchecked.filter_map(|controller| identity.get_agent(controller.id()));
        self.checked_agent_count += unchecked.take_while(is_checked).count();
        self.checked_agent_count == identity.keys.iter().len()
    }

    fn has_read_all_groups(
        &mut self,
        context: &Context,
        sources: Sources,
        is_overdue: bool,
    ) -> bool {
        let Sources { identity, keys, member_reads, .. } = sources;
        let foreign_hubs = &identity.keys.foreign_hubs;
        (self.is_overdue(context) || self.check_agent_groups(sources))
            && (foreign_hubs.iter()).all(|&hub| sources.has_list(hub) || member_reads.has_read_group(context, identity, hub))
            && member_reads.find_awaited_cosigner(&context.io.store).is_none()
            // A node without a key has read no list.
            && self.has_read_own_groups()
            && !keys.has_unread_list()
            // Without the mark, the next process would not ask the listed hubs for agents.
            && ((is_overdue && foreign_hubs.is_empty()) || !identity.keys.is_discovering)
    }
}
