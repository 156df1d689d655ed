//! Divides a group's space for key logs among its invitations.
//!
//! A group over its quota gets no notices. So an invitation is slowed down before that, at a quarter of the
//! group's limits, since its rotations also make the cosigners store notices. Each of its agents keeps a
//! daily allowance that only it can use.

use std::time::Duration;

use zoweave_protocol::{AgentId, HubId, InvitationId, Timestamp};
use zoweave_runtime::store::{Account, AccountKind};
use zoweave_runtime::{Store, Table};

use super::{AgentEntry, IncomingLog, Replica};
use crate::Quotas;
use crate::limits::Limit;
use crate::{Context, table_ids};

const ALLOWANCE_PERIOD: Duration = Duration::from_hours(24);
const ALLOWED_EVENT_COUNT: u32 = 6;
/// Routine rotations leave the rest of the allowance to emergencies, recoveries and moves.
const ALLOWED_ROUTINE_EVENT_COUNT: u32 = 2;

/// By group and agent, the start of the allowance's period and the log's length at that time.
const ALLOWANCES: Table<(HubId, AgentId), (Timestamp, u32)> =
    Table::new(table_ids::EVENT_ALLOWANCES);

impl Replica {
    /// `None` stands for the agents that have never been attached.
    pub fn is_over_share(&self, context: &Context, invitation: Option<InvitationId>) -> bool {
        let (store, account) = (&context.io.store, self.build_share_account(invitation));
        store.get_usage(&account).byte_count > context.config.quotas.group_bytes.0 / 4
            && store.check_admission(&account, Quotas::GROUP_ROW_BYTES).is_err()
    }

    /// Returns whether `log` is within its invitation's share, or else its agent's allowance.
    pub(super) fn check_share(&self, context: &mut Context, log: &IncomingLog) -> bool {
        let Some(last) = log.events.iter().max_by_key(|event| event.sequence_number()) else {
            return true;
        };
        let entry = self.borrow_entry(&context.io.store, log.agent);
        let (invitation, log_length) =
            entry.map_or((None, 0), |entry| (get_invitation(&entry), entry.log_length()));
        if last.sequence_number() < log_length || !self.is_over_share(context, invitation) {
            return true;
        }
        let (key, now) = ((self.group.home, log.agent), context.io.now.wall);
        let start_length = match context.io.store.get(&ALLOWANCES, &key) {
            Some((start, length)) if now.abs_diff(start) < ALLOWANCE_PERIOD => length,
            _ if log_length == 0 => 0,
            _ => {
                context.io.store.put(&ALLOWANCES, &key, &(now, log_length));
                log_length
            }
        };
        let is_routine = last.is_routine();
        let event_count =
            if is_routine { ALLOWED_ROUTINE_EVENT_COUNT } else { ALLOWED_EVENT_COUNT };
        let is_admitted = last.sequence_number() < start_length + event_count;
        if !is_admitted {
            let party = invitation
                .map_or("never attached agents".to_owned(), |id| format!("invitation {id}"));
            let hub = context.federation.format_hub_name(self.group.home);
            let detail = format!("refusing events for {party} of hub {hub} beyond their share");
            context.report_limit(Limit::GroupBytes, detail);
        }
        is_admitted
    }

    /// Charges the rows that `entry` adds to `stored`, and all its rows at its first attach.
    pub(super) fn charge_share(
        &self,
        store: &mut Store,
        stored: Option<&AgentEntry>,
        entry: &AgentEntry,
    ) {
        let invitation = get_invitation(entry);
        let charged = stored.filter(|stored| stored.attachment().is_some() || invitation.is_none());
        let row_count =
            1 + entry.log_length() - charged.map_or(0, |stored| 1 + stored.log_length());
        if row_count > 0 {
            let byte_count = Quotas::GROUP_ROW_BYTES * u64::from(row_count);
            store.charge_account(&self.build_share_account(invitation), byte_count);
        }
    }

    /// The account is two levels deeper than the group's, and so has a quarter of its share.
    fn build_share_account(&self, invitation: Option<InvitationId>) -> Account {
        let shares = Account::root().child(AccountKind("key log shares"), &());
        let group =
            shares.child(AccountKind("group"), &self.group.home).child(AccountKind("agents"), &());
        match invitation {
            Some(id) => group.child(AccountKind("invitation"), &id.0),
            None => group.child(AccountKind("unattached agents"), &()),
        }
    }
}

fn get_invitation(entry: &AgentEntry) -> Option<InvitationId> {
    entry.attachment().map(|attachment| attachment.invitation)
}
