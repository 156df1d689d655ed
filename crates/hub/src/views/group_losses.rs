//! Detects that a majority of a group was restored, which can erase an attach at every member that
//! stored it. An attachment from before such a loss may not be the latest.
//!
//! A restore command leaves a mark at each hub. A rollback in place leaves none, but the nodes that kept
//! running return rollback counters that no member has any more.

use zoweave_protocol::HubId;
use zoweave_protocol::wire::view::{RollbackCounter, ViewRequest};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use super::Views;
use super::member::Member;
use super::proposal::MAX_MEMBER_COUNT;
use super::requests::Purpose;
use super::voter::get_counter_value;
use crate::witness::Witness;
use crate::{Context, table_ids};

/// Set until the hub has caught up in all its groups.
const GROUPS_MARK: RestoreMark = RestoreMark::new("view-groups");
const MIN_TRUSTED_NUMBERS: Table<HubId, u64> = Table::new(table_ids::MIN_TRUSTED_VIEW_NUMBERS);

pub(super) struct GroupLosses {
    /// Whether this hub was restored, and has not caught up in the group since.
    pub is_restored: bool,
    /// The group may have lost the successor of any attachment from a view below this.
    pub min_trusted_number: u64,
    /// The highest counter of the home hub that a node has returned.
    pub returned_counter_value: u64,
    /// The latest counter of the home hub that this process knows a majority to store. Nodes get only this.
    pub confirmed_counter: Option<RollbackCounter>,
}

impl GroupLosses {
    pub fn load(store: &Store, home: HubId) -> Self {
        Self {
            is_restored: GROUPS_MARK.is_set(store),
            min_trusted_number: store.get(&MIN_TRUSTED_NUMBERS, &home).unwrap_or(0),
            returned_counter_value: 0,
            confirmed_counter: None,
        }
    }
}

impl Member {
    pub fn record_group_loss(&mut self, context: &mut Context) {
        tracing::warn!(
            home = %self.group.home,
            "a majority of the group was restored; restarted nodes without an entry will recover"
        );
        // The clock covers the epochs of store format 1, which had no views.
        let clock_number = context.read_bounded_clock().0.saturating_mul(MAX_MEMBER_COUNT);
        let min_trusted_number = match self.promised_number() {
            0 => clock_number,
            number => number + 1,
        };
        self.raise_min_trusted_number(context, min_trusted_number);
        let request = ViewRequest::RecordLoss { min_trusted_number };
        self.broadcast_request(context, Purpose::Loss, request);
    }

    pub fn raise_min_trusted_number(&mut self, context: &mut Context, number: u64) {
        if number > self.losses.min_trusted_number && number <= self.compute_max_number(context) {
            self.losses.min_trusted_number = number;
            context.io.store.put(&MIN_TRUSTED_NUMBERS, &self.group.home, &number);
        }
    }

    pub fn confirm_counter(&mut self, context: &mut Context, counter: RollbackCounter) {
        self.store_counter(context, counter);
        if self.voter.votes.rollback_counter == Some(counter) {
            self.losses.confirmed_counter = Some(counter);
        }
    }

    /// Passes a counter that this member lacks to the home hub, which compares it with the group's.
    /// A current member does so too, since a new group must continue above the counters of its lost disks.
    pub fn handle_returned_counter(&mut self, context: &mut Context, counter: RollbackCounter) {
        let home = self.group.home;
        let known_value = get_counter_value(&self.voter.votes);
        if counter.value > known_value.max(self.losses.returned_counter_value)
            && counter.verify(home)
        {
            self.losses.returned_counter_value = counter.value;
            self.send_request(context, Purpose::Loss, [home], ViewRequest::ReturnCounter(counter));
        }
    }
}

impl Views {
    pub(super) fn clear_restore_marks(&mut self, context: &mut Context, witness: &Witness) {
        let is_restored = |member: &Member| member.losses.is_restored;
        if !self.members.values().any(is_restored) {
            return;
        }
        for (&home, member) in &mut self.members {
            let has_caught_up = member.voter.is_current() && witness.is_current_in(home);
            member.losses.is_restored &= member.is_in_group() && !has_caught_up;
        }
        if !self.members.values().any(is_restored) {
            GROUPS_MARK.clear(&mut context.io.store);
        }
    }
}
